//! Answers a call that changes nothing straight from this node's primary, with no queue and no message.
//!
//! Invariant: a direct answer is the one that the queued path would give at once. Whatever would make
//! that path wait, in the route or at the primary, gives no direct answer. The simulator compares the two.

use emberfs_types::{
    Answer, Arrival, Call, CallId, Journal, Op, PageCacheRole, ProcessId, RecoveryTable,
    SharedArea, Ticket, VolumeId,
};
use emberfs_walk::Shortcut;

use crate::Engine;
use crate::primary::{Env, confirmations};

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// The local primary's answer to a call that the map cannot answer, unless the call has any reason to
    /// wait. A walk's step has no `id`.
    pub fn ask_primary_directly(
        &mut self,
        id: Option<CallId>,
        call: &mut Call,
        role: PageCacheRole,
    ) -> Option<Answer> {
        let may_be_direct = match call.op {
            Op::Lookup(_) | Op::GetAttr | Op::Read { .. } | Op::List { .. } => {
                role != PageCacheRole::Cached
            }
            Op::Open { .. } => role == PageCacheRole::Bypassed && call.arrival == Arrival::Waiting,
            _ => false,
        };
        may_be_direct.then_some(())?;
        let Self { shared, replicator, area, writers, routes, primaries, .. } = self;
        let primary = primaries.get_mut(&call.file.volume)?;
        let session =
            routes.get_mut(&call.file.volume)?.needs_no_message((call, role), writers, shared)?;
        let env = &mut Env { shared, replicator, area, handles: writers.handles() };
        let answer = primary.answer_at_once(session, call, env)?;
        if let (Op::Open { .. }, Some(handle), Ok(_)) = (&call.op, call.handle, &answer) {
            let is_provisional =
                call.caller.began == Some(Ticket::PROVISIONAL) && !primary.is_sure(None, env);
            let awaited = if is_provisional { Some(primary.confirm_open(env)?) } else { None };
            let slot = writers.reserve_for_handle(call.caller.uid)?;
            if awaited.is_some_and(|it| writers.opened_provisionally(call, handle, it).is_none()) {
                writers.free([slot]);
                return None;
            }
            writers.opened_by(slot, id, call.caller.process, handle, call.file);
        }
        Some(answer)
    }
}

impl<J: Journal, S: SharedArea, L: RecoveryTable> Shortcut for Engine<J, S, L> {
    fn answer_directly(&mut self, call: &mut Call) -> Option<Answer> {
        // While any call is late, each must be charged for what it has waited behind (R11).
        (!self.shared.stalls.has_any()).then_some(())?;
        let answer = (self.namespace.answer(call))
            .or_else(|| self.ask_primary_directly(None, call, PageCacheRole::Bypassed))?;
        self.shared.counters.calls += 1;
        Some(answer)
    }

    fn next_ticket(&self) -> Ticket {
        self.replicator.next_ticket()
    }

    fn opens_provisionally(&self) -> bool {
        !self.shared.config.trusts_clock
    }

    fn may_defer(&self, process: ProcessId) -> bool {
        !self.is_fenced(process)
    }

    fn defer_confirmation(&mut self, process: ProcessId, volume: VolumeId) -> bool {
        self.owe_confirmation(process, volume).is_some()
    }

    fn leads(&self, volume: VolumeId, began: Ticket) -> bool {
        let Self { shared, replicator, .. } = self;
        self.primaries.contains_key(&volume)
            && shared.now < replicator.lease(volume)
            && (shared.now < confirmations::trusted_until(volume, shared, replicator)
                || replicator.is_confirmed(volume, began))
    }

    fn dentry_generation(&self) -> u64 {
        self.shared.dentry_generation
    }
}
