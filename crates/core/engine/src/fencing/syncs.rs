//! Which `syncfs` must fail for an earlier loss.
//!
//! The first after a loss always does. But its caller may be a stranger to the lost change, so that does
//! not use up the error of a caller who can be tied to the loss. Each of those gets one of its own.

use std::collections::BTreeMap;

use emberfs_types::{FileId, Handle, ProcessId, RecoveryTable};

use super::{Scope, Writers};
use crate::callers::LostChange;

/// Forgetting that an error has been given costs only another error.
const TOLD_MAX: usize = 1 << 12;

/// What ties a `syncfs` to a loss.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tie {
    /// The file that it names has lost a change.
    File(FileId),
    /// Its caller has lost a change, or uses a descriptor that is older than a loss.
    Caller(ProcessId),
}

/// The number of the latest loss at the time of each tie's last error.
#[derive(Default)]
pub(super) struct ToldSyncs(BTreeMap<Tie, u64>);

impl ToldSyncs {
    /// Returns false if the error has been given already.
    fn tell(&mut self, tie: Tie, loss: LostChange) -> bool {
        if self.0.len() == TOLD_MAX && !self.0.contains_key(&tie) {
            self.0.pop_first();
        }
        self.0.insert(tie, loss.number) != Some(loss.number)
    }
}

impl<L: RecoveryTable> Writers<L> {
    /// Whether a process has been fenced, and has yet to get the error for that.
    pub fn has_unreported_loss(&self, process: ProcessId) -> bool {
        self.fences_of(process).any(|it| matches!(it, Scope::Process(..)) && self.is_unreported(it))
    }

    /// Whether a process's `syncfs` of a descriptor for `file` must fail. That counts as the report.
    /// Neither the kernel nor an earlier library names the descriptor's `handle`, which may then be any of the file's.
    pub fn report_losses(
        &mut self,
        process: ProcessId,
        file: FileId,
        handle: Option<Handle>,
    ) -> bool {
        let own = self.fences_of(process).filter(|it| matches!(it, Scope::Process(..)));
        let unreported: Vec<_> =
            self.volume_fences().chain(own).filter(|&it| self.is_unreported(it)).collect();
        let loss = self.callers.last_lost_change();
        let is_caller_tied = self.fences_of(process).any(|it| self.is_unreported(it))
            || handle.map_or_else(
                || self.handles.upto(loss.upto).any(|it| it.1 == file),
                |it| it <= loss.upto && self.handles.file(it).is_some(),
            );
        let is_file_tied = self.is_unreported(Scope::File(file));

        let mut must_fail = !unreported.is_empty();
        must_fail |= is_caller_tied && self.told_syncs.tell(Tie::Caller(process), loss);
        must_fail |= is_file_tied && self.told_syncs.tell(Tie::File(file), loss);
        for scope in unreported {
            self.note_reported(scope);
        }
        must_fail
    }
}
