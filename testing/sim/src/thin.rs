//! Scenarios with thin copies, and checks of the horizon's rule against what the disks really hold.

use std::time::Duration;

use emberfs_journal::{Log, OpenError};
use emberfs_types::{Index, InodeId, NodeId, Placement, StoreJob, ThinSeat, VolumeId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::machine::Disks;
use crate::scenario::{millis, pick};
use crate::world::World;
use crate::{Cut, Disk, Failure, InjectedFault, Scenario, Trouble, Victim};

impl Scenario {
    /// One node is away for long, the planners lend its seats, and other faults follow.
    pub fn thin(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed.rotate_left(29) ^ 0x7e);
        let absences = [Trouble::Crash(Disk::Same), Trouble::Pause, Trouble::Cut(Cut::All)];
        let others = [
            Trouble::Kill(Disk::Same),
            Trouble::Crash(Disk::Old),
            Trouble::Crash(Disk::Empty),
            Trouble::Crash(Disk::OldStore),
            Trouble::Crash(Disk::NoJournal),
            Trouble::PowerCut(Disk::Same),
            Trouble::Cut(Cut::WithOnePeer),
            Trouble::Cut(Cut::AllButHeartbeats),
            Trouble::Noise,
            Trouble::MapDown,
            Trouble::MapRestore,
            Trouble::SlowJournal,
            Trouble::SlowStore,
            Trouble::FullDisk,
            Trouble::DamagedBlocks,
            Trouble::Handover,
            Trouble::Relocation,
            Trouble::Replacement,
            Trouble::Drain,
            Trouble::Reload,
        ];
        let kinds = pick(rng, &[0, 1, 2, 4]);
        let troubles: Vec<_> =
            others.choose_multiple(rng, kinds).chain(&absences).copied().collect();
        let mut scenario = Self::of(seed, &troubles);
        let delay = millis(rng, &[(1000, 7000)]);
        scenario.faults.iter_mut().for_each(|fault| fault.at += delay);
        let is_fatal = rng.random_bool(0.2);
        let first = InjectedFault {
            at: Duration::from_millis(1500),
            lasts: millis(rng, &[(3000, 25_000)]),
            victim: pick(rng, &[Victim::Primary, Victim::Replica]),
            trouble: if is_fatal { Trouble::Death } else { pick(rng, &absences) },
        };
        scenario.faults.insert(0, first);
        scenario.loses_a_node = !is_fatal && rng.random_bool(0.3);

        let setup = &mut scenario.setup;
        setup.nodes = pick(rng, &[4, 5, 6]);
        setup.plan.seats = setup.plan.seats.max(setup.nodes);
        // Smaller contents travel with their rows.
        setup.plan.cell_bytes = setup.plan.cell_bytes.max(700);
        // Unless the history holds a few records, no copy can catch up while anybody writes.
        let least = 4 * setup.plan.cell_bytes;
        setup.history_bytes = pick(rng, &[None, Some(least), Some(64 << 10)]);
        setup.has_first_backup = false;
        setup.thin_after = Some(millis(rng, &[(100, 1500)]));
        setup.repair_after = Some(millis(rng, &[(3000, 20_000)]));
        scenario
    }
}

impl World {
    /// In a fleet without racks or sites, every other seed takes the staying replica for the thin copy's neighbour.
    pub fn pretend_neighbour(&self, volume: VolumeId, leaving: NodeId) -> Option<NodeId> {
        let Placement { copies, primary, .. } = &self.map.placements[volume.0 as usize];
        let staying = copies.iter().copied().find(|node| ![leaving, *primary].contains(node));
        staying.filter(|_| {
            self.setup.layout.domains.is_none() && self.setup.plan.seed.is_multiple_of(2)
        })
    }

