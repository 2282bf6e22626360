//! The library, while its daemon freezes, dies or hands over.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use emberfs_harness::{Cluster, Signal, send_signal, wait_for};
use emberfs_shm::{ControlView, Handshake, SOCKET};
use emberfs_types::VolumeId;
use nix::sys::wait::{WaitStatus, waitpid};
use rustix::fs::{FlockOperation, OFlags, flock};
use rustix::io::Errno;

use crate::{
    Child, LAZY, builder, check, check_alone, check_alone_on, check_alone_raw, check_alone_with,
    create, errno, in_child, raw_contents, raw_open, served, wait_until_served, write_by_library,
};

/// A file whose next write is logged without waiting, if the node has a permit out.
pub fn primed(path: &Path) -> File {
    let file = create(path);
    write_by_library(&file, b"synced").and_then(|()| file.sync_all()).unwrap();
    file
}

/// A node gives no permit for a while after others have written, as they do when a cluster starts.
pub fn wait_for_permit(cluster: &Cluster) {
    let config = emberfs_admin::Config::load(&cluster.node_dir(1).join("config.toml")).unwrap();
    let socket = UnixStream::connect(config.runtime_dir().join(SOCKET)).unwrap();
    let (_, files) = wait_for("a handshake", || Handshake::receive(socket.as_fd())).unwrap();
    let (control, mut file) =
        (ControlView::map(files.control.as_fd()).unwrap(), create(&cluster.mount(1).join("probe")));
    file.write_all(b"probe").unwrap();
    wait_for("a permit", || control.permit(VolumeId::ROOT, emberfs_shm::now())).unwrap();
}

/// Starts no process, whose `exec` would close files on the mount and wait for the daemon.
pub fn signal(daemon: u32, signal: Signal) {
    send_signal(daemon, signal).unwrap();
    let state = || fs::read_to_string(format!("/proc/{daemon}/stat")).unwrap();
    if signal == Signal::STOP {
        wait_for("the daemon to stop", || state().contains(") T ").then_some(())).unwrap();
    }
}

