//! The lease, and replacing a primary that has failed.

use emberfs_replication::{Notice, RoleName, VolumeStatus, WaitingFor};
use emberfs_types::{Epoch, LEASE_TERM};

use super::{
    V, expect_identical_copies, expect_primary, longest_stall, running, running_with, status,
};
use crate::world::{A, B, C, Setup, World, ms};

#[test]
fn a_dead_primary_is_replaced_just_after_its_lease_ends() {
    let mut world = running_with(Setup { volumes: 30, log_bytes: 1 << 20, ..Setup::default() });
    let lease_left = status(&world, A).lease_left;
    world.crash(A);
    let all_are_led = |world: &mut World| world.map.keys().all(|&v| world.primary(v).is_some());
    let outage = world.run_until(LEASE_TERM + ms(100), all_are_led).unwrap();
    assert!(outage < lease_left + ms(100), "{outage:?} after a lease of {lease_left:?}");
    assert_eq!(world.map[&V].epoch, Epoch(2), "one claim was enough");
    let (.., promotion) = world.notices.last().unwrap();
    assert!(matches!(promotion, Notice::Promoted { previous: Some(A), planned: false, .. }));
}

#[test]
fn the_longest_election_in_the_map_delays_a_takeover_by_less_than_two_seconds() {
    for before_expiry in (0..=20).map(|step| ms(100) * step) {
        let mut world = running();
        let lease_left = status(&world, A).lease_left;
        world.crash(A);
        world.run(lease_left.saturating_sub(before_expiry));
        world.is_map_down = true;
        let mut waited = world.run_until(ms(2800), |world| world.primary(V).is_some());
        world.is_map_down = false;
        waited = waited.or_else(|| Some(ms(2800) + expect_primary(&mut world, &[B, C], ms(500))));
        assert!(
            waited < Some(before_expiry + ms(2000)),
            "{waited:?}, from {before_expiry:?} before"
        );
    }
}

#[test]
fn a_claim_whose_answer_is_lost_is_not_made_again() {
    let mut world = running();
    world.crash(A);
    world.map_delay = ms(100);
    let before = status(&world, B).promise_expired;
    world.run_until(LEASE_TERM, |world| status(world, B).promise_expired != before);
    world.run(ms(50));
    world.weather.loss = 1.0;
    world.run_until(ms(100), |world| world.map[&V].epoch == Epoch(2)).unwrap();
    world.weather.loss = 0.0;
    expect_primary(&mut world, &[B, C], LEASE_TERM);
    assert_eq!(world.map[&V].epoch, Epoch(2));
}

#[test]
fn the_replica_with_more_records_takes_over() {
    let mut world = running();
    world.cuts.insert((A, B));
    world.run(ms(2000));
    world.crash(A);
    expect_primary(&mut world, &[C], LEASE_TERM + ms(100));
    world.start(A);
    world.cuts.clear();
    world.run(ms(1000));
    expect_identical_copies(&mut world);
}

#[test]
fn the_status_tells_a_takeover_from_a_first_election_and_a_handover() {
    let mut world = running();
    assert!(!status(&world, A).is_taken_over);
    world.crash(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(400));
    let (heir, other) = if world.primary(V) == Some(B) { (B, C) } else { (C, B) };
    assert!(status(&world, heir).is_taken_over);
    world.run(ms(1000));
    world.act(heir, |core, now| core.hand_over(now, V, other)).unwrap().unwrap();
    expect_primary(&mut world, &[other], ms(1000));
    assert!(!status(&world, heir).is_taken_over && !status(&world, other).is_taken_over);
}

#[test]
fn a_primary_that_cannot_hear_is_replaced() {
    let mut world = running();
    world.cuts.extend([(B, A), (C, A)]);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(400));
}

#[test]
fn a_primary_whose_disk_hangs_hands_over() {
    let mut world = running();
    world.node(A).is_disk_hung = true;
    expect_primary(&mut world, &[B, C], ms(3000));
}

