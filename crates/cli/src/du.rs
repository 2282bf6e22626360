//! `emberfs du`: the largest directories, from the indexes of the volumes' primaries.

use std::cmp::Reverse;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args, value_parser};
use emberfs_admin::usage::{DEPTH_MAX, Query, Report, TOP_MAX};
use emberfs_admin::{self as admin, Request, Response};
use emberfs_types::{FileId, NodeId, Usage};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::{links, print, show, status};

const POLL: Duration = Duration::from_millis(20);
const SILENCE_MAX: Duration = Duration::from_secs(10);
const QUERIES_MAX: usize = 64;

#[derive(Args)]
pub struct Arguments {
    /// A directory in a mount. The volumes below it are included [default: this server's mount]
    path: Option<PathBuf>,
    /// List the directories that are at most this far below PATH, or below the top of a volume
    #[arg(long, short, visible_alias = "max-depth", value_name = "N", default_value_t = 1)]
    #[arg(value_parser = value_parser!(u8).range(..=i64::from(DEPTH_MAX)))]
    depth: u8,
    /// How many to list
    #[arg(long, short = 'n', value_name = "N", default_value_t = 20)]
    #[arg(value_parser = value_parser!(u16).range(..=i64::from(TOP_MAX)))]
    top: u16,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// The scan of one volume.
struct Scan {
    path: PathBuf,
    node: NodeId,
    query: Query,
    heard: Option<Instant>,
}

/// What the scans that have ended add up to.
#[derive(Default)]
struct Totals {
    files: Usage,
    trash: Usage,
    largest: Vec<(PathBuf, Usage)>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let path = links::follow_existing(&status::or_only_mount(arguments.path.as_deref())?)?;
    let cluster = Cluster::for_reading(&path)?;
    let (runtime_dir, mut waiting) =
        (cluster.config.runtime_dir(), arguments.scans(&cluster, &path)?);
    let (count, mut running, mut totals, mut failed) =
        (waiting.len(), Vec::new(), Totals::default(), 0);
    while !(waiting.is_empty() && running.is_empty()) {
        running.extend(waiting.drain(waiting.len().saturating_sub(QUERIES_MAX - running.len())..));
        running.retain_mut(|scan| {
            match scan.poll(&runtime_dir) {
                Ok(None) => return true,
                Ok(Some(report)) => totals.add(scan, &report, &path),
                Err(error) => {
                    eprintln!("emberfs: cannot measure {}: {error:#}", show::safe(&scan.path));
                    failed += 1;
                }
            }
            false
        });
        show::progress(&format!("{} of {count} volumes", count - waiting.len() - running.len()));
        thread::sleep(POLL);
    }
    show::progress("");
    print(&if arguments.json { totals.json() } else { totals.table(&path) });
    ensure!(failed == 0, "{failed} of {count} volumes are missing from these figures");
    Ok(())
}

impl Arguments {
    fn scans(&self, cluster: &Cluster, path: &Path) -> Result<Vec<Scan>> {
        let found = fs::metadata(path).with_context(|| show::safe(path))?;
        ensure!(found.is_dir(), "{} is not a directory", show::safe(path));
        let scan = |path, node, dir| {
            let query = Query { id: rand::random(), dir, depth: self.depth, top: self.top };
            Scan { path, node, query, heard: None }
        };
        let (own, inside) = (admin::locate(path)?, cluster.inside(path)?);
        let mut scans = vec![scan(path.into(), own.primary, FileId::from_number(found.ino()))];
        for below in cluster.volumes()?.into_iter().filter(|it| it.volume != own.volume) {
            if let Ok(rest) = Path::new(&below.path).strip_prefix(&inside) {
                scans.push(scan(path.join(rest), below.primary, FileId::root_of(below.volume)));
            }
        }
        Ok(scans)
    }
}

impl Scan {
    fn poll(&mut self, runtime_dir: &Path) -> Result<Option<Report>> {
        let (node, heard) = (self.node, self.heard.get_or_insert_with(Instant::now));
        match admin::ask_at(runtime_dir, &Request::Usage(node, self.query))? {
            Response::Usage(progress) => {
                *heard = Instant::now();
                progress.transpose().map_err(|error| anyhow!("node {node}: {error}"))
            }
            Response::Done if heard.elapsed() < SILENCE_MAX => Ok(None),
            Response::Done => bail!("node {node} does not answer. See `emberfs status --cluster`"),
            other => bail!(other.unexpected()),
        }
    }
}

impl Totals {
    fn add(&mut self, scan: &Scan, report: &Report, start: &Path) {
        self.files = self.files.plus(report.total);
        if scan.query.dir == FileId::root_of(scan.query.dir.volume) {
            self.trash = self.trash.plus(report.trash);
        }
        let below = report
            .largest
            .iter()
            .map(|(it, usage)| (scan.path.join(OsStr::from_bytes(it)), *usage));
        // That leaves out the empty directory which a volume covers.
        self.largest.extend(below.filter(|(_, usage)| usage.files > 0));
        self.largest.extend((scan.path != start).then(|| (scan.path.clone(), report.total)));
        self.largest.sort_by_cached_key(|(path, it)| (Reverse((it.bytes, it.files)), path.clone()));
        self.largest.truncate(scan.query.top.into());
    }

    fn table(&self, start: &Path) -> String {
        let line = |usage: Usage, what: &str| {
            format!("{:>10}  {:>11}  {what}\n", show::size(usage.bytes), usage.files)
        };
        let mut text = format!("{:>10}  {:>11}  DIRECTORY\n", "SIZE", "FILES");
        text.extend(self.largest.iter().map(|(path, usage)| line(*usage, &show::safe(path))));
        text += &line(self.files, &format!("in all, below {}", show::safe(start)));
        text.extend((self.trash.files > 0).then(|| line(self.trash, "more in the trash")));
        text
    }

    fn json(&self) -> String {
        let row = |(path, it): &(PathBuf, Usage)| json!({ "path": path.to_string_lossy(), "bytes": it.bytes, "files": it.files });
        let largest: Value = self.largest.iter().map(row).collect();
        json!({ "total": self.files, "trash": self.trash, "largest": largest }).to_string()
    }
}
