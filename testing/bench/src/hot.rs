//! `bench hot`: many processes on one file, such as a folder's index.
//!
//! Under a lock, the file begins with a count of its records, and each writer puts its own where the
//! count says. A lock that lets two in, or a stale read of the count, overwrites a record.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use serde::{Deserialize, Serialize};

use crate::load::{self, Common, Operation, Pace};
use crate::message::{self, Checked, Id, Sent};
use crate::summary::Summary;
use crate::sys::{self, Lock};
use crate::worker;

const COUNT: u64 = size_of::<u64>() as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Style {
    /// Append and fsync
    Append,
    /// Lock with fcntl, read, modify, write, fsync and unlock
    Lock,
}

/// The options of `bench hot`.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
#[group(skip)]
pub struct Options {
    /// Where to keep the file; repeat it to reach the same directory through several mounts
    #[arg(long = "dir", required = true, value_name = "PATH")]
    dirs: Vec<PathBuf>,
    /// What each process does
    #[arg(long, value_enum, default_value_t = Style::Append)]
    style: Style,
    /// How many processes there are, shared evenly among the mounts
    #[arg(long, default_value_t = 300, value_parser = value_parser!(u32).range(1..=4096))]
    processes: u32,
    /// The length of a record
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u32).range(24..=1 << 20))]
    bytes: u32,
    /// With the lock style, the number of writes for each record
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=24))]
    pieces: u32,
    #[command(flatten)]
    common: Common,
}

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    summary: Summary,
    /// The operations of the slowest process, as a share of the mean.
    fairness: f64,
    checked: Checked,
    options: &'a Options,
}

pub fn run(options: &Options) -> Result<()> {
    let run: u64 = rand::random();
    let paths: Vec<_> = options.dirs.iter().map(|dir| dir.join(format!("hot-{run:x}"))).collect();
    fs::create_dir_all(&options.dirs[0])?;
    let file = File::create_new(&paths[0])?;
    if options.style == Style::Lock {
        file.write_all_at(&0u64.to_le_bytes(), 0)?;
    }
    file.sync_all()?;
    drop(file);
    File::open(&options.dirs[0])?.sync_all()?;

    let jobs = (0..options.processes).zip(paths.iter().cycle()).map(|(writer, path)| {
        worker::Job::Hot(Job { options: options.clone(), path: path.clone(), run, writer })
    });
    let [measured] = load::measure(&[jobs.collect()], options.common)?;

    let sent: Vec<_> = message::sent(run, &measured.outcomes).collect();
    let mut checked = Checked::default();
    for path in &paths {
        checked.add(check(path, options, &sent).with_context(|| path.display().to_string()));
    }
    let mean = measured.counts.iter().sum::<u64>() as f64 / f64::from(options.processes);
    let slowest = measured.counts.iter().min().copied().unwrap_or(0);
    let fairness = if slowest == 0 { 0.0 } else { slowest as f64 / mean };
    let report = Report { summary: measured.summary, fairness, checked, options };
    if options.common.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        let what = match options.style {
            Style::Append => "append, fsync",
            Style::Lock => "lock, read, write, fsync, unlock",
        };
        report.summary.print(&format!("{what}: {} processes on one file", options.processes));
        println!("  {:<14}the slowest process got {fairness:.2} of the mean", "fairness");
        report.checked.print();
    }
    report.checked.verdict()?;
    Ok(fs::remove_file(&paths[0])?)
}

fn check(path: &Path, options: &Options, sent: &[Sent]) -> Result<Checked> {
    let mut file = BufReader::with_capacity(1 << 17, File::open(path)?);
    let len = |_| options.bytes as usize;
    if options.style == Style::Append {
        return message::check(file, sent, len);
    }
    let mut count = [0; COUNT as usize];
    file.read_exact(&mut count)?;
    let count = u64::from_le_bytes(count);
    // A writer that failed may have left a record beyond the count.
    let checked = message::check(file.take(count.saturating_mul(options.bytes.into())), sent, len)?;
    ensure!(checked.messages == count, "{} records are counted as {count}", checked.messages);
    Ok(checked)
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Job {
    options: Options,
    path: PathBuf,
    run: u64,
    writer: u32,
}

impl Job {
    pub fn run(self) -> Result<()> {
        let file = self.open().with_context(|| format!("cannot open {}", self.path.display()))?;
        let common = self.options.common;
        load::drive(
            Update { job: self, file: Some(file), record: Vec::new() },
            Pace::FLAT_OUT,
            common,
        )
    }

    fn open(&self) -> io::Result<File> {
        let append = self.options.style == Style::Append;
        File::options().read(true).write(true).append(append).open(&self.path)
    }
}

struct Update {
    job: Job,
    /// Closed after an error, which also gives up the lock.
    file: Option<File>,
    record: Vec<u8>,
}

impl Operation for Update {
    fn prepare(&mut self, sequence: u64) -> io::Result<usize> {
        let Job { options, run, writer, .. } = &self.job;
        Id { run: *run, writer: *writer, sequence }
            .compose(options.bytes as usize, &mut self.record);
        Ok(self.record.len())
    }

    fn perform(&mut self) -> io::Result<()> {
        let mut file = self.file.take().map_or_else(|| self.job.open(), Ok)?;
        match self.job.options.style {
            Style::Append => {
                message::append(&mut file, &self.record)?;
                file.sync_all()?;
            }
            Style::Lock => {
                sys::set_lock(&file, Lock::Exclusive)?;
                let mut count = [0; COUNT as usize];
                file.read_exact_at(&mut count, 0)?;
                let count = u64::from_le_bytes(count);
                let mut offset = COUNT + count * self.record.len() as u64;
                let piece = self.record.len().div_ceil(self.job.options.pieces as usize);
                for piece in self.record.chunks(piece) {
                    file.write_all_at(piece, offset)?;
                    offset += piece.len() as u64;
                }
                file.write_all_at(&(count + 1).to_le_bytes(), 0)?;
                file.sync_all()?;
                sys::set_lock(&file, Lock::None)?;
            }
        }
        self.file = Some(file);
        Ok(())
    }
}
