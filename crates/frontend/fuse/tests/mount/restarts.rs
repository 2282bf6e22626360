//! The mount outlives its daemon, and nobody is left waiting.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::thread::{self, JoinHandle};

use emberfs_fuse::{Features, MountError, Outage, RefusedOpen, mount, unmount};
use emberfs_host::{FailStop, Handles};
use emberfs_types::{Arrival, Call, Op};

use crate::errno;
use crate::machine::{Machine, eventually, options};

fn is_write(call: &Call) -> bool {
    matches!(call.op, Op::Write(_))
}

/// Kills the daemon while it holds a write, and gives the thread that waits for it.
fn kill_during_a_write(machine: &mut Machine, file: &'static File) -> JoinHandle<io::Result<()>> {
    machine.answer_with(|files, call| (!is_write(call)).then(|| files.execute(call)));
    let writer = thread::spawn(|| file.write_all_at(b"held", 0));
    assert_eq!(machine.await_call(is_write).arrival, Arrival::Waiting);
    machine.kill();
    machine.answer_with(|files, call| Some(files.execute(call)));
    writer
}

/// A file that is never closed, since closing waits for a daemon.
fn kept_open(machine: &Machine) -> &'static File {
    Box::leak(Box::new(File::create(machine.path("file")).unwrap()))
}

#[test]
fn the_next_daemon_is_given_the_calls_that_the_last_one_held() {
    let mut machine = Machine::new();
    let file = kept_open(&machine);
    let writer = kill_during_a_write(&mut machine, file);
    machine.start();
    writer.join().unwrap().unwrap();
    assert_eq!(machine.await_call(is_write).arrival, Arrival::Repeated);
    assert_eq!(fs::read(machine.path("file")).unwrap(), b"held");
}

#[test]
fn an_outage_fails_calls_and_keeps_releases_for_the_next_daemon() {
    let mut machine = Machine::new();
    let closed = File::create(machine.path("closed")).unwrap();
    let handle = machine.await_call(|call| matches!(call.op, Op::Create(_))).handle;
    let file = kept_open(&machine);
    let writer = kill_during_a_write(&mut machine, file);

    let mut outage =
        Outage::begin(machine.device.as_fd(), Features::default(), FailStop::default()).unwrap();
    let path = machine.path("file");
    let caller = thread::spawn(move || {
        drop(closed);
        fs::metadata(path)
    });
    eventually(|| outage.refuse().ok().filter(|()| caller.is_finished() && writer.is_finished()));
    assert_eq!(errno(caller.join().unwrap()), libc::EIO);
    assert!(writer.join().unwrap().is_err());

    drop(outage);
    machine.start();
    machine.await_call(|call| call.op == Op::Release && call.handle == handle);
}

#[test]
fn a_dead_mount_is_replaced_and_a_live_one_is_not() {
    let options = options();
    let machine = Machine::new();
    assert!(matches!(mount(&machine.path(""), &options), Err(MountError::Busy(_))));

    let dir = tempfile::tempdir().unwrap();
    drop(mount(dir.path(), &options).unwrap());
    let dead = fs::metadata(dir.path());
    let replaced = mount(dir.path(), &options);
    unmount(dir.path()).unwrap();
    assert!(dead.is_err() && replaced.is_ok());
    assert!(fs::metadata(dir.path()).is_ok(), "only one mount was left to remove");
}

/// The engine closes the first handle when it gets the repeated call.
#[test]
fn an_open_whose_reply_is_lost_is_repeated_with_a_new_handle() {
    let mut machine = Machine::new();
    let path = machine.path("file");
    fs::write(&path, "").unwrap();
    let is_open = |op: &Op| matches!(op, Op::Open { .. });
    let mut opens = 0;
    machine.answer_with(move |files, call| {
        opens += u32::from(is_open(&call.op));
        (opens != 1 || !is_open(&call.op)).then(|| files.execute(call))
    });
    let opening = thread::spawn(|| File::open(path).map(drop));
    let first = machine.await_call(|call| is_open(&call.op)).handle;
    machine.kill();
    machine.start();
    opening.join().unwrap().unwrap();
    let repeated = machine.await_call(|call| is_open(&call.op));
    assert_eq!(repeated.arrival, emberfs_types::Arrival::Repeated);
    let second = repeated.handle;
    let closed =
        machine.await_call(|it| it.op == Op::Release && [first, second].contains(&it.handle));
    assert!(closed.handle == second && second != first);
}

#[test]
fn an_open_that_fails_after_its_daemon_has_made_it_is_recorded_for_the_next() {
    let mut machine = Machine::new();
    let path = machine.path("file");
    fs::write(&path, "").unwrap();
    let is_open = |call: &Call| matches!(call.op, Op::Open { .. });
    machine.answer_with(move |files, call| Some(files.execute(call)).filter(|_| !is_open(call)));
    let opening = thread::spawn(|| File::options().write(true).open(path));
    let handle = machine.await_call(is_open).handle;
    machine.kill();
    let mut outage =
        Outage::begin(machine.device.as_fd(), Features::default(), FailStop::default()).unwrap();
    let runtime_dir = tempfile::tempdir().unwrap();
    let mut refuse = || outage.refuse_recording(Some(runtime_dir.path()), |_, _, _| true);
    eventually(|| refuse().ok().filter(|()| opening.is_finished()));
    assert_eq!(errno(opening.join().unwrap()), libc::EIO);

    let [open] = RefusedOpen::take_all(runtime_dir.path())[..] else { panic!("it stays open") };
    assert!(open.has_lost(handle.unwrap()) && !open.has_lost(Handles::default().allocate()));
}
