//! One volume's state at its primary: the tail, the cache and the shared area together.
//!
//! Every record of the stream is applied exactly once and in order, and the shared area never holds
//! a record that has not been applied. So an item that is not in the tail has the same value in
//! every state that the shared area can be in, which makes it safe to cache.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{
    Change, Damage, Edit, Errno, FileId, Fragments, Index, Inode, InodeId, Junction, Kind, MetaKey,
    Name, Op, Query, Reading, Record, Reply, SharedArea, Timestamp, Trash, Undecodable, Usage,
    VolumeId, VolumeSpace, read_meta,
};

use crate::cache::{Cache, Section};
use crate::fetches::{Fetches, Miss};
use crate::inode_numbers::InodeNumbers;
use crate::junctions::Junctions;
use crate::tail::Tail;
use crate::transaction::{Outcome, Transaction};
use crate::{Author, Context, Plan, xattrs};

/// About what a change costs the tail, beyond the bytes of a write.
const CHANGE_BYTES: usize = 256;

/// The top directory of a volume, until something changes it.
const EMPTY_ROOT: Inode =
    Inode { links: 2, ..Inode::empty(Kind::Directory, 0o755, Timestamp { seconds: 0, nanos: 0 }) };

/// The state of one volume, for one epoch of its primary.
#[derive(Debug)]
pub struct Volume {
    pub(crate) id: VolumeId,
    pub(crate) tail: Tail,
    pub(crate) cache: Section,
    pub(crate) numbers: InodeNumbers,
    pub(crate) next_number: VolumeId,
    pub(crate) space: VolumeSpace,
    pub(crate) junctions: Junctions,
    /// No record after this one has made a mount point.
    pub(crate) last_junction: Index,
    /// The top directory, for as long as no record has changed it.
    first_top: Inode,
    pub(crate) applied: Index,
    pub(crate) committed: Index,
    digested: Index,
    /// The latest state of the inodes that must be known without a read.
    pinned: BTreeMap<InodeId, Inode>,
    fetches: Fetches,
    /// Each with the offset of the removal for which the trash is to keep it.
    pub(crate) orphans: BTreeMap<InodeId, Option<u64>>,
    pub(crate) trash: Option<Trash>,
    pub(crate) standby: emberfs_types::Standby,
    /// As in [`MetaKey::Erasure`].
    pub(crate) erasures: BTreeMap<u64, Timestamp>,
    /// As in [`MetaKey::Mended`].
    mended: Option<emberfs_types::Epoch>,
    pub(crate) recounts: crate::recount::Recounts,
}

impl Volume {
    /// Loads a volume, and returns it with all its metadata entries as of the end of `tail`.
    ///
    /// `tail` must run without a gap to the end of the stream, starting no later than the first
    /// record that the shared area lacked when it gave `metadata`. None of it counts as committed
    /// or digested until the volume is told so.
    pub fn load(
        id: VolumeId,
        metadata: Vec<(MetaKey, Bytes)>,
        tail: &[Record],
        cache: &Cache,
    ) -> Result<(Self, BTreeMap<MetaKey, Bytes>), Undecodable> {
        let mut volume = Self {
            id,
            tail: Tail::default(),
            cache: cache.section(),
            numbers: InodeNumbers::default(),
            next_number: VolumeId::ROOT.next(),
            space: VolumeSpace::default(),
            junctions: Junctions::default(),
            last_junction: Index(0),
            first_top: EMPTY_ROOT,
            applied: Index(0),
            committed: Index(0),
            digested: Index(0),
            pinned: BTreeMap::new(),
            fetches: Fetches::default(),
            orphans: BTreeMap::new(),
            trash: None,
            standby: emberfs_types::Standby::default(),
            erasures: BTreeMap::new(),
            mended: None,
            recounts: crate::recount::Recounts::default(),
        };
        let mut metadata: BTreeMap<_, _> = metadata.into_iter().collect();
        for (&key, value) in &metadata {
            volume.put_meta(key, value)?;
        }
        let mut fragments = Fragments::default();
        for record in tail {
            // Do not join the fragments, or a takeover would take as long as copying the journal.
            let (ahead, edit) = fragments.decode_in_place(record)?;
            volume.numbers.enter(record.position.epoch);
            volume.apply_fragments(record.position.index, &ahead, &edit, None)?;
            for change in edit.changes {
                match change {
                    Change::PutMeta(key, value) => metadata.insert(key, value),
                    Change::RemoveMeta(key) => metadata.remove(&key),
                    _ => None,
                };
            }
        }
        if !volume.junctions().is_empty() {
            volume.last_junction = volume.applied;
        }
        Ok((volume, metadata))
    }

