//! The bytes of one file that the tail has written or punched.
//!
//! Extents never overlap and are never empty. They share the memory of the records they came from.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use emberfs_types::Index;

#[derive(Debug)]
struct Extent {
    end: u64,
    /// `None` for a hole.
    data: Option<Bytes>,
    /// The record that it came from.
    index: Index,
}

/// Extents by their first byte.
#[derive(Debug, Default)]
pub(crate) struct Extents(BTreeMap<u64, Extent>);

impl Extents {
    /// Lays data, or a hole, over whatever is in `range`.
    pub fn set(&mut self, range: Range<u64>, data: Option<Bytes>, index: Index) {
        if range.is_empty() {
            return;
        }
        let appends = self.0.last_key_value().is_none_or(|(_, last)| last.end <= range.start);
        if !appends {
            self.split(range.start);
            self.split(range.end);
            self.0.extract_if(range.clone(), |_, _| true).for_each(drop);
        }
        self.0.insert(range.start, Extent { end: range.end, data, index });
    }

    /// Makes sure that no extent straddles `at`.
    fn split(&mut self, at: u64) {
        if let Some((&start, left)) = self.0.range_mut(..at).next_back()
            && left.end > at
        {
            let data = left.data.as_mut().map(|data| data.split_off((at - start) as usize));
            let right = Extent { end: left.end, data, index: left.index };
            left.end = at;
            self.0.insert(at, right);
        }
    }

    /// Takes out the extents that start in `range` and are from records up to `index`, in order.
    /// They stay unless the result is consumed.
    pub fn retire(
        &mut self,
        range: Range<u64>,
        index: Index,
    ) -> impl Iterator<Item = (Range<u64>, Option<Bytes>)> {
        let retired = self.0.extract_if(range, move |_, extent| extent.index <= index);
        retired.map(|(start, extent)| (start..extent.end, extent.data))
    }

    /// The bytes of `range` without a copy, if one write holds them all.
    pub fn share(&self, range: &Range<u64>) -> Option<Bytes> {
        let (start, extent) = self.0.range(..=range.start).next_back()?;
        let data = extent.data.as_ref().filter(|_| extent.end >= range.end)?;
        Some(data.slice((range.start - start) as usize..(range.end - start) as usize))
    }

    /// The extents that lie wholly within `range`, by offset, last first.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = (u64, Option<Bytes>)> {
        let end = range.end;
        let within = self.0.range(range).rev().filter(move |(_, extent)| extent.end <= end);
        within.map(|(&start, extent)| (start, extent.data.clone()))
    }

    /// The first extent that ends after `offset`, and whether it is data.
    pub fn first_ending_after(&self, offset: u64) -> Option<(Range<u64>, bool)> {
        let around = self.0.range(..=offset).next_back().filter(|(_, extent)| extent.end > offset);
        let (&start, extent) = around.or_else(|| self.0.range(offset..).next())?;
        Some((start..extent.end, extent.data.is_some()))
    }

    /// Whether every byte of `range` is here.
    pub fn cover(&self, range: &Range<u64>) -> bool {
        self.fragments(range).map(|(fragment, _)| fragment.len() as u64).sum::<u64>()
            == range.end - range.start
    }

    /// Overwrites `buffer`, which stands for `range`, wherever an extent lies.
    pub fn overlay(&self, range: &Range<u64>, buffer: &mut [u8]) {
        for (fragment, data) in self.fragments(range) {
            match data {
                Some(data) => buffer[fragment].copy_from_slice(data),
                None => buffer[fragment].fill(0),
            }
        }
    }

    /// The extents, clipped to `range` and counted from its start, last first.
    fn fragments(&self, range: &Range<u64>) -> impl Iterator<Item = (Range<usize>, Option<&[u8]>)> {
        let overlapping =
            self.0.range(..range.end).rev().take_while(|(_, extent)| extent.end > range.start);
        overlapping.map(|(&start, extent)| {
            let (from, to) = (start.max(range.start), extent.end.min(range.end));
            let relative_to = |base: u64| (from - base) as usize..(to - base) as usize;
            (relative_to(range.start), extent.data.as_ref().map(|data| &data[relative_to(start)]))
        })
    }
}
