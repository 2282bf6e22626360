//! The replica's side of log replication: it appends the primary's records, and acknowledges them
//! once they are flushed.
//!
//! A replica accepts records only after a position that both logs contain. By induction, two logs
//! that share a position share everything before it (Raft's log matching property). A replica
//! truncates its log only at a record that conflicts with the primary's (R4).

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Edit, Epoch, EpochId, Index, Instant, MembershipVersion, NodeId, Position, Record,
};

use crate::commit::backpressure::FILL_EASY;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::{Ack, Append, Condition, Fill, Mismatch, RecoveryState, Topic};
use crate::term::Role;

pub(crate) struct Following {
    pub primary: NodeId,
    pub epoch: Epoch,
    /// The echo on which the promise was last renewed.
    pub echo: Option<Instant>,
    /// This log is known to match the primary's up to this index.
    matched: Index,
    /// As in [`Append`].
    decisive: Index,
    /// How much the primary has said is committed, which may be more than this copy has.
    pub committed_elsewhere: Index,
    /// The end of the primary's log at some moment after the primary admitted this node. Everything
    /// that an earlier incarnation acknowledged lies before this index, so the replica has caught
    /// up once it has flushed that far (R13).
    goal: Option<Index>,
    /// Whether the primary has sent the membership that this copy has.
    pub has_membership: bool,
    /// The horizon with which the primary has this copy join, if it has named one.
    pub invitation: Option<Index>,
    /// The round of the latest `Append` that matched.
    round: Option<u32>,
    /// The last acknowledgement sent, unless the primary has asked for another.
    reported: Option<(Index, Condition, Option<MembershipVersion>)>,
}

impl Following {
    /// The commit index that results once this copy has made its records durable.
    pub fn decisive(&self) -> Index {
        self.decisive.min(self.matched)
    }

    /// Whether the primary's log has connected to this copy's.
    pub const fn has_matched(&self) -> bool {
        self.round.is_some()
    }

    /// Notes that a snapshot has brought the copy to `index`. The next turn acknowledges that to
    /// the primary.
    pub fn resume(&mut self, index: Index) {
        self.matched = self.matched.max(index);
        self.round.get_or_insert(0);
    }
}

impl VolumeCopy {
    /// Follows `primary`, which has sent a message as the primary of `epoch`. Returns false if that
    /// epoch is stale.
    pub fn recognize(&mut self, cx: &mut Cx<'_>, primary: NodeId, epoch: Epoch) -> bool {
        if matches!(self.term.role(), Role::Following(following) if following.epoch == epoch) {
            return true;
        }
        if epoch < self.term.epoch() && !is_planted(Bug::SkipEpochCheck) {
            cx.send(primary, self.volume, Topic::StaleEpoch(self.term.epoch()));
            return false;
        }
        self.learn_epoch(cx, epoch);
        if self.takeover.is_released(epoch)
            || self.members.current().is_removed()
            || matches!(self.term.role(), Role::Leading(_))
        {
            return false;
        }
        // This copy's promise need not have expired: the winner has already waited for the old
        // lease to end.
        self.log.seal(epoch);
        self.last_primary = Some((epoch, primary));
        // The primary needs an echo before it can get a promise, and a new replica has sent no
        // heartbeat yet.
        cx.links.entry(primary).or_default().is_urgent = true;
        self.end_election(cx.now);
        self.term.become_replica(Following {
            primary,
            epoch,
            echo: None,
            matched: self.committed.get(),
            decisive: Index(0),
            committed_elsewhere: Index(0),
            goal: None,
            has_membership: false,
            invitation: None,
            round: None,
            reported: None,
        });
        true
    }

