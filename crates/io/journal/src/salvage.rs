//! Recovers the entries that follow a damaged one in the journal (R18), and records what each copy
//! has lost (R17).
//!
//! A crash also breaks the chain of entries. A break is damage only if a later entry shows that the
//! broken place had already been flushed. If the damaged entry's header is intact, only that entry
//! is lost. Otherwise its contents are unknown, and only a later record can show where a volume's
//! log ended.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Position, Undecodable, VolumeId};

use crate::format::{Anchor, HEADER, Header, Ring, kind};
use crate::recover::{Replay, chain, is_cut_short};
use crate::{Damaged, Medium, PAGE, Recovery};

/// Continues a replay that has stopped short of `confirmed`, the address up to which the journal
/// is known to have been flushed, or at a page that could not be read.
pub(crate) fn salvage(
    ring: &Ring<impl Medium>,
    anchor: Anchor,
    mut replay: Replay<'_>,
    confirmed: u64,
) -> Result<Recovery, Undecodable> {
    let mut places = 0;
    // The positions of the records whose bodies are damaged, by address.
    let mut damaged = BTreeMap::new();
    // After an unknown entry has been lost, the volumes that have had a record since.
    let mut resumed: Option<BTreeSet<VolumeId>> = None;
    // The first record of each of those volumes. The lost entry may have replaced the records
    // before it.
    let mut first_records = Vec::new();
    while replay.end.address < confirmed {
        places += 1;
        let (next, is_adjacent) = next_header(ring, anchor, &replay, confirmed);
        if !is_adjacent {
            resumed = Some(BTreeSet::new());
        }
        let Some(next) = next else { break };
        let rest = chain(ring, anchor, next.end()).map(|(header, body)| (header, Some(body)));
        for (header, body) in [(next, ring.body(&next))].into_iter().chain(rest) {
            let volume = VolumeId(header.volume.get());
            if body.is_none() {
                damaged.insert(header.address.get(), header.position());
            }
            if header.kind == kind::RECORD && resumed.as_mut().is_some_and(|it| it.insert(volume)) {
                first_records.push((volume, header.position()));
            }
            replay.apply(&header, body);
        }
    }
    // Any volume may have had entries in what could not be read, and beyond it.
    if is_cut_short(ring, replay.end) {
        (places, resumed) = (places + 1, Some(BTreeSet::new()));
    }

    let position_at = |address| {
        replay.bodies.get(&address).map_or_else(|| damaged[&address], |record| record.position)
    };
    let mut epoch_bounds = BTreeMap::<VolumeId, Vec<Position>>::new();
    // After an unknown entry, two records that are found together may never have been neighbours.
    for (volume, _, records) in replay.live.volumes().filter(|_| resumed.is_none()) {
        let records: Vec<u64> = records.collect();
        let epochs = records.chunk_by(|&a, &b| position_at(a).epoch == position_at(b).epoch);
        let mut bounds: Vec<_> = epochs.flat_map(|it| [it[0], it[it.len() - 1]]).collect();
        bounds.dedup();
        epoch_bounds
            .insert(volume, bounds.iter().filter_map(|it| damaged.get(it)).copied().collect());
    }
    let ends = replay.live.volumes().map(|(id, _, records)| (id, records.last().map(position_at)));
    let ends: BTreeMap<VolumeId, Option<Position>> = ends.collect();
    let (end, mended) = (Some(replay.last_run(ring, &anchor)), replay.mended(ring));
    let mut copies = replay.into_copies()?;
    for (volume, first) in first_records {
        let is_doubtful = |it: Position| it.index.next() == first.index && it.epoch != first.epoch;
        let records = &mut copies.get_mut(&volume).expect("it has had a record").records;
        records.retain(|record| !is_doubtful(record.position));
    }
    for (volume, copy) in &mut copies {
        let Some(metadata) = &mut copy.metadata else { continue };
        let integrity = &mut metadata.integrity;
        integrity.is_complete &= resumed.as_ref().is_none_or(|it| it.contains(volume));
        integrity.damaged_through = integrity.damaged_through.max(ends[volume]);
        let mut epoch_bounds = epoch_bounds.remove(volume).into_iter().flatten();
        integrity.damaged_epoch_bounds = std::array::from_fn(|_| epoch_bounds.next());
    }
    Ok(Recovery { copies, damage: Some(Damaged::Entries(places)), end, mended })
}

/// The first sound header after the replay's end, and whether no entry can lie in between.
fn next_header(
    ring: &Ring<impl Medium>,
    anchor: Anchor,
    replay: &Replay<'_>,
    confirmed: u64,
) -> (Option<Header>, bool) {
    let sound = |address| {
        let header = ring.header(address).filter(|header| anchor.admits(header))?;
        (header.own_checksum == header.header_sum(ring.salt)).then_some(header)
    };
    let end = replay.end;
    let near = [end.address.next_multiple_of(PAGE), end.address].map(sound);
    if let Some(header) = near.into_iter().flatten().find(|it| it.previous == end.previous) {
        return (Some(header), true);
    }
    // What an earlier run had not flushed can survive in the padding of a page, but not at its start.
    let is_current = |it: &Header| it.run == anchor.run || it.address.get().is_multiple_of(PAGE);
    let addresses = (end.address..=confirmed.next_multiple_of(PAGE)).step_by(HEADER as usize);
    (addresses.filter_map(sound).find(is_current), false)
}
