//! Joins the volumes into one namespace, using only the cached map.
//!
//! Reaching a volume must not depend on another volume being up, and the whole fleet must not walk
//! its paths through one primary. So the directories above a volume's mount point (its *junction*)
//! are *fixed*: the map has their names and attributes, every node answers for them locally, and
//! any change that would make the map wrong is refused. Their other entries belong to their own
//! volume, as in any directory.
//!
//! Every node is told the path of every volume. It is told of changes to a volume's primary and
//! copies only if it holds a copy. For other volumes it knows only which nodes to ask first.
//!
//! After an accepted loss, a volume of the lost history can return and claim a name that has been
//! used again. Nodes hear of entries in any order, so that order decides nothing. The volume with the
//! greater number was made later, and keeps the name. The other appears under a [`displaced_name`].

mod table;

use std::collections::{BTreeMap, BTreeSet};

use emberfs_fs::{displaced_file, displaced_name, permits};
use emberfs_types::{
    Ancestor, Answer, Call, Caller, Create, Errno, FileId, Inode, Kind, Name, Op, Placement, Reply,
    Timestamp, VolumeId, X_OK,
};
use smallvec::SmallVec;

pub(crate) use table::Row;
use table::Table;

/// The node gives its own meaning to lookups of such names in the top directory, so no file may have one.
const RESERVED_PREFIX: &[u8] = b".emberfs-";

/// The map as this node has heard it.
#[derive(Default)]
pub(crate) struct Namespace {
    volumes: Table,
    /// The names that lead to fixed directories.
    names: BTreeMap<FileId, BTreeMap<Name, Claims<FileId>>>,
    fixed: BTreeMap<FileId, Claims<Inode>>,
    /// The volumes whose removal has been ordered. Like the rows, they are never forgotten.
    destroyed: BTreeSet<VolumeId>,
    /// The top directory as an operator last set it, and when.
    top: Option<(Timestamp, Inode)>,
}

/// What the attached volumes say of one thing, oldest first. They disagree only after an accepted
/// loss, or while a restored map has an entry that is out of date, whose claims must go with it.
struct Claims<T>(SmallVec<[Claim<T>; 1]>);

struct Claim<T> {
    value: T,
    /// How many volumes say this.
    count: usize,
    /// The latest volume that has said it.
    latest: VolumeId,
}

impl<T> Default for Claims<T> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T: PartialEq> Claims<T> {
    fn first(&self) -> Option<&T> {
        self.0.first().map(|claim| &claim.value)
    }

    fn add(&mut self, value: T, by: VolumeId) {
        match self.0.iter_mut().find(|claim| claim.value == value) {
            Some(claim) => (claim.count, claim.latest) = (claim.count + 1, claim.latest.max(by)),
            None => self.0.push(Claim { value, count: 1, latest: by }),
        }
    }

    /// Withdraws up to `count` claims of a value, and returns whether no claim is left.
    fn withdraw(&mut self, value: &T, count: usize) -> bool {
        self.0.retain(|claim| {
            claim.count = claim.count.saturating_sub(if claim.value == *value { count } else { 0 });
            claim.count > 0
        });
        self.0.is_empty()
    }
}

impl Namespace {
    pub fn learn(&mut self, placement: &Placement) {
        if let (VolumeId::ROOT, [top]) = (placement.volume, &placement.way[..]) {
            self.set_top(top);
        }
        let volume = placement.volume;
        let is_stale = |known: &Row| {
            // The copies undo a false removal by claiming a later epoch.
            known.epoch > placement.epoch || (known.is_removed() && known.epoch == placement.epoch)
        };
        if self.destroyed.contains(&volume) {
            self.store(&Placement { copies: Vec::new(), ..placement.clone() });
        } else if !self.row(volume).is_some_and(is_stale) {
            self.store(placement);
        }
    }

