//! Keeps the gate shut when all of a node's processes are killed at once.
//!
//! Nobody can poison the open files then, and the kernel would go on giving their old ends for as long
//! as their descriptors last. So the supervisor leaves a copy of the group in its service manager's store
//! of descriptors (see `sd_notify(3)`). Calls wait there until the next supervisor gets that copy, and
//! denies them all. Without a service manager, a *holder* keeps the copy: a process that does nothing while
//! the node lives, and that has neither the node's parent, nor its session, nor its name.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::process::{Command, Stdio};
use std::{env, fs, io, thread};

use emberfs_host::now;
use emberfs_shm::fd_passing;
use emberfs_types::Errno;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::net::RecvFlags;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use super::Gate;
use crate::sys;

/// Set in a holder, which must call [`run_holder`]. It lists the pids to outlast.
pub const HOLDER_VARIABLE: &str = "EMBERFS_GATE_HOLDER";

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
    /// Has a copy outlast this process and its invalidator. If there is no service manager to keep it,
    /// `holder` is started.
    pub fn deposit(&self, mut holder: Command, invalidator: u32) -> io::Result<()> {
        let Ok(Some(manager)) = service_manager() else {
            holder.env(HOLDER_VARIABLE, format!("{} {invalidator}", std::process::id()));
            holder.stdin(self.0.try_clone()?).stdout(Stdio::null()).stderr(Stdio::null());
            let has_started = holder.status()?.success();
            return has_started
                .then_some(())
                .ok_or_else(|| io::Error::other("its holder has failed"));
        };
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

    /// Denies every call, until nothing is watched any more. That is so once the files have been
    /// poisoned, or the dead mount and its last descriptor have gone.
    fn deny_all(&self) {
        // An event that the dead invalidator had read is not given again, but can be answered by its number.
        for number in 0..DESCRIPTORS_MAX {
            while self.respond(number, Err(Errno::EIO)) {}
        }
        let info = format!("/proc/self/fdinfo/{}", self.as_fd().as_raw_fd());
        while fs::read_to_string(&info).map_or(true, |it| it.contains("fanotify sdev:")) {
            // On a dead mount the kernel cannot open the file, and itself denies the call.
            if poll(&mut [PollFd::new(self, PollFlags::IN)], Some(&LOOK_EVERY)) == Ok(1)
                && let Ok((file, _)) = sys::next_event(self.as_fd())
            {
                self.respond(file.as_raw_fd(), Err(Errno::EIO));
            }
        }
    }

    fn shut(self, afterwards: impl FnOnce() + Send + 'static) {
        let deny = move || {
            self.deny_all();
            afterwards();
        };
        if let Err(error) = thread::Builder::new().name("gate".into()).spawn(deny) {
            tracing::error!(%error, "cannot start a thread for the gate of a dead mount");
        }
    }
}

/// The main function of a holder, whose standard input is the group. `pids` is the value of [`HOLDER_VARIABLE`].
pub fn run_holder(pids: &str) -> io::Result<()> {
    let pids = pids.split(' ').filter_map(|it| Pid::from_raw(it.parse().ok()?));
    let node: Vec<_> =
        pids.map(|it| pidfd_open(it, PidfdFlags::empty())).collect::<Result<_, _>>()?;
    let gate = Gate::from(io::stdin().as_fd().try_clone_to_owned()?);
    rustix::thread::set_name(c"gate-holder")?;
    sys::detach()?;
    for process in &node {
        rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(process, PollFlags::IN)], None))?;
    }
    gate.deny_all();
    Ok(())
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
