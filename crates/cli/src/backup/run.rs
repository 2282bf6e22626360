//! `emberfs backup run`: orders backups from the nodes, and follows them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use emberfs_admin::backup::{Message, Order, Report, Stage};
use emberfs_admin::{self as admin, Config, Request, Response};
use emberfs_backup::{Access, Checked, Error, Repository, Summary, in_run};
use emberfs_types::{AdminOp, FileId, Placement, TrashOp};
use serde_json::{Value, json};

use super::{Location, Ownership, checked_json, time};
use crate::cluster::Cluster;
use crate::volume_of::volume_of;
use crate::{links, print, show, status};

const POLL: Duration = Duration::from_millis(50);
/// How long an order may go without a first report.
const ORDER_TIMEOUT: Duration = Duration::from_secs(5);
/// Together these outlast a takeover.
const ATTEMPTS: u32 = 10;
const RETRY_AFTER: Duration = Duration::from_secs(1);
const ORDERS_MAX: usize = 32;
const OLD_MAP: &str = "this node's map does not have the volume. See `emberfs status`";

#[derive(Args)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent options")]
pub struct Options {
    /// Any path inside each volume, in a mount
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Also back up the volumes below these paths
    #[arg(long, short)]
    recursive: bool,
    /// Upload everything instead of only the changes. Use this after `verify` has found damage
    #[arg(long)]
    full: bool,
    /// Do not read the objects that the backup uses again, as a scheduled one does not. It replaces only the
    /// damage that the nodes' check or `verify` has found
    #[arg(long, conflicts_with = "full")]
    quick: bool,
    /// Show which volumes would be backed up, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    ownership: Ownership,
}

/// The backup of one volume.
#[derive(Clone)]
struct Task {
    /// The volume's top directory in the cluster, and a path that leads into it on this machine.
    volume: String,
    path: PathBuf,
    order: Order,
    /// Makes the message that asks for it.
    request: fn(Order) -> Message,
    /// When the order was given, or is to be.
    given: Instant,
    is_given: bool,
    bytes: u64,
}

impl Options {
    pub fn run(&self, location: &Location, json: bool) -> Result<()> {
        // Deriving the key takes tens of milliseconds, for which a caller that had yielded to it would wait.
        emberfs_host::keep_to_bulk_processors();
        let is_explicit = location.is_explicit();
        // Otherwise each node uses its own settings and credentials, and no secret is sent.
        let access = is_explicit.then(|| location.access(Some(&self.paths[0]))).transpose()?;
        access.iter().try_for_each(Access::expect_self_contained)?;
        let repository = access.as_ref().map(Repository::open).transpose()?;
        let request = if self.quick { Message::RequestQuick } else { Message::Request };
        let (mut waiting, run) = (VecDeque::new(), rand::random());
        for (volume, path) in self.volumes()?.into_values() {
            let task = Task::new(volume, path, run, access.clone(), self.full)?;
            waiting.push_back(Task { request, ..task });
        }
        if let (Ok(cluster), Some(task)) = (Cluster::for_reading(&self.paths[0]), waiting.front()) {
            if self.ownership.take_over {
                crate::standby::expect_none(&cluster, task.order.volume)?;
            } else {
                crate::standby::expect_none_known(&cluster, task.order.volume)?;
            }
        }
        if self.ownership.take_over {
            self.take_over(location)?;
        } else if let Some(repository) = &repository {
            // The nodes refuse too, but only after the volumes have begun to keep their removed files.
            if let Ok(config) = self.config()
                && let Err(refusal @ Error::OtherOwner) = self.ownership.check(repository, &config)
            {
                return Err(refusal.into());
            }
        }
        if self.dry_run {
            let paths = waiting.iter().map(|task| &task.volume);
            print(&if json {
                paths.map(|path| json!({ "path": path })).collect::<Value>().to_string()
            } else {
                paths.map(|path| format!("Would back up {path}.")).collect::<Vec<_>>().join("\n")
            });
            return Ok(());
        }
        let (total, mut done, mut failed) = (waiting.len(), BTreeMap::new(), BTreeSet::new());
        // Every volume must keep its removed files before any is backed up, or a file could move from
        // one that does not to one whose snapshot has been taken.
        if !announce(waiting.make_contiguous()) && total > 1 {
            // Two rounds do nearly as well. A file that leaves its source before the source's first
            // snapshot is in its destination's second, and a restore finds any other in that first one.
            follow(waiting.clone(), json, &mut done, &mut failed);
            waiting.retain(|task| done.contains_key(&task.volume));
            for task in &mut waiting {
                task.order.full = false;
            }
        }
        // A volume's manifest names the backups of the volumes below it, so those come first.
        while !waiting.is_empty() {
            let above = waiting.iter().flat_map(|it| Path::new(&it.volume).ancestors().skip(1));
            let above: BTreeSet<_> = above.map(Path::to_owned).collect();
            let (outer, inner) =
                waiting.into_iter().partition(|it| above.contains(Path::new(&it.volume)));
            follow(inner, json, &mut done, &mut failed);
            waiting = outer;
        }
        let repository =
            location.access(Some(&self.paths[0])).and_then(|it| Ok(Repository::open(&it)?));
        if json {
            let checked = |backup: &Summary| {
                let known = (!self.quick).then(|| Checked::whole(backup.id));
                known.or_else(|| repository.as_ref().ok()?.checked(backup).ok())
            };
            print(
                &done
                    .values()
                    .map(|it| checked_json(it, checked(it)))
                    .collect::<Value>()
                    .to_string(),
            );
        }
        if !done.is_empty()
            && let Err(error) = repository.and_then(|it| warn_of_markers(&it, &done))
        {
            eprintln!(
                "Note: the backups were not checked for half-restored directories: {error:#}."
            );
        }
        conclude(&done, failed.len(), total)
    }

