//! Keeps a system call within five seconds, although only its parts are seen here (R11).
//!
//! An `open` is some lookups and then an open, perhaps in different volumes. And before any of those
//! it may have queued in the kernel, behind another process's call on the same file or directory, or
//! for the mount's one rename lock. Nothing says when it began. So a call that comes just after a
//! *stall*, which is a late answer, is taken to have waited through it, and gets what is left.
//!
//! That guess costs an error only if the call must wait long too: after a second fault, or where
//! everything takes seconds.

use std::collections::VecDeque;
use std::time::Duration;

use emberfs_types::{
    Arrival, CALL_DEADLINE, Call, FileId, Instant, LEASE_TERM, Op, Role, VolumeId, WAIT_MAX,
};
use rustc_hash::FxHashMap;

/// A shorter wait is no stall, and every call is given this long.
const LATE: Duration = Duration::from_millis(250);

/// How long after a stall a call may have been behind it: enough for hundreds to leave a queue.
const WAKE: Duration = Duration::from_millis(750);

/// Stalls in a row count as one only if either is this long. Otherwise a slow disk would have
/// every call in a busy spell taken for the same.
const LONG: Duration = Duration::from_millis(LEASE_TERM.as_millis() as u64 / 2);

/// How long the queue behind a call that has timed out is given to fail.
const DRAIN: Duration = Duration::from_millis(300);

const _: () = assert!(CALL_DEADLINE.saturating_add(WAKE).as_nanos() <= WAIT_MAX.as_nanos());

#[derive(Clone, Copy, Debug)]
pub(crate) struct Stall {
    began: Instant,
    ended: Instant,
}

/// Who may be held up by whom.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Scope {
    /// Calls by path, which can lead from any volume to any other.
    Paths,
    /// Calls that pass through the kernel's locks.
    Volume(VolumeId),
}

/// One of those locks, as far as one volume's calls are concerned.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Queue {
    Inode(FileId),
    Renames(VolumeId),
}

#[derive(Default)]
pub(crate) struct Stalls {
    /// Those of the last [`WAKE`], by when they ended and also by when they began.
    recent: FxHashMap<Scope, VecDeque<Stall>>,
    /// The queues whose first call has timed out, and until when the rest fail.
    draining: FxHashMap<Queue, Instant>,
}

impl Stall {
    /// When a call that has `arrived` behind this is to fail.
    pub fn deadline(self, arrived: Instant) -> Instant {
        (self.began + WAIT_MAX).max(arrived + LATE)
    }

    fn is_long(self) -> bool {
        self.ended - self.began >= LONG
    }

    /// Whether a system call that has waited through it may still be under way.
    fn is_recent(self, now: Instant) -> bool {
        now <= self.ended + WAKE && now < self.began + WAIT_MAX + LATE
    }
}

impl Stalls {
    /// The earliest stall that a call may have been behind.
    pub fn behind(&self, call: &Call, role: Role, now: Instant) -> Option<Stall> {
        if self.recent.is_empty() {
            return None;
        }
        let earliest = |scope| self.recent.get(&scope)?.iter().find(|it| it.is_recent(now));
        scopes(call, role).filter_map(earliest).min_by_key(|stall| stall.began).copied()
    }

    /// Whether a call may have queued behind one that has just timed out. It would fare no better.
    pub fn is_doomed(&self, call: &Call, role: Role, now: Instant) -> bool {
        !self.draining.is_empty()
            && queues(call, role).any(|it| self.draining.get(&it).is_some_and(|&until| now < until))
    }

    /// Notes how long a call took, and the stall that it was `behind`.
    pub fn note_answer(
        &mut self,
        call: &Call,
        role: Role,
        (behind, arrived): (Option<Stall>, Instant),
        now: Instant,
    ) {
        if now - arrived < LATE {
            return;
        }
        let own = Stall { began: arrived, ended: now };
        let joined = behind
            .filter(|earlier| now - arrived >= WAKE && (earlier.is_long() || own.is_long()))
            .map(|earlier| Stall { ended: now, ..earlier })
            .filter(|joined| joined.is_recent(now));
        let stall = joined.unwrap_or(own);
        for scope in scopes(call, role) {
            let recent = self.recent.entry(scope).or_default();
            while recent.pop_back_if(|it| it.began >= stall.began).is_some() {}
            recent.push_back(stall);
        }
    }

    /// Notes that a call has failed. That is a timeout if it came to its deadline, or as near as a
    /// primary's refusal does.
    pub fn note_failure(
        &mut self,
        call: &Call,
        role: Role,
        (arrived, deadline): (Instant, Instant),
        now: Instant,
    ) {
        if now - arrived >= LATE && deadline - now < LATE {
            self.draining.extend(queues(call, role).map(|queue| (queue, now + DRAIN)));
        }
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.draining.retain(|_, until| now < *until);
        self.recent.retain(|_, recent| {
            while recent.pop_front_if(|stall| !stall.is_recent(now)).is_some() {}
            !recent.is_empty()
        });
    }
}

/// The library's calls on descriptors are in none: each is the whole of what its caller waits for.
fn scopes(call: &Call, role: Role) -> impl Iterator<Item = Scope> + use<> {
    let is_timed = !matches!(call.op, Op::Lock { wait: true, .. })
        && !matches!(call.arrival, Arrival::Logged(_));
    let is_by_path = match call.op {
        Op::Lookup(_) | Op::Open { .. } | Op::Create(_) | Op::List { .. } => true,
        _ => call.handle.is_none(),
    };
    let volume = (role != Role::None).then_some(Scope::Volume(call.file.volume));
    volume.into_iter().chain(is_by_path.then_some(Scope::Paths)).filter(move |_| is_timed)
}

/// The locks that the kernel may hold for a call.
fn queues(call: &Call, role: Role) -> impl Iterator<Item = Queue> + use<> {
    let FileId { volume, inode } = call.file;
    let is_queued = role != Role::None && !matches!(call.op, Op::Lock { .. });
    let across = match call.op {
        Op::Rename { to_dir, .. } if to_dir != inode => {
            Some([Queue::Inode(FileId { volume, inode: to_dir }), Queue::Renames(volume)])
        }
        _ => None,
    };
    across.into_iter().flatten().chain([Queue::Inode(call.file)]).filter(move |_| is_queued)
}
