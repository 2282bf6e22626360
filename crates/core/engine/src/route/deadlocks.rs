//! Finds the deadlocks of `fcntl` locks that span volumes, by chasing edges.
//!
//! A primary sees only the cycles within its volume. Any other cycle has a waiter that holds a lock in
//! another volume. Such a waiter sends a *probe* now and then. Its primary passes that on to the owners
//! whose locks are in the way, and their nodes pass it on along those owners' own waits. A wait whose probe
//! comes back ends with `EDEADLK`. It passes on no probe of a lesser origin, so only one wait of a cycle ends.
//!
//! A probe follows only a wait that began before it arrived, of an owner that still had the lock then. So
//! every step is true for as long as nobody interrupts a wait. As on Linux, the threads of a process are one owner.
//!
//! An open file is an owner too, and one of its threads can release a lock while another waits. Nobody can tell
//! whether it will. So such a wait counts only once it has lasted, and its cycles are left to the probes.
//!
//! The fair queue could close a cycle too, so a process that holds a lock overtakes waiters. Whether it
//! shares one takes an inspection, which is made only for a request that a waiter may have held up.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use emberfs_types::{
    Errno, Instant, Lock, LockOwner, NodeId, Op, Premise, RecoveryTable, VolumeId,
};

use super::{Pending, Route};
use crate::Shared;
use crate::fencing::Writers;
use crate::message::{InSession, Probe, WaitId};

/// How long a call waits before each probe of its own.
const PROBE_EVERY: Duration = Duration::from_millis(500);

/// How long a wait is part of no deadlock, if another thread has taken its owner's locks.
const SHARED_OWNER_WAIT: Duration = Duration::from_secs(10);

/// A wait that has passed on the probes of this many origins forgets them, and so may pass one on twice.
const ORIGINS_MAX: usize = 1024;

/// How long a request that does not wait for its lock waits for the inspection of its process.
const INSPECTION_WAIT: Duration = Duration::from_millis(500);

/// A route takes a probe at its next renewal. One that is dropped is sent again.
const PROBE_LIFE: Duration = Duration::from_secs(1);
const PROBES_MAX: usize = 4096;

/// The probes that have reached each owner and when, for the routes of any shard in which it waits.
#[derive(Clone, Default)]
pub(crate) struct Probes(Arc<Mutex<Arrivals>>);

type Arrivals = BTreeMap<(LockOwner, WaitId), (Instant, Probe)>;

impl Probes {
    fn lock(&self) -> MutexGuard<'_, Arrivals> {
        self.0.lock().expect("a panic ends the daemon")
    }

    pub(super) fn add(&self, owner: LockOwner, probes: Vec<Probe>, now: Instant) {
        let mut all = self.lock();
        all.retain(|_, (arrived, _)| now - *arrived < PROBE_LIFE);
        for probe in probes.into_iter().take(PROBES_MAX.saturating_sub(all.len())) {
            all.insert((owner, probe.origin), (now, probe));
        }
    }

    /// Those that have reached an owner at `since` or later. A local primary passes one on within the turn.
    fn since(&self, owner: LockOwner, since: Instant) -> Vec<Probe> {
        let all = self.lock();
        let own =
            all.range((owner, (NodeId(0), VolumeId(0), 0))..).take_while(|it| it.0.0 == owner);
        own.filter(|(_, (arrived, _))| *arrived >= since).map(|(_, &(_, probe))| probe).collect()
    }
}

/// A wait's part in the search for deadlocks.
#[derive(Debug)]
pub(super) struct Probing {
    /// When it last sent a probe of its own, and last took those of others.
    sent_at: Instant,
    taken_at: Instant,
    /// The latest probe of each other wait that it has passed on.
    passed: BTreeMap<WaitId, Instant>,
}

impl Probing {
    pub const fn new(now: Instant) -> Self {
        Self { sent_at: now, taken_at: now, passed: BTreeMap::new() }
    }
}

