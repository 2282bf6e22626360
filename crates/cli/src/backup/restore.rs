//! `emberfs backup restore`.

use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use chrono::{DateTime, TimeDelta, Utc};
use clap::Args;
use emberfs_admin::{Config, mounts};
use emberfs_backup::{Error, MaybeMoved, Repository, RestoreOptions, RestorePlan, Restored};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};

use super::{saved_path, summary_json, time, with_progress};
use crate::show::safe;
use crate::times::{AsOf, parse_since};
use crate::{print, show, status, volume};

/// How far this machine's clock may be behind the one from which the operator has read a time.
const CLOCK_LAG_MAX: TimeDelta = TimeDelta::minutes(1);

#[derive(Args)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent options")]
pub struct Restore {
    /// The path to restore. It is in a mount, or starts at the top of the file system
    path: PathBuf,
    /// Use the newest backups taken at or before this time: 2027-01-31T14:00:00Z, "2027-01-31
    /// 14:00" in local time, seconds since 1970, "2h ago", or a backup's id [default: the newest]
    #[arg(long, value_name = "TIME")]
    at: Option<AsOf>,
    /// The directory to restore into
    #[arg(long, value_name = "DIR")]
    into: PathBuf,
    /// Replace files that already exist. Other files in DIR are left alone
    #[arg(long)]
    overwrite: bool,
    /// Make DIR equal to the backup. Only what differs is written, and whatever that replaces, or the backup
    /// lacks, is moved to a directory EMBERFS-SET-ASIDE-... in DIR
    #[arg(long)]
    exact: bool,
    /// Also restore the files that were removed between this time and the backup, in a directory
    /// EMBERFS-REMOVED-... in DIR. That includes mail which came and went between two backups
    #[arg(long, value_name = "TIME", value_parser = parse_since)]
    removed_since: Option<DateTime<Utc>>,
    /// Continue if a volume below PATH has no backup, and leave its directory empty
    #[arg(long)]
    allow_missing_volumes: bool,
    /// Name and skip the files that are damaged or cannot be created, and restore all the others.
    /// The command still fails, and DIR still says that it is incomplete
    #[arg(long)]
    keep_going: bool,
    /// Show which backups would be read, and change nothing
    #[arg(long)]
    dry_run: bool,
}

impl Restore {
    pub fn run(mut self, repository: &Repository, json: bool) -> Result<()> {
        self.path = saved_path::resolve_for(&self.path, repository)?;
        let path = self.path.as_os_str().as_encoded_bytes();
        let plan = repository.plan_restore_into(path, self.at.map(|at| at.time), &self.into)?;
        self.at.map_or(Ok(()), |at| expect_real(at, &plan, repository))?;
        if plan.passes_over_later() {
            eprintln!(
                "Note: this finishes an earlier attempt, from the backups that it chose. For the later \
                 ones, restore into an empty directory."
            );
        }
        for backup in plan.removed() {
            eprintln!(
                "Note: {} is left out, since the volume had been removed. For its last backup, \
                 give --at {}",
                backup.origin.path,
                time(backup.id)
            );
        }
        if plan.omits_erased() {
            eprintln!("Note: what `emberfs erase` has erased since these backups is left out.");
        }
        for backup in plan.backups().iter().filter(|_| !json) {
            let (path, cluster, time) =
                (&backup.origin.path, &backup.origin.cluster, time(backup.id));
            print(&format!("Using the backup of {path} in {cluster} as of {time}."));
        }
        let (files, bytes, restored) =
            self.restore(&plan, json).map_err(|error| anyhow!(safe(format!("{error:#}"))))?;
        let downloaded = repository.downloaded_bytes();
        if json {
            let backups: Value = plan.backups().iter().map(summary_json).collect();
            let missing = restored.missing_volumes.iter().map(|path| path.display().to_string());
            let displaced = restored.displaced.iter().map(|path| path.display().to_string());
            let found = |it: &MaybeMoved| {
                let directory = it.directory.as_ref().map(|path| path.display().to_string());
                json!({ "volume": it.volume, "directory": directory, "whole": it.is_whole })
            };
            let report = json!({
                "backups": backups, "files": files, "bytes": bytes,
                "downloaded_bytes": downloaded, "missing_volumes": missing.collect::<Value>(),
                "set_aside": restored.set_aside.directories.iter().map(|it| it.to_string_lossy()).collect::<Value>(),
                "set_aside_earlier": restored.set_aside.earlier.iter().map(|it| it.to_string_lossy()).collect::<Value>(),
                "set_aside_names": restored.set_aside.names,
                "displaced": displaced.collect::<Value>(),
                "maybe_moved": restored.maybe_moved.iter().map(found).collect::<Value>(),
                "removed": restored.removed.iter().map(found).collect::<Value>(),
                "moves_may_be_missing_since":
                    restored.moves_may_be_missing_since.map(|time| time.to_rfc3339()),
                "dry_run": self.dry_run,
            });
            print(&report.to_string());
        } else if !self.dry_run {
            let (size, downloaded) = (show::size(bytes), show::size(downloaded));
            let into = safe(&self.into);
            print(&format!(
                "Restored {files} files, {size}, into {into}. Downloaded {downloaded}."
            ));
        }
        Ok(())
    }

