//! A node that is stopping becomes a primary only if no other can, since its end would cost a lease term.

use std::time::Duration;

use emberfs_types::{NodeId, Op, TIMING, Version};

use crate::rig::{A, B, C, D, Rig, write};

const MOMENT: Duration = Duration::from_millis(100);

/// The primary, and how many epochs have been claimed since `A`'s.
fn successor(rig: &Rig) -> (NodeId, u64) {
    (rig.entry().primary, rig.entry().epoch.0 - 1)
}

#[test]
fn a_volume_goes_at_once_to_the_replica_that_is_not_stopping() {
    for (stopping, staying) in [(B, C), (C, B)] {
        let mut rig = Rig::new();
        rig.begin_stopping(stopping);
        rig.run(MOMENT);
        rig.begin_stopping(A);
        rig.run(MOMENT);
        assert_eq!(successor(&rig), (staying, 1));
    }
}

#[test]
fn a_successor_that_begins_to_stop_during_a_handover_does_not_get_the_volume() {
    for version in [Version::OLDEST_RUNNABLE, Version::NEWEST] {
        for (stopping, staying) in [(B, C), (C, B)] {
            let mut rig = Rig::new();
            rig.set_version(version);
            for _ in 0..3 {
                rig.begin_stopping(A);
                rig.begin_stopping(stopping);
                rig.run(2 * MOMENT);
            }
            assert_eq!(successor(&rig), (staying, 1), "at {version:?}");
        }
    }
}

#[test]
fn nodes_that_all_stop_together_do_not_pass_a_volume_round() {
    let mut rig = Rig::new();
    for _ in 0..10 {
        for node in [A, B, C] {
            rig.begin_stopping(node);
        }
        rig.run(2 * MOMENT);
        assert!(rig.keeps_volume(A), "it waits for a handover");
    }
    assert_eq!(successor(&rig), (A, 0));
}

#[test]
fn a_replica_takes_handovers_again_once_it_has_restarted() {
    let mut rig = Rig::new();
    rig.begin_stopping(B);
    rig.run(MOMENT);
    rig.restart_with_proof(B);
    rig.run(10 * MOMENT);
    rig.hand_over(A, B);
}

#[test]
fn a_stopping_replica_votes_in_a_takeover_and_does_not_win_it() {
    for (stopping, staying) in [(B, C), (C, B)] {
        let mut rig = Rig::new();
        let open = rig.create(D);
        rig.call(open, Op::Sync).unwrap();
        rig.run(MOMENT);
        rig.isolate(&[A]);
        rig.begin_stopping(stopping);
        rig.call(open, write("mail")).unwrap();
        assert_eq!(successor(&rig), (staying, 1));
    }
}

#[test]
fn a_stopping_replica_that_alone_has_every_record_wins_in_time_and_hands_over() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.lose(|from, to, message| from == A && to == C && message.contains("Append"));
    rig.call(open, write("mail")).unwrap();
    rig.call(open, Op::Sync).unwrap();
    rig.isolate(&[A]);
    let began = rig.now();
    rig.begin_stopping(B);
    rig.call(open, write("more")).unwrap();
    assert!(rig.now() - began < TIMING.takeover_max());
    assert_eq!(successor(&rig), (B, 1));
    for _ in 0..3 {
        rig.begin_stopping(B);
        rig.run(2 * MOMENT);
    }
    assert_eq!(successor(&rig), (C, 2));
}

/// Y3.
#[test]
fn a_node_stays_for_a_takeover_only_while_another_copy_may_agree_to_it() {
    for (cut_off, stays) in [(&[B][..], false), (&[B, C], true)] {
        let mut rig = Rig::new();
        rig.run(10 * MOMENT);
        rig.lose(move |from, to, _| {
            (from == A && cut_off.contains(&to)) || (to == A && cut_off.contains(&from))
        });
        rig.run(20 * MOMENT);
        assert!(rig.stays_for_takeover(B));
        rig.run(6 * MOMENT);
        assert_eq!(rig.stays_for_takeover(B), stays, "with {cut_off:?} cut off");
    }
}
