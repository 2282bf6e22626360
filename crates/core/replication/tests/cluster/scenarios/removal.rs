//! Removing a volume, and entries of the map that only pretend to.

use emberfs_types::{Epoch, Journal, LEASE_TERM, MembershipVersion, NodeId, Placement};

use super::{V, expect_identical_copies, expect_primary, running};
use crate::world::{A, B, C, D, E, FOUNDERS, World, ms};

/// Writes a removal to the map alone, with another path.
fn forge_removal(world: &mut World, epoch: u64) {
    let (epoch, path) = (Epoch(epoch), "/elsewhere".into());
    // Otherwise the world would check that the entry names two copies with every record.
    let had_lost_a_disk = std::mem::replace(&mut world.has_lost_a_disk, true);
    world.store_in_map(Placement { epoch, path, copies: Vec::new(), ..world.map[&V].clone() });
    world.has_lost_a_disk = had_lost_a_disk;
}

fn order_removal(world: &mut World, node: NodeId) {
    world.has_lost_a_disk = true;
    world.act(node, |core, now| core.remove_volume(now, V)).unwrap();
}

#[track_caller]
fn expect_corrected(world: &mut World, true_entry: &Placement) {
    expect_primary(world, &FOUNDERS, LEASE_TERM * 2);
    world.run(ms(500));
    let entry = &world.map[&V];
    assert_eq!((&entry.copies, &entry.path), (&true_entry.copies, &true_entry.path));
    expect_identical_copies(world);
}

#[track_caller]
fn expect_erased(world: &mut World) {
    world.run(ms(10_000));
    assert!(world.map[&V].is_removed());
    for node in FOUNDERS {
        assert_eq!(world.status(node, V), None);
        assert_eq!(world.act(node, |core, _| core.journal_mut().fill()), Some(0.0));
    }
    world.messages = 0;
    world.run(ms(10_000));
    assert_eq!(world.messages, 0);
}

#[test]
fn a_removal_that_only_the_map_shows_is_reported_and_corrected() {
    for epoch in [1, 2, 1000] {
        let mut world = running();
        let entry = world.map[&V].clone();
        forge_removal(&mut world, epoch);
        world.run(ms(100));
        assert!(
            FOUNDERS.iter().all(|&it| world.status(it, V).is_some_and(|it| it.falsely_removed))
        );
        expect_corrected(&mut world, &entry);
        assert!(world.map[&V].epoch > Epoch(epoch));
    }
}

#[test]
fn a_removal_that_is_forged_while_every_node_is_down_erases_nothing() {
    let mut world = running();
    let entry = world.map[&V].clone();
    world.each(World::crash);
    forge_removal(&mut world, 2);
    world.each(World::start);
    expect_corrected(&mut world, &entry);
}

#[test]
fn a_node_with_an_empty_disk_does_not_pass_a_forged_removal_on() {
    let mut world = running();
    let entry = world.map[&V].clone();
    world.crash(C);
    world.replace_disk(C, world.empty_disk());
    forge_removal(&mut world, 2);
    world.start(C);
    world.run(ms(100));
    expect_primary(&mut world, &[A, B], LEASE_TERM * 2);
    world.run(ms(5000));
    expect_corrected(&mut world, &entry);
}

#[test]
fn a_path_that_is_changed_in_the_map_is_corrected() {
    let mut world = running();
    let entry = world.map[&V].clone();
    world.store_in_map(Placement { path: "/elsewhere".into(), ..entry.clone() });
    expect_corrected(&mut world, &entry);
}

/// Writes a later membership to the map alone.
fn forge_copies(world: &mut World, copies: &[NodeId]) {
    let (epoch, copies) = (Epoch(5), copies.to_vec());
    let version = MembershipVersion { epoch, step: 0 };
    let had_lost_a_disk = std::mem::replace(&mut world.has_lost_a_disk, true);
    world.store_in_map(Placement { epoch, version, copies, ..world.map[&V].clone() });
    world.has_lost_a_disk = had_lost_a_disk;
}

#[test]
fn copies_that_only_the_map_names_are_corrected() {
    for copies in [&[A][..], &[D], &[A, A, A], &[A, B, C, D], &[A, B, D], &[A, D, E]] {
        let mut world = running();
        let entry = world.map[&V].clone();
        forge_copies(&mut world, copies);
        world.run(ms(100));
        expect_corrected(&mut world, &entry);
    }
}

#[test]
fn copies_that_are_forged_one_at_a_time_within_an_epoch_are_corrected() {
    let mut world = running();
    let entry = world.map[&V].clone();
    for (step, copies) in (10..).zip([[A, B, D], [A, D, E]]) {
        let version = MembershipVersion { epoch: entry.epoch, step };
        world.has_lost_a_disk = true;
        world.store_in_map(Placement { version, copies: copies.into(), ..entry.clone() });
        world.run(ms(50));
    }
    expect_corrected(&mut world, &entry);
    world.run(ms(2000));
    assert!(world.map[&V].version.epoch > entry.epoch);
    assert_eq!([D, E].map(|node| world.status(node, V)), [None, None]);
    world.each(World::crash);
    world.each(World::start);
    expect_corrected(&mut world, &entry);
}

#[test]
#[should_panic(expected = "a primary in time")]
fn known_bug_copies_that_are_forged_while_the_nodes_are_down_stop_the_volume() {
    let mut world = running();
    world.each(World::crash);
    forge_copies(&mut world, &[A, D, E]);
    world.has_lost_a_disk = true;
    world.each(World::start);
    expect_primary(&mut world, &FOUNDERS, ms(20_000));
}

#[test]
fn at_version_1_an_entry_that_names_one_copy_does_not_have_the_others_erased() {
    let mut world = super::running();
    world.write_interval = None;
    world.run(ms(2000));
    world.has_lost_a_disk = true;
    forge_copies(&mut world, &[A]);
    world.run(ms(20_000));
    for node in [B, C] {
        assert!(!world.node(node).disk.store.now[&V].prints.is_empty());
    }
}

#[test]
fn an_order_that_reaches_one_copy_removes_them_all() {
    for node in FOUNDERS {
        let mut world = running();
        order_removal(&mut world, node);
        expect_erased(&mut world);
    }
}

#[test]
fn a_copy_that_was_away_learns_of_an_ordered_removal_although_the_map_is_restored() {
    let mut world = running();
    let backup = world.map[&V].clone();
    world.crash(C);
    order_removal(&mut world, A);
    order_removal(&mut world, B);
    world.run(ms(1000));
    world.each(World::crash);
    world.restore(backup);
    world.each(World::start);
    expect_erased(&mut world);
}
