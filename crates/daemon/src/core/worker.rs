//! An engine thread: waits for input, by polling or by sleeping, and gives turns to the shards that
//! have some. The first thread also runs the dispatcher.
//!
//! Calls that change nothing wait until a pass over the thread's shards finds no other work. The thread
//! then begins the oldest, and looks again. So a commit waits behind at most one, unless they are overdue.
//!
//! Under a [beat](super::pace), a thread that has had work rests until the next, and nothing wakes it. To callers
//! and other threads it counts as awake meanwhile, as if it polled. A few passes that find nothing end that.
//!
//! A shard runs on one thread at a time, so nothing inside it needs a lock. It changes its home
//! thread when the [`Balancer`] says so, and may get single turns from others ([`ShardPool`]).

use std::sync::Arc;
use std::time::Duration;

use emberfs_admin::Polling;
use emberfs_shm::{now, thread_cpu_time};
use emberfs_types::{Instant, ShardId};

use super::Common;
use super::balance::{self, Balancer, Load, Move};
use super::dispatcher::Dispatcher;
use super::flusher::Flusher;
use super::mailbox::Inbox;
use super::polling::Poller;
use super::readiness::{PollSet, Ready};
use super::shard::Shard;
use super::shard_pool::ShardPool;
use crate::Error;

/// The kernel's timeouts stand still while the machine is suspended, and our deadlines do not. The
/// [watchdog](crate::watchdog) also relies on this limit.
const SLEEP_MAX: Duration = Duration::from_secs(1);

/// A thread that has missed so many beats is held up, and not just resting or in a long pass.
const BEATS_MISSED: u32 = 3;

/// After so many beats without work, a thread sleeps until it is woken, which costs the waker system calls.
const EMPTY_BEATS: u32 = 4;

/// The thread's own tokens in its set.
mod token {
    pub const ORDERS: u64 = 0;
    pub const DISPATCHER: u64 = 1;
    pub const JOURNAL: u64 = 2;
}

/// What other threads post to an engine thread.
pub enum Order {
    /// Be the home of this shard from now on.
    Adopt(Resident),
    /// Another thread cannot go on, so the daemon must end. Only the first thread gets this.
    Fail(Error),
    Stop,
}

/// What a thread keeps of a shard whose home it is.
pub struct Resident {
    id: ShardId,
    /// When the shard must run at the latest, if it has asked to be woken and has not run since.
    sleeps_until: Option<Instant>,
    load: Load,
}

impl Resident {
    pub fn new(id: ShardId) -> Self {
        Self { id, sleeps_until: None, load: Load::default() }
    }
}

pub struct Worker {
    common: Arc<Common>,
    pool: Arc<ShardPool<Shard>>,
    inbox: Inbox<Order>,
    set: PollSet,
    balancer: Balancer,
    dispatcher: Option<Dispatcher>,
    shards: Vec<Resident>,
    /// How long the dispatcher has run in this period.
    dispatching: Duration,
    period_began: Instant,
    /// The thread's CPU time at the start of the period.
    cpu_time: Duration,
}

impl Worker {
    pub(super) fn new(
        common: &Arc<Common>,
        pool: &Arc<ShardPool<Shard>>,
        inbox: Inbox<Order>,
        balancer: Balancer,
        dispatcher: Option<Dispatcher>,
    ) -> Result<Self, Error> {
        let set = PollSet::new()?;
        set.add(&inbox, token::ORDERS)?;
        if let Some(dispatcher) = &dispatcher {
            set.add(dispatcher, token::DISPATCHER)?;
        }
        let (shards, dispatching, period_began) = (Vec::new(), Duration::ZERO, now());
        let common = common.clone();
        Ok(Self {
            common,
            pool: pool.clone(),
            inbox,
            set,
            balancer,
            dispatcher,
            shards,
            dispatching,
            period_began,
            cpu_time: Duration::ZERO,
        })
    }

    /// Serves until it is told to stop, or until the daemon cannot go on.
    pub fn run(mut self, polling: Polling, flusher: Option<Flusher>) -> Result<(), Error> {
        emberfs_alloc::keep_freed_blocks();
        let mut poller = Poller::new(polling, flusher);
        let runtime_dir = self.common.runtime_dir.clone();
        let outcome = crate::watchdog::watched(&runtime_dir, || self.serve(&mut poller));
        if outcome.is_err() {
            // Dropping would wait for threads that may be stuck on the very disk that has failed.
            std::mem::forget((self, poller));
        }
        outcome
    }

