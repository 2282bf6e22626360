//! Plans repairs and drains. Each node plans for the volumes that it leads.
//!
//! A primary already knows which of its replicas are unreachable, bare or on a sick disk (R19), and
//! only it may replace them. So there is no elected planner, no node needs the whole map, and all
//! the peers of a dead node rebuild its copies in parallel. The nodes' pacers limit the load. A volume
//! waits only for those that have fewer sound copies, and its rebuild is cancelled if the old copy recovers.
//!
//! With sites, a copy is rebuilt only within its site, and only while [that site is up](crate::probes).
//! So a lost site starts no rebuild: the other two have neither the room nor the bandwidth for it.
//! They take [`thin`] copies instead.

mod candidates;
mod separation;
mod thin;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use emberfs_replication::{FillIn, ReplicaStatus, RoleName, VolumeStatus};
use emberfs_types::{Instant, MemberState, NodeId, VolumeId};

use crate::fleet::{owner_of, shuffle};
use crate::probes::Probes;
use crate::{Fleet, Step};

/// The grace for a volume with an unfinished copy, whose rebuild some planner has already waited for.
const RESUME_GRACE: Duration = Duration::from_secs(5);

/// If a new copy fails, its node is waited for during this part of the time that the rebuild has taken.
const WAIT_SHARE: u32 = 10;

/// How many copies one primary rebuilds at once. Each takes a snapshot and a few megabytes.
const REBUILDS_MAX: usize = 32;

/// How many thin copies it makes at once. They share one rate, so each is seated sooner if the rest wait.
const LOANS_MAX: usize = 4;

/// Something for the node to do. It is asked again for as long as it is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Take a step with a volume that it leads.
    Step(VolumeId, Step),
    /// Stop waiting for a node that has been forgotten or given up (R13).
    GiveUp(NodeId),
    /// Stop filling a volume's new copy on this node.
    Cancel(VolumeId, NodeId),
    /// Give a replica's seat to a new thin copy, which may fail together with its `neighbour`.
    #[expect(missing_docs, reason = "the variant explains its fields")]
    Lend { volume: VolumeId, leaving: NodeId, joining: NodeId, neighbour: Option<NodeId> },
    /// Make a volume's thin copy a full one, since no other node can take that.
    FillIn(VolumeId),
}

/// A replacement that has been ordered.
#[derive(Clone, Copy)]
struct Rebuild {
    /// The node whose recovery would make it needless, or the primary if there is none.
    leaving: NodeId,
    joining: NodeId,
    began: Instant,
    /// Whether the joining node has been seen to be away or sick since.
    has_lapsed: bool,
    is_thin: bool,
}

impl Rebuild {
    const fn new(leaving: NodeId, joining: NodeId, began: Instant) -> Self {
        Self { leaving, joining, began, has_lapsed: false, is_thin: false }
    }
}

/// One node's planner.
pub struct Planner {
    node: NodeId,
    grace: Duration,
    thin_after: Option<Duration>,
    /// The replicas and owners of thin seats that are unreachable or have a sick disk, and since when.
    failing: BTreeMap<NodeId, Instant>,
    /// Those whose disks have been sick, and that have not caught up since. A slow disk that has
    /// fallen far behind gets little to do, and so does not always look slow.
    sick: BTreeSet<NodeId>,
    /// The replicas that have lost a slow disk, and since when. Their nodes' other copies are not affected.
    bare: BTreeMap<(VolumeId, NodeId), Instant>,
    /// The owners that have failed to take a seat back, and since when. One that answers may still be bare, or too slow.
    unseated: BTreeMap<(VolumeId, NodeId), Instant>,
    /// The volumes whose commits wait for the one copy in another site, and from when until when that has been seen.
    delayed: BTreeMap<VolumeId, Range<Instant>>,
    /// The nodes on which a new copy failed, and until when no other is placed there.
    avoided: BTreeMap<NodeId, Instant>,
    /// Those among them that failed to take their own seat back, although they were never away. Any other
    /// failure does not delay that.
    failed_owners: BTreeSet<NodeId>,
    building: BTreeMap<VolumeId, Rebuild>,
    /// From when until when each of these volumes waits to hear of its unfinished copy again.
    awaiting: BTreeMap<VolumeId, Range<Instant>>,
    /// The nodes that are probed because they may soon be given a copy.
    candidates: BTreeSet<NodeId>,
    probes: Probes,
}

