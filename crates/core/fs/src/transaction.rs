//! The transaction of one call: what the call has read, and what it will change.
//!
//! Operations reach the volume's inodes and names only through a transaction, which tracks the
//! uncommitted records behind each item that is read. So the commit dependency of a result, even of
//! an early error, is always complete (R5).

use emberfs_types::{
    Caller, Change, Edit, EioCause, Errno, FileId, Index, Inode, InodeId, Kind, MetaKey, Name,
    Query, Reading, Reply, SharedArea, Usage,
};
use smallvec::SmallVec;

use crate::tail::History;
use crate::{Context, Miss, Plan, Volume};

/// Enough for a create or a rename, and for the cached reply that is added later.
const CHANGES_USUAL: usize = 6;

/// Why an operation stopped.
pub(crate) enum Stop {
    /// This is its answer.
    Refused(Errno),
    /// It has no answer yet.
    Missed(Miss),
}

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Self {
        Self::Refused(errno)
    }
}

impl From<Miss> for Stop {
    fn from(miss: Miss) -> Self {
        Self::Missed(miss)
    }
}

pub(crate) type Outcome<T> = Result<T, Stop>;

/// Fails with `errno` unless the condition holds.
pub(crate) fn require(condition: bool, errno: Errno) -> Result<(), Errno> {
    if condition { Ok(()) } else { Err(errno) }
}

/// An inode as it was before the call.
pub(crate) struct File {
    pub id: InodeId,
    pub inode: Inode,
}

impl File {
    pub fn is_directory(&self) -> bool {
        self.inode.kind == Kind::Directory
    }
}

pub(crate) struct Transaction<'a, A> {
    pub volume: &'a Volume,
    pub area: &'a A,
    pub context: &'a Context<'a>,
    pub edit: Edit,
    pub commit_dependency: Index,
    seen: SmallVec<[InodeId; 4]>,
    /// The volume's usage without the old values of the inodes that the call changes.
    unchanged: Usage,
}

impl<'a, A: SharedArea> Transaction<'a, A> {
    pub fn new(volume: &'a Volume, area: &'a A, context: &'a Context<'a>) -> Self {
        Self {
            volume,
            area,
            context,
            edit: Edit::default(),
            commit_dependency: Index(0),
            seen: SmallVec::new(),
            unchanged: volume.space.used,
        }
    }

