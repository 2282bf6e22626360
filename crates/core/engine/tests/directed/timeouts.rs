//! A call that times out fails alone, and no call is charged for an unrelated one's wait (R11).

use std::time::Duration;

use emberfs_types::{
    Errno, FileId, Lock, LockMode, LockOwner, Name, Op, PageCacheRole, Reply, Task,
};

use crate::rig::{A, B, C, D, Open, Rig, create, write};

const SECOND: Duration = Duration::from_secs(1);
const READ: Op = Op::Read { offset: 0, len: 100 };

fn flock(open: Open, mode: LockMode) -> Op {
    let lock =
        Lock { owner: LockOwner::Flock(open.handle), mode, start: 0, end: Lock::END, pid: 0 };
    Op::Lock { lock, wait: false }
}

fn lookup(name: &str) -> Op {
    Op::Lookup(Name::new(name.as_bytes()).unwrap())
}

fn lose(rig: &mut Rig, kind: &'static str) {
    rig.lose(move |_, _, message| message.contains(kind));
}

fn is_locked(rig: &mut Rig, file: FileId) -> bool {
    let rival = rig.open(B, file);
    rig.call(rival, flock(rival, LockMode::Exclusive)) == Err(Errno::EAGAIN)
}

/// Runs `fault` with a file on `D`, where another process must keep its lock meanwhile.
fn beside_a_bystander(mut rig: Rig, fault: impl FnOnce(&mut Rig, Open)) -> (Rig, Open) {
    let (bystander, open) = (rig.create(D), rig.create(D));
    rig.call(bystander, flock(bystander, LockMode::Exclusive)).unwrap();
    fault(&mut rig, open);
    rig.heal();
    rig.run(4 * SECOND);
    rig.call(bystander, write("x")).expect("the bystander has been fenced");
    assert!(is_locked(&mut rig, bystander.file));
    (rig, open)
}

#[track_caller]
fn assert_contents(rig: &mut Rig, file: FileId, expected: &'static str) {
    let reader = rig.open(B, file);
    assert_eq!(rig.call(reader, READ), Ok(Reply::Data(expected.into())));
}

#[test]
fn a_write_that_its_primary_has_dropped_fences_only_its_descriptor() {
    for rig in [Rig::new(), Rig::of_guests()] {
        let (mut rig, open) = beside_a_bystander(rig, |rig, open| {
            lose(rig, "Call(");
            assert_eq!(rig.call(open, write("late")), Err(Errno::EIO));
        });
        let open = rig.replace_failed(open);
        rig.call(open, write("next")).unwrap();
        assert_contents(&mut rig, open.file, "next");
    }
}

#[test]
fn a_parked_change_that_is_cancelled_is_not_made_when_its_wait_ends() {
    let (mut rig, open) = beside_a_bystander(Rig::new(), |rig, open| {
        rig.lose(|from, _, message| from == D && message.contains("Call("));
        let change = rig.begin(open, write("late"));
        rig.run(2 * SECOND);
        let holder = rig.open(C, open.file);
        rig.call(holder, READ).unwrap();
        lose(rig, "Recall");
        assert_eq!(rig.finish(change), Err(Errno::EIO));
    });
    let open = rig.replace_failed(open);
    rig.call(open, write("next")).unwrap();
    assert_contents(&mut rig, open.file, "next");
}

#[test]
fn a_change_with_an_unknown_outcome_fences_only_its_process_however_long_the_volume_is_down() {
    for outage in [0, 20] {
        let (mut rig, open) = beside_a_bystander(Rig::new(), |rig, open| {
            rig.isolate(&[A, B]);
            assert_eq!(rig.call(open, write("late")), Err(Errno::EIO));
            rig.run(outage * SECOND);
            rig.isolate(&[A]);
            rig.run(2 * SECOND);
        });
        assert_eq!(rig.call(open, write("next")), Err(Errno::EIO));
        assert_contents(&mut rig, open.file, "");
    }
}

