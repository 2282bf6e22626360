//! Takes volumes to their targets, for `emberfs volume move` and `emberfs rebalance`.
//!
//! Repairs, drains and loans change a volume's copies while its move waits. A target holds only for the
//! copies that it was planned from, so the move is then planned again, with the same primary. A move that
//! cannot go on is skipped, so that the command ends. It can be interrupted at any point, and run again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use emberfs_admin::{self as admin, Request};
use emberfs_placement::{Fleet, Step, Target};
use emberfs_types::{NodeId, Placement, ThinSeat};

use crate::cluster::{Cluster, Unusable};
use crate::list;
use crate::output::print_with;
use crate::survey::Survey;

/// A request can be lost, or given up by a primary whose replica lags.
const REPEAT: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(20);
/// Long enough for a takeover to end first, and for the new primary to catch up.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);
/// The command cannot tell a slow copy from a stuck one, so the operator is only reminded.
const REMIND_EVERY: Duration = Duration::from_secs(30);
/// How long a step may last before its nodes are looked for. One that is down has that long to start.
const REVIEW_EVERY: Duration = Duration::from_secs(10);
const UNDER_WAY_MAX: usize = 256;
/// A node takes in copies at a fixed rate however many there are, but small ones mostly wait.
const COPIES_TO_ONE_NODE_MAX: usize = 16;

/// A volume on its way to a target.
struct Move {
    target: Target,
    /// The volume's entry and its thin seat, as they were last seen.
    placement: Placement,
    seat: Option<ThinSeat>,
    /// Whether something else has changed its copies since the target was planned.
    is_overtaken: bool,
    /// The node that is copied from, and those that are copied to, if any.
    source: NodeId,
    joining_nodes: Vec<NodeId>,
    step: Option<Step>,
    since: Instant,
    ask_at: Instant,
    remind_at: Instant,
    review_at: Instant,
}

/// Takes each volume to its target, and says so as they arrive. A node gives copies to one other at a time.
pub fn carry_out(
    cluster: &Cluster,
    targets: Vec<(Placement, Target)>,
    is_dry_run: bool,
) -> Result<()> {
    let mut moves: Vec<_> = targets.into_iter().map(|(from, to)| Move::new(from, to)).collect();
    let mut fleet = review(cluster, moves.iter_mut().collect())?;
    for planned in &moves {
        if let Some((why, node)) = planned.obstacle(&fleet, &Unusable::default()) {
            bail!("cannot move {} there, as {why}: {node}", planned.placement.path);
        }
    }
    if is_dry_run {
        for Move { target, placement: Placement { path, .. }, joining_nodes, .. } in &moves {
            let (to, copies) = (describe(target), joining_nodes.len());
            print_with(
                &format!("Would move {path}: {to} ({copies} to copy)."),
                facts(path, target),
            );
        }
        return Ok(());
    }
    cluster.expect_writable()?;
    let (total, mut waiting, mut under_way) = (moves.len(), VecDeque::from(moves), Vec::new());
    let (mut arrived, mut unusable) = (0, Unusable::default());
    let mut obstacles = BTreeMap::<_, BTreeSet<_>>::new();
    while !waiting.is_empty() || !under_way.is_empty() {
        for _ in 0..waiting.len() {
            let next = waiting.pop_front().expect("it has been counted");
            if under_way.len() < UNDER_WAY_MAX && next.can_join(&under_way) {
                under_way.push(next);
            } else {
                waiting.push_back(next);
            }
        }
        for mut planned in std::mem::take(&mut under_way) {
            let placement = cluster.placement(planned.target.volume)?;
            let path = &placement.path.clone();
            planned.observe(placement);
            if planned.advance(cluster, &fleet).with_context(|| format!("cannot move {path}"))? {
                arrived += 1;
                let to = &planned.target;
                print_with(
                    &format!("[{arrived}/{total}] {path}: {}.", describe(to)),
                    facts(path, to),
                );
            } else {
                under_way.push(planned);
            }
        }
        let now = Instant::now();
        if under_way.iter().any(|it| it.is_overtaken || it.review_at <= now) {
            let late = under_way.iter().filter(|it| it.review_at <= now);
            let awaited: BTreeSet<_> = late.flat_map(Move::destinations).collect();
            let mut members = cluster.members()?;
            members.retain(|it| awaited.contains(&it.node));
            let found = cluster.unusable(members)?;
            unusable.down.extend(found.down);
            unusable.full.extend(found.full);
            fleet = review(cluster, under_way.iter_mut().collect())?;
            for planned in under_way.iter_mut().filter(|it| it.review_at <= now) {
                planned.review_at = now + REVIEW_EVERY;
            }
            let mut can_arrive = |it: &Move| {
                let note = |(why, node)| obstacles.entry(why).or_default().insert(node);
                it.obstacle(&fleet, &unusable).map(note).is_none()
            };
            under_way.retain(&mut can_arrive);
            waiting.retain(can_arrive);
        }
        thread::sleep(if under_way.is_empty() { Duration::ZERO } else { POLL });
    }
    let reasons = obstacles.iter().map(|(why, nodes)| format!("{why}: {}", list(nodes)));
    ensure!(
        arrived == total,
        "{} of {total} moves were skipped, as {}. See `emberfs status --cluster`, and run this command again",
        total - arrived,
        reasons.collect::<Vec<_>>().join(", and ")
    );
    Ok(())
}

