//! Calls that reach the node late, having queued behind one of the kernel's locks (R11).

use std::time::Duration;

use emberfs_types::{CALL_DEADLINE, Errno, FileId, Name, Op, Write};

use crate::rig::{A, B, C, D, Open, Rig, create, write};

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

#[test]
fn waits_for_replicas_that_answer_heartbeats_but_cannot_flush_do_not_add_up() {
    for node in [A, D] {
        let mut rig = Rig::new();
        let open = rig.create(node);
        rig.call(open, Op::Sync).unwrap();
        rig.hung = vec![B, C];
        let durable =
            Op::Write(Write { offset: None, data: "x".into(), sync: true, drop_setid: false });
        assert_eq!(rig.call(open, durable.clone()), Err(Errno::EIO));
        let late = rig.begin(Open { pid: 1000, ..open }, durable);
        rig.run(Duration::from_millis(300));
        assert_eq!(rig.answer(late), Some(Err(Errno::EIO)));

        rig.hung.clear();
        rig.run(Duration::from_secs(1));
        let open = rig.create(node);
        rig.call(open, Op::Sync).unwrap();
    }
}

/// The kernel makes an `open` into a lookup and then an open, which together have five seconds.
#[test]
fn an_open_does_not_start_afresh_after_a_lookup_that_was_answered_late() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.lose(|_, _, message| message.contains("Lookup"));
    let name = Name::new(b"absent").unwrap();
    let lookup = rig.begin(Open { file: FileId::ROOT, ..open }, Op::Lookup(name));
    rig.run(Duration::from_secs(3));
    rig.lose(|_, _, message| message.contains("Create"));
    assert_eq!(rig.finish(lookup), Err(Errno::ENOENT));
    let creating = rig.begin(Open { file: FileId::ROOT, ..open }, create("absent"));
    rig.run(Duration::from_millis(1800));
    assert_eq!(rig.answer(creating), Some(Err(Errno::EIO)));
}
