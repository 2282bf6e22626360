//! A process's credentials and its view of the mount, as the kernel reports them (R16).
//!
//! An authentication probe shows that the process could reach the top of the mount with the
//! credentials that it had at the time. A call on a path is served only under credentials that have
//! passed a probe.
//!
//! User and group ids are read from a pidfd for every call, after the call was published. Groups,
//! capabilities, root directory and mounts can only be read from `/proc`, which costs more than the
//! rest of a call. They are read when the ids or the library's [`Hints::version`] have changed, and
//! at least every [`RECHECK_AFTER`].
//!
//! A channel must also not *gain* a privilege through `exec`. So it is valid only while its process
//! still has the channel's [`ExecCookie`].
//!
//! All of a process's channels share one [`Authenticator`], so `/proc` is read no more often for a
//! process that uses many shards.

use std::io;
use std::ops::ControlFlow;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use emberfs_host::ProcStatus;
use emberfs_shm::{ExecCookie, Hints, Outcome, Start, mount_table};
use emberfs_types::{Caller, FileId, Instant, ProcessId};
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, fstat, makedev, open, openat, statx};
use rustix::process::{PidfdFlags, pidfd_open};
use rustix::thread::CapabilitySet;

use crate::channel::ChannelId;
use crate::shares::{Shares, Tenant};
use crate::sys::{self, Ids};

/// A process that sees this many mounts is declined: reading its table would block the engine.
const MOUNTS_MAX: usize = 512;

/// The longest that a change which bypasses the C library can go unnoticed.
const RECHECK_AFTER: Duration = Duration::from_millis(10);
/// How many sets of credentials a process can switch between without a further probe.
const PROBED_MAX: usize = 64;

const FS_UID: usize = 3;
const FS_GID: usize = 7;

/// The capabilities that our own permission checks assume user 0 to have.
const ROOT_CAPABILITIES: CapabilitySet = CapabilitySet::DAC_OVERRIDE
    .union(CapabilitySet::CHOWN)
    .union(CapabilitySet::FOWNER)
    .union(CapabilitySet::FSETID);

/// The node's own mount and user namespace, to compare a process's with, and the per-user time
/// budgets.
pub struct Host {
    /// The `st_dev` of the mount. Its name would not do: anyone can give a mount any name.
    pub device: u64,
    user_namespace: Option<FileLocation>,
    /// Holds the namespace open, so that the kernel does not recreate its inode for every `statx`.
    _held: Option<OwnedFd>,
    pub shares: Shares,
}

impl Host {
    pub fn of(mount: &Path) -> io::Result<Self> {
        let namespace = "/proc/self/ns/user";
        Ok(Self {
            device: FileLocation::of(CWD, mount)?.device,
            user_namespace: FileLocation::of(CWD, namespace).ok(),
            _held: open(namespace, OFlags::CLOEXEC, Mode::empty()).ok(),
            shares: Shares::default(),
        })
    }

    /// The tenant that is charged for a process that has connected as `uid`.
    pub fn tenant(&self, process: ProcessId, uid: u32) -> Tenant {
        let namespace = FileLocation::of(CWD, format!("/proc/{}/ns/user", process.pid)).ok();
        if namespace == self.user_namespace { Tenant::User(uid) } else { Tenant::Contained }
    }
}

/// A file on a mount.
#[derive(Clone, Copy, PartialEq, Eq)]
struct FileLocation {
    mount: u64,
    device: u64,
    inode: u64,
}

impl FileLocation {
    /// Uses only cached attributes. A request to the file system could deadlock, since this thread
    /// may be the one that serves it.
    fn of(dir: impl AsFd, path: impl rustix::path::Arg) -> rustix::io::Result<Self> {
        let wanted = StatxFlags::INO | StatxFlags::MNT_ID;
        let found = statx(dir, path, AtFlags::STATX_DONT_SYNC, wanted)?;
        let device = makedev(found.stx_dev_major, found.stx_dev_minor);
        Ok(Self { mount: found.stx_mnt_id, device, inode: found.stx_ino })
    }
}

