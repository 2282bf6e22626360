//! A dentry cache for one channel, which holds the directories of the process's last path.
//!
//! A delivery makes many calls under one long path, and looking up each name was most of the
//! engine's work. The cache is valid while the [`Tree`] is unchanged, the process has the same
//! credentials, and this node leads the volume at the path's end (R10). Any earlier volume on the
//! path is crossed through fixed directories, which come from the map.

use emberfs_types::{Caller, FileId, LockOwner, Name, VolumeId};

/// Beyond this depth, names are looked up every time.
const STEPS_MAX: usize = 16;

/// The engine's view of the directory tree, taken after the current calls began.
#[derive(Clone, Copy)]
pub struct Tree<'a> {
    /// Changes whenever a path may have come to name another file, or to deny access to some user.
    pub dentry_generation: u64,
    /// Whether this node is a volume's primary, so that no such change is made without it.
    pub leads: &'a dyn Fn(VolumeId) -> bool,
    /// The path of a volume's top directory, below the mount.
    pub path_of: &'a dyn Fn(VolumeId) -> Option<String>,
    /// Whether an owner on this node may hold a lock on a file.
    pub may_hold_lock: &'a dyn Fn(FileId, LockOwner) -> bool,
}

#[derive(Default)]
pub struct Dentries {
    dentry_generation: u64,
    caller: Caller,
    /// Each name, with the directory that it is in and the one that it leads to.
    steps: Vec<(FileId, Name, FileId)>,
}

impl Dentries {
    /// Clears the cache unless it is still valid, and prepares it for a walk that begins now.
    pub fn renewed(mut self, caller: &Caller, tree: Tree) -> Self {
        let is_led = self.steps.last().is_some_and(|(.., end)| (tree.leads)(end.volume));
        if !is_led || self.dentry_generation != tree.dentry_generation || self.caller != *caller {
            self.steps.clear();
            (self.dentry_generation, self.caller) = (tree.dentry_generation, caller.clone());
        }
        self
    }

    /// Looks up `name` in `dir`, which is `depth` steps from the start of the path.
    pub fn follow(&self, depth: usize, dir: FileId, name: &[u8]) -> Option<FileId> {
        let (from, known, to) = self.steps.get(depth)?;
        (*from == dir && known.as_bytes() == name).then_some(*to)
    }

    /// Each name, with the directory that it is in.
    pub fn names(&self) -> impl Iterator<Item = (FileId, &Name)> {
        self.steps.iter().map(|(dir, name, _)| (*dir, name))
    }

    /// Notes a step, if it goes on from the one before.
    pub fn extend(&mut self, depth: usize, dir: FileId, name: &[u8], to: FileId) {
        let joins = |before: usize| self.steps.get(before).is_some_and(|&(.., end)| end == dir);
        if depth < STEPS_MAX
            && depth.checked_sub(1).is_none_or(joins)
            && let Ok(name) = Name::new(name)
        {
            self.steps.truncate(depth);
            self.steps.push((dir, name, to));
        }
    }
}
