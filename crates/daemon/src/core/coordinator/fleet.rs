//! Keeps the peers' addresses current, and decides which copies this node rebuilds or moves away.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_admin::Config;
use emberfs_engine::Refusal;
use emberfs_placement::{Fleet, Leveler, Order, Planner, Step, successor};
use emberfs_replication::VolumeStatus;
use emberfs_replication::WaitingFor;
use emberfs_shm::now;
use emberfs_types::{
    Instant, LeaseTerm, MapRequest, Member, MemberState, NodeId, Placement, ShardId, VolumeId,
};
use tracing::{debug, info};

use super::{Coordinator, Notice};
use crate::core::wire::Control;

/// How often a node whose volumes wait for a given-up node reads the nodes' entries.
const REREAD_INTERVAL: Duration = Duration::from_secs(1);

/// The node's view of the other nodes, and its planner.
pub struct Members {
    by_node: BTreeMap<NodeId, Member>,
    fleet: Fleet,
    planner: Planner,
    leveler: Leveler,
    /// When the nodes' entries may next be read for a give-up.
    reread_at: Instant,
    /// When the peers may next be asked about give-ups.
    ask_peers_at: Instant,
}

impl Members {
    pub fn new(config: &Config) -> Self {
        let grace = Duration::from_secs(config.repair_after_s);
        let (planner, leveler) =
            (Planner::new(config.node, grace), Leveler::new(config.node, grace));
        let (by_node, fleet, reread_at, ask_peers_at) = Default::default();
        Self { by_node, fleet, planner, leveler, reread_at, ask_peers_at }
    }

    /// Notes that a node has answered a probe.
    pub fn handle_answer(&mut self, node: NodeId, now: Instant) {
        self.planner.handle_answer(now, node);
    }

    pub fn handle_full(&mut self, node: NodeId, now: Instant) {
        self.planner.handle_full(now, node);
    }

    /// The nodes that have not been forgotten.
    pub fn expected(&self) -> Vec<NodeId> {
        let members = self.by_node.values().filter(|it| it.state != MemberState::Forgotten);
        members.map(|member| member.node).collect()
    }

    /// Those of them in a node's group.
    pub fn expected_beside(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.group_of(node).filter(|&peer| !self.is_forgotten(peer))
    }

    pub fn is_forgotten(&self, node: NodeId) -> bool {
        self.fleet.state(node) == Some(MemberState::Forgotten)
    }

    pub fn is_client(&self, node: NodeId) -> bool {
        self.fleet.is_client(node)
    }

    pub fn is_cordoned(&self, node: NodeId) -> bool {
        self.fleet.is_cordoned(node)
    }

    /// The nodes that the map has as given up, as far as this one has heard.
    pub fn given_up(&self) -> Vec<NodeId> {
        self.by_node.values().filter(|it| it.is_given_up).map(|it| it.node).collect()
    }

    /// Those of a node's volumes that have two copies in one rack or site.
    pub fn shared_racks(&self, node: NodeId, placements: &[Placement]) -> Vec<VolumeId> {
        let shares = |copies: &[NodeId]| {
            let mut pairs = copies.iter().flat_map(|one| copies.iter().map(move |it| (one, it)));
            pairs.any(|(&one, &other)| one != other && self.fleet.share_domain(one, other))
        };
        let held = placements.iter().filter(|it| it.copies.contains(&node));
        held.filter(|it| shares(&it.copies)).map(|it| it.volume).collect()
    }

    /// A node and the peers among whom its copies are placed.
    pub fn group_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.fleet.group_of(node).iter().copied()
    }
}

impl Coordinator {
    pub(super) fn learn_members(&mut self, members: Vec<Member>) {
        let configured = self.about.config.peers.clone();
        let is_any_retired = (members.iter())
            .any(|it| it.state == MemberState::Forgotten && !self.members.is_forgotten(it.node));
        self.members.by_node.extend(members.iter().map(|member| (member.node, member.clone())));
        self.members.fleet = Fleet::new(self.members.by_node.values());
        if is_any_retired {
            self.find_moved_volumes();
        }
        self.report_unheard();
        let term = LeaseTerm::of_cluster(self.members.by_node.values());
        let given_up = self.members.given_up();
        let servers: Vec<_> = members.iter().filter_map(|it| Some((it.node, it.tenure?))).collect();
        self.common.mailboxes.tell_all(move |shard| {
            for &(node, tenure) in &servers {
                shard.engine().set_server(node, tenure);
            }
            shard.engine().set_lease_term(term);
            shard.engine().set_barred(given_up.clone());
        });
        self.common.mailboxes.configure_links(move |net| {
            for member in members {
                if !configured.contains_key(&member.node) {
                    net.introduce(member.node, &member.address);
                }
                // A forgotten node is barred, whether or not its certificate has been revoked.
                net.bar(member.node, member.state == MemberState::Forgotten, now());
            }
        });
    }

