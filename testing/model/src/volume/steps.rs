//! What can happen to a volume. Each step names the part of `emberfs-replication` that it stands
//! for, and returns `None` where it is not allowed.

use emberfs_types::planted::Bug;

use super::state::{Epoch, Index, Log, Node, Position, RecoveryState, Role, State, VoterState};
use super::{Flaw, Volume};

/// What a node finds when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// All that it had flushed.
    Same,
    /// The same, and a restart proof that says so.
    Proved,
    /// Nothing.
    Empty,
    /// This much of what the primary of this epoch once sent.
    Old(Epoch, Index),
}

/// Something that one node does, or that befalls it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// As primary, appends a record.
    Write,
    /// As primary, flushes its own log.
    Flush,
    /// Takes this much of an epoch's log, flushes it and acknowledges it.
    Receive(Epoch, Index),
    /// As primary, counts the acknowledgements of a record.
    Commit(Index),
    /// Answers a heartbeat of this epoch with a promise.
    Promise(Epoch),
    /// Lets a whole term pass without making a promise.
    Wait,
    /// As primary, gives up its lease.
    Release,
    /// Hears that the primary of this epoch has done so.
    HearRelease(Epoch),
    /// As primary, hears of a later epoch.
    Deposed,
    /// Claims the next epoch in the map.
    Claim,
    /// Seals an epoch, whatever it has promised.
    Seal(Epoch),
    /// Seals an epoch, and votes for its candidate.
    Vote(Epoch),
    /// Hears how much another node knows to be committed.
    Compare(usize),
    /// Counts the votes of the nodes whose bits are set, and begins to lead.
    Win(u8),
    /// Stops, starts again and reads the map.
    Restart(Disk),
    /// Restarts together with both others.
    PowerCut,
    /// Is lost for good, and the operator says so.
    GiveUp,
}

impl Volume {
    pub(super) fn step(self, state: &mut State, me: usize, step: Step) -> Option<()> {
        let node = &mut state.nodes[me];
        let (epoch, is_leading) = (node.epoch, node.role == Role::Leading);
        match step {
            Step::Write if is_leading && state.epoch_owners[epoch].has_served() => {
                state.writes += 1;
                node.log.push(epoch);
                state.epoch_owners[epoch].log = node.log;
            }
            Step::Flush if is_leading => node.flushed = node.log.len,
            Step::Receive(epoch, len) => self.receive(state, me, epoch, len)?,
            Step::Commit(index) if is_leading => self.commit(state, me, index)?,
            Step::Promise(epoch) => self.promise(state, me, epoch)?,
            Step::Wait if !is_leading => wait(state, me),
            Step::Release if is_leading && node.committed == node.log.len => {
                node.role = Role::Replica;
                state.epoch_owners[epoch].is_released = true;
                state.end_lease(epoch);
            }
            Step::HearRelease(epoch) if state.epoch_owners[epoch].is_released => {
                node.promise.take_if(|promised| *promised <= epoch)?;
            }
            Step::Deposed if is_leading => self.learn_epoch(node, state.map),
            Step::Claim => {
                state.map += 1;
                self.learn_epoch(node, state.map);
                node.role = Role::Candidate;
            }
            Step::Seal(epoch) => self.seal(state, me, epoch)?,
            Step::Vote(epoch) => self.vote(state, me, epoch)?,
            Step::Compare(other) => {
                let settled = state.nodes[other].voter_state().committed;
                let node = &mut state.nodes[me];
                self.has_rival(node, settled).then_some(())?;
                node.log = node.log.prefix(node.committed);
                node.flushed = node.flushed.min(node.committed);
            }
            Step::Win(voters) if node.role == Role::Candidate => self.win(state, me, voters)?,
            Step::Restart(disk) => self.restart(state, me, disk),
            Step::PowerCut => (0..3).for_each(|node| self.restart(state, node, Disk::Same)),
            Step::GiveUp => {
                *node =
                    Node { role: Role::Gone, is_lost: true, said: node.said, ..Node::default() };
            }
            _ => return None,
        }
        let is_fault = matches!(step, Step::Restart(_) | Step::PowerCut | Step::GiveUp);
        state.faults += u8::from(is_fault && self.faults != Self::UNLIMITED);
        Some(())
    }

