//! A route's part in [keeping a call from outlasting a lock](crate::tags) in another volume.
//!
//! Such a call is *guarded*. It stays in the queue until it has what its primary needs in order to check the
//! lock. If the primary refuses it, it has changed nothing and goes back to the queue. So it fails alone, and
//! never ends the session.

use std::time::Duration;

use emberfs_types::{
    Arrival, EioCause, Epoch, Instant, Position, ProcessId, RecoveryTable, Version, VolumeId,
    less_drift,
};

use super::barriers::is_change;
use super::calls::is_read;
use super::{Pending, Route, Sent};
use crate::fencing::{Guard, TagRequests, Writers};
use crate::message::{Attempt, CallReply, CallRequest, Deadline, InSession};
use crate::tags::{LockedFiles, Reliance, Tag};
use crate::{Output, Shared};

/// How long a call waits for an inspection that may show that its process has inherited no lock. It is then
/// sent as if the process had. A note would be quicker, but makes one volume's locks depend on another.
const INSPECTION_WAIT: Duration = Duration::from_millis(50);

/// The same among guests at version 2, whose primaries refuse a guarded change.
const INSPECTION_WAIT_BEFORE_REFUSAL: Duration = Duration::from_secs(3);

/// How often a waiting call has other routes ask their primaries.
const ASK_INTERVAL: Duration = Duration::from_millis(50);

/// A queued call's progress towards being guarded.
#[derive(Debug, Default)]
pub(super) struct GuardWait {
    /// See [`LockHolders::guard`](crate::fencing::LockHolders::guard).
    last_lock: Option<u64>,
    inspected_by: Option<Instant>,
    ask_at: Instant,
}

/// What a call was last sent with.
#[derive(Debug)]
pub(super) struct Guarded {
    guard: Guard,
    reliance: Reliance,
    reading: Option<ClockReading>,
    /// See [`Route::hold_read`]. It is kept with the time of its arrival.
    held: Option<(Instant, Box<CallReply>)>,
}

impl Guarded {
    pub fn reliance(&self) -> Reliance {
        self.reliance.clone()
    }
}

/// The call must stay in the queue.
pub(super) struct NotYet;

/// At version 2: the time on the primary's clock in one of its replies. That clock has since advanced at least as
/// far as this node's.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockReading {
    pub epoch: Epoch,
    pub time: Instant,
    pub arrived: Instant,
}

impl Shared {
    /// Whether a process's reads of a volume must be guarded, so that no shortcut or cache may answer them.
    pub fn must_guard_reads(&self, process: ProcessId, volume: VolumeId) -> bool {
        !self.config.trusts_clock
            && self.lock_holders.guard(process, volume, false, &mut None).is_some()
    }
}

impl Route {
    fn checks_locally(&self, shared: &Shared) -> bool {
        shared.config.trusts_clock && self.primary == Some(shared.config.node)
    }

