//! One call's view of a descriptor, which hides whether it is lazy or real.
//!
//! The library keeps the offset and flags of a lazy descriptor. Those of a real one stay in the
//! kernel, which also makes the reads and writes at that offset, so processes that share it are
//! never given the same bytes (R15).
//!
//! A real descriptor's number can be closed and reused behind the library's back. The node sees every
//! such close and refuses the old id, so the library then registers the descriptor anew.

use std::io::IoSlice;
use std::ops::Deref;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use emberfs_shm::{FileCall, LockProbe, OpenId, Outcome, Request};
use emberfs_types::{Errno, FileId};
use rustix::fs::{AtFlags, OFlags, Statx, StatxFlags};
use rustix::fs::{fcntl_getfl, makedev, statx};

use crate::connection::{ChannelKey, Connection, NODE_TIMEOUT, Reply, Retry};
use crate::logging::Grant;
use crate::mounts::{MountId, Unsure};
use crate::mutex::Guard;
use crate::process::Process;
use crate::sys::BlockedSignals;
use crate::table::{Entry, Lazy};
use crate::{Served, descriptors, settings, sys, upgrade};

/// A descriptor on a mount.
#[derive(Clone, Copy)]
pub struct Descriptor<'a> {
    pub process: &'static Process,
    pub key: ChannelKey,
    pub fd: BorrowedFd<'a>,
    pub file: FileId,
    pub backing: Backing<'a>,
    signals: &'a BlockedSignals,
}

/// A descriptor, and the connection that serves it.
pub struct OpenFile<'a> {
    descriptor: Descriptor<'a>,
    pub connection: &'a Connection,
    timeout: Duration,
}

impl<'a> Deref for OpenFile<'a> {
    type Target = Descriptor<'a>;

    fn deref(&self) -> &Descriptor<'a> {
        &self.descriptor
    }
}

#[derive(Clone, Copy)]
pub enum Backing<'a> {
    Lazy(&'a Lazy),
    /// With the kernel's last knowledge of the file.
    Real(&'a Entry, &'a Statx),
}

/// What the kernel knows of a real descriptor without asking the file system, if it is on a mount.
pub fn kernel_stat(fd: BorrowedFd) -> Option<(&'static Process, MountId, Statx)> {
    let process = Process::get()?;
    let (mount, cached) = locate(process, fd, Retry::Briefly).ok()??;
    Some((process, mount, cached))
}

/// The same, but it gives `None` at once for a number that was last seen outside the mounts. That may
/// have been another file, so this is only for a call that the kernel can make just as well.
pub fn kernel_stat_unless_foreign(fd: BorrowedFd) -> Option<(&'static Process, MountId, Statx)> {
    let process = Process::get()?;
    let entry = process.table.entry(fd.as_raw_fd());
    if entry.is_some_and(Entry::is_foreign) {
        return None;
    }
    let found = locate(process, fd, Retry::Never).ok()?;
    entry.filter(|_| found.is_none()).inspect(|entry| entry.set_foreign());
    found.map(|(mount, cached)| (process, mount, cached))
}

/// The mount of a real descriptor, if it is on one. `retry` applies if the table of mounts is in use.
pub fn locate(
    process: &Process,
    fd: BorrowedFd,
    retry: Retry,
) -> Result<Option<(MountId, Statx)>, Unsure> {
    let cached = cached_stat(fd).ok_or(Unsure)?;
    if !may_be_on_mount(&cached) {
        return Ok(None);
    }
    let device = makedev(cached.stx_dev_major, cached.stx_dev_minor);
    let mount = retry.attempt(|| process.mounts.try_by_device(device).ok()).ok_or(Unsure)?;
    Ok(mount.map(|mount| (mount, cached)))
}

/// What the kernel knows of any descriptor without asking its file system.
pub fn cached_stat(fd: BorrowedFd) -> Option<Statx> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    statx(fd, c"", flags, StatxFlags::TYPE | StatxFlags::INO).ok()
}

/// Whether this is a file or a directory on a file system that has no disk of its own, or a loop device as in tests.
pub fn may_be_on_mount(cached: &Statx) -> bool {
    const LOOP_MAJOR: u32 = 7;
    matches!(cached.stx_dev_major, 0 | LOOP_MAJOR)
        && matches!(u32::from(cached.stx_mode) & libc::S_IFMT, libc::S_IFREG | libc::S_IFDIR)
}

