//! Disks and whole machines that go back. The oracle fails a test in which a confirmed record is lost.

use emberfs_replication::WaitingFor;
use emberfs_types::{LEASE_TERM, NodeId, Version};
use rand::Rng;

use super::{V, expect_identical_copies, expect_primary, status};
use crate::world::{A, B, C, D, FOUNDERS, Setup, Weather, World, ms};

fn running(seed: u64, has_witnesses: bool) -> World {
    let mut world = World::unstarted(seed, Setup::default());
    world.has_witnesses = has_witnesses;
    world.each(World::start);
    world.run(ms(1000));
    world.each(World::raise_watermark);
    world
}

fn confirm_more(world: &mut World) {
    let confirmed = world.confirmations.len();
    world.run_until(4 * LEASE_TERM, |it| it.confirmations.len() > confirmed + 200).unwrap();
}

fn is_loss_reported(world: &World, node: NodeId) -> bool {
    matches!(status(world, node).waiting_for, Some(WaitingFor::Loss(_)))
}

/// `B` is reverted to before what it has confirmed with `A`, which dies. `C` has missed all that.
fn revert_one(seed: u64, is_map_cut: bool) {
    let mut world = running(seed, false);
    world.isolate(C);
    let moment = ms(world.rng.random_range(0..3000));
    world.run(moment);
    let snapshot = world.snapshot_and_crash(B);
    world.start(B);
    confirm_more(&mut world);
    world.raise_watermark(B);
    world.crash(A);
    world.revert(snapshot);
    world.cuts.clear();
    world.map_cuts.extend(is_map_cut.then_some(B));
    assert_eq!(world.run_until(4 * LEASE_TERM, |it| it.primary(V).is_some()), None);
    assert_eq!(world.alarms, [B]);
    world.map_cuts.clear();
    world.start(A);
    confirm_more(&mut world);
    expect_identical_copies(&mut world);
}

#[test]
fn a_machine_that_is_reverted_with_its_memory_elects_nobody() {
    (0..20).for_each(|seed| revert_one(seed, false));
}

#[test]
fn a_reverted_machine_that_cannot_reach_the_map_learns_its_age_from_a_peer() {
    if crate::VERSION >= Version::V6 {
        (0..20).for_each(|seed| revert_one(seed, true));
    }
}

#[test]
#[should_panic(expected = "the reverted machine has voted")]
fn known_bug_a_reverted_machine_without_the_map_votes_before_finalize() {
    let mut world = World::unstarted(1, Setup::default());
    world.version = Version::V5;
    world.each(World::start);
    world.run(ms(1000));
    world.isolate(C);
    let snapshot = world.snapshot_and_crash(B);
    world.start(B);
    confirm_more(&mut world);
    world.raise_watermark(B);
    world.crash(A);
    world.run(2 * LEASE_TERM);
    world.revert(snapshot);
    world.cuts.clear();
    world.map_cuts.insert(B);
    // The oracle is to overlook the loss, which could show in several ways.
    let kept = status(&world, B).last.index.0 as usize;
    world.oracles.get_mut(&V).unwrap().stream.truncate(kept);
    let elected = world.run_until(4 * LEASE_TERM, |it| it.primary(V).is_some());
    assert_eq!(elected, None, "the reverted machine has voted");
}

#[test]
#[should_panic(expected = "epoch 1 has the lease after epoch")]
fn known_bug_a_primary_and_a_replica_that_are_reverted_together_serve_old_data() {
    let mut world = running(1, false);
    let write_interval = world.write_interval.take();
    world.run(ms(500));
    let snapshots = [A, B].map(|node| world.snapshot_and_crash(node));
    world.each(World::start);
    world.write_interval = write_interval;
    confirm_more(&mut world);
    world.write_interval = None;
    world.each(World::raise_watermark);
    world.crash(C);
    for snapshot in snapshots {
        world.revert(snapshot);
    }
    world.run(LEASE_TERM);
}

#[test]
fn two_replicas_that_are_reverted_with_their_memory_report_the_loss() {
    for seed in 0..20 {
        let mut world = running(seed, false);
        let snapshots = [B, C].map(|node| world.snapshot_and_crash(node));
        world.each(World::start);
        confirm_more(&mut world);
        world.each(World::raise_watermark);
        world.crash(A);
        for snapshot in snapshots {
            world.revert(snapshot);
        }
        assert_eq!(world.run_until(4 * LEASE_TERM, |it| it.primary(V).is_some()), None);
        world.replace_disk(A, world.empty_disk());
        world.start(A);
        world.run_until(4 * LEASE_TERM, |it| is_loss_reported(it, A)).unwrap();
    }
}

/// `C` gets only heartbeats, so it has none of the records, and no watermark is raised.
#[test]
fn a_peer_that_stays_up_notices_two_disks_that_go_back_by_less_than_the_watermarks_interval() {
    let mut world = running(1, true);
    world.set_jammed(C, true);
    world.run(ms(100));
    let images = [A, B].map(|node| world.image(node));
    world.run(ms(1000));
    for (node, image) in [A, B].into_iter().zip(images) {
        world.replace_disk(node, image);
    }
    world.each(World::start);
    world.run(ms(1000));
    world.alarms.sort();
    assert_eq!(world.alarms, if crate::VERSION >= Version::V6 { vec![A, B] } else { vec![] });
}

#[test]
fn crashes_pauses_and_bad_weather_raise_no_false_alarm() {
    for seed in 0..30 {
        let mut world = running(seed, true);
        world.weather = Weather { delay: ms(2), loss: 0.02, repeats: 0.05, stragglers: 0.01 };
        for _ in 0..60 {
            let acts = [World::crash, World::kill_daemon, World::pause, World::raise_watermark];
            let node = [A, B, C, D][world.rng.random_range(0..4)];
            acts[world.rng.random_range(0..acts.len())](&mut world, node);
            for act in [World::resume, World::start] {
                let span = ms(world.rng.random_range(0..800));
                world.run(span);
                act(&mut world, node);
            }
        }
        world.weather = Weather::CALM;
        world.run(2 * LEASE_TERM);
        expect_primary(&mut world, &FOUNDERS, 4 * LEASE_TERM);
        assert_eq!(world.alarms, [], "seed {seed}");
    }
}
