//! Carries the order to remove a volume, and finishes what `volume create` and `volume remove` have
//! left undone.
//!
//! The order goes to every node over the nodes' own connections, so that it needs no trust in the
//! map and reaches a node that is cut off from it. The directories above the volume stay pinned
//! until all have confirmed, since a node that still knows the volume answers for them by itself.
//!
//! A number can be given twice after a disaster. So a node repeats an order only with the volume's
//! nonce, and no order that has a nonce erases a copy that lacks it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

use emberfs_admin::{Outcome, Response};
use emberfs_replication::VolumeStatus;
use emberfs_shm::now;
use emberfs_types::{
    AdminOp, Epoch, Event, FileId, Instant, JunctionStage, MapEvent, MapRequest, NodeId, Ownership,
    Placement, Reply, ShardId, VolumeId,
};
use rand::seq::SliceRandom;

use super::Coordinator;
use super::map_cache::Heard;
use crate::core::shard::{Input, Shard};
use crate::core::wire::Control;

/// How often the volumes led here are searched for unfinished mount points.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How long the confirmations of an order are kept after it was last sent.
const KEEP_CONFIRMATIONS: Duration = Duration::from_mins(1);
/// How long a volume may take to recover from an accepted loss, and still be started.
const RESTART_TIMEOUT: Duration = Duration::from_mins(10);
/// How many volumes are being started at once, and how many unlisted ones are being asked.
const STARTING_MAX: usize = 256;
/// For how many volumes an order is asked in one tick.
const ASKED_MAX: usize = 64;
/// How long a node's or a parent's word counts that a volume has not been removed.
const KEEP_DENIALS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Volumes {
    /// For each order, when it was last sent and who has confirmed it.
    orders: BTreeMap<VolumeId, (Instant, BTreeSet<NodeId>)>,
    /// The nonce in each volume's entry, as last heard.
    nonces: BTreeMap<VolumeId, u64>,
    /// When each node last said that it has had no order to remove a volume.
    denials: BTreeMap<(VolumeId, NodeId), Instant>,
    /// For each volume whose removal is in doubt, where its parent's answer will come.
    doubted: BTreeMap<VolumeId, Receiver<Outcome>>,
    /// When the parent of such a volume last answered that no removal has begun.
    denied: BTreeMap<VolumeId, Instant>,
    /// For each volume that is being started, its parent and where the answer will come.
    starting: BTreeMap<VolumeId, (VolumeId, Receiver<Outcome>)>,
    /// For each volume whose loss has been accepted, until when it is tried to start it, and where the
    /// answer to the last attempt will come.
    restarting: BTreeMap<VolumeId, (Instant, Option<Receiver<Outcome>>)>,
    /// For each volume that no listing leads to, its parent and where its answer will come.
    unlisted: BTreeMap<VolumeId, (VolumeId, Receiver<Outcome>)>,
    look_at: Instant,
    /// The greatest volume in this daemon's first listing of the map, and whether that has ended.
    greatest_listed: VolumeId,
    has_listed: bool,
}

impl Volumes {
    fn hear_parents(&mut self, now: Instant) {
        self.denied.retain(|_, heard| now - *heard < KEEP_DENIALS);
        self.doubted.retain(|&volume, answer| {
            let answer = answer.try_recv();
            if let Ok(Ok(Response::VolumeAdmin(Ok(Reply::Junction(Some(junction)))))) = &answer
                && junction.stage <= JunctionStage::Live
            {
                self.denied.insert(volume, now);
            }
            matches!(answer, Err(TryRecvError::Empty))
        });
    }

    pub fn note_nonce(&mut self, entry: &Placement) {
        match entry.nonce {
            Some(nonce) => self.nonces.insert(entry.volume, nonce),
            None => self.nonces.remove(&entry.volume),
        };
    }

    pub fn note_denial(&mut self, volume: VolumeId, node: NodeId) {
        self.denials.insert((volume, node), now());
    }

