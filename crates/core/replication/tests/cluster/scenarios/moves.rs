//! Handing over, and replacing copies.

use emberfs_replication::{Notice, Refusal};
use emberfs_types::{Epoch, InodeId, Journal, LEASE_TERM};

use super::{V, expect_identical_copies, expect_primary, longest_stall, running, status};
use crate::world::{A, B, C, D, E, FOUNDERS, Setup, World, ms};

#[test]
fn a_handover_is_brief_even_to_a_node_that_has_just_restarted() {
    let mut world = running();
    world.crash(C);
    world.start(C);
    world.run(ms(200));
    for (from, to) in [(A, C), (C, B), (B, A)] {
        world.act(from, |core, now| core.hand_over(now, V, to)).unwrap().unwrap();
        assert!(longest_stall(&mut world, ms(300)) < ms(25));
        assert_eq!(world.primary(V), Some(to));
        let (.., promotion) = world.notices.last().unwrap();
        assert!(
            matches!(promotion, Notice::Promoted { previous, planned: true, .. } if *previous == Some(from))
        );
    }
}

#[test]
fn a_handover_to_a_node_that_stops_answering_is_abandoned() {
    let mut world = running();
    world.pause(B);
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    assert_eq!(world.act(A, |core, now| core.hand_over(now, V, C)), Some(Err(Refusal::Busy(B))));
    assert!(longest_stall(&mut world, ms(5000)) < ms(100));
    assert_eq!(world.act(A, |core, _| core.is_handing_over(V)), Some(false));
    assert_eq!(world.primary(V), Some(A));
    let refusal = world.act(A, |core, now| core.hand_over(now, V, B));
    assert_eq!(refusal, Some(Err(Refusal::Unreachable(B))));
}

#[test]
fn a_sound_primary_hands_over_to_a_damaged_replica_only_once_it_is_repaired() {
    let mut world = running();
    world.each(|world, node| world.node(node).disk.store.are_exports_hung = true);
    world.damage(B, V, InodeId(1));
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    assert!(longest_stall(&mut world, ms(5000)) < ms(100));
    assert_eq!(world.map[&V].epoch, Epoch(1));

    world.each(|world, node| world.node(node).disk.store.are_exports_hung = false);
    world.run_until(ms(10_000), |world| status(world, B).damaged_files == 0).unwrap();
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    expect_primary(&mut world, &[B], ms(500));
}