    /// Notes the epochs that began with an accepted loss, so that no lost file's number is used again.
    pub fn note_losses(&mut self, epochs: Vec<emberfs_types::Epoch>) {
        self.numbers.losses = epochs;
    }

    /// The epoch of the last accepted loss, until a record says that it has been mended.
    pub fn unmended_loss(&self) -> Option<emberfs_types::Epoch> {
        self.numbers.losses.iter().copied().max().filter(|&loss| Some(loss) > self.mended)
    }

    /// Plans to make a step of the way to a volume again. The plan has no edit if the step is there,
    /// or cannot be made.
    pub fn plan_mending(
        &self,
        area: &impl SharedArea,
        context: &Context<'_>,
        step: &crate::WayStep,
    ) -> Result<Plan, Miss> {
        let mut txn = Transaction::new(self, area, context);
        let outcome = txn.mend(step);
        txn.finish(outcome)
    }

    /// Plans to open the directory of a volume whose removal an accepted loss has undone here.
    pub fn plan_reopening(
        &self,
        area: &impl SharedArea,
        context: &Context<'_>,
        volume: VolumeId,
        name: &Name,
    ) -> Result<Plan, Miss> {
        let mut txn = Transaction::new(self, area, context);
        let outcome = txn.reopen_removed(volume, name);
        txn.finish(outcome)
    }

    /// Works out what a call on `inode` would do. The plan may be thrown away.
    ///
    /// Handles, syncs and locks are not the volume's business, and give `ENOSYS`.
    pub fn plan(
        &self,
        area: &impl SharedArea,
        context: &Context<'_>,
        inode: InodeId,
        op: &Op,
    ) -> Result<Plan, Miss> {
        let mut txn = Transaction::new(self, area, context);
        let outcome = execute(&mut txn, inode, op);
        txn.finish(outcome)
    }

    /// Plans a lookup whose caller is told only which file the name leads to. So it does not depend
    /// on uncommitted changes to the names inside that file, as the attributes of a directory do.
    pub fn resolve(
        &self,
        area: &impl SharedArea,
        context: &Context<'_>,
        dir: InodeId,
        name: &Name,
    ) -> Result<Plan, Miss> {
        let mut txn = Transaction::new(self, area, context);
        let outcome = txn.file(dir).and_then(|dir| {
            let file = txn.search(&dir, name)?.ok_or(Errno::ENOENT)?;
            Ok(Reply::Found(FileId { volume: self.id, inode: file.id }, file.inode))
        });
        txn.finish(outcome)
    }

    /// Takes in the next record of the stream. A change without an author is foreign to everyone.
    /// Returns whether it may change which directory a path leads to, or who may follow it.
    pub fn apply(&mut self, index: Index, edit: &Edit, author: Option<Author>) -> bool {
        self.apply_fragments(index, &[], edit, author).expect("this process has made the edit")
    }

