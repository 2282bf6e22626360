//! Placement, rebalancing and the planner's choices.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_placement::{Fleet, Order, Planner, Step, Weights, rebalance};
use emberfs_replication::{ReplicaStatus, RoleName, VolumeStatus, WaitingFor};
use emberfs_types::{Instant, Member, MemberState, NodeId, Placement, VolumeId};

const GRACE: Duration = Duration::from_mins(10);

/// Racks of `per_rack` nodes, numbered rack by rack.
fn members(nodes: u32, per_rack: u32) -> Vec<Member> {
    let member = |k: u32| Member {
        rack: Some((k / per_rack).to_string()),
        ..Member::new(NodeId(k + 1), String::new())
    };
    (0..nodes).map(member).collect()
}

/// Volumes dealt out to the first `nodes` nodes.
fn populate(fleet: &Fleet, nodes: u32, volumes: u32) -> Vec<Placement> {
    let mut held = BTreeMap::<NodeId, usize>::new();
    let place = |volume: VolumeId| {
        let primary = NodeId(volume.0 % nodes + 1);
        let copies = fleet.place(volume, primary, |k| held.get(&k).copied().unwrap_or(0)).unwrap();
        for &node in &copies {
            *held.entry(node).or_default() += 1;
        }
        Placement { volume, primary, copies, ..Placement::default() }
    };
    (0..volumes).map(VolumeId).map(place).collect()
}

fn is_in_three_racks(fleet: &Fleet, placement: &Placement) -> bool {
    let [a, b, c] = placement.copies[..] else { return false };
    !fleet.share_domain(a, b) && !fleet.share_domain(b, c) && !fleet.share_domain(a, c)
}

/// Takes every step, as a primary would. Returns how many copies were made.
fn settle(fleet: &Fleet, placements: &mut [Placement]) -> usize {
    settle_with(fleet, placements, &Weights::default())
}

fn settle_with(fleet: &Fleet, placements: &mut [Placement], weights: &Weights) -> usize {
    let mut copied = 0;
    for target in rebalance(fleet, placements, weights) {
        let placement = &mut placements[target.volume.0 as usize];
        while let Some(step) = target.next_step(fleet, placement, None) {
            match step {
                Step::HandOver(successor) => placement.primary = successor,
                Step::Replace { leaving, joining } => {
                    assert!(leaving != placement.primary && !placement.copies.contains(&joining));
                    *placement.copies.iter_mut().find(|node| **node == leaving).unwrap() = joining;
                    copied += 1;
                }
            }
            assert!(placement.copies.contains(&placement.primary));
        }
    }
    copied
}

#[test]
fn at_any_size_a_node_has_few_peers_and_its_volumes_spread_over_them() {
    for (nodes, per_rack) in [(30, 5), (1200, 40)] {
        let fleet = Fleet::new(&members(nodes, per_rack));
        let placements = populate(&fleet, nodes, nodes * 32);
        let mut standbys = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for placement in &placements {
            assert!(is_in_three_racks(&fleet, placement));
            assert!(
                placement.copies.iter().all(|&k| fleet.group(k) == fleet.group(placement.primary))
            );
            standbys.entry(placement.primary).or_default().extend(&placement.copies[1..]);
        }
        assert!(standbys.values().all(|peers| (5..=11).contains(&peers.len())), "{standbys:?}");
    }
}

#[test]
fn rebalancing_evens_out_any_growth_or_drain_and_then_asks_for_nothing() {
    for (before, after, per_rack) in
        [(3, 4, 1), (6, 13, 2), (12, 30, 1), (30, 31, 5), (120, 240, 40)]
    {
        for drained in [None, Some(1)] {
            let mut placements =
                populate(&Fleet::new(&members(before, per_rack)), before, after * 8 + 3);
            let mut members = members(after, per_rack);
            drained.inspect(|&index| members[index].state = MemberState::Draining);
            let fleet = Fleet::new(&members);
            settle(&fleet, &mut placements);

            let led = |node| placements.iter().filter(|it| it.primary == node).count();
            let shares: BTreeSet<_> = fleet.active().map(led).collect();
            assert!(shares.last().unwrap() - shares.first().unwrap() <= 1, "{shares:?}");
            assert!(placements.iter().all(|it| is_in_three_racks(&fleet, it)));
            assert!(placements.iter().flat_map(|it| &it.copies).all(|&node| fleet.is_active(node)));
            assert_eq!(rebalance(&fleet, &placements, &Weights::default()), []);
        }
    }
}

