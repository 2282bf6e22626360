//! Keeps the calls that queue in the kernel for an inode's lock within five seconds (R11).
//!
//! The kernel gives us one append, `fsync` or change of names at a time for each inode. With hundreds
//! of callers that queue can itself be seconds long, and a takeover adds three more. No call is late
//! as far as the engine can see, so only failing the queue keeps the promise.
//!
//! A request does not say when its system call began. But the queue is nearly first come, first served,
//! and a thread joined it after our last reply to that thread. So each *turn* at the lock shows a time
//! before which nobody who still waits has begun. If a convoy has met a stall, and that time is too long
//! ago, the call that holds the lock is *abandoned*: its caller gets `EIO`, while the engine goes on
//! with it. The calls behind it are refused. A timeout in the engine would instead end the session.
//!
//! A thread may also have slept since our last reply. That is certain if the queue has been empty since
//! then, and such a thread's call is taken to be new.

use std::time::Duration;

use emberfs_types::{CallId, FileId, Instant, LEASE_TERM, ShardId, VolumeId, WAIT_MAX};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::abi::opcode;

/// A lock that is free for this long has no waiters.
const IDLE: Duration = Duration::from_millis(50);
/// With fewer threads, the engine's deadlines are enough.
const CONVOY_MIN: usize = 16;
/// A request has met a stall once it has waited this long and the primary is silent.
const LATE: Duration = Duration::from_millis(250);
/// After this long it has met one in any case, since it may be waiting for a holder's lease to expire.
const LONG: Duration = Duration::from_millis(LEASE_TERM.as_millis() as u64 * 3 / 4);
/// How often a late request is looked at.
const POLL: Duration = Duration::from_millis(50);
/// A running thread can take the lock ahead of the queue, but not for this many turns and this long.
const WINDOW: (u32, Duration) = (4, Duration::from_millis(30));
/// A lock that is free for a third of this period has had no waiters at some time in it.
const PERIOD: Duration = Duration::from_millis(400);
/// How long a queue is given to fail.
const DRAIN: Duration = Duration::from_millis(300);
/// How many steps a call may take from its last one before the lock to its change. A rename takes five.
const STEPS: usize = 6;
/// Beyond this many threads, those that have been silent for longer than any call waits are forgotten.
const THREADS_MAX: usize = 1 << 14;

/// How a request relates to the lock of the inode that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// It holds the lock.
    Turn,
    /// It is a step towards another request, and may hold the lock.
    Step,
    /// It has nothing to do with the lock.
    Other,
}

impl Use {
    pub const fn of(opcode: u32) -> Self {
        match opcode {
            opcode::WRITE
            | opcode::FSYNC
            | opcode::FSYNCDIR
            | opcode::CREATE
            | opcode::SYMLINK
            | opcode::MKNOD..=opcode::LINK
            | opcode::RENAME2 => Self::Turn,
            opcode::LOOKUP | opcode::GETATTR => Self::Step,
            _ => Self::Other,
        }
    }
}

/// The kernel's queues, as far as requests show them. A `T` is kept for each call that may hold a lock.
#[derive(Debug)]
pub struct InodeQueues<T> {
    holders: FxHashMap<CallId, (FileId, T)>,
    queues: FxHashMap<FileId, Queue>,
    threads: FxHashMap<u32, Thread>,
    /// The abandoned calls that the engine still has, each with its file if it is a write.
    abandoned: FxHashMap<CallId, (Option<FileId>, T)>,
}

impl<T> Default for InodeQueues<T> {
    fn default() -> Self {
        Self {
            holders: FxHashMap::default(),
            queues: FxHashMap::default(),
            threads: FxHashMap::default(),
            abandoned: FxHashMap::default(),
        }
    }
}

#[derive(Debug, Default)]
struct Thread {
    last_reply: Instant,
    /// When its latest steps arrived, and how many of them it has taken since any other request.
    steps: ([Instant; STEPS], usize),
    /// Whether its last request was refused. The kernel makes a lookup even after a failed step.
    was_refused: bool,
    /// What its last request named.
    file: Option<FileId>,
}

