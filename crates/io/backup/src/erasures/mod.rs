//! Records which paths have been erased, so that no restore brings them back from older backups.
//!
//! A record is an empty object, `erasures/VOLUME/PATH/TIME_ORIGIN`, whose name holds only pseudonyms.
//! It hides the path in that volume's backups from before the erasure. Whatever has been put at the
//! same path since is restored as usual. It also hides the [copies](original_path) that restores have made of the path.
//!
//! A backup is from before an erasure if its snapshot lacks that. But an accepted loss can take the erasure
//! from the volume, and so from all later snapshots. So that test holds only within one history. The name
//! ends with `_HISTORY` unless that is the volume's first.
//!
//! Other volumes' backups are compared by date, and may have theirs from a clock that is ahead. If one that
//! exists or is running is dated after the erasure, a second record has its date, and an origin that no volume has.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Mutex;

use emberfs_types::{Epoch, InodeId, Name, Timestamp, VolumeId};

use crate::crypto::is_pseudonym;
use crate::index::{Index, Key, Part, Value};
use crate::manifest::{BackupId, Manifest, Origin, Summary, date};
use crate::repository::VolumeStore;
use crate::restore::{has_in_trash, held_in_trash, names_added_by, original_path};
use crate::{Error, Repository, Result, parallel};

/// An erasure, as its volume has recorded it.
#[derive(Clone, Copy, Debug)]
pub struct Erasure<'a> {
    /// What was erased, from the top of the file system.
    pub path: &'a [u8],
    /// When.
    pub time: Timestamp,
    /// The cluster's name in backups.
    pub cluster: &'a str,
    /// The volume that held the path.
    pub volume: VolumeId,
    /// That volume's top directory.
    pub top: &'a str,
}

/// What a repository may still have of an erased path.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Remains {
    /// Whether the repository lacks the record, so that a restore would bring the path back.
    pub is_restorable: bool,
    /// The backups whose objects may hold the erased bytes, oldest first.
    pub backups: Vec<BackupId>,
    /// How many older objects no backup needs, but `prune` has yet to delete.
    pub unpruned_objects: usize,
}

struct Record {
    /// The path's pseudonyms, each after a `/`. They are all of one length.
    prefix: String,
    time: Timestamp,
    /// The pseudonym of the cluster and the volume.
    origin: String,
    /// The history of the volume's newest backup when the erasure was recorded.
    history: Epoch,
}

impl Record {
    fn name(&self) -> String {
        let Self { prefix, time: Timestamp { seconds, nanos }, origin, history } = self;
        let name = format!("{prefix}/{seconds}.{nanos:09}_{origin}");
        if *history == Epoch(0) { name } else { format!("{name}_{}", history.0) }
    }

    fn parse(name: &str) -> Option<Self> {
        let (prefix, name) = name.rsplit_once('/')?;
        let (time, origin) = name.split_once('_')?;
        let (origin, history) = origin.split_once('_').unwrap_or((origin, "0"));
        let (origin, history) = (origin.into(), Epoch(history.parse().ok()?));
        let (seconds, nanos) = time.split_once('.')?;
        let time = Timestamp { seconds: seconds.parse().ok()?, nanos: nanos.parse().ok()? };
        (!prefix.is_empty()).then(|| Self { prefix: prefix.into(), time, origin, history })
    }

    fn is_of_same_erasure(&self, other: &Self) -> bool {
        (&self.prefix, self.time, &self.origin) == (&other.prefix, other.time, &other.origin)
    }

    /// The origin of the record that extends this one to backups with later dates.
    fn origin_of_extension(&self, repository: &Repository) -> String {
        let Self { origin, time: Timestamp { seconds, nanos }, .. } = self;
        repository.key.pseudonym(format!("{origin}/{seconds}.{nanos:09}").as_bytes())
    }

    fn is_from(&self, repository: &Repository, origin: &Origin) -> bool {
        self.origin == repository.origin(&origin.cluster, origin.volume)
    }

    /// Whether the erasure came after a backup's snapshot. Only between volumes, or histories, are clocks compared.
    fn follows(&self, repository: &Repository, backup: &Summary) -> bool {
        if self.is_from(repository, &backup.origin) {
            let may_have_lost_it =
                backup.addenda.history.is_some_and(|it| it != Epoch(0) && it != self.history);
            backup.addenda.chain.last_erasure < Some(self.time)
                && (!may_have_lost_it || backup.as_of() <= date(self.time))
        } else {
            backup.id.time() <= date(self.time)
        }
    }
}

