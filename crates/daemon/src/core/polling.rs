//! Decides whether an idle engine thread polls or sleeps.
//!
//! Waking a sleeping thread costs more than the rest of a replicated fsync, so a busy node polls
//! through the gaps between calls. It sleeps when there is too little traffic to justify a core, or
//! when other threads leave it little of its core, since the mail processes then need it more. It also
//! sleeps while digestion is behind.
//!
//! Processes that take turns at a file, because of its lock or the kernel's inode lock, form a
//! *convoy*: all of them wait for the one that has just been woken. The scheduler often queues that
//! process behind the polling thread that woke it, for milliseconds. So during a convoy, the thread
//! yields whenever it is idle.
//!
//! The scheduler queues other callers there too, although processors are idle. Behind a thread that has a raised
//! priority and never sleeps, they wait for tens of milliseconds. So while some processors are idle, a polling thread
//! is *polite*: it has the normal priority, and yields whenever it is idle (`journal/polite-polling.md`).

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::{available_parallelism, yield_now};
use std::time::Duration;

use emberfs_admin::Polling;
use emberfs_host::BulkProcessors;
use emberfs_journal::FileJournal;
use emberfs_types::Instant;
use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::thread::gettid;

use super::completion;
use super::flusher::Flusher;

/// How long a thread keeps polling after its last traffic. At 1,667 calls a second the mean gap is
/// 0.6 ms, and about one gap in 600,000 is longer than this.
const WINDOW: Duration = Duration::from_millis(8);
/// The polling window during a convoy, in which a node may have to wait through many turns of other
/// nodes.
const CONVOY_WINDOW: Duration = Duration::from_millis(50);
/// Traffic and contention are judged over periods of this length.
const PERIOD: Duration = Duration::from_millis(100);
/// With fewer turns of traffic in a period, the node counts as idle.
const DENSE: u32 = 12;
/// No core is spare once a thread has run for less than `1 / STARVED` of two periods in a row. Until then
/// it polls, since on a busy machine each sleep can cost a time slice (`journal/polling-when-busy.md`).
const STARVED: u32 = 4;
/// How long a thread stops polling once no core is spare.
const BACKOFF: Duration = Duration::from_secs(2);
/// With fewer cores than this, one cannot be spared.
const CORES_FOR_CORE: usize = 6;
/// Longer than nearly every turn.
const TIME_SLICE: Duration = Duration::from_micros(300);
const NICE: i32 = -10;
const CORES_FOR_HELPERS: usize = 16;

/// Gives a thread that commits wait for a raised priority and a short time slice.
///
/// At the normal priority, even a loop at nice 19 takes 1.4% of its processor, in whole ticks, and so
/// decides the p99. With the normal slice, the thread waits up to 3 ms when it wakes on a busy processor
/// (`journal/spreading-early.md`).
pub fn prioritize(thread: Pid) {
    let raised = getpriority_process(Some(thread))
        .and_then(|nice| setpriority_process(Some(thread), nice + NICE));
    if let Err(error) = raised {
        tracing::debug!(%error, "cannot raise a thread's priority");
    }
    if let Err(error) = emberfs_host::set_time_slice(thread.as_raw_nonzero().get(), TIME_SLICE) {
        tracing::debug!(%error, "cannot shorten a thread's time slice");
    }
}

/// Whether the threads that help the engine threads may poll as well.
pub fn helpers_may_poll(polling: Polling) -> bool {
    polling == Polling::Always || (polling == Polling::Auto && cores() >= CORES_FOR_HELPERS)
}

/// How long a process polls for its answer before it sleeps, when many are waiting.
pub fn waiters_poll_for(polling: Polling) -> Duration {
    let may = polling == Polling::Always || (polling == Polling::Auto && cores() >= CORES_FOR_CORE);
    if may { Duration::from_micros(300) } else { Duration::ZERO }
}

/// How long a process that seldom polls may do so. Other threads that wake on its processor must
/// wait that long, so the limit covers a whole commit only if the journal is in memory.
pub const fn busy_poll_limit(is_volatile: bool) -> Duration {
    Duration::from_micros(if is_volatile { 1000 } else { 100 })
}

/// Which threads wake callers for the engine threads.
pub fn completion_threads(polling: Polling) -> completion::Kind {
    if helpers_may_poll(polling) {
        completion::Kind::Polling
    } else if cores() >= CORES_FOR_CORE {
        completion::Kind::Sleeping
    } else {
        completion::Kind::None
    }
}

fn cores() -> usize {
    available_parallelism().map_or(1, usize::from)
}

pub struct Poller {
    mode: Polling,
    is_polling: bool,
    is_polite: bool,
    /// The thread's nice value with and without its raised priority.
    nice: [i32; 2],
    policy: Policy,
    schedstat: SchedStat,
    /// The flusher, if this thread shares its processor with it while polling.
    flusher: Option<Flusher>,
    bulk_processors: BulkProcessors,
    bulk_checked: Instant,
}

