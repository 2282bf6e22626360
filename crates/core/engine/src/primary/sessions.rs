//! Sessions at the primary: which nodes are connected, and which of their calls have been applied
//! (R6).
//!
//! A session and its reply cache are metadata entries in the stream, so they survive a takeover
//! together with the changes that they describe. A session ends when its node opens a new one, or
//! when the node has not sent or received for a lease term. By then every file lease that it held
//! has expired (R8).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Answer, Change, Edit, Epoch, Index, Instant, Journal, LATE, MetaKey, NodeId, Op, Reply,
    ServerId, SessionId, SharedArea, Version,
};

use super::losses::Exposure;
use super::replay::Owed;
use super::stored_session::{CachedReply, SessionEntry, SessionKey, put_reply};
use super::{Env, HandoverState, Job, Primary};
use crate::Shared;
use crate::losses::LossNumber;
use crate::message::{
    Attempt, CallReply, CallRequest, Dedup, Grant, InSession, Opening, Past, Request, RequestId,
    Response, SLOTS, ToSession,
};
use crate::open_files::KnownOpen;

/// A call can wait for a whole new term after waiting this long, and still meet its deadline.
const SILENCE_MAX: Duration = Duration::from_millis(400);

/// How long sessions get to renew after this node has itself been paused.
const WAKING_GRACE: Duration = Duration::from_millis(400);

/// The most calls of one session that are parked or waiting. More are dropped, and sent again.
const IN_PROGRESS_MAX: usize = 4 * SLOTS as usize;

#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
pub(super) struct Session {
    pub id: SessionId,
    attempt: Option<Attempt>,
    /// The server that has opened it. If the stream does not say, the one that the map named at the takeover.
    pub server: Option<ServerId>,
    /// Whether the stream has [`SessionEntry::Server`].
    is_server_recorded: bool,
    /// The [id](Past::table_id) of the recovery table in which its node tracks it.
    table_id: Option<u64>,
    expires: Instant,
    /// The latest renewal whose reply the node has confirmed receiving.
    heard: Option<Instant>,
    /// Whether orphans are kept until this session has been asked about them. A node that had no
    /// session is not waited for until it shows that it receives replies. Otherwise a node that can
    /// only send could postpone reclamation for ever by opening new sessions. Nor is a session that
    /// was closed as [unused](InSession::Unused) waited for.
    pub keeps_orphans: bool,
    reply_cache: BTreeMap<u16, CachedReply>,
    pub wants_leases: bool,
    /// How many of its leased writes have been applied.
    pub leased: u64,
    pub owed: Owed,
    /// A leased write has been refused, or the node has closed the session, or the volume may have gone
    /// back in time since it was opened. The session then only waits to be replaced or to expire.
    pub refused: bool,
    /// What the stream says in [`SessionEntry::CallbackHolder`].
    pub is_recorded_holder: bool,
    /// How much of its term was left when the primary of this epoch began a handover. The successor in
    /// that handover need not wait longer for the node's callbacks.
    pub recorded_term: Option<(Epoch, Duration)>,
    /// When that term ends. No renewal goes beyond it during the handover.
    handed_on_until: Instant,
    /// Whether the stream has [`SessionEntry::Closed`].
    pub is_recorded_closed: bool,
    /// The calls that have been accepted and not yet answered.
    pub in_progress: BTreeSet<RequestId>,
    /// See [`InSession::DropBefore`].
    pub first_request: RequestId,
    /// This primary has taken no call from this one on.
    first_untaken: RequestId,
    pub open_files: KnownOpen,
    pub exposure: Exposure,
}

