//! A whole check on one machine: a start without faults, several rounds of faults, and a final read
//! of everything.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{env, fs, slice, thread};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use emberfs_harness::{Builds, Cluster, installed_command, wait_for};
use emberfs_history::FaultKind;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::client::Role;
use crate::clients::{Load, Machine, Tally, Way};
use crate::clock::Clock;
use crate::history_log::{HistoryLog, Recording};
use crate::inject::Injector;
use crate::schedule::{self, Kind, Round};
use crate::{upgrade, verdict};

/// Small, so that the journal wraps, caches evict, and a copy that was away needs a snapshot.
const SIZES: [&str; 2] = ["--journal-mb=16", "--cache-mb=16"];

/// How many planned moves the calm start has. No call may fail during them.
const CALM_MOVES: usize = 4;

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    load: Load,
    /// The number of volumes, including the root volume
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    volumes: u32,
    /// The kinds of fault to inject [default: all]. Clients are always killed and frozen as well
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    faults: Vec<Kind>,
    /// How many times to inject each kind of fault
    #[arg(long, value_name = "N", default_value_t = 1)]
    repeats: usize,
    /// The maximum number of faults at the same time
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    at_once: u8,
    /// Inject no faults, but upgrade to the build with this `emberfs` command, roll back, upgrade
    /// again and finalize. No call may fail
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["faults", "repeats", "at_once"])]
    upgrade_to: Option<PathBuf>,
    /// Start at the previous protocol version, and finalize after half of the faults. With
    /// --repeats=0, no call may fail
    #[arg(long, conflicts_with = "upgrade_to")]
    finalize: bool,
    /// The parent directory for the cluster and the history [default: the temporary directory]
    #[arg(long, value_name = "DIR")]
    under: Option<PathBuf>,
    /// Keep the history even if every promise held
    #[arg(long)]
    keep: bool,
    /// Further options for `emberfs dev`
    #[arg(last = true, value_name = "OPTIONS")]
    dev: Vec<String>,
}

/// Returns whether every promise held.
pub fn run(options: &Options) -> Result<bool> {
    let Options { load, repeats, at_once, .. } = options;
    ensure!(load.nodes >= 3, "the promises are about three copies: give --nodes 3 or more");
    let under = options.under.clone().unwrap_or_else(env::temp_dir);
    let mut out = tempfile::Builder::new().prefix("emberfs-check-").tempdir_in(&under)?;
    let command = installed_command()?;
    let stage = |next| Builds::stage(&command, next, &under);
    let builds = options.upgrade_to.as_deref().map(stage).transpose()?;
    let command = builds.as_ref().map_or(command, Builds::command);
    let builder = Cluster::builder(command).nodes(load.nodes).under(under);
    let builder = builder.options(options.finalize.then_some("--unfinalized"));
    let cluster = builder.options(SIZES).options(&options.dev).start()?;
    let kinds = if options.faults.is_empty() { Kind::value_variants() } else { &options.faults };
    let kinds = if builds.is_some() { &[] } else { kinds };
    let rounds = schedule::deal(load.seed, kinds, *repeats, (*at_once).into(), load.nodes as usize);

    let outcome = exercise(options, &cluster, &rounds, builds.as_ref(), out.path());
    let outcome = keep_logs(&cluster, out.path()).and(outcome);
    drop(cluster);
    let recording = Recording::read(slice::from_ref(&out.path().to_owned()))?;
    let is_only_upgraded = builds.is_some() || (options.finalize && rounds.is_empty());
    let held =
        verdict::print(&recording) & (!is_only_upgraded || verdict::print_failures(&recording));
    if options.keep || !held || outcome.is_err() {
        out.disable_cleanup(true);
        println!("\nThe record and the nodes' logs are in {}", out.path().display());
    }
    outcome.map(|()| held)
}

