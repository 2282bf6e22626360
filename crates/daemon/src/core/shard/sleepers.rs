//! Looks for threads that are queued in the kernel behind a late change, on a thread that may block.

use std::sync::{Arc, Mutex};

use emberfs_engine::{HostEvent, QueueHead};
use emberfs_fuse::{Sleepers, may_make_several_changes, thread_start};
use emberfs_shm::now;
use emberfs_types::Instant;

use super::Shard;

/// The inspector's lane for this work. The others are users' ids.
const LANE: u32 = u32::MAX - 2;

/// The latest search, and when it began. It serves every shard that had asked by then.
static LATEST: Mutex<Option<(Instant, Sleepers)>> = Mutex::new(None);

impl Shard {
    pub(super) fn find_sleepers(&self, holder: QueueHead) {
        let (id, common, asked) = (self.id, Arc::downgrade(&self.common), now());
        self.inspector.listing.push(LANE, move || {
            if is_alone(holder, asked)
                && let Some(common) = common.upgrade()
            {
                let started = thread_start(holder.thread).unwrap_or_default();
                common.mailboxes.report(id, HostEvent::NoSleepers(holder, started));
            }
        });
    }
}

fn is_alone(QueueHead { file, may_be_directory, thread, .. }: QueueHead, asked: Instant) -> bool {
    let mut latest = LATEST.lock().expect("a panic ends the daemon");
    if latest.as_ref().is_none_or(|&(began, _)| began < asked) {
        let began = now();
        *latest = Sleepers::find().ok().map(|it| (began, it));
    }
    latest.as_ref().is_some_and(|it| !it.1.may_want(file, may_be_directory, thread))
        && !may_make_several_changes(thread)
}
