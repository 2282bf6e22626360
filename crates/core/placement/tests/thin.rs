//! When and where the planner makes thin copies, and how they go again.

use std::time::Duration;

use emberfs_placement::{Fleet, Leveler, Order, Planner, Step, Target, successor};
use emberfs_replication::{FillIn, ReplicaStatus, RoleName, VolumeStatus, WaitingFor};
use emberfs_types::{
    Instant, Member, MemberState, NodeId, Placement, Position, ThinSeat, VolumeId,
};

const V: VolumeId = VolumeId(1);
const THIN_AFTER: u64 = 60;
const GRACE: u64 = 600;
const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);

const fn site(node: NodeId) -> u32 {
    (node.0 - 1) % 3
}

/// A's planner, and a volume on A, B and C, of which B is down.
struct Primary {
    planner: Planner,
    members: Vec<Member>,
    copy: VolumeStatus,
    down: Vec<NodeId>,
    now: Instant,
}

impl Primary {
    fn new(nodes: u32, has_sites: bool) -> Self {
        let member = |node| Member {
            site: has_sites.then(|| site(node).to_string()),
            ..Member::new(node, String::new())
        };
        let mut planner = Planner::new(A, Duration::from_secs(GRACE));
        planner.set_thin_after(Some(Duration::from_secs(THIN_AFTER)));
        let replicas = vec![replica(B), replica(C)];
        let copy =
            VolumeStatus { volume: V, role: RoleName::Primary, replicas, ..Default::default() };
        let members = (1..=nodes).map(NodeId).map(member).collect();
        Self { planner, members, copy, down: vec![B], now: Instant(0) }
    }

    fn lose_site(&mut self, of: NodeId) {
        self.down.extend(self.members.iter().map(|it| it.node).filter(|&it| site(it) == site(of)));
    }

    /// The first order within so many seconds, and after how many it came.
    fn next_order(&mut self, seconds: u64) -> Option<(u64, Order)> {
        let fleet = Fleet::new(&self.members);
        self.copy.replicas.iter_mut().for_each(|it| it.live = !self.down.contains(&it.node));
        self.copy.is_owner_back =
            self.copy.thin_seat.is_some_and(|it| !self.down.contains(&it.owner));
        (0..seconds).find_map(|second| {
            self.now = self.now + Duration::from_secs(1);
            let orders = self.planner.decide(self.now, &fleet, std::slice::from_ref(&self.copy));
            for node in self.planner.poll_probes(self.now, &fleet) {
                if !self.down.contains(&node) {
                    self.planner.handle_answer(self.now, node);
                }
            }
            assert!(orders.len() <= 1, "{orders:?}");
            Some((second, *orders.first()?))
        })
    }

    /// Waits for the order to lend a seat, and carries it out.
    fn lend(&mut self, expected: NodeId) -> ThinSeat {
        let order = self.next_order(THIN_AFTER + 1);
        let Some((THIN_AFTER, Order::Lend { leaving, joining, neighbour, .. })) = order else {
            panic!("{order:?}")
        };
        assert_eq!(leaving, expected);
        let seat = ThinSeat { node: joining, owner: B, horizon: Position::default(), neighbour };
        self.copy.replicas[0] = ReplicaStatus { thin: true, ..replica(joining) };
        self.copy.thin_seat = Some(seat);
        seat
    }

    fn begin(&mut self, joining: NodeId) {
        self.copy.joining = Some(joining);
        self.copy.replicas.push(ReplicaStatus { trusted: false, ..replica(joining) });
    }

    fn abandon(&mut self) {
        self.copy.joining = None;
        self.copy.replicas.truncate(2);
    }
}

fn replica(node: NodeId) -> ReplicaStatus {
    ReplicaStatus { node, live: true, trusted: true, ..ReplicaStatus::default() }
}

#[track_caller]
fn replacement(order: Option<(u64, Order)>) -> (NodeId, NodeId) {
    let Some((_, Order::Step(V, Step::Replace { leaving, joining }))) = order else {
        panic!("{order:?}")
    };
    (leaving, joining)
}

#[test]
fn a_dead_servers_seat_is_lent_within_its_site_and_then_rebuilt_on_another_node_there() {
    let mut primary = Primary::new(12, true);
    let seat = primary.lend(B);
    assert_eq!((site(seat.node), seat.neighbour), (site(B), None));
    assert_eq!(primary.next_order(GRACE - THIN_AFTER - 1), None);
    let (leaving, joining) = replacement(primary.next_order(5));
    assert!(leaving == seat.node && site(joining) == site(B) && ![B, leaving].contains(&joining));
    primary.begin(joining);
    assert_eq!(primary.next_order(GRACE), None);
}

