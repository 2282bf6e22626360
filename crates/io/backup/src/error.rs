//! What can go wrong. Each message says what happened and, where something can be done, what.

use std::io;
use std::path::PathBuf;

use chrono::{DateTime, Utc};
use emberfs_types::{Damage, InodeId};

/// The result of an operation on a repository.
pub type Result<T> = std::result::Result<T, Error>;

/// Why an operation on a repository failed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain the variants")]
pub enum Error {
    #[error(
        "cannot use the repository {repository}: {cause}. Check that it can be reached, and for \
         S3 check the AWS_* variables"
    )]
    Storage { repository: String, cause: String, is_denied: bool },
    #[error(
        "{0} is not a backup repository. Create it with `emberfs backup init`. A directory must \
         be mounted at the same path on every node"
    )]
    NotARepository(String),
    #[error("{0} is a backup repository already")]
    AlreadyARepository(String),
    #[error("the key does not open {0}. Give the key file that the repository was created with")]
    WrongKey(String),
    #[error("the repository has format {0}, which this version of emberfs cannot read. Upgrade it")]
    Format(u32),
    #[error(
        "the object {0} is missing from the repository. `emberfs backup verify` says which \
         backups are still good"
    )]
    Missing(String),
    #[error(
        "the object {0} in the repository is damaged. `emberfs backup verify` says which backups \
         are still good"
    )]
    Damaged(String),
    #[error(
        "the object {0} in the repository gives an input/output error. Check the repository's disk. \
         `emberfs backup verify` says which backups are still good"
    )]
    Faulty(String),
    #[error(
        "the object {0} in the repository is from a newer release of emberfs. Upgrade this one"
    )]
    Undecodable(String),
    #[error("this node's copy cannot be backed up until it has been repaired ({0})")]
    Source(#[from] Damage),
    #[error(
        "part of inode {0} was damaged on every copy when the backup was taken. Restore that file \
         from an earlier backup with --at, and the others with --keep-going"
    )]
    Unreadable(InodeId),
    #[error("the backup refers to inode {0}, but does not hold it")]
    Absent(InodeId),
    #[error(
        "the newest backup of this path is of an earlier volume or another cluster, or has writes \
         that the volume has lost. Restore what you need from it, \
         and then start the schedule again with `emberfs backup run`"
    )]
    OtherHistory,
    #[error(
        "the repository belongs to another cluster, which `emberfs backup list` names. If this is a \
         drill or a second cluster, give it a repository of its own. If the other cluster is gone for \
         good, restore what you need, and then run `emberfs backup run --recursive --take-over MOUNT`. \
         If it is a standby that has been promoted, run `emberfs standby follow` here instead"
    )]
    OtherOwner,
    #[error(
        "another node has backed up the volume meanwhile, and one of the two copies was behind"
    )]
    Overtaken,
    #[error("its copy may lack a volume that has just been made inside this one")]
    Outdated,
    #[error("the store's clock says {store}, and this node's says {node}. Set the wrong one")]
    ClockBehind { store: DateTime<Utc>, node: DateTime<Utc> },
    #[error("the repository does not give back what is written to {0}")]
    Unwritable(String),
    #[error("{}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    #[error("{0} has been erased since that backup")]
    Erased(String),
    /// The request cannot be carried out as it stands. The text says why.
    #[error("{0}")]
    Refused(String),
    /// A restore has run to its end, but is not whole. The text says why.
    #[error("{0}")]
    Incomplete(String, Box<crate::Restored>),
    #[error("the backup was stalled for so long that `prune` has deleted its data")]
    TakenForDead,
}

impl Error {
    /// Whether an object is missing or damaged, as opposed to the repository being out of reach.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(_))
    }

    /// Whether an object is damaged or gives `EIO`. A backup must not rely on either kind. But `EIO`
    /// may pass, so it is no reason to delete the object, or to restore without it.
    pub(crate) fn is_unusable(&self) -> bool {
        self.is_damage() || matches!(self, Self::Faulty(_))
    }

    pub(crate) fn file<E: Into<io::Error>>(path: impl Into<PathBuf>) -> impl FnOnce(E) -> Self {
        |error| Self::File(path.into(), error.into())
    }
}
