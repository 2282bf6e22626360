//! The protocol version: one number for everything that emberfs sends or stores.
//!
//! A build reads every version in [`Version::READABLE`], and writes only what the *cluster
//! version* allows. That stays where it is while builds are upgraded or rolled back, until the
//! operator finalizes. A later version only adds to the encodings of an earlier one, so no decoder
//! needs to know which version it is reading.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// A protocol version. `CHANGELOG.md` says which releases support each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Version(pub u8);

impl Version {
    /// The oldest version whose stored data and backups this build reads.
    pub const OLDEST_READABLE: Self = Self(1);
    /// The oldest cluster version at which this build can run.
    pub const OLDEST_RUNNABLE: Self = Self::V5;
    /// The version of release 0.3.
    pub const V2: Self = Self(2);
    /// The version of release 0.4.
    pub const V3: Self = Self(3);
    /// The version of release 0.5.
    pub const V4: Self = Self(4);
    /// The version of release 0.6.
    pub const V5: Self = Self(5);
    /// The version of the next release. What it adds may be sent or stored only once the cluster is at it.
    pub const V6: Self = Self(6);
    /// The newest version that this build knows. `make next` builds a stand-in for the next release,
    /// which knows one more.
    pub const NEWEST: Self = Self(Self::V6.0 + cfg!(feature = "next-version") as u8);
    /// The cluster versions at which this build can run.
    pub const SUPPORTED: RangeInclusive<Self> = Self::OLDEST_RUNNABLE..=Self::NEWEST;
    /// The versions whose encodings this build reads.
    pub const READABLE: RangeInclusive<Self> = Self::OLDEST_READABLE..=Self::NEWEST;
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Bytes that pass their checksum but do not decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it holds data that this version of emberfs cannot decode, probably from a newer one")]
pub struct Undecodable;

impl From<postcard::Error> for Undecodable {
    fn from(_: postcard::Error) -> Self {
        Self
    }
}

/// Takes the next value from the end of an encoding, to which later versions have added their parts.
pub fn take_or_default<'a, T: Deserialize<'a> + Default>(
    rest: &mut &'a [u8],
) -> postcard::Result<T> {
    if rest.is_empty() {
        return Ok(T::default());
    }
    let value;
    (value, *rest) = postcard::take_from_bytes(rest)?;
    Ok(value)
}