impl Session {
    /// A session without an `attempt` was opened by an earlier primary.
    pub fn new(id: SessionId, attempt: Option<Attempt>, expires: Instant) -> Self {
        let (reply_cache, in_progress) = Default::default();
        let owed = if attempt.is_some() { Owed::UpTo(0) } else { Owed::Unknown };
        Self {
            id,
            attempt,
            server: None,
            is_server_recorded: false,
            table_id: None,
            expires,
            heard: None,
            keeps_orphans: true,
            reply_cache,
            wants_leases: true,
            leased: 0,
            owed,
            refused: false,
            is_recorded_holder: false,
            recorded_term: None,
            handed_on_until: Instant::NEVER,
            is_recorded_closed: false,
            in_progress,
            first_request: 0,
            first_untaken: 0,
            open_files: KnownOpen::default(),
            exposure: Exposure::having_missed(Some(LossNumber::default())),
        }
    }

    pub fn restore(&mut self, entry: SessionEntry) {
        match entry {
            SessionEntry::Reply(slot, reply) => drop(self.reply_cache.insert(slot, reply)),
            SessionEntry::Leased(count) => self.leased = count,
            SessionEntry::CallbackHolder(is_holder) => self.is_recorded_holder = is_holder,
            SessionEntry::Closed(is_closed) => self.is_recorded_closed = is_closed,
            SessionEntry::Table(id) => self.table_id = Some(id),
            SessionEntry::Term(epoch, left) => self.recorded_term = Some((epoch, left)),
            SessionEntry::Missed(missed) => self.exposure.restore_missed(missed),
            SessionEntry::Listed(files) => self.exposure.restore_listed(files),
            SessionEntry::Server(it) => (self.server, self.is_server_recorded) = (Some(it), true),
        }
    }

    /// The entries that the stream may have for this session.
    fn stored_keys(&self) -> impl Iterator<Item = SessionKey> {
        let replies = self.reply_cache.keys().map(|&slot| SessionKey::Reply(slot));
        replies
            .chain([SessionKey::Leased, SessionKey::CallbackHolder])
            .chain(self.is_recorded_closed.then_some(SessionKey::Closed))
            .chain(self.table_id.map(|_| SessionKey::Table))
            .chain(self.is_server_recorded.then_some(SessionKey::Server))
            .chain(self.recorded_term.map(|_| SessionKey::Term))
            .chain([SessionKey::Missed, SessionKey::Listed])
    }

    /// Remembers that a call has been executed.
    pub fn record(&mut self, request: &CallRequest, answer: &Answer) {
        match request.dedup {
            Dedup::Idempotent => {}
            Dedup::Slot(slot) => {
                self.reply_cache.insert(
                    slot,
                    CachedReply { request_id: request.request_id, answer: answer.clone() },
                );
            }
            Dedup::Leased => self.leased = request.after + 1,
        }
    }

    /// The answer to a call that has been executed before.
    pub fn earlier_answer(&self, request: &CallRequest) -> Option<Answer> {
        match request.dedup {
            Dedup::Idempotent => None,
            Dedup::Slot(slot) => {
                // If the slot has been used since, nobody is waiting for the answer.
                let cached_reply =
                    self.reply_cache.get(&slot).filter(|it| it.request_id >= request.request_id)?;
                Some(cached_reply.answer.clone())
            }
            Dedup::Leased => (request.after < self.leased).then_some(Ok(Reply::Done)),
        }
    }
}

/// The metadata entry that tells a later primary that a call has been executed, and with what
/// result.
pub(super) fn cached_reply(job: &Job, answer: &Answer) -> Option<Change> {
    match job.request.dedup {
        Dedup::Idempotent => None,
        Dedup::Slot(slot) => Some(put_reply(job.node, slot, job.request.request_id, answer)),
        Dedup::Leased => Some(SessionEntry::Leased(job.request.after + 1).put(job.node)),
    }
}

impl Primary {
    pub fn has_session(&self, node: NodeId) -> bool {
        self.sessions.contains_key(&node)
    }

    pub(super) fn session_mut(&mut self, node: NodeId, id: SessionId) -> Option<&mut Session> {
        self.sessions.get_mut(&node).filter(|session| session.id == id && !session.refused)
    }

