//! The second half of a takeover, on which safety rests: sealing the old epoch (R12).
//!
//! A copy that has written its claim into the map asks the others to seal its epoch. Each does so
//! only once its own promise has run out, for one claimant only, and answers only when the seal is
//! durable. From then on it takes nothing from an older primary, so the log that it reports is
//! final. The claimant wins if its own log is as advanced as those of a quorum,
//! under the latest roster that any of them knows.
//!
//! The others make way for a claim while it is pressed. So one that cannot win is withdrawn at once.
//!
//! The map makes duels rare, but two claims to one epoch, as after the map has been restored from
//! a backup, are still decided here.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{Epoch, Incarnation, Instant, NodeId};

use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};
use crate::lead::Succession;
use crate::message::{Standing, Topic, Trust};

const ASK_INTERVAL: Duration = Duration::from_millis(25);

/// A claim is abandoned after this long. Each failure doubles it, three times at most, so that
/// even very slow disks get to finish.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(750);

pub(crate) struct Claim {
    votes: BTreeMap<NodeId, Standing>,
    began: Instant,
    is_sealed: bool,
    ask_at: Instant,
    deadline: Instant,
}

impl Claim {
    pub fn forget(&mut self, node: NodeId) {
        self.votes.remove(&node);
    }
}

/// Who asks this copy to seal which epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Petition {
    epoch: Epoch,
    claimant: (NodeId, Option<Incarnation>),
}

/// For whom this copy sealed an epoch. It is not kept on disk: after a restart, an epoch that was
/// sealed is granted to nobody.
pub(crate) struct Grant {
    petition: Petition,
    is_owed: bool,
}

impl VolumeCopy {
    /// The map has accepted this node's claim to `epoch`.
    pub fn begin_claim(&mut self, cx: &mut Cx<'_>, epoch: Epoch) {
        let is_free = matches!(self.role, Role::Waiting) && self.is_member(cx);
        if epoch == self.epoch && self.has_read_map && is_free {
            let timeout = CLAIM_TIMEOUT * (1 << self.takeover.failures.min(3));
            self.role = Role::Claiming(Claim {
                votes: BTreeMap::new(),
                began: cx.now,
                is_sealed: false,
                ask_at: cx.now,
                deadline: cx.now.max(self.promise.until) + timeout,
            });
        }
    }

    /// Presses this copy's claim, if it has one. Returns when there is next something to do.
    pub fn claim(&mut self, cx: &mut Cx<'_>) -> Instant {
        let Role::Claiming(claim) = &mut self.role else { return Instant::NEVER };
        let is_taken = !claim.is_sealed && self.log.sealed() >= self.epoch;
        if is_taken || cx.now >= claim.deadline {
            self.role = Role::Waiting;
            self.takeover.failures += 1;
            self.takeover.make_way(cx.now);
            return cx.now;
        }
        if cx.now >= self.promise.until {
            self.log.seal(self.epoch);
            claim.is_sealed = true;
        }
        let should_ask = claim.ask_at <= cx.now;
        if should_ask {
            claim.ask_at = cx.now + ASK_INTERVAL;
        }

        let Role::Claiming(claim) = &self.role else { return Instant::NEVER };
        let own = self.standing(cx);
        let votes = claim.votes.iter().map(|(&node, standing)| (node, standing));
        if claim.is_sealed
            && self.log.is_seal_flushed()
            && self.is_quorum(own.last, &votes.chain([(cx.config.node, &own)]))
        {
            let votes = || claim.votes.values().chain([&own]);
            let given_up = votes().flat_map(|it| it.given_up.clone()).collect();
            let is_loss_accepted = votes().any(|it| it.accepted_loss.is_some());
            self.begin_leading(cx, self.succession(claim.began), given_up, is_loss_accepted);
            return Instant::NEVER;
        }
        if self.is_hopeless(cx, claim, &own) {
            self.role = Role::Waiting;
            self.learn_withdrawal(cx.now, self.epoch);
            return cx.now;
        }
        // Those that have voted are asked too, so that they know the claim is alive.
        for node in self.others(cx.config.node).filter(|_| should_ask) {
            cx.send(node, self.volume, Topic::Claim(own.clone().into()));
        }
        if claim.is_sealed { claim.ask_at } else { claim.ask_at.min(self.promise.until) }
    }

