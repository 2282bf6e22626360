//! Looks into a caller's system call, descriptors and memory.
//!
//! A hostile caller can make each of these wait for ever. For example, it can swap its descriptor for a
//! file of a FUSE server that never answers, and closing our copy then never ends. So each user may keep
//! only so many of our threads waiting, and a wait that no signal ends is left to a thread that shares
//! none of this process's descriptors. Such a thread keeps neither the mount nor the gate alive.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::{OwnedFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use emberfs_host::now;
use emberfs_types::Errno;
use rustix::fs::{AtFlags, OFlags, Statx, StatxFlags, fcntl_getfl, fcntl_setfl, statx};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::rounds::Rounds;
use crate::page_cache::inspection::{self, READS, READS_32};
use crate::sys;

/// How many threads may be looking into one user's processes. The lower limit applies once twice the
/// higher has been reached in all, since one person can have many user ids.
const LOOKING_MAX: usize = 1024;
const LOOKING_MAX_IF_BUSY: usize = 8;

/// How long a caller is given to fall asleep. Until then it has had no processor, and so loses nothing by waiting.
const FALLING_ASLEEP: Duration = Duration::from_mins(1);
/// How long a caller waits for its user's share.
const AWAITING_SHARE: Duration = Duration::from_secs(3);

/// By user, how many threads are looking into its processes.
static LOOKING: Mutex<BTreeMap<u32, usize>> = Mutex::new(BTreeMap::new());

/// What a call that waits at the gate is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    /// It always asks the daemon.
    Plain,
    /// `splice`, from this descriptor. The kernel makes one read for it.
    Splice(RawFd),
    /// `sendfile`, from this descriptor and of so many bytes.
    Send(RawFd, u64),
    /// Likewise `copy_file_range`.
    Copy(RawFd, u64),
    Other,
}