    /// Returns how many files and bytes were restored.
    fn restore(&self, plan: &RestorePlan<'_>, json: bool) -> Result<(u64, u64, Restored)> {
        let create_volumes = |tops: &[PathBuf]| {
            // No volume is made at a path with `..`.
            let into = self.into.canonicalize().map_err(|it| Error::File(self.into.clone(), it))?;
            let resolve = |top: &PathBuf| into.join(top.strip_prefix(&self.into).unwrap_or(top));
            volume::create_missing(&tops.iter().map(resolve).collect::<Vec<_>>(), json)
                .map_err(|error| Error::Refused(format!("{error:#}")))
        };
        let lock_files = &self.lock_files()?;
        let mount = self.mount_if_in_place();
        let is_own = |own| plan.backups().iter().all(|it| it.origin.cluster == own);
        let top = mount.as_ref().filter(|it| it.root == Path::new("/"));
        let options = RestoreOptions {
            overwrite: self.overwrite,
            exact: self.exact,
            removed_since: self.removed_since,
            allow_missing_volumes: self.allow_missing_volumes,
            keep_going: self.keep_going.then_some(|path, error| match error {
                Error::File(..) => eprintln!("Skipped {}", safe(error.to_string())),
                _ => eprintln!("Skipped {}: {}", safe(path), safe(error.to_string())),
            }),
            create_volumes: mount.is_some().then_some(&create_volumes),
            top: top.map(|it| &*it.point),
            is_own_cluster: top.is_some_and(|it| cluster_of(&it.point).is_ok_and(is_own)),
            lock_files,
        };
        if self.dry_run {
            let foreseen = plan.check(&self.into, options)?;
            self.report(&foreseen);
            return Ok((0, 0, foreseen));
        }
        // The restore keeps as many directories open as this limit allows.
        let limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        let (restored, (files, bytes)) = with_progress("restored", plan.bytes(), |progress| {
            (plan.restore(&self.into, options, progress), (progress.files(), progress.bytes()))
        });
        if matches!(&restored, Err(error) if error.is_damage() || matches!(error, Error::File(..)))
        {
            eprintln!("Note: --keep-going would skip a file that cannot be restored.");
        }
        if let Err(Error::Incomplete(_, restored)) = &restored {
            self.report(restored);
        }
        let restored =
            restored.with_context(|| format!("{} was NOT restored", self.path.display()))?;
        // A volume that was left out below the path would count as removed.
        let lacks_inner =
            restored.missing_volumes.iter().any(|it| names(it).count() > names(&self.path).count());
        if options.create_volumes.is_some() && !lacks_inner {
            self.record_arrival(plan);
        }
        self.report(&restored);
        Ok((files, bytes, restored))
    }

