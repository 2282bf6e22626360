//! Calls that reach the node late, having queued behind one of the kernel's locks (R11).

use std::time::Duration;

use emberfs_types::{CALL_DEADLINE, Errno, Op, Write};

use crate::rig::{A, Rig, write};

#[test]
fn news_of_a_takeover_does_not_restart_the_wait_of_a_node_that_is_cut_off() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.call(open, Op::Sync).unwrap();
    rig.lose(|from, to, _| from == A || to == A);
    rig.run(CALL_DEADLINE.saturating_sub(Duration::from_millis(100)));
    let late = rig.begin(open, Op::GetAttr);
    rig.run(Duration::from_millis(200));
    rig.heal();
    assert_eq!(rig.finish(late), Err(Errno::EIO));
}

#[test]
fn waits_for_a_journal_that_stays_full_do_not_add_up() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.digests = false;
    for _ in 0..2000 {
        let data = vec![1; 4 << 10].into();
        rig.begin(open, Op::Write(Write { offset: None, data, sync: false, drop_setid: false }));
    }
    rig.run(Duration::from_secs(4));
    let late = rig.begin(open, write("late"));
    rig.run(Duration::from_secs(1));
    rig.digests = true;
    assert_eq!(rig.finish(late), Err(Errno::EIO));
    rig.run(Duration::from_secs(1));
    rig.call(open, write("there is room again")).unwrap();
}
