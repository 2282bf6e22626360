//! Sets the rate at which a node sends and receives new copies, and writes packs to its slow disks.
//!
//! A rebuild shares threads, disks and links with mail. So each node measures how long its commits and
//! flushes take, with and without a transfer. Once a second it halves the rate if their p99 has risen
//! too far, and otherwise raises it. A node without mail sets no limit that matters.
//!
//! A transfer also keeps mail's processes waiting for a processor, which no commit shows. So the library's
//! own times for its fsyncs are judged too, and the worse verdict counts. False times cannot hide slow commits.
//!
//! Noise makes many seconds look bad, so by that rule the rate stays near its floor. That is enough for ageing.
//! But a slow rebuild puts data at risk, so up to [`REBUILD_RATE`] a rebuild may add [`REBUILD_DELAY_MAX`] to
//! the p99. It also begins with a slow start, as TCP does (`journal/rebuilds.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{Index, Instant, Wanted};

/// The range of the rate, in bytes a second, unless a setting gives another floor. Even a busy node must
/// finish its rebuilds.
const RATE_MIN: f64 = 32e6;
const RATE_MAX: f64 = 4e9;

/// How far the p99 may exceed its value without a transfer.
const SLOWDOWN_MAX: f64 = 1.2;

/// The rate for which a rebuild may delay mail further. Four nodes then take in 100 TB in 12 hours.
const REBUILD_RATE: f64 = 600e6;
const REBUILD_DELAY_MAX: Duration = Duration::from_micros(500);

/// The factor by which the rate grows in each interval, and that of a slow start.
const GROWTH: f64 = 1.25;
const SLOW_START_GROWTH: f64 = 2.0;

const INTERVAL: Duration = Duration::from_secs(1);

/// In a slow start, an interval ends once it has this length and so many commits and flushes.
const SLOW_START_INTERVAL: Duration = Duration::from_millis(250);
const SLOW_START_SAMPLES: usize = 400;

/// A node with fewer commits and flushes in an interval has no mail. A new copy causes a few by itself.
const SAMPLES_MIN: usize = 8;

/// The most latencies that are kept of one interval.
pub(crate) const SAMPLES_MAX: usize = 1 << 14;

/// Mail changes during a rebuild of hours. So after this many intervals with both, transfers rest for one.
const INTERVALS_BETWEEN_RESTS: u32 = 30;

/// A transfer that was late may make up for this much time.
const BURST: Duration = Duration::from_millis(4);

/// Only a new copy's first round is paced. Later rounds chase the writers, and would never end if they
/// were slower than those.
pub(crate) fn is_paced(wanted: Wanted) -> bool {
    wanted.is_gentle && wanted.since == Index(0)
}

/// Each direction has the whole rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Direction {
    Sent,
    Received,
    /// Into the packs of the slow disk with this number.
    Packed(usize),
}

/// When a direction's bytes so far will have been paid for, and how many of them belong to this interval.
#[derive(Debug, Default)]
struct Account {
    paid_at: Instant,
    bytes: usize,
}

/// How far mail was slowed in an interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Slowdown {
    /// The p99 was within [`SLOWDOWN_MAX`].
    Slight,
    /// It was within [`REBUILD_DELAY_MAX`].
    Tolerable,
    /// It was beyond both, but one stall may have caused that, since the p98 was not.
    Doubtful,
    Severe,
}

/// One measure of mail's latency.
#[derive(Debug, Default)]
struct Latencies {
    of_interval: Vec<Duration>,
    /// The p99 without a transfer.
    usual: Option<Duration>,
}

impl Latencies {
    fn extend(&mut self, latencies: &[Duration]) {
        self.of_interval.extend(latencies.iter().take(SAMPLES_MAX - self.of_interval.len()));
    }

    fn percentile(&mut self, percent: usize) -> Option<Duration> {
        let count = self.of_interval.len();
        (count >= SAMPLES_MIN)
            .then(|| *self.of_interval.select_nth_unstable(count * percent / 100).1)
    }

