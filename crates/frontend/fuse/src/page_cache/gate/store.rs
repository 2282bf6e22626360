//! Keeps the gate shut when all of a node's processes are killed at once.
//!
//! Nobody can poison the open files then, and the kernel would go on giving their old ends for as long
//! as their descriptors last. So the supervisor leaves a copy of the group in its service manager's store
//! of descriptors (see `sd_notify(3)`). Calls wait there until the next supervisor gets that copy, and
//! denies them all.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::{env, fs, io, thread};

use emberfs_host::now;
use emberfs_shm::fd_passing;
use emberfs_types::Errno;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::net::RecvFlags;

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
    /// Gives the service manager a copy, if there is one.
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

    /// For a program that stands in for the service manager: denies all calls at the gate that a supervisor
    /// has deposited on `socket`, now that this supervisor has ended.
    pub fn shut_deposited(socket: &UnixDatagram) {
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let deposit: Option<([u8; STORE.len()], [OwnedFd; 1])> =
            fd_passing::receive(socket.as_fd(), flags);
        if let Some((_, [group])) = deposit {
            Self::from(group).shut(|| {});
        }
    }

    /// Has a thread deny every call, until nothing is watched any more. That is so once the files have been
    /// poisoned, or the dead mount and its last descriptor have gone.
    fn shut(self, afterwards: impl FnOnce() + Send + 'static) {
        let deny = move || {
            // An event that the dead invalidator had read is not given again, but can be answered by its number.
            for number in 0..DESCRIPTORS_MAX {
                while self.respond(number, Err(Errno::EIO)) {}
            }
            let info = format!("/proc/self/fdinfo/{}", self.as_fd().as_raw_fd());
            loop {
                if poll(&mut [PollFd::new(&self, PollFlags::IN)], Some(&LOOK_EVERY)) == Ok(0) {
                    if fs::read_to_string(&info).is_ok_and(|it| !it.contains("fanotify sdev:")) {
                        return afterwards();
                    }
                // On a dead mount the kernel cannot open the file, and itself denies the call.
                } else if let Ok((file, _)) = sys::next_event(self.as_fd()) {
                    self.respond(file.as_raw_fd(), Err(Errno::EIO));
                }
            }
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
