//! Mounting and unmounting, and the `FUSE_INIT` handshake that fixes the mount's features for its
//! lifetime. Root mounts directly, and other users go through `fusermount3`.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use emberfs_shm::fd_passing;
use emberfs_types::IO_MAX;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountFlags, MoveMountFlags, UnmountFlags,
    fsconfig_create, fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, move_mount,
};
use rustix::net::RecvFlags;
use rustix::process::{getegid, geteuid};
use zerocopy::IntoBytes;

use crate::Gate;
use crate::abi::{self, feature, opcode};
use crate::device::Device;

const FEATURES: u64 = feature::POSIX_LOCKS
    | feature::FLOCK_LOCKS
    | feature::BIG_WRITES
    | feature::MAX_PAGES
    | feature::PARALLEL_DIROPS
    | feature::HANDLE_KILLPRIV_V2
    | feature::HAS_SYNCFS
    // This concerns the pages behind mappings, which are all that the kernel caches. They are not
    // read in the background, so that killing their reader unlocks them for the invalidator.
    | feature::AUTO_INVAL_DATA;

/// How a mount is made.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// What `/proc/self/mountinfo` shows as the mount's source.
    pub source: String,
    /// The gate that is to watch the mount. This needs root.
    pub gate: Option<Gate>,
}

/// Why there is no mount.
#[derive(Debug, thiserror::Error)]
pub enum MountError {
    /// A live FUSE file system is there.
    #[error("{0} is already mounted: stop what serves it, or choose another mount point")]
    Busy(PathBuf),
    /// The kernel lacks a feature.
    #[error("{what} needs Linux {version} or later")]
    OldKernel {
        /// The feature that is missing.
        what: &'static str,
        /// The first version that has it.
        version: &'static str,
    },
    /// The system refused.
    #[error("cannot mount {path}: {error}")]
    Io {
        /// The mount point.
        path: PathBuf,
        /// What the system said.
        error: io::Error,
    },
}

/// Mounts emberfs on the directory `path`, which is made if missing, in place of any dead mount.
///
/// The mount lives while any copy of the descriptor is open. Its callers wait while no
/// [`crate::Session`] is reading, so the holder itself must not touch `path` meanwhile.
pub fn mount(path: &Path, options: &Options) -> Result<OwnedFd, MountError> {
    let failed = |error| MountError::Io { path: path.to_owned(), error };
    while rustix::fs::statfs(path).is_err_and(|error| error == rustix::io::Errno::NOTCONN) {
        unmount(path).map_err(failed)?;
    }
    std::fs::create_dir_all(path).map_err(failed)?;
    if is_fuse_root(path).map_err(failed)? {
        return Err(MountError::Busy(path.to_owned()));
    }
    if options.gate.is_some() {
        return attach(path, options, MoveMountFlags::empty()).map_err(failed);
    }
    let mount = if geteuid().is_root() { mount_directly } else { mount_through_helper };
    let device = mount(path, &options.source).map_err(failed)?;
    let agreed = handshake(&device).map_err(failed).flatten();
    if agreed.is_err() {
        // Closing the device kills the mount in any case. This only tidies up.
        let _ = unmount(path);
    }
    agreed.map(|()| device)
}

/// As [`mount()`], for a path on which a mount of ours has died. The new mount goes beneath that
/// before it is removed, so no call finds the bare directory. This needs root, and Linux 6.5.
pub fn replace_mount(path: &Path, options: &Options) -> io::Result<OwnedFd> {
    let device = attach(path, options, MoveMountFlags::MOVE_MOUNT_BENEATH)?;
    unmount(path).map(|()| device)
}

/// Makes a mount that nobody can reach, readies it, and only then attaches it at `path`.
fn attach(path: &Path, options: &Options, flags: MoveMountFlags) -> io::Result<OwnedFd> {
    let device = Device::open()?;
    let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    let settings = format!("subtype=emberfs,{}", root_settings(&device));
    for setting in settings.split(',') {
        match setting.split_once('=') {
            Some((key, value)) => fsconfig_set_string(&context, key, value)?,
            None => fsconfig_set_flag(&context, setting)?,
        }
    }
    fsconfig_set_string(&context, "source", &options.source)?;
    fsconfig_create(&context)?;
    let attributes = MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NODEV
        | MountAttrFlags::MOUNT_ATTR_NOATIME;
    let detached = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?;
    handshake(&device)?.map_err(io::Error::other)?;
    if let Some(gate) = &options.gate {
        gate.watch(detached.as_fd(), &Device::new(device.try_clone()?)?)?;
    }
    let flags =
        flags | MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_SYMLINKS;
    move_mount(&detached, "", rustix::fs::CWD, path, flags)?;
    Ok(device)
}

