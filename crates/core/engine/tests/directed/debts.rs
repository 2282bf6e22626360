//! A process that defers has its links return early, and pays for them before it tells anyone.

use std::time::Duration;

use emberfs_types::{
    Answer, Arrival, Call, Caller, Errno, FileId, Name, Op, ProcessId, Reply, Ticket,
};

use crate::rig::{A, B, Open, Rig, write};

const LONG: Duration = Duration::from_secs(8);

fn name() -> Name {
    Name::new(b"new").unwrap()
}

fn top(open: Open) -> Open {
    Open { file: FileId::root_of(open.file.volume), ..open }
}

fn link(rig: &mut Rig, open: Open, defers: bool) -> Answer {
    let process = ProcessId { pid: open.pid, started: 0 };
    let caller = Caller { process, defers, ..Caller::default() };
    let (file, op) = (top(open).file, Op::Link { name: name(), target: open.file.inode });
    let id = rig.begin_call(A, Call { caller, file, handle: None, op, arrival: Arrival::Waiting });
    rig.finish(id)
}

fn with_file() -> (Rig, Open) {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.run(LONG);
    (rig, open)
}

#[test]
fn only_a_deferred_link_returns_without_a_commit() {
    for defers in [false, true] {
        let (mut rig, open) = with_file();
        rig.isolate(&[A]);
        assert_eq!(link(&mut rig, open, defers).is_ok(), defers);
        assert_eq!(rig.pay(open), Err(Errno::EIO));
    }
}

#[test]
fn a_deferred_link_survives_its_node_once_it_is_paid_for() {
    let (mut rig, open) = with_file();
    link(&mut rig, open, true).unwrap();
    assert!(!rig.is_settled(A));
    assert_eq!(rig.pay(open), Ok(Reply::Done));
    rig.isolate(&[A]);
    rig.run(LONG);
    let survivor = rig.open(B, open.file);
    assert!(rig.call(top(survivor), Op::Lookup(name())).is_ok());
}

#[test]
fn a_lost_debt_cannot_be_paid_after_another_call_has_had_its_error() {
    let (mut rig, open) = with_file();
    rig.isolate(&[A]);
    link(&mut rig, open, true).unwrap();
    rig.run(LONG);
    rig.heal();
    rig.run(LONG);
    assert_eq!(rig.call(open, write("later")), Err(Errno::EIO));
    assert_eq!(rig.check_exit(open), Ok(Reply::Done));
    assert_eq!(rig.pay(open), Err(Errno::EIO));
}

/// Begins a `stat` on a guest that leads the file's volume, ahead of its confirmation.
fn stat_unconfirmed(rig: &mut Rig, open: Open) -> Option<Answer> {
    let (process, engine) = (ProcessId { pid: open.pid, started: 0 }, rig.shortcut(A));
    assert!(engine.defer_confirmation(process, open.file.volume));
    let began = Some(Ticket::PROVISIONAL);
    let caller = Caller { process, defers: true, began, ..Caller::default() };
    let (file, arrival) = (open.file, Arrival::Waiting);
    engine.answer_directly(&mut Call { caller, file, handle: None, op: Op::GetAttr, arrival })
}

fn with_guests_file() -> (Rig, Open) {
    let mut rig = Rig::of_guests();
    let open = rig.create(A);
    rig.run(LONG);
    (rig, open)
}

#[test]
fn a_guests_early_answer_can_be_paid_for_only_if_a_replica_confirms_it() {
    for is_cut_off in [false, true] {
        let (mut rig, open) = with_guests_file();
        rig.isolate(if is_cut_off { &[A] } else { &[] });
        assert!(stat_unconfirmed(&mut rig, open).is_some());
        assert_eq!(rig.pay(open).is_err(), is_cut_off);
    }
}

#[test]
fn a_deferred_confirmation_outlives_a_handover_but_not_a_takeover() {
    let (mut rig, open) = with_guests_file();
    stat_unconfirmed(&mut rig, open).unwrap().unwrap();
    rig.hand_over(A, B);
    assert_eq!(rig.pay(open), Ok(Reply::Done));

    let (mut rig, open) = with_guests_file();
    rig.isolate(&[A]);
    stat_unconfirmed(&mut rig, open).unwrap().unwrap();
    rig.crash(A);
    rig.run(LONG);
    rig.heal();
    rig.run(LONG);
    assert_eq!(rig.pay(open), Err(Errno::EIO));
}
