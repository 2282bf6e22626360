//! One file under leases (R5, R6, R8, R10): grants, recalls and returns that cross, writes that are
//! answered before they are shipped, sessions that expire, and takeovers.
//!
//! Two nodes reach the file through their routes, with any number of calls in flight, and a process
//! on the primary's machine uses it directly. A call that is parked is one that has not arrived
//! yet. Answers from the cache change nothing, so the properties ask what one *would* say.

mod state;
mod steps;

use emberfs_types::planted::Bug;
use stateright::{Model, Property};

use crate::Verdict;
use state::{Record, Route, Version};

pub use state::{Kind, State};
pub use steps::Step;

/// Property: a cache that may answer has every committed write, and all made on its own machine.
pub const FRESH: &str = "a cache is never stale";
/// Property: a cache holds nothing that a takeover could lose.
pub const COMMITTED: &str = "a cache shows only what is committed";
/// Property: the stream has no write twice, and none ahead of a leased write made before it.
pub const ONCE: &str = "a write is applied once, and in order";
/// Property: while writes under a lease are on their way, others cannot read or sync past them.
pub const CLEAN: &str = "a lease moves only when it is clean";
/// Property: a write that has returned, and that a later call has missed, is lost for good.
pub const NOT_LATE: &str = "an overtaken write never appears";
/// Property: a write that has returned is committed, or on its way, or its writer is fenced.
pub const FENCED: &str = "no write is lost in silence";

/// A way to get the protocol wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// One of the bugs that can be planted in the real code.
    Planted(Bug),
    /// A return cancels a later grant that crossed it.
    UnnumberedReturns,
    /// A grant is used although its recall came first.
    UseReturnedGrants,
    /// An answer is cached although a leased write was made while it was on its way.
    CacheOldAnswers,
    /// A call does not wait for the leased writes before it.
    IgnoreOrder,
    /// A new primary takes a write made under an ended lease whenever its route was the last to
    /// change the file, though others may have read or synced without it.
    IgnoreReplays,
    /// Such a write is taken by a later primary than the next, which may have passed it over.
    AcceptOldReplays,
    /// A call is answered before the end of the session that stood in its way is committed.
    HideEndings,
    /// A new primary does not wait for the replay queue of a lock's next holder.
    IgnoreNextHolders,
}

/// The model, and how far to follow it.
#[derive(Clone, Copy, Debug)]
pub struct Leases {
    /// How many calls each route may send.
    pub calls: [u8; 2],
    /// How many writes the primary's own machine may make.
    pub local_writes: u8,
    /// How many grants each primary may make.
    pub grants: u8,
    /// How many takeovers there may be.
    pub takeovers: u8,
    /// Whether the calls may be locks.
    pub locks: bool,
    /// Whether such a call may be named as the next holder first.
    pub next_holders: bool,
    /// What is wrong with the protocol, if anything.
    pub flaw: Option<Flaw>,
}

impl Leases {
    /// Visits every state, or stops at the first that is wrong.
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self.checker(), threads)
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn has_bug(self, bug: Bug) -> bool {
        self.has(Flaw::Planted(bug))
    }

    /// What each route would now answer a read with.
    fn cache_hits(self, state: &State) -> impl Iterator<Item = (usize, Version)> {
        let usable = state.routes.iter().enumerate().filter(move |(_, it)| self.may_use_lease(it));
        usable.filter_map(|(me, route)| Some((me, route.cached?.known?)))
    }

    fn route_steps(self, state: &State, me: usize, steps: &mut Vec<Step>) {
        let route = &state.routes[me];
        for (request_id, call) in (0..).zip(&route.calls) {
            steps.push(Step::Execute { route: me, request_id, grant: true });
            if self.next_holders && call.kind == Kind::Lock && state.named_next_holder().is_none() {
                steps.push(Step::NameNextHolder(me, request_id));
            }
            // A read without a grant leaves no trace, and a leased write never gets one.
            if call.kind == Kind::Write {
                steps.push(Step::Execute { route: me, request_id, grant: false });
            }
        }
        steps.push(Step::TakeBack(me));
        // Without a lease, a session that has ended is like one whose messages are lost.
        if state.leases[me].is_some() {
            steps.push(Step::Expire(me));
        }
        if route.calls.len() < self.calls[me].into() {
            steps.extend([Kind::Read, Kind::Write, Kind::Leased].map(|it| Step::Call(me, it)));
            steps.extend(self.locks.then_some(Step::Call(me, Kind::Lock)));
        }
        if route.has_unconfirmed_writes() {
            steps.push(Step::End(me));
        }
        if self.calls[me] > 0 {
            steps.push(Step::Renew(me));
        }
        steps.extend((0..route.answers.len()).map(|nth| Step::Hear(me, nth)));
        let grants = route.answers.iter().filter_map(|answer| answer.grant);
        steps.extend(grants.map(|(lease, _)| Step::Recall(me, lease.number)));
    }
}

