//! Slow disks. Every node packs its contents as fast as it can, a step at a time, so that every other
//! fault meets a repack at any of its steps. A slow disk can also be away for a while, or be emptied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_history::FaultKind;
use emberfs_store::{Choice, MemoryMedium, Refills, Repack, Seedbed, Shelf, Worker, rewrites_of};
use emberfs_types::{
    Damage, Event as News, Instant, NodeId, StoreEvent, StoreJob, Timestamp, VolumeId,
};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::daemon::{Input, Life};
use crate::event_queue::Time;
use crate::machine::{SLOW_DISK, Store};
use crate::world::{Event, World};
use crate::{InjectedFault, Scenario, Trouble, Victim};

/// The mean time between two rounds of steps.
const TICK: Duration = Duration::from_millis(50);

/// What a daemon's threads for slow disks know.
pub struct Packer {
    store: Store,
    repack: Option<Repack<MemoryMedium>>,
    bare: BTreeSet<VolumeId>,
    refills: Refills,
    seeds: BTreeMap<VolumeId, Seedbed>,
    known: Option<BTreeMap<VolumeId, Vec<u64>>>,
}

impl Packer {
    pub fn new(store: Store) -> Self {
        let (repack, bare, refills, seeds, known) = Default::default();
        Self { store, repack, bare, refills, seeds, known }
    }

    /// Writes the piece of a pack that a job has, if any. Returns how many packs that has completed.
    pub fn seed(&mut self, worker: &mut Worker<Store>, job: &mut StoreJob) -> u64 {
        let mut completed = 0;
        if let StoreJob::Import(volume, chunk) = job
            && Seedbed::wants(chunk)
        {
            let hold = |pack: emberfs_store::Pack| {
                completed += u64::from(pack.hash.is_some());
                worker.writer().hold(pack)
            };
            if self
                .seeds
                .entry(*volume)
                .or_default()
                .take(&self.store, chunk, &[SLOW_DISK], hold)
                .is_err()
            {
                chunk.body.clear();
            }
        }
        completed
    }

    /// Reports the copies that have become bare or whole, the blocks of missing packs, and what seeds need.
    fn watch(&mut self, worker: &mut Worker<Store>, now: Time) -> Vec<StoreEvent> {
        let packs = self.store.packs();
        _ = worker.writer().adopt(SLOW_DISK, &packs.survey(SLOW_DISK).unwrap_or_default());
        let was_bare = std::mem::replace(&mut self.bare, packs.bare());
        let changed = self.bare.symmetric_difference(&was_bare);
        let mut events: Vec<_> =
            changed.map(|it| StoreEvent::Bare(*it, self.bare.contains(it))).collect();
        let gone = self.refills.tick(&self.store, &[], Instant(0) + now);
        events.extend(gone.into_iter().map(StoreEvent::Damaged));
        // Far sooner than a daemon would, so that holds also end under imports that count on them.
        _ = worker.writer().end_holds(|_| now.as_secs().is_multiple_of(4));
        let known = packs.shelf(SLOW_DISK).ok().map(|_| worker.writer().known_packs());
        if std::mem::replace(&mut self.known, known.clone()) != known {
            events.push(StoreEvent::TakesPacks(known));
        }
        events
    }

    /// Takes one step, and returns the damage that it has met and the bytes that it has packed.
    fn step(&mut self, worker: &mut Worker<Store>, rng: &mut SmallRng) -> (Vec<Damage>, u64) {
        let Some(repack) = &mut self.repack else {
            // The index is flushed only now and then, so that restarts undo switches.
            if rng.random_ratio(1, 4) && self.store.retire_dead_packs().is_ok() {
                _ = self.store.delete_retired_packs(SLOW_DISK, || worker.writer());
            }
            let rewrite = rewrites_of(&self.store.packs().reachable()).into_iter().choose(rng);
            let age = worker.stored().into_keys().choose(rng).map(|it| (it, Choice::EVERYTHING));
            self.repack =
                rewrite.filter(|_| rng.random_ratio(1, 3)).or(age).map(|(volume, choice)| {
                    Repack::new(
                        &self.store,
                        volume,
                        choice,
                        SLOW_DISK,
                        Timestamp::default(),
                        rng.random(),
                    )
                });
            return (Vec::new(), 0);
        };
        let (before, goes_on) = (repack.moved(), repack.step(|| worker.writer()));
        let done = (repack.take_damage(), repack.moved() - before);
        self.repack.take_if(|_| goes_on != Ok(true));
        done
    }
}

impl World {
    pub fn pack(&mut self, life: Life) {
        let rng = &mut SmallRng::seed_from_u64(self.rng.random());
        let (machine, now) = (self.machine(life.node), self.now());
        machine.disks.slow.set_available(now >= machine.slow_disk_away_until);
        let Some(daemon) = self.daemon(life) else { return };
        let (mut events, mut packed) = (daemon.packer.watch(&mut daemon.worker, now), 0);
        for _ in 0..rng.random_range(0..12) {
            let (damage, bytes) = daemon.packer.step(&mut daemon.worker, rng);
            events.extend(damage.into_iter().map(StoreEvent::Damaged));
            packed += bytes;
        }
        self.coverage.packed_bytes += packed;
        for event in events {
            self.coverage.bare_copies += u64::from(matches!(event, StoreEvent::Bare(_, true)));
            self.give(life, &Input::News(News::Store(event)));
        }
        let pause = self.about(TICK);
        self.queue.after(pause, Event::Pack(life));
    }

    pub fn take_slow_disk_away(&mut self, node: NodeId, until: Time) {
        self.note_fault(node, FaultKind::Disk, until);
        let machine = self.machine_mut(node);
        machine.slow_disk_away_until = machine.slow_disk_away_until.max(until);
        machine.disks.slow.set_available(false);
    }

    pub fn empty_slow_disk(&mut self, node: NodeId) {
        let disk = &self.machine(node).disks.slow;
        for (pack, _) in disk.list().unwrap_or_default() {
            disk.remove(pack).expect("it has just answered");
        }
    }
}

impl Scenario {
    /// Gives every node a slow disk, and adds faults of those.
    #[must_use]
    pub fn with_packs(mut self) -> Self {
        let rng = &mut SmallRng::seed_from_u64(self.setup.plan.seed.rotate_left(37));
        self.setup.has_packs = true;
        let span =
            self.faults.iter().map(|fault| fault.at).fold(Duration::from_secs(4), Duration::max);
        // Beside a lost majority, an emptied disk could be the third copy, and then no call can succeed.
        let may_empty = self.faults.iter().all(|fault| fault.trouble != Trouble::LostMajority);
        for _ in 0..rng.random_range(0..4) {
            self.faults.push(InjectedFault {
                at: Duration::from_secs(2) + span.mul_f64(rng.random()),
                lasts: Duration::from_millis(rng.random_range(50..8000)),
                victim: *[Victim::Primary, Victim::Replica].choose(rng).expect("there are two"),
                trouble: if rng.random() || !may_empty {
                    Trouble::SlowDiskAway
                } else {
                    Trouble::SlowDiskEmptied
                },
            });
        }
        self
    }
}
