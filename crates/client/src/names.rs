//! Calls on paths. The node walks the whole path, so each takes one round trip.

use std::ffi::CStr;
use std::io::IoSlice;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_channel::{Knock, Outcome, PathCall, Request, Start};
use emberfs_types::{Errno, FileId};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::process::geteuid;

use crate::descriptors::{self, look};
use crate::io::errno;
use crate::link::{Heard, Link, conclude, done};
use crate::mounts::{MountId, ShortPath};
use crate::process::Process;
use crate::{Served, Stat};

/// An `open` with any other flag is the kernel's.
const USUAL_FLAGS: i32 = libc::O_ACCMODE
    | libc::O_APPEND
    | libc::O_CLOEXEC
    | libc::O_CREAT
    | libc::O_EXCL
    | libc::O_NOCTTY
    | libc::O_NOFOLLOW
    | libc::O_NONBLOCK
    | libc::O_SYNC
    | libc::O_TRUNC
    | OFlags::LARGEFILE.bits().cast_signed();

/// With `O_DIRECT`, even `sendfile` and `splice` ask the node, so the file need not be watched. It
/// changes nothing else on a mount. The other flag only tells this from a program's own `O_DIRECT`.
const READING_TICKET: OFlags = OFlags::DIRECT.union(OFlags::NOFOLLOW);

/// Those of a descriptor's `flags` that are there only because the library opened it.
pub fn own_flags(fd: BorrowedFd, flags: i32) -> i32 {
    let flags = OFlags::from_bits_retain(flags.cast_unsigned());
    let own = match flags {
        // No other file on a mount is made so.
        _ if flags.contains(OFlags::TMPFILE) => flags & (OFlags::TMPFILE | OFlags::DIRECT),
        _ if flags.contains(READING_TICKET) => READING_TICKET,
        _ => return 0,
    };
    look(fd).map_or(0, |_| own.bits().cast_signed())
}

static LEFT_TO_KERNEL: AtomicBool = AtomicBool::new(false);

/// Leaves all further calls on paths to the kernel. It is for a process whose threads are about to
/// differ in who they are: the node sees only the main one.
pub fn leave_paths_to_kernel() {
    LEFT_TO_KERNEL.store(true, Relaxed);
}

/// Whether files with this `st_dev` are on a mount of emberfs.
pub fn is_mount(device: u64) -> bool {
    Process::get().is_some_and(|process| process.mounts.by_device(device).is_some())
}

/// A path, and the directory at which it starts if it is relative. That may be [`CWD`].
#[derive(Clone, Copy, Debug)]
pub struct At<'a>(pub BorrowedFd<'a>, pub &'a [u8]);

/// A path within a mount.
struct Place<'a> {
    process: &'static Process,
    mount: MountId,
    start: Start,
    path: &'a [u8],
}

impl<'a> At<'a> {
    fn place(self) -> Option<Place<'a>> {
        let Self(dir, path) = self;
        if !(1..libc::PATH_MAX as usize).contains(&path.len()) || LEFT_TO_KERNEL.load(Relaxed) {
            return None;
        }
        let process = Process::get()?;
        if path.starts_with(b"/") {
            let (mount, path) = process.mounts.by_path(path)?;
            return Some(Place { process, mount, start: Start::Mount, path });
        }
        let (_, mount, cached) = process.mounts.any().then(|| look(dir))??;
        let file = FileId::from_number(cached.stx_ino);
        let start = u32::try_from(dir.as_raw_fd())
            .map_or(Start::WorkingDirectory(file), |fd| Start::Descriptor(fd, file));
        Some(Place { process, mount, start, path })
    }
}

