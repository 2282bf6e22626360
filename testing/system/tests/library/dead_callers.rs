//! A killed process's last change is made before the process can be reaped, or never (R6).

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use emberfs_harness::{Signal, deliver};

use crate::faults::signal;
use crate::{Child, LAZY, builder, check_alone_with};

/// Kills a child whose `change` waits for the lease of a frozen replica. The file must stay as its parent
/// then finds it, whether the parent is on the child's node or on another.
fn check_file_stays(change: fn(&Path, &File)) {
    check_alone_with(LAZY, builder(), |cluster| {
        for node in [1, 2] {
            cluster.wait_until_healthy().unwrap();
            let path = |through| cluster.mount(through).join(node.to_string());
            deliver(&path(1), b"mail").unwrap();
            let (mut ours, mut theirs) = UnixStream::pair().unwrap();
            let child = Child::fork(|| {
                let file = File::options().write(true).open(path(1)).unwrap();
                theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
                change(&path(1), &file);
                sleep(Duration::MAX);
            });
            drop(theirs);
            ours.read_exact(&mut [0]).unwrap();
            let file = File::open(path(node)).unwrap();
            let look = || file.metadata().map(|it| (it.nlink(), it.len())).unwrap();
            assert_eq!(look(), (1, 4));
            // A file that has just been changed gets no lease.
            sleep(Duration::from_millis(1200));
            assert!(fs::read_dir(cluster.mount(3)).unwrap().count() > 0);
            fs::metadata(path(3)).unwrap();
            let frozen = cluster.pid(3).unwrap();
            signal(frozen, Signal::STOP);
            look();
            ours.write_all(&[0]).unwrap();
            sleep(Duration::from_millis(200));
            signal(child.0.as_raw().cast_unsigned(), Signal::KILL);
            child.wait_for_kill();

            let seen = file.sync_all().map(|()| look());
            signal(frozen, Signal::CONT);
            sleep(Duration::from_secs(1));
            assert_eq!(look(), seen.unwrap(), "the file changed after node {node} had checked it");
        }
    });
}

#[test]
fn a_killed_childs_unlink_does_not_follow_its_parents_check() {
    check_file_stays(|path, _| fs::remove_file(path).unwrap());
}

#[test]
fn a_killed_childs_truncation_does_not_follow_its_parents_check() {
    check_file_stays(|_, file| file.set_len(0).unwrap());
}