/// Asks the primaries for their thin seats, and plans those moves again that have been overtaken. Returns the
/// present fleet.
fn review(cluster: &Cluster, moves: Vec<&mut Move>) -> Result<Fleet> {
    let mut members = cluster.members()?;
    let fleet = Fleet::new(&members);
    let primaries: BTreeSet<_> = moves.iter().map(|it| it.placement.primary).collect();
    members.retain(|it| primaries.contains(&it.node));
    let survey = Survey::take(&cluster.config, &members)?;
    let (served, seats) = (survey.served(), survey.thin_seats());
    for planned in moves {
        let volume = planned.target.volume;
        let seat =
            seats.get(&volume).copied().filter(|it| planned.placement.copies.contains(&it.node));
        let seat = if served.contains_key(&volume) { seat } else { planned.seat };
        if planned.is_overtaken || seat != planned.seat {
            planned.plan_again(&fleet, seat);
        }
    }
    Ok(fleet)
}

impl Move {
    fn new(placement: Placement, target: Target) -> Self {
        let new = target.copies.iter().copied().filter(|node| !placement.copies.contains(node));
        let (source, joining_nodes, now) = (placement.primary, new.collect(), Instant::now());
        Self {
            target,
            placement,
            seat: None,
            is_overtaken: false,
            source,
            joining_nodes,
            step: None,
            since: now,
            ask_at: now,
            remind_at: now,
            review_at: now + REVIEW_EVERY,
        }
    }

    fn plan_again(&mut self, fleet: &Fleet, seat: Option<ThinSeat>) {
        let target = Target::led_by(fleet, &self.placement, seat, self.target.copies[0]);
        *self = Self { seat, ..Self::new(self.placement.clone(), target) };
    }

    /// Takes in the volume's entry. The move's own steps add only copies of the target, and remove only others.
    fn observe(&mut self, placement: Placement) {
        let (old, new, wanted) = (&self.placement.copies, &placement.copies, &self.target.copies);
        let is_ordered = |node: &NodeId| matches!(self.step, Some(Step::Replace { joining, .. }) if joining == *node);
        self.is_overtaken |= new.iter().any(|it| !old.contains(it) && !is_ordered(it))
            || old.iter().any(|it| !new.contains(it) && wanted.contains(it));
        self.seat = self.seat.filter(|it| new.contains(&it.node));
        self.placement = placement;
    }

    /// The nodes that must be up for it to arrive.
    fn destinations(&self) -> impl Iterator<Item = NodeId> {
        let new = self.target.copies[1..].iter().filter(|it| !self.placement.copies.contains(it));
        new.copied().chain([self.target.copies[0]])
    }

