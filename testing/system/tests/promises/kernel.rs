//! Calls that the kernel serves from what it remembers, on a file that another machine changes.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::Duration;
use std::{ptr, thread};

use emberfs_harness::{Cluster, Direction, transfer, wait_for};
use emberfs_types::LEASE_TERM;
use memmap2::MmapOptions;
use rustix::io::{ReadWriteFlags, pwritev2};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{assert_eio, cluster, cluster_with_mappings, in_time, inbox, read, save, send};

/// Commands of `io_submit`.
const READ: u64 = 0;
pub const WRITE: u64 = 1;

/// `inbox`, for writing in place.
pub fn open(cluster: &Cluster, node: u32) -> File {
    File::options().read(true).write(true).open(cluster.mount(node).join("inbox")).unwrap()
}

pub fn overwrite(file: &File, offset: u64, text: &str) {
    file.write_all_at(text.as_bytes(), offset).unwrap();
    file.sync_all().unwrap();
}

pub fn sendfile(file: &File, offset: u64) -> io::Result<String> {
    send(file, offset, 1 << 14)
}

fn copy_file_range(file: &File, mut offset: u64, to: &Path) -> String {
    let copy = File::create(to).unwrap();
    let mut step = || rustix::fs::copy_file_range(file, Some(&mut offset), &copy, None, 1 << 14);
    while transfer(file, &mut step).unwrap() > 0 {}
    fs::read_to_string(to).unwrap()
}

/// Makes one call with `io_submit`, for which libc has neither a function nor the layouts.
pub fn submit(
    file: &File,
    command: u64,
    flags: i32,
    bytes: *const u8,
    len: u64,
    offset: u64,
) -> io::Result<usize> {
    let (mut context, mut event) = (0u64, [0i64; 4]);
    let [flags, descriptor] =
        [flags, file.as_raw_fd()].map(|it| u64::from(it.cast_unsigned()) << 32);
    let request = [0, flags, descriptor | command, bytes as u64, len, offset, 0, 0];
    // SAFETY: all that the kernel is pointed to outlives the context.
    unsafe {
        assert_eq!(libc::syscall(libc::SYS_io_setup, 1, &raw mut context), 0);
        // An error from the gate is that of `io_submit` itself.
        if libc::syscall(libc::SYS_io_submit, context, 1, [request.as_ptr()].as_ptr()) == 1 {
            assert_eq!(
                libc::syscall(libc::SYS_io_getevents, context, 1, 1, &raw mut event, 0usize),
                1
            );
        } else {
            event[2] = -i64::from(nix::Error::last_raw());
        }
        libc::syscall(libc::SYS_io_destroy, context);
    }
    usize::try_from(event[2]).map_err(|_| io::Error::from_raw_os_error(-event[2] as i32))
}

pub fn submit_read(file: &File, offset: u64) -> io::Result<String> {
    let mut bytes = [0; 256];
    let len = submit(file, READ, 0, bytes.as_mut_ptr(), 256, offset)?;
    Ok(String::from_utf8_lossy(&bytes[..len]).into_owned())
}

/// Runs `check` with the file open on the primary and changed elsewhere, the other way round, and
/// with neither on the primary.
fn between_any_two(cluster: &Cluster, check: impl Fn(&Cluster, u32, u32)) {
    for (here, there) in [(1, 2), (2, 1), (2, 3)] {
        fs::write(cluster.mount(here).join("inbox"), "saved").unwrap();
        check(cluster, here, there);
    }
}

#[test]
fn calls_that_read_through_the_kernels_memory_see_another_machines_change() {
    between_any_two(&cluster_with_mappings(3), |cluster, here, there| {
        let (file, other) = (open(cluster, here), open(cluster, there));
        overwrite(&other, 5, " one");
        assert_eq!(submit_read(&file, 5).unwrap(), " one");
        overwrite(&other, 9, " two");
        assert_eq!(sendfile(&file, 9).unwrap(), " two");
        overwrite(&other, 0, "SAVED");
        assert_eq!(sendfile(&file, 0).unwrap(), "SAVED one two");
        overwrite(&other, 13, " three");
        let copy = cluster.mount(here).join("copy");
        assert_eq!(copy_file_range(&file, 6, &copy), "one two three");

        // SAFETY: nothing changes the file while the mapping is being read.
        let mapping = unsafe { MmapOptions::new().map_copy_read_only(&file) }.unwrap();
        assert_eq!(&mapping[..5], b"SAVED");
        overwrite(&other, 0, "Saved");
        assert_eq!(&mapping[..5], b"Saved");
        other.set_len(4).unwrap();
        assert_eq!(sendfile(&file, 0).unwrap(), "Save");
    });
}

