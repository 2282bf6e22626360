//! Real nodes, given bad input, damaged disks and sudden deaths.

mod absence;
mod bad_input;
mod capacity;
mod damage;
mod ended_mounts;
mod fixed_names;
mod fuzz;
mod impostors;
mod invalidator;
mod local_users;
mod missing_disks;
mod mount_point;
mod moves;
mod owners;
mod quota;
mod requirements;
mod restart;
mod shards;
mod sick_disks;
mod slow_disks;
mod watchdog;

use std::fs;

use emberfs_admin::{self as admin, Config, Request, Response, Status};
use emberfs_harness::{Builder, Cluster, deliver, wait_for};
use emberfs_system::EMBERFS;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

const JOURNAL_MB: usize = 32;
const CACHE_MB: usize = 32;

fn small_cluster() -> Builder {
    let sizes = [format!("--journal-mb={JOURNAL_MB}"), format!("--cache-mb={CACHE_MB}")];
    Cluster::builder(*EMBERFS).options(sizes)
}

fn config(cluster: &Cluster, node: u32) -> Config {
    Config::load(&cluster.node_dir(node).join("config.toml")).unwrap()
}

fn status(cluster: &Cluster, node: u32) -> Status {
    match admin::ask(&cluster.mount(node), &Request::Status) {
        Ok(Response::Status(status)) => *status,
        other => panic!("node {node} gave no status: {other:?}"),
    }
}

/// Bytes that occur nowhere else.
fn mail(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Reads a file on every node. A node may fail for a while, but never give other bytes.
#[track_caller]
fn assert_everywhere(cluster: &Cluster, name: &str, expected: &[u8]) {
    for node in cluster.nodes() {
        let found = wait_for(name, || fs::read(cluster.mount(node).join(name)).ok()).unwrap();
        assert!(found == expected, "node {node} has other bytes in {name}");
    }
}

#[track_caller]
fn wait_for_log(cluster: &Cluster, node: u32, text: &str) {
    let log = || fs::read_to_string(cluster.node_dir(node).join("log")).unwrap();
    wait_for(text, || log().contains(text).then_some(())).unwrap();
}
