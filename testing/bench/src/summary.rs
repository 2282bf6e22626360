//! Turns timed operations into figures, and prints them.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::load::{Common, Outcome};

const SECOND: u64 = 1_000_000_000;

/// One operation that succeeded. Times are in nanoseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// When it was due, from the start of the warm-up.
    at: u64,
    /// Until its end: from when it was due, and from when it began.
    wait: u64,
    service: u64,
    /// The part of that spent in its final `fsync`, if that is timed apart.
    sync: Option<u64>,
    bytes: usize,
    /// Each kind of operation is summed up apart.
    pub kind: usize,
}

impl Sample {
    pub fn new(at: Duration, due: Duration, began: Duration, end: Duration, bytes: usize) -> Self {
        let until_end = |from| end.saturating_sub(from).as_nanos() as u64;
        let (at, wait, service) = (at.as_nanos() as u64, until_end(due), until_end(began));
        Self { at, wait, service, sync: None, bytes, kind: 0 }
    }

    pub fn with_sync(self, sync: Option<Duration>) -> Self {
        Self { sync: sync.map(|it| it.as_nanos() as u64), ..self }
    }
}

struct Second {
    /// Of the operations that were due in this second.
    waits: Histogram<u32>,
    /// Of those that ended in it.
    operations: u64,
    bytes: usize,
}

/// The samples of a group of workers.
pub struct Tally {
    warmup: u64,
    waits: Histogram<u64>,
    services: Histogram<u64>,
    seconds: Vec<Second>,
    /// The samples whose `fsync` was timed apart.
    split: Vec<Sample>,
    bytes: usize,
    /// The length of the run, or the end of its last operation if that is later.
    end: u64,
}

impl Tally {
    pub fn new(common: Common) -> Self {
        let fine = || Histogram::new(3).expect("three digits are allowed");
        let coarse = || Histogram::new(2).expect("two digits are allowed");
        let second = |_| Second { waits: coarse(), operations: 0, bytes: 0 };
        Self {
            warmup: u64::from(common.warmup) * SECOND,
            waits: fine(),
            services: fine(),
            seconds: (0..common.seconds).map(second).collect(),
            split: Vec::new(),
            bytes: 0,
            end: u64::from(common.seconds) * SECOND,
        }
    }

    /// Returns how many of them count, being past the warm-up.
    pub fn add(&mut self, samples: &[Sample]) -> u64 {
        let before = self.count();
        for sample in samples {
            let Some(at) = sample.at.checked_sub(self.warmup) else { continue };
            let end = at + sample.wait;
            self.waits.record(sample.wait).expect("the histogram grows");
            self.services.record(sample.service).expect("the histogram grows");
            self.split.extend(sample.sync.map(|_| *sample));
            self.bytes += sample.bytes;
            self.end = self.end.max(end);
            if let Some(second) = self.seconds.get_mut((at / SECOND) as usize) {
                second.waits.record(sample.wait).expect("the histogram grows");
            }
            if let Some(second) = self.seconds.get_mut((end / SECOND) as usize) {
                second.operations += 1;
                second.bytes += sample.bytes;
            }
        }
        self.count() - before
    }

    pub fn count(&self) -> u64 {
        self.waits.len()
    }

    pub fn summarize(&self, start: Duration, outcomes: &[Outcome]) -> Summary {
        let elapsed = self.end as f64 / SECOND as f64;
        let per_second = self.seconds.iter().map(|second| PerSecond {
            ops: second.operations,
            mb: tenths(second.bytes as f64 / 1e6),
            p99_us: micros(second.waits.value_at_quantile(0.99)),
        });
        let per_second: Vec<_> = per_second.collect();
        let used: Duration = outcomes.iter().map(|outcome| outcome.processor_time).sum();
        let mut split = self.split.clone();
        split.sort_unstable_by_key(|sample| sample.wait);
        let percent = |share: usize| split.len() * share / 100;
        Summary {
            started_s: (start + Duration::from_nanos(self.warmup)).as_secs_f64(),
            ops: self.count(),
            ops_per_s: tenths(self.count() as f64 / elapsed),
            mb_per_s: tenths(self.bytes as f64 / 1e6 / elapsed),
            wait: Percentiles::of(&self.waits),
            service: Percentiles::of(&self.services),
            typical: Phases::of(&split[percent(40)..percent(60)]),
            slowest: Phases::of(&split[percent(99)..]),
            callers_cores: (used.as_secs_f64() / elapsed * 100.0).round() / 100.0,
            worst_second_p99_us: per_second.iter().map(|s| s.p99_us).fold(0.0, f64::max),
            worst_second_ops: per_second.iter().map(|s| s.ops).min().unwrap_or(0),
            errors: outcomes.iter().map(|outcome| outcome.failed.len()).sum(),
            first_error: outcomes.iter().find_map(|outcome| outcome.first_error.clone()),
            missed: outcomes.iter().map(|outcome| outcome.missed).sum(),
            per_second,
        }
    }
}

fn tenths(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}

fn micros(nanos: u64) -> f64 {
    tenths(nanos as f64 / 1e3)
}

#[derive(Debug, Serialize)]
#[expect(clippy::struct_field_names, reason = "the names are those of the JSON")]
pub struct Percentiles {
    pub p50_us: f64,
    pub p99_us: f64,
    p999_us: f64,
    max_us: f64,
}

impl Percentiles {
    fn of(times: &Histogram<u64>) -> Self {
        let at = |quantile| micros(times.value_at_quantile(quantile));
        Self { p50_us: at(0.5), p99_us: at(0.99), p999_us: at(0.999), max_us: at(1.0) }
    }

