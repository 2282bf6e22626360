//! The primary's end of the [subscriptions](crate::watching): it turns edits into events, and sends them
//! once they are committed. Without a subscriber, each hook only tests that a map is empty.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use emberfs_fs::Miss;
use emberfs_types::{
    Answer, Change, Edit, Index, InodeId, Instant, Journal, Kind, NameHint, NodeId, Op,
    PageCacheRole, Place, Reply, SharedArea, Subject, Timestamp, WatchEvent,
};

use super::name_search::NameSearch;
use super::{Env, Job, Primary};
use crate::Shared;
use crate::message::{Attempt, CallRequest, Response};
use crate::watching::{RESEND, WatchNews, WatchRequest, WatchResponse};

/// A subscriber that has been silent for this long is forgotten.
const EXPIRY: Duration = Duration::from_secs(10);
/// Beyond this many queued events, a subscriber only gets a rescan of each inode concerned.
const QUEUE_MAX: usize = 4096;
const BATCH_MAX: usize = 256;
/// Beyond this many names, those of the oldest files are forgotten.
const NAMES_MAX: usize = 1 << 14;
/// Beyond this many searches that wait for the disk, a directory gets a rescan instead.
const SEARCHES_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Watchers {
    subscribers: BTreeMap<NodeId, Subscriber>,
    serials: u64,
    /// The files that have been named or looked up in a watched directory. The names of others are
    /// [searched for](super::name_search) when they change.
    names: BTreeMap<InodeId, Place>,
    searches: BTreeMap<InodeId, NameSearch>,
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

    const fn event(self, subject: Subject) -> WatchEvent {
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
    inodes: BTreeSet<(u32, InodeId)>,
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
        self.inodes.contains(&with_hash(inode))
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

impl Watchers {
    pub fn expire(&mut self, now: Instant) {
        self.subscribers.retain(|_, it| now < it.expires);
        if self.subscribers.is_empty() {
            self.names.clear();
            self.searches.clear();
        }
    }

    /// Must see the answer to every lookup.
    pub fn note_lookup(&mut self, request: &CallRequest, answer: &Answer) {
        if !self.subscribers.is_empty()
            && let (Op::Lookup(name), Ok(Reply::Found(file, _))) = (&request.op, answer)
        {
            self.note_name(file.inode, Place { dir: request.inode, name: name.clone() });
        }
    }

    fn note_name(&mut self, file: InodeId, place: Place) {
        if self.subscribers.values().any(|it| it.watches(place.dir)) {
            if self.names.len() == NAMES_MAX {
                self.names.pop_first();
            }
            self.names.insert(file, place);
        }
    }

    /// Has a write lead the next primary to the name by which its file is known here. The file may have
    /// several names, or be older than hints.
    pub fn correct_hint(&self, file: InodeId, edit: &mut Edit) {
        let Some(place) = self.names.get(&file) else { return };
        for change in &mut edit.changes {
            match change {
                Change::PutInode(id, inode) if *id == file => {
                    inode.note_name(place.dir, &place.name);
                }
                _ => {}
            }
        }
    }

    /// The search for a changed file's name, if its hint leads to a watched directory.
    fn search(&mut self, file: InodeId, edit: &Edit) -> Option<&mut NameSearch> {
        let hint = edit.changes.iter().find_map(|change| match change {
            Change::PutInode(id, inode) if *id == file && inode.links > 0 => inode.name_hint(),
            _ => None,
        })?;
        let range = (hint.dir_hash(), InodeId(0))..=(hint.dir_hash(), InodeId(u64::MAX));
        let watched = self.subscribers.values().flat_map(|it| it.inodes.range(range.clone()));
        let search = NameSearch::new(hint, watched.map(|it| it.1).collect())?;
        Some(self.searches.entry(file).or_insert(search))
    }

    /// Must see every edit of a file or a name, with the index that it is about to get.
    pub fn note_edit(&mut self, index: Index, edit: &Edit, job: Option<&Job>) {
        if self.subscribers.is_empty() {
            return;
        }
        let mut events = self.events_of_names(edit);
        let own_kernel = job.filter(|it| it.request.role != PageCacheRole::Bypassed);
        let own_kernel = own_kernel.map(|it| it.node);
        if let Some(&CallRequest { inode, ref op, .. }) = job.map(|it| &it.request)
            && let Some(changed) = Changed::by(op)
        {
            events.push(changed.event(Subject::Itself(inode)));
            if let Some(place) = self.names.get(&inode) {
                events.push(changed.event(Subject::Named(place.clone())));
            } else if let Some(search) = self.search(inode, edit) {
                search.unreported.insert((changed, own_kernel));
            }
        }
        self.queue(index, &events, own_kernel);
    }

    /// Queues events for their watchers, except at the node whose kernel has raised them.
    fn queue(&mut self, index: Index, events: &[WatchEvent], own_kernel: Option<NodeId>) {
        for (&node, subscriber) in &mut self.subscribers {
            for event in events.iter().filter(|_| own_kernel != Some(node)) {
                if let Some(event) = subscriber.filter(event) {
                    subscriber.push(index, event);
                }
            }
        }
    }

    fn events_of_names(&mut self, edit: &Edit) -> Vec<WatchEvent> {
        let (mut added, mut removed, mut files) = (Vec::new(), None, Vec::new());
        for change in &edit.changes {
            match change {
                Change::PutEntry { dir, name, entry } => {
                    added.push((Place { dir: *dir, name: name.clone() }, *entry));
                }
                Change::RemoveEntry { dir, name } => {
                    removed = Some(Place { dir: *dir, name: name.clone() });
                }
                Change::PutInode(id, inode) if !inode.is_hidden() => files.push((*id, inode.kind)),
                _ => {}
            }
        }
        let places = || added.iter().map(|it| &it.0).chain(&removed);
        if places().next().is_none() {
            return Vec::new();
        }
        // What remains has gained or lost a name.
        files.retain(|&(id, _)| places().all(|place| place.dir != id));
        for (id, _) in &files {
            if self.names.get(id).is_some_and(|known| places().any(|place| place == known)) {
                self.names.remove(id);
            }
        }
        for (place, entry) in &added {
            self.note_name(entry.inode, place.clone());
        }
        let moved = |from: &Place, (to, entry): &(Place, emberfs_types::Entry)| WatchEvent::Moved {
            from: Some(from.clone()),
            to: Some(to.clone()),
            is_directory: entry.kind == Kind::Directory,
        };
        let mut events = match (&added[..], removed) {
            ([], Some(at)) => {
                let is_directory = files.iter().any(|it| it.1 == Kind::Directory);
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
    pub(super) fn handle_watch<J, S: SharedArea>(
        &mut self,
        node: NodeId,
        WatchRequest { attempt, heard, sent, update }: WatchRequest,
        env: &mut Env<'_, J, S>,
    ) {
        let Watchers { subscribers, serials, .. } = &mut self.watchers;
        let subscriber = subscribers.entry(node).or_default();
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
            subscriber.inodes.extend(update.add.iter().copied().map(with_hash));
            update.remove.iter().for_each(|&inode| _ = subscriber.inodes.remove(&with_hash(inode)));
            let age = |&id| match self.fs.inode(env.area, id) {
                Ok(Some(inode)) => Some(between(inode.ctime, env.shared.wall)),
                Ok(None) => Some(Duration::ZERO),
                Err(_) => None,
            };
            let ages = update.add.iter().map(age).collect();
            let last = update.add.iter().map(|&id| self.fs.last_change(id)).max();
            let response = subscriber.wrap(WatchNews::Updated(update.number, ages));
            self.hold(last.unwrap_or_default(), node, response, env.shared);
            // A file with no useful hint is known only by its lookups, which a lease would hide.
            update.add.iter().for_each(|&inode| self.leases.recall_readers(inode));
            self.send_recalls(env.shared);
        } else if subscriber.batch.is_empty() && subscriber.queue.is_empty() {
            let response = subscriber.wrap(WatchNews::UpToDate(sent));
            self.respond(node, response, env.shared);
        }
        self.notify_watchers(env.shared);
    }

    /// Goes on with every search. That must follow each fetch, whose result is kept only for calls.
    pub(super) fn search_for_names<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        for file in self.watchers.searches.keys().copied().collect::<Vec<_>>() {
            self.search_for_name(file, env);
        }
    }

    /// Goes on with the search for a file's name, if there is one, and reports the file's changes at its end.
    pub(super) fn search_for_name<J: Journal, S: SharedArea>(
        &mut self,
        file: InodeId,
        env: &mut Env<'_, J, S>,
    ) {
        let Some(mut search) = self.watchers.searches.remove(&file) else { return };
        let index = self.commits.last();
        let found = match self.watchers.names.get(&file) {
            Some(place) => Ok(Some(place.clone())),
            None => search.advance(file, &self.fs, env.area),
        };
        match found {
            Ok(None) => {}
            Ok(Some(place)) => {
                for (changed, own_kernel) in search.unreported {
                    let event = changed.event(Subject::Named(place.clone()));
                    self.watchers.queue(index, &[event], own_kernel);
                }
                self.watchers.note_name(file, place);
            }
            Err(miss @ Miss::Cold(_)) if self.watchers.searches.len() < SEARCHES_MAX => {
                self.watchers.searches.insert(file, search);
                self.handle_miss(miss, env);
            }
            Err(_) => {
                let rescan = |inode| WatchEvent::Rescan { inode, is_urgent: true };
                self.watchers.queue(index, &search.dirs().map(rescan).collect::<Vec<_>>(), None);
            }
        }
        self.notify_watchers(env.shared);
    }

    /// Sends the events whose changes are committed.
    pub(super) fn notify_watchers(&mut self, shared: &mut Shared) {
        for (&node, subscriber) in &mut self.watchers.subscribers {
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
