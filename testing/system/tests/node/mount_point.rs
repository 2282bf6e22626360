//! Nothing can be written to the directory below a node's mount, even by root.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use emberfs_admin::{Config, mounts};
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

/// Makes `command` run a stopped node as a real server would, without `faults`.
fn in_earnest(cluster: &Cluster, node: u32, mut command: Command) -> Command {
    let file = cluster.node_dir(node).join("config.toml");
    fs::write(&file, Config { faults: false, ..config(cluster, node) }.to_toml()).unwrap();
    command.args(["node", "--config"]).arg(file);
    command
}

fn start_in_earnest(cluster: &Cluster, node: u32, command: Command) -> Child {
    let child = in_earnest(cluster, node, command).stderr(Stdio::null()).spawn().unwrap();
    wait_for("the new mount", || cluster.status(node).ok()).unwrap();
    child
}

#[test]
fn a_real_node_that_stops_leaves_a_disconnected_mount_over_a_sealed_directory() {
    let cluster = small_cluster().start().unwrap();
    for (node, can_seal) in [(2, true), (3, false)] {
        let point = cluster.mount(node);
        stop_node(&cluster, node);
        _ = emberfs_fuse::unmount(&point);
        let mut command = Command::new("setpriv");
        command.args((!can_seal).then_some("--bounding-set=-linux_immutable"));
        command.arg(cluster.command().get_program());
        let mut supervisor = start_in_earnest(&cluster, node, command);
        send_signal(supervisor.id(), Signal::TERM).unwrap();
        supervisor.wait().unwrap();
        assert_accepts_nothing(&point);
        assert_eq!(fs::metadata(point.join("inbox")).unwrap_err().kind(), ErrorKind::NotConnected);
        emberfs_fuse::unmount(&point).unwrap();
        assert_eq!(mounts::containing(&point).unwrap(), None);
        if can_seal {
            assert_accepts_nothing(&point);
        }
    }
}

#[test]
fn a_node_does_not_hide_mail_that_was_delivered_before_its_first_start() {
    let cluster = small_cluster().start().unwrap();
    let point = cluster.mount(2);
    stop_node(&cluster, 2);
    _ = emberfs_fuse::unmount(&point);
    deliver(&point.join("inbox"), b"early").unwrap();
    for is_below_dead_mount in [false, true] {
        if is_below_dead_mount {
            emberfs_fuse::mount_dead(&point, "dead").unwrap();
        }
        let mut command = in_earnest(&cluster, 2, cluster.command());
        let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
        let has_ended = || {
            let status = node.try_wait().unwrap();
            status.map(|_| true).or_else(|| cluster.status(2).ok().map(|_| false))
        };
        if !wait_for("the node", has_ended).unwrap() {
            send_signal(node.id(), Signal::TERM).unwrap();
        }
        let said = String::from_utf8(node.wait_with_output().unwrap().stderr).unwrap();
        assert!(said.contains("would hide its files"), "{said}");
        if is_below_dead_mount {
            emberfs_fuse::unmount(&point).unwrap();
        }
        assert_eq!(fs::read(point.join("inbox")).unwrap(), b"early");
    }
}

#[test]
fn a_mount_point_that_a_power_cut_leaves_bare_accepts_nothing() {
    let cluster = small_cluster().start().unwrap();
    stop_node(&cluster, 2);
    let point = cluster.mount(2);
    let mut node = start_in_earnest(&cluster, 2, cluster.command());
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

/// A new id tells the primaries that the node has forgotten its old sessions.
#[test]
fn a_daemon_is_told_if_its_node_has_crashed_and_lost_the_recovery_table() {
    let cluster = small_cluster().start().unwrap();
    let runtime_dir = config(&cluster, 2).runtime_dir();
    let table_id = || fs::read(config(&cluster, 2).data_dir.join("table-id")).unwrap();
    for (has_crashed, is_table_lost) in [(false, true), (true, false), (true, true)] {
        let earlier_id = table_id();
        if has_crashed {
            let (processes, exists) = (cluster.processes(2).unwrap(), |pid| {
                Path::new(&format!("/proc/{pid}/exe")).exists()
            });
            cluster.kill_supervisor(2).unwrap();
            wait_for("the node to end", || (!processes.into_iter().any(exists)).then_some(()))
                .unwrap();
        } else {
            stop_node(&cluster, 2);
        }
        if is_table_lost {
            _ = fs::remove_file(runtime_dir.join("ledger"));
        }
        wait_for("the node to start", || cluster.start(2).ok()).unwrap();
        assert_eq!(table_id() != earlier_id, has_crashed && is_table_lost);
    }
}

#[test]
fn a_daemon_is_told_if_its_node_has_lost_both_the_recovery_table_and_its_disk() {
    let cluster = small_cluster().start().unwrap();
    let config = config(&cluster, 2);
    let table_id = || fs::read(config.data_dir.join("table-id")).unwrap();
    let earlier_id = table_id();
    stop_node(&cluster, 2);
    _ = fs::remove_file(config.runtime_dir().join("ledger"));
    fs::remove_dir_all(&config.data_dir).and_then(|()| fs::create_dir(&config.data_dir)).unwrap();
    wait_for("the node to start", || cluster.start(2).ok()).unwrap();
    assert_ne!(table_id(), earlier_id);
}
