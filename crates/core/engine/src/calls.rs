//! Takes the calls of local processes.

use emberfs_types::{
    Call, CallId, FileId, Handle, Invalidation, Journal, PageCacheRole, ProcessId, RecoveryTable,
    ShardId, SharedArea, VolumeId,
};

use crate::route::Route;
use crate::{Engine, Output, SharedLock};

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

    /// Ends a wait for a lock with `EINTR`, unless the lock has been granted already.
    pub fn handle_interrupt(&mut self, id: CallId) {
        for route in self.routes.values_mut() {
            route.handle_interrupt(id, &mut self.writers, &mut self.shared);
        }
        self.deliver_loopback();
    }

    /// Has a volume's route act at once on what another has left for it.
    pub fn wake_route(&mut self, volume: VolumeId) {
        if let Some(route) = self.routes.get_mut(&volume) {
            route.wake(&mut self.writers, &mut self.shared);
        }
        self.deliver_loopback();
    }

    /// Closes the handle that an earlier daemon opened for a call which has failed since, if that `is_lost`.
    pub fn undo_open(&mut self, id: CallId, is_lost: impl FnOnce(Handle) -> bool) {
        self.writers.undo_open(id, is_lost);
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
    pub fn lost_locks(&self) -> impl Iterator<Item = SharedLock> {
        self.writers.lost_locks()
    }

    /// Takes word that the kernel has been told of an [`Output::Invalidation`].
    pub fn handle_invalidated(&mut self, invalidation: &Invalidation) {
        if let Some(route) = self.routes.get_mut(&invalidation.file.volume) {
            route.handle_invalidated(invalidation, &mut self.shared);
        }
        self.deliver_loopback();
    }
}
