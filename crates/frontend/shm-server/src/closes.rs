//! Makes an exit or an `exec` wait for what the process has done through its logs, of which the kernel
//! knows nothing (R6).
//!
//! Both close the process's *exit guard*, which is a [pseudo file](emberfs_shm::Probe::LockOwner). The node
//! holds that close until every change that the process had under way has been answered. An exit first
//! cancels those changes, and releases the `fcntl` locks on lazy files. An `exec` only waits, since its
//! close cannot be told from one by a program that lives on. Last, the engine waits for the commits.
//!
//! Nobody sees the result of that close. So the library first *checks* the exit or `exec`, by unlocking the
//! whole guard. That waits in the same way, and fails if a change is lost or still in doubt.

use emberfs_host::{Origin, ProcStatus};
use emberfs_shm::{ExecCookie, Slot};
use emberfs_types::{Arrival, Call, CallId, Instant, Lock, Op, ProcessId};
use rustc_hash::FxHashMap;

use crate::channel::ChannelId;
use crate::files::checked;
use crate::{Awaited, Output, Server};

#[derive(Default)]
pub struct Closes {
    held: FxHashMap<CallId, HeldClose>,
}

/// What a close still waits for.
struct HeldClose {
    process: ProcessId,
    began: Instant,
    is_check: bool,
    unlocks: usize,
    changes: Vec<(ChannelId, Slot)>,
}

impl Server {
    /// Whether the program that a process is now running has opened an exit guard of this shard.
    pub fn has_exit_guard(&self, process: ProcessId) -> bool {
        let mut own = self.by_process.get(&process).into_iter().flatten();
        own.any(|id| {
            self.channels[id].log.receiver.has_exit_guard() && ExecCookie::is_in(process.pid, id.0)
        })
    }

    /// Takes the close or the check of an exit guard, which comes as `unlock`.
    pub(crate) fn hold_close(
        &mut self,
        id: CallId,
        process: ProcessId,
        origin: Origin,
        unlock: Lock,
    ) {
        if !self.changes_of(process).is_empty() && ProcStatus::all_lack_descriptors(process.pid) {
            self.decline_begun_changes(process);
            self.outputs.push(Output::Exiting(process));
        }
        let mut locked = self.open_files.lazy_and_locked(process);
        if !locked.is_empty() && !ProcStatus::has_left_its_descriptors(origin.thread) {
            locked.clear();
        }
        for (file, handle) in locked.iter().map(|it| (it.file, it.handle)) {
            let (op, arrival) = (Op::Lock { lock: unlock, wait: false }, Arrival::Waiting);
            let call = Call { caller: checked(process), file, handle: Some(handle), op, arrival };
            self.submit(Awaited::Close(id), call);
        }
        let (unlocks, changes) = (locked.len(), self.changes_of(process));
        // Of all requests for locks, only a close names its caller as an owner.
        let is_check = origin.lock_owner.is_none();
        let close = HeldClose { process, began: self.now, is_check, unlocks, changes };
        self.closes.held.insert(id, close);
        self.end_closes();
    }

    fn changes_of(&self, process: ProcessId) -> Vec<(ChannelId, Slot)> {
        let own = self.by_process.get(&process).into_iter().flatten();
        own.flat_map(|&id| self.channels[&id].changing_slots().map(move |slot| (id, slot)))
            .collect()
    }

    /// Counts one of the unlocks for which a close is held.
    pub(crate) fn handle_unlocked(&mut self, close: CallId) {
        self.closes.held.get_mut(&close).expect("a close outlives its unlocks").unlocks -= 1;
        self.end_closes();
    }

    /// Notes that the call in a slot has been answered.
    pub(crate) fn stop_holding_closes(&mut self, id: ChannelId, slot: Slot) {
        for close in self.closes.held.values_mut() {
            close.changes.retain(|&change| change != (id, slot));
        }
        self.end_closes();
    }

    fn end_closes(&mut self) {
        let ended = self.closes.held.extract_if(|_, it| it.unlocks == 0 && it.changes.is_empty());
        self.outputs.extend(ended.map(|(id, HeldClose { process, began, is_check, .. })| {
            if is_check {
                Output::CheckExit { id, process, began }
            } else {
                Output::Close { id, process, open: None, began }
            }
        }));
    }

    /// Whether a call is an unlock that stands for the kernel's close of a file.
    pub fn is_unlock_at_close(&self, id: CallId) -> bool {
        !self.closes.held.is_empty() && matches!(self.awaited.get(&id), Some(Awaited::Close(_)))
    }
}
