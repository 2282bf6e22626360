//! Damages or removes several copies at once (R17, R18).
//!
//! Every byte keeps an intact copy somewhere, or gets one back. So the usual checks apply in full:
//! a call may fail meanwhile, but none may find a confirmed write missing, and the cluster must
//! heal without an operator.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_history::FaultKind;
use emberfs_journal::{Log, RecordPlace, record_places};
use emberfs_store::{Address, Gap, MemoryMedium, MemoryShelf, PackName};
use emberfs_types::{Block, NodeId, Position, VolumeId};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::Path;
use crate::event_queue::Time;
use crate::machine::Disks;
use crate::world::{Event, World};

/// One bad byte makes at most this many bytes unreadable on either side of it.
const CHECKSUMMED: u64 = 4096;

/// Where a byte of a file is stored.
pub enum Byte {
    Hot(MemoryMedium, Address),
    Cold(MemoryShelf, PackName, u64),
}

impl Byte {
    fn new(disks: &Disks, volume: VolumeId, address: Address) -> Self {
        match address.pack() {
            None => Self::Hot(disks.store.clone(), address),
            Some(id) => Self::Cold(disks.slow.clone(), PackName { volume, id }, address.offset),
        }
    }

    pub fn flip(&self) {
        match self {
            Self::Hot(store, address) => store.flip(*address),
            Self::Cold(disk, pack, offset) => disk.flip(*pack, *offset),
        }
    }
}

impl World {
    /// Whether no copy is short of data, so that any more damage is the only damage.
    fn is_undamaged(&mut self) -> bool {
        self.missing_disks.is_empty() && self.nodes().all(|node| self.is_repaired(node))
    }

    fn cut_all_power(&mut self) {
        for node in self.nodes() {
            let until = self.now() + self.about(Duration::from_millis(200));
            self.lose_power(node, until);
        }
    }

    /// All machines restart, and all but one at most find their journal, their store or both empty.
    pub fn hide_disks(&mut self, until: Time) {
        if !self.is_undamaged() {
            return;
        }
        self.cut_all_power();
        self.coverage[Path::DisksMissing] += 1;
        let spared = self.nodes().choose(&mut self.rng).filter(|_| self.rng.random());
        for node in self.nodes().filter(|&node| Some(node) != spared) {
            trace!(self, "node {node} starts without its disk");
            self.note_fault(node, FaultKind::Disk, until);
            let mut found = Disks::empty(&self.setup);
            if self.rng.random_ratio(1, 4) {
                found.store = self.machine(node).disks.store.fork();
                found.slow = self.machine(node).disks.slow.fork();
            }
            let real = std::mem::replace(&mut self.machine_mut(node).disks, found);
            self.missing_disks.push((node, real));
        }
        self.queue.at(until, Event::DisksReturn);
    }

    pub fn return_disks(&mut self) {
        trace!(self, "the missing disks return");
        self.cut_all_power();
        for (node, disks) in std::mem::take(&mut self.missing_disks) {
            self.machine_mut(node).disks = disks;
        }
    }

    /// All machines restart, and each finds records damaged in its journal.
    pub fn damage_journals(&mut self) {
        if !self.is_undamaged() {
            return;
        }
        self.cut_all_power();
        let mut sound: Vec<_> = self.nodes().map(|node| (node, self.journaled(node))).collect();
        for node in self.nodes() {
            let places = record_places(self.machine(node).disks.journal.clone());
            for place in places.choose_multiple(&mut self.rng, 2) {
                let RecordPlace { volume, position, ref offsets } = *place;
                let is_kept_by = |(other, records): &(NodeId, BTreeSet<_>)| {
                    *other != node
                        && self.map.is_member(*other, volume)
                        && records.contains(&(volume, position))
                };
                if !offsets.is_empty() && sound.iter().any(is_kept_by) {
                    trace!(self, "node {node} has record {position} of volume {volume} damaged");
                    sound[node.0 as usize - 1].1.remove(&(volume, position));
                    self.coverage[Path::RecordsDamaged] += 1;
                    let machine = self.machine_mut(node);
                    for &offset in offsets {
                        machine.disks.journal.damage(offset);
                    }
                    machine.wound();
                }
            }
        }
    }

