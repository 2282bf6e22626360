//! The fences of processes and handles for which the recovery table has no room.
//!
//! A fence cannot be refused, and nothing bounds how many processes need one. So a shard keeps one *summary*
//! entry for all that it could not store. It names the newest of their handles, and the latest start of
//! their processes. The next daemon fences every handle and every process up to those. Like the
//! [filter](super::evicted), that can give a needless error, but never omits one.

use std::collections::BTreeSet;

use emberfs_types::{Handle, ProcessId, RecoveryTable};

use super::{Fence, RecoveryEntry, Scope, Slot, Writers};

/// A summary is stored as the fence of a process with this pid, which an earlier release can read.
pub(super) const SUMMARY_PID: u32 = u32::MAX;

/// The daemon's own calls have a greater number in place of a start time. No later daemon meets them.
const STARTED_MAX: u64 = 1 << 48;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Summary {
    pub upto: Handle,
    /// Zero if it stands for no process.
    pub started: u64,
}

impl Summary {
    pub fn union(self, other: Self) -> Self {
        Self { upto: self.upto.max(other.upto), started: self.started.max(other.started) }
    }
}

#[derive(Default)]
pub(super) struct Overflow {
    unstored: BTreeSet<Scope>,
    summary: Summary,
    /// There are two after a crash while the summary was being replaced.
    slots: Vec<Slot>,
    /// The summary also stands for an earlier daemon's fences of processes, whose ends nobody can tell.
    is_permanent: bool,
}

impl<L: RecoveryTable> Writers<L> {
    pub(super) fn add_to_summary(&mut self, scope: Scope, upto: Handle) {
        let needed = match scope {
            Scope::Handle(upto, _) => Summary { upto, started: 0 },
            Scope::Process(process, _) | Scope::Locks(process, _)
                if process.started < STARTED_MAX =>
            {
                Summary { upto: upto.max(self.lock_holders.newest()), started: process.started }
            }
            _ => Summary { upto, started: 0 },
        };
        self.overflow.unstored.insert(scope);
        let summary = needed.union(self.overflow.summary);
        if summary == self.overflow.summary && !self.overflow.slots.is_empty() {
            return;
        }
        let all = ProcessId { pid: SUMMARY_PID, started: summary.started };
        let fence = Fence::unreported(summary.upto);
        if let Some(slot) =
            self.store(&RecoveryEntry::Fence(Scope::Process(all, scope.volume()), fence))
        {
            self.overflow.summary = summary;
            let older = std::mem::replace(&mut self.overflow.slots, vec![slot]);
            self.free(older);
        }
    }

    /// Notes that a fence has been stored or lifted.
    pub(super) fn remove_from_summary(&mut self, scope: Scope) {
        if self.overflow.unstored.remove(&scope) {
            self.drop_unneeded_summary();
        }
    }

    fn drop_unneeded_summary(&mut self) {
        if self.overflow.unstored.is_empty() && !self.overflow.is_permanent {
            let Overflow { slots, .. } = std::mem::take(&mut self.overflow);
            self.free(slots);
        }
    }

    /// Raises every fence that an earlier daemon's summaries may stand for.
    pub(super) fn recover_summaries(&mut self, found: Vec<(Summary, Slot)>) {
        if found.is_empty() {
            return;
        }
        let summary = found.iter().fold(Summary::default(), |all, it| all.union(it.0));
        tracing::warn!("the recovery table was full, so older descriptors and processes get EIO");
        let slots = found.into_iter().map(|it| it.1).collect();
        self.overflow = Overflow { unstored: BTreeSet::new(), summary, slots, is_permanent: true };
        for (handle, file) in self.handles.upto(summary.upto).collect::<Vec<_>>() {
            self.fence(Scope::Handle(handle, file.volume), false);
        }
        self.lock_holders.suspect_all(summary);
        self.overflow.is_permanent = summary.started > 0;
        self.drop_unneeded_summary();
    }
}
