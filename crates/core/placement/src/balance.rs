//! Rebalancing: spreads the volumes evenly over the nodes with few moves, one copy at a time.
//!
//! It counts volumes and ignores their sizes, because the volumes of a mail fleet hold equal shares
//! of a hash of the users.

use std::collections::BTreeMap;

use emberfs_types::{NodeId, Placement, VolumeId};
use serde::{Deserialize, Serialize};

use crate::{COPIES, Fleet};

/// Where a volume should be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// The volume.
    pub volume: VolumeId,
    /// The nodes that should hold it, the primary first.
    pub copies: Vec<NodeId>,
}

/// One thing to ask of a volume's primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Step {
    /// Give `joining` a copy in place of the replica `leaving`.
    Replace { leaving: NodeId, joining: NodeId },
    /// Hand the volume to this replica.
    HandOver(NodeId),
}

impl Target {
    /// The least change that has `primary` lead. If it holds no copy, it takes the place of one in
    /// its own site or rack, or else of one that is unwanted, or else of a replica.
    pub fn led_by(fleet: &Fleet, placement: &Placement, primary: NodeId) -> Self {
        let mut copies = placement.copies.clone();
        copies.sort_by_key(|&node| {
            let is_apart = !fleet.share_domain(node, primary);
            (node != primary, is_apart, fleet.is_active(node), node == placement.primary)
        });
        copies[0] = primary;
        Self { volume: placement.volume, copies }
    }

    /// What to do next, unless the volume has arrived. No step lowers the number of copies, and none
    /// puts a second copy in a site unless the target has it so.
    pub fn next_step(&self, fleet: &Fleet, placement: &Placement) -> Option<Step> {
        let Placement { primary, copies, .. } = placement;
        let missing = self.copies.iter().filter(|node| !copies.contains(node));
        let spare = copies.iter().filter(|&node| node != primary && !self.copies.contains(node));
        let mut pairs = missing.flat_map(|&joining| spare.clone().map(move |&it| (it, joining)));
        let keeps_sites = |&(leaving, joining): &(NodeId, NodeId)| {
            copies.iter().all(|&node| node == leaving || !fleet.share_site(node, joining))
        };
        let replace = |(leaving, joining)| Step::Replace { leaving, joining };
        // A primary that is to leave must first become a replica.
        let successor = self.copies.iter().find(|node| copies.contains(node));
        let handover = successor.filter(|&it| it != primary).copied().map(Step::HandOver);
        let within_site = pairs.clone().find(keeps_sites).map(replace);
        within_site.or(handover).or_else(|| pairs.next().map(replace))
    }
}

/// How many of something each node has.
#[derive(Default)]
struct Counts(BTreeMap<NodeId, usize>);

impl Counts {
    fn of(&self, node: NodeId) -> usize {
        self.0.get(&node).copied().unwrap_or(0)
    }

    fn add(&mut self, node: NodeId) {
        *self.0.entry(node).or_default() += 1;
    }

    fn remove(&mut self, node: NodeId) {
        self.0.entry(node).and_modify(|count| *count -= 1);
    }
}

/// The moves after which the nodes that may lead have equal shares to within one, and the replicas are in
/// the sites, racks and groups that they should be, evenly. Once they are made, it asks for no more.
pub fn rebalance(fleet: &Fleet, placements: &[Placement]) -> Vec<Target> {
    if fleet.active().count() < COPIES || fleet.leaders().next().is_none() {
        return Vec::new();
    }
    let placements: Vec<_> = placements.iter().filter(|found| !found.is_removed()).collect();
    let primaries = spread_primaries(fleet, &placements);
    let mut targets: Vec<_> =
        placements.iter().zip(primaries).map(|(now, to)| Target::led_by(fleet, now, to)).collect();
    let mut held = Counts::default();
    targets.iter().flat_map(|target| &target.copies).for_each(|&node| held.add(node));
    // Each change corrects a fault of placement or narrows a gap in load, so this ends.
    while targets.iter_mut().filter_map(|target| improve(fleet, target, &mut held)).count() > 0 {}
    let moves = targets.into_iter().zip(placements);
    moves.filter(|(target, now)| target.next_step(fleet, now).is_some()).map(|(to, _)| to).collect()
}

fn spread_primaries(fleet: &Fleet, placements: &[&Placement]) -> Vec<NodeId> {
    let mut primaries: Vec<_> = placements.iter().map(|placement| placement.primary).collect();
    let mut led = Counts::default();
    for &node in &primaries {
        led.add(node);
    }
    let nodes = fleet.leaders().count();
    let (least, most) = (placements.len() / nodes, placements.len().div_ceil(nodes));
    // Those that lead too many give to those that lead too few, and then to any with room; last,
    // those that can spare one. A replica is tried first, since it needs nothing copied.
    for (keeps, wants) in [(most, least), (most, most), (least, least)] {
        for is_copying in [false, true] {
            for (primary, placement) in primaries.iter_mut().zip(placements) {
                if fleet.may_lead(*primary) && led.of(*primary) <= keeps {
                    continue;
                }
                let is_short = |node: &NodeId| fleet.may_lead(*node) && led.of(*node) < wants;
                let replica = placement.copies.iter().copied().filter(is_short);
                let successor = replica.min_by_key(|&node| led.of(node)).or_else(|| {
                    let anyone = fleet.leaders().take_while(|_| is_copying).filter(is_short);
                    anyone.min_by_key(|&node| fleet.group(node) != fleet.group(*primary))
                });
                if let Some(successor) = successor {
                    led.remove(std::mem::replace(primary, successor));
                    led.add(successor);
                }
            }
        }
    }
    primaries
}

/// Replaces one of a target's replicas, if another node is better by more than a tie.
fn improve(fleet: &Fleet, target: &mut Target, held: &mut Counts) -> Option<()> {
    (1..target.copies.len()).find_map(|slot| {
        let mut kept = target.copies.clone();
        let present = kept.remove(slot);
        // It does not count this copy against itself, and wins a tie.
        let cost = |node| {
            Some(if node == present { 2 * held.of(node) - 2 } else { 2 * held.of(node) + 1 })
        };
        let best = fleet.choose(target.volume, &kept, cost).filter(|&best| best != present)?;
        target.copies[slot] = best;
        held.remove(present);
        held.add(best);
        Some(())
    })
}