    /// The volume whose creation this event shows, if it is certainly later than the daemon's start.
    /// A listing ends with the root volume, and numbers are never used again.
    pub fn created_by(&mut self, event: &MapEvent) -> Option<VolumeId> {
        let MapEvent::Seen(entry) = event else { return None };
        if !self.has_listed {
            self.greatest_listed = self.greatest_listed.max(entry.volume);
            self.has_listed = entry.volume == VolumeId::ROOT;
        }
        let is_new = entry.volume > self.greatest_listed && entry.epoch == Epoch(0);
        (is_new && !entry.is_restored).then_some(entry.volume)
    }

    /// Has a volume started as soon as it answers, since the loss may include its first start.
    pub fn restart(&mut self, volume: VolumeId, now: Instant) {
        self.restarting.insert(volume, (now + RESTART_TIMEOUT, None));
    }

    pub fn handle_confirmation(&mut self, from: NodeId, volume: VolumeId) {
        if let Some((_, confirmed)) = self.orders.get_mut(&volume) {
            confirmed.insert(from);
        }
    }
}

impl Coordinator {
    /// Sends the order to those of `nodes` that have not confirmed it, and returns them.
    pub(super) fn order_removal(
        &mut self,
        volume: VolumeId,
        mut nodes: Vec<NodeId>,
    ) -> Vec<NodeId> {
        let (sent, confirmed) = self.volumes.orders.entry(volume).or_default();
        *sent = now();
        nodes.retain(|node| !confirmed.contains(node));
        // The nonce that a directory gave may not be the volume's, which must still take the order.
        let nonce = self.volumes.nonces.get(&volume).copied();
        let nonce = nonce.filter(|_| !self.map.was_removed_unlisted(volume));
        for &node in &nodes {
            self.send(node, Control::Remove(volume, nonce));
        }
        nodes
    }

    pub(super) fn obey_removal(&mut self, from: NodeId, volume: VolumeId, nonce: Option<u64>) {
        if nonce.is_some_and(|nonce| self.holds_another(volume, nonce)) {
            return;
        }
        self.map_cache.add(&Heard::Removal(volume));
        let remove = move |shard: &mut Shard| shard.engine().remove_volume(volume);
        let is_taken = !self.common.mailboxes.ask_all(remove).contains(&false);
        let entry = move |shard: &mut Shard| shard.engine().placement(volume);
        let entry = self.common.mailboxes.ask(ShardId::FIRST, entry);
        // An entry without a mount point only stands in for one that the map has lost.
        let path = entry.filter(|it| nonce.is_some() || it.junction.is_some()).map(|it| it.path);
        if volume != VolumeId::ROOT && self.map.remember_removal(volume, path, nonce) && is_taken {
            self.send(from, Control::Removed(volume));
        }
    }

    /// Takes another node's earlier order, unless that was for another volume with the same number.
    pub(super) fn obey_repeated_removal(&mut self, from: NodeId, volume: VolumeId, nonce: u64) {
        if self.holds_another(volume, nonce) {
            self.volumes.note_denial(volume, from);
        } else if self.volumes.nonces.get(&volume) == Some(&nonce) {
            self.obey_removal(from, volume, Some(nonce));
        }
    }

    fn holds_another(&self, volume: VolumeId, nonce: u64) -> bool {
        let differs = move |shard: &mut Shard| shard.engine().holds_another(volume, nonce);
        self.common.mailboxes.ask(ShardId::of(volume), differs)
    }

    /// Asks this node's group for the orders behind the removals that only the map shows. A node that was
    /// forgotten has had none, and would otherwise take the entry for forged and revive the volume.
    pub(super) fn ask_for_orders(&self, copies: &[VolumeStatus]) {
        for copy in copies.iter().filter(|it| it.falsely_removed || it.left_over).take(ASKED_MAX) {
            for node in self.members.expected_beside(self.about.config.node) {
                self.send(node, Control::WantsRemoval(copy.volume));
            }
        }
    }

