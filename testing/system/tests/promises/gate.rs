//! The gate, at which a call waits until the kernel can answer it rightly.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Seek, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{env, ptr, thread};

use emberfs_harness::{Cluster, Direction, Signal, send_signal, transfer, wait_for};
use emberfs_system::EMBERFS;
use emberfs_types::LEASE_TERM;
use memmap2::{Mmap, MmapOptions};
use nix::fcntl::{FcntlArg, fcntl};
use rustix::fs::{CWD, FileType, Mode, copy_file_range, mknodat};
use rustix::io::{Errno, ReadWriteFlags, ioctl_fionread, pwritev2};
use rustix::net::RecvFlags;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use crate::kernel::{open, overwrite, sendfile, submit_read};
use crate::{
    across_resume, assert_eio, cluster, cluster_with_mappings, in_time, inbox, read, save,
};

/// Brings the first page of a file into the kernel's cache.
fn map(file: &File) -> Mmap {
    // SAFETY: only the kernel reads the mapping.
    let mapping = unsafe { MmapOptions::new().len(1).map_copy_read_only(file) }.unwrap();
    first_byte(&mapping).unwrap();
    mapping
}

fn first_byte(mapping: &Mmap) -> io::Result<String> {
    let (reader, writer) = io::pipe()?;
    rustix::io::write(writer, mapping)?;
    io::read_to_string(reader)
}

/// Copies with one `copy_file_range`, to a file of the same mount.
fn copy(file: &File, mut offset: u64, to: &File) -> io::Result<String> {
    let len = transfer(file, || copy_file_range(file, Some(&mut offset), to, Some(&mut 0), 100))?;
    Ok(read(to)?[..len].to_owned())
}

/// `inbox`, through a descriptor on which the gate may set `O_DIRECT`.
fn open_to_read(cluster: &Cluster, node: u32) -> File {
    File::open(cluster.mount(node).join("inbox")).unwrap()
}

fn create(cluster: &Cluster, node: u32, name: &str) -> File {
    File::create_new(cluster.mount(node).join(name)).unwrap()
}

type Call<'a> = (&'a str, Box<dyn Fn() -> io::Result<String> + Send + Sync + 'a>);

/// The calls that the kernel could answer alone, each with its right answer once `inbox` holds `SAVED more`.
fn calls_on_node_2(cluster: &Cluster) -> (Vec<Call<'static>>, Mmap) {
    let [mapped, at_end, submitted, copied] = [(); 4].map(|()| open_to_read(cluster, 2));
    let (mapping, appender, to) =
        (map(&mapped), inbox(cluster, 2).unwrap(), create(cluster, 2, "to"));
    let calls: Vec<Call> = vec![
        ("SAVED more", Box::new(move || sendfile(&mapped, 0))),
        (" more", Box::new(move || sendfile(&at_end, 5))),
        (" more", Box::new(move || sendfile(&appender, 5))),
        (" more", Box::new(move || submit_read(&submitted, 5))),
        (" more", Box::new(move || copy(&copied, 5, &to))),
    ];
    (calls, mapping)
}

/// Begins all the calls, runs `meanwhile`, and checks that none gives a wrong answer.
fn assert_right_or_refused(calls: &[Call], meanwhile: impl FnOnce()) {
    let answers: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = calls.iter().map(|(_, call)| scope.spawn(call)).collect();
        // An answer from memory comes at once.
        thread::sleep(Duration::from_millis(200));
        meanwhile();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let is_right = |((right, _), answer): (&Call, &io::Result<String>)| {
        answer.as_ref().map_or(true, |text| text == right)
    };
    assert!(calls.iter().zip(&answers).all(is_right), "a wrong answer: {answers:?}");
}

#[test]
fn no_old_page_or_end_outlasts_a_pause_of_the_whole_node() {
    let cluster = cluster_with_mappings(3);
    let ((calls, _mapping), other) = (calls_on_node_2(&cluster), open(&cluster, 1));
    cluster.pause_whole(2).unwrap();
    overwrite(&other, 0, "SAVED more");
    assert_right_or_refused(&calls, || cluster.resume_whole(2).unwrap());
    for (right, call) in &calls {
        assert_eq!(wait_for("the call to be served", || call().ok()).unwrap(), *right);
    }
}

