//! Evens out how many volumes the nodes lead, by work stealing.
//!
//! Once a second, a node tells one peer how many volumes it leads. If the peer leads at least two more,
//! it hands one over. That spreads a lost site's volumes over the survivors, and gives a node its share
//! back once it has returned and caught up.
//!
//! The node that is short asks, because thirty peers that each pushed a volume would overshoot. It has
//! one request under way and the peer knows its own count, so every handover narrows a gap, and they end.
//!
//! A handover leaves a volume's clients in another site than its primary, which makes their calls several
//! times slower. So the volumes that were taken over go first, since their clients have lost their node
//! anyway (`journal/sites.md`). Before those go the volumes whose thin copy is in this node's site. Here each
//! of their commits waits for one particular copy elsewhere, and there it would wait for the faster of two.
//!
//! Without sites, only *displaced* volumes move: those that a fault, a restart or a cordon has brought to their
//! primary. One that is where an operator created or moved it stays there (`journal/balance.md`).
//!
//! A node that is strained by load or a slow disk *sheds* volumes, whose clients stay with it. That starts no
//! leveling among the others. The node asks for nothing until it has settled, and then for those very volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_replication::{PROBATION_MAX, RoleName, VolumeStatus};
use emberfs_types::{Epoch, Instant, NodeId, VolumeId};

use crate::Fleet;
use crate::fleet::shuffle;
use crate::planner::is_sound;

/// A node asks for at most one volume in this time, and gives at most one away.
const PACE: Duration = Duration::from_secs(1);
/// How long a node's copies must have been caught up, and it unstrained, before it asks. A node in a loop of crashes gets none.
const SETTLE: Duration = Duration::from_secs(30);
/// How long after an operator's order a volume may arrive, and still count as chosen.
const ARRIVAL_MAX: Duration = Duration::from_secs(10);

/// One node's part in the leveling.
pub struct Leveler {
    node: NodeId,
    settle: Duration,
    caught_up_since: Option<Instant>,
    ask_at: Instant,
    last_asked: Option<NodeId>,
    give_at: Instant,
    /// The volumes that it led at the last poll, those that it took over first, and then the longest
    /// led. An operator's move is the last to be undone.
    led: Vec<Led>,
    /// The peers of which some replica here is not in sync.
    lagging: BTreeSet<NodeId>,
    /// The peers that are short, and were refused once because they can take no volume that was taken over.
    put_off: BTreeSet<NodeId>,
    /// The volumes that an operator has chosen this node for, and by when each must have arrived.
    chosen: BTreeMap<VolumeId, Instant>,
    /// The volumes that this node has led while it was strained, and until when it asks only for those.
    shed: BTreeMap<VolumeId, Instant>,
}

struct Led {
    volume: VolumeId,
    is_taken_over: bool,
    /// The node that has shed it, and gets it back whatever the counts are.
    shed_by: Option<NodeId>,
    /// It goes to no other node, and does not count as a surplus.
    is_sheltered: bool,
    /// The replicas that could take it now.
    successors: Vec<NodeId>,
}

impl Leveler {
    /// `grace` is that of the [`Planner`](crate::Planner). A node never waits longer than that to ask.
    pub fn new(node: NodeId, grace: Duration) -> Self {
        let (caught_up_since, ask_at, last_asked, give_at, led, lagging, put_off, chosen, shed) =
            Default::default();
        let settle = SETTLE.min(grace);
        Self {
            node,
            settle,
            caught_up_since,
            ask_at,
            last_asked,
            give_at,
            led,
            lagging,
            put_off,
            chosen,
            shed,
        }
    }

    /// Notes that an operator has ordered a volume to be handed to this node.
    pub fn handle_choice(&mut self, now: Instant, volume: VolumeId) {
        self.chosen.insert(volume, now + ARRIVAL_MAX);
    }