/// The numbers of a 32-bit x86 program's calls, or none. `/proc` does not say which table a number is
/// from. But no 64-bit call with one of these numbers reads a file, except for `finit_module`, which has
/// that of `splice` and takes its descriptor in the same place.
const fn of_32_bits(numbers: &'static [libc::c_long]) -> &'static [libc::c_long] {
    if cfg!(target_arch = "x86_64") { numbers } else { &[] }
}

/// Counts a thread against a user, until it is dropped.
pub struct Looking(u32);

impl Looking {
    /// Gives `None` if the thread's user has had its share.
    fn begin(tid: u32) -> Option<Self> {
        let uid = fs::metadata(format!("/proc/{tid}")).map_or(u32::MAX, |it| it.uid());
        let mut looking = LOOKING.lock().expect("no thread panics");
        let is_busy = looking.values().sum::<usize>() >= 2 * LOOKING_MAX;
        let count = looking.entry(uid).or_default();
        (*count < if is_busy { LOOKING_MAX_IF_BUSY } else { LOOKING_MAX }).then(|| {
            *count += 1;
            Self(uid)
        })
    }

    /// As [`Self::begin`], but a share that is taken only for a moment fails no call.
    pub fn await_share(tid: u32) -> Option<Self> {
        retry(AWAITING_SHARE, || Self::begin(tid), thread::sleep)
    }
}

impl Drop for Looking {
    fn drop(&mut self) {
        let mut looking = LOOKING.lock().expect("no thread panics");
        looking.entry(self.0).and_modify(|count| *count -= 1);
        looking.retain(|_, count| *count > 0);
    }
}

/// Repeats an attempt for up to `timeout`. What `pause` returns is kept during the next attempt.
fn retry<T, P>(
    timeout: Duration,
    mut attempt: impl FnMut() -> Option<T>,
    pause: impl Fn(Duration) -> P,
) -> Option<T> {
    let began = now();
    let mut outcome = attempt();
    while outcome.is_none() && now() - began < timeout {
        let _kept = pause((now() - began) / 4);
        outcome = attempt();
    }
    outcome
}

/// Inspects a thread that waits at the gate. Gives `None` if it is outside our pid namespace or cannot be
/// inspected, or if its user has had its share.
pub(super) fn reading(tid: u32, rounds: &Rounds) -> Option<Reading> {
    let look = || match Looking::await_share(tid) {
        Some(_looking) => inspection::registers(tid).map(Ok),
        None => Some(Err(Errno::EPERM)),
    };
    let call = retry(FALLING_ASLEEP, look, |pause| rounds.await_turn(pause)).transpose().ok()?;
    let Some((Some(number), registers)) = call else { return None };
    let is = |native, others| number == native || of_32_bits(others).contains(&number);
    Some(match registers[..] {
        // A thread of the kernel has no stack or program, and shows the call that started it.
        [.., 0, 0] => Reading::Other,
        _ if READS.contains(&number) || READS_32.contains(&number) => Reading::Plain,
        [_, source, _, len, ..] if is(libc::SYS_sendfile, &[187, 239]) => {
            Reading::Send(source as RawFd, len)
        }
        [source, ..] if is(libc::SYS_splice, &[313]) => Reading::Splice(source as RawFd),
        [source, _, _, _, len, ..] if is(libc::SYS_copy_file_range, &[377]) => {
            Reading::Copy(source as RawFd, len)
        }
        _ => Reading::Other,
    })
}

/// Runs `work` on a thread that shares none of this process's descriptors but its standard error.
fn apart(work: impl FnOnce() + Send + 'static) -> Option<JoinHandle<()>> {
    let run = move || {
        if sys::leave_descriptors().is_ok() {
            work();
        }
    };
    thread::Builder::new().name("gate".into()).spawn(run).ok()
}

/// What has become of a descriptor's `O_DIRECT`.
pub enum Direct {
    Set,
    /// The flag was left alone, because to set it could undo somebody's change of `O_APPEND`.
    Writable,
}

/// Sets `O_DIRECT` on a thread's descriptor of `file`. The kernel then splices from it by way of `read`.
/// On this mount the flag changes nothing else.
///
/// `F_SETFL` replaces all the flags, and so undoes any change since we read them. Only `O_APPEND` has an
/// effect here, and only on a descriptor that can write. Nothing shows who else has such a descriptor, so its
/// flags are never set.
pub fn make_direct(tid: u32, source: RawFd, file: &Statx) -> Result<Direct, Errno> {
    let identity = |it: &Statx| (it.stx_dev_major, it.stx_dev_minor, it.stx_ino);
    let (looking, wanted) = (Looking::await_share(tid).ok_or(Errno::EPERM)?, identity(file));
    let (sender, outcome) = mpsc::channel();
    let borrower = apart(move || {
        let Some(flags) = flags_of(tid, source) else { return };
        if flags & libc::O_DIRECT != 0 {
            return drop(sender.send(Direct::Set));
        } else if flags & libc::O_ACCMODE != libc::O_RDONLY {
            return drop(sender.send(Direct::Writable));
        }
        let Some(theirs) = borrow(tid, source) else { return };
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        // The number may have been given to another open file since.
        if statx(&theirs, "", how, StatxFlags::INO).is_ok_and(|it| identity(&it) == wanted)
            && let Ok(flags) = fcntl_getfl(&theirs)
            && !flags.intersects(OFlags::WRONLY | OFlags::RDWR)
        {
            let set = fcntl_setfl(&theirs, flags | OFlags::DIRECT);
            // Our copy must not outlive the caller's, or it would keep the file's locks.
            drop(theirs);
            _ = set.map(|()| sender.send(Direct::Set));
        } else {
            drop(sender);
            drop(theirs);
        }
        drop(looking);
    });
    borrower.and_then(|_| outcome.recv().ok()).ok_or(Errno::EPERM)
}

fn flags_of(tid: u32, source: RawFd) -> Option<i32> {
    let info = fs::read_to_string(format!("/proc/{tid}/fdinfo/{source}")).ok()?;
    i32::from_str_radix(info.lines().find_map(|line| line.strip_prefix("flags:"))?.trim(), 8).ok()
}

fn borrow(tid: u32, source: RawFd) -> Option<OwnedFd> {
    const PIDFD_THREAD: PidfdFlags = PidfdFlags::from_bits_retain(libc::O_EXCL.cast_unsigned());
    let owner = pidfd_open(emberfs_host::pid(tid)?, PIDFD_THREAD).ok()?;
    pidfd_getfd(owner, source, PidfdGetfdFlags::empty()).ok()
}

/// Whether a thread that waits for a lock may have counted its range from the end of the file. Waits
/// for at most `timeout`.
pub fn may_lock_from_end(tid: u32, timeout: Duration) -> bool {
    let Some(looking) = Looking::begin(tid) else { return true };
    let read_whence = move || {
        let (number, registers) = retry(timeout, || inspection::registers(tid), thread::sleep)?;
        number.filter(|it| *it == libc::SYS_fcntl || of_32_bits(&[55, 221]).contains(it))?;
        let (address, mut whence) = (registers.get(2)?, [0; 2]);
        let address = address.checked_add(std::mem::offset_of!(libc::flock, l_whence) as u64)?;
        File::open(format!("/proc/{tid}/mem")).ok()?.read_exact_at(&mut whence, address).ok()?;
        Some(i32::from(i16::from_ne_bytes(whence)))
    };
    let (sender, whence) = mpsc::channel();
    apart(move || {
        _ = sender.send(read_whence());
        drop(looking);
    });
    !matches!(whence.recv_timeout(timeout), Ok(Some(libc::SEEK_SET | libc::SEEK_CUR)))
}