    fn serve(&mut self, poller: &mut Poller) -> Result<(), Error> {
        if let Some(journal) = poller.journal() {
            self.set.add(journal.completion_fd(), token::JOURNAL)?;
        }
        let (mut ready, mut next_beat) = (Ready::default(), None);
        let mut worked = Instant::default();
        loop {
            for order in self.inbox.take() {
                match order {
                    Order::Adopt(resident) => {
                        if let Some(shard) = self.pool.lock(resident.id).as_mut() {
                            shard.move_to(&self.set)?;
                        }
                        self.shards.push(resident);
                    }
                    Order::Fail(error) => return Err(error),
                    Order::Stop => {
                        let shards = self.shards.iter().filter_map(|it| self.pool.remove(it.id));
                        let kept: Vec<_> = shards.map(|mut shard| shard.kept_sessions()).collect();
                        emberfs_spin::lock(&self.common.kept_sessions).extend(kept);
                        return Ok(());
                    }
                }
            }
            self.wait(&mut ready, next_beat, poller)?;
            let began = now();
            let (mut clock, mut was_busy) = (began, false);
            if let Some(dispatcher) =
                self.dispatcher.as_mut().filter(|_| ready.has(token::DISPATCHER))
            {
                dispatcher.dispatch()?;
                self.dispatching += lap(&mut clock);
                was_busy = true;
            }
            let is_awake = poller.is_polling() || next_beat.is_some();
            was_busy |= self.run_shards(&mut clock, &ready, is_awake, poller)?;
            worked = if was_busy { began } else { worked };
            let lasts = |&beat: &Duration| began - worked < EMPTY_BEATS * beat;
            next_beat = poller.beat().filter(lasts).map(|beat| began + beat);
            if !was_busy && poller.is_polling() {
                was_busy = self.cover(&mut clock, None, &mut ready, poller)?;
            } else if next_beat.is_some() {
                self.cover(&mut clock, next_beat, &mut ready, poller)?;
            }
            // The next batch starts only now, so that the answers for the last one have gone first.
            if let Some(journal) = poller.journal() {
                journal.start_flush();
            }
            if !was_busy {
                poller.yield_to_flusher();
                if !self.run_deferred(&mut clock, poller)? {
                    poller.idle(clock);
                }
            }
            if clock - self.period_began >= balance::PERIOD {
                self.end_period(clock, self.common.pace.get().polls());
            }
        }
    }

    /// Gives a turn to each of the thread's shards that wants one, and returns whether any did.
    fn run_shards(
        &mut self,
        clock: &mut Instant,
        ready: &Ready,
        is_awake: bool,
        poller: &mut Poller,
    ) -> Result<bool, Error> {
        // A thread that will sleep again leaves those asleep that nothing has woken. What the
        // dispatcher has just posted is not in `ready` yet.
        let wakes_all = is_awake || ready.has(token::DISPATCHER);
        let mut was_busy = false;
        for at in 0..self.shards.len() {
            let Resident { id, sleeps_until, .. } = self.shards[at];
            if wakes_all || sleeps_until <= Some(*clock) || ready.of(id).next().is_some() {
                self.shards[at].sleeps_until = None;
                was_busy |= self.give_turn(id, clock, |it, at| it.run(ready, at, poller))?;
            }
        }
        Ok(was_busy)
    }

    /// Begins the oldest deferred call of the thread's own shards, or else of those that it covers for.
    fn run_deferred(&self, clock: &mut Instant, poller: &mut Poller) -> Result<bool, Error> {
        let neglected = self.pool.neglected(self.balancer.thread(), *clock);
        let neglected = || self.pool.longest_deferred(neglected.filter(|_| poller.is_polling()));
        let Some(id) = self.own_deferred().or_else(neglected) else { return Ok(false) };
        self.give_turn(id, clock, |shard, _| shard.run_deferred(poller))
    }

    fn own_deferred(&self) -> Option<ShardId> {
        self.pool.longest_deferred(self.shards.iter().map(|it| it.id))
    }

    /// Lets `run` give a shard a turn, unless it is having one elsewhere. Returns whether it took one.
    fn give_turn(
        &self,
        id: ShardId,
        clock: &mut Instant,
        run: impl FnOnce(&mut Shard, Instant) -> Result<bool, Error>,
    ) -> Result<bool, Error> {
        let Some(mut slot) = self.pool.try_lock(id) else { return Ok(false) };
        let Some(shard) = slot.as_mut() else { return Ok(false) };
        // A shard that has failed gets no other turn, and is not dropped, as in `Self::run`.
        let has_run = run(shard, *clock).inspect_err(|_| std::mem::forget(slot.take()))?;
        slot.as_ref().inspect(|it| self.pool.set_deferred_until(id, it.deferred_until()));
        if has_run {
            self.pool.add_spent(id, lap(clock));
        }
        Ok(has_run)
    }

