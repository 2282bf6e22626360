//! Nothing can be written to the directory below a node's mount, even by root.

use std::fs;
use std::path::Path;
use std::process::{Child, Stdio};

use emberfs_daemon::{Config, mounts};
use emberfs_harness::{Cluster, Signal, deliver, send_signal, wait_for};

use crate::{config, small_cluster};

fn stop_node(cluster: &Cluster, node: u32) {
    let supervisor = cluster.supervisor(node).unwrap();
    send_signal(supervisor, Signal::TERM).unwrap();
    let has_ended = || !Path::new(&format!("/proc/{supervisor}/exe")).exists();
    wait_for("the node to stop", || has_ended().then_some(())).unwrap();
}

#[track_caller]
fn assert_accepts_nothing(point: &Path) {
    assert!(deliver(&point.join("inbox"), b"lost").is_err());
    assert!(fs::create_dir_all(point.join("ada/Maildir")).is_err());
}

#[test]
fn root_cannot_deliver_below_the_mount_point_of_a_stopped_node() {
    let cluster = small_cluster().start().unwrap();
    stop_node(&cluster, 2);
    assert_accepts_nothing(&cluster.mount(2));
    cluster.start(2).unwrap();
    wait_for("the new mount", || deliver(&cluster.mount(2).join("inbox"), b"kept").ok()).unwrap();
}

/// Runs a stopped node as a real server would, without `faults`.
fn start_in_earnest(cluster: &Cluster, node: u32) -> Child {
    let file = cluster.node_dir(node).join("config.toml");
    fs::write(&file, Config { faults: false, ..config(cluster, node) }.to_toml()).unwrap();
    let mut command = cluster.command();
    let child = command.args(["node", "--config"]).arg(file).stderr(Stdio::null()).spawn().unwrap();
    wait_for("the new mount", || cluster.status(node).ok()).unwrap();
    child
}

#[test]
fn a_real_node_unmounts_only_a_directory_that_it_has_sealed() {
    let cluster = small_cluster().start().unwrap();
    for (node, has_contents) in [(2, false), (3, true)] {
        let point = cluster.mount(node);
        stop_node(&cluster, node);
        _ = emberfs_fuse::unmount(&point);
        if has_contents {
            fs::create_dir(point.join("ada")).unwrap();
        }
        let mut supervisor = start_in_earnest(&cluster, node);
        send_signal(supervisor.id(), Signal::TERM).unwrap();
        supervisor.wait().unwrap();
        assert_accepts_nothing(&point);
        assert_eq!(mounts::containing(&point).unwrap().is_some(), has_contents);
    }
}

#[test]
fn a_mount_point_that_a_power_cut_leaves_bare_accepts_nothing() {
    let cluster = small_cluster().start().unwrap();
    stop_node(&cluster, 2);
    let point = cluster.mount(2);
    let mut node = start_in_earnest(&cluster, 2);
    node.kill().and_then(|()| node.wait()).unwrap();
    emberfs_fuse::unmount(&point).unwrap();
    assert_accepts_nothing(&point);
}

#[test]
fn the_directory_of_a_development_cluster_can_be_removed_however_it_ends() {
    for signal in [Signal::TERM, Signal::KILL] {
        let mut cluster = small_cluster().start().unwrap();
        stop_node(&cluster, 2);
        cluster.stop(signal).unwrap();
        _ = emberfs_fuse::unmount(&cluster.mount(2));
        for point in cluster.nodes().map(|node| cluster.mount(node)) {
            wait_for("the mount to go", || {
                mounts::containing(&point).ok()?.is_none().then_some(())
            })
            .unwrap();
            fs::remove_dir(point).unwrap();
        }
    }
}
