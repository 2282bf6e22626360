//! Reading, writing and syncing.

use std::io::{IoSlice, IoSliceMut};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use emberfs_shm::{FileCall, Outcome, READ_MAX, Request, WRITE_MAX};
use emberfs_types::{Errno, IO_MAX, Lock};
use rustix::fs::OFlags;
use rustix::io::ReadWriteFlags;
use rustix::process::{Resource, getrlimit};

use crate::connection::{NODE_TIMEOUT, conclude, done};
use crate::descriptors::{lazy, may_be_lazy};
use crate::open_file::{Backing, Descriptor, Offset, OpenFile, kernel_stat};
use crate::open_file::{begin_call, with_descriptor, with_descriptor_while};
use crate::sys::PrivateMemory;
use crate::{Served, Stat, upgrade};

/// Where a write goes, and whether it must be committed before it returns.
#[derive(Clone, Copy)]
struct Target {
    /// `None` is the descriptor's own offset.
    offset: Option<u64>,
    appends: bool,
    sync: bool,
}

impl Target {
    fn write_to(self, real: BorrowedFd, data: &[IoSlice]) -> Result<usize, Errno> {
        let mut flags = ReadWriteFlags::empty();
        flags.set(ReadWriteFlags::DSYNC, self.sync);
        flags.set(ReadWriteFlags::APPEND, self.appends);
        rustix::io::pwritev2(real, data, self.offset.unwrap_or(u64::MAX), flags).map_err(errno)
    }
}

impl Descriptor<'_> {
    #[expect(clippy::redundant_closure_for_method_calls, reason = "the lifetime must be general")]
    fn fstat(self, timeout: Duration) -> Served<Stat> {
        let _turn = self.process.give_way(self.key);
        self.serve_within(timeout, |open| open.stat())
    }

    /// Writes through the kernel, for a call that has already had effects and so cannot be
    /// declined. If that takes an upgrade, no other write through the kernel can come first.
    fn write_through_kernel(&self, data: &[IoSlice], target: Target) -> Result<usize, Errno> {
        let mut written = None;
        if let Backing::Lazy(lazy) = self.backing {
            upgrade::upgrade_file_after(lazy, |real| written = Some(target.write_to(real, data)))
                .map_err(|errno| upgrade::report_for_write(lazy, errno))?;
        }
        written.unwrap_or_else(|| target.write_to(self.fd, data))
    }
}

