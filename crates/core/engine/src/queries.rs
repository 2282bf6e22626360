//! Read-only queries that the daemon may make of the engine between turns.

use std::time::Duration;

use emberfs_replication as replication;
use emberfs_types::{
    Epoch, FileId, Handle, Instant, Journal, Junction, LATE, LEASE_TERM, LeaseTerm, LockOwner,
    Name, NodeId, Placement, ProcessId, RecoveryTable, SharedArea, VolumeId, VolumeSpace,
};

use crate::primary::Primary;
use crate::primary::confirmations::trusted_until;
use crate::route::Route;
use crate::{Engine, Status};

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Whether [`Output::Invalidation`](crate::Output::Invalidation) tells of the changes to a file.
    pub fn has_callback(&self, file: FileId) -> bool {
        self.routes.get(&file.volume).is_some_and(|route| route.has_callback(file.inode))
    }

    /// Whether a volume's primary has left this node's renewal unanswered.
    pub fn is_primary_silent(&self, volume: VolumeId) -> bool {
        self.routes.get(&volume).is_some_and(|route| route.is_silent(self.shared.now))
    }

    /// Whether a volume's new primary has yet to hear of this node's callbacks. It holds all writes back
    /// until it has, or for a term.
    pub fn owes_callbacks(&self, volume: VolumeId) -> bool {
        self.routes.get(&volume).is_some_and(Route::owes_callbacks)
    }

    /// When a volume's primary last said that its calls wait in a queue that moves.
    pub fn queue_moved_at(&self, volume: VolumeId) -> Instant {
        self.routes.get(&volume).map(|route| route.progress().until).unwrap_or_default()
    }

    /// Until when no change to a volume's files with callbacks can be answered without that.
    pub fn callbacks_until(&self, volume: VolumeId) -> Instant {
        self.routes.get(&volume).map(Route::callbacks_until).unwrap_or_default()
    }

    /// Whether a file is known not to have changed behind the kernel's back, although its volume's callbacks
    /// lapsed at that time. The answer holds until [`Self::callbacks_until`].
    pub fn is_unaffected(&self, file: FileId, lapse: Instant) -> bool {
        self.routes.get(&file.volume).is_some_and(|route| route.is_unaffected(file.inode, lapse))
    }

    /// The lease term that a volume's primary has last stated.
    pub fn lease_term(&self, volume: VolumeId) -> LeaseTerm {
        self.routes.get(&volume).map_or(self.shared.lease_term, Route::lease_term)
    }

    /// Until when local processes may put writes to a volume in their logs without waiting.
    ///
    /// The daemon shows this to them before it next calls [`Self::set_time`], and then hands in all
    /// that they logged before any message. A permit that has been taken back is then out of use.
    ///
    /// A node whose clock may stop cannot tell whether the writer still has its locks. So its permit lasts only
    /// while it [may rely](crate::Config::confirm_within) on this volume, and on each in which it has a lock.
    /// Nor does any permit outlast a lock that the writer could have inherited in another volume. The writer
    /// may have closed that lock's descriptor by the time that it is inspected.
    pub fn permit(&self, volume: VolumeId) -> Option<(Epoch, Instant)> {
        let epoch = self.routes.get(&volume)?.permit()?;
        let open = (self.trusts_clock() || !self.shared.config.confirm_within.is_zero())
            // A write that was logged before a pause could land after its lock had passed on.
            && self.shared.resumed.is_none()
            && self.primaries.get(&volume)?.allows_logging()
            && !self.replicator.space_low(volume)
            && !self.replicator.is_nearly_full();
        let mut lease = open.then(|| self.replicator.lease(volume))?;
        if !self.trusts_clock() {
            let own = trusted_until(volume, &self.shared, &self.replicator);
            lease = lease.min(own).min(self.shared.callers.others_trusted_until(volume));
        }
        Some((epoch, self.shared.callers.give_permit(volume, lease, self.shared.now)?))
    }

    /// Takes word that processes can use only the permits that were given since this was last called. A
    /// session whose inheritable lock is lost is not replaced until the others are withdrawn, or have ended.
    pub fn handle_permits_published(&mut self) {
        self.shared.callers.note_permits_published(self.shared.config.shard);
    }

    /// How much this node's copy of a volume knows to be committed, if it has one.
    pub fn committed_here(&self, volume: VolumeId) -> Option<emberfs_types::Index> {
        self.replicator.holds(volume).then(|| self.replicator.committed(volume))
    }

    /// A volume's usage and quota. On a node other than the primary's they can be a renewal old,
    /// and are empty until a local process has used the volume.
    pub fn space(&self, volume: VolumeId) -> VolumeSpace {
        let at_primary = self.primaries.get(&volume).map(Primary::space);
        at_primary.or_else(|| self.routes.get(&volume).map(Route::space)).unwrap_or_default()
    }

    /// Whether a handle's provisional open was lost, so that it may be of a file that had been replaced.
    pub fn has_lost_open(&self, handle: Handle, volume: VolumeId) -> bool {
        self.writers.has_lost_open(handle, volume)
    }

    /// See [`Config::trusts_clock`](crate::Config::trusts_clock).
    pub const fn trusts_clock(&self) -> bool {
        self.shared.config.trusts_clock
    }

    /// Whether a process has been fenced on any volume, and so must wait for its writes' answers.
    pub fn is_fenced(&self, process: ProcessId) -> bool {
        self.writers.is_fenced(process)
    }

    /// Whether every change that a local process has been told of is committed, so that stopping
    /// now would fence nobody for a lost write.
    pub fn is_settled(&self) -> bool {
        self.writers.is_settled()
    }

    /// The sessions that hold locks, for the next daemon, or `None` if a change may rely on a lock.
    /// They may be handed on only if no shard's engine gives `None`, and none runs again.
    pub fn kept_sessions(&self) -> Option<Vec<crate::KeptSession>> {
        (!self.routes.values().any(|it| it.has_change_under_lock(&self.writers, &self.shared)))
            .then(|| {
                self.routes
                    .values()
                    .filter_map(|it| it.kept_session(&self.writers, &self.shared))
                    .collect()
            })
    }

    /// Whether a local process holds a lock or a lock file, or may be about to get one. Stopping
    /// now could fence it.
    pub fn has_locks(&self) -> bool {
        self.writers.lockers().next().is_some() || self.routes.values().any(Route::awaits_lock)
    }

    /// The calls that are waiting for a lock, and that [`Self::handle_interrupt`] would end.
    pub fn lock_waits(&self) -> Vec<emberfs_types::CallId> {
        self.routes.values().flat_map(Route::waiting_calls).collect()
    }

    /// Whether a takeover is under way that needs this node's vote, or that its calls wait for.
    fn is_amid_takeover(&self) -> bool {
        self.replicator.is_amid_takeover()
            || self.routes.values().any(|route| route.awaits_takeover(self.shared.now))
    }

    /// Whether a node that is told to stop should first see out a takeover. `is_any` applies a test to
    /// all its shards. A node that hears no peer is probably cut off, or the last to stop. But one that
    /// holds no copy exchanges no heartbeats, so it learns nothing from their absence.
    pub fn stays_for_takeover(is_any: impl Fn(fn(&Self) -> bool) -> bool) -> bool {
        is_any(Self::is_amid_takeover)
            && (is_any(|it| it.replicator.hears_a_peer())
                || !is_any(|it| it.replicator.holds_a_copy()))
    }

    /// Whether a stopping node that can stay for `time_left` should do so, because a handover waits only
    /// for silent holders of file leases, whose sessions expire by then. If it left, the replicas would
    /// wait out its own lease next. A holder that still renews its session is never waited for.
    /// The node also stays for a call of its own that a live primary has kept for about as long.
    pub fn stays_for_recall(&self, time_left: Duration) -> bool {
        let limit = self.shared.now + time_left.min(LEASE_TERM / 2);
        let awaits_holder = |it: &Route| {
            it.has_call_as_old_as(LEASE_TERM / 2, self.shared.now) && !it.is_silent(self.shared.now)
        };
        self.primaries.values().filter_map(Primary::recall_expires).any(|expires| expires <= limit)
            || (time_left > 2 * LATE && self.routes.values().any(awaits_holder))
    }

    /// Whether a caller has waited for at least this long, and not for the holder of a lock.
    pub fn has_call_as_old_as(&self, age: Duration) -> bool {
        self.routes.values().any(|route| route.has_call_as_old_as(age, self.shared.now))
    }

    /// Whether a process holds a lock or a lock file.
    pub fn is_lock_holder(&self, process: ProcessId) -> bool {
        self.writers.lockers().any(|locker| locker == Some(process))
    }

    /// Whether an owner on this node may hold a lock on a file.
    pub fn may_hold_lock(&self, file: FileId, owner: LockOwner) -> bool {
        self.writers.may_hold_lock(file, owner)
    }

    /// The processes that are remembered, and whose exits must be reported.
    pub fn processes(&self) -> Vec<ProcessId> {
        self.writers.processes()
    }

    /// Every volume, and who holds it as far as this node knows.
    pub fn holders(&self) -> impl Iterator<Item = (VolumeId, &[NodeId])> {
        self.namespace.rows().map(|(volume, row)| (volume, &*row.copies))
    }

    /// One volume's entry in the map, as far as this node knows it.
    pub fn placement(&self, volume: VolumeId) -> Option<Placement> {
        let mut entry = self.namespace.placement(volume)?;
        entry.way.extend(self.namespace.top().filter(|_| volume == VolumeId::ROOT));
        Some(entry)
    }

    /// The top directory of the volume that has this name in a directory of another.
    pub fn junction(&self, dir: FileId, name: &Name) -> Option<FileId> {
        self.namespace.target(dir, name).filter(|top| top.volume != dir.volume)
    }

    /// How many volumes the cluster has, as far as this node has heard.
    pub fn volume_count(&self) -> usize {
        self.namespace.volume_count()
    }

    /// The entry of the volume that holds the file at the end of these names.
    pub fn locate(&self, path: &[Name]) -> Option<Placement> {
        self.namespace.locate(path)
    }

    /// How the copies that this node holds are.
    pub fn copies(&self) -> Vec<replication::VolumeStatus> {
        self.replicator.status(self.shared.now).volumes
    }

    /// The mount points, in the volumes led here, whose creation or removal has stopped half-way.
    /// Each comes with the volume that holds it, and the volume that is mounted there.
    pub fn stalled_junctions(&self) -> Vec<(VolumeId, VolumeId, Junction)> {
        let stalled = self.primaries.iter().flat_map(|(&parent, primary)| {
            let inside = primary.stalled_junctions(self.shared.wall);
            inside.map(move |(volume, junction)| (parent, volume, junction.clone()))
        });
        stalled.collect()
    }

    /// The volumes that no listing leads to, inside those led here that may have had a loss. Each comes
    /// after the volume around it. If one answers a call, [`Engine::note_in_use`] makes the way again.
    pub fn unlisted_volumes(&self) -> Vec<(VolumeId, VolumeId)> {
        let lossy = self.primaries.iter().filter(|it| self.replicator.had_unclean_election(*it.0));
        let unlisted = lossy.flat_map(|(&parent, primary)| {
            let unasked = primary.unlisted(&self.namespace).filter(|(_, is_in_use)| !is_in_use);
            unasked.map(move |(volume, _)| (parent, volume))
        });
        unlisted.collect()
    }

    /// A report for the operator.
    pub fn status(&self) -> Status {
        let unfinished = |it: &Primary| it.unfinished(&self.namespace, &self.area, &self.shared);
        let mut replication = self.replicator.status(self.shared.now);
        for copy in &mut replication.volumes {
            if self.primaries.get(&copy.volume).is_some_and(Primary::awaits_followers) {
                copy.lease_left = Duration::ZERO;
            }
        }
        let won = replication.volumes.iter().filter(|it| it.role == replication::RoleName::Primary);
        let has_failed = |volume: &VolumeId| {
            !self.primaries.contains_key(volume) && !self.promotions.contains_key(volume)
        };
        let unlisted = self.primaries.values().flat_map(|it| it.unlisted(&self.namespace));
        let stopped = replication.volumes.iter().filter(|it| it.waiting_for.is_some());
        let is_held = |it: &VolumeId| self.replicator.undigested(*it).any(|it| it.marks_a_hold());
        Status {
            newly_held: stopped.map(|copy| copy.volume).filter(is_held).collect(),
            unlisted: unlisted.filter_map(|(it, is_in_use)| is_in_use.then_some(it)).collect(),
            undecodable: won.map(|copy| copy.volume).filter(has_failed).collect(),
            unfinished: self.primaries.values().flat_map(unfinished).collect(),
            node: self.shared.config.node,
            replication,
            space: self.primaries.iter().map(|(&volume, it)| (volume, it.space())).collect(),
            traffic: self
                .primaries
                .iter()
                .map(|(&id, it)| (id, it.traffic(self.shared.now)))
                .collect(),
            standby: (self.primaries.iter())
                .filter_map(|(&id, it)| Some((id, it.standby_notes()?.into())))
                .collect(),
            routes: self.routes.values().map(Route::status).collect(),
            fenced_processes: self.writers.fenced().len(),
            fenced: self.writers.fenced(),
            counters: self.shared.counters,
        }
    }
}
