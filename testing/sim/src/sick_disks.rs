//! Full and slow disks, and the check that one of them never stops a volume (R19).
//!
//! The check applies until something other than a sick disk goes wrong. While every volume has two
//! copies on sound disks, no call may fail, and soon none may be slow either.

use std::ops::Range;
use std::time::Duration;

use emberfs_history::{Action, FaultKind, Operation, Outcome};
use emberfs_types::{Errno, Event as News, NodeId, SpaceLevel, StoreEvent};
use rand::Rng;

use crate::daemon::Input;
use crate::event_queue::Time;
use crate::machine::Slowness;
use crate::outages::Reach;
use crate::world::{Event, World};
use crate::{Failure, Path};

/// How long after a disk has recovered its copies may still be catching up, and calls may fail for
/// what happened before.
const AFTERMATH: Duration = Duration::from_secs(6);

/// This long after a disk has become sick, calls must take no longer than [`PROMPT`].
const SETTLING: Duration = Duration::from_secs(6);
const PROMPT: Duration = Duration::from_secs(2);

/// What the check knows of a run's faults.
#[derive(Default)]
pub struct SickDisks {
    periods: Vec<Sickness>,
    /// Whether anything else has gone wrong.
    pub has_other_faults: bool,
    /// Whether sick disks have at some time been allowed to fail calls.
    has_had_outage: bool,
}

/// A period in which a node's disk is full or slow.
struct Sickness {
    node: NodeId,
    during: Range<Time>,
    /// How short of room the disk is, unless it is slow instead.
    space: Option<SpaceLevel>,
    /// Whether reads hang. A write that was made under a lease may need one, and then the primary
    /// cannot hand over. It is replaced when its own lease runs out (R7), too late for some calls.
    hangs_reads: bool,
}

impl World {
    /// Makes a disk short of room. At worst it has none at all, and the shared area's jobs wait.
    pub fn fill_disk(&mut self, node: NodeId, until: Time) {
        let severity = self.rng.random_range(0..3);
        if severity == 2 {
            let machine = self.machine_mut(node);
            machine.no_room_until = machine.no_room_until.max(until);
        }
        let level = if severity == 0 { SpaceLevel::Low } else { SpaceLevel::Full };
        self.note_sickness(node, until, Some(level), false);
        self.coverage[Path::FullDisks] += 1;
        self.report_space(node);
        self.queue.at(until, Event::SpaceFreed(node));
    }

    /// Tells a node's daemon how much room its disk has now.
    pub fn report_space(&mut self, node: NodeId) {
        let now = self.now();
        let own =
            || self.sick_disks.periods.iter().filter(|it| it.node == node && it.space.is_some());
        let level = own().filter(|it| it.during.contains(&now)).filter_map(|it| it.space).max();
        if let Some(life) = self.life(node).filter(|_| own().next().is_some()) {
            let event = StoreEvent::Space(level.unwrap_or_default());
            self.give(life, &Input::News(News::Store(event)));
        }
    }

    /// Draws how slow a disk becomes: a little, very, or so that it hangs.
    pub fn slowness(&mut self, node: NodeId, until: Time, slows_reads: bool) -> Slowness {
        let by = Duration::from_millis([30, 400, 10_000][self.rng.random_range(0..3)]);
        let hangs = by > Duration::from_secs(1);
        let is_harmed = self.is_harmed || hangs;
        self.note_sickness(node, until, None, hangs && slows_reads);
        if !hangs {
            self.note_fault(node, FaultKind::Crawling, until);
        }
        self.is_harmed = is_harmed;
        let reach = match (hangs, slows_reads) {
            // A known bug (K31), as `Sickness::hangs_reads` explains.
            (true, true) => Reach::Everybody,
            (true, false) => Reach::Node(node),
            (false, _) => Reach::Nobody,
        };
        self.disturb(reach, until);
        Slowness { until, by }
    }

    fn note_sickness(
        &mut self,
        node: NodeId,
        until: Time,
        space: Option<SpaceLevel>,
        hangs_reads: bool,
    ) {
        self.sick_disks.periods.push(Sickness {
            node,
            during: self.now()..until,
            space,
            hangs_reads,
        });
        self.note_fault(node, FaultKind::Disk, until);
    }

    /// Checks a call that has just returned.
    pub fn check_against_sick_disks(&mut self, call: &Operation) {
        let [start, end] = [call.start, call.end].map(Duration::from_nanos);
        let recent =
            || self.sick_disks.periods.iter().filter(|it| start < it.during.end + AFTERMATH);
        let is_sick = |node: &&NodeId| recent().any(|it| it.node == **node);
        let most_sick =
            self.map.placements.iter().map(|it| it.copies.iter().filter(is_sick).count());
        let is_new = |it: &Sickness| start <= it.during.start + SETTLING;
        let must_serve = !self.sick_disks.has_other_faults
            && most_sick.max() == Some(1)
            && !recent().any(|it| it.hangs_reads && is_new(it));
        // A process that lost a write or a lock in an outage learns of that at its next change (R6).
        self.sick_disks.has_had_outage |= !must_serve && recent().next().is_some();
        let may_be_fenced = self.sick_disks.has_had_outage
            && call.outcome == Outcome::Failed(Errno::EIO.0)
            && call.step.action != Action::Open;
        let has_settled = !recent().any(is_new);
        let is_slow =
            end > start + PROMPT && !matches!(call.step.action, Action::Lock { wait: true, .. });
        let has_no_room = call.outcome == Outcome::Failed(Errno::ENOSPC.0);
        // News that a disk has room again may be held up by any other fault.
        let was_any_full = self.sick_disks.periods.iter().any(|it| it.space.is_some());
        if (has_no_room && !was_any_full)
            || (must_serve && call.outcome.is_in_doubt() && !may_be_fenced)
            || (must_serve && has_settled && is_slow)
        {
            self.failure.get_or_insert(Failure::SickDisk(call.clone()));
        }
        self.coverage[Path::CallsBesideSickDisk] += u64::from(must_serve);
        self.coverage[Path::OutOfSpace] += u64::from(has_no_room);
    }
}
