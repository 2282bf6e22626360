//! Lock files, whose holder or its node is lost.

use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{Answer, Create, Errno, FileId, Handle, Kind, Name, NodeId, Op};

use crate::rig::{A, B, D, Open, Rig};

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

#[test]
fn a_holder_that_exits_does_not_take_away_the_lock_file_that_has_overridden_its_own() {
    let mut rig = Rig::new();
    let holder = make(&mut rig, D, LOCK, 1000);
    rig.call(Open { node: B, pid: 999, ..holder }, remove(LOCK)).unwrap();
    let rival = make(&mut rig, B, LOCK, 999);
    rig.exit(holder);
    rig.run(SHORT);
    look_up(&mut rig, rival, LOCK).expect("its holder is well");
}
