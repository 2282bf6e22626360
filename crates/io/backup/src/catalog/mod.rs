//! Finds the volumes, backups and locks of a repository without trusting a listing.
//!
//! A store can answer a listing with a page that is cut short, empty or out of date, and no error. Only
//! a request for one object by its name is trusted. So a backup enters its names in *catalogs*, which
//! have fixed names, before it uploads anything. Whatever a catalog has and a listing lacks is then
//! asked for by name.
//!
//! An entry says only that an object may exist. Every write is
//! conditional, so no backup undoes another's entry. A backup also enters all that the listings show, which
//! mends a catalog that was lost.
//!
//! A backup that is complete also enters `done/BACKUP`, which only `prune` takes out. So the loss of both its
//! manifest and its receipt shows. Earlier releases ignore such lines.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use crate::backup::Lock;
use crate::manifest::{BackupId, Summary};
use crate::names::is_prefix;
use crate::repository::VolumeStore;
use crate::storage::{Storage, WRITES_MAX, back_off};
use crate::{Error, Repository, Result, parallel};

/// The catalog of the volumes' prefixes.
pub const VOLUMES: &str = "catalogs/volumes";
const DONE: &str = "done/";

/// A catalog is lines of text. They are parts of objects' names, so they need no encryption.
type Lines = BTreeSet<String>;

fn read(storage: &Storage, name: &str) -> Result<Lines> {
    match storage.get(name) {
        Err(Error::Missing(_)) => Ok(Lines::new()),
        bytes => Ok(parse(&bytes?)),
    }
}

fn parse(bytes: &[u8]) -> Lines {
    String::from_utf8_lossy(bytes).lines().map(Into::into).collect()
}

fn done(line: &str) -> Option<BackupId> {
    line.strip_prefix(DONE)?.parse().ok()
}

/// Replaces a catalog by what `wanted` makes of it, until it lacks none of that, and calls no other backup done.
fn update(storage: &Storage, name: &str, wanted: impl Fn(&Lines) -> Result<Lines>) -> Result<()> {
    let text = |lines: Lines| Vec::from_iter(lines).join("\n").into_bytes();
    for attempt in 1..=WRITES_MAX {
        let seen = match storage.get_for_update(name) {
            Err(Error::Missing(_)) => None,
            // A bad sector must not stop the backups.
            Err(Error::Faulty(_)) => {
                storage.put(name, text(wanted(&Lines::new())?))?;
                continue;
            }
            seen => Some(seen?),
        };
        let stored = seen.as_ref().map(|it| parse(&it.bytes)).unwrap_or_default();
        let wanted = wanted(&stored)?;
        if wanted.is_subset(&stored) && stored.difference(&wanted).all(|it| done(it).is_none()) {
            return Ok(());
        }
        if !storage.put_if(name, seen, text(wanted))? {
            back_off(attempt);
        }
    }
    Err(Error::Unwritable(name.into()))
}

impl Repository {
    /// Has a complete backup be missed even if its receipt is lost too.
    pub fn enter_as_done(&self, backup: &Summary) -> Result<()> {
        let name = self.volume(backup.origin.path.as_bytes()).catalog_name();
        let line = [format!("{DONE}{}", backup.id)].into();
        update(&self.storage, &name, |stored| Ok(stored | &line))
    }

    /// The prefixes of the volumes at or below `path` that have, or have had, a backup or a lock.
    pub(crate) fn known_volumes(&self, path: &[u8]) -> Result<BTreeSet<String>> {
        let (mut prefixes, above) = (read(&self.storage, VOLUMES)?, self.prefix(path));
        prefixes.retain(|it| it.starts_with(&above) && is_prefix(it));
        for kind in ["locks", "manifests", "receipts"] {
            let listed = self.storage.list(&format!("{kind}{above}"))?;
            let names = listed.iter().filter_map(|it| it.name.strip_prefix(kind)?.rsplit_once('/'));
            prefixes.extend(names.map(|(prefix, _)| prefix.to_owned()));
        }
        Ok(prefixes)
    }
}

impl Storage {
    /// The names of the objects of a kind that is never deleted.
    pub fn permanent(&self, kind: &str) -> Result<BTreeSet<String>> {
        let listed = self.list(kind)?.into_iter().map(|it| it.name);
        Ok(listed.chain(read(self, &format!("catalogs/{kind}"))?).collect())
    }

