//! A process's credentials and its view of the mount, as the kernel reports them (R16).
//!
//! An authentication probe shows that the process could reach the top of the mount with the
//! credentials that it had at the time. A call on a path is served only under credentials that have
//! passed a probe.
//!
//! User and group ids are read from a pidfd for every call, after the call was published. Groups,
//! capabilities, root directory and mounts can only be read from `/proc`, which costs more than the
//! rest of a call. They are read when the ids or the library's [`Hints::version`] have changed, and
//! at least every [`RECHECK_AFTER`]. For a busy process, the [renewer](crate::renewer) does that ahead of time.
//!
//! A [plain](Identity::is_plain) process cannot change its groups or capabilities while it stays in
//! our user namespace. So its reading is renewed by a look at that namespace, its root and its mounts.
//! That is so even after a hint, which Dovecot gives in each delivery by a `setuid` that changes nothing.
//! The renewer takes that look too, for a process that calls every few milliseconds.
//!
//! A channel must also not *gain* a privilege through `exec`. So a full reading counts only for the
//! channels whose [`ExecCookie`] the process still has.
//!
//! All of a process's channels share one [`Authenticator`], so `/proc` is read no more often for a
//! process that uses many shards. It holds descriptors only while it needs full readings.

mod ahead;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use emberfs_host::{ProcStatus, is_alive};
use emberfs_shm::{ExecCookie, Hints, Outcome, PathCall, RECHECK_AFTER, Start};
use emberfs_types::{Caller, FileId, Instant, ProcessId};
use rustc_hash::FxHashMap;
use rustix::fs::{CWD, Mode, OFlags, open, openat};
use rustix::thread::{CapabilitySet, Pid, capabilities};

use crate::channel::ChannelId;
use crate::shares::{Held, Shares, Tenant};
use crate::sys::{self, Ids};
use crate::views::{FileLocation, MountTable, View};
use crate::{Fallback, NodeWide};
use ahead::Pace;
pub use ahead::Subscription;

/// Reading one user's mounts may take `1 / TIME_SHARE` of a shard's time.
const TIME_SHARE: u32 = 10;
/// A process's files in `/proc` stay open for this long after a full reading.
const FILES_KEPT_FOR: Duration = Duration::from_secs(1);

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
    node: Arc<NodeWide>,
}

impl Host {
    pub fn of(mount: &Path, node: Arc<NodeWide>) -> io::Result<Self> {
        let namespace = "/proc/self/ns/user";
        Ok(Self {
            device: FileLocation::of(CWD, mount)?.device,
            user_namespace: FileLocation::of(CWD, namespace).ok(),
            _held: open(namespace, OFlags::CLOEXEC, Mode::empty()).ok(),
            shares: Shares::new(TIME_SHARE),
            node,
        })
    }

    /// The tenant that is charged for a process that has connected as `uid`.
    pub fn tenant(&self, process: ProcessId, uid: u32) -> Tenant {
        let namespace = FileLocation::of(CWD, format!("/proc/{}/ns/user", process.pid)).ok();
        if namespace == self.user_namespace { Tenant::User(uid) } else { Tenant::Contained }
    }
}

#[derive(PartialEq, Eq)]
struct Identity {
    ids: Ids,
    groups: Vec<u32>,
    permitted: CapabilitySet,
    effective: CapabilitySet,
}

impl Identity {
    /// Whether it has one user, who is not root, one group, and no capability.
    fn is_plain(&self) -> bool {
        let is_one = |ids: &[u32]| ids.iter().all(|&id| id == ids[0]);
        self.ids[0] != 0 && self.ids.chunks(4).all(is_one) && self.permitted.is_empty()
    }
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
    /// The [`Hints::version`] of the last call, and when the reading expires.
    version: u32,
    until: Instant,
    /// When the umask expires, which only a full reading renews.
    umask_until: Instant,
    /// The channels whose cookies the process had at that reading.
    channels: Vec<u32>,
}

/// The authenticators of a node's processes. Each lasts as long as one of its process's channels.
#[derive(Default)]
pub struct Authenticators(Mutex<FxHashMap<ProcessId, Weak<Mutex<Authenticator>>>>);