    fn apply_fragments(
        &mut self,
        index: Index,
        ahead: &[Bytes],
        edit: &Edit,
        author: Option<Author>,
    ) -> Result<bool, Undecodable> {
        assert!(index > self.applied, "record {index} is applied after {}", self.applied);
        self.applied = index;
        self.fetches.note_applied(edit.data.len() + edit.changes.len() * CHANGE_BYTES);
        let changes_directory =
            self.tail.push(index, ahead, edit, author, self.numbers.first_unused());
        for change in &edit.changes {
            match change {
                Change::PutInode(id, inode) if let Some(pinned) = self.pinned.get_mut(id) => {
                    *pinned = *inode;
                }
                Change::RemoveInode { inode, .. } => _ = self.pinned.remove(inode),
                Change::PutMeta(key, value) => self.put_meta(*key, value)?,
                Change::RemoveMeta(MetaKey::Orphan(inode)) => _ = self.orphans.remove(inode),
                Change::RemoveMeta(MetaKey::Erasure(tag)) => _ = self.erasures.remove(tag),
                Change::RemoveMeta(MetaKey::Recount(inode)) => self.recounts.remove(*inode),
                &Change::Write { inode, offset, .. } => {
                    let len = ahead.iter().map(Bytes::len).sum::<usize>() + edit.data.len();
                    self.recounts.note_write(inode, offset, len);
                }
                &Change::Punch { inode, start, .. } => self.recounts.note_punch(inode, start),
                Change::RemoveMeta(MetaKey::Junction(volume)) => self.junctions.remove(*volume),
                _ => {}
            }
        }
        // Drop old changes faster than new ones arrive, so that the tail is bounded even if `tidy`
        // is never called.
        self.tail.retire(2 * edit.changes.len(), &self.cache);
        Ok(changes_directory)
    }

    fn put_meta(&mut self, key: MetaKey, value: &[u8]) -> Result<(), Undecodable> {
        match key {
            MetaKey::EpochStart(epoch) => self.numbers.enter(epoch),
            MetaKey::NextInode => self.numbers.restore(read_meta(value)?),
            MetaKey::Usage => self.space.used = read_meta(value)?,
            MetaKey::Mended => self.mended = Some(read_meta(value)?),
            MetaKey::Recount(inode) if self.recounts.can_add(inode) => self.recounts.add(inode),
            MetaKey::Quota => self.space.quota = read_meta(value)?,
            MetaKey::NextVolume => self.next_number = read_meta(value)?,
            MetaKey::Orphan(inode) => {
                let kept_at = (!value.is_empty()).then(|| read_meta(value)).transpose()?;
                self.orphans.insert(inode, kept_at);
            }
            MetaKey::Trash => self.trash = Some(read_meta(value)?),
            MetaKey::Standby => self.standby = read_meta(value)?,
            MetaKey::Erasure(tag) => _ = self.erasures.insert(tag, read_meta(value)?),
            MetaKey::Junction(volume) => {
                if !self.junctions().contains_key(&volume) {
                    self.last_junction = self.applied;
                }
                self.junctions.put(volume, read_meta(value)?);
            }
            _ => {}
        }
        Ok(())
    }

    /// Keeps the top directory closed unless a record has changed it. Call this before any plan.
    ///
    /// An entry in the map is enough to found an empty volume, which would hide the files of the
    /// directory that it claims to cover. So the volume stays closed until it is
    /// [started](emberfs_types::AdminOp::Start).
    pub const fn close_until_started(&mut self) {
        self.first_top.device = self.id.0;
    }

    /// The records of the mount points inside the volume.
    pub const fn junctions(&self) -> &BTreeMap<VolumeId, Junction> {
        self.junctions.records()
    }

    /// In the root volume, the next number to give to a volume.
    pub const fn next_number(&self) -> VolumeId {
        self.next_number
    }

    /// The volume's usage and quota, as of the last record that was applied.
    pub const fn space(&self) -> VolumeSpace {
        self.space
    }

    /// The records up to and including `index` can no longer be lost.
    pub fn committed(&mut self, index: Index) {
        self.committed = self.committed.max(index);
    }

    /// Reads of the shared area now see the records up to and including `index`.
    pub fn digested(&mut self, index: Index) {
        self.committed(index);
        self.digested = self.digested.max(index);
        self.tail.digested(self.fetches.allow(self.digested));
    }

    /// Frees about so many changes that have been digested, and says whether more are left. Answers
    /// never depend on it, but a volume that falls idle holds that memory until it is done.
    pub fn tidy(&mut self, changes: usize) -> bool {
        let more = self.tail.retire(changes, &self.cache);
        if !more {
            self.tail.shrink();
        }
        more
    }

