//! Has a node's peers remember how far its journal is flushed, since its watermark is seconds old.
//!
//! A node reports its position with its heartbeats, and no call waits for that. A peer that hears of less
//! than it remembers reminds the node, which judges for itself. A peer's memory ends with its daemon, and
//! then only the watermark is left.

use std::time::Duration;

use emberfs_types::{Incarnation, Instant, JournalPosition, NodeId, Version};
use serde::{Deserialize, Serialize};

use crate::Output;
use crate::context::Cx;
use crate::message::{Body, Message};

/// How often a position is reported while it does not change, since any message may be lost.
const REPEAT_AFTER: Duration = Duration::from_millis(500);

/// What a node says of its journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct JournalReport {
    /// As [`Opening::end`](super::Opening::end).
    inherited: Option<JournalPosition>,
    flushed: JournalPosition,
}

/// The position that an incarnation of a node has reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Testimony {
    incarnation: Incarnation,
    flushed: JournalPosition,
}

impl Testimony {
    /// An incarnation must have all that it has reported itself, and have begun with all that any other has.
    fn contradicts(self, sender: Incarnation, report: JournalReport) -> bool {
        let due = if sender == self.incarnation { Some(report.flushed) } else { report.inherited };
        due.is_some_and(|due| self.flushed.is_beyond(due))
    }
}

impl Cx<'_> {
    /// What this node has to report now, if it may.
    pub fn journal_report(&self) -> Option<JournalReport> {
        let age = self.totals.journal_age().filter(|_| self.version >= Version::V6)?;
        Some(JournalReport {
            inherited: age.opening.end,
            flushed: self.journal.flushed_position()?,
        })
    }

    /// Sends a report, unless the peer has just been sent the same.
    pub fn report_journal(&mut self, peer: NodeId, report: JournalReport) {
        let (now, link) = (self.now, self.links.entry(peer).or_default());
        let is_known = |(last, at): (_, Instant)| last == report && now - at < REPEAT_AFTER;
        if link.incarnation.is_some() && !link.reported.is_some_and(is_known) {
            link.reported = Some((report, now));
            self.send_body(peer, Body::Journal(report));
        }
    }

    /// The sender may be shut out, as a machine is that has been reverted to before a reboot.
    pub fn handle_journal_report(
        &mut self,
        peer: NodeId,
        sender: Incarnation,
        report: JournalReport,
    ) {
        let link = self.links.entry(peer).or_default();
        if let Some(testimony) = link.testimony.filter(|it| it.contradicts(sender, report)) {
            let (from, body) = (self.config.incarnation, Body::Reminder(testimony));
            self.outputs.push_back(Output::Send(peer, Message { from, to: Some(sender), body }));
        } else if link.incarnation == Some(sender) {
            link.testimony = Some(Testimony { incarnation: sender, flushed: report.flushed });
        }
    }

    /// The report that drew the reminder may only have been late, so this compares with a new one.
    pub fn handle_reminder(&self, testimony: Testimony) {
        if let Some((age, report)) = self.totals.journal_age().zip(self.journal_report()) {
            _ = age.judge(testimony.contradicts(self.config.incarnation, report));
        }
    }
}
