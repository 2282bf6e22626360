//! Records in the repository that a path has been restored into a cluster.
//!
//! A new cluster's backup that lacks a volume of the old cluster proves nothing by itself, since the
//! new cluster may be waiting for that volume's restore. Once the path has arrived there, it is not.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use chrono::Utc;

use super::RestorePlan;
use crate::manifest::{BackupId, Summary};
use crate::{Repository, Result};

const KIND: &str = "restores";

/// A complete restore of a path into the same path of a cluster.
pub struct Arrival {
    /// The path, as the prefix of a volume there.
    prefix: String,
    /// The pseudonym of the cluster's qualified name.
    cluster: String,
    /// It is greater than the id of every backup that had begun by then.
    id: BackupId,
}

impl Arrival {
    /// Whether the restore included the path of `backup`'s volume, and came after that backup.
    pub fn covers(&self, repository: &Repository, backup: &Summary) -> bool {
        let paths = Path::new(&backup.origin.path).ancestors().map(Path::as_os_str);
        backup.id < self.id
            && paths.map(OsStr::as_bytes).any(|it| repository.volume(it).prefix == self.prefix)
    }

    /// Whether `backup` is of the restored cluster, and later than the restore.
    pub fn precedes(&self, repository: &Repository, backup: &Summary) -> bool {
        self.id < backup.id
            && self.cluster == repository.key.pseudonym(backup.origin.cluster.as_bytes())
    }
}

impl Repository {
    pub(super) fn arrivals(&self) -> Result<Vec<Arrival>> {
        let mut arrivals = Vec::new();
        arrivals.extend(self.storage.permanent(KIND)?.iter().filter_map(|name| {
            let (prefix, name) = name.strip_prefix(KIND)?.rsplit_once('/')?;
            let (id, cluster) = name.split_once('_')?;
            Some(Arrival { prefix: prefix.into(), cluster: cluster.into(), id: id.parse().ok()? })
        }));
        Ok(arrivals)
    }
}

impl RestorePlan<'_> {
    /// Records that this restore is complete, at the same path in the cluster that `qualified_name`
    /// gives. That cluster's later backups then decide which of the volumes there still exist.
    pub fn record_arrival(&self, qualified_name: impl FnOnce() -> Result<String>) -> Result<()> {
        let (repository, path) = (self.repository, self.whole_path());
        let path = path.as_os_str().as_bytes();
        if repository.volumes_below(path)?.is_empty() {
            return Ok(());
        }
        // A backup from before the restore must not look later, whatever the clocks say. Each
        // writes its manifest before it deletes its lock.
        let locks = crate::parallel::map(repository.known_volumes(b"/")?, |prefix| {
            crate::repository::VolumeStore { repository, prefix }.locks()
        })?;
        let locks = locks.into_iter().flatten().map(|lock| lock.backup);
        let ended = repository.volumes_below(b"/")?.into_iter().flat_map(|(_, ids)| ids);
        let id = BackupId::new(Utc::now(), locks.chain(ended).max());
        let cluster = repository.key.pseudonym(qualified_name()?.as_bytes());
        let prefix = repository.volume(path).prefix;
        repository.storage.put_permanent(KIND, &format!("{KIND}{prefix}/{id}_{cluster}"))
    }
}
