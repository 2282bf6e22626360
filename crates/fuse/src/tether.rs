//! The life of the [warden](crate::warden)'s process.
//!
//! A thread that waits for a page keeps the mount alive, and only an answer to the read frees it. So
//! when the supervisor is gone the warden fails every request itself, until its last thread is out.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use crate::device::Device;
use crate::warden::Warden;
use crate::{FailStop, Outage, sys};

/// How often requests are failed once the supervisor is gone.
const WINDING_UP: Duration = Duration::from_millis(1);

/// The supervisor's hold on a warden, which ends when this does. As a descriptor, it is readable if
/// the warden has died.
#[derive(Debug)]
pub struct Tether {
    warden: Child,
    line: UnixStream,
}

impl Tether {
    /// Starts a program that will call [`be_warden`], and waits until a daemon can call it.
    pub fn start(mut program: Command, device: BorrowedFd) -> io::Result<Self> {
        // With a device of its own, it does not keep alive what a dead daemon has read.
        let own = Device::open()?;
        sys::attach(own.as_fd(), device)?;
        let (line, theirs) = UnixStream::pair()?;
        // What stops or kills the supervisor's process group must leave it to drop the pages.
        let warden = program.stdin(OwnedFd::from(theirs)).stdout(own).process_group(0).spawn()?;
        drop(program);
        let tether = Self { warden, line };
        (&tether.line).read_exact(&mut [0]).map(|()| tether)
    }
}

impl AsFd for Tether {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.line.as_fd()
    }
}

impl Drop for Tether {
    fn drop(&mut self) {
        _ = self.line.shutdown(Shutdown::Write);
        rouse(self.warden.id());
        _ = self.warden.wait();
    }
}

/// Has a warden go on, if it has been stopped. Nobody else can do its work, and other machines wait.
pub fn rouse(warden: u32) {
    _ = Pid::from_raw(warden.cast_signed()).map(|pid| kill_process(pid, Signal::CONT));
}

/// Serves one daemon after another on the mount at `mount`, for as long as the [`Tether`] lasts.
pub fn be_warden(mount: &Path, runtime_dir: &Path) -> io::Result<()> {
    let device = Device::new(io::stdout().as_fd().try_clone_to_owned()?)?;
    let warden = Warden::start(device, mount, runtime_dir)?;
    let mut supervisor = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    _ = supervisor.write_all(&[0]).and_then(|()| supervisor.read_to_end(&mut Vec::new()));

    // Either fails only if the mount has ended, which frees every thread.
    if let Ok(mut outage) = Outage::begin(io::stdout().as_fd(), FailStop::default()) {
        let blinding = thread::Builder::new().spawn(warden.blind_for_good())?;
        while (!blinding.is_finished() || warden.is_busy()) && outage.refuse().is_ok() {
            thread::sleep(WINDING_UP);
        }
    }
    Ok(())
}
