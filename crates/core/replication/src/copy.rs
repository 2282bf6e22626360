//! One node's copy of one volume, and its transitions between the roles of replica, candidate and
//! primary.
//!
//! Message handlers only update state. [`VolumeCopy::advance`] then takes every step that has
//! become possible. A batch of inputs therefore costs one message to each peer, and no part of the
//! protocol needs to know which other parts its progress unblocks.

use std::time::Duration;

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    CaughtUp, Epoch, Index, Instant, Integrity, JournalCopy, JournalFull, LEASE_TERM, NodeId,
    Placement, Position, StoreJob, StoredCopy, VolumeId,
};

use crate::age::election::AgeCheck;
use crate::bare::BareReports;
use crate::commit::primary::Leading;
use crate::context::Cx;
use crate::digest::Area;
use crate::election::early_release::EarlyRelease;
use crate::election::heartbeat::Promise;
use crate::election::interim::Interims;
use crate::election::pre_vote::Takeover;
use crate::election::vote::Ballot;
use crate::log::Log;
use crate::map::MapView;
use crate::membership::decommission::Erasure;
use crate::membership::fill_in::FillInReport;
use crate::membership::thin::Horizon;
use crate::membership::versions::Members;
use crate::memory::Undigested;
use crate::message::{Condition, RecoveryState, Topic};
use crate::repair::Repairs;
use crate::resync::backfill::{Backfill, Supplier};
use crate::resync::export::Exports;
use crate::resync::import::Imports;
use crate::resync::joining::Unfinished;
use crate::term::{CommitIndex, Role, Term};
use crate::transitions::Logged;
use crate::{Notice, Output};

/// How often a write to a full journal is retried. Any volume may free space, and so may the
/// journal itself.
const JOURNAL_RETRY: Duration = Duration::from_millis(2);

#[expect(clippy::struct_excessive_bools, reason = "they vary independently")]
pub(crate) struct VolumeCopy {
    pub volume: VolumeId,
    pub node: NodeId,
    pub members: Members,
    pub integrity: Integrity,
    /// At start the shared area held less than `integrity` says, and the copy has not caught up since.
    pub has_lost_store: bool,
    /// This copy has the mark of a fork, and since the node started it has heard from a primary or has
    /// found that it is no member.
    pub is_forked: bool,
    pub term: Term,
    /// The latest primary known to have won, and its epoch.
    pub last_primary: Option<(Epoch, NodeId)>,
    pub recovery: RecoveryState,
    /// The volume was made while this daemon ran, and the copy has been a member ever since. It has
    /// then lost nothing, even if it has never heard from a primary. Cleared once it has caught up.
    pub saw_creation: bool,
    /// What the journal would tell the next daemon.
    pub noted: Option<CaughtUp>,
    pub map: MapView,
    pub promise: Promise,
    pub early_release: EarlyRelease,
    pub log: Log,
    pub committed: CommitIndex,
    /// Every copy has flushed this far.
    pub everywhere: Index,
    pub horizon: Horizon,
    pub area: Area,
    /// This copy's part of the node's sums.
    pub undigested: Undigested,
    /// See [`Condition::Bare`].
    pub is_bare: bool,
    pub bare_reports: BareReports,
    pub takeover: Takeover,
    pub interims: Interims,
    pub ballot: Ballot,
    pub age_check: AgeCheck,
    pub logged: Logged,
    pub imports: Imports,
    pub exports: Exports,
    pub backfill: Backfill,
    pub supplier: Supplier,
    pub fill_in_report: Option<FillInReport>,
    pub unfinished: Option<Unfinished>,
    pub repairs: Repairs,
    pub erasure: Erasure,
    /// Whether the copy is queued to be advanced in the next turn.
    pub is_dirty: bool,
    /// When the copy must be advanced even if no input arrives.
    pub deadline: Instant,
}