fn exercise(
    options: &Options,
    cluster: &Cluster,
    rounds: &[Round],
    builds: Option<&Builds>,
    out: &Path,
) -> Result<()> {
    let volumes = make_volumes(cluster, options.volumes)?;
    let machine = |node| {
        let dirs = volumes.iter().map(|path| cluster.mount(node).join(path)).collect();
        let mut machine = Machine::new(&options.load, node, 0, dirs, out.to_owned())?;
        if let Some(builds) = builds {
            machine.prepare_for_upgrade(builds.command());
        } else if options.finalize && rounds.is_empty() {
            machine.prepare_for_upgrade(installed_command()?);
        }
        Ok(machine)
    };
    let machines = cluster.nodes().map(machine).collect::<Result<Vec<_>>>()?;
    let (clock, log) = (Clock::kept_in(out)?, HistoryLog::open(out, "faults")?);
    let injector = Injector::new(cluster, &machines, &volumes, clock, log);
    ensure!(machines[0].start(Role::Preparer)?.join()?, "the files could not be made");

    let is_over = AtomicBool::new(false);
    let tally = thread::scope(|scope| {
        let goes_on = || !is_over.load(Relaxed);
        let work = |machine| scope.spawn(move || Machine::work(machine, goes_on));
        let client_groups: Vec<_> = machines.iter().map(work).collect();
        let mut rng = SmallRng::seed_from_u64(!options.load.seed);
        let (early, late) = rounds.split_at(if options.finalize { rounds.len() / 2 } else { 0 });
        let outcome = begin_without_faults(cluster, &injector, &options.load, &mut rng)
            .and_then(|()| builds.map_or(Ok(()), |builds| upgrade::play(builds, cluster)))
            .and_then(|()| inject_rounds(cluster, &injector, early, &mut rng))
            .and_then(|()| if options.finalize { upgrade::finalize(cluster) } else { Ok(()) })
            .and_then(|()| inject_rounds(cluster, &injector, late, &mut rng));
        is_over.store(true, Relaxed);
        outcome?;
        let mut tally = Tally::default();
        for clients in client_groups {
            tally += clients.join().expect("it does not panic")?;
        }
        anyhow::Ok(tally)
    })?;
    summarize(rounds, tally);

    audit(machines.iter()).context("after every fault was undone")?;
    cluster.nodes().try_for_each(|node| {
        audit_without(node, cluster, &injector, &machines, volumes.len())
            .with_context(|| format!("with node {node} withheld"))
    })
}

/// The workload's directory in the root volume, and in others that the nodes lead in turn.
fn make_volumes(cluster: &Cluster, count: u32) -> Result<Vec<PathBuf>> {
    let paths: Vec<PathBuf> = (0..count).map(|volume| format!("volume-{volume}").into()).collect();
    fs::create_dir(cluster.mount(1).join(&paths[0]))?;
    for (path, node) in paths.iter().zip(cluster.nodes().cycle()).skip(1) {
        cluster.emberfs(&[&"volume", &"create", &cluster.mount(node).join(path)])?;
        for path in cluster.nodes().map(|node| cluster.mount(node).join(path)) {
            let is_known = || cluster.locate(&path).ok().filter(|found| found.volume.0 != 0);
            wait_for("every node to hear of a new volume", is_known)?;
        }
    }
    cluster.wait_until_healthy()?;
    Ok(paths)
}

fn begin_without_faults(
    cluster: &Cluster,
    injector: &Injector,
    load: &Load,
    rng: &mut SmallRng,
) -> Result<()> {
    for _ in 0..CALM_MOVES {
        thread::sleep(Duration::from_millis(300));
        injector.move_any(1, rng)?;
    }
    // Otherwise a library that passed every call to the mount would pass without being tested.
    let has_served = |node| cluster.served_by_library(node).is_ok_and(|calls| calls > 0);
    let is_ready = || (load.way == Way::Mount || cluster.nodes().any(has_served)).then_some(());
    wait_for("the library to serve a call", is_ready)
}

