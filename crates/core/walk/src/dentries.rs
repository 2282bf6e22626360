//! A dentry cache for one process, which holds the directories of the process's recent paths.
//!
//! A delivery makes many calls under one long path, and looking up each name was most of the
//! engine's work. The cache is valid while the engine's generation is unchanged, the process has the same
//! credentials, and this node leads the volume at the path's end (R10). Any earlier volume on the
//! path is crossed through fixed directories, which come from the map.
//!
//! So each walk first picks the known steps that its path begins with, and follows only those.

use std::hash::BuildHasher;

use emberfs_types::{Caller, FileId, Name, Ticket, VolumeId};
use rustc_hash::FxBuildHasher;

use crate::{Place, Shortcut};

/// Beyond this depth, names are looked up every time.
const DEPTH_MAX: usize = 16;
/// Enough for the directories of over a dozen mailboxes. Beyond this, steps are replaced in rotation.
const KNOWN_MAX: usize = 64;

/// A name, with the directory that it is in and the one that it leads to.
struct Step {
    dir: FileId,
    name: Name,
    to: FileId,
}

impl Step {
    fn is(&self, dir: FileId, name: &[u8]) -> bool {
        self.dir == dir && self.name.as_bytes() == name
    }
}

/// The directories of a process's recent paths.
#[derive(Default)]
pub struct Dentries {
    generation: u64,
    /// The user, group and further groups for whom the names were looked up.
    owner: (u32, u32, Option<Vec<u32>>),
    /// Whether the present walk may follow them.
    is_valid: bool,
    known: Vec<Step>,
    /// A hash of each step, so that a search touches little memory.
    hashes: Vec<u16>,
    /// The step that was last replaced.
    hand: usize,
    /// The steps of the present path, by their places in `known`.
    path: Vec<usize>,
}

impl Dentries {
    /// Prepares for a walk that begins now, and clears what it could never follow.
    pub(crate) fn begin(&mut self, caller: &Caller, generation: u64, place: Option<&Place>) {
        let (uid, gid, groups) = &self.owner;
        let is_other = (*uid, *gid, groups) != (caller.uid, caller.gid, &caller.groups);
        if is_other {
            self.owner = (caller.uid, caller.gid, caller.groups.clone());
        }
        if std::mem::replace(&mut self.generation, generation) != generation || is_other {
            self.known.clear();
            self.hashes.clear();
        }
        self.is_valid = false;
        self.path.clear();
        let Some(&Place(mut dir, ref path)) = place else { return };
        let names = path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
        for name in names.take(DEPTH_MAX) {
            let Some(at) = self.find(dir, name) else { return };
            self.path.push(at);
            dir = self.known[at].to;
        }
    }

    fn find(&self, dir: FileId, name: &[u8]) -> Option<usize> {
        let wanted = hash(dir, name);
        (0..self.hashes.len()).find(|&at| self.hashes[at] == wanted && self.known[at].is(dir, name))
    }

    fn end(&self) -> Option<FileId> {
        self.path.last().map(|&at| self.known[at].to)
    }

    /// Lets the walk follow the names, if they are true now. A guest finds that out only with the walk's
    /// first confirmation.
    pub(crate) fn validate(&mut self, engine: &dyn Shortcut, began: Ticket) {
        self.is_valid = self.is_valid
            || (self.generation == engine.dentry_generation()
                && self.end().is_none_or(|end| engine.leads(end.volume, began)));
    }

    /// The same for a walk that has deferred its confirmation of a volume.
    pub(crate) fn validate_in(&mut self, volume: VolumeId, engine: &dyn Shortcut) {
        if self.end().is_some_and(|end| end.volume == volume) {
            self.validate(engine, Ticket::PROVISIONAL);
        }
    }

    /// Looks up `name` in `dir`, which is `depth` steps from the start of the path.
    pub(crate) fn follow(&self, depth: usize, dir: FileId, name: &[u8]) -> Option<FileId> {
        self.get(depth, dir, name).filter(|_| self.is_valid)
    }

