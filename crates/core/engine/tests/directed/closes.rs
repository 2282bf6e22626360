//! A `flock` ends with a release that the kernel sends after `close` has returned.

use std::time::Duration;

use emberfs_types::{Errno, Lock, LockMode, LockOwner, Op};

use crate::rig::{B, D, Open, Rig};

fn flock(open: Open) -> Op {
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
    rig.finish(locking).unwrap();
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
