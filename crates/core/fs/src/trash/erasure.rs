//! A volume's part in `emberfs erase`: letting go of single files of the trash, and recording erasures.
//!
//! The record is an ordinary metadata entry, so every copy and every snapshot that has it also has the
//! deletions before it. The stores and the backups take it as their order to drop dead bytes.

use emberfs_types::{Change, Errno, InodeId, MetaKey, Reply, SharedArea, Timestamp};

use crate::transaction::{Outcome, Transaction, require};
use crate::xattrs;

/// How many records a volume keeps. An erasure can take two. A new primary loads them all.
const ERASURES_MAX: usize = 2048;

impl<A: SharedArea> Transaction<'_, A> {
    /// The file's removal stays in the log, whose purge then finds nothing to free.
    pub(super) fn discard(&mut self, id: InodeId, tail: u64) -> Outcome<Reply> {
        let Some(inode) = self.volume.even_hidden(self.area, id)? else { return Ok(Reply::Done) };
        require(inode.links == 0, Errno::EMLINK)?;
        let removal = inode.kept_by().ok_or(Errno::EBUSY)?;
        let mut trash = self.volume.trash.filter(|trash| trash.log != id).ok_or(Errno::EINVAL)?;
        require(removal < tail, Errno::ESTALE)?;
        trash.held = trash.held.minus(self.volume.usage_of(self.area, id, &inode)?);
        self.push(Change::RemoveInode { inode: id, size: inode.size });
        self.edit.changes.extend(inode.has_xattrs.then(|| xattrs::removal(id)));
        self.push(Change::put_meta(MetaKey::Trash, &trash));
        Ok(Reply::Done)
    }

    /// Each erasure is dated after the last, whatever the clock says, since the others compare the dates.
    pub(super) fn record_erasure(&mut self, tag: u64) -> Reply {
        let (erasures, now) = (&self.volume.erasures, self.context.now);
        let time = match erasures.values().max() {
            Some(&last) if last >= now => Timestamp { seconds: last.seconds + 1, ..last },
            _ => now,
        };
        if erasures.len() >= ERASURES_MAX
            && !erasures.contains_key(&tag)
            && let Some((&oldest, _)) = erasures.iter().min_by_key(|&(_, time)| time)
        {
            self.push(Change::RemoveMeta(MetaKey::Erasure(oldest)));
        }
        self.push(Change::put_meta(MetaKey::Erasure(tag), &time));
        self.push(Change::put_meta(MetaKey::LastErasure, &time));
        Reply::Erased(Some(time))
    }
}
