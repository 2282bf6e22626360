//! The system call that raises each event.
//!
//! Invariant: no call leaves the mount. Root makes these calls on names that users choose, and a file system
//! that is mounted on such a name would really make the change.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::Path;

use emberfs_types::{FileId, InodeId, Place, Subject, VolumeId, WatchEvent};
use rustix::fs::{
    self, AtFlags, FileType, Mode, OFlags, ResolveFlags, Statx, StatxFlags, Timespec, Timestamps,
    UTIME_OMIT,
};
use rustix::io::{Errno, Result};
use zerocopy::IntoBytes;

use crate::inotify::{ECHO_DIRECTORY, ECHO_DIRECTORY_ID, Finding, REMOVED_PREFIX};
use crate::sys;

/// A rescan of a directory is a file that comes under the first of these names, and goes under the second.
/// So it reaches a watch with any mask.
const RESCAN_NAMES: [&str; 2] = [".emberfs-rescan", ".emberfs-rescanned"];

const PATH_ONLY: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

/// One thread's way into the mount.
pub struct Echo {
    pub volume: VolumeId,
    directory: OwnedFd,
    /// The removed files and directories that the kernel may still have a dentry for, by number.
    removed: RefCell<BTreeSet<u64>>,
}

impl Echo {
    /// Fails unless the mount answers as a session does, since anything else would make the changes.
    pub fn enter(mount: &Path, volume: VolumeId) -> Result<Self> {
        sys::leave_working_directory().map_err(|error| errno(&error))?;
        find(Finding::Directory)?;
        rustix::process::chdir(mount)?;
        let directory = look_up(fs::CWD, ECHO_DIRECTORY)?;
        let is_ours = cached(&directory)?.stx_ino == ECHO_DIRECTORY_ID;
        is_ours
            .then_some(Self { volume, directory, removed: RefCell::default() })
            .ok_or(Errno::XDEV)
    }

    /// Fails with `ENOMEM` if a name is in use for a directory, and with `EXDEV` if a mount covers it.
    pub fn raise(&self, event: &WatchEvent) -> Result<()> {
        let raised = match event {
            WatchEvent::Created { at, is_directory } => self.at(at, |dir, name| {
                find(Finding::Nothing)?;
                if *is_directory { fs::mkdirat(dir, name, Mode::RWXU) } else { create(dir, name) }
            }),
            WatchEvent::Removed { at, is_directory } => self.at(at, |dir, name| {
                find(phantom(*is_directory))?;
                let flags = if *is_directory { AtFlags::REMOVEDIR } else { AtFlags::empty() };
                fs::unlinkat(dir, name, flags)
            }),
            WatchEvent::Moved { from, to, is_directory } => {
                self.at_end(from.as_ref(), |dir, name| {
                    self.at_end(to.as_ref(), |to_dir, to_name| {
                        find(phantom(*is_directory))?;
                        fs::renameat(dir, name, to_dir, to_name)
                    })
                })
            }
            WatchEvent::Written(subject) => self.touch(subject, UTIME_OMIT),
            WatchEvent::Attributes(subject) => self.touch(subject, 0),
            WatchEvent::Rescan { inode, .. } => self.rescan(*inode),
        };
        // The file is gone, which has an event of its own.
        raised.or_else(|it| matches!(it, Errno::STALE | Errno::NOENT).then_some(()).ok_or(it))
    }

    /// A watch keeps its inode in the kernel, but not its dentry, and a handle cannot open a directory that has
    /// none. Such a directory gets a dentry in the echo directory, until its own name is next looked up.
    fn open(&self, inode: InodeId) -> Result<OwnedFd> {
        let number = FileId { volume: self.volume, inode }.number();
        sys::open_node(number).or_else(|_| {
            find(Finding::Truth)?;
            look_up(&self.directory, number.to_string())
        })
    }

    fn at(&self, place: &Place, call: impl Fn(BorrowedFd, &[u8]) -> Result<()>) -> Result<()> {
        let (dir, name) = (self.open(place.dir)?, place.name.as_bytes());
        match call(dir.as_fd(), name) {
            // If that directory has left the name, a true lookup frees it.
            Err(Errno::NOMEM) => {
                find(Finding::Truth)?;
                _ = look_up(&dir, name);
                call(dir.as_fd(), name)
            }
            result => result,
        }
    }

