//! Upgrades, which replace a placeholder in place with a real descriptor of the same open file
//! (R15).
//!
//! The library opens a reserved name through the mount, and the node replies with the lazy file's
//! own handle. This does not use the ring, so it also works as a fallback when the ring is busy or
//! the daemon is restarting. A failed upgrade leaves the file lazy, and loses nothing.

use std::ffi::CStr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use emberfs_shm::{FileCall, Outcome, Probe, Request, now};
use emberfs_types::{CALL_DEADLINE, Errno, WAIT_MAX};
use rustix::fs::{AtFlags, Mode, OFlags, SeekFrom, StatxFlags};
use rustix::fs::{fcntl_setfl, fstat, open, seek, statx};
use rustix::io::{Errno as Raw, FdFlags, fcntl_getfd};

use crate::connection::{Retry, conclude};
use crate::descriptors::{self, is_placeholder, replace};
use crate::file_lock::{Locked, lock_file};
use crate::hidden::{SPARE, TEMPLATE, is_hidden};
use crate::mounts::ShortPath;
use crate::paths::At;
use crate::process::Process;
use crate::sys::{self, BlockedSignals};
use crate::table::{Lazy, LazyFile};

/// Whether the process has anything to upgrade.
pub fn has_lazy_files() -> bool {
    Process::get().is_some_and(|process| process.table.has_lazy_files())
}

/// A number that is above every placeholder, and within the kernel's table of descriptors.
pub fn placeholders_end() -> RawFd {
    Process::get().map_or(0, |process| process.table.candidates().end)
}

/// Makes a descriptor real if it is lazy. If that fails, so must the program's call. It does fail
/// for one of the library's own descriptors.
pub fn upgrade(fd: RawFd) -> Result<(), Errno> {
    upgrade_or(fd, report)
}

/// As [`upgrade`], for a call that changes the file's contents. After `EIO` the file fails for good.
pub fn upgrade_to_write(fd: RawFd) -> Result<(), Errno> {
    upgrade_or(fd, report_for_write)
}

fn upgrade_or(fd: RawFd, report: fn(&Lazy, Errno) -> Errno) -> Result<(), Errno> {
    /// A signal that comes during an upgrade is handled just after it, and its handler may open another
    /// file under the same number.
    const TRIES: usize = 16;
    if is_hidden(fd) {
        return Err(Errno::EBADF);
    }
    let lazy_files = std::iter::from_fn(|| lock_file(Process::get()?, fd));
    lazy_files.take(TRIES).try_for_each(|it| upgrade_file(&it).map_err(|errno| report(&it, errno)))
}

/// Applies `fail_stop` to the error of an upgrade, which the program is about to get.
pub fn report(lazy: &Lazy, errno: Errno) -> Errno {
    if errno == Errno::EIO && lazy.fail_stop.load(SeqCst) {
        crate::killing::fail_stop();
    }
    errno
}

/// As [`report`], for a call that would have changed the file's contents.
pub fn report_for_write(lazy: &Lazy, errno: Errno) -> Errno {
    lazy.has_failed.fetch_or(errno == Errno::EIO, SeqCst);
    report(lazy, errno)
}

/// Upgrades whatever the kernel needs in order to follow a path.
pub fn upgrade_path(At(dir, path): At) -> Result<(), Errno> {
    if !path.starts_with(b"/") {
        return upgrade(dir.as_raw_fd());
    }
    let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
    if matches!(names.next(), Some(b"proc" | b"dev"))
        && names.any(|name| matches!(name, b"fd" | b"fdinfo"))
    {
        upgrade_all();
    }
    Ok(())
}

/// Whether a path ends at a placeholder, by way of a symbolic link to `/proc/self/fd`.
/// This walks the path as an upgrade would, and so uses up no fence's error.
pub fn leads_to_placeholder(dir: BorrowedFd, path: &CStr) -> bool {
    let _signals = BlockedSignals::for_upgrade();
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
    statx(dir, path, flags, StatxFlags::TYPE).is_ok_and(|it| {
        u32::from(it.stx_mode) & libc::S_IFMT == libc::S_IFLNK
            && TEMPLATE.is_on(rustix::fs::makedev(it.stx_dev_major, it.stx_dev_minor))
    })
}

/// Upgrades every descriptor. Those that fail stay lazy, and a child that
/// inherits them gets `EBADF`.
pub fn upgrade_all() {
    upgrade_those(|_| true);
}