/// Every write that was answered under a lease, with its route and its index if it has one.
fn leased_writes(state: &State) -> impl Iterator<Item = (usize, &state::Call, Option<u8>)> {
    state.routes.iter().enumerate().flat_map(move |(me, route)| {
        route.leased().map(move |(request_id, call)| (me, call, state.find(me, request_id)))
    })
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let routes = self.calls.map(|calls| Route { is_valid: calls > 0, ..Route::default() });
        vec![State { routes, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // Whatever could follow also follows when the route merely falls silent.
        if state.routes.iter().any(|route| route.has_ended) {
            return;
        }
        (0..state.routes.len()).for_each(|me| self.route_steps(state, me, steps));
        if state.local_writes < self.local_writes {
            steps.push(Step::LocalWrite);
        }
        if state.routes.iter().any(Route::has_unconfirmed_writes) {
            steps.push(Step::LocalRead);
        }
        if state.committed < state.last() {
            steps.push(Step::Commit);
        }
        if state.epoch < self.takeovers {
            steps.extend((state.committed..=state.last()).map(Step::Takeover));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        self.step(&mut state, step)?;
        state.normalize();
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FRESH, |model: &Self, state: &State| {
                model.cache_hits(state).all(|(me, known)| {
                    let mut own = leased_writes(state).filter(|&(author, ..)| author == me);
                    known >= state.version(state.committed)
                        && own.all(|(.., at)| at.is_some_and(|at| known >= state.version(at)))
                })
            }),
            Property::always(COMMITTED, |model: &Self, state: &State| {
                model.cache_hits(state).all(|(_, known)| known <= state.version(state.committed))
            }),
            Property::always(ONCE, |_, state: &State| {
                (1..).zip(&state.stream).all(|(index, &record)| {
                    let Record::Write(me, request_id) = record else { return true };
                    let mut before = state.routes[me].leased().filter(|&(it, _)| it < request_id);
                    state.find(me, request_id) == Some(index)
                        && before.all(|(it, _)| state.find(me, it).is_some_and(|at| at < index))
                })
            }),
            Property::always(CLEAN, |_, state: &State| {
                leased_writes(state).all(|(me, call, at)| {
                    let is_due = call.made_in == state.epoch && state.has_session(me);
                    at.is_some() || !is_due || state.leases[me].is_some_and(|lease| lease.write)
                })
            }),
            Property::always(NOT_LATE, |_, state: &State| {
                leased_writes(state)
                    .all(|(_, call, at)| at.is_none() || call.overtaken_at.is_none())
            }),
            Property::always(FENCED, |_, state: &State| {
                leased_writes(state).all(|(me, call, at)| {
                    let route = &state.routes[me];
                    at.is_some_and(|at| at <= state.committed)
                        || !(call.is_answered || route.has_ended)
                        || route.is_fenced
                })
            }),
            Property::sometimes(
                "a cache shows another machine's write",
                |model: &Self, state: &State| {
                    model.cache_hits(state).any(|(me, known)| known > 0 && !state.wrote_last(me))
                },
            ),
            Property::sometimes("a recall waits for a leased write", |_, state: &State| {
                state.routes.iter().any(|route| route.cached.is_some_and(|it| it.wanted_back))
            }),
            Property::sometimes("a leased write lands after a takeover", |_, state: &State| {
                leased_writes(state).any(|(_, call, at)| {
                    call.made_in < state.epoch && at.is_some_and(|at| at > state.committed)
                })
            }),
            Property::sometimes("an overtaken writer is fenced", |_, state: &State| {
                leased_writes(state)
                    .any(|(me, call, _)| call.overtaken_at.is_some() && state.routes[me].is_fenced)
            }),
        ]
    }
}
