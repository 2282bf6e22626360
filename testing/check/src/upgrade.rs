//! A rolling upgrade between two builds, a rollback, and a finalized upgrade, as the runbook has
//! them. None of this is a fault, so no call may fail.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use emberfs_harness::{Builds, Cluster};

/// How long the clients work with each mixture of builds.
const MIXTURE_LASTS: Duration = Duration::from_millis(500);

/// Takes a cluster that runs the installed build through all the steps.
pub fn play(builds: &Builds, cluster: &Cluster) -> Result<()> {
    let try_to_finalize = || cluster.emberfs(&[&"finalize", &cluster.mount(1)]);
    let (_, old) = protocol(cluster, 1)?;
    for step in ["upgrade", "rollback", "second upgrade"] {
        builds.install_other()?;
        for node in cluster.nodes() {
            let (in_use, newest) = reload(cluster, node, step)?;
            ensure!(in_use == old, "node {node} uses protocol {in_use} before it is finalized");
            ensure!(
                (newest == old) == (step == "rollback"),
                "after the {step}, node {node} supports protocol {newest}, and before, {old}"
            );
            let is_mixed = node != *cluster.nodes().end();
            ensure!(!is_mixed || try_to_finalize().is_err(), "a mixed cluster has been finalized");
        }
    }
    finalize(cluster)
}

/// Finalizes a cluster whose nodes all run the new build.
pub fn finalize(cluster: &Cluster) -> Result<()> {
    let (old, new) = protocol(cluster, 1)?;
    ensure!(old < new, "the cluster is at protocol {new} before it is finalized");
    cluster.emberfs(&[&"finalize", &cluster.mount(1)])?;
    eprintln!("finalized from protocol {old} to {new}");
    // This has the new build read back what it has stored, and the others take over from it.
    thread::sleep(MIXTURE_LASTS);
    reload(cluster, 1, "restart")?;
    cluster.nodes().try_for_each(|node| {
        let (in_use, newest) = protocol(cluster, node)?;
        ensure!(in_use == newest, "node {node} still uses protocol {in_use}");
        Ok(())
    })
}

/// Replaces a node's daemon, and gives it a volume to lead, so that each build leads the other.
fn reload(cluster: &Cluster, node: u32, step: &str) -> Result<(u64, u64)> {
    cluster.reload(node)?;
    cluster.wait_until_healthy()?;
    if cluster.locate(&cluster.mount(node))?.replicas.iter().any(|copy| copy.0 == node) {
        cluster.move_volume(&cluster.mount(node), node)?;
    }
    thread::sleep(MIXTURE_LASTS);
    let (in_use, newest) = protocol(cluster, node)?;
    eprintln!("{step} of node {node}: it uses protocol {in_use}, and supports {newest}");
    Ok((in_use, newest))
}

/// The version that a node uses, and the newest that it supports.
fn protocol(cluster: &Cluster, node: u32) -> Result<(u64, u64)> {
    let protocol = &cluster.status(node)?["protocol"];
    protocol["in_use"].as_u64().zip(protocol["newest"].as_u64()).context("it reports no protocol")
}
