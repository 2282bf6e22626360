//! The first half of a takeover: agreeing that there should be one, and who should try.
//!
//! A copy whose promise is running out says so to the others, with how far its log goes. Only one
//! that hears the same from enough others claims an epoch in the map, so a copy that is merely cut
//! off disturbs nobody. Nothing here is needed for safety, which rests on the seals in `claim`:
//! this half makes it likely that one copy claims, once, and that its claim succeeds.
//!
//! Recovery after a restart (R13), the first start of a volume and a planned handover are the same
//! procedure. They differ only in when the promises end, and in what counts as enough.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{Epoch, Instant, LEASE_TERM, MapRequest, NodeId, Placement, Position};

use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};
use crate::election::vote::{GrantedVote, VoteRequest};
use crate::map::MAP_TIMEOUT;
use crate::message::{RecoveryState, Release, Topic, VoterState};

/// A copy begins to seek this long before its promise ends, so that the map has that much longer
/// to take the claim: an election in etcd takes a second or two, or three after a split vote. It seals nothing early.
const HEAD_START: Duration = LEASE_TERM.checked_div(3).unwrap();

/// A copy says that it is seeking this often at first, and less often as the outage goes on.
const ANNOUNCE_MIN: Duration = Duration::from_millis(20);
const ANNOUNCE_MAX: Duration = Duration::from_millis(200);

/// How often a copy that is seeking reads the map.
const RECHECK: Duration = Duration::from_secs(1);

/// How long another copy's word that it is seeking is good for.
const PRE_VOTE_LIFETIME: Duration = Duration::from_millis(650);

/// How old that word may be when it arrives.
const COMPLAINT_AGE_MAX: Duration = Duration::from_secs(1);

/// How long a copy waits for each better candidate, and for one whose claim is under way.
const RANK_DELAY: Duration = Duration::from_millis(150);
const CANDIDATE_BACKOFF: Duration = Duration::from_millis(400);

/// Having sought a takeover, a copy renews no promise for this long (R7). It cannot know whether
/// another has taken it at its word.
const AGREEMENT: Duration = Duration::from_millis(250);

/// How long a primary that has shown a sign of life has to get its promise renewed.
const GRACE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Takeover {
    /// The copies that are seeking too, and when each last said so.
    heard: BTreeMap<NodeId, (VoterState, Instant)>,
    pre_voting_since: Option<Instant>,
    announce_at: Instant,
    /// Since when this copy has had the support to claim.
    eligible_since: Option<Instant>,
    /// It does not seek before this, does not claim before that, and until the last has agreed.
    quiet_until: Instant,
    defer_until: Instant,
    agreed_until: Instant,
    /// Until when the answer to a swap is awaited.
    swap_until: Instant,
    /// The epoch that this copy last asked the map for, until it is seen there.
    pub asked_for: Option<Epoch>,
    release: Option<Release>,
    withdrawn: Option<Epoch>,
    /// Whom the map named before this copy's own claims replaced it.
    pub ousted: Option<NodeId>,
    /// Claims that have come to nothing since there was last a primary.
    pub failures: u32,
    /// As in [`VoterState`].
    pub accepted_loss: Option<Position>,
    pub vote_request: Option<VoteRequest>,
    pub grant: Option<GrantedVote>,
    /// For the status: when the last promise ran out, and when this copy was last promoted.
    pub lapsed: Option<Instant>,
    pub promoted: Option<Instant>,
}

impl Takeover {
    /// Lets another copy's claim run its course.
    pub fn back_off(&mut self, now: Instant) {
        self.defer(now + CANDIDATE_BACKOFF);
    }

    pub fn defer(&mut self, until: Instant) {
        self.defer_until = until;
        self.eligible_since = None;
    }

    /// The map has answered. Another swap may be tried from `retry` on.
    pub fn end_swap(&mut self, retry: Instant) {
        self.swap_until = self.swap_until.min(retry);
    }

