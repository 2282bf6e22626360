//! Keeps the records that are on their way to a replica within its [link's budget](crate::link_budget).
//!
//! A volume with little to send never asks, so mail passes the volumes that have much. A large write waits for the
//! budget before it enters the stream, where its own volume's mail would queue behind it.

use emberfs_types::{IO_MAX, Instant, Journal, NodeId, VolumeId};

use crate::commit::ship::BATCH;
use crate::context::Cx;
use crate::{Claim, Replicator, Share};

/// A volume needs no budget while its replica lacks no more than this.
const LITTLE: u64 = 128 << 10;

/// The weight of the records that a replica lacks.
#[derive(Clone, Copy)]
pub(crate) struct Lack {
    pub in_flight: u64,
    pub unsent: u64,
}

/// One volume's part in the link to one replica.
#[derive(Default)]
pub(crate) struct Transit {
    claim: Option<Claim>,
    /// Whether its place in the queue is for a large write that has yet to enter the stream.
    is_for_parked_write: bool,
}

impl Transit {
    fn ask(&mut self, cx: &Cx<'_>, node: NodeId, lack: Lack, wanted: u64) -> u64 {
        let claim = self.claim.get_or_insert_with(|| cx.totals.claim(node, Share::Records));
        claim.set(cx.now, lack.in_flight);
        claim.ask(cx.now, wanted)
    }

    /// Whether a batch may be sent now. If so, the caller must do that.
    pub fn takes_batch(&mut self, cx: &Cx<'_>, node: NodeId, lack: Lack) -> bool {
        if lack.in_flight + lack.unsent <= LITTLE {
            return true;
        }
        let has_turn = self.ask(cx, node, lack, lack.unsent.min(2 * BATCH)) > 0;
        self.claim.iter_mut().filter(|_| has_turn).for_each(Claim::leave);
        has_turn
    }

    /// Notes what is on its way after a round of sending. Returns when to try again, if that has had to stop.
    pub fn settle(&mut self, now: Instant, lack: impl FnOnce() -> Lack) -> Instant {
        let Some(claim) = &mut self.claim else { return Instant::NEVER };
        let lack = lack();
        // On a quick link a write's fragments are little, and arrive without having used its place.
        if !self.is_for_parked_write && lack.in_flight + lack.unsent == 0 {
            claim.leave();
        }
        claim.set(now, if lack.in_flight > LITTLE { lack.in_flight } else { 0 });
        let retry_at = Some(claim.retry_at()).filter(|&at| lack.unsent > 0 && now < at);
        self.claim.take_if(|it| it.is_idle(now));
        retry_at.unwrap_or(Instant::NEVER)
    }
}

impl<J: Journal> Replicator<J> {
    /// Whether a large write would be sent at once to some replica that can confirm it. If not, the volume has
    /// a place in the queue for as long as it keeps asking.
    pub fn has_link_for_large_write(&mut self, volume: VolumeId) -> bool {
        let Some((copy, cx)) = self.copy_and_context(volume) else { return true };
        let Some(leading) = copy.term.leading_mut() else { return true };
        let mut has_link = None;
        for peer in leading.peers.iter_mut().filter(|it| it.is_trusted && cx.is_live(it.node)) {
            let lack = peer.lack(&copy.log);
            if lack.unsent < crate::WINDOW {
                let room = peer.transit.ask(cx, peer.node, lack, IO_MAX as u64);
                has_link = has_link.max(Some(room > lack.unsent));
            }
        }
        let has_link = has_link.unwrap_or(true);
        leading.peers.iter_mut().for_each(|it| it.transit.is_for_parked_write = !has_link);
        has_link
    }
}
