//! A fleet with sites: its groups, its repairs, and the leveling of its primaries, up to 1,200 nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_placement::{Fleet, Leveler, Order, Planner, Step, Weights, rebalance};
use emberfs_replication::{ReplicaStatus, RoleName, VolumeStatus, WaitingFor};
use emberfs_types::{Epoch, Instant, Member, MemberState, NodeId, Placement, VolumeId};

const GRACE: Duration = Duration::from_mins(1);
const SECOND: Duration = Duration::from_secs(1);
const LED: u32 = 32;

/// Three sites of ten racks. The nodes are dealt out to the sites, and to each site's racks.
fn members(nodes: u32) -> Vec<Member> {
    let member = |k: u32| Member {
        site: Some((k % 3).to_string()),
        rack: Some((k / 3 % 10).to_string()),
        ..Member::new(NodeId(k + 1), String::new())
    };
    (0..nodes).map(member).collect()
}

const fn site(node: NodeId) -> u32 {
    (node.0 - 1) % 3
}

fn is_in_every_site(copies: &[NodeId]) -> bool {
    copies.iter().map(|&node| site(node)).collect::<BTreeSet<_>>().len() == 3
}

fn populate(fleet: &Fleet, nodes: u32, volumes: u32) -> Vec<Placement> {
    let mut held = BTreeMap::<NodeId, usize>::new();
    let place = |volume: VolumeId| {
        let primary = NodeId(volume.0 % nodes + 1);
        let copies = fleet.place(volume, primary, |k| held.get(&k).copied().unwrap_or(0)).unwrap();
        for &node in &copies {
            *held.entry(node).or_default() += 1;
        }
        Placement { volume, primary, copies, epoch: Epoch(1), ..Placement::default() }
    };
    (0..volumes).map(VolumeId).map(place).collect()
}

/// Every node's planner and leveler, a second at a time. Each step succeeds at once.
struct World {
    now: Instant,
    fleet: Fleet,
    placements: Vec<Placement>,
    nodes: BTreeMap<NodeId, (Planner, Leveler)>,
    down: BTreeSet<NodeId>,
    /// The nodes that answer, and have not caught up.
    behind: BTreeSet<NodeId>,
    /// The volumes whose last change of primary was a takeover.
    taken_over: BTreeSet<VolumeId>,
    strained: BTreeSet<NodeId>,
    /// The volumes that are sheltered, and the nodes that have shed them.
    shed: BTreeMap<VolumeId, NodeId>,
    replaced: Vec<(NodeId, NodeId)>,
    handovers: usize,
    /// The most messages that one node has sent in a second.
    sent_max: usize,
}

impl World {
    fn new(members: &[Member]) -> Self {
        let (fleet, count) = (Fleet::new(members), members.len() as u32);
        let start = |node| (node, (Planner::new(node, GRACE), Leveler::new(node, GRACE)));
        let (now, down, behind, taken_over, replaced, handovers, sent_max) = Default::default();
        let (placements, nodes) =
            (populate(&fleet, count, count * LED), fleet.active().map(start).collect());
        Self {
            now,
            fleet,
            placements,
            nodes,
            down,
            behind,
            taken_over,
            strained: BTreeSet::new(),
            shed: BTreeMap::new(),
            replaced,
            handovers,
            sent_max,
        }
    }

    /// Which replica takes over depends on its log, and so is arbitrary.
    fn lose(&mut self, is_lost: impl Fn(NodeId) -> bool) {
        self.down.extend(self.nodes.keys().filter(|&&node| is_lost(node)));
        for placement in self.placements.iter_mut().filter(|it| self.down.contains(&it.primary)) {
            let up = placement.copies.iter().filter(|node| !self.down.contains(node));
            let rank =
                |node: &&NodeId| (placement.volume.0 ^ (node.0 << 16)).wrapping_mul(0x9e37_79b9);
            placement.primary = *up.max_by_key(rank).unwrap();
            placement.epoch.0 += 1;
            self.taken_over.insert(placement.volume);
        }
    }

    fn restart(&mut self, is_chosen: impl Fn(NodeId) -> bool) {
        for node in self.down.extract_if(.., |&node| is_chosen(node)) {
            self.nodes.insert(node, (Planner::new(node, GRACE), Leveler::new(node, GRACE)));
        }
    }

