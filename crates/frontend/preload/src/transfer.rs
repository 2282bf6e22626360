//! `sendfile`, `splice` and `copy_file_range`, as reads and writes.
//!
//! The kernel would answer these from its page cache without asking the node. Served like this, they
//! are as fresh as `read`.

use std::ffi::{c_int, c_uint, c_void};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;

use emberfs_client::{Served, calls};
use emberfs_types::{Errno, IO_MAX};
use libc::off_t;
use rustix::fs::{AtFlags, FileType, OFlags, StatxFlags, statx};
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

use crate::hook::{Written, cancellation_point, count, descriptor, hook, is_plausible};

/// A longer transfer is copied through a mapping of its own. A thread's whole stack may be only 16 KiB.
const ON_STACK_MAX: usize = 4 << 10;

/// Memory for one transfer. It does not come from `malloc`, which a signal handler may not call.
struct Mapping(*mut c_void, usize);

impl Mapping {
    fn new(len: usize) -> Result<Self, Errno> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let base = unsafe { mmap_anonymous(std::ptr::null_mut(), len, access, MapFlags::PRIVATE) };
        base.map(|base| Self(base, len)).map_err(|_| Errno(libc::ENOMEM))
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        let _ = unsafe { munmap(self.0, self.1) };
    }
}

/// One end of a transfer. A null `offset` means the descriptor's own.
#[derive(Clone, Copy)]
struct End {
    fd: c_int,
    offset: *mut off_t,
}

fn checked(result: isize) -> Result<usize, Errno> {
    usize::try_from(result)
        .map_err(|_| Errno(io::Error::last_os_error().raw_os_error().unwrap_or(0)))
}

/// The type of a file, without a request to the node.
pub fn kind(fd: BorrowedFd) -> Option<FileType> {
    match calls::is_lazy_directory(std::os::fd::AsRawFd::as_raw_fd(&fd)) {
        Some(true) => Some(FileType::Directory),
        Some(false) => Some(FileType::RegularFile),
        None => {
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            let found = statx(fd, c"", flags, StatxFlags::TYPE).ok()?;
            Some(FileType::from_raw_mode(found.stx_mode.into()))
        }
    }
}

impl End {
    /// `None` for what the kernel would refuse.
    unsafe fn new(fd: c_int, offset: *mut off_t) -> Option<Self> {
        let is_valid = offset.is_null() || (is_plausible(offset, 8) && unsafe { *offset } >= 0);
        (fd >= 0 && is_valid).then_some(Self { fd, offset })
    }

    fn flags(self) -> OFlags {
        OFlags::from_bits_retain(unsafe { libc::fcntl(self.fd, libc::F_GETFL) }.cast_unsigned())
    }

    /// Whether a `read` here could move the place at which `to` is written. It makes no request to the node.
    fn may_share_offset(self, to: Self) -> bool {
        let file = |fd| {
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            let found = statx(descriptor(fd)?, c"", flags, StatxFlags::INO).ok()?;
            Some((found.stx_dev_major, found.stx_dev_minor, found.stx_ino))
        };
        to.offset.is_null()
            && calls::are_lazy_duplicates(self.fd, to.fd)
                .unwrap_or_else(|| file(self.fd) == file(to.fd))
    }

    unsafe fn position(self) -> off_t {
        unsafe {
            self.offset.as_ref().copied().unwrap_or_else(|| libc::lseek(self.fd, 0, libc::SEEK_CUR))
        }
    }

    unsafe fn move_to(self, start: off_t, len: usize) {
        let end = start + len.cast_signed() as off_t;
        match unsafe { self.offset.as_mut() } {
            Some(offset) => *offset = end,
            None => _ = unsafe { libc::lseek(self.fd, end, libc::SEEK_SET) },
        }
    }

    unsafe fn write(self, data: *const u8, len: usize) -> Result<usize, Errno> {
        if len == 0 {
            return Ok(0);
        } else if self.offset.is_null() {
            return checked(unsafe { libc::write(self.fd, data.cast(), len) });
        }
        checked(unsafe { libc::pwrite(self.fd, data.cast(), len, *self.offset) })
            .inspect(|&len| unsafe { self.move_to(*self.offset, len) })
    }

    /// Makes one step of a transfer from here. As in the kernel, the offset is set only afterwards, to
    /// the end of what was written. So it never passes bytes that nobody has taken.
    unsafe fn send(self, to: Self, buffer: *mut u8, len: usize) -> Result<usize, Errno> {
        unsafe {
            let start = self.position();
            let found = checked(libc::pread(self.fd, buffer.cast(), len, start))?;
            let written = to.write(buffer, found)?;
            if written > 0 {
                self.move_to(start, written);
            }
            Ok(written)
        }
    }

