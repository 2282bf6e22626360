//! Refuses a lock only once the holder's node has said that the conflicting lock's file is still open.
//!
//! The kernel sends the same request for a file's last `close` as for any other. It then queues the
//! release that ends a `flock` or a lock of the open file description, and lets `close` return without
//! waiting. So a caller can know of the close before the primary does. The release is queued by then, so the
//! primary asks the holder's node, which first reads all that its kernel has queued. The node answers only if
//! the lock stays.
//!
//! The kernel does not say which kind an `fcntl` lock is. So only those of the library are exempt.
//!
//! A parent can likewise know of an exit before the primary does. So it asks in the same way before it refuses to
//! remove a lock file, and the node first takes note of the exits so far.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{InodeId, Instant, LockOwner, Op, SessionId};

use super::{Job, Primary};
use crate::Shared;
use crate::message::{CloseCheck, RequestId, Response, ToSession};

/// How long a call waits for the holder's node, which may be unreachable. It is then refused.
const CHECK_MAX: Duration = Duration::from_millis(250);

/// By the session and the id of the call that waits.
#[derive(Default)]
pub(super) struct CloseChecks(BTreeMap<(SessionId, RequestId), Check>);

struct Check {
    holder: (SessionId, LockOwner),
    is_confirmed: bool,
    until: Instant,
}

impl CloseChecks {
    /// Takes a session's word that it still has the lock.
    pub fn confirm(&mut self, session: SessionId, CloseCheck { owner, call, .. }: CloseCheck) {
        self.0.entry(call).and_modify(|it| it.is_confirmed |= it.holder == (session, owner));
    }
}

impl Primary {
    /// Whether a call would be refused for a lock whose file may have been closed.
    pub(super) fn awaits_close_check(&mut self, job: &Job, shared: &mut Shared) -> bool {
        let (Op::Lock { lock, wait: false } | Op::TestLock(lock)) = job.request.op else {
            return false;
        };
        let holder = self.locks.blocking_open_file(job.request.inode, job.session, lock);
        self.awaits_word(job, job.request.inode, holder, shared)
    }

    /// Whether a call must wait for a holder's node to confirm its lock on `inode`, or that lock file.
    pub(super) fn awaits_word(
        &mut self,
        job: &Job,
        inode: InodeId,
        holder: Option<(SessionId, LockOwner)>,
        shared: &mut Shared,
    ) -> bool {
        let call = (job.session, job.request.request_id);
        let (earlier, until) = (self.locks.close_checks.0.remove(&call), job.arrived + CHECK_MAX);
        let Some(holder @ (session, owner)) = holder else { return false };
        let Some((&node, _)) = self.sessions.iter().find(|(_, it)| it.id == session) else {
            return false;
        };
        let earlier = earlier.filter(|it| it.holder == holder);
        if shared.now >= until || earlier.as_ref().is_some_and(|it| it.is_confirmed) {
            return false;
        }
        if earlier.is_none() {
            self.locks.close_checks.0.retain(|_, it| shared.now < it.until);
            let check = ToSession::CheckClosed(CloseCheck { inode, owner, call });
            self.respond(node, Response::In(session, check), shared);
        }
        self.locks.close_checks.0.insert(call, Check { holder, is_confirmed: false, until });
        true
    }
}