    fn status(&self, node: NodeId, placement: &Placement) -> VolumeStatus {
        let replica = |&node: &NodeId| ReplicaStatus {
            node,
            live: !self.down.contains(&node),
            trusted: !self.behind.contains(&node),
            ..ReplicaStatus::default()
        };
        let leads = node == placement.primary;
        VolumeStatus {
            volume: placement.volume,
            epoch: placement.epoch,
            role: if leads { RoleName::Primary } else { RoleName::Replica },
            primary: Some(placement.primary),
            trusted: !self.behind.contains(&node),
            is_taken_over: leads && self.taken_over.contains(&placement.volume),
            shed_by: self.shed.get(&placement.volume).filter(|_| leads).map(|&it| (it, true)),
            is_strained: self.strained.contains(&node),
            replicas: placement
                .copies
                .iter()
                .filter(|&&it| leads && it != node)
                .map(replica)
                .collect(),
            ..VolumeStatus::default()
        }
    }

    fn run(&mut self, span: Duration) {
        for _ in 0..span.as_secs() {
            self.now = self.now + SECOND;
            self.tick();
        }
    }

    fn tick(&mut self) {
        let mut copies = BTreeMap::<NodeId, Vec<VolumeStatus>>::new();
        for placement in &self.placements {
            for &node in placement.copies.iter().filter(|node| !self.down.contains(node)) {
                copies.entry(node).or_default().push(self.status(node, placement));
            }
        }
        let mut requests = Vec::new();
        for (node, copies) in copies {
            let (planner, leveler) = self.nodes.get_mut(&node).unwrap();
            for order in planner.decide(self.now, &self.fleet, &copies) {
                let Order::Step(volume, step) = order else { continue };
                let placement = &mut self.placements[volume.0 as usize];
                take(placement, step);
                if let Step::Replace { leaving, joining } = step {
                    assert!(!self.down.contains(&joining));
                    self.replaced.push((leaving, joining));
                }
            }
            let probed = planner.poll_probes(self.now, &self.fleet);
            probed.difference(&self.down).for_each(|&it| planner.handle_answer(self.now, it));
            let request = leveler.poll(self.now, &self.fleet, &copies);
            self.sent_max = self.sent_max.max(probed.len() + usize::from(request.is_some()));
            requests.extend(request.map(|(peer, leads)| (node, peer, leads)));
        }
        for (asker, peer, leads) in requests {
            if let Some(volume) = self.nodes.get_mut(&peer).unwrap().1.spare(self.now, asker, leads)
            {
                take(&mut self.placements[volume.0 as usize], Step::HandOver(asker));
                self.taken_over.remove(&volume);
                self.shed.remove(&volume);
                self.handovers += 1;
            }
        }
    }

    /// The fewest and the most volumes that a node leads, of those that are up.
    fn shares(&self) -> (usize, usize) {
        let mut led: BTreeMap<_, _> = self.nodes.keys().map(|&node| (node, 0)).collect();
        led.retain(|node, _| !self.down.contains(node));
        self.placements.iter().for_each(|it| *led.get_mut(&it.primary).unwrap() += 1);
        (*led.values().min().unwrap(), *led.values().max().unwrap())
    }

    fn holds(&self, node: NodeId) -> usize {
        self.placements.iter().filter(|it| it.copies.contains(&node)).count()
    }
}

fn take(placement: &mut Placement, step: Step) {
    match step {
        Step::HandOver(successor) => {
            (placement.primary, placement.epoch.0) = (successor, placement.epoch.0 + 1);
        }
        Step::Replace { leaving, joining } => {
            assert!(leaving != placement.primary && !placement.copies.contains(&joining));
            *placement.copies.iter_mut().find(|node| **node == leaving).unwrap() = joining;
        }
    }
    assert!(placement.copies.contains(&placement.primary));
}

#[test]
fn a_volume_has_a_copy_in_each_site_and_a_node_has_32_peers_at_any_size() {
    for nodes in [48, 1200] {
        let world = World::new(&members(nodes));
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for Placement { copies, .. } in &world.placements {
            assert!(is_in_every_site(copies));
            for &node in copies {
                peers.entry(node).or_default().extend(copies.iter().filter(|&&it| it != node));
            }
        }
        for (&node, peers) in &peers {
            assert_eq!(world.fleet.group_of(node).len(), 48);
            assert!(peers.iter().all(|it| world.fleet.group_of(node).contains(it)));
            assert!((24..=32).contains(&peers.len()), "node {node} has {} peers", peers.len());
            assert!((93..=99).contains(&world.holds(node)), "{}", world.holds(node));
        }
    }
}

