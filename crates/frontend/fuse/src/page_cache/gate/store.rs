//! Keeps the gate shut when all of a node's processes are killed at once.
//!
//! Nobody can poison the open files then, and the kernel would go on giving their old ends for as long
//! as their descriptors last. So the [holder](crate::holder) keeps a copy of the group, and denies every call.
//! In case that is killed too, the supervisor leaves another in its service manager's store of descriptors
//! (see `sd_notify(3)`). Calls wait there until the next supervisor gets that copy, and denies them all.

use std::os::fd::{AsFd, AsRawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::{env, fs, io, thread};

use emberfs_host::{FailStop, now};
use emberfs_shm::fd_passing;
use emberfs_types::Errno;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{FdFlags, fcntl_setfd};

use super::Gate;
use crate::sys;

/// How a message that stores a descriptor begins.
const STORE: &str = "FDSTORE=1";
/// How the name of a stored gate begins.
const NAME: &str = "gate-";
/// The number of the first descriptor that a service manager passes.
const FIRST_PASSED: i32 = 3;
/// A descriptor gets the lowest free number, and the invalidator has one for each call that it is deciding.
const DESCRIPTORS_MAX: i32 = 1 << 16;
/// How often an orphaned gate looks whether it still watches anything.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

impl Gate {
    /// Leaves a copy with the service manager, if there is one.
    pub fn deposit(&self) -> io::Result<()> {
        let Some(manager) = service_manager()? else { return Ok(()) };
        let message = format!("{STORE}\nFDNAME={NAME}{}\nFDPOLL=0", now().0);
        fd_passing::send(manager.as_fd(), message.as_bytes(), [self.as_fd()])
    }

    /// Denies all calls at the gates that the service manager has kept from earlier supervisors. Call it only
    /// once, before this process starts any other.
    pub fn shut_inherited() {
        if env::var("LISTEN_PID").is_ok_and(|pid| pid == std::process::id().to_string()) {
            let names = env::var("LISTEN_FDNAMES").unwrap_or_default();
            for (number, name) in (FIRST_PASSED..).zip(names.split(':')) {
                if let Some(group) = name.starts_with(NAME).then(|| sys::inherit(number)).flatten()
                {
                    _ = fcntl_setfd(&group, FdFlags::CLOEXEC);
                    let message = format!("FDSTOREREMOVE=1\nFDNAME={name}");
                    Self::from(group).shut(move || {
                        _ = service_manager().map(|it| it.map(|it| it.send(message.as_bytes())));
                    });
                }
            }
        }
    }

    /// False once the files have been poisoned, or the dead mount and its last descriptor have gone.
    fn is_watching(&self) -> bool {
        let info = format!("/proc/self/fdinfo/{}", self.as_fd().as_raw_fd());
        fs::read_to_string(info).map_or(true, |it| it.contains("fanotify sdev:"))
    }

    /// Denies every call, until nothing is watched any more.
    pub(crate) fn deny_all(&self, fail_stop: &FailStop) {
        // An event that the dead invalidator had read is not given again, but can be answered by its number.
        for number in 0..DESCRIPTORS_MAX {
            while self.respond(number, Err(Errno::EIO)) {}
        }
        while self.is_watching() {
            // On a dead mount the kernel cannot open the file, and itself denies the call.
            if poll(&mut [PollFd::new(self, PollFlags::IN)], Some(&LOOK_EVERY)) == Ok(1)
                && let Ok((file, tid)) = sys::next_event(self.as_fd())
            {
                fail_stop.before_error(tid, Errno::EIO);
                self.respond(file.as_raw_fd(), Err(Errno::EIO));
            }
        }
    }

    fn shut(self, afterwards: impl FnOnce() + Send + 'static) {
        let deny = move || {
            self.deny_all(&FailStop::default());
            afterwards();
        };
        if let Err(error) = thread::Builder::new().name("gate".into()).spawn(deny) {
            tracing::error!(%error, "cannot start a thread for the gate of a dead mount");
        }
    }
}

fn service_manager() -> io::Result<Option<UnixDatagram>> {
    let Ok(name) = env::var("NOTIFY_SOCKET") else { return Ok(None) };
    let address = match name.strip_prefix('@') {
        Some(name) => SocketAddr::from_abstract_name(name)?,
        None => SocketAddr::from_pathname(name)?,
    };
    let socket = UnixDatagram::unbound()?;
    socket.connect_addr(&address).map(|()| Some(socket))
}
