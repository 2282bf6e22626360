//! `emberfs status`: prints a node's health, and the problems that need an operator.
//!
//! It covers the volumes that the node holds or uses, as that node sees them. It works whatever
//! state the mount is in, because it reads the mount only to name damaged files, and then with a
//! timeout.

use std::cmp::Reverse;
use std::fmt::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Args;
use emberfs_admin::health::{Health, Problem};
use emberfs_admin::{self as admin, Config, Request, Response, mounts};
use emberfs_replication::{RoleName, VolumeStatus};
use emberfs_shm_server::Counts;
use emberfs_types::FileId;
use serde::Serialize;

use crate::cluster::Cluster;
use crate::paths::Paths;
use crate::{cluster_status, list, packaged_config, print, show};

/// So that it fits one screen. The volumes that are worst off come first.
const ROWS_MAX: usize = 12;
const PROGRAMS_MAX: usize = 5;
/// How long to look for the paths of damaged files. `fsck` looks for as long as it takes.
const NAMING_TIME: Duration = Duration::from_secs(3);
pub const NO_ANSWER: u8 = 3;

#[derive(Args)]
#[command(after_help = "Exits with 0 if all is well, 1 if something needs attention, 2 if some \
                        mail cannot be reached, and 3 if the node does not answer, or with \
                        --cluster if the map cannot be read.")]
pub struct Arguments {
    /// A mount, or any path inside one [default: this server's mount]
    mount: Option<PathBuf>,
    /// Ask every node, and show dead nodes, full disks, and degraded or unavailable volumes
    #[arg(long)]
    cluster: bool,
    /// With --cluster, use the map and the certificate in this node's configuration, even if the
    /// node is down [default: /etc/emberfs/config.toml]
    #[arg(long, value_name = "FILE", requires = "cluster", conflicts_with = "mount")]
    config: Option<PathBuf>,
    /// Print everything that is reported, as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    health: Health,
    problems: Vec<Problem>,
    /// The first files whose damage no reachable copy can repair.
    unreadable_files: Vec<String>,
    #[serde(flatten)]
    node: admin::Status,
}

pub fn run(arguments: &Arguments) -> ExitCode {
    let shown = if arguments.cluster { show_cluster(arguments) } else { show_node(arguments) };
    ExitCode::from(shown.map_or_else(
        |error| {
            eprintln!("emberfs: {error:#}");
            NO_ANSWER
        },
        |health| health as u8,
    ))
}

fn show_node(Arguments { mount, json, .. }: &Arguments) -> Result<Health> {
    let node = ask(&or_only_mount(mount.as_deref())?)?;
    let (health, problems) = (node.health(), node.problems());
    let report = Report { health, problems, unreadable_files: unreadable_files(&node), node };
    print(&if *json { serde_json::to_string(&report)? } else { report.screen() });
    Ok(health)
}

fn show_cluster(Arguments { mount, config, json, .. }: &Arguments) -> Result<Health> {
    let cluster = match config.clone().or_else(|| packaged_config().filter(|_| mount.is_none())) {
        Some(file) => Cluster::configured_in(&file)?,
        None => Cluster::for_reading(&or_only_mount(mount.as_deref())?)?,
    };
    let report = cluster_status::Report::gather(&cluster)?;
    print(&if *json { serde_json::to_string(&report)? } else { report.screen() });
    Ok(report.health)
}

/// What `detect_pauses` gives up, to follow the word "leases".
pub const UNTIL_A_PAUSE: &str = "last until KVM shows a pause (`detect_pauses`). It shows none of the host itself, after which reads can be stale for 1 s";

/// What `confirm_within_ms` gives up, to follow the word "leases".
pub fn reliance(span: Duration) -> String {
    let ms = span.as_millis();
    format!(
        "last {ms} ms (`confirm_within_ms`). After a stopped clock and a takeover, reads can be stale for that \
         long, and another machine's fsync can miss a write made then"
    )
}