#[test]
fn the_offset_after_an_append_is_the_end_of_the_file() {
    between_any_two(&cluster(3), |cluster, here, there| {
        let [mut file, other] = [here, there].map(|node| inbox(cluster, node).unwrap());
        save(&other, " one").unwrap();
        file.write_all(b" two").unwrap();
        assert_eq!(file.stream_position().unwrap(), 13);
        other.set_len(2).unwrap();
        file.write_all(b"id").unwrap();
        assert_eq!(file.stream_position().unwrap(), 4);
    });
}

#[test]
fn sendfile_sees_what_the_library_wrote_on_the_same_machine() {
    let cluster = cluster(3);
    for (node, text) in [(1, "first"), (2, "second")] {
        let (file, path) = (open(&cluster, node), cluster.mount(node).join("inbox"));
        sendfile(&file, 0).unwrap();
        let script =
            format!("printf {text} | dd of={} conv=notrunc,fsync status=none", path.display());
        let mut shell = Command::new("sh");
        shell.env("LD_PRELOAD", cluster.preload().unwrap()).args(["-c", &script]);
        assert!(shell.status().unwrap().success());
        assert!(cluster.served_by_library(node).unwrap() > 0);
        assert_eq!(sendfile(&file, 0).unwrap(), text);
    }
}

#[test]
fn racing_appends_by_flag_overwrite_nothing_and_sendfile_follows_them() {
    const EACH: usize = 200;
    let cluster = cluster(3);
    let (reader, is_done) = (open(&cluster, 3), AtomicBool::new(false));
    let append = |node: u32| {
        let (file, record) = (open(&cluster, node), format!("<{node}>"));
        for _ in 0..EACH {
            pwritev2(&file, &[IoSlice::new(record.as_bytes())], 0, ReadWriteFlags::APPEND).unwrap();
        }
        file.sync_all().unwrap();
    };
    let follow = || {
        let mut followed = String::new();
        loop {
            let is_last = is_done.load(Ordering::SeqCst);
            followed += &sendfile(&reader, followed.len() as u64).unwrap();
            if is_last {
                return followed;
            }
        }
    };
    let followed = thread::scope(|scope| {
        let following = scope.spawn(follow);
        let appended = [1, 2]
            .map(|node| scope.spawn(move || append(node)))
            .map(thread::ScopedJoinHandle::join);
        is_done.store(true, Ordering::SeqCst);
        assert!(appended.iter().all(Result::is_ok));
        following.join().unwrap()
    });
    let all = fs::read_to_string(cluster.mount(1).join("inbox")).unwrap();
    assert_eq!(["<1>", "<2>"].map(|record| all.matches(record).count()), [EACH; 2]);
    assert_eq!(followed, all);
}

#[test]
fn a_stat_does_not_make_the_padding_of_the_last_page_pass_for_an_append() {
    let cluster = cluster(3);
    let (file, other) = (open(&cluster, 2), inbox(&cluster, 1).unwrap());
    thread::scope(|scope| {
        let appending = scope.spawn(|| (0..300).for_each(|_| save(&other, "+").unwrap()));
        let is_on = || !appending.is_finished();
        thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(|| {
                    while is_on() {
                        fs::metadata(cluster.mount(2).join("inbox")).unwrap();
                    }
                });
                scope.spawn(|| {
                    while is_on() {
                        assert!(!sendfile(&file, 0).unwrap().contains('\0'));
                    }
                });
            }
        });
    });
}

