//! What the library remembers about descriptors, and how it checks that against the kernel.
//!
//! A number can be closed and reused without the library's knowing. So an entry counts only if the
//! descriptor is still on the same file, and is still the same *open* of it. The second is told by
//! a tag that the kernel keeps with each open file and never uses for ours: its `F_SETSIG` signal.
//!
//! That a descriptor is *not* ours is remembered without a check. If that is out of date, its calls
//! just go through the mount.

use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use emberfs_channel::{Binding, Generation, Seal};
use emberfs_types::{FileId, VolumeId};
use rustix::fs::{AtFlags, Statx, StatxFlags, makedev, statx};

use crate::link::Link;
use crate::mounts::MountId;
use crate::process::Process;
use crate::sys;

/// Higher descriptors are used through the kernel. Pages of the table are touched only as needed.
const DESCRIPTORS_MAX: usize = 1 << 16;
/// The real-time signals that the C library leaves to programs.
const TAGS: std::ops::Range<u32> = 34..65;

const UNKNOWN: u64 = 0;
const FOREIGN: u64 = u64::MAX;

struct Entry {
    /// [`UNKNOWN`], [`FOREIGN`], or a binding and above it a tag.
    state: AtomicU64,
    /// The [`FileId::number`].
    file: AtomicU64,
    /// The number of the blank that it was opened as, if it was.
    blank: AtomicU64,
    /// Zero, or the [`Entry::grant`] under which writes may be logged.
    granted: AtomicU64,
    generation: AtomicU64,
    seal: AtomicU64,
}

static TABLE: [Entry; DESCRIPTORS_MAX] = [const {
    Entry {
        state: AtomicU64::new(UNKNOWN),
        file: AtomicU64::new(0),
        blank: AtomicU64::new(0),
        granted: AtomicU64::new(0),
        generation: AtomicU64::new(0),
        seal: AtomicU64::new(0),
    }
}; _];

static LAST_BINDING: AtomicU32 = AtomicU32::new(0);

fn entry(fd: RawFd) -> Option<&'static Entry> {
    TABLE.get(usize::try_from(fd).ok()?)
}

impl Entry {
    fn set(&self, file: u64, blank: u64, state: u64) {
        self.granted.store(0, Relaxed);
        self.blank.store(blank, Relaxed);
        self.file.store(file, Relaxed);
        self.state.store(state, Release);
    }

    fn state(binding: Binding, tag: u8) -> u64 {
        u64::from(tag) << 32 | u64::from(binding.0)
    }

    /// The binding, if this entry is about the open file that has this tag.
    fn binding(&self, signal: u8, cached: &Statx) -> Option<Binding> {
        let state = self.state.load(Acquire);
        let is_same = signal != 0
            && state >> 32 == u64::from(signal)
            && self.file.load(Relaxed) == cached.stx_ino;
        is_same.then_some(Binding(state as u32))
    }

    /// A grant is good for one binding, on one link.
    fn grant(binding: Binding, link: &Link) -> u64 {
        u64::from(binding.0) << 32 | u64::from(link.serial)
    }
}

/// A binding that is not [`emberfs_channel::Knock::NO_FILE`].
pub fn new_binding() -> Binding {
    Binding(LAST_BINDING.fetch_add(1, Relaxed).wrapping_add(1).max(1))
}

fn tag(fd: BorrowedFd, binding: Binding) -> Option<u8> {
    let tag = (TAGS.start + binding.0 % (TAGS.end - TAGS.start)) as u8;
    sys::set_signal(fd, tag).map(|()| tag)
}

/// Notes a descriptor that has just been opened, after a walk by the node.
pub fn opened(fd: BorrowedFd, file: FileId, blank: Option<FileId>, binding: Binding) {
    if let Some(entry) = entry(fd.as_raw_fd()) {
        let state = tag(fd, binding).map_or(UNKNOWN, |tag| Entry::state(binding, tag));
        entry.set(file.number(), blank.map_or(0, FileId::number), state);
    }
}

/// Says that a number has been closed, or opened by the kernel. This is only ever a hint.
pub fn forget(fd: RawFd) {
    if let Some(entry) = entry(fd).filter(|entry| entry.state.load(Relaxed) != UNKNOWN) {
        entry.state.store(UNKNOWN, Relaxed);
    }
}

/// Says that `new` has been made a copy of `old`, which saves it a knock.
pub fn duplicated(old: RawFd, new: RawFd) {
    match (entry(old), entry(new)) {
        (Some(old), Some(new)) => {
            new.set(old.file.load(Relaxed), old.blank.load(Relaxed), old.state.load(Acquire));
        }
        _ => forget(new),
    }
}

