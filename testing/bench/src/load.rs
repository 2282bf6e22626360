//! Drives and times an operation in a worker, and gathers the times in the parent.
//!
//! At a set rate, all workers draw the same Poisson arrivals and take them in turn. A wait is timed
//! from its arrival, so a stall counts against every operation that it held up, not only the first.

use std::io::{self, IsTerminal};
use std::num::NonZeroU64;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::message::Checked;
use crate::summary::{Sample, Summary, Tally};
use crate::worker::{self, Job, Worker};

/// From announcing the start until the start, so that every worker has received it.
const START_DELAY: Duration = Duration::from_millis(100);
const START_DELAY_EACH: Duration = Duration::from_micros(300);
/// How many workers prepare themselves at once. Thousands would overload the machine.
const STARTING_MAX: usize = 64;
/// How long after the end a worker that is behind goes on. What is left then is reported as missed.
const GRACE: Duration = Duration::from_secs(5);
const REPORT_EVERY: Duration = Duration::from_millis(500);
/// Keeps a file system that fails at once from being flooded.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(10);

/// The same clock in every process.
pub fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the monotonic clock is not negative")
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

/// The options that every benchmark has.
#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize)]
pub struct Common {
    /// How long to measure
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Seconds of load before measuring begins
    #[arg(long, default_value_t = 1, value_name = "SECONDS")]
    pub warmup: u32,
    /// Print JSON instead of a table
    #[arg(long)]
    #[serde(skip)]
    pub json: bool,
    /// Print `ready`, and begin at the next line of standard input, so that several loads run together
    #[arg(long)]
    #[serde(skip)]
    pub cue: bool,
}

impl Common {
    fn length(self) -> Duration {
        Duration::from_secs(u64::from(self.warmup) + u64::from(self.seconds))
    }
}

/// When a worker's operations are due.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pace {
    /// Operations a second, of all the workers that take turns. 0 is flat out.
    pub rate: f64,
    pub turn: u32,
    pub of: u32,
    pub seed: u64,
    /// How long before an arrival to wake and poll the clock. Waking takes longer than a fast fsync.
    pub spin: Duration,
    /// Whether arrivals wait for the worker. If so, being behind counts against nothing but the rate.
    pub closed_loop: bool,
}

impl Pace {
    pub const FLAT_OUT: Self =
        Self { rate: 0.0, turn: 0, of: 1, seed: 0, spin: Duration::ZERO, closed_loop: true };

    /// This worker's arrivals, from the start. Flat out, they are all there at once.
    fn arrivals(self) -> impl Iterator<Item = Duration> {
        let gap = if self.rate > 0.0 { self.rate.recip() } else { 0.0 };
        let (mut rng, mut at) = (SmallRng::seed_from_u64(self.seed), 0.0);
        let all = std::iter::repeat_with(move || {
            at += gap * rng.sample::<f64, _>(Exp1);
            at
        });
        let step = if self.rate > 0.0 { self.of as usize } else { 1 };
        all.skip(self.turn as usize).step_by(step).map(Duration::from_secs_f64)
    }
}

/// What a worker does over and over.
pub trait Operation {
    /// Whether thousands of such workers run beside the measured ones. They then draw their arrivals before
    /// the run and report after it, so that during it they cost only their operations.
    const IS_CROWD: bool = false;

    /// In a mixed load, chooses the kind of operation for an arrival, or passes it over.
    fn choose_kind(&mut self, _arrival: Duration) -> Option<usize> {
        Some(0)
    }

    /// The part that is not timed. Returns how many bytes the operation will write.
    fn prepare(&mut self, sequence: u64) -> io::Result<usize>;

    /// The part that is.
    fn perform(&mut self) -> io::Result<()>;

    /// When the last operation began its final `fsync`, if it is timed apart.
    fn sync_began(&self) -> Option<Duration> {
        None
    }

