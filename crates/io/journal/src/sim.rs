//! For the simulator and for tests: a disk in memory that loses and reorders unflushed pages as badly
//! as a real one may, and a recovery table in memory. A node uses neither.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use emberfs_types::{RECOVERY_ENTRY_MAX, RecoveryTable};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Medium, PAGE};

pub(crate) const SECTOR: usize = 512;

type Page = Arc<[u8; PAGE as usize]>;

/// A disk in memory. Pages are shared between clones, so a clone is cheap: it stands for a daemon
/// that was killed while its machine stayed up, or for a disk that is put aside and comes back old.
#[derive(Clone, Debug)]
pub struct SimMedium {
    pages: Vec<Page>,
    /// What the disk holds of each page that has been written since its last flush.
    stale: BTreeMap<usize, Page>,
}

impl SimMedium {
    /// An empty disk.
    pub fn new(size: u64) -> Self {
        let zeros = Arc::new([0; PAGE as usize]);
        Self { pages: vec![zeros; (size / PAGE) as usize], stale: BTreeMap::new() }
    }

    /// The disk after a loss of power. Any of its unflushed pages may be lost, torn or garbage.
    #[must_use]
    pub fn crashed(&self, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        // Mild crashes matter as much as total ones: they leave good entries beyond a gap.
        let harm = [0.1, 0.3, 0.6, 1.0][rng.random_range(0..4)];
        let mut pages = self.pages.clone();
        for (&number, old) in &self.stale {
            if !rng.random_bool(harm) {
                continue;
            }
            let page = Arc::make_mut(&mut pages[number]);
            match rng.random_range(0..5) {
                0 | 1 => *page = **old,
                2 | 3 => {
                    for (new, old) in page.chunks_mut(SECTOR).zip(old.chunks(SECTOR)) {
                        if rng.random_bool(0.3) {
                            new.copy_from_slice(old);
                        }
                    }
                }
                _ => rng.fill(&mut page[..]),
            }
        }
        Self { pages, stale: BTreeMap::new() }
    }

    /// Damages one byte, flushed or not.
    pub fn damage(&mut self, offset: u64) {
        Arc::make_mut(&mut self.pages[(offset / PAGE) as usize])[(offset % PAGE) as usize] ^= 0x55;
    }
}

/// Splits `len` bytes at `offset` by page: its number, the part of it, and the part of the bytes.
fn by_page(offset: u64, len: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    let (start, end, page) = (offset as usize, offset as usize + len, PAGE as usize);
    (start / page..end.div_ceil(page)).map(move |number| {
        let base = number * page;
        let (from, to) = (start.max(base), end.min(base + page));
        (number, from - base..to - base, from - start..to - start)
    })
}

impl Medium for SimMedium {
    fn size(&self) -> u64 {
        self.pages.len() as u64 * PAGE
    }

    fn is_volatile(&self) -> bool {
        false
    }

    fn read(&self, offset: u64, into: &mut [u8]) {
        for (number, within, part) in by_page(offset, into.len()) {
            into[part].copy_from_slice(&self.pages[number][within]);
        }
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) {
        for (number, within, part) in by_page(offset, bytes.len()) {
            let page = &mut self.pages[number];
            self.stale.entry(number).or_insert_with(|| page.clone());
            Arc::make_mut(page)[within].copy_from_slice(&bytes[part]);
        }
    }

    fn flush(&mut self, pages: Range<u64>) -> io::Result<()> {
        self.stale.retain(|&number, _| !pages.contains(&(number as u64 * PAGE)));
        Ok(())
    }
}

/// A recovery table for the simulator. A clone is what the next daemon finds.
#[derive(Clone, Debug)]
pub struct MemoryRecoveryTable {
    slots: u32,
    entries: BTreeMap<u32, Vec<u8>>,
}

impl MemoryRecoveryTable {
    /// An empty recovery table.
    pub fn new(slots: u32) -> Self {
        Self { slots, entries: BTreeMap::new() }
    }
}

impl RecoveryTable for MemoryRecoveryTable {
    fn slots(&self) -> u32 {
        self.slots
    }

    fn get(&self, slot: u32) -> Option<Vec<u8>> {
        self.entries.get(&slot).cloned()
    }

    fn put(&mut self, slot: u32, entry: &[u8]) {
        assert!(slot < self.slots, "the slot exists");
        assert!((1..=RECOVERY_ENTRY_MAX).contains(&entry.len()), "an entry fits its slot");
        let old = self.entries.insert(slot, entry.to_vec());
        assert!(old.is_none(), "only an empty slot is filled");
    }

    fn clear(&mut self, slot: u32) {
        self.entries.remove(&slot);
    }
}
