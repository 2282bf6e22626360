//! Reclaims orphans, the files that have lost their last name, once no node has them open.
//!
//! Reporting every `close` to the primary would cost each one a round trip. Instead the primary
//! asks every session about a batch of orphans at a time. A file under lease is never in a batch,
//! so an open that comes after a session has replied must reach the primary, which then keeps the
//! file.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_lease::Access;
use emberfs_types::{InodeId, Instant, Journal, NodeId, SessionId, SharedArea};

use super::{Env, Job, Primary};
use crate::Shared;
use crate::message::{Response, ToSession};

/// Few enough that reclaiming them does not hold up an fsync.
pub(super) const BATCH: usize = 64;

/// A round asks about a [`BATCH`] for each [`BUSY`] that the last one took, up to this many. So a distant
/// session does not limit the rate of reclaiming.
const ROUND_MAX: usize = 128 * BATCH;

/// The gap between rounds while there are more orphans to ask about, and otherwise.
pub(super) const BUSY: Duration = Duration::from_millis(1);
const IDLE: Duration = Duration::from_millis(200);

/// How long an unclaimed orphan is kept, for a caller that looked up its name just before it went.
const GRACE: Duration = Duration::from_millis(200);

/// What takes the place of [`BATCH`] in a round, and of [`GRACE`], while a change waits at the quota.
const URGENT_BATCH: usize = 2048;
const URGENT_GRACE: Duration = Duration::from_millis(40);
/// How long such changes wait for one sweep, which a silent node holds up.
const SWEEP_WAIT: Duration = Duration::from_secs(1);

/// For this long after a disk has run short of room, a change that needs room waits instead of
/// failing. Reclaiming can pause for as long, and the change must still commit before its deadline.
pub(super) const ROOM_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Reaper {
    ask_at: Instant,
    round: u64,
    /// When this round began, and how long the last one took.
    began: Instant,
    took: Duration,
    /// The orphans that nobody has claimed in this round, and the sessions yet to answer.
    unclaimed: BTreeSet<InodeId>,
    awaited: BTreeSet<SessionId>,
    /// Where the next batch begins, so that files which stay open do not hide the rest.
    next: InodeId,
    /// Orphans that nobody claimed, and when that was found.
    reclaimable: BTreeMap<InodeId, Instant>,
    /// The orphans of this round that have a lease or an uncommitted change, and so cannot go yet.
    unready: BTreeSet<InodeId>,
    /// Such orphans that nobody had open when they were last asked about.
    closed_unready: BTreeSet<InodeId>,
    /// When the present sweep of all the orphans began, unless it has passed over one.
    sweep: Option<Instant>,
    /// When the last whole sweep began.
    swept: Instant,
    /// Since when changes have waited for another.
    sweep_wanted: Option<Instant>,
    urgent_until: Instant,
    /// The nodes whose changes wait for room, and until when.
    awaiting_room: BTreeMap<NodeId, Instant>,
}

impl Reaper {
    pub fn new(ask_at: Instant) -> Self {
        Self { ask_at, ..Self::default() }
    }

    /// False just after a takeover, while restarting nodes get time to report their open files.
    pub fn has_started(&self, now: Instant) -> bool {
        self.ask_at <= now + IDLE
    }

    /// Restarts the round, because the set of sessions has changed.
    pub fn start_over(&mut self) {
        self.awaited.clear();
        self.reclaimable.clear();
        self.closed_unready.clear();
        (self.sweep, self.swept) = Default::default();
    }

    /// Whether a change must wait for a sweep that begins after it `arrived`. It need not if that is stuck.
    pub fn awaits_sweep(&mut self, arrived: Instant, now: Instant) -> bool {
        arrived >= self.swept && now - *self.sweep_wanted.get_or_insert(now) < SWEEP_WAIT
    }

    /// Notes that a change waits at the quota.
    pub fn hurry(&mut self, now: Instant) {
        self.urgent_until = now + IDLE;
    }

    /// The orphans that nobody is known to have open.
    pub fn closed(&self) -> impl Iterator<Item = InodeId> {
        self.reclaimable.keys().chain(&self.closed_unready).copied()
    }

