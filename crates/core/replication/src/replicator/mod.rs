//! The crate's entry point. It passes each input to the copy that the input concerns, and advances
//! only those copies.

mod admin;
mod events;
mod links;
mod stream;
mod tenures;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use emberfs_types::{
    Epoch, Index, Instant, Journal, JournalCopy, NodeId, ShardId, StoredCopy, Version, VolumeId,
};

use crate::context::Context;
use crate::copy::VolumeCopy;
use crate::digest::checkpoint;
use crate::election::confirmation::Confirmations;
use crate::message::Body;
use crate::stragglers::Sweep;
use crate::{Config, NodeTotals, Output, Status};

/// A node's part in replicating the volumes of one shard.
pub struct Replicator<J> {
    copies: Copies,
    /// What the disks held at start-up, for volumes whose map entries have not been seen yet.
    journaled: BTreeMap<VolumeId, JournalCopy>,
    stored: BTreeMap<VolumeId, StoredCopy>,
    bare: BTreeMap<VolumeId, bool>,
    /// Volumes that this node has been asked to join, and is looking up in the map.
    invited: BTreeSet<VolumeId>,
    /// Whether the node's copies are on a disk that it cannot use.
    is_absent: bool,
    started: Instant,
    heartbeat_at: Instant,
    sweep: Sweep,
    confirmations: Confirmations,
    /// No copy's deadline is earlier.
    deadline: Instant,
    cx: Context<J>,
}

#[derive(Default)]
struct Copies {
    all: BTreeMap<VolumeId, VolumeCopy>,
    /// The copies that have had an input since the last turn.
    dirty: Vec<VolumeId>,
}

impl Copies {
    /// Returns a copy, and queues it to be advanced in the next turn.
    fn mark_dirty(&mut self, volume: VolumeId) -> Option<&mut VolumeCopy> {
        let copy = self.all.get_mut(&volume)?;
        if !std::mem::replace(&mut copy.is_dirty, true) {
            self.dirty.push(volume);
        }
        Some(copy)
    }
}

impl<J: Journal> Replicator<J> {
    /// Starts from what the journal and the shared area durably hold. `started` is a time by which
    /// the node's previous incarnation had certainly stopped.
    pub fn new(
        config: Config,
        journal: J,
        recovered_journal: BTreeMap<VolumeId, JournalCopy>,
        stored: BTreeMap<VolumeId, StoredCopy>,
        started: Instant,
        now: Instant,
    ) -> Self {
        Self {
            copies: Copies::default(),
            journaled: recovered_journal,
            stored,
            bare: BTreeMap::new(),
            invited: BTreeSet::new(),
            is_absent: false,
            started,
            heartbeat_at: now,
            sweep: Sweep::default(),
            confirmations: Confirmations::default(),
            deadline: Instant::NEVER,
            cx: Context::new(config, journal, now),
        }
    }

    /// Makes this replicator one of several on its node. Call it before anything else.
    #[must_use]
    pub fn sharing(mut self, totals: Arc<NodeTotals>) -> Self {
        self.cx.totals = totals;
        self
    }

    /// Says whether the clock is known to run through a pause, as it is by default.
    pub const fn set_trusts_clock(&mut self, trusts_clock: bool) {
        self.cx.trusts_clock = trusts_clock;
    }

    /// Takes no part in replication, so that the peers see a node that is down, and not one that has lost
    /// its copies. Call it before any input, on a replicator that has started from empty disks.
    pub const fn do_without_copies(&mut self) {
        self.is_absent = true;
    }

    /// Sets the cluster version, which never falls.
    pub const fn set_version(&mut self, version: Version) {
        self.cx.version = version;
    }

    /// The cluster version.
    pub const fn version(&self) -> Version {
        self.cx.version
    }

    /// Acts on the inputs since the last turn, and on timers. Returns when to call it again if
    /// nothing else happens.
    pub fn turn(&mut self, now: Instant) -> Instant {
        self.cx.set_time(now);
        if self.sweep.begin_turn(now) {
            self.cx.send_to_all(&Body::Overslept);
        }
        while let Some(volume) = self.copies.dirty.pop() {
            let copy = self.copies.all.get_mut(&volume).expect("copies are never removed");
            copy.is_dirty = false;
            let was_first = copy.deadline <= self.deadline;
            copy.advance(&mut self.cx);
            // Each commit puts off two timers. Left as they were, they would cost a turn each.
            let is_put_off = was_first && copy.deadline > self.deadline;
            self.deadline = self.deadline.min(if is_put_off { now } else { copy.deadline });
        }
        if self.deadline <= now {
            self.deadline = Instant::NEVER;
            for copy in self.copies.all.values_mut() {
                if copy.deadline <= now {
                    copy.advance(&mut self.cx);
                }
                self.deadline = self.deadline.min(copy.deadline);
            }
        }
        self.bound_history();
        self.send_heartbeats();
        let hedge_at = self.ask_for_confirmations();
        let due = self.deadline.min(self.heartbeat_at).min(hedge_at).min(checkpoint(&mut self.cx));
        self.sweep.due = Some(due.max(now));
        due
    }

