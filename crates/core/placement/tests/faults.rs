//! Every node's planner in random fleets, under random faults. Copies take time, and fail as real ones do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_placement::{Fleet, Order, Planner, Step};
use emberfs_replication::{ReplicaStatus, RoleName, VolumeStatus, WaitingFor};
use emberfs_types::{Instant, Member, MemberState, NodeId, Position, ThinSeat, VolumeId};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// All times are in seconds.
const THIN_AFTER: u64 = 10;
const GRACE: u64 = 100;
const THIN_COPY: u64 = 3;
const CATCH_UP: u64 = 5;
const FULL_COPY: u64 = 40;
const LEARNER_TIMEOUT: u64 = 4;
/// From the time at which a seat can be lent until it has been.
const LOAN_MAX: u64 = THIN_AFTER + 50;
/// From the last fault until every volume is whole.
const REPAIR_MAX: u64 = 4 * GRACE + 12 * FULL_COPY;

struct Volume {
    /// The primary first.
    copies: Vec<NodeId>,
    seat: Option<ThinSeat>,
    change: Option<Change>,
    /// The nodes whose slow disk with this volume has died.
    bare: BTreeSet<NodeId>,
    /// For how long it has had a dead member that a thin copy could replace.
    exposed: u64,
}

struct Change {
    leaving: NodeId,
    joining: NodeId,
    seat: Option<ThinSeat>,
    work_left: u64,
    stalled: u64,
}

