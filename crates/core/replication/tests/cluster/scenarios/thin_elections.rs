//! Elections beside a thin copy. A leads, B is absent, C is the other full copy, and D is thin.

use std::time::Duration;

use emberfs_replication::{Notice, Replicator, RoleName, WINDOW};
use emberfs_types::{Epoch, LEASE_TERM, NodeId};

use super::thin::{lend, with_thin_copy};
use super::{V, expect_identical_copies, expect_primary, status};
use crate::world::{A, B, C, D, Setup, World, ms};

/// Runs until C serves, which must be within `limit`. Returns whether D has stood for election meanwhile.
#[track_caller]
fn has_thin_copy_stood(world: &mut World, limit: Duration) -> bool {
    let (mut has_stood, began) = (false, world.now);
    let is_served = |world: &mut World| {
        has_stood |= status(world, D).role == RoleName::Candidate;
        world.primary(V) == Some(C)
    };
    assert!(world.run_until(limit, is_served).is_some(), "no primary {limit:?} after {began:?}");
    has_stood
}

/// Whom C has succeeded, and whether that was planned.
fn succession(world: &World) -> (Option<NodeId>, bool) {
    let of_c = |(_, node, notice): &(_, NodeId, Notice)| match *notice {
        Notice::Promoted { previous, planned, .. } if *node == C => Some((previous, planned)),
        _ => None,
    };
    world.notices.iter().rev().find_map(of_c).unwrap()
}

/// A dies, and what it wrote in its last `span` has reached only D.
fn lose_primary_with_c_behind(world: &mut World, span: Duration) {
    world.cuts.insert((A, C));
    world.run(span);
    world.crash(A);
    world.cuts.clear();
    world.run(ms(200));
    assert!(status(world, C).last < status(world, D).last);
}

#[test]
fn a_stopping_primary_is_followed_by_a_full_copy_that_is_far_or_cannot_reach_the_map() {
    for (distance, is_cut_off) in [(0, true), (10, true), (120, false), (120, true)] {
        let mut world = with_thin_copy();
        world.distances.insert(C, ms(distance));
        world.run(ms(1000));
        if is_cut_off {
            world.map_cuts.insert(C);
        }
        world.act(A, Replicator::begin_stopping);
        world.act(A, |core, now| core.hand_over(now, V, C)).unwrap().unwrap();
        assert!(!has_thin_copy_stood(&mut world, ms(3000)), "{distance} ms");
        assert_eq!((world.map[&V].epoch, succession(&world)), (Epoch(2), (Some(A), true)));
    }
}

#[test]
fn a_thin_copy_claims_the_epoch_for_a_full_one_that_cannot_reach_the_map() {
    for lag in [None, Some(ms(150))] {
        let mut world = with_thin_copy();
        world.map_cuts.insert(C);
        match lag {
            Some(span) => lose_primary_with_c_behind(&mut world, span),
            None => world.crash(A),
        }
        assert!(!has_thin_copy_stood(&mut world, LEASE_TERM + ms(500)));
        assert_eq!((world.map[&V].epoch, succession(&world)), (Epoch(2), (Some(A), false)));
    }
}