/// Upgrades every directory, and returns whether there was any.
pub fn upgrade_directories() -> bool {
    scan(|_, lazy| lazy.is_directory()).filter(|lazy| upgrade_file(lazy).is_ok()).count() > 0
}

/// Upgrades what the process may be unable to upgrade with other credentials: the directories, which
/// need their whole path, and the files of a mount that not every user can reach.
pub fn before_credentials_change() {
    let Some(process) = Process::get() else { return };
    let mut last = None;
    upgrade_those(|lazy| {
        let mount = lazy.key().mount;
        let known = last.filter(|&(known, _)| known == mount);
        let judge = || (mount, process.mounts.is_open_to_all(mount));
        lazy.is_directory() || !last.insert(known.unwrap_or_else(judge)).1
    });
}

/// Upgrades the files on which an exiting process holds `fcntl` locks. The kernel then releases those
/// before anybody can see the exit, whereas the node closes a lazy file only after it. Unlocking here
/// would be too early, since other threads and the C library's last flush may still write.
pub fn before_exit() {
    let Some(process) = Process::get() else { return };
    upgrade_those(|lazy| {
        lazy.keep_path(b"");
        process.locked.contains(lazy.file(), lazy.key().mount.device)
    });
}

/// A volume that has used up the call's time is not waited for again (R11).
fn upgrade_those(mut is_wanted: impl FnMut(&LazyFile) -> bool) {
    let (deadline, mut timed_out) = (now() + CALL_DEADLINE, None);
    for lazy in scan(|_, lazy| is_wanted(lazy)) {
        let volume = Some((lazy.key().mount.device, lazy.file().volume));
        if volume != timed_out && upgrade_file(&lazy) == Err(Errno::EIO) && now() >= deadline {
            timed_out = volume;
        }
    }
}

/// Locks each wanted file in turn. Until then the scan has no hold on a file, so it neither waits for
/// one that it does not want, nor keeps one open past its `close`.
fn scan(mut is_wanted: impl FnMut(RawFd, &LazyFile) -> bool) -> impl Iterator<Item = Locked> {
    let placeholders = Process::get().into_iter().flat_map(|process| process.table.placeholders());
    // Locking an entry without a placeholder clears it, or waits for the end of its upgrade.
    let due =
        placeholders.filter(move |&(fd, it)| !is_placeholder(sys::borrow(fd)) || is_wanted(fd, it));
    due.filter_map(|(fd, _)| lock_file(Process::get()?, fd))
}

pub fn upgrade_file(lazy: &Lazy) -> Result<(), Errno> {
    upgrade_file_after(lazy, |_| {})
}

/// Upgrades a file, and calls `first` with the real descriptor before the program can use that. It is
/// not called if the file has been upgraded already.
#[cold]
pub fn upgrade_file_after(lazy: &Lazy, first: impl FnOnce(BorrowedFd)) -> Result<(), Errno> {
    let signals = BlockedSignals::for_upgrade();
    let _guard = lazy.lock.take_while(&signals);
    if lazy.has_real_descriptor() {
        return Ok(());
    }
    if lazy.has_failed.load(SeqCst) {
        return Err(Errno::EIO);
    }
    lazy.await_offset().ok_or(Errno::EIO)?;
    let open = || {
        if lazy.is_directory() {
            open_directory(lazy, status_flags(lazy))
        } else {
            open_real_file(lazy.process, lazy)
        }
    };
    let real = match open() {
        Err(Errno(libc::EMFILE)) if SPARE.close() => open(),
        real => real,
    };
    // The node knows that closing this first descriptor must not drop the process's locks.
    let result = real.map(|real| {
        let _ = fcntl_setfl(&real, status_flags(lazy));
        let _ = seek(&real, SeekFrom::Start(lazy.take_offset()));
        first(real.as_fd());
        lazy.replace_placeholders(real, |real, fd| {
            if is_placeholder(sys::borrow(fd)) {
                replace(real, fd);
            }
        });
    });
    descriptors::keep_spare();
    result
}

fn status_flags(lazy: &LazyFile) -> OFlags {
    OFlags::from_bits_retain(lazy.flags.load(SeqCst).cast_unsigned())
}

/// Why an upgrade failed, as the call that needed it should say.
fn failure(error: Raw) -> Errno {
    let is_own = matches!(error, Raw::MFILE | Raw::NFILE | Raw::NOMEM | Raw::TXTBSY);
    if is_own { Errno(error.raw_os_error()) } else { Errno::EIO }
}

