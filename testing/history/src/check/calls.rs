//! The checks on a single call: how long it took, and whether it was allowed to fail.

use super::Checker;
use crate::{Action, FaultKind, Nanos, Operation, Outcome, Place, Rule};

/// The lease timeout of the fifth promise.
const DEADLINE: Nanos = 5_000_000_000;

impl Checker<'_> {
    pub(super) fn check_calls(&mut self) {
        let faults = &self.history.faults;
        for op in self.needless_errors(&self.outages()) {
            self.violation(&[Rule::Available], "a call fails for no reason", &[op]);
        }
        for (op, Operation { by, start, end, step, outcome }) in self.ops.iter().enumerate() {
            let was_stopped = || {
                faults.iter().any(|fault| {
                    ((fault.node, fault.kind) == (by.node, FaultKind::Stopped)
                        || fault.kind == FaultKind::Frozen(by.writer))
                        && fault.start <= self.end(op)
                        && fault.end.saturating_add(self.history.clock_error) >= *start
                })
            };
            let may_wait = matches!(step.action, Action::Lock { wait: true, .. });
            let is_late = end - start > DEADLINE
                && self.history.counted(step.file.volume, *start..*end) > DEADLINE;
            if is_late && !may_wait && !was_stopped() {
                self.violation(&[Rule::Deadline, Rule::Undivided], "a call takes over 5 s", &[op]);
            }
            let is_message = matches!(step.file.place, Place::Message(..));
            let by_path = matches!(
                step.action,
                Action::Open | Action::Stat | Action::Rename | Action::Unlink
            );
            match outcome {
                Outcome::Exists => {
                    self.violation(&[Rule::Once], "a name that is made only once exists", &[op]);
                }
                Outcome::Absent if !(is_message && by_path) => {
                    self.violation(&[Rule::Durable], "a file that must exist is gone", &[op]);
                }
                Outcome::Busy if !matches!(step.action, Action::Lock { .. }) => {
                    self.violation(&[Rule::Available], "a call is refused for no reason", &[op]);
                }
                _ => {}
            }
        }
    }
}