#[test]
fn a_truncation_that_races_with_an_append_leaves_the_kernel_the_true_size() {
    let cluster = cluster(3);
    let (file, other) = (open(&cluster, 2), inbox(&cluster, 1).unwrap());
    let _third = open(&cluster, 3);
    for _ in 0..300 {
        thread::scope(|scope| {
            scope.spawn(|| file.set_len(1).unwrap());
            scope.spawn(|| save(&other, "more").unwrap());
        });
        assert_eq!(sendfile(&file, 0).unwrap(), read(&file).unwrap());
    }
}

/// Repeats a call on node 2 while node 1 appends, and checks that none of those appends is lost.
/// Gives what else the file then holds.
fn beside_appends(times: usize, call: impl Fn(&File) + Send) -> String {
    let cluster = cluster(3);
    let (file, other) = (open(&cluster, 2), inbox(&cluster, 1).unwrap());
    let appended = thread::scope(|scope| {
        let calls = scope.spawn(move || (0..times).for_each(|_| call(&file)));
        let append = || (!calls.is_finished()).then(|| save(&other, "<1>").unwrap());
        std::iter::from_fn(append).count()
    });
    let all = fs::read_to_string(cluster.mount(3).join("inbox")).unwrap();
    assert_eq!(all.matches("<1>").count(), appended);
    all.replace("<1>", "")
}

#[test]
fn racing_appends_by_io_submit_overwrite_nothing() {
    let appended = AtomicUsize::new(0);
    let append = |file: &File| match submit(file, WRITE, libc::RWF_APPEND, b"<2>".as_ptr(), 3, 0) {
        // One that races is refused, and must then have written nothing.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
        written => {
            assert_eq!(written.unwrap(), 3);
            appended.fetch_add(1, Ordering::SeqCst);
        }
    };
    let rest = beside_appends(200, append);
    assert_eq!(rest, format!("saved{}", "<2>".repeat(appended.into_inner())));
}

#[test]
fn an_append_by_io_submit_follows_another_machines() {
    between_any_two(&cluster(3), |cluster, here, there| {
        let (file, other) = (open(cluster, here), inbox(cluster, there).unwrap());
        save(&other, " one").unwrap();
        assert_eq!(submit(&file, WRITE, libc::RWF_APPEND, b" two".as_ptr(), 4, 0).unwrap(), 4);
        assert_eq!(read(&other).unwrap(), "saved one two");
    });
}

#[test]
fn a_failed_io_submit_does_not_cut_the_file_to_the_size_that_the_kernel_remembers() {
    let fail = |file: &File| assert!(submit(file, WRITE, 0, ptr::null(), 1, 1 << 30).is_err());
    assert_eq!(beside_appends(200, fail), "saved");
}

#[test]
fn no_end_of_file_outlasts_a_daemon_that_is_frozen_dead_or_cut_off() {
    type Reader = fn(&File) -> io::Result<String>;
    let reads: [Reader; 2] = [|file| sendfile(file, 5), |file| submit_read(file, 5)];
    let cluster = cluster(5);
    let (files, other) = ([2, 4, 5].map(|node| open(&cluster, node)), open(&cluster, 1));
    assert_eq!(sendfile(&files[0], 0).unwrap(), "saved");
    cluster.pause(2).unwrap();
    cluster.kill(4).unwrap();
    cluster.cut(5, None, Direction::Both).unwrap();
    in_time(|| overwrite(&other, 5, " more"));

    let (sender, sent) = mpsc::channel();
    thread::scope(|scope| {
        for (file, read) in files.iter().flat_map(|file| reads.map(|read| (file, read))) {
            let sender = sender.clone();
            scope.spawn(move || sender.send(read(file)));
        }
        thread::sleep(Duration::from_millis(200));
        cluster.resume(2).unwrap();
        cluster.heal(5).unwrap();
    });
    for answer in sent.try_iter().filter(|answer| !answer.as_ref().is_ok_and(|it| it == " more")) {
        assert_eio(answer);
    }

    cluster.start(4).unwrap();
    cluster.wait_until_healthy().unwrap();
    for mut file in &files {
        wait_for("the node to be back", || read(file).ok()).unwrap();
        assert_eq!(sendfile(file, 0).unwrap(), "saved more");
        assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), 10);
    }
}

