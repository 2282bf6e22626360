//! A node makes no copy where its disk may only be missing, and confirms nothing into hidden files.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use emberfs_admin::{self as admin, Request, Response};
use emberfs_harness::{Cluster, wait_for};
use emberfs_system::EMBERFS;
use rustix::mount::{UnmountFlags, mount_bind, unmount};

use crate::{assert_everywhere, config, deliver, small_cluster};

struct Mounted(PathBuf);

impl Mounted {
    fn new(disk: &Path, point: &Path) -> Self {
        mount_bind(disk, point).unwrap();
        Self(point.into())
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        _ = unmount(&self.0, UnmountFlags::DETACH);
    }
}

/// Moves node 3's data to a directory that stands for a disk. Returns that, and its mount.
fn give_disk(cluster: &Cluster) -> (PathBuf, Mounted) {
    let (data, disk) = (config(cluster, 3).data_dir, cluster.node_dir(3).join("disk"));
    cluster.kill(3).unwrap();
    fs::rename(&data, &disk).unwrap();
    fs::create_dir(&data).unwrap();
    let mounted = Mounted::new(&disk, &data);
    cluster.start(3).unwrap();
    cluster.wait_until_healthy().unwrap();
    (disk, mounted)
}

fn cluster_with_mail() -> Cluster {
    let cluster = small_cluster().start().unwrap();
    cluster.wait_until_healthy().unwrap();
    deliver(&cluster.mount(1).join("inbox"), b"1").unwrap();
    cluster
}

/// Starts node 3 whenever it is down, until its reason for doing without its copies passes `test`.
fn wait_for_absence(cluster: &Cluster, test: impl Fn(Option<&str>) -> bool) {
    let is_so = || {
        _ = cluster.start(3);
        let Ok(Response::Status(status)) = admin::ask(&cluster.mount(3), &Request::Status) else {
            return None;
        };
        test(status.absence.as_deref()).then_some(())
    };
    wait_for("node 3's copies to go or return", is_so).unwrap();
}

fn expect_no_copy(cluster: &Cluster) {
    let config = config(cluster, 3);
    assert!(!config.data_dir.join("identity.toml").exists());
    assert!(!config.store_dir().join("index/CURRENT").exists());
    deliver(&cluster.mount(1).join("inbox"), b"2").unwrap();
}

fn expect_return(cluster: &Cluster) {
    wait_for_absence(cluster, |reason| reason.is_none());
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(1), 3).unwrap();
    assert_everywhere(cluster, "inbox", b"12");
}

#[test]
fn a_running_node_waits_for_a_disk_that_is_unmounted() {
    let cluster = cluster_with_mail();
    let (disk, mounted) = give_disk(&cluster);
    cluster.kill(3).unwrap();
    drop(mounted);
    wait_for_absence(&cluster, |reason| reason.is_some_and(|it| it.contains("is not mounted")));
    expect_no_copy(&cluster);
    assert_everywhere(&cluster, "inbox", b"12");
    let _mounted = Mounted::new(&disk, &config(&cluster, 3).data_dir);
    expect_return(&cluster);
}

#[test]
fn a_new_volume_gets_no_copy_on_a_node_without_its_disk() {
    let cluster = small_cluster().nodes(4).start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let (_, mounted) = give_disk(&cluster);
    cluster.kill(3).unwrap();
    drop(mounted);
    wait_for_absence(&cluster, |reason| reason.is_some());
    for name in ["a", "b", "c"] {
        let path = cluster.mount(1).join(name);
        cluster.emberfs(&[&"volume", &"create", &path]).unwrap();
        assert!(!cluster.locate(&path).unwrap().replicas.contains(&emberfs_types::NodeId(3)));
    }
}

fn check_start_without_disk(reason: &str, prepare: impl Fn(&Cluster)) {
    let cluster = cluster_with_mail();
    let (disk, mounted) = give_disk(&cluster);
    cluster.kill_supervisor(3).unwrap();
    drop(mounted);
    prepare(&cluster);
    let mut node = Command::new("timeout");
    node.arg("60").arg(*EMBERFS).args(["node", "--config"]);
    let output = node.arg(cluster.node_dir(3).join("config.toml")).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && complaint.contains(reason), "{complaint}");
    expect_no_copy(&cluster);
    let _mounted = Mounted::new(&disk, &config(&cluster, 3).data_dir);
    expect_return(&cluster);
}

#[test]
fn a_node_does_not_start_before_its_disk_is_mounted() {
    check_start_without_disk("is not mounted", |_| {});
}

#[test]
fn a_node_that_can_keep_no_record_does_not_start_before_its_disk_is_mounted() {
    check_start_without_disk("cannot record its disks", |cluster| {
        let record = cluster.node_dir(3).join("config.disks.json");
        fs::remove_file(&record).unwrap();
        fs::create_dir(&record).unwrap();
    });
}

#[test]
fn a_copy_that_a_mount_has_covered_does_not_count() {
    let cluster = cluster_with_mail();
    let other = cluster.node_dir(3).join("other");
    fs::create_dir(&other).unwrap();
    let mounted = Mounted::new(&other, &config(&cluster, 3).data_dir);
    wait_for_absence(&cluster, |reason| reason.is_some_and(|it| it.contains("covered by a mount")));
    expect_no_copy(&cluster);
    cluster.kill(2).unwrap();
    assert!(deliver(&cluster.mount(1).join("other"), b"mail").is_err());
    cluster.start(2).unwrap();
    drop(mounted);
    expect_return(&cluster);
}
