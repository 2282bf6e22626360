//! `emberfs standby promote`: gives [the promotion](super::promotion) its cluster and its repository.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use chrono::Utc;
use clap::Args;
use emberfs_admin::standby::{Promotion, PromotionKind as Kind};
use emberfs_backup::{Access, BackupId, Repository, RestorePlan};
use emberfs_types::{Placement, TrashMark, TrashOp, VolumeId};
use serde_json::json;

use super::entry::{self, Entry};
use super::owed;
use super::promotion::{self, Region, Time};
use crate::cluster::Cluster;
use crate::output::print_with;
use crate::show::safe;
use crate::times::AsOf;
use crate::{backup, list, print, undelete};

const POLL: Duration = Duration::from_millis(100);
const REMIND_EVERY: Duration = Duration::from_secs(10);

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

struct Standby<'a> {
    command: &'a Promote,
    cluster: &'a Cluster,
    access: Option<Access>,
    repository: OnceLock<Repository>,
    remind_at: Mutex<Instant>,
    /// The volumes that this command has made writable.
    opened: Mutex<BTreeSet<VolumeId>>,
}

impl Promote {
    pub fn run(&self) -> Result<()> {
        let cluster = &Cluster::behind(&self.mount)?;
        if let Some(dir) = self.moved_into.as_ref().filter(|it| !it.is_dir()) {
            bail!("{} is not a directory", safe(dir));
        }
        let standby = Standby {
            command: self,
            cluster,
            access: Entry::wait(cluster, VolumeId::ROOT).context("/")?.private.access,
            repository: OnceLock::new(),
            remind_at: (Instant::now() + REMIND_EVERY).into(),
            opened: Mutex::default(),
        };
        let kind = match (self.drill, self.as_is) {
            (true, _) => Kind::Drill,
            (_, true) => Kind::AsIs,
            _ => Kind::Real,
        };
        if !promotion::run(&standby, rand::random(), kind, self.at.map(|at| at.time))? {
            print("The cluster has been promoted already.");
        }
        Ok(())
    }
}

impl Standby<'_> {
    fn repository(&self) -> Result<&Repository> {
        if let Some(open) = self.repository.get() {
            return Ok(open);
        }
        let access =
            self.access.as_ref().context("`follow` has only just ended; run the command again")?;
        let open = Repository::open(access).context("if the repository is lost, give --as-is")?;
        Ok(self.repository.get_or_init(|| open))
    }

    fn report(&self, volume: &Placement, newest: Option<BackupId>) -> Result<()> {
        let entry = Entry::wait(self.cluster, volume.volume)?;
        let (notes, path) = (&entry.notes, &volume.path);
        if notes.applied.step.is_some() && notes.is_applied() {
            // It has only downloads.
            _ = std::fs::remove_dir_all(self.cluster.path(path).join(notes.marker()));
        }
        let is_new =
            self.opened.lock().expect("nothing panics under the lock").contains(&volume.volume);
        let text = match notes.backup().filter(|_| notes.is_applied()) {
            _ if notes.is_doomed => {
                format!(
                    "Warning: {path} was being removed. Run `emberfs volume remove --destroy-files` on it."
                )
            }
            None if notes.applied.unfinished().is_some() => format!(
                "Warning: {path} is NOT a whole backup. What was being moved or replaced is in its {}.",
                notes.marker().display()
            ),
            None => format!("Warning: {path} has been given no backup."),
            Some(id) if !notes.is_whole() => {
                format!(
                    "Warning: {path} has only the sound part of its backup of {}.",
                    backup::time(id)
                )
            }
            Some(id) if is_new => format!("{path} equals its backup of {}.", backup::time(id)),
            Some(id) => format!(
                "{path} had its backup of {} when an earlier command made it writable.",
                backup::time(id)
            ),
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
        Ok(())
    }
}

