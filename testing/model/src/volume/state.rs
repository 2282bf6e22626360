//! The state of three copies of one volume.
//!
//! Nothing names a node except its place in [`State::nodes`], so sorting them makes one state of
//! all that differ only in who is who.

/// The most epochs that any configuration may have, and the most records.
pub(super) const EPOCHS_MAX: usize = 4;
pub(super) const RECORDS_MAX: usize = 7;

pub(super) type Epoch = u8;
pub(super) type Index = u8;
pub(super) type Position = (Epoch, Index);

/// A stream. A record is known by its position, so only each one's epoch is kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Log {
    pub len: Index,
    epochs: [Epoch; RECORDS_MAX],
}

impl Log {
    pub fn at(self, index: Index) -> Position {
        (if index == 0 { 0 } else { self.epochs[usize::from(index) - 1] }, index)
    }

    pub fn last(self) -> Position {
        self.at(self.len)
    }

    pub fn holds(self, position: Position) -> bool {
        position.1 <= self.len && self.at(position.1) == position
    }

    pub fn push(&mut self, epoch: Epoch) {
        self.epochs[usize::from(self.len)] = epoch;
        self.len += 1;
    }

    pub fn prefix(mut self, len: Index) -> Self {
        self.len = self.len.min(len);
        self.epochs[usize::from(self.len)..].fill(0);
        self
    }

    /// Compares every record, where the protocol trusts one position to stand for all before it.
    pub fn starts_with(self, other: Self) -> bool {
        self.prefix(other.len) == other
    }
}

/// One value for each epoch from the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ByEpoch<T>([T; EPOCHS_MAX]);

impl<T> ByEpoch<T> {
    pub fn iter(&self) -> impl Iterator<Item = (Epoch, &T)> {
        (1..).zip(&self.0)
    }
}

impl<T> std::ops::Index<Epoch> for ByEpoch<T> {
    type Output = T;

    fn index(&self, epoch: Epoch) -> &T {
        &self.0[usize::from(epoch) - 1]
    }
}

impl<T> std::ops::IndexMut<Epoch> for ByEpoch<T> {
    fn index_mut(&mut self, epoch: Epoch) -> &mut T {
        &mut self.0[usize::from(epoch) - 1]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Role {
    /// Waiting or following: the two differ only in what they have been told lately.
    #[default]
    Replica,
    Candidate,
    Leading,
    /// The operator has given up on it.
    Gone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum RecoveryState {
    #[default]
    Bootstrapping,
    /// It has yet to flush this much of the present primary's log (R13).
    Recovering {
        goal: Index,
    },
    CaughtUp,
}

/// The state that a copy reports in an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct VoterState {
    pub last: Position,
    pub committed: Position,
    pub recovery: RecoveryState,
}

/// All that a node has said in one epoch. It outlives the node's restarts, as messages do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Said {
    pub vote: Option<VoterState>,
    /// The most that it has acknowledged, and the most while it was trusted.
    pub acked: Index,
    pub acked_trusted: Index,
    /// The epoch's lease rests on a promise of this node, whether or not the node remembers.
    pub backs_lease: bool,
    /// This node won the epoch, and the lease may not have run out yet.
    pub held_lease: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Node {
    pub role: Role,
    /// The greatest epoch that the copy knows to have been claimed.
    pub epoch: Epoch,
    pub recovery: RecoveryState,
    pub log: Log,
    pub flushed: Index,
    /// Taken to be digested at once, after which it cannot be undone.
    pub committed: Index,
    /// It helps nobody succeed the primary of this epoch, or of any before it.
    pub promise: Option<Epoch>,
    /// It has lost its disk and has not caught up since. The node itself cannot tell.
    pub is_lost: bool,
    pub said: ByEpoch<Said>,
}

impl Node {
    pub fn voter_state(&self) -> VoterState {
        let recovery = match self.recovery {
            RecoveryState::Recovering { .. } => RecoveryState::Recovering { goal: 0 },
            recovery => recovery,
        };
        VoterState { last: self.log.last(), committed: self.log.at(self.committed), recovery }
    }
}

/// All that an epoch's primary has sent. Any prefix of it may still arrive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct EpochOwner {
    pub log: Log,
    /// Zero until the epoch has been won.
    pub no_op: Index,
    pub committed: Index,
    pub is_released: bool,
}

impl EpochOwner {
    pub fn has_served(&self) -> bool {
        self.no_op > 0 && self.committed >= self.no_op
    }
}

/// A state of the whole system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) nodes: [Node; 3],
    pub(super) epoch_owners: ByEpoch<EpochOwner>,
    /// The greatest epoch claimed in the map.
    pub(super) map: Epoch,
    pub(super) writes: u8,
    pub(super) faults: u8,
}

impl State {
    /// The node that has a role in an epoch. The map lets only one claim it.
    pub(super) fn find(&self, role: Role, epoch: Epoch) -> Option<&Node> {
        self.nodes.iter().find(|node| (node.role, node.epoch) == (role, epoch))
    }

    pub(super) fn has_lease(&self, epoch: Epoch) -> bool {
        self.nodes.iter().any(|node| node.said[epoch].backs_lease)
    }

    pub(super) fn end_lease(&mut self, epoch: Epoch) {
        for node in &mut self.nodes {
            node.said[epoch].backs_lease = false;
        }
    }

    /// Forgets the messages that nobody is left to act on, and who is who.
    pub(super) fn normalize(&mut self) {
        for epoch in 1..=self.map {
            let claimed = self.find(Role::Candidate, epoch).map(|node| node.log.last());
            let committed = self.epoch_owners[epoch].committed;
            let is_led = self.find(Role::Leading, epoch).is_some();
            let has_lease = self.has_lease(epoch);
            for node in &mut self.nodes {
                let said = &mut node.said[epoch];
                said.vote = said.vote.filter(|vote| Some(vote.last) <= claimed);
                for acked in [&mut said.acked, &mut said.acked_trusted] {
                    if !is_led || *acked <= committed {
                        *acked = 0;
                    }
                }
                said.held_lease &= is_led || has_lease;
            }
        }
        self.nodes.sort_unstable();
    }
}
