//! Lets replicas know that their primary is *bare*: a slow disk that holds some of its packs has failed.
//!
//! Old mail gives `EIO` while a bare primary finds no successor. Only the primary knows that, so it
//! keeps telling its replicas, whose `status` would otherwise say that the volume can be read.

use std::time::Duration;

use emberfs_types::{Epoch, Instant};

use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::Topic;
use crate::term::Role;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// A replica believes a report for this long, so that a few may be lost.
const REPORT_TERM: Duration = REPORT_INTERVAL.saturating_mul(4);

#[derive(Default)]
pub(crate) struct BareReports {
    send_at: Instant,
    /// The epoch of the latest primary that has reported, and when its report expires.
    heard: Option<(Epoch, Instant)>,
}

impl BareReports {
    pub fn handle_report(&mut self, now: Instant, epoch: Epoch) {
        self.heard = self.heard.max(Some((epoch, now + REPORT_TERM)));
    }
}

impl VolumeCopy {
    /// Tells the replicas if this is a bare primary. Returns when to call it again.
    pub fn report_if_bare(&mut self, cx: &mut Cx<'_>) -> Instant {
        if !self.is_bare || self.serving().is_none() {
            return Instant::NEVER;
        }
        if cx.now >= self.bare_reports.send_at {
            self.bare_reports.send_at = cx.now + REPORT_INTERVAL;
            for node in self.others(cx.config.node) {
                cx.send(node, self.volume, Topic::BarePrimary(self.term.epoch()));
            }
        }
        self.bare_reports.send_at
    }

    pub fn has_bare_primary(&self, now: Instant) -> bool {
        let Role::Following(following) = self.term.role() else { return false };
        self.bare_reports
            .heard
            .is_some_and(|(epoch, until)| epoch == following.epoch && now < until)
    }
}
