//! Chooses the node for a copy: one in another site or rack, and in the same small group of peers.
//! The groups are a form of copyset placement.
//!
//! With copies on any three nodes, a node would have two hundred peers, and almost any two failures
//! would hit the same volume. With fixed sets of three, a dead node's whole load would fall on two
//! others. A group of twelve is a compromise: a node has at most eleven peers, and all of them
//! share its load when it dies. With sites, only the nodes of its own site can take its copies, so
//! a group has sixteen in each site.
//!
//! Groups are not stored. They are computed from the members in order of id, and no member is ever
//! deleted. So every node computes the same groups, and adding a node changes no existing one.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

use emberfs_types::{Member, MemberState, NodeId, ThinSeat, VolumeId};
use siphasher::sip::SipHasher13;

use crate::COPIES;

const GROUP_MAX: usize = 12;
/// With sites, this limits a group instead.
const OF_ONE_SITE_MAX: usize = 16;
/// So a full group spans six racks, or eight in each site, and has somewhere to rebuild after losing one.
const OF_ONE_RACK_MAX: usize = 2;
/// A shortlist has this many nodes, and no more than [`SHORTLISTED_OF_DOMAIN`] of one site or rack. So it has some
/// that are up although two of those are down.
const SHORTLISTED: usize = 32;
const SHORTLISTED_OF_DOMAIN: usize = 12;

/// The members, by site, rack and group.
#[derive(Clone, Debug, Default)]
pub struct Fleet {
    locations: BTreeMap<NodeId, Location>,
    groups: Vec<Vec<NodeId>>,
    /// The active nodes of each site.
    sites: BTreeMap<NodeId, Vec<NodeId>>,
}

/// A site or a rack is identified by its first node.
#[derive(Clone, Copy, Debug)]
struct Location {
    site: Option<NodeId>,
    rack: NodeId,
    group: usize,
    state: MemberState,
    is_given_up: bool,
    is_cordoned: bool,
    is_client: bool,
}

impl Location {
    fn clashes<'a>(&self, others: impl Iterator<Item = &'a Self>) -> [usize; 2] {
        others.fold([0, 0], |[sites, racks], it| {
            let shares_site = self.site.is_some() && it.site == self.site;
            [sites + usize::from(shares_site), racks + usize::from(it.rack == self.rack)]
        })
    }
}

