//! A long write is staged in steps, and the process waits only for some of them.

use std::fs::{self, File};
use std::io::{IoSlice, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use emberfs_harness::{Cluster, Signal, send_signal, wait_for};
use emberfs_shm::WRITE_MAX;
use emberfs_types::WAIT_MAX;

use crate::faults::signal;
use crate::{Child, LAZY, builder, check_alone_with, check_with, errno, raw_contents, served};

const FIRST: &[u8] = b"synced";

/// No two of its steps are alike.
fn message(len: usize) -> Vec<u8> {
    (0..len).map(|at| (at % 251) as u8).collect()
}

fn mailbox(path: &Path) -> File {
    let mut file = File::options().read(true).append(true).create_new(true).open(path).unwrap();
    file.write_all(FIRST).and_then(|()| file.sync_all()).unwrap();
    file
}

#[test]
fn a_long_write_is_served_whole_however_its_buffers_fall_into_steps() {
    check_with(LAZY, |dir, elsewhere| {
        let (mut file, mut expected) = (mailbox(&dir.join("file")), FIRST.to_vec());
        for len in (1..=7).flat_map(|steps| [steps * WRITE_MAX, steps * WRITE_MAX + 1]) {
            let data = message(len);
            for piece in [len, WRITE_MAX / 3, WRITE_MAX + 7] {
                let pieces = data.chunks(piece).flat_map(|it| [&it[..0], it, &it[..0]]);
                let pieces: Vec<_> = pieces.map(IoSlice::new).collect();
                assert_eq!(served(dir, || file.write_vectored(&pieces).unwrap()), len);
                expected.extend(&data);
            }
        }
        assert!(raw_contents(&elsewhere.join("file")) == expected);
    });
}

#[test]
fn a_long_write_that_is_refused_leaves_nothing_for_the_next() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (mount, path) = (cluster.mount(1), cluster.mount(1).join("file"));
        cluster.emberfs(&[&"volume", &"set", &mount, &"--quota-bytes", &"1M"]).unwrap();
        let (mut file, data) = (mailbox(&path), message(10 * WRITE_MAX));
        file.write_all(&data).unwrap();
        assert_eq!(errno(served(&mount, || file.write(&data))), libc::EDQUOT);
        let rest = &data[1..2 * WRITE_MAX];
        served(&mount, || file.write_all(rest)).unwrap();
        assert!(raw_contents(&path) == [FIRST, &data, rest].concat());
    });
}

/// Has `strike` end a freeze in which a write's first steps are unanswered. No daemon has seen that write, so it must succeed.
fn check_interrupted(strike: impl Fn(&Cluster, u32)) {
    check_alone_with(LAZY, builder(), |cluster| {
        let (path, daemon) = (cluster.mount(2).join("file"), cluster.pid(2).unwrap());
        let data = message(10 * WRITE_MAX);
        let (mut hear, mut tell) = std::io::pipe().unwrap();
        // Only a child has the file open, since starting a command would make its descriptor real.
        let child = Child::fork(|| {
            let mut file = mailbox(&path);
            signal(daemon, Signal::STOP);
            tell.write_all(&[0]).unwrap();
            assert_eq!(file.write(&data).unwrap(), data.len());
            // A late answer to a step must not pass for the answer to one of these.
            let mut first = [0; FIRST.len()];
            file.read_exact_at(&mut first, 0).unwrap();
            assert_eq!(first, FIRST);
            assert_eq!(errno(fs::metadata(cluster.mount(2).join("none"))), libc::ENOENT);
            file.write_all(&data[1..]).and_then(|()| file.sync_all()).unwrap();
        });
        drop(tell);
        hear.read_exact(&mut [0]).unwrap();
        thread::sleep(Duration::from_millis(100));
        strike(cluster, daemon);
        child.wait();
        let found = raw_contents(&cluster.mount(1).join("file"));
        assert!(found == [FIRST, &data, &data[1..]].concat());
    });
}

#[test]
fn a_long_write_is_made_once_if_the_daemon_is_killed_among_its_steps() {
    check_interrupted(|cluster, _| cluster.kill(2).and_then(|()| cluster.start(2)).unwrap());
}

#[test]
fn a_long_write_is_made_once_if_the_daemon_is_reloaded_among_its_steps() {
    check_interrupted(|cluster, daemon| {
        signal(daemon, Signal::TERM);
        signal(daemon, Signal::CONT);
        wait_for("its end", || send_signal(daemon, Signal::CONT).err()).unwrap();
        cluster.start(2).unwrap();
    });
}

#[test]
fn a_long_write_is_made_once_if_the_library_gives_up_on_its_steps() {
    check_interrupted(|_, daemon| {
        thread::sleep(WAIT_MAX + Duration::from_secs(1));
        signal(daemon, Signal::CONT);
    });
}
