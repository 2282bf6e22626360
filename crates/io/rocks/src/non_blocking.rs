//! Non-blocking reads for the engine threads. A read that would need the disk fails instead,
//! because every other call would wait behind it.
//!
//! Rows come from the memtables and the block cache, and blobs from the kernel's page cache.
//! RocksDB and the kernel are each told to refuse a read that needs I/O. Even reads from memory are
//! limited in size, since a large read is better done by a fetch thread.

use std::cell::Cell;
use std::ops::Range;

use emberfs_store::{Address, NonBlockingRead, Rows, View};
use emberfs_types::Damage;
use rocksdb::{DB, ErrorKind, ReadOptions, ReadTier};

use crate::disk::{Scan, damage, tombstones_passed};
use crate::segments::{Pin, Segments};

/// The work that one non-blocking read may do, counted in bytes copied. It is a few times what
/// handing it to another thread would cost the engine thread.
const EFFORT: usize = 256 << 10;

/// The least cost of a row, the cost of a deleted one, and that of loading a blob with a system call.
const ROW: usize = 1 << 10;
const TOMBSTONE: usize = ROW / 2;
const LOAD: usize = 4 << 10;

/// The most tombstones to step over between one row and the next.
const SKIPS_MAX: u64 = 128;

pub struct InMemory<'a> {
    index: &'a DB,
    segments: &'a Segments,
    _pin: Pin,
    /// `None` once it has given up.
    effort_left: Cell<Option<usize>>,
}

impl<'a> InMemory<'a> {
    pub fn new(index: &'a DB, segments: &'a Segments) -> Self {
        Self { index, segments, _pin: segments.pin(), effort_left: Some(EFFORT).into() }
    }

    /// Says whether that much effort was left.
    fn spend(&self, effort: usize) -> bool {
        self.effort_left.update(|left| left?.checked_sub(effort));
        !self.gave_up()
    }

    fn failure(&self, error: &rocksdb::Error) -> Damage {
        if error.kind() != ErrorKind::Incomplete {
            return damage(error);
        }
        self.effort_left.set(None);
        Damage::Store
    }
}

fn without_io() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_read_tier(ReadTier::BlockCache);
    options.set_max_skippable_internal_keys(SKIPS_MAX);
    options
}

impl NonBlockingRead for InMemory<'_> {
    fn gave_up(&self) -> bool {
        self.effort_left.get().is_none()
    }
}

impl View for InMemory<'_> {
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage> {
        thread_local!(static OPTIONS: ReadOptions = without_io());
        let value = OPTIONS.with(|options| self.index.get_pinned_opt(key, options));
        Ok(value.map_err(|error| self.failure(&error))?.map(|value| read(&value)))
    }

    fn scan(&self, keys: Range<&[u8]>) -> impl Rows {
        let tombstones = tombstones_passed();
        Bounded { view: self, tombstones, scan: Scan::new(self.index, without_io(), keys) }
    }

    /// A blob that cannot be read at all is left for a fetch to report.
    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        if self.spend(LOAD + into.len()) && !self.segments.read_cached(address, into) {
            self.effort_left.set(None);
        }
        !self.gave_up()
    }
}

struct Bounded<'a> {
    view: &'a InMemory<'a>,
    /// [`tombstones_passed`], when they were last paid for.
    tombstones: u64,
    scan: Scan<'a>,
}

impl Rows for Bounded<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>, Damage> {
        if !self.view.spend(ROW) {
            return Err(Damage::Store);
        }
        let row = self.scan.step().map_err(|error| self.view.failure(&error))?;
        let Some((_, value)) = row else { return Ok(None) };
        let passed = tombstones_passed() - self.tombstones;
        self.tombstones += passed;
        let extra = value.len().saturating_sub(ROW) + passed as usize * TOMBSTONE;
        if self.view.spend(extra) { Ok(row) } else { Err(Damage::Store) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a scan gives up on so many rows of this size, each of which follows some deleted ones.
    fn gives_up(rows: u8, len: usize, deleted: u8) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let index = DB::open_default(dir.path().join("index")).unwrap();
        let segments = Segments::open(&dir.path().join("segments")).unwrap();
        for row in 0..rows {
            (0..deleted).for_each(|number| index.delete([row, number]).unwrap());
            index.put([row, deleted], vec![0; len]).unwrap();
        }
        let view = InMemory::new(&index, &segments);
        let (mut scan, mut found) = (view.scan(&[0][..]..&[u8::MAX][..]), 0);
        while let Ok(Some(_)) = scan.next() {
            found += 1;
        }
        assert_eq!(view.gave_up(), found < rows);
        view.gave_up()
    }

    #[test]
    fn long_rows_and_deleted_rows_count_towards_the_effort() {
        assert!(!gives_up(250, 60, 0) && !gives_up(100, 2048, 0) && !gives_up(8, 2048, 33));
        assert!(gives_up(200, 2048, 0));
        assert!(gives_up(30, 2048, 33));
    }
}
