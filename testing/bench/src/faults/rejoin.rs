//! `bench rejoin`: a primary with a warm cache is paused, and what it cached is overwritten.
//!
//! Every fourth block of each file is left alone, so a node that fetched whole files would move a
//! third too much. The reads that test it are sent before it wakes, through descriptors that it
//! opened before it was paused. All its processes are paused, and half the reads use `sendfile`.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use emberfs_harness::Cluster;

use super::report::Report;
use super::{ClusterOptions, content, in_parallel};

const BLOCK: usize = 4096;
/// Blocks that are overwritten together. One that is kept follows them.
const RUN: u64 = 3;
const RUNS_PER_FILE: u64 = 256;
const FILE_BYTES: usize = (RUNS_PER_FILE * (RUN + 1)) as usize * BLOCK;
/// Descriptors that are kept open through the pause.
const KEPT_OPEN: u64 = 256;
/// One `sendfile` is made for so many bytes of those before the pause. The kernel would read ahead as far.
const SPREAD: usize = 64 << 10;
const CATCH_UP_TIMEOUT: Duration = Duration::from_mins(10);

/// Measures how a paused node with a stale cache rejoins, on a cluster of its own.
#[derive(Args, Debug)]
pub struct Options {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// How many cached blocks of 4 KiB are overwritten, rounded up to whole files
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    blocks: u64,
    /// The size of each node's caches, in MiB [default: twice the data]
    #[arg(long, value_name = "MB")]
    cache_mb: Option<u64>,
}

/// Runs the benchmark, and prints its figures.
pub fn run(options: &Options) -> Result<()> {
    let files = options.blocks.div_ceil(RUN * RUNS_PER_FILE);
    let twice_the_data = (2 * files * FILE_BYTES as u64) >> 20;
    let cluster = options.cluster.start(options.cache_mb.unwrap_or(twice_the_data.max(64)))?;
    let report = measure(&cluster, files).with_context(|| cluster.logs())?;
    report.print(options.cluster.json);
    Ok(())
}

#[derive(Clone, Copy)]
enum Version {
    Old,
    New,
}

/// What a file holds from a block on, up to the end of its run at most.
fn blocks(file: u64, version: Version, first: u64, count: u64) -> Vec<u8> {
    let is_new = matches!(version, Version::New) && first % (RUN + 1) < RUN;
    content::bytes(2 * file + u64::from(is_new), first * BLOCK as u64, count as usize * BLOCK)
}

fn whole(file: u64, version: Version) -> Vec<u8> {
    let each = (0..RUNS_PER_FILE * (RUN + 1)).map(|block| blocks(file, version, block, 1));
    each.collect::<Vec<_>>().concat()
}

fn verify(mount: &Path, files: u64, version: Version) -> Result<()> {
    in_parallel(files, |file| {
        let path = mount.join(file.to_string());
        ensure!(
            std::fs::read(&path)? == whole(file, version),
            "{} has wrong bytes",
            path.display()
        );
        Ok(())
    })
}

