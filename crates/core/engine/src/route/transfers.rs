//! Has large reads and writes take turns on the link to a primary, within a budget for all of its volumes.
//!
//! Otherwise hundreds of them would queue on the link for seconds, ahead of the renewals that keep the session. A call
//! that waits here is [excused](super::excuses) while any of them is answered.
//!
//! Programs read small files into large buffers. So a read weighs only what its file is known to have.

use emberfs_replication::{Claim, Share};
use emberfs_types::{Answer, Arrival, Call, InodeId, Instant, NodeId, Op, Reply};
use rustc_hash::FxHashMap;

use super::{Pending, Route};
use crate::Shared;
use crate::message::Grant;

/// A smaller call never waits.
const LARGE: u64 = 64 << 10;

/// The sizes of so many large files are kept. All are forgotten when there are more.
const SIZES_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Transfers {
    sizes: FxHashMap<InodeId, u64>,
    claim: Option<(NodeId, Claim)>,
    /// A call waits for the link, so that later ones must too.
    pub is_blocked: bool,
}

impl Transfers {
    pub fn note_sizes(&mut self, call: &Call, answer: &Answer, grants: &[Grant]) {
        let seen = match (&call.op, answer) {
            (_, Ok(Reply::Found(file, attributes))) => Some((file.inode, attributes.size)),
            (_, &Ok(Reply::Written { end })) => Some((call.file.inode, end)),
            // A full buffer shows that there may be as much again.
            (&Op::Read { offset, len }, Ok(Reply::Data(data))) if data.len() == len as usize => {
                Some((call.file.inode, offset.saturating_add(2 * u64::from(len))))
            }
            _ => None,
        };
        let seen = grants.iter().map(|it| (it.inode, it.attributes.size)).chain(seen);
        for (inode, size) in seen.filter(|it| it.1 >= LARGE) {
            if self.sizes.len() >= SIZES_MAX {
                self.sizes.clear();
            }
            self.sizes.entry(inode).and_modify(|it| *it = size.max(*it)).or_insert(size);
        }
    }

    fn weigh(&self, call: &Call) -> u64 {
        let bytes = match call.op {
            Op::Write(ref write) if call.arrival == Arrival::Waiting => write.data.len() as u64,
            Op::Read { offset, len } if u64::from(len) >= LARGE => {
                let size = self.sizes.get(&call.file.inode).copied().unwrap_or(0);
                size.saturating_sub(offset).min(len.into())
            }
            _ => 0,
        };
        if bytes >= LARGE { bytes } else { 0 }
    }
}

impl Route {
    fn bytes_in_flight(&self) -> u64 {
        self.sent.values().map(|sent| sent.weight).sum()
    }

    /// What a call will weigh on the link, unless it must wait for its turn. If not, the caller must send it.
    pub(super) fn take_turn(&mut self, pending: &Pending, shared: &Shared) -> Option<u64> {
        let Some(primary) = self.primary.filter(|&it| it != shared.config.node) else {
            return Some(0);
        };
        let weight = self.transfers.weigh(&pending.call);
        if weight == 0 || self.transfers.is_blocked {
            return (weight == 0).then_some(0);
        }
        let (in_flight, Transfers { claim, is_blocked, .. }) =
            (self.bytes_in_flight(), &mut self.transfers);
        claim.take_if(|it| it.0 != primary);
        let (_, claim) =
            claim.get_or_insert_with(|| (primary, shared.totals.claim(primary, Share::Calls)));
        claim.set(shared.now, in_flight);
        *is_blocked = claim.ask(shared.now, weight) == 0;
        (!*is_blocked).then(|| {
            claim.leave();
            claim.set(shared.now, in_flight + weight);
            weight
        })
    }

    /// Frees the budget of the calls that have ended, and excuses those that wait for it.
    pub(super) fn tend_transfers(&mut self, now: Instant) {
        let Some((primary, mut claim)) = self.transfers.claim.take() else { return };
        claim.set(now, self.bytes_in_flight());
        if self.transfers.is_blocked && !self.liveness.is_silent(now) {
            let progress = self.progress_until(claim.moved());
            let waiting = self.queued.iter_mut().filter(|it| it.awaits_link);
            waiting.for_each(|it| it.excuse(progress));
        }
        self.transfers.claim = (!claim.is_idle(now)).then_some((primary, claim));
    }
}
