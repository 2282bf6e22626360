//! Finds out whether a process has inherited an open file, which the kernel never tells the daemon.
//!
//! This can wait for a prober, or for a process that is in `execve`. Either may be waiting for the
//! mount, so no engine thread may call it.

use std::path::Path;
use std::process::Command;
use std::{fs, io};

use emberfs_host::observe;
use emberfs_types::FileId;
use emberfs_types::descent::Unknown;
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};

use crate::{Identity, identity, sys};

/// A process's descriptors for the files of one mount.
#[derive(Debug)]
pub struct Descriptors {
    pid: u32,
    /// `None` if they cannot be seen.
    open: Option<Vec<(u32, FileId)>>,
    /// That is so only for lack of memory or descriptors.
    is_unknown: bool,
}

impl Descriptors {
    /// Reads the descriptors that a process has now.
    pub fn of(pid: u32, mount: &Path) -> Self {
        let unseen = Self { pid, open: None, is_unknown: false };
        device_of(mount).map_or(unseen, |device| Self::on_device(pid, device))
    }

    /// The same, for a mount that may have ended.
    pub fn on_device(pid: u32, device: u64) -> Self {
        let Ok(pid) = live_thread(pid) else { return Self { pid, open: None, is_unknown: true } };
        let open = match list(pid, device) {
            Err(error) if pid != 0 && error.kind() == io::ErrorKind::NotFound => {
                Ok(Some(Vec::new()))
            }
            listed => observe(listed),
        };
        Self { pid, is_unknown: open.is_err(), open: open.unwrap_or_default() }
    }

    /// Fails if the listing is worth repeating.
    pub fn known(self) -> Result<Self, Unknown> {
        if self.is_unknown { Err(Unknown) } else { Ok(self) }
    }

    /// Whether the process is seen to have any.
    pub fn has_any(&self) -> bool {
        self.open.as_ref().is_some_and(|open| !open.is_empty())
    }

    /// The files that the process is seen to have open.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.open.iter().flatten().map(|&(_, file)| file)
    }

    /// Whether the process is seen to have one for this file.
    pub fn has(&self, file: FileId) -> bool {
        self.on(file).next().is_some()
    }

    fn on(&self, file: FileId) -> impl Iterator<Item = (u32, u32)> {
        self.open.iter().flatten().filter(move |it| it.1 == file).map(|&(fd, _)| (self.pid, fd))
    }

    /// Leaves out all descriptors but one.
    #[must_use]
    pub fn only(mut self, fd: u32) -> Self {
        self.open.iter_mut().for_each(|open| open.retain(|it| it.0 == fd));
        self
    }

    /// Has a prober find out which open files the process has on `files`. That fails if the node may
    /// not trace the process.
    pub fn identify(
        &self,
        files: &[FileId],
        mount: &Path,
        prober: Command,
    ) -> Option<Vec<Identity>> {
        let mut open = self.open.clone()?;
        open.retain(|(_, file)| files.contains(file));
        identity::probe(prober, (self.pid, device_of(mount).ok()?), &open)
    }

    /// Whether the process may share an open file through which `taker`, unless it has exited, once
    /// locked `file`. If the taker no longer has the file open, any descriptor for it may be that one.
    pub fn may_share(&self, file: FileId, taker: Option<&Self>) -> bool {
        let takers: Vec<_> = taker.iter().flat_map(|taker| taker.on(file)).collect();
        if self.open.is_none() {
            return taker.is_none_or(|taker| taker.open.is_some() && takers.is_empty());
        }
        self.on(file).any(|own| {
            takers.is_empty()
                || takers.iter().any(|&other| sys::is_same_open_file(own, other).unwrap_or(true))
        })
    }
}

/// A thread that shows the process's descriptors. The main thread shows none once it has ended.
fn live_thread(pid: u32) -> Result<u32, Unknown> {
    let threads =
        observe(fs::read_dir(format!("/proc/{pid}/task")))?.into_iter().flatten().flatten();
    for tid in threads.filter_map(|it| it.file_name().to_str()?.parse().ok()) {
        let all = observe(fs::read_dir(format!("/proc/{pid}/task/{tid}/fd")))?;
        if all.is_some_and(|mut all| all.next().is_some()) {
            return Ok(tid);
        }
    }
    Ok(pid)
}

/// The device number of a path's file system. No request is made of that file system.
pub fn device_of(path: &Path) -> io::Result<u64> {
    Ok(device(&cached(path, AtFlags::empty())?))
}

fn cached(path: &Path, flags: AtFlags) -> rustix::io::Result<Statx> {
    statx(CWD, path, flags | AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::MODE)
}

fn device(stat: &Statx) -> u64 {
    rustix::fs::makedev(stat.stx_dev_major, stat.stx_dev_minor)
}

fn list(pid: u32, ours: u64) -> io::Result<Vec<(u32, FileId)>> {
    let mut open = Vec::new();
    for entry in fs::read_dir(format!("/proc/{pid}/fd"))? {
        let entry = entry?;
        let Some(fd) = entry.file_name().to_str().and_then(|it| it.parse().ok()) else { continue };
        match cached(&entry.path(), AtFlags::empty()) {
            // The link of an `O_PATH` descriptor, which can have no lock, gives no access.
            Ok(file) if device(&file) == ours => {
                let link = cached(&entry.path(), AtFlags::SYMLINK_NOFOLLOW);
                let has_access = link.is_ok_and(|link| link.stx_mode & 0o600 != 0);
                open.extend(has_access.then_some((fd, FileId::from_number(file.stx_ino))));
            }
            // Another user's FUSE mount refuses `statx` too, but then the link itself can be read.
            Err(rustix::io::Errno::ACCESS) => {
                if let Err(error) = fs::read_link(entry.path())
                    && error.kind() == io::ErrorKind::PermissionDenied
                {
                    return Err(error);
                }
            }
            _ => {}
        }
    }
    Ok(open)
}