    /// The primary is alive after all. Stops seeking, and says whether a promise may be renewed:
    /// a claim may be on its way, and a new promise would hold it up for a whole term.
    pub fn cancel_pre_vote(&mut self, now: Instant) -> bool {
        self.quiet_until = now + GRACE;
        now >= self.agreed_until
    }

    /// An epoch has been won.
    pub fn settle(&mut self, now: Instant) {
        let Self { lapsed, promoted, .. } = *self;
        *self = Self { quiet_until: now + GRACE, lapsed, promoted, ..Self::default() };
    }

    pub fn forget(&mut self, node: NodeId) {
        self.heard.remove(&node);
        self.announce_at = Instant(0);
    }

    pub const fn is_in_pre_vote(&self) -> bool {
        self.pre_voting_since.is_some()
    }

    pub fn is_released(&self, epoch: Epoch) -> bool {
        self.release.is_some_and(|release| release.epoch >= epoch)
    }

    pub fn is_withdrawn(&self, epoch: Epoch) -> bool {
        self.withdrawn >= Some(epoch)
    }

    /// Whether the primary of `epoch` handed over on purpose.
    pub fn was_planned(&self, epoch: Epoch) -> bool {
        self.release.is_some_and(|release| release.epoch == epoch && release.planned)
    }

    pub fn pre_voters(&self) -> impl Iterator<Item = (NodeId, &VoterState)> + Clone {
        self.heard.iter().map(|(&node, (state, _))| (node, state))
    }
}

impl VolumeCopy {
    pub fn voter_state(&self, cx: &Cx<'_>) -> VoterState {
        VoterState {
            epoch: self.epoch,
            membership: self.membership.clone().into(),
            last: self.log.last(),
            high_water_mark: self.high_water_mark(),
            accepted_loss: self.takeover.accepted_loss,
            committed: self.committed_position(),
            recovery: self.recovery,
            condition: self.condition(),
            release: self.takeover.release,
            withdrawn: self.takeover.withdrawn,
            given_up: self.others(cx.config.node).filter(|n| cx.given_up.contains(n)).collect(),
        }
    }

