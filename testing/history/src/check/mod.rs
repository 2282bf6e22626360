//! Checks a history against the rules.
//!
//! A change that has returned is not yet durable: it may be lost with its machine. It becomes
//! *settled* when something shows it to be permanent, and [`evidence`] finds the earliest such
//! moment for each change. From then on every read must reflect it, which [`logs`], [`cells`] and
//! [`names`] check for their kinds of file. The reason why a change was settled tells which promise
//! is broken by a read that misses it.

mod calls;
mod cells;
mod errors;
mod evidence;
mod locks;
mod logs;
mod names;
mod timeline;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::{
    Action, Cell, FaultKind, File, History, Nanos, Operation, Outcome, Place, Report, Rule, Stamp,
    Violation,
};
pub use errors::{Outage, needless_errors};
use evidence::{Proof, Reason};

/// An operation, by its place in the history.
type Op = usize;

/// Checks a history, in O(n log n).
pub fn check(history: &History) -> Report {
    let mut checker = Checker::new(history);
    checker.check_calls();
    checker.settle();
    checker.check_files();
    // This check is stricter. It comes second, because it would hide which promise was broken.
    if checker.report.is_clean() {
        checker.settle_returned_survivors();
        checker.check_files();
    }
    let mut report = checker.report;
    report.operations = history.operations.len();
    report.in_doubt = history.operations.iter().filter(|op| op.outcome.is_in_doubt()).count();
    report.settled = checker.settled.iter().flatten().count();
    report
}

struct Checker<'a> {
    history: &'a History,
    ops: &'a [Operation],
    /// The operations on each file, a message's under both its names. A folder has its messages'
    /// changes of name too.
    by_file: BTreeMap<File, Vec<Op>>,
    /// The write that stored each stamp.
    writes: FxHashMap<Stamp, Op>,
    /// For a call through a descriptor, the call that opened it; for any other, itself.
    opened: Vec<Op>,
    /// For a change, the earliest proof that it is permanent.
    settled: Vec<Option<Proof>>,
    /// For a change, when a call last began that saw it.
    last_seen: Vec<Option<Op>>,
    report: Report,
}

impl<'a> Checker<'a> {
    fn new(history: &'a History) -> Self {
        let ops = &history.operations[..];
        let mut by_file = BTreeMap::<_, Vec<_>>::new();
        let mut writes = FxHashMap::default();
        let mut descriptors = FxHashMap::default();
        let mut opened = Vec::with_capacity(ops.len());
        for (op, Operation { by, step, .. }) in ops.iter().enumerate() {
            let mut about = |file| by_file.entry(file).or_default().push(op);
            about(step.file.delivered());
            match step.action {
                Action::Append(stamp) | Action::Write { stamp, .. } => {
                    assert!(writes.insert(stamp, op).is_none(), "{stamp:?} is written twice");
                }
                Action::Create | Action::Unlink => about(step.file.parent()),
                Action::Rename => {
                    about(step.file.parent());
                    about(step.file.delivered().parent());
                }
                _ => {}
            }
            let key = (by.writer, step.file);
            opened.push(match step.action {
                Action::Open | Action::Create => {
                    descriptors.insert(key, op);
                    op
                }
                Action::Close => descriptors.remove(&key).unwrap_or(op),
                Action::Stat | Action::List | Action::Rename | Action::Unlink => op,
                _ => descriptors.get(&key).copied().unwrap_or(op),
            });
        }
        Self {
            history,
            ops,
            by_file,
            writes,
            opened,
            settled: vec![None; ops.len()],
            last_seen: vec![None; ops.len()],
            report: Report::default(),
        }
    }

    fn check_files(&mut self) {
        for (file, ops) in self.by_file.clone() {
            match file.place {
                Place::Log(_) => self.check_log(&ops),
                Place::Blocks(_) | Place::Message(..) => self.check_cells(&ops),
                Place::Counter(_) => {
                    self.check_cells(&ops);
                    self.check_exclusion(&ops);
                }
                Place::Top | Place::Folder(_) => {}
            }
        }
        self.check_names();
    }

    fn start(&self, op: Op) -> Nanos {
        self.ops[op].start
    }

