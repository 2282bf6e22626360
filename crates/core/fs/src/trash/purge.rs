//! Plans the records that purge the oldest removals from the trash.

use emberfs_types::{
    Caller, Change, Edit, MetaKey, Removal, SessionId, SharedArea, Timestamp, Trash,
};

use super::record;
use crate::transaction::{Stop, Transaction};
use crate::{Context, Miss, Volume, xattrs};

impl Volume {
    /// The first page of the trash's log. A removal never changes, so the caller may keep it.
    pub fn oldest_removals(&self, area: &impl SharedArea) -> Result<Vec<Removal>, Miss> {
        let (caller, now) = (&Caller::default(), Timestamp::default());
        let context = Context { caller, session: SessionId(0), now, space_low: false };
        let head = self.trash.map_or(0, |trash| trash.head);
        match Transaction::new(self, area, &context).log_page(head) {
            Ok(page) => Ok(Removal::decode_all(head, &page)),
            Err(Stop::Refused(_)) => Ok(Vec::new()),
            Err(Stop::Missed(miss)) => Err(miss),
        }
    }

    /// An edit that cuts the log off at `end`, where a removal of that time ends, and lets go of the files
    /// that `removals` keep. The files of any other removal before `end` stay on the disks for good.
    pub fn plan_purge(
        &self,
        area: &impl SharedArea,
        removals: &[Removal],
        (end, time): (u64, Timestamp),
    ) -> Result<Edit, Miss> {
        let (mut edit, trash) = (Edit::default(), self.trash.expect("there is a log to purge"));
        assert!(trash.head < end && end <= trash.tail, "{end} is outside the log of {trash:?}");
        let mut held = trash.held;
        for &Removal { inode: id, ref span, .. } in removals {
            if self.orphans.get(&id) == Some(&Some(span.start)) {
                edit.changes.push(Change::PutMeta(MetaKey::Orphan(id), bytes::Bytes::new()));
            } else if let Some(inode) = self.even_hidden(area, id)?
                // Otherwise the file has another name, or a later removal keeps it.
                && inode == inode.hidden(span.start)
            {
                held = held.minus(self.usage_of(area, id, &inode)?);
                edit.changes.push(Change::RemoveInode { inode: id, size: inode.size });
                edit.changes.extend(inode.has_xattrs.then(|| xattrs::removal(id)));
            }
        }
        let gaps = trash.gaps + u64::from(end > trash.saved_tail);
        let complete_since = trash.complete_since.max(time);
        edit.changes.extend(record(&Trash { head: end, gaps, complete_since, held, ..trash }));
        edit.changes.push(Change::Punch { inode: trash.log, start: trash.head, end });
        Ok(edit)
    }
}
