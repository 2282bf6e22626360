//! Rebuilds that are interrupted.

use emberfs_types::{Event, NodeId, StoreEvent};

use super::{V, expect_primary, running, status};
use crate::world::{A, B, C, D, E, World, ms};

fn replace(world: &mut World, primary: NodeId) {
    world.act(primary, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
}

fn finish(world: &mut World) {
    world.run_until(ms(600_000), |world| world.map[&V].copies.contains(&D)).expect("it joins");
}

fn begun() -> World {
    let mut world = running();
    world.run(ms(60_000));
    world.write_interval = None;
    world.node(D).job_time = ms(20);
    let has_packs = Event::Store(StoreEvent::TakesPacks(Some([(V, vec![7])].into())));
    world.act(D, |core, now| core.handle_event(now, has_packs)).unwrap();
    replace(&mut world, A);
    world
}

/// A has sent most of a copy to D, and has handed over to B. Also returns the size of a whole copy.
fn interrupted() -> (World, u64) {
    let (mut undisturbed, mut world) = (begun(), begun());
    finish(&mut undisturbed);
    let whole = status(&undisturbed, A).bytes_exported;
    world.run_until(ms(600_000), |world| status(world, A).bytes_exported > whole * 3 / 4).unwrap();
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    expect_primary(&mut world, &[B], ms(1000));
    (world, whole)
}

#[test]
fn the_next_primary_hears_of_a_rebuild_which_goes_on_from_the_same_source() {
    let (mut world, whole) = interrupted();
    world.crash(C);
    world.run(ms(60_000));
    assert_eq!(status(&world, B).unfinished, Some(D));
    replace(&mut world, B);
    assert!(status(&world, B).rebuild.unwrap().sent_bytes > whole / 2);
    finish(&mut world);
    assert!(status(&world, A).bytes_exported < whole * 11 / 10);
    assert_eq!((status(&world, B).bytes_exported, status(&world, B).unfinished), (0, None));
}

#[test]
fn of_two_unfinished_copies_the_planner_hears_of_the_one_that_has_got_further() {
    let (mut world, _) = interrupted();
    world.crash(C);
    world.node(E).job_time = ms(20);
    world.act(B, |core, now| core.replace_copy(now, V, C, E)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| status(world, B).unfinished == Some(E)).unwrap();
    world.act(B, |core, _| core.cancel_replacement(V, E)).unwrap();
    world.run(ms(2000));
    assert_eq!(world.run_until(ms(5000), |it| status(it, B).unfinished != Some(D)), None);
}

#[test]
fn a_rebuild_waits_for_the_source_of_its_packs_but_not_for_ever() {
    for returns in [true, false] {
        let (mut world, _) = interrupted();
        world.crash(A);
        replace(&mut world, B);
        world.run(ms(5000));
        if returns {
            world.start(A);
        }
        let is_whole = |world: &mut World| status(world, D).digested.0 > 0;
        world.run_until(ms(600_000), is_whole).expect("the import ends");
        assert_eq!([B, C].iter().all(|&it| status(&world, it).bytes_exported == 0), returns);
    }
}

#[test]
fn an_unfinished_copy_that_nobody_wants_gives_its_room_back() {
    for (lacks_a_copy, wait) in [(false, 15_000), (true, 16 * 60_000)] {
        let (mut world, _) = interrupted();
        if lacks_a_copy {
            world.crash(C);
        }
        world.run(ms(wait));
        assert_eq!(world.node(D).disk.store.now[&V].stored.staged, None);
        assert_eq!(status(&world, B).unfinished, None);
    }
}