fn unreadable_files(node: &admin::Status) -> Vec<String> {
    let (began, mut names) = (Instant::now(), Vec::new());
    for copy in &node.engine.replication.volumes {
        let placement = node.placements.iter().find(|it| it.volume == copy.volume);
        let Some((inodes, placement)) = copy.unrepairable.as_ref().zip(placement) else { continue };
        let left = NAMING_TIME.saturating_sub(began.elapsed());
        let paths = Paths::find(&node.mount, placement, inodes.iter().copied().collect(), left);
        names.extend(inodes.iter().map(|&inode| paths.name(FileId { volume: copy.volume, inode })));
    }
    names
}

/// The path that was given, or else the mount of this machine's configured or only node.
pub fn or_only_mount(given: Option<&Path>) -> Result<PathBuf> {
    if let Some(path) = given {
        return Ok(path.into());
    }
    let mut mounts = mounts::all()?;
    if let Some(Ok(config)) = packaged_config().as_deref().map(Config::load) {
        mounts.retain(|mount| mount.point == config.mount);
    }
    mounts.sort_by(|a, b| a.runtime_dir.cmp(&b.runtime_dir));
    mounts.dedup_by(|a, b| a.runtime_dir == b.runtime_dir);
    match mounts.as_slice() {
        [] => bail!(
            "no node runs on this machine; see `systemctl status emberfs`, or `emberfs doctor`"
        ),
        [only] => Ok(only.point.clone()),
        several => bail!(
            "several nodes run on this machine; name one of {}",
            list(several.iter().map(|mount| mount.point.display()))
        ),
    }
}

/// What the node behind a path reports.
pub fn ask(path: &Path) -> Result<admin::Status> {
    match admin::ask(path, &Request::Status) {
        Ok(Response::Status(status)) => Ok(*status),
        Ok(other) => Err(other.unexpected().into()),
        Err(error @ admin::Error::Unreachable(_)) => bail!(
            "{error}. Ask another node whether the mail is safe, and see this one's log for why"
        ),
        Err(error) => Err(error.into()),
    }
}

/// The file that the node behind a path was started with. A configuration can have a command send
/// any file to any server, so this fails if another user has put a file or a link in its place.
pub fn config_file(path: &Path) -> Result<PathBuf> {
    let file = ask(path)?.config;
    // Another user could make it before it is read.
    ensure!(
        file.try_exists().unwrap_or(true),
        "the node's configuration, {}, is gone",
        file.display()
    );
    for found in [file.symlink_metadata(), file.metadata()].into_iter().flatten() {
        let (file, user) = (file.display(), found.uid());
        ensure!(
            mounts::is_trusted(user),
            "the node's configuration, {file}, belongs to uid {user}. Give it to root with chown"
        );
    }
    Ok(file)
}

/// Fails, with the worst problem, unless all is well. Too few racks are not one that waiting could end.
pub fn expect_healthy(mount: &Path) -> Result<()> {
    let status = admin::Status { shared_racks: Vec::new(), ..ask(mount)? };
    status.problems().first().map_or(Ok(()), |problem| bail!("{}", problem.what))
}

/// One line on a problem, naming the volumes that have it.
pub fn describe(node: &admin::Status, Problem { what, volumes, .. }: &Problem) -> String {
    match volumes.as_slice() {
        [] => what.clone(),
        [volume] => format!("volume {}: {what}", node.path_of(*volume)),
        [volume, rest @ ..] => {
            format!("volume {} and {} more: {what}", node.path_of(*volume), rest.len())
        }
    }
}

