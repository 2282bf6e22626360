//! Nodes that are starved of processor time or far away, and when their volumes move.

use std::time::Duration;

use emberfs_replication::ReplicaStatus;
use emberfs_types::{Epoch, NodeId, Version};

use super::{V, expect_identical_copies, expect_primary, longest_stall, running, status};
use crate::world::{A, B, C, FOUNDERS, World, ms};

const FAR: Duration = ms(50);
const MINUTE: Duration = Duration::from_mins(1);

/// A running cluster at the version that has complaints.
fn finalized() -> World {
    let mut world = running();
    for node in FOUNDERS {
        world.act(node, |core, _| core.set_version(Version::NEWEST));
    }
    world.write_interval = Some(ms(20));
    world
}

/// Lets `nodes` run for a tenth of each period, one after another.
fn starve(world: &mut World, nodes: &[NodeId], period: Duration, span: Duration) {
    let end = world.now + span;
    while world.now < end {
        for tenth in 0..10 {
            for (turn, &node) in nodes.iter().enumerate() {
                if tenth == 3 * turn { world.resume(node) } else { world.pause(node) }
            }
            world.run(period / 10);
        }
    }
    for &node in nodes {
        world.resume(node);
    }
}

fn is_straggler(world: &mut World, node: NodeId) -> bool {
    world.act(node, |core, now| core.status(now).straggler).unwrap()
}

fn as_replica(world: &World, node: NodeId) -> ReplicaStatus {
    let replicas = status(world, world.primary(V).unwrap()).replicas;
    replicas.into_iter().find(|it| it.node == node).unwrap()
}

#[test]
fn a_far_primary_hands_over_once_and_is_reported_until_it_is_near_again() {
    let mut world = finalized();
    world.distances.insert(A, FAR);
    assert!(longest_stall(&mut world, ms(7000)) < ms(600));
    expect_primary(&mut world, &[B, C], Duration::ZERO);
    world.run(2 * MINUTE);
    assert!(longest_stall(&mut world, ms(1000)) < ms(40));
    assert_eq!(world.map[&V].epoch, Epoch(2));
    assert_eq!(FOUNDERS.map(|it| is_straggler(&mut world, it)), [true, false, false]);
    assert!(as_replica(&world, A).straggler);

    world.distances.clear();
    world.run(ms(5000));
    assert!(!is_straggler(&mut world, A) && !as_replica(&world, A).straggler);
    assert!(!as_replica(&world, A).may_lead());
    world.run(MINUTE);
    assert!(as_replica(&world, A).may_lead());
    expect_identical_copies(&mut world);
}

#[test]
fn a_starved_primary_hands_over_whatever_the_period_and_phase_of_its_quota() {
    for (period, phase) in
        [100, 250, 800, 1000].into_iter().flat_map(|it| [0, 25, 50, 75].map(|at| (it, at)))
    {
        let mut world = finalized();
        world.run(ms(phase));
        starve(&mut world, &[A], ms(period), ms(10_000));
        assert_ne!(world.map[&V].primary, A, "a period of {period} ms, from {phase} ms on");
        assert_eq!(world.map[&V].epoch, Epoch(2));
        assert!(is_straggler(&mut world, A));
    }
}

#[test]
fn nothing_moves_if_no_other_copies_would_do_better() {
    let faults: [fn(&mut World); 7] = [
        |world| starve(world, &FOUNDERS, ms(100), MINUTE),
        |world| starve(world, &[A, B], ms(100), MINUTE),
        |world| starve(world, &[B], ms(100), MINUTE),
        |world| world.distances.extend(FOUNDERS.map(|it| (it, FAR))),
        |world| world.distances.extend([(A, FAR), (C, FAR)]),
        |world| world.distances.extend([(A, FAR / 4)]),
        |world| {
            world.crash(C);
            world.distances.insert(A, FAR);
        },
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut world = finalized();
        fault(&mut world);
        world.run(ms(20_000));
        assert_eq!(world.map[&V].epoch, Epoch(1), "fault {number}");
        assert!(!is_straggler(&mut world, A), "fault {number}");
    }
}

#[test]
fn pauses_and_short_spells_move_nothing() {
    let mut world = finalized();
    for _ in 0..10 {
        world.pause(A);
        world.run(ms(1800));
        world.resume(A);
        world.run(ms(2500));
        starve(&mut world, &[A], ms(100), ms(2000));
        world.run(ms(2500));
    }
    assert_eq!(world.map[&V].epoch, Epoch(1));
}

#[test]
fn a_volume_whose_load_slows_every_primary_moves_once_and_then_seldom() {
    let mut world = finalized();
    world.write_interval = Some(ms(200));
    let mut moves_in = |span: Duration| {
        let (before, end) = (world.map[&V].epoch, world.now + span);
        while world.now < end {
            world.distances = [(world.map[&V].primary, FAR)].into();
            world.run(ms(100));
        }
        world.map[&V].epoch.0 - before.0
    };
    assert_eq!(moves_in(5 * MINUTE), 1);
    assert!(moves_in(11 * MINUTE) <= 3);
    assert!(moves_in(15 * MINUTE) <= 3);
}

/// Every primary's flushes are slow. Returns how often the volume moves in half a minute.
fn moves_among_slow_primaries(is_overloaded: bool) -> u64 {
    let mut world = finalized();
    if is_overloaded {
        world.write_interval = Some(Duration::from_micros(200));
        for node in FOUNDERS {
            world.node(node).job_time = ms(10);
        }
    }
    let quick = world.node(A).flush_time;
    for _ in 0..300 {
        let primary = world.map[&V].primary;
        for node in FOUNDERS {
            world.node(node).flush_time = if node == primary { ms(300) } else { quick };
        }
        world.run(ms(100));
    }
    world.map[&V].epoch.0 - 1
}

#[test]
fn a_volume_leaves_a_second_slow_disk_only_if_the_other_copies_keep_up_with_ease() {
    assert_eq!(moves_among_slow_primaries(true), 1);
    assert!(moves_among_slow_primaries(false) > 1);
}

#[test]
fn a_replicas_hiccup_does_not_put_off_a_stragglers_handover() {
    let mut world = finalized();
    world.run(ms(5000));
    world.distances.insert(A, FAR);
    world.run(ms(2000));
    world.pause(C);
    world.run(ms(500));
    world.resume(C);
    expect_primary(&mut world, &[B, C], ms(3500));
}
