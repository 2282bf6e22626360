//! What can happen to a leased file. Each step names the part of `emberfs-engine` that it stands
//! for, and returns `None` where it is not allowed.

use emberfs_types::planted::Bug;

use super::state::{Answer, Cached, Call, GrantNumber, Kind, Lease, Record, Route, State, Ticket};
use super::{Flaw, Leases};

/// Something that happens. Where there is a route, it is named first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Step {
    /// A process makes a call that the cache does not answer.
    Call(usize, Kind),
    /// The primary executes a call, perhaps not for the first time. A hot file gets no `grant`.
    Execute { route: usize, ticket: Ticket, grant: bool },
    /// The route gets the nth of the answers on their way to it.
    Hear(usize, usize),
    /// The route gets the recall of a grant. That also stands for giving a lease back unasked.
    Recall(usize, GrantNumber),
    /// The primary gets the route's latest return.
    TakeBack(usize),
    /// The route renews its session with the present primary, and sends its calls again.
    Renew(usize),
    /// The primary has not heard from the route for a term.
    Expire(usize),
    /// The route gives up its session: it was told to, or a call timed out.
    End(usize),
    /// A process on the primary's machine writes.
    LocalWrite,
    /// The next record is committed.
    Commit,
    /// Another primary takes over, with this much of the stream.
    Takeover(u8),
}

/// `emberfs_lease::Access`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Read,
    LeasedWrite,
    Change,
}