#[test]
fn a_kernel_that_was_given_an_error_for_a_write_hears_that_it_was_made() {
    let (mut rig, open) = beside_a_bystander(Rig::new(), |rig, open| {
        rig.call_as(PageCacheRole::Cached, open, READ).unwrap();
        lose(rig, "CallReply");
        assert_eq!(rig.call_as(PageCacheRole::Uncached, open, write("made")), Err(Errno::EIO));
    });
    assert_eq!(rig.refresh(D), Some(4));
    assert_eq!(rig.call(open, write("next")), Err(Errno::EIO));
}

#[test]
fn a_call_on_the_same_file_waits_until_a_failed_change_is_settled() {
    beside_a_bystander(Rig::new(), |rig, open| {
        let other = rig.open(D, open.file);
        lose(rig, "CallRequest");
        assert_eq!(rig.call(open, write("late")), Err(Errno::EIO));
        lose(rig, "Cancel");
        let next = rig.begin(other, write("next"));
        rig.create(D);
        rig.run(SECOND);
        assert_eq!(rig.answer(next), None);
        rig.heal();
        rig.finish(next).unwrap();
        assert_contents(rig, open.file, "next");
    });
}

#[test]
fn a_lock_or_a_lock_file_that_is_granted_after_its_timeout_is_given_up() {
    let lock_file = || create("dovecot-uidlist.lock");
    let (mut rig, open) = beside_a_bystander(Rig::new(), |rig, open| {
        let dir = Open { file: FileId::ROOT, handle: emberfs_types::Handle(999), pid: 999, ..open };
        lose(rig, "CallReply");
        let making = rig.begin(dir, lock_file());
        assert_eq!(rig.call(open, flock(open, LockMode::Exclusive)), Err(Errno::EIO));
        assert_eq!(rig.finish(making), Err(Errno::EIO));
    });
    assert!(!is_locked(&mut rig, open.file));
    let dir = Open { file: FileId::ROOT, ..rig.create(B) };
    assert_eq!(rig.call(dir, lookup("dovecot-uidlist.lock")), Err(Errno::ENOENT));
}

#[test]
fn an_unlock_that_times_out_succeeds_and_is_made_later() {
    let (mut rig, open) = beside_a_bystander(Rig::new(), |rig, open| {
        rig.call(open, flock(open, LockMode::Exclusive)).unwrap();
        rig.isolate(&[A, B]);
        for _ in 0..10 {
            rig.call(open, flock(open, LockMode::Unlocked)).unwrap();
        }
        assert!(rig.status(D).routes[0].waiting <= 2);
        rig.isolate(&[A]);
        rig.run(2 * SECOND);
    });
    assert!(!is_locked(&mut rig, open.file));
}

#[test]
fn a_lock_in_another_volume_outlasts_a_failed_change_until_that_is_settled_or_cannot_be_made() {
    for is_healed in [true, false] {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        let holder = locks.create(D);
        let writer = Open { pid: holder.pid, ..data.create(D) };
        locks.call(holder, flock(holder, LockMode::Exclusive)).unwrap();
        data.get_tag(&mut locks, holder);
        data.lose(|from, _, message| from == D && !message.contains("Renew"));
        assert_eq!(data.call(writer, write("late")), Err(Errno::EIO));
        locks.call(holder, flock(holder, LockMode::Unlocked)).unwrap();
        data.run(2 * SECOND);
        locks.run(SECOND);
        assert!(is_locked(&mut locks, holder.file));
        if is_healed {
            data.heal();
        }
        data.run(if is_healed { SECOND } else { 11 * SECOND });
        locks.run(SECOND);
        assert!(!is_locked(&mut locks, holder.file));
        data.heal();
        assert_contents(&mut data, writer.file, "");
    }
}

#[test]
fn a_stall_of_the_callers_daemon_counts_only_its_gap() {
    for gap in [1150, 10_000].map(Duration::from_millis) {
        let mut rig = Rig::new();
        let open = rig.create(D);
        rig.isolate(&[A, B]);
        let (began, call) = (rig.now(), rig.begin_mounted(open, write("x")));
        rig.run(Duration::from_millis(3400));
        rig.stall_daemons(gap);
        assert_eq!(rig.finish(call), Err(Errno::EIO));
        let waited = (rig.now() - began).saturating_sub(gap);
        assert!((4 * SECOND..5 * SECOND).contains(&waited), "it waited for {waited:?}");
    }
}

