//! Fails the fsyncs that would have covered writes which were lost with their lease (R2).
//!
//! A holder's own node fences its processes. An fsync on another node has only the primary to go by,
//! which knows that a write lease was never returned, but not whether anything was written under it.
//! So it fails every fsync that waited for that lease. It also fails the next one, unless the file has been
//! changed since, and the first from each node that had the file open, unless that node has changed it. That node then fails one for
//! each of its other processes (`fencing/owed_errors.rs`). An error counts as given only once its node has
//! acknowledged it, since the reply may be lost, and its caller or its daemon may have died.
//!
//! Those nodes are also *warned* at once, so that each knows which of its descriptors are older than the loss.
//! A node neither changes the file nor gets a write lease on it until it has acknowledged the warning.
//!
//! A metadata entry passes that on to later primaries. Leases themselves are not recorded. So if a
//! holder is lost together with the primary, every file that it was the last to change is suspect, and is
//! named before anybody else changes it.
//!
//! The entry also names the last takeovers. A primary does not know the open files of a node that has no
//! session, and lets changes to them be unstable. So a node that returns is told of a takeover meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use emberfs_fs::Miss;
use emberfs_types::{
    Change, Edit, EioCause, Epoch, InodeId, Instant, Journal, Kind, MetaKey, NodeId, SessionId,
    SharedArea, Undecodable, read_meta,
};

use super::replay::Owed;
use super::{Env, Job, Primary, Session};
use crate::Shared;
use crate::message::{CallReply, RequestId, Response, ToSession};
use crate::open_files::KnownOpen;

/// As many as can be leased at once. Beyond that, those of the earliest loss are forgotten.
const FILES_MAX: usize = 1 << 16;

/// The most files and sessions that the metadata entry names. Further files are known by their session.
const RECORDED_FILES_MAX: usize = 2048;
const SESSIONS_MAX: usize = 64;

/// The most nodes that it names as untold for one file.
const UNTOLD_MAX: usize = 8;

/// The further files whose error has been given are spread over this many pages, each of at most this many
/// files and untold nodes. A page that is out of date or incomplete can only cause another error.
const PAGES: u64 = 64;
const PAGE_MAX: usize = 4096;

/// The most files in one warning.
const WARNING_MAX: usize = 1024;

/// A file, its holder, whether an fsync has failed for it, and the nodes that are still untold.
type RecordedFile = (InodeId, NodeId, SessionId, bool, Vec<NodeId>);

/// The epoch that a takeover began, and the primary that had failed, if that is known to be another node, and had a session.
type Takeover = (Epoch, Option<NodeId>);

/// The files with their holders, the holders whose files are not known, and the last takeovers.
type Entry = (Vec<RecordedFile>, Vec<(NodeId, SessionId)>, [Takeover; 2]);

struct LostLease {
    node: NodeId,
    session: SessionId,
    at: Instant,
    /// The fsyncs that have failed for it, and must fail again if they are resent.
    failed: BTreeSet<(SessionId, RequestId)>,
    /// Whether any node has acknowledged such a failure, under this primary or an earlier one, or has
    /// changed the file.
    is_reported: bool,
    /// The nodes that may have had the file open, and have acknowledged none since.
    untold: BTreeSet<NodeId>,
}

impl LostLease {
    const fn new(node: NodeId, session: SessionId, at: Instant, untold: BTreeSet<NodeId>) -> Self {
        Self { node, session, at, failed: BTreeSet::new(), is_reported: false, untold }
    }
}

#[derive(Default)]
pub(super) struct LostLeases {
    files: BTreeMap<InodeId, LostLease>,
    /// Which node has yet to acknowledge the warning about which of those, and whether it has been sent.
    unwarned: BTreeMap<(NodeId, InodeId), bool>,
    /// The sessions that were lost with leases on unknown files, and when.
    sessions: BTreeMap<SessionId, (NodeId, Instant)>,
    /// The sessions that may have had write leases from the previous primary.
    pub inherited: BTreeSet<SessionId>,
    /// What each node had open when its last session ended. It can open nothing more until it has another.
    pub absent: BTreeMap<NodeId, KnownOpen>,
    /// The last takeover, and the last from a different node.
    takeovers: [Takeover; 2],
    is_unrecorded: bool,
    /// The pages as the stream has them, and those that it has yet to get.
    pages: BTreeMap<u8, Bytes>,
    unrecorded_pages: BTreeMap<u8, Bytes>,
}

