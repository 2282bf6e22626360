//! Logs removals in the volume's [`Trash`], and carries out an operator's calls about it.
//!
//! A removal is logged by the record that removes the name, and needs no read. The file then becomes an
//! orphan like any other, and counts towards the quota until it has been closed. Only then does the trash
//! make a difference: the file is hidden, and not removed. No call reaches a hidden file, so a process
//! cannot tell whether its volume has a trash.

mod erasure;
mod purge;

use bytes::Bytes;
use emberfs_types::{
    Change, Errno, Inode, InodeId, Kind, LockMark, MetaKey, Name, Removal, Reply, SharedArea,
    Timestamp, Trash, TrashMark, TrashOp, Usage, Xattrs,
};

use crate::transaction::{File, Outcome, Transaction, require};
use crate::{LINK_MAX, access};

/// How much of the log one read gives. It is many times the longest removal.
const PAGE_BYTES: u32 = 16 << 10;

/// The log's file. Its inode follows from the trash's state, so it is never read.
fn log_file(trash: &Trash) -> File {
    let (size, stored) = (trash.tail, trash.tail - trash.head);
    let inode = Inode { size, stored, ..Inode::empty(Kind::File, 0, Timestamp::default()) };
    File { id: trash.log, inode: inode.hidden(0) }
}

fn record(trash: &Trash) -> [Change; 2] {
    [Change::PutInode(trash.log, log_file(trash).inode), Change::put_meta(MetaKey::Trash, trash)]
}