    /// Takes the operator's order to remove a volume. Nothing in the map can bring it back.
    pub fn destroy(&mut self, volume: VolumeId) {
        let mut doomed = vec![volume];
        // A node that was cut off may have missed the removals of the volumes inside it.
        if self.fixed.contains_key(&FileId::root_of(volume)) {
            doomed.extend(self.rows().filter(|(_, row)| row.is_below(volume)).map(|(id, _)| id));
        }
        for volume in doomed {
            self.destroyed.insert(volume);
            if let Some(placement) = self.volumes.placement(volume) {
                self.learn(&placement);
            }
        }
    }

    /// Stores an entry. The path is the one with which the volume first appeared.
    fn store(&mut self, placement: &Placement) {
        let was_attached = self.is_attached(placement.volume);
        self.volumes.store(placement);
        if was_attached == placement.is_removed() {
            let stored = self.volumes.placement(placement.volume).expect("it has just been stored");
            if was_attached { self.detach(&stored) } else { self.attach(&stored) }
        }
    }

    /// Whether this node has had the order to remove the volume.
    pub fn is_destroyed(&self, volume: VolumeId) -> bool {
        self.destroyed.contains(&volume)
    }

    /// Whether the volume is known, and has not been removed.
    pub fn is_attached(&self, volume: VolumeId) -> bool {
        self.row(volume).is_some_and(|row| !row.is_removed())
    }

    /// Takes the operator's setting, unless a later one is known. The top stays fixed from then on.
    fn set_top(&mut self, top: &Ancestor) {
        if self.top.is_none_or(|(set_at, _)| set_at < top.time) {
            self.top = Some((top.time, shown(top, None)));
        }
    }

    /// What `volume set-top` has last set, as the root volume's entry has it.
    pub fn top(&self) -> Option<Ancestor> {
        let (time, Inode { mode, uid, gid, .. }) = self.top?;
        Some(Ancestor { dir: FileId::ROOT, mode, uid, gid, time })
    }

    fn attach(&mut self, placement: &Placement) {
        for (dir, shown) in fixed_directories(placement) {
            self.fixed.entry(dir).or_default().add(shown, placement.volume);
        }
        for (dir, name, target) in steps(placement) {
            let claims = self.names.entry(dir).or_default().entry(name).or_default();
            let is_junction = target.volume != dir.volume;
            claims.add(target, if is_junction { target.volume } else { placement.volume });
        }
    }

    fn detach(&mut self, placement: &Placement) {
        for (dir, shown) in fixed_directories(placement) {
            if self.fixed.get_mut(&dir).is_some_and(|claims| claims.withdraw(&shown, 1)) {
                self.fixed.remove(&dir);
            }
        }
        // No name may lead to the volume itself, even if the volumes inside it are still attached.
        let root = FileId::root_of(placement.volume);
        for (dir, name, target) in steps_to_top(placement) {
            let count = if target == root { usize::MAX } else { 1 };
            if let Some(names) = self.names.get_mut(&dir)
                && names.get_mut(&name).is_some_and(|claims| claims.withdraw(&target, count))
            {
                names.remove(&name);
            }
        }
    }

    pub fn row(&self, volume: VolumeId) -> Option<&Row> {
        self.volumes.row(volume)
    }

    pub fn rows(&self) -> impl Iterator<Item = (VolumeId, &Row)> {
        self.volumes.rows()
    }

    pub fn volume_count(&self) -> usize {
        self.volumes.count()
    }

    /// A volume's entry, with the path at which it appears.
    pub fn placement(&self, volume: VolumeId) -> Option<Placement> {
        let mut entry = self.volumes.placement(volume)?;
        self.displace(&mut entry);
        Some(entry)
    }

