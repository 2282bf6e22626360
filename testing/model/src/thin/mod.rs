//! A model of thin copies, which hold every row of a volume but only the bytes written after a *horizon*.
//!
//! It assumes the stream that [`crate::volume`] and [`crate::membership`] check. So an election is one
//! step, and so is a change of membership once both majorities have caught up. What it adds is which
//! writes each disk can read back, whatever the copy on it claims.
//!
//! A node that is away is one that takes no step. The one assumption is the design's: no second member
//! loses its disk until the first has caught up or been replaced. Other disks may be lost at any time.

mod steps;

use stateright::{Model, Property};

use crate::Verdict;
use crate::nodes::Nodes;

pub use steps::Step;

/// Property: when a write is confirmed, two disks can read it back.
pub const READABLE: &str = "two copies can read a write back";
/// Property: whichever member loses its disk, the others can make a full copy of all that is confirmed.
pub const KEPT: &str = "the members survive the loss of any one";
/// Property: when a write is confirmed, that is true of the members and an intact owner, although
/// another member's disk is lost already.
pub const BRIDGED: &str = "the owner bridges the gap below the horizon";
/// Property: a copy has every byte that it claims to have, and a primary that serves has all.
pub const WHOLE: &str = "no byte is missing unnoticed";
/// Property: an owner keeps its copy, and any member can bring it up to date.
pub const OWNED: &str = "the owner can return by catching up";
/// Property: a write is confirmed in two sites, unless the members in all others are out of sync.
pub const SPREAD: &str = "one site does not confirm alone";

const NODES: usize = 5;

/// A way to get the protocol wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A thin copy does without all that its source has when it is begun.
    HorizonAtEnd,
    /// The horizon is what the two full copies that stay have flushed.
    HorizonWithoutOwner,
    /// A new copy gets its seat although it has not reached the horizon.
    SeatBelowHorizon,
    /// A thin copy exports to a copy that has not reached its horizon.
    ExportBelowHorizon,
    /// A thin copy takes its old bytes from a copy that has not reached its horizon.
    BackfillBelowHorizon,
    /// A thin copy passes for a sound one when a former member asks whether it may erase its copy.
    ThinPassesForSound,
    /// A seat is lent although another member is thin.
    SecondThinCopy,
    /// A thin copy that has won an election serves the volume.
    ThinServes,
    /// A copy counts although it lacks more than its seat allows, as after an old disk.
    TrustAnySeat,
    /// Any two members commit, whatever their sites.
    IgnoreSites,
    /// A new copy does not inherit the site that its predecessor shared with the thin copy.
    ForgetSharedSite,
}

/// The model, and how far to follow it.
#[derive(Clone, Copy, Debug)]
pub struct ThinCopies {
    /// How many records may be appended.
    pub writes: u8,
    /// How many replacements may be begun.
    pub replacements: u8,
    /// How many disks may be emptied, or replaced with old ones.
    pub losses: u8,
    /// What is wrong with the protocol, if anything.
    pub flaw: Option<Flaw>,
    /// If set, only this property is checked. One flaw may break several, and the first ends the search.
    pub only: Option<&'static str>,
}

type Index = u8;

/// The writes after `since`, up to and including `end`, as a set of bits.
const fn writes(since: Index, end: Index) -> u8 {
    ((1 << end) - 1) & !((1 << since) - 1)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// The copy claims to have every write after `horizon`, up to `end`.
    horizon: Index,
    end: Index,
    /// The writes that it can read back.
    bytes: u8,
    /// It has lost data, and has not caught up since. Such a copy is not trusted (R13).
    is_lost: bool,
}

/// What a membership says about the seat that is lent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Loan {
    thin: Nodes,
    owner: usize,
    horizon: Index,
    /// The full copy that is in the thin copy's site.
    beside: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Replacement {
    outgoing: usize,
    incoming: usize,
    /// Set if the incoming copy is to be thin.
    loan: Option<Loan>,
}

/// A state of the whole system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; NODES],
    /// Two members that are in one site, whatever the membership says.
    neighbours: Nodes,
    members: Nodes,
    primary: usize,
    loan: Option<Loan>,
    replacement: Option<Replacement>,
    /// The greatest horizon that any copy knows of. A primary may know only an earlier one.
    horizon: Index,
    committed: Index,
    replacements: u8,
    losses: u8,
    /// The property that the last step has broken.
    broken: Option<&'static str>,
}