    /// `copy.rs`: file leases rest on the lease, so it binds a primary that is deposed.
    fn learn_epoch(self, node: &mut Node, epoch: Epoch) {
        if epoch <= node.epoch {
            return;
        }
        if node.role == Role::Leading && !self.has(Flaw::DeposedVotesAtOnce) {
            node.promise = Some(node.epoch);
        }
        (node.epoch, node.role) = (epoch, Role::Replica);
        if let RecoveryState::Recovering { goal } = &mut node.recovery {
            *goal = 0;
        }
    }

    /// `commit/replica.rs`, `recognize`.
    fn recognize(self, node: &mut Node, epoch: Epoch) -> Option<()> {
        let is_current = epoch >= node.epoch || self.has_bug(Bug::SkipEpochCheck);
        self.learn_epoch(node, epoch);
        (is_current && node.role == Role::Replica).then_some(())
    }

    /// `commit/replica.rs`, `handle_append` and `acknowledge`. An import comes to the same.
    fn receive(self, state: &mut State, me: usize, epoch: Epoch, len: Index) -> Option<()> {
        let (epoch_owner, node) = (state.epoch_owners[epoch], &mut state.nodes[me]);
        self.recognize(node, epoch)?;
        for index in node.committed + 1..=len {
            let position = epoch_owner.log.at(index);
            if !node.log.holds(position) {
                node.log = node.log.prefix(index - 1);
                node.flushed = node.flushed.min(index - 1);
                node.log.push(position.0);
            }
        }
        if !self.has_bug(Bug::SkipFlush) {
            node.flushed = node.log.len;
        }
        node.committed = node.committed.max(epoch_owner.committed.min(len));

        let matched = len.max(node.committed);
        let goal = if let RecoveryState::Recovering { goal } = node.recovery { goal } else { 0 };
        if matched >= goal.max(epoch_owner.no_op) {
            (node.recovery, node.is_lost) = (RecoveryState::CaughtUp, false);
        }
        let said = &mut node.said[epoch];
        said.acked = said.acked.max(matched);
        if node.recovery == RecoveryState::CaughtUp {
            said.acked_trusted = said.acked_trusted.max(matched);
        }
        Some(())
    }

    /// `commit/primary.rs`, `commit`.
    fn commit(self, state: &mut State, me: usize, index: Index) -> Option<()> {
        let Node { epoch, flushed, .. } = state.nodes[me];
        let peers = others(me).map(|peer| state.nodes[peer].said[epoch]);
        let own = usize::from(flushed >= index);
        let trusted = own + peers.iter().filter(|said| said.acked_trusted >= index).count();
        let is_everywhere = own == 1 && peers.iter().all(|said| said.acked >= index);
        let is_enough = trusted >= 2 || (own == 1 && self.has_bug(Bug::ConfirmBeforeReplicating));

        let epoch_owner = &mut state.epoch_owners[epoch];
        let may_count = index >= epoch_owner.no_op || self.has(Flaw::CountOlderEpochs);
        ((is_enough && may_count) || is_everywhere).then_some(())?;
        (epoch_owner.committed, state.nodes[me].committed) = (index, index);
        Some(())
    }

    /// `election/heartbeat.rs`. The answer arrives at once, which gives the longest lease.
    fn promise(self, state: &mut State, me: usize, epoch: Epoch) -> Option<()> {
        state.find(Role::Leading, epoch)?;
        let node = &mut state.nodes[me];
        self.recognize(node, epoch)?;
        node.promise = Some(epoch);
        node.said[epoch].backs_lease = true;
        Some(())
    }

    /// `election/vote.rs`, `handle_vote_request` and `campaign`. The seal's flush covers the records before it.
    fn seal(self, state: &mut State, me: usize, epoch: Epoch) -> Option<()> {
        state.find(Role::Candidate, epoch)?;
        let node = &mut state.nodes[me];
        self.learn_epoch(node, epoch);
        node.flushed = node.log.len;
        (node.epoch == epoch).then_some(())
    }

    /// `election/vote.rs`, `vote`.
    fn vote(self, state: &mut State, me: usize, epoch: Epoch) -> Option<()> {
        self.seal(state, me, epoch)?;
        let node = &mut state.nodes[me];
        (node.role == Role::Replica && self.is_free(node)).then_some(())?;
        node.said[epoch].vote = Some(node.voter_state());
        Some(())
    }