impl Region for Standby<'_> {
    fn volumes(&self) -> Result<Vec<Placement>> {
        self.cluster.shown_volumes()
    }

    fn update(&self, volume: VolumeId, change: impl Fn(&mut Entry) -> Result<()>) -> Result<Entry> {
        Entry::update(self.cluster, volume, change)
    }

    fn each<T: Send>(
        &self,
        volumes: &[Placement],
        work: impl Fn(&Placement) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        entry::for_each(volumes, work)
    }

    fn wait_for(&self, volumes: &[&Placement]) {
        let mut remind_at = self.remind_at.lock().expect("nothing panics under the lock");
        if Instant::now() >= *remind_at {
            *remind_at = Instant::now() + REMIND_EVERY;
            let paths = list(volumes.iter().take(3).map(|it| &it.path));
            eprintln!(
                "Waiting for {} volumes to apply their backups, such as {paths}. `emberfs standby status` shows any error.",
                volumes.len()
            );
        }
        thread::sleep(POLL);
    }

    fn now(&self) -> Time {
        Utc::now()
    }

    fn check_repository(&self) -> Result<()> {
        let (repository, config) = (self.repository()?, &self.cluster.config);
        self.command.at.map_or(Ok(()), |at| expect_backups_at(repository, at))?;
        if !self.command.drill {
            repository.check_name(&config.name_in_backups(), config.cluster_id)?;
        }
        Ok(())
    }

    fn saved_volumes(&self, at: Option<Time>) -> Result<BTreeSet<String>> {
        let plan = self.repository()?.plan_standby("/", at)?;
        Ok(plan.iter().flat_map(RestorePlan::backups).map(|it| it.origin.path.clone()).collect())
    }

    fn take_over(&self) -> Result<()> {
        Ok(self.repository()?.take_over(&self.cluster.config.name_in_backups())?)
    }

    fn last_backup(&self, at: Option<Time>, arrives: bool) -> Result<Option<Time>> {
        let Some(plan) = self.repository()?.plan_standby("/", at)? else { return Ok(None) };
        if arrives {
            plan.record_arrival(|| Ok(self.cluster.config.name_in_backups()))?;
        }
        Ok(plan.backups().iter().map(|it| it.id.time()).max())
    }

    fn held(&self, volumes: &[Placement]) -> BTreeSet<VolumeId> {
        let holds = self.repository().and_then(|it| Ok(it.holds()?)).inspect_err(|error| {
            eprintln!(
                "Warning: every volume counts as held until a backup has read the holds: {error:#}"
            );
        });
        let tops = volumes.iter().map(|it| Path::new(&it.path));
        let may_be_held = |it: &&Placement| {
            holds.as_ref().map_or(true, |holds| holds.reach_into(it.path.as_ref(), tops.clone()))
        };
        volumes.iter().filter(may_be_held).map(|it| it.volume).collect()
    }

    fn mark(&self, volume: VolumeId, is_held: bool) -> Result<()> {
        let run = if is_held { TrashMark::HOLD } else { rand::random_range(0..TrashMark::RELEASE) };
        entry::persist(self.cluster, volume, || {
            undelete::ask(self.cluster, volume, TrashOp::AwaitBackup(run)).map(drop)
        })
    }

    fn note_opened(&self, volume: VolumeId) {
        self.opened.lock().expect("nothing panics under the lock").insert(volume);
        // The one gap is for what the follower has removed, and the first backup need not warn of that.
        if let Ok(Some(trash)) = undelete::ask(self.cluster, volume, TrashOp::Report)
            && trash.gaps == trash.saved_gaps + 1
        {
            _ = undelete::ask(self.cluster, volume, TrashOp::Saved { tail: 0, gaps: trash.gaps });
        }
    }

    fn complete(
        &self,
        Promotion { kind, at, .. }: Promotion,
        volumes: &[Placement],
        last: Option<Time>,
    ) -> Result<()> {
        const UNFINISHED: &str =
            "the cluster is writable, but the promotion is not complete; run the command again";
        let (cluster, name) = (self.cluster, self.cluster.config.name_in_backups());
        let source = last
            .map(|last| self.repository().map(|it| (it, last)))
            .transpose()
            .context(UNFINISHED)?;
        let plan =
            source.map(|it| it.0.plan_standby("/", at)).transpose().context(UNFINISHED)?.flatten();
        let backups =
            plan.iter().flat_map(RestorePlan::backups).filter(|it| it.origin.cluster != name);
        let mut volumes = volumes.to_vec();
        volumes.sort_by(|one, two| one.path.cmp(&two.path));
        for volume in &volumes {
            let newest = backups.clone().find(|it| it.origin.path == volume.path).map(|it| it.id);
            self.report(volume, newest.filter(|_| kind == Kind::Real)).context(UNFINISHED)?;
        }
        if self.command.at.is_some_and(|it| Some(it.time) != at) {
            eprintln!(
                "Warning: an earlier command had chosen the backups, so --at has changed nothing."
            );
        }
        source.map_or(Ok(()), |(repository, last)| {
            owed::restore_unmade_volumes(cluster, repository, last)
        })?;
        print(match kind {
            Kind::Real => {
                "The cluster is writable, and the repository belongs to it. The mail software can start now, but for Dovecot first run its example's `skip-uids`."
            }
            _ => "The cluster is writable. This command has left the repository as it was.",
        });
        if self.command.as_is && kind != Kind::AsIs {
            eprintln!(
                "Warning: this has finished an earlier promotion or drill. Whatever has been written since stays, and \
                 the files that may have been moved between volumes are not restored."
            );
        }
        let named = cluster.config.backup.as_ref().map(|it| &it.repo);
        if kind == Kind::Real && named != self.access.as_ref().map(|it| &it.url) {
            eprintln!(
                "Note: the repository is this cluster's now, but this node's [backup] does not name it."
            );
        }
        let Some((repository, last)) = source else { return Ok(()) };
        for path in repository.half_restored(backups).context(UNFINISHED)?.iter().map(safe) {
            eprintln!(
                "Warning: {path} was half restored when it was backed up. Finish that restore."
            );
        }
        let into = self.command.moved_into.clone().unwrap_or_else(|| cluster.path("/"));
        owed::restore_maybe_moved(repository, last, &into).context(
            "the cluster is writable, but lacks the files that were moved between two volumes' backups; run the \
             command again",
        )
    }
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
