//! The system calls on a slow disk. They run in its process, whose current directory is the disk's.
//!
//! All paths are relative, so nothing is ever written beneath a mount point whose disk has gone.

use std::collections::VecDeque;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::num::NonZeroU64;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use emberfs_store::{PackId, PackName, Priority, ShelfError, ShelfId, ShelfSpace};
use emberfs_types::VolumeId;
use rustix::fs::{Advice, StatVfsMountFlags, fadvise, fstatvfs};

use crate::faults::Emulator;
use crate::wire::{Order, Vitals};
use crate::{Label, Trouble, lock};

/// A pack is synced whenever it has grown by this much. One sync of a gigabyte would look like a hang,
/// and would keep reads waiting.
const SYNC_EVERY: u64 = 8 << 20;

/// A disk may retry a bad block for longer than a caller waits. So this many failed reads are remembered
/// for this long, and fail at once. Otherwise nobody would ever learn of the damage, and repair it.
const BAD_READS_MAX: usize = 1024;
const BAD_READ_MEMORY: Duration = Duration::from_hours(1);

pub struct Directory {
    order: Order,
    id: ShelfId,
    /// Locked, so that the process of an earlier daemon has ended before this one changes anything.
    top: File,
    emulator: Option<Emulator>,
    bad_reads: Mutex<VecDeque<(Access, Instant)>>,
    /// Whether a call has given `EROFS` while the mount was shown as writable, as on ext4 after an error.
    /// Only a new mount ends that, and it gets a new process.
    is_aborted: AtomicBool,
}

/// A pack, an offset and a length.
type Access = (PackName, u64, usize);

/// A pack that is being written.
pub struct Draft {
    pack: PackName,
    file: File,
    len: u64,
    synced: u64,
}

impl Directory {
    pub fn enter(order: Order) -> Result<Self, Trouble> {
        std::env::set_current_dir(&order.dir)?;
        let (id, top) = (Label::read(".".as_ref(), &order.owner)?.disk, File::open(".")?);
        top.try_lock().map_err(|_| Trouble::InUse)?;
        let emulator = order.allows_faults.then(Emulator::default);
        Ok(Self { order, id, top, emulator, bad_reads: Mutex::default(), is_aborted: false.into() })
    }

    /// Checks that the disk works, and is still at its path.
    pub fn probe(&self) -> Result<Vitals, Trouble> {
        self.emulate(None)?;
        let label = Label::read(&self.order.dir, &self.order.owner)?;
        let (there, here) = (rustix::fs::stat(&self.order.dir), rustix::fs::fstat(&self.top));
        let [there, here] = [there, here].map(|it| it.map(|it| (it.st_dev, it.st_ino)));
        if label.disk != self.id || there != here {
            return Err(Trouble::Failed("another disk has taken its place".into()));
        }
        let stat = fstatvfs(&self.top).map_err(io::Error::from)?;
        let is_read_only =
            stat.f_flag.contains(StatVfsMountFlags::RDONLY) || self.is_aborted.load(Relaxed);
        let free = if is_read_only { 0 } else { stat.f_bavail * stat.f_frsize };
        let space = ShelfSpace { total: stat.f_blocks * stat.f_frsize, free };
        Ok(Vitals { label, space, is_read_only })
    }

