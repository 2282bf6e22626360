//! The second half of a takeover, on which safety rests: sealing the old epoch (R12).
//!
//! A copy that has written its claim into the map asks the others to seal its epoch. Each does so
//! only once its own promise has run out, for one candidate only, and answers only when the seal is
//! durable. From then on it takes nothing from an older primary, so the log that it reports is
//! final. The candidate wins if its own log is as advanced as those of a quorum,
//! under the latest membership that any of them knows.
//!
//! The others make way for a claim while it is pressed. So one that cannot win is withdrawn at once.
//!
//! The map makes duels rare, but two claims to one epoch, as after the map has been restored from
//! a backup, are still decided here.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{Epoch, Incarnation, Instant, NodeId};

use crate::commit::primary::Succession;
use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};
use crate::message::{RecoveryState, Topic, VoterState};

const ASK_INTERVAL: Duration = Duration::from_millis(25);

/// A claim is abandoned after this long. Each failure doubles it, three times at most, so that
/// even very slow disks get to finish.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(750);

pub(crate) struct Candidacy {
    votes: BTreeMap<NodeId, VoterState>,
    began: Instant,
    is_sealed: bool,
    ask_at: Instant,
    deadline: Instant,
}

impl Candidacy {
    pub fn forget(&mut self, node: NodeId) {
        self.votes.remove(&node);
    }
}

/// Who asks this copy to seal which epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct VoteRequest {
    epoch: Epoch,
    candidate: (NodeId, Option<Incarnation>),
}

/// For whom this copy sealed an epoch. It is not kept on disk: after a restart, an epoch that was
/// sealed is granted to nobody.
pub(crate) struct GrantedVote {
    vote_request: VoteRequest,
    is_owed: bool,
}

impl VolumeCopy {
    /// The map has accepted this node's claim to `epoch`.
    pub fn begin_candidacy(&mut self, cx: &mut Cx<'_>, epoch: Epoch) {
        let is_free = matches!(self.role, Role::Waiting) && self.is_member(cx);
        if epoch == self.epoch && self.has_read_map && is_free {
            let timeout = ELECTION_TIMEOUT * (1 << self.takeover.failures.min(3));
            self.role = Role::Candidate(Candidacy {
                votes: BTreeMap::new(),
                began: cx.now,
                is_sealed: false,
                ask_at: cx.now,
                deadline: cx.now.max(self.promise.until) + timeout,
            });
        }
    }

    /// Presses this copy's claim, if it has one. Returns when there is next something to do.
    pub fn campaign(&mut self, cx: &mut Cx<'_>) -> Instant {
        let Role::Candidate(candidacy) = &mut self.role else { return Instant::NEVER };
        let is_taken = !candidacy.is_sealed && self.log.sealed() >= self.epoch;
        if is_taken || cx.now >= candidacy.deadline {
            self.role = Role::Waiting;
            self.takeover.failures += 1;
            self.takeover.back_off(cx.now);
            return cx.now;
        }
        if cx.now >= self.promise.until {
            self.log.seal(self.epoch);
            candidacy.is_sealed = true;
        }
        let should_ask = candidacy.ask_at <= cx.now;
        if should_ask {
            candidacy.ask_at = cx.now + ASK_INTERVAL;
        }

        let Role::Candidate(candidacy) = &self.role else { return Instant::NEVER };
        let own = self.voter_state(cx);
        let votes = candidacy.votes.iter().map(|(&node, state)| (node, state));
        if candidacy.is_sealed
            && self.log.is_seal_flushed()
            && self.is_quorum(own.last, &votes.chain([(cx.config.node, &own)]))
        {
            let votes = || candidacy.votes.values().chain([&own]);
            let given_up = votes().flat_map(|it| it.given_up.clone()).collect();
            let is_loss_accepted = votes().any(|it| it.accepted_loss.is_some());
            self.begin_leading(cx, self.succession(candidacy.began), given_up, is_loss_accepted);
            return Instant::NEVER;
        }
        if self.is_hopeless(cx, candidacy, &own) {
            self.role = Role::Waiting;
            self.learn_withdrawal(cx.now, self.epoch);
            return cx.now;
        }
        // Those that have voted are asked too, so that they know the claim is alive.
        for node in self.others(cx.config.node).filter(|_| should_ask) {
            cx.send(node, self.volume, Topic::RequestVote(own.clone().into()));
        }
        if candidacy.is_sealed {
            candidacy.ask_at
        } else {
            candidacy.ask_at.min(self.promise.until)
        }
    }

