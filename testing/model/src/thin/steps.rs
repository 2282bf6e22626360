//! What can happen to a volume that may have a thin copy. A step returns `None` where it is not allowed.

use super::{
    BRIDGED, Disk, Flaw, Index, Loan, NODES, READABLE, Replacement, SPREAD, State, ThinCopies,
    writes,
};
use crate::nodes::Nodes;

/// Something that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The primary appends a record.
    Write,
    /// A copy takes all that another has, from its log or from a snapshot.
    Copy {
        /// The copy that is behind.
        to: usize,
        /// The source.
        from: usize,
    },
    /// The primary confirms what it and this member have flushed.
    Commit(usize),
    /// It confirms what the other two have flushed, since this member is out of sync.
    CommitWithout(usize),
    /// The primary notes what all its peers have flushed.
    RaiseHorizon,
    /// This member wins an election.
    Elect(usize),
    /// The primary begins to replace the first node with a full copy on the second.
    Replace(usize, usize),
    /// The same, with a thin copy that has this horizon. It is in the third member's site.
    Lend(usize, usize, Index),
    /// The new copy gets its seat.
    Seat,
    /// The copy in the thin seat gets its old bytes from this member, and goes on counting meanwhile.
    Backfill(usize),
    /// The thin seat becomes a full one. Its copy may have lost its old bytes again since it said that it had them.
    FillIn,
    /// The replacement is abandoned.
    Cancel,
    /// A former member asks whether it may erase its copy, and does.
    Erase(usize),
    /// A disk goes back to an empty or an old state, in which its copy may have been thin.
    Lose {
        /// The node.
        node: usize,
        /// The horizon of what is left.
        horizon: Index,
        /// The end of what is left.
        end: Index,
    },
}

impl ThinCopies {
    pub(super) fn step(self, state: &mut State, step: Step) -> Option<()> {
        let primary = state.primary;
        let is_led = !state.disks[primary].is_lost;
        match step {
            Step::Elect(node) => elect(state, node)?,
            Step::Lose { node, horizon, end } => {
                let is_first = !state.members.contains(node) || !state.has_lost_member();
                (is_first && state.losses < self.losses).then_some(())?;
                state.losses += 1;
                let bytes = writes(horizon, end);
                state.disks[node] = Disk { horizon, end, bytes, is_lost: true };
            }
            _ if !is_led => return None,
            Step::Write => {
                (self.is_serving(state) && state.disks[primary].end < self.writes).then_some(())?;
                let disk = &mut state.disks[primary];
                disk.bytes |= 1 << disk.end;
                disk.end += 1;
            }
            Step::Copy { to, from } => self.copy(state, to, from)?,
            Step::Commit(node) if node != primary => {
                self.commit(state, Nodes::one(primary).with(node), true)?;
            }
            Step::CommitWithout(node) => self.commit(state, state.members.without(node), false)?,
            Step::RaiseHorizon => {
                let peers = state.members.iter().chain(state.replacement.map(|it| it.incoming));
                let flushed = peers.map(|node| self.acknowledged(state, node)).min()?;
                state.horizon = state.horizon.max(flushed.min(state.committed));
            }
            Step::Replace(outgoing, incoming) => {
                let is_thin = state.loan.is_some_and(|loan| loan.thin.contains(outgoing));
                (is_thin || state.owner() != Some(incoming)).then_some(())?;
                self.begin(state, Replacement { outgoing, incoming, loan: None })?;
            }
            Step::Lend(outgoing, incoming, horizon) => {
                let loan = Some(self.loan(state, outgoing, incoming, horizon)?);
                self.begin(state, Replacement { outgoing, incoming, loan })?;
            }
            Step::Seat => self.seat(state)?,
            Step::Backfill(from) => self.backfill(state, from)?,
            Step::FillIn => {
                (self.is_serving(state) && state.replacement.is_none()).then_some(())?;
                (state.loan, state.neighbours) = Default::default();
            }
            Step::Cancel => state.replacement = None,
            Step::Erase(node) => {
                let is_sound = |member: usize| {
                    let is_thin = state.is_thin(member);
                    let has_all = self.acknowledged(state, member) >= state.disks[node].end;
                    let is_trusted = !state.disks[member].is_lost;
                    has_all && is_trusted && (!is_thin || self.has(Flaw::ThinPassesForSound))
                };
                (!is_peer(state, node) && state.members.iter().all(is_sound)).then_some(())?;
                state.disks[node] = Disk::default();
            }
            Step::Commit(_) => return None,
        }
        Some(())
    }

