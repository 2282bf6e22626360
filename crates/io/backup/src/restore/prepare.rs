//! What a restore finds out about its backups and its target before it writes anything.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use chrono::{DateTime, Utc};
use emberfs_types::Kind;
use rustix::process::geteuid;

use super::half_restored::{self, Unfinished};
use super::marker::{Marker, Terms};
use super::plan::{has_path, resolve, top};
use super::temporary::Temporaries;
use super::tree::DISPLACED;
use super::walk::{self, Owners};
use super::{
    RestoreOptions, RestorePlan, Start, directory_attributes, has_in_trash, join, moved,
    no_backup_of_volume,
};
use crate::index::{Attributes, Index};
use crate::{Error, Result, Summary};

pub struct Prepared<'a> {
    /// The index of the volume that holds the path, and where the path is in it. An error is
    /// damage that the restore is to keep going past.
    pub outermost: Result<Option<(Index<'a>, Start)>>,
    pub marker: Marker,
    pub terms: Terms,
    pub owners: Owners,
    /// The reasons why the restore cannot be whole, which it is to keep going past.
    pub doubts: Vec<String>,
    /// The half-restored directories at or above the path, for which the restore fails only at its end.
    pub half_restored: Vec<PathBuf>,
}

impl RestorePlan<'_> {
    pub(super) fn prepare(&self, into: &Path, options: RestoreOptions<'_>) -> Result<Prepared<'_>> {
        let mut doubts = self.doubts.clone();
        expect_no_doubt(&doubts, options)?;
        if let Some(top) = self.unsaved.first()
            && !options.allow_missing_volumes
            && options.keep_going.is_none()
        {
            return Err(no_backup_of_volume(&join(Path::new("/"), top)));
        }
        let outermost = match (self.outermost(), options.removed_since.filter(|_| !options.exact)) {
            (Err(Error::Refused(_)), Some(since)) if self.is_only_in_trash(since)? => Ok(None),
            (found, _) => found,
        };
        let can_go_on = options.keep_going.is_some() && self.backups.len() > 1;
        let outermost = match outermost {
            Err(error) if !(can_go_on && Error::is_damage(&error)) => return Err(error),
            other => other,
        };
        let (held, whole) = (outermost.iter().flatten().next(), self.whole_path());
        let unfinished = match self.half_restored(held) {
            // Otherwise the restore of that file will meet the same failure, and report it.
            Err(error)
                if options.keep_going.is_none() || matches!(error, Error::Storage { .. }) =>
            {
                return Err(error);
            }
            found => found.unwrap_or_default(),
        };
        let (stopping, others): (Vec<_>, Vec<_>) =
            unfinished.into_iter().partition(|it| it.stops_restore);
        doubts.extend(stopping.first().map(|it| half_restored::reason(&it.dir)));
        let half_restored = others.into_iter().map(|it| it.dir).collect();
        expect_no_doubt(&doubts, options)?;

        let listed = held.iter().map(|(_, start)| &start.listing);
        let listed = listed.flat_map(|it| it.directories.iter().chain(&it.files));
        let mut names: BTreeSet<_> = listed.map(|(_, path)| path.clone()).collect();
        let below = self.backups.iter().map(|backup| self.relative(&top(backup)));
        names.extend(below.filter_map(|path| path.iter().next().map(PathBuf::from)));
        let marker = Marker::find(into, &whole, |name| names.contains(name))?;
        let mut terms = self.terms(into, &marker, &names, options)?;
        if options.exact {
            self.expect_no_repository_near(into)?;
            terms.found_other_names &= !held.is_some_and(|(_, start)| start.is_directory);
        }
        let owners = self.owners(held.map(|(index, _)| index))?;
        Ok(Prepared { outermost, marker, terms, owners, doubts, half_restored })
    }

    /// An exact restore there would set aside the backups that it reads, or the whole machine.
    fn expect_no_repository_near(&self, into: &Path) -> Result<()> {
        let Ok(into) = into.canonicalize() else { return Ok(()) };
        let repository = self.repository.storage.directory().and_then(|it| it.canonicalize().ok());
        if into == Path::new("/")
            || repository.is_some_and(|it| it.starts_with(&into) || into.starts_with(it))
        {
            let into = into.display();
            return Err(Error::Refused(format!(
                "--exact would set aside all else in {into}, which holds the system or the repository"
            )));
        }
        Ok(())
    }

    /// The index of the volume that holds the path, and where the path is in it.
    pub(super) fn outermost(&self) -> Result<Option<(Index<'_>, Start)>> {
        let Some(backup) = self.holder() else { return Ok(None) };
        let index = self.repository.index(backup)?;
        Ok(self.start(backup, &index)?.map(|start| (index, start)))
    }

    /// Whether the backup lacks the path, and it or an earlier one since that time has some of it in its trash.
    fn is_only_in_trash(&self, since: DateTime<Utc>) -> Result<bool> {
        let (Some(backup), path) = (self.holder(), self.whole_path()) else { return Ok(false) };
        if has_path(&self.repository.index(backup)?, backup, &path)? != Some(false) {
            return Ok(false);
        }
        let volume = self.repository.volume(backup.origin.path.as_bytes());
        let ids = volume.backups()?.into_iter().rev().skip_while(|&id| id > backup.id);
        for id in ids.take_while(|id| id.time() >= since - moved::MARGIN) {
            let found = volume
                .manifest(id)
                .and_then(|it| has_in_trash(&volume, it, path.as_os_str().as_bytes()));
            if moved::unless_unreachable(found)? == Some(true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The directories above the path. `index` is that of the backup which holds the path, if one does.
    pub(super) fn way(&self, index: Option<&Index<'_>>) -> Result<Vec<Attributes>> {
        let backup = if index.is_some() { self.backups.first() } else { self.backups.last() };
        let Some(backup) = backup else { return Ok(Vec::new()) };
        let above = backup.origin.ancestors.iter().take(self.path.len());
        let mut way: Vec<_> = above.map(|it| directory_attributes(Some(it))).collect();
        let inside = self.path.get(top(backup).len()..).unwrap_or_default();
        for (index, end) in index.iter().cycle().zip(0..inside.len()) {
            way.extend(resolve(index, &inside[..end])?.and_then(|(_, found)| found));
        }
        Ok(way)
    }

    /// The backups' markers at and above the path, up to the first that stops the restore.
    pub(super) fn half_restored(
        &self,
        held: Option<&(Index<'_>, Start)>,
    ) -> Result<Vec<Unfinished>> {
        let mut all = match held {
            Some((index, start)) => {
                half_restored::in_listing(index, &start.listing, &self.whole_path())?
            }
            None => Vec::new(),
        };
        for backup in self.enclosing.iter().chain(self.holder()) {
            if all.iter().any(|it| it.stops_restore) {
                break;
            }
            let found =
                match held.filter(|_| self.holder().is_some_and(|it| std::ptr::eq(it, backup))) {
                    Some((index, _)) => self.half_restored_above(backup, index),
                    None => (self.repository.index(backup))
                        .and_then(|index| self.half_restored_above(backup, &index)),
                };
            match found {
                // The restore itself needs no listing of the directories above.
                Err(error) if error.is_damage() || matches!(error, Error::Unreadable(_)) => {}
                found => all.extend(found?),
            }
        }
        Ok(all)
    }

    fn half_restored_above(&self, backup: &Summary, index: &Index<'_>) -> Result<Vec<Unfinished>> {
        // An inner volume's backup may be from before that restore.
        let is_affected = |since| {
            let mut peers =
                self.backups.iter().filter(|it| it.origin.cluster == backup.origin.cluster);
            peers.any(|it| it.id == backup.id || it.id.time() + moved::MARGIN >= since)
        };
        half_restored::above(backup, index, &self.path, is_affected)
    }

    /// Fails if the target has part of another tree, or a file in the way of one of `names`.
    fn terms(
        &self,
        into: &Path,
        marker: &Marker,
        names: &BTreeSet<PathBuf>,
        options: RestoreOptions<'_>,
    ) -> Result<Terms> {
        let (overwrites, is_in_place) =
            (options.overwrite || options.exact, options.create_volumes.is_some());
        let (earlier, is_resumed) = (marker.terms()?, marker.exists());
        if let Some(Terms { choice, .. }) = &earlier
            && choice.backups != self.choice.backups
        {
            return Err(marker.cannot_resume(&match &choice.at {
                at if *at == self.choice.at => "backups that cannot all be used any more".into(),
                Some(at) => format!("other backups. To finish it, give --at {at}"),
                None => "other backups. To finish it, leave out --at".into(),
            }));
        }
        let id = match &earlier {
            Some(terms) => terms.id.clone(),
            // The temporary files of an attempt without terms have no id.
            None if is_resumed => String::new(),
            None => format!("{:016x}", rand::random::<u64>()),
        };
        let displaced = self.holder().map(|backup| format!("{DISPLACED}{}-", backup.id));
        let is_displaced =
            |name: &OsStr| displaced.iter().any(|it| name.as_bytes().starts_with(it.as_bytes()));
        let is_left_over = |name: &OsStr| {
            Temporaries::maker_of(name).is_some()
                || (is_resumed
                    && [moved::PREFIX, moved::REMOVED]
                        .iter()
                        .any(|it| name.as_bytes().starts_with(it.as_bytes())))
        };
        let mut found_other_names = false;
        let entries = into.try_exists().and_then(|it| it.then(|| fs::read_dir(into)).transpose());
        for entry in entries.map_err(Error::file(into))?.into_iter().flatten() {
            let entry = entry.map_err(Error::file(into))?;
            let name = entry.file_name();
            if !names.contains(Path::new(&name)) && !is_displaced(&name) {
                found_other_names |= name != marker.name && !is_left_over(&name);
            } else if !overwrites
                && let Some(file) = walk::first_file(&entry.path()).map_err(Error::file(into))?
            {
                let advice = if is_resumed {
                    "An earlier attempt was interrupted. To resume it, give --overwrite"
                } else {
                    "Restore into an empty directory, or give --overwrite"
                };
                return Err(Error::Refused(format!("{} exists. {advice}", file.display())));
            }
        }
        // An attempt whose marker is gone may have made the directory, whose user would stay shut out.
        let is_as_made =
            |it: fs::Metadata| it.uid() == geteuid().as_raw() && it.mode() & 0o777 == 0o700;
        found_other_names &= !(is_in_place && into.metadata().is_ok_and(is_as_made));
        let choice = self.choice.clone();
        let found_no_file = !overwrites;
        Ok(earlier.unwrap_or(Terms { id, found_no_file, found_other_names, choice, is_in_place }))
    }

    /// `index` is that of the backup which holds the path, if one does.
    fn owners(&self, index: Option<&Index<'_>>) -> Result<Owners> {
        // Otherwise the last backup is of a volume below the path, which has recorded the whole way.
        let backup = if index.is_some() { self.backups.first() } else { self.backups.last() };
        let Some(backup) = backup else { return Ok(Owners::default()) };
        let above = backup.origin.ancestors.iter().take(self.path.len() + 1);
        let (mut of_path, mut is_file) = (above.map(|it| it.uid).collect::<Vec<_>>(), false);
        let mut private = Vec::new();
        if let Some(index) = index {
            let inside = &self.path[top(backup).len()..];
            for end in 0..=inside.len() {
                let found = match resolve(index, &inside[..end]) {
                    // The restore itself needs no attributes of the directories above.
                    Err(error) if error.is_damage() => None,
                    found => found?.and_then(|(_, found)| found),
                };
                of_path.push(found.map_or(0, |it| it.uid));
                if let Some(found) =
                    found.filter(|it| end > 0 && it.is(Kind::Directory) && it.mode & 0o005 != 0o005)
                {
                    private.push((OsStr::from_bytes(inside[end - 1].as_bytes()).into(), found));
                }
                is_file = found.is_some_and(|it| !it.is(Kind::Directory));
            }
        }
        let of_target = of_path.iter().rev().take(1 + usize::from(is_file)).copied().collect();
        Ok(Owners { of_target, of_path, private })
    }
}

fn expect_no_doubt(doubts: &[String], options: RestoreOptions<'_>) -> Result<()> {
    let doubt = doubts.first().filter(|_| options.keep_going.is_none());
    doubt.map_or(Ok(()), |doubt| Err(refusal(doubt)))
}

pub fn refusal(doubt: &str) -> Error {
    Error::Refused(format!("{doubt}. To restore what can be read, give --keep-going"))
}
