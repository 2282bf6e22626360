//! Keeps the kernel's queue for a hot file moving.
//!
//! Appends and fsyncs of one file pass the inode's lock one at a time. A thread that gives the lock
//! up wakes the first in line, and often comes straight back for it. If the lock has been promised
//! to the first, the other spins until that one has taken it. But the scheduler may have put the
//! first behind the spinner, and then the whole queue stands for a time slice.
//!
//! The spin ends if anything else wants the processor. So when a queue falls silent, and its last
//! caller is still running, a thread of ours *nudges* it: goes to its processor, and leaves again.
//!
//! Only time depends on any of this. Nothing is done to the caller itself.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;
use std::{fs, io, thread};

use emberfs_types::{CallId, FileId, Instant};
use rustc_hash::FxHashMap;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::sys;

/// A caller that was queued is heard from this soon after the answer to the one before it.
const PROMPTLY: Duration = Duration::from_micros(150);
/// How long after an answer its caller is nudged. The second time is for one that was slow to wake.
const SILENCES: [Duration; 2] = [PROMPTLY, Duration::from_micros(600)];
/// How long after the last sign of a queue it is taken to be there.
const MEMORY: Duration = Duration::from_millis(50);
/// The shortest time slice. A thread that has it is run as soon as it arrives on a processor.
const SLICE: Duration = Duration::from_micros(100);
/// More nudges than this would come too late, and are dropped.
const NUDGES_MAX: usize = 4;

/// The files that have an append or an fsync unanswered, have just had one, or have a queue.
#[derive(Debug, Default)]
pub struct Queues(FxHashMap<FileId, Turn>);

/// The last call that has had a file's lock.
#[derive(Debug)]
struct Turn {
    call: CallId,
    tid: u32,
    answered: Instant,
    nudges: usize,
    queued_until: Instant,
}

impl Queues {
    /// Notes an append or an fsync.
    pub fn asked(&mut self, file: FileId, call: CallId, tid: u32, now: Instant) {
        let queued_until = match self.0.get(&file) {
            Some(last) if last.tid != tid && now - last.answered < PROMPTLY => now + MEMORY,
            Some(last) => last.queued_until,
            None => Instant::default(),
        };
        self.0.insert(file, Turn { call, tid, answered: Instant::NEVER, nudges: 0, queued_until });
    }

    /// Notes the answer to a call of any kind.
    pub fn answered(&mut self, file: FileId, call: CallId, now: impl FnOnce() -> Instant) {
        if let Some(turn) = self.0.get_mut(&file).filter(|turn| turn.call == call) {
            turn.answered = now();
        }
    }

    /// Gives `nudge` the last caller of each queue that is silent. Returns when to look again.
    pub fn tend(&mut self, now: Instant, mut nudge: impl FnMut(u32)) -> Instant {
        let mut next = Instant::NEVER;
        self.0.retain(|_, turn| {
            let has_queue = now < turn.queued_until;
            if has_queue && turn.nudge_at() <= now {
                nudge(turn.tid);
                turn.nudges += 1;
            }
            if has_queue {
                next = next.min(turn.nudge_at());
            }
            has_queue || now - turn.answered < PROMPTLY
        });
        next
    }
}

impl Turn {
    fn nudge_at(&self) -> Instant {
        let silence = SILENCES.get(self.nudges).filter(|_| self.answered != Instant::NEVER);
        silence.map_or(Instant::NEVER, |&silence| self.answered + silence)
    }
}

/// The thread that nudges. It is not the core, since reading about a caller can wait for the core.
#[derive(Debug)]
pub struct Nudger(SyncSender<u32>);

impl Nudger {
    pub fn start() -> io::Result<Self> {
        let (sender, tids) = sync_channel(NUDGES_MAX);
        thread::Builder::new().name("nudger".into()).spawn(move || {
            sys::ask_for_slice(SLICE);
            for tid in tids {
                _ = running_on(tid).map(visit);
            }
        })?;
        Ok(Self(sender))
    }

    pub fn nudge(&self, tid: u32) {
        _ = self.0.try_send(tid);
    }
}

/// The processor of a thread, unless that is asleep or gone.
fn running_on(tid: u32) -> Option<usize> {
    const STATE_TO_PROCESSOR: usize = 36;
    let stat = fs::read(format!("/proc/{tid}/task/{tid}/stat")).ok()?;
    let after_name = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
    let mut fields = after_name.strip_prefix(" R ")?.split(' ');
    fields.nth(STATE_TO_PROCESSOR - 1)?.parse().ok()
}

/// Runs on a processor for a moment, if the daemon may use it.
fn visit(processor: usize) -> io::Result<()> {
    let (allowed, mut only) = (sched_getaffinity(None)?, CpuSet::new());
    if processor < CpuSet::MAX_CPU && allowed.is_set(processor) {
        only.set(processor);
        sched_setaffinity(None, &only)?;
        sched_setaffinity(None, &allowed)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rustix::thread::{gettid, sched_getcpu};

    use super::*;

    /// The nudges, by time and thread, for calls that come at these µs and are answered at once.
    fn nudges(calls: &[(u64, u32)]) -> Vec<(u64, u32)> {
        let (mut queues, mut nudges) = (Queues::default(), Vec::new());
        for micros in (0..100_000).step_by(50) {
            let now = Instant::default() + Duration::from_micros(micros);
            for &(_, tid) in calls.iter().filter(|&&(at, _)| at == micros) {
                queues.asked(FileId::ROOT, CallId(micros), tid, now);
                queues.answered(FileId::ROOT, CallId(micros), || now);
            }
            queues.tend(now, |tid| nudges.push((micros, tid)));
        }
        assert!(queues.0.is_empty());
        nudges
    }

    #[test]
    fn the_last_caller_of_a_silent_queue_is_nudged_twice() {
        assert_eq!(nudges(&[(0, 1), (100, 2), (200, 3)]), [(350, 3), (800, 3)]);
    }

    #[test]
    fn a_queue_is_remembered_through_a_silence() {
        assert_eq!(nudges(&[(0, 1), (100, 2), (5000, 3)])[2..], [(5150, 3), (5600, 3)]);
    }

    #[test]
    fn callers_that_did_not_queue_are_left_alone() {
        assert_eq!(nudges(&[(0, 1), (50, 1), (1000, 2), (1050, 2)]), []);
    }

    #[test]
    fn a_running_thread_is_found_whatever_it_is_called() {
        let find = || {
            let (here, mut only) = (sched_getcpu(), CpuSet::new());
            only.set(here);
            sched_setaffinity(None, &only).unwrap();
            assert_eq!(running_on(gettid().as_raw_pid().cast_unsigned()), Some(here));
        };
        thread::Builder::new().name("a) S 1 (b".into()).spawn(find).unwrap().join().unwrap();
    }
}
