//! Holds a call back while its process's lock in another volume may have been lost (R6).

use std::time::Duration;

use emberfs_types::{Call, Instant, Op, PageCacheRole, RecoveryTable};

use super::barriers::is_unlock;
use super::calls::is_read;
use super::{Pending, Route};
use crate::Shared;
use crate::fencing::{Standing, Writers};

/// How long a call waits for the session that holds its process's lock in another volume. That
/// outlasts a takeover there, and ends before a timeout would count against this volume's primary.
const OTHER_SESSION_WAIT: Duration = Duration::from_secs(2);

/// A call that has waited for its own primary still gives that session this long from its expiry.
const OTHER_SESSION_GRACE: Duration = Duration::from_secs(1);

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
        &self,
        writers: &mut Writers<L>,
        shared: &Shared,
    ) -> Standing {
        if self.may_rely_on_locks() {
            writers.standing(&self.call, shared.now)
        } else {
            Standing::Clear
        }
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
