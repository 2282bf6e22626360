//! Keeps the path of each lazy file, so that an upgrade can give the real descriptor that path in `/proc`.
//!
//! A kept path is only a hint, since the upgrade checks that it leads to the file. One that starts at the
//! working directory stays relative until the process leaves that.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::{CWD, readlinkat_raw};
use rustix::path::DecInt;

use crate::descriptors::lazy;
use crate::mounts::ShortPath;
use crate::paths::At;
use crate::process::Process;
use crate::table::{KEPT_PATH_MAX, Lazy, LazyFile};

type Path = ShortPath<KEPT_PATH_MAX>;

static IS_OFF: AtomicBool = AtomicBool::new(false);

/// Is for a program that renames files while it has hundreds open, and never looks for their paths in `/proc`.
/// Each rename would otherwise look at every one.
pub fn keep_no_paths() {
    IS_OFF.store(true, Relaxed);
}

/// Keeps the path by which a file has been opened.
#[inline(never)]
pub fn opened(file: &Lazy, at: At) {
    if IS_OFF.load(Relaxed) {
        file.keep_path(b"");
    } else if at.1.starts_with(b"/") || at.0.as_raw_fd() == libc::AT_FDCWD {
        file.keep_path(at.1);
    } else if let Some(path) = absolute(at) {
        file.keep_path(path.as_bytes());
    }
}

/// Makes the kept paths absolute, or drops them. From the next working directory they would lead
/// elsewhere, and an upgrade could wait for a file system that the file has nothing to do with.
pub fn before_chdir() {
    for (file, path) in kept_paths().filter(|(_, path)| !path.as_bytes().starts_with(b"/")) {
        keep(file, &path, absolute(At(CWD, path.as_bytes())).as_ref());
    }
}

/// Follows this process's own rename of a lazy file, or of a directory above one.
#[inline(never)]
pub fn renamed(from: At, to: At) {
    let name = names(from.1).next_back();
    for (file, path) in kept_paths().filter(|it| names(it.1.as_bytes()).any(|it| Some(it) == name))
    {
        let (Some(full), Some(from)) = (absolute(At(CWD, path.as_bytes())), absolute(from)) else {
            continue;
        };
        if let Some(below) = full.as_bytes().strip_prefix(from.as_bytes())
            && (below.is_empty() || below.starts_with(b"/"))
        {
            keep(file, &path, absolute(to).and_then(|to| join(to.as_bytes(), below)).as_ref());
        }
    }
}

/// The lazy files that have a path. A reference to one would keep its `flock` past another thread's close.
fn kept_paths() -> impl Iterator<Item = (&'static LazyFile, Path)> {
    let process = Process::get().filter(|_| !IS_OFF.load(Relaxed));
    let files = process.into_iter().flat_map(|process| process.table.placeholders());
    files.filter_map(|(_, file)| Some((file, kept(file)?)))
}

fn kept(file: &LazyFile) -> Option<Path> {
    Path::collect(file.kept_bytes()).filter(|it| !it.as_bytes().is_empty())
}

/// Replaces a path, unless the file's place has passed to a file with another.
fn keep(file: &LazyFile, old: &Path, new: Option<&Path>) {
    if file.kept_bytes().eq(old.as_bytes().iter().copied()) {
        let path = new.map(Path::as_bytes).filter(|it| it.len() < KEPT_PATH_MAX);
        file.keep_path(path.unwrap_or_default());
    }
}

fn names(path: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."))
}

/// An absolute path, with one slash before each name.
fn join(above: &[u8], below: &[u8]) -> Option<Path> {
    Path::collect(names(above).chain(names(below)).flat_map(|it| b"/".iter().chain(it)).copied())
}

fn absolute(At(dir, path): At) -> Option<Path> {
    if path.starts_with(b"/") {
        return join(b"", path);
    }
    let Some(dir) = lazy(dir.as_raw_fd()) else { return join(kernels_path(dir)?.as_bytes(), path) };
    let above = kept(&dir)?;
    let start =
        if above.as_bytes().starts_with(b"/") { Path::collect([]) } else { kernels_path(CWD) };
    join(join(start?.as_bytes(), above.as_bytes())?.as_bytes(), path)
}

/// The path that the kernel remembers for a directory. That takes no request to the mount.
#[inline(never)]
fn kernels_path(dir: BorrowedFd) -> Option<Path> {
    let link = if dir.as_raw_fd() == libc::AT_FDCWD {
        ShortPath::<32>::collect(*b"/proc/thread-self/cwd")
    } else {
        let number = DecInt::from_fd(dir);
        ShortPath::collect(b"/proc/thread-self/fd/".iter().chain(number.as_bytes()).copied())
    }?;
    let mut path = [0; KEPT_PATH_MAX];
    let len = readlinkat_raw(CWD, link.as_bytes(), &mut path[..]).ok()?;
    (len < KEPT_PATH_MAX && path[0] == b'/').then(|| Path::collect(path[..len].iter().copied()))?
}
