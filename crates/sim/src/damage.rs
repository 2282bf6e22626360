//! Damages or takes away several copies at once (R17, R18).
//!
//! Every byte keeps a sound copy somewhere, or gets one back. So the usual checks apply in full: a
//! call may fail meanwhile, but none may find a confirmed write missing, and all must heal unaided.

use std::collections::BTreeSet;

use emberfs_history::FaultKind;
use emberfs_log::{Log, RecordPlace, record_places};
use emberfs_types::{NodeId, Position, VolumeId};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::Path;
use crate::agenda::Time;
use crate::machine::Disks;
use crate::world::{Event, World};

impl World {
    /// Whether no copy is short of data, so that any more damage is the only damage.
    fn is_undamaged(&mut self) -> bool {
        self.missing_disks.is_empty() && self.nodes().all(|node| self.is_repaired(node))
    }

    fn cut_all_power(&mut self) {
        for node in self.nodes() {
            let until = self.now() + self.about(std::time::Duration::from_millis(200));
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
            }
            let real = std::mem::replace(&mut self.machine_mut(node).disks, found);
            self.missing_disks.push((node, real));
        }
        self.agenda.at(until, Event::DisksReturn);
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
                let RecordPlace { volume, position, body_offset: Some(offset) } = *place else {
                    continue;
                };
                let holders = &self.map.placements[volume.0 as usize].copies;
                let is_kept_by = |(other, records): &(NodeId, BTreeSet<_>)| {
                    *other != node
                        && holders.contains(other)
                        && records.contains(&(volume, position))
                };
                if sound.iter().any(is_kept_by) {
                    trace!(self, "node {node} has record {position} of volume {volume} damaged");
                    sound[node.0 as usize - 1].1.remove(&(volume, position));
                    self.coverage[Path::RecordsDamaged] += 1;
                    let machine = self.machine_mut(node);
                    machine.disks.journal.damage(offset);
                    machine.is_wounded = true;
                }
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
