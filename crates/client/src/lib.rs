//! Makes calls on an emberfs mount through the process log, at a fraction of the mount's cost.
//!
//! ```no_run
//! use std::io::Write;
//!
//! let mut mailbox = emberfs_client::File::append("/mail/ada/inbox")?;
//! mailbox.write_all(b"From grace ...\n")?;
//! mailbox.sync_all()?;
//! # std::io::Result::Ok(())
//! ```
//!
//! There is nothing to set up: the library finds the mounts and their nodes by itself. [`File`] and
//! the functions beside it work on any file system. [`calls`] is the layer beneath, for those who
//! have descriptors of their own, as the preloaded library does.
//!
//! Invariants:
//! - *The kernel keeps the truth* (R15). Every descriptor is a real one, on the real file. Its
//!   offset and flags are the kernel's, and what the library remembers of it is checked against the
//!   kernel at each use. So the two ways in can be mixed freely, by any means.
//! - *The kernel is always a way out.* A call that is unusual, or would have to wait for another
//!   thread, is left to it. That keeps the order of calls too, as the node takes what is in the log
//!   before anything from the mount (R2).
//! - [`calls`] never allocates, never waits for a lock, starts no thread and leaves `errno` alone.

mod descriptors;
mod file;
mod io;
mod link;
mod mounts;
mod names;
mod process;
mod sys;

pub use file::{File, Metadata, hard_link, metadata, remove_file, rename};

/// System calls, as the library makes them. Each gives `None` if it has done nothing, and the call
/// is the kernel's to make.
pub mod calls {
    pub use crate::descriptors::{duplicated, forget, leave_to_kernel, untag};
    pub use crate::io::{
        flock, fstat, lock, offset, read, refresh, sync, test_lock, truncate, write, write_as,
    };
    pub use crate::names::{
        At, access, is_mount, leave_paths_to_kernel, link, mkdir, open, own_flags, readlink,
        rename, stat, symlink, unlink,
    };
}

use emberfs_types::{Errno, FileId, Inode};

/// The result of a call, or `None` if it is the kernel's to make.
pub type Served<T> = Option<Result<T, Errno>>;

/// What `stat` tells of a file on a mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stat {
    /// The mount's `st_dev`.
    pub device: u64,
    /// The file. Its [`FileId::number`] is `st_ino`.
    pub file: FileId,
    /// Its attributes.
    pub inode: Inode,
}
