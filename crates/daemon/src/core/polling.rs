//! Decides whether an idle engine thread polls or sleeps, within the node's [pace](super::pace).
//!
//! Waking a sleeping thread costs more than the rest of a replicated fsync, so a thread polls through the gaps
//! between calls, unless there is too little traffic to justify a core.
//!
//! The scheduler often queues a caller behind the thread that woke it, although processors are idle. Behind one that
//! has a raised priority and never sleeps, it waits for tens of milliseconds. So while some processors are idle, a polling
//! thread is *polite*: it has the normal priority, and yields whenever it is idle (`journal/polite-polling.md`).
//! It always yields in a *convoy*, when processes take turns at a file and all wait for the one that it has woken.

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
use super::pace::{PROCESSORS_TO_POLL, Pace};

/// How long a thread keeps polling after its last traffic. At 1,667 calls a second the mean gap is
/// 0.6 ms, and about one gap in 600,000 is longer than this.
const WINDOW: Duration = Duration::from_millis(8);
/// The window during a convoy, in which a node may have to wait through many turns of other nodes.
const CONVOY_WINDOW: Duration = Duration::from_millis(50);
/// Traffic is judged over periods of this length.
const PERIOD: Duration = Duration::from_millis(100);
/// With fewer turns of traffic in a period, the node counts as idle.
const DENSE: u32 = 12;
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

/// How long a process polls for its answer before it sleeps, when many are waiting and the pace allows it.
pub const WAITERS_POLL_FOR: Duration = Duration::from_micros(300);

/// How long a process that seldom polls may do so. Other threads that wake on its processor must
/// wait that long, so the limit covers a whole commit only if the journal is in memory.
pub const fn busy_poll_limit(is_volatile: bool) -> Duration {
    Duration::from_micros(if is_volatile { 1000 } else { 100 })
}

/// Which threads wake callers for the engine threads.
pub fn completion_threads(polling: Polling) -> completion::Kind {
    if helpers_may_poll(polling) {
        completion::Kind::Polling
    } else if cores() >= PROCESSORS_TO_POLL {
        completion::Kind::Sleeping
    } else {
        completion::Kind::None
    }
}

pub fn cores() -> usize {
    available_parallelism().map_or(1, usize::from)
}

pub struct Poller {
    mode: Polling,
    pace: Pace,
    is_polling: bool,
    is_polite: bool,
    /// The thread's nice value with and without its raised priority.
    nice: [i32; 2],
    policy: Policy,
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
        Self {
            mode,
            pace: Pace::Sleep,
            is_polling: false,
            is_polite: false,
            nice: [nice(), normal],
            policy: Policy::default(),
            flusher,
            bulk_processors: BulkProcessors::default(),
            bulk_checked: Instant::default(),
        }
    }

    /// Notes a turn that had a call, or a part of another node's.
    pub fn note_traffic(&mut self, now: Instant) {
        self.policy.note_traffic(now);
    }

    /// Notes that a file has passed from one process to the next, and that more wait their turn.
    pub fn note_handoff(&mut self, now: Instant) {
        self.policy.convoy_ends = now + CONVOY_WINDOW;
    }

    /// Ends a pass of the loop that found nothing to do.
    pub fn idle(&self, now: Instant) {
        if self.is_polite || (self.is_polling && now < self.policy.convoy_ends) {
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

    /// The node's beat, if it had one when this pass began.
    pub const fn beat(&self) -> Option<Duration> {
        self.pace.beat()
    }

    /// What [`Self::polls`] last said.
    pub const fn is_polling(&self) -> bool {
        self.is_polling
    }

    /// Decides whether to poll. Unless the thread `is_busy`, the flusher then shares its processor.
    pub fn polls(&mut self, now: Instant, pace: Pace, is_busy: bool) -> bool {
        self.pace = pace;
        self.is_polling = self.mode == Polling::Always || (self.policy.polls(now) && pace.polls());
        let is_polite = self.is_polling && pace == Pace::Poll;
        if std::mem::replace(&mut self.is_polite, is_polite) != is_polite {
            // A thread that has raised its priority once may do so again. A failure affects only speed.
            _ = setpriority_process(Some(gettid()), self.nice[usize::from(is_polite)]);
        }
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

#[derive(Default)]
struct Policy {
    last_traffic: Instant,
    period_began: Instant,
    turns: u32,
    was_dense: bool,
    convoy_ends: Instant,
}

impl Policy {
    const fn note_traffic(&mut self, now: Instant) {
        self.last_traffic = now;
        self.turns = self.turns.saturating_add(1);
    }

    fn polls(&mut self, now: Instant) -> bool {
        let period = now - self.period_began;
        if period >= PERIOD {
            self.was_dense = self.turns >= DENSE && period < 2 * PERIOD;
            (self.period_began, self.turns) = (now, 0);
        }
        (self.was_dense || self.turns >= DENSE)
            && (now - self.last_traffic < WINDOW || now < self.convoy_ends)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of ten seconds spent polling, if `step` is called in each millisecond.
    fn share_polling(pace: Pace, step: impl Fn(&mut Poller, u64, Instant)) -> usize {
        let mut poller = Poller::new(Polling::Auto, None);
        let polls = |&ms: &u64| {
            let now = Instant::default() + Duration::from_millis(ms);
            step(&mut poller, ms, now);
            poller.polls(now, pace, false)
        };
        (0..10_000).filter(polls).count() / 100
    }

    fn call_every(gap: u64) -> impl Fn(&mut Poller, u64, Instant) {
        move |poller, ms, now| {
            if ms % gap == 0 {
                poller.note_traffic(now);
            }
        }
    }

    #[test]
    fn steady_mail_is_polled_for_without_a_break_if_the_pace_allows_it() {
        let paces = [Pace::Poll, Pace::Sleep, Pace::Beat(TIME_SLICE)];
        assert_eq!(paces.map(|it| share_polling(it, call_every(3))), [99, 0, 0]);
    }

    #[test]
    fn a_trickle_of_calls_is_not_polled_for() {
        assert_eq!(share_polling(Pace::Poll, call_every(20)), 0);
    }

    #[test]
    fn a_convoy_is_polled_for_between_its_turns() {
        let convoy = |poller: &mut Poller, ms, now| {
            if ms % 20 < 4 {
                poller.note_traffic(now);
                poller.note_handoff(now);
            }
        };
        assert_eq!(share_polling(Pace::Poll, convoy), 99);
    }

    #[test]
    fn a_thread_has_its_raised_priority_unless_it_polls_politely() {
        let nice = || getpriority_process(Some(gettid())).unwrap();
        let (normal, mut poller, raised) = (nice(), Poller::new(Polling::Auto, None), nice());
        (0..DENSE).for_each(|_| poller.note_traffic(Instant(1)));
        for (pace, expected) in [
            (Pace::Poll, normal),
            (Pace::PollFirmly, raised),
            (Pace::Poll, normal),
            (Pace::Sleep, raised),
        ] {
            poller.polls(Instant(2), pace, false);
            assert_eq!(nice(), expected);
        }
    }
}