    /// After the run, reads back the mail that only this worker knows about.
    fn verify(&mut self) -> Result<Checked> {
        Ok(Checked::default())
    }
}

/// Which of one worker's operations may have left something behind, and which must have.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub attempted: u64,
    /// In order.
    pub failed: Vec<u64>,
    pub first_error: Option<String>,
    pub missed: u64,
    pub checked: Checked,
    /// What the worker used after the warm-up, with its polling and its own composing and checking.
    pub processor_time: Duration,
}

#[derive(Serialize, Deserialize)]
enum Report {
    Samples(Vec<Sample>),
    Done(Outcome),
}

/// In a worker: says that it is ready, waits for the start, and runs the load.
pub fn drive<O: Operation>(mut operation: O, pace: Pace, common: Common) -> Result<()> {
    rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
    let mut arrivals = pace.arrivals().take_while(|&at| at < common.length());
    let drawn = if O::IS_CROWD { arrivals.by_ref().collect() } else { Vec::new() };
    let mut arrivals = drawn.into_iter().chain(arrivals);
    worker::send(&())?;
    let start: Duration = worker::receive()?;
    let closed_loop = pace.closed_loop || pace.rate <= 0.0;
    let deadline = start + common.length() + if closed_loop { Duration::ZERO } else { GRACE };
    let (mut outcome, mut samples) = (Outcome::default(), Vec::new());
    let (mut reported, mut used_when_warm) = (start, None);
    while let Some(arrival) = arrivals.next() {
        let (sequence, due) = (outcome.attempted, start + arrival);
        if now() >= deadline {
            outcome.missed = if closed_loop { 0 } else { 1 + arrivals.count() as u64 };
            break;
        }
        if arrival.as_secs() >= common.warmup.into() {
            used_when_warm.get_or_insert_with(processor_time);
        }
        let Some(kind) = operation.choose_kind(arrival) else { continue };
        outcome.attempted += 1;
        let timed = operation.prepare(sequence).and_then(|bytes| {
            let began = wait_until(due, pace.spin);
            operation.perform()?;
            let (due, end) = (if closed_loop { began } else { due }, now());
            let sample = Sample::new(due.saturating_sub(start), due, began, end, bytes);
            Ok((sample.with_sync(operation.sync_began().map(|it| end.saturating_sub(it))), began))
        });
        match timed {
            Ok((mut sample, began)) => {
                sample.kind = kind;
                samples.push(sample);
                if began >= reported + REPORT_EVERY && !O::IS_CROWD {
                    worker::send(&Report::Samples(std::mem::take(&mut samples)))?;
                    reported = began;
                }
            }
            Err(error) => {
                outcome.failed.push(sequence);
                outcome.first_error.get_or_insert_with(|| error.to_string());
                thread::sleep(due.saturating_sub(now()).max(PAUSE_AFTER_ERROR));
            }
        }
    }
    outcome.processor_time =
        used_when_warm.map_or(Duration::ZERO, |it| processor_time().saturating_sub(it));
    if O::IS_CROWD {
        worker::receive::<()>()?;
    }
    worker::send(&Report::Samples(samples))?;
    thread::sleep((start + common.length()).saturating_sub(now()));
    outcome.checked.add(operation.verify());
    worker::send(&Report::Done(outcome))?;
    // Exiting costs time and frees locks, so it waits until nobody is being measured.
    worker::receive()
}

fn wait_until(due: Duration, spin: Duration) -> Duration {
    loop {
        let now = now();
        match due.checked_sub(now) {
            None => return now,
            Some(left) if left > spin => thread::sleep(left.saturating_sub(spin)),
            Some(_) => std::hint::spin_loop(),
        }
    }
}

/// What a group of like workers did.
pub struct Measured {
    /// Of the first kind of operation, and of the others in order.
    pub summary: Summary,
    pub other_kinds: Vec<Summary>,
    pub outcomes: Vec<Outcome>,
    /// How many operations each completed, not counting the warm-up.
    pub counts: Vec<u64>,
}