impl OpenFile<'_> {
    /// Whether the library may make a change that ends at `end`. The kernel must handle it if it
    /// could exceed `RLIMIT_FSIZE`, or if the file has set-id bits or is [mapped](crate::mappings).
    fn is_plain(&self, end: impl FnOnce() -> Option<u64>) -> bool {
        if crate::mappings::is_mapped(self.file.number()) {
            return false;
        }
        let limit = getrlimit(Resource::Fsize).current;
        match self.backing {
            // The node opens no set-id file for writing.
            Backing::Lazy(_) => limit.is_none_or(|limit| end().is_some_and(|end| end <= limit)),
            Backing::Real(_, cached) => {
                limit.is_none() && u32::from(cached.stx_mode) & (libc::S_ISUID | libc::S_ISGID) == 0
            }
        }
    }

    pub(crate) fn stat(&self) -> Served<Stat> {
        let device = self.connection.key.mount.device;
        let outcome = match self.id().and_then(|_| self.connection.cached_attributes(self.file)) {
            Some(inode) => Outcome::Found(self.file, inode),
            None => self.ask(FileCall::Stat, &[])?.outcome,
        };
        match (outcome, self.backing) {
            // If the kernel shows another owner, it may be mapping it for this process.
            (Outcome::Found(_, inode), Backing::Real(_, cached))
                if (inode.uid, inode.gid) != (cached.stx_uid, cached.stx_gid) =>
            {
                None
            }
            (Outcome::Found(file, inode), _) => Some(Ok(Stat { device, file, inode })),
            (outcome, _) => conclude(outcome, |_| None),
        }
    }

    fn sync(&self) -> Served<()> {
        let holder = |id| (self.connection.serial, self.file, id);
        let renews = self.id().is_some_and(|id| self.grant().get(holder(id)).is_some());
        let (reply, id) =
            self.ask_with_id(if renews { FileCall::SyncAndRenew } else { FileCall::Sync }, &[])?;
        if let Outcome::Written { token, .. } = reply.outcome {
            self.grant().set(holder(id), reply.waiter.published.generation, token);
        }
        done(reply.outcome)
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
        let (reply, open) = self.ask_with_id(FileCall::Write { offset, sync }, payload)?;
        conclude(reply.outcome, |outcome| {
            let Outcome::Written { end, token } = outcome else { return None };
            // The write succeeded, so the file is not fenced. Later writes may be logged until the
            // node revokes that.
            let holder = (self.connection.serial, self.file, open);
            self.grant().set(holder, reply.waiter.published.generation, token);
            Some(end)
        })
    }

    fn write_at(&self, data: &[IoSlice], len: usize, offset: u64, sync: bool) -> Served<usize> {
        if !sync && len <= WRITE_MAX && self.log_write(data, offset).is_some() {
            return Some(Ok(len));
        }
        Some(self.write_and_wait(data, len, Some(offset), sync)?.map(|_| len))
    }

    /// Makes a write of at most [`IO_MAX`] bytes, which is atomic. `own` is given if the target has no offset.
    fn write_once(
        &self,
        data: &[IoSlice],
        len: usize,
        (target, own): (Target, Option<&Offset>),
    ) -> Served<usize> {
        let Target { offset, appends, sync } = target;
        // An earlier piece may have had to upgrade the file.
        own.is_none_or(|own| !own.lazy.has_real_descriptor()).then_some(())?;
        let offset = if appends { offset } else { Some(offset.or_else(|| own?.get())?) };
        let start = || if appends { Some(self.stat()?.ok()?.inode.size) } else { offset };
        let fits = offset.is_none_or(|offset| offset <= Lock::END - IO_MAX as u64);
        (fits && self.is_plain(|| Some(start()? + len as u64))).then_some(())?;
        let end = match offset.filter(|_| !appends) {
            Some(offset) => self.write_at(data, len, offset, sync)?.map(|len| offset + len as u64),
            None if !sync && own.and_then(|own| self.log_append(own, data, len)).is_some() => {
                return Some(Ok(len));
            }
            None => self.write_and_wait(data, len, None, sync)?,
        };
        if let (Some(own), Ok(end)) = (own, end) {
            own.set(self.fd, end);
        }
        Some(end.map(|_| len))
    }

    /// Cuts a write into pieces of [`IO_MAX`] bytes, as the kernel would. Only the last may be shorter,
    /// because the node lets only a full piece share its five seconds with the next (R11).
    fn write_in_pieces(
        &self,
        data: &[IoSlice],
        len: usize,
        (target, own): (Target, Option<&Offset>),
    ) -> Served<usize> {
        let mut gathered = if data.len() > 1 { Some(PrivateMemory::new(IO_MAX)?) } else { None };
        let mut done = 0;
        while done < len {
            let step = IO_MAX.min(len - done);
            let piece = match &mut gathered {
                Some(memory) => gather(data, done, &mut memory[..step]),
                None => &data[0][done..][..step],
            };
            let target =
                Target { offset: target.offset.map(|start| start + done as u64), ..target };
            let data = [IoSlice::new(piece)];
            let written = self.write_once(&data, piece.len(), (target, own));
            match written.unwrap_or_else(|| self.write_through_kernel(&data, target)) {
                Ok(len) if len == piece.len() => done += len,
                Err(errno) if done == 0 => return Some(Err(errno)),
                short => return Some(Ok(done + short.unwrap_or(0))),
            }
        }
        Some(Ok(done))
    }

    /// Makes one atomic read of at most [`IO_MAX`] bytes, into `buffers` from `skip` bytes on.
    fn read_once(
        &self,
        buffers: &mut [IoSliceMut],
        skip: usize,
        offset: u64,
        len: usize,
    ) -> Served<usize> {
        let copy = |data: &[u8]| {
            scatter(buffers, skip, data.len(), |at, into| {
                into.copy_from_slice(&data[at..][..into.len()]);
            });
        };
        // Use the cache only for a registered descriptor, since any other may not be open for
        // reading.
        if let Some(found) =
            self.id().and_then(|_| self.connection.cached_read(self.file, (offset, len), copy))
        {
            return Some(Ok(found));
        }
        let mut reply = self.ask(FileCall::Read { offset, len: len as u32 }, &[])?;
        let Outcome::Data(found) = reply.outcome else { return conclude(reply.outcome, |_| None) };
        let (found, mut done) = (len.min(found as usize), 0);
        loop {
            let step = (found - done).min(READ_MAX);
            scatter(buffers, skip + done, step, |at, into| reply.waiter.read(at, into));
            done += step;
            if done == found {
                return Some(Ok(found));
            }
            let more =
                Request::File { file: self.file, open: self.id()?, call: FileCall::ReadMore };
            self.connection.ask_again(&mut reply, &more)?;
            (reply.outcome == Outcome::Data((found - done) as u32)).then_some(())?;
        }
    }

    fn read_at(&self, buffers: &mut [IoSliceMut], offset: u64, len: usize) -> Served<usize> {
        offset.checked_add(len as u64).filter(|&end| end <= Lock::END)?;
        let mut done = 0;
        while done < len {
            let wanted = IO_MAX.min(len - done);
            match self.read_once(buffers, done, offset + done as u64, wanted)? {
                Ok(found) if found == wanted => done += found,
                Err(errno) if done == 0 => return Some(Err(errno)),
                short => return Some(Ok(done + short.unwrap_or(0))),
            }
        }
        Some(Ok(done))
    }
}