/// Has the kernel take over the handle of a regular file. The caller must have [`BlockedSignals::for_upgrade`].
pub fn open_real_file(process: &Process, lazy: &LazyFile) -> Result<OwnedFd, Errno> {
    let (mount, flags) = (lazy.key().mount, status_flags(lazy) | OFlags::CLOEXEC);
    let probe = Probe::Upgrade { file: lazy.file(), open: lazy.open() };
    let connection = || process.with_connection(lazy.key(), |it| Some(it.serial));
    let look_up = || process.mounts.open_probe(mount, &[probe], OFlags::PATH | OFlags::CLOEXEC);
    let open = || process.mounts.open_probe(mount, &[Probe::Upgrades, probe], flags);
    let before = connection();
    let must_walk = flags.contains(OFlags::NOFOLLOW);
    let named = (before.is_some() || !must_walk).then(|| find_by_kept_path(lazy)).flatten();
    let by_name = named.and_then(|named| {
        // The node takes the thread's next open of the file for the upgrade.
        look_up().ok()?;
        if must_walk {
            return open_kept_path(lazy, flags);
        }
        let number = rustix::path::DecInt::from_fd(&named);
        let link = b"/proc/thread-self/fd/".iter().chain(number.as_bytes()).copied();
        rustix::fs::open(ShortPath::<32>::collect(link)?.as_bytes(), flags, Mode::empty()).ok()
    });
    let is_by_name = by_name.is_some();
    let mut opened = by_name.map_or_else(open, Ok);
    // The node may have taken the open for an ordinary one, as when an earlier daemon answered the lookup.
    let is_in_doubt = is_by_name || before.is_none() || before != connection();
    let is_still_lazy = || look_up().is_ok();
    if opened.is_ok() && is_in_doubt && is_still_lazy() {
        // Closing such a descriptor would drop the process's locks on the file.
        std::mem::forget(std::mem::replace(&mut opened, open()));
        if opened.is_ok() && is_still_lazy() {
            std::mem::forget(opened);
            return Err(Errno::EIO);
        }
    }
    match opened {
        Err(Raw::ACCESS) => {
            let flags = flags | OFlags::CREATE | OFlags::EXCL;
            let real = process.mounts.open_probe(mount, &[process.directory, probe], flags);
            // The kernel may have been given an older size than it had.
            real.inspect(|real| _ = fstat(real))
        }
        real => real,
    }
    .map_err(failure)
}

/// Finds a file under the path that it was opened by, if it is still there. A descriptor that is opened
/// from the result shows that path in `/proc`, and not the reserved name.
#[inline(never)]
fn find_by_kept_path(lazy: &LazyFile) -> Option<OwnedFd> {
    let path = lazy.kept_path();
    let path = CStr::from_bytes_until_nul(&path).ok().filter(|it| !it.is_empty())?;
    let found = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    is_on(found.as_fd(), lazy.key().mount.device, lazy.file().number()).then_some(found)
}

/// Opens a file by its path again, for `O_NOFOLLOW`, which no link in `/proc` passes and no later call can add.
#[inline(never)]
fn open_kept_path(lazy: &LazyFile, flags: OFlags) -> Option<OwnedFd> {
    let path = lazy.kept_path();
    let path = CStr::from_bytes_until_nul(&path).ok()?;
    let found = open(path, flags | OFlags::NONBLOCK | OFlags::NOCTTY, Mode::empty()).ok()?;
    if is_on(found.as_fd(), lazy.key().mount.device, lazy.file().number()) {
        return Some(found);
    }
    // Another file has only just taken the name. Closing it would drop the process's locks on it.
    std::mem::forget(found);
    None
}

