//! Processes that are killed in the middle of a call. The kernel does not wait for a call that was
//! made through the library, so such a call outlives its process and that process's descriptors.

use std::time::Duration;

use emberfs_types::{
    CallId, Errno, FileId, Handle, Lock, LockMode, LockOwner, Name, NodeId, Op, RenameMode, Reply,
};

use crate::rig::{A, B, C, D, Open, Rig, append, create};

const LOCK_FILE: &str = "dovecot-uidlist.lock";
const MOMENT: Duration = Duration::from_millis(20);
const SECOND: Duration = Duration::from_secs(1);

fn contents(rig: &mut Rig, reader: Open) -> String {
    let Ok(Reply::Data(data)) = rig.call(reader, Op::Read { offset: 0, len: 100 }) else {
        panic!("the file cannot be read");
    };
    String::from_utf8(data.to_vec()).unwrap()
}

#[test]
fn a_killed_writers_queued_write_does_not_follow_its_lost_one() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.call(writer, Op::Sync).unwrap();
    rig.isolate(&[A]);
    rig.call(writer, append("first ")).unwrap();
    rig.run(Duration::from_millis(3200));
    let second = rig.begin(writer, append("second "));
    rig.exit(writer);
    rig.heal();
    _ = rig.finish(second);
    let reader = rig.open(B, writer.file);
    assert_eq!(contents(&mut rig, reader), "");
}

#[test]
fn a_write_that_was_logged_after_a_lost_one_is_not_made_when_its_process_exits() {
    let mut rig = Rig::new();
    let (writer, other) = (rig.create(A), rig.create(A));
    rig.call(writer, Op::Sync).unwrap();
    // B's lease parks the other process's write, behind which the file's later writes are queued.
    rig.open(B, writer.file);
    let other = Open { pid: other.pid, ..rig.open(A, writer.file) };
    rig.lose(|from, _, message| from == B && message.contains("Return("));
    rig.log(other, append("other "));
    let elsewhere = Open { pid: writer.pid, ..rig.create(A) };
    rig.log_without_permit(elsewhere, append("lost "));
    rig.log(writer, append("later "));
    rig.exit(writer);
    rig.heal();
    assert_eq!(contents(&mut rig, other), "other ");
}

#[test]
fn a_killed_processs_fsync_does_not_use_up_the_error_for_a_lost_write() {
    for is_sent in [true, false] {
        let mut rig = Rig::new();
        let writer = rig.create(A);
        let killed = rig.open(A, writer.file);
        rig.call(writer, Op::Sync).unwrap();
        rig.isolate(&[A]);
        rig.call(writer, append("lost")).unwrap();
        rig.run(if is_sent { 2 * SECOND } else { 7 * SECOND / 2 });
        rig.begin(killed, Op::Sync);
        rig.exit(killed);
        rig.run(if is_sent { 3 * SECOND / 2 } else { MOMENT });
        rig.heal();
        rig.run(2 * SECOND);
        let later = rig.open(A, writer.file);
        assert_eq!(contents(&mut rig, later), "");
        assert_eq!(rig.call(later, Op::Sync), Err(Errno::EIO), "{is_sent}");
    }
}

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

fn set(owner: LockOwner, mode: LockMode, wait: bool) -> Op {
    Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait }
}

fn lock(owner: u64, wait: bool) -> Op {
    set(LockOwner::Range(owner), LockMode::Exclusive, wait)
}

fn unlock(owner: u64) -> Op {
    set(LockOwner::Range(owner), LockMode::Unlocked, false)
}

/// What the kernel sends when a process closes a descriptor, as it does for one that is killed.
fn close(rig: &mut Rig, open: Open, owner: u64) -> CallId {
    rig.begin_mounted(open, unlock(owner))
}

/// A process that has nothing open, and makes calls on the top directory.
fn process(node: NodeId, pid: u32) -> Open {
    Open { node, pid, file: FileId::ROOT, handle: Handle(pid.into()) }
}

/// Begins an append on `D` by the process of `by`, which stays on its way until the rig is healed.
fn begin_delayed_append(rig: &mut Rig, by: Open) -> (Open, CallId) {
    let writer = Open { pid: by.pid, ..rig.create(D) };
    rig.lose(|_, _, message| message.contains("late"));
    (writer, rig.begin(writer, append("late")))
}

