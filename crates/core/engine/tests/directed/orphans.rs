//! Reclaiming files that have lost their last name.

use std::time::Duration;

use emberfs_types::{AdminOp, FileId, Name, Op, Reply};

use crate::rig::{A, D, Open, Rig, create};

#[test]
fn a_deaf_node_that_keeps_opening_sessions_does_not_hold_up_reclaiming() {
    let mut rig = Rig::new();
    let root = Open { file: FileId::ROOT, ..rig.create(A) };
    rig.lose(|_, to, _| to == D);
    rig.begin(Open { node: D, ..root }, Op::GetAttr);
    rig.run(Duration::from_secs(1));

    let Ok(Reply::Found(file, _)) = rig.call(root, create("doomed")) else { panic!("no file") };
    let doomed = Open { file, ..root };
    rig.call(doomed, Op::Release).unwrap();
    let name = Name::new(b"doomed").unwrap();
    rig.call(root, Op::Remove { name, directory: false }).unwrap();
    rig.run(Duration::from_secs(10));
    assert!(rig.call(doomed, Op::GetAttr).is_err(), "the file is still there");
}

#[test]
fn a_removed_file_is_reclaimed_although_the_return_of_a_lease_on_it_was_lost() {
    let mut rig = Rig::new();
    let (kept, gone) = (rig.create(D), rig.create(A));
    let root = Open { file: FileId::ROOT, ..gone };
    rig.call(gone, Op::Release).unwrap();
    let reader = rig.open(D, gone.file);
    let name = Name::new(gone.pid.to_string().as_bytes()).unwrap();
    rig.call(root, Op::Remove { name, directory: false }).unwrap();
    rig.run(Duration::from_secs(2));
    rig.call(reader, Op::GetAttr).unwrap();
    rig.call(reader, Op::Release).unwrap();
    rig.lose(|from, _, message| from == D && message.contains("Return("));
    rig.run(Duration::from_secs(7));
    rig.heal();
    rig.run(Duration::from_secs(10));
    let report = Op::Admin(AdminOp::SetQuota { bytes: None, files: None });
    let Ok(Reply::Space(space)) = rig.call(root, report) else { panic!("no report") };
    assert_eq!(space.used.files, 1, "only {:?} is left", kept.file);
}