#[test]
fn two_lease_holders_that_fail_in_turn_fail_no_call() {
    for (role, is_same_thread) in [PageCacheRole::Uncached, PageCacheRole::Bypassed]
        .map(|it| [(it, true), (it, false)])
        .concat()
    {
        let mut rig = Rig::new();
        let [first, second] = [C, D].map(|node| {
            let open = rig.create(A);
            rig.call(open, Op::Sync).unwrap();
            rig.call(open, Op::Release).unwrap();
            let holder = rig.open(node, open.file);
            (0..3).for_each(|_| _ = rig.call(holder, write("x")).unwrap());
            open
        });
        let second = if is_same_thread { Open { pid: first.pid, ..second } } else { second };
        for (open, holder) in [(first, &[C]), (second, &[D])] {
            rig.isolate(holder);
            let began = rig.now();
            let open = Open { handle: emberfs_types::Handle(open.handle.0 + 1000), ..open };
            rig.call_as(role, open, Op::Open { access: 6 }).unwrap();
            assert!(rig.now() - began > 2 * SECOND, "it did not wait for the holder");
        }
    }
}

#[test]
fn a_walk_of_the_library_is_charged_for_its_own_steps_and_for_no_other() {
    let mut rig = Rig::new();
    let dir = Open { file: FileId::ROOT, ..rig.create(D) };
    for (walk, errno) in [(1, Errno::ENOENT), (2, Errno::ENOENT), (2, Errno::EIO)] {
        rig.task = Task::Walk(walk);
        rig.create(A);
        lose(&mut rig, "CallRequest");
        let step = rig.begin(dir, lookup("absent"));
        rig.run(3 * SECOND);
        rig.heal();
        assert_eq!(rig.finish(step), Err(errno));
    }
}

#[test]
fn a_reload_keeps_the_locks_in_a_sound_volume_unless_an_open_change_relies_on_one() {
    for is_holders in [false, true] {
        let mut data = Rig::new();
        let mut locks = data.second_shard();
        let (holder, other) = (locks.create(D), data.create(D));
        locks.call(holder, crate::locks::lock(1)).unwrap();
        let writer = if is_holders { Open { pid: holder.pid, ..other } } else { other };
        data.get_tag(&mut locks, holder);
        data.isolate(&[D]);
        assert_eq!(data.call(writer, write("late")), Err(Errno::EIO));
        assert_eq!(data.kept_sessions(D), (!is_holders).then_some(0));
        assert_eq!(locks.kept_sessions(D), Some(1));
    }
}

#[test]
fn a_stopping_node_stays_for_its_call_that_waits_for_a_silent_holder() {
    let mut rig = Rig::new();
    let (holder, writer) = (rig.create(D), rig.create(D));
    rig.call(holder, flock(holder, LockMode::Exclusive)).unwrap();
    let reader = rig.open(C, writer.file);
    rig.call(reader, READ).unwrap();
    rig.isolate(&[C]);
    let change = rig.begin(writer, write("mail"));
    rig.begin_stopping(D);
    rig.run(2 * SECOND);
    while rig.stays_for_recall(D, SECOND) {
        rig.run(SECOND / 100);
    }
    assert!(matches!(rig.answer(change), Some(Ok(_))), "the node left its call unanswered");
    rig.reload(D);
    rig.call(holder, READ).expect("the reload fenced the holder");
}

/// The audit's plan 915124.
#[test]
fn a_rename_has_five_seconds_for_a_late_step_the_queue_of_renames_and_a_second_outage() {
    let mut rig = Rig::new();
    let dir = Open { file: FileId::ROOT, ..rig.create(D) };
    let began = rig.now();
    for (pid, millis) in [(dir.pid, 2500), (1000, 1400)] {
        rig.create(A);
        rig.call_as(PageCacheRole::Uncached, Open { pid, ..dir }, Op::Sync).unwrap();
        lose(&mut rig, "CallRequest");
        let step = rig.begin_mounted(Open { pid, ..dir }, lookup("absent"));
        rig.run(Duration::from_millis(millis));
        rig.heal();
        assert_eq!(rig.finish(step), Err(Errno::ENOENT));
    }
    lose(&mut rig, "CallRequest");
    assert_eq!(rig.call_as(PageCacheRole::Uncached, dir, lookup("other")), Err(Errno::EIO));
    assert!(rig.now() - began < 5 * SECOND);
}

