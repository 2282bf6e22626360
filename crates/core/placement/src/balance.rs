//! Rebalancing: spreads the volumes evenly over the nodes with few moves, one copy at a time.
//!
//! Every node leads as many volumes as the others, which is what the [`Leveler`](crate::Leveler) keeps to. Within that,
//! busy volumes are swapped for quiet ones. Replicas are spread so that the disks fill evenly (`journal/balance.md`).

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{NodeId, Placement, ThinSeat, VolumeId};
use serde::{Deserialize, Serialize};

use crate::fleet::owner_of;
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
    /// The least change that has `primary` lead. If it holds no copy, it takes the place of one in its own site or
    /// rack, or else of a thin one, or of one that is unwanted, or of a replica. A thin copy counts where its owner is.
    pub fn led_by(
        fleet: &Fleet,
        placement: &Placement,
        seat: Option<ThinSeat>,
        primary: NodeId,
    ) -> Self {
        let mut copies = placement.copies.clone();
        copies.sort_by_key(|&node| {
            let owner = owner_of(seat, node);
            let is_apart = !fleet.share_domain(owner, primary);
            let worth = (node == owner, fleet.is_active(node), node == placement.primary);
            (node != primary, is_apart, worth)
        });
        copies[0] = primary;
        Self { volume: placement.volume, copies }
    }

    /// What to do next, unless the volume has arrived. No step lowers the number of copies, and each
    /// [keeps the sites apart](Fleet::keeps_sites_apart) if the target does.
    pub fn next_step(
        &self,
        fleet: &Fleet,
        placement: &Placement,
        seat: Option<ThinSeat>,
    ) -> Option<Step> {
        let Placement { primary, copies, .. } = placement;
        let missing = self.copies.iter().filter(|node| !copies.contains(node));
        let spare = copies.iter().filter(|&node| node != primary && !self.copies.contains(node));
        let pairs = missing.flat_map(|&joining| spare.clone().map(move |&it| (it, joining)));
        let is_alone_in_site = |&(leaving, joining): &(NodeId, NodeId)| {
            let mut staying = copies.iter().filter(|&&node| node != leaving);
            staying.all(|&node| !fleet.share_site(owner_of(seat, node), joining))
        };
        let replace = |(leaving, joining)| Step::Replace { leaving, joining };
        // A primary that is to leave must first become a replica.
        let is_full = |node: &&NodeId| copies.contains(node) && owner_of(seat, **node) == **node;
        let successor = self.copies.iter().find(is_full);
        let handover = successor.filter(|&it| it != primary).copied().map(Step::HandOver);
        let within_site = pairs.clone().find(is_alone_in_site).map(replace);
        let any = || pairs.min_by_key(|&pair| !fleet.keeps_sites_apart(copies, seat, pair));
        within_site.or(handover).or_else(|| any().map(replace))
    }
}

/// Nodes whose loads differ by fewer calls a second than this, or by less than `1 / LOAD_SLACK` of the greater, count as even.
const LOAD_GAP_MIN: u64 = 200;
const LOAD_SLACK: u64 = 5;
/// A copy counts once more for each `1 / BYTES_STEPS` of an equal share of a disk. So nearly empty volumes go by number alone.
const BYTES_STEPS: u64 = 32;

/// What is known of the volumes and the disks. With nothing, all count the same.
#[derive(Clone, Debug, Default)]
pub struct Weights {
    /// Each volume's calls a second. A node that leads a volume which is left out takes part in no swap.
    pub calls: BTreeMap<VolumeId, u64>,
    /// Each volume's bytes.
    pub bytes: BTreeMap<VolumeId, u64>,
    /// The size of each node's disks. A node that is left out is taken to have the median.
    pub disks: BTreeMap<NodeId, u64>,
    /// The nodes that have no room. They keep their replicas, and get no others.
    pub full: BTreeSet<NodeId>,
}

/// How full the nodes' disks would be.
struct Fill<'a> {
    weights: &'a Weights,
    median_disk: u64,
    step: u64,
    held: BTreeMap<NodeId, u64>,
}

impl<'a> Fill<'a> {
    fn new(fleet: &Fleet, weights: &'a Weights, targets: &[Target]) -> Self {
        let mut disks: Vec<_> = weights.disks.values().copied().collect();
        disks.sort_unstable();
        let median_disk = disks.get(disks.len() / 2).copied().unwrap_or(u64::MAX);
        let share = (targets.len() * COPIES).div_ceil(fleet.active().count()).max(1) as u64;
        let step = (median_disk / share / BYTES_STEPS).max(1);
        let mut fill = Self { weights, median_disk, step, held: BTreeMap::new() };
        for Target { volume, copies } in targets {
            let weight = fill.weight(*volume);
            for &node in copies {
                *fill.held.entry(node).or_default() += weight;
            }
        }
        fill
    }

    fn weight(&self, volume: VolumeId) -> u64 {
        1 + self.weights.bytes.get(&volume).map_or(0, |bytes| bytes / self.step)
    }

