//! Reclaiming files that have lost their last name.

use std::time::Duration;

use emberfs_types::{FileId, Name, Op, Reply};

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
