//! The node among its peers: where they are, and which copies it rebuilds or sends away.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_engine::Refusal;
use emberfs_fleet::{Fleet, Order, Planner, Step, successor};
use emberfs_types::{Instant, Member, MemberState, NodeId, VolumeId};
use tracing::{debug, info};

use super::Core;
use super::roll_call::RollCall;
use crate::Config;

/// Heartbeats give the core a turn more often than this.
const PLAN_EVERY: Duration = Duration::from_millis(200);

/// What the core knows of the other nodes, and intends.
pub struct Peers {
    members: BTreeMap<NodeId, Member>,
    fleet: Fleet,
    planner: Planner,
    plan_at: Instant,
    pub roll_calls: Vec<RollCall>,
}

impl Peers {
    pub fn new(config: &Config) -> Self {
        Self {
            members: BTreeMap::new(),
            fleet: Fleet::default(),
            planner: Planner::new(config.node, Duration::from_secs(config.repair_after_s)),
            plan_at: Instant::default(),
            roll_calls: Vec::new(),
        }
    }

    /// A node and the peers among whom its copies are placed.
    pub fn group_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let group = self.fleet.group(node);
        self.members.keys().copied().filter(move |&peer| self.fleet.group(peer) == group)
    }
}

impl Core {
    pub(super) fn learn_members(&mut self, members: Vec<Member>, now: Instant) {
        for member in members {
            if !self.about.config.peers.contains_key(&member.node) {
                self.net.introduce(member.node, &member.address);
            }
            // Its certificate cannot be taken back, and its disk may be in anybody's hands.
            self.net.bar(member.node, member.state == MemberState::Forgotten, now);
            self.peers.members.insert(member.node, member);
        }
        self.peers.fleet = Fleet::new(self.peers.members.values());
    }

    /// Looks over this node's copies, if it is time to.
    pub(super) fn plan(&mut self, now: Instant) {
        if now < self.peers.plan_at || self.stopping.is_some() {
            return;
        }
        self.peers.plan_at = now + PLAN_EVERY;
        self.continue_roll_calls(now);
        for order in self.peers.planner.decide(now, &self.peers.fleet, &self.engine.copies()) {
            match order {
                Order::GiveUp(node) => self.engine.give_up_on(node),
                // Whatever is refused is ordered again.
                Order::Step(volume, step) => _ = self.take_step(volume, step),
            }
        }
    }

    /// Begins a step with a volume that this node leads.
    pub(super) fn take_step(&mut self, volume: VolumeId, step: Step) -> Result<(), String> {
        let begun = match step {
            Step::HandOver(to) => self.engine.move_volume(volume, to),
            Step::Replace { leaving, joining } => {
                self.engine.replace_copy(volume, leaving, joining)
            }
        };
        // A node cannot return in the epoch in which it left, and a handover starts another.
        if let Err(Refusal::JustLeft(_)) = begun
            && let Some(copy) = self.engine.copies().iter().find(|copy| copy.volume == volume)
            && let Some(successor) = successor(copy, |node| self.peers.fleet.is_active(node))
        {
            return self.take_step(volume, Step::HandOver(successor));
        }
        match begun {
            Ok(()) => info!(%volume, ?step, "moving"),
            Err(refusal) => debug!(%volume, ?step, "cannot move: {refusal}"),
        }
        begun.map_err(|refusal| refusal.to_string())
    }
}
