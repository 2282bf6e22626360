//! The steps of creating and removing volumes that must go through the streams.
//!
//! The map can be restored from a backup, and is not ordered with file system calls, so it cannot
//! do these steps. Volume ids are therefore allocated in the root volume. And before the map hides
//! a directory, one atomic step checks that the directory is empty and *closes* it. That applies to
//! the directory that a new volume covers, and to the top of a volume that is removed. A call that
//! still reaches a closed directory gets `EIO`. It can neither create a file that would be lost,
//! nor conclude that a volume's files are gone.
//!
//! A node that has not heard of a volume must not be able to move the way to it. So a closed
//! directory cannot be removed or renamed, and its [`Junction`] *pins* the directories above it.

use emberfs_types::{
    AdminOp, Ancestor, Change, Cookie, Errno, FileId, Index, Inode, InodeId, Junction,
    JunctionStage, Kind, MetaKey, Name, Ownership, Quota, Reply, SessionId, SetAttr, SharedArea,
    VolumeId, VolumeSpace,
};

use crate::transaction::{File, Outcome, Transaction, require};

/// A volume's id takes the bits of `st_ino` that the inode number leaves free. The last id is
/// reserved.
const VOLUMES_MAX: u32 = VolumeId::RESERVED.0;

const DISPLACED: &str = "EMBERFS-DISPLACED-";

/// A name that the map has on the way to a volume.
#[derive(Debug)]
pub struct WayStep {
    /// The directory that should have the name.
    pub dir: InodeId,
    /// The owner and mode that the map has for that directory.
    pub ownership: Ownership,
    /// The name.
    pub name: Name,
    /// Where it should lead.
    pub target: WayTarget,
    /// Whether the ways to other volumes must stay as they are. They may be newer than the loss.
    pub spares_pins: bool,
}

/// What the map says that a name leads to.
#[derive(Clone, Copy, Debug)]
pub enum WayTarget {
    /// A directory above the volume.
    Fixed(Ancestor),
    /// The directory that this volume covers.
    Covered(VolumeId),
}

