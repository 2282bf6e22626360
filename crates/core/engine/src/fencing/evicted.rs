//! The fences on files for which the recovery table has no room, as a Bloom filter.
//!
//! Such a fence waits for a call that may never come, so there can be any number of them. The
//! filter has a fixed size, and errs only in one direction: it may fail one call on a file that lost
//! nothing, but never lets a call pass that a fence should have stopped. All the bits of one fence
//! lie in one block, and a block fits one slot of the table.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{FileId, ProcessId, RecoveryTable, ShardId, VolumeId};

use super::{RecoveryEntry, Scope, Slot, Writers};

const WORDS: usize = 11;
const BITS_PER_FENCE: usize = 4;

/// The filters of all shards together take at most this part of the table.
const TABLE_SHARE: u32 = 32;
/// A table that grows beyond this many slots keeps its filter, so that no fence changes its place.
const SIZED_FOR_MAX: u32 = 131_072;

/// Forgetting that a fence has been reported costs only another error.
const REPORTED_MAX: usize = 1 << 16;

pub(super) type Bits = [u64; WORDS];

#[derive(Default)]
struct Block {
    bits: Bits,
    /// Any volume of this shard, by which the next daemon knows whose block it is.
    volume: VolumeId,
    /// There are two after a crash while the block was being replaced.
    slots: Vec<Slot>,
}

pub(super) struct Evicted {
    count: u32,
    blocks: BTreeMap<u32, Block>,
    /// The fences that the filter has, or seems to have, and whose error has been given.
    reported: BTreeSet<Scope>,
}

impl Evicted {
    pub fn new(table_slots: u32) -> Self {
        let count = (table_slots.min(SIZED_FOR_MAX) / TABLE_SHARE / ShardId::COUNT as u32).max(1);
        Self { count, blocks: BTreeMap::new(), reported: BTreeSet::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn merge(&mut self, volume: VolumeId, number: u32, bits: Bits, slot: Option<Slot>) {
        let block = self.blocks.entry(number).or_default();
        block.bits.iter_mut().zip(bits).for_each(|(word, more)| *word |= more);
        block.volume = volume;
        block.slots.extend(slot);
    }

    /// Whether an error may still be owed for this fence.
    pub fn may_have(&self, scope: Scope) -> bool {
        let Some((number, bits)) = self.place(scope) else { return false };
        let has_all = |block: &Block| block.bits.iter().zip(bits).all(|(has, it)| has & it == it);
        self.blocks.get(&number).is_some_and(has_all) && !self.reported.contains(&scope)
    }

    pub fn note_reported(&mut self, scope: Scope) {
        if self.may_have(scope) {
            if self.reported.len() == REPORTED_MAX {
                self.reported.pop_first();
            }
            self.reported.insert(scope);
        }
    }

    /// A fence's block and its bits there. Releases must agree on these.
    fn place(&self, scope: Scope) -> Option<(u32, Bits)> {
        let (ProcessId { pid, started }, file): (_, FileId) = match scope {
            Scope::File(file) => (ProcessId { pid: u32::MAX, started: 0 }, file),
            Scope::Writes(process, file) => (process, file),
            _ => return None,
        };
        let mut hash = mix(mix(mix(file.number()) ^ started) ^ u64::from(pid));
        let (number, mut bits) = ((hash % u64::from(self.count)) as u32, Bits::default());
        for _ in 0..BITS_PER_FENCE {
            hash = mix(hash);
            bits[(hash >> 6) as usize % WORDS] |= 1 << (hash % 64);
        }
        Some((number, bits))
    }
}

const fn mix(value: u64) -> u64 {
    let product = (value ^ 0x5851_f42d_4c95_7f2d) as u128 * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

impl<L: RecoveryTable> Writers<L> {
    pub(super) fn add_to_filter(&mut self, scope: Scope) {
        let Some((number, bits)) = self.evicted.place(scope) else { return };
        self.evicted.reported.remove(&scope);
        self.evicted.merge(scope.volume(), number, bits, None);
        self.store_block(number);
    }

    pub(super) fn store_filter(&mut self) {
        for number in self.evicted.blocks.keys().copied().collect::<Vec<_>>() {
            self.store_block(number);
        }
    }

    fn store_block(&mut self, number: u32) {
        let Block { bits, volume, .. } = self.evicted.blocks[&number];
        if let Some(slot) = self.store(&RecoveryEntry::Evicted(volume, number, bits)) {
            let block = self.evicted.blocks.get_mut(&number).expect("it was just read");
            let older = std::mem::replace(&mut block.slots, vec![slot]);
            self.free(older);
        }
    }
}

#[test]
fn golden() {
    let file = FileId::from_number((5 << 44) + 77);
    let scopes = [Scope::File(file), Scope::Writes(ProcessId { pid: 9, started: 4 }, file)];
    let places = scopes.map(|scope| Evicted::new(131_072).place(scope));
    emberfs_golden::Golden::new("evicted-fences").text("places", &format!("{places:?}")).check();
}
