//! The process that applies the backups of one volume, in one epoch. Its node starts it, and logs what it prints.
//!
//! It ends after any failure, since it may have been fenced. The next one goes on from what the volume's entry says.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Args;
use emberfs_admin::standby::{Notes, Order};
use emberfs_backup::follow::{self, Applied, Erasures, Follower};
use emberfs_backup::{Access, BackupId, Error, Holds, Repository, VolumeSettings};
use emberfs_types::{
    AdminOp, Epoch, FileId, JunctionStage, Ownership, Placement, StandbyOp, TrashOp, Version,
    VolumeId, erasure_tag,
};
use rustix::process::{Signal, set_parent_process_death_signal};

use super::entry::{self, Entry};
use super::leftovers;
use crate::cluster::{Cluster, wait_for, with_retries};
use crate::show::safe;
use crate::{undelete, volume};

/// How often it looks for an order.
const TICK: Duration = Duration::from_millis(200);
/// It looks for news after a tenth of its last backup's age, within these limits.
const LOOK_EVERY: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(5)];
/// A listing may be wrong, so this often it plans although there is no news.
const PLAN_EVERY: Duration = Duration::from_mins(1);
const ERROR_MAX: usize = 2000;

#[derive(Args)]
pub struct Arguments {
    config: PathBuf,
    daemon: u32,
    volume: u32,
    epoch: u64,
}

struct Session<'a> {
    cluster: &'a Cluster,
    placement: Placement,
    epoch: Epoch,
    /// As it last read or wrote them.
    notes: Notes,
}

impl Arguments {
    pub fn run(&self) -> Result<()> {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(
            std::os::unix::process::parent_id() == self.daemon,
            "only a node runs this command"
        );
        _ = emberfs_host::raise_descriptor_limit();
        let (cluster, volume) = (&Cluster::configured_in(&self.config)?, VolumeId(self.volume));
        let process = emberfs_host::ancestry::owner_of_pid(std::process::id())
            .ok()
            .flatten()
            .context("it has no pidfd")?;
        let epoch = Epoch(self.epoch);
        entry::ask(cluster, volume, StandbyOp::Follow(process, epoch))?;
        // The node knows the placement even while the map is down.
        let placements = crate::status::ask(&cluster.config.mount)?.placements;
        let placement = placements.into_iter().find(|it| it.volume == volume);
        let placement = placement.context("the node no longer has the volume")?;
        let notes = Entry::wait(cluster, volume)?.notes;
        let mut session = Session { cluster, placement, epoch, notes };
        let Err(error) = session.follow() else { return Ok(()) };
        let text: String = format!("{error:#}").chars().take(ERROR_MAX).collect();
        let recorded = session.update(|entry| {
            entry.notes.failures = entry.notes.failures.saturating_add(1);
            entry.private.error = Some(text.clone());
        });
        // Otherwise it has only been replaced.
        if recorded.is_ok() { Err(error) } else { Ok(()) }
    }
}

