//! The lease term, which is a setting of the cluster.
//!
//! Safety never depends on the nodes' agreeing on it, so it can be changed at any time:
//!
//! - A primary states its term in each heartbeat and each renewal, and no promise or session is ever shortened.
//! - Whoever must outwait a lease whose term it was not told, as after a restart, waits for [`LEASE_TERM`]. No term is longer.
//!
//! The deadlines of calls follow from that longest term too, so promise 5 is the same for every setting.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{LEASE_TERM, Member, Timing};

/// How long a lease promise or a session lasts after its renewal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u16", into = "u16")]
pub struct LeaseTerm(u16);

impl LeaseTerm {
    /// Below this, a sound primary would be suspected before it counts as down.
    pub const SHORTEST: Self = Self(1000);
    /// The default, and the only term before version 3.
    pub const LONGEST: Self = Self(LEASE_TERM.as_millis() as u16);

    /// The term of this length, if that is allowed.
    pub fn new(length: Duration) -> Option<Self> {
        let term = Self(length.as_millis().try_into().ok()?);
        (Self::SHORTEST..=Self::LONGEST).contains(&term).then_some(term)
    }

    /// The term that was set last, according to the map's entries of all nodes.
    pub fn of_cluster<'a>(members: impl IntoIterator<Item = &'a Member>) -> Self {
        members.into_iter().filter_map(|it| it.lease_term).max().map_or(Self::LONGEST, |it| it.term)
    }

    /// Its length.
    pub const fn duration(self) -> Duration {
        Duration::from_millis(self.0 as u64)
    }

    /// Shortens a span that suits the longest term, in proportion.
    pub fn scale(self, span: Duration) -> Duration {
        span * self.0.into() / Self::LONGEST.0.into()
    }

    /// The limits that follow from it.
    pub const fn timing(self) -> Timing {
        Timing::of(self)
    }
}

impl Default for LeaseTerm {
    fn default() -> Self {
        Self::LONGEST
    }
}

/// Takes milliseconds. No term is rounded, since a promise must last as long as its primary believes.
impl TryFrom<u16> for LeaseTerm {
    type Error = &'static str;

    fn try_from(millis: u16) -> Result<Self, Self::Error> {
        Self::new(Duration::from_millis(millis.into())).ok_or("the lease term is out of range")
    }
}

impl From<LeaseTerm> for u16 {
    fn from(term: LeaseTerm) -> Self {
        term.0
    }
}

/// One change of the cluster's lease term. The greatest is in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseTermChange {
    /// Counts the changes.
    pub serial: u32,
    /// The new term.
    #[serde(rename = "ms")]
    pub term: LeaseTerm,
}

#[test]
fn every_allowed_term_has_its_limits_in_order() {
    for millis in (0..70_000).map(Duration::from_millis) {
        let term = LeaseTerm::new(millis);
        assert_eq!(term.is_some(), (1000..=3000).contains(&millis.as_millis()));
        assert!(term.is_none_or(|it| Timing::new(millis) == Some(it.timing())));
    }
}
