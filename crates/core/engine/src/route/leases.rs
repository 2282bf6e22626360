//! File leases at their holder: it answers reads from its cache, acknowledges writes at once, and
//! returns leases when they are recalled.

use std::time::Duration;

use emberfs_cache::Topic;
use emberfs_lease::GrantNumber;
use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Answer, Call, FileId, InodeId, Instant, Lock, Op, PageCacheRole, RecoveryTable, Reply, Write,
};

use super::Route;
use crate::Shared;
use crate::fencing::{Unconfirmed, Writers};
use crate::message::{CallRequest, Dedup, Grant, InSession, RequestId};
use crate::primary::lock_files;

/// A leased write smaller than this waits this long for the next call. An update to an index is
/// several of them, and if the first went alone the rest would wait for a second flush.
const SMALL: usize = 1 << 10;
const GROUP_COMMIT_DELAY: Duration = Duration::from_micros(500);

/// An unused lease is given back after this long. If this node then dies, it delays nobody.
pub(super) const IDLE: Duration = Duration::from_secs(3);

impl Route {
    /// Answers a call without the primary, if a lease allows it.
    pub(super) fn answer_under_lease<L: RecoveryTable>(
        &mut self,
        call: &Call,
        role: PageCacheRole,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> Option<Answer> {
        if self.cache.len() == 0
            || (shared.now >= self.liveness.valid_until() && !is_planted(Bug::SkipLeaseCheck))
        {
            return None;
        }
        if let Op::Write(write) = &call.op {
            return self.write_under_lease(call, write, role, writers, shared).map(Ok);
        }
        let answer = self.cache.answer(call, shared.now)?;
        if self.may_show_abandoned_lock(call, &answer, shared)
            || crate::watching::is_upgrade(&call.op, role, &answer)
        {
            return None;
        }
        shared.counters.lease_hits += 1;
        Some(answer)
    }

    /// Only the primary knows when another session's lock file is abandoned. This session's outlasts its leases.
    fn may_show_abandoned_lock(&self, call: &Call, answer: &Answer, shared: &Shared) -> bool {
        let Ok(Reply::Found(_, file)) = answer else { return false };
        let is_own = |session| lock_files::is_held_by(file, session);
        looks_up_lock_file(call, shared) && !self.session.id().is_some_and(is_own)
    }

    /// The answer that the node's leases give to a call that changes nothing, and when they run out.
    pub fn peek(&mut self, call: &Call, shared: &Shared) -> Option<(Answer, Instant)> {
        let now = shared.now;
        let is_current = self.is_ready()
            && now < self.liveness.valid_until()
            && !self.barriers.has_logged(call.file.inode);
        (is_current && !looks_up_lock_file(call, shared)).then_some(())?;
        // The process may use its entry until then, and the node would not see that.
        let until = self.liveness.valid_until();
        Some((self.cache.answer(call, until)?, until))
    }

    fn write_under_lease<L: RecoveryTable>(
        &mut self,
        call: &Call,
        write: &Write,
        role: PageCacheRole,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> Option<Reply> {
        let size = self.cache.writable_size(call.file.inode)?;
        let end = write.offset.unwrap_or(size).checked_add(write.data.len() as u64)?;
        let has_room = self.leased.has_room(write.data.len());
        let is_durable = write.sync || super::unseen_syncs::must_commit_first(call, shared);
        let outdates_kernel = role == PageCacheRole::Bypassed && self.has_callback(call.file.inode);
        if is_durable || outdates_kernel || write.data.is_empty() || end > Lock::END || !has_room {
            return None;
        }
        let slot = writers.reserve()?;
        writers.leased(slot, Unconfirmed::of(call));
        let request = CallRequest {
            request_id: self.take_request_id(),
            after: self.leased.count(),
            dedup: Dedup::Leased,
            caller: call.caller.clone(),
            inode: call.file.inode,
            op: call.op.clone(),
            role: if role == PageCacheRole::Bypassed { role } else { PageCacheRole::Uncached },
            allow_unstable: false,
            returned: true,
            repeated: false,
            is_by_holder: false,
            reliance: crate::tags::Reliance::None,
            has_callback: self.has_callback(call.file.inode),
        };

        shared.revoke(Topic::File(call.file));
        self.cache.written(request.inode, end, request.request_id, shared.now);
        self.leased.push(request, shared.now);
        if write.data.len() >= SMALL {
            self.ship_deferred(shared);
        } else {
            shared.wake_at(shared.now + GROUP_COMMIT_DELAY);
        }
        shared.counters.leased_writes += 1;
        Some(Reply::Written { end })
    }

    /// Sends the leased writes that were deferred for group commit.
    pub(super) fn ship_deferred(&mut self, shared: &mut Shared) {
        for request in self.leased.take_deferred() {
            self.tell(InSession::Call(request), shared);
        }
    }

    /// If `request_id` is a leased write's, it and those before it are committed.
    pub(super) fn confirm_leased<L: RecoveryTable>(
        &mut self,
        request_id: RequestId,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let mut written = Vec::new();
        for request in self.leased.confirm(request_id) {
            writers.confirm_leased(self.volume);
            written.push(request.inode);
        }
        written.retain(|&inode| self.cache.is_wanted_back(inode));
        self.give_back(written, shared);
    }

    /// Asks for no leases, if this node would only return them. Were it lost before it had, the primary
    /// would have to assume that it had written under them, and fail other nodes' fsyncs.
    pub(super) fn refuse_leases(&self, shared: &mut Shared) {
        if !shared.config.trusts_clock {
            self.tell(InSession::WantsNoLeases, shared);
        }
    }

    /// Takes the leases that came with an answer, and caches what they cover of it. A node whose
    /// clock may stop could not tell when they end, so it returns them all.
    pub(super) fn take_grants(
        &mut self,
        grants: Vec<Grant>,
        current: Option<(&Call, &Answer)>,
        shared: &mut Shared,
    ) {
        if grants.is_empty() {
            return;
        }
        let mut declined = Vec::new();
        let mut covered = None;
        let current = current.filter(|_| shared.config.trusts_clock && !shared.is_stopping);
        // A node that changes a file is no more likely than a reader to come back to it.
        let own = self.session.id().filter(|_| current.is_none_or(|it| !it.0.op.mutates()));
        for grant in grants {
            let is_new = !self.cache.holds(grant.inode);
            if self.cache.accept(&grant, current.is_some(), shared.now) {
                let times = (shared.now, shared.wall);
                if is_new && let Some(end) = self.brief_leases.note(&grant, own, times) {
                    shared.wake_at(end);
                }
                covered = covered.or(current.filter(|(call, _)| call.file.inode == grant.inode));
            } else if !self.cache.holds(grant.inode) {
                declined.push(self.cache.disown(grant.inode, grant.number));
            }
        }
        if let Some((call, answer)) = covered
            && !answer.as_ref().is_ok_and(|it| shared.config.lists_lock_file(it))
        {
            self.cache.fill(call, answer);
        }
        self.send_returns(declined, shared);
        let excess = self.cache.excess(shared.config.cache_bytes / 2);
        self.give_back(excess, shared);
    }

    pub(super) fn handle_recall(&mut self, leases: &[(InodeId, GrantNumber)], shared: &mut Shared) {
        self.ship_deferred(shared);
        let mut returns = Vec::new();
        for &(inode, number) in leases {
            if self.cache.writable_size(inode).is_none() {
                self.brief_leases.note_recall(shared.now);
            }
            returns.extend(self.stop_using_lease(inode, number, shared));
        }
        self.send_returns(returns, shared);
    }

    /// Returns in advance the leases that a change would recall, which saves a round trip.
    pub(super) fn return_leases_touched_by(&mut self, call: &Call, shared: &mut Shared) {
        if self.cache.len() > 0 {
            let touched = self.cache.touched_by(call);
            self.give_back(touched, shared);
        }
    }

    pub(super) fn return_idle_leases(&mut self, shared: &mut Shared) {
        let idle = self.cache.unused_for(IDLE, shared.now);
        self.give_back(idle, shared);
    }

    /// A lease that has meanwhile become a write lease is kept.
    pub(super) fn return_brief_leases(&mut self, shared: &mut Shared) {
        let mut ended = self.brief_leases.take_ended(shared.now);
        ended.retain(|&inode| self.cache.writable_size(inode).is_none());
        self.give_back(ended, shared);
        shared.wake_at(self.brief_leases.deadline());
    }

    pub fn return_all_leases(&mut self, shared: &mut Shared) {
        let all = self.cache.inodes().collect();
        self.give_back(all, shared);
        self.report_stopping(shared);
    }

    /// Tells the primary that a stopping daemon has no leased write left. Its successor in a takeover would
    /// otherwise take this node's silence for the loss of one. The primary checks that for itself.
    pub(super) fn report_stopping(&self, shared: &mut Shared) {
        let is_changing =
            || self.sent.values().any(|it| super::barriers::is_change(&it.pending.call.op));
        if shared.is_stopping && self.leased.is_empty() && !is_changing() {
            self.tell(InSession::Stopping, shared);
        }
    }

    fn give_back(&mut self, mut inodes: Vec<InodeId>, shared: &mut Shared) {
        inodes.retain(|&inode| self.cache.holds(inode));
        let returns = inodes
            .into_iter()
            .filter_map(|it| self.stop_using_lease(it, GrantNumber::default(), shared));
        let returns = returns.collect();
        self.send_returns(returns, shared);
    }

    /// Stops using a lease. It can be returned only when the writes under it are committed (R8);
    /// until then this gives `None`, and it is tried again as they are.
    fn stop_using_lease(
        &mut self,
        inode: InodeId,
        number: GrantNumber,
        shared: &Shared,
    ) -> Option<(InodeId, GrantNumber)> {
        if !is_planted(Bug::SkipRevocationOnReturn) {
            shared.revoke(Topic::File(FileId { volume: self.volume, inode }));
        }
        let oldest = self.leased.iter().next().map(|request| request.request_id);
        if self.cache.want_back(inode, number, oldest) && !is_planted(Bug::MoveLeaseEarly) {
            return None;
        }
        Some(self.cache.disown(inode, number))
    }

    fn send_returns(&mut self, returns: Vec<(InodeId, GrantNumber)>, shared: &mut Shared) {
        if !returns.is_empty() {
            let callbacks = self.callbacks_among(returns.iter().map(|&(inode, _)| inode));
            self.tell(InSession::Return(returns, callbacks), shared);
        }
    }
}

fn looks_up_lock_file(call: &Call, shared: &Shared) -> bool {
    matches!(&call.op, Op::Lookup(name) if shared.config.is_lock_file(name))
}