    /// A thin copy may win an election, but then only ships its records.
    pub(super) fn is_serving(self, state: &State) -> bool {
        !state.disks[state.primary].is_lost
            && (!state.is_thin(state.primary) || self.has(Flaw::ThinServes))
    }

    /// Whether the copy lacks more than its seat allows. It must then import everything again.
    fn is_too_thin(self, state: &State, node: usize) -> bool {
        state.disks[node].horizon > allowed_horizon(state, node) && !self.has(Flaw::TrustAnySeat)
    }

    /// How far the node's acknowledgements count.
    fn acknowledged(self, state: &State, node: usize) -> Index {
        let disk = state.disks[node];
        if disk.is_lost || self.is_too_thin(state, node) { 0 } else { disk.end }
    }

    /// The owner is a source like any member. Only a copy that starts from nothing leaves bytes out.
    fn copy(self, state: &mut State, to: usize, from: usize) -> Option<()> {
        let is_source = state.members.contains(from) || state.owner() == Some(from);
        (is_peer(state, to) && to != state.primary && is_source).then_some(())?;
        let (mut disk, source) = (state.disks[to], state.disks[from]);
        let end = if from == state.primary { source.end } else { source.end.min(state.committed) };
        (end >= disk.end).then_some(())?;
        if disk.end == 0 || self.is_too_thin(state, to) {
            let horizon = allowed_horizon(state, to);
            (end >= horizon).then_some(())?;
            disk = Disk { horizon, end: horizon, bytes: 0, ..disk };
        }
        (disk.end >= source.horizon || self.has(Flaw::ExportBelowHorizon)).then_some(())?;
        disk.bytes |= source.bytes & writes(disk.end, end);
        disk.end = end;
        disk.is_lost &= from != state.primary;
        state.disks[to] = disk;
        Some(())
    }

    fn backfill(self, state: &mut State, from: usize) -> Option<()> {
        let thin = state.loan?.thin.iter().next()?;
        let (disk, source) = (state.disks[thin], state.disks[from]);
        let has_reached = source.end >= disk.horizon || self.has(Flaw::BackfillBelowHorizon);
        let is_source = state.members.contains(from) && !state.is_thin(from) && has_reached;
        (is_source && !self.is_too_thin(state, thin)).then_some(())?;
        let bytes = disk.bytes | source.bytes & writes(0, disk.horizon);
        state.disks[thin] = Disk { horizon: 0, bytes, ..disk };
        Some(())
    }

    /// Confirms what these two have flushed. If they share a site, a third that is in sync must have it too.
    fn commit(self, state: &mut State, pair: Nodes, is_third_in_sync: bool) -> Option<()> {
        (pair.iter().count() == 2 && pair & state.members == pair).then_some(())?;
        let shared = state.loan.and_then(|loan| Some(loan.thin.with(loan.beside?)));
        let needs_third = shared == Some(pair) && is_third_in_sync && !self.has(Flaw::IgnoreSites);
        let needed = if needs_third { state.members } else { pair };
        let index = needed.iter().map(|node| self.acknowledged(state, node)).min()?;
        let new = writes(state.committed, index);
        (index > state.committed).then_some(())?;
        state.committed = index;

        let readers = state.members.iter().filter(|&node| state.disks[node].bytes & new == new);
        let readers = readers.fold(Nodes::default(), Nodes::with);
        let owner =
            state.owner().filter(|&node| !state.disks[node].is_lost && !state.is_thin(node));
        if readers.iter().count() < 2 {
            state.broken = Some(READABLE);
        } else if owner.is_some_and(|owner| !state.can_lose_any(state.members.with(owner))) {
            state.broken = Some(BRIDGED);
        } else if is_third_in_sync && readers == state.neighbours {
            state.broken = Some(SPREAD);
        }
        Some(())
    }

    /// The terms on which `incoming` may take a seat as a thin copy. One thin copy passes them on to the next.
    fn loan(self, state: &State, outgoing: usize, incoming: usize, horizon: Index) -> Option<Loan> {
        let staying = state.members.without(outgoing);
        let beside = staying.without(state.primary).iter().next();
        let greatest = match self.flaw {
            Some(Flaw::HorizonAtEnd) => state.disks[state.primary].end,
            Some(Flaw::HorizonWithoutOwner) => {
                staying.iter().map(|node| self.acknowledged(state, node)).min()?
            }
            _ => state.horizon,
        };
        match state.loan {
            None if horizon <= greatest => {
                Some(Loan { thin: Nodes::one(incoming), owner: outgoing, horizon, beside })
            }
            Some(loan) if horizon == loan.horizon && incoming != loan.owner => {
                let is_allowed = loan.thin.contains(outgoing) || self.has(Flaw::SecondThinCopy);
                is_allowed.then_some(Loan { thin: loan.thin.with(incoming), beside, ..loan })
            }
            _ => None,
        }
    }

