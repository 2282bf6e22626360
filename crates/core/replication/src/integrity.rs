//! Keeps a volume from restarting empty or older than it was (R17), and repairs damaged logs (R18).
//!
//! Recovery takes the most advanced of all copies, which is right only if at most one of them has
//! lost data. So each copy keeps an [`Integrity`] in its journal. An empty disk has none, and a copy
//! gets one only by catching up. Recovery needs a majority that has lost nothing which the winner
//! lacks. Without one, the volume waits for the disks to return or the operator to accept the loss.
//!
//! A copy with damaged records in its journal usually knows where its log ended. While there is no
//! primary, the others send it the records that it lacks, so three damaged logs can yield a whole one.

use emberfs_types::{Index, Integrity, NodeId, Position, Record};
use serde::{Deserialize, Serialize};

use crate::commit::ship::BATCH;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::{Condition, RecoveryState, Topic, VoterState};
use crate::term::Role;

/// Too many copies have lost data for recovery to know that it has every confirmed write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The nodes whose copies are empty, damaged, unreadable or given up.
    pub nodes: Vec<NodeId>,
    /// The node that has the most left.
    pub best_node: NodeId,
    /// Where that node's copy ends. Accepting the loss gives up every later write.
    pub best: Position,
}

impl VolumeCopy {
    /// Notes where the log ended if it now has a gap, as it does after an older shared area.
    ///
    /// The mark stays, because the shared area may only be unmounted, and come back at the next start.
    pub fn note_gap(&mut self) {
        let damaged_through = self.integrity.damaged_through.max(self.log.last_detached());
        self.set_integrity(Integrity { damaged_through, ..self.integrity });
    }

    /// Whether the copy has its mark, and a shared area that reaches the checkpoint noted there.
    fn is_complete(&self) -> bool {
        self.integrity.is_complete && !self.has_lost_store
    }

    pub fn set_integrity(&mut self, integrity: Integrity) {
        if std::mem::replace(&mut self.integrity, integrity) != integrity {
            self.persist_metadata();
        }
    }

    /// This copy has all that it has ever acknowledged, or all of it that was committed.
    pub fn mark_complete(&mut self) {
        self.log.drop_detached();
        let durable = self.area.durable.min(self.area.digested);
        let checkpoint = if self.is_complete() { self.integrity.checkpoint } else { durable };
        self.has_lost_store = false;
        let is_true = |it: &Position| checkpoint <= it.index && *it <= self.log.last();
        let known = self.integrity.damaged_through.filter(is_true);
        let damaged_through = known.or_else(|| self.position_from(checkpoint));
        let integrity = Integrity { is_complete: true, checkpoint, ..Integrity::default() };
        self.set_integrity(Integrity { damaged_through, ..integrity });
    }

    /// The first position in memory from a digested index on, unless that is before the first record.
    fn position_from(&self, index: Index) -> Option<Position> {
        (index > Index(0)).then(|| self.log.position_at(index).unwrap_or(self.log.base()))
    }

    /// Notes a checkpoint and its position, before the journal releases its records. The journal
    /// then still knows how far the log has got if the shared area is lost. If later records stay in
    /// the journal, those show it, which saves a write here. A copy that is being refilled does this too,
    /// since its mark still speaks for it.
    pub fn note_checkpoint(&mut self, cx: &mut Cx<'_>, checkpoint: Index) {
        self.log.is_marked = self.integrity.is_complete;
        let is_needed = self.integrity.checkpoint == Index(0) || checkpoint >= self.log.written();
        if is_needed && self.log.is_marked && checkpoint > self.integrity.checkpoint {
            let damaged_through =
                self.integrity.damaged_through.max(self.position_from(checkpoint));
            self.integrity = Integrity { checkpoint, damaged_through, ..self.integrity };
            self.log.queue_unawaited_metadata(self.metadata());
            // A full journal is retried.
            let _ = self.log.write_state(cx);
        }
    }