#[test]
fn a_replica_that_is_cut_off_disturbs_nobody() {
    for cuts in [&[(A, B)][..], &[(B, A)], &[(A, B), (B, A), (B, C), (C, B)]] {
        let mut world = running();
        world.cuts.extend(cuts);
        assert!(longest_stall(&mut world, ms(12_000)) < ms(15));
        world.cuts.clear();
        assert!(longest_stall(&mut world, ms(6000)) < ms(15));
        assert_eq!(world.map[&V].epoch, Epoch(1));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_primary_that_wakes_is_deposed_and_rejoins_trusted() {
    let mut world = running();
    world.pause(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(100));
    world.run(ms(100));
    world.resume(A);
    assert_eq!(status(&world, A).role, RoleName::Replica);
    assert!(status(&world, A).trusted);
    world.run(ms(500));
    expect_identical_copies(&mut world);
}

#[test]
fn pausing_every_node_at_once_deposes_nobody() {
    let mut world = running();
    world.each(World::pause);
    world.run(ms(10_000));
    for node in [C, B, A] {
        world.resume(node);
    }
    expect_primary(&mut world, &[A], ms(300));
    assert_eq!(world.map[&V].epoch, Epoch(1));
}

#[test]
fn writes_go_on_while_the_map_is_down_and_a_takeover_waits_for_it() {
    let mut world = running();
    world.is_map_down = true;
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    assert!(longest_stall(&mut world, ms(10_000)) < ms(15));

    world.pause(A);
    world.run(ms(6000));
    world.resume(A);
    expect_primary(&mut world, &[A], ms(600));

    world.crash(A);
    world.run(ms(8000));
    assert_eq!(status(&world, B).waiting_for, Some(WaitingFor::Map));
    world.is_map_down = false;
    expect_primary(&mut world, &[B, C], ms(200));
}

#[test]
fn a_map_restored_from_a_backup_is_put_right() {
    let mut world = running();
    let backup = world.map[&V].clone();
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    world.run(ms(500));
    world.store_in_map(backup);
    assert!(longest_stall(&mut world, ms(500)) < ms(15));
    assert_eq!((world.map[&V].epoch, world.map[&V].primary), (Epoch(2), B));
}

#[test]
fn a_promise_renewed_while_a_claim_was_on_its_way_is_kept() {
    for renewer in [B, C] {
        let mut world = running();
        // The logs stay equal, so that only the promise stands in the claim's way.
        world.write_interval = None;
        world.run(ms(100));
        world.map_delay = ms(1500);
        world.isolate(A);
        world.run(LEASE_TERM + ms(100));
        // The takeover has been agreed. Now one replica hears the primary again, briefly.
        world.cuts.retain(|&pair| ![(A, renewer), (renewer, A)].contains(&pair));
        expect_primary(&mut world, &[A], ms(1000));
        world.isolate(A);
        world.run(LEASE_TERM);
        expect_primary(&mut world, &[B, C], LEASE_TERM + ms(500));
    }
}

#[test]
fn a_primary_whose_heartbeats_get_through_and_whose_records_do_not_is_replaced() {
    let mut world = running();
    world.choked.insert(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(2000));
}

#[test]
fn a_late_message_from_the_last_takeover_is_no_agreement_to_another() {
    let mut world = running();
    world.crash(A);
    world.tap = Some(Vec::new());
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(2000));
    let sent = world.tap.take().unwrap();
    let (primary, replica) = if world.primary(V) == Some(B) { (B, C) } else { (C, B) };
    world.start(A);
    world.run(ms(1000));
    world.cuts.insert((primary, replica));
    world.run(ms(5000));

    for (from, to, message) in sent.into_iter().filter(|(_, to, _)| *to == replica) {
        if format!("{message:?}").contains("PreVote") {
            world.act(to, |core, now| core.handle_message(now, from, message));
        }
    }
    world.run(ms(1000));
    assert_eq!(world.primary(V), Some(primary));
}

#[test]
fn a_complaint_that_was_held_up_for_seconds_is_no_agreement_to_a_takeover() {
    let mut world = running();
    world.isolate(B);
    world.tap = Some(Vec::new());
    world.run(ms(5000));
    let sent = world.tap.take().unwrap();
    world.cuts.clear();
    world.run(ms(1000));
    world.cuts.insert((A, C));
    world.run(ms(5000));

    for (from, to, message) in sent.into_iter().filter(|&(from, to, _)| (from, to) == (B, C)) {
        world.act(to, |core, now| core.handle_message(now, from, message));
    }
    world.run(ms(1000));
    assert_eq!(world.primary(V), Some(A));
}

/// `B` and `C` have agreed to a takeover, `B` has claimed, and its promise has just ended. But records
/// that were held up have meanwhile put `C` ahead of it.
fn after_a_claim_that_cannot_win() -> World {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(100));
    world.isolate(A);
    world.tap = Some(Vec::new());
    world.append(A, V);
    let late = world.tap.take().unwrap();
    world.crash(A);
    world.map_delay = ms(50);
    let before = status(&world, B).promise_expired;
    world.run_until(LEASE_TERM, |world| status(world, B).promise_expired != before);
    world.run(ms(10));
    for (from, to, message) in late.into_iter().filter(|&(_, to, _)| to == C) {
        world.act(to, |core, now| core.handle_message(now, from, message));
    }
    (world.tap, world.map_delay) = (Some(Vec::new()), ms(0));
    world.run_until(ms(100), |world| status(world, B).role == RoleName::Candidate).unwrap();
    assert!(status(&world, C).last > status(&world, B).last);
    let is_bound = |it: VolumeStatus| matches!(it.waiting_for, Some(WaitingFor::Promise(_)));
    world.run_until(LEASE_TERM, |world| !is_bound(status(world, B))).unwrap();
    world
}