struct World {
    rng: SmallRng,
    seconds: u64,
    members: Vec<Member>,
    fleet: Fleet,
    planners: BTreeMap<NodeId, Planner>,
    volumes: Vec<Volume>,
    down: BTreeSet<NodeId>,
    full: BTreeSet<NodeId>,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (sites, racks) = (*[1, 1, 3, 3, 4].choose(&mut rng).unwrap(), rng.random_range(3..6));
        // Every site and rack has two nodes, and the rest are spread unevenly.
        let domains = if sites == 1 { racks } else { sites };
        let count = 2 * domains + *[0, 2, 8, 30, 70].choose(&mut rng).unwrap();
        let mut member = |k: u32| {
            let domain = if k < 2 * domains { k } else { rng.random_range(0..=domains) } % domains;
            Member {
                site: (sites > 1).then(|| domain.to_string()),
                rack: Some(if sites > 1 { rng.random_range(0..racks) } else { domain }.to_string()),
                ..Member::new(NodeId(k + 1), String::new())
            }
        };
        let members: Vec<_> = (0..count).map(&mut member).collect();
        let fleet = Fleet::new(&members);
        let mut volume = |number| Volume {
            copies: fleet
                .place(VolumeId(number), NodeId(rng.random_range(1..=count)), |_| 0)
                .unwrap(),
            seat: None,
            change: None,
            bare: BTreeSet::new(),
            exposed: 0,
        };
        let volumes = (0..8).map(&mut volume).collect();
        let (planners, down, full) = Default::default();
        Self { rng, seconds: 0, members, fleet, planners, volumes, down, full }
    }

    fn any_holder(&mut self) -> NodeId {
        let volume = self.volumes.choose(&mut self.rng).unwrap();
        let owner = volume.seat.map(|seat| seat.owner);
        let joining = volume.change.as_ref().map(|it| it.joining);
        let nodes: Vec<_> = volume.copies.iter().copied().chain(owner).chain(joining).collect();
        *nodes.choose(&mut self.rng).unwrap()
    }

    fn domain_of(&self, node: NodeId) -> Vec<NodeId> {
        let nodes = self.members.iter().map(|it| it.node);
        nodes.filter(|&it| self.fleet.share_domain(it, node)).collect()
    }

    /// Whether its site or rack would still have a node that no lasting fault has touched.
    fn is_spare(&self, node: NodeId) -> bool {
        let is_bare = |node| self.volumes.iter().any(|it| it.bare.contains(&node));
        self.domain_of(node)
            .into_iter()
            .any(|it| it != node && self.fleet.is_active(it) && !is_bare(it))
    }

    fn inject(&mut self) {
        let node = self.any_holder();
        match self.rng.random_range(0..9) {
            0 | 1 => _ = self.down.insert(node),
            2 => self.down.extend(self.domain_of(node)),
            3 => _ = self.full.insert(node),
            4 => {
                let nodes = self.domain_of(node);
                self.full.extend(nodes.into_iter().filter(|_| self.rng.random_bool(0.7)));
            }
            5 if self.is_spare(node) => {
                for volume in self.volumes.iter_mut().filter(|it| it.bare.is_empty()) {
                    let is_owner = volume.seat.is_some_and(|seat| seat.owner == node);
                    volume.bare.extend(
                        (is_owner || volume.full_copies().any(|it| it == node)).then_some(node),
                    );
                }
            }
            6 if self.is_spare(node) => {
                self.members[node.0 as usize - 1].state = MemberState::Draining;
                self.fleet = Fleet::new(&self.members);
            }
            7 => self.down.retain(|_| self.rng.random_bool(0.3)),
            _ => self.down.clear(),
        }
        self.planners.retain(|node, _| !self.down.contains(node));
    }

    fn status(&self, number: usize) -> VolumeStatus {
        let Volume { copies, seat, change, bare, .. } = &self.volumes[number];
        let joining = change.as_ref().map(|it| it.joining);
        let new_seat = change.as_ref().and_then(|it| it.seat);
        let replica = |node| {
            let live = !self.down.contains(&node);
            let (space_low, bare) =
                (live && self.full.contains(&node), live && bare.contains(&node));
            ReplicaStatus {
                node,
                live,
                trusted: joining != Some(node),
                degraded: !live || space_low || bare,
                space_low,
                bare,
                thin: seat.iter().chain(&new_seat).any(|it| it.node == node),
                ..ReplicaStatus::default()
            }
        };
        VolumeStatus {
            volume: VolumeId(number as u32),
            role: RoleName::Primary,
            thin_seat: *seat,
            is_owner_back: seat.is_some_and(|it| self.has_room(it.owner)),
            waiting_for: (!self.has_quorum(copies)).then_some(WaitingFor::Quorum),
            joining,
            replicas: copies[1..].iter().copied().chain(joining).map(replica).collect(),
            ..VolumeStatus::default()
        }
    }

    fn has_room(&self, node: NodeId) -> bool {
        !self.down.contains(&node) && !self.full.contains(&node)
    }

    fn has_quorum(&self, copies: &[NodeId]) -> bool {
        copies.iter().filter(|it| !self.down.contains(it)).count() >= 2
    }

    fn tick(&mut self) {
        self.seconds += 1;
        let (now, mut led) =
            (Instant(0) + Duration::from_secs(self.seconds), BTreeMap::<_, Vec<_>>::new());
        for number in 0..self.volumes.len() {
            self.advance(number);
            let primary = self.volumes[number].copies[0];
            if !self.down.contains(&primary) {
                led.entry(primary).or_default().push(self.status(number));
            }
        }
        for &node in self.planners.keys() {
            led.entry(node).or_default();
        }
        for (node, copies) in led {
            let planner = self
                .planners
                .entry(node)
                .or_insert_with(|| Planner::new(node, Duration::from_secs(GRACE)));
            planner.set_thin_after(Some(Duration::from_secs(THIN_AFTER)));
            let orders = planner.decide(now, &self.fleet, &copies);
            let probed = planner.poll_probes(now, &self.fleet);
            assert!(probed.len() <= 100, "node {node} probes {} others", probed.len());
            for &peer in probed.difference(&self.down) {
                if self.full.contains(&peer) {
                    planner.handle_full(now, peer);
                }
                planner.handle_answer(now, peer);
            }
            for order in orders {
                self.obey(order);
            }
        }
    }

    /// What replication does by itself in a second.
    fn advance(&mut self, number: usize) {
        let volume = &self.volumes[number];
        if !self.has_quorum(&volume.copies) {
            self.volumes[number].exposed = 0;
            return;
        }
        let worth =
            |node| (!self.down.contains(&node), !volume.bare.contains(&node), self.has_room(node));
        let best =
            volume.full_copies().max_by_key(|&it| (worth(it), it == volume.copies[0])).unwrap();
        let is_stalled = volume
            .change
            .as_ref()
            .is_some_and(|it| !self.has_room(it.joining) || volume.bare.contains(&it.joining));
        let is_exposed = self.could_lend(volume);
        let volume = &mut self.volumes[number];
        volume.exposed = if is_exposed { volume.exposed + 1 } else { 0 };
        assert!(volume.exposed <= LOAN_MAX, "no seat of volume {number} is lent");
        if best != volume.copies[0] {
            return volume.hand_over(best);
        }
        let Some(change) = &mut volume.change else { return };
        change.stalled = if is_stalled { change.stalled + 1 } else { 0 };
        change.work_left -= u64::from(!is_stalled);
        if change.stalled > LEARNER_TIMEOUT {
            volume.change = None;
        } else if change.work_left == 0 {
            let Change { leaving, joining, seat, .. } = volume.change.take().unwrap();
            *volume.copies.iter_mut().find(|it| **it == leaving).unwrap() = joining;
            volume.seat = seat.or(volume.seat.filter(|it| it.node != leaving));
            volume.exposed = 0;
        }
    }

    /// Whether a dead member's seat could be lent to one of two nodes in the primary's group.
    fn could_lend(&self, volume: &Volume) -> bool {
        let Some(&dead) = volume.copies.iter().find(|it| self.down.contains(it)) else {
            return false;
        };
        let owner = volume.seat.map_or(dead, |seat| seat.owner);
        let is_free = |&&node: &&NodeId| {
            self.has_room(node)
                && self.fleet.is_active(node)
                && !volume.copies.contains(&node)
                && node != owner
                && !volume.bare.contains(&node)
                && !self.fleet.share_site(node, owner)
        };
        let is_sound =
            |&node: &NodeId| node == dead || (self.has_room(node) && !volume.bare.contains(&node));
        volume.seat.is_none_or(|seat| seat.node == dead)
            && volume.copies.iter().all(is_sound)
            && self.fleet.group_of(volume.copies[0]).iter().filter(is_free).count() >= 2
    }

    fn obey(&mut self, order: Order) {
        let (number, leaving, joining, neighbour) = match order {
            Order::Step(volume, Step::Replace { leaving, joining }) => {
                (volume, leaving, joining, None)
            }
            Order::Lend { volume, leaving, joining, neighbour } => {
                (volume, leaving, joining, Some(neighbour))
            }
            Order::Step(volume, Step::HandOver(to)) => {
                return self.volumes[volume.0 as usize].hand_over(to);
            }
            Order::Cancel(volume, joining) => {
                self.volumes[volume.0 as usize].change.take_if(|it| it.joining == joining);
                return;
            }
            Order::FillIn(volume) => {
                let volume = &mut self.volumes[volume.0 as usize];
                let ThinSeat { node, owner, .. } = volume.seat.take().unwrap();
                return assert!(!self.fleet.has_sites() || self.fleet.share_site(node, owner));
            }
            Order::GiveUp(_) => return,
        };
        let volume = &mut self.volumes[number.0 as usize];
        assert!(volume.change.is_none() && volume.copies[1..].contains(&leaving), "{order:?}");
        assert!(!volume.copies.contains(&joining) && self.fleet.is_active(joining), "{order:?}");
        let owner = volume.seat.map_or(leaving, |seat| seat.owner);
        let seat = neighbour.map(|neighbour| ThinSeat {
            node: joining,
            owner,
            horizon: Position::default(),
            neighbour,
        });
        let is_apart =
            self.fleet.keeps_sites_apart(&volume.copies, volume.seat, (leaving, joining));
        assert!(seat.is_some() || is_apart, "the primary would refuse {order:?}");
        if joining != owner {
            // A new copy goes to the node's other disks.
            volume.bare.remove(&joining);
        }
        let work_left = if seat.is_some() {
            THIN_COPY
        } else if joining == owner {
            CATCH_UP
        } else {
            FULL_COPY
        };
        volume.change = Some(Change { leaving, joining, seat, work_left, stalled: 0 });
    }

    /// What is wrong with some volume, if anything is.
    fn flaw(&self) -> Option<String> {
        self.volumes.iter().enumerate().find_map(|(number, volume)| {
            let Volume { copies, seat, bare, .. } = volume;
            let is_right = |&node: &NodeId| {
                self.fleet.is_active(node)
                    && !bare.contains(&node)
                    && copies.iter().all(|&it| it == node || !self.fleet.share_domain(it, node))
            };
            (seat.is_some() || volume.change.is_some() || !copies.iter().all(is_right)).then(|| {
                format!("volume {number} has {copies:?} and {seat:?}, and {bare:?} are bare")
            })
        })
    }
}

