//! Backpressure for large writes, so that they do not delay mail. The daemon passes every call
//! through here, by [`Engine::admit`].
//!
//! A record waits for all earlier records: in the engine, on the link and on the replica. If large
//! writes were admitted as they arrived, a few kilobytes of mail would often queue behind
//! megabytes. But a write that has not returned is not yet ordered with other processes' calls, so
//! it can wait here, where mail can pass it. Large writes enter the stream one *share* at a time,
//! with a turn of the engine between shares, and pause briefly after each small write. A write that
//! exceeds a share enters in [fragments](emberfs_types::Fragments).
//!
//! Invariants:
//! - A write is held back only while its caller is still waiting for it.
//! - No later call from the same process or open file passes a held write. So the lock that
//!   protects the write is released after it, even if the process is killed.
//! - One share enters between any two pauses, so mail cannot starve a heavy writer.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{
    Arrival, Call, CallId, Instant, Journal, Op, PageCacheRole, ProcessId, RecoveryTable,
    SharedArea, VolumeId,
};
use rustc_hash::FxHashMap;

use crate::Engine;

/// A share ends with the write, or the fragment, that takes it to this size.
const SHARE: usize = 64 << 10;

/// The pause after a small write. It is about the time that such a write takes to commit, with
/// nothing ahead of it and the journal in memory.
const PAUSE: Duration = Duration::from_micros(100);

/// The engine can produce shares faster than a link and a replica can take them, and mail would
/// wait behind the queue that results. So for this long after a small write, at most
/// [`SHARES_IN_FLIGHT`] shares may be uncommitted.
const THROTTLE_FOR: Duration = Duration::from_millis(100);
const SHARES_IN_FLIGHT: usize = 2;

/// That limit alone would tie throughput to the round trip. So shares may always enter at this
/// rate, which is 500 MB/s, however slow commits are.
const ENTRY_PER_BYTE: Duration = Duration::from_nanos(2);

/// A large message is not a stream, and can afford to wait for each share to commit. The journal's
/// batches then stay small. That holds until heavy writes are [`MESSAGE_SHARES`] ahead of 16 MB/s. Shares
/// may always enter at twice that rate, so a stream soon gets ahead.
const MESSAGE_PER_BYTE: Duration = Duration::from_nanos(64);
const MESSAGE_SHARES: usize = 32;

/// Distance delays a commit, but makes no queue. So a message's share that this node has flushed delays the next
/// for at most as long as a near commit takes (`journal/large-messages-at-a-distance.md`).
const NEAR_COMMIT: Duration = Duration::from_micros(400);
/// More uncommitted shares than this show that a link or a replica is slow, and not only far.
const MESSAGE_IN_FLIGHT: usize = 4;
/// Where commits are far slower than near ones, a message's shares grow until [`MESSAGE_IN_FLIGHT`] of them last a commit.
/// Mail then waits behind one for a small part of its own time. They grow at most this many times.
const GROWTH_MAX: u32 = 8;

/// The refill rate of each process's token bucket: 2 MB/s, or ten times what a mailbox process
/// writes. A process is a *heavy* writer while it is more than half a share ahead of that rate.
const LIGHT_PER_BYTE: Duration = Duration::from_nanos(500);

/// A write's record is sent within this time, even if no `fsync` follows.
const SENT_WITHIN: Duration = Duration::from_micros(500);

/// The bytes of the led volumes' records that are not yet committed, and those that this node has yet to flush.
pub(crate) struct Backlog {
    pub uncommitted: usize,
    pub unflushed: usize,
}

/// What enters next.
enum Admitted {
    Call(CallId, Call, PageCacheRole),
    /// Part of a write that is still held.
    Fragment(VolumeId, Bytes, Range<usize>),
}

struct Held {
    id: CallId,
    call: Call,
    role: PageCacheRole,
    /// How much of its data has entered in fragments.
    entered: usize,
}