pub fn restart(cluster: &Cluster) {
    cluster.kill(1).unwrap();
    cluster.start(1).unwrap();
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn a_write_under_a_permit_needs_no_daemon_and_outlives_its_process() {
    check_alone_with(LAZY, builder(), |cluster| {
        wait_for_permit(cluster);
        let (path, daemon) = (cluster.mount(1).join("file"), cluster.pid(1).unwrap());
        let (mut hear, mut tell) = std::io::pipe().unwrap();
        let child = Child::fork(|| {
            let file = primed(&path);
            signal(daemon, Signal::STOP);
            write_by_library(&file, b" logged").unwrap();
            tell.write_all(&[0]).unwrap();
            thread::sleep(Duration::MAX);
        });
        drop(tell);
        let returned = hear.read_exact(&mut [0]);
        signal(child.0.as_raw().cast_unsigned(), Signal::KILL);
        signal(daemon, Signal::CONT);
        returned.unwrap();
        assert_eq!(raw_contents(&path), b"synced logged");
    });
}

#[test]
fn an_fsync_on_another_node_misses_no_write_that_dies_with_the_daemon() {
    check_alone(|cluster| {
        wait_for_permit(cluster);
        let mut file = primed(&cluster.mount(1).join("file"));
        let syncer = File::open(cluster.mount(2).join("file")).unwrap();
        file.write_all(b" twice").and_then(|()| file.sync_all()).unwrap();
        signal(cluster.pid(1).unwrap(), Signal::STOP);
        let has_returned = thread::scope(|scope| {
            let write = scope.spawn(|| file.write_all(b" lost"));
            thread::sleep(Duration::from_millis(200));
            restart(cluster);
            write.join().unwrap().is_ok()
        });
        let is_synced = syncer.sync_all().is_ok();
        let is_there = raw_contents(&cluster.mount(2).join("file")).ends_with(b" lost");
        assert!(
            is_there || !has_returned || !is_synced,
            "the fsync has succeeded over a lost write"
        );
    });
}

#[test]
fn a_logged_write_that_dies_with_the_daemon_fences_its_process_on_both_ways() {
    check_alone_with(LAZY, builder(), |cluster| {
        wait_for_permit(cluster);
        let dir = cluster.mount(1);
        let file = primed(&dir.join("file"));
        let other = File::from(raw_open(&dir.join("other"), OFlags::RDWR | OFlags::CREATE));
        let top = File::open(&dir).unwrap();
        other.sync_all().unwrap();
        signal(cluster.pid(1).unwrap(), Signal::STOP);
        write_by_library(&file, b" lost").unwrap();
        restart(cluster);

        assert_eq!(rustix::io::write(&other, b"later"), Err(Errno::IO));
        assert_eq!(errno(write_by_library(&file, b" later")), libc::EIO);
        assert_eq!(errno(file.sync_all()), libc::EIO);
        assert_eq!(errno(top.sync_all()), libc::EIO);
        assert_eq!(raw_contents(&dir.join("file")), b"synced");
        assert_eq!(raw_contents(&dir.join("other")), b"");
        // It has been told, and may start afresh.
        primed(&dir.join("afresh"));
    });
}

#[test]
fn a_logged_write_that_dies_with_the_daemon_fences_lazy_descriptors_even_once_upgraded() {
    check_alone_with(LAZY, builder(), |cluster| {
        wait_for_permit(cluster);
        let dir = cluster.mount(1);
        let (mut file, mut other) = (primed(&dir.join("file")), create(&dir.join("other")));
        let top = File::open(&dir).unwrap();
        other.sync_all().unwrap();
        signal(cluster.pid(1).unwrap(), Signal::STOP);
        file.write_all(b" lost").unwrap();
        restart(cluster);

        assert_eq!(errno(other.write_all(b"later")), libc::EIO);
        assert_eq!(errno(file.write_all(b" later")), libc::EIO);
        assert_eq!(errno(file.sync_all()), libc::EIO);
        assert_eq!(errno(top.sync_all()), libc::EIO);
        in_child(|| {});
        assert_eq!(rustix::io::write(&other, b"upgraded"), Err(Errno::IO));
        assert_eq!(rustix::fs::fsync(&top), Err(Errno::IO));
        assert_eq!(raw_contents(&dir.join("file")), b"synced");
        assert_eq!(raw_contents(&dir.join("other")), b"");
        primed(&dir.join("afresh"));
    });
}

#[test]
fn a_process_with_nothing_unsynced_carries_on_after_a_restart() {
    check_alone(|cluster| {
        let dir = cluster.mount(1);
        let mut file = primed(&dir.join("file"));
        restart(cluster);
        // The old permit has run out by now, since another node has taken over.
        file.write_all(b" again").and_then(|()| file.sync_all()).unwrap();
        wait_until_served(&dir, || file.sync_all().unwrap());
        served(&dir, || {
            write_by_library(&file, b" and again").and_then(|()| file.sync_all()).unwrap();
        });
        assert_eq!(raw_contents(&cluster.mount(2).join("file")), b"synced again and again");
    });
}

#[test]
fn a_frozen_daemon_answers_nothing_and_calls_fail_in_the_end() {
    check_alone(|cluster| {
        let (dir, daemon) = (cluster.mount(1), cluster.pid(1).unwrap());
        let file = primed(&dir.join("file"));
        signal(daemon, Signal::STOP);
        let outcomes = thread::scope(|scope| {
            let read = scope.spawn(|| file.read_at(&mut [0; 6], 0).map(drop));
            let stat = scope.spawn(|| fs::metadata(dir.join("uncached")).map(drop));
            [file.sync_all(), read.join().unwrap(), stat.join().unwrap()]
        });
        signal(daemon, Signal::CONT);
        assert_eq!(outcomes.map(errno), [libc::EIO; 3]);
    });
}

#[test]
fn a_second_call_beside_a_frozen_daemon_fails_in_the_end_too() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (dir, daemon) = (cluster.mount(1), cluster.pid(1).unwrap());
        signal(daemon, Signal::STOP);
        let outcomes = thread::scope(|scope| {
            let caller =
                scope.spawn(|| ["first", "second"].map(|name| fs::metadata(dir.join(name))));
            let has_ended = wait_for("both calls", || caller.is_finished().then_some(()));
            signal(daemon, Signal::CONT);
            has_ended.map(|()| caller.join().unwrap()).unwrap()
        });
        assert_eq!(outcomes.map(errno), [libc::EIO; 2]);
        cluster.wait_until_healthy().unwrap();
        assert_eq!(errno(fs::metadata(dir.join("third"))), libc::ENOENT);
    });
}

