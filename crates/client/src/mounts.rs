//! The emberfs mounts that this process can see.
//!
//! The table may be out of date. A mount that is missing from it is only slower, and the node
//! refuses a path from a process whose mounts have changed until it has looked again.

use std::os::fd::AsFd;
use std::sync::RwLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_channel::{SOCKET, mount_table};
use rustix::fs::{Mode, OFlags, open};
use rustix::time::{ClockId, clock_gettime};

/// Further mounts are used through the kernel. A server has one, but a machine that runs development
/// clusters has one for each of their nodes.
pub const MOUNTS_MAX: usize = 32;
/// How long after one look at the kernel's table a miss leads to another, in seconds.
const FRESH_FOR: u64 = 3;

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
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct MountId {
    pub index: usize,
    pub device: u64,
}

struct Mount {
    device: u64,
    /// `None` if it is no longer listed, as after a `chroot`. Its open files still work.
    socket: Option<ShortPath<107>>,
    /// Where all of it appears, if anywhere.
    point: Option<ShortPath<255>>,
}

#[derive(Default)]
pub struct Mounts {
    table: RwLock<[Option<Mount>; MOUNTS_MAX]>,
    /// In seconds of a monotonic clock.
    fresh_until: AtomicU64,
}

impl Mounts {
    /// The mount whose files have this `st_dev`.
    pub fn by_device(&self, device: u64) -> Option<MountId> {
        self.find(|mount| (mount.device == device).then_some(())).map(|(id, ())| id)
    }

    /// The mount that an absolute path leads into by its spelling, and the rest of the path.
    pub fn by_path<'a>(&self, path: &'a [u8]) -> Option<(MountId, &'a [u8])> {
        self.find(|mount| {
            let rest = path.strip_prefix(mount.point.as_ref()?.as_bytes())?;
            (rest.is_empty() || rest.starts_with(b"/")).then_some(rest)
        })
    }

    /// Whether there is any mount at all.
    pub fn any(&self) -> bool {
        self.find(|_| Some(())).is_some()
    }

    pub fn socket(&self, id: MountId) -> Option<ShortPath<107>> {
        self.read(id, |mount| mount.socket)
    }

    /// The path of a name in a mount's top directory, with its NUL.
    pub fn path_of(&self, id: MountId, name: &[u8]) -> Option<ShortPath<320>> {
        self.read(id, |mount| {
            let point = mount.point.as_ref()?.as_bytes();
            ShortPath::collect([point, b"/", name, b"\0"].into_iter().flatten().copied())
        })
    }

    fn read<T>(&self, id: MountId, read: impl FnOnce(&Mount) -> Option<T>) -> Option<T> {
        read(self.table.try_read().ok()?[id.index].as_ref().filter(|it| it.device == id.device)?)
    }

    fn find<T>(&self, test: impl Fn(&Mount) -> Option<T>) -> Option<(MountId, T)> {
        let search = || {
            self.table.try_read().ok()?.iter().enumerate().find_map(|(index, mount)| {
                let mount = mount.as_ref()?;
                Some((MountId { index, device: mount.device }, test(mount)?))
            })
        };
        search().or_else(|| {
            (seconds() >= self.fresh_until.load(Relaxed) && self.scan()).then(search)?
        })
    }

    /// Reads the kernel's table again, unless another call is using this one. Mounts keep their
    /// places.
    #[cold]
    #[inline(never)]
    pub fn scan(&self) -> bool {
        let Ok(mut table) = self.table.try_write() else { return false };
        self.fresh_until.store(seconds() + FRESH_FOR, Relaxed);
        for mount in table.iter_mut().flatten() {
            (mount.socket, mount.point) = (None, None);
        }
        let Ok(file) = open(c"/proc/self/mountinfo", OFlags::CLOEXEC, Mode::empty()) else {
            return true;
        };
        let _ = mount_table::read(file.as_fd(), |line| {
            let Some(node) = line.node else { return };
            let device = line.device;
            let place = |test: &dyn Fn(Option<&Mount>) -> bool| {
                table.iter().position(|it| test(it.as_ref()))
            };
            let index = place(&|mount| mount.is_some_and(|mount| mount.device == device))
                .or_else(|| place(&|mount| mount.is_none()))
                .or_else(|| place(&|mount| mount.is_some_and(|mount| mount.socket.is_none())));
            let Some(entry) = index.map(|index| &mut table[index]) else { return };
            let here =
                || ShortPath::collect(line.point.bytes()).filter(|_| line.whole && line.plain);
            let point = entry.as_ref().and_then(|mount| mount.point).or_else(here);
            let socket = ShortPath::collect(node.bytes().chain(*b"/").chain(SOCKET.bytes()));
            *entry = Some(Mount { device, socket, point });
        });
        true
    }
}

fn seconds() -> u64 {
    clock_gettime(ClockId::MonotonicCoarse).tv_sec.cast_unsigned()
}
