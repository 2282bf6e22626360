//! Every process that has lost a change or a lock gets an error, on the call that needs it.

use std::time::Duration;

use emberfs_types::{
    Errno, FileId, Handle, Lock, LockMode, LockOwner, Name, NodeId, Op, PageCacheRole, Recipient,
    RenameMode, Reply, SetAttr, SetTime,
};

use crate::rig::{A, B, C, D, Open, Rig, child_of, create, write};

const READ: Op = Op::Read { offset: 0, len: 100 };
const SHORT: Duration = Duration::from_millis(100);
const LONG: Duration = Duration::from_secs(7);

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

/// A process that has nothing open, and makes calls on the top directory.
fn process(node: NodeId, pid: u32) -> Open {
    Open { node, pid, file: FileId::ROOT, handle: Handle(pid.into()) }
}

/// Lets the others give up on an isolated node, and then lets it back.
fn rejoin(rig: &mut Rig) {
    rig.run(LONG);
    rig.heal();
    rig.run(LONG);
}

/// The same process, with a new descriptor for a file.
fn reopen(rig: &mut Rig, by: Open, file: FileId) -> Open {
    Open { pid: by.pid, ..rig.open(by.node, file) }
}

fn touch() -> Op {
    Op::SetAttr(SetAttr { mtime: Some(SetTime::Now), ..SetAttr::default() })
}

#[test]
fn an_error_on_another_call_does_not_let_a_write_follow_a_lost_one() {
    for touches_same_file in [false, true] {
        let mut rig = Rig::new();
        let (writer, other) = (rig.create(A), rig.create(A));
        rig.run(SHORT);
        rig.isolate(&[A]);
        rig.call(writer, write("lost")).unwrap();
        rig.call(writer, Op::Release).unwrap();
        rejoin(&mut rig);

        let file = if touches_same_file { writer.file } else { other.file };
        let toucher = reopen(&mut rig, writer, file);
        assert_eq!(rig.call(toucher, touch()), Err(Errno::EIO));
        let elsewhere = reopen(&mut rig, writer, other.file);
        rig.call(elsewhere, write("fine")).expect("this file has lost nothing");
        let writer = reopen(&mut rig, writer, writer.file);
        assert_eq!(rig.call(writer, write("later")), Err(Errno::EIO));
        let writer = rig.replace_failed(writer);
        rig.call(writer, write("again")).expect("the writer knows of the loss");
    }
}

#[test]
fn an_fsync_fails_for_each_file_that_lost_a_write_however_many_did() {
    // The rig's recovery table has 64 slots, and so room for 16 files. A node's has room for 32,768.
    let mut rig = Rig::new();
    let create = |_| {
        let file = rig.create(A);
        rig.run(SHORT);
        file
    };
    let files: Vec<_> = (0..20).map(create).collect();
    rig.isolate(&[A]);
    for &file in &files {
        rig.call(file, write("lost")).unwrap();
        rig.call(file, Op::Release).unwrap();
        rig.exit(file);
    }
    rejoin(&mut rig);
    for file in files.iter().rev() {
        let syncer = rig.open(A, file.file);
        assert_eq!(rig.call(syncer, READ), Ok(Reply::Data("".into())));
        assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO), "{:?}", file.file);
        rig.call(syncer, Op::Release).unwrap();
        let next = rig.open(A, file.file);
        rig.call(next, Op::Sync).expect("the loss has been reported");
    }
}

#[test]
fn an_fsync_fails_if_a_change_to_the_names_of_its_file_is_lost() {
    let rename = |from, to| Op::Rename {
        name: name(from),
        to_dir: FileId::ROOT.inode,
        to_name: name(to),
        mode: RenameMode::Replace,
    };
    for case in 0..4 {
        let mut rig = Rig::new();
        let mover = process(A, 1001);
        rig.call(process(A, 1000), create("other")).unwrap();
        let Ok(Reply::Found(file, _)) = rig.call(mover, create("tmp")) else { panic!() };
        let syncer = rig.open(A, file);
        rig.run(SHORT);
        rig.isolate(&[A]);
        let change = match case {
            0 => rename("tmp", "new"),
            1 => rename("other", "tmp"),
            2 => Op::Link { name: name("new"), target: file.inode },
            _ => Op::Remove { name: name("tmp"), directory: false },
        };
        let change = rig.begin(mover, change);
        assert_eq!(rig.answer(change).is_some(), case == 3, "only a removal returns early");
        let sync = rig.begin(syncer, Op::Sync);
        rig.run(Duration::from_millis(3200));
        assert!(case < 3 || rig.answer(sync).is_none(), "it waits for a change that has returned");
        rig.heal();
        let answer = rig.finish(sync);
        let is_made = rig.finish(change).is_ok();
        let mut exists = |text| rig.call(process(B, 998), Op::Lookup(name(text))).is_ok();
        match case {
            1 => assert_eq!(!exists("other"), is_made),
            3 => assert_eq!((exists("tmp"), answer), (true, Err(Errno::EIO))),
            _ => assert_eq!(exists("new"), is_made),
        }
    }
}

#[test]
fn an_fsync_by_a_child_fails_if_the_file_that_it_inherited_was_never_made() {
    let mut rig = Rig::new();
    rig.create(A);
    rig.run(SHORT);
    rig.isolate(&[A]);
    let child = Open { pid: 999, ..rig.create(A) };
    rejoin(&mut rig);
    assert_eq!(rig.call(child, Op::Sync), Err(Errno::EIO));
}

fn lock(owner: LockOwner, mode: LockMode) -> Op {
    Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait: false }
}

#[test]
fn a_reader_that_has_lost_its_lock_is_told_by_its_next_call_and_again_by_its_next_change() {
    for node in [A, D] {
        let mut rig = Rig::new();
        let (reader, mail) = (rig.create(node), rig.create(B));
        rig.call(reader, lock(LockOwner::Range(1), LockMode::Shared)).unwrap();
        rig.run(SHORT);
        rig.isolate(&[node]);
        rejoin(&mut rig);

        let opener = Open { file: mail.file, handle: Handle(2000), ..reader };
        assert_eq!(rig.call(opener, Op::Open { access: 6 }), Err(Errno::EIO));
        let opener = Open { handle: Handle(2001), ..opener };
        rig.call(opener, Op::Open { access: 6 }).expect("it has been told");
        rig.call(opener, READ).unwrap();
        assert_eq!(rig.call(opener, write("x")), Err(Errno::EIO), "it may have ignored that");
    }
}

#[test]
fn a_process_that_looks_for_the_file_that_it_has_lost_gets_eio_and_not_enoent() {
    // The kernel hides the failure of a lookup that revalidates a name, and makes it again.
    for (role, failures) in [(PageCacheRole::Bypassed, 1), (PageCacheRole::Uncached, 2)] {
        let mut rig = Rig::new();
        rig.create(A);
        rig.run(SHORT);
        rig.isolate(&[A]);
        rig.call(process(A, 1000), create("made")).unwrap();
        rejoin(&mut rig);
        let maker = Open { handle: Handle(2000), ..process(A, 1000) };
        for _ in 0..failures {
            assert_eq!(rig.call_as(role, maker, Op::Lookup(name("made"))), Err(Errno::EIO));
        }
        assert_eq!(rig.call_as(role, maker, Op::Lookup(name("made"))), Err(Errno::ENOENT));
    }
}