#[derive(Debug, Default)]
struct Queue {
    /// No call that is waiting began before this.
    oldest: Instant,
    /// It has been empty at this time or later.
    last_empty: Instant,
    /// When the present [`PERIOD`] began, and for how long the lock has been held in it.
    period: (Instant, Duration),
    window: Window,
    /// Up to [`CONVOY_MIN`] of the threads that have had a turn.
    threads: FxHashSet<u32>,
    /// The requests that may hold the lock, and when they arrived.
    holders: FxHashMap<CallId, (Use, Instant)>,
    last_turn: Instant,
    last_stall: Instant,
    fails_until: Instant,
}

#[derive(Debug, Default)]
struct Window {
    began: Instant,
    turns: u32,
    /// The earliest that a call which had one of those turns can have begun.
    earliest: Instant,
}

impl Window {
    const fn new(now: Instant) -> Self {
        Self { began: now, turns: 0, earliest: now }
    }
}

impl Queue {
    /// Whether a convoy has met a stall, and some of it may have waited for too long.
    fn must_fail(&self, now: Instant) -> bool {
        self.threads.len() == CONVOY_MIN
            && self.last_stall > self.oldest
            && now >= self.oldest + WAIT_MAX
    }

    fn fail(&mut self, now: Instant) {
        (self.oldest, self.last_turn, self.fails_until) = (now, now, now + DRAIN);
    }

    fn is_idle(&self, now: Instant, idle: Duration) -> bool {
        self.holders.is_empty() && now >= self.fails_until.max(self.last_turn + idle)
    }

    fn note_turn(&mut self, tid: u32, began: Instant, now: Instant) {
        if self.threads.len() < CONVOY_MIN {
            self.threads.insert(tid);
        }
        let (since, held) = self.period;
        if now - since >= PERIOD {
            if held * 3 < (now - since) * 2 {
                (self.last_empty, self.oldest) = (since, self.oldest.max(since));
            }
            self.period = (now, Duration::ZERO);
        }
        let began = if began < self.last_empty { now } else { began };
        let window = &mut self.window;
        (window.turns, window.earliest) = (window.turns + 1, window.earliest.min(began));
        if window.turns >= WINDOW.0 && now - window.began >= WINDOW.1 {
            self.oldest = self.oldest.max(window.earliest);
            self.window = Window::new(now);
        }
    }
}

impl<T> InodeQueues<T> {
    /// Notes a request. Returns false if it must be refused.
    pub fn admit(
        &mut self,
        id: CallId,
        file: FileId,
        tid: u32,
        (usage, holder): (Use, T),
        now: Instant,
    ) -> bool {
        if self.threads.len() >= THREADS_MAX && !self.threads.contains_key(&tid) {
            self.threads.retain(|_, it| now < it.last_reply + WAIT_MAX);
            if self.threads.len() >= THREADS_MAX / 2 {
                self.threads.clear();
            }
        }
        let thread = self.threads.entry(tid).or_default();
        let (arrivals, steps) = &mut thread.steps;
        let first_step = (*steps > 0).then(|| arrivals[STEPS - *steps]);
        let was_refused = std::mem::take(&mut thread.was_refused);
        let has_waited = *steps > 0 && now >= thread.last_reply + IDLE;
        let has_queued = thread.file == Some(file) && (has_waited || was_refused);
        arrivals.rotate_left(1);
        arrivals[STEPS - 1] = now;
        *steps = if usage == Use::Step { STEPS.min(*steps + 1) } else { 0 };
        thread.file = Some(file);

        let queue = match (usage, self.queues.get_mut(&file)) {
            (Use::Turn, _) => self.queues.entry(file).or_default(),
            (Use::Step, Some(queue)) if has_queued || now < queue.last_turn + IDLE => queue,
            _ => return true,
        };
        if usage == Use::Turn {
            if queue.is_idle(now, IDLE) && first_step.is_none_or(|it| it > queue.last_turn) {
                let (oldest, window) = (first_step.unwrap_or(now), Window::new(now));
                let (last_empty, period, last_turn) = (oldest, (now, Duration::ZERO), now);
                *queue =
                    Queue { oldest, last_empty, period, window, last_turn, ..Queue::default() };
            }
            queue.note_turn(tid, first_step.unwrap_or(thread.last_reply), now);
        }
        if queue.holders.is_empty() && queue.must_fail(now) {
            queue.fail(now);
        }
        // The kernel's size is wrong until it has been told of an abandoned write.
        let fails = now < queue.fails_until || self.abandoned.values().any(|it| it.0 == Some(file));
        if fails && (usage == Use::Turn || has_queued) {
            (thread.last_reply, thread.steps.1, queue.last_turn) = (now, 0, now);
            thread.was_refused = true;
            return false;
        }
        queue.holders.insert(id, (usage, now));
        self.holders.insert(id, (file, holder));
        true
    }

