//! Keeps others from writing through the descriptors of a process that has lost a lock.

use emberfs_types::{Call, Caller, Handle, Op, ProcessId, RecoveryTable, ShardId};

use super::Writers;
use crate::callers::{Loan, Reliant, Serial};

impl<L: RecoveryTable> Writers<L> {
    /// What decides which locks a call relies on. `arrived` is the node's serial at its arrival.
    pub fn reliant(&self, call: &Call, arrived: Serial) -> Reliant {
        let Call { caller: Caller { process, uid: user, .. }, ref op, .. } = *call;
        let is_change = op.mutates() && !matches!(op, Op::Lock { .. });
        let loan = if is_change { self.loan(call) } else { None };
        Reliant { process, user, volume: call.file.volume, is_change, loan, arrived }
    }

    fn loan(&self, call: &Call) -> Option<Loan> {
        let handle = call.handle.filter(|_| call.op.changes_contents())?;
        Some(Loan { handle, opener: self.opener(handle) })
            .filter(|it| it.opener != Some(call.caller.process))
    }

    /// Fences the descriptor of a write, if a lender has lost a lock since that was opened.
    pub(super) fn fence_if_lent_by_loser(&mut self, call: &Call) {
        if let Some(loan) = self.loan(call)
            && self.callers.is_lent_by_loser(&self.reliant(call, Serial::LATEST))
        {
            self.fence_failed_write(loan.handle);
        }
    }

    /// Fences the descriptors that losers had opened, and have left to others at their exits. Returns whether there are any.
    pub fn fence_left_by_losers(&mut self, shard: ShardId) -> bool {
        let mut has_any = false;
        for (loser, upto) in self.callers.take_exited_losers(shard) {
            has_any |= self.fence_opened_by(loser, upto);
        }
        has_any
    }

    /// The same for a process that has exited, and that other shards may not let the node forget yet.
    pub fn fence_left_by(&mut self, process: ProcessId) -> bool {
        let upto = self.callers.loser(process).and_then(|it| it.upto);
        upto.is_some_and(|upto| self.fence_opened_by(process, upto))
    }

    fn fence_opened_by(&mut self, loser: ProcessId, upto: Handle) -> bool {
        let older = self.handles.upto(upto).map(|it| it.0);
        let mut has_any = false;
        for handle in older.filter(|&it| self.opener(it) == Some(loser)).collect::<Vec<_>>() {
            has_any |= self.fence_failed_write(handle);
        }
        has_any
    }
}