/// Where heavy writes wait.
pub(crate) struct Admission {
    share: usize,
    /// For each process that has written, the time at which its token bucket will be full again.
    paid: FxHashMap<ProcessId, Instant>,
    /// Bounded by the threads that wait in the kernel and in the library.
    held: VecDeque<Held>,
    admitted: VecDeque<Admitted>,
    /// The end of the pause, if there has been one since the last share.
    pause_ends: Option<Instant>,
    throttle_ends: Instant,
    /// When the last share stops delaying the next one, even if it has not committed.
    share_ends: Instant,
    share_began: Instant,
    /// When the shares so far would have entered at [`MESSAGE_PER_BYTE`], and whether that was far off.
    shares_paid: Instant,
    is_stream: bool,
    /// How many times the usual size the last share could have.
    growth: u32,
    /// When the records of the last small write, and of the last heavy one, will have been sent.
    light_sent: Instant,
    share_sent: Instant,
}

impl Default for Admission {
    fn default() -> Self {
        Self::with_share(SHARE)
    }
}

impl Admission {
    fn with_share(share: usize) -> Self {
        let (paid, held, admitted, pause_ends, throttle_ends, share_ends) = Default::default();
        let (light_sent, share_sent, share_began) = Default::default();
        Self {
            share,
            paid,
            held,
            admitted,
            pause_ends,
            throttle_ends,
            share_ends,
            share_began,
            shares_paid: Instant::default(),
            is_stream: false,
            growth: 1,
            light_sent,
            share_sent,
        }
    }

    /// Takes a call, which comes out of [`Self::pop`] now or after [`Self::admit_share`].
    fn push(&mut self, id: CallId, call: Call, role: PageCacheRole, now: Instant) {
        let Call { caller, handle, .. } = &call;
        self.admit_all(|held| {
            held.caller.process == caller.process || (handle.is_some() && held.handle == *handle)
        });
        if let Op::Write(write) = &call.op {
            let allowance = LIGHT_PER_BYTE * (self.share / 2) as u32;
            let paid = self.paid.entry(caller.process).or_default();
            let owed = *paid - now + LIGHT_PER_BYTE * write.data.len() as u32;
            *paid = now + owed.min(4 * allowance);
            if owed < allowance {
                (self.throttle_ends, self.light_sent) = (now + THROTTLE_FOR, now + SENT_WITHIN);
                if self.held.is_empty() || self.pause_ends.is_none() {
                    self.pause_ends = Some(now + PAUSE);
                }
            } else if call.arrival == Arrival::Waiting {
                return self.held.push_back(Held { id, call, role, entered: 0 });
            } else {
                self.share_sent = now + SENT_WITHIN;
            }
        }
        self.admitted.push_back(Admitted::Call(id, call, role));
    }

    /// Admits the held writes of a process that has exited. The engine must get them before it
    /// learns of the exit.
    pub fn handle_exit(&mut self, process: ProcessId) {
        self.paid.remove(&process);
        self.admit_process(process);
    }

    /// Admits the held writes of a process.
    pub fn admit_process(&mut self, process: ProcessId) {
        self.admit_all(|held| held.caller.process == process);
    }

    fn admit_all(&mut self, wanted: impl Fn(&Call) -> bool) {
        while let Some(at) = self.held.iter().position(|held| wanted(&held.call)) {
            self.admitted
                .extend(self.held.remove(at).map(|it| Admitted::Call(it.id, it.call, it.role)));
        }
    }

    /// Brings the next share forward, if few enough bytes are on their way. `backlog` is called
    /// only if a write is held.
    pub fn look_ahead(&mut self, backlog: impl FnOnce() -> Backlog) {
        let Some(Backlog { uncommitted, unflushed }) = (!self.held.is_empty()).then(backlog) else {
            return;
        };
        let share = self.share * self.growth as usize;
        let limit = if self.is_stream { SHARES_IN_FLIGHT * self.share } else { share / 2 };
        if uncommitted < limit {
            self.share_ends = Instant::default();
        } else if unflushed < limit && uncommitted < MESSAGE_IN_FLIGHT * share {
            self.share_ends = self.share_ends.min(self.share_began + NEAR_COMMIT * self.growth);
        }
    }

    /// When the next share is due.
    pub fn deadline(&self) -> Instant {
        if self.held.is_empty() {
            return Instant::NEVER;
        }
        self.share_ends.max(self.pause_ends.unwrap_or_default())
    }

