//! Makes a write through an inherited descriptor depend on the locks of those who may have passed that on.
//!
//! No child inherits a process's own lock or its lock file. But a child that writes through the holder's
//! descriptor is doing the holder's work. The kernel does not say through whose hands a descriptor has gone,
//! so its *lenders* are its opener and the writer's ancestors, except for those above the opener.

use std::collections::BTreeSet;

use emberfs_types::{Call, Handle, ProcessId, RecoveryTable, ShardId, VolumeId};
use rustc_hash::FxHashMap;

use super::Writers;

/// A descriptor that its user has not opened.
#[derive(Clone, Debug, Default)]
pub(crate) struct Loan {
    pub(super) handle: Handle,
    pub(super) lenders: Vec<ProcessId>,
}

pub(super) struct Loans {
    shard: ShardId,
    /// Each borrower's, as they were at its first write.
    ancestors: FxHashMap<ProcessId, Vec<ProcessId>>,
    /// The lenders that have been inspected for each borrower. The node may never hear of their own exits.
    inspected: FxHashMap<ProcessId, BTreeSet<ProcessId>>,
}

impl Loans {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, ancestors: FxHashMap::default(), inspected: FxHashMap::default() }
    }
}

impl<L: RecoveryTable> Writers<L> {
    /// It has no lenders unless the call is a write, and another process may have opened its descriptor.
    pub fn loan(&mut self, call: &Call) -> Loan {
        let process = call.caller.process;
        let is_lent = |&it: &Handle| call.op.changes_contents() && self.opener(it) != Some(process);
        let Some(handle) = call.handle.filter(is_lent) else { return Loan::default() };
        let opener = self.opener(handle);
        let find = || self.lock_holders.ancestors(process);
        let ancestors = self.loans.ancestors.entry(process).or_insert_with(find);
        let others = ancestors.iter().copied().take_while(|&it| Some(it) != opener);
        Loan { handle, lenders: others.chain(opener).collect() }
    }

    /// Asks for an inspection of a lender for a volume's locks, unless one is under way.
    pub fn inspect_lender(&mut self, borrower: ProcessId, lender: ProcessId, volume: VolumeId) {
        self.loans.inspected.entry(borrower).or_default().insert(lender);
        self.heirs.wanted.extend(self.lock_holders.inspect_lender(lender, volume));
    }

    /// Fences the descriptor of a write, if a lender has lost a lock since that was opened.
    pub(super) fn fence_if_lent_by_loser(&mut self, call: &Call) {
        let loan = self.loan(call);
        if !loan.lenders.is_empty() && self.lock_holders.is_lent_by_loser(&loan) {
            self.fence_failed_write(loan.handle);
        }
    }

    /// Fences the descriptors that losers had opened, and have left to others at their exits. Returns whether there are any.
    pub fn fence_left_by_losers(&mut self) -> bool {
        let mut has_any = false;
        for (loser, upto) in self.lock_holders.take_exited_losers(self.loans.shard) {
            has_any |= self.fence_opened_by(loser, upto);
        }
        has_any
    }

    /// The same for a process that has exited, and that other shards may not let the node forget yet.
    pub fn fence_left_by(&mut self, process: ProcessId) -> bool {
        self.lock_holders.lost_upto(process).is_some_and(|upto| self.fence_opened_by(process, upto))
    }

    fn fence_opened_by(&mut self, loser: ProcessId, upto: Handle) -> bool {
        let older = self.handles.upto(upto).map(|it| it.0);
        let mut has_any = false;
        for handle in older.filter(|&it| self.opener(it) == Some(loser)).collect::<Vec<_>>() {
            has_any |= self.fence_failed_write(handle);
        }
        has_any
    }

    /// Forgets a process that has exited, and has no call left.
    pub fn forget_borrower(&mut self, process: ProcessId) {
        self.loans.ancestors.remove(&process);
        for lender in self.loans.inspected.remove(&process).into_iter().flatten() {
            self.lock_holders.forget_lender(lender);
        }
    }
}
