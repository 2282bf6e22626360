//! Bugs planted on purpose, to prove that the checks can fail.
//!
//! They exist only where this crate is built with debug assertions. In a release build
//! [`is_planted`] is the constant `false`, and nothing can change that.

/// A rule that can be broken on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A record counts as committed once the primary alone has flushed it (R1).
    ConfirmBeforeReplicating,
    /// A copy acknowledges records that it has not flushed (R1).
    SkipFlush,
    /// A copy takes records from a primary whose epoch it has sealed (R12).
    SkipEpochCheck,
    /// A primary answers reads without its lease (R10).
    SkipLeaseCheck,
    /// A node that was away goes on using what it had cached (R14).
    KeepCacheOnRejoin,
    /// A node that has just started votes before it has caught up (R13).
    EmptyDiskVotes,
    /// A read shows bytes that are not committed (R5).
    ShowUncommitted,
    /// A writer that lost a write is not fenced (R6).
    SkipFence,
    /// A write lease is given back before the writes under it are committed (R8).
    MoveLeaseEarly,
    /// A file is changed without recalling its read leases (R8).
    SkipRecall,
    /// A call that is sent again is applied again (R6).
    ApplyResendTwice,
    /// The next holder of a lock stops waiting for it, but stays recorded as the next holder (R6).
    KeepRefusedNextHolder,
    /// A process answers from its cache after the lease has run out (R10).
    SkipCacheDeadline,
    /// A primary changes a file without revoking what its own processes have cached.
    SkipRevocation,
    /// A node gives a file lease back without revoking what its processes have cached under it (R8).
    SkipRevocationOnReturn,
    /// A process caches a file that another process may log writes to (R9).
    CacheDespiteLoggers,
    /// Copies that have lost their data recover a volume without the operator (R17).
    RecoverFromLostCopies,
    /// The rows of a damaged index block are taken never to have existed (R18).
    ForgetLostRows,
    /// A call is executed although its lock in another volume has passed on (R6).
    OutlastLock,
    /// A session that ends with leased writes leaves no loss, so other nodes' fsyncs succeed (R2).
    HideLostLease,
    /// A primary serves while other nodes still rely on a lease that was released early (R8).
    IgnoreOldLease,
    /// A direct answer is given without the volume lease (R10).
    DirectSkipsLease,
    /// A guest's direct answer is given before any confirmation (R10).
    DirectSkipsConfirmation,
    /// A direct answer shows what is not committed (R5).
    DirectShowsUncommitted,
    /// A direct answer passes its process's logged write (R9).
    DirectPassesLoggedWrite,
    /// A fenced process gets a direct answer (R6).
    DirectSkipsFence,
    /// A guest's direct answer ignores its caller's lock in another volume (R6).
    DirectSkipsGuard,
    /// A direct answer ignores another node's write lease (R8).
    DirectSkipsRecall,
    /// A guest's write or fsync returns before its confirmation (R10).
    ReplyUnconfirmed,
    /// A primary does not record the files that it changes before all callbacks have been resumed (R10).
    ForgetUnresumed,
    /// A new primary takes that record for empty (R10).
    IgnoreChangedFiles,
}

impl Bug {
    /// Every bug.
    pub const ALL: [Self; 31] = [
        Self::ConfirmBeforeReplicating,
        Self::SkipFlush,
        Self::SkipEpochCheck,
        Self::SkipLeaseCheck,
        Self::KeepCacheOnRejoin,
        Self::EmptyDiskVotes,
        Self::ShowUncommitted,
        Self::SkipFence,
        Self::MoveLeaseEarly,
        Self::SkipRecall,
        Self::ApplyResendTwice,
        Self::KeepRefusedNextHolder,
        Self::SkipCacheDeadline,
        Self::SkipRevocation,
        Self::SkipRevocationOnReturn,
        Self::CacheDespiteLoggers,
        Self::RecoverFromLostCopies,
        Self::ForgetLostRows,
        Self::OutlastLock,
        Self::HideLostLease,
        Self::IgnoreOldLease,
        Self::DirectSkipsLease,
        Self::DirectSkipsConfirmation,
        Self::DirectShowsUncommitted,
        Self::DirectPassesLoggedWrite,
        Self::DirectSkipsFence,
        Self::DirectSkipsGuard,
        Self::DirectSkipsRecall,
        Self::ReplyUnconfirmed,
        Self::ForgetUnresumed,
        Self::IgnoreChangedFiles,
    ];
}

/// Whether this build can have bugs planted in it.
pub const POSSIBLE: bool = cfg!(debug_assertions);

thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Plants a bug in the code that this thread runs, or removes it.
pub fn plant(bug: Option<Bug>) {
    assert!(POSSIBLE || bug.is_none(), "a release build has no planted bugs");
    PLANTED.set(bug);
}

/// Whether the code should misbehave in this way.
#[inline]
pub fn is_planted(bug: Bug) -> bool {
    POSSIBLE && PLANTED.get() == Some(bug)
}
