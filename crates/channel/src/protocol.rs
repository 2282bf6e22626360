//! What a process asks through its log, and what it hears back.

use emberfs_types::{Epoch, Errno, FileId, Inode, LockMode};
use serde::{Deserialize, Serialize};

/// A process's own name for an open file. It means nothing until the kernel has shown the node
/// that the process really has that file open: see [`crate::Knock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Binding(pub u32);

/// Shows any daemon of a node that one of them let this process write this file. It outlives the
/// [`Binding`], so that a lost write can be held against its file without trusting the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(pub u64);

/// One record of a process log, less its payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Request {
    /// A write of the payload that nobody waits for, under this epoch's permit.
    Logged { file: FileId, binding: Binding, offset: u64, epoch: Epoch, seal: Seal },
    /// A call on an open file.
    File { file: FileId, binding: Binding, call: FileCall },
    /// A call on the path in the payload. It is made with the identity that the kernel reports for
    /// the process. `uid` only lets the node decline for a thread whose own is different.
    Path { start: Start, call: PathCall, uid: u32 },
}

/// The calls on an open file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum FileCall {
    /// Writes the payload, or without an offset appends it. Gives [`Outcome::Written`].
    /// Without a payload it writes what has been staged.
    Write { offset: Option<u64>, sync: bool },
    /// Has the node keep the payload, as the bytes from `at` on of a write of `len`. A channel
    /// stages one write at a time.
    Stage { at: u32, len: u32 },
    /// Gives [`Outcome::Data`].
    Read { offset: u64, len: u32 },
    /// `fsync`.
    Sync,
    /// `fstat`. Gives [`Outcome::Found`].
    Stat,
    /// `ftruncate`.
    Truncate { size: u64 },
    /// `F_SETLK`, up to and including `end`.
    Lock { mode: LockMode, start: u64, end: u64 },
    /// `F_GETLK`. It is declined unless nothing stands in the way.
    TestLock { mode: LockMode, start: u64, end: u64 },
    /// `flock`.
    Flock { mode: LockMode },
}

impl FileCall {
    /// The access that the file must have been opened for: `R_OK`, `W_OK` or none.
    pub const fn needs(self) -> u8 {
        match self {
            Self::Read { .. } | Self::Lock { mode: LockMode::Shared, .. } => libc::R_OK as u8,
            Self::Write { .. }
            | Self::Stage { .. }
            | Self::Truncate { .. }
            | Self::Lock { mode: LockMode::Exclusive, .. } => libc::W_OK as u8,
            _ => 0,
        }
    }
}

/// Where a path starts, and what the calling thread finds there. The node looks for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// At the top of the mount.
    Mount,
    /// In the process's working directory.
    WorkingDirectory(FileId),
    /// At what one of its descriptors is open on.
    Descriptor(u32, FileId),
}

/// The calls on a path. A second path follows the first in the payload, after a NUL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum PathCall {
    /// Gives [`Outcome::Found`]. An empty path means the start itself.
    Stat { follow: bool },
    /// `access`, for a mask of `R_OK` and `W_OK`, as the real user unless `effective`.
    Access { mask: u8, follow: bool, effective: bool },
    /// Gives [`Outcome::Data`].
    ReadLink,
    /// Finds or creates a regular file, and gives [`Outcome::Ticket`], or if `takes_blank` perhaps
    /// [`Outcome::Blank`]. A directory gives [`Outcome::Directory`].
    Open { flags: i32, mode: u16, binding: Binding, takes_blank: bool },
    /// `mkdir`.
    MakeDirectory { mode: u16 },
    /// `symlink`. The second path is the target.
    Symlink,
    /// `unlink`.
    Unlink,
    /// `link`.
    Link { to: Start, follow: bool },
    /// `rename`, of anything but a directory.
    Rename { to: Start, replace: bool },
}

impl Request {
    /// Whether making the call twice could differ from making it once.
    pub const fn mutates(&self) -> bool {
        match *self {
            Self::Logged { .. } => true,
            Self::File { call, .. } => {
                matches!(call, FileCall::Write { .. } | FileCall::Truncate { .. })
            }
            Self::Path { call: PathCall::Open { flags, .. }, .. } => flags & libc::O_CREAT != 0,
            Self::Path { call, .. } => !matches!(
                call,
                PathCall::Stat { .. } | PathCall::Access { .. } | PathCall::ReadLink
            ),
        }
    }
}

/// The node's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Outcome {
    /// Nothing was done. The call is the kernel's to make.
    Declined,
    /// Nothing was done, for want of a [`crate::Knock`].
    Unproven,
    /// The call failed, as it would have through the mount.
    Failed(Errno),
    /// The call succeeded.
    Done,
    /// A file and its attributes.
    Found(FileId, Inode),
    /// This many bytes are in the slot.
    Data(u32),
    /// The last byte was written just before `end`.
    Written { end: u64, seal: Seal },
    /// The file can now be opened by its [`crate::Knock::name`].
    Ticket { file: FileId, created: bool },
    /// The file is open, as the descriptor that waits in the socket with the number of `blank`.
    /// Any before that one are of no use.
    Blank { file: FileId, created: bool, blank: FileId },
    /// The path leads to this directory. If the kernel opens it next, that open gets the binding.
    Directory(FileId),
}
