//! A node's processes are killed or frozen while its kernel must be told of changes.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use emberfs_admin::{self as admin, Config, Request};
use emberfs_harness::{Cluster, Signal, send_signal, wait_for};
use rustix::thread::{Pid, gettid};

use crate::small_cluster;

/// Further into a file than the kernel reads ahead.
const FAR: u64 = 8 << 20;

/// Reads a byte by way of the kernel's pages. Unlike a plain access to a mapping, a write from it gives an
/// error if the page cannot be read.
fn page_in(file: &File, offset: u64) -> io::Result<String> {
    read_mapped(&map_byte(file, offset)?)
}

/// Making a mapping drops every page that the kernel has of the file.
fn map_byte(file: &File, offset: u64) -> io::Result<memmap2::Mmap> {
    // SAFETY: only the kernel reads the mapping.
    unsafe { memmap2::MmapOptions::new().offset(offset).len(1).map_copy_read_only(file) }
}

fn read_mapped(byte: &memmap2::Mmap) -> io::Result<String> {
    let (reader, writer) = io::pipe()?;
    rustix::io::write(writer, byte)?;
    io::read_to_string(reader)
}

/// A cluster, and a file of which node 2 has the first page.
fn paged() -> (Cluster, File) {
    let cluster = small_cluster().options(["--mappings"]).start().unwrap();
    let file = File::create(cluster.mount(1).join("inbox")).unwrap();
    file.write_all_at(b"a", 0).and_then(|()| file.write_all_at(b"z", FAR)).unwrap();
    let file = File::open(cluster.mount(2).join("inbox")).unwrap();
    assert_eq!(page_in(&file, 0).unwrap(), "a");
    (cluster, file)
}

/// The supervisor and the invalidator.
fn helper_processes(cluster: &Cluster, node: u32) -> Vec<u32> {
    let supervisor = cluster.supervisor(node).unwrap();
    let children = fs::read_to_string(format!("/proc/{supervisor}/task/{supervisor}/children"));
    let children = children.unwrap();
    let children = children.split_whitespace().map(|pid| pid.parse().unwrap());
    let daemon = cluster.pid(node).unwrap();
    children.chain([supervisor]).filter(|&pid| pid != daemon).collect()
}

/// The letter for the state of each of a process's threads.
fn states(pid: u32) -> String {
    let state = |task: &Path| {
        let status = fs::read_to_string(task.join("status")).ok()?;
        status.split_once("State:\t")?.1.chars().next()
    };
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    tasks.filter_map(|task| state(&task.path())).collect()
}

fn have_ended(processes: &[u32]) -> Option<()> {
    processes.iter().all(|&pid| matches!(&*states(pid), "" | "Z")).then_some(())
}

/// After a truncation the invalidator asks the mount for the size, and no signal ends that wait.
#[test]
fn a_node_can_be_killed_while_its_invalidator_waits_for_its_daemon() {
    // With no disk to wait for, some truncation is at that step at most times.
    let cluster = small_cluster().logs_under("/dev/shm").start().unwrap();
    let (all, truncations) = (helper_processes(&cluster, 2), AtomicUsize::new(0));
    let stop = AtomicBool::new(false);
    let open = |name: u32| {
        let file = File::create(cluster.mount(3).join(name.to_string())).unwrap();
        (file, File::open(cluster.mount(2).join(name.to_string())).unwrap())
    };
    // All are opened first, so that no open is still under way when the node is killed.
    let files: Vec<_> = (0..32).map(open).collect();
    let truncate = |(file, _watched): (File, File)| {
        while !stop.load(SeqCst) && file.set_len(1).and_then(|()| file.set_len(0)).is_ok() {
            truncations.fetch_add(1, SeqCst);
        }
    };
    thread::scope(|scope| {
        for pair in files {
            scope.spawn(move || truncate(pair));
        }
        let busy = wait_for("truncations", || (truncations.load(SeqCst) > 500).then_some(()));
        send_signal(cluster.pid(1).unwrap(), Signal::STOP).unwrap();
        thread::sleep(Duration::from_millis(100));
        stop.store(true, SeqCst);
        for &pid in &all {
            _ = send_signal(pid, Signal::KILL);
        }
        cluster.resume(1).unwrap();
        let ended = wait_for("the node to end", || have_ended(&all));
        _ = emberfs_fuse::unmount(&cluster.mount(2));
        busy.and(ended).unwrap();
    });
}

