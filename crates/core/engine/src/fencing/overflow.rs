//! The fences of processes and handles for which the recovery table has no room.
//!
//! A fence cannot be refused, and nothing bounds how many processes need one. So a shard keeps one *summary*
//! entry for all that it could not store. It names the newest of their handles, and says whether any is a
//! process's. The next daemon fences every handle up to that, and then every process older than itself. Like the
//! [filter](super::evicted), that can give a needless error, but never omits one.

use std::collections::BTreeSet;

use emberfs_types::{Handle, Instant, RecoveryTable, VolumeId};
use serde::{Deserialize, Serialize};

use super::{RecoveryEntry, Scope, Slot, Writers};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub upto: Handle,
    /// Its processes had started by this time, which the next daemon brings down to its own start. Zero if it has none.
    pub started: Instant,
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
    /// Any volume of this shard.
    volume: VolumeId,
    /// There are two after a crash while the summary was being replaced.
    slots: Vec<Slot>,
    /// The summary also stands for an earlier daemon's fences of processes, whose ends nobody can tell.
    is_permanent: bool,
}

impl<L: RecoveryTable> Writers<L> {
    pub(super) fn add_to_summary(&mut self, scope: Scope, upto: Handle) {
        let needed = match scope {
            Scope::Handle(upto, _) => Summary { upto, ..Summary::default() },
            Scope::Process(..) | Scope::Locks(..) => {
                Summary { upto: upto.max(self.callers.newest()), started: Instant::NEVER }
            }
            _ => Summary { upto, ..Summary::default() },
        };
        self.overflow.unstored.insert(scope);
        self.overflow.volume = scope.volume();
        self.store_summary(needed.union(self.overflow.summary));
    }

    /// Takes a time by which the earlier daemon had ended, and fences the processes that its summary covers.
    pub(super) fn date_summary(&mut self, ended: Instant) {
        let Summary { upto, started } = self.overflow.summary;
        if self.overflow.is_permanent {
            let summary = Summary { upto, started: started.min(ended) };
            self.store_summary(summary);
            self.callers.suspect_all(summary);
        }
    }

    fn store_summary(&mut self, summary: Summary) {
        if summary == self.overflow.summary && !self.overflow.slots.is_empty() {
            return;
        }
        if let Some(slot) = self.store(&RecoveryEntry::Summary(self.overflow.volume, summary)) {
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

    /// Fences the handles that an earlier daemon's summaries may stand for.
    pub(super) fn recover_summaries(&mut self, found: Vec<(VolumeId, Summary, Slot)>) {
        let Some(&(volume, ..)) = found.first() else { return };
        let summary = found.iter().fold(Summary::default(), |all, it| all.union(it.1));
        tracing::warn!(
            "the recovery table has been full, so older descriptors and processes can get EIO"
        );
        let (unstored, slots) = (BTreeSet::new(), found.into_iter().map(|it| it.2).collect());
        self.overflow = Overflow { unstored, summary, volume, slots, is_permanent: true };
        for (handle, file) in self.handles.upto(summary.upto).collect::<Vec<_>>() {
            self.fence(Scope::Handle(handle, file.volume), false);
        }
        self.overflow.is_permanent = summary.started > Instant::default();
        self.drop_unneeded_summary();
    }
}
