//! Daemons that restart while their supervisors keep the restart proof (R13).

use emberfs_types::LEASE_TERM;

use super::{V, expect_identical_copies, expect_primary, longest_stall, running, status};
use crate::world::{A, B, C, World, ms};

#[track_caller]
fn expect_no_primary(world: &mut World) {
    assert_eq!(world.run_until(ms(20_000), |world| world.primary(V).is_some()), None);
}

#[test]
fn daemons_that_restart_beside_a_dead_node_cost_one_term() {
    for victims in [&[A][..], &[B], &[A, B]] {
        let mut world = running();
        world.crash(C);
        for pause in [ms(0), ms(5000), ms(0)] {
            world.run(pause);
            for &node in victims {
                world.kill_daemon(node);
                world.start(node);
            }
        }
        expect_primary(&mut world, &[A, B], LEASE_TERM + ms(200));
        world.run(ms(100));
        assert!(longest_stall(&mut world, ms(5000)) < ms(100));
        world.start(C);
        world.run(ms(2000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_restarted_daemon_follows_its_primary_while_the_map_is_down() {
    let mut world = running();
    world.is_map_down = true;
    world.crash(C);
    world.kill_daemon(B);
    world.run(ms(10_000));
    world.start(B);
    expect_primary(&mut world, &[A], ms(500));
    world.run(ms(100));
    assert!(longest_stall(&mut world, ms(5000)) < ms(100));
}

#[test]
fn a_copy_that_had_not_caught_up_gains_nothing_by_a_restart() {
    let mut world = running();
    let old = world.image(B);
    world.isolate(C);
    world.run(ms(500));
    world.crash(A);
    world.replace_disk(B, old);
    world.cuts.clear();
    for _ in 0..2 {
        world.start(B);
        expect_no_primary(&mut world);
        world.kill_daemon(B);
    }
}

#[test]
fn a_shared_area_that_has_gone_back_voids_the_proof() {
    let mut world = running();
    world.run(ms(5000));
    let old = world.image(B).store;
    world.isolate(C);
    world.run(ms(5000));
    world.crash(A);
    world.run(ms(10_000));
    world.replace_store(B, old);
    world.cuts.clear();
    world.start(B);
    assert!(!status(&world, B).trusted);
    expect_no_primary(&mut world);
}

/// The journal notes a checkpoint only later, so here nothing but the proof knows of it.
#[test]
fn a_shared_area_that_has_lost_what_bypassed_the_journal_voids_the_proof() {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(10_000));
    let (old, known) = (world.image(B), status(&world, A).committed);
    world.isolate(C);
    world.set_jammed(B, true);
    world.write_interval = Some(ms(5));
    world.run_until(ms(2000), |world| status(world, A).committed > known).unwrap();
    world.crash(A);
    world.replace_store(B, old.store);
    // The note was not flushed.
    world.node(B).disk.journal.durable = old.journal.durable;
    world.set_jammed(B, false);
    world.cuts.clear();
    world.start(B);
    expect_no_primary(&mut world);
}