/// Y10.
#[test]
fn the_invalidator_does_not_wait_for_a_failed_change_whose_reply_waits_for_it() {
    let mut rig = Rig::new();
    let writer = rig.create(D);
    let [reader, invalidator] = [(); 2].map(|()| rig.open(D, writer.file));
    rig.call_as(PageCacheRole::Cached, reader, READ).unwrap();
    assert_eq!(rig.call(writer, write("made")), Err(Errno::EIO));
    assert!(rig.invalidation(D).is_some());
    rig.recipient = emberfs_types::Recipient::Invalidator;
    rig.call(invalidator, Op::GetAttr).expect("the invalidator's lookup has timed out");
    rig.recipient = emberfs_types::Recipient::Unknown;
    rig.refresh(D);
    assert_eq!(rig.call(reader, READ), Ok(Reply::Data("made".into())));
}

/// The simulator's seed 50065, with `--virtualized --contended`.
#[test]
fn a_node_without_a_session_fails_no_call_once_a_new_primary_serves() {
    // The node asks every 100 ms, so the takeover ends at several points of that.
    for phase in [0, 25, 50, 75].map(Duration::from_millis) {
        let mut rig = Rig::new();
        let (open, other) = (rig.create(D), rig.create(B));
        rig.isolate(&[D]);
        assert_eq!(rig.call(open, Op::Sync), Err(Errno::EIO));
        rig.lose(|from, to, message| from == A || to == A || message.contains(" Vote("));
        rig.run(3 * SECOND + phase);
        rig.isolate(&[A]);
        rig.call(other, Op::Sync).unwrap();
        rig.run(SECOND / 100);
        let top = Open { pid: 1000, file: FileId::ROOT, ..open };
        assert!(rig.call(top, Op::GetAttr).is_ok(), "{phase:?}");
    }
}

/// The simulator's seed 8012149, with `--killing --straddling`.
#[test]
fn a_change_that_waits_for_its_tag_stays_guarded_after_its_unlock_has_been_answered() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let holder = locks.create(D);
    let writer = Open { pid: holder.pid, ..data.create(D) };
    locks.call(holder, flock(holder, LockMode::Exclusive)).unwrap();
    locks.isolate(&[D]);
    data.begin(writer, write("late"));
    data.run(SECOND / 10);
    locks.call(holder, flock(holder, LockMode::Unlocked)).unwrap();
    locks.run(3 * SECOND);
    assert!(!is_locked(&mut locks, holder.file));
    data.run(5 * SECOND);
    assert_contents(&mut data, writer.file, "");
}

#[test]
fn a_write_that_begins_after_a_pause_has_ended_the_session_is_made_in_the_next() {
    for (node, millis) in [A, B, D].into_iter().flat_map(|it| [(it, 3500), (it, 10_000)]) {
        let mut rig = Rig::new();
        let open = rig.create(node);
        rig.call(open, write("before")).unwrap();
        rig.call(open, Op::Sync).unwrap();
        rig.freeze(node, Duration::from_millis(millis));
        for op in [write("afterwards"), Op::Sync] {
            let answer = rig.call(open, op);
            assert!(answer.is_ok(), "node {node}, after {millis} ms: {answer:?}");
        }
        let reader = rig.open(C, open.file);
        let read = rig.call(reader, Op::Read { offset: 0, len: 100 });
        assert_eq!(read, Ok(Reply::Data("afterwards".into())));
    }
}

#[test]
fn a_write_under_a_lock_that_a_pause_has_ended_is_never_made() {
    for node in [A, B, D] {
        let mut rig = Rig::new();
        let open = rig.create(node);
        rig.call(open, crate::locks::lock(1)).unwrap();
        rig.call(open, Op::Sync).unwrap();
        rig.freeze(node, Duration::from_secs(10));
        assert_eq!(rig.call(open, write("unguarded")), Err(Errno::EIO));
        let reader = rig.open(C, open.file);
        assert_eq!(rig.call(reader, Op::Read { offset: 0, len: 100 }), Ok(Reply::Data("".into())));
    }
}
