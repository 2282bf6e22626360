//! `emberfs hold`: preserves paths against `erase`, `prune` and the trash's purges.
//!
//! The holds are kept in the backups' repository. A volume knows only that its trash is to wait without limit.

mod guard;

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use chrono::SecondsFormat;
use clap::{Args, Subcommand};
use emberfs_admin::{Config, mounts};
use emberfs_backup::{HeldFile, Holds, Repository};
use emberfs_types::{FileId, Version};
use serde_json::{Value, json};

use crate::backup::{Location, saved_path};
use crate::cluster::Cluster;
use crate::show::safe;
use crate::{links, print, status, undelete};
pub use guard::{Doomed, NotHeld};

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    location: Location,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Hold these paths, with all that is or will be below them
    Add(Paths),
    /// List the holds
    List {
        /// Only those on this path, above it and below it
        path: Option<PathBuf>,
    },
    /// End the holds on these paths
    Remove(Paths),
}

#[derive(Args)]
struct Paths {
    /// Paths in one mount. They may also start at the top of the file system
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
}

pub fn run(Arguments { command, location, json }: Arguments) -> Result<()> {
    let (given, is_held) = match command {
        Command::Add(it) => (it.paths, Some(true)),
        Command::Remove(it) => (it.paths, Some(false)),
        Command::List { path } => (Vec::from_iter(path), None),
    };
    let found = given.iter().map(|it| locate(it)).collect::<Result<Vec<_>>>()?;
    let (mounts, paths): (Vec<_>, Vec<_>) = found.into_iter().unzip();
    let mount = mounts.first().and_then(Option::as_deref);
    ensure!(mounts.iter().all(|it| it.as_deref() == mount), "the paths are not all in one mount");
    let access = location.access(mount).context("holds are kept in the backups' repository")?;
    let repository = Repository::open(&access)?;
    let holds = match is_held {
        Some(is_held) => {
            let cluster = mount.map(Cluster::behind).transpose()?;
            change(&repository, &access.url, &location, cluster, &paths, is_held)?
        }
        None => repository.holds()?,
    };
    let all = Path::new("/");
    let shown: Vec<_> = holds
        .around(all)
        .filter(|(held, _)| {
            paths.is_empty() || paths.iter().any(|it| it.starts_with(held) || held.starts_with(it))
        })
        .map(|(held, since)| (held, since.to_rfc3339_opts(SecondsFormat::Secs, true)))
        .collect();
    let is_gone = |held: &Path| {
        let path = mount.and_then(|top| Some(top.join(held.strip_prefix(all).ok()?)));
        path.is_some_and(|it| {
            it.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound)
        })
    };
    for (held, _) in shown.iter().filter(|it| is_gone(it.0)) {
        eprintln!(
            "Warning: {} does not exist. If it has been renamed, hold its new path too.",
            safe(held)
        );
    }
    if json {
        let row = |(held, since): &(&Path, String)| json!({ "path": held.to_string_lossy(), "since": since });
        print(&shown.iter().map(row).collect::<Value>().to_string());
    } else if shown.is_empty() {
        print(if paths.is_empty() { "Nothing is held." } else { "Nothing is held there." });
    } else {
        for (held, since) in shown {
            print(&format!("{} is held since {since}.", safe(held)));
        }
    }
    Ok(())
}