    /// Whether a voter is ahead, and the votes that may yet come could not make up for that.
    fn is_hopeless(&self, cx: &Cx<'_>, claim: &Claim, own: &Standing) -> bool {
        let best_case = Standing { trust: Trust::Proven, ..own.clone() };
        let vote_of = |node: NodeId| {
            let may_vote = cx.is_live(node) && !cx.health_of(node).stalled;
            Some((node, claim.votes.get(&node).or(may_vote.then_some(&best_case))?))
        };
        let votes = self.roster.copies.iter().filter(|&&node| node != cx.config.node);
        let votes = votes.filter_map(|&node| vote_of(node)).chain([(cx.config.node, own)]);
        claim.votes.values().any(|vote| vote.last > own.last) && !self.is_quorum(own.last, &votes)
    }

    fn succession(&self, claimed: Instant) -> Succession {
        let preceding = self.log.last().epoch;
        let previous = match self.reign {
            _ if preceding == Epoch(0) => None,
            Some((epoch, primary)) if epoch == preceding => Some(primary),
            _ => self.takeover.ousted,
        };
        Succession { previous, planned: self.takeover.was_planned(preceding), claimed }
    }

    pub fn handle_claim(&mut self, cx: &mut Cx<'_>, from: NodeId, standing: &Standing) {
        let epoch = standing.epoch;
        self.learn_standing(cx, from, standing);
        if epoch < self.epoch {
            return cx.send(from, self.volume, Topic::Outdated(self.epoch));
        }
        if !matches!(self.role, Role::Waiting) || self.takeover.is_withdrawn(epoch) {
            return;
        }
        self.takeover.make_way(cx.now);
        let claimant = (from, cx.links.get(&from).and_then(|link| link.incarnation));
        self.takeover.petition = Some(Petition { epoch, claimant });
        self.consider_petition(cx);
    }

    /// Seals the epoch that was last asked for, if no promise forbids that any longer.
    fn consider_petition(&mut self, cx: &Cx<'_>) {
        let Some(petition) = self.takeover.petition.take_if(|_| cx.now >= self.promise.until)
        else {
            return;
        };
        let is_live = petition.epoch == self.epoch && !self.takeover.is_withdrawn(self.epoch);
        if !is_live || !matches!(self.role, Role::Waiting) {
            return;
        }
        if petition.epoch > self.log.sealed() {
            self.log.seal(petition.epoch);
            let (volume, candidate) = (self.volume.0, petition.claimant.0);
            tracing::info!(volume, epoch = %self.epoch, %candidate, "election: voting");
            self.takeover.grant = Some(Grant { petition, is_owed: true });
        } else if let Some(grant) = &mut self.takeover.grant {
            grant.is_owed |= grant.petition == petition;
        }
    }

    /// Answers a claim, once the seal is durable. Returns when there is next something to do.
    pub fn vote(&mut self, cx: &mut Cx<'_>) -> Instant {
        self.consider_petition(cx);
        if let Some(grant) = &mut self.takeover.grant
            && grant.is_owed
            && grant.petition.epoch == self.epoch
            && self.log.is_seal_flushed()
        {
            grant.is_owed = false;
            let (node, incarnation) = grant.petition.claimant;
            if cx.links.get(&node).is_some_and(|link| link.incarnation == incarnation) {
                cx.send(node, self.volume, Topic::Vote(self.standing(cx).into()));
            }
        }
        self.takeover.petition.map_or(Instant::NEVER, |_| self.promise.until)
    }

    pub fn handle_vote(&mut self, cx: &mut Cx<'_>, from: NodeId, standing: Standing) {
        self.learn_standing(cx, from, &standing);
        if let Role::Claiming(claim) = &mut self.role
            && standing.epoch == self.epoch
        {
            claim.votes.insert(from, standing);
        }
    }
}