#[test]
fn one_newcomer_is_given_little_more_than_its_share() {
    let mut placements = populate(&Fleet::new(&members(11, 1)), 11, 384);
    let copied = settle(&Fleet::new(&members(12, 1)), &mut placements);
    assert!((90..=120).contains(&copied), "its share is 96, and {copied} were copied");
}

/// A volume led by node 1. A replica's node is negative if it is unreachable.
fn led(volume: u32, replicas: [i32; 2]) -> VolumeStatus {
    let replica = |node: i32| ReplicaStatus {
        node: NodeId(node.unsigned_abs()),
        live: node > 0,
        trusted: true,
        ..ReplicaStatus::default()
    };
    let (volume, replicas) = (VolumeId(volume), replicas.map(replica).into());
    VolumeStatus { volume, role: RoleName::Primary, replicas, ..VolumeStatus::default() }
}

fn replacement(orders: &[Order]) -> (u32, u32, u32) {
    let [Order::Step(volume, Step::Replace { leaving, joining })] = orders else {
        panic!("{orders:?}")
    };
    (volume.0, leaving.0, joining.0)
}

#[test]
fn after_the_grace_the_most_exposed_copy_is_rebuilt_first_and_alone() {
    let fleet = Fleet::new(&members(8, 2));
    let mut planner = Planner::new(NodeId(1), GRACE);
    let mut copies = [led(0, [3, 5]), led(1, [-7, 5]), led(2, [-7, 4]), led(3, [-7, 6])];
    copies[2].replicas[1].degraded = true;
    let (start, due) = (Instant(0), Instant(0) + GRACE);
    assert_eq!(planner.decide(start, &fleet, &copies), []);
    assert_eq!(planner.decide(start + GRACE / 2, &fleet, &copies), []);

    let (volume, leaving, first) = replacement(&planner.decide(due, &fleet, &copies));
    assert_eq!((volume, leaving), (2, 7));
    assert!([5, 6, 8].contains(&first), "node {first} shares a rack");
    copies[2].joining = Some(NodeId(first));
    assert_eq!(planner.decide(due, &fleet, &copies), []);

    // The newcomer was dead too, and has been given up.
    copies[2].joining = None;
    let (volume, _, second) = replacement(&planner.decide(due, &fleet, &copies));
    assert!(volume == 2 && second != first);
}

#[test]
fn a_replica_that_answers_again_gets_its_whole_grace_anew() {
    let fleet = Fleet::new(&members(8, 2));
    let mut planner = Planner::new(NodeId(1), GRACE);
    for (replica, at) in [(-3, Duration::ZERO), (3, GRACE / 2), (-3, GRACE)] {
        assert_eq!(planner.decide(Instant(0) + at, &fleet, &[led(0, [replica, 5])]), []);
    }
}

#[test]
fn a_replica_on_a_full_or_slow_disk_is_replaced_like_an_unreachable_one() {
    for is_full in [false, true] {
        let fleet = Fleet::new(&members(8, 2));
        let mut planner = Planner::new(NodeId(1), GRACE);
        let mut copies = [led(0, [3, 5])];
        let replica = &mut copies[0].replicas[0];
        (replica.space_low, replica.slow, replica.degraded) = (is_full, !is_full, true);
        assert_eq!(planner.decide(Instant(0), &fleet, &copies), []);
        // A slow disk does not always look slow, and counts as sick until it has caught up.
        copies[0].replicas[0].slow = false;
        assert_eq!(planner.decide(Instant(0) + GRACE / 2, &fleet, &copies), []);
        assert_eq!(replacement(&planner.decide(Instant(0) + GRACE, &fleet, &copies)).1, 3);
    }
}

#[test]
fn a_volume_without_a_quorum_holds_up_no_other_rebuild() {
    for joining in [None, Some(NodeId(8))] {
        let fleet = Fleet::new(&members(8, 2));
        let mut planner = Planner::new(NodeId(1), GRACE);
        let mut copies = [led(0, [-3, -5]), led(1, [-3, 7])];
        (copies[0].waiting_for, copies[0].joining) = (Some(WaitingFor::Quorum), joining);
        assert_eq!(planner.decide(Instant(0), &fleet, &copies), []);
        let (volume, leaving, _) =
            replacement(&planner.decide(Instant(0) + GRACE, &fleet, &copies));
        assert_eq!((volume, leaving), (1, 3));
    }
}

