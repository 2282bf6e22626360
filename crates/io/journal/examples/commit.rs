//! Times commits on three journals in one directory, with no network and no file system above.
//!
//! `cargo run --release -p emberfs-journal --example commit -- DIR RATE SECONDS`
//!
//! As in the floor, a record of 1 to 8 KB is committed when the first journal and one other have
//! flushed it. `RATE` is Poisson arrivals a second, or 0 to keep 40 records outstanding.

use std::collections::VecDeque;
use std::error::Error;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use emberfs_journal::{FileJournal, Options};
use emberfs_types::{Epoch, Index, Journal, JournalEntry, Position, Record, VolumeId};

const WRITERS: usize = 40;

static POSTED: AtomicU64 = AtomicU64::new(0);
static FLUSHED: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];
static OVER: AtomicBool = AtomicBool::new(false);

/// Appends what is posted, and releases what is 1,000 records old. Returns the time of each append.
fn core(mut journal: FileJournal, flushed: &AtomicU64) -> Vec<Duration> {
    let data: Bytes = (0..8192).map(|_| rand::random::<u8>()).collect();
    let (mut appended, mut waiting, mut times) = (0, VecDeque::new(), Vec::new());
    while !OVER.load(SeqCst) {
        for index in appended + 1..=POSTED.load(SeqCst) {
            let position = Position { epoch: Epoch(1), index: Index(index) };
            let body = data.slice(..1024 + index as usize * 2749 % 7169);
            let entry = JournalEntry::Record(Record { position, body });
            let began = Instant::now();
            let Ok(mark) = journal.append(VolumeId::ROOT, &entry) else { break };
            times.push(began.elapsed());
            waiting.push_back((mark, index));
            appended = index;
            if index % 1000 == 0 {
                journal.release(VolumeId::ROOT, Index(index - 1000));
            }
        }
        journal.start_flush();
        let durable = journal.flushed().expect("the disk works");
        while let Some((_, index)) = waiting.pop_front_if(|(mark, _)| *mark <= durable) {
            flushed.store(index, SeqCst);
        }
    }
    times
}

fn post(rate: f64, seconds: f64) -> Vec<Duration> {
    let (mut outstanding, mut waits) = (VecDeque::new(), Vec::new());
    let mut due = Instant::now();
    let end = due + Duration::from_secs_f64(seconds);
    while let now = Instant::now()
        && now < end
    {
        if outstanding.len() < WRITERS && now >= due {
            outstanding.push_back((POSTED.fetch_add(1, SeqCst) + 1, now));
            if rate > 0.0 {
                due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
            }
        }
        let [first, second, third] = FLUSHED.each_ref().map(|flushed| flushed.load(SeqCst));
        let committed = first.min(second.max(third));
        while let Some((_, began)) = outstanding.pop_front_if(|(index, _)| *index <= committed) {
            waits.push(began.elapsed());
        }
    }
    OVER.store(true, SeqCst);
    waits
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let [p50, p99] = [50, 99].map(|p| times[times.len() * p / 100].as_secs_f64() * 1e6);
    format!("p50 {p50:.1} p99 {p99:.1} µs")
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, dir, rate, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: commit DIR RATE SECONDS".into());
    };
    let (rate, seconds) = (rate.parse()?, seconds.parse()?);
    let (mut cores, mut opening) = (Vec::new(), Duration::ZERO);
    for (number, flushed) in FLUSHED.iter().enumerate() {
        let (dir, began) = (Path::new(dir).join(number.to_string()), Instant::now());
        let options = Options { polls: true, ..Options::default() };
        let (journal, recovery) = FileJournal::open(&dir, options)?;
        opening = opening.max(began.elapsed());
        drop(recovery);
        cores.push(thread::spawn(move || core(journal, flushed)));
    }
    let waits = post(rate, seconds);
    let appends = cores.into_iter().flat_map(|core| core.join().expect("no panic")).collect();
    let rate = waits.len() as f64 / seconds;
    let (commit, append) = (percentiles(waits), percentiles(appends));
    println!("{rate:.0}/s, commit {commit}, append {append}, open {opening:.0?}");
    Ok(())
}
