//! The thread that watches the map, and passes its changes on as events.
//!
//! A volume is reported only after the mount points inside it are known. Otherwise a lookup could
//! find a directory that another volume covers. After each listing, the service writes back the
//! node's [known entries](crate::KnownEntries) that the map has lost.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use emberfs_types::{MapEvent, NodeId};
use tracing::{info, warn};

use super::{RETRY_PAUSE, Shared};
use crate::{Entry, Error, Watch};

/// How soon the watcher notices that the service was dropped, or must now watch all volumes.
const WATCH_SLICE: Duration = Duration::from_millis(250);
/// How soon a node repeats a write of its own entry.
const RETRY_AFTER: Duration = Duration::from_secs(1);

impl Shared {
    pub(super) fn follow(&self) {
        let mut watch = None;
        while !self.lock().stopped {
            let Err(error) = self.relay_news(&mut watch) else { continue };
            if matches!(error, Error::Superseded | Error::JournalBehind) {
                self.is_superseded.store(matches!(error, Error::Superseded), Relaxed);
                return (self.wake)();
            }
            if !self.is_down.swap(true, Relaxed) {
                warn!("{error}; reads and fsyncs go on, but takeovers and moves wait for the map");
            }
            // A thief must not be able to hide the list by spoiling the other entries.
            _ = self.map.follow_revocations(&|list| self.relay_revocations([list]));
            thread::sleep(RETRY_PAUSE);
        }
    }

    /// Passes on what a watch reports, until it fails or is no longer the one wanted.
    fn relay_news(&self, last: &mut Option<Box<dyn Watch>>) -> Result<(), Error> {
        let watches_all = self.scope.is_watching_all();
        if watches_all || !last.as_mut().map_or(Ok(false), |watch| watch.resume())? {
            *last = None;
        }
        let watch = match last {
            // A machine that has gone back has lost its connections.
            Some(resumed) => self.check_age().map(|()| resumed)?,
            None => last.insert(self.list((!watches_all).then_some(self.node))?),
        };
        self.keep_tenure(watch.as_ref())?;
        self.withdraw_give_up();
        self.lock().open = true;
        self.submitted.notify_all();
        if self.is_down.swap(false, Relaxed) {
            info!("the map answers again");
        }
        while !self.lock().stopped && self.scope.is_watching_all() == watches_all {
            let news = watch.next(WATCH_SLICE);
            self.take_revocations(watch.as_mut());
            self.relay(news?);
            self.keep_tenure(watch.as_ref())?;
            self.withdraw_give_up();
            self.reread_members();
            // The watch is kept if this fails. A node whose user has just been deleted could start
            // no other, and would never learn that it is revoked.
            if let Some((stale, latest)) = { self.lock().write_back.take() }
                && self.map.set_revocations(Some(&stale), &latest).is_err()
            {
                self.lock().write_back.get_or_insert((stale, latest));
            }
        }
        Ok(())
    }

    fn reread_members(&self) {
        let Some(asked) = self.lock().reread_asked.take() else { return };
        let Ok(mut members) = self.map.members() else { return };
        self.known.keep_members(&mut members);
        if self.rereads.send((asked, members)).is_ok() {
            (self.wake)();
        }
    }

    /// The peers ignore this server's copies until they have heard of its tenure (R13).
    fn keep_tenure(&self, watch: &dyn Watch) -> Result<(), Error> {
        let wanted = self.known.check_tenure(self.node)?;
        watch.guard_swaps_by_tenures();
        let is_due = self.lock().rewrite_tenure_at.is_none_or(|at| at <= Instant::now());
        if let Some(own) = wanted.filter(|_| is_due) {
            if let Err(error) = self.map.set_member(&own) {
                warn!(
                    "the map does not name this server yet, so its copies may have to wait: {error}"
                );
            }
            self.lock().rewrite_tenure_at = Some(Instant::now() + RETRY_AFTER);
        }
        Ok(())
    }

    /// The peers of a given-up node refuse its copies until it has done this, so that every later recovery waits for it (R13).
    fn withdraw_give_up(&self) {
        if self.lock().withdraw_at.take_if(|at| *at <= Instant::now()).is_none() {
            return;
        }
        match self.map.withdraw_give_up(self.node) {
            Ok(true) => info!("this node was given up, and has returned"),
            Ok(false) => {}
            Err(error) => {
                warn!("the map still has this node as given up: {error}");
                self.lock().withdraw_at = Some(Instant::now() + RETRY_AFTER);
            }
        }
    }

    /// Starts a watch, and passes on its listing. That comes in pages, and is never whole in memory.
    fn list(&self, node: Option<NodeId>) -> Result<Box<dyn Watch>, Error> {
        let mut watch = self.map.watch(node)?;
        self.check_age()?;
        self.known.settle_unchecked(&*self.map, self.node)?;
        let mut gaps = self.known.gaps();
        loop {
            let mut page = watch.next(WATCH_SLICE)?;
            self.take_revocations(watch.as_mut());
            gaps.strike_out(&mut page);
            self.relay(page);
            if !watch.is_listing() {
                // Writing back takes swaps, which fail after any takeover that the last watch has missed.
                self.known.check_tenure(self.node)?;
                watch.guard_swaps_by_tenures();
                gaps.fill(&*self.map)?;
                if !self.known.lacks_journal {
                    self.map.check_in(self.node)?;
                }
                self.watermark.as_ref().map(|it| it.raise(self.known.member_count()));
                return Ok(watch);
            }
        }
    }

    fn take_revocations(&self, watch: &mut dyn Watch) {
        self.relay_revocations(watch.take_revocations());
        watch.guard_swaps();
    }

    fn relay_revocations(&self, lists: impl IntoIterator<Item = Vec<u8>>) {
        for revocations in lists {
            if let Some(tenancy) = &mut *crate::restore::lock(&self.known.tenancy) {
                tenancy.note_revocations(&revocations);
            }
            if self.revocations.send(revocations).is_ok() {
                (self.wake)();
            }
        }
    }

    fn relay(&self, entries: Vec<Entry>) {
        let (mut members, mut placements) = (Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Entry::Member(member) => members.push(member),
                Entry::Placement(placement) => placements.push(placement),
            }
        }
        self.known.keep_members(&mut members);
        // A node that does without its copies has not returned, since no recovery could hear them.
        let is_given_up = members.iter().any(|it| it.node == self.node && it.is_given_up);
        if is_given_up && !self.known.lacks_journal {
            self.lock().withdraw_at = Some(Instant::now());
        }
        if !members.is_empty() && self.members.send(members).is_ok() {
            (self.wake)();
        }
        for entry in &placements {
            self.known.removals.keep_seen(entry);
            self.lock().queue.note_entry(entry);
        }
        if !placements.is_empty() {
            self.submitted.notify_one();
        }
        placements.sort_by_key(|placement| Reverse(placement.path.len()));
        for placement in placements {
            self.emit(MapEvent::Seen(placement));
        }
    }
}
