//! A clean stop, which costs nobody a call or a wait for a lease to run out.
//!
//! The node takes no more calls, finishes those that it has, and hands over what it leads. Nothing
//! rests on this: whatever is unfinished when patience runs out is left as a crash would leave it.

use std::time::Duration;

use emberfs_types::{Instant, Placement, VolumeId};
use rustix::event::epoll;

use super::{Core, now};
use crate::Error;

/// How long a node stays after it has finished, for peers that need its vote or acknowledgement.
pub const LINGER: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Stopping {
    began: Instant,
    last_busy: Instant,
    /// Volumes that their successors have yet to claim.
    leaving: Vec<VolumeId>,
}

impl Core {
    pub(super) fn begin_stopping(&mut self) -> Result<(), Error> {
        if self.stopping.is_none() {
            tracing::info!("stopping");
            // Further calls wait in the kernel for the next daemon, or for the unmount.
            epoll::delete(&self.epoll, &self.session)?;
            self.library.stop();
            let leaving = self.engine.hand_over_all();
            self.stopping = Some(Stopping { began: now(), last_busy: now(), leaving });
        }
        Ok(())
    }

    pub(super) fn has_stopped(&mut self, now: Instant) -> bool {
        let Some(stopping) = &mut self.stopping else { return false };
        let is_ours = |found: Placement| found.primary == self.about.config.node;
        stopping.leaving.retain(|&volume| self.engine.placement(volume).is_some_and(is_ours));
        let is_settled = self.engine.is_settled() && self.library.is_settled();
        if !is_settled || self.session.owes_answers() || !stopping.leaving.is_empty() {
            stopping.last_busy = now;
        }
        now - stopping.last_busy >= LINGER || now - stopping.began >= PATIENCE
    }
}
