//! `emberfs top`: a live view of one node, updated every second.
//!
//! Only a background thread touches the mount, to find the paths of files. So it keeps running
//! while the node is frozen or restarting.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::fs;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use emberfs_admin::activity::{Busiest, Usage};
use emberfs_admin::{self as admin, Request, Response, Status};
use emberfs_types::FileId;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::termios::{self, OptionalActions, Termios};

use crate::paths::Paths;
use crate::{list, print, show, status};

const PERIOD: Duration = Duration::from_secs(1);
/// The rows and columns of a screen that is printed, or whose size is unknown.
const PLAIN_SIZE: (usize, usize) = (40, 200);
/// The rows above the tables, and those of their headings.
const FIXED_ROWS: usize = 12;
const BAR_WIDTH: usize = 20;
/// So that naming a file takes a moment even in a process with very many open.
const DESCRIPTORS_MAX: usize = 1024;
/// How long one search for paths may list directories, and how often one may begin.
const SEARCH_TIME: Duration = Duration::from_secs(3);
const SEARCH_EVERY: Duration = Duration::from_secs(10);

#[derive(Args)]
#[command(
    after_help = "An fsync's wait is timed inside the node, so it leaves out the trip through \
                        the kernel, and is rounded up to a bucket. Press q to quit."
)]
pub struct Arguments {
    /// A mount, or any path inside one [default: this server's mount]
    mount: Option<PathBuf>,
    /// Print one screen and exit. This is the default when the output is not a terminal
    #[arg(long)]
    once: bool,
}

struct Sample {
    status: Status,
    busiest: Busiest,
    /// The paths of the busiest files, as far as they are known.
    names: Names,
}

type Names = BTreeMap<FileId, String>;

/// Searches for the paths of busy files that no process has open in the kernel. Those are the files
/// that were closed at once, or opened through the library.
#[derive(Default)]
struct Search {
    found: Names,
    running: Option<JoinHandle<Names>>,
    began: Option<Instant>,
}

impl Search {
    /// Adds the paths that have been found to the sample, and begins to look for the others.
    fn complete(&mut self, sample: &mut Sample, wait: bool) {
        let files: Vec<_> = sample.busiest.files.iter().map(|(file, _)| *file).collect();
        let is_due = self.began.is_none_or(|began| began.elapsed() >= SEARCH_EVERY);
        let unnamed: Vec<_> =
            files.iter().copied().filter(|file| !sample.names.contains_key(file)).collect();
        if is_due && self.running.is_none() && !unnamed.is_empty() {
            let status = sample.status.clone();
            self.running = Some(thread::spawn(move || Self::find(&status, &unnamed)));
            self.began = Some(Instant::now());
        }
        if let Some(search) = self.running.take_if(|search| wait || search.is_finished()) {
            self.found = search.join().expect("it does not panic");
        }
        for (file, name) in &self.found {
            sample.names.entry(*file).or_insert_with(|| name.clone());
        }
    }

    fn find(status: &Status, files: &[FileId]) -> Names {
        let (began, mut names) = (Instant::now(), Names::new());
        for placement in &status.placements {
            let volume = placement.volume;
            let inodes: BTreeSet<_> =
                files.iter().filter(|file| file.volume == volume).map(|file| file.inode).collect();
            if !inodes.is_empty() {
                let left = SEARCH_TIME.saturating_sub(began.elapsed());
                for (inode, path) in Paths::find(&status.mount, placement, inodes, left).found() {
                    let name = inside(&path, &status.mount);
                    names.extend(name.map(|name| (FileId { volume, inode }, name)));
                }
            }
        }
        names
    }
}

pub fn run(Arguments { mount, once }: &Arguments) -> Result<()> {
    let mount = status::or_only_mount(mount.as_deref())?;
    let (mut earlier, mut search) = (Sample::take(&mount)?, Search::default());
    if *once || !io::stdout().is_terminal() || !io::stdin().is_terminal() {
        // The node counts by whole seconds, from the first look on.
        thread::sleep(2 * PERIOD);
        let mut sample = Sample::take(&mount)?;
        search.complete(&mut sample, true);
        print(&sample.screen(&earlier.status, PLAIN_SIZE.0));
        return Ok(());
    }
    let terminal = Terminal::take()?;
    terminal.draw(&earlier.screen(&earlier.status, Terminal::size().0))?;
    while !terminal.is_left_within(PERIOD)? {
        match Sample::take(&mount) {
            Ok(mut sample) => {
                search.complete(&mut sample, false);
                terminal.draw(&sample.screen(&earlier.status, Terminal::size().0))?;
                earlier = sample;
            }
            Err(error) => terminal.draw(&format!("{error:#}").replace(". ", ".\n"))?,
        }
    }
    Ok(())
}