impl Authenticators {
    /// The authenticator of a process.
    pub fn of(
        &self,
        process: ProcessId,
        pidfd: Arc<OwnedFd>,
        tenant: Tenant,
    ) -> SharedAuthenticator {
        let mut all = emberfs_spin::lock(&self.0);
        if let Some(known) = all.get(&process).and_then(Weak::upgrade) {
            return SharedAuthenticator(known);
        }
        if all.len() == all.capacity() {
            all.retain(|_, authenticator| authenticator.strong_count() > 0);
            let live = all.len();
            all.reserve(live);
        }
        let (files, view, probed, pace) = Default::default();
        let new = Authenticator { process, tenant, pidfd, files, view, probed, pace };
        let new = Arc::new(Mutex::new(new));
        all.insert(process, Arc::downgrade(&new));
        SharedAuthenticator(new)
    }
}

/// A channel's reference to the authenticator of its process.
pub struct SharedAuthenticator(Arc<Mutex<Authenticator>>);

impl SharedAuthenticator {
    pub fn lock(&self) -> MutexGuard<'_, Authenticator> {
        emberfs_spin::lock(&self.0)
    }
}

/// A process's files in `/proc`.
struct ProcFiles {
    dir: OwnedFd,
    status: OwnedFd,
    timers: OwnedFd,
}

impl ProcFiles {
    const COUNT: usize = 3;

    fn open(pid: u32, pidfd: &OwnedFd) -> Option<Self> {
        let dir =
            open(format!("/proc/{pid}"), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let open = |name| openat(&dir, name, OFlags::CLOEXEC, Mode::empty()).ok();
        let (status, timers) = (open(c"status")?, open(c"timers")?);
        // If the pid still means this process, it did when the directory was opened.
        is_alive(pidfd).then_some(Self { dir, status, timers })
    }

    fn read_status(&self) -> Option<(Identity, u16)> {
        let mut text = [0; 4096];
        let len = rustix::io::pread(&self.status, &mut text, 0).ok()?;
        parse_status(&text[..len])
    }
}

/// All that can change for a plain process while its ids stay the same.
struct Surroundings {
    pid: u32,
    pidfd: Arc<OwnedFd>,
    tenant: Tenant,
    table: Arc<MountTable>,
    view: Arc<View>,
}

impl Surroundings {
    /// The root is looked at too, since a privileged process can share it and change it.
    fn are_unchanged(&self, host: &mut Host) -> bool {
        // The namespace is read from the pidfd, and so shows that the pid meant this process before.
        FileLocation::of(CWD, format!("/proc/{}/root", self.pid)) == Ok(self.table.root)
            && sys::user_namespace(self.pidfd.as_fd())
                .is_ok_and(|it| FileLocation::of(it, c"").ok() == host.user_namespace)
            && self.table.view(self.tenant, host).as_ref() == Some(&self.view)
    }
}

/// Finds out who a process is.
pub struct Authenticator {
    process: ProcessId,
    tenant: Tenant,
    pidfd: Arc<OwnedFd>,
    /// Kept while the node has descriptors to spare, with the time of their last use.
    files: Option<(Arc<ProcFiles>, Held, Instant)>,
    /// The process's mount table, and what that showed when it was last asked.
    view: Option<(Arc<MountTable>, Arc<View>)>,
    /// The most recently checked comes first.
    probed: Vec<Probed>,
    pace: Pace,
}

impl Authenticator {
    pub fn is_alive(&self) -> bool {
        is_alive(&self.pidfd)
    }

    pub fn pidfd(&self) -> Arc<OwnedFd> {
        self.pidfd.clone()
    }

    /// Closes the process's files in `/proc`, unless they are in use.
    pub fn release_descriptors(&mut self, now: Instant) {
        self.files.take_if(|(.., used)| now - *used >= FILES_KEPT_FOR);
    }

    /// The channels that the process's present program has made, if that can be found out.
    pub fn cookies(&mut self, host: &Host) -> Option<Vec<u32>> {
        self.with_files(&host.node, |_, files| ExecCookie::channels(files.timers.as_fd()))
    }

    fn with_files<T>(
        &mut self,
        node: &NodeWide,
        read: impl FnOnce(&mut Self, &ProcFiles) -> T,
    ) -> Option<T> {
        let (files, held) = match self.files.take() {
            Some((files, held, _)) => (files, Some(held)),
            None => (
                ProcFiles::open(self.process.pid, &self.pidfd)?.into(),
                node.descriptors.take_spare(ProcFiles::COUNT),
            ),
        };
        let result = read(self, &files);
        self.files = held.map(|held| (files, held, emberfs_shm::now()));
        Some(result)
    }

