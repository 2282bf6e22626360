//! Keeps the calls that make up one system call within one deadline (R11).
//!
//! An `open` is some lookups and then an open or a create, perhaps in different volumes, and nothing
//! says where it ends. So when a step of a path is answered late, a call by path that the same
//! process makes straight afterwards is taken to continue it.

use std::time::Duration;

use emberfs_types::{CALL_DEADLINE, Call, Instant, Op, ProcessId};
use rustc_hash::FxHashMap;

/// A wait this short fits between [`CALL_DEADLINE`] and the five seconds.
const LATE: Duration = Duration::from_millis(250);

/// How soon after the answer a call continues the walk.
const GAP: Duration = Duration::from_millis(20);

/// What such a call gets, however little was left.
const LAST_CHANCE: Duration = Duration::from_millis(300);

/// The processes that have just had a late answer.
#[derive(Default)]
pub(crate) struct Walks(FxHashMap<ProcessId, Walk>);

struct Walk {
    deadline: Instant,
    ends: Instant,
}

impl Walks {
    pub fn note_answer(&mut self, call: &Call, arrived: Instant, now: Instant) {
        if now - arrived > LATE && matches!(call.op, Op::Lookup(_) | Op::GetAttr) {
            let deadline = (arrived + CALL_DEADLINE).max(now + LAST_CHANCE);
            self.0.insert(call.caller.process, Walk { deadline, ends: now + GAP });
        }
    }

    /// The deadline that a call inherits, or never.
    pub fn deadline_of(&self, call: &Call, now: Instant) -> Instant {
        let is_by_path =
            call.handle.is_none() || matches!(call.op, Op::Open { .. } | Op::Create(_));
        let walk = self.0.get(&call.caller.process).filter(|walk| is_by_path && now <= walk.ends);
        walk.map_or(Instant::NEVER, |walk| walk.deadline)
    }

    pub fn forget_ended(&mut self, now: Instant) {
        self.0.retain(|_, walk| now <= walk.ends);
    }
}
