//! What an engine's routes and primaries have in common.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use emberfs_cache::{Generations, Topic};
use emberfs_replication::NodeTotals;
use emberfs_types::{
    Answer, CallId, Epoch, Instant, LeaseTerm, NodeId, Timestamp, Version, VolumeId,
};

use crate::callers::Callers;
use crate::commit_time::CommitTime;
use crate::logging::Logging;
use crate::message::{Body, SessionMessage};
use crate::primary::journal_space::Shortage;
use crate::primary::pacing::Pacer;
use crate::refresh_window::RefreshWindow;
use crate::route::Probes;
use crate::stalls::Stalls;
use crate::{Config, Counters, Output, TICK};

/// What routes and primaries have in common: the time, and the ways out.
pub(crate) struct Shared {
    pub config: Config,
    pub now: Instant,
    pub wall: Timestamp,
    pub callers: Callers,
    /// The cluster version. Nothing that a later version has added may be sent or stored.
    pub version: Version,
    /// The term of the leases that this shard asks for and grants.
    pub lease_term: LeaseTerm,
    /// The cluster's term. Sessions and their locks last this long, even while leases are shorter.
    pub session_term: LeaseTerm,
    /// The round trip to a far peer, or zero if all are near.
    pub distance: Duration,
    /// Counts the daemon's batches of inputs.
    pub batch: u64,
    /// See [`emberfs_walk::Shortcut::dentry_generation`].
    pub dentry_generation: u64,
    pub logging: Logging,
    /// Through these the caches of local processes are revoked. Without them nothing is cached.
    pub generations: Option<Generations>,
    pub stalls: Stalls,
    pub totals: Arc<NodeTotals>,
    pub pacer: Pacer,
    pub commit_time: CommitTime,
    pub probes: Probes,
    pub refreshes: RefreshWindow,
    /// The volumes led here in which changes wait for room.
    pub shortages: BTreeMap<VolumeId, Shortage>,
    /// Until when writes to hot files must yield to ordinary mail, in any volume led here.
    pub mail_until: Instant,
    /// When timers are next looked at.
    pub wake: Instant,
    /// When the engine started, from which periodic work is timed.
    pub origin: Instant,
    pub outputs: VecDeque<Output>,
    /// Messages from this node to itself.
    pub loopback: VecDeque<SessionMessage>,
    pub counters: Counters,
    /// When the machine was last found to have been paused, on a node that detects that.
    pub resumed: Option<Instant>,
    /// The daemon is about to stop, so it takes no file lease.
    pub is_stopping: bool,
    /// When the changes that wait for room get `ENOSPC` at the latest, because the daemon is stopping.
    pub room_waits_end: Instant,
}

impl Shared {
    pub fn send(&mut self, to: NodeId, volume: VolumeId, epoch: Epoch, body: Body) {
        let message = SessionMessage { volume, epoch, body };
        if to == self.config.node {
            self.loopback.push_back(message);
        } else {
            self.outputs.push_back(Output::Send(to, message.into()));
        }
    }

    /// Invalidates what local processes have cached about a topic.
    pub fn revoke(&self, topic: Topic<'_>) {
        if let Some(generations) = &self.generations {
            generations.revoke(topic);
        }
    }

    /// Invalidates all that local processes have cached.
    pub fn revoke_all(&self) {
        if let Some(generations) = &self.generations {
            generations.revoke_all();
        }
    }

    /// Counts new fences. A fenced descriptor must fail, so it may not be read from a cache (R6).
    pub fn note_fences(&mut self, count: u64) {
        self.counters.fences += count;
        self.revoke_all();
    }

    pub fn answer(&mut self, id: CallId, answer: Answer) {
        self.outputs.push_back(Output::Answer(id, answer));
    }

    /// A time that has passed counts as now. Otherwise the next turn would seem late, and be taken for a pause.
    pub fn wake_at(&mut self, at: Instant) {
        self.wake = self.wake.min(at.max(self.now));
    }

    /// When to repeat what is done once in each `period`. Every wake looks at every volume, so they
    /// all share one phase: with a phase each, the work would grow with the square of their number.
    pub fn next_period(&self, period: Duration) -> Instant {
        let periods = (self.now - self.origin).as_nanos() / period.as_nanos() + 1;
        self.origin + Duration::from_nanos((periods * period.as_nanos()) as u64)
    }

    pub fn wake_soon(&mut self) {
        self.wake_at(self.now + TICK);
    }
}
