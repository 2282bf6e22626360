//! What can happen to a volume's memberships. Each step names the part of `emberfs-replication` that it
//! stands for, and returns `None` where it is not allowed.

use super::{Epoch, Flaw, Leading, Membership, Memberships, Node, Phase, Role, State};
use crate::nodes::Nodes;

/// Something that one node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Gives up any role, and claims an epoch in the map.
    Claim,
    /// As candidate, asks this node for its vote, and gets the answer.
    AskVote(usize),
    /// As candidate, counts its votes and begins to lead.
    Win,
    /// As primary, appends a record.
    Write,
    /// As primary, sends this node its log and its membership, and gets the acknowledgement.
    Ship(usize),
    /// The same, but the node takes no records yet.
    Inform(usize),
    /// Learns this node's membership, from any message or through the map.
    Hear(usize),
    /// As primary, begins to replace the first node with the second.
    Replace(usize, usize),
    /// As primary, takes a replacement to its next phase.
    Advance,
    /// The same, but a joint membership ends with the old copies.
    Revert,
}

impl Memberships {
    pub(super) fn step(self, state: &mut State, me: usize, step: Step) -> Option<()> {
        match (step, state.nodes[me].role) {
            (Step::Claim, _) => self.claim(state, me)?,
            (Step::AskVote(voter), Role::Candidate(_)) => self.ask_vote(state, me, voter)?,
            (Step::Win, Role::Candidate(votes)) => win(state, me, votes)?,
            (Step::Hear(other), _) => {
                let membership = state.nodes[other].membership;
                self.learn_membership(&mut state.nodes[me], membership);
            }
            (_, Role::Leading(mut leading)) => {
                self.lead(state, me, &mut leading, step)?;
                self.commit(state, me, &leading);
                state.nodes[me].role = Role::Leading(leading);
            }
            _ => return None,
        }
        Some(())
    }

    /// `membership/versions.rs`, `learn_membership`.
    fn learn_membership(self, node: &mut Node, membership: Membership) {
        if membership.version > node.membership.version {
            learn_epoch(node, membership.version.0);
            node.membership = membership;
            if !(matches!(node.role, Role::Candidate(_)) && self.has(Flaw::KeepVotes)) {
                node.role = Role::Replica;
            }
        }
    }

    /// `election/pre_vote.rs`, `claim`. A candidate seals its epoch before it counts any vote.
    fn claim(self, state: &mut State, me: usize) -> Option<()> {
        let latest = state.nodes.iter().map(|node| node.epoch).max()?;
        let node = &mut state.nodes[me];
        let epoch = 1 + if self.restores { node.epoch } else { latest };
        (epoch <= self.epochs && node.membership.copies().contains(me)).then_some(())?;
        (node.epoch, node.is_sealed, node.role) = (epoch, true, Role::Candidate(Nodes::one(me)));
        Some(())
    }

    /// `election/vote.rs`, `handle_vote_request` and `handle_vote`.
    fn ask_vote(self, state: &mut State, me: usize, asked: usize) -> Option<()> {
        let [candidate, other] = state.nodes.get_disjoint_mut([me, asked]).ok()?;
        candidate.membership.copies().contains(asked).then_some(())?;
        learn_epoch(other, candidate.epoch);
        self.learn_membership(other, candidate.membership);
        let Role::Candidate(votes) = &mut candidate.role else { return None };
        if other.epoch == candidate.epoch && !std::mem::replace(&mut other.is_sealed, true) {
            if other.log.last() <= candidate.log.last() {
                *votes = votes.with(asked);
            }
            if !self.has(Flaw::VoteWithoutMembership) {
                self.learn_membership(candidate, other.membership);
            }
        }
        Some(())
    }

