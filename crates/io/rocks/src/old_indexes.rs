//! Keeps trying the rows that a rebuild could not read, because a disk's fault may pass (R18).
//!
//! Invariant: while a row is lost, the store deletes nothing that an old index needs to give it back. That is
//! the segments and packs which the row may name, and the tables that a [splice](crate::splice) has left in
//! both indexes. Neither time nor a full disk ends this. Only the operator does, by deleting the old index.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use emberfs_store::{
    Address, LostContents, Medium, Pack, PackId, PackName, Packs, Reread, Rows, ShelfError, Tiered,
    View,
};
use emberfs_types::{Damage, VolumeId};
use rocksdb::{DB, Options, ReadOptions};
use rustix::fs::{Advice, fadvise};

use crate::config::{Config, Sizes};
use crate::disk::Scan;
use crate::maintenance::{TICK, succeeded};
use crate::rebuild::tolerant_options;
use crate::service::Shared;
use crate::{Disk, OpenError, Snapshot, lock, next_aside, summary, sync_parent};

/// This directory has a note for each old index that is tried, with the same name. It lists the shared tables.
const NOTES: &str = "old-indexes";

/// An index gets its note under this name just before it is replaced, so that no crash leaves it without one.
const MARK: &str = "replaced";

/// A bad sector can hold up its disk, so the pause between tries grows with the time since the start.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_hours(1);
const PAUSE_SHARE: u32 = 16;

/// A try needs few of the tables.
const CACHE_BYTES: usize = 8 << 20;
const OPEN_FILES_MAX: i32 = 64;

/// Marks the `index` of the store in `dir` as one to keep. Its `shared` files are deleted when no row is lost.
pub fn mark(dir: &Path, index: &Path, shared: &[PathBuf]) -> io::Result<()> {
    fs::create_dir_all(dir.join(NOTES))?;
    let mut note = File::create(index.join(MARK))?;
    shared.iter().try_for_each(|file| writeln!(note, "{}", file.display()))?;
    note.sync_all()?;
    File::open(index)?.sync_all()?;
    sync_parent(index)
}

/// Moves a marked index beside the store in `dir`, and has the store try it.
pub fn add_if_marked(dir: &Path, old: &Path) -> io::Result<()> {
    if !old.join(MARK).try_exists()? {
        return Ok(());
    }
    let (aside, notes) = (next_aside(dir)?, dir.join(NOTES));
    let note = notes.join(aside.file_name().unwrap_or_default());
    fs::create_dir_all(&notes)?;
    // There is one only if an earlier attempt was cut short, or its index has been deleted.
    _ = fs::remove_file(&note);
    fs::hard_link(old.join(MARK), note)?;
    File::open(notes)?.sync_all()?;
    fs::rename(old, &aside)?;
    sync_parent(&aside)
}

/// The old indexes of one store.
pub struct OldIndexes {
    all: Vec<OldIndex>,
    options: Options,
    /// As the durable index has them.
    lost: LostContents,
}

struct OldIndex {
    path: PathBuf,
    note: PathBuf,
    /// Those that its lost rows may name.
    segments: BTreeSet<u64>,
    packs: Vec<PackName>,
}

impl OldIndexes {
    /// Call this before the store frees the segments that no row names.
    pub fn find(
        dir: &Path,
        disk: &Disk,
        medium: &Tiered<Disk>,
        sizes: Sizes,
    ) -> Result<Self, OpenError> {
        let mut options =
            tolerant_options(&Config { cache_bytes: CACHE_BYTES, ..Config::default() }, sizes)?;
        options.set_max_open_files(OPEN_FILES_MAX);
        let lost = LostContents::read(&disk.view()).map_err(emberfs_store::OpenError::from)?;
        let notes = fs::read_dir(dir.join(NOTES)).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let notes = match notes {
            Err(error) if error.kind() != io::ErrorKind::NotFound && !lost.is_empty() => {
                return Err(error.into());
            }
            notes => notes.unwrap_or_default(),
        };
        let segments = if lost.is_empty() { Vec::new() } else { disk.segments().list()? };
        let packs = medium.packs().matching(|pack| lost.affects(pack.name.volume));
        let all = notes.iter().map(|note| OldIndex {
            path: dir.with_file_name(note.file_name()),
            note: note.path(),
            segments: segments.iter().copied().collect(),
            packs: packs.iter().map(|pack| pack.name).collect(),
        });
        let this = Self { all: all.collect(), options, lost };
        this.spare(disk, medium.packs());
        Ok(this)
    }

