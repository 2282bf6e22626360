//! What must be true of one volume, whatever goes wrong.

use std::time::Duration;

use emberfs_types::Epoch;

use crate::disk::Print;

#[derive(Default)]
pub struct Oracle {
    /// Every record that any node has treated as committed.
    pub stream: Vec<Print>,
    /// The latest epoch to have held the lease, and until when in true time.
    lease: (Epoch, Duration),
}

impl Oracle {
    /// A node treats this record as committed: it confirms it, serves from it or digests it.
    pub fn record_committed(&mut self, print: Print) {
        let offset = print.0.index.0 as usize - 1;
        if let Some(known) = self.stream.get(offset) {
            assert_eq!(*known, print, "a committed record was lost or changed");
        } else {
            assert_eq!(offset, self.stream.len(), "a record was committed beyond a gap");
            self.stream.push(print);
        }
    }

    /// The primary of `epoch` believes that it has the lease. File leases rest on that belief, so
    /// it counts to the end even if the primary then dies or is deposed.
    pub fn hold_lease(&mut self, now: Duration, epoch: Epoch, until: Duration) {
        if until <= now {
            return;
        }
        let (holder, held_until) = self.lease;
        assert!(epoch >= holder, "epoch {epoch} has the lease after epoch {holder}");
        assert!(epoch == holder || held_until <= now, "the leases of {holder} and {epoch} overlap");
        self.lease = (epoch, until.max(held_until));
    }

    /// A primary hands over only once no node relies on its lease, or on one that was released early.
    pub fn give_up_lease(&mut self, epoch: Epoch) {
        if self.lease.0 <= epoch {
            self.lease.1 = Duration::ZERO;
        }
    }
}
