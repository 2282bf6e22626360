//! Lock files, whose holder or its node is lost.

use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{
    Answer, Create, Errno, FileId, Handle, Kind, Name, NodeId, Op, RenameMode, Reply, SetAttr,
    SetTime, Timestamp, Version,
};

use crate::rig::{A, B, C, D, Open, Rig};

const LOCK: &str = "dovecot-uidlist.lock";
const SHORT: Duration = Duration::from_millis(200);
const LONG: Duration = Duration::from_secs(7);

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

fn create(text: &str) -> Op {
    let name = name(text);
    Op::Create(Create { name, kind: Kind::File, mode: 0o600, device: 0, target: Bytes::new() })
}

fn remove(text: &str) -> Op {
    Op::Remove { name: name(text), directory: false }
}

/// Makes a file and closes it, which leaves its maker with nothing open.
fn make(rig: &mut Rig, node: NodeId, text: &str, process: u64) -> Open {
    let maker = Open { node, pid: process as u32, file: FileId::ROOT, handle: Handle(process) };
    rig.call(maker, create(text)).unwrap();
    rig.call(maker, Op::Release).unwrap();
    maker
}

/// `MB1`.
#[test]
fn only_the_holder_of_a_lock_file_may_use_the_reserve_and_nobody_passes_the_quota() {
    for version in [Version::V5, Version::V6] {
        let mut rig = Rig::new();
        rig.set_version(version);
        let (holder, other) = (rig.create(D), rig.create(D));
        let block = |number: u64| {
            let (offset, data) = (Some(number << 16), vec![1; 1 << 16].into());
            Op::Write(emberfs_types::Write { offset, data, sync: false, drop_setid: false })
        };
        let root = Open { file: FileId::ROOT, handle: Handle(1 << 40), ..holder };
        let quota = emberfs_types::AdminOp::SetQuota { bytes: Some(32 << 16), files: None };
        rig.call(root, Op::Admin(quota)).unwrap();
        rig.run(LONG);
        rig.call(root, create(LOCK)).unwrap();
        let written = [other, holder]
            .map(|open| (0..40).take_while(|&it| rig.call(open, block(it)).is_ok()).count());
        assert_eq!(written, if version == Version::V6 { [28, 4] } else { [32, 0] });
        assert_eq!(rig.call(holder, block(40)), Err(Errno::EDQUOT));
        rig.call(other, block(0)).expect("overwriting always works");
    }
}

fn look_up(rig: &mut Rig, root: Open, text: &str) -> Answer {
    rig.call(root, Op::Lookup(name(text)))
}

#[test]
fn a_lock_file_lasts_while_its_node_does_and_then_goes_and_its_holder_is_fenced() {
    // A primary, and a node that has no copy.
    for lost in [A, D] {
        let mut rig = Rig::new();
        let rival = Open { node: B, pid: 999, file: FileId::ROOT, handle: Handle(999) };
        let finished = make(&mut rig, lost, LOCK, 1000);
        rig.call(finished, remove(LOCK)).unwrap();
        let holder = make(&mut rig, lost, LOCK, 1001);
        let bystander = make(&mut rig, lost, "other.lock", 1002);
        rig.run(LONG);
        look_up(&mut rig, rival, LOCK).expect("its holder is well");

        rig.lose(move |from, to, _| from == lost || to == lost);
        // Looking again and again would earn a lease on the answer.
        for _ in 0..7 {
            _ = look_up(&mut rig, rival, LOCK);
            rig.run(Duration::from_secs(1));
        }
        assert_eq!(look_up(&mut rig, rival, LOCK), Err(Errno::ENOENT));
        look_up(&mut rig, rival, "other.lock").expect("it is not known to be a lock");

        rig.heal();
        rig.run(LONG);
        let reopened = Open { handle: Handle(2000), ..holder };
        assert_eq!(rig.call(reopened, create("late")), Err(Errno::EIO));
        rig.call(reopened, create("late")).expect("it has had its error");
        assert_eq!(rig.call(holder, create("later")), Err(Errno::EIO), "what was open stays lost");
        rig.call(finished, create("fine")).expect("it held nothing");
        rig.call(bystander, remove("other.lock")).expect("it held nothing");
    }
}