/// Reads a byte of each page. The handler of a fault may never return, so no lock must be held then.
fn touch(data: &[IoSlice]) {
    for buffer in data {
        for byte in buffer.iter().step_by(4096).chain(buffer.last()) {
            std::hint::black_box(*byte);
        }
    }
}

pub(crate) fn total(buffers: &[impl std::ops::Deref<Target = [u8]>]) -> Option<usize> {
    buffers.iter().try_fold(0_usize, |len, buffer| len.checked_add(buffer.len()))
}

/// Fills `into` with the bytes of `data` from `skip` on.
fn gather<'a>(data: &[IoSlice], mut skip: usize, into: &'a mut [u8]) -> &'a [u8] {
    let mut done = 0;
    for buffer in data {
        let start = skip.min(buffer.len());
        let step = (buffer.len() - start).min(into.len() - done);
        into[done..][..step].copy_from_slice(&buffer[start..][..step]);
        (skip, done) = (skip - start, done + step);
    }
    into
}

/// Fills `len` bytes of `buffers`, from `skip` on. `fill` is told how many it has filled before.
fn scatter(
    buffers: &mut [IoSliceMut],
    mut skip: usize,
    len: usize,
    fill: impl Fn(usize, &mut [u8]),
) {
    let mut done = 0;
    for buffer in buffers {
        let start = skip.min(buffer.len());
        let step = (buffer.len() - start).min(len - done);
        fill(done, &mut buffer[start..start + step]);
        (skip, done) = (skip - start, done + step);
    }
}

pub(crate) const fn errno(error: rustix::io::Errno) -> Errno {
    Errno(error.raw_os_error())
}

/// Serves a read or a write. Its steps must all find the same file behind the descriptor, so a `dup2`
/// or `close` by another thread waits for it.
fn serve_transfer(fd: BorrowedFd, call: impl FnOnce(Descriptor) -> Served<usize>) -> Served<usize> {
    let (entry, signals) = begin_call(fd)?;
    entry.transferring(|| with_descriptor_while(fd, &signals, |it| call(it.unless_failed()?)))
}

/// Serves another call on a file's contents.
fn serve_contents(fd: BorrowedFd, call: impl FnOnce(&OpenFile) -> Served<()>) -> Served<()> {
    with_descriptor(fd, |descriptor| descriptor.unless_failed()?.serve(call))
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
    serve_transfer(fd, |descriptor| {
        let flags = descriptor.flags_for(OFlags::WRONLY)?.bits().cast_signed() | extra;
        // `O_SYNC` includes the bit of `O_DSYNC`.
        let (appends, sync) = (flags & libc::O_APPEND != 0, flags & libc::O_DSYNC != 0);
        let target = Target { offset, appends, sync };
        let len = total(data)?;
        let write = |own: Option<&Offset>, timeout| {
            descriptor.serve_within(timeout, |open| match len {
                0 => Some(Ok(0)),
                1..=IO_MAX => open.write_once(data, len, (target, own)),
                _ => open.write_in_pieces(data, len, (target, own)),
            })
        };
        let served = match (offset, descriptor.backing) {
            (Some(_), _) => write(None, NODE_TIMEOUT),
            (None, Backing::Lazy(_)) => {
                touch(data);
                descriptor.lock_offset_in_time().and_then(|(own, left)| write(Some(&own), left))
            }
            (None, Backing::Real(..)) => return None,
        };
        if served.is_none() && appends {
            _ = refresh(fd);
        }
        served
    })
}

/// `readv`, or with an offset `preadv`.
pub fn read(fd: BorrowedFd, buffers: &mut [IoSliceMut], offset: Option<u64>) -> Served<usize> {
    serve_transfer(fd, |descriptor| {
        let len = descriptor.flags_for(OFlags::RDONLY).and(total(buffers))?;
        let mut read = |offset, timeout| {
            descriptor.serve_within(timeout, |open| open.read_at(buffers, offset, len))
        };
        if let Some(offset) = offset {
            return read(offset, NODE_TIMEOUT);
        }
        let (own, left) = descriptor.lock_offset_in_time()?;
        let start = own.get()?;
        Some(read(start, left)?.inspect(|&found| own.set(fd, start + found as u64)))
    })
}

