//! Ships a primary's records to one replica, and tracks that replica's progress.
//!
//! Records are pipelined, and never resent on a timer, which would only pile more data on a frozen
//! replica. When the stream goes quiet while something is unacknowledged, the primary sends a
//! probe. The replica answers with its flushed index, or with the position where the logs diverge.
//! The commit index rides the next record, and gets a probe of its own only if none follows.

use std::time::Duration;

use emberfs_types::{
    Epoch, EpochId, Index, Instant, LeaseTerm, Membership, MembershipVersion, NodeId, Position,
    Record, TIMING, VolumeId, less_drift,
};
use smallvec::SmallVec;

use crate::commit::ack_time::AckTime;
use crate::commit::backpressure::FILL_EASY;
use crate::commit::trailing::Trailing;
use crate::commit::transit::{Lack, Transit};
use crate::context::Cx;
use crate::log::Log;
use crate::message::{Ack, Append, Condition, MembershipUpdate, Mismatch, Topic};
use crate::resync::rounds::Rounds;

/// The flow control window: the most bytes sent beyond what the replica has flushed, plus at most
/// one message.
pub const WINDOW: u64 = 4 << 20;

/// A message ends with the record that takes it past this size.
pub(crate) const BATCH: u64 = 512 << 10;

/// The first probe is sent this long after the last message, or later if acknowledgements have been slow.
/// Each unanswered probe doubles the wait.
const PROBE_MIN: Duration = Duration::from_millis(10);
const PROBE_MAX: Duration = Duration::from_millis(160);

/// A replica that lacks only the commit index is probed this much later. It needs that index to digest,
/// and records wait 50 ms for that anyway.
const COMMIT_INDEX_WAIT: Duration = Duration::from_millis(40);

/// A replica this far behind is degraded, and writers are no longer slowed for it.
pub(crate) const LAG_MAX: Duration = Duration::from_millis(500);

/// A replica answers probes even if its disk hangs. After this long without an answer, the probes
/// are not reaching it.
const UNANSWERED_MAX: Duration = TIMING.peer_timeout();

/// The primary's state that shipping reads.
pub(crate) struct Stream<'a> {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub log: &'a Log,
    pub committed: Index,
    /// As in [`Append`], for the replica at hand.
    pub decisive: Index,
    /// Whether the replica at hand is sent only probes, because its disk is full.
    pub is_suspended: bool,
    /// Set if the replica at hand is sent its records in batches.
    pub trailing: Option<Trailing>,
    pub is_serving: bool,
    pub everywhere: Index,
    pub membership: &'a Membership,
    pub unclean_elections: &'a [Position],
    pub lineage: &'a [EpochId],
    /// As in [`Topic::Invitation`], for the replica at hand.
    pub invitation: Option<Index>,
}

/// The primary's view of one replica.
#[expect(clippy::struct_excessive_bools, reason = "they vary independently")]
pub(crate) struct Peer {
    pub node: NodeId,
    /// Until when the replica's lease promise counts.
    pub promised: Instant,
    /// When the last heartbeat was sent that the replica answered with a promise, whether or not it
    /// had been admitted.
    pub consented: Instant,
    /// Until when those promises would count.
    offered: Instant,
    /// As `consented`, for the promises that count.
    pub confirmed: Instant,
    /// When the last heartbeat was sent that asked it for a confirmation.
    pub asked: Instant,
    pub is_admitted: bool,
    pub is_trusted: bool,
    /// The membership version that the replica has persisted.
    pub membership_version: Option<MembershipVersion>,
    /// Unknown until the replica has answered.
    pub condition: Option<Condition>,
    pub flushed: Index,
    /// The last index that the replica has received, though perhaps only in memory.
    held: Index,
    /// Where the flow control window begins, as a [`Log::total`].
    window_start: Option<u64>,
    /// The commit index that this copy knows of.
    committed: Index,
    sent: Index,
    round: u32,
    /// Acknowledgements of earlier rounds are from a copy that may have been erased since.
    first_round: u32,
    /// False while the primary searches for the last position that both logs share.
    is_streaming: bool,
    /// When the replica last answered, and when its flushed index last advanced.
    pub answered: Instant,
    pub progressed: Instant,
    pub ack_time: AckTime,
    /// Whether it was last chosen as the slower replica, which [trails](super::trailing).
    pub trails: bool,
    /// When the first message since the replica's last reply was sent.
    unanswered: Option<Instant>,
    pub is_degraded: bool,
    pub rounds: Rounds,
    pub transit: Transit,
    /// Whether the replica must answer once more, even if nothing has changed.
    owes_reply: bool,
    probe_at: Instant,
    probe_wait: Duration,
}

