//! A route's part in [keeping a call from outlasting a lock](crate::tags) in another volume.
//!
//! Such a call is *guarded*. It stays in the queue until it has what its primary needs in order to check the
//! lock. If the primary refuses it, it has changed nothing and goes back to the queue. So it fails alone, and
//! never ends the session.

use std::time::Duration;

use emberfs_types::{Arrival, Caller, EioCause, Instant, Position, RecoveryTable, VolumeId};

use super::barriers::is_change;
use super::calls::is_read;
use super::{Pending, Route, Sent};
use crate::callers::{Guard, Reliant, Serial, TagRequests};
use crate::fencing::Writers;
use crate::message::{Attempt, CallRequest, InSession};
use crate::tags::{LockedFiles, Reliance, Tag};
use crate::{Output, Shared};

/// How long a call waits for an inspection that may show that it relies on no lock. It is then
/// sent as if it did. A note would be quicker, but makes one volume's locks depend on another.
const INSPECTION_WAIT: Duration = Duration::from_millis(50);

/// How often a waiting call has other routes ask their primaries.
const ASK_INTERVAL: Duration = Duration::from_millis(50);

/// A queued call's progress towards being guarded.
#[derive(Debug, Default)]
pub(super) struct GuardWait {
    inspected_by: Option<Instant>,
    ask_at: Instant,
}

/// What a call was last sent with.
#[derive(Debug)]
pub(super) struct Guarded {
    guard: Guard,
    reliance: Reliance,
}

impl Guarded {
    pub fn reliance(&self) -> Reliance {
        self.reliance.clone()
    }
}

/// The call must stay in the queue.
pub(super) struct NotYet;

impl Shared {
    /// Whether a process's reads of a volume must be guarded, so that no shortcut or cache may answer them.
    pub fn must_guard_reads(&self, caller: &Caller, volume: VolumeId) -> bool {
        !self.config.trusts_clock && self.callers.guard(&Reliant::reader(caller, volume)).is_some()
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
        writers: &Writers<L>,
        shared: &mut Shared,
    ) -> Result<Option<Guarded>, NotYet> {
        // A logged write needs no guard, because the lock's next holder would wait for it (R9).
        // A read's reply is checked instead, unless the clock may stop.
        let op = &pending.call.op;
        let needs_guard = pending.may_rely_on_locks()
            && pending.call.arrival == Arrival::Waiting
            && (is_change(op) || (is_read(op) && !shared.config.trusts_clock));
        let guard = || shared.callers.guard(&writers.reliant(&pending.call, pending.serial));
        let Some(guard) = needs_guard.then(guard).flatten() else { return Ok(None) };
        if self.checks_locally(shared) {
            // The primary would turn it back within this turn, again and again.
            if shared.now >= shared.callers.held_until(&guard) {
                return Err(NotYet);
            }
            let reliance = Reliance::Local(guard.clone().into());
            return Ok(Some(Guarded { guard, reliance }));
        }
        let wait = &mut pending.guard_wait;
        let may_be_cleared = guard.is_suspected
            && shared.now < *wait.inspected_by.get_or_insert(shared.now + INSPECTION_WAIT);
        match shared.callers.tags(&guard, may_be_cleared) {
            Ok(tags) => Ok(Some(Guarded { guard, reliance: Reliance::Tags(tags) })),
            Err(missing) => {
                if guard.is_suspected {
                    shared.callers.inspect_for(&guard, shared.now, &mut shared.outputs);
                }
                if shared.now >= wait.ask_at && !missing.is_empty() {
                    wait.ask_at = shared.now + ASK_INTERVAL;
                    shared.outputs.extend(missing.into_iter().map(Output::Wake));
                }
                Err(NotYet)
            }
        }
    }

    /// Brings a guard up to date before its call is resent.
    pub(super) fn refresh_guard(&self, guarded: &mut Guarded, shared: &Shared) {
        if matches!(guarded.reliance, Reliance::Local(_)) && !self.checks_locally(shared) {
            // The primary gives the call's earlier answer if it has one, and otherwise refuses it.
            guarded.reliance = Reliance::Tags(vec![Tag::void()]);
        }
    }

    pub(super) fn send_call(&self, call: CallRequest, shared: &mut Shared) {
        assert!(!matches!(call.reliance, Reliance::Local(_)) || self.checks_locally(shared));
        self.tell(InSession::Call(call), shared);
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
            shared.callers.forget_tags(tags, self.volume);
        }
        let mut pending = self.retire(sent, writers);
        // No fence would stop a change whose process has exited, or has been told of its loss meanwhile.
        let is_lost = guarded.is_none_or(|it| shared.callers.has_lost(&it.guard));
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
            shared.callers.forget_tags(&tags, self.volume);
            self.doubted_tags.extend(shared.callers.doubt_tags(&guard, tags));
        }
    }

    /// Whether a change of an ended session may yet be made, however long ago that session has expired here.
    pub(super) fn has_doubted_tags(&mut self, shared: &Shared) -> bool {
        self.doubted_tags.retain(|&tag| shared.callers.is_doubted(tag));
        !self.doubted_tags.is_empty()
    }

    /// Does what another route has [asked for](Output::Wake).
    pub fn wake<L: RecoveryTable>(&mut self, writers: &mut Writers<L>, shared: &mut Shared) {
        self.ask_about_tags(shared);
        self.send_queued(writers, shared);
    }

    /// Asks the primary for the tags that other routes want, and withdraws those that they doubt.
    pub(super) fn ask_about_tags(&self, shared: &mut Shared) {
        // Until then it is not known whether every grant has survived the takeover.
        if !self.is_ready() {
            return;
        }
        let TagRequests { wanted, doubted, asked } = shared.callers.take_tag_requests(self.volume);
        for note in doubted {
            self.tell(InSession::Withdraw(note), shared);
        }
        for (volume, files) in wanted {
            let asked = (shared.config.incarnation, asked.0);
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
            shared.callers.add_tag(Tag { volume: self.volume, note }, volume, files, Serial(asked));
            shared.outputs.push_back(Output::Wake(volume));
        }
    }
}
