//! The primary's end of the [subscriptions](crate::watching): it turns edits into events, and sends them
//! once they are committed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use emberfs_types::{
    Answer, Change, Edit, FileId, Index, Inode, InodeId, Instant, Journal, Kind, NameHint, NodeId,
    Op, PageCacheRole, Place, Reply, SharedArea, Subject, Timestamp, WatchEvent,
};

use super::callbacks::Callbacks;
use super::watched_names::WatchedNames;
use super::{Env, Job, Primary};
use crate::Shared;
use crate::message::{Attempt, CallRequest, Response};
use crate::watching::{FEW_WATCHES, RESEND, WatchNews, WatchRequest, WatchResponse};

/// A subscriber that has been silent for this long is forgotten.
const EXPIRY: Duration = Duration::from_secs(10);
/// Beyond this many queued events, a subscriber only gets a rescan of each inode concerned.
const QUEUE_MAX: usize = 4096;
const BATCH_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Watchers {
    subscribers: Subscribers,
    serials: u64,
    names: WatchedNames,
    last_changes: LastChanges,
}

/// When the files in each directory last changed, which a directory's own times do not show. Directories share
/// 256 entries by their hashes, and `None` stands for all. A false match costs only a rescan.
#[derive(Default)]
struct LastChanges(BTreeMap<Option<u8>, Timestamp>);

impl LastChanges {
    fn note(&mut self, file: &Inode) {
        let dir = match file.links {
            0 => return,
            _ if file.kind == Kind::Directory => Some(NameHint::hash(file.parent)),
            1 => file.name_hint().map(NameHint::dir_hash),
            _ => None,
        };
        let last = self.0.entry(dir.map(|it| it as u8)).or_default();
        *last = file.ctime.max(*last);
    }

    /// The time of the last change that a watch on this inode would have heard of.
    fn of(&self, id: InodeId, inode: &Inode) -> Timestamp {
        let keys = [None, Some(NameHint::hash(id) as u8)];
        let inside = keys.iter().filter_map(|it| self.0.get(it).copied());
        inside.filter(|_| inode.kind == Kind::Directory).fold(inode.ctime, Timestamp::max)
    }
}

/// A primary numbers the watches as they begin.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WatchNumber(u64);

#[derive(Default)]
pub(super) struct Subscribers {
    nodes: BTreeMap<NodeId, Subscriber>,
    last: WatchNumber,
}

impl Subscribers {
    pub const fn last(&self) -> WatchNumber {
        self.last
    }

    pub fn any_on(&self, inode: InodeId) -> bool {
        self.nodes.values().any(|it| it.watches(inode))
    }

    /// The watched directories that a hint may mean.
    pub fn matching(&self, hint: NameHint) -> impl Iterator<Item = InodeId> {
        let range = (hint.dir_hash(), InodeId(0))..=(hint.dir_hash(), InodeId(u64::MAX));
        self.nodes.values().flat_map(move |it| it.inodes.range(range.clone())).map(|it| it.0.1)
    }

    /// The inodes of the watches that began after this one.
    pub fn after(&self, number: WatchNumber) -> impl Iterator<Item = InodeId> {
        let watches = self.nodes.values().flat_map(|it| &it.inodes);
        watches.filter(move |it| *it.1 > number).map(|it| it.0.1)
    }
}

/// What a call has changed in a file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Changed {
    Contents,
    Attributes,
}

impl Changed {
    fn by(op: &Op) -> Option<Self> {
        let attributes = matches!(op, Op::SetAttr(_) | Op::SetXattr(_)).then_some(Self::Attributes);
        op.changes_contents().then_some(Self::Contents).or(attributes)
    }

    pub const fn event(self, subject: Subject) -> WatchEvent {
        match self {
            Self::Contents => WatchEvent::Written(subject),
            Self::Attributes => WatchEvent::Attributes(subject),
        }
    }
}

#[derive(Default)]
struct Subscriber {
    attempt: Attempt,
    serial: u64,
    expires: Instant,
    updates: u64,
    /// Each after its [`NameHint::hash`].
    inodes: BTreeMap<(u32, InodeId), WatchNumber>,
    /// Each event with its record.
    queue: VecDeque<(Index, WatchEvent)>,
    /// The inodes whose events have been dropped, each with the last such record.
    overflowed: BTreeMap<InodeId, Index>,
    /// How many batches have been acknowledged.
    heard: u64,
    /// The batch that is under way, and when it may be sent again.
    batch: Vec<WatchEvent>,
    resend_at: Instant,
}

