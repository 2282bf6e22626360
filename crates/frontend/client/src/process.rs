//! The library's per-process state, in memory that the kernel wipes in a forked child.
//!
//! So a child always starts with empty state, however it was created, and inherits no lock from a
//! thread that does not exist in it. It gets its own process log, whose records have later
//! timestamps than all that its parent wrote before the fork (R9).

#![allow(unsafe_code)]

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::ptr;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU8, AtomicU64};

use emberfs_shm::Probe;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};
use rustix::process::{Pid, getpid};

use crate::connection::{CHANNELS_MAX, ChannelSlot};
use crate::debts::Debt;
use crate::hidden::TEMPLATE;
use crate::locks::LockedFiles;
use crate::mounts::Mounts;
use crate::table::Table;
use crate::turns::TurnHolder;

/// Linux's `PID_MAX_LIMIT` is two to this power.
const PID_BITS: u32 = 22;

const EMPTY: u8 = 0;
const FILLING: u8 = 1;
const FULL: u8 = 2;

pub struct Process {
    pub pid: Pid,
    /// The name of this process's pseudo directory.
    pub directory: Probe,
    pub mounts: Mounts,
    /// Zero until the process first reads its [surroundings](crate::surroundings).
    pub mount_generation: AtomicU64,
    pub turn: TurnHolder,
    pub channels: &'static OnceArray<ChannelSlot, CHANNELS_MAX>,
    pub table: &'static Table,
    pub locked: LockedFiles,
    pub debt: Debt,
    pub has_threads: AtomicBool,
    /// A stream's buffer has been lost, and the program may not know.
    pub has_lost_stream: AtomicBool,
    /// One of several threads has begun an `exec`. The others then make no lazy file, and lock none.
    pub may_exec: AtomicBool,
    /// A child may be running in this memory, as after `vfork`.
    pub lends_memory: AtomicBool,
    /// Some thread has descriptors of its own, and the table is not about those.
    pub has_private_descriptors: AtomicBool,
}

/// Values that are each written on first use, so that the pages of the others stay untouched. All zeros is
/// an empty one. Unlike a `OnceLock` it never waits, since a signal handler may have interrupted the writer.
pub struct OnceArray<T, const N: usize> {
    states: [AtomicU8; N],
    values: [UnsafeCell<MaybeUninit<T>>; N],
}

// SAFETY: a value is written by one thread, and only then shared.
unsafe impl<T: Send + Sync, const N: usize> Sync for OnceArray<T, N> {}

impl<T, const N: usize> OnceArray<T, N> {
    pub fn get(&self, index: usize) -> Option<&T> {
        // SAFETY: a value that is `FULL` has been written once and for all.
        (self.states[index].load(Acquire) == FULL)
            .then(|| unsafe { (*self.values[index].get()).assume_init_ref() })
    }

    /// `None` while another call is writing the value.
    pub fn get_or_init(&self, index: usize, make: impl FnOnce() -> T) -> Option<&T> {
        self.get(index).or_else(|| self.init(index, make))
    }

    #[cold]
    #[inline(never)]
    fn init(&self, index: usize, make: impl FnOnce() -> T) -> Option<&T> {
        if self.states[index].compare_exchange(EMPTY, FILLING, AcqRel, Acquire).is_ok() {
            // SAFETY: only the winner of the exchange gets here, and nobody reads before `FULL`.
            unsafe { self.values[index].get().write(MaybeUninit::new(make())) };
            self.states[index].store(FULL, Release);
        }
        self.get(index)
    }
}

/// All zeros is an empty one.
struct Pages {
    process: OnceArray<Process, 1>,
    channels: OnceArray<ChannelSlot, CHANNELS_MAX>,
    table: Table,
}

static PAGES: AtomicPtr<Pages> = AtomicPtr::new(ptr::null_mut());

impl Process {
    /// This process's state. `None` while another call is setting it up, and for a caller that
    /// shares the process's memory but not its descriptors, such as a child of `vfork`.
    pub fn get() -> Option<&'static Self> {
        let pages = PAGES.load(Acquire);
        let pages = if pages.is_null() { map()? } else { pages };
        // SAFETY: the mapping is never removed, and is a valid `Pages` from the start.
        let pages = unsafe { &*pages };
        let process = pages.process.get_or_init(0, || Self::new(pages))?;
        let is_child = process.lends_memory.load(Relaxed) && process.pid != getpid();
        let is_apart = process.has_private_descriptors.load(Relaxed) && TEMPLATE.number().is_none();
        (!is_child && !is_apart).then_some(process)
    }

    fn new(pages: &'static Pages) -> Self {
        let (mounts, locked, has_threads, lends_memory, has_private_descriptors) =
            Default::default();
        let pid = getpid();
        // Processes in different containers can have the same pid.
        let tag = emberfs_shm::now().0 << PID_BITS | u64::from(pid.as_raw_pid().cast_unsigned());
        Self {
            pid,
            directory: Probe::Directory { tag },
            mounts,
            mount_generation: AtomicU64::new(0),
            turn: TurnHolder::default(),
            channels: &pages.channels,
            table: &pages.table,
            locked,
            debt: Debt::default(),
            has_threads,
            has_lost_stream: AtomicBool::new(false),
            may_exec: AtomicBool::new(false),
            lends_memory,
            has_private_descriptors,
        }
    }
}

#[cold]
fn map() -> Option<*mut Pages> {
    let (len, access) = (size_of::<Pages>(), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the mapping is new, and is removed only if nobody else has learned of it.
    unsafe {
        let new = mmap_anonymous(ptr::null_mut(), len, access, MapFlags::PRIVATE).ok()?;
        // Few of the table's pages are ever touched.
        let _ = madvise(new, len, Advice::LinuxNoHugepage);
        let claim = || PAGES.compare_exchange(ptr::null_mut(), new.cast(), AcqRel, Acquire).is_ok();
        if madvise(new, len, Advice::LinuxWipeOnFork).is_ok() && claim() {
            return Some(new.cast());
        }
        let _ = munmap(new, len);
    }
    None
}

#[test]
fn a_value_is_written_once_and_a_call_that_interrupts_its_writer_does_not_wait() {
    // SAFETY: all zeros is an empty array.
    let array: OnceArray<u32, 2> = unsafe { std::mem::zeroed() };
    let interrupted = || {
        assert_eq!(array.get_or_init(1, || 8), None);
        7
    };
    assert_eq!(array.get_or_init(1, interrupted), Some(&7));
    assert_eq!((array.get(0), array.get_or_init(1, || 9)), (None, Some(&7)));
}
