//! Tells which of the removals in a trash's log an erasure has covered.
//!
//! An erasure frees the directories and files of its path. If the path is a file that must stay for another
//! name, the volume remembers the erased name by its directory's number. Neither depends on the way there.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Result, bail};
use emberfs_types::{
    AdminOp, Answer, Errno, FileId, InodeId, Kind, Removal, Reply, Timestamp, TrashOp, VolumeId,
    erasure_tag,
};

use crate::cluster::Cluster;

/// Has a volume's primary record or find an erasure.
pub fn ask(cluster: &Cluster, volume: VolumeId, op: TrashOp) -> Result<Option<Timestamp>> {
    time_in(cluster.administer(FileId::root_of(volume), AdminOp::Trash(op))?)
}

fn time_in(answer: Answer) -> Result<Option<Timestamp>> {
    match answer {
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

/// Whether an erasure of the path that each removal now has, or of its name, has covered it.
pub fn among(
    cluster: &Cluster,
    volume: VolumeId,
    removals: &[(&Removal, &Path)],
) -> Result<Vec<bool>> {
    let mut calls = Vec::new();
    for (removal, path) in removals {
        let inside = Path::new("/").join(path.strip_prefix(&cluster.config.mount)?);
        let tags = [erasure_tag(inside.as_os_str().as_bytes()), removal.erasure_tag()];
        calls.extend(tags.map(|tag| (InodeId::ROOT, TrashOp::FindErasure(tag))));
    }
    let times = cluster
        .administer_trash(volume, &calls)?
        .into_iter()
        .map(time_in)
        .collect::<Result<Vec<_>>>()?;
    let is_erased = |((removal, _), times): (&(&Removal, _), &[_])| {
        let [of_path, of_name] = [times[0], times[1]].map(|time| time >= Some(removal.time));
        // An erased directory has been freed, so any other had another path then.
        Ok(of_name
            || (of_path
                && (removal.kind != Kind::Directory || is_freed(cluster, volume, removal.inode)?)))
    };
    removals.iter().zip(times.chunks(2)).map(is_erased).collect()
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
