//! Shared mappings that are only read, on a mount that allows mappings.
//!
//! The kernel offers no shared mapping of our files. But a private one that is never written shows the page
//! cache, which callbacks keep true. So the library makes that instead, and sees to it that:
//!
//! - The process's own changes to the file go through the kernel, which drops its pages before they return.
//! - The mapping never becomes writable, since its stores would silently stay private.

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use emberfs_types::Errno;
use rustix::fs::{Mode, OFlags, StatVfsMountFlags, fstatvfs, makedev, open};

use crate::io::errno;
use crate::open_file::kernel_stat;
use crate::process::Process;
use crate::sys::NoCancellation;

const FILTER_BITS: u32 = 16;

/// A Bloom filter of the files that this process has ever mapped so. Writes to a false member are only slower.
static MAPPED: [AtomicU64; 1 << (FILTER_BITS - 6)] = [const { AtomicU64::new(0) }; _];
static HAS_MAPPED: AtomicBool = AtomicBool::new(false);

fn bit_of(number: u64) -> (&'static AtomicU64, u64) {
    let hash = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - FILTER_BITS);
    (&MAPPED[hash as usize / 64], 1 << (hash % 64))
}

/// Whether the file with this inode number may be mapped.
pub fn is_mapped(number: u64) -> bool {
    let (word, bit) = bit_of(number);
    HAS_MAPPED.load(Relaxed) && word.load(Relaxed) & bit != 0
}

/// Whether a shared mapping of a real descriptor, which is not to be written, must be made as a private one.
pub fn map_privately(fd: BorrowedFd) -> bool {
    let Some((.., cached)) = kernel_stat(fd) else { return false };
    // This is how a mount says that it refuses mappings.
    let is_allowed = fstatvfs(fd).is_ok_and(|it| !it.f_flag.contains(StatVfsMountFlags::NOEXEC));
    if is_allowed {
        let (word, bit) = bit_of(cached.stx_ino);
        word.fetch_or(bit, Relaxed);
        HAS_MAPPED.store(true, Relaxed);
    }
    is_allowed
}

/// Fails if these addresses may hold such a mapping.
pub fn before_making_writable(addresses: &Range<u64>) -> Result<(), Errno> {
    let Some(process) = HAS_MAPPED.load(Relaxed).then(Process::get).flatten() else {
        return Ok(());
    };
    let _cancellation = NoCancellation::new();
    let maps = open(c"/proc/thread-self/maps", OFlags::CLOEXEC, Mode::empty()).map_err(errno)?;
    let is_ours = |it: Mapping| {
        it.addresses.start < addresses.end
            && addresses.start < it.addresses.end
            && is_mapped(it.inode)
            && !matches!(process.mounts.try_by_device(it.device), Ok(None))
    };
    let is_found = any_line(maps.as_fd(), |line| read_only_mapping(line).is_some_and(is_ours))?;
    if is_found { Err(Errno::EACCES) } else { Ok(()) }
}

struct Mapping {
    addresses: Range<u64>,
    device: u64,
    inode: u64,
}

/// Parses `START-END ACCESS OFFSET MAJOR:MINOR INODE PATH`.
fn read_only_mapping(line: &[u8]) -> Option<Mapping> {
    let mut fields = line.split(|byte| b" -:".contains(byte));
    let mut hex = || u64::from_str_radix(str::from_utf8(fields.next()?).ok()?, 16).ok();
    let addresses = hex()?..hex()?;
    let mut fields = line.split(|&byte| byte == b' ').skip(1).map(str::from_utf8);
    let (access, device, inode) =
        (fields.next()?.ok()?, fields.nth(1)?.ok()?, fields.next()?.ok()?);
    let (major, minor) = device.split_once(':')?;
    let device =
        makedev(u32::from_str_radix(major, 16).ok()?, u32::from_str_radix(minor, 16).ok()?);
    (!access.contains('w')).then_some(Mapping { addresses, device, inode: inode.parse().ok()? })
}

/// Tests the start of each line, without allocating.
fn any_line(file: BorrowedFd, mut test: impl FnMut(&[u8]) -> bool) -> Result<bool, Errno> {
    let (mut buffer, mut line, mut len) = ([0; 1024], [0; 128], 0);
    while let got @ 1.. = rustix::io::read(file, &mut buffer).map_err(errno)? {
        for &byte in &buffer[..got] {
            if byte == b'\n' && test(&line[..std::mem::take(&mut len)]) {
                return Ok(true);
            } else if byte != b'\n' && len < line.len() {
                line[len] = byte;
                len += 1;
            }
        }
    }
    Ok(false)
}