    /// Notes that the process has reached the top of the mount as `caller`.
    pub fn handle_probe(&mut self, caller: &Caller, host: &mut Host) {
        let status = self.with_files(&host.node.clone(), |this, files| {
            this.update_view(files, host);
            files.read_status()
        });
        if let Some((identity, umask)) = status.flatten()
            && (identity.ids[FS_UID], identity.ids[FS_GID]) == (caller.uid, caller.gid)
        {
            self.probed.retain(|probed| probed.identity != identity);
            self.probed.truncate(PROBED_MAX - 1);
            let (version, until, umask_until, channels) = Default::default();
            self.probed
                .insert(0, Probed { identity, umask, version, until, umask_until, channels });
        }
    }

    /// Whether the process is root, and may write a file without clearing its set-id bits.
    pub fn may_keep_set_id(&mut self, host: &Host) -> bool {
        // The ids come from the pidfd, and so show that the pid meant this process before.
        let sets = capabilities(Pid::from_raw(self.process.pid.cast_signed()));
        let known = match (sets, sys::ids(self.pidfd.as_fd())) {
            (Ok(sets), Ok(ids)) => Some((ids, sets.effective)),
            _ => (self.with_files(&host.node, |_, files| files.read_status()).flatten())
                .map(|(identity, _)| (identity.ids, identity.effective)),
        };
        known.is_some_and(|(ids, has)| ids[FS_UID] == 0 && has.contains(CapabilitySet::FSETID))
    }

    /// The credentials for a call that was published before `now`.
    pub fn check(
        &mut self,
        channel: ChannelId,
        (call, hints): (PathCall, Hints),
        now: Instant,
        host: &mut Host,
    ) -> Result<Credentials, Outcome> {
        let ids = sys::ids(self.pidfd.as_fd()).ok();
        let needs_umask = hints.umask.is_none() && takes_umask(call);
        let applies = |it: &Probed| {
            it.channels.contains(&channel.0) && (!needs_umask || now < it.umask_until)
        };
        let latest = self.probed.iter().position(|probed| Some(probed.identity.ids) == ids);
        if let Some(probed) = latest.map(|index| &mut self.probed[index])
            && std::mem::replace(&mut probed.version, hints.version) != hints.version
        {
            (probed.until, probed.umask_until) = Default::default();
        }
        let index = match latest.filter(|&index| applies(&self.probed[index])) {
            Some(index) if now < self.probed[index].until || self.renew(index, now, host) => index,
            _ => {
                self.pace.note_reading(latest.map(|index| &self.probed[index]), now);
                let read = self.with_files(&host.node.clone(), |this, files| {
                    this.recheck(files, (channel, hints.version), now, host)
                });
                read.ok_or(Outcome::Declined)?.map(|()| 0)?
            }
        };
        self.pace.note_call(now);
        let Probed { identity: Identity { ids, groups, permitted, effective }, umask, .. } =
            &self.probed[index];
        let (uid, gid) = (ids[FS_UID], ids[FS_GID]);
        let Some((_, view)) = self.view.as_ref().filter(|(_, view)| !view.mounts.is_empty()) else {
            host.node.fallbacks.note(Fallback::Mounts);
            return Err(Outcome::Declined);
        };
        if uid != hints.uid || (uid == 0 && !effective.contains(ROOT_CAPABILITIES)) {
            return Err(Outcome::Declined);
        }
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

    /// Extends the last reading, if that showed a plain process and nothing has changed around it.
    fn renew(&mut self, index: usize, now: Instant, host: &mut Host) -> bool {
        let is_same = index == 0 && self.surroundings().is_some_and(|it| it.are_unchanged(host));
        if is_same {
            self.pace.note_look(now);
            self.probed[0].until = now + RECHECK_AFTER;
        }
        is_same
    }

    /// What the last reading rests on, if that showed a plain process.
    fn surroundings(&self) -> Option<Surroundings> {
        self.probed.first().filter(|it| it.identity.is_plain())?;
        let (table, view) = self.view.clone()?;
        Some(Surroundings {
            pid: self.process.pid,
            pidfd: self.pidfd(),
            tenant: self.tenant,
            table,
            view,
        })
    }

    /// Reads `/proc`, and moves the credentials that the process has now to the front.
    fn recheck(
        &mut self,
        files: &ProcFiles,
        (channel, version): (ChannelId, u32),
        now: Instant,
        host: &mut Host,
    ) -> Result<(), Outcome> {
        self.update_view(files, host);
        // In a user namespace of its own, a process's ids and capabilities mean something else.
        let (status, is_native) = (files.read_status(), host.is_native(files));
        let Some((identity, umask)) = status.filter(|_| self.view.is_some() && is_native) else {
            self.probed.clear();
            if self.is_alive() && (self.view.is_none() || !is_native) {
                let reason = if is_native { Fallback::Mounts } else { Fallback::Namespace };
                host.node.fallbacks.note(reason);
            }
            return Err(Outcome::Declined);
        };
        // An `exec` deletes the cookies before it changes the ids, so read the cookies after the ids.
        let channels = ExecCookie::channels(files.timers.as_fd());
        if !channels.contains(&channel.0) {
            self.probed.iter_mut().for_each(|probed| probed.channels.clear());
            return Err(Outcome::Declined);
        }
        let index = self.probed.iter().position(|probed| probed.identity == identity);
        self.probed[..=index.ok_or(Outcome::Unproven)?].rotate_right(1);
        let until = now + RECHECK_AFTER;
        self.probed[0] = Probed { identity, umask, version, until, umask_until: until, channels };
        Ok(())
    }

    /// The file at which a path starts, if the kernel shows that the process holds it.
    pub fn locate(&self, start: Start, host: &Host) -> Option<FileId> {
        let (link, claimed) = match start {
            Start::Mount => return Some(FileId::ROOT),
            Start::Open(..) => return None,
            Start::WorkingDirectory(file) => ("cwd".into(), file),
            Start::Descriptor(fd, file) => (format!("fd/{fd}"), file),
        };
        let spot = match &self.files {
            Some((files, ..)) => FileLocation::of(&files.dir, link).ok()?,
            None => FileLocation::of(CWD, format!("/proc/{}/{link}", self.process.pid))
                .ok()
                .filter(|_| self.is_alive())?,
        };
        let ours = spot.device == host.device && self.view.as_ref()?.1.mounts.contains(&spot.mount);
        (ours && FileId::from_number(spot.inode) == claimed).then_some(claimed)
    }

    /// Forgets all probes if the view has changed. Mounts that come and go elsewhere do not change it.
    fn update_view(&mut self, files: &ProcFiles, host: &mut Host) {
        let (old, root) = (self.view.take(), FileLocation::of(&files.dir, c"root").ok());
        let known = old.as_ref().map(|(table, _)| table.clone()).filter(|it| Some(it.root) == root);
        let table = known.or_else(|| host.mount_table(files, root?));
        self.view = table.and_then(|table| Some((table.clone(), table.view(self.tenant, host)?)));
        let is_same = |(old, new): (&(Arc<MountTable>, _), &(Arc<MountTable>, _))| {
            old.0.root == new.0.root && old.1 == new.1
        };
        if !old.as_ref().zip(self.view.as_ref()).is_some_and(is_same) {
            self.probed.clear();
        }
    }
}

impl Host {
    fn is_native(&self, files: &ProcFiles) -> bool {
        FileLocation::of(&files.dir, c"ns/user").ok() == self.user_namespace
    }

