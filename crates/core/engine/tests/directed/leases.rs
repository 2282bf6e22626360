//! File leases and sessions.

use std::time::Duration;

use emberfs_types::{AdminOp, FileId, Op, Reply};

use crate::locks::lock;
use crate::rig::{A, B, C, D, Open, Rig, write};

const READ: Op = Op::Read { offset: 0, len: 100 };

#[test]
fn a_holder_that_is_heard_but_cannot_hear_loses_its_lease() {
    let mut rig = Rig::new();
    let reader = rig.create(B);
    let holder = rig.open(D, reader.file);
    for _ in 0..3 {
        rig.call(holder, write("one")).unwrap();
    }
    rig.lose(|_, to, _| to == D);
    // It never hears that this is committed, so it can never give the lease back.
    rig.call(holder, write("two")).expect("it has a write lease");

    rig.run(Duration::from_millis(300));
    assert_eq!(rig.call(reader, READ), Ok(Reply::Data("two".into())));
}

#[test]
fn a_session_outlasts_a_primary_that_has_lost_its_lease_for_a_while() {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    rig.call(holder, lock(1)).unwrap();
    // No two copies can talk, so nobody takes over either.
    rig.lose(|from, to, _| ![(A, D), (D, A)].contains(&(from, to)));
    rig.run(Duration::from_secs(12));
    rig.lose(|from, to, _| from != A && to != A);
    rig.run(Duration::from_secs(1));
    rig.call(holder, write("still locked")).expect("the holder is not fenced");
}

#[test]
fn a_lease_that_comes_with_a_lock_does_not_overtake_a_logged_write() {
    let mut rig = Rig::new();
    let blocked = rig.create(A);
    let behind = Open { pid: blocked.pid, ..rig.create(A) };
    // A holder that has died keeps the first write waiting, and that the second.
    rig.open(D, blocked.file);
    rig.lose(|from, to, _| from == D || to == D);
    let later = rig.open(B, behind.file);
    rig.log(blocked, write("any"));
    rig.log(behind, write("old"));

    // The first lock only has the permit withdrawn.
    for _ in 0..2 {
        rig.call(later, lock(1)).unwrap();
    }
    rig.call(later, write("new")).unwrap();
    assert_eq!(rig.call(later, READ), Ok(Reply::Data("new".into())));
}

/// Has `D` visit a file that has just been written, and returns how many leases the next write recalls.
fn recalls_after_visits(rig: &mut Rig, visits: usize) -> u64 {
    let writer = rig.create(A);
    rig.call(writer, write("old")).unwrap();
    let reader = rig.open(D, writer.file);
    for _ in 0..visits {
        assert_eq!(rig.call(reader, READ), Ok(Reply::Data("old".into())));
        rig.run(Duration::from_millis(20));
    }
    let before = rig.status(A).counters.recalls;
    rig.call(writer, write("new")).unwrap();
    assert_eq!(rig.call(reader, READ), Ok(Reply::Data("new".into())));
    rig.status(A).counters.recalls - before
}

#[test]
fn after_one_recall_only_a_reader_that_comes_back_costs_a_writer_another() {
    let mut rig = Rig::new();
    assert_eq!(
        [1, 1, 1, 2, 1].map(|visits| recalls_after_visits(&mut rig, visits)),
        [1, 0, 0, 1, 0]
    );
}

const SETTLE: Op = Op::Admin(AdminOp::Settle);

/// Returns a caller on `B`, and a holder of a write lease on `D`.
fn with_write_lease(rig: &mut Rig) -> (Open, Open) {
    let other = rig.create(B);
    let holder = rig.create(D);
    for _ in 0..3 {
        rig.call(holder, write("old")).unwrap();
    }
    (Open { file: FileId::ROOT, ..other }, holder)
}

