//! Finds the messages that an earlier `undelete` has put back, and that have since been moved to another folder.
//!
//! Nothing records a rename. But a file that is now in a folder from which it was never removed must have
//! come from one of its old folders. Its other old folders still want it back.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use emberfs_types::{InodeId, Kind, Removal};

use super::filling::{Directory, MAILDIR_STAGES, Undelete};
use super::listing::list;
use super::long_paths::{is_too_long, symlink_metadata};

/// Files, each with a [folder](folder_of).
pub type InFolders = BTreeSet<(InodeId, PathBuf)>;

/// The three directories of a Maildir are one folder. Any other directory is a folder of its own.
pub fn folder_of(dir: &Path) -> PathBuf {
    let is_stage = MAILDIR_STAGES.iter().any(|stage| dir.ends_with(stage));
    dir.parent().filter(|_| is_stage).unwrap_or(dir).into()
}

/// The part of a message's name that stays when its flags change.
pub fn unique_part(name: &[u8]) -> &[u8] {
    name.split(|byte| b":,".contains(byte)).next().unwrap_or(name)
}

/// Whether this is a Maildir's `tmp`, in which no user sees a message.
pub fn is_for_deliveries(dir: &Path) -> bool {
    let [first, later @ ..] = MAILDIR_STAGES;
    dir.ends_with(first) && later.iter().all(|it| symlink_metadata(&dir.with_file_name(it)).is_ok())
}

impl Undelete<'_> {
    /// A message that has come back may have been renamed within its Maildir, and removed again. So of its
    /// removals from these directories, which have one parent, only those of its last name count. Nor does
    /// the name in `tmp` that its delivery has removed.
    pub(super) fn drop_earlier_names<'a>(
        &mut self,
        directories: impl Iterator<Item = &'a Directory> + Clone,
    ) {
        let is_stage = |it: &&Directory| {
            self.wanted.covers(&it.path)
                && MAILDIR_STAGES[1..].iter().any(|stage| it.path.ends_with(stage))
        };
        let numbers = |it: &'a Directory| {
            it.former
                .iter()
                .copied()
                .chain(it.id.map(|id| id.inode))
                .map(|number| (number, &it.path))
        };
        let numbers: Vec<_> = directories.clone().filter(is_stage).flat_map(numbers).collect();
        // A copy in the same folder is a link with another unique name.
        let message = |it: &Removal| (it.inode, unique_part(it.name.as_bytes()).to_vec());
        let mut all: Vec<_> =
            numbers.iter().filter_map(|it| self.removals.get(&it.0)).flatten().collect();
        all.sort_by_key(|it| it.span.start);
        let last_removed: BTreeMap<_, _> = all.iter().map(|it| (it.inode, it.span.start)).collect();
        let last: BTreeMap<_, _> =
            all.into_iter().map(|it| (message(it), it.name.clone())).collect();
        for id in directories.filter(|it| is_for_deliveries(&it.path)).filter_map(|it| it.id) {
            let all = self.removals.entry(id.inode).or_default();
            all.retain(|it| last_removed.get(&it.inode) < Some(&it.span.start));
        }
        for (number, dir) in numbers {
            let all = self.removals.entry(number).or_default();
            let dropped = all.extract_if(.., |it| last[&message(it)] != it.name);
            self.report
                .linked
                .extend(dropped.map(|it| dir.join(OsStr::from_bytes(it.name.as_bytes()))));
        }
    }

    /// The files that have been moved within a removed directory, each with the folder that it has left.
    pub(super) fn filed_below(&self, top: &Directory) -> Result<InFolders> {
        let (mut then, mut now) = (InFolders::new(), InFolders::new());
        // Those of each that a user could see.
        let (mut was_seen, mut seen) = (InFolders::new(), InFolders::new());
        let mut waiting = BTreeMap::from([(top.path.clone(), top.former.clone())]);
        let mut existing = BTreeSet::from([top.path.clone()]);
        while let Some((dir, former)) = waiting.pop_first() {
            if is_too_long(&dir) {
                continue;
            }
            let is_seen = !is_for_deliveries(&dir);
            for removal in former.iter().filter_map(|it| self.removals.get(it)).flatten() {
                if removal.kind == Kind::Directory {
                    waiting.entry(self.place_of(&dir, removal)).or_default().push(removal.inode);
                } else {
                    then.insert((removal.inode, folder_of(&dir)));
                    was_seen.extend(is_seen.then(|| (removal.inode, folder_of(&dir))));
                }
            }
            let found = if existing.contains(&dir) { list(&dir, |_| true)? } else { Vec::new() };
            for (path, id, is_directory) in
                found.into_iter().filter(|it| it.1.volume == self.volume)
            {
                if is_directory {
                    existing.insert(path.clone());
                    waiting.entry(path).or_default();
                } else {
                    now.insert((id.inode, folder_of(&dir)));
                    seen.extend(is_seen.then(|| (id.inode, folder_of(&dir))));
                }
            }
        }
        let mut arrivals = BTreeMap::<_, usize>::new();
        seen.difference(&then).for_each(|(inode, _)| *arrivals.entry(inode).or_default() += 1);
        // A delivery by `link` has left a name in `tmp`, which stays there when the message is filed.
        let only_in_tmp = was_seen.difference(&seen).filter(|it| now.contains(it));
        let mut lacking: Vec<_> = then.difference(&now).chain(only_in_tmp).collect();
        // A folder that is not back can have lost a file only by being renamed itself.
        lacking.sort_by_key(|(_, folder)| !existing.contains(folder));
        lacking.retain(|(inode, _)| {
            arrivals.get_mut(inode).filter(|left| **left > 0).map(|left| *left -= 1).is_some()
        });
        Ok(lacking.into_iter().cloned().collect())
    }
}
