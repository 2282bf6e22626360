//! `emberfs volume remove`.
//!
//! It closes the volume, deletes it from the map, and reopens the directory that it covered. Each
//! step is idempotent, so an interrupted command can be run again.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use emberfs_daemon::admin::{self, Request, Response};

use emberfs_types::{AdminOp, Errno, FileId, Placement, VolumeId};

use super::batch::Batch;
use crate::cluster::{Cluster, wait_for, with_retries};

const HOLDS_FILES: &str = "it holds files; delete them, or give --destroy-files";

#[derive(Args)]
pub struct Remove {
    /// The top directories of volumes that are no longer in use
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Remove the volumes even if they contain files or are unreachable. The files are lost for
    /// good
    #[arg(long)]
    destroy_files: bool,
    /// Show what would be removed, and change nothing
    #[arg(long)]
    dry_run: bool,
}

impl Remove {
    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&self.paths[0])?;
        let (mut volumes, mut removed) = (BTreeMap::new(), BTreeMap::new());
        for found in with_retries(|| cluster.map.list())? {
            if found.is_removed() { &mut removed } else { &mut volumes }
                .insert(found.path, found.volume);
        }
        let mut batch = Batch::default();
        let begun = self.paths.iter().try_for_each(|path| {
            let (cluster, inside) = (&cluster, cluster.inside(path)?);
            let (place, failure) =
                (PathBuf::from(&inside), format!("cannot remove {}", path.display()));
            batch.finish_if_blocking(&place)?;
            let below = volumes.range(format!("{inside}/")..format!("{inside}0")).next();
            ensure!(below.is_none(), "{failure}: it has volumes inside; remove those first");
            match (volumes.remove(&inside), removed.get(&inside)) {
                (Some(volume), _) => {
                    batch
                        .add(place, move || self.remove(cluster, &inside, volume).context(failure));
                }
                (None, Some(_)) if self.dry_run => {}
                (None, Some(&volume)) => {
                    batch.add(place, move || uncover(cluster, &inside, volume).context(failure));
                }
                (None, None) => bail!("{failure}: it is not the top directory of a volume"),
            }
            Ok(())
        });
        batch.finish().and(begun)
    }

    fn remove(&self, cluster: &Cluster, inside: &str, volume: VolumeId) -> Result<String> {
        ensure!(volume != VolumeId::ROOT, "the root volume cannot be removed");
        if self.dry_run {
            let is_empty = || anyhow::Ok(fs::read_dir(cluster.path(inside))?.next().is_none());
            ensure!(self.destroy_files || is_empty()?, HOLDS_FILES);
            return Ok(format!("Would remove volume {volume} ({inside})."));
        }
        if !self.destroy_files {
            match cluster.administer(FileId::root_of(volume), AdminOp::Close(volume))? {
                Ok(_) => {}
                Err(Errno::ENOTEMPTY) => bail!(HOLDS_FILES),
                Err(errno) => bail!("cannot check that it is empty ({errno}); try again"),
            }
        }
        remove_from_map(cluster, volume)
            .context("it may be closed already; run this command again")?;
        uncover(cluster, inside, volume)
    }
}

/// The new epoch deposes the primary, and with no copies nobody can succeed it.
fn remove_from_map(cluster: &Cluster, volume: VolumeId) -> Result<()> {
    cluster.update(cluster.placement(volume)?, |old| {
        (!old.is_removed()).then(|| Placement {
            epoch: old.epoch.next(),
            copies: Vec::new(),
            ..old.clone()
        })
    })
}

fn uncover(cluster: &Cluster, inside: &str, volume: VolumeId) -> Result<String> {
    let reopen = || {
        // Until the node has heard, a look at the path would wait for a primary that has gone.
        let found = admin::ask_at(&cluster.config.runtime_dir(), &Request::Locate(inside.into()));
        let Ok(Response::Located(found)) = found else { return None };
        if found.volume == volume {
            return None;
        }
        let covered = FileId::from_number(fs::symlink_metadata(cluster.path(inside)).ok()?.ino());
        cluster.administer(covered, AdminOp::Reopen(volume)).ok()?.ok()
    };
    wait_for("the directory under it", reopen)
        .context("the volume is gone, but its directory is still closed; run this command again")?;
    Ok(format!("Removed volume {volume}. {inside} is an empty directory again."))
}
