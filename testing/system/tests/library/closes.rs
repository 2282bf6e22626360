//! A `close` or an exit waits for the commit of the changes that have returned, and `close` reports their loss (R2).

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::IntoRawFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use emberfs_harness::Signal;
use nix::sys::wait::waitpid;

use crate::faults::{primed, restart, signal, wait_for_permit};
use crate::{
    Child, LAZY, builder, check_alone, check_alone_with, errno, raw_contents, write_by_library,
};

fn close(file: File) -> io::Result<()> {
    let result = unsafe { libc::close(file.into_raw_fd()) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Has a child `finish` while both replicas are frozen. Nothing can be committed, so that must neither
/// return nor end the child, unless the machine is so slow that a deadline passes.
fn check_waits(finish: fn(File, &Path)) {
    check_alone(|cluster| {
        let replicas = [2, 3].map(|node| cluster.pid(node).unwrap());
        let (mut ours, mut theirs) = UnixStream::pair().unwrap();
        let child = Child::fork(|| {
            let file = primed(&cluster.mount(1).join("file"));
            theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
            finish(file, &cluster.mount(1));
            theirs.write_all(&[0]).unwrap();
        });
        drop(theirs);
        ours.read_exact(&mut [0]).unwrap();
        let began = Instant::now();
        for replica in replicas {
            signal(replica, Signal::STOP);
        }
        ours.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
        let has_finished = ours.write_all(&[0]).and_then(|()| ours.read(&mut [0])).is_ok();
        let is_late = began.elapsed() > Duration::from_secs(3);
        for replica in replicas {
            signal(replica, Signal::CONT);
        }
        waitpid(child.0, None).unwrap();
        assert!(!has_finished || is_late, "it has not waited for the commit");
    });
}

#[test]
fn a_close_waits_for_the_commit_of_its_write() {
    check_waits(|mut file, _| file.write_all(b"more").and_then(|()| close(file)).unwrap());
}

#[test]
fn the_exit_of_a_killed_process_waits_for_the_commit_of_its_write() {
    check_waits(|mut file, _| {
        file.write_all(b"more").unwrap();
        unsafe { libc::raise(libc::SIGKILL) };
    });
}

#[test]
fn an_exit_waits_for_the_commit_of_a_change_of_names() {
    check_waits(|_, dir| {
        std::fs::create_dir(dir.join("new")).unwrap();
        unsafe { libc::_exit(0) };
    });
}

#[test]
fn a_close_reports_a_lost_write_and_leaves_its_process_fenced() {
    check_alone_with(LAZY, builder(), |cluster| {
        wait_for_permit(cluster);
        let path = cluster.mount(1).join("file");
        let file = primed(&path);
        signal(cluster.pid(1).unwrap(), Signal::STOP);
        write_by_library(&file, b" lost").unwrap();
        restart(cluster);
        assert_eq!(errno(close(file)), libc::EIO);
        assert_eq!(errno(File::create(path.with_extension("next"))), libc::EIO);
        assert_eq!(raw_contents(&path), b"synced");
    });
}
