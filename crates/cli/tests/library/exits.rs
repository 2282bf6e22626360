//! Lock holders that exit, or are killed while the node still has a call of theirs.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use emberfs_harness::{Cluster, Signal, deliver, send_signal, wait_for};
use nix::sys::wait::waitpid;
use rustix::fs::{FlockOperation, OFlags, fcntl_lock};

use crate::faults::signal;
use crate::{Child, LAZY, builder, check_alone, check_alone_with, raw_contents, raw_open};

/// Kills a process that holds a lock in one volume, while its `change` to `list` in another waits
/// for the lease that a frozen node has on it. The next holder must not see that file change.
fn kill_holder_during(cluster: &Cluster, change: impl FnOnce(&Path)) {
    let (top, locks) = (cluster.mount(1), cluster.mount(1).join("locks"));
    cluster.emberfs(&[&"volume", &"create", &"--primary=1", &locks]).unwrap();
    cluster.wait_until_healthy().unwrap();
    deliver(&top.join("list"), b"old").unwrap();
    deliver(&top.join("new"), b"renamed").unwrap();
    let take_lock = || {
        let guard = File::create(locks.join("guard")).unwrap();
        guard.lock().unwrap();
        guard
    };
    let frozen = cluster.pid(3).unwrap();
    let (mut hear, mut tell) = std::io::pipe().unwrap();
    let holder = Child::fork(|| {
        let _guard = take_lock();
        fs::metadata(cluster.mount(3).join("list")).unwrap();
        send_signal(frozen, Signal::STOP).unwrap();
        tell.write_all(&[0]).unwrap();
        change(&top);
        sleep(Duration::MAX);
    });
    drop(tell);
    hear.read_exact(&mut [0]).unwrap();
    sleep(Duration::from_millis(200));
    send_signal(holder.0.as_raw().cast_unsigned(), Signal::KILL).unwrap();
    holder.wait_for_kill();

    let seen = std::thread::scope(|scope| {
        let next = scope.spawn(|| (take_lock(), raw_contents(&top.join("list"))));
        sleep(Duration::from_millis(300));
        send_signal(frozen, Signal::CONT).unwrap();
        next.join().unwrap()
    });
    sleep(Duration::from_secs(1));
    assert_eq!(raw_contents(&top.join("list")), seen.1, "the file changed under the next holder");
}

#[test]
fn a_killed_holders_write_to_another_volume_is_not_made_under_the_next_holder() {
    check_alone(|cluster| {
        kill_holder_during(cluster, |top| {
            let mut list = File::options().append(true).open(top.join("list")).unwrap();
            list.write_all(b" and more").unwrap();
        });
    });
}

#[test]
fn a_killed_holders_rename_in_another_volume_is_not_made_under_the_next_holder() {
    check_alone(|cluster| {
        kill_holder_during(cluster, |top| {
            fs::rename(top.join("new"), top.join("list")).unwrap();
        });
    });
}

/// A holder ends while its node is frozen for a moment. Once it has been reaped, the lock must be free.
fn assert_lock_ends_with_holder(cluster: &Cluster, end: fn()) {
    deliver(&cluster.mount(1).join("guard"), b"").unwrap();
    let rival = raw_open(&cluster.mount(1).join("guard"), OFlags::RDWR);
    let daemon = cluster.pid(2).unwrap();
    let (mut hear, mut tell) = std::io::pipe().unwrap();
    let holder = Child::fork(|| {
        let guard = File::options().write(true).open(cluster.mount(2).join("guard")).unwrap();
        assert_eq!(unsafe { libc::lockf(guard.as_raw_fd(), libc::F_LOCK, 0) }, 0);
        signal(daemon, Signal::STOP);
        tell.write_all(&[0]).unwrap();
        end();
    });
    drop(tell);
    hear.read_exact(&mut [0]).unwrap();
    let (done, is_done) = std::sync::mpsc::channel();
    let taken = std::thread::scope(|scope| {
        scope.spawn(move || {
            _ = is_done.recv_timeout(Duration::from_millis(1500));
            signal(daemon, Signal::CONT);
        });
        waitpid(holder.0, None).unwrap();
        let taken = fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive);
        _ = done.send(());
        taken
    });
    assert_eq!(taken, Ok(()), "the lock has outlived its holder");
}

#[test]
fn a_lock_is_free_on_every_node_once_its_holder_has_exited() {
    check_alone_with(LAZY, builder(), |cluster| {
        assert_lock_ends_with_holder(cluster, || unsafe { libc::_exit(0) });
        assert_lock_ends_with_holder(cluster, || unsafe { libc::exit(0) });
    });
}

#[test]
#[should_panic(expected = "the lock has outlived its holder")]
fn known_bug_a_lock_is_free_on_every_node_once_its_holder_has_been_killed() {
    check_alone_with(LAZY, builder(), |cluster| {
        assert_lock_ends_with_holder(cluster, || _ = unsafe { libc::raise(libc::SIGKILL) });
    });
    // Only the outer run comes here, and only if the run under the library has failed as expected.
    assert!(std::env::var_os(crate::MOUNTS).is_some(), "the lock has outlived its holder");
}

/// No file is open in the rename's volume, so only the doubt makes the new daemon open a session there.
#[test]
fn a_rename_that_a_crashed_daemon_left_parked_is_not_made_under_the_next_holder() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (top, far) = (cluster.mount(1), cluster.mount(2));
        for volume in ["locks", "data"] {
            cluster.emberfs(&[&"volume", &"create", &"--primary=1", &top.join(volume)]).unwrap();
        }
        cluster.wait_until_healthy().unwrap();
        deliver(&top.join("data/list"), b"old").unwrap();
        deliver(&top.join("data/new"), b"renamed").unwrap();
        let frozen = cluster.pid(3).unwrap();
        let (mut hear, mut tell) = std::io::pipe().unwrap();
        let holder = Child::fork(|| {
            let guard = File::create(far.join("locks/guard")).unwrap();
            guard.lock().unwrap();
            fs::metadata(far.join("data/new")).unwrap();
            fs::metadata(cluster.mount(3).join("data/list")).unwrap();
            signal(frozen, Signal::STOP);
            tell.write_all(&[0]).unwrap();
            _ = fs::rename(far.join("data/new"), far.join("data/list"));
            sleep(Duration::MAX);
        });
        drop(tell);
        hear.read_exact(&mut [0]).unwrap();
        sleep(Duration::from_millis(200));
        cluster.kill(2).and_then(|()| cluster.start(2)).unwrap();

        // A slow restart leaves the volumes without two copies for a while.
        let read = || fs::read(top.join("data/list")).ok();
        let take = || File::open(top.join("locks/guard")).ok().filter(|it| it.lock().is_ok());
        let _guard = wait_for("the lock", take).unwrap();
        // The two sessions are replaced at about the same time, in no fixed order.
        sleep(Duration::from_millis(500));
        let seen = wait_for("the file", read).unwrap();
        signal(frozen, Signal::CONT);
        sleep(Duration::from_secs(1));
        let later = wait_for("the file", read).unwrap();
        signal(holder.0.as_raw().cast_unsigned(), Signal::KILL);
        assert_eq!(later, seen, "the file changed under the next holder");
    });
}
