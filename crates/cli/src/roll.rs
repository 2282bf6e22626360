//! `emberfs roll`: runs a command that restarts the node on each server in turn, through ssh.
//!
//! A reload or a reboot returns before the node has stopped, and `ok-to-stop` would then let the next one stop too.
//! So a server counts as done only once it has a daemon that started after the command did, and that is healthy.
//! A crash gives it such a daemon too, so after an order to reboot it must also be in another boot.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use emberfs_admin as admin;
use emberfs_admin::health::Health;
use emberfs_types::{Member, MemberState, NodeId};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::keys::Issuer;
use crate::output::print_with;
use crate::setup::host_of;
use crate::{node_id, remote};

const POLL: Duration = Duration::from_secs(1);
/// How long beyond `--wait` a server may take to answer.
const GRACE: Duration = Duration::from_secs(10);
/// The exit code of ssh if the connection fails or ends, as it does in a reboot.
const DISCONNECTED: i32 = 255;
const PRINT_BOOT_ID: &str = "sed 's/^/boot id /' /proc/sys/kernel/random/boot_id";

#[derive(Args)]
#[expect(clippy::struct_excessive_bools, reason = "they are flags")]
pub struct Arguments {
    /// The directory that `emberfs init` made
    #[arg(long)]
    dir: PathBuf,
    /// Only these nodes, separated by commas [default: all that have not been forgotten]
    #[arg(long, value_name = "NODES", value_delimiter = ',', value_parser = node_id)]
    nodes: Vec<NodeId>,
    /// How many servers restart together. Check yourself that etcd keeps a majority
    #[arg(long, value_enum, default_value_t = Unit::Node)]
    by: Unit,
    /// Cordon each node meanwhile, so that its users have left when its mail software stops
    #[arg(long)]
    cordon: bool,
    /// How long to wait for `ok-to-stop`, for the command, and for a node to be healthy again
    #[arg(long, value_name = "SECONDS", default_value = "15m", value_parser = admin::parse_seconds::<u32>)]
    wait: u32,
    /// Go on if a restarted node is only degraded, as when its backups are overdue
    #[arg(long)]
    allow_degraded: bool,
    /// The command reboots the server, so wait for that. This is implied if its last word is `reboot`
    #[arg(long)]
    reboots: bool,
    /// Show the order, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// A shell command that restarts or reloads the node
    #[arg(default_value = "systemctl reload emberfs")]
    command: String,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Unit {
    Node,
    Rack,
    Site,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let members = remote::members(&arguments.dir)?;
    let steps = arguments.steps(&members)?;
    if let Ok(issuer) = Issuer::open(&arguments.dir)
        && let Some(Member { node, .. }) =
            steps.iter().flatten().find(|it| issuer.has_shut_out(it.node))
    {
        bail!("node {node} is revoked; leave it out with --nodes");
    }
    for (done, step) in steps.iter().enumerate() {
        let nodes: Vec<_> = step.iter().map(|it| it.node).collect();
        if !arguments.dry_run {
            arguments.restart(step).with_context(|| {
                let left = numbers(steps[done..].iter().flatten());
                format!("the roll has stopped. To go on, give --nodes {left}")
            })?;
        }
        let verb = if arguments.dry_run { "Would restart" } else { "Restarted" };
        print_with(
            &format!("[{}/{}] {verb} {}.", done + 1, steps.len(), numbers(step.iter())),
            json!({ "nodes": nodes }),
        );
    }
    Ok(())
}

impl Arguments {
    /// The servers that restart together, in order.
    fn steps<'a>(&self, members: &'a [Member]) -> Result<Vec<Vec<&'a Member>>> {
        let present = || members.iter().filter(|it| it.state != MemberState::Forgotten);
        if let Some(node) = self.nodes.iter().find(|&&node| present().all(|it| it.node != node)) {
            bail!("there is no node {node}: see `emberfs node list`");
        }
        let mut steps = BTreeMap::<_, Vec<_>>::new();
        for member in present().filter(|it| self.nodes.is_empty() || self.nodes.contains(&it.node))
        {
            let Member { node, rack, site, .. } = member;
            let key = match self.by {
                Unit::Rack if rack.is_some() => (None, site, rack),
                Unit::Site if site.is_some() => (None, site, &None),
                _ => (Some(node), &None, &None),
            };
            steps.entry(key).or_default().push(member);
        }
        Ok(steps.into_values().collect())
    }

    /// This file exists while a roll has a node cordoned. So a later roll can tell that from an operator's cordon.
    /// It holds the version that the cordon gives the node's entry.
    fn cordon_note(&self, member: &Member) -> PathBuf {
        self.dir.join(format!("roll-cordoned-{}", member.node))
    }

    /// Forgets a roll's cordon if an operator has lifted it, even to set another. Those are two changes of the entry.
    fn discard_stale_note(&self, member: &Member) -> Result<()> {
        let note = self.cordon_note(member);
        let Ok(noted) = fs::read_to_string(&note) else { return Ok(()) };
        let is_same = noted.parse().is_ok_and(|it: u32| member.version.abs_diff(it) < 2);
        if !(member.is_cordoned && is_same) {
            fs::remove_file(&note).with_context(|| format!("cannot remove {}", note.display()))?;
        }
        Ok(())
    }

    fn deadline(&self) -> Instant {
        Instant::now() + Duration::from_secs(self.wait.into())
    }

    fn must(&self, member: &Member, line: &str) -> Result<()> {
        let status = run_on(member, line, self.deadline(), io::stderr(), Stdio::inherit())?;
        ensure!(status.success(), "`{line}` has failed on node {}", member.node);
        Ok(())
    }

    fn restart(&self, step: &[&Member]) -> Result<()> {
        for member @ Member { node, address, .. } in step {
            let status = status_of(member, self.deadline())?;
            ensure!(status.is_some(), "node {node} does not answer at {address}");
        }
        let cordoned = || step.iter().filter(|it| self.cordon_note(it).exists());
        let ok_to_stop =
            format!("emberfs ok-to-stop {} --wait {}", numbers(step.iter()), self.wait);
        let work = || {
            self.must(step[0], &ok_to_stop)?;
            // A roll can take hours, in which an operator may have cordoned the node.
            let members = remote::members(&self.dir)?;
            members.iter().try_for_each(|it| self.discard_stale_note(it))?;
            let was_cordoned = |node| members.iter().any(|it| it.node == node && it.is_cordoned);
            let in_step = members.iter().filter(|it| step.iter().any(|of| of.node == it.node));
            for member in in_step.filter(|it| self.cordon && !it.is_cordoned && !it.is_client) {
                let note = self.cordon_note(member);
                let version = (member.version + 1).to_string();
                fs::write(&note, version)
                    .with_context(|| format!("cannot write {}", note.display()))?;
                self.must(member, &format!("emberfs node cordon {}", member.node))?;
            }
            if self.cordon {
                self.must(step[0], &ok_to_stop)?;
            }
            thread::scope(|scope| {
                let running: Vec<_> =
                    step.iter().map(|it| scope.spawn(|| self.restart_one(it))).collect();
                running.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
            })?;
            for member in step {
                if self.cordon_note(member).exists() {
                    self.must(member, &format!("emberfs node uncordon {}", member.node))?;
                    fs::remove_file(self.cordon_note(member))?;
                } else if was_cordoned(member.node) {
                    eprintln!("emberfs: node {} stays cordoned, as it was before", member.node);
                }
            }
            anyhow::Ok(())
        };
        work().with_context(|| match numbers(cordoned()) {
            none if none.is_empty() => "the servers may not have restarted".into(),
            nodes => format!("these nodes may be cordoned until the roll goes on: {nodes}"),
        })
    }

    fn restart_one(&self, member: &Member) -> Result<()> {
        let node = member.node;
        let reboots = self.reboots || self.command.rsplit([' ', '/']).next() == Some("reboot");
        let old_boot = if reboots { boot_of(member, self.deadline())? } else { None };
        ensure!(old_boot.is_some() || !reboots, "cannot read the boot id of node {node}");
        let began = Instant::now();
        let status =
            run_on(member, &self.command, self.deadline(), io::stderr(), Stdio::inherit())?;
        ensure!(
            status.success() || status.code() == Some(DISCONNECTED),
            "the command has failed on node {node}"
        );
        let worst = if self.allow_degraded { Health::Degraded } else { Health::Healthy };
        let until = self.deadline();
        while reboots && boot_of(member, until)?.is_none_or(|it| Some(it) == old_boot) {
            ensure!(Instant::now() < until, "node {node} has not rebooted, or has not come back");
            thread::sleep(POLL);
        }
        loop {
            let elapsed = began.elapsed();
            match status_of(member, until)?.filter(|it| it.uptime < elapsed) {
                Some(status) if status.health <= worst => return Ok(()),
                _ if Instant::now() < until => thread::sleep(POLL),
                Some(NodeStatus { worst_problem, .. }) => {
                    bail!("node {node} has restarted, but is not healthy: {worst_problem}")
                }
                None => bail!("node {node} has not restarted, or has not come back"),
            }
        }
    }
}

