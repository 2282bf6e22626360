//! What a copy asks of the map, and makes of its answers.
//!
//! Anything heard from the map may be old by the time that it arrives, and the map itself may have
//! been restored from a backup. So an entry only ever raises the epoch and the membership, and what
//! depends on its being current is done by compare-and-swap.
//!
//! A node that starts has only the map's word for who the copies are, and whether the volume has ever
//! begun: it and the others that are named may all have lost what they knew. So it does not join under
//! a restored entry. That is confirmed by copies that have stayed up, once a quorum of them stands
//! behind a lease or a claim, or else by the operator, when every node has put back what it knows.

use std::time::Duration;

use emberfs_types::{
    Epoch, Instant, LEASE_TERM, MapEvent, MapRequest, Membership, Placement, VolumeId,
};

use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};
use crate::election::heartbeat::Link;
use crate::message::RecoveryState;

/// How long to wait before asking the map again, when it has failed and when it is silent.
const MAP_RETRY: Duration = Duration::from_millis(100);
pub(crate) const MAP_TIMEOUT: Duration = Duration::from_secs(2);

/// How often a restored entry is read, until it has been confirmed.
const RESTORED_RECHECK: Duration = Duration::from_secs(1);

/// Reads of one volume's entry: one at a time, and repeated until answered.
pub(crate) struct MapReads {
    wanted_at: Instant,
    awaited_until: Option<Instant>,
    /// When one was last answered.
    pub answered: Instant,
}

impl MapReads {
    pub fn new(now: Instant) -> Self {
        Self { wanted_at: now, awaited_until: None, answered: Instant(0) }
    }

    /// Has the entry read at that time, or sooner.
    pub fn read_by(&mut self, time: Instant) {
        self.wanted_at = self.wanted_at.min(time);
    }

    fn await_answer(&mut self, now: Instant) {
        self.awaited_until = Some(now + MAP_TIMEOUT);
    }

    /// Asks if it is time to. Returns when it next will be.
    pub fn advance(&mut self, cx: &mut Cx<'_>, volume: VolumeId) -> Instant {
        if self.awaited_until.unwrap_or(self.wanted_at) <= cx.now {
            cx.ask_map(MapRequest::Read(volume));
            self.wanted_at = Instant::NEVER;
            self.await_answer(cx.now);
        }
        self.awaited_until.unwrap_or(self.wanted_at)
    }
}

impl VolumeCopy {
    pub fn handle_map(&mut self, cx: &mut Cx<'_>, event: MapEvent) {
        match event {
            // Probably just late, but only a read can tell.
            MapEvent::Seen(seen) if seen.epoch <= self.placement.epoch => {
                // If it is wrong, the answer to a swap that put it right may still be on its way.
                let is_wrong = seen.epoch < self.epoch || seen.copies != self.membership.copies;
                if is_wrong || seen != self.placement {
                    self.map.read_by(cx.now);
                }
            }
            MapEvent::Seen(seen) => self.adopt(cx, seen),
            MapEvent::Read(read) => {
                (self.map.awaited_until, self.map.answered) = (None, cx.now);
                self.adopt(cx, read);
                self.takeover.end_swap(cx.now);
                if self.placement.is_restored {
                    self.map.read_by(cx.now + RESTORED_RECHECK);
                } else if !self.has_read_map {
                    self.join(cx);
                }
                self.confirm_map(cx);
            }
            MapEvent::Swapped(swapped) => {
                // Answers are not paired with requests, so a read that was awaited is made again.
                if self.map.awaited_until.take().is_some() {
                    self.map.read_by(cx.now);
                }
                self.adopt(cx, swapped);
                self.takeover.end_swap(cx.now);
            }
            MapEvent::Failed(_) => {
                self.takeover.end_swap(cx.now + MAP_RETRY);
                // Even if none is awaited: a late answer may have been taken for this one.
                self.map.awaited_until = Some(cx.now + MAP_RETRY);
            }
        }
    }

    fn adopt(&mut self, cx: &mut Cx<'_>, placement: Placement) {
        self.learn_epoch(cx, placement.epoch);
        self.placement = placement;
        self.learn_membership(cx, &Membership::from(&self.placement));
        self.complete_replacement(cx);
        // A claim whose answer was lost, as in an election, has been made all the same.
        let Placement { epoch, primary, .. } = self.placement;
        if primary == cx.config.node && self.takeover.asked_for.take_if(|it| *it == epoch).is_some()
        {
            self.begin_candidacy(cx, epoch);
        }
    }

    /// Makes sure that there is a link to each other copy.
    pub fn link_up(&self, cx: &mut Cx<'_>) {
        for node in self.others(cx.config.node) {
            cx.links.entry(node).or_insert(Link { is_urgent: true, ..Link::default() });
        }
    }

    /// The first read of an entry that is not restored. A claim is in the map before any copy seals it, so the epoch
    /// now known is at least any that this node sealed, acknowledged or promised in a past life.
    /// If the map has been restored that is not so, which is what `admit_restarted_replicas` is for.
    fn join(&mut self, cx: &mut Cx<'_>) {
        self.has_read_map = true;
        self.promise.epoch = self.epoch;
        if self.epoch == Epoch(0) {
            self.recovery = RecoveryState::Bootstrapping;
            self.mark_complete();
            self.promise.until = Instant(0);
            if self.placement.primary != cx.config.node {
                self.takeover.defer(cx.now + LEASE_TERM);
            }
        }
    }

    /// The map has just been read, and the primary makes it say what it should. That is how it
    /// hears of new copies, and how a map that has gone back in time is put right: nodes find the
    /// volume by it. A volume that has been removed has no primary, and anyone speaks for it.
    fn confirm_map(&mut self, cx: &mut Cx<'_>) {
        let (mut new, epoch) = (self.entry(), self.epoch);
        match &mut self.role {
            Role::Leading(leading) => {
                (new.epoch, new.primary) = (epoch, cx.config.node);
                // Its claim has said as much as a membership that it has only renewed.
                let is_renewal =
                    self.membership.version.step == 0 && new.copies == self.placement.copies;
                if is_renewal && self.placement.epoch == epoch {
                    new.version = self.placement.version;
                }
                new.is_restored |= self.placement.is_restored && leading.lease(cx.now) <= cx.now;
                if new == self.placement && !new.is_restored {
                    leading.leadership.handle_read(cx.now);
                    leading.handover.iter_mut().for_each(|handover| handover.has_read_map = true);
                }
            }
            _ if self.membership.is_removed() && !self.placement.is_removed() => {
                new.epoch = epoch.next();
            }
            _ => return,
        }
        if new != self.placement {
            cx.ask_map(MapRequest::Swap { old: Box::new(self.placement.clone()), new: new.into() });
            self.map.await_answer(cx.now);
        }
    }
}
