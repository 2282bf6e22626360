//! `emberfs top`: a live view of one node or of the cluster, updated every second.
//!
//! Only a background thread touches the mount, to find the paths of files. So it keeps running
//! while the node is frozen or restarting.

mod fleet;
mod names;
mod terminal;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use emberfs_admin::activity::{Busiest, Usage};
use emberfs_admin::{self as admin, Request, Response, Status};
use emberfs_types::FileId;
use serde_json::{Value, json};

use self::names::{Names, Search};
use self::terminal::{PLAIN_SIZE, Terminal};
use crate::cluster::Cluster;
use crate::{list, print, show, status};

const PERIOD: Duration = Duration::from_secs(1);
/// The rows above the tables, and those of their headings.
const FIXED_ROWS: usize = 14;
const BAR_WIDTH: usize = 20;
const FILES_SHOWN: usize = 20;

#[derive(Args)]
#[command(
    after_help = "An fsync's wait is timed inside the node, so it leaves out the trip through \
                        the kernel, and is rounded up to a bucket. A home is a directory at the top of a volume. \
                        Its figures are those of the 1,000 files that were waited for longest. Press q to quit."
)]
pub struct Arguments {
    /// A mount, or any path inside one [default: this server's mount]
    mount: Option<PathBuf>,
    /// Show the busiest nodes and volumes of the whole cluster
    #[arg(long)]
    cluster: bool,
    /// Print one screen and exit. This is the default when the output is not a terminal
    #[arg(long)]
    once: bool,
    /// Print one second's figures as JSON, and exit
    #[arg(long)]
    json: bool,
}

struct Sample {
    status: Status,
    busiest: Busiest,
    runtime_dir: PathBuf,
    /// The paths of the busiest files, as far as they are known.
    names: Names,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (mount, json) = (status::or_only_mount(arguments.mount.as_deref())?, arguments.json);
    let is_once =
        arguments.once || json || !io::stdout().is_terminal() || !io::stdin().is_terminal();
    if arguments.cluster {
        let mut watch = fleet::Watch::begin(Cluster::for_reading(&mount)?)?;
        return show_screens(is_once, |height| {
            let look = watch.look()?;
            Ok(if json { serde_json::to_string(&look)? } else { look.screen(height) })
        });
    }
    let (mut earlier, mut search) = (Sample::take(&mount)?.status, Search::default());
    show_screens(is_once, |height| {
        let mut sample = Sample::take(&mount)?;
        search.complete(&mut sample, is_once);
        let earlier = std::mem::replace(&mut earlier, sample.status.clone());
        Ok(if json { sample.json(&earlier).to_string() } else { sample.screen(&earlier, height) })
    })
}

fn show_screens(is_once: bool, mut screen: impl FnMut(usize) -> Result<String>) -> Result<()> {
    if is_once {
        // The node counts by whole seconds, from the first look on.
        thread::sleep(2 * PERIOD);
        print(&screen(PLAIN_SIZE.0)?);
        return Ok(());
    }
    let terminal = Terminal::take()?;
    loop {
        let text = screen(Terminal::size().0);
        terminal.draw(&text.unwrap_or_else(|error| format!("{error:#}").replace(". ", ".\n")))?;
        if terminal.is_left_within(PERIOD)? {
            return Ok(());
        }
    }
}

impl Sample {
    fn take(mount: &Path) -> Result<Self> {
        let (status, runtime_dir) = (status::ask(mount)?, admin::runtime_dir_of(mount)?);
        match admin::ask_at(&runtime_dir, &Request::Activity)? {
            Response::Activity(busiest) => {
                Ok(Self { status, busiest, runtime_dir, names: Names::new() })
            }
            other => Err(other.unexpected().into()),
        }
    }

    fn screen(&self, earlier: &Status, height: usize) -> String {
        let rows = height.saturating_sub(FIXED_ROWS);
        let copies = self.status.engine.replication.volumes.len().min(rows / 4);
        let each = FILES_SHOWN.min((rows - copies) / 3);
        let tables =
            [self.copies(copies), self.processes(each), self.homes(each), self.files(each)];
        format!("{}\n{}", self.summary(earlier), tables.join("\n"))
    }

    fn json(&self, earlier: &Status) -> Value {
        let row = |usage: &Usage, about: Value| {
            let mut row = about;
            row["calls"] = usage.calls.into();
            row["fsyncs"] = usage.fsyncs.into();
            row["written_bytes"] = usage.written.into();
            row["waited_seconds"] = usage.waited.as_secs_f64().into();
            row["waited_for_locks_seconds"] = usage.waited_for_locks.as_secs_f64().into();
            row
        };
        let process =
            |it: &Usage| row(it, json!({ "pid": it.pid, "command": show::command(it.pid) }));
        let home =
            |(path, it): &(PathBuf, Usage)| row(it, json!({ "path": path.to_string_lossy() }));
        let file = |(file, it): &(FileId, Usage)| {
            let path = self.names.get(file).map(|it| it.to_string_lossy());
            row(it, json!({ "inode": file.number(), "path": path }))
        };
        let fsyncs = self.status.fsyncs.since(&earlier.fsyncs);
        let [p50, p99] = [50, 99].map(|it| fsyncs.percentile(it).map(|wait| wait.as_secs_f64()));
        json!({
            "node": self.status.node,
            "fsync_p50_seconds": p50,
            "fsync_p99_seconds": p99,
            "processes": self.busiest.processes.iter().map(process).collect::<Value>(),
            "homes": self.by_home().iter().map(home).collect::<Value>(),
            "files": self.busiest.files.iter().take(FILES_SHOWN).map(file).collect::<Value>(),
        })
    }

