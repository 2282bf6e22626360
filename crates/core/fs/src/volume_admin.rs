//! The steps of creating and removing volumes that must go through the streams.
//!
//! The map can be restored from a backup, and is not ordered with file system calls, so it cannot
//! do these steps. Volume ids are therefore allocated in the root volume. And before the map hides
//! a directory, one atomic step checks that the directory is empty and *closes* it. That applies to
//! the directory that a new volume covers, and to the top of a volume that is removed. A call that
//! still reaches a closed directory gets `EIO`. It can neither create a file that would be lost,
//! nor conclude that a volume's files are gone.

use emberfs_types::{
    AdminOp, Change, Errno, InodeId, MetaKey, Quota, Reply, SharedArea, VolumeId, VolumeSpace,
};

use crate::transaction::{File, Outcome, Transaction, require};

/// A volume's id takes the bits of `st_ino` that the inode number leaves free. The last id is
/// reserved.
const VOLUMES_MAX: u32 = VolumeId::RESERVED.0;

impl<A: SharedArea> Transaction<'_, A> {
    pub fn administer(&mut self, dir: &File, op: AdminOp) -> Outcome<Reply> {
        require(dir.is_directory(), Errno::ENOTDIR)?;
        match op {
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
                self.depend_on_all_of(dir);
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
                (top.atime, top.mtime) = (top.ctime, top.ctime);
            }
            AdminOp::SetQuota { bytes, files } => {
                let space = self.volume.space;
                let limit = |new: Option<u64>, old| new.or(old).filter(|&limit| limit > 0);
                let bytes = limit(bytes, space.quota.bytes);
                let quota = Quota { bytes, files: limit(files, space.quota.files) };
                if quota != space.quota {
                    self.push(Change::put_meta(MetaKey::Quota, &quota));
                }
                self.commit_dependency = self.volume.applied;
                return Ok(Reply::Space(VolumeSpace { quota, ..space }));
            }
            AdminOp::Close(_) | AdminOp::Reopen(_) => {}
        }
        Ok(self.found(dir))
    }
}