/// Writes to a file after a call has given up on its frozen daemon, and lets the daemon go on 5.5 s
/// later. Returns whether the write had ended by then, and its result.
fn write_after_giving_up(cluster: &Cluster, file: &File) -> (bool, std::io::Result<()>) {
    let daemon = cluster.pid(2).unwrap();
    signal(daemon, Signal::STOP);
    let first = fs::metadata(cluster.mount(2).join("uncached"));
    let outcome = thread::scope(|scope| {
        let writer = scope.spawn(|| file.write_all_at(b" second", 6));
        thread::sleep(Duration::from_millis(5500));
        let has_ended = writer.is_finished();
        signal(daemon, Signal::CONT);
        (has_ended, writer.join().unwrap())
    });
    assert_eq!(errno(first), libc::EIO);
    outcome
}

#[test]
fn a_write_beside_a_frozen_daemon_does_not_fail_without_a_fence() {
    check_alone_with(LAZY, builder(), |cluster| {
        let file = primed(&cluster.mount(2).join("file"));
        let (_, written) = write_after_giving_up(cluster, &file);
        cluster.wait_until_healthy().unwrap();
        assert!(written.is_ok() || file.write_all_at(b" third", 13).is_err());
    });
}

/// Freezes a daemon, lets a `stat` give up on it, and runs `calls`. Gives their result if they end
/// within `limit`, while the daemon is still frozen.
fn after_giving_up<T: Send>(
    cluster: &Cluster,
    limit: Duration,
    calls: impl FnOnce() -> T + Send,
) -> Option<T> {
    let daemon = cluster.pid(2).unwrap();
    signal(daemon, Signal::STOP);
    let first = fs::metadata(cluster.mount(2).join("uncached"));
    let (done, result) = std::sync::mpsc::channel();
    let result = thread::scope(|scope| {
        scope.spawn(move || _ = done.send(calls()));
        let result = result.recv_timeout(limit).ok();
        signal(daemon, Signal::CONT);
        result
    });
    assert_eq!(errno(first), libc::EIO);
    result
}

#[test]
fn writes_after_the_library_has_given_up_on_a_frozen_daemon_fail_and_fence() {
    check_alone_with(LAZY, builder(), |cluster| {
        let [file, other] = ["file", "other"].map(|name| primed(&cluster.mount(2).join(name)));
        let writes = || [&file, &other].map(|file| file.write_all_at(b" second", 6));
        let written = after_giving_up(cluster, emberfs_harness::HANG_TIMEOUT, writes);
        assert_eq!(written.expect("a write is still waiting").map(errno), [libc::EIO; 2]);
        cluster.wait_until_healthy().unwrap();
        assert_eq!([&other, &file].map(|file| errno(file.sync_all())), [libc::EIO; 2]);
        assert_eq!(raw_contents(&cluster.mount(1).join("file")), b"synced");
    });
}

#[test]
#[should_panic(expected = "the call is still waiting")]
fn known_bug_a_call_that_is_left_to_the_kernel_ends_in_five_seconds_beside_a_frozen_daemon() {
    check_alone_with(LAZY, builder(), |cluster| {
        in_child(|| {
            let _connected = primed(&cluster.mount(2).join("file"));
            let change = || std::env::set_current_dir(cluster.mount(2));
            let ended = after_giving_up(cluster, Duration::from_millis(5500), change);
            assert!(ended.is_some(), "the call is still waiting");
        });
    });
}

