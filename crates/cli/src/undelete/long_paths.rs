//! Reaches files whose paths are too long for one system call.

use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{Mode, OFlags};

/// A path of this length leaves room for two more names.
const STEP: usize = 3072;
/// As for a restore. The time for a deeper tree would grow with the square of its depth.
pub const DEPTH_MAX: usize = 2048;
pub const BYTES_MAX: usize = 64 << 10;

pub fn is_too_long(path: &Path) -> bool {
    path.as_os_str().len() > BYTES_MAX || path.iter().count() > DEPTH_MAX
}

/// Makes a call with a short path that leads to the same file.
pub fn reach<T>(path: &Path, call: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let (mut short, mut way) = (PathBuf::new(), Vec::new());
    for name in path {
        if short.as_os_str().len() > STEP {
            let dir = rustix::fs::open(&short, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            short = format!("/proc/self/fd/{}", dir.as_raw_fd()).into();
            way.push(dir);
        }
        short.push(name);
    }
    call(&short)
}

pub fn symlink_metadata(path: &Path) -> io::Result<fs::Metadata> {
    reach(path, Path::symlink_metadata)
}