/// Has the planner find that the grace is over, and begins the replacements that it orders.
fn begin_rebuilds(planner: &mut Planner, fleet: &Fleet, copies: &mut [VolumeStatus]) -> usize {
    planner.decide(Instant(0), fleet, copies);
    let orders = planner.decide(Instant(0) + GRACE, fleet, copies);
    for order in &orders {
        let Order::Step(volume, Step::Replace { joining, .. }) = order else { panic!("{order:?}") };
        copies[volume.0 as usize].joining = Some(*joining);
    }
    orders.len()
}

#[test]
fn a_dead_nodes_copies_are_rebuilt_at_once_up_to_a_bound() {
    for (volumes, expected) in [(5, 5), (100, 32)] {
        let (fleet, mut planner) = (Fleet::new(&members(8, 2)), Planner::new(NodeId(1), GRACE));
        let mut copies: Vec<_> = (0..volumes).map(|volume| led(volume, [-3, 5])).collect();
        assert_eq!(begin_rebuilds(&mut planner, &fleet, &mut copies), expected);
        assert_eq!(planner.decide(Instant(0) + GRACE, &fleet, &copies), []);
    }
}

#[test]
fn a_rebuild_is_cancelled_once_the_old_copy_is_back_and_has_caught_up() {
    let (fleet, mut planner) = (Fleet::new(&members(8, 2)), Planner::new(NodeId(1), GRACE));
    let (mut copies, now) = ([led(0, [-3, 5])], Instant(0) + GRACE);
    assert_eq!(begin_rebuilds(&mut planner, &fleet, &mut copies), 1);
    (copies[0].replicas[0].live, copies[0].replicas[0].degraded) = (true, true);
    assert_eq!(planner.decide(now, &fleet, &copies), []);
    copies[0].replicas[0].degraded = false;
    let cancel = Order::Cancel(VolumeId(0), copies[0].joining.unwrap());
    assert_eq!(planner.decide(now, &fleet, &copies), [cancel]);
}

#[test]
fn a_cordoned_node_hands_over_to_one_that_is_not_and_keeps_its_copies() {
    let decide = |cordoned: &[usize], state| {
        let mut nodes = members(8, 2);
        for &node in cordoned {
            nodes[node - 1].is_cordoned = true;
        }
        nodes[0].state = state;
        let (fleet, copies) = (Fleet::new(&nodes), [led(0, [3, 5])]);
        let mut planner = Planner::new(NodeId(1), GRACE);
        planner.decide(Instant(0), &fleet, &copies);
        planner.decide(Instant(0) + GRACE, &fleet, &copies)
    };
    let handover = |to| Order::Step(VolumeId(0), Step::HandOver(NodeId(to)));
    assert_eq!(decide(&[1, 3], MemberState::Active), [handover(5)]);
    assert_eq!(decide(&[1, 5], MemberState::Active), [handover(3)]);
    assert_eq!(decide(&[1, 3, 5], MemberState::Active), []);
    assert_eq!(decide(&[3, 5], MemberState::Active), []);
    let drained = decide(&[3, 5], MemberState::Draining);
    assert!(drained == [handover(3)] || drained == [handover(5)], "{drained:?}");
}

#[test]
fn a_straggler_is_no_successor_and_one_on_probation_is_the_last() {
    for (shunned, other) in [(0, 5), (1, 3)] {
        let mut copy = led(0, [3, 5]);
        let is_shunned = |node| node != NodeId(other);
        copy.replicas[shunned].on_probation = true;
        assert_eq!(emberfs_placement::successor(&copy, |_| true), Some(NodeId(other)));
        assert!(emberfs_placement::successor(&copy, is_shunned).is_some());
        copy.replicas[shunned].straggler = true;
        assert_eq!(emberfs_placement::successor(&copy, is_shunned), None);
    }
}

