//! `emberfs backup list`, `verify` and `prune`.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fmt::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use emberfs_backup::{BackupId, Checked, Member, Pruned, Repository, Retention, Summary, Verified};
use serde_json::{Value, json};

use super::{Location, Ownership, checked_json, saved_path, time, unsaved, with_progress};
use crate::{print, show};

const UNKNOWN_VOLUME: &str = "(unknown volume)";

#[derive(Args)]
pub struct Selection {
    /// Select only the volume that holds this path, and the volumes below it. The path is in a
    /// mount, or starts at the top of the file system
    #[arg(default_value = "/")]
    path: OsString,
}

impl Selection {
    fn path(&self, repository: &Repository) -> Result<PathBuf> {
        saved_path::resolve_for(self.path.as_ref(), repository)
    }
}

#[derive(Args)]
pub struct Prune {
    #[command(flatten)]
    selection: Selection,
    /// Keep each volume's N newest backups [default, if no rule is given: the node's rules]
    #[arg(long, value_name = "N")]
    keep_last: Option<usize>,
    /// Keep the newest backup of each of N hours
    #[arg(long, value_name = "N")]
    keep_hourly: Option<usize>,
    /// Keep the newest backup of each of N days
    #[arg(long, value_name = "N")]
    keep_daily: Option<usize>,
    /// Keep the newest backup of each of N months
    #[arg(long, value_name = "N")]
    keep_monthly: Option<usize>,
    /// Show what would be removed, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Go on although this machine has no node of the cluster that owns the repository. Never give this in a drill
    #[arg(long)]
    without_node: bool,
    #[command(flatten)]
    ownership: Ownership,
}

pub fn list(repository: &Repository, selection: &Selection, json: bool) -> Result<()> {
    let listed = repository.list(selection.path(repository)?.as_os_str().as_bytes())?;
    let backups = listed.iter().flatten();
    if json {
        print(&backups.map(listed_json).collect::<Value>().to_string());
    } else {
        let width = backups.clone().map(|(it, _)| it.origin.cluster.len()).fold(12, usize::max);
        let mut text = format!(
            "time                      files      size        uploaded    checked  {:<width$}  volume\n",
            "cluster"
        );
        for (backup, checked) in backups {
            let checked = match checked {
                Checked { damaged_objects: 1.., .. } => "damaged".into(),
                Checked { percent, .. } => format!("{percent}%"),
            };
            let (size, uploaded) = (show::size(backup.bytes), show::size(backup.uploaded_bytes));
            let (time, files, origin) = (time(backup.id), backup.files, &backup.origin);
            let (cluster, path) = (&origin.cluster, &origin.path);
            _ = writeln!(
                text,
                "{time}  {files:<9}  {size:<10}  {uploaded:<10}  {checked:<7}  {cluster:<width$}  {path}"
            );
        }
        print(&text);
    }
    let errors = listed.iter().filter_map(|backup| backup.as_ref().err());
    let unreadable = errors.inspect(|error| eprintln!("emberfs: {error}")).count();
    ensure!(unreadable == 0, "{unreadable} of the backups cannot be read");
    Ok(())
}

fn listed_json((backup, checked): &(Summary, Checked)) -> Value {
    let member = |it: &Member| json!({ "path": it.path, "id": it.backup.map(|id| id.to_string()) });
    let mut json = checked_json(backup, Some(*checked));
    if let Some(set) = backup.addenda.set.as_ref().filter(|set| !set.is_empty()) {
        json["set"] = set.iter().map(member).collect();
    }
    json
}

