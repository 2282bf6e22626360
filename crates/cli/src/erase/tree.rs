//! Walks a user's tree, however deep, with one open directory and without recursion.

use std::ffi::{OsStr, OsString};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, fstat, openat, statat};
use rustix::io::Errno;

use crate::show::safe;

/// Beyond this length, a path that is shown leaves out the directories before its last name.
const SHOWN_MAX: usize = 1024;

pub struct Entry {
    pub name: OsString,
    pub shown: PathBuf,
    pub number: u64,
    pub is_directory: bool,
}

/// Calls `enter` for `top`, if it exists, and for all that is below it. Calls `leave` for each with its
/// directory, once all that it holds has been left. It follows no symbolic link.
pub fn walk(
    top: &Path,
    mut enter: impl FnMut(&Entry) -> Result<()>,
    leave: impl Fn(&OwnedFd, &Entry) -> rustix::io::Result<()>,
) -> Result<()> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let (above, name) = top.parent().zip(top.file_name()).context("the path has no name")?;
    let found = match rustix::fs::lstat(top) {
        Err(Errno::NOENT) => return Ok(()),
        found => found.with_context(|| safe(top))?,
    };
    let (number, is_directory) = (found.st_ino, FileType::from_raw_mode(found.st_mode).is_dir());
    let mut left = vec![Entry { name: name.into(), shown: top.into(), number, is_directory }];
    let (mut dir, mut way) = (rustix::fs::open(above, flags, Mode::empty())?, Vec::new());
    loop {
        let entry = if let Some(entry) = left.pop() {
            enter(&entry)?;
            if entry.is_directory {
                let number = fstat(&dir)?.st_ino;
                let shown = || safe(&entry.shown);
                dir = openat(&dir, &entry.name, flags, Mode::empty()).with_context(shown)?;
                let inside = list(&dir, &entry.shown).with_context(shown)?;
                way.push((number, std::mem::replace(&mut left, inside), entry));
                continue;
            }
            entry
        } else if let Some((number, rest, entry)) = way.pop() {
            (dir, left) = (openat(&dir, "..", flags, Mode::empty())?, rest);
            ensure!(fstat(&dir)?.st_ino == number, "{} has been moved", safe(&entry.shown));
            entry
        } else {
            return Ok(());
        };
        leave(&dir, &entry).with_context(|| safe(&entry.shown))?;
    }
}

fn list(dir: &OwnedFd, shown: &Path) -> rustix::io::Result<Vec<Entry>> {
    let start = shown.ancestors().find(|it| it.as_os_str().len() <= SHOWN_MAX).unwrap_or(shown);
    let (shown, mut all) =
        (if start == shown { start.into() } else { start.join("...") }, Vec::new());
    for entry in Dir::read_from(dir)? {
        let entry = entry?;
        let name = OsStr::from_bytes(entry.file_name().to_bytes());
        if name == "." || name == ".." {
            continue;
        }
        let kind = match entry.file_type() {
            FileType::Unknown => {
                FileType::from_raw_mode(statat(dir, name, AtFlags::SYMLINK_NOFOLLOW)?.st_mode)
            }
            kind => kind,
        };
        let (shown, number) = (shown.join(name), entry.ino());
        all.push(Entry { name: name.into(), shown, number, is_directory: kind.is_dir() });
    }
    Ok(all)
}
