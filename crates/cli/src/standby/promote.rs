//! `emberfs standby promote`.
//!
//! It takes the repository over first, so that no later backup can appear. Then each follower applies what is left,
//! and only once all have does the first volume become writable. The root volume has the key, and so comes last.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use chrono::{DateTime, TimeDelta, Utc};
use clap::Args;
use emberfs_admin::standby::Order;
use emberfs_backup::{Progress, Repository, RestoreOptions, RestorePlan, is_marker_name};
use emberfs_types::{Placement, VolumeId};
use serde_json::json;

use super::entry::{Entry, for_each};
use crate::cluster::Cluster;
use crate::output::print_with;
use crate::show::safe;
use crate::times::AsOf;
use crate::{backup, list, print};

const POLL: Duration = Duration::from_millis(100);
const REMIND_EVERY: Duration = Duration::from_secs(10);
/// A follower that has failed so often in a row fails the promotion.
const FAILURES_MAX: u32 = 5;
/// No backup's date is further ahead of the store's clock.
const CLOCK_ERROR_MAX: TimeDelta = TimeDelta::minutes(15);

#[derive(Args)]
pub struct Promote {
    /// A mount of the standby
    mount: PathBuf,
    /// Leave the repository to the other cluster, which goes on undisturbed. End the drill with `standby follow --discard`
    #[arg(long)]
    drill: bool,
    /// Use the newest backups taken at or before this time, as in `backup restore` [default: the newest]
    #[arg(long, value_name = "TIME")]
    at: Option<AsOf>,
    /// Do without the repository, which is lost too. Apply nothing, and name each volume that is not a whole backup
    #[arg(long, conflicts_with_all = ["drill", "at", "moved_into"])]
    as_is: bool,
    /// A directory for the files that may have been moved between two volumes, and so are in the backup of
    /// neither [default: the top of the mount]
    #[arg(long, value_name = "DIR")]
    moved_into: Option<PathBuf>,
}

impl Promote {
    pub fn run(&self) -> Result<()> {
        let cluster = &Cluster::behind(&self.mount)?;
        if let Some(dir) = self.moved_into.as_ref().filter(|it| !it.is_dir()) {
            bail!("{} is not a directory", safe(dir));
        }
        let root = Entry::wait(cluster, VolumeId::ROOT).context("/")?;
        let entries = for_each(&cluster.shown_volumes()?, |it| Entry::wait(cluster, it.volume))?;
        if entries.iter().all(|it| !it.is_on) {
            self.restore_unmade(cluster)?;
            self.finish(cluster)?;
            ensure!(root.notes.id != 0, "this cluster is no standby; see `emberfs standby follow`");
            ensure!(
                self.drill || self.as_is || root.notes.succeeds_backups_until.is_some(),
                "this cluster has been promoted without the repository. To take that over, run `emberfs backup run \
                 --recursive --take-over` on its mount. After a drill, first run `follow --discard` and `promote`"
            );
            print("The cluster has been promoted already.");
            return Ok(());
        } else if self.as_is {
            return self.open(cluster, None).and_then(|()| self.finish(cluster));
        }
        let access = root
            .private
            .access
            .context("finish `emberfs standby follow` first, or give --as-is")?;
        let repository =
            Repository::open(&access).context("if the repository is lost, give --as-is")?;
        let at = self.at.map(|at| at.time);
        self.at.map_or(Ok(()), |at| expect_backups_at(&repository, at))?;
        let name = cluster.config.name_in_backups();
        if !self.drill {
            repository.check_name(&name, cluster.config.cluster_id)?;
            repository.take_over(&name)?;
        }
        let order = Order { id: rand::random(), at, is_done: false };
        apply_what_is_left(cluster, order).inspect_err(|_| withdraw(cluster, order))?;
        // The cluster's own backups may begin as soon as it is writable.
        let plan = repository.plan_standby("/", at)?;
        if let Some(plan) = plan.as_ref().filter(|_| !self.drill) {
            plan.record_arrival(|| Ok(name.clone()))?;
        }
        let backups = plan.as_ref().map_or(&[][..], RestorePlan::backups);
        let (last, has_begun) =
            (backups.iter().map(|it| it.id.time()).max(), entries.iter().any(|it| !it.is_on));
        Entry::update(cluster, VolumeId::ROOT, |Entry { private, .. }| {
            private.owes_moved_files_at =
                private.owes_moved_files_at.filter(|_| has_begun).or(last);
            Ok(())
        })?;
        self.open(cluster, plan.as_ref().filter(|_| !has_begun))?;
        for path in repository.half_restored(backups.iter())?.iter().map(safe) {
            eprintln!(
                "Warning: {path} was half restored when it was backed up. Finish that restore."
            );
        }
        if !self.drill && cluster.config.backup.as_ref().is_none_or(|it| it.repo != access.url) {
            eprintln!(
                "Note: the repository is this cluster's now, but this node's [backup] does not name it."
            );
        }
        self.finish(cluster)
    }

