//! The files that a run uses, and the bytes that stand for a stamp.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Cell, File, Folder, Outcome, Place, Stamp};

/// What all the clients of one run agree on. Counts of files are per volume, and at least 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Decides what each client does.
    pub seed: u64,
    /// How many volumes.
    pub volumes: u32,
    /// How many workers run at once. Each has a seat, and each seat a log that only it appends to.
    pub seats: u32,
    /// Logs that everyone appends to.
    pub shared_logs: u32,
    /// Files that everyone overwrites. The fewer, the more contended; the more, the more leased.
    pub block_files: u32,
    /// Files that are locked.
    pub counters: u32,
    /// The size of a cell: at least 16.
    pub cell_bytes: usize,
    /// The mean rest between one short run of calls and the next.
    pub rest: Duration,
}

impl Plan {
    /// The most cells of a [`Place::Blocks`] that are used.
    pub(crate) const BLOCKS: u64 = 4;
    /// A longer read is made in pieces, and a cell could be overwritten between two of them.
    const ATOMIC_BYTES: usize = (1 << 20) - (4 << 10);

    /// A plan for real mounts, with cells that straddle pages.
    pub const fn new(seed: u64, volumes: u32, seats: u32) -> Self {
        Self {
            seed,
            volumes,
            seats,
            shared_logs: 2,
            block_files: 2 * seats,
            counters: 2,
            cell_bytes: 3000,
            rest: Duration::from_millis(5),
        }
    }

    /// How many cells of a [`Place::Blocks`] are used. They all lie in a read's first piece.
    pub(crate) fn blocks(&self) -> u64 {
        Self::BLOCKS.min((Self::ATOMIC_BYTES / self.cell_bytes) as u64)
    }

    /// The files and folders that last for the whole run.
    pub(crate) fn files(&self) -> impl Iterator<Item = File> {
        (0..self.volumes).flat_map(|volume| {
            ((0..self.seats + self.shared_logs).map(Place::Log))
                .chain((0..self.block_files).map(Place::Blocks))
                .chain((0..self.counters).map(Place::Counter))
                .chain([Folder::Tmp, Folder::Cur].map(Place::Folder))
                .map(move |place| File { volume, place })
        })
    }

    /// Where a cell begins, which is also the length of that many.
    pub const fn offset(&self, cell: u64) -> u64 {
        cell * self.cell_bytes as u64
    }

    /// The bytes to write for a stamp: the stamp, then words that depend on it and on their place.
    pub fn bytes(&self, stamp: Stamp) -> Vec<u8> {
        let first = u64::from(stamp.writer) << 32 | u64::from(stamp.serial);
        let mut bytes = vec![0; self.cell_bytes];
        let mut word = first;
        for chunk in bytes.chunks_mut(8) {
            chunk.copy_from_slice(&word.to_le_bytes()[..chunk.len()]);
            word = (word ^ first >> 7).wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(1);
        }
        bytes
    }

    /// The outcome of a read that gave these bytes.
    pub fn cells(&self, bytes: &[u8]) -> Outcome {
        Outcome::Cells(bytes.chunks(self.cell_bytes).map(|cell| self.cell(cell)).collect())
    }

    fn cell(&self, bytes: &[u8]) -> Cell {
        let Some(first) = bytes.first_chunk().copied().map(u64::from_le_bytes) else {
            return Cell::Torn;
        };
        let stamp = Stamp { writer: (first >> 32) as u32, serial: first as u32 };
        if bytes == self.bytes(stamp) {
            Cell::Whole(stamp)
        } else if bytes.len() == self.cell_bytes && bytes.iter().all(|&byte| byte == 0) {
            Cell::Hole
        } else {
            Cell::Torn
        }
    }

    /// The outcome of a `stat` that gave this size.
    pub const fn length(&self, size: u64) -> Outcome {
        Outcome::Length(size.div_ceil(self.cell_bytes as u64))
    }
}

#[test]
fn no_cell_is_overwritten_where_a_long_read_is_cut() {
    let blocks = |cell_bytes| Plan { cell_bytes, ..Plan::new(0, 1, 1) }.blocks();
    assert_eq!([3000, 261_120, 261_121, 500_000].map(blocks), [4, 4, 3, 2]);
}
