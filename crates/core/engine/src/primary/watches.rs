//! Files that a node's kernel remembers, and the answers that wait for it to forget.
//!
//! A kernel serves some calls from the size and the pages that it last saw, and asks nobody. No
//! lease can be checked there (R10), so a node *watches* the files that are open through its mount.
//! A watch does not hold a change up. The change is made and committed, the watchers are told, and
//! its answer waits until each has put its kernel right, or its session has ended. A change whose
//! author does not wait is waited for by the next fsync or lock instead.
//!
//! Watches are not in the stream. A route names its own to each new primary, and in each new session.
//! Until then its node is in a *grace period*, and counts as watching every file. A handover notes in the
//! stream which nodes watch at all. A takeover need not: no watch outlasts the volume lease.

use std::collections::BTreeMap;

use emberfs_types::{
    FileId, Index, InodeId, Journal, Kind, LockMode, NodeId, Op, Outdated, Role, SharedArea,
};

use super::{Env, Job, Primary};
use crate::Shared;
use crate::message::{Response, Ticket, ToSession};

/// The watches of one file. There are as many of these as files are open on the nodes.
#[derive(Default)]
pub(super) struct Watched {
    by: BTreeMap<NodeId, Watch>,
    waiting: Vec<Waiting>,
}

struct Watch {
    /// The route's latest word that it watches. Only a later one ends that.
    since: Ticket,
    /// The node has been told of a change, so a call that was begun before may be on its way.
    disturbed: bool,
    owed: Option<Owed>,
}

/// The changes that a node has yet to acknowledge, as one.
struct Owed {
    /// None is older than this.
    from: Index,
    all: Outdated,
}

/// That the watchers know of all changes up to one: all of them, or only one.
#[derive(Clone, Copy)]
pub(super) struct Awaited {
    upto: Index,
    only: Option<NodeId>,
}

struct Waiting {
    needs: Awaited,
    shows: Index,
    node: NodeId,
    response: Response,
}

impl Watched {
    fn lags(&self, Awaited { upto, only }: Awaited) -> bool {
        let mut watches = self.by.iter().filter(|&(&node, _)| only.is_none_or(|it| it == node));
        watches.any(|(_, watch)| watch.owed.as_ref().is_some_and(|owed| owed.from <= upto))
    }
}

impl Watch {
    fn owe(&mut self, from: Index, change: Outdated) -> Outdated {
        self.disturbed |= change.foreign;
        let owed = self.owed.get_or_insert(Owed { from, all: change });
        owed.all = owed.all.followed_by(change);
        owed.all
    }
}

impl Primary {
    /// Returns whether the watch is new.
    pub(super) fn watch(&mut self, node: NodeId, inode: InodeId, since: Ticket) -> bool {
        let by = &mut self.watches.entry(inode).or_default().by;
        let is_new = !by.contains_key(&node);
        let watch = by.entry(node).or_insert(Watch { since, disturbed: false, owed: None });
        watch.since = watch.since.max(since);
        is_new
    }

    /// Takes up the watches of an earlier epoch or session. What they have missed is not known.
    pub(super) fn resume_watches<J: Journal, S: SharedArea>(
        &mut self,
        node: NodeId,
        (since, inodes): (Ticket, Vec<InodeId>),
        env: &mut Env<'_, J, S>,
    ) {
        let session = self.sessions[&node].id;
        for inode in inodes {
            let file = self.fs.inode(env.area, inode);
            if matches!(file, Ok(file) if file.is_none_or(|it| it.kind != Kind::File))
                || !self.watch(node, inode, since)
            {
                continue;
            }
            // Without the inode, the kernel is made to ask for it.
            let file = file.ok().flatten();
            let foreign = file.is_none_or(|file| file.writer != session);
            let size = file.map_or(0, |file| file.size);
            let all = Outdated { shrunk: foreign, foreign, ..self.outdated(inode, size) };
            let watched = self.watches.get_mut(&inode).expect("it has just been watched");
            watched.by.get_mut(&node).expect("by this node").owe(Index(0), all);
            self.tell_watcher(node, all, env.shared);
        }
        self.stop_awaiting(node, env.shared);
    }