    pub fn handle_append(
        &mut self,
        cx: &mut Cx<'_>,
        from: NodeId,
        append: Append,
        lineage: &[EpochId],
    ) {
        if !self.recognize(cx, from, append.epoch) {
            return;
        }
        if let Some(update) = &append.update {
            self.learn_lineage(lineage);
            self.handle_membership_update(cx, update);
        }
        if self.has_diverged() {
            self.recovery = RecoveryState::Recovering;
            return self.step_down(cx);
        }
        let (irrevocable, is_too_thin) = (self.irrevocable(), self.is_too_thin());
        let Some(following) = self.term.following_mut() else { return };
        if let Some(update) = &append.update {
            // A late message must not vouch for a newer membership from the map, which names no thin seat.
            following.has_membership |= !self.members.current().supersedes(&update.membership);
            following.goal = following.goal.or(update.is_admitted.then_some(append.end));
        }
        following.committed_elsewhere = following.committed_elsewhere.max(append.committed);
        let Append { epoch, round, previous, .. } = append;

        // Every primary has all committed records, so those match even if they are no longer in
        // memory.
        let connects = previous.index <= self.committed.get() || self.log.holds(previous);
        if !connects || is_too_thin {
            if append.is_oldest && is_planted(Bug::KeepCacheOnRejoin) {
                self.skip_to(cx, previous);
            } else if append.is_oldest && !connects {
                self.imports.fall_behind(previous.index);
            }
            let hint = self.log.last_within(previous).unwrap_or(self.log.base());
            cx.send(from, self.volume, Topic::Mismatch(Mismatch { epoch, round, hint }));
            return;
        }
        self.imports.reconnect(previous.index);

        let mut matched = previous.index;
        let mut is_news = false;
        for record in append.records {
            if record.position.index != matched.next() {
                break;
            }
            if record.position.index > irrevocable && !self.log.holds(record.position) {
                self.committed.truncate(matched, &mut self.log);
                self.log.push(record, cx.now);
                is_news = true;
            }
            matched = matched.next();
        }
        following.matched = following.matched.max(matched).max(self.committed.get());
        following.round = following.round.max(Some(round));
        following.decisive = following.decisive.max(append.decisive);
        if !is_news {
            // No flush will follow to trigger an acknowledgement, so send one now.
            following.reported = None;
        }
        self.committed.advance(append.committed.min(following.matched), &self.log);
        self.note_everywhere(append.everywhere);
    }

    /// [`Bug::KeepCacheOnRejoin`]: carries on as if the missed records had changed nothing.
    fn skip_to(&mut self, cx: &mut Cx<'_>, position: Position) {
        self.committed.truncate(self.committed.get(), &mut self.log);
        for index in self.committed.get().0 + 1..=position.index.0 {
            let position = Position { index: Index(index), ..position };
            self.log.push(Record { position, body: Edit::default().encode() }, cx.now);
        }
        self.committed.advance(position.index, &self.log);
    }

    /// Tells the primary how far this copy has flushed, if that has changed.
    pub fn acknowledge(&mut self, cx: &mut Cx<'_>) {
        let condition = self.condition();
        let Some(following) = self.term.following_mut() else { return };
        let Some(round) = following.round else { return };
        // Records on top of an incomplete copy could not restore the volume, so they must not count
        // toward a commit (R1). And a copy that cannot digest yet must leave the journal's space to
        // those that can.
        let is_withheld = self.area.incomplete.is_some()
            || (!self.area.is_readable() && cx.journal.fill() >= FILL_EASY);
        let flushed =
            if is_withheld { Index(0) } else { following.matched.min(self.log.flushed()) };
        let has_caught_up = following.goal.is_some_and(|goal| flushed >= goal);
        if has_caught_up && self.recovery != RecoveryState::CaughtUp {
            self.mark_complete();
            // The flush of this mark prompts the next acknowledgement. A full journal is retried.
            let _ = self.write(cx);
        }
        let Some(following) = self.term.following_mut() else { return };
        let is_recorded = following.has_membership && self.log.is_metadata_flushed();
        let membership_version = is_recorded.then_some(self.members.current().version);
        if following.reported == Some((flushed, condition, membership_version)) {
            return;
        }
        following.reported = Some((flushed, condition, membership_version));
        if is_recorded && has_caught_up {
            self.recovery = RecoveryState::CaughtUp;
        }
        let ack = Ack {
            epoch: following.epoch,
            round,
            flushed,
            held: following.matched,
            committed: self.committed.get(),
            membership_version,
            trusted: self.recovery == RecoveryState::CaughtUp,
            condition,
            fill: Fill::new(cx.journal.fill()),
        };
        cx.send(following.primary, self.volume, Topic::Ack(ack));
    }
}
