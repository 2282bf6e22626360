//! Who a process is at this moment, and what it can reach, as the kernel says (R16).
//!
//! A knock through the mount shows that the process, as it then was, could reach the mount's top.
//! That *standing* lasts while nothing that it rested on changes: the process's ids, groups,
//! capabilities, root directory and mount table. All are checked for every call on a path, after
//! the call was published, so a privilege that was dropped before it is never used for it.
//!
//! Nor may a channel *gain* a privilege, so it speaks only for the image that has its [`Mark`].
//!
//! Reading `/proc/PID/status` costs more than the rest of such a call, and is the only way to learn
//! a process's groups. So it is read only for those whose groups both matter and can change.

use std::io;
use std::ops::ControlFlow;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::rc::Rc;

use emberfs_channel::{Mark, Outcome, Start, mount_table};
use emberfs_types::{Caller, FileId, ProcessId};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, fstat, makedev, open, openat, statx};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use rustix::thread::{CapabilitySet, capabilities};

use crate::channel::ChannelId;
use crate::shares::{Shares, Tenant};
use crate::sys::{self, Ids};

/// A process that sees this many mounts is declined: reading its table would hold up the core.
const MOUNTS_MAX: usize = 512;

const FS_UID: usize = 3;
const FS_GID: usize = 7;

/// What user 0 is assumed to have by the checks that are made in place of the kernel's.
const ROOT_POWERS: CapabilitySet =
    CapabilitySet::DAC_OVERRIDE.union(CapabilitySet::FOWNER).union(CapabilitySet::FSETID);

/// What the node compares a process's view with, and what it may spend on looking.
pub struct Surroundings {
    /// The `st_dev` of the mount. Its name would not do: anyone can give a mount any name.
    device: u64,
    user_namespace: Option<Spot>,
    /// Keeps the kernel from making the namespace's inode afresh for every look at it.
    _held: Option<OwnedFd>,
    pub shares: Shares,
}

impl Surroundings {
    pub fn of(mount: &Path) -> io::Result<Self> {
        let namespace = "/proc/self/ns/user";
        Ok(Self {
            device: Spot::of(CWD, mount)?.device,
            user_namespace: Spot::of(CWD, namespace).ok(),
            _held: open(namespace, OFlags::CLOEXEC, Mode::empty()).ok(),
            shares: Shares::default(),
        })
    }

    /// Whom a process counts against, if it has connected as `uid`.
    pub fn tenant(&self, process: ProcessId, uid: u32) -> Tenant {
        let namespace = Spot::of(CWD, format!("/proc/{}/ns/user", process.pid)).ok();
        if namespace == self.user_namespace { Tenant::User(uid) } else { Tenant::Contained }
    }
}

/// A file on a mount.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Spot {
    mount: u64,
    device: u64,
    inode: u64,
}

impl Spot {
    /// Asks no file system anything: this very thread may be the one that would have to answer.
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
    root: Spot,
    /// The places where the whole mount appears. Empty if one of them is restricted or has another
    /// mount on it, as a knock does not say through which it came.
    mounts: Vec<u64>,
    /// The path of the only one.
    point: Option<Rc<[u8]>>,
    /// The mounts on the way to them.
    above: Vec<u64>,
}

/// What a call on a path may assume.
pub struct Vouched {
    pub caller: Caller,
    /// Its real user and group are the caller's.
    pub is_real: bool,
    /// Known if it was asked for.
    pub umask: u16,
    /// Where absolute paths enter the mount.
    pub point: Option<Rc<[u8]>>,
}

pub struct Witness {
    process: ProcessId,
    channel: ChannelId,
    tenant: Tenant,
    pid: Pid,
    pidfd: OwnedFd,
    dir: OwnedFd,
    status: OwnedFd,
    timers: OwnedFd,
    /// The view, and a mount table that reports any change since.
    view: Option<(View, OwnedFd)>,
    /// Who knocked, and whether its ids mean here what they mean to it.
    standing: Option<(Identity, bool)>,
}

