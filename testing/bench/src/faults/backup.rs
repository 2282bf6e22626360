//! `bench backup`: times a full and an incremental backup to a real S3 server, a restore, and the
//! effect on deliveries.
//!
//! Each mailbox is a file with one message, and the data is incompressible, which is the worst case
//! for the bytes uploaded. The restored mailbox is a Maildir whose messages arrived among all the
//! others, so no two of them are adjacent in the backup.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use emberfs_harness::{Cluster, S3Server};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use serde_json::Value;

use super::report::Report;
use super::{ClusterOptions, in_parallel};
use crate::load::progress;
use crate::message::Id;

const MAILBOXES_PER_DIRECTORY: u64 = 256;
/// One mailbox in so many changes between the two backups.
const CHANGED_ONE_IN: u64 = 100;
const CACHE_MB: u64 = 512;
const SAMPLE_EVERY: Duration = Duration::from_millis(50);

/// Measures backup and restore, on a cluster and an S3 server of its own.
#[derive(Args, Debug)]
pub struct Options {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The parent directory for the S3 server's objects. It should be on another disk
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    objects_dir: PathBuf,
    /// How many processors the S3 server has to itself, since a real one runs on other machines. With
    /// 0 it shares all of them with the nodes [default: a quarter]
    #[arg(long, value_name = "N")]
    s3_cpus: Option<usize>,
    /// How many mailboxes the volume has
    #[arg(long, default_value_t = 750_000, value_parser = value_parser!(u64).range(1000..))]
    mailboxes: u64,
    /// The number of messages in the mailbox that is restored
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u64).range(1..=1000))]
    messages: u64,
    /// How long to measure deliveries, first without and then during a backup
    #[arg(long, default_value_t = 20)]
    seconds: u32,
}

/// Runs the benchmark, and prints its figures.
pub fn run(options: &Options) -> Result<()> {
    let allowed = sched_getaffinity(Pid::this())?;
    let cpus: Vec<_> =
        (0..CpuSet::count()).filter(|&cpu| allowed.is_set(cpu) == Ok(true)).collect();
    let apart = options.s3_cpus.unwrap_or(cpus.len() / 4);
    ensure!(apart < cpus.len(), "--s3-cpus must leave the nodes one of {} processors", cpus.len());
    let (theirs, ours) = cpus.split_at(apart);
    run_on(if apart == 0 { ours } else { theirs })?;
    let server = S3Server::start(&options.objects_dir)?;
    run_on(ours)?;
    let cluster = options.cluster.start(CACHE_MB)?;
    let bench = Bench { options, cluster: &cluster, server: &server };
    bench.measure().with_context(|| cluster.logs())?.print(options.cluster.json);
    Ok(())
}

/// Confines the main thread, and so whatever it starts from now on, to these processors.
fn run_on(cpus: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().try_for_each(|&cpu| set.set(cpu))?;
    Ok(sched_setaffinity(Pid::this(), &set)?)
}

struct Bench<'a> {
    options: &'a Options,
    cluster: &'a Cluster,
    server: &'a S3Server,
}

/// The bytes of a message. `round` tells apart those of one mailbox.
fn message(round: u32, number: u64) -> Vec<u8> {
    Id { run: 0, writer: round, sequence: number }.mail()
}

fn mailbox(number: u64) -> PathBuf {
    format!("mbox/{}/{number}", number / MAILBOXES_PER_DIRECTORY).into()
}

fn draw_bar(what: &str, done: u64, total: u64) {
    let filled = (done.min(total) * 40 / total.max(1)) as usize;
    progress(&format!("{what} [{:<40}] {}%", "#".repeat(filled), filled * 100 / 40));
}

