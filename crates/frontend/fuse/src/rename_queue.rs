//! Keeps a rename that has met one fault from waiting out a younger rename's deadline for a second (R11).
//!
//! Renames between directories take one lock of the mount, and no signal or reply ends a wait for it. If a step of a
//! rename is answered late, a younger rename may have taken that lock meanwhile. So when the older one's time
//! is up, and it is still in the kernel, the younger ones' requests are [abandoned](crate::inode_queues).
//!
//! The older one may also have spent the first fault asleep for that lock. Every rename makes a request before it
//! sleeps there, so its last one shows its age. If the queue then drains slowly, the engine has forgotten that fault by
//! the rename's turn. So a sleeper's own request is abandoned too, if it meets a second fault.
//!
//! A lookup does not say that it belongs to a rename. A thread is inspected only once a request is late.

use std::time::Duration;

use emberfs_types::{
    CALL_DEADLINE, CallId, FileId, Instant, LATE, ShardId, TIMING, VolumeId, WAIT_MAX,
};
use rustc_hash::FxHashMap;

use crate::abi::opcode;

/// How long a request may take while it holds up a rename that has no time left. A busy machine can explain less.
const STALLED: Duration = LATE.saturating_mul(2);
/// The same, once one has been abandoned.
const GRACE: Duration = Duration::from_millis(50);
/// A thread that has made no request for this long after a step is inspected. Few that only poll rest so long.
const VANISHED: Duration = Duration::from_secs(2);

/// The requests that may hold the lock, each with a `T`, and the renames that may be waiting for it.
#[derive(Debug)]
pub struct RenameQueue<T> {
    unanswered: FxHashMap<CallId, Request<T>>,
    /// The threads whose rename has had a late reply, or has been found asleep.
    delayed: FxHashMap<u32, Delayed>,
    /// The other threads whose last request was a step, and when that arrived.
    between_steps: FxHashMap<u32, Instant>,
    /// When those were last gone through.
    swept: Instant,
    /// Until when renames may still be asleep behind a late request that has been answered.
    sweeps_until: Instant,
    /// Until when requests get only [`GRACE`].
    drains_until: Instant,
}

#[derive(Clone, Copy, Debug)]
struct Delayed {
    began: Instant,
    has_slept: bool,
}

#[derive(Debug)]
struct Request<T> {
    tid: u32,
    file: FileId,
    arrived: Instant,
    /// When it is abandoned for the sake of its own rename.
    deadline: Instant,
    is_step: bool,
    holder: T,
}

impl<T> Default for RenameQueue<T> {
    fn default() -> Self {
        Self {
            unanswered: FxHashMap::default(),
            delayed: FxHashMap::default(),
            between_steps: FxHashMap::default(),
            swept: Instant::default(),
            sweeps_until: Instant::default(),
            drains_until: Instant::default(),
        }
    }
}

impl<T> RenameQueue<T> {
    pub fn note_request(
        &mut self,
        id: CallId,
        file: FileId,
        tid: u32,
        (opcode, holder): (u32, T),
        arrived: Instant,
    ) {
        let is_step = matches!(opcode, opcode::LOOKUP | opcode::GETATTR);
        self.between_steps.remove(&tid);
        // The engine's own timeout comes first, if it knows of the sleep, since a cancellation may spare a fence.
        let sleeper = self
            .delayed
            .get(&tid)
            .filter(|it| it.has_slept && arrived < it.began + TIMING.promised_wait());
        let deadline =
            sleeper.map_or(Instant::NEVER, |it| (it.began + WAIT_MAX).max(arrived + STALLED));
        if !is_step {
            self.delayed.remove(&tid);
        }
        if is_step || matches!(opcode, opcode::RENAME | opcode::RENAME2) {
            self.unanswered.insert(id, Request { tid, file, arrived, deadline, is_step, holder });
        }
    }

    pub fn note_reply(&mut self, id: CallId, now: Instant, is_renaming: impl FnOnce(u32) -> bool) {
        let Some(Request { tid, arrived, is_step, .. }) = self.unanswered.remove(&id) else {
            return;
        };
        let is_late = now >= arrived + LATE;
        if is_late {
            self.sweeps_until = now + VANISHED;
        }
        if !is_step {
            return;
        } else if !is_late {
            self.between_steps.insert(tid, arrived);
        } else if is_renaming(tid) {
            self.delayed.entry(tid).or_insert(Delayed { began: arrived, has_slept: false });
        }
        if now >= self.swept + TIMING.promised_wait() {
            self.forget_steps(now);
        }
    }

    fn forget_steps(&mut self, now: Instant) {
        self.swept = now;
        self.between_steps.retain(|_, arrived| now < *arrived + TIMING.promised_wait());
    }