    /// An error says something about a pack only if the disk still works.
    pub fn explain(&self, error: &io::Error) -> ShelfError {
        use rustix::io::Errno;
        let is_corrupt = matches!(
            Errno::from_io_error(error),
            Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN | Errno::NODATA)
        );
        let Ok(vitals) = self.probe() else { return ShelfError::Unavailable };
        if error.kind() == ErrorKind::ReadOnlyFilesystem && !vitals.is_read_only {
            self.is_aborted.store(true, Relaxed);
        }
        match error.kind() {
            ErrorKind::NotFound => ShelfError::Missing,
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::ReadOnlyFilesystem => {
                ShelfError::Full
            }
            kind if is_corrupt || kind == ErrorKind::UnexpectedEof => ShelfError::Damaged,
            _ => ShelfError::Unavailable,
        }
    }

    fn emulate(&self, access: Option<Access>) -> io::Result<()> {
        self.emulator.as_ref().map_or(Ok(()), |it| it.enter(access))
    }

    pub fn read(
        &self,
        pack: PackName,
        offset: u64,
        into: &mut [u8],
        priority: Priority,
    ) -> io::Result<()> {
        let access = (pack, offset, into.len());
        if lock(&self.bad_reads).iter().any(|it| it.0 == access && it.1.elapsed() < BAD_READ_MEMORY)
        {
            return Err(rustix::io::Errno::IO.into());
        }
        let (file, began) = (File::open(path_of(pack))?, Instant::now());
        let read = self.emulate(Some(access)).and_then(|()| file.read_exact_at(into, offset));
        if read.is_err() && began.elapsed() >= Duration::from_secs(1) {
            let mut bad_reads = lock(&self.bad_reads);
            bad_reads.push_front((access, Instant::now()));
            bad_reads.truncate(BAD_READS_MAX);
        }
        if priority == Priority::Background {
            drop_from_cache(&file, offset, into.len() as u64);
        }
        read
    }

    pub fn create(&self, pack: PackName) -> io::Result<Draft> {
        self.emulate(None)?;
        DirBuilder::new().recursive(true).mode(0o700).create(dir_of(pack.volume))?;
        let file = File::options().write(true).create_new(true).mode(0o600).open(path_of(pack))?;
        Ok(Draft { pack, file, len: 0, synced: 0 })
    }

    pub fn append(&self, draft: &mut Draft, bytes: &[u8]) -> io::Result<()> {
        self.emulate(None)?;
        draft.file.write_all(bytes)?;
        draft.len += bytes.len() as u64;
        if draft.len - draft.synced >= SYNC_EVERY { self.sync(draft) } else { Ok(()) }
    }

    fn sync(&self, draft: &mut Draft) -> io::Result<()> {
        self.emulate(Some((draft.pack, draft.synced, (draft.len - draft.synced) as usize)))?;
        draft.file.sync_data()?;
        drop_from_cache(&draft.file, 0, 0);
        draft.synced = draft.len;
        Ok(())
    }

    pub fn finish(&self, mut draft: Draft) -> io::Result<()> {
        self.sync(&mut draft)?;
        File::open(dir_of(draft.pack.volume))?.sync_all()?;
        self.top.sync_all()
    }

    pub fn remove(&self, pack: PackName) -> io::Result<()> {
        self.emulate(None)?;
        match fs::remove_file(path_of(pack)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| File::open(dir_of(pack.volume))?.sync_all()),
        }
    }

    /// Passes over every file whose name this code would not have given it.
    pub fn list(&self) -> io::Result<Vec<(PackName, u64)>> {
        self.emulate(None)?;
        let mut packs = Vec::new();
        for dir in fs::read_dir(".")? {
            let dir = dir?;
            let volume = dir.file_name().to_str().and_then(|it| it.parse().ok()).map(VolumeId);
            let Some(volume) = volume else { continue };
            if !dir.path().try_exists()? || !fs::metadata(dir.path())?.is_dir() {
                continue;
            }
            for file in fs::read_dir(dir.file_name())? {
                let file = file?;
                let bits =
                    file.file_name().to_str().and_then(|it| u64::from_str_radix(it, 16).ok());
                let pack = bits.map(|bits| PackName { volume, id: PackId::new(bits) });
                let Some(pack) = pack.filter(|&it| path_of(it) == file.path()) else { continue };
                match file.metadata() {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    found => packs.push((pack, found?.len())),
                }
            }
        }
        packs.sort_unstable();
        Ok(packs)
    }
}

fn dir_of(volume: VolumeId) -> String {
    volume.0.to_string()
}

fn path_of(pack: PackName) -> PathBuf {
    Path::new(&dir_of(pack.volume)).join(pack.id.to_string())
}

/// A length of 0 reaches to the end. A failure only leaves the pages in the cache.
pub fn drop_from_cache(file: &File, offset: u64, len: u64) {
    _ = fadvise(file, offset, NonZeroU64::new(len), Advice::DontNeed);
}
