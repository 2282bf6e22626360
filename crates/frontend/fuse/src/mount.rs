//! Mounting and unmounting, and the `FUSE_INIT` handshake that fixes the mount's features for its
//! lifetime.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use emberfs_shm::mount_table;
use emberfs_types::IO_MAX;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags, UnmountFlags, fsconfig_create,
    fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, move_mount,
};
use rustix::process::getegid;
use zerocopy::IntoBytes;

use crate::abi::{self, feature, opcode};
use crate::device::Device;
use crate::{Features, Gate, backing, setup};

const FEATURES: u64 = feature::POSIX_LOCKS
    | feature::FLOCK_LOCKS
    | feature::EXPORT_SUPPORT
    | feature::BIG_WRITES
    | feature::MAX_PAGES
    | feature::PARALLEL_DIROPS
    | feature::HANDLE_KILLPRIV_V2
    | feature::HAS_SYNCFS
    // This concerns the pages behind mappings, which are all that the kernel caches. They are not
    // read in the background, so that killing their reader unlocks them for the invalidator.
    | feature::AUTO_INVAL_DATA;

/// How a mount is made.
#[derive(Clone, Debug)]
pub struct Options {
    /// What `/proc/self/mountinfo` shows as the mount's source.
    pub source: String,
    /// The gate that is to watch the mount.
    pub gate: Gate,
    /// Whether files can be mapped privately, and run.
    pub mappings: bool,
    /// Whether the mount may be bound with an id mapping.
    pub id_maps: bool,
    /// Makes the mount a `fuseblk`, on this block device, which is never read. Such a mount gets `sync` and `syncfs` as every
    /// mount does from Linux 7.4 on. Only tests ask for it, since it can hang a machine (`journal/fuseblk.md`).
    pub block_device: Option<PathBuf>,
}

/// Why there is no mount.
#[derive(Debug, thiserror::Error)]
pub enum MountError {
    /// A live FUSE file system is there.
    #[error("{0} is already mounted: stop what serves it, or choose another mount point")]
    Busy(PathBuf),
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
pub fn mount(path: &Path, options: &Options) -> Result<(OwnedFd, Features), MountError> {
    on_free_point(path, || attach(path, options, MoveMountFlags::empty()))
}

/// Leaves a disconnected mount at `path`, on which every call gives `ENOTCONN`.
pub fn mount_dead(path: &Path, source: &str) -> Result<(), MountError> {
    on_free_point(path, || {
        let (_, detached) = create("fuse", source, false)?;
        move_to(path, &detached, MoveMountFlags::empty())
    })
}

/// The same in place of a mount of ours that has ended. As in [`replace_mount`], no call finds the bare directory.
pub fn replace_with_dead(path: &Path, source: &str) -> io::Result<()> {
    let (_, detached) = create("fuse", source, false)?;
    move_to(path, &detached, MoveMountFlags::MOVE_MOUNT_BENEATH)?;
    unmount(path)
}

fn on_free_point<T>(path: &Path, mount: impl FnOnce() -> io::Result<T>) -> Result<T, MountError> {
    let failed = |error| MountError::Io { path: path.to_owned(), error };
    while rustix::fs::statfs(path).is_err_and(|error| error == rustix::io::Errno::NOTCONN) {
        unmount(path).map_err(failed)?;
    }
    std::fs::create_dir_all(path).map_err(failed)?;
    if is_fuse_root(path).map_err(failed)? {
        return Err(MountError::Busy(path.to_owned()));
    }
    mount().map_err(failed)
}

/// As [`mount()`], for a path on which a mount of ours has died. The new mount goes beneath that
/// before it is removed, so no call finds the bare directory.
pub fn replace_mount(path: &Path, options: &Options) -> io::Result<(OwnedFd, Features)> {
    let device = attach(path, options, MoveMountFlags::MOVE_MOUNT_BENEATH)?;
    unmount(path).map(|()| device)
}

/// Makes a mount that nobody can reach, readies it, and only then attaches it at `path`.
fn attach(
    path: &Path,
    options: &Options,
    flags: MoveMountFlags,
) -> io::Result<(OwnedFd, Features)> {
    let (fd, detached) = match &options.block_device {
        Some(disk) => create_on_block_device(disk, options)?,
        None => create("fuse", &options.source, options.mappings)?,
    };
    let (device, refuses_mappings) = (Device::new(fd.try_clone()?)?, !options.mappings);
    let passthrough = if refuses_mappings { feature::PASSTHROUGH } else { 0 };
    let id_maps = if options.id_maps { feature::ALLOW_IDMAP } else { 0 };
    let agreed = handshake(&device, FEATURES | passthrough | id_maps)?;
    if agreed & id_maps != id_maps {
        return Err(io::Error::other("`idmapped_mounts` needs Linux 6.12"));
    }
    let passes_sync = agreed & feature::HAS_SYNCFS != 0 || options.block_device.is_some();
    let allows_id_maps = options.id_maps;
    let warn = |error: &_| {
        tracing::warn!("without FUSE passthrough, a refused mapping gives SIGBUS: {error}");
    };
    let backing =
        refuses_mappings.then(|| backing::register(&device).inspect_err(warn).ok()).flatten();
    // Nobody keeps the gate yet, so this must come first.
    let splices_directly = setup::splices_directly(detached.as_fd(), &device)?;
    setup::serve(&device, || options.gate.watch(detached.as_fd()), drop)?;
    move_to(path, &detached, flags)?;
    Ok((
        fd,
        Features {
            passes_sync,
            splices_directly,
            refuses_mappings,
            allows_id_maps,
            backing,
            generation: 0,
        },
    ))
}

/// The kernel takes the source for the device's path, so that is a link in the directory that is the usual source.
fn create_on_block_device(disk: &Path, options: &Options) -> io::Result<(OwnedFd, OwnedFd)> {
    let link = [&*options.source, mount_table::BLOCK_DEVICE].concat();
    _ = std::fs::remove_file(&link);
    std::os::unix::fs::symlink(disk, &link)?;
    let (device, detached) = create("fuseblk", &link, options.mappings)?;
    // The mount's end waits for the server. With this copy, which every child inherits, a process that is killed
    // has closed the device before it can come to that.
    std::mem::forget(rustix::io::dup(&detached)?);
    Ok((device, detached))
}

/// Gives the device of a new file system, and its mount, which is not attached anywhere.
fn create(kind: &str, source: &str, runs_programs: bool) -> io::Result<(OwnedFd, OwnedFd)> {
    let device = Device::open()?;
    let context = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    for (key, value) in [
        ("source", source),
        ("subtype", "emberfs"),
        ("fd", &device.as_raw_fd().to_string()),
        ("rootmode", "40000"),
        ("user_id", "0"),
        ("group_id", &getegid().as_raw().to_string()),
    ] {
        fsconfig_set_string(&context, key, value)?;
    }
    fsconfig_set_flag(&context, "default_permissions")?;
    fsconfig_set_flag(&context, "allow_other")?;
    fsconfig_create(&context)?;
    let mut attributes = MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NODEV
        | MountAttrFlags::MOUNT_ATTR_NOATIME;
    attributes.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, !runs_programs);
    Ok((device, fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?))
}

