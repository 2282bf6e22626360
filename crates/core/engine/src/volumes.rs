//! Handles events from the map and the disks, and the operator's commands about volumes and nodes.

use std::time::Duration;

use emberfs_types::{
    Call, Damage, Epoch, Event, FileId, Journal, MapEvent, NodeId, Placement, RecoveryTable,
    ShardId, SharedArea, StoreEvent, VolumeId,
};

use crate::{Engine, Output, Refusal, primary};

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Takes news of the disks or of the map. Every engine must have all news of the map.
    pub fn handle_event(&mut self, event: Event) {
        match &event {
            Event::Map(MapEvent::Seen(seen) | MapEvent::Read(seen)) if self.founds_again(seen) => {
                return tracing::warn!(volume = %seen.volume, "the map says that a known volume is new");
            }
            Event::Map(MapEvent::Seen(seen) | MapEvent::Read(seen) | MapEvent::Swapped(seen)) => {
                self.learn(seen);
                if ShardId::of(seen.volume) != self.shared.config.shard {
                    return;
                }
            }
            Event::Store(
                StoreEvent::Fetched(fetch, found) | StoreEvent::FetchedCold(fetch, found),
            ) => {
                self.handle_fetched(fetch, (**found).clone());
            }
            Event::Store(StoreEvent::StillQueued(volume, files)) => {
                if let Some(primary) = self.primaries.get_mut(volume) {
                    primary.prolong_queued_reads(files, &mut self.shared);
                }
            }
            &Event::Store(StoreEvent::Inspected(volume, _)) => self.handle_repaired(volume),
            Event::Store(StoreEvent::Damaged(Damage::Store)) => {
                self.shared.outputs.push_back(Output::StoreDamaged);
            }
            _ => {}
        }
        self.replicator.handle_event(self.shared.now, event);
        self.settle();
    }

    /// Whether an entry would have this node found, empty, a volume that it knows to be held by
    /// others. That stream could later replace the true one (R21).
    fn founds_again(&self, entry: &Placement) -> bool {
        let node = self.shared.config.node;
        entry.epoch == Epoch(0)
            && !entry.is_restored
            && entry.copies.contains(&node)
            && self.namespace.row(entry.volume).is_some_and(|row| !row.copies.contains(&node))
            && !self.replicator.has_copy(entry.volume)
    }

    fn learn(&mut self, placement: &Placement) {
        let is_first = !self.namespace.is_attached(placement.volume);
        let top = self.namespace.attributes(FileId::ROOT);
        self.namespace.learn(placement);
        self.shared.dentry_generation += 1;
        if is_first || placement.is_removed() || top != self.namespace.attributes(FileId::ROOT) {
            self.shared.revoke_all();
        }
        if let Some((dir, _)) = placement.junction.as_ref().filter(|_| is_first)
            && let Some(parent) = self.primaries.get_mut(&dir.volume)
        {
            parent.note_mounted(placement.volume);
        }
        let Some(route) = self.routes.get_mut(&placement.volume) else { return };
        route.follow(placement.primary, placement.epoch, &mut self.shared);
        // The junctions inside a volume are heard of before it, but calls may have come earlier still.
        if is_first {
            let is_misrouted = |call: &Call| self.namespace.concerns(call);
            for (id, call, role) in
                route.withdraw(is_misrouted, &mut self.writers, &mut self.shared)
            {
                self.route_call(id, call, role);
            }
        }
    }

    /// See [`emberfs_replication::Replicator::do_without_copies`].
    pub const fn do_without_copies(&mut self) {
        self.replicator.do_without_copies();
    }

    /// See [`emberfs_replication::Replicator::note_creation`].
    pub fn note_creation(&mut self, volume: VolumeId) {
        self.replicator.note_creation(volume);
    }

    /// Takes the operator's order to remove a volume, which every engine of the node must be given.
    /// Its path leads to the covered directory again, and any copy here is erased. Returns whether
    /// a restart can no longer undo that.
    pub fn remove_volume(&mut self, volume: VolumeId) -> bool {
        if volume == VolumeId::ROOT {
            return false;
        }
        let is_durable = self.replicator.remove_volume(self.shared.now, volume);
        self.hide_volume(volume);
        is_durable
    }

    /// Takes a removed volume out of this node's tree for good, and erases nothing.
    pub fn hide_volume(&mut self, volume: VolumeId) {
        if volume != VolumeId::ROOT {
            self.namespace.destroy(volume);
            self.shared.dentry_generation += 1;
            self.shared.revoke_all();
            self.settle();
        }
    }

    /// Whether this node has a copy under that number which is not of the volume with this nonce.
    pub fn holds_another(&self, volume: VolumeId, nonce: u64) -> bool {
        self.replicator.holds_another(volume, nonce)
    }

    /// Opens the directories that a loss has closed again, in the volumes led here, although their
    /// volumes were removed. Returns the volumes for which that awaits [the order](Self::remove_volume).
    pub fn reopen_removed(&mut self) -> Vec<VolumeId> {
        let Self { shared, replicator, area, primaries, namespace, writers, .. } = self;
        let mut unordered = Vec::new();
        for (&volume, primary) in primaries {
            if replicator.had_unclean_election(volume) {
                let env =
                    &mut primary::Env { shared, replicator, area, handles: writers.handles() };
                unordered.extend(primary.reopen_removed(namespace, env));
            }
        }
        self.settle();
        unordered
    }

    /// Takes word that one of the [unlisted volumes](Self::unlisted_volumes) is open for calls.
    pub fn note_in_use(&mut self, parent: VolumeId, volume: VolumeId) {
        self.with_primary(parent, |primary, env| primary.note_in_use(volume, env));
    }

    /// Starts to hand a volume that this node leads to another.
    pub fn move_volume(&mut self, volume: VolumeId, to: NodeId) -> Result<(), Refusal> {
        let moved = self.with_primary(volume, |primary, env| primary.hand_over(to, env));
        self.settle();
        moved.unwrap_or(Err(Refusal::NotPrimary))
    }

    /// Starts to hand each volume that this node leads to a replica that is in sync, if it has one.
    /// Returns those volumes. It must be called again for any that is just changing its copies.
    /// The node also returns its file leases, since the next daemon may go on with its sessions.
    pub fn hand_over_all(&mut self) -> Vec<VolumeId> {
        /// A daemon leaves after twice this time, and a change that is unanswered then ends its session.
        const ROOM_WAIT: Duration = Duration::from_secs(1);
        self.shared.is_stopping = true;
        self.shared.room_waits_end = self.shared.room_waits_end.min(self.shared.now + ROOM_WAIT);
        self.routes.values_mut().for_each(|route| route.return_all_leases(&mut self.shared));
        self.settle();
        let successors = self.replicator.begin_stopping(self.shared.now);
        let hand_over = |(volume, successor)| {
            let begun = self.move_volume(volume, successor);
            matches!(begun, Ok(()) | Err(Refusal::Busy(_))).then_some(volume)
        };
        successors.into_iter().filter_map(hand_over).collect()
    }

    /// Whether this node serves a volume, and no handover of it is under way.
    pub fn keeps_volume(&self, volume: VolumeId) -> bool {
        self.primaries.get(&volume).is_some_and(crate::primary::Primary::is_staying)
    }

    /// Starts to give `joining` a copy of a volume that this node leads, in place of a replica.
    pub fn replace_copy(
        &mut self,
        volume: VolumeId,
        leaving: NodeId,
        joining: NodeId,
    ) -> Result<(), Refusal> {
        let begun = self.replicator.replace_copy(self.shared.now, volume, leaving, joining);
        self.settle();
        begun
    }

    /// See [`emberfs_replication::Replicator::lend_seat`].
    pub fn lend_seat(
        &mut self,
        volume: VolumeId,
        leaving: NodeId,
        joining: NodeId,
        neighbour: Option<NodeId>,
    ) -> Result<(), Refusal> {
        let begun = self.replicator.lend_seat(self.shared.now, volume, leaving, joining, neighbour);
        self.settle();
        begun
    }

    /// See [`emberfs_replication::Replicator::fill_in`].
    pub fn fill_in(&mut self, volume: VolumeId) -> Result<(), Refusal> {
        let begun = self.replicator.fill_in(self.shared.now, volume);
        self.settle();
        begun
    }

    /// Abandons [`Self::replace_copy`], unless it is too late.
    pub fn cancel_replacement(&mut self, volume: VolumeId, joining: NodeId) {
        self.replicator.cancel_replacement(volume, joining);
        self.settle();
    }

    /// Takes the operator's word that a node will never return (R13).
    pub fn give_up_on(&mut self, node: NodeId) {
        self.give_up_as_of(node, self.shared.now);
    }

    /// See [`emberfs_replication::Replicator::give_up_as_of`].
    pub fn give_up_as_of(&mut self, node: NodeId, said: emberfs_types::Instant) {
        self.replicator.give_up_as_of(self.shared.now, node, said);
        self.settle();
    }

    /// See [`emberfs_replication::Replicator::set_server`].
    pub fn set_server(&mut self, node: NodeId, tenure: emberfs_types::Tenure) {
        self.replicator.set_server(node, tenure);
    }

    /// See [`emberfs_replication::Replicator::set_barred`].
    pub fn set_barred(&mut self, nodes: Vec<NodeId>) {
        self.replicator.set_barred(nodes);
    }

    /// See [`emberfs_replication::Replicator::set_unheard`].
    pub fn set_unheard(&mut self, nodes: Vec<NodeId>) {
        self.replicator.set_unheard(self.shared.now, nodes);
    }

    /// See [`emberfs_replication::Replicator::accept_import`].
    pub fn accept_import(&mut self, volume: VolumeId) -> bool {
        self.replicator.accept_import(volume)
    }

    /// See [`emberfs_replication::Replicator::accept_loss`].
    pub fn accept_loss(&mut self, volume: VolumeId, best: emberfs_types::Position) -> bool {
        self.replicator.accept_loss(self.shared.now, volume, best)
    }

    /// Whether a node that shares a volume with this one has lately been heard.
    pub fn hears(&self, node: NodeId) -> bool {
        self.replicator.hears(self.shared.now, node)
    }
}
