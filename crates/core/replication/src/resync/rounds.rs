//! Notices that a replica's rounds of catching up do not get shorter (R14).
//!
//! A replica takes no records while it imports. If the primary has forgotten the first of those when the
//! import ends, the replica begins another *round*, for what was written meanwhile. Rounds shrink as long
//! as importing is faster than writing, until the records in the primary's memory cover one. If a round
//! does not shrink, the primary slows its heavy writers until the replica is in sync. But light writers are
//! never slowed, and even an empty round takes time. So it also keeps some more records for that replica.

use std::time::Duration;

use emberfs_types::{Index, Instant};

use crate::commit::ship::WINDOW;
use crate::copy::VolumeCopy;

/// Writers are not slowed for a replica that has applied no chunk for this long. It allows for putting
/// an import in place, and for taking the records that follow it.
const IDLE_MAX: Duration = Duration::from_secs(10);

/// The primary's record of one replica's imports, since that replica was last in sync.
#[derive(Default)]
pub(crate) struct Rounds {
    latest: Option<Round>,
    is_outrun: bool,
    progressed: Instant,
}

struct Round {
    snapshot: Index,
    /// The running total of the records' weights at the snapshot.
    total: u64,
    /// The same at the previous round's snapshot, if there was one.
    total_before: Option<u64>,
}

impl Rounds {
    /// Notes an export of the records after `since` and up to `snapshot`, at which the running total of
    /// their weights is `total`.
    pub fn handle_export(&mut self, since: Index, snapshot: Index, total: u64) {
        let total_before = match &self.latest {
            // An import that was cut short begins its round again.
            Some(latest) if since < latest.snapshot => latest.total_before,
            Some(latest) => {
                let weight = total.saturating_sub(latest.total);
                let has_not_shrunk = |before| weight > latest.total.saturating_sub(before) / 4 * 3;
                self.is_outrun |= latest.total_before.is_some_and(has_not_shrunk);
                Some(latest.total)
            }
            None => None,
        };
        self.latest = Some(Round { snapshot, total, total_before });
    }

    /// Notes that the replica has applied another chunk.
    pub fn handle_progress(&mut self, now: Instant) {
        self.progressed = now;
    }

    /// Whether the replica is working, but will not catch up unless the writers are slowed.
    pub fn needs_help(&self, now: Instant) -> bool {
        self.is_outrun && now - self.progressed < IDLE_MAX
    }
}

impl VolumeCopy {
    /// How much of this volume's history is kept beyond the node's `bound`, for a replica whose rounds do not shrink.
    /// It is no more than the replica's journal and window can take at once.
    pub fn reserved_history(&self, now: Instant, bound: u64) -> u64 {
        let mut peers = self.serving().into_iter().flat_map(|leading| &leading.peers);
        let is_needed = peers.any(|it| it.rounds.needs_help(now));
        if is_needed { self.area.history.min(WINDOW).min(bound) } else { 0 }
    }
}
