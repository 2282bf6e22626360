//! `fcntl` locks and `flock`.
//!
//! Closing any descriptor of a file drops the process's `fcntl` locks on that file. The kernel does
//! this for a real descriptor, and the library does it for a lazy one. The library remembers which
//! files may be locked, so that closing any other file need not wait for the node.

use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use emberfs_shm::{FileCall, Outcome, Request};
use emberfs_types::{Errno, FileId, Lock, LockMode};
use rustix::fs::{AtFlags, Mode, OFlags, RawDir, StatxFlags, makedev, open, statx};

use crate::connection::{Retry, conclude, done};
use crate::descriptors::is_lazy_directory;
use crate::io::is_on_mount;
use crate::open_file::{Backing, OpenFile, kernel_stat, serve};
use crate::process::Process;
use crate::sys::{self, HeldSignals};
use crate::table::{Entry, Lazy};
use crate::{Served, upgrade};

const LOCKED_MAX: usize = 64;

/// A conflicting lock may belong to a process that has exited, or a file that has been closed,
/// before the node has noticed. The node checks for such events between any two of its turns, and
/// the third request in a row always comes a whole turn after the first.
const TRIES_ON_CONFLICT: usize = 3;

/// The files on which the process may hold an `fcntl` lock.
pub struct LockedFiles {
    /// Each is a [`FileId::number`] and the device of its mount, or has the number zero.
    files: [(AtomicU64, AtomicU64); LOCKED_MAX],
    /// There were too many, so any file may be locked.
    overflowed: AtomicBool,
}

impl Default for LockedFiles {
    fn default() -> Self {
        Self {
            files: [const { (AtomicU64::new(0), AtomicU64::new(0)) }; _],
            overflowed: false.into(),
        }
    }
}

impl LockedFiles {
    fn places(&self, file: FileId, device: u64) -> impl Iterator<Item = &AtomicU64> {
        let is_it = move |it: &&(AtomicU64, AtomicU64)| {
            it.0.load(SeqCst) == file.number() && it.1.load(SeqCst) == device
        };
        self.files.iter().filter(is_it).map(|(number, _)| number)
    }

    fn insert(&self, file: FileId, device: u64) {
        if self.places(file, device).next().is_none() {
            let claim = |it: &&(AtomicU64, _)| {
                it.0.compare_exchange(0, file.number(), SeqCst, SeqCst).is_ok()
            };
            match self.files.iter().find(claim) {
                Some((_, place)) => place.store(device, SeqCst),
                None => self.overflowed.store(true, SeqCst),
            }
        }
    }

    /// Returns whether the file may have been locked.
    fn remove(&self, file: FileId, device: u64) -> bool {
        let removed = self.places(file, device).map(|number| number.store(0, SeqCst)).count();
        removed > 0 || self.overflowed.load(SeqCst)
    }

    /// Whether the process may hold an `fcntl` lock on the file.
    pub fn contains(&self, file: FileId, device: u64) -> bool {
        self.places(file, device).next().is_some() || self.overflowed.load(SeqCst)
    }

    /// Notes that the kernel is dropping the locks on the file of a real descriptor.
    pub fn note_real_close(&self, entry: &Entry, fd: BorrowedFd) {
        let number = entry.last_real().0.number();
        if number != 0
            && self.files.iter().any(|it| it.0.load(SeqCst) == number)
            && let Some((_, mount, cached)) = kernel_stat(fd)
        {
            self.remove(FileId::from_number(cached.stx_ino), mount.device);
        }
    }
}

/// Drops the process's `fcntl` locks on a file of which it is closing a lazy descriptor. `None`
/// if the node could not be asked.
pub fn drop_at_close(lazy: &Lazy) -> Option<()> {
    let (process, key, file) = (lazy.process, lazy.key(), lazy.file());
    if lazy.is_directory() || !process.locked.remove(file, key.mount.device) {
        return Some(());
    }
    let call = FileCall::Lock { mode: LockMode::Unlocked, start: 0, end: Lock::END, wait: false };
    let request = Request::File { file, open: lazy.open(), call };
    process.with_connection(key, |connection| {
        process.pay_unless_in(connection, file.volume);
        let ask = || connection.ask(&request, &[], Retry::Briefly).map(|reply| reply.outcome);
        let mut outcome = ask()?;
        if outcome == Outcome::UnknownLockOwner {
            connection.probe_lock_owner(process)?;
            outcome = ask()?;
        }
        // A daemon that is stopping declines, and the next one may keep the lock.
        (outcome != Outcome::Declined).then_some(())
    })
}

/// Says that the kernel has been given a call that may take an `fcntl` lock.
pub fn note_kernel_lock(fd: BorrowedFd) {
    crate::debts::note_kernel_lock();
    if let Some((process, mount, cached)) = kernel_stat(fd) {
        process.locked.insert(FileId::from_number(cached.stx_ino), mount.device);
    }
}