#[test]
fn no_old_page_or_end_outlasts_a_node_that_has_stopped() {
    let cluster = cluster_with_mappings(3);
    let ((calls, _mapping), other) = (calls_on_node_2(&cluster), open(&cluster, 1));
    stop(&cluster);
    overwrite(&other, 0, "SAVED more");
    assert_right_or_refused(&calls, || {});
}

/// Kills all of node 2's processes before any can react.
pub fn kill_whole(cluster: &Cluster) {
    let all = cluster.processes(2).unwrap();
    cluster.pause_whole(2).unwrap();
    // The supervisor goes last, since its end would wake the invalidator.
    for pid in all {
        send_signal(pid, Signal::KILL).unwrap();
    }
}

#[test]
fn no_old_page_or_end_outlasts_a_node_that_is_killed_whole() {
    let cluster = cluster_with_mappings(3);
    let ((calls, _mapping), other) = (calls_on_node_2(&cluster), open(&cluster, 1));
    kill_whole(&cluster);
    overwrite(&other, 0, "SAVED more");
    assert_right_or_refused(&calls, || {});
    cluster.start(2).unwrap();
    assert_right_or_refused(&calls, || {});
}

/// Has threads read on node 2 while `fault` strikes it, and checks that every read ends.
fn assert_reads_end(cluster: &Cluster, fault: impl FnOnce()) {
    let reader = |_| {
        let file = open(cluster, 2);
        thread::spawn(move || while sendfile(&file, 0).is_ok() {})
    };
    let readers: Vec<_> = (0..20).map(reader).collect();
    thread::sleep(Duration::from_millis(200));
    fault();
    let have_ended = || readers.iter().all(thread::JoinHandle::is_finished).then_some(());
    wait_for("the reads to end", have_ended).unwrap();
}

#[test]
fn calls_that_the_gate_was_deciding_end_when_the_node_is_killed_whole() {
    let cluster = cluster(3);
    assert_reads_end(&cluster, || kill_whole(&cluster));
}

#[test]
fn calls_end_when_the_supervisor_is_killed_beside_a_frozen_invalidator() {
    let cluster = cluster(3);
    assert_reads_end(&cluster, || {
        let [.., supervisor] = cluster.processes(2).unwrap();
        cluster.pause_whole(2).unwrap();
        send_signal(supervisor, Signal::KILL).unwrap();
    });
}

/// Each verdict wakes every caller at the gate, and one that then waits for a processor cannot be inspected.
#[test]
fn every_caller_of_a_crowd_is_served() {
    const CALLERS: usize = 1500;
    const VARIABLE: &str = "EMBERFS_TEST_CROWDED_FILE";
    let Some(path) = env::var_os(VARIABLE) else {
        // The crowd gets a process of its own and one core, so that it delays no other test.
        let (cluster, mut crowd) = (cluster(3), Command::new(env::current_exe().unwrap()));
        crowd.args(["--exact", thread::current().name().unwrap()]);
        let output = crowd.env(VARIABLE, cluster.mount(1).join("inbox")).output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        return assert!(text.contains(" 1 passed"), "{text}");
    };
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
    let (start, sink) = (Barrier::new(CALLERS + 1), File::create("/dev/null").unwrap());
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    sched_setaffinity(None, &core).unwrap();
    let call = || {
        start.wait();
        let end = Instant::now() + Duration::from_secs(4);
        while Instant::now() < end {
            let file = File::open(&path).unwrap();
            assert_eq!(rustix::fs::sendfile(&sink, file, Some(&mut 0), 100), Ok(5));
        }
    };
    thread::scope(|scope| {
        (0..CALLERS).for_each(|_| drop(scope.spawn(call)));
        start.wait();
    });
}

/// Runs node 2 as systemd would, with a descriptor that it has kept. The node is killed when this is dropped.
struct Service(Child);

