//! Keeps an fsync from succeeding over another machine's lost change (R2).
//!
//! An fsync covers every change to its file that has returned, unless the change was already lost when the
//! descriptor was opened. These rules keep that promise, and `testing/model` checks them:
//!
//! 1. No change returns before its commit while another node has the file open. The exception is a leased
//!    write to a file that the stream *names* for the writer's session: by an exclusive lock, or in a short
//!    list. A file stays named until its lease is back, so an unlock may have to wait for that.
//! 2. After a takeover, an fsync of a named file waits for that session's replay, or for its end.
//! 3. The record that ends a session which may have had leased writes adds a [loss](crate::losses), which
//!    names the files. A node neither opens nor syncs such a file until it has acknowledged the loss.
//! 4. Rule 1 cannot see a node without a session. So every loss and takeover while a node is *away* concerns
//!    all the files that it had open. It counts as away until rule 1 holds for those files again.
//! 5. After `accept-loss`, nobody knows whose confirmed writes are gone. A session is not renewed until its node
//!    has heard of that loss, and so has fenced all its older descriptors.

use std::time::Duration;

use emberfs_lease::GrantReason;
use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Change, Edit, Epoch, InodeId, Journal, Lock, LockMode, MetaKey, NodeId, Op, SharedArea,
};

use super::lost_leases::LostLeases;
use super::replay::Owed;
use super::stored_session::SessionEntry;
use super::waits::Wait;
use super::{Env, Job, Primary, Session};
use crate::Shared;
use crate::losses::{Loss, LossList, LossNews, LossNumber};
use crate::message::{Grant, Response, ToSession};

/// A write lease on a shared file is recalled once it has gone unused for this long. One that came with a lock
/// was granted on a guess, and gets less time.
const SHARED_IDLE: Duration = Duration::from_secs(1);
const LOCKED_IDLE: Duration = Duration::from_millis(150);

/// The most shared files on which a session may have a write lease without a lock.
const LISTED_MAX: usize = 32;

#[derive(Default)]
pub(super) struct Losses {
    list: LossList,
    /// The stream lacks this epoch's takeover, or another of the list's losses.
    is_unrecorded: bool,
    /// The metadata entries of version 2 that the list replaces.
    obsolete: Vec<MetaKey>,
}

impl Losses {
    pub fn restore(&mut self, list: LossList) {
        self.list = list;
    }

    pub fn note_obsolete(&mut self, key: MetaKey) {
        self.obsolete.push(key);
    }

    /// Numbers the losses of which version 2 had yet to warn some node.
    pub fn add_unreported(&mut self, epoch: Epoch, lost: &LostLeases) {
        self.is_unrecorded |= lost.add_unreported(epoch, &mut self.list);
    }

    pub fn add_accepted(&mut self, epoch: Epoch) {
        self.list.add_accepted(epoch);
        self.is_unrecorded = true;
    }
}

/// What a session has to do with losses.
#[derive(Default)]
pub(super) struct Exposure {
    /// The last loss during which its node was away, or `None` while the node still counts as away.
    missed: Option<LossNumber>,
    /// The last loss that its node has acknowledged to this primary.
    known: LossNumber,
    /// Its node has said that it has no descriptor from before the session.
    has_only_new_files: bool,
    /// The shared files on which the stream says that it may have a write lease, apart from those it has locked.
    listed: Vec<InodeId>,
    /// It may have had write leases from the previous primary.
    is_inherited: bool,
    /// The writes under its leases will not arrive.
    is_lost: bool,
}

impl Exposure {
    pub fn having_missed(missed: Option<LossNumber>) -> Self {
        Self { missed, ..Self::default() }
    }

    pub const fn missed(&self) -> Option<LossNumber> {
        self.missed
    }

    pub fn restore_listed(&mut self, listed: Vec<InodeId>) {
        self.listed = listed;
    }

    pub const fn restore_missed(&mut self, missed: Option<LossNumber>) {
        self.missed = missed;
    }

    pub const fn lose_writes(&mut self) {
        self.is_lost = true;
    }

    const fn is_away(&self) -> bool {
        self.missed.is_none() && !self.has_only_new_files
    }
}

impl Session {
    /// Whether it may have writes under the previous primary's leases that have not arrived.
    pub(super) fn may_owe(&self) -> bool {
        self.exposure.is_inherited && (self.may_have_replay() || self.owed == Owed::PassedOver)
    }
}

