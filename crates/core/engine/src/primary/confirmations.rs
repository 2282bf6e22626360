//! What waits for a replica's word that this primary has no successor, on a node whose clock may stop
//! (R10).
//!
//! Invariant: no answer leaves until a heartbeat has been answered that was sent after its system call
//! began. That covers reads, errors, locks and unstable changes. The steps of a walk share one
//! confirmation. A write that has already returned reveals nothing, and nor does an unlock that nobody
//! waits for. A [provisional](Ticket::PROVISIONAL) open returns first, as an unstable change does.
//!
//! Most calls wait before they are executed. A local write or fsync is executed at once and its *reply*
//! waits, so that the confirmation overlaps the flush. The reply to a renewal waits too, because it extends
//! another node's file leases.

use std::collections::VecDeque;
use std::time::Duration;

use emberfs_replication::Replicator;
use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Edit, EioCause, Errno, Instant, Journal, LEASE_TERM, Lock, LockMode, NodeId, Op, Position,
    SessionId, SharedArea, TIMING, Ticket, VolumeId,
};

use super::{Env, Job, Primary};
use crate::Shared;
use crate::message::{RequestId, Response, ToSession};
use crate::tags::Reliance;

/// A renewal that has waited this long shows that the replicas are silent, and not merely far away.
const OVERDUE: Duration = Duration::from_secs(1);

/// Until when a node may answer its own processes on the strength of its volume lease alone.
pub(crate) fn trusted_until<J: Journal>(
    volume: VolumeId,
    Shared { config, resumed, .. }: &Shared,
    replicator: &Replicator<J>,
) -> Instant {
    if config.trusts_clock {
        return Instant::NEVER;
    }
    let confirmed_at = replicator.confirmed_at(volume);
    if config.confirm_within.is_zero() || resumed.is_some_and(|it| confirmed_at < it) {
        Instant::default()
    } else {
        confirmed_at + config.confirm_within
    }
}

/// A local call that has been started ahead of its confirmation, and its reply once it has one.
struct Ahead {
    ticket: Ticket,
    call: (SessionId, RequestId),
    reply: Option<Response>,
}

/// The queues are in the order of their tickets.
#[derive(Default)]
pub(super) struct Unconfirmed {
    /// The sessions' limits on outstanding calls bound these.
    jobs: VecDeque<(Ticket, Job)>,
    ahead: VecDeque<Ahead>,
    /// With the time of each. They are dropped after a lease term, when they could extend nothing.
    renewals: VecDeque<(Ticket, Instant, NodeId, Response)>,
    last_open: Option<Ticket>,
}

impl Unconfirmed {
    pub fn remove(&mut self, is_it: impl Fn(&Job) -> bool) -> bool {
        let at = self.jobs.iter().position(|(_, job)| is_it(job));
        at.and_then(|at| self.jobs.remove(at)).is_some()
    }

    pub fn holds_reply_to(&self, job: &Job) -> bool {
        self.ahead.iter().any(|it| it.call == (job.session, job.request.request_id))
    }

    /// Keeps a response if it must wait for a confirmation, and otherwise gives it back.
    pub fn hold(&mut self, response: Response) -> Option<Response> {
        let Response::In(session, ToSession::CallReply(reply)) = &response else {
            return Some(response);
        };
        let Some(at) = self.ahead.iter().position(|it| it.call == (*session, reply.request_id))
        else {
            return Some(response);
        };
        // This error says nothing of the volume, and is what a call gets if nobody confirms it.
        if reply.answer == Err(Errno::EIO) {
            self.ahead.remove(at);
            return Some(response);
        }
        self.ahead[at].reply = Some(response);
        None
    }

    /// Whether this primary has been keeping back its replies to renewals.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.renewals.front().is_some_and(|&(_, since, ..)| now - since >= OVERDUE)
    }
}

impl Primary {
    /// Whether a local read or change needs no further confirmation, given when its system call `began`.
    pub fn is_sure<J: Journal, S>(&self, began: Option<Ticket>, env: &mut Env<'_, J, S>) -> bool {
        let (now, config) = (env.shared.now, &env.shared.config);
        let until = trusted_until(self.volume, env.shared, env.replicator);
        // A busy volume is confirmed again before anybody has to wait.
        if now < until && until - now < config.confirm_within / 2 {
            env.replicator.take_ticket(self.volume);
        }
        now < until || began.is_some_and(|it| env.replicator.is_confirmed(self.volume, it))
    }

    /// What will confirm a provisional open: a ticket, or the commit of the next record.
    pub fn confirm_open<J: Journal, S>(
        &mut self,
        env: &mut Env<'_, J, S>,
    ) -> Option<(Ticket, Position)> {
        (self.is_staying() && self.has_unwanted_room(0, env)).then_some(())?;
        let ticket = *self
            .unconfirmed
            .last_open
            .insert(env.replicator.take_lazy_ticket(env.shared.now, self.volume));
        Some((ticket, self.position(self.commits.last().next())))
    }

    /// A handover waits for no ticket, but passes on every record. So an empty one confirms the last opens.
    pub(super) fn confirm_opens_by_record<J: Journal, S>(&mut self, env: &mut Env<'_, J, S>) {
        if self.unconfirmed.last_open.is_some() && self.has_unwanted_room(0, env) {
            self.unconfirmed.last_open = None;
            self.append(Edit::default(), None, env);
        }
    }

