//! A primary is lost, or only seems to be.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind::NotConnected;
use std::io::Write;
use std::process::Stdio;
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use emberfs_harness::{Cluster, Direction, Signal, send_signal, wait_for};
use emberfs_system::is_under_library;
use emberfs_types::LEASE_TERM;
use nix::fcntl::{FcntlArg, fcntl};

use crate::{assert_eio, assert_everywhere, cluster, in_time, inbox, read, save, until_leased};

/// Gives calls that have been started the time to reach a frozen daemon's queue.
const QUEUEING: Duration = Duration::from_millis(200);

/// The primary takes a write that no replica hears of, and is frozen until it has been replaced.
/// Gives another file that the writer has open, and the thread that closes the written one.
fn lose_a_write(cluster: &Cluster) -> (File, thread::JoinHandle<()>) {
    cluster.wait_for_library(1).unwrap();
    let kept = File::create(cluster.mount(1).join("other")).unwrap();
    kept.sync_all().unwrap();
    let closed = inbox(cluster, 1).unwrap();
    cluster.cut(1, None, Direction::Out).unwrap();
    // This goes through the kernel, and so needs no permit to log it.
    assert_eq!(rustix::io::write(&closed, b" lost"), Ok(5));
    // The close waits for the commit, and the node must be paused while it still has its lease.
    let closing = thread::spawn(|| drop(closed));
    cluster.pause(1).unwrap();
    cluster.heal(1).unwrap();
    cluster.wait_for_takeover(2, 1).unwrap();
    save(&inbox(cluster, 2).unwrap(), " newer").unwrap();
    (kept, closing)
}

/// The node would not hear of a `sync` that followed.
#[test]
fn no_change_through_the_bare_mount_returns_before_it_is_committed() {
    let cluster = cluster(3);
    let path = |name: &str| cluster.mount(1).join(name);
    for dir in ["a", "b", "c", "d"] {
        fs::create_dir(path(dir)).and_then(|()| fs::write(path(dir).join("file"), "x")).unwrap();
    }
    let file = inbox(&cluster, 1).unwrap();
    let changes: [&(dyn Fn() -> std::io::Result<()> + Sync); 5] = [
        &|| (&file).write_all(b" lost"),
        &|| fs::create_dir(path("a/new")),
        &|| fs::rename(path("b/file"), path("b/renamed")),
        &|| fs::remove_file(path("c/file")),
        &|| File::options().write(true).open(path("d/file"))?.set_len(0),
    ];
    cluster.cut(1, None, Direction::Both).unwrap();
    thread::scope(|scope| {
        for change in changes {
            scope.spawn(|| assert_eio(change().and_then(|()| Ok(rustix::fs::syncfs(&file)?))));
        }
    });
}

fn check_fence(come_back: impl Fn(&Cluster)) {
    if !is_under_library() {
        return;
    }
    let cluster = cluster(3);
    let (kept, closing) = lose_a_write(&cluster);
    come_back(&cluster);
    closing.join().unwrap();
    assert_everywhere(&cluster, "saved newer");
    assert_eio(inbox(&cluster, 1).unwrap().write(b" out of order"));
    save(&inbox(&cluster, 1).unwrap(), " told").unwrap();
    assert_eio((&kept).write(b"it fails for good"));
    assert_everywhere(&cluster, "saved newer told");
}

#[test]
fn a_paused_primary_has_its_late_write_refused_and_tells_the_writer_even_after_close() {
    check_fence(|cluster| cluster.resume(1).unwrap());
}

#[test]
fn a_writer_is_told_of_its_lost_write_even_by_a_restarted_daemon() {
    check_fence(|cluster| {
        cluster.kill(1).unwrap();
        cluster.start(1).unwrap();
    });
}

#[test]
fn a_writer_is_told_of_its_lost_write_even_through_a_new_mount() {
    if !is_under_library() {
        return;
    }
    let cluster = cluster(3);
    // Closing it would wait for the frozen daemon.
    let _kept = lose_a_write(&cluster);
    send_signal(cluster.supervisor(1).unwrap(), Signal::KILL).unwrap();
    let is_dead = || fs::metadata(cluster.mount(1)).err().filter(|it| it.kind() == NotConnected);
    wait_for("the mount to end", is_dead).unwrap();

    let mut node = cluster.command();
    node.args(["node", "--config"]).arg(cluster.node_dir(1).join("config.toml"));
    let mut node = node.stderr(Stdio::null()).spawn().unwrap();
    let written = wait_for("the new mount", || inbox(&cluster, 1).ok())
        .map(|mut file| file.write(b" out of order"));
    let told = inbox(&cluster, 1).and_then(|file| save(&file, " told"));
    send_signal(node.id(), Signal::TERM).unwrap();
    node.wait().unwrap();
    assert_eio(written.unwrap());
    told.unwrap();
    assert_eq!(fs::read_to_string(cluster.mount(2).join("inbox")).unwrap(), "saved newer told");
}

