//! The watching node's end of a [subscription](crate::watching).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::{
    CALL_DEADLINE, Epoch, FileId, InodeId, Instant, Journal, NodeId, PageCacheRole, RecoveryTable,
    SharedArea, VolumeId, WatchEvent, WatchStart,
};

use super::barriers::is_change;
use super::{Pending, Route};
use crate::message::{Attempt, Request};
use crate::watching::{FEW_WATCHES, RESEND, WatchNews, WatchRequest, WatchResponse, WatchUpdate};
use crate::{Engine, Output, Shared};

const KEEPALIVE: Duration = Duration::from_millis(500);

/// The most inodes in one update, each of which the primary looks up.
const UPDATE_MAX: usize = 256;

/// How far the clocks of two primaries may differ before an urgent rescan is taken for a routine one.
const SKEW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Watches {
    inodes: BTreeSet<InodeId>,
    /// What the primary has yet to be sent: a watch with its start, or the end of one.
    unsent: BTreeMap<InodeId, Option<WatchStart>>,
    subscription: Option<Subscription>,
    /// The watches that the primary has acknowledged have had every event from before this time.
    up_to_date: Instant,
    /// The kernel has raised no event for a change of its own, which was made after this time if at all.
    unreported_since: Option<Instant>,
    due: Instant,
}

struct Subscription {
    attempt: Attempt,
    with: (Option<NodeId>, Epoch),
    serial: Option<u64>,
    heard: u64,
    updates: u64,
    /// The update that is under way, with the start of each watch that it adds.
    unacknowledged: Option<(WatchUpdate, Vec<WatchStart>)>,
}

impl Watches {
    /// Gives up the subscription, so that every watch is sent again.
    fn resume(&mut self) {
        let Some(lost) = self.subscription.take() else { return };
        let unacknowledged = lost.unacknowledged.into_iter();
        let mut starts: BTreeMap<_, _> = unacknowledged
            .flat_map(|(update, starts)| update.add.into_iter().zip(starts))
            .collect();
        starts.extend(self.unsent.iter().filter_map(|(&inode, &start)| Some((inode, start?))));
        // A new primary does not know when a directory's files were last written, so new watches need a rescan too.
        let start = |&inode| {
            let (WatchStart::Added(at) | WatchStart::Resumed(at)) =
                starts.get(&inode).copied().unwrap_or(WatchStart::Resumed(self.up_to_date));
            (inode, Some(WatchStart::Resumed(at)))
        };
        self.unsent = self.inodes.iter().map(start).collect();
    }

    fn note_unreported(&mut self, since: Instant) {
        if !self.inodes.is_empty() {
            self.unreported_since = Some(self.unreported_since.map_or(since, |it| it.min(since)));
        }
    }

    /// Notes the end of a call that gave an error, and may have been made all the same.
    pub(super) fn note_doubt(&mut self, pending: &Pending) {
        if pending.role != PageCacheRole::Bypassed && is_change(&pending.call.op) {
            self.note_unreported(pending.arrived);
        }
    }

    /// Has every watch sent again for a rescan, and keeps the subscription. The call's own inodes would
    /// not do, since a write does not name its directories, nor a removal its file.
    fn repeat_all(&mut self, since: Instant) {
        for &inode in &self.inodes {
            let start = self.unsent.entry(inode).or_default();
            let (WatchStart::Added(at) | WatchStart::Resumed(at)) =
                start.unwrap_or(WatchStart::Resumed(self.up_to_date));
            *start = Some(WatchStart::Resumed(at.min(since)));
        }
    }
}

/// The rescan that a watch needs, if its inode last changed `age` before the primary answered.
fn rescan(
    inode: InodeId,
    start: WatchStart,
    age: Option<Duration>,
    now: Instant,
) -> Option<WatchEvent> {
    let is_urgent = match (start, age) {
        (WatchStart::Added(at), Some(age)) if age > now - at => return None,
        (WatchStart::Added(_), _) => true,
        // An inode that has just changed is in memory.
        (WatchStart::Resumed(at), age) => age.is_some_and(|age| age <= (now + SKEW) - at),
    };
    Some(WatchEvent::Rescan { inode, is_urgent })
}

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Has the changes to a file or directory reported as [`Output::Watched`], from
    /// cluster version 3 on.
    pub fn watch(&mut self, file: FileId, start: WatchStart) {
        let route = self.routes.entry(file.volume).or_insert_with(|| {
            let mut route = Route::new(file.volume, self.shared.now, self.first_request_id);
            if let Some(row) = self.namespace.row(file.volume) {
                route.follow(row.primary, row.epoch, &mut self.shared);
            }
            route
        });
        route.watch(file.inode, start, &mut self.shared);
        self.deliver_loopback();
    }

    /// Undoes [`Self::watch`].
    pub fn unwatch(&mut self, file: FileId) {
        if let Some(route) = self.routes.get_mut(&file.volume) {
            route.unwatch(file.inode);
        }
    }

    /// Takes word that the mount has given `EIO` for a change that this engine has answered as made.
    pub fn handle_unreported_change(&mut self, volume: VolumeId) {
        if let Some(route) = self.routes.get_mut(&volume) {
            // The call may have waited here, and then its answer in the mount.
            let waited = (2 * CALL_DEADLINE).as_nanos() as u64;
            route.watches.note_unreported(Instant(self.shared.now.0.saturating_sub(waited)));
        }
    }
}