#[derive(PartialEq, Eq)]
struct Identity {
    ids: Ids,
    groups: Vec<u32>,
    permitted: CapabilitySet,
    effective: CapabilitySet,
}

/// The mount, as the process sees it.
#[derive(PartialEq, Eq)]
struct View {
    root: FileLocation,
    /// The ids of the mounts that show the whole file system. Empty if any is restricted or has
    /// another mount on top, because a probe does not show which one it came through.
    mounts: Vec<u64>,
    /// The mount point, if there is exactly one.
    point: Option<Arc<[u8]>>,
    /// The mounts on the way to them.
    above: Vec<u64>,
}

/// What a call on a path may assume.
#[derive(Default)]
pub struct Credentials {
    pub caller: Caller,
    /// The process's real user and group are the caller's.
    pub is_real: bool,
    /// The process's real user is root, with the capabilities that `access` would give it.
    pub is_really_root: bool,
    pub umask: u16,
    /// Where absolute paths enter the mount.
    pub point: Option<Arc<[u8]>>,
    /// The [`Hints::version`] that they were checked for, and when they must be checked again.
    pub version: u32,
    pub until: Instant,
}

/// Credentials with which the process has reached the mount.
struct Probed {
    identity: Identity,
    umask: u16,
    /// The [`Hints::version`] when `/proc` was last read, and when that reading expires.
    version: u32,
    until: Instant,
    /// The channels whose cookies the process had at that reading.
    channels: Vec<u32>,
}

/// The authenticators of a node's processes. Each lasts as long as one of its process's channels.
#[derive(Default)]
pub struct Authenticators(Mutex<FxHashMap<ProcessId, Weak<Mutex<Authenticator>>>>);

impl Authenticators {
    pub fn of(&self, process: ProcessId, tenant: Tenant) -> Option<SharedAuthenticator> {
        let known = emberfs_spin::lock(&self.0).get(&process).and_then(Weak::upgrade);
        let shared =
            known.or_else(|| Some(Arc::new(Authenticator::new(process, tenant)?.into())))?;
        let mut all = emberfs_spin::lock(&self.0);
        if all.len() == all.capacity() {
            all.retain(|_, authenticator| authenticator.strong_count() > 0);
        }
        all.insert(process, Arc::downgrade(&shared));
        Some(SharedAuthenticator(shared))
    }
}

/// A channel's reference to the authenticator of its process.
pub struct SharedAuthenticator(Arc<Mutex<Authenticator>>);

impl SharedAuthenticator {
    pub fn lock(&self) -> MutexGuard<'_, Authenticator> {
        emberfs_spin::lock(&self.0)
    }
}

/// Finds out who a process is.
pub struct Authenticator {
    process: ProcessId,
    tenant: Tenant,
    pidfd: OwnedFd,
    dir: OwnedFd,
    status: OwnedFd,
    timers: OwnedFd,
    /// The view, and a mount table that reports any change since.
    view: Option<(View, OwnedFd)>,
    /// The most recently checked comes first.
    probed: Vec<Probed>,
    /// Whether the process had `CAP_FSETID` with these ids, and when that reading expires.
    keeps_set_id: Option<(Ids, bool, Instant)>,
}