    /// Keeps an inode in memory, if it is there now, until [`Self::retain_pinned`] lets it go.
    pub fn pin(&mut self, area: &impl SharedArea, id: InodeId) {
        if let Ok(Some(inode)) = self.inode(area, id) {
            self.pinned.insert(id, inode);
        }
    }

    /// Keeps only those of the pinned inodes that pass the test.
    pub fn retain_pinned(&mut self, keep: impl Fn(InodeId) -> bool) {
        self.pinned.retain(|&id, _| keep(id));
    }

    /// Returns whether the query of a [`Miss::Cold`] must be fetched. If so, [`Self::end_fetch`]
    /// must follow. If not, a fetch is already in progress.
    pub fn begin_fetch(&mut self, query: &Query) -> bool {
        self.fetches.begin(query, self.digested)
    }

    /// Takes what a fetch found.
    pub fn end_fetch(&mut self, query: &Query, found: Result<Reading, Damage>) {
        let inode = match (query, &found) {
            (&Query::Inode(id), &Ok(Reading::Inode(inode))) => Some((id, inode)),
            _ => None,
        };
        if self.fetches.end(query, found)
            && let Some((id, inode)) = inode
        {
            self.cache_inode(id, inode);
        }
    }

    /// Forgets what has been fetched, once every call that was waiting has been planned again. If
    /// some wait still, what those plans used is kept.
    pub fn forget_fetched(&mut self, some_wait: bool) {
        self.fetches.sweep(some_wait);
        self.tail.digested(self.fetches.allow(self.digested));
    }

    /// Reads the shared area. The result is current only for items that are not in the tail.
    pub(crate) fn read(&self, area: &impl SharedArea, query: Query) -> Result<Reading, Miss> {
        match self.fetches.get(&query) {
            Some(fetched) => fetched,
            None => Ok(area.peek(self.id, &query).ok_or(Miss::Cold(query))??),
        }
    }

    /// An inode as it is now, committed or not.
    pub fn inode(&self, area: &impl SharedArea, id: InodeId) -> Result<Option<Inode>, Miss> {
        Ok(self.even_hidden(area, id)?.filter(|inode| !inode.is_hidden()))
    }

    /// As [`Self::inode`], for the trash.
    pub(crate) fn even_hidden(
        &self,
        area: &impl SharedArea,
        id: InodeId,
    ) -> Result<Option<Inode>, Miss> {
        self.tail.file(id).map_or_else(|| self.stored_inode(area, id), |file| Ok(file.inode))
    }

    /// An inode that the tail does not know.
    pub(crate) fn stored_inode(
        &self,
        area: &impl SharedArea,
        id: InodeId,
    ) -> Result<Option<Inode>, Miss> {
        if let Some(cached) = self.cache.inode(id) {
            // The cache may drop it while the call still waits for something else.
            self.fetches.keep(&Query::Inode(id));
            return Ok(cached);
        } else if let Some(&pinned) = self.pinned.get(&id) {
            return Ok(Some(pinned));
        }
        let Reading::Inode(stored) = self.read(area, Query::Inode(id))? else { unreachable!() };
        Ok(self.cache_inode(id, stored))
    }

    fn cache_inode(&self, id: InodeId, stored: Option<Inode>) -> Option<Inode> {
        let inode = stored.or((id == InodeId::ROOT).then_some(self.first_top));
        self.cache.put_inode(id, inode);
        inode
    }

    /// The last record that changed an inode, or 0 if that has left the tail.
    pub fn last_change(&self, inode: InodeId) -> Index {
        self.tail.file(inode).map_or(Index(0), |file| file.whole.last())
    }

    /// What has lately been written within a range of a file, committed or not: by offset, last
    /// first. It costs no read and no copy.
    pub fn recent(&self, inode: InodeId, range: Range<u64>) -> impl Iterator<Item = (u64, Bytes)> {
        let extents = self.tail.file(inode).map(|file| file.extents.within(range));
        extents.into_iter().flatten().filter_map(|(offset, data)| Some((offset, data?)))
    }

    /// The files from `first` on that have lost their last name and have not been reclaimed, in order.
    pub fn orphans_from(&self, first: InodeId) -> impl Iterator<Item = InodeId> {
        self.orphans.range(first..).map(|(&inode, _)| inode)
    }

