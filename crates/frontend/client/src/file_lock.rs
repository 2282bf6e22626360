//! The lock of a lazy file.
//!
//! One lock covers all that changes a lazy file's descriptors: copying one, closing one, finding that
//! one has been closed behind the library's back, and the upgrade. So none of these meets another half
//! done. The table as a whole has no lock, because a holder may wait for the file's volume, and that
//! must delay no call on another file.
//!
//! A call that uses the file's own offset holds the lock throughout, as a system call holds the kernel's
//! lock on the position (R15). Only an [`Offset`](crate::open_file::Offset) can read or set it.

use std::ops::Deref;
use std::os::fd::RawFd;

use crate::descriptors::is_placeholder;
use crate::mutex::Guard;
use crate::process::Process;
use crate::table::Lazy;
use crate::{locks, sys};

/// A lazy file whose lock this thread holds.
pub struct Locked {
    // The reference ends before the lock does, so it never keeps a file open past a `close`.
    lazy: Lazy,
    _guard: Guard<'static>,
}

impl Deref for Locked {
    type Target = Lazy;

    fn deref(&self) -> &Lazy {
        &self.lazy
    }
}

/// Locks the lazy file behind a descriptor. An entry whose placeholder has gone is cleared instead.
pub fn lock_file(process: &'static Process, fd: RawFd) -> Option<Locked> {
    let entry = process.table.entry(fd)?;
    loop {
        let file = entry.peek(process.table)?;
        let guard = file.lock.take();
        if !std::ptr::eq(entry.peek(process.table)?, file) {
            continue;
        }
        let lazy = entry.lazy(process)?;
        if is_placeholder(sys::borrow(fd)) {
            return Some(Locked { lazy, _guard: guard });
        }
        if entry.detach_from(&lazy) {
            locks::drop_at_close(&lazy);
        }
    }
}