    /// Whether a log that ends at `last` is sure to hold every committed record, given these
    /// copies' standings. It is if it is as advanced as a majority that can have lost nothing; or
    /// as all the copies, of which at most one has lost anything (R13). If more are known to have, only
    /// the operator can let it pass (R17).
    pub fn is_quorum<'a>(
        &self,
        last: Position,
        copies: &(impl Iterator<Item = (NodeId, &'a VoterState)> + Clone),
    ) -> bool {
        let is_trusted = |state: &VoterState| match state.recovery {
            RecoveryState::CaughtUp => true,
            RecoveryState::Bootstrapping => {
                last == Position::default() && self.membership.version.epoch == Epoch(0)
            }
            RecoveryState::Recovering => false,
        };
        let majority = self.membership.majority();
        self.membership.sets().all(|set| {
            let covered = copies.clone().filter(|(node, state)| {
                set.clone().any(|copy| copy == *node) && state.last <= last
            });
            let is_accounted_for = |copy: NodeId| {
                covered.clone().any(|(node, seen)| node == copy || seen.given_up.contains(&copy))
            };
            let count = |test: &dyn Fn(&VoterState) -> bool| {
                covered.clone().filter(|(_, state)| test(state)).count()
            };
            let is_loss_allowed = count(&|it| it.has_lost_nothing(last)) >= majority
                || copies.clone().any(|(_, it)| it.accepted_loss.is_some_and(|it| it <= last))
                || is_planted(Bug::RecoverFromLostCopies);
            let are_all_heard = count(&|_| true) >= majority && set.clone().all(is_accounted_for);
            count(&is_trusted) >= majority || (are_all_heard && is_loss_allowed)
        })
    }

    /// The primary of `release.epoch` has given up its lease.
    pub fn learn_release(&mut self, cx: &mut Cx<'_>, release: Release) {
        let is_old = self.last_primary.is_some_and(|(epoch, _)| epoch > release.epoch);
        if is_old || self.takeover.is_released(release.epoch) {
            return;
        }
        self.takeover.release = Some(release);
        self.takeover.quiet_until = Instant(0);
        if self.promise.epoch <= release.epoch {
            self.promise.until = self.promise.until.min(cx.now);
        }
        if self.epoch == release.epoch {
            self.role = Role::Waiting;
            self.takeover.defer(cx.now);
        }
    }

    /// The candidate of `epoch` has given up, so there is nobody to make way for.
    pub fn learn_withdrawal(&mut self, now: Instant, epoch: Epoch) {
        if epoch == self.epoch && !self.takeover.is_withdrawn(epoch) {
            self.takeover.withdrawn = Some(epoch);
            self.takeover.defer(now);
        }
    }

    /// Takes in the news that any standing carries.
    pub fn learn_voter_state(&mut self, cx: &mut Cx<'_>, from: NodeId, state: &VoterState) {
        self.learn_epoch(cx, state.epoch);
        self.learn_membership(cx, &state.membership);
        self.correct(cx, from, &state.membership);
        if let Some(release) = state.release {
            self.learn_release(cx, release);
        }
        if let Some(epoch) = state.withdrawn {
            self.learn_withdrawal(cx.now, epoch);
        }
        // An old disk can bring back a rival to a record that was committed for having none. It
        // may even end in a later epoch, and must not win by that.
        let settled = state.committed;
        let is_rival =
            settled.index > self.committed && settled < self.log.last() && !self.log.holds(settled);
        let is_idle = matches!(self.role, Role::Waiting | Role::Candidate(_));
        if is_rival
            && is_idle
            && self.recovery == RecoveryState::Recovering
            && !self.is_abandoned(settled)
        {
            self.log.truncate(self.irrevocable());
        }
    }

    /// When this copy may begin to seek. After a pause of its own, the primary's silence says
    /// nothing about the primary.
    fn free_at(&self, cx: &Cx<'_>) -> Instant {
        let awake = if cx.woke == Instant(0) { cx.woke } else { cx.woke + GRACE };
        let early = if self.is_member(cx) { HEAD_START.as_nanos() as u64 } else { 0 };
        Instant(self.promise.until.0.saturating_sub(early))
            .max(self.takeover.quiet_until)
            .max(awake)
    }

    pub fn handle_pre_vote(
        &mut self,
        cx: &mut Cx<'_>,
        from: NodeId,
        state: VoterState,
        echo: Option<Instant>,
    ) {
        self.learn_voter_state(cx, from, &state);
        self.offer_records(cx, from, &state);
        // A claim on the strength of a complaint that has been settled would depose a healthy primary.
        let is_current = self.last_primary.is_none_or(|(epoch, _)| epoch <= state.epoch)
            && echo.is_some_and(|echo| cx.now - echo < COMPLAINT_AGE_MAX);
        if self.is_member(cx)
            && self.membership.copies.contains(&from)
            && cx.now >= self.free_at(cx)
            && is_current
            && self.takeover.heard.insert(from, (state, cx.now)).is_none()
        {
            self.takeover.announce_at = cx.now;
        }
    }

    /// Seeks a new primary if it is time to. Returns when there is next something to do.
    pub fn take_over(&mut self, cx: &mut Cx<'_>) -> Instant {
        let free_at = match self.role {
            Role::Waiting | Role::Following(_) => self.free_at(cx),
            Role::Candidate(_) | Role::Leading(_) => Instant::NEVER,
        };
        let (now, takeover) = (cx.now, &mut self.takeover);
        if now < free_at {
            takeover.heard.clear();
            (takeover.pre_voting_since, takeover.eligible_since) = (None, None);
            return free_at;
        }
        if !self.membership.copies.contains(&cx.config.node) {
            self.retire(cx, free_at);
            return Instant::NEVER;
        }
        // Once the map shows a claim, a copy without this mark is taken for one that was lost.
        if self.recovery == RecoveryState::Bootstrapping && !self.log.is_metadata_flushed() {
            return Instant::NEVER;
        }
        takeover.heard.retain(|_, (_, heard)| now - *heard < PRE_VOTE_LIFETIME);
        takeover.lapsed = Some(self.promise.until);
        takeover.agreed_until = now + AGREEMENT;
        let since = *takeover.pre_voting_since.get_or_insert(now);
        // If this takes long, it may be because the copies have changed.
        self.map.read_by(now + RECHECK);
        let state = self.voter_state(cx);
        if self.takeover.announce_at <= now {
            self.takeover.announce_at = now + ((now - since) / 4).clamp(ANNOUNCE_MIN, ANNOUNCE_MAX);
            for node in self.others(cx.config.node) {
                let echo = cx.links.get(&node).and_then(|link| link.echo);
                cx.send(node, self.volume, Topic::PreVote(state.clone().into(), echo));
            }
        }
        self.consider_candidacy(cx, &state).min(self.takeover.announce_at)
    }

    /// Whether enough copies are seeking for one of them to win.
    pub fn is_agreed(&self, cx: &Cx<'_>, own: &VoterState) -> bool {
        let all = self.takeover.pre_voters().chain([(cx.config.node, own)]);
        all.clone().any(|(_, best)| self.is_quorum(best.last, &all))
    }

    fn consider_candidacy(&mut self, cx: &mut Cx<'_>, own: &VoterState) -> Instant {
        // A copy whose disk hangs would only get in the way of one that can finish.
        let is_able = self.log.is_seal_flushed() && !cx.is_stalled();
        let is_eligible = is_able
            && self.is_quorum(own.last, &self.takeover.pre_voters().chain([(cx.config.node, own)]));
        let wait = RANK_DELAY * self.better_candidates(cx, own);

        let takeover = &mut self.takeover;
        if !is_eligible || cx.now < takeover.defer_until {
            takeover.eligible_since = None;
            return if is_eligible { takeover.defer_until } else { Instant::NEVER };
        }
        let due = (*takeover.eligible_since.get_or_insert(cx.now) + wait).max(takeover.swap_until);
        if cx.now < due {
            return due;
        }
        takeover.swap_until = cx.now + MAP_TIMEOUT;
        takeover.ousted.get_or_insert(self.placement.primary);
        // The standings have raised `epoch` to the greatest that the quorum has seen (R12).
        let (epoch, primary) = (self.epoch.next(), cx.config.node);
        takeover.asked_for = Some(epoch);
        let new = Box::new(Placement { epoch, primary, ..self.entry() });
        cx.ask_map(MapRequest::Swap { old: Box::new(self.placement.clone()), new });
        self.takeover.swap_until
    }

    /// How many copies should get their chance before this one.
    fn better_candidates(&self, cx: &Cx<'_>, own: &VoterState) -> u32 {
        let me = cx.config.node;
        let successor = self.takeover.release.map(|release| release.successor);
        let merit = |node: NodeId, state: &VoterState| {
            let order = self.membership.copies.iter().position(|&copy| copy == node);
            let is_named = node == self.placement.primary;
            let health = if node == me { cx.health() } else { cx.health_of(node) };
            let fitness = (state.condition, !health.is_sick());
            (state.last, Some(node) == successor, fitness, is_named, Reverse(order))
        };
        let better = self.takeover.pre_voters().filter(|&(node, state)| {
            Some(node) != successor
                && !cx.health_of(node).stalled
                && merit(node, state) > merit(me, own)
        });
        // The successor is waited for even before it has been heard from.
        better.count() as u32 + u32::from(successor.is_some_and(|successor| successor != me))
    }
}
