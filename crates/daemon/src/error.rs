//! The errors that keep a node from starting, or make it stop.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use emberfs_admin::{Config, ConfigError};
use emberfs_types::NodeId;

/// How a daemon tells its supervisor why it ended.
#[derive(Clone, Copy)]
pub enum Exit {
    Stopped = 0,
    Failed = 1,
    Unmounted = 69,
    /// Another server has taken over the node.
    Superseded = 71,
    /// It cannot start, because the runtime directory is full.
    NoRuntimeRoom = 73,
    /// It must open its shared area afresh, and is fit to run again.
    StartAgain = 75,
    CannotStart = 78,
}

/// The errors that keep a node from starting, or make it stop.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Error {
    /// A reload cannot replace the supervisor.
    #[error(
        "the node's supervisor is older than release 0.5, and a reload keeps it: stop the mail software, and run `systemctl restart emberfs`"
    )]
    OldSupervisor,
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("{} is in use by another emberfs node: stop that one first", .0.display())]
    InUse(PathBuf),
    #[error("cannot use {}: {error}", dir.display())]
    UnknownVersion { dir: PathBuf, error: emberfs_net::VersionError },
    #[error(
        "{} belongs to node {node} of the cluster {cluster:?}: correct `node`, `cluster` and \
         `cluster_id`, or choose another directory. If that cluster is gone, empty the directory",
        dir.display()
    )]
    Foreign { dir: PathBuf, cluster: String, node: NodeId },
    #[error(
        "{} is damaged or missing. If you are sure that the directory is this node's, in this cluster, \
         copy the file from another node, and correct `node` in it. Otherwise empty the directory",
        .0.display()
    )]
    Unidentified(PathBuf),
    #[error(
        "{} shows that its directory was last used under another authority, so it may belong to another \
         cluster of the same name. Empty the directory. If it is this node's, and the node was only down \
         throughout a rotation of the authority, delete that file instead",
        .0.display()
    )]
    OtherAuthority(PathBuf),
    #[error(
        "{} is of a cluster that release 0.2 founded, which has no `cluster_id`. Nothing has been changed. \
         Stop every node, run `emberfs migrate --dir DIR` on the administrator's machine, and then run \
         `emberfs migrate --apply migration.json` on each server. Until then, use the earlier release",
        .0.display()
    )]
    Unmigrated(PathBuf),
    #[error(
        "the cluster has been migrated, but {} has not. Copy migration.json from the administrator's \
         directory, and run `emberfs migrate --apply migration.json` on this server",
        .0.display()
    )]
    NodeUnmigrated(PathBuf),
    #[error(
        "{} is at protocol version {version}, which this release does not run. Nothing has been changed. \
         Run `emberfs finalize` under release 0.6, or stop every node and run `emberfs migrate` on each server",
        dir.display()
    )]
    Retired { dir: PathBuf, version: emberfs_types::Version },
    #[error(
        "another server runs this node, at {0}. Keep this one off, or empty its disks and enroll it \
         under a new number"
    )]
    Replaced(String),
    #[error(
        "another server runs this node, and has started since this one did. Keep one of the two off, and \
         start the other again"
    )]
    Superseded,
    #[error(
        "the journal lacks entries that it had flushed, so its disk has gone back or lost writes. The daemon starts \
         again, and its copies then count only once they have caught up"
    )]
    JournalBehind,
    #[error(
        "the disk of {} is not mounted on {}. Mount it, or an empty disk in its place. If the directory \
         is to do without that disk from now on, delete {} and restart the node",
        dir.display(), mount_point.display(), record.display()
    )]
    DiskMissing { dir: PathBuf, mount_point: PathBuf, record: PathBuf },
    #[error(
        "{} is now the directory {} of a file system that may have lain beneath its disk on {}. Mount \
         that disk, or the top of an empty one. If the directory is to stay where it is now, delete {} \
         and restart the node",
        dir.display(), within.display(), mount_point.display(), record.display()
    )]
    DiskInDoubt { dir: PathBuf, mount_point: PathBuf, within: PathBuf, record: PathBuf },
    #[error(
        "{} was moved, removed or covered by a mount while the node ran. Put it back, or restart the \
         node to go on with an empty one",
        .0.display()
    )]
    Displaced(PathBuf),
    #[error(
        "{} is empty, and its disk may only be missing, since the node cannot record its disks: {}. \
         Mount them all, and let the node write beside its configuration",
        .0.display(), .1
    )]
    Unrecorded(PathBuf, Box<Self>),
    #[error("cannot use {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    #[error(
        "{} is not empty, and a mount would hide its files. They are on this server's own disk: \
         move them away, after `umount -l` if the directory gives errors, or correct `mount`",
        .0.display()
    )]
    WouldHide(PathBuf),
    #[error(transparent)]
    Unsupported(#[from] emberfs_host::Unsupported),
    #[error(
        "cannot watch the mount's reads with fanotify: {0}. A node needs a kernel with \
         CONFIG_FANOTIFY_ACCESS_PERMISSIONS, and cannot run in a user namespace"
    )]
    Gate(io::Error),
    #[error(transparent)]
    Mount(#[from] emberfs_fuse::MountError),
    #[error(transparent)]
    Device(#[from] emberfs_fuse::DeviceError),
    #[error("cannot open the {0}: {1}")]
    Log(&'static str, emberfs_journal::OpenError),
    #[error("a flush of the journal failed, so this node stops confirming writes: {0}")]
    Flush(io::Error),
    #[error(transparent)]
    Store(#[from] emberfs_rocks::OpenError),
    #[error("the index of the shared area cannot be read: restarting, to rebuild it")]
    StoreDamaged,
    #[error("the disk has free space again: restarting, to open the shared area for writing")]
    StoreHasRoom,
    #[error("this node's copies can be used again: restarting, to open them")]
    CopiesAreBack,
    #[error(transparent)]
    Map(#[from] emberfs_map::Error),
    #[error("the daemon could not start ({0}): its reason is logged above")]
    DaemonFailed(ExitStatus),
    #[error("the mount cannot run without its page cache invalidator: {0}")]
    Invalidator(io::Error),
    #[error("the system refused: {0}")]
    System(#[from] io::Error),
}

impl Error {
    /// The exit code of a node that must not be restarted, since it would stop the server that has replaced it.
    pub fn final_exit_code(&self) -> Option<u8> {
        matches!(self, Self::Superseded | Self::Replaced(_)).then_some(Exit::Superseded as u8)
    }

    /// Whether a directory lies where its disk's absence would leave it.
    pub const fn is_missing_disk(&self) -> bool {
        matches!(self, Self::DiskMissing { .. } | Self::DiskInDoubt { .. })
    }

    /// Whether the journal, or another file outside the shared area, is on a disk that has failed.
    pub(crate) fn is_disk_failure(&self) -> bool {
        matches!(self, Self::File(_, cause) | Self::Log(_, emberfs_journal::OpenError::Io(cause)) | Self::Flush(cause)
            if emberfs_rocks::is_disk_error(cause))
    }

    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File(path.into(), error)
    }

    /// Whether a start may have failed because the runtime directory is full.
    pub(crate) fn is_lack_of_runtime_room(&self, config: &Config) -> bool {
        let is_full = |error: &io::Error| error.kind() == io::ErrorKind::StorageFull;
        match self {
            Self::DaemonFailed(status) => status.code() == Some(Exit::NoRuntimeRoom as i32),
            Self::File(path, error) => path.starts_with(config.runtime_dir()) && is_full(error),
            Self::Log("recovery table", emberfs_journal::OpenError::Io(error))
            | Self::System(error)
            | Self::Invalidator(error) => is_full(error),
            _ => false,
        }
    }
}

impl From<rustix::io::Errno> for Error {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::System(errno.into())
    }
}
