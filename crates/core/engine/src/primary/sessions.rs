//! Sessions at the primary: who is in touch, and what each has already done (R6).
//!
//! A session and its receipts are notes in the stream, so they survive a takeover together with the
//! changes that they describe. A session ends when its node has been silent or deaf for a term,
//! by which time every file lease that it held has run out (R8), or when the node replaces it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Answer, Change, Edit, Index, Instant, Journal, LEASE_TERM, NodeId, NoteKey, Reply, SessionId,
    SharedArea, read_note,
};

use super::backlogs::Owed;
use super::{Env, Job, Primary};
use crate::message::{
    Answered, Ask, Attempt, InSession, Once, Request, Response, SLOTS, Ticket, ToSession,
};

/// The receipt of this slot, beyond the others, is the count of leased writes.
const LEASED_SLOT: u16 = SLOTS;
/// That of this one is whether the next primary must wait for the session to name its watches.
const WATCHER_SLOT: u16 = SLOTS + 1;

/// What the sessions get to make themselves heard after this node has itself been paused.
const WAKING_GRACE: Duration = Duration::from_millis(400);

/// The most calls of one session that are parked or waiting. More are dropped, and sent again.
const IN_HAND_MAX: usize = 4 * SLOTS as usize;

pub(super) struct Session {
    pub id: SessionId,
    attempt: Option<Attempt>,
    expires: Instant,
    /// The latest renewal whose answer the node has said that it got.
    heard: Option<Instant>,
    /// Whether orphans wait for its word. A node that had no session is not waited for until it
    /// shows that it can hear, or a deaf one could put off reclaiming for ever by opening more.
    pub keeps_orphans: bool,
    receipts: BTreeMap<u16, Receipt>,
    /// How many of its leased writes have been applied.
    pub leased: u64,
    pub owed: Owed,
    /// One of them has been refused, or the node has closed the session. So it is only waiting to
    /// be replaced or to expire.
    pub refused: bool,
    /// What the stream says in [`WATCHER_SLOT`].
    pub is_noted_watcher: bool,
    /// Calls taken on and not yet answered.
    pub in_hand: BTreeSet<Ticket>,
}

/// The last call made through a slot.
struct Receipt {
    ticket: Ticket,
    answer: Answer,
}

impl Session {
    /// Without an `attempt`, it is one that an earlier primary opened.
    pub fn new(id: SessionId, attempt: Option<Attempt>, expires: Instant) -> Self {
        let (receipts, in_hand) = Default::default();
        let owed = if attempt.is_some() { Owed::UpTo(0) } else { Owed::Unknown };
        Self {
            id,
            attempt,
            expires,
            heard: None,
            keeps_orphans: true,
            receipts,
            leased: 0,
            owed,
            refused: false,
            is_noted_watcher: false,
            in_hand,
        }
    }

    pub fn restore_receipt(&mut self, slot: u16, note: &[u8]) {
        if slot == LEASED_SLOT {
            self.leased = read_note(note);
        } else if slot == WATCHER_SLOT {
            self.is_noted_watcher = read_note(note);
        } else {
            let (ticket, answer) = read_note(note);
            self.receipts.insert(slot, Receipt { ticket, answer });
        }
    }

    /// Remembers that a call has been executed.
    pub fn record(&mut self, ask: &Ask, answer: &Answer) {
        match ask.once {
            Once::Harmless => {}
            Once::Slot(slot) => {
                self.receipts.insert(slot, Receipt { ticket: ask.ticket, answer: answer.clone() });
            }
            Once::Leased => self.leased = ask.after + 1,
        }
    }

    /// The answer to a call that has been executed before.
    fn earlier_answer(&self, ask: &Ask) -> Option<Answer> {
        match ask.once {
            Once::Harmless => None,
            Once::Slot(slot) => {
                // If the slot has been used since, nobody is waiting for the answer.
                let receipt = self.receipts.get(&slot).filter(|it| it.ticket >= ask.ticket)?;
                Some(receipt.answer.clone())
            }
            Once::Leased => (ask.after < self.leased).then_some(Ok(Reply::Done)),
        }
    }
}

/// The note that tells a later primary that a call has been executed.
pub(super) fn receipt(job: &Job, answer: &Answer) -> Option<Change> {
    let key = |slot| NoteKey::Receipt(job.node, slot);
    match job.ask.once {
        Once::Harmless => None,
        Once::Slot(slot) => Some(Change::put_note(key(slot), &(job.ask.ticket, answer))),
        Once::Leased => Some(Change::put_note(key(LEASED_SLOT), &(job.ask.after + 1))),
    }
}

