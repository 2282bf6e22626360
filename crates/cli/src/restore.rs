//! `emberfs confirm-map`.
//!
//! After the map has been restored, each node writes back the newer entries that it knows, and then
//! checks in. Once all nodes have checked in, the map names the current copies. The operator must
//! confirm this, because the restored map may not list every node.

use std::path::PathBuf;
use std::thread;

use anyhow::{Result, ensure};
use clap::Args;

use emberfs_types::{MemberState, NodeId, Placement};

use crate::cluster::{Cluster, with_retries};
use crate::status::or_only_mount;
use crate::{list, node_id, print};

/// How many entries are written side by side.
const AT_ONCE: usize = 32;

#[derive(Args)]
pub struct Confirm {
    /// The mount of any node that is up [default: this server's mount]
    mount: Option<PathBuf>,
    /// Continue without these nodes. A volume loses writes if only they know its current copies
    #[arg(long, value_name = "NODES", value_delimiter = ',', value_parser = node_id)]
    without: Vec<NodeId>,
}

impl Confirm {
    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&or_only_mount(self.mount.as_deref())?)?;
        let mut members = cluster.members()?;
        members.retain(|it| it.state != MemberState::Forgotten && !self.without.contains(&it.node));
        let nodes: Vec<_> = members.iter().map(|member| member.node).collect();
        let unheard = with_retries(|| cluster.map.unheard(&nodes))?;
        ensure!(
            unheard.is_empty(),
            "the map has not heard from node {} since it was restored; start what you can, and \
             name the rest with --without",
            list(unheard)
        );
        // A node that has checked in has also restored the nodes that it knows, so the list may have grown.
        let is_known = |node| nodes.contains(&node) || self.without.contains(&node);
        let now = cluster.members()?;
        ensure!(
            now.iter().all(|it| it.state == MemberState::Forgotten || is_known(it.node)),
            "nodes are still being restored to the map; try again"
        );

        let mut restored = cluster.volumes()?;
        restored.retain(|entry| entry.is_restored);
        thread::scope(|scope| {
            let shares = restored.chunks(restored.len().div_ceil(AT_ONCE).max(1));
            let confirm =
                |share: &[Placement]| share.iter().try_for_each(|it| confirm(&cluster, it));
            let workers: Vec<_> = shares.map(|share| scope.spawn(move || confirm(share))).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("it does not panic"))
        })?;
        print(&format!("The map is confirmed. {} volumes were waiting for that.", restored.len()));
        Ok(())
    }
}

fn confirm(cluster: &Cluster, entry: &Placement) -> Result<()> {
    cluster.update(entry.clone(), |old| {
        old.is_restored.then(|| Placement { is_restored: false, ..old.clone() })
    })
}
