//! One fault at a time, with the time that it may cost. All times are virtual.

use std::time::Duration;

use emberfs_replication::{Notice, Refusal, RoleName, VolumeStatus, WaitingFor};
use emberfs_types::{
    Epoch, Index, InodeId, Journal, JournalEntry, NodeId, Position, Record, StoreJob, VolumeId,
};

use crate::disk::print;
use crate::world::{A, B, C, NODES, Setup, World, ms};

const V: VolumeId = VolumeId::ROOT;

/// A cluster that has been taking writes on `A` for a second.
fn running_with(setup: Setup) -> World {
    let mut world = World::unstarted(1, setup);
    world.each(World::start);
    world.run(ms(1000));
    assert_eq!(world.primary(V), Some(A));
    world
}

fn running() -> World {
    running_with(Setup::default())
}

fn status(world: &World, node: NodeId) -> VolumeStatus {
    world.status(node, V).unwrap()
}

/// Runs until `node` has the lease, which must be within `limit`.
#[track_caller]
fn expect_primary(world: &mut World, nodes: &[NodeId], limit: Duration) -> Duration {
    let is_led = |world: &mut World| world.primary(V).is_some_and(|node| nodes.contains(&node));
    world.run_until(limit, is_led).expect("a primary in time")
}

/// Runs for `span`, and returns the longest that any write waited or was held off.
fn longest_stall(world: &mut World, span: Duration) -> Duration {
    world.confirmations.clear();
    let mut previous = world.now;
    world.run(span);
    let stalls = world.confirmations.iter().copied().chain([(world.now, Duration::ZERO)]);
    let stall = |(at, wait): (Duration, Duration)| {
        wait.max(at.saturating_sub(std::mem::replace(&mut previous, at)))
    };
    stalls.map(stall).max().unwrap()
}

#[track_caller]
fn expect_identical_copies(world: &mut World) {
    world.write_interval = None;
    world.run(ms(500));
    for node in NODES {
        assert!(status(world, node).trusted);
        let copy = world.node(node).disk.store.now[&V].clone();
        assert!(copy.damaged.is_empty(), "node {node} is damaged");
        assert!(copy.prints == world.oracles[&V].stream, "node {node} differs");
    }
}

#[test]
fn a_new_volume_starts_at_once_where_the_map_says() {
    let mut world = World::unstarted(1, Setup { volumes: 3, ..Setup::default() });
    world.start(C);
    world.start(B);
    world.run(ms(1000));
    world.start(A);
    world.run(ms(50));
    assert_eq!([0, 1, 2].map(|volume| world.primary(VolumeId(volume))), NODES.map(Some));
}

#[test]
fn a_crash_at_any_moment_of_the_first_start_is_survived() {
    for (victims, step) in
        [&[A][..], &[B], &NODES].into_iter().flat_map(|v| (0..30).map(move |s| (v, s)))
    {
        let mut world = World::unstarted(step, Setup::default());
        world.each(World::start);
        world.run(Duration::from_micros(200 * step));
        for &node in victims {
            world.crash(node);
        }
        for &node in victims {
            world.start(node);
        }
        expect_primary(&mut world, &NODES, ms(5500));
    }
}

#[test]
fn a_commit_costs_one_message_each_way_for_each_replica() {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(500));
    world.messages = 0;
    for _ in 0..100 {
        world.append(A, V);
        world.run(ms(4));
    }
    assert_eq!(world.messages, 400);

    world.run(ms(500));
    world.messages = 0;
    world.run(ms(5000));
    assert_eq!(world.messages, 0, "an idle volume is silent");
}

#[test]
fn nothing_is_confirmed_by_one_copy() {
    let mut world = running();
    world.crash(B);
    world.crash(C);
    world.run(ms(10));
    world.confirmations.clear();
    world.run(ms(6000));
    assert!(world.confirmations.is_empty());
    assert_eq!(world.primary(V), None);

    world.start(B);
    expect_primary(&mut world, &[A], ms(300));
    world.run(ms(300));
    assert!(!world.confirmations.is_empty());
    assert_eq!(status(&world, A).epoch, Epoch(1), "the primary was never replaced");
}

