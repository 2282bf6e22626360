//! Measures the shared area alone: how fast it takes mail, what that costs the disk and a journal
//! on the same disk, and how fast it is read afterwards.
//!
//! ```text
//! cargo run --release -p emberfs-rocks --example intake -- /var/tmp --nodes 3 --rate 400
//! ```

use std::collections::VecDeque;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use emberfs_rocks::{Config, Reader, Service};
use emberfs_types::{
    Change, Cookie, Edit, Entry, Epoch, Index, Inode, InodeId, Kind, Name, Position, Record,
    SessionId, StoreEvent, StoreJob, Timestamp, VolumeId,
};
use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

const VOLUMES: usize = 32;
const DIGEST_BYTES: usize = 1 << 20;

#[derive(Parser)]
struct Args {
    /// Where to make a temporary directory.
    dir: PathBuf,
    /// How many stores share the disk.
    #[arg(long, default_value_t = 1)]
    nodes: usize,
    /// Megabytes for each.
    #[arg(long, default_value_t = 1500)]
    megabytes: usize,
    /// Megabytes a second for each, if not flat out.
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 750_000)]
    files: usize,
    /// Bytes in an append.
    #[arg(long, default_value_t = 4500)]
    size: usize,
    /// Instead, pass this many names through one directory, listing it as they go.
    #[arg(long)]
    churn: Option<u64>,
    /// Keep no change log, to see what it costs.
    #[arg(long)]
    no_change_log: bool,
}

fn main() {
    let args = Args::parse();
    let scratch = tempfile::tempdir_in(&args.dir).unwrap();
    let dirs: Vec<_> = (0..args.nodes).map(|node| scratch.path().join(node.to_string())).collect();
    if let Some(names) = args.churn {
        return churn(&dirs[0], names);
    }

    let journal = File::create(scratch.path().join("journal")).unwrap();
    for page in 0..4096 {
        journal.write_all_at(&[1; 4096], page * 4096).unwrap();
    }
    journal.sync_all().unwrap();
    let (idle, ()) = beside_a_journal(&journal, || thread::sleep(Duration::from_secs(1)));

    let (before, started) = (costs(), Instant::now());
    let (busy, mut nodes) = beside_a_journal(&journal, || {
        thread::scope(|scope| {
            let nodes: Vec<_> = dirs.iter().map(|dir| scope.spawn(|| fill(dir, &args))).collect();
            nodes.into_iter().map(|node| node.join().unwrap()).collect::<Vec<_>>()
        })
    });
    let (took, after) = (started.elapsed().as_secs_f64(), costs());
    let mail = (args.nodes * args.megabytes) as f64 * 1e6;
    println!(
        "intake {:.0} MB/s a node, {:.2} bytes written a byte, {:.2} CPU seconds a GB, peak {} MB",
        args.megabytes as f64 / took,
        (after.written - before.written).saturating_sub(busy.len() * 4096) as f64 / mail,
        (after.cpu_ticks - before.cpu_ticks) as f64 / 100.0 / (mail / 1e9),
        after.peak_kilobytes / 1024,
    );
    show("journal flush, idle", &idle);
    show("journal flush, busy", &busy);

    let (node, sizes) = nodes.swap_remove(0);
    read_back(&node.reader, &sizes, args.size);
    drop(node);
    let started = Instant::now();
    let _node = Node::start(&dirs[0]);
    println!("opened again in {:.0?}", started.elapsed());
}

/// Stands in for the engine: keeps a journal's worth of records in flight, and asks for checkpoints.
struct Node {
    service: Service,
    reader: Reader,
    ends: [Position; VOLUMES],
    submitted: usize,
    requested: usize,
    durable: usize,
    checkpoints: VecDeque<usize>,
    undigested: usize,
    keeps_change_log: bool,
}