    fn report(&self, restored: &Restored) {
        if restored.is_link {
            eprintln!(
                "Warning: {} is a symbolic link, so only the link is restored. For the files, give the \
                 path that it leads to.",
                safe(&self.path)
            );
        }
        for path in restored.missing_volumes.iter().map(safe) {
            eprintln!("Warning: the volume that holds {path} has no backup, and is left out.");
        }
        for path in &restored.displaced {
            eprintln!(
                "Note: an older backup had files where a volume has since been made. They are in \
                 {}. Take what you need, and delete the rest.",
                safe(self.into.join(path))
            );
        }
        for path in &restored.set_aside.directories {
            eprintln!(
                "Note: what differed from the backup, or was not in it, is in {}. That includes any mail \
                 which has arrived since. Take what you need, and delete the rest.",
                safe(self.into.join(path))
            );
        }
        for path in &restored.set_aside.earlier {
            eprintln!(
                "Note: what an earlier restore or attempt has set aside is in {}. That may include new mail.",
                safe(self.into.join(path))
            );
        }
        for path in &restored.other_markers {
            eprintln!(
                "Warning: {} is from another restore, which has not ended and may read other backups. \
                 Finish that restore, or remove the marker.",
                safe(self.into.join(path))
            );
        }
        for MaybeMoved { volume, directory, is_whole } in &restored.maybe_moved {
            if let Some(directory) = directory {
                eprintln!(
                    "Note: files that were removed from {volume} may have been moved to a volume \
                     whose backup is older. They are in {}. Take what you need, and delete the rest.",
                    safe(self.into.join(directory))
                );
            }
            if !is_whole {
                eprintln!(
                    "Warning: an earlier backup of {volume} could not be read in full. A file that \
                     was moved from there to a volume whose backup is older may be missing."
                );
            }
        }
        for MaybeMoved { volume, directory, is_whole } in &restored.removed {
            if let Some(directory) = directory {
                eprintln!(
                    "Note: the files that were removed from {volume} are in {}.",
                    safe(self.into.join(directory))
                );
            }
            if !is_whole {
                eprintln!(
                    "Warning: the backups of {volume} may lack some of the files that were removed since then. A \
                     backup has been pruned, or the trash has not kept them all since then."
                );
            }
        }
        if let Some(since) = restored.moves_may_be_missing_since {
            eprintln!(
                "Warning: the volumes' backups are of different moments, and this restore lacks some of the \
                 files that were removed between those. A file that was moved to another volume after {} \
                 may be missing. Look for it in a restore of both volumes, or in an earlier backup, with --at.",
                since.format("%FT%TZ")
            );
        }
        if !rustix::process::geteuid().is_root() {
            eprintln!("Note: the files belong to you. Only root can restore their owners.");
        } else if let Some(uid) = restored.withheld_owner {
            eprintln!(
                "Note: {} held other names, so it keeps its owner and mode. In the backup it belongs to uid {uid}.",
                safe(&self.into)
            );
        }
    }

    /// The files are in place even if this fails, as it does with credentials that can only read.
    fn record_arrival(&self, plan: &RestorePlan<'_>) {
        let cluster = || cluster_of(&self.into).map_err(|it| Error::Refused(format!("{it:#}")));
        if let Err(error) = plan.record_arrival(cluster) {
            eprintln!(
                "Warning: the restore is complete, but the repository has no record of it: {error}. \
                 So later restores may bring back an earlier cluster's volumes that this one lacks."
            );
        }
    }

    /// The names of lock files, if the target is in an emberfs mount.
    fn lock_files(&self) -> Result<Vec<String>> {
        let Ok(Some((mount, _))) = mounts::containing(&self.into) else { return Ok(Vec::new()) };
        let protections = status::ask(&mount.point)?.protections;
        Ok(protections.into_iter().flat_map(|it| it.lock_files).collect())
    }

    /// The emberfs mount in which the target has the restored path, if there is one.
    fn mount_if_in_place(&self) -> Option<mounts::Mount> {
        let (mount, inside) = mounts::containing(&self.into).ok()??;
        names(&inside).eq(names(&self.path)).then_some(mount)
    }
}

/// Fails for a time that has not come, or an id that no backup has. Either would select other backups than
/// those that were meant, and most likely the newest, which may have the very damage that is to be undone.
pub fn expect_real(at: AsOf, plan: &RestorePlan<'_>, repository: &Repository) -> Result<()> {
    if let Some(id) = at.backup {
        ensure!(
            plan.backups().iter().any(|it| it.id == id) || repository.backup_ids()?.contains(&id),
            "the repository has no backup {id}. It may have been pruned: see `emberfs backup list`"
        );
    } else if at.time > Utc::now() + CLOCK_LAG_MAX {
        // A clock that was ahead may have dated a backup.
        ensure!(
            repository.backup_ids()?.last().is_some_and(|id| at.time <= id.time() + CLOCK_LAG_MAX),
            "{} is in the future. For the newest backups, leave out --at",
            at.time
        );
    }
    Ok(())
}

/// What backups call the cluster whose mount holds a path.
fn cluster_of(path: &Path) -> Result<String> {
    Ok(Config::load(&status::config_file(path)?)?.name_in_backups())
}

fn names(path: &Path) -> impl Iterator<Item = Component<'_>> {
    path.components().filter(|name| matches!(name, Component::Normal(_)))
}