#[test]
fn whoever_has_inherited_a_lost_lock_is_fenced_even_if_forked_after_the_loss() {
    for node in [A, D] {
        let mut rig = Rig::new();
        let taker = rig.create(node);
        rig.call(taker, lock(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
        rig.exit(taker);
        rig.run(SHORT);
        rig.isolate(&[node]);
        rejoin(&mut rig);

        rig.inherited = [1000, 1002].map(|pid| (pid, taker.handle)).into();
        assert_eq!(rig.call(process(node, 1000), create("a")), Err(Errno::EIO));
        rig.call(process(node, 1001), create("b")).expect("it has inherited nothing");
        assert_eq!(rig.call(process(node, 1002), Op::GetAttr), Err(Errno::EIO));
        rig.call(process(node, 1000), create("a")).expect("it has been told");
    }
}

#[test]
#[should_panic(expected = "a neighbour's call has failed")]
fn known_bug_a_process_that_is_slow_to_inspect_fails_its_neighbours_in_a_directory() {
    let mut rig = Rig::new();
    let taker = rig.create(D);
    rig.call(taker, lock(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
    rig.isolate(&[D]);
    rejoin(&mut rig);
    rig.uninspectable.push(1000);
    let mut make = |pid, name| rig.call_as(PageCacheRole::Uncached, process(D, pid), create(name));
    assert_eq!(make(1000, "a"), Err(Errno::EIO));
    make(1001, "b").expect("a neighbour's call has failed");
}

#[test]
fn a_users_slow_inspection_fails_no_call_of_another_user() {
    let mut rig = Rig::new();
    let taker = rig.create(D);
    rig.call(taker, lock(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
    rig.isolate(&[D]);
    rejoin(&mut rig);
    rig.uninspectable = vec![1000, 1001];
    let mut make = |uid, pid| {
        let began = rig.now();
        rig.uid = uid;
        (rig.call_as(PageCacheRole::Uncached, process(D, pid), create("a")), rig.now() - began)
    };
    assert_eq!(make(1, 1000).0, Err(Errno::EIO));
    assert!(make(1, 1001).1 < SHORT, "the user's crowd holds up the kernel's queue");
    make(0, 1002).0.expect("another user's call has failed");
}

#[test]
fn an_inspection_that_ends_just_before_its_deadline_fails_no_call_of_another_user() {
    for lasts in (3000..4000).step_by(100).map(Duration::from_millis) {
        let mut rig = Rig::new();
        let taker = rig.create(D);
        rig.call(taker, lock(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
        rig.isolate(&[D]);
        rejoin(&mut rig);
        (rig.uid, rig.uninspectable) = (1, vec![1000]);
        let slow = rig.begin_as(PageCacheRole::Uncached, process(D, 1000), create("a"));
        rig.run(lasts);
        rig.end_inspections();
        assert_eq!(rig.finish(slow), Err(Errno::EIO));
        rig.uid = 0;
        let other = rig.call_as(PageCacheRole::Uncached, process(D, 1002), create("a"));
        assert!(other.is_ok(), "another user's call has failed after {lasts:?}");
    }
}

/// A writer on `D` that has a lock and the write lease, and another process with its file open on `B`.
fn lease_holder(rig: &mut Rig) -> (Open, Open) {
    let writer = rig.create(D);
    let syncer = rig.open(B, writer.file);
    rig.run(LONG);
    for _ in 0..4 {
        rig.call(writer, write("old")).unwrap();
        rig.run(SHORT);
    }
    assert!(rig.status(D).counters.leased_writes > 0);
    (writer, syncer)
}

#[test]
fn an_fsync_on_another_node_fails_if_a_leased_write_is_lost_with_its_holder() {
    for has_waited in [true, false] {
        let mut rig = Rig::new();
        let (writer, syncer) = lease_holder(&mut rig);
        rig.isolate(&[D]);
        rig.call(writer, write("new")).unwrap();
        if !has_waited {
            rig.run(LONG);
        }
        // The first reply is lost, too.
        let is_first = std::cell::Cell::new(true);
        rig.lose(move |from, to, message| {
            from == D || to == D || (message.contains("CallReply") && is_first.take())
        });
        assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
        assert_eq!(rig.call(syncer, READ), Ok(Reply::Data("old".into())));
        rig.call(syncer, Op::Sync).expect("the loss has been reported");
    }
}

#[test]
fn an_fsync_on_another_node_fails_if_the_holder_of_a_leased_write_reboots_at_once() {
    for has_new_primary in [false, true] {
        let mut rig = Rig::new();
        let (writer, syncer) = lease_holder(&mut rig);
        rig.isolate(&[D]);
        rig.call(writer, write("new")).unwrap();
        rig.reboot(D);
        // A new primary gives the old session a new term, so that it is replaced before it expires.
        rig.lose(move |from, to, _| has_new_primary && (from == A || to == A));
        rig.run(SHORT);
        let visit = rig.begin(Open { file: FileId::ROOT, ..writer }, Op::GetAttr);
        rig.finish(visit).expect("the rebooted node is served in time");
        assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
    }
}

#[test]
fn an_fsync_on_another_node_fails_if_the_holder_gives_up_its_session_and_a_leased_write() {
    let mut rig = Rig::new();
    rig.end_sessions_at_timeouts();
    let (writer, syncer) = lease_holder(&mut rig);
    let other = Open { file: FileId::ROOT, ..rig.open(D, writer.file) };
    rig.lose(|from, _, message| from == D && message.contains("Call("));
    rig.call(writer, write("new")).unwrap();
    assert_eq!(rig.call(other, create("late")), Err(Errno::EIO), "this ends the session");
    rig.heal();
    rig.run(SHORT);
    assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
}

#[test]
fn an_fsync_on_another_node_misses_no_write_that_is_lost_with_the_primary() {
    for case in ["idle", "just opened", "opened under a lease", "after a handover"] {
        let mut rig = Rig::new();
        let mut writer = rig.create(A);
        let mut syncer = rig.open(B, writer.file);
        match case {
            "idle" => rig.run(LONG),
            "opened under a lease" => {
                rig.call(syncer, Op::Release).unwrap();
                rig.run(LONG / 7);
                rig.lose(|_, _, message| message.contains("OpenFiles"));
                syncer = rig.open(B, writer.file);
            }
            "after a handover" => {
                rig.lose(|_, _, message| message.contains("OpenFiles"));
                rig.hand_over(A, C);
                writer = rig.open(C, writer.file);
            }
            _ => {}
        }
        // This takes back any lease, so that the next write need not wait for the other node.
        rig.call(writer, write("old")).unwrap();
        rig.run(SHORT);
        rig.isolate(&[writer.node]);
        let lost = rig.begin(writer, write("new"));
        let answer = rig.call(syncer, Op::Sync);
        assert_eq!(rig.call(syncer, READ), Ok(Reply::Data("old".into())));
        let has_returned = rig.answer(lost).is_some_and(|it| it.is_ok());
        assert!(
            answer.is_err() || !has_returned,
            "{case}: the fsync has succeeded over a lost write"
        );
    }
}

/// This is a limit. The survivors get the same messages whether or not the write was made.
#[test]
#[should_panic(expected = "the fsync has succeeded over a lost write")]
fn known_bug_an_fsync_through_a_later_descriptor_misses_a_write_that_was_lost_with_the_primary() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.run(LONG);
    rig.isolate(&[A]);
    rig.call(writer, write("lost")).unwrap();
    let syncer = rig.open(B, writer.file);
    let answer = rig.call(syncer, Op::Sync);
    assert_eq!(rig.call(syncer, READ), Ok(Reply::Data("".into())));
    assert!(answer.is_err(), "the fsync has succeeded over a lost write");
}

/// RL11.
#[test]
fn an_fsync_commits_the_changes_that_returned_after_its_files_last_one() {
    for (node, is_own) in [(A, true), (A, false), (D, false)] {
        let mut rig = Rig::new();
        let (other, syncer) = (rig.create(A), rig.create(node));
        let changer = if is_own { Open { pid: syncer.pid, ..other } } else { other };
        rig.run(LONG);
        for (file, op) in [(FileId::ROOT, create("new")), (other.file, write("new"))] {
            rig.delay(|from, to, _| from == A && to != D);
            let handle = if file == other.file { other.handle } else { rig.new_handle() };
            rig.call(Open { file, handle, ..changer }, op).unwrap();
            let sync = rig.begin(syncer, Op::Sync);
            rig.run(Duration::from_millis(100));
            assert_eq!(rig.answer(sync), None, "the fsync has passed an uncommitted change");
            rig.heal();
            rig.finish(sync).unwrap();
        }
    }
}

/// W20. The descriptor is older than the loss, but is for another file of the volume.
#[test]
#[should_panic(expected = "the fsync has succeeded over a lost write")]
fn known_bug_an_fsync_of_another_file_misses_a_write_that_was_lost_with_the_primary() {
    let mut rig = Rig::new();
    let (writer, syncer) = (rig.create(A), rig.create(B));
    rig.run(LONG);
    rig.isolate(&[A]);
    rig.call(writer, write("lost")).unwrap();
    rig.call(syncer, write("later")).unwrap();
    let answer = rig.call(syncer, Op::Sync);
    let reader = rig.open(B, writer.file);
    assert_eq!(rig.call(reader, READ), Ok(Reply::Data("".into())));
    assert!(answer.is_err(), "the fsync has succeeded over a lost write");
}

#[test]
fn an_fsync_on_a_node_that_was_away_misses_no_write_that_was_lost_with_the_primary() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    let syncer = rig.open(D, writer.file);
    rig.isolate(&[D]);
    rig.run(LONG);
    rig.isolate(&[A]);
    rig.call(writer, write("lost")).unwrap();
    rig.run(LONG);
    let answer = rig.call(syncer, Op::Sync);
    assert_eq!(rig.call(syncer, READ), Ok(Reply::Data("".into())));
    assert!(answer.is_err(), "the fsync has succeeded over a lost write");
}

#[test]
fn a_node_that_was_away_is_told_of_a_takeover_that_it_won_itself_and_did_not_complete() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    let syncer = rig.open(B, writer.file);
    // The replica stays in sync, and only its session ends.
    rig.lose(|from, _, message| from == B && message.contains("SessionMessage"));
    rig.run(LONG);
    rig.deaf_to_map = vec![A, C];
    rig.lose(|from, to, it| from == A || to == A || (from == B && it.contains("Append")));
    rig.run(Duration::from_secs(4));
    assert_eq!(rig.entry().primary, B);
    rig.deaf_to_map = vec![A];
    rig.isolate(&[B]);
    rejoin(&mut rig);
    assert!(
        rig.call(syncer, Op::Sync).is_err(),
        "a write may have been lost with the first primary"
    );
    rig.call(syncer, Op::Sync).expect("it has been told");
}

#[test]
fn a_node_that_was_away_fails_one_fsync_on_each_old_descriptor_only_if_it_missed_a_takeover() {
    for case in ["takeover", "takeover and crash", "handover", "earlier takeover"] {
        let mut rig = Rig::new();
        let file = rig.create(B).file;
        let (primary, syncers) = (rig.open(A, file), [D; 2].map(|node| rig.open(node, file)));
        if case == "earlier takeover" {
            rig.isolate(&[A]);
            rejoin(&mut rig);
        }
        rig.isolate(&[D]);
        rig.run(LONG);
        let has_missed = case.starts_with("takeover");
        if has_missed {
            rig.lose(|from, to, _| [A, D].iter().any(|it| [from, to].contains(it)));
        } else if case == "handover" {
            rig.hand_over(A, B);
        }
        if case == "takeover and crash" {
            rig.crash(D);
        }
        rejoin(&mut rig);
        rig.refresh_all(D);
        rig.call(syncers[0], write("new")).unwrap();
        for syncer in syncers {
            rig.crash(D);
            assert_eq!(rig.call(syncer, Op::Sync).is_err(), has_missed, "{case}");
            rig.call(syncer, Op::Sync).expect("it has been told");
        }
        let later = rig.open(D, file);
        rig.call(later, Op::Sync).expect("it was opened afterwards");
        rig.call(primary, Op::Sync).expect("the failed primary knows what it has lost");
    }
}

#[test]
fn an_fsync_after_another_has_failed_misses_no_write_that_was_lost_with_its_lease() {
    let mut rig = Rig::new();
    let (writer, first) = lease_holder(&mut rig);
    rig.isolate(&[D]);
    rig.call(writer, write("lost")).unwrap();
    rig.run(LONG);
    assert_eq!(rig.call(first, Op::Sync), Err(Errno::EIO));
    let second = Open { pid: 1000, ..first };
    assert!(rig.call(second, Op::Sync).is_err(), "the fsync has succeeded over a lost write");
}

#[test]
fn each_process_that_had_the_file_open_is_told_once_of_a_write_that_was_lost_with_its_lease() {
    let mut rig = Rig::new();
    let (writer, first) = lease_holder(&mut rig);
    let others = [B, C, C].map(|node| rig.open(node, writer.file));
    rig.run(LONG);
    let leased = rig.status(D).counters.leased_writes;
    for _ in 0..4 {
        rig.call(writer, write("old")).unwrap();
        rig.run(SHORT);
    }
    assert!(rig.status(D).counters.leased_writes > leased);
    rig.isolate(&[D]);
    rig.call(writer, write("lost")).unwrap();
    rig.run(LONG);
    for syncer in [first].into_iter().chain(others) {
        assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
        rig.call(syncer, Op::Sync).expect("it has been told");
    }
    let later = rig.open(B, writer.file);
    rig.call(later, Op::Sync).expect("the loss was reported before it had the file open");
}

/// The simulator's seed 3100003679 shows this with `--spaced`.
#[test]
fn a_descriptor_that_is_opened_between_a_loss_and_its_report_is_not_told() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    lose_leased_write(&mut rig, file);
    rig.run(LONG);
    for later in [B; 2].map(|node| rig.open(node, file)) {
        rig.call(later, Op::Sync).expect("the descriptor is later than the loss");
    }
}

/// Has `D` get the write lease on a file, and be lost with a write that has returned under it.
fn lose_leased_write(rig: &mut Rig, file: FileId) {
    lose_leased_write_of(rig, D, file);
}

fn lose_leased_write_of(rig: &mut Rig, node: NodeId, file: FileId) {
    let writer = rig.open(node, file);
    rig.run(LONG);
    let leased = rig.status(node).counters.leased_writes;
    for _ in 0..4 {
        rig.call(writer, write("old")).unwrap();
        rig.run(SHORT);
    }
    assert!(rig.status(node).counters.leased_writes > leased);
    rig.isolate(&[node]);
    rig.call(writer, write("lost")).unwrap();
}

#[test]
fn fsyncs_that_are_sent_together_are_each_told_once_of_a_write_that_was_lost_with_its_lease() {
    for have_waited in [false, true] {
        let mut rig = Rig::new();
        let file = rig.create(A).file;
        let syncers = [B; 4].map(|node| rig.open(node, file));
        lose_leased_write(&mut rig, file);
        if !have_waited {
            rig.run(LONG);
        }
        for id in syncers.map(|syncer| rig.begin(syncer, Op::Sync)) {
            assert_eq!(rig.finish(id), Err(Errno::EIO));
        }
        for syncer in syncers {
            rig.call(syncer, Op::Sync).expect("it has been told");
        }
    }
}

#[test]
fn each_process_is_told_once_of_a_lost_leased_write_although_its_daemon_crashes() {
    for is_report_lost in [false, true] {
        let mut rig = Rig::new();
        let file = rig.create(A).file;
        let [first, second, third] = [D; 3].map(|node| rig.open(node, file));
        lose_leased_write_of(&mut rig, C, file);
        rig.run(LONG);
        if is_report_lost {
            rig.lose(|from, to, it| from == C || to == C || it.contains("CallReply"));
            rig.begin(first, Op::Sync);
            rig.run(SHORT);
            rig.crash(D);
            rig.isolate(&[C]);
        }
        for syncer in [first, second, third] {
            assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
            rig.crash(D);
            rig.call(syncer, Op::Sync).expect("it has been told");
        }
    }
}

#[test]
fn a_lost_leased_write_is_reported_once_although_the_acknowledgement_is_lost() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    let syncer = rig.open(B, file);
    lose_leased_write(&mut rig, file);
    rig.run(LONG);
    rig.lose(|_, _, message| message.contains("LossNoted"));
    assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
    rig.run(SHORT);
    rig.isolate(&[A]);
    rig.call(syncer, Op::Sync).expect("it has been told");
}

#[test]
fn a_report_that_the_primary_has_not_recorded_is_not_repeated_on_a_new_descriptor() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    let syncer = rig.open(B, file);
    lose_leased_write(&mut rig, file);
    rig.run(LONG);
    assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
    rig.call(syncer, Op::Release).unwrap();
    rig.isolate(&[A]);
    let syncer = reopen(&mut rig, syncer, file);
    rig.call(syncer, Op::Sync).expect("it has been told");
}

#[test]
fn each_process_is_told_again_when_a_file_loses_another_write_with_its_lease() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    let syncers = [B; 4].map(|node| rig.open(node, file));
    for _ in 0..2 {
        lose_leased_write(&mut rig, file);
        rejoin(&mut rig);
        for syncer in syncers {
            assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
            rig.call(syncer, Op::Sync).expect("it has been told");
        }
    }
}

#[test]
fn an_fsync_of_a_directory_on_another_node_misses_no_name_that_is_lost_with_the_primary() {
    let mut rig = Rig::new();
    let syncer = process(B, 999);
    rig.call(syncer, Op::Open { access: 4 }).unwrap();
    rig.create(A);
    rig.run(LONG);
    rig.isolate(&[A]);
    let lost = rig.begin(process(A, 1000), create("lost"));
    rig.call(syncer, Op::Sync).unwrap();
    assert!(rig.finish(lost).is_err(), "the fsync has succeeded over a lost name");
}

#[test]
fn no_write_to_a_file_is_logged_while_another_node_has_it_open() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.run(SHORT);
    assert!(rig.allow_logging(writer));
    // A lookup would bring a lease, under which the primary would not hear of the open.
    rig.call(Open { file: writer.file, ..process(B, 999) }, Op::GetAttr).unwrap();
    rig.stopped_logging.clear();
    let syncer = rig.open(B, writer.file);
    assert_eq!(rig.stopped_logging, [A]);
    assert!(!rig.allow_logging(writer));
    rig.call(syncer, Op::Release).unwrap();
    rig.run(LONG);
    assert!(rig.allow_logging(writer));
}