#[test]
fn a_lock_file_goes_when_its_holder_exits_even_before_it_hears_that_it_has_it() {
    for (node, has_heard) in [(A, true), (D, true), (D, false)] {
        let mut rig = Rig::new();
        let rival = Open { node: B, pid: 999, file: FileId::ROOT, handle: Handle(999) };
        let bystander = make(&mut rig, node, "other.lock", 1000);
        let holder = Open { pid: 1001, handle: Handle(1001), ..bystander };
        let making = rig.begin(holder, create(LOCK));
        if has_heard {
            rig.finish(making).unwrap();
            rig.exit(bystander);
            rig.run(SHORT);
            look_up(&mut rig, rival, LOCK).expect("its holder is well");
        }
        rig.exit(holder);
        rig.finish(making).unwrap();
        rig.run(SHORT);
        assert_eq!(look_up(&mut rig, rival, LOCK), Err(Errno::ENOENT));
        look_up(&mut rig, rival, "other.lock").expect("it is not known to be a lock");
    }
}

fn rename(from: &str, to: &str, mode: RenameMode) -> Op {
    Op::Rename { name: name(from), to_dir: FileId::ROOT.inode, to_name: name(to), mode }
}

#[test]
fn nobody_else_can_take_a_lock_file_from_its_live_holder() {
    for (node, rivals_node) in [(A, A), (A, B), (D, A), (D, D)] {
        let mut rig = Rig::new();
        let (holder, rival) = (process(node, 1000), make(&mut rig, rivals_node, "other", 999));
        let Ok(Reply::Found(file, _)) = rig.call(holder, create(LOCK)) else { panic!("no file") };
        for op in [
            remove(LOCK),
            rename(LOCK, "stolen", RenameMode::Replace),
            rename("other", LOCK, RenameMode::Replace),
            rename("other", LOCK, RenameMode::Exchange),
        ] {
            assert_eq!(rig.call(rival, op.clone()), Err(Errno::EBUSY), "{op:?}");
        }
        // A node gives this access time to the lock file of a process that has exited.
        let atime = Some(SetTime::At(Timestamp { seconds: -1, nanos: 0 }));
        for mtime in [None, atime] {
            let touch = Op::SetAttr(SetAttr { atime, mtime, ..SetAttr::default() });
            _ = rig.call(Open { file, ..rival }, touch);
            look_up(&mut rig, rival, LOCK).expect("its holder is well");
        }
        rig.call(holder, rename("other", LOCK, RenameMode::Replace)).unwrap();
        rig.call(holder, remove(LOCK)).unwrap();
    }
}

/// Has a lock file's holder exit, and gives the answer to a call that overtakes the news.
fn overtake_an_exit(op: Op) -> Answer {
    let mut rig = Rig::new();
    let holder = make(&mut rig, D, LOCK, 1000);
    rig.delay(|from, _, message| from == D && message.contains("SetAttr"));
    rig.exit(holder);
    let call = rig.begin(process(B, 999), op);
    rig.run(SHORT / 4);
    rig.heal();
    rig.finish(call)
}

/// `RL6b`.
#[test]
fn the_removal_of_a_lock_file_is_not_refused_after_its_holders_exit() {
    assert_ne!(overtake_an_exit(remove(LOCK)), Err(Errno::EBUSY));
}

/// `RL6c`.
#[test]
#[should_panic(expected = "the file has outlasted its holder")]
fn known_bug_a_lock_file_is_not_found_after_its_holders_exit() {
    let answer = overtake_an_exit(Op::Lookup(name(LOCK)));
    assert_eq!(answer, Err(Errno::ENOENT), "the file has outlasted its holder");
}

#[test]
fn a_lock_file_that_has_not_changed_for_long_can_be_removed_once_its_holder_is_fenced() {
    for (node, is_touched) in [(A, false), (D, false), (D, true)] {
        let mut rig = Rig::new();
        let (holder, rival) = (make(&mut rig, node, LOCK, 1000), process(B, 999));
        // A date that jumps ahead is not enough.
        rig.date.seconds += 1000;
        rig.run(Duration::from_secs(90));
        assert_eq!(rig.call(rival, remove(LOCK)), Err(Errno::EBUSY));
        if is_touched {
            let Ok(Reply::Found(file, _)) = look_up(&mut rig, holder, LOCK) else {
                panic!("no file")
            };
            let touch = SetAttr { mode: Some(0o640), ..SetAttr::default() };
            rig.call(Open { file, ..holder }, Op::SetAttr(touch)).unwrap();
        }
        rig.run(Duration::from_secs(30));
        assert_eq!(rig.call(rival, remove(LOCK)) == Err(Errno::EBUSY), is_touched);
        assert_eq!(look_up(&mut rig, rival, LOCK).is_ok(), is_touched);
        assert_eq!(rig.call(holder, create("guarded")).is_ok(), is_touched);
    }
}

