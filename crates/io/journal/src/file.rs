//! Opens the journal of a real node: a [`Log`] on a file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{io, thread};

use emberfs_types::{RECORD_MAX, Record, VolumeId};
use rustix::fs::{FallocateFlags, OFlags};
use serde::{Deserialize, Serialize};

use crate::mapping::Mapping;
use crate::submission::Writer;
use crate::{Damaged, FileJournal, Flush, Log, Medium, OpenError, PAGE, Recovery, read_journal};

pub(crate) const JOURNAL: &str = "journal";
/// A new journal that is still being written, and will then replace [`JOURNAL`].
const DRAFT: &str = "journal.new";
/// A journal whose entries could not all be read is kept under this name, and a number that is
/// greater for a newer one.
const KEPT: &str = "journal.unreadable-";
/// The address up to which the journal is flushed, for [`crate::lose_unflushed`] alone.
pub(crate) const FLUSHED: &str = "journal.flushed";

/// How long a flusher that polls waits for another batch. It spans the gaps of ordinary mail traffic.
const SPIN: Duration = Duration::from_millis(5);

/// How often a journal is read again if entries are lost to read errors, and the pause before each time.
const REREADS: usize = 3;
const REREAD_PAUSE: Duration = Duration::from_secs(1);

/// How many pages of a journal a probe reads, at even distances.
const PROBED_PAGES: u64 = 16;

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
    /// The [run](FileJournal::run) of the node's last journal, if that was in another directory. Any other
    /// journal is out of date, so its copies keep their records, but lose their marks (R17).
    pub last_run: Option<u64>,
    /// A journal that has been found to have gone back. Its copies lose their marks too, and it is replaced,
    /// since its addresses have been used before.
    pub stale_journal: Option<u64>,
    /// A fresh random number for the new run. By it the caller can recognize the journal after a crash amid the opening.
    pub run_number: Option<u32>,
}

impl Options {
    /// The smallest journal that takes any record.
    pub const SIZE_MIN: u64 = 8 * RECORD_MAX as u64;
}

impl Default for Options {
    fn default() -> Self {
        Self {
            size: 256 << 20,
            method: FlushMethod::Direct,
            polls: false,
            faults: false,
            last_run: None,
            stale_journal: None,
            run_number: None,
        }
    }
}

