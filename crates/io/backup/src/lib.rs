//! Backups of volumes in object storage, and restores from them.
//!
//! A backup is one volume at one committed position. All objects but the owner, the checks, the holds and the catalogs are immutable:
//!
//! ```text
//! config                       the format, and what is needed to check a key
//! owner                        which cluster may write
//! manifests/VOLUME/BACKUP      names every object that the backup needs; written last
//! receipts/VOLUME/BACKUP       shows if the manifest is lost
//! data/VOLUME/BACKUP_N         a pack of file contents, or a sorted table of the index
//! locks/VOLUME/BACKUP_PARENT   a backup that is running
//! checks/VOLUME                when each pack and table was last read, and which were damaged
//! erasures/VOLUME/PATH/TIME_…  a path that no restore may take from earlier backups
//! held/PATH_SINCE              a path whose backups must be kept, and with `_ended` the end of that
//! holds                        lists those
//! claims/RANDOM                a `backup init` that is running
//! clusters/NAME                which migrated cluster has this name
//! catalogs/VOLUME              names the backups and locks, in case a listing lacks one
//! catalogs/volumes             names the volumes, likewise
//! ```
//!
//! The manifest of a volume that has others below it is also the manifest of their *set*: it names each of
//! them, with its backup. A backup also holds the files that its volume has lost since the last one.
//!
//! The index is a log-structured merge tree of attributes, directory entries and extents. A backup
//! compares the volume with the index of the previous backup, its *parent*, and uploads only the
//! rows and the bytes that differ. Nothing is remembered outside the repository, so any node can
//! take a volume's next backup. Every block is compressed and encrypted by itself, so a restore
//! reads only the blocks that it needs.
//!
//! Every call here blocks. This crate knows nothing of nodes, and never runs on their engine threads.

#![forbid(unsafe_code)]

mod backup;
mod browse;
mod catalog;
mod check;
mod conditional_write;
mod crypto;
mod erasures;
mod error;
mod holds;
mod index;
mod manifest;
mod mutable;
mod names;
mod namesakes;
mod owner;
mod parallel;
mod prune;
mod repository;
mod restore;
mod retention;
mod sets;
mod storage;
#[cfg(test)]
mod test_site;
#[cfg(test)]
mod upkeep_tests;
mod verify;

pub use backup::{BackupOptions, Progress};
pub use browse::{Contents, History, Item};
pub use check::{CheckOptions, Checked, Latest, Turn};
pub use crypto::Secret;
pub use erasures::{Erasure, Remains};
pub use error::{Error, Result};
pub use holds::{HeldFile, Holds};
pub use index::Attributes;
pub use manifest::{Addenda, BackupId, Member, Origin, Summary, VolumeSettings, date, in_run};
pub use prune::Pruned;
pub use repository::{Access, Repository};
pub use restore::follow;
pub use restore::{
    MaybeMoved, RestoreOptions, RestorePlan, Restored, SET_ASIDE, SetAside, is_left_by_restore,
    is_marker_name, is_unspent_marker, names_added_by, original_path,
};
pub use retention::Retention;
pub use verify::Verified;