impl LostLeases {
    fn insert(&mut self, inode: InodeId, lost: LostLease) {
        for &node in &lost.untold {
            if node == lost.node {
                self.unwarned.remove(&(node, inode));
            } else {
                self.unwarned.insert((node, inode), false);
            }
        }
        self.files.insert(inode, lost);
    }

    pub fn is_unwarned(&self, node: NodeId, inode: InodeId) -> bool {
        self.unwarned.contains_key(&(node, inode))
    }

    /// Loads the metadata entry.
    pub fn restore(&mut self, entry: &[u8]) -> Result<(), Undecodable> {
        let ((files, sessions, takeovers), at): (Entry, _) =
            (read_meta(entry)?, Instant::default());
        for (inode, node, session, is_reported, untold) in files {
            let lost = LostLease::new(node, session, at, untold.into_iter().collect());
            self.insert(inode, LostLease { is_reported, ..lost });
        }
        self.sessions.extend(sessions.into_iter().map(|(node, session)| (session, (node, at))));
        self.takeovers = takeovers;
        Ok(())
    }

    pub fn note_takeover(&mut self, epoch: Epoch, failed: Option<NodeId>) {
        if self.takeovers[0].1 != failed {
            self.takeovers[1] = self.takeovers[0];
        }
        (self.takeovers[0], self.is_unrecorded) = ((epoch, failed), true);
    }

    /// The last takeover in which changes may have been lost that `node` has no record of.
    pub fn last_takeover_for(&self, node: NodeId) -> Epoch {
        self.takeovers[usize::from(self.takeovers[0].1 == Some(node))].0
    }

    /// Notes which files a node changes or locks. If it has been warned, it knows which fsyncs must fail.
    pub fn note_change(&mut self, job: &Job, edit: &Edit) {
        for change in &edit.changes {
            if let Change::PutInode(inode, file) = change
                && file.writer == job.session
                && let Some(lost) = self.files.get_mut(inode)
            {
                // The holder is no longer the last writer, so only the untold are owed anything.
                self.is_unrecorded |= !std::mem::replace(&mut lost.is_reported, true);
                if !self.unwarned.contains_key(&(job.node, *inode)) {
                    self.is_unrecorded |= lost.untold.remove(&job.node);
                }
            }
        }
    }

    /// Loads a page. The metadata entry overrides it.
    pub fn restore_page(&mut self, page: u8, value: Bytes) -> Result<(), Undecodable> {
        for (inode, node, session, is_reported, untold) in read_meta::<Vec<RecordedFile>>(&value)? {
            let lost =
                LostLease::new(node, session, Instant::default(), untold.into_iter().collect());
            if !self.files.contains_key(&inode) {
                self.insert(inode, LostLease { is_reported, ..lost });
            }
        }
        self.pages.insert(page, value);
        Ok(())
    }

    /// The metadata entry, and the pages that have changed.
    fn entry(&self) -> (Entry, BTreeMap<u8, Bytes>) {
        let mut sessions: BTreeMap<_, _> =
            self.sessions.iter().map(|(&id, it)| (id, it.0)).collect();
        let (mut named, mut pages) =
            (Vec::new(), BTreeMap::<u8, (usize, Vec<RecordedFile>)>::new());
        let (reported, unreported): (Vec<_>, Vec<_>) =
            self.files.iter().partition(|it| it.1.is_reported);
        let (settled, partly_told): (Vec<_>, Vec<_>) =
            reported.into_iter().partition(|it| it.1.untold.is_empty());
        for (&inode, lost) in unreported.into_iter().chain(partly_told).chain(settled) {
            // A file that is left out is suspect again if its session is.
            let is_owed = !lost.is_reported || !lost.untold.is_empty();
            if !is_owed && !sessions.contains_key(&lost.session) {
                continue;
            }
            let recorded = || {
                (
                    inode,
                    lost.node,
                    lost.session,
                    lost.is_reported,
                    lost.untold.iter().copied().collect(),
                )
            };
            if named.len() < RECORDED_FILES_MAX && lost.untold.len() <= UNTOLD_MAX {
                named.push(recorded());
                continue;
            }
            sessions.insert(lost.session, lost.node);
            let (size, page) = pages.entry((inode.0 % PAGES) as u8).or_default();
            if lost.is_reported && *size + lost.untold.len() < PAGE_MAX {
                *size += 1 + lost.untold.len();
                page.push(recorded());
            }
        }
        let encode = |page: u8| {
            let files = pages.get(&page).map_or(&[][..], |it| &it.1);
            let value = Bytes::from(postcard::to_stdvec(files).expect("a vector grows"));
            self.pages
                .get(&page)
                .map_or(!files.is_empty(), |it| *it != value)
                .then_some((page, value))
        };
        let changed = (0..PAGES as u8).filter_map(encode).collect();
        let newest = sessions.into_iter().rev().take(SESSIONS_MAX).map(|(id, node)| (node, id));
        ((named, newest.collect(), self.takeovers), changed)
    }

