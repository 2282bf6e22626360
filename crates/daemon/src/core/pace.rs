//! Decides how all of a node's threads and callers wait: the node's *pace* (`journal/pace.md`).
//!
//! Polling saves a wake-up of tens of microseconds, so it may use only processors that nobody else needs.
//! Beside a commit that takes milliseconds it saves nothing that anybody notices, and it is then better to be a
//! little late on purpose. So while many such commits are under way, the engine threads and the flusher work to a
//! *beat*. Nothing wakes them, and each pass, packet and flush carries all that has come since the last.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use emberfs_admin::Polling;
use emberfs_host::{BulkProcessors, IdleProcessors, Idleness};
use emberfs_types::Instant;

use super::{Common, polling};

/// With fewer processors than this, none can be spared.
pub const PROCESSORS_TO_POLL: usize = 6;
/// With this many idle, there is nothing to gain by not polling.
const AMPLE: f64 = 8.0;
/// Callers may yield as they poll, and so poll through a flush, while this share of the processors is idle.
const SPARE: f64 = 1.0 / 4.0;
/// None is idle below this share.
const SOME: f64 = 1.0 / 32.0;
/// This share, at a low priority, is more than the node's own background work. Polling may then take from it.
const BACKGROUND: f64 = 1.0 / 8.0;
/// Polling stops for this long once nothing is left at two readings in a row, since the idle time that follows may
/// be only what it has given up. Commits also count as far for this long.
const BACKOFF: Duration = Duration::from_secs(2);

/// Beside a commit that takes this long, a few wake-ups are not worth a processor.
const FAR: Duration = Duration::from_millis(2);

/// A commit waits for about three beats in all, at the engine threads and the flusher. So this adds a quarter to it.
const BEATS_PER_COMMIT: u32 = 12;
/// A beat also lasts at most this long for each commit that is under way. A few callers have little to share,
/// and each of their other calls would wait for it.
const BEAT_PER_COMMIT_UNDER_WAY: Duration = Duration::from_micros(40);
/// A shorter beat would gather no more than a wake-up does.
const BEAT_MIN: Duration = Duration::from_micros(150);
const BEAT_MAX: Duration = Duration::from_micros(500);
/// The most commits that one decision goes by.
const COMMITS_MAX: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// Everybody sleeps until woken.
    Sleep,
    /// An engine thread polls while it has traffic, and gives way to any other. Callers poll for their answers.
    Poll,
    /// The same, but on processors that have work of a low priority. Giving way to that would cost a time slice.
    PollFirmly,
    /// Callers sleep, and a busy engine thread begins a pass this often.
    Beat(Duration),
}

impl Pace {
    pub const fn polls(self) -> bool {
        matches!(self, Self::Poll | Self::PollFirmly)
    }

    pub const fn beat(self) -> Option<Duration> {
        if let Self::Beat(beat) = self { Some(beat) } else { None }
    }
}

/// The pace, and what the shards have noted for the next decision.
#[derive(Default)]
pub struct SharedPace {
    /// A beat's nanoseconds, or another pace's place among the variants.
    pace: AtomicU32,
    commits: Mutex<Vec<Duration>>,
    has_backlog: AtomicBool,
}

impl SharedPace {
    pub fn get(&self) -> Pace {
        match self.pace.load(Relaxed) {
            0 => Pace::Sleep,
            1 => Pace::Poll,
            2 => Pace::PollFirmly,
            nanos => Pace::Beat(Duration::from_nanos(nanos.into())),
        }
    }

    fn set(&self, pace: Pace) {
        let encoded = match pace {
            Pace::Sleep => 0,
            Pace::Poll => 1,
            Pace::PollFirmly => 2,
            Pace::Beat(beat) => beat.as_nanos() as u32,
        };
        self.pace.store(encoded, Relaxed);
    }

    /// Notes how long some fsyncs have taken. Processes report that, so a false time can cost a beat at most.
    pub fn note_commits(&self, times: &[Duration]) {
        let mut commits = emberfs_spin::lock(&self.commits);
        let room = COMMITS_MAX - commits.len();
        commits.extend(times.iter().take(room));
    }

