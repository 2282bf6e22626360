//! The journal of a real node: a [`Log`] on a file, and the thread that flushes it.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use emberfs_types::{Index, Journal, JournalEntry, JournalFull, JournalMark, RECORD_MAX, VolumeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::FallocateFlags;

use crate::aio::Aio;
use crate::flusher::{Flusher, Manner};
use crate::format::{self, Ring};
use crate::mapping::Mapping;
use crate::medium::SECTOR;
use crate::recover::{self, Start};
use crate::{Damaged, Flush, Log, Medium, OpenError, PAGE, Recovery};

pub(crate) const JOURNAL: &str = "journal";
/// A journal that is not yet fit to take the place of [`JOURNAL`].
const DRAFT: &str = "journal.new";
/// The address up to which the journal is flushed, for [`lose_unflushed`] alone.
const FLUSHED: &str = "journal.flushed";

/// How to run a journal.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The size of its file, at least [`Self::SIZE_MIN`]. It may differ from one start to the next.
    pub size: u64,
    /// Whether to keep what [`lose_unflushed`] needs.
    pub faults: bool,
}

impl Options {
    /// The smallest journal that takes any record.
    pub const SIZE_MIN: u64 = 8 * RECORD_MAX as u64;
}

impl Default for Options {
    fn default() -> Self {
        Self { size: 256 << 20, faults: false }
    }
}

/// A node's journal.
///
/// In every turn of its loop the core calls [`Self::flushed`] and [`Self::start_flush`]. Both cost
/// next to nothing when there is nothing to do, and neither waits for the disk.
#[derive(Debug)]
pub struct FileJournal {
    flusher: Flusher,
    log: Log<Mapping>,
    manner: Manner,
    reported: JournalMark,
    flushed_note: Option<Mapping>,
    _lock: File,
}

impl FileJournal {
    /// Recovers the journal in `dir`, or makes one there.
    pub fn open(dir: &Path, options: Options) -> Result<(Self, Recovery), OpenError> {
        let size = options.size / PAGE * PAGE;
        if size < Options::SIZE_MIN {
            return Err(OpenError::TooSmall(options.size));
        }
        fs::create_dir_all(dir)?;
        let lock = lock(File::open(dir)?)?;
        let (log, recovery) = match read_write().open(dir.join(JOURNAL)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                rewrite(dir, size, Recovery::default())?
            }
            Err(error) => return Err(error.into()),
            Ok(file) => match file.metadata()?.len() {
                len if len >= Options::SIZE_MIN && len % PAGE == 0 => {
                    match Log::open(Mapping::of(file)?, rand::random()) {
                        Ok(opened) if len == size => opened,
                        Ok((_, recovery)) | Err(OpenError::Damaged(recovery)) => {
                            rewrite(dir, size, recovery)?
                        }
                        Err(error) => return Err(error),
                    }
                }
                _ => {
                    let lost = Recovery { damage: Some(Damaged::Whole), ..Recovery::default() };
                    rewrite(dir, size, lost)?
                }
            },
        };
        lock.sync_all()?;

        let flushed_note = if options.faults {
            let file = read_write().create(true).open(dir.join(FLUSHED))?;
            file.write_all_at(&log.confirmed().to_le_bytes(), 0)?;
            Some(Mapping::volatile(file)?)
        } else {
            // One left by an earlier run would pass confirmed entries off as unflushed.
            remove_if_present(&dir.join(FLUSHED))?;
            None
        };
        let (pages, mut aio) = (log.medium().pages(), None);
        let flusher = Flusher::new(move |flush, Manner { polls, .. }| {
            let mut aio = polls.then(|| aio.get_or_insert_with(Aio::new).as_mut().ok()).flatten();
            flush.pages().try_for_each(|range| pages.flush(range, aio.as_deref_mut()))
        })?;
        let (manner, reported) = (Manner::default(), JournalMark(0));
        Ok((Self { flusher, log, manner, reported, flushed_note, _lock: lock }, recovery))
    }

    /// Whether the journal is on tmpfs. There it emulates persistent memory: flushing is free, and
    /// a reboot is a lost copy.
    pub fn is_volatile(&self) -> bool {
        self.log.medium().is_volatile()
    }

    /// Starts to flush what has been appended. If the disk is busy, that waits for a later call and
    /// joins a larger batch. On tmpfs it is flushed on return.
    pub fn start_flush(&mut self) {
        if !self.flusher.is_idle() {
            return;
        }
        let Some(flush) = self.log.begin_flush() else { return };
        if self.is_volatile() && self.manner.delay.is_zero() {
            self.confirm(&flush);
        } else {
            self.flusher.start(flush, self.manner);
        }
    }

    /// How far the journal is durable. Once a flush has failed, always that error (R3).
    pub fn flushed(&mut self) -> io::Result<JournalMark> {
        if let Some(flush) = self.flusher.take_flushed()? {
            self.confirm(&flush);
        }
        self.reported = self.log.flushed();
        Ok(self.reported)
    }

    /// Call before sleeping. If true, [`Self::wake_fd`] becomes readable when there is news. If
    /// false, there is news or work already.
    pub fn may_sleep(&self) -> bool {
        let has_work = self.flusher.is_idle() && self.log.has_work();
        !has_work && self.reported == self.log.flushed() && self.flusher.arm()
    }

    /// What a sleeping core waits on. It need not be read.
    pub fn wake_fd(&self) -> BorrowedFd<'_> {
        self.flusher.wake_fd()
    }

    /// Makes every flush take this much longer, like a slow disk.
    pub fn set_flush_delay(&mut self, delay: Duration) {
        self.manner.delay = delay;
    }

    /// Says whether a core can be spared for the flusher to poll on. At first none can.
    pub fn set_polling(&mut self, polls: bool) {
        self.manner.polls = polls;
    }

    fn confirm(&mut self, flush: &Flush) {
        self.log.confirm(flush);
        if let Some(note) = &mut self.flushed_note {
            note.write(0, &self.log.confirmed().to_le_bytes());
        }
    }
}

