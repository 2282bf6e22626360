//! The steps of a process, and their outcomes.
//!
//! Files are arrays of *cells* of equal size. A process has at most one descriptor for each
//! [`File`], so the file also identifies the descriptor.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Names one write, or one message, for ever.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "(u32, u32)", into = "(u32, u32)")]
pub struct Stamp {
    /// Who made it.
    pub writer: u32,
    /// How many that writer made before.
    pub serial: u32,
}

impl Stamp {
    /// The stamp of the message that has this file name.
    pub fn parse(name: &str) -> Option<Self> {
        let (writer, serial) = name.split_once('.')?;
        Some(Self { writer: writer.parse().ok()?, serial: serial.parse().ok()? })
    }
}

impl From<(u32, u32)> for Stamp {
    fn from((writer, serial): (u32, u32)) -> Self {
        Self { writer, serial }
    }
}

impl From<Stamp> for (u32, u32) {
    fn from(stamp: Stamp) -> Self {
        (stamp.writer, stamp.serial)
    }
}

impl fmt::Debug for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.writer, self.serial)
    }
}

/// One of the two directories of a Maildir.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Folder {
    /// Where a message is written.
    Tmp,
    /// Where it is then moved.
    Cur,
}

/// A file within the directory that the workload has on a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Place {
    /// That directory itself.
    Top,
    /// Only ever appended to. Opened with `O_APPEND`.
    Log(u32),
    /// Overwritten and truncated.
    Blocks(u32),
    /// One cell, which is read and rewritten under a lock.
    Counter(u32),
    /// A directory of messages.
    Folder(Folder),
    /// A file of one cell. Its name is made once and removed at most once, by its writer.
    Message(Folder, Stamp),
}

/// A file or directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct File {
    /// Counted from 0. A writer's changes are ordered within a volume, and not across volumes.
    pub volume: u32,
    /// Where it is there.
    pub place: Place,
}

impl File {
    /// Whether it is made with `mkdir`, and opened only for reading.
    pub const fn is_directory(self) -> bool {
        matches!(self.place, Place::Top | Place::Folder(_))
    }

    /// The directory that holds it.
    #[must_use]
    pub const fn parent(self) -> Self {
        match self.place {
            Place::Message(folder, _) => self.at(Place::Folder(folder)),
            _ => self.at(Place::Top),
        }
    }

    /// Its name in that directory.
    pub fn name(self) -> String {
        match self.place {
            Place::Top => ".".into(),
            Place::Log(number) => format!("log-{number}"),
            Place::Blocks(number) => format!("blocks-{number}"),
            Place::Counter(number) => format!("counter-{number}"),
            Place::Folder(Folder::Tmp) => "tmp".into(),
            Place::Folder(Folder::Cur) => "cur".into(),
            Place::Message(_, stamp) => format!("{stamp:?}"),
        }
    }

    /// Its path from [`Place::Top`].
    pub fn path(self) -> String {
        match self.place {
            Place::Message(..) => format!("{}/{}", self.parent().name(), self.name()),
            _ => self.name(),
        }
    }

    /// Where [`Action::Rename`] takes a message. Any other file stays where it is.
    #[must_use]
    pub const fn delivered(self) -> Self {
        match self.place {
            Place::Message(_, stamp) => self.at(Place::Message(Folder::Cur, stamp)),
            _ => self,
        }
    }

    pub(crate) const fn at(self, place: Place) -> Self {
        Self { volume: self.volume, place }
    }
}

/// Which system call takes a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    /// `fcntl`, on the whole file.
    Fcntl,
    /// `flock`.
    Flock,
}

/// One system call, or for a listing the few that make it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Action {
    /// `open` with `O_CREAT | O_EXCL`, or `mkdir`, which opens nothing.
    Create,
    /// `open`, for reading and writing.
    Open,
    /// `close`. The descriptor is gone whatever the outcome.
    Close,
    /// `write` of one cell.
    Append(Stamp),
    /// `pwrite` of one cell.
    Write { cell: u64, stamp: Stamp },
    /// `ftruncate` to this many cells.
    Truncate(u64),
    /// `fsync`.
    Sync,
    /// `pread`. Gives [`Outcome::Cells`].
    Read { cell: u64, count: u32 },
    /// `stat`, by path. Gives [`Outcome::Length`].
    Stat,
    /// Lists a folder, by path. Gives [`Outcome::Names`].
    List,
    /// `rename` to [`File::delivered`].
    Rename,
    /// `unlink`.
    Unlink,
    /// Takes an exclusive lock. A driver may interrupt the wait.
    Lock { kind: LockKind, wait: bool },
    /// Gives it up.
    Unlock(LockKind),
}

impl Action {
    /// Whether it changes a file or a name.
    pub const fn is_change(self) -> bool {
        matches!(
            self,
            Self::Append(_)
                | Self::Write { .. }
                | Self::Truncate(_)
                | Self::Create
                | Self::Rename
                | Self::Unlink
        )
    }
}

/// An action on a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// The file.
    pub file: File,
    /// The action.
    pub action: Action,
}

/// What a read found in a cell.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cell {
    /// Every byte of this write.
    Whole(Stamp),
    /// Zeros.
    Hole,
    /// Anything else.
    Torn,
}

impl fmt::Debug for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Whole(stamp) => stamp.fmt(f),
            Self::Hole => f.write_str("hole"),
            Self::Torn => f.write_str("torn"),
        }
    }
}

/// What came of a step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It succeeded.
    Done,
    /// What was read: fewer cells than asked only at the end of the file.
    Cells(Vec<Cell>),
    /// The file's length in cells.
    Length(u64),
    /// The messages in a folder.
    Names(Vec<Stamp>),
    /// `ENOENT`.
    Absent,
    /// `EEXIST`.
    Exists,
    /// `EAGAIN` or `EINTR`: the lock was not taken.
    Busy,
    /// Any other error. The step may have taken effect, or may yet.
    Failed(i32),
    /// The process died first. The step may have taken effect, or may yet.
    CutShort,
}

impl Outcome {
    /// The outcome of a call that failed with this Linux error number.
    pub const fn from_errno(errno: i32) -> Self {
        match errno {
            2 => Self::Absent,
            17 => Self::Exists,
            4 | 11 => Self::Busy,
            other => Self::Failed(other),
        }
    }

    /// Whether it leaves open what happened.
    pub const fn is_in_doubt(&self) -> bool {
        matches!(self, Self::Failed(_) | Self::CutShort)
    }
}
