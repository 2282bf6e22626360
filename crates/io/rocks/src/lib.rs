//! The shared area on disk, and the threads that work on it. Its logic is in `emberfs-store`.
//!
//! ```text
//! index/       RocksDB: inodes, names, metadata entries and extent maps
//! index/spare/ a second copy of its manifest, and of the end of each of its tables
//! segments/    the contents of files, appended once and never compacted with the index
//! old-indexes/ names the replaced indexes that may yet give lost rows
//! ballast      space that is reserved for when the disk is full
//! reserve      more, for digesting the journal then
//! ```
//!
//! RocksDB's write-ahead log is off, because the journal serves that purpose. This is the only
//! crate that uses RocksDB. An engine thread makes only non-blocking reads through a [`Reader`],
//! and submits other work to a [`Service`], so it never waits for the disk. Old contents may move to
//! slow disks: see [`Cold`].

mod background_scrub;
mod cleaner;
mod cold;
mod config;
mod damaged_tables;
mod disk;
mod expiry;
mod freeing;
mod maintenance;
mod non_blocking;
mod old_indexes;
mod read_errors;
mod rebuild;
mod salvage;
mod scrubs;
mod segments;
mod service;
mod snapshots;
mod space;
mod spare_manifest;
mod spare_tables;
mod splice;
mod stalls;
mod summary;
mod sys;
mod turns;
mod verify;
mod workers;
mod writeback;

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::{fs, io};

pub use cold::{Cold, Order, OrderError, Pending, ShelfReport, ShelfState};
pub use config::Config;
pub use disk::Disk;
pub use emberfs_store::{Difference, Scrub};
pub use expiry::{ERASURE_DAYS, Upstream};
pub use rebuild::{is_rebuild_requested, request_rebuild};
pub use scrubs::{ScrubRequest, ScrubResult};
pub use service::{Counters, Service};
pub use snapshots::Snapshots;
pub use space::Space;

/// Reads the shared area. It keeps the store open for as long as it lives.
pub type Reader = emberfs_store::Reader<emberfs_store::Tiered<Disk>>;

/// The shared area as it was at one moment, with its packs.
type Snapshot = emberfs_store::TieredSnapshot<disk::Snapshot>;

/// Why the shared area did not open.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Its index is too damaged to be rebuilt. See [`set_aside`].
    #[error("the shared area is damaged: {0}")]
    Damaged(String),
    /// Its disk fails most reads. It may be whole once the disk works again.
    #[error("the disk of the shared area fails its reads")]
    Unreadable,
    /// Another version of emberfs wrote it.
    #[error(transparent)]
    Format(emberfs_store::OpenError),
    /// It is in use, or the system refused something.
    #[error("cannot open the shared area: {0}")]
    Io(#[from] io::Error),
}

impl OpenError {
    /// Whether the only way on is to [`set_aside`] the store and start empty.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged(_))
    }

    /// Whether the disk has failed, so that the store must be left as it is, and tried again.
    pub fn is_disk_failure(&self) -> bool {
        matches!(self, Self::Unreadable) || matches!(self, Self::Io(error) if is_disk_error(error))
    }
}

impl From<emberfs_store::OpenError> for OpenError {
    fn from(error: emberfs_store::OpenError) -> Self {
        match error {
            emberfs_store::OpenError::Format(_) => Self::Format(error),
            emberfs_store::OpenError::Damaged(_) => Self::Damaged("a row is unreadable".into()),
        }
    }
}

/// Moves a damaged store aside, and returns its new path. The store must be closed.
///
/// It is left for the operator to delete, since it may hold the last copy of some data.
pub fn set_aside(dir: &Path) -> io::Result<PathBuf> {
    let aside = next_aside(dir)?;
    release_room(dir);
    fs::rename(dir, &aside)?;
    sync_parent(&aside)?;
    Ok(aside)
}

/// Frees the space that a closed store holds back for a full disk. It is taken again once the disk has room.
pub fn release_room(dir: &Path) {
    space::release_ballast(dir);
    drop(fs::remove_file(dir.join(space::RESERVE)));
}

/// An unused name beside the store in `dir`, for something that is damaged.
fn next_aside(dir: &Path) -> io::Result<PathBuf> {
    let mut names = (1..u32::MAX).map(|number| dir.with_extension(format!("damaged-{number}")));
    let if_unused = |name: PathBuf| name.try_exists().map(|it| (!it).then_some(name)).transpose();
    names.find_map(if_unused).expect("a directory holds fewer names than that")
}

/// Whether a file system blames its disk for an error. It may answer a failed disk by refusing all writes.
pub fn is_disk_error(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EROFS | libc::EUCLEAN | libc::EBADMSG))
}

/// Makes the name of a file or directory durable.
fn sync_parent(path: &Path) -> io::Result<()> {
    fs::File::open(path.join(".."))?.sync_all()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic has stopped the node")
}