impl<A: SharedArea> Transaction<'_, A> {
    /// Logs that `file` loses a name, if the trash is on, and returns the removal's offset.
    pub fn log_removal(&mut self, dir: &File, name: &Name, file: &File) -> Option<u64> {
        let time = self.context.now;
        let is_lock = file.inode.lock_mark().is_some_and(|mark| mark != LockMark::RELEASED);
        // What a follower removes may have been erased, or only renamed.
        let is_logged = !is_lock && !self.volume.standby.is_on;
        let mut trash = self.volume.trash.filter(|trash| trash.is_on(time) && is_logged)?;
        if self.context.space_low && !trash.is_held() {
            (trash.gaps, trash.complete_since) = (trash.gaps + 1, time);
            self.push(Change::put_meta(MetaKey::Trash, &trash));
            return None;
        }
        self.change(file).note_name_in_trash();
        let (dir, inode, kind, offset) = (dir.id, file.id, file.inode.kind, trash.tail);
        let is_empty = file.inode.size == 0;
        let removal = Removal { span: 0..0, time, dir, inode, kind, is_empty, name: name.clone() };
        self.edit.data = removal.encode().into();
        trash.tail += self.edit.data.len() as u64;
        self.edit.changes.extend(record(&trash));
        self.push(Change::Write { inode: trash.log, offset, fresh: true });
        Some(offset)
    }

    /// Only [`TrashOp::Undelete`] reads `dir`, since a backup needs the others even if that is damaged.
    pub fn administer_trash(&mut self, dir: InodeId, op: TrashOp) -> Outcome<Reply> {
        self.commit_dependency = self.volume.applied;
        let before = self.volume.trash;
        let after = match op {
            TrashOp::Read(offset) => return self.log_page(offset).map(Reply::Data),
            TrashOp::Undelete { offset, inode } => return self.undelete(dir, offset, inode),
            TrashOp::Discard(inode) => return self.discard(inode, u64::MAX),
            TrashOp::DiscardBefore { inode, tail } => return self.discard(inode, tail),
            TrashOp::RecordErasure(tag) => return Ok(self.record_erasure(tag)),
            TrashOp::FindErasure(tag) => {
                return Ok(Reply::Erased(self.volume.erasures.get(&tag).copied()));
            }
            TrashOp::Report => before,
            TrashOp::Retain(0) => before.map(|trash| Trash { retention_s: 0, ..trash }),
            TrashOp::Retain(retention_s) => Some(Trash { retention_s, ..self.turn_trash_on()? }),
            TrashOp::AwaitBackup(run) => {
                let mut trash = self.turn_trash_on()?;
                let run = if trash.is_held() && run != TrashMark::RELEASE {
                    TrashMark::HOLD
                } else {
                    run
                };
                let mut mark = TrashMark { run, time: self.context.now, offset: trash.tail };
                // A release compares the times, and the clock may not have moved.
                if run == TrashMark::HOLD && trash.mark.is_some_and(|it| it.time == mark.time) {
                    mark.time.nanos ^= 1;
                }
                if trash.mark.replace(mark).is_none() {
                    (trash.saved_tail, trash.saved_gaps) = (trash.tail, trash.gaps);
                }
                Some(trash)
            }
            TrashOp::ReleaseHold(seen) => before.map(|trash| match trash.mark {
                Some(mark) if trash.is_held() && mark.time == seen => {
                    let (run, time) = (TrashMark::RELEASE, self.context.now);
                    Trash { mark: Some(TrashMark { run, time, offset: trash.tail }), ..trash }
                }
                _ => trash,
            }),
            TrashOp::Saved { tail, gaps } => before.map(|trash| Trash {
                saved_tail: tail.clamp(trash.saved_tail, trash.tail),
                saved_gaps: gaps.clamp(trash.saved_gaps, trash.gaps),
                ..trash
            }),
            TrashOp::Shed => before
                .map(|trash| Trash { shed_to: (trash.head + trash.tail).div_ceil(2), ..trash }),
        };
        if let Some(trash) = after.filter(|_| after != before) {
            self.edit.changes.extend(record(&trash));
        }
        Ok(Reply::Trash(after.map(Box::new)))
    }

    /// The trash, which the caller is about to give a reason to be on.
    fn turn_trash_on(&mut self) -> Outcome<Trash> {
        let complete_since = self.context.now;
        Ok(match self.volume.trash {
            Some(trash) if trash.is_on(complete_since) => trash,
            Some(trash) => Trash { gaps: trash.gaps + 1, complete_since, ..trash },
            None => {
                let (log, meta) = self.volume.numbers.next().ok_or(Errno::ENOSPC)?;
                self.push(meta);
                Trash { log, complete_since, ..Trash::default() }
            }
        })
    }

    fn log_page(&self, offset: u64) -> Outcome<Bytes> {
        let trash = self.volume.trash.filter(|trash| trash.head <= offset).ok_or(Errno::ESTALE)?;
        self.bytes(&log_file(&trash), offset, PAGE_BYTES)
    }

    fn undelete(&mut self, dir: InodeId, offset: u64, id: InodeId) -> Outcome<Reply> {
        let removal = Removal::decode_all(offset, &self.log_page(offset)?).into_iter().next();
        let name = &removal.filter(|removal| removal.inode == id).ok_or(Errno::ESTALE)?.name;
        let dir = &self.file(dir)?;
        let old = self.volume.even_hidden(self.area, id)?.ok_or(Errno::ESTALE)?;
        let old = File { id, inode: old };
        if let Some(occupant) = self.search(dir, name)? {
            let is_foreign = old.is_directory() && occupant.inode.uid != old.inode.uid;
            return Err(if is_foreign { Errno::EPERM } else { Errno::EEXIST }.into());
        }
        access::permit_adding(self.caller(), &dir.inode)?;
        self.require_space()?;
        let file = if old.is_directory() { self.remake(&old)? } else { self.relink(old)? };
        self.attach(dir, name, &file)?;
        Ok(self.found(&file))
    }

    /// Makes a directory like a removed one. A kernel may remember the old number as a dead directory's.
    fn remake(&mut self, old: &File) -> Outcome<File> {
        let (id, meta) = self.volume.numbers.next().ok_or(Errno::ENOSPC)?;
        self.push(meta);
        self.count_new_file();
        if old.inode.has_xattrs {
            let holder = File { id: old.id.xattrs(), inode: self.inode(old.id.xattrs())? };
            let encoded = self.bytes(&holder, 0, Xattrs::ENCODED_MAX as u32)?;
            let inode = Inode { size: 0, stored: 0, ..holder.inode };
            self.store(&File { id: id.xattrs(), inode }, 0, encoded);
        }
        Ok(File { id, inode: Inode { links: 2, ..old.inode.unhidden() } })
    }

    /// Counts one more name for a file, which may be hidden, an orphan, or in use under another name.
    fn relink(&mut self, mut file: File) -> Outcome<File> {
        require(file.inode.links < LINK_MAX, Errno::EMLINK)?;
        if file.inode.is_hidden() {
            let mut trash = self.volume.trash.expect("its log has just been read");
            let usage = self.volume.usage_of(self.area, file.id, &file.inode)?;
            trash.held = trash.held.minus(usage);
            self.push(Change::put_meta(MetaKey::Trash, &trash));
            self.count(usage);
            file.inode = file.inode.unhidden();
        } else if file.inode.links == 0 {
            self.push(Change::RemoveMeta(MetaKey::Orphan(file.id)));
        }
        self.change(&file).links += 1;
        Ok(file)
    }
}

impl crate::Volume {
    /// The state of the trash, if the volume has ever had one.
    pub const fn trash(&self) -> Option<&Trash> {
        self.trash.as_ref()
    }

    /// What a file counts for, with its extended attributes.
    pub(crate) fn usage_of(
        &self,
        area: &impl SharedArea,
        id: InodeId,
        inode: &Inode,
    ) -> Result<Usage, crate::Miss> {
        let xattrs = if inode.has_xattrs { self.inode(area, id.xattrs())? } else { None };
        Ok(Usage { bytes: inode.stored + xattrs.map_or(0, |it| it.stored), files: 1 })
    }
}