    /// The same for a target that takes all bytes or fails. Those who share our offset get each byte once.
    unsafe fn send_to_file(self, to: Self, buffer: *mut u8, len: usize) -> Result<usize, Errno> {
        if !self.offset.is_null() || self.may_share_offset(to) {
            return unsafe { self.send(to, buffer, len) };
        }
        let found = checked(unsafe { libc::read(self.fd, buffer.cast(), len) })?;
        let written = unsafe { to.write(buffer, found) };
        if let left @ 1.. = found - written.unwrap_or(0) {
            unsafe { libc::lseek(self.fd, -(left.cast_signed() as off_t), libc::SEEK_CUR) };
        }
        written
    }
}

/// Copies from a descriptor's own offset to a target that can keep us waiting. The offset is up to date whenever a
/// handler runs, and once one has run, the call sends only if it begins afresh.
unsafe fn stream(
    from: End,
    to: End,
    (buffer, step): (*mut u8, usize),
    len: usize,
    target: FileType,
) -> Served<usize> {
    let (sending, mut done) = (calls::Sending::to(descriptor(to.fd)?, target), 0);
    let mut send_all = || 'step: loop {
        let (start, wanted) = (unsafe { from.position() }, step.min(len - done));
        let found = checked(unsafe { libc::pread(from.fd, buffer.cast(), wanted, start) })?;
        let (data, mut written) = (unsafe { std::slice::from_raw_parts(buffer, found) }, 0);
        while written < found {
            let Some(more) = sending.write(&data[written..], done > 0).transpose()? else {
                continue 'step;
            };
            (written, done) = (written + more, done + more);
            unsafe { from.move_to(start, written) };
            if more == 0 || (done < len && sending.is_interrupted()) {
                return Ok(());
            }
        }
        if found < wanted || done == len {
            return Ok(());
        }
    };
    Some(match send_all() {
        Err(errno) if done == 0 => Err(errno),
        _ => Ok(done),
    })
}

/// How much a pipe takes without making its writer wait, in whole pages.
fn room_in_pipe(fd: c_int) -> usize {
    let (page, mut used) = (libc::PIPE_BUF, 0);
    let size = unsafe {
        libc::ioctl(fd, libc::FIONREAD, &raw mut used);
        libc::fcntl(fd, libc::F_GETPIPE_SZ)
    };
    let [size, used] = [size, used].map(|bytes: c_int| usize::try_from(bytes).unwrap_or(0));
    // What is in the pipe may begin in the middle of a page.
    size.saturating_sub(if used == 0 { 0 } else { used.next_multiple_of(page) + page })
}

fn is_writable_now(fd: c_int) -> bool {
    unsafe { libc::poll(&mut libc::pollfd { fd, events: libc::POLLOUT, revents: 0 }, 1, 0) != 0 }
}

/// Copies from a regular file until `len` bytes are done, the file ends, or a write falls short.
#[inline(never)]
unsafe fn copy(from: End, to: End, mut len: usize, waits: bool) -> Served<usize> {
    cancellation_point();
    let target = kind(descriptor(to.fd)?)?;
    if target == FileType::Fifo {
        if !waits && !is_writable_now(to.fd) {
            return Some(Err(Errno::EAGAIN));
        }
        len = len.min(room_in_pipe(to.fd).max(libc::PIPE_BUF));
    }
    // Each step is as long as a read or a write can be and still be atomic.
    let step = len.min(IO_MAX);
    let mut on_stack = MaybeUninit::<[u8; ON_STACK_MAX]>::uninit();
    let mapping = match (step > ON_STACK_MAX).then(|| Mapping::new(step)).transpose() {
        Ok(mapping) => mapping,
        Err(errno) => return Some(Err(errno)),
    };
    let buffer: *mut u8 = mapping.as_ref().map_or(on_stack.as_mut_ptr().cast(), |it| it.0.cast());
    if target != FileType::RegularFile && from.offset.is_null() {
        return unsafe { stream(from, to, (buffer, step), len, target) };
    }
    let mut done = 0;
    while done < len {
        let wanted = step.min(len - done);
        let sent = if target == FileType::RegularFile {
            calls::uninterrupted(|| unsafe { from.send_to_file(to, buffer, wanted) })
        } else {
            unsafe { from.send(to, buffer, wanted) }
        };
        match sent {
            Err(errno) if done == 0 => return Some(Err(errno)),
            Err(_) => break,
            Ok(written) => {
                done += written;
                if written < wanted {
                    break;
                }
            }
        }
    }
    Some(Ok(done))
}