    /// Reads the entries that still name a forgotten node here. This node is not told of other nodes' moves, and
    /// without the map it finds a volume only through the nodes that last held it.
    fn find_moved_volumes(&self) {
        let (me, nodes) = (self.about.config.node, self.members.by_node.keys().copied());
        let gone: BTreeSet<_> = nodes.filter(|&it| self.members.is_forgotten(it)).collect();
        let coordinator = self.common.mailboxes.coordinator().clone();
        self.common.mailboxes.tell(ShardId::FIRST, move |shard| {
            for (volume, copies) in shard.engine().holders() {
                if !copies.contains(&me) && copies.iter().any(|it| gone.contains(it)) {
                    coordinator.post(Notice::AskMap(MapRequest::Read(volume)));
                }
            }
        });
    }

    /// Looks over this node's copies, and begins the moves and repairs that they need.
    pub(super) fn plan(&mut self, now: Instant) {
        let copies = self.copies();
        self.ask_for_orders(&copies);
        self.check_reach(now, &copies);
        if copies.iter().any(|it| matches!(it.waiting_for, Some(WaitingFor::Promise(_)))) {
            self.map.warm_up();
        }
        let thin_after = Duration::from_secs(self.about.config.thin_after_s);
        self.members.planner.set_thin_after(Some(thin_after));
        for order in self.members.planner.decide(now, &self.members.fleet, &copies) {
            match order {
                Order::GiveUp(_) if now < self.members.reread_at => {}
                // This node may have missed the withdrawal.
                Order::GiveUp(_) => {
                    self.members.reread_at = now + REREAD_INTERVAL;
                    self.map.reread_members(now);
                }
                Order::Cancel(volume, joining) => {
                    self.common.mailboxes.tell(ShardId::of(volume), move |shard| {
                        shard.engine().cancel_replacement(volume, joining);
                    });
                }
                // If the step is refused, the planner orders it again.
                Order::Step(volume, step) => _ = self.take_step(volume, step),
                Order::Lend { volume, leaving, joining, neighbour } => {
                    _ = self.common.mailboxes.ask(ShardId::of(volume), move |shard| {
                        shard.engine().lend_seat(volume, leaving, joining, neighbour)
                    });
                }
                Order::FillIn(volume) => {
                    _ = self
                        .common
                        .mailboxes
                        .ask(ShardId::of(volume), move |shard| shard.engine().fill_in(volume));
                }
            }
        }
        let Members { fleet, planner, leveler, .. } = &mut self.members;
        let (probed, request) =
            (planner.poll_probes(now, fleet), leveler.poll(now, fleet, &copies));
        for node in probed {
            self.send(node, Control::Missing(node));
        }
        if let Some((peer, leads)) = request.filter(|_| self.may_level()) {
            self.send(peer, Control::WantsVolume(leads));
        }
    }

    /// Acts on the give-ups that the map had in a read which began after `asked`.
    pub(super) fn apply_give_ups(&mut self, asked: Instant, members: &[Member]) {
        let fleet = Fleet::new(members);
        let awaited = self.copies().into_iter().flat_map(|copy| copy.awaited_nodes());
        for node in awaited.filter(|&node| fleet.is_given_up(node)).collect::<BTreeSet<_>>() {
            self.give_up_on(node, asked);
        }
    }

    /// Without the map, only its peers can tell this node that one which it bars has withdrawn its give-up.
    pub(super) fn ask_for_withdrawals(&mut self, now: Instant) {
        if now < self.members.ask_peers_at || !self.map.is_down() {
            return;
        }
        self.members.ask_peers_at = now + REREAD_INTERVAL;
        let me = self.about.config.node;
        let mut barred = self.members.given_up();
        barred.retain(|&it| !self.members.is_forgotten(it));
        if !barred.is_empty() {
            for peer in
                self.members.expected_beside(me).filter(|it| *it != me && !barred.contains(it))
            {
                self.send(peer, Control::WantsWithdrawals(barred.clone()));
            }
        }
    }

    pub(super) fn report_withdrawals(&self, asker: NodeId, nodes: &[NodeId]) {
        let known = nodes.iter().filter_map(|node| self.members.by_node.get(node));
        let versions = known.filter(|it| !it.is_given_up).map(|it| (it.node, it.version));
        self.send(asker, Control::Withdrawals(versions.collect()));
    }

