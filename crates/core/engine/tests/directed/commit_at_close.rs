//! A `close`, an exit or an unlock waits for the commit of the changes that have returned to its process (R2).

use std::time::Duration;

use emberfs_cache::{Batch, Cache, Generations, Loggers, OwnWrites, Validator};
use emberfs_types::{Caller, Errno, Lock, LockMode, LockOwner, NodeId, Op, ProcessId, Reply};

use crate::exits::run_both;
use crate::rig::{A, B, C, D, Open, Rig, write};

const READ: Op = Op::Read { offset: 0, len: 100 };
const LONG: Duration = Duration::from_secs(8);

#[test]
fn a_write_survives_the_loss_of_its_node_once_its_close_or_exit_has_returned() {
    for (node, is_logged) in [(A, true), (A, false), (D, false)] {
        for is_exit in [false, true] {
            let mut rig = Rig::new();
            let writer = rig.create(node);
            rig.run(LONG);
            // Another node than the primary earns a write lease by this.
            for _ in 0..4 {
                rig.call(writer, write("old")).unwrap();
                rig.run(Duration::from_millis(50));
            }
            assert!(rig.is_settled(node));
            if is_logged {
                rig.log(writer, write("new"));
            } else {
                rig.call(writer, write("new")).unwrap();
            }
            assert!(!rig.is_settled(node), "the write did not return early on {node}");
            assert_eq!(rig.close(writer, is_exit), Ok(Reply::Done));
            rig.isolate(&[node]);
            rig.run(LONG);
            let reader = rig.open(B, writer.file);
            assert_eq!(rig.call(reader, READ), Ok(Reply::Data("new".into())));
        }
    }
}

/// A writer whose write has returned on a primary that is cut off, and a reader of the same file.
fn with_doomed_write() -> (Rig, Open, Open) {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    let reader = rig.open(A, writer.file);
    rig.run(LONG);
    rig.isolate(&[A]);
    rig.call(writer, write("lost")).unwrap();
    (rig, writer, reader)
}

#[test]
fn a_close_fails_in_time_while_its_write_cannot_be_committed() {
    let (mut rig, writer, reader) = with_doomed_write();
    let began = rig.now();
    assert_eq!(rig.close(reader, false), Ok(Reply::Done));
    assert_eq!(rig.now(), began);
    assert_eq!(rig.close(writer, false), Err(Errno::EIO));
    assert_eq!(rig.close(writer, true), Ok(Reply::Done));
    assert!(rig.now() - began < Duration::from_secs(5));
}

#[test]
fn a_close_reports_a_loss_to_its_writer_and_uses_up_no_error() {
    let (mut rig, writer, reader) = with_doomed_write();
    rig.run(LONG);
    rig.heal();
    rig.run(LONG);
    assert_eq!(rig.close(reader, false), Ok(Reply::Done));
    assert_eq!(rig.close(writer, false), Err(Errno::EIO));
    let again = Open { pid: writer.pid, ..rig.open(A, writer.file) };
    assert_eq!(rig.call(again, write("later")), Err(Errno::EIO));
    assert_eq!(rig.close(again, false), Ok(Reply::Done));
}

#[test]
fn the_check_of_an_exit_fails_in_time_while_a_write_cannot_be_committed() {
    let (mut rig, writer, reader) = with_doomed_write();
    let began = rig.now();
    assert_eq!(rig.check_exit(reader), Ok(Reply::Done));
    assert_eq!(rig.check_exit(writer), Err(Errno::EIO));
    assert_exits_in_time(&mut rig, writer, began);
}

#[test]
fn the_check_of_an_exit_fails_after_a_loss_until_a_change_has_reported_that() {
    let (mut rig, writer, reader) = with_doomed_write();
    rig.run(LONG);
    rig.heal();
    rig.run(LONG);
    assert_eq!(rig.check_exit(reader), Ok(Reply::Done));
    for _ in 0..2 {
        assert_eq!(rig.check_exit(writer), Err(Errno::EIO));
        assert_eq!(rig.close(writer, false), Err(Errno::EIO));
    }
    assert_eq!(rig.call(writer, write("later")), Err(Errno::EIO));
    assert_eq!(rig.check_exit(writer), Ok(Reply::Done));
}

