//! `emberfs roll`: runs a command that restarts the node on each server in turn, through ssh.
//!
//! A reload or a reboot returns before the node has stopped, and `ok-to-stop` would then let the next one stop too.
//! So a server counts as done only once it has a daemon that started after the command did.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use emberfs_admin as admin;
use emberfs_types::{Member, MemberState, NodeId};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::keys::Issuer;
use crate::output::print_with;
use crate::setup::host_of;
use crate::{node_id, remote};

const POLL: Duration = Duration::from_secs(1);
/// The exit code of ssh if the connection fails or ends, as it does in a reboot.
const DISCONNECTED: i32 = 255;

#[derive(Args)]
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
    /// How long to wait for `ok-to-stop`, and for a node to return
    #[arg(long, value_name = "SECONDS", default_value = "15m", value_parser = admin::parse_seconds::<u32>)]
    wait: u32,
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

    fn restart(&self, step: &[&Member]) -> Result<()> {
        for member in step {
            ensure!(
                uptime(member)?.is_some(),
                "node {} does not answer at {}",
                member.node,
                member.address
            );
        }
        let cordoned = step.iter().filter(|it| self.cordon && !it.is_cordoned);
        let ok_to_stop = || {
            must(
                step[0],
                &format!("emberfs ok-to-stop {} --wait {}", numbers(step.iter()), self.wait),
            )
        };
        ok_to_stop()?;
        let work = || {
            for member in cordoned.clone() {
                must(member, &format!("emberfs node cordon {}", member.node))?;
            }
            if self.cordon {
                ok_to_stop()?;
            }
            thread::scope(|scope| {
                let running: Vec<_> =
                    step.iter().map(|it| scope.spawn(|| self.restart_one(it))).collect();
                running.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
            })?;
            cordoned
                .clone()
                .try_for_each(|it| must(it, &format!("emberfs node uncordon {}", it.node)))
        };
        work().with_context(|| match numbers(cordoned.clone()) {
            none if none.is_empty() => "the servers may not have restarted".into(),
            nodes => format!("these nodes may still be cordoned: {nodes}"),
        })
    }

    fn restart_one(&self, member: &Member) -> Result<()> {
        let (node, began) = (member.node, Instant::now());
        let status = on(member, &self.command)?.status()?;
        ensure!(
            status.success() || status.code() == Some(DISCONNECTED),
            "the command has failed on node {node}"
        );
        let until = Instant::now() + Duration::from_secs(self.wait.into());
        loop {
            let elapsed = began.elapsed();
            if uptime(member)?.is_some_and(|it| it < elapsed) {
                return Ok(());
            }
            ensure!(Instant::now() < until, "node {node} has not restarted, or has not come back");
            thread::sleep(POLL);
        }
    }
}

/// For how long a node's daemon has run, if it answers.
fn uptime(member: &Member) -> Result<Option<Duration>> {
    let mut ask = on(member, "emberfs status --json")?;
    let printed = ask.stdout(Stdio::piped()).stderr(Stdio::null()).output()?.stdout;
    // It may be another release's, so only two fields are read.
    let status = serde_json::from_slice::<Value>(&printed).ok();
    let own = status.filter(|it| it["node"] == member.node.0);
    Ok(own.and_then(|it| Duration::deserialize(&it["uptime"]).ok()))
}

fn must(member: &Member, line: &str) -> Result<()> {
    ensure!(on(member, line)?.status()?.success(), "`{line}` has failed on node {}", member.node);
    Ok(())
}

/// What the server prints goes to the standard error.
fn on(member: &Member, line: &str) -> Result<Command> {
    let host = host_of(&member.address)
        .with_context(|| format!("node {} has a bad address", member.node))?;
    let mut command = remote::ssh()?;
    command.args(["--", host, line]).stdin(Stdio::null()).stdout(std::io::stderr());
    Ok(command)
}

/// `2,3`, as commands take it.
fn numbers<'a>(members: impl Iterator<Item = &'a &'a Member>) -> String {
    members.map(|it| it.node.to_string()).collect::<Vec<_>>().join(",")
}