impl Place<'_> {
    fn serve<T>(
        &self,
        call: PathCall,
        second: &[u8],
        finish: impl FnOnce(&Link, Heard) -> Served<T>,
    ) -> Served<T> {
        self.process.serve(self.mount, |link| finish(link, self.ask(link, call, second)?))
    }

    /// Makes a call, after a knock if the node does not know the process as it now is.
    fn ask<'l>(&self, link: &'l Link, call: PathCall, second: &[u8]) -> Option<Heard<'l>> {
        let request = Request::Path { start: self.start, call, uid: geteuid().as_raw() };
        let ask = || link.ask(&request, &[self.path, b"\0", second].map(IoSlice::new));
        if let heard @ Some(_) = Some(ask()?).filter(|heard| heard.outcome != Outcome::Unproven) {
            return heard;
        }
        self.knock(link)?;
        ask()
    }

    #[cold]
    fn knock(&self, link: &Link) -> Option<()> {
        let (mounts, name) = (&self.process.mounts, link.knock(Knock::NO_FILE).name());
        let known = mounts.path_of(self.mount, &name)?;
        // The path was judged by the old table, so go on only if the mount is where it was.
        let path = mounts.scan().then(|| mounts.path_of(self.mount, &name))??;
        let path = CStr::from_bytes_with_nul(path.as_bytes()).ok()?;
        (path.to_bytes_with_nul() == known.as_bytes()).then_some(())?;
        let _ = rustix::fs::statx(CWD, path, AtFlags::empty(), StatxFlags::empty());
        Some(())
    }

    fn change(&self, call: PathCall, second: &[u8]) -> Served<()> {
        self.serve(call, second, |_, heard| done(heard.outcome))
    }
}

/// `stat`, or unless `follow`, `lstat`.
pub fn stat(at: At, follow: bool) -> Served<Stat> {
    at.place()?.serve(PathCall::Stat { follow }, b"", |link, heard| {
        conclude(heard.outcome, |outcome| {
            let Outcome::Found(file, inode) = outcome else { return None };
            Some(Stat { device: link.mount.device, file, inode })
        })
    })
}

/// `faccessat`.
pub fn access(at: At, mask: i32, follow: bool, effective: bool) -> Served<()> {
    // The right to execute also depends on the mount.
    let mask = u8::try_from(mask).ok().filter(|_| mask & !(libc::R_OK | libc::W_OK) == 0)?;
    at.place()?.change(PathCall::Access { mask, follow, effective }, b"")
}

/// `readlinkat`.
pub fn readlink(at: At, buffer: &mut [u8]) -> Served<usize> {
    at.place().filter(|_| !buffer.is_empty())?.serve(PathCall::ReadLink, b"", |_, heard| {
        conclude(heard.outcome, |outcome| {
            let Outcome::Data(len) = outcome else { return None };
            let len = buffer.len().min(len as usize);
            heard.waiter.read(0, &mut buffer[..len]);
            Some(len)
        })
    })
}