impl Session<'_> {
    fn follow(&mut self) -> Result<()> {
        let (cluster, Placement { volume, path, .. }) = (self.cluster, self.placement.clone());
        let (repository, access) = loop {
            let root = Entry::wait(cluster, VolumeId::ROOT).context("/")?;
            if self.leave_if_late(&root)? {
                return Ok(());
            }
            match root.private.access.filter(|it| it.url == self.notes.repo) {
                Some(access) => {
                    // A stolen node must not get this one to use its own credentials.
                    access.expect_self_contained()?;
                    leave_when_replaced(cluster, access.clone())?;
                    let repository = Repository::open(&access)?;
                    ensure!(
                        repository.id() == self.notes.repo_id,
                        "{} is another repository now",
                        access.url
                    );
                    break (repository, access);
                }
                None => thread::sleep(TICK),
            }
        };
        let into = &cluster.path(&path);
        wait_for("the volume to be started", || fs::read_dir(into).ok()?.next().transpose().ok())?;
        let mut follower = Follower {
            repository: &repository,
            cluster: &cluster.config.name_in_backups(),
            path: &path,
            into,
            marker: &self.notes.marker(),
            cache: &cluster.config.standby_cache(volume),
            lock_files: &Vec::from_iter(cluster.config.protections().lock_files),
            version: entry::version(cluster)?,
        };
        let (mut seen, mut look_at, mut plan_at) = (None, Instant::now(), Instant::now());
        loop {
            let Entry { notes, .. } = self.update(|_| {})?;
            let is_due = notes.order.map_or(Instant::now() >= look_at, |order| !order.is_done);
            if !is_due || notes.is_doomed {
                thread::sleep(TICK);
                continue;
            }
            // The order must be carried out from the store that the promotion takes over.
            if notes.order.is_some()
                && is_replaced(&Entry::wait(cluster, VolumeId::ROOT).context("/")?, &access)
            {
                return Ok(());
            }
            // The root volume may have been promoted only since this follower began.
            if Instant::now() >= plan_at
                && let Ok(root) = Entry::read(cluster, VolumeId::ROOT)
                && self.leave_if_late(&root)?
            {
                return Ok(());
            }
            let began = Instant::now();
            let news = Some(follower.news()?);
            let cost = began.elapsed();
            if notes.order.is_some() || news != seen || began >= plan_at {
                if follower.version < Version::V6 {
                    follower.version = entry::version(cluster)?;
                }
                self.round(&follower, notes.order)?;
                (seen, plan_at) = (news.filter(|_| notes.order.is_none()), began + PLAN_EVERY);
            }
            let [least, most] = LOOK_EVERY;
            let rest = self.notes.lag().map_or(least, |lag| (lag / 10).clamp(least, most));
            look_at = Instant::now() + rest.max(4 * cost);
        }
    }

    fn round(&mut self, follower: &Follower<'_>, order: Option<Order>) -> Result<()> {
        self.finish_removal()?;
        if let Err(error) = self.follow_holds(follower) {
            eprintln!(
                "the trash cannot be told whether it is held: {}",
                safe(format!("{error:#}"))
            );
        }
        if order.is_some() {
            // It adopts any volume that has never followed, although there may be no backup to apply.
            follow::Cluster::inner_volumes(self)?;
        }
        follower.catch_up(self.notes.applied.clone(), order.and_then(|it| it.at), self)?;
        let finish = |Entry { notes, private, .. }: &mut Entry| {
            (notes.failures, private.error) = (0, None);
            if let Some(done) = notes.order.as_mut().filter(|it| Some(**it) == order) {
                done.is_done = true;
            }
        };
        self.update(finish).map(drop)
    }

    /// Sets or releases the volume's mark of a hold. A promotion that lacks the repository has only that.
    fn follow_holds(&self, follower: &Follower<'_>) -> Result<()> {
        let ask = |op| undelete::ask(self.cluster, self.placement.volume, op);
        // Its own mail may be held by another repository.
        if self.notes.applied.keeps_files && ask(TrashOp::Report)?.is_some_and(|it| it.is_held()) {
            return Ok(());
        }
        let top = Path::new(&self.placement.path);
        let concerns = |holds: &Holds| {
            let inner = || self.volumes_below(Path::new("")).unwrap_or_default();
            holds.around(top).next().is_some()
                && holds.reach_into(top, inner().iter().map(|it| Path::new(&it.path)))
        };
        follower.repository.update_hold_mark(follower.version, concerns, ask).map(drop)
    }

    /// Changes the volume's entry, unless this follower has been replaced.
    fn update(&mut self, change: impl Fn(&mut Entry)) -> Result<Entry> {
        let entry = Entry::update(self.cluster, self.placement.volume, |entry| {
            let Notes { id, repo, .. } = &self.notes;
            let is_current =
                (entry.epoch, entry.notes.id, &entry.notes.repo) == (self.epoch, *id, repo);
            ensure!(entry.is_on && is_current, "the follower has been replaced");
            change(entry);
            Ok(())
        })?;
        self.notes = entry.notes.clone();
        Ok(entry)
    }

    /// The volumes at or below a path in this one. An inner one comes before those around it.
    fn volumes_below(&self, path: &Path) -> Result<Vec<Placement>> {
        let (top, mut all) =
            (Path::new(&self.placement.path).join(path), self.cluster.shown_volumes()?);
        all.retain(|it| {
            Path::new(&it.path).starts_with(&top) && it.volume != self.placement.volume
        });
        all.sort_by(|one, two| Path::new(&two.path).cmp(Path::new(&one.path)));
        Ok(all)
    }

    /// What a new volume inside this one begins with.
    fn notes_for_inner(&mut self) -> Result<Notes> {
        let made_under = Some(Entry::wait(self.cluster, VolumeId::ROOT).context("/")?.notes.id);
        let Notes { repo, repo_id, order, .. } = self.update(|_| {})?.notes;
        let order = order.map(|it| Order { is_done: false, ..it });
        Ok(Notes { repo, repo_id, order, made_under, ..Notes::default() })
    }

    /// Makes the volume writable if a follower that was paused has made it only after the promotion. Returns whether so.
    fn leave_if_late(&mut self, root: &Entry) -> Result<bool> {
        let leave = |Entry { is_on, notes, .. }: &mut Entry| {
            if !root.is_on && notes.made_under == Some(root.notes.id) && !notes.is_doomed {
                *is_on = false;
            }
        };
        Ok(!self.update(leave)?.is_on)
    }

    fn remove(&mut self, path: &Path) -> Result<()> {
        let volumes = self.volumes_below(path)?;
        // The outer ones come first, so that their followers make no more.
        for Placement { volume, path, .. } in volumes.iter().rev() {
            // A promotion and this exclude each other, however long this process is paused afterwards.
            Entry::update(self.cluster, *volume, |Entry { is_on, notes, .. }| {
                ensure!(
                    *is_on && !notes.applied.keeps_files,
                    "{path} is no longer in the backups, but has files of its own. Copy what you need, and run \
                     `emberfs standby follow --discard` on that volume's path"
                );
                notes.is_doomed = true;
                Ok(())
            })?;
        }
        for Placement { volume, path, .. } in volumes {
            self.update(|entry| entry.private.removing = Some((volume, path.clone())))?;
            self.finish_removal()?;
        }
        Ok(())
    }

    fn finish_removal(&mut self) -> Result<()> {
        if let Some((volume, path)) = self.update(|_| {})?.private.removing {
            volume::Remove::of_doomed(self.cluster.path(path), volume).run()?;
            self.update(|entry| entry.private.removing = None)?;
        }
        Ok(())
    }

    fn administer(&mut self, op: AdminOp) -> Result<()> {
        self.update(|_| {})?;
        self.cluster.administer(FileId::root_of(self.placement.volume), op)??;
        Ok(())
    }
}

