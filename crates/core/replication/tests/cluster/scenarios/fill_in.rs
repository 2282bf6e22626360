//! Making a thin copy a full one where it sits. A leads, B is absent, and D is thin.

use std::time::Duration;

use emberfs_replication::{FillIn, Refusal};
use emberfs_types::{Event, Index, InodeId, LEASE_TERM, SpaceLevel, StoreEvent, Version};

use super::thin::{is_erased, replace, with_thin_copy, with_thin_copy_at};
use super::{V, expect_identical_copies, status};
use crate::world::{A, B, C, D, E, FOUNDERS, World, ms};

/// Repeats the order, as a planner does, until the seat is a full one. Returns whether that was within `limit`.
fn fill_in(world: &mut World, limit: Duration) -> bool {
    let end = world.now + limit;
    while world.now < end {
        if let Some(primary) = world.primary(V) {
            if status(world, primary).thin_seat.is_none() {
                assert_eq!(world.node(D).disk.store.durable[&V].stored.horizon, Index(0));
                return true;
            }
            world.act(primary, |core, now| core.fill_in(now, V));
        }
        world.run(ms(200));
    }
    false
}

fn report_space(world: &mut World, level: SpaceLevel) {
    world.act(D, |core, now| core.handle_event(now, Event::Store(StoreEvent::Space(level))));
}

/// D has some of its old bytes, and needs many seconds for the rest.
fn amid_fill_in() -> World {
    let mut world = with_thin_copy();
    world.node(D).disk.store.backfills_singly = true;
    assert!(!fill_in(&mut world, ms(1500)));
    assert!(!world.node(D).disk.store.now[&V].backfilled.is_empty());
    assert_eq!(status(&world, A).fill_in, Some(FillIn::Fetching));
    world
}

#[test]
fn writes_go_on_and_the_fill_in_ends_if_either_full_copy_dies_meanwhile() {
    for (victim, limit) in [(C, ms(15)), (A, LEASE_TERM + ms(200))] {
        let mut world = amid_fill_in();
        let mut previous = world.now;
        world.confirmations.clear();
        world.crash(victim);
        assert!(fill_in(&mut world, ms(60_000)));
        for at in world.confirmations.iter().map(|it| it.0).chain([world.now]) {
            assert!(at < std::mem::replace(&mut previous, at) + limit, "a stall before {at:?}");
        }
    }
}

#[test]
fn no_second_seat_is_lent_during_a_fill_in() {
    let mut world = amid_fill_in();
    world.node(D).job_time = ms(60_000);
    for _ in 0..50 {
        world.act(A, |core, now| core.lend_seat(now, V, C, E, None));
        assert!(!fill_in(&mut world, ms(200)));
    }
    assert_eq!(world.map[&V].copies, [A, D, C]);
}

#[test]
fn the_owner_is_kept_and_can_take_its_seat_back_during_a_fill_in() {
    let mut world = amid_fill_in();
    world.start(B);
    assert!(!fill_in(&mut world, ms(3000)));
    assert_eq!(status(&world, A).thin_seat.map(|it| it.owner), Some(B));
    assert!(!is_erased(&mut world, B));
    replace(&mut world, D, B);
    world.run(ms(15_000));
    assert_eq!(world.map[&V].copies, FOUNDERS);
    assert!(is_erased(&mut world, D));
    expect_identical_copies(&mut world);
}

#[test]
fn a_fill_in_goes_on_from_where_a_loss_of_power_left_it() {
    let mut world = amid_fill_in();
    assert!(!fill_in(&mut world, ms(2000)));
    world.crash(D);
    assert!(!world.node(D).disk.store.now[&V].backfilled.is_empty());
    world.start(D);
    assert!(fill_in(&mut world, ms(60_000)));
    expect_identical_copies(&mut world);
}

#[test]
fn a_fill_in_stops_once_it_is_no_longer_ordered() {
    let mut world = amid_fill_in();
    world.run(ms(6000));
    let fetched = status(&world, D).bytes_imported;
    world.run(ms(30_000));
    assert_eq!((status(&world, D).bytes_imported, status(&world, A).fill_in), (fetched, None));
    assert!(status(&world, A).thin_seat.is_some());
}

#[test]
fn a_fill_in_waits_for_room_and_says_so() {
    let mut world = amid_fill_in();
    report_space(&mut world, SpaceLevel::Low);
    assert!(!fill_in(&mut world, ms(30_000)));
    assert_eq!(status(&world, A).fill_in, Some(FillIn::NoRoom));
    report_space(&mut world, SpaceLevel::Ample);
    assert!(fill_in(&mut world, ms(60_000)));
}

#[test]
fn old_bytes_come_from_whichever_copy_has_them_and_as_damage_if_none_has() {
    let mut world = with_thin_copy();
    let (mendable, lost) = (InodeId(7), InodeId(300));
    for (node, file) in [(C, mendable), (A, lost), (C, lost)] {
        // Nobody has noticed it, so no repair comes first.
        world.node(node).disk.store.now.get_mut(&V).unwrap().damaged.insert(file);
    }
    assert!(fill_in(&mut world, ms(10_000)));
    assert!(world.node(D).disk.store.now[&V].damaged.iter().eq([&lost]));
    world.start(B);
    world.run(ms(20_000));
    assert!(!is_erased(&mut world, B), "it has the last sound version");
}

#[test]
fn a_bare_copy_is_not_taken_to_lack_the_old_bytes() {
    let mut world = with_thin_copy();
    world.node(A).disk.store.now.get_mut(&V).unwrap().damaged.insert(InodeId(7));
    world.node(C).disk.store.bare.insert(V, Index(100));
    assert!(!fill_in(&mut world, ms(10_000)));
    world.node(C).disk.store.bare.clear();
    assert!(fill_in(&mut world, ms(10_000)));
    assert!(world.node(D).disk.store.now[&V].damaged.is_empty());
}

#[test]
fn before_version_6_no_fill_in_begins_while_a_full_copy_is_away() {
    let mut world = with_thin_copy_at(Version::V5);
    world.crash(C);
    world.run(ms(1000));
    assert_eq!(world.act(A, |core, now| core.fill_in(now, V)), Some(Err(Refusal::Busy(D))));
}

#[test]
fn a_copy_that_must_import_everything_again_does_not_stage_it_all_on_a_disk_that_is_low() {
    let mut world = with_thin_copy_at(Version::V5);
    world.node(D).job_time = ms(20);
    world.act(A, |core, now| core.fill_in(now, V)).unwrap().unwrap();
    world.run(ms(200));
    assert!(status(&world, D).importing_from.is_some() && !status(&world, D).incomplete);
    report_space(&mut world, SpaceLevel::Low);
    world.run_until(ms(200), |world| status(world, D).incomplete).unwrap();
    report_space(&mut world, SpaceLevel::Ample);
    world.node(D).job_time = ms(1);
    world.run(ms(10_000));
    expect_identical_copies(&mut world);
}