/// Ends a process whose [delayed append](begin_delayed_append) cannot be cancelled until the rig is healed.
fn exit_in_doubt(rig: &mut Rig, writer: Open) {
    rig.lose(|_, _, message| message.contains("late") || message.contains("Cancel"));
    rig.exit(writer);
}

/// A holder on `D` with owner 1, and the wait of the next on `B`.
fn holder_and_next(rig: &mut Rig) -> (Open, CallId) {
    let holder = rig.create(D);
    rig.call(holder, lock(1, false)).unwrap();
    let next = rig.open(B, holder.file);
    (holder, rig.begin(next, lock(2, true)))
}

#[track_caller]
fn assert_still_waiting(rig: &mut Rig, wait: CallId, span: Duration) {
    rig.run(span);
    assert_eq!(rig.answer(wait), None, "the lock has passed while a change is in doubt");
}

#[test]
fn a_killed_holders_rename_is_cancelled_before_its_lock_passes() {
    let mut rig = Rig::new();
    let (holder, next) = holder_and_next(&mut rig);
    let top = process(D, holder.pid);
    rig.call(Open { handle: Handle(1000), ..top }, create("new")).unwrap();
    rig.lose(|_, _, message| message.contains("Rename"));
    let (to_dir, mode) = (FileId::ROOT.inode, RenameMode::Replace);
    rig.begin(top, Op::Rename { name: name("new"), to_dir, to_name: name("list"), mode });
    rig.begin(holder, Op::Release);
    rig.exit(holder);
    assert_still_waiting(&mut rig, next, SECOND);
    rig.heal();
    rig.finish(next).unwrap();
    rig.run(2 * SECOND);
    assert_eq!(rig.call(process(B, 1001), Op::Lookup(name("list"))), Err(Errno::ENOENT));
}

#[test]
fn a_killed_holders_lock_file_stays_until_its_write_is_cancelled() {
    let mut rig = Rig::new();
    let (holder, rival) = (process(D, 1000), process(B, 1001));
    rig.call(holder, create(LOCK_FILE)).unwrap();
    let (_, write) = begin_delayed_append(&mut rig, holder);
    exit_in_doubt(&mut rig, holder);
    // Dovecot removes a lock file whose holder, on the same machine, is dead.
    let breaking =
        rig.begin(process(D, 1002), Op::Remove { name: name(LOCK_FILE), directory: false });
    assert_still_waiting(&mut rig, breaking, SECOND);
    rig.call(rival, Op::Lookup(name(LOCK_FILE))).expect("the lock file is still there");
    rig.heal();
    assert_eq!(rig.finish(write), Err(Errno::EINTR));
    rig.run(SECOND);
    assert_eq!(rig.call(rival, Op::Lookup(name(LOCK_FILE))), Err(Errno::ENOENT));
}

/// As in the shell's `( flock 9; ... ) 9>lock`. The node hears of the exit after the release.
#[test]
fn an_inherited_flock_outlasts_the_write_of_a_sharer_that_is_killed() {
    let mut rig = Rig::new();
    let flock = |by: Open, wait| set(LockOwner::Flock(by.handle), LockMode::Exclusive, wait);
    let taker = rig.create(D);
    rig.call(taker, flock(taker, false)).unwrap();
    rig.exit(taker);
    let (sharer, next) = (Open { pid: 1000, ..taker }, rig.open(B, taker.file));
    let next = rig.begin(next, flock(next, true));
    rig.use_library(sharer);
    begin_delayed_append(&mut rig, sharer);
    let closing = close(&mut rig, sharer, 1);
    rig.finish(closing).unwrap();
    rig.begin_mounted(Open { pid: 0, ..taker }, Op::Release);
    assert_still_waiting(&mut rig, next, SECOND);
    rig.heal();
    rig.finish(next).unwrap();
}

#[test]
fn a_parents_lock_outlasts_the_write_of_a_child_that_it_has_killed() {
    let mut rig = Rig::new();
    let (parent, next) = holder_and_next(&mut rig);
    let (child, _) = begin_delayed_append(&mut rig, process(D, 1000));
    exit_in_doubt(&mut rig, child);
    rig.begin(parent, unlock(1));
    assert_still_waiting(&mut rig, next, SECOND);
    rig.heal();
    rig.finish(next).unwrap();
}

