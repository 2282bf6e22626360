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
