//! Lets a primary see through the epochs that a thin copy has had to lead (R23).
//!
//! Such an *interim* epoch serves nobody. So the next primary that does serve really succeeds the last that did: that one's
//! node may have failed, and that one's leased writes may be replayed. A thin copy tells the others as soon as it has won,
//! since it may not live to hand over. Nothing is stored. A copy that has not heard only passes locks on later, and fences more.

use std::time::Duration;

use emberfs_types::{Epoch, Instant, NodeId, Version};
use serde::{Deserialize, Serialize};

use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::Topic;
use crate::term::Role;

const KEPT: usize = 8;
const TELL_EVERY: Duration = Duration::from_millis(100);

/// An epoch whose primary will never serve in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Interim {
    epoch: Epoch,
    /// The epoch of the record before its first.
    follows: Epoch,
    /// The primary that it took over from, unless that left on purpose.
    failed: Option<NodeId>,
}

/// The latest interim epochs that a copy knows of, in order.
#[derive(Default)]
pub(crate) struct Interims {
    known: Vec<Interim>,
    tell_at: Instant,
}

impl Interims {
    pub fn learn(&mut self, news: impl IntoIterator<Item = Interim>) {
        self.known.extend(news.into_iter().filter(|it| it.follows < it.epoch));
        self.known.sort_by_key(|it| it.epoch);
        self.known.dedup_by_key(|it| it.epoch);
        self.known.drain(..self.known.len().saturating_sub(KEPT));
    }

    pub fn contains(&self, epoch: Epoch) -> bool {
        self.find(epoch).is_some()
    }

    /// How many interim epochs a log ends with whose last is `epoch`, and whose failure began them, if there are any.
    pub fn ending_with(&self, epoch: Epoch) -> Option<(u8, Option<NodeId>)> {
        let chain = std::iter::successors(self.find(epoch), |it| self.find(it.follows));
        let (later, first) = chain.enumerate().last()?;
        // A thin copy that has restarted knows less than it has said in an epoch that left no record.
        let mut alike = self.known.iter().filter(|it| it.follows == first.follows);
        Some((later as u8 + 1, alike.find_map(|it| it.failed)))
    }

    fn find(&self, epoch: Epoch) -> Option<&Interim> {
        self.known.iter().find(|it| it.epoch == epoch)
    }
}

impl VolumeCopy {
    /// Notes that the epoch which this copy has just won is an interim one, if its seat is thin.
    pub fn note_interim(&mut self, cx: &Cx<'_>, follows: Epoch, failed: Option<NodeId>) {
        if self.members.current().thin_seat_of(self.node).is_some() {
            let failed = failed.filter(|&node| node != self.node);
            self.interims.learn([Interim { epoch: self.term.epoch(), follows, failed }]);
            self.interims.tell_at = cx.now;
        }
    }

    /// Tells the other copies while this one leads an interim epoch. Returns when to call it again.
    pub fn tell_of_interim(&mut self, cx: &mut Cx<'_>) -> Instant {
        let leads = matches!(self.term.role(), Role::Leading(leading) if !leading.is_serving);
        if !leads || cx.version < Version::V6 || !self.interims.contains(self.term.epoch()) {
            return Instant::NEVER;
        }
        if cx.now >= self.interims.tell_at {
            self.interims.tell_at = cx.now + TELL_EVERY;
            for node in self.others(self.node) {
                cx.send(node, self.volume, Topic::Interims(self.interims.known.clone()));
            }
        }
        self.interims.tell_at
    }
}