#[test]
fn a_holder_that_has_lost_its_lock_file_does_not_take_away_the_next_holders() {
    for node in [B, D] {
        let mut rig = Rig::new();
        let loser = Open { handle: Handle(2000), ..make(&mut rig, D, LOCK, 1000) };
        lose_session(&mut rig, D);
        assert_eq!(look_up(&mut rig, process(node, 1001), LOCK), Err(Errno::ENOENT));
        let holder = make(&mut rig, node, LOCK, 1001);
        assert_eq!(rig.call(loser, create("guarded")), Err(Errno::EIO));
        assert_eq!(rig.call(loser, remove(LOCK)), Err(Errno::EBUSY));
        rig.exit(loser);
        rig.run(SHORT);
        look_up(&mut rig, holder, LOCK).expect("its holder is well");
    }
}

fn process(node: NodeId, pid: u32) -> Open {
    Open { node, pid, file: FileId::ROOT, handle: Handle(pid.into()) }
}

/// Cuts a node off until its session has ended, and lets it back.
fn lose_session(rig: &mut Rig, node: NodeId) {
    rig.lose(move |from, to, _| from == node || to == node);
    rig.run(LONG);
    rig.heal();
    rig.run(LONG);
}

fn mtime(rig: &mut Rig, text: &str) -> Timestamp {
    let Ok(Reply::Found(_, file)) = look_up(rig, process(B, 900), text) else { panic!("no file") };
    file.mtime
}

/// Removes a lock file that its holder has left, before any lookup has done so.
fn remove_after_exit(rig: &mut Rig, holder: Open, node: NodeId) {
    rig.exit(holder);
    rig.run(SHORT);
    rig.call(process(node, 999), remove(LOCK)).unwrap();
}

#[test]
fn the_guarded_file_gets_a_new_time_whenever_anyone_but_the_holder_removes_its_lock_file() {
    const GUARDED: &str = "dovecot-uidlist";
    type Ending = fn(&mut Rig, Open);
    let endings: [(&str, Ending); 5] = [
        ("unlock", |rig, holder| drop(rig.call(holder, remove(LOCK)).unwrap())),
        ("exit", |rig, holder| rig.exit(holder)),
        ("cut", |rig, holder| lose_session(rig, holder.node)),
        ("rival", |rig, holder| remove_after_exit(rig, holder, B)),
        ("neighbour", |rig, holder| remove_after_exit(rig, holder, holder.node)),
    ];
    for (version, node) in
        [Version::OLDEST_RUNNABLE, Version::NEWEST].into_iter().flat_map(|it| [(it, A), (it, D)])
    {
        for (ending, end) in endings {
            let mut rig = Rig::new();
            rig.set_version(version);
            make(&mut rig, node, GUARDED, 1000);
            let holder = make(&mut rig, node, LOCK, 1001);
            let before = mtime(&mut rig, GUARDED);
            end(&mut rig, holder);
            rig.run(SHORT);
            assert_eq!(look_up(&mut rig, process(B, 998), LOCK), Err(Errno::ENOENT));
            let is_touched = mtime(&mut rig, GUARDED) != before;
            assert_eq!(is_touched, ending != "unlock", "{ending} {node} {version}");
        }
    }
}

#[test]
fn a_lock_file_stays_with_its_holder_whoever_else_changes_it() {
    let touch = Op::SetAttr(SetAttr { mtime: Some(SetTime::Now), ..SetAttr::default() });
    for is_linked in [false, true] {
        let mut rig = Rig::new();
        let (holder, rival) = (process(D, 1000), process(B, 999));
        let first = if is_linked { "temp" } else { LOCK };
        let Ok(Reply::Found(file, _)) = rig.call(holder, create(first)) else { panic!("no file") };
        if is_linked {
            rig.call(holder, Op::Link { name: name(LOCK), target: file.inode }).unwrap();
        }
        rig.call(Open { file, ..process(C, 998) }, touch.clone()).unwrap();
        lose_session(&mut rig, C);
        look_up(&mut rig, rival, LOCK).expect("its holder is well");

        rig.call(Open { file, ..rival }, touch.clone()).unwrap();
        lose_session(&mut rig, D);
        assert_eq!(look_up(&mut rig, rival, LOCK), Err(Errno::ENOENT));
    }
}

