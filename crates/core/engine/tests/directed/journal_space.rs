//! Who gets the room in a primary's journal when there is too little.

use std::time::Duration;

use emberfs_types::{CALL_DEADLINE, CallId, FileId, Op, Reply, Write};

use crate::rig::{A, B, D, Open, Rig, write};

fn append(len: usize) -> Op {
    Op::Write(Write { offset: None, data: vec![1; len].into(), sync: false, drop_setid: false })
}

/// A file of `D`'s on which it has the write lease.
fn leased_file(rig: &mut Rig) -> Open {
    let open = rig.create(D);
    for _ in 0..4 {
        rig.call(open, write("again")).unwrap();
        rig.call(open, Op::Sync).unwrap();
    }
    open
}

/// Stops digestion, and has `A` write until some of its writes wait for room.
fn fill_journal(rig: &mut Rig) {
    let open = rig.create(A);
    rig.digests = false;
    for _ in 0..60 {
        rig.begin(open, append(60_000));
        rig.run(Duration::from_millis(5));
    }
}

fn write_under_lease(rig: &mut Rig, open: Open) {
    let id = rig.begin(open, append(60_000));
    assert!(rig.answer(id).is_some(), "the write has no lease");
}

fn end_of(rig: &mut Rig, id: CallId) -> u64 {
    match rig.finish(id) {
        Ok(Reply::Written { end }) => end,
        other => panic!("{other:?}"),
    }
}

/// The audit's silence: the others were answered at once, and this node not at all.
#[test]
fn a_full_journal_does_not_silence_the_node_that_has_made_a_leased_write() {
    let mut rig = Rig::new();
    let (leased, other) = (leased_file(&mut rig), rig.create(A));
    rig.create(B);
    fill_journal(&mut rig);
    write_under_lease(&mut rig, leased);
    for node in [B, D] {
        assert!(
            rig.call(Open { node, ..other }, Op::GetAttr).is_ok(),
            "node {node} is not answered"
        );
    }
}

#[test]
fn a_node_without_a_session_can_read_from_a_primary_whose_journal_is_full() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    fill_journal(&mut rig);
    rig.open(D, file);
}

#[test]
fn a_node_that_needs_a_session_gets_room_before_those_that_have_one() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.digests = false;
    (0..49).for_each(|_| rig.log(open, append(60_000)));
    (0..3000).for_each(|_| rig.log(open, append(1)));
    rig.run(Duration::from_millis(1500));
    let asking = rig.begin(Open { node: D, file: FileId::ROOT, ..open }, Op::GetAttr);
    rig.run(Duration::from_millis(100));
    assert_eq!(rig.answer(asking), None, "the reserve was not used up");
    // Were it to rely on asking again, it would find the room taken.
    rig.lose(|from, _, message| from == D && message.contains("attempt"));
    rig.digests = true;
    assert!(rig.finish(asking).is_ok());
}

#[test]
fn calls_behind_leased_writes_keep_their_turn_for_room() {
    let mut rig = Rig::new();
    let (leased, log) = (leased_file(&mut rig), rig.create(A));
    let log_on_d = rig.open(D, log.file);
    fill_journal(&mut rig);
    (0..8).for_each(|_| write_under_lease(&mut rig, leased));
    let early = rig.begin(log_on_d, append(1));
    rig.run(Duration::from_millis(100));
    let late = rig.begin(log, append(1));
    rig.digests = true;
    assert_eq!([early, late].map(|id| end_of(&mut rig, id)), [1, 2]);
}

#[test]
fn a_new_call_does_not_take_the_room_that_another_has_waited_for() {
    for pause in 0..10 {
        let mut rig = Rig::new();
        let log = rig.create(A);
        fill_journal(&mut rig);
        let early = rig.begin(log, append(1));
        rig.run(Duration::from_millis(pause));
        rig.digests = true;
        for _ in 0..100 {
            rig.begin(log, append(1));
            rig.run(Duration::from_millis(1));
        }
        assert_eq!(end_of(&mut rig, early), 1);
    }
}

fn size_of(rig: &mut Rig, open: Open) -> u64 {
    match rig.call(open, Op::GetAttr) {
        Ok(Reply::Found(_, inode)) => inode.size,
        other => panic!("{other:?}"),
    }
}

/// Others wait for a logged write only until its route gives it up.
#[test]
fn a_logged_write_that_has_been_given_up_does_not_turn_up_when_there_is_room() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    let reader = rig.open(D, open.file);
    size_of(&mut rig, reader);
    // A slow recall uses up part of their time, so the route times out before the primary.
    rig.lose(|_, _, message| message.contains("Recall"));
    rig.digests = false;
    (0..49).for_each(|_| rig.log(open, append(60_000)));
    (0..3000).for_each(|_| rig.log(open, append(1)));
    rig.run(Duration::from_secs(1));
    rig.heal();
    rig.run(CALL_DEADLINE);

    let size = size_of(&mut rig, reader);
    assert!((49 * 60_000..49 * 60_000 + 3000).contains(&size), "the journal did not fill");
    rig.digests = true;
    rig.run(Duration::from_secs(1));
    assert_eq!(size_of(&mut rig, reader), size);
}

/// In both cases the room comes well within the five seconds that a call may take.
#[test]
fn a_small_write_outlasts_a_journal_that_is_full_for_nearly_four_seconds() {
    for millis in [3000, 3900] {
        let mut rig = Rig::new();
        let inbox = rig.create(A);
        fill_journal(&mut rig);
        let delivery = loop {
            let id = rig.begin(inbox, append(8000));
            if rig.answer(id).is_none_or(|it| it.is_err()) {
                break id;
            }
        };
        rig.run(Duration::from_millis(millis));
        rig.digests = true;
        assert!(rig.finish(delivery).is_ok(), "a small write has failed after {millis} ms");
    }
}

#[test]
fn writers_of_tiny_records_are_slowed_before_the_primarys_memory_is_used_up() {
    let mut rig = Rig::with_journal(64 << 20);
    let writer = rig.create(A);
    rig.digests = false;
    for _ in 0..25 {
        (0..1000).for_each(|_| rig.log(writer, append(1)));
        rig.run(Duration::from_millis(20));
    }
    rig.run(Duration::from_millis(100));
    assert!(rig.status(A).replication.journal_fill < 0.2 && rig.copy(A).pressure > 0.1);
    rig.digests = true;
    rig.run(Duration::from_secs(1));
    assert!(rig.copy(A).pressure <= 0.0);
}
