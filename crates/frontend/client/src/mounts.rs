//! The emberfs mounts that this process can see.
//!
//! A mount gets a slot in the table when it is first used. For the other mounts only a hash is
//! kept, so that a process can cheaply tell that a path or a descriptor is outside all of them.
//!
//! The table may be out of date. A missing mount only makes calls slower. If the process's mounts
//! have changed, the node refuses its paths until it has checked them again.

use std::ffi::CStr;
use std::hash::BuildHasher;
use std::ops::ControlFlow;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::RwLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_shm::{Probe, SOCKET, mount_table};
use rustc_hash::FxBuildHasher;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, open, statx};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};

use crate::connection::Retry;
use crate::sys::{BlockedSignals, NoCancellation};

/// A process that uses more mounts than this uses the rest through the kernel.
pub const MOUNTS_MAX: usize = 8;
/// Two for each mount that is not in use.
const HASHES_MAX: usize = 512;
/// How long after one look at the kernel's table a miss leads to another, in seconds.
const FRESH_FOR: u64 = 2;

/// A path that needs no allocation.
#[derive(Clone, Copy)]
pub struct ShortPath<const N: usize> {
    bytes: [u8; N],
    len: usize,
}

impl<const N: usize> ShortPath<N> {
    /// `None` if it is too long.
    pub fn collect(source: impl IntoIterator<Item = u8>) -> Option<Self> {
        let mut path = Self { bytes: [0; N], len: 0 };
        for byte in source {
            *path.bytes.get_mut(path.len)? = byte;
            path.len += 1;
        }
        Some(path)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// Which mount: its place in the table, and the `st_dev` of its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MountId {
    pub index: usize,
    pub device: u64,
}

struct Mount {
    device: u64,
    /// The user who made it.
    owner: u32,
    /// A hash of its node's socket. The kernel gives a dead mount's device to the next mount of any node.
    node: u64,
    /// `None` if it is no longer listed, as after a `chroot`. Its open files still work.
    socket: Option<ShortPath<107>>,
    /// Where all of it appears, if anywhere.
    point: Option<ShortPath<255>>,
}

impl Mount {
    /// Keeps a slot from the successor to its device, which older ids must not lead to.
    const DEAD: Self = Self { device: 0, owner: 0, node: 0, socket: None, point: None };

    fn new(device: u64, owner: u32, socket: Option<ShortPath<107>>) -> Self {
        let node = FxBuildHasher.hash_one(socket.as_ref().map(ShortPath::as_bytes));
        Self { device, owner, node, socket, point: None }
    }
}

/// The key by which a mount is looked up.
#[derive(Clone, Copy)]
enum MountKey<'a> {
    Device(u64),
    Path(&'a [u8]),
    None,
}

impl MountKey<'_> {
    fn fits(self, mount: &Mount) -> bool {
        match self {
            Self::Device(device) => device == mount.device,
            Self::Path(path) => (mount.point.as_ref())
                .and_then(|point| path.strip_prefix(point.as_bytes()))
                .is_some_and(|rest| rest.is_empty() || rest.starts_with(b"/")),
            Self::None => false,
        }
    }

    fn may_fit_one_of(self, hashes: &[u32]) -> bool {
        match self {
            Self::Device(device) => hashes.contains(&hash(&device.to_le_bytes())),
            Self::Path(path) => (1..=path.len())
                .filter(|&end| path.get(end).is_none_or(|&byte| byte == b'/'))
                .any(|end| hashes.contains(&hash(&path[..end]))),
            Self::None => false,
        }
    }
}

fn hash(bytes: &[u8]) -> u32 {
    FxBuildHasher.hash_one(bytes) as u32
}

struct Table {
    used: [Option<Mount>; MOUNTS_MAX],
    /// Of the devices and paths of the rest.
    hashes: [u32; HASHES_MAX],
    hashed: usize,
}

impl Default for Table {
    fn default() -> Self {
        Self { used: Default::default(), hashes: [0; _], hashed: 0 }
    }
}

impl Table {
    fn place(&self, test: impl Fn(Option<&Mount>) -> bool) -> Option<usize> {
        self.used.iter().position(|mount| test(mount.as_ref()))
    }

    fn vacancy(&self) -> Option<usize> {
        self.place(|mount| mount.is_none())
    }

