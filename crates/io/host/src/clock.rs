//! The machine's clock.

use emberfs_types::Instant;
use rustix::time::{ClockId, clock_gettime};

/// The one clock of a node and its processes: records are stamped with it, and leases and permits
/// run on it. It goes on while the machine is suspended.
#[inline]
pub fn now() -> Instant {
    let now = clock_gettime(ClockId::Boottime);
    Instant(now.tv_sec.cast_unsigned() * 1_000_000_000 + now.tv_nsec.cast_unsigned())
}
