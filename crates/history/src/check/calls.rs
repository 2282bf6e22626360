//! What can be said of a call by itself: how long it took, and whether it had a right to fail.

use super::{Checker, Op};
use crate::{Action, FaultKind, Nanos, Operation, Outcome, Place, Rule};

/// The lease timeout of the fifth promise.
const DEADLINE: Nanos = 5_000_000_000;

impl Checker<'_> {
    /// A call that looks a name up first, or lists in pages, asks twice of the primary. If a disk is
    /// slow that may answer both slowly, without ever being unreachable. Any other fault ends the excuse.
    fn deadline(&self, op: Op) -> Nanos {
        let faults = self.history.faults.iter().filter(|fault| {
            !matches!(fault.kind, FaultKind::Frozen(_))
                && fault.start <= self.end(op)
                && fault.end > self.start(op)
        });
        let only_disks = faults.map(|fault| fault.kind == FaultKind::Disk).reduce(|a, b| a && b);
        match self.ops[op].step.action {
            Action::Open | Action::Stat | Action::Create | Action::List
                if only_disks == Some(true) =>
            {
                2 * DEADLINE
            }
            _ => DEADLINE,
        }
    }

    pub(super) fn check_calls(&mut self) {
        let faults = &self.history.faults;
        let of_nodes = faults.iter().filter(|fault| !matches!(fault.kind, FaultKind::Frozen(_)));
        let starts = of_nodes.map(|fault| fault.start);
        let first_fault = starts.clone().min().unwrap_or(Nanos::MAX);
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
            // The deadline runs from when the peer fell silent, and a second may during the wait.
            let silences = starts.clone().filter(|at| at < end);
            if end - start > DEADLINE
                && !may_wait
                && !was_stopped()
                && end - silences.fold(*start, Nanos::max) > self.deadline(op)
            {
                self.violation(&[Rule::Deadline, Rule::Undivided], "a call takes over 5 s", &[op]);
            }
            let is_message = matches!(step.file.place, Place::Message(..));
            let by_path = matches!(
                step.action,
                Action::Open | Action::Stat | Action::Rename | Action::Unlink
            );
            match outcome {
                Outcome::Failed(_) if self.end(op) < first_fault => {
                    self.violation(&[Rule::Available], "a call fails for no reason", &[op]);
                }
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
