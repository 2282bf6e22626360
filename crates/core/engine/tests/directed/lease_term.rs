//! The lease term decides how long a takeover waits, and may change at any time.

use std::time::Duration;

use emberfs_types::{LeaseTerm, Op, Reply};

use crate::closes::flock;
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

/// TC6.
#[test]
fn writers_outlast_a_takeover_among_far_nodes_whose_term_is_short_only_while_they_are_far() {
    for (round_trip, phase) in [120, 180, 240, 300].into_iter().zip([0, 30, 60, 90]) {
        let mut rig = Rig::new();
        let writer = rig.create(D);
        let lease_left = |rig: &Rig| rig.copy(A).lease_left;
        for latency in [round_trip / 2, 0, round_trip / 2] {
            rig.latency = Duration::from_millis(latency);
            rig.run(Duration::from_secs(6));
            let is_short = lease_left(&rig) < Duration::from_secs(2);
            assert_eq!(is_short, 2 * latency > 130, "at a latency of {latency} ms");
        }
        // The primary dies just before its answer would have left.
        let call = rig.begin(writer, append("new"));
        rig.run(Duration::from_millis(phase) + rig.latency);
        rig.paused.push(A);
        assert!(rig.finish(call).is_ok(), "at a round trip of {round_trip} ms");
        assert!(rig.call(writer, Op::Sync).is_ok(), "at a round trip of {round_trip} ms");
        assert_eq!(rig.entry().epoch.0, 2);
    }
}

/// BJ4.
#[test]
fn a_writer_outlasts_a_takeover_among_disks_that_are_known_to_be_slow() {
    let mut rig = Rig::new();
    let writer = rig.create(D);
    // Here a commit takes two flushes.
    rig.flush_time = Duration::from_millis(330);
    let deliver = |rig: &mut Rig| rig.call(writer, append("new")).and(rig.call(writer, Op::Sync));
    (0..12).for_each(|_| assert!(deliver(&mut rig).is_ok()));
    rig.paused.push(A);
    assert!(deliver(&mut rig).is_ok());
}

#[test]
fn a_node_keeps_its_locks_for_the_clusters_term_while_the_primarys_is_shorter() {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    rig.latency = Duration::from_millis(70);
    rig.run(Duration::from_secs(6));
    assert!(rig.copy(A).lease_left < Duration::from_secs(2));
    rig.call(holder, flock(holder)).unwrap();
    rig.isolate(&[D]);
    rig.run(Duration::from_millis(2300));
    rig.heal();
    rig.run(Duration::from_secs(1));
    assert!(rig.call(holder, append("new")).is_ok());
}
