//! Listing a lazy directory, and the lazy working directory.

use std::ffi::CStr;
use std::mem::offset_of;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::Ordering::SeqCst;

use emberfs_shm::{FileCall, Outcome, PathCall};
use emberfs_types::Errno;
use rustix::fs::SeekFrom;

use crate::connection::conclude;
use crate::open_file::{Backing, serve};
use crate::paths::{At, MountPath};
use crate::process::Process;
use crate::sys::BlockedSignals;
use crate::table::Lazy;
use crate::{Served, settings};

/// The kernel's working directory while the process's is lazy. It is empty and not even root can add
/// to it, so a relative path that bypasses the library fails and changes nothing.
const EMPTY_DIRECTORY: &CStr = c"/proc/tty/ldisc";

/// `getdents64`. Gives the number of bytes, and whether they are known to end the listing.
pub fn read_entries(fd: BorrowedFd, buffer: &mut [u8]) -> Served<(usize, bool)> {
    serve(fd, |open| {
        matches!(open.backing, Backing::Lazy(lazy) if lazy.is_directory()).then_some(())?;
        let after = open.tell()?;
        let (len, is_last) =
            if let Some(page) = open.connection.cached_listing(open.file, after, buffer) {
                page
            } else {
                let reply = open.ask(FileCall::List { after }, &[])?;
                let Outcome::Listed { len, is_last } = reply.outcome else {
                    return conclude(reply.outcome, |_| None);
                };
                let copied = buffer.len().min(len as usize);
                reply.waiter.read(0, &mut buffer[..copied]);
                (len as usize, is_last)
            };
        let copied = buffer.len().min(len);
        let mut whole = (0, None);
        while let Some((len, cookie)) = first_entry(&buffer[whole.0..copied]) {
            whole = (whole.0 + len, Some(cookie));
        }
        match whole {
            (0, _) if len > 0 => return Some(Err(Errno::EINVAL)),
            (_, Some(cookie)) => _ = open.seek(SeekFrom::Start(cookie)),
            _ => {}
        }
        Some(Ok((whole.0, is_last && whole.0 == len)))
    })
}

/// The length and the cookie of the first entry, if it is whole.
fn first_entry(entries: &[u8]) -> Option<(usize, u64)> {
    let cookie = entries.get(offset_of!(libc::dirent64, d_off)..)?.first_chunk()?;
    let len = entries.get(offset_of!(libc::dirent64, d_reclen)..)?.first_chunk()?;
    let len = usize::from(u16::from_ne_bytes(*len));
    (1..=entries.len()).contains(&len).then_some((len, u64::from_ne_bytes(*cookie)))
}

/// `chdir`, or with an empty path `fchdir`.
///
/// Threads share their working directory, and one could fork or use a relative path while another
/// changes it. So only a process with a single thread gets a lazy one.
pub fn change_directory(at: At) -> Served<()> {
    let place = MountPath::of(at, true).filter(|_| !settings::wants_real_descriptors())?;
    let process = place.process;
    let may_be_lazy = !process.needs_real_working_directory.load(SeqCst);
    let entry = process.table.entry(libc::AT_FDCWD).filter(|_| may_be_lazy)?;
    let lazy = match place.open(PathCall::Enter, |opened| Lazy::new(process, opened, 0, 0))? {
        Ok(lazy) => lazy,
        Err(errno) => return Some(Err(errno)),
    };
    let _signals = BlockedSignals::new();
    if entry.lazy(process).is_none() {
        rustix::process::chdir(EMPTY_DIRECTORY).ok()?;
    }
    entry.attach(&lazy);
    Some(Ok(()))
}

/// Says that the kernel has changed the working directory.
pub fn directory_changed() {
    if let Some(process) = Process::get() {
        process.table.entry(rustix::fs::CWD.as_raw_fd()).map(|entry| entry.detach(process));
    }
}
