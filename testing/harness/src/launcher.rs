//! Runs commands even while this process has files open on a node that is paused.
//!
//! A new process inherits every descriptor and closes them as it execs, and closing a file on a FUSE
//! mount waits for the daemon. The very command that would resume the node would hang. So commands
//! are started from a thread with a table of descriptors of its own, which holds no such file.

use std::process::{Command, Output};
use std::sync::{LazyLock, mpsc};
use std::{io, thread};

type Request = (Command, mpsc::Sender<io::Result<Output>>);

static LAUNCHER: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
    let (launcher, requests) = mpsc::channel::<Request>();
    let (ready, started) = mpsc::channel();
    thread::spawn(move || {
        let _ = ready.send(leave_descriptors_behind());
        for (mut command, reply) in requests {
            thread::spawn(move || reply.send(command.output()));
        }
    });
    started.recv().expect("the launcher reports").expect("Linux has close_range");
    launcher
});

/// Must come before anything is mounted.
pub(crate) fn start() {
    LazyLock::force(&LAUNCHER);
}

/// As [`Command::output`]. The command must not have been given any file for its standard streams.
pub(crate) fn output(command: Command) -> io::Result<Output> {
    let (reply, answer) = mpsc::channel();
    LAUNCHER.send((command, reply)).expect("the launcher never ends");
    answer.recv().expect("the launcher answers")
}

#[expect(unsafe_code, reason = "no safe wrapper can know who owns the descriptors")]
fn leave_descriptors_behind() -> io::Result<()> {
    // SAFETY: the descriptors are closed only in this thread's new copy of the table, and neither it
    // nor the threads that it starts ever use one that was opened elsewhere.
    match unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
