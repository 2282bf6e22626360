//! Calls that wait behind others go on waiting while the queue moves, and only while it does (R11).

use std::time::Duration;

use emberfs_types::{CallId, Errno, Op, Write};

use crate::rig::{A, B, C, D, Open, Rig};

const SECOND: Duration = Duration::from_secs(1);

fn append(len: usize, sync: bool) -> Op {
    Op::Write(Write { offset: None, data: vec![1; len].into(), sync, drop_setid: false })
}

/// So many durable writes of 60 kB at once, half of them from another node.
fn flood(rig: &mut Rig, count: usize) -> Vec<CallId> {
    let files = [A, D].map(|node| rig.create(node));
    let begin = |(open, pid)| rig.begin(Open { pid, ..open }, append(60_000, true));
    files.into_iter().cycle().zip(1000..).take(count).map(begin).collect()
}

fn unanswered(rig: &Rig, calls: &[CallId]) -> usize {
    calls.iter().filter(|&&it| rig.answer(it).is_none()).count()
}

/// Runs for longer than any deadline while calls are still waiting, and then until they have all succeeded.
#[track_caller]
fn expect_success_after_a_long_wait(rig: &mut Rig, calls: &[CallId]) {
    rig.run(6 * SECOND);
    let waiting = unanswered(rig, calls);
    for _ in 0..60 {
        rig.run(SECOND * u32::from(unanswered(rig, calls) > 0));
    }
    assert!(calls.iter().all(|&it| matches!(rig.answer(it), Some(Ok(_)))), "a call has failed");
    assert!(waiting > 0, "there was no overload");
    assert_eq!([A, D].map(|node| rig.status(node).counters.fences), [0, 0]);
}

/// A cluster whose journals flush 600 kB a second, with a backlog of twelve seconds.
fn behind_with_commits() -> (Rig, Vec<CallId>) {
    let mut rig = Rig::new();
    rig.create(D);
    rig.flush_per_byte = Duration::from_nanos(1600);
    let calls = flood(&mut rig, 120);
    (rig, calls)
}

#[test]
fn calls_wait_for_commits_that_are_behind() {
    let (mut rig, calls) = behind_with_commits();
    expect_success_after_a_long_wait(&mut rig, &calls);
}

#[test]
fn calls_wait_for_room_while_digestion_is_behind() {
    let mut rig = Rig::new();
    rig.digest_per_byte = Duration::from_micros(1);
    let calls = flood(&mut rig, 250);
    expect_success_after_a_long_wait(&mut rig, &calls);
}

#[test]
fn an_fsync_waits_behind_its_logged_write() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.flush_per_byte = Duration::from_nanos(1600);
    (0..100).for_each(|_| rig.log(open, append(60_000, false)));
    let sync = rig.begin(open, Op::Sync);
    expect_success_after_a_long_wait(&mut rig, &[sync]);
}

#[test]
fn a_sync_of_the_node_waits_for_commits_that_are_behind() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.flush_per_byte = Duration::from_nanos(1600);
    (0..100).for_each(|_| rig.log(open, append(60_000, false)));
    let began = rig.now();
    assert!(rig.sync(A) && rig.now() - began > 5 * SECOND);
}

#[test]
fn calls_that_have_queued_for_long_fail_within_five_seconds_of_the_last_progress() {
    let (mut rig, calls) = behind_with_commits();
    rig.run(6 * SECOND);
    rig.hung = vec![A, B, C];
    rig.run(5 * SECOND);
    assert_eq!(unanswered(&rig, &calls), 0);
    assert!(calls.iter().any(|&it| rig.answer(it) == Some(Err(Errno::EIO))));
}

#[test]
fn a_call_that_has_queued_for_long_still_has_time_for_a_takeover() {
    let (mut rig, calls) = behind_with_commits();
    rig.run(6 * SECOND);
    let remote: Vec<_> = calls.into_iter().skip(1).step_by(2).collect();
    assert!(unanswered(&rig, &remote) > 0);
    rig.flush_per_byte = Duration::ZERO;
    rig.lose(|from, to, _| from == A || to == A);
    rig.run(5 * SECOND);
    assert!(remote.iter().all(|&it| matches!(rig.answer(it), Some(Ok(_)))));
}

#[test]
fn a_request_that_never_arrives_is_not_excused_by_the_others() {
    let (mut rig, _) = behind_with_commits();
    rig.lose(|_, _, message| message.contains("GetAttr"));
    let open = Open {
        node: D,
        pid: 9,
        file: emberfs_types::FileId::ROOT,
        handle: emberfs_types::Handle(0),
    };
    assert_eq!(rig.call(open, Op::GetAttr), Err(Errno::EIO));
}

/// The simulator's seed 20, with sick disks and small journals.
#[test]
fn digestion_excuses_no_wait_for_a_journal_that_hangs() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.map_is_up = false;
    rig.digest_per_byte = Duration::from_micros(1);
    rig.hung = vec![A];
    let begin = |pid| rig.begin(Open { pid, ..open }, append(60_000, true));
    let calls: Vec<_> = (1000..1200).map(begin).collect();
    rig.run(5 * SECOND);
    assert_eq!(unanswered(&rig, &calls), 0);
}