#[test]
fn a_lock_file_is_not_taken_from_a_holder_whose_node_does_not_list_it() {
    // The rig's node C does not list this name.
    const UNLISTED: &str = "dovecot.index.log.newlock";
    let mut rig = Rig::new();
    make(&mut rig, C, UNLISTED, 1000);
    lose_session(&mut rig, C);
    look_up(&mut rig, process(B, 999), UNLISTED).expect("its holder has not been fenced");
}

#[test]
fn a_late_reply_to_the_last_holder_does_not_unfence_the_next_holder_of_a_lock_file() {
    let mut rig = Rig::new();
    let (first, second) = (process(D, 1000), process(D, 1001));
    rig.call(first, create(LOCK)).unwrap();
    rig.lose(|_, to, message| to == D && message.contains("answer: Ok(Done)"));
    let removal = rig.begin(first, remove(LOCK));
    rig.call(second, create(LOCK)).unwrap();
    rig.heal();
    rig.finish(removal).unwrap();
    lose_session(&mut rig, D);
    assert_eq!(look_up(&mut rig, process(B, 999), LOCK), Err(Errno::ENOENT));
    assert_eq!(rig.call(second, create("guarded")).map(drop), Err(Errno::EIO));
}

#[test]
fn a_lock_file_goes_even_if_its_holder_exits_while_no_primary_answers() {
    let mut rig = Rig::new();
    let holder = process(D, 1000);
    rig.call(holder, create(LOCK)).unwrap();
    // No two copies can talk, so the primary has no lease, but D keeps its session.
    rig.lose(|from, to, _| ![(A, D), (D, A)].contains(&(from, to)));
    rig.run(Duration::from_secs(3));
    assert_eq!(rig.call(process(D, 1002), Op::GetAttr), Err(Errno::EIO));
    rig.exit(holder);
    rig.lose(|from, to, _| from != A && to != A);
    rig.run(LONG);
    assert_eq!(look_up(&mut rig, process(B, 999), LOCK), Err(Errno::ENOENT));
}

#[test]
fn a_hard_link_to_a_lock_file_does_not_take_it_from_its_holder() {
    let mut rig = Rig::new();
    let (holder, copier) = (process(D, 1000), process(B, 1001));
    let Ok(Reply::Found(lock, _)) = rig.call(holder, create(LOCK)) else { panic!("no file") };
    let Op::Create(file) = create("snapshot") else { unreachable!() };
    let mkdir = Op::Create(Create { kind: Kind::Directory, ..file });
    let Ok(Reply::Found(dir, _)) = rig.call(copier, mkdir) else { panic!("no directory") };
    let link = Op::Link { name: name(LOCK), target: lock.inode };
    for pid in [1002, 1003] {
        let copier = Open { file: dir, ..process(B, pid) };
        rig.call(copier, link.clone()).unwrap();
        rig.exit(copier);
        rig.run(SHORT);
        look_up(&mut rig, process(A, 999), LOCK).expect("its holder is well");
        rig.call(Open { file: dir, ..process(B, 1004) }, remove(LOCK)).unwrap();
    }
    lose_session(&mut rig, B);
    look_up(&mut rig, process(A, 999), LOCK).expect("its holder is well");
    rig.exit(holder);
    rig.run(SHORT);
    assert_eq!(look_up(&mut rig, process(A, 999), LOCK), Err(Errno::ENOENT));
}

fn make_directory(rig: &mut Rig, text: &str) -> FileId {
    let Op::Create(file) = create(text) else { unreachable!() };
    let mkdir = Op::Create(Create { kind: Kind::Directory, ..file });
    let Ok(Reply::Found(dir, _)) = rig.call(process(B, 900), mkdir) else { panic!("no directory") };
    dir
}

/// Links a file into a directory under the lock's name, as `cp -al` does, and exits.
fn copy_and_exit(rig: &mut Rig, copier: Open, file: FileId) {
    let dir = make_directory(rig, &format!("snapshot-{}", copier.pid));
    let link = Op::Link { name: name(LOCK), target: file.inode };
    rig.call(Open { file: dir, ..copier }, link).unwrap();
    rig.exit(copier);
    rig.run(SHORT);
}