    /// Only the server that the map names may open a node's session, or a daemon without its copies, which names
    /// none. A displaced server may still be using its leases, so its session is left to expire (R13).
    fn concerns_other_server<J: Journal, S>(
        &self,
        node: NodeId,
        request: &Request,
        env: &Env<'_, J, S>,
    ) -> bool {
        let opener = self.sessions.get(&node).and_then(|session| session.server);
        let is_displaced = opener
            .is_some_and(|it| env.replicator.named_server(node).is_some_and(|named| named != it));
        match *request {
            Request::Open { attempt: (sender, _), .. } => {
                let names_none = sender.server() == ServerId::default();
                is_displaced || !(names_none || env.replicator.is_named(node, sender))
            }
            Request::In(..) => is_displaced,
            _ => false,
        }
    }

    #[expect(clippy::too_many_lines, reason = "it has an arm for each request")]
    pub fn handle<J: Journal, S: SharedArea>(
        &mut self,
        node: NodeId,
        request: Request,
        env: &mut Env<'_, J, S>,
    ) {
        if self.concerns_other_server(node, &request, env) {
            if let Request::Open { attempt: (sender, _), .. } = request {
                env.replicator.ask_for_tenure(node, sender);
            }
            return;
        }
        let now = env.shared.now;
        self.note_follower(node, env.shared);
        let (id, request) = match request {
            Request::Open { attempt, replaces, sent, past } => {
                self.settle_past(node, replaces, past);
                self.open(node, (attempt, replaces, past.table_id), env);
                let is_occupied = replaces.is_none()
                    && self.sessions.get(&node).is_some_and(|it| it.attempt != Some(attempt));
                return self.report_opening(node, sent, is_occupied, env);
            }
            Request::Watch(request) => return self.handle_watch(node, request, env),
            Request::In(id, request) => (id, request),
            Request::Following { has_callbacks: false } => {
                return self.stop_awaiting(node, env.shared);
            }
            Request::Search | Request::Following { .. } => return,
        };
        let (lease, is_unconfirmed) = (self.lease(env), self.unconfirmed.is_overdue(now));
        let is_leaving = self.handover == HandoverState::Leaving;
        let Some(session) = self.session_mut(node, id) else {
            if matches!(request, InSession::Renew { .. }) {
                let last = self.last_ended.get(&node).filter(|it| it.0 == id);
                let ended = last.map_or(ToSession::Ended, |it| ToSession::EndedBefore(it.1));
                self.respond(node, Response::In(id, ended), env.shared);
            }
            return;
        };
        let job = |request| Job::new(node, id, request, now);
        match request {
            InSession::Renew { sent, heard, history, replay, waiting, callbacks } => {
                let whole = now + env.shared.lease_term.duration();
                // A node that cannot receive cannot return leases, so its session expires like that
                // of an unreachable node. But while this primary has no lease, or cannot confirm it,
                // it sends no replies, so their absence proves nothing.
                if Some(heard) > session.heard || now >= lease || is_unconfirmed {
                    session.heard = session.heard.max(Some(heard));
                    session.expires = session.expires.max(now + env.shared.session_term.duration());
                }
                let limit = if is_leaving { session.handed_on_until } else { Instant::NEVER };
                let term = lease.min(session.expires).min(limit).min(whole) - now;
                let is_first = session.owed == Owed::Unknown;
                if !std::mem::replace(&mut session.keeps_orphans, true) {
                    self.reaper.start_over();
                }
                if !self.accept_replay(node, replay) {
                    return self.respond(node, Response::In(id, ToSession::Ended), env.shared);
                }
                self.repeat_news(node, env);
                self.resolve_next_holders(id, &waiting, env);
                if let Some(callbacks) = callbacks {
                    if !callbacks.1.is_empty() && !self.may_add_callback(node, env) {
                        return;
                    }
                    self.resume_callbacks(node, callbacks, env);
                }
                if is_first {
                    self.retry_parked(env);
                }
                if self.holds_lease(env) && !self.awaits_fences(node) {
                    let history = history.map(|from| {
                        self.history.iter().copied().filter(|&(epoch, _)| epoch >= from).collect()
                    });
                    let (stuck, space) = (self.commits.stuck_for(now), self.space());
                    let whole = env.shared.lease_term;
                    let renewed = ToSession::Renewed { sent, term, whole, stuck, history, space };
                    self.confirm_renewal(node, Response::In(id, renewed), env);
                }
            }
            InSession::Call(request) => self.accept(job(request), env),
            InSession::WantTag { volume, files, asked } => {
                self.give_tag((node, id), (volume, files), asked, env);
            }
            InSession::Withdraw(tag) => self.withdraw_note((node, id), tag, env.shared),
            InSession::Cancel(request) => self.cancel(job(request), env),
            InSession::DropBefore(first) => self.drop_before(node, first, env),
            InSession::StillOpen(check) => {
                self.locks.close_checks.confirm(id, check);
                self.retry_parked(env);
            }
            InSession::Probes(wait, probes) => self.pass_probes((node, wait), &probes, env.shared),
            InSession::KnowsLosses { upto, has_older_files } => {
                self.note_known_losses(node, upto, has_older_files);
                // This comes before the session's first call, so no file that it opens is ever in doubt.
                if !has_older_files && self.is_staying() {
                    self.end_absence(node, env);
                }
                self.retry_parked(env);
            }
            InSession::Waited(ages) => self.locks.note_earlier_waits(id, &ages, now),
            InSession::WantsNoLeases => session.wants_leases = false,
            InSession::Stopping => self.record_closed(node, env),
            InSession::OpenFiles(report) => session.open_files.take_report(report),
            InSession::Close => self.close(node, env),
            InSession::Unused => {
                session.keeps_orphans = false;
                self.stop_asking(id, env.shared);
                self.close(node, env);
            }
            InSession::DropCallbacks(at, inodes) => {
                for inode in inodes {
                    self.drop_callbacks(node, inode, at, env.shared);
                }
            }
            InSession::InDoubt(since, inodes) => self.callbacks.expect(node, since, inodes),
            InSession::Invalidated(inode, upto) => {
                self.handle_invalidated(node, inode, upto, env.shared);
            }
            InSession::Return(leases, (since, callbacks)) => {
                for inode in callbacks {
                    self.add_callback(node, inode, since);
                }
                let was_recalling = self.leases.is_recalling();
                self.leases.take_returns(id, leases);
                if was_recalling {
                    self.retry(env);
                }
            }
            InSession::InUse { round, inodes } => {
                self.handle_in_use(id, round, &inodes, env.shared);
            }
        }
    }