#[test]
fn settling_waits_for_a_leased_write_even_through_a_takeover() {
    for takes_over in [false, true] {
        let mut rig = Rig::new();
        let (caller, holder) = with_write_lease(&mut rig);
        rig.lose(|from, _, _| from == D);
        rig.call(holder, write("new")).expect("it has a write lease");
        let settling = rig.begin(caller, SETTLE);
        rig.run(Duration::from_millis(200));
        assert_eq!(rig.answer(settling), None);
        rig.lose(move |from, to, _| takes_over && (from == A || to == A));
        assert_eq!(rig.finish(settling), Ok(Reply::Done));
        rig.lose(move |from, to, _| from == D || (takes_over && (from == A || to == A)));
        let reader = rig.open(B, holder.file);
        assert_eq!(rig.call(reader, READ), Ok(Reply::Data("new".into())));
    }
}

#[test]
fn settling_ends_beside_a_dead_holder_and_after_the_logged_writes() {
    let mut rig = Rig::new();
    let (caller, _) = with_write_lease(&mut rig);
    rig.lose(|from, to, _| from == D || to == D);
    assert_eq!(rig.call(caller, SETTLE), Ok(Reply::Done));

    // A reader that has died keeps a logged write waiting.
    let mut rig = Rig::new();
    let (caller, writer) = (Open { file: FileId::ROOT, ..rig.create(B) }, rig.create(A));
    rig.open(D, writer.file);
    rig.lose(|from, to, _| from == D || to == D);
    rig.log(writer, write("new"));
    let settling = rig.begin(caller, SETTLE);
    rig.run(Duration::from_millis(200));
    assert_eq!(rig.answer(settling), None);
    assert_eq!(rig.finish(settling), Ok(Reply::Done));
}

/// Has `A` begin to stop just after a lease holder's node has begun to lose messages. `is_lost` is told whether one
/// is to that node, and how it prints. Returns 2 s later, when a daemon would give up, with the file open on `B`.
fn stop_beside_holder(
    node: emberfs_types::NodeId,
    is_lost: impl Fn(bool, &str) -> bool + 'static,
) -> (Rig, Open) {
    let mut rig = Rig::new();
    let reader = rig.create(B);
    let holder = rig.open(node, reader.file);
    for _ in 0..3 {
        rig.call(holder, write("one")).unwrap();
    }
    rig.run(Duration::from_millis(20));
    rig.lose(move |from, to, text| (from == node || to == node) && is_lost(to == node, text));
    rig.run(Duration::from_millis(100));
    for _ in 0..10 {
        rig.begin_stopping(A);
        rig.run(Duration::from_millis(200));
    }
    assert_eq!(rig.entry().primary, A, "the handover has not waited");
    (rig, reader)
}

#[test]
fn a_stopping_primary_stays_until_a_silent_holders_lease_has_expired() {
    const TIME_LEFT: Duration = Duration::from_secs(2);
    for (node, is_heard) in [(D, false), (D, true), (C, false)] {
        let (mut rig, reader) = stop_beside_holder(node, move |is_to_it, _| is_to_it || !is_heard);
        assert!(!rig.stays_for_recall(A, Duration::from_millis(500)), "that would be in vain");
        let (began, read) = (rig.now(), rig.begin(reader, READ));
        while rig.stays_for_recall(A, TIME_LEFT) {
            rig.run(Duration::from_millis(5));
        }
        rig.run(Duration::from_millis(100));
        assert_ne!(rig.entry().primary, A, "it would have left with its lease");
        assert_eq!(rig.finish(read), Ok(Reply::Data("one".into())));
        assert!(rig.now() - began < Duration::from_millis(1400));
    }
}

#[test]
fn a_stopping_primary_does_not_stay_for_a_holder_that_renews_its_session_and_keeps_its_lease() {
    let (rig, _) = stop_beside_holder(D, |_, text| text.contains("Recall"));
    assert!(!rig.stays_for_recall(A, Duration::from_secs(4)));
}