impl Witness {
    pub fn new(process: ProcessId, channel: ChannelId, tenant: Tenant) -> Option<Self> {
        let pid = Pid::from_raw(process.pid.cast_signed())?;
        let dir =
            open(format!("/proc/{pid}"), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let open = |name| openat(&dir, name, OFlags::CLOEXEC, Mode::empty()).ok();
        let (status, timers) = (open("status")?, open("timers")?);
        let pidfd = pidfd_open(pid, PidfdFlags::empty()).ok()?;
        // If the pid still means this process, it did when the directory was opened.
        (fstat(&pidfd).ok()?.st_ino == process.started).then_some(())?;
        let (view, standing) = (None, None);
        Some(Self { process, channel, tenant, pid, pidfd, dir, status, timers, view, standing })
    }

    /// Gives standing to a process that has reached the top of the mount as `caller`.
    pub fn admit(&mut self, caller: &Caller, around: &mut Surroundings) {
        self.update_view(around);
        self.standing = self.read_status().and_then(|(identity, _)| {
            let usual = identity.ids[FS_UID] != 0 || identity.effective.contains(ROOT_POWERS);
            let knocked = (identity.ids[FS_UID], identity.ids[FS_GID]) == (caller.uid, caller.gid);
            knocked.then_some((identity, usual && self.is_native(around)))
        });
    }

    /// Checks the process's standing, for a thread that says it is `uid`.
    pub fn vouch(
        &mut self,
        uid: u32,
        umask: bool,
        around: &mut Surroundings,
    ) -> Result<Vouched, Outcome> {
        let known_umask =
            self.update_view(around).then(|| self.is_unchanged(umask, around)).flatten();
        let (Some(umask), Some((view, _)), Some((identity, usable))) =
            (known_umask, &self.view, &self.standing)
        else {
            self.standing = None;
            // A knock is of no use while its mounts cannot be read.
            return Err(if self.view.is_some() { Outcome::Unproven } else { Outcome::Declined });
        };
        let Identity { ids, groups, .. } = identity;
        // An `exec` takes the mark away before it changes the ids, so it is looked for after them.
        let is_marked = || Mark::is_among(self.timers.as_fd(), self.channel.0);
        if !usable || view.mounts.is_empty() || ids[FS_UID] != uid || !is_marked() {
            return Err(Outcome::Declined);
        }
        let (gid, groups) = (ids[FS_GID], Some(if uid == 0 { Vec::new() } else { groups.clone() }));
        Ok(Vouched {
            caller: Caller { process: self.process, uid, gid, groups },
            is_real: (ids[0], ids[4]) == (uid, gid),
            umask,
            point: view.point.clone(),
        })
    }

    /// The directory at which a path starts, if the process really holds it.
    pub fn locate(&self, start: Start, around: &Surroundings) -> Option<FileId> {
        let (spot, claimed) = match start {
            Start::Mount => return Some(FileId::ROOT),
            Start::WorkingDirectory(file) => (Spot::of(&self.dir, c"cwd").ok()?, file),
            Start::Descriptor(fd, file) => (Spot::of(&self.dir, format!("fd/{fd}")).ok()?, file),
        };
        let ours =
            spot.device == around.device && self.view.as_ref()?.0.mounts.contains(&spot.mount);
        (ours && FileId::from_number(spot.inode) == claimed).then_some(claimed)
    }

    /// `Some` if the process is who it was when it knocked: its umask if that is wanted, or else 0.
    fn is_unchanged(&self, umask: bool, around: &Surroundings) -> Option<u16> {
        let (known, usable) = self.standing.as_ref()?;
        let is_root = known.ids[FS_UID] == 0 && *usable;
        // In a user namespace of its own, root has every capability and none of them counts.
        if is_root && !self.is_native(around) {
            return None;
        }
        if !umask && (is_root || known.permitted.is_empty()) {
            // Asked by pid, so it comes before the pidfd shows that the pid is still this process.
            let powers = || {
                capabilities(Some(self.pid)).is_ok_and(|sets| sets.effective.contains(ROOT_POWERS))
            };
            let powerful = !is_root || powers();
            if let Ok(ids) = sys::ids(self.pidfd.as_fd()) {
                return (powerful && ids == known.ids).then_some(0);
            }
        }
        let (identity, umask) = self.read_status()?;
        (identity == *known).then_some(umask)
    }

    fn is_native(&self, around: &Surroundings) -> bool {
        Spot::of(&self.dir, c"ns/user").ok() == around.user_namespace
    }

    /// Returns whether the view is as it was. Mounts that come and go elsewhere do not change it.
    fn update_view(&mut self, around: &mut Surroundings) -> bool {
        let is_current = |(view, table): &(View, OwnedFd)| {
            poll(&mut [PollFd::new(table, PollFlags::PRI)], Some(&Timespec::default())) == Ok(0)
                && Spot::of(&self.dir, c"root") == Ok(view.root)
        };
        if self.view.as_ref().is_some_and(is_current) {
            return true;
        }
        let old = self.view.take();
        let table = openat(&self.dir, "mountinfo", OFlags::CLOEXEC, Mode::empty());
        // Anyone can fill the table of a namespace of their own, with lines of any length.
        if let Some(table) = table.ok().filter(|_| self.is_native(around)) {
            let device = around.device;
            self.view = around.shares.spend(self.tenant, || self.look(table, device)).flatten();
        }
        matches!((&old, &self.view), (Some((old, _)), Some((new, _))) if old == new)
    }

    /// The kernel lists only the mounts that are beneath the process's root directory.
    fn look(&self, table: OwnedFd, device: u64) -> Option<(View, OwnedFd)> {
        let root = Spot::of(&self.dir, "root").ok()?;
        let (mut ours, mut all, mut plain) = (Vec::new(), Vec::new(), true);
        let mut allowance = MOUNTS_MAX;
        let visit = |line: mount_table::Line| {
            let point: Rc<[u8]> = line.point.bytes().collect();
            if line.device == device && line.whole {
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
    // The fields come in this order. The process chooses its name, but cannot put a newline in it.
    let mut lines = text.split_inclusive(|&byte| byte == b'\n');
    let mut field = |name: &[u8]| {
        let value = lines.find_map(|line| line.strip_prefix(name))?.strip_suffix(b"\n")?;
        Some(str::from_utf8(value).ok()?.trim())
    };
    let numbers = |text: &str| {
        text.split_whitespace().map(|id| id.parse().ok()).collect::<Option<Vec<u32>>>()
    };
    let set = |text| u64::from_str_radix(text, 16).ok().map(CapabilitySet::from_bits_retain);
    let umask = u16::from_str_radix(field(b"Umask:")?, 8).ok()?;
    let ids = [numbers(field(b"Uid:")?)?, numbers(field(b"Gid:")?)?].concat().try_into().ok()?;
    let groups = numbers(field(b"Groups:")?)?;
    let (permitted, effective) = (set(field(b"CapPrm:")?)?, set(field(b"CapEff:")?)?);
    Some((Identity { ids, groups, permitted, effective }, umask))
}

#[cfg(test)]
mod tests {
    use rustix::process::{getegid, geteuid, getpid};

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

    #[test]
    fn a_status_that_is_cut_short_is_not_believed() {
        let text =
            b"Name:\tUid: 0\nUmask:\t0027\nUid:\t1\t2\t3\t4\nGid:\t5\t6\t7\t8\nGroups:\t9 10 \n\
                     CapPrm:\t0000000000000003\nCapEff:\t0000000000000001\n";
        let (identity, umask) = parse_status(text).unwrap();
        assert_eq!(
            (identity.ids, identity.groups, umask),
            ([1, 2, 3, 4, 5, 6, 7, 8], vec![9, 10], 0o27)
        );
        assert!((0..text.len()).all(|len| parse_status(&text[..len]).is_none()));
    }
}
