//! State that nothing needs any more is given back.

use std::time::Duration;

use emberfs_types::{Errno, Lock, LockMode, LockOwner, Op};

use crate::rig::{A, B, D, Rig, write};

#[test]
fn an_unused_route_is_removed_and_the_next_call_finds_the_volume_again() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.run(Duration::from_secs(40));
    assert_eq!(rig.status(D).routes.len(), 1, "an open file keeps its route");
    rig.call(open, Op::Release).unwrap();
    rig.run(Duration::from_secs(40));
    assert_eq!((rig.status(A).routes.len(), rig.status(D).routes.len()), (1, 0));

    rig.hand_over(A, B);
    let open = rig.open(D, open.file);
    rig.call(open, write("mail")).unwrap();
    rig.call(open, Op::Sync).unwrap();
}

#[test]
fn a_lease_is_not_idle_while_a_process_may_answer_from_its_cache() {
    let is_held_after = |millis| {
        let mut rig = Rig::new();
        let file = rig.create(A).file;
        rig.run(Duration::from_secs(2));
        let open = rig.open(B, file);
        for _ in 0..3 {
            rig.call(open, Op::GetAttr).unwrap();
        }
        rig.peek(open);
        rig.run(Duration::from_millis(millis));
        let poll = rig.begin(open, Op::GetAttr);
        rig.answer(poll).is_some()
    };
    assert_eq!([4500, 8000].map(is_held_after), [true, false]);
}

#[test]
fn lost_writes_that_nobody_fsyncs_do_not_fill_the_recovery_table() {
    let mut rig = Rig::new();
    // More files than the recovery table has slots.
    let mut files = Vec::new();
    for _ in 0..80 {
        let writer = rig.create(D);
        rig.log_without_permit(writer, write("lost"));
        rig.call(writer, Op::Release).unwrap();
        rig.exit(writer);
        files.push(writer.file);
    }

    let open = rig.create(D);
    let (owner, mode) = (LockOwner::Range(1), LockMode::Exclusive);
    let lock = Lock { owner, mode, start: 0, end: Lock::END, pid: open.pid };
    rig.call(open, Op::Lock { lock, wait: false }).unwrap();
    let newest = rig.open(D, *files.last().unwrap());
    assert_eq!(rig.call(newest, Op::Sync), Err(Errno::EIO));
}
