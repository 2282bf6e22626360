//! The requests that a process puts in its log, and the node's replies.

use emberfs_types::{Epoch, Errno, FileId, Inode, LockMode, R_OK, SetTime, W_OK};
use serde::{Deserialize, Serialize};

use crate::Slot;

/// Names one open file of one process.
///
/// The node gives a file that is opened through the log a random id, which only the program that
/// opened it knows. That id outlives channels and daemons. Once the file is upgraded the id is no
/// secret, and works only on the channels that have used it. A real descriptor that is
/// registered by a [`crate::LockProbe`] has an id that works only on the channel that the probe named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenId(pub u64);

impl OpenId {
    const RANDOM: u64 = 1 << 63;

    /// The id of a file that is opened through the log.
    pub const fn random(bits: u64) -> Self {
        Self(bits | Self::RANDOM)
    }

    pub(crate) const fn registered(channel: u32, number: u32) -> Self {
        Self(((number as u64) << 32 | channel as u64) & !Self::RANDOM)
    }

    /// The only channel on which the id works, if it works on only one.
    pub const fn channel(self) -> Option<u32> {
        if self.0 & Self::RANDOM == 0 { Some(self.0 as u32) } else { None }
    }
}

/// Proves to any daemon of a node that this process was allowed to write this file. It outlives the
/// [`OpenId`], so that a lost write can fence its file although the log is not trusted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteToken(pub u64);

/// One record of a process log, without its payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Request {
    /// A write of the payload that nobody waits for, under this epoch's permit.
    Logged { file: FileId, open: OpenId, offset: u64, epoch: Epoch, token: WriteToken },
    /// A call on an open file.
    File { file: FileId, open: OpenId, call: FileCall },
    /// A call on the path in the payload, made with the credentials that the kernel reports.
    Path { start: Start, call: PathCall, hints: Hints },
    /// Closes a file that was opened through the log. It has no reply.
    Close { open: OpenId },
    /// Interrupts the wait for a lock in this slot. Only that wait gets a reply.
    Cancel { slot: Slot },
    /// As [`Self::Logged`], at the end of the file. The node leaves an [`Appended`](crate::Appended) in
    /// the log. Since version 3.
    LoggedAppend { file: FileId, open: OpenId, epoch: Epoch, token: WriteToken },
    /// Waits for what the process has deferred, and fails if that may be lost. Since version 5.
    Pay,
}

/// What the calling thread reports about itself. None of it can give the caller any permission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hints {
    /// The thread's effective user. The node declines if the process's is another.
    pub uid: u32,
    /// Changes whenever the process may have changed its groups, capabilities, root or mounts.
    pub version: u32,
    /// The umask, if the library knows it.
    pub umask: Option<u16>,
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
    /// Gives the next part of the data that the last read in the same slot found.
    ReadMore,
    /// Lists a directory from a cookie on. Gives [`Outcome::Listed`].
    List { after: u64 },
    /// Gives a directory's present path below the mount, as [`Outcome::Data`]. If `upgrade`, the
    /// process's next open of that directory through the mount takes over this open file.
    Locate { upgrade: bool },
    /// `fsync`.
    Sync,
    /// `fstat`. Gives [`Outcome::Found`].
    Stat,
    /// `ftruncate`.
    Truncate { size: u64 },
    /// `fallocate`.
    Allocate { offset: u64, len: u64, zero: bool, grow: bool },
    /// `F_SETLK` or `F_SETLKW`, up to and including `end`.
    Lock { mode: LockMode, start: u64, end: u64, wait: bool },
    /// `F_GETLK`. Gives [`Outcome::Done`] or [`Outcome::Conflict`].
    TestLock { mode: LockMode, start: u64, end: u64 },
    /// `flock`.
    Flock { mode: LockMode, wait: bool },
    /// `fsync`, through a descriptor that has had a token. Gives [`Outcome::Written`] with a token if
    /// writes to this file may still be logged, since a revocation ends all of a process's tokens.
    /// Since version 2.
    SyncAndRenew,
    /// Comes before the `close` of a descriptor with unsynced changes. It waits for the commit of the
    /// process's changes to the file, and unlike `fsync` uses up no error. Since version 4.
    Flush,
}

impl FileCall {
    /// The access that the file must have been opened for: `R_OK`, `W_OK` or none.
    pub const fn needs(self) -> u8 {
        match self {
            Self::Read { .. }
            | Self::ReadMore
            | Self::List { .. }
            | Self::Lock { mode: LockMode::Shared, .. } => R_OK,
            Self::Write { .. }
            | Self::Stage { .. }
            | Self::Truncate { .. }
            | Self::Allocate { .. }
            | Self::Lock { mode: LockMode::Exclusive, .. } => W_OK,
            _ => 0,
        }
    }

    /// Whether the call leaves no trace that another process could find, and promises nothing.
    pub const fn only_looks(self) -> bool {
        matches!(
            self,
            Self::Read { .. }
                | Self::ReadMore
                | Self::List { .. }
                | Self::Locate { .. }
                | Self::Stat
                | Self::TestLock { .. }
        )
    }

