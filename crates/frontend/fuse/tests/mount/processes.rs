//! Calls are put down to the right process, and its end is seen.

use std::fs::{self, File};
use std::process::Command;
use std::thread;

use emberfs_host::Processes;
use emberfs_types::{Op, ProcessId};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::machine::{Machine, eventually};

#[test]
fn the_threads_of_a_process_are_one_writer() {
    let machine = Machine::new();
    let me = Processes::new().unwrap().identify(std::process::id()).unwrap();
    for name in ["a", "b"] {
        thread::scope(|scope| drop(scope.spawn(|| fs::write(machine.path(name), "x").unwrap())));
        assert_eq!(machine.await_call(|call| matches!(call.op, Op::Write(_))).caller.process, me);
    }
}

/// The child's first request is made from inside `execve`, where parts of `/proc` can block.
#[test]
fn a_child_that_closes_a_file_by_exec_is_served() {
    let machine = Machine::new();
    let _inherited = File::create(machine.path("file")).unwrap();
    let mut child = Command::new("true").spawn().unwrap();
    child.wait().unwrap();
    machine.await_call(|call| call.caller.process.pid == child.id());
}

#[test]
fn an_exit_is_reported_once_also_to_a_daemon_that_only_remembers_the_process() {
    let mut child = Command::new("sleep").arg("60").spawn().unwrap();
    let id = Processes::new().unwrap().identify(child.id()).unwrap();
    let mut processes = Processes::new().unwrap();
    let seen_alive = (processes.watch(id), processes.exited());
    let earlier_holder = processes.watch(ProcessId { started: id.started - 1, ..id });
    child.kill().unwrap();
    assert_eq!((seen_alive, earlier_holder), ((true, vec![]), false));

    assert_eq!(eventually(|| processes.exited().pop()), id);
    assert!(!processes.watch(id), "a zombie has ended");
    child.wait().unwrap();
    assert_eq!(processes.identify(id.pid), Ok(Processes::UNKNOWN));
    assert_eq!(processes.exited(), []);
}

#[test]
fn an_exit_that_a_lookup_finds_first_still_wakes_the_daemon() {
    let is_readable = |processes: &Processes| {
        poll(&mut [PollFd::new(processes, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
    };
    let mut child = Command::new("sleep").arg("60").spawn().unwrap();
    let mut processes = Processes::new().unwrap();
    let id = processes.identify(child.id());
    child.kill().unwrap();
    child.wait().unwrap();

    assert_eq!(processes.identify(child.id()), Ok(Processes::UNKNOWN));
    assert!(is_readable(&processes), "nothing would make the daemon report the exit");
    assert_eq!(processes.exited(), [id.unwrap()]);
    assert!(!is_readable(&processes));
}