    /// Why it cannot go on, if it cannot, and the node that this is true of.
    fn obstacle(&self, fleet: &Fleet, unusable: &Unusable) -> Option<(&'static str, NodeId)> {
        let (step, to) =
            (self.target.next_step(fleet, &self.placement, self.seat)?, self.target.copies[0]);
        if self.seat.is_some_and(|seat| [seat.node, seat.owner].contains(&to)) {
            return Some(("these nodes have a thin copy, or have lent their seat to one", to));
        }
        if let Step::Replace { leaving, joining } = step
            && !fleet.keeps_sites_apart(&self.placement.copies, self.seat, (leaving, joining))
        {
            return Some(("these nodes' sites would have two copies", joining));
        }
        self.destinations().find_map(|node| match node {
            _ if !fleet.is_active(node) => Some(("these nodes are drained", node)),
            _ if unusable.down.contains(&node) => Some(("these nodes are down", node)),
            _ if unusable.full.contains(&node) => Some(("these nodes' disks are full", node)),
            _ => None,
        })
    }

    /// Whether it can start without any node sending faster than one node takes in.
    fn can_join(&self, under_way: &[Self]) -> bool {
        let copying = || under_way.iter().filter(|other| !other.joining_nodes.is_empty());
        let has_room = |node| {
            copying().filter(|other| other.joining_nodes.contains(node)).count()
                < COPIES_TO_ONE_NODE_MAX
        };
        let has_other_target =
            |other: &Self| other.source == self.source && other.joining_nodes != self.joining_nodes;
        self.joining_nodes.is_empty()
            || (self.joining_nodes.iter().all(has_room) && !copying().any(has_other_target))
    }

    /// Asks for the next step if it is time to. Returns whether the volume has arrived.
    fn advance(&mut self, cluster: &Cluster, fleet: &Fleet) -> Result<bool> {
        let Placement { volume, ref path, primary, .. } = self.placement;
        ensure!(!self.placement.is_removed(), "it has been removed");
        let ask = |request| admin::ask_at(&cluster.config.runtime_dir(), &request);
        if self.is_overtaken {
            return Ok(false);
        }
        let Some(step) = self.target.next_step(fleet, &self.placement, self.seat) else {
            // The order of a handover would have told the node. A daemon of release 0.6 does not know this request.
            if self.step != Some(Step::HandOver(primary)) {
                _ = ask(Request::Chosen(volume, primary));
            }
            return Ok(true);
        };
        let now = Instant::now();
        if self.step.replace(step) != Some(step) {
            (self.since, self.ask_at) = (now, now);
            (self.remind_at, self.review_at) = (now + REMIND_EVERY, now + REVIEW_EVERY);
        }
        match step {
            Step::HandOver(to) => ensure!(
                now - self.since < HANDOVER_TIMEOUT,
                "is node {to} up and in sync? See `emberfs status`"
            ),
            Step::Replace { joining, .. } if now >= self.remind_at => {
                self.remind_at = now + REMIND_EVERY;
                eprintln!(
                    "{path} is not yet on node {joining}; `emberfs status` on node {primary} says why."
                );
            }
            Step::Replace { .. } => {}
        }
        if now < self.ask_at {
            return Ok(false);
        }
        self.ask_at = now + REPEAT;
        match ask(Request::Step { volume, primary, step }) {
            Ok(_) | Err(admin::Error::Refused(_)) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

fn facts(path: &str, Target { volume, copies }: &Target) -> serde_json::Value {
    serde_json::json!({ "volume": volume, "path": path, "primary": copies[0], "replicas": copies[1..] })
}

fn describe(target: &Target) -> String {
    format!("led by node {} with replicas on {}", target.copies[0], list(&target.copies[1..]))
}

#[test]
fn a_move_is_planned_again_if_a_repair_has_replaced_a_copy_that_it_was_to_keep() {
    let member = |node| emberfs_types::Member::new(NodeId(node), String::new());
    let fleet = Fleet::new(&[1, 2, 3, 4, 5].map(member));
    let entry = |copies: [u32; 3]| Placement {
        primary: NodeId(1),
        copies: copies.map(NodeId).into(),
        ..Placement::default()
    };
    let target = Target::led_by(&fleet, &entry([1, 2, 3]), None, NodeId(4));
    let mut planned = Move::new(entry([1, 2, 3]), target);
    assert!(planned.target.copies.contains(&NodeId(3)));
    planned.observe(entry([1, 2, 5]));
    assert!(planned.is_overtaken);
    planned.plan_again(&fleet, None);
    assert_eq!(planned.destinations().collect::<Vec<_>>(), [NodeId(4)]);
}
