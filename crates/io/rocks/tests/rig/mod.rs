//! A running store that a test can wait on, and small disks to put it on.

#![allow(dead_code, reason = "each test binary uses its own part")]

#[path = "../../../../core/store/tests/support/mod.rs"]
pub mod support;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use emberfs_rocks::{Config, OpenError, Reader, Service};
use emberfs_types::{Block, ExportId, Index, StoreEvent, StoreJob, StoredCopy, VolumeId, Wanted};
use support::{History, VOLUME};

pub const MIB: usize = 1 << 20;

/// Long enough that only a hang takes it.
const HANG_TIMEOUT: Duration = Duration::from_secs(90);

pub struct Store {
    pub service: Service,
    pub reader: Reader,
    pub stored: BTreeMap<VolumeId, StoredCopy>,
    /// How many records have been submitted.
    pub submitted: usize,
    /// The events that were not waited for.
    pub others: Vec<StoreEvent>,
    pub keeps_change_log: bool,
}

impl Store {
    pub fn start(dir: &Path) -> Self {
        Self::try_start(dir).unwrap()
    }

    pub fn try_start(dir: &Path) -> Result<Self, OpenError> {
        Self::with_cache(dir, 16 * MIB)
    }

    pub fn with_cache(dir: &Path, cache_bytes: usize) -> Result<Self, OpenError> {
        Self::with_config(dir, config(cache_bytes))
    }

    pub fn with_config(dir: &Path, config: Config) -> Result<Self, OpenError> {
        let (reader, service, stored) = Service::start(&dir.join("shared"), config, || {})?;
        let submitted = stored.get(&VOLUME).map_or(0, |copy| copy.digested.index.0 as usize);
        Ok(Self { service, reader, stored, submitted, others: Vec::new(), keeps_change_log: false })
    }

    /// Submits the records that are new.
    pub fn submit(&mut self, history: &History) {
        for records in history.records[self.submitted..].chunks(16) {
            self.service.submit(if self.keeps_change_log {
                StoreJob::DigestAhead(VOLUME, records.to_vec(), Index(u64::MAX))
            } else {
                StoreJob::Digest(VOLUME, records.to_vec())
            });
        }
        self.submitted = history.records.len();
    }

    pub fn digest(&mut self, history: &History) {
        self.submit(history);
        self.wait_for(&StoreEvent::Digested(VOLUME, history.records.last().unwrap().position));
    }

    pub fn checkpoint(&mut self) {
        self.service.submit(StoreJob::Checkpoint);
        self.wait(|event| matches!(event, StoreEvent::Checkpointed(_)));
    }

    pub fn import_from(&mut self, source: &mut Self, wanted: Wanted) {
        let id = ExportId(1);
        source.service.submit(StoreJob::BeginExport(id, VOLUME, wanted));
        loop {
            source.service.submit(StoreJob::Export(id, usize::MAX));
            let event = source.wait(|event| matches!(event, StoreEvent::Exported(..)));
            let StoreEvent::Exported(_, chunk) = event else { unreachable!() };
            if self.service.space().low {
                self.service.submit(StoreJob::Forfeit(VOLUME));
            }
            self.service.submit(StoreJob::Import(VOLUME, chunk.clone()));
            self.wait(|event| matches!(event, StoreEvent::Imported(..)));
            if chunk.last {
                self.unstage();
                self.submitted = chunk.snapshot.index.0 as usize;
                return source.service.submit(StoreJob::EndExport(id));
            }
        }
    }

    /// Repairs these blocks and all lost rows. Returns the size of the patches that it took.
    pub fn repair_from(&mut self, source: &mut Self, blocks: &[Block]) -> usize {
        let (mut patch, mut bytes) = (None, 0);
        loop {
            self.service.submit(StoreJob::Repair(VOLUME, blocks.to_vec(), patch));
            let event = self.wait(|event| matches!(event, StoreEvent::Inspected(..)));
            let StoreEvent::Inspected(_, report) = event else { unreachable!() };
            if report.blocks.is_empty() && !report.has_lost_rows {
                return bytes;
            }
            source.service.submit(StoreJob::ReadPatch(VOLUME, ExportId(1), report.request));
            let event = source.wait(|event| matches!(event, StoreEvent::PatchRead(..)));
            let StoreEvent::PatchRead(.., Some(read)) = event else { panic!("{event:?}") };
            assert!(!read.body.is_empty());
            bytes += read.body.len();
            patch = Some(read);
        }
    }

    pub fn unstage(&mut self) {
        loop {
            self.service.submit(StoreJob::Unstage(VOLUME));
            let event = self.wait(|event| matches!(event, StoreEvent::Unstaged(..)));
            if matches!(event, StoreEvent::Unstaged(VOLUME, copy) if copy.staged.is_none()) {
                return;
            }
        }
    }

    pub fn wait_for(&mut self, wanted: &StoreEvent) {
        self.wait(|event| event == wanted);
    }

    pub fn wait(&mut self, wanted: impl Fn(&StoreEvent) -> bool) -> StoreEvent {
        let mut found = None;
        eventually(|| {
            self.others.extend(std::iter::from_fn(|| self.service.try_recv()));
            found = self.others.iter().position(&wanted);
            found.is_some()
        });
        self.others.remove(found.unwrap())
    }

    pub fn check(&self, history: &History) {
        history.check(&self.reader, self.submitted);
    }
}

/// Settings with which the scrub soon finds any damage.
pub fn config(cache_bytes: usize) -> Config {
    Config {
        cache_bytes,
        log_bytes: 4 * MIB,
        scrub_bytes_per_second: 50 << 20,
        scrub_rest: Duration::from_millis(100),
        ..Config::default()
    }
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < HANG_TIMEOUT, "it never happened");
        thread::sleep(Duration::from_micros(300));
    }
}

/// A file system that is detached as soon as it is mounted, so that no test can leave it behind.
pub struct Mounted(File);

impl Mounted {
    pub fn tmpfs(bytes: usize) -> Self {
        Self::new(&["-t", "tmpfs", "-o", &format!("size={bytes}"), "tmpfs"])
    }

    pub fn image(image: &Path) -> Self {
        Self::new(&["-o", "loop", image.to_str().unwrap()])
    }

    fn new(source: &[&str]) -> Self {
        let point = tempfile::tempdir().unwrap();
        run(Command::new("mount").args(source).arg(point.path()));
        let root = File::open(point.path());
        run(Command::new("umount").arg("--lazy").arg(point.path()));
        Self(root.unwrap())
    }

    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }
}

pub fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?} failed; it needs root");
}

/// The files in one of a store's directories whose names contain `part`, in order.
pub fn files(dir: &Path, sub: &str, part: &str) -> Vec<PathBuf> {
    files_in(&dir.join("shared").join(sub), part)
}

/// The files in `dir` whose names contain `part`, in order.
pub fn files_in(dir: &Path, part: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(dir).unwrap().map(|file| file.unwrap());
    let named = all.filter(|file| file.file_name().to_str().unwrap().contains(part));
    let mut files: Vec<_> = named.map(|file| file.path()).collect();
    files.sort();
    files
}

pub fn flip(path: &Path, at: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[!byte[0]], at).unwrap();
}
