//! Settles a change that has timed out at its route (R11).
//!
//! A change that has been executed gets its usual reply. Any other fails, and that answer enters the reply
//! cache, so a copy of the request that is still on its way is not executed either. The stream needs no
//! record of this, because a route sends a cancelled change to no later primary.

use emberfs_types::{EioCause, Journal, NodeId, PageCacheRole, SharedArea};

use super::{Env, Job, Primary};
use crate::message::{Dedup, RequestId, Response, SLOTS, ToSession};

impl Primary {
    /// Drops what an earlier daemon has left unanswered in a session that its successor goes on with.
    pub(super) fn drop_before<J: Journal, S>(
        &mut self,
        node: NodeId,
        first: RequestId,
        env: &mut Env<'_, J, S>,
    ) {
        let session = self.sessions.get_mut(&node).expect("the caller found the session");
        session.first_request = session.first_request.max(first);
        session.in_progress.retain(|&it| it >= first);
        let id = session.id;
        let is_left = |it: &Job| it.session == id && it.request.request_id < first;
        while self.parked.remove(is_left) || self.unconfirmed.remove(is_left) {}
        self.hot_files.remove_all(is_left);
        self.respond(node, Response::In(id, ToSession::DroppedBefore(first)), env.shared);
    }

    pub(super) fn cancel<J: Journal, S: SharedArea>(&mut self, job: Job, env: &mut Env<'_, J, S>) {
        let request = &job.request;
        if !matches!(request.dedup, Dedup::Slot(..SLOTS))
            || request.request_id < self.sessions[&job.node].first_request
        {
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
