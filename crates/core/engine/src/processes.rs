//! Takes the calls of local processes, and what the daemon finds out about those processes.

use std::sync::Arc;

use emberfs_types::{
    Call, CallId, FileId, Handle, Invalidation, Journal, PageCacheRole, ProcessId, RecoveryTable,
    ShardId, SharedArea, VolumeId,
};

use crate::fencing::Unconfirmed;
use crate::route::Route;
use crate::{Drain, Engine, Fragment, Inspection, LostLock, Output, ProcessProbe, RefusedRead};

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Takes a call by a local process. It gets exactly one answer, often at once, or is
    /// [forwarded](Output::Forward).
    pub fn handle_call(&mut self, id: CallId, call: Call) {
        self.handle_call_with_role(id, call, PageCacheRole::Bypassed);
    }

    /// The same, for a call that has to do with what the kernel remembers.
    pub fn handle_call_with_role(&mut self, id: CallId, call: Call, role: PageCacheRole) {
        self.shared.counters.calls += 1;
        self.shared.stalls.note_arrival(id, &call, role, self.shared.now);
        self.route_call(id, call, role);
    }

    /// Takes the answer to [`Output::FindSleepers`]. The change then need not keep an older call's deadline.
    /// Nor can it have waited itself before its thread `started`.
    pub fn handle_no_sleepers(&mut self, head: crate::QueueHead, started: emberfs_types::Instant) {
        if let Some(route) = self.routes.get_mut(&head.file.volume) {
            route.restore_own_deadline(head.id, started, &self.shared);
        }
    }

    /// Learns that the library will make a walk's call again through the kernel, within the same deadline (R11).
    pub fn handle_declined_walk(&self, caller: &emberfs_types::Caller) {
        self.shared.stalls.note_declined(caller, self.shared.now);
    }

    /// Learns that the library has sent a probe, which shares the deadline of the call that needed it (R11).
    pub fn handle_probe(&self, caller: &emberfs_types::Caller) {
        self.shared.stalls.note_probe(caller, self.shared.now);
    }

    pub(crate) fn route_call(&mut self, id: CallId, mut call: Call, role: PageCacheRole) {
        if let Some(answer) = self.namespace.answer(&mut call) {
            return self.shared.answer(id, answer);
        }
        match self.ask_primary_directly(Some(id), &mut call, role) {
            Some(answer) => self.shared.answer(id, answer),
            None => self.queue_call(id, call, role),
        }
    }

    /// Takes a call that the map cannot answer, and sends it through its route even if it need not wait.
    /// The simulator checks direct answers against this.
    pub fn queue_call(&mut self, id: CallId, call: Call, role: PageCacheRole) {
        let volume = call.file.volume;
        if ShardId::of(volume) != self.shared.config.shard {
            self.shared.stalls.note_forwarding(&call, role);
            return self.shared.outputs.push_back(Output::Forward(id, call.into(), role));
        }
        let route = self.routes.entry(volume).or_insert_with(|| {
            let mut route = Route::new(volume, self.shared.now, self.first_request_id);
            if let Some(row) = self.namespace.row(volume) {
                route.follow(row.primary, row.epoch, &mut self.shared);
            }
            route
        });
        route.handle_call(id, call, role, &mut self.writers, &mut self.shared);
        self.deliver_loopback();
    }

    /// Takes a fragment of a write whose call is yet to come. It is of use only to a primary here.
    pub fn handle_fragment(&mut self, Fragment { volume, data, range }: Fragment) {
        self.with_primary(volume, |primary, env| primary.send_ahead(&data, range, env));
    }

    /// How many bytes of the volumes that are led here are on their way to being committed.
    pub fn uncommitted(&self) -> usize {
        self.primaries.keys().map(|&volume| self.replicator.uncommitted(volume)).sum()
    }

    /// Ends a wait for a lock with `EINTR`, unless the lock has been granted already.
    pub fn handle_interrupt(&mut self, id: CallId) {
        for route in self.routes.values_mut() {
            route.handle_interrupt(id, &mut self.writers, &mut self.shared);
        }
        self.deliver_loopback();
    }

    /// Fences a process and a file for a logged write that an earlier daemon may not have made (R6).
    pub fn handle_lost_write(&mut self, process: ProcessId, file: FileId) {
        let inodes = [Some(file.inode), None];
        self.writers.lose(Unconfirmed { process: Some(process), volume: file.volume, inodes });
        self.shared.note_fences(1);
    }

    /// Notes that a process makes calls to this shard through the library, until it exits.
    pub fn handle_process_log(&mut self, process: ProcessId, probe: Arc<dyn ProcessProbe>) {
        self.shared.pending_changes.add_log(process, self.shared.config.shard, probe);
        self.shared.find_ancestors(process);
    }

    /// Notes that such a process has got a new channel, perhaps because `exec` has ended its other threads.
    pub fn handle_new_channel(&mut self, process: ProcessId) {
        self.shared.pending_changes.note_channel(process);
    }

    /// Notes whether the end of such a process's program will come as a [`Close`](crate::Close). If not,
    /// its changes through the kernel are committed before they return.
    pub fn note_exit_guard(&mut self, process: ProcessId, is_open: bool) {
        self.shared.pending_changes.note_exit_guard(process, self.shared.config.shard, is_open);
    }

    /// Takes the pids of all of a process's ancestors. If it dies in the middle of a change, only their
    /// locks and those that it shared then wait for that change.
    pub fn handle_ancestors(&mut self, process: ProcessId, pids: Vec<u32>) {
        self.shared.pending_changes.note_ancestors(process, pids.into());
    }

    /// Has a volume's route act at once on what another has left for it.
    pub fn wake_route(&mut self, volume: VolumeId) {
        if let Some(route) = self.routes.get_mut(&volume) {
            route.wake(&mut self.writers, &mut self.shared);
        }
        self.deliver_loopback();
    }

    /// Takes word that an [`Output::Drain`] has been carried out.
    pub fn handle_drained(&mut self, drain: Drain) {
        if let Some(route) = self.routes.get_mut(&drain.volume) {
            route.handle_drained(drain, &mut self.writers, &mut self.shared);
        }
        self.deliver_loopback();
    }

    /// Fences a process that gets `EIO`, from the library or while no daemon ran, for a change that
    /// may or may not be made (R6).
    pub fn handle_doubt(&mut self, process: ProcessId, volume: VolumeId) {
        self.writers.fence_for_earlier_doubt(process, volume);
        self.shared.note_fences(1);
        // The primary may have parked the change, and drops it only with the old daemon's session.
        // A route opens a new one at once, while the process's locks in other volumes are passing on.
        let (now, first_request_id) = (self.shared.now, self.first_request_id);
        let route =
            self.routes.entry(volume).or_insert_with(|| Route::new(volume, now, first_request_id));
        if let Some(row) = self.namespace.row(volume) {
            route.follow(row.primary, row.epoch, &mut self.shared);
        }
    }

    /// Fences a process that the mount is about to give `EIO` for a change that this engine still has.
    /// The locks that it may have relied on do not pass on until the change has ended.
    pub fn handle_abandoned(&mut self, process: ProcessId, volume: VolumeId) {
        self.shared.pending_changes.abandon(process, None);
        // That error counts as the report of any loss, so no fence would stop a change of names.
        self.shared.pending_changes.void(|it| (it.process, it.volume) == (process, volume));
        self.shared.find_ancestors(process);
        self.writers.fence_in_doubt(process, volume);
        self.shared.note_fences(1);
    }

    /// Closes the handle that an earlier daemon opened for a call which has failed since, if that `is_lost`.
    pub fn undo_open(&mut self, id: CallId, is_lost: impl FnOnce(Handle) -> bool) {
        self.writers.undo_open(id, is_lost);
    }

    /// Fences a handle through which the mount itself has failed a write with `EIO`.
    pub fn handle_failed_write(&mut self, handle: Handle) {
        if self.writers.fence_failed_write(handle) {
            self.shared.revoke_all();
        }
    }

    /// Cancels the unanswered changes that an exiting process has made through the library. Each is
    /// answered once it has been made or never will be, or at its deadline.
    pub fn handle_exiting(&mut self, process: ProcessId) {
        for route in self.routes.values_mut().filter(|route| route.has_call_of(process)) {
            route.cancel_changes(process, &mut self.writers, &mut self.shared);
        }
        self.deliver_loopback();
    }

    /// Forgets a process that has exited.
    pub fn handle_exit(&mut self, process: ProcessId) {
        self.shared.pending_changes.abandon(process, None);
        self.shared.pending_changes.void(|it| it.process == process);
        self.shared.pending_changes.remove_log(process, self.shared.config.shard);
        for route in self.routes.values_mut().filter(|route| route.has_calls()) {
            route.refuse_fenced_writes(process, &mut self.writers, &mut self.shared);
            route.handle_exit(process);
            route.cancel_changes(process, &mut self.writers, &mut self.shared);
            self.exited.extend(route.has_call_of(process).then_some(process));
        }
        self.forget(process);
        self.disown_lock_files(process);
    }

    /// Follows an exit, and again the end of the calls that the process has left.
    pub(crate) fn forget(&mut self, process: ProcessId) {
        // This comes first, so that the next daemon finds either these fences or the process's own.
        let has_left_any = self.writers.fence_left_by(process);
        self.writers.forget(process);
        if !self.exited.contains(&process) {
            self.writers.forget_borrower(process);
        }
        // A shard that has yet to hear of the exit may still have logged writes to refuse.
        if !self.shared.pending_changes.has_log(process) {
            self.writers.lock_holders.forget(process);
        }
        if self.writers.fence_left_by_losers() || has_left_any {
            self.shared.revoke_all();
        }
    }

    /// Gives up the lock files of a process if it `is_exiting`, so that its exit's [close](crate::Close) can wait for that.
    pub fn end_lock_files(&mut self, process: ProcessId, is_exiting: impl FnOnce() -> bool) {
        if self.writers.has_lock_file(process) && is_exiting() {
            self.shared.pending_changes.abandon(process, None);
            self.shared.pending_changes.void(|it| it.process == process);
            self.writers.keep_holder_until_exit(process);
            self.disown_lock_files(process);
        }
    }

    fn disown_lock_files(&mut self, process: ProcessId) {
        for file in self.writers.take_lock_files(process) {
            let route = self.routes.get_mut(&file.volume).expect("a lock file keeps its route");
            route.disown_lock_file(process, file, &mut self.writers, &mut self.shared);
        }
        self.deliver_loopback();
    }

    /// Takes the name that the kernel gives a process as the owner of its `fcntl` locks.
    pub fn note_lock_owner(&mut self, process: ProcessId, owner: emberfs_types::LockOwner) {
        self.writers.note_owner(process, owner);
    }

    /// Takes word that the call of an [`Output::CheckRefusal`] was the program's own.
    pub fn handle_seen_refusal(&mut self, refused: RefusedRead) {
        self.writers.count_refused(refused);
    }

    /// Takes those open files of an [`Output::Inspect`] that its process has a descriptor for.
    pub fn handle_inspected(&mut self, inspection: &Inspection, found: &[Handle]) {
        if inspection.was_too_late
            && self.shared.lock_holders.may_have_lost_any(inspection.volume, self.shared.now)
        {
            self.shared.pending_changes.void(|it| it.process == inspection.process);
        }
        if self.writers.inspected(inspection, found) {
            self.shared.note_fences(1);
        }
        for route in self.routes.values_mut() {
            route.send_queued(&mut self.writers, &mut self.shared);
        }
        self.deliver_loopback();
    }

    /// Records for the next daemon which errors have been given in other shards.
    pub fn confine_fences(&mut self) {
        self.writers.confine_fences();
    }

    /// A handle of a file that fails for a process.
    pub fn fenced_handle(&self, process: ProcessId, file: FileId) -> Option<Handle> {
        self.writers.fenced_handle(process, file)
    }

    /// The open files that have lost their locks.
    pub fn lost_locks(&self) -> impl Iterator<Item = LostLock> {
        self.writers.lost_locks()
    }

    /// Takes word that nobody has such a file of an ended mount any more, which the kernel does not report.
    pub fn handle_last_close(&mut self, lock: LostLock) {
        self.writers.closed(lock.handle);
        if !self.writers.is_open(lock.file) {
            self.shared.logging.closed(lock.file);
        }
    }

    /// Takes word that the kernel has been told of an [`Output::Invalidation`].
    pub fn handle_invalidated(&mut self, invalidation: &Invalidation) {
        if let Some(route) = self.routes.get_mut(&invalidation.file.volume) {
            route.handle_invalidated(invalidation, &mut self.shared);
        }
        self.deliver_loopback();
    }
}
