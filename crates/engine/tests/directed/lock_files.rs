//! Lock files, whose holder's node is lost.

use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{Answer, Create, Errno, FileId, Handle, Kind, Name, NodeId, Op};

use crate::rig::{A, B, D, Open, Rig, write};

const LOCK: &str = "dovecot-uidlist.lock";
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
        // After any other fence it could go on at the second try, with a new handle.
        let holder = Open { handle: Handle(2000), ..holder };
        for _ in 0..2 {
            assert_eq!(rig.call(holder, create("late")), Err(Errno::EIO));
        }
        assert_eq!(rig.call(holder, Op::Lookup(name(LOCK))), Err(Errno::ENOENT));
        rig.call(holder, create("late")).expect("it has seen that its lock is gone");
        rig.call(finished, create("fine")).expect("it held nothing");
        rig.call(bystander, remove("other.lock")).expect("it held nothing");
    }
}

#[test]
fn a_process_that_cannot_look_for_a_lock_file_loses_its_open_files() {
    for (text, is_fenced) in [(LOCK, true), ("other.lock", false)] {
        let mut rig = Rig::new();
        let index = rig.create(D);
        rig.lose(|from, to, _| from == D || to == D);
        assert_eq!(look_up(&mut rig, Open { file: FileId::ROOT, ..index }, text), Err(Errno::EIO));
        rig.heal();
        rig.run(LONG);
        assert_eq!(rig.call(index, write("unlocked")).is_err(), is_fenced);
    }
}

#[test]
fn a_process_that_fails_on_the_way_to_a_lock_file_loses_its_open_files() {
    for (text, is_fenced) in [(LOCK, true), ("other.lock", false)] {
        let mut rig = Rig::new();
        let index = rig.create(D);
        let root = Open { file: FileId::ROOT, ..index };
        assert_eq!(look_up(&mut rig, root, text), Err(Errno::ENOENT));
        rig.lose(|from, to, _| from == D || to == D);
        rig.run(LONG);
        assert_eq!(look_up(&mut rig, root, "Maildir"), Err(Errno::EIO));
        rig.heal();
        rig.run(LONG);
        assert_eq!(rig.call(index, write("unlocked")).is_err(), is_fenced);
    }
}

#[test]
fn a_fenced_process_may_take_a_lock_file_once_it_has_had_an_error() {
    for has_read in [true, false] {
        let mut rig = Rig::new();
        let index = rig.create(D);
        let root = Open { file: FileId::ROOT, handle: Handle(2000), ..index };
        rig.call(root, create(LOCK)).unwrap();
        rig.lose(|from, to, _| from == D || to == D);
        rig.run(LONG);
        rig.heal();
        rig.run(LONG);
        if has_read {
            assert_eq!(rig.call(index, Op::GetAttr), Err(Errno::EIO));
        }
        let mut take = |handle| {
            let root = Open { handle: Handle(handle), ..root };
            assert_eq!(look_up(&mut rig, root, LOCK), Err(Errno::ENOENT));
            rig.call(root, create(LOCK)).map(drop)
        };
        if !has_read {
            assert_eq!(take(2001), Err(Errno::EIO));
        }
        assert_eq!(take(2002), Ok(()));
        assert_eq!(rig.call(index, write("stale")), Err(Errno::EIO));
    }
}

#[test]
fn a_holder_that_is_never_seen_to_look_for_its_lock_file_can_deliver_again() {
    for (lock, next) in [(LOCK, "1799085140.M871544P19676"), ("dovecot.index.log.newlock", "m.2")] {
        let mut rig = Rig::new();
        let holder = make(&mut rig, D, lock, 1001);
        rig.lose(|from, to, _| from == D || to == D);
        rig.run(LONG);
        rig.heal();
        rig.run(LONG);
        let holder = Open { handle: Handle(2000), ..holder };
        assert_eq!(rig.call(holder, create(next)), Err(Errno::EIO));
        rig.call(holder, create(next)).expect("it has had its error");
    }
}