    fn add(&mut self, mut new: Mount, wanted: MountKey) {
        for old in self.used.iter_mut().flatten() {
            if old.device == new.device && old.node != new.node {
                *old = Mount::DEAD;
            }
        }
        let known = self.place(|mount| mount.is_some_and(|mount| mount.device == new.device));
        if let Some(index) = known.or_else(|| self.vacancy().filter(|_| wanted.fits(&new))) {
            new.point = self.used[index].as_ref().and_then(|old| old.point).or(new.point);
            self.used[index] = Some(new);
        } else if self.hashed < HASHES_MAX {
            let device = hash(&new.device.to_le_bytes());
            let point = new.point.map_or(device, |point| hash(point.as_bytes()));
            self.hashes[self.hashed..][..2].copy_from_slice(&[device, point]);
            self.hashed += 2;
        }
    }
}

/// A lookup has no answer for now, most likely because another call is using the table.
pub struct Unsure;

#[derive(Default)]
pub struct Mounts {
    table: RwLock<Table>,
    /// In seconds of a monotonic clock.
    fresh_until: AtomicU64,
}

impl Mounts {
    /// The mount whose files have this `st_dev`.
    pub fn by_device(&self, device: u64) -> Option<MountId> {
        self.try_by_device(device).ok()?
    }

    /// The same, for a caller that must not take a busy table for one that lacks the mount.
    pub fn try_by_device(&self, device: u64) -> Result<Option<MountId>, Unsure> {
        Ok(self.find(MountKey::Device(device))?.map(|(id, _)| id))
    }

