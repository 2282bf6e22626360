//! Readings of the primary's clock, by which a route converts the deadline of a guarded call.
//!
//! The primary's clock has advanced at least as far since a reading as this node's has. If this node's
//! clock may stop, a lock's session can end sooner than that clock says. But a session lasts for its term
//! from when its renewal was sent. So a reading from before that renewal gives a deadline that is early
//! enough, whatever pause has followed.

use std::collections::VecDeque;
use std::time::Duration;

use emberfs_types::{Instant, less_drift};

/// The earlier readings are this far apart, and reach back for over two lease terms.
const SPACING: Duration = Duration::from_millis(100);
const EARLIER_MAX: usize = 64;

#[derive(Clone, Copy)]
struct Reading {
    time: Instant,
    arrived: Instant,
}

#[derive(Default)]
pub(super) struct PrimaryClock {
    latest: Option<Reading>,
    earlier: VecDeque<Reading>,
}

impl PrimaryClock {
    pub fn note(&mut self, time: Instant, arrived: Instant) {
        let reading = Reading { time, arrived };
        self.latest = Some(reading);
        if self.earlier.back().is_none_or(|last| arrived - last.arrived >= SPACING) {
            if self.earlier.len() == EARLIER_MAX {
                self.earlier.pop_front();
            }
            self.earlier.push_back(reading);
        }
    }

    /// When the oldest reading arrived.
    pub fn known_since(&self) -> Instant {
        self.earlier.front().map_or(Instant::NEVER, |it| it.arrived)
    }

    /// A time of the primary's that is no later than `until`, by a reading that had arrived at `renewed`.
    pub fn convert(&self, until: Instant, renewed: Instant) -> Instant {
        let mut readings = self.latest.iter().chain(self.earlier.iter().rev());
        match readings.find(|it| it.arrived <= renewed) {
            _ if until == Instant::NEVER => until,
            Some(it) if until > it.arrived => it.time + less_drift(until - it.arrived),
            _ => Instant::default(),
        }
    }
}
