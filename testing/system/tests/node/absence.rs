//! A node that cannot use its copies serves its mount as a client, and takes them up again by itself.

use std::fs::{self, File};
use std::path::PathBuf;

use emberfs_admin::health::Health;
use emberfs_admin::{self as admin, Request, Response};
use emberfs_harness::{Cluster, wait_for};
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::mount::{MountFlags, UnmountFlags, mount_bind, mount_remount, unmount};

use crate::{assert_everywhere, config, deliver, small_cluster, status};

/// Kills node 1, which is the primary, and has it start under a `fault`, which lasts until it is dropped.
fn expect_service_during<T>(phrase: &str, fault: impl FnOnce(&Cluster) -> T) {
    let cluster = small_cluster().start().unwrap();
    let inbox = |node| cluster.mount(node).join("inbox");
    cluster.wait_until_healthy().unwrap();
    deliver(&inbox(1), b"1").unwrap();
    cluster.kill(1).unwrap();
    let fault = fault(&cluster);
    cluster.start(1).unwrap();
    cluster.wait_for_takeover(2, 1).unwrap();
    let ask = || match admin::ask(&cluster.mount(1), &Request::Status) {
        Ok(Response::Status(status)) if status.is_ready() => Some(status),
        _ => None,
    };
    let own = wait_for("the node to serve", ask).unwrap();
    assert!(own.problems().iter().any(|it| it.what.contains(phrase)), "{:?}", own.problems());
    assert!(own.engine.replication.volumes.is_empty());
    assert_everywhere(&cluster, "inbox", b"1");
    deliver(&inbox(1), b"2").unwrap();
    assert_everywhere(&cluster, "inbox", b"12");
    let primary = cluster.locate(&cluster.mount(2)).unwrap().primary.0;
    assert_eq!(status(&cluster, primary).health(), Health::Degraded);

    // The absent copy does not count, so nothing is confirmed on one disk.
    let replica = 5 - primary;
    cluster.kill(replica).unwrap();
    assert!(deliver(&cluster.mount(primary).join("other"), b"mail").is_err());
    cluster.start(replica).unwrap();

    drop(fault);
    wait_for("the copies", || ask().filter(|it| it.absence.is_none())).unwrap();
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(2), 1).unwrap();
    assert_everywhere(&cluster, "inbox", b"12");
    cluster.emberfs(&[&"fsck", &cluster.mount(1)]).unwrap();
}

#[test]
fn a_node_serves_its_mount_while_its_index_is_rebuilt() {
    /// A rebuild first reads the spare tables, and so waits while this pipe among them is open.
    struct Delay(PathBuf, #[expect(dead_code, reason = "it holds the pipe open")] File);
    impl Drop for Delay {
        fn drop(&mut self) {
            _ = fs::remove_file(&self.0);
        }
    }
    expect_service_during("its index is being rebuilt", |cluster| {
        let store = config(cluster, 1).store_dir();
        let pipe = store.join("index/spare/pipe");
        File::create(store.join("rebuild-index")).unwrap();
        mkfifoat(CWD, &pipe, Mode::RUSR | Mode::WUSR).unwrap();
        let file = File::options().read(true).write(true).open(&pipe).unwrap();
        Delay(pipe, file)
    });
}

#[test]
fn a_node_serves_its_mount_while_its_disk_refuses_writes() {
    struct ReadOnly(PathBuf);
    impl Drop for ReadOnly {
        fn drop(&mut self) {
            _ = unmount(&self.0, UnmountFlags::DETACH);
        }
    }
    expect_service_during("its disk has failed", |cluster| {
        let dir = config(cluster, 1).data_dir;
        mount_bind(&dir, &dir).unwrap();
        let mounted = ReadOnly(dir);
        mount_remount(&mounted.0, MountFlags::BIND | MountFlags::RDONLY, "").unwrap();
        mounted
    });
}