impl VolumeCopy {
    pub fn new(
        node: NodeId,
        placement: Placement,
        mut journal: JournalCopy,
        stored: StoredCopy,
        started: Instant,
        now: Instant,
    ) -> Self {
        let integrity = journal.metadata.as_ref().map(|it| it.integrity).unwrap_or_default();
        let horizon = journal.metadata.as_ref().map(|it| it.horizon).unwrap_or_default();
        let members = Members::recover(journal.metadata.take(), &placement);
        let noted = journal.caught_up;
        let log =
            Log::recover(placement.volume, journal, stored.digested, integrity.checkpoint, now);
        let epoch = placement
            .epoch
            .max(noted.map_or(Epoch(0), |it| it.epoch))
            .max(log.sealed())
            .max(log.last().epoch)
            .max(members.current().version.epoch);
        let mut copy = Self {
            volume: placement.volume,
            node,
            members,
            integrity,
            has_lost_store: stored.digested.index < integrity.checkpoint,
            is_forked: false,
            term: Term::new(epoch),
            last_primary: None,
            recovery: if is_planted(Bug::EmptyDiskVotes) {
                RecoveryState::CaughtUp
            } else {
                RecoveryState::Recovering
            },
            saw_creation: false,
            noted,
            map: MapView::new(placement, now),
            promise: Promise::new(epoch, started + LEASE_TERM),
            early_release: EarlyRelease::new(noted.is_some(), log.sealed(), started),
            log,
            committed: CommitIndex::new(stored.digested.index),
            everywhere: Index(0),
            horizon: Horizon::recover(horizon, now),
            area: Area::new(stored),
            undigested: Undigested::default(),
            is_bare: false,
            bare_reports: BareReports::default(),
            takeover: Takeover::default(),
            interims: Interims::default(),
            ballot: Ballot::default(),
            age_check: AgeCheck::default(),
            logged: Logged::default(),
            imports: Imports::recover(stored, now),
            exports: Exports::default(),
            backfill: Backfill::default(),
            supplier: Supplier::default(),
            fill_in_report: None,
            unfinished: None,
            repairs: Repairs::new(stored),
            erasure: Erasure::None,
            is_dirty: false,
            deadline: now,
        };
        copy.note_gap();
        copy.resume_if_intact();
        copy
    }

    /// The other nodes that hold a copy.
    pub fn others(&self, me: NodeId) -> impl Iterator<Item = NodeId> {
        self.members.current().copies.iter().copied().filter(move |&node| node != me)
    }

    pub fn committed_position(&self) -> Position {
        self.log.position_at(self.committed.get()).expect("the base is committed")
    }

    pub fn is_member(&self, cx: &Cx<'_>) -> bool {
        self.members.current().copies.contains(&cx.config.node)
    }

    /// Whether this node is neither a member nor in the process of joining.
    pub fn has_left(&self, cx: &Cx<'_>) -> bool {
        matches!(self.term.role(), Role::Waiting) && !self.is_member(cx)
    }

    /// Whether this copy needs heartbeats between this node and `node`.
    pub fn is_concerned_with(&self, cx: &Cx<'_>, node: NodeId) -> bool {
        match self.term.role() {
            _ if self.awaits_owner(node) => true,
            Role::Leading(leading) => leading.peer(node).is_some(),
            Role::Following(following) if following.primary == node => true,
            _ if self.has_left(cx) && self.imports.joining.is_none() => self.is_asking(node),
            _ => self.members.current().copies.contains(&node) || self.is_asking(node),
        }
    }

    pub fn condition(&self) -> Condition {
        if !self.area.is_readable() {
            Condition::Incomplete
        } else if self.is_thin() {
            Condition::Thin
        } else if self.is_bare {
            Condition::Bare
        } else if self.repairs.is_needed() {
            Condition::Damaged
        } else {
            Condition::Sound
        }
    }

    /// The primary's state, once it has been promoted.
    pub fn serving(&self) -> Option<&Leading> {
        match self.term.role() {
            Role::Leading(leading) if leading.is_serving => Some(leading),
            _ => None,
        }
    }