    fn lead(self, state: &mut State, me: usize, leading: &mut Leading, step: Step) -> Option<()> {
        let epoch = usize::from(state.nodes[me].epoch);
        let is_serving = state.confirmed[epoch].len() >= leading.no_op;
        let [old, new] = leading.sets;
        match step {
            Step::Write if is_serving && state.writes < self.writes => {
                state.writes += 1;
                state.nodes[me].log.0[epoch] += 1;
                leading.acked[me] += 1;
            }
            Step::Ship(peer) | Step::Inform(peer) if (old | new).contains(peer) => {
                let [primary, replica] = state.nodes.get_disjoint_mut([me, peer]).ok()?;
                (replica.epoch <= primary.epoch).then_some(())?;
                learn_epoch(replica, primary.epoch);
                self.learn_membership(replica, primary.membership);
                (replica.role, replica.is_sealed) = (Role::Replica, true);
                leading.recorded = leading.recorded.with(peer);
                if step == Step::Ship(peer) {
                    (replica.log, leading.acked[peer]) = (primary.log, primary.log.len());
                }
            }
            Step::Replace(outgoing, incoming) => {
                let is_free = is_serving && leading.phase == Phase::Steady;
                let is_valid = old.contains(outgoing) && !old.contains(incoming);
                // The first primary's two replicas are alike, so the first to leave may as well be the last.
                let is_mirrored = state.replacements == 0 && epoch == 1 && outgoing == 1;
                (is_free && is_valid && !is_mirrored && state.replacements < self.replacements)
                    .then_some(())?;
                state.replacements += 1;
                leading.sets[1] = old.without(outgoing).with(incoming);
                (leading.phase, leading.target) = (Phase::Overlapping, leading.acked[me]);
            }
            Step::Advance | Step::Revert => {
                self.advance(&mut state.nodes[me], me, leading, step == Step::Revert)?;
            }
            _ => return None,
        }
        Some(())
    }

    /// `membership/replace.rs`, `replace` and `complete_replacement`.
    fn advance(self, node: &mut Node, me: usize, it: &mut Leading, reverts: bool) -> Option<()> {
        let [old, new] = it.sets;
        let is_recorded = |set| it.recorded.is_majority_of(set);
        let has_caught_up = |set| reached(it, set) >= it.target || self.has(Flaw::SettleBehind);
        let kept = if reverts { old } else { new };
        let (phase, sets) = match it.phase {
            Phase::Overlapping if is_recorded(old) && has_caught_up(new) => {
                (Phase::Joint, [old, new])
            }
            Phase::Joint
                if (is_recorded(old) || self.has(Flaw::SettleUnheard))
                    && is_recorded(new)
                    && has_caught_up(old)
                    && has_caught_up(new)
                    && kept.contains(me) =>
            {
                (Phase::Switching, [kept; 2])
            }
            Phase::Switching => (Phase::Steady, node.membership.sets),
            _ => return None,
        };
        it.phase = phase;
        if phase == Phase::Steady {
            (it.sets, it.target) = (sets, 0);
            it.recorded = it.recorded & sets[0];
            (old | new).iter().filter(|&n| !sets[0].contains(n)).for_each(|n| it.acked[n] = 0);
        } else {
            let version = (node.epoch, node.membership.version.1 + 1);
            (node.membership, it.recorded) = (Membership { version, sets }, Nodes::one(me));
        }
        Some(())
    }

    /// `commit/primary.rs`, `commit`.
    fn commit(self, state: &mut State, me: usize, leading: &Leading) {
        let [old, new] = leading.sets.map(|set| reached(leading, set));
        let index = if self.has(Flaw::CommitWithoutNewCopies) { old } else { old.min(new) };
        let node = state.nodes[me];
        let confirmed = &mut state.confirmed[usize::from(node.epoch)];
        if index >= leading.no_op.max(confirmed.len()) {
            *confirmed = node.log.prefix(index);
        }
    }
}

/// `election/pre_vote.rs`, `is_quorum`; and `commit/primary.rs`, `begin_leading`.
fn win(state: &mut State, me: usize, votes: Nodes) -> Option<()> {
    let node = &mut state.nodes[me];
    let (epoch, sets) = (usize::from(node.epoch), node.membership.sets);
    let is_member = node.membership.copies().contains(me);
    (is_member && sets.iter().all(|&set| votes.is_majority_of(set))).then_some(())?;
    state.wins[epoch] += 1;
    state.inherited[epoch] = node.log;
    node.log.0[epoch] += 1;
    let no_op = node.log.len();
    let mut leading = Leading { sets, no_op, recorded: Nodes::one(me), ..Leading::default() };
    if sets[0] != sets[1] {
        (leading.phase, leading.target) = (Phase::Joint, no_op);
    }
    node.membership.version = (node.epoch, 0);
    leading.acked[me] = no_op;
    node.role = Role::Leading(leading);
    Some(())
}

/// `copy.rs`, `learn_epoch`.
fn learn_epoch(node: &mut Node, epoch: Epoch) {
    if epoch > node.epoch {
        (node.epoch, node.is_sealed, node.role) = (epoch, false, Role::Replica);
    }
}

/// How far a majority of the set has acknowledged.
fn reached(leading: &Leading, set: Nodes) -> u8 {
    set.median(|node| leading.acked[node])
}
