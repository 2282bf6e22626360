//! Allocates the space of a full journal, first come, first served.
//!
//! Once a change has found no space, the volume's later changes queue behind it, even if they would
//! fit. When space is freed, the volume that has waited longest goes first. It also goes before the
//! records from other primaries, which replication writes later in the turn. A change asks for
//! space last, after any disk reads and lease recalls, so that it does not lose its place because
//! of them.
//!
//! A leased or logged write does not queue, and may use the journal's reserve. It has already
//! returned to its writer, and later calls wait for it (R2), even calls that only read. Such writes
//! are few, since leases and the permit to log are revoked before the journal is this full. The
//! records that open and close sessions also use the reserve, and go first, because a node can do
//! nothing without a session.

use emberfs_types::{Instant, Journal, NodeId, Op, SharedArea, Xattrs};

use super::{Env, Job, Primary};
use crate::Shared;
use crate::message::Opening;

/// Room asked of the journal for a record, beyond the data that it carries: enough for any one
/// call's inodes, names, link target and cached reply.
const RECORD_SLACK: usize = 8 << 10;

/// The first of a volume's changes that wait for room. The longest wait sorts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Shortage {
    since: Instant,
    len: usize,
}

impl Primary {
    pub(super) fn can_append<J: Journal, S>(&self, len: usize, env: &Env<'_, J, S>) -> bool {
        env.replicator.can_append(self.volume, len + RECORD_SLACK)
    }

    pub(super) fn has_reserve<J: Journal, S>(&self, len: usize, env: &Env<'_, J, S>) -> bool {
        env.replicator.has_reserve(self.volume, len + RECORD_SLACK)
    }

    /// Whether there is room, and nobody is waiting for it.
    pub(super) fn has_unwanted_room<J: Journal, S>(&self, len: usize, env: &Env<'_, J, S>) -> bool {
        !env.shared.shortages.contains_key(&self.volume) && self.can_append(len, env)
    }

    /// Whether a change may have room now. If not, it has a place in the queue.
    pub(super) fn ask_for_room<J: Journal, S>(&self, job: &Job, env: &mut Env<'_, J, S>) -> bool {
        let len = match &job.request.op {
            Op::Write(write) => write.data.len(),
            Op::SetXattr(_) => Xattrs::ENCODED_MAX,
            _ => 0,
        };
        let is_given = if job.request.returned {
            self.has_reserve(len, env)
        } else {
            self.has_unwanted_room(len, env)
        };
        if !is_given {
            env.shared.shortages.entry(self.volume).or_insert(Shortage { since: job.arrived, len });
        }
        is_given
    }

    /// Puts a node that has no session at the head of the queue.
    pub(super) fn queue_opening(&mut self, node: NodeId, request: Opening, shared: &mut Shared) {
        self.parked.push_opening(node, request);
        shared.shortages.entry(self.volume).or_insert(Shortage { since: shared.now, len: 0 });
    }

    /// Goes back to the changes that wait for room, if there is some for the first.
    pub fn offer_room<J: Journal, S: SharedArea>(
        &mut self,
        first: Shortage,
        env: &mut Env<'_, J, S>,
    ) {
        if self.can_append(first.len, env) {
            self.expire_sessions(env);
            self.retry_parked(env);
        }
    }
}