#[test]
fn a_node_that_has_yet_to_hear_of_a_takeover_gives_nothing_old() {
    let cluster = cluster(4);
    let (file, other) = (open(&cluster, 4), open(&cluster, 2));
    assert_eq!(sendfile(&file, 0).unwrap(), "saved");
    cluster.kill(1).unwrap();
    cluster.cut(4, None, Direction::Both).unwrap();
    cluster.wait_for_takeover(2, 1).unwrap();
    overwrite(&other, 0, "SAVED more");
    assert_eio(sendfile(&file, 5));
    assert_eio(sendfile(&file, 0));
}

#[test]
fn calls_that_go_by_the_kernels_size_wait_out_a_takeover() {
    let cluster = cluster(4);
    let [sent, mut sought, mut appended] = [(); 3].map(|()| inbox(&cluster, 4).unwrap());
    cluster.kill(1).unwrap();
    // Until it runs out, a lease would answer.
    thread::sleep(LEASE_TERM * 2 / 3);
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(sendfile(&sent, 0).unwrap().trim_end_matches('!'), "saved"));
        scope.spawn(|| assert!((5..=6).contains(&sought.seek(SeekFrom::End(0)).unwrap())));
        thread::sleep(LEASE_TERM / 4);
        appended.write_all(b"!").unwrap();
        assert_eq!(appended.stream_position().unwrap(), 6);
    });
}

#[test]
fn a_page_that_waits_while_its_file_is_poisoned_does_not_pass_its_padding_for_an_append() {
    let cluster = cluster(3);
    let (file, other) = (open(&cluster, 2), open(&cluster, 1));
    // The writes of a lock's holder do not wait for the node with the callback.
    other.lock().unwrap();
    cluster.pause(2).unwrap();
    thread::sleep(LEASE_TERM);
    thread::scope(|scope| {
        let sent = scope.spawn(|| sendfile(&file, 0));
        scope.spawn(|| cluster.resume(2).unwrap());
        for end in (5..).take_while(|_| !sent.is_finished()) {
            other.write_all_at(b"+", end).unwrap();
            thread::sleep(Duration::from_micros(50));
        }
        assert_eq!(sent.join().unwrap().unwrap().trim_end_matches('+'), "saved");
    });
}

#[test]
fn a_page_from_before_a_restart_does_not_pass_its_padding_for_an_append() {
    let cluster = cluster(3);
    let (file, other) = (open(&cluster, 2), open(&cluster, 1));
    overwrite(&other, 1 << 20, "saved");
    other.lock().unwrap();
    assert_eq!(sendfile(&file, 1 << 20).unwrap(), "saved");
    cluster.kill(2).unwrap();
    other.write_all_at(b"+", (1 << 20) + 5).unwrap();
    thread::scope(|scope| {
        // A page that is being read keeps a lookup from dropping those after it.
        let waiting = scope.spawn(|| sendfile(&file, 0));
        scope.spawn(|| cluster.start(2).unwrap());
        while !waiting.is_finished() {
            assert!(!sendfile(&file, 1 << 20).is_ok_and(|text| text.contains('\0')));
        }
    });
}

/// Thousands of open files, each with a page in the node's kernel.
fn open_many(cluster: &Cluster, node: u32) -> Vec<File> {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let create = |name: u32| {
        let mut file = File::create_new(cluster.mount(node).join(name.to_string())).unwrap();
        file.write_all(b"saved").unwrap();
        file
    };
    let files: Vec<_> = (0..3000).map(create).collect();
    assert!(files.iter().all(|file| sendfile(file, 0).unwrap() == "saved"));
    files
}

#[test]
fn no_page_of_thousands_of_files_outlasts_a_frozen_daemon() {
    let cluster = cluster(3);
    let files = open_many(&cluster, 2);
    let names = [0, 1500, 2999];
    let open = |name: usize| File::create(cluster.mount(1).join(name.to_string())).unwrap();
    cluster.pause(2).unwrap();
    for name in names {
        save(&open(name), "newer").unwrap();
    }
    thread::scope(|scope| {
        let readers = names.map(|name| &files[name]).map(|file| scope.spawn(|| sendfile(file, 0)));
        // An answer from memory comes at once.
        thread::sleep(Duration::from_millis(200));
        cluster.resume(2).unwrap();
        for reader in readers {
            match reader.join().unwrap() {
                Ok(text) => assert_eq!(text, "newer"),
                failed => assert_eio(failed),
            }
        }
    });
}