impl Node {
    fn start(dir: &Path) -> Self {
        let this = thread::current();
        let (reader, service, _) =
            Service::start(dir, Config::default(), move || this.unpark()).unwrap();
        let (ends, checkpoints) = Default::default();
        let [submitted, requested, durable, undigested] = [0; 4];
        Self {
            service,
            reader,
            ends,
            submitted,
            requested,
            durable,
            checkpoints,
            undigested,
            keeps_change_log: true,
        }
    }

    fn digest(&mut self, volume: usize, edits: impl Iterator<Item = Edit>) {
        let journal = Config::default().log_bytes;
        let records = edits.map(|edit| {
            let (end, body) = (&mut self.ends[volume], edit.encode());
            *end = Position { epoch: Epoch(1), index: end.index.next() };
            self.submitted += body.len();
            Record { position: *end, body }
        });
        let (volume, records) = (VolumeId(volume as u32), records.collect());
        self.service.submit(if self.keeps_change_log {
            StoreJob::DigestAhead(volume, records, Index(u64::MAX))
        } else {
            StoreJob::Digest(volume, records)
        });
        self.undigested += 1;
        if self.submitted - self.requested >= journal / 4 {
            self.checkpoint();
        }
        self.wait_until(|node| node.submitted - node.durable < journal);
    }

    fn checkpoint(&mut self) {
        self.service.submit(StoreJob::Checkpoint);
        self.requested = self.submitted;
        self.checkpoints.push_back(self.submitted);
    }

    fn wait_until(&mut self, done: impl Fn(&Self) -> bool) {
        loop {
            match self.service.try_recv() {
                Some(StoreEvent::Digested(..)) => self.undigested -= 1,
                Some(StoreEvent::Checkpointed(_)) => {
                    self.durable = self.checkpoints.pop_front().unwrap();
                }
                Some(event) => panic!("{event:?}"),
                None if done(self) => return,
                None => thread::park(),
            }
        }
    }
}

/// Appends to files at random, and returns their sizes.
fn fill(dir: &Path, args: &Args) -> (Node, Vec<u64>) {
    let (mut node, mut rng) = (Node::start(dir), SmallRng::seed_from_u64(1));
    node.keeps_change_log = !args.no_change_log;
    let mut noise = vec![0; 1 << 20];
    rng.fill_bytes(&mut noise);
    let (noise, mut sizes) = (Bytes::from(noise), vec![0; args.files]);
    let (started, per_digest) = (Instant::now(), DIGEST_BYTES / args.size);
    for digest in 0..args.megabytes * 1_000_000 / args.size / per_digest {
        if let Some(rate) = args.rate {
            let due = (digest * per_digest * args.size) as f64 / (rate * 1e6);
            thread::sleep(Duration::from_secs_f64(due).saturating_sub(started.elapsed()));
        }
        let volume = digest % VOLUMES;
        let appends = (0..per_digest).map(|_| {
            let file = rng.random_range(0..args.files / VOLUMES) * VOLUMES + volume;
            let (inode, offset) = (place(file).1, sizes[file]);
            sizes[file] += args.size as u64;
            let write = Change::Write { inode, offset, fresh: true };
            let from = rng.random_range(0..noise.len() - args.size);
            let changes = [write, Change::PutInode(inode, attributes(sizes[file]))].into();
            Edit { changes, data: noise.slice(from..from + args.size) }
        });
        node.digest(volume, appends);
    }
    node.checkpoint();
    node.wait_until(|node| node.checkpoints.is_empty());
    (node, sizes)
}

fn read_back(reader: &Reader, sizes: &[u64], size: usize) {
    let mut rng = SmallRng::seed_from_u64(2);
    let mut files = std::iter::repeat_with(|| rng.random_range(0..sizes.len()));
    let files: Vec<_> = files.by_ref().filter(|&file| sizes[file] > 0).take(100_000).collect();
    let (mut bytes, name) = (vec![0; size], Name::new(b"absent").unwrap());
    let measure = |what: &str, call: &mut dyn FnMut(VolumeId, InodeId)| {
        let mut times = histogram();
        for (volume, inode) in files.iter().map(|&file| place(file)) {
            time(&mut times, || call(volume, inode));
        }
        show(what, &times);
    };
    measure("inode", &mut |volume, inode| assert!(reader.inode(volume, inode).unwrap().is_some()));
    measure("absent name", &mut |volume, dir| {
        assert_eq!(reader.entry(volume, dir, &name), Ok(None));
    });
    measure("read", &mut |volume, inode| reader.read(volume, inode, 0, &mut bytes).unwrap());
}

