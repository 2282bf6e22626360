//! A clock that is never behind the clock of anybody from whom its node has heard (C5).
//!
//! A guest's own clock may stop, and so may those of all its replicas. But a lock is taken away only once
//! some clock has run for the lock's term, and the next holder hears of that before it makes any call. So
//! messages carry this clock, as they would Lamport's, and it also advances with local time. A guarded
//! call has a second deadline by it, which has passed at its primary once the next holder has been heard.
//!
//! It never gains on the fastest clock in the cluster, because a message is read before the local time
//! from which it is counted on.
//!
//! It is stored nowhere. A daemon starts it from the date, so that a restart does not set it back if the
//! machines' dates agree. A wrong date does no other harm.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use emberfs_types::{Instant, Timestamp};

/// One shard's hold on its node's clock. Clones share the time.
#[derive(Clone, Default)]
pub(crate) struct CausalClock {
    latest: Arc<AtomicU64>,
    /// How far it is ahead of this shard's local time.
    lead: Duration,
    /// Its time in the last batch. What other shards have added since may be later than this batch's local time.
    seen: Instant,
}

impl CausalClock {
    pub fn now(&self) -> Instant {
        Instant(self.latest.load(SeqCst))
    }

    /// Takes the date at a daemon's start. One far in the future must leave the clock room to run.
    pub fn start_from(&mut self, date: Timestamp, local: Instant) {
        let seconds = date.seconds.clamp(0, 1 << 33).cast_unsigned();
        self.hear(Instant::default() + Duration::new(seconds, date.nanos), local);
    }

    /// Begins a batch.
    pub fn advance(&mut self, local: Instant) {
        self.hear(self.seen, local);
    }

    /// Takes a time that was read, on any node, before the `local` one.
    pub fn hear(&mut self, time: Instant, local: Instant) {
        self.lead = self.lead.max(time - local);
        let own = local + self.lead;
        self.seen = own.max(Instant(self.latest.fetch_max(own.0, SeqCst)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_runs_on_from_the_latest_time_that_any_shard_has_heard() {
        let mut first = CausalClock::default();
        let mut second = first.clone();
        first.hear(Instant(1000), Instant(10));
        assert_eq!(second.now(), Instant(1000));
        for local in [20, 20, 50] {
            second.advance(Instant(local));
        }
        assert_eq!(first.now(), Instant(1030));
    }

    #[test]
    fn shards_whose_local_times_are_stale_do_not_drive_it_ahead() {
        let mut shards = [(); 2].map({
            let clock = CausalClock::default();
            move |()| clock.clone()
        });
        // Each reads its local time, and uses it only after the other has read and used a later one.
        for round in 1..100 {
            let (slow, quick) = (round % 2, 1 - round % 2);
            shards[quick].advance(Instant(round as u64 * 100 + 90));
            shards[slow].advance(Instant(round as u64 * 100));
        }
        assert_eq!(shards[0].now(), Instant(9990));
    }
}
