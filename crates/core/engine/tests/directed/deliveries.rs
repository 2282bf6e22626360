//! A message that is synced and then linked or renamed is safe without a sync of its directory.

use emberfs_types::{
    Create, FileId, Handle, Kind, Lock, LockMode, LockOwner, Name, NodeId, Op, RenameMode, Reply,
    Write,
};

use crate::rig::{A, B, Open, Rig, create, write};

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

fn process(node: NodeId, pid: u32) -> Open {
    Open { node, pid, file: FileId::ROOT, handle: Handle(pid.into()) }
}

fn rename(from: &str, to_dir: FileId, to: &str) -> Op {
    let mode = RenameMode::Replace;
    Op::Rename { name: name(from), to_dir: to_dir.inode, to_name: name(to), mode }
}

fn make(rig: &mut Rig, dir: Open, text: &str, kind: Kind) -> Open {
    let Op::Create(file) = create(text) else { unreachable!() };
    let made = rig.call(dir, Op::Create(Create { kind, ..file }));
    let Ok(Reply::Found(file, _)) = made else { panic!("{made:?}") };
    Open { file, ..dir }
}

/// A process in the top directory, and its message `tmp`, which it has written.
fn message(rig: &mut Rig) -> (Open, Open) {
    let top = process(A, 1000);
    let message = make(rig, top, "tmp", Kind::File);
    rig.call(message, write("mail")).unwrap();
    (top, message)
}

fn waits_for_commit(rig: &mut Rig, by: Open, op: Op) -> bool {
    let id = rig.begin(by, op);
    let waits = rig.answer(id).is_none();
    rig.finish(id).unwrap();
    waits
}

#[test]
fn no_accepted_message_is_lost_although_its_directory_is_never_synced() {
    let Op::Write(data) = write("mail") else { unreachable!() };
    for sync in [Op::Sync, Op::Write(Write { sync: true, ..data })] {
        for (links, is_by_child) in [(true, false), (false, false), (false, true)] {
            let mut rig = Rig::new();
            let (top, message) = message(&mut rig);
            rig.call(message, sync.clone()).unwrap();
            rig.call(message, Op::Release).unwrap();
            let top = Open { pid: top.pid + u32::from(is_by_child), ..top };
            let new = make(&mut rig, top, "new", Kind::Directory);
            let link = Op::Link { name: name("mail"), target: message.file.inode };
            let (dir, op) =
                if links { (new, link) } else { (top, rename("tmp", new.file, "mail")) };
            rig.call(dir, op).unwrap();

            rig.lose(|from, to, _| from == A || to == A);
            let reader = process(B, 1000);
            rig.call(reader, Op::Lookup(name("new"))).expect("the directory is lost");
            let reader = Open { file: new.file, ..reader };
            rig.call(reader, Op::Lookup(name("mail"))).expect("the message is lost");
        }
    }
}

#[test]
fn a_delivery_that_syncs_its_directory_waits_for_one_commit_of_its_name() {
    let mut rig = Rig::new();
    let (top, message) = message(&mut rig);
    rig.call(message, Op::Sync).unwrap();
    let first_recipient = vec![rename("tmp", top.file, "first"), Op::Sync];
    let link = Op::Link { name: name("tmp"), target: message.file.inode };
    for calls in [first_recipient, vec![link, rename("tmp", top.file, "second"), Op::Sync]] {
        let waits = calls.into_iter().filter(|op| waits_for_commit(&mut rig, top, op.clone()));
        assert_eq!(waits.count(), 1);
    }
}

#[test]
fn later_names_of_a_message_wait_only_for_the_process_that_published_it() {
    let mut rig = Rig::new();
    let (top, message) = message(&mut rig);
    assert!(!waits_for_commit(&mut rig, top, rename("tmp", top.file, "unsynced")));
    rig.call(message, Op::Sync).unwrap();
    assert!(waits_for_commit(&mut rig, top, rename("unsynced", top.file, "sized")));
    assert!(waits_for_commit(&mut rig, top, rename("sized", top.file, "mail")));
    let reader = process(A, 1001);
    assert!(!waits_for_commit(&mut rig, reader, rename("mail", top.file, "seen")));
}

#[test]
fn a_file_that_was_synced_under_the_last_primary_is_published_with_a_commit() {
    let mut rig = Rig::new();
    let (top, message) = message(&mut rig);
    rig.call(message, Op::Sync).unwrap();
    rig.hand_over(A, B);
    rig.hand_over(B, A);
    assert!(waits_for_commit(&mut rig, top, rename("tmp", top.file, "mail")));
}

#[test]
fn the_rename_of_a_directory_waits_for_its_commit() {
    let mut rig = Rig::new();
    let top = process(A, 1000);
    make(&mut rig, top, "incoming", Kind::Directory);
    assert!(waits_for_commit(&mut rig, top, rename("incoming", top.file, "queued")));
}

#[test]
fn a_delivery_to_an_mdbox_waits_for_no_rename() {
    for case in ["mdbox", "unlocked", "closed", "to another directory"] {
        let mut rig = Rig::new();
        let (top, message) = message(&mut rig);
        let new = make(&mut rig, Open { handle: Handle(2000), ..top }, "new", Kind::Directory);
        let map = make(&mut rig, Open { handle: Handle(2001), ..top }, "map", Kind::File);
        rig.call(message, Op::Sync).unwrap();
        if case != "unlocked" {
            let (owner, mode) = (LockOwner::Range(1), LockMode::Exclusive);
            let lock = Lock { owner, mode, start: 0, end: Lock::END, pid: 0 };
            rig.call(map, Op::Lock { lock, wait: true }).unwrap();
        }
        if case == "closed" {
            rig.call(message, Op::Release).unwrap();
        }
        let to = if case == "to another directory" { new } else { top };
        let waits = waits_for_commit(&mut rig, top, rename("tmp", to.file, "m.1"));
        assert_eq!(waits, case != "mdbox", "{case}");
    }
}