fn with_hash(inode: InodeId) -> (u32, InodeId) {
    (NameHint::hash(inode), inode)
}

impl Subscriber {
    fn watches(&self, inode: InodeId) -> bool {
        self.inodes.contains_key(&with_hash(inode))
    }

    /// The part of an event that it watches.
    fn filter(&self, event: &WatchEvent) -> Option<WatchEvent> {
        event.inodes().find(|&inode| self.watches(inode))?;
        let mut event = event.clone();
        if let WatchEvent::Moved { from, to, .. } = &mut event {
            for end in [from, to] {
                end.take_if(|it| !self.watches(it.dir));
            }
        }
        Some(event)
    }

    fn push(&mut self, index: Index, event: WatchEvent) {
        if self.queue.len() < QUEUE_MAX {
            self.queue.push_back((index, event));
        } else {
            self.overflowed.extend(event.inodes().map(|inode| (inode, index)));
        }
    }

    /// The next batch, or the last one again, if either is due.
    fn poll(&mut self, committed: Index, now: Instant) -> Option<WatchNews> {
        if self.batch.is_empty() {
            let mut seen = BTreeSet::new();
            let ready =
                self.queue.iter().take_while(|it| it.0 <= committed).take(BATCH_MAX).count();
            let events = self.queue.drain(..ready).map(|(_, event)| event).rev();
            self.batch.extend(events.filter(|it| !it.is_idempotent() || seen.insert(it.clone())));
            self.batch.reverse();
            while self.queue.len() < QUEUE_MAX
                && let Some((inode, index)) = self.overflowed.pop_first()
            {
                self.queue.push_back((index, WatchEvent::Rescan { inode, is_urgent: true }));
            }
        } else if now < self.resend_at {
            return None;
        }
        self.resend_at = now + RESEND;
        (!self.batch.is_empty()).then(|| WatchNews::Events(self.heard, self.batch.clone()))
    }

    const fn wrap(&self, news: WatchNews) -> Response {
        Response::Watch(WatchResponse { attempt: self.attempt, serial: self.serial, news })
    }
}

/// A file as an edit leaves it.
fn inode_after(edit: &Edit, file: InodeId) -> Option<&Inode> {
    edit.changes.iter().rev().find_map(|change| match change {
        Change::PutInode(id, inode) if *id == file => Some(inode),
        _ => None,
    })
}

/// The node through whose kernel a call has come.
fn kernel_of(job: Option<&Job>) -> Option<NodeId> {
    job.filter(|it| it.request.role != PageCacheRole::Bypassed).map(|it| it.node)
}

/// The files and directories that gain or lose a name in an edit.
fn files_with_new_names(edit: &Edit) -> impl Iterator<Item = (InodeId, &Inode)> {
    let dirs = || {
        edit.changes.iter().filter_map(|change| match change {
            Change::PutEntry { dir, .. } | Change::RemoveEntry { dir, .. } => Some(dir),
            _ => None,
        })
    };
    edit.changes.iter().filter_map(move |change| match change {
        Change::PutInode(id, inode) if dirs().next().is_some() && dirs().all(|dir| dir != id) => {
            Some((*id, inode))
        }
        _ => None,
    })
}

impl Watchers {
    pub fn expire(&mut self, now: Instant) {
        self.subscribers.nodes.retain(|_, it| now < it.expires);
        if self.subscribers.nodes.is_empty() {
            self.names = WatchedNames::default();
        }
    }

    /// Each lookup that this sees may save a search.
    pub fn note_lookup(&mut self, dir: FileId, op: &Op, answer: &Answer) {
        if !self.subscribers.nodes.is_empty()
            && let (Op::Lookup(name), Ok(Reply::Found(file, inode))) = (op, answer)
            && file.volume == dir.volume
        {
            let place = Place { dir: dir.inode, name: name.clone() };
            self.names.add(file.inode, inode, &place, &self.subscribers);
        }
    }

    /// Has a write lead the next primary to the name by which its file is known here. The file may be
    /// older than hints, or have lost the name that its hint led to.
    pub fn correct_hint(&self, file: InodeId, edit: &mut Edit) {
        let Some(place) = self.names.any_name(file) else { return };
        for change in &mut edit.changes {
            match change {
                Change::PutInode(id, inode) if *id == file && inode.name_hint().is_none() => {
                    inode.note_name(place.dir, &place.name);
                }
                _ => {}
            }
        }
    }