pub fn verify(
    repository: &Repository,
    location: &Location,
    selection: &Selection,
    json: bool,
) -> Result<()> {
    let selected = selection.path(repository)?;
    let path = selected.as_os_str().as_bytes();
    let verified = with_progress("read", None, |progress| repository.verify(path, progress))?;
    let bad: Vec<_> = verified.iter().filter(|it| !it.bad_objects.is_empty()).collect();
    if json {
        let row = |Verified { id, path, bad_objects, .. }: &Verified| {
            json!({
                "id": id.to_string(), "time": time(*id), "path": path,
                "good": bad_objects.is_empty(), "bad_objects": bad_objects,
            })
        };
        print(&verified.iter().map(row).collect::<Value>().to_string());
    } else {
        for object in bad.iter().flat_map(|it| &it.bad_objects).collect::<BTreeSet<_>>() {
            print(&format!("Missing or damaged: {object}"));
        }
        for Verified { id, path, .. } in &bad {
            let path = path.as_deref().unwrap_or(UNKNOWN_VOLUME);
            print(&format!("The backup of {path} as of {} is damaged.", time(*id)));
        }
        let volumes = verified.iter().map(|it| it.path.as_deref().unwrap_or(UNKNOWN_VOLUME));
        for path in volumes.collect::<BTreeSet<_>>() {
            print(&format!("Read the backups of {path}."));
        }
        print(&format!("{} of {} backups are good.", verified.len() - bad.len(), verified.len()));
    }
    if verified.iter().any(|it| !it.is_recorded) {
        eprintln!(
            "Warning: what was found could not be recorded in the repository, so `backup list` and \
             the scheduled backups do not know of it."
        );
    }
    let mut unsaved = repository.unsaved_volumes(path)?;
    let unknown = unsaved::in_cluster(repository, location, &selected);
    let unknown = unknown.inspect_err(|error| {
        eprintln!("Warning: the cluster may have volumes that no backup names, and cannot be asked: {error:#}");
    });
    for path in unknown.unwrap_or_default() {
        if unsaved.iter().all(|it| it.path != path) {
            unsaved.push(Member { path, backup: None });
        }
    }
    for Member { path, backup } in &unsaved {
        match backup {
            Some(id) => eprintln!("The backup of {path} as of {} is gone.", time(*id)),
            None => eprintln!("The volume {path} has no backup."),
        }
    }
    ensure!(
        bad.is_empty(),
        "some backups are damaged, though files that lie in other objects can still be restored. \
         Give `emberfs backup run` for their volumes"
    );
    ensure!(
        unsaved.is_empty(),
        "some volumes lack their backups. Give `emberfs backup run` for them, or for the volume above \
         one that has been removed"
    );
    Ok(())
}

impl Prune {
    pub fn run(&self, repository: &Repository, location: &Location, json: bool) -> Result<()> {
        let path = self.selection.path(repository)?;
        let rules = [self.keep_last, self.keep_hourly, self.keep_daily, self.keep_monthly];
        if let Some(config) = location.own_config(rules == [None; 4]) {
            self.ownership.check(repository, &config)?;
            if !self.dry_run {
                self.ownership.assume(repository, &config)?;
            }
        } else {
            ensure!(!self.ownership.take_over, "name the cluster that takes over, with --config");
            ensure!(
                self.without_node
                    || self.dry_run
                    || !repository.has_owner()?
                    || location.node_for(repository, false)?.is_some(),
                "this machine has no node of the cluster that owns the repository. If you mean to remove that \
                 cluster's backups, give --without-node"
            );
        }
        let retention = match rules {
            // A guess at the site's rules could remove backups that those keep.
            [None, None, None, None] => location.settings(None).map_or_else(
                |_| {
                    eprintln!("Note: no rule is given or configured, so every backup is kept. See --keep-last.");
                    Retention::only_last(usize::MAX)
                },
                |settings| settings.keep,
            ),
            rules => {
                let [last, hourly, daily, monthly] = rules.map(Option::unwrap_or_default);
                Retention { last, hourly, daily, monthly }
            }
        };
        let volumes = repository.prune(path.as_os_str().as_bytes(), retention, self.dry_run)?;
        if json {
            print(&volumes.iter().map(|it| self.json(it)).collect::<Value>().to_string());
        }
        for pruned in &volumes {
            let path = pruned.path.as_deref().unwrap_or(UNKNOWN_VOLUME);
            if !json {
                let verb = if self.dry_run { "would remove" } else { "removed" };
                let (removed, kept) = (pruned.removed.len(), pruned.kept.len());
                let freed = show::size(pruned.freed_bytes);
                print(&format!("{path}: {verb} {removed} backups and {freed}, keeping {kept}."));
            }
            if let count @ 1.. = pruned.kept_for_hold.len() {
                eprintln!(
                    "Note: {count} expired backups of {path} are kept for a hold. See `emberfs hold list`."
                );
            }
            for &id in &pruned.kept_for_check {
                eprintln!(
                    "Note: the backup of {path} as of {} is kept until a later one has been checked \
                     whole. `emberfs backup verify` does that now.",
                    time(id)
                );
            }
            for &id in &pruned.kept_for_damage {
                eprintln!(
                    "Warning: the backup of {path} as of {} is kept because the later ones are \
                     damaged or half restored. See `emberfs backup verify`.",
                    time(id)
                );
            }
        }
        let unreadable: Vec<_> = volumes.into_iter().flat_map(|it| it.unreadable).collect();
        ensure!(
            unreadable.is_empty(),
            "these manifests give an input/output error, so all the objects that they may need are \
             kept: {}. Check the repository's disk",
            unreadable.join(", ")
        );
        Ok(())
    }

    fn json(&self, pruned: &Pruned) -> Value {
        let ids = |ids: &[BackupId]| ids.iter().map(ToString::to_string).collect::<Vec<_>>();
        json!({
            "path": pruned.path, "kept": ids(&pruned.kept), "removed": ids(&pruned.removed),
            "freed_bytes": pruned.freed_bytes, "dry_run": self.dry_run,
        })
    }
}