impl Journal for FileJournal {
    fn append(
        &mut self,
        volume: VolumeId,
        entry: &JournalEntry,
    ) -> Result<JournalMark, JournalFull> {
        self.log.append(volume, entry)
    }

    fn release(&mut self, volume: VolumeId, index: Index) {
        self.log.release(volume, index);
    }

    fn fill(&self) -> f64 {
        self.log.fill()
    }

    fn room(&self) -> usize {
        self.log.room()
    }
}

pub(crate) fn read_write() -> fs::OpenOptions {
    let mut options = File::options();
    options.read(true).write(true).mode(0o600);
    options
}

pub(crate) fn lock(file: File) -> Result<File, OpenError> {
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(OpenError::InUse),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

pub(crate) fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

/// Makes a journal that holds `recovery`, and only then puts it in the place of any other.
fn rewrite(
    dir: &Path,
    size: u64,
    recovery: Recovery,
) -> Result<(Log<Mapping>, Recovery), OpenError> {
    let draft = dir.join(DRAFT);
    let file = read_write().create(true).truncate(true).open(&draft)?;
    let made = fill_draft(file, size, &recovery);
    if made.is_ok() { fs::rename(draft, dir.join(JOURNAL)) } else { fs::remove_file(draft) }?;
    Ok((made?, recovery))
}

fn fill_draft(file: File, size: u64, recovery: &Recovery) -> Result<Log<Mapping>, OpenError> {
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, size).map_err(io::Error::from)?;
    let mut medium = Mapping::of(file)?;
    // Every block is written once now, so that no flush has to change the file's metadata.
    medium.flush(0..size)?;
    Log::create(medium, rand::random(), recovery)
}

/// Does to a dead daemon's journal what a loss of power might have: ruins some of the sectors that
/// it had not seen flushed. Returns how many. The daemon must have run with [`Options::faults`].
pub fn lose_unflushed(dir: &Path, seed: u64) -> Result<usize, OpenError> {
    let _lock = lock(File::open(dir)?)?;
    let note = Mapping::volatile(read_write().open(dir.join(FLUSHED))?)?;
    let file = read_write().open(dir.join(JOURNAL))?;
    let medium = Mapping::of(read_write().open(dir.join(JOURNAL))?)?;
    let Start::Anchored { salt, anchor } = recover::find_start(&medium)? else { return Ok(0) };
    let ring = Ring::new(medium, salt);
    let start = u64::from_le(format::read(&note, 0)).max(anchor.resumed.get());
    let end = recover::chain(&ring, anchor, anchor.tail())
        .last()
        .map_or(0, |(header, _)| header.end().address);

    let mut dice = SmallRng::seed_from_u64(seed);
    let harm = [0.02, 0.2, 1.0][dice.random_range(0..3)];
    let mut ruined = 0;
    for address in (start..end).step_by(SECTOR) {
        if dice.random_bool(harm) {
            for part in ring.locate(address..end.min(address + SECTOR as u64)) {
                let garbage: Vec<u8> = part.clone().map(|_| dice.random()).collect();
                file.write_all_at(&garbage, part.start)?;
            }
            ruined += 1;
        }
    }
    file.sync_data()?;
    Ok(ruined)
}