#[test]
fn a_lost_sites_seat_is_lent_away_from_the_primary_and_is_not_rebuilt() {
    let mut primary = Primary::new(12, true);
    primary.lose_site(B);
    let seat = primary.lend(B);
    assert_eq!((site(seat.node), seat.neighbour), (site(C), Some(C)));
    assert_eq!(primary.next_order(10 * GRACE), None);
    assert_eq!(successor(&primary.copy, |node| node != C), None);
}

#[test]
fn an_owner_gets_its_seat_back_at_once_even_if_a_rebuild_has_begun() {
    let mut primary = Primary::new(12, true);
    let seat = primary.lend(B);
    let (_, joining) = replacement(primary.next_order(GRACE));
    primary.begin(joining);
    primary.down.clear();
    assert_eq!(primary.next_order(1), Some((0, Order::Cancel(V, joining))));
    primary.abandon();
    assert_eq!(replacement(primary.next_order(1)), (seat.node, B));
    primary.begin(B);
    primary.copy.replicas[2].trusted = true;
    assert_eq!(primary.next_order(GRACE), None);
}

#[test]
fn a_drained_owner_is_replaced_although_it_is_back() {
    let mut primary = Primary::new(12, true);
    let seat = primary.lend(B);
    primary.down.clear();
    primary.members[1].state = MemberState::Draining;
    let (leaving, joining) = replacement(primary.next_order(1));
    assert!(leaving == seat.node && joining != B && site(joining) == site(B));
}

#[test]
fn a_thin_copy_is_abandoned_if_the_replica_returns_first() {
    let mut primary = Primary::new(12, true);
    let Some((_, Order::Lend { joining, .. })) = primary.next_order(GRACE) else { panic!() };
    primary.begin(joining);
    assert_eq!(primary.next_order(GRACE), None);
    primary.down.clear();
    assert_eq!(primary.next_order(1), Some((0, Order::Cancel(V, joining))));
}

#[test]
fn a_thin_copy_that_fails_is_replaced_by_another_and_a_full_one_never_is() {
    let mut primary = Primary::new(12, true);
    primary.lose_site(B);
    let first = primary.lend(B);
    primary.down.push(first.node);
    let second = primary.lend(first.node);
    assert_eq!(site(second.node), site(C));

    primary.down.push(C);
    let order = primary.next_order(2 * GRACE);
    assert!(matches!(
        order,
        None | Some((GRACE.., Order::Step(V, Step::Replace { leaving: C, .. })))
    ));
}

#[test]
fn a_drain_makes_way_for_the_thin_copy_of_an_absent_replica() {
    let mut primary = Primary::new(12, true);
    primary.down.clear();
    primary.members[2].state = MemberState::Draining;
    let (_, joining) = replacement(primary.next_order(1));
    primary.begin(joining);
    primary.down.push(B);
    assert_eq!(primary.next_order(GRACE), Some((THIN_AFTER, Order::Cancel(V, joining))));
    primary.abandon();
    assert!(matches!(primary.next_order(1), Some((_, Order::Lend { leaving: B, .. }))));
}

#[test]
fn the_only_spare_node_is_filled_in_even_while_the_other_replica_is_behind() {
    let mut primary = Primary::new(4, false);
    assert_eq!(primary.lend(B).node, NodeId(4));
    primary.copy.replicas[1].degraded = true;
    assert_eq!(primary.next_order(2 * GRACE), Some((GRACE - THIN_AFTER - 1, Order::FillIn(V))));
    primary.copy.replicas[1].degraded = false;
    assert_eq!(primary.next_order(1), Some((0, Order::FillIn(V))));
}

#[test]
fn a_thin_copy_without_room_for_its_old_bytes_gives_way_if_any_node_can_take_its_place() {
    for nodes in [4, 9] {
        let mut primary = Primary::new(nodes, false);
        for member in &mut primary.members {
            member.rack = Some(site(member.node).to_string());
        }
        let seat = primary.lend(B);
        assert!(matches!(primary.next_order(2 * GRACE), Some((_, Order::FillIn(V)))));
        primary.copy.fill_in = Some(FillIn::NoRoom);
        let order =
            (0..5).filter_map(|_| primary.next_order(1)).find(|it| it.1 != Order::FillIn(V));
        if nodes == 4 {
            assert_eq!(order, None);
        } else {
            let (leaving, joining) = replacement(order);
            assert_eq!((leaving, site(joining)), (seat.node, site(B)));
        }
    }
}