    pub fn row(&self, name: &str) {
        let Self { p50_us, p99_us, p999_us, max_us } = self;
        println!("  {name:<14}{p50_us:>11.1}{p99_us:>11.1}{p999_us:>11.1}{max_us:>11.1}");
    }
}

/// Where some operations spent their time, on average.
#[derive(Debug, Serialize)]
#[expect(clippy::struct_field_names, reason = "the names are those of the JSON")]
struct Phases {
    /// Until the caller had woken, or had finished its earlier operations.
    late_us: f64,
    write_us: f64,
    fsync_us: f64,
}

impl Phases {
    fn of(samples: &[Sample]) -> Option<Self> {
        let mean = |part: fn(&Sample) -> u64| {
            samples.iter().map(part).sum::<u64>().checked_div(samples.len() as u64).map(micros)
        };
        Some(Self {
            late_us: mean(|it| it.wait - it.service)?,
            write_us: mean(|it| it.service - it.sync.unwrap_or(0))?,
            fsync_us: mean(|it| it.sync.unwrap_or(0))?,
        })
    }
}

#[derive(Debug, Serialize)]
struct PerSecond {
    ops: u64,
    mb: f64,
    p99_us: f64,
}

/// The figures of a group of workers. Scripts rely on the names.
#[derive(Debug, Serialize)]
pub struct Summary {
    /// When measuring began, on the monotonic clock, so that a script can match its own samples.
    started_s: f64,
    pub ops: u64,
    pub ops_per_s: f64,
    mb_per_s: f64,
    /// From when an operation was due.
    #[serde(flatten)]
    pub wait: Percentiles,
    /// From when it began.
    service: Percentiles,
    /// Of the operations between the 40th and 60th percentiles, and of those beyond the 99th.
    typical: Option<Phases>,
    slowest: Option<Phases>,
    /// What the workers used for all kinds of operation together.
    callers_cores: f64,
    worst_second_p99_us: f64,
    worst_second_ops: u64,
    /// Operations that failed, even in the warm-up. They are in none of the other figures.
    errors: usize,
    pub first_error: Option<String>,
    /// Operations that were due but never begun, because the rate could not be held.
    missed: u64,
    per_second: Vec<PerSecond>,
}

impl Summary {
    pub fn print(&self, title: &str) {
        println!("{title}");
        println!("  {:<14}{:.0} a second, {} MB/s", "throughput", self.ops_per_s, self.mb_per_s);
        println!("  {:<14}{:>11}{:>11}{:>11}{:>11}", "µs", "p50", "p99", "p99.9", "max");
        self.wait.row("from arrival");
        self.service.row("from the call");
        for (name, phases) in [("typical", &self.typical), ("slowest 1%", &self.slowest)] {
            if let Some(Phases { late_us, write_us, fsync_us }) = phases {
                println!("  {name:<14}{late_us} µs late, {write_us} in write, {fsync_us} in fsync");
            }
        }
        println!("  {:<14}{} cores", "callers", self.callers_cores);
        let (p99, ops) = (self.worst_second_p99_us, self.worst_second_ops);
        println!("  {:<14}p99 {p99} µs; fewest operations {ops}", "worst second");
        let first = self.first_error.as_ref().map(|error| format!(", such as: {error}"));
        println!("  {:<14}{}{}", "errors", self.errors, first.unwrap_or_default());
        if self.missed > 0 {
            println!("  {:<14}{}: the rate was not held", "never begun", self.missed);
        }
    }

    pub fn print_mb_by_second(&self) {
        let rates: Vec<_> = self.per_second.iter().map(|s| format!("{:.0}", s.mb)).collect();
        println!("  {:<14}{}", "MB by second", rates.join(" "));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_shows_in_the_second_it_began_and_not_in_the_warm_up() {
        let ms = Duration::from_millis;
        let sample = |at, wait| Sample::new(ms(at), ms(at), ms(at + wait - 1), ms(at + wait), 1);
        let mut tally = Tally::new(Common { seconds: 2, warmup: 1, json: false, cue: false });
        let counted = tally.add(&[sample(500, 9000), sample(1900, 200), sample(2500, 1)]);
        let summary = tally.summarize(Duration::ZERO, &[]);
        assert_eq!((counted, summary.worst_second_ops, summary.per_second[1].ops), (2, 0, 2));
        assert!((summary.per_second[0].p99_us - 200_000.0).abs() < 2000.0);
        assert!((summary.wait.max_us - 200_000.0).abs() < 200.0);
        assert!((summary.service.max_us - 1000.0).abs() < 1.0);
    }

    #[test]
    fn the_slowest_operations_have_phases_of_their_own() {
        let us = Duration::from_micros;
        let sample = |late, write, sync| {
            Sample::new(us(0), us(0), us(late), us(late + write + sync), 1)
                .with_sync(Some(us(sync)))
        };
        let mut tally = Tally::new(Common { seconds: 1, warmup: 0, json: false, cue: false });
        tally.add(&[sample(900, 20, 300)]);
        tally.add(&[sample(50, 10, 200); 99]);
        let summary = serde_json::to_value(tally.summarize(Duration::ZERO, &[])).unwrap();
        let phases =
            |name: &str| ["late_us", "write_us", "fsync_us"].map(|it| summary[name][it].clone());
        assert_eq!(phases("typical"), [50.0, 10.0, 200.0]);
        assert_eq!(phases("slowest"), [900.0, 20.0, 300.0]);
    }
}
