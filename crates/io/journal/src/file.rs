//! Opens the journal of a real node: a [`Log`] on a file.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{io, thread};

use emberfs_types::{RECORD_MAX, Record};
use rustix::fs::FallocateFlags;
use serde::{Deserialize, Serialize};

use crate::aio::Aio;
use crate::mapping::Mapping;
use crate::{Damaged, FileJournal, Flush, Log, Medium, OpenError, PAGE, Recovery, read_journal};

pub(crate) const JOURNAL: &str = "journal";
/// A new journal that is still being written, and will then replace [`JOURNAL`].
const DRAFT: &str = "journal.new";
/// A journal whose entries could not all be read is kept under this name, and a number.
const KEPT: &str = "journal.unreadable-";
/// The address up to which the journal is flushed, for [`crate::lose_unflushed`] alone.
pub(crate) const FLUSHED: &str = "journal.flushed";

/// How long a flusher that polls waits for another batch. It spans the gaps of ordinary mail traffic.
const SPIN: Duration = Duration::from_millis(5);

/// How often a journal is read again if entries are lost to read errors, and the pause before each time.
const REREADS: usize = 3;
const REREAD_PAUSE: Duration = Duration::from_secs(1);

/// How a journal on a disk is written and made durable. The file is the same either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FlushMethod {
    /// Entries are copied into an image in memory, whose pages are written with direct I/O.
    #[default]
    Direct,
    /// Entries are copied into the mapped file, and `msync` is the flush point.
    ///
    /// A journal of 256 MB then opens in under 0.1 s if it is cached, against 0.28 to 0.37 s. It is
    /// off because it committed about 20,000 records a second, against 66,000 to 78,000, and
    /// because a failed read ends the daemon with `SIGBUS`. Choose it only to compare the two on a
    /// new kind of disk (`journal/flushing.md`).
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
    /// The file of the journal in `dir`.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join(JOURNAL)
    }

    /// Recovers the journal in `dir`, or makes one there.
    pub fn open(dir: &Path, options: Options) -> Result<(Self, Recovery), OpenError> {
        let size = options.size / PAGE * PAGE;
        if size < Options::SIZE_MIN {
            return Err(OpenError::TooSmall(options.size));
        }
        fs::create_dir_all(dir)?;
        let lock = lock(File::open(dir)?)?;
        let (mut log, mut recovery) = match read_write().open(dir.join(JOURNAL)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                rewrite(dir, size, options.method, Recovery::default())?
            }
            Err(error) => return Err(error.into()),
            Ok(file) => match file.metadata()?.len() {
                len if len >= Options::SIZE_MIN && len % PAGE == 0 => {
                    let medium = Mapping::of(file, options.method)?;
                    if medium.is_unreadable(0..len) {
                        rewrite(dir, size, options.method, read_around_errors(dir, medium)?)?
                    } else {
                        match Log::open(medium, rand::random()) {
                            Ok(opened) if len == size => opened,
                            Ok((_, recovery)) | Err(OpenError::Damaged(recovery)) => {
                                rewrite(dir, size, options.method, recovery)?
                            }
                            Err(error) => return Err(error),
                        }
                    }
                }
                _ => {
                    let lost = Recovery { damage: Some(Damaged::Whole), ..Recovery::default() };
                    rewrite(dir, size, options.method, lost)?
                }
            },
        };
        lock.sync_all()?;
        if let Some((kept, whole)) = read_kept_journal(dir) {
            let copies = whole.copies.len();
            let restored = restore_copies(&mut recovery, whole);
            if restored > 0 {
                // Any damage was to the kept journal, which must not be disowned for it.
                let damage = recovery.damage.take();
                (log, recovery) = rewrite(dir, size, options.method, recovery)?;
                recovery.damage = damage;
                lock.sync_all()?;
            }
            // What was not given back may be nowhere else, as after an accepted loss.
            if restored == copies { fs::remove_file(kept) } else { disown_kept_journals(dir) }?;
        }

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

