//! The lease term decides how long a takeover waits, and may change at any time.

use std::time::Duration;

use emberfs_types::{LeaseTerm, Op, Reply};

use crate::rig::{A, B, C, D, Rig, append};

const READ: Op = Op::Read { offset: 0, len: 100 };
const MARGIN: Duration = Duration::from_millis(200);

#[test]
fn a_takeover_follows_the_primarys_term_whatever_the_others_have_heard() {
    for (informed, millis) in [(&[A, B, C, D][..], 1000), (&[A], 1000), (&[B, C, D], 3000)] {
        let mut rig = Rig::new();
        rig.set_lease_term(informed, LeaseTerm::SHORTEST);
        rig.run(LeaseTerm::LONGEST.duration());
        let (writer, began) = (rig.create(D), rig.now());
        rig.lose(|from, to, _| from == A || to == A);
        rig.call(writer, append("new")).unwrap();
        let outage = rig.now() - began;
        assert!(
            outage.abs_diff(Duration::from_millis(millis)) < MARGIN,
            "{informed:?}: {outage:?}"
        );
    }
}

#[test]
fn a_file_lease_from_before_a_change_of_the_term_ends_before_the_takeover() {
    let terms = [LeaseTerm::LONGEST, LeaseTerm::SHORTEST];
    for (old, new) in [(terms[0], terms[1]), (terms[1], terms[0])] {
        let mut rig = Rig::new();
        rig.set_lease_term(&[A, B, C, D], old);
        rig.run(LeaseTerm::LONGEST.duration());
        let writer = rig.create(B);
        let reader = rig.open(D, writer.file);
        rig.call(reader, READ).unwrap();
        if old < new {
            // Answers to heartbeats of the old term arrive under the new one.
            rig.delay(|_, to, message| to == A && message.contains("Promises"));
            rig.run(MARGIN);
            rig.heal();
            rig.lose(|from, to, _| from == A && to != D);
        }
        rig.set_lease_term(&[A, B, C, D], new);
        rig.run(MARGIN * 2);
        rig.lose(|from, to, _| [A, D].contains(&from) != [A, D].contains(&to));
        rig.call(writer, append("new")).unwrap();
        assert_ne!(rig.call(reader, READ), Ok(Reply::Data("".into())), "from {old:?}");
    }
}
