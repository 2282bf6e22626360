//! Reads of the shared area that another thread makes while the calls that need them are parked.
//!
//! A fetch sees the shared area as it was at some point after the fetch began. The result is as
//! good as a current read while the tail still has every change since then, so a fetch keeps the
//! tail from dropping those changes. The result is kept here, and not in an evicting cache, until a
//! round of plans has passed without using it. So a call completes however small the caches are,
//! and however busy its file is.

use std::cell::Cell;
use std::collections::hash_map::Entry;

use emberfs_types::{Damage, Index, Query, Reading};
use rustc_hash::FxHashMap;

/// A fetch expires once this many bytes of records have been applied since it began, so that the
/// tail stays bounded. If it is still needed, it is repeated.
const HELD_BACK_MAX: u64 = 64 << 20;

/// Why a plan could not be made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Miss {
    /// It needs something that is not in memory. See [`Volume::begin_fetch`](crate::Volume::begin_fetch).
    Cold(Query),
    /// There is no answer until the copy is repaired.
    Damaged(Damage),
}

impl From<Damage> for Miss {
    fn from(damage: Damage) -> Self {
        Self::Damaged(damage)
    }
}

#[derive(Debug)]
struct Fetch {
    /// What had been reported as digested when it began, or `None` if it has expired.
    since: Option<Index>,
    expires_at: u64,
    found: Option<Result<Reading, Damage>>,
    used: Cell<bool>,
}

#[derive(Debug, Default)]
pub(crate) struct Fetches {
    all: FxHashMap<Query, Fetch>,
    /// The size of all the records so far.
    applied: u64,
}

impl Fetches {
    /// Registers a fetch, and returns whether the query is new. If not, the existing fetch serves
    /// all its callers.
    pub fn begin(&mut self, query: &Query, digested: Index) -> bool {
        let Entry::Vacant(vacant) = self.all.entry(query.clone()) else { return false };
        let expires_at = self.applied + HELD_BACK_MAX;
        vacant.insert(Fetch { since: Some(digested), expires_at, found: None, used: false.into() });
        true
    }

    /// Stores a fetch's result, and returns whether it is still valid.
    pub fn end(&mut self, query: &Query, found: Result<Reading, Damage>) -> bool {
        match self.all.get_mut(query) {
            Some(fetch) if fetch.since.is_some() => fetch.found = Some(found),
            _ => drop(self.all.remove(query)),
        }
        self.all.contains_key(query)
    }

    /// `None` unless the query has been begun.
    pub fn get(&self, query: &Query) -> Option<Result<Reading, Miss>> {
        let fetch = self.all.get(query)?;
        fetch.used.set(true);
        Some(fetch.found.clone().map_or_else(|| Err(Miss::Cold(query.clone())), |found| Ok(found?)))
    }

    /// Counts it as used, if it has been fetched.
    pub fn keep(&self, query: &Query) {
        if let Some(fetch) = self.all.get(query) {
            fetch.used.set(true);
        }
    }

    /// Drops the results that have not been used since the last sweep, or all results unless
    /// `keep_used`. Damage is always dropped, since it may be repaired at any time.
    pub fn sweep(&mut self, keep_used: bool) {
        self.all.retain(|_, fetch| {
            let is_wanted = fetch.used.take() && keep_used;
            fetch.found.as_ref().is_none_or(|found| is_wanted && found.is_ok())
        });
    }

    pub fn note_applied(&mut self, bytes: usize) {
        self.applied += bytes as u64;
    }

    /// The index up to which the tail may drop changes.
    pub fn allow(&mut self, digested: Index) -> Index {
        self.all.retain(|_, fetch| {
            fetch.since.take_if(|_| self.applied > fetch.expires_at);
            fetch.since.is_some() || fetch.found.is_none()
        });
        self.all.values().filter_map(|fetch| fetch.since).fold(digested, Index::min)
    }
}