    /// The repository and the date of its last backup, while a promotion has yet to restore something from there.
    fn owed(&self, cluster: &Cluster) -> Result<Option<(Repository, DateTime<Utc>)>> {
        let private = Entry::wait(cluster, VolumeId::ROOT)?.private;
        let owed = private.access.zip(private.owes_moved_files_at).filter(|_| !self.as_is);
        owed.map(|(access, at)| Repository::open(&access).map(|it| (it, at))).transpose().context(
            "the cluster is writable, but the promotion is not complete; run the command again",
        )
    }

    fn restore_unmade(&self, cluster: &Cluster) -> Result<()> {
        self.owed(cluster)?.map_or(Ok(()), |(it, at)| restore_unmade_volumes(cluster, &it, at))
    }

    /// Does what can wait until mail flows, and then has the cluster forget the key.
    fn finish(&self, cluster: &Cluster) -> Result<()> {
        if let Some((repository, at)) = self.owed(cluster)? {
            self.restore_maybe_moved(cluster, &repository, at).context(
                "the cluster is writable, but lacks the files that were moved between two volumes' backups; run the \
                 command again",
            )?;
        }
        let forget = |Entry { is_on, private, .. }: &mut Entry| {
            ensure!(!*is_on, "the cluster has been made a standby again");
            (private.access, private.owes_moved_files_at) = (None, None);
            Ok(())
        };
        Entry::update(cluster, VolumeId::ROOT, forget).map(drop)
    }

    /// Makes every volume writable, and says what it holds.
    fn open(&self, cluster: &Cluster, plan: Option<&RestorePlan<'_>>) -> Result<()> {
        let until = (!self.drill && !self.as_is).then(|| Utc::now() + CLOCK_ERROR_MAX);
        let (mut opened, mut lines) = (BTreeSet::new(), Vec::new());
        // With --as-is, a follower may have been making a volume.
        while let volumes = cluster.shown_volumes()?
            && let left @ [_, ..] =
                &volumes.into_iter().filter(|it| opened.insert(it.volume)).collect::<Vec<_>>()[..]
        {
            for volumes in left.chunk_by(|one, _| one.volume != VolumeId::ROOT).rev() {
                let entries = for_each(volumes, |it| self.open_volume(cluster, it, until))?;
                lines.extend(volumes.iter().cloned().zip(entries));
            }
        }
        lines.sort_by(|one, two| one.0.path.cmp(&two.0.path));
        for (volume, entry) in &lines {
            if entry.notes.applied.step.is_some() && entry.notes.is_applied() {
                // It has only downloads.
                _ = std::fs::remove_dir_all(cluster.path(&volume.path).join(entry.notes.marker()));
            }
            let mut planned = plan.iter().flat_map(|it| it.backups());
            let newest = planned.find(|it| it.origin.path == volume.path).map(|it| it.id);
            report(volume, entry, newest.filter(|_| !self.drill));
        }
        self.restore_unmade(cluster)?;
        print(if until.is_some() {
            "The cluster is writable, and the repository belongs to it. The mail software can start now."
        } else {
            "The cluster is writable. The repository is as it was."
        });
        Ok(())
    }

    fn open_volume(
        &self,
        cluster: &Cluster,
        volume: &Placement,
        until: Option<DateTime<Utc>>,
    ) -> Result<Entry> {
        Entry::update(cluster, volume.volume, |entry| {
            if entry.is_on && !entry.notes.is_doomed {
                let is_ready = self.as_is || entry.notes.order.is_some_and(|it| it.is_done);
                ensure!(is_ready, "another command has disturbed the promotion; run it again");
                entry.is_on = false;
            }
            entry.notes.succeeds_backups_until = until.or(entry.notes.succeeds_backups_until);
            Ok(())
        })
    }