impl Volume {
    fn full_copies(&self) -> impl Iterator<Item = NodeId> {
        self.copies.iter().copied().filter(|&it| self.seat.is_none_or(|seat| seat.node != it))
    }

    fn hand_over(&mut self, to: NodeId) {
        assert!(self.full_copies().any(|it| it == to));
        self.copies.sort_by_key(|&it| it != to);
        (self.change, self.exposed) = (None, 0);
    }
}

fn run(seed: u64) {
    let mut world = World::new(seed);
    for _ in 0..12 {
        world.inject();
        for _ in 0..*[2, 12, 30, GRACE + 20, 3 * GRACE].choose(&mut world.rng).unwrap() {
            world.tick();
            for volume in &world.volumes {
                let full: Vec<_> = volume.full_copies().collect();
                let shares = |&one: &NodeId| {
                    full.iter().any(|&it| it != one && world.fleet.share_site(it, one))
                };
                assert!(!full.iter().any(shares), "a site has two of {full:?}");
            }
        }
    }
    world.down.clear();
    world.full.clear();
    for _ in 0..REPAIR_MAX {
        world.tick();
        if world.flaw().is_none() {
            return;
        }
    }
    panic!("{}", world.flaw().unwrap());
}

/// `SEEDS` gives their number.
#[test]
fn seats_are_lent_in_time_and_every_volume_ends_with_three_full_copies_apart() {
    let seeds = std::env::var("SEEDS").map_or(200, |it| it.parse().unwrap());
    let failed: Vec<_> =
        (0..seeds).filter(|&seed| std::panic::catch_unwind(|| run(seed)).is_err()).collect();
    assert_eq!(failed, [], "{} seeds have failed", failed.len());
}