    /// Takes a call that has just arrived. It is answered only once this node is known to have been the
    /// primary since its system call began.
    pub(super) fn confirm_call<J: Journal, S: SharedArea>(
        &mut self,
        job: Job,
        env: &mut Env<'_, J, S>,
    ) {
        let request = &job.request;
        if env.shared.config.trusts_clock || request.returned {
            return self.start_confirmed(job, env);
        }
        let is_local = job.node == env.shared.config.node;
        let is_plain = is_local && matches!(request.reliance, Reliance::None);
        // A waiter would get its lock from a deposed primary, and have no debt for that.
        let may_grant =
            matches!(request.op, Op::Lock { .. }) && self.locks.has_waiters(request.inode);
        let began = request.caller.began.filter(|&it| it != Ticket::PROVISIONAL || !may_grant);
        let is_sure = match request.op {
            _ if !is_plain => {
                is_local && began.is_some_and(|it| env.replicator.is_confirmed(self.volume, it))
            }
            // These stay exact under `confirm_within`.
            Op::Sync | Op::Admin(_) => false,
            // It cannot fail for what the table holds, and grants nothing.
            Op::Lock {
                lock: Lock { mode: LockMode::Unlocked, start: 0, end: Lock::END, .. },
                ..
            } if !self.locks.has_waiters(request.inode) => true,
            _ => self.is_sure(began, env),
        };
        if !is_sure {
            let ticket = env.replicator.take_ticket(self.volume);
            if !(is_plain && matches!(request.op, Op::Write(_) | Op::Sync)) {
                env.shared.counters.confirmation_waits += 1;
                return self.unconfirmed.jobs.push_back((ticket, job));
            } else if !is_planted(Bug::ReplyUnconfirmed) {
                let call = (job.session, request.request_id);
                self.unconfirmed.ahead.push_back(Ahead { ticket, call, reply: None });
            }
        }
        self.start_confirmed(job, env);
    }

    fn start_confirmed<J: Journal, S: SharedArea>(&mut self, job: Job, env: &mut Env<'_, J, S>) {
        if let Some(job) = self.throttle_hot_file(job, env) {
            self.start(job, env);
        }
    }

    /// As [`Self::confirm_call`], for a response that tells a node how long the lease has left.
    pub(super) fn confirm_renewal<J: Journal, S>(
        &mut self,
        node: NodeId,
        response: Response,
        env: &mut Env<'_, J, S>,
    ) {
        if env.shared.config.trusts_clock {
            return self.respond(node, response, env.shared);
        }
        let ticket = env.replicator.take_ticket(self.volume);
        self.unconfirmed.renewals.push_back((ticket, env.shared.now, node, response));
    }

    /// The term has changed, so the promises that would confirm these renewals may end before them.
    pub fn drop_unconfirmed_renewals(&mut self) {
        self.unconfirmed.renewals.clear();
    }

    /// Calls go first, since a route resends those that a later renewal has overtaken.
    pub fn handle_confirmed<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        let (volume, config) = (self.volume, &env.shared.config);
        if !config.confirm_within.is_zero() {
            env.shared
                .callers
                .note_trusted(volume, trusted_until(volume, env.shared, env.replicator));
        }
        // A heartbeat may have confirmed it earlier, but only now have its openers' entries been cleared.
        self.unconfirmed.last_open.take_if(|it| env.replicator.is_confirmed(volume, *it));
        while let Some(Ahead { reply, .. }) =
            self.unconfirmed.ahead.pop_front_if(|it| env.replicator.is_confirmed(volume, it.ticket))
        {
            let Some(mut response) = reply else { continue };
            // No later commit may come to tell the route that this change is stable.
            if let Response::In(_, ToSession::CallReply(reply)) = &mut response {
                reply.unconfirmed.take_if(|it| it.index <= self.commits.committed());
            }
            self.release(env.shared.config.node, response, env.shared);
        }
        while let Some((_, job)) =
            self.unconfirmed.jobs.pop_front_if(|it| env.replicator.is_confirmed(volume, it.0))
        {
            if self.session_mut(job.node, job.session).is_some() {
                self.start_confirmed(job, env);
            }
        }
        while let Some((.., node, response)) =
            self.unconfirmed.renewals.pop_front_if(|it| env.replicator.is_confirmed(volume, it.0))
        {
            self.respond(node, response, env.shared);
        }
    }

    /// Fails the calls that have waited as long as a parked one may, and drops old renewals.
    pub(super) fn expire_unconfirmed<J: Journal, S: SharedArea>(
        &mut self,
        env: &mut Env<'_, J, S>,
    ) {
        let now = env.shared.now;
        let session = self.sessions.get(&env.shared.config.node).map(|it| it.id);
        self.unconfirmed.ahead.retain(|it| Some(it.call.0) == session);
        while self.unconfirmed.renewals.pop_front_if(|it| now - it.1 >= LEASE_TERM).is_some() {}
        while let Some((_, job)) =
            self.unconfirmed.jobs.pop_front_if(|(_, job)| now - job.arrived >= TIMING.parked_max())
        {
            let may_fail = self.may_fail(&job);
            let Some(session) = self.session_mut(job.node, job.session) else { continue };
            if may_fail {
                self.fail(&job, EioCause::Blocked, env);
            } else {
                session.in_progress.remove(&job.request.request_id);
            }
        }
        if let Some((_, job)) = self.unconfirmed.jobs.front() {
            env.shared.wake_at(job.arrived + TIMING.parked_max());
        }
    }
}