    /// The mount table of a process that has this root. None is read for another user namespace.
    fn mount_table(&self, files: &ProcFiles, root: FileLocation) -> Option<Arc<MountTable>> {
        let find = |name| FileLocation::of(&files.dir, name).ok();
        let namespace = find(c"ns/mnt").filter(|_| self.is_native(files))?;
        self.node.mount_tables.of((namespace, root), || {
            let held = self.node.descriptors.take(1);
            let held = held.or_else(|| (self.node.fallbacks.note(Fallback::Resources), None).1)?;
            let file = openat(&files.dir, c"mountinfo", OFlags::CLOEXEC, Mode::empty()).ok()?;
            // Others will rely on this table, so the process must not have moved meanwhile.
            (find(c"ns/mnt").zip(find(c"root")) == Some((namespace, root))).then_some((file, held))
        })
    }
}

const fn takes_umask(call: PathCall) -> bool {
    match call {
        PathCall::Open { flags, .. } => flags & libc::O_CREAT != 0,
        call => matches!(call, PathCall::MakeDirectory { .. }),
    }
}

/// `None` if the text is cut short, as it is for a process in hundreds of groups.
fn parse_status(text: &[u8]) -> Option<(Identity, u16)> {
    let ProcStatus { umask, ids, groups, permitted, effective, .. } = ProcStatus::parse(text)?;
    Some((Identity { ids, groups, permitted, effective }, umask?))
}

#[cfg(test)]
mod tests {
    use rustix::process::{PidfdFlags, getegid, geteuid, getpid, pidfd_open};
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