impl Poller {
    /// Must be called on the engine thread, whose priority it raises.
    pub fn new(mode: Polling, flusher: Option<Flusher>) -> Self {
        let nice = || getpriority_process(Some(gettid())).unwrap_or_default();
        let normal = nice();
        prioritize(gettid());
        let is_cramped = mode == Polling::Auto && cores() < CORES_FOR_CORE;
        Self {
            mode: if is_cramped { Polling::Never } else { mode },
            is_polling: false,
            is_polite: false,
            nice: [nice(), normal],
            policy: Policy::default(),
            schedstat: SchedStat::open("thread-self"),
            flusher,
            bulk_processors: BulkProcessors::default(),
            bulk_checked: Instant::default(),
        }
    }

    /// Notes a turn that had a call or a message other than a heartbeat or a session's renewal.
    pub fn note_traffic(&mut self, now: Instant) {
        self.policy.note_traffic(now);
    }

    /// Notes that writers wait for digestion. Polling would keep the processors from that, as it has a
    /// far lower priority.
    pub fn note_backlog(&mut self, now: Instant) {
        self.policy.backoff_ends = now + BACKOFF;
    }

    /// Notes that a file has passed from one process to the next, and that more wait their turn.
    pub fn note_handoff(&mut self, now: Instant) {
        self.policy.convoy_ends = now + CONVOY_WINDOW;
    }

    /// Ends a pass of the loop that found nothing to do.
    pub fn idle(&self, now: Instant) {
        if self.is_polite || now < self.policy.convoy_ends {
            yield_now();
        }
    }

    /// Lets the flusher run, if it may be waiting for this thread's processor.
    pub fn yield_to_flusher(&self) {
        if self.flusher.as_ref().is_some_and(Flusher::needs_processor) {
            yield_now();
        }
    }

    /// The journal, if this thread collects the results of its writes.
    pub fn journal(&mut self) -> Option<&mut FileJournal> {
        self.flusher.as_mut().map(Flusher::journal)
    }

    /// Whether the thread may poll, as far as other threads' need for its core goes.
    pub fn has_spare_core(&self, now: Instant) -> bool {
        self.mode != Polling::Never && now >= self.policy.backoff_ends
    }

    /// A thread that has raised its priority once may do so again. A failure affects only speed.
    fn set_polite(&mut self, is_polite: bool) {
        if std::mem::replace(&mut self.is_polite, is_polite) != is_polite {
            _ = setpriority_process(Some(gettid()), self.nice[usize::from(is_polite)]);
        }
    }

    /// What [`Self::polls`] last said.
    pub const fn is_polling(&self) -> bool {
        self.is_polling
    }

    /// Decides whether to poll. Unless the thread `is_busy`, the flusher then shares its processor.
    pub fn polls(&mut self, now: Instant, is_busy: bool) -> bool {
        // Waiting for the flusher is no sign that others want the processor.
        let lent = || self.flusher.as_ref().map_or(Duration::ZERO, Flusher::time_running);
        self.is_polling = match self.mode {
            Polling::Always => true,
            Polling::Never => false,
            Polling::Auto => self.policy.polls(now, || (self.schedstat.time_queued(), lent())),
        };
        self.set_polite(self.is_polling && emberfs_host::are_some_processors_idle());
        if self.is_polling && !is_busy && now - self.bulk_checked >= PERIOD {
            self.bulk_checked = now;
            self.bulk_processors.leave_if_in_use();
        }
        if let Some(flusher) = &mut self.flusher {
            flusher.share_processor(self.is_polling && !is_busy);
        }
        self.is_polling
    }
}

/// The scheduler's statistics for a thread. They are zero if the kernel keeps none.
pub struct SchedStat(Option<File>);

impl SchedStat {
    /// `thread` is the thread's directory, within `/proc`.
    pub fn open(thread: &str) -> Self {
        Self(File::open(format!("/proc/{thread}/schedstat")).ok())
    }

    /// How long the thread has run, in all.
    pub fn time_running(&self) -> Duration {
        self.field(0).unwrap_or_default()
    }

    /// How long the thread has been ready to run without a core, in all.
    fn time_queued(&self) -> Duration {
        self.field(1).unwrap_or_default()
    }

    fn field(&self, number: usize) -> Option<Duration> {
        let mut line = [0; 64];
        let length = self.0.as_ref()?.read_at(&mut line, 0).ok()?;
        let nanos = str::from_utf8(&line[..length]).ok()?.split(' ').nth(number)?.parse().ok()?;
        Some(Duration::from_nanos(nanos))
    }
}

