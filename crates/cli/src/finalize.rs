//! `emberfs finalize`, which ends an upgrade by raising the cluster version.
//!
//! The survey protects availability, not data. A node that is rolled back after it has answered is
//! refused by its peers, like one that was named in `--without`.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use emberfs_admin::{self as admin, Request};
use emberfs_types::{MemberState, NodeId, Version};

use crate::cluster::{Cluster, with_retries};
use crate::status::or_only_mount;
use crate::survey::Survey;
use crate::{list, node_id, print};

const POLL: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Args)]
pub struct Finalize {
    /// The mount of any node that is up [default: this server's mount]
    mount: Option<PathBuf>,
    /// Continue without these nodes. Each is refused by its peers until it has been upgraded
    #[arg(long, value_name = "NODES", value_delimiter = ',', value_parser = node_id)]
    without: Vec<NodeId>,
}

impl Finalize {
    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&or_only_mount(self.mount.as_deref())?)?;
        let me = cluster.config.node;
        ensure!(!self.without.contains(&me), "this is node {me}; run the command on another");
        let mut members = with_retries(|| cluster.map.members())?;
        members.retain(|it| it.state != MemberState::Forgotten && !self.without.contains(&it.node));
        let nodes = members.iter().map(|member| member.node);
        // The nodes that do not answer, or whose answer fails the test.
        let lagging = |survey: &Survey, test: &dyn Fn(admin::Protocol) -> bool| -> Vec<_> {
            let passes = |&node: &_| matches!(survey.of(node), Some(Ok(it)) if test(it.protocol));
            nodes.clone().filter(|node| !passes(node)).collect()
        };

        let mut survey = Survey::take(&cluster.config, &members)?;
        let newest = survey.answers().map(|(_, summary)| summary.protocol.newest).max();
        let newest = newest.context("no node answers; see `emberfs status --cluster`")?;
        // This release may be installed everywhere, and running nowhere.
        let version = newest.max(Version::NEWEST);
        let unready = lagging(&survey, &|it| it.newest == version);
        ensure!(
            unready.is_empty(),
            "these nodes are down, or do not support protocol version {version}: {}. Start them, \
             or upgrade and reload them, or name them with --without",
            list(unready)
        );

        let began = Instant::now();
        loop {
            let behind = lagging(&survey, &|it| it.in_use >= version);
            if behind.is_empty() {
                print(&format!("The cluster is at protocol version {version}."));
                return Ok(());
            }
            ensure!(
                began.elapsed() < TIMEOUT,
                "the upgrade is final, but these nodes have not confirmed it: {}. See their logs, \
                 and run the command again",
                list(behind)
            );
            admin::ask(
                &or_only_mount(self.mount.as_deref())?,
                &Request::Finalize(version, behind),
            )?;
            thread::sleep(POLL);
            survey = Survey::take(&cluster.config, &members)?;
        }
    }
}