#[test]
fn a_dead_replica_is_replaced_without_a_pause() {
    let mut world = running();
    world.crash(C);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    assert!(longest_stall(&mut world, ms(1500)) < ms(15));
    assert_eq!(world.map[&V].copies, [A, B, D]);

    world.crash(A);
    world.start(C);
    expect_primary(&mut world, &[B, D], LEASE_TERM + ms(100));
    world.start(A);
    world.run(ms(1000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_copy_is_erased_on_its_primarys_word_and_never_on_the_maps() {
    let mut world = running();
    let backup = world.map[&V].clone();
    let is_empty = |world: &mut World, node| world.node(node).disk.store.now[&V].prints.is_empty();
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run(ms(10_000));
    assert!(is_empty(&mut world, C));

    world.crash(A);
    world.crash(B);
    world.store_in_map(backup);
    world.crash(D);
    world.start(D);
    world.run(ms(20_000));
    assert!(!is_empty(&mut world, D));
}

#[test]
fn a_volume_moves_to_nodes_that_hold_no_copy_and_back() {
    let mut world = running();
    for (from, to) in [(A, D), (D, E), (E, C), (C, A)] {
        world.act(from, |core, now| core.hand_over(now, V, to)).unwrap().unwrap();
        assert!(longest_stall(&mut world, ms(2000)) < ms(25));
        assert_eq!(world.primary(V), Some(to));
    }
    expect_identical_copies(&mut world);
}

#[test]
fn a_replacement_is_abandoned_if_the_newcomer_never_answers() {
    let mut world = running();
    world.crash(D);
    world.act(A, |core, now| core.hand_over(now, V, D)).unwrap().unwrap();
    assert!(longest_stall(&mut world, ms(5000)) < ms(15));
    assert_eq!(world.act(A, |core, _| core.is_handing_over(V)), Some(false));
    assert_eq!(world.map[&V].copies, FOUNDERS);
}

#[test]
fn a_newcomer_that_could_not_read_the_map_at_first_is_asked_again() {
    let mut world = running();
    world.is_map_down = true;
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run(ms(2000));
    world.is_map_down = false;
    world.run_until(ms(3000), |world| world.map[&V].copies == [A, B, D]).unwrap();
}

#[test]
fn a_copy_that_does_not_know_it_was_replaced_cannot_take_over() {
    let mut world = running();
    world.isolate(B);
    world.isolate(C);
    world.cuts.retain(|&pair| ![(A, C), (C, A)].contains(&pair));
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(2000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    world.cuts.retain(|&pair| ![(B, C), (C, B)].contains(&pair));
    assert!(longest_stall(&mut world, ms(10_000)) < ms(15));
    assert_eq!((world.map[&V].epoch, world.status(C, V)), (Epoch(1), None));
}

#[test]
fn a_copy_that_has_left_does_not_pin_its_journal() {
    let mut world = running();
    // A, cut off, puts all that it may in its journal, of records that will never commit.
    world.isolate(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(100));
    let primary = world.primary(V).unwrap();
    world.act(primary, |core, now| core.replace_copy(now, V, A, D)).unwrap().unwrap();
    world.run(ms(1000));
    let fill = |world: &mut World| world.act(A, |core, _| core.journal_mut().fill()).unwrap();
    assert!((0.2..0.4).contains(&fill(&mut world)));
    world.cuts.clear();
    world.run(ms(5000));
    assert!(fill(&mut world) == 0.0);
}

#[test]
fn a_lease_that_rests_on_the_outgoing_copy_outlives_its_replacement() {
    for seed in 0..40 {
        let mut world = World::unstarted(seed, Setup::default());
        world.write_interval = None;
        world.each(World::start);
        world.run(ms(1000));
        world.cuts.insert((A, B));
        world.run(ms(5000));
        // With nothing to copy, a newcomer that misses a heartbeat catches up before it promises.
        world.weather.loss = 0.2;
        world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
        world.run_until(ms(3000), |world| world.map[&V].copies == [A, B, D]).unwrap();
        world.crash(A);
        world.weather.loss = 0.0;
        expect_primary(&mut world, &[B, D], LEASE_TERM + ms(500));
    }
}

#[test]
fn a_volume_that_is_removed_from_the_map_falls_silent() {
    let mut world = running();
    super::remove_volume(&mut world, &FOUNDERS);
    world.run(ms(10));
    assert_eq!(world.primary(V), None);
    world.messages = 0;
    world.run(ms(10_000));
    assert_eq!(world.messages, 0);
    for node in FOUNDERS {
        assert_eq!(world.status(node, V), None);
        assert_eq!(world.act(node, |core, _| core.journal_mut().fill()), Some(0.0));
    }
}

#[test]
fn a_newcomer_keeps_its_records_while_a_swap_that_names_it_may_still_land() {
    let mut world = running();
    world.isolate(B);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(1000), |world| world.status(D, V).is_some()).unwrap();
    // The primary reads the map, and dies with its swap on the way.
    world.map_delay = ms(8000);
    world.run(ms(10_000));
    world.crash(A);
    world.crash(C);
    world.map_delay = ms(0);
    world.run(ms(5500));
    assert_eq!(world.map[&V].copies, FOUNDERS);
    world.run_until(ms(3000), |world| world.map[&V].copies == [A, B, D]).unwrap();

    world.cuts.clear();
    expect_primary(&mut world, &[B, D], ms(3000));
}

#[test]
fn copies_that_have_left_do_not_pin_a_journal_that_they_fill() {
    let mut world = super::running_with(Setup { volumes: 4, ..Setup::default() });
    let volumes: Vec<_> = world.map.keys().copied().collect();
    for &volume in &volumes {
        let primary = world.primary(volume).unwrap();
        if primary != A {
            world.act(primary, |core, now| core.hand_over(now, volume, A)).unwrap().unwrap();
            world.run(ms(300));
        }
    }
    world.isolate(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(100));
    world.run(ms(100));
    for &volume in &volumes {
        let primary = world.primary(volume).unwrap();
        world.act(primary, |core, now| core.replace_copy(now, volume, A, D)).unwrap().unwrap();
    }
    world.run(ms(1000));
    let fill = |world: &mut World| world.act(A, |core, _| core.journal_mut().fill()).unwrap();
    assert!(fill(&mut world) > 0.8);
    world.cuts.clear();
    world.run(ms(5000));
    assert!(fill(&mut world) == 0.0);
}

#[test]
fn a_new_copy_catches_up_with_writers_that_are_faster_than_its_first_import() {
    let mut world = running();
    // A chunk of 16 records then takes 125 ms at the limit for new copies, and 25 are written meanwhile.
    world.node(A).disk.store.padding = 4 << 20;
    world.node(B).disk.store.padding = 4 << 20;
    world.run(ms(3000));
    world.crash(C);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(30_000), |world| world.map[&V].copies == [A, B, D]).expect("a new copy");
}

#[test]
fn a_new_copy_is_made_at_full_speed_while_there_is_no_mail() {
    let mut world = running();
    world.node(A).disk.store.padding = 4 << 20;
    world.run(ms(3000));
    world.write_interval = None;
    world.crash(C);
    world.run(ms(3000));
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(1500), |world| world.map[&V].copies == [A, B, D]).expect("a new copy");
    assert!(status(&world, D).bytes_imported > 150 << 20);
}

#[test]
fn a_cancelled_replacement_leaves_nothing_on_the_newcomer_and_can_be_begun_again() {
    let mut world = running();
    world.run(ms(4000));
    world.node(A).disk.store.padding = 1 << 20;
    world.node(D).job_time = ms(100);
    let is_staged = |world: &mut World| {
        world.node(D).disk.store.now.get(&V).is_some_and(|it| it.stored.staged.is_some())
    };
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(2000), is_staged).unwrap();
    world.act(A, |core, _| core.cancel_replacement(V, D));
    world.node(D).job_time = ms(2);
    assert!(longest_stall(&mut world, ms(30_000)) < ms(15));
    assert_eq!(world.map[&V].copies, FOUNDERS);
    assert!(!is_staged(&mut world) && world.node(D).disk.store.now[&V].prints.is_empty());

    world.node(A).disk.store.padding = 0;
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(60_000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    expect_identical_copies(&mut world);
}

#[test]
fn a_busy_primary_leaves_its_full_disk_although_a_round_trip_is_long() {
    let mut world = running();
    world.weather.delay = ms(50);
    world.run(ms(1000));
    world.set_space_low(A, true);
    expect_primary(&mut world, &[B, C], ms(4000));
}