fn move_to(path: &Path, detached: &OwnedFd, flags: MoveMountFlags) -> io::Result<()> {
    let flags =
        flags | MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_SYMLINKS;
    Ok(move_mount(detached, "", rustix::fs::CWD, path, flags)?)
}

/// Removes the mount at once, even if it is in use or nothing serves it. Files that are still open
/// give `ENOTCONN`, at the latest when the descriptor that [`mount()`] gave is closed.
pub fn unmount(path: &Path) -> io::Result<()> {
    Ok(rustix::mount::unmount(path, UnmountFlags::FORCE | UnmountFlags::DETACH)?)
}

/// Ends the connection of the mount at `path`, if that has this device number, and leaves the mount there.
pub(crate) fn abort(path: &Path, device: u64) -> io::Result<()> {
    // This keeps the mount busy, so the unmount fails, but only after it has aborted the connection.
    let top = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let link = PathBuf::from(format!("/proc/self/fd/{}", top.as_raw_fd()));
    if crate::device_of(&link)? == device {
        _ = rustix::mount::unmount(link, UnmountFlags::FORCE);
    }
    Ok(())
}

fn is_fuse_root(path: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(path)?.f_type == libc::FUSE_SUPER_MAGIC
        && path.metadata()?.dev() != path.join("..").metadata()?.dev())
}

/// Fails if this kernel's FUSE cannot serve a node. Nothing becomes visible.
pub fn check_fuse() -> io::Result<()> {
    let (device, _detached) = create("fuse", "probe", false)?;
    handshake(&Device::new(device)?, FEATURES).map(drop)
}

/// Answers `FUSE_INIT`. Returns those of the `wanted` features that the kernel has.
fn handshake(device: &Device, wanted: u64) -> io::Result<u64> {
    let mut buffer = Device::buffer();
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(device, PollFlags::IN)], None))?;
    let request = device.read(&mut buffer).map_err(io::Error::other)?;
    let (header, mut args) = request.ok_or(io::ErrorKind::UnexpectedEof)?;
    let offer: abi::InitIn = args.take()?;
    if header.opcode != opcode::INIT || offer.major != abi::MAJOR || offer.minor < abi::MINOR {
        return Err(io::Error::other(
            "this kernel's FUSE cannot resend requests: install Linux 6.12 or later",
        ));
    }
    let offered = u64::from(offer.flags) | u64::from(args.take::<u32>()?) << 32;

    let features = (wanted | feature::INIT_EXT) & offered;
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
        // This leaves one level for an overlay on top.
        max_stack_depth: (features & feature::PASSTHROUGH != 0).into(),
        ..Default::default()
    };
    device.reply(header.unique, Ok(choice.as_bytes()));
    Ok(features)
}