impl State {
    fn owner(&self) -> Option<usize> {
        self.loan.map(|loan| loan.owner)
    }

    fn is_thin(&self, node: usize) -> bool {
        self.disks[node].horizon > 0 || self.loan.is_some_and(|loan| loan.thin.contains(node))
    }

    /// Whether one of these disks is a full copy that another can bring up to all that is confirmed.
    fn can_restore(&self, nodes: Nodes) -> bool {
        let (disks, all) = (nodes.iter().map(|node| self.disks[node]), writes(0, self.committed));
        disks.clone().filter(|base| base.horizon == 0).any(|base| {
            let mut sources = disks.clone().filter(|source| source.horizon <= base.end);
            sources.any(|source| (base.bytes | source.bytes) & all == all)
        })
    }

    fn can_lose_any(&self, nodes: Nodes) -> bool {
        nodes.iter().all(|node| self.can_restore(nodes.without(node)))
    }

    fn has_lost_member(&self) -> bool {
        self.members.iter().any(|node| self.disks[node].is_lost)
    }
}

impl ThinCopies {
    /// Visits every state, or stops at the first that is wrong.
    pub fn check(self, threads: usize) -> Verdict {
        assert!(self.writes < 8, "at most seven writes");
        Verdict::of(self.checker(), threads)
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for ThinCopies {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { members: Nodes::first(3), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        actions.extend([Step::Write, Step::RaiseHorizon, Step::Seat, Step::FillIn, Step::Cancel]);
        for node in 0..NODES {
            actions.extend([Step::Elect(node), Step::Erase(node), Step::Commit(node)]);
            actions.extend([Step::CommitWithout(node), Step::Backfill(node)]);
            for other in (0..NODES).filter(|&other| other != node) {
                actions.extend([Step::Copy { to: node, from: other }, Step::Replace(node, other)]);
                let horizons = 0..=state.disks[state.primary].end;
                actions.extend(horizons.map(|horizon| Step::Lend(node, other, horizon)));
            }
            for end in 0..=state.disks[node].end {
                let horizons = 0..=end.min(state.horizon);
                actions.extend(horizons.map(|horizon| Step::Lose { node, horizon, end }));
            }
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        self.step(&mut state, step)?;
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(READABLE, |_, state: &State| state.broken != Some(READABLE)),
            Property::always(BRIDGED, |_, state: &State| state.broken != Some(BRIDGED)),
            Property::always(SPREAD, |_, state: &State| state.broken != Some(SPREAD)),
            Property::always(KEPT, |_, state: &State| {
                state.can_restore(state.members)
                    && (state.has_lost_member() || state.can_lose_any(state.members))
            }),
            Property::always(WHOLE, |model: &Self, state: &State| {
                let has = |disk: Disk, since| writes(since, disk.end) & !disk.bytes == 0;
                state.disks.iter().all(|&disk| has(disk, disk.horizon))
                    && (!model.is_serving(state) || has(state.disks[state.primary], 0))
            }),
            Property::always(OWNED, |_, state: &State| {
                let owner = state.owner().map(|node| state.disks[node]).filter(|it| !it.is_lost);
                state.loan.zip(owner).is_none_or(|(loan, owner)| owner.end >= loan.horizon)
            }),
            Property::sometimes("a write is on a thin copy and one other", |_, state: &State| {
                let holders = (0..NODES).filter(|&it| state.disks[it].end >= state.committed);
                holders.clone().count() == 2 && holders.into_iter().any(|it| state.is_thin(it))
            }),
            Property::sometimes("only a thin copy has a write, and it wins", |_, state: &State| {
                let is_behind = |node: usize| state.disks[node].end < state.committed;
                state.is_thin(state.primary)
                    && state.members.without(state.primary).iter().all(is_behind)
            }),
            Property::sometimes("a seat is returned or rebuilt", |_, state: &State| {
                let is_former = |node| state.is_thin(node) && !state.members.contains(node);
                state.losses == 0
                    && state.members != Nodes::first(3)
                    && state.loan.is_none()
                    && (0..NODES).any(is_former)
            }),
        ];
        properties.retain(|property| self.only.is_none_or(|name| name == property.name));
        properties
    }
}
