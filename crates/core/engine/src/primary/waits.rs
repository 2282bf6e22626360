//! Why the primary cannot execute a call yet. Such a call is parked, and planned
//! again later.

use emberfs_fs::Miss;

/// What a call waits for.
#[derive(Debug)]
pub(super) enum Wait {
    /// The leased writes that its session made before it (R2).
    EarlierWrites,
    /// The volume lease (R10).
    VolumeLease,
    /// Local processes, to stop logging writes.
    EndOfLogging,
    /// A write that a local process has logged, to be applied (R9).
    LoggedWrite,
    /// Its node, to acknowledge a loss.
    LossNews,
    /// The return of a file lease, which has been recalled (R8).
    Recall,
    /// The writes that a session may have made under the previous primary's leases.
    Replay,
    /// The removal of an abandoned lock file.
    LockFile,
    /// The holder of a `flock`, to say that it has not closed the file, or a lock file's that it lives.
    CloseCheck,
    /// The space of removed files, which the quota still counts.
    Reclamation,
    /// Slow disks, to take the large writes before it.
    SlowDisks,
    /// Room in the journal.
    JournalSpace,
    /// Data that must be read from the shared area, or repaired.
    Data(Miss),
}

impl Wait {
    /// Lets planning go on only if a condition holds.
    pub fn unless(self, may_proceed: bool) -> Result<(), Self> {
        if may_proceed { Ok(()) } else { Err(self) }
    }

    /// Ends planning if a condition holds.
    pub fn when(self, must_wait: bool) -> Result<(), Self> {
        self.unless(!must_wait)
    }
}

impl From<Miss> for Wait {
    fn from(miss: Miss) -> Self {
        Self::Data(miss)
    }
}