    fn restore_maybe_moved(
        &self,
        cluster: &Cluster,
        repository: &Repository,
        at: DateTime<Utc>,
    ) -> Result<()> {
        let into = self.moved_into.clone().unwrap_or_else(|| cluster.path("/"));
        let restored = repository.plan_restore(b"/", Some(at))?.restore_only_maybe_moved(&into)?;
        if restored.maybe_moved.iter().any(|it| it.directory.is_some()) {
            eprintln!(
                "Note: files that were removed from one volume may have been moved to another whose backup is older. \
                 They are in EMBERFS-MAYBE-MOVED-... in {}. Most are expunged mail, so take what you need, and delete the rest.",
                safe(&into)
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
}

/// Restores into plain directories the volumes that could not be made, because too few nodes were up.
fn restore_unmade_volumes(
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

/// Fails if a volume that existed at that time has only later backups.
fn expect_backups_at(repository: &Repository, at: AsOf) -> Result<()> {
    let then = repository.plan_restore(b"/", Some(at.time))?;
    backup::expect_real(at, &then, repository)?;
    let mut unsaved = then.volumes();
    unsaved.insert("/".into());
    for backup in then.backups() {
        unsaved.remove(Path::new(&backup.origin.path));
    }
    let now = repository.plan_restore(b"/", None)?;
    let mut paths = now.backups().iter().map(|it| &it.origin.path);
    match paths.find(|it| unsaved.contains(Path::new(it))) {
        Some(path) => bail!("{path} has no backup from that time; see `emberfs backup list`"),
        None => Ok(()),
    }
}

/// Returns once every follower has carried out the order, those of new volumes too.
fn apply_what_is_left(cluster: &Cluster, order: Order) -> Result<()> {
    let (mut done, mut remind_at) = (BTreeSet::new(), Instant::now() + REMIND_EVERY);
    loop {
        let mut volumes = cluster.shown_volumes()?;
        volumes.retain(|it| !done.contains(&it.volume));
        if volumes.is_empty() {
            return Ok(());
        }
        let give = |Entry { is_on, notes, .. }: &mut Entry| {
            if *is_on && notes.order.is_none_or(|it| it.id != order.id) {
                (notes.order, notes.failures) = (Some(order), 0);
            }
            Ok(())
        };
        let entries = for_each(&volumes, |it| match Entry::update(cluster, it.volume, give) {
            Err(_) if cluster.placement(it.volume)?.is_removed() => Ok(None),
            entry => entry.map(Some),
        })?;
        // A follower may be about to make a new volume part of the standby.
        let is_any_at_work = entries.iter().flatten().any(|it| it.is_on);
        for (Placement { volume, path, .. }, entry) in volumes.iter().zip(entries) {
            let Some(Entry { is_on, notes, private, .. }) = entry else { continue };
            if !is_any_at_work || (is_on && notes.order.is_some_and(|it| it.is_done)) {
                done.insert(*volume);
            } else if is_on && notes.failures >= FAILURES_MAX {
                bail!(
                    "{path} cannot be brought up to date, so the promotion is NOT complete: {}. Run the command \
                     again, perhaps with --at and an earlier time, or with --as-is",
                    private.error.unwrap_or_default()
                );
            }
        }
        if Instant::now() >= remind_at {
            remind_at += REMIND_EVERY;
            let paths = list(volumes.iter().take(3).map(|it| &it.path));
            eprintln!(
                "Waiting for {} volumes to apply their backups, such as {paths}. `emberfs standby status` shows any error.",
                volumes.len()
            );
        }
        thread::sleep(POLL);
    }
}

/// Lets the volumes follow again.
fn withdraw(cluster: &Cluster, order: Order) {
    let withdraw = |entry: &mut Entry| {
        entry.notes.order.take_if(|it| it.id == order.id);
        Ok(())
    };
    let volumes = cluster.shown_volumes().unwrap_or_default();
    _ = for_each(&volumes, |it| Entry::update(cluster, it.volume, withdraw));
}

fn report(volume: &Placement, entry: &Entry, newest: Option<emberfs_backup::BackupId>) {
    let (notes, path) = (&entry.notes, &volume.path);
    let text = match notes.backup().filter(|_| notes.is_applied()) {
        _ if notes.is_doomed => {
            format!(
                "Warning: {path} was being removed. Run `emberfs volume remove --destroy-files` on it."
            )
        }
        None if notes.applied.unfinished().is_some() => format!(
            "Warning: {path} is NOT a whole backup. What was being moved is in its {}.",
            notes.marker().display()
        ),
        None => format!("Warning: {path} has been given no backup."),
        Some(id) if !notes.is_whole() => {
            format!(
                "Warning: {path} has only the sound part of its backup of {}.",
                backup::time(id)
            )
        }
        Some(id) => format!("{path} equals its backup of {}.", backup::time(id)),
    };
    let backup = notes.backup().map(|it| it.to_string());
    print_with(
        &text,
        json!({ "volume": volume.volume, "path": path, "backup": backup, "whole": notes.is_whole() }),
    );
    if let Some(late) = newest.filter(|&it| Some(it) > notes.backup()) {
        eprintln!(
            "Warning: the other cluster has since finished the backup {late} of {path}. Restore what you need from it."
        );
    }
    if let Some(warning) = entry.warning() {
        eprintln!("Warning: in {path}: {warning}");
    }
}