    fn at_end(
        &self,
        end: Option<&Place>,
        call: impl Fn(BorrowedFd, &[u8]) -> Result<()>,
    ) -> Result<()> {
        match end {
            Some(place) => self.at(place, call),
            None => call(self.directory.as_fd(), b"elsewhere"),
        }
    }

    fn touch(&self, subject: &Subject, access_nanos: i64) -> Result<()> {
        match subject {
            Subject::Named(place) => {
                let dir = self.open(place.dir)?;
                find(Finding::Truth)?;
                set_times(&look_up(dir, place.name.as_bytes())?, access_nanos)
            }
            Subject::Itself(inode) => {
                let file = self.open(*inode)?;
                touch_itself(&file, access_nanos)?;
                if is_removed(&file)? { self.drop_dentries(file) } else { Ok(()) }
            }
        }
    }

    pub fn has_removed(&self) -> bool {
        !self.removed.borrow().is_empty()
    }

    /// Drops the dentries of removed files that have come within reach. One that a program has open hides the
    /// older ones until it is closed.
    pub fn drop_removed(&self) {
        for number in self.removed.take() {
            match sys::open_node(number).map_err(|error| errno(&error)) {
                Err(Errno::STALE) => continue,
                Ok(dir) if kind_of(&dir) == Ok(FileType::Directory) => {
                    _ = drop_children(number, &dir);
                }
                Ok(file) if path_of(&file).is_ok_and(|it| !is_dropped(&it)) => {
                    _ = self.drop_dentries(file);
                }
                _ => {}
            }
            self.removed.borrow_mut().insert(number);
        }
    }

    /// The kernel raises `IN_DELETE_SELF` as it drops the last dentry, which a failed lookup makes it do.
    /// A file can have a dentry for each of its former names, and its handle leads to one at a time.
    fn drop_dentries(&self, mut file: OwnedFd) -> Result<()> {
        let (number, kind, mut last) = (cached(&file)?.stx_ino, kind_of(&file)?, None);
        self.removed.borrow_mut().insert(number);
        loop {
            let path = path_of(&file)?;
            if last.as_ref() == Some(&path) {
                return Ok(());
            }
            drop(file);
            let path = last.insert(path);
            self.drop_dentry((number, kind), path)?;
            _ = drop_from_parent(number, path);
            match (kind != FileType::Directory).then(|| sys::open_node(number)) {
                Some(Ok(next)) => file = next,
                _ => return Ok(()),
            }
        }
    }

    /// The dentry has a name of the file's own, or is in the echo directory. We must not have it open: the walk may
    /// drop a directory above it, and a dentry that is in use then stays where no path leads.
    fn drop_dentry(&self, (number, kind): (u64, FileType), path: &CStr) -> Result<()> {
        find(Finding::Truth)?;
        _ = fs::openat2(fs::CWD, path, PATH_ONLY, Mode::empty(), ResolveFlags::NO_SYMLINKS);
        // An echo may have left a dentry inside a directory just as its name was dropped.
        if kind == FileType::Directory && is_dropped(path) {
            _ = sys::open_node(number).map(|dir| drop_children(number, &dir));
        }
        find(Finding::Nothing)?;
        _ = look_up(&self.directory, number.to_string());
        Ok(())
    }

    fn rescan(&self, inode: InodeId) -> Result<()> {
        let (file, [first, second]) = (self.open(inode)?, RESCAN_NAMES);
        touch_itself(&file, UTIME_OMIT)?;
        touch_itself(&file, 0)?;
        // The dentry of a name inside would keep a removed directory's own from being dropped.
        if is_removed(&file)? {
            return self.drop_dentries(file);
        } else if kind_of(&file)? != FileType::Directory {
            return Ok(());
        }
        let come_and_go = || {
            find(Finding::Nothing)?;
            create(file.as_fd(), first.as_bytes())?;
            find(Finding::File)?;
            fs::renameat(&file, first, &file, second)?;
            fs::unlinkat(&file, second, AtFlags::empty())
        };
        // Somebody has made a directory of such a name, and another rescan would fail too.
        come_and_go().or_else(|error| (error == Errno::NOMEM).then_some(()).ok_or(error))
    }
}

/// Drops a dentry that still has this path, since a program kept it while a directory above it was dropped.
fn drop_from_parent(node: u64, path: &CStr) -> Result<()> {
    let file = sys::open_node(node).map_err(|it| errno(&it))?;
    if is_dropped(path) || *path_of(&file)? != *path {
        return Ok(());
    }
    find(Finding::TruthInRemoved)?;
    let parent = if kind_of(&file)? == FileType::Directory {
        look_up(&file, "..")?
    } else {
        let parent = sys::parent_node(file.as_fd()).or_else(|_| parent_by_event(&file));
        find(Finding::TruthInRemoved)?;
        parent.and_then(sys::open_handle).map_err(|it| errno(&it))?
    };
    look_up(parent, path.to_bytes().rsplit(|&it| it == b'/').next().unwrap_or_default()).map(drop)
}

