//! The mount as processes see it. Those with the same mount namespace and root directory share one
//! reading of their mount table, and one descriptor that reports its changes.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, Weak};

use emberfs_shm::mount_table;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, SeekFrom, StatxFlags, makedev, seek, statx};

use crate::credentials::Host;
use crate::shares::{Held, Tenant};

/// A process that sees this many mounts is declined: reading its table would block the engine.
const MOUNTS_MAX: usize = 512;

/// A file on a mount.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FileLocation {
    pub mount: u64,
    pub device: u64,
    pub inode: u64,
}

impl FileLocation {
    /// Uses only cached attributes. A request to the file system could deadlock, since this thread
    /// may be the one that serves it.
    pub fn of(dir: impl AsFd, path: impl rustix::path::Arg) -> rustix::io::Result<Self> {
        let wanted = StatxFlags::INO | StatxFlags::MNT_ID;
        let found = statx(dir, path, AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH, wanted)?;
        let device = makedev(found.stx_dev_major, found.stx_dev_minor);
        Ok(Self { mount: found.stx_mnt_id, device, inode: found.stx_ino })
    }
}

/// What a process sees of the mount.
#[derive(PartialEq, Eq)]
pub struct View {
    /// The ids of the mounts that show the whole file system. Empty if any is restricted or has
    /// another mount on top, because a probe does not show which one it came through.
    pub mounts: Vec<u64>,
    /// The mount point, if there is exactly one.
    pub point: Option<Arc<[u8]>>,
    /// The mounts on the way to them.
    above: Vec<u64>,
}

/// A mount namespace, and a root directory.
pub type Standpoint = (FileLocation, FileLocation);

/// The mount table of one standpoint. Its descriptor keeps both parts of that from being reused.
pub struct MountTable {
    pub root: FileLocation,
    file: OwnedFd,
    _held: Held,
    /// A poll consumes the event that it reports, so it is made under this lock.
    view: Mutex<Option<Arc<View>>>,
}

/// The mount tables of a node's processes. Each lasts as long as one of those processes uses it.
#[derive(Default)]
pub struct MountTables(Mutex<HashMap<Standpoint, Weak<MountTable>>>);

impl MountTables {
    /// The table of a standpoint. `open` is called if no other process has the same.
    pub fn of(
        &self,
        standpoint: Standpoint,
        open: impl FnOnce() -> Option<(OwnedFd, Held)>,
    ) -> Option<Arc<MountTable>> {
        let known = emberfs_spin::lock(&self.0).get(&standpoint).and_then(Weak::upgrade);
        known.or_else(|| {
            let ((file, held), (_, root)) = (open()?, standpoint);
            let table = Arc::new(MountTable { root, file, _held: held, view: None.into() });
            let mut all = emberfs_spin::lock(&self.0);
            all.retain(|_, table| table.strong_count() > 0);
            all.insert(standpoint, Arc::downgrade(&table));
            Some(table)
        })
    }
}

impl MountTable {
    /// The present view. Any user can fill the mount table of their own namespace with long lines, so
    /// reading it again is charged to the tenant that asks.
    pub fn view(&self, tenant: Tenant, host: &mut Host) -> Option<Arc<View>> {
        let mut view = emberfs_spin::lock(&self.view);
        let changes = &mut [PollFd::new(&self.file, PollFlags::PRI)];
        if poll(changes, Some(&Timespec::default())) != Ok(0) || view.is_none() {
            let device = host.device;
            *view = host.shares.spend(tenant, || self.read(device)).flatten().map(Arc::new);
        }
        view.clone()
    }

    /// The kernel lists only the mounts that are beneath the root directory.
    fn read(&self, device: u64) -> Option<View> {
        let (mut ours, mut all, mut plain) = (Vec::new(), Vec::new(), true);
        let mut allowance = MOUNTS_MAX;
        let visit = |line: mount_table::Line| {
            let point: Arc<[u8]> = line.point.bytes().collect();
            if line.device == device && line.is_whole() {
                ours.push((line.id, point.clone()));
                plain &= line.plain;
            }
            all.push((line.id, line.parent, point));
            allowance -= 1;
            if allowance == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        seek(&self.file, SeekFrom::Start(0)).ok()?;
        mount_table::read(self.file.as_fd(), visit).ok()?;
        let is_covered = all.iter().any(|(_, parent, _)| ours.iter().any(|(id, _)| id == parent));
        if !plain || is_covered || allowance == 0 {
            ours.clear();
        }
        all.retain(|(.., path)| ours.iter().any(|(_, point)| point.starts_with(path)));
        Some(View {
            mounts: ours.iter().map(|&(id, _)| id).collect(),
            point: ours.pop().filter(|_| ours.is_empty()).map(|(_, point)| point),
            above: all.iter().map(|&(id, ..)| id).collect(),
        })
    }
}
