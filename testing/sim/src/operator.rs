//! The nodes' planners, and an operator who drains nodes and does what the runbook asks for.

use std::time::Duration;

use emberfs_engine::Refusal;
use emberfs_placement::{Fleet, Order, Step, successor};
use emberfs_replication::WaitingFor;
use emberfs_types::{Member, MemberState, NodeId, Placement, VolumeId};

use crate::daemon::{Engine, Input, Life};
use crate::event_queue::Time;
use crate::world::{Event, World};

/// How often a daemon asks its planner.
const TICK: Duration = Duration::from_millis(200);

/// Begins a step with a volume, as the daemon does.
pub fn take_step(engine: &mut Engine, fleet: &Fleet, volume: VolumeId, step: Step) {
    let begun = match step {
        Step::HandOver(to) => engine.move_volume(volume, to),
        Step::Replace { leaving, joining } => engine.replace_copy(volume, leaving, joining),
    };
    if let Err(Refusal::JustLeft(_)) = begun
        && let Some(copy) = engine.copies().iter().find(|copy| copy.volume == volume)
        && let Some(successor) = successor(copy, |node| fleet.is_active(node))
    {
        _ = engine.move_volume(volume, successor);
    }
}

/// Does as `emberfs accept-loss` does, for every volume that asks for it.
pub fn accept_losses(engine: &mut Engine) {
    for copy in engine.copies() {
        if let Some(WaitingFor::Loss(loss)) = copy.waiting_for {
            engine.accept_loss(copy.volume, loss.best);
        }
    }
}

impl World {
    /// Changes the state of some nodes. Every planner hears of it at once.
    pub fn set_state(&mut self, is_chosen: impl Fn(NodeId) -> bool, state: MemberState) {
        let member = |node| {
            let state = self.fleet.state(node).filter(|_| !is_chosen(node)).unwrap_or(state);
            Member { state, ..self.setup.layout.member(node) }
        };
        self.fleet = Fleet::new(&self.nodes().map(member).collect::<Vec<_>>());
    }

    pub fn drain(&mut self, node: NodeId, until: Time) {
        self.set_state(|it| it == node, MemberState::Draining);
        self.calm_at = self.calm_at.max(until);
        self.queue.at(until, Event::DrainEnds(node));
    }

    pub fn plan(&mut self, life: Life) {
        if !self.is_planning || self.life(life.node) != Some(life) {
            return;
        }
        self.queue.after(TICK, Event::Plan(life));
        let now = self.now();
        let machine = &mut self.machines[life.node.0 as usize - 1];
        let daemon = machine.daemon.as_mut().expect("it has a life");
        if now < daemon.paused_until || daemon.stop.is_some() {
            return;
        }
        let copies = daemon.status().replication.volumes;
        for order in daemon.planner.decide(machine.clock.read(now), &self.fleet, &copies) {
            match order {
                Order::GiveUp(node) => self.give(life, &Input::GiveUp(node)),
                Order::Step(volume, step) => self.order_step(life, volume, step),
                Order::Cancel(volume, joining) => self.give(life, &Input::Cancel(volume, joining)),
                Order::Lend { volume, leaving, joining, neighbour } => {
                    self.machine_mut(joining).invited.insert(volume);
                    let neighbour = self.pretend_neighbour(volume, leaving).or(neighbour);
                    self.give(life, &Input::Lend(volume, leaving, joining, neighbour));
                }
                Order::FillIn(volume) => self.give(life, &Input::FillIn(volume)),
            }
        }
        self.probe(life);
    }

    /// Has the nodes that a planner asks for answer it, if they run and can be reached.
    fn probe(&mut self, life: Life) {
        let (now, at) = (self.now(), life.node.0 as usize - 1);
        let clock = self.machines[at].clock.read(now);
        let Some(daemon) = &mut self.machines[at].daemon else { return };
        for node in daemon.planner.poll_probes(clock, &self.fleet) {
            let runs = self.machine(node).daemon.as_ref().is_some_and(|it| it.paused_until <= now);
            if runs && self.network.connects(life.node, node, now) {
                self.daemon(life).expect("it has a life").planner.handle_answer(clock, node);
            }
        }
    }

    pub fn order_step(&mut self, life: Life, volume: VolumeId, step: Step) {
        if let Step::Replace { joining, .. } = step {
            self.machine_mut(joining).invited.insert(volume);
        }
        self.give(life, &Input::Step(volume, step));
    }

    pub fn tell_everyone(&mut self, input: &Input) {
        for life in self.nodes().filter_map(|node| self.life(node)).collect::<Vec<_>>() {
            self.give(life, input);
        }
    }

    /// Whether R13 lets a volume wait for a node that is gone, because another of its copies has not
    /// caught up since it started. Otherwise the cluster must recover without the operator.
    pub fn may_need_give_up(&self, gone: NodeId) -> bool {
        let has_caught_up = |node: NodeId, entry: &Placement| {
            let daemon = self.machine(node).daemon.iter();
            let mut copies = daemon.flat_map(|it| it.status().replication.volumes);
            let copy = copies.find(|it| it.volume == entry.volume);
            copy.map_or_else(|| !entry.copies.contains(&node), |it| it.trusted && !it.incomplete)
        };
        let may_wait = |entry: &Placement| {
            let is_member = |node: &NodeId| {
                entry.copies.contains(node) || self.machine(*node).invited.contains(&entry.volume)
            };
            let mut others = self.nodes().filter(|&node| node != gone).filter(is_member);
            is_member(&gone) && !others.all(|node| has_caught_up(node, entry))
        };
        self.map.truth().chain(&self.map.placements).any(may_wait)
    }
}
