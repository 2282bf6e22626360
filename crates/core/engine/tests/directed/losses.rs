//! An fsync covers every change to its file that has returned on any machine, unless that change was lost
//! before the descriptor was opened.

use std::cell::Cell;
use std::time::Duration;

use emberfs_types::{Errno, FileId, Lock, LockMode, LockOwner, NodeId, Op, Reply};

use crate::rig::{A, B, C, D, Open, Rig, write};

const READ: Op = Op::Read { offset: 0, len: 100 };
const SHORT: Duration = Duration::from_millis(100);
const LONG: Duration = Duration::from_secs(7);

fn flock(by: Open, mode: LockMode) -> Op {
    let lock = Lock { owner: LockOwner::Flock(by.handle), mode, start: 0, end: Lock::END, pid: 0 };
    Op::Lock { lock, wait: true }
}

/// Writes often enough to earn a write lease. Returns whether the node has one.
fn gets_lease(rig: &mut Rig, writer: Open) -> bool {
    let leased = rig.status(writer.node).counters.leased_writes;
    for _ in 0..4 {
        rig.call(writer, write("old")).unwrap();
        rig.run(SHORT);
    }
    rig.status(writer.node).counters.leased_writes > leased
}

/// A process with the file's exclusive lock, whose node has the write lease.
fn lock_holder(rig: &mut Rig, node: NodeId, file: FileId) -> Open {
    let holder = rig.open(node, file);
    rig.run(LONG);
    rig.call(holder, flock(holder, LockMode::Exclusive)).unwrap();
    assert!(gets_lease(rig, holder));
    holder
}

/// Whether a write returns at once, and so could be lost.
fn write_returns(rig: &mut Rig, writer: Open) -> bool {
    let id = rig.begin(writer, write("new"));
    rig.answer(id).is_some_and(|it| it.is_ok())
}

#[track_caller]
fn assert_told_once(rig: &mut Rig, syncer: Open) {
    assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO), "the fsync has missed a lost write");
    rig.call(syncer, Op::Sync).expect("it has been told");
}

#[test]
fn a_shared_file_is_leased_only_while_the_stream_can_name_it() {
    let mut rig = Rig::large();
    let syncers: Vec<_> = (0..40).map(|_| rig.create(B)).collect();
    let writers: Vec<_> = syncers.iter().map(|it| rig.open(D, it.file)).collect();
    rig.run(LONG);
    for &writer in writers.iter().chain(&writers) {
        rig.call(writer, write("old")).unwrap();
    }
    rig.isolate(&[A, D]);
    let lost: Vec<_> = writers.iter().map(|&it| write_returns(&mut rig, it)).collect();
    assert_eq!(lost.iter().filter(|&&it| it).count(), 32);
    rig.run(LONG);
    let told: Vec<_> = syncers.iter().map(|&it| rig.call(it, Op::Sync).is_err()).collect();
    assert_eq!(told, lost);
}

#[test]
fn the_loss_of_a_node_that_has_stopped_writing_fails_no_fsync() {
    for (node, lost) in [(A, &[D][..]), (B, &[D]), (B, &[A, D])] {
        let mut rig = Rig::new();
        let syncer = rig.create(node);
        let writer = rig.open(D, syncer.file);
        rig.run(LONG);
        assert!(gets_lease(&mut rig, writer));
        rig.run(SHORT * 15);
        rig.isolate(lost);
        rig.call(syncer, Op::Sync).expect("nothing has been lost");
        rig.run(LONG);
        rig.call(syncer, Op::Sync).expect("nothing has been lost");
    }
}

#[test]
fn the_loss_of_a_guest_that_has_just_been_given_a_lock_fails_no_fsync() {
    for mut rig in [Rig::of_guests(), Rig::confirming_within(SHORT)] {
        let next = rig.create(B);
        let holder = rig.open(D, next.file);
        rig.run(LONG);
        for op in
            [flock(holder, LockMode::Exclusive), write("old"), flock(holder, LockMode::Unlocked)]
        {
            rig.call(holder, op).unwrap();
        }
        rig.run(SHORT);
        rig.lose(|_, to, _| to == D);
        rig.begin(holder, flock(holder, LockMode::Exclusive));
        rig.run(SHORT);
        rig.isolate(&[D]);
        for op in [flock(next, LockMode::Exclusive), write("new"), Op::Sync] {
            rig.call(next, op).unwrap();
        }
    }
}

