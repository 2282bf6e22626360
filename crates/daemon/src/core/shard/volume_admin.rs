//! The calls by which commands create and remove volumes. They are ordered in a volume's stream like
//! any process's calls, but they come through the admin socket.

use std::collections::BTreeMap;
use std::sync::mpsc::SyncSender;

use emberfs_admin::{Outcome, Response};
use emberfs_types::{AdminOp, Answer, Arrival, Call, CallId, Caller, FileId, Op, ProcessId};

use super::Shard;

/// The bit that marks an admin call's id. The library's calls have the next higher bit, and the
/// kernel's have neither.
const OURS: u64 = 1 << 62;

/// The calls that await their answers.
#[derive(Default)]
pub struct VolumeAdmin {
    last: u64,
    waiting: BTreeMap<CallId, SyncSender<Outcome>>,
}

impl VolumeAdmin {
    pub const fn owns(id: CallId) -> bool {
        id.0 / OURS == 1
    }

    fn begin(&mut self, reply: SyncSender<Outcome>) -> CallId {
        self.last += 1;
        let id = CallId(OURS | self.last);
        self.waiting.insert(id, reply);
        id
    }

    /// Passes an answer on, and returns the call's process, which the engine is to forget.
    pub fn finish(&mut self, id: CallId, answer: Answer) -> ProcessId {
        let reply = self.waiting.remove(&id).expect("a call is answered once");
        _ = reply.send(Ok(Response::VolumeAdmin(answer)));
        process(id)
    }
}

/// Each call is made by a process of its own, so that one that is left in doubt fences no other.
fn process(id: CallId) -> ProcessId {
    ProcessId { pid: std::process::id(), started: id.0 }
}

impl Shard {
    pub(in crate::core) fn administer_volume(
        &mut self,
        file: FileId,
        op: AdminOp,
        reply: SyncSender<Outcome>,
    ) {
        let id = self.volume_admin.begin(reply);
        let caller = Caller { process: process(id), ..Caller::default() };
        let call =
            Call { caller, file, handle: None, op: Op::Admin(op), arrival: Arrival::Waiting };
        self.engine.handle_call(id, call);
    }
}