    pub fn caller(&self) -> &'a Caller {
        self.context.caller
    }

    /// Fails unless this is a directory whose names may be used.
    pub fn require_open_directory(&self, dir: &File) -> Result<(), Errno> {
        require(dir.is_directory(), Errno::ENOTDIR)?;
        self.require_not_closed(dir)
    }

    /// Fails if this is a closed directory.
    pub fn require_not_closed(&self, dir: &File) -> Result<(), Errno> {
        if dir.inode.closed_for().is_some() {
            let dir = FileId { volume: self.volume.id, inode: dir.id };
            return Err(EioCause::VolumeClosed.report(dir, self.caller().process.pid));
        }
        Ok(())
    }

    /// Fails if the disk is too full for something new.
    pub fn require_space(&self) -> Result<(), Errno> {
        require(!self.context.space_low, Errno::ENOSPC)
    }

    /// Reads an inode. The answer now depends on it, but not on the names that it holds, nor on the
    /// size, link count and times that follow from those: for that, see [`Self::depend_on_all_of`].
    pub fn file(&mut self, id: InodeId) -> Outcome<File> {
        if !self.seen.contains(&id) {
            self.seen.push(id);
        }
        Ok(File { id, inode: self.inode(id)? })
    }

    /// As [`Self::file`], for an inode that the call only passes through.
    pub fn inode(&mut self, id: InodeId) -> Outcome<Inode> {
        let inode = if let Some(file) = self.volume.tail.file(id) {
            let inode = file.inode;
            self.depend_on(file.itself);
            inode
        } else {
            self.volume.stored_inode(self.area, id)?
        };
        Ok(inode.filter(|inode| !inode.is_hidden()).ok_or(Errno::ESTALE)?)
    }

    /// Reads what a name leads to. The answer now depends on both.
    pub fn child(&mut self, dir: &File, name: &Name) -> Outcome<Option<File>> {
        let entry = if let Some(changed) = self.volume.tail.name(dir.id, name) {
            let entry = changed.entry;
            self.depend_on(changed.history);
            entry
        } else if dir.inode.size == 0 || self.volume.tail.holds_all_of(dir.id) {
            None
        } else if let Some(cached) = self.volume.cache.entry(dir.id, name) {
            cached
        } else {
            let query = Query::Entry { dir: dir.id, name: name.clone() };
            let Reading::Entry(stored) = self.volume.read(self.area, query)? else {
                unreachable!()
            };
            self.volume.cache.put_entry(dir.id, name, stored);
            stored
        };
        entry.map(|entry| self.file(entry.inode)).transpose()
    }

    /// Makes the answer depend on every change to a file, and to all the names in it.
    pub fn depend_on_all_of(&mut self, file: &File) {
        if let Some(changed) = self.volume.tail.file(file.id) {
            self.depend_on(changed.whole);
        }
    }

    fn depend_on(&mut self, history: History) {
        self.commit_dependency =
            self.commit_dependency.max(history.last_foreign_to(self.context.author()));
    }

    /// The reply that shows a file's attributes, as they will be after the call.
    pub fn found(&mut self, file: &File) -> Reply {
        self.depend_on_all_of(file);
        let inode = self.staged(file.id).map_or(file.inode, |staged| *staged);
        Reply::Found(FileId { volume: self.volume.id, inode: file.id }, inode)
    }

    /// The inode as it will be after the call, for the call to change.
    pub fn change(&mut self, file: &File) -> &mut Inode {
        if self.staged(file.id).is_none() {
            let (ctime, writer) = (self.context.now, self.context.session);
            self.push(Change::PutInode(file.id, Inode { ctime, writer, ..file.inode }));
            self.unchanged.bytes = self.unchanged.bytes.wrapping_sub(file.inode.stored);
            self.unchanged.files = self.unchanged.files.wrapping_sub(1);
        }
        self.staged(file.id).expect("it has been staged")
    }

    /// As [`Self::change`], for a file whose contents change.
    pub fn modify(&mut self, file: &File) -> &mut Inode {
        let inode = self.change(file);
        inode.mtime = inode.ctime;
        inode
    }

    fn staged(&mut self, id: InodeId) -> Option<&mut Inode> {
        self.edit.changes.iter_mut().find_map(|change| match change {
            Change::PutInode(staged, inode) if *staged == id => Some(inode),
            _ => None,
        })
    }

    pub fn push(&mut self, change: Change) {
        if self.edit.changes.is_empty() {
            self.edit.changes.reserve_exact(CHANGES_USUAL);
        }
        self.edit.changes.push(change);
    }

    /// Counts a file that the call creates. [`Self::change`] then treats it like an existing one.
    pub fn count_new_file(&mut self) {
        self.count(Usage { bytes: 0, files: 1 });
    }

    /// As [`Self::count_new_file`], for a file that has contents.
    pub const fn count(&mut self, usage: Usage) {
        self.unchanged = self.unchanged.plus(usage);
    }

    /// The volume's usage after the call. The arithmetic wraps, because the top directory is taken
    /// out and put back like any other inode, although it is not counted.
    fn usage(&self) -> Usage {
        self.edit.changes.iter().fold(self.unchanged, |usage, change| match change {
            Change::PutInode(_, inode) if !inode.is_hidden() => Usage {
                bytes: usage.bytes.wrapping_add(inode.stored),
                files: usage.files.wrapping_add(1),
            },
            _ => usage,
        })
    }

    pub fn finish(mut self, outcome: Outcome<Reply>) -> Result<Plan, Miss> {
        let answer = match outcome {
            Ok(reply) => Ok(reply),
            Err(Stop::Refused(errno)) => Err(errno),
            Err(Stop::Missed(miss)) => return Err(miss),
        };
        let usage = self.usage();
        if usage != self.volume.space.used {
            self.push(Change::put_meta(MetaKey::Usage, &usage));
        }
        // A follower must apply the whole backup, and adds files before it frees others.
        let exceeds_quota =
            answer.is_ok() && !self.volume.space.allows(usage) && !self.volume.standby.is_on;
        let edit = (answer.is_ok() && !self.edit.changes.is_empty()).then_some(self.edit);
        let changed = |change: &Change| match change {
            Change::PutInode(id, inode) if !inode.is_hidden() => Some(*id),
            _ => None,
        };
        let touches = match &edit {
            Some(edit) => edit.changes.iter().filter_map(changed).collect(),
            None => self.seen,
        };
        let commit_dependency = if self.commit_dependency > self.volume.committed {
            self.commit_dependency
        } else {
            Index(0)
        };
        Ok(Plan { answer, edit, commit_dependency, touches, exceeds_quota, usage })
    }
}