impl Report {
    fn screen(&self) -> String {
        let copies = &self.node.engine.replication.volumes;
        let leads_all = !copies.is_empty() && copies.iter().all(|it| it.role == RoleName::Primary);
        let verdict = match self.health {
            Health::Healthy if leads_all => {
                "healthy: every copy is in sync, and nothing needs you."
            }
            // Only a primary hears from both the other copies.
            Health::Healthy => {
                "healthy: nothing here needs you. For the other nodes, run `emberfs status --cluster`."
            }
            Health::Degraded => "DEGRADED: this node knows of no unreadable mail, but see below.",
            Health::Unavailable => "UNAVAILABLE: some mail cannot be reached from this node now.",
        };
        let mut text = format!("{verdict}\n");
        for problem in self.problems.iter().take(ROWS_MAX) {
            let _ = writeln!(text, "  - {}", describe(&self.node, problem));
        }
        for file in self.unreadable_files.iter().take(ROWS_MAX) {
            let _ = writeln!(text, "    damaged: {file}");
        }
        if !self.node.confirm_within.is_zero() {
            let _ = writeln!(text, "Leases {}.", reliance(self.node.confirm_within));
        } else if self.node.detects_pauses {
            let _ = writeln!(text, "Leases {UNTIL_A_PAUSE}.");
        }
        if !self.node.unapplied.needs_restart.is_empty() {
            let names = self.node.unapplied.needs_restart.join(", ");
            let _ = writeln!(text, "These changed settings take a restart of the node: {names}.");
        }
        if let count @ 1.. = self.node.journal_mended {
            let _ = writeln!(
                text,
                "At its start, this node mended {count} of its journal's entries from their mirrors. \
                 Unless it had lost power, check its disk."
            );
        }
        text + &self.vitals() + &self.copies() + &self.fallbacks() + &self.library()
    }

    fn vitals(&self) -> String {
        let admin::Status { cluster, node, version, mount, space, fsyncs, engine, .. } = &self.node;
        let p99 = fsyncs.percentile(99).map(|p99| format!(", 99% within {}", show::duration(p99)));
        let mut text = format!(
            "\nnode     {node} of {cluster}, at {}, up {}\n\
             version  {version}, {}\n\
             disk     {} available of {}, journal {:.0}% full\n\
             fsyncs   {} since it started, {} failed{}\n",
            mount.display(),
            show::uptime(self.node.uptime),
            self.node.protocol,
            show::size(space.available),
            show::size(space.total),
            self.node.journal_fill * 100.0,
            fsyncs.count(),
            self.node.failed_fsyncs,
            p99.unwrap_or_default(),
        );
        if self.node.is_cordoned {
            let _ = writeln!(
                text,
                "cordon   it leads no volume that another node can, until `emberfs node uncordon {node}`"
            );
        }
        let _ = writeln!(text, "backup   {}", self.backups());
        if let Some(disks) = crate::disk::summary(&self.node.slow_disks) {
            let _ = writeln!(text, "cold     {disks}");
        }
        if let Some(rebuilds) = show::rebuilds(self.node.rebuilds()) {
            let _ = writeln!(text, "rebuild  {rebuilds}");
        }
        if engine.fenced_processes > 0 {
            let _ = writeln!(
                text,
                "fenced   {} processes lost a write or a lock, and get EIO until they reopen their files",
                engine.fenced_processes
            );
        }
        text
    }

    fn backups(&self) -> String {
        if self.node.standby().next().is_some() {
            return "none, since this is a read-only standby; see `emberfs standby status`".into();
        }
        let backup = &self.node.backup;
        let schedule = backup.interval_seconds.map_or_else(
            || "not scheduled".into(),
            |interval| format!("every {}", show::uptime(Duration::from_secs(interval))),
        );
        let stalest = backup.volumes.iter().max_by_key(|it| it.age_seconds.unwrap_or(u64::MAX));
        let mut text = match stalest.map(|it| (self.node.path_of(it.volume), it.age_seconds)) {
            None => schedule,
            Some((path, None)) => format!("{schedule}; {path} has none"),
            Some((path, Some(age))) => {
                let age = show::uptime(Duration::from_secs(age));
                format!("{schedule}; the stalest, of {path}, is {age} old")
            }
        };
        let checks = backup.volumes.iter().filter_map(|it| Some((it.volume, it.check.as_ref()?)));
        if let Some((volume, check)) = checks.max_by_key(|(_, check)| check.age_seconds) {
            let age = show::uptime(Duration::from_secs(check.age_seconds));
            let _ =
                write!(text, "; the stalest check, of {}, is {age} old", self.node.path_of(volume));
        }
        text
    }

