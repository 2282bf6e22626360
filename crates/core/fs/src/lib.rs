//! The POSIX semantics of one volume, as its primary executes them.
//!
//! A call takes two steps. [`Volume::plan`] computes its result and the [`Edit`] that it makes, and
//! changes nothing. If the edit enters the stream, [`Volume::apply`] makes it visible to later
//! calls. The volume's state has three layers, and a read uses the first that has the item:
//!
//! ```text
//! tail     what the records since the last digest changed, and who made each change
//! cache    inodes, names and bytes that were read from the shared area, or have left the tail
//! area     the shared area, at any point from the last reported digest on
//! ```
//!
//! A plan reads only the part of the shared area that is in memory. If it needs more, it ends in a
//! [`Miss`], and is repeated once the data has been fetched.
//!
//! The tail holds records that could still be lost. So a plan also gives its *commit dependency*:
//! the index that must be committed before its result may be returned (R5).
//!
//! Nothing here does I/O or reads a clock. Open files, locks and leases belong to the engine.

#![forbid(unsafe_code)]

mod access;
mod attributes;
mod cache;
mod cached_listing;
mod contents;
mod extents;
mod fetches;
mod inode_numbers;
mod junctions;
mod listing;
mod names;
mod recount;
mod seek;
mod standby;
mod tail;
mod transaction;
mod trash;
mod volume;
mod volume_admin;
mod xattrs;

use emberfs_types::{Answer, Caller, Edit, Index, InodeId, ProcessId, SessionId, Timestamp};
use smallvec::SmallVec;

pub use access::permits;
pub use cache::Cache;
pub use fetches::Miss;
pub use volume::Volume;
pub use volume_admin::{WayStep, WayTarget, displaced_file, displaced_name};

/// The greatest size of a file.
pub const FILE_MAX: u64 = i64::MAX as u64;

/// The most names that a file can have. A directory can have any number of subdirectories.
pub const LINK_MAX: u32 = emberfs_types::Inode::LINK_MAX;

/// The longest target of a symbolic link.
pub const TARGET_MAX: usize = 4095;

/// Who made a change. A process may see its own names and attributes before they commit (R5).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Author {
    /// The session of the process's node.
    pub session: SessionId,
    /// The process.
    pub process: ProcessId,
}

/// The circumstances of a call.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    /// The calling process and its credentials.
    pub caller: &'a Caller,
    /// The session of the caller's node.
    pub session: SessionId,
    /// The time to put in inodes.
    pub now: Timestamp,
    /// The disk is nearly full, so whatever needs more room fails with `ENOSPC`.
    pub space_low: bool,
}

impl Context<'_> {
    /// The author of what the call changes.
    pub const fn author(&self) -> Author {
        Author { session: self.session, process: self.caller.process }
    }
}

/// The result and the effect that a call would have. It is valid until the next [`Volume::apply`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// What to tell the caller.
    pub answer: Answer,
    /// What to add to the stream. A call that fails adds nothing.
    pub edit: Option<Edit>,
    /// The record that must commit before the answer is given, or 0 if it can be given now (R5).
    pub commit_dependency: Index,
    /// The inodes that the edit changes or, if there is none, those that the answer reflects.
    pub touches: SmallVec<[InodeId; 4]>,
    /// Whether the edit would take the volume beyond its quota.
    pub exceeds_quota: bool,
    /// What the volume would hold after the edit.
    pub usage: emberfs_types::Usage,
}
