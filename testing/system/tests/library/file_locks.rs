//! Threads that copy, close and upgrade lazy descriptors at once.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsRawFd, IntoRawFd};
use std::path::Path;
use std::sync::mpsc;
use std::thread;

use emberfs_harness::{Signal, wait_for};
use rustix::fs::{FlockOperation, OFlags, fcntl_lock, flock};

use crate::faults::signal;
use crate::{LAZY, builder, check_alone_with, check_with, create, raw_open, wait_until_served};

/// The library upgrades every descriptor before a system call that it does not know.
fn upgrade_all() {
    unsafe { libc::syscall(libc::SYS_getppid) };
}

#[test]
fn one_dead_volume_delays_no_other_threads_open() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (dead, live, daemon) = (cluster.mount(2), cluster.mount(1), cluster.pid(2).unwrap());
        wait_until_served(&dead, || drop(fs::metadata(&dead)));
        let (stuck, beside) = (create(&dead.join("stuck")), create(&dead.join("beside")));
        let (tell, hear) = mpsc::channel();
        // Behind a frozen daemon, a volume keeps an upgrade waiting for as long as we like.
        signal(daemon, Signal::STOP);
        thread::scope(|scope| {
            let upgrader = scope.spawn(|| {
                tell.send(rustix::thread::gettid().as_raw_nonzero()).unwrap();
                unsafe { libc::fstatfs(stuck.as_raw_fd(), &mut std::mem::zeroed()) }
            });
            let place = format!("/proc/self/task/{}/wchan", hear.recv().unwrap());
            let waits = || fs::read_to_string(&place).ok().filter(|it| it.contains("request"));
            let is_stuck = wait_for("the upgrade to wait for the mount", waits);
            let opener = scope.spawn(|| {
                drop(beside.try_clone().unwrap());
                drop(beside);
                let mut file = create(&live.join("mail")).try_clone().unwrap();
                file.write_all(b"x").and_then(|()| file.sync_all()).unwrap();
                assert_eq!(unsafe { libc::fstatfs(file.as_raw_fd(), &mut std::mem::zeroed()) }, 0);
            });
            let ended = wait_for("the other thread", || opener.is_finished().then_some(()));
            let is_still_stuck = !upgrader.is_finished();
            signal(daemon, Signal::CONT);
            is_stuck.and(ended).unwrap();
            assert!(is_still_stuck);
        });
    });
}

#[test]
fn a_scan_of_the_descriptors_drops_no_lock_of_another_thread() {
    check_with(LAZY, |dir, other| {
        drop(create(&dir.join("file")));
        let rival = raw_open(&other.join("file"), OFlags::RDWR);
        thread::scope(|scope| {
            let locker = scope.spawn(|| {
                for _ in 0..300 {
                    let file = File::options().write(true).open(dir.join("file")).unwrap();
                    (0..20).for_each(|_| drop(file.try_clone().unwrap()));
                    let mut copy = file.try_clone().unwrap();
                    assert_eq!(unsafe { libc::lockf(copy.as_raw_fd(), libc::F_TLOCK, 0) }, 0);
                    copy.write_all(b"x").unwrap();
                    assert!(fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive).is_err());
                }
            });
            while !locker.is_finished() {
                upgrade_all();
            }
        });
    });
}

/// Opens and locks a file on a replica's node, and has `close` close it. The primary's node must then
/// get the lock at once.
fn check_flock_ends(dir: &Path, other: &Path, close: impl Fn(File)) {
    let rival = raw_open(&dir.join("file"), OFlags::RDWR | OFlags::CREATE);
    for _ in 0..100 {
        let file = File::open(other.join("file")).unwrap();
        file.try_lock().unwrap();
        close(file);
        assert_eq!(flock(&rival, FlockOperation::NonBlockingLockExclusive), Ok(()));
        flock(&rival, FlockOperation::Unlock).unwrap();
    }
}

#[test]
fn a_flock_has_ended_on_every_node_when_its_last_close_returns() {
    let ways: [fn(i32) -> i32; 6] = [
        |fd| unsafe {
            let mode = c"r".as_ptr();
            libc::fclose(libc::freopen(c"/dev/null".as_ptr(), mode, libc::fdopen(fd, mode)))
        },
        |fd| unsafe { libc::close(fd) },
        |fd| unsafe { libc::syscall(libc::SYS_close, fd) as i32 },
        |fd| unsafe { libc::fclose(libc::fdopen(fd, c"r".as_ptr())) },
        |fd| unsafe { libc::close_range(fd.cast_unsigned(), fd.cast_unsigned(), 0) },
        |fd| unsafe { libc::close(libc::dup2(2, fd)) },
    ];
    check_with(LAZY, |dir, other| {
        check_flock_ends(dir, other, drop);
        for close in ways {
            check_flock_ends(dir, other, |file| {
                upgrade_all();
                assert_eq!(close(file.into_raw_fd()), 0);
            });
        }
    });
}

#[test]
fn a_flock_ends_with_its_close_beside_a_scan_of_the_descriptors() {
    check_with(LAZY, |dir, other| {
        thread::scope(|scope| {
            let locker = scope.spawn(|| check_flock_ends(dir, other, drop));
            while !locker.is_finished() {
                upgrade_all();
                thread::sleep(std::time::Duration::from_micros(200));
            }
        });
    });
}

#[test]
fn a_flock_outlasts_a_close_that_is_not_its_last() {
    check_with(LAZY, |dir, other| {
        let file = create(&other.join("file"));
        file.try_lock().unwrap();
        upgrade_all();
        let _unseen = rustix::io::dup(&file).unwrap();
        drop(file);
        let rival = raw_open(&dir.join("file"), OFlags::RDWR);
        assert!(flock(&rival, FlockOperation::NonBlockingLockExclusive).is_err());
    });
}
