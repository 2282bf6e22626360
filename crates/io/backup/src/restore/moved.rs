//! Keeps a restore of several volumes from losing a file that was moved between them.
//!
//! A move between volumes is a copy and a removal. If the source was backed up after it, and the
//! destination before it, neither backup has the file. Nothing tells such a removal from any other.
//! So each file that a volume may have lost after another volume's backup is taken from the volume's
//! earlier backups, and put in a directory of its own. A volume that has been removed has lost them all.
//! A file with several links may keep one and lose another, so each of its names counts by itself.
//!
//! A file that was both made and moved between two backups of its source is in none of them. The
//! restore can only say since when such files may be missing.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use chrono::{DateTime, Utc};
use emberfs_types::{InodeId, Kind, Name};

use super::RestorePlan;
use super::plan::{resolve, top};
use super::target::Target;
use super::tree::{self, DEPTH_MAX, Listing, Tree};
use crate::index::{Index, Key, Part, Value};
use crate::manifest::{BackupId, Manifest, Summary};
use crate::{Progress, Result, parallel};

pub(super) const PREFIX: &str = "EMBERFS-MAYBE-MOVED-";

/// What a restore has done about the files that one volume lost after another volume's backup.
#[derive(Debug)]
pub struct MaybeMoved {
    /// The volume.
    pub volume: String,
    /// Where the files are, relative to the target, if any were found.
    pub directory: Option<PathBuf>,
    /// False if an earlier backup is damaged, so that some may be missing.
    pub is_whole: bool,
}

impl RestorePlan<'_> {
    /// Also returns the time before which every file that was moved is in one of the backups, unless
    /// no file can have been moved.
    pub(super) fn restore_maybe_moved(
        &self,
        target: &Target,
        progress: &Progress,
    ) -> Result<(Vec<MaybeMoved>, Option<DateTime<Utc>>)> {
        let Some(oldest) = self.backups.iter().map(|backup| backup.id.time()).min() else {
            return Ok((Vec::new(), None));
        };
        let (mut all, mut gaps) = (Vec::new(), Vec::new());
        let newer = self.backups.iter().filter(|backup| backup.id.time() > oldest);
        let removed = self.removed_since(oldest).into_iter().map(|backup| (backup, true));
        for (backup, is_removed) in newer.map(|backup| (backup, false)).chain(removed) {
            // The backups that were asked for are whole without these files.
            let target = &target.skipping_quietly()?;
            // No user could know the id in time to put a directory of that name in the backup.
            let place = if is_removed { PathBuf::new() } else { self.relative(&top(backup)) };
            let directory = place.join(format!("{PREFIX}{}", backup.id));
            let (seen, gap) = (Lost::default(), None);
            let mut search = Search { plan: self, backup, target, progress, directory, seen, gap };
            let mut has_found = false;
            target.or_skip(Path::new(""), search.run(oldest, is_removed, &mut has_found))?;
            gaps.extend(search.gap);
            let is_whole = target.skipped() == 0;
            if has_found || !is_whole {
                let directory = has_found.then_some(search.directory);
                all.push(MaybeMoved { volume: backup.origin.path.clone(), directory, is_whole });
            }
        }
        Ok((all, gaps.into_iter().min()))
    }

    /// The last backups of the removed volumes that may still have existed at that time.
    fn removed_since(&self, time: DateTime<Utc>) -> Vec<&Summary> {
        let mut removed = Vec::from_iter(self.removed());
        let path = self.whole_path();
        if !removed.is_empty()
            && let Ok(then) = self.repository.plan_restore(path.as_os_str().as_bytes(), Some(time))
        {
            removed.retain(|backup| then.removed().iter().all(|it| it.id != backup.id));
        }
        removed
    }
}

/// What an earlier backup has, and the restored one lacks.
#[derive(Default)]
struct Lost {
    inodes: BTreeSet<InodeId>,
    /// The names of files with several links, each as its entry's key and its file.
    links: BTreeSet<(Key, InodeId)>,
}

impl Lost {
    fn has_file(&self, dir: InodeId, (inode, path): &(InodeId, PathBuf)) -> bool {
        let name = path.file_name().map(OsStr::as_bytes).and_then(|it| Name::new(it).ok());
        self.inodes.contains(inode)
            || name.is_some_and(|name| self.links.contains(&(Key::entry(dir, name), *inode)))
    }
}

/// Looks through one volume's earlier backups.
struct Search<'a> {
    plan: &'a RestorePlan<'a>,
    backup: &'a Summary,
    target: &'a Target,
    progress: &'a Progress,
    directory: PathBuf,
    /// What has been taken from a later backup.
    seen: Lost,
    /// A file that was made after this time, and then moved, may be in no backup.
    gap: Option<DateTime<Utc>>,
}

