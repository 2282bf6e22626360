//! The descriptors that the library keeps for itself. To the program, their numbers are free.
//!
//! - A call that names one gets `EBADF`, and `close_range` leaves them out.
//! - A call that asks for one's number gets it, after the descriptor has moved to another.
//! - A raw system call can still close or replace one. So each is known by its inode as well, and is
//!   used only while that matches.
//!
//! One mutex covers using, making and moving them, so that a number cannot pass to the program while
//! another thread uses it. Its holder never waits for the node.

use std::hash::BuildHasher;
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};

use rustc_hash::FxBuildHasher;
use rustix::fs::{Statx, makedev};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};

use crate::connection::CHANNELS_MAX;
use crate::open_file::cached_stat;
use crate::process::Process;
use crate::{sys, upgrade};

/// They begin here, so that `open` gives most programs the numbers that it would without the library.
const FIRST_NUMBER: u64 = 512;

/// The descriptor that placeholders are copied from.
pub static TEMPLATE: Hidden = Hidden::none();
/// A descriptor that is closed when an upgrade finds no other number free.
pub static SPARE: Hidden = Hidden::none();
/// The socket on which the process waits for its [turn](crate::turns::Turn).
pub static TURN: Hidden = Hidden::none();
/// The descriptor that reports changes to a poller's [mounts](crate::surroundings).
pub static MOUNT_TABLE: Hidden = Hidden::none();
/// Each channel's socket.
pub static SOCKETS: [Hidden; CHANNELS_MAX] = [const { Hidden::none() }; _];
/// The pseudo file that each channel [keeps open](crate::connection::Connection::guard_exit).
pub static LOCK_OWNERS: [Hidden; CHANNELS_MAX] = [const { Hidden::none() }; _];

/// None has ever had a lower number.
static LOWEST: AtomicI32 = AtomicI32::new(RawFd::MAX);
/// Each has always had a lower number.
static END: AtomicI32 = AtomicI32::new(0);
/// A bit for each number that they must [avoid].
static AVOIDED: [AtomicU64; 1 << 10] = [const { AtomicU64::new(0) }; _];
static AVOIDS_ANY: AtomicBool = AtomicBool::new(false);

/// The place for one descriptor. Like the descriptor itself, it outlasts a fork. It holds zero, or the
/// [`identity`] above one more than the number.
pub struct Hidden(AtomicU64);

fn all() -> impl Iterator<Item = &'static Hidden> {
    [&TEMPLATE, &SPARE, &TURN, &MOUNT_TABLE].into_iter().chain(&SOCKETS).chain(&LOCK_OWNERS)
}

fn identity(file: &Statx) -> u64 {
    FxBuildHasher.hash_one((file.stx_dev_minor, file.stx_ino)) >> 32
}

fn number_in(bits: u64) -> Option<RawFd> {
    (bits as u32).checked_sub(1).map(u32::cast_signed)
}

fn verified(bits: u64) -> Option<RawFd> {
    verified_file(bits).and(number_in(bits))
}

fn verified_file(bits: u64) -> Option<Statx> {
    cached_stat(sys::borrow(number_in(bits)?)).filter(|file| identity(file) == bits >> 32)
}

fn copy_to_high_number(fd: BorrowedFd) -> Option<OwnedFd> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let mut first = FIRST_NUMBER.min(limit / 4 * 3) as i32;
    let is_avoided = |fd| avoided_bit(fd).is_some_and(|(word, bit)| word.load(SeqCst) & bit != 0);
    if AVOIDS_ANY.load(SeqCst) {
        first = (first..RawFd::MAX).find(|&it| !is_avoided(it) && !sys::is_open(it))?;
    }
    fcntl_dupfd_cloexec(fd, first).ok()
}

fn avoided_bit(fd: RawFd) -> Option<(&'static AtomicU64, u64)> {
    let fd = usize::try_from(fd).ok()?;
    Some((AVOIDED.get(fd / 64)?, 1 << (fd % 64)))
}

impl Hidden {
    const fn none() -> Self {
        Self(AtomicU64::new(0))
    }

    /// Whether a descriptor has been kept here. It may have been closed behind the library's back.
    pub fn is_kept(&self) -> bool {
        self.0.load(SeqCst) != 0
    }

    /// The number, if the calling thread has the descriptor. It may move at any time.
    pub fn number(&self) -> Option<RawFd> {
        loop {
            let bits = self.0.load(SeqCst);
            let number = verified(bits);
            if number.is_some() || self.0.load(SeqCst) == bits {
                return number;
            }
        }
    }

    /// Whether the calling thread has the descriptor, and its file has this `st_dev`.
    pub fn is_on(&self, device: u64) -> bool {
        verified_file(self.0.load(SeqCst))
            .is_some_and(|file| makedev(file.stx_dev_major, file.stx_dev_minor) == device)
    }

