//! Tells routes which calls only wait their turn, so that overload never makes a call time out (R11).
//!
//! A call's deadline is for what cannot be reached, or makes no progress. So a few times a second the primary
//! looks at its queues. It *excuses* the calls in each one that has moved since the last look, and their routes
//! [leave that time out](crate::route) of their waits. A queue that stands still excuses nobody.
//!
//! | a call waits for | its queue moves when |
//! | --- | --- |
//! | a commit | the volume commits anything |
//! | room in the journal, or for a large write | this node digests anything while its journal works, or the volume's commits are behind and move |
//! | another process's returned writes | a call in one of those two is excused |
//!
//! All of these serve their calls in order of arrival, and a session's limit on calls bounds them.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{Index, Instant, NodeId, SessionId};

use super::Primary;
use super::waits::Wait;
use crate::Shared;
use crate::message::{RequestId, Response, ToSession};

/// A shorter wait is not worth a message.
pub(crate) const LONG_WAIT: Duration = Duration::from_millis(400);

/// Digestion is no progress for a queue that has served nobody for this long. The records may all be other primaries'.
const UNSERVED_MAX: Duration = Duration::from_mins(1);

/// What a parked call waits its turn for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Queue {
    Room,
    ReturnedWrites,
}

impl Wait {
    pub const fn queue(&self) -> Option<Queue> {
        match self {
            Self::JournalSpace | Self::SlowDisks => Some(Queue::Room),
            Self::EarlierWrites | Self::LoggedWrite | Self::Recall | Self::Replay => {
                Some(Queue::ReturnedWrites)
            }
            _ => None,
        }
    }
}

/// How far the queues had got at the last look.
#[derive(Default)]
pub(super) struct Queues {
    committed: Index,
    digested: u64,
    journal_worked: Instant,
    /// A record that was the last one at this time.
    mark: (Index, Instant),
    /// When a call that had waited for room last got it.
    pub served: Instant,
}

impl Primary {
    pub(super) fn excuse_queued_calls(&mut self, shared: &mut Shared) {
        let (now, queues) = (shared.now, &mut self.queues);
        let (committed, digested) = (self.commits.committed(), shared.totals.digested());
        let has_committed = std::mem::replace(&mut queues.committed, committed) != committed;
        // A journal that hangs frees nothing, although the records that others commit are still digested.
        let worked = shared.totals.journal_worked_at(now);
        let has_digested = std::mem::replace(&mut queues.journal_worked, worked) < worked
            && std::mem::replace(&mut queues.digested, digested) != digested;
        let is_commit_queued = has_committed && now - queues.mark.1 >= LONG_WAIT;
        if queues.mark.0 <= committed {
            queues.mark = (self.commits.last(), now);
        }
        let room = self.parked.jobs().find(|job| job.queue == Some(Queue::Room));
        let is_room_queued = room.is_some_and(|first| {
            (is_commit_queued || (has_digested && now - first.arrived >= LONG_WAIT))
                && now - first.arrived.max(queues.served) < UNSERVED_MAX
        });
        if !is_commit_queued && !is_room_queued {
            return;
        }

        // A close waits for commits without a request, so a session without any is told too.
        let mut excused: BTreeMap<(NodeId, SessionId), Vec<RequestId>> =
            self.sessions.iter().map(|(&node, it)| ((node, it.id), Vec::new())).collect();
        let held = self.commits.held_replies().filter(|_| is_commit_queued);
        let has_moved = |queue| is_room_queued || queue == Queue::ReturnedWrites;
        for (session, request) in held.chain(self.parked.excuse(now, has_moved)) {
            excused.entry(session).or_default().push(request);
        }
        for ((node, session), requests) in excused {
            if is_commit_queued || !requests.is_empty() {
                self.respond(node, Response::In(session, ToSession::Queued(requests)), shared);
            }
        }
    }
}
