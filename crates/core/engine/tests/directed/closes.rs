//! The lock of an open file ends with a release that the kernel sends after `close` has returned.

use std::time::Duration;

use emberfs_types::{Errno, Lock, LockMode, LockOwner, Op, PageCacheRole, Reply};

use crate::rig::{B, D, Open, Rig};

pub fn flock(open: Open) -> Op {
    let (owner, mode) = (LockOwner::Flock(open.handle), LockMode::Exclusive);
    Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait: false }
}

fn with_holder_and_rival() -> (Rig, Open, Open) {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    let rival = rig.open(B, holder.file);
    rig.call(holder, flock(holder)).unwrap();
    (rig, holder, rival)
}

#[test]
fn a_flock_that_overtakes_its_holders_release_is_granted() {
    let (mut rig, holder, rival) = with_holder_and_rival();
    rig.delay(|_, _, message| message.contains("Unlocked"));
    rig.begin(holder, Op::Release);
    let locking = rig.begin(rival, flock(rival));
    rig.run(Duration::from_millis(50));
    rig.heal();
    rig.finish(locking).expect("the lock has outlasted its close");
}

/// J7.
#[test]
#[should_panic(expected = "the lock has outlasted its close")]
fn known_bug_a_closed_files_lock_is_granted_although_its_node_is_slow() {
    let (mut rig, holder, rival) = with_holder_and_rival();
    rig.delay(|from, _, _| from == D);
    rig.begin(holder, Op::Release);
    let locking = rig.begin(rival, flock(rival));
    rig.run(Duration::from_millis(500));
    rig.heal();
    rig.finish(locking).expect("the lock has outlasted its close");
}

#[test]
fn a_flock_that_is_held_is_refused_at_once_and_soon_if_its_holder_is_unreachable() {
    for (is_cut_off, wait_max) in [(false, 50), (true, 400)] {
        let (mut rig, _, rival) = with_holder_and_rival();
        rig.lose(move |from, to, _| is_cut_off && [from, to].contains(&D));
        let locking = rig.begin(rival, flock(rival));
        rig.run(Duration::from_millis(wait_max));
        assert_eq!(rig.answer(locking), Some(Err(Errno::EAGAIN)));
    }
}

fn range(open: Open) -> Lock {
    let (owner, mode) = (LockOwner::Range(open.pid.into()), LockMode::Exclusive);
    Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }
}

fn with_range_holder_and_rival(role: PageCacheRole) -> (Rig, Open, Open) {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    let rival = rig.open(B, holder.file);
    rig.call_as(role, holder, Op::Lock { lock: range(holder), wait: false }).unwrap();
    (rig, holder, rival)
}

#[test]
fn the_lock_of_an_open_file_description_is_not_found_once_its_release_is_under_way() {
    for only_tests in [false, true] {
        let (mut rig, holder, rival) = with_range_holder_and_rival(PageCacheRole::Uncached);
        rig.delay(|_, _, message| message.contains("Unlocked"));
        rig.begin(holder, Op::Release);
        let lock = range(rival);
        let op = if only_tests { Op::TestLock(lock) } else { Op::Lock { lock, wait: false } };
        let asking = rig.begin(rival, op);
        rig.run(Duration::from_millis(50));
        rig.heal();
        assert_eq!(
            rig.finish(asking),
            Ok(if only_tests { Reply::Conflict(None) } else { Reply::Done })
        );
    }
}

#[test]
fn a_refusal_does_not_wait_for_a_holder_that_took_its_fcntl_lock_through_the_library() {
    let (mut rig, _, rival) = with_range_holder_and_rival(PageCacheRole::Bypassed);
    rig.lose(|from, to, _| [from, to].contains(&D));
    let locking = rig.begin(rival, Op::Lock { lock: range(rival), wait: false });
    rig.run(Duration::from_millis(50));
    assert_eq!(rig.answer(locking), Some(Err(Errno::EAGAIN)));
}