#[test]
fn a_revoked_permit_gives_an_output_so_that_its_turn_withdraws_it() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.run(SHORT);
    assert!(rig.has_permit(A) && rig.stopped_logging.is_empty());
    rig.call(Open { file: FileId::ROOT, ..writer }, Op::Admin(emberfs_types::AdminOp::Settle))
        .unwrap();
    assert!(!rig.has_permit(A));
    assert_eq!(rig.stopped_logging, [A]);
}

#[test]
fn a_process_that_has_lost_a_write_must_wait_for_its_first_after_an_open() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.run(SHORT);
    rig.log_without_permit(writer, write("lost"));
    rig.run(SHORT);
    let (again, other) = (reopen(&mut rig, writer, writer.file), rig.open(A, writer.file));
    assert!(!rig.allow_first_logged_write(again));
    assert!(rig.allow_first_logged_write(other));
}

#[test]
fn logging_stops_before_a_file_grows_so_large_that_an_append_could_fail() {
    let allocation =
        Op::Allocate { offset: 0, len: Lock::END, zero: false, grow: true, drop_setid: false };
    for growth in [Op::SetAttr(SetAttr::truncation(Lock::END)), allocation] {
        let mut rig = Rig::new();
        let writer = rig.create(A);
        rig.run(SHORT);
        assert!(rig.allow_logging(writer));
        rig.stopped_logging.clear();
        rig.call(writer, growth).unwrap();
        assert_eq!(rig.stopped_logging, [A]);
        rig.call(writer, Op::Release).unwrap();
        let later = rig.open(A, writer.file);
        assert!(!rig.allow_logging(later));
    }
}

#[test]
fn a_write_returns_before_its_commit_again_once_no_other_node_has_the_file_open() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    let other = rig.open(B, writer.file);
    rig.call(other, Op::Release).unwrap();
    rig.run(LONG);
    let id = rig.begin(writer, write("new"));
    assert!(rig.answer(id).is_some());
}

#[test]
fn an_fsync_on_another_node_fails_if_a_lease_holder_is_lost_together_with_the_primary() {
    for has_waited in [true, false] {
        let mut rig = Rig::new();
        let (writer, syncer) = lease_holder(&mut rig);
        rig.lose(|from, to, _| [A, D].iter().any(|it| [from, to].contains(it)));
        rig.call(writer, write("new")).unwrap();
        if !has_waited {
            rig.run(LONG);
        }
        assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO), "{has_waited}");
        assert_eq!(rig.call(syncer, READ), Ok(Reply::Data("old".into())));
    }
}

#[test]
fn a_holder_that_was_lost_with_the_primary_fails_no_fsync_after_each_later_handover() {
    let mut rig = Rig::new();
    let (writer, syncer) = lease_holder(&mut rig);
    rig.lose(|from, to, _| [A, D].iter().any(|it| [from, to].contains(it)));
    rig.call(writer, write("new")).unwrap();
    rig.run(LONG);
    assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
    rig.call(syncer, Op::Sync).unwrap();
    rig.heal();
    rig.run(LONG);
    rig.hand_over(rig.entry().primary, A);
    rig.call(syncer, Op::Sync).expect("the loss is reported again");
}

#[test]
fn a_handover_just_after_a_takeover_does_not_forget_a_lease_holder_that_has_yet_to_answer() {
    let mut rig = Rig::new();
    let (writer, syncer) = lease_holder(&mut rig);
    rig.lose(|from, to, _| [A, D].iter().any(|it| [from, to].contains(it)));
    rig.call(writer, write("new")).unwrap();
    rig.run(Duration::from_millis(3500));
    let successor = rig.entry().primary;
    rig.begin_handing_on();
    rig.run(LONG);
    assert!(![A, successor].contains(&rig.entry().primary), "the handover has not ended");
    assert!(rig.call(syncer, Op::Sync).is_err(), "the fsync has succeeded over a lost write");
}

