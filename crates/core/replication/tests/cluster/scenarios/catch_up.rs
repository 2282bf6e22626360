//! Catching up, and repairing damage.

use emberfs_types::{
    Epoch, Event, Index, InodeId, LEASE_TERM, NodeId, SpaceLevel, StoreEvent, StoreJob, StoredCopy,
};

use super::{
    V, expect_identical_copies, expect_primary, longest_stall, running, running_with, status,
};
use crate::world::{A, B, C, D, FOUNDERS, Setup, World, ms};

fn stored(world: &mut World, node: NodeId) -> StoredCopy {
    world.node(node).disk.store.now[&V].stored
}

fn has_staged(world: &mut World, node: NodeId) -> bool {
    stored(world, node).staged.is_some()
}

/// A cluster in which `C` is a few chunks into a long catching up.
fn catching_up(is_space_low: bool) -> World {
    let mut world = running();
    world.isolate(C);
    world.run(ms(5000));
    world.set_space_low(C, is_space_low);
    world.node(C).job_time = ms(20);
    world.cuts.clear();
    world.run_until(ms(3000), |world| has_staged(world, C)).unwrap();
    world.run(ms(200));
    world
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

fn is_in_sync(world: &World, node: NodeId) -> bool {
    status(world, A).replicas.iter().any(|replica| replica.node == node && replica.is_in_sync())
}

#[test]
fn a_replica_is_not_in_sync_until_its_import_is_in_place() {
    // The journal is large enough for the replica to keep up with the stream while it unpacks.
    let mut world = running_with(Setup { log_bytes: 1 << 20, ..Setup::default() });
    world.isolate(C);
    world.run(ms(60_000));
    world.cuts.clear();
    world.run_until(ms(10_000), |world| is_in_sync(world, C)).unwrap();
    assert!(!status(&world, C).incomplete);
}

/// A cluster in which `C` has just returned, and imports records a little slower than they are written.
fn outrun() -> World {
    let mut world = catching_up(false);
    world.write_interval = Some(ms(1));
    world
}

#[test]
fn catching_up_ends_under_load() {
    let mut world = outrun();
    assert!(longest_stall(&mut world, ms(10_000)) < ms(100));
    world.run_until(ms(30_000), |world| is_in_sync(world, C)).expect("the rounds end");
    assert!(!status(&world, C).incomplete);
    world.write_interval = Some(ms(5));
    world.run(ms(1000));
    assert!(is_in_sync(&world, C) && status(&world, A).pressure == 0.0);
    expect_identical_copies(&mut world);
}

#[test]
fn writers_are_not_slowed_for_a_replica_that_is_gaining_on_them() {
    let mut world = catching_up(false);
    assert_eq!(world.run_until(ms(10_000), |world| status(world, A).pressure > 0.7), None);
    assert!(is_in_sync(&world, C));
}

#[test]
fn writers_are_not_slowed_for_long_for_an_import_that_hangs() {
    let mut world = outrun();
    world.run_until(ms(30_000), |world| status(world, A).pressure > 0.7).unwrap();
    world.node(A).disk.store.are_exports_hung = true;
    world.run_until(ms(11_000), |world| status(world, A).pressure == 0.0).unwrap();
    assert_eq!(world.run_until(ms(40_000), |world| status(world, A).pressure > 0.7), None);
}

/// A file that only the lost records changed is in no export of what has changed since.
#[test]
fn a_copy_that_forfeited_its_state_for_records_that_were_then_lost_imports_everything() {
    let mut world = running();
    world.isolate(C);
    world.run(ms(200));
    let old = world.image(A);
    world.run(ms(5000));
    world.set_space_low(C, true);
    world.node(C).job_time = ms(20);
    world.cuts.clear();
    let has_forfeited =
        |world: &mut World| world.node(C).disk.store.durable[&V].stored.incomplete.is_some();
    world.run_until(ms(5000), has_forfeited).unwrap();
    world.each(World::crash);

    world.replace_disk(A, old);
    world.replace_disk(B, world.empty_disk());
    world.start(A);
    world.start(B);
    world.run(ms(5000));
    for node in [A, B] {
        world.act(node, |core, now| core.give_up_on(now, C));
    }
    let kept = status(&world, A).last.index.0 as usize;
    world.oracles.get_mut(&V).unwrap().stream.truncate(kept);
    world
        .run_until(ms(5000), |world| world.primary(V).is_some() || world.accept_loss(A, V))
        .unwrap();
    world.run(ms(10_000));

    // It meets a source before it meets the primary, which alone tells it of the loss.
    let primary = world.primary(V).unwrap();
    world.cuts.extend([(primary, C), (C, primary)]);
    world.node(C).job_time = ms(2);
    world.start(C);
    world.run(ms(3000));
    world.cuts.clear();
    world.run(ms(5000));
    assert_eq!(world.node(C).disk.store.now[&V].imported_since, Index(0));
    expect_identical_copies(&mut world);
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
fn a_primary_with_more_damaged_blocks_than_it_can_note_hands_over_to_a_sound_replica() {
    let mut world = running();
    // Each step of the repair is slow, but none fails.
    world.node(A).job_time = ms(200);
    world.node(A).disk.store.now.get_mut(&V).unwrap().damaged.extend((1..2000).map(InodeId));
    world.scrub(A);
    expect_primary(&mut world, &[B, C], ms(150));
    world.node(A).job_time = ms(1);
    world.run(ms(5000));
    // The blocks that did not fit have to be found again.
    world.scrub(A);
    world.run(ms(5000));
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
    assert_eq!(status(&world, A).unrepairable, Some(vec![InodeId(1)]));
}

#[test]
fn a_copy_that_cannot_be_read_passes_on_the_records_that_only_it_has() {
    let mut world = running_with(Setup { log_bytes: 1 << 20, ..Setup::default() });
    world.isolate(B);
    world.run(ms(60_000));
    world.cuts.clear();
    // B has all of its import, and follows the stream again, while it puts the import in place.
    world.run_until(ms(5000), |world| status(world, B).last == status(world, A).last).unwrap();
    world.isolate(C);
    world.run(ms(20));
    assert!(status(&world, B).incomplete);
    // B's shared area hangs before it has put the import in place.
    world.node(B).job_time = ms(8000);
    world.crash(A);
    world.cuts.clear();
    assert!(status(&world, B).last > status(&world, C).last);
    // The report of a job that has begun can take three times as long as the job.
    let hang_ends = world.now + 3 * world.node(B).job_time;

    expect_primary(&mut world, &[C], LEASE_TERM + ms(2000));
    assert!(status(&world, B).incomplete);
    world.node(B).job_time = ms(2);
    world.start(A);
    // Some 190 jobs follow the hung one, and take the fake disk up to 1.2 s.
    world.end_hang_by(B, hang_ends.saturating_sub(ms(1200)));
    world
        .run_until(hang_ends.saturating_sub(world.now), |world| !status(world, B).incomplete)
        .unwrap();
    world.run(ms(3000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_repair_leaves_a_source_for_a_copy_that_is_catching_up_when_the_primary_is_lost() {
    for padding in [0, 1 << 20] {
        let mut world = running();
        world.crash(C);
        world.run(ms(5000));
        world.node(A).disk.store.padding = padding;
        world.node(C).job_time = ms(300);
        world.start(C);
        world.run_until(ms(3000), |world| has_staged(world, C)).unwrap();
        // B digests slowly, so that its repair is still under way.
        world.node(B).job_time = ms(400);
        world.run(ms(800));
        world.damage(B, V, InodeId(world.oracles[&V].stream.len() as u64 / 2));
        world.run(ms(500));
        assert!(has_staged(&mut world, C));

        world.crash(A);
        let empty = world.empty_disk();
        world.replace_disk(A, empty);
        // Whether the damaged file survives is not the question.
        world.node(B).disk.store.now.get_mut(&V).unwrap().damaged.clear();
        world.node(B).job_time = ms(2);
        world.node(C).job_time = ms(2);
        world.start(A);
        expect_primary(&mut world, &FOUNDERS, ms(10_000));
        world.run(ms(5000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_copy_that_finds_its_primary_again_does_not_wait_for_a_source_that_has_just_died() {
    for phase in (0..100).step_by(10) {
        let mut world = running();
        world.cuts.extend([(A, C), (C, A)]);
        world.run(ms(5000 + phase));
        world.cuts.clear();
        world.crash(B);
        let goal = status(&world, A).last.index;
        world.run_until(ms(550), |world| status(world, A).committed > goal).unwrap();
    }
}

#[test]
fn two_copies_that_are_being_repaired_outlive_the_third_at_any_moment() {
    let moments = || (0..3000).step_by(150);
    let cases = [(1 << 20, false), (0, true)].into_iter();
    for ((padding, is_power_cut), moment) in cases.flat_map(|it| moments().map(move |at| (it, at)))
    {
        let mut world = running();
        world.node(A).disk.store.padding = padding;
        // They digest slowly, so that a repair takes long.
        (world.node(B).job_time, world.node(C).job_time) = (ms(300), ms(300));
        world.run(ms(600));
        world.damage(B, V, InodeId(1));
        world.damage(C, V, InodeId(2));
        world.run(ms(moment));

        world.replace_disk(A, world.empty_disk());
        for node in [B, C] {
            world.node(node).job_time = ms(2);
            if is_power_cut {
                world.node(node).disk.store.run(StoreJob::Checkpoint);
                world.crash(node);
            }
        }
        world.each(World::start);
        world.each(World::scrub);
        expect_primary(&mut world, &FOUNDERS, LEASE_TERM + ms(1000));
        world.run(ms(3000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_copy_that_is_catching_up_keeps_its_old_state_unless_it_has_no_room_for_both() {
    for is_space_low in [false, true] {
        let mut world = catching_up(is_space_low);
        assert_eq!(stored(&mut world, C).is_readable(), !is_space_low);
        world.run(ms(10_000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn an_incomplete_copy_does_not_count_toward_a_commit() {
    let mut world = running();
    world.crash(C);
    let stored = &mut world.node(C).disk.store.now.entry(V).or_default().stored;
    stored.incomplete = Some(stored.digested.index);
    // Its log goes on from where it was, but its import does not end.
    world.node(C).job_time = ms(10_000);
    world.start(C);
    world.run(ms(200));
    assert_eq!(status(&world, C).last.index.0 / 8, status(&world, A).last.index.0 / 8);
    world.isolate(B);
    assert!(longest_stall(&mut world, ms(100)) > ms(90));
}

#[test]
fn a_repair_waits_for_room() {
    let mut world = running();
    world.write_interval = None;
    let full = Event::Store(StoreEvent::Space(SpaceLevel::Full));
    world.act(B, |core, now| core.handle_event(now, full));
    world.run(ms(600));
    world.damage(B, V, InodeId(1));
    world.run(ms(500));
    assert_eq!(status(&world, B).damaged_files, 1);
    assert!(stored(&mut world, B).is_readable());
    world.set_space_low(B, false);
    world.run(ms(5000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_repair_waits_for_room_while_writes_go_on() {
    let mut world = running();
    let full = Event::Store(StoreEvent::Space(SpaceLevel::Full));
    world.act(B, |core, now| core.handle_event(now, full));
    world.run(ms(600));
    world.damage(B, V, InodeId(1));
    assert!(longest_stall(&mut world, ms(500)) < ms(50));
    assert_eq!(status(&world, B).damaged_files, 1);
    assert!(stored(&mut world, B).is_readable());
    world.set_space_low(B, false);
    world.run(ms(5000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_file_with_no_sound_copy_left_does_not_keep_the_rest_from_being_copied() {
    let mut world = running();
    world.isolate(C);
    world.run(ms(5000));
    // It is on A and B alone, and A can no longer send the record that wrote it.
    let file = InodeId(status(&world, C).last.index.0 + 10);
    world.replace_disk(B, world.empty_disk());
    world.damage(A, V, file);
    world.cuts.clear();

    // The volume does not wait for B, which could still repair the file if it came back with it.
    world.run(ms(10_000));
    assert!(longest_stall(&mut world, ms(1000)) < ms(50));
    world.start(B);
    world.run(ms(5000));
    assert!(longest_stall(&mut world, ms(5000)) < ms(50));
    for node in FOUNDERS {
        assert_eq!(status(&world, node).damaged_files, 1);
        let damaged = &mut world.node(node).disk.store.now.get_mut(&V).unwrap().damaged;
        assert_eq!(std::mem::take(damaged), [file].into());
    }
    expect_identical_copies(&mut world);
}

#[test]
fn a_repair_whose_source_hangs_does_not_stop_commits() {
    let mut world = running();
    world.crash(C);
    world.node(A).disk.store.are_exports_hung = true;
    world.damage(B, V, InodeId(1));
    assert!(longest_stall(&mut world, ms(20_000)) < ms(100));
    assert_eq!(status(&world, B).damaged_files, 1);
}

#[test]
fn an_import_goes_on_as_soon_as_its_chunks_get_through_again() {
    let mut world = catching_up(false);
    world.choked.insert(C);
    world.run(ms(1700));
    let before = status(&world, C).bytes_imported;
    world.choked.clear();
    world.run_until(ms(150), |world| status(world, C).bytes_imported > before).unwrap();
}

#[test]
fn a_copy_that_was_away_repairs_what_both_others_have_lost() {
    let mut world = running();
    world.crash(C);
    for node in [A, B] {
        world.damage(node, V, InodeId(1));
    }
    world.run(ms(10_000));
    assert!(status(&world, A).unrepairable.is_some());
    world.start(C);
    world.run(ms(10_000));
    expect_identical_copies(&mut world);
}

/// A cluster in which `C` is down, and its journal has the last sound copy of a file. It does not
/// know that the record is committed, and the others have gone far beyond it.
fn with_last_sound_copy_in_a_log(has_new_epoch: bool) -> World {
    let mut world = running();
    let file = InodeId(status(&world, C).committed.0);
    world.crash(C);
    assert!(stored(&mut world, C).digested.index.0 < file.0);
    if has_new_epoch {
        world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    }
    world.run(ms(5000));
    for node in [A, B] {
        world.damage(node, V, file);
    }
    world
}

#[test]
fn an_import_does_not_replace_the_last_sound_copy_of_a_block_in_a_log_of_an_earlier_epoch() {
    let mut world = with_last_sound_copy_in_a_log(true);
    world.start(C);
    world.run(ms(10_000));
    assert!(status(&world, C).bytes_imported > 0);
    expect_identical_copies(&mut world);
}

#[test]
fn an_import_does_not_replace_the_last_sound_copy_of_a_block_in_a_log_of_the_same_epoch() {
    let mut world = with_last_sound_copy_in_a_log(false);
    world.start(C);
    world.run(ms(10_000));
    assert!(status(&world, C).bytes_imported > 0);
    expect_identical_copies(&mut world);
}

#[test]
fn a_copy_that_has_backed_off_from_a_repair_tries_again_as_soon_as_it_has_imported() {
    // It waits 4 s between attempts, so it returns at several points of that.
    for phase in [0, 1000, 2000, 3000].map(ms) {
        let mut world = running();
        for node in FOUNDERS {
            world.damage(node, V, InodeId(1));
        }
        world.run(ms(20_000));
        world.isolate(C);
        let store = &mut world.node(A).disk.store;
        for state in [&mut store.now, &mut store.durable] {
            state.get_mut(&V).unwrap().damaged.clear();
        }
        world.run(ms(10_000) + phase);
        world.write_interval = None;
        world.cuts.clear();
        let has_imported = |world: &mut World| {
            let copy = status(world, C);
            copy.bytes_imported > 0 && copy.last == status(world, A).last && !copy.incomplete
        };
        world.run_until(ms(3000), has_imported).unwrap();
        world.run(ms(200));
        assert_eq!(status(&world, C).damaged_files, 0, "{phase:?}");
    }
}

#[test]
fn a_disk_that_is_short_of_space_keeps_the_last_sound_copy_of_a_block_in_its_log() {
    for level in [SpaceLevel::Low, SpaceLevel::Full] {
        let mut world = with_last_sound_copy_in_a_log(false);
        world.start(C);
        world.act(C, |core, now| core.handle_event(now, Event::Store(StoreEvent::Space(level))));
        world.run(ms(10_000));
        assert!(status(&world, C).bytes_imported > 0);
        world.set_space_low(C, false);
        world.run(ms(10_000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_move_is_abandoned_if_the_outgoing_replica_may_have_the_last_sound_copy_of_a_block() {
    let mut world = with_last_sound_copy_in_a_log(false);
    world.act(A, |core, now| core.hand_over(now, V, D)).unwrap().unwrap();
    world.run(ms(20_000));
    assert_eq!((&world.map[&V].copies[..], status(&world, A).joining), (&FOUNDERS[..], None));
    world.start(C);
    world.run(ms(10_000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_live_replica_is_not_replaced_until_it_has_been_asked_for_a_block_that_the_others_have_lost() {
    let mut world = running();
    world.node(C).disk.store.are_exports_hung = true;
    for node in [A, B] {
        world.damage(node, V, InodeId(1));
    }
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run(ms(2000));
    assert_eq!(world.map[&V].copies, FOUNDERS);
    world.node(C).disk.store.are_exports_hung = false;
    world.run(ms(15_000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_lost_block_does_not_hold_up_the_replacement_of_a_replica_that_lacks_it_or_has_failed() {
    let failures: [fn(&mut World); 3] = [
        |_| {},
        |world| world.crash(C),
        |world| {
            let full = Event::Store(StoreEvent::Space(SpaceLevel::Full));
            world.act(C, |core, now| core.handle_event(now, full));
        },
    ];
    for fail in failures {
        let mut world = running();
        world.each(|world, node| world.damage(node, V, InodeId(1)));
        fail(&mut world);
        world.run(ms(20_000));
        world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
        world.run_until(ms(5000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    }
}

#[test]
fn a_replica_that_was_replaced_while_it_was_down_supplies_a_lost_block_once_it_has_rejoined() {
    let mut world = with_last_sound_copy_in_a_log(false);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    world.start(C);
    world.run(ms(10_000));
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    expect_primary(&mut world, &[B], ms(1000));
    world.act(B, |core, now| core.replace_copy(now, V, D, C)).unwrap().unwrap();
    world.run(ms(30_000));
    assert!(world.map[&V].copies.contains(&C));
    expect_identical_copies(&mut world);
}

#[test]
fn a_replaced_copy_outlasts_restarts_of_the_members_and_is_erased_once_they_are_sound() {
    let mut world = with_last_sound_copy_in_a_log(false);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    // Otherwise it would supply the block.
    world.node(C).disk.store.are_exports_hung = true;
    world.start(C);
    for node in [D, B, A] {
        world.crash(node);
        world.start(node);
        world.run(ms(10_000));
    }
    assert_eq!(stored(&mut world, C).incomplete, None, "the last sound block has been erased");

    // As if the operator had removed the file.
    for node in [A, B, D] {
        world.node(node).disk.store.now.get_mut(&V).unwrap().damaged.clear();
    }
    world.run_until(ms(10_000), |world| stored(world, C).incomplete.is_some()).unwrap();
}

#[test]
fn a_thousand_blocks_that_are_lost_everywhere_do_not_keep_another_from_being_repaired() {
    let mut world = running();
    for node in FOUNDERS {
        world.node(node).disk.store.now.get_mut(&V).unwrap().damaged.extend((2..1500).map(InodeId));
    }
    for node in FOUNDERS {
        world.scrub(node);
    }
    world.run(ms(20_000));
    for (file, is_awaited) in [(InodeId(1), true), (InodeId(2000), false)] {
        world.node(A).disk.store.now.get_mut(&V).unwrap().damaged.insert(file);
        let damage = emberfs_types::Damage::Block(V, crate::disk::block(file));
        world.act(A, |core, now| {
            if is_awaited {
                core.handle_damage(now, damage);
            } else {
                core.handle_event(now, Event::Store(StoreEvent::Damaged(damage)));
            }
        });
        world.run(ms(200));
        assert!(!world.node(A).disk.store.now[&V].damaged.contains(&file), "{file} is damaged");
    }
}

#[test]
fn a_repair_waits_for_no_earlier_patch_to_be_flushed_but_soundness_does() {
    let mut world = running();
    world.node(A).disk.store.are_patch_flushes_hung = true;
    for file in (1..4).map(InodeId) {
        world.damage(A, V, file);
        world.run(ms(200));
        assert!(!world.node(A).disk.store.now[&V].damaged.contains(&file), "{file} is damaged");
        assert_eq!(status(&world, A).damaged_files, 1);
    }
}

#[test]
fn a_primary_with_a_hundred_damaged_blocks_hands_over() {
    let mut world = running();
    world.node(A).disk.store.now.get_mut(&V).unwrap().damaged.extend((1..=100).map(InodeId));
    world.each(|world, node| world.node(node).disk.store.are_exports_hung = true);
    world.scrub(A);
    expect_primary(&mut world, &[B, C], ms(400));
}

#[test]
fn lost_rows_that_came_with_an_import_are_noticed_after_a_restart() {
    let mut world = catching_up(false);
    world.run_until(ms(10_000), |world| !stored(world, C).is_readable()).unwrap();
    world.crash(C);
    world.start(C);
    // The loss is recorded only as the import is put in place.
    world.node(C).disk.store.now.get_mut(&V).unwrap().stored.has_lost_rows = true;
    world.run_until(ms(3000), |world| status(world, C).has_lost_rows).unwrap();
}

#[test]
fn a_learner_repairs_its_damage_before_it_replaces_a_sound_replica() {
    let mut world = running();
    world.node(D).flush_time = ms(1500);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run(ms(500));
    world.each(|world, node| world.node(node).disk.store.are_exports_hung = true);
    world.damage(D, V, InodeId(1));
    world.node(D).flush_time = ms(1);
    world.run(ms(20_000));
    assert_eq!(world.map[&V].copies, FOUNDERS);
    world.each(|world, node| world.node(node).disk.store.are_exports_hung = false);
    world.run_until(ms(10_000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    expect_identical_copies(&mut world);
}

#[test]
fn a_replica_that_was_replaced_while_it_was_down_is_asked_for_a_lost_block() {
    let mut world = with_last_sound_copy_in_a_log(false);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    world.start(C);
    world.run(ms(60_000));
    expect_identical_copies(&mut world);
    assert_eq!(world.map[&V].copies, [A, B, D]);
    assert!(stored(&mut world, C).incomplete.is_some(), "the old copy has not been erased");
}

#[test]
fn a_former_member_that_is_short_of_space_is_asked_for_a_lost_block() {
    let mut world = with_last_sound_copy_in_a_log(false);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    world.start(C);
    world.set_space_low(C, true);
    world.run(ms(60_000));
    expect_identical_copies(&mut world);
}

/// It would have to import the later changes first, and has no room for them.
#[test]
#[should_panic(expected = "is damaged")]
fn known_bug_a_former_member_whose_disk_is_full_is_asked_for_a_lost_block() {
    use emberfs_types::{Event, SpaceLevel, StoreEvent};
    let mut world = with_last_sound_copy_in_a_log(false);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    world.start(C);
    let full = Event::Store(StoreEvent::Space(SpaceLevel::Full));
    world.act(C, |core, now| core.handle_event(now, full));
    world.run(ms(60_000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_former_member_that_is_asked_for_a_block_counts_for_nothing_and_holds_nothing_up() {
    let mut world = with_last_sound_copy_in_a_log(false);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    world.node(C).disk.store.are_exports_hung = true;
    world.start(C);
    world.run(ms(10_000));
    let primary = status(&world, A);
    assert!(
        stored(&mut world, C).digested.index.0 + 500 > primary.committed.0,
        "C does not follow"
    );
    assert_eq!((primary.joining, primary.replicas.len()), (None, 2));

    for node in [B, D] {
        world.pause(node);
    }
    world.run(ms(100));
    let committed = status(&world, A).committed;
    world.run(ms(500));
    assert_eq!(status(&world, A).committed, committed);
    for node in [B, D] {
        world.resume(node);
    }
    world.run(ms(1000));
    world.act(A, |core, now| core.hand_over(now, V, B)).unwrap().unwrap();
    expect_primary(&mut world, &[B], ms(1000));
}

#[test]
fn a_heavily_damaged_primary_hands_over_although_it_is_replacing_a_copy() {
    let mut world = running();
    world.node(D).job_time = ms(1000);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.node(A).job_time = ms(200);
    world.node(A).disk.store.now.get_mut(&V).unwrap().damaged.extend((1..2000).map(InodeId));
    world.scrub(A);
    expect_primary(&mut world, &[B, C], ms(150));
}

#[test]
fn a_withheld_import_goes_on_once_a_source_is_sound_or_the_loss_is_accepted() {
    for is_accepted in [false, true] {
        let mut world = running();
        world.crash(C);
        world.run(ms(5000));
        let file = InodeId(status(&world, A).committed.0 - 200);
        for node in [A, B] {
            world.damage(node, V, file);
        }
        world.node(C).disk.store.has_last_version = true;
        world.start(C);
        assert_eq!(world.act(C, |core, _| core.accept_import(V)), Some(false));
        assert!(longest_stall(&mut world, ms(20_000)) < ms(50));
        assert!(status(&world, C).withholds_import);
        assert!(status(&world, A).unrepairable.is_some(), "the damage is said to be under repair");
        assert!(stored(&mut world, C).digested.index.0 < file.0);
        assert!(status(&world, A).pressure < 0.5, "writers wait for a copy that cannot catch up");
        if is_accepted {
            assert_eq!(world.act(C, |core, _| core.accept_import(V)), Some(true));
        } else {
            world.node(B).disk.store.now.get_mut(&V).unwrap().damaged.clear();
        }
        world.run(ms(10_000));
        assert!(stored(&mut world, C).digested.index.0 > file.0);
        assert!(!status(&world, C).withholds_import);
    }
}

#[test]
fn an_import_waits_for_ageing_while_space_is_low() {
    let mut world = catching_up(false);
    let has_slow_disk = Event::Store(StoreEvent::TakesPacks(Some([].into())));
    world.act(C, |core, now| core.handle_event(now, has_slow_disk));
    world.set_space_low(C, true);
    let [first, waiting, later] = [1000, 3000, 3000].map(|span| {
        world.run(ms(span));
        status(&world, A).bytes_exported
    });
    assert_eq!(first, waiting, "the import is filling the disk");
    assert!(stored(&mut world, C).incomplete.is_some(), "staged contents cannot age");
    assert!(later > waiting, "ageing may have nothing to move");
    world.set_space_low(C, false);
    world.node(C).job_time = ms(1);
    world.run(ms(5000));
    expect_identical_copies(&mut world);
}

/// Y23. It asks to be erased only after 2 s, then imports, and then waits for the primary's next round of repairs.
#[test]
#[should_panic(expected = "reads still fail at once")]
fn known_bug_a_former_member_supplies_the_last_sound_block_within_a_second_of_its_return() {
    let mut world = with_last_sound_copy_in_a_log(false);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    world.run(ms(10_000));
    assert!(status(&world, A).unrepairable.is_some());
    world.start(C);
    let took =
        world.run_until(ms(10_000), |world| status(world, A).unrepairable.is_none()).unwrap();
    assert!(took < ms(1000), "reads still fail at once, for {took:?}");
}

/// Only one is consulted at a time, and another may have the block.
#[test]
fn a_former_member_that_stays_bare_is_consulted_no_longer() {
    let mut world = with_last_sound_copy_in_a_log(false);
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| world.map[&V].copies == [A, B, D]).unwrap();
    world.start(C);
    world.set_bare(C, V, true);
    world.run(ms(15_000));
    let reached = stored(&mut world, C).digested;
    world.run(ms(5000));
    assert_eq!(stored(&mut world, C).digested, reached, "it is still being consulted");
    world.set_bare(C, V, false);
    world.run(ms(120_000));
    expect_identical_copies(&mut world);
}

#[test]
fn an_import_goes_on_if_ageing_leaves_space_low() {
    let mut world = catching_up(false);
    let has_slow_disk = Event::Store(StoreEvent::TakesPacks(Some([].into())));
    world.act(C, |core, now| core.handle_event(now, has_slow_disk));
    world.set_space_low(C, true);
    let [first, later] = [7000, 2000].map(|span| {
        world.run(ms(span));
        status(&world, A).bytes_exported
    });
    assert!(later > first, "the import waits for ageing again");
}
