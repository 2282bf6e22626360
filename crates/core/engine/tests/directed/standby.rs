//! Who may change a volume of a standby.

use std::time::Duration;

use emberfs_types::{
    AdminOp, Answer, Errno, FileId, Handle, Name, Op, ProcessId, R_OK, Reply, Standby, StandbyOp,
    TrashOp, W_OK,
};

use crate::rig::{A, B, D, Open, Rig, create, write};

fn tell(rig: &mut Rig, caller: Open, op: StandbyOp) -> Answer {
    rig.call(Open { file: FileId::ROOT, ..caller }, Op::Admin(AdminOp::Standby(op)))
}

fn report(rig: &mut Rig, caller: Open) -> Standby {
    let Ok(Reply::Standby(found)) = tell(rig, caller, StandbyOp::Report) else {
        panic!("no report")
    };
    *found
}

fn turn(rig: &mut Rig, caller: Open, is_on: bool) {
    let new = Standby { is_on, ..report(rig, caller) };
    tell(rig, caller, StandbyOp::Swap(new.into())).unwrap();
}

fn make_follower(rig: &mut Rig, open: Open) {
    let (process, epoch) = (ProcessId { pid: open.pid, started: 0 }, report(rig, open).epoch);
    tell(rig, open, StandbyOp::Follow(process, epoch)).unwrap();
}

#[test]
fn only_the_follower_changes_a_standby_and_neither_quota_nor_trash_counts() {
    let rig = &mut Rig::new();
    let follower = rig.create(A);
    let others = [A, B, D].map(|node| rig.open(node, follower.file));
    let root = Open { file: FileId::ROOT, ..follower };
    rig.call(root, Op::Admin(AdminOp::SetQuota { bytes: Some(1), files: Some(1) })).unwrap();
    rig.call(root, Op::Admin(AdminOp::Trash(TrashOp::Retain(60)))).unwrap();
    turn(rig, others[2], true);
    make_follower(rig, follower);

    assert!(rig.call(follower, write("mail")).is_ok());
    assert!(rig.call(follower, Op::Open { access: W_OK }).is_ok());
    for other in others {
        assert!(rig.call(other, Op::Open { access: R_OK }).is_ok());
        assert_eq!(rig.call(other, Op::Open { access: W_OK }), Err(Errno::EROFS));
        assert_eq!(rig.call(other, write("mail")), Err(Errno::EROFS));
        let refusal = rig.call(Open { file: FileId::ROOT, ..other }, create("new"));
        assert_eq!(refusal, Err(Errno::EROFS));
    }
    let name = Name::new(follower.pid.to_string().as_bytes()).unwrap();
    rig.call(root, Op::Remove { name, directory: false }).unwrap();
    turn(rig, others[2], false);
    let trash = rig
        .call(Open { file: FileId::ROOT, ..others[0] }, Op::Admin(AdminOp::Trash(TrashOp::Report)));
    assert!(matches!(trash, Ok(Reply::Trash(Some(it))) if (it.tail, it.gaps) == (0, 1)));
}

#[test]
fn a_lock_file_that_is_held_when_the_standby_begins_ends_with_its_holder() {
    const LOCK: &str = "dovecot-uidlist.lock";
    let rig = &mut Rig::new();
    let mail = rig.create(B);
    let holder = Open { node: A, pid: 1000, file: FileId::ROOT, handle: Handle(1000) };
    rig.call(holder, create(LOCK)).unwrap();
    rig.call(holder, Op::Release).unwrap();
    turn(rig, mail, true);
    rig.exit(holder);
    rig.run(Duration::from_secs(1));
    let look_up = Op::Lookup(Name::new(LOCK.as_bytes()).unwrap());
    assert_eq!(rig.call(Open { file: FileId::ROOT, ..mail }, look_up), Err(Errno::ENOENT));
}

#[test]
fn a_follower_ends_with_its_epoch_and_with_the_standby() {
    let rig = &mut Rig::new();
    let old = rig.create(A);
    let (new, mail) = (rig.open(B, old.file), rig.open(B, old.file));
    turn(rig, mail, true);
    make_follower(rig, old);
    let stale = report(rig, old);
    rig.hand_over(A, B);
    rig.run(Duration::from_secs(1));
    make_follower(rig, new);

    assert_eq!(tell(rig, old, StandbyOp::Swap(stale.into())), Err(Errno::ESTALE));
    assert_eq!(rig.call(old, write("old")), Err(Errno::EROFS));
    assert!(rig.call(new, write("new")).is_ok());
    let stale = report(rig, new);
    turn(rig, mail, false);
    assert_eq!(tell(rig, new, StandbyOp::Swap(stale.into())), Err(Errno::ESTALE));
    assert!(rig.call(mail, write("mail")).is_ok());
    for follower in [old, new] {
        assert_eq!(rig.call(follower, write("late")), Err(Errno::EROFS));
    }
}
