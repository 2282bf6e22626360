//! Tells which of the removals in a trash's log an erasure has covered.
//!
//! An erasure frees the directories and files of its path. If the path is a file that must stay for another
//! name, the volume remembers the erased name by its directory's number. Neither depends on the way there.

use anyhow::{Result, bail};
use emberfs_types::{
    AdminOp, Errno, FileId, InodeId, Removal, Reply, Timestamp, TrashOp, VolumeId,
};

use crate::cluster::Cluster;

/// Has a volume's primary record or find an erasure.
pub fn ask(cluster: &Cluster, volume: VolumeId, op: TrashOp) -> Result<Option<Timestamp>> {
    match cluster.administer(FileId::root_of(volume), AdminOp::Trash(op))? {
        Ok(Reply::Erased(time)) => Ok(time),
        other => {
            bail!("the volume's primary answered {other:?}. See `emberfs status`, and try again")
        }
    }
}

/// Whether a removal's name has been erased since, although its file has stayed.
pub fn is_name_erased(cluster: &Cluster, volume: VolumeId, removal: &Removal) -> Result<bool> {
    Ok(ask(cluster, volume, TrashOp::FindErasure(removal.erasure_tag()))? >= Some(removal.time))
}

/// Whether a file or directory is neither in the volume nor in its trash.
pub fn is_freed(cluster: &Cluster, volume: VolumeId, inode: InodeId) -> Result<bool> {
    // No removal lies before the start of the log, so this frees nothing.
    let op = AdminOp::Trash(TrashOp::DiscardBefore { inode, tail: 0 });
    match cluster.administer(FileId::root_of(volume), op)? {
        Ok(_) => Ok(true),
        Err(Errno::EMLINK | Errno::EBUSY | Errno::ESTALE) => Ok(false),
        Err(errno) => {
            bail!("the volume's primary answered {errno}. See `emberfs status`, and try again")
        }
    }
}