impl FileJournal {
    /// The file of the journal in `dir`.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join(JOURNAL)
    }

    /// Fails if the disk cannot give most of the journal in `dir`. That is no bad sector, and may pass.
    pub fn probe(dir: &Path) -> io::Result<()> {
        #[repr(align(4096))]
        struct Page([u8; PAGE as usize]);
        let (file, mut page) = (File::open(Self::path(dir))?, Page([0; PAGE as usize]));
        // Otherwise the page cache would answer. A file system may have no direct I/O.
        _ = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT);
        let step = file.metadata()?.len() / PROBED_PAGES / PAGE * PAGE;
        let mut errors =
            (0..PROBED_PAGES).filter_map(|it| file.read_at(&mut page.0, it * step).err());
        errors.nth(PROBED_PAGES as usize / 2).map_or(Ok(()), Err)
    }

    /// The last [run](Self::run) of the journal in `dir`, if there is one that can be read. Begins no new run.
    pub fn last_run(dir: &Path) -> Option<crate::Run> {
        let _lock = lock(File::open(dir).ok()?).ok()?;
        crate::log::last_run(&map_if_whole(&Self::path(dir))?)
    }

    /// Recovers the journal in `dir`, or makes one there.
    pub fn open(dir: &Path, options: Options) -> Result<(Self, Recovery), OpenError> {
        let size = options.size / PAGE * PAGE;
        if size < Options::SIZE_MIN {
            return Err(OpenError::TooSmall(options.size));
        }
        fs::create_dir_all(dir)?;
        let lock = lock(File::open(dir)?)?;
        // A crash may have left mail in it, which no erasure would reach.
        _ = fs::remove_file(dir.join(DRAFT));
        let (mut log, mut recovery) = match read_write().open(dir.join(JOURNAL)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                disown_kept_journals(dir)?;
                rewrite(dir, size, options, Recovery::default())?
            }
            Err(error) => return Err(error.into()),
            Ok(file) => match file.metadata()?.len() {
                len if len >= Options::SIZE_MIN && len % PAGE == 0 => {
                    unlink_kept_names_of(dir, &file)?;
                    let medium = Mapping::of(file, options.method)?;
                    if medium.is_unreadable(0..len) {
                        rewrite(dir, size, options, read_around_errors(dir, medium)?)?
                    } else {
                        match Log::open_as(medium, rand::random(), options.run_number) {
                            Ok(opened) if len == size => opened,
                            Ok((old, recovery)) if !recovery.copies.is_empty() => {
                                let mut resized = rewrite(dir, size, options, recovery)?;
                                resized.0.succeed(&old);
                                resized
                            }
                            Ok((_, recovery)) | Err(OpenError::Damaged(recovery)) => {
                                disown_kept_journals(dir)?;
                                rewrite(dir, size, options, recovery)?
                            }
                            Err(error) => return Err(error),
                        }
                    }
                }
                _ => {
                    disown_kept_journals(dir)?;
                    let lost = Recovery { damage: Some(Damaged::Whole), ..Recovery::default() };
                    rewrite(dir, size, options, lost)?
                }
            },
        };
        let is_stale = recovery.end.is_some_and(|it| Some(it.1.journal) == options.stale_journal);
        if is_stale
            || options.last_run.is_some_and(|run| log.previous_run().is_none_or(|it| it.0 != run))
        {
            disown_kept_journals(dir)?;
            if drop_marks(&mut recovery) || is_stale {
                // A journal that is still open would keep its room.
                drop(log);
                (log, recovery) = rewrite(dir, size, options, recovery)?;
            }
        }
        lock.sync_all()?;
        let (mut read, mut gone_on, mut has_restored) = (Vec::new(), BTreeSet::new(), false);
        // Only the journals after it show that a copy has waited, so none is used before all those are read.
        let kept = kept_journals(dir)?;
        for path in kept.values().rev() {
            let Some(whole) = read_kept_journal(path) else { break };
            has_restored |= restore_copies(&mut recovery, whole, &mut gone_on);
            read.push(path);
        }
        if has_restored {
            drop(log);
            (log, recovery) = rewrite(dir, size, options, recovery)?;
            lock.sync_all()?;
        }
        // What was not given back may be nowhere else, as after an accepted loss.
        if gone_on.is_empty() {
            read.iter().rev().try_for_each(fs::remove_file)?;
        } else if read.len() == kept.len() {
            // Until then, other copies may still need an earlier journal, and so all that follow it.
            disown_kept_journals(dir)?;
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
        let writer = Writer::new(log.medium().pages(), options.polls);
        let disk = move |flush: &Flush| {
            // The directory stays locked for as long as anything can be written.
            let _ = &lock;
            writer.write(flush)
        };
        let spin = if options.polls { SPIN } else { Duration::ZERO };
        Ok((Self::start(log, recovery.mended, flushed_marker, spin, disk)?, recovery))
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
/// A journal that is mostly unreadable is left as it is.
fn read_around_errors(dir: &Path, medium: Mapping) -> Result<Recovery, OpenError> {
    let (path, mut recovery) = (dir.join(JOURNAL), read_journal(medium)?);
    for _ in 0..REREADS {
        if recovery.damage.is_some() {
            thread::sleep(REREAD_PAUSE);
            FileJournal::probe(dir)?;
            recovery = read_journal(Mapping::of(read_write().open(&path)?, FlushMethod::Direct)?)?;
        }
    }
    if recovery.damage.is_some() {
        let newest = kept_journals(dir)?.into_keys().next_back().unwrap_or(0);
        fs::hard_link(&path, dir.join(format!("{KEPT}{}", newest.saturating_add(1))))?;
        File::open(dir)?.sync_all()?;
    }
    Ok(recovery)
}

/// Returns whether any copy had a mark.
fn drop_marks(recovery: &mut Recovery) -> bool {
    let entries = recovery.copies.values_mut().filter_map(|copy| copy.metadata.as_mut());
    entries.map(|it| usize::from(std::mem::take(&mut it.integrity.is_complete))).sum::<usize>() > 0
}

/// The kept journals by number, and so the oldest first.
fn kept_journals(dir: &Path) -> io::Result<BTreeMap<u64, PathBuf>> {
    let numbered = |file: fs::DirEntry| {
        Some((file.file_name().to_str()?.strip_prefix(KEPT)?.parse().ok()?, file.path()))
    };
    fs::read_dir(dir)?.filter_map(|file| file.map(numbered).transpose()).collect()
}

/// Cleans up after a start that kept the present journal, and ended before it had replaced it.
fn unlink_kept_names_of(dir: &Path, present: &File) -> io::Result<()> {
    let inode = present.metadata()?.ino();
    let is_present = |path: &PathBuf| fs::metadata(path).is_ok_and(|it| it.ino() == inode);
    kept_journals(dir)?.into_values().filter(is_present).try_for_each(fs::remove_file)
}

/// Renames the kept journals, so that they are never read again. Once a later journal is damaged or gone,
/// nothing shows that their copies have only waited since.
fn disown_kept_journals(dir: &Path) -> io::Result<()> {
    for path in kept_journals(dir)?.into_values() {
        let inode = fs::metadata(&path)?.ino();
        fs::rename(path, dir.join(format!("{JOURNAL}.old-{inode}")))?;
        File::open(dir)?.sync_all()?;
    }
    Ok(())
}

/// What a journal holds that was kept for its read errors, if it now has none that matter.
fn read_kept_journal(path: &Path) -> Option<Recovery> {
    read_journal(map_if_whole(path)?).ok().filter(|it| it.damage.is_none())
}

fn map_if_whole(path: &Path) -> Option<Mapping> {
    let len = fs::metadata(path).ok()?.len();
    (len >= Options::SIZE_MIN && len % PAGE == 0).then_some(())?;
    Mapping::of(read_write().open(path).ok()?, FlushMethod::Direct).ok()
}

/// Gives back what an earlier journal held to each copy that has done nothing since but wait: it has
/// not caught up, seen another membership, or taken another record. A copy that kept its mark has
/// only waited if that still says that the log ended where the earlier one does. Returns whether there was any.
///
/// The other copies are added to `gone_on`, and get nothing from a journal that is earlier still.
fn restore_copies(
    recovery: &mut Recovery,
    earlier: Recovery,
    gone_on: &mut BTreeSet<VolumeId>,
) -> bool {
    let mut has_restored = false;
    for (volume, old) in earlier.copies {
        let Some(old_metadata) = old.metadata.filter(|_| !gone_on.contains(&volume)) else {
            gone_on.insert(volume);
            continue;
        };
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
            has_restored = true;
        } else {
            gone_on.insert(volume);
        }
    }
    has_restored
}

