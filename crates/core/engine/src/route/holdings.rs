//! What each of the node's lock owners may hold in a volume, and since when.
//!
//! The primary has the true table. This one errs only towards holding more, when the replies to a
//! grant and to an unlock cross.

use std::collections::BTreeMap;

use emberfs_types::{Call, Handle, InodeId, Lock, LockOwner, Name, ProcessId};

use crate::callers::ChangeNumber;

/// When a lock or a lock file was taken, and by whom.
#[derive(Clone, Copy, Debug)]
pub struct Tenure {
    pub since: ChangeNumber,
    pub taker: ProcessId,
    /// Who opened the descriptor through which it was taken, if this daemon knows.
    pub opener: Option<ProcessId>,
}

struct Holding {
    tenure: Tenure,
    handle: Option<Handle>,
    /// Inclusive, and neither overlapping nor adjacent.
    ranges: Vec<(u64, u64)>,
}

#[derive(Default)]
pub struct Holdings {
    locks: BTreeMap<(InodeId, LockOwner), Holding>,
    /// By directory and name.
    lock_files: BTreeMap<(InodeId, Name), (InodeId, Tenure)>,
}

impl Holdings {
    pub fn is_empty(&self) -> bool {
        self.locks.is_empty() && self.lock_files.is_empty()
    }

    pub fn locked(
        &mut self,
        call: &Call,
        lock: Lock,
        opener: Option<ProcessId>,
        since: ChangeNumber,
    ) {
        let (taker, handle) = (call.caller.process, call.handle);
        let first = Holding { tenure: Tenure { since, taker, opener }, handle, ranges: Vec::new() };
        let holding = self.locks.entry((call.file.inode, lock.owner)).or_insert(first);
        (holding.tenure.taker, holding.tenure.opener, holding.handle) = (taker, opener, handle);
        let (start, end) = range(lock);
        let touches = |it: &mut (u64, u64)| it.0 <= end + 1 && start <= it.1 + 1;
        let joined = (holding.ranges.extract_if(.., touches))
            .fold((start, end), |all, one| (all.0.min(one.0), all.1.max(one.1)));
        holding.ranges.push(joined);
    }

    /// Returns whether the owner is left with no lock on the file.
    pub fn unlocked(&mut self, inode: InodeId, lock: Lock) -> bool {
        let key = (inode, lock.owner);
        let Some(Holding { ranges, .. }) = self.locks.get_mut(&key) else { return true };
        let (start, end) = range(lock);
        for (from, to) in std::mem::take(ranges) {
            ranges.extend((from < start).then(|| (from, to.min(start - 1))));
            ranges.extend((to > end).then(|| (from.max(end + 1), to)));
        }
        ranges.is_empty() && self.locks.remove(&key).is_some()
    }

    /// The tenure of the owner's locks on a file, if one of them overlaps `lock`.
    pub fn overlapping(&self, inode: InodeId, lock: Lock) -> Option<Tenure> {
        let (holding, (start, end)) = (self.locks.get(&(inode, lock.owner))?, range(lock));
        holding.ranges.iter().any(|it| it.0 <= end && start <= it.1).then_some(holding.tenure)
    }

    pub fn ranges(&self, inode: InodeId, owner: LockOwner) -> Option<&[(u64, u64)]> {
        Some(&self.locks.get(&(inode, owner))?.ranges)
    }

    /// Whether all of the owner's locks on a file lie within `lock`.
    pub fn is_within(&self, inode: InodeId, lock: Lock) -> bool {
        let (start, end) = range(lock);
        let mut ranges = self.locks.get(&(inode, lock.owner)).into_iter().flat_map(|it| &it.ranges);
        ranges.all(|it| start <= it.0 && it.1 <= end)
    }

    /// Whether any lock on a file was taken through a handle.
    pub fn has_lock_through(&self, inode: InodeId, handle: Handle) -> bool {
        (self.locks.range((inode, LockOwner::Range(0))..))
            .take_while(|((locked, _), _)| *locked == inode)
            .any(|(_, holding)| holding.handle == Some(handle))
    }

    pub fn made_lock_file(&mut self, call: &Call, name: &Name, file: InodeId, since: ChangeNumber) {
        let taker = call.caller.process;
        let earlier = self.lock_file(call.file.inode, name).filter(|it| it.taker == taker);
        let tenure = earlier.unwrap_or(Tenure { since, taker, opener: Some(taker) });
        self.lock_files.insert((call.file.inode, name.clone()), (file, tenure));
    }

    /// Forgets the lock file that a call has removed. A newer one of that name stays, since the
    /// reply may have been overtaken. `number` is the call's.
    pub fn removed_lock_file(&mut self, dir: InodeId, name: &Name, number: Option<ChangeNumber>) {
        if self.lock_file(dir, name).is_some_and(|tenure| Some(tenure.since) <= number) {
            self.lock_files.remove(&(dir, name.clone()));
        }
    }

    pub fn disowned_lock_file(&mut self, file: InodeId) {
        self.lock_files.retain(|_, (inode, _)| *inode != file);
    }

    pub fn lock_file(&self, dir: InodeId, name: &Name) -> Option<Tenure> {
        self.lock_files.get(&(dir, name.clone())).map(|&(_, tenure)| tenure)
    }

    pub fn lock_file_by_inode(&self, file: InodeId) -> Option<Tenure> {
        self.lock_files.values().find(|(inode, _)| *inode == file).map(|&(_, tenure)| tenure)
    }
}

fn range(lock: Lock) -> (u64, u64) {
    match lock.owner {
        LockOwner::Flock(_) => (0, Lock::END),
        LockOwner::Range(_) => (lock.start, lock.end.min(Lock::END)),
    }
}