    /// Finds the renames that have long been asleep in the kernel.
    fn find_sleepers(&mut self, now: Instant, is_renaming: impl Fn(u32) -> bool) {
        self.forget_steps(now);
        let vanished = self.between_steps.extract_if(|_, arrived| now >= *arrived + VANISHED);
        for (tid, arrived) in vanished.filter(|&(tid, _)| is_renaming(tid)) {
            // The rename ahead may be as old. Its cancellation then gets time to end it without a fence.
            self.delayed.entry(tid).or_insert(Delayed { began: arrived + GRACE, has_slept: true });
        }
    }

    /// Forgets the renames' waits if a request that may hold the lock only waits its turn at the primary.
    pub fn excuse(&mut self, shard: ShardId, moved_at: impl Fn(VolumeId) -> Instant) {
        let mut latest = None;
        for it in self.unanswered.values_mut().filter(|it| ShardId::of(it.file.volume) == shard) {
            let moved = moved_at(it.file.volume);
            if it.arrived + LATE <= moved {
                (it.arrived, it.deadline, latest) =
                    (moved, Instant::NEVER, latest.max(Some(moved)));
            }
        }
        if let Some(moved) = latest {
            self.delayed.values_mut().for_each(|it| it.began = it.began.max(moved));
            self.between_steps.values_mut().for_each(|it| *it = moved.max(*it));
        }
    }

