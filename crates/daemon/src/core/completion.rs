//! Completion threads, which wake the processes whose calls have been answered.
//!
//! Waking a thread on another core takes longer than most calls do. A shard wakes an occasional
//! caller itself, since waking a completion thread would cost as much. It hands over a large batch,
//! and also a steady stream, which keeps a thread awake so that handing over is cheap.
//!
//! A machine with few cores has one such thread, which never polls and so takes only batches. A saturated
//! engine thread would otherwise spend a fifth of its time on waking callers (`journal/work-per-call.md`).
//!
//! The threads share one queue. A woken process often takes the processor of the thread that woke
//! it, and anything queued for that thread alone would wait until the process slept again. They never
//! yield, and have a raised priority, since on a busy machine one that gives way stays off for long.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use emberfs_types::Instant;

/// The number of threads, if they may poll.
const POLLING_THREADS: usize = 3;
/// A batch of more replies than this is handed over to those.
const FEW: usize = 4;
/// So many replies in a period are a steady stream.
const STREAM: usize = 150;
const PERIOD: Duration = Duration::from_millis(10);
/// With this many queued the threads are behind, and the shard delivers replies itself.
const QUEUE_MAX: usize = 512;
/// If the threads have taken none of the queued replies for this long, they are held up, and a shard takes them all.
const HELD_UP_AFTER: Duration = Duration::from_micros(500);
/// How long a thread polls for another reply before it sleeps.
const SPIN: Duration = Duration::from_micros(100);
const NICE: i32 = -10;

/// An answer whose last step is to wake the caller.
pub enum Reply {
    Mount(emberfs_fuse::PendingReply),
    Library(emberfs_shm::Wakeup),
}

impl Reply {
    fn deliver(self) {
        match self {
            Self::Mount(reply) => reply.deliver(),
            Self::Library(wakeup) => wakeup.deliver(),
        }
    }
}

/// Which completion threads a node has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Kind {
    #[default]
    None,
    Sleeping,
    Polling,
}

impl Kind {
    /// Whether to hand over a batch, after a period that had `lately` replies.
    const fn takes(self, batch: usize, lately: usize) -> bool {
        match self {
            Self::None => false,
            Self::Sleeping => batch > 1,
            Self::Polling => batch > FEW || (batch > 0 && lately >= STREAM),
        }
    }
}

/// A node's completion threads.
pub struct Completions {
    queue: Arc<Queue>,
    threads: Vec<JoinHandle<()>>,
}

/// A channel's receiver would yield before it sleeps.
#[derive(Default)]
struct Queue {
    kind: Kind,
    state: Mutex<State>,
    /// Whether there are replies, for the thread that polls.
    has_replies: AtomicBool,
    wake: Condvar,
}

#[derive(Default)]
struct State {
    replies: VecDeque<Reply>,
    /// Since when the first of them has been the first, as far as the shards have seen.
    first_since: Option<Instant>,
    /// At most one thread polls, and the others sleep.
    is_polled: bool,
    sleepers: usize,
    is_closed: bool,
}

impl Completions {
    pub fn start(kind: Kind) -> io::Result<Self> {
        let queue = Arc::new(Queue { kind, ..Queue::default() });
        let count = match kind {
            Kind::None => 0,
            Kind::Sleeping => 1,
            Kind::Polling => POLLING_THREADS,
        };
        let start = |_| {
            let queue = queue.clone();
            thread::Builder::new().name("completion".into()).spawn(move || run(&queue))
        };
        let threads = (0..count).map(start).collect::<io::Result<_>>()?;
        Ok(Self { queue, threads })
    }

    /// Takes the replies, unless the threads are behind. If they are held up, it adds all that they have.
    fn take(&self, replies: &mut Vec<Reply>, now: Instant) {
        let mut state = emberfs_spin::lock(&self.queue.state);
        if now - *state.first_since.get_or_insert(now) > HELD_UP_AFTER {
            state.first_since = None;
            replies.splice(..0, state.replies.drain(..));
            return;
        }
        if state.replies.len() >= QUEUE_MAX {
            return;
        }
        // Replies that are still there show that the threads which are awake are not enough.
        let needs_more = !state.is_polled || !state.replies.is_empty();
        state.replies.extend(replies.drain(..));
        self.queue.has_replies.store(true, Relaxed);
        let wakes = needs_more && state.sleepers > 0;
        drop(state);
        if wakes {
            self.queue.wake.notify_one();
        }
    }
}