#[test]
fn a_fail_stop_program_is_killed_whether_the_library_the_supervisor_or_the_daemon_fails_its_call() {
    let option = format!("--fail-stop={}", std::env::current_exe().unwrap().display());
    check_alone_on(builder().options([option]), |cluster| {
        let (path, daemon) = (cluster.mount(1).join("file"), cluster.pid(1).unwrap());
        // A change here would give the children an exit guard, whose close waits for the frozen daemon.
        in_child(|| fs::write(&path, "").and_then(|()| File::open(&path)?.sync_all()).unwrap());
        let (mut ours, mut theirs) = UnixStream::pair().unwrap();
        let locker = Child::fork(|| {
            let file = raw_open(&path, OFlags::RDWR);
            flock(&file, FlockOperation::LockExclusive).unwrap();
            theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
            _ = rustix::io::write(&file, b"its lock is gone");
        });
        drop(theirs);
        ours.read_exact(&mut [0]).unwrap();

        let through_library = Child::fork(|| {
            assert_eq!(errno(fs::metadata(path.join("none"))), libc::ENOTDIR);
            signal(daemon, Signal::STOP);
            _ = fs::metadata(path.with_file_name("uncached"));
        });
        through_library.wait_for_kill();
        cluster.kill(1).unwrap();
        Child::fork(|| _ = rustix::fs::stat(&path)).wait_for_kill();
        cluster.start(1).unwrap();
        cluster.wait_until_healthy().unwrap();
        ours.write_all(&[0]).unwrap();
        locker.wait_for_kill();
        in_child(|| assert_eq!(raw_contents(&path), b""));
    });
}

#[test]
fn planned_handovers_fence_no_writer_and_lose_no_write() {
    check_alone(|cluster| {
        wait_for_permit(cluster);
        let (path, stop) = (cluster.mount(1).join("file"), AtomicBool::new(false));
        let mut file = create(&path);
        let written = thread::scope(|scope| {
            let writer = scope.spawn(|| {
                let numbers = (0_u32..).take_while(|_| !stop.load(SeqCst));
                let written = numbers
                    .inspect(|number| file.write_all(&number.to_le_bytes()).unwrap())
                    .count();
                file.sync_all().map(|()| written as u32).unwrap()
            });
            let moved = [2, 1, 3, 1].into_iter().try_for_each(|to| {
                thread::sleep(Duration::from_millis(100));
                cluster.move_volume(&cluster.mount(2), to)
            });
            stop.store(true, SeqCst);
            moved.map(|()| writer.join().unwrap()).unwrap()
        });
        assert!(raw_contents(&path) == (0..written).flat_map(u32::to_le_bytes).collect::<Vec<_>>());
    });
}

#[test]
fn a_process_that_has_been_idle_is_heard_again() {
    check(|dir, _| {
        let file = primed(&dir.join("file"));
        // Long enough for the node to stop polling its log.
        thread::sleep(Duration::from_secs(4));
        served(dir, || write_by_library(&file, b" later").unwrap());
        in_child(|| assert_eq!(raw_contents(&dir.join("file")), b"synced later"));
    });
}

/// An upgrade is a lookup and then an open, and the daemon can change between the two.
#[test]
fn an_upgrade_that_spans_a_reload_gives_the_kernel_and_the_library_one_lock_owner() {
    check_alone_raw(|cluster| {
        let is_over = AtomicBool::new(false);
        let open_slowly = |number: u32| {
            let (path, mut slow) = (cluster.mount(1).join(number.to_string()), Vec::new());
            drop(create(&path));
            while !is_over.load(SeqCst) {
                let (began, file) = (Instant::now(), File::open(&path).unwrap());
                slow.extend((began.elapsed() > Duration::from_millis(90)).then_some(file));
            }
            wait_until_served(&cluster.mount(1), || drop(fs::metadata(&path)));
            for file in slow {
                flock(&file, FlockOperation::NonBlockingLockExclusive).unwrap();
                file.unlock().unwrap();
                let other = File::open(&path).unwrap();
                other.try_lock().unwrap();
                other.unlock().unwrap();
            }
        };
        thread::scope(|scope| {
            for number in 0..8 {
                scope.spawn(move || open_slowly(number));
            }
            let reload = |_| {
                thread::sleep(Duration::from_millis(400));
                cluster.reload(1).and_then(|()| cluster.wait_until_healthy())
            };
            let reloaded = (0..4).try_for_each(reload);
            is_over.store(true, SeqCst);
            reloaded.unwrap();
        });
    });
}