#[test]
fn an_fsync_that_waited_for_a_lost_holder_fails() {
    for node in [A, B] {
        let mut rig = Rig::new();
        let syncer = rig.create(node);
        let holder = lock_holder(&mut rig, D, syncer.file);
        rig.isolate(&[D]);
        assert!(write_returns(&mut rig, holder));
        assert_told_once(&mut rig, syncer);
    }
}

#[test]
fn a_resent_fsync_fails_again() {
    for loses_primary in [false, true] {
        let mut rig = Rig::new();
        let syncer = rig.create(B);
        let holder = lock_holder(&mut rig, D, syncer.file);
        let is_answer =
            |to, it: &str| to == B && (it.contains("CallReply") || it.contains("Losses("));
        rig.lose(move |from, to, it| from == D || to == D || is_answer(to, it));
        assert!(write_returns(&mut rig, holder));
        rig.run(SHORT * 27);
        let sync = rig.begin(syncer, Op::Sync);
        rig.run(SHORT * 4);
        assert_eq!(rig.answer(sync), None);
        rig.isolate(if loses_primary { &[A, D] } else { &[D] });
        assert_eq!(rig.finish(sync), Err(Errno::EIO));
        rig.call(syncer, Op::Sync).expect("the error was the loss's, and not a timeout");
    }
}

/// The holder is healthy, and misses only the first moments of the new epoch.
fn sync_beside_slow_holder(changes_first: bool) {
    let mut rig = Rig::new();
    let syncer = rig.create(B);
    let holder = lock_holder(&mut rig, D, syncer.file);
    rig.isolate(&[A, D]);
    assert!(write_returns(&mut rig, holder));
    rig.run(SHORT * 32);
    if changes_first {
        let other = rig.open(C, syncer.file);
        rig.call(other, write("mid")).unwrap();
    }
    let sync = rig.begin(syncer, Op::Sync);
    rig.run(SHORT * 8);
    assert_eq!(rig.answer(sync), None);
    rig.isolate(&[A]);
    assert_eq!(rig.finish(sync).is_err(), changes_first);
    let contents = if changes_first { "mid" } else { "new" };
    assert_eq!(rig.call(syncer, READ), Ok(Reply::Data(contents.into())));
}

#[test]
fn a_slow_holder_is_not_passed_over_by_an_fsync() {
    sync_beside_slow_holder(false);
}

#[test]
fn a_change_does_not_hide_a_silent_holder() {
    sync_beside_slow_holder(true);
}

#[test]
fn an_older_descriptor_hears_of_a_lost_lock_holder() {
    for lost in [&[D][..], &[A, D]] {
        let mut rig = Rig::new();
        let older = rig.create(B);
        let unrelated = rig.create(B);
        let holder = lock_holder(&mut rig, D, older.file);
        rig.isolate(lost);
        assert!(write_returns(&mut rig, holder));
        rig.run(LONG);
        let later = rig.open(B, older.file);
        rig.call(later, Op::Sync).expect("the descriptor is later than the loss");
        rig.call(unrelated, Op::Sync).expect("its file has lost nothing");
        assert_told_once(&mut rig, older);
    }
}

#[test]
fn an_open_that_waited_for_a_lost_holder_is_later_than_the_loss() {
    for node in [A, B] {
        let mut rig = Rig::new();
        let holder = rig.create(D);
        assert!(gets_lease(&mut rig, holder));
        rig.isolate(&[D]);
        let later = rig.open(node, holder.file);
        rig.call(later, Op::Sync).expect("the descriptor is later than the loss");
    }
}

#[test]
fn a_refused_write_does_not_use_up_the_error() {
    let mut rig = Rig::new();
    let syncer = rig.create(B);
    let holder = lock_holder(&mut rig, D, syncer.file);
    rig.isolate(&[D]);
    assert!(write_returns(&mut rig, holder));
    rig.run(LONG);
    let Op::Write(data) = write("far") else { unreachable!() };
    let far = emberfs_types::Write { offset: Some(Lock::END), ..data };
    assert_eq!(rig.call(syncer, Op::Write(far)), Err(Errno::EFBIG));
    assert_told_once(&mut rig, syncer);
}

