//! `bench mail`: Larkspur's load on one server.
//!
//! Figures are compared across versions, so an option keeps its name, its default and its meaning.

mod deliver;
mod spool;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;
use serde::{Deserialize, Serialize};

pub use self::deliver::Job;
use self::spool::Spool;
use crate::load::{self, Common, Pace};
use crate::message::{self, Checked};
use crate::summary::Summary;
use crate::worker;

/// How a message is delivered, and what of that is timed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Style {
    /// Open a mailbox, append, fsync and close, all timed
    Append,
    /// Like append, but time only the write and the fsync
    Write,
    /// Write and fsync one file per process, which stays open
    Held,
    /// Write a file in tmp, fsync it, rename it into new and fsync that directory, all timed
    Maildir,
}

/// The options of `bench mail`.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
#[group(skip)]
pub struct Options {
    /// Where to keep the mailboxes; repeat it to spread them over several volumes
    #[arg(long = "dir", required = true, value_name = "PATH")]
    dirs: Vec<PathBuf>,
    /// How to deliver
    #[arg(long, value_enum, default_value_t = Style::Append)]
    style: Style,
    /// How many processes deliver
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u32).range(1..=4096))]
    processes: u32,
    /// How many mailboxes there are; those that do not exist yet are made first
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(1..))]
    mailboxes: u32,
    /// Create each new mailbox with one message, and with this many 1 KiB files beside it, like
    /// indexes
    #[arg(long, default_value_t = 0, value_name = "FILES")]
    companions: u32,
    /// The exponent of the Zipf skew among mailboxes; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    zipf: f64,
    /// Deliveries per second over all processes, arriving at random; 0 is unlimited
    #[arg(long, default_value_t = 0)]
    rate: u32,
    /// How long before an arrival a process wakes, to poll the clock until the arrival is due
    #[arg(long, default_value_t = 200, value_name = "MICROSECONDS")]
    spin: u32,
    /// Add heavy writers with this total throughput. They are reported separately
    #[arg(long, value_name = "MB/S", value_parser = value_parser!(u32).range(1..))]
    burst: Option<u32>,
    /// How many heavy writers there are
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..=4096))]
    burst_processes: u32,
    /// KiB that a heavy writer writes per fsync; 0 means ordinary messages of 1 to 8 KB
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u32).range(0..=16_384))]
    burst_kb: u32,
    /// Expunge what the heavy writers wrote once this much has followed it, so that a long burst
    /// fits a small disk. Of an expunged file, only the size and one random message are checked
    #[arg(long, value_name = "MB", value_parser = value_parser!(u32).range(1..))]
    burst_live: Option<u32>,
    /// Leave the mail where it is, instead of emptying the mailboxes once they are checked
    #[arg(long)]
    keep: bool,
    #[command(flatten)]
    common: Common,
}

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    mail: Summary,
    burst: Option<Summary>,
    checked: Checked,
    options: &'a Options,
}

pub fn run(options: &Options) -> Result<()> {
    ensure!(options.zipf >= 0.0 && options.zipf.is_finite(), "--zipf must be 0 or more");
    let spool = Spool { run: rand::random(), options: options.clone() };
    spool.populate()?;

    let job = |writer, pace| worker::Job::Mail(Job { spool: spool.clone(), writer, pace });
    let light = (0..options.processes).map(|turn| {
        let (rate, spin) = (options.rate.into(), Duration::from_micros(options.spin.into()));
        job(
            turn,
            Pace { rate, turn, of: options.processes, seed: spool.run, spin, closed_loop: false },
        )
    });
    let heavy = options.burst.into_iter().flat_map(|mb_per_s| {
        let rate = f64::from(mb_per_s) * 1e6 / spool.mean_heavy_len();
        let pace = Pace { rate, of: options.burst_processes, seed: !spool.run, ..Pace::FLAT_OUT };
        (0..pace.of).map(move |turn| job(options.processes + turn, Pace { turn, ..pace }))
    });
    let [light, heavy] = load::measure(&[light.collect(), heavy.collect()], options.common)?;

    let sent = message::sent(spool.run, light.outcomes.iter().chain(&heavy.outcomes));
    let mut checked = spool.check(sent)?;
    for outcome in heavy.outcomes {
        checked.add(Ok(outcome.checked));
    }
    let burst = options.burst.map(|_| heavy.summary);
    let report = Report { mail: light.summary, burst, checked, options };
    if options.common.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        report.print();
    }
    report.checked.verdict()
}

impl Report<'_> {
    fn print(&self) {
        let Options { style, processes, mailboxes, burst_processes, .. } = self.options;
        self.mail.print(&match style {
            Style::Append => {
                format!("open, append, fsync, close: {processes} processes, {mailboxes} mailboxes")
            }
            Style::Write => format!("write, fsync: {processes} processes, {mailboxes} mailboxes"),
            Style::Held => format!("write, fsync: {processes} processes, each on its own file"),
            Style::Maildir => format!("Maildir: {processes} processes, {mailboxes} mailboxes"),
        });
        if let Some(burst) = &self.burst {
            burst.print(&format!("heavy writers: {burst_processes} processes"));
            burst.print_mb_by_second();
        }
        self.checked.print();
    }
}
