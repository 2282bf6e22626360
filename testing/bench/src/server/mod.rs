//! `bench server`: the whole load of one mail server, and the waits of its small fsynced writes.
//!
//! The rates are those of a server with 1,125,000 mailboxes in its busiest hour, about 24,000 calls
//! a second without the closes (`journal/server-load.md`). The load is an open loop. Each process
//! does a share of every [`Action`] on mailboxes of its own, so it can check every answer.

mod mailbox;
mod session;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use emberfs_mail::make_homes;
use serde::{Deserialize, Serialize};

pub use self::session::Job;
use crate::load::{self, Common, Pace};
use crate::message::Checked;
use crate::summary::Summary;
use crate::worker;

/// What a process does at an arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// Append 1 to 8 KB to a mailbox's log, and fsync. The open and the close are not timed.
    Write,
    /// Write a message in `tmp`, fsync it, rename it into `new`, and fsync that directory.
    Deliver,
    /// Read a message, or the end of the log.
    Read,
    /// `stat` the log, `new` and `cur`.
    Poll,
    List,
    /// Rename a message into `cur` with other flags.
    Flag,
    Expunge,
}

/// Each action, its name in the report, and how often it arrives in a second.
const MIX: [(Action, &str, f64); 7] = [
    (Action::Write, "write", 3100.0),
    (Action::Deliver, "deliver", 200.0),
    (Action::Read, "read", 1900.0),
    (Action::Poll, "poll", 2600.0),
    (Action::List, "list", 300.0),
    (Action::Flag, "flag", 400.0),
    (Action::Expunge, "expunge", 300.0),
];
/// The further deliveries in a second of a burst.
const BURST_RATE: f64 = 500.0;

/// One second in five is a burst.
fn is_burst(at: Duration) -> bool {
    at.as_secs() % 5 == 3
}

/// Which of a process's mailboxes is the busiest. Every two seconds, a quiet one takes over.
fn busiest_at(at: Duration, mailboxes: usize) -> usize {
    at.as_secs() as usize / 2 * (mailboxes / 3 + 1)
}

/// The arrivals in a second of a burst.
fn peak_rate() -> f64 {
    MIX.iter().map(|it| it.2).sum::<f64>() + BURST_RATE
}

/// The options of `bench server`.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
#[group(skip)]
#[command(after_help = "If root runs this, the mail belongs to nobody, who must be able to reach \
                        each directory.")]
pub struct Options {
    /// Where to keep the mailboxes; repeat it to spread them over several volumes
    #[arg(long = "dir", required = true, value_name = "PATH")]
    dirs: Vec<PathBuf>,
    /// The same directory on another node's mount; give one for each --dir, in the same order
    #[arg(long = "other-dir", value_name = "PATH")]
    other_dirs: Vec<PathBuf>,
    /// The percentage of reads, polls and listings that go through --other-dir
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(0..=100))]
    other_percent: u32,
    /// How many processes share the load
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u32).range(1..=4096))]
    processes: u32,
    /// How many mailboxes to make before the run
    #[arg(long, default_value_t = 4096)]
    mailboxes: u32,
    /// The percentage of a server's load to offer
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(1..))]
    percent: u32,
    /// Add this many idle sessions: processes that hold a mailbox open, and poll it once a second
    #[arg(long, default_value_t = 0, value_name = "N")]
    idle: u32,
    /// Leave the mail where it is, instead of removing it once it is checked
    #[arg(long)]
    keep: bool,
    #[command(flatten)]
    common: Common,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    writes: Summary,
    /// The other actions, by name.
    beside: BTreeMap<&'static str, Summary>,
    checked: Checked,
}

pub fn run(options: &Options) -> Result<()> {
    ensure!(options.mailboxes >= options.processes, "each process needs a mailbox of its own");
    ensure!(
        [0, options.dirs.len()].contains(&options.other_dirs.len()),
        "give one --other-dir for each --dir"
    );
    let run = rand::random::<u64>();
    let within = |dirs: &[PathBuf]| dirs.iter().map(|it| it.join(format!("run-{run:x}"))).collect();
    let (dirs, other_dirs) = (within(&options.dirs), within(&options.other_dirs));
    let options = Options { dirs, other_dirs, ..options.clone() };
    for dir in &options.dirs {
        make_homes(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    }
    if let Some(dir) = options.other_dirs.iter().find(|dir| !dir.is_dir()) {
        bail!("{} is not the same directory as its --dir", dir.display());
    }

    let report = options.measure(run)?;
    if options.common.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        report.print(&options);
    }
    report.verdict()?;
    Ok(options.dirs.iter().filter(|_| !options.keep).try_for_each(fs::remove_dir_all)?)
}

impl Options {
    fn measure(&self, seed: u64) -> Result<Report> {
        let jobs = |of, rate, is_idle| {
            let pace = Pace { rate, of, seed, closed_loop: false, ..Pace::FLAT_OUT };
            let job = |turn| Job { options: self.clone(), pace: Pace { turn, ..pace }, is_idle };
            (0..of).map(job).map(worker::Job::Server).collect()
        };
        let busy = jobs(self.processes, peak_rate() * f64::from(self.percent) / 100.0, false);
        let [busy, idle] =
            load::measure(&[busy, jobs(self.idle, self.idle.into(), true)], self.common)?;
        let mut checked = Checked::default();
        busy.outcomes.into_iter().chain(idle.outcomes).for_each(|it| checked.add(Ok(it.checked)));
        let others = MIX[1..].iter().map(|it| it.1).zip(busy.other_kinds);
        let beside = others.chain((self.idle > 0).then_some(("idle", idle.summary))).collect();
        Ok(Report { writes: busy.summary, beside, checked })
    }
}

impl Report {
    fn print(&self, options: &Options) {
        let Options { processes, mailboxes, .. } = options;
        self.writes.print(&format!("write, fsync: {processes} processes, {mailboxes} mailboxes"));
        println!("beside them, from arrival");
        for (name, summary) in &self.beside {
            summary.wait.row(&format!("{name} {:.0}", summary.ops_per_s));
        }
        self.checked.print();
    }

    fn verdict(&self) -> Result<()> {
        match self.beside.values().chain([&self.writes]).find_map(|it| it.first_error.as_ref()) {
            Some(error) => bail!("an operation failed: {error}"),
            None => self.checked.verdict(),
        }
    }
}
