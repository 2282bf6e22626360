//! A model of the three copies of one volume: commit (R1, R4), the volume lease (R7), takeover
//! (R12), handover (R8), and restart with the same, an old or an empty disk (R13).
//!
//! The pre-vote only chooses the candidate, so in this model any node may become a candidate at any
//! time. A pause or a partition needs no step of its own, since it is a node that does nothing for
//! a while. The one assumption is the design's: no second disk is lost until the first has caught
//! up.

mod state;
mod steps;

use emberfs_types::planted::Bug;
use stateright::{Model, Property};

use crate::Verdict;
use state::{EPOCHS_MAX, Epoch, Log, RECORDS_MAX, RecoveryState, Role};

pub use state::State;
pub use steps::{Disk, Step};

/// Property: a later primary has all that an earlier one confirmed.
pub const KEPT: &str = "nothing confirmed is lost";
/// Property: a confirmed record is flushed on two copies, of which one may have been lost since.
pub const DURABLE: &str = "what is confirmed is on two disks";
/// Property: no two copies digest different records at one index.
pub const AGREED: &str = "the shared areas agree";
/// Property: nobody answers under an epoch's lease once a later epoch has been served.
pub const FRESH: &str = "no lease outlasts its epoch";

/// A way to get the protocol wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// One of the bugs that can be planted in the real code.
    Planted(Bug),
    /// A record of an earlier epoch is committed by a mere majority.
    CountOlderEpochs,
    /// An old disk keeps a record that contradicts a committed one.
    KeepRivals,
    /// A node that starts takes the epoch from its disk, and not from the map.
    TrustDiskForEpoch,
    /// A copy votes or wins while its promise stands.
    IgnorePromises,
    /// A node that starts does not wait out the promises that it may have made.
    ForgetPromises,
    /// A deposed primary does not wait out its own lease.
    DeposedVotesAtOnce,
}

/// The model, and how far to follow it.
#[derive(Clone, Copy, Debug)]
pub struct Volume {
    /// How many epochs may be claimed, the first included.
    pub epochs: u8,
    /// How many records may be appended, besides each epoch's no-op record.
    pub writes: u8,
    /// How many restarts, power cuts and lost nodes there may be in all, or [`Self::UNLIMITED`].
    pub faults: u8,
    /// Whether there are leases. They only ever delay a takeover, so without them the commit
    /// protocol has all the same behaviours, and can be followed further.
    pub leases: bool,
    /// Whether a daemon can restart with a proof that its disk has not gone back.
    pub proofs: bool,
    /// What is wrong with the protocol, if anything.
    pub flaw: Option<Flaw>,
}

impl Volume {
    /// Faults are not counted. There are still only so many states.
    pub const UNLIMITED: u8 = u8::MAX;

    /// Visits every state, or stops at the first that is wrong.
    pub fn check(self, threads: usize) -> Verdict {
        assert!(usize::from(self.epochs) <= EPOCHS_MAX, "at most {EPOCHS_MAX} epochs");
        let records = usize::from(self.epochs) + usize::from(self.writes);
        assert!(records <= RECORDS_MAX, "at most {RECORDS_MAX} epochs and writes together");
        Verdict::of(self.checker(), threads)
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn has_bug(self, bug: Bug) -> bool {
        self.has(Flaw::Planted(bug))
    }

    fn steps(self, state: &State, me: usize, mut offer: impl FnMut(Step)) {
        let node = &state.nodes[me];
        match node.role {
            Role::Gone => return,
            Role::Replica => {}
            Role::Candidate => {
                (1..8).filter(|set| set & (1 << me) == 0).map(Step::Win).for_each(&mut offer);
            }
            Role::Leading => {
                (node.committed + 1..=node.log.len).map(Step::Commit).for_each(&mut offer);
                [Step::Flush, Step::Deposed].into_iter().for_each(&mut offer);
                if state.writes < self.writes {
                    offer(Step::Write);
                }
            }
        }
        if state.map < self.epochs {
            offer(Step::Claim);
        }
        (0..3).map(Step::Compare).for_each(&mut offer);
        for epoch in 1..=state.map {
            offer(Step::Vote(epoch));
            if self.leases {
                offer(Step::Seal(epoch));
            }
            (1..=state.epoch_owners[epoch].log.len)
                .for_each(|len| offer(Step::Receive(epoch, len)));
            // The last epoch's lease has no successor to hold up.
            if self.leases && epoch < self.epochs {
                offer(Step::Promise(epoch));
                offer(Step::HearRelease(epoch));
            }
        }
        if self.leases {
            offer(Step::Wait);
        }
        if self.leases && node.epoch < self.epochs {
            offer(Step::Release);
        }
        if state.faults < self.faults && state.map > 0 {
            if self.proofs {
                offer(Step::Restart(Disk::Proved));
            }
            faults(state, me, offer);
        }
    }

    /// Whether a read may be answered from an epoch's state: by its primary, or under a file lease
    /// that may have outlived that primary.
    fn answers_reads(self, state: &State, epoch: Epoch) -> bool {
        let is_heedless =
            self.has_bug(Bug::SkipLeaseCheck) && state.find(Role::Leading, epoch).is_some();
        state.epoch_owners[epoch].has_served() && (state.has_lease(epoch) || is_heedless)
    }
}

fn faults(state: &State, me: usize, mut offer: impl FnMut(Step)) {
    offer(Step::Restart(Disk::Same));
    if me == 0 {
        offer(Step::PowerCut);
    }
    if (0..3).any(|other| other != me && state.nodes[other].is_lost) {
        return;
    }
    offer(Step::GiveUp);
    offer(Step::Restart(Disk::Empty));
    for epoch in 1..=state.nodes[me].epoch {
        let epoch_owner = &state.epoch_owners[epoch];
        // Its shorter prefixes are those of earlier epochs.
        for len in epoch_owner.no_op.max(1)..=epoch_owner.log.len {
            offer(Step::Restart(Disk::Old(epoch, len)));
        }
    }
}

/// What each epoch that was served has confirmed.
fn confirmed(state: &State) -> impl Iterator<Item = (Epoch, Log)> {
    let served = state.epoch_owners.iter().filter(|(_, epoch_owner)| epoch_owner.has_served());
    served.map(|(epoch, epoch_owner)| (epoch, epoch_owner.log.prefix(epoch_owner.committed)))
}

/// Whether a write has been confirmed, and a later epoch served.
fn has_carried_a_write(state: &State) -> bool {
    confirmed(state).any(|(epoch, log)| {
        log.len > state.epoch_owners[epoch].no_op
            && confirmed(state).any(|(later, _)| later > epoch)
    })
}

impl Model for Volume {
    type State = State;
    /// Nodes are numbered afresh in each state.
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        (0..3).for_each(|me| self.steps(state, me, |step| actions.push((me, step))));
    }