#[test]
fn a_lock_outlasts_its_killed_holders_write_to_a_volume_of_another_shard() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let (holder, next) = holder_and_next(&mut locks);
    let bystander = locks.create(D);
    locks.call(bystander, lock(3, false)).unwrap();
    data.get_tag(&mut locks, holder);
    let (_, write) = begin_delayed_append(&mut data, holder);
    let closing = close(&mut locks, holder, 1);
    assert_eq!(locks.finish(closing), Ok(Reply::Done));
    locks.exit(holder);

    // The wait is longer than a call's deadline, and yet the session and its other locks stay.
    assert_still_waiting(&mut locks, next, 8 * SECOND);
    locks.call(bystander, append("not fenced")).unwrap();
    data.heal();
    data.finish(write).unwrap();
    locks.finish(next).unwrap();
}

#[test]
fn a_lock_waits_for_a_change_that_was_still_in_its_killed_holders_log() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let (holder, next) = holder_and_next(&mut locks);
    data.use_library(holder);
    close(&mut locks, holder, 1);
    // The other shard takes the record only when it is asked to drain the log.
    begin_delayed_append(&mut data, holder);
    assert_still_waiting(&mut locks, next, 2 * SECOND);
    data.heal();
    data.run(SECOND);
    locks.finish(next).unwrap();
}

#[test]
fn a_lock_outlasts_a_change_that_has_timed_out_until_its_session_is_gone() {
    for is_healed in [false, true] {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        locks.end_sessions_at_timeouts();
        data.end_sessions_at_timeouts();
        let (holder, next) = holder_and_next(&mut locks);
        data.get_tag(&mut locks, holder);
        let (_, write) = begin_delayed_append(&mut data, holder);
        data.lose(|from, _, message| from == D && !message.contains("Renew"));
        assert_eq!(data.finish(write), Err(Errno::EIO));
        assert_eq!(locks.call(holder, unlock(1)), Ok(Reply::Done));
        data.run(2 * SECOND);
        assert_still_waiting(&mut locks, next, SECOND);
        if is_healed {
            data.heal();
        }
        run_both(&mut locks, &mut data, if is_healed { SECOND } else { 5 * SECOND });
        locks.finish(next).unwrap();
    }
}

#[test]
fn a_stalled_change_delays_no_lock_that_it_cannot_have_been_made_under() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let (stranger, next) = holder_and_next(&mut locks);
    let (writer, _) = begin_delayed_append(&mut data, process(D, 1000));
    locks.begin(stranger, unlock(1));
    locks.run(MOMENT);
    assert_eq!(locks.answer(next), Some(Ok(Reply::Done)));

    data.exit(writer);
    let (later, next) = holder_and_next(&mut locks);
    locks.begin(later, unlock(1));
    locks.run(MOMENT);
    assert_eq!(locks.answer(next), Some(Ok(Reply::Done)));
}

#[test]
fn a_lock_is_free_for_whoever_has_seen_its_holder_exit() {
    let mut rig = Rig::new();
    let child = rig.create(D);
    let parent = rig.open(D, child.file);
    rig.use_library(child);
    rig.call(child, lock(1, false)).unwrap();
    rig.begin(child, Op::Release);
    rig.exit(child);
    rig.call(parent, lock(2, false)).expect("it is free");
}

#[test]
fn a_lock_that_is_granted_to_a_dying_waiter_ends_with_it() {
    for is_granted_first in [false, true] {
        let mut rig = Rig::new();
        let holder = rig.create(B);
        // Another process has this open file too, so no `Release` comes.
        let waiter = rig.open(D, holder.file);
        rig.call(holder, lock(1, false)).unwrap();
        rig.begin(waiter, lock(2, true));
        rig.run(MOMENT);
        if is_granted_first {
            rig.lose(|_, to, _| to == D);
            rig.call(holder, unlock(1)).unwrap();
        }
        // The kernel closes a killed process's files before the node hears of its exit.
        close(&mut rig, waiter, 2);
        rig.heal();
        rig.call(holder, unlock(1)).unwrap();
        rig.run(SECOND);
        rig.exit(waiter);
        rig.run(SECOND);
        rig.call(holder, lock(1, false)).expect("the file is free");
    }
}