/// `A` reaches `D` but not its replicas. It writes under the lock of another file, for which `D` waits.
fn pass_lock_over_uncommitted_write(opens_first: bool) {
    let mut rig = Rig::new();
    let holder = rig.create(A);
    let writer = Open { pid: holder.pid, ..rig.create(A) };
    let next = rig.open(D, holder.file);
    let early = opens_first.then(|| rig.open(D, writer.file));
    rig.run(LONG);
    rig.call(holder, flock(holder, LockMode::Exclusive)).unwrap();
    let wait = rig.begin(next, flock(next, LockMode::Exclusive));
    rig.run(SHORT);
    rig.lose(|from, to, _| [from, to].contains(&A) && ![from, to].contains(&D));
    let has_returned = write_returns(&mut rig, writer);
    assert_eq!(has_returned, !opens_first);
    if has_returned {
        rig.call(holder, flock(holder, LockMode::Unlocked)).unwrap();
    }
    rig.run(SHORT * 10);
    assert_eq!(rig.answer(wait), None, "the lock has passed on ahead of the write");
    rig.isolate(&[A]);
    rig.finish(wait).expect("the lock ends with its holder's session");
    let reader = early.unwrap_or_else(|| rig.open(D, writer.file));
    assert_eq!(rig.call(reader, READ), Ok(Reply::Data("".into())));
}

#[test]
fn a_passed_lock_does_not_hide_a_lost_write() {
    pass_lock_over_uncommitted_write(true);
}

#[test]
fn the_next_holder_sees_all_that_the_last_wrote() {
    pass_lock_over_uncommitted_write(false);
}

#[test]
fn a_local_lock_waits_for_no_strangers_commit() {
    let mut rig = Rig::new();
    let [first, stranger] = [A; 2].map(|node| rig.create(node));
    let second = rig.open(A, first.file);
    rig.run(SHORT);
    assert!(write_returns(&mut rig, stranger));
    let calls =
        [(first, LockMode::Exclusive), (second, LockMode::Exclusive), (first, LockMode::Unlocked)];
    for id in calls.map(|(by, mode)| rig.begin(by, flock(by, mode))) {
        assert_eq!(rig.answer(id), Some(Ok(Reply::Done)));
    }
}

#[test]
fn a_handover_after_a_takeover_waits_for_replays() {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    assert!(gets_lease(&mut rig, holder));
    rig.isolate(&[A, D]);
    assert!(write_returns(&mut rig, holder));
    rig.run(SHORT * 33);
    let successor = rig.entry().primary;
    rig.begin_handing_on();
    rig.run(SHORT * 5);
    rig.isolate(&[A]);
    rig.run(LONG);
    assert!(![A, successor].contains(&rig.entry().primary), "the handover has not ended");
    assert_eq!(rig.call(holder, READ), Ok(Reply::Data("new".into())));
}

/// `D` gets a lease as the sole opener of a file, while `B` has the file open and has no session.
fn lease_beside_absent_opener(rig: &mut Rig) -> (Open, Open) {
    let syncer = rig.create(B);
    let holder = rig.open(D, syncer.file);
    rig.lose(|from, _, it| from == B && it.contains("SessionMessage"));
    rig.run(LONG);
    assert!(gets_lease(rig, holder));
    (holder, syncer)
}

#[test]
fn a_returning_opener_recalls_the_lease() {
    let mut rig = Rig::new();
    let (holder, syncer) = lease_beside_absent_opener(&mut rig);
    rig.heal();
    rig.run(SHORT * 10);
    rig.isolate(&[A, D]);
    assert!(!write_returns(&mut rig, holder));
    rig.run(LONG);
    rig.call(syncer, Op::Sync).expect("its node was back before the loss");
}

#[test]
fn a_returning_opener_counts_as_away_until_the_lease_is_back() {
    for wait in [SHORT * 35, LONG] {
        let mut rig = Rig::new();
        let (holder, syncer) = lease_beside_absent_opener(&mut rig);
        rig.isolate(&[D]);
        rig.run(SHORT * 10);
        let later = rig.create(B);
        assert!(write_returns(&mut rig, holder));
        rig.isolate(&[A, D]);
        rig.run(wait);
        assert_told_once(&mut rig, syncer);
        rig.call(later, Op::Sync).expect("it was opened after its node's return");
    }
}

#[test]
fn a_lease_on_a_shared_file_ends_with_its_exclusive_lock() {
    for mode in [LockMode::Shared, LockMode::Unlocked] {
        let mut rig = Rig::new();
        let file = rig.create(B).file;
        let holder = lock_holder(&mut rig, D, file);
        assert!(write_returns(&mut rig, holder));
        rig.run(SHORT);
        // The reply to this read renews the lease, and crosses its return.
        rig.begin(holder, READ);
        rig.call(holder, flock(holder, mode)).unwrap();
        assert!(!write_returns(&mut rig, holder), "{mode:?}");
    }
}