    fn next_state(&self, last: &State, (me, step): Self::Action) -> Option<State> {
        let mut state = *last;
        self.step(&mut state, me, step)?;
        if !self.leases {
            state.nodes.iter_mut().for_each(|node| node.promise = None);
        }
        state.normalize();
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(KEPT, |_, state: &State| {
                confirmed(state).all(|(epoch, log)| {
                    let mut later = state.epoch_owners.iter().skip(epoch.into());
                    later.all(|(_, epoch_owner)| {
                        epoch_owner.no_op == 0 || epoch_owner.log.starts_with(log)
                    })
                })
            }),
            Property::always(DURABLE, |_, state: &State| {
                confirmed(state).all(|(_, log)| {
                    let disks = state.nodes.iter().filter(|node| {
                        let durable = node.flushed.max(node.committed);
                        node.is_lost || node.log.prefix(durable).starts_with(log)
                    });
                    disks.count() >= 2
                })
            }),
            Property::always(AGREED, |_, state: &State| {
                let digested = state.nodes.map(|node| node.log.prefix(node.committed));
                digested.iter().any(|longest| digested.iter().all(|&it| longest.starts_with(it)))
            }),
            Property::always(FRESH, |model: &Self, state: &State| {
                let latest = confirmed(state).last().map_or(0, |(epoch, _)| epoch);
                (1..latest).all(|epoch| !model.answers_reads(state, epoch))
            }),
            Property::sometimes("two nodes believe that they lead", |_, state: &State| {
                state.nodes.iter().filter(|node| node.role == Role::Leading).count() >= 2
            }),
            Property::sometimes("a write is carried into a later epoch", |_, state| {
                has_carried_a_write(state)
            }),
            Property::sometimes("the same, with a copy lost for good", |_, state: &State| {
                has_carried_a_write(state) && state.nodes.iter().any(|it| it.role == Role::Gone)
            }),
            Property::sometimes("a primary wins with no trusted vote", |_, state: &State| {
                let is_recovering =
                    |node: &&state::Node| matches!(node.recovery, RecoveryState::Recovering { .. });
                confirmed(state).any(|(epoch, _)| epoch < state.map)
                    && state.find(Role::Leading, state.map).is_some()
                    && state.nodes.iter().filter(is_recovering).count() == 2
            }),
            Property::sometimes(
                "a record is committed ahead of the no-op record",
                |_, state: &State| {
                    state.epoch_owners.iter().any(|(epoch, epoch_owner)| {
                        let mut earlier = state.epoch_owners.iter().take(usize::from(epoch) - 1);
                        epoch_owner.committed > 0
                            && !epoch_owner.has_served()
                            && earlier.all(|(_, before)| before.committed < epoch_owner.committed)
                    })
                },
            ),
        ];
        if self.leases {
            properties.extend([
                Property::sometimes(
                    "a lease outlives its primary",
                    |model: &Self, state: &State| {
                        (1..=state.map).any(|epoch| {
                            model.answers_reads(state, epoch)
                                && state.find(Role::Leading, epoch).is_none()
                        })
                    },
                ),
                Property::sometimes("a successor serves after a handover", |_, state: &State| {
                    state.epoch_owners[1].is_released && state.epoch_owners[2].has_served()
                }),
            ]);
        }
        properties
    }
}
