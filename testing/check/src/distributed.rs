//! Recording on separate machines, and checking afterwards.
//!
//! Recorders never talk to each other: they share their arguments, and the time at which to begin.
//! One may be killed and started again with the same arguments, even on a new machine. Its calls
//! that had no answer count as in doubt.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use emberfs_harness::wait_for;
use emberfs_history::{Fault, FaultKind, Nanos};

use crate::client::Role;
use crate::clients::{Load, Machine, WRITERS_PER_NODE};
use crate::clock::{Clock, nanos};
use crate::history_log::Recording;
use crate::verdict;

/// A recorder's first writer number grows by one for each such period since the start, so a
/// restarted recorder never reuses the numbers of an earlier one.
const NANOS_PER_WRITER: Nanos = 10_000_000;

/// Writers are counted from this long before the start.
const LEAD: Duration = Duration::from_hours(1);

#[derive(Args)]
pub struct Record {
    /// A directory in the mount, new or empty. Repeat it for each volume, in the same order everywhere
    #[arg(long = "dir", value_name = "DIR", required = true)]
    dirs: Vec<PathBuf>,
    /// This machine's number. Node 1 creates the files, so start it a few seconds early
    #[arg(long, value_name = "K")]
    node: u32,
    /// The directory for the history logs. It must survive the faults
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// When the clients begin, in Unix seconds
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    start: Nanos,
    /// How long the clients run. Everything is then read back
    #[arg(long, value_parser = seconds)]
    seconds: Nanos,
    #[command(flatten)]
    load: Load,
}

#[derive(Args)]
pub struct Verify {
    /// The history logs of every machine, or directories that hold them
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// The largest difference between any two machines' clocks, including drift during the run
    #[arg(long, value_name = "MS", default_value_t = 0.0)]
    clock_error: f64,
    /// A fault that was injected: its kind (stopped, cut, disk or full), its node, and its start
    /// and end in Unix seconds
    ///
    /// Only a node that was stopped (killed or frozen) may keep its own callers waiting for over 5
    /// s, and no call may fail before the first fault. A fault excuses nothing else.
    #[arg(long = "fault", value_name = "KIND:NODE:FROM:TO", value_parser = fault)]
    faults: Vec<Fault>,
}

pub fn record(options: &Record) -> Result<()> {
    let Record { node, start, seconds, ref dirs, ref out, ref load } = *options;
    ensure!((1..=load.nodes).contains(&node), "--node must be from 1 to --nodes");
    fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    let clock = Clock::kept_in(out)?;
    let age = (clock.now() + nanos(LEAD)).checked_sub(start).map(|age| age / NANOS_PER_WRITER);
    let boot = age.filter(|&boot| boot < u64::from(WRITERS_PER_NODE));
    let boot = boot.context("--start must be within the last day or the next hour")?;
    let machine = Machine::new(load, node, boot as u32, dirs.clone(), out.clone())?;
    if node == 1 && clock.now() < start {
        dirs.iter().try_for_each(fs::create_dir_all)?;
        ensure!(machine.complete(Role::Preparer, start)?, "the files could not be made");
        ensure!(clock.now() < start, "the files were made too late; give a later --start");
    }
    thread::sleep(clock.until(start));
    if clock.now() < start + seconds {
        let tally = machine.work(|| clock.now() < start + seconds)?;
        println!("clients: {} killed, {} frozen", tally.killed, tally.frozen);
    }
    // One process may take as long to read it all as the machines together had to write it.
    let until = clock.now() + seconds * u64::from(load.nodes);
    wait_for("everything to be readable", || match machine.complete(Role::Auditor, until) {
        Ok(false) => {
            thread::sleep(Duration::from_secs(1));
            None
        }
        outcome => Some(outcome.map(drop)),
    })?
}

/// Returns whether every promise held.
pub fn verify(options: &Verify) -> Result<bool> {
    let mut recording = Recording::read(&options.paths)?;
    recording.history.clock_error = nanos(Duration::try_from_secs_f64(options.clock_error / 1e3)?);
    recording.history.faults.extend(&options.faults);
    Ok(verdict::print(&recording))
}

fn seconds(text: &str) -> Result<Nanos> {
    Ok(nanos(Duration::try_from_secs_f64(text.parse()?)?))
}

fn fault(text: &str) -> Result<Fault> {
    let [kind, node, start, end] = text.split(':').collect::<Vec<_>>()[..] else {
        bail!("write it as in stopped:2:1800000000.5:1800000007");
    };
    let kind = match kind {
        "stopped" => FaultKind::Stopped,
        "cut" => FaultKind::Cut,
        "disk" => FaultKind::Disk,
        "full" => FaultKind::FullDisk,
        _ => bail!("the kinds are stopped, cut, disk and full"),
    };
    Ok(Fault { node: node.parse()?, kind, start: seconds(start)?, end: seconds(end)? })
}
