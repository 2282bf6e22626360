//! The invalidator, as far as an engine sees it. It can lower a kernel's size only by having the kernel
//! fetch the file's attributes, so it acknowledges such an invalidation after a call of its own.

use std::collections::BTreeMap;

use emberfs_types::{Arrival, Call, CallId, Caller, Invalidation, Op, ProcessId, Recipient, Task};

use crate::daemon::Engine;

/// The bit that marks the ids of its calls.
const OURS: u64 = 1 << 60;

/// One shard's invalidations that wait for such a call.
#[derive(Default)]
pub struct Invalidator {
    waiting: BTreeMap<CallId, Invalidation>,
    calls: u32,
}

impl Invalidator {
    pub fn owns(&self, id: CallId) -> bool {
        self.waiting.contains_key(&id)
    }

    pub fn begin(&mut self, invalidation: Invalidation, engine: &mut Engine) {
        if !invalidation.shrunk {
            return engine.handle_invalidated(&invalidation);
        } else if self.waiting.values().any(|it| *it == invalidation) {
            return;
        }
        self.calls += 1;
        let id = CallId(OURS | u64::from(self.calls));
        self.waiting.insert(id, invalidation);
        let caller = Caller {
            process: ProcessId { pid: u32::MAX - 1, started: 0 },
            recipient: Recipient::Invalidator,
            task: Task::Thread(self.calls),
            ..Caller::default()
        };
        let (file, op) = (invalidation.file, Op::GetAttr);
        engine.handle_call(id, Call { caller, file, handle: None, op, arrival: Arrival::Waiting });
    }

    pub fn handle_answer(&mut self, id: CallId, engine: &mut Engine) {
        engine.handle_invalidated(&self.waiting.remove(&id).expect("the call is ours"));
    }
}