#[test]
fn a_thin_copy_hands_the_last_records_to_the_full_one_before_the_election() {
    for (distance, loss) in [(0, 0.0), (50, 0.0), (0, 0.1)] {
        let mut world = with_thin_copy();
        world.distances.insert(C, ms(distance));
        world.run(ms(1000));
        lose_primary_with_c_behind(&mut world, ms(150));
        let last = status(&world, D).last;
        world.weather.loss = loss;
        assert!(!has_thin_copy_stood(&mut world, LEASE_TERM + ms(1000)), "{distance} ms, {loss}");
        assert_eq!(succession(&world), (Some(A), false));
        assert_eq!(world.oracles[&V].stream[last.index.0 as usize - 1].0, last);
        world.weather.loss = 0.0;
        world.start(A);
        world.run(ms(5000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_window_of_records_is_handed_on_and_a_longer_log_is_shipped_by_the_thin_copy_itself() {
    let record_bytes = 64 << 10;
    for (records, must_lead) in [(WINDOW / record_bytes - 2, false), (WINDOW / record_bytes, true)]
    {
        let setup =
            Setup { log_bytes: 64 << 20, record_bytes: record_bytes as usize, ..Setup::default() };
        let mut world = World::unstarted(1, setup);
        (world.version, world.write_interval) = (emberfs_types::Version::NEWEST, None);
        world.each(World::start);
        world.run(ms(4000));
        world.crash(B);
        lend(&mut world, B, D);
        world.run(ms(1000));
        world.cuts.insert((A, C));
        (0..records).for_each(|_| world.append(A, V));
        lose_primary_with_c_behind(&mut world, ms(150));
        assert_eq!(has_thin_copy_stood(&mut world, LEASE_TERM + ms(500)), must_lead);
    }
}

#[test]
fn a_thin_copy_that_had_to_lead_hands_over_to_a_far_copy_beside_a_slow_map() {
    for map_delay in (200..600).step_by(25) {
        let mut world = with_thin_copy();
        world.isolate(C);
        world.run(ms(10_000));
        world.crash(A);
        world.cuts.clear();
        world.distances.insert(C, ms(50));
        world.map_delay = ms(map_delay);
        assert!(has_thin_copy_stood(&mut world, ms(10_000)));
    }
}

#[test]
fn a_thin_copy_leads_if_the_full_ones_need_each_others_votes_and_cannot_meet() {
    let mut world = with_thin_copy();
    world.write_interval = None;
    world.run(ms(500));
    world.each(World::crash);
    world.cuts.extend([(A, C), (C, A)]);
    for node in [A, C, D] {
        world.start(node);
    }
    expect_primary(&mut world, &[A, C], ms(15_000));
}

#[test]
fn a_thin_copy_claims_again_if_a_cut_has_wasted_its_claim() {
    for span in [200, 700, 1000, 2000, 8000] {
        let mut world = with_thin_copy();
        world.map_cuts.insert(C);
        world.crash(A);
        let is_claimed = |world: &mut World| world.map[&V].primary == C;
        assert!(world.run_until(LEASE_TERM + ms(500), is_claimed).is_some());
        world.cuts.insert((C, D));
        world.run(ms(span));
        world.cuts.clear();
        expect_primary(&mut world, &[C], ms(5000));
    }
}

/// How many epochs the latest primary has skipped, and whom it takes for failed.
fn skipped(world: &World) -> (u8, Option<NodeId>) {
    let of_any = |(.., notice): &(_, _, Notice)| match *notice {
        Notice::Promoted { previous, planned: false, unserved_epochs, .. } => {
            Some((unserved_epochs, previous))
        }
        _ => None,
    };
    world.notices.iter().rev().find_map(of_any).unwrap()
}

/// A dies while C is too far behind for a relay.
fn with_only_the_thin_copy_fit_to_win() -> World {
    let mut world = with_thin_copy();
    world.isolate(C);
    world.run(ms(10_000));
    world.crash(A);
    world.cuts.clear();
    world
}

#[test]
fn the_successor_of_a_thin_copy_knows_which_primary_has_failed() {
    let mut world = with_only_the_thin_copy_fit_to_win();
    assert!(has_thin_copy_stood(&mut world, ms(10_000)));
    assert_eq!(skipped(&world), (1, Some(A)));
}

#[test]
fn an_epoch_in_which_a_thin_copy_led_is_skipped_although_it_never_handed_over() {
    let mut world = with_only_the_thin_copy_fit_to_win();
    world.run_until(ms(20_000), |world| status(world, C).last.epoch == Epoch(2)).unwrap();
    world.crash(D);
    world.run(ms(100));
    assert_eq!(world.map[&V].epoch, Epoch(2));
    world.start(A);
    world.start(D);
    expect_primary(&mut world, &[A, C], ms(20_000));
    assert_eq!(skipped(&world), (1, Some(A)));
}

#[test]
fn each_epoch_of_a_thin_copy_that_has_left_a_record_is_skipped() {
    for (first_lasts, epochs) in [(ms(0), 1), (ms(50), 2)] {
        let mut world = with_only_the_thin_copy_fit_to_win();
        // C cannot catch up before the thin copy's daemon has restarted, and won again.
        world.node(D).disk.store.are_exports_hung = true;
        world.run_until(ms(20_000), |world| status(world, C).primary == Some(D)).unwrap();
        world.run(first_lasts);
        world.kill_daemon(D);
        world.node(D).disk.store.are_exports_hung = false;
        world.start(D);
        expect_primary(&mut world, &[C], ms(20_000));
        assert_eq!(skipped(&world), (epochs, Some(A)));
    }
}