#[test]
fn a_paused_primary_and_a_paused_reader_wake_to_queued_reads_and_give_nothing_stale() {
    // Node 4 has no copy, so nodes 2 and 3 can take over without it.
    let cluster = cluster(4);
    let files = [1, 4].map(|node| inbox(&cluster, node).unwrap());
    until_leased(&cluster, 4, "lease_hits", || assert_eq!(read(&files[1]).unwrap(), "saved"));
    cluster.pause(4).unwrap();
    cluster.pause(1).unwrap();
    // They will wake knowing nothing, and hear nothing.
    cluster.cut(1, None, Direction::Both).unwrap();
    cluster.cut(4, None, Direction::Both).unwrap();
    cluster.wait_for_takeover(2, 1).unwrap();
    save(&inbox(&cluster, 2).unwrap(), " newer").unwrap();

    thread::scope(|scope| {
        let reads = files.each_ref().map(|file| scope.spawn(|| read(file)));
        thread::sleep(QUEUEING);
        cluster.resume(1).and(cluster.resume(4)).unwrap();
        thread::sleep(QUEUEING);
        cluster.heal(1).and(cluster.heal(4)).unwrap();
        for read in reads {
            match read.join().unwrap() {
                Ok(found) => assert_eq!(found, "saved newer"),
                failed => assert_eio(failed),
            }
        }
    });
    assert_everywhere(&cluster, "saved newer");
}

#[test]
fn descriptors_and_locks_on_other_machines_carry_on_through_a_takeover() {
    let all =
        libc::flock { l_type: libc::F_WRLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    let cluster = cluster(3);
    let [holder, rival] = [2, 3].map(|node| inbox(&cluster, node).unwrap());
    let unlinked = File::create_new(cluster.mount(3).join("draft")).unwrap();
    save(&unlinked, "nameless").unwrap();
    fs::remove_file(cluster.mount(3).join("draft")).unwrap();
    holder.lock().unwrap();
    fcntl(&holder, FcntlArg::F_OFD_SETLK(&all)).unwrap();

    cluster.kill(1).unwrap();
    // The call must be waiting when the takeover comes, with time in hand for a slow machine.
    thread::sleep(LEASE_TERM.saturating_sub(Duration::from_secs(1)));
    save(&holder, " through").unwrap();
    assert_eq!(read(&rival).unwrap(), "saved through");
    assert_eq!(read(&unlinked).unwrap(), "nameless");
    assert!(matches!(rival.try_lock(), Err(TryLockError::WouldBlock)));
    assert_eq!(fcntl(&rival, FcntlArg::F_OFD_SETLK(&all)), Err(nix::Error::EAGAIN));

    drop(holder);
    rival.lock().unwrap();
    fcntl(&rival, FcntlArg::F_OFD_SETLKW(&all)).unwrap();
    save(&rival, " after").unwrap();
}

#[test]
fn a_volume_that_has_lost_two_copies_fails_its_callers_within_one_wait_and_others_go_on() {
    let cluster = cluster(5);
    let dir = |node| cluster.mount(node).join("apart");
    cluster.emberfs(&[&"volume", &"create", &dir(4), &"--replicas=5,1"]).unwrap();
    let is_known = || cluster.locate(&dir(2)).ok().filter(|found| found.volume.0 != 0);
    wait_for("node 2 to hear of the volume", is_known).unwrap();
    save(&File::create(dir(2).join("mail")).unwrap(), "saved").unwrap();
    cluster.wait_until_healthy().unwrap();
    cluster.kill_together(&[4, 5]).unwrap();

    // The kernel lets one of these into the directory at a time, and their waits must not add up.
    let create = |name: u32| assert_eio(in_time(|| File::create(dir(2).join(name.to_string()))));
    thread::scope(|scope| {
        let callers: Vec<_> = (0..4).map(|name| scope.spawn(move || create(name))).collect();
        thread::sleep(QUEUEING);
        save(&inbox(&cluster, 2).unwrap(), " meanwhile").unwrap();
        assert!(!callers.iter().all(ScopedJoinHandle::is_finished), "it waited for them");
    });

    cluster.start(4).and(cluster.start(5)).unwrap();
    assert_eq!(wait_for("the volume", || fs::read(dir(2).join("mail")).ok()).unwrap(), b"saved");
}