    /// Notes the reply to a request.
    pub fn note_reply(&mut self, id: CallId, tid: u32, now: Instant) {
        if let Some(thread) = self.threads.get_mut(&tid) {
            thread.last_reply = now;
        }
        if let Some((file, _)) = self.holders.remove(&id)
            && let Some(queue) = self.queues.get_mut(&file)
            && let Some((usage, arrived)) = queue.holders.remove(&id)
        {
            queue.period.1 += now - arrived;
            // Most steps hold no lock, and must not make a quiet directory look busy.
            if usage == Use::Turn || now - arrived >= IDLE {
                queue.last_turn = now;
            }
        }
    }

    /// Starts the time afresh for the convoys whose lock's holder only waits its turn at the primary.
    pub fn excuse(&mut self, shard: ShardId, moved_at: impl Fn(VolumeId) -> Instant) {
        for (file, queue) in self.queues.iter_mut().filter(|it| ShardId::of(it.0.volume) == shard) {
            let moved = moved_at(file.volume);
            for (_, arrived) in queue.holders.values_mut().filter(|it| it.1 + LATE <= moved) {
                (*arrived, queue.oldest) = (moved, queue.oldest.max(moved));
            }
        }
    }

    /// The calls of a shard that must be abandoned now, and when to ask again.
    pub fn overdue(
        &mut self,
        shard: ShardId,
        now: Instant,
        is_silent: impl Fn(VolumeId) -> bool,
    ) -> (Vec<(CallId, FileId, T)>, Instant) {
        self.queues.retain(|_, it| {
            !it.is_idle(
                now,
                if it.threads.len() == CONVOY_MIN || it.last_stall > it.oldest {
                    LONG
                } else {
                    IDLE
                },
            )
        });
        let (mut overdue, mut due) = (Vec::new(), Instant::NEVER);
        for (&file, queue) in &mut self.queues {
            let is_ours = ShardId::of(file.volume) == shard;
            let arrivals = queue.holders.values().map(|&(_, arrived)| arrived);
            let Some(first) = is_ours.then(|| arrivals.min()).flatten() else { continue };
            if now >= first + LONG || (now >= first + LATE && is_silent(file.volume)) {
                queue.last_stall = now;
            }
            if queue.must_fail(now) {
                for (id, _) in
                    queue.holders.extract_if(|_, &mut (_, arrived)| now >= arrived + LATE)
                {
                    overdue.extend(self.holders.remove(&id).map(|(_, holder)| (id, file, holder)));
                }
                queue.fail(now);
            }
            due = due.min((first + LATE).max(now + POLL));
        }
        (overdue, due)
    }

    /// Notes that a call has been abandoned, with its file if it is a write.
    pub fn abandon(&mut self, id: CallId, written: Option<FileId>, holder: T) {
        self.abandoned.insert(id, (written, holder));
    }

    pub fn is_abandoned(&self, id: CallId) -> bool {
        self.abandoned.contains_key(&id)
    }

