//! Decides which of the volumes inside a follower's own have been removed, and what is in the way of the others.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use emberfs_types::Kind;

use super::{Applied, Cluster, Edition, Follower, Goal, Stage, apply, names_in};
use crate::Result;
use crate::index::Index;
use crate::manifest::BackupId;
use crate::restore::plan::resolve;

impl Follower<'_> {
    /// Returns the volumes that are left directly inside this one.
    pub(super) fn remove_volumes(
        &self,
        goal: &Goal<'_>,
        applied: &mut Applied,
        cluster: &mut dyn Cluster,
    ) -> Result<BTreeSet<PathBuf>> {
        let mut existing = cluster.inner_volumes()?;
        let remade = self.remade_directories(applied.whole, goal, &existing)?;
        for path in existing.clone() {
            let is_remade = path.ancestors().any(|it| remade.contains(it));
            let is_wanted = goal.inner.contains(&path) && !is_remade;
            if is_wanted && !goal.removed.contains(&path) {
                continue;
            }
            // A volume further inside is made again if the plan still has it, so its backups show nothing.
            let top = Path::new(self.path).join(&path);
            let counts = |(volume, last): &(PathBuf, BackupId)| {
                let mut planned = goal.plan.iter().flat_map(|it| &it.backups);
                *volume == top
                    || !(is_wanted
                        || planned.any(|it| Path::new(&it.origin.path) == volume && it.id >= *last))
            };
            let last = cluster.last_backups(&path)?.into_iter().filter(counts).map(|it| it.1).max();
            let is_gone = match last {
                None => !is_wanted && goal.plan.as_ref().is_some_and(|it| it.doubts.is_empty()),
                // This step will make it again, or a volume that has been found around it will.
                Some(last) if !is_wanted && path.ancestors().any(|it| goal.inner.contains(it)) => {
                    goal.is_dated
                        || goal.plan.iter().flat_map(|it| &it.backups).any(|it| it.id == last)
                        || goal.edition.backup > Some(last)
                }
                // Only a later backup shows a removal. An earlier one shows that the repository has gone back.
                Some(last) => {
                    (goal.is_inner_complete || goal.removed.contains(&path))
                        && (goal.is_dated || goal.edition.backup > Some(last))
                }
            };
            if !is_gone {
                continue;
            }
            // The way to it stays behind, and only a backup that had the volume knows that way.
            let stage = match applied.unfinished() {
                None if self.had_volume(applied.whole, &path)? => Stage::Fetching,
                _ => Stage::Comparing,
            };
            applied.step = Some((goal.edition, stage));
            cluster.record(applied)?;
            cluster.remove_volume(&path)?;
            existing.remove(&path);
        }
        Ok(existing)
    }

    /// The directories that led to one of these volumes in the old backup, and have another owner or mode in the goal's.
    /// No such directory can change, so every volume below it has been removed in between.
    fn remade_directories(
        &self,
        old: Option<Edition>,
        goal: &Goal<'_>,
        volumes: &BTreeSet<PathBuf>,
    ) -> Result<BTreeSet<PathBuf>> {
        let is_above = |dir: &&Path| *dir != Path::new("");
        let above = volumes.iter().flat_map(|it| it.ancestors().skip(1).filter(is_above));
        let above: BTreeSet<_> = above.collect();
        let ids = old.and_then(|it| it.backup).zip(goal.edition.backup);
        let Some(ids) = ids.filter(|(old, new)| old != new && !above.is_empty()) else {
            return Ok(BTreeSet::new());
        };
        let volume = self.repository.volume(self.path.as_bytes());
        let find = || -> Result<_> {
            let (before, after) = (volume.manifest(ids.0)?, volume.manifest(ids.1)?);
            let mut remade = BTreeSet::new();
            if !before.summary.origin.is_like(&after.summary.origin) {
                return Ok(remade);
            }
            let indexes = [before, after].map(|it| Index::for_lookups(volume.clone(), it.runs));
            for dir in above {
                let ownership = |index| -> Result<_> {
                    let found = resolve(index, &names_in(dir))?.and_then(|it| it.1);
                    Ok(found.map(|it| (it.uid, it.gid, it.mode)))
                };
                if ownership(&indexes[0])?.zip(ownership(&indexes[1])?).is_none_or(|(a, b)| a == b)
                {
                    continue;
                }
                for path in volumes.iter().filter(|it| it.starts_with(dir)) {
                    remade.extend(self.had_volume(old, path)?.then(|| dir.to_owned()));
                }
            }
            Ok(remade)
        };
        find().or_else(|error| if apply::is_lasting(&error) { Ok([].into()) } else { Err(error) })
    }

    fn had_volume(&self, edition: Option<Edition>, path: &Path) -> Result<bool> {
        let Some(id) = edition.and_then(|it| it.backup) else { return Ok(false) };
        let volume = self.repository.volume(self.path.as_bytes());
        let found = volume.manifest(id).and_then(|manifest| {
            resolve(&Index::for_lookups(volume, manifest.runs), &names_in(path))
        });
        match found {
            Err(error) if apply::is_lasting(&error) => Ok(false),
            found => Ok(found?.and_then(|it| it.1).is_some_and(|it| it.is_mount_point())),
        }
    }

    /// The directories that the goal's backup lacks, but that cannot go yet. They led to a volume that has been removed,
    /// and a node has not heard of that.
    pub(super) fn lingering(
        &self,
        goal: &Goal<'_>,
        cluster: &mut dyn Cluster,
    ) -> Result<BTreeSet<PathBuf>> {
        let mut lingering = BTreeSet::new();
        for path in cluster.unreleased_volumes()? {
            let Some(dir) = path.parent().filter(|&it| it != Path::new("")) else { continue };
            let index = goal.backup.as_ref().map(|it| self.repository.index(it)).transpose()?;
            let found = index.map(|it| resolve(&it, &names_in(dir))).transpose()?.flatten();
            if !found.and_then(|it| it.1).is_some_and(|it| it.is(Kind::Directory)) {
                lingering.insert(dir.into());
            }
        }
        Ok(lingering)
    }
}

/// Whether a backup has only directories on the way to a path, and nothing inside it.
pub fn has_room_for_volume(index: &Index<'_>, path: &Path) -> Result<bool> {
    let names = names_in(path);
    for end in (1..=names.len()).rev() {
        if let Some((_, Some(found))) = resolve(index, &names[..end])? {
            return Ok(found.is(Kind::Directory) && (end < names.len() || found.size == 0));
        }
    }
    Ok(true)
}