    /// Whether the call may wait for another process's lock.
    pub const fn waits(self) -> bool {
        matches!(self, Self::Lock { wait: true, .. } | Self::Flock { wait: true, .. })
    }
}

/// Where a path starts, and which file the calling thread finds there. The node checks the claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// At the top of the mount.
    Mount,
    /// In the kernel's working directory of the process.
    WorkingDirectory(FileId),
    /// At the file of a real descriptor.
    Descriptor(u32, FileId),
    /// At the file of a lazy descriptor.
    Open(OpenId, FileId),
}

/// The attributes that `chmod`, `chown` and `utimensat` set. What is `None` stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of an inode")]
pub struct Attributes {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub atime: Option<SetTime>,
    pub mtime: Option<SetTime>,
}

/// The calls on a path. An empty path means the start itself. A second path follows the first in the
/// payload, after a NUL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum PathCall {
    /// Gives [`Outcome::Found`].
    Stat { follow: bool },
    /// `access`, as the real user unless `effective`.
    Access { mask: u8, follow: bool, effective: bool },
    /// Gives [`Outcome::Data`].
    ReadLink,
    /// Opens or creates a regular file, or opens a directory. Gives [`Outcome::Opened`].
    Open { flags: i32, mode: u16 },
    /// No library of version 2 or later sends this, and the node declines it. It only keeps its place.
    Enter,
    /// `chmod`, `chown` or `utimensat`.
    SetAttributes { attributes: Attributes, follow: bool },
    /// `mkdir`.
    MakeDirectory { mode: u16 },
    /// `symlink`. The second path is the target.
    Symlink,
    /// `unlink`, or `rmdir` if `directory`.
    Remove { directory: bool },
    /// `link`.
    Link { to: Start, follow: bool },
    /// `rename`.
    Rename { to: Start, replace: bool },
}

impl PathCall {
    /// See [`Request::is_poll`].
    pub const fn is_poll(self) -> bool {
        matches!(self, Self::Stat { .. } | Self::Access { .. })
    }
}

impl Request {
    /// The file that it names, unless only the node can find that.
    pub const fn file(&self) -> Option<FileId> {
        match *self {
            Self::Logged { file, .. }
            | Self::LoggedAppend { file, .. }
            | Self::File { file, .. } => Some(file),
            Self::Path { .. } | Self::Close { .. } | Self::Cancel { .. } | Self::Pay => None,
        }
    }

    /// Whether it is a call with which an idle process may look for changes.
    pub const fn is_poll(&self) -> bool {
        match *self {
            Self::Path { call, .. } => call.is_poll(),
            request => matches!(request, Self::File { call: FileCall::Stat, .. }),
        }
    }

    /// The file and the token of a write that nobody waits for.
    pub const fn logged(&self) -> Option<(FileId, WriteToken)> {
        match *self {
            Self::Logged { file, token, .. } | Self::LoggedAppend { file, token, .. } => {
                Some((file, token))
            }
            _ => None,
        }
    }

    /// Whether making the call twice could differ from making it once.
    pub const fn mutates(&self) -> bool {
        match *self {
            Self::Logged { .. } | Self::LoggedAppend { .. } => true,
            Self::Close { .. } | Self::Cancel { .. } | Self::Pay => false,
            Self::File { call, .. } => matches!(
                call,
                FileCall::Write { .. } | FileCall::Truncate { .. } | FileCall::Allocate { .. }
            ),
            Self::Path { call: PathCall::Open { flags, .. }, .. } => {
                flags & (libc::O_CREAT | libc::O_TRUNC) != 0
            }
            Self::Path { call, .. } => !matches!(
                call,
                PathCall::Stat { .. }
                    | PathCall::Access { .. }
                    | PathCall::ReadLink
                    | PathCall::Enter
            ),
        }
    }
}

/// The node's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Outcome {
    /// Nothing was done. The call is the kernel's to make.
    Declined,
    /// Nothing was done, because the node lacks a probe: of the process's credentials for a call on
    /// a path, or of the descriptor for a call on an open file.
    Unproven,
    /// Nothing was done, because the node lacks a [`crate::Probe::LockOwner`], which an `fcntl` lock and a
    /// change need.
    UnknownLockOwner,
    /// Nothing was done, because the path leads into a volume of the shard with this number.
    Elsewhere(u8),
    /// The call failed, as it would have through the mount.
    Failed(Errno),
    /// The call succeeded.
    Done,
    /// A file and its attributes.
    Found(FileId, Inode),
    /// This many bytes were found. The slot holds at most [`crate::READ_MAX`] of them.
    Data(u32),
    /// The slot holds `len` bytes of `struct linux_dirent64`. Nothing follows them if `is_last`.
    Listed { len: u32, is_last: bool },
    /// The last byte was written just before `end`.
    Written { end: u64, token: WriteToken },
    /// The file is open. With a token, even the first write to it need not wait.
    Opened { file: FileId, inode: Inode, open: OpenId, created: bool, token: Option<WriteToken> },
    /// This lock stands in the way.
    Conflict { mode: LockMode, start: u64, end: u64, pid: u32 },
}