/// Recovers a journal that has unreadable pages (R18). If those cost any entry, it is read again a
/// few times. If they still do, the file is kept under another name, since the error may yet pass.
fn read_around_errors(dir: &Path, medium: Mapping) -> Result<Recovery, OpenError> {
    let (path, mut recovery) = (dir.join(JOURNAL), read_journal(medium)?);
    for _ in 0..REREADS {
        if recovery.damage.is_some() {
            thread::sleep(REREAD_PAUSE);
            recovery = read_journal(Mapping::of(read_write().open(&path)?, FlushMethod::Direct)?)?;
        }
    }
    if recovery.damage.is_some() {
        let inode = fs::metadata(&path)?.ino();
        match fs::hard_link(&path, dir.join(format!("{KEPT}{inode}"))) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error.into()),
            _ => File::open(dir)?.sync_all()?,
        }
    }
    Ok(recovery)
}

fn kept_journals(dir: &Path) -> io::Result<impl Iterator<Item = fs::DirEntry>> {
    Ok(fs::read_dir(dir)?.flatten().filter(|it| it.file_name().to_string_lossy().starts_with(KEPT)))
}

/// Renames the kept journals that are older than the present one. Once that is damaged or gone,
/// nothing shows that its copies have only waited since.
fn disown_kept_journals(dir: &Path) -> io::Result<()> {
    let present = fs::metadata(dir.join(JOURNAL)).map(|it| it.ino()).ok();
    for file in kept_journals(dir)? {
        let inode = file.metadata()?.ino();
        if Some(inode) != present {
            fs::rename(file.path(), dir.join(format!("{JOURNAL}.old-{inode}")))?;
            File::open(dir)?.sync_all()?;
        }
    }
    Ok(())
}

/// A journal that was kept for its read errors and now has none that matter, and what it holds.
fn read_kept_journal(dir: &Path) -> Option<(PathBuf, Recovery)> {
    kept_journals(dir).ok()?.find_map(|file| {
        let len = file.metadata().ok()?.len();
        (len >= Options::SIZE_MIN && len % PAGE == 0).then_some(())?;
        let medium = Mapping::of(read_write().open(file.path()).ok()?, FlushMethod::Direct).ok()?;
        Some((file.path(), read_journal(medium).ok().filter(|it| it.damage.is_none())?))
    })
}

/// Gives back what an earlier journal held to each copy that has done nothing since but wait: it has
/// not caught up, seen another membership, or taken another record. A copy that kept its mark has
/// only waited if that still says that the log ended where the earlier one does. Returns how many there were.
fn restore_copies(recovery: &mut Recovery, earlier: Recovery) -> usize {
    let mut restored = 0;
    for (volume, old) in earlier.copies {
        let Some(old_metadata) = old.metadata else { continue };
        let copy = recovery.copies.entry(volume).or_default();
        let old_end =
            old.records.last().map(|it| it.position).max(old_metadata.integrity.damaged_through);
        let has_waited = copy.metadata.as_ref().is_none_or(|it| {
            it.membership == old_metadata.membership
                && (!it.integrity.is_complete || it.integrity.damaged_through == old_end)
        });
        let is_old = |record: &Record| {
            let at =
                old.records.binary_search_by_key(&record.position.index, |it| it.position.index);
            at.is_ok_and(|at| old.records[at].position == record.position)
        };
        if has_waited && copy.records.iter().all(is_old) {
            let integrity = old_metadata.integrity;
            let metadata = copy.metadata.get_or_insert(old_metadata);
            if !metadata.integrity.is_complete {
                metadata.integrity = integrity;
            }
            (copy.sealed, copy.records) = (copy.sealed.max(old.sealed), old.records);
            restored += 1;
        }
    }
    restored
}

/// Creates a journal that holds `recovery`, and only then replaces any existing journal with it.
fn rewrite(
    dir: &Path,
    size: u64,
    method: FlushMethod,
    recovery: Recovery,
) -> Result<(Log<Mapping>, Recovery), OpenError> {
    if recovery.damage.is_some() || recovery.copies.is_empty() {
        disown_kept_journals(dir)?;
    }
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
