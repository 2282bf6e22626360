//! Checks files whose cells are overwritten. A read is stale if a certainly newer change was
//! settled before the read began.
//!
//! Every write stores a unique stamp. So, as in Gibbons and Korach's test for registers, it is
//! enough to know when each write was first settled and when it was last seen. Holes are not
//! unique, so a read that finds one is accepted if any truncation can explain it.

use std::collections::BTreeMap;

use super::evidence::Proof;
use super::timeline::Timeline;
use super::{Checker, Op};
use crate::{Action, Cell, Nanos, Outcome, Plan};

impl Checker<'_> {
    pub(super) fn check_cells(&mut self, ops: &[Op]) {
        let syncs = self.syncs(ops);
        for cell in 0..Plan::BLOCKS {
            let touches = |op: &Op| match self.ops[*op].step.action {
                Action::Write { cell: written, .. } => written == cell,
                Action::Truncate(length) => length <= cell,
                _ => false,
            };
            let changes: Vec<Op> = ops.iter().copied().filter(touches).collect();
            if !changes.is_empty() {
                self.check_stamps(&changes);
                self.check_holes(ops, cell, &changes, &syncs);
            }
        }
    }

    /// The latest call that shows the change to have been current at or after its start.
    fn first_observer(&self, change: Op) -> Op {
        self.last_seen[change].unwrap_or(change)
    }

    fn check_stamps(&mut self, changes: &[Op]) {
        let settled: Vec<(Proof, Op)> =
            changes.iter().filter_map(|&op| Some((self.settled[op]?, op))).collect();
        let by_start = Timeline::falling(settled.iter().map(|&it| (self.start(it.1), it)));
        // If two writes are each seen after the other was settled, this finds the violation when it
        // checks the one that was settled last.
        let by_observer = Timeline::falling(
            settled.iter().map(|&it| (self.start(self.first_observer(it.1)), it)),
        );
        let mut later_of_writer = BTreeMap::<u32, (Proof, Op)>::new();
        for &(proof, write) in settled.iter().rev() {
            let writer = self.ops[write].by.writer;
            let newer = [
                later_of_writer.get(&writer).copied(),
                by_start.least_after(self.end(write)).filter(|_| self.is_accepted(write)),
                // A write that is certainly older is reported when its own turn comes.
                by_observer.least_after(proof.at).filter(|&(_, other)| {
                    !self.is_accepted(other) || self.end(other) >= self.start(write)
                }),
            ];
            if let Some(read) = self.last_seen[write]
                && let Some((its_proof, newer)) =
                    newer.into_iter().flatten().filter(|it| it.1 != write).min()
                && its_proof.at < self.start(read)
            {
                self.missed(read, newer, its_proof, &[write, proof.by, self.first_observer(newer)]);
            }
            let earliest = later_of_writer.entry(writer).or_insert((proof, write));
            *earliest = (proof, write).min(*earliest);
        }
    }

    fn check_holes(&mut self, ops: &[Op], cell: u64, changes: &[Op], syncs: &Timeline<Proof>) {
        let (truncations, writes): (Vec<Op>, Vec<Op>) = changes
            .iter()
            .partition(|&&op| matches!(self.ops[op].step.action, Action::Truncate(_)));
        let made_by = |op: Op| {
            let synced = syncs.least_after(self.end(op)).filter(|_| self.is_accepted(op));
            self.settled[op].or(synced).map_or(Nanos::MAX, |proof| proof.at)
        };
        let truncations =
            Timeline::rising(truncations.into_iter().map(|op| (self.start(op), made_by(op))));
        let writes = Timeline::rising(writes.into_iter().filter_map(|op| {
            let proof = self.settled[op]?;
            Some((proof.at, (self.start(op), op, proof)))
        }));
        for &read in ops {
            let (Action::Read { cell: first, count }, Outcome::Cells(found)) =
                (self.ops[read].step.action, &self.ops[read].outcome)
            else {
                continue;
            };
            let is_empty = (first..first + u64::from(count)).contains(&cell)
                && found.get((cell - first) as usize).is_none_or(|&found| found == Cell::Hole);
            if is_empty
                && let Some((begun, write, proof)) = writes.greatest_before(self.start(read))
                && truncations.greatest_before(self.end(read) + 1).is_none_or(|made| made < begun)
            {
                self.missed(read, write, proof, &[]);
            }
        }
    }
}
