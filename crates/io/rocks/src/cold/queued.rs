//! Tells the engines which of their fetches wait at a slow disk that is working, so that those do not time out.
//!
//! Only a fetch that has succeeded causes a report. So a disk that hangs prolongs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use emberfs_types::{Fetch, InodeId, Query, StoreEvent, VolumeId};

/// A read that has met a takeover has little of its time left.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct QueuedFetches {
    files: BTreeMap<u64, (VolumeId, InodeId)>,
    count: u64,
    reported: Option<Instant>,
}

impl QueuedFetches {
    /// Returns a number for [`Self::end`].
    pub fn begin(&mut self, fetch: &Fetch) -> u64 {
        self.count += 1;
        if let Query::Bytes { inode, .. } = fetch.query {
            self.files.insert(self.count, (fetch.volume, inode));
        }
        self.count
    }

    pub fn end(&mut self, number: u64, has_succeeded: bool) -> Vec<StoreEvent> {
        self.files.remove(&number);
        let mut waiting = BTreeMap::<_, BTreeSet<_>>::new();
        if has_succeeded && self.reported.is_none_or(|at| at.elapsed() >= REPORT_INTERVAL) {
            self.reported = Some(Instant::now());
            for &(volume, inode) in self.files.values() {
                waiting.entry(volume).or_default().insert(inode);
            }
        }
        waiting.into_iter().map(|(volume, files)| StoreEvent::StillQueued(volume, files)).collect()
    }
}
