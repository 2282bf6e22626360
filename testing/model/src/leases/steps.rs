//! What can happen to a leased file. Each step names the part of `emberfs-engine` that it stands
//! for, and returns `None` where it is not allowed.

use emberfs_types::planted::Bug;

use super::state::{
    Answer, Cached, Call, GrantNumber, Kind, Lease, Owed, Record, RequestId, Route, State,
};
use super::{Flaw, Leases};

/// Something that happens. Where there is a route, it is named first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Step {
    /// A process makes a call that the cache does not answer.
    Call(usize, Kind),
    /// The primary executes a call, perhaps not for the first time. A hot file gets no `grant`.
    Execute { route: usize, request_id: RequestId, grant: bool },
    /// The primary notes that a call for a lock is next in line.
    NameNextHolder(usize, RequestId),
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
    /// A process on the primary's machine reads, or calls fsync.
    LocalRead,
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
            Step::Execute { route, request_id, grant } => {
                self.execute(state, route, request_id, grant)?;
            }
            Step::NameNextHolder(route, request_id) => {
                let is_here =
                    state.routes[route].calls[usize::from(request_id)].sent_in == state.epoch;
                let is_waiting =
                    state.has_session(route) && state.find(route, request_id).is_none();
                // A lock that was granted and then lost with the epoch is not asked for again.
                let is_answered = state.routes[route].calls[usize::from(request_id)].is_answered;
                (is_here && is_waiting && !is_answered).then_some(())?;
                state.stream.push(Record::NextHolder(route, request_id));
            }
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
            Step::Renew(route) => self.renew(state, route)?,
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
                self.admit(state, None, Access::Change, Some(Record::LocalWrite))?;
                state.local_writes += 1;
            }
            Step::LocalRead => _ = self.admit(state, None, Access::Read, None)?,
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
            Kind::Read | Kind::Lock => {}
            Kind::Write => self.surrender(route, 0),
            Kind::Leased => {
                self.may_use_lease(route).then_some(())?;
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

    /// Lets a call go ahead, and appends its record if it has one. Returns how much must be
    /// committed before it is answered.
    fn admit(
        self,
        state: &mut State,
        by: Option<usize>,
        access: Access,
        record: Option<Record>,
    ) -> Option<u8> {
        self.is_clear(state, by, access).then_some(())?;
        if access != Access::LeasedWrite {
            self.pass_replays(state, by)?;
        }
        state.stream.extend(record);
        // Every record is a change to this file or the end of a session, and an answer shows both.
        let shows = if self.has(Flaw::HideEndings) { state.last_change() } else { state.last() };
        overtake(state, by, shows);
        Some(if record.is_none() && self.has_bug(Bug::ShowUncommitted) { 0 } else { shows })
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

    /// `primary/replay.rs`, `awaits_replay`, with the grace run out.
    fn pass_replays(self, state: &mut State, by: Option<usize>) -> Option<()> {
        for route in (0..2).filter(|&route| Some(route) != by) {
            let is_next_holder =
                state.next_holder == Some(route) && !self.has(Flaw::IgnoreNextHolders);
            match state.owed[route] {
                _ if !state.has_session(route) || !(state.wrote_last(route) || is_next_holder) => {}
                _ if self.has(Flaw::IgnoreReplays) => {}
                Owed::UpTo(count) if state.applied(route) < count => return None,
                Owed::Unknown => state.owed[route] = Owed::PassedOver,
                _ => {}
            }
        }
        Some(())
    }

    /// `primary/sessions.rs`, `accept`; and `primary/execute.rs`.
    fn execute(
        self,
        state: &mut State,
        route: usize,
        request_id: RequestId,
        grant: bool,
    ) -> Option<()> {
        let call = state.routes[route].calls[usize::from(request_id)];
        let is_in_turn = call.after <= state.applied(route) || self.has(Flaw::IgnoreOrder);
        (call.sent_in == state.epoch && state.has_session(route) && is_in_turn).then_some(())?;

        let mut answer = Answer { request_id, shows: state.last(), grant: None, after: 0 };
        if state.find(route, request_id).is_none() || self.has_bug(Bug::ApplyResendTwice) {
            let wrote_last = state.wrote_last(route);
            let (access, earns) = match call.kind {
                Kind::Read => (Access::Read, true),
                Kind::Write => (Access::Change, wrote_last),
                Kind::Leased if wrote_last || state.next_holder == Some(route) => {
                    (Access::LeasedWrite, false)
                }
                Kind::Leased => return None,
                Kind::Lock => return self.lock(state, route, request_id),
            };
            let record = (access != Access::Read).then_some(Record::Write(route, request_id));
            answer.shows = self.admit(state, Some(route), access, record)?;
            if grant && earns {
                let lease = self.grant(state, route, access == Access::Change)?;
                answer.grant = Some((lease, state.version(state.last())));
                answer.after = state.applied(route);
            }
        }
        state.routes[route].answers.insert(answer);
        Some(())
    }

    /// `primary/locks.rs`, `lease_with_lock`. A lock that brings no lease leaves no trace here.
    fn lock(self, state: &mut State, route: usize, request_id: RequestId) -> Option<()> {
        let has_replay =
            (0..2).filter(|&it| state.has_session(it)).any(|it| match state.owed[it] {
                Owed::Unknown => true,
                Owed::UpTo(count) => state.applied(it) < count,
                // The code waits for a refused session to end, which allows less.
                Owed::PassedOver | Owed::Refused => false,
            });
        let is_free = state.leases[1 - route].is_none();
        (is_free && !has_replay).then_some(())?;
        let grant = Some((self.grant(state, route, true)?, state.version(state.last())));
        let ending = state.stream.iter().rposition(|it| matches!(it, Record::Ended(_)));
        let shows = match state.named_next_holder() {
            Some((by, call, named)) if (by, call) == (route, request_id) => {
                named.max(state.last_change()).max(ending.map_or(0, |at| at as u8 + 1))
            }
            _ => state.last() + 1,
        };
        state.stream.push(Record::Lock(route, request_id));
        let after = state.applied(route);
        state.routes[route].answers.insert(Answer { request_id, shows, grant, after });
        Some(())
    }

    /// `LeaseTable::grant`, for a call that has been cleared.
    fn grant(self, state: &mut State, route: usize, write: bool) -> Option<Lease> {
        (state.granted < self.grants).then_some(())?;
        state.granted += 1;
        let write = write || state.leases[route].is_some_and(|held| held.write);
        Some(*state.leases[route].insert(Lease { number: state.granted, write }))
    }

    /// `route/calls.rs`, `handle_reply`; and `route/cache.rs`, `accept`.
    fn hear(self, route: &mut Route, answer: Answer) {
        let (request_id, leased_count) = (usize::from(answer.request_id), route.leased_count());
        let call = route.calls[request_id];
        route.calls[request_id].is_answered = true;
        if call.kind == Kind::Leased {
            let earlier = route.calls[..request_id].iter_mut();
            earlier.filter(|it| it.kind == Kind::Leased).for_each(|it| it.is_answered = true);
            if route.cached.is_some_and(|cached| cached.wanted_back) {
                self.surrender(route, 0);
            }
        }

        let Some((lease, version)) = answer.grant else { return };
        let is_current = answer.after == leased_count || self.has(Flaw::CacheOldAnswers);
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
                    (cached.known, cached.lease.write) = (Some(version), lease.write);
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

    /// `route/session.rs`, `follow` and `confirm_session`; and `primary/replay.rs`,
    /// `accept_replay`. Only a route that is answered sends its calls again.
    fn renew(self, state: &mut State, me: usize) -> Option<()> {
        (state.has_session(me) && state.owed[me] != Owed::Refused).then_some(())?;
        let (epoch, applied, route) = (state.epoch, state.applied(me), &mut state.routes[me]);
        let oldest = route.leased().find(|(_, call)| !call.is_answered).map(|(_, it)| it.made_in);
        let is_next = oldest.is_some_and(|since| since + 1 == epoch);
        state.owed[me] = match state.owed[me] {
            known @ Owed::UpTo(_) => known,
            _ if route.leased_count() <= applied => Owed::UpTo(0),
            Owed::Unknown if is_next || self.has(Flaw::AcceptOldReplays) => {
                Owed::UpTo(route.leased_count())
            }
            _ if self.has(Flaw::IgnoreReplays) => Owed::UpTo(0),
            _ => Owed::Refused,
        };
        if state.owed[me] == Owed::Refused {
            return Some(());
        }
        if route.epoch < epoch {
            (route.epoch, route.floor) = (epoch, 0);
            route.cached.take_if(|_| !self.has_bug(Bug::KeepCacheOnRejoin));
            route.answers.clear();
            let waiting = route.calls.iter_mut().filter(|call| !call.is_answered);
            waiting.for_each(|call| call.sent_in = epoch);
        }
        route.is_valid = true;
        Some(())
    }
}

/// For the properties: notes the writes of other machines that have returned, and that a call which
/// is answered once `shows` is committed has gone ahead without.
fn overtake(state: &mut State, by: Option<usize>, shows: u8) {
    for route in (0..state.routes.len()).filter(|&route| Some(route) != by) {
        for request_id in 0..state.routes[route].calls.len() {
            let is_missing = state.find(route, request_id as RequestId).is_none();
            let call = &mut state.routes[route].calls[request_id];
            if call.kind == Kind::Leased && is_missing {
                call.overtaken_at.get_or_insert(shows);
            }
        }
    }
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
    state.owed = [Owed::Unknown; 2];
    state.next_holder = state.named_next_holder().map(|(route, ..)| route);
}
