//! A model of one exclusive lock that is granted to its next holder without a commit (see
//! `primary/locks.rs` in the engine).
//!
//! Each route has one process, which waits for the lock, may be interrupted, and unlocks. Every
//! record is the whole metadata entry of the lock. The lease that comes with the lock is modelled
//! in [`crate::leases`].

use emberfs_types::planted::Bug;
use stateright::{Model, Property};

use crate::Verdict;

/// Property: no two processes have been told that they hold the lock.
pub const EXCLUSIVE: &str = "a lock has one holder";
/// Property: a primary that has heard from a route keeps no lock that its process does not want.
pub const FREED: &str = "no lock outlives its call";

const ROUTES: usize = 3;

/// A way to get the protocol wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// One of the bugs that can be planted in the real code.
    Planted(Bug),
    /// A next holder is given the lock before the metadata entry that names it is committed.
    GrantUnnamedNextHolder,
    /// A new primary does not count a next holder as holding the lock.
    ForgetNextHolders,
}

/// The model, and how far to follow it.
#[derive(Clone, Copy, Debug)]
pub struct NextHolders {
    /// How many times each process may ask for the lock.
    pub turns: [u8; ROUTES],
    /// How many takeovers there may be.
    pub takeovers: u8,
    /// What is wrong with the protocol, if anything.
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Process {
    #[default]
    Idle,
    Waiting,
    Interrupted,
    Holding,
    Unlocking,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Claim {
    #[default]
    None,
    NextHolder,
    Held,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Route {
    process: Process,
    turns: u8,
    /// This primary has yet to hear which of its calls are waiting.
    is_unconfirmed: bool,
    /// The record that named its call as the next holder, while that waits.
    named: Option<usize>,
    /// What its process will become, once this many records are committed.
    answer: Option<(Process, usize)>,
}

/// A state of the whole system.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    epoch: u8,
    /// The last committed metadata entry, and those after it.
    metadata: Vec<[Claim; ROUTES]>,
    /// The primary's table, which differs from the last metadata entry only by a planted bug.
    table: [Claim; ROUTES],
    routes: [Route; ROUTES],
}

/// Something that happens, to the route that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Its process asks for the lock, is interrupted, or unlocks.
    Act(usize),
    /// The primary names its call as the next holder.
    Name(usize),
    /// The primary executes its call, if that need not wait.
    Execute(usize),
    /// It gets its answer.
    Hear(usize),
    /// It tells a new primary whether its call is still waiting.
    Renew(usize),
    /// The next record is committed.
    Commit,
    /// Another primary takes over, with this many of the uncommitted records.
    Takeover(usize),
}

impl State {
    /// Returns how many records must be committed for this one to be.
    fn meta(&mut self) -> usize {
        self.metadata.push(self.table);
        self.metadata.len() - 1
    }

