//! Lets commits go ahead of the calls that change nothing: most walks, reads and listings.
//!
//! Those are most of a server's calls, and a commit needs several turns, each of which would queue behind
//! them. So they wait here until their thread has nothing else to do (`journal/commits-go-first.md`).
//!
//! Invariants:
//! - Only a call whose process still waits for it is deferred, so it has no order with any other call yet.
//!   It begins after the records of its own turn, as if it had been published then (R9, R10).
//! - No change is deferred, so no exit, unlock or fence has to know of this queue (R6).
//! - Every turn begins all the calls that are overdue, so commits cannot starve them.
//! - Each call holds a reply slot, which bounds the queue and keeps the call's channel.

use std::collections::VecDeque;
use std::time::Duration;

use emberfs_shm::{FileCall, Received, Request};
use emberfs_types::Instant;

use crate::channel::ChannelId;

/// A call is overdue this long after it was published.
pub const DEFERRED_MAX: Duration = Duration::from_millis(1);

/// The calls that have been taken from their logs and not begun, oldest first.
#[derive(Default)]
pub struct Deferred(VecDeque<(ChannelId, Received)>);

impl Deferred {
    /// Keeps a record if it may wait, and otherwise gives it back.
    pub fn offer(&mut self, id: ChannelId, record: Received) -> Option<Received> {
        if !may_wait(&record.request) {
            return Some(record);
        }
        // A record from an idle log may be found after newer ones.
        let at = self.0.partition_point(|(_, it)| it.stamp <= record.stamp);
        self.0.insert(at, (id, record));
        None
    }

    /// When the oldest call is overdue.
    pub fn deadline(&self) -> Instant {
        self.0.front().map_or(Instant::NEVER, |(_, it)| it.stamp + DEFERRED_MAX)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The oldest call, if it is overdue by `then`.
    pub fn pop(&mut self, then: Instant) -> Option<(ChannelId, Received)> {
        (self.deadline() <= then).then(|| self.0.pop_front())?
    }
}

const fn may_wait(request: &Request) -> bool {
    use FileCall::{List, Read, ReadMore, Stage, Stat};
    match request {
        Request::Path { .. } => !request.mutates(),
        Request::File { call, .. } => {
            matches!(call, Read { .. } | ReadMore | List { .. } | Stat | Stage { .. })
        }
        _ => false,
    }
}
