//! What a process had not been answered when its daemon, or its whole node, ended (R6).

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use emberfs_admin::{self as admin, Request, Response};
use emberfs_harness::{Cluster, Direction, Signal, wait_for};
use emberfs_shm::LOG_BYTES;
use emberfs_types::{FileId, ShardId};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::OFlags;
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::faults::{primed, restart, signal, wait_for_permit};
use crate::{
    BOTH, Child, Descriptors, LAZY, REAL, builder, check_alone_with, create, errno, raw_contents,
    raw_open,
};

fn runtime_dir(cluster: &Cluster) -> PathBuf {
    emberfs_admin::Config::load(&cluster.node_dir(1).join("config.toml")).unwrap().runtime_dir()
}

/// Two volumes of one shard, which node 1 leads, and so two that share a process's log.
fn volumes_of_one_shard(cluster: &Cluster) -> [PathBuf; 2] {
    let shard =
        |dir: &Path| ShardId::of(FileId::from_number(rustix::fs::stat(dir).unwrap().st_ino).volume);
    let mut dirs: Vec<PathBuf> = Vec::new();
    loop {
        let dir = cluster.mount(1).join(dirs.len().to_string());
        cluster.emberfs(&[&"volume", &"create", &"--primary=1", &dir]).unwrap();
        if let Some(other) = dirs.iter().find(|other| shard(other) == shard(&dir)) {
            cluster.wait_until_healthy().unwrap();
            return [other.clone(), dir];
        }
        dirs.push(dir);
    }
}

/// Logs a write that stays unanswered, because a node that is then paused has a lease on its file.
/// The process's later records are then still in the log when its daemon ends.
fn log_a_write_that_waits(cluster: &Cluster, dir: &Path) -> File {
    let file = primed(&dir.join("leased"));
    file.write_all_at(b"first", 0).and_then(|()| file.sync_all()).unwrap();
    let elsewhere = cluster.mount(3).join(dir.file_name().unwrap()).join("leased");
    let reader = raw_open(&elsewhere, OFlags::RDONLY);
    (0..5).for_each(|_| _ = rustix::io::pread(&reader, &mut [0], 0).unwrap());
    drop(reader);
    signal(cluster.pid(3).unwrap(), Signal::STOP);
    file.write_all_at(b"waits", 0).unwrap();
    file
}

#[test]
fn a_lost_write_is_found_behind_calls_that_the_last_daemon_had_served() {
    check_alone_with(LAZY, builder(), |cluster| {
        let [first, second] = volumes_of_one_shard(cluster);
        let file = primed(&second.join("file"));
        let _leased = log_a_write_that_waits(cluster, &first);
        file.sync_all().and_then(|()| file.sync_all()).unwrap();
        signal(cluster.pid(1).unwrap(), Signal::STOP);
        // If a slow machine has let the permit run out, this fails instead, and so loses nothing.
        let is_logged = file.write_all_at(b" lost", 6).is_ok();
        signal(cluster.pid(3).unwrap(), Signal::CONT);
        restart(cluster);
        if is_logged {
            assert_eq!(errno(file.write_all_at(b" later", 11)), libc::EIO);
        }
        assert_eq!(raw_contents(&second.join("file")), b"synced");
    });
}

#[test]
fn a_crash_fences_only_the_logs_that_had_unanswered_changes() {
    check_alone_with(LAZY, builder(), |cluster| {
        let volume = cluster.mount(1).join("volume");
        cluster.emberfs(&[&"volume", &"create", &"--primary=1", &volume]).unwrap();
        cluster.wait_until_healthy().unwrap();
        wait_for_permit(cluster);
        let (spared, struck) =
            (primed(&volume.join("file")), primed(&cluster.mount(1).join("file")));
        signal(cluster.pid(1).unwrap(), Signal::STOP);
        // If a slow machine has let the permit run out, this fails instead, and fences the same.
        _ = struck.write_all_at(b" lost", 6);
        restart(cluster);
        assert_eq!(errno(struck.write_all_at(b" later", 11)), libc::EIO);
        spared.write_all_at(b" later", 6).and_then(|()| spared.sync_all()).unwrap();
    });
}

#[test]
fn an_append_that_the_last_daemon_made_is_not_made_again() {
    check_alone_with(LAZY, builder(), |cluster| {
        let [first, second] = volumes_of_one_shard(cluster);
        let (path, daemon) = (second.join("file"), cluster.pid(1).unwrap());
        let (mut ours, mut theirs) = UnixStream::pair().unwrap();
        let child = Child::fork(|| {
            let mut file = File::options().append(true).create(true).open(&path).unwrap();
            file.write_all(b"synced").and_then(|()| file.sync_all()).unwrap();
            let _leased = log_a_write_that_waits(cluster, &first);
            signal(daemon, Signal::STOP);
            theirs.write_all(&[0]).unwrap();
            _ = file.write(b" once");
            _ = file.sync_all();
        });
        drop(theirs);
        ours.read_exact(&mut [0]).unwrap();
        thread::sleep(Duration::from_millis(100));
        // The child does not see its answer until the next daemon has read its log.
        let pid = child.0.as_raw().cast_unsigned();
        signal(pid, Signal::STOP);
        signal(daemon, Signal::CONT);
        thread::sleep(Duration::from_millis(300));
        signal(cluster.pid(3).unwrap(), Signal::CONT);
        signal(daemon, Signal::KILL);
        cluster.start(1).and_then(|()| cluster.wait_until_healthy()).unwrap();
        signal(pid, Signal::CONT);
        child.wait();
        assert!(b"synced once".starts_with(&raw_contents(&path)));
    });
}