    /// Notes that writers wait for digestion, which has a low priority.
    pub fn note_backlog(&self) {
        self.has_backlog.store(true, Relaxed);
    }
}

/// Sets the pace, several times a second.
pub struct Pacer {
    rule: Rule,
    ticked: Instant,
    processors: IdleProcessors,
    bulk_processors: BulkProcessors,
}

impl Pacer {
    pub fn new(polling: Polling) -> Self {
        let (ticked, processors, bulk_processors) = Default::default();
        Self { rule: Rule::new(polling, polling::cores()), ticked, processors, bulk_processors }
    }

    /// Decides by the time since the last call.
    pub(super) fn tick(&mut self, common: &Common, now: Instant) {
        let mut idle = self.processors.read();
        if common.pace.has_backlog.swap(false, Relaxed) {
            idle.background = 0.0;
        }
        let commits = std::mem::take(&mut *emberfs_spin::lock(&common.pace.commits));
        let commits = Commits::of(commits, now - std::mem::replace(&mut self.ticked, now));
        let pace = self.rule.decide(idle, commits, now);
        let are_spare = pace.polls() && idle.idle >= SPARE;
        common.pace.set(pace);
        common.library.set_polling(pace.polls());
        common.library.set_spare_processors(are_spare);
        emberfs_host::set_callers_yield(are_spare);
        common.library.set_bulk_processors(self.bulk_processors.first_to_avoid());
    }
}

/// The commits of a period.
#[derive(Clone, Copy, Default)]
struct Commits {
    /// How long the quicker ones took, which shows the distance to the replicas and the disk. The others also
    /// show the load, and the beat itself.
    quick: Duration,
    per_second: f64,
}

impl Commits {
    fn of(mut times: Vec<Duration>, period: Duration) -> Self {
        times.sort_unstable();
        let quick = times.get(times.len() / 4).copied().unwrap_or_default();
        Self { quick, per_second: times.len() as f64 / period.max(BEAT_MAX).as_secs_f64() }
    }

    fn beat(self) -> Option<Duration> {
        let quick = self.quick.min(BEAT_MAX * BEATS_PER_COMMIT);
        let for_load = BEAT_PER_COMMIT_UNDER_WAY.mul_f64(self.per_second * quick.as_secs_f64());
        Some(for_load.min(quick / BEATS_PER_COMMIT)).filter(|&it| it >= BEAT_MIN)
    }
}

struct Rule {
    polling: Polling,
    processors: usize,
    was_full: bool,
    full_until: Instant,
    far_until: Instant,
}

impl Rule {
    fn new(polling: Polling, processors: usize) -> Self {
        let is_cramped = polling == Polling::Auto && processors < PROCESSORS_TO_POLL;
        let polling = if is_cramped { Polling::Never } else { polling };
        let (was_full, full_until, far_until) = Default::default();
        Self { polling, processors, was_full, full_until, far_until }
    }