    /// A time on any recorder's clock by which the operation had ended.
    fn end(&self, op: Op) -> Nanos {
        self.ops[op].end.saturating_add(self.history.clock_error)
    }

    /// Whether the operation is a change that its writer was told had been made.
    fn is_accepted(&self, op: Op) -> bool {
        self.may_change(op) && self.ops[op].outcome == Outcome::Done
    }

    /// Whether the operation is a change that was not plainly refused.
    fn may_change(&self, op: Op) -> bool {
        let Operation { step, outcome, .. } = &self.ops[op];
        (*outcome == Outcome::Done || outcome.is_in_doubt()) && step.action.is_change()
    }

    /// What a read found, by cell.
    fn cells_read(&self, op: Op) -> impl Iterator<Item = (u64, Cell)> + use<'a> {
        let (first, cells) = match (self.ops[op].step.action, &self.ops[op].outcome) {
            (Action::Read { cell, .. }, Outcome::Cells(cells)) => (cell, &cells[..]),
            _ => (0, &[][..]),
        };
        (first..).zip(cells.iter().copied())
    }

    /// The write that can have put a stamp where a read found it.
    fn source(&self, read: Op, cell: u64, stamp: Stamp) -> Option<Op> {
        self.writes.get(&stamp).copied().filter(|&write| {
            let step = self.ops[write].step;
            step.file.delivered() == self.ops[read].step.file.delivered()
                && !matches!(step.action, Action::Write { cell: other, .. } if other != cell)
                && self.start(write) <= self.end(read)
                && self.may_change(write)
        })
    }

    fn violation(&mut self, broken: &[Rule], what: &'static str, shown_by: &[Op]) {
        let mut shown_by = shown_by.to_vec();
        shown_by.sort_by_key(|&op| (self.start(op), op));
        shown_by.dedup();
        let shown_by = shown_by.into_iter().map(|op| self.ops[op].clone()).collect();
        self.report.add(Violation { broken: broken.to_vec(), what, shown_by });
    }

    /// Reports a read that began after a change was settled, and does not reflect it.
    fn missed(&mut self, read: Op, change: Op, proof: Proof, also: &[Op]) {
        let is_back =
            self.last_seen[change].is_some_and(|seen| self.start(seen) > self.start(read));
        let (mut broken, what) = match (proof.reason, is_back) {
            (Reason::Synced, false) => (
                vec![Rule::Durable, Rule::Fresh, Rule::Told],
                "a read misses a change that an fsync covered, and nobody sees it afterwards",
            ),
            (Reason::Synced, true) => {
                (vec![Rule::Fresh], "a read misses a change that an fsync covered")
            }
            (Reason::Seen, false) => (vec![Rule::Fresh], "a change that was read is later lost"),
            (Reason::Seen, true) => {
                (vec![Rule::Fresh, Rule::Undivided], "a read misses a change that another had seen")
            }
            (Reason::Returned, _) => {
                let what = "a read misses a change that had returned, and that appears later";
                return self.violation(&[Rule::Visible], what, &[&[read, change], also].concat());
            }
            (Reason::Followed(_), _) => (
                vec![Rule::Prefix, Rule::Told],
                "a change is missing though its writer's next was made, with no error between",
            ),
        };
        let away = |here: bool, from: Nanos, to: Nanos| {
            self.history.faults.iter().any(|fault| {
                (fault.node == self.ops[read].by.node) == here
                    && matches!(fault.kind, FaultKind::Stopped | FaultKind::Cut)
                    && fault.start <= to
                    && fault.end >= from
            })
        };
        if away(true, self.start(change), proof.at) {
            broken.push(Rule::Rejoin);
        }
        let now = (self.start(read), self.end(read));
        if (away(true, now.0, now.1) || away(false, now.0, now.1))
            && !broken.contains(&Rule::Undivided)
        {
            broken.push(Rule::Undivided);
        }
        let mut shown_by = vec![read, change, proof.by];
        if let Reason::Followed(later) = proof.reason {
            shown_by.push(later);
        }
        shown_by.extend(also);
        self.violation(&broken, what, &shown_by);
    }
}
