//! Keeps a thin copy from winning an election that a full copy could win (R23).
//!
//! A thin copy cannot serve. An epoch that it wins only delays the volume, and hides from its successor which primary
//! served last, and whether that one left on purpose. So during the pre-vote a thin copy
//!
//! - *relays* the last primary's records to a full copy that lacks them, and
//! - claims the epoch for a full copy whose own claim does not appear.
//!
//! A relay only lengthens a log, with records of the primary that wrote its last one. The log is then what that
//! primary's next message would have made it, and nobody is sent an acknowledgement. So no vote becomes untrue.
//!
//! The thin copy stands as a last resort, for a full copy that is unreadable, or is behind by an epoch or by more than
//! a window. Only a primary can bring such a copy up to date.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{Instant, NodeId, Position, Record, Version};

use crate::commit::ship::WINDOW;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::{Condition, Topic, VoterState};
use crate::term::Role;

/// A relay ends with the record that takes it past this size, so a window takes four round trips.
const RELAY_WEIGHT: u64 = WINDOW / 4;

/// A relay is repeated this often, until a pre-vote shows that it has arrived.
const RELAY_AGAIN: Duration = Duration::from_millis(300);

/// How long a thin copy waits for a full one that should soon be able to win.
const FULL_COPY_WAIT: Duration = Duration::from_secs(1);

/// After this many of its claims have failed the full copies, a thin copy stands. They may be unable to reach each other.
const FAILED_CLAIMS_MAX: u32 = 2;

/// For each full copy, the position that the last relay followed, and when that was sent.
#[derive(Default)]
pub(crate) struct Relays(BTreeMap<NodeId, (Position, Instant)>);

impl VolumeCopy {
    /// Whether this copy is thin, and must not stand because a full one can win.
    pub fn yields_to_full_copy(&self, cx: &Cx<'_>, own: &VoterState) -> bool {
        let all = self.takeover.pre_voters().chain([(cx.config.node, own)]);
        own.condition == Condition::Thin
            && (self.takeover.claims_passed_on() < FAILED_CLAIMS_MAX
                || self.is_claim_unused(cx.now))
            && all.clone().any(|(node, state)| {
                state.condition > Condition::Thin
                    && !cx.health_of(node).stalled
                    && self.is_quorum(state.last, &all)
            })
    }

    /// How much longer than its rank demands this copy waits before it stands. A thin copy waits for its
    /// relay to arrive, and for the first pre-vote of a designated successor.
    pub fn wait_for_full_copy(&self, cx: &Cx<'_>, own: &VoterState) -> Duration {
        let voters = self.takeover.pre_voters();
        let is_awaited = |node| cx.is_live(node) && voters.clone().all(|(voter, _)| voter != node);
        let should_wait = own.condition == Condition::Thin
            && (self.takeover.successor().is_some_and(is_awaited)
                || voters.clone().any(|(_, state)| self.can_relay_to(cx, state)));
        if should_wait { FULL_COPY_WAIT } else { Duration::ZERO }
    }

    fn can_relay_to(&self, cx: &Cx<'_>, voter: &VoterState) -> bool {
        let last = self.log.last();
        cx.version >= Version::V6
            && voter.condition > Condition::Thin
            && voter.last < last
            && voter.last.epoch == last.epoch
            && self.log.holds(voter.last)
            && self.log.weight(voter.last.index, last.index) <= WINDOW
    }

    /// Sends each full copy in the pre-vote the next records that it lacks, if this copy is thin.
    pub fn relay_records(&mut self, cx: &mut Cx<'_>, own: &VoterState) {
        if own.condition != Condition::Thin {
            return;
        }
        let behind = self.takeover.pre_voters().filter(|(_, it)| self.can_relay_to(cx, it));
        let behind: Vec<_> = behind.map(|(node, state)| (node, state.last)).collect();
        for (node, after) in behind {
            let last_relay = self.takeover.relays.0.entry(node).or_default();
            if last_relay.0 != after || cx.now - last_relay.1 >= RELAY_AGAIN {
                *last_relay = (after, cx.now);
                let records = self.log.batch(after.index, own.last.index, RELAY_WEIGHT).collect();
                cx.send(node, self.volume, Topic::Relay(after, records));
            }
        }
    }

    /// Takes a thin copy's records, if they continue this log in its last epoch.
    pub fn handle_relay(&mut self, cx: &Cx<'_>, after: Position, records: Vec<Record>) {
        let is_idle = matches!(self.term.role(), Role::Waiting | Role::Following(_));
        // Other records could depart from those that a damaged log once had.
        let is_intact = self.high_water_mark() == Some(self.log.last());
        if !(is_idle && is_intact && self.takeover.is_in_pre_vote() && after == self.log.last()) {
            return;
        }
        for record in records {
            let next = Position { index: self.log.last().index.next(), ..after };
            if record.position != next || self.is_abandoned(next) {
                break;
            }
            self.log.push(record, cx.now);
            self.takeover.note_mending(cx.now, next);
        }
    }
}
