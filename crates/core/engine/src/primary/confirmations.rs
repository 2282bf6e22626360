//! What waits for a replica's word that this primary has no successor, on a node whose clock may stop
//! (R10).
//!
//! A call waits before it is executed, so every kind of answer is covered: reads, errors, locks and
//! unstable changes. A write that has already returned reveals nothing, and does not wait. The reply
//! to a renewal waits too, because it extends another node's file leases.

use std::collections::VecDeque;
use std::time::Duration;

use emberfs_replication::Ticket;
use emberfs_types::{EioCause, Instant, Journal, LEASE_TERM, NodeId, SharedArea, TIMING};

use super::{Env, Job, Primary};
use crate::message::Response;

/// A renewal that has waited this long shows that the replicas are silent, and not merely far away.
const OVERDUE: Duration = Duration::from_secs(1);

/// Both queues are in the order of their tickets.
#[derive(Default)]
pub(super) struct Unconfirmed {
    /// The sessions' limits on outstanding calls bound these.
    jobs: VecDeque<(Ticket, Job)>,
    /// With the time of each. They are dropped after a lease term, when they could extend nothing.
    renewals: VecDeque<(Ticket, Instant, NodeId, Response)>,
}

impl Unconfirmed {
    pub fn remove(&mut self, is_it: impl Fn(&Job) -> bool) -> bool {
        let at = self.jobs.iter().position(|(_, job)| is_it(job));
        at.and_then(|at| self.jobs.remove(at)).is_some()
    }

    /// Whether this primary has been keeping back its replies to renewals.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.renewals.front().is_some_and(|&(_, since, ..)| now - since >= OVERDUE)
    }
}

impl Primary {
    /// Starts a call that has just arrived, as soon as this node is known to have been the primary
    /// since then.
    pub(super) fn confirm_call<J: Journal, S: SharedArea>(
        &mut self,
        job: Job,
        env: &mut Env<'_, J, S>,
    ) {
        if env.shared.config.trusts_clock || job.request.returned {
            return self.start_confirmed(job, env);
        }
        self.unconfirmed.jobs.push_back((env.replicator.take_ticket(self.volume), job));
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

    /// Calls go first, since a route resends those that a later renewal has overtaken.
    pub fn handle_confirmed<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        let volume = self.volume;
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
    pub(super) fn expire_unconfirmed<J: Journal, S>(&mut self, env: &mut Env<'_, J, S>) {
        let now = env.shared.now;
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
