//! Shared memory that another process can change at any moment.
//!
//! This module never creates a Rust reference to plain data in it. Every access is atomic, or a
//! copy.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicU32, AtomicU64};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};

/// The smallest page of any machine.
pub const PAGE: usize = 4096;

/// Anonymous memory of a fixed size, which has no pages yet.
pub fn sealed_file(name: &str, len: usize) -> io::Result<OwnedFd> {
    let file = memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    ftruncate(&file, len as u64)?;
    // Without the last seal, a process could add one that keeps others from mapping it.
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(file)
}

/// A shared mapping of a file. A forked child does not inherit it: the child may go on to drop a
/// privilege, and must not then be able to speak for its parent (R16).
#[derive(Debug)]
pub struct Memory {
    base: NonNull<u8>,
    len: usize,
}

// SAFETY: the mapping belongs to no thread, and every access already allows for concurrent change.
unsafe impl Send for Memory {}
// SAFETY: as above.
unsafe impl Sync for Memory {}

impl Memory {
    pub fn map(
        file: BorrowedFd,
        len: usize,
        access: ProtFlags,
        flags: MapFlags,
    ) -> io::Result<Self> {
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let base =
            unsafe { mmap(ptr::null_mut(), len, access, MapFlags::SHARED | flags, file, 0) }?;
        let memory = Self { base: NonNull::new(base.cast()).expect("nothing is mapped at 0"), len };
        // SAFETY: the advice changes nothing in this process.
        unsafe { madvise(base, len, Advice::LinuxDontFork) }?;
        Ok(memory)
    }

    pub fn address(&self) -> usize {
        self.base.addr().get()
    }

    fn at(&self, offset: usize, len: usize) -> *mut u8 {
        assert!(offset <= self.len && len <= self.len - offset, "out of bounds");
        self.base.as_ptr().wrapping_add(offset)
    }

    /// Gives a range its pages, so that a shortage of memory is an error here, and not `SIGBUS` later.
    pub fn populate(&self, offset: usize, len: usize) -> io::Result<()> {
        // SAFETY: the first call only reads a constant, and the advice changes no byte.
        unsafe {
            let excess = offset % libc::sysconf(libc::_SC_PAGESIZE).unsigned_abs() as usize;
            let (start, len) = (self.at(offset - excess, len + excess), len + excess);
            Ok(madvise(start.cast(), len, Advice::LinuxPopulateWrite)?)
        }
    }

    /// Populates the first `needed` bytes from `start` on, of which `done` have their pages.
    #[inline]
    pub fn populate_to(&self, start: usize, done: &mut usize, needed: usize) -> io::Result<()> {
        if needed > *done {
            let needed = needed.next_multiple_of(PAGE);
            self.populate(start + *done, needed - *done)?;
            *done = needed;
        }
        Ok(())
    }

    pub fn u32(&self, offset: usize) -> &AtomicU32 {
        assert!(offset.is_multiple_of(4));
        // SAFETY: in bounds and aligned, and any bits are a valid integer.
        unsafe { AtomicU32::from_ptr(self.at(offset, 4).cast()) }
    }

    pub fn u64(&self, offset: usize) -> &AtomicU64 {
        assert!(offset.is_multiple_of(8));
        // SAFETY: in bounds and aligned, and any bits are a valid integer.
        unsafe { AtomicU64::from_ptr(self.at(offset, 8).cast()) }
    }

    pub fn u64s(&self, offset: usize, count: usize) -> &[AtomicU64] {
        assert!(offset.is_multiple_of(8));
        // SAFETY: in bounds and aligned, and any bits are valid integers.
        unsafe { std::slice::from_raw_parts(self.at(offset, 8 * count).cast(), count) }
    }

    pub fn write(&self, offset: usize, bytes: &[u8]) {
        // SAFETY: in bounds; and `bytes` is elsewhere, as no slice of this memory exists.
        unsafe {
            self.at(offset, bytes.len()).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
        }
    }

    pub fn read(&self, offset: usize, into: &mut [u8]) {
        // SAFETY: as for `write`. A concurrent change tears the copy, which is checked afterwards.
        unsafe { self.at(offset, into.len()).copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) }
    }

    /// As [`Self::read`], without clearing the destination first.
    pub fn append_to(&self, offset: usize, len: usize, vector: &mut Vec<u8>) {
        let spare = &mut vector.spare_capacity_mut()[..len];
        // SAFETY: as for `read`, and the copy initialises exactly the bytes that are added.
        unsafe {
            self.at(offset, len).copy_to_nonoverlapping(spare.as_mut_ptr().cast(), len);
            vector.set_len(vector.len() + len);
        }
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and whatever borrowed from it is gone.
        let _ = unsafe { munmap(self.base.as_ptr().cast(), self.len) };
    }
}
