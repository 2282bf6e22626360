//! Finds the volumes without a backup of which the repository knows nothing, by asking their cluster.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use emberfs_backup::Repository;

use super::Location;
use crate::cluster::Cluster;
use crate::show::safe;
use crate::status;

/// The cluster of this server's node, if that is running and uses the repository, and this user may use the map.
fn cluster_of(location: &Location) -> Option<Cluster> {
    let cluster = Cluster::configured_in(&location.config_file(None).ok()?).ok()?;
    let (own, given) =
        (cluster.config.backup.as_ref()?.access().ok()?, location.access(None).ok()?);
    let uses_it = Path::new(&own.url) == Path::new(&given.url)
        && own.secret.as_text() == given.secret.as_text();
    (uses_it && status::ask(&cluster.config.mount).is_ok()).then_some(cluster)
}

/// The volumes at or below `path` that hold files and have no backup, if there is a cluster to ask.
pub fn in_cluster(
    repository: &Repository,
    location: &Location,
    path: &Path,
) -> Result<Vec<String>> {
    let Some(cluster) = cluster_of(location) else { return Ok(Vec::new()) };
    let volumes = cluster.shown_volumes()?;
    let tops: BTreeSet<_> = volumes.iter().map(|it| cluster.path(&it.path)).collect();
    let (name, mut unsaved) = (cluster.config.name_in_backups(), Vec::new());
    for volume in volumes.into_iter().filter(|it| Path::new(&it.path).starts_with(path)) {
        // An earlier cluster's backup may have just been restored into it.
        let newest = repository.newest_readable(&volume.path)?.map(|it| it.origin);
        if newest.is_none_or(|it| it.cluster == name && it.volume != volume.volume)
            && holds_anything(&cluster.path(&volume.path), &tops)?
        {
            unsaved.push(volume.path);
        }
    }
    Ok(unsaved)
}

/// Whether a directory has more than the ways to volumes.
fn holds_anything(dir: &Path, tops: &BTreeSet<PathBuf>) -> Result<bool> {
    for entry in fs::read_dir(dir).with_context(|| safe(dir))? {
        let path = entry.with_context(|| safe(dir))?.path();
        let below = tops.range(path.clone()..).next().filter(|top| top.starts_with(&path));
        if below.is_none() || (below != Some(&path) && holds_anything(&path, tops)?) {
            return Ok(true);
        }
    }
    Ok(false)
}