    fn note_rest(&mut self) {
        if let Some(p99) = self.percentile(99) {
            self.usual = Some(self.usual.map_or(p99, |usual| (usual + p99) / 2));
        }
    }

    /// `None` unless both this interval's p99 and the usual one are known.
    fn slowdown(&mut self) -> Option<Slowdown> {
        let slight = self.usual?.mul_f64(SLOWDOWN_MAX);
        let tolerable = slight.max(self.usual? + REBUILD_DELAY_MAX);
        Some(match self.percentile(99)? {
            p99 if p99 <= slight => Slowdown::Slight,
            p99 if p99 <= tolerable => Slowdown::Tolerable,
            _ if self.percentile(98)? <= tolerable => Slowdown::Doubtful,
            _ => Slowdown::Severe,
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct RebuildPacer {
    rate: f64,
    floor: Option<f64>,
    accounts: BTreeMap<Direction, Account>,
    /// The bytes that have ever been booked as sent.
    sent: u64,
    interval_began: Instant,
    /// Commits and flushes, as the node has timed them.
    commits: Latencies,
    fsyncs: Latencies,
    intervals_since_rest: u32,
    is_past_slow_start: bool,
}

impl RebuildPacer {
    pub fn set_floor(&mut self, bytes_per_second: f64) {
        self.floor = Some(bytes_per_second);
    }

    fn floor(&self) -> f64 {
        self.floor.unwrap_or(RATE_MIN)
    }

    /// Transfers that are slower than this count as none.
    fn resting_rate(&self) -> f64 {
        self.floor().min(RATE_MIN) / 4.0
    }

    pub fn note_fsyncs(&mut self, latencies: &[Duration]) {
        self.fsyncs.extend(latencies);
    }

    /// Takes in the latencies that a shard has measured, and sets the rate if an interval has ended.
    pub fn observe(&mut self, now: Instant, latencies: &[Duration]) {
        self.commits.extend(latencies);
        let span = now - self.interval_began;
        if span < SLOW_START_INTERVAL {
            return;
        }
        let rate_of = |account: &Account| account.bytes as f64 / span.as_secs_f64();
        let mut copies = self.accounts.range(..Direction::Packed(0));
        let is_rebuilding = copies.any(|(_, it)| rate_of(it) >= self.resting_rate());
        let ends_early = is_rebuilding
            && !self.is_past_slow_start
            && self.commits.of_interval.len() >= SLOW_START_SAMPLES;
        if span >= INTERVAL || ends_early {
            let most = self.accounts.values_mut().map(|it| std::mem::take(&mut it.bytes)).max();
            let reached = most.unwrap_or(0) as f64 / span.as_secs_f64();
            self.rate = self.next_rate(now, reached, is_rebuilding);
            self.commits.of_interval.clear();
            self.fsyncs.of_interval.clear();
            self.interval_began = now;
        }
    }

    /// Books the transfer of so many bytes, and returns when the next may follow.
    pub fn book(&mut self, now: Instant, direction: Direction, bytes: usize) -> Instant {
        let cost =
            Duration::from_secs_f64(bytes as f64 / self.rate.min(RATE_MAX).max(self.floor()));
        let earliest = Instant(now.0.saturating_sub(BURST.as_nanos() as u64));
        if direction == Direction::Sent {
            self.sent += bytes as u64;
        }
        let account = self.accounts.entry(direction).or_default();
        account.bytes += bytes;
        account.paid_at = earliest.max(account.paid_at) + cost;
        account.paid_at
    }

    /// The rate after an interval in which transfers have `reached` that many bytes a second.
    fn next_rate(&mut self, now: Instant, reached: f64, is_rebuilding: bool) -> f64 {
        if self.commits.of_interval.len() < SAMPLES_MIN {
            return RATE_MAX;
        }
        if reached < self.resting_rate() {
            self.commits.note_rest();
            self.fsyncs.note_rest();
            let has_rested = std::mem::take(&mut self.intervals_since_rest) > 0;
            self.is_past_slow_start &= has_rested;
            return if has_rested { self.rate } else { self.floor() };
        }
        self.intervals_since_rest += 1;
        if self.intervals_since_rest.is_multiple_of(INTERVALS_BETWEEN_RESTS) {
            for account in self.accounts.values_mut() {
                account.paid_at = account.paid_at.max(now + INTERVAL);
            }
        }
        let slowdown = self.commits.slowdown().unwrap_or(Slowdown::Severe);
        match slowdown.max(self.fsyncs.slowdown().unwrap_or(Slowdown::Slight)) {
            // Mail has just begun.
            worst if worst > Slowdown::Slight && self.rate >= RATE_MAX => self.floor(),
            worst if is_rebuilding => self.next_rebuild_rate(reached, worst),
            Slowdown::Slight => reached * GROWTH,
            _ => reached / 2.0,
        }
    }

    fn next_rebuild_rate(&mut self, reached: f64, slowdown: Slowdown) -> f64 {
        self.is_past_slow_start |= slowdown == Slowdown::Severe || self.rate >= REBUILD_RATE;
        let growth = if self.is_past_slow_start { GROWTH } else { SLOW_START_GROWTH };
        // A rebuild also stops for its disks, so it may reach only a part of its rate.
        let rate = self.rate.max(self.floor()).min(2.0 * reached);
        match slowdown {
            Slowdown::Slight if self.is_past_slow_start => rate * growth,
            Slowdown::Slight | Slowdown::Tolerable => (rate * growth).min(REBUILD_RATE),
            Slowdown::Doubtful => rate / GROWTH,
            Slowdown::Severe => reached / 2.0,
        }
    }
}

/// Sizes the chunks for a new copy. Mail can wait behind a chunk on the wire, but each chunk wakes several
/// threads. So one carries a few milliseconds' worth at the rate that the transfer reaches.
/// That rate reflects the pacers of both nodes.
///
/// Only a few chunks are in flight, so on a busy or distant node that rule alone would shrink the chunks and the
/// rate without end. They therefore grow while the node sends less than its floor, unless the link is what limits it.
pub(crate) struct ChunkSize {
    bytes: usize,
    since: Instant,
    sent: usize,
    /// What all the node's transfers had sent by then.
    node_sent: u64,
}

impl ChunkSize {
    /// The seconds' worth that a chunk carries: as a rule, and at most. An importer asks again after 0.1 s.
    const USUAL: f64 = 0.008;
    const LONGEST: f64 = 0.08;
    /// A node that its pacer holds at the floor exceeds this share of it, so its chunks shrink again.
    const AIM: f64 = 0.9;
    const MIN: usize = 32 << 10;
    const INTERVAL: Duration = Duration::from_millis(100);

    pub const fn new(now: Instant, pacer: &RebuildPacer) -> Self {
        Self { bytes: Self::MIN, since: now, sent: 0, node_sent: pacer.sent }
    }

    pub const fn bytes(&self) -> usize {
        self.bytes
    }

    /// Notes a chunk, after the pacer has booked it if the transfer is paced.
    pub fn note_chunk(&mut self, now: Instant, bytes: usize, pacer: &RebuildPacer) {
        self.sent += bytes;
        let span = now - self.since;
        if span >= Self::INTERVAL {
            let rate = self.sent as f64 / span.as_secs_f64();
            let node_rate = rate.max((pacer.sent - self.node_sent) as f64 / span.as_secs_f64());
            let needed = self.bytes as f64 * Self::AIM * pacer.floor() / node_rate.max(1.0);
            #[expect(clippy::cast_sign_loss, reason = "no rate is negative")]
            let bytes = needed.clamp(rate * Self::USUAL, rate * Self::LONGEST) as usize;
            *self = Self { bytes: bytes.max(Self::MIN), ..Self::new(now, pacer) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node whose mail has a latency that depends on the rate of the transfer.
    #[derive(Default)]
    struct Node {
        pacer: RebuildPacer,
        now: Instant,
        next_chunk: Instant,
        is_ageing: bool,
    }

    impl Node {
        /// Transfers at up to `limit` MB/s for so many seconds, and returns the mean rate in MB/s.
        /// `latency` gives the microseconds that a commit takes at a rate, if there is mail.
        fn run(&mut self, seconds: u64, limit: u64, latency: fn(u64) -> Option<u64>) -> u64 {
            let direction = if self.is_ageing { Direction::Packed(0) } else { Direction::Sent };
            let mut total = 0;
            for _ in 0..seconds * 1000 {
                let mut chunks = 0;
                while chunks < limit / 10 && self.next_chunk <= self.now {
                    self.next_chunk = self.pacer.book(self.now, direction, 10_000);
                    chunks += 1;
                }
                let latency = latency(chunks * 10).map(Duration::from_micros);
                self.pacer.observe(self.now, latency.as_slice());
                (self.now, total) = (self.now + Duration::from_millis(1), total + chunks);
            }
            total / 100 / seconds
        }
    }

    fn rate_beside(is_ageing: bool, latency: fn(u64) -> Option<u64>) -> u64 {
        let mut node = Node { is_ageing, ..Node::default() };
        node.run(5, 0, latency);
        node.run(100, 1000, latency)
    }

    #[test]
    fn the_rate_follows_what_ageing_does_to_mail() {
        assert_eq!(rate_beside(true, |_| None), 1000);
        assert!(rate_beside(true, |_| Some(500)) > 800);
        assert!((200..400).contains(&rate_beside(true, |rate| Some(500 + rate / 4))));
        assert!((30..34).contains(&rate_beside(true, |rate| Some(500 + rate * 10))));
    }

    #[test]
    fn a_rebuild_may_delay_mail_by_half_a_millisecond_but_only_up_to_its_rate() {
        assert_eq!(rate_beside(false, |_| None), 1000);
        assert!(rate_beside(false, |_| Some(500)) > 800);
        assert!((550..=600).contains(&rate_beside(false, |rate| Some(500 + rate / 4))));
        assert!((150..250).contains(&rate_beside(false, |rate| Some(500 + rate * 2))));
        assert!((30..34).contains(&rate_beside(false, |rate| Some(500 + rate * 20))));
        assert!((30..34).contains(&rate_beside(false, |rate| Some(5000 + rate * 50))));
    }

    /// W28. Mail takes 1.2 times its usual time at 400 MB/s.
    #[test]
    #[should_panic(expected = "the rebuild is too fast for mail")]
    fn known_bug_a_rebuild_slows_mail_by_over_a_fifth() {
        let rate = rate_beside(false, |rate| Some(500 + rate / 4));
        assert!(rate >= 200);
        assert!(rate < 400, "the rebuild is too fast for mail");
    }

    #[test]
    fn each_rebuild_is_up_to_speed_within_two_seconds() {
        let (mut node, latency) = (Node::default(), |rate| Some(500 + rate / 4));
        for _ in 0..2 {
            node.run(5, 0, latency);
            node.run(2, 1000, latency);
            assert!(node.run(1, 1000, latency) > 550);
        }
    }

    #[test]
    fn a_short_stall_in_every_third_second_does_not_hold_a_rebuild_back() {
        let (mut node, mut rate) = (Node::default(), 0);
        node.run(5, 0, |_| Some(500));
        for _ in 0..6 {
            node.run(2, 1000, |_| Some(500));
            rate = node.run(1, 1000, |_| Some(500));
            node.pacer.observe(node.now, &[Duration::from_millis(10); 15]);
        }
        assert!(rate > 800);
    }

    /// The mean MB/s of a transfer, given the microseconds that commits and fsyncs take with and without it.
    fn rate_given(at_rest: [u64; 2], during: [u64; 2]) -> u64 {
        let (mut node, mut total) = (Node::default(), 0);
        for ms in 0..20_000 {
            let (now, has_begun) = (Instant(0) + Duration::from_millis(ms), ms > 10_000);
            if has_begun && node.next_chunk <= now {
                node.next_chunk = node.pacer.book(now, Direction::Sent, 1_000_000);
                total += 1;
            }
            let [commit, fsync] = if has_begun { during } else { at_rest };
            node.pacer.note_fsyncs(&[Duration::from_micros(fsync)]);
            node.pacer.observe(now, &[Duration::from_micros(commit)]);
        }
        total / 10
    }

    #[test]
    fn a_delay_that_only_processes_see_slows_a_transfer() {
        assert!(rate_given([100, 500], [100, 500]) > 90);
        assert_eq!(rate_given([100, 500], [100, 2500]), 32);
    }

    #[test]
    fn processes_cannot_hide_a_delay_of_commits() {
        assert_eq!(rate_given([100, u64::MAX], [700, 1]), 32);
    }

    #[test]
    fn a_transfer_that_harms_mail_runs_at_the_floor_that_is_set() {
        for floor in [10, 200] {
            let (mut node, sensitive) = (Node::default(), |rate| Some(500 + rate * 100));
            node.pacer.set_floor(floor as f64 * 1e6);
            node.run(5, 0, sensitive);
            assert!((floor * 9 / 10..=floor).contains(&node.run(100, 1000, sensitive)));
        }
    }

    #[test]
    fn one_slow_disk_does_not_use_up_the_rate_of_another() {
        let (mut pacer, now) = (RebuildPacer::default(), Instant(0));
        let due = [0, 1, 1].map(|disk| pacer.book(now, Direction::Packed(disk), 32_000_000) - now);
        assert_eq!(due, [1, 1, 2].map(Duration::from_secs));
    }

    /// The size of a transfer's chunks and its MB/s after some time, if each chunk takes `pause` and its time on a `link`.
    fn settle(link: f64, pause: Duration) -> (usize, f64) {
        let (mut pacer, mut now) = (RebuildPacer::default(), Instant(0));
        pacer.rate = link;
        let (mut size, mut took) = (ChunkSize::new(now, &pacer), Duration::ZERO);
        while now < Instant(0) + Duration::from_secs(5) {
            let bytes = size.bytes();
            pacer.book(now, Direction::Sent, bytes);
            size.note_chunk(now, bytes, &pacer);
            took = pause.max(Duration::from_secs_f64(bytes as f64 / link));
            now = now + took;
        }
        (size.bytes(), size.bytes() as f64 / took.as_secs_f64() / 1e6)
    }

    #[test]
    fn chunks_are_large_only_while_the_transfer_is_fast() {
        let size = |link| settle(link, Duration::ZERO).0;
        assert!((790_000..810_000).contains(&size(100e6)));
        assert!((250_000..260_000).contains(&size(RATE_MIN)));
        assert!(size(2e6) < 170_000);
        assert_eq!(size(3e5), ChunkSize::MIN);
    }

    #[test]
    fn a_transfer_whose_chunks_are_each_delayed_still_comes_near_the_floor() {
        for pause in [10, 25, 50] {
            let (_, rate) = settle(RATE_MIN, Duration::from_millis(pause));
            assert!(rate > 28.0, "{rate} MB/s if a chunk takes {pause} ms");
        }
    }

    #[test]
    fn mail_that_begins_during_a_rebuild_soon_slows_it() {
        let (mut node, sensitive) = (Node::default(), |rate| Some(500 + rate * 10));
        node.run(5, 1000, |_| None);
        node.run(2, 1000, sensitive);
        assert!(node.run(5, 1000, sensitive) < 34);
    }

    #[test]
    fn mail_that_gets_slower_for_other_reasons_does_not_hold_a_rebuild_back_for_good() {
        let mut node = Node::default();
        node.run(5, 0, |_| Some(500));
        node.run(150, 1000, |_| Some(1000));
        assert!(node.run(30, 1000, |_| Some(1000)) > 800);
    }
}
