//! Makes large writes wait outside the stream while the disks cannot take them, so that mail does
//! not queue behind them.
//!
//! Records commit in order. Forty writes of 1 MiB take over three seconds on disks that write
//! 12 MiB/s, and every call behind them would time out. A parked write delays only its own caller.
//! So a large write is parked while a window of records is uncommitted, or the links to the replicas
//! have spent their budgets. While a journal is nearly
//! full, large writes also enter only at long intervals. They enter in order of arrival, and
//! wait for as long as the [queue](super::queues) moves. If it stands still they fail without having changed
//! anything, which fences nobody.
//!
//! [Pacing](super::pacing) gives every process the same rate, and its pauses have a limit. So
//! hundreds of large writers would raise the price of a byte until mail was slowed too. When there
//! are many, their writes therefore enter in turns, which come more slowly as the pressure rises.

use std::time::Duration;

use emberfs_replication::WINDOW;
use emberfs_types::{Journal, Op};

use super::{Env, Job, Primary};

/// A write of this size is large.
pub(super) const LARGE_WRITE: usize = 256 << 10;

/// The window while commits are slow. With less, smaller writes would keep it full.
const SLOW_WINDOW: usize = 1 << 20;

/// That window also applies from this pressure on. Slow disks commit quickly while large writes are
/// held back, and every volume would then fill its whole window at the end of a checkpoint.
const SLOW_PRESSURE: f64 = 0.85;

/// From this pressure on, the space that is left in the journals is kept for small changes.
const PRESSURE_MAX: f64 = 0.95;

/// One large write in each such interval enters at any pressure, unless the primary's own journal is
/// too full. A replica can take longer than [`QUEUED_MAX`] to free space, and even a lone writer
/// would otherwise fail meanwhile.
const INTERVAL: Duration = Duration::from_secs(2);

/// A write fails if its queue has not moved for this long. If it entered later, its commit could miss
/// the call's deadline, and that would fence its process.
const QUEUED_MAX: Duration = Duration::from_secs(3);

/// How often a write that waits for a link asks again. Its place holds up those behind it meanwhile.
const LINK_POLL: Duration = Duration::from_millis(1);

pub(crate) fn is_large_write(op: &Op) -> bool {
    matches!(op, Op::Write(write) if write.data.len() >= LARGE_WRITE)
}

impl Job {
    /// A write that has already returned cannot be held back, however large it is.
    pub(super) fn is_large_write(&self) -> bool {
        !self.request.returned && is_large_write(&self.request.op)
    }
}

impl Primary {
    pub(super) fn takes_large_writes<J: Journal, S>(&self, env: &Env<'_, J, S>) -> bool {
        let pressure = env.replicator.pressure(self.volume);
        let is_slow = self.commits.are_slow(env.shared.now) || pressure >= SLOW_PRESSURE;
        let window = if is_slow { SLOW_WINDOW } else { WINDOW as usize };
        let is_due = || {
            env.shared.now - self.last_large_write >= INTERVAL && !env.replicator.is_nearly_full()
        };
        env.replicator.uncommitted(self.volume) < window && (pressure < PRESSURE_MAX || is_due())
    }

    /// Whether a large write must wait for its turn. While commits are slow, the
    /// window holds large writes back, and they need all their time for that.
    pub(super) fn awaits_turn<J: Journal, S>(&self, env: &Env<'_, J, S>) -> bool {
        let now = env.shared.now;
        !self.commits.are_slow(now)
            && env.shared.pacer.spaces_large_writes(now, env.replicator.pressure(self.volume))
    }

    /// A write whose fragments are already in the stream does not wait.
    pub(super) fn must_wait_for_disks<J: Journal, S>(
        &self,
        job: &Job,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        job.is_large_write()
            && !self.has_sent_ahead(job)
            && (self.parked.has_large_write_queued()
                || !self.takes_large_writes(env)
                || self.awaits_turn(env)
                || !self.has_link(env))
    }

    /// Other volumes' acknowledgements free the link, and this one hears nothing of them. So it asks again soon.
    fn has_link<J: Journal, S>(&self, env: &mut Env<'_, J, S>) -> bool {
        let has_link = env.replicator.has_link_for_large_write(self.volume);
        if !has_link {
            env.shared.wake_at(env.shared.now + LINK_POLL);
        }
        has_link
    }

    pub(super) fn has_waited_too_long<J: Journal, S>(
        &self,
        job: &Job,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        env.shared.now - job.excused >= QUEUED_MAX && self.must_wait_for_disks(job, env)
    }
}