    /// Adds up the files that have a path, by the first name below their volume's top. The most calls come first.
    fn by_home(&self) -> Vec<(PathBuf, Usage)> {
        let mut homes = BTreeMap::<_, Usage>::new();
        for (file, usage) in &self.busiest.files {
            let top = Path::new(self.status.path_of(file.volume));
            if let Some(name) =
                self.names.get(file).and_then(|it| it.strip_prefix(top).ok()?.iter().next())
            {
                homes.entry(top.join(name)).or_default().add(usage);
            }
        }
        let mut homes: Vec<_> = homes.into_iter().collect();
        homes.sort_by_key(|(_, usage)| Reverse(usage.calls));
        homes
    }

    fn summary(&self, earlier: &Status) -> String {
        let now = &self.status;
        let millis = now.uptime.saturating_sub(earlier.uptime).as_millis().max(1) as u64;
        let per_second = |count: u64| count.saturating_mul(1000) / millis;
        let rate = |read: fn(&Status) -> u64| per_second(read(now).saturating_sub(read(earlier)));
        let fsyncs = now.fsyncs.since(&earlier.fsyncs);
        let [p50, p99, max] = [50, 99, 100]
            .map(|percent| fsyncs.percentile(percent).map_or("-".into(), show::duration));
        let filled = (1..=BAR_WIDTH).filter(|&n| n as f64 <= now.journal_fill * BAR_WIDTH as f64);
        let worst = now.problems().first().map(|it| format!("! {}", status::describe(now, it)));
        format!(
            "node {} of {}, up {}, {}\n{}\n\
             fsyncs   {}/s   p50 {p50}   p99 {p99}   max {max}   failed {}/s\n\
             calls    {}/s   by library {}/s   from leases {}/s   paced {}/s\n\
             journal  [{:<BAR_WIDTH$}] {:.0}%   digest {}/s   disk {} available\n",
            now.node,
            now.cluster,
            show::uptime(now.uptime),
            format!("{:?}", now.health()).to_lowercase(),
            worst.unwrap_or_default(),
            per_second(fsyncs.count()),
            rate(|it| it.failed_fsyncs),
            rate(|it| it.engine.counters.calls),
            rate(|it| it.library.total.served),
            rate(|it| it.engine.counters.lease_hits),
            rate(|it| it.engine.counters.paced),
            "#".repeat(filled.count()),
            now.journal_fill * 100.0,
            show::size(rate(|it| it.store.digested_bytes)),
            show::size(now.space.available),
        )
    }

    /// Those that are furthest behind.
    fn copies(&self, rows: usize) -> String {
        let mut copies: Vec<_> = self.status.engine.replication.volumes.iter().collect();
        copies.sort_by_key(|copy| {
            Reverse((copy.replicas.iter().map(|it| it.lag_records).max(), copy.undigested()))
        });
        let mut text =
            String::from("ROLE       UNDIGESTED  REPLICA LAG                     VOLUME\n");
        for copy in copies.into_iter().take(rows) {
            let lags = list(copy.replicas.iter().map(|replica| match replica.lag_records {
                _ if !replica.live => format!("{}: unreachable", replica.node),
                0 => format!("{}: none", replica.node),
                _ => format!("{}: {}", replica.node, show::duration(replica.lag)),
            }));
            let role = format!("{:?}", copy.role).to_lowercase();
            let (records, path) = (copy.undigested(), self.status.path_of(copy.volume));
            let _ = writeln!(text, "{role:<9}  {records:>10}  {lags:<30}  {path}");
        }
        text
    }

    fn processes(&self, rows: usize) -> String {
        let mut text = String::from("    PID  CALLS/S  FSYNCS/S   WRITTEN/S     WAITED  COMMAND\n");
        for Usage { pid, calls, fsyncs, written, waited, .. } in
            self.busiest.processes.iter().take(rows)
        {
            let (written, waited, command) =
                (show::size(*written), show::duration(*waited), show::command(*pid));
            let _ = writeln!(
                text,
                "{pid:>7}  {calls:>7}  {fsyncs:>8}  {written:>10}  {waited:>9}  {command}"
            );
        }
        text
    }

    fn homes(&self, rows: usize) -> String {
        let mut text = String::from("         CALLS/S  FSYNCS/S   WRITTEN/S     WAITED  HOME\n");
        for (path, Usage { calls, fsyncs, written, waited, .. }) in
            self.by_home().into_iter().take(rows)
        {
            let (written, waited, path) =
                (show::size(written), show::duration(waited), show::safe(path));
            let _ = writeln!(text, "{calls:>16}  {fsyncs:>8}  {written:>10}  {waited:>9}  {path}");
        }
        text
    }

    fn files(&self, rows: usize) -> String {
        let mut text = String::from("CALLERS  CALLS/S  FSYNCS/S   FOR LOCKS     WAITED  FILE\n");
        for (file, usage) in self.busiest.files.iter().take(rows) {
            let Usage { calls, fsyncs, .. } = usage;
            let callers = if usage.shared { "several" } else { "one" };
            let [locks, waited] = [usage.waited_for_locks, usage.waited].map(show::duration);
            let name =
                self.names.get(file).map_or_else(|| format!("inode {}", file.number()), show::safe);
            let _ = writeln!(
                text,
                "{callers:>7}  {calls:>7}  {fsyncs:>8}  {locks:>10}  {waited:>9}  {name}"
            );
        }
        text
    }
}
