//! The unsafe code of this crate: `fcntl` by way of libc, and memory that processes share.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::{MmapMut, MmapRaw};

#[derive(Clone, Copy)]
pub enum Lock {
    Exclusive,
    None,
}

/// Waits for a lock on the whole file, or gives it up. rustix would go around `LD_PRELOAD`.
pub fn set_lock(file: &File, lock: Lock) -> io::Result<()> {
    let l_type = match lock {
        Lock::Exclusive => libc::F_WRLCK,
        Lock::None => libc::F_UNLCK,
    } as i16;
    let whole = libc::flock { l_type, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: the descriptor is open, and `F_SETLKW` takes a pointer to a `flock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLKW, &raw const whole) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Maps a new file that has no name.
pub fn map_unnamed(file: &File) -> io::Result<MmapMut> {
    // SAFETY: nobody else has the file, or a name by which to open it.
    unsafe { MmapMut::map_mut(file) }
}

/// Slots through which processes hand each other bytes. Whoever the state names may touch them.
///
/// ```text
/// state (4) │ length (4) │ bytes, up to SLOT_BYTES │ padding to a cache line
/// ```
pub struct Slots(MmapRaw);

pub const SLOT_BYTES: usize = 8192;
pub const SLOT: usize = SLOT_BYTES + 64;

impl Slots {
    pub fn map(file: &File) -> io::Result<Self> {
        MmapRaw::map_raw(file).map(Self)
    }

    pub fn len(&self) -> usize {
        self.0.len() / SLOT
    }

    fn start(&self, slot: usize) -> *mut u8 {
        assert!(slot < self.len(), "the slot exists");
        self.0.as_mut_ptr().wrapping_add(slot * SLOT)
    }

    fn words(&self, slot: usize) -> &[AtomicU32; 2] {
        // SAFETY: in bounds and aligned, and these eight bytes are only ever used as atomics.
        unsafe { &*self.start(slot).cast() }
    }

    pub fn state(&self, slot: usize) -> &AtomicU32 {
        &self.words(slot)[0]
    }

    pub fn put(&self, slot: usize, bytes: &[u8]) {
        assert!(bytes.len() <= SLOT_BYTES, "the bytes fit");
        self.words(slot)[1].store(bytes.len() as u32, Relaxed);
        // SAFETY: in bounds, and no reference to a slot's bytes is ever made.
        unsafe { self.start(slot).add(8).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }

    /// Copies a slot's bytes to the start of `into`, and returns how many there are.
    pub fn get(&self, slot: usize, into: &mut [u8]) -> usize {
        let len = self.words(slot)[1].load(Relaxed) as usize;
        let into = &mut into[..len.min(SLOT_BYTES)];
        // SAFETY: as in `put`.
        unsafe { self.start(slot).add(8).copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) }
        into.len()
    }
}