/// Adds or removes holds, and tells the cluster. That is the one behind the paths, or else this machine's.
fn change(
    repository: &Repository,
    url: &str,
    location: &Location,
    behind: Option<Cluster>,
    paths: &[PathBuf],
    is_held: bool,
) -> Result<Holds> {
    let config = match &behind {
        Some(cluster) => Some(cluster.config.clone()),
        None => location.node_for(repository, false)?,
    };
    config.iter().try_for_each(|it| repository.check_owner(&it.name_in_backups()))?;
    let cluster = behind.map(Ok).or_else(|| config.map(|it| running_cluster(&it)));
    let running = cluster.as_ref().and_then(|it| it.as_ref().ok());
    if let Some(cluster) = running {
        let volume = crate::standby::volume_around(cluster, &cluster.path(&paths[0]))?;
        crate::standby::expect_none_known(cluster, volume)?;
    }
    let holds = repository.holds()?;
    for path in paths {
        let is_known = holds.around(path).any(|(held, _)| held == path);
        if is_held && !is_known {
            expect_real(repository, running, path)?;
        }
        ensure!(
            is_held || is_known,
            "there is no hold on {} itself. See `emberfs hold list`",
            safe(path)
        );
    }
    if let Some(cluster) = running.filter(|_| is_held) {
        ensure!(
            status::ask(&cluster.config.mount)?.protocol.in_use >= Version::OLDEST_RUNNABLE,
            "the nodes run an older release, and may ignore holds. Finish the upgrade first"
        );
        warn_of_another_repository(&cluster.config, url);
    }
    let files = running.filter(|_| is_held).map(|it| find_files(it, paths));
    let holds = repository.set_holds(paths, is_held)?;
    for file in files.iter().flatten() {
        repository
            .record_held_file(&holds, file)
            .context("the hold is not complete. Give the command again")?;
    }
    if let Some(cluster) = cluster {
        cluster.and_then(|it| tell_volumes(&it, repository, paths)).context(
            "the repository has the change, but not every volume's trash knows of it. Give the command again",
        )?;
    } else if is_held {
        eprintln!(
            "Warning: no node of the repository's cluster runs here, so the volumes' trash knows of the hold only \
             from their next backups on. To tell it now, give the command on a node."
        );
    }
    Ok(holds)
}

/// The files that have some of these paths now. A volume that is down gives none, and then cannot be told either.
fn find_files(cluster: &Cluster, paths: &[PathBuf]) -> Vec<HeldFile> {
    let find = |path: &PathBuf| {
        let file = FileId::from_number(cluster.path(path).symlink_metadata().ok()?.ino());
        Some(HeldFile::new(path.clone(), cluster.config.name_in_backups(), file))
    };
    paths.iter().filter_map(find).collect()
}

/// Fails unless the node with this configuration runs.
fn running_cluster(config: &Config) -> Result<Cluster> {
    let cluster = Cluster::behind(&config.mount)?;
    ensure!(
        cluster.config.name_in_backups() == config.name_in_backups(),
        "{} is another cluster's mount",
        safe(&config.mount)
    );
    Ok(cluster)
}

/// The mount that a path leads into, if any, and the path from the top of the file system.
fn locate(given: &Path) -> Result<(Option<PathBuf>, PathBuf)> {
    let absolute = path::absolute(given)?;
    if !matches!(mounts::containing(&absolute), Ok(Some(_))) {
        return Ok((None, saved_path::resolve(given)?));
    }
    ensure!(
        absolute.components().all(|it| it != Component::ParentDir),
        "{} has `..`; give the path without it",
        safe(given)
    );
    let found = mounts::containing(&links::follow(&absolute)?)?;
    let (mount, inside) =
        found.with_context(|| format!("{} leads out of the mount", safe(given)))?;
    Ok((Some(mount.point), inside.components().collect()))
}

/// A hold on a mistyped path would preserve nothing.
fn expect_real(repository: &Repository, cluster: Option<&Cluster>, path: &Path) -> Result<()> {
    if cluster.is_none_or(|it| it.path(path).symlink_metadata().is_err()) {
        repository.history(path).with_context(|| format!("cannot hold {}", safe(path)))?;
    }
    Ok(())
}

fn warn_of_another_repository(config: &Config, url: &str) {
    if config.backup.as_ref().is_none_or(|it| it.repo != url) {
        eprintln!(
            "Warning: this node's [backup] does not name {url}, so only the commands that are given that \
             repository know of the hold."
        );
    }
}

/// Has the trash of each volume around these paths wait for its next backup without limit, or no longer.
fn tell_volumes(cluster: &Cluster, repository: &Repository, paths: &[PathBuf]) -> Result<()> {
    let (volumes, version) =
        (cluster.shown_volumes()?, status::ask(&cluster.config.mount)?.protocol.in_use);
    let tops = volumes.iter().map(|it| Path::new(&it.path));
    for (volume, top) in volumes.iter().map(|it| it.volume).zip(tops.clone()) {
        if paths.iter().any(|path| path.starts_with(top) || top.starts_with(path)) {
            let concerns = |holds: &Holds| holds.reach_into(top, tops.clone());
            let ask = |op| undelete::ask(cluster, volume, op);
            while !repository.update_hold_mark(version, concerns, ask)? {}
        }
    }
    Ok(())
}