#[test]
fn a_lock_holders_change_to_another_volume_waits_for_the_fate_of_its_lock() {
    for is_lost in [false, true] {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        let holder = locks.create(D);
        let (writer, stranger) = (Open { pid: holder.pid, ..data.create(D) }, data.create(D));
        locks.call(holder, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
        data.get_tag(&mut locks, holder);
        locks.isolate(&[if is_lost { D } else { A }]);
        data.run(Duration::from_secs(3));
        let change = data.begin(writer, write("new"));
        data.call(stranger, write("fine")).unwrap();
        data.run(SHORT);
        assert_eq!(data.answer(change), None);
        rejoin(&mut locks);
        run_both(&mut locks, &mut data, SHORT);
        assert_eq!(data.finish(change).is_err(), is_lost);
    }
}

#[test]
fn a_change_to_another_volume_fails_after_two_seconds_if_its_lock_stays_in_doubt() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let holder = locks.create(D);
    let writer = Open { pid: holder.pid, ..data.create(D) };
    locks.call(holder, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
    data.get_tag(&mut locks, holder);
    locks.isolate(&[D]);
    data.run(Duration::from_secs(3));
    let change = data.begin(writer, write("new"));
    data.run(Duration::from_millis(1900));
    assert_eq!(data.answer(change), None);
    data.run(Duration::from_millis(200));
    assert_eq!(data.answer(change), Some(Err(Errno::EIO)));
}

/// The second shard's clock stands still while the first lets the lock pass on.
#[test]
fn a_guests_change_to_another_volume_waits_until_its_lock_has_been_confirmed() {
    for is_lost in [false, true] {
        let mut locks = Rig::of_guests();
        let mut data = locks.second_shard();
        let holder = locks.create(D);
        let writer = Open { pid: holder.pid, ..data.create(D) };
        locks.call(holder, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
        data.run(Duration::from_secs(1));
        let change = data.begin(writer, write("new"));
        data.run(SHORT);
        assert_eq!(data.answer(change), None);
        locks.isolate(&[if is_lost { D } else { B }]);
        rejoin(&mut locks);
        assert_eq!(data.finish(change).is_err(), is_lost);
    }
}

#[test]
fn an_heir_in_a_guest_cannot_write_to_another_volume_after_its_clock_has_stood_still() {
    let mut locks = Rig::of_guests();
    let mut data = locks.second_shard();
    let taker = locks.create(D);
    locks.call(taker, lock(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
    let heir = Open { pid: 1000, ..data.create(D) };
    data.inherited = vec![(heir.pid, taker.handle)];
    locks.isolate(&[D]);
    assert!(data.call(heir, write("x")).is_err(), "the heir has written without its lock");
}

fn run_both(locks: &mut Rig, data: &mut Rig, span: Duration) {
    for _ in 0..span.as_millis() {
        locks.run(Duration::from_millis(1));
        data.run(Duration::from_millis(1));
    }
}

/// Two volumes of guests whose clocks agree, and a process on `D` with a `flock` in the first and a file
/// in the second.
fn guest_with_lock() -> (Rig, Rig, Open, Open) {
    guest_with_lock_beside(&[A, B, C, D])
}

/// The same, if only the `common` nodes are the same machines in both volumes.
fn guest_with_lock_beside(common: &[NodeId]) -> (Rig, Rig, Open, Open) {
    let mut locks = Rig::of_guests();
    let mut data = locks.second_shard_of(common);
    let holder = locks.create(D);
    let writer = Open { pid: holder.pid, ..data.create(D) };
    locks.call(holder, lock(LockOwner::Flock(holder.handle), LockMode::Exclusive)).unwrap();
    data.run(locks.now() - data.now());
    locks.run(data.now() - locks.now());
    run_both(&mut locks, &mut data, SHORT * 5);
    (locks, data, holder, writer)
}

#[test]
fn in_a_guest_an_heir_waits_for_one_renewal_and_a_stranger_for_none() {
    let (mut locks, mut data, taker, writer) = guest_with_lock();
    data.inherited = vec![(1000, taker.handle)];
    data.call(Open { pid: 1001, ..writer }, write("stranger")).unwrap();
    let change = data.begin(Open { pid: 1000, ..writer }, write("heir"));
    data.run(SHORT);
    assert_eq!(data.answer(change), None);
    run_both(&mut locks, &mut data, SHORT * 4);
    assert!(data.answer(change).is_some_and(|it| it.is_ok()));
}

#[test]
fn a_guest_lets_no_process_log_writes() {
    for (mut rig, may_log) in [(Rig::new(), true), (Rig::of_guests(), false)] {
        rig.create(A);
        assert_eq!(rig.has_permit(A), may_log);
    }
}

/// The lock passes on during the pause, which is too short to end the session with the other volume.
#[test]
fn a_call_that_a_guest_resends_after_a_pause_does_not_outlast_its_lock() {
    for op in [write("late"), READ] {
        let (mut locks, mut data, _, writer) = guest_with_lock();
        let next = data.open(B, writer.file);
        data.run(locks.now() - data.now());
        locks.run(data.now() - locks.now());
        data.lose(|from, _, message| from == D && message.contains("Call"));
        let call = data.begin(writer, op);
        run_both(&mut locks, &mut data, SHORT * 4);
        locks.isolate(&[D]);
        run_both(&mut locks, &mut data, SHORT * 12);
        (locks.paused, data.paused) = (vec![D], vec![D]);
        run_both(&mut locks, &mut data, SHORT * 20);
        data.call(next, write("next")).unwrap();
        (locks.paused, data.paused) = (Vec::new(), Vec::new());
        run_both(&mut locks, &mut data, SHORT * 2);
        data.heal();
        assert_eq!(data.finish(call), Err(Errno::EIO));
        assert_eq!(data.call(next, READ), Ok(Reply::Data("next".into())));
    }
}

/// With the map down, nobody replaces the paused primary.
#[test]
fn a_primary_whose_clock_has_stood_still_makes_no_change_whose_lock_has_passed_on() {
    for is_lost in [true, false] {
        let (mut locks, mut data, _, writer) = guest_with_lock();
        (data.paused, data.map_is_up) = (vec![A], false);
        let change = data.begin(writer, write("late"));
        run_both(&mut locks, &mut data, SHORT * 3);
        if is_lost {
            locks.isolate(&[D]);
        }
        run_both(&mut locks, &mut data, SHORT * 31);
        data.paused.clear();
        run_both(&mut locks, &mut data, SHORT * 10);
        assert_eq!(data.finish(change).is_err(), is_lost);
        let reader = data.open(B, writer.file);
        let contents = if is_lost { "" } else { "late" };
        assert_eq!(data.call(reader, READ), Ok(Reply::Data(contents.into())));
    }
}

/// The kernel keeps a directory locked while a call waits, so each such wait is also a stranger's.
#[test]
fn lock_holders_on_the_mount_wait_only_once_for_a_volume_that_stays_unreachable() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let [first, second] = [(); 2].map(|()| {
        let holder = locks.create(D);
        locks.call(holder, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
        Open { pid: holder.pid, ..data.create(D) }
    });
    data.get_tag(&mut locks, first);
    data.get_tag(&mut locks, second);
    data.run(Duration::from_secs(3));
    assert_eq!(data.call_as(PageCacheRole::Uncached, first, write("new")), Err(Errno::EIO));
    let change = data.begin_mounted(second, write("new"));
    assert_eq!(data.answer(change), Some(Err(Errno::EIO)), "it holds up the directory again");

    // The session has lasted after all. Its next lapse is waited for anew.
    locks.run(data.now() - locks.now());
    let second = data.replace_failed(second);
    data.call_as(PageCacheRole::Uncached, second, write("new")).unwrap();
    data.run(Duration::from_secs(3));
    let change = data.begin_mounted(second, write("new"));
    locks.run(data.now() - locks.now());
    data.finish(change).unwrap();
}

#[test]
fn a_sync_succeeds_only_once_every_kind_of_write_that_has_returned_is_committed() {
    for (kind, is_cut) in
        ["unstable", "logged", "leased"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut rig = Rig::new();
        let writer = if kind == "leased" { lease_holder(&mut rig).0 } else { rig.create(A) };
        rig.run(LONG / 7);
        if kind == "logged" {
            // The write is parked until this lease has been recalled.
            rig.open(D, writer.file);
        }
        if is_cut {
            rig.isolate(&[writer.node]);
        }
        if kind == "logged" {
            rig.log(writer, write("new"));
        } else {
            rig.call(writer, write("new")).unwrap();
        }
        assert_eq!(rig.sync(writer.node), !is_cut, "{kind}");
        rig.isolate(&[writer.node]);
        rig.run(LONG);
        let reader = rig.open(B, writer.file);
        assert_eq!(rig.call(reader, READ) == Ok(Reply::Data("new".into())), !is_cut, "{kind}");
    }
}

#[test]
fn a_process_that_inherited_a_lost_lock_is_fenced_in_other_volumes() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let taker = locks.create(D);
    locks.call(taker, lock(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
    locks.exit(taker);
    let heir = Open { pid: 1000, ..data.create(D) };
    locks.isolate(&[D]);
    rejoin(&mut locks);
    data.inherited = vec![(heir.pid, taker.handle)];
    assert!(data.call(heir, write("x")).is_err(), "the heir has written without its lock");
}

/// A logged write returns at once, so its process could close the lock's descriptor before it is inspected.
#[test]
fn no_write_is_logged_while_a_lock_that_could_be_inherited_has_lapsed_or_is_lost() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let run = |locks: &mut Rig, data: &mut Rig, span: std::time::Duration| {
        for _ in 0..span.as_millis() / 10 {
            locks.run(std::time::Duration::from_millis(10));
            data.run(std::time::Duration::from_millis(10));
        }
    };
    data.create(A);
    let taker = locks.create(A);
    locks.call(taker, lock(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
    run(&mut locks, &mut data, LONG);
    assert!(data.has_permit(A));
    locks.isolate(&[A]);
    run(&mut locks, &mut data, emberfs_types::LEASE_TERM + SHORT);
    assert!(!data.has_permit(A), "the lock may have passed on");
    run(&mut locks, &mut data, 2 * emberfs_types::LEASE_TERM);
    locks.heal();
    run(&mut locks, &mut data, 2 * emberfs_types::LEASE_TERM);
    assert!(!data.has_permit(A), "the lock is lost, and its file is still open");
    locks.call(taker, Op::Release).unwrap();
    run(&mut locks, &mut data, SHORT);
    assert!(data.has_permit(A));
}

/// The data's shard has no turn at the end, so the permit that it gave last is still on the control page.
#[test]
fn a_permit_to_log_does_not_outlast_a_lock_whose_session_is_given_up() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    locks.end_sessions_at_timeouts();
    data.end_sessions_at_timeouts();
    data.create(A);
    locks.hand_over(A, B);
    let flock = |open: Open| lock(LockOwner::Flock(open.handle), LockMode::Exclusive);
    let taker = locks.create(A);
    locks.call(taker, flock(taker)).unwrap();
    let next = locks.open(C, taker.file);
    locks.lose(|from, _, message| from == A && message.contains("Call("));
    let late = locks.begin(Open { file: FileId::ROOT, ..taker }, create("late"));
    let mut has_permit = false;
    while locks.answer(late).is_none() {
        while data.now() < locks.now() {
            data.run(std::time::Duration::from_millis(1));
        }
        has_permit = data.has_permit(A);
        data.publish_permits(A);
        locks.run(std::time::Duration::from_millis(1));
    }
    assert!(has_permit);
    locks.run(SHORT);
    assert_eq!(locks.call(next, flock(next)), Err(Errno::EAGAIN), "the lock has passed on");

    assert!(!data.has_permit(A));
    data.publish_permits(A);
    locks.run(SHORT * 3);
    locks.call(next, flock(next)).expect("the permit has been withdrawn");
}

#[test]
fn a_failed_upgrade_before_a_fork_does_not_use_up_the_error_of_a_reader_under_the_library() {
    let mut rig = Rig::new();
    let reader = rig.create(D);
    rig.call(reader, lock(LockOwner::Range(1), LockMode::Shared)).unwrap();
    rig.isolate(&[D]);
    rejoin(&mut rig);
    let reader = Open { handle: Handle(2000), ..reader };
    assert_eq!(rig.call_as(PageCacheRole::Uncached, reader, Op::GetAttr), Err(Errno::EIO));
    assert_eq!(rig.call(reader, Op::GetAttr), Err(Errno::EIO));
    rig.call(reader, Op::GetAttr).expect("it has been told");
}

#[test]
fn a_failed_upgrade_does_not_use_up_the_error_of_a_read_through_the_kernel() {
    let mut rig = Rig::new();
    let reader = rig.create(D);
    rig.call(reader, lock(LockOwner::Range(1), LockMode::Shared)).unwrap();
    rig.isolate(&[D]);
    rejoin(&mut rig);
    let reader = Open { handle: Handle(2000), ..reader };
    let answers =
        [Recipient::Upgrade, Recipient::Kernel(1), Recipient::Kernel(1)].map(|recipient| {
            rig.recipient = recipient;
            rig.call_as(PageCacheRole::Uncached, reader, Op::GetAttr).is_ok()
        });
    assert_eq!(answers, [false, false, true]);
}

/// An upgrade ends with a close, whose result the program never sees.
#[test]
fn a_close_does_not_use_up_the_error_of_a_lost_write() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.call(writer, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
    rig.log_without_permit(writer, write("lost"));
    let close = lock(LockOwner::Range(1), LockMode::Unlocked);
    rig.call_as(PageCacheRole::Uncached, writer, close).unwrap();
    let top = Open { handle: Handle(2000), ..process(A, writer.pid) };
    assert_eq!(rig.call(top, create("next")), Err(Errno::EIO));
    rig.call(top, create("next")).expect("it has been told");
    assert_eq!(rig.call(writer, Op::Sync), Err(Errno::EIO));
}

/// The walk has begun before the loss, so the library could not have known that it would fail.
#[test]
fn the_walk_of_an_upgrade_does_not_use_up_the_error_of_a_lock_that_is_lost_during_it() {
    let mut rig = Rig::new();
    let reader = rig.create(D);
    rig.call(reader, lock(LockOwner::Range(1), LockMode::Shared)).unwrap();
    let top = Open { handle: Handle(2000), ..process(D, reader.pid) };
    let step = |rig: &mut Rig| rig.call_as(PageCacheRole::Uncached, top, Op::GetAttr).is_ok();
    rig.recipient = Recipient::Kernel(crate::rig::UPGRADING);
    assert!(step(&mut rig));
    rig.isolate(&[D]);
    rejoin(&mut rig);
    assert!(!step(&mut rig));
    rig.recipient = Recipient::Kernel(1);
    assert!(!step(&mut rig), "the reader has not been told");
    assert!(step(&mut rig), "it may carry on");
}

#[test]
fn the_logged_write_of_a_holder_that_exits_is_not_made_after_its_lock_has_passed() {
    for exits_first in [false, true] {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        locks.hand_over(A, B);
        let holder = locks.create(A);
        locks.call(holder, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
        let writer = Open { pid: holder.pid, ..data.create(A) };
        data.use_library(writer);
        locks.isolate(&[A]);
        locks.run(LONG);
        data.run(locks.now() - data.now());
        data.log(writer, write("late"));
        if !exits_first {
            rejoin(&mut locks);
        }
        locks.exit(holder);
        data.exit(writer);
        rejoin(&mut locks);
        data.run(SHORT);
        let reader = data.open(B, writer.file);
        assert_eq!(data.call(reader, READ), Ok(Reply::Data("".into())), "{exits_first}");
    }
}

#[test]
fn a_logged_write_that_is_in_doubt_does_not_count_as_the_report_of_a_lost_lock() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let holder = locks.create(A);
    locks.call(holder, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
    // The write will wait at the primary for this reader's lease.
    let reader = locks.open(B, holder.file);
    for _ in 0..2 {
        locks.call(reader, READ).unwrap();
    }
    locks.isolate(&[A]);
    locks.log(holder, write("lost"));
    rejoin(&mut locks);
    data.run(locks.now() - data.now());
    let writer = Open { pid: holder.pid, handle: Handle(2000), ..data.create(A) };
    assert_eq!(data.call(writer, write("late")), Err(Errno::EIO));
}

#[test]
fn an_error_in_one_volume_does_not_use_up_the_fence_of_a_lost_lock_in_the_others() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let holder = locks.create(D);
    let writer = Open { pid: holder.pid, ..data.create(D) };
    locks.call(holder, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
    locks.isolate(&[D]);
    rejoin(&mut locks);
    assert_eq!(locks.call(holder, touch()), Err(Errno::EIO));
    assert!(data.call(writer, write("x")).is_err(), "it has written without its lock");
}

#[test]
fn two_hidden_failures_do_not_use_up_the_error_of_a_reader_on_the_mount() {
    let mut rig = Rig::new();
    let reader = rig.create(D);
    rig.call(reader, lock(LockOwner::Range(1), LockMode::Shared)).unwrap();
    rig.isolate(&[D]);
    rejoin(&mut rig);
    // Two threads revalidate a name, and the kernel then looks it up again for each.
    let top = Open { handle: Handle(2000), ..process(D, reader.pid) };
    let mut look_up = |thread| {
        rig.recipient = Recipient::Kernel(thread);
        rig.call_as(PageCacheRole::Uncached, top, Op::Lookup(name("absent")))
    };
    let [.., seen, next] = [1, 2, 1, 1].map(&mut look_up);
    assert_eq!(next, Err(Errno::ENOENT), "it may carry on");
    assert_eq!(seen, Err(Errno::EIO), "the reader has not been told");
}

#[test]
fn a_handover_remembers_a_write_lease_that_was_lost_with_its_holder() {
    let mut rig = Rig::new();
    let (writer, syncer) = lease_holder(&mut rig);
    rig.isolate(&[D]);
    rig.call(writer, write("new")).unwrap();
    rig.run(LONG);
    rig.hand_over(A, B);
    assert!(rig.call(syncer, Op::Sync).is_err(), "the fsync has succeeded over a lost write");
    rig.run(LONG / 7);
    rig.hand_over(B, C);
    rig.call(syncer, Op::Sync).expect("the loss has been reported");
}

#[test]
fn a_read_in_another_volume_shows_nothing_that_was_written_after_its_lock_had_passed() {
    for is_sent_first in [false, true] {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        let holder = locks.create(D);
        let reader = Open { pid: holder.pid, ..data.create(D) };
        let next = data.open(B, reader.file);
        locks.call(holder, lock(LockOwner::Range(1), LockMode::Shared)).unwrap();
        locks.isolate(&[D]);
        data.lose(|from, _, message| from == D && message.contains("op: Read"));
        data.run(Duration::from_secs(2));
        let early = is_sent_first.then(|| data.begin(reader, READ));
        data.run(Duration::from_millis(1500));
        data.call(next, write("next")).unwrap();
        data.heal();
        let read = early.unwrap_or_else(|| data.begin(reader, READ));
        assert_eq!(data.finish(read), Err(Errno::EIO), "{is_sent_first}");
    }
}

#[test]
fn a_takeover_fails_no_fsync_for_a_session_that_was_closing_for_lack_of_use() {
    let mut rig = Rig::new();
    let writer = rig.create(D);
    rig.call(writer, write("mail")).unwrap();
    rig.call(writer, Op::Release).unwrap();
    rig.run(Duration::from_secs(31));
    rig.isolate(&[A]);
    rig.run(LONG);
    let syncer = rig.open(B, writer.file);
    rig.call(syncer, Op::Sync).expect("nothing has been lost");
}

#[test]
fn a_takeover_fails_no_fsync_for_a_writer_whose_node_has_just_stopped_in_good_order() {
    for case in ["idle", "writing", "the primary"] {
        let mut rig = Rig::new();
        let (mut writer, syncer) = lease_holder(&mut rig);
        if case == "the primary" {
            writer = rig.open(A, writer.file);
        }
        if case != "idle" {
            rig.call(writer, write("old")).unwrap();
        }
        rig.begin_stopping(writer.node);
        rig.run(SHORT);
        let primary = rig.entry().primary;
        // A volume needs two copies, so a node that has one goes on voting. It must not be elected.
        rig.deaf_to_map.push(writer.node);
        rig.lose(move |from, to, message| {
            [from, to].contains(&primary) || (from == writer.node && message.contains("Session("))
        });
        rig.run(LONG);
        let syncer = if primary == B { rig.open(C, syncer.file) } else { syncer };
        assert_eq!(rig.call(syncer, Op::Sync), Ok(Reply::Done), "{case}");
    }
}

#[test]
fn a_session_that_goes_on_after_a_stop_has_its_lost_leased_write_reported() {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    rig.call(holder, lock(LockOwner::Flock(holder.handle), LockMode::Exclusive)).unwrap();
    rig.reload(D);
    rig.run(LONG);
    // A file that was open during the reload has a callback, and so takes no leased write.
    let file = rig.create(A).file;
    let (writer, syncer) = (rig.open(D, file), rig.open(B, file));
    rig.run(LONG);
    for _ in 0..4 {
        rig.call(writer, write("old")).unwrap();
        rig.run(SHORT);
    }
    assert!(rig.status(D).counters.leased_writes > 0);
    rig.lose(|from, to, _| [A, D].iter().any(|it| [from, to].contains(it)));
    rig.call(writer, write("lost")).unwrap();
    rig.run(LONG);
    assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
}

#[test]
fn a_killed_fsync_at_another_machines_primary_does_not_use_up_the_error() {
    for is_syncing in [false, true] {
        let mut rig = Rig::new();
        let (writer, killed) = lease_holder(&mut rig);
        rig.use_library(killed);
        rig.isolate(&[D]);
        rig.call(writer, write("lost")).unwrap();
        let sync = is_syncing.then(|| rig.begin(killed, Op::Sync));
        rig.run(SHORT);
        assert_eq!(sync.and_then(|id| rig.answer(id)), None, "it waits for the lease");
        rig.exit(killed);
        rig.run(LONG);
        let later = Open { pid: 1000, ..killed };
        assert_eq!(rig.call(later, READ), Ok(Reply::Data("old".into())));
        let is_told = rig.call(later, Op::Sync).is_err();
        assert!(is_told || is_syncing, "the loss is missed even without the killed fsync");
        assert!(is_told, "nobody has been told of the lost write");
    }
}

#[test]
fn a_report_that_is_lost_on_its_way_lets_no_other_fsync_miss_a_lost_write() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    let [first, second] = [B; 2].map(|node| rig.open(node, file));
    lose_leased_write(&mut rig, file);
    rig.run(LONG);
    let is_first = std::cell::Cell::new(true);
    rig.lose(move |from, to, message| {
        from == D || to == D || (message.contains("CallReply") && is_first.take())
    });
    let resent = rig.begin(first, Op::Sync);
    rig.run(SHORT / 10);
    assert_eq!(rig.answer(resent), None);
    let answer = rig.call(second, Op::Sync);
    assert_eq!(rig.finish(resent), Err(Errno::EIO));
    assert_eq!(rig.call(second, READ), Ok(Reply::Data("old".into())));
    assert!(answer.is_err(), "the fsync has succeeded over a lost write");
}

#[test]
fn a_lost_holder_of_thousands_of_files_fails_no_fsync_after_a_later_handover() {
    let mut rig = Rig::large();
    let (writer, syncer) = lease_holder(&mut rig);
    let mut files = Vec::new();
    for _ in 0..2049 {
        let open = rig.create(D);
        rig.call(open, write("old")).unwrap();
        rig.call(open, Op::Release).unwrap();
        files.push(open.file);
    }
    let older = [files[0], files[2048]].map(|file| rig.open(B, file));
    for _ in 0..4 {
        rig.call(writer, write("old")).unwrap();
        rig.run(SHORT);
    }
    rig.lose(|from, to, _| [A, D].iter().any(|it| [from, to].contains(it)));
    rig.call(writer, write("lost")).expect("the write is leased");
    rig.run(LONG);
    let sync = |rig: &mut Rig, file| {
        let open = rig.open(B, file);
        let answer = rig.call(open, Op::Sync);
        rig.call(open, Op::Release).unwrap();
        answer
    };
    for &file in &files {
        sync(&mut rig, file).expect("the file has lost nothing");
    }
    rig.begin_handing_on();
    rig.run(LONG);
    sync(&mut rig, files[2048]).expect("the file has lost nothing");
    for open in older {
        rig.call(open, Op::Sync).expect("the file has lost nothing");
    }
    assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO), "this file has lost a write");
    rig.call(syncer, Op::Sync).expect("the loss has been reported");
}

/// A takeover keeps the old session alive for longer than the node remembers that it has lost its table.
#[test]
fn a_second_start_during_a_takeover_does_not_hide_a_lost_leased_write() {
    for starts_again in [false, true] {
        let mut rig = Rig::new();
        let (writer, syncer) = lease_holder(&mut rig);
        rig.isolate(&[D]);
        rig.call(writer, write("lost")).unwrap();
        rig.reboot(D);
        rig.isolate(&[A]);
        rig.run(emberfs_types::LEASE_TERM + SHORT);
        if starts_again {
            rig.restart_after_reboot(D);
        }
        rig.call(process(D, 1000), Op::GetAttr).unwrap();
        let is_told = rig.call(syncer, Op::Sync).is_err();
        assert_eq!(rig.call(syncer, READ), Ok(Reply::Data("old".into())));
        assert!(is_told || starts_again, "the loss is missed even without the second start");
        assert!(is_told, "the fsync has succeeded over a lost write");
    }
}

#[test]
fn a_reload_keeps_a_lock_while_another_process_has_a_change_unanswered() {
    let mut rig = Rig::new();
    let (holder, other) = (rig.create(D), rig.create(D));
    rig.call(holder, lock(LockOwner::Flock(holder.handle), LockMode::Exclusive)).unwrap();
    rig.reload(D);
    rig.call(holder, READ).expect("a reload of an idle node keeps its locks");
    rig.lose(|from, _, message| from == D && message.contains("Call("));
    rig.begin(other, write("slow"));
    rig.reload(D);
    rig.heal();
    rig.call(holder, READ).expect("the reload fenced the holder");
}

/// K49.
#[test]
fn a_change_that_a_reload_left_unanswered_lands_on_no_later_one() {
    for is_parked in [false, true] {
        let mut rig = Rig::new();
        let (holder, writer) = (rig.create(D), rig.create(D));
        rig.call(holder, lock(LockOwner::Flock(holder.handle), LockMode::Exclusive)).unwrap();
        rig.run(LONG);
        if is_parked {
            let reader = rig.open(C, writer.file);
            rig.call(reader, READ).unwrap();
        }
        rig.delay(move |_, _, it| it.contains(if is_parked { "Recall" } else { "Call(" }));
        let unanswered = rig.begin(writer, write("old"));
        rig.reload(D);
        assert_eq!(rig.answer(unanswered), None);
        let later = rig.begin(Open { pid: holder.pid, ..writer }, write("n"));
        rig.heal();
        rig.finish(later).unwrap();
        rig.run(LONG);
        rig.call(holder, READ).expect("the reload fenced the holder");
        let reader = rig.open(B, writer.file);
        assert_eq!(rig.call(reader, READ), Ok(Reply::Data("n".into())));
    }
}

/// K49b.
#[test]
#[should_panic(expected = "the reload fenced the holder")]
fn known_bug_a_reload_keeps_a_lock_while_another_process_has_an_unlock_unanswered() {
    let mut rig = Rig::new();
    let (holder, other) = (rig.create(D), rig.create(D));
    for it in [holder, other] {
        rig.call(it, lock(LockOwner::Flock(it.handle), LockMode::Exclusive)).unwrap();
    }
    rig.lose(|from, _, message| from == D && message.contains("Unlocked"));
    rig.begin(other, lock(LockOwner::Flock(other.handle), LockMode::Unlocked));
    rig.reload(D);
    rig.heal();
    rig.call(holder, READ).expect("the reload fenced the holder");
}

/// TL3.
#[test]
fn a_descriptor_whose_opener_has_lost_a_lock_takes_no_write_from_a_child() {
    for crashes in [false, true] {
        let mut rig = Rig::new();
        let file = rig.create(A).file;
        let holder = rig.open(D, file);
        let locker = Open { pid: holder.pid, ..rig.create(D) };
        let child = Open { pid: rig.create(D).pid, ..holder };
        rig.call(locker, crate::locks::lock(1)).unwrap();
        rig.call(child, write("old")).unwrap();
        rig.call(child, Op::Sync).unwrap();
        if crashes {
            rig.crash(D);
        } else {
            rig.isolate(&[D]);
            rig.run(LONG);
            rejoin(&mut rig);
        }
        assert_eq!(rig.call(child, write("stale")), Err(Errno::EIO));
        let own = rig.replace_failed(child);
        rig.call(own, write("new")).expect("the child itself has lost nothing");
    }
}

/// `TL3c`.
#[test]
fn a_descriptor_that_a_loser_had_inherited_takes_no_write_from_its_child() {
    let mut rig = Rig::new();
    let (shell, holder, stranger) = (rig.create(D), rig.create(D), rig.create(D));
    rig.call(holder, crate::locks::lock(1)).unwrap();
    rig.crash(D);
    let child = Open { pid: child_of(holder), ..shell };
    rig.call(Open { pid: stranger.pid, ..shell }, write("sound")).expect("it had no lock");
    assert_eq!(rig.call(child, write("stale")), Err(Errno::EIO));
    let newer = Open { pid: child.pid, ..rig.create(D) };
    rig.call(newer, write("new")).expect("it was opened after the loss");
}

/// `TL3c`.
#[test]
fn a_descriptor_stays_fenced_after_the_exit_of_the_loser_that_opened_it() {
    let mut rig = Rig::new();
    let (holder, child) = (rig.create(D), rig.create(D));
    let locker = Open { pid: holder.pid, ..rig.create(D) };
    rig.call(locker, crate::locks::lock(1)).unwrap();
    rig.crash(D);
    rig.exit(holder);
    rig.reload(D);
    assert_eq!(rig.call(Open { pid: child.pid, ..holder }, write("stale")), Err(Errno::EIO));
    rig.call(child, write("new")).expect("the child itself has lost nothing");
}

/// `XF1`.
#[test]
fn a_child_that_has_closed_a_lost_flock_cannot_write_through_an_heirs_descriptor() {
    for is_opener in [true, false] {
        let mut rig = Rig::new();
        let (taker, shell, sound) = (rig.create(D), rig.create(D), rig.create(D));
        rig.call(taker, lock(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
        rig.exit(taker);
        let heir = if is_opener { shell } else { Open { pid: child_of(shell), ..shell } };
        rig.inherited = vec![(heir.pid, taker.handle)];
        rig.crash(D);
        rig.call(Open { pid: child_of(sound), ..sound }, write("sound")).expect("it had no lock");
        assert_eq!(rig.call(Open { pid: child_of(heir), ..heir }, write("stale")), Err(Errno::EIO));
    }
}

/// `XF2`. The job is older than the lock, so it is not of its family.
#[test]
fn a_loser_above_a_descriptors_opener_does_not_stop_writes_through_it() {
    let mut rig = Rig::new();
    let (scheduler, log) = (rig.create(D), rig.create(D));
    let job = Open { file: log.file, handle: rig.new_handle(), ..rig.fork(scheduler) };
    rig.call(scheduler, crate::locks::lock(1)).unwrap();
    rig.call(job, Op::Open { access: 6 }).unwrap();
    rig.crash(D);
    rig.call(Open { pid: child_of(job), ..job }, write("sound")).expect("it was not lent");
}

/// `XF3`.
#[test]
fn a_shard_fences_a_losers_descriptors_before_the_others_hear_of_its_exit() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let holder = locks.create(D);
    let lent = Open { pid: holder.pid, handle: data.new_handle(), ..data.create(D) };
    data.call(lent, Op::Open { access: 6 }).unwrap();
    locks.use_library(holder);
    locks.call(holder, crate::locks::lock(1)).unwrap();
    locks.isolate(&[D]);
    rejoin(&mut locks);
    data.exit(lent);
    data.reload(D);
    assert_eq!(data.call(Open { pid: child_of(lent), ..lent }, write("stale")), Err(Errno::EIO));
}

/// `BF2b`.
#[test]
fn a_reload_does_not_repeat_the_error_that_a_fenced_process_has_had_for_a_read() {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    rig.call(holder, lock(LockOwner::Flock(holder.handle), LockMode::Exclusive)).unwrap();
    rig.crash(D);
    rig.call(holder, Op::Release).unwrap();
    let top = Open { file: FileId::ROOT, handle: rig.new_handle(), ..holder };
    assert_eq!(rig.call(top, Op::GetAttr), Err(Errno::EIO));
    for _ in 0..2 {
        rig.reload(D);
        rig.call(top, Op::GetAttr).expect("the error has come again");
    }
    assert_eq!(rig.call(top, create("new")), Err(Errno::EIO), "its next change must still fail");
}

/// A second process must hear of a lost leased write, although its node `is_away`, or else the file is changed.
fn assert_lost_lease_is_reported(is_away: bool) {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    let (other, syncer) = (rig.open(B, file), rig.open(C, file));
    if is_away {
        rig.isolate(&[C]);
    }
    lose_leased_write(&mut rig, file);
    rig.lose(move |from, to, _| [from, to].iter().any(|&it| it == D || (is_away && it == C)));
    rig.run(LONG);
    assert_eq!(rig.call(other, Op::Sync), Err(Errno::EIO));
    if !is_away {
        rig.call(other, write("new")).unwrap();
    }
    rejoin(&mut rig);
    assert!(rig.call(syncer, Op::Sync).is_err(), "the fsync has succeeded over a lost write");
}

#[test]
fn a_lost_leased_write_is_reported_after_another_node_has_changed_its_file() {
    assert_lost_lease_is_reported(false);
}

#[test]
fn a_lost_leased_write_is_reported_to_a_node_that_has_changed_its_file_since() {
    for node in [A, B] {
        for case in ["plain", "reported first", "handover", "news lost"] {
            let mut rig = Rig::new();
            let file = rig.create(A).file;
            let [first, writer, syncer] = [node; 3].map(|node| rig.open(node, file));
            lose_leased_write(&mut rig, file);
            if case == "news lost" {
                rig.lose(|from, to, it| from == D || to == D || it.contains("Losses("));
            }
            rig.run(LONG);
            match case {
                "reported first" => assert_eq!(rig.call(first, Op::Sync), Err(Errno::EIO)),
                "handover" => rig.hand_over(A, C),
                _ => {}
            }
            let change = rig.begin(writer, write("new"));
            rig.run(SHORT);
            rig.isolate(&[D]);
            rig.finish(change).unwrap();
            assert_eq!(rig.call(writer, Op::Sync), Err(Errno::EIO), "{case}");
            let answer = rig.call(syncer, Op::Sync);
            assert!(answer.is_err(), "{case}: the fsync has succeeded over a lost write");
            rig.call(syncer, Op::Sync).expect("it has been told");
        }
    }
}

#[test]
fn the_news_of_a_lost_leased_write_outlasts_the_daemon_and_spares_later_descriptors() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    let syncer = rig.open(D, file);
    lose_leased_write_of(&mut rig, C, file);
    rig.run(LONG);
    let [writer, later] = [D; 2].map(|node| rig.open(node, file));
    rig.call(writer, write("new")).unwrap();
    rig.call(writer, Op::Sync).unwrap();
    rig.reload(D);
    rig.call(later, Op::Sync).expect("the descriptor is later than the loss");
    assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
}

/// The first change comes while the holder is only silent, or after its session has expired.
#[test]
fn a_leased_write_that_is_lost_with_the_primary_too_is_reported_after_its_file_has_been_changed() {
    for (wait, locks) in [(SHORT * 35, false), (LONG, false), (SHORT * 35, true), (LONG, true)] {
        let mut rig = Rig::new();
        let file = rig.create(A).file;
        let [writer, near, far] = [B, B, C].map(|node| rig.open(node, file));
        lose_leased_write(&mut rig, file);
        rig.lose(|from, to, _| [A, D].iter().any(|it| [from, to].contains(it)));
        rig.run(wait);
        if locks {
            rig.call(writer, lock(LockOwner::Flock(writer.handle), LockMode::Exclusive)).unwrap();
        }
        rig.call(writer, write("new")).unwrap();
        for syncer in [writer, near, far] {
            assert!(
                rig.call(syncer, Op::Sync).is_err(),
                "the fsync has succeeded over a lost write"
            );
        }
        rig.run(LONG);
        for open in [writer, near, far] {
            rig.call(open, Op::Sync).expect("the loss is reported again");
        }
    }
}

/// Each has opened the mailbox before the loss.
#[test]
fn deliveries_that_waited_for_the_lock_of_a_lost_node_get_an_error_only_if_it_was_writing() {
    for was_writing in [false, true] {
        let mut rig = Rig::new();
        let file = rig.create(A).file;
        let flock = |by: Open, mode| lock(LockOwner::Flock(by.handle), mode);
        let (holder, waiters) = (rig.open(D, file), [B, A, B, C].map(|it| rig.open(it, file)));
        rig.run(LONG);
        rig.call(holder, flock(holder, LockMode::Exclusive)).unwrap();
        while rig.status(D).counters.leased_writes == 0 {
            rig.call(holder, write("old")).unwrap();
        }
        rig.run(if was_writing { SHORT } else { SHORT * 4 });
        rig.isolate(&[D]);
        for waiter in waiters {
            while rig.call(waiter, flock(waiter, LockMode::Exclusive)).is_err() {
                rig.run(SHORT);
            }
            rig.call(waiter, write("mail")).unwrap();
            assert_eq!(rig.call(waiter, Op::Sync).is_err(), was_writing);
            for op in [Op::Sync, flock(waiter, LockMode::Unlocked)] {
                rig.call(waiter, op).expect("it has been told");
            }
        }
    }
}

/// The successor knows the holder's lock, but not whether anything was written under it.
#[test]
fn deliveries_that_waited_for_the_lock_of_a_node_that_was_lost_with_the_primary_get_one_error() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    let flock = |by: Open, mode| lock(LockOwner::Flock(by.handle), mode);
    let (holder, waiters) = (rig.open(D, file), [B, B, C].map(|it| rig.open(it, file)));
    rig.run(LONG);
    rig.call(holder, flock(holder, LockMode::Exclusive)).unwrap();
    while rig.status(D).counters.leased_writes == 0 {
        rig.call(holder, write("old")).unwrap();
    }
    rig.lose(|from, to, _| [A, D].iter().any(|it| [from, to].contains(it)));
    for waiter in waiters {
        while rig.call(waiter, flock(waiter, LockMode::Exclusive)).is_err() {
            rig.run(SHORT);
        }
        rig.call(waiter, write("mail")).unwrap();
        assert_eq!(rig.call(waiter, Op::Sync), Err(Errno::EIO));
        for op in [Op::Sync, flock(waiter, LockMode::Unlocked)] {
            rig.call(waiter, op).expect("it has been told");
        }
    }
    let later = rig.open(B, file);
    for op in [flock(later, LockMode::Exclusive), write("mail"), Op::Sync] {
        rig.call(later, op).expect("its descriptor is later than the loss");
    }
}

#[test]
fn a_lost_leased_write_is_reported_to_a_process_that_has_changed_its_file_since() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    let writer = rig.open(B, file);
    lose_leased_write(&mut rig, file);
    rig.run(LONG);
    rig.call(writer, write("new")).unwrap();
    assert!(rig.call(writer, Op::Sync).is_err(), "the fsync has succeeded over a lost write");
}

#[test]
fn a_lost_leased_write_is_reported_to_a_node_that_was_away_since_before_a_handover() {
    // Its session ends under the first primary, or under the second.
    for (open_for, away) in [(LONG, LONG), (LONG, SHORT), (Duration::ZERO, LONG)] {
        assert_lost_lease_is_reported_after_a_handover(open_for, away);
    }
}

fn assert_lost_lease_is_reported_after_a_handover(open_for: Duration, away: Duration) {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    let (other, syncer) = (rig.open(B, file), rig.open(C, file));
    if !open_for.is_zero() {
        rig.run(open_for);
    }
    let is_session_of_c = |from, message: &str| from == C && message.contains("SessionMessage");
    rig.lose(move |from, _, message| is_session_of_c(from, message));
    rig.run(away);
    rig.hand_over(A, B);
    lose_leased_write(&mut rig, file);
    rig.lose(move |from, to, it| from == D || to == D || is_session_of_c(from, it));
    rig.run(LONG);
    assert_eq!(rig.call(other, Op::Sync), Err(Errno::EIO));
    rejoin(&mut rig);
    assert!(rig.call(syncer, Op::Sync).is_err(), "the fsync has succeeded over a lost write");
}

#[test]
fn a_later_delivery_to_a_file_that_has_lost_a_leased_write_gets_no_error() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    rig.open(C, file);
    lose_leased_write(&mut rig, file);
    rig.run(LONG);
    for node in [B, A, C] {
        let later = rig.open(node, file);
        rig.call(later, write("new")).unwrap();
        rig.call(later, Op::Sync).expect("its descriptor and its write are later than the loss");
    }
}

