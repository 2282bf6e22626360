//! Requests that may rest on a size that the kernel has wrong, and replies that it would misread.

use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use emberfs_types::{
    Answer, CALL_DEADLINE, Call, CallId, EioCause, Errno, Instant, LEASE_TERM, Op, Reply, Role,
};

use super::{Awaits, Session, Unanswered};
use crate::blinding::BLIND;
use crate::device::Parcel;
use crate::encode::Shape;
use crate::guards::{MARGIN, now};
use crate::intent::{self, AT_ITS_WORD, Intent};
use crate::memory::Watches;
use crate::warden::{InHand, Order};

/// A deferred answer waits until this long after its volume's watches have run out, which is when
/// the engine fails calls too (R11). But it always waits for the second.
const PATIENCE: Duration = CALL_DEADLINE.saturating_sub(LEASE_TERM);
const PATIENCE_MIN: Duration = Duration::from_millis(900);

impl Session {
    /// Must be shown each call before the engine is. Gives the call to make, unless it has been
    /// refused or is to come from [`Self::hear_warden`].
    pub fn vet(&mut self, id: CallId, call: Call, watches: &impl Watches) -> Option<Call> {
        let Unanswered { role, awaits, .. } = &self.unanswered[&id];
        match (awaits, &call.op) {
            // It could be made, but its descriptor's offset would be nonsense.
            (Awaits::Write { end, .. }, Op::Write(write))
                if *end == BLIND + write.data.len() as u64 =>
            {
                self.refuse_expiring(id)
            }
            (_, Op::SetAttr(change)) if change.size == Some(BLIND) => self.refuse_expiring(id),
            (Awaits::Resize { is_suspect: true, .. }, _) => self.inspect(id),
            // Only of a watched file does the engine know whether the kernel may be wrong.
            _ if *role == Role::MayAppend && !watches.covers(call.file) => self.inspect(id),
            _ => Some(call),
        }
    }

    fn refuse_expiring(&mut self, id: CallId) -> Option<Call> {
        let Unanswered { file, tid, .. } = self.unanswered[&id];
        self.reply(id, Err(EioCause::LeaseExpiring.report(file, tid)))
    }

    /// Finds out what a write or a truncation means, and gives it if that could be done at once.
    pub(super) fn inspect(&mut self, id: CallId) -> Option<Call> {
        let tid = self.unanswered[&id].tid;
        let intent = intent::glance(tid);
        if intent.is_none() && self.memory.order(Order::Inspect { tid, call: id.0 }) {
            return None;
        }
        self.take_as(id, intent.unwrap_or(AT_ITS_WORD))
    }

    /// Takes the warden's reports. A call that waited for one is to be made now, and then this.
    pub fn hear_warden(&mut self) -> Option<(CallId, Call)> {
        loop {
            let (id, intent) = self.memory.hear_warden()?;
            if let Some(call) = self.take_as(CallId(id), intent) {
                return Some((CallId(id), call));
            }
        }
    }

    fn take_as(&mut self, id: CallId, intent: Intent) -> Option<Call> {
        let request = self.unanswered.get_mut(&id).expect("it waits to be inspected");
        request.role = Role::Plain;
        match (&mut request.awaits, intent.appends) {
            (Awaits::Resize { call, is_suspect }, _) if !intent.is_asynchronous => {
                *is_suspect = false;
                Some(call.clone())
            }
            (Awaits::Write { call, .. }, Some(appends)) => {
                if let Op::Write(write) = &mut call.op {
                    write.offset.take_if(|_| appends);
                }
                Some(call.clone())
            }
            _ => self.reply(id, Err(Errno::EAGAIN)),
        }
    }

    /// If an answer cannot be given yet, until when it may wait.
    pub(super) fn must_wait(&mut self, id: CallId, answer: &Answer) -> Option<Instant> {
        let Unanswered { unique, file, ref awaits, .. } = self.unanswered[&id];
        let (file, waits) = match (awaits, answer.as_ref().ok()?) {
            // The kernel goes on to use its size: for the offset, or to tell data from padding.
            (Awaits::Seek | Awaits::Pages(_), _) if self.memory.is_guarded(file) => {
                let waits = self.memory.may_be_blind(file) || {
                    let device = self.device.as_fd().as_raw_fd();
                    self.memory.order(Order::Replying(InHand { file, unique, device }));
                    self.memory.may_be_blind(file)
                };
                (file, waits)
            }
            // An open cannot be taken back.
            (Awaits::Step(..), _) => return None,
            // Whoever has had an answer about an open file must be able to append to it.
            (Awaits::Write { .. } | Awaits::Refresh(_) | Awaits::Reply(Shape::Data), _) => {
                (file, self.memory.may_be_blind(file))
            }
            // It would give the kernel a size to keep.
            (_, &Reply::Found(file, _)) => (file, self.memory.lapsing(file).is_some()),
            _ => return None,
        };
        let deadline = waits.then(|| self.memory.lapsing(file).unwrap_or_default())?;
        Some((deadline + MARGIN + PATIENCE).max(now() + PATIENCE_MIN))
    }

    /// Keeps the warden from blinding the files that are still watched, and gives the answers that
    /// have waited for that. Returns when this must next be called, and the calls to make again.
    pub fn tend(&mut self, now: Instant, watches: &impl Watches) -> (Instant, Vec<(CallId, Call)>) {
        let awaited: Vec<_> = self.deferred.iter().map(|it| self.unanswered[&it.0].file).collect();
        let (mut next, mut again) = (self.memory.tend(now, &awaited, watches), Vec::new());
        for (id, answer, until) in std::mem::take(&mut self.deferred) {
            let waits = self.must_wait(id, &answer).is_some();
            if waits && now < until {
                next = next.min(until);
                self.deferred.push((id, answer, until));
                continue;
            }
            // The kernel would keep these, and the file may have changed meanwhile.
            if !waits
                && let Awaits::Pages(call) | Awaits::Look(call, _) = &self.unanswered[&id].awaits
            {
                again.push((id, call.clone()));
                next = now;
                continue;
            }
            let is_made = matches!(answer, Ok(Reply::Written { .. } | Reply::Done));
            let further =
                if waits && !is_made { self.refuse_expiring(id) } else { self.reply(id, answer) };
            assert!(further.is_none(), "no step of an open is deferred");
            self.parcels().for_each(Parcel::deliver);
        }
        (next, again)
    }
}