#[test]
fn sites_count_only_once_there_are_three_and_every_node_has_one() {
    let groups = |members: &[Member]| {
        let fleet = Fleet::new(members);
        members.iter().map(|it| fleet.group(it.node)).collect::<Vec<_>>()
    };
    let plain: Vec<_> = members(60).into_iter().map(|it| Member { site: None, ..it }).collect();
    let (mut partly, mut two) = (members(60), members(60));
    partly[59].site = None;
    for member in &mut two {
        member.site = Some((member.node.0 % 2).to_string());
    }
    assert_eq!(groups(&partly), groups(&plain));
    assert_eq!(groups(&two), groups(&plain));

    partly[59].state = MemberState::Forgotten;
    assert!(Fleet::new(&partly).has_sites());
    assert_eq!(groups(&members(1200))[..500], groups(&members(500)));
}

#[test]
fn clients_change_no_placement_and_fill_no_group() {
    let (clients, servers): (Vec<_>, Vec<_>) =
        members(300).into_iter().partition(|it| it.node.0 % 5 < 2);
    let clients: Vec<_> =
        clients.into_iter().map(|it| Member::client(it.node, it.address)).collect();
    let mut all = [&clients[..], &servers].concat();
    all.sort_by_key(|it| it.node);
    let (with, without) = (Fleet::new(&all), Fleet::new(&servers));

    assert!(with.has_sites() && with.active().eq(without.active()));
    for &Member { node, .. } in &servers {
        let place = |fleet: &Fleet| fleet.place(VolumeId(node.0), node, |_| 0);
        assert_eq!((with.group_of(node), place(&with)), (without.group_of(node), place(&without)));
    }
    assert!(clients.iter().all(|it| with.is_client(it.node) && !with.group_of(it.node).is_empty()));
    assert!(Fleet::new(&clients).group_of(clients[0].node).is_empty());
}

fn without_sites(nodes: u32) -> World {
    let plain = members(nodes).into_iter().map(|it| Member { site: None, rack: None, ..it });
    World::new(&plain.collect::<Vec<_>>())
}

#[test]
fn a_fleet_without_sites_is_even_again_after_a_rolling_restart() {
    for nodes in [5, 24] {
        let mut world = without_sites(nodes);
        for restarted in 1..=nodes {
            world.lose(|node| node.0 == restarted);
            world.run(SECOND);
            world.restart(|_| true);
            world.run(SECOND);
        }
        let before = world.shares();
        world.run(4 * GRACE);
        let (after, handovers) = (world.shares(), std::mem::take(&mut world.handovers));
        println!("{nodes}: {before:?}, {after:?} in {handovers}");
        assert!(before.0 == 0 && after.0 >= 31 && after.1 <= 33, "{before:?} {after:?}");
        world.run(GRACE);
        assert_eq!((world.handovers, world.replaced.len(), world.sent_max), (0, 0, 1));
    }
}

#[test]
fn without_sites_a_volume_stays_where_an_operator_has_created_or_moved_it() {
    let mut world = without_sites(3);
    for placement in &mut world.placements {
        if placement.primary == NodeId(2) {
            let leveler = &mut world.nodes.get_mut(&NodeId(1)).unwrap().1;
            leveler.handle_choice(world.now, placement.volume);
            take(placement, Step::HandOver(NodeId(1)));
        }
    }
    world.run(3 * GRACE);
    assert_eq!((world.handovers, world.shares()), (0, (0, 64)));
}

#[test]
fn a_cordoned_node_gets_its_share_back_only_once_it_is_uncordoned() {
    let mut members = members(3);
    members[0].site = None;
    let mut world = World::new(&members);
    for (is_cordoned, least) in [(true, 0), (false, 32)] {
        members[0].is_cordoned = is_cordoned;
        world.fleet = Fleet::new(&members);
        world.run(3 * GRACE);
        assert_eq!(world.shares().0, least);
    }
}

