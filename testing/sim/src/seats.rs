//! The whole life of a seat, under the real planners: a node or a domain fails, its seats are lent, one more thing
//! goes wrong at any moment, and the owners return or are replaced. Besides the usual promises, such a run must keep two rules:
//!
//! 1. Once the seats are lent, no single further fault stops a volume for over [`STOP_MAX`].
//! 2. Once the faults end, every volume gets three full copies, one in each site, within the usual time for rebuilds.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_replication::{RoleName, VolumeStatus};
use emberfs_types::{NodeId, Placement, Position, VolumeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::event_queue::Time;
use crate::layout::{Domains, Layout};
use crate::phases::POLL_INTERVAL;
use crate::scenario::{millis, pick};
use crate::world::World;
use crate::{Cut, Disk, Failure, InjectedFault, Scenario, Setup, Trouble, Victim};

const STOP_MAX: Duration = Duration::from_secs(5);

/// By then every seat of an absent node must be lent: a takeover, the planner's wait, and one try at a dead node.
const LOAN_MAX: Duration = Duration::from_secs(15);

/// What happens to a seat.
#[derive(Clone, Copy, Debug)]
pub struct SeatsLife {
    absence: InjectedFault,
    /// Whether that strikes the victim's whole rack or site.
    takes_domain: bool,
    /// Its time counts from when the last seat is lent.
    further: InjectedFault,
    /// Whether it comes instead as soon as a thin copy is being filled in, or once that would have begun.
    aims_at_fill_in: bool,
    /// What each chunk takes meanwhile, so that a small volume is as slow to copy as a large one.
    chunk_time: Duration,
}

impl Scenario {
    /// The life of a seat, in a cluster of any layout.
    pub fn seats(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed.rotate_left(43) ^ 0x5ea7);
        let domains = pick(rng, &[None, Some(Domains::Racks), Some(Domains::Sites)]);
        let layout = Layout {
            domains,
            distances: [(); 3].map(|()| Duration::from_millis(pick(rng, &[0, 0, 1, 5, 30]))),
            map_distance: Duration::from_millis(pick(rng, &[0, 20, 100])),
        };
        let repair_after = millis(rng, &[(3000, 7000)]);
        let mut setup = Setup {
            nodes: pick(rng, if domains.is_some() { &[6, 7] } else { &[4, 5] }),
            layout,
            chunk_bytes: pick(rng, &[4 << 10, 4 << 10, 64 << 10]),
            has_first_backup: false,
            has_packs: rng.random_bool(0.3),
            thin_after: Some(millis(rng, &[(100, 1500)])),
            repair_after: Some(repair_after),
            ..Setup::random(seed)
        };
        setup.plan.seats = setup.plan.seats.max(setup.nodes);
        // Smaller contents travel with their rows.
        setup.plan.cell_bytes = setup.plan.cell_bytes.max(700);

        let absences = [Trouble::Crash(Disk::Same), Trouble::Pause, Trouble::Cut(Cut::All)];
        let takes_domain = domains.is_some() && rng.random_bool(0.4);
        let is_fatal = !takes_domain && rng.random();
        let absence = InjectedFault {
            at: millis(rng, &[(2000, 5000)]),
            lasts: millis(rng, &[(6000, 25_000)]),
            victim: pick(rng, &[Victim::Primary, Victim::Replica]),
            trouble: if is_fatal { Trouble::Death } else { pick(rng, &absences) },
        };
        let others = [
            Trouble::Kill(Disk::Same),
            Trouble::Crash(Disk::Empty),
            Trouble::FullDisk,
            Trouble::SlowJournal,
            Trouble::SlowStore,
            Trouble::SlowDiskAway,
            Trouble::DamagedBlock,
            Trouble::MapCut,
            Trouble::Far,
            Trouble::Reload,
            Trouble::Handover,
            Trouble::Drain,
        ];
        let troubles: &[_] = if rng.random() { &absences } else { &others };
        let further = InjectedFault {
            at: (repair_after + STOP_MAX).mul_f64(rng.random()),
            lasts: millis(rng, &[(100, 6000), (6000, 10_000), (6000, 10_000)]),
            victim: pick(rng, &[Victim::Primary, Victim::Replica, Victim::Replica]),
            trouble: pick(rng, troubles),
        };
        let chunk_time = Duration::from_millis(pick(rng, &[0, 30, 150]));
        let aims_at_fill_in = rng.random();
        setup.seats_life =
            Some(SeatsLife { absence, takes_domain, further, aims_at_fill_in, chunk_time });
        Self { setup, faults: Vec::new(), loses_a_node: false }
    }
}