    /// Whether a session may have writes under the previous primary's leases that have not arrived.
    pub(super) fn may_owe(&self, session: &Session) -> bool {
        self.inherited.contains(&session.id)
            && (session.may_have_replay() || session.owed == Owed::PassedOver)
    }
}

impl Primary {
    /// Notes that the writes under the leases of a node's session may never arrive.
    pub(super) fn lose_write_leases<J: Journal, S>(
        &mut self,
        node: NodeId,
        env: &mut Env<'_, J, S>,
    ) {
        let (at, holder) = (env.shared.now, &self.sessions[&node]);
        let session = holder.id;
        for inode in self.leases.written_by(session) {
            let untold = self.openers(inode);
            self.lost_leases.insert(inode, LostLease::new(node, session, at, untold));
            self.lost_leases.is_unrecorded = true;
        }
        let lost = &mut self.lost_leases;
        if lost.may_owe(holder) {
            lost.sessions.insert(session, (node, at));
            lost.is_unrecorded = true;
        }
        while lost.files.len() > FILES_MAX {
            let earliest = lost.files.values().map(|it| it.at).min();
            lost.files.retain(|_, it| Some(it.at) != earliest);
            lost.unwarned.retain(|(_, inode), _| lost.files.contains_key(inode));
        }
        if lost.sessions.len() > SESSIONS_MAX {
            lost.sessions.pop_first();
        }
        self.record_lost_leases(env);
        for node in self.sessions.keys().copied().collect::<Vec<_>>() {
            self.warn(node, env.shared);
        }
    }

    /// The nodes that may have a file open.
    fn openers(&self, inode: InodeId) -> BTreeSet<NodeId> {
        let present = self.sessions.iter().map(|(node, it)| (node, &it.open_files));
        let absent = self.lost_leases.absent.iter().filter(|it| !self.sessions.contains_key(it.0));
        present.chain(absent).filter(|(_, it)| it.may_have(inode)).map(|(&node, _)| node).collect()
    }

    /// Stands for every holder that this primary has passed over. Such a session may yet go on, and then be
    /// lost after all, which must count as another loss. No session has the index of an epoch's start.
    fn passed_over_holder(&self) -> SessionId {
        SessionId(self.history.last().map_or(0, |it| it.1.0))
    }

    /// Names a file that is about to get another last writer, if a holder may have been lost with its lease
    /// together with a primary. Nothing else would show that afterwards.
    pub(super) fn name_suspect(&mut self, inode: InodeId, writer: SessionId) {
        let LostLeases { files, sessions, .. } = &self.lost_leases;
        let was_holder = |it: SessionId| it == writer || self.locks.was_next_holder(inode, it);
        let stand_in = self.passed_over_holder();
        let lost =
            sessions.iter().rfind(|it| was_holder(*it.0)).map(|(&id, &(node, at))| (node, id, at));
        let is_silent = |it: &Session| it.owed == Owed::PassedOver && self.lost_leases.may_owe(it);
        let silent = || self.sessions.iter().find(|(_, it)| is_silent(it) && was_holder(it.id));
        if let Some((node, session, at)) =
            lost.or_else(|| silent().map(|(&node, _)| (node, stand_in, Instant::default())))
            // A full table could not record that a node has been told, so fsyncs would go on failing.
            && files.len() < FILES_MAX / 2
            && files
                .get(&inode)
                .is_none_or(|it| ![session, stand_in].contains(&it.session) && it.at <= at)
        {
            let untold = self.openers(inode);
            self.lost_leases.insert(inode, LostLease::new(node, session, at, untold));
            self.lost_leases.is_unrecorded = true;
        }
    }