    /// Whether a voter is ahead, and the votes that may yet come could not make up for that.
    fn is_hopeless(&self, cx: &Cx<'_>, candidacy: &Candidacy, own: &VoterState) -> bool {
        let best_case = VoterState { recovery: RecoveryState::CaughtUp, ..own.clone() };
        let vote_of = |node: NodeId| {
            let may_vote = cx.is_live(node) && !cx.health_of(node).stalled;
            Some((node, candidacy.votes.get(&node).or(may_vote.then_some(&best_case))?))
        };
        let votes = self.membership.copies.iter().filter(|&&node| node != cx.config.node);
        let votes = votes.filter_map(|&node| vote_of(node)).chain([(cx.config.node, own)]);
        candidacy.votes.values().any(|vote| vote.last > own.last)
            && !self.is_quorum(own.last, &votes)
    }

    fn succession(&self, claimed: Instant) -> Succession {
        let preceding = self.log.last().epoch;
        let previous = match self.last_primary {
            _ if preceding == Epoch(0) => None,
            Some((epoch, primary)) if epoch == preceding => Some(primary),
            _ => self.takeover.ousted,
        };
        Succession { previous, planned: self.takeover.was_planned(preceding), claimed }
    }

    pub fn handle_vote_request(&mut self, cx: &mut Cx<'_>, from: NodeId, state: &VoterState) {
        let epoch = state.epoch;
        self.learn_voter_state(cx, from, state);
        if epoch < self.epoch {
            return cx.send(from, self.volume, Topic::StaleEpoch(self.epoch));
        }
        if !matches!(self.role, Role::Waiting) || self.takeover.is_withdrawn(epoch) {
            return;
        }
        self.takeover.back_off(cx.now);
        let candidate = (from, cx.links.get(&from).and_then(|link| link.incarnation));
        self.takeover.vote_request = Some(VoteRequest { epoch, candidate });
        self.consider_vote_request(cx);
    }

    /// Seals the epoch that was last asked for, if no promise forbids that any longer.
    fn consider_vote_request(&mut self, cx: &Cx<'_>) {
        let Some(vote_request) =
            self.takeover.vote_request.take_if(|_| cx.now >= self.promise.until)
        else {
            return;
        };
        let is_live = vote_request.epoch == self.epoch && !self.takeover.is_withdrawn(self.epoch);
        if !is_live || !matches!(self.role, Role::Waiting) {
            return;
        }
        if vote_request.epoch > self.log.sealed() {
            self.log.seal(vote_request.epoch);
            let (volume, candidate) = (self.volume.0, vote_request.candidate.0);
            tracing::info!(volume, epoch = %self.epoch, %candidate, "election: voting");
            self.takeover.grant = Some(GrantedVote { vote_request, is_owed: true });
        } else if let Some(grant) = &mut self.takeover.grant {
            grant.is_owed |= grant.vote_request == vote_request;
        }
    }

    /// Answers a claim, once the seal is durable. Returns when there is next something to do.
    pub fn vote(&mut self, cx: &mut Cx<'_>) -> Instant {
        self.consider_vote_request(cx);
        if let Some(grant) = &mut self.takeover.grant
            && grant.is_owed
            && grant.vote_request.epoch == self.epoch
            && self.log.is_seal_flushed()
        {
            grant.is_owed = false;
            let (node, incarnation) = grant.vote_request.candidate;
            if cx.links.get(&node).is_some_and(|link| link.incarnation == incarnation) {
                cx.send(node, self.volume, Topic::Vote(self.voter_state(cx).into()));
            }
        }
        self.takeover.vote_request.map_or(Instant::NEVER, |_| self.promise.until)
    }

    pub fn handle_vote(&mut self, cx: &mut Cx<'_>, from: NodeId, state: VoterState) {
        self.learn_voter_state(cx, from, &state);
        if let Role::Candidate(candidacy) = &mut self.role
            && state.epoch == self.epoch
        {
            candidacy.votes.insert(from, state);
        }
    }
}
