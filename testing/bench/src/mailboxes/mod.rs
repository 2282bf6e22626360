//! Loads in which each worker owns a share of the mailboxes.
//!
//! A worker knows exactly what its mailboxes hold, so it checks every listing, search and read as
//! it goes, and reads everything back at the end. Any error or wrong answer fails the run.
//!
//! Traffic is skewed within each share. Two workers never use the same mailbox: Dovecot sleeps for
//! 100 ms or more when a Maildir's dotlock is taken, and those sleeps would hide the file system.

mod aged;
mod imap;
mod lmtp;
mod maildir;

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

use crate::load::{self, Common, Operation, Pace};
use crate::message::{Checked, Id};
use crate::summary::Summary;
use crate::worker;

pub const ZIPF_EXPONENT: f64 = 0.99;
const MAILBOXES_PER_DIRECTORY: usize = 256;
/// Dovecot's homes are spread over this many directories, `00` to `31`, which may be volumes.
pub const HOME_DIRECTORIES: usize = 32;

/// The options that these loads share.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
#[group(skip)]
pub struct Options {
    /// Where to keep the mailboxes; repeat it to spread them over several volumes
    #[arg(long = "dir", required = true, value_name = "PATH")]
    pub dirs: Vec<PathBuf>,
    /// How many client processes there are
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..=4096))]
    pub processes: u32,
    /// How many mailboxes to make before the run
    #[arg(long, default_value_t = 2000)]
    pub mailboxes: u32,
    /// Operations per second over all processes, arriving at random; 0 is unlimited
    #[arg(long, default_value_t = 0)]
    pub rate: u32,
    /// Leave the mail where it is, instead of removing it once it is checked
    #[arg(long)]
    pub keep: bool,
    #[command(flatten)]
    pub common: Common,
}

/// What the workers do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Load {
    Maildir,
    Aged,
    Lmtp,
    Imap,
}

/// Where a Dovecot listens.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Server {
    pub lmtp: SocketAddr,
    pub imap: SocketAddr,
}

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub summary: Summary,
    checked: Checked,
}

impl Options {
    /// Runs a load that works on the files directly, and prints its report.
    pub fn run(&self, load: Load) -> Result<()> {
        let name = format!("run-{:08x}", rand::random::<u32>());
        let dirs: Vec<_> = self.dirs.iter().map(|dir| dir.join(&name)).collect();
        for dir in &dirs {
            fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        }
        self.print(load, &Self { dirs: dirs.clone(), ..self.clone() }.measure(load, None)?)?;
        Ok(dirs.iter().filter(|_| !self.keep).try_for_each(fs::remove_dir_all)?)
    }

    pub fn measure(&self, load: Load, server: Option<Server>) -> Result<Report> {
        ensure!(self.mailboxes >= self.processes, "each process needs a mailbox of its own");
        let (rate, of, seed) = (self.rate.into(), self.processes, rand::random());
        let job = |turn| {
            let pace = Pace { rate, turn, of, seed, closed_loop: false, ..Pace::FLAT_OUT };
            worker::Job::Mailboxes(Job { options: self.clone(), load, server, pace })
        };
        let [measured] = load::measure(&[(0..of).map(job).collect()], self.common)?;
        let mut checked = Checked::default();
        measured.outcomes.into_iter().for_each(|outcome| checked.add(Ok(outcome.checked)));
        Ok(Report { summary: measured.summary, checked })
    }

    /// Prints a report, and then fails if it shows anything wrong.
    pub fn print(&self, load: Load, report: &Report) -> Result<()> {
        if self.common.json {
            println!("{}", serde_json::to_string(report)?);
        } else {
            let title = match load {
                Load::Maildir => "Maildir operations",
                Load::Aged => "open, append, fsync, close on an aged store",
                Load::Lmtp => "LMTP deliveries",
                Load::Imap => "IMAP commands",
            };
            let Self { processes, mailboxes, .. } = self;
            report.summary.print(&format!("{title}: {processes} processes, {mailboxes} mailboxes"));
            report.checked.print();
        }
        report.verdict()
    }
}

impl Report {
    pub fn verdict(&self) -> Result<()> {
        match &self.summary.first_error {
            Some(error) => bail!("an operation failed: {error}"),
            None => self.checked.verdict(),
        }
    }
}

/// One worker's part in a load.
#[derive(Debug, Serialize, Deserialize)]
pub struct Job {
    options: Options,
    load: Load,
    server: Option<Server>,
    pace: Pace,
}

impl Job {
    pub fn run(self) -> Result<()> {
        let (share, server) = (Share::new(&self), self.server.context("this load needs Dovecot"));
        match self.load {
            Load::Maildir => self.drive(maildir::Mix::populate(share)?),
            Load::Aged => self.drive(aged::Churn::populate(share)?),
            Load::Lmtp => self.drive(lmtp::Client::populate(share, server?)?),
            Load::Imap => self.drive(imap::Client::populate(share, server?)?),
        }
    }

    fn drive(&self, operation: impl Operation) -> Result<()> {
        // Otherwise the run would be timed against the write-back of the new mailboxes.
        nix::unistd::syncfs(File::open(&self.options.dirs[0])?)?;
        load::drive(operation, self.pace, self.options.common)
    }
}

/// The mailboxes of one worker, indexed from 0, and its source of new messages.
struct Share {
    dirs: Vec<PathBuf>,
    workers: usize,
    len: usize,
    popularity: Zipf<f64>,
    rng: SmallRng,
    last: Id,
}

impl Share {
    fn new(Job { options, pace, .. }: &Job) -> Self {
        let len = (options.mailboxes - pace.turn).div_ceil(pace.of);
        let last = Id { run: pace.seed, writer: pace.turn, sequence: 0 };
        Self {
            dirs: options.dirs.clone(),
            workers: pace.of as usize,
            len: len as usize,
            popularity: Zipf::new(len.into(), ZIPF_EXPONENT).expect("a share is not empty"),
            rng: SmallRng::from_rng(&mut last.rng("choices")),
            last,
        }
    }

    /// Chooses a mailbox by popularity.
    #[expect(clippy::cast_sign_loss, reason = "ranks start at 1")]
    fn pick(&mut self) -> usize {
        self.rng.sample(self.popularity) as usize - 1
    }

    fn new_message(&mut self) -> Id {
        self.last.sequence += 1;
        self.last
    }

    /// A new message for Dovecot, whose number no other worker uses.
    fn new_text_message(&mut self) -> emberfs_mail::Message {
        let id = self.new_message();
        emberfs_mail::Message(id.sequence * self.workers as u64 + u64::from(id.writer))
    }

    /// A mailbox's number among those of all workers.
    fn number(&self, mailbox: usize) -> usize {
        mailbox * self.workers + self.last.writer as usize
    }

    fn path(&self, mailbox: usize) -> PathBuf {
        let (number, dirs) = (self.number(mailbox), self.dirs.len());
        let group = number / dirs / MAILBOXES_PER_DIRECTORY;
        self.dirs[number % dirs].join(format!("{group}/{number}"))
    }

    /// The Dovecot user who owns a mailbox. The first two digits name the directory of their home.
    fn user(&self, mailbox: usize) -> String {
        let number = self.number(mailbox);
        format!("{:02}user{number}", number % HOME_DIRECTORIES)
    }
}

pub fn to_io(result: Result<()>) -> io::Result<()> {
    result.map_err(|error| io::Error::other(format!("{error:#}")))
}
