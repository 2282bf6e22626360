//! Threads that copy, close and upgrade lazy descriptors at once.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::sync::mpsc;
use std::thread;

use emberfs_harness::{Signal, wait_for};
use rustix::fs::{FlockOperation, OFlags, fcntl_lock};

use crate::faults::signal;
use crate::{LAZY, builder, check_alone_with, check_with, create, raw_open, wait_until_served};

/// The library upgrades every descriptor before a system call that it does not know.
pub fn upgrade_all() {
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
