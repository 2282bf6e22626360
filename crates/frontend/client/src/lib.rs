//! The client library. It makes calls on an emberfs mount through the process log, at a fraction of
//! FUSE's cost.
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
//! It needs no setup, because it finds the mounts and their nodes by itself. [`File`] and the
//! functions beside it work on any file system. [`calls`] is the lower layer, for callers that
//! manage their own descriptors, such as the preloaded library.
//!
//! Invariants:
//! - *Descriptors are lazy* (R15). `open` returns a placeholder, and the library keeps the offset
//!   and the flags. A placeholder is upgraded to a real descriptor before the kernel gets any call
//!   on it.
//! - *A call is as atomic as a system call* (R15). Signals are blocked throughout it, and it holds the
//!   file's lock while it uses the offset. The kernel makes every call at a real descriptor's offset.
//! - *Any call can fall back to the kernel.* The library leaves a call to the kernel if it is
//!   unusual, or if the ring cannot take it. Calls still stay in order, because the node reads the
//!   process log before any request from the mount (R2).
//! - *No exit succeeds over a lost change* (R6). A process that would exit with 0 is killed instead. The
//!   handler for that stays registered, so a shared object that links this crate must not be unloaded.
//! - [`calls`] never allocates, starts no thread and preserves `errno`. It never waits indefinitely
//!   for another thread, except for one that holds the lock of the same open file.

mod appends;
mod cache;
mod connection;
mod debts;
mod descriptors;
mod directory;
mod exiting;
mod expectation;
mod file;
mod file_lock;
mod flushing;
mod hidden;
mod io;
mod kept_paths;
mod killing;
mod locks;
mod logging;
mod mappings;
mod mount_end;
mod mounts;
mod mutex;
mod nesting;
mod open_file;
mod paths;
mod process;
mod sending;
mod settings;
mod shard_hints;
mod staging;
mod streams;
mod surroundings;
mod syncing;
mod sys;
mod table;
mod threads;
mod turns;
mod umask;
mod upgrade;
mod watching;

pub use debts::DEFER_VARIABLE;
pub use file::{File, Metadata, hard_link, metadata, remove_file, rename};
pub use settings::DESCRIPTORS_VARIABLE;

/// System calls, as the library makes them. Each gives `None` if it has done nothing. The call is then
/// the kernel's to make, after an [`upgrade`](calls::upgrade()) of whatever it names.
pub mod calls {
    pub use emberfs_shm::Attributes;

    pub use crate::debts::{leave_commits_to_caller, pay, pay_before_close};
    pub use crate::descriptors::{
        Number, are_lazy_duplicates, close_range, closing, duplicate, forget, get_flags,
        is_lazy_directory, leave_to_kernel, set_close_on_exec, set_flags, was_created,
    };
    pub use crate::directory::read_entries;
    pub use crate::exiting::{
        check_exit, check_thread_exit, confirm_changes, flush_streams, note_failed_flush,
        note_failure,
    };
    pub use crate::hidden::{avoid, hidden_end, is_hidden, vacate};
    pub use crate::io::{
        allocate, fstat, is_on_mount, offset, read, refresh, seek, sync, truncate, write, write_as,
    };
    pub use crate::kept_paths::keep_no_paths;
    pub use crate::kept_paths::{before_chdir, renamed};
    pub use crate::killing::number_chosen;
    pub use crate::locks::{Conflict, flock, lock, note_kernel_lock, test_lock};
    pub use crate::mappings::{before_making_writable, map_privately};
    pub use crate::nesting::{in_call, in_call_on};
    pub use crate::paths::{
        At, access, is_mount, link, mkdir, open, readlink, remove, rename, set_attributes, stat,
        symlink,
    };
    pub use crate::sending::Sending;
    pub use crate::settings::{
        before_thread_changes, changes_are_reported, credentials_changed, leave_paths_to_kernel,
        umask_changed, use_real_descriptors,
    };
    pub use crate::streams::{stream_closing, stream_opened};
    pub use crate::syncing::{sync_mounts, syncfs};
    pub use crate::sys::{uncancelled, uninterrupted};
    pub use crate::upgrade::{
        before_child, before_credentials_change, before_exec, before_exit, before_thread,
        before_vfork, has_lazy_files, leads_to_placeholder, placeholders_end,
        setting_descriptor_limit, upgrade, upgrade_all, upgrade_directories, upgrade_path,
        upgrade_to_write,
    };
    pub use crate::watching::note_watch;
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