impl Primary {
    /// Notes that this epoch began with a takeover. A handover would have recalled every lease.
    pub(super) fn note_takeover(&mut self, failed: Option<NodeId>) {
        // A primary that was away when it won may not have recorded that takeover, and must be told of this one.
        let was_present =
            |node: &NodeId| self.sessions.get(node).is_some_and(|it| !it.exposure.is_away());
        self.losses.list.add_takeover(self.epoch, failed.filter(was_present));
        self.losses.is_unrecorded = true;
        for session in self.sessions.values_mut() {
            session.exposure.is_inherited = !session.is_recorded_closed;
        }
    }

    /// Whether an operator has accepted a loss since the list last changed.
    pub(super) fn lacks_accepted_loss<J: Journal, S>(&self, env: &Env<'_, J, S>) -> bool {
        let accepted = env.replicator.accepted_losses(self.volume).pop();
        accepted > Some(self.losses.list.last().epoch)
    }

    /// Whether a node has yet to fence the descriptors that are older than an accepted loss.
    pub(super) fn awaits_fences(&self, node: NodeId) -> bool {
        let Exposure { known, has_only_new_files, .. } = self.sessions[&node].exposure;
        !has_only_new_files && self.losses.list.unknown_to(node, known).any(Loss::is_accepted)
    }

    /// Whether an fsync on another node could have to cover a change to the file that this node makes now.
    pub fn may_be_open_elsewhere(&self, inode: InodeId, shared: &Shared) -> bool {
        let mut others = self.sessions.iter().filter(|&(&node, _)| node != shared.config.node);
        // A session whose end is not committed could go on after a takeover, and would not count as away.
        self.commits.min_dependency() > self.commits.committed()
            || others.any(|(_, it)| it.open_files.may_have(inode))
    }

    fn may_be_open_on<J, S>(&self, node: NodeId, inode: InodeId, env: &Env<'_, J, S>) -> bool {
        if node == env.shared.config.node {
            env.handles.is_open(self.file(inode))
        } else {
            self.sessions[&node].open_files.may_have(inode)
        }
    }

    /// Whether any node with a session, other than `holder`, may have the file open.
    fn is_shared<J, S>(&self, inode: InodeId, holder: NodeId, env: &Env<'_, J, S>) -> bool {
        self.sessions.keys().any(|&node| node != holder && self.may_be_open_on(node, inode, env))
    }

    /// Whether the stream shows that a session may have the write lease on a file.
    fn is_named(&self, inode: InodeId, holder: &Session) -> bool {
        holder.exposure.listed.contains(&inode) || self.locks.is_exclusive(inode, holder.id, None)
    }

    /// Grants the write lease on the file that a call writes. A shared file is named in that write's own edit, whose
    /// commit the grant waits for in any case.
    pub(super) fn lease_with_write<J, S: SharedArea>(
        &mut self,
        job: &Job,
        edit: &mut Edit,
        env: &mut Env<'_, J, S>,
    ) -> Option<Grant> {
        let (inode, session) = (job.request.inode, &self.sessions[&job.node]);
        let must_list = self.is_shared(inode, job.node, env) && !self.is_named(inode, session);
        if must_list && session.exposure.listed.len() == LISTED_MAX {
            return None;
        }
        let attributes = edit.changes.iter().find_map(|change| match *change {
            Change::PutInode(changed, attributes) if changed == inode => Some(attributes),
            _ => None,
        })?;
        let grant = self.grant(job, inode, attributes, GrantReason::Write, env)?;
        if must_list {
            edit.changes.push(self.change_list(job.node, |listed| listed.push(inode)));
        }
        Some(grant)
    }

    fn change_list(&mut self, node: NodeId, change: impl FnOnce(&mut Vec<InodeId>)) -> Change {
        let session = self.sessions.get_mut(&node).expect("the caller found the session");
        change(&mut session.exposure.listed);
        SessionEntry::Listed(session.exposure.listed.clone()).put(node)
    }

