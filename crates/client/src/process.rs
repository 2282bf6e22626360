//! The library's state, in memory that the kernel wipes in a forked child.
//!
//! So a child starts afresh however it was made, with no handler to run and no lock left held by a
//! thread that it does not have. It gets a log of its own, whose records are stamped later than all
//! that its parent wrote before the fork (R9).

#![allow(unsafe_code)]

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::ptr;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::atomic::{AtomicPtr, AtomicU8};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use crate::link::Node;
use crate::mounts::{MOUNTS_MAX, Mounts};

const EMPTY: u8 = 0;
const FILLING: u8 = 1;
const FULL: u8 = 2;

#[derive(Default)]
pub struct Process {
    pub mounts: Mounts,
    /// The way to each mount's node.
    pub nodes: [Node; MOUNTS_MAX],
}

/// All zeros is an empty one.
struct Page {
    state: AtomicU8,
    process: UnsafeCell<MaybeUninit<Process>>,
}

static PAGE: AtomicPtr<Page> = AtomicPtr::new(ptr::null_mut());

impl Process {
    /// This process's state. `None` while another call is setting it up.
    pub fn get() -> Option<&'static Self> {
        let page = PAGE.load(Acquire);
        let page = if page.is_null() { map()? } else { page };
        // SAFETY: the mapping is never removed, and is a valid `Page` from the start.
        let page = unsafe { &*page };
        if page.state.load(Acquire) != FULL {
            page.state.compare_exchange(EMPTY, FILLING, AcqRel, Acquire).ok()?;
            // SAFETY: only the winner of the exchange gets here, and nobody reads before `FULL`.
            unsafe { page.process.get().write(MaybeUninit::new(Self::default())) };
            page.state.store(FULL, Release);
        }
        // SAFETY: it is `FULL`, and so written once and for all. It is shared through its own locks.
        Some(unsafe { (*page.process.get()).assume_init_ref() })
    }
}

#[cold]
fn map() -> Option<*mut Page> {
    let (len, access) = (size_of::<Page>(), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the mapping is new, and is removed only if nobody else has learned of it.
    unsafe {
        let new = mmap_anonymous(ptr::null_mut(), len, access, MapFlags::PRIVATE).ok()?;
        let claim = || PAGE.compare_exchange(ptr::null_mut(), new.cast(), AcqRel, Acquire).is_ok();
        if madvise(new, len, Advice::LinuxWipeOnFork).is_ok() && claim() {
            return Some(new.cast());
        }
        let _ = munmap(new, len);
    }
    None
}
