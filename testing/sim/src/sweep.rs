//! Runs one scenario, or many on all cores.

use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fmt, thread};

use emberfs_history::History;
use emberfs_types::planted::{Bug, plant};

use crate::world::World;
use crate::{Coverage, Failure, Scenario};

/// What came of one scenario.
pub struct Run {
    /// Whether every promise was kept.
    pub verdict: Result<(), Failure>,
    /// What the processes were told.
    pub history: History,
    /// What was reached.
    pub coverage: Coverage,
}

/// Runs a scenario, perhaps with a bug planted, and perhaps printing all that happens.
pub fn run(scenario: &Scenario, bug: Option<Bug>, is_traced: bool) -> Run {
    let mut world = World::new(&scenario.setup, is_traced);
    plant(bug);
    let played = panic::catch_unwind(AssertUnwindSafe(|| world.play(scenario)));
    plant(None);
    let verdict = played.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Err(Failure::Panic(format!("at {:?}: {text}", world.now())))
    });
    Run { verdict, history: world.history, coverage: world.coverage }
}

/// What came of a range of seeds.
#[derive(Default)]
pub struct Sweep {
    /// How many were run.
    pub runs: u64,
    /// Those that failed, in order.
    pub failures: Vec<(u64, Failure)>,
    /// What they reached between them.
    pub coverage: Coverage,
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (seed, failure) in &self.failures {
            writeln!(f, "seed {seed}: {failure}")?;
        }
        write!(f, "{}{} of {} seeds failed", self.coverage, self.failures.len(), self.runs)
    }
}

/// Runs the scenario of each seed, on every core that this process may use. Gives up early once
/// `enough` have failed.
pub fn sweep(
    seeds: Range<u64>,
    scenario: impl Fn(u64) -> Scenario + Sync,
    bug: Option<Bug>,
    enough: usize,
) -> Sweep {
    let (next, sweep) = (AtomicU64::new(seeds.start), Mutex::new(Sweep::default()));
    let work = || {
        // Virtual time can wait, and the tests beside this one that use a real clock cannot.
        _ = rustix::process::nice(19);
        let draw =
            || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed));
        while let Some(seed) = draw() {
            let Run { verdict, coverage, .. } = run(&scenario(seed), bug, false);
            let mut sweep = sweep.lock().expect("a run's panic is caught");
            sweep.runs += 1;
            sweep.coverage += coverage;
            sweep.failures.extend(verdict.err().map(|failure| (seed, failure)));
            if sweep.failures.len() >= enough {
                break;
            }
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(work);
        }
    });
    let mut sweep = sweep.into_inner().expect("a run's panic is caught");
    sweep.failures.sort_by_key(|&(seed, _)| seed);
    sweep
}