    fn begin(self, state: &mut State, change: Replacement) -> Option<()> {
        let Replacement { outgoing, incoming, .. } = change;
        let is_free = self.is_serving(state) && state.replacement.is_none();
        let is_valid = state.members.without(state.primary).contains(outgoing)
            && !state.members.contains(incoming);
        // The two spare nodes are alike, and so are the first primary's replicas.
        let is_mirrored =
            state.replacements == 0 && (state.primary, outgoing, incoming) != (0, 1, 3);
        (is_free && is_valid && !is_mirrored && state.replacements < self.replacements)
            .then_some(())?;
        (state.replacement, state.replacements) = (Some(change), state.replacements + 1);
        Some(())
    }

    /// Joint consensus, in one step.
    fn seat(self, state: &mut State) -> Option<()> {
        let Replacement { outgoing, incoming, loan } = state.replacement?;
        let members = state.members.without(outgoing).with(incoming);
        let has_caught_up =
            |set: Nodes| set.median(|node| self.acknowledged(state, node)) >= state.committed;
        let horizon = if self.has(Flaw::SeatBelowHorizon) { 0 } else { state.horizon };
        let has_two_full = members.without(incoming).iter().all(|node| !state.is_thin(node));
        let is_fit = !state.disks[incoming].is_lost
            && (loan.is_none() || has_two_full || self.has(Flaw::SecondThinCopy))
            && !self.is_too_thin(state, incoming)
            && state.disks[incoming].end >= horizon;
        (is_fit && has_caught_up(state.members) && has_caught_up(members)).then_some(())?;

        let inherits = |node| if node == outgoing { incoming } else { node };
        state.neighbours = match loan {
            Some(loan) => Nodes::one(incoming).with(loan.beside?),
            None => state.neighbours.iter().map(inherits).fold(Nodes::default(), Nodes::with),
        };
        let is_forgetful = self.has(Flaw::ForgetSharedSite);
        let settled = loan.or(state.loan).map(|loan| Loan {
            thin: loan.thin & members,
            beside: loan.beside.map(|node| if is_forgetful { node } else { inherits(node) }),
            ..loan
        });
        state.loan = settled.filter(|loan| loan.thin != Nodes::default());
        if state.loan.is_none() {
            // A full copy that takes a thin one's seat is in the owner's site.
            state.neighbours = Nodes::default();
        }
        (state.members, state.replacement) = (members, None);
        Some(())
    }
}

/// Whether the node is a member, or is joining.
fn is_peer(state: &State, node: usize) -> bool {
    state.members.contains(node) || state.replacement.is_some_and(|it| it.incoming == node)
}

/// How much the copy may lack, as its membership or its invitation says.
fn allowed_horizon(state: &State, node: usize) -> Index {
    let invitation = state.replacement.filter(|it| it.incoming == node).map(|it| it.loan);
    let loan = invitation.unwrap_or(state.loan);
    loan.filter(|loan| loan.thin.contains(node)).map_or(0, |loan| loan.horizon)
}

/// The winner has the vote of another trusted member, or of all three (R13). Later records are discarded.
fn elect(state: &mut State, winner: usize) -> Option<()> {
    let own = state.disks[winner];
    let voters = state.members.without(winner).iter().map(|node| state.disks[node]);
    let voters = voters.filter(|voter| voter.end <= own.end);
    let is_trusted = !own.is_lost && voters.clone().any(|voter| !voter.is_lost);
    (state.members.contains(winner) && (is_trusted || voters.count() == 2)).then_some(())?;
    // It goes on making up for its loss while it lacks more than its seat allows.
    let is_too_thin = own.horizon > allowed_horizon(state, winner);
    (state.primary, state.replacement) = (winner, None);
    state.disks[winner].is_lost &= is_too_thin;
    for node in 0..NODES {
        let disk = &mut state.disks[node];
        (disk.end, disk.bytes) = (disk.end.min(own.end), disk.bytes & writes(0, own.end));
    }
    Some(())
}