    /// Whether a node watches any file, or may.
    pub(super) fn is_watcher(&self, node: NodeId) -> bool {
        self.grace_periods.contains_key(&node)
            || self.watches.values().any(|it| it.by.contains_key(&node))
    }

    /// Ends the grace periods of nodes whose watches have run out.
    pub(super) fn expire_grace_periods(&mut self, shared: &mut Shared) {
        for (node, until) in self.grace_periods.clone() {
            if until <= shared.now {
                self.stop_awaiting(node, shared);
            } else {
                shared.wake_at(until);
            }
        }
    }

    fn stop_awaiting(&mut self, node: NodeId, shared: &mut Shared) {
        if self.grace_periods.remove(&node).is_some() {
            for inode in self.watches.keys().copied().collect::<Vec<_>>() {
                self.release_waiting(inode, shared);
            }
        }
    }

    pub(super) fn unwatch(
        &mut self,
        node: NodeId,
        inode: InodeId,
        at: Ticket,
        shared: &mut Shared,
    ) {
        let Some(watched) = self.watches.get_mut(&inode) else { return };
        if watched.by.get(&node).is_some_and(|watch| watch.since < at) {
            watched.by.remove(&node);
            self.release_waiting(inode, shared);
        }
    }

    /// Ends the watches of a node whose session has ended.
    pub(super) fn end_watches(&mut self, node: NodeId, shared: &mut Shared) {
        for inode in self.watches.keys().copied().collect::<Vec<_>>() {
            self.unwatch(node, inode, Ticket::MAX, shared);
        }
    }

    pub(super) fn handle_refreshed(
        &mut self,
        node: NodeId,
        inode: InodeId,
        upto: Index,
        shared: &mut Shared,
    ) {
        let Some(watch) = self.watches.get_mut(&inode).and_then(|it| it.by.get_mut(&node)) else {
            return;
        };
        watch.owed.take_if(|owed| {
            owed.from = owed.from.max(upto.next());
            owed.all.position.index <= upto
        });
        self.release_waiting(inode, shared);
    }

    /// Whether a write may be an append that its kernel placed by an out-of-date file size.
    pub(super) fn may_have_stale_size(&self, job: &Job, size: u64) -> bool {
        let watch = self.watches.get(&job.ask.inode).and_then(|it| it.by.get(&job.node));
        matches!(&job.ask.op, Op::Write(write) if write.offset.is_some_and(|at| at != size))
            && watch.is_some_and(|watch| watch.disturbed)
    }

    pub(super) fn is_refreshing(&self, inode: InodeId) -> bool {
        self.watches.get(&inode).is_some_and(|it| it.lags(Awaited { upto: self.told, only: None }))
    }

    /// Whether a call changes a file under a kernel that it does not come through.
    pub(super) fn outdates_a_kernel(&self, job: &Job) -> bool {
        let is_unaware = |&node: &NodeId| node != job.node || job.ask.role == Role::None;
        job.ask.op.changes_contents()
            && self.watches.get(&job.ask.inode).is_some_and(|it| it.by.keys().any(is_unaware))
    }

    /// Tells the watchers of the change that has just been appended, which left the file with `size`.
    pub(super) fn tell_watchers(&mut self, job: &Job, size: u64, shared: &mut Shared) {
        let mut change = self.outdated(job.ask.inode, size);
        match &job.ask.op {
            Op::Write(write) => {
                let len = write.data.len() as u64;
                change.start = write.offset.unwrap_or(size.saturating_sub(len));
                change.end = change.start + len;
            }
            op => change.shrunk = matches!(op, Op::SetAttr(_)),
        }
        let Some(watched) = self.watches.get_mut(&job.ask.inode) else { return };
        let mut news = Vec::new();
        for (&node, watch) in &mut watched.by {
            // What is still owed may be sent again, and must not bring back an old size.
            if node != job.node || job.ask.role == Role::None {
                news.push((node, watch.owe(change.position.index, change)));
            } else if let Some(owed) = &mut watch.owed {
                owed.all.size = owed.all.size.min(size);
            }
        }
        for (node, all) in news {
            self.tell_watcher(node, all, shared);
        }
    }

