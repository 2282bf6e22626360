//! `emberfs undelete`: puts removed files back from their volumes' trash.

pub mod erased;
mod filed;
mod filling;
mod listing;
mod long_paths;
mod report;
mod returned;
mod wanted;

use std::collections::BTreeMap;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use chrono::{DateTime, Utc};
use clap::Args;
use emberfs_admin::mounts;
use emberfs_types::{AdminOp, Errno, FileId, Removal, Reply, Trash, TrashOp, VolumeId};

use crate::cluster::Cluster;
use crate::show;
use crate::show::safe;
use crate::times::parse_since;
use filling::Undelete;
use listing::id_of;
use report::Report;
use wanted::Wanted;

#[derive(Args)]
pub struct Arguments {
    /// Files or directories in one mount, which may themselves have been removed
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Bring back what was removed at or after this time, such as "1 hour ago", yesterday or "2027-01-31 14:00"
    #[arg(long, value_name = "TIME", value_parser = parse_since)]
    since: DateTime<Utc>,
    /// Show what would be brought back, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (cluster, volumes) = by_volume(&arguments.paths)?;
    let (mut report, mut failures) = (Report::default(), Vec::new());
    for (&volume, paths) in &volumes {
        failures.extend(undelete_in(&cluster, volume, paths, arguments, &mut report).err());
    }
    report.print(arguments.dry_run, arguments.json);
    let last = failures.pop();
    for failure in failures {
        eprintln!("emberfs: {failure:#}");
    }
    last.map_or(Ok(()), Err)?;
    report.expect_whole()?;
    let (paths, count) = (volumes.values().flatten(), volumes.values().flatten().count());
    let idle: Vec<_> = paths.filter(|path| !report.has_any_at(path)).map(safe).collect();
    let nothing =
        format!("the trash has nothing to bring back at {} from that time", idle.join(", "));
    ensure!(idle.len() < count, nothing);
    if !idle.is_empty() {
        eprintln!("Note: {nothing}.");
    }
    Ok(())
}

/// The paths in the node's own mount, by the volume that holds each.
fn by_volume(paths: &[PathBuf]) -> Result<(Cluster, BTreeMap<VolumeId, Vec<PathBuf>>)> {
    let (mut first, mut volumes) = (None, BTreeMap::<_, Vec<_>>::new());
    for path in paths {
        let path = path::absolute(path)?;
        let start = path.ancestors().find(|it| it.is_dir()).context("no directory leads there")?;
        let (start, missing) = (start.canonicalize()?, path.strip_prefix(start)?);
        let outside = || format!("{} is not inside an emberfs mount", safe(&path));
        let (mount, inside) = mounts::containing(&start)?.with_context(outside)?;
        let (cluster, node) = match &mut first {
            Some(first) => first,
            none => none.insert((Cluster::behind(&start)?, mount.runtime_dir.clone())),
        };
        ensure!(
            *node == mount.runtime_dir,
            "{} is not in the same mount as the first path",
            safe(&path)
        );
        volumes.entry(id_of(&start)?.volume).or_default().push(cluster.path(inside.join(missing)));
    }
    let (cluster, _) = first.context("give a path")?;
    volumes.keys().try_for_each(|&volume| crate::standby::expect_none(&cluster, volume))?;
    Ok((cluster, volumes))
}

fn undelete_in(
    cluster: &Cluster,
    volume: VolumeId,
    paths: &[PathBuf],
    arguments: &Arguments,
    report: &mut Report,
) -> Result<()> {
    let top = cluster.placement(volume)?.path;
    let advice = format!("See `emberfs volume set {} --keep-deleted`", safe(cluster.path(&top)));
    let Some(trash) = ask(cluster, volume, TrashOp::Report)? else {
        let mut volumes = cluster.shown_volumes()?.into_iter().map(|it| cluster.path(it.path));
        let is_inner = |top: &Path| paths.iter().any(|path| top.starts_with(path) && top != path);
        let hint = volumes.find(|top| is_inner(top)).map(|top| {
            format!(". Each volume below the path, such as {}, must be named too", safe(&top))
        });
        bail!("the volume {top} keeps no removed files. {advice}{}", hint.unwrap_or_default());
    };
    let mut removals = read_log(cluster, volume, &trash)?;
    removals.retain(|removal| emberfs_backup::date(removal.time) >= arguments.since);
    let wanted = Wanted::new(paths, volume, &removals)?;
    Undelete::new(cluster, volume, &wanted, removals, arguments.dry_run, report)
        .run(cluster.path(&top))?;
    let complete_since = emberfs_backup::date(trash.complete_since);
    if complete_since > arguments.since {
        let time = complete_since.format("%FT%TZ");
        eprintln!(
            "Warning: the trash of {top} lacks files that were removed before {time}. {advice}."
        );
    }
    Ok(())
}

/// Has a volume's primary carry out an operation that gives the state of its trash.
pub fn ask(cluster: &Cluster, volume: VolumeId, op: TrashOp) -> Result<Option<Trash>> {
    match cluster.administer(FileId::root_of(volume), AdminOp::Trash(op))? {
        Ok(Reply::Trash(trash)) => Ok(trash.map(|trash| *trash)),
        other => {
            bail!("the volume's primary answered {other:?}. See `emberfs status`, and try again")
        }
    }
}

/// The line by which `volume set` describes a trash.
pub fn describe(Trash { held, retention_s, .. }: &Trash) -> String {
    let retention = humantime::format_duration(std::time::Duration::from_secs(*retention_s));
    let rule = if *retention_s == 0 {
        "only for the next backup".into()
    } else {
        format!("for {retention}")
    };
    format!(
        "Its trash holds {} in {} files, and keeps removed files {rule}",
        show::size(held.bytes),
        held.files
    )
}

/// The removals up to the end of `trash`, oldest first.
pub fn read_log(cluster: &Cluster, volume: VolumeId, trash: &Trash) -> Result<Vec<Removal>> {
    let (mut all, mut offset) = (Vec::new(), trash.head);
    while offset < trash.tail {
        let read = AdminOp::Trash(TrashOp::Read(offset));
        let next = match cluster.administer(FileId::root_of(volume), read)? {
            Ok(Reply::Data(page)) => {
                all.extend(Removal::decode_all(offset, &page));
                all.last().map(|last| last.span.end)
            }
            // The page has been purged meanwhile.
            Err(Errno::ESTALE) => ask(cluster, volume, TrashOp::Report)?.map(|it| it.head),
            _ => None,
        };
        offset = next
            .filter(|&next| next > offset)
            .context("the trash cannot be read. See `emberfs status`")?;
    }
    Ok(all)
}
