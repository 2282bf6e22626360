//! What one user waits for in each everyday operation: the time, and the commits and round trips behind it.
//!
//! One client works at a time, so whatever the nodes count was waited for in a row. The counts do not depend on the
//! machine, as long as a commit takes longer than the work between two calls. `--flush-ms` makes sure of that.

mod steps;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Args, ValueEnum, value_parser};
use emberfs_harness::Cluster;
use emberfs_mail::Site;
use serde::Serialize;

use steps::Desk;

/// The options of `bench operations`.
#[derive(Args, Debug)]
#[expect(clippy::struct_excessive_bools, reason = "each is a flag on the command line")]
pub struct Options {
    /// A directory on the disk to measure. It holds the local files and all three copies
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
    /// Where the operations are made
    #[arg(long, value_delimiter = ',', default_value = "local,library,mount,far-library")]
    on: Vec<Place>,
    /// Put this distance between the nodes
    #[arg(long, value_name = "MICROSECONDS")]
    round_trip_us: Option<u32>,
    /// Add this to each of the nodes' flushes
    #[arg(long, value_name = "MILLISECONDS")]
    flush_ms: Option<u64>,
    /// Have the nodes distrust their clocks, as they do in virtual machines
    #[arg(long)]
    guest: bool,
    /// Have such nodes detect pauses, which only a guest of KVM can
    #[arg(long, requires = "guest")]
    detect_pauses: bool,
    /// Under the library, give Dovecot the example's one-commit.conf
    #[arg(long)]
    one_commit: bool,
    /// Make each Maildir look long unchanged before each command, so that no timer of Dovecot's adds to it
    #[arg(long)]
    settled: bool,
    /// How many messages or files each bulk operation has
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u64).range(1..=100_000))]
    count: u64,
    /// How often to repeat everything. Each figure is the median
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    rounds: u32,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// One way to one file system. Programs under the library defer, as Dovecot's example does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Place {
    /// The local disk
    Local,
    /// The primary's node, through the library
    Library,
    /// The primary's bare mount
    Mount,
    /// Another node, through the library
    FarLibrary,
    /// Another node's bare mount
    FarMount,
}

/// What an operation has waited for.
#[derive(Clone, Copy, Default, Serialize)]
struct Cost {
    ms: f64,
    commits: u64,
    /// The commits, the calls to another node's primary, and a guest's confirmations.
    round_trips: u64,
}

impl Cost {
    fn median(costs: &[Self]) -> Self {
        fn middle<T: Copy + PartialOrd>(costs: &[Cost], field: fn(&Cost) -> T) -> T {
            let mut values: Vec<_> = costs.iter().map(field).collect();
            values.sort_by(|a, b| a.partial_cmp(b).expect("a time is a number"));
            values[values.len() / 2]
        }
        Self {
            ms: middle(costs, |it| it.ms),
            commits: middle(costs, |it| it.commits),
            round_trips: middle(costs, |it| it.round_trips),
        }
    }
}

/// Collects the costs of the operations in one place.
struct Meter<'a> {
    cluster: &'a Cluster,
    /// In the order of their first runs.
    costs: Vec<(&'static str, Vec<Cost>)>,
}

impl Meter<'_> {
    fn measure<T>(&mut self, name: &'static str, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let (before, began) = (self.totals()?, Instant::now());
        let result = work()?;
        let (ms, after) = (began.elapsed().as_secs_f64() * 1e3, self.totals()?);
        let (commits, round_trips) =
            (after.commits - before.commits, after.round_trips - before.round_trips);
        let cost = Cost { ms, commits, round_trips };
        match self.costs.iter_mut().find(|it| it.0 == name) {
            Some((_, costs)) => costs.push(cost),
            None => self.costs.push((name, vec![cost])),
        }
        Ok(result)
    }

    fn totals(&self) -> Result<Cost> {
        let mut totals = Cost::default();
        for node in [steps::NEAR, steps::FAR] {
            let status = self.cluster.status(node)?;
            let count = |name: &str| status["engine"]["counters"][name].as_u64().unwrap_or(0);
            totals.commits += count("commit_waits");
            totals.round_trips +=
                count("commit_waits") + count("remote_calls") + count("confirmation_waits");
        }
        Ok(totals)
    }
}

/// Starts a cluster, and makes every operation in each place in turn.
pub fn run(options: &Options) -> Result<()> {
    let builder = Cluster::builder(emberfs_harness::installed_command()?)
        .under(&options.dir)
        .options(["--journal-mb=64", &format!("--clock-runs-through-pauses={}", !options.guest)])
        .options(options.detect_pauses.then_some("--detect-pauses"))
        .options(options.round_trip_us.map(|us| format!("--round-trip-us={us}")));
    let site = Site::on(builder.start()?)?;
    let desks = options.on.iter().map(|&place| Desk::new(&site, place, options));
    let desks = desks.collect::<Result<Vec<_>>>()?;
    if let Some(delay) = options.flush_ms.map(Duration::from_millis) {
        site.cluster.nodes().try_for_each(|node| site.cluster.slow_disk(node, delay))?;
    }
    let mut meters: Vec<_> =
        desks.iter().map(|_| Meter { cluster: &site.cluster, costs: Vec::new() }).collect();
    for round in 0..options.rounds {
        desks.iter().zip(&mut meters).try_for_each(|(desk, meter)| desk.work(round, meter))?;
    }
    let medians = |meter: &Meter| {
        meter.costs.iter().map(|(name, costs)| (*name, Cost::median(costs))).collect()
    };
    let columns: Vec<Vec<_>> = meters.iter().map(medians).collect();
    if options.json {
        let by_name = columns.into_iter().map(BTreeMap::from_iter);
        let report: BTreeMap<_, _> = options.on.iter().zip(by_name).collect();
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print_table(options, &columns);
    }
    Ok(())
}

fn print_table(options: &Options, columns: &[Vec<(&str, Cost)>]) {
    println!(
        "Milliseconds, commits and round trips. Bulk operations have {} items.",
        options.count
    );
    print!("{:14}", "");
    for place in options.on.iter().filter_map(ValueEnum::to_possible_value) {
        print!("{:>22}", place.get_name());
    }
    for (row, (name, _)) in columns[0].iter().enumerate() {
        print!("\n{name:14}");
        for (_, Cost { ms, commits, round_trips }) in columns.iter().map(|it| it[row]) {
            print!("{ms:11.1}{commits:5}{round_trips:6}");
        }
    }
    println!();
}
