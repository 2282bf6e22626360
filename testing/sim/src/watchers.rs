//! Processes that watch every folder from every node, and keep its listing from the events alone.

use std::collections::BTreeMap;

use emberfs_types::{FileId, Name, NodeId, Place, Timestamp, VolumeId, WatchEvent, WatchStart};

use crate::daemon::{Input, Life};
use crate::world::World;

/// What one daemon has been told about one folder.
#[derive(Default)]
struct View {
    /// When its watcher last had to list the folder.
    listed: Timestamp,
    /// Whether each name that has been reported since then exists.
    names: BTreeMap<Name, bool>,
}

#[derive(Default)]
pub struct Watchers {
    views: BTreeMap<(NodeId, FileId), View>,
}

impl Watchers {
    pub fn hear(&mut self, node: NodeId, volume: VolumeId, events: &[WatchEvent], now: Timestamp) {
        for event in events {
            self.apply(node, volume, event, now);
        }
    }

    fn apply(&mut self, node: NodeId, volume: VolumeId, event: &WatchEvent, now: Timestamp) {
        let (left, came) = match event {
            WatchEvent::Created { at, .. } => (None, Some(at)),
            WatchEvent::Removed { at, .. } => (Some(at), None),
            WatchEvent::Moved { from, to, .. } => (from.as_ref(), to.as_ref()),
            &WatchEvent::Rescan { inode, .. } => {
                if let Some(view) = self.views.get_mut(&(node, FileId { volume, inode })) {
                    *view = View { listed: now, names: BTreeMap::new() };
                }
                return;
            }
            WatchEvent::Written(_) | WatchEvent::Attributes(_) => return,
        };
        for (place, exists) in [(left, false), (came, true)] {
            if let Some(Place { dir, name }) = place
                && let Some(view) = self.views.get_mut(&(node, FileId { volume, inode: *dir }))
            {
                view.names.insert(name.clone(), exists);
            }
        }
    }

    /// Checks the views of a folder against its last listing, which has the time at which each file was made.
    /// Returns how many names were compared.
    pub fn check(&self, dir: FileId, listing: &BTreeMap<Name, Timestamp>) -> Result<u64, String> {
        let mut compared = 0;
        for ((node, _), View { listed, names }) in self.views.iter().filter(|it| it.0.1 == dir) {
            let new = listing.iter().filter(|it| it.1 > listed).map(|it| it.0);
            for name in new.chain(names.keys()) {
                let (heard, exists) = (names.get(name), listing.contains_key(name));
                if heard != Some(&exists) {
                    return Err(format!("node {node} has {heard:?} for whether {name:?} exists"));
                }
                compared += 1;
            }
        }
        Ok(compared)
    }

    /// Forgets what a daemon that has ended was told.
    pub fn forget(&mut self, node: NodeId) {
        self.views.retain(|&(of, _), _| of != node);
    }
}

impl World {
    /// Has a daemon watch the folders, once they exist.
    pub fn start_watching(&mut self, life: Life) {
        if !(self.setup.has_watchers && self.is_hiring) {
            return;
        }
        let now = self.now();
        let listed = Timestamp { seconds: now.as_secs().cast_signed(), nanos: now.subsec_nanos() };
        let start = WatchStart::Added(self.machine(life.node).clock.read(now));
        for dir in self.folders.values().copied().collect::<Vec<_>>() {
            // A kernel reports the changes that come through it, and these kernels keep no events.
            if life.bypasses_kernel() {
                self.watchers.views.insert((life.node, dir), View { listed, ..View::default() });
            }
            self.give(life, &Input::Watch(dir, start));
        }
    }
}