/// Makes a call on a descriptor, if it is on a mount.
pub fn serve<T>(fd: BorrowedFd, call: impl FnOnce(&OpenFile) -> Served<T>) -> Served<T> {
    with_descriptor(fd, |descriptor| descriptor.serve(call))
}

/// The same for a call that has something to do even if the node cannot be reached.
pub fn with_descriptor<T>(fd: BorrowedFd, call: impl FnOnce(Descriptor) -> Served<T>) -> Served<T> {
    let (_, signals) = begin_call(fd)?;
    with_descriptor_while(fd, &signals, call)
}

/// Blocks signals for a call on a descriptor, unless that is left to the kernel.
pub fn begin_call(fd: BorrowedFd) -> Option<(&'static Entry, BlockedSignals)> {
    let entry = Process::get()?.table.entry(fd.as_raw_fd()).filter(|entry| !entry.is_foreign())?;
    Some((entry, BlockedSignals::new()))
}

/// [`with_descriptor`], for a call that has [begun](begin_call).
pub fn with_descriptor_while<T>(
    fd: BorrowedFd,
    signals: &BlockedSignals,
    call: impl FnOnce(Descriptor) -> Served<T>,
) -> Served<T> {
    if let Some(lazy) = descriptors::lazy(fd.as_raw_fd())
        && !(settings::is_upgrade_due() && upgrade::upgrade_file(&lazy).is_ok())
    {
        let (process, file, backing) = (lazy.process, lazy.file(), Backing::Lazy(&lazy));
        return call(Descriptor { process, key: lazy.key(), fd, file, backing, signals });
    }
    let (process, mount, cached) = kernel_stat_unless_foreign(fd)?;
    let file = FileId::from_number(cached.stx_ino);
    let backing = Backing::Real(process.table.entry(fd.as_raw_fd())?, &cached);
    let key = ChannelKey::of(mount, file.volume);
    call(Descriptor { process, key, fd, file, backing, signals })
}

impl<'a> Descriptor<'a> {
    pub fn serve<T>(self, call: impl FnOnce(&OpenFile) -> Served<T>) -> Served<T> {
        self.serve_within(NODE_TIMEOUT, call)
    }

    /// Serves a call that may wait only for `timeout` for a daemon that is known to be frozen.
    pub fn serve_within<T>(
        self,
        timeout: Duration,
        call: impl FnOnce(&OpenFile) -> Served<T>,
    ) -> Served<T> {
        self.process.serve(self.key, |connection| {
            let served = call(&OpenFile { descriptor: self, connection, timeout });
            // Programs take the loss of an open file as badly as `EIO`.
            if connection.fail_stop && matches!(served, Some(Err(Errno::ESTALE))) {
                crate::killing::fail_stop();
            }
            served
        })
    }

    /// `None` if the file [has failed](crate::table::LazyFile::has_failed). The call then fails in its upgrade.
    pub fn unless_failed(self) -> Option<Self> {
        (!matches!(self.backing, Backing::Lazy(lazy) if lazy.has_failed.load(SeqCst)))
            .then_some(self)
    }

    /// Takes the offset for the rest of a call. `None` if the kernel has it: others can then use it
    /// without our lock, so only the kernel can make the call atomic.
    pub fn lock_offset(&self) -> Option<Offset<'a>> {
        let Backing::Lazy(lazy) = self.backing else { return None };
        let offset = Offset { lazy, _guard: lazy.lock.take_while(self.signals) };
        (!lazy.has_real_descriptor()).then_some(offset)
    }

    /// The same for a call that needs the node, with what is left of its time for a frozen daemon. It waits for one
    /// without the offset, or the threads that share that would wait in turn (R11).
    pub fn lock_offset_in_time(&self) -> Option<(Offset<'a>, Duration)> {
        let began = emberfs_shm::now();
        let offset = self.lock_offset()?;
        if self.process.with_old_connection(self.key, |it| Some(it.is_frozen())) != Some(true) {
            return Some((offset, NODE_TIMEOUT));
        }
        drop(offset);
        let left = NODE_TIMEOUT.saturating_sub(emberfs_shm::now() - began);
        self.process.with_old_connection(self.key, |it| Some(it.stays_frozen(left)));
        Some((self.lock_offset()?, Duration::ZERO))
    }

    pub fn id(&self) -> Option<OpenId> {
        match self.backing {
            Backing::Lazy(lazy) => Some(lazy.open()),
            Backing::Real(entry, _) => entry.real_id(self.file),
        }
    }

    /// Notes a change, whose commit the descriptor's `close` must wait for.
    pub fn note_change(&self) {
        if let Backing::Lazy(lazy) = self.backing {
            lazy.changes.add();
        }
    }

    pub fn grant(&self) -> &Grant {
        match self.backing {
            Backing::Lazy(lazy) => &lazy.grant,
            Backing::Real(entry, _) => &entry.grant,
        }
    }

    /// A lazy descriptor waits briefly for a busy ring, because its only fallback is a costly
    /// upgrade.
    pub const fn retry(&self) -> Retry {
        if matches!(self.backing, Backing::Lazy(_)) { Retry::Briefly } else { Retry::Never }
    }

    pub fn is_directory(&self) -> bool {
        match self.backing {
            Backing::Lazy(lazy) => lazy.is_directory(),
            Backing::Real(_, cached) => u32::from(cached.stx_mode) & libc::S_IFMT == libc::S_IFDIR,
        }
    }

    fn flags(&self) -> Option<OFlags> {
        match self.backing {
            Backing::Lazy(lazy) => {
                Some(OFlags::from_bits_retain(lazy.flags.load(SeqCst).cast_unsigned()))
            }
            Backing::Real(..) => fcntl_getfl(self.fd).ok(),
        }
    }

    /// The flags of a regular file, if it was opened for `access` or for both.
    pub fn flags_for(&self, access: OFlags) -> Option<OFlags> {
        let flags = self.flags().filter(|_| !self.is_directory())?;
        [access, OFlags::RDWR].contains(&(flags & OFlags::ACCMODE)).then_some(flags)
    }
}

