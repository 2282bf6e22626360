//! Copies that cannot reach their slow disks.

use emberfs_types::{Epoch, Event, Fetch, InodeId, LEASE_TERM, NodeId, Query, StoreEvent};

use super::{
    V, expect_identical_copies, expect_primary, longest_stall, running, running_with, status,
};
use crate::world::{A, B, C, D, Setup, World, ms};

/// A cluster whose first records have left the logs.
fn aged() -> World {
    let mut world = running_with(Setup { log_bytes: 64 << 10, ..Setup::default() });
    world.run(ms(3000));
    assert!(status(&world, A).durable.0 > 0);
    world
}

fn holds_a_copy(world: &mut World, node: NodeId) -> bool {
    !world.node(node).disk.store.now[&V].prints.is_empty()
}

#[test]
fn a_bare_primary_hands_over_to_the_replica_that_is_not_bare() {
    let mut world = aged();
    world.set_bare(B, V, true);
    world.set_bare(A, V, true);
    assert!(longest_stall(&mut world, ms(500)) < ms(25));
    assert_eq!((world.primary(V), world.map[&V].epoch), (Some(C), Epoch(2)));
    assert!(status(&world, C).replicas.iter().all(|it| it.bare && !it.is_in_sync()));
}

#[test]
fn a_lost_node_and_a_dead_disk_together_stop_no_write() {
    let mut world = aged();
    world.crash(C);
    world.set_bare(B, V, true);
    assert!(longest_stall(&mut world, ms(10_000)) < ms(15));
    assert_eq!(world.map[&V].epoch, Epoch(1));
}

#[test]
fn three_bare_copies_stay_as_they_are_until_one_disk_returns() {
    let mut world = aged();
    for node in [A, B, C] {
        world.set_bare(node, V, true);
    }
    assert!(longest_stall(&mut world, ms(5000)) < ms(15));
    assert_eq!(world.map[&V].epoch, Epoch(1));
    world.set_bare(B, V, false);
    expect_primary(&mut world, &[B], ms(500));
}

#[test]
fn replicas_know_that_their_primary_is_bare_for_as_long_as_it_is() {
    let told = |world: &World| [B, C].map(|node| status(world, node).primary_bare);
    for returning in [A, B] {
        let mut world = running();
        for node in [C, B, A] {
            assert_eq!(told(&world), [false; 2]);
            world.set_bare(node, V, true);
            world.run(ms(10));
        }
        for _ in 0..50 {
            assert_eq!(told(&world), [true; 2]);
            world.run(ms(100));
        }
        world.set_bare(returning, V, false);
        world.run(ms(1100));
        assert_eq!(told(&world), [false; 2]);
    }
}

#[test]
fn twelve_busy_disks_move_nothing_but_reads_that_wait_as_long_for_the_main_disk_do() {
    for is_cold in [true, false] {
        let mut world = aged();
        for inode in (0..12 * 25).map(InodeId) {
            world.act(A, |core, now| {
                core.fetch(now, Fetch { volume: V, epoch: Epoch(1), query: Query::Inode(inode) });
                if is_cold {
                    core.handle_event(now, Event::Store(StoreEvent::Deferred(V)));
                }
            });
            world.run(ms(100));
        }
        assert_eq!(world.map[&V].epoch == Epoch(1), is_cold);
    }
}

#[test]
fn a_bare_copy_wins_and_hands_over() {
    let mut world = aged();
    world.set_bare(B, V, true);
    world.isolate(C);
    world.run(ms(10_000));
    world.crash(A);
    world.cuts.clear();
    expect_primary(&mut world, &[C], LEASE_TERM + ms(3000));
    assert!(status(&world, B).bytes_exported > 0, "the log should not have been enough");
    world.start(A);
    world.run(ms(2000));
    expect_identical_copies(&mut world);
}

#[test]
fn only_a_stopping_primary_hands_over_to_a_bare_replica() {
    let mut world = aged();
    world.set_bare(B, V, true);
    world.run(ms(10));
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    assert!(longest_stall(&mut world, ms(5000)) < ms(15));
    assert_eq!(world.primary(V), Some(A));

    assert_eq!(world.act(A, emberfs_replication::Replicator::begin_stopping), Some(vec![(V, C)]));
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    world.run_until(ms(500), |world| world.map[&V].primary == B).unwrap();
}

#[test]
fn no_copy_is_erased_beside_a_bare_one() {
    let mut world = aged();
    world.set_bare(B, V, true);
    world.set_bare(C, V, true);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run(ms(20_000));
    assert_eq!(world.map[&V].copies, [A, B, D]);
    world.set_bare(C, V, false);
    world.run(ms(20_000));
    assert!(holds_a_copy(&mut world, C));

    world.set_bare(B, V, false);
    world.run_until(ms(10_000), |world| !holds_a_copy(world, C)).unwrap();
    expect_identical_copies(&mut world);
}

#[test]
fn a_newcomer_whose_disk_dies_replaces_nobody() {
    let mut world = aged();
    world.set_bare(D, V, true);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(20_000), |world| status(world, A).joining.is_none()).unwrap();
    assert_eq!(world.map[&V].copies, [A, B, C]);
}
