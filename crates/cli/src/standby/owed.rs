//! What a promotion restores from the repository once the cluster is writable.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use chrono::{DateTime, Utc};
use emberfs_backup::{Progress, Repository, RestoreOptions, RestorePlan, is_marker_name};

use crate::cluster::Cluster;
use crate::show::safe;

pub fn restore_maybe_moved(repository: &Repository, at: DateTime<Utc>, into: &Path) -> Result<()> {
    let restored = repository.plan_restore(b"/", Some(at))?.restore_only_maybe_moved(into)?;
    if restored.maybe_moved.iter().any(|it| it.directory.is_some()) {
        eprintln!(
            "Note: files that were removed from one volume may have been moved to another whose backup is older. \
                 They are in EMBERFS-MAYBE-MOVED-... in {}. Most are expunged mail, so take what you need, and delete the rest.",
            safe(into)
        );
    }
    let is_whole = restored.maybe_moved.iter().all(|it| it.is_whole);
    if restored.moves_may_be_missing_since.is_some() || !is_whole {
        eprintln!(
            "Warning: the volumes' backups are of different moments, and lack some of the files that were removed \
                 between those. A file that was moved to another volume may be missing. Look for it in an earlier backup."
        );
    }
    Ok(())
}

/// Restores into plain directories the volumes that could not be made, because too few nodes were up.
pub fn restore_unmade_volumes(
    cluster: &Cluster,
    repository: &Repository,
    at: DateTime<Utc>,
) -> Result<()> {
    let (plan, made) = (repository.plan_restore(b"/", Some(at))?, cluster.shown_volumes()?);
    let mut unmade = plan.volumes();
    unmade.retain(|path| made.iter().all(|it| Path::new(&it.path) != path));
    let is_outermost = |path: &&PathBuf| !path.ancestors().skip(1).any(|it| unmade.contains(it));
    let is_saved = |path: &&PathBuf| {
        plan.backups().iter().any(|it| Path::new(&it.origin.path).starts_with(path))
    };
    for path in unmade.iter().filter(is_outermost).filter(is_saved) {
        let (into, shown) = (cluster.path(path), safe(path));
        let by_hand = format!("emberfs backup restore {shown} --at {} --into", at.to_rfc3339());
        let unfinished = || {
            format!(
                "the cluster is writable, but {shown} is NOT restored. Run `{by_hand} DIR`, put its files in the place of \
                 those in {}, and then run this command again",
                safe(&into)
            )
        };
        let names = std::fs::read_dir(&into).into_iter().flatten();
        let names: Vec<_> = names.map(|it| Ok(it?.file_name())).collect::<Result<_>>()?;
        ensure!(!names.iter().any(|it| is_marker_name(it)), unfinished());
        if !names.is_empty() {
            eprintln!(
                "Warning: {shown} is no volume here, and has files. Unless an earlier promotion has restored those, \
                 run `{by_hand} DIR`."
            );
            continue;
        }
        eprintln!("Restoring {shown}.");
        let lock_files = &Vec::from_iter(cluster.config.protections().lock_files);
        let options =
            RestoreOptions { allow_missing_volumes: true, lock_files, ..Default::default() };
        let restore = |it: RestorePlan<'_>| it.restore(&into, options, &Progress::default());
        let own = repository.plan_restore(path.as_os_str().as_bytes(), Some(at));
        own.and_then(restore).with_context(unfinished)?;
        eprintln!(
            "Warning: a volume needs three nodes up, so {shown} has been restored as a directory of the volume around it."
        );
    }
    Ok(())
}
