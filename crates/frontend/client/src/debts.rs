//! Lets a link, a rename or a close return before its commit, under `emberfs exec --defer`. In a guest, any call
//! but a sync may also return before its confirmation (R10).
//!
//! Such a call leaves a *debt*. The process *pays* that, by waiting after all, before anything else can
//! learn of the call. If the debt is lost the process is killed instead, so it never confirms a lost change (R6).
//!
//! Invariants:
//! - A process owes in one volume at most. Its later changes there cannot outlast the debt (R2), and nobody else
//!   sees anything there that is not committed (R5). Every other change, sync or lock pays first.
//! - The preloaded library pays before each call that it leaves to the kernel, unless that call only looks.
//! - Only a process with one thread defers, and not in a call that has interrupted another. So no debt arises
//!   between a payment and the call that it was made for.
//! - A debtor pays before it sees `EIO`. A fence fails only one change, and the next could outlast a lost debt.
//! - A process that has been fenced cannot pay, whatever it has been told. Its library forgets that at an `exec`,
//!   so the node says it again with each open.

use std::io::Write;
use std::os::fd::{IntoRawFd, RawFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicUsize};

use emberfs_shm::{PAYMENT, Request, Terms};
use emberfs_types::VolumeId;
use rustix::fs::{FileType, Mode, OFlags, fcntl_getfl, open};
use rustix::process::{Pid, test_kill_process};

use crate::connection::{Connection, Retry, done};
use crate::hidden::LOCK_OWNERS;
use crate::open_file::cached_stat;
use crate::process::Process;
use crate::{nesting, settings, sys};

/// The environment variable that turns deferring on. It holds a pid, and counts for as long as that
/// process lives, so `1` means always.
///
/// With nodes 1 ms apart it makes an IMAP `COPY` or `STORE` of 100 messages, and `cp -r`, about ten times
/// as fast. It is off because the library cannot see what a program tells through shared memory or raw
/// system calls. Set it for programs that do neither, such as Dovecot (`journal/deferring.md`).
pub const DEFER_VARIABLE: &str = "EMBERFS_DEFER";

const MESSAGE: &[u8] = b"emberfs: killed, since a call that was deferred may be lost\n";

/// The pid in [`DEFER_VARIABLE`], or zero.
static DEFERS_FOR: AtomicI32 = AtomicI32::new(0);
/// The kernel has been asked for an `fcntl` lock, which a close of any descriptor may release.
static HAS_KERNEL_LOCK: AtomicBool = AtomicBool::new(false);

/// See [`leave_commits_to_caller`].
static CALLER_COMMITS: AtomicBool = AtomicBool::new(false);

/// What a process owes. It changes only while signals are blocked.
#[derive(Default)]
pub struct Debt {
    /// The [serial number](Connection::serial) of the connection on which it arose, or zero if there is none.
    connection: AtomicU32,
    /// That connection's place among the process's.
    channel: AtomicUsize,
    volume: AtomicU32,
    has_stopped: AtomicBool,
}

pub fn read_environment() {
    let pid = std::env::var(DEFER_VARIABLE).ok().and_then(|it| it.parse().ok());
    DEFERS_FOR.store(pid.unwrap_or(0).max(0), Relaxed);
}

/// Has this process's links and renames return before their commits, and leave no debt, whatever its threads.
///
/// It is for a program that tells nobody of them until it has synced, in each volume, a descriptor that it had
/// opened before them. If one is lost, that sync fails (R6).
pub fn leave_commits_to_caller() {
    CALLER_COMMITS.store(true, Relaxed);
}

/// The process, if it was started to defer.
fn deferrer() -> Option<&'static Process> {
    (DEFERS_FOR.load(Relaxed) != 0).then(Process::get)?
}

/// The process, if it has a debt.
fn debtor() -> Option<&'static Process> {
    deferrer().filter(|it| it.debt.connection.load(SeqCst) != 0)
}

impl Process {
    /// Whether the present call may leave a debt.
    pub fn may_defer(&self, connection: &Connection) -> bool {
        Pid::from_raw(DEFERS_FOR.load(Relaxed)).is_some_and(|pid| {
            !settings::may_change_unseen()
                && !self.has_threads.load(SeqCst)
                && !self.has_private_descriptors.load(SeqCst)
                && !self.debt.has_stopped.load(SeqCst)
                && !connection.sender.is_barred_from_debts()
                && !nesting::is_nested()
                && (pid.is_init() || test_kill_process(pid) != Err(rustix::io::Errno::SRCH))
        })
    }

    /// The volume of the debt, as the node at a connection's other end must know it.
    fn owed_volume(&self, connection: &Connection) -> Option<VolumeId> {
        match self.debt.connection.load(SeqCst) {
            0 => None,
            serial if serial == connection.serial => Some(VolumeId(self.debt.volume.load(SeqCst))),
            _ => Some(VolumeId::RESERVED),
        }
    }

    /// Comes before a change, a sync, a lock or an unlock in a volume.
    pub fn pay_unless_in(&self, connection: &Connection, volume: VolumeId) {
        if self.owed_volume(connection).is_some_and(|owed| owed != volume) {
            pay();
        }
    }

