//! Calls that wait behind others go on waiting while the queue moves, and only while it does (R11).

use std::time::Duration;

use emberfs_types::{CallId, Errno, Op, Reply, Write};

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

/// So many large writes from another node, which take turns on its link.
fn crowd_the_link(rig: &mut Rig, open: Open) -> Vec<CallId> {
    (2000..2040).map(|pid| rig.begin(Open { pid, ..open }, append(1 << 20, true))).collect()
}

#[test]
fn calls_that_fail_excuse_nobody_who_waits_for_the_link() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.digests = false;
    flood(&mut rig, 120);
    rig.run(10 * SECOND);
    let calls = crowd_the_link(&mut rig, open);
    rig.run(5 * SECOND);
    assert_eq!(unanswered(&rig, &calls), 0);
}

#[test]
fn nobody_waits_for_the_link_to_a_primary_that_cannot_commit() {
    let mut rig = Rig::with_journal(128 << 20);
    let open = rig.create(D);
    rig.hung = vec![A, B, C];
    let calls = crowd_the_link(&mut rig, open);
    rig.run(5 * SECOND);
    assert_eq!(unanswered(&rig, &calls), 0);
}

/// The holder's writes have returned, and queue for longer than its lease would last.
#[test]
fn a_recall_waits_for_a_holder_whose_writes_are_queued() {
    for is_digestion_behind in [false, true] {
        let mut rig = Rig::new();
        let leased = rig.create(D);
        for _ in 0..4 {
            rig.call(leased, append(1, false)).unwrap();
            rig.call(leased, Op::Sync).unwrap();
        }
        let reader = Open { node: B, ..rig.create(B) };
        if is_digestion_behind {
            rig.digest_per_byte = Duration::from_micros(1);
        } else {
            rig.flush_per_byte = Duration::from_nanos(1600);
        }
        let mut calls = flood(&mut rig, if is_digestion_behind { 250 } else { 120 });
        rig.run(SECOND / 2);
        for _ in 0..8 {
            let id = rig.begin(leased, append(60_000, false));
            assert!(rig.answer(id).is_some(), "the write has no lease");
        }
        let stat = rig.begin(Open { file: leased.file, ..reader }, Op::GetAttr);
        calls.extend([stat, rig.begin(leased, Op::Sync)]);
        expect_success_after_a_long_wait(&mut rig, &calls);
        let size = 4 + 8 * 60_000;
        assert!(matches!(rig.answer(stat), Some(Ok(Reply::Found(_, it))) if it.size == size));
    }
}

/// A pause is left out of every call's wait, even of one for a node that is dead.
#[test]
fn pacing_a_call_that_has_queued_for_long_is_not_taken_for_a_pause() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.digest_per_byte = Duration::from_micros(1);
    let begin = |pid| rig.begin(Open { pid, ..open }, append(60_000, true));
    let calls: Vec<_> = (1000..1020).cycle().take(250).map(begin).collect();
    rig.overslept = Duration::ZERO;
    expect_success_after_a_long_wait(&mut rig, &calls);
    assert_eq!(rig.overslept, Duration::ZERO);
}

/// QS2. These disks take seconds for a digest, and the time since the last one counts.
#[test]
#[should_panic(expected = "the takeover has failed a call")]
fn known_bug_calls_in_a_queue_that_moves_in_long_steps_have_time_for_a_takeover() {
    for millis in (6000..8000).step_by(250) {
        let mut rig = Rig::new();
        let open = rig.create(D);
        rig.digest_per_byte = Duration::from_micros(4);
        let begin = |pid| rig.begin(Open { pid, ..open }, append(60_000, true));
        let calls: Vec<_> = (1000..1250).map(begin).collect();
        let has_failed = |rig: &Rig| calls.iter().any(|&it| matches!(rig.answer(it), Some(Err(_))));
        rig.run(Duration::from_millis(millis));
        assert!(!has_failed(&rig) && unanswered(&rig, &calls) > 0);
        rig.digest_per_byte = Duration::ZERO;
        rig.lose(|from, to, _| from == A || to == A);
        rig.run(5 * SECOND);
        assert!(!has_failed(&rig), "the takeover has failed a call");
    }
}