    fn decide(&mut self, left: Idleness, commits: Commits, now: Instant) -> Pace {
        let is_full = left.idle < SOME && left.background < BACKGROUND;
        if std::mem::replace(&mut self.was_full, is_full) && is_full {
            self.full_until = now + BACKOFF;
        }
        if commits.per_second > 0.0 {
            self.far_until = if commits.quick >= FAR { now + BACKOFF } else { now };
        }
        let polls = match self.polling {
            Polling::Always => true,
            Polling::Never => false,
            Polling::Auto => {
                let is_ample = left.idle * self.processors as f64 >= AMPLE;
                now >= self.full_until && (is_ample || now >= self.far_until)
            }
        };
        match commits.beat() {
            _ if polls && left.idle >= SOME => Pace::Poll,
            _ if polls => Pace::PollFirmly,
            Some(beat) => Pace::Beat(beat),
            None => Pace::Sleep,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(200);
    const BEAT: Pace = Pace::Beat(BEAT_MAX);
    const NEAR: Commits = Commits { quick: Duration::from_micros(500), per_second: 3100.0 };
    const DISTANT: Commits = Commits { quick: Duration::from_millis(7), ..NEAR };

    /// The paces in each tick, for these percentages of idle time and of work at a low priority.
    fn paces(mut rule: Rule, commits: Commits, ticks: &[(u8, u8)]) -> Vec<Pace> {
        let decide = |(&(idle, background), tick)| {
            let [idle, background] = [idle, background].map(|it| f64::from(it) / 100.0);
            rule.decide(Idleness { idle, background }, commits, Instant::default() + TICK * tick)
        };
        ticks.iter().zip(1..).map(decide).collect()
    }

    fn steady(polling: Polling, processors: usize, commits: Commits, left: (u8, u8)) -> Pace {
        paces(Rule::new(polling, processors), commits, &[left; 3])[2]
    }

    #[test]
    fn nobody_polls_on_processors_that_others_need() {
        let pace = |left| steady(Polling::Auto, 8, NEAR, left);
        assert_eq!([(0, 0), (1, 6)].map(pace), [Pace::Sleep; 2]);
        assert_eq!([(20, 0), (0, 50)].map(pace), [Pace::Poll, Pace::PollFirmly]);
        assert_eq!(steady(Polling::Auto, 4, NEAR, (90, 0)), Pace::Sleep);
    }

    #[test]
    fn one_full_tick_does_not_end_polling_and_the_idle_time_that_it_leaves_does_not_resume_it() {
        let mut ticks = [(20, 0); 14];
        (ticks[0], ticks[2], ticks[3]) = Default::default();
        let paces = paces(Rule::new(Polling::Auto, 8), NEAR, &ticks);
        let asleep = (0..ticks.len()).filter(|&at| !paces[at].polls());
        assert!(asleep.eq(3..13), "{paces:?}");
    }

    #[test]
    fn only_a_machine_with_ample_processors_polls_where_a_beat_would_do() {
        let pace = |(processors, idle)| steady(Polling::Auto, processors, DISTANT, (idle, 0));
        assert_eq!(
            [(2, 50), (8, 70), (32, 10), (32, 70)].map(pace),
            [BEAT, BEAT, BEAT, Pace::Poll]
        );
    }

    #[test]
    fn a_few_far_commits_are_not_polled_for_nor_are_the_gaps_between_them() {
        let (mut rule, left) =
            (Rule::new(Polling::Auto, 8), Idleness { idle: 0.9, background: 0.0 });
        let (few, none) = (Commits { per_second: 5.0, ..DISTANT }, Commits::default());
        let ticks = [(few, 1), (none, 2), (none, 11), (few, 12), (NEAR, 13)];
        let polls =
            ticks.map(|(it, tick)| rule.decide(left, it, Instant::default() + TICK * tick).polls());
        assert_eq!(polls, [false, false, true, false, true]);
    }

    #[test]
    fn the_setting_decides_on_polling_alone() {
        assert_eq!(steady(Polling::Always, 2, DISTANT, (0, 0)), Pace::PollFirmly);
        assert_eq!(steady(Polling::Never, 32, DISTANT, (90, 0)), BEAT);
        assert_eq!(steady(Polling::Never, 32, NEAR, (90, 0)), Pace::Sleep);
    }

    #[test]
    fn a_beat_needs_many_commits_that_are_nearly_all_slow() {
        let beat = |count, micros: &[u64]| {
            let commits = micros.iter().cycle().take(count).map(|&it| Duration::from_micros(it));
            Commits::of(commits.collect(), TICK).beat().map(|it| it.as_micros())
        };
        assert_eq!(beat(620, &[7_000, 9_000, 900_000]), Some(500));
        assert_eq!(beat(620, &[3_600]), Some(300));
        assert_eq!(beat(620, &[500, 9_000]), None, "the replicas are near");
        assert_eq!(beat(40, &[5_000]), None, "a lone caller");
        assert_eq!(beat(1, &[u64::MAX]), None, "a lone caller that has stalled");
        assert_eq!(beat(0, &[0]), None);
    }

    #[test]
    fn every_pace_is_shared_as_it_is() {
        let shared = SharedPace::default();
        for pace in [Pace::Poll, Pace::PollFirmly, Pace::Beat(BEAT_MIN), BEAT, Pace::Sleep] {
            shared.set(pace);
            assert_eq!(shared.get(), pace);
        }
    }
}