    /// As [`Self::name_suspect`], for each file in an edit.
    pub(super) fn name_suspects(&mut self, edit: &Edit, area: &impl SharedArea) {
        if self.lost_leases.sessions.is_empty()
            && !self.sessions.values().any(|it| it.owed == Owed::PassedOver)
        {
            return;
        }
        for change in &edit.changes {
            if let Change::PutInode(inode, file) = change
                && file.kind == Kind::File
                // The plan has just read it, unless it is new.
                && let Ok(Some(before)) = self.fs.inode(area, *inode)
            {
                self.name_suspect(*inode, before.writer);
            }
        }
    }

    /// Sends a node the first of the warnings that it has not acknowledged.
    pub(super) fn warn(&mut self, node: NodeId, shared: &mut Shared) {
        let LostLeases { files, unwarned, .. } = &mut self.lost_leases;
        let mut losses = Vec::new();
        let owed = unwarned.range_mut((node, InodeId(0))..=(node, InodeId(u64::MAX)));
        for (&(_, inode), is_sent) in owed.take(WARNING_MAX) {
            *is_sent = true;
            losses.push((inode, files[&inode].session));
        }
        if !losses.is_empty() {
            let warning = Response::In(self.sessions[&node].id, ToSession::Warning(losses));
            self.respond(node, warning, shared);
        }
    }

    pub(super) fn handle_warned<J: Journal, S: SharedArea>(
        &mut self,
        node: NodeId,
        losses: &[(InodeId, SessionId)],
        env: &mut Env<'_, J, S>,
    ) {
        let LostLeases { files, unwarned, .. } = &mut self.lost_leases;
        let before = unwarned.len();
        for &(inode, holder) in losses {
            if files.get(&inode).is_some_and(|lost| lost.session == holder) {
                unwarned.remove(&(node, inode));
            }
        }
        if unwarned.len() < before {
            self.warn(node, env.shared);
            self.retry_parked(env);
        }
    }

    /// Whether a change must wait until its node has been warned. Otherwise the node would take the
    /// change for one from before the loss.
    pub(super) fn awaits_warning(&mut self, job: &Job, shared: &mut Shared) -> bool {
        let key = (job.node, job.request.inode);
        if !job.request.op.changes_contents() {
            return false;
        } else if self.lost_leases.unwarned.get(&key) == Some(&false) {
            self.warn(job.node, shared);
        }
        self.lost_leases.unwarned.contains_key(&key)
    }

    /// Brings the metadata entry up to date. Returns false if the journal has no room.
    pub(super) fn record_lost_leases<J: Journal, S>(&mut self, env: &mut Env<'_, J, S>) -> bool {
        if self.lost_leases.is_unrecorded {
            let (entry, pages) = self.lost_leases.entry();
            let edit = Edit::of([Change::put_meta(MetaKey::LostLeases, &entry)]);
            if !self.has_reserve(edit.encode().len(), env) {
                return false;
            }
            self.append(edit, None, env);
            (self.lost_leases.is_unrecorded, self.lost_leases.unrecorded_pages) = (false, pages);
        }
        while let Some((&page, value)) = self.lost_leases.unrecorded_pages.first_key_value()
            && self.has_unwanted_room(value.len(), env)
        {
            let change = Change::PutMeta(MetaKey::ReportedLeases(page), value.clone());
            self.append(Edit::of([change]), None, env);
            self.lost_leases.pages.extend(self.lost_leases.unrecorded_pages.pop_first());
        }
        true
    }

    pub(super) fn may_have_leased_writes(&self, session: &Session) -> bool {
        self.leases.written_by(session.id).next().is_some() || self.lost_leases.may_owe(session)
    }