impl Authenticator {
    fn new(process: ProcessId, tenant: Tenant) -> Option<Self> {
        let pid = emberfs_host::pid(process.pid)?;
        let dir =
            open(format!("/proc/{pid}"), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let open = |name| openat(&dir, name, OFlags::CLOEXEC, Mode::empty()).ok();
        let (status, timers) = (open("status")?, open("timers")?);
        let pidfd = pidfd_open(pid, PidfdFlags::empty()).ok()?;
        // If the pid still means this process, it did when the directory was opened.
        (fstat(&pidfd).ok()?.st_ino == process.started).then_some(())?;
        let (view, probed) = (None, Vec::new());
        Some(Self { process, tenant, pidfd, dir, status, timers, view, probed, keeps_set_id: None })
    }

    /// Notes that the process has reached the top of the mount as `caller`.
    pub fn handle_probe(&mut self, caller: &Caller, host: &mut Host) {
        self.update_view(host);
        if let Some((identity, umask)) = self.read_status()
            && (identity.ids[FS_UID], identity.ids[FS_GID]) == (caller.uid, caller.gid)
        {
            self.probed.retain(|probed| probed.identity != identity);
            self.probed.truncate(PROBED_MAX - 1);
            let (until, channels) = (Instant(0), Vec::new());
            self.probed.insert(0, Probed { identity, umask, version: 0, until, channels });
        }
    }

    /// Whether the process is root, and may write a file without clearing its set-id bits.
    pub fn may_keep_set_id(&mut self, now: Instant) -> bool {
        let ids = sys::ids(self.pidfd.as_fd()).ok();
        if ids.is_some_and(|ids| ids[FS_UID] != 0) {
            return false;
        }
        if !self.keeps_set_id.is_some_and(|(known, _, until)| Some(known) == ids && now < until) {
            self.keeps_set_id = self.read_status().map(|(Identity { ids, effective, .. }, _)| {
                let may = ids[FS_UID] == 0 && effective.contains(CapabilitySet::FSETID);
                (ids, may, now + RECHECK_AFTER)
            });
        }
        self.keeps_set_id.is_some_and(|(_, may, _)| may)
    }

    /// The credentials for a call that was published before `now`.
    pub fn check(
        &mut self,
        channel: ChannelId,
        hints: Hints,
        now: Instant,
        host: &mut Host,
    ) -> Result<Credentials, Outcome> {
        let ids = sys::ids(self.pidfd.as_fd()).ok();
        let latest = self.probed.iter().position(|probed| Some(probed.identity.ids) == ids);
        let is_fresh = |it: &Probed| {
            it.version == hints.version && now < it.until && it.channels.contains(&channel.0)
        };
        let index = match latest.filter(|&index| is_fresh(&self.probed[index])) {
            Some(index) => index,
            None => self.recheck(channel, hints.version, now, host).map(|()| 0)?,
        };
        let Probed { identity: Identity { ids, groups, permitted, effective }, umask, .. } =
            &self.probed[index];
        let (uid, gid) = (ids[FS_UID], ids[FS_GID]);
        let view = self.view.as_ref().map(|(view, _)| view).filter(|it| !it.mounts.is_empty());
        let is_usual = uid == hints.uid && (uid != 0 || effective.contains(ROOT_CAPABILITIES));
        let view = view.filter(|_| is_usual).ok_or(Outcome::Declined)?;
        let groups = Some(if uid == 0 { Vec::new() } else { groups.clone() });
        Ok(Credentials {
            caller: Caller { process: self.process, uid, gid, groups, ..Caller::default() },
            is_really_root: ids[0] == 0 && permitted.contains(ROOT_CAPABILITIES),
            is_real: (ids[0], ids[4]) == (uid, gid),
            umask: hints.umask.unwrap_or(*umask),
            point: view.point.clone(),
            version: hints.version,
            until: self.probed[index].until,
        })
    }

    /// Reads `/proc`, and moves the credentials that the process has now to the front.
    fn recheck(
        &mut self,
        channel: ChannelId,
        version: u32,
        now: Instant,
        host: &mut Host,
    ) -> Result<(), Outcome> {
        self.update_view(host);
        // In a user namespace of its own, a process's ids and capabilities mean something else.
        let status = self.read_status().filter(|_| self.view.is_some() && self.is_native(host));
        let Some((identity, umask)) = status else {
            self.probed.clear();
            return Err(Outcome::Declined);
        };
        // An `exec` deletes the cookies before it changes the ids, so read the cookies after the ids.
        let channels = ExecCookie::channels(self.timers.as_fd());
        if !channels.contains(&channel.0) {
            self.probed.iter_mut().for_each(|probed| probed.channels.clear());
            return Err(Outcome::Declined);
        }
        let index = self.probed.iter().position(|probed| probed.identity == identity);
        self.probed[..=index.ok_or(Outcome::Unproven)?].rotate_right(1);
        self.probed[0] = Probed { identity, umask, version, until: now + RECHECK_AFTER, channels };
        Ok(())
    }

    /// The file at which a path starts, if the kernel shows that the process holds it.
    pub fn locate(&self, start: Start, host: &Host) -> Option<FileId> {
        let (spot, claimed) = match start {
            Start::Mount => return Some(FileId::ROOT),
            Start::Open(..) => return None,
            Start::WorkingDirectory(file) => (FileLocation::of(&self.dir, c"cwd").ok()?, file),
            Start::Descriptor(fd, file) => {
                (FileLocation::of(&self.dir, format!("fd/{fd}")).ok()?, file)
            }
        };
        let ours = spot.device == host.device && self.view.as_ref()?.0.mounts.contains(&spot.mount);
        (ours && FileId::from_number(spot.inode) == claimed).then_some(claimed)
    }

    fn is_native(&self, host: &Host) -> bool {
        FileLocation::of(&self.dir, c"ns/user").ok() == host.user_namespace
    }

    /// Forgets all probes if the view has changed. Mounts that come and go elsewhere do not change it.
    fn update_view(&mut self, host: &mut Host) {
        let is_current = |(view, table): &(View, OwnedFd)| {
            poll(&mut [PollFd::new(table, PollFlags::PRI)], Some(&Timespec::default())) == Ok(0)
                && FileLocation::of(&self.dir, c"root") == Ok(view.root)
        };
        if self.view.as_ref().is_some_and(is_current) {
            return;
        }
        let old = self.view.take();
        let table = openat(&self.dir, "mountinfo", OFlags::CLOEXEC, Mode::empty());
        // Any user can fill the mount table of their own namespace with long lines, so reading it
        // is charged to the tenant.
        if let Some(table) = table.ok().filter(|_| self.is_native(host)) {
            let device = host.device;
            self.view = host.shares.spend(self.tenant, || self.look(table, device)).flatten();
        }
        if !matches!((&old, &self.view), (Some((old, _)), Some((new, _))) if old == new) {
            self.probed.clear();
        }
    }

    /// The kernel lists only the mounts that are beneath the process's root directory.
    fn look(&self, table: OwnedFd, device: u64) -> Option<(View, OwnedFd)> {
        let root = FileLocation::of(&self.dir, "root").ok()?;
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
        mount_table::read(table.as_fd(), visit).ok()?;
        let is_covered = all.iter().any(|(_, parent, _)| ours.iter().any(|(id, _)| id == parent));
        if !plain || is_covered || allowance == 0 {
            ours.clear();
        }
        all.retain(|(.., path)| ours.iter().any(|(_, point)| point.starts_with(path)));
        let view = View {
            root,
            mounts: ours.iter().map(|&(id, _)| id).collect(),
            point: ours.pop().filter(|_| ours.is_empty()).map(|(_, point)| point),
            above: all.iter().map(|&(id, ..)| id).collect(),
        };
        Some((view, table))
    }

    fn read_status(&self) -> Option<(Identity, u16)> {
        let mut text = [0; 4096];
        let len = rustix::io::pread(&self.status, &mut text, 0).ok()?;
        parse_status(&text[..len])
    }
}

/// `None` if the text is cut short, as it is for a process in hundreds of groups.
fn parse_status(text: &[u8]) -> Option<(Identity, u16)> {
    let ProcStatus { umask, ids, groups, permitted, effective, .. } = ProcStatus::parse(text)?;
    Some((Identity { ids, groups, permitted, effective }, umask?))
}

#[cfg(test)]
mod tests {
    use rustix::process::{getegid, geteuid, getpid};
    use rustix::thread::capabilities;

    use super::*;

    #[test]
    fn the_two_sources_of_a_process_s_ids_agree() {
        let text = std::fs::read("/proc/self/status").unwrap();
        let (identity, _) = parse_status(&text).unwrap();
        assert_eq!(identity.ids[FS_UID], geteuid().as_raw());
        assert_eq!(identity.ids[FS_GID], getegid().as_raw());
        assert_eq!(identity.effective, capabilities(None).unwrap().effective);
        if let Ok(ids) = sys::ids(pidfd_open(getpid(), PidfdFlags::empty()).unwrap().as_fd()) {
            assert_eq!(ids, identity.ids);
        }
    }
}
