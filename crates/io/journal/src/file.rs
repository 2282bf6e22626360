//! Opens the journal of a real node: a [`Log`] on a file.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use emberfs_types::RECORD_MAX;
use rustix::fs::FallocateFlags;
use serde::{Deserialize, Serialize};

use crate::aio::Aio;
use crate::mapping::Mapping;
use crate::{Damaged, FileJournal, Flush, Log, Medium, OpenError, PAGE, Recovery};

pub(crate) const JOURNAL: &str = "journal";
/// A new journal that is still being written, and will then replace [`JOURNAL`].
const DRAFT: &str = "journal.new";
/// The address up to which the journal is flushed, for [`crate::lose_unflushed`] alone.
pub(crate) const FLUSHED: &str = "journal.flushed";

/// How long a flusher that polls waits for another batch. It spans the gaps of ordinary mail traffic.
const SPIN: Duration = Duration::from_millis(5);

/// How a journal on a disk is written and made durable. The file is the same either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FlushMethod {
    /// Entries are copied into an image in memory, whose pages are written with direct I/O.
    #[default]
    Direct,
    /// Entries are copied into the mapped file, and `msync` is the flush point.
    Msync,
}

/// How to run a journal.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The size of its file, at least [`Self::SIZE_MIN`]. It may differ from one start to the next.
    pub size: u64,
    /// How to make it durable, unless it is on tmpfs.
    pub method: FlushMethod,
    /// Whether the flusher has a core of its own, on which to poll for the disk and for batches.
    pub polls: bool,
    /// Whether to keep what [`crate::lose_unflushed`] needs.
    pub faults: bool,
}

impl Options {
    /// The smallest journal that takes any record.
    pub const SIZE_MIN: u64 = 8 * RECORD_MAX as u64;
}

impl Default for Options {
    fn default() -> Self {
        Self { size: 256 << 20, method: FlushMethod::Direct, polls: false, faults: false }
    }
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
                rewrite(dir, size, options.method, Recovery::default())?
            }
            Err(error) => return Err(error.into()),
            Ok(file) => match file.metadata()?.len() {
                len if len >= Options::SIZE_MIN && len % PAGE == 0 => {
                    match Log::open(Mapping::of(file, options.method)?, rand::random()) {
                        Ok(opened) if len == size => opened,
                        Ok((_, recovery)) | Err(OpenError::Damaged(recovery)) => {
                            rewrite(dir, size, options.method, recovery)?
                        }
                        Err(error) => return Err(error),
                    }
                }
                _ => {
                    let lost = Recovery { damage: Some(Damaged::Whole), ..Recovery::default() };
                    rewrite(dir, size, options.method, lost)?
                }
            },
        };
        lock.sync_all()?;

        let flushed_marker = if options.faults {
            let file = read_write().create(true).open(dir.join(FLUSHED))?;
            file.write_all_at(&log.confirmed().to_le_bytes(), 0)?;
            Some(Mapping::volatile(file)?)
        } else {
            // A marker from an earlier run would make confirmed entries look unflushed.
            remove_if_present(&dir.join(FLUSHED))?;
            None
        };
        let pages = log.medium().pages();
        let aio = options.polls.then(Aio::new).and_then(Result::ok);
        let disk = move |flush: &Flush| {
            // The directory stays locked for as long as anything can be written.
            let _ = &lock;
            flush.pages().try_for_each(|range| pages.flush(range, aio.as_ref()))
        };
        let spin = if options.polls { SPIN } else { Duration::ZERO };
        Ok((Self::start(log, flushed_marker, spin, disk)?, recovery))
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

/// Creates a journal that holds `recovery`, and only then replaces any existing journal with it.
fn rewrite(
    dir: &Path,
    size: u64,
    method: FlushMethod,
    recovery: Recovery,
) -> Result<(Log<Mapping>, Recovery), OpenError> {
    let draft = dir.join(DRAFT);
    let file = read_write().create(true).truncate(true).open(&draft)?;
    let made = fill_draft(file, size, method, &recovery);
    if made.is_ok() { fs::rename(draft, dir.join(JOURNAL)) } else { fs::remove_file(draft) }?;
    Ok((made?, recovery))
}

fn fill_draft(
    file: File,
    size: u64,
    method: FlushMethod,
    recovery: &Recovery,
) -> Result<Log<Mapping>, OpenError> {
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, size).map_err(io::Error::from)?;
    let mut medium = Mapping::of(file, method)?;
    // Every block is written once now, so that no flush has to change the file's metadata.
    if method == FlushMethod::Msync {
        (0..size).step_by(PAGE as usize).for_each(|page| medium.write(page, &[0]));
    }
    medium.flush(0..size)?;
    Log::create(medium, rand::random(), recovery)
}