/// `lseek`, on a lazy descriptor.
pub fn seek(fd: BorrowedFd, offset: i64, whence: i32) -> Served<u64> {
    may_be_lazy(fd.as_raw_fd()).then_some(())?;
    with_descriptor(fd, |descriptor| {
        let (own, left) = match whence {
            libc::SEEK_END => descriptor.lock_offset_in_time()?,
            _ => (descriptor.lock_offset()?, NODE_TIMEOUT),
        };
        let base = match whence {
            libc::SEEK_SET => Ok(0),
            libc::SEEK_CUR => Ok(own.get()?),
            libc::SEEK_END if !descriptor.is_directory() => {
                descriptor.fstat(left)?.map(|stat| stat.inode.size)
            }
            _ => return None,
        };
        let add = |base: u64| base.checked_add_signed(offset).filter(|&to| to <= Lock::END);
        Some(base.and_then(|base| add(base).ok_or(Errno::EINVAL)).inspect(|&to| own.set(fd, to)))
    })
}

/// `fsync` and `fdatasync`.
pub fn sync(fd: BorrowedFd) -> Served<()> {
    serve_contents(fd, |open| match open.backing {
        Backing::Lazy(lazy) => lazy.changes.commit(|| open.sync()),
        Backing::Real(..) => open.sync(),
    })
}

/// `fstat`.
pub fn fstat(fd: BorrowedFd) -> Served<Stat> {
    with_descriptor(fd, |descriptor| descriptor.fstat(NODE_TIMEOUT))
}

/// `ftruncate`.
pub fn truncate(fd: BorrowedFd, size: u64) -> Served<()> {
    serve_contents(fd, |open| {
        let flags = open.flags_for(OFlags::WRONLY);
        let flags = flags.filter(|_| size <= Lock::END && open.is_plain(|| Some(size)))?;
        let result = done(open.ask(FileCall::Truncate { size }, &[])?.outcome)?;
        // A raw append will count its offset from the kernel's size.
        if let Backing::Real(_, cached) = open.backing
            && flags.contains(OFlags::APPEND)
            && cached.stx_size != size
        {
            _ = refresh(fd);
        }
        Some(result)
    })
}

/// `fallocate`, on a lazy descriptor.
pub fn allocate(fd: BorrowedFd, mode: i32, offset: u64, len: u64) -> Served<()> {
    let grow = mode & libc::FALLOC_FL_KEEP_SIZE == 0;
    let zero = match mode & !libc::FALLOC_FL_KEEP_SIZE {
        0 => false,
        libc::FALLOC_FL_ZERO_RANGE => true,
        libc::FALLOC_FL_PUNCH_HOLE if !grow => true,
        _ => return None,
    };
    may_be_lazy(fd.as_raw_fd()).then_some(())?;
    serve_contents(fd, |open| {
        matches!(open.backing, Backing::Lazy(_)).then_some(())?;
        open.flags_for(OFlags::WRONLY).filter(|_| open.is_plain(|| offset.checked_add(len)))?;
        done(open.ask(FileCall::Allocate { offset, len, zero, grow }, &[])?.outcome)
    })
}

/// Refreshes the kernel's cached attributes of a file. `mmap` and the offset after an append use
/// those without asking the node. Fails if the kernel may still have too small a size.
pub fn refresh(fd: BorrowedFd) -> Result<(), Errno> {
    let remembered = || kernel_stat(fd).map(|(.., cached)| cached.stx_size);
    let fetch = || match rustix::fs::fstat(fd) {
        Ok(fresh) => Ok(fresh.st_size.cast_unsigned()),
        Err(error) => Err(Errno(error.raw_os_error())),
    };
    remembered().map_or(Ok(()), |_| fetch_until_kept(fetch, remembered))
}

/// The kernel returns a size without caching it if it has cached another reply meanwhile, even an older one.
fn fetch_until_kept(
    fetch: impl Fn() -> Result<u64, Errno>,
    remembered: impl Fn() -> Option<u64>,
) -> Result<(), Errno> {
    const TRIES: usize = 16;
    for _ in 0..TRIES {
        if Some(fetch()?) <= remembered() {
            return Ok(());
        }
    }
    Err(Errno::EAGAIN)
}

/// Whether a descriptor, lazy or real, is on a mount.
pub fn is_on_mount(fd: BorrowedFd) -> bool {
    lazy(fd.as_raw_fd()).is_some() || kernel_stat(fd).is_some()
}

/// The offset of a descriptor, if its file is on a mount.
pub fn offset(fd: BorrowedFd) -> Option<u64> {
    match seek(fd, 0, libc::SEEK_CUR) {
        Some(offset) => offset.ok(),
        None => kernel_stat(fd).and_then(|_| rustix::fs::tell(fd).ok()),
    }
}

#[test]
fn a_refresh_succeeds_only_once_the_kernel_has_kept_the_size() {
    assert_eq!(fetch_until_kept(|| Ok(5), || Some(5)), Ok(()));
    assert_eq!(fetch_until_kept(|| Ok(5), || Some(4)), Err(Errno::EAGAIN));
    assert_eq!(fetch_until_kept(|| Err(Errno::EIO), || Some(4)), Err(Errno::EIO));
}