impl Drop for Completions {
    /// Delivers the queued replies first. Otherwise the next daemon would treat those calls as in
    /// doubt.
    fn drop(&mut self) {
        emberfs_spin::lock(&self.queue.state).is_closed = true;
        self.queue.wake.notify_all();
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn run(queue: &Queue) {
    if let Err(error) = rustix::process::nice(NICE) {
        tracing::debug!(%error, "cannot raise a completion thread's priority");
    }
    while let Some(reply) = queue.next() {
        reply.deliver();
    }
}

impl Queue {
    /// Waits for a reply. `None` once the queue is closed and empty.
    fn next(&self) -> Option<Reply> {
        let mut state = emberfs_spin::lock(&self.state);
        if self.kind == Kind::Polling
            && state.replies.is_empty()
            && !std::mem::replace(&mut state.is_polled, true)
        {
            drop(state);
            emberfs_spin::poll(SPIN, std::hint::spin_loop, || {
                self.has_replies.load(Relaxed).then_some(())
            });
            state = emberfs_spin::lock(&self.state);
            state.is_polled = false;
        }
        state.sleepers += 1;
        let is_idle = |it: &mut State| it.replies.is_empty() && !it.is_closed;
        state = self.wake.wait_while(state, is_idle).expect("a panic ends the daemon");
        state.sleepers -= 1;
        let reply = state.replies.pop_front();
        state.first_since = None;
        self.has_replies.store(!state.replies.is_empty(), Relaxed);
        reply
    }
}

/// One shard's replies that have yet to be delivered.
#[derive(Default)]
pub struct Replies {
    pending: Vec<Reply>,
    /// How many there have been in this period, and in the one before.
    counts: [usize; 2],
    period_ends: Instant,
}

impl Replies {
    pub fn extend(&mut self, replies: impl Iterator<Item = Reply>) {
        self.pending.extend(replies);
    }

    pub fn deliver(&mut self, completions: &Completions, now: Instant) {
        if now >= self.period_ends {
            self.counts = [0, if now < self.period_ends + PERIOD { self.counts[0] } else { 0 }];
            self.period_ends = now + PERIOD;
        }
        self.counts[0] += self.pending.len();
        if completions.queue.kind.takes(self.pending.len(), self.counts[1]) {
            completions.take(&mut self.pending, now);
        }
        self.pending.drain(..).for_each(Reply::deliver);
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use emberfs_shm::{FileCall, OpenId, Outcome, Receiver, Request, Sender, now};
    use emberfs_types::FileId;

    use super::*;

    const SYNC: Request =
        Request::File { file: FileId::ROOT, open: OpenId(1), call: FileCall::Sync };

    #[test]
    fn a_thread_that_sleeps_is_never_woken_for_one_reply() {
        assert!(!Kind::Sleeping.takes(1, STREAM) && Kind::Sleeping.takes(2, 0));
        assert!(Kind::Polling.takes(1, STREAM) && !Kind::Polling.takes(FEW, 0));
        assert!(!Kind::None.takes(QUEUE_MAX, STREAM));
    }

    #[test]
    fn a_shard_takes_back_the_replies_of_a_thread_that_is_held_up() {
        let (mut receiver, log) = Receiver::create().unwrap();
        let sender = Sender::map(log.as_fd()).unwrap();
        let mut reply = || {
            let waiter = sender.ask(&SYNC, &[]).unwrap();
            waiter.sleep(Duration::ZERO);
            let slot = receiver.take(now()).unwrap().unwrap().slot.unwrap();
            Reply::Library(receiver.answer(slot, &Outcome::Done, &[]).unwrap())
        };
        let completions = Completions::start(Kind::None).unwrap();
        let left_to_shard = [0, 1, 2, 2, 3].map(|step| {
            let mut replies = vec![reply()];
            completions.take(&mut replies, Instant::default() + HELD_UP_AFTER * step);
            replies.len()
        });
        assert_eq!(left_to_shard, [0, 0, 3, 0, 0]);
    }

    #[test]
    fn every_kind_wakes_every_caller_of_every_batch() {
        const NEVER: Duration = Duration::from_mins(1);
        let (mut receiver, log) = Receiver::create().unwrap();
        let sender = Sender::map(log.as_fd()).unwrap();
        for kind in [Kind::None, Kind::Sleeping, Kind::Polling] {
            let (completions, mut replies) =
                (Completions::start(kind).unwrap(), Replies::default());
            for batch in 1..=FEW + 2 {
                let began = now();
                thread::scope(|scope| {
                    for waiter in (0..batch).map(|_| sender.ask(&SYNC, &[]).unwrap()) {
                        scope.spawn(move || waiter.sleep(NEVER));
                    }
                    // A caller that is not asleep yet needs no waking.
                    thread::sleep(Duration::from_millis(20));
                    while let Some(record) = receiver.take(now()).unwrap() {
                        let wakeup = receiver.answer(record.slot.unwrap(), &Outcome::Done, &[]);
                        replies.extend(wakeup.into_iter().map(Reply::Library));
                    }
                    replies.deliver(&completions, now());
                });
                assert!(now() - began < NEVER, "{kind:?} has not woken a batch of {batch}");
            }
        }
    }
}