    /// Records the debt that a connection's log shows. If the process has one already, that covers it.
    pub fn take_debt(&self, connection: &Connection) {
        if let (None, Some(volume)) = (self.owed_volume(connection), connection.sender.debt()) {
            self.debt.channel.store(connection.key.index(), SeqCst);
            self.debt.volume.store(volume.0, SeqCst);
            self.debt.connection.store(connection.serial, SeqCst);
        }
    }

    fn with_creditor<T>(&self, act: impl FnOnce(&Connection) -> Option<T>) -> Option<T> {
        let Debt { connection, channel, .. } = &self.debt;
        self.channels.get(channel.load(SeqCst))?.with_serial(connection.load(SeqCst), act)
    }

    /// Forgets a debt that the node has seen end, and returns whether there is none now. Signals must be blocked.
    fn is_paid(&self) -> bool {
        if self.with_creditor(|it| Some(it.sender.debt())) == Some(None) {
            self.debt.connection.store(0, SeqCst);
        }
        self.debt.connection.load(SeqCst) == 0
    }

    fn pay(&self) {
        let _guards = (sys::BlockedSignals::for_upgrade(), sys::NoCancellation::new());
        let through_log = |it: &Connection| {
            it.is_usable().then_some(())?;
            Some(done(it.ask(&Request::Pay, &[], Retry::Briefly)?.outcome)?.is_ok())
        };
        // The guard outlives the connection, and its request reaches whichever daemon serves the mount.
        let through_guard = || {
            let guard = LOCK_OWNERS[self.debt.channel.load(SeqCst)].number();
            guard.is_some_and(|it| sys::lock(sys::borrow(it), libc::F_UNLCK, PAYMENT).is_ok())
        };
        let is_paid =
            self.is_paid() || self.with_creditor(through_log).unwrap_or_else(through_guard);
        if !is_paid {
            crate::killing::kill(MESSAGE);
        }
        self.debt.connection.store(0, SeqCst);
    }
}

/// Comes before each request. Gives the process if it may defer, and must [take](Process::take_debt) a debt from the reply.
pub fn state_terms(connection: &Connection) -> Option<&'static Process> {
    if CALLER_COMMITS.load(Relaxed) && !has_debt() {
        connection.sender.set_terms(Terms { commits_itself: true, ..Terms::default() });
        return None;
    }
    let process = deferrer()?;
    let owed = process.owed_volume(connection).filter(|_| !process.is_paid());
    let defers = process.may_defer(connection);
    connection.sender.set_terms(Terms { defers, owed, commits_itself: false });
    defers.then_some(process)
}

pub fn has_debt() -> bool {
    debtor().is_some()
}

/// Waits until what the process has deferred is committed. If that may be lost, this kills the process.
pub fn pay() {
    if let Some(process) = debtor() {
        process.pay();
    }
}

/// Pays, and defers nothing more. It comes before an exit or an `exec`, in the middle of which a signal's handler
/// could still run, and with each `EIO`, after which the process may be fenced.
pub fn pay_for_good() {
    if let Some(process) = deferrer() {
        process.debt.has_stopped.store(true, SeqCst);
        pay();
    }
}

pub fn note_kernel_lock() {
    HAS_KERNEL_LOCK.store(true, Relaxed);
}

/// Pays before the kernel closes a descriptor, unless nobody can notice that close.
pub fn pay_before_close(fd: RawFd) {
    if let Some(process) = debtor().filter(|_| is_noticed_when_closed(fd)) {
        process.pay();
    }
}

/// Tools close a source for each file that they copy, and that must not cost a commit.
#[cold]
fn is_noticed_when_closed(fd: RawFd) -> bool {
    let Ok(flags) = fcntl_getfl(sys::borrow(fd)) else { return false };
    let kind = || Some(FileType::from_raw_mode(cached_stat(sys::borrow(fd))?.stx_mode.into()));
    let is_unnoticed = flags.contains(OFlags::PATH)
        || (flags & OFlags::ACCMODE == OFlags::RDONLY
            && matches!(kind(), Some(FileType::RegularFile | FileType::Directory))
            && !HAS_KERNEL_LOCK.load(Relaxed)
            && has_lock(fd) == Some(false));
    !is_unnoticed
}

/// Whether an open file has a lock or a lease, which may have come with it from another process.
fn has_lock(fd: RawFd) -> Option<bool> {
    let (mut path, mut text) = ([0; 48], [0; 256]);
    write!(&mut path[..], "/proc/self/fdinfo/{fd}").ok()?;
    let path = std::ffi::CStr::from_bytes_until_nul(&path).ok()?;
    // The C library's `close` would lead back here.
    let info = open(path, OFlags::CLOEXEC, Mode::empty()).ok()?.into_raw_fd();
    let len = rustix::io::read(sys::borrow(info), &mut text);
    sys::close(info);
    Some(text[..len.ok()?].windows(5).any(|it| it == b"lock:"))
}
