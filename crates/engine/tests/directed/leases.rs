//! File leases and sessions.

use std::time::Duration;

use emberfs_types::{Op, Reply};

use crate::rig::{A, B, D, Rig, write};

const READ: Op = Op::Read { offset: 0, len: 100 };

#[test]
fn a_holder_that_is_heard_but_cannot_hear_loses_its_lease() {
    let mut rig = Rig::new();
    let reader = rig.create(B);
    let holder = rig.open(D, reader.file);
    for _ in 0..3 {
        rig.call(holder, write("one")).unwrap();
    }
    rig.lose(|_, to, _| to == D);
    // It never hears that this is committed, so it can never give the lease back.
    rig.call(holder, write("two")).expect("it has a write lease");

    rig.run(Duration::from_millis(300));
    assert_eq!(rig.call(reader, READ), Ok(Reply::Data("two".into())));
}

#[test]
fn a_session_outlasts_a_primary_that_has_lost_its_lease_for_a_while() {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    rig.call(holder, crate::locks::lock(1)).unwrap();
    // No two copies can talk, so nobody takes over either.
    rig.lose(|from, to, _| ![(A, D), (D, A)].contains(&(from, to)));
    rig.run(Duration::from_secs(12));
    rig.lose(|from, to, _| from != A && to != A);
    rig.run(Duration::from_secs(1));
    rig.call(holder, write("still locked")).expect("the holder is not fenced");
}
