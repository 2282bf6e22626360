//! Separates two copies that share a rack or site, once a better place has been up for the grace.
//!
//! A repair or a new volume takes such a place while the right one is down or full. Nothing else would
//! undo that. It is never urgent, so a primary moves one copy at a time, and only while it makes no other.

use std::collections::BTreeMap;

use emberfs_replication::VolumeStatus;
use emberfs_types::{Instant, NodeId};

use super::{Order, Planner, Rebuild, is_sound};
use crate::{Fleet, Step};

impl Planner {
    /// Probes the better places for the copies of these volumes, and orders one move unless `is_busy`.
    pub(super) fn separate(
        &mut self,
        now: Instant,
        fleet: &Fleet,
        led: &[&VolumeStatus],
        is_busy: bool,
    ) -> Option<Order> {
        let (mut shortlists, mut found) = (BTreeMap::new(), None);
        let is_settled = |it: &&&VolumeStatus| {
            it.thin_seat.is_none() && it.handing_to.is_none() && it.replicas.iter().all(is_sound)
        };
        for copy in led.iter().filter(is_settled) {
            for leaving in copy.replicas.iter().map(|it| it.node) {
                let kept = self.kept(copy, leaving);
                let present = fleet.clashes(&kept, leaving);
                if present == [0, 0] {
                    continue;
                }
                let mut better: Vec<NodeId> = shortlists
                    .entry(kept.clone())
                    .or_insert_with(|| fleet.shortlist(&kept))
                    .clone();
                better.retain(|&it| fleet.clashes(&kept, it) < present);
                self.candidates.extend(&better);
                let up = self.probes.mostly_up(now, better, self.grace).unwrap_or_default();
                if found.is_none() && !is_busy && !up.is_empty() && copy.waiting_for.is_none() {
                    let joining =
                        self.choose(fleet, copy, leaving, |it| up.contains(&it).then_some(0));
                    found = joining.map(|joining| (copy.volume, leaving, joining));
                }
            }
        }
        let (volume, leaving, joining) = found?;
        self.building.insert(volume, Rebuild::new(self.node, joining, now));
        Some(Order::Step(volume, Step::Replace { leaving, joining }))
    }
}