    fn is_free(self, node: &Node) -> bool {
        node.promise.is_none() || self.has(Flaw::IgnorePromises)
    }

    /// `election/pre_vote.rs`, `learn_voter_state`.
    fn has_rival(self, node: &Node, settled: Position) -> bool {
        matches!(node.recovery, RecoveryState::Recovering { .. })
            && settled.1 > node.committed
            && settled < node.log.last()
            && !node.log.holds(settled)
            && !self.has(Flaw::KeepRivals)
    }

    /// `election/vote.rs`, `campaign`; `election/pre_vote.rs`, `is_quorum`; and `commit/primary.rs`, `begin_leading`.
    fn win(self, state: &mut State, me: usize, voters: u8) -> Option<()> {
        let node = state.nodes[me];
        let own = node.voter_state();
        let is_trusted = |voter_state: VoterState| match voter_state.recovery {
            RecoveryState::CaughtUp => true,
            RecoveryState::Bootstrapping => own.last == Position::default(),
            RecoveryState::Recovering { .. } => false,
        };
        let (mut covered, mut trusted, mut accounted) = (1, u8::from(is_trusted(own)), 1);
        for other in others(me) {
            if voters & (1 << other) == 0 {
                accounted += u8::from(state.nodes[other].role == Role::Gone);
                continue;
            }
            let vote = state.nodes[other].said[node.epoch].vote?;
            (vote.last <= own.last && !self.has_rival(&node, vote.committed)).then_some(())?;
            covered += 1;
            accounted += 1;
            trusted += u8::from(is_trusted(vote));
        }
        let is_quorum = trusted >= 2 || (covered >= 2 && accounted == 3);
        (is_quorum && self.is_free(&node)).then_some(())?;

        let node = &mut state.nodes[me];
        (node.role, node.recovery, node.is_lost) = (Role::Leading, RecoveryState::CaughtUp, false);
        node.flushed = node.log.len;
        node.log.push(node.epoch);
        node.said[node.epoch].held_lease = true;
        let epoch_owner = &mut state.epoch_owners[node.epoch];
        (epoch_owner.log, epoch_owner.no_op, epoch_owner.committed) =
            (node.log, node.log.len, node.committed);
        Some(())
    }

    /// `copy.rs`, `new`; and `map.rs`, `join`. Until it has read the map a copy does nothing.
    fn restart(self, state: &mut State, me: usize, disk: Disk) {
        let (old, map) = (state.nodes[me], state.map);
        if old.role == Role::Gone {
            return;
        }
        let (log, committed) = match disk {
            // What it has digested is in the shared area, flushed in the journal or not.
            Disk::Same | Disk::Proved => {
                (old.log.prefix(old.flushed.max(old.committed)), old.committed)
            }
            Disk::Empty => (Log::default(), 0),
            Disk::Old(epoch, len) => (state.epoch_owners[epoch].log.prefix(len), 0),
        };
        // A copy with a proof goes on without reading the map.
        let is_proved = disk == Disk::Proved && old.recovery == RecoveryState::CaughtUp;
        let map = if is_proved { old.epoch } else { map };
        let recovery = match map {
            0 => RecoveryState::Bootstrapping,
            _ if is_proved || self.has_bug(Bug::EmptyDiskVotes) => RecoveryState::CaughtUp,
            // Only a message made after the start can name the new incarnation.
            _ => RecoveryState::Recovering { goal: state.epoch_owners[map].log.len },
        };
        state.nodes[me] = Node {
            role: Role::Replica,
            epoch: if self.has(Flaw::TrustDiskForEpoch) { log.last().0 } else { map },
            recovery,
            log,
            flushed: log.len,
            committed,
            promise: Some(map).filter(|_| map > 0 && !self.has(Flaw::ForgetPromises)),
            is_lost: old.is_lost || !matches!(disk, Disk::Same | Disk::Proved),
            said: old.said,
        };
    }
}

/// Ends the node's promise, every lease that rested on it, and any that it held itself.
fn wait(state: &mut State, me: usize) {
    state.nodes[me].promise = None;
    for epoch in 1..=state.map {
        state.nodes[me].said[epoch].backs_lease = false;
        if state.nodes[me].said[epoch].held_lease {
            state.end_lease(epoch);
        }
    }
}

fn others(me: usize) -> [usize; 2] {
    [(me + 1) % 3, (me + 2) % 3]
}