#[test]
fn a_lock_file_that_has_another_name_too_is_not_taken_by_a_hard_link() {
    let mut rig = Rig::new();
    let holder = process(D, 1000);
    let Ok(Reply::Found(lock, _)) = rig.call(holder, create(LOCK)) else { panic!("no file") };
    rig.call(process(B, 1001), Op::Link { name: name("kept"), target: lock.inode }).unwrap();
    copy_and_exit(&mut rig, process(B, 1002), lock);
    look_up(&mut rig, process(A, 999), LOCK).expect("its holder is well");
    rig.exit(holder);
    rig.run(SHORT);
    assert_eq!(look_up(&mut rig, process(A, 999), LOCK), Err(Errno::ENOENT));
}

#[test]
fn a_lock_file_with_no_recorded_holder_is_not_taken_by_a_hard_link() {
    let mut rig = Rig::new();
    let holder = process(D, 1000);
    let Ok(Reply::Found(lock, _)) = rig.call(holder, create("temp")) else { panic!("no file") };
    let (to_dir, mode) = (FileId::ROOT.inode, RenameMode::Replace);
    rig.call(holder, Op::Rename { name: name("temp"), to_dir, to_name: name(LOCK), mode }).unwrap();
    copy_and_exit(&mut rig, process(B, 1001), lock);
    look_up(&mut rig, process(A, 999), LOCK).expect("its holder is well");
}

/// Makes a file that outlasts the locks, and returns the call that takes the lock by linking it.
fn link_to_lasting_file(rig: &mut Rig) -> Op {
    let made = rig.call(process(D, 900), create("lasting"));
    let Ok(Reply::Found(file, _)) = made else { panic!("no file") };
    Op::Link { name: name(LOCK), target: file.inode }
}

#[test]
fn a_file_that_is_linked_as_a_lock_again_goes_when_its_holder_exits() {
    let mut rig = Rig::new();
    let (holder, link) = (process(D, 1000), link_to_lasting_file(&mut rig));
    for op in [link.clone(), remove(LOCK), link] {
        rig.call(holder, op).unwrap();
    }
    rig.exit(holder);
    rig.run(SHORT);
    let found = look_up(&mut rig, process(A, 999), LOCK);
    assert_eq!(found, Err(Errno::ENOENT), "the lock file has outlived its holder");
}

#[test]
fn a_file_that_is_linked_as_a_lock_again_is_not_taken_for_its_last_holders() {
    let mut rig = Rig::new();
    let (first, second, link) =
        (process(D, 1000), process(D, 1001), link_to_lasting_file(&mut rig));
    rig.call(first, link.clone()).unwrap();
    rig.exit(first);
    rig.run(SHORT);
    assert_eq!(look_up(&mut rig, second, LOCK), Err(Errno::ENOENT));
    rig.call(second, link).unwrap();
    look_up(&mut rig, process(A, 999), LOCK).expect("its holder is well");
}

#[test]
fn a_file_that_is_linked_as_a_lock_again_belongs_to_its_latest_holder_alone() {
    for (node, first_exits) in [(B, true), (D, true), (B, false), (D, false)] {
        let mut rig = Rig::new();
        let (first, second, link) =
            (process(D, 1000), process(node, 1001), link_to_lasting_file(&mut rig));
        rig.call(first, link.clone()).unwrap();
        assert_eq!(rig.call(second, remove(LOCK)), Err(Errno::EBUSY));
        rig.call(first, remove(LOCK)).unwrap();
        rig.call(second, link).unwrap();
        rig.exit(if first_exits { first } else { second });
        rig.run(SHORT);
        let is_there = look_up(&mut rig, process(A, 999), LOCK).is_ok();
        assert_eq!(is_there, first_exits, "{node}");
    }
}

#[test]
fn a_lock_file_that_has_been_copied_by_a_hard_link_still_ends_with_its_holders_session() {
    let mut rig = Rig::new();
    let Ok(Reply::Found(lock, _)) = rig.call(process(D, 1000), create(LOCK)) else { panic!() };
    copy_and_exit(&mut rig, process(B, 1001), lock);
    lose_session(&mut rig, D);
    assert_eq!(look_up(&mut rig, process(A, 999), LOCK), Err(Errno::ENOENT));
}

