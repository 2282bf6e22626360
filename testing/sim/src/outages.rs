//! Works out from the faults alone where and when `docs/semantics.md` lets calls fail.
//!
//! One fault fails calls only on its own node, since the others wait for the takeover. The loss of the
//! map fails none. Faults that overlap may fail any call, until the last of them is over.

use std::ops::Range;
use std::time::Duration;

use emberfs_history::{Outage, needless_errors};
use emberfs_replication::RoleName;
use emberfs_types::{LEASE_TERM, NodeId, Placement};

use crate::Failure;
use crate::event_queue::Time;
use crate::world::World;

/// How long after a fault the cluster may take to recover. A node that has started waits a lease term
/// (R13), a takeover may take 2 s, and the file leases of the nodes that died last for another term.
const RECOVERY: Duration = LEASE_TERM.saturating_mul(2).saturating_add(Duration::from_secs(2));

/// Whose calls a fault may fail, if there is no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Nobody's, however many there are. That is the loss of the map, or a planned move. A move counts
    /// beside other faults, as it had to before C15 was fixed. No sweep has been run without that.
    Routine,
    /// Nobody's.
    Nobody,
    Node(NodeId),
    Pair(NodeId, NodeId),
    Everybody,
}

pub struct Disturbance {
    reach: Reach,
    during: Range<Time>,
}

impl Disturbance {
    /// Corrects the record of a fault whose end was not known when it began.
    pub fn extend(&mut self, reach: Reach, until: Time) {
        (self.reach, self.during.end) = (reach, until + RECOVERY);
    }
}

impl World {
    /// Records a fault that begins now.
    pub fn disturb(&mut self, reach: Reach, until: Time) {
        let calm_since = self.disturbances.iter().map(|it| it.during.end).max().unwrap_or_default();
        self.programs.oracle.all_was_well(calm_since..self.now());
        self.disturbances.push(Disturbance { reach, during: self.now()..until + RECOVERY });
    }

    /// A known bug: a handover that has released the lease then waits for the map.
    pub fn reach_of_losing_the_map(&self) -> Reach {
        let is_staying = |entry: &Placement| {
            let copies = self.copies(entry.volume);
            copies.iter().any(|it| it.role == RoleName::Primary && it.handing_to.is_none())
        };
        if self.map.placements.iter().all(is_staying) { Reach::Routine } else { Reach::Everybody }
    }

    pub fn outages(&self) -> Vec<Outage> {
        let outage = |node: Option<NodeId>, during: &Range<Time>| Outage {
            node: node.map(|node| node.0),
            start: during.start.as_nanos() as u64,
            end: during.end.as_nanos() as u64,
        };
        let mut outages = Vec::new();
        // The end of the faults that overlap the last, and whether all of them were routine.
        let (mut end, mut is_routine) = (Time::ZERO, true);
        for Disturbance { reach, during } in &self.disturbances {
            let overlaps = during.start < end;
            is_routine = (is_routine || !overlaps) && *reach == Reach::Routine;
            end = end.max(during.end);
            match *reach {
                _ if overlaps && !is_routine => outages.push(outage(None, &(during.start..end))),
                Reach::Routine | Reach::Nobody => {}
                Reach::Node(node) => outages.push(outage(Some(node), during)),
                Reach::Pair(one, other) => {
                    outages.extend([one, other].map(|node| outage(Some(node), during)));
                }
                Reach::Everybody => outages.push(outage(None, during)),
            }
        }
        outages
    }

    pub fn check_errors(&self) -> Result<(), Failure> {
        let outages = self.outages();
        trace!(self, "calls may fail in {outages:?}");
        let first = needless_errors(&self.history, &outages).first().copied();
        first.map_or(Ok(()), |op| Err(Failure::Needless(op.clone())))
    }
}
