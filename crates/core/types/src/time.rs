//! The two clocks. Leases use [`Instant`] alone; a [`Timestamp`] only ever ends up in an inode.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Nanoseconds on one machine's `CLOCK_BOOTTIME`. Meaningless on any other machine.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Instant(pub u64);

impl Instant {
    /// Later than any deadline.
    pub const NEVER: Self = Self(u64::MAX);
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// The time since `earlier`, or zero if that is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Wall-clock time, as in a `timespec`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp {
    /// Since 1970.
    pub seconds: i64,
    /// Below one billion.
    pub nanos: u32,
}

/// What the holder of a lease may count on when the grantor's clock measures `span`: clocks are
/// assumed to run within 1% of each other.
pub fn less_drift(span: Duration) -> Duration {
    span.saturating_sub(span / 100)
}