    /// Tries each until it is deleted or not needed, or the service stops.
    pub fn run(mut self, shared: &Shared) {
        let (started, mut next_try, mut turn) = (Instant::now(), Instant::now(), 0);
        while !self.all.is_empty() && shared.sleep(TICK) {
            let is_whole =
                with_lost_rows(shared).is_empty() && succeeded(shared, shared.disk.make_durable());
            for old in self.all.extract_if(.., |old| is_whole || old.is_deleted()) {
                old.release();
            }
            if Instant::now() >= next_try {
                self.try_all(shared, turn);
                let pause = (started.elapsed() / PAUSE_SHARE).clamp(PAUSE_MIN, PAUSE_MAX);
                (next_try, turn) = (Instant::now() + pause, turn + 1);
            }
            self.spare(&shared.disk, shared.medium.packs());
        }
    }

    fn try_all(&mut self, shared: &Shared, turn: usize) {
        let lost = LostContents::read(&shared.disk.view());
        if let Some(lost) = lost.ok().filter(|lost| *lost != self.lost)
            && succeeded(shared, shared.disk.make_durable())
        {
            self.lost = lost;
        }
        for old in &mut self.all {
            old.evict_tables();
            if let Ok(index) = DB::open_for_read_only(&self.options, &old.path, false) {
                reread(shared, &index, turn);
                old.narrow(shared, &index, &self.lost);
            }
            if lock(&shared.space_monitor).is_tight() && !old.segments.is_empty() {
                tracing::warn!(
                    old_index = %old.path.display(),
                    segments = old.segments.len(),
                    "room is short, and segments are kept for lost rows; deleting the old index gives those up"
                );
            }
        }
    }

    fn spare(&self, disk: &Disk, packs: &Packs) {
        disk.segments().spare(self.all.iter().flat_map(|old| &old.segments).copied().collect());
        packs.spare(self.all.iter().flat_map(|old| &old.packs).map(|pack| pack.id).collect());
    }
}

impl OldIndex {
    fn is_deleted(&self) -> bool {
        matches!(self.path.try_exists(), Ok(false))
    }

    /// Lets go of the segments and packs that `index` shows to have no lost contents.
    fn narrow(&mut self, shared: &Shared, index: &DB, lost: &LostContents) {
        let is_needless = |segment| {
            summary::read(index, segment).is_ok_and(|all| !all.iter().any(|it| lost.overlaps(it)))
        };
        self.segments.retain(|&it| !(shared.sleep(Duration::ZERO) && is_needless(it)));
        let old = OldView::new(shared, index);
        self.packs.retain(|it| lost.affects(it.volume) && Pack::read(&old, it.id) != Ok(None));
    }

    /// The page cache would go on giving the wrong bytes that the disk once gave. The shared tables stay there.
    fn evict_tables(&self) {
        let shared = fs::read_to_string(&self.note).unwrap_or_default();
        let shared: BTreeSet<_> = shared.lines().map(|file| self.path.join(file)).collect();
        for file in fs::read_dir(&self.path).into_iter().flatten().map_while(Result::ok) {
            if !shared.contains(&file.path())
                && let Ok(file) = File::open(file.path())
            {
                _ = fadvise(file, 0, None, Advice::DontNeed);
            }
        }
    }

    /// Deletes the shared tables and the note. What stays is deleted after the next start.
    fn release(self) {
        for file in fs::read_to_string(&self.note).unwrap_or_default().lines() {
            _ = fs::remove_file(self.path.join(file));
        }
        _ = fs::remove_file(&self.note);
    }
}

fn reread(shared: &Shared, index: &DB, turn: usize) {
    let step = |volume| {
        let old = OldView::new(shared, index);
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

pub fn with_lost_rows(shared: &Shared) -> Vec<VolumeId> {
    let copies = lock(&shared.writer).stored().into_iter();
    copies.filter_map(|(volume, copy)| copy.has_lost_rows.then_some(volume)).collect()
}

/// The rows of an old index, with the blobs that the store has now. One that has gone fails its checksum.
struct OldView<'a> {
    index: &'a DB,
    now: Snapshot,
    packs: &'a Packs,
}

impl<'a> OldView<'a> {
    fn new(shared: &'a Shared, index: &'a DB) -> Self {
        Self { index, now: shared.medium.snapshot(), packs: shared.medium.packs() }
    }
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
        self.now.load_cold(pack, offset, into).or_else(|error| {
            // The pack's own row may have been lost too.
            let row = Pack::read(self, pack).ok().flatten().ok_or(error)?;
            self.packs.read_stray(row.name, offset, into).then_some(()).ok_or(error)
        })
    }
}

/// A scan whose errors are not logged as damage to the index that is in use.
struct OldRows<'a>(Scan<'a>);

impl Rows for OldRows<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>, Damage> {
        self.0.step().map_err(|_| Damage::Store)
    }
}