impl Pending {
    /// Marks a wait whose owner's locks another thread can release.
    pub(super) fn note_shared_owner<L: RecoveryTable>(&mut self, writers: &Writers<L>) {
        if let Op::Lock { lock, wait: true } = self.call.op
            && writers.has_other_taker(&self.call, lock.owner)
        {
            self.call.caller.premise = Some(Premise::SharesOwner);
        }
    }

    /// Takes a refusal for which only a waiter is to blame. Returns whether the request is to be made
    /// once more, because its process may share a lock.
    pub(super) fn look_for_shared_lock(&mut self, shared: &mut Shared) -> bool {
        matches!(self.call.op, Op::Lock { wait: false, .. })
            && self.race.is_none()
            && !std::mem::replace(&mut self.lock_wait.is_behind_waiter, true)
            && (self.needs_inspection(shared)
                || shared.callers.holds_any(self.call.caller.process, None))
    }

    pub(super) fn awaits_shared_lock(&self, shared: &mut Shared) -> bool {
        self.lock_wait.is_behind_waiter
            && shared.now < self.arrived + INSPECTION_WAIT
            && self.needs_inspection(shared)
    }

    fn needs_inspection(&self, shared: &mut Shared) -> bool {
        let request = (self.call.caller.process, self.serial);
        shared.callers.look_for_shared_lock(request, shared.now, &mut shared.outputs)
    }
}

impl Route {
    /// Resends each long wait whose process turns out to share a lock, as a holder's. It keeps
    /// its place in the queue, and every later resend says the same.
    pub(super) fn let_sharers_overtake(&mut self, shared: &mut Shared) {
        let (now, mut messages) = (shared.now, Vec::new());
        for (&request_id, sent) in &mut self.sent {
            let wait = &mut sent.pending;
            let is_in_queue =
                wait.waits_for_lock() && !wait.lock_wait.polls() && !sent.is_by_holder;
            if !is_in_queue || wait.race.is_some() || now < wait.arrived + PROBE_EVERY {
                continue;
            }
            if !wait.needs_inspection(shared)
                && shared.callers.holds_any(wait.call.caller.process, None)
            {
                sent.is_by_holder = true;
                messages.push(InSession::Call(sent.request(request_id)));
            }
        }
        for message in messages {
            self.tell(message, shared);
        }
    }

    pub(super) fn search_for_deadlocks(&mut self, shared: &mut Shared) {
        let (now, mut messages) = (shared.now, Vec::new());
        for (&request_id, sent) in
            self.sent.iter_mut().filter(|(_, it)| it.pending.waits_for_lock())
        {
            let Op::Lock { lock: Lock { owner: owner @ LockOwner::Range(_), .. }, .. } =
                sent.pending.call.op
            else {
                continue;
            };
            let origin = (shared.config.node, self.volume, request_id);
            let mut probes =
                shared.probes.since(owner, std::mem::replace(&mut sent.probing.taken_at, now));
            if probes.iter().any(|it| it.origin == origin) {
                // Only the primary knows whether the lock has been granted meanwhile.
                sent.pending.lock_wait.interrupt(Errno::EDEADLK);
                messages.push(InSession::Call(sent.request(request_id)));
                continue;
            }
            let is_shared = sent.pending.call.caller.premise == Some(Premise::SharesOwner);
            if is_shared && now < sent.pending.arrived + SHARED_OWNER_WAIT {
                continue;
            }
            let sends_probes = is_shared
                || shared.callers.holds_any(sent.pending.call.caller.process, Some(self.volume));
            if sent.probing.passed.len() >= ORIGINS_MAX {
                sent.probing.passed.clear();
            }
            // A probe that runs into a cycle of other waits ends when it has been round once.
            probes.retain(|it| {
                let last = sent.probing.passed.entry(it.origin).or_default();
                let is_new = std::mem::replace(last, it.sent.max(*last)) < it.sent;
                is_new && !(sends_probes && it.origin < origin)
            });
            if sends_probes && now - sent.probing.sent_at >= PROBE_EVERY {
                sent.probing.sent_at = now;
                probes.push(Probe { origin, sent: now });
            }
            messages.extend((!probes.is_empty()).then(|| InSession::Probes(request_id, probes)));
        }
        for message in messages {
            self.tell(message, shared);
        }
    }
}
