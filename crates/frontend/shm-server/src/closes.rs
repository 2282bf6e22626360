//! Lets an ending process wait for the end of its `fcntl` locks on lazy files, of which the kernel knows nothing.
//!
//! The process closes a [pseudo file](emberfs_shm::Probe::LockOwner), and the node holds that close until
//! the unlocks have been answered.

use emberfs_host::ProcStatus;
use emberfs_types::{Arrival, Call, CallId, Lock, Op, ProcessId};
use rustc_hash::FxHashMap;

use crate::files::checked;
use crate::{Awaited, Output, Server};

#[derive(Default)]
pub struct Closes {
    /// How many unlocks each held close still waits for.
    held: FxHashMap<CallId, usize>,
}

impl Server {
    /// Takes the close of a pseudo file, which comes as `unlock`. Returns whether it is held.
    pub(crate) fn hold_close(
        &mut self,
        id: CallId,
        process: ProcessId,
        thread: u32,
        unlock: Lock,
    ) -> bool {
        let locked = self.open_files.lazy_and_locked(process);
        if locked.is_empty() || !ProcStatus::has_left_its_descriptors(thread) {
            return false;
        }
        for (file, handle) in locked.iter().map(|it| (it.file, it.handle)) {
            let (op, arrival) = (Op::Lock { lock: unlock, wait: false }, Arrival::Waiting);
            let call = Call { caller: checked(process), file, handle: Some(handle), op, arrival };
            self.submit(Awaited::Close(id), call);
            *self.closes.held.entry(id).or_default() += 1;
        }
        true
    }

    /// Counts one of the unlocks for which a close is held.
    pub(crate) fn handle_unlocked(&mut self, close: CallId) {
        let left = self.closes.held.get_mut(&close).expect("a close outlives its unlocks");
        *left -= 1;
        if *left == 0 {
            self.closes.held.remove(&close);
            self.outputs.push(Output::Closed(close));
        }
    }

    /// Whether a call is an unlock that stands for the kernel's close of a file.
    pub fn is_unlock_at_close(&self, id: CallId) -> bool {
        !self.closes.held.is_empty() && matches!(self.awaited.get(&id), Some(Awaited::Close(_)))
    }
}