impl Planner {
    /// A replica that has been unreachable, or has had a sick disk, for `grace` is replaced.
    pub fn new(node: NodeId, grace: Duration) -> Self {
        Self {
            node,
            grace,
            thin_after: None,
            failing: BTreeMap::new(),
            sick: BTreeSet::new(),
            bare: BTreeMap::new(),
            unseated: BTreeMap::new(),
            delayed: BTreeMap::new(),
            avoided: BTreeMap::new(),
            failed_owners: BTreeSet::new(),
            building: BTreeMap::new(),
            awaiting: BTreeMap::new(),
            candidates: BTreeSet::new(),
            probes: Probes::default(),
        }
    }

    /// What to do now, given how this node's copies are. To be called a few times a second.
    pub fn decide(&mut self, now: Instant, fleet: &Fleet, copies: &[VolumeStatus]) -> Vec<Order> {
        let led: Vec<_> = copies.iter().filter(|copy| copy.role == RoleName::Primary).collect();
        self.observe(now, &led);
        self.observe_seats(now, &led);
        self.candidates = self.soon_wanted(now, fleet, &led);
        let awaited = copies.iter().flat_map(VolumeStatus::awaited_nodes);
        let given_up: BTreeSet<_> = awaited.filter(|&node| fleet.is_given_up(node)).collect();
        let mut orders: Vec<_> = given_up.into_iter().map(Order::GiveUp).collect();

        let mut staying = Vec::new();
        for copy in led.iter().filter(|copy| copy.handing_to.or(copy.joining).is_none()) {
            let is_leaving = is_unwanted(fleet, self.node);
            let gives_way = is_leaving || fleet.is_cordoned(self.node);
            // A drain must end, so it may pass a volume through a node that is cordoned.
            match successor(copy, |node| gives_way && fleet.may_lead(node))
                .or_else(|| successor(copy, |node| is_leaving && fleet.is_active(node)))
            {
                Some(successor) => orders.push(Order::Step(copy.volume, Step::HandOver(successor))),
                None => staying.push(*copy),
            }
        }
        // A volume without a quorum cannot finish a replacement, and must not hold up the others.
        staying.retain(|copy| copy.waiting_for.is_none());
        let mut loans = led.iter().filter(|it| it.is_lending() && it.waiting_for.is_none()).count();
        staying.retain(|copy| {
            // A volume whose loan must wait for its turn begins no rebuild meanwhile.
            if loans >= LOANS_MAX && self.awaits_loan(now, fleet, copy) {
                return false;
            }
            let order = self.change_thin_seat(now, fleet, copy);
            loans += usize::from(matches!(order, Some(Order::Lend { .. })));
            orders.extend(order);
            order.is_none() && !self.awaiting.contains_key(&copy.volume)
        });
        staying.sort_by_key(|copy| sound_replicas(copy));
        let running = led.iter().filter(|it| it.joining.is_some() && it.waiting_for.is_none());
        let mut running: Vec<_> = running.map(|copy| sound_replicas(copy)).collect();
        for copy in staying {
            let sound = sound_replicas(copy);
            if running.len() >= REBUILDS_MAX || running.iter().any(|&other| other < sound) {
                break;
            }
            if let Some(order) = self.rebuild(now, fleet, copy) {
                orders.push(order);
                running.push(sound);
            }
        }
        orders.extend(self.separate(now, fleet, &led, !running.is_empty() || !orders.is_empty()));
        for copy in &led {
            // A copy makes way for a loan only once that can begin.
            let makes_way = loans < LOANS_MAX && self.delays_loan(now, fleet, copy);
            loans += usize::from(makes_way);
            let joining =
                copy.joining.filter(|_| makes_way || self.delays_return(now, fleet, copy));
            if let Some(joining) = joining.or_else(|| self.needless_copy(fleet, copy)) {
                self.building.remove(&copy.volume);
                orders.push(Order::Cancel(copy.volume, joining));
            }
        }
        orders
    }