impl Service {
    fn start(cluster: &Cluster, manager: &Path, kept: Option<OwnedFd>) -> Self {
        let mut node = Command::new("sh");
        node.args([
            "-c",
            r#"LISTEN_PID=$$ exec "$0" node --config "$1" 3<&0 </dev/null"#,
            *EMBERFS,
        ]);
        node.arg(cluster.node_dir(2).join("config.toml")).env("NOTIFY_SOCKET", manager);
        if let Some(kept) = kept {
            node.stdin(kept).env("LISTEN_FDS", "1").env("LISTEN_FDNAMES", "gate-1");
        }
        let service = Self(node.stderr(Stdio::null()).spawn().unwrap());
        wait_for("the node", || fs::metadata(cluster.mount(2).join("inbox")).ok()).unwrap();
        service
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Stops node 2 in good order.
pub fn stop(cluster: &Cluster) {
    let [.., supervisor] = cluster.processes(2).unwrap();
    send_signal(supervisor, Signal::TERM).unwrap();
    wait_for("the node to end", || fs::metadata(format!("/proc/{supervisor}")).err()).unwrap();
}

#[test]
fn no_old_page_or_end_outlasts_a_node_that_is_killed_whole_without_a_service_manager() {
    let cluster = cluster_with_mappings(3);
    stop(&cluster);
    let _service = Service::start(&cluster, Path::new("/nowhere"), None);
    let ((calls, _mapping), other) = (calls_on_node_2(&cluster), open(&cluster, 1));
    kill_whole(&cluster);
    overwrite(&other, 0, "SAVED more");
    assert_right_or_refused(&calls, || {});
}

#[test]
fn the_next_supervisor_fails_the_calls_that_wait_in_the_service_managers_store() {
    let (cluster, dir) = (cluster_with_mappings(3), tempfile::tempdir().unwrap());
    let address = dir.path().join("notify");
    let manager = UnixDatagram::bind(&address).unwrap();
    stop(&cluster);
    let first = Service::start(&cluster, &address, None);
    let deposit = emberfs_shm::fd_passing::receive(manager.as_fd(), RecvFlags::CMSG_CLOEXEC);
    let (message, [kept]) = deposit.unwrap();
    assert_eq!(&message, b"FDSTORE=1\nFDNAME=gate-");
    let ((calls, _mapping), other) = (calls_on_node_2(&cluster), open(&cluster, 1));
    send_signal(crate::holder::find(&cluster).unwrap(), Signal::KILL).unwrap();
    kill_whole(&cluster);
    drop(first);
    overwrite(&other, 0, "SAVED more");
    let mut second = None;
    assert_right_or_refused(&calls, || {
        second = Some(Service::start(&cluster, &address, Some(kept)));
    });
}

#[test]
fn a_call_that_is_held_in_an_outage_gets_eio_in_time() {
    let cluster = cluster_with_mappings(4);
    let files = [2, 4].map(|node| open(&cluster, node));
    let mappings = files.each_ref().map(map);
    cluster.kill(2).unwrap();
    cluster.cut(4, None, Direction::Both).unwrap();
    overwrite(&open(&cluster, 1), 0, "SAVED more");
    thread::scope(|scope| {
        for (file, mapping) in files.iter().zip(&mappings) {
            scope.spawn(|| assert_eio(in_time(|| read(file))));
            scope.spawn(|| assert_eio(in_time(|| sendfile(file, 5))));
            scope.spawn(|| first_byte(mapping).unwrap_err());
            // Before Linux 6.14 the gate cannot choose the error.
            scope.spawn(|| in_time(|| submit_read(file, 5)).unwrap_err());
        }
    });
}

#[test]
fn sendfile_from_a_mapped_file_gives_no_zeros_and_no_part_of_a_write() {
    let cluster = cluster_with_mappings(3);
    let (file, writer) = (open(&cluster, 2), open(&cluster, 2));
    overwrite(&writer, 0, "aaaaa");
    let _mapping = map(&file);
    thread::scope(|scope| {
        let writing = scope.spawn(|| {
            for _ in 0..500 {
                writer.write_all_at(&[b'b'; 9000], 0).unwrap();
                writer.set_len(5).unwrap();
            }
        });
        while !writing.is_finished() {
            let text = sendfile(&file, 0).unwrap();
            assert!([5, 9000].contains(&text.len()), "{} bytes", text.len());
            assert!(["a", "b"].iter().any(|it| text == it.repeat(text.len())), "{text:?}");
        }
    });
}

#[test]
fn one_sendfile_of_a_large_file_gives_one_version_of_it() {
    let cluster = cluster(3);
    let (file, writer, mut sink) =
        (open_to_read(&cluster, 2), open(&cluster, 1), tempfile::tempfile().unwrap());
    let version = |letter: u8| vec![letter; 200_000 + 100 * usize::from(letter)];
    writer.write_all_at(&version(0), 0).unwrap();
    thread::scope(|scope| {
        let writing =
            scope.spawn(|| (1..=255).try_for_each(|it| writer.write_all_at(&version(it), 0)));
        while !writing.is_finished() {
            sink.rewind().unwrap();
            let mut sent =
                vec![0; rustix::fs::sendfile(&sink, &file, Some(&mut 0), 1 << 30).unwrap()];
            sink.read_exact_at(&mut sent, 0).unwrap();
            assert!(sent == version(sent[0]), "parts of several versions");
        }
        writing.join().unwrap().unwrap();
    });
}

#[test]
fn what_was_read_ahead_for_one_sendfile_serves_no_later_call() {
    let cluster = cluster(3);
    let (file, other) = (open_to_read(&cluster, 2), open(&cluster, 1));
    other.set_len(1 << 19).unwrap();
    for text in ["one", "two"] {
        // The pipe takes only the first part.
        let (_reader, writer) = io::pipe().unwrap();
        let sent = rustix::fs::sendfile(&writer, &file, Some(&mut 0), 1 << 19).unwrap() as u64;
        overwrite(&other, sent, text);
        let mut found = [0; 3];
        if text == "one" {
            file.read_exact_at(&mut found, sent).unwrap();
        } else {
            found.copy_from_slice(&sendfile(&file, sent).unwrap().as_bytes()[..3]);
        }
        assert_eq!(found, text.as_bytes());
    }
}

#[test]
fn the_gate_leaves_alone_the_flags_of_a_writable_descriptor_that_threads_share() {
    let cluster = cluster(3);
    let (file, (reader, writer)) = (open(&cluster, 2), io::pipe().unwrap());
    let sent = rustix::fs::sendfile(writer, &file, Some(&mut 0), 100);
    assert!(!rustix::fs::fcntl_getfl(&file).unwrap().contains(rustix::fs::OFlags::DIRECT));
    if fs::read_to_string(cluster.node_dir(2).join("log")).unwrap().contains("direct-splice") {
        assert_eq!(io::read_to_string(reader).unwrap(), "saved");
    } else {
        assert_eq!(sent, Err(Errno::INVAL));
    }
}

#[test]
fn the_gate_leaves_alone_the_flags_of_a_descriptor_that_the_parent_has_under_another_number() {
    let cluster = cluster(3);
    let file = open(&cluster, 2);
    let mut sender = std::process::Command::new("python3");
    sender.args(["-c", "import os; os.sendfile(os.pipe()[1], 0, 0, 100)"]);
    let complaint = sender.stdin(file.try_clone().unwrap()).output().unwrap().stderr;
    assert!(!rustix::fs::fcntl_getfl(&file).unwrap().contains(rustix::fs::OFlags::DIRECT));
    assert!(complaint.is_empty() || String::from_utf8_lossy(&complaint).contains("[Errno 22]"));
}

/// Linux 6.18 and 7.3 need `O_DIRECT` for this, and the gate cannot set that flag alone.
#[test]
#[should_panic(expected = "the transfer is refused")]
fn known_bug_a_transfer_from_a_writable_descriptor_succeeds() {
    let cluster = cluster(3);
    let (file, (_reader, writer)) = (open(&cluster, 2), io::pipe().unwrap());
    let sent = rustix::fs::sendfile(writer, &file, Some(&mut 0), 100);
    assert_ne!(sent, Err(Errno::INVAL), "the transfer is refused");
}

/// No process has the copy during the call, and its receiver could set `O_APPEND` at any time.
#[test]
fn the_gate_leaves_alone_the_flags_of_a_descriptor_whose_copy_is_in_a_socket() {
    const SENDER: &str = "
import errno, fcntl, os, socket, sys
file, (near, far), (reader, writer) = os.open(sys.argv[1], os.O_RDWR), socket.socketpair(), os.pipe()
socket.send_fds(near, [b'!'], [file])
try:
    assert os.read(reader, os.sendfile(writer, file, 0, 100)) == b'saved'
except OSError as error:
    assert error.errno == errno.EINVAL, error
assert not fcntl.fcntl(file, fcntl.F_GETFL) & os.O_DIRECT, 'the flags were set'
";
    let (cluster, mut sender) = (cluster(3), std::process::Command::new("python3"));
    let output = sender.args(["-c", SENDER]).arg(cluster.mount(2).join("inbox")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Pauses node 2's daemon, and returns once its lease has run out.
fn let_lease_run_out(cluster: &Cluster) {
    cluster.pause(2).unwrap();
    thread::sleep(LEASE_TERM);
}

#[test]
fn appends_of_any_kind_and_fionread_are_right_late_in_a_takeover() {
    let cluster = cluster_with_mappings(4);
    save(&create(&cluster, 1, "other"), "other").unwrap();
    let path = cluster.mount(4).join("other");
    let mut mapped = File::options().read(true).append(true).open(path).unwrap();
    let (file, _mapping) = (open(&cluster, 4), map(&mapped));
    cluster.kill(1).unwrap();
    let killed = Instant::now();
    while killed.elapsed() < LEASE_TERM * 7 / 8 {
        assert_eq!(ioctl_fionread(&file), Ok(5));
        thread::sleep(Duration::from_millis(5));
    }
    thread::scope(|scope| {
        scope.spawn(|| save(&mapped, " more").unwrap());
        pwritev2(&file, &[IoSlice::new(b" more")], 0, ReadWriteFlags::APPEND).unwrap();
    });
    assert_eq!(read(&file).unwrap(), "saved more");
    assert_eq!(mapped.stream_position().unwrap(), 10);
}

#[test]
fn an_append_by_flag_at_an_old_end_overwrites_nothing() {
    let cluster = cluster(3);
    let (file, other) = (open(&cluster, 2), inbox(&cluster, 1).unwrap());
    cluster.pause(2).unwrap();
    save(&other, " one").unwrap();
    let append = || pwritev2(&file, &[IoSlice::new(b" two")], 0, ReadWriteFlags::APPEND);
    // The node has lost its session, which may fail a change.
    _ = across_resume(&cluster, || append().map(|_| file.sync_all()));
    assert!(["saved one", "saved one two"].contains(&&*read(&other).unwrap()));
}

#[test]
#[should_panic(expected = "an old size")]
fn known_bug_fionread_gives_the_old_size_in_an_outage() {
    let cluster = cluster(3);
    let file = open(&cluster, 2);
    cluster.pause(2).unwrap();
    overwrite(&open(&cluster, 1), 5, " more");
    let unread = across_resume(&cluster, || ioctl_fionread(&file));
    assert_ne!(unread, Ok(5), "an old size");
}

#[test]
fn after_an_outage_a_lock_fails_only_if_it_was_counted_from_an_old_end() {
    use nix::errno::Errno::{EAGAIN, EIO};
    let lock = |file: &File, whence: i32, l_start| {
        let (l_type, l_whence) = (libc::F_WRLCK as _, whence as _);
        fcntl(
            file,
            FcntlArg::F_OFD_SETLK(&libc::flock { l_type, l_whence, l_start, l_len: 1, l_pid: 0 }),
        )
    };
    for (more, expected) in [(" more", EIO), ("", EAGAIN)] {
        let cluster = cluster(3);
        let (file, rival) = (open(&cluster, 2), inbox(&cluster, 1).unwrap());
        let_lease_run_out(&cluster);
        save(&rival, more).unwrap();
        lock(&rival, libc::SEEK_END, 0).unwrap();
        let answers = across_resume(&cluster, || {
            thread::scope(|scope| {
                let from_start = scope.spawn(|| lock(&file, libc::SEEK_SET, 1));
                (lock(&file, libc::SEEK_END, 0), from_start.join().unwrap())
            })
        });
        assert_eq!(answers, (Err(expected), Ok(0)));
    }
}

#[test]
fn a_copy_of_a_file_that_does_not_change_goes_on_through_a_takeover_and_a_reload() {
    let cluster = cluster(4);
    let (file, to) = (open(&cluster, 4), create(&cluster, 4, "to"));
    assert_eq!(copy(&file, 0, &to).unwrap(), "saved");
    to.sync_all().unwrap();
    cluster.kill(1).unwrap();
    cluster.wait_for_takeover(2, 1).unwrap();
    assert_eq!(copy(&file, 1, &to).unwrap(), "aved");
    cluster.reload(4).unwrap();
    assert_eq!(copy(&file, 2, &to).unwrap(), "ved");
}

#[test]
fn running_and_writing_a_program_exclude_each_other_across_restarts() {
    let cluster = cluster_with_mappings(3);
    let path = cluster.mount(2).join("sleep");
    // A copy by this process could leak its descriptor to another test's child.
    assert!(Command::new("cp").arg("/bin/sleep").arg(&path).status().unwrap().success());
    let is_busy = |error: io::Error| error.kind() == io::ErrorKind::ExecutableFileBusy;
    let write = || File::options().write(true).open(&path);
    let run = || Command::new(&path).arg("60").spawn();
    let restart = || {
        cluster.kill(2).and_then(|()| cluster.start(2)).and_then(|()| cluster.reload(2)).unwrap();
        wait_for("the node to be back", || fs::metadata(&path).ok()).unwrap();
    };

    let mut program = run().unwrap();
    let before = write().is_err_and(is_busy);
    restart();
    let after = write().is_err_and(is_busy);
    program.kill().and_then(|()| program.wait()).unwrap();
    assert!(before && after);

    let writer = write().unwrap();
    restart();
    assert!(run().is_err_and(is_busy));
    drop(writer);
    let mut program = wait_for("the program to start", || run().ok()).unwrap();
    program.kill().and_then(|()| program.wait()).unwrap();
}

/// A splice into a pipe holds the pipe's lock while it waits for its source. Opening the FIFO for an event
/// would need that lock, so the gate relies on the kernel to report no reads of it.
#[test]
fn readers_of_a_fifo_whose_lock_is_held_do_not_block_the_gate() {
    let cluster = cluster(3);
    let (file, path) = (open(&cluster, 2), cluster.mount(2).join("fifo"));
    mknodat(CWD, &path, FileType::Fifo, Mode::RWXU, 0).unwrap();
    let fifo = &File::options().read(true).write(true).open(&path).unwrap();
    let (mut feed, source) = UnixStream::pair().unwrap();
    thread::scope(|scope| {
        let (from, to) = (source.as_raw_fd(), fifo.as_raw_fd());
        // SAFETY: the arguments are plain integers.
        scope.spawn(move || unsafe {
            libc::splice(from, ptr::null_mut(), to, ptr::null_mut(), 20, 0)
        });
        thread::sleep(Duration::from_millis(200));
        for _ in 0..20 {
            scope.spawn(|| { fifo }.read_exact(&mut [0]).unwrap());
        }
        thread::sleep(Duration::from_millis(200));
        let reading = scope.spawn(|| read(&file));
        let outcome = wait_for("a read", || reading.is_finished().then_some(()));
        feed.write_all(&[0; 20]).unwrap();
        outcome.unwrap();
    });
}

/// Closing a file of a paused node waits, as it would for a hostile FUSE server.
#[test]
fn a_caller_who_swaps_its_descriptor_for_one_that_cannot_be_closed_does_not_block_the_gate() {
    let (cluster, silent) = (cluster(3), cluster(3));
    let (file, trap) = (open(&cluster, 2), open_to_read(&silent, 2));
    let swapped: Vec<_> = (0..20).map(|_| OwnedFd::from(open_to_read(&cluster, 2))).collect();
    let (_reader, writer) = io::pipe().unwrap();
    let [_, invalidator, _] = cluster.processes(2).unwrap();
    let is_over = AtomicBool::new(false);
    silent.pause(2).unwrap();
    thread::scope(|scope| {
        // The calls wait at the gate while their descriptors are swapped.
        cluster.pause(2).unwrap();
        let send = |source| rustix::fs::sendfile(&writer, source, Some(&mut 0), 5);
        let sending: Vec<_> = swapped.iter().map(|it| scope.spawn(move || send(it))).collect();
        thread::sleep(Duration::from_millis(200));
        for source in &swapped {
            // SAFETY: the number stays open, and its owner closes it.
            scope.spawn(|| unsafe {
                libc::dup3(trap.as_raw_fd(), source.as_raw_fd(), libc::O_CLOEXEC)
            });
        }
        thread::sleep(Duration::from_millis(200));
        cluster.resume(2).unwrap();
        scope.spawn(|| {
            _ = wait_for("the end", || is_over.load(SeqCst).then_some(()));
            silent.resume(2).unwrap();
        });
        let refused = sending.into_iter().filter_map(|it| it.join().unwrap().err());
        assert!(refused.collect::<Vec<_>>().contains(&Errno::PERM));
        assert_eq!(sendfile(&file, 0).unwrap(), "saved");

        // Nor does it keep the mount alive.
        send_signal(invalidator, Signal::KILL).unwrap();
        let is_dead = || read(&file).err().filter(|it| it.kind() == io::ErrorKind::NotConnected);
        wait_for("the mount to end", is_dead).unwrap();
        let was_silent = silent.pid(2).map(|pid| fs::read_to_string(format!("/proc/{pid}/stat")));
        assert!(was_silent.unwrap().unwrap().contains(") T "));
        is_over.store(true, SeqCst);
    });
}