    /// Admits the next share, if it is due.
    fn admit_share(&mut self, now: Instant, commit_time: Duration) {
        if now < self.deadline() {
            return;
        }
        let fitting = commit_time.as_micros() / NEAR_COMMIT.as_micros() / MESSAGE_IN_FLIGHT as u128;
        let most = if self.is_stream { 1 } else { GROWTH_MAX };
        self.growth = fitting.clamp(1, most.into()) as u32;
        let mut bytes = 0;
        while bytes < self.share * self.growth as usize
            && let Some(mut held) = self.held.pop_front()
        {
            let Op::Write(write) = &held.call.op else { unreachable!("only writes are held") };
            let range = held.entered..write.data.len().min(held.entered + self.share);
            bytes += range.len();
            if range.end == write.data.len() {
                self.admitted.push_back(Admitted::Call(held.id, held.call, held.role));
            } else {
                held.entered = range.end;
                let (volume, data) = (held.call.file.volume, write.data.clone());
                self.admitted.push_back(Admitted::Fragment(volume, data, range));
                self.held.push_front(held);
            }
        }
        (self.pause_ends, self.share_began, self.share_sent) = (None, now, now + SENT_WITHIN);
        let message = MESSAGE_PER_BYTE * (MESSAGE_SHARES * self.share) as u32;
        let owed = self.shares_paid - now + MESSAGE_PER_BYTE * bytes as u32;
        (self.shares_paid, self.is_stream) = (now + owed.min(2 * message), owed > message);
        if now < self.throttle_ends {
            let per_byte = if self.is_stream { ENTRY_PER_BYTE } else { MESSAGE_PER_BYTE / 2 };
            self.share_ends = now + per_byte * bytes as u32;
        }
    }

    /// Whether the writes that are about to be sent are all those of heavy writers.
    pub fn is_bulk_only(&self, now: Instant) -> bool {
        self.light_sent < now && now < self.share_sent
    }