    fn get(&self, depth: usize, dir: FileId, name: &[u8]) -> Option<FileId> {
        let step = &self.known[*self.path.get(depth)?];
        step.is(dir, name).then_some(step.to)
    }

    /// Each name of the last path, with the directory that it is in.
    pub fn names(&self) -> impl Iterator<Item = (FileId, &Name)> {
        self.path.iter().map(|&at| (self.known[at].dir, &self.known[at].name))
    }

    /// Notes a step that has just been looked up, if it goes on from the one before.
    pub(crate) fn extend(&mut self, depth: usize, dir: FileId, name: &[u8], to: FileId) {
        let joins =
            |before: usize| self.path.get(before).is_some_and(|&at| self.known[at].to == dir);
        if depth < DEPTH_MAX
            && self.get(depth, dir, name) != Some(to)
            && depth.checked_sub(1).is_none_or(joins)
            && let Ok(name) = Name::new(name)
        {
            self.path.truncate(depth);
            let at = self.insert(Step { dir, name, to });
            self.path.push(at);
        }
    }

    /// Returns the step's place. It displaces no other name of the present path.
    fn insert(&mut self, step: Step) -> usize {
        let hash = hash(step.dir, step.name.as_bytes());
        let at = match self.find(step.dir, step.name.as_bytes()) {
            Some(at) => at,
            None if self.known.len() < KNOWN_MAX => {
                self.known.push(step);
                self.hashes.push(hash);
                return self.known.len() - 1;
            }
            None => {
                let mut onward = (self.hand + 1..).map(|at| at % KNOWN_MAX);
                self.hand = onward.find(|at| !self.path.contains(at)).expect("no path fills it");
                self.hand
            }
        };
        (self.known[at], self.hashes[at]) = (step, hash);
        at
    }
}

fn hash(dir: FileId, name: &[u8]) -> u16 {
    FxBuildHasher.hash_one((dir.number(), name)) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Walks a path whose names are the numbers of their directories. Returns how many it had to look up.
    fn lookups(dentries: &mut Dentries, (uid, generation): (u32, u64), path: &str) -> usize {
        let (caller, mut dir) = (Caller { uid, ..Caller::default() }, FileId::ROOT);
        dentries.begin(&caller, generation, Some(&Place(dir, path.to_owned().into())));
        dentries.is_valid = true;
        let missed = path.split('/').enumerate().filter(|&(depth, name)| {
            let to = FileId::from_number(name.parse().unwrap());
            let known = dentries.follow(depth, dir, name.as_bytes());
            assert!(known.is_none_or(|it| it == to), "{path} leads astray at {name}");
            dentries.extend(depth, std::mem::replace(&mut dir, to), name.as_bytes(), to);
            known.is_none()
        });
        let missed = missed.count();
        assert!(dentries.names().map(|it| it.1.as_bytes()).eq(path.split('/').map(str::as_bytes)));
        missed
    }

    #[test]
    fn paths_that_are_used_in_turn_stay_known_until_the_user_or_the_generation_changes() {
        let dentries = &mut Dentries::default();
        for state in [(1, 0), (2, 0), (2, 1)] {
            let paths = ["10/20/30", "10/20/31", "10/21/32", "10/20/30", "10/21/32"];
            assert_eq!(paths.map(|it| lookups(dentries, state, it)), [3, 1, 2, 0, 0]);
        }
    }

    #[test]
    fn a_full_cache_replaces_no_step_of_the_present_path() {
        let dentries = &mut Dentries::default();
        for number in 100..1000 {
            let path = format!("10/{number}/{}", number + 1000);
            assert!(lookups(dentries, (1, 0), &path) >= 2);
            assert_eq!(lookups(dentries, (1, 0), &path), 0);
        }
        assert_eq!(dentries.known.len(), KNOWN_MAX);
    }
}
