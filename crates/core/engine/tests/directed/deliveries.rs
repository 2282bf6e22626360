//! A message that is synced and then linked or renamed is safe without a sync of its directory.

use emberfs_types::{Create, FileId, Handle, Kind, Name, NodeId, Op, RenameMode, Reply, Write};

use crate::rig::{A, B, Open, Rig, create, write};

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

fn process(node: NodeId, pid: u32) -> Open {
    Open { node, pid, file: FileId::ROOT, handle: Handle(pid.into()) }
}

pub fn rename(from: &str, to_dir: FileId, to: &str) -> Op {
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
    assert!(waits_for_commit(&mut rig, top, rename("tmp", top.file, "mail")));
    assert!(!waits_for_commit(&mut rig, top, Op::Sync));
}

#[test]
fn every_later_name_of_a_message_waits_for_its_commit() {
    let mut rig = Rig::new();
    let (top, message) = message(&mut rig);
    rig.call(message, Op::Sync).unwrap();
    assert!(waits_for_commit(&mut rig, top, rename("tmp", top.file, "mail")));
    assert!(waits_for_commit(&mut rig, process(A, 1001), rename("mail", top.file, "seen")));
    let link = Op::Link { name: name("copy"), target: message.file.inode };
    assert!(waits_for_commit(&mut rig, process(A, 1002), link));
}

#[test]
fn a_message_is_published_with_a_commit_however_it_was_synced() {
    for is_synced_elsewhere in [true, false] {
        let mut rig = Rig::new();
        let (top, message) = message(&mut rig);
        if is_synced_elsewhere {
            let other = rig.open(B, message.file);
            rig.call(other, Op::Sync).and_then(|_| rig.call(other, Op::Release)).unwrap();
        } else {
            assert!(rig.sync(A));
        }
        rig.run(std::time::Duration::from_secs(20));
        assert!(waits_for_commit(&mut rig, top, rename("tmp", top.file, "mail")));
    }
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
fn a_lock_holders_rename_of_an_open_file_waits_for_its_commit() {
    let mut rig = Rig::new();
    let (top, message) = message(&mut rig);
    let map = make(&mut rig, Open { handle: Handle(2001), ..top }, "map", Kind::File);
    rig.call(message, Op::Sync).unwrap();
    rig.call(map, crate::locks::lock(1)).unwrap();
    assert!(waits_for_commit(&mut rig, top, rename("tmp", top.file, "m.1")));
}
