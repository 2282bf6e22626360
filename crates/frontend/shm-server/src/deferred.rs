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

/// A call is overdue this long after it was published. A longer limit gains commits nothing, and costs a
/// saturated thread throughput, since its batches of commits shrink.
const DEFERRED_MAX: Duration = Duration::from_micros(300);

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

#[cfg(test)]
mod tests {
    use emberfs_host::Handles;
    use emberfs_shm::{Hints, OpenId, PathCall, Start, Waiter};
    use emberfs_types::{FileId, LockMode};

    use super::*;
    use crate::Server;
    use crate::rig::{TREE, connect};

    /// No file is open, so such a call is answered as soon as it begins.
    const fn on_file(call: FileCall) -> Request {
        Request::File { file: FileId::ROOT, open: OpenId(1), call }
    }

    /// Which of these calls have been answered after `then`. That gets a time at which none is overdue yet.
    fn answers(calls: &[FileCall], then: impl Fn(&mut Server, Instant)) -> Vec<bool> {
        loop {
            let dir = tempfile::tempdir().unwrap();
            let (mut server, ring, sender) = connect(dir.path());
            let began = emberfs_shm::now();
            let waiters: Vec<Waiter> =
                calls.iter().map(|&it| sender.ask(&on_file(it), &[]).unwrap()).collect();
            let now = emberfs_shm::now();
            if now - began < DEFERRED_MAX {
                ring();
                then(&mut server, now);
                return waiters.iter().map(|it| it.outcome().is_some()).collect();
            }
        }
    }

    fn gather(server: &mut Server, now: Instant) {
        server.gather(now, &mut Handles::default(), TREE);
    }

    const CALLS: [FileCall; 4] =
        [FileCall::Stat, FileCall::Read { offset: 0, len: 1 }, FileCall::Sync, FileCall::Stat];

    #[test]
    fn an_fsync_passes_earlier_reads_which_then_begin_oldest_first() {
        assert_eq!(answers(&CALLS, gather), [false, false, true, false]);
        let one_more = |server: &mut Server, now| {
            gather(server, now);
            server.begin_deferred(&mut Handles::default(), TREE);
        };
        assert_eq!(answers(&CALLS, one_more), [true, false, true, false]);
    }

    #[test]
    fn every_overdue_call_begins_even_in_a_turn_that_has_an_fsync() {
        assert_eq!(answers(&CALLS, |server, now| gather(server, now + DEFERRED_MAX)), [true; 4]);
    }

    #[test]
    fn a_deferred_call_keeps_its_shard_from_sleeping_and_from_stopping() {
        let check = |server: &mut Server, now| {
            gather(server, now);
            while server.poll().is_some() {}
            assert!(!server.has_records() && !server.may_sleep());
            server.stop();
            assert!(!server.is_settled());
            gather(server, server.deferred_until());
            assert!(server.is_settled());
        };
        assert_eq!(answers(&[FileCall::Stat], check), [true]);
    }

    #[test]
    fn no_change_lock_or_close_is_deferred() {
        let on_path = |call| Request::Path { start: Start::Mount, call, hints: Hints::default() };
        let open = |flags| on_path(PathCall::Open { flags, mode: 0 });
        for request in [
            open(libc::O_CREAT),
            open(libc::O_TRUNC),
            on_path(PathCall::Remove { directory: false }),
            on_file(FileCall::Write { offset: None, sync: false }),
            on_file(FileCall::Flock { mode: LockMode::Unlocked, wait: false }),
            on_file(FileCall::Flush),
            Request::Close { open: OpenId(1) },
        ] {
            assert!(!may_wait(&request), "{request:?}");
        }
        assert!(may_wait(&open(libc::O_WRONLY | libc::O_APPEND)));
    }
}