impl Primary {
    pub(super) fn session_mut(&mut self, node: NodeId, id: SessionId) -> Option<&mut Session> {
        self.sessions.get_mut(&node).filter(|session| session.id == id && !session.refused)
    }

    pub fn handle<J: Journal, S: SharedArea>(
        &mut self,
        node: NodeId,
        request: Request,
        env: &mut Env<'_, J, S>,
    ) {
        let (now, volume) = (env.shared.now, self.volume);
        let (id, request) = match request {
            Request::Open { attempt, replaces, sent } => {
                self.open(node, attempt, replaces, env);
                return self.show_life(node, sent, env);
            }
            Request::In(id, request) => (id, request),
            Request::Search => return,
        };
        let Some(session) = self.session_mut(node, id) else {
            if matches!(request, InSession::Renew { .. }) {
                self.respond(node, Response::In(id, ToSession::Ended), env.shared);
            }
            return;
        };
        match request {
            InSession::Renew { sent, heard, history, backlog, waiting, watched } => {
                let lease = env.replicator.lease(volume);
                // A deaf node can give nothing back, so it is let go like a silent one. But while
                // this primary cannot answer, not hearing proves nothing.
                if Some(heard) > session.heard || now >= lease {
                    session.heard = session.heard.max(Some(heard));
                    session.expires = now + LEASE_TERM;
                }
                let term = lease.min(session.expires) - now;
                let is_first = session.owed == Owed::Unknown;
                if !std::mem::replace(&mut session.keeps_orphans, true) {
                    self.reaper.start_over();
                }
                if !self.accept_backlog(node, backlog) {
                    return self.respond(node, Response::In(id, ToSession::Ended), env.shared);
                }
                self.resolve_heirs(id, &waiting, env);
                if let Some(watched) = watched {
                    if !watched.1.is_empty() && !self.may_begin_watch(node, env) {
                        return;
                    }
                    self.resume_watches(node, watched, env);
                }
                if is_first {
                    self.retry_parked(env);
                }
                if self.holds_lease(env) {
                    let history = history.map(|from| {
                        self.history.iter().copied().filter(|&(epoch, _)| epoch >= from).collect()
                    });
                    let stuck = self.stuck_for(now);
                    let renewed = ToSession::Renewed { sent, term, stuck, history };
                    self.respond(node, Response::In(id, renewed), env.shared);
                }
            }
            InSession::Ask(ask) => self.take_on(Job { node, session: id, ask, arrived: now }, env),
            InSession::Close => session.refused = true,
            InSession::Unwatch(at, inodes) => {
                for inode in inodes {
                    self.unwatch(node, inode, at, env.shared);
                }
            }
            InSession::Refreshed(inode, upto) => {
                self.handle_refreshed(node, inode, upto, env.shared);
            }
            InSession::Return(leases, (since, watched)) => {
                for inode in watched {
                    self.watch(node, inode, since);
                }
                let was_recalling = self.leases.is_recalling();
                for (inode, number) in leases {
                    self.leases.take_back(inode, id, number);
                }
                if was_recalling {
                    self.retry(env);
                }
            }
            InSession::InUse { round, inodes } => {
                self.handle_in_use(id, round, &inodes, env.shared);
            }
        }
    }

    fn take_on<J: Journal, S: SharedArea>(&mut self, job: Job, env: &mut Env<'_, J, S>) {
        let session = self.sessions.get_mut(&job.node).expect("the caller found the session");
        let ticket = job.ask.ticket;
        if session.in_hand.contains(&ticket) {
            return self.handle_repeated_lock(job, env);
        }
        if matches!(job.ask.once, Once::Slot(slot) if slot >= SLOTS) {
            return;
        }
        let earlier = session.earlier_answer(&job.ask);
        if let Some(answer) = earlier.filter(|_| !is_planted(Bug::ApplyResendTwice)) {
            let answered = ToSession::Answered(Answered::plain(&job.ask, answer));
            let response = Response::In(job.session, answered);
            match self.awaited_by(&job) {
                Some(needs) => {
                    env.replicator.urge(self.volume, self.last);
                    self.respond_after_watchers(&job, (needs, self.last), response, env.shared);
                }
                None => self.respond_after(self.last, job.node, response, env),
            }
        } else if session.in_hand.len() < IN_HAND_MAX {
            session.in_hand.insert(ticket);
            if let Some(job) = self.pass_crowd(job, env) {
                self.start(job, env);
            }
        }
    }

