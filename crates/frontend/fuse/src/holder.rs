//! The holder: a process that ends the mount in good order if all the others are killed at once.
//!
//! When the last descriptor of a connection closes, the kernel gives every waiting call `ECONNABORTED`, even
//! if its change was made, and no watch can be told any more. A closed gate allows every read. So the holder
//! keeps a copy of each. It has neither the node's parent, nor its session, nor its name, and does nothing
//! while the supervisor or the invalidator is there.
//!
//! Invariant: once those two are gone, the holder either answers every request or has closed the connection.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;

use emberfs_host::{FailStop, ProcStatus};
use emberfs_shm::fd_passing;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::RecvFlags;
use rustix::process::{PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::{Features, Gate, InvalidatorProcess, Outage, sys};

/// How often the holder looks whether an invalidator has been killed, and cannot exit.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };

/// The supervisor's handle on the holder. Dropping it leaves the mount to the invalidator, and then to the holder.
#[derive(Debug)]
pub struct HolderLink(#[expect(dead_code, reason = "the holder waits for its close")] UnixStream);

impl HolderLink {
    /// Starts a program that will call [`Holder::inherit`], and waits until it has.
    pub fn start(
        mut program: Command,
        device: BorrowedFd,
        gate: &Gate,
        invalidator: &InvalidatorProcess,
    ) -> io::Result<Self> {
        let (socket, theirs) = UnixStream::pair()?;
        fd_passing::send(
            socket.as_fd(),
            &invalidator.id().to_ne_bytes(),
            [gate.as_fd(), invalidator.has_ended()],
        )?;
        // A request ends with the descriptor through which it was read, so the invalidator's is needed too.
        fd_passing::send(socket.as_fd(), &[0], [device, invalidator.device()])?;
        let status = program.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).status()?;
        status.success().then_some(Self(socket)).ok_or_else(|| io::Error::other(status.to_string()))
    }
}

/// The holder's own state.
#[derive(Debug)]
pub struct Holder {
    supervisor: UnixStream,
    invalidator: (u32, OwnedFd),
    /// Readable once the invalidator has ended the mount.
    has_ended: OwnedFd,
    /// The mount's device number.
    number: u64,
    gate: Gate,
    devices: [OwnedFd; 2],
}

impl Holder {
    /// Takes what [`HolderLink::start`] has sent, and goes on as an orphan. The process must have only one thread.
    pub fn inherit(mount: &Path) -> io::Result<Self> {
        let number = crate::device_of(mount)?;
        let supervisor = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        let gate = fd_passing::receive(supervisor.as_fd(), RecvFlags::CMSG_CLOEXEC);
        let devices = fd_passing::receive(supervisor.as_fd(), RecvFlags::CMSG_CLOEXEC);
        let ((pid, [gate, has_ended]), ([_], devices)) =
            gate.zip(devices).ok_or(io::ErrorKind::UnexpectedEof)?;
        let pid = u32::from_ne_bytes(pid);
        let known = emberfs_host::pid(pid).ok_or(io::ErrorKind::InvalidData)?;
        let invalidator = (pid, pidfd_open(known, PidfdFlags::empty())?);
        rustix::thread::set_name(c"gate-holder")?;
        sys::detach()?;
        // If it stayed frozen, it would keep calls waiting on a connection that nobody reads.
        sys::resume_when_readable(supervisor.as_fd())?;
        Ok(Self { supervisor, invalidator, has_ended, number, gate: gate.into(), devices })
    }

    /// Waits for the end of the node, and returns whether that has left the mount unattended.
    pub fn outlast_node(&mut self) -> bool {
        _ = self.supervisor.read_to_end(&mut Vec::new());
        let (pid, pidfd) = &self.invalidator;
        // One of a killed invalidator's threads may be waiting for a request that only the holder can answer.
        while poll(&mut [PollFd::new(pidfd, PollFlags::IN)], Some(&LOOK_EVERY)) != Ok(1)
            && !ProcStatus::has_left_its_descriptors(*pid)
        {
            _ = pidfd_send_signal(pidfd, Signal::CONT);
        }
        poll(&mut [PollFd::new(&self.has_ended, PollFlags::IN)], Some(&Timespec::default()))
            != Ok(1)
    }

    /// Fails the waiting calls with `EIO`, gives each watch its last rescan, and ends the connection. Unless the
    /// files have been poisoned, the thread that is returned goes on denying reads for as long as the dead mount lasts.
    ///
    /// `kill_users` kills the `fail_stop` programs that use the mount, and must call its argument soon.
    pub fn end_mount(
        self,
        paths: (&Path, &Path),
        (features, fail_stop): (Features, FailStop),
        kill_users: impl FnOnce(&dyn Fn()) + Send + 'static,
    ) -> io::Result<thread::JoinHandle<()>> {
        let Self { gate, devices, number, .. } = self;
        let outage = Outage::begin(devices[0].as_fd(), features, fail_stop.clone());
        let (may_deny, waiting) = std::sync::mpsc::channel();
        let denying = thread::Builder::new().name("gate".into()).spawn(move || {
            _ = waiting.recv();
            gate.deny_all(&fail_stop);
        })?;
        // If the connection has been aborted, the node may have a new mount by now.
        if let Ok(outage) = outage {
            let first = move || kill_users(&|| _ = may_deny.send(()));
            _ = outage.end_mount(paths, first, || false);
            // A process that was killed and cannot exit would keep the connection open, with nobody to read it.
            _ = crate::mount::abort(paths.0, number);
        }
        Ok(denying)
    }

    /// Lets go of the node's log, whose reader may be waiting for its end.
    pub fn close_log() -> io::Result<()> {
        Ok(rustix::stdio::dup2_stderr(File::create("/dev/null")?)?)
    }
}