    /// Notes the files that an answer opens or leases for another node.
    pub(super) fn note_opened(
        &mut self,
        job: &Job,
        answer: &Answer,
        grants: &[Grant],
        shared: &Shared,
    ) {
        if job.node == shared.config.node {
            return;
        }
        let opened = match (&job.request.op, answer) {
            (Op::Open { .. } | Op::Create(_), Ok(Reply::Found(file, _))) => Some(file.inode),
            _ => None,
        };
        let session = self.sessions.get_mut(&job.node).expect("jobs end with their session");
        for inode in grants.iter().map(|grant| grant.inode).chain(opened) {
            session.open_files.note(inode, job.request.request_id);
        }
    }

    pub(super) fn accept<J: Journal, S: SharedArea>(&mut self, job: Job, env: &mut Env<'_, J, S>) {
        let session = self.sessions.get_mut(&job.node).expect("the caller found the session");
        let request_id = job.request.request_id;
        session.first_untaken = session.first_untaken.max(request_id.saturating_add(1));
        if request_id < session.first_request {
            return;
        } else if session.in_progress.contains(&request_id) {
            return self.handle_repeated_lock(job, env);
        }
        if matches!(job.request.dedup, Dedup::Slot(slot) if slot >= SLOTS) {
            return;
        }
        let earlier = session.earlier_answer(&job.request);
        if let Some(answer) = earlier.filter(|_| !is_planted(Bug::ApplyResendTwice)) {
            if let Some(inode) = self.must_reopen(&job, &answer, env.shared) {
                return self.accept(job.into_open(inode), env);
            }
            self.note_opened(&job, &answer, &[], env.shared);
            let reply = ToSession::CallReply(CallReply::plain(&job.request, answer));
            let response = Response::In(job.session, reply);
            match self.awaited_by(&job) {
                Some(needs) => {
                    self.respond_after_invalidations(
                        &job,
                        (needs, self.commits.last()),
                        response,
                        env,
                    );
                }
                None => self.respond_after(self.commits.last(), job.node, response, env),
            }
        } else if session.in_progress.len() < IN_PROGRESS_MAX {
            session.in_progress.insert(request_id);
            if job.request.op.mutates() {
                self.reopen(job.node, env);
            }
            self.confirm_call(job, env);
        }
    }