    /// What a copy on a node adds to the sum of the squares of what the nodes hold, each divided by its disk. The `present` holder wins a tie.
    fn cost(&self, node: NodeId, weight: u64, present: NodeId) -> usize {
        let disk = self.weights.disks.get(&node).map_or(self.median_disk, |&it| it.max(1));
        // Disks that differ by a few hundredths are alike.
        let scale = ((32 * u128::from(self.median_disk) / u128::from(disk)).div_ceil(2))
            .clamp(1, 1024) as u64;
        let others =
            self.held.get(&node).copied().unwrap_or(0) - if node == present { weight } else { 0 };
        (2 * scale * (2 * others + weight) + u64::from(node != present)) as usize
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
pub fn rebalance(fleet: &Fleet, placements: &[Placement], weights: &Weights) -> Vec<Target> {
    if fleet.active().count() < COPIES || fleet.leaders().next().is_none() {
        return Vec::new();
    }
    let placements: Vec<_> = placements.iter().filter(|found| !found.is_removed()).collect();
    let primaries = spread_primaries(fleet, &placements);
    let mut targets: Vec<_> = placements
        .iter()
        .zip(primaries)
        .map(|(now, to)| Target::led_by(fleet, now, None, to))
        .collect();
    let mut fill = Fill::new(fleet, weights, &targets);
    // Each change corrects a fault of placement or narrows a gap, so this ends. A swap makes a replica of a
    // primary's copy, which may then be better off elsewhere.
    while targets.iter_mut().filter_map(|target| improve(fleet, target, &mut fill)).count() > 0
        || spread_load(fleet, &mut targets, weights)
    {}
    let moves = targets.into_iter().zip(placements);
    moves
        .filter(|(target, now)| target.next_step(fleet, now, None).is_some())
        .map(|(to, _)| to)
        .collect()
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
fn improve(fleet: &Fleet, target: &mut Target, fill: &mut Fill) -> Option<()> {
    let weight = fill.weight(target.volume);
    (1..target.copies.len()).find_map(|slot| {
        let mut kept = target.copies.clone();
        let present = kept.remove(slot);
        let cost = |node| {
            let is_fit = node == present
                || (!fill.weights.full.contains(&node)
                    && fleet.keeps_sites_apart(&target.copies, None, (present, node)));
            is_fit.then(|| fill.cost(node, weight, present))
        };
        let best = fleet.choose(target.volume, &kept, cost).filter(|&best| best != present)?;
        target.copies[slot] = best;
        *fill.held.entry(present).or_default() -= weight;
        *fill.held.entry(best).or_default() += weight;
        Some(())
    })
}

/// Has busy nodes swap volumes with quieter ones. Both must have a copy of both volumes, so that nothing is copied.
/// Returns whether any did.
fn spread_load(fleet: &Fleet, targets: &mut [Target], weights: &Weights) -> bool {
    let calls: Vec<_> =
        targets.iter().map(|it| weights.calls.get(&it.volume).copied().unwrap_or(0)).collect();
    let mut led = BTreeMap::<NodeId, Vec<usize>>::new();
    for (at, target) in targets.iter().enumerate() {
        led.entry(target.copies[0]).or_default().push(at);
    }
    let is_known = |&at: &usize| weights.calls.contains_key(&targets[at].volume);
    led.retain(|&node, led| fleet.may_lead(node) && led.iter().all(is_known));
    let load_of = |led: &[usize]| led.iter().map(|&at| calls[at]).sum::<u64>();
    let mut loads: BTreeMap<_, _> = led.iter().map(|(&node, led)| (node, load_of(led))).collect();
    let nodes: Vec<_> = led.keys().copied().collect();
    let mut swap = |&busy: &NodeId| {
        let peers = led[&busy]
            .iter()
            .flat_map(|&at| targets[at].copies[1..].iter().map(move |&it| (at, it)));
        let pairs = peers.flat_map(|(given, peer)| {
            led.get(&peer).into_iter().flatten().map(move |&taken| (given, peer, taken))
        });
        let worth = LOAD_GAP_MIN.max(loads[&busy] / LOAD_SLACK);
        let gain = |(given, peer, taken): (usize, NodeId, usize)| {
            let (gap, shift) =
                (loads[&busy].checked_sub(loads[&peer])?, calls[given].checked_sub(calls[taken])?);
            // The greater of the two loads falls by this much.
            let gain = shift.min(gap.checked_sub(shift)?);
            let is_worth_it =
                gap >= worth && gain >= worth / 4 && targets[taken].copies.contains(&busy);
            is_worth_it.then_some((gain, given, peer, taken))
        };
        let (_, given, peer, taken) = pairs.filter_map(gain).max()?;
        for (at, replaced, to) in [(given, taken, peer), (taken, given, busy)] {
            targets[at].copies.sort_by_key(|&node| node != to);
            let led = led.get_mut(&to).expect("both lead");
            led.retain(|&it| it != replaced);
            led.push(at);
            loads.insert(to, load_of(led));
        }
        Some(())
    };
    // Each swap lowers the sum of the squares of the loads, so this ends.
    let rounds = std::iter::repeat_with(|| nodes.iter().filter_map(&mut swap).count());
    rounds.take_while(|&swaps| swaps > 0).count() > 0
}