    /// After a change of copies, at most one may be thin, and every other and the owner must have reached
    /// its horizon. A node that has ever lost data is excused.
    pub fn check_seats(&mut self, old: &Placement, new: &Placement) {
        if self.setup.thin_after.is_none() {
            return;
        }
        let volume = new.volume;
        self.coverage.thin_claims +=
            u64::from(new.epoch > old.epoch && self.horizon(new.primary, volume) > Index(0));
        let Some(&joined) = new.copies.iter().find(|it| !old.copies.contains(it)) else { return };
        self.coverage.thin_seats += u64::from(self.horizon(joined, volume) > Index(0));
        let is_bound = |node: &NodeId| !self.machine(*node).has_lost_data;
        let members = new.copies.iter().copied().filter(is_bound);
        let mut horizons = members.clone().map(|node| (node, self.horizon(node, volume)));
        let Some((thin, horizon)) = horizons.find(|it| it.1 > Index(0)) else { return };
        let owner = self.thin_seat(new).map(|seat| seat.owner).filter(is_bound);
        let wrong = if let Some((node, _)) = horizons.find(|it| it.1 > Index(0)) {
            Some((node, format!("it is thin, and so is that on node {thin}")))
        } else {
            let behind = members.chain(owner).find(|&node| self.reach(node, volume) < horizon);
            behind.map(|node| (node, format!("it ends below node {thin}'s horizon, {horizon}")))
        };
        if let Some((node, how)) = wrong {
            self.failure.get_or_insert(Failure::Copies { volume, node, how });
        }
    }

    /// A copy may be erased only if it owns no seat, and full copies have all that it has.
    pub fn check_erasure(&mut self, node: NodeId, job: &StoreJob) {
        let &StoreJob::Erase(volume, held, InodeId(0)) = job else { return };
        let Some(entry) =
            self.map.truth().nth(volume.0 as usize).filter(|_| self.setup.thin_after.is_some())
        else {
            return;
        };
        let has_all = |&it: &NodeId| {
            self.machine(it).has_lost_data
                || (self.horizon(it, volume) == Index(0) && self.reach(it, volume) >= held)
        };
        let is_owner = self.thin_seat(entry).is_some_and(|seat| seat.owner == node);
        let holders = self.nodes().filter(|&it| it != node).filter(has_all).count();
        if is_owner || holders < 3 {
            let how = format!("it is erased, although only {holders} full copies have all of it");
            self.failure.get_or_insert(Failure::Copies { volume, node, how });
        }
    }

    /// The thin seat, as the entry's primary knows it.
    fn thin_seat(&self, entry: &Placement) -> Option<ThinSeat> {
        let copies = self.machine(entry.primary).daemon.as_ref()?.status().replication.volumes;
        copies.into_iter().find(|it| it.volume == entry.volume)?.thin_seat
    }

    fn horizon(&self, node: NodeId, volume: VolumeId) -> Index {
        let store = self.machine(node).disks.open_store().ok();
        store.and_then(|(it, _)| Some(it.stored().get(&volume)?.horizon)).unwrap_or_default()
    }

    /// The last record that a node's disks would have after a power cut.
    fn reach(&self, node: NodeId, volume: VolumeId) -> Index {
        let machine = self.machine(node);
        let Disks { journal, store, slow } = &machine.disks;
        let disks = Disks { journal: journal.clone(), store: store.fork(), slow: slow.fork() };
        disks.store.crash();
        let stored = disks.open_store().ok().and_then(|(it, _)| it.stored().remove(&volume));
        let journal = match &machine.daemon {
            Some(daemon) => daemon.journal.log().medium().crashed(0),
            None => disks.journal,
        };
        let recovery = match Log::open(journal, 0) {
            Err(OpenError::Damaged(recovery)) => recovery,
            opened => opened.expect("the disk works").1,
        };
        let logged = recovery.copies.get(&volume).and_then(|it| it.records.last());
        let logged = logged.map(|record| record.position.index);
        logged.max(stored.map(|it| it.digested.index)).unwrap_or_default()
    }
}
