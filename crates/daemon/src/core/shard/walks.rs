//! Lends a shard's engine to the library's server.

use emberfs_cache::Source;
use emberfs_types::{Answer, Call, Caller, ProcessId, Ticket, VolumeId};
use emberfs_walk::Shortcut;

use crate::activity::Activity;
use crate::core::Engine;

/// The engine, with its direct answers counted for `emberfs top`.
pub struct Counted<'a>(pub &'a mut Engine, pub &'a mut Activity);

impl Shortcut for Counted<'_> {
    fn answer_directly(&mut self, call: &mut Call) -> Option<Answer> {
        self.0.answer_directly(call).inspect(|_| self.1.count(call))
    }

    fn next_ticket(&self) -> Ticket {
        self.0.next_ticket()
    }

    fn opens_provisionally(&self) -> bool {
        self.0.opens_provisionally()
    }

    fn may_defer(&self, process: ProcessId) -> bool {
        self.0.may_defer(process)
    }

    fn defer_confirmation(&mut self, process: ProcessId, volume: VolumeId) -> bool {
        self.0.defer_confirmation(process, volume)
    }

    fn leads(&self, volume: VolumeId, began: Ticket) -> bool {
        self.0.leads(volume, began)
    }

    fn dentry_generation(&self) -> u64 {
        self.0.dentry_generation()
    }
}

impl emberfs_shm_server::Engine for Counted<'_> {
    fn source(&mut self) -> &mut dyn Source {
        self.0
    }

    fn note_declined(&mut self, caller: &Caller) {
        self.0.handle_declined_walk(caller);
    }
}
