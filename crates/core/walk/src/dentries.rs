//! A dentry cache for one process, which holds the directories of the process's last path.
//!
//! A delivery makes many calls under one long path, and looking up each name was most of the
//! engine's work. The cache is valid while the engine's generation is unchanged, the process has the same
//! credentials, and this node leads the volume at the path's end (R10). Any earlier volume on the
//! path is crossed through fixed directories, which come from the map.

use emberfs_types::{Caller, FileId, Name, Ticket, VolumeId};

use crate::Shortcut;

/// Beyond this depth, names are looked up every time.
const STEPS_MAX: usize = 16;

/// The directories of a process's last path.
#[derive(Default)]
pub struct Dentries {
    generation: u64,
    /// The user, group and further groups for whom the names were looked up.
    owner: (u32, u32, Option<Vec<u32>>),
    /// Whether the present walk may follow them.
    is_valid: bool,
    /// Each name, with the directory that it is in and the one that it leads to.
    steps: Vec<(FileId, Name, FileId)>,
}

impl Dentries {
    /// Prepares for a walk that begins now, and clears what it could never follow.
    pub(crate) fn begin(&mut self, caller: &Caller, generation: u64) {
        let (uid, gid, groups) = &self.owner;
        if (*uid, *gid, groups) != (caller.uid, caller.gid, &caller.groups) {
            self.owner = (caller.uid, caller.gid, caller.groups.clone());
            self.steps.clear();
        }
        if std::mem::replace(&mut self.generation, generation) != generation {
            self.steps.clear();
        }
        self.is_valid = false;
    }

    /// Lets the walk follow the names, if they are true now. A guest finds that out only with the walk's
    /// first confirmation.
    pub(crate) fn validate(&mut self, engine: &dyn Shortcut, began: Ticket) {
        self.is_valid = self.is_valid
            || (self.generation == engine.dentry_generation()
                && self.steps.last().is_none_or(|(.., end)| engine.leads(end.volume, began)));
    }

    /// The same for a walk that has deferred its confirmation of a volume.
    pub(crate) fn validate_in(&mut self, volume: VolumeId, engine: &dyn Shortcut) {
        if self.steps.last().is_some_and(|(.., end)| end.volume == volume) {
            self.validate(engine, Ticket::PROVISIONAL);
        }
    }

    /// Looks up `name` in `dir`, which is `depth` steps from the start of the path.
    pub(crate) fn follow(&self, depth: usize, dir: FileId, name: &[u8]) -> Option<FileId> {
        self.get(depth, dir, name).filter(|_| self.is_valid)
    }

    fn get(&self, depth: usize, dir: FileId, name: &[u8]) -> Option<FileId> {
        let (from, known, to) = self.steps.get(depth)?;
        (*from == dir && known.as_bytes() == name).then_some(*to)
    }

    /// Each name, with the directory that it is in.
    pub fn names(&self) -> impl Iterator<Item = (FileId, &Name)> {
        self.steps.iter().map(|(dir, name, _)| (*dir, name))
    }

    /// Notes a step, if it goes on from the one before.
    pub(crate) fn extend(&mut self, depth: usize, dir: FileId, name: &[u8], to: FileId) {
        let joins = |before: usize| self.steps.get(before).is_some_and(|&(.., end)| end == dir);
        if depth < STEPS_MAX
            && self.get(depth, dir, name) != Some(to)
            && depth.checked_sub(1).is_none_or(joins)
            && let Ok(name) = Name::new(name)
        {
            self.steps.truncate(depth);
            self.steps.push((dir, name, to));
        }
    }
}