    /// An edit that removes those of `inodes` that are orphans, or hides them in the trash. Nobody may
    /// have them open.
    pub fn plan_reclaim(&self, area: &impl SharedArea, inodes: &[InodeId]) -> Result<Edit, Miss> {
        let (mut edit, mut used) = (Edit::default(), self.space.used);
        let mut trash = self.trash;
        for (&inode, &kept_at) in inodes.iter().filter_map(|it| self.orphans.get_key_value(it)) {
            let orphan = self.inode(area, inode)?;
            let usage = self.orphan_usage(area, inode)?;
            used = used.minus(usage);
            if let (Some(orphan), Some(offset), Some(trash)) = (orphan, kept_at, &mut trash) {
                trash.held = trash.held.plus(usage);
                edit.changes.push(Change::PutInode(inode, orphan.hidden(offset)));
            } else {
                let size = orphan.map_or(0, |orphan| orphan.size);
                edit.changes.push(Change::RemoveInode { inode, size });
                edit.changes
                    .extend(orphan.filter(|it| it.has_xattrs).map(|_| xattrs::removal(inode)));
            }
            edit.changes.push(Change::RemoveMeta(MetaKey::Orphan(inode)));
        }
        if let Some(trash) = trash.filter(|_| trash != self.trash) {
            edit.changes.push(Change::put_meta(MetaKey::Trash, &trash));
        }
        if used != self.space.used {
            edit.changes.push(Change::put_meta(MetaKey::Usage, &used));
        }
        Ok(edit)
    }

    /// What reclaiming an orphan would free.
    pub fn orphan_usage(&self, area: &impl SharedArea, inode: InodeId) -> Result<Usage, Miss> {
        let usage = self.inode(area, inode)?.map(|it| self.usage_of(area, inode, &it));
        usage.unwrap_or(Ok(Usage { bytes: 0, files: 1 }))
    }
}

fn execute(txn: &mut Transaction<'_, impl SharedArea>, inode: InodeId, op: &Op) -> Outcome<Reply> {
    // A backup asks these, and must get its answers even if the top directory is damaged.
    if let Op::Admin(emberfs_types::AdminOp::CheckJunctions(since)) = *op {
        return txn.check_junctions(since);
    }
    if let Op::Admin(emberfs_types::AdminOp::Trash(op)) = *op {
        return txn.administer_trash(inode, op);
    }
    if let Op::Admin(emberfs_types::AdminOp::Standby(op)) = op {
        return txn.administer_standby(op);
    }
    let file = &txn.file(inode)?;
    match op {
        Op::GetAttr => Ok(txn.found(file)),
        Op::Open { access } => txn.open(file, *access),
        Op::SetAttr(set) => txn.set_attributes(file, set),
        Op::Read { offset, len } => txn.read(file, *offset, *len),
        Op::Write(write) => txn.write(file, write),
        Op::Allocate { offset, len, zero, grow, drop_setid } => {
            txn.allocate(file, *offset, *len, *zero, *grow, *drop_setid)
        }
        Op::List { after, limit } => txn.list(file, *after, *limit as usize),
        Op::Lookup(name) => txn.lookup(file, name),
        Op::LookupLink { name, other_dir, other_name } => {
            txn.lookup_link(file, name, *other_dir, other_name)
        }
        Op::Create(create) => txn.create(file, create),
        Op::Link { name, target } => txn.link(file, name, *target),
        Op::Remove { name, directory } => txn.remove(file, name, *directory),
        Op::Rename { name, to_dir, to_name, mode } => {
            txn.rename(file, name, *to_dir, to_name, *mode)
        }
        Op::Seek { offset, hole } => txn.seek(file, *offset, *hole),
        Op::GetXattr(name) => txn.get_xattr(file, name),
        Op::ListXattrs => txn.list_xattrs(file),
        Op::SetXattr(set) => txn.set_xattr(file, set),
        Op::Admin(op) => txn.administer(file, op),
        Op::Release | Op::Sync | Op::Lock { .. } | Op::TestLock(_) => Err(Errno::ENOSYS.into()),
    }
}