#[test]
fn a_rebuild_is_cancelled_if_its_new_node_is_drained() {
    let (mut nodes, mut planner) = (members(8, 2), Planner::new(NodeId(1), GRACE));
    let mut copies = [led(0, [-3, 5])];
    assert_eq!(begin_rebuilds(&mut planner, &Fleet::new(&nodes), &mut copies), 1);
    let joining = copies[0].joining.unwrap();
    nodes.iter_mut().find(|it| it.node == joining).unwrap().state = MemberState::Draining;
    let orders = planner.decide(Instant(0) + GRACE, &Fleet::new(&nodes), &copies);
    assert_eq!(orders, [Order::Cancel(VolumeId(0), joining)]);
}

#[test]
fn a_new_primary_soon_carries_on_with_an_unfinished_copy() {
    for node in [4, 6, 7, 8].map(NodeId) {
        let (fleet, mut planner) = (Fleet::new(&members(8, 1)), Planner::new(NodeId(1), GRACE));
        let copies = [VolumeStatus { unfinished: Some(node), ..led(0, [-3, 5]) }, led(1, [-3, 5])];
        assert_eq!(planner.decide(Instant(0), &fleet, &copies), []);
        let step = Step::Replace { leaving: NodeId(3), joining: node };
        let soon = Instant(0) + Duration::from_secs(5);
        assert_eq!(planner.decide(soon, &fleet, &copies), [Order::Step(VolumeId(0), step)]);
    }
}

#[test]
fn a_rebuild_of_hours_waits_for_its_new_node_to_reboot_but_no_longer_than_the_grace() {
    for returns in [true, false] {
        let (fleet, mut planner) = (Fleet::new(&members(8, 2)), Planner::new(NodeId(1), GRACE));
        let (mut copies, failed) = ([led(0, [-3, 5])], Instant(0) + GRACE * 30);
        assert_eq!(begin_rebuilds(&mut planner, &fleet, &mut copies), 1);
        let joining = copies[0].joining.take();
        assert_eq!(planner.decide(failed, &fleet, &copies), []);
        assert_eq!(planner.decide(failed + GRACE / 2, &fleet, &copies), []);
        copies[0].unfinished = joining.filter(|_| returns);
        let later = failed + if returns { GRACE / 2 } else { GRACE };
        assert_eq!(planner.decide(later, &fleet, &copies).len(), 1);
    }
}

#[test]
fn a_dead_slow_disk_costs_only_its_own_copies_and_only_after_the_grace() {
    let (fleet, mut planner) = (Fleet::new(&members(8, 2)), Planner::new(NodeId(1), GRACE));
    let mut copies = [led(0, [3, 5]), led(1, [3, 5])];
    (copies[1].replicas[0].bare, copies[1].replicas[0].degraded) = (true, true);
    assert_eq!(planner.decide(Instant(0), &fleet, &copies), []);
    assert_eq!(planner.decide(Instant(0) + GRACE / 2, &fleet, &copies), []);
    let (volume, leaving, _) = replacement(&planner.decide(Instant(0) + GRACE, &fleet, &copies));
    assert_eq!((volume, leaving), (1, 3));
}

#[test]
fn a_bare_copy_is_never_replaced_by_itself() {
    let (fleet, mut planner) = (Fleet::new(&members(4, 1)), Planner::new(NodeId(1), GRACE));
    let mut copies: Vec<_> = (0..20).map(|volume| led(volume, [2, 3])).collect();
    for copy in &mut copies {
        (copy.replicas[0].bare, copy.replicas[0].degraded) = (true, true);
    }
    begin_rebuilds(&mut planner, &fleet, &mut copies);
    assert!(copies.iter().all(|copy| copy.joining == Some(NodeId(4))));
}

/// The least and the most that a node has of something.
fn range_of(amounts: impl Iterator<Item = (NodeId, u64)>) -> (u64, u64) {
    let mut sums = BTreeMap::<_, u64>::new();
    amounts.for_each(|(node, amount)| *sums.entry(node).or_default() += amount);
    (*sums.values().min().unwrap(), *sums.values().max().unwrap())
}