impl Leases {
    pub(super) fn step(self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Call(route, kind) => self.call(&mut state.routes[route], kind)?,
            Step::Execute { route, ticket, grant } => self.execute(state, route, ticket, grant)?,
            Step::Hear(route, nth) => {
                let route = &mut state.routes[route];
                let answer = *route.answers.iter().nth(nth)?;
                (answer.shows <= state.committed).then_some(())?;
                self.hear(route, answer);
            }
            Step::Recall(route, number) => self.surrender(&mut state.routes[route], number),
            Step::TakeBack(route) => {
                let Route { epoch, floor, .. } = state.routes[route];
                (epoch == state.epoch && floor > 0).then_some(())?;
                let is_any = self.has(Flaw::UnnumberedReturns);
                state.leases[route].take_if(|lease| lease.number <= floor || is_any)?;
            }
            Step::Renew(route) => {
                state.has_session(route).then_some(())?;
                self.renew(&mut state.routes[route], state.epoch);
            }
            Step::Expire(route) => {
                state.has_session(route).then_some(())?;
                state.routes[route].is_valid = false;
                state.leases[route] = None;
                state.stream.push(Record::Ended(route));
            }
            Step::End(route) => {
                let route = &mut state.routes[route];
                route.is_fenced = route.has_unconfirmed_writes() && !self.has_bug(Bug::SkipFence);
                (route.has_ended, route.is_valid, route.cached) = (true, false, None);
            }
            Step::LocalWrite => {
                self.is_clear(state, None, Access::Change).then_some(())?;
                state.local_writes += 1;
                append(state, Record::LocalWrite);
            }
            Step::Commit => state.committed += 1,
            Step::Takeover(kept) => take_over(state, kept),
        }
        Some(())
    }

    pub(super) fn may_use_lease(self, route: &Route) -> bool {
        route.is_valid || self.has_bug(Bug::SkipLeaseCheck)
    }

    /// `route/calls.rs`, `dispatch`; and `route/leases.rs`, `write_under_lease`.
    fn call(self, route: &mut Route, kind: Kind) -> Option<()> {
        match kind {
            Kind::Read => {}
            Kind::Write => self.surrender(route, 0),
            Kind::Leased => {
                let is_behind_a_change = !self.has(Flaw::WriteBehindOwnChange)
                    && route.calls.iter().any(|call| call.kind == Kind::Write && !call.is_answered);
                (self.may_use_lease(route) && !is_behind_a_change).then_some(())?;
                let cached =
                    route.cached.as_mut().filter(|it| it.lease.write && !it.wanted_back)?;
                (cached.is_written, cached.known) = (true, None);
            }
        }
        route.calls.push(Call {
            kind,
            after: route.leased_count(),
            sent_in: route.epoch,
            is_answered: false,
            made_in: if kind == Kind::Leased { route.epoch } else { 0 },
            overtaken_at: None,
        });
        Some(())
    }

    /// `LeaseTable::clear`. The recalls that it would send can always arrive.
    fn is_clear(self, state: &State, by: Option<usize>, access: Access) -> bool {
        let access = if self.has_bug(Bug::SkipRecall) { Access::Read } else { access };
        state.leases.iter().enumerate().all(|(holder, lease)| {
            lease.is_none_or(|lease| match access {
                Access::Read => !lease.write || Some(holder) == by,
                Access::LeasedWrite => Some(holder) == by,
                Access::Change => false,
            })
        })
    }

    /// `primary/sessions.rs`, `take_on`; and `primary/execute.rs`.
    fn execute(self, state: &mut State, route: usize, ticket: Ticket, grant: bool) -> Option<()> {
        let sender = &state.routes[route];
        let call = sender.calls[usize::from(ticket)];
        let applied = sender.leased().filter(|&(it, _)| state.find(route, it).is_some()).count();
        let is_in_turn = usize::from(call.after) <= applied || self.has(Flaw::IgnoreOrder);
        (call.sent_in == state.epoch && state.has_session(route) && is_in_turn).then_some(())?;

        let mut answer = Answer { ticket, shows: state.last(), grant: None };
        if state.find(route, ticket).is_none() || self.has_bug(Bug::ApplyResendTwice) {
            let wrote_last = state.wrote_last(route);
            let (access, earns) = match call.kind {
                Kind::Read => (Access::Read, true),
                Kind::Write => (Access::Change, wrote_last),
                Kind::Leased if wrote_last || self.has(Flaw::AcceptLateWrites) => {
                    (Access::LeasedWrite, false)
                }
                Kind::Leased => return None,
            };
            self.is_clear(state, Some(route), access).then_some(())?;
            if access != Access::Read {
                append(state, Record::Write(route, ticket));
            }
            let is_hasty = access == Access::Read && self.has_bug(Bug::ShowUncommitted);
            answer.shows = if is_hasty { 0 } else { state.last_change() };
            if grant && earns {
                let lease = self.grant(state, route, access == Access::Change)?;
                answer.grant = Some((lease, state.version(state.last())));
            }
        }
        state.routes[route].answers.insert(answer);
        Some(())
    }

    /// `LeaseTable::grant`, for a call that has been cleared.
    fn grant(self, state: &mut State, route: usize, write: bool) -> Option<Lease> {
        (state.granted < self.grants).then_some(())?;
        state.granted += 1;
        let write = write || state.leases[route].is_some_and(|held| held.write);
        Some(*state.leases[route].insert(Lease { number: state.granted, write }))
    }

    /// `route/calls.rs`, `handle_answered`; and `route/cache.rs`, `accept`.
    fn hear(self, route: &mut Route, answer: Answer) {
        let (ticket, leased_count) = (usize::from(answer.ticket), route.leased_count());
        let call = route.calls[ticket];
        route.calls[ticket].is_answered = true;
        if call.kind == Kind::Leased {
            let earlier = route.calls[..ticket].iter_mut();
            earlier.filter(|it| it.kind == Kind::Leased).for_each(|it| it.is_answered = true);
            if route.cached.is_some_and(|cached| cached.wanted_back) {
                self.surrender(route, 0);
            }
        }

        let Some((lease, version)) = answer.grant else { return };
        let is_current = call.after == leased_count || self.has(Flaw::CacheOldAnswers);
        let is_standing = lease.number > route.floor || self.has(Flaw::UseReturnedGrants);
        let is_usable = !call.is_answered && is_current && is_standing;
        if is_usable && route.cached.is_none() {
            route.cached =
                Some(Cached { lease, wanted_back: false, is_written: false, known: None });
        }
        match &mut route.cached {
            Some(cached) => {
                cached.lease.number = cached.lease.number.max(lease.number);
                if is_usable && !cached.wanted_back {
                    cached.known = Some(version);
                }
            }
            None => route.floor = route.floor.max(lease.number),
        }
    }

    /// `route/leases.rs`, `surrender`.
    fn surrender(self, route: &mut Route, mut number: GrantNumber) {
        let must_wait = route.has_unconfirmed_writes() && !self.has_bug(Bug::MoveLeaseEarly);
        if let Some(cached) = &mut route.cached {
            number = number.max(cached.lease.number);
            (cached.lease.number, cached.wanted_back, cached.known) = (number, true, None);
            if cached.is_written && must_wait {
                return;
            }
        }
        route.cached = None;
        route.floor = route.floor.max(number);
    }

    /// `route/session.rs`, `follow` and `confirm_session`.
    fn renew(self, route: &mut Route, epoch: u8) {
        if route.epoch < epoch {
            (route.epoch, route.floor) = (epoch, 0);
            route.cached.take_if(|_| !self.has_bug(Bug::KeepCacheOnRejoin));
            route.answers.clear();
            let waiting = route.calls.iter_mut().filter(|call| !call.is_answered);
            waiting.for_each(|call| call.sent_in = epoch);
        }
        route.is_valid = true;
    }
}

/// Appends a write, and notes the completed writes of other machines that it has gone ahead of.
fn append(state: &mut State, record: Record) {
    let index = state.last() + 1;
    for route in 0..state.routes.len() {
        if matches!(record, Record::Write(author, _) if author == route) {
            continue;
        }
        for ticket in 0..state.routes[route].calls.len() {
            let is_missing = state.find(route, ticket as Ticket).is_none();
            let call = &mut state.routes[route].calls[ticket];
            if call.kind == Kind::Leased && is_missing {
                call.overtaken_at.get_or_insert(index);
            }
        }
    }
    state.stream.push(record);
}

/// What the volume model guarantees: the committed records are kept, and the volume lease, with
/// every term that was granted under it, has run out.
fn take_over(state: &mut State, kept: u8) {
    for route in &mut state.routes {
        route.is_valid = false;
        for call in &mut route.calls {
            call.overtaken_at.take_if(|at| *at > kept);
        }
        route.answers.retain(|answer| answer.shows <= state.committed);
    }
    state.stream.truncate(kept.into());
    (state.epoch, state.committed) = (state.epoch + 1, kept);
    (state.leases, state.granted) = Default::default();
}
