//! `emberfs du`: the largest directories, from the indexes of the volumes' primaries.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use emberfs_admin::usage::{DEPTH_MAX, List, Query, Report, TOP_MAX};
use emberfs_admin::{self as admin, Request};
use emberfs_types::{FileId, Usage};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::{index, links, print, show, status};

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
    /// Print every one of them as a line of JSON, as it comes
    #[arg(long, conflicts_with = "top")]
    all: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// The scan of one volume.
struct Scan {
    path: PathBuf,
    dir: FileId,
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
    let scans = arguments.scans(&cluster, &path)?;
    let tops: BTreeSet<_> = scans.iter().map(|(scan, _)| scan.path.clone()).collect();
    let (count, mut totals, mut ended, mut failed) = (scans.len(), Totals::default(), 0, 0);
    index::ask_all(&cluster.config.runtime_dir(), scans, None, |scan, answer, is_last| {
        show::progress("");
        match answer {
            Ok(page) if arguments.all => {
                // A volume's top gets its line from its own scan.
                let below = scan.rows(&page).filter(|(it, _)| !tops.contains(it));
                let own = (is_last && scan.path != path).then(|| (scan.path.clone(), page.total));
                let lines: Vec<_> = below.chain(own).map(|it| json_row(&it).to_string()).collect();
                if !lines.is_empty() {
                    print(&lines.join("\n"));
                }
            }
            Ok(report) => totals.add(scan, &report, &path, arguments.top),
            Err(error) => {
                eprintln!("emberfs: cannot measure {}: {error:#}", show::safe(&scan.path));
                failed += 1;
            }
        }
        ended += usize::from(is_last);
        show::progress(&format!("{ended} of {count} volumes"));
    });
    show::progress("");
    if !arguments.all {
        print(&if arguments.json { totals.json() } else { totals.table(&path) });
    }
    ensure!(failed == 0, "{failed} of {count} volumes are missing from these figures");
    Ok(())
}

impl Arguments {
    fn scans(&self, cluster: &Cluster, path: &Path) -> Result<Vec<(Scan, Request)>> {
        let found = fs::metadata(path).with_context(|| show::safe(path))?;
        ensure!(found.is_dir(), "{} is not a directory", show::safe(path));
        let scan = |path, node, dir: FileId| {
            let request = if self.all {
                index::first_page(node, dir.volume, List::Directories(dir.inode, self.depth))
            } else {
                Request::Usage(
                    node,
                    Query { id: rand::random(), dir, depth: self.depth, top: self.top },
                )
            };
            (Scan { path, dir }, request)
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
    fn rows(&self, report: &Report) -> impl Iterator<Item = (PathBuf, Usage)> {
        report.largest.iter().map(|(it, usage)| (self.path.join(OsStr::from_bytes(it)), *usage))
    }
}

fn json_row((path, usage): &(PathBuf, Usage)) -> Value {
    json!({ "path": path.to_string_lossy(), "bytes": usage.bytes, "files": usage.files })
}

impl Totals {
    fn add(&mut self, scan: &Scan, report: &Report, start: &Path, top: u16) {
        self.files = self.files.plus(report.total);
        if scan.dir == FileId::root_of(scan.dir.volume) {
            self.trash = self.trash.plus(report.trash);
        }
        // That leaves out the empty directory which a volume covers.
        self.largest.extend(scan.rows(report).filter(|(_, usage)| usage.files > 0));
        self.largest.extend((scan.path != start).then(|| (scan.path.clone(), report.total)));
        self.largest.sort_by_cached_key(|(path, it)| (Reverse((it.bytes, it.files)), path.clone()));
        self.largest.truncate(top.into());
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
        let largest: Value = self.largest.iter().map(json_row).collect();
        json!({ "total": self.files, "trash": self.trash, "largest": largest }).to_string()
    }
}
