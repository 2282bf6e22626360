//! Keeps a mount point from looking like an empty file system while no node serves it.
//!
//! In the underlying directory, a mail server would find every mailbox missing, and would deliver
//! to the root disk. So a node that stops or fails leaves a disconnected mount there, on which every call
//! gives `ENOTCONN`. In case nothing is mounted, the directory itself is *sealed*: it has mode 0,
//! and the immutable flag, which stops even root and survives a reboot. That is only the second line of
//! defence, since programs such as Sieve take its `EACCES` for a lasting error.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use emberfs_admin::{Config, mounts};
use emberfs_fuse::{Features, Options};
use rustix::fs::{CWD, IFlags, ioctl_getflags, ioctl_setflags};
use rustix::io::Errno;
use rustix::mount::{OpenTreeFlags, open_tree};
use rustix::process::{Pid, getppid};

use crate::Error;

/// The directory that a node's mount covers.
pub(crate) enum Covered {
    /// It is sealed, if the disk and this user can set the flag.
    Lasting,
    /// Nobody can remove a sealed directory, and a test cluster must be removable however it ends.
    /// So its nodes never seal. This is the node's parent, which clears away its mounts.
    Disposable(Option<Pid>),
}

impl Covered {
    /// Seals `dir`, which is the node's mount point or a way below its mount.
    fn seal(config: &Config, dir: &Path) -> Self {
        if config.faults {
            return Self::Disposable(getppid());
        } else if is_empty(dir) {
            _ = set_immutable(dir, true);
        }
        Self::Lasting
    }

    /// Removes the mount of a node that has stopped, so that its watches end, and leaves a new disconnected one.
    pub fn leave(self, config: &Config) -> io::Result<()> {
        match self {
            // Somebody has unmounted, moved or covered it.
            _ if !mounts::leads_to(&config.mount, &config.runtime_dir())? => Ok(()),
            // If the parent has gone, so has the cluster.
            Self::Disposable(parent) if getppid() != parent => emberfs_fuse::unmount(&config.mount),
            _ => emberfs_fuse::replace_with_dead(
                &config.mount,
                &config.runtime_dir().to_string_lossy(),
            ),
        }
    }
}

/// What tells this cluster's file handles from another's, whose inode numbers are the same. It must never change, since
/// the kernel breaks the open files of an inode that gets another. So a cluster that release 0.5 could serve keeps 0.
pub(crate) fn generation(config: &Config) -> u32 {
    let name = emberfs_types::ClusterId::qualify(&config.cluster, config.cluster_id);
    let is_new = config.first_version >= Some(emberfs_types::Version::V5);
    if is_new {
        (siphasher::sip::SipHasher13::new().hash(name.as_bytes()) as u32).max(1)
    } else {
        0
    }
}

/// Mounts the node's file system, in place of any dead mount.
pub(crate) fn mount(
    config: &Config,
    options: &Options,
) -> Result<((OwnedFd, Features), Covered), Error> {
    let (point, mounts) = (&*config.mount, mounts::all()?);
    // A mount that an earlier supervisor has left must not be touched. If its invalidator was killed
    // while blocked, that would hang.
    let own = mounts.iter().find(|it| it.runtime_dir == config.runtime_dir());
    if mounts.iter().filter(|it| it.point == point).count() == 1
        && own.map_or_else(|| is_dead(point), |own| own.point == point)
        && let Some((parent, name)) = point.parent().zip(point.file_name())
        // A copy of the parent's mount has nothing mounted on it.
        && let Ok(parent) = open_tree(CWD, parent, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)
    {
        let below = Path::new("/proc/self/fd").join(parent.as_raw_fd().to_string()).join(name);
        refuse_to_hide(config, &below)?;
        if let Ok(mounted) = emberfs_fuse::replace_mount(point, options) {
            return Ok((mounted, Covered::seal(config, &below)));
        }
    }
    if let Some(own) = own {
        _ = emberfs_fuse::unmount(&own.point);
    }
    while is_dead(point) && emberfs_fuse::unmount(point).is_ok() {}
    if is_bare(point) {
        refuse_to_hide(config, point)?;
    }
    deny_access(point);
    let covered = if is_bare(point) { Covered::seal(config, point) } else { Covered::Lasting };
    Ok((emberfs_fuse::mount(point, options)?, covered))
}

/// Fails if root has written to `dir` while it was not sealed, as before the node's first start.
fn refuse_to_hide(config: &Config, dir: &Path) -> Result<(), Error> {
    let has_contents = fs::read_dir(dir).is_ok_and(|mut names| names.next().is_some());
    if has_contents && !config.faults {
        Err(Error::WouldHide(config.mount.clone()))
    } else {
        Ok(())
    }
}

/// Lets the mount point of a stopped node be removed, as `umount` and `chattr -i` do.
pub fn unseal(point: &Path) {
    while is_dead(point) && emberfs_fuse::unmount(point).is_ok() {}
    if is_bare(point) {
        _ = set_immutable(point, false);
    }
}

fn set_immutable(point: &Path, is_immutable: bool) -> io::Result<()> {
    let dir = &File::open(point)?;
    let mut flags = ioctl_getflags(dir)?;
    if flags.contains(IFlags::IMMUTABLE) == is_immutable {
        return Ok(());
    }
    flags.toggle(IFlags::IMMUTABLE);
    ioctl_setflags(dir, flags)?;
    dir.sync_all()
}

/// Leaves a disconnected mount at `point`, unless there is a mount of emberfs already.
pub(crate) fn block(point: &Path, runtime_dir: &Path) {
    if is_bare(point) {
        deny_access(point);
        if let Err(error) = emberfs_fuse::mount_dead(point, &runtime_dir.to_string_lossy()) {
            eprintln!("Warning: the mount point looks like an empty file system: {error}");
        }
    }
}

/// Like [`block`], for a node whose runtime directory is not known. It covers only an empty
/// directory.
pub(crate) fn block_if_empty(point: &Path) {
    if is_bare_and_empty(point) {
        block(point, Path::new("unavailable"));
    }
}

/// Takes all permissions from a bare, empty mount point. Only root can then mount on it.
fn deny_access(point: &Path) {
    if rustix::process::geteuid().is_root() && is_bare(point) {
        _ = fs::create_dir_all(point);
        if is_bare_and_empty(point) {
            _ = fs::set_permissions(point, PermissionsExt::from_mode(0o000));
        }
    }
}

fn is_dead(point: &Path) -> bool {
    rustix::fs::statfs(point).is_err_and(|error| error == Errno::NOTCONN)
}

/// Does not touch a mount of ours, which could wait for a frozen node.
fn is_bare(point: &Path) -> bool {
    !matches!(mounts::containing(point), Ok(Some(_)))
}

fn is_bare_and_empty(point: &Path) -> bool {
    is_bare(point) && is_empty(point)
}

fn is_empty(dir: &Path) -> bool {
    fs::read_dir(dir).is_ok_and(|mut names| names.next().is_none())
}