/// Each is looked up for the new primary, and those lookups wait for an order that comes after them.
#[test]
fn a_node_with_more_open_files_than_its_invalidator_has_threads_gets_through_a_takeover() {
    let cluster = cluster(4);
    let (_others, file) = (open_many(&cluster, 4), inbox(&cluster, 4).unwrap());
    cluster.kill(1).unwrap();
    cluster.wait_for_takeover(2, 1).unwrap();
    assert_eq!(read(&file).unwrap(), "saved");
    save(&file, " more").unwrap();
}

#[test]
fn no_page_outlasts_a_daemon_that_is_frozen_dead_or_cut_off() {
    let cluster = cluster(5);
    let nodes = [2, 4, 5];
    let (files, other) = (nodes.map(|node| open(&cluster, node)), open(&cluster, 1));
    for file in &files {
        assert_eq!(sendfile(file, 0).unwrap(), "saved");
    }
    cluster.pause(2).unwrap();
    cluster.kill(4).unwrap();
    cluster.cut(5, None, Direction::Both).unwrap();
    in_time(|| overwrite(&other, 0, "newer"));

    let (sender, sent) = mpsc::channel();
    thread::scope(|scope| {
        for file in &files {
            let sender = sender.clone();
            scope.spawn(move || sender.send(sendfile(file, 0)));
        }
        // An answer from memory comes at once.
        thread::sleep(Duration::from_millis(200));
        cluster.resume(2).unwrap();
        cluster.heal(5).unwrap();
    });
    for answer in sent.try_iter() {
        if answer.as_ref().is_ok_and(|text| text == "newer") {
            continue;
        }
        assert_eio(answer);
    }
}

#[test]
fn a_page_that_is_being_read_keeps_no_other_from_being_dropped() {
    const FAR: u64 = 8 << 20;
    let cluster = cluster(3);
    let (file, other) = (open(&cluster, 2), open(&cluster, 1));
    overwrite(&other, FAR, "older");
    assert_eq!(sendfile(&file, FAR).unwrap(), "older");
    cluster.pause(2).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| sendfile(&file, FAR / 2));
        overwrite(&other, FAR, "newer");
        let reading = scope.spawn(|| sendfile(&file, FAR));
        thread::sleep(Duration::from_millis(200));
        cluster.resume(2).unwrap();
        match reading.join().unwrap() {
            Ok(text) => assert_eq!(text, "newer"),
            failed => assert_eio(failed),
        }
    });
}

#[test]
fn an_open_file_keeps_its_callback_after_a_handover_and_a_restart() {
    let cluster = cluster(3);
    let (file, mut other) = (open(&cluster, 3), open(&cluster, 1));
    let mut check = |text: &str| {
        // Any answer shows that the node has found the primary, and been confirmed by it.
        file.read_at(&mut [0], 0).unwrap();
        other.read_to_end(&mut Vec::new()).unwrap();
        let offset = other.stream_position().unwrap();
        save(&other, text).unwrap();
        assert_eq!(sendfile(&file, offset).unwrap(), text);
    };
    cluster.move_volume(&cluster.mount(1), 2).unwrap();
    check(" moved");
    cluster.kill(3).unwrap();
    cluster.start(3).unwrap();
    check(" restarted");
}

#[test]
fn sendfile_gives_no_zeros_for_what_a_waiting_truncation_has_cut_off() {
    let cluster = cluster(3);
    let (file, _watched) = (open(&cluster, 2), open(&cluster, 3));
    // This takes away the lease of node 3, and leaves its callback.
    overwrite(&file, 0, &"x".repeat(1 << 14));
    cluster.pause(3).unwrap();
    let sent = thread::scope(|scope| {
        scope.spawn(|| file.set_len(2).unwrap());
        wait_for("the truncation", || read(&file).ok().filter(|it| it == "xx")).unwrap();
        let sending = scope.spawn(|| sendfile(&file, 0));
        thread::sleep(Duration::from_millis(200));
        cluster.resume(3).unwrap();
        sending.join().unwrap()
    });
    assert_eq!(sent.unwrap(), "xx");
}