    /// Stores an empty object of such a kind.
    pub fn put_permanent(&self, kind: &str, name: &str) -> Result<()> {
        self.put(name, Vec::new())?;
        update(self, &format!("catalogs/{kind}"), |stored| Ok(stored | &[name.into()].into()))
    }
}

impl VolumeStore<'_> {
    /// The volume's backups, oldest first.
    pub fn backups(&self) -> Result<Vec<BackupId>> {
        let mut catalog = self.catalog()?;
        loop {
            let backups = self.existing("manifests", &catalog)?;
            // The newest may have been pruned meanwhile, in favour of one that had not yet begun.
            let before = std::mem::replace(&mut catalog, self.catalog()?);
            if catalog.is_subset(&before) {
                return Ok(backups);
            }
        }
    }

    /// The backups that are known to have been complete, oldest first.
    pub fn receipts(&self) -> Result<Vec<BackupId>> {
        let catalog = self.catalog()?;
        let mut all: BTreeSet<_> = catalog.iter().filter_map(|line| done(line)).collect();
        all.extend(self.existing::<BackupId>("receipts", &catalog)?);
        Ok(Vec::from_iter(all))
    }

    /// Whether the catalog says that a backup has been complete, and has not been pruned.
    pub fn is_entered_as_done(&self, id: BackupId) -> Result<bool> {
        Ok(self.catalog()?.contains(&format!("{DONE}{id}")))
    }

    pub fn enter_as_pruned(&self, ids: &BTreeSet<BackupId>) -> Result<()> {
        let stays = |line: &&String| done(line).is_none_or(|id| !ids.contains(&id));
        update(self.storage(), &self.catalog_name(), |stored| {
            Ok(stored.iter().filter(stays).cloned().collect())
        })
    }

    /// The locks of the backups that are running, or that have died.
    pub fn locks(&self) -> Result<Vec<Lock>> {
        self.existing("locks", &self.catalog()?)
    }

    /// Brings the catalogs up to date, and enters a backup whose lock exists.
    pub fn enter_in_catalogs(&self, own: Option<Lock>) -> Result<()> {
        update(self.storage(), &self.catalog_name(), |stored| {
            // A backup writes its manifest before it deletes its lock.
            let locks: Vec<Lock> = self.existing("locks", stored)?.into_iter().chain(own).collect();
            let ended = [self.existing("manifests", stored)?, self.existing("receipts", stored)?];
            let ids = ended.into_iter().flatten().chain(locks.iter().map(|lock| lock.backup));
            let names = ids.map(|id| id.to_string()).chain(locks.iter().map(Lock::to_string));
            Ok(names.chain(stored.iter().filter(|it| done(it).is_some()).cloned()).collect())
        })?;
        if own.is_none() {
            return Ok(());
        }
        update(self.storage(), VOLUMES, |stored| Ok(stored | &[self.prefix.clone()].into()))
    }

    fn catalog_name(&self) -> String {
        format!("catalogs{}", self.prefix)
    }

    fn catalog(&self) -> Result<Lines> {
        read(self.storage(), &self.catalog_name())
    }

    /// The volume's objects of one kind, in order. The store is asked for each one on which the listing
    /// and the catalog disagree, and for the last on which they agree, since both may be out of date.
    fn existing<T>(&self, kind: &str, catalog: &Lines) -> Result<Vec<T>>
    where
        T: std::str::FromStr + std::fmt::Display + Copy + Ord + Send + Sync,
    {
        let dir = format!("{kind}{}", self.prefix);
        let exists = |id: &T| self.storage().exists(&format!("{dir}/{id}"));
        let entered: BTreeSet<T> = catalog.iter().filter_map(|line| line.parse().ok()).collect();
        let listed = self.storage().list(&dir)?;
        let listed: BTreeSet<T> =
            listed.iter().filter_map(|it| it.name.rsplit('/').next()?.parse().ok()).collect();
        let mut found = &listed & &entered;
        while found.last().map(exists).transpose()? == Some(false) {
            found.pop_last();
        }
        let asked = parallel::map(&listed ^ &entered, |id| Ok(exists(&id)?.then_some(id)))?;
        found.extend(asked.into_iter().flatten());
        Ok(found.into_iter().collect())
    }
}