    /// Gives turns to the shards whose homes are held up, until the thread's `next_beat`. A thread that polls has
    /// none, and gives only one turn. Returns whether it should look at its own shards again at once.
    fn cover(
        &self,
        clock: &mut Instant,
        next_beat: Option<Instant>,
        ready: &mut Ready,
        poller: &mut Poller,
    ) -> Result<bool, Error> {
        let mut asked = None;
        let patience = BEATS_MISSED * poller.beat().unwrap_or_default();
        let since = Instant(clock.0.saturating_sub(patience.as_nanos() as u64));
        for id in self.pool.neglected(self.balancer.thread(), since) {
            if next_beat.is_some_and(|it| it <= *clock) {
                return Ok(true);
            }
            let run = |shard: &mut Shard, at| {
                let Some(home) = shard.coverable() else { return Ok(false) };
                if asked.as_ref() != Some(home) {
                    ready.wait(asked.insert(home.clone()), Duration::ZERO)?;
                }
                shard.run(ready, at, poller)
            };
            if self.give_turn(id, clock, run)? && next_beat.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Finds which descriptors are ready. Unless the thread polls, it first sleeps until its `beat`, or
    /// without one until there is work.
    fn wait(
        &mut self,
        ready: &mut Ready,
        beat: Option<Instant>,
        poller: &mut Poller,
    ) -> Result<(), Error> {
        if let Some(beat) = beat {
            std::thread::sleep(beat - now());
        }
        let now = now();
        let is_wanted = !self.shards.is_empty() || self.dispatcher.is_some();
        let may_sleep = !(is_wanted
            && poller.polls(now, self.common.pace.get(), self.balancer.is_busy()))
            && beat.is_none()
            && self.own_deferred().is_none()
            && self.inbox.may_sleep();
        // A thread other than the first must wake in time to give idle shards back.
        let is_borrowing = self.dispatcher.is_none() && is_wanted;
        let mut deadline = now + if is_borrowing { balance::PERIOD } else { SLEEP_MAX };
        let awake = self.shards.iter().map(|it| it.id).filter(|_| !may_sleep);
        self.pool.begin_pass(self.balancer.thread(), awake, now);
        for resident in self.shards.iter_mut().filter(|_| may_sleep) {
            let prepare = || self.pool.try_lock(resident.id)?.as_mut().map(Shard::prepare_to_sleep);
            resident.sleeps_until = resident.sleeps_until.or_else(prepare);
            deadline = deadline.min(resident.sleeps_until.unwrap_or(now));
        }
        ready.wait(&self.set, if may_sleep { deadline - now } else { Duration::ZERO })?;
        if may_sleep {
            self.inbox.woke();
        }
        if ready.has(token::ORDERS) {
            self.inbox.reset();
        }
        if let Some(journal) = poller.journal().filter(|_| ready.has(token::JOURNAL)) {
            journal.collect();
        }
        Ok(())
    }

    fn end_period(&mut self, now: Instant, polls: bool) {
        let period = now - std::mem::replace(&mut self.period_began, now);
        // Time in which the thread was preempted does not make a burst, which could take every core.
        let cpu_before = std::mem::replace(&mut self.cpu_time, thread_cpu_time());
        let spent: Vec<_> = self.shards.iter().map(|it| self.pool.take_spent(it.id)).collect();
        let dispatching = std::mem::take(&mut self.dispatching);
        let busy = (spent.iter().sum::<Duration>() + dispatching).min(period);
        let on_cpu = self.cpu_time.saturating_sub(cpu_before).div_duration_f64(busy).min(1.0);
        let percent = |spent: Duration| (spent.as_nanos() * 100).div_ceil(period.as_nanos()) as u32;
        let load = |spent: Duration| percent(spent.mul_f64(on_cpu));
        let (mut fixed, mut loads) = (load(dispatching), Vec::new());
        for (shard, mut spent) in self.shards.iter_mut().zip(spent) {
            // Every path through the mount starts in the first shard, so it stays with the dispatcher.
            if shard.id == ShardId::FIRST {
                fixed += load(std::mem::take(&mut spent));
            }
            shard.load.note(load(spent), percent(spent).min(100));
            loads.push(shard.load);
        }
        if let Some(Move { shard, to }) = self.balancer.decide(&loads, fixed, polls) {
            let shard = self.shards.remove(shard);
            tracing::debug!(shard = %shard.id, to, ?loads, "moving a shard to another thread");
            self.common.mailboxes.worker(to).post(Order::Adopt(shard));
        }
    }
}

/// Advances a clock to the present, and returns by how much.
fn lap(clock: &mut Instant) -> Duration {
    let before = std::mem::replace(clock, now());
    *clock - before
}
