//! Keeps a word in each process log that says whether its process may have lost a change (R6).
//!
//! The library reads the word at an exit or an `exec`, and asks the node only if it is set. The log outlives the
//! node, so a process whose changes were all committed still ends normally while its node is down.
//!
//! The word is set before a change returns, and cleared once the engine has nothing left of the process's.
//! A second word does the same for the process's deferred calls, but no error ever clears that.

use emberfs_types::{Answer, CallId, ProcessId, VolumeId};
use rustc_hash::FxHashMap;

use crate::Server;

/// A pass over a table takes as long as its room, so the room of a burst is given back.
const ROOM_KEPT: usize = 64;

#[derive(Default)]
pub struct Unconfirmed {
    /// The processes whose word may be due to be cleared. [`Server::confirm`] marks the writers among them.
    processes: FxHashMap<ProcessId, bool>,
    /// The unanswered changes that processes with a channel have made through the mount.
    mount_calls: FxHashMap<CallId, (ProcessId, VolumeId)>,
    /// A word has been set since the last [`Server::confirm`].
    has_news: bool,
}

impl Server {
    /// Comes before the reply to a change that has been made.
    pub(crate) fn note_returning_change(&mut self, process: ProcessId, volume: VolumeId) {
        for id in self.by_process.get(&process).into_iter().flatten() {
            self.channels[id].log.receiver.unconfirmed().add(volume);
        }
        self.await_confirmation(process);
    }

    /// Has a process's word cleared in time, which the library has set.
    pub(crate) fn await_confirmation(&mut self, process: ProcessId) {
        self.unconfirmed.processes.insert(process, false);
        self.unconfirmed.has_news = true;
    }

    /// Notes a change through the mount that may return before its commit.
    pub fn note_mount_change(&mut self, id: CallId, process: ProcessId, volume: VolumeId) {
        self.unconfirmed.mount_calls.insert(id, (process, volume));
    }

    /// Must see every answer to the mount.
    pub(crate) fn end_mount_change(&mut self, id: CallId, answer: &Answer) {
        if let Some((process, volume)) =
            self.unconfirmed.mount_calls.remove(&id).filter(|_| answer.is_ok())
        {
            self.note_returning_change(process, volume);
        }
    }

    /// Whether a change has returned since the last [`Self::confirm`].
    pub const fn has_new_changes(&self) -> bool {
        self.unconfirmed.has_news
    }

    /// Clears the words of all processes but the `writers` of uncommitted changes, and those that `have_lost` one.
    /// Those that `are_fenced` keep their debts.
    pub fn confirm(
        &mut self,
        writers: impl Iterator<Item = ProcessId>,
        have_lost: impl Fn(ProcessId) -> bool,
        are_fenced: impl Fn(ProcessId) -> bool,
    ) {
        let Unconfirmed { processes, has_news, .. } = &mut self.unconfirmed;
        *has_news = false;
        if processes.is_empty() {
            return;
        }
        for writer in writers {
            if let Some(is_writer) = processes.get_mut(&writer) {
                *is_writer = true;
            }
        }
        processes.retain(|process, is_writer| {
            let own = self.by_process.get(process).into_iter().flatten();
            let busy =
                own.filter(|id| !self.channels[id].log.receiver.confirm(|| are_fenced(*process)));
            // A loser keeps its word, and is looked at again after its next change.
            std::mem::take(is_writer) || (!have_lost(*process) && busy.count() > 0)
        });
        processes.shrink_to(ROOM_KEPT.max(4 * processes.len()));
    }
}
