//! Calls on open files.
//!
//! The offset of a descriptor stays in the kernel, which moves it without asking the node. Adding
//! to it is atomic there, so those who share it are never given the same bytes (R15).

use std::io::IoSlice;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::MutexGuard;

use emberfs_channel::{FileCall, Outcome, READ_MAX, Request, WRITE_MAX, now};
use emberfs_types::{Errno, FileId, IO_MAX, Lock, LockMode};
use rustix::fs::{OFlags, SeekFrom, fcntl_getfl, seek, tell};
use rustix::io::ReadWriteFlags;
use rustix::process::{Resource, getrlimit};

use crate::descriptors::{Descriptor, directory, leave_to_kernel, look};
use crate::link::{Heard, Link, conclude, done};
use crate::{Served, Stat, sys};

/// Each buffer of a long write costs a round trip, so one of more than these is left to the kernel.
const STAGED_BUFFERS_MAX: usize = 16;

/// A descriptor and the link that serves it.
struct Open<'a> {
    descriptor: Descriptor<'a>,
    link: &'a Link,
}

fn serve<T>(fd: BorrowedFd, call: impl FnOnce(&Open) -> Served<T>) -> Served<T> {
    let (process, mount, cached) = look(fd)?;
    process.serve(mount, |link| call(&Open { descriptor: Descriptor::check(fd, &cached)?, link }))
}

