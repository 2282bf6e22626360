//! Lets a process wait for the unlocks that the kernel does not wait for.
//!
//! The process closes a [pseudo file](emberfs_shm::Probe::LockOwner), and the node holds that close until
//! the unlocks have been answered. There are two cases:
//!
//! - The process is ending, and has `fcntl` locks on lazy files, of which the kernel knows nothing.
//! - The thread has just closed a real descriptor that has a `flock`, and had
//!   [said so](emberfs_shm::LockProbe::BEFORE_CLOSE). If that was the last descriptor, the kernel has
//!   queued the file's release ahead of the pseudo file's close.

use emberfs_host::ProcStatus;
use emberfs_types::{Arrival, Call, CallId, FileId, Handle, Lock, LockOwner, Op, ProcessId};
use rustc_hash::FxHashMap;

use crate::files::checked;
use crate::{Awaited, Output, Server};

/// Further closes by one process do not wait.
const ANNOUNCED_MAX: usize = 256;

/// A thread's close of a real descriptor that has a `flock`.
struct Announced {
    thread: u32,
    file: FileId,
    handle: Handle,
    was_last: bool,
}

#[derive(Default)]
pub struct Closes {
    announced: FxHashMap<ProcessId, Vec<Announced>>,
    /// How many unlocks each held close still waits for.
    held: FxHashMap<CallId, usize>,
}

impl Closes {
    /// Notes that a thread is about to close a descriptor. Returns whether there was room.
    pub fn note(&mut self, process: ProcessId, thread: u32, file: FileId, handle: Handle) -> bool {
        let own = self.announced.entry(process).or_default();
        let has_room = own.len() < ANNOUNCED_MAX;
        own.extend(has_room.then_some(Announced { thread, file, handle, was_last: false }));
        has_room
    }

    pub fn handle_release(&mut self, handle: Handle) {
        self.announced.values_mut().flatten().for_each(|it| it.was_last |= it.handle == handle);
    }

    pub fn handle_exit(&mut self, process: ProcessId) {
        self.announced.remove(&process);
    }

    fn take(&mut self, process: ProcessId, thread: u32) -> Vec<Announced> {
        let all = self.announced.remove(&process).into_iter().flatten();
        let (own, others): (_, Vec<_>) = all.partition(|it| it.thread == thread);
        if !others.is_empty() {
            self.announced.insert(process, others);
        }
        own
    }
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
        // The release has begun each of these unlocks already. A second one is answered after the first.
        let released = self.closes.take(process, thread).into_iter().filter(|it| it.was_last);
        let mut unlocks: Vec<_> =
            released.map(|it| (it.file, it.handle, LockOwner::Flock(it.handle))).collect();
        let locked = self.open_files.lazy_and_locked(process);
        if !locked.is_empty() && ProcStatus::has_left_its_descriptors(thread) {
            unlocks.extend(locked.iter().map(|it| (it.file, it.handle, unlock.owner)));
        }
        for &(file, handle, owner) in &unlocks {
            let (op, arrival) =
                (Op::Lock { lock: Lock { owner, ..unlock }, wait: false }, Arrival::Waiting);
            let call = Call { caller: checked(process), file, handle: Some(handle), op, arrival };
            self.submit(Awaited::Close(id), call);
            *self.closes.held.entry(id).or_default() += 1;
        }
        !unlocks.is_empty()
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
