//! Measures how fast one shared area makes a new copy of a volume in another, without the network.
//!
//! ```text
//! cargo run --release -p emberfs-rocks --example transfer -- /var/tmp/transfer --thin
//! ```

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Instant;

use bytes::Bytes;
use clap::Parser;
use emberfs_rocks::{Config, Service};
use emberfs_types::{
    Change, Edit, Entry, Epoch, ExportId, Index, Inode, InodeId, Kind, Name, Position, Record,
    ResumePoint, SessionId, StoreEvent, StoreJob, Timestamp, VolumeId, Wanted,
};

const VOLUME: VolumeId = VolumeId(1);
const FOLDER_FILES: u64 = 320;
const CHUNK_BYTES: usize = 256 << 10;
const CHUNKS_IN_FLIGHT: usize = 4;

#[derive(Parser)]
struct Args {
    /// Where to keep the source, which a later run uses again.
    dir: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    files: u64,
    /// Bytes in a file.
    #[arg(long, default_value_t = 520)]
    size: usize,
    /// Make a thin copy.
    #[arg(long)]
    thin: bool,
    /// Stage all of it first, as a full copy does.
    #[arg(long)]
    staged: bool,
}

fn main() {
    let args = Args::parse();
    let (source, mut end) = start(&args.dir.join("source"));
    if end == Index(0) {
        end = fill(&source, &args);
    }
    let scratch = tempfile::tempdir_in(&args.dir).unwrap();
    let (target, _) = start(scratch.path());
    let horizon = if args.thin { end } else { Index(0) };
    let wanted = Wanted { horizon, resume: Some(ResumePoint::default()), ..Wanted::default() };

    let (started, id) = (Instant::now(), ExportId(1));
    source.submit(StoreJob::BeginExport(id, VOLUME, wanted));
    let (mut bytes, mut in_flight, mut is_whole) = (0, 0, false);
    while !is_whole {
        source.submit(StoreJob::Export(id, CHUNK_BYTES));
        let StoreEvent::Exported(_, chunk) = next(&source) else { panic!("the export has failed") };
        (bytes, in_flight, is_whole) = (bytes + chunk.body.len(), in_flight + 1, chunk.last);
        if args.thin && !args.staged {
            target.submit(StoreJob::Forfeit(VOLUME));
        }
        target.submit(StoreJob::Import(VOLUME, chunk));
        while in_flight == CHUNKS_IN_FLIGHT || (is_whole && in_flight > 0) {
            assert!(matches!(next(&target), StoreEvent::Imported(..)));
            in_flight -= 1;
        }
    }
    let sent = started.elapsed();
    loop {
        target.submit(StoreJob::Unstage(VOLUME));
        if matches!(next(&target), StoreEvent::Unstaged(_, copy) if copy.staged.is_none()) {
            break;
        }
    }
    let took = started.elapsed();
    println!(
        "{:.0} files a second: sent in {sent:.2?}, and in place after {took:.2?}; {} bytes a file sent, and {} in the index",
        args.files as f64 / took.as_secs_f64(),
        bytes as u64 / args.files,
        source.counters().index_bytes / args.files,
    );
    show_busy_threads();
}

/// Returns how far the volume has been digested.
fn start(dir: &Path) -> (Service, Index) {
    let this = thread::current();
    let config = Config { scrub_bytes_per_second: 0, ..Config::default() };
    let (_, service, stored) = Service::start(dir, config, move || this.unpark()).unwrap();
    (service, stored.get(&VOLUME).map_or(Index(0), |copy| copy.digested.index))
}

fn next(service: &Service) -> StoreEvent {
    loop {
        match service.try_recv() {
            Some(event) => return event,
            None => thread::park(),
        }
    }
}

/// Makes folders of messages. Every other inode number is unused, as if a lock file had had it.
fn fill(service: &Service, args: &Args) -> Index {
    let (data, mut index) = (Bytes::from(vec![1; args.size]), Index(0));
    for first in (0..args.files).step_by(FOLDER_FILES as usize) {
        let dir = InodeId(2 * first + 1);
        let messages = (first..args.files.min(first + FOLDER_FILES)).map(|number| {
            let inode = InodeId(2 * number + 2);
            let name = format!("{}.M{number}P1.mx1,S={}:2,S", 1_800_000_000 + number, args.size);
            let (name, kind) = (Name::new(name.as_bytes()).unwrap(), Kind::File);
            let changes = [
                Change::PutInode(dir, attributes(Kind::Directory, 0)),
                Change::PutEntry { dir, name, entry: Entry { inode, kind } },
                Change::Write { inode, offset: 0, fresh: true },
                Change::PutInode(inode, attributes(kind, args.size as u64)),
            ];
            let body = Edit { changes: changes.into_iter().collect(), data: data.clone() }.encode();
            index = index.next();
            Record { position: Position { epoch: Epoch(1), index }, body }
        });
        service.submit(StoreJob::Digest(VOLUME, messages.collect()));
        assert!(matches!(next(service), StoreEvent::Digested(..)));
    }
    service.submit(StoreJob::Checkpoint);
    assert!(matches!(next(service), StoreEvent::Checkpointed(_)));
    index
}

fn attributes(kind: Kind, size: u64) -> Inode {
    let time = Timestamp { seconds: 1_800_000_000, nanos: 1 << 29 };
    Inode {
        kind,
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

/// Prints the processor time of each thread that has used much, since the process began.
fn show_busy_threads() {
    for task in std::fs::read_dir("/proc/self/task").unwrap() {
        let read =
            |file| std::fs::read_to_string(task.as_ref().unwrap().path().join(file)).unwrap();
        let nanos: f64 = read("schedstat").split(' ').next().unwrap().parse().unwrap();
        if nanos > 1e8 {
            println!("  {:14} {:.2} s", read("comm").trim(), nanos / 1e9);
        }
    }
}
