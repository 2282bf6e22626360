//! Checks mutual exclusion, with counters that are locked, read and rewritten.
//!
//! A holder may lose its lock without knowing, so holding a lock proves nothing by itself. But a
//! write that took effect shows that its lock lasted until then. So no two such critical sections
//! may overlap, and no two may have started from the same value.

use std::collections::BTreeMap;

use super::{Checker, Op};
use crate::{Action, Cell, Outcome, Rule};

/// One critical section.
#[derive(Clone, Copy)]
struct Turn {
    lock: Op,
    read: Op,
    write: Op,
}

impl Checker<'_> {
    pub(super) fn check_exclusion(&mut self, ops: &[Op]) {
        let mut turns = self.turns(ops);
        turns.sort_by_key(|turn| self.end(turn.lock));
        let mut longest: Option<Turn> = None;
        let mut started_from = BTreeMap::new();
        for turn in turns {
            let value = match self.cells_read(turn.read).next() {
                Some((_, Cell::Whole(stamp))) => Some(stamp),
                _ => None,
            };
            let overlapping = longest.filter(|other| {
                self.end(turn.lock) < self.start(other.write)
                    && self.end(other.lock) < self.start(turn.write)
            });
            let clash = (overlapping.map(|other| (other, "two processes hold one lock")))
                .or(started_from.insert(value, turn).map(|other| (other, "an update is lost")));
            if let Some((other, what)) = clash {
                let shown_by = [turn, other].map(|Turn { lock, read, write }| [lock, read, write]);
                self.violation(&[Rule::Exclusion], what, shown_by.as_flattened());
            }
            if longest.is_none_or(|other| self.start(other.write) < self.start(turn.write)) {
                longest = Some(turn);
            }
        }
    }

    /// The critical sections whose writes took effect.
    fn turns(&self, ops: &[Op]) -> Vec<Turn> {
        let mut held = BTreeMap::<u32, (Op, Option<Op>)>::new();
        let mut turns = Vec::new();
        for &op in ops {
            let writer = self.ops[op].by.writer;
            match (self.ops[op].step.action, &self.ops[op].outcome, held.get_mut(&writer)) {
                (Action::Lock { .. }, Outcome::Done, _) => drop(held.insert(writer, (op, None))),
                (Action::Unlock(_) | Action::Close, ..) => drop(held.remove(&writer)),
                (Action::Read { .. }, Outcome::Cells(_), Some((_, read))) => *read = Some(op),
                (Action::Write { .. }, _, Some(&mut (lock, Some(read)))) => {
                    turns.extend(self.settled[op].map(|_| Turn { lock, read, write: op }));
                }
                _ => {}
            }
        }
        turns
    }
}
