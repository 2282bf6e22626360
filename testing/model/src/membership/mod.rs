//! A model of a volume whose copies are replaced by joint consensus, under a map that may be restored.
//!
//! A restored map forgets claims, so any member may claim the epoch after the last that it knows, even
//! one that another node has claimed or won. Only the votes and the memberships keep the stream whole.
//! Lost disks and leases are left to [`crate::volume`].
//!
//! A message is acted on while its sender is still in the state that sent it. A late message is then a
//! sender that has not moved on, since no node has to take any step.

mod steps;

use stateright::{Model, Property};

use crate::Verdict;
use crate::nodes::Nodes;

pub use steps::Step;

/// Property: no epoch is won twice.
pub const UNIQUE: &str = "an epoch has one primary";
/// Property: a later primary has all that an earlier one confirmed.
pub const KEPT: &str = "nothing confirmed is lost";

const NODES_MAX: usize = 5;
const EPOCHS_MAX: usize = 4;

/// A way to get the protocol wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A candidate that learns a newer membership keeps standing, with the votes that it has.
    KeepVotes,
    /// A vote does not say which membership its voter knows.
    VoteWithoutMembership,
    /// A joint membership ends before a majority of the old copies has persisted it.
    SettleUnheard,
    /// A joint membership ends before the new copies have what the old ones committed alone.
    SettleBehind,
    /// During a replacement, a majority of the old copies commits alone.
    CommitWithoutNewCopies,
}

/// The model, and how far to follow it.
#[derive(Clone, Copy, Debug)]
pub struct Memberships {
    /// How many nodes there are. The first three hold the volume at first.
    pub nodes: u8,
    /// How many epochs there may be, the first included.
    pub epochs: u8,
    /// How many records may be appended, besides each epoch's no-op record.
    pub writes: u8,
    /// How many replacements may be begun.
    pub replacements: u8,
    /// Whether the map may be restored.
    pub restores: bool,
    /// What is wrong with the protocol, if anything.
    pub flaw: Option<Flaw>,
}

type Epoch = u8;

/// How many records a log has of each epoch. An epoch has one primary, so that names them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log([u8; EPOCHS_MAX + 1]);

impl Log {
    fn len(self) -> u8 {
        self.0.iter().sum()
    }

    fn last(self) -> (usize, u8) {
        (self.0.iter().rposition(|&count| count > 0).unwrap_or(0), self.len())
    }

    fn prefix(self, mut len: u8) -> Self {
        Self(self.0.map(|count| {
            let taken = count.min(len);
            len -= taken;
            taken
        }))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Membership {
    version: (Epoch, u8),
    /// The old copies and the new, which differ only in a joint membership.
    sets: [Nodes; 2],
}

impl Membership {
    fn copies(self) -> Nodes {
        self.sets[0] | self.sets[1]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Steady,
    Overlapping,
    Joint,
    Switching,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leading {
    phase: Phase,
    /// The sets in each of which a commit needs a majority.
    sets: [Nodes; 2],
    no_op: u8,
    /// What the old copies alone may have committed.
    target: u8,
    acked: [u8; NODES_MAX],
    /// The nodes that have persisted the primary's latest membership.
    recorded: Nodes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Replica,
    /// With the nodes that have voted for it, and whose logs are not ahead of its own.
    Candidate(Nodes),
    Leading(Leading),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    role: Role,
    /// The greatest epoch that it knows to have been claimed, and whether it has sealed that.
    epoch: Epoch,
    is_sealed: bool,
    membership: Membership,
    log: Log,
}

/// A state of the whole system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; NODES_MAX],
    /// For each epoch: how often it has been won, with what log, and what it has confirmed.
    wins: [u8; EPOCHS_MAX + 1],
    inherited: [Log; EPOCHS_MAX + 1],
    confirmed: [Log; EPOCHS_MAX + 1],
    writes: u8,
    replacements: u8,
}

impl State {
    fn leaders(&self) -> impl Iterator<Item = (usize, &Node, Leading)> {
        self.nodes.iter().enumerate().filter_map(|(number, node)| match node.role {
            Role::Leading(leading) => Some((number, node, leading)),
            _ => None,
        })
    }
}

impl Memberships {
    /// Visits every state, or stops at the first that is wrong.
    pub fn check(self, threads: usize) -> Verdict {
        assert!((3..=NODES_MAX).contains(&self.nodes.into()), "three to {NODES_MAX} nodes");
        assert!(usize::from(self.epochs) <= EPOCHS_MAX, "at most {EPOCHS_MAX} epochs");
        Verdict::of(self.checker(), threads)
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Memberships {
    type State = State;
    type Action = (usize, Step);

    /// The first node leads the first epoch, and all three copies have its no-op record.
    fn init_states(&self) -> Vec<State> {
        let (mut state, founders) = (State::default(), Nodes::first(3));
        let membership = Membership { version: (1, 0), sets: [founders; 2] };
        let log = Log([0, 1, 0, 0, 0]);
        state.nodes.fill(Node { membership, ..Node::default() });
        state.nodes[..3].fill(Node {
            epoch: 1,
            is_sealed: true,
            membership,
            log,
            ..Node::default()
        });
        state.nodes[0].role = Role::Leading(Leading {
            sets: membership.sets,
            no_op: 1,
            acked: [1, 1, 1, 0, 0],
            recorded: founders,
            ..Leading::default()
        });
        (state.wins[1], state.confirmed[1]) = (1, log);
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        let nodes = || 0..usize::from(self.nodes);
        for me in nodes() {
            let alone = [Step::Claim, Step::Win, Step::Write, Step::Advance, Step::Revert];
            actions.extend(alone.map(|step| (me, step)));
            for other in nodes().filter(|&other| other != me) {
                let paired = [Step::AskVote, Step::Ship, Step::Inform, Step::Hear];
                actions.extend(paired.map(|step| (me, step(other))));
                actions.extend(nodes().map(|incoming| (me, Step::Replace(other, incoming))));
            }
        }
    }

    fn next_state(&self, last: &State, (me, step): Self::Action) -> Option<State> {
        let mut state = *last;
        self.step(&mut state, me, step)?;
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(UNIQUE, |_, state: &State| state.wins.iter().all(|&wins| wins <= 1)),
            Property::always(KEPT, |_, state: &State| {
                (1..=EPOCHS_MAX).filter(|&epoch| state.wins[epoch] > 0).all(|epoch| {
                    let log = state.inherited[epoch];
                    state.confirmed[..epoch].iter().all(|&it| log.prefix(it.len()) == it)
                })
            }),
            Property::sometimes("a new copy leads", |_, state: &State| {
                state.leaders().any(|(number, ..)| number >= 3)
            }),
            Property::sometimes("a successor ends a joint membership", |_, state: &State| {
                state.replacements == 1
                    && state.leaders().any(|(_, node, leading)| {
                        leading.phase == Phase::Switching && node.membership.version == (2, 1)
                    })
            }),
            Property::sometimes("two nodes stand in one epoch", |model: &Self, state: &State| {
                let stands = |it: &&Node| matches!(it.role, Role::Candidate(_)) && it.epoch == 2;
                !model.restores || state.nodes.iter().filter(stands).count() == 2
            }),
        ]
    }
}