/// Runs as the library is loaded. An `fcntl` lock outlives an `exec` if a descriptor of its file does.
pub fn note_inherited_files() {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let Ok(dir) = open(c"/proc/self/fd", flags, Mode::empty()) else { return };
    let mut buffer = [MaybeUninit::uninit(); 1024];
    let mut entries = RawDir::new(&dir, &mut buffer);
    while let Some(Ok(entry)) = entries.next() {
        let Some(fd) = entry.file_name().to_str().ok().and_then(|it| it.parse().ok()) else {
            continue;
        };
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        // This does not read the table of mounts. A file of another file system only wastes a place.
        if let Ok(found) = statx(sys::borrow(fd), c"", flags, StatxFlags::TYPE | StatxFlags::INO)
            && crate::open_file::may_be_on_mount(&found)
            && u32::from(found.stx_mode) & libc::S_IFMT == libc::S_IFREG
            && let Some(process) = Process::get()
        {
            let device = makedev(found.stx_dev_major, found.stx_dev_minor);
            process.locked.insert(FileId::from_number(found.stx_ino), device);
        }
    }
}

impl OpenFile<'_> {
    fn ask_for_lock(&self, call: FileCall) -> Option<Outcome> {
        // The kernel handles a directory's locks locally, and never sends them to us.
        (!self.is_directory()).then_some(())?;
        if matches!(self.backing, Backing::Lazy(_)) && self.process.may_exec.load(SeqCst) {
            return None;
        }
        let mut outcome = Outcome::Declined;
        for _ in 0..TRIES_ON_CONFLICT {
            outcome = self.ask(call, &[])?.outcome;
            if !matches!(outcome, Outcome::Failed(Errno::EAGAIN) | Outcome::Conflict { .. }) {
                break;
            }
        }
        Some(outcome)
    }
}

/// Makes a call on a lock, which is told whether to wait. Signals end a wait as they would in the kernel.
fn serve_lock(
    fd: BorrowedFd,
    waits: bool,
    call: impl Fn(&OpenFile, bool) -> Served<()>,
) -> Served<()> {
    if !waits {
        return serve(fd, |open| call(open, false));
    }
    // Another thread would be given the signals that this one holds back, and could cancel this one.
    // Only a wait in the kernel ends for those.
    let waits_here = !Process::get().filter(|_| is_on_mount(fd))?.has_threads.load(SeqCst);
    loop {
        let _signals = HeldSignals::new();
        let served =
            serve(fd, |open| call(open, waits_here).filter(|&it| it != Err(Errno::EAGAIN)));
        // The upgrade can take a while, and a signal that comes meanwhile must still end the wait.
        let served = served.or_else(|| upgrade::upgrade(fd.as_raw_fd()).err().map(Err));
        match served {
            None | Some(Err(Errno::EINTR)) if sys::held_signals().any(sys::interrupts) => {
                return Some(Err(Errno::EINTR));
            }
            Some(Err(Errno::EINTR)) => {}
            served => return served,
        }
    }
}

/// `F_SETLK`, or `F_SETLKW` if `wait`, from `start` to `end` inclusive.
pub fn lock(fd: BorrowedFd, mode: LockMode, (start, end): (u64, u64), wait: bool) -> Served<()> {
    let unlocks = mode == LockMode::Unlocked;
    serve_lock(fd, wait && !unlocks, |open, wait| {
        let (locked, device) = (&open.process.locked, open.connection.key.mount.device);
        if unlocks && (start, end) == (0, Lock::END) {
            locked.remove(open.file, device);
        }
        if !unlocks && matches!(open.backing, Backing::Lazy(lazy) if !lazy.is_directory()) {
            open.connection.guard_exit(open.process)?;
        }
        let outcome = open.ask_for_lock(FileCall::Lock { mode, start, end, wait });
        if !unlocks {
            locked.insert(open.file, device);
        }
        done(outcome?)
    })
}

/// A lock that stands in the way of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are those of `struct flock`, with an inclusive end")]
pub struct Conflict {
    pub mode: LockMode,
    pub start: u64,
    pub end: u64,
    pub pid: u32,
}

/// `F_GETLK`.
pub fn test_lock(
    fd: BorrowedFd,
    mode: LockMode,
    (start, end): (u64, u64),
) -> Served<Option<Conflict>> {
    serve(fd, |open| {
        conclude(open.ask_for_lock(FileCall::TestLock { mode, start, end })?, |outcome| {
            let Outcome::Conflict { mode, start, end, pid } = outcome else { return Some(None) };
            Some(Some(Conflict { mode, start, end, pid }))
        })
    })
}

fn is_directory_on_mount(fd: BorrowedFd) -> bool {
    is_lazy_directory(fd.as_raw_fd()).unwrap_or_else(|| {
        kernel_stat(fd)
            .is_some_and(|(.., it)| u32::from(it.stx_mode) & libc::S_IFMT == libc::S_IFDIR)
    })
}

/// `flock`. It is refused on a directory, where the kernel's lock would exclude no other machine.
pub fn flock(fd: BorrowedFd, mode: LockMode, wait: bool) -> Served<()> {
    let unlocks = mode == LockMode::Unlocked;
    if !unlocks && is_directory_on_mount(fd) {
        return Some(Err(Errno::ENOLCK));
    }
    serve_lock(fd, wait && !unlocks, |open, wait| {
        // If this process were stopped, the node could not give back a lock that others may share.
        let wait = wait && matches!(open.backing, Backing::Lazy(_));
        let outcome = open.ask_for_lock(FileCall::Flock { mode, wait })?;
        if let (Backing::Lazy(lazy), Outcome::Done) = (open.backing, outcome) {
            lazy.may_hold_flock.store(!unlocks, SeqCst);
        }
        done(outcome)
    })
}
