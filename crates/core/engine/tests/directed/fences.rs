//! Every process that has lost a change or a lock gets an error, on the call that needs it.

use std::time::Duration;

use emberfs_types::{
    Errno, FileId, Handle, Lock, LockMode, LockOwner, Name, NodeId, Op, PageCacheRole, RenameMode,
    Reply, SetAttr, SetTime,
};

use crate::rig::{A, B, D, Open, Rig, create, write};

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

fn isolate(rig: &mut Rig, node: NodeId) {
    rig.lose(move |from, to, _| from == node || to == node);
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
        isolate(&mut rig, A);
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
        rig.call(writer, write("again")).expect("the writer knows of the loss");
    }
}

#[test]
fn an_fsync_fails_for_each_file_that_lost_a_write_however_many_did() {
    // The rig's recovery table has 64 slots, and so room for 16 files. A node's has room for 32,768.
    let mut rig = Rig::new();
    let files: Vec<_> = (0..20).map(|_| rig.create(A)).collect();
    rig.run(SHORT);
    isolate(&mut rig, A);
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
        rig.call(syncer, Op::Sync).unwrap();
        isolate(&mut rig, A);
        let change = match case {
            0 => rename("tmp", "new"),
            1 => rename("other", "tmp"),
            2 => Op::Link { name: name("new"), target: file.inode },
            _ => Op::Remove { name: name("tmp"), directory: false },
        };
        rig.call(mover, change).unwrap();
        let sync = rig.begin(syncer, Op::Sync);
        rig.run(Duration::from_millis(3200));
        assert_eq!(rig.answer(sync), None, "it waits for the change");
        rig.heal();
        let answer = rig.finish(sync);
        assert_eq!(rig.call(process(B, 998), Op::Lookup(name("new"))), Err(Errno::ENOENT));
        assert_eq!(answer, Err(Errno::EIO), "case {case}");
    }
}

#[test]
fn an_fsync_by_a_child_fails_if_the_file_that_it_inherited_was_never_made() {
    let mut rig = Rig::new();
    rig.create(A);
    rig.run(SHORT);
    isolate(&mut rig, A);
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
        isolate(&mut rig, node);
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
        isolate(&mut rig, A);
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
        isolate(&mut rig, node);
        rejoin(&mut rig);

        rig.inherited = [1000, 1002].map(|pid| (pid, taker.handle)).into();
        assert_eq!(rig.call(process(node, 1000), create("a")), Err(Errno::EIO));
        rig.call(process(node, 1001), create("b")).expect("it has inherited nothing");
        assert_eq!(rig.call(process(node, 1002), Op::GetAttr), Err(Errno::EIO));
        rig.call(process(node, 1000), create("a")).expect("it has been told");
    }
}

/// A writer on `D` that has earned the write lease, and another process with its file open on `B`.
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
        isolate(&mut rig, D);
        rig.call(writer, write("new")).unwrap();
        if !has_waited {
            rig.run(LONG);
        }
        // The first reply is lost, too.
        let is_first = std::cell::Cell::new(true);
        rig.lose(move |from, to, message| {
            from == D || to == D || (message.contains("answer: Err") && is_first.take())
        });
        assert_eq!(rig.call(syncer, Op::Sync), Err(Errno::EIO));
        assert_eq!(rig.call(syncer, READ), Ok(Reply::Data("old".into())));
        rig.call(syncer, Op::Sync).expect("the loss has been reported");
    }
}

#[test]
fn an_fsync_on_another_node_fails_if_the_holder_gives_up_its_session_and_a_leased_write() {
    let mut rig = Rig::new();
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
#[should_panic(expected = "the fsync has succeeded over a lost write")]
fn known_bug_an_fsync_on_another_node_misses_a_write_that_is_lost_with_the_primary() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    let syncer = rig.open(B, writer.file);
    rig.run(LONG);
    isolate(&mut rig, A);
    rig.call(writer, write("lost")).unwrap();
    let answer = rig.call(syncer, Op::Sync);
    assert_eq!(rig.call(syncer, READ), Ok(Reply::Data("".into())));
    assert!(answer.is_err(), "the fsync has succeeded over a lost write");
}