    /// Notes that the engine has answered an abandoned call. Returns what [`Self::abandon`] was given.
    pub fn finish(&mut self, id: CallId, now: Instant) -> (Option<FileId>, T) {
        let (written, holder) = self.abandoned.remove(&id).expect("the call is abandoned");
        if let Some(file) = written {
            self.queues.entry(file).or_default().fail(now);
        }
        (written, holder)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const FILE: FileId = FileId::ROOT;
    const MILLISECOND: Duration = Duration::from_millis(1);
    const TAKEOVER: Duration = Duration::from_millis(3200);

    /// Threads take turns at one lock for 20 s. Each call is `steps` steps and a turn of `hold`, and then
    /// its thread sleeps for `rest`. Returns the longest wait, and the number of calls that failed.
    fn run(
        threads: u32,
        steps: usize,
        hold: Duration,
        rest: Duration,
        has_takeover: bool,
    ) -> (Duration, u32) {
        let (mut queues, start) = (InodeQueues::default(), Instant::default() + WAIT_MAX * 10);
        let outage = start + MILLISECOND * 12_000..start + MILLISECOND * 12_000 + TAKEOVER;
        let mut queue: VecDeque<_> =
            (0..threads).map(|it| (it, start + rest * it / threads)).collect();
        let (mut now, mut id, mut longest, mut failed) = (start, CallId(0), Duration::ZERO, 0);
        while now < start + MILLISECOND * 20_000 {
            let (tid, began) = queue.pop_front().unwrap();
            now = now.max(began);
            let succeeds = (0..=steps).all(|step| {
                id.0 += 1;
                let usage = if step < steps { Use::Step } else { Use::Turn };
                if !queues.admit(id, FILE, tid, (usage, ()), now) {
                    now = now + MILLISECOND / 10;
                    return false;
                }
                let is_stalled = has_takeover && outage.contains(&now);
                let end = if is_stalled {
                    outage.end
                } else if step < steps {
                    now
                } else {
                    now + hold
                };
                while now < end {
                    let (overdue, due) = queues.overdue(ShardId::FIRST, now, |_| is_stalled);
                    if !overdue.is_empty() {
                        return false;
                    }
                    now = end.min(due);
                }
                queues.note_reply(id, tid, now);
                true
            });
            (longest, failed) = (longest.max(now - began), failed + u32::from(!succeeds));
            if steps > 0 {
                // The next call walks its path before it queues.
                for dir in [FileId::from_number(2), FILE] {
                    id.0 += 1;
                    assert!(queues.admit(id, dir, tid, (Use::Step, ()), now));
                    queues.note_reply(id, tid, now);
                }
            }
            queue.push_back((tid, now + rest));
        }
        (longest, failed)
    }

    #[test]
    fn a_crowd_that_meets_a_takeover_has_its_answers_within_five_seconds() {
        for (steps, hold) in [0, 2].into_iter().flat_map(|it| [5, 6, 9, 14].map(|hold| (it, hold)))
        {
            let (longest, _) = run(300, steps, MILLISECOND * hold, Duration::ZERO, true);
            assert!(longest < MILLISECOND * 5000, "{longest:?} with {steps} steps and {hold} ms");
        }
    }

    #[test]
    fn no_call_fails_unless_a_long_queue_meets_a_stall() {
        for (threads, steps, hold, rest, has_takeover) in [
            (300, 0, 30, 0, false),
            (300, 2, 30, 0, false),
            (20, 0, 1500, 0, false),
            (300, 0, 3, 0, true),
            (300, 2, 3, 0, true),
            (8, 0, 100, 0, true),
            (1000, 0, 1, 10_000, true),
        ] {
            let (_, failed) =
                run(threads, steps, MILLISECOND * hold, MILLISECOND * rest, has_takeover);
            assert_eq!(failed, 0, "{threads} threads, {steps} steps, {hold} ms and {rest} ms");
        }
    }

    /// Their last replies are seconds old, as those of a convoy are, but they have been asleep.
    #[test]
    fn threads_that_rest_between_their_calls_wait_for_a_takeover() {
        for rest in [1500, 2000, 4000, 6000] {
            for threads in [rest / 40, rest / 20, rest / 13] {
                let (longest, failed) = run(threads, 0, MILLISECOND * 8, MILLISECOND * rest, true);
                assert_eq!(failed, 0, "{threads} threads that rest for {rest} ms");
                assert!(longest < MILLISECOND * 5000);
            }
        }
    }

    /// They queue for the mount's rename lock, and each names another directory.
    #[test]
    #[should_panic(expected = "a rename has waited for")]
    fn known_bug_a_crowd_of_renames_between_directories_is_not_failed() {
        let (mut queues, start) = (InodeQueues::default(), Instant::default() + WAIT_MAX);
        let mut now = start;
        for tid in 0..300 {
            let (id, dir) = (CallId(tid.into()), FileId::from_number(tid.into()));
            if queues.admit(id, dir, tid, (Use::Turn, ()), now) {
                now = now + if tid == 100 { TAKEOVER } else { MILLISECOND * 9 };
                queues.overdue(ShardId::FIRST, now, |_| true);
                queues.note_reply(id, tid, now);
            }
        }
        assert!(now - start < MILLISECOND * 5000, "a rename has waited for {:?}", now - start);
    }
}
