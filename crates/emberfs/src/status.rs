//! `emberfs status`: is the mail safe, and what needs me?
//!
//! It speaks for the volumes that one node holds or uses, as that node sees them. It never touches
//! the mount, so it answers whatever state that is in.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use clap::Args;
use emberfs_node::admin::{self, Request, Response};
use emberfs_replication::{RoleName, VolumeStatus, WaitingFor};
use emberfs_types::VolumeId;
use serde::Serialize;

use crate::{list, print};

/// So that it fits one screen. The volumes that are worst off come first.
const ROWS_MAX: usize = 12;
const PROCESSES_MAX: usize = 5;
/// Above this, writers are being paced noticeably.
const JOURNAL_HIGH: f64 = 0.8;

#[derive(Args)]
#[command(after_help = "Exits with 0 if all is well, 1 if something needs attention, 2 if some \
                        mail cannot be reached, and 3 if the node does not answer.")]
pub struct Arguments {
    /// A mount, or any path inside one
    mount: PathBuf,
    /// Prints JSON, with everything that the node reports
    #[arg(long)]
    json: bool,
}

/// From best to worst. The values are exit codes, and those that monitoring systems expect.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Health {
    Healthy = 0,
    Degraded = 1,
    Unavailable = 2,
}

const NO_ANSWER: u8 = 3;

/// Something that is wrong, with what to do about it.
#[derive(Serialize)]
struct Problem {
    health: Health,
    what: String,
    /// Empty if it concerns the node as a whole.
    volumes: Vec<VolumeId>,
}

#[derive(Serialize)]
struct Report {
    health: Health,
    problems: Vec<Problem>,
    #[serde(flatten)]
    node: admin::Status,
    #[serde(skip)]
    engine: emberfs_engine::Status,
}

pub fn run(Arguments { mount, json }: &Arguments) -> Result<ExitCode> {
    match Report::of(mount) {
        Ok(report) => {
            print(&if *json { serde_json::to_string(&report)? } else { report.screen() });
            Ok(ExitCode::from(report.health as u8))
        }
        Err(error) => {
            eprintln!("emberfs: {error:#}");
            Ok(ExitCode::from(NO_ANSWER))
        }
    }
}

/// What the node behind a path reports.
pub fn ask(path: &Path) -> Result<admin::Status> {
    match admin::ask(path, &Request::Status) {
        Ok(Response::Status(status)) => Ok(*status),
        Ok(other) => bail!("the node answered {other:?}; is it another version of emberfs?"),
        Err(error @ admin::Error::Unreachable(_)) => bail!(
            "{error}. Ask another node whether the mail is safe, and see this one's log for why"
        ),
        Err(error) => Err(error.into()),
    }
}

/// Fails, with the worst problem, unless all is well.
pub fn expect_healthy(mount: &Path) -> Result<()> {
    Report::of(mount)?.problems.first().map_or(Ok(()), |problem| bail!("{}", problem.what))
}

impl Report {
    fn of(mount: &Path) -> Result<Self> {
        let node = ask(mount)?;
        let engine: emberfs_engine::Status = serde_json::from_value(node.engine.clone())
            .context("the node's status is not understood; is it another version of emberfs?")?;

        // One lost node troubles dozens of volumes in the same way, and should be named once.
        let mut found = BTreeMap::<(Health, String), Vec<VolumeId>>::new();
        found.extend(node_problems(&node, &engine).map(|problem| (problem, Vec::new())));
        for copy in &engine.replication.volumes {
            for problem in copy_problems(copy, mount) {
                found.entry(problem).or_default().push(copy.volume);
            }
        }
        let is_held = |volume| engine.replication.volumes.iter().any(|copy| copy.volume == volume);
        for route in
            engine.routes.iter().filter(|route| route.unreachable && !is_held(route.volume))
        {
            let what = "The primary does not answer. Ask a node that has a copy: see `emberfs volume list`.";
            found.entry((Health::Unavailable, what.into())).or_default().push(route.volume);
        }

        let problem = |((health, what), volumes)| Problem { health, what, volumes };
        let problems: Vec<_> = found.into_iter().rev().map(problem).collect();
        let health = problems.first().map_or(Health::Healthy, |worst| worst.health);
        Ok(Self { health, problems, node, engine })
    }

    fn screen(&self) -> String {
        let admin::Status { cluster, node, uptime, journal_fill, .. } = &self.node;
        let verdict = match self.health {
            Health::Healthy => "healthy: this node sees nothing wrong, and nothing needs you.",
            Health::Degraded => "DEGRADED: mail is being served, but see below.",
            Health::Unavailable => "UNAVAILABLE: some mail cannot be reached from this node now.",
        };
        let mut text = format!("{verdict}\n");
        for Problem { what, volumes, .. } in self.problems.iter().take(ROWS_MAX) {
            let _ = match volumes.as_slice() {
                [] => writeln!(text, "  - {what}"),
                [volume] => writeln!(text, "  - {}: {what}", self.path_of(*volume)),
                [volume, rest @ ..] => {
                    writeln!(text, "  - {} and {} more: {what}", self.path_of(*volume), rest.len())
                }
            };
        }
        let (minutes, fill) = (uptime.as_secs() / 60, journal_fill * 100.0);
        let _ = writeln!(
            text,
            "\nnode {node} of {cluster}, up {}:{:02}:{:02}, journal {fill:.0}% full, {} fenced processes",
            minutes / 60,
            minutes % 60,
            uptime.as_secs() % 60,
            self.engine.fenced_processes,
        );
        text + &self.copies() + &self.library()
    }