    /// Notes what may have been lost with a session that its node wants to replace. One that the node has
    /// forgotten is treated as if it had expired.
    fn settle_past(&mut self, node: NodeId, replaces: Option<SessionId>, past: Past) {
        if let Some(session) = self.sessions.get_mut(&node).filter(|it| Some(it.id) == replaces)
            && (session.table_id != Some(past.table_id) || past.has_lost_writes)
        {
            session.exposure.lose_writes();
        }
    }

    pub(super) fn open<J: Journal, S: SharedArea>(
        &mut self,
        node: NodeId,
        opening @ (attempt, replaces, table_id): Opening,
        env: &mut Env<'_, J, S>,
    ) {
        let session = match self.sessions.get(&node) {
            Some(session) if session.attempt == Some(attempt) => session.id,
            Some(session) if Some(session.id) != replaces => {
                let occupied = Response::Occupied { attempt, session: session.id };
                return self.respond_after(Index(session.id.0), node, occupied, env);
            }
            earlier => {
                let keeps_orphans = earlier.is_some_and(|session| session.keeps_orphans);
                let missed = earlier.and_then(|session| session.exposure.missed());
                if let Some(earlier) = earlier.filter(|_| self.holds_callbacks(node)) {
                    self.callbacks.begin_grace_period(node, earlier.expires);
                }
                if !self.end_session(node, env) || !self.has_reserve(0, env) {
                    return self.queue_opening(node, opening, env.shared);
                }
                let id = SessionId(self.commits.last().next().0);
                let mut edit = Edit::of([
                    Change::put_meta(MetaKey::Session(node), &id),
                    SessionEntry::Table(table_id).put(node),
                    SessionEntry::Missed(missed).put(node),
                ]);
                let is_recorded_closed = node == env.shared.config.node;
                if is_recorded_closed {
                    edit.changes.push(SessionEntry::Closed(true).put(node));
                }
                let server = Some(attempt.0.server()).filter(|&it| it != ServerId::default());
                let may_record = env.shared.version >= Version::V6
                    && env.replicator.named_server(node).is_some();
                let recorded = server.filter(|_| may_record);
                edit.changes.extend(recorded.map(|it| SessionEntry::Server(it).put(node)));
                let exposure = Exposure::having_missed(missed);
                self.append(edit, None, env);
                let session = Session::new(
                    id,
                    Some(attempt),
                    env.shared.now + env.shared.session_term.duration(),
                );
                self.sessions.insert(
                    node,
                    Session {
                        server,
                        is_server_recorded: recorded.is_some(),
                        table_id: Some(table_id),
                        keeps_orphans,
                        is_recorded_closed,
                        exposure,
                        ..session
                    },
                );
                self.reaper.start_over();
                env.shared.stop_logging_in(self.volume);
                id
            }
        };
        let opened = Response::Opened { attempt, session };
        self.respond_after(Index(session.0), node, opened, env);
    }