    fn commit(&mut self) {
        self.metadata.remove(0);
        for Route { named, answer, .. } in &mut self.routes {
            for count in named.iter_mut().chain(answer.as_mut().map(|(_, shows)| shows)) {
                *count = count.saturating_sub(1);
            }
        }
    }
}

impl NextHolders {
    /// Visits every state, or stops at the first that is wrong.
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self.checker(), threads)
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn step(self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Act(me) => {
                let route = &mut state.routes[me];
                route.process = match route.process {
                    Process::Idle if route.turns < self.turns[me] => Process::Waiting,
                    Process::Waiting => Process::Interrupted,
                    Process::Holding => Process::Unlocking,
                    _ => return None,
                };
                route.turns += u8::from(route.process == Process::Waiting);
                // A call that was never sent could not be taken for the next holder's.
                (!route.is_unconfirmed || route.process != Process::Waiting).then_some(())?;
            }
            Step::Name(me) => {
                let Route { process, is_unconfirmed, answer, .. } = state.routes[me];
                let is_waiting = process == Process::Waiting && !is_unconfirmed && answer.is_none();
                let is_first = state.routes.iter().all(|route| route.named.is_none());
                (is_waiting && is_first && state.table[me] == Claim::None).then_some(())?;
                state.table[me] = Claim::NextHolder;
                state.routes[me].named = Some(state.meta());
            }
            Step::Execute(me) => self.execute(state, me)?,
            Step::Hear(me) => {
                let route = &mut state.routes[me];
                route.process = route.answer.take_if(|(_, shows)| *shows == 0)?.0;
            }
            Step::Renew(me) => {
                std::mem::take(&mut state.routes[me].is_unconfirmed).then_some(())?;
                if state.table[me] == Claim::NextHolder {
                    state.table[me] = match state.routes[me].process {
                        Process::Waiting | Process::Interrupted => Claim::None,
                        _ => Claim::Held,
                    };
                    state.meta();
                }
            }
            Step::Commit => (state.metadata.len() > 1).then(|| state.commit())?,
            Step::Takeover(kept) => {
                state.table = state.metadata[kept];
                for claim in state.table.iter_mut().filter(|claim| **claim == Claim::NextHolder) {
                    if self.has(Flaw::ForgetNextHolders) {
                        *claim = Claim::None;
                    }
                }
                (state.epoch, state.metadata) = (state.epoch + 1, vec![state.table]);
                for route in &mut state.routes {
                    *route = Route { is_unconfirmed: true, named: None, answer: None, ..*route };
                }
            }
        }
        Some(())
    }

    fn execute(self, state: &mut State, me: usize) -> Option<()> {
        let Route { process, is_unconfirmed, named, answer, .. } = state.routes[me];
        (!is_unconfirmed && answer.is_none()).then_some(())?;
        let is_in_the_way = |other: usize| match state.table[other] {
            Claim::None => false,
            Claim::NextHolder => state.routes[other].named.is_none(),
            Claim::Held => true,
        };
        let is_free = !(0..ROUTES).any(is_in_the_way);
        let last = state.metadata.len() - 1;
        let answer = match process {
            // The last primary's cached reply.
            Process::Waiting | Process::Interrupted if state.table[me] == Claim::Held => {
                (Process::Holding, last)
            }
            Process::Waiting | Process::Interrupted if is_free => {
                state.table[me] = Claim::Held;
                let own = state.meta();
                let named =
                    named.map(|it| if self.has(Flaw::GrantUnnamedNextHolder) { 0 } else { it });
                (Process::Holding, named.unwrap_or(own))
            }
            Process::Idle | Process::Holding | Process::Waiting => return None,
            Process::Interrupted
                if named.is_none() || self.has(Flaw::Planted(Bug::KeepRefusedNextHolder)) =>
            {
                state.table[me] = Claim::None;
                (Process::Idle, last)
            }
            Process::Interrupted | Process::Unlocking => {
                state.table[me] = Claim::None;
                (Process::Idle, state.meta())
            }
        };
        (state.routes[me].named, state.routes[me].answer) = (None, Some(answer));
        Some(())
    }
}

impl Model for NextHolders {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { metadata: vec![Default::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for me in 0..ROUTES {
            steps.extend(
                [Step::Act, Step::Name, Step::Execute, Step::Hear, Step::Renew].map(|it| it(me)),
            );
        }
        steps.push(Step::Commit);
        if state.epoch < self.takeovers {
            steps.extend((0..state.metadata.len()).map(Step::Takeover));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        self.step(&mut state, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXCLUSIVE, |_, state: &State| {
                state.routes.iter().filter(|route| route.process == Process::Holding).count() <= 1
            }),
            Property::always(FREED, |_, state: &State| {
                let mut claims = state.routes.iter().zip(state.table);
                claims.all(|(route, claim)| route.process != Process::Idle || claim != Claim::Held)
            }),
            Property::sometimes("a lock is held whose grant was lost", |_, state: &State| {
                let mut claims = state.routes.iter().zip(state.table);
                claims.any(|(route, claim)| {
                    route.process == Process::Holding && claim == Claim::NextHolder
                })
            }),
        ]
    }
}