#[test]
fn a_lost_leased_write_is_reported_to_a_node_that_was_away() {
    assert_lost_lease_is_reported(true);
}

/// The session may not be replaced while a change in the other volume relies on its lock.
#[test]
fn a_route_that_holds_back_its_next_session_does_not_take_the_primary_for_unreachable() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let holder = locks.create(D);
    let writer = Open { pid: holder.pid, ..data.create(D) };
    locks.call(holder, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
    data.run(locks.now() - data.now());
    locks.lose(|from, _, message| from == D && message.contains("Call("));
    let change = locks.begin(process(D, 1000), create("late"));
    run_both(&mut locks, &mut data, SHORT * 10);
    let read = locks.begin(process(D, 1001), Op::Lookup(name("late")));
    run_both(&mut locks, &mut data, SHORT * 30);
    data.isolate(&[D]);
    data.begin(writer, write("guarded"));
    run_both(&mut locks, &mut data, SHORT * 16);
    assert_eq!(
        [change, read].map(|id| locks.answer(id)),
        [Some(Err(Errno::EIO)), Some(Err(Errno::EIO))]
    );
    locks.heal();
    let stranger = locks.begin(process(D, 1002), Op::GetAttr);
    run_both(&mut locks, &mut data, SHORT * 35);
    assert!(locks.answer(stranger).is_some_and(|it| it.is_ok()));
}

