//! Keeps every cluster but one from writing to a repository.
//!
//! A repository knows a volume by its path alone, and a restore reads the newest backup there. So the backups of
//! a second cluster, such as a drill's, would take the place of the first one's, and its prunes and erasures would
//! destroy them.
//!
//! The object `owner` names the cluster that may write. The first backup stores it, and only a takeover changes it.
//! While it is missing or damaged, as in a repository of release 0.5, the owner is the cluster of the newest backup.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;

use crate::storage::Seen;
use crate::{Error, Repository, Result};

const OWNER: &str = "owner";

/// Why a cluster may write.
enum Right {
    Recorded,
    /// The record is missing, or was seen to be damaged.
    Unrecorded(Option<Seen>),
    /// The record gives `EIO`.
    Unreadable,
}

impl Repository {
    /// Fails if the repository belongs to another cluster than the one that has this name in backups.
    pub fn check_owner(&self, cluster: &str) -> Result<()> {
        self.right_of(cluster).map(drop)
    }

    /// Whether the repository belongs to any cluster yet.
    pub fn has_owner(&self) -> Result<bool> {
        Ok(self.storage.exists(OWNER)? || self.cluster_of_newest_backup()?.is_some())
    }

    /// As [`Self::check_owner`], and records the owner.
    pub(crate) fn claim_for(&self, cluster: &str) -> Result<()> {
        match self.right_of(cluster)? {
            Right::Recorded => Ok(()),
            Right::Unreadable => self.take_over(cluster),
            Right::Unrecorded(seen) => {
                self.storage.put_if(OWNER, seen, self.record(cluster))?;
                self.check_owner(cluster)
            }
        }
    }

    /// Makes this cluster the owner. The former one's backups stay, and it can add none.
    pub fn take_over(&self, cluster: &str) -> Result<()> {
        self.storage.put(OWNER, self.record(cluster))
    }

    fn right_of(&self, cluster: &str) -> Result<Right> {
        let right = match self.storage.get_for_update(OWNER) {
            Ok(seen) if seen.bytes == self.record(cluster) => return Ok(Right::Recorded),
            Ok(seen) if self.is_record(&seen.bytes) => return Err(Error::OtherOwner),
            Ok(damaged) => Right::Unrecorded(Some(damaged)),
            Err(Error::Missing(_)) => Right::Unrecorded(None),
            Err(Error::Faulty(_)) => Right::Unreadable,
            Err(error) => return Err(error),
        };
        let is_foreign = self.cluster_of_newest_backup()?.is_some_and(|it| it != cluster);
        if is_foreign { Err(Error::OtherOwner) } else { Ok(right) }
    }

    fn cluster_of_newest_backup(&self) -> Result<Option<String>> {
        let volumes = self.volumes_below(b"/")?;
        let backups = volumes.iter().flat_map(|(it, ids)| ids.iter().map(move |&id| (it, id)));
        let mut backups: Vec<_> = backups.collect();
        backups.sort_by_key(|&(_, id)| Reverse(id));
        for (volume, id) in backups {
            match volume.manifest(id) {
                Err(error) if error.is_unusable() => {}
                manifest => return Ok(Some(manifest?.summary.origin.cluster)),
            }
        }
        Ok(None)
    }

    /// The cluster's pseudonym, and the pseudonym of that, which tells another cluster's record from damage.
    fn record(&self, cluster: &str) -> Vec<u8> {
        let name = self.key.pseudonym(cluster.as_bytes());
        format!("{name}{}", self.key.pseudonym(name.as_bytes())).into()
    }

    fn is_record(&self, bytes: &[u8]) -> bool {
        let (name, check) = bytes.split_at(bytes.len() / 2);
        self.key.pseudonym(name).as_bytes() == check
    }
}
