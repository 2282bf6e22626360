//! An engine thread: waits for input, by polling or by sleeping, and gives turns to the shards that
//! have some. The first thread also runs the dispatcher.
//!
//! A shard belongs to one thread at a time, so nothing inside it needs a lock. It changes threads
//! between two turns, when the [`Balancer`] says so.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use emberfs_admin::Polling;
use emberfs_shm::{now, thread_cpu_time};
use emberfs_types::{Instant, ShardId};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use super::Common;
use super::balance::{self, Balancer, Load, Move};
use super::dispatcher::Dispatcher;
use super::flusher::Flusher;
use super::mailbox::Inbox;
use super::polling::Poller;
use super::shard::Shard;
use crate::Error;

/// The kernel's timeouts stand still while the machine is suspended, and our deadlines do not.
const SLEEP_MAX: Duration = Duration::from_secs(1);

/// The nice value of the engine threads that join under a burst. Without it, the processes that such
/// a thread wakes often take its processor, and every other caller waits. The first thread keeps the
/// normal priority, because at normal load it mostly polls.
const BURST_NICE: i32 = -10;

/// What other threads post to an engine thread.
pub enum Order {
    /// Run this shard from now on. It has had this load.
    Adopt(Box<Shard>, Load),
    /// Another thread cannot go on, so the daemon must end. Only the first thread gets this.
    Fail(Error),
    Stop,
}

pub struct Worker {
    common: Arc<Common>,
    inbox: Inbox<Order>,
    balancer: Balancer,
    dispatcher: Option<Dispatcher>,
    /// Each shard, with how long its turns have taken in this period.
    shards: Vec<(Box<Shard>, Duration, Load)>,
    /// How long the dispatcher has run in this period.
    dispatching: Duration,
    period_began: Instant,
    /// The thread's CPU time at the start of the period.
    cpu_time: Duration,
}

impl Worker {
    pub(super) fn new(
        common: &Arc<Common>,
        inbox: Inbox<Order>,
        balancer: Balancer,
        dispatcher: Option<Dispatcher>,
    ) -> Self {
        let (shards, dispatching, period_began) = (Vec::new(), Duration::ZERO, now());
        let common = common.clone();
        Self {
            common,
            inbox,
            balancer,
            dispatcher,
            shards,
            dispatching,
            period_began,
            cpu_time: Duration::ZERO,
        }
    }

    /// Serves until it is told to stop, or until the daemon cannot go on.
    pub fn run(mut self, polling: Polling, flusher: Option<Flusher>) -> Result<(), Error> {
        if self.dispatcher.is_none()
            && let Err(error) = rustix::process::nice(BURST_NICE)
        {
            tracing::debug!(%error, "cannot raise an engine thread's priority");
        }
        let mut poller = Poller::new(polling, flusher);
        let outcome = self.serve(&mut poller);
        if outcome.is_err() {
            // Dropping would wait for threads that may be stuck on the very disk that has failed.
            std::mem::forget((self, poller));
        }
        outcome
    }

    fn serve(&mut self, poller: &mut Poller) -> Result<(), Error> {
        loop {
            for order in self.inbox.take() {
                match order {
                    Order::Adopt(shard, load) => self.shards.push((shard, Duration::ZERO, load)),
                    Order::Fail(error) => return Err(error),
                    Order::Stop => {
                        let kept = self.shards.iter_mut().map(|(shard, ..)| shard.kept_sessions());
                        emberfs_spin::lock(&self.common.kept_sessions).extend(kept);
                        return Ok(());
                    }
                }
            }
            let ready = self.wait(poller)?;
            let (mut clock, mut was_busy) = (now(), false);
            if let Some(dispatcher) = self.dispatcher.as_mut().filter(|_| ready[self.shards.len()])
            {
                dispatcher.dispatch()?;
                self.dispatching += lap(&mut clock);
                was_busy = true;
            }
            for ((shard, spent, _), is_ready) in self.shards.iter_mut().zip(ready) {
                if shard.run(is_ready, clock, poller)? {
                    *spent += lap(&mut clock);
                    was_busy = true;
                }
            }
            // The next batch starts only now, so that the answers for the last one have gone first.
            if let Some(journal) = poller.journal() {
                journal.start_flush();
            }
            if !was_busy {
                poller.idle(clock);
            }
            if clock - self.period_began >= balance::PERIOD {
                self.end_period(clock, poller.has_spare_core(clock));
            }
        }
    }