#[test]
fn an_unlock_does_not_overtake_a_change_that_waits_for_room() {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    let rival = rig.open(B, holder.file);
    let flock = |by: Open, mode| lock(LockOwner::Flock(by.handle), mode);
    rig.call(holder, flock(holder, LockMode::Exclusive)).unwrap();
    rig.report_space(emberfs_types::SpaceLevel::Low);
    rig.run(Duration::from_millis(300));
    let waiting = rig.begin(holder, write("mail"));
    rig.begin(holder, flock(holder, LockMode::Unlocked));
    rig.run(Duration::from_secs(2));
    assert_eq!(rig.call(rival, flock(rival, LockMode::Exclusive)), Err(Errno::EAGAIN));
    rig.report_space(emberfs_types::SpaceLevel::Ample);
    rig.finish(waiting).unwrap();
    rig.run(SHORT);
    rig.call(rival, flock(rival, LockMode::Exclusive)).unwrap();
}

#[test]
fn a_node_without_a_copy_stays_for_the_takeover_that_its_call_awaits_and_keeps_its_locks() {
    let mut rig = Rig::new();
    let (holder, other) = (rig.create(D), rig.create(D));
    rig.call(holder, lock(LockOwner::Flock(holder.handle), LockMode::Exclusive)).unwrap();
    assert!(!rig.stays_for_takeover(D));
    rig.isolate(&[A]);
    let waiting = rig.begin(other, create("slow"));
    rig.run(Duration::from_secs(1));
    while rig.stays_for_takeover(D) {
        rig.run(SHORT);
    }
    rig.run(Duration::from_millis(500));
    rig.reload(D);
    rig.call(holder, READ).expect("the reload fenced the holder");
    assert_eq!(rig.answer(waiting), Some(Err(Errno::ENOTDIR)));
}

