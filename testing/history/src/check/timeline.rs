//! Answers "the greatest so far" and "the least from here on" in logarithmic time.

use crate::Nanos;

/// Values that each arise at some time.
pub(super) struct Timeline<T>(Vec<(Nanos, T)>);

impl<T: Copy + Ord> Timeline<T> {
    /// For [`Self::greatest_before`].
    pub fn rising(values: impl Iterator<Item = (Nanos, T)>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_unstable();
        for at in 1..values.len() {
            values[at].1 = values[at].1.max(values[at - 1].1);
        }
        Self(values)
    }

    /// For [`Self::least_after`].
    pub fn falling(values: impl Iterator<Item = (Nanos, T)>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_unstable();
        for at in (1..values.len()).rev() {
            values[at - 1].1 = values[at - 1].1.min(values[at].1);
        }
        Self(values)
    }

    pub fn greatest_before(&self, time: Nanos) -> Option<T> {
        let after = self.0.partition_point(|&(at, _)| at < time);
        self.0[..after].last().map(|&(_, value)| value)
    }

    pub fn least_after(&self, time: Nanos) -> Option<T> {
        self.0.get(self.0.partition_point(|&(at, _)| at <= time)).map(|&(_, value)| value)
    }
}