#[test]
fn a_dead_primary_is_replaced_just_after_its_lease_ends() {
    let mut world = running_with(Setup { volumes: 30, log_bytes: 1 << 20, ..Setup::default() });
    let lease_left = status(&world, A).lease_left;
    world.crash(A);
    let all_are_led = |world: &mut World| world.map.keys().all(|&v| world.primary(v).is_some());
    let outage = world.run_until(ms(4600), all_are_led).unwrap();
    assert!(outage < lease_left + ms(100), "{outage:?} after a lease of {lease_left:?}");
    assert_eq!(world.map[&V].epoch, Epoch(2), "one claim was enough");
    let (.., promotion) = world.notices.last().unwrap();
    assert!(matches!(promotion, Notice::Promoted { previous: Some(A), planned: false, .. }));
}

#[test]
fn the_replica_with_more_records_takes_over() {
    let mut world = running();
    world.cuts.insert((A, B));
    world.run(ms(2000));
    world.crash(A);
    expect_primary(&mut world, &[C], ms(4600));
    world.start(A);
    world.cuts.clear();
    world.run(ms(1000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_primary_that_cannot_hear_is_replaced() {
    let mut world = running();
    world.cuts.extend([(B, A), (C, A)]);
    expect_primary(&mut world, &[B, C], ms(4900));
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
fn a_frozen_replica_does_not_slow_writers_even_with_a_full_journal() {
    let mut world = running();
    world.node(B).job_time = ms(400);
    world.run(ms(1000));
    world.pause(B);
    world.run(ms(25));
    assert!(status(&world, A).pressure == 0.0);
    assert!(longest_stall(&mut world, ms(3000)) < ms(15));
    assert!(status(&world, A).replicas[0].degraded);
}

#[test]
fn writers_settle_at_the_speed_of_digestion() {
    let mut world = running();
    world.write_interval = Some(Duration::from_micros(200));
    for node in NODES {
        world.node(node).job_time = ms(10);
    }
    world.run(ms(1000));
    let mut pressures = Vec::new();
    for _ in 0..200 {
        world.run(ms(10));
        pressures.push(status(&world, A).pressure);
    }
    assert!(pressures.iter().any(|&pressure| pressure > 0.3));
    assert!(status(&world, A).replicas.iter().all(|replica| !replica.degraded));
    expect_identical_copies(&mut world);
}

#[test]
fn a_primary_that_wakes_is_deposed_and_rejoins_trusted() {
    let mut world = running();
    world.pause(A);
    expect_primary(&mut world, &[B, C], ms(4600));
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
fn a_short_absence_is_made_up_from_the_log_and_a_long_one_from_a_snapshot() {
    for (absence, imports) in [(500, false), (5000, true)] {
        let mut world = running();
        world.crash(C);
        world.run(ms(absence));
        world.start(C);
        assert!(longest_stall(&mut world, ms(1500)) < ms(15));
        assert_eq!(status(&world, C).bytes_imported > 0, imports);
        expect_identical_copies(&mut world);
        assert_eq!(world.node(A).disk.store.open_exports(), 0);
    }
}

#[test]
fn history_is_kept_only_for_a_copy_that_needs_it_and_within_its_bound() {
    let mut world = running();
    let history = |world: &mut World| world.act(A, |core, now| core.status(now).history_bytes);
    assert!(history(&mut world).unwrap() < 2000);
    world.crash(C);
    world.run(ms(10_000));
    assert!((60 << 10..=64 << 10).contains(&history(&mut world).unwrap()));
}

#[test]
fn a_power_cut_costs_one_term_even_with_a_disk_gone() {
    for lost in [None, Some(A), Some(B)] {
        let mut world = running();
        world.each(World::crash);
        if let Some(node) = lost {
            world.replace_disk(node, world.empty_disk());
        }
        world.each(World::start);
        assert!(expect_primary(&mut world, &NODES, ms(4600)) >= ms(4500));
        world.run(ms(1000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn an_empty_disk_does_not_help_a_stale_copy_to_win() {
    let mut world = running();
    world.isolate(C);
    world.run(ms(500));
    world.crash(A);
    world.replace_disk(B, world.empty_disk());
    world.cuts.clear();
    world.start(B);
    world.run(ms(20_000));
    assert_eq!(world.primary(V), None);
    assert_eq!(status(&world, C).waiting_for, Some(WaitingFor::Copies(vec![A])));

    world.start(A);
    expect_primary(&mut world, &[A], ms(5000));
    world.run(ms(1000));
    expect_identical_copies(&mut world);
}

#[test]
fn recovery_goes_on_without_a_node_that_either_survivor_is_told_is_gone() {
    for told in [B, C] {
        let mut world = running();
        world.each(World::crash);
        world.start(B);
        world.start(C);
        world.run(ms(10_000));
        assert_eq!(world.primary(V), None);
        world.act(told, |core, now| core.give_up_on(now, A));
        expect_primary(&mut world, &[B, C], ms(500));
    }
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
fn three_copies_with_different_damage_repair_each_other() {
    let mut world = running();
    for (node, files) in [(A, [1, 2]), (B, [2, 3]), (C, [3, 1])] {
        for file in files {
            world.damage(node, V, InodeId(file));
        }
    }
    assert!(longest_stall(&mut world, ms(5000)) < ms(50));
    expect_identical_copies(&mut world);
}

#[test]
fn a_file_damaged_everywhere_does_not_stop_the_rest() {
    let mut world = running();
    for node in NODES {
        world.damage(node, V, InodeId(1));
    }
    assert!(longest_stall(&mut world, ms(20_000)) < ms(50));
    assert_eq!(world.map[&V].epoch, Epoch(1));
}

#[test]
fn a_half_imported_copy_passes_on_the_records_that_only_it_has() {
    let mut world = running_with(Setup { log_bytes: 1 << 20, ..Setup::default() });
    world.isolate(C);
    world.node(B).job_time = ms(300);
    world.run(ms(1000));
    world.damage(B, V, InodeId(1));
    world.run_until(ms(3000), |world| status(world, B).incomplete).unwrap();
    world.crash(A);
    world.node(B).job_time = ms(2);
    world.cuts.clear();

    expect_primary(&mut world, &[B, C], ms(6000));
    world.start(A);
    world.run(ms(3000));
    expect_identical_copies(&mut world);
}

fn record(epoch: u64, index: u64, len: usize) -> Record {
    let position = Position { epoch: Epoch(epoch), index: Index(index) };
    Record { position, body: vec![1; len].into() }
}

/// Puts these records in the journal of a node that is down, as if by some earlier history.
fn lay_down(world: &mut World, node: NodeId, records: impl IntoIterator<Item = Record>) {
    let journal = &mut world.node(node).disk.journal;
    for record in records {
        journal.append(V, &JournalEntry::Record(record)).unwrap();
    }
    journal.flush(journal.written);
}

#[test]
fn journals_too_full_for_an_opening_recover_from_a_power_cut() {
    let mut world = World::unstarted(1, Setup::default());
    world.map.get_mut(&V).unwrap().epoch = Epoch(1);
    for node in NODES {
        lay_down(&mut world, node, (1..=64).map(|index| record(1, index, 960)));
        world.start(node);
    }
    expect_primary(&mut world, &NODES, ms(4700));
    expect_identical_copies(&mut world);
}

#[test]
fn an_old_disk_cannot_bring_back_a_rival_to_a_committed_record() {
    let mut world = World::unstarted(1, Setup::default());
    world.map.get_mut(&V).unwrap().epoch = Epoch(3);
    let stream: Vec<_> = (1..=5).map(|index| record(1, index, 8)).collect();
    for record in &stream {
        world.oracles.get_mut(&V).unwrap().witness(print(record));
    }
    lay_down(&mut world, A, stream[..3].iter().cloned().chain([record(2, 4, 8)]));
    for node in [B, C] {
        world.node(node).disk.store.run(StoreJob::Digest(V, stream.clone()));
    }
    world.each(World::start);
    expect_primary(&mut world, &[B, C], ms(5000));
    expect_identical_copies(&mut world);
}