/// From 1 to 100, and mostly small.
fn skewed(volume: VolumeId) -> u64 {
    let mixed = u64::from(volume.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    1 + (((mixed * mixed) >> 20) % 100).pow(3) / 10_000
}

#[test]
fn busy_volumes_are_swapped_for_quiet_ones_without_copying_anything() {
    for (nodes, volumes) in [(6, 48), (1200, 9600)] {
        let fleet = Fleet::new(&members(nodes, 2));
        let mut placements = populate(&fleet, nodes, volumes);
        settle(&fleet, &mut placements);
        let calls = placements.iter().map(|it| (it.volume, 20 * skewed(it.volume))).collect();
        let weights = Weights { calls, ..Weights::default() };
        let load = |all: &[Placement]| {
            range_of(all.iter().map(|it| (it.primary, weights.calls[&it.volume])))
        };
        let before = load(&placements);
        assert_eq!(settle_with(&fleet, &mut placements, &weights), 0);
        let after = load(&placements);
        println!("{nodes} nodes: {before:?} calls a second, and then {after:?}");
        assert!(after.1 - after.0 < (before.1 - before.0) * 2 / 3, "{before:?} {after:?}");
        assert_eq!(range_of(placements.iter().map(|it| (it.primary, 1))), (8, 8));
        assert_eq!(rebalance(&fleet, &placements, &weights), []);
    }
}

#[test]
fn a_second_rebalance_by_load_and_bytes_moves_nothing_before_or_after_the_new_primaries_know_their_load()
 {
    for (nodes, volumes) in [(6, 12), (6, 48), (12, 96), (30, 240)] {
        let fleet = Fleet::new(&members(nodes, 2));
        let mut placements = populate(&fleet, nodes, volumes);
        let before = placements.clone();
        let calls = before.iter().map(|it| (it.volume, 20 * skewed(it.volume))).collect();
        let bytes = before.iter().zip(before.iter().rev());
        let bytes = bytes.map(|(it, other)| (it.volume, skewed(other.volume) << 36)).collect();
        let disks = fleet.active().map(|node| (node, 75 << 40)).collect();
        let mut weights = Weights { calls, bytes, disks, ..Weights::default() };
        settle_with(&fleet, &mut placements, &weights);
        assert_eq!(rebalance(&fleet, &placements, &weights), []);
        for (old, _) in before.iter().zip(&placements).filter(|it| it.0.primary != it.1.primary) {
            weights.calls.remove(&old.volume);
        }
        assert_eq!(rebalance(&fleet, &placements, &weights), []);
    }
}

#[test]
fn replicas_go_by_their_bytes_and_by_the_size_of_the_disks() {
    for (nodes, volumes) in [(12, 96), (1200, 9600)] {
        let fleet = Fleet::new(&members(nodes, 2));
        let mut placements = populate(&fleet, nodes, volumes);
        let bytes = placements.iter().map(|it| (it.volume, skewed(it.volume) << 36)).collect();
        let disks =
            fleet.active().map(|node| (node, if node.0 % 4 == 0 { 150 << 40 } else { 75 << 40 }));
        let weights = Weights { bytes, disks: disks.collect(), ..Weights::default() };
        let fill = |all: &[Placement]| {
            let copies = all.iter().flat_map(|it| it.copies.iter().map(|&node| (node, it.volume)));
            let (least, most) = range_of(copies.map(|(node, it)| {
                (node, (weights.bytes[&it] >> 20) * 100_000 / (weights.disks[&node] >> 20))
            }));
            (least / 1000, most / 1000)
        };
        let before = fill(&placements);
        let copied = settle_with(&fleet, &mut placements, &weights);
        let after = fill(&placements);
        println!("{nodes} nodes: {before:?} per cent full, and {after:?} after {copied} copies");
        assert!(after.1 - after.0 < (before.1 - before.0) / 2, "{before:?} {after:?}");
        assert!(placements.iter().all(|it| is_in_three_racks(&fleet, it)));
        assert_eq!(rebalance(&fleet, &placements, &weights), []);
    }
}

#[test]
fn a_rebalance_gives_no_copy_to_a_full_disk() {
    let mut placements = populate(&Fleet::new(&members(4, 1)), 4, 24);
    let mut members = members(6, 1);
    members[4].is_cordoned = true;
    let weights = Weights { full: [NodeId(5)].into(), ..Weights::default() };
    settle_with(&Fleet::new(&members), &mut placements, &weights);
    let held = |node| placements.iter().filter(|it| it.copies.contains(&NodeId(node))).count();
    assert!(held(5) == 0 && held(6) >= 14, "{} and {}", held(5), held(6));
}