fn inject_rounds(
    cluster: &Cluster,
    injector: &Injector,
    rounds: &[Round],
    rng: &mut SmallRng,
) -> Result<()> {
    let mut may_lack_a_copy = false;
    for round in rounds {
        // Some rounds begin before the cluster has recovered from the last one, but never one that
        // would lose a second disk.
        let loses_disk = round.iter().any(|timed_fault| timed_fault.kind.loses_disk());
        let is_solitary = round[0].kind.is_solitary();
        if rng.random_bool(0.6) || is_solitary || (loses_disk && may_lack_a_copy) {
            cluster.wait_until_healthy()?;
            may_lack_a_copy = false;
        }
        may_lack_a_copy |= loses_disk;
        thread::sleep(Duration::from_millis(rng.random_range(200..1000)));
        injector.play(round)?;
        if round[0].kind.damages_several() {
            // The damage lasts until it is repaired, and a daemon that finds some may restart.
            let all: Vec<u32> = cluster.nodes().collect();
            injector.during(&all, FaultKind::Disk, || {
                for mount in cluster.nodes().map(|node| cluster.mount(node)) {
                    let fsck = || cluster.emberfs(&[&"fsck", &"--all", &mount]);
                    let repaired = wait_for("every copy to be repaired", || fsck().ok());
                    repaired.with_context(|| format!("fsck now gives {:?}", fsck()))?;
                }
                Ok(())
            })?;
        }
    }
    cluster.wait_until_healthy()?;
    thread::sleep(Duration::from_millis(500));
    Ok(())
}

/// Reads everything on these machines at once. With nothing amiss, no call may fail.
fn audit<'a>(machines: impl Iterator<Item = &'a Machine>) -> Result<()> {
    let start = |machine: &Machine| Ok((machine.node, machine.start(Role::Auditor)?));
    for (node, mut auditor) in machines.map(start).collect::<Result<Vec<_>>>()? {
        ensure!(auditor.join()?, "not everything could be read on node {node}");
    }
    Ok(())
}

/// Reads everything while a node is down. Each of the node's volumes is first moved to its next
/// copy, so that repeating this for all nodes reads every copy once.
fn audit_without(
    node: u32,
    cluster: &Cluster,
    injector: &Injector,
    machines: &[Machine],
    volumes: usize,
) -> Result<()> {
    for path in (0..volumes).map(|volume| injector.path(node, volume)) {
        let found = cluster.locate(&path)?;
        let mut copies: Vec<_> = found.replicas.iter().chain([&found.primary]).collect();
        copies.sort_by_key(|copy| (copy.0 <= node, copy.0));
        if copies.iter().any(|copy| copy.0 == node) {
            cluster.move_volume(&path, copies[0].0)?;
        }
    }
    injector.during(&[node], FaultKind::Stopped, || {
        cluster.kill(node)?;
        audit(machines.iter().filter(|machine| machine.node != node))?;
        cluster.start(node)
    })?;
    cluster.wait_until_healthy()
}

/// Copies the nodes' logs beside the history logs. Fails if a daemon panicked, even one that was about to
/// be killed anyway.
fn keep_logs(cluster: &Cluster, out: &Path) -> Result<()> {
    let mut panic = None;
    for node in cluster.nodes() {
        let log = fs::read_to_string(cluster.node_dir(node).join("log"))?;
        fs::write(out.join(format!("node-{node}.log")), &log)?;
        let lines = log.lines().skip_while(|line| !line.contains("panicked"));
        let lines = lines.take(2).collect::<Vec<_>>().join("\n");
        panic = panic.or((!lines.is_empty()).then(|| format!("node {node} panicked:\n{lines}")));
    }
    panic.map_or(Ok(()), |panic| Err(anyhow::Error::msg(panic)))
}

fn summarize(rounds: &[Round], Tally { killed, frozen }: Tally) {
    let mut counts = BTreeMap::<Kind, usize>::new();
    for timed_fault in rounds.iter().flatten() {
        *counts.entry(timed_fault.kind).or_default() += 1;
    }
    let counts: Vec<_> = counts.iter().map(|(kind, count)| format!("{count} {kind}")).collect();
    let overlapping = rounds.iter().filter(|round| round.len() > 1).count();
    if !rounds.is_empty() {
        println!("faults: {}", counts.join(", "));
        println!("rounds: {}, of which {overlapping} with several faults at once", rounds.len());
    }
    println!("clients: {killed} killed, {frozen} frozen");
}