    /// The node of a new copy that has been ordered, if that is no longer wanted.
    fn needless_copy(&self, fleet: &Fleet, copy: &VolumeStatus) -> Option<NodeId> {
        let Rebuild { leaving, joining, .. } = *self.building.get(&copy.volume)?;
        let has_recovered = copy.replicas.iter().any(|it| it.node == leaving && is_sound(it));
        let is_needless =
            has_recovered && !is_unwanted(fleet, leaving) && !self.failing.contains_key(&leaving);
        (is_needless || is_unwanted(fleet, joining)).then_some(joining)
    }

    fn observe(&mut self, now: Instant, led: &[&VolumeStatus]) {
        let replicas = || led.iter().flat_map(|copy| &copy.replicas);
        let is_sick = |it: &&ReplicaStatus| {
            it.space_low || it.slow || (it.degraded && self.sick.contains(&it.node))
        };
        self.sick = replicas().filter(is_sick).map(|replica| replica.node).collect();
        let failing = replicas().filter(|it| !it.live || self.sick.contains(&it.node));
        let since = |node| (node, self.failing.get(&node).copied().unwrap_or(now));
        let owners = led.iter().filter(|it| !it.is_owner_back).filter_map(|it| it.thin_seat);
        self.failing =
            failing.map(|it| it.node).chain(owners.map(|it| it.owner)).map(since).collect();
        let bare = led.iter().flat_map(|copy| {
            copy.replicas.iter().filter(|it| it.bare).map(|it| (copy.volume, it.node))
        });
        self.bare = bare.map(|it| (it, self.bare.get(&it).copied().unwrap_or(now))).collect();
        self.avoided.retain(|_, until| now < *until);
        self.failed_owners.retain(|node| self.avoided.contains_key(node));
        self.awaiting.retain(|_, wait| now < wait.end);

        let ordered = std::mem::take(&mut self.building);
        for copy in led {
            if let Some(node) = copy.unfinished
                && self.awaiting.get(&copy.volume).is_some_and(|it| now - it.start >= RESUME_GRACE)
            {
                self.awaiting.remove(&copy.volume);
                self.avoided.remove(&node);
            }
            let Some(mut rebuild) = ordered.get(&copy.volume).copied() else { continue };
            rebuild.has_lapsed |= self.failing.contains_key(&rebuild.joining);
            if copy.joining.is_some() {
                self.building.insert(copy.volume, rebuild);
            } else if copy.replicas.iter().all(|it| it.node != rebuild.joining) {
                self.avoid(now, rebuild.joining);
                if copy.thin_seat.is_some_and(|seat| seat.owner == rebuild.joining) {
                    self.unseated.entry((copy.volume, rebuild.joining)).or_insert(now);
                    self.failed_owners.extend((!rebuild.has_lapsed).then_some(rebuild.joining));
                }
                let wait = self.grace.min((now - rebuild.began) / WAIT_SHARE);
                self.awaiting
                    .extend((wait > RESUME_GRACE).then_some((copy.volume, now..now + wait)));
            }
        }
    }

    fn grace_for(&self, copy: &VolumeStatus) -> Duration {
        if copy.unfinished.is_some() { self.grace.min(RESUME_GRACE) } else { self.grace }
    }

    /// Whether a replica should give way to a full copy on another node. A thin one should once its owner would have.
    fn is_due(&self, now: Instant, fleet: &Fleet, copy: &VolumeStatus, replica: NodeId) -> bool {
        let owner = owner_of(copy.thin_seat, replica);
        let key = (copy.volume, owner);
        let since = [self.failing.get(&owner), self.bare.get(&key), self.unseated.get(&key)];
        is_unwanted(fleet, owner)
            || since.into_iter().flatten().any(|&since| now - since >= self.grace_for(copy))
    }

