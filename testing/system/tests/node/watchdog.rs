//! A supervisor resumes a daemon that is stopped, and replaces one that is stuck.

#![allow(unsafe_code)]

use std::time::Instant;
use std::{fs, io, thread};

use emberfs_harness::{Cluster, wait_for};
use emberfs_types::TIMING;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::restart::restarting_cluster;
use crate::{assert_everywhere, deliver};

/// Holds a daemon's first engine thread as a debugger would, which no `SIGCONT` ends, until it is killed.
fn hold_until_killed(daemon: Pid, meanwhile: impl FnOnce()) {
    for request in [libc::PTRACE_SEIZE, libc::PTRACE_INTERRUPT] {
        // SAFETY: neither request takes a pointer.
        assert_eq!(unsafe { libc::ptrace(request, daemon.as_raw(), 0usize, 0usize) }, 0);
    }
    assert!(matches!(waitpid(daemon, None), Ok(WaitStatus::PtraceEvent(..))));
    meanwhile();
    let is_killed =
        || matches!(waitpid(daemon, Some(WaitPidFlag::WNOHANG)), Ok(WaitStatus::Signaled(..)));
    wait_for("the kill", || is_killed().then_some(())).unwrap();
}

fn read_inbox(cluster: &Cluster, node: u32) -> io::Result<Vec<u8>> {
    fs::read(cluster.mount(node).join("inbox"))
}

#[test]
fn a_call_beside_a_stopped_daemon_is_served_within_five_seconds() {
    let cluster = restarting_cluster();
    let node = cluster.locate(&cluster.mount(1)).unwrap().replicas[0].0;
    let first = cluster.pid(node).unwrap();
    cluster.pause(node).unwrap();
    let took = thread::scope(|scope| {
        let call = scope.spawn(|| {
            let began = Instant::now();
            assert_eq!(read_inbox(&cluster, node).unwrap_err().kind(), io::ErrorKind::NotFound);
            began.elapsed()
        });
        _ = wait_for("the call", || call.is_finished().then_some(()));
        cluster.resume(node).unwrap();
        call.join().unwrap()
    });
    assert!(took < TIMING.promised_wait(), "it took {took:?}");
    assert_eq!(cluster.pid(node).unwrap(), first);
}

#[test]
fn a_primary_whose_engine_thread_is_stuck_is_replaced_and_loses_no_mail() {
    let cluster = &restarting_cluster();
    let node = cluster.locate(&cluster.mount(1)).unwrap().primary.0;
    deliver(&cluster.mount(node).join("inbox"), b"hello").unwrap();
    let daemon = Pid::from_raw(cluster.pid(node).unwrap().cast_signed());
    let call = move || match read_inbox(cluster, node) {
        Ok(mail) => assert_eq!(mail, b"hello"),
        Err(error) => assert_eq!(error.raw_os_error(), Some(libc::EIO)),
    };
    // If the tracing thread fails, its end lets the daemon go on.
    thread::scope(|scope| {
        scope.spawn(move || hold_until_killed(daemon, || drop(scope.spawn(call))));
    });
    assert_everywhere(cluster, "inbox", b"hello");
}