#[test]
fn a_node_that_is_killed_while_its_invalidator_waits_for_a_page_leaves_nobody_waiting() {
    let (cluster, file) = paged();
    let all = helper_processes(&cluster, 2);
    cluster.pause(2).unwrap();
    let reader = thread::spawn(move || page_in(&file, FAR));
    let is_stuck = || all.iter().any(|&pid| states(pid).contains('D')).then_some(());
    wait_for("the invalidator to meet the page that is being read", is_stuck).unwrap();

    // The daemon dies with it.
    send_signal(cluster.supervisor(2).unwrap(), Signal::KILL).unwrap();
    wait_for("the node to end", || have_ended(&all)).unwrap();
    reader.join().unwrap().unwrap_err();
}

#[test]
fn a_frozen_supervisor_or_invalidator_keeps_nobody_from_changing_a_file() {
    let (cluster, file) = paged();
    let first = map_byte(&file, 0).unwrap();
    assert_eq!(read_mapped(&first).unwrap(), "a");
    for pid in helper_processes(&cluster, 2) {
        send_signal(pid, Signal::STOP).unwrap();
    }
    let other = File::options().write(true).open(cluster.mount(3).join("inbox")).unwrap();
    other.write_all_at(b"b", 0).and_then(|()| other.sync_all()).unwrap();
    assert_eq!(read_mapped(&first).unwrap(), "b");
}

#[test]
fn a_node_whose_invalidator_is_killed_gives_errors_and_not_an_empty_directory() {
    let (cluster, _file) = paged();
    let all = helper_processes(&cluster, 2);
    send_signal(all[0], Signal::KILL).unwrap();
    wait_for("the node to end", || have_ended(&all)).unwrap();
    let error = fs::metadata(cluster.mount(2).join("inbox")).unwrap_err();
    _ = emberfs_fuse::unmount(&cluster.mount(2));
    assert_eq!(error.kind(), io::ErrorKind::NotConnected);
}

/// Waits until a thread of this process sleeps in a system call.
fn wait_until_in(thread: Pid, syscall: libc::c_long) {
    let call = || fs::read_to_string(format!("/proc/self/task/{thread}/syscall")).unwrap();
    wait_for("a system call", || call().starts_with(&format!("{syscall} ")).then_some(())).unwrap();
}

#[test]
fn a_caller_who_holds_the_top_directorys_lock_does_not_block_the_invalidator() {
    let (cluster, file) = paged();
    let other = File::options().write(true).open(cluster.mount(3).join("inbox")).unwrap();
    other.set_len(2).unwrap();
    // None of these may make the kernel forget the invalidator's own directory.
    let own = cluster.mount(2).join(".emberfs-look");
    fs::create_dir(&own).unwrap_err();
    fs::remove_dir(&own).unwrap_err();
    fs::rename(&own, cluster.mount(2).join("other")).unwrap_err();
    // A link of a locked file holds the directory's lock. Here a write to the file holds its lock,
    // because the write's buffer is a page that is never read.
    let silent = small_cluster().options(["--mappings"]).start().unwrap();
    fs::write(silent.mount(1).join("page"), "x").unwrap();
    let page = File::open(silent.mount(1).join("page")).unwrap();
    // SAFETY: only the kernel reads the mapping.
    let page = unsafe { memmap2::MmapOptions::new().map_copy_read_only(&page) }.unwrap();
    let (locked, link) = (cluster.mount(2).join("locked"), cluster.mount(2).join("link"));
    let writer = File::create(&locked).unwrap();
    silent.pause(1).unwrap();
    let (sender, threads) = mpsc::channel();
    let cut = thread::scope(|scope| {
        scope.spawn(|| sender.send(gettid()).map(|()| writer.write_at(&page, 0)));
        wait_until_in(threads.recv().unwrap(), libc::SYS_pwrite64);
        scope.spawn(|| sender.send(gettid()).map(|()| fs::hard_link(&locked, &link)));
        wait_until_in(threads.recv().unwrap(), libc::SYS_linkat);
        thread::sleep(Duration::from_millis(200));
        let cut = other.set_len(1).and_then(|()| other.sync_all());
        silent.resume(1).unwrap();
        cut
    });
    cut.unwrap();
    assert_eq!(rustix::io::ioctl_fionread(&file), Ok(1));
}