/// A lazy file's offset. No other thread can use it, or upgrade the file, while this lasts.
pub struct Offset<'a> {
    pub lazy: &'a Lazy,
    _guard: Guard<'a>,
}

impl OpenFile<'_> {
    /// Makes a call, after any probe that the node needs first.
    pub fn ask(&self, call: FileCall, payload: &[IoSlice]) -> Option<Reply<'_>> {
        self.ask_with_id(call, payload).map(|(reply, _)| reply)
    }

    /// Also gives the id under which the call was made. Another thread may have changed it since.
    pub fn ask_with_id(&self, call: FileCall, payload: &[IoSlice]) -> Option<(Reply<'_>, OpenId)> {
        if !call.only_looks() {
            self.process.pay_unless_in(self.connection, self.file.volume);
        }
        let ask = |open| {
            let request = Request::File { file: self.file, open, call };
            if request.mutates() {
                self.connection.guard_exit(self.process)?;
            }
            let reply =
                self.connection.ask_within(self.timeout, &request, payload, self.retry())?;
            if request.mutates() {
                self.note_change();
            }
            // The library closes the log whenever it gives up on a change.
            if let Backing::Lazy(lazy) = self.backing
                && let FileCall::Write { .. }
                | FileCall::Truncate { .. }
                | FileCall::Allocate { .. } = call
                && reply.outcome == Outcome::Failed(Errno::EIO)
                && self.connection.sender.is_closed()
            {
                lazy.has_failed.store(true, SeqCst);
            }
            Some((reply, open))
        };
        if let Some(open) = self.id() {
            let (reply, _) = ask(open)?;
            match reply.outcome {
                Outcome::Unproven => {}
                Outcome::UnknownLockOwner => {
                    drop(reply);
                    self.connection.probe_lock_owner(self.process)?;
                    return ask(open);
                }
                _ => return Some((reply, open)),
            }
        }
        ask(self.register()?)
    }

    /// Registers a real descriptor with the node, with one lock probe for each kind of access that
    /// it has. A directory cannot be registered, because the kernel handles its locks locally.
    #[cold]
    fn register(&self) -> Option<OpenId> {
        static LAST: AtomicU32 = AtomicU32::new(0);
        let Backing::Real(entry, _) = self.backing else { return None };
        let kinds: &[i32] = match self.flags().filter(|_| !self.is_directory())? & OFlags::ACCMODE {
            OFlags::RDONLY => &[libc::F_RDLCK],
            OFlags::WRONLY => &[libc::F_WRLCK],
            _ => &[libc::F_RDLCK, libc::F_WRLCK],
        };
        let number = LAST.fetch_add(1, Relaxed) % (u32::MAX >> 1) + 1;
        let probe = LockProbe { channel: self.connection.channel, number };
        if kinds.iter().any(|&kind| sys::lock(self.fd, kind, probe.range()).is_err()) {
            entry.set_foreign();
            return None;
        }
        entry.set_real(self.file, probe.open_id());
        Some(probe.open_id())
    }
}
