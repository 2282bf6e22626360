//! One mailbox process of `bench takeover`.
//!
//! It alternates between a delivery and a read, each on one of its own mailboxes, and prints a line
//! for each as it ends. So what was confirmed to it is known even if it is killed.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use serde::{Deserialize, Serialize};

use super::content;

const MESSAGE: std::ops::RangeInclusive<usize> = 1024..=8192;
/// Mailboxes in one directory.
pub(super) const FAN_OUT: u64 = 1000;

/// What the benchmark tells a process.
#[derive(Args, Debug)]
pub struct Options {
    mount: PathBuf,
    /// Its mailboxes are those that leave this remainder.
    index: u64,
    processes: u64,
    mailboxes: u64,
    /// Deliveries a second, by all processes together.
    rate: f64,
}

/// One delivery or read.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Sample {
    pub mailbox: u64,
    /// The mailbox's size when it was opened.
    pub found: Option<u64>,
    /// For a delivery, the size that its fsync confirmed.
    pub confirmed: Option<u64>,
    /// For a read, the time from open to the last byte.
    pub read: Option<Duration>,
    pub fsync: Duration,
    pub longest_call: Duration,
    pub wrong_bytes: bool,
    pub error: Option<String>,
}

impl Sample {
    fn call<T>(&mut self, call: impl FnOnce() -> T) -> (T, Duration) {
        let start = Instant::now();
        let result = call();
        let took = start.elapsed();
        self.longest_call = self.longest_call.max(took);
        (result, took)
    }

    fn open(&mut self, mount: &Path, write: bool) -> io::Result<(File, u64)> {
        let path = mailbox_path(mount, self.mailbox);
        let file = self.call(|| File::options().read(true).write(write).open(path)).0?;
        let size = self.call(|| file.metadata()).0?.len();
        self.found = Some(size);
        Ok((file, size))
    }

    fn deliver(&mut self, mount: &Path) -> io::Result<()> {
        let (file, size) = self.open(mount, true)?;
        let message = content::bytes(self.mailbox, size, rand::random_range(MESSAGE));
        self.call(|| file.write_all_at(&message, size)).0?;
        let synced;
        (synced, self.fsync) = self.call(|| file.sync_all());
        synced?;
        self.confirmed = Some(size + message.len() as u64);
        self.call(|| drop(file));
        Ok(())
    }

    fn read_latest(&mut self, mount: &Path) -> io::Result<()> {
        let start = Instant::now();
        let (file, size) = self.open(mount, false)?;
        let offset = size.saturating_sub(*MESSAGE.end() as u64);
        let mut latest = vec![0; (size - offset) as usize];
        self.call(|| file.read_exact_at(&mut latest, offset)).0?;
        self.read = Some(start.elapsed());
        self.wrong_bytes = latest != content::bytes(self.mailbox, offset, latest.len());
        self.call(|| drop(file));
        Ok(())
    }
}

pub(super) fn mailbox_path(mount: &Path, mailbox: u64) -> PathBuf {
    mount.join(format!("{}/{mailbox}", mailbox / FAN_OUT))
}

/// Works until standard input ends.
pub fn run(options: &Options) -> Result<()> {
    let told_to_stop = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    let own = (options.mailboxes - options.index).div_ceil(options.processes);
    let period = Duration::from_secs_f64(options.processes as f64 / options.rate);
    let mut due = Instant::now() + period.mul_f64(rand::random());
    for step in [Sample::deliver, Sample::read_latest].iter().cycle() {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        if told_to_stop.is_finished() {
            break;
        }
        due += period / 2;
        // The logarithm of the rank is uniform, which is Zipf's law.
        #[expect(clippy::cast_sign_loss, reason = "a power of a positive number")]
        let rank = (((own + 1) as f64).powf(rand::random()) as u64).clamp(1, own) - 1;
        let mailbox = rank * options.processes + options.index;
        let mut sample = Sample { mailbox, ..Sample::default() };
        sample.error = step(&mut sample, &options.mount).err().map(|error| error.to_string());
        io::stdout().write_all((serde_json::to_string(&sample)? + "\n").as_bytes())?;
    }
    Ok(())
}