    /// Has an unlock or a downgrade wait, while its lock is the stream's only sign of leased writes.
    pub(super) fn admit_unlock<J, S>(
        &mut self,
        job: &Job,
        lock: Lock,
        env: &Env<'_, J, S>,
    ) -> Result<(), Wait> {
        let inode = job.request.inode;
        let may_owe = self.sessions[&job.node].may_owe();
        let has_lease = self.leases.writer(inode) == Some(job.session);
        if (may_owe || has_lease)
            && lock.mode != LockMode::Exclusive
            && !self.sessions[&job.node].exposure.listed.contains(&inode)
            && self.locks.is_exclusive(inode, job.session, Some(lock.owner))
        {
            Wait::Replay.when(may_owe)?;
            if self.is_shared(inode, job.node, env) {
                self.leases.recall(inode, job.session);
                return Err(Wait::Recall);
            }
        }
        Ok(())
    }

    /// Recalls a node's idle write leases on shared files, whose loss would fail other nodes' fsyncs in vain.
    /// The files whose leases are back are taken off its list.
    pub(super) fn recall_idle_leases<J: Journal, S>(
        &mut self,
        node: NodeId,
        env: &mut Env<'_, J, S>,
    ) {
        let holder = self.sessions[&node].id;
        let listed = self.sessions[&node].exposure.listed.clone();
        for (inode, used) in self.leases.last_writes_of(holder) {
            let limit = if listed.contains(&inode) { SHARED_IDLE } else { LOCKED_IDLE };
            if env.shared.now - used >= limit && self.is_shared(inode, node, env) {
                self.leases.recall(inode, holder);
            }
        }
        let (out, back): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|&it| self.leases.writer(it) == Some(holder));
        if !back.is_empty() && !self.sessions[&node].may_owe() && self.has_reserve(0, env) {
            let change = self.change_list(node, |listed| *listed = out);
            self.append(Edit::of([change]), None, env);
        }
    }

    /// Whether an fsync must wait to learn if a silent node has writes to replay. Other calls pass such
    /// a node over, but an fsync would then succeed without those writes.
    pub(super) fn awaits_holder(&self, job: &Job) -> bool {
        self.sessions.values().filter(|it| it.may_owe() && it.id != job.session).any(|holder| {
            self.sessions[&job.node].exposure.is_away() || self.is_named(job.request.inode, holder)
        })
    }

    /// Whether a node has yet to acknowledge a loss that names the file.
    pub(super) fn has_news_of(&self, node: NodeId, inode: InodeId) -> bool {
        let known = self.sessions[&node].exposure.known;
        self.losses.list.unknown_to(node, known).any(|loss| loss.names(inode))
    }

    /// Whether a call must wait until its node knows which of its descriptors are older than a loss.
    pub(super) fn awaits_news(&self, job: &Job) -> bool {
        let has_missed_any = || {
            let exposure @ &Exposure { known, missed, .. } = &self.sessions[&job.node].exposure;
            let mut news = self.losses.list.unknown_to(job.node, known);
            news.any(|loss| exposure.is_away() || Some(loss.number) <= missed)
        };
        match job.request.op {
            Op::Sync if has_missed_any() => true,
            Op::Sync | Op::Open { .. } | Op::Create(_) => {
                self.has_news_of(job.node, job.request.inode)
            }
            _ => false,
        }
    }

    /// Tells a node again of the losses that it has not acknowledged, unless that would have to be held.
    pub(super) fn repeat_news<J: Journal, S>(&mut self, node: NodeId, env: &mut Env<'_, J, S>) {
        if self.commits.min_dependency() <= self.commits.committed() {
            self.send_news(node, env);
        }
    }

    /// A session is not lost for good until its end is committed, so the news waits for that.
    fn send_news<J: Journal, S>(&mut self, node: NodeId, env: &mut Env<'_, J, S>) {
        let Session { id, exposure: Exposure { known, missed, .. }, .. } = self.sessions[&node];
        let list = &self.losses.list;
        if known < list.last() {
            let missed = missed.unwrap_or(list.last());
            let news = LossNews { after: known, losses: list.after(known), missed };
            let response = Response::In(id, ToSession::Losses(news));
            self.respond_after(self.commits.min_dependency(), node, response, env);
        }
    }

    /// Takes a node's [acknowledgement](crate::message::InSession::KnowsLosses).
    pub(super) fn note_known_losses(
        &mut self,
        node: NodeId,
        upto: LossNumber,
        has_older_files: bool,
    ) {
        let session = self.sessions.get_mut(&node).expect("the caller found the session");
        (session.exposure.known, session.exposure.has_only_new_files) = (upto, !has_older_files);
    }

    pub(super) fn may_have_leased_writes(&self, session: &Session) -> bool {
        self.leases.written_by(session.id).next().is_some() || session.may_owe()
    }

    /// Adds a loss to the edit that ends a node's session, if leased writes may go with that. Returns the new
    /// list, which must be given to [`Self::announce_loss`] once the edit has been appended.
    pub(super) fn plan_loss<J, S>(
        &self,
        node: NodeId,
        edit: &mut Edit,
        env: &Env<'_, J, S>,
    ) -> Option<LossList> {
        let session = &self.sessions[&node];
        (session.exposure.is_lost && self.may_have_leased_writes(session)).then_some(())?;
        let mut list = self.losses.list.clone();
        if !is_planted(Bug::HideLostLease) {
            let leased = self.leases.written_by(session.id);
            let mut files: Vec<_> = leased.filter(|&it| self.is_shared(it, node, env)).collect();
            if session.may_owe() {
                files.extend(self.locks.exclusive_files(session.id));
                files.extend(&session.exposure.listed);
            }
            list.add_session(self.epoch, node, files);
            edit.changes.push(Change::put_meta(MetaKey::Losses, &list));
        }
        Some(list)
    }

    pub(super) fn announce_loss<J: Journal, S>(&mut self, list: LossList, env: &mut Env<'_, J, S>) {
        self.losses.list = list;
        for node in self.sessions.keys().copied().collect::<Vec<_>>() {
            self.send_news(node, env);
        }
    }

    /// Brings the stream's list up to date. Returns false if the journal has no room.
    pub(super) fn record_losses<J: Journal, S>(&mut self, env: &mut Env<'_, J, S>) -> bool {
        if !self.losses.is_unrecorded {
            return true;
        }
        let removals = self.losses.obsolete.iter().copied().map(Change::RemoveMeta);
        let edit = Edit::of(removals.chain([Change::put_meta(MetaKey::Losses, &self.losses.list)]));
        if self.has_reserve(edit.encode().len(), env) {
            self.append(edit, None, env);
            self.losses.is_unrecorded = false;
        }
        !self.losses.is_unrecorded
    }

    /// Whether the successor in a handover will know of every loss. It takes no session to owe
    /// writes, so each that may must first replay them, or expire.
    pub(super) fn has_settled_losses<J: Journal, S>(&mut self, env: &mut Env<'_, J, S>) -> bool {
        !self.sessions.values().any(Session::may_owe) && self.record_losses(env)
    }

    /// Records that a node is no longer away, if rule 1 holds for its files. The changes that have returned
    /// before are earlier in the stream, so they are committed if this record is.
    pub(super) fn end_absence<J: Journal, S>(&mut self, node: NodeId, env: &mut Env<'_, J, S>) {
        let Session { refused, ref exposure, .. } = self.sessions[&node];
        if exposure.missed.is_none()
            && !refused
            && (exposure.has_only_new_files || self.clear_files_of(node, env))
            && self.record_losses(env)
            && self.has_reserve(0, env)
        {
            let missed = Some(self.losses.list.last());
            self.append(Edit::of([SessionEntry::Missed(missed).put(node)]), None, env);
            self.sessions.get_mut(&node).expect("it was just found").exposure.missed = missed;
        }
    }

    /// Whether the stream has every returned change to a node's open files, or names the file. The
    /// leases that are in the way are recalled.
    fn clear_files_of<J, S>(&mut self, node: NodeId, env: &Env<'_, J, S>) -> bool {
        // The first report also shows that the node's opening has stopped processes from logging.
        let mut is_clear =
            node == env.shared.config.node || self.sessions[&node].open_files.is_reported();
        let mut logged = env.shared.logging.files_with_writes(self.volume);
        is_clear &= !logged.any(|file| self.may_be_open_on(node, file.inode, env));
        if !is_clear {
            return false;
        }
        let mut recalls = Vec::new();
        for (_, holder) in self.sessions.iter().filter(|&(&other, _)| other != node) {
            is_clear &= !holder.may_owe();
            let is_unknown = |&inode: &InodeId| {
                self.may_be_open_on(node, inode, env) && !self.is_named(inode, holder)
            };
            recalls.extend(
                self.leases.written_by(holder.id).filter(is_unknown).map(|it| (it, holder.id)),
            );
        }
        for &(inode, holder) in &recalls {
            self.leases.recall(inode, holder);
        }
        is_clear && recalls.is_empty()
    }
}
