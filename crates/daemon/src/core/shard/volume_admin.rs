//! The calls by which commands create and remove volumes. They are ordered in a volume's stream like
//! any process's calls, but they come through the admin socket.

use std::collections::BTreeMap;
use std::sync::mpsc::SyncSender;

use emberfs_admin::{Outcome, Response};
use emberfs_types::{
    AdminOp, Answer, Arrival, Call, CallId, Caller, FileId, InodeId, Op, ProcessId, TrashOp,
    VolumeId,
};

use super::Shard;

/// The bit that marks an admin call's id. The library's calls have the next higher bit, and the
/// kernel's have neither.
const OURS: u64 = 1 << 62;

/// The calls that await their answers.
#[derive(Default)]
pub struct VolumeAdmin {
    last: u64,
    /// By the id of each request's first call.
    waiting: BTreeMap<CallId, Waiting>,
}

struct Waiting {
    calls: usize,
    answers: BTreeMap<CallId, Answer>,
    respond: fn(Vec<Answer>) -> Response,
    reply: SyncSender<Outcome>,
}

impl VolumeAdmin {
    pub const fn owns(id: CallId) -> bool {
        id.0 / OURS == 1
    }

    /// Returns the id of a request's first call. Its others have the next ones.
    fn begin(
        &mut self,
        calls: usize,
        respond: fn(Vec<Answer>) -> Response,
        reply: SyncSender<Outcome>,
    ) -> CallId {
        let first = CallId(OURS | (self.last + 1));
        self.last += calls as u64;
        self.waiting.insert(first, Waiting { answers: BTreeMap::new(), calls, respond, reply });
        first
    }

    /// Passes on a request's answers once it has them all. Returns the call's process, which the engine is to forget.
    pub fn finish(&mut self, id: CallId, answer: Answer) -> ProcessId {
        let (&first, request) =
            self.waiting.range_mut(..=id).next_back().expect("a call is answered once");
        request.answers.insert(id, answer);
        if request.answers.len() == request.calls
            && let Some(Waiting { answers, respond, reply, .. }) = self.waiting.remove(&first)
        {
            _ = reply.send(Ok(respond(answers.into_values().collect())));
        }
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
        let id = self.volume_admin.begin(1, |mut it| Response::VolumeAdmin(it.remove(0)), reply);
        self.make_admin_call(id, file, op);
    }

    pub(in crate::core) fn administer_trash(
        &mut self,
        volume: VolumeId,
        calls: Vec<(InodeId, TrashOp)>,
        reply: SyncSender<Outcome>,
    ) {
        if !(1..=emberfs_admin::TRASH_CALLS_MAX).contains(&calls.len()) {
            _ = reply.send(Err("a request has too few or too many calls".into()));
            return;
        }
        let first = self.volume_admin.begin(calls.len(), Response::TrashCalls, reply);
        for (id, (inode, op)) in (first.0..).zip(calls) {
            self.make_admin_call(CallId(id), FileId { volume, inode }, AdminOp::Trash(op));
        }
    }

    fn make_admin_call(&mut self, id: CallId, file: FileId, op: AdminOp) {
        let caller = Caller { process: process(id), ..Caller::default() };
        let call =
            Call { caller, file, handle: None, op: Op::Admin(op), arrival: Arrival::Waiting };
        self.engine.handle_call(id, call);
    }
}