    /// Takes every step that has become possible, and sets the deadline for the next call.
    pub fn advance(&mut self, cx: &mut Cx<'_>) {
        self.note_caught_up(cx);
        self.credit_checkpoint(cx);
        self.drop_unwritten(cx);
        self.saw_creation = self.saw_creation
            && self.recovery != RecoveryState::CaughtUp
            && self.is_member(cx)
            && !self.has_diverged();
        if self.serving().is_some() {
            self.set_forked(false);
        }
        let mut deadline = self.advance_group_commit(cx);
        if self.map.has_read() && !self.has_diverged() {
            deadline = deadline.min(self.vote(cx)).min(self.take_over(cx)).min(self.campaign(cx));
            deadline = deadline.min(self.release_early(cx));
        }
        deadline = deadline.min(self.report_if_joining(cx)).min(self.erase(cx));
        deadline = deadline.min(self.store_horizon(cx)).min(self.tell_of_interim(cx));
        if self.write(cx).is_err() {
            deadline = deadline.min(cx.now + JOURNAL_RETRY);
        }
        match self.term.role() {
            Role::Leading(_) => deadline = deadline.min(self.lead(cx)),
            Role::Following(_) => self.acknowledge(cx),
            Role::Waiting | Role::Candidate(_) => {}
        }
        deadline = deadline.min(self.map.advance(cx, self.volume));
        self.deadline = deadline.min(self.import(cx)).min(self.export(cx)).min(self.digest(cx));
        self.deadline = self.deadline.min(self.repair(cx)).min(self.report_if_bare(cx));
        self.deadline = self.deadline.min(self.backfill(cx)).min(self.supply_old_bytes(cx));
        self.serve_repairs(cx);
        self.unstage(cx);
        self.note_caught_up(cx);
        self.log_transitions();
        if let Some(entry) = self.members.take_changed_entry() {
            cx.outputs.push_back(Output::Remember(entry.into()));
        }
    }

    /// Writes pending entries to the journal, as far as this copy's share of the space allows.
    pub fn write(&mut self, cx: &mut Cx<'_>) -> Result<(), JournalFull> {
        let is_following = matches!(self.term.role(), Role::Following(_));
        // During a takeover the copy may use all the space that is left.
        let is_served = is_following && self.committed_position().epoch == self.term.epoch();
        self.log.write(cx, is_served.then_some(self.committed.get()))
    }