fn is_replaced(root: &Entry, access: &Access) -> bool {
    root.private.access.as_ref().is_some_and(|it| it != access)
}

/// Ends the process once `follow` has given other variables. A request to the old store may take minutes to fail.
fn leave_when_replaced(cluster: &Cluster, access: Access) -> Result<()> {
    let cluster = Cluster { config: cluster.config.clone(), map: cluster.map.clone() };
    let watch = move || {
        while !Entry::read(&cluster, VolumeId::ROOT).is_ok_and(|it| is_replaced(&it, &access)) {
            thread::sleep(LOOK_EVERY[1]);
        }
        std::process::exit(0)
    };
    thread::Builder::new().spawn(watch)?;
    Ok(())
}

#[expect(clippy::needless_pass_by_value, reason = "it is given to `map_err`")]
fn refused(error: anyhow::Error) -> Error {
    Error::Refused(format!("{error:#}"))
}

impl follow::Cluster for Session<'_> {
    fn record(&mut self, applied: &Applied) -> Result<(), Error> {
        let is_new = applied.unfinished().is_some_and(|it| it.1 == follow::Stage::Comparing);
        let record = |entry: &mut Entry| {
            entry.notes.applied.clone_from(applied);
            entry.private.fixed.take_if(|_| is_new);
        };
        self.update(record).map(drop).map_err(refused)
    }

    fn inner_volumes(&mut self) -> Result<BTreeSet<PathBuf>, Error> {
        let mut inner = BTreeSet::<PathBuf>::new();
        for found in self.volumes_below(Path::new("")).map_err(refused)?.iter().rev() {
            let path = Path::new(&found.path).strip_prefix(&self.placement.path);
            let is_direct = |path: &&Path| inner.last().is_none_or(|last| !path.starts_with(last));
            let Some(path) = path.ok().filter(is_direct) else { continue };
            let notes = Entry::wait(self.cluster, found.volume).map_err(refused)?.notes;
            if notes.id == 0 {
                // The nodes have finished its creation, so anybody may have written to it.
                let applied =
                    Applied { has_own_files: true, keeps_files: true, ..Applied::default() };
                let notes = Notes { applied, ..self.notes_for_inner().map_err(refused)? };
                super::enlist(self.cluster, found.volume, &notes).map_err(refused)?;
            }
            // Its removal may have been interrupted, and it may be wanted again.
            if notes.is_doomed {
                self.remove(path).map_err(refused)?;
            } else {
                inner.insert(path.into());
            }
        }
        Ok(inner)
    }

    fn last_backups(&mut self, volume: &Path) -> Result<BTreeMap<PathBuf, BackupId>, Error> {
        let backups = entry::for_each(&self.volumes_below(volume).map_err(refused)?, |it| {
            Ok(Entry::wait(self.cluster, it.volume)?
                .notes
                .backup()
                .map(|id| (it.path.clone().into(), id)))
        });
        Ok(backups.map_err(refused)?.into_iter().flatten().collect())
    }

    fn unreleased_volumes(&mut self) -> Result<BTreeSet<PathBuf>, Error> {
        let (Placement { volume: own, path: top, .. }, mut paths) =
            (&self.placement, BTreeSet::new());
        for inner in with_retries(|| self.cluster.map.list()).map_err(refused)? {
            if inner.is_removed()
                && inner.junction.is_some_and(|it| it.0.volume == *own)
                && let Some(junction) =
                    self.cluster.junction(*own, inner.volume).map_err(refused)?
                && junction.stage >= JunctionStage::Removing
            {
                paths.extend(Path::new(&inner.path).strip_prefix(top).map(PathBuf::from));
            }
        }
        Ok(paths)
    }

    fn remove_volume(&mut self, volume: &Path) -> Result<(), Error> {
        self.remove(volume).map_err(refused)
    }

    fn create_volumes(&mut self, volumes: &BTreeSet<PathBuf>) -> Result<bool, Error> {
        if volumes.is_empty() {
            return Ok(true);
        }
        let top = self.cluster.path(&self.placement.path);
        let mut create =
            volume::Create::spread(volumes.iter().map(|it| top.join(it)).collect(), true);
        create.standby = Some(self.notes_for_inner().map_err(refused)?.into());
        match create.run() {
            Err(error) if error.is::<volume::TooFewNodes>() => Ok(false),
            Err(error) => Err(refused(error)),
            // A dead follower's write to the map may have made one of them first.
            Ok(()) => self.inner_volumes().map(|_| true),
        }
    }

    fn note_erasures(&mut self, paths: &[PathBuf]) -> Result<(), Error> {
        let top = PathBuf::from(&self.placement.path);
        // The path of a file that this volume no longer had is not known.
        let paths =
            paths.iter().map(|it| top.join(it)).chain(paths.is_empty().then(|| top.clone()));
        paths.into_iter().try_for_each(|path| {
            let tag = erasure_tag(path.as_os_str().as_encoded_bytes());
            self.administer(AdminOp::Trash(TrashOp::RecordErasure(tag))).map_err(refused)
        })
    }

    fn configure(
        &mut self,
        VolumeSettings { quota, retention_s }: VolumeSettings,
    ) -> Result<(), Error> {
        let [bytes, files] = [quota.bytes, quota.files].map(|limit| limit.or(Some(0)));
        self.administer(AdminOp::SetQuota { bytes, files }).map_err(refused)?;
        let retain =
            undelete::ask(self.cluster, self.placement.volume, TrashOp::Retain(retention_s));
        retain.map(drop).map_err(refused)
    }

    fn erase_leftovers(&mut self, erasures: &Erasures<'_>) -> Result<(), Error> {
        let keeps_files = self.update(|_| {}).map_err(refused)?.notes.applied.keeps_files;
        leftovers::erase(self.cluster, &self.placement, erasures, keeps_files).map_err(refused)
    }

    fn note_setback(&mut self, error: &Error) {
        eprintln!("comparing every file, because {}", safe(error.to_string()));
    }

    fn note_damage(&mut self, path: &Path) {
        let path = safe(Path::new(&self.placement.path).join(path));
        eprintln!("{path} is left as it was, since the backup lacks some of its data");
    }

    fn note_fixed(&mut self, dir: &Path, wanted: Ownership) -> Result<(), Error> {
        let path = Path::new(&self.placement.path).join(dir);
        if path == Path::new("/") {
            return volume::set_top(self.cluster, wanted).map_err(refused);
        }
        self.update(|entry| entry.private.fixed = Some(safe(&path))).map(drop).map_err(refused)
    }
}
