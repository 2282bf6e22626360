//! The one check of whether a call may go to its primary.
//!
//! A new call, a queued call and a [direct](crate::direct) call all pass it. The reasons are tried in the order of
//! [`Wait`], and the caller's fences come last. So a call uses up its error only when nothing else holds it (R6).

use std::time::Duration;

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{Arrival, Call, EioCause, Instant, Op, PageCacheRole, RecoveryTable};

use super::barriers::is_unlock;
use super::calls::is_read;
use super::{Pending, Route};
use crate::Shared;
use crate::callers::{Serial, Standing};
use crate::fencing::Writers;
use crate::message::RequestId;

/// How long a call waits for the session that holds its process's lock in another volume. That
/// outlasts a takeover there, and ends before a timeout would count against this volume's primary.
const OTHER_SESSION_WAIT: Duration = Duration::from_secs(2);

/// A call that has waited for its own primary still gives that session this long from its expiry.
const OTHER_SESSION_GRACE: Duration = Duration::from_secs(1);

pub(super) enum Verdict {
    Go,
    Wait(Wait),
    Fail(Failure),
}

/// Why a call stays in the queue.
pub(super) enum Wait {
    /// It [releases a lock](super::releases) under which a change may yet be made.
    Release,
    /// The primary's disks have no room for it.
    Room,
    /// An earlier call must be answered first: a [barrier](super::barriers), a release that is being drained, a
    /// request that has [raced](super::lock_races), or a cancelled change.
    EarlierCall,
    /// The route has no confirmed session, or no slot in it.
    Session,
    /// These changes of [dead processes](super::dead_callers) must first be cancelled.
    DeadChanges(Vec<RequestId>),
    /// Its caller's family is [not known](crate::callers) yet.
    Inspection,
    /// A lock that it relies on may have passed on, or it has no [tag](super::guarded) for that lock yet.
    OtherSession,
    /// It is large, and waits for its [turn on the link](super::transfers).
    Link,
}

#[derive(Clone, Copy)]
pub(super) enum Failure {
    /// Its grounds have ended, so it [must never be sent](crate::callers::PendingChanges).
    Void,
    /// It has waited in vain for another volume's session, which may have expired at this time.
    Lapse(Instant),
    /// A fence stands in its way, or it was logged under a permit that has ended.
    Refused(EioCause),
}

/// A call that is to be checked.
#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub call: &'a Call,
    pub role: PageCacheRole,
    /// A direct call has none.
    pub pending: Option<&'a Pending>,
    /// A barrier blocked it before it raised its own.
    pub is_blocked: bool,
}

impl Route {
    pub(super) fn check<L: RecoveryTable>(
        &mut self,
        Candidate { call, role, pending, is_blocked }: Candidate<'_>,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> Verdict {
        if let Some(wait) = self.wait_in_route(call, pending, is_blocked, writers, shared) {
            return Verdict::Wait(wait);
        }
        // Only a call that has waited can be void, so the others are spared that table's lock.
        let is_void = |shared: &_| pending.is_some_and(|it| it.has_waited && it.is_void(shared));
        let standing = if pending.is_none_or(Pending::may_rely_on_locks) {
            let call = writers.reliant(call, pending.map_or(Serial::LATEST, |it| it.serial));
            shared.callers.standing(&call, shared.now, &mut shared.outputs)
        } else {
            Standing::Clear
        };
        let has_waited_in_vain =
            |since| pending.is_some_and(|it| shared.now >= self.other_session_deadline(it, since));
        match standing {
            _ if is_void(shared) => return Verdict::Fail(Failure::Void),
            Standing::Unsure(since) if has_waited_in_vain(since) => {
                return Verdict::Fail(Failure::Lapse(since));
            }
            Standing::Unsure(_) => return Verdict::Wait(Wait::OtherSession),
            Standing::Undated | Standing::Uninspected => return Verdict::Wait(Wait::Inspection),
            Standing::Clear if pending.is_some_and(|it| it.awaits_shared_lock(shared)) => {
                return Verdict::Wait(Wait::Inspection);
            }
            Standing::Clear => {}
        }
        match self.admit(call, writers, shared.now) {
            _ if pending.is_none() && is_planted(Bug::DirectSkipsFence) => Verdict::Go,
            Err(cause) => Verdict::Fail(Failure::Refused(cause)),
            // This error is owed only once.
            Ok(()) if !is_unlock(call) && writers.refuses_read(call, role) => {
                Verdict::Fail(Failure::Refused(EioCause::Fenced))
            }
            Ok(()) => Verdict::Go,
        }
    }