impl Peer {
    pub fn new(node: NodeId, last: Index, now: Instant) -> Self {
        Self {
            node,
            promised: Instant(0),
            consented: Instant(0),
            offered: Instant(0),
            confirmed: Instant(0),
            asked: Instant(0),
            is_admitted: false,
            is_trusted: false,
            membership_version: None,
            condition: None,
            flushed: Index(0),
            held: Index(0),
            window_start: None,
            committed: Index(0),
            sent: last,
            round: 0,
            first_round: 0,
            is_streaming: false,
            answered: Instant(0),
            progressed: Instant(0),
            ack_time: AckTime::default(),
            trails: false,
            unanswered: None,
            is_degraded: true,
            rounds: Rounds::default(),
            transit: Transit::default(),
            owes_reply: false,
            probe_at: now,
            probe_wait: PROBE_MIN,
        }
    }

    /// A peer that may have been one before, in the rounds before this one.
    pub fn rejoining_at(self, round: u32) -> Self {
        Self { round, first_round: round, ..self }
    }

    /// Streams to a replica that is expected to have the whole log. If it has not, it answers with a mismatch.
    pub const fn skip_first_probe(&mut self) {
        (self.is_streaming, self.held) = (true, self.sent);
    }

    pub const fn round(&self) -> u32 {
        self.round
    }

    pub fn restart(&mut self, last: Index, now: Instant) {
        let fresh = Self::new(self.node, last, now);
        *self = Self {
            promised: self.promised,
            confirmed: self.confirmed,
            round: self.round + 1,
            first_round: self.first_round,
            ..fresh
        };
    }

    pub fn handle_promise(&mut self, asked: Instant, term: LeaseTerm) {
        self.consented = self.consented.max(asked);
        self.offered = self.offered.max(asked + less_drift(term.duration()));
        self.count_promises();
    }

    fn count_promises(&mut self) {
        if self.is_admitted && self.consented > Instant(0) {
            self.promised = self.promised.max(self.offered);
            self.confirmed = self.confirmed.max(self.consented);
        }
    }

    /// Counts the replica toward quorums from now on, and tells it so.
    pub fn admit(&mut self, now: Instant) {
        self.is_admitted = true;
        self.count_promises();
        self.probe_now(now);
    }

    fn needs_membership(&self, stream: &Stream<'_>) -> bool {
        !self.is_trusted || self.membership_version != Some(stream.membership.version)
    }

    /// Probes the replica now.
    pub fn probe_now(&mut self, now: Instant) {
        self.owes_reply = true;
        (self.probe_at, self.probe_wait) = (now, PROBE_MIN);
    }

    /// Whether records reach the replica and its replies come back. Heartbeats use another
    /// connection, so they do not show this.
    pub fn is_reached(&self, now: Instant) -> bool {
        self.unanswered.is_none_or(|since| now - since < UNANSWERED_MAX)
    }

    /// Whether it is well, it keeps up, and its copy can be read. Unless it is thin, it could take over at once.
    pub fn is_in_sync(&self, cx: &Cx<'_>) -> bool {
        !self.is_degraded
            && !matches!(self.condition, Some(Condition::Incomplete | Condition::Bare))
            && self.is_well(cx)
    }

    /// Whether its node answers, and has a sound disk.
    pub fn is_well(&self, cx: &Cx<'_>) -> bool {
        cx.is_live(self.node) && !cx.health_of(self.node).is_sick()
    }

    /// The age of the oldest record that the replica has not flushed.
    pub fn lag(&self, log: &Log, now: Instant) -> Duration {
        let oldest = self.flushed.max(log.base().index).next();
        log.arrival(oldest).map_or(Duration::ZERO, |arrived| now - arrived)
    }

    /// Whether it has been sent less than another replica, or as much and has flushed less.
    pub fn is_behind(&self, other: &Self) -> bool {
        (self.sent, self.flushed) < (other.sent, other.flushed)
    }

    pub fn lack(&self, log: &Log) -> Lack {
        let sent = self.sent.clamp(log.base().index, log.last().index);
        let arrived = self.flushed.max(self.held).clamp(log.base().index, sent);
        Lack { in_flight: log.weight(arrived, sent), unsent: log.weight(sent, log.last().index) }
    }

