//! Completion threads, which wake the processes whose calls have been answered.
//!
//! Waking a thread on another core takes longer than most calls do. A shard wakes an occasional
//! caller itself, since waking a completion thread would cost as much. It hands over a large batch,
//! and also a steady stream, which keeps the threads awake so that handing over is cheap.
//!
//! The threads share one queue. A woken process often takes the processor of the thread that woke
//! it, and anything queued for that thread alone would wait until the process slept again.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use emberfs_types::Instant;

/// A batch of more replies than this is handed over.
const FEW: usize = 4;
/// So many replies in a period are a steady stream.
const STREAM: usize = 150;
const PERIOD: Duration = Duration::from_millis(10);
/// With this many queued the threads are behind, and the shard delivers replies itself.
const QUEUE_MAX: usize = 512;
/// How long a thread polls for another reply before it sleeps.
const SPIN: Duration = Duration::from_millis(2);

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

/// A node's completion threads.
pub struct Completions {
    /// `None` if there are no threads.
    queue: Option<Sender<Reply>>,
    threads: Vec<JoinHandle<()>>,
}

impl Completions {
    pub fn start(count: usize) -> io::Result<Self> {
        let (queue, replies) = bounded(QUEUE_MAX);
        let start = |_| {
            let replies = replies.clone();
            thread::Builder::new().name("completion".into()).spawn(move || run(&replies))
        };
        let threads = (0..count).map(start).collect::<io::Result<_>>()?;
        Ok(Self { queue: (count > 0).then_some(queue), threads })
    }
}

impl Drop for Completions {
    /// Delivers the queued replies first. Otherwise the next daemon would treat those calls as in
    /// doubt.
    fn drop(&mut self) {
        self.queue = None;
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn run(replies: &Receiver<Reply>) {
    let poll = || emberfs_spin::poll(SPIN, thread::yield_now, || replies.try_recv().ok());
    while let Some(reply) = poll().or_else(|| replies.recv().ok()) {
        reply.deliver();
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
        let is_worth_it = self.pending.len() > FEW || self.counts[1] >= STREAM;
        for reply in self.pending.drain(..) {
            match completions.queue.as_ref().filter(|_| is_worth_it) {
                Some(queue) => queue.try_send(reply).unwrap_or_else(|it| it.into_inner().deliver()),
                None => reply.deliver(),
            }
        }
    }
}
