//! An append is logged, and its descriptor's offset is still exactly where the append ended.

use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::thread;

use emberfs_harness::{Cluster, Signal, wait_for};
use rustix::fs::{Mode, OFlags};

use crate::faults::{restart, signal, wait_for_permit};
use crate::{Child, LAZY, builder, check_alone_with, check_with, errno, in_child, raw_contents};

fn open_to_append(path: &Path) -> File {
    File::options().append(true).open(path).unwrap()
}

/// Opens a file of five bytes, lets another descriptor add five, freezes the daemon, and appends six.
fn append_beside_frozen_daemon(cluster: &Cluster, path: &Path) -> File {
    File::create(path).and_then(|mut it| it.write_all(b"first").and(it.sync_all())).unwrap();
    wait_for_permit(cluster);
    let (daemon, mut file) = (cluster.pid(1).unwrap(), open_to_append(path));
    open_to_append(path).write_all(b"other").and_then(|()| file.sync_all()).unwrap();
    signal(daemon, Signal::STOP);
    file.write_all(b"logged").unwrap();
    file
}

#[test]
fn the_first_append_needs_no_daemon_and_its_end_outlives_the_daemon_that_made_it() {
    check_alone_with(LAZY, builder(), |cluster| {
        let path = cluster.mount(1).join("file");
        let mut file = append_beside_frozen_daemon(cluster, &path);
        let daemon = cluster.pid(1).unwrap();
        signal(daemon, Signal::CONT);
        file.sync_all().unwrap();
        assert_eq!(raw_contents(&path), b"firstotherlogged");
        // `Cluster::kill` starts a command, which would upgrade the descriptor first.
        signal(daemon, Signal::KILL);
        let finds_no_daemon = || errno(fs::read(path.with_extension("none"))) != libc::ENOENT;
        wait_for("the channel to end", || finds_no_daemon().then_some(())).unwrap();
        assert!(finds_no_daemon());
        assert_eq!(file.stream_position().unwrap(), 16);
    });
}

#[test]
fn an_unanswered_append_gives_no_offset_and_fences_its_process_if_the_daemon_dies() {
    check_alone_with(LAZY, builder(), |cluster| {
        let path = cluster.mount(1).join("file");
        let mut file = append_beside_frozen_daemon(cluster, &path);
        assert_eq!(errno(file.stream_position()), libc::EIO);
        restart(cluster);
        assert_eq!(errno(file.write_all(b"later")), libc::EIO);
        assert_eq!(errno(file.sync_all()), libc::EIO);
        assert_eq!(raw_contents(&path), b"firstother");
    });
}

#[test]
fn an_append_to_a_file_that_five_other_processes_write_waits_for_the_daemon() {
    check_alone_with(LAZY, builder(), |cluster| {
        let path = cluster.mount(1).join("file");
        File::create(&path).and_then(|it| it.sync_all()).unwrap();
        let others = [(); 5].map(|()| {
            let (mut ours, mut theirs) = UnixStream::pair().unwrap();
            let child = Child::fork(|| {
                let mut file = open_to_append(&path);
                file.write_all(b"other").and_then(|()| file.sync_all()).unwrap();
                theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
            });
            drop(theirs);
            ours.read_exact(&mut [0]).unwrap();
            (child, ours)
        });
        wait_for_permit(cluster);
        let (daemon, mut file) = (cluster.pid(1).unwrap(), open_to_append(&path));
        signal(daemon, Signal::STOP);
        let written = file.write_all(b"sixth");
        signal(daemon, Signal::CONT);
        for (child, mut socket) in others {
            socket.write_all(&[0]).unwrap();
            child.wait();
        }
        assert_eq!(errno(written), libc::EIO);
    });
}