    /// Whether everything that the replica lacks fits in the window.
    pub fn is_close(&self, log: &Log) -> bool {
        self.flushed >= log.base().index && log.weight(self.flushed, log.last().index) <= WINDOW
    }

    pub fn handle_ack(&mut self, now: Instant, log: &Log, ack: &Ack) {
        if ack.flushed > log.last().index || ack.round < self.first_round {
            return;
        }
        (self.answered, self.unanswered) = (now, None);
        self.owes_reply = false;
        self.is_trusted |= ack.trusted;
        if self.is_trusted && !self.is_admitted {
            // An earlier primary has already admitted it.
            self.admit(now);
        }
        self.membership_version = self.membership_version.max(ack.membership_version);
        self.is_streaming |= ack.round == self.round;
        if ack.round > self.round {
            // A joining node that was dropped and then added again still has its earlier round.
            self.round = ack.round + 1;
        }
        (self.condition, self.held) = (Some(ack.condition), ack.held);
        self.committed = self.committed.max(ack.committed);
        if ack.flushed > self.flushed {
            self.flushed = ack.flushed;
            self.sent = self.sent.max(ack.flushed);
            self.progressed = now;
            self.ack_time.note_flushed(now, ack.flushed);
            self.probe_wait = self.first_probe_wait();
            // The wait for a last commit index does not depend on the replica's speed.
            let wait = if self.flushed < self.sent { self.probe_wait } else { PROBE_MIN };
            self.probe_at = if self.is_streaming { now + wait } else { now };
        }
    }

    pub fn handle_mismatch(&mut self, now: Instant, log: &Log, mismatch: Mismatch) {
        self.unanswered = None;
        if mismatch.round != self.round {
            return;
        }
        let shared = log.last_within(mismatch.hint).unwrap_or(log.base());
        let resume = shared.index.max(self.flushed);
        // A replica that is receiving a snapshot repeats the same mismatch, so it is probed at the
        // usual pace.
        if resume != self.sent {
            self.probe_at = now;
        }
        self.seek(resume);
    }

    fn seek(&mut self, index: Index) {
        (self.sent, self.window_start) = (index, None);
        self.round += 1;
        self.is_streaming = false;
        self.ack_time.note_rewound();
    }

    /// Sends what the window allows, or a probe if one is due. Returns when the next will be.
    pub fn ship(&mut self, cx: &mut Cx<'_>, stream: &Stream<'_>) -> Instant {
        let due = self.send_what_is_due(cx, stream);
        let mut transit = std::mem::take(&mut self.transit);
        let retry_at = transit.settle(cx.now, || self.lack(stream.log));
        self.transit = transit;
        due.min(retry_at)
    }

    fn send_what_is_due(&mut self, cx: &mut Cx<'_>, stream: &Stream<'_>) -> Instant {
        let (log, last) = (stream.log, stream.log.last().index);
        if self.sent < log.base().index {
            self.seek(log.base().index);
        }
        // A replica with a full journal cannot flush a new primary's log until it has received the
        // no-op record too.
        let taken = if stream.is_serving { self.flushed } else { self.flushed.max(self.held) };
        // The window must not slide on when this log forgets records that the replica has not taken.
        let start = self.window_start.filter(|_| taken < log.base().index);
        let start = *self.window_start.insert(start.unwrap_or_else(|| log.total(taken)));
        let batch_due = self.batch_due(stream).filter(|&due| cx.now < due);
        let may_send = self.is_streaming && !stream.is_suspended && batch_due.is_none();
        while may_send && self.sent < last && log.total(self.sent) < start + WINDOW {
            if !self.transit.takes_batch(cx, self.node, self.lack(log)) {
                break;
            }
            self.send(cx, stream, log.batch(self.sent, last, BATCH).collect());
        }

        self.assess(cx, log);
        if let Some(due) = batch_due {
            return due;
        }

        // A replica reports only once that it has been repaired, and that message may be lost, so
        // keep probing it.
        let is_mended = self.condition == Some(Condition::Sound)
            || stream
                .membership
                .thin_seat_of(self.node)
                .is_some_and(|_| self.condition == Some(Condition::Thin));
        let is_settled = self.is_streaming
            && is_mended
            && !self.owes_reply
            && !self.needs_membership(stream)
            && self.flushed == last;
        if is_settled && self.committed >= stream.committed {
            return Instant::NEVER;
        }
        // A journal that is filling gets room back only for the records that it knows are committed.
        let has_room = || cx.health_of(self.node).fill.share() < FILL_EASY;
        if is_settled && cx.now < self.probe_at + COMMIT_INDEX_WAIT && has_room() {
            return self.probe_at + COMMIT_INDEX_WAIT;
        }
        if self.probe_at <= cx.now {
            self.send(cx, stream, SmallVec::new());
            self.probe_wait = (2 * self.probe_wait).min(PROBE_MAX);
        }
        self.probe_at
    }