    /// Returns whose descriptors are readable: each shard's, and then the dispatcher's.
    fn wait(&mut self, poller: &mut Poller) -> Result<[bool; ShardId::COUNT + 1], Error> {
        let now = now();
        let is_wanted = !self.shards.is_empty() || self.dispatcher.is_some();
        let may_sleep =
            !(is_wanted && poller.polls(now, self.balancer.is_busy())) && self.inbox.may_sleep();
        // A thread other than the first must wake in time to give idle shards back.
        let is_borrowing = self.dispatcher.is_none() && is_wanted;
        let mut deadline = now + if is_borrowing { balance::PERIOD } else { SLEEP_MAX };
        for (shard, ..) in self.shards.iter_mut().filter(|_| may_sleep) {
            deadline = deadline.min(shard.prepare_to_sleep());
        }
        let timeout = if may_sleep { deadline - now } else { Duration::ZERO };

        let shards = self.shards.iter().map(|(shard, ..)| shard.as_fd());
        let sources = shards.chain(self.dispatcher.as_ref().map(Dispatcher::as_fd));
        let (journal, journal_at) = (poller.journal(), self.shards.len() + 1);
        let sources = sources.chain(journal.as_ref().map(|journal| journal.completion_fd()));
        let sources = sources.chain(may_sleep.then(|| self.inbox.as_fd()));
        let mut sources: Vec<_> =
            sources.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)).collect();
        match poll(&mut sources, Some(&timeout.try_into().expect("a second is a valid timeout"))) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let is_ready = |at| sources.get(at).is_some_and(|it: &PollFd| !it.revents().is_empty());
        if may_sleep {
            self.inbox.woke();
            if is_ready(sources.len() - 1) {
                self.inbox.reset();
            }
        }
        let (ready, has_result) = (std::array::from_fn(is_ready), is_ready(journal_at));
        if let Some(journal) = journal.filter(|_| has_result) {
            journal.collect();
        }
        Ok(ready)
    }

    fn end_period(&mut self, now: Instant, has_spare_core: bool) {
        let period = now - std::mem::replace(&mut self.period_began, now);
        // Time in which the thread was preempted does not count as load, since another thread would
        // do no better.
        let cpu_before = std::mem::replace(&mut self.cpu_time, thread_cpu_time());
        let busy =
            self.shards.iter().map(|&(_, spent, _)| spent).sum::<Duration>() + self.dispatching;
        let on_cpu = self.cpu_time.saturating_sub(cpu_before).div_duration_f64(busy).min(1.0);
        let load = |spent: &mut Duration| {
            (std::mem::take(spent).mul_f64(on_cpu).as_nanos() * 100).div_ceil(period.as_nanos())
                as u32
        };
        let (mut fixed, mut loads) = (load(&mut self.dispatching), Vec::new());
        for (shard, spent, its) in &mut self.shards {
            // Every path through the mount starts in the first shard, so it stays with the dispatcher.
            if shard.id() == ShardId::FIRST {
                fixed += load(spent);
            }
            its.note(load(spent));
            loads.push(*its);
        }
        if let Some(Move { shard, to }) = self.balancer.decide(&loads, fixed, has_spare_core) {
            let (shard, _, load) = self.shards.remove(shard);
            tracing::debug!(shard = %shard.id(), to, ?loads, "moving a shard to another thread");
            self.common.mailboxes.worker(to).post(Order::Adopt(shard, load));
        }
    }
}

/// Advances a clock to the present, and returns by how much.
fn lap(clock: &mut Instant) -> Duration {
    let before = std::mem::replace(clock, now());
    *clock - before
}
