//! `emberfs hold`: preserves paths against `erase`, `prune` and the trash's purges.
//!
//! The holds are kept in the backups' repository. A volume knows only that its trash is to wait without limit.

use std::path::{self, Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use chrono::SecondsFormat;
use clap::{Args, Subcommand};
use emberfs_admin::mounts;
use emberfs_backup::{Holds, Repository};
use emberfs_types::{TrashMark, TrashOp, Version, VolumeId};
use serde_json::{Value, json};

use crate::backup::{Location, saved_path};
use crate::cluster::Cluster;
use crate::show::safe;
use crate::{links, print, status, undelete};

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
    /// Paths in one mount. Without a cluster, they start at the top of the file system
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
    let mut holds = repository.holds()?;
    if let Some(is_held) = is_held {
        let cluster = mount.map(Cluster::behind).transpose()?;
        if let Some(cluster) = &cluster {
            let volume = crate::standby::volume_around(cluster, &cluster.path(&paths[0]))?;
            crate::standby::expect_none_known(cluster, volume)?;
        }
        let config =
            cluster.as_ref().map(|it| it.config.clone()).or_else(|| location.own_config(false));
        config.map_or(Ok(()), |it| repository.check_owner(&it.name_in_backups()))?;
        for path in &paths {
            let is_known = holds.around(path).any(|(held, _)| held == path);
            if is_held && !is_known {
                expect_real(&repository, cluster.as_ref(), path)?;
            }
            ensure!(
                is_held || is_known,
                "there is no hold on {} itself. See `emberfs hold list`",
                safe(path)
            );
        }
        if let Some(cluster) = cluster.as_ref().filter(|_| is_held) {
            expect_honoured(cluster, &access.url)?;
        }
        holds = repository.set_holds(&paths, is_held)?;
        let told = cluster.map_or(Ok(()), |cluster| tell_volumes(&cluster, &holds, &paths));
        told.context("the repository has the change, but not every volume's trash knows of it. Give the command again")?;
    }
    let all = Path::new("/");
    let shown: Vec<_> = holds
        .around(all)
        .filter(|(held, _)| {
            paths.is_empty() || paths.iter().any(|it| it.starts_with(held) || held.starts_with(it))
        })
        .map(|(held, since)| (held, since.to_rfc3339_opts(SecondsFormat::Secs, true)))
        .collect();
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

/// Fails if there may be a hold on a path in this volume, above the path or below it. The node's own repository is
/// asked, and also the `given` one.
pub fn expect_none(
    cluster: &Cluster,
    volume: VolumeId,
    path: &Path,
    given: Option<&Repository>,
) -> Result<()> {
    let own = cluster.config.backup.as_ref().map(|it| Repository::open(&it.access()?));
    let own = own.transpose().context("cannot tell whether it is held")?;
    let mut knows_holds = own.is_some();
    for repository in own.iter().chain(given) {
        let holds = repository.holds().context("cannot tell whether it is held")?;
        if let Some((held, _)) = holds.around(path).next() {
            bail!("{} is held. See `emberfs hold list`", safe(held));
        }
        knows_holds |= holds != Holds::default();
    }
    // A volume without a primary cannot be asked, and must still be removable.
    let is_marked = || {
        undelete::ask(cluster, volume, TrashOp::Report)
            .ok()
            .flatten()
            .is_some_and(|it| it.is_held())
    };
    ensure!(
        knows_holds || !is_marked(),
        "something in its volume is held, and only the repository that has the hold can say what"
    );
    Ok(())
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

fn expect_honoured(cluster: &Cluster, url: &str) -> Result<()> {
    ensure!(
        status::ask(&cluster.config.mount)?.protocol.in_use >= Version::V5,
        "release 0.5 ignores holds. Finish the upgrade with `emberfs finalize`"
    );
    if cluster.config.backup.as_ref().is_none_or(|it| it.repo != url) {
        eprintln!(
            "Warning: this node's [backup] does not name {url}, so only the commands that are given that \
             repository know of the hold."
        );
    }
    Ok(())
}

/// Has the trash of each volume around these paths wait for its next backup without limit, or no longer.
fn tell_volumes(cluster: &Cluster, holds: &Holds, paths: &[PathBuf]) -> Result<()> {
    let volumes = cluster.shown_volumes()?;
    let tops = volumes.iter().map(|it| Path::new(&it.path));
    for (volume, top) in volumes.iter().map(|it| it.volume).zip(tops.clone()) {
        if !paths.iter().any(|path| path.starts_with(top) || top.starts_with(path)) {
            continue;
        }
        if holds.reach_into(top, tops.clone()) {
            undelete::ask(cluster, volume, TrashOp::AwaitBackup(TrashMark::HOLD))?;
        } else if undelete::ask(cluster, volume, TrashOp::Report)?.is_some_and(|it| it.is_held()) {
            undelete::ask(cluster, volume, TrashOp::AwaitBackup(TrashMark::RELEASE))?;
        }
    }
    Ok(())
}