    /// The last position that this copy may ever have acknowledged, if it can tell. A mark that
    /// release 0.2 has written may lack the position of its checkpoint.
    pub fn high_water_mark(&self) -> Option<Position> {
        let mark = self.log.last().max(self.integrity.damaged_through.unwrap_or_default());
        let covers_store = !self.has_lost_store || mark.index >= self.integrity.checkpoint;
        (self.integrity.is_complete && covers_store).then_some(mark)
    }

    /// Whether this copy has given up its shared area, and every copy that has one ends before this log
    /// begins. If it won the election, the volume would never start.
    pub fn is_stranded(&self, cx: &Cx<'_>) -> bool {
        let voters = self.takeover.pre_voters();
        let readable = voters.clone().filter(|(_, it)| it.condition != Condition::Incomplete);
        let is_accounted_for = |copy: NodeId| {
            cx.is_given_up(copy, self.others(cx.config.node))
                || voters.clone().any(|(node, it)| node == copy || it.given_up.contains(&copy))
        };
        self.area.incomplete.is_some()
            && readable
                .map(|(_, it)| it.last.index)
                .max()
                .is_some_and(|it| it < self.log.base().index)
            && self.others(cx.config.node).all(is_accounted_for)
    }

    /// The loss that the operator would have to accept, if nothing else keeps the volume waiting.
    pub fn loss(&self, cx: &Cx<'_>) -> Option<Loss> {
        self.present_loss(cx).filter(|_| cx.now >= self.takeover.mending_until)
    }

    /// What would be lost if the logs stayed as they are.
    pub fn present_loss(&self, cx: &Cx<'_>) -> Option<Loss> {
        let has_owner = self.members.current().thin.iter().any(|seat| cx.is_live(seat.owner));
        if self.takeover.pre_voters().next().is_none() && !has_owner {
            return None;
        }
        let own = self.voter_state(cx);
        let accepting = VoterState { accepted_loss: Some(Position::default()), ..own.clone() };
        if self.is_agreed(cx, &own) || !self.is_agreed(cx, &accepting) {
            return None;
        }
        let all = self.takeover.pre_voters().chain([(cx.config.node, &own)]);
        let usable = all.clone().filter(|(_, it)| it.recovery != RecoveryState::Stranded);
        let (best, best_node) = usable.map(|(node, it)| (it.last, node)).max()?;
        let is_whole = |copy: &NodeId| {
            all.clone().any(|(node, state)| node == *copy && state.has_lost_nothing(best))
        };
        let nodes = match self.seat_to_reclaim(&own) {
            Some(_) => own.given_up.to_vec(),
            None => {
                self.members.current().copies.iter().copied().filter(|it| !is_whole(it)).collect()
            }
        };
        Some(Loss { nodes, best_node, best })
    }

    /// Sends a copy that is looking for a primary the next records that it lacks, if either of the
    /// two has a damaged log. Any copy may be the one whose log can be completed.
    pub fn offer_records(&self, cx: &mut Cx<'_>, node: NodeId, state: &VoterState) {
        if state.high_water_mark > Some(state.last) || self.log.last_detached().is_some() {
            let records = self.log.continuation(state.last, &self.integrity, BATCH);
            if !records.is_empty() {
                cx.send(node, self.volume, Topic::LostRecords(state.last, records));
            }
        }
    }

    /// Only a copy that has restarted takes such records. The protocol already allows for its log
    /// being any that a primary once had (R13).
    pub fn handle_lost_records(&mut self, cx: &Cx<'_>, after: Position, records: Vec<Record>) {
        let is_idle =
            matches!(self.term.role(), Role::Waiting) && self.recovery == RecoveryState::Recovering;
        if !is_idle || after != self.log.last() {
            return;
        }
        let count = self.log.count_compatible(&records, &self.integrity);
        for record in records.into_iter().take(count) {
            self.log.refill(record, &self.integrity, cx.now);
        }
        for record in self.log.continuation(self.log.last(), &self.integrity, u64::MAX) {
            self.log.refill(record, &self.integrity, cx.now);
        }
        if self.log.last() != after {
            self.takeover.note_mending(cx.now, self.log.last());
        }
    }
}
