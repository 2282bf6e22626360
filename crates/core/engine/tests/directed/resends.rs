//! A change that is sent to more than one primary is made once (R6).

use std::time::Duration;

use emberfs_types::{Op, Reply};

use crate::rig::{A, B, C, D, Rig, append};

#[test]
fn a_change_is_not_made_twice_if_the_route_hears_of_a_new_epoch_before_its_own_primary() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.call(writer, Op::Sync).unwrap();
    // D's lease keeps the append parked until D is heard again.
    rig.open(D, writer.file);
    // A misses the map's news, and hears from B and C only where the volume has gone.
    rig.deaf_to_map = vec![A];
    let is_session = |message: &str| message.contains("Session(");
    rig.lose(move |from, to, message| {
        from == D || ((from == A || to == A) && !is_session(message))
    });
    rig.run(Duration::from_millis(1500));
    let once = rig.begin(writer, append("once "));
    while rig.entry().primary == A {
        rig.run(Duration::from_millis(1));
    }
    rig.run(Duration::from_millis(200));
    // The candidate is lost before the vote, and A wins the next election with its whole log.
    let candidate = rig.entry().primary;
    let other = if candidate == B { C } else { B };
    rig.lose(move |from, to, _| [from, to].contains(&candidate) || [from, to].contains(&other));
    rig.run(Duration::from_millis(400));
    rig.deaf_to_map.clear();
    rig.lose(move |from, to, _| from == candidate || to == candidate);
    let answer = rig.finish(once);
    rig.heal();
    rig.run(Duration::from_secs(7));
    let reader = rig.open(other, writer.file);
    let contents = rig.call(reader, Op::Read { offset: 0, len: 100 });
    let is_whole = contents == Ok(Reply::Data("once ".into()));
    let is_fenced = contents == Ok(Reply::Data("".into())) && rig.call(writer, Op::Sync).is_err();
    assert!(is_whole || is_fenced, "the append gave {answer:?}, and left {contents:?}");
}
