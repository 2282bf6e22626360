//! Recovers the entries that follow a damaged one in the journal (R18), and records what each copy
//! has lost (R17).
//!
//! A crash also breaks the chain of entries. A break is damage only if a later entry shows that the
//! broken place had already been flushed. If the damaged entry's header is intact, only that entry
//! is lost. Otherwise its contents are unknown, and only a later record can show where a volume's
//! log ended.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use emberfs_types::{Position, Undecodable, VolumeId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::file::{JOURNAL, read_write};
use crate::format::{Anchor, HEADER, Header, Ring, kind};
use crate::mapping::Mapping;
use crate::recover::{Replay, Start, chain, find_start};
use crate::{Damaged, Medium, PAGE, Recovery};

/// Continues a replay that has stopped short of `confirmed`, the address up to which the journal
/// is known to have been flushed.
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

    let position_at = |address| {
        replay.bodies.get(&address).map_or_else(|| damaged[&address], |record| record.position)
    };
    let mut epoch_ends = BTreeMap::<VolumeId, Vec<Position>>::new();
    for (volume, _, records) in replay.live.volumes() {
        let records: Vec<u64> = records.collect();
        for pair in records.windows(2).filter(|pair| damaged.contains_key(&pair[0])) {
            let (end, next) = (position_at(pair[0]), position_at(pair[1]));
            // After an unknown entry, the two may never have been neighbours.
            if end.epoch != next.epoch && resumed.is_none() {
                epoch_ends.entry(volume).or_default().push(end);
            }
        }
    }
    let ends = replay.live.volumes().map(|(id, _, records)| (id, records.last().map(position_at)));
    let ends: BTreeMap<VolumeId, Option<Position>> = ends.collect();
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
        let mut epoch_ends = epoch_ends.remove(volume).into_iter().flatten();
        integrity.damaged_epoch_ends = std::array::from_fn(|_| epoch_ends.next());
    }
    Ok(Recovery { copies, damage: Some(Damaged::Entries(places)) })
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

/// A record in a journal, for tests that damage one on purpose.
#[derive(Clone, Debug)]
pub struct RecordPlace {
    /// Its volume.
    pub volume: VolumeId,
    /// Its position there.
    pub position: Position,
    /// The offset on the medium of a byte of its body, if it has one and a later entry shows that
    /// it was flushed. Damage to any other record looks like a crash.
    pub body_offset: Option<u64>,
}

/// The records that recovery would read from a medium, including those that it would then discard.
pub fn record_places(medium: impl Medium) -> Vec<RecordPlace> {
    let Ok(Start::Anchored { salt, anchor }) = find_start(&medium) else { return Vec::new() };
    let ring = Ring::new(medium, salt);
    let headers: Vec<_> = chain(&ring, anchor, anchor.tail()).map(|(header, _)| header).collect();
    let latest = headers.iter().filter(|header| header.run == anchor.run);
    let confirmed =
        latest.map(|header| header.confirmed.get()).fold(anchor.resumed.get(), u64::max);
    let place = |header: &Header| {
        let middle = header.address.get() + HEADER + u64::from(header.body_len.get()) / 2;
        let can_be_damaged = header.body_len != 0 && header.address.get() < confirmed;
        RecordPlace {
            volume: VolumeId(header.volume.get()),
            position: header.position(),
            body_offset: can_be_damaged.then(|| ring.locate(middle..middle + 1)[0].start),
        }
    };
    headers
        .iter()
        .filter(|it| [kind::RECORD, kind::COPY].contains(&it.kind.get()))
        .map(place)
        .collect()
}

/// Damages up to `count` records in each of the journals in `dirs`, whose daemons are dead. Each of
/// those records stays sound in another of the journals. Returns how many there were in all.
pub fn damage_records(dirs: &[PathBuf], count: usize, seed: u64) -> io::Result<usize> {
    let open = |dir: &PathBuf| read_write().open(dir.join(JOURNAL));
    let list = |dir| Ok(record_places(Mapping::of(open(dir)?, crate::FlushMethod::Direct)?));
    let journals: Vec<_> = dirs.iter().map(list).collect::<io::Result<_>>()?;
    let id = |place: &RecordPlace| (place.volume, place.position);
    let held: Vec<BTreeSet<_>> =
        journals.iter().map(|places| places.iter().map(id).collect()).collect();
    let (mut rng, mut damaged) = (SmallRng::seed_from_u64(seed), BTreeSet::new());
    for (dir, places) in dirs.iter().zip(&journals) {
        let file = open(dir)?;
        for place in places.choose_multiple(&mut rng, count) {
            let holders = held.iter().filter(|records| records.contains(&id(place))).count();
            if let Some(offset) = place.body_offset
                && holders > 1
                && damaged.insert(id(place))
            {
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[!byte[0]], offset)?;
            }
        }
        file.sync_data()?;
    }
    Ok(damaged.len())
}