    fn note_edit(&mut self, index: Index, edit: &Edit, job: Option<&Job>, callbacks: &Callbacks) {
        if let Some(job) = job.filter(|it| Changed::by(&it.request.op).is_some())
            && let Some(after) = inode_after(edit, job.request.inode)
        {
            self.last_changes.note(after);
        }
        if self.subscribers.nodes.is_empty() {
            return;
        }
        let own_kernel = kernel_of(job);
        let mut events = self.events_of_names(edit);
        if edit.changes.iter().any(|it| matches!(it, Change::RemoveEntry { .. })) {
            files_with_new_names(edit).for_each(|it| self.names.note_move(it.0, own_kernel));
        }
        if let Some(&CallRequest { inode, ref op, .. }) = job.map(|it| &it.request)
            && let Some(changed) = Changed::by(op)
        {
            events.push(changed.event(Subject::Itself(inode)));
            if let Some(after) = inode_after(edit, inode) {
                // A kernel reports a change under the name by which the file was opened.
                let knows_name = own_kernel.filter(|&node| {
                    !callbacks.may_have_old_name(inode, node)
                        && !self.names.was_moved_past(inode, node)
                });
                self.names.report(inode, after, (changed, knows_name), &self.subscribers);
            }
        }
        self.queue(index, &events, own_kernel);
        self.queue_named(index);
    }

    fn queue_named(&mut self, index: Index) {
        for (event, own_kernel) in std::mem::take(&mut self.names.events) {
            self.queue(index, &[event], own_kernel);
        }
    }

    /// Whether a job is a rename through a kernel that watches one of these inodes.
    pub fn would_raise_move(&self, job: &Job, inodes: &[InodeId]) -> bool {
        let subscriber = || self.subscribers.nodes.get(&kernel_of(Some(job))?);
        matches!(job.request.op, Op::Rename { .. })
            && subscriber().is_some_and(|it| inodes.iter().any(|&inode| it.watches(inode)))
    }

    /// Queues events for their watchers, except at the node whose kernel has raised them.
    fn queue(&mut self, index: Index, events: &[WatchEvent], own_kernel: Option<NodeId>) {
        for (&node, subscriber) in &mut self.subscribers.nodes {
            for event in events.iter().filter(|_| own_kernel != Some(node)) {
                if let Some(event) = subscriber.filter(event) {
                    subscriber.push(index, event);
                }
            }
        }
    }

    fn events_of_names(&mut self, edit: &Edit) -> Vec<WatchEvent> {
        let (mut added, mut removed) = (Vec::new(), None);
        for change in &edit.changes {
            match change {
                Change::PutEntry { dir, name, entry } => {
                    added.push((Place { dir: *dir, name: name.clone() }, *entry));
                }
                Change::RemoveEntry { dir, name } => {
                    removed = Some(Place { dir: *dir, name: name.clone() });
                }
                _ => {}
            }
        }
        let places = || added.iter().map(|it| &it.0).chain(&removed);
        if places().next().is_none() {
            return Vec::new();
        }
        let mut files: Vec<_> = files_with_new_names(edit).collect();
        for &(id, _) in &files {
            places().for_each(|place| self.names.remove(id, place));
        }
        files.retain(|it| !it.1.is_hidden());
        for (place, entry) in &added {
            if let Some(inode) = inode_after(edit, entry.inode) {
                self.names.add(entry.inode, inode, place, &self.subscribers);
            }
        }
        let moved = |from: &Place, (to, entry): &(Place, emberfs_types::Entry)| WatchEvent::Moved {
            from: Some(from.clone()),
            to: Some(to.clone()),
            is_directory: entry.kind == Kind::Directory,
        };
        let mut events = match (&added[..], removed) {
            ([], Some(at)) => {
                let is_directory = files.iter().any(|it| it.1.kind == Kind::Directory);
                vec![WatchEvent::Removed { at, is_directory }]
            }
            ([to], Some(from)) => vec![moved(&from, to)],
            ([one, other], None) => vec![moved(&other.0, one), moved(&one.0, other)],
            _ => (added.into_iter())
                .map(|(at, it)| WatchEvent::Created {
                    at,
                    is_directory: it.kind == Kind::Directory,
                })
                .collect(),
        };
        events.extend(files.into_iter().map(|(id, _)| WatchEvent::Attributes(Subject::Itself(id))));
        events
    }
}

