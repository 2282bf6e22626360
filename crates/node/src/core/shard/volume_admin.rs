//! The calls by which commands make and remove volumes. They are ordered in a volume's stream like
//! any process's, but no way in offers them: they come through the admin socket.

use std::collections::BTreeMap;
use std::sync::mpsc::SyncSender;

use emberfs_types::{Answer, Arrival, Call, CallId, Caller, FileId, Keeping, Op, ProcessId};

use super::Core;
use crate::admin::{Outcome, Response};

/// The library's calls have the bit above this one, and the kernel's neither.
const OURS: u64 = 1 << 62;

/// The calls that await their answers.
#[derive(Default)]
pub struct Keeper {
    last: u64,
    waiting: BTreeMap<CallId, SyncSender<Outcome>>,
}

impl Keeper {
    pub const fn owns(id: CallId) -> bool {
        id.0 / OURS == 1
    }
}

/// Each call is made by a process of its own, so that one that is left in doubt fences no other.
fn process(id: CallId) -> ProcessId {
    ProcessId { pid: std::process::id(), started: id.0 }
}

impl Core {
    pub(super) fn begin_keeping(&mut self, file: FileId, op: Keeping, reply: SyncSender<Outcome>) {
        self.keeper.last += 1;
        let id = CallId(OURS | self.keeper.last);
        self.keeper.waiting.insert(id, reply);
        let caller = Caller { process: process(id), ..Caller::default() };
        let call = Call { caller, file, handle: None, op: Op::Keep(op), arrival: Arrival::Waiting };
        self.engine.handle_call(id, call);
    }

    pub(super) fn end_keeping(&mut self, id: CallId, answer: Answer) {
        self.engine.handle_exit(process(id));
        let reply = self.keeper.waiting.remove(&id).expect("a call is answered once");
        _ = reply.send(Ok(Response::Kept(answer)));
    }
}