/// The fields of `status --json` that every release has.
struct NodeStatus {
    uptime: Duration,
    health: Health,
    worst_problem: String,
}

/// A node's status, if it answers.
fn status_of(member: &Member, until: Instant) -> Result<Option<NodeStatus>> {
    let (printed, pipe) = io::pipe()?;
    let reader = thread::spawn(move || {
        let mut values = serde_json::Deserializer::from_reader(BufReader::new(printed)).into_iter();
        values.next().and_then(Result::ok)
    });
    run_on(member, "emberfs status --json", until, pipe, Stdio::null())?;
    let status: Option<Value> = reader.join().expect("it does not panic");
    Ok(status.filter(|it| it["node"] == member.node.0).and_then(|it| {
        Some(NodeStatus {
            uptime: Duration::deserialize(&it["uptime"]).ok()?,
            health: Health::deserialize(&it["health"]).ok()?,
            worst_problem: it["problems"][0]["what"].as_str().unwrap_or("?").into(),
        })
    }))
}

/// The id of a server's present boot, if it answers. Its shell may print other lines too.
fn boot_of(member: &Member, until: Instant) -> Result<Option<String>> {
    let (printed, pipe) = io::pipe()?;
    let reader = thread::spawn(move || {
        BufReader::new(printed).lines().map_while(Result::ok).find(|it| it.starts_with("boot id "))
    });
    let status = run_on(member, PRINT_BOOT_ID, until, pipe, Stdio::null())?;
    Ok(reader.join().expect("it does not panic").filter(|_| status.success()))
}

/// Runs a command on a server, and gives up on it soon after `until`.
fn run_on(
    member @ Member { node, .. }: &Member,
    line: &str,
    until: Instant,
    stdout: impl Into<Stdio>,
    stderr: Stdio,
) -> Result<ExitStatus> {
    let host =
        host_of(&member.address).with_context(|| format!("node {node} has a bad address"))?;
    let mut ssh = remote::ssh()?;
    let mut child =
        ssh.args(["--", host, line]).stdin(Stdio::null()).stdout(stdout).stderr(stderr).spawn()?;
    while Instant::now() < until + GRACE {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        }
        thread::sleep(POLL / 50);
    }
    child.kill()?;
    child.wait()?;
    bail!("`{line}` has not ended on node {node} within --wait, and may still be running there")
}

/// `2,3`, as commands take it.
fn numbers<'a>(members: impl Iterator<Item = &'a &'a Member>) -> String {
    members.map(|it| it.node.to_string()).collect::<Vec<_>>().join(",")
}