/// The kernel names an owner by the address of its table of descriptors, which the next `fork` reuses.
#[test]
fn a_killed_process_gets_no_lock_in_the_next_session_after_its_release_has_timed_out() {
    for (is_flock, is_sent) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut rig = Rig::new();
        let (killed, other) = (rig.create(D), rig.create(D));
        let owner = if is_flock { LockOwner::Flock(killed.handle) } else { LockOwner::Range(1) };
        // The timeout of an earlier call makes the route fail the release at once.
        rig.lose(|_, _, message| message.contains("Lookup"));
        let earlier = rig.begin(process(D, other.pid), Op::Lookup(name("absent")));
        rig.run(3 * SECOND / 2);
        rig.isolate(&[D]);
        if !is_sent {
            rig.begin(killed, set(owner, LockMode::Shared, false));
        }
        rig.begin(killed, set(owner, LockMode::Exclusive, false));
        assert_eq!(rig.finish(earlier), Err(Errno::EIO));
        close(&mut rig, killed, 1);
        rig.begin(killed, Op::Release);
        rig.exit(killed);
        rig.heal();
        rig.run(SECOND);
        let next = rig.open(B, killed.file);
        let owner = if is_flock { LockOwner::Flock(next.handle) } else { LockOwner::Range(2) };
        let taken = rig.call(next, set(owner, LockMode::Exclusive, false));
        assert_eq!(taken, Ok(Reply::Done), "{is_flock} {is_sent}");
    }
}

