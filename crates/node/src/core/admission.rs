//! Gives mail the right of way over heavy writers.
//!
//! A record waits for all that is before it: on the core, on the link and on the replica. If heavy
//! writes were taken as they came, a few kilobytes of mail would often be behind megabytes. But a
//! write that has not returned is in no order with anyone else's calls, so it can wait here instead,
//! where mail can pass it. Heavy writes enter the stream a *share* at a time, with a turn of the core
//! between shares, and none enters for a moment after a light one.
//!
//! Invariants:
//! - Only a write whose caller is still waiting is held back.
//! - Nothing passes it that comes from its process or through its open file. So a lock that it was
//!   made under outlasts it, even if the process is killed.
//! - A share enters between any two pauses, so mail cannot starve a heavy writer.

use std::collections::VecDeque;
use std::time::Duration;

use emberfs_types::{Arrival, Call, CallId, Instant, Op, ProcessId};
use rustc_hash::FxHashMap;

/// A share ends with the write that takes it to this size.
const SHARE: usize = 64 << 10;
/// About as long as a light write takes to commit, if its way is clear and the journal is in memory.
const PAUSE: Duration = Duration::from_micros(100);

/// A process is heavy while it is this far ahead of a byte every so often, which is 2 MB/s: ten
/// times what a mailbox process writes.
const ALLOWANCE: Duration = Duration::from_millis(16);
const PER_BYTE: Duration = Duration::from_nanos(500);

#[derive(Default)]
pub struct Admission {
    /// When each process that has written will have paid for it.
    paid: FxHashMap<ProcessId, Instant>,
    /// Bounded by the threads that wait in the kernel and in the library.
    held: VecDeque<(CallId, Call)>,
    admitted: VecDeque<(CallId, Call)>,
    /// The end of the pause, if there has been one since the last share.
    pause_ends: Option<Instant>,
}

impl Admission {
    /// Takes a call, which comes out of [`Self::pop`] now or after [`Self::admit_share`].
    pub fn push(&mut self, id: CallId, call: Call, now: Instant) {
        let Call { caller, handle, .. } = &call;
        self.admit_all(|held| {
            held.caller.process == caller.process || (handle.is_some() && held.handle == *handle)
        });
        if let Op::Write(write) = &call.op {
            let paid = self.paid.entry(caller.process).or_default();
            let owed = *paid - now + PER_BYTE * write.data.len() as u32;
            *paid = now + owed.min(4 * ALLOWANCE);
            if owed <= ALLOWANCE {
                if self.held.is_empty() || self.pause_ends.is_none() {
                    self.pause_ends = Some(now + PAUSE);
                }
            } else if call.arrival == Arrival::Waiting {
                return self.held.push_back((id, call));
            }
        }
        self.admitted.push_back((id, call));
    }

    /// Admits what a process that has exited left here. The engine must have that before the news.
    pub fn handle_exit(&mut self, process: ProcessId) {
        self.paid.remove(&process);
        self.admit_all(|held| held.caller.process == process);
    }

    fn admit_all(&mut self, wanted: impl Fn(&Call) -> bool) {
        while let Some(at) = self.held.iter().position(|(_, held)| wanted(held)) {
            self.admitted.extend(self.held.remove(at));
        }
    }

    /// When the next share is due.
    pub fn deadline(&self) -> Instant {
        if self.held.is_empty() { Instant::NEVER } else { self.pause_ends.unwrap_or_default() }
    }

    /// Admits the next share, if it is due.
    pub fn admit_share(&mut self, now: Instant) {
        let mut bytes = 0;
        while bytes < SHARE && self.deadline() <= now {
            let (id, call) = self.held.pop_front().expect("something is due");
            if let Op::Write(write) = &call.op {
                bytes += write.data.len();
            }
            self.admitted.push_back((id, call));
            self.pause_ends = None;
        }
    }

    /// The next call for the engine.
    pub fn pop(&mut self) -> Option<(CallId, Call)> {
        self.admitted.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::{Caller, Epoch, FileId, Handle, Write};

    use super::*;

    const LIGHT: usize = 8 << 10;
    const START: Instant = Instant(1 << 40);

    fn process(pid: u32) -> ProcessId {
        ProcessId { pid, ..ProcessId::default() }
    }

    /// A call by a process, through a file that only it has open.
    fn call(pid: u32, op: Op) -> Call {
        let caller = Caller { process: process(pid), uid: 0, gid: 0, groups: None };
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
            admission.push(CallId(0), call, now);
        }
        admission.admit_share(now);
        std::iter::from_fn(|| admission.pop()).map(|(_, call)| call.caller.process.pid).collect()
    }

    #[test]
    fn mail_passes_heavy_writes_which_then_enter_a_share_at_a_time() {
        let admission = &mut Admission::default();
        assert_eq!(
            turn(admission, START, [write(1, SHARE), write(2, SHARE), write(3, LIGHT)]),
            [3]
        );
        assert_eq!(admission.deadline(), START + PAUSE);
        assert_eq!(turn(admission, START + PAUSE, []), [1]);
        assert_eq!(turn(admission, START + PAUSE, []), [2]);
        assert_eq!(admission.deadline(), Instant::NEVER);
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
        let later = START + 4 * ALLOWANCE;
        assert_eq!(turn(admission, later, [write(2, SHARE), write(1, LIGHT)]), [1, 1, 2]);
    }

    #[test]
    fn a_write_that_has_returned_is_never_held() {
        let logged = Call { arrival: Arrival::Logged(Epoch(1)), ..write(2, SHARE) };
        assert_eq!(turn(&mut Admission::default(), START, [write(1, LIGHT), logged]), [1, 2]);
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
