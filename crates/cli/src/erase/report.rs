//! Says when an erased path's bytes will be gone, what remains of them, and what no erasure reaches.

use std::fs;

use anyhow::{Context, Result, ensure};
use chrono::SecondsFormat;
use emberfs_admin::ERASURE_DAYS;
use emberfs_backup::{Remains, Repository, date};
use emberfs_types::{NodeId, Timestamp};
use serde_json::json;

use super::target::Target;
use crate::print;
use crate::survey::Survey;

const NOT_COVERED: [&str; 6] = [
    "the names and sizes of files, in the trash's log and the nodes' change logs",
    "mail that is or was also at another path, such as a hard link or the user's former home",
    "a file that was removed earlier, and that a process still has open",
    "nodes that held the volume earlier, damaged-N directories, journals that were set aside, and packs that `disk clean` would remove",
    "blocks that the disks have freed, failed disks, swap and memory",
    "other repositories, a standby that is behind, a bucket's old versions, and files that were restored elsewhere",
];

/// Reports a new erasure. `url` is the repository that has been told of it.
pub fn erased(target: &Target, time: Timestamp, spared: usize, url: Option<&str>, json: bool) {
    let settings = target.cluster.config.backup.as_ref().filter(|it| Some(&*it.repo) == url);
    let backup_days =
        settings.and_then(|it| Some(it.keep.erasure_days(it.interval()?, it.check_every())));
    if json {
        let report = json!({
            "path": target.path.to_string_lossy(), "erased_at": text(time), "spared_files": spared,
            "days_on_nodes": ERASURE_DAYS, "repo": url, "days_in_backups": backup_days,
            "not_covered": NOT_COVERED,
        });
        return print(&report.to_string());
    }
    print(&format!("Erased {target} at {}.", text(time)));
    if spared > 0 {
        print(&format!("{spared} files stay, because other paths share them by hard links."));
    }
    print(&format!(
        "The volume's nodes drop the contents within {ERASURE_DAYS} days, unless one is down, full \
         or damaged."
    ));
    print(&match (url, backup_days) {
        (Some(url), Some(days)) => format!(
            "No restore from {url} brings them back. They leave it within {days} days, if the \
             scheduled backups succeed."
        ),
        (Some(url), None) => format!(
            "No restore from {url} brings them back. It has no schedule, so they stay there until \
             you run `emberfs backup run --full`, and prune all earlier backups."
        ),
        (None, _) => {
            "No repository was told, so a restore from any backup brings them back.".into()
        }
    });
    print(&format!("--status says what remains.\n{}", bullets("Not covered:", &NOT_COVERED)));
}

/// Lists what remains of an earlier erasure, and fails if anything does.
pub fn status(target: &Target, repository: Option<&Repository>, json: bool) -> Result<()> {
    let time = target.erased_at()?.with_context(|| {
        format!("its volume has no record that {target} was erased. See `emberfs erase --help`")
    })?;
    let mut remains = on_nodes(target, time)?;
    if fs::symlink_metadata(&target.path).is_ok() {
        remains.push(format!("{target} has been made again, and its new files are not erased"));
    }
    if let Some(repository) = repository {
        remains.extend(in_backups(&repository.remains_of(target.erasure(time))?));
    }
    if json {
        let report = json!({
            "path": target.path.to_string_lossy(), "erased_at": text(time), "remains": remains,
            "backups_checked": repository.is_some(), "not_covered": NOT_COVERED,
        });
        print(&report.to_string());
    } else {
        print(&format!("{target} was erased at {}.", text(time)));
        print(&match repository {
            _ if !remains.is_empty() => bullets("What remains:", &remains),
            Some(_) => "Its contents are gone from the volume's nodes and from the backups.".into(),
            None => {
                "Its contents are gone from the volume's nodes. No backups were checked.".into()
            }
        });
        print(&bullets("Not covered:", &NOT_COVERED));
    }
    ensure!(remains.is_empty(), "some of it remains");
    Ok(())
}

fn on_nodes(target: &Target, time: Timestamp) -> Result<Vec<String>> {
    let (cluster, volume) = (&target.cluster, target.placement.volume);
    let (mut copies, members) = (cluster.placement(volume)?.copies, cluster.members()?);
    let ask = |nodes: &[NodeId]| {
        let asked = members.iter().filter(|member| nodes.contains(&member.node));
        Survey::take(&cluster.config, &asked.cloned().collect::<Vec<_>>())
    };
    let mut survey = ask(&copies)?;
    // The owner of a thin seat keeps its copy, although the map does not name it.
    if let Some(seat) = survey.thin_seats().get(&volume) {
        copies.push(seat.owner);
        survey = ask(&copies)?;
    }
    let remains = copies.iter().filter_map(|&node| match survey.of(node) {
        Some(Ok(summary)) => {
            let is_done = summary.erased_through.iter().any(|it| it.0 == volume && it.1 >= time);
            (!is_done).then(|| format!("node {node} has yet to rewrite the files that may hold it"))
        }
        Some(Err(why)) => Some(format!("node {node} may hold it, and does not answer: {why}")),
        None => Some(format!("node {node} may hold it, and has left the cluster")),
    });
    Ok(remains.collect())
}

fn in_backups(Remains { is_restorable, backups, unpruned_objects }: &Remains) -> Vec<String> {
    let mut remains = Vec::new();
    if *is_restorable {
        remains.push(
            "the repository was not told, so a restore brings it back: erase it again".into(),
        );
    }
    if let Some(newest) = backups.last() {
        let count = backups.len();
        remains.push(format!("{count} backups have objects that may hold it, up to {newest}"));
    }
    if *unpruned_objects > 0 {
        remains.push(format!("{unpruned_objects} older objects wait for `emberfs backup prune`"));
    }
    remains
}

fn bullets(heading: &str, lines: &[impl AsRef<str>]) -> String {
    lines.iter().fold(heading.into(), |text, line| text + "\n  - " + line.as_ref())
}

fn text(time: Timestamp) -> String {
    date(time).to_rfc3339_opts(SecondsFormat::Secs, true)
}
