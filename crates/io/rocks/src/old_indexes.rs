//! Keeps trying the rows that a rebuild could not read, because a sector may fail only for a while (R18).
//!
//! An old index whose gaps came from read errors is tried until no copy has lost rows. For the first day, unless
//! space is tight, the store also spares what those rows may need: the segments, and the tables that a
//! [splice](crate::splice) has left in both indexes. The operator may delete an old index at any time.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use emberfs_store::{Address, Gap, Medium, PackId, Reread, Rows, ShelfError, View};
use emberfs_types::{Damage, VolumeId};
use rocksdb::{DB, ErrorKind, Options, ReadOptions};

use crate::config::{Config, Sizes};
use crate::disk::Scan;
use crate::maintenance::{TICK, succeeded};
use crate::rebuild::tolerant_options;
use crate::segments::SnapshotPin;
use crate::service::Shared;
use crate::{Disk, Snapshot, lock, sync_parent};

/// This directory has a note for each old index that is tried, with the same name. It lists the shared tables.
const NOTES: &str = "old-indexes";

/// An erasure waits for the segments that are spared, so this must be well within its slack.
const SPARE_FOR: Duration = Duration::from_hours(24);

/// A bad sector can hold up its disk, so the pause between tries grows with the time since the start.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_hours(1);
const PAUSE_SHARE: u32 = 16;

/// A try needs few of the tables.
const CACHE_BYTES: usize = 8 << 20;
const OPEN_FILES_MAX: i32 = 64;

/// Whether the disk failed to read any of the `gaps` of the closed index `old`. Wrong bytes do not pass.
pub fn may_recover(old: &Path, options: &Options, gaps: &[Gap]) -> bool {
    let Ok(index) = DB::open_for_read_only(options, old, false) else { return true };
    gaps.iter().any(|gap| {
        let first = [gap.after.as_deref().unwrap_or_default(), &[0]].concat();
        let mut rows = Scan::new(&index, ReadOptions::default(), &first[..]..&[u8::MAX]);
        !rows.step().is_err_and(|error| error.kind() == ErrorKind::Corruption)
    })
}

/// Has the store in `dir` try the index `old`. Its `shared` files are deleted when they are no longer spared.
pub fn add(dir: &Path, old: &Path, shared: &[PathBuf]) -> io::Result<()> {
    let notes = dir.join(NOTES);
    fs::create_dir_all(&notes)?;
    let mut note = File::create(notes.join(old.file_name().unwrap_or_default()))?;
    shared.iter().try_for_each(|file| writeln!(note, "{}", file.display()))?;
    note.sync_all()?;
    File::open(&notes)?.sync_all()?;
    sync_parent(&notes)
}

/// The old indexes of one store.
pub struct OldIndexes {
    all: Vec<OldIndex>,
    options: Options,
}

struct OldIndex {
    path: PathBuf,
    note: PathBuf,
    /// Set while its segments and shared tables are spared.
    pin: Option<SnapshotPin>,
}

impl OldIndexes {
    /// Call this before the store frees the segments that no row names.
    pub fn find(dir: &Path, disk: &Disk, sizes: Sizes) -> io::Result<Self> {
        let mut options =
            tolerant_options(&Config { cache_bytes: CACHE_BYTES, ..Config::default() }, sizes)?;
        options.set_max_open_files(OPEN_FILES_MAX);
        let notes = fs::read_dir(dir.join(NOTES)).into_iter().flatten().map_while(Result::ok);
        let all = notes.map(|note| OldIndex {
            path: dir.with_file_name(note.file_name()),
            note: note.path(),
            pin: Some(disk.snapshot().pin),
        });
        Ok(Self { all: all.collect(), options })
    }

    /// Tries each until it is deleted or not needed, or the service stops.
    pub fn run(&mut self, shared: &Shared) {
        let (started, mut next_try, mut turn) = (Instant::now(), Instant::now(), 0);
        while !self.all.is_empty() && shared.sleep(TICK) {
            if Instant::now() >= next_try {
                self.all.iter().for_each(|old| old.reread(shared, &self.options, turn));
                let pause = (started.elapsed() / PAUSE_SHARE).clamp(PAUSE_MIN, PAUSE_MAX);
                (next_try, turn) = (Instant::now() + pause, turn + 1);
            }
            let is_whole =
                with_lost_rows(shared).is_empty() && succeeded(shared, shared.disk.make_durable());
            let is_tight = lock(&shared.space_monitor).is_tight();
            self.all.retain_mut(|old| {
                let is_done = is_whole || matches!(old.path.try_exists(), Ok(false));
                if is_done || is_tight || old.age() > SPARE_FOR {
                    old.stop_sparing();
                }
                if is_done {
                    // A note that stays is removed after the next start.
                    _ = fs::remove_file(&old.note);
                }
                !is_done
            });
        }
    }
}

impl OldIndex {
    fn reread(&self, shared: &Shared, options: &Options, turn: usize) {
        let Ok(index) = DB::open_for_read_only(options, &self.path, false) else { return };
        let step = |volume| {
            let old = OldView { index: &index, now: shared.medium.snapshot() };
            let Some(rows) = Reread::read(&old.now, &old, volume, turn) else { return Ok(false) };
            lock(&shared.writer).take_back(rows)
        };
        for volume in with_lost_rows(shared) {
            while shared.sleep(Duration::ZERO) && !shared.space().low {
                let outcome = step(volume);
                if !succeeded(shared, outcome.map(drop)) || outcome == Ok(false) {
                    break;
                }
                tracing::info!(%volume, "lost rows have been read from the old index");
            }
        }
    }

    fn age(&self) -> Duration {
        let written = fs::metadata(&self.note).and_then(|it| it.modified());
        written.map_or(Duration::ZERO, |it| it.elapsed().unwrap_or_else(|ahead| ahead.duration()))
    }

    fn stop_sparing(&mut self) {
        if self.pin.take().is_some() {
            for file in fs::read_to_string(&self.note).unwrap_or_default().lines() {
                // It may be gone since an earlier start.
                _ = fs::remove_file(self.path.join(file));
            }
        }
    }
}

fn with_lost_rows(shared: &Shared) -> Vec<VolumeId> {
    let copies = lock(&shared.writer).stored().into_iter();
    copies.filter_map(|(volume, copy)| copy.has_lost_rows.then_some(volume)).collect()
}

/// The rows of an old index, with the blobs that the store has now. One that has gone fails its checksum.
struct OldView<'a> {
    index: &'a DB,
    now: Snapshot,
}

impl View for OldView<'_> {
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage> {
        Ok(self.index.get_pinned(key).map_err(|_| Damage::Store)?.map(|value| read(&value)))
    }

    fn scan(&self, keys: Range<&[u8]>) -> impl Rows {
        OldRows(Scan::new(self.index, ReadOptions::default(), keys))
    }

    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        self.now.load(address, into)
    }

    fn load_cold(&self, pack: PackId, offset: u64, into: &mut [u8]) -> Result<(), ShelfError> {
        self.now.load_cold(pack, offset, into)
    }
}

/// A scan whose errors are not logged as damage to the index that is in use.
struct OldRows<'a>(Scan<'a>);

impl Rows for OldRows<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>, Damage> {
        self.0.step().map_err(|_| Damage::Store)
    }
}