    /// Replaces the names in a volume's path that later volumes have taken.
    fn displace(&self, entry: &mut Placement) {
        let is_taken = |(dir, name, target): &(FileId, Name, FileId)| {
            self.holder(*dir, name).is_some_and(|holder| holder != *target)
        };
        if entry.is_removed() || !steps_to_top(entry).any(|step| is_taken(&step)) {
            return;
        }
        let shown = |step| if is_taken(&step) { displaced_name(step.2) } else { step.1 };
        let mut names: Vec<Name> = steps_to_top(entry).map(shown).collect();
        let path = names.iter().flat_map(|name| [b"/", name.as_bytes()].concat());
        entry.path = String::from_utf8_lossy(&path.collect::<Vec<_>>()).into();
        entry.junction = entry.junction.take().map(|(dir, _)| dir).zip(names.pop());
    }

    /// The volume that holds the file at the end of these names.
    pub fn locate(&self, path: &[Name]) -> Option<Placement> {
        let mut dir = FileId::ROOT;
        for name in path {
            let Some(next) = self.holder(dir, name) else { break };
            dir = next;
        }
        self.placement(dir.volume)
    }

    /// The attributes of a fixed directory.
    pub fn attributes(&self, dir: FileId) -> Option<Inode> {
        let set = self.top.filter(|_| dir == FileId::ROOT).map(|(_, shown)| shown);
        let fixed = self.fixed.get(&dir).and_then(|it| it.first().copied());
        // Like `chmod`, the setting leaves alone the times that the volumes, and so their backups, have.
        let Inode { atime, mtime, .. } = fixed.or(set)?;
        Some(Inode { atime, mtime, ..set.or(fixed)? })
    }

    /// Whether the caller may look up the names that the map has in a directory.
    pub fn may_search(&self, caller: &Caller, dir: FileId) -> bool {
        self.attributes(dir).is_some_and(|shown| permits(caller, &shown, X_OK))
    }

    /// The directory that a name leads to, if the map says so. Where entries disagree about a plain
    /// directory, one may be false, so the volume that holds the name must be asked.
    pub fn target(&self, dir: FileId, name: &Name) -> Option<FileId> {
        let is_undisputed = |holder| self.claims(dir, name).all(|(_, target)| target == holder);
        self.holder(dir, name).filter(|&it| it.volume != dir.volume || is_undisputed(it))
    }

    /// The directory that has a name: that of the latest claim, or one that was displaced to it.
    fn holder(&self, dir: FileId, name: &Name) -> Option<FileId> {
        let displaced = || displaced_file(dir, name).filter(|&it| self.is_displaced(dir, it));
        self.claims(dir, name).max().map(|(_, target)| target).or_else(displaced)
    }

    /// Each directory that a name is said to lead to, after the latest volume that says so.
    fn claims(&self, dir: FileId, name: &Name) -> impl Iterator<Item = (VolumeId, FileId)> {
        let junction = self.volumes.volume_at(dir, name).map(|it| (it, FileId::root_of(it)));
        let fixed = self.names.get(&dir).and_then(|names| names.get(name));
        fixed.into_iter().flat_map(|it| &it.0).map(|it| (it.latest, it.value)).chain(junction)
    }

    /// Whether a later volume has taken the name that a directory had in `dir`.
    fn is_displaced(&self, dir: FileId, file: FileId) -> bool {
        let is_taken = |name: &Name| self.claims(dir, name).max().is_some_and(|it| it.1 != file);
        if file.volume == dir.volume {
            let mut names = self.names.get(&dir).into_iter().flatten();
            names.any(|(name, it)| it.0.iter().any(|it| it.value == file) && is_taken(name))
        } else {
            let entry = self.volumes.placement(file.volume).filter(|it| !it.is_removed());
            entry.and_then(|it| it.junction).is_some_and(|(at, name)| at == dir && is_taken(&name))
        }
    }

    /// Whether [`Self::answer`] has anything to say to a call.
    pub fn concerns(&self, call: &Call) -> bool {
        let mut redirected = call.clone();
        self.answer(&mut redirected).is_some() || redirected.file != call.file
    }