/// Runs groups of workers at the same time, and sums each group up apart. A crowd must be the last.
pub fn measure<const N: usize>(groups: &[Vec<Job>; N], common: Common) -> Result<[Measured; N]> {
    // Each worker takes a socket.
    emberfs_host::raise_descriptor_limit()?;
    let (mut workers, mut ready) = (Vec::new(), 0);
    for (group, jobs) in groups.iter().enumerate() {
        for job in jobs {
            workers.push((group, Worker::spawn(job)?));
            if workers.len() - ready == STARTING_MAX {
                workers[ready].1.receive::<()>()?;
                ready += 1;
            }
        }
    }
    workers[ready..].iter_mut().try_for_each(|(_, worker)| worker.receive::<()>())?;
    if common.cue {
        println!("ready");
        io::stdin().read_line(&mut String::new())?;
    }
    let start = now() + START_DELAY + START_DELAY_EACH * workers.len() as u32;
    workers.iter_mut().try_for_each(|(_, worker)| worker.send(&start))?;

    let tallies = [(); N].map(|()| Mutex::new(vec![Tally::new(common)]));
    let measured = groups.iter().flatten().take_while(|it| !it.is_of_crowd()).count();
    let (workers, crowd) = workers.split_at_mut(measured);
    let ends = thread::scope(|scope| {
        let listeners = workers.iter_mut().map(|(group, worker)| {
            let tally = &tallies[*group];
            scope.spawn(move || listen(worker, tally, common))
        });
        let listeners: Vec<_> = listeners.collect();
        while !listeners.iter().all(thread::ScopedJoinHandle::is_finished) {
            let (at, of) = (now().saturating_sub(start).as_secs(), common.length().as_secs());
            let done = tallies[0].lock().expect("no panic")[0].count();
            progress(&format!("{at} of {of} s, {done} operations"));
            thread::sleep(Duration::from_millis(200));
        }
        listeners.into_iter().map(|end| end.join().expect("no panic")).collect::<Result<Vec<_>>>()
    });
    progress("");
    let mut ends = ends?;
    for (group, worker) in crowd {
        worker.send(&())?;
        ends.push(listen(worker, &tallies[*group], common)?);
    }
    let mut ends = ends.into_iter();
    Ok(std::array::from_fn(|group| {
        let (outcomes, counts): (Vec<_>, _) = ends.by_ref().take(groups[group].len()).unzip();
        let kinds = tallies[group].lock().expect("no panic");
        let mut other_kinds: Vec<_> =
            kinds.iter().map(|it| it.summarize(start, &outcomes)).collect();
        Measured { summary: other_kinds.remove(0), other_kinds, outcomes, counts }
    }))
}

fn listen(
    worker: &mut Worker,
    kinds: &Mutex<Vec<Tally>>,
    common: Common,
) -> Result<(Outcome, u64)> {
    let mut count = 0;
    loop {
        match worker.receive()? {
            Report::Samples(samples) => {
                let mut kinds = kinds.lock().expect("no panic");
                for sample in samples {
                    let len = kinds.len().max(sample.kind + 1);
                    kinds.resize_with(len, || Tally::new(common));
                    count += kinds[sample.kind].add(&[sample]);
                }
            }
            Report::Done(outcome) => return Ok((outcome, count)),
        }
    }
}

/// Replaces the line of progress, if a person is watching.
pub fn progress(line: &str) {
    if io::stderr().is_terminal() {
        eprint!("\r{line}\x1b[K");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_that_take_turns_make_up_the_rate_between_them() {
        let pace = |turn| Pace { rate: 1667.0, turn, of: 40, seed: 1, ..Pace::FLAT_OUT };
        let within = |turn| pace(turn).arrivals().take_while(|at| at.as_secs() < 100);
        let all: std::collections::BTreeSet<_> = (0..40).flat_map(within).collect();
        assert!(all.len().abs_diff(166_700) < 1667);
    }
}