    /// Takes the withdrawals that the map has stored after the give-ups known here, as a late watch would.
    pub(super) fn learn_withdrawals(&mut self, versions: &[(NodeId, u32)]) {
        let withdraw = |&(node, version): &(NodeId, u32)| {
            let known = self.members.by_node.get(&node)?;
            (known.is_given_up && version > known.version).then(|| Member {
                is_given_up: false,
                version,
                ..known.clone()
            })
        };
        let returned: Vec<_> = versions.iter().filter_map(withdraw).collect();
        if !returned.is_empty() {
            self.learn_members(returned);
        }
    }

    /// Hands a volume to a peer that leads fewer, if it should have one.
    pub(super) fn spare_volume(&mut self, asker: NodeId, leads: u32) {
        if self.may_level()
            && let Some(volume) = self.members.leveler.spare(now(), asker, leads)
        {
            _ = self.take_step(volume, Step::HandOver(asker));
        }
    }

    /// Passes on an operator's step. The new primary is told of a handover, so that it keeps the volume.
    pub(super) fn order_step(
        &self,
        volume: VolumeId,
        primary: NodeId,
        step: Step,
    ) -> Result<(), String> {
        if let Step::HandOver(to) = step {
            self.send(to, Control::Chosen(volume));
        }
        if primary == self.about.config.node {
            return self.take_step(volume, step);
        }
        self.send(primary, Control::Step(volume, step));
        Ok(())
    }

    pub(super) fn note_choice(&mut self, volume: VolumeId) {
        self.members.leveler.handle_choice(now(), volume);
    }

    fn may_level(&self) -> bool {
        self.stop_order.is_none()
            && self.stopping.is_none()
            && !self.map.is_down()
            && !self.map.refuses_writes()
    }

    /// Begins a step with a volume that this node leads.
    pub(super) fn take_step(&self, volume: VolumeId, step: Step) -> Result<(), String> {
        let (Step::HandOver(to) | Step::Replace { joining: to, .. }) = step;
        if self.members.fleet.state(to).is_some_and(|it| it != MemberState::Active) {
            return Err(format!("node {to} is not active"));
        }
        if let Step::Replace { leaving, joining } = step {
            self.expect_sites_apart(volume, leaving, joining)?;
        }
        let begun = self.common.mailboxes.ask(ShardId::of(volume), move |shard| match step {
            Step::HandOver(to) => shard.engine().move_volume(volume, to),
            Step::Replace { leaving, joining } => {
                shard.engine().replace_copy(volume, leaving, joining)
            }
        });
        // A node cannot return in the epoch in which it left, and a handover starts another.
        if let Err(Refusal::JustLeft(_)) = begun
            && let Some(copy) = self.copies().iter().find(|copy| copy.volume == volume)
            && let Some(successor) = successor(copy, |node| self.members.fleet.is_active(node))
        {
            return self.take_step(volume, Step::HandOver(successor));
        }
        match begun {
            Ok(()) => info!(%volume, ?step, "moving"),
            Err(refusal) => debug!(%volume, ?step, "cannot move: {refusal}"),
        }
        begun.map_err(|refusal| refusal.to_string())
    }

    /// A command goes by the map, which may be old, and which does not say which copy is thin.
    fn expect_sites_apart(
        &self,
        volume: VolumeId,
        leaving: NodeId,
        joining: NodeId,
    ) -> Result<(), String> {
        let copies = self.common.mailboxes.ask(ShardId::of(volume), |it| it.engine().copies());
        let copy = copies.iter().find(|it| it.volume == volume);
        let copy = copy.ok_or_else(|| Refusal::NotPrimary.to_string())?;
        // The copies must not change between this check and the step.
        if let Some(node) = copy.joining {
            return Err(Refusal::Busy(node).to_string());
        }
        let replicas = copy.replicas.iter().map(|it| it.node);
        let members: Vec<_> = replicas.chain([self.about.config.node]).collect();
        if self.members.fleet.keeps_sites_apart(&members, copy.thin_seat, (leaving, joining)) {
            Ok(())
        } else {
            Err(format!("node {joining}'s site has a copy already"))
        }
    }

    /// The copies of all shards, in order of volume.
    pub(super) fn copies(&self) -> Vec<VolumeStatus> {
        let by_shard = self.common.mailboxes.ask_all(|shard| shard.engine().copies());
        let mut copies: Vec<_> = by_shard.into_iter().flatten().collect();
        copies.sort_unstable_by_key(|copy| copy.volume);
        copies
    }
}