/// Whether a record of the path with this prefix could have this name.
pub fn is_record(prefix: &str, name: &str) -> bool {
    let whole = format!("{prefix}/{name}");
    Record::parse(&whole).is_some_and(|it| is_pseudonym(&it.origin) && it.name() == whole)
}

/// What a restore must leave out of one backup.
pub struct Erased<'a> {
    repository: &'a Repository,
    /// The prefixes of the paths that were erased after the backup.
    later: BTreeSet<String>,
    /// The other erasures. The backup may still have the log of their removals.
    earlier: Vec<Record>,
}

impl Erased<'_> {
    /// Whether the backup's `path`, or a directory above it, has been erased.
    pub fn covers(&self, path: &[u8]) -> bool {
        if self.later.is_empty() {
            return false;
        }
        self.prefixes(path).iter().any(|prefix| {
            let mut ends = prefix.match_indices('/').map(|(at, _)| at).chain([prefix.len()]);
            ends.any(|end| self.later.contains(&prefix[..end]))
        })
    }

    /// Whether anything at or below `path` has.
    pub fn reaches_into(&self, path: &[u8]) -> bool {
        self.prefixes(path).iter().any(|prefix| self.has_any_below(prefix))
    }

    /// The erased paths at, above or below `path`, as pseudonyms.
    pub fn around(&self, path: &[u8]) -> Vec<String> {
        let prefixes = self.prefixes(path);
        let is_related =
            |it: &&String| prefixes.iter().any(|own| it.starts_with(own) || own.starts_with(*it));
        self.later.iter().filter(is_related).cloned().collect()
    }

    /// Whether a file that lost this path at that time was erased with it.
    pub fn covers_removal(&self, path: &[u8], time: Timestamp) -> bool {
        let mut since = self.earlier.iter().filter(|record| time <= record.time);
        since.any(|record| self.prefixes(path).iter().any(|it| it.starts_with(&record.prefix)))
            || self.covers(path)
    }

    /// The entries that lead to erased paths, in the index of the volume at `top`.
    pub fn entries(&self, index: &Index<'_>, top: &str) -> Result<BTreeSet<Key>> {
        let mut found = BTreeSet::new();
        // Each directory has a prefix, and the number of names below it that a restore has added to a path.
        let mut waiting = vec![(InodeId::ROOT, self.repository.prefix(top.as_bytes()), 0)];
        let is_all_erased = self.covers(top.as_bytes());
        waiting.retain(|(_, prefix, _)| is_all_erased || self.has_any_below(prefix));
        while let Some((dir, above, added)) = waiting.pop() {
            let mut rows = index.inode(dir);
            while let Some((key, value)) = rows.next()? {
                let (Part::Entry(name), Value::Entry { inode, .. }) = (&key.part, value) else {
                    continue;
                };
                if added > 0 {
                    waiting.push((inode, above.clone(), added - 1));
                    continue;
                }
                let name = Name::from(name.clone());
                let prefix = above.clone() + &self.repository.prefix(name.as_bytes());
                if is_all_erased || self.later.contains(&prefix) {
                    found.insert(key);
                    continue;
                } else if self.has_any_below(&prefix) {
                    waiting.push((inode, prefix, 0));
                }
                let added = names_added_by(OsStr::from_bytes(name.as_bytes()));
                waiting.extend(added.map(|count| (inode, above.clone(), count - 1)));
            }
        }
        Ok(found)
    }

    /// The prefix of a path, and that of its original if it is a copy.
    fn prefixes(&self, path: &[u8]) -> Vec<String> {
        let given = std::path::Path::new(OsStr::from_bytes(path));
        let original = Some(original_path(given)).filter(|it| it != given);
        let paths = [given].into_iter().chain(original.as_deref());
        paths.map(|it| self.repository.prefix(it.as_os_str().as_bytes())).collect()
    }

    fn has_any_below(&self, prefix: &str) -> bool {
        self.later.range(prefix.to_owned()..).next().is_some_and(|it| it.starts_with(prefix))
    }
}

impl Repository {
    /// Keeps every later restore from bringing back what was erased.
    pub fn record_erasure(&self, erasure: Erasure<'_>) -> Result<()> {
        self.check_owner(erasure.cluster)?;
        let record = self.record_of(erasure)?;
        for volume in self.holders(erasure)? {
            let kind = volume.erasures_kind();
            for it in volume.extension_of(&record, erasure.top)?.iter().chain([&record]) {
                self.storage.put_permanent(&kind, &format!("{kind}{}", it.name()))?;
            }
        }
        Ok(())
    }