#[test]
fn uneven_racks_are_reported_if_they_overload_a_node() {
    let overloaded = |sizes: &[usize]| {
        let racks = sizes.iter().enumerate().flat_map(|(rack, &size)| vec![rack; size]);
        let member = |(rack, k): (usize, u32)| Member {
            rack: Some(rack.to_string()),
            ..Member::new(NodeId(k), String::new())
        };
        Fleet::new(&racks.zip(1..).map(member).collect::<Vec<_>>()).overloaded()
    };
    assert_eq!(overloaded(&[2, 2, 1]), Some((vec![NodeId(5)], 2.0)));
    assert_eq!(overloaded(&[6, 1, 1, 1]), Some((vec![NodeId(9)], 4.0)));
    for sizes in [&[2, 2, 2][..], &[2, 2, 1, 1], &[4, 4, 3], &[5, 1], &[]] {
        assert_eq!(overloaded(sizes), None, "{sizes:?}");
    }
}

#[test]
fn a_lost_site_starts_no_rebuild_and_its_volumes_spread_and_return_with_the_same_work_at_any_size()
{
    for nodes in [48, 1200] {
        let mut world = World::new(&members(nodes));
        world.run(GRACE);
        assert_eq!((world.handovers, world.sent_max), (0, 1));

        world.lose(|node| site(node) == 0);
        let taken_over = world.shares();
        world.run(2 * GRACE);
        let (spread, leveling) = (world.shares(), std::mem::take(&mut world.handovers));
        assert!(spread.0 >= 47 && spread.1 <= 49, "{spread:?}");

        world.behind.clone_from(&world.down);
        world.restart(|_| true);
        world.run(GRACE);
        assert_eq!(world.shares().0, 0, "a node that has not caught up leads nothing");
        world.behind.clear();
        world.run(GRACE / 2 + 10 * SECOND);
        let first = world.placements.iter().filter(|it| site(it.primary) == 0).count();
        assert!((1..=10 * nodes as usize / 3).contains(&first), "one a second for each node");
        world.run(3 * GRACE);
        let (back, returning) = (world.shares(), std::mem::take(&mut world.handovers));
        assert!(back.0 >= 31 && back.1 <= 33, "{back:?}");
        assert!(returning <= (nodes * LED) as usize / 3 * 3 / 2, "{returning} handovers");

        world.run(GRACE);
        assert_eq!((world.handovers, world.replaced.len(), world.sent_max), (0, 0, 17));
        println!("{nodes}: {taken_over:?}, {spread:?} in {leveling}, {back:?} in {returning}");
    }
}

#[test]
fn the_survivors_are_leveled_mostly_with_the_volumes_of_the_lost_site() {
    let mut world = World::new(&members(240));
    world.run(GRACE);
    let homes: Vec<_> = world.placements.iter().map(|it| it.primary).collect();
    world.lose(|node| site(node) == 0);
    world.run(2 * GRACE);
    let own = world.placements.iter().zip(&homes).filter(|(_, home)| site(**home) != 0);
    let moved = own.filter(|(it, home)| it.primary != **home).count();
    println!("{moved} of the survivors' own volumes moved, in {} handovers", world.handovers);
    assert!(moved < world.handovers / 3);
}

#[test]
fn shed_volumes_move_only_back_to_their_node_once_it_has_settled_and_no_other_volume_moves() {
    let mut world = World::new(&members(24));
    world.run(GRACE);
    let homes: Vec<_> = world.placements.iter().map(|it| it.primary).collect();
    world.strained.extend([1, 5, 12].map(NodeId));
    for placement in world.placements.iter_mut().filter(|it| world.strained.contains(&it.primary)) {
        if let Some(&to) = placement.copies.iter().find(|it| !world.strained.contains(it)) {
            world.shed.insert(placement.volume, placement.primary);
            take(placement, Step::HandOver(to));
        }
    }
    let shed = world.shed.len();
    world.run(2 * GRACE);
    world.strained.clear();
    world.run(25 * SECOND);
    assert_eq!(world.handovers, 0);
    world.run(2 * GRACE);
    assert_eq!(world.handovers, shed);
    assert!(world.placements.iter().map(|it| it.primary).eq(homes));
}

