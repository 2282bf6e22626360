//! Generation counters, through which a node revokes what its processes have cached.
//!
//! The node numbers its revocations. Each counter holds the number of the last revocation whose
//! topic hashes to it, and an entry is valid while none of its counters is greater than the number
//! at which the entry was made. A hash collision only costs a cache miss.
//!
//! All processes can read the counters. The hash is keyed with a secret, so a process cannot work
//! out which counter belongs to a file that it has no access to.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{FileId, Instant, Name};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

/// How many counters there are. At 100,000 changes a second, each is hit about once a second.
pub const COUNTERS: usize = 1 << u16::BITS;

/// Every entry depends on this counter.
const EVERYTHING: u16 = 0;
/// This one holds the number of the last revocation, and no entry depends on it.
const LATEST: u16 = 1;
/// This one holds the time until which entries are [renewed](crate::Renewals). In release 0.3 it is an ordinary
/// counter, which as a time is always past.
const RENEWED: u16 = 2;
/// This one holds the [bound](CacheBound). In release 0.6 it is an ordinary counter, which never has the bit [`BOUNDS`].
const BOUND: u16 = 3;
const BOUNDS: u64 = 1 << 63;
/// The bit of an entry's deadline that is set if the entry is renewable. It is worth a nanosecond.
const RENEWABLE: u64 = 1;

/// Something that cached entries can depend on.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Topic<'a> {
    /// A file's attributes and contents, or a directory's attributes and listing.
    File(FileId),
    /// What one name in a directory leads to.
    Name(FileId, &'a Name),
    /// Who may look up names in a directory.
    Search(FileId),
}

/// The number of a revocation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence(u64);

/// The conditions under which a cached answer is still true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validity {
    since: Sequence,
    until: Instant,
    counters: [u16; 2],
}

impl Validity {
    /// The same conditions, for an answer that was asked for at an earlier point.
    #[must_use]
    pub const fn backdated(self, since: Sequence) -> Self {
        Self { since, ..self }
    }

    /// Whether the answer is true. `now` must have been read after the call began (R10).
    pub(crate) fn holds(&self, counters: &[AtomicU64], now: Instant) -> bool {
        let is_unchanged = |&at: &u16| counters[usize::from(at)].load(Acquire) <= self.since.0;
        // A renewal and the bound are read before the counters, since they do not cover what was revoked before them.
        let is_renewed = || {
            self.until.0 & RENEWABLE != 0 && now.0 < counters[usize::from(RENEWED)].load(Acquire)
        };
        ((now < self.until || is_renewed()) && !is_past_bound(counters, now)
            || is_planted(Bug::SkipCacheDeadline))
            && is_unchanged(&EVERYTHING)
            && self.counters.iter().all(is_unchanged)
    }
}

fn is_past_bound(counters: &[AtomicU64], now: Instant) -> bool {
    (BOUNDS..=BOUNDS | now.0).contains(&counters[usize::from(BOUND)].load(Acquire))
}

/// The time after which none of a shard's entries holds, whatever its own deadline. Any thread may lower it.
pub struct CacheBound(Arc<dyn AsRef<[AtomicU64]> + Send + Sync>);

impl CacheBound {
    fn word(&self) -> &AtomicU64 {
        &(*self.0).as_ref()[usize::from(BOUND)]
    }

    /// Whether it is later than `until`.
    pub fn is_after(&self, until: Instant) -> bool {
        self.word().load(Relaxed) > BOUNDS | until.0
    }

    /// Makes it no later than `until`.
    pub fn lower(&self, until: Instant) {
        // Every cached call reads the word, so it is written only if it changes.
        if self.is_after(until) {
            self.word().fetch_min(BOUNDS | until.0, Release);
        }
    }
}

/// The node's end of the counters. Clones share them, and must stay with one thread.
#[derive(Clone)]
pub struct Generations {
    counters: Arc<dyn AsRef<[AtomicU64]> + Send + Sync>,
    hasher: SipHasher13,
}

impl Generations {
    /// Takes over [`COUNTERS`] counters that are all zero. The key must be secret.
    pub fn new(counters: Arc<dyn AsRef<[AtomicU64]> + Send + Sync>, key: &[u8; 16]) -> Self {
        assert_eq!((*counters).as_ref().len(), COUNTERS);
        let generations = Self { counters, hasher: SipHasher13::new_with_key(key) };
        generations.set_bound(Instant::NEVER);
        generations
    }

    /// Counters in this process's own memory.
    pub fn private(key: &[u8; 16]) -> Self {
        Self::new(Arc::new((0..COUNTERS).map(|_| AtomicU64::new(0)).collect::<Vec<_>>()), key)
    }

    /// The counters, as a process sees them.
    pub fn counters(&self) -> &[AtomicU64] {
        (*self.counters).as_ref()
    }

    /// The bound of all entries, for other threads to lower.
    pub fn bound(&self) -> CacheBound {
        CacheBound(Arc::clone(&self.counters))
    }

    /// Whether the bound has passed. It may then be raised only after [`Self::revoke_all`].
    pub fn is_past_bound(&self, now: Instant) -> bool {
        is_past_bound(self.counters(), now)
    }

    /// Moves the bound. No other thread may be lowering it.
    pub fn set_bound(&self, until: Instant) {
        self.counters()[usize::from(BOUND)].store(BOUNDS | until.0, Release);
    }

    /// The number of the last revocation.
    pub fn latest(&self) -> Sequence {
        Sequence(self.counters()[usize::from(LATEST)].load(Relaxed))
    }

    /// Invalidates every entry that depends on a topic.
    pub fn revoke(&self, topic: Topic<'_>) {
        self.advance(self.counter_of(topic));
    }

    /// Invalidates every entry.
    pub fn revoke_all(&self) {
        self.advance(EVERYTHING);
    }

    /// The conditions for an answer that is true now, depends on at most two topics, and rests on a
    /// lease that lasts until `until`.
    pub fn validity(&self, topics: &[Topic<'_>], until: Instant) -> Validity {
        let mut counters = [EVERYTHING; 2];
        for (at, &topic) in topics.iter().enumerate() {
            counters[at] = self.counter_of(topic);
        }
        Validity { since: self.latest(), until: Instant(until.0 & !RENEWABLE), counters }
    }

    /// The same for an answer that every renewal extends. Unless it rests on no lease at all, it must come
    /// from [`Renewals::validity`](crate::Renewals::validity).
    pub fn renewable_validity(&self, topics: &[Topic<'_>], until: Instant) -> Validity {
        if self.counters()[usize::from(RENEWED)].load(Relaxed) > until.0 {
            self.renew(until);
        }
        let marked = Instant(until.0.saturating_sub(1) | RENEWABLE);
        Validity { until: marked, ..self.validity(topics, until) }
    }

    pub(crate) fn renew(&self, until: Instant) {
        self.counters()[usize::from(RENEWED)].store(until.0, Release);
    }

    pub(crate) fn has_revoked_all(&self, since: Sequence) -> bool {
        self.counters()[usize::from(EVERYTHING)].load(Relaxed) > since.0
    }

    fn advance(&self, counter: u16) {
        let next = self.latest().0 + 1;
        self.counters()[usize::from(LATEST)].store(next, Relaxed);
        self.counters()[usize::from(counter)].store(next, Release);
    }

    fn counter_of(&self, topic: Topic<'_>) -> u16 {
        let mut hasher = self.hasher;
        topic.hash(&mut hasher);
        (hasher.finish() as u16).max(BOUND + 1)
    }
}
