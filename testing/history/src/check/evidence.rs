//! Finds when each change was *settled*, that is, first shown to be permanent. There are three
//! kinds of evidence.
//!
//! - The change was **seen**. No read returns what could still be lost, except that a process may
//!   see its own names and sizes (R5).
//! - The change was **synced**. An fsync covers every change to its file that had returned (R2),
//!   and fails if one of those is lost (R6). As on Linux, a loss is reported once: on the writer's
//!   machine, descriptors opened later are exempt if any call on the file has failed. Elsewhere a
//!   descriptor is exempt if it was opened after the change began, or its process has had an fsync
//!   of the file fail since.
//! - The change was **followed** by a settled change of the same writer to the same volume. The
//!   only exemption is a writer that got an error in between, and did not continue with a
//!   descriptor that it already had (R6).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::timeline::Timeline;
use super::{Checker, Op};
use crate::{Action, Cell, File, Nanos, Outcome, Rule};

/// Why a change is known to be permanent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    Synced,
    Seen,
    Followed(Op),
    /// It turns out to be permanent, so it has been visible since it returned.
    Returned,
}

/// Shows that a change is permanent. The earliest is the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Proof {
    pub at: Nanos,
    pub reason: Reason,
    /// The fsync or the read.
    pub by: Op,
}

