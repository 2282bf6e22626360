//! Checks all the paths of `emberfs volume create` before it acts on the first.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use emberfs_types::{Errno, FileId, Name, VolumeId};

use super::create::way_to;
use super::remove::closed_for;
use crate::cluster::Cluster;

pub const NOT_EMPTY: &str = "it is not empty; choose a new directory, and copy into it";

/// Returns those of `paths` that are not among `volumes` yet. It changes nothing.
pub fn check(
    cluster: &Cluster,
    paths: &[PathBuf],
    volumes: &BTreeMap<String, VolumeId>,
    resumes: bool,
) -> Result<BTreeSet<PathBuf>> {
    let (mut new, mut named) = (BTreeSet::new(), BTreeSet::new());
    for path in paths {
        let inside = cluster.inside(path)?;
        let path = cluster.path(&inside);
        let failure = format!("cannot make {} a volume", path.display());
        if volumes.contains_key(&inside) || new.contains(&path) {
            ensure!(resumes, "{failure}: it is one already");
        } else {
            // Nothing can be looked up in a half-made volume until its own turn has finished it.
            let is_hidden = resumes
                && path.ancestors().any(|it| named.contains(it))
                && fs::symlink_metadata(&path)
                    .is_err_and(|it| it.raw_os_error() == Some(Errno::EIO.0));
            if !is_hidden {
                check_new(cluster, &inside, &new, resumes).context(failure)?;
            }
            new.insert(path.clone());
        }
        named.insert(path);
    }
    Ok(new)
}

/// `earlier` has the volumes that will have been made by this one's turn.
fn check_new(
    cluster: &Cluster,
    inside: &str,
    earlier: &BTreeSet<PathBuf>,
    resumes: bool,
) -> Result<()> {
    let path = cluster.path(inside);
    Name::new(Path::new(inside).file_name().context("it has no name")?.as_encoded_bytes())?;
    let next = earlier.range(path.clone()..).next();
    ensure!(!next.is_some_and(|it| it.starts_with(&path)), "name it before the paths inside it");
    match fs::symlink_metadata(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        found => {
            coverable(found)?;
            if closed_for(cluster, inside).is_some() {
                // The first path's own turn changes nothing either, and can give a better reason.
                ensure!(
                    resumes || earlier.is_empty(),
                    "another command has closed it; to finish its creation, give --resume"
                );
            } else {
                ensure!(fs::read_dir(&path)?.next().transpose()?.is_none(), NOT_EMPTY);
            }
        }
    }
    if !path.parent().is_some_and(|it| earlier.contains(it)) {
        way_to(cluster, inside)?;
    }
    Ok(())
}

/// The directory that has been found, unless no volume could cover it.
pub fn coverable(found: io::Result<Metadata>) -> Result<FileId> {
    // The node may still know a volume that the map has lost.
    let advice = "If a restored map has forgotten a volume there, start the nodes that hold it";
    let found = match found {
        Err(error) if error.raw_os_error() == Some(Errno::EIO.0) => bail!("{error}. {advice}"),
        found => found?,
    };
    ensure!(found.is_dir(), "it is not a directory");
    let dir = FileId::from_number(found.ino());
    ensure!(dir != FileId::root_of(dir.volume), "it is one already. {advice}");
    Ok(dir)
}
