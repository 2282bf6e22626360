//! A large write whose data goes ahead of it.

use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{Op, Reply, Write};

use crate::rig::{A, B, D, Open, Rig, write};

const LEN: usize = 100_000;

/// Long enough for a digest to be due, and too short for fragments to be given up.
const A_WHILE: Duration = Duration::from_millis(70);

fn large_append() -> (Bytes, Op) {
    let data: Bytes = (0..LEN).map(|at| (at % 251) as u8).collect();
    (data.clone(), Op::Write(Write { offset: None, data, sync: true, drop_setid: false }))
}

#[track_caller]
fn assert_holds(rig: &mut Rig, open: Open, expected: &[u8]) {
    let reader = rig.open(open.node, open.file);
    let read = rig.call(reader, Op::Read { offset: 0, len: 2 * LEN as u32 });
    assert!(matches!(read, Ok(Reply::Data(found)) if found == expected), "other bytes are there");
}

#[test]
fn mail_commits_between_the_fragments_and_the_write_lands_whole_after_it() {
    // The next primary finds the write in its shared area, or else in its tail.
    for digests in [true, false] {
        let mut rig = Rig::new();
        let (heavy, (data, append)) = (rig.create(A), large_append());
        rig.run(Duration::from_millis(300));
        let before = rig.copy(B).last.index;
        rig.digests = digests;
        rig.send_ahead(heavy, &append, 3);
        let light = rig.open(A, heavy.file);
        rig.call(light, write("mail")).unwrap();
        rig.call(light, Op::Sync).unwrap();
        assert_holds(&mut rig, light, b"mail");
        rig.run(A_WHILE);
        assert_eq!((rig.copy(B).digested, rig.copy(B).last.index.0), (before, before.0 + 4));

        rig.lose(|_, _, message| {
            assert!(message.len() < 2 * LEN, "the fragments were sent again");
            false
        });
        assert_eq!(rig.call(heavy, append), Ok(Reply::Written { end: 4 + LEN as u64 }));
        rig.hand_over(A, B);
        rig.digests = true;
        assert_holds(&mut rig, Open { node: B, ..heavy }, &[b"mail", &data[..]].concat());
    }
}

#[test]
fn fragments_whose_write_is_late_do_not_hold_up_digestion_and_it_goes_whole() {
    let mut rig = Rig::new();
    let (heavy, (data, append)) = (rig.create(A), large_append());
    rig.send_ahead(heavy, &append, 2);
    rig.run(Duration::from_secs(1));
    assert_eq!(rig.copy(B).digested, rig.copy(A).last.index);
    rig.call(heavy, append).unwrap();
    rig.hand_over(A, B);
    assert_holds(&mut rig, Open { node: B, ..heavy }, &data);
}

#[test]
fn a_takeover_amid_the_fragments_leaves_nothing_of_the_write() {
    let mut rig = Rig::new();
    let (heavy, (data, append)) = (rig.create(A), large_append());
    rig.send_ahead(heavy, &append, 3);
    rig.run(A_WHILE);
    rig.lose(|from, to, _| from == A || to == A);
    rig.run(Duration::from_secs(6));
    let primary = rig.entry().primary;
    assert_eq!(rig.copy(primary).digested, rig.copy(primary).last.index);
    let next = rig.open(primary, heavy.file);
    assert_holds(&mut rig, next, b"");

    rig.send_ahead(next, &append, 1);
    rig.call(next, append).unwrap();
    rig.run(Duration::from_secs(1));
    assert_holds(&mut rig, Open { node: D, ..next }, &data);
}

/// Only a write that is made is paced.
#[test]
fn writes_that_fail_cannot_fill_the_journal_with_their_fragments() {
    let mut rig = Rig::new();
    let heavy = rig.create(A);
    let light = rig.open(A, heavy.file);
    rig.digests = false;
    for _ in 0..300 {
        let (data, offset) = (large_append().0, Some(i64::MAX as u64 - 1));
        let beyond = Op::Write(Write { offset, data, sync: false, drop_setid: false });
        rig.send_ahead(heavy, &beyond, 3);
        rig.call(heavy, beyond).unwrap_err();
        rig.run(Duration::from_millis(1));
    }
    rig.call(light, write("mail")).unwrap();
    rig.call(light, Op::Sync).unwrap();
}
