//! What making and removing volumes needs of the streams, because the map cannot be relied on for it.
//!
//! The map can be restored from a backup, and is not ordered with anybody's calls. So numbers are
//! counted in the root volume, and a directory is *closed*, in one step with finding it empty,
//! before the map hides it: the one that a new volume covers, and the top of one that is removed.
//! Whoever then reaches it all the same gets `EIO`, and can neither put a file where it would be
//! lost nor conclude that a volume's files are gone.

use emberfs_types::{AdminOp, Change, Errno, InodeId, MetaKey, Reply, SharedArea, VolumeId};

use crate::transaction::{File, Outcome, Transaction, require};

/// A volume's number fills the bits of an inode number that the inode leaves. The last is not given.
const VOLUMES_MAX: u32 = VolumeId::RESERVED.0;

impl<A: SharedArea> Transaction<'_, A> {
    pub fn keep(&mut self, dir: &File, keeping: AdminOp) -> Outcome<Reply> {
        require(dir.is_directory(), Errno::ENOTDIR)?;
        match keeping {
            AdminOp::Number { at_least, count } => {
                let first = at_least.max(self.volume.next_number);
                let next = first.0.checked_add(count).filter(|&next| next <= VOLUMES_MAX);
                self.push(Change::put_meta(
                    MetaKey::NextVolume,
                    &VolumeId(next.ok_or(Errno::ENOSPC)?),
                ));
                return Ok(Reply::Numbered(first));
            }
            AdminOp::Close(volume) if dir.inode.closed_for().is_none() => {
                self.reveal(dir);
                require(dir.inode.links > 0, Errno::ENOENT)?;
                require(dir.inode.size == 0, Errno::ENOTEMPTY)?;
                self.change(dir).device = volume.0;
            }
            AdminOp::Reopen(volume) if dir.inode.closed_for() == Some(volume) => {
                // A removal may be on its way to the map, and cannot be called back.
                require(dir.id != InodeId::ROOT, Errno::EBUSY)?;
                self.change(dir).device = 0;
            }
            AdminOp::Inherit { uid, gid, mode } => {
                let top = self.change(dir);
                (top.uid, top.gid, top.mode) = (uid, gid, mode & 0o7777);
            }
            AdminOp::Close(_) | AdminOp::Reopen(_) => {}
        }
        Ok(self.found(dir))
    }
}