    fn config(&self) -> Result<Config> {
        Ok(Config::load(&status::config_file(&self.paths[0])?)?)
    }

    fn take_over(&self, location: &Location) -> Result<()> {
        let repository = Repository::open(&location.access(Some(&self.paths[0]))?)?;
        let config = self.config()?;
        self.ownership.check(&repository, &config)?;
        if self.dry_run { Ok(()) } else { self.ownership.assume(&repository, &config) }
    }

    /// The volumes to back up, by their top directories, each with a path that leads into it.
    fn volumes(&self) -> Result<BTreeMap<String, (Placement, PathBuf)>> {
        let mut volumes = BTreeMap::new();
        let paths = self.paths.iter().map(|path| links::follow_existing(path));
        let paths: Vec<_> = paths.collect::<Result<_>>()?;
        for path in &paths {
            let placement = volume_of(path)?;
            volumes.insert(placement.path.clone(), (placement, path.clone()));
        }
        if self.recursive {
            let cluster = Cluster::behind(&paths[0])?;
            let tops: Vec<_> = paths.iter().map(|it| cluster.inside(it)).collect::<Result<_>>()?;
            for placement in cluster.shown_volumes()? {
                if tops.iter().any(|top| Path::new(&placement.path).starts_with(top)) {
                    let path = cluster.path(&placement.path);
                    volumes.insert(placement.path.clone(), (placement, path));
                }
            }
        }
        Ok(volumes)
    }
}

/// Backs up the volume with this top directory, by the nodes' own settings. `path` leads into it.
pub fn back_up_volume(volume: &str, path: PathBuf) -> Result<()> {
    let placement = admin::locate(&path)?;
    ensure!(placement.path == volume, OLD_MAP);
    let mut task = Task::new(placement, path, rand::random(), None, false)?;
    while task.advance()?.is_none() {
        thread::sleep(POLL);
    }
    Ok(())
}

/// Such a backup is exact, but does not pass for the directory in a restore.
fn warn_of_markers(repository: &Repository, done: &BTreeMap<String, Summary>) -> Result<()> {
    for path in repository.half_restored(done.values())?.iter().map(show::safe) {
        eprintln!(
            "Warning: {path} is half restored, so this backup will not pass for it. Finish that \
             restore, or remove EMBERFS-RESTORE-INCOMPLETE there, and take another backup."
        );
    }
    Ok(())
}

/// Returns whether every volume now keeps its removed files.
fn announce(tasks: &[Task]) -> bool {
    let refused = tasks.chunks(ORDERS_MAX).filter(|tasks| {
        thread::scope(|scope| {
            let calls: Vec<_> = tasks.iter().map(|it| scope.spawn(|| it.announce())).collect();
            calls.into_iter().any(|call| !call.join().expect("a call does not panic"))
        })
    });
    refused.count() == 0
}

/// Carries out the tasks, and records each volume's newest backup, or its failure.
fn follow(
    mut waiting: VecDeque<Task>,
    json: bool,
    done: &mut BTreeMap<String, Summary>,
    failed: &mut BTreeSet<String>,
) {
    let (total, mut running, mut ended, mut bytes) = (waiting.len(), Vec::new(), 0, 0);
    while !(waiting.is_empty() && running.is_empty()) {
        running.extend(waiting.drain(..waiting.len().min(ORDERS_MAX - running.len())));
        running.retain_mut(|task| {
            let Some(outcome) = task.advance().transpose() else { return true };
            show::progress("");
            match outcome {
                Ok(backup) => {
                    if !json {
                        print(&describe(&backup));
                    }
                    (ended, bytes) = (ended + 1, bytes + backup.bytes);
                    done.insert(task.volume.clone(), backup);
                }
                Err(error) => {
                    eprintln!("emberfs: cannot back up {}: {error:#}", task.volume);
                    failed.insert(task.volume.clone());
                }
            }
            false
        });
        let bytes = bytes + running.iter().map(|it| it.bytes).sum::<u64>();
        show::progress(&format!("{ended} of {total} volumes, {}", show::size(bytes)));
        thread::sleep(POLL);
    }
    show::progress("");
}