    /// Guards a call that is about to be sent for the first time, if it may rely on a lock in another volume.
    pub(super) fn guard<L: RecoveryTable>(
        &self,
        pending: &mut Pending,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> Result<Option<Guarded>, NotYet> {
        // A logged write needs no guard, because the lock's next holder would wait for it (R9).
        // A read's reply is checked instead, unless the clock may stop.
        let (op, process) = (&pending.call.op, pending.call.caller.process);
        let needs_guard = pending.may_rely_on_locks()
            && pending.call.arrival == Arrival::Waiting
            && (is_change(op) || (is_read(op) && !shared.config.trusts_clock));
        let wait = &mut pending.guard_wait;
        let guard = || {
            shared.lock_holders.guard_after(
                pending.inspections_before,
                (process, writers.loan(&pending.call)),
                self.volume,
                is_change(op),
                &mut wait.last_lock,
            )
        };
        let Some(guard) = needs_guard.then(guard).flatten() else { return Ok(None) };
        if self.checks_locally(shared) {
            // The primary would turn it back within this turn, again and again.
            if shared.now >= shared.lock_holders.held_until(&guard) {
                return Err(NotYet);
            }
            let reliance = Reliance::Local(guard.clone().into());
            return Ok(Some(Guarded { guard, reliance, reading: None, held: None }));
        }
        let suspected = shared.lock_holders.suspected(&guard);
        let may_be_refused =
            shared.version < Version::V3 && !shared.config.trusts_clock && is_change(op);
        let longest = if may_be_refused { INSPECTION_WAIT_BEFORE_REFUSAL } else { INSPECTION_WAIT };
        let (holders, last_lock) = (&shared.lock_holders, wait.last_lock.unwrap_or_default());
        // A process needs an inspection for each change. One that makes many takes tags instead, as if it had the locks.
        let is_repeat = !suspected.is_empty()
            && shared.version >= Version::V3
            && holders.was_cleared(process, &suspected, last_lock);
        let has_tags = is_repeat
            && holders.have_notes(&suspected, self.volume)
            && holders.tags(&guard, self.volume, last_lock).is_ok();
        if !suspected.is_empty()
            && !has_tags
            && shared.now < *wait.inspected_by.get_or_insert(shared.now + longest)
        {
            for volume in suspected {
                writers.inspect(process, volume);
                for lender in holders.unchecked_lenders(&guard, volume, last_lock) {
                    writers.inspect_lender(process, lender, volume);
                }
            }
            if !is_repeat || !writers.lock_holders.is_inspected_often(process) {
                return Err(NotYet);
            }
        }
        if shared.version < Version::V3 {
            let mut guarded =
                Guarded { guard, reliance: Reliance::None, reading: None, held: None };
            self.set_deadline(&mut guarded, writers, shared);
            return Ok(Some(guarded));
        }
        match shared.lock_holders.tags(&guard, self.volume, wait.last_lock.unwrap_or_default()) {
            Ok(tags) => Ok(Some(Guarded {
                guard,
                reliance: Reliance::Tags(tags),
                reading: None,
                held: None,
            })),
            Err(missing) => {
                if shared.now >= wait.ask_at {
                    wait.ask_at = shared.now + ASK_INTERVAL;
                    shared.outputs.extend(missing.into_iter().map(Output::Wake));
                }
                Err(NotYet)
            }
        }
    }

    /// Brings a guard up to date before its call is resent. Returns whether the primary would now accept a call
    /// that it could not before.
    pub(super) fn refresh_guard<L: RecoveryTable>(
        &self,
        guarded: &mut Guarded,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> bool {
        match guarded.reliance {
            Reliance::Tags(_) => false,
            Reliance::Local(_) if self.checks_locally(shared) => false,
            _ if shared.version < Version::V3 => self.set_deadline(guarded, writers, shared),
            // The primary gives the call's earlier answer if it has one, and otherwise refuses it.
            _ => {
                guarded.reliance = Reliance::Tags(vec![Tag::void()]);
                false
            }
        }
    }

    /// At version 2, gives a call a deadline on the primary's clock. If this node's clock may stop, the locks'
    /// sessions must have been renewed since the reading, or a pause in between would go unnoticed.
    fn set_deadline<L: RecoveryTable>(
        &self,
        guarded: &mut Guarded,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> bool {
        let is_current = |it: &ClockReading| it.epoch == self.epoch;
        guarded.reading = guarded.reading.filter(is_current).or(self.reading.filter(is_current));
        let mut deadline = Instant::default();
        if let Some(ClockReading { time, arrived, .. }) = guarded.reading {
            let since = (!shared.config.trusts_clock).then_some(arrived);
            match shared.lock_holders.promise(&guarded.guard, since) {
                Ok(until) if until > arrived => {
                    writers.record_deadline(self.volume, until);
                    deadline = time + less_drift(until - arrived);
                }
                Ok(_) => {}
                Err(stale) => {
                    // Their renewals then wake this route, which would otherwise resend only at its next one.
                    _ = shared.lock_holders.await_renewals(&guarded.guard, arrived, self.volume);
                    shared.outputs.extend(stale.into_iter().map(Output::Wake));
                }
            }
        }
        let earlier = std::mem::replace(&mut guarded.reliance, Reliance::Until(deadline));
        matches!(earlier, Reliance::Until(it) if it == Instant::default() && it < deadline)
    }

    pub(super) fn send_call(&self, mut call: CallRequest, shared: &mut Shared) {
        assert!(!matches!(call.reliance, Reliance::Local(_)) || self.checks_locally(shared));
        let (is_by_holder, premise) = (call.is_by_holder, call.caller.premise);
        let until = match call.reliance {
            Reliance::Until(primary) => Some(Deadline { primary, causal: Instant::NEVER }),
            _ => None,
        };
        let request = match (&mut call.reliance, premise, until) {
            (Reliance::Tags(tags), ..) => {
                let tags = std::mem::take(tags);
                InSession::TaggedCall { call: call.into(), is_by_holder, premise, tags }
            }
            (_, Some(premise), _) => {
                InSession::CallOnPremise { call: call.into(), is_by_holder, until, premise }
            }
            (_, None, Some(until)) => InSession::GuardedCall { call, is_by_holder, until },
            (_, None, None) => InSession::Call(call),
        };
        self.tell(request, shared);
    }

    /// At version 2, a guest's read has only a deadline, and its primary's clock may have stopped too. So the reply
    /// is held until the locks' sessions have been renewed since it came. Returns any other reply.
    pub(super) fn hold_read(
        &mut self,
        mut reply: CallReply,
        shared: &mut Shared,
    ) -> Option<CallReply> {
        let read = self.sent.get_mut(&reply.request_id).filter(|it| is_read(&it.pending.call.op));
        let has_deadline = |it: &&mut Guarded| matches!(it.reliance, Reliance::Until(_));
        let guarded = read.and_then(|it| it.guard.as_mut()).filter(has_deadline);
        let Some(guarded) = guarded.filter(|_| !shared.config.trusts_clock) else {
            return Some(reply);
        };
        let grants = std::mem::take(&mut reply.grants);
        let (since, _) = guarded.held.get_or_insert((shared.now, reply.into()));
        if let Err(unasked) =
            shared.lock_holders.await_renewals(&guarded.guard, *since, self.volume)
        {
            shared.outputs.extend(unasked.into_iter().map(Output::Wake));
        }
        self.take_grants(grants, None, shared);
        None
    }

    /// Takes the held replies whose locks have outlasted them, and repeats the reads that cannot show that.
    pub(super) fn release_reads<L: RecoveryTable>(
        &mut self,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let is_held = |sent: &Sent| sent.guard.as_ref().is_some_and(|it| it.held.is_some());
        let held: Vec<_> = self.sent.iter().filter(|it| is_held(it.1)).map(|it| *it.0).collect();
        for id in held {
            let Some(sent) = self.sent.get_mut(&id) else { continue };
            let Some(Guarded { guard, held: Some((since, _)), .. }) = &sent.guard else { continue };
            let has_ended = shared.lock_holders.held_until(guard) == Instant::default();
            if shared.version >= Version::V3 || has_ended || shared.lock_holders.has_lost(guard) {
                let sent = self.sent.remove(&id).expect("it was just found");
                self.handle_revoked(sent, writers, shared);
            } else if let Err(unasked) =
                shared.lock_holders.await_renewals(guard, *since, self.volume)
            {
                shared.outputs.extend(unasked.into_iter().map(Output::Wake));
            } else if let Some((_, reply)) = sent.guard.take().and_then(|it| it.held) {
                self.handle_reply(*reply, writers, shared);
            }
        }
    }

    /// Takes the primary's refusal of a guarded call. Its lock may be lost, or only its tag may be old.
    pub(super) fn handle_revoked<L: RecoveryTable>(
        &mut self,
        mut sent: Sent,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let guarded = sent.guard.take();
        if let Some(Guarded { reliance: Reliance::Tags(tags), .. }) = &guarded {
            shared.lock_holders.forget_tags(tags, self.volume);
        }
        let mut pending = self.retire(sent, writers);
        // No fence would stop a change whose process has exited, or has been told of its loss meanwhile.
        let is_lost = guarded.is_none_or(|it| shared.lock_holders.has_lost(&it.guard));
        if pending.id.is_none()
            || (pending.call.op.mutates() && (is_lost || pending.is_abandoned(shared)))
        {
            self.fail(pending, EioCause::Fenced, writers, shared);
        } else {
            pending.guard_wait.ask_at = shared.now;
            self.queued.push_front(pending);
        }
        self.send_queued(writers, shared);
    }

    /// Has the tags of a change revoked, since its session has ended here and its primary may not know that.
    /// Until then no change of this route stops being in doubt, so no lock that it relies on is released.
    pub(super) fn doubt_guard(&mut self, sent: &mut Sent, shared: &mut Shared) {
        if let Some(Guarded { guard, reliance: Reliance::Tags(tags), .. }) =
            sent.guard.take_if(|_| sent.pending.call.op.mutates())
        {
            shared.lock_holders.forget_tags(&tags, self.volume);
            self.doubted_tags.extend(shared.lock_holders.doubt_tags(&guard, tags));
        }
    }

    /// Whether a change of an ended session may yet be made, however long ago that session has expired here.
    pub(super) fn has_doubted_tags(&mut self, shared: &Shared) -> bool {
        self.doubted_tags.retain(|&tag| shared.lock_holders.is_doubted(tag));
        !self.doubted_tags.is_empty()
    }

    /// Does what another route has [asked for](Output::Wake).
    pub fn wake<L: RecoveryTable>(&mut self, writers: &mut Writers<L>, shared: &mut Shared) {
        if shared.version < Version::V3 {
            self.renew_now(shared);
            self.release_reads(writers, shared);
        }
        self.ask_about_tags(shared);
        self.send_queued(writers, shared);
    }

    /// Asks the primary for the tags that other routes want, and withdraws those that they doubt.
    pub(super) fn ask_about_tags(&self, shared: &mut Shared) {
        // Until then it is not known whether every grant has survived the takeover.
        if !self.is_ready() {
            return;
        }
        let TagRequests { wanted, doubted, asked } =
            shared.lock_holders.take_tag_requests(self.volume);
        for note in doubted {
            self.tell(InSession::Withdraw(note), shared);
        }
        for (volume, files) in wanted {
            let asked = (shared.config.incarnation, asked);
            self.tell(InSession::WantTag { volume, files, asked }, shared);
        }
    }

    /// Takes a tag for the calls to `volume`. A session can outlive a daemon, whose numbers then mean nothing.
    pub(super) fn handle_tag(
        &self,
        volume: VolumeId,
        (note, files): (Position, LockedFiles),
        (incarnation, asked): Attempt,
        shared: &mut Shared,
    ) {
        if incarnation == shared.config.incarnation {
            shared.lock_holders.add_tag(Tag { volume: self.volume, note }, volume, files, asked);
            shared.outputs.push_back(Output::Wake(volume));
        }
    }
}