/// Has `strike` fail a write that is waiting on node 2, which is cut off. The descriptor must then be
/// fenced. `write` goes through the library or around it.
fn check_change_in_doubt(
    kinds: Descriptors,
    write: fn(&File, &[u8], u64) -> io::Result<usize>,
    strike: impl Fn(&Cluster, &dyn Fn()),
) {
    check_alone_with(kinds, builder(), |cluster| {
        drop(primed(&cluster.mount(1).join("file")));
        let (mut ours, mut theirs) = UnixStream::pair().unwrap();
        // Only a child has the file open, since starting a command would make its descriptor real.
        let child = Child::fork(|| {
            let file = File::options().write(true).open(cluster.mount(2).join("file")).unwrap();
            file.sync_all().unwrap();
            let mut pause =
                || theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
            pause();
            assert_eq!(errno(write(&file, b" in doubt", 6)), libc::EIO);
            pause();
            assert_eq!(errno(write(&file, b" later", 15)), libc::EIO);
            // It has been told, and may start afresh.
            primed(&cluster.mount(2).join("afresh"));
        });
        drop(theirs);
        ours.read_exact(&mut [0]).unwrap();
        cluster.cut(2, None, Direction::Both).unwrap();
        ours.write_all(&[0]).unwrap();
        strike(cluster, &|| (&ours).read_exact(&mut [0]).unwrap());
        cluster.heal(2).and_then(|()| cluster.start(2)).unwrap();
        cluster.wait_until_healthy().unwrap();
        ours.write_all(&[0]).unwrap();
        child.wait();
    });
}

/// Waits until the daemon of node 2 has a write that it cannot answer.
fn wait_for_write(cluster: &Cluster) {
    let has_write = || match admin::ask(&cluster.mount(2), &Request::Status) {
        Ok(Response::Status(status)) => {
            status.engine.routes.iter().any(|route| route.waiting > 0)
                || status.engine.fenced_processes > 0
        }
        _ => false,
    };
    wait_for("the write", || has_write().then_some(())).unwrap();
}

#[test]
fn a_change_through_the_library_that_is_in_flight_when_the_daemon_dies_fences_its_process() {
    check_change_in_doubt(BOTH, File::write_at, |cluster, wait_for_error| {
        wait_for_write(cluster);
        cluster.kill(2).unwrap();
        wait_for_error();
    });
}

#[test]
fn a_change_through_the_library_that_a_reload_gives_up_on_fences_its_process() {
    check_change_in_doubt(LAZY, File::write_at, |cluster, wait_for_error| {
        wait_for_write(cluster);
        cluster.reload(2).unwrap();
        wait_for_error();
    });
}

#[test]
fn a_change_through_the_mount_that_the_supervisor_fails_fences_its_process() {
    let around_library = |file: &File, data: &[u8], at| Ok(rustix::io::pwrite(file, data, at)?);
    check_change_in_doubt(REAL, around_library, |cluster, wait_for_error| {
        wait_for_write(cluster);
        cluster.kill(2).unwrap();
        wait_for_error();
    });
}

/// Has the library give up on a write to a frozen daemon, which is then sent `signal`.
fn check_change_given_up(how: Signal) {
    check_alone_with(LAZY, builder(), |cluster| {
        wait_for_permit(cluster);
        let (path, daemon) = (cluster.mount(1).join("file"), cluster.pid(1).unwrap());
        // The other nodes are frozen too, or the write's session would end, which is a fence by itself.
        let others = [2, 3].map(|node| cluster.pid(node).unwrap());
        let (mut ours, mut theirs) = UnixStream::pair().unwrap();
        let child = Child::fork(|| {
            drop(primed(&path));
            let mut file = File::options().append(true).open(&path).unwrap();
            for pid in [daemon, others[0], others[1]] {
                signal(pid, Signal::STOP);
            }
            // An append of over 16 KiB is never logged, so it waits for its answer.
            assert_eq!(errno(file.write(&vec![b'?'; 17 << 10])), libc::EIO);
            theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
            assert_eq!(errno(file.write(b" later")), libc::EIO);
        });
        drop(theirs);
        let gave_up = ours.read_exact(&mut [0]);
        signal(daemon, how);
        for pid in others {
            signal(pid, Signal::CONT);
        }
        gave_up.unwrap();
        cluster.start(1).and_then(|()| cluster.wait_until_healthy()).unwrap();
        ours.write_all(&[0]).unwrap();
        child.wait();
        assert_eq!(raw_contents(&path), b"synced");
    });
}