    /// Why processes that have the client library have had to use the mount.
    fn fallbacks(&self) -> String {
        let mut text = String::new();
        for (reason, count) in &self.node.library.fallbacks {
            let (times, advice) = (count.times, reason.advice());
            let ago = show::uptime(Duration::from_secs(count.seconds_ago));
            let _ = writeln!(
                text,
                "\nProcesses fell back to the mount {times} times, last {ago} ago: {advice}."
            );
        }
        text
    }

    /// How the busiest programs that use the client library are served.
    fn library(&self) -> String {
        let mut programs: Vec<_> = self.node.library.programs.iter().collect();
        if programs.is_empty() {
            return "\nNo process has used the client library: see `emberfs exec`.".into();
        }
        let total = |it: &Counts| it.served.saturating_add(it.kernel_requests);
        programs.sort_by_key(|(_, counts)| Reverse(total(counts)));
        let mut text =
            String::from("\ncalls       in process  ring    FUSE    upgrades  program\n");
        for (program, counts) in programs.iter().take(PROGRAMS_MAX) {
            let (calls, upgrades) = (total(counts), counts.upgrades);
            let [cached, ring, fuse] = [
                counts.in_process,
                counts.served.saturating_sub(counts.in_process),
                counts.kernel_requests,
            ]
            .map(|count| format!("{:.1}%", count as f64 * 100.0 / calls.max(1) as f64));
            let _ = writeln!(
                text,
                "{calls:<10}  {cached:<10}  {ring:<6}  {fuse:<6}  {upgrades:<8}  {program}"
            );
        }
        if programs.len() > PROGRAMS_MAX {
            let _ = writeln!(text, "and {} more: see --json", programs.len() - PROGRAMS_MAX);
        }
        text
    }

    fn copies(&self) -> String {
        let mut copies: Vec<_> = self.node.engine.replication.volumes.iter().collect();
        if copies.is_empty() {
            return "\nIt has no seat, and forwards every call. `emberfs node list` counts the copies whose seats are lent.\n".into();
        }
        copies.sort_by_cached_key(|copy| {
            let first = self.problems.iter().position(|p| p.volumes.contains(&copy.volume));
            first.unwrap_or(usize::MAX)
        });
        let mut text = String::from(
            "\nrole       epoch  committed  undigested  backup age  others                path\n",
        );
        for copy in copies.iter().take(ROWS_MAX) {
            let VolumeStatus { role, epoch, committed, .. } = copy;
            let (role, path) = (format!("{role:?}").to_lowercase(), self.node.path_of(copy.volume));
            let undigested = copy.undigested();
            let others = others(copy);
            let age = self.node.backup.of(copy.volume).and_then(|it| it.age_seconds);
            let age = age.map_or_else(|| "-".into(), |age| show::uptime(Duration::from_secs(age)));
            let _ = writeln!(
                text,
                "{role:<9}  {epoch:<5}  {committed:<9}  {undigested:<10}  {age:<10}  {others:<20}  {path}"
            );
        }
        if copies.len() > ROWS_MAX {
            let _ = writeln!(text, "and {} more: see --json", copies.len() - ROWS_MAX);
        }
        text
    }
}

fn others(copy: &VolumeStatus) -> String {
    match copy.primary {
        Some(primary) if copy.role == RoleName::Replica => format!("led by {primary}"),
        _ => list(copy.replicas.iter().map(|replica| match replica {
            _ if !replica.live => format!("{} unreachable", replica.node),
            _ if replica.space_low => format!("{} full", replica.node),
            _ if replica.bare => format!("{} bare", replica.node),
            _ if replica.slow || replica.straggler => format!("{} slow", replica.node),
            _ if !replica.is_in_sync() => format!("{} behind", replica.node),
            _ if replica.thin => format!("{} thin", replica.node),
            _ => format!("{} in sync", replica.node),
        })),
    }
}