/// Appends a few records to each of two files, and then finds the last by the offset, in one of three ways.
fn append_and_look_back(paths: &[impl AsRef<Path>; 2], writer: u32, round: u32) {
    let open = |path| File::options().read(true).append(true).open(path).unwrap();
    let (mut files, mut record) = (paths.each_ref().map(open), String::new());
    for number in 0..2 + round % 4 {
        record = format!("{writer:04}{round:04}{number:04}");
        for file in &mut files {
            file.write_all(record.as_bytes()).unwrap();
        }
    }
    for mut file in files {
        let end = match round % 3 {
            0 => file.stream_position().unwrap(),
            1 => {
                let later = file.read(&mut [0; 5]).unwrap() as u64;
                file.stream_position().unwrap() - later
            }
            _ => {
                in_child(|| {});
                rustix::fs::tell(&file).unwrap()
            }
        };
        let mut found = [0; 12];
        file.read_exact_at(&mut found, end - 12).unwrap();
        assert_eq!(found, record.as_bytes());
    }
}

#[test]
fn the_offset_is_the_end_of_the_descriptor_s_own_append_while_others_append_too() {
    check_with(LAZY, |dir, _| {
        let paths = ["one", "two"].map(|name| dir.join(name));
        for path in &paths {
            fs::write(path, "").unwrap();
        }
        let rounds = |writer| (0..36).for_each(|round| append_and_look_back(&paths, writer, round));
        [1, 2, 3].map(|writer| Child::fork(|| rounds(writer))).into_iter().for_each(Child::wait);
    });
}

#[test]
fn threads_that_append_through_one_descriptor_lose_nothing_to_an_upgrade() {
    check_with(LAZY, |dir, _| {
        let path = dir.join("file");
        fs::write(&path, "").unwrap();
        for _ in 0..20 {
            let mut file = &open_to_append(&path);
            thread::scope(|scope| {
                for _ in 0..3 {
                    scope.spawn(move || (0..20).for_each(|_| file.write_all(b"record").unwrap()));
                }
                in_child(|| {});
            });
        }
        assert_eq!(raw_contents(&path), b"record".repeat(20 * 3 * 20));
    });
}

#[test]
fn the_kernel_s_offset_counts_an_append_that_has_just_returned() {
    check_alone_with(LAZY, builder(), |cluster| {
        wait_for_permit(cluster);
        let path = cluster.mount(1).join("file");
        let mut lazy = File::options().create(true).append(true).open(&path).unwrap();
        let raw = rustix::fs::open(&path, OFlags::WRONLY | OFlags::APPEND, Mode::empty()).unwrap();
        for round in 1..=20 {
            lazy.write_all(b"library").unwrap();
            rustix::io::write(&raw, b"raw").unwrap();
            assert_eq!(rustix::fs::tell(&raw), Ok(10 * round));
            if round % 2 == 0 {
                lazy.sync_all().unwrap();
            }
        }
    });
}

#[test]
fn the_kernel_s_offset_counts_a_logged_write_that_has_grown_the_file() {
    check_alone_with(LAZY, builder(), |cluster| {
        wait_for_permit(cluster);
        let path = cluster.mount(1).join("file");
        in_child(|| {
            let lazy = File::create(&path).unwrap();
            let raw =
                rustix::fs::open(&path, OFlags::WRONLY | OFlags::APPEND, Mode::empty()).unwrap();
            for start in (0..10_000).step_by(10) {
                lazy.write_all_at(b"library", start).unwrap();
                rustix::io::write(&raw, b"raw").unwrap();
                assert_eq!(rustix::fs::tell(&raw), Ok(start + 10), "the kernel has an old size");
            }
        });
    });
}

#[test]
fn an_append_past_the_largest_size_fails_at_once() {
    check_with(LAZY, |dir, _| {
        let path = dir.join("file");
        let other = File::create(&path).unwrap();
        let mut before = open_to_append(&path);
        other.set_len(i64::MAX.cast_unsigned()).unwrap();
        assert_eq!(errno(before.write(b"more")), libc::EFBIG);
        assert_eq!(errno(open_to_append(&path).write(b"more")), libc::EFBIG);
        other.set_len(0).and_then(|()| other.sync_all()).unwrap();
    });
}