/// Leaves all further calls on a descriptor to the kernel.
pub fn leave_to_kernel(fd: RawFd) {
    if let Some(entry) = entry(fd) {
        entry.state.store(FOREIGN, Relaxed);
    }
}

/// Takes the library's tag off an open file that is about to send signals, as one with a lease does.
pub fn untag(fd: BorrowedFd) {
    let state = entry(fd.as_raw_fd()).map_or(UNKNOWN, |entry| entry.state.load(Relaxed));
    let ours = |signal: u8| u64::from(signal) == state >> 32 && TAGS.contains(&signal.into());
    if state != UNKNOWN && sys::signal(fd).is_some_and(ours) {
        sys::set_signal(fd, 0);
    }
    leave_to_kernel(fd.as_raw_fd());
}

/// What the kernel knows of a descriptor's file without asking the file system, and its mount if
/// that is one of ours.
pub fn look(fd: BorrowedFd) -> Option<(&'static Process, MountId, Statx)> {
    let entry = entry(fd.as_raw_fd());
    if entry.is_some_and(|entry| entry.state.load(Relaxed) == FOREIGN) {
        return None;
    }
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let mut cached = statx(fd, c"", flags, StatxFlags::TYPE | StatxFlags::INO).ok()?;
    let kind = u32::from(cached.stx_mode) & libc::S_IFMT;
    if cached.stx_dev_major == 0 && matches!(kind, libc::S_IFREG | libc::S_IFDIR) {
        let process = Process::get()?;
        if let Some(mount) = process.mounts.by_device(makedev(0, cached.stx_dev_minor)) {
            // The kernel learns which file a blank stands for only when it is made to ask.
            if let Some(entry) = entry.filter(|it| it.blank.load(Relaxed) == cached.stx_ino) {
                cached.stx_ino = entry.file.load(Relaxed);
            } else if FileId::from_number(cached.stx_ino).volume == VolumeId::BLANKS {
                cached = statx(fd, c"", AtFlags::EMPTY_PATH, StatxFlags::BASIC_STATS).ok()?;
            }
            return Some((process, mount, cached));
        }
    }
    leave_to_kernel(fd.as_raw_fd());
    None
}

/// The binding of a directory that [`look`] has found, if the library opened it. It cannot get
/// another: the kernel keeps a directory's locks to itself, so there is no way to knock.
pub fn directory(fd: BorrowedFd, cached: &Statx) -> Option<Binding> {
    let (entry, signal) = (entry(fd.as_raw_fd())?, sys::signal(fd)?);
    entry.binding(signal, cached)
}

/// A descriptor that is open on a regular file of a mount, just now.
pub struct Descriptor<'a> {
    pub fd: BorrowedFd<'a>,
    pub file: FileId,
    pub binding: Binding,
    /// The kernel's last knowledge of the file.
    pub cached: &'a Statx,
    entry: &'static Entry,
}

impl<'a> Descriptor<'a> {
    /// Checks the entry of a descriptor that [`look`] has found, and starts it afresh if need be.
    pub fn check(fd: BorrowedFd<'a>, cached: &'a Statx) -> Option<Self> {
        (u32::from(cached.stx_mode) & libc::S_IFMT == libc::S_IFREG).then_some(())?;
        let (entry, signal) = (entry(fd.as_raw_fd())?, sys::signal(fd)?);
        let known = entry.binding(signal, cached);
        let binding = known.unwrap_or_else(new_binding);
        if known.is_none() {
            let signal = match signal {
                0 if sys::has_owner(fd) => return None,
                0 => tag(fd, binding)?,
                // Another process that shares the open file has tagged it.
                signal => signal,
            };
            entry.set(cached.stx_ino, 0, Entry::state(binding, signal));
        }
        Some(Self { fd, file: FileId::from_number(cached.stx_ino), binding, cached, entry })
    }

    /// Notes that a write has succeeded. So the binding holds and is not fenced, and until the node
    /// says otherwise, the next write need not wait.
    pub fn grant(&self, link: &Link, generation: Generation, seal: Seal) {
        self.entry.seal.store(seal.0, Relaxed);
        self.entry.generation.store(generation.0, Relaxed);
        self.entry.granted.store(Entry::grant(self.binding, link), Release);
    }

    pub fn granted(&self, link: &Link) -> Option<(Generation, Seal)> {
        let granted = self.entry.granted.load(Acquire);
        let generation = Generation(self.entry.generation.load(Relaxed));
        let seal = Seal(self.entry.seal.load(Relaxed));
        (granted == Entry::grant(self.binding, link)).then_some((generation, seal))
    }
}