impl Open<'_> {
    /// Makes a call, after a knock if the node has not yet been shown that it is allowed.
    fn ask(&self, call: FileCall, payload: &[IoSlice]) -> Option<Heard<'_>> {
        let Descriptor { fd, file, binding, .. } = self.descriptor;
        let ask = || self.link.ask(&Request::File { file, binding, call }, payload);
        let proven = |heard: &Heard| heard.outcome != Outcome::Unproven;
        if let heard @ Some(_) = Some(ask()?).filter(proven) {
            return heard;
        }
        let kind = match i32::from(call.needs()) {
            libc::R_OK => libc::F_RDLCK,
            libc::W_OK => libc::F_WRLCK,
            _ => libc::F_UNLCK,
        };
        sys::lock(fd, kind, self.link.knock(binding).range())?;
        let heard = Some(ask()?).filter(proven);
        if heard.is_none() {
            leave_to_kernel(fd.as_raw_fd());
        }
        heard
    }

    /// The descriptor's flags, if it was opened for `access` or for both.
    fn flags_for(&self, access: OFlags) -> Option<OFlags> {
        let flags = fcntl_getfl(self.descriptor.fd).ok()?;
        [access, OFlags::RDWR].contains(&(flags & OFlags::ACCMODE)).then_some(flags)
    }

    /// Whether changing the file raises no question that only the kernel can answer.
    fn is_plain(&self) -> bool {
        u32::from(self.descriptor.cached.stx_mode) & (libc::S_ISUID | libc::S_ISGID) == 0
            && getrlimit(Resource::Fsize).current.is_none()
    }

    /// Hands the node a long write's data, in steps between which it can serve others. Through the
    /// mount it would have to copy all in one.
    fn stage(&self, data: &[IoSlice], len: usize) -> Option<MutexGuard<'_, ()>> {
        (data.len() <= STAGED_BUFFERS_MAX).then_some(())?;
        let (turn, mut at) = (self.link.staging.try_lock().ok()?, 0);
        for step in data.iter().flat_map(|buffer| buffer.chunks(WRITE_MAX)) {
            let heard = self.ask(FileCall::Stage { at, len: len as u32 }, &[IoSlice::new(step)])?;
            (heard.outcome == Outcome::Done).then_some(())?;
            at += step.len() as u32;
        }
        Some(turn)
    }

    /// Gives the end of what was written.
    fn write_and_wait(
        &self,
        data: &[IoSlice],
        len: usize,
        offset: Option<u64>,
        sync: bool,
    ) -> Served<u64> {
        let (_staged, payload) =
            if len > WRITE_MAX { (Some(self.stage(data, len)?), &[][..]) } else { (None, data) };
        let heard = self.ask(FileCall::Write { offset, sync }, payload)?;
        conclude(heard.outcome, |outcome| {
            let Outcome::Written { end, seal } = outcome else { return None };
            self.descriptor.grant(self.link, heard.waiter.published.generation, seal);
            Some(end)
        })
    }

    fn write_at(&self, data: &[IoSlice], len: usize, offset: u64, sync: bool) -> Served<usize> {
        let Descriptor { file, binding, .. } = self.descriptor;
        if !sync
            && len <= WRITE_MAX
            && let Some((generation, seal)) = self.descriptor.granted(self.link)
            && let Some(epoch) = self.link.board.permit(file.volume, now())
            && self.link.log(
                &Request::Logged { file, binding, offset, epoch, seal },
                data,
                generation,
            )
        {
            return Some(Ok(len));
        }
        Some(self.write_and_wait(data, len, Some(offset), sync)?.map(|_| len))
    }

    /// Takes a range from the descriptor's offset, and writes there.
    fn write_here(&self, data: &[IoSlice], len: usize, sync: bool) -> Served<usize> {
        let fd = self.descriptor.fd;
        let end = seek(fd, SeekFrom::Current(len.try_into().ok()?)).ok()?;
        let offset = end - len as u64;
        // Others may have taken the ranges after it, so it is too late to leave this to the caller.
        let flags = if sync { ReadWriteFlags::DSYNC } else { ReadWriteFlags::empty() };
        let kernel = || rustix::io::pwritev2(fd, data, offset, flags).map_err(errno);
        let written = self.write_at(data, len, offset, sync).unwrap_or_else(kernel);
        give_back(fd, offset + written.unwrap_or(0) as u64, end);
        Some(written)
    }

    /// An append waits for the node, which alone knows where it ends and so what the offset is.
    fn append(&self, data: &[IoSlice], len: usize, moves: bool, sync: bool) -> Served<usize> {
        Some(self.write_and_wait(data, len, None, sync)?.map(|end| {
            if moves {
                let _ = seek(self.descriptor.fd, SeekFrom::Start(end));
            }
            len
        }))
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Served<usize> {
        // A large buffer is most often for a small file.
        let is_cut = buffer.len() > READ_MAX;
        if is_cut && self.descriptor.cached.stx_size.saturating_sub(offset) >= READ_MAX as u64 {
            return None;
        }
        let len = buffer.len().min(READ_MAX) as u32;
        offset.checked_add(buffer.len() as u64).filter(|&end| end <= Lock::END)?;
        let heard = self.ask(FileCall::Read { offset, len }, &[])?;
        if is_cut && heard.outcome == Outcome::Data(len) {
            return None;
        }
        conclude(heard.outcome, |outcome| {
            let Outcome::Data(got) = outcome else { return None };
            heard.waiter.read(0, buffer.get_mut(..got as usize)?);
            Some(got as usize)
        })
    }

    /// Reads first and moves the offset after, so that it does not pass the end of the file.
    fn read_here(&self, buffer: &mut [u8]) -> Served<usize> {
        let fd = self.descriptor.fd;
        let offset = tell(fd).ok()?;
        let len = match self.read_at(buffer, offset)? {
            Ok(len @ 1..) => len,
            other => return Some(other),
        };
        let end = seek(fd, SeekFrom::Current(len.try_into().ok()?)).ok()?;
        let taken = end - len as u64;
        if taken == offset {
            return Some(Ok(len));
        }
        // Another reader got in between, so the range that is this one's lies further on.
        let buffer = &mut buffer[..len];
        let got = self.read_at(buffer, taken);
        let got = got.unwrap_or_else(|| rustix::io::pread(fd, buffer, taken).map_err(errno));
        give_back(fd, taken + got.unwrap_or(0) as u64, end);
        Some(got)
    }
}

/// Moves an offset back over what was taken from it and not used, unless it has moved on since.
fn give_back(fd: BorrowedFd, used: u64, taken: u64) {
    if used < taken && tell(fd) == Ok(taken) {
        let _ = seek(fd, SeekFrom::Start(used));
    }
}

pub(crate) const fn errno(error: rustix::io::Errno) -> Errno {
    Errno(error.raw_os_error())
}

/// `writev`, or with an offset `pwritev`.
pub fn write(fd: BorrowedFd, data: &[IoSlice], offset: Option<u64>) -> Served<usize> {
    write_as(fd, data, offset, 0)
}

/// As [`write()`], as if the file had also been opened with `O_APPEND` or `O_DSYNC`: `pwritev2`.
pub fn write_as(
    fd: BorrowedFd,
    data: &[IoSlice],
    offset: Option<u64>,
    extra: i32,
) -> Served<usize> {
    let extra = OFlags::from_bits_retain(extra.cast_unsigned());
    serve(fd, |open| {
        let flags = open.flags_for(OFlags::WRONLY)? | extra;
        let len = data.iter().try_fold(0_usize, |len, piece| len.checked_add(piece.len()))?;
        let fits = offset.is_none_or(|offset| offset <= Lock::END - IO_MAX as u64);
        let can = (1..=IO_MAX).contains(&len) && fits && open.is_plain();
        // `O_SYNC` includes this bit.
        let sync = flags.bits() & libc::O_DSYNC.cast_unsigned() != 0;
        if flags.contains(OFlags::APPEND) {
            let served = can.then(|| open.append(data, len, offset.is_none(), sync)).flatten();
            if served.is_none() {
                refresh(fd);
            }
            return served;
        }
        can.then(|| match offset {
            Some(offset) => open.write_at(data, len, offset, sync),
            None => open.write_here(data, len, sync),
        })?
    })
}

