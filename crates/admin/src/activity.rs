//! What a node reports of its machine's calls: their latency, and the busiest processes and files.

use std::time::Duration;

use emberfs_types::FileId;
use serde::{Deserialize, Serialize};

/// A histogram of latencies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// One count for each of [`Self::BOUNDS`], and one for what is longer.
    pub counts: Vec<u64>,
    /// All the waits together.
    pub sum: Duration,
}

impl Default for Histogram {
    fn default() -> Self {
        Self { counts: vec![0; Self::BOUNDS.len() + 1], sum: Duration::ZERO }
    }
}

impl Histogram {
    /// The longest wait in each bucket, in microseconds.
    pub const BOUNDS: [u32; 30] = [
        10, 15, 20, 30, 50, 70, 100, 150, 200, 300, 500, 700, 1_000, 1_500, 2_000, 3_000, 5_000,
        7_000, 10_000, 15_000, 20_000, 30_000, 50_000, 100_000, 200_000, 500_000, 1_000_000,
        2_000_000, 3_000_000, 5_000_000,
    ];

    /// Counts one wait.
    pub fn record(&mut self, wait: Duration) {
        let nanos = wait.as_nanos() as u64;
        self.counts[Self::BOUNDS.partition_point(|&bound| u64::from(bound) * 1000 < nanos)] += 1;
        self.sum += wait;
    }

    /// How many waits there have been.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// The waits of two histograms together.
    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        let counts = self.counts.iter().zip(&other.counts).map(|(one, two)| one + two).collect();
        Self { counts, sum: self.sum + other.sum }
    }

    /// The waits that have been added since `earlier`.
    #[must_use]
    pub fn since(&self, earlier: &Self) -> Self {
        let pairs = self.counts.iter().zip(&earlier.counts);
        let counts = pairs.map(|(now, then)| now.saturating_sub(*then)).collect();
        Self { counts, sum: self.sum.saturating_sub(earlier.sum) }
    }

    /// The upper bound of the bucket that holds this percentile, or `None` if the histogram is
    /// empty. It is [`Duration::MAX`] for the overflow bucket.
    pub fn percentile(&self, percent: u64) -> Option<Duration> {
        let (wanted, mut seen) = ((self.count() * percent).div_ceil(100).max(1), 0);
        let bucket = self.counts.iter().position(|count| {
            seen += count;
            seen >= wanted
        })?;
        Some(Self::BOUNDS.get(bucket).map_or(Duration::MAX, |&it| Duration::from_micros(it.into())))
    }
}

/// The calls of one process, or on one file, during one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Calls answered.
    pub calls: u64,
    /// Those that were fsyncs, or writes with `O_SYNC`.
    pub fsyncs: u64,
    /// Bytes written.
    pub written: u64,
    /// How long the calls waited, together.
    pub waited: Duration,
    /// The part of that which was for locks.
    pub waited_for_locks: Duration,
    /// The last process to call.
    pub pid: u32,
    /// Whether more than one process made calls.
    pub shared: bool,
}

impl Usage {
    /// Adds the counts and the waits of `other`.
    pub fn add(&mut self, other: &Self) {
        self.calls += other.calls;
        self.fsyncs += other.fsyncs;
        self.written += other.written;
        self.waited += other.waited;
        self.waited_for_locks += other.waited_for_locks;
    }
}

/// The busiest processes and files of the last whole second, if calls were being counted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Busiest {
    /// The processes that made the most calls.
    pub processes: Vec<Usage>,
    /// The files that were waited for longest.
    pub files: Vec<(FileId, Usage)>,
}