impl Fleet {
    /// Divides the members into groups. They must come in order of node. Sites count once there are
    /// three, and every node that has not been forgotten has one. Clients count for neither.
    pub fn new<'a>(members: impl IntoIterator<Item = &'a Member>) -> Self {
        let (clients, members): (Vec<&Member>, Vec<_>) =
            members.into_iter().partition(|it| it.is_client);
        let named: BTreeSet<_> = members.iter().filter_map(|it| it.site.as_ref()).collect();
        let has_sites = named.len() >= COPIES
            && members.iter().all(|it| it.site.is_some() || it.state == MemberState::Forgotten);
        let of_one_site_max = if has_sites { OF_ONE_SITE_MAX } else { GROUP_MAX };

        let (mut fleet, mut sites, mut racks) = (Self::default(), BTreeMap::new(), BTreeMap::new());
        // How many nodes each group has of a site, and of a rack.
        let (mut of_site, mut of_rack) = (BTreeMap::new(), BTreeMap::new());
        for &Member { node, ref site, ref rack, state, is_given_up, is_cordoned, .. } in members {
            let site = site.as_ref().filter(|_| has_sites);
            let site = site.map(|name| *sites.entry(name).or_insert(node));
            let rack = rack.as_ref().map_or(node, |it| *racks.entry((site, it)).or_insert(node));
            let has_room = |&group: &usize| {
                of_site.get(&(group, site)) < Some(&of_one_site_max)
                    && of_rack.get(&(group, rack)) < Some(&OF_ONE_RACK_MAX)
            };
            let group = (0..fleet.groups.len()).find(has_room).unwrap_or(fleet.groups.len());
            if group == fleet.groups.len() {
                fleet.groups.push(Vec::new());
            }
            *of_site.entry((group, site)).or_default() += 1;
            *of_rack.entry((group, rack)).or_default() += 1;
            fleet.groups[group].push(node);
            if let Some(site) = site {
                let active = fleet.sites.entry(site).or_default();
                active.extend((state == MemberState::Active).then_some(node));
            }
            fleet.locations.insert(
                node,
                Location { site, rack, group, state, is_given_up, is_cordoned, is_client: false },
            );
        }
        // A client turns to some group with its questions, but no group has it as a member, or waits for it.
        for &Member { node, state, is_given_up, is_cordoned, .. } in clients {
            let (site, rack, group) = (None, node, node.0 as usize % fleet.groups.len().max(1));
            fleet.locations.insert(
                node,
                Location { site, rack, group, state, is_given_up, is_cordoned, is_client: true },
            );
        }
        fleet
    }

    /// Whether copies are placed by site.
    pub fn has_sites(&self) -> bool {
        !self.sites.is_empty()
    }

    /// Whether a node is only a mount, which never holds a copy.
    pub fn is_client(&self, node: NodeId) -> bool {
        self.locations.get(&node).is_some_and(|location| location.is_client)
    }

    /// Whether recovery need not wait for a node (R13).
    pub fn is_given_up(&self, node: NodeId) -> bool {
        self.locations
            .get(&node)
            .is_some_and(|it| it.is_given_up || it.state == MemberState::Forgotten)
    }

    /// What the operator wants of a node, if it is a member.
    pub fn state(&self, node: NodeId) -> Option<MemberState> {
        self.locations.get(&node).map(|location| location.state)
    }

    /// Whether a node may be given copies.
    pub fn is_active(&self, node: NodeId) -> bool {
        self.state(node) == Some(MemberState::Active)
    }

    /// Whether the operator wants a node to lead no volume.
    pub fn is_cordoned(&self, node: NodeId) -> bool {
        self.locations.get(&node).is_some_and(|location| location.is_cordoned)
    }

    /// Whether a node may be given volumes to lead.
    pub fn may_lead(&self, node: NodeId) -> bool {
        self.is_active(node) && !self.is_cordoned(node)
    }

    /// The nodes that may be given volumes to lead.
    pub fn leaders(&self) -> impl Iterator<Item = NodeId> {
        self.active().filter(|&node| !self.is_cordoned(node))
    }

    /// The nodes that may be given copies.
    pub fn active(&self) -> impl Iterator<Item = NodeId> {
        self.locations.keys().copied().filter(|&node| self.is_active(node))
    }

    /// The number of a node's group of peers.
    pub fn group(&self, node: NodeId) -> Option<usize> {
        self.locations.get(&node).map(|location| location.group)
    }

    /// The nodes of a node's group, itself among them unless it is a client.
    pub fn group_of(&self, node: NodeId) -> &[NodeId] {
        self.group(node).and_then(|group| self.groups.get(group)).map_or(&[], Vec::as_slice)
    }

    fn site(&self, node: NodeId) -> Option<NodeId> {
        self.locations.get(&node)?.site
    }

    /// Whether two nodes are in one site. None are in a fleet without sites.
    pub fn share_site(&self, one: NodeId, other: NodeId) -> bool {
        self.site(one).is_some_and(|site| self.site(other) == Some(site))
    }

    fn share_rack(&self, one: NodeId, other: NodeId) -> bool {
        let rack = |node| self.locations.get(&node).map_or(node, |location| location.rack);
        rack(one) == rack(other)
    }

    /// Whether two nodes are in one site or rack, and so may fail together.
    pub fn share_domain(&self, one: NodeId, other: NodeId) -> bool {
        self.share_site(one, other) || self.share_rack(one, other)
    }

    /// Whether `joining` may get a full copy in place of `leaving`, which is one of `copies`. Two full copies in one
    /// site could confirm writes alone, so no site gains a second, unless the operator has drained the one that it leaves.
    ///
    /// A thin copy counts in its owner's site, since the owner takes that seat back. Only the successor of its
    /// neighbour may join it in its own site, because the seat would not know of any other.
    pub fn keeps_sites_apart(
        &self,
        copies: &[NodeId],
        seat: Option<ThinSeat>,
        (leaving, joining): (NodeId, NodeId),
    ) -> bool {
        let staying = || copies.iter().filter(|&&it| it != leaving).map(|&it| owner_of(seat, it));
        let shared = |node| staying().filter(|&it| self.share_site(it, node)).count();
        let is_beside_thin =
            |node| seat.is_some_and(|it| it.node != leaving && self.share_site(it.node, node));
        let from = owner_of(seat, leaving);
        self.lacks_active_site(from)
            || (shared(joining) <= shared(from) && is_beside_thin(joining) <= is_beside_thin(from))
    }

    /// The other active nodes of a node's site that are in its group. If there are none, as when the
    /// sites differ in size, some from the rest of that site.
    pub(crate) fn neighbours(&self, node: NodeId) -> Vec<NodeId> {
        let Some(site) = self.site(node) else { return Vec::new() };
        let near = self.group_of(node).iter().copied();
        let near = near.filter(|&it| it != node && self.is_active(it) && self.share_site(it, node));
        Some(near.collect::<Vec<_>>()).filter(|near| !near.is_empty()).unwrap_or_else(|| {
            self.sites[&site]
                .iter()
                .copied()
                .filter(|&it| it != node)
                .take(OF_ONE_SITE_MAX)
                .collect()
        })
    }

    /// Whether a node has no site, or the operator has left that without an active node.
    pub(crate) fn lacks_active_site(&self, node: NodeId) -> bool {
        self.site(node).is_none_or(|site| self.sites[&site].is_empty())
    }

    /// The nodes of the smallest rack or site, and how many times as many copies each must hold as a node of the largest,
    /// if that is 1.5 or more. A rack has at most one copy of a volume, so one with over a third of the nodes leaves more to the others.
    pub fn overloaded(&self) -> Option<(Vec<NodeId>, f64)> {
        let mut domains = BTreeMap::<NodeId, Vec<NodeId>>::new();
        for node in self.active() {
            let Location { site, rack, .. } = self.locations[&node];
            domains.entry(site.unwrap_or(rack)).or_default().push(node);
        }
        let mut domains: Vec<_> = domains.into_values().collect();
        domains.sort_by_key(|nodes| std::cmp::Reverse(nodes.len()));
        let (mut copies, mut nodes) = (COPIES, self.active().count());
        for domain in domains.get(..COPIES)? {
            if domain.len() * copies > nodes {
                (copies, nodes) = (copies - 1, nodes - domain.len());
            }
        }
        let ratio = (domains[0].len() * copies) as f64 / nodes as f64;
        (ratio >= 1.5).then_some((domains.pop()?, ratio))
    }

    /// The best node to join the `kept` copies of a volume, of which the first leads. Sites count
    /// most, then racks, then groups, then `cost`, which is `None` for a node that must not be chosen.
    pub fn choose(
        &self,
        volume: VolumeId,
        kept: &[NodeId],
        cost: impl Fn(NodeId) -> Option<usize>,
    ) -> Option<NodeId> {
        let home = kept.first().and_then(|&primary| self.group(primary));
        let rank = |&node: &NodeId| {
            let cost = cost(node).filter(|_| self.is_active(node) && !kept.contains(&node))?;
            let distance = distance(home, self.locations[&node].group);
            Some((self.clashes(kept, node), distance, cost, shuffle((volume, node)), node))
        };
        let near = home.and_then(|home| self.groups[home].iter().filter_map(rank).min());
        let best = near.filter(|&(clashes, ..)| clashes == [0, 0]);
        best.or_else(|| self.locations.keys().filter_map(rank).min()).map(|(.., node)| node)
    }

    /// How many of the `kept` copies are in a node's site, and in its rack.
    pub(crate) fn clashes(&self, kept: &[NodeId], node: NodeId) -> [usize; 2] {
        let kept = kept.iter().filter_map(|it| self.locations.get(it));
        self.locations.get(&node).map_or([0, 0], |location| location.clashes(kept))
    }

    /// The few nodes that are worth probing, before one is [chosen](Self::choose) to join the `kept` copies.
    pub(crate) fn shortlist(&self, kept: &[NodeId]) -> Vec<NodeId> {
        let home = kept.first().and_then(|&primary| self.group(primary));
        let distances: Vec<_> = (0..self.groups.len()).map(|it| distance(home, it)).collect();
        let places: Vec<_> = kept.iter().filter_map(|it| self.locations.get(it)).collect();
        let rank = |(&node, it): (&NodeId, &Location)| {
            let is_free = it.state == MemberState::Active && !kept.contains(&node);
            let domain = it.site.unwrap_or(it.rack);
            is_free.then(|| (it.clashes(places.iter().copied()), distances[it.group], node, domain))
        };
        let mut ranked: Vec<_> = self.locations.iter().filter_map(rank).collect();
        ranked.sort_unstable();
        let mut of_domain = BTreeMap::<_, usize>::new();
        let admit = |(_, _, node, domain)| {
            let taken = of_domain.entry(domain).or_default();
            *taken += 1;
            (*taken <= SHORTLISTED_OF_DOMAIN).then_some(node)
        };
        ranked.into_iter().filter_map(admit).take(SHORTLISTED).collect()
    }

    /// The copies of a new volume, the primary first, unless there are too few nodes. `held` says
    /// how many copies each node has.
    pub fn place(
        &self,
        volume: VolumeId,
        primary: NodeId,
        held: impl Fn(NodeId) -> usize,
    ) -> Option<Vec<NodeId>> {
        let mut copies = vec![primary];
        while copies.len() < COPIES {
            copies.push(self.choose(volume, &copies, |node| Some(held(node)))?);
        }
        Some(copies)
    }
}

/// The node whose seat a member has. That is the member itself, unless it is thin.
pub(crate) fn owner_of(seat: Option<ThinSeat>, member: NodeId) -> NodeId {
    seat.filter(|it| it.node == member).map_or(member, |it| it.owner)
}

/// Ranks a group, as seen from `home`. A group that is short of racks always borrows from the same other one.
fn distance(home: Option<usize>, group: usize) -> Option<u64> {
    home.filter(|&home| home != group).map(|home| shuffle((home, group)))
}

/// An arbitrary order, the same on every node.
pub(crate) fn shuffle(key: impl Hash) -> u64 {
    let mut hasher = SipHasher13::new();
    key.hash(&mut hasher);
    hasher.finish()
}