impl Sample {
    fn take(mount: &Path) -> Result<Self> {
        let status = status::ask(mount)?;
        match admin::ask(mount, &Request::Activity)? {
            Response::Activity(busiest) => {
                let name = |(file, usage): &(FileId, Usage)| {
                    Some((*file, name_in(usage.pid, *file, &status.mount)?))
                };
                let names = busiest.files.iter().filter_map(name).collect();
                Ok(Self { status, busiest, names })
            }
            other => Err(other.unexpected().into()),
        }
    }

    fn screen(&self, earlier: &Status, height: usize) -> String {
        let rows = height.saturating_sub(FIXED_ROWS);
        let copies = self.status.engine.replication.volumes.len().min(rows / 3);
        let processes = (rows - copies) / 2;
        let tables = [self.copies(copies), self.processes(processes), self.files(processes)];
        format!("{}\n{}", self.summary(earlier), tables.join("\n"))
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

    fn files(&self, rows: usize) -> String {
        let mut text = String::from("CALLERS  CALLS/S  FSYNCS/S   FOR LOCKS     WAITED  FILE\n");
        for (file, usage) in self.busiest.files.iter().take(rows) {
            let Usage { calls, fsyncs, .. } = usage;
            let callers = if usage.shared { "several" } else { "one" };
            let [locks, waited] = [usage.waited_for_locks, usage.waited].map(show::duration);
            let name =
                self.names.get(file).cloned().unwrap_or_else(|| format!("inode {}", file.number()));
            let _ = writeln!(
                text,
                "{callers:>7}  {calls:>7}  {fsyncs:>8}  {locks:>10}  {waited:>9}  {name}"
            );
        }
        text
    }
}

/// A node knows its files only by number. The kernel knows the names of those that are open.
fn name_in(pid: u32, file: FileId, mount: &Path) -> Option<String> {
    let wanted = format!("ino:\t{}", file.number());
    fs::read_dir(format!("/proc/{pid}/fd")).ok()?.take(DESCRIPTORS_MAX).flatten().find_map(|fd| {
        let path = fs::read_link(fd.path()).ok()?;
        let name = inside(&path, mount)?;
        let about = fs::read_to_string(format!("/proc/{pid}/fdinfo/{}", fd.file_name().display()));
        about.ok()?.lines().any(|line| line == wanted).then_some(name)
    })
}

/// A path as the cluster names it, made safe for a terminal.
fn inside(path: &Path, mount: &Path) -> Option<String> {
    let bytes = path.strip_prefix(mount).ok()?.as_os_str().as_encoded_bytes();
    Some(format!("/{}", bytes.escape_ascii()))
}

/// The terminal's other screen, and its keys as they are pressed, until this is dropped.
struct Terminal(Termios);

impl Terminal {
    fn take() -> io::Result<Self> {
        let before = termios::tcgetattr(io::stdin())?;
        let mut raw = before.clone();
        raw.make_raw();
        termios::tcsetattr(io::stdin(), OptionalActions::Now, &raw)?;
        write!(io::stdout(), "\x1b[?1049h\x1b[?25l")?;
        Ok(Self(before))
    }

    fn size() -> (usize, usize) {
        let size = termios::tcgetwinsize(io::stdout()).ok().filter(|size| size.ws_row > 0);
        size.map_or(PLAIN_SIZE, |size| (size.ws_row.into(), size.ws_col.into()))
    }

    #[expect(clippy::unused_self, reason = "only whoever has taken the terminal may draw")]
    fn draw(&self, screen: &str) -> io::Result<()> {
        let (rows, columns) = Self::size();
        let fit = |line: &str| {
            let style = if line.chars().any(char::is_lowercase) || line.is_empty() {
                ""
            } else {
                "\x1b[7m"
            };
            format!("\x1b[2K{style}{line:<columns$.columns$}\x1b[0m")
        };
        let lines: Vec<_> = screen.lines().take(rows).map(fit).collect();
        write!(io::stdout(), "\x1b[H{}\x1b[J", lines.join("\r\n"))?;
        io::stdout().flush()
    }

    /// Whether q or Ctrl-C is pressed, or the terminal goes away.
    #[expect(clippy::unused_self, reason = "keys arrive one by one only while it is taken")]
    fn is_left_within(&self, span: Duration) -> Result<bool> {
        let (input, mut keys) = (io::stdin(), [0; 64]);
        if poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&span.try_into()?))? == 0 {
            return Ok(false);
        }
        let pressed = rustix::io::read(&input, &mut keys)?;
        Ok(pressed == 0 || keys.contains(&b'q') || keys.contains(&3))
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        let _ = write!(io::stdout(), "\x1b[?25h\x1b[?1049l").and_then(|()| io::stdout().flush());
        let _ = termios::tcsetattr(io::stdin(), OptionalActions::Now, &self.0);
    }
}