#[test]
fn the_end_of_a_dead_owners_request_spares_a_later_process_with_the_same_owner() {
    for case in 0..16 {
        let [first_waits, second_waits, is_closed, is_heard_late] =
            [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut rig = Rig::new();
        let rival = rig.create(C);
        rig.call(rival, Op::Sync).unwrap();
        let (first, second) = (rig.open(D, rival.file), rig.open(D, rival.file));
        rig.lose(|_, to, _| to == D);
        rig.begin(first, lock(7, first_waits));
        rig.run(MOMENT);
        // The kernel closes a real descriptor before it frees the table. The node closes a lazy one.
        if is_closed {
            close(&mut rig, first, 7);
        }
        let early = is_heard_late.then(|| rig.begin(second, lock(7, second_waits)));
        rig.begin(first, Op::Release);
        rig.exit(first);
        let granted = early.unwrap_or_else(|| rig.begin(second, lock(7, second_waits)));
        rig.run(MOMENT);
        rig.heal();
        rig.finish(granted).unwrap();
        rig.run(SECOND);
        assert_eq!(rig.call(rival, lock(8, false)), Err(Errno::EAGAIN), "case {case}");
        rig.begin(second, Op::Release);
        rig.run(SECOND);
        assert_eq!(rig.call(rival, lock(8, false)), Ok(Reply::Done), "case {case}");
    }
}

#[test]
fn the_late_release_of_a_dead_owners_lock_spares_a_later_process_with_the_same_owner() {
    for wait in [false, true] {
        let mut rig = Rig::new();
        let rival = rig.create(C);
        let (first, second) = (rig.open(D, rival.file), rig.open(D, rival.file));
        rig.call(first, lock(7, false)).unwrap();
        let granted = rig.begin(second, lock(7, wait));
        rig.begin(first, Op::Release);
        rig.finish(granted).unwrap();
        rig.run(SECOND);
        assert_eq!(rig.call(rival, lock(8, false)), Err(Errno::EAGAIN));
    }
}

/// Runs two shards side by side.
pub fn run_both(locks: &mut Rig, data: &mut Rig, span: Duration) {
    let until = locks.now().max(data.now()) + span;
    while locks.now().min(data.now()) < until {
        let behind = if locks.now() < data.now() { &mut *locks } else { &mut *data };
        behind.run(Duration::from_millis(1));
    }
}

/// The lock's session expires, so there is no release to hold.
#[test]
fn a_change_to_another_volume_is_not_made_after_its_lock_has_been_taken_away() {
    for writer in ["taker", "heir", "killed heir", "stranger"] {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        let flock = |by: Open, wait| set(LockOwner::Flock(by.handle), LockMode::Exclusive, wait);
        let taker = locks.create(D);
        locks.call(taker, flock(taker, false)).unwrap();
        let next = locks.open(B, taker.file);
        let next = locks.begin(next, flock(next, true));
        let by = if writer == "taker" { taker } else { process(D, 1000) };
        data.inherited.extend((writer == "heir").then_some((by.pid, taker.handle)));
        locks.isolate(&[D]);
        run_both(&mut locks, &mut data, 2 * SECOND);
        let (open, change) = begin_delayed_append(&mut data, by);
        if writer == "killed heir" {
            data.exit(open);
        }
        run_both(&mut locks, &mut data, 2 * SECOND);
        assert_eq!(locks.answer(next), Some(Ok(Reply::Done)));
        data.heal();
        run_both(&mut locks, &mut data, SECOND);
        let reader = data.open(B, open.file);
        let is_stranger = writer == "stranger";
        assert_eq!(contents(&mut data, reader), if is_stranger { "late" } else { "" }, "{writer}");
        assert_eq!(data.finish(change).is_ok(), is_stranger, "{writer}");
    }
}

#[test]
fn a_change_that_is_parked_in_another_volume_outlasts_a_takeover_of_its_lock_but_not_its_loss() {
    for lost in [A, D] {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        let (holder, _) = holder_and_next(&mut locks);
        let writer = Open { pid: holder.pid, ..data.create(D) };
        locks.isolate(&[lost]);
        run_both(&mut locks, &mut data, SECOND);
        // The change waits for this reader's lease, and no resend reaches the primary meanwhile.
        let reader = data.open(B, writer.file);
        data.lose(|from, _, message| {
            (from == B && message.contains("Return(")) || message.contains("repeated: true")
        });
        let change = data.begin(writer, append("late"));
        run_both(&mut locks, &mut data, 5 * SECOND / 2);
        data.heal();
        run_both(&mut locks, &mut data, 2 * SECOND);
        assert_eq!(data.answer(change).unwrap().is_ok(), lost == A);
        assert_eq!(contents(&mut data, reader), if lost == A { "late" } else { "" });
    }
}

#[test]
fn a_session_that_is_given_up_keeps_its_locks_while_a_change_under_them_can_be_made() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let (holder, next) = holder_and_next(&mut locks);
    // Another process's change will time out, which ends the session.
    locks.end_sessions_at_timeouts();
    let (_, other) = begin_delayed_append(&mut locks, process(D, 1000));
    run_both(&mut locks, &mut data, 3 * SECOND);
    let (writer, change) = begin_delayed_append(&mut data, holder);
    run_both(&mut locks, &mut data, 3 * SECOND / 2);
    assert_eq!(locks.answer(other), Some(Err(Errno::EIO)));
    assert!(locks.answer(next).is_some(), "the change has not been revoked");
    run_both(&mut locks, &mut data, 3 * SECOND);
    assert_eq!(locks.answer(next), Some(Ok(Reply::Done)));
    data.heal();
    assert_eq!(data.finish(change), Err(Errno::EIO));
    let reader = data.open(B, writer.file);
    assert_eq!(contents(&mut data, reader), "");
}

#[test]
fn two_sessions_that_are_given_up_do_not_wait_for_each_others_changes() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    locks.end_sessions_at_timeouts();
    data.end_sessions_at_timeouts();
    let [(first, first_next), (second, second_next)] = [&mut locks, &mut data].map(holder_and_next);
    run_both(&mut locks, &mut data, MOMENT);
    begin_delayed_append(&mut data, first);
    begin_delayed_append(&mut locks, second);
    run_both(&mut locks, &mut data, 9 * SECOND / 2);
    assert_eq!(locks.answer(first_next), Some(Ok(Reply::Done)));
    assert_eq!(data.answer(second_next), Some(Ok(Reply::Done)));
}

#[test]
fn a_lock_file_that_was_held_for_long_keeps_its_session_while_its_release_is_held() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let holder = process(D, 1000);
    let Ok(Reply::Found(file, _)) = locks.call(holder, create(LOCK_FILE)) else { panic!() };
    locks.call(Open { file, ..holder }, Op::Release).unwrap();
    locks.run(35 * SECOND);
    begin_delayed_append(&mut data, holder);
    locks.exit(holder);
    locks.run(4 * SECOND);
    locks.call(process(B, 999), Op::Lookup(name(LOCK_FILE))).expect("the lock file is still there");
}

