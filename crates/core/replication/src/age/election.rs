//! Keeps a copy from voting or winning until its node's age has been checked in that very election.
//!
//! A machine that has been reverted with its memory believes that it has caught up, and no clock or
//! connection need tell it otherwise. So every vote takes a read of the watermark. That begins once the
//! pre-votes agree, beside the claim, so that a slow map delays an election only once. It counts only for
//! the next epoch, and only if the primary does not return meanwhile.
//!
//! A copy that cannot reach the map has its peers read for it. Before version 6 they cannot, and the copy
//! votes once its own read has failed, as those of release 0.6 do without any.

use std::time::Duration;

use emberfs_types::{Epoch, Instant, MapRequest, NodeId, StoredPositions, Version, WatermarkQuery};

use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::Topic;

/// How long a copy waits for an answer before it asks again, and its peers too.
const ASK_AGAIN: Duration = Duration::from_millis(200);

/// A copy's check for the election in one epoch. It also serves an earlier election that is still under way.
#[derive(Default)]
pub(crate) struct AgeCheck {
    epoch: Epoch,
    rounds: u32,
    ask_at: Instant,
    has_passed: bool,
}

impl VolumeCopy {
    /// Has the age checked for an election. Until it has passed, returns when to call it again.
    pub fn await_age_check(&mut self, cx: &mut Cx<'_>, epoch: Epoch) -> Option<Instant> {
        let age = cx.totals.journal_age()?;
        if self.age_check.epoch < epoch {
            self.age_check = AgeCheck { epoch, ..AgeCheck::default() };
        }
        let epoch = self.age_check.epoch;
        if age.is_behind() {
            return Some(Instant::NEVER);
        } else if self.age_check.has_passed {
            return None;
        } else if self.age_check.ask_at <= cx.now {
            self.read_watermark(cx, self.node, epoch);
            if self.age_check.rounds > 0 && cx.version >= Version::V6 {
                for peer in self.others(self.node) {
                    cx.send(peer, self.volume, Topic::ReadWatermark(epoch));
                }
            }
            self.age_check.rounds += 1;
            self.age_check.ask_at = cx.now + ASK_AGAIN;
        }
        Some(self.age_check.ask_at)
    }

    pub fn read_watermark(&self, cx: &mut Cx<'_>, node: NodeId, epoch: Epoch) {
        cx.ask_map(MapRequest::Watermark(WatermarkQuery { node, volume: self.volume, epoch }));
    }

    /// Takes the map's answer, which is `None` if the read has failed.
    pub fn handle_watermark_read(
        &mut self,
        cx: &mut Cx<'_>,
        WatermarkQuery { node, epoch, .. }: WatermarkQuery,
        stored: Option<StoredPositions>,
    ) {
        match stored {
            Some(stored) if node == self.node => self.handle_watermark(cx, epoch, &stored),
            Some(stored) => cx.send(node, self.volume, Topic::Watermark(epoch, stored)),
            None if node != self.node || epoch != self.age_check.epoch => {}
            None if cx.version < Version::V6 => {
                self.age_check.has_passed |= epoch <= self.term.epoch();
            }
            None if self.age_check.rounds == 1 => self.age_check.ask_at = cx.now,
            None => {}
        }
    }

    /// Takes this node's watermark, as it was at some time after it was asked for with `epoch`.
    pub fn handle_watermark(&mut self, cx: &Cx<'_>, epoch: Epoch, stored: &StoredPositions) {
        let passes = cx.totals.journal_age().is_some_and(|age| age.check(stored).is_ok());
        self.age_check.has_passed |= passes && epoch == self.age_check.epoch;
    }
}