    /// How many orphans the next round may ask about.
    fn round_size(&self, is_urgent: bool) -> usize {
        let least = if is_urgent { URGENT_BATCH } else { BATCH };
        (BATCH * (self.took.as_micros() / BUSY.as_micros()) as usize).clamp(least, ROUND_MAX)
    }

    fn end_round(&mut self) {
        if self.next == InodeId(0)
            && let Some(began) = self.sweep.take()
        {
            (self.swept, self.sweep_wanted) = (began, None);
        }
    }

    /// The file is in use after all.
    pub fn spare(&mut self, inode: InodeId) {
        self.unclaimed.remove(&inode);
        self.reclaimable.remove(&inode);
    }
}

impl Primary {
    pub(super) fn reap<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        let now = env.shared.now;
        if now >= self.reaper.ask_at {
            self.reaper.ask_at = env.shared.next_period(IDLE);
            self.ask_about_orphans(env.shared);
        }
        let is_urgent = now < self.reaper.urgent_until;
        if is_urgent {
            env.shared.wake_at(now + BUSY);
            if self.reaper.awaited.is_empty()
                && (self.reaper.sweep_wanted.is_some() || !self.reaper.closed_unready.is_empty())
            {
                self.reaper.ask_at = self.reaper.ask_at.min(now + BUSY);
            }
        }
        env.shared.wake_at(self.reaper.ask_at);
        if self.reaper.reclaimable.is_empty() || !self.can_append(0, env) {
            return;
        }
        let grace = if is_urgent { URGENT_GRACE } else { GRACE };
        let reclaimable =
            self.reaper.reclaimable.iter().filter(|&(_, &found)| now >= found + grace);
        let mut due: Vec<_> = reclaimable.map(|(&inode, _)| inode).take(BATCH).collect();
        if due.is_empty() {
            return;
        }
        env.shared.wake_at(now + BUSY);
        // Orphans whose inodes must be read from disk stay on the list, and are all fetched at
        // once.
        due.retain(|&inode| {
            let planned = self.fs.plan_reclaim(env.area, &[inode]);
            planned.map_err(|miss| self.handle_miss(miss, env)).is_ok()
        });
        match self.fs.plan_reclaim(env.area, &due) {
            Ok(edit) if edit.changes.is_empty() => {}
            Ok(edit) => drop(self.append(edit, None, env)),
            Err(miss) => self.handle_miss(miss, env),
        }
        for inode in due {
            self.reaper.reclaimable.remove(&inode);
        }
    }

    /// How much longer a change that the disks have no room for should wait. A disk does not know of
    /// the space that orphans will free, or removals that are still in its journal, and the primary
    /// does not know of other volumes'. So the change waits whether or not this volume has any.
    fn room_wait<J: Journal, S>(&self, job: &Job, env: &Env<'_, J, S>) -> Duration {
        let ran_short = env.replicator.ran_short_of_space(self.volume);
        ran_short.map_or(Duration::ZERO, |at| at.min(job.arrived) + ROOM_WAIT - env.shared.now)
    }

    /// Has the route of a change that is being refused for lack of room keep it, and gives for how long.
    /// If the change waited here and this primary failed, it would have no time left for the takeover, and
    /// nobody would know that it had not been made.
    pub(super) fn defer_for_room<J: Journal, S>(
        &mut self,
        job: &Job,
        env: &mut Env<'_, J, S>,
    ) -> Duration {
        if !env.replicator.space_low(self.volume) {
            return Duration::ZERO;
        }
        let wait = self.room_wait(job, env);
        if !wait.is_zero() {
            self.reaper.awaiting_room.insert(job.node, env.shared.now + wait);
            env.shared.wake_soon();
        }
        wait
    }

    /// Tells those routes once there is room. That is repeated for a moment, in case it is lost.
    pub(super) fn announce_room<J: Journal, S>(&mut self, env: &mut Env<'_, J, S>) {
        let now = env.shared.now;
        self.reaper
            .awaiting_room
            .retain(|node, until| now < *until && self.sessions.contains_key(node));
        if self.reaper.awaiting_room.is_empty() {
            return;
        }
        env.shared.wake_soon();
        if !env.replicator.space_low(self.volume) {
            for until in self.reaper.awaiting_room.values_mut() {
                *until = (now + IDLE).min(*until);
            }
            for &node in self.reaper.awaiting_room.keys() {
                self.respond(
                    node,
                    Response::In(self.sessions[&node].id, ToSession::HasRoom),
                    env.shared,
                );
            }
        }
    }

    /// Starts a round, or asks again those who have not answered.
    fn ask_about_orphans(&mut self, shared: &mut Shared) {
        if self.reaper.awaited.is_empty() {
            let is_ready = |inode: &InodeId| {
                self.fs.last_change(*inode) <= self.commits.committed()
                    && !self.leases.is_leased(*inode)
            };
            let is_urgent =
                self.reaper.sweep_wanted.is_some() || shared.now < self.reaper.urgent_until;
            let is_eligible = |inode: &InodeId| {
                (is_urgent || is_ready(inode)) && !self.reaper.reclaimable.contains_key(inode)
            };
            let size = self.reaper.round_size(is_urgent);
            let batch: Vec<_> =
                self.fs.orphans_from(self.reaper.next).filter(is_eligible).take(size).collect();
            self.reaper.unready = batch.iter().copied().filter(|it| !is_ready(it)).collect();
            if self.reaper.next == InodeId(0) {
                self.reaper.sweep = Some(shared.now);
            }
            // The return of a lease can be lost, and only a recall makes up for that.
            let is_passed = |inode: &InodeId| batch.get(size - 1).is_none_or(|last| inode < last);
            for inode in self.fs.orphans_from(self.reaper.next).take_while(is_passed) {
                if batch.binary_search(&inode).is_err()
                    && !self.reaper.reclaimable.contains_key(&inode)
                {
                    self.reaper.sweep = None;
                }
                if self.leases.is_leased(inode) {
                    self.leases.clear(shared.now, inode, SessionId::default(), Access::Change);
                }
            }
            self.send_recalls(shared);
            self.reaper.next = batch.get(size - 1).map_or(InodeId(0), |last| last.next());
            if batch.is_empty() {
                return self.reaper.end_round();
            }
            (self.reaper.round, self.reaper.began) = (self.reaper.round + 1, shared.now);
            self.reaper.unclaimed = batch.into_iter().collect();
            let keepers = self.sessions.values().filter(|session| session.keeps_orphans);
            self.reaper.awaited = keepers.map(|session| session.id).collect();
        }
        for (&node, session) in &self.sessions {
            if self.reaper.awaited.contains(&session.id) {
                let inodes = self.reaper.unclaimed.iter().copied().collect();
                let question = ToSession::Orphans { round: self.reaper.round, inodes };
                self.respond(node, Response::In(session.id, question), shared);
            }
        }
    }

    /// Takes it that a session has none of the present round's orphans open.
    pub(super) fn stop_asking(&mut self, session: SessionId, shared: &mut Shared) {
        self.handle_in_use(session, self.reaper.round, &[], shared);
    }

    pub(super) fn handle_in_use(
        &mut self,
        session: SessionId,
        round: u64,
        in_use: &[InodeId],
        shared: &mut Shared,
    ) {
        let reaper = &mut self.reaper;
        if round != reaper.round || !reaper.awaited.remove(&session) {
            return;
        }
        for inode in in_use {
            reaper.unclaimed.remove(inode);
            reaper.closed_unready.remove(inode);
        }
        if reaper.awaited.is_empty() {
            reaper.took = shared.now - reaper.began;
            let unclaimed = std::mem::take(&mut reaper.unclaimed);
            if reaper.next != InodeId(0) && !unclaimed.is_empty() {
                reaper.ask_at = shared.now + BUSY;
                shared.wake_at(reaper.ask_at);
            }
            for inode in unclaimed {
                if reaper.unready.contains(&inode) {
                    reaper.closed_unready.insert(inode);
                } else {
                    reaper.closed_unready.remove(&inode);
                    reaper.reclaimable.insert(inode, shared.now);
                }
            }
            reaper.end_round();
        }
    }
}