    pub fn handle_topic(&mut self, cx: &mut Cx<'_>, from: NodeId, topic: Topic) {
        let is_news =
            matches!(topic, Topic::Append(_) | Topic::AppendWithLineage(..) | Topic::Membership(_));
        if !self.map.has_read() || (self.has_diverged() && !is_news) {
            return;
        }
        // A node that a forged entry names would otherwise pass that entry on as a fact.
        let claimed = match &topic {
            Topic::PreVote(state, _) => Some(&*state.membership),
            Topic::Membership(membership) => Some(membership),
            _ => None,
        };
        if let Some(claimed) = claimed.filter(|_| !self.members.current().copies.contains(&from))
            && self.disputes(cx, claimed, false)
        {
            return;
        }
        match topic {
            Topic::Append(append) => self.handle_append(cx, from, append, &[]),
            Topic::AppendWithLineage(append, ids) => self.handle_append(cx, from, *append, &ids),
            Topic::Ack(ack) => self.handle_ack(cx, from, &ack),
            Topic::Mismatch(mismatch) => self.handle_mismatch(cx, from, mismatch),
            Topic::StaleEpoch(epoch) => self.learn_epoch(cx, epoch),
            Topic::PreVote(state, echo) => self.handle_pre_vote(cx, from, *state, echo),
            Topic::RequestVote(state) => self.handle_vote_request(cx, from, &state),
            Topic::Vote(state) => self.handle_vote(cx, from, *state),
            Topic::ReadWatermark(epoch) => self.read_watermark(cx, from, epoch),
            Topic::Watermark(epoch, stored) => self.handle_watermark(cx, epoch, &stored),
            Topic::Restarted(epoch) => self.handle_restarted(cx, from, epoch),
            Topic::Claimed(epoch) => self.handle_claimed(cx, epoch),
            Topic::LostRecords(after, records) => self.handle_lost_records(cx, after, records),
            Topic::Relay(after, records) => self.handle_relay(cx, after, records),
            Topic::Interims(interims) => self.interims.learn(interims),
            Topic::Membership(membership) => self.learn_membership(cx, &membership),
            Topic::Fetch(fetch) => self.handle_fetch(cx, from, &fetch, None),
            Topic::FetchFrom(mut fetch, point) => {
                fetch.wanted.resume = Some(point);
                self.handle_fetch(cx, from, &fetch, None);
            }
            Topic::FetchPacks(mut fetch, point, known) => {
                fetch.wanted.resume = Some(point);
                self.handle_fetch(cx, from, &fetch, Some(known));
            }
            Topic::FetchThin(mut fetch, point, horizon) => {
                (fetch.wanted.resume, fetch.wanted.horizon) = (Some(point), horizon);
                self.handle_fetch(cx, from, &fetch, None);
            }
            Topic::Committed(position) => self.handle_committed(position),
            Topic::Invitation(epoch, horizon) => self.handle_invitation(cx, from, epoch, horizon),
            Topic::SnapshotChunk(part) if self.is_abandoned(part.chunk.snapshot) => {
                self.imports.handle_refusal(cx.now, part.transfer);
            }
            Topic::SnapshotChunk(part) => self.handle_snapshot_chunk(cx, from, part),
            Topic::NoExport(transfer) => self.imports.handle_refusal(cx.now, transfer),
            Topic::PatchRequest(request) => self.repairs.handle_request(from, request),
            Topic::Patch(transfer, patch) => self.repairs.handle_patch(from, transfer, patch),
            Topic::FillIn(version) => self.handle_fill_in(cx, version),
            Topic::FillingIn(version, state) => self.handle_filling_in(cx, from, version, state),
            Topic::OldBytesRequest(request) => self.supplier.handle_request(from, request),
            Topic::OldBytes(transfer, patch) => {
                self.backfill.handle_answer(cx, from, transfer, patch);
            }
            Topic::DecommissionRequest(request) => {
                self.handle_decommission_request(cx, from, request, None);
            }
            Topic::DecommissionRequestWithLog(request, log) => {
                self.handle_decommission_request(cx, from, request, Some(log));
            }
            Topic::DecommissionReply(serial, reply) => {
                self.handle_decommission_reply(serial, reply);
            }
            Topic::Warm(ranges) if self.area.is_readable() => {
                cx.store(StoreJob::Warm(self.volume, ranges));
            }
            Topic::Warm(_) => {}
            Topic::Unfinished(progress) => self.handle_unfinished(cx, from, progress),
            Topic::Unwanted => self.imports.joining = None,
            Topic::BarePrimary(epoch) => self.bare_reports.handle_report(cx.now, epoch),
        }
    }

    /// `node` has restarted. The acknowledgements and votes of its previous incarnation no longer
    /// count (R1).
    pub fn handle_restart(&mut self, cx: &mut Cx<'_>, node: NodeId) {
        if let Some(leading) = self.term.leading_mut() {
            leading.forget(cx, node, self.log.last().index);
        } else if let Some(candidacy) = self.term.candidacy_mut() {
            candidacy.forget(node);
        }
        self.takeover.forget(node);
        self.imports.forget(cx.now, node);
        self.exports.forget(cx, node);
    }

    /// Notes that some node has claimed `epoch`. If the epoch is new, the copy steps down.
    pub fn learn_epoch(&mut self, cx: &mut Cx<'_>, epoch: Epoch) {
        if epoch > self.term.epoch() {
            self.step_down(cx);
            self.term.enter(epoch);
        }
    }

    /// Resets the state of the election, because some node has won it.
    pub fn end_election(&mut self, now: Instant) {
        self.takeover.settle(now);
        self.resume_promise(now);
        (self.ballot, self.age_check) = Default::default();
    }

    /// Gives up the copy's role in its current epoch.
    pub fn step_down(&mut self, cx: &mut Cx<'_>) {
        if let Role::Leading(leading) = self.term.role() {
            // File leases depend on the volume lease, so the former primary must wait for that
            // lease to expire, just as a replica waits for its promise (R8).
            self.promise = Promise::new(
                self.term.epoch(),
                leading.lease(cx.now).max(self.early_release.old_lease()),
            );
            if leading.is_serving {
                cx.notify(Notice::Deposed { volume: self.volume, planned: false });
            }
        }
        self.term.resign();
        self.takeover.back_off(cx.now);
    }
}