#[test]
fn a_holder_that_takes_over_and_fails_before_its_replay_commits_is_a_loss() {
    let mut rig = Rig::new();
    let syncer = rig.create(D);
    let holder = lock_holder(&mut rig, B, syncer.file);
    rig.deaf_to_map = vec![A, C];
    let is_down = Cell::new(false);
    rig.lose(move |from, to, it| {
        is_down.set(is_down.get() || (from == B && it.contains("Append") && it.contains("new")));
        [from, to].contains(&A) || (is_down.get() && [from, to].contains(&B))
    });
    assert!(write_returns(&mut rig, holder));
    rig.run(SHORT * 35);
    assert_eq!(rig.entry().primary, B);
    rig.deaf_to_map = vec![A];
    rig.isolate(&[B]);
    rig.run(LONG);
    assert_eq!(rig.call(syncer, READ), Ok(Reply::Data("old".into())));
    assert_told_once(&mut rig, syncer);
}

#[test]
fn the_loss_of_a_primary_with_its_own_lock_holder_fails_no_fsync_elsewhere() {
    for has_moved in [false, true] {
        let mut rig = Rig::new();
        let syncer = rig.create(D);
        let holder = rig.open(if has_moved { B } else { A }, syncer.file);
        rig.call(holder, flock(holder, LockMode::Exclusive)).unwrap();
        if has_moved {
            rig.hand_over(A, B);
        }
        rig.call(holder, write("old")).unwrap();
        rig.isolate(if has_moved { &[B] } else { &[A] });
        rig.call(syncer, Op::Sync).expect("nothing has been lost");
    }
}

#[test]
fn a_loss_of_more_files_than_it_can_name_is_reported_and_hides_no_later_one() {
    let mut rig = Rig::large();
    let syncers: Vec<_> = (0..300).map(|_| rig.create(B)).collect();
    for syncer in &syncers[1..] {
        let holder = rig.open(D, syncer.file);
        rig.call(holder, flock(holder, LockMode::Exclusive)).unwrap();
    }
    for lost in [&[A, D][..], &[D]] {
        let holder = lock_holder(&mut rig, D, syncers[0].file);
        rig.isolate(lost);
        // Beside the locks that the node has lost, the write first waits for an inspection.
        let written = rig.begin(holder, write("new"));
        rig.run(Duration::from_millis(5));
        assert!(rig.answer(written).is_some_and(|it| it.is_ok()));
        rig.run(LONG);
        let later = rig.create(B);
        rig.call(later, Op::Sync).expect("the descriptor is later than the loss");
        assert_told_once(&mut rig, syncers[0]);
        rig.heal();
        rig.run(LONG);
    }
}

#[test]
fn no_write_is_logged_until_the_end_of_an_openers_session_is_committed() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.open(D, writer.file);
    rig.isolate(&[D]);
    rig.run(SHORT * 25);
    rig.hung = vec![B, C];
    rig.run(SHORT * 8);
    assert_eq!(rig.status(A).counters.sessions_ended, 1);
    assert!(!rig.allow_logging(writer));
    rig.hung.clear();
    rig.run(SHORT);
    assert!(rig.allow_logging(writer));
}

#[test]
fn a_node_that_crashes_just_after_its_session_began_has_missed_nothing() {
    for node in [A, D] {
        for delay in 0..4 {
            let mut rig = Rig::with_map_known_to(&[]);
            for node in [A, B, C, D] {
                rig.tell(node, rig.entry());
            }
            rig.run(SHORT / 2 * delay);
            let open = rig.create(node);
            rig.call(open, Op::Sync).unwrap();
            rig.crash(A);
            rig.run(LONG);
            rig.call(open, Op::Sync).expect("nothing was lost");
        }
    }
}

#[test]
fn a_writer_on_the_bare_mount_keeps_no_lease_whose_loss_would_fail_an_fsync() {
    let mut rig = Rig::new();
    let syncer = rig.create(B);
    let writer = rig.open(D, syncer.file);
    rig.run(LONG);
    rig.recipient = emberfs_types::Recipient::Kernel(1);
    assert!(!gets_lease(&mut rig, writer));
    rig.isolate(&[D]);
    rig.run(LONG);
    rig.call(syncer, Op::Sync).expect("each write was committed before it returned");
}