/// Removes the mount at once, even if it is in use or nothing serves it. Files that are still open
/// give `ENOTCONN`, at the latest when the descriptor that [`mount()`] gave is closed.
pub fn unmount(path: &Path) -> io::Result<()> {
    if geteuid().is_root() {
        Ok(rustix::mount::unmount(path, UnmountFlags::FORCE | UnmountFlags::DETACH)?)
    } else {
        run_helper(Command::new("fusermount3").args(["-u", "-z", "--"]).arg(path))
    }
}

fn is_fuse_root(path: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(path)?.f_type == libc::FUSE_SUPER_MAGIC
        && path.metadata()?.dev() != path.join("..").metadata()?.dev())
}

fn mount_directly(path: &Path, source: &str) -> io::Result<OwnedFd> {
    let device = Device::open()?;
    let data = std::ffi::CString::new(root_settings(&device))?;
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOATIME;
    rustix::mount::mount(source, path, "fuse.emberfs", flags, &*data)?;
    Ok(device)
}

fn root_settings(device: &OwnedFd) -> String {
    let (fd, gid) = (device.as_raw_fd(), getegid().as_raw());
    format!("fd={fd},rootmode=40000,user_id=0,group_id={gid},default_permissions,allow_other")
}

fn mount_through_helper(path: &Path, source: &str) -> io::Result<OwnedFd> {
    let source = source.replace('\\', "\\\\").replace(',', "\\,");
    let mut options = format!("fsname={source},subtype=emberfs,default_permissions,noatime");
    let settings = std::fs::read_to_string("/etc/fuse.conf").unwrap_or_default();
    if settings.lines().any(|line| line.trim() == "user_allow_other") {
        options.push_str(",allow_other");
    } else {
        tracing::warn!("only this user can use the mount: /etc/fuse.conf lacks user_allow_other");
    }

    // The helper opens the device and mounts it, then passes it back over a socket.
    let (ours, theirs) = UnixStream::pair()?;
    run_helper(
        Command::new("fusermount3")
            .args(["-o", &options, "--"])
            .arg(path)
            .env("_FUSE_COMMFD", "0")
            .stdin(OwnedFd::from(theirs)),
    )?;
    let passed = fd_passing::receive(ours.as_fd(), RecvFlags::CMSG_CLOEXEC);
    let ([_], [device]) =
        passed.ok_or_else(|| io::Error::other("fusermount3 passed no descriptor"))?;
    Ok(device)
}

fn run_helper(command: &mut Command) -> io::Result<()> {
    let output = command.output().map_err(|error| {
        io::Error::new(error.kind(), format!("fusermount3, of the package fuse3: {error}"))
    })?;
    if output.status.success() {
        Ok(())
    } else {
        Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned()))
    }
}

/// Answers `FUSE_INIT`. The inner error means that the kernel is too old.
fn handshake(device: &OwnedFd) -> io::Result<Result<(), MountError>> {
    let (device, mut buffer) = (Device::new(device.try_clone()?)?, Device::buffer());
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&device, PollFlags::IN)], None))?;
    let request = device.read(&mut buffer).map_err(io::Error::other)?;
    let (header, mut args) = request.ok_or(io::ErrorKind::UnexpectedEof)?;
    let offer: abi::InitIn = args.take()?;
    if header.opcode != opcode::INIT || offer.major != abi::MAJOR || offer.minor < abi::MINOR_MIN {
        return Ok(Err(MountError::OldKernel { what: "the mount", version: "5.11" }));
    }
    let mut offered = u64::from(offer.flags);
    if offered & feature::INIT_EXT != 0 {
        offered |= u64::from(args.take::<u32>()?) << 32;
    }

    let features = (FEATURES | feature::INIT_EXT) & offered;
    let choice = abi::InitOut {
        major: abi::MAJOR,
        minor: abi::MINOR,
        max_readahead: offer.max_readahead,
        flags: features as u32,
        flags2: (features >> 32) as u32,
        // A release is a background request. If the kernel throttled it, later calls of the same
        // process would overtake it, and would conflict with the locks that it should have dropped.
        max_background: u16::MAX,
        congestion_threshold: u16::MAX,
        max_write: IO_MAX as u32,
        max_pages: (IO_MAX / rustix::param::page_size()) as u16,
        time_gran: 1,
        ..Default::default()
    };
    device.reply(header.unique, Ok(choice.as_bytes()));
    Ok(Ok(()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As root, every other test mounts directly.
    #[test]
    fn the_helper_mounts_with_a_source_that_needs_escaping() {
        let dir = tempfile::tempdir().unwrap();
        let device = mount_through_helper(dir.path(), "/run/a,b").unwrap();
        let agreed = handshake(&device);
        let mounts = std::fs::read_to_string("/proc/self/mountinfo");
        unmount(dir.path()).unwrap();
        agreed.unwrap().unwrap();
        assert!(mounts.unwrap().contains(" - fuse.emberfs /run/a,b "));
    }
}