#[test]
fn a_fail_stop_program_is_killed_when_an_upgrade_fails_in_an_outage() {
    let option = format!("--fail-stop={}", std::env::current_exe().unwrap().display());
    check_alone_with(LAZY, builder().options([option]), |cluster| {
        let (dir, (mut ours, mut theirs)) =
            (cluster.mount(2).join("new"), UnixStream::pair().unwrap());
        // A change would leave this process a descriptor on the mount, so the node's stop would kill it.
        in_child(|| fs::create_dir(&dir).unwrap());
        let program = Child::fork(|| {
            wait_until_served(&dir, || drop(fs::metadata(&dir)));
            let dir = File::open(&dir).unwrap();
            theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
            // Only the kernel locks a directory.
            let l_type = libc::F_RDLCK as _;
            let all = libc::flock { l_type, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
            nix::fcntl::fcntl(&dir, nix::fcntl::FcntlArg::F_SETLKW(&all)).unwrap();
        });
        drop(theirs);
        ours.read_exact(&mut [0]).unwrap();
        cluster.kill_together(&[1, 3]).unwrap();
        thread::sleep(emberfs_types::LEASE_TERM + Duration::from_secs(1));
        ours.write_all(&[0]).unwrap();
        program.wait_for_kill();
    });
}

#[test]
fn syncfs_succeeds_only_once_every_change_on_the_node_is_committed() {
    let syncfs = |dir: &File| {
        let result = unsafe { libc::syncfs(std::os::fd::AsRawFd::as_raw_fd(dir)) };
        if result == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) }
    };
    check_alone_with(LAZY, builder(), |cluster| {
        let [volume, elsewhere] = [1, 2].map(|node| cluster.mount(node).join("volume"));
        cluster.emberfs(&[&"volume", &"create", &volume, &"--primary=1"]).unwrap();
        cluster.wait_until_healthy().unwrap();
        let write = |text: &str| {
            let file = File::options().write(true).open(volume.join("file")).unwrap();
            file.write_all_at(text.as_bytes(), 0)
        };
        let top = File::open(cluster.mount(1)).unwrap();
        primed(&volume.join("file"));
        in_child(|| write("kept  ").unwrap());
        syncfs(&top).unwrap();

        cluster.cut(1, None, emberfs_harness::Direction::Both).unwrap();
        // On a starved machine the lease may have run out already, and then there is nothing to lose.
        let flag = cluster.dir().join("written");
        let writer = Child::fork(|| drop(write("lost  ").and_then(|()| fs::write(&flag, ""))));
        let has_succeeded = waitpid(writer.0, None) == Ok(WaitStatus::Exited(writer.0, 0));
        assert_eq!(has_succeeded, !flag.exists(), "it has exited with 0 over its write");
        if flag.exists() {
            assert_eq!(errno(syncfs(&top)), libc::EIO, "it cannot be committed");
            let read = || fs::read(elsewhere.join("file")).ok();
            assert_eq!(wait_for("a takeover", read).unwrap(), b"kept  ");
            cluster.heal(1).unwrap();
            let read = || fs::read(volume.join("file")).ok();
            wait_for("the node to rejoin", read).unwrap();
            assert_eq!(errno(syncfs(&top)), libc::EIO, "its writer has exited");
            syncfs(&top).expect("the loss has been reported");
        }
    });
}