    pub(crate) fn copy_and_context(
        &mut self,
        volume: VolumeId,
    ) -> Option<(&mut VolumeCopy, &Context<J>)> {
        Some((self.copies.all.get_mut(&volume)?, &self.cx))
    }

    /// Has every copy advanced in the next turn.
    fn advance_all(&mut self) {
        self.deadline = self.cx.now;
        for copy in self.copies.all.values_mut() {
            copy.deadline = self.cx.now;
        }
    }

    /// Takes from the longest history, so that one dead replica does not cost every other volume
    /// the little that it keeps for a slow one. A shard that has no more than its even share leaves
    /// the trimming to the others. What is [reserved](VolumeCopy::reserved_history) does not count.
    fn bound_history(&mut self) {
        let budget = self.cx.history_budget();
        let share = budget / ShardId::COUNT as u64;
        if self.cx.totals.history() <= budget {
            return;
        }
        let now = self.cx.now;
        let reserved: u64 =
            self.copies.all.values().map(|it| it.reserved_history(now, budget)).sum();
        let unreserved = |copy: &VolumeCopy| copy.area.history - copy.reserved_history(now, budget);
        while self.cx.history > share + reserved
            && let Some(excess @ 1..) = self.cx.totals.history().checked_sub(budget + reserved)
        {
            let longest = self.copies.all.values_mut().max_by_key(|copy| unreserved(copy));
            let longest = longest.expect("history belongs to a copy");
            let excess = excess.min(unreserved(longest));
            longest.forget_history(&mut self.cx, Index(u64::MAX), excess);
        }
    }

    /// The next thing to do, in order.
    pub fn poll(&mut self) -> Option<Output> {
        self.cx.outputs.pop_front()
    }

    /// Takes the nodes of this node's group that have not yet told it that they have checked the map.
    pub fn set_unheard(&mut self, now: Instant, nodes: Vec<NodeId>) {
        self.cx.set_time(now);
        self.cx.unheard = nodes;
        self.advance_all();
    }

    /// Notes that some node has seen `epoch` claimed, which a restored map may have forgotten.
    pub fn handle_claim(&mut self, now: Instant, volume: VolumeId, epoch: Epoch) {
        self.cx.set_time(now);
        if let Some(copy) = self.copies.mark_dirty(volume) {
            copy.learn_epoch(&mut self.cx, epoch);
        }
    }

    /// The journal, for the daemon to flush.
    pub fn journal_mut(&mut self) -> &mut J {
        &mut self.cx.journal
    }

    /// Whether a volume with a copy here has just lost its primary, and another copy is there to elect
    /// a new one with.
    pub fn is_amid_takeover(&self) -> bool {
        self.copies
            .all
            .values()
            .any(|copy| !copy.has_left(&self.cx) && copy.is_amid_takeover(&self.cx))
    }

    /// Whether this node has a copy of any volume, or is being given one.
    pub fn holds_a_copy(&self) -> bool {
        self.copies.all.values().any(|copy| !copy.has_left(&self.cx))
    }

    /// The same for one volume.
    pub fn holds(&self, volume: VolumeId) -> bool {
        self.copies.all.get(&volume).is_some_and(|copy| !copy.has_left(&self.cx))
    }

    /// What an operator can see. Durations are as of the last input or turn.
    pub fn status(&self, now: Instant) -> Status {
        let held = self.copies.all.values().filter(|copy| !copy.has_left(&self.cx));
        let forks = self.copies.all.values().filter(|it| it.is_forked || it.is_kept(&self.cx));
        Status {
            now,
            journal_fill: self.cx.journal.fill(),
            history_bytes: self.cx.totals.history(),
            stalled: self.cx.is_stalled(),
            space_low: self.cx.disk.is_space_low(),
            slow: self.cx.disk.is_slow(now),
            straggler: held.clone().any(|copy| copy.is_straggler(&self.cx)),
            volumes: held.map(|copy| copy.status(&self.cx)).collect(),
            forks: forks.map(|copy| copy.volume).collect(),
        }
    }
}