    /// Replaces the replica that most needs it, if any does and there is a node to take its place.
    fn rebuild(&mut self, now: Instant, fleet: &Fleet, copy: &VolumeStatus) -> Option<Order> {
        let mut due: Vec<_> =
            members(copy).filter(|it| self.is_due(now, fleet, copy, it.node)).collect();
        due.sort_by_key(|replica| (replica.live, !replica.degraded));
        let with_substitute =
            |it: &ReplicaStatus| Some((it.node, self.substitute(now, fleet, copy, it.node)?));
        let (leaving, joining) = due.into_iter().find_map(with_substitute)?;
        if leaving == joining {
            return Some(Order::FillIn(copy.volume));
        }
        let owner = owner_of(copy.thin_seat, leaving);
        self.building.insert(copy.volume, Rebuild::new(owner, joining, now));
        Some(Order::Step(copy.volume, Step::Replace { leaving, joining }))
    }

    /// The node that is to take the place of a replica, if there is one. A thin one is itself the last choice,
    /// since it gets no whole packs.
    fn substitute(
        &self,
        now: Instant,
        fleet: &Fleet,
        copy: &VolumeStatus,
        leaving: NodeId,
    ) -> Option<NodeId> {
        let owner = owner_of(copy.thin_seat, leaving);
        let may_fill_in = leaving != owner;
        let choose = |is_allowed: &dyn Fn(NodeId) -> bool| {
            let thin = copy.thin_seat.map(|seat| seat.node);
            let is_beside_thin =
                |it| leaving == owner && thin.is_some_and(|thin| fleet.share_domain(thin, it));
            let cost = |it| {
                usize::from(copy.unfinished != Some(it))
                    + usize::from(it == leaving || is_beside_thin(it))
            };
            let is_fit = |it| (it != leaving || may_fill_in) && is_allowed(it);
            let best = |passed_over| {
                let is_fit = |it| is_fit(it) && Some(it) != passed_over;
                self.choose(fleet, copy, leaving, |it| is_fit(it).then(|| cost(it)))
            };
            // A thin copy that lacks room gives way to any other node, even one of another group.
            let cramped = thin.filter(|_| copy.fill_in == Some(FillIn::NoRoom));
            cramped.and_then(|node| best(Some(node))).or_else(|| best(None))
        };
        if self.awaits_site(fleet, copy, owner) {
            let up = self.probes.mostly_up(now, fleet.neighbours(owner), self.grace_for(copy))?;
            choose(&|node| up.contains(&node))
        } else {
            choose(&|node| fleet.lacks_active_site(owner) || fleet.share_site(node, owner))
        }
    }

    /// Whether a node's copy is rebuilt only once its site is known to be up.
    fn awaits_site(&self, fleet: &Fleet, copy: &VolumeStatus, node: NodeId) -> bool {
        let is_absent =
            self.failing.contains_key(&node) || self.unseated.contains_key(&(copy.volume, node));
        is_absent && !is_unwanted(fleet, node) && !fleet.lacks_active_site(node)
    }
}

/// A willing replica that could lead a volume at once. A node's volumes spread over all such.
pub fn successor(copy: &VolumeStatus, is_willing: impl Fn(NodeId) -> bool) -> Option<NodeId> {
    // A straggler would hand the volume straight back.
    let sound = copy.replicas.iter().filter(|it| is_sound(it) && !it.thin && !it.straggler);
    let able = sound.filter(|it| is_willing(it.node));
    able.min_by_key(|it| (it.on_probation, shuffle((copy.volume, it.node)))).map(|it| it.node)
}

/// The replicas other than a new one.
fn members(copy: &VolumeStatus) -> impl Iterator<Item = &ReplicaStatus> {
    copy.replicas.iter().filter(|it| copy.joining != Some(it.node))
}

fn sound_replicas(copy: &VolumeStatus) -> usize {
    copy.replicas.iter().filter(|replica| is_sound(replica)).count()
}

pub(crate) fn is_sound(replica: &ReplicaStatus) -> bool {
    replica.live && replica.is_in_sync()
}

/// A node that the map does not list is left alone: the map may just be old.
fn is_unwanted(fleet: &Fleet, node: NodeId) -> bool {
    fleet.state(node).is_some_and(|state| state != MemberState::Active)
}
