//! Graceful shutdown, in which no call fails and no node waits for a lease to expire.
//!
//! The node stops accepting calls, finishes those in progress, and hands over the volumes that it
//! leads. Safety does not depend on this: any work that is unfinished at the timeout is left as a
//! crash would leave it.

use std::time::Duration;

use emberfs_shm::now;
use emberfs_types::{Instant, NodeId, ShardId, VolumeId};

use crate::core::Common;

pub const CHECK_EVERY: Duration = Duration::from_millis(5);
/// How long a node stays after it has finished, for peers that need its vote or acknowledgement.
const GRACE_PERIOD: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Stopping {
    began: Instant,
    last_busy: Instant,
    /// Volumes that their successors have yet to claim.
    leaving: Vec<VolumeId>,
}

impl Stopping {
    pub(in crate::core) fn begin(common: &Common) -> Self {
        tracing::info!("stopping");
        common.mount.stop_reading();
        let leaving = common.mailboxes.ask_all(|shard| {
            shard.library().stop();
            shard.engine().hand_over_all()
        });
        Self { began: now(), last_busy: now(), leaving: leaving.concat() }
    }

    pub(in crate::core) fn has_finished(&mut self, me: NodeId, common: &Common) -> bool {
        let Common { mailboxes, mount, .. } = common;
        self.leaving.retain(|&volume| {
            let placement =
                mailboxes.ask(ShardId::of(volume), move |it| it.engine().placement(volume));
            placement.is_some_and(|placement| placement.primary == me)
        });
        let settled = mailboxes.ask_all(|it| it.engine().is_settled() && it.library().is_settled());
        let now = now();
        if settled.contains(&false) || mount.session().owes_answers() || !self.leaving.is_empty() {
            self.last_busy = now;
        }
        now - self.last_busy >= GRACE_PERIOD || now - self.began >= TIMEOUT
    }
}
