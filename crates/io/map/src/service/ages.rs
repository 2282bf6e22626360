//! The thread that reads watermarks: for elections, and now and then to see whether this node has gone back.
//!
//! All the queries that are waiting share one read, since a dead node's volumes hold their elections together.

use std::collections::BTreeSet;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use emberfs_types::{MapEvent, WatermarkQuery};

use super::Shared;
use crate::Error;

/// Further queries are dropped, and their copies ask again.
pub(super) const QUERIES_MAX: usize = 1 << 14;

/// A primary and its replica that have gone back together hold no election, and may write nothing.
const CHECK_EVERY: Duration = Duration::from_secs(10);

impl Shared {
    /// Fails if the node is behind its watermark. It must succeed before anything of the map is passed on.
    pub(super) fn check_age(&self) -> Result<(), Error> {
        let Some(age) = &self.age else { return Ok(()) };
        Ok(self.map.journal_positions(&[self.node])?.iter().try_for_each(|it| age.check(it))?)
    }

    pub(super) fn answer_queries(&self, inbox: &Receiver<WatermarkQuery>) {
        loop {
            match inbox.recv_timeout(CHECK_EVERY) {
                Ok(first) => self.answer([first].into_iter().chain(inbox.try_iter()).collect()),
                Err(RecvTimeoutError::Timeout) if !self.lock().open => {}
                Err(RecvTimeoutError::Timeout) => _ = self.check_age(),
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn answer(&self, queries: BTreeSet<WatermarkQuery>) {
        let mut nodes: Vec<_> = queries.iter().map(|it| it.node).collect();
        nodes.dedup();
        let found = self.map.journal_positions(&nodes).unwrap_or_default();
        for query in queries {
            let stored = nodes.binary_search(&query.node).ok().and_then(|at| found.get(at));
            self.emit(MapEvent::Watermark(query, stored.cloned()));
        }
    }
}