impl World {
    /// Injects the two faults, and checks the first rule.
    pub fn live_through(&mut self, life: SeatsLife) -> Result<(), Failure> {
        let SeatsLife { absence, takes_domain, further, aims_at_fill_in, chunk_time } = life;
        self.run_until(self.now() + absence.at);
        self.befall(absence);
        let (first, layout) = (self.last_victim, self.setup.layout);
        let is_absent =
            |&it: &NodeId| it == first || takes_domain && layout.are_together(it, first);
        let absent: Vec<_> = self.nodes().filter(is_absent).collect();
        for &node in absent.iter().filter(|&&it| it != first) {
            self.last_victim = node;
            self.befall(InjectedFault { victim: Victim::Same, ..absence });
        }
        let is_fatal = absence.trouble == Trouble::Death;
        let end = if is_fatal { Time::MAX } else { self.now() + absence.lasts };
        self.wait_up_to(LOAN_MAX, "every seat is lent", |world| {
            let is_lent = |entry| world.has_done_without(entry, &absent);
            world.now() >= end || world.map.placements.iter().all(is_lent)
        })?;
        if self.now() >= end {
            return Ok(());
        }

        self.network.chunk_time = chunk_time;
        let mut watch = Watch::default();
        let latest = self.setup.repair_after.unwrap_or_default() + STOP_MAX;
        let due = self.now() + if aims_at_fill_in { latest } else { further.at };
        while self.now() < due && !(aims_at_fill_in && self.is_any_filling_in()) {
            watch.follow(self, POLL_INTERVAL)?;
        }
        self.coverage.further_faults += 1;
        self.coverage.faults_amid_fill_ins += u64::from(self.is_any_filling_in());
        self.befall(further);
        let kept = watch.follow(self, further.lasts.max(STOP_MAX) + STOP_MAX / 2);
        self.network.chunk_time = Duration::ZERO;
        kept
    }

    fn is_any_filling_in(&self) -> bool {
        let mut served = self.map.placements.iter().filter_map(|it| self.served(it.volume));
        served.any(|copy| copy.fill_in.is_some() || copy.replicas.iter().any(|it| it.is_unfilled))
    }

    /// Whether a volume has three members in sync, and none of these.
    fn has_done_without(&self, entry: &Placement, absent: &[NodeId]) -> bool {
        entry.copies.iter().all(|it| !absent.contains(it))
            && self.served(entry.volume).is_some_and(|copy| {
                let members = copy.replicas.iter().filter(|it| entry.copies.contains(&it.node));
                members.filter(|it| it.live && it.trusted).count() == 2
            })
    }

    /// The status of a volume's latest primary that is running, and has its lease.
    fn served(&self, volume: VolumeId) -> Option<VolumeStatus> {
        let daemons = self.machines.iter().filter_map(|machine| machine.daemon.as_ref());
        let running = daemons.filter(|daemon| daemon.paused_until <= self.now());
        let copies = running.flat_map(|daemon| daemon.status().replication.volumes);
        let serving = copies.filter(|it| it.role == RoleName::Primary && !it.lease_left.is_zero());
        serving.filter(|it| it.volume == volume).max_by_key(|it| it.epoch)
    }

    /// Whether no site has two of the copies. A lost rack's copies may rightly be rebuilt in the others.
    pub fn is_rightly_placed(&self, Placement { copies, .. }: &Placement) -> bool {
        let layout = self.setup.layout;
        let is_alone = |&one: &NodeId| {
            copies.iter().all(|&other| one == other || !layout.are_together(one, other))
        };
        layout.domains != Some(Domains::Sites) || copies.iter().all(is_alone)
    }
}

/// For each volume, when it was last seen to commit all that it had, and the end of its log since.
#[derive(Default)]
struct Watch(BTreeMap<VolumeId, (Time, Position)>);

impl Watch {
    fn follow(&mut self, world: &mut World, span: Duration) -> Result<(), Failure> {
        let end = world.now() + span;
        while world.now() < end {
            let now = world.now();
            for volume in (0..world.setup.plan.volumes).map(VolumeId) {
                let (since, awaited) = self.0.entry(volume).or_insert((now, Position::default()));
                let has_gone_on = |it: &VolumeStatus| {
                    !it.out_of_space && (it.epoch > awaited.epoch || it.committed >= awaited.index)
                };
                if let Some(copy) = world.served(volume).filter(has_gone_on) {
                    (*since, *awaited) = (now, copy.last);
                } else if now > *since + STOP_MAX {
                    return Err(Failure::Stopped {
                        volume,
                        since: *since,
                        state: world.describe(),
                    });
                }
            }
            world.run_until(now + POLL_INTERVAL);
        }
        Ok(())
    }
}
