//! Tells a process that defers which of its calls have left a debt.

use emberfs_types::{Call, CallId, Op, Ticket, VolumeId};

use crate::channel::ChannelId;
use crate::{Awaited, Engine, Server};

impl Server {
    /// Comes before the call's reply.
    pub(crate) fn note_debt(&mut self, id: ChannelId, volume: VolumeId) {
        self.channel(id).log.receiver.note_debt(volume);
        self.await_confirmation(self.channels[&id].process);
    }

    /// Lets a call on an open file go ahead of its confirmation, if it may. A walk sees to that itself.
    pub fn defer_confirmation(&mut self, id: CallId, call: &mut Call, engine: &mut dyn Engine) {
        if call.caller.defers
            && call.op != Op::Sync
            && engine.opens_provisionally()
            && let Some(&Awaited::File(request)) = self.awaited.get(&id)
            && engine.defer_confirmation(call.caller.process, call.file.volume)
        {
            call.caller.began = Some(Ticket::PROVISIONAL);
            self.note_debt(request.channel, call.file.volume);
        }
    }
}