#[derive(Default)]
struct Policy {
    last_traffic: Instant,
    period_began: Instant,
    turns: u32,
    was_dense: bool,
    was_contended: bool,
    queued: Duration,
    lent: Duration,
    backoff_ends: Instant,
    convoy_ends: Instant,
}

impl Policy {
    const fn note_traffic(&mut self, now: Instant) {
        self.last_traffic = now;
        self.turns = self.turns.saturating_add(1);
    }

    /// `totals` gives how long the thread has waited to run, and how long the flusher has run.
    fn polls(&mut self, now: Instant, totals: impl FnOnce() -> (Duration, Duration)) -> bool {
        let period = now - self.period_began;
        if period >= PERIOD {
            self.was_dense = self.turns >= DENSE && period < 2 * PERIOD;
            (self.period_began, self.turns) = (now, 0);
            let (queued, lent) = totals();
            let waited = (queued + self.lent).saturating_sub(self.queued + lent);
            let is_contended = waited > period.saturating_sub(period / STARVED);
            if std::mem::replace(&mut self.was_contended, is_contended) && is_contended {
                self.backoff_ends = now + BACKOFF;
            }
            (self.queued, self.lent) = (queued, lent);
        }
        (self.was_dense || self.turns >= DENSE)
            && (now - self.last_traffic < WINDOW || now < self.convoy_ends)
            && now >= self.backoff_ends
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of ten seconds spent polling, with a call every `gap` ms.
    fn share_polling(gap: u64, percent_queued: u32, percent_lent: u32) -> usize {
        share_polling_after(percent_queued, percent_lent, |policy, ms, now| {
            if ms % gap == 0 {
                policy.note_traffic(now);
            }
        })
    }

    #[test]
    fn a_thread_leaves_its_core_to_digestion_while_that_is_behind() {
        let mut poller = Poller::new(Polling::Always, None);
        poller.mode = Polling::Auto;
        let mut polls = |ms, is_behind| {
            let now = Instant::default() + Duration::from_millis(ms);
            (0..DENSE).for_each(|_| poller.note_traffic(now));
            if is_behind {
                poller.note_backlog(now);
            }
            poller.policy.polls(now, Default::default)
        };
        let steps = [(1, false), (2, true), (90, false), (2990, false), (3000, false)];
        let found = steps.map(|(ms, is_behind)| polls(ms, is_behind));
        assert_eq!([found[0], found[1], found[2], found[4]], [true, false, false, true]);
    }

    #[test]
    fn a_polite_thread_has_its_first_priority_and_then_gets_the_raised_one_back() {
        let nice = || getpriority_process(Some(gettid())).unwrap();
        let (normal, mut poller, raised) = (nice(), Poller::new(Polling::Always, None), nice());
        for (is_polite, expected) in [(true, normal), (true, normal), (false, raised)] {
            poller.set_polite(is_polite);
            assert_eq!(nice(), expected);
        }
    }

    /// The same in a convoy that comes by every 20 ms, for a few calls.
    fn share_polling_in_convoy(percent_queued: u32) -> usize {
        share_polling_after(percent_queued, 0, |policy, ms, now| {
            if ms % 20 < 4 {
                policy.note_traffic(now);
                policy.convoy_ends = now + CONVOY_WINDOW;
            }
        })
    }

    fn share_polling_after(
        percent_queued: u32,
        percent_lent: u32,
        step: impl Fn(&mut Policy, u64, Instant),
    ) -> usize {
        let mut policy = Policy::default();
        let polls = |&ms: &u64| {
            let elapsed = Duration::from_millis(ms);
            let now = Instant::default() + elapsed;
            step(&mut policy, ms, now);
            policy.polls(now, || (elapsed * percent_queued / 100, elapsed * percent_lent / 100))
        };
        (0..10_000).filter(polls).count() / 100
    }

    #[test]
    fn steady_mail_is_polled_for_without_a_break() {
        assert_eq!(share_polling(3, 1, 0), 99);
    }

    #[test]
    fn a_trickle_of_calls_is_not_polled_for() {
        assert_eq!(share_polling(20, 0, 0), 0);
    }

    #[test]
    fn polling_is_given_up_only_if_the_thread_is_starved() {
        assert_eq!(share_polling(1, 50, 0), 99);
        assert_eq!(share_polling(1, 80, 0), 1);
    }

    #[test]
    fn only_waits_for_threads_other_than_the_flusher_end_polling() {
        assert_eq!(share_polling(1, 80, 25), 99);
        assert_eq!(share_polling(1, 90, 10), 1);
    }

    #[test]
    fn a_convoy_is_polled_for_between_turns_unless_the_core_is_starved() {
        assert_eq!(share_polling_in_convoy(50), 99);
        assert_eq!(share_polling_in_convoy(90), 1);
    }
}
