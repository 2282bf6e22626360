//! Nothing can be written to the directory below a node's mount, even by root.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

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
    let mut cluster = small_cluster().start().unwrap();
    stop_node(&cluster, 2);
    assert_accepts_nothing(&cluster.mount(2));
    cluster.start(2).unwrap();
    wait_for("the new mount", || deliver(&cluster.mount(2).join("inbox"), b"kept").ok()).unwrap();

    // A directory with contents is not sealed, so it stays covered.
    cluster.stop(Signal::TERM).unwrap();
    fs::create_dir(cluster.mount(3).join("ada")).unwrap();
    cluster.run().unwrap();
    stop_node(&cluster, 3);
    assert_accepts_nothing(&cluster.mount(3));
}

#[test]
fn a_mount_point_that_a_power_cut_leaves_bare_accepts_nothing() {
    let cluster = small_cluster().start().unwrap();
    stop_node(&cluster, 2);
    let point = cluster.mount(2);
    _ = Command::new("chattr").arg("-i").arg(&point).status();
    let file = cluster.node_dir(2).join("config.toml");
    fs::write(&file, Config { faults: false, ..config(&cluster, 2) }.to_toml()).unwrap();
    let mut node = cluster.command();
    node.args(["node", "--config"]).arg(file);
    let mut node = node.stderr(Stdio::null()).spawn().unwrap();
    wait_for("the new mount", || cluster.status(2).ok()).unwrap();
    node.kill().and_then(|()| node.wait()).unwrap();
    emberfs_fuse::unmount(&point).unwrap();
    assert_accepts_nothing(&point);
}

#[test]
fn the_directory_of_a_development_cluster_can_be_removed_however_it_ends() {
    for signal in [Signal::TERM, Signal::KILL] {
        let mut cluster = small_cluster().start().unwrap();
        stop_node(&cluster, 2);
        cluster.start(2).unwrap();
        cluster.wait_until_healthy().unwrap();
        cluster.stop(signal).unwrap();
        for point in cluster.nodes().map(|node| cluster.mount(node)) {
            wait_for("the mount to go", || {
                mounts::containing(&point).ok()?.is_none().then_some(())
            })
            .unwrap();
            fs::remove_dir(point).unwrap();
        }
    }
}
