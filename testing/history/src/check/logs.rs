//! Checks append-only files. Every read must be a slice of one sequence, which holds each append at
//! most once and in order. No read may find a file shorter than it is known to be.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::evidence::{Proof, Reason};
use super::timeline::Timeline;
use super::{Checker, Op};
use crate::{Action, Cell, Outcome, Rule};

/// For each cell that anybody read: the append found there, and the read that first found it.
type Sequence = BTreeMap<u64, (Op, Op)>;

impl Checker<'_> {
    pub(super) fn check_log(&mut self, ops: &[Op]) {
        let sequence = self.piece_together(ops);
        let places = self.check_order(&sequence);

        // An append that nobody read can only be in a cell that nobody read.
        let unread = (0..).zip(sequence.keys()).take_while(|(cell, read)| cell == *read).count();
        let mut appenders = BTreeSet::new();
        let mut floors = Vec::new();
        for &op in ops {
            let writer = self.ops[op].by.writer;
            match (self.ops[op].step.action, &self.ops[op].outcome) {
                (Action::Append(_), _) => {
                    appenders.insert(writer);
                    let cell = places.get(&op).copied().unwrap_or(unread as u64);
                    floors.extend(self.settled[op].map(|proof| (proof.at, (cell + 1, op, proof))));
                }
                (Action::Stat, &Outcome::Length(length)) if !appenders.contains(&writer) => {
                    let proof = Proof { at: self.end(op), reason: Reason::Seen, by: op };
                    floors.push((proof.at, (length, op, proof)));
                }
                _ => {}
            }
        }
        let floors = Timeline::rising(floors.into_iter());
        for &read in ops {
            let at_most = match (self.ops[read].step.action, &self.ops[read].outcome) {
                (Action::Stat, &Outcome::Length(length)) => length,
                (Action::Read { cell, count }, Outcome::Cells(cells))
                    if cells.len() < count as usize =>
                {
                    cell + cells.len() as u64
                }
                _ => continue,
            };
            if let Some((floor, change, proof)) = floors.greatest_before(self.start(read))
                && at_most < floor
            {
                self.missed(read, change, proof, &[]);
            }
        }
    }

    fn piece_together(&mut self, ops: &[Op]) -> Sequence {
        let mut sequence = Sequence::new();
        for &read in ops {
            for (cell, found) in self.cells_read(read) {
                if found == Cell::Hole {
                    self.violation(&[Rule::Prefix], "a log has a hole", &[read]);
                }
                let Cell::Whole(stamp) = found else { continue };
                let Some(append) = self.source(read, cell, stamp) else { continue };
                let (known, first_read) = *sequence.entry(cell).or_insert((append, read));
                if known != append {
                    let what = "two reads find different appends in one place";
                    let shown_by = [known, first_read, append, read];
                    self.violation(&[Rule::Undivided, Rule::Fresh], what, &shown_by);
                }
            }
        }
        sequence
    }

    /// Returns the cell of each append.
    fn check_order(&mut self, sequence: &Sequence) -> FxHashMap<Op, u64> {
        let mut places = FxHashMap::default();
        let mut last_of_writer = FxHashMap::default();
        let mut last_begun: Option<(Op, Op)> = None;
        for (&cell, &(append, read)) in sequence {
            if let Some(other) = places.get(&append) {
                let shown_by = [append, read, sequence[other].1];
                self.violation(&[Rule::Once, Rule::Prefix], "an append appears twice", &shown_by);
                continue;
            }
            places.insert(append, cell);
            let own = last_of_writer.insert(self.ops[append].by.writer, (append, read));
            let overtaking =
                own.filter(|&(own, _)| own > append).or(last_begun.filter(|&(other, _)| {
                    self.is_accepted(append) && self.end(append) < self.start(other)
                }));
            if let Some((other, its_read)) = overtaking {
                let what = "an append comes after one that was made later";
                self.violation(&[Rule::Prefix], what, &[append, read, other, its_read]);
            }
            if last_begun.is_none_or(|(other, _)| self.start(other) < self.start(append)) {
                last_begun = Some((append, read));
            }
        }
        places
    }
}