#[test]
fn no_seat_is_lent_unless_the_planner_is_told_to() {
    let mut primary = Primary::new(12, true);
    primary.planner.set_thin_after(None);
    assert_eq!(replacement(primary.next_order(2 * GRACE)).0, B);
}

#[test]
fn a_primary_that_has_lost_both_replicas_beside_a_thin_copy_hears_that_they_are_given_up() {
    let mut primary = Primary::new(12, true);
    primary.lose_site(B);
    let seat = primary.lend(B);
    primary.copy.waiting_for = Some(WaitingFor::Quorum);
    primary.down.push(seat.node);
    assert_eq!(primary.next_order(5), None);
    primary.members[seat.node.0 as usize - 1].is_given_up = true;
    assert_eq!(primary.next_order(5), Some((0, Order::GiveUp(seat.node))));
}

#[test]
fn a_node_first_gives_away_the_volumes_whose_thin_copy_is_in_its_own_site() {
    let fleet = Fleet::new(&Primary::new(12, true).members);
    let volume = |number, thin: NodeId, neighbour| VolumeStatus {
        volume: VolumeId(number),
        role: RoleName::Primary,
        is_taken_over: number == 1,
        thin_seat: Some(ThinSeat { node: thin, owner: B, horizon: Position::default(), neighbour }),
        replicas: vec![ReplicaStatus { thin: true, ..replica(thin) }, replica(C)],
        ..VolumeStatus::default()
    };
    let copies = [volume(1, NodeId(6), Some(C)), volume(2, NodeId(4), Some(A))];
    let mut leveler = Leveler::new(A, Duration::from_secs(GRACE));
    leveler.poll(Instant(0), &fleet, &copies);
    assert_eq!(leveler.spare(Instant(0), C, 0), Some(VolumeId(2)));
}

#[test]
fn only_a_failed_return_delays_an_owners_next() {
    let mut primary = Primary::new(12, true);
    let Some((_, Order::Lend { joining: failed, .. })) = primary.next_order(GRACE) else {
        panic!()
    };
    let Some((_, Order::Lend { joining, .. })) = primary.next_order(1) else { panic!() };
    // The node that has failed to take a thin copy turns out to own the seat.
    primary.copy.replicas[0] = ReplicaStatus { thin: true, ..replica(joining) };
    let horizon = Position::default();
    primary.copy.thin_seat =
        Some(ThinSeat { node: joining, owner: failed, horizon, neighbour: None });
    assert_eq!(replacement(primary.next_order(1)), (joining, failed));
    assert_eq!(primary.next_order(25), None);
    assert_eq!(replacement(primary.next_order(10)), (joining, failed));
}

#[test]
fn an_owner_that_goes_away_during_its_return_is_taken_back_as_soon_as_it_answers() {
    for is_back_before_it_is_given_up in [false, true] {
        let mut primary = Primary::new(12, true);
        let seat = primary.lend(B);
        primary.down.clear();
        assert_eq!(replacement(primary.next_order(1)), (seat.node, B));
        primary.begin(B);
        primary.down.push(B);
        assert_eq!(primary.next_order(4), None);
        if is_back_before_it_is_given_up {
            primary.down.clear();
            assert_eq!(primary.next_order(1), None);
        }
        primary.abandon();
        primary.down.clear();
        assert_eq!(replacement(primary.next_order(1)), (seat.node, B));
    }
}

#[test]
fn a_primary_makes_a_few_thin_copies_at_a_time_and_rebuilds_none_that_wait() {
    let Primary { mut planner, members, mut copy, .. } = Primary::new(12, false);
    copy.replicas[0].live = false;
    let mut copies: Vec<_> =
        (0..10).map(|number| VolumeStatus { volume: VolumeId(number), ..copy.clone() }).collect();
    let mut decide = |seconds, copies: &[VolumeStatus]| {
        planner.decide(Instant(0) + Duration::from_secs(seconds), &Fleet::new(&members), copies)
    };
    assert_eq!(decide(0, &copies), []);
    let orders = decide(THIN_AFTER, &copies);
    assert_eq!(orders.len(), 4);
    for (copy, order) in copies.iter_mut().zip(orders) {
        let Order::Lend { joining, .. } = order else { panic!("{order:?}") };
        copy.joining = Some(joining);
        copy.replicas.push(ReplicaStatus { thin: true, trusted: false, ..replica(joining) });
    }
    assert_eq!(decide(2 * GRACE, &copies), []);
    assert!(matches!(decide(2 * GRACE, &copies[1..])[..], [Order::Lend { .. }]));
}