    /// Damages different blocks of a volume on each of its copies.
    pub fn damage_blocks(&mut self, volume: VolumeId) {
        if !self.is_undamaged() {
            return;
        }
        let mut taken: Vec<Block> = Vec::new();
        for node in self.nodes() {
            let blocks = self.machine(node).disks.store.stored_blocks(volume);
            for &(block, address) in blocks.choose_multiple(&mut self.rng, 3) {
                let at = self.rng.random_range(0..block.end - block.start);
                let (start, end) = (
                    (block.start + at).saturating_sub(CHECKSUMMED),
                    block.start + at + CHECKSUMMED,
                );
                let spoiled = Block { start, end, ..block };
                if !taken.iter().any(|other| other.overlaps(&spoiled)) {
                    taken.push(spoiled);
                    self.flip(
                        node,
                        volume,
                        block,
                        Address { offset: address.offset + at, ..address },
                    );
                }
            }
        }
    }

    /// Makes one block unreadable on every copy, for a while.
    pub fn damage_block_everywhere(&mut self, volume: VolumeId, until: Time) {
        let blocks = self.machine(self.last_victim).disks.store.stored_blocks(volume);
        let Some(&(chosen, _)) = blocks.choose(&mut self.rng) else { return };
        if !self.is_undamaged() {
            return;
        }
        self.coverage[Path::BlocksLostEverywhere] += 1;
        for node in self.nodes() {
            let blocks = self.machine(node).disks.store.stored_blocks(volume);
            let first_byte = Block { end: chosen.start + 1, ..chosen };
            let Some(&(block, address)) = blocks.iter().find(|it| it.0.overlaps(&first_byte))
            else {
                continue;
            };
            let address =
                Address { offset: address.offset + chosen.start - block.start, ..address };
            self.flip(node, volume, block, address);
            self.note_fault(node, FaultKind::Disk, until);
            self.queue.at(
                until,
                Event::BlockRecovers(Byte::new(&self.machine(node).disks, volume, address)),
            );
        }
    }

    fn flip(&mut self, node: NodeId, volume: VolumeId, block: Block, address: Address) {
        trace!(self, "node {node} has {block:?} of volume {volume} damaged at {address:?}");
        self.coverage[Path::BlocksDamaged] += 1;
        self.note_fault(node, FaultKind::Disk, self.now());
        let machine = self.machine_mut(node);
        // Until it is durable, a crash could give the blob's address to another.
        machine.disks.store.sync();
        Byte::new(&machine.disks, volume, address).flip();
        machine.damaged.insert(volume);
    }

    /// Some machines restart, and each finds another range of its index unreadable.
    pub fn damage_indexes(&mut self) {
        if !self.is_undamaged() {
            return;
        }
        let mut taken: Vec<Gap> = Vec::new();
        for node in self.nodes() {
            if self.rng.random_ratio(1, 4) {
                continue;
            }
            let until = self.now() + self.about(Duration::from_millis(200));
            self.stop(node, until);
            let store = self.machine(node).disks.store.clone();
            let keys = store.keys();
            let first = self.rng.random_range(0..=keys.len());
            let after = first.checked_sub(1).map(|at| keys[at].clone());
            let gap = Gap { after, before: keys.get(first + self.rng.random_range(1..8)).cloned() };
            let precedes = |a: &Gap, b: &Gap| a.before.is_some() && a.before <= b.after;
            let is_apart = taken.iter().all(|other| precedes(other, &gap) || precedes(&gap, other));
            if is_apart && store.fork().lose_rows(&gap).is_ok() {
                trace!(self, "node {node} loses the rows in {gap:?}");
                self.coverage[Path::IndexesDamaged] += 1;
                store.lose_rows(&gap).expect("it has been tried");
                taken.push(gap);
            }
        }
    }

    /// The records that a node would recover from its journal.
    fn journaled(&self, node: NodeId) -> BTreeSet<(VolumeId, Position)> {
        let opened = Log::open(self.machine(node).disks.journal.clone(), 0);
        let copies = opened.map(|(_, recovery)| recovery.copies).unwrap_or_default();
        let records = copies.iter().flat_map(|(&id, it)| it.records.iter().map(move |it| (id, it)));
        records.map(|(volume, record)| (volume, record.position)).collect()
    }
}