#[test]
fn a_close_does_not_repeat_the_error_of_its_descriptors_fsync() {
    let (mut rig, writer, _) = with_doomed_write();
    assert_eq!(rig.call(writer, Op::Sync), Err(Errno::EIO));
    assert_eq!(rig.close(writer, false), Ok(Reply::Done));
}

#[test]
fn the_closes_of_an_exit_have_five_seconds_for_a_frozen_daemon_and_an_outage() {
    let (mut rig, writer, _) = with_doomed_write();
    let began = rig.now();
    rig.freeze_daemon(A, Duration::from_secs(3));
    assert_exits_in_time(&mut rig, writer, began);
}

#[test]
fn the_closes_of_an_exit_have_five_seconds_for_a_restart_and_an_outage() {
    let (mut rig, writer, _) = with_doomed_write();
    let began = rig.now();
    rig.run(Duration::from_secs(3));
    rig.crash(A);
    rig.resume_waits(A, began);
    assert_exits_in_time(&mut rig, writer, began);
}

fn assert_exits_in_time(rig: &mut Rig, writer: Open, began: emberfs_types::Instant) {
    assert_eq!(rig.close(writer, false), Err(Errno::EIO));
    assert_eq!(rig.close(writer, true), Ok(Reply::Done));
    assert!(rig.now() - began < Duration::from_secs(5), "it took {:?}", rig.now() - began);
}

fn set(mode: LockMode) -> Op {
    let lock = Lock { owner: LockOwner::Range(1), mode, start: 0, end: Lock::END, pid: 0 };
    Op::Lock { lock, wait: false }
}

/// A process on `node` that has the library, a lock in the first volume, and a file open in the second.
fn holder_and_writer(node: NodeId) -> (Rig, Rig, Open, Open) {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let holder = locks.create(node);
    let writer = Open { pid: holder.pid, handle: data.new_handle(), ..data.create(node) };
    data.use_library(writer);
    data.call(writer, Op::Open { access: 6 }).unwrap();
    // Another node than the primary earns a write lease by this.
    for _ in 0..4 {
        data.call(writer, write("old")).unwrap();
        run_both(&mut locks, &mut data, Duration::from_millis(50));
    }
    locks.call(holder, set(LockMode::Exclusive)).unwrap();
    (locks, data, holder, writer)
}

/// `E10c`.
#[test]
fn a_lock_does_not_pass_on_before_its_holders_write_to_another_volume_is_committed() {
    for (node, is_logged) in [(A, true), (A, false), (D, false)] {
        let (mut locks, mut data, holder, writer) = holder_and_writer(node);
        data.delay(move |from, _, _| from == node);
        if is_logged {
            data.log(writer, write("new"));
        } else {
            data.call(writer, write("new")).unwrap();
        }
        let unlock = locks.begin(holder, set(LockMode::Unlocked));
        run_both(&mut locks, &mut data, Duration::from_millis(200));
        assert_eq!(locks.answer(unlock), None, "the unlock has passed an uncommitted write");
        let rival = locks.open(B, holder.file);
        assert_eq!(locks.call(rival, set(LockMode::Exclusive)), Err(Errno::EAGAIN));

        data.heal();
        run_both(&mut locks, &mut data, Duration::from_millis(20));
        assert_eq!(locks.answer(unlock), Some(Ok(Reply::Done)));
        data.isolate(&[node]);
        data.run(LONG);
        let reader = data.open(B, writer.file);
        assert_eq!(data.call(reader, READ), Ok(Reply::Data("new".into())));
    }
}

/// `RD4`. The write is lost if its node is cut off. If the other copies are, it is made in the end.
#[test]
fn a_lock_is_kept_for_as_long_as_its_holders_write_to_another_volume_is_in_doubt() {
    for (node, away) in [(A, &[A][..]), (D, &[D]), (D, &[B, C])] {
        let (mut locks, mut data, holder, writer) = holder_and_writer(node);
        data.isolate(away);
        data.call(writer, write("new")).unwrap();
        let unlock = locks.begin(holder, set(LockMode::Unlocked));
        run_both(&mut locks, &mut data, Duration::from_millis(1100));
        assert_eq!(locks.answer(unlock), Some(Ok(Reply::Done)));
        run_both(&mut locks, &mut data, 2 * LONG);
        let rival = locks.open(B, holder.file);
        assert_eq!(locks.call(rival, set(LockMode::Exclusive)), Err(Errno::EAGAIN), "{node}");

        data.heal();
        run_both(&mut locks, &mut data, LONG);
        locks.call(rival, set(LockMode::Exclusive)).unwrap();
    }
}