    /// Finds what may still hold the bytes of an erased path.
    pub fn remains_of(&self, erasure: Erasure<'_>) -> Result<Remains> {
        let (record, mut remains) = (self.record_of(erasure)?, Remains::default());
        for volume in self.holders(erasure)? {
            let unneeded = Mutex::new(volume.objects()?);
            let unneeded = || unneeded.lock().expect("nothing panics under the lock");
            let summaries = parallel::map(volume.backups()?, |id| match volume.manifest(id) {
                Err(error) if !error.is_damage() => Err(error),
                Err(_) => Ok((id, None)),
                Ok(manifest) => {
                    unneeded().retain(|object, _| !manifest.objects.contains_key(object));
                    Ok((id, Some(manifest.summary)))
                }
            })?;
            let (stored, origin) = (volume.erasures()?, record.origin_of_extension(self));
            let is_recorded = stored.iter().any(|it| it.is_of_same_erasure(&record));
            let extension = stored.iter().filter(|it| it.origin == origin).max_by_key(|it| it.time);
            let mut starts = BTreeSet::new();
            for (id, summary) in summaries {
                let is_older = summary.as_ref().is_none_or(|backup| {
                    extension.into_iter().chain([&record]).any(|it| it.follows(self, backup))
                });
                let is_foreign =
                    summary.as_ref().is_some_and(|it| !record.is_from(self, &it.origin));
                let chain = summary.map(|it| it.addenda.chain).unwrap_or_default();
                let time = Some(record.time);
                // Another volume has no record of the erasure, so only its chain's date shows a purge.
                let is_unpurged = is_foreign && chain.began_by(extension.unwrap_or(&record).time);
                if is_older
                    || is_unpurged
                    || (chain.erased_through < time && time <= chain.last_erasure)
                {
                    remains.backups.push(id);
                }
                remains.is_restorable |= is_older && !is_recorded;
                starts.insert(chain.start);
            }
            let is_older = |id: BackupId| starts.first().is_none_or(|&first| Some(id) < first);
            remains.unpruned_objects +=
                unneeded().keys().filter(|object| is_older(object.backup)).count();
        }
        remains.backups.sort_unstable();
        Ok(remains)
    }

    pub(crate) fn erased_from(&self, backup: &Summary) -> Result<Erased<'_>> {
        let records = self.volume(backup.origin.path.as_bytes()).erasures()?;
        let (later, earlier): (Vec<_>, _) =
            records.into_iter().partition(|record| record.follows(self, backup));
        let later = later.into_iter().map(|record| record.prefix).collect();
        Ok(Erased { repository: self, later, earlier })
    }

    /// Drops the backups whose whole part of `path` has been erased, and fails if that leaves none.
    /// Returns whether a restore from the others leaves anything out.
    pub(crate) fn drop_erased(&self, backups: &mut Vec<Summary>, path: &[u8]) -> Result<bool> {
        let found = parallel::map(backups.drain(..), |it| Ok((self.erased_from(&it)?, it)))?;
        let mut omits = false;
        for (erased, backup) in found {
            let is_gone = erased.covers(path) || erased.covers(backup.origin.path.as_bytes());
            omits |= is_gone || erased.reaches_into(path);
            backups.extend((!is_gone).then_some(backup));
        }
        if omits && backups.is_empty() {
            return Err(Error::Erased(path.escape_ascii().to_string()));
        }
        Ok(omits)
    }

    /// The erasure's own volume, those that were once at or below its path, and any above that held it.
    fn holders(&self, erasure: Erasure<'_>) -> Result<Vec<VolumeStore<'_>>> {
        let (path, own) = (erasure.path, self.volume(erasure.top.as_bytes()));
        let (mut others, prefix) = (self.volumes_below(path)?, self.prefix(path));
        for above in self.volumes_above(path)? {
            // Its packs can outlast the last backup that showed the path.
            let is_recorded = |it: &Record| it.prefix == prefix;
            if above.0.prefix != own.prefix
                && (above.0.erasures()?.iter().any(is_recorded)
                    || Self::has_ever_held(&above.0, &above.1, path)?)
            {
                others.push(above);
            }
        }
        Ok(others.into_iter().map(|(volume, _)| volume).chain([own]).collect())
    }

    /// Whether one of these backups has the path in its tree or in its trash.
    fn has_ever_held(volume: &VolumeStore<'_>, backups: &[BackupId], path: &[u8]) -> Result<bool> {
        let held = parallel::map(backups, |&id| {
            if Self::held_as(&(volume.clone(), vec![id]), path)?.is_some() {
                return Ok(true);
            }
            match volume.manifest(id).and_then(|it| has_in_trash(volume, it, path)) {
                Err(error) if error.is_damage() || matches!(error, Error::Unreadable(_)) => {
                    Ok(false)
                }
                other => other,
            }
        })?;
        Ok(held.contains(&true))
    }

    fn record_of(
        &self,
        Erasure { path, time, cluster, volume, top }: Erasure<'_>,
    ) -> Result<Record> {
        let (prefix, origin) = (self.prefix(path), self.origin(cluster, volume));
        let newest =
            self.newest_readable(top)?.filter(|it| it.is_in_history_of(cluster, volume, &[]));
        let history = newest.and_then(|it| it.addenda.history).unwrap_or_default();
        Ok(Record { prefix, time, origin, history })
    }

    fn origin(&self, cluster: &str, volume: VolumeId) -> String {
        self.key.pseudonym(format!("{cluster}/{}", volume.0).as_bytes())
    }
}