/// Does the job of [`sys::parent_node`] before Linux 6.13. A fanotify event names the parent of the dentry
/// that it came through. A watch on the file gets one more `IN_ATTRIB`.
fn parent_by_event(file: &OwnedFd) -> std::io::Result<(u64, u32)> {
    let flags = libc::FAN_REPORT_DIR_FID | libc::FAN_NONBLOCK | libc::FAN_CLOEXEC;
    let group = sys::fanotify_init(flags, 0)?;
    let link = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
    find(Finding::File)?;
    sys::fanotify_mark(
        group.as_fd(),
        libc::FAN_MARK_ADD,
        libc::FAN_ATTRIB,
        fs::CWD,
        link.as_ref(),
    )?;
    touch_itself(file, 0)?;
    // The event has 6 words, the record's header 3 and the handle's 2. The node's id follows, in two halves, and its generation.
    let mut event = [0_u32; 64];
    rustix::io::read(&group, event.as_mut_bytes())?;
    Ok((u64::from(event[11]) << 32 | u64::from(event[12]), event[13]))
}

/// Frees the unused dentries in a removed directory, which keep its own. One stays if its file was open when the
/// directory's name was dropped, and no echo has moved it. The kernel frees them only as it drops a name, so the directory
/// gets one again. That is in its last parent, so that `..` stays right for those who are inside.
fn drop_children(node: u64, dir: &OwnedFd) -> Result<()> {
    let name = format!("{REMOVED_PREFIX}{node}");
    find(Finding::Removed)?;
    let parent = look_up(dir, "..")?;
    look_up(&parent, &name)?;
    find(Finding::TruthInRemoved)?;
    look_up(&parent, &name).map(drop)
}

/// The kernel reports a change of the modification time alone as a write.
fn set_times(file: &OwnedFd, access_nanos: i64) -> Result<()> {
    let last_access = Timespec { tv_sec: 0, tv_nsec: access_nanos };
    let times = Timestamps { last_access, last_modification: Timespec::default() };
    fs::utimensat(file, "", &times, AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW)
}

/// The same for a file that may be gone.
fn touch_itself(file: &OwnedFd, access_nanos: i64) -> Result<()> {
    find(match kind_of(file)? {
        FileType::RegularFile => Finding::File,
        FileType::Directory => Finding::Directory,
        _ => Finding::Truth,
    })?;
    set_times(file, access_nanos)
}

/// Opens a name itself, and never what is mounted on it or what it links to.
fn look_up(dir: impl AsFd, name: impl rustix::path::Arg) -> Result<OwnedFd> {
    fs::openat2(dir, name, PATH_ONLY, Mode::empty(), ResolveFlags::NO_XDEV)
}

/// Chooses what this thread's lookups find.
fn find(finding: Finding) -> Result<()> {
    sys::set_file_system_group(finding as u32).then_some(()).ok_or(Errno::PERM)
}

const fn phantom(is_directory: bool) -> Finding {
    if is_directory { Finding::Directory } else { Finding::File }
}

fn create(dir: BorrowedFd, name: &[u8]) -> Result<()> {
    fs::mknodat(dir, name, FileType::RegularFile, Mode::RWXU, 0)
}

fn path_of(file: &OwnedFd) -> Result<CString> {
    fs::readlink(format!("/proc/thread-self/fd/{}", file.as_raw_fd()), Vec::new())
}

fn is_dropped(path: &CStr) -> bool {
    path.to_bytes().ends_with(b" (deleted)")
}

fn is_removed(file: &OwnedFd) -> Result<bool> {
    Ok(cached(file)?.stx_nlink == 0)
}

fn kind_of(file: &OwnedFd) -> Result<FileType> {
    Ok(FileType::from_raw_mode(cached(file)?.stx_mode.into()))
}

fn cached(file: &OwnedFd) -> Result<Statx> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    fs::statx(file, "", flags, StatxFlags::BASIC_STATS)
}

fn errno(error: &std::io::Error) -> Errno {
    Errno::from_io_error(error).unwrap_or(Errno::IO)
}