impl Route {
    fn watch(&mut self, inode: InodeId, start: WatchStart, shared: &mut Shared) {
        let watches = &mut self.watches;
        if watches.inodes.insert(inode) {
            watches.unsent.insert(inode, Some(start));
            if watches.subscription.as_ref().is_none_or(|it| it.unacknowledged.is_none()) {
                watches.due = shared.now;
            }
            self.tend_watches(shared);
        }
    }

    fn unwatch(&mut self, inode: InodeId) {
        if self.watches.inodes.remove(&inode) {
            self.watches.unsent.insert(inode, None);
        }
        // The primary forgets a subscription that is not kept alive.
        if self.watches.inodes.is_empty() {
            self.watches = Watches::default();
        }
    }

    pub(super) fn tend_watches(&mut self, shared: &mut Shared) {
        if self.watches.inodes.is_empty() {
            return;
        }
        // The session is what finds the next primary.
        self.keep_session(shared);
        if !self.is_ready() {
            return;
        }
        let with = (self.primary, self.epoch);
        if self.watches.subscription.as_ref().is_none_or(|it| it.with != with) {
            self.watches.resume();
            let attempt = (shared.config.incarnation, self.take_request_id());
            let (serial, unacknowledged) = (None, None);
            self.watches.subscription =
                Some(Subscription { attempt, with, serial, heard: 0, updates: 0, unacknowledged });
            self.watches.due = shared.now;
        }
        // The session is ready, so no change of an earlier one can still be made.
        if let Some(since) = self.watches.unreported_since.take() {
            self.watches.repeat_all(since);
        }
        if shared.now >= self.watches.due {
            self.send_watches(shared);
        }
        shared.wake_at(self.watches.due);
    }

    fn send_watches(&mut self, shared: &mut Shared) {
        let Watches { unsent, subscription: Some(subscription), due, .. } = &mut self.watches
        else {
            return;
        };
        if subscription.unacknowledged.is_none() && !unsent.is_empty() {
            subscription.updates += 1;
            let (mut add, mut starts, mut remove) = (Vec::new(), Vec::new(), Vec::new());
            for (inode, start) in std::iter::from_fn(|| unsent.pop_first()).take(UPDATE_MAX) {
                starts.extend(start);
                if start.is_some() { &mut add } else { &mut remove }.push(inode);
            }
            let update = WatchUpdate { number: subscription.updates, add, remove };
            subscription.unacknowledged = Some((update, starts));
        }
        let Subscription { attempt, heard, .. } = *subscription;
        let update = subscription.unacknowledged.as_ref().map(|it| it.0.clone());
        *due = if update.is_some() { shared.now + RESEND } else { shared.next_period(KEEPALIVE) };
        shared.wake_at(*due);
        let request = WatchRequest { attempt, heard, sent: shared.now, update };
        self.request(Request::Watch(request), shared);
    }

    pub(super) fn handle_watch_response(&mut self, response: WatchResponse, shared: &mut Shared) {
        let WatchResponse { attempt, serial, news } = response;
        let watches = &mut self.watches;
        let Some(subscription) = watches.subscription.as_mut().filter(|it| it.attempt == attempt)
        else {
            return;
        };
        if *subscription.serial.get_or_insert(serial) != serial {
            watches.resume();
            return self.tend_watches(shared);
        }
        let events = match news {
            WatchNews::UpToDate(sent) => return watches.up_to_date = watches.up_to_date.max(sent),
            WatchNews::Events(number, events) if number == subscription.heard => {
                subscription.heard += 1;
                events
            }
            WatchNews::Events(..) => Vec::new(),
            WatchNews::Updated(number, ages) => {
                let Some((update, starts)) =
                    subscription.unacknowledged.take_if(|it| it.0.number == number)
                else {
                    return;
                };
                let are_many = update.add.len() > FEW_WATCHES;
                let routine =
                    |inode| are_many.then_some(WatchEvent::Rescan { inode, is_urgent: false });
                let added = update.add.into_iter().zip(starts).zip(ages);
                added
                    .filter_map(|((it, start), age)| {
                        rescan(it, start, age, shared.now).or_else(|| routine(it))
                    })
                    .collect()
            }
        };
        if !events.is_empty() {
            shared.outputs.push_back(Output::Watched(self.volume, events));
        }
        self.send_watches(shared);
    }
}