/// `openat`. The node walks the path. Then either it binds a blank to the file, or the kernel opens
/// the file by a ticket: a name in the top directory that works once. That takes the same few
/// requests however long the path is.
pub fn open(at: At, flags: i32, mode: u32) -> Served<OwnedFd> {
    let exclusive = flags & libc::O_EXCL != 0;
    let usual = flags & !USUAL_FLAGS == 0 && flags & libc::O_ACCMODE != libc::O_ACCMODE;
    let place = at.place().filter(|_| usual && (!exclusive || flags & libc::O_CREAT != 0))?;
    let binding = descriptors::new_binding();
    let ticket =
        |link: &Link| place.process.mounts.path_of(place.mount, &link.knock(binding).name());
    // A blank's mode and its being synchronous were settled when it was made.
    let suits_blank = match flags & (libc::O_ACCMODE | libc::O_SYNC) {
        libc::O_WRONLY => true,
        // It would not be told of others' appends, and would count its raw ones from too early.
        libc::O_RDWR => flags & libc::O_APPEND == 0,
        _ => false,
    };
    place.process.serve(place.mount, |link| {
        let blanks = suits_blank.then(|| link.blanks()).flatten();
        let call =
            PathCall::Open { flags, mode: mode as u16, binding, takes_blank: blanks.is_some() };
        let outcome = place.ask(link, call, b"")?.outcome;
        let (file, created, blank) = match outcome {
            Outcome::Ticket { file, created } => (file, created, None),
            Outcome::Blank { file, created, blank } => (file, created, Some(blank)),
            // It must have its true place in the kernel's tree, so the kernel walks the path again.
            Outcome::Directory(dir) => {
                let flags = OFlags::from_bits_retain(flags.cast_unsigned());
                let fd =
                    with_nul(at.1, |path| rustix::fs::openat(at.0, path, flags, Mode::empty()))?;
                let note = |fd: &OwnedFd| descriptors::opened(fd.as_fd(), dir, None, binding);
                return Some(fd.inspect(note).map_err(errno));
            }
            _ => return conclude(outcome, |_| None),
        };
        let settled = libc::O_CREAT | libc::O_EXCL | if created { libc::O_TRUNC } else { 0 };
        let flags = OFlags::from_bits_retain((flags & !settled).cast_unsigned());
        let opened = match blank {
            Some(blank) => blanks.and_then(|blanks| blanks.take(blank, flags)).map(Ok),
            None => ticket(link).and_then(|path| {
                let path = CStr::from_bytes_with_nul(path.as_bytes()).ok()?;
                let reads = flags & OFlags::ACCMODE != OFlags::WRONLY;
                let flags = if reads { flags | READING_TICKET } else { flags };
                Some(rustix::fs::open(path, flags, Mode::empty()).map_err(errno))
            }),
        };
        match opened {
            Some(Ok(fd)) => {
                descriptors::opened(fd.as_fd(), file, blank, binding);
                Some(Ok(fd))
            }
            // These are about the file and not the ticket, and a second try could hide them.
            Some(Err(errno @ Errno(libc::EIO | libc::ETXTBSY | libc::EINTR))) => Some(Err(errno)),
            _ if created => with_nul(at.1, |path| open_created(at.0, path, flags))?,
            _ => None,
        }
    })
}

/// Has the kernel do something with a path that the node has already walked.
#[inline(never)]
fn with_nul<T>(path: &[u8], act: impl FnOnce(&CStr) -> T) -> Option<T> {
    let path = ShortPath::<{ libc::PATH_MAX as usize }>::collect(path.iter().copied().chain([0]))?;
    CStr::from_bytes_with_nul(path.as_bytes()).ok().map(act)
}

/// Opens by its own name a file that has been created, and whose ticket or blank has failed.
#[cold]
fn open_created(dir: BorrowedFd, path: &CStr, flags: OFlags) -> Served<OwnedFd> {
    match rustix::fs::openat(dir, path, flags | OFlags::NOFOLLOW, Mode::empty()) {
        Ok(fd) => {
            descriptors::forget(fd.as_raw_fd());
            Some(Ok(fd))
        }
        // Someone has removed it already, so it is as if it had not been made yet.
        Err(rustix::io::Errno::NOENT) => None,
        Err(error) => {
            // The kernel would have found this out before it made the file.
            if error == rustix::io::Errno::MFILE {
                let _ = rustix::fs::unlinkat(dir, path, AtFlags::empty());
            }
            Some(Err(errno(error)))
        }
    }
}

/// `mkdirat`.
pub fn mkdir(at: At, mode: u32) -> Served<()> {
    at.place()?.change(PathCall::MakeDirectory { mode: mode as u16 }, b"")
}

/// `symlinkat`.
pub fn symlink(target: &[u8], at: At) -> Served<()> {
    at.place().filter(|_| target.len() < libc::PATH_MAX as usize)?.change(PathCall::Symlink, target)
}

/// `unlink`.
pub fn unlink(at: At) -> Served<()> {
    at.place()?.change(PathCall::Unlink, b"")
}

/// `linkat`.
pub fn link(from: At, to: At, follow: bool) -> Served<()> {
    let (from, to) = (from.place()?, to.place()?);
    (from.mount == to.mount)
        .then(|| from.change(PathCall::Link { to: to.start, follow }, to.path))?
}

/// `renameat`, which unless `replace` fails if the new name is taken.
pub fn rename(from: At, to: At, replace: bool) -> Served<()> {
    let (from, to) = (from.place()?, to.place()?);
    let call = PathCall::Rename { to: to.start, replace };
    (from.mount == to.mount).then(|| from.change(call, to.path))?
}