#[test]
fn a_claim_that_cannot_win_holds_nobody_up() {
    expect_primary(&mut after_a_claim_that_cannot_win(), &[C], ms(50));
}

#[test]
fn late_copies_of_a_claim_that_was_withdrawn_hold_nobody_up() {
    let mut world = after_a_claim_that_cannot_win();
    let claims = world.tap.take().unwrap();
    let is_claim = |message: &_| format!("{message:?}").contains("RequestVote");
    let (.., claim) = claims.into_iter().find(|(_, to, it)| *to == C && is_claim(it)).unwrap();
    world.is_map_down = true;
    for _ in 0..10 {
        world.run(ms(30));
        world.act(C, |core, now| core.handle_message(now, B, claim.clone()));
    }
    world.is_map_down = false;
    expect_primary(&mut world, &[C], ms(150));
}

#[test]
fn a_claim_that_can_win_is_not_withdrawn_for_a_copy_that_is_further_on() {
    let mut world = running();
    world.cuts.extend([(A, B), (A, C)]);
    world.run(ms(3000));
    // A has more than the others, and hears them, but its disk does not let it win.
    world.node(A).is_disk_hung = true;
    world.run(ms(900));
    world.cuts.clear();
    expect_primary(&mut world, &[B, C], ms(300));
    assert_eq!(world.map[&V].epoch, Epoch(2), "one claim was enough");
}

#[test]
fn a_primary_that_returns_just_as_the_promises_end_costs_no_second_term() {
    for seed in 0..300 {
        let mut world = World::unstarted(seed, Setup { has_drift: true, ..Setup::default() });
        world.write_interval = None;
        world.each(World::start);
        world.weather.delay = ms(10);
        world.run(ms(1000));
        world.cuts.extend([(A, B), (A, C)]);
        world.run(LEASE_TERM.saturating_sub(ms(seed % 150)));
        world.cuts.clear();
        world.run(ms(800));
        assert!(world.primary(V).is_some(), "seed {seed}");
    }
}

#[test]
fn a_map_restored_during_a_claim_is_put_right_by_the_winner() {
    let mut world = running();
    let backup = world.map[&V].clone();
    world.write_interval = None;
    (world.node(B).flush_time, world.node(C).flush_time) = (ms(50), ms(50));
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    world.run_until(ms(3000), |world| status(world, B).role == RoleName::Candidate).unwrap();
    world.restore(backup);
    world.run(ms(3000));
    assert_eq!((world.map[&V].epoch, world.map[&V].primary), (Epoch(2), B));
}