#[test]
fn a_node_that_is_cut_off_stays_for_no_takeover_unless_it_has_no_copy_and_then_not_for_long() {
    for node in [B, D] {
        let mut rig = Rig::new();
        let open = rig.create(node);
        rig.isolate(&[node]);
        rig.begin(open, create("slow"));
        rig.run(Duration::from_secs(1));
        assert_eq!(rig.stays_for_takeover(node), node == D);
        rig.run(Duration::from_secs(3));
        rig.begin(open, create("later"));
        assert!(!rig.stays_for_takeover(node));
    }
}

/// The node learns of the new epoch some time before that primary confirms its session.
#[test]
fn a_reload_at_any_moment_of_a_takeover_keeps_an_idle_holders_lock() {
    for wait in (0..4000).step_by(100).map(Duration::from_millis) {
        let mut rig = Rig::new();
        let holder = rig.create(D);
        let take = |by: Open| lock(LockOwner::Flock(by.handle), LockMode::Exclusive);
        rig.call(holder, take(holder)).unwrap();
        rig.isolate(&[A]);
        rig.run(wait);
        rig.reload(D);
        assert!(rig.call(holder, READ).is_ok(), "the reload after {wait:?} fenced the holder");
        let rival = rig.open(B, holder.file);
        assert_eq!(rig.call(rival, take(rival)), Err(Errno::EAGAIN));
    }
}