    fn wait_in_route<L: RecoveryTable>(
        &mut self,
        call: &Call,
        pending: Option<&Pending>,
        is_blocked: bool,
        writers: &Writers<L>,
        shared: &Shared,
    ) -> Option<Wait> {
        let lacks_slot = || self.slots.is_full() || self.liveness.may_have_overslept();
        if pending.is_some_and(|it| it.hold.is_some()) {
            Some(Wait::Release)
        } else if pending.is_some_and(|it| it.awaits_room.is_some()) {
            Some(Wait::Room)
        } else if is_blocked
            || self.follows_drain(call, &shared.config)
            || self.follows_raced_request(call)
            || self.follows_cancelled_change(call)
            || pending.is_some_and(|it| self.outruns_a_write(it, writers))
        {
            Some(Wait::EarlierCall)
        } else if !self.is_ready() || (call.op.mutates() && lacks_slot()) {
            Some(Wait::Session)
        } else {
            let dead = self.dead_changes_before(call, shared);
            (!dead.is_empty()).then_some(Wait::DeadChanges(dead))
        }
    }

    /// Puts a call back in the queue, and sets off what will end its wait.
    pub(super) fn park(&mut self, mut pending: Pending, wait: Wait, shared: &mut Shared) {
        pending.is_behind_others =
            matches!(wait, Wait::EarlierCall | Wait::Session | Wait::DeadChanges(_));
        pending.awaits_link = matches!(wait, Wait::Link);
        match wait {
            Wait::DeadChanges(dead) => {
                for request_id in dead {
                    self.cancel_early(request_id, shared);
                }
            }
            Wait::Inspection => {
                (pending.uninspected_at, self.awaits_other_session) = (Some(shared.now), true);
            }
            Wait::OtherSession | Wait::Link => self.awaits_other_session = true,
            Wait::Release | Wait::Room | Wait::EarlierCall | Wait::Session => {}
        }
        self.queued.push_back(pending);
        shared.wake_soon();
    }

    /// Fails a call with `EIO`.
    pub(super) fn refuse<L: RecoveryTable>(
        &mut self,
        pending: Pending,
        failure: Failure,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let cause = match failure {
            Failure::Void => EioCause::Fenced,
            Failure::Lapse(since) => {
                // The default stands for any session that has ended, whose locks are about to be lost.
                self.failed_lapse = Some(since).filter(|&it| it != Instant::default());
                EioCause::NoPrimary
            }
            Failure::Refused(cause) => {
                let refused = writers.note_refused(&pending.call, pending.role);
                shared.outputs.extend(refused.map(crate::Output::CheckRefusal));
                cause
            }
        };
        self.fail(pending, cause, writers, shared);
    }

    /// Whether a call may still take effect.
    pub(super) fn admit<L: RecoveryTable>(
        &self,
        call: &Call,
        writers: &mut Writers<L>,
        now: Instant,
    ) -> Result<(), EioCause> {
        if let Arrival::Logged(epoch) = call.arrival
            && self.accepts_logged.is_none_or(|(accepted, until)| accepted != epoch || now > until)
        {
            return Err(EioCause::LostWrite);
        }
        if is_unlock(call) { Ok(()) } else { writers.admit(call) }
    }

    /// Until when a call waits for another volume's session, which may have expired `since`. The kernel
    /// keeps other processes out of a directory meanwhile, so its calls do not wait in vain twice.
    fn other_session_deadline(&self, pending: &Pending, since: Instant) -> Instant {
        if self.failed_lapse == Some(since) && pending.role != PageCacheRole::Bypassed {
            since + OTHER_SESSION_WAIT
        } else {
            (pending.arrived + OTHER_SESSION_WAIT).max(since + OTHER_SESSION_GRACE)
        }
    }
}

impl Pending {
    /// Whether the call must not take effect once its process has lost a lock.
    pub(super) fn may_rely_on_locks(&self) -> bool {
        self.id.is_some() && !is_unlock(&self.call) && !matches!(self.call.op, Op::Admin(_))
    }

    /// Whether a reply could show the work of the next holder of the caller's lock in another volume.
    pub(super) fn may_have_read_without_lock<L: RecoveryTable>(
        &self,
        writers: &Writers<L>,
    ) -> bool {
        is_read(&self.call.op)
            && self.may_rely_on_locks()
            && writers.is_in_doubt(&writers.reliant(&self.call, self.serial))
    }
}