impl Primary {
    /// Must see every edit of a file or a name, just before it is appended.
    pub(super) fn note_edit(&mut self, edit: &Edit, job: Option<&Job>) {
        for (file, _) in files_with_new_names(edit) {
            self.callbacks.note_new_names(file, kernel_of(job));
        }
        self.watchers.note_edit(self.commits.last().next(), edit, job, &self.callbacks);
    }

    pub(super) fn handle_watch<J, S: SharedArea>(
        &mut self,
        node: NodeId,
        WatchRequest { attempt, heard, sent, update }: WatchRequest,
        env: &mut Env<'_, J, S>,
    ) {
        let Watchers { subscribers, serials, last_changes, .. } = &mut self.watchers;
        let subscriber = subscribers.nodes.entry(node).or_default();
        if subscriber.serial == 0 || subscriber.attempt != attempt {
            *serials += 1;
            *subscriber = Subscriber { attempt, serial: *serials, ..Subscriber::default() };
        }
        subscriber.expires = env.shared.now + EXPIRY;
        if heard == subscriber.heard + 1 {
            subscriber.heard = heard;
            subscriber.batch.clear();
        }
        if let Some(update) = update.filter(|it| it.number >= subscriber.updates) {
            subscriber.updates = update.number;
            for &inode in &update.add {
                subscribers.last.0 += 1;
                subscriber.inodes.entry(with_hash(inode)).or_insert(subscribers.last);
            }
            update.remove.iter().for_each(|&inode| _ = subscriber.inodes.remove(&with_hash(inode)));
            let age = |&id| match self.fs.inode(env.area, id) {
                Ok(Some(inode)) if update.add.len() > FEW_WATCHES => {
                    Some(between(inode.ctime, env.shared.wall))
                }
                Ok(Some(inode)) => Some(between(last_changes.of(id, &inode), env.shared.wall)),
                Ok(None) => Some(Duration::ZERO),
                Err(_) => None,
            };
            let ages = update.add.iter().map(age).collect();
            let last = update.add.iter().map(|&id| self.fs.last_change(id)).max();
            let response = subscriber.wrap(WatchNews::Updated(update.number, ages));
            self.hold(last.unwrap_or_default(), node, response, env.shared);
        } else if subscriber.batch.is_empty() && subscriber.queue.is_empty() {
            let response = subscriber.wrap(WatchNews::UpToDate(sent));
            self.respond(node, response, env.shared);
        }
        self.notify_watchers(env.shared);
    }

    /// Goes on with every search. That must follow each fetch, whose result is kept only for calls.
    pub(super) fn search_for_names<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        let Watchers { subscribers, names, .. } = &mut self.watchers;
        if names.is_idle() {
            return;
        }
        let misses = names.advance((&self.fs, env.area), subscribers, env.shared.now);
        if let Some(at) = names.next_step(env.shared.now) {
            env.shared.wake_at(at);
        }
        for miss in misses {
            self.handle_miss(miss, env);
        }
        self.watchers.queue_named(self.commits.last());
        self.notify_watchers(env.shared);
    }

    /// Sends the events whose changes are committed.
    pub(super) fn notify_watchers(&mut self, shared: &mut Shared) {
        for (&node, subscriber) in &mut self.watchers.subscribers.nodes {
            if let Some(news) = subscriber.poll(self.commits.committed(), shared.now) {
                let body = crate::message::Body::Response(subscriber.wrap(news));
                shared.send(node, self.volume, self.epoch, body);
            }
        }
    }
}

/// Zero if `later` is not.
fn between(earlier: Timestamp, later: Timestamp) -> Duration {
    let since_1970 = |it: Timestamp| Duration::new(it.seconds.try_into().unwrap_or(0), it.nanos);
    since_1970(later).saturating_sub(since_1970(earlier))
}

#[test]
fn more_unswept_files_than_can_be_kept_give_one_rescan() {
    let (mut watches, mut names, dir) =
        (Subscribers::default(), WatchedNames::default(), InodeId(7));
    watches.last = WatchNumber(1);
    watches.nodes.entry(NodeId(1)).or_default().inodes.insert(with_hash(dir), watches.last);
    let without_hint = Inode::empty(Kind::File, 0, Timestamp::default());
    for file in 100..40_000 {
        names.report(InodeId(file), &without_hint, (Changed::Contents, None), &watches);
    }
    assert_eq!(names.events, [(WatchEvent::Rescan { inode: dir, is_urgent: true }, None)]);
}
