//! The faults that are in force in a development cluster. They persist across restarts of its
//! daemons.
//!
//! Each node gets its faults in two ways: in a file that a new daemon reads at startup, and through
//! the admin socket for the running daemon. Both ends of a cut link drop its traffic, so a cut
//! takes effect at once even if one end is frozen.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::time::Duration;

use anyhow::{Context, Result};
use emberfs_admin::{self as admin, Fault, Request};
use emberfs_types::NodeId;
use serde::{Deserialize, Serialize};

use super::{Layout, Process};
use emberfs::files::{self, PUBLIC};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Faults {
    /// The links that drop everything, as (sender, receiver).
    cuts: BTreeSet<(NodeId, NodeId)>,
    flush_delay: BTreeMap<NodeId, Duration>,
    digest_bytes_per_second: BTreeMap<NodeId, u64>,
    full_disks: BTreeSet<NodeId>,
}

impl Faults {
    pub fn cut(&mut self, sender: NodeId, receiver: NodeId) {
        self.cuts.insert((sender, receiver));
    }

    pub fn slow(&mut self, node: NodeId, flush_delay: Option<Duration>, digestion: Option<u64>) {
        self.flush_delay.extend(flush_delay.map(|delay| (node, delay)));
        self.digest_bytes_per_second.extend(digestion.map(|rate| (node, rate)));
    }

    pub fn fill(&mut self, node: NodeId) {
        self.full_disks.insert(node);
    }

    pub fn heal(&mut self, node: NodeId) {
        self.cuts.retain(|&(sender, receiver)| sender != node && receiver != node);
        self.flush_delay.remove(&node);
        self.digest_bytes_per_second.remove(&node);
        self.full_disks.remove(&node);
    }

    /// Changes the faults of a running cluster.
    pub fn change(layout: &Layout, nodes: &[NodeId], change: impl FnOnce(&mut Self)) -> Result<()> {
        let one_at_a_time = File::open(layout.dir())?;
        one_at_a_time.lock()?;
        let before: Self = match fs::read(layout.faults()) {
            Ok(bytes) => serde_json::from_slice(&bytes)?,
            Err(_) => Self::default(),
        };
        let mut after = before.clone();
        change(&mut after);
        files::write(&layout.faults(), &serde_json::to_string(&after)?, PUBLIC)?;
        for &node in nodes {
            let share = after.share(node, nodes);
            if share != before.share(node, nodes) {
                impose(layout, node, share).with_context(|| format!("cannot tell node {node}"))?;
            }
        }
        Ok(())
    }

    /// What brings a node from any faults to its present ones, without a gap in a cut that stays.
    fn share(&self, node: NodeId, nodes: &[NodeId]) -> Vec<Fault> {
        let those =
            |test: &dyn Fn(NodeId) -> bool| nodes.iter().copied().filter(|&n| test(n)).collect();
        let is_mute = |peer| self.cuts.contains(&(node, peer));
        let is_deaf = |peer| self.cuts.contains(&(peer, node));
        vec![
            Fault::Cut { to: those(&is_mute), from: those(&is_deaf) },
            Fault::Heal(those(&|peer| peer != node && !is_mute(peer) && !is_deaf(peer))),
            Fault::SlowDisk(self.flush_delay.get(&node).copied().unwrap_or_default()),
            Fault::HoldDigestion(self.digest_bytes_per_second.get(&node).copied()),
            Fault::FullDisk(self.full_disks.contains(&node)),
        ]
    }
}

fn impose(layout: &Layout, node: NodeId, share: Vec<Fault>) -> Result<()> {
    let runtime_dir = layout.load_config(node)?.runtime_dir();
    files::make_dir(&runtime_dir)?;
    files::write(&runtime_dir.join(admin::FAULTS_FILE), &serde_json::to_string(&share)?, PUBLIC)?;
    for request in share.into_iter().map(Request::Fault) {
        let told = match Process::daemon(layout, node) {
            None => return Ok(()),
            Some(daemon) if daemon.is_frozen() => admin::tell_at(&runtime_dir, &request),
            Some(_) => admin::ask_at(&runtime_dir, &request).map(drop),
        };
        match told {
            // It is just starting or ending, and the file speaks to the daemon that comes up.
            Ok(()) | Err(admin::Error::Unreachable(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