    /// Whether the successor in a handover will know of every lost lease. It takes no session to owe
    /// writes, so each that may must first replay them, or expire.
    pub(super) fn has_settled_lost_leases<J: Journal, S>(
        &mut self,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        !self.sessions.values().any(|it| self.lost_leases.may_owe(it))
            && self.record_lost_leases(env)
    }

    /// Whether an fsync must wait to learn if a silent node has writes to replay. Other calls pass such
    /// a node over, but an fsync would then succeed without those writes.
    pub(super) fn awaits_holder<J: Journal, S: SharedArea>(
        &self,
        job: &Job,
        env: &Env<'_, J, S>,
    ) -> Result<bool, Miss> {
        let inode = job.request.inode;
        for holder in
            self.sessions.values().filter(|it| it.id != job.session && self.lost_leases.may_owe(it))
        {
            if self.locks.was_next_holder(inode, holder.id)
                || self.fs.inode(env.area, inode)?.is_some_and(|file| file.writer == holder.id)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The lost holder of a lease, if an fsync must fail because it may cover writes under that lease.
    pub(super) fn missed_lease<J: Journal, S: SharedArea>(
        &mut self,
        Job { node, session: caller, request, arrived }: &Job,
        env: &Env<'_, J, S>,
    ) -> Result<Option<SessionId>, Miss> {
        let stand_in = self.passed_over_holder();
        let (LostLeases { files, sessions, .. }, inode) = (&mut self.lost_leases, request.inode);
        if sessions.is_empty() && !files.contains_key(&inode) {
            return Ok(None);
        }
        let writer = self.fs.inode(env.area, inode)?.map(|file| file.writer);
        let was_holder =
            |it: SessionId| Some(it) == writer || self.locks.was_next_holder(inode, it);
        if let Some((&session, &(node, at))) = sessions.iter().rfind(|(it, _)| was_holder(**it))
            && files.get(&inode).is_none_or(|lost| {
                let is_named = lost.session == stand_in && writer != Some(session);
                lost.session != session && lost.at <= at && !is_named
            })
        {
            if files.len() >= FILES_MAX {
                return Ok(Some(session));
            }
            let untold = self.sessions.keys().copied().collect();
            self.lost_leases.insert(inode, LostLease::new(node, session, at, untold));
        }
        let Some(lost) = self.lost_leases.files.get_mut(&inode).filter(|lost| lost.node != *node)
        else {
            return Ok(None);
        };
        let call = (*caller, request.request_id);
        let fails = *arrived <= lost.at
            || lost.failed.contains(&call)
            || lost.untold.contains(node)
            || (!lost.is_reported && writer == Some(lost.session));
        lost.failed.extend(fails.then_some(call));
        Ok(fails.then_some(lost.session))
    }

    pub(super) fn report_lost_lease<J: Journal, S>(
        &mut self,
        job: &Job,
        holder: SessionId,
        env: &mut Env<'_, J, S>,
    ) {
        let Job { node, session, ref request, .. } = *job;
        let errno = EioCause::Fenced.report(self.file(request.inode), request.caller.process.pid);
        let report = ToSession::LostLease(CallReply::plain(request, Err(errno)), holder);
        env.shared.counters.executed += 1;
        self.respond_after(self.commits.min_dependency(), node, Response::In(session, report), env);
    }

    /// Takes a node's word that it is telling its processes of a lost lease.
    pub(super) fn handle_loss_noted(&mut self, node: NodeId, inode: InodeId, holder: SessionId) {
        let LostLeases { files, sessions, .. } = &self.lost_leases;
        // The report may have come from an earlier primary.
        if let Some(&(lost_node, at)) = sessions.get(&holder).filter(|_| files.len() < FILES_MAX)
            && !files.contains_key(&inode)
        {
            let untold = self.sessions.keys().copied().collect();
            self.lost_leases.insert(inode, LostLease::new(lost_node, holder, at, untold));
        }
        let LostLeases { files, is_unrecorded, .. } = &mut self.lost_leases;
        if let Some(lost) = files.get_mut(&inode).filter(|lost| lost.session == holder) {
            *is_unrecorded |= lost.untold.remove(&node) || !lost.is_reported;
            lost.is_reported = true;
        }
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("lost-leases")
        .postcard::<Entry>("entry")
        .postcard::<Vec<RecordedFile>>("page")
        .check();
}
