//! Lets cached entries follow the renewals of their leases, so that a process can poll without the node.
//!
//! One word says until when all of a shard's renewable entries hold, unless they are revoked. The invariant
//! is that it is never later than the lease of any volume that may have such an entry. So a renewed entry is
//! the one that the node would have made at its last renewal.

use std::collections::BTreeMap;

use emberfs_types::{Instant, RENEWAL_INTERVAL, VolumeId};

use crate::{Generations, Sequence, Topic, Validity};

/// The volumes on whose leases renewable entries rest.
#[derive(Default)]
pub struct Renewals {
    /// With the last revocation before each one's newest entry.
    volumes: BTreeMap<VolumeId, Sequence>,
    due: Instant,
}

impl Renewals {
    /// As [`Generations::validity`], for an answer that stays true for as long as a volume's lease is renewed.
    pub fn validity(
        &mut self,
        generations: &Generations,
        topics: &[Topic<'_>],
        (volume, until): (VolumeId, Instant),
    ) -> Validity {
        self.volumes.insert(volume, generations.latest());
        generations.renewable_validity(topics, until)
    }

    /// Extends the entries to the end of the first `lease` to expire, and to `limit` at most.
    pub fn renew(
        &mut self,
        generations: &Generations,
        (now, limit): (Instant, Instant),
        lease: impl Fn(VolumeId) -> Option<Instant>,
    ) {
        if now < self.due {
            return;
        }
        self.due = now + RENEWAL_INTERVAL;
        self.volumes.retain(|_, &mut since| !generations.has_revoked_all(since));
        let until = (self.volumes.keys())
            .try_fold(limit, |until, &it| Some(until.min(lease(it).filter(|&end| now < end)?)));
        if until.is_none() {
            // A volume that has lost its lease must not hold back the others.
            generations.revoke_all();
        }
        generations.renew(until.unwrap_or(limit));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use emberfs_types::FileId;

    use super::*;

    const TOPIC: Topic<'_> = Topic::File(FileId::ROOT);

    fn at(second: u64) -> Instant {
        Instant(0) + Duration::from_secs(second)
    }

    struct Node(Generations, Renewals);

    impl Node {
        fn new() -> Self {
            Self(Generations::private(&[0; _]), Renewals::default())
        }

        fn entry(&mut self, volume: u32, until: u64) -> Validity {
            self.1.validity(&self.0, &[TOPIC], (VolumeId(volume), at(until)))
        }

        /// `leases` are by volume.
        fn renew(&mut self, now: u64, leases: &[u64]) {
            let lease = |it: VolumeId| leases.get(it.0 as usize).copied().map(at);
            self.1.renew(&self.0, (at(now), at(now + 3)), lease);
        }

        /// The first second at which an entry does not hold.
        fn end(&self, entry: Validity) -> Option<u64> {
            (0..100).find(|&it| !entry.holds(self.0.counters(), at(it)))
        }
    }

    #[test]
    fn only_a_renewable_entry_follows_its_lease_and_only_until_it_is_revoked() {
        let mut node = Node::new();
        let (entry, fixed) = (node.entry(0, 3), node.0.validity(&[TOPIC], at(3)));
        node.renew(2, &[5]);
        assert_eq!([node.end(entry), node.end(fixed)], [Some(5), Some(3)]);
        node.0.revoke(TOPIC);
        node.renew(3, &[6]);
        assert_eq!(node.end(entry), Some(0));
    }

    #[test]
    fn no_entry_borrows_the_lease_of_another_volume() {
        let mut node = Node::new();
        node.entry(0, 3);
        node.renew(2, &[5]);
        let entry = node.entry(1, 4);
        assert_eq!(node.end(entry), Some(4));
        node.renew(3, &[6, 4]);
        assert_eq!(node.end(entry), Some(4));
    }

    #[test]
    fn a_lost_lease_ends_its_entries_for_good_and_holds_back_no_later_ones() {
        for leases in [&[7, 3][..], &[7]] {
            let mut node = Node::new();
            let lost = node.entry(1, 3);
            node.renew(4, leases);
            let later = node.entry(0, 7);
            node.renew(5, &[8]);
            assert_eq!([node.end(lost), node.end(later)], [Some(0), Some(8)]);
        }
    }
}