/// Each name outlives the digest that made it, and a hundred are there at any time.
fn churn(dir: &Path, names: u64) {
    let (mut node, mut times) = (Node::start(dir), histogram());
    let (dir, entry) = (InodeId::ROOT, Entry { inode: InodeId(2), kind: Kind::File });
    let name = |number: u64| Name::new(format!("1800000000.M{number}P1.mail").as_bytes()).unwrap();
    for first in (100..names + 100).step_by(100) {
        let edits = (first..first + 100).map(|number| {
            let put = Change::PutEntry { dir, name: name(number), entry };
            let changes = [put, Change::RemoveEntry { dir, name: name(number - 100) }].into();
            Edit { changes, data: Bytes::new() }
        });
        node.digest(0, edits);
        node.wait_until(|node| node.undigested == 0);
        let list = || node.reader.list(VolumeId(0), dir, Cookie::START, 1000).unwrap().len();
        time(&mut times, || assert_eq!(list(), 100));
        thread::sleep(Duration::from_millis(5));
    }
    show("listing", &times);
}

/// Flushes a page every millisecond or so while `work` runs.
fn beside_a_journal<T>(journal: &File, work: impl FnOnce() -> T) -> (Histogram<u64>, T) {
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        let flusher = scope.spawn(|| {
            let mut times = histogram();
            for page in (0..4096).cycle().take_while(|_| !done.load(Relaxed)) {
                journal.write_all_at(&[2; 4096], page * 4096).unwrap();
                time(&mut times, || journal.sync_data().unwrap());
                thread::sleep(Duration::from_micros(500));
            }
            times
        });
        let result = work();
        done.store(true, Relaxed);
        (flusher.join().unwrap(), result)
    })
}

fn place(file: usize) -> (VolumeId, InodeId) {
    (VolumeId((file % VOLUMES) as u32), InodeId((file / VOLUMES) as u64 + 2))
}

fn attributes(size: u64) -> Inode {
    let time = Timestamp { seconds: 1_800_000_000, nanos: 1 << 29 };
    Inode {
        kind: Kind::File,
        mode: 0o600,
        uid: 1000,
        gid: 1000,
        links: 1,
        device: 0,
        size,
        stored: size,
        atime: time,
        mtime: time,
        ctime: time,
        parent: InodeId::ROOT,
        writer: SessionId(1),
        has_xattrs: false,
    }
}

struct Costs {
    written: u64,
    cpu_ticks: u64,
    peak_kilobytes: u64,
}

fn costs() -> Costs {
    let word = |file: &str, after: &str, nth: usize| -> u64 {
        let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap();
        text.split_once(after).unwrap().1.split_whitespace().nth(nth).unwrap().parse().unwrap()
    };
    Costs {
        written: word("io", "write_bytes:", 0),
        cpu_ticks: word("stat", ")", 11) + word("stat", ")", 12),
        peak_kilobytes: word("status", "VmHWM:", 0),
    }
}

fn histogram() -> Histogram<u64> {
    Histogram::new(3).unwrap()
}

fn time(times: &mut Histogram<u64>, call: impl FnOnce()) {
    let started = Instant::now();
    call();
    times.record(started.elapsed().as_nanos() as u64).unwrap();
}

fn show(what: &str, times: &Histogram<u64>) {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|at| times.value_at_quantile(at) as f64 / 1e3);
    println!("{what:20} p50 {p50:8.1}  p99 {p99:8.1}  max {max:9.1} µs");
}
