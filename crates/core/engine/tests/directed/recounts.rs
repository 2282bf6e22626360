//! A cut that cannot count what it leaves of a sparse file.

use std::time::Duration;

use emberfs_types::{AdminOp, FileId, Op, Reply, SetAttr, Write};

use crate::rig::{A, B, D, MAP_REACH, Open, Rig};

fn stored(rig: &mut Rig, file: Open) -> (u64, u64) {
    let Ok(Reply::Found(_, inode)) = rig.call(file, Op::GetAttr) else { panic!("no attributes") };
    let report = Op::Admin(AdminOp::SetQuota { bytes: None, files: None });
    let root = Open { file: FileId::ROOT, ..file };
    let Ok(Reply::Space(space)) = rig.call(root, report) else { panic!("no report") };
    (inode.stored, space.used.bytes)
}

#[test]
fn the_quota_gets_its_room_back_from_cold_disks_and_after_a_handover() {
    for is_handed_over in [false, true] {
        let mut rig = Rig::new();
        let file = rig.create(D);
        let quota = Op::Admin(AdminOp::SetQuota { bytes: Some(1 << 30), files: None });
        rig.call(Open { file: FileId::ROOT, ..file }, quota).unwrap();
        for offset in (1000..1200).chain(2000..2200).step_by(2).map(Some) {
            let write = Write { offset, data: "a".into(), sync: false, drop_setid: false };
            rig.call(file, Op::Write(write)).unwrap();
        }
        rig.run(Duration::from_secs(10));

        MAP_REACH.set(Some(2));
        rig.call(file, Op::SetAttr(SetAttr { size: Some(1500), ..SetAttr::default() })).unwrap();
        assert!(stored(&mut rig, file).0 > 100);
        rig.is_cold.set(true);
        if is_handed_over {
            rig.hand_over(A, B);
        }
        rig.run(Duration::from_secs(1));
        assert_eq!(stored(&mut rig, file), (100, 100));
    }
}
