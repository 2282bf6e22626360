//! A small set of nodes, for the models in which a volume's copies change.

use std::fmt::{self, Debug};
use std::ops::{BitAnd, BitOr};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Nodes(u8);

impl Nodes {
    pub const fn one(node: usize) -> Self {
        Self(1 << node)
    }

    pub const fn first(count: usize) -> Self {
        Self((1 << count) - 1)
    }

    pub const fn contains(self, node: usize) -> bool {
        self.0 >> node & 1 == 1
    }

    pub const fn with(self, node: usize) -> Self {
        Self(self.0 | 1 << node)
    }

    pub const fn without(self, node: usize) -> Self {
        Self(self.0 & !(1 << node))
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..u8::BITS as usize).filter(move |&node| self.contains(node))
    }

    pub fn is_majority_of(self, set: Self) -> bool {
        2 * (self & set).0.count_ones() > set.0.count_ones()
    }

    /// The greatest value that a majority of these nodes reach.
    pub fn median(self, value: impl Fn(usize) -> u8) -> u8 {
        let is_reached = |&least: &u8| {
            2 * self.iter().filter(|&node| value(node) >= least).count() > self.iter().count()
        };
        self.iter().map(&value).filter(is_reached).max().unwrap_or(0)
    }
}

impl BitOr for Nodes {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Nodes {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Debug for Nodes {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_set().entries(self.iter()).finish()
    }
}