    pub(super) fn open<J: Journal, S: SharedArea>(
        &mut self,
        node: NodeId,
        attempt: Attempt,
        replaces: Option<SessionId>,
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
                if let Some(earlier) = earlier.filter(|_| self.is_watcher(node)) {
                    self.grace_periods.entry(node).or_insert(earlier.expires);
                }
                if !self.end_session(node, env) || !self.has_reserve(0, env) {
                    return self.queue_opening(node, (attempt, replaces), env.shared);
                }
                let id = SessionId(self.last.next().0);
                let changes = [Change::put_note(NoteKey::Session(node), &id)].into_iter().collect();
                self.append(Edit { changes, ..Edit::default() }, None, env);
                let session = Session::new(id, Some(attempt), env.shared.now + LEASE_TERM);
                self.sessions.insert(node, Session { keeps_orphans, ..session });
                self.reaper.start_over();
                id
            }
        };
        self.respond_after(Index(session.0), node, Response::Opened { attempt, session }, env);
    }

    /// A node whose session is not committed yet gets no renewals. It would go on failing calls at
    /// once, as it did while this primary was out of its reach.
    fn show_life<J: Journal, S>(&self, node: NodeId, sent: Instant, env: &mut Env<'_, J, S>) {
        let is_undecided = |session: &Session| Index(session.id.0) > self.committed;
        if self.sessions.get(&node).is_some_and(is_undecided) && self.holds_lease(env) {
            let now = env.shared.now;
            let (term, stuck) = (env.replicator.lease(self.volume) - now, self.stuck_for(now));
            self.respond(node, Response::Opening { sent, term, stuck }, env.shared);
        }
    }

    /// Whether a successor would wait for the node, if it is to have one soon.
    pub(super) fn may_begin_watch<J: Journal, S>(
        &mut self,
        node: NodeId,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        self.is_staying() || self.note_watcher(node, true, env)
    }

    /// Tells a successor which nodes to wait for: those in a grace period, and all watchers if the lease is to
    /// be given up early. Returns false if the journal has no room.
    pub(super) fn note_watchers<J: Journal, S>(
        &mut self,
        is_leaving: bool,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        let nodes: Vec<_> = self.sessions.keys().copied().collect();
        nodes.into_iter().all(|node| {
            let awaited =
                self.grace_periods.contains_key(&node) || is_leaving && self.is_watcher(node);
            self.note_watcher(node, awaited, env)
        })
    }

    fn note_watcher<J: Journal, S>(
        &mut self,
        node: NodeId,
        watches: bool,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        if self.sessions[&node].is_noted_watcher != watches && self.has_reserve(0, env) {
            let session = self.sessions.get_mut(&node).expect("the caller found the session");
            session.is_noted_watcher = watches;
            let change = Change::put_note(NoteKey::Receipt(node, WATCHER_SLOT), &watches);
            self.append(Edit { changes: vec![change], ..Edit::default() }, None, env);
        }
        self.sessions[&node].is_noted_watcher || !watches
    }

    /// Ends a node's session, if it has one. Returns false if the journal has no room to say so.
    fn end_session<J: Journal, S: SharedArea>(
        &mut self,
        node: NodeId,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        let Some(session) = self.sessions.get(&node) else { return true };
        let slots = session.receipts.keys().copied().chain([LEASED_SLOT, WATCHER_SLOT]);
        let notes = slots.map(|slot| NoteKey::Receipt(node, slot)).chain([NoteKey::Session(node)]);
        let edit = Edit { changes: notes.map(Change::RemoveNote).collect(), ..Edit::default() };
        if !self.has_reserve(edit.encode().len(), env) {
            return false;
        }
        let id = session.id;
        self.last_ending = self.append(edit, None, env);
        self.sessions.remove(&node);
        self.leases.end_session(id);
        self.end_watches(node, env.shared);
        self.drop_ended_locks();
        self.parked.retain(|job| job.session != id);
        self.lock_waits.retain(|_, wait| wait.job.session != id);
        self.reaper.start_over();
        env.shared.counters.sessions_ended += 1;
        env.shared.wake_at(env.shared.now);
        true
    }

    pub(super) fn expire_sessions<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        let mut expired = Vec::new();
        for (&node, session) in &self.sessions {
            if session.expires <= env.shared.now {
                expired.push(node);
            } else {
                env.shared.wake_at(session.expires);
            }
        }
        for node in expired {
            if !self.end_session(node, env) {
                env.shared.wake_soon();
            }
        }
    }

    /// The silence was this node's own, so the sessions get a chance to be heard.
    pub fn handle_pause(&mut self, now: Instant) {
        for session in self.sessions.values_mut() {
            session.expires = session.expires.max(now + WAKING_GRACE);
        }
    }
}