    /// Uses the descriptor, if the process still has it. `act` must not wait.
    pub fn with<T>(&self, act: impl FnOnce(BorrowedFd) -> T) -> Option<T> {
        let _guard = Process::get()?.table.hidden.take();
        self.number().map(|fd| act(sys::borrow(fd)))
    }

    /// Keeps a copy of a descriptor, and closes the one that was here. `None` if no number is free.
    pub fn keep(&self, fd: BorrowedFd) -> Option<()> {
        let guard = Process::get()?.table.hidden.take();
        let old = self.number();
        self.point_at_copy(fd)?;
        drop(guard);
        old.inspect(|&old| sys::close(old));
        Some(())
    }

    fn point_at_copy(&self, fd: BorrowedFd) -> Option<()> {
        let (identity, copy) = (identity(&cached_stat(fd)?), copy_to_high_number(fd)?);
        forget(copy.as_raw_fd());
        LOWEST.fetch_min(copy.as_raw_fd(), SeqCst);
        END.fetch_max(copy.as_raw_fd() + 1, SeqCst);
        self.0.store(identity << 32 | u64::from(copy.into_raw_fd().cast_unsigned() + 1), SeqCst);
        Some(())
    }

    /// Returns whether that has freed a number.
    pub fn close(&self) -> bool {
        let taken = self.with(|fd| {
            self.0.store(0, SeqCst);
            fd.as_raw_fd()
        });
        taken.inspect(|&fd| sys::close(fd)).is_some()
    }
}

fn recorded_at(fd: RawFd) -> Option<&'static Hidden> {
    (LOWEST.load(SeqCst)..END.load(SeqCst))
        .contains(&fd)
        .then(|| all().find(|it| number_in(it.0.load(SeqCst)) == Some(fd)))?
}

/// Whether a call must take a number for closed, since it is one of the library's. The library's own
/// calls pass through the hooks too, and are known by their holding the mutex.
pub fn is_hidden(fd: RawFd) -> bool {
    is_ours(fd) && !Process::get().is_some_and(|process| process.table.hidden.is_held_here())
}

fn is_ours(fd: RawFd) -> bool {
    recorded_at(fd).is_some_and(|hidden| hidden.number() == Some(fd))
}

/// A number that is above all of the library's, and within the kernel's table of descriptors. Zero if it has had none.
pub fn hidden_end() -> RawFd {
    END.load(SeqCst)
}

/// The lowest of the library's numbers from `first` on.
pub fn next_from(first: u32) -> Option<u32> {
    all().filter_map(Hidden::number).map(i32::cast_unsigned).filter(|&fd| fd >= first).min()
}

/// Notes that the kernel has given out a number, which therefore is no longer the library's.
pub fn forget(fd: RawFd) {
    if let Some(hidden) = recorded_at(fd) {
        let _ =
            hidden.0.fetch_update(SeqCst, SeqCst, |it| (number_in(it) == Some(fd)).then_some(0));
    }
}

/// Frees a number that the program asks for, if it is one of the library's.
pub fn vacate(fd: RawFd) {
    let Some(hidden) = recorded_at(fd) else { return };
    match hidden.with(|old| (old.as_raw_fd() == fd).then(|| hidden.point_at_copy(old))).flatten() {
        Some(Some(())) => sys::close(fd),
        // The program needs the last number. Real descriptors work without any of ours.
        Some(None) => {
            upgrade::upgrade_all();
            recorded_at(fd).map(Hidden::close);
        }
        None => {}
    }
}

/// Keeps the library off a number that the program has not opened, and that a child will use where no hook runs.
pub fn avoid(fd: RawFd) {
    if is_ours(fd) || (fd > 2 && !sys::is_open(fd)) {
        AVOIDS_ANY.store(true, SeqCst);
        avoided_bit(fd).inspect(|(word, bit)| _ = word.fetch_or(*bit, SeqCst));
        vacate(fd);
    }
}

/// Makes a call that gives the program the number `fd`, which has been [vacated](vacate). No other
/// thread can take that number for the library meanwhile.
pub fn giving_away<T>(process: &Process, fd: RawFd, call: impl FnOnce() -> T) -> T {
    loop {
        let guard = process.table.hidden.take();
        if !is_ours(fd) {
            // Replacing one of the program's descriptors may wait, and leaves the number no moment free.
            let _guard = (!sys::is_open(fd)).then_some(guard);
            return call();
        }
        drop(guard);
        vacate(fd);
    }
}

/// For a child that has just been forked. It has no use for its parent's sockets.
pub extern "C" fn close_sockets() {
    let kept = SOCKETS.iter().filter(|it| it.is_kept());
    kept.filter_map(|it| verified(it.0.swap(0, SeqCst))).for_each(sys::close);
}