    /// The calls of a shard that must be abandoned now, and when to ask again.
    pub fn overdue(
        &mut self,
        shard: ShardId,
        now: Instant,
        is_renaming: impl Fn(u32) -> bool,
    ) -> (Vec<(CallId, FileId, T)>, Instant) {
        self.delayed.retain(|_, it| now < it.began + TIMING.promised_wait());
        let is_ours = |it: &Request<T>| ShardId::of(it.file.volume) == shard;
        let Some(first) =
            self.unanswered.values().filter(|it| is_ours(it)).map(|it| it.arrived).min()
        else {
            return (Vec::new(), Instant::NEVER);
        };
        if now >= self.swept + LATE && (now >= first + LATE || now < self.sweeps_until) {
            self.find_sleepers(now, &is_renaming);
        }
        let Self { unanswered, delayed, drains_until, .. } = self;
        let due = first + if delayed.is_empty() { LATE } else { GRACE };
        let is_held_up = |(&tid, rename): (&u32, &Delayed)| {
            now >= rename.began + CALL_DEADLINE
                && unanswered.values().all(|it| it.tid != tid)
                && is_renaming(tid)
        };
        if now < due {
            return (Vec::new(), due);
        }
        let is_any_held_up = delayed.iter().any(is_held_up);
        let limit = if now < *drains_until { GRACE } else { STALLED };
        let holds_up =
            |it: &Request<T>| is_any_held_up && now >= it.arrived + limit && is_renaming(it.tid);
        let is_out_of_time = |it: &Request<T>| now >= it.deadline && is_renaming(it.tid);
        let overdue: Vec<_> = unanswered
            .extract_if(|_, it| is_ours(it) && (holds_up(it) || is_out_of_time(it)))
            .map(|(id, it)| (id, it.file, it.holder))
            .collect();
        if !overdue.is_empty() {
            *drains_until = now + STALLED;
        }
        (overdue, now + GRACE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLDER: u32 = 1;
    const YOUNGER: u32 = 2;

    /// The older thread's lookup takes 3 s. The younger one's comes 1.4 s after it, and gets no answer.
    /// Gives the older one's age when that is abandoned.
    fn abandoned_after(renaming: &[u32], olders_next: Option<u32>) -> Option<Duration> {
        let (mut queue, began) = (RenameQueue::default(), Instant::default());
        let is_renaming = |tid| renaming.contains(&tid);
        let at = |millis| began + Duration::from_millis(millis);
        queue.note_request(CallId(1), FileId::ROOT, OLDER, (opcode::LOOKUP, ()), began);
        queue.note_request(CallId(2), FileId::ROOT, YOUNGER, (opcode::LOOKUP, ()), at(1400));
        let mut now = at(3000);
        queue.note_reply(CallId(1), now, is_renaming);
        if let Some(opcode) = olders_next {
            queue.note_request(CallId(3), FileId::ROOT, OLDER, (opcode, ()), now);
        }
        while now < at(6000) {
            let (overdue, due) = queue.overdue(ShardId::FIRST, now, is_renaming);
            if !overdue.is_empty() {
                assert_eq!(overdue, [(CallId(2), FileId::ROOT, ())]);
                return Some(now - began);
            }
            now = due;
        }
        None
    }

    #[test]
    fn two_queued_renames_have_five_seconds_each_if_the_younger_goes_first() {
        let age = abandoned_after(&[OLDER, YOUNGER], None).unwrap();
        assert!((CALL_DEADLINE..=CALL_DEADLINE + GRACE).contains(&age), "{age:?}");
    }

    /// J15c. Nothing else ends the older one's wait for the lock.
    #[test]
    #[should_panic(expected = "the younger has failed early")]
    fn known_bug_a_rename_that_holds_up_an_older_one_has_its_own_deadline() {
        let due = Duration::from_millis(1400) + CALL_DEADLINE;
        let failed = abandoned_after(&[OLDER, YOUNGER], None);
        assert!(failed.is_none_or(|it| it >= due), "the younger has failed early");
    }

    #[test]
    fn a_rename_that_is_merely_slow_is_abandoned_only_behind_one_that_has_stalled() {
        let mut queue = RenameQueue::default();
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        queue.note_request(CallId(1), FileId::ROOT, OLDER, (opcode::LOOKUP, ()), at(0));
        queue.note_reply(CallId(1), at(3000), |_| true);
        for (tid, arrived, abandoned) in [(2, 4200, 4700), (3, 4700, 4750)] {
            queue.note_request(
                CallId(tid.into()),
                FileId::ROOT,
                tid,
                (opcode::RENAME, ()),
                at(arrived),
            );
            let counts = [abandoned - 1, abandoned]
                .map(|it| queue.overdue(ShardId::FIRST, at(it), |_| true).0.len());
            assert_eq!(counts, [0, 1]);
        }
    }

    /// The older rename's step is answered at once, and it then sleeps. The request that holds it up comes
    /// after 3 s. Gives the older one's age when that is abandoned.
    fn sleeper_is_freed_after(opcode: u32, renaming: &[u32]) -> Option<Duration> {
        let mut queue = RenameQueue::default();
        let is_renaming = |tid| renaming.contains(&tid);
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        queue.note_request(CallId(1), FileId::ROOT, OLDER, (opcode::GETATTR, ()), at(0));
        queue.note_reply(CallId(1), at(1), is_renaming);
        queue.note_request(CallId(2), FileId::ROOT, YOUNGER, (opcode, ()), at(3000));
        let is_freed = |&now: &_| !queue.overdue(ShardId::FIRST, now, is_renaming).0.is_empty();
        (3000..7000).map(at).find(is_freed).map(|now| now - at(0))
    }

    #[test]
    fn a_rename_that_has_slept_through_one_fault_does_not_wait_out_a_younger_ones_second() {
        let age = sleeper_is_freed_after(opcode::RENAME, &[OLDER, YOUNGER]);
        assert_eq!(age, Some(CALL_DEADLINE + GRACE));
        assert_eq!(sleeper_is_freed_after(opcode::RENAME, &[YOUNGER]), None);
    }

    /// A rename falls asleep at `began`, behind one that a takeover holds up until 3 s. Eight more take 140 ms
    /// each. The thread then makes so many prompt renames, and one that gets no answer. Gives the time
    /// from `began` until that is abandoned.
    fn own_rename_is_abandoned_after(began: u64, prompt: u64) -> Option<Duration> {
        let mut queue = RenameQueue::default();
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        queue.note_request(CallId(1), FileId::ROOT, OLDER, (opcode::GETATTR, ()), at(began));
        queue.note_reply(CallId(1), at(began), |_| true);
        let ahead = [3000].into_iter().chain([140; 8]).map(|takes| (YOUNGER, takes));
        let own = (0..prompt).map(|_| 10).chain([4000]).map(|takes| (OLDER, takes));
        let mut now = 0;
        for (tid, takes) in ahead.chain(own) {
            queue.note_request(CallId(2), FileId::ROOT, tid, (opcode::RENAME, ()), at(now));
            for _ in 0..takes {
                now += 1;
                if !queue.overdue(ShardId::FIRST, at(now), |_| true).0.is_empty() {
                    assert_eq!(tid, OLDER);
                    return Some(at(now) - at(began));
                }
            }
            queue.note_reply(CallId(2), at(now), |_| true);
        }
        None
    }

    #[test]
    fn a_rename_that_has_slept_in_a_slow_queue_does_not_start_afresh_at_a_second_fault() {
        for began in [500, 1500] {
            assert_eq!(own_rename_is_abandoned_after(began, 0), Some(WAIT_MAX + GRACE));
            assert_eq!(own_rename_is_abandoned_after(began, 1), None, "the next has its own time");
        }
    }

    /// The create holds a directory's lock, for which some rename waits under the mount's.
    #[test]
    #[should_panic(expected = "the rename waits on")]
    fn known_bug_a_rename_that_waits_for_a_directorys_lock_has_five_seconds() {
        sleeper_is_freed_after(opcode::CREATE, &[OLDER]).expect("the rename waits on");
    }

    #[test]
    fn no_call_is_abandoned_unless_one_rename_holds_up_another() {
        assert_eq!(abandoned_after(&[OLDER], None), None);
        assert_eq!(abandoned_after(&[YOUNGER], None), None);
        for next in [opcode::LOOKUP, opcode::RENAME, opcode::WRITE] {
            assert_eq!(abandoned_after(&[OLDER, YOUNGER], Some(next)), None);
        }
    }
}