    fn pop(&mut self) -> Option<Admitted> {
        self.admitted.pop_front()
    }
}

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Takes a call as [`Self::handle_call_with_role`] does, unless it is a heavy write that must wait for its share.
    pub fn admit(&mut self, id: CallId, call: Call, role: PageCacheRole) {
        self.admission.push(id, call, role, self.shared.now);
        self.take_admitted();
    }

    /// When [`Self::admit_share`] next has anything to do.
    pub fn share_deadline(&self) -> Instant {
        self.admission.deadline()
    }

    /// Admits the next share of heavy writes, if it is due. It should follow the turn's other inputs.
    pub fn admit_share(&mut self) {
        self.admission.admit_share(self.shared.now, self.shared.commit_time.get());
        self.take_admitted();
    }

    pub(crate) fn look_ahead_for_shares(&mut self) {
        let (led, replicator) = (&self.primaries, &self.replicator);
        self.admission.look_ahead(|| Backlog {
            uncommitted: led.keys().map(|&it| replicator.uncommitted(it)).sum(),
            unflushed: led.keys().map(|&it| replicator.unflushed(it)).sum(),
        });
    }

    /// Uses another size of share, so that tests can treat small writes as large ones.
    pub fn set_share(&mut self, share: usize) {
        self.admission = Admission::with_share(share);
    }

    /// The processes whose writes wait for a share.
    pub fn throttled(&self) -> impl Iterator<Item = ProcessId> {
        self.admission.held.iter().map(|it| it.call.caller.process)
    }

    /// Takes a fragment of a write whose call is yet to come. It is of use only to a primary here.
    pub fn send_ahead(&mut self, volume: VolumeId, data: &Bytes, range: Range<usize>) {
        self.with_primary(volume, |primary, env| primary.send_ahead(data, range, env));
    }

    pub(crate) fn take_admitted(&mut self) {
        while let Some(admitted) = self.admission.pop() {
            match admitted {
                Admitted::Call(id, call, role) => self.handle_call_with_role(id, call, role),
                Admitted::Fragment(volume, data, range) => self.send_ahead(volume, &data, range),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::{Caller, Epoch, FileId, Handle, Write};

    use super::*;

    const LIGHT: usize = 8 << 10;
    /// Stands for a fragment, among callers.
    const FRAGMENT: u32 = u32::MAX;
    const START: Instant = Instant(1 << 40);

    fn process(pid: u32) -> ProcessId {
        ProcessId { pid, ..ProcessId::default() }
    }

    /// A call by a process, through a file that only it has open.
    fn call(pid: u32, op: Op) -> Call {
        let caller = Caller { process: process(pid), ..Caller::default() };
        let handle = Some(Handle(pid.into()));
        Call { caller, file: FileId::ROOT, handle, op, arrival: Arrival::Waiting }
    }

    fn write(pid: u32, len: usize) -> Call {
        let data = vec![0; len].into();
        call(pid, Op::Write(Write { offset: None, data, sync: false, drop_setid: false }))
    }

    /// The callers of what enters in a turn that brings `calls`.
    fn turn<const N: usize>(admission: &mut Admission, now: Instant, calls: [Call; N]) -> Vec<u32> {
        for call in calls {
            admission.push(CallId(0), call, PageCacheRole::Bypassed, now);
        }
        admission.admit_share(now, NEAR_COMMIT);
        let pid = |admitted| match admitted {
            Admitted::Call(_, call, _) => call.caller.process.pid,
            Admitted::Fragment(..) => FRAGMENT,
        };
        std::iter::from_fn(|| admission.pop()).map(pid).collect()
    }

    /// Heavy writes have been entering for a while.
    fn in_a_stream() -> Admission {
        let mut admission = Admission::default();
        for _ in 0..2 * MESSAGE_SHARES {
            assert_eq!(turn(&mut admission, START, [write(9, SHARE)]), [9]);
        }
        admission
    }

    #[test]
    fn beside_mail_each_share_of_a_large_message_waits_for_the_last_to_commit() {
        let (admission, now) = (&mut in_a_stream(), START + Duration::from_secs(1));
        assert_eq!(turn(admission, now, [write(1, 9 * SHARE), write(2, LIGHT)]), [2]);
        for (uncommitted, enters) in [(0, true), (SHARE, false), (LIGHT, true)] {
            admission.look_ahead(|| Backlog { uncommitted, unflushed: uncommitted });
            assert_eq!(turn(admission, now + PAUSE, []) == [FRAGMENT], enters);
        }
        assert_eq!(turn(admission, now + Duration::from_millis(3), []), [FRAGMENT]);
    }

    #[test]
    fn far_replicas_delay_a_large_message_no_longer_than_near_ones_unless_they_fall_behind() {
        let (admission, mut now) = (&mut Admission::default(), START + PAUSE);
        assert_eq!(turn(admission, START, [write(1, 9 * SHARE), write(2, LIGHT)]), [2]);
        for shares in 1..=MESSAGE_IN_FLIGHT {
            assert_eq!(turn(admission, now, []), [FRAGMENT]);
            admission.look_ahead(|| Backlog { uncommitted: shares * SHARE, unflushed: 0 });
            now = now + NEAR_COMMIT;
            assert_eq!(admission.deadline() == now, shares < MESSAGE_IN_FLIGHT);
        }
    }

    #[test]
    fn a_message_s_shares_grow_with_the_time_of_a_commit_and_a_stream_s_do_not() {
        let first_share = |mut admission: Admission, commit_ms| {
            admission.push(CallId(0), write(1, 15 * SHARE), PageCacheRole::Bypassed, START);
            admission.admit_share(START, Duration::from_millis(commit_ms));
            admission.admitted.len()
        };
        assert_eq!([0, 3, 7, 100].map(|it| first_share(Admission::default(), it)), [1, 1, 4, 8]);
        assert_eq!(first_share(in_a_stream(), 100), 1);
    }

    #[test]
    fn mail_passes_heavy_writes_which_then_enter_a_share_at_a_time() {
        let admission = &mut in_a_stream();
        assert_eq!(
            turn(admission, START, [write(1, SHARE), write(2, SHARE), write(3, LIGHT)]),
            [3]
        );
        assert_eq!(admission.deadline(), START + PAUSE);
        assert_eq!(turn(admission, START + PAUSE, []), [1]);
        let next = START + PAUSE + ENTRY_PER_BYTE * SHARE as u32;
        assert_eq!(admission.deadline(), next);
        assert_eq!(turn(admission, next, []), [2]);
        assert_eq!(admission.deadline(), Instant::NEVER);
    }

    #[test]
    fn beside_mail_shares_enter_as_fast_as_they_commit() {
        let admission = &mut in_a_stream();
        assert_eq!(turn(admission, START, [write(1, 9 * SHARE), write(2, LIGHT)]), [2]);
        for (uncommitted, enters) in [(0, true), (SHARE, true), (2 * SHARE, false), (SHARE, true)] {
            admission.look_ahead(|| Backlog { uncommitted, unflushed: uncommitted });
            assert_eq!(turn(admission, START + PAUSE, []) == [FRAGMENT], enters);
        }
    }

    #[test]
    fn mail_passes_between_the_fragments_of_a_large_write() {
        let admission = &mut Admission::default();
        assert_eq!(turn(admission, START, [write(1, 3 * SHARE), write(2, SHARE)]), [FRAGMENT]);
        assert_eq!(turn(admission, START, []), [FRAGMENT]);
        assert_eq!(turn(admission, START, [write(3, LIGHT)]), [3]);
        assert_eq!(turn(admission, START + PAUSE, []), [1]);
        assert_eq!(turn(admission, START + THROTTLE_FOR, []), [2]);
    }

    #[test]
    fn ceaseless_mail_does_not_starve_a_heavy_writer() {
        let admission = &mut Admission::default();
        assert_eq!(turn(admission, START, [write(1, SHARE), write(2, LIGHT)]), [2]);
        assert_eq!(turn(admission, START + PAUSE / 2, [write(3, LIGHT)]), [3]);
        assert_eq!(turn(admission, START + PAUSE, [write(4, LIGHT)]), [4, 1]);
    }

    #[test]
    fn many_small_writes_make_a_process_heavy_until_it_rests() {
        let admission = &mut Admission::default();
        assert_eq!(turn(admission, START, [0; 4].map(|_| write(1, LIGHT))), [1; 3]);
        let later = START + LIGHT_PER_BYTE * 2 * SHARE as u32;
        assert_eq!(turn(admission, later, [write(2, SHARE), write(1, LIGHT)]), [1, 1, 2]);
    }

    #[test]
    fn a_write_that_has_returned_is_never_held() {
        let logged = Call { arrival: Arrival::Logged(Epoch(1)), ..write(2, SHARE) };
        assert_eq!(turn(&mut Admission::default(), START, [write(1, LIGHT), logged]), [1, 2]);
    }

    #[test]
    fn a_heavy_writer_s_logged_writes_are_bulk_until_mail_comes() {
        let admission = &mut Admission::default();
        let logged = |_| Call { arrival: Arrival::Logged(Epoch(1)), ..write(1, LIGHT) };
        turn(admission, START, [0; 8].map(logged));
        let later = START + 2 * SENT_WITHIN;
        turn(admission, later, [0].map(logged));
        assert!(admission.is_bulk_only(later));
        turn(admission, later, [write(2, LIGHT)]);
        assert!(!admission.is_bulk_only(later));
    }

    #[test]
    fn a_held_write_enters_before_its_unlock_its_release_or_its_exit() {
        let admission = &mut Admission::default();
        let [one, two, three] = [1, 2, 3].map(|pid| write(pid, SHARE));
        assert_eq!(turn(admission, START, [one, two, three, write(4, LIGHT)]), [4]);
        let by_another_file = Call { handle: Some(Handle(9)), ..call(3, Op::Sync) };
        assert_eq!(turn(admission, START, [by_another_file]), [3, 3]);
        let release = Call { handle: Some(Handle(2)), ..call(0, Op::Release) };
        assert_eq!(turn(admission, START, [release]), [2, 0]);
        admission.handle_exit(process(1));
        assert_eq!(turn(admission, START, []), [1]);
    }
}
