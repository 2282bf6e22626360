//! Sets of ranges of keys.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::key::{self, Key};

/// Ranges of keys, in order and disjoint, each with a value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRanges<T = ()>(Vec<(Range<Key>, T)>);

impl<T: Copy> KeyRanges<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Range<Key>, T)> {
        self.0.iter()
    }

    /// The whole ranges that have a key in common with `keys`.
    pub fn overlapping(&self, keys: &Range<Key>) -> &[(Range<Key>, T)] {
        &self.0[self.places(keys)]
    }

    pub fn overlaps(&self, keys: &Range<Key>) -> bool {
        !self.places(keys).is_empty()
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        !self.is_empty() && self.overlaps(&key::only(key))
    }

    /// The parts of the ranges that lie within `keys`.
    pub fn within<'a>(&'a self, keys: &'a Range<Key>) -> impl Iterator<Item = (Range<Key>, T)> {
        self.overlapping(keys).iter().map(|(range, value)| {
            ((&range.start).max(&keys.start).clone()..(&range.end).min(&keys.end).clone(), *value)
        })
    }

    /// The parts of `keys` that lie in no range.
    pub fn outside(&self, mut keys: Range<Key>) -> Vec<Range<Key>> {
        let mut parts = Vec::new();
        for (range, _) in self.overlapping(&keys) {
            parts.push(std::mem::replace(&mut keys.start, range.end.clone())..range.start.clone());
        }
        parts.push(keys);
        parts.retain(|part| !part.is_empty());
        parts
    }

    pub fn insert(&mut self, keys: Range<Key>, value: T) {
        if !keys.is_empty() {
            self.remove(&keys);
            self.0.insert(self.places(&keys).start, (keys, value));
        }
    }

    pub fn remove(&mut self, keys: &Range<Key>) {
        let places = self.places(keys);
        let rest = self.0[places.clone()].iter().flat_map(|(range, value)| {
            [range.start.clone()..keys.start.clone(), keys.end.clone()..range.end.clone()]
                .map(|part| (part, *value))
        });
        let rest: Vec<_> = rest.filter(|(part, _)| !part.is_empty()).collect();
        self.0.splice(places, rest);
    }

    /// Where the ranges that overlap `keys` are in the vector.
    fn places(&self, keys: &Range<Key>) -> Range<usize> {
        let first = self.0.partition_point(|(range, _)| range.end <= keys.start);
        let overlaps = |(range, _): &(Range<Key>, T)| !keys.is_empty() && range.start < keys.end;
        first..first + self.0[first..].partition_point(overlaps)
    }
}

impl<T: Copy> Extend<(Range<Key>, T)> for KeyRanges<T> {
    fn extend<I: IntoIterator<Item = (Range<Key>, T)>>(&mut self, ranges: I) {
        ranges.into_iter().for_each(|(keys, value)| self.insert(keys, value));
    }
}
