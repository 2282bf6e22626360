//! Estimates how long a replica takes to acknowledge records, as TCP estimates a round trip.

use std::time::Duration;

use emberfs_types::{Index, Instant};

/// A longer wait was a pause or a lost message, and says little about the next one.
const SAMPLE_MAX: Duration = Duration::from_millis(100);

/// The time from sending a record until the replica has reported it flushed.
#[derive(Default)]
pub(crate) struct AckTime {
    /// The one record that is being timed, and when it was sent.
    timed: Option<(Index, Instant)>,
    mean: Duration,
    deviation: Duration,
}

impl AckTime {
    pub fn note_sent(&mut self, now: Instant, index: Index) {
        self.timed.get_or_insert((index, now));
    }

    /// Notes that what has been sent will be sent again.
    pub const fn note_rewound(&mut self) {
        self.timed = None;
    }

    pub fn note_flushed(&mut self, now: Instant, flushed: Index) {
        let Some((_, sent)) = self.timed.take_if(|(index, _)| *index <= flushed) else { return };
        let took = (now - sent).min(SAMPLE_MAX);
        if self.mean.is_zero() {
            self.mean = took;
        }
        self.deviation = (7 * self.deviation + took.abs_diff(self.mean)) / 8;
        self.mean = (7 * self.mean + took) / 8;
    }

    /// Zero until a record has been timed.
    pub const fn usual(&self) -> Duration {
        self.mean
    }

    /// The time that only a few acknowledgements in a hundred exceed.
    pub fn late(&self) -> Duration {
        self.mean + (2 * self.deviation).max(self.mean / 4)
    }
}