    /// Shows a node that the primary is alive while its session is not committed yet and cannot be
    /// renewed. Otherwise the node would keep failing calls at once, as it did while the primary
    /// was unreachable. The same holds while the node `is_occupied` by a session that it may not replace yet.
    fn report_opening<J: Journal, S>(
        &self,
        node: NodeId,
        sent: Instant,
        is_occupied: bool,
        env: &mut Env<'_, J, S>,
    ) {
        let is_undecided = |session: &Session| Index(session.id.0) > self.commits.committed();
        if (is_occupied || self.sessions.get(&node).is_some_and(is_undecided))
            && self.holds_lease(env)
        {
            let now = env.shared.now;
            let (term, stuck) =
                (env.replicator.lease(self.volume) - now, self.commits.stuck_for(now));
            let whole = env.shared.lease_term;
            self.respond(node, Response::Opening { sent, term, whole, stuck }, env.shared);
        }
    }

    /// Whether the node may register a callback. During a handover, the stream must first tell the
    /// successor to wait for that node.
    pub(super) fn may_add_callback<J: Journal, S>(
        &mut self,
        node: NodeId,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        self.is_staying() || self.record_callback_holder(node, true, env)
    }

    /// Tells a successor which nodes to wait for: those in a grace period, and all with callbacks
    /// if the lease is to be given up early. Returns false if the journal has no room.
    pub(super) fn record_callback_holders<J: Journal, S>(
        &mut self,
        is_leaving: bool,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        let nodes: Vec<_> = self.sessions.keys().copied().collect();
        nodes.into_iter().all(|node| {
            let awaited =
                self.callbacks.is_in_grace_period(node) || is_leaving && self.holds_callbacks(node);
            self.record_callback_holder(node, awaited, env)
                && (!is_leaving || self.record_term(node, env))
        })
    }

    /// Tells the successor how much of a silent node's term is left, so that calls which are waiting for
    /// that node do not start their wait again. Returns false if the journal has no room.
    fn record_term<J: Journal, S>(&mut self, node: NodeId, env: &mut Env<'_, J, S>) -> bool {
        let (session, now) = (&self.sessions[&node], env.shared.now);
        let left = session.expires - now;
        // The node may have renewed since a handover that came to nothing.
        let is_stale = session.recorded_term.is_some_and(|(epoch, _)| epoch == self.epoch);
        if !(is_stale || left + SILENCE_MAX < env.shared.session_term.duration()) {
            return true;
        } else if !self.has_reserve(0, env) {
            return false;
        }
        let term = (self.epoch, left);
        let change = SessionEntry::Term(self.epoch, left).put(node);
        self.append(Edit::of([change]), None, env);
        let session = self.sessions.get_mut(&node).expect("the caller found the session");
        (session.recorded_term, session.handed_on_until) = (Some(term), now + left);
        true
    }

    fn record_callback_holder<J: Journal, S>(
        &mut self,
        node: NodeId,
        callbacks: bool,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        if self.sessions[&node].is_recorded_holder != callbacks && self.has_reserve(0, env) {
            let session = self.sessions.get_mut(&node).expect("the caller found the session");
            session.is_recorded_holder = callbacks;
            let change = SessionEntry::CallbackHolder(callbacks).put(node);
            self.append(Edit::of([change]), None, env);
        }
        self.sessions[&node].is_recorded_holder || !callbacks
    }

    /// Takes a node's word that it has left its session. That still has to expire, and a successor would
    /// take its silence for the loss of any write lease that it may have had.
    fn close<J: Journal, S>(&mut self, node: NodeId, env: &mut Env<'_, J, S>) {
        self.record_closed(node, env);
        self.sessions.get_mut(&node).expect("the caller found the session").refused = true;
    }

