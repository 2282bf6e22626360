//! A lock holder that is killed while the node still has a call of its own.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use emberfs_harness::{Cluster, Signal, deliver, send_signal};

use crate::{Child, check_alone, raw_contents};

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