impl<A: SharedArea> Transaction<'_, A> {
    pub fn administer(&mut self, dir: &File, op: &AdminOp) -> Outcome<Reply> {
        require(dir.is_directory(), Errno::ENOTDIR)?;
        match *op {
            AdminOp::Number { at_least, count } => {
                let first = at_least.max(self.volume.next_number);
                let next = first.0.checked_add(count).filter(|&next| next <= VOLUMES_MAX);
                self.push(Change::put_meta(
                    MetaKey::NextVolume,
                    &VolumeId(next.ok_or(Errno::ENOSPC)?),
                ));
                return Ok(Reply::Numbered(first));
            }
            AdminOp::Close(volume) if dir.inode.closed_for().is_none() || is_untouched_top(dir) => {
                self.close(dir, volume)?;
            }
            AdminOp::Cover(volume) if dir.inode.closed_for().is_none() => {
                require(dir.id != InodeId::ROOT, Errno::EBUSY)?;
                require(self.inode(InodeId::ROOT)?.closed_for().is_none(), Errno::EBUSY)?;
                self.close(dir, volume)?;
                let ownership =
                    Ownership { uid: dir.inode.uid, gid: dir.inode.gid, mode: dir.inode.mode };
                let (stage, since) = (JunctionStage::Creating, self.context.now);
                let junction = Junction { stage, since, above: self.ancestors(dir)?, ownership };
                self.push(Change::put_meta(MetaKey::Junction(volume), &junction));
            }
            AdminOp::Condemn => {
                require(
                    dir.id == InodeId::ROOT && self.volume.id != VolumeId::ROOT,
                    Errno::EINVAL,
                )?;
                self.commit_dependency = self.volume.applied;
                let mut inside = self.volume.junctions().values();
                require(inside.all(|it| it.stage >= JunctionStage::Reopened), Errno::EBUSY)?;
                self.change(dir).device = self.volume.id.0;
            }
            AdminOp::Reopen(volume) if dir.inode.closed_for() == Some(volume) => {
                // A removal may be on its way to the copies, and cannot be called back.
                require(dir.id != InodeId::ROOT, Errno::EBUSY)?;
                let junction = self.advance(volume, JunctionStage::Creating);
                require(
                    junction.is_none_or(|it| it.stage >= JunctionStage::Removing),
                    Errno::EBUSY,
                )?;
                self.advance(volume, JunctionStage::Reopened);
                self.change(dir).device = 0;
            }
            AdminOp::Advance(volume, stage) => {
                return Ok(Reply::Junction(self.advance(volume, stage).map(Box::new)));
            }
            // The primary has done the waiting.
            AdminOp::Settle => return Ok(Reply::Done),
            AdminOp::CheckJunctions(since) => return self.check_junctions(since),
            AdminOp::Trash(op) => return self.administer_trash(dir.id, op),
            AdminOp::Standby(ref op) => return self.administer_standby(op),
            AdminOp::Inherit { uid, gid, mode } => self.inherit(dir, Ownership { uid, gid, mode }),
            AdminOp::Start(ownership) if is_untouched_top(dir) => self.inherit(dir, ownership),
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
            AdminOp::Close(_) | AdminOp::Cover(_) | AdminOp::Reopen(_) | AdminOp::Start(_) => {}
        }
        Ok(self.found(dir))
    }

    pub fn check_junctions(&self, since: Index) -> Outcome<Reply> {
        require(self.volume.last_junction <= since, Errno::ESTALE)?;
        Ok(Reply::Done)
    }

    /// Makes one step of the way to a volume again, if an accepted loss has taken it.
    pub fn mend(&mut self, step: &WayStep) -> Outcome<Reply> {
        let dir = &self.file(step.dir)?;
        require(dir.is_directory() && dir.inode.closed_for().is_none(), Errno::EBUSY)?;
        require(dir.inode.links > 0, Errno::ENOENT)?;
        let Ownership { uid, gid, mode } = step.ownership;
        let is_spared = step.spares_pins && self.volume.junctions.is_pinned(dir.id);
        if (uid, gid, mode) != (dir.inode.uid, dir.inode.gid, dir.inode.mode) && !is_spared {
            let changed = self.change(dir);
            (changed.uid, changed.gid, changed.mode) = (uid, gid, mode);
        }
        let occupant = self.child(dir, &step.name)?;
        let is_in_place = |it: &File| match step.target {
            WayTarget::Fixed(ancestor) => it.id == ancestor.dir.inode,
            WayTarget::Covered(volume) => it.inode.closed_for() == Some(volume),
        };
        if occupant.as_ref().is_some_and(is_in_place) {
            return Ok(Reply::Done);
        }
        // The map hides a file of the earlier history that has the name, so it gets another.
        if let Some(occupant) = &occupant {
            if step.spares_pins {
                self.require_movable(occupant)?;
            }
            let own = FileId { volume: self.volume.id, inode: occupant.id };
            let aside = &displaced_name(occupant.inode.closed_for().map_or(own, FileId::root_of));
            require(self.child(dir, aside)?.is_none(), Errno::EEXIST)?;
            self.detach(dir, occupant);
            self.attach(dir, aside, occupant)?;
        }
        let (unused, meta) = self.volume.numbers.next().ok_or(Errno::ENOSPC)?;
        let empty = |mode, time| Inode { links: 2, ..Inode::empty(Kind::Directory, mode, time) };
        let file = match step.target {
            WayTarget::Fixed(Ancestor { dir: FileId { inode: id, .. }, mode, uid, gid, time }) => {
                require(id > InodeId::ROOT && id < unused, Errno::EINVAL)?;
                if self.volume.inode(self.area, id)?.is_some() {
                    let moved = self.file(id)?;
                    if step.spares_pins {
                        self.require_movable(&moved)?;
                    }
                    return self.move_back(&moved, dir, &step.name);
                }
                File { id, inode: Inode { uid, gid, ..empty(mode, time) } }
            }
            WayTarget::Covered(volume) => {
                let inode = empty(Ownership::ROOT.mode, self.context.now);
                File { id: unused, inode: Inode { device: volume.0, ..inode } }
            }
        };
        self.count_new_file();
        self.attach(dir, &step.name, &file)?;
        // This also puts the counter beyond a fixed directory's number.
        self.push(meta);
        Ok(Reply::Done)
    }

    /// Opens the directory that a removed volume covered under `name`, if a loss has closed it again.
    pub fn reopen_removed(&mut self, volume: VolumeId, name: &Name) -> Outcome<Reply> {
        let above = self.volume.junctions().get(&volume).and_then(|it| it.above.first().copied());
        let dir = &self.file(above.ok_or(Errno::ENOENT)?)?;
        for name in [name, &displaced_name(FileId::root_of(volume))] {
            let covered = self.child(dir, name)?;
            if let Some(covered) = covered.filter(|it| it.inode.closed_for() == Some(volume)) {
                self.advance(volume, JunctionStage::Reopened);
                self.change(&covered).device = 0;
                return Ok(Reply::Done);
            }
        }
        Err(Errno::ENOENT.into())
    }

    /// Repeats a rename of a directory that the loss has undone.
    fn move_back(&mut self, moved: &File, to: &File, name: &Name) -> Outcome<Reply> {
        require(moved.is_directory() && moved.inode.links > 0, Errno::ENOENT)?;
        require(!self.contains(moved, to)?, Errno::EINVAL)?;
        let (from, mut after) = (&self.file(moved.inode.parent)?, Cookie::START);
        let old_name = loop {
            let Reply::Listing { entries, .. } = self.list(from, after, usize::MAX)? else {
                unreachable!()
            };
            after = entries.last().ok_or(Errno::ENOENT)?.0.cookie();
            if let Some((name, _)) = entries.into_iter().find(|(_, it)| it.inode == moved.id) {
                break name;
            }
        };
        self.detach(from, moved);
        self.push(Change::RemoveEntry { dir: from.id, name: old_name });
        self.attach(to, name, moved)?;
        Ok(Reply::Done)
    }

    fn close(&mut self, dir: &File, volume: VolumeId) -> Result<(), Errno> {
        self.depend_on_all_of(dir);
        require(dir.inode.links > 0, Errno::ENOENT)?;
        require(dir.inode.size == 0, Errno::ENOTEMPTY)?;
        self.change(dir).device = volume.0;
        Ok(())
    }

    fn inherit(&mut self, dir: &File, Ownership { uid, gid, mode }: Ownership) {
        let top = self.change(dir);
        (top.uid, top.gid, top.mode) = (uid, gid, mode & 0o7777);
        (top.atime, top.mtime) = (top.ctime, top.ctime);
        if is_untouched_top(dir) {
            top.device = 0;
        }
    }

    /// Takes a volume's junction to `stage` if it is not there yet, and returns it.
    fn advance(&mut self, volume: VolumeId, stage: JunctionStage) -> Option<Junction> {
        self.commit_dependency = self.volume.applied;
        let mut junction = self.volume.junctions().get(&volume)?.clone();
        if junction.stage < stage {
            (junction.stage, junction.since) = (stage, self.context.now);
            self.push(match stage {
                JunctionStage::Released => Change::RemoveMeta(MetaKey::Junction(volume)),
                _ => Change::put_meta(MetaKey::Junction(volume), &junction),
            });
        }
        Some(junction)
    }

    /// Fails if the way to a volume depends on this file's name.
    pub fn require_movable(&mut self, file: &File) -> Result<(), Errno> {
        require(file.inode.closed_for().is_none(), Errno::EBUSY)?;
        self.require_unpinned(file)
    }

    /// Fails if the change would contradict what the map says of a directory, or would be hidden.
    pub fn require_settable(&mut self, file: &File, set: &SetAttr) -> Result<(), Errno> {
        if file.is_directory() && set.changes(&file.inode) {
            self.require_unpinned(file)?;
        }
        self.require_not_closed(file)
    }

    fn require_unpinned(&mut self, file: &File) -> Result<(), Errno> {
        let is_pinned = self.volume.junctions.is_pinned(file.id);
        if is_pinned {
            self.commit_dependency = self.volume.applied;
        }
        require(!is_pinned, Errno::EBUSY)
    }
}

/// The name that a file, or a volume's top, gets if one of another history has its place.
pub fn displaced_name(file: FileId) -> Name {
    let text = match file.inode {
        InodeId::ROOT => format!("{DISPLACED}volume-{}", file.volume),
        InodeId(number) => format!("{DISPLACED}{number}"),
    };
    Name::new(text.as_bytes()).expect("it is short")
}

/// The file in `dir` whose [`displaced_name`] this would be.
pub fn displaced_file(dir: FileId, name: &Name) -> Option<FileId> {
    let rest = str::from_utf8(name.as_bytes().strip_prefix(DISPLACED.as_bytes())?).ok()?;
    let file = match rest.strip_prefix("volume-") {
        Some(number) => FileId::root_of(VolumeId(number.parse().ok()?)),
        None => FileId { inode: InodeId(rest.parse().ok()?), ..dir },
    };
    (displaced_name(file) == *name).then_some(file)
}

/// Whether this is a top directory that no record has changed.
fn is_untouched_top(dir: &File) -> bool {
    dir.id == InodeId::ROOT && dir.inode.writer == SessionId(0)
}
