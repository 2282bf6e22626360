//! The event feed, which tells the mail software where its volumes are: as a stream, and by running
//! a command.
//!
//! Both read from their own copy of the map's entries, so a slow listener cannot delay an engine.
//! That copy covers the node's own volumes, and all volumes once a client has asked for a stream.
//! Listeners receive *states*, not changes: one that falls behind skips to the newest state, so no
//! queue grows. The information affects only speed, since any node serves any path.

mod command;

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};
use std::thread;

use emberfs_admin::Config;
use emberfs_admin::moves::Location;
use emberfs_map::WatchScope;
use emberfs_types::{MapEvent, NodeId, Placement, VolumeId};
use futures_util::{Stream, stream};
use tokio::sync::Notify;

use crate::Error;

/// How many changes a subscriber is given at once. This bounds the memory that a slow one holds.
const BATCH: usize = 64;

/// The coordinator's end of the feed. It never blocks, and queues only what the map has just sent.
pub(crate) struct MoveFeed(mpsc::Sender<Placement>);

impl MoveFeed {
    /// Forwards only the events of the map's watch, since only those give a volume's changes in
    /// order.
    pub fn note(&self, event: &MapEvent) {
        if let MapEvent::Seen(placement) = event {
            _ = self.0.send(placement.clone());
        }
    }
}

/// The subscribers' end of the feed.
#[derive(Clone)]
pub(crate) struct Moves(Arc<Shared>);

struct Shared {
    known: Mutex<Known>,
    /// These wake the thread that runs `on_move`, and the subscribers.
    changed: Condvar,
    changed_async: Notify,
    scope: WatchScope,
}

#[derive(Default)]
struct Known {
    /// The version in which each volume last changed. Versions count the changes to all volumes.
    versions: BTreeMap<VolumeId, u64>,
    by_version: BTreeMap<u64, Placement>,
}

impl Known {
    fn version(&self) -> u64 {
        self.by_version.last_key_value().map_or(0, |(&version, _)| version)
    }

    /// The next batch of changes after `version`, which is moved past them.
    fn changes_after(&self, version: &mut u64) -> Vec<Placement> {
        let batch = self.by_version.range(*version + 1..).take(BATCH);
        batch.inspect(|&(&changed, _)| *version = changed).map(|(_, it)| it.clone()).collect()
    }
}

impl Moves {
    /// Starts the threads, which last as long as the daemon.
    pub fn start(config: &Config, scope: WatchScope) -> Result<(Self, MoveFeed), Error> {
        let (known, changed, changed_async) = Default::default();
        let moves = Self(Arc::new(Shared { known, changed, changed_async, scope }));
        let (sender, news) = mpsc::channel();
        let (keeper, node) = (moves.clone(), config.node);
        let keep = move || news.into_iter().for_each(|placement| keeper.record(placement, node));
        thread::Builder::new().name("moves".into()).spawn(keep)?;
        command::start(config, moves.clone())?;
        Ok((moves, MoveFeed(sender)))
    }

    /// A line of JSON for each volume, and then one for each move, without end.
    pub fn feed(self) -> impl Stream<Item = Vec<u8>> {
        self.0.scope.watch_all();
        stream::unfold((self, 0), async |(moves, mut version)| {
            let batch = loop {
                let changed = moves.0.changed_async.notified();
                let batch = moves.known().changes_after(&mut version);
                if !batch.is_empty() {
                    break batch;
                }
                changed.await;
            };
            let lines = batch.iter().flat_map(|it| Location::from(it).to_line()).collect();
            Some((lines, (moves, version)))
        })
    }

    fn record(&self, placement: Placement, node: NodeId) {
        let mut known = self.known();
        let is_news = match known.versions.get(&placement.volume).map(|it| &known.by_version[it]) {
            Some(old) => old.epoch <= placement.epoch && *old != placement,
            None => placement.copies.contains(&node) || self.0.scope.is_watching_all(),
        };
        if is_news {
            let version = known.version() + 1;
            if let Some(old) = known.versions.insert(placement.volume, version) {
                known.by_version.remove(&old);
            }
            known.by_version.insert(version, placement);
            self.0.changed.notify_all();
            self.0.changed_async.notify_waiters();
        }
    }

    /// Waits for changes after `version`, and moves that past them.
    fn changed_since(&self, version: &mut u64) -> Vec<Placement> {
        let known = self.0.changed.wait_while(self.known(), |known| known.version() == *version);
        known.expect("a panic ends the daemon").changes_after(version)
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.known.lock().expect("a panic ends the daemon")
    }
}