    /// The mount whose mount point is a prefix of an absolute path, and the rest of the path.
    pub fn by_path<'a>(&self, path: &'a [u8]) -> Option<(MountId, &'a [u8])> {
        self.find(MountKey::Path(path)).ok()?.map(|(id, len)| (id, &path[len..]))
    }

    /// Whether there is any mount at all.
    pub fn any(&self) -> bool {
        let any = |table: &Table| table.hashed > 0 || table.used.iter().any(Option::is_some);
        let any = || self.table.try_read().is_ok_and(|table| any(&table));
        any() || (self.is_stale() && self.scan() && any())
    }

    pub fn socket(&self, id: MountId, suffix: &str) -> Option<ShortPath<107>> {
        let first = self.read(id, |mount| mount.socket)?;
        ShortPath::collect(first.as_bytes().iter().copied().chain(suffix.bytes()))
    }

    /// The user who made a mount. Any user can make one, and name any node as its source.
    pub fn owner(&self, id: MountId) -> Option<u32> {
        self.read(id, |mount| Some(mount.owner))
    }

    /// Where the whole mount appears.
    pub fn point(&self, id: MountId) -> Option<ShortPath<255>> {
        self.read(id, |mount| mount.point)
    }

    /// Whether every user may search the top of a mount, and each directory above it.
    pub fn is_open_to_all(&self, id: MountId) -> bool {
        let Some(point) = self.point(id) else { return false };
        let point = point.as_bytes();
        let is_open = |end: usize| {
            let found = statx(CWD, &point[..end], AtFlags::STATX_DONT_SYNC, StatxFlags::MODE);
            found.is_ok_and(|found| found.stx_mode & 0o111 == 0o111)
        };
        (1..=point.len()).filter(|&end| point.get(end).is_none_or(|&it| it == b'/')).all(is_open)
    }

    /// Opens the path that these reserved names make, from the top of a mount.
    pub fn open_probe(
        &self,
        id: MountId,
        names: &[Probe],
        flags: OFlags,
    ) -> Result<OwnedFd, Errno> {
        let point = self.point(id).ok_or(Errno::NOENT)?;
        let names = names.iter().flat_map(|probe| b"/".iter().copied().chain(probe.name()));
        let path = point.as_bytes().iter().copied().chain(names).chain([0]);
        let path = ShortPath::<{ 256 + 2 * (1 + Probe::LEN) }>::collect(path);
        let path = path.as_ref().and_then(|path| CStr::from_bytes_with_nul(path.as_bytes()).ok());
        open(path.ok_or(Errno::NAMETOOLONG)?, flags, Mode::empty())
    }

    fn read<T>(&self, id: MountId, read: impl FnOnce(&Mount) -> Option<T>) -> Option<T> {
        // An upgrade must not fail because another thread is reading the kernel's table.
        let table = Retry::Briefly.attempt(|| self.table.try_read().ok())?;
        read(table.used[id.index].as_ref().filter(|mount| mount.device == id.device)?)
    }

    /// The mount, and the length of its path.
    fn find(&self, key: MountKey) -> Result<Option<(MountId, usize)>, Unsure> {
        let search = |table: &Table| {
            let index = table.place(|mount| mount.is_some_and(|mount| key.fits(mount)))?;
            let mount = table.used[index].as_ref()?;
            Some((
                MountId { index, device: mount.device },
                mount.point.as_ref().map_or(0, |it| it.len),
            ))
        };
        let table = self.table.try_read().map_err(|_| Unsure)?;
        if let found @ Some(_) = search(&table) {
            return Ok(found);
        }
        let is_likely = table.hashed > 0 && key.may_fit_one_of(&table.hashes[..table.hashed]);
        drop(table);
        if !is_likely && !self.is_stale() {
            return Ok(None);
        }
        self.scan_for(key).then_some(()).ok_or(Unsure)?;
        Ok(search(&*self.table.try_read().map_err(|_| Unsure)?))
    }

    fn is_stale(&self) -> bool {
        seconds() >= self.fresh_until.load(Relaxed)
    }

    /// Reads the kernel's table again, unless another call is using this one. Mounts keep their
    /// places.
    pub fn scan(&self) -> bool {
        self.scan_for(MountKey::None)
    }

    #[cold]
    #[inline(never)]
    fn scan_for(&self, wanted: MountKey) -> bool {
        let _guards = (BlockedSignals::new(), NoCancellation::new());
        let Ok(mut table) = self.table.try_write() else { return false };
        // The first is of the main thread, which may have exited.
        let open = |path| open(path, OFlags::CLOEXEC, Mode::empty());
        let file = open(c"/proc/self/mountinfo").or_else(|_| open(c"/proc/thread-self/mountinfo"));
        self.fresh_until.store(seconds() + FRESH_FOR, Relaxed);
        // A shortage of descriptors says nothing about the mounts, which lazy files still need.
        if matches!(file, Err(Errno::MFILE | Errno::NFILE)) {
            return false;
        }
        table.hashed = 0;
        for mount in table.used.iter_mut().flatten() {
            (mount.socket, mount.point) = (None, None);
        }
        let Ok(file) = file else { return true };
        let _ = mount_table::read(file.as_fd(), |line| {
            let Some((node, owner)) = line.node.zip(line.owner) else {
                return ControlFlow::Continue(());
            };
            let socket = ShortPath::collect(node.bytes().chain(*b"/").chain(SOCKET.bytes()));
            let point =
                ShortPath::collect(line.point.bytes()).filter(|_| line.is_whole() && line.plain);
            table.add(Mount { point, ..Mount::new(line.device, owner, socket) }, wanted);
            ControlFlow::Continue(())
        });
        if table.vacancy().is_none() {
            match table.place(|mount| mount.is_some_and(|mount| mount.socket.is_none())) {
                Some(gone) => table.used[gone] = None,
                None => table.hashed = 0,
            }
        }
        true
    }
}

fn seconds() -> u64 {
    clock_gettime(ClockId::MonotonicCoarse).tv_sec.cast_unsigned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mounts_id_does_not_lead_to_another_node_whose_mount_has_taken_its_device() {
        let mounts = Mounts { fresh_until: u64::MAX.into(), ..Mounts::default() };
        let list = |socket: &str, point: &str| {
            let (socket, point) =
                (ShortPath::collect(socket.bytes()), ShortPath::collect(point.bytes()));
            mounts
                .table
                .write()
                .unwrap()
                .add(Mount { point, ..Mount::new(40, 0, socket) }, MountKey::Device(40));
        };
        list("/run/mail/socket", "/mail");
        let (mail, _) = mounts.by_path(b"/mail/inbox").unwrap();
        list("/run/news/socket", "/news");

        assert!(mounts.socket(mail, "").is_none());
        assert!(mounts.by_path(b"/mail/inbox").is_none());
        assert_ne!(mounts.by_device(40).unwrap(), mail);
    }
}