/// `read`, or with an offset `pread`.
pub fn read(fd: BorrowedFd, buffer: &mut [u8], offset: Option<u64>) -> Served<usize> {
    serve(fd, |open| {
        open.flags_for(OFlags::RDONLY).filter(|_| !buffer.is_empty())?;
        match offset {
            Some(offset) => open.read_at(buffer, offset),
            None => open.read_here(buffer),
        }
    })
}

/// `fsync` and `fdatasync`.
pub fn sync(fd: BorrowedFd) -> Served<()> {
    let (process, mount, cached) = look(fd)?;
    process.serve(mount, |link| {
        if u32::from(cached.stx_mode) & libc::S_IFMT == libc::S_IFDIR {
            let (file, binding) = (FileId::from_number(cached.stx_ino), directory(fd, &cached)?);
            return done(
                link.ask(&Request::File { file, binding, call: FileCall::Sync }, &[])?.outcome,
            );
        }
        let open = Open { descriptor: Descriptor::check(fd, &cached)?, link };
        done(open.ask(FileCall::Sync, &[])?.outcome)
    })
}

/// `fstat`.
pub fn fstat(fd: BorrowedFd) -> Served<Stat> {
    serve(fd, |open| {
        let cached = open.descriptor.cached;
        match open.ask(FileCall::Stat, &[])?.outcome {
            // If the kernel shows another owner, it may be mapping it for this process.
            Outcome::Found(file, inode) => ((inode.uid, inode.gid)
                == (cached.stx_uid, cached.stx_gid))
                .then_some(Ok(Stat { device: open.link.mount.device, file, inode })),
            outcome => conclude(outcome, |_| None),
        }
    })
}

/// `ftruncate`.
pub fn truncate(fd: BorrowedFd, size: u64) -> Served<()> {
    serve(fd, |open| {
        let flags =
            open.flags_for(OFlags::WRONLY).filter(|_| size <= Lock::END && open.is_plain())?;
        let result = done(open.ask(FileCall::Truncate { size }, &[])?.outcome)?;
        // A raw append will count its offset from the kernel's size.
        if flags.contains(OFlags::APPEND) && open.descriptor.cached.stx_size != size {
            refresh(fd);
        }
        Some(result)
    })
}

/// `F_SETLK` or `F_SETLKW`, from `start` to `end` inclusive, if nothing stands in the way.
pub fn lock(fd: BorrowedFd, mode: LockMode, start: u64, end: u64) -> Served<()> {
    serve(fd, |open| done(open.ask(FileCall::Lock { mode, start, end }, &[])?.outcome))
}

/// `F_GETLK`, if nothing stands in the way.
pub fn test_lock(fd: BorrowedFd, mode: LockMode, start: u64, end: u64) -> Served<()> {
    serve(fd, |open| done(open.ask(FileCall::TestLock { mode, start, end }, &[])?.outcome))
}

/// `flock`, if nothing stands in the way.
pub fn flock(fd: BorrowedFd, mode: LockMode) -> Served<()> {
    serve(fd, |open| done(open.ask(FileCall::Flock { mode }, &[])?.outcome))
}

/// Brings the kernel's idea of a file up to date, for a call that relies on it without asking the
/// node: `mmap`, `sendfile` and their like, and the offset after an append. Returns whether the
/// file is on a mount.
pub fn refresh(fd: BorrowedFd) -> bool {
    // The kernel passes an answer on without keeping it if it took in another meanwhile, even an
    // older one. That other was then asked for before ours, so few such can be left.
    const TRIES: usize = 16;
    let remembered = || look(fd).map(|(.., cached)| cached.stx_size);
    if remembered().is_none() {
        return false;
    }
    for _ in 0..TRIES {
        let Ok(fresh) = rustix::fs::fstat(fd) else { return false };
        if remembered() >= Some(fresh.st_size.cast_unsigned()) {
            break;
        }
    }
    true
}

/// The offset of a descriptor, if its file is on a mount.
pub fn offset(fd: BorrowedFd) -> Option<u64> {
    look(fd).and_then(|_| tell(fd).ok())
}
