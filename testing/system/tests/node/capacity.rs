//! More than the journal holds, more than the disk does, and more callers than one thread wakes.

use std::io::ErrorKind;
use std::path::Path;
use std::{fs, thread};

use emberfs_harness::{Cluster, wait_for};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use tempfile::TempDir;

use crate::{CACHE_MB, JOURNAL_MB, assert_everywhere, deliver, mail, small_cluster};

const MB: usize = 1 << 20;

/// The daemon's own memory in MiB: not the mapped journal, nor the kernel's cache.
fn heap_mb(cluster: &Cluster, node: u32) -> usize {
    let status =
        fs::read_to_string(format!("/proc/{}/status", cluster.pid(node).unwrap())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() / 1024
}

#[test]
fn ten_journals_of_mail_pass_through_bounded_memory() {
    const MAILBOXES: usize = 16;
    const MESSAGE: usize = 64 << 10;
    const MESSAGES: usize = 10 * JOURNAL_MB * MB / MESSAGE;
    // The journal's records are in memory too, and as many again for a replica that is behind.
    const HEAP_MB: usize = 2 * JOURNAL_MB + CACHE_MB + 64;
    let cluster = small_cluster().start().unwrap();
    for number in 0..MESSAGES {
        let mailbox = cluster.mount(1).join((number % MAILBOXES).to_string());
        deliver(&mailbox, &mail(number as u64, MESSAGE)).unwrap();
        if number % 256 == 255 {
            for node in cluster.nodes() {
                let heap = heap_mb(&cluster, node);
                assert!(heap < HEAP_MB, "node {node} has {heap} MB after {number} messages");
            }
        }
    }
    for mailbox in 0..MAILBOXES {
        let numbers = (mailbox..MESSAGES).step_by(MAILBOXES);
        let expected: Vec<_> = numbers.flat_map(|number| mail(number as u64, MESSAGE)).collect();
        assert_everywhere(&cluster, &mailbox.to_string(), &expected);
    }
}

#[test]
fn many_callers_each_get_their_own_answers() {
    let cluster = small_cluster().start().unwrap();
    // This gives the node completion threads, however few cores there are.
    let config = cluster.node_dir(2).join("config.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("\"auto\"", "\"always\""))
        .unwrap();
    cluster.kill(2).unwrap();
    cluster.start(2).unwrap();
    thread::scope(|scope| {
        for caller in 0..24 {
            let path = cluster.mount(2).join(caller.to_string());
            scope.spawn(move || {
                assert_eq!(fs::read(&path).unwrap_err().kind(), ErrorKind::NotFound);
                let message = mail(caller, 1000 * caller as usize);
                deliver(&path, &message).unwrap();
                for _ in 0..50 {
                    assert!(fs::read(&path).unwrap() == message);
                }
            });
        }
    });
}

pub struct SmallDisk(TempDir);

impl SmallDisk {
    pub fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        mount("small", dir.path(), "tmpfs", MountFlags::empty(), c"size=512m").unwrap();
        Self(dir)
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        _ = unmount(self.0.path(), UnmountFlags::DETACH);
    }
}

#[test]
fn a_full_disk_gives_enospc_loses_nothing_and_can_be_emptied() {
    let disk = SmallDisk::new();
    let cluster = small_cluster().under(disk.path()).start().unwrap();
    let path = |number: u64| cluster.mount(1).join(number.to_string());
    let fail = |number| Some((number, deliver(&path(number), &mail(number, MB)).err()?));
    let (confirmed, error) = (0..512).find_map(fail).expect("the disk fills");
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert!(confirmed > 20, "only {confirmed} MB fitted");
    let says = |node, text: &str| {
        crate::status(&cluster, node).problems().iter().any(|it| it.what.starts_with(text))
    };
    // The nodes share the disk, but each counts the room that it can reclaim, so one may find enough.
    let is_named = |node| says(1, &format!("Node {node}'s disk is full"));
    let is_right = |node| is_named(node) == says(node, "This node's disk is full");
    let is_told = || (is_named(2) || is_named(3)) && is_right(2) && is_right(3);
    wait_for("the primary to name the replicas' full disks", || is_told().then_some(())).unwrap();

    cluster.nodes().for_each(|node| cluster.kill(node).unwrap());
    cluster.nodes().for_each(|node| cluster.start(node).unwrap());
    for number in 0..confirmed {
        assert_everywhere(&cluster, &number.to_string(), &mail(number, MB));
        fs::remove_file(path(number)).unwrap();
    }
    let has_room = || fs::write(path(0), mail(0, 8 * MB)).ok();
    wait_for("deleting to make room", has_room).unwrap();
    assert_everywhere(&cluster, "0", &mail(0, 8 * MB));
}
