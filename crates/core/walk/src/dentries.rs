//! A dentry cache for one process, which holds the directories of the process's last path.
//!
//! A delivery makes many calls under one long path, and looking up each name was most of the
//! engine's work. The cache is valid while the engine's generation is unchanged, the process has the same
//! credentials, and this node leads the volume at the path's end (R10). Any earlier volume on the
//! path is crossed through fixed directories, which come from the map.

use emberfs_types::{Caller, FileId, Name, VolumeId};

/// Beyond this depth, names are looked up every time.
const STEPS_MAX: usize = 16;

/// The directories of a process's last path.
#[derive(Default)]
pub struct Dentries {
    dentry_generation: u64,
    caller: Caller,
    /// Each name, with the directory that it is in and the one that it leads to.
    steps: Vec<(FileId, Name, FileId)>,
}

impl Dentries {
    /// Clears the cache unless it is still valid, and prepares it for a walk that begins now.
    #[must_use]
    pub fn renewed(
        mut self,
        caller: &Caller,
        generation: u64,
        leads: impl Fn(VolumeId) -> bool,
    ) -> Self {
        let is_led = self.steps.last().is_some_and(|(.., end)| leads(end.volume));
        if !is_led || self.dentry_generation != generation || self.caller != *caller {
            self.steps.clear();
            (self.dentry_generation, self.caller) = (generation, caller.clone());
        }
        self
    }

    /// Looks up `name` in `dir`, which is `depth` steps from the start of the path.
    pub(crate) fn follow(&self, depth: usize, dir: FileId, name: &[u8]) -> Option<FileId> {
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
            && depth.checked_sub(1).is_none_or(joins)
            && let Ok(name) = Name::new(name)
        {
            self.steps.truncate(depth);
            self.steps.push((dir, name, to));
        }
    }
}
