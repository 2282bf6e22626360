//! File locks, where a route has more than one call in flight for one owner.

use std::time::Duration;

use emberfs_types::{Errno, Lock, LockMode, LockOwner, Op};

use crate::rig::{B, D, Rig};

const SETTLE: Duration = Duration::from_secs(1);

fn set(owner: LockOwner, mode: LockMode) -> Op {
    Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait: false }
}

pub fn lock(owner: u64) -> Op {
    set(LockOwner::Range(owner), LockMode::Exclusive)
}

/// The kernel closes the files of a process that dies, without waiting for a call that the process
/// had made through the library.
#[test]
fn a_lock_that_is_granted_to_a_process_that_has_just_died_is_freed() {
    for is_flock in [false, true] {
        let mut rig = Rig::new();
        let dying = rig.create(D);
        let other = rig.open(B, dying.file);
        let owner =
            |handle| if is_flock { LockOwner::Flock(handle) } else { LockOwner::Range(handle.0) };

        rig.begin(dying, set(owner(dying.handle), LockMode::Exclusive));
        rig.begin(dying, set(LockOwner::Range(dying.handle.0), LockMode::Unlocked));
        rig.begin(dying, Op::Release);
        rig.run(SETTLE);
        rig.call(other, set(owner(other.handle), LockMode::Exclusive)).expect("it is free");
    }
}

/// The owner of an open file description's lock is its address in the kernel, which the next
/// description is likely to get too. And nobody waits for the unlock that a release causes.
#[test]
fn an_unlock_that_is_sent_again_does_not_undo_its_owners_next_lock() {
    let mut rig = Rig::new();
    let first = rig.create(D);
    let (second, other) = (rig.open(D, first.file), rig.open(B, first.file));
    rig.call(first, lock(7)).unwrap();

    rig.lose(|_, _, message| message.contains("Unlocked"));
    rig.begin(first, Op::Release);
    let locking = rig.begin(second, lock(7));
    rig.run(Duration::from_millis(20));
    rig.heal();
    rig.finish(locking).unwrap();

    rig.run(SETTLE);
    assert_eq!(rig.call(other, lock(8)), Err(Errno::EAGAIN));
}

fn wait_for_lock(owner: u64) -> Op {
    let Op::Lock { lock, .. } = lock(owner) else { unreachable!() };
    Op::Lock { lock, wait: true }
}

#[test]
fn a_lock_that_is_granted_after_its_file_was_closed_is_freed() {
    let mut rig = Rig::new();
    let closed = rig.create(D);
    let other = rig.open(B, closed.file);
    rig.call(other, lock(8)).unwrap();
    rig.begin(closed, wait_for_lock(7));
    rig.run(SETTLE);
    rig.begin(closed, set(LockOwner::Range(7), LockMode::Unlocked));
    rig.begin(closed, Op::Release);
    rig.call(other, set(LockOwner::Range(8), LockMode::Unlocked)).unwrap();
    rig.run(SETTLE);
    rig.call(other, lock(8)).expect("it is free");
}

/// One thread waits for a lock while another closes a second descriptor of the file.
#[test]
fn a_lock_whose_grant_overtakes_the_answer_to_an_earlier_unlock_is_freed_by_the_next_close() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    let other = rig.open(B, open.file);
    let shared = |owner| set(LockOwner::Range(owner), LockMode::Shared);
    let unlock = |owner| set(LockOwner::Range(owner), LockMode::Unlocked);
    rig.call(open, shared(7)).unwrap();
    rig.call(other, shared(8)).unwrap();
    let waiting = rig.begin(open, wait_for_lock(7));
    rig.run(SETTLE);

    rig.lose(|_, to, message| to == D && message.contains("Answered"));
    let closing = rig.begin(open, unlock(7));
    rig.run(Duration::from_millis(10));
    rig.heal();
    rig.call(other, unlock(8)).unwrap();
    rig.finish(waiting).unwrap();
    assert_eq!(rig.answer(closing), None);
    rig.finish(closing).unwrap();

    rig.call(open, unlock(7)).unwrap();
    rig.call(other, lock(8)).expect("it is free");
}
