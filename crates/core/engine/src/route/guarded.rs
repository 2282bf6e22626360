//! Calls that rely on a lock in another volume, and so must not take effect once that lock is lost (R6).

use std::time::Duration;

use emberfs_types::{Call, Instant, NodeId, Op, PageCacheRole, RecoveryTable};

use super::barriers::{is_change, is_unlock};
use super::calls::is_read;
use super::primary_clock::PrimaryClock;
use super::{Pending, Route, Sent};
use crate::Shared;
use crate::fencing::{GuardTerm, Standing, Writers};

/// How long a call waits for the session that holds its process's lock in another volume. That
/// outlasts a takeover there, and ends before a timeout would count against this volume's primary.
const OTHER_SESSION_WAIT: Duration = Duration::from_secs(2);

/// A call that has waited for its own primary still gives that session this long from its expiry.
const OTHER_SESSION_GRACE: Duration = Duration::from_secs(1);

/// How long a change waits for another volume's renewal. That outlasts a takeover there.
const RENEWAL_WAIT: Duration = Duration::from_millis(3400);

impl Route {
    /// Until when a call waits for another volume's session, which may have expired `since`. The kernel
    /// keeps other processes out of a directory meanwhile, so its calls do not wait in vain twice.
    pub(super) fn other_session_deadline(&self, pending: &Pending, since: Instant) -> Instant {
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

    /// What the caller's locks in other volumes mean for the call just now.
    pub(super) fn standing<L: RecoveryTable>(
        &mut self,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> Standing {
        if !self.may_rely_on_locks() {
            return Standing::Clear;
        }
        match writers.standing(&self.call, shared.now) {
            Standing::Clear if !shared.config.trusts_clock && is_change(&self.call.op) => {
                self.await_renewals(writers, shared)
            }
            standing => standing,
        }
    }

    /// Has a change wait until the locks that its process has in other volumes, or may have inherited,
    /// are confirmed. The clock may have skipped their expiry.
    fn await_renewals<L: RecoveryTable>(
        &mut self,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> Standing {
        let (process, volume) = (self.call.caller.process, self.call.file.volume);
        let others = writers.lock_holders.unconfirmed(process, volume, self.arrived);
        if others.is_empty() {
            return writers.rule_out_inheritance(&self.call, self.last_lock, self.arrived);
        }
        if !std::mem::replace(&mut self.has_asked_for_renewals, true) {
            shared.outputs.extend(others.into_iter().map(crate::Output::Renew));
        }
        Standing::Unsure(self.arrived + RENEWAL_WAIT.saturating_sub(OTHER_SESSION_GRACE))
    }

    /// Whether a reply could show the work of the next holder of the caller's lock in another volume.
    pub(super) fn may_have_read_without_lock<L: RecoveryTable>(
        &self,
        writers: &Writers<L>,
        now: Instant,
    ) -> bool {
        let Call { caller, file, op, .. } = &self.call;
        is_read(op)
            && self.may_rely_on_locks()
            && writers.is_in_doubt(caller.process, file.volume, now)
    }
}

impl Sent {
    pub(super) fn guarded_until(&self) -> Option<GuardTerm> {
        self.guard.as_ref().map(|&(_, until)| until)
    }

    /// Brings the call's guard up to date before it is sent to `primary`. Returns whether the guard had
    /// run out, and now holds again.
    pub(super) fn extend_guard<L: RecoveryTable>(
        &mut self,
        primary: Option<NodeId>,
        clock: &PrimaryClock,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> bool {
        let Some((guarded, term)) = &mut self.guard else { return false };
        if primary != Some(shared.config.node) && self.pending.call.op.mutates() {
            writers.record_guard(self.pending.call.file.volume, guarded);
        }
        let may_be_gone = self.pending.is_abandoned(shared);
        let since = (!shared.config.trusts_clock).then(|| clock.known_since());
        let later = writers.guarded_until(guarded, may_be_gone, shared.now, since);
        let earlier = std::mem::replace(term, later);
        shared.outputs.extend(later.awaits_renewal.map(crate::Output::Renew));
        earlier.until <= shared.now && shared.now < later.until
    }
}