    /// The peer to ask for a volume now, if any, and how many this node leads. To be called a few
    /// times a second.
    pub fn poll(
        &mut self,
        now: Instant,
        fleet: &Fleet,
        copies: &[VolumeStatus],
    ) -> Option<(NodeId, u32)> {
        let is_strained = copies.iter().any(|copy| copy.is_strained);
        let until = now + PROBATION_MAX + self.settle;
        self.shed.extend(self.led.drain(..).filter(|_| is_strained).map(|it| (it.volume, until)));
        let leads =
            |volume| copies.iter().any(|it| it.volume == volume && it.role == RoleName::Primary);
        self.chosen.retain(|&volume, &mut until| now < until || leads(volume));
        self.shed.retain(|&volume, &mut until| now < until && (is_strained || !leads(volume)));
        if !fleet.may_lead(self.node) {
            return None;
        }
        self.observe(fleet, copies);
        // A volume that has no primary cannot be caught up with, and must not hold up the others.
        let followed = copies.iter().filter(|copy| copy.role == RoleName::Replica);
        let is_caught_up = followed.clone().all(|copy| copy.trusted && !copy.incomplete);
        self.caught_up_since =
            (is_caught_up && !is_strained).then(|| self.caught_up_since.unwrap_or(now));
        let is_counted = copies.iter().all(|copy| copy.role != RoleName::Candidate);
        if now < self.ask_at || now - self.caught_up_since? < self.settle || !is_counted {
            return None;
        }
        // Each node goes round its peers in another order, so that a site does not ask the same one.
        let turn = |peer: NodeId| shuffle((self.node, peer));
        let was_shed = |copy: &&VolumeStatus| self.shed.contains_key(&copy.volume);
        let has_shed = followed.clone().any(|copy| was_shed(&copy));
        let peers = followed.filter(|it| !has_shed || was_shed(it)).filter_map(|it| it.primary);
        let last = self.last_asked.map(turn);
        let peer = peers.min_by_key(|&peer| (Some(turn(peer)) <= last, turn(peer)))?;
        (self.ask_at, self.last_asked) = (now + PACE, Some(peer));
        Some((peer, self.led.len() as u32))
    }

    fn observe(&mut self, fleet: &Fleet, copies: &[VolumeStatus]) {
        let is_led = |it: &&VolumeStatus| it.role == RoleName::Primary && it.handing_to.is_none();
        let mut led: Vec<_> = copies.iter().filter(is_led).collect();
        let is_beside_thin =
            |it: &VolumeStatus| it.thin_seat.is_some_and(|it| it.neighbour == Some(self.node));
        led.sort_by_key(|copy| (!is_beside_thin(copy), !copy.is_taken_over, copy.promoted));
        let replicas = led.iter().flat_map(|copy| &copy.replicas);
        self.lagging = replicas.filter(|it| !is_sound(it)).map(|it| it.node).collect();
        self.led.extend(led.into_iter().map(|copy| {
            let is_displaced = copy.epoch > Epoch(1) && !self.chosen.contains_key(&copy.volume);
            let is_free = copy.joining.is_none()
                && copy.waiting_for.is_none()
                && (is_displaced || fleet.has_sites());
            let replicas = copy.replicas.iter().filter(|it| it.may_lead()).map(|it| it.node);
            let successors = replicas.filter(|&node| is_free && fleet.may_lead(node)).collect();
            let shed = copy.shed_by.filter(|_| is_displaced);
            Led {
                volume: copy.volume,
                is_taken_over: copy.is_taken_over,
                shed_by: shed.map(|it| it.0),
                is_sheltered: shed.is_some_and(|it| it.1),
                successors,
            }
        }));
    }

    /// The volume to hand to a peer that has asked for one, and leads `leads`.
    pub fn spare(&mut self, now: Instant, asker: NodeId, leads: u32) -> Option<VolumeId> {
        let may_take = |it: &Led| it.successors.contains(&asker);
        let its_own = self.led.iter().position(|it| it.shed_by == Some(asker) && may_take(it));
        let counted = self.led.iter().filter(|it| !it.is_sheltered).count();
        if its_own.is_none() && counted < leads as usize + 2 {
            self.put_off.remove(&asker);
            return None;
        }
        if now < self.give_at || self.lagging.contains(&asker) {
            return None;
        }
        let place =
            its_own.or_else(|| self.led.iter().position(|it| !it.is_sheltered && may_take(it)))?;
        // By its next request, the asker has tried all its other peers for such a volume.
        let is_second_best = self.led[0].is_taken_over && !self.led[place].is_taken_over;
        if its_own.is_none() && is_second_best && self.put_off.insert(asker) {
            return None;
        }
        self.give_at = now + PACE;
        Some(self.led.remove(place).volume)
    }
}
