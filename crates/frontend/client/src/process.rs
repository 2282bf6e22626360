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

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};
use rustix::process::{Pid, getpid};

use crate::connection::{CHANNELS_MAX, ChannelSlot};
use crate::hidden::TEMPLATE;
use crate::locks::LockedFiles;
use crate::mounts::Mounts;
use crate::table::Table;
use crate::turns::TurnHolder;

const EMPTY: u8 = 0;
const FILLING: u8 = 1;
const FULL: u8 = 2;

pub struct Process {
    pub pid: Pid,
    pub mounts: Mounts,
    /// Zero until the process first reads its [surroundings](crate::surroundings).
    pub mount_generation: AtomicU64,
    pub turn: TurnHolder,
    pub channels: &'static [ChannelSlot; CHANNELS_MAX],
    pub table: &'static Table,
    pub locked: LockedFiles,
    pub has_threads: AtomicBool,
    /// A child may be running in this memory, as after `vfork`.
    pub lends_memory: AtomicBool,
    /// Some thread has descriptors of its own, and the table is not about those.
    pub has_private_descriptors: AtomicBool,
}

/// All zeros is an empty one.
struct Pages {
    state: AtomicU8,
    process: UnsafeCell<MaybeUninit<Process>>,
    channels: UnsafeCell<MaybeUninit<[ChannelSlot; CHANNELS_MAX]>>,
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
        if pages.state.load(Acquire) != FULL {
            Self::set_up(pages)?;
        }
        // SAFETY: it is `FULL`, and so written once and for all. It is shared through its own locks.
        let process = unsafe { (*pages.process.get()).assume_init_ref() };
        let is_child = process.lends_memory.load(Relaxed) && process.pid != getpid();
        let is_apart = process.has_private_descriptors.load(Relaxed) && TEMPLATE.number().is_none();
        (!is_child && !is_apart).then_some(process)
    }

    #[cold]
    #[inline(never)]
    fn set_up(pages: &'static Pages) -> Option<()> {
        pages.state.compare_exchange(EMPTY, FILLING, AcqRel, Acquire).ok()?;
        let (mounts, locked, has_threads, lends_memory, has_private_descriptors) =
            Default::default();
        // They are written one by one, since all together would not fit a signal handler's stack.
        // SAFETY: as for the process below. Every slot is written before the reference is made.
        let channels = unsafe {
            let first = pages.channels.get().cast::<ChannelSlot>();
            (0..CHANNELS_MAX).for_each(|index| first.add(index).write(ChannelSlot::default()));
            (*pages.channels.get()).assume_init_ref()
        };
        let (pid, table) = (getpid(), &pages.table);
        let process = Self {
            pid,
            mounts,
            mount_generation: AtomicU64::new(0),
            turn: TurnHolder::default(),
            channels,
            table,
            locked,
            has_threads,
            lends_memory,
            has_private_descriptors,
        };
        // SAFETY: only the winner of the exchange gets here, and nobody reads before `FULL`.
        unsafe { pages.process.get().write(MaybeUninit::new(process)) };
        pages.state.store(FULL, Release);
        Some(())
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