impl Bench<'_> {
    fn measure(&self) -> Result<Report> {
        let mut report = Report::default();
        let bytes = self.populate()?;
        self.backup(&["init"], &[])?;
        self.full_backup(bytes, &mut report)?;
        self.incremental_backup(&mut report)?;
        self.restore(&mut report)?;
        self.time_mail(&mut report)?;
        self.backup(&["verify"], &[])?;
        Ok(report)
    }

    /// Runs `emberfs backup`, and returns its JSON.
    fn backup(&self, arguments: &[&str], paths: &[&Path]) -> Result<Value> {
        let mut command = self.cluster.command();
        command.arg("backup").args(arguments).args(paths).envs(self.server.variables());
        command.args(["--json", "--repo", &format!("s3://{}", S3Server::BUCKET), "--key-file"]);
        json_of(command.arg(self.cluster.dir().join("key")))
    }

    /// Returns how many bytes it has written.
    fn populate(&self) -> Result<u64> {
        let (Options { mailboxes, messages, .. }, top) = (self.options, self.cluster.mount(1));
        eprintln!("making {mailboxes} mailboxes");
        fs::create_dir_all(top.join("maildir/cur"))?;
        for first in (0..*mailboxes).step_by(MAILBOXES_PER_DIRECTORY as usize) {
            fs::create_dir_all(top.join(mailbox(first)).parent().expect("it is in a directory"))?;
        }
        let (bytes, done) = (AtomicU64::new(0), AtomicU64::new(0));
        let write = |path: PathBuf, mail: Vec<u8>| {
            bytes.fetch_add(mail.len() as u64, Relaxed);
            fs::write(top.join(path), mail)
        };
        in_parallel(mailboxes.div_ceil(MAILBOXES_PER_DIRECTORY), |directory| {
            let first = directory * MAILBOXES_PER_DIRECTORY;
            for number in first..(first + MAILBOXES_PER_DIRECTORY).min(*mailboxes) {
                write(mailbox(number), message(0, number))?;
                let (nth, rest) =
                    (number / (mailboxes / messages), number % (mailboxes / messages));
                if rest == 0 && nth < *messages {
                    write(format!("maildir/cur/{nth}").into(), message(2, nth))?;
                }
            }
            draw_bar("mailboxes", done.fetch_add(MAILBOXES_PER_DIRECTORY, Relaxed), *mailboxes);
            Ok(())
        })?;
        progress("");
        self.cluster.wait_until_healthy()?;
        // Otherwise the backup would be timed against the write-back of all this.
        nix::unistd::syncfs(File::open(self.cluster.dir())?)?;
        Ok(bytes.into_inner())
    }

    fn full_backup(&self, bytes: u64, report: &mut Report) -> Result<()> {
        eprintln!("taking a full backup of {} MB", bytes / 1_000_000);
        let usage = |node| Usage::of(self.cluster.pid(node)?);
        let sample = || self.cluster.nodes().map(usage).collect::<Result<Vec<_>>>();
        let mut samples = vec![sample()?];
        let began = Instant::now();
        let (backup, took) = thread::scope(|scope| {
            let run = || self.backup(&["run"], &[&self.cluster.mount(1)]);
            let backup = scope.spawn(move || run().map(|it| (it[0].clone(), began.elapsed())));
            while !backup.is_finished() {
                thread::sleep(SAMPLE_EVERY);
                samples.push(sample()?);
                let nodes = samples[samples.len() - 1].iter().zip(&samples[0]);
                let read = nodes.map(|(now, before)| now.read - before.read).max();
                draw_bar("full backup", read.unwrap_or(0), bytes);
            }
            backup.join().expect("the backup's thread does not panic")
        })?;
        progress("");
        ensure!(number(&backup["bytes"])? == bytes, "the backup has the wrong size: {backup}");
        let node = number(&backup["node"])? as usize - 1;
        let samples: Vec<_> = samples.iter().map(|nodes| nodes[node]).collect();
        let gigabytes = bytes as f64 / 1e9;
        report.add(
            "full backup, a GB (5 s is 200 MB/s)",
            took.as_secs_f64() / gigabytes,
            "s",
            Some(5.0),
        );
        let cpu = samples[samples.len() - 1].cpu_seconds - samples[0].cpu_seconds;
        report.add("the node's CPU time, a GB", cpu / gigabytes, "s", None);
        let added = |some: &[Usage]| {
            let peak = some.iter().map(|usage| usage.memory).max().unwrap_or(0);
            peak.saturating_sub(samples[0].memory) as f64 / 1e6
        };
        let (early, late) = samples.split_at(samples.len() / 4);
        report.add("memory added, in its first quarter", added(early), "MB", None);
        report.add("memory added, in the rest", added(late), "MB", None);
        Ok(())
    }

    fn incremental_backup(&self, report: &mut Report) -> Result<()> {
        let (top, count) = (self.cluster.mount(1), self.options.mailboxes.div_ceil(CHANGED_ONE_IN));
        eprintln!("delivering to {count} mailboxes, and taking another backup");
        in_parallel(count, |nth| {
            let number = nth * CHANGED_ONE_IN;
            let mut file = File::options().append(true).open(top.join(mailbox(number)))?;
            Ok(file.write_all(&message(1, number))?)
        })?;
        let changed: usize = (0..count).map(|nth| message(1, nth * CHANGED_ONE_IN).len()).sum();
        let began = Instant::now();
        let backup = self.backup(&["run"], &[&top])?;
        report.add("incremental backup", began.elapsed().as_secs_f64(), "s", None);
        let ratio = number(&backup[0]["uploaded_bytes"])? as f64 / changed as f64;
        report.add("bytes uploaded, to those changed", ratio, "x", Some(2.0));
        Ok(())
    }

    fn restore(&self, report: &mut Report) -> Result<()> {
        eprintln!("restoring a Maildir, and then everything");
        let (into, began) = (self.cluster.dir().join("maildir"), Instant::now());
        let restored = self.backup(&["restore", "/maildir", "--into"], &[&into])?;
        report.add("one Maildir restored", began.elapsed().as_secs_f64(), "s", Some(2.0));
        let ratio =
            number(&restored["downloaded_bytes"])? as f64 / number(&restored["bytes"])? as f64;
        report.add("bytes downloaded, to its size", ratio, "x", None);
        for nth in 0..self.options.messages {
            ensure!(
                fs::read(into.join(format!("cur/{nth}")))? == message(2, nth),
                "{nth} is wrong"
            );
        }

        let (all, began) = (tempfile::tempdir_in(&self.options.objects_dir)?, Instant::now());
        let restored = self.backup(&["restore", "/", "--into"], &[all.path()])?;
        let gigabytes = number(&restored["bytes"])? as f64 / 1e9;
        report.add(
            "everything restored, a GB",
            began.elapsed().as_secs_f64() / gigabytes,
            "s",
            None,
        );
        in_parallel(self.options.mailboxes, |number| {
            let rounds = if number % CHANGED_ONE_IN == 0 { 0..2 } else { 0..1 };
            let expected: Vec<_> = rounds.flat_map(|it| message(it, number)).collect();
            ensure!(fs::read(all.path().join(mailbox(number)))? == expected, "{number} is wrong");
            Ok(())
        })
    }

    /// Delivers at one server's share of Larkspur's load, through the library.
    fn time_mail(&self, report: &mut Report) -> Result<()> {
        let (top, seconds) = (self.cluster.mount(1), self.options.seconds.to_string());
        let p99 = || {
            let mut command = Command::new(env::current_exe()?);
            command.args([
                "bench",
                "mail",
                "--json",
                "--rate",
                "1667",
                "--seconds",
                &seconds,
                "--dir",
            ]);
            let timed =
                json_of(command.arg(top.join("load")).env("LD_PRELOAD", self.cluster.preload()?))?;
            ensure!(timed["errors"] == 0, "deliveries have failed: {}", timed["first_error"]);
            timed["p99_us"].as_f64().context("the report has no p99")
        };
        eprintln!("timing mail without a backup, and then during full backups");
        let alone = p99()?;
        let beside = thread::scope(|scope| {
            let mail = scope.spawn(p99);
            while !mail.is_finished() {
                self.backup(&["run", "--full"], &[&top])?;
            }
            mail.join().expect("the mail's thread does not panic")
        })?;
        report.add("mail's p99, without a backup", alone / 1e3, "ms", None);
        report.add("mail's p99, during a full backup", beside / 1e3, "ms", None);
        report.add("the second, to the first", beside / alone, "x", Some(1.5));
        Ok(())
    }
}

/// What a daemon has used.
#[derive(Clone, Copy)]
struct Usage {
    read: u64,
    memory: u64,
    cpu_seconds: f64,
}

impl Usage {
    fn of(pid: u32) -> Result<Self> {
        let file = |name| fs::read_to_string(format!("/proc/{pid}/{name}"));
        let after = |text: &str, label: &str, skip| -> Result<u64> {
            let word = text.rsplit_once(label).and_then(|(_, it)| it.split_whitespace().nth(skip));
            Ok(word.with_context(|| format!("/proc has no {label}"))?.parse()?)
        };
        let stat = file("stat")?;
        Ok(Self {
            read: after(&file("io")?, "rchar:", 0)?,
            memory: after(&file("status")?, "RssAnon:", 0)? << 10,
            cpu_seconds: (after(&stat, ")", 11)? + after(&stat, ")", 12)?) as f64 / 100.0,
        })
    }
}

fn json_of(command: &mut Command) -> Result<Value> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn number(value: &Value) -> Result<u64> {
    value.as_u64().with_context(|| format!("{value} is not a number"))
}