    /// Tells again whoever has not acknowledged.
    pub(super) fn remind_watchers(&mut self, shared: &mut Shared) {
        let watches = self.watches.values().flat_map(|watched| &watched.by);
        let owed = watches.filter_map(|(&node, watch)| Some((node, watch.owed.as_ref()?.all)));
        let due = owed.filter(|(_, all)| all.position.index <= self.committed);
        for (node, all) in due.collect::<Vec<_>>() {
            self.tell_watcher(node, all, shared);
        }
    }

    /// The size is shown to processes, so it waits for the commit (R5).
    fn tell_watcher(&mut self, node: NodeId, all: Outdated, shared: &mut Shared) {
        let response = Response::In(self.sessions[&node].id, ToSession::Outdated(all));
        self.hold(all.position.index, node, response, shared);
    }

    fn outdated(&self, inode: InodeId, size: u64) -> Outdated {
        let (file, position) = (FileId { volume: self.volume, inode }, self.position(self.last));
        Outdated { file, size, shrunk: false, foreign: true, start: 0, end: u64::MAX, position }
    }

    /// The changes that the watchers must know of before a call is answered, if they do not yet.
    /// It is asked before the call's own record is appended.
    pub(super) fn awaited_by(&self, job: &Job) -> Option<Awaited> {
        let (watched, has_grace_periods) =
            (self.watches.get(&job.ask.inode), !self.grace_periods.is_empty());
        let lags = |&needs: &Awaited| {
            (has_grace_periods && needs.only.is_none()) || watched.is_some_and(|it| it.lags(needs))
        };
        let told = |only| Some(Awaited { upto: self.told, only }).filter(lags);
        match &job.ask.op {
            // Never delay a write that is already acknowledged: later calls queue behind it.
            _ if job.ask.told => None,
            op if self.outdates_a_kernel(job) || (has_grace_periods && op.changes_contents()) => {
                Some(Awaited { upto: self.last.next(), only: None })
            }
            Op::Lock { lock, .. } if lock.mode == LockMode::Unlocked => None,
            Op::Sync | Op::Lock { .. } => told(None),
            // A kernel that is told of an older size while it waits for this would keep that one.
            Op::GetAttr if job.ask.role == Role::Plain => told(Some(job.node)),
            _ => None,
        }
    }

    /// As [`Self::hold`], and once the watchers know what they need to.
    pub(super) fn respond_after_watchers(
        &mut self,
        job: &Job,
        (needs, shows): (Awaited, Index),
        response: Response,
        shared: &mut Shared,
    ) {
        let watched = self.watches.entry(job.ask.inode).or_default();
        watched.waiting.push(Waiting { needs, shows, node: job.node, response });
        self.release_waiting(job.ask.inode, shared);
    }

    fn release_waiting(&mut self, inode: InodeId, shared: &mut Shared) {
        let watched = self.watches.get_mut(&inode).expect("the caller found it");
        let all = std::mem::take(&mut watched.waiting).into_iter();
        let (waiting, free): (_, Vec<_>) = all.partition(|Waiting { needs, .. }| {
            watched.lags(*needs) || (needs.only.is_none() && !self.grace_periods.is_empty())
        });
        watched.waiting = waiting;
        if watched.by.is_empty() && watched.waiting.is_empty() {
            self.watches.remove(&inode);
        }
        for Waiting { shows, node, response, .. } in free {
            // A watcher may have been let go by a record that is not committed yet.
            self.hold(shows.max(self.last_ending), node, response, shared);
        }
    }
}