impl Checker<'_> {
    pub(super) fn settle(&mut self) {
        let by_file = std::mem::take(&mut self.by_file);
        self.settle_read_data();
        self.settle_names_found();
        for (&file, ops) in &by_file {
            self.settle_synced_nearby(file, ops);
            self.settle_synced_anywhere(file, ops);
        }
        self.settle_followed();
        self.settle_names_gone();
        for (&file, ops) in &by_file {
            self.settle_synced_survivors(file, ops);
        }
        self.settle_followed();
        self.by_file = by_file;
    }

    fn prove(&mut self, change: Op, proof: Proof) {
        self.settled[change] = Some(self.settled[change].map_or(proof, |known| known.min(proof)));
    }

    pub(super) fn seen(&mut self, change: Op, by: Op) {
        self.prove(change, Proof { at: self.end(by), reason: Reason::Seen, by });
        if self.last_seen[change].is_none_or(|last| self.start(last) < self.start(by)) {
            self.last_seen[change] = Some(by);
        }
    }

    fn settle_read_data(&mut self) {
        for read in 0..self.ops.len() {
            for (cell, found) in self.cells_read(read) {
                match found {
                    Cell::Hole => {}
                    Cell::Torn => self.violation(&[Rule::Prefix], "a write is torn", &[read]),
                    Cell::Whole(stamp) => {
                        let Some(write) = self.source(read, cell, stamp) else {
                            let what = "a read finds data that nobody had written there";
                            let write = self.writes.get(&stamp).copied().unwrap_or(read);
                            self.violation(&[Rule::Prefix], what, &[read, write]);
                            continue;
                        };
                        self.seen(write, read);
                    }
                }
            }
        }
    }

    /// Whether an fsync of `file` is about this change. A name belongs to its directory.
    fn is_change_to(&self, file: File, op: Op) -> bool {
        let step = self.ops[op].step;
        let of_name = matches!(step.action, Action::Create | Action::Rename | Action::Unlink);
        self.is_accepted(op) && of_name == file.is_directory() && !(of_name && step.file == file)
    }

    fn is_synced(&self, op: Op) -> bool {
        self.ops[op].step.action == Action::Sync && self.ops[op].outcome == Outcome::Done
    }

    /// Whether the operation may have reported a loss to its process. Programs ignore errors from
    /// `close`.
    fn is_warning(&self, op: Op) -> bool {
        self.ops[op].outcome.is_in_doubt() && self.ops[op].step.action != Action::Close
    }

    /// Settles changes by the fsyncs on their own machine, where all times are on one clock.
    fn settle_synced_nearby(&mut self, file: File, ops: &[Op]) {
        let mut machines = BTreeMap::<_, Vec<Op>>::new();
        for &op in ops {
            machines.entry((self.ops[op].by.node, self.ops[op].by.boot)).or_default().push(op);
        }
        let all = self.ops;
        for ops in machines.values() {
            let warnings = ops.iter().filter(|&&op| self.is_warning(op));
            let warnings = Timeline::rising(warnings.map(|&op| (all[op].start, all[op].end)));
            let mut syncs: Vec<_> = ops.iter().copied().filter(|&op| self.is_synced(op)).collect();
            let mut changes: Vec<_> =
                ops.iter().copied().filter(|&op| self.is_change_to(file, op)).collect();
            syncs.sort_by_key(|&op| all[op].start);
            changes.sort_by_key(|&op| Reverse(all[op].end));
            let mut covering = Reaching::default();
            for change in changes {
                while let Some(by) = syncs.pop_if(|sync| all[*sync].start >= all[change].end) {
                    let warned = warnings.greatest_before(all[by].end).unwrap_or(0);
                    let proof = Proof { at: self.end(by), reason: Reason::Synced, by };
                    covering.add(proof, warned.min(all[self.opened[by]].end));
                }
                if let Some(proof) = covering.earliest(all[change].start) {
                    self.prove(change, proof);
                }
            }
        }
    }

    /// Settles changes by the fsyncs through older descriptors, on any machine.
    fn settle_synced_anywhere(&mut self, file: File, ops: &[Op]) {
        let (mut told, mut syncs) = (BTreeMap::new(), Vec::new());
        for &op in ops.iter().filter(|&&op| self.ops[op].step.action == Action::Sync) {
            let told = told.entry(self.ops[op].by.writer).or_insert(0);
            if self.is_synced(op) {
                syncs.push((op, self.end(self.opened[op]).max(*told)));
            } else {
                *told = self.end(op);
            }
        }
        let mut changes: Vec<_> =
            ops.iter().copied().filter(|&op| self.is_change_to(file, op)).collect();
        syncs.sort_by_key(|&(op, _)| self.start(op));
        changes.sort_by_key(|&op| Reverse(self.end(op)));
        let mut covering = Reaching::default();
        for change in changes {
            while let Some((by, back_to)) = syncs.pop_if(|it| self.start(it.0) >= self.end(change))
            {
                covering.add(Proof { at: self.end(by), reason: Reason::Synced, by }, back_to);
            }
            if let Some(proof) = covering.earliest(self.start(change)) {
                self.prove(change, proof);
            }
        }
    }

    /// For each time, the first to return of the fsyncs that began after it.
    pub(super) fn syncs(&self, ops: &[Op]) -> Timeline<Proof> {
        let proof = |by| Proof { at: self.end(by), reason: Reason::Synced, by };
        let syncs = ops.iter().filter(|&&op| self.is_synced(op));
        Timeline::falling(syncs.map(|&op| (self.start(op), proof(op))))
    }

    fn settle_synced_survivors(&mut self, file: File, ops: &[Op]) {
        let syncs = self.syncs(ops);
        for &change in ops {
            if self.settled[change].is_some()
                && self.is_change_to(file, change)
                && let Some(proof) = syncs.least_after(self.end(change))
            {
                self.prove(change, proof);
            }
        }
    }

    pub(super) fn settle_returned_survivors(&mut self) {
        for by in 0..self.ops.len() {
            let is_write =
                matches!(self.ops[by].step.action, Action::Append(_) | Action::Write { .. });
            let may_be_logged = is_write && self.ops[by].by.logs;
            if self.settled[by].is_some() && self.is_accepted(by) && !may_be_logged {
                self.prove(by, Proof { at: self.end(by), reason: Reason::Returned, by });
            }
        }
    }

    fn settle_followed(&mut self) {
        let stream = |op: Op| (self.ops[op].by.writer, self.ops[op].step.file.volume);
        let mut warned = BTreeMap::new();
        let reach: Vec<Op> = (0..self.ops.len())
            .map(|op| {
                let reach = warned.get(&stream(op)).map_or(0, |&at: &Op| at.min(self.opened[op]));
                if self.is_warning(op) {
                    warned.insert(stream(op), op);
                }
                reach
            })
            .collect();
        let mut later = BTreeMap::<_, Reaching>::new();
        for op in (0..self.ops.len()).rev() {
            if !self.may_change(op) {
                continue;
            }
            let later = later.entry((self.ops[op].by.writer, self.ops[op].step.file.volume));
            let later = later.or_default();
            let own = self.settled[op];
            if let Some(proof) = later.earliest(op as u64).filter(|_| self.is_accepted(op)) {
                self.prove(op, proof);
            }
            if let Some(proof) = own {
                let reason = match proof.reason {
                    followed @ Reason::Followed(_) => followed,
                    _ => Reason::Followed(op),
                };
                later.add(Proof { reason, ..proof }, reach[op] as u64);
            }
        }
    }
}

/// Proofs that each cover the changes back to some point, for a sweep from the end of the history.
#[derive(Default)]
struct Reaching(BinaryHeap<Reverse<(Proof, u64)>>);

impl Reaching {
    fn add(&mut self, proof: Proof, back_to: u64) {
        self.0.push(Reverse((proof, back_to)));
    }

    fn earliest(&mut self, point: u64) -> Option<Proof> {
        while self.0.peek()?.0.1 > point {
            self.0.pop();
        }
        self.0.peek().map(|Reverse((proof, _))| *proof)
    }
}