/// Opens a lazy directory by its current path, so that the kernel's dentry tree has it in the right
/// place.
#[inline(never)]
fn open_directory(lazy: &Lazy, flags: OFlags) -> Result<OwnedFd, Errno> {
    /// How often the directory may move between being located and being opened.
    const TRIES: usize = 4;
    const BUSY_PAUSE: Duration = Duration::from_millis(2);
    let (process, key, file) = (lazy.process, lazy.key(), lazy.file());
    let point = process.mounts.point(key.mount).ok_or(Errno::EIO)?;
    let mut path = [0; libc::PATH_MAX as usize];
    let (prefix, rest) = (point.as_bytes().len(), libc::PATH_MAX as usize - point.as_bytes().len());
    path[..prefix].copy_from_slice(point.as_bytes());
    let (mut error, mut tries, deadline) = (Errno::EIO, 0, now() + CALL_DEADLINE);
    while tries < TRIES {
        let mut was_asked = false;
        let request =
            Request::File { file, open: lazy.open(), call: FileCall::Locate { upgrade: true } };
        let located = process.with_connection(key, |connection| {
            let reply = connection.ask(&request, &[], Retry::Briefly)?;
            was_asked = true;
            conclude(reply.outcome, |outcome| {
                let Outcome::Data(len) = outcome else { return None };
                if len as usize + 1 >= rest {
                    return Some(Err(Errno::ENAMETOOLONG));
                }
                let end = prefix + len as usize;
                reply.waiter.read(0, &mut path[prefix..end]);
                // The slash finds only a directory. `O_DIRECTORY` would too, but would show in `F_GETFL`.
                path[end..end + 2].copy_from_slice(b"/\0");
                Some(Ok(()))
            })
        });
        // Other threads have all the channel's slots, or are still using one that must be replaced.
        if !was_asked && !process.has_failed_to_connect(key) && now() < deadline {
            sys::sleep(BUSY_PAUSE);
            continue;
        }
        tries += 1;
        let Some(located) = located else {
            // A request through the mount waits for a daemon that is restarting.
            let _ = process.mounts.open_probe(
                key.mount,
                &[process.directory],
                OFlags::PATH | OFlags::CLOEXEC,
            );
            process.retry_now(key);
            continue;
        };
        located??;
        let path = CStr::from_bytes_until_nul(&path).expect("it ends in a NUL");
        match open(path, flags | OFlags::CLOEXEC, Mode::empty()) {
            Ok(real) if is_on(real.as_fd(), key.mount.device, file.number()) => {
                // A removed directory has a reserved name, which the kernel drops at its next lookup.
                let bare = &path.to_bytes()[..path.count_bytes() - 1];
                if bare.ends_with(&Probe::Upgrade { file, open: lazy.open() }.name()) {
                    let _ = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
                }
                return Ok(real);
            }
            Ok(_) => error = Errno::ESTALE,
            Err(raw) => error = Errno(raw.raw_os_error()),
        }
    }
    Err(error)
}

fn is_on(fd: BorrowedFd, device: u64, inode: u64) -> bool {
    statx(fd, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO).is_ok_and(
        |it| {
            (rustix::fs::makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino) == (device, inode)
        },
    )
}

/// Readies the process for a thread.
pub fn before_thread() {
    if let Some(process) = Process::get() {
        process.has_threads.store(true, SeqCst);
    }
}

/// Upgrades the files that have a `flock`. If that fails, the process must start no child. Only a real
/// descriptor keeps the lock for the child, and shows the node that the child relies on it.
pub fn before_child() -> Result<(), Errno> {
    upgrade_flocks(|_| true)
}

/// Upgrades every descriptor. This fails if the next program would get the placeholder of a file that
/// has a `flock`, since it could neither upgrade that nor know to start no child. It also fails over a lost change.
pub fn before_exec() -> Result<(), Errno> {
    crate::debts::pay_for_good();
    let threaded = Process::get().filter(|process| process.has_threads.load(SeqCst));
    threaded.inspect(|process| process.may_exec.store(true, SeqCst));
    upgrade_flocks(|fd| fcntl_getfd(sys::borrow(fd)) != Ok(FdFlags::CLOEXEC))?;
    upgrade_all();
    // A file that another thread is closing has no placeholder any more, but may still have its `flock`.
    threaded.inspect(|process| process.table.wait_for_closes(WAIT_MAX));
    crate::exiting::confirm_changes()
}

fn upgrade_flocks(is_passed_on: impl Fn(RawFd) -> bool) -> Result<(), Errno> {
    scan(|fd, lazy| lazy.may_hold_flock.load(SeqCst) && is_passed_on(fd))
        .try_for_each(|it| upgrade_file(&it).map_err(|errno| report(&it, errno)))
}

/// Makes a call that sets the limit on descriptors. An upgrade needs the numbers of its placeholders and
/// of the spare to be below that limit.
pub fn setting_descriptor_limit<T>(call: impl FnOnce() -> T) -> T {
    upgrade_all();
    let result = call();
    if SPARE.close() {
        descriptors::keep_spare();
    }
    result
}

/// Readies the process for a child that may run in its memory.
pub fn before_vfork() {
    upgrade_all();
    if let Some(process) = Process::get() {
        process.lends_memory.store(true, SeqCst);
    }
}