    /// Answers a call if the map can. A lookup of a junction becomes a call on the volume beyond it.
    pub fn answer(&self, call: &mut Call) -> Option<Answer> {
        let dir = call.file;
        if takes_reserved_name(call) {
            return Some(Err(Errno::EPERM));
        }
        let is_fixed = |inode, name| self.target(FileId { inode, ..dir }, name).is_some();
        let refusal = match &call.op {
            Op::Lookup(name) => {
                let target = self.target(dir, name)?;
                if !self.may_search(&call.caller, dir) {
                    return Some(Err(Errno::EACCES));
                }
                // A deferred confirmation is of one volume.
                if call.caller.defers && target.volume != dir.volume {
                    call.caller.began.take_if(|it| *it == emberfs_types::Ticket::PROVISIONAL);
                }
                (call.file, call.op) = (target, Op::GetAttr);
                return self.answer(call);
            }
            // A kernel that still has the junction's name then looks it up again.
            Op::GetAttr if dir == FileId::root_of(dir.volume) && self.is_destroyed(dir.volume) => {
                return Some(Err(Errno::ESTALE));
            }
            Op::GetAttr => return Some(Ok(Reply::Found(dir, self.attributes(dir)?))),
            Op::SetAttr(change) => change.changes(&self.attributes(dir)?),
            Op::Remove { name, .. } => is_fixed(dir.inode, name),
            Op::Rename { name, to_dir, to_name, .. } => {
                is_fixed(dir.inode, name) || is_fixed(*to_dir, to_name)
            }
            _ => false,
        };
        refusal.then_some(Err(Errno::EBUSY))
    }
}

/// Gives each entry of a whole map the path at which the nodes show its volume.
pub fn resolve_paths(entries: &mut [Placement]) {
    let mut namespace = Namespace::default();
    for entry in &*entries {
        namespace.learn(entry);
    }
    for entry in entries {
        namespace.displace(entry);
    }
}

fn takes_reserved_name(call: &Call) -> bool {
    let (dir, name) = match &call.op {
        Op::Create(Create { name, .. }) | Op::Link { name, .. } => (call.file, name),
        Op::Rename { to_dir, to_name, .. } => (FileId { inode: *to_dir, ..call.file }, to_name),
        _ => return false,
    };
    dir == FileId::ROOT && name.as_bytes().starts_with(RESERVED_PREFIX)
}

/// The directories above a volume, with the attributes that its entry gives them.
fn fixed_directories(placement: &Placement) -> impl Iterator<Item = (FileId, Inode)> {
    let above = std::iter::once(None).chain(placement.way.iter().map(|it| Some(it.dir)));
    placement.way.iter().zip(above).map(|(ancestor, above)| (ancestor.dir, shown(ancestor, above)))
}

/// Each step from `/` to a volume's directory: the directory, the name in it, and where that leads.
pub(crate) fn steps(placement: &Placement) -> impl Iterator<Item = (FileId, Name, FileId)> {
    let names = placement.path.split('/').flat_map(|name| Name::new(name.as_bytes()));
    let way = placement.way.windows(2).zip(names);
    way.map(|(pair, name)| (pair[0].dir, name, pair[1].dir))
}

/// As [`steps`], and then the one into the volume.
fn steps_to_top(placement: &Placement) -> impl Iterator<Item = (FileId, Name, FileId)> {
    let top = FileId::root_of(placement.volume);
    steps(placement).chain(placement.junction.clone().map(|(dir, name)| (dir, name, top)))
}

/// A count of one link tells `find` that the number of subdirectories is not known.
fn shown(ancestor: &Ancestor, above: Option<FileId>) -> Inode {
    let &Ancestor { dir, mode, uid, gid, time } = ancestor;
    let parent = above.filter(|above| above.volume == dir.volume).map_or(dir.inode, |it| it.inode);
    // Only the directory's primary knows whether it has extended attributes.
    Inode { uid, gid, parent, has_xattrs: true, ..Inode::empty(Kind::Directory, mode, time) }
}
