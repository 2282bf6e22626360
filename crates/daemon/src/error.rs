//! The errors that keep a node from starting, or make it stop.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use emberfs_types::NodeId;

use crate::ConfigError;

/// The errors that keep a node from starting, or make it stop.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Error {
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
    #[error("cannot use {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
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
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File(path.into(), error)
    }
}

impl From<rustix::io::Errno> for Error {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::System(errno.into())
    }
}