#[test]
fn a_dead_node_or_rack_is_rebuilt_all_over_its_group_within_its_site() {
    let dead: [fn(NodeId) -> bool; 2] = [|node| node.0 == 1, |node| node.0 % 30 == 1];
    for is_dead in dead {
        let mut world = World::new(&members(96));
        world.lose(is_dead);
        world.run(GRACE);
        assert_eq!(world.replaced, []);
        world.run(GRACE);
        assert!(world.down.iter().all(|&node| world.holds(node) == 0));
        assert!(world.placements.iter().all(|it| is_in_every_site(&it.copies)));
        let takers = world.replaced.iter().filter(|(leaving, _)| leaving.0 == 1).map(|it| it.1);
        let takers: BTreeSet<_> = takers.collect();
        assert!(takers.iter().all(|it| world.fleet.group_of(NodeId(1)).contains(it)));
        assert!(takers.len() >= 14, "{takers:?}");
    }
}

#[test]
fn a_site_that_returns_slowly_is_repaired_only_once_three_quarters_have_been_back_for_the_grace() {
    let mut world = World::new(&members(48));
    world.lose(|node| site(node) == 0);
    for returned in 1..=12 {
        world.run(2 * GRACE);
        world.restart(|node| node.0 <= 3 * returned);
    }
    world.run(GRACE);
    assert_eq!(world.replaced, []);
    world.run(GRACE);
    assert!(world.down.len() == 4 && world.down.iter().all(|&node| world.holds(node) == 0));
    assert!(world.placements.iter().all(|it| is_in_every_site(&it.copies)));
}

#[test]
fn a_drained_copy_stays_in_its_site_until_the_whole_site_is_drained() {
    let mut members = members(12);
    let mut world = World::new(&members);
    let mut drain = |world: &mut World, last: u32| {
        let chosen = members.iter_mut().filter(|it| site(it.node) == 0 && it.node.0 <= last);
        chosen.for_each(|it| it.state = MemberState::Draining);
        world.fleet = Fleet::new(&members);
        world.run(5 * GRACE);
    };
    drain(&mut world, 7);
    assert_eq!(world.holds(NodeId(10)), world.placements.len());
    drain(&mut world, 10);
    assert!(world.placements.iter().flat_map(|it| &it.copies).all(|&node| site(node) != 0));
}

#[test]
fn no_step_of_a_rebalance_puts_two_copies_in_one_site() {
    for (before, after) in [(3, 6), (6, 13), (48, 96), (50, 144)] {
        let mut placements = populate(&Fleet::new(&members(before)), before, after * 8);
        let fleet = Fleet::new(&members(after));
        for target in rebalance(&fleet, &placements, &Weights::default()) {
            let placement = &mut placements[target.volume.0 as usize];
            while let Some(step) = target.next_step(&fleet, placement, None) {
                take(placement, step);
                assert!(is_in_every_site(&placement.copies), "{step:?} toward {target:?}");
            }
        }
        assert!(
            fleet.active().all(|k| placements.iter().filter(|it| it.primary == k).count() == 8)
        );
        assert_eq!(rebalance(&fleet, &placements, &Weights::default()), []);
    }
}

#[test]
fn rebalancing_a_fleet_that_has_been_given_sites_puts_a_copy_in_each() {
    let plain: Vec<_> = members(60).into_iter().map(|it| Member { site: None, ..it }).collect();
    let (mut placements, fleet) =
        (populate(&Fleet::new(&plain), 60, 480), Fleet::new(&members(60)));
    assert!(!placements.iter().all(|it| is_in_every_site(&it.copies)));
    for target in rebalance(&fleet, &placements, &Weights::default()) {
        let placement = &mut placements[target.volume.0 as usize];
        while let Some(step) = target.next_step(&fleet, placement, None) {
            take(placement, step);
        }
    }
    assert!(placements.iter().all(|it| is_in_every_site(&it.copies)));
}

#[test]
fn recovery_stops_waiting_for_a_node_that_the_map_has_as_given_up() {
    let mut members = members(6);
    members[2].is_given_up = true;
    let waiting_for = Some(WaitingFor::Copies(vec![NodeId(2), NodeId(3)]));
    let copies = [VolumeStatus { waiting_for, ..VolumeStatus::default() }];
    let orders = Planner::new(NodeId(1), GRACE).decide(Instant(0), &Fleet::new(&members), &copies);
    assert_eq!(orders, [Order::GiveUp(NodeId(3))]);
}