    /// The busiest of the processes that use the client library.
    fn library(&self) -> String {
        let mut processes: Vec<_> = self.node.library.processes.iter().collect();
        if processes.is_empty() {
            return "\nNo process is using the client library: see `emberfs exec`.".into();
        }
        processes.sort_by_key(|process| Reverse(process.counts.served));
        let mut text = String::from("\npid      calls       by library  open files  command\n");
        for process in processes.iter().take(PROCESSES_MAX) {
            let (pid, files) = (process.pid, process.open_files);
            let calls = process.counts.served.saturating_add(process.counts.passed);
            let share =
                format!("{:.1}%", process.counts.served as f64 * 100.0 / calls.max(1) as f64);
            let command = fs::read(format!("/proc/{pid}/comm")).unwrap_or_default();
            let command = command.trim_ascii_end().escape_ascii();
            let _ = writeln!(text, "{pid:<7}  {calls:<10}  {share:<10}  {files:<10}  {command}");
        }
        if processes.len() > PROCESSES_MAX {
            let _ = writeln!(text, "and {} more: see --json", processes.len() - PROCESSES_MAX);
        }
        text
    }

    fn copies(&self) -> String {
        let mut copies: Vec<_> = self.engine.replication.volumes.iter().collect();
        if copies.is_empty() {
            return "It holds no copies, and forwards every call.".into();
        }
        copies.sort_by_cached_key(|copy| {
            let first = self.problems.iter().position(|p| p.volumes.contains(&copy.volume));
            first.unwrap_or(usize::MAX)
        });
        let mut text =
            String::from("\nrole       epoch  committed  undigested  others                path\n");
        for copy in copies.iter().take(ROWS_MAX) {
            let VolumeStatus { role, epoch, committed, .. } = copy;
            let (role, path) = (format!("{role:?}").to_lowercase(), self.path_of(copy.volume));
            let undigested = copy.last.index.0.saturating_sub(copy.digested.0);
            let others = others(copy);
            let _ = writeln!(
                text,
                "{role:<9}  {epoch:<5}  {committed:<9}  {undigested:<10}  {others:<20}  {path}"
            );
        }
        if copies.len() > ROWS_MAX {
            let _ = writeln!(text, "and {} more: see --json", copies.len() - ROWS_MAX);
        }
        text
    }

    fn path_of(&self, volume: VolumeId) -> &str {
        self.node
            .placements
            .iter()
            .find(|found| found.volume == volume)
            .map_or("?", |found| &found.path)
    }
}

fn others(copy: &VolumeStatus) -> String {
    match copy.primary {
        Some(primary) if copy.role == RoleName::Replica => format!("led by {primary}"),
        _ => list(copy.replicas.iter().map(|replica| match replica {
            _ if !replica.live => format!("{} silent", replica.node),
            _ if replica.degraded || !replica.trusted => format!("{} behind", replica.node),
            _ => format!("{} in sync", replica.node),
        })),
    }
}

fn node_problems(
    node: &admin::Status,
    engine: &emberfs_engine::Status,
) -> impl Iterator<Item = (Health, String)> {
    [
        (
            node.placements.is_empty(),
            Health::Unavailable,
            "This node has not heard from the map. Check etcd, and `map` in the configuration.",
        ),
        (
            engine.replication.stalled,
            Health::Degraded,
            "This node's disk hangs, so it is giving up what it leads. Check the disk.",
        ),
        (
            engine.replication.space_low,
            Health::Degraded,
            "This node's disk is full, so writes to its volumes fail. Delete files, or enlarge it.",
        ),
        (
            node.journal_fill > JOURNAL_HIGH,
            Health::Degraded,
            "The journal is nearly full, so heavy writers are slowed. If this lasts, check the disk.",
        ),
    ]
    .into_iter()
    .filter(|&(is_so, ..)| is_so)
    .map(|(_, health, what)| (health, what.into()))
}

fn copy_problems(copy: &VolumeStatus, mount: &Path) -> Vec<(Health, String)> {
    let mut problems = Vec::new();
    if let Some(cause) = &copy.waiting_for {
        let what = match cause {
            WaitingFor::Map => {
                "No primary until the map answers. If this lasts, check etcd.".into()
            }
            WaitingFor::Promise(_) => "No primary until the old lease runs out, in seconds.".into(),
            WaitingFor::Quorum => {
                "No second copy answers. Bring back a node, or the network to it.".into()
            }
            WaitingFor::Copies(nodes) => match nodes.as_slice() {
                [] => "The copies are choosing a primary.".into(),
                [node] => format!(
                    "Recovery waits for node {node}. Start it, or if it will never return, \
                     run: emberfs give-up {node} {}",
                    mount.display()
                ),
                _ => format!(
                    "Recovery waits for nodes {}. Start them, or check the network.",
                    list(nodes)
                ),
            },
        };
        problems.push((Health::Unavailable, what));
    }
    let mut degraded = |what: String| problems.push((Health::Degraded, what));
    let is_behind = !copy.trusted || copy.incomplete || copy.importing_from.is_some();
    if is_behind && copy.waiting_for.is_none() {
        degraded("This node's copy is catching up by itself.".into());
    }
    if copy.damaged_files > 0 {
        degraded("Damaged files are being repaired from a peer. Check this node's disk.".into());
    }
    for replica in &copy.replicas {
        let node = replica.node;
        if !replica.live {
            degraded(format!(
                "Node {node} is silent, so there is no copy to spare. Bring it back."
            ));
        } else if replica.degraded || !replica.trusted {
            degraded(format!(
                "Node {node} is catching up. Until it has, there is no copy to spare."
            ));
        }
    }
    problems
}