fn measure(cluster: &Cluster, files: u64) -> Result<Report> {
    let (sleeper, changed) = (cluster.mount(1), files * RUNS_PER_FILE * RUN);
    eprintln!(
        "writing {} MiB on node 1, and reading it into the cache",
        (files * FILE_BYTES as u64) >> 20
    );
    in_parallel(files, |number| {
        let file = File::create_new(sleeper.join(number.to_string()))?;
        file.write_all_at(&whole(number, Version::Old), 0)?;
        Ok(file.sync_all()?)
    })?;
    cluster.wait_until_healthy()?;
    verify(&sleeper, files, Version::Old)?;
    let open = |number: u64| Ok((number, File::open(sleeper.join(number.to_string()))?));
    let spread = (0..files).step_by(files.div_ceil(KEPT_OPEN) as usize);
    let kept_open = spread.map(open).collect::<Result<Vec<_>>>()?;
    // A kernel that cached these blocks could give them again without asking.
    in_parallel(kept_open.len() as u64, |at| {
        let file = &kept_open[at as usize].1;
        (0..FILE_BYTES as u64)
            .step_by(SPREAD)
            .try_for_each(|at| send(file, &mut [0; BLOCK], at))?;
        Ok(())
    })?;

    let received_before = received_bytes(cluster, 1)?;
    cluster.pause_whole(1)?;
    let successor = cluster.mount(cluster.wait_for_takeover(2, 1)?.primary.0);
    eprintln!("node 1 is paused; overwriting {changed} blocks");
    in_parallel(files, |number| {
        let file = File::options().write(true).open(successor.join(number.to_string()))?;
        for first in (0..RUNS_PER_FILE).map(|run| run * (RUN + 1)) {
            file.write_all_at(&blocks(number, Version::New, first, RUN), first * BLOCK as u64)?;
        }
        Ok(file.sync_all()?)
    })?;

    eprintln!("waking node 1");
    let caught_up = AtomicBool::new(false);
    let (reads, waking) = thread::scope(|scope| {
        let (caught_up, kept_open) = (&caught_up, &kept_open);
        let readers = [File::read_exact_at, send]
            .map(|read| scope.spawn(move || read_until(caught_up, kept_open, read)));
        thread::sleep(Duration::from_millis(100));
        let waking = wake(cluster);
        caught_up.store(true, Relaxed);
        (readers.map(|it| it.join().expect("no reader panics")), waking)
    });
    let [read, sent] = reads;
    let (read, sent, (woken, in_sync)) = (read?, sent?, waking?);
    let (first_answer, errors) = (read.0.max(sent.0), read.1 + sent.1);
    let moved = received_bytes(cluster, 1)? - received_before;

    eprintln!("checking every byte of node 1's copy");
    cluster.move_volume(&sleeper, 1)?;
    verify(&sleeper, files, Version::New)?;

    let mut report = Report::default();
    report.add_count("blocks overwritten", changed, None);
    report.add_count("reads that failed after waking", errors, None);
    report.add_time("waking to the first correct answer", first_answer - woken, Some(1000.0));
    report.add("waking to caught up", (in_sync - woken).as_secs_f64(), "s", Some(60.0));
    let ratio = moved as f64 / (changed * BLOCK as u64) as f64;
    report.add("all bytes received, over those changed", ratio, "x", Some(1.2));
    Ok(report)
}

/// The bytes of all messages that a node has received since its daemon started.
fn received_bytes(cluster: &Cluster, node: u32) -> Result<u64> {
    let status = cluster.status(node)?;
    let peers = status["peers"].as_array().context("the status lists no peers")?;
    peers
        .iter()
        .map(|peer| peer["received_bytes"].as_u64().context("the status lacks a count"))
        .sum()
}

/// Resumes node 1. Gives when it did, and when all three nodes held it to be in sync.
fn wake(cluster: &Cluster) -> Result<(Instant, Instant)> {
    let woken = Instant::now();
    cluster.resume_whole(1)?;
    loop {
        match cluster.wait_until_healthy() {
            Err(_) if woken.elapsed() < CATCH_UP_TIMEOUT => {}
            result => return result.map(|()| (woken, Instant::now())),
        }
    }
}

/// Reads with `sendfile`. A mount without the gate refuses that, and is then read plainly.
fn send(file: &File, bytes: &mut [u8], mut offset: u64) -> io::Result<()> {
    let (mut reader, writer) = io::pipe()?;
    match rustix::fs::sendfile(writer, file, Some(&mut offset), bytes.len()) {
        Err(rustix::io::Errno::INVAL) => file.read_exact_at(bytes, offset),
        sent => sent.map_err(io::Error::from).and_then(|_| reader.read_exact(bytes)),
    }
}

/// Reads overwritten blocks. Gives the time of the first answer, and how many reads failed.
fn read_until(
    stop: &AtomicBool,
    files: &[(u64, File)],
    read: fn(&File, &mut [u8], u64) -> io::Result<()>,
) -> Result<(Instant, u64)> {
    let (mut first_answer, mut errors) = (None, 0);
    while !stop.load(Relaxed) {
        let (number, file) = &files[rand::random_range(0..files.len())];
        let block = rand::random_range(0..RUNS_PER_FILE) * (RUN + 1) + rand::random_range(0..RUN);
        let mut found = [0; BLOCK];
        if read(file, &mut found, block * BLOCK as u64).is_err() {
            errors += 1;
        } else if *blocks(*number, Version::New, block, 1) == found {
            first_answer.get_or_insert_with(Instant::now);
        } else {
            bail!("node 1 served a stale or wrong block {block} of file {number}");
        }
        // Few enough not to count beside the bytes that catching up moves.
        thread::sleep(Duration::from_millis(4));
    }
    Ok((first_answer.context("node 1 answered no read while it caught up")?, errors))
}