#[test]
fn a_process_whose_unlock_has_returned_is_not_fenced_although_the_release_was_held() {
    for keeps_a_range in [false, true] {
        let mut rig = Rig::new();
        rig.end_sessions_at_timeouts();
        let holder = rig.create(D);
        rig.call(holder, lock(1, false)).unwrap();
        let (stranger, _) = begin_delayed_append(&mut rig, process(D, 1000));
        rig.abandon(stranger);
        let Op::Lock { lock, wait } = unlock(1) else { unreachable!() };
        let lock = Lock { start: keeps_a_range.into(), ..lock };
        rig.call(holder, Op::Lock { lock, wait }).unwrap();
        rig.run(5 * SECOND);
        rig.heal();
        rig.run(SECOND);
        assert_eq!(rig.call(holder, append("x")).is_err(), keeps_a_range);
    }
}

#[test]
fn a_downgrade_that_is_held_is_refused_and_leaves_the_lock_as_it_was() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let holder = locks.create(D);
    let reader = locks.open(B, holder.file);
    let shared = |owner| set(LockOwner::Range(owner), LockMode::Shared, false);
    locks.call(holder, lock(1, false)).unwrap();
    begin_delayed_append(&mut data, holder);
    assert_eq!(locks.call(holder, shared(1)), Err(Errno::ENOLCK));
    assert_eq!(locks.call(reader, shared(2)), Err(Errno::EAGAIN));
}

#[test]
fn a_logged_write_that_fails_after_its_process_has_exited_leaves_no_process_fenced() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.call(writer, Op::Sync).unwrap();
    rig.open(B, writer.file);
    rig.lose(|from, _, message| from == B && message.contains("Return("));
    rig.log(writer, append("one "));
    rig.log(writer, append("two "));
    rig.exit(writer);
    rig.run(8 * SECOND);
    rig.heal();
    let reader = rig.open(C, writer.file);
    assert_eq!(contents(&mut rig, reader), "");
    assert_eq!(rig.status(A).fenced_processes, 0);
}

#[test]
fn a_killed_strangers_stalled_change_does_not_fail_the_removal_of_a_lock_file() {
    let mut rig = Rig::new();
    let (holder, stranger) = (process(D, 1001), process(D, 1000));
    rig.call(holder, create(LOCK_FILE)).unwrap();
    rig.use_library(stranger);
    begin_delayed_append(&mut rig, stranger);
    rig.exit(stranger);
    let removal = Op::Remove { name: name(LOCK_FILE), directory: false };
    rig.call(holder, removal).expect("a stranger has failed the removal");
}

#[test]
fn a_killed_process_delays_only_the_locks_of_its_ancestors_and_those_that_it_shared() {
    for kin in ["stranger", "other holder", "child of taker", "child of opener", "sharer"] {
        let mut rig = Rig::new();
        let flock = |by: Open, mode, wait| set(LockOwner::Flock(by.handle), mode, wait);
        let opener = rig.create(D);
        let (taker, killed) = (Open { pid: 1001, ..opener }, process(D, 1000));
        rig.call(taker, flock(taker, LockMode::Exclusive, false)).unwrap();
        let next = rig.open(B, taker.file);
        let next = rig.begin(next, flock(next, LockMode::Exclusive, true));
        let parent = match kin {
            "child of taker" => taker.pid,
            "child of opener" => opener.pid,
            _ => 2000,
        };
        rig.kernel.set_parent(killed.pid, Some(parent));
        rig.use_library(killed);
        let own = Open { pid: killed.pid, ..rig.create(D) };
        rig.call(own, lock(1, false)).unwrap();
        begin_delayed_append(&mut rig, killed);
        match kin {
            "other holder" => _ = close(&mut rig, own, 1),
            "sharer" => _ = close(&mut rig, Open { pid: killed.pid, ..opener }, 1),
            _ => {}
        }
        rig.run(MOMENT);
        exit_in_doubt(&mut rig, killed);
        rig.begin(taker, flock(taker, LockMode::Unlocked, false));
        rig.run(SECOND);
        assert_eq!(
            rig.answer(next).is_some(),
            ["stranger", "other holder"].contains(&kin),
            "{kin}"
        );
    }
}