fn conclude(done: &BTreeMap<String, Summary>, failures: usize, total: usize) -> Result<()> {
    for backup in done.values().filter(|backup| backup.addenda.lacks_removed_files) {
        eprintln!(
            "Warning: the backup of {} lacks some files that were removed since its last one, because \
             space was short or that backup was too long ago. If one was moved to another volume, back \
             that volume up too.",
            backup.origin.path
        );
    }
    ensure!(failures == 0, "{failures} of {total} volumes were not backed up");
    let partial = done.values().filter(|backup| backup.unreadable_bytes > 0);
    let partial: Vec<_> = partial.map(|backup| backup.origin.path.as_str()).collect();
    ensure!(
        partial.is_empty(),
        "the backups of {} lack the files that are damaged on every copy, and hold all the others. \
         See `emberfs fsck`",
        partial.join(", ")
    );
    Ok(())
}

fn describe(backup: &Summary) -> String {
    format!(
        "Backed up {} as of {} from node {}: {} files, {}, of which {} was uploaded.",
        backup.origin.path,
        time(backup.id),
        backup.origin.node,
        backup.files,
        show::size(backup.bytes),
        show::size(backup.uploaded_bytes),
    )
}

impl Task {
    fn new(
        placement: Placement,
        path: PathBuf,
        run: u64,
        access: Option<Access>,
        full: bool,
    ) -> Result<Self> {
        let order = Order {
            id: run,
            volume: placement.volume,
            report_to: status::ask(&path)?.node,
            attempt: 0,
            access,
            full,
            scheduled: false,
        };
        let volume = placement.path;
        Ok(Self {
            volume,
            path,
            order,
            request: Message::Request,
            given: Instant::now(),
            is_given: false,
            bytes: 0,
        })
    }

    /// Marks the run's beginning in the volume's trash, and returns whether that has succeeded.
    fn announce(&self) -> bool {
        let op = AdminOp::Trash(TrashOp::AwaitBackup(self.order.id));
        let request = Request::VolumeAdmin(FileId::root_of(self.order.volume), op);
        matches!(admin::ask(&self.path, &request), Ok(Response::VolumeAdmin(Ok(_))))
    }

    /// Gives the order, or looks how it is getting on. Returns the backup once it exists.
    fn advance(&mut self) -> Result<Option<Summary>> {
        if !self.is_given {
            if Instant::now() < self.given {
                return Ok(None);
            }
            if admin::locate(&self.path)?.volume != self.order.volume {
                return self.try_again(OLD_MAP);
            }
            let began = Instant::now();
            if !self.settle()? {
                self.try_again(
                    "it has no primary, or its writes do not end. See `emberfs status`",
                )?;
                // In an outage the call fails at once, but must count like an order that goes unanswered.
                self.given = self.given.max(began + ORDER_TIMEOUT + RETRY_AFTER);
                return Ok(None);
            }
            return self.give().map(|()| None);
        }
        let asked = admin::ask(&self.path, &Request::BackupReport(self.order.id));
        let asked = asked.context("the backup may still finish: see `emberfs backup list`")?;
        let Response::BackupReport(report) = asked else { bail!(asked.unexpected()) };
        let setback = match report.map(|report| *report) {
            None if self.given.elapsed() < ORDER_TIMEOUT => return Ok(None),
            None => "no node answers. See `emberfs status`".into(),
            Some(Report { node, stage }) => match stage {
                Stage::Running(bytes) => {
                    self.bytes = bytes;
                    return Ok(None);
                }
                Stage::Done(backup) => return Ok(Some(backup)),
                Stage::DoneWithoutRemoved(mut backup) => {
                    backup.addenda.lacks_removed_files = true;
                    return Ok(Some(backup));
                }
                Stage::Failed(error) => bail!("node {node}: {error}"),
                Stage::TryAgain(error) => format!("node {node}: {error}"),
                Stage::NotDue => bail!("node {node} treated the order as a scheduled backup"),
            },
        };
        self.try_again(&setback)
    }

    fn try_again(&mut self, setback: &str) -> Result<Option<Summary>> {
        self.order.attempt += 1;
        ensure!(self.order.attempt < ATTEMPTS, "{setback}");
        (self.given, self.is_given) = (Instant::now() + RETRY_AFTER, false);
        Ok(None)
    }

    /// Has the primary collect the writes that have returned under a lease, or through a process's log.
    /// Returns false if it could not.
    fn settle(&self) -> Result<bool> {
        let request = Request::VolumeAdmin(FileId::root_of(self.order.volume), AdminOp::Settle);
        match admin::ask(&self.path, &request)? {
            Response::VolumeAdmin(answer) => Ok(answer.is_ok()),
            other => bail!(other.unexpected()),
        }
    }

    fn give(&mut self) -> Result<()> {
        self.order.id = in_run(self.order.id, rand::random());
        let (primary, message) = (admin::locate(&self.path)?.primary, self.order.clone());
        admin::ask(&self.path, &Request::Backup(primary, (self.request)(message).into()))?;
        (self.given, self.is_given) = (Instant::now(), true);
        Ok(())
    }
}