    /// Repeats the order to remove a volume that the map shows in use, to this node and to its copies.
    pub(super) fn refuse_revival(&mut self, entry: &Placement) {
        let ordered = self.map.ordered_nonce(entry.volume);
        if let Some(nonce) = ordered.filter(|_| self.map.is_revival(entry)) {
            self.obey_removal(self.about.config.node, entry.volume, Some(nonce));
            for &node in &entry.copies {
                self.send(node, Control::HasRemoval(entry.volume, nonce));
            }
        }
    }

    /// Passes a copy's request on to the map, unless it would undo a removal that may have been ordered.
    /// The volume would then take writes, which the order would erase. No primary is elected without a swap.
    pub(super) fn ask_map(&mut self, request: MapRequest) {
        if let MapRequest::Swap { old, new } = &request
            && old.is_removed()
            && !new.is_removed()
            && old.volume != VolumeId::ROOT
            && !(self.is_mounted_in_parent(new) && self.is_removal_denied(old.volume))
        {
            let failed = || Input::Event(Event::Map(MapEvent::Failed(old.volume)));
            return self.common.mailboxes.broadcast(failed);
        }
        self.map.submit(request);
    }

    /// Whether a volume's parent has lately said that its mount point is in use. Otherwise asks it. That
    /// shows a removal for which no node has an order, such as one at version 1.
    fn is_mounted_in_parent(&mut self, entry: &Placement) -> bool {
        let (volume, Some((dir, _))) = (entry.volume, &entry.junction) else { return false };
        let is_known = self.volumes.denied.contains_key(&volume);
        if !is_known && !self.volumes.doubted.contains_key(&volume) {
            let report = AdminOp::Advance(volume, JunctionStage::Creating);
            let answer = self.call_top(dir.volume, report);
            self.volumes.doubted.insert(volume, answer);
        }
        is_known
    }

    /// Whether all of this node's group, but for forgotten nodes, have had no order to remove a volume.
    fn is_removal_denied(&self, volume: VolumeId) -> bool {
        let me = self.about.config.node;
        let has_denied = |node| self.volumes.denials.contains_key(&(volume, node));
        has_denied(me) && self.members.expected_beside(me).all(has_denied)
    }

    /// An order without a nonce is neither repeated nor denied, so the copies stay stopped and are kept.
    pub(super) fn repeat_removal(&self, asker: NodeId, volume: VolumeId) {
        if let Some(nonce) = self.map.ordered_nonce(volume) {
            self.send(asker, Control::HasRemoval(volume, nonce));
        } else if !self.map.has_removal_order(volume) {
            self.send(asker, Control::HasNoRemoval(volume));
        }
    }