#[test]
fn a_dead_holders_lock_file_is_not_listed_and_keeps_no_directory_from_being_empty() {
    const LIST: Op = Op::List { after: emberfs_types::Cookie::START, limit: 10 };
    let count = |rig: &mut Rig, lister| match rig.call(lister, LIST) {
        Ok(Reply::Listing { entries, .. }) => entries.len(),
        other => panic!("{other:?}"),
    };
    let rmdir = Op::Remove { name: name("box"), directory: true };
    for removal in [None, Some(rmdir), Some(rename("new", "box", RenameMode::Replace))] {
        for exits in [true, false] {
            let mut rig = Rig::new();
            let [file, _] = ["box", "new"].map(|it| make_directory(&mut rig, it));
            let [holder, lister] =
                [process(D, 1000), process(B, 999)].map(|it| Open { file, ..it });
            rig.call(holder, create(LOCK)).unwrap();
            if !exits {
                rig.isolate(&[D]);
            }
            // Listing again and again would earn a lease on the answer.
            (0..5).for_each(|_| assert_eq!(count(&mut rig, lister), 1));
            if exits {
                rig.exit(holder);
            }
            for _ in 0..7 {
                rig.run(Duration::from_secs(1));
                _ = removal.is_none().then(|| count(&mut rig, lister));
            }
            match removal.clone() {
                Some(op) => assert_eq!(rig.call(process(B, 999), op), Ok(Reply::Done)),
                None => assert_eq!(count(&mut rig, lister), 0),
            }
        }
    }
}

#[test]
fn a_lock_file_that_is_renamed_into_place_is_its_makers_and_ends_with_it() {
    for (node, renews) in [(A, false), (D, false), (A, true), (D, true)] {
        let mut rig = Rig::new();
        let (holder, rival) =
            (make(&mut rig, node, "first", 1000), make(&mut rig, B, "second", 999));
        assert_eq!(rig.call(holder, rename("first", LOCK, RenameMode::NoReplace)), Ok(Reply::Done));
        if renews {
            assert_eq!(
                rig.call(holder, rename("second", LOCK, RenameMode::Replace)),
                Ok(Reply::Done)
            );
        }
        assert_eq!(rig.call(rival, remove(LOCK)), Err(Errno::EBUSY));
        rig.exit(holder);
        rig.run(SHORT);
        assert_eq!(look_up(&mut rig, rival, LOCK), Err(Errno::ENOENT));
    }
}

#[test]
fn a_rename_that_does_nothing_leaves_a_lock_file_with_its_holder() {
    for (node, exits) in [(A, false), (D, false), (A, true), (D, true)] {
        let mut rig = Rig::new();
        let holder = make(&mut rig, node, LOCK, 1000);
        let Ok(Reply::Found(file, _)) = look_up(&mut rig, holder, LOCK) else { panic!("no lock") };
        rig.call(holder, Op::Link { name: name("own"), target: file.inode }).unwrap();
        assert_eq!(rig.call(holder, rename(LOCK, "own", RenameMode::Replace)), Ok(Reply::Done));
        assert_eq!(rig.call(process(B, 999), remove(LOCK)), Err(Errno::EBUSY));
        if exits {
            rig.exit(holder);
        } else {
            assert_eq!(rig.call(holder, remove(LOCK)), Ok(Reply::Done));
        }
        rig.run(SHORT);
        assert_eq!(look_up(&mut rig, process(B, 999), LOCK), Err(Errno::ENOENT));
    }
}

#[test]
fn a_lock_moves_with_a_rename_that_replaces_nothing() {
    const FIRST: &str = "dovecot.log.newlock";
    for node in [A, D] {
        let mut rig = Rig::new();
        let (holder, rival) = (make(&mut rig, node, FIRST, 1000), process(B, 999));
        assert_eq!(rig.call(holder, rename(FIRST, LOCK, RenameMode::NoReplace)), Ok(Reply::Done));
        make(&mut rig, node, FIRST, 1001);
        assert_eq!(rig.call(holder, remove(FIRST)), Err(Errno::EBUSY), "it has a new holder");
        assert_eq!(rig.call(rival, remove(LOCK)), Err(Errno::EBUSY));
        rig.exit(holder);
        rig.run(SHORT);
        assert_eq!(look_up(&mut rig, rival, LOCK), Err(Errno::ENOENT));
    }
}
