//! Settles a change that has timed out at its route (R11).
//!
//! A change that has been executed gets its usual reply. Any other fails, and that answer enters the reply
//! cache, so a copy of the request that is still on its way is not executed either. The stream needs no
//! record of this, because a route sends a cancelled change to no later primary.

use emberfs_types::{EioCause, Journal, PageCacheRole, SharedArea};

use super::{Env, Job, Primary};
use crate::message::{Dedup, SLOTS};

impl Primary {
    pub(super) fn cancel<J: Journal, S: SharedArea>(&mut self, job: Job, env: &mut Env<'_, J, S>) {
        let request = &job.request;
        if !matches!(request.dedup, Dedup::Slot(..SLOTS)) {
            return;
        }
        let is_it =
            |it: &Job| (it.session, it.request.request_id) == (job.session, request.request_id);
        let was_waiting = self.parked.remove(is_it)
            || self.unconfirmed.remove(is_it)
            || self.hot_files.remove(request.inode, is_it);
        let session = &self.sessions[&job.node];
        let has_arrived = session.in_progress.contains(&request.request_id)
            || session.earlier_answer(request).is_some();
        if was_waiting || !has_arrived {
            return self.fail(&job, EioCause::Blocked, env);
        }
        // The caller's kernel may have been told that the change has failed.
        if request.role != PageCacheRole::Bypassed && request.op.outdates_kernel() {
            self.invalidate_whole_file(job.node, request.inode, env);
        }
        self.accept(job, env);
    }
}