#[test]
fn a_change_that_the_library_gave_up_on_is_not_made_when_the_daemon_goes_on_and_fences_its_process()
{
    check_change_given_up(Signal::CONT);
}

#[test]
fn a_change_that_the_library_gave_up_on_fences_its_process_if_the_frozen_daemon_is_killed() {
    check_change_given_up(Signal::KILL);
}

/// Sends the supervisor of node 1 a signal that ends the node, and starts the node again.
fn restart_node(cluster: &Cluster, supervisor: u32, how: Signal) {
    // A process has let go of the data directory only once its pidfd is readable.
    let pids = [Ok(supervisor), cluster.pid(1)].into_iter().flatten();
    let open = |pid: u32| pidfd_open(Pid::from_raw(pid.cast_signed())?, PidfdFlags::empty()).ok();
    let processes: Vec<_> = pids.filter_map(open).collect();
    signal(supervisor, how);
    for process in processes {
        retry_on_intr(|| poll(&mut [PollFd::new(&process, PollFlags::IN)], None)).unwrap();
    }
    cluster.start(1).and_then(|()| cluster.wait_until_healthy()).unwrap();
}

/// Loses a logged write with the daemon, and has `end` end the rest of the node.
fn check_write_lost_with_node(end: impl Fn(&Cluster, u32)) {
    check_alone_with(LAZY, builder(), |cluster| {
        wait_for_permit(cluster);
        let (path, supervisor) = (cluster.mount(1).join("file"), cluster.supervisor(1).unwrap());
        let file = create(&path);
        file.write_all_at(b"synced", 0).and_then(|()| file.sync_all()).unwrap();
        signal(cluster.pid(1).unwrap(), Signal::STOP);
        file.write_all_at(b" lost", 6).unwrap();
        end(cluster, supervisor);

        let file = File::options().write(true).open(&path).unwrap();
        assert_eq!(errno(file.write_all_at(b" later", 11)), libc::EIO);
        assert_eq!(raw_contents(&path), b"synced");
    });
}

#[test]
fn a_write_that_is_lost_with_the_daemon_fences_its_process_after_the_node_is_stopped_and_started() {
    check_write_lost_with_node(|cluster, supervisor| {
        signal(cluster.pid(1).unwrap(), Signal::KILL);
        restart_node(cluster, supervisor, Signal::TERM);
    });
}

#[test]
fn a_write_that_is_lost_with_the_supervisor_fences_its_process() {
    check_write_lost_with_node(|cluster, supervisor| {
        restart_node(cluster, supervisor, Signal::KILL);
    });
}

#[test]
fn a_process_that_has_closed_its_files_or_is_idle_is_not_fenced_by_a_crash_of_the_supervisor() {
    check_alone_with(LAZY, builder(), |cluster| {
        wait_for_permit(cluster);
        let (dir, supervisor) = (cluster.mount(1), cluster.supervisor(1).unwrap());
        let (mut ours, mut theirs) = UnixStream::pair().unwrap();
        let idle = Child::fork(|| {
            let _open = primed(&dir.join("idle"));
            theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
            primed(&dir.join("idle-again"));
        });
        drop(theirs);
        ours.read_exact(&mut [0]).unwrap();
        drop(primed(&dir.join("closed")));
        let logs = runtime_dir(cluster).join("process-logs");
        let name_no_file = || {
            // This keeps the node from taking this process for idle too.
            File::open(&dir).unwrap().sync_all().unwrap();
            let mut logs = fs::read_dir(&logs).unwrap().map(|entry| entry.unwrap().path());
            let is_empty = |log| fs::read(log).is_ok_and(|it| it.starts_with(&[0; 8]));
            logs.all(|log| log.ends_with("key") || is_empty(log)).then_some(())
        };
        wait_for("the intent files to name no file", name_no_file).unwrap();
        restart_node(cluster, supervisor, Signal::KILL);

        File::open(dir.join("closed")).unwrap().sync_all().unwrap();
        ours.write_all(&[0]).unwrap();
        idle.wait();
    });
}

#[test]
fn a_daemon_starts_however_many_logs_the_last_one_left() {
    check_alone_with(LAZY, builder(), |cluster| {
        let logs = runtime_dir(cluster).join("process-logs");
        cluster.kill(1).unwrap();
        for channel in 0..20_000 {
            File::create(logs.join(format!("1-1-{channel}")))
                .unwrap()
                .set_len(LOG_BYTES as u64)
                .unwrap();
        }
        cluster.start(1).and_then(|()| cluster.wait_until_healthy()).unwrap();
        let are_removed = || (fs::read_dir(&logs).unwrap().count() < 10).then_some(());
        wait_for("the logs to be removed", are_removed).unwrap();
    });
}