impl Search<'_> {
    fn run(&mut self, since: DateTime<Utc>, is_removed: bool, has_found: &mut bool) -> Result<()> {
        let volume = self.plan.repository.volume(self.backup.origin.path.as_bytes());
        // A backup that has lost its manifest counts as damaged.
        let known: BTreeSet<_> = volume.receipts()?.into_iter().chain(volume.backups()?).collect();
        let mut earlier: Vec<_> = known.range(..self.backup.id).copied().collect();
        earlier.extend(is_removed.then_some(self.backup.id));
        earlier.drain(..earlier.iter().rposition(|id| id.time() <= since).unwrap_or(0));
        let runs = if is_removed { Vec::new() } else { volume.manifest(self.backup.id)?.runs };
        let restored = Index::for_scans(volume.clone(), runs);
        if !is_removed && !has_changed_a_directory(&restored, since)? {
            return Ok(());
        }
        let last_before = earlier.first().map(|id| id.time()).filter(|&time| time <= since);
        self.gap = Some(last_before.unwrap_or(DateTime::UNIX_EPOCH));
        for id in earlier.into_iter().rev() {
            let outcome = volume.manifest(id).and_then(|Manifest { summary, runs, .. }| {
                if !summary.origin.is_like(&self.backup.origin) {
                    return Ok(true);
                }
                let index = Index::for_scans(volume.clone(), runs.clone());
                let Lost { inodes, links } = lost(&index, &restored)?;
                let removed =
                    Lost { inodes: &inodes - &self.seen.inodes, links: &links - &self.seen.links };
                self.restore(id, &Index::for_lookups(volume.clone(), runs), &removed, has_found)?;
                self.seen.inodes.extend(removed.inodes);
                self.seen.links.extend(removed.links);
                Ok(id.time() > since && has_changed_a_directory(&index, since)?)
            });
            // What this backup lacks had been removed by that time, or was made later.
            if self.target.or_skip(&self.directory, outcome)? == Some(false) {
                break;
            }
        }
        Ok(())
    }

    /// Restores whatever of `removed` was below the path, with all that it held.
    fn restore(
        &self,
        id: BackupId,
        index: &Index<'_>,
        removed: &Lost,
        has_found: &mut bool,
    ) -> Result<()> {
        let inside = self.plan.path.get(top(self.backup).len()..).unwrap_or_default();
        let has_any = !(removed.inodes.is_empty() && removed.links.is_empty());
        let Some((start, _)) = resolve(index, inside)?.filter(|_| has_any) else {
            return Ok(());
        };
        let (target, base) = (self.target, self.directory.join(id.to_string()));
        let (mut level, mut found) = (vec![(start, base)], Listing::default());
        for _ in 0..DEPTH_MAX {
            let list = |it: &_| target.or_skip(&self.directory, tree::list(index, it));
            let listings = parallel::map(&level, list)?;
            for ((dir, _), listing) in std::mem::take(&mut level).into_iter().zip(listings) {
                let Some(listing) = listing else { continue };
                found
                    .files
                    .extend(listing.files.into_iter().filter(|it| removed.has_file(dir, it)));
                for link in listing.directories {
                    let is_removed = removed.inodes.contains(&link.0);
                    if is_removed { &mut found.directories } else { &mut level }.push(link);
                }
            }
            if level.is_empty() {
                break;
            }
        }

        let paths = found.files.iter().chain(&found.directories);
        let above = paths.flat_map(|(_, path)| path.ancestors().skip(1));
        let above: BTreeSet<_> = above.filter(|it| it.starts_with(&self.directory)).collect();
        for directory in above {
            target.make_directory(directory)?;
            *has_found = true;
        }
        Tree::new(index, target, self.progress, &|_| Ok(())).restore(found)
    }
}

/// Whether a name may have been removed after that time.
fn has_changed_a_directory(index: &Index<'_>, since: DateTime<Utc>) -> Result<bool> {
    let mut rows = index.scan(index.runs().len());
    while let Some((_, value)) = rows.next()? {
        if let Value::Attributes(it) = value
            && it.is(Kind::Directory)
            && DateTime::from_timestamp(it.ctime.seconds, it.ctime.nanos) > Some(since)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn lost(earlier: &Index<'_>, later: &Index<'_>) -> Result<Lost> {
    let (mut lost, mut linked) = (Lost::default(), BTreeSet::new());
    compare(earlier, later, |key, value, later| {
        if let Value::Attributes(it) = value {
            lost.inodes.extend(later.is_none().then_some(key.inode));
            linked.extend((it.links > 1 && !it.is(Kind::Directory)).then_some(key.inode));
        }
    })?;
    if !linked.is_empty() {
        compare(earlier, later, |key, value, later| {
            if let (Part::Entry(_), Value::Entry { inode, .. }) = (&key.part, value)
                && linked.contains(&inode)
                && later != Some(value)
            {
                lost.links.insert((key, inode));
            }
        })?;
    }
    Ok(lost)
}

/// Passes on each row of the earlier backup, with what the later one has under its key.
fn compare(
    earlier: &Index<'_>,
    later: &Index<'_>,
    mut each: impl FnMut(Key, Value, Option<Value>),
) -> Result<()> {
    let (mut earlier, mut later) =
        (earlier.scan(earlier.runs().len()), later.scan(later.runs().len()));
    while let Some((key, value)) = earlier.next()? {
        while later.next_if(|other| *other < key)?.is_some() {}
        let other = later.next_if(|other| *other == key)?.map(|(_, other)| other);
        each(key, value, other);
    }
    Ok(())
}
