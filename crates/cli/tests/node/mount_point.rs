//! Nothing can be written to the directory below a node's mount, even by root.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::Instant;

use emberfs_daemon::{Config, mounts};
use emberfs_harness::{Cluster, HANG_TIMEOUT, Signal, deliver, send_signal, wait_for};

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

#[test]
fn no_file_is_missing_while_a_new_supervisor_replaces_a_dead_mount() {
    let cluster = small_cluster().start().unwrap();
    let (point, inbox) = (cluster.mount(2), cluster.mount(2).join("inbox"));
    deliver(&inbox, b"mail").unwrap();
    let options = || {
        let table = fs::read_to_string("/proc/self/mountinfo").unwrap();
        let ours = table.lines().filter(|line| line.contains(&format!(" {} ", point.display())));
        let describe = |line: &str| {
            (line.split(' ').nth(5).map(String::from), line.split(" - ").nth(1).map(String::from))
        };
        ours.map(describe).collect::<Vec<_>>()
    };
    let before = options();
    let mut supervisor = None::<Child>;
    for _ in 0..3 {
        send_signal(cluster.supervisor(2).unwrap(), Signal::KILL).unwrap();
        let is_dead =
            || fs::metadata(&inbox).err().filter(|it| it.kind() == ErrorKind::NotConnected);
        wait_for("the mount to die", is_dead).unwrap();
        let began = Instant::now();
        while let Err(error) = fs::metadata(&inbox) {
            assert_ne!(error.kind(), ErrorKind::NotFound);
            assert!(began.elapsed() < HANG_TIMEOUT, "{error}");
            // A start fails for as long as the old daemon holds the data directory.
            if supervisor.as_mut().is_none_or(|it| it.try_wait().unwrap().is_some()) {
                let mut node = cluster.command();
                node.args(["node", "--config"]).arg(cluster.node_dir(2).join("config.toml"));
                supervisor = Some(node.stderr(Stdio::null()).spawn().unwrap());
            }
        }
    }
    assert_eq!(options(), before);
}