/// Replaces the journal with one that holds `recovery`. If the old journal leaves no room for its successor,
/// a smaller one holds `recovery` in between. A sound journal is not given up so for a larger one, which may never fit.
fn rewrite(
    dir: &Path,
    size: u64,
    options: Options,
    recovery: Recovery,
) -> Result<(Log<Mapping>, Recovery), OpenError> {
    let attempt = |size| replace(dir, size, options, &recovery);
    let may_step = recovery.damage.is_some()
        || fs::metadata(dir.join(JOURNAL)).is_ok_and(|old| old.len() == size);
    let log = match attempt(size) {
        Err(OpenError::Io(error)) if error.kind() == io::ErrorKind::StorageFull && may_step => {
            let mut smaller = (Options::SIZE_MIN..size)
                .step_by(Options::SIZE_MIN as usize)
                .map(|it| attempt(it.next_multiple_of(PAGE)));
            let between = smaller.find(|it| !matches!(it, Err(OpenError::TooSmall(_))));
            drop(between.ok_or(error)??);
            File::open(dir)?.sync_all()?;
            attempt(size)
        }
        made => made,
    };
    Ok((log?, recovery))
}

/// Creates a journal that holds `recovery`, and only then replaces any existing journal with it.
fn replace(
    dir: &Path,
    size: u64,
    options: Options,
    recovery: &Recovery,
) -> Result<Log<Mapping>, OpenError> {
    let draft = dir.join(DRAFT);
    let file = read_write().create(true).truncate(true).open(&draft)?;
    let made = fill_draft(file, size, options, recovery);
    if made.is_ok() { fs::rename(draft, dir.join(JOURNAL)) } else { fs::remove_file(draft) }?;
    made
}

fn fill_draft(
    file: File,
    size: u64,
    options: Options,
    recovery: &Recovery,
) -> Result<Log<Mapping>, OpenError> {
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, size).map_err(io::Error::from)?;
    let mut medium = Mapping::of(file, options.method)?;
    // Every block is written once now, so that no flush has to change the file's metadata.
    if options.method == FlushMethod::Msync {
        (0..size).step_by(PAGE as usize).for_each(|page| medium.write(page, &[0]));
    }
    medium.flush(0..size)?;
    Log::create_as(medium, rand::random(), options.run_number, recovery)
}