    /// Starts the volumes whose entries have reached the map after their commands ended, and releases
    /// the pins of removed volumes once every node knows.
    pub(super) fn finish_junctions(&mut self, now: Instant) {
        self.volumes.hear_parents(now);
        for (volume, (parent, answer)) in std::mem::take(&mut self.volumes.starting) {
            match answer.try_recv() {
                Err(TryRecvError::Empty) => {
                    _ = self.volumes.starting.insert(volume, (parent, answer));
                }
                Ok(Ok(Response::VolumeAdmin(Ok(_)))) => {
                    self.call_top(parent, AdminOp::Advance(volume, JunctionStage::Live));
                }
                _ => {}
            }
        }
        for (volume, (until, attempt)) in std::mem::take(&mut self.volumes.restarting) {
            let attempt = match attempt.as_ref().map(Receiver::try_recv) {
                Some(Err(TryRecvError::Empty)) => attempt,
                Some(Ok(Ok(Response::VolumeAdmin(Ok(_))))) => continue,
                _ if now > until => continue,
                _ => Some(self.call_top(volume, AdminOp::Start(Ownership::ROOT))),
            };
            self.volumes.restarting.insert(volume, (until, attempt));
        }
        if now < self.volumes.look_at {
            return;
        }
        self.volumes.look_at = now + LOOK_EVERY;
        self.volumes.orders.retain(|_, (sent, _)| now - *sent < KEEP_CONFIRMATIONS);
        self.volumes.denials.retain(|_, heard| now - *heard < KEEP_DENIALS);
        self.ask_unlisted();
        let unordered = self.common.mailboxes.ask_all(|shard| shard.engine().reopen_removed());
        for volume in unordered.into_iter().flatten() {
            for node in self.members.expected() {
                self.send(node, Control::WantsRemoval(volume));
            }
        }
        let stalled = self.common.mailboxes.ask_all(|shard| shard.engine().stalled_junctions());
        for (parent, volume, junction) in stalled.into_iter().flatten() {
            match junction.stage {
                JunctionStage::Creating if self.may_start(volume) => {
                    let answer = self.call_top(volume, AdminOp::Start(junction.ownership));
                    self.volumes.starting.insert(volume, (parent, answer));
                }
                // Without the map, the list of nodes may be incomplete.
                JunctionStage::Reopened if !self.map.is_down() && !self.is_in_use(volume) => {
                    let unconfirmed = self.order_removal(volume, self.members.expected());
                    if unconfirmed.is_empty() {
                        self.call_top(parent, AdminOp::Advance(volume, JunctionStage::Released));
                    }
                }
                _ => {}
            }
        }
    }

    /// Has the way made again to each volume that a loss has left unlisted, once it answers that its
    /// top is open. The map's entry alone could be forged or out of date.
    fn ask_unlisted(&mut self) {
        let mailboxes = &self.common.mailboxes;
        self.volumes.unlisted.retain(|&volume, &mut (parent, ref answer)| {
            let answer = answer.try_recv();
            if let Ok(Ok(Response::VolumeAdmin(Ok(Reply::Found(_, top))))) = &answer
                && top.closed_for().is_none()
            {
                let note = move |shard: &mut Shard| shard.engine().note_in_use(parent, volume);
                mailboxes.tell(ShardId::of(parent), note);
            }
            matches!(answer, Err(TryRecvError::Empty))
        });
        let mut unlisted = mailboxes.ask_all(|shard| shard.engine().unlisted_volumes()).concat();
        unlisted.retain(|(_, volume)| !self.volumes.unlisted.contains_key(volume));
        // Those that are down must not keep the others from their turn.
        unlisted.shuffle(&mut rand::rng());
        unlisted.truncate(STARTING_MAX - self.volumes.unlisted.len());
        for (parent, volume) in unlisted {
            // No directory is closed for the root volume, so this only reads.
            let answer = self.call_top(volume, AdminOp::Reopen(VolumeId::ROOT));
            self.volumes.unlisted.insert(volume, (parent, answer));
        }
    }

    /// Whether the map shows a volume with this number, which may be later than a parent's record.
    fn is_in_use(&self, volume: VolumeId) -> bool {
        let entry = move |shard: &mut Shard| shard.engine().placement(volume);
        self.common.mailboxes.ask(ShardId::FIRST, entry).is_some_and(|it| !it.is_removed())
    }

    fn may_start(&self, volume: VolumeId) -> bool {
        self.volumes.starting.len() < STARTING_MAX
            && !self.volumes.starting.contains_key(&volume)
            && self.is_in_use(volume)
    }

    /// Begins a call on a volume's top directory.
    fn call_top(&self, volume: VolumeId, op: AdminOp) -> Receiver<Outcome> {
        let (reply, answer) = mpsc::sync_channel(1);
        self.common.mailboxes.tell(ShardId::of(volume), move |shard| {
            shard.administer_volume(FileId::root_of(volume), op, reply);
        });
        answer
    }
}