#[test]
fn no_move_beside_a_thin_copy_puts_two_full_copies_in_one_site() {
    let fleet = Fleet::new(&Primary::new(12, true).members);
    let others = || fleet.active().filter(|it| ![A, B, C].contains(it));
    let starts = others().flat_map(|thin| [(thin, A), (thin, C)]);
    for ((thin, primary), to) in starts.flat_map(|it| others().map(move |to| (it, to))) {
        let lent = ThinSeat { node: thin, owner: B, horizon: Position::default(), neighbour: None };
        let (mut seat, copies) = (Some(lent), vec![A, thin, C]);
        let mut placement = Placement { primary, copies, ..Placement::default() };
        let target = Target::led_by(&fleet, &placement, seat, to);
        while let Some(step) = target.next_step(&fleet, &placement, seat).filter(|_| to != thin) {
            match step {
                Step::HandOver(successor) => placement.primary = successor,
                Step::Replace { leaving, joining } => {
                    let is_allowed =
                        |it| fleet.keeps_sites_apart(&placement.copies, seat, (it, joining));
                    assert!(placement.copies.iter().all(|&it| is_allowed(it) == (it == leaving)));
                    *placement.copies.iter_mut().find(|it| **it == leaving).unwrap() = joining;
                    seat = seat.filter(|it| it.node != leaving);
                }
            }
            let owners = placement.copies.iter().map(|&it| if it == thin { B } else { it });
            assert_eq!(owners.map(|it| 1 << site(it)).sum::<u32>(), 7, "{step:?} in {target:?}");
            assert_ne!(placement.primary, thin);
        }
    }
}

#[test]
fn an_owner_that_answers_but_cannot_take_its_seat_is_rebuilt_after_the_grace() {
    for has_sites in [false, true] {
        let mut primary = Primary::new(12, has_sites);
        let seat = primary.lend(B);
        primary.down.clear();
        let began = primary.now;
        let mut orders = std::iter::repeat_with(|| replacement(primary.next_order(GRACE))).take(30);
        let (leaving, joining) = orders.find(|&(_, joining)| joining != B).unwrap();
        assert_eq!((leaving, (primary.now - began).as_secs() / GRACE), (seat.node, 1));
        primary.begin(joining);
        assert_eq!(primary.next_order(GRACE), None);
    }
}

#[test]
fn a_seat_is_lent_during_any_full_copy_and_to_another_node() {
    // The absent copy is being drained, or its thin copy fails during the rebuild.
    for is_lent in [false, true] {
        let mut primary = Primary::new(15, true);
        let absent = if is_lent { primary.lend(B).node } else { B };
        primary.members[1].state = MemberState::Draining;
        let (_, full) = replacement(primary.next_order(1));
        primary.begin(full);
        primary.down.push(absent);
        assert_eq!(primary.next_order(GRACE).unwrap().1, Order::Cancel(V, full));
        primary.abandon();
        primary.copy.unfinished = Some(full);
        let order = primary.next_order(1);
        assert!(matches!(order, Some((_, Order::Lend { joining, .. })) if joining != full));
    }
}

#[test]
fn a_thin_copy_leaves_its_primarys_site_if_the_copy_elsewhere_stays_slow() {
    let mut primary = Primary::new(12, true);
    primary.lose_site(B);
    let (thin, horizon) = (NodeId(4), Position::default());
    primary.copy.thin_seat = Some(ThinSeat { node: thin, owner: B, horizon, neighbour: Some(A) });
    primary.copy.replicas[0] = ReplicaStatus { thin: true, ..replica(thin) };
    let mut lag_for = |millis, seconds| {
        primary.copy.replicas[1].lag = Duration::from_millis(millis);
        primary.next_order(seconds)
    };
    assert_eq!((lag_for(200, THIN_AFTER / 2), lag_for(5, GRACE)), (None, None));
    let order = lag_for(200, GRACE);
    let Some((THIN_AFTER, Order::Lend { leaving, joining, neighbour, .. })) = order else {
        panic!("{order:?}")
    };
    assert_eq!((leaving, site(joining), neighbour), (thin, site(C), Some(C)));
    primary.begin(joining);
    assert_eq!(primary.next_order(GRACE), None);
}
