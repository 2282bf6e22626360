//! Stands for the library of a process that defers. It pays for each call at once, and only then shows the answer.

use std::collections::{BTreeMap, VecDeque};

use emberfs_types::{Answer, Call, CallId, Op, ProcessId, Ticket};
use emberfs_walk::Shortcut;

use crate::daemon::Engine;

#[derive(Default)]
pub struct Debts {
    /// The process of each call that may leave a debt, and its answer while that is being paid.
    calls: BTreeMap<CallId, (ProcessId, Option<Answer>)>,
    ended: VecDeque<(CallId, Answer)>,
}

impl Debts {
    /// Looks at a request before it is admitted. A walk defers its own confirmation.
    pub fn begin(&mut self, id: CallId, call: &mut Call, is_walk: bool, engine: &mut Engine) {
        let (caller, is_rename) = (&mut call.caller, matches!(call.op, Op::Rename { .. }));
        caller.defers = caller.defers
            && (is_rename || engine.opens_provisionally())
            && engine.may_defer(caller.process);
        if caller.defers {
            self.calls.insert(id, (caller.process, None));
            if !is_walk && engine.defer_confirmation(caller.process, call.file.volume) {
                caller.began = Some(Ticket::PROVISIONAL);
            }
        }
    }

    pub fn owns(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    pub fn handle_answer(&mut self, id: CallId, answer: Answer, engine: &mut Engine) {
        let (process, held) = self.calls.remove(&id).expect("it is one of these");
        if let Some(held) = held {
            self.ended.push_back((id, answer.and(held)));
        } else if answer == Err(emberfs_types::Errno::EIO) {
            self.ended.push_back((id, answer));
        } else {
            self.calls.insert(id, (process, Some(answer)));
            self.ended.extend(engine.handle_payment(id, process).map(|it| (id, it)));
        }
    }

    pub fn pop_ended(&mut self) -> Option<(CallId, Answer)> {
        self.ended.pop_front()
    }
}