/// TCP delivers what a cut has held back, and each peer's messages arrive on their own connection.
#[test]
fn a_former_primary_does_not_depose_its_successor_on_pre_votes_that_were_held_back() {
    let mut world = running();
    world.tap = Some(Vec::new());
    world.cuts.extend([(B, A), (C, A)]);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(500));
    world.run(ms(300));
    let (epoch, voter) = (world.map[&V].epoch, if world.primary(V) == Some(B) { C } else { B });
    for (from, to, message) in world.tap.take().unwrap() {
        if (from, to) == (voter, A) {
            world.act(A, |core, now| core.handle_message(now, from, message));
        }
    }
    world.run(ms(5));
    world.cuts.clear();
    assert!(longest_stall(&mut world, ms(4000)) < ms(100));
    assert_eq!(world.map[&V].epoch, epoch);
}

#[test]
fn a_former_primary_whose_connections_recover_apart_does_not_depose_its_successor() {
    let mut world = running();
    world.tap = Some(Vec::new());
    world.cuts.extend([(B, A), (C, A)]);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(500));
    world.run(ms(300));
    let (epoch, voter) = (world.map[&V].epoch, if world.primary(V) == Some(B) { C } else { B });
    for (from, to, message) in world.tap.take().unwrap() {
        if (from, to) == (voter, A) {
            world.act(A, |core, now| core.handle_message(now, from, message));
        }
    }
    world.cuts.remove(&(voter, A));
    world.run(ms(200));
    world.cuts.clear();
    world.run(ms(4000));
    assert_eq!(world.map[&V].epoch, epoch, "the successor has been deposed");
}

/// Only the new primary could tell the old one that the election is over, and it stays unheard.
#[test]
fn a_former_primary_that_hears_only_the_voter_again_does_not_stop_the_volume() {
    for late in (0..1200).step_by(40) {
        let mut world = running();
        world.tap = Some(Vec::new());
        world.cuts.extend([(B, A), (C, A)]);
        world.run(ms(2500 + late));
        let voter = if world.map[&V].primary == B { C } else { B };
        for (from, to, message) in world.tap.take().unwrap() {
            if (from, to) == (voter, A) {
                world.act(A, |core, now| core.handle_message(now, from, message));
            }
        }
        world.cuts.remove(&(voter, A));
        let stall = longest_stall(&mut world, ms(4000));
        assert!(stall < ms(1500), "writes stopped for {stall:?}, in round {late}");
    }
}

/// A candidate gives up before a round trip has passed, and the next claim begins the election again.
#[test]
#[should_panic(expected = "the takeover took")]
fn known_bug_a_takeover_on_a_slow_network_needs_only_one_claim() {
    for seed in 0..50 {
        let mut world = World::unstarted(seed, Setup::default());
        world.each(World::start);
        world.run(ms(1000));
        world.weather.delay = ms(400);
        world.run(ms(5000));
        world.crash(A);
        let took = expect_primary(&mut world, &[B, C], ms(60_000));
        let claims = world.map[&V].epoch.0 - 1;
        assert!(claims == 1, "the takeover took {took:?} and {claims} claims");
    }
}

#[test]
fn slow_disks_flush_their_seals_while_the_promises_run_out_and_nobody_wins_sooner() {
    let mut world = running();
    for node in [B, C] {
        world.node(node).flush_time = ms(200);
    }
    world.run(ms(1000));
    world.crash(A);
    world.run(LEASE_TERM.saturating_sub(ms(110)));
    for node in [B, C] {
        assert_eq!(world.sealed(node, V), Epoch(2));
        assert_eq!(status(&world, node).last.epoch, Epoch(1), "node {node} has seen a winner");
    }
    expect_primary(&mut world, &[B, C], ms(450));
}

#[test]
fn a_winner_serves_one_round_trip_after_the_vote_of_a_replica_that_has_its_log() {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(100));
    world.crash(A);
    world.distances.extend([(B, ms(50)), (C, ms(50))]);
    let has_won =
        |world: &mut World| [B, C].iter().any(|&it| status(world, it).last.epoch == Epoch(2));
    world.run_until(2 * LEASE_TERM, has_won).unwrap();
    world.run(ms(220));
    assert!([B, C].iter().any(|&it| world.node(it).serving.contains_key(&V)));
}