/// `RA4`. The first lock was taken before the write, and the second well into the outage.
#[test]
fn a_write_in_doubt_does_not_keep_a_later_lock() {
    for (node, away) in [(A, &[A][..]), (D, &[D]), (D, &[B, C])] {
        let (mut locks, mut data, first, writer) = holder_and_writer(node);
        data.isolate(away);
        data.call(writer, write("new")).unwrap();
        run_both(&mut locks, &mut data, LONG);
        locks.begin(first, set(LockMode::Unlocked));
        run_both(&mut locks, &mut data, Duration::from_secs(2));
        let second = Open { pid: first.pid, ..locks.create(node) };
        locks.call(second, set(LockMode::Exclusive)).unwrap();
        locks.begin(second, set(LockMode::Unlocked));
        run_both(&mut locks, &mut data, LONG);
        let answers = [first, second].map(|holder| {
            let rival = locks.open(B, holder.file);
            locks.call(rival, set(LockMode::Exclusive))
        });
        assert_eq!(answers, [Err(Errno::EAGAIN), Ok(Reply::Done)], "{node}");
    }
}

/// `RD1`. In the second round the node hears of the loss.
#[test]
fn a_holders_cache_of_another_volume_ends_before_its_lock_passes_on() {
    for heals in [false, true] {
        let (mut locks, mut data, holder, writer) = holder_and_writer(A);
        let generations = Generations::private(&[0; _]);
        data.caching(A, generations.clone());
        run_both(&mut locks, &mut data, LONG);
        let caller =
            Caller { process: ProcessId { pid: holder.pid, started: 0 }, ..Caller::default() };
        let (loggers, own_writes, mut cache) =
            (Loggers::default(), OwnWrites::default(), Cache::boxed());
        let mut is_cached = |data: &mut Rig, asks: bool| {
            if asks {
                let mut batch = Batch::new(data.source(A), &loggers, (&caller, 0), None, 1000);
                batch.add_after(writer.file, &Op::GetAttr);
                cache.insert(&batch.finish(), own_writes.count());
            }
            let (counters, now) = (generations.counters(), data.now());
            cache
                .attributes(Validator { counters, own_writes: &own_writes, now }, writer.file)
                .is_some()
        };
        assert!(is_cached(&mut data, true));
        run_both(&mut locks, &mut data, LONG);
        assert!(is_cached(&mut data, false), "a held lock costs no entry");

        locks.isolate(&[A]);
        let rival = locks.open(D, holder.file);
        while locks.call(rival, set(LockMode::Exclusive)).is_err() {
            run_both(&mut locks, &mut data, Duration::from_millis(10));
        }
        if heals {
            locks.heal();
            run_both(&mut locks, &mut data, LONG);
        }
        // Each shard has a clock of its own here.
        run_both(&mut locks, &mut data, Duration::ZERO);
        assert!(!is_cached(&mut data, false), "the entry has outlived the lock");
        assert!(!is_cached(&mut data, true), "the former holder has got a new entry");
    }
}

/// A delivery agent writes to one volume after another. The second shard does not run at the end.
#[test]
fn an_unlock_does_not_ask_a_volume_in_which_its_process_has_nothing_left() {
    let (mut locks, mut data, holder, writer) = holder_and_writer(A);
    data.call(writer, Op::Release).unwrap();
    locks.begin(holder, set(LockMode::Unlocked));
    run_both(&mut locks, &mut data, Duration::from_millis(20));
    locks.call(holder, set(LockMode::Exclusive)).unwrap();
    let unlock = locks.begin(holder, set(LockMode::Unlocked));
    locks.run(Duration::from_millis(20));
    assert_eq!(locks.answer(unlock), Some(Ok(Reply::Done)));
}
