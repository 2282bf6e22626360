//! Fault injection into the journals of daemons that are dead. A node never calls this.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use emberfs_types::{Position, VolumeId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::file::{FLUSHED, JOURNAL, lock, read_write};
use crate::format::{self, HEADER, Header, Ring, kind};
use crate::geometry::Geometry;
use crate::mapping::Mapping;
use crate::recover::{Start, chain, find_start};
use crate::sim::SECTOR;
use crate::{FlushMethod, Medium, OpenError, PAGE, mirror};

/// Simulates a power loss on a dead daemon's journal, by corrupting some of its unflushed sectors,
/// and those of their mirrors. Returns how many. The daemon must have run with [`Options::faults`](crate::Options::faults).
pub fn lose_unflushed(dir: &Path, seed: u64) -> Result<usize, OpenError> {
    let _lock = lock(File::open(dir)?)?;
    let marker = Mapping::volatile(read_write().open(dir.join(FLUSHED))?)?;
    let file = read_write().open(dir.join(JOURNAL))?;
    let medium = Mapping::of(read_write().open(dir.join(JOURNAL))?, FlushMethod::Direct)?;
    let Start::Anchored { salt, anchor } = find_start(&medium)? else { return Ok(0) };
    let mut ring = Ring::new(medium, salt);
    let start = u64::from_le(format::read(&marker, 0)).max(anchor.resumed.get());
    mirror::mend(&mut ring, anchor, anchor.tail().address);
    let end =
        chain(&ring, anchor, anchor.tail()).last().map_or(0, |(header, _)| header.end().address);

    let distance = Geometry::of(&ring).mirror_distance;
    // Beyond this a mirror would reach the tail, so none has been written.
    let mirrors_end = anchor.tail.get() / PAGE * PAGE + ring.capacity;

    let mut random = SmallRng::seed_from_u64(seed);
    let harm = [0.02, 0.2, 1.0][random.random_range(0..3)];
    let mut ruined = 0;
    for address in (start..end).step_by(SECTOR) {
        let sector = address..end.min(address + SECTOR as u64);
        let mirror = sector.start + distance..mirrors_end.min(sector.end + distance);
        for version in [sector, mirror].into_iter().filter(|it| !it.is_empty()) {
            if random.random_bool(harm) {
                for part in ring.locate(version) {
                    let garbage: Vec<u8> = part.clone().map(|_| random.random()).collect();
                    file.write_all_at(&garbage, part.start)?;
                }
                ruined += 1;
            }
        }
    }
    file.sync_data()?;
    Ok(ruined)
}

/// A record in a journal, for tests that damage one on purpose.
#[derive(Clone, Debug)]
pub struct RecordPlace {
    /// Its volume.
    pub volume: VolumeId,
    /// Its position there.
    pub position: Position,
    /// The offsets on the medium of the bytes to damage, so that recovery reports the record as lost:
    /// one of its body, and the same in its mirror. There are none unless it has a body and a later
    /// entry shows that it was flushed. The loss of any other record looks like a crash.
    pub offsets: Vec<u64>,
}

/// The records that recovery would read from a medium, including those that it would then discard.
pub fn record_places(medium: impl Medium) -> Vec<RecordPlace> {
    let Ok(Start::Anchored { salt, anchor }) = find_start(&medium) else { return Vec::new() };
    let mut ring = Ring::new(medium, salt);
    mirror::mend(&mut ring, anchor, anchor.tail().address);
    let headers: Vec<_> = chain(&ring, anchor, anchor.tail()).map(|(header, _)| header).collect();
    let latest = headers.iter().filter(|header| header.run == anchor.run);
    let confirmed =
        latest.map(|header| header.confirmed.get()).fold(anchor.resumed.get(), u64::max);
    let place = |header: &Header| {
        let can_be_damaged = header.body_len != 0 && header.address.get() < confirmed;
        RecordPlace {
            volume: VolumeId(header.volume.get()),
            position: header.position(),
            offsets: if can_be_damaged { middle_bytes(&ring, header) } else { Vec::new() },
        }
    };
    headers
        .iter()
        .filter(|it| [kind::RECORD, kind::COPY].contains(&it.kind.get()))
        .map(place)
        .collect()
}

/// The offset of the middle of an entry's body, and that of its mirror if it still has one.
fn middle_bytes(ring: &Ring<impl Medium>, header: &Header) -> Vec<u64> {
    let mut body = ring.body(header).expect("it is in the chain");
    let (start, middle) = (header.address.get() + HEADER, body.len() as u64 / 2);
    body.resize((header.size() - HEADER) as usize, 0);
    let (line, distance) = (middle / HEADER * HEADER, Geometry::of(ring).mirror_distance);
    let [_, mirror] = mirror::versions(ring, distance, start + line..start + line + HEADER);
    let distances = body[line as usize..].starts_with(&mirror).then_some(distance);
    [0].into_iter().chain(distances).map(|by| ring.offset(start + middle + by)).collect()
}

/// Damages up to `count` records in each of the journals in `dirs`, whose daemons are dead. Each of
/// those records stays sound in another of the journals. Returns how many there were in all.
pub fn damage_records(dirs: &[PathBuf], count: usize, seed: u64) -> io::Result<usize> {
    let open = |dir: &PathBuf| read_write().open(dir.join(JOURNAL));
    let list = |dir| Ok(record_places(Mapping::of(open(dir)?, FlushMethod::Direct)?));
    let journals: Vec<_> = dirs.iter().map(list).collect::<io::Result<_>>()?;
    let id = |place: &RecordPlace| (place.volume, place.position);
    let held: Vec<BTreeSet<_>> =
        journals.iter().map(|places| places.iter().map(id).collect()).collect();
    let (mut rng, mut damaged) = (SmallRng::seed_from_u64(seed), BTreeSet::new());
    for (dir, places) in dirs.iter().zip(&journals) {
        let file = open(dir)?;
        for place in places.choose_multiple(&mut rng, count) {
            let holders = held.iter().filter(|records| records.contains(&id(place))).count();
            if !place.offsets.is_empty() && holders > 1 && damaged.insert(id(place)) {
                for &offset in &place.offsets {
                    let mut byte = [0];
                    file.read_exact_at(&mut byte, offset)?;
                    file.write_all_at(&[!byte[0]], offset)?;
                }
            }
        }
        file.sync_data()?;
    }
    Ok(damaged.len())
}