#[test]
fn a_lock_holders_change_to_another_volume_waits_for_the_fate_of_its_lock() {
    for is_lost in [false, true] {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        let holder = locks.create(D);
        let (writer, stranger) = (Open { pid: holder.pid, ..data.create(D) }, data.create(D));
        locks.call(holder, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
        isolate(&mut locks, if is_lost { D } else { A });
        data.run(Duration::from_secs(3));
        let change = data.begin(writer, write("new"));
        data.call(stranger, write("fine")).unwrap();
        data.run(SHORT);
        assert_eq!(data.answer(change), None);
        rejoin(&mut locks);
        assert_eq!(data.finish(change).is_err(), is_lost);
    }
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
            isolate(&mut rig, writer.node);
        }
        if kind == "logged" {
            rig.log(writer, write("new"));
        } else {
            rig.call(writer, write("new")).unwrap();
        }
        assert_eq!(rig.sync(writer.node), !is_cut, "{kind}");
        isolate(&mut rig, writer.node);
        rig.run(LONG);
        let reader = rig.open(B, writer.file);
        assert_eq!(rig.call(reader, READ) == Ok(Reply::Data("new".into())), !is_cut, "{kind}");
    }
}

#[test]
#[should_panic(expected = "the heir has written without its lock")]
fn known_bug_a_process_that_inherited_a_lost_lock_is_not_fenced_in_other_volumes() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let taker = locks.create(D);
    locks.call(taker, lock(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
    locks.exit(taker);
    let heir = Open { pid: 1000, ..data.create(D) };
    isolate(&mut locks, D);
    rejoin(&mut locks);
    data.inherited = vec![(heir.pid, taker.handle)];
    assert!(data.call(heir, write("x")).is_err(), "the heir has written without its lock");
}

#[test]
fn a_failed_upgrade_before_a_fork_does_not_use_up_the_error_of_a_reader_under_the_library() {
    let mut rig = Rig::new();
    let reader = rig.create(D);
    rig.call(reader, lock(LockOwner::Range(1), LockMode::Shared)).unwrap();
    isolate(&mut rig, D);
    rejoin(&mut rig);
    let reader = Open { handle: Handle(2000), ..reader };
    assert_eq!(rig.call_as(PageCacheRole::Uncached, reader, Op::GetAttr), Err(Errno::EIO));
    assert_eq!(rig.call(reader, Op::GetAttr), Err(Errno::EIO));
    rig.call(reader, Op::GetAttr).expect("it has been told");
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
        isolate(&mut locks, A);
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
#[should_panic(expected = "it has written without its lock")]
fn known_bug_an_error_in_one_volume_uses_up_the_fence_of_a_lost_lock_in_the_others() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let holder = locks.create(D);
    let writer = Open { pid: holder.pid, ..data.create(D) };
    locks.call(holder, lock(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
    isolate(&mut locks, D);
    rejoin(&mut locks);
    assert_eq!(locks.call(holder, touch()), Err(Errno::EIO));
    assert!(data.call(writer, write("x")).is_err(), "it has written without its lock");
}

#[test]
#[should_panic(expected = "the reader has not been told")]
fn known_bug_two_hidden_failures_use_up_the_error_of_a_reader_on_the_mount() {
    let mut rig = Rig::new();
    let reader = rig.create(D);
    rig.call(reader, lock(LockOwner::Range(1), LockMode::Shared)).unwrap();
    isolate(&mut rig, D);
    rejoin(&mut rig);
    // Two threads revalidate a name, and the kernel then looks it up again for each.
    let top = Open { handle: Handle(2000), ..process(D, reader.pid) };
    let mut look_up = || rig.call_as(PageCacheRole::Uncached, top, Op::Lookup(name("absent")));
    let [.., seen] = [look_up(), look_up(), look_up()];
    assert_eq!(seen, Err(Errno::EIO), "the reader has not been told");
}

#[test]
#[should_panic(expected = "the fsync has succeeded over a lost write")]
fn known_bug_a_handover_forgets_a_write_lease_that_was_lost_with_its_holder() {
    let mut rig = Rig::new();
    let (writer, syncer) = lease_holder(&mut rig);
    isolate(&mut rig, D);
    rig.call(writer, write("new")).unwrap();
    rig.run(LONG);
    rig.hand_over(A, B);
    assert!(rig.call(syncer, Op::Sync).is_err(), "the fsync has succeeded over a lost write");
}
