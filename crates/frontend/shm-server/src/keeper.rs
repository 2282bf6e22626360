//! Keeps the process logs in the supervisor, so that they outlive the daemon.
//!
//! The daemon sends the supervisor each log with the path of its [intent file](emberfs_shm::Intents), and later
//! that path alone. When the daemon has ended, the supervisor narrows each intent file to what the
//! log really holds. Safety depends on none of this: without it, the next daemon fences every process
//! that *may* have lost a write.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, iter, thread};

use emberfs_shm::{Leftover, Slot, fd_passing};
use rustix::cmsg_space;
use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags, SocketFlags,
    SocketType, recvmsg, send, socketpair,
};
use tracing::warn;

use crate::channel_pool::DESCRIPTORS_RESERVED;
use crate::logs::{create_intents, read_leftover};

/// Every call waits while the logs are closed, so a further thread helps for each so many.
const LOGS_PER_THREAD: usize = 2048;

/// The supervisor's end. As a descriptor, it is readable while [`LogKeeper::receive`] has work.
pub struct LogKeeper {
    socket: OwnedFd,
    for_daemon: OwnedFd,
    /// By the path of the intent file. The daemon's limit on channels is meant to stay within `capacity`.
    logs: HashMap<PathBuf, OwnedFd>,
    capacity: usize,
}

impl LogKeeper {
    /// A keeper that has no logs.
    pub fn new() -> io::Result<Self> {
        let (socket, for_daemon) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let capacity = emberfs_host::raise_descriptor_limit()?.saturating_sub(DESCRIPTORS_RESERVED);
        Ok(Self { socket, for_daemon, logs: HashMap::new(), capacity })
    }

    /// The socket that a daemon's [`crate::NodeWide`] must be given.
    pub fn socket_for_daemon(&self) -> io::Result<OwnedFd> {
        self.for_daemon.try_clone()
    }

    /// Takes the messages that the daemon has sent. Never waits.
    pub fn receive(&mut self) {
        let mut path = [0; libc::PATH_MAX as usize];
        loop {
            let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
            let buffers = &mut [IoSliceMut::new(&mut path)];
            let Ok(got) = recvmsg(&self.socket, buffers, &mut control, flags) else { return };
            let path = Path::new(OsStr::from_bytes(&path[..got.bytes]));
            let log = control.drain().find_map(|message| match message {
                RecvAncillaryMessage::ScmRights(mut files) => files.next(),
                _ => None,
            });
            match log.filter(|_| self.logs.len() < self.capacity) {
                Some(log) => self.logs.insert(path.into(), log),
                None => self.logs.remove(path),
            };
        }
    }

    /// Closes the logs of a daemon that has ended, and records in their intent files what they hold.
    pub fn close_logs(&mut self) {
        self.receive();
        let helpers = self.logs.len() / LOGS_PER_THREAD;
        let logs = Mutex::new(self.logs.drain());
        let close = || {
            for (path, log) in iter::from_fn(|| emberfs_spin::lock(&logs).next()) {
                match narrow(&path, log.as_fd()) {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => {
                        warn!("a process may be fenced needlessly: {}: {error}", path.display());
                    }
                    _ => {}
                }
            }
        };
        thread::scope(|scope| {
            // The others do the work of a thread that cannot start.
            (0..helpers).for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, close));
            close();
        });
    }
}

impl AsFd for LogKeeper {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn narrow(path: &Path, log: BorrowedFd) -> io::Result<()> {
    if Leftover::is_finished(log) && !path.exists() {
        return Ok(());
    }
    let found = Leftover::close(log)?;
    // A process may have given up on a change that the daemon never saw, and so made no intent file for.
    let intended = match read_leftover(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Leftover::default(),
        intended => intended?,
    };
    if intended.writes.is_empty() && found.doubts.iter().all(Option::is_none) {
        return Ok(());
    }
    let draft = path.with_extension("new");
    let mut intents = create_intents(&draft)?;
    for slot in Slot::all() {
        intents.set_doubt(slot, found.doubts[slot.index()].or(intended.doubts[slot.index()]));
    }
    let written: BTreeSet<_> = found.writes.iter().map(|&(file, _)| file).collect();
    // A supervisor keeps its release through upgrades, and the log may have a later one's requests.
    for (file, token) in intended.writes {
        if found.is_garbled || written.contains(&file) {
            intents.add(file, token)?;
        }
    }
    fs::rename(draft, path)
}

/// Gives the supervisor a log, unless it is too far behind to take it.
pub fn hand_over(socket: BorrowedFd, intents: &Path, log: BorrowedFd) {
    _ = fd_passing::send(socket, intents.as_os_str().as_bytes(), [log]);
}

/// Tells the supervisor to drop a log. This waits for a supervisor that is frozen.
pub fn take_back(socket: BorrowedFd, intents: &Path) {
    _ = retry_on_intr(|| send(socket, intents.as_os_str().as_bytes(), SendFlags::NOSIGNAL));
}