    /// Until when the records that the replica lacks may wait for more, if they may.
    fn batch_due(&self, stream: &Stream<'_>) -> Option<Instant> {
        let may_wait = self.is_streaming && !self.owes_reply && !self.needs_membership(stream);
        stream.trailing.filter(|_| may_wait)?.due(stream.log, self.sent, stream.committed)
    }

    /// A probe that only overtakes a slow acknowledgement costs two packets, just when the nodes are busiest.
    fn first_probe_wait(&self) -> Duration {
        (2 * self.ack_time.late()).clamp(PROBE_MIN, PROBE_MAX)
    }

    /// Decides whether the replica is degraded. Writers are slowed for a replica that is not, so
    /// one that has been catching up stays degraded until it has also digested the backlog.
    fn assess(&mut self, cx: &Cx<'_>, log: &Log) {
        let lag = self.lag(log, cx.now);
        let is_behind = if self.is_degraded {
            let fill = cx.health_of(self.node).fill.share();
            lag > LAG_MAX / 5 || fill > cx.journal.fill().max(FILL_EASY)
        } else {
            lag > LAG_MAX
        };
        self.is_degraded = is_behind || self.flushed < log.base().index || !self.is_trusted;
        if !self.is_degraded && self.condition != Some(Condition::Incomplete) && self.is_well(cx) {
            self.rounds = Rounds::default();
        }
    }

    fn send(&mut self, cx: &mut Cx<'_>, stream: &Stream<'_>, records: SmallVec<[Record; 1]>) {
        let previous = stream.log.position_at(self.sent).expect("what was sent is in memory");
        if let Some(record) = records.last() {
            self.sent = record.position.index;
            self.ack_time.note_sent(cx.now, self.sent);
        }
        self.probe_at = cx.now + self.probe_wait;
        self.unanswered.get_or_insert(cx.now);
        if let Some(horizon) = stream.invitation {
            cx.send(self.node, stream.volume, Topic::Invitation(stream.epoch, horizon));
        }
        let append = Append {
            epoch: stream.epoch,
            round: self.round,
            previous,
            is_oldest: !self.is_streaming && previous == stream.log.base(),
            records,
            end: stream.log.last().index,
            committed: stream.committed,
            decisive: stream.decisive,
            everywhere: stream.everywhere,
            update: self.needs_membership(stream).then(|| {
                let (membership, unclean_elections) =
                    (stream.membership.clone(), stream.unclean_elections.to_vec());
                Box::new(MembershipUpdate {
                    membership,
                    unclean_elections,
                    is_admitted: self.is_admitted,
                })
            }),
        };
        let topic = if append.update.is_some() && !stream.lineage.is_empty() {
            Topic::AppendWithLineage(append.into(), stream.lineage.to_vec())
        } else {
            Topic::Append(append)
        };
        cx.send(self.node, stream.volume, topic);
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::JournalCopy;

    use super::*;
    use crate::message::Fill;

    #[test]
    fn records_flow_to_a_newcomer_that_remembers_a_later_round() {
        let now = Instant(0);
        let log = Log::recover(
            VolumeId::ROOT,
            JournalCopy::default(),
            Position::default(),
            Index(0),
            now,
        );
        let (mut peer, mut round) = (Peer::new(NodeId(2), Index(0), now), 3);
        for _ in 0..2 {
            // A replica answers a probe with the greatest round that it has seen.
            round = peer.round.max(round);
            let (epoch, flushed, held, committed, membership_version) = Default::default();
            let (trusted, condition, fill) = (true, Condition::Sound, Fill::default());
            let ack = Ack {
                epoch,
                round,
                flushed,
                held,
                committed,
                membership_version,
                trusted,
                condition,
                fill,
            };
            peer.handle_ack(now, &log, &ack);
        }
        assert!(peer.is_streaming);
    }
}
