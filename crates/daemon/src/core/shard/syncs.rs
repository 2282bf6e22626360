//! `sync` and `syncfs`, which wait in every shard. The last shard to finish answers.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use emberfs_types::{CallId, EioCause, ProcessId, ShardId};

use super::Shard;
use crate::core::Mailboxes;

/// One request, which all the shards share.
pub struct NodeSync {
    id: CallId,
    /// The caller, if it can be given an error.
    process: Option<ProcessId>,
    shards_left: AtomicUsize,
    has_failed: AtomicBool,
    has_timed_out: AtomicBool,
}

impl NodeSync {
    pub fn begin(id: CallId, process: Option<ProcessId>, mailboxes: &Mailboxes) {
        let (has_failed, has_timed_out) = Default::default();
        let shards_left = ShardId::COUNT.into();
        let sync = Arc::new(Self { id, process, shards_left, has_failed, has_timed_out });
        for shard in ShardId::all() {
            let sync = sync.clone();
            mailboxes.tell(shard, move |shard: &mut Shard| {
                shard.syncs.push((shard.engine.begin_sync(), sync));
            });
        }
    }
}

impl Shard {
    pub(super) fn finish_syncs(&mut self) {
        self.syncs.retain_mut(|(point, sync)| {
            let Some(is_committed) = self.engine.poll_sync(point) else {
                self.deadline = self.deadline.min(point.deadline());
                return true;
            };
            let has_lost = sync.process.is_some_and(|it| self.engine.report_losses(it));
            sync.has_failed.fetch_or(has_lost || !is_committed, SeqCst);
            sync.has_timed_out.fetch_or(self.now >= point.deadline(), SeqCst);
            if sync.shards_left.fetch_sub(1, SeqCst) == 1 {
                let outcome = match (sync.has_failed.load(SeqCst), sync.has_timed_out.load(SeqCst))
                {
                    (false, _) => Ok(()),
                    (true, false) => Err(EioCause::Fenced),
                    (true, true) => Err(EioCause::Timeout),
                };
                self.common.mount.session().answer_sync(sync.id, outcome);
            }
            false
        });
    }
}
