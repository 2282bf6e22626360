//! Catching up, and repairing damage.

use emberfs_types::{Epoch, InodeId};

use super::{
    V, expect_identical_copies, expect_primary, longest_stall, running, running_with, status,
};
use crate::world::{A, B, C, FOUNDERS, Setup, World, ms};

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
    for node in FOUNDERS {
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
