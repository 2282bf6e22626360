//! A busy primary whose replicas are far away sends one of them its records in batches.

use std::time::Duration;

use emberfs_types::{LEASE_TERM, NodeId};

use super::{V, expect_identical_copies, expect_primary, longest_stall, running_with, status};
use crate::world::{A, B, C, Setup, World, ms};

/// A thousand commits a second, with these distances to the replicas.
fn busy(to_b: Duration, to_c: Duration) -> World {
    let mut world = running_with(Setup { log_bytes: 4 << 20, ..Setup::default() });
    world.distances.extend([(B, to_b), (C, to_c)]);
    world.write_interval = Some(ms(1));
    world.run(ms(2000));
    world
}

/// The messages for each hundred commits.
fn cost(world: &mut World) -> usize {
    world.messages = 0;
    world.confirmations.clear();
    world.run(ms(1000));
    100 * world.messages / world.confirmations.len()
}

/// How many records a replica lacks, at the worst moment of a tenth of a second.
fn greatest_lack(world: &mut World, replica: NodeId) -> u64 {
    let lack = |_| {
        world.run(ms(1));
        status(world, A).last.index.0 - status(world, replica).last.index.0
    };
    (0..100).map(lack).max().unwrap()
}

#[test]
fn a_busy_primary_with_far_replicas_pays_for_little_more_than_one() {
    let mut world = busy(ms(2), ms(2));
    assert!(cost(&mut world) < 220);
    assert!(longest_stall(&mut world, ms(1000)) < ms(8));
    assert!(greatest_lack(&mut world, B).max(greatest_lack(&mut world, C)) < 50);
    expect_identical_copies(&mut world);
}

#[test]
fn both_replicas_race_if_they_are_near_or_the_primary_is_not_busy() {
    let mut near = busy(ms(0), ms(0));
    let mut quiet = busy(ms(2), ms(2));
    quiet.write_interval = Some(ms(8));
    quiet.run(ms(1500));
    for replica in [B, C] {
        assert!(greatest_lack(&mut near, replica) <= 2);
        assert!(greatest_lack(&mut quiet, replica) <= 1);
    }
}

#[test]
fn the_slower_replica_trails_even_if_it_was_the_quicker() {
    let mut world = busy(ms(2), ms(4));
    assert!(greatest_lack(&mut world, B) < 5 && greatest_lack(&mut world, C) > 30);
    world.distances.extend([(B, ms(4)), (C, ms(2))]);
    world.run(ms(1000));
    assert!(greatest_lack(&mut world, C) < 5 && greatest_lack(&mut world, B) > 30);
}

#[test]
fn a_copy_that_stalls_delays_commits_only_once_and_briefly() {
    let stalls: [fn(&mut World); 3] = [
        |world| world.pause(B),
        |world| world.node(B).is_disk_hung = true,
        |world| world.node(A).is_disk_hung = true,
    ];
    for stall in stalls {
        let mut world = busy(ms(2), ms(3));
        stall(&mut world);
        assert!(longest_stall(&mut world, ms(30)) < ms(20));
        assert!(longest_stall(&mut world, ms(400)) < ms(10));
    }
}

#[test]
fn a_takeover_beside_a_trailing_replica_is_as_quick_and_loses_nothing() {
    let mut world = busy(ms(2), ms(3));
    world.crash(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(100));
    world.start(A);
    world.run(LEASE_TERM + ms(1000));
    assert!(world.primary(V).is_some());
    expect_identical_copies(&mut world);
}

#[test]
fn a_replica_that_is_always_slow_is_not_probed_for_each_record() {
    let mut world = busy(ms(8), ms(8));
    world.write_interval = Some(ms(35));
    world.run(ms(1500));
    assert!(cost(&mut world) < 420);
}

#[test]
fn a_confirmation_asks_the_trailing_replica_only_if_the_other_is_late() {
    let mut world = busy(ms(2), ms(3));
    let confirm = |world: &mut World| {
        let ticket = world.act(A, |core, _| core.take_ticket(V)).unwrap();
        let is_confirmed =
            |it: &mut World| it.act(A, |core, _| core.is_confirmed(V, ticket)) == Some(true);
        world.run_until(ms(20), is_confirmed).expect("it is confirmed in time");
        world.run(ms(5));
    };
    world.tap = Some(Vec::new());
    (0..50).for_each(|_| confirm(&mut world));
    let sent = world.tap.take().unwrap();
    let to_c = sent.iter().filter(|(from, to, it)| (*from, *to) == (A, C) && !it.is_heartbeat());
    assert!(to_c.count() < 25);
    world.pause(B);
    confirm(&mut world);
}