#[test]
fn a_process_that_is_handed_a_lost_lock_after_its_inspection_is_fenced_once() {
    let mut rig = Rig::new();
    let (taker, worker) = (rig.create(D), rig.create(D));
    rig.call(taker, lock(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
    rig.isolate(&[D]);
    rejoin(&mut rig);
    rig.call(worker, write("its last job")).unwrap();
    rig.inherited.push((worker.pid, taker.handle));
    assert_eq!(rig.call(worker, write("under the lock")), Err(Errno::EIO));
    let worker = reopen(&mut rig, worker, worker.file);
    rig.call(worker, write("its next job")).expect("it has had its error");
}

#[test]
fn reloads_keep_a_lock_whose_taker_has_exited_and_those_beside_it() {
    let mut rig = Rig::new();
    let take = |by: Open| lock(LockOwner::Flock(by.handle), LockMode::Exclusive);
    let holders @ [taker, bystander] = [(); 2].map(|()| rig.create(D));
    for holder in holders {
        rig.call(holder, take(holder)).unwrap();
    }
    for _ in 0..2 {
        rig.exit(taker);
        rig.reload(D);
        rig.call(bystander, write("x")).expect("the bystander has been fenced");
    }
    let (shell, rival) = (Open { pid: 999, ..taker }, rig.open(B, taker.file));
    assert_eq!(rig.call(rival, take(rival)), Err(Errno::EAGAIN));
    rig.call(shell, Op::Release).unwrap();
    rig.run(SHORT);
    rig.call(rival, take(rival)).expect("the lock has outlasted its last close");
}

#[test]
fn a_session_that_is_kept_before_a_new_primary_has_confirmed_it_fences_once_it_has_expired() {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    let take = |by: Open| lock(LockOwner::Flock(by.handle), LockMode::Exclusive);
    rig.call(holder, take(holder)).unwrap();
    rig.lose(|from, to, _| from == A || to == A || from == D);
    rig.run(LONG);
    let rival = rig.open(B, holder.file);
    rig.call(rival, take(rival)).unwrap();
    assert_ne!(rig.status(D).routes[0].primary, Some(A));
    rig.reload(D);
    rig.isolate(&[A]);
    assert_eq!(rig.call(holder, write("late")), Err(Errno::EIO));
}

/// A primary that left without a handover would count as failed, and its own session would end.
#[test]
fn a_stopping_primary_hands_over_although_both_replicas_are_short_of_room() {
    use emberfs_types::SpaceLevel;

    for level in [SpaceLevel::Low, SpaceLevel::Full] {
        let mut rig = Rig::new();
        let holder = rig.create(A);
        let take = |by: Open| lock(LockOwner::Flock(by.handle), LockMode::Exclusive);
        rig.call(holder, take(holder)).unwrap();
        rig.report_space_of(&[B, C], level);
        rig.run(LONG);
        rig.begin_stopping(A);
        rig.run(SHORT);
        assert_ne!(rig.entry().primary, A, "there was no handover");
        rig.run(LONG);
        assert_eq!(rig.entry().epoch.0, 2);
        rig.call(holder, READ).expect("the holder has been fenced");
        let rival = rig.open(D, holder.file);
        assert_eq!(rig.call(rival, take(rival)), Err(Errno::EAGAIN));
        assert_eq!(rig.call(rival, write("mail")), Err(Errno::ENOSPC));
    }
}

/// A daemon orders its handovers for 2 s. If it is still the primary then, it leaves as if it had failed, which
/// ends its own session. The rig cannot restart a node that has a copy, so the test stops there.
fn stop_primary_beside_lock_holder(page_flush: Duration) {
    let mut rig = Rig::new();
    let (holder, writer) = (rig.create(A), rig.create(D));
    rig.call(holder, lock(LockOwner::Flock(holder.handle), LockMode::Exclusive)).unwrap();
    rig.flush_per_byte = page_flush / 4096;
    for _ in 0..8 {
        rig.call(writer, write("mail")).unwrap();
        rig.call(writer, Op::Sync).unwrap();
    }
    for _ in 0..10 {
        rig.begin_stopping(A);
        rig.run(2 * SHORT);
    }
    assert_ne!(rig.entry().primary, A, "it leaves without a handover, which fences its holders");
    rig.call(holder, READ).expect("the holder has been fenced");
}

#[test]
fn a_stopping_primary_keeps_its_locks_if_flushes_take_a_tenth_of_a_second() {
    stop_primary_beside_lock_holder(SHORT);
}

#[test]
fn a_stopping_primary_whose_replicas_are_all_slow_keeps_its_locks() {
    stop_primary_beside_lock_holder(Duration::from_millis(260));
}

#[test]
fn a_stopping_primary_prefers_a_replica_that_has_room() {
    for (full, sound) in [(B, C), (C, B)] {
        let mut rig = Rig::new();
        rig.report_space_of(&[full], emberfs_types::SpaceLevel::Low);
        rig.run(LONG);
        rig.begin_stopping(A);
        rig.run(SHORT);
        assert_eq!(rig.entry().primary, sound);
    }
}

/// `D` stops in good order with the primary, and its next daemon has no reason to use the volume.
#[test]
fn no_fsync_fails_after_a_writers_node_has_stopped_with_the_primary() {
    let mut rig = Rig::new();
    let writer = rig.create(D);
    for op in [write("mail"), Op::Sync, Op::Release] {
        rig.call(writer, op).unwrap();
    }
    rig.begin_stopping(D);
    rig.run(SHORT);
    rig.isolate(&[A]);
    rig.crash(D);
    rig.run(LONG);
    let syncer = rig.open(B, writer.file);
    let first = rig.call(syncer, Op::Sync);
    rig.call(syncer, Op::Sync).unwrap();
    first.expect("an fsync has failed although nothing was lost");
}