/// Both ends, if the transfer concerns a mount, the source can be read, and the target can be written
/// where it is told to.
unsafe fn ends(from: (c_int, *mut off_t), to: (c_int, *mut off_t)) -> Option<(End, End)> {
    let (from, to) = unsafe { (End::new(from.0, from.1)?, End::new(to.0, to.1)?) };
    let is_ours =
        calls::is_on_mount(descriptor(from.fd)?) || calls::is_on_mount(descriptor(to.fd)?);
    let is_writable = |flags: OFlags| {
        flags & OFlags::ACCMODE != OFlags::RDONLY
            && (!flags.contains(OFlags::APPEND)
                || descriptor(to.fd).and_then(kind) == Some(FileType::Fifo))
    };
    let is_readable = || from.flags() & OFlags::ACCMODE != OFlags::WRONLY;
    (is_ours && is_readable() && is_writable(to.flags())).then_some((from, to))
}

fn kinds(from: End, to: End) -> Option<[FileType; 2]> {
    Some([kind(descriptor(from.fd)?)?, kind(descriptor(to.fd)?)?])
}

unsafe fn send_file(to: c_int, from: c_int, offset: *mut off_t, len: usize) -> Served<usize> {
    let (from, to) = unsafe { ends((from, offset), (to, std::ptr::null_mut())) }?;
    (kinds(from, to)?[0] == FileType::RegularFile).then(|| unsafe { copy(from, to, len, true) })?
}

hook!(sendfile | sendfile64(to: c_int, from: c_int, offset: *mut off_t, len: usize) -> isize, needs [Written(to), from],
    |next| count(|| send_file(to, from, offset, len), next));

/// A splice from a pipe is left to the kernel, which alone can leave in the pipe what it fails to write.
unsafe fn splice_ends((from, to): (End, End), len: usize, flags: c_uint) -> Served<usize> {
    let is_to_pipe = kinds(from, to)? == [FileType::RegularFile, FileType::Fifo];
    let waits = flags & libc::SPLICE_F_NONBLOCK == 0;
    (is_to_pipe && to.offset.is_null()).then(|| unsafe { copy(from, to, len, waits) })?
}

hook!(splice(
    from: c_int, from_offset: *mut off_t, to: c_int, to_offset: *mut off_t, len: usize, flags: c_uint
) -> isize, needs [Written(to), from],
    |next| count(|| splice_ends(ends((from, from_offset), (to, to_offset))?, len, flags), next));

unsafe fn copy_range((from, to): (End, End), len: usize) -> Served<usize> {
    (kinds(from, to)? == [FileType::RegularFile; 2]).then_some(())?;
    // As in the kernel. The size of a file elsewhere, as in `/proc`, may not say what it holds.
    if !calls::is_on_mount(descriptor(from.fd)?) || !calls::is_on_mount(descriptor(to.fd)?) {
        return Some(Err(Errno::EXDEV));
    }
    let describe = |end: End| unsafe {
        let mut stat = MaybeUninit::<libc::stat>::uninit();
        (libc::fstat(end.fd, stat.as_mut_ptr()) == 0).then(|| stat.assume_init())
    };
    let (source, target) = (describe(from)?, describe(to)?);
    let (start, destination) = unsafe { (from.position(), to.position()) };
    // The kernel has its own errors for ranges that wrap around, or that pass the largest offset.
    for position in [start, destination] {
        position.cast_unsigned().checked_add(len as u64)?;
    }
    let len = len.min(usize::try_from(source.st_size - start).unwrap_or(0));
    destination.checked_add(len.max(1).cast_signed() as off_t)?;
    let is_same = (source.st_dev, source.st_ino) == (target.st_dev, target.st_ino);
    if is_same && start.abs_diff(destination) < len as u64 {
        return Some(Err(Errno::EINVAL));
    }
    unsafe { copy(from, to, len, true) }
}

hook!(copy_file_range(
    from: c_int, from_offset: *mut off_t, to: c_int, to_offset: *mut off_t, len: usize, flags: c_uint
) -> isize, needs [Written(to), from], |next| count(
    || copy_range(ends((from, from_offset), (to, to_offset)).filter(|_| flags == 0)?, len), next));

/// `syscall()`, with the number of one of the three transfers.
pub unsafe extern "C-unwind" fn by_number(
    number: libc::c_long,
    first: c_int,
    second: usize,
    third: usize,
    fourth: usize,
    len: usize,
    flags: c_uint,
) -> isize {
    let fd = |argument: usize| argument.cast_signed() as c_int;
    let offset = std::ptr::with_exposed_provenance_mut;
    unsafe {
        match number {
            libc::SYS_sendfile => sendfile(first, fd(second), offset(third), fourth),
            libc::SYS_splice => {
                splice(first, offset(second), fd(third), offset(fourth), len, flags)
            }
            _ => copy_file_range(first, offset(second), fd(third), offset(fourth), len, flags),
        }
    }
}
