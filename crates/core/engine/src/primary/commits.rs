//! The primary's positions in the stream, and the replies that wait for a commit (R5).
//!
//! Invariant: a held reply is released exactly when the commit index reaches its dependency, and
//! replies with the same dependency leave in the order in which they were held.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{Index, Instant, NodeId, SessionId, TIMING};

use crate::commit_time::CommitTime;
use crate::message::{RequestId, Response, ToSession};

/// Commits count as slow once one has taken this long, and for [`SLOW_HOLD`] afterwards.
const SLOW: Duration = Duration::from_millis(200);
const SLOW_HOLD: Duration = Duration::from_secs(1);

pub(super) struct Commits {
    last: Index,
    committed: Index,
    /// Since when the next commit has been awaited, if one is.
    awaited_since: Instant,
    /// Whether that wait began with its record, which had none ahead of it.
    is_timed: bool,
    slow_until: Instant,
    /// The last record whose call has returned to its caller. Later records belong to calls that
    /// have not returned, which no fsync has to cover.
    returned: Index,
    /// The last of those that is not a record of locks.
    returned_change: Index,
    /// The latest record that ends a session, or that removes a lock's next holder. Every reply
    /// depends on it. If it were lost, that session's leased writes could land after other nodes
    /// had been told that they do not exist, or a process could be left holding a lock that it was
    /// refused.
    min_dependency: Index,
    /// Responses, by the index that must be committed first and then by order of arrival.
    held: BTreeMap<(Index, u64), (NodeId, Response)>,
    held_count: u64,
}

impl Commits {
    pub fn new(last: Index, committed: Index, now: Instant) -> Self {
        Self {
            last,
            committed,
            awaited_since: now,
            is_timed: false,
            slow_until: now,
            returned: committed,
            returned_change: committed,
            min_dependency: Index(0),
            held: BTreeMap::new(),
            held_count: 0,
        }
    }

    pub const fn last(&self) -> Index {
        self.last
    }

    pub const fn committed(&self) -> Index {
        self.committed
    }

    pub const fn returned(&self) -> Index {
        self.returned
    }

    pub const fn returned_change(&self) -> Index {
        self.returned_change
    }

    pub const fn min_dependency(&self) -> Index {
        self.min_dependency
    }

    pub fn appended(&mut self, index: Index, now: Instant) {
        if self.last == self.committed {
            (self.awaited_since, self.is_timed) = (now, true);
        }
        self.last = index;
    }

    /// Notes that the call which made this record has returned to its caller.
    pub const fn note_returned(&mut self, index: Index, is_of_locks: bool) {
        self.returned = index;
        if !is_of_locks {
            self.returned_change = index;
        }
    }

    /// Makes every later reply depend on this record.
    pub const fn set_min_dependency(&mut self, index: Index) {
        self.min_dependency = index;
    }

    pub fn advance(&mut self, committed: Index, now: Instant, time: &mut CommitTime) {
        if std::mem::take(&mut self.is_timed) {
            time.note(now - self.awaited_since, now);
        }
        if now - self.awaited_since >= SLOW {
            self.slow_until = now + SLOW_HOLD;
        }
        (self.committed, self.awaited_since) = (committed, now);
    }

    pub fn hold(&mut self, dependency: Index, node: NodeId, response: Response) {
        self.held_count += 1;
        self.held.insert((dependency, self.held_count), (node, response));
    }

    /// The next held reply whose dependency is committed.
    pub fn pop_released(&mut self) -> Option<(NodeId, Response)> {
        Some(self.held.first_entry().filter(|first| first.key().0 <= self.committed)?.remove())
    }

    /// The calls whose replies are held.
    pub fn held_replies(&self) -> impl Iterator<Item = ((NodeId, SessionId), RequestId)> {
        self.held.values().filter_map(|(node, response)| match response {
            Response::In(id, ToSession::CallReply(reply)) => Some(((*node, *id), reply.request_id)),
            _ => None,
        })
    }

    pub fn are_slow(&self, now: Instant) -> bool {
        now < self.slow_until
    }

    /// For how long nothing could be committed. Replicas whose disks hang still renew the lease.
    pub fn stuck_for(&self, now: Instant) -> Duration {
        let waited = now - self.awaited_since;
        if self.committed < self.last && waited > TIMING.stuck_after() {
            waited
        } else {
            Duration::ZERO
        }
    }
}
