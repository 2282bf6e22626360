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
//! The fair queue could close a cycle too, so a process that holds a lock overtakes waiters. Whether it has
//! inherited one takes an inspection, which is made only for a request that a waiter may have held up.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{Errno, Instant, Lock, LockOwner, Op, Premise, RecoveryTable};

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
const HEIR_SEARCH_MAX: Duration = Duration::from_millis(500);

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
    /// once more, because its process may have inherited a lock.
    pub(super) fn begin_heir_search<L: RecoveryTable>(&mut self, writers: &mut Writers<L>) -> bool {
        let (process, last_lock) = (self.call.caller.process, writers.lock_holders.serial());
        matches!(self.call.op, Op::Lock { wait: false, .. })
            && self.race.is_none()
            && self.lock_wait.heir_of.replace(last_lock).is_none()
            && (writers.look_for_inherited_lock(process, last_lock)
                || writers.lock_holders.holds_any(process))
    }

    pub(super) fn awaits_heir_search<L: RecoveryTable>(
        &self,
        writers: &mut Writers<L>,
        now: Instant,
    ) -> bool {
        let Some(last_lock) = self.lock_wait.heir_of else { return false };
        now < self.arrived + HEIR_SEARCH_MAX
            && writers.look_for_inherited_lock(self.call.caller.process, last_lock)
    }
}

impl Route {
    /// Resends each long wait whose process turns out to have inherited a lock, as a holder's. It keeps
    /// its place in the queue, and every later resend says the same.
    pub(super) fn let_heirs_overtake<L: RecoveryTable>(
        &mut self,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let (now, mut messages) = (shared.now, Vec::new());
        for (&request_id, sent) in &mut self.sent {
            let wait = &mut sent.pending;
            let is_in_queue =
                wait.waits_for_lock() && !wait.lock_wait.polls() && !sent.is_by_holder;
            if !is_in_queue || wait.race.is_some() || now < wait.arrived + PROBE_EVERY {
                continue;
            }
            let process = wait.call.caller.process;
            let last_lock =
                *wait.lock_wait.heir_of.get_or_insert_with(|| writers.lock_holders.serial());
            if !writers.look_for_inherited_lock(process, last_lock)
                && writers.lock_holders.shares_any(process)
            {
                sent.is_by_holder = true;
                messages.push(InSession::Call(sent.request(request_id)));
            }
        }
        for message in messages {
            self.tell(message, shared);
        }
    }

    pub(super) fn search_for_deadlocks<L: RecoveryTable>(
        &mut self,
        writers: &Writers<L>,
        shared: &mut Shared,
    ) {
        let (holders, now, mut messages) = (&writers.lock_holders, shared.now, Vec::new());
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
                holders.probes(owner, std::mem::replace(&mut sent.probing.taken_at, now));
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
            let sends_probes =
                is_shared || holders.holds_outside(sent.pending.call.caller.process, self.volume);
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