#[test]
fn no_page_or_end_of_file_outlasts_an_invalidator_that_is_killed() {
    let (cluster, file) = paged();
    let all = helper_processes(&cluster, 2);
    send_signal(all[0], Signal::KILL).unwrap();
    wait_for("the node to end", || have_ended(&all)).unwrap();
    let answers = [0, FAR + 1].map(|offset| emberfs_harness::sendfile(&file, offset, 1));
    _ = emberfs_fuse::unmount(&cluster.mount(2));
    assert!(answers.iter().all(Result::is_err), "{answers:?}");
}

#[test]
fn a_node_ends_if_its_daemon_is_killed_with_an_invalidator_that_waits_for_it() {
    let cluster = small_cluster().logs_under("/dev/shm").start().unwrap();
    let config = Config::load(&cluster.node_dir(2).join("config.toml")).unwrap();
    let (all, primary) = (helper_processes(&cluster, 2), cluster.pid(1).unwrap());
    let open = |name: u32| {
        let file = File::create(cluster.mount(3).join(name.to_string())).unwrap();
        (file, File::open(cluster.mount(2).join(name.to_string())).unwrap())
    };
    let (files, stop): (Vec<_>, _) = ((0..32).map(open).collect(), AtomicBool::new(false));
    let is_looking_up = || {
        let tasks = fs::read_dir(format!("/proc/{}/task", all[0])).unwrap().flatten();
        let mut calls = tasks.flat_map(|task| fs::read_to_string(task.path().join("syscall")));
        calls.any(|call| call.starts_with(&format!("{} ", libc::SYS_statx)))
    };
    // A frozen primary keeps a lookup waiting, after node 2's daemon has read it.
    let hold_lookup = || {
        send_signal(primary, Signal::CONT).unwrap();
        thread::sleep(Duration::from_millis(20));
        send_signal(primary, Signal::STOP).unwrap();
        thread::sleep(Duration::from_millis(200));
        is_looking_up().then_some(())
    };
    thread::scope(|scope| {
        for (file, _) in &files {
            let truncate = || file.set_len(1).and_then(|()| file.set_len(0)).is_ok();
            let stop = &stop;
            scope.spawn(move || while !stop.load(SeqCst) && truncate() {});
        }
        let held = wait_for("a lookup", hold_lookup);
        stop.store(true, SeqCst);
        for pid in [cluster.pid(2).unwrap(), all[0]] {
            send_signal(pid, Signal::KILL).unwrap();
        }
        send_signal(primary, Signal::CONT).unwrap();
        // In production the supervisor starts a daemon unasked.
        _ = admin::ask_at(&config.runtime_dir(), &Request::Start);
        let ended = wait_for("the node to end", || have_ended(&all));
        _ = emberfs_fuse::unmount(&cluster.mount(2));
        held.and(ended).unwrap();
    });
}

#[test]
#[should_panic(expected = "an old byte")]
fn known_bug_a_private_mapping_is_stale_while_the_whole_node_is_paused() {
    let (cluster, file) = paged();
    // SAFETY: one byte is read, and any value is valid.
    let mapping = unsafe { memmap2::MmapOptions::new().map_copy_read_only(&file) }.unwrap();
    assert_eq!(mapping[0], b'a');
    let other = File::options().write(true).open(cluster.mount(3).join("inbox")).unwrap();
    let all = [vec![cluster.pid(2).unwrap()], helper_processes(&cluster, 2)].concat();
    for &pid in &all {
        send_signal(pid, Signal::STOP).unwrap();
        // A daemon that is still running would wake the invalidator. A thread that waits for the
        // mount does not show as stopped, but cannot go on either.
        _ = wait_for("a pause", || (!states(pid).contains('R')).then_some(()));
    }
    let written = other.write_all_at(b"b", 0).and_then(|()| other.sync_all());
    let seen = thread::scope(|scope| {
        // SAFETY: the byte is within the mapping.
        let reading = scope.spawn(|| unsafe { mapping.as_ptr().read_volatile() });
        _ = wait_for("the read", || reading.is_finished().then_some(()));
        for &pid in &all {
            send_signal(pid, Signal::CONT).unwrap();
        }
        reading.join().unwrap()
    });
    written.unwrap();
    assert_eq!(seen, b'b', "an old byte");
}