impl VolumeStore<'_> {
    /// Whether another volume has erased one of this one's paths between the start of a backup's chain and that backup.
    pub(crate) fn owes_purge_to_another(&self, backup: &Summary) -> Result<bool> {
        Ok(self.erasures()?.iter().any(|it| {
            !it.is_from(self.repository, &backup.origin)
                && backup.addenda.chain.began_by(it.time)
                && date(it.time) < backup.id.time()
        }))
    }

    /// Whether a backup may have, in its tree or in its trash, a file that another volume has erased.
    pub(crate) fn holds_what_another_erased(&self, manifest: &Manifest) -> Result<bool> {
        let (repository, backup) = (self.repository, &manifest.summary);
        let mut earlier = self.erasures()?;
        earlier.retain(|it| !it.is_from(repository, &backup.origin));
        if earlier.is_empty() || earlier.iter().any(|it| it.follows(repository, backup)) {
            return Ok(!earlier.is_empty());
        }
        let erased = Erased { repository, later: BTreeSet::new(), earlier };
        let mut held = match held_in_trash(self, manifest) {
            Err(Error::Unreadable(_)) => return Ok(true),
            held => held?.into_iter(),
        };
        Ok(held.any(|(path, it)| erased.covers_removal(path.as_os_str().as_bytes(), it.time)))
    }

    /// The record that hides an erased path in the backups here that are dated after the erasure, and are
    /// not of its own volume, which is at `top`.
    fn extension_of(&self, record: &Record, top: &str) -> Result<Option<Record>> {
        // A backup writes its manifest before it deletes its lock.
        let is_own = self.prefix == self.repository.volume(top.as_bytes()).prefix;
        let mut last = if is_own { None } else { self.locks()?.pop().map(|lock| lock.backup) };
        let is_later = |id: &BackupId| id.time() > date(record.time);
        for id in self.backups()?.into_iter().rev().take_while(is_later) {
            let origin = match self.manifest(id) {
                Err(error) if error.is_damage() => continue,
                manifest => manifest?.summary.origin,
            };
            if !record.is_from(self.repository, &origin) {
                last = last.max(Some(id));
                break;
            }
        }
        Ok(last.filter(is_later).map(BackupId::time).map(|time| Record {
            prefix: record.prefix.clone(),
            time: Timestamp { seconds: time.timestamp(), nanos: time.timestamp_subsec_nanos() },
            origin: record.origin_of_extension(self.repository),
            history: Epoch(0),
        }))
    }

    /// How many records the volume has. None is ever deleted.
    pub(crate) fn erasure_count(&self) -> Result<usize> {
        Ok(self.erasures()?.len())
    }

    /// The prefix and the time of each record.
    pub(crate) fn erasure_times(&self) -> Result<Vec<(String, Timestamp)>> {
        Ok(self.erasures()?.into_iter().map(|it| (it.prefix, it.time)).collect())
    }

    /// The time of the last record that this volume of this cluster has made.
    pub(crate) fn last_erasure_by(
        &self,
        cluster: &str,
        volume: VolumeId,
    ) -> Result<Option<Timestamp>> {
        let (records, own) = (self.erasures()?, self.repository.origin(cluster, volume));
        let made = records.iter().filter(|it| it.origin == own);
        let extensions: BTreeSet<_> =
            made.map(|it| it.origin_of_extension(self.repository)).collect();
        let is_own = |it: &&Record| it.origin == own || extensions.contains(&it.origin);
        Ok(records.iter().filter(is_own).map(|it| it.time).max())
    }

    fn erasures_kind(&self) -> String {
        format!("erasures{}", self.prefix)
    }

    fn erasures(&self) -> Result<Vec<Record>> {
        let kind = self.erasures_kind();
        let names = self.storage().permanent(&kind)?;
        Ok(names.iter().filter_map(|name| Record::parse(name.strip_prefix(&kind)?)).collect())
    }
}

#[cfg(test)]
mod tests;