    fn record_closed<J: Journal, S>(&mut self, node: NodeId, env: &mut Env<'_, J, S>) {
        let session = &self.sessions[&node];
        let records = !session.is_recorded_closed
            && !self.may_have_leased_writes(session)
            && self.has_reserve(0, env);
        if records {
            let session = self.sessions.get_mut(&node).expect("the caller found the session");
            session.is_recorded_closed = true;
            let change = SessionEntry::Closed(true).put(node);
            self.append(Edit::of([change]), None, env);
        }
    }

    /// Keeps the next loss from concerning more sessions and files than it must.
    pub(super) fn tend_sessions<J: Journal, S>(&mut self, env: &mut Env<'_, J, S>) {
        for node in self.sessions.keys().copied().collect::<Vec<_>>() {
            self.recall_idle_leases(node, env);
            self.end_absence(node, env);
            if node == env.shared.config.node {
                self.record_closed(node, env);
            }
        }
    }

    /// Lets a session have write leases again, once the reason for [`SessionEntry::Closed`] has passed. No lease
    /// leaves before that is committed.
    fn reopen<J: Journal, S>(&mut self, node: NodeId, env: &mut Env<'_, J, S>) {
        if self.sessions[&node].is_recorded_closed
            && node != env.shared.config.node
            && self.has_reserve(0, env)
        {
            let change = Change::RemoveMeta(SessionKey::Closed.of(node));
            let index = self.append(Edit::of([change]), None, env);
            self.commits.set_min_dependency(index);
            let session = self.sessions.get_mut(&node).expect("the caller found the session");
            session.is_recorded_closed = false;
        }
    }

    /// Ends a node's session, if it has one. Returns false if the journal has no space to record
    /// that.
    fn end_session<J: Journal, S: SharedArea>(
        &mut self,
        node: NodeId,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        if !self.record_losses(env) {
            return false;
        }
        let Some(session) = self.sessions.get(&node) else { return true };
        let metadata =
            session.stored_keys().map(|key| key.of(node)).chain([MetaKey::Session(node)]);
        let mut edit = Edit::of(metadata.map(Change::RemoveMeta));
        let losses = self.plan_loss(node, &mut edit, env);
        if !self.has_reserve(edit.encode().len(), env) {
            return false;
        }
        let (id, kept_orphans) = (session.id, session.keeps_orphans);
        self.last_ended.insert(node, (id, session.first_untaken));
        let ending = self.append(edit, None, env);
        self.commits.set_min_dependency(ending);
        self.sessions.remove(&node);
        if let Some(losses) = losses {
            self.announce_loss(losses, env);
        }
        self.leases.end_session(id);
        self.end_callbacks(node, env.shared);
        self.notes.end_session(id, env.shared);
        self.drop_ended_locks();
        self.parked.end_session(id);
        self.locks.end_waits(id);
        if kept_orphans {
            self.reaper.start_over();
        }
        env.shared.counters.sessions_ended += 1;
        env.shared.wake_at(env.shared.now);
        true
    }

    pub(super) fn expire_sessions<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        let mut expired = Vec::new();
        for (&node, session) in &mut self.sessions {
            if session.expires <= env.shared.now {
                session.exposure.lose_writes();
                expired.push(node);
            } else {
                env.shared.wake_at(session.expires);
            }
        }
        for node in expired {
            if self.holds_callbacks(node) || self.leases.is_recalling() {
                self.outage_until = env.shared.now + LATE;
            }
            if !self.end_session(node, env) {
                env.shared.wake_soon();
            }
        }
    }

    /// When the last of the sessions expires that hold up a handover, unless they are renewed.
    pub fn recall_expires(&self) -> Option<Instant> {
        let HandoverState::Recalling(_) = self.handover else { return None };
        let is_awaited = |it: &&Session| self.leases.is_recalling_from(it.id) || it.may_owe();
        self.sessions.values().filter(is_awaited).map(|it| it.expires).max()
    }

    /// This node was itself paused, so the sessions get time to renew.
    pub fn handle_pause(&mut self, now: Instant) {
        for session in self.sessions.values_mut() {
            session.expires = session.expires.max(now + WAKING_GRACE);
        }
    }
}
