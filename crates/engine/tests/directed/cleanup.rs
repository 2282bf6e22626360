//! State that nothing needs any more is given back.

use std::time::Duration;

use emberfs_types::Op;

use crate::rig::{A, B, D, Rig, write};

#[test]
fn an_unused_route_is_removed_and_the_next_call_finds_the_volume_again() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.run(Duration::from_secs(40));
    assert_eq!(rig.status(D).routes.len(), 1, "an open file keeps its route");
    rig.call(open, Op::Release).unwrap();
    rig.run(Duration::from_secs(40));
    assert_eq!((rig.status(A).routes.len(), rig.status(D).routes.len()), (1, 0));

    rig.hand_over(A, B);
    let open = rig.open(D, open.file);
    rig.call(open, write("mail")).unwrap();
    rig.call(open, Op::Sync).unwrap();
}
