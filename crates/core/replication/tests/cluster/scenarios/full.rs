//! Journals that are full of many volumes' undecided records, and so have no room for each other's.

use std::time::Duration;

use emberfs_types::{
    Change, Edit, Epoch, Index, Journal, JournalEntry, LEASE_TERM, NodeId, Position, Record, Stage,
    VolumeId,
};

use super::{V, expect_primary, running, running_with, status};
use crate::world::{A, B, C, D, FOUNDERS, Setup, World, ms};

const VOLUMES: u32 = 32;

/// A cluster that is down, in which each of `holders` has the only copy of some volumes' records,
/// and not a byte of room.
fn jammed(setup: Setup, holders: &[NodeId]) -> World {
    let mut world = World::unstarted(1, setup);
    world.backdate(Epoch(1));
    for (first, &node) in holders.iter().enumerate() {
        let volumes = (0..setup.volumes).skip(first).step_by(holders.len()).map(VolumeId);
        let journal = &mut world.node(node).disk.journal;
        for (index, volume) in (1..).flat_map(|index| volumes.clone().map(move |it| (index, it))) {
            let position = Position { epoch: Epoch(1), index: Index(index) };
            let record = Record { position, body: vec![1; setup.record_bytes].into() };
            if journal.append(volume, &JournalEntry::Record(record)).is_err() {
                break;
            }
        }
        journal.flush(journal.written);
    }
    world
}

#[track_caller]
fn expect_progress(world: &mut World, within: Duration) {
    world.run(within);
    let lengths = |world: &World| world.oracles.values().map(|it| it.stream.len()).collect();
    let before: Vec<_> = lengths(world);
    world.run(ms(1000));
    for ((volume, before), after) in world.map.keys().zip(before).zip(lengths(world)) {
        assert!(world.primary(*volume).is_some() && after > before, "volume {volume} is stuck");
    }
}

/// Starts the other two nodes, and gives up A once they have met.
#[track_caller]
fn expect_progress_without_a(world: &mut World) {
    world.start(B);
    world.start(C);
    world.run(ms(100));
    for node in [B, C] {
        world.act(node, |core, now| core.give_up_on(now, A));
    }
    expect_progress(world, LEASE_TERM + ms(900));
}

fn many_volumes() -> Setup {
    Setup { volumes: VOLUMES, record_bytes: 192, ..Setup::default() }
}

#[test]
fn three_journals_full_of_different_volumes_do_not_wait_for_each_other() {
    let mut world = jammed(many_volumes(), &FOUNDERS);
    world.each(World::start);
    expect_progress(&mut world, LEASE_TERM + ms(1000));
}

#[test]
fn two_journals_full_of_different_volumes_do_not_wait_for_each_other() {
    let mut world = jammed(many_volumes(), &[B, C]);
    expect_progress_without_a(&mut world);
}

#[test]
fn a_full_replica_is_sent_more_than_a_window_to_reach_the_no_op_record() {
    let setup = Setup { volumes: 3, log_bytes: 16 << 20, record_bytes: 65_472, ..Setup::default() };
    let mut world = jammed(setup, &FOUNDERS);
    world.write_interval = Some(ms(100));
    world.each(World::start);
    expect_progress(&mut world, LEASE_TERM + ms(1000));
}

/// The same without any contrivance: two nodes are cut off in turn, and the third never returns.
#[test]
fn volumes_that_filled_their_journals_while_cut_off_are_taken_over() {
    let mut world = World::unstarted(1, many_volumes());
    world.each(World::start);
    world.run(ms(1000));
    world.each(World::isolate);
    world.run(ms(1000));
    world.each(World::crash);
    world.cuts.clear();
    expect_progress_without_a(&mut world);
}

/// The checkpoint is the replica's flush, and a crash may come on either side of it.
#[test]
fn a_crash_at_any_moment_of_unjamming_loses_nothing() {
    for (victims, step) in
        [&[B][..], &FOUNDERS].into_iter().flat_map(|it| (0..20).map(move |step| (it, step)))
    {
        let mut world = jammed(Setup { volumes: 6, ..many_volumes() }, &FOUNDERS);
        world.each(World::start);
        world.run(LEASE_TERM + ms(2 * step));
        for &node in victims {
            world.crash(node);
            world.start(node);
        }
        expect_progress(&mut world, 2 * LEASE_TERM + ms(1000));
    }
}

#[test]
fn a_volume_that_cannot_commit_takes_only_a_quarter_of_its_primarys_journal() {
    let mut world = super::running();
    // Digested records can take another quarter, until an idle node's checkpoint frees them.
    let interval = world.write_interval.take();
    world.run(ms(4000));
    world.write_interval = interval;
    world.isolate(A);
    world.run(ms(2000));
    let fill = world.act(A, |core, _| core.journal_mut().fill()).unwrap();
    assert!((0.2..0.3).contains(&fill), "{fill}");
}

#[test]
fn other_primaries_leave_a_slow_node_room_for_its_own_volume() {
    let mut world = running_with(Setup { volumes: 3, ..Setup::default() });
    world.node(A).job_time = ms(500);
    // With the map, the slow node would hand its volume over (R19).
    world.is_map_down = true;
    let is_shut_out =
        |world: &mut World| !world.act(A, |core, _| core.can_append(VolumeId(0), 200)).unwrap();
    assert_eq!(world.run_until(ms(3000), is_shut_out), None);
}

#[test]
fn replicas_with_no_room_at_all_go_on_committing_and_can_take_over() {
    let mut world = running();
    for node in [B, C] {
        world.set_jammed(node, true);
    }
    world.write_interval = None;
    world.run(ms(300));
    let append = |world: &mut World| world.act(A, |core, _| core.append(V, vec![0; 99].into()));
    let index = append(&mut world).unwrap().index;
    world.run(ms(100));
    assert_eq!(status(&world, A).committed, index);

    // Both are left with records that they could neither write nor digest yet.
    world.node(A).is_disk_hung = true;
    append(&mut world);
    world.run(ms(10));
    world.crash(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(100));
}

/// The primary never hears that the record is committed, and must act as if it might be.
#[test]
fn a_replica_is_not_replaced_until_others_have_what_it_was_allowed_to_digest() {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(300));
    // The newcomer is still learning, and the third copy is slow.
    world.node(D).flush_time = ms(1500);
    world.act(A, |core, now| core.replace_copy(now, V, B, D)).unwrap().unwrap();
    world.run(ms(500));
    world.node(D).flush_time = ms(1);
    world.node(C).job_time = ms(5000);
    for node in [B, C, D] {
        world.set_jammed(node, true);
    }
    world.run(ms(150));
    world.cuts.insert((B, A));
    let index = world.act(A, |core, _| core.append(V, vec![0; 99].into())).unwrap().index;
    world.run(ms(100));
    assert!(status(&world, A).committed < index && status(&world, B).durable == index);

    world.run_until(ms(60_000), |world| world.map[&V].copies.contains(&D)).unwrap();
    assert_eq!(status(&world, A).committed, index);
}

/// They can be neither written nor digested, and the no-op record could not be written before them.
#[test]
fn committed_fragments_that_found_no_room_do_not_hold_up_a_takeover() {
    let mut world = running();
    world.write_interval = None;
    world.set_jammed(B, true);
    world.run(ms(300));
    let part =
        Edit { changes: vec![Change::Fragmented(Stage::Fragment)], data: vec![0; 99].into() };
    let index = world.act(A, |core, _| core.append(V, part.encode())).unwrap().index;
    world.run(ms(50));
    assert_eq!(status(&world, B).committed, index);
    world.crash(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(500));
}

#[test]
fn a_replica_that_is_given_up_between_its_digest_and_its_checkpoint_is_kept_apart() {
    let mut world = running();
    world.write_interval = None;
    world.set_jammed(B, true);
    world.run(ms(300));
    world.isolate(C);
    let index = world.act(A, |core, _| core.append(V, vec![0; 99].into())).unwrap().index;
    let has_digested =
        |world: &mut World| world.node(B).disk.store.now[&V].stored.digested.index == index;
    world.node(B).job_time = ms(5);
    world.run_until(ms(100), has_digested).unwrap();
    world.node(B).job_time = ms(30_000);

    world.replace_disk(A, world.empty_disk());
    world.cuts.clear();
    world.isolate(B);
    world.start(A);
    world.run(LEASE_TERM);
    world.act(C, |core, now| core.give_up_on(now, B));
    world.run_until(ms(500), |world| world.accept_loss(C, V)).unwrap();
    expect_primary(&mut world, &[C], ms(500));
    world.write_interval = Some(ms(5));
    world.run(ms(200));
    world.cuts.clear();
    world.run(ms(1000));
    let copy = status(&world, B);
    assert!(copy.diverged && !copy.trusted, "it goes on from a record that the others lack");
}

#[test]
fn many_volumes_that_have_lost_both_replicas_leave_half_of_the_journal_to_others() {
    let setup = Setup { volumes: 36, log_bytes: 1 << 20, record_bytes: 1000, ..Setup::default() };
    let mut world = World::unstarted(1, setup);
    world.write_interval = Some(ms(30));
    world.each(World::start);
    world.run(ms(2000));
    world.isolate(A);
    world.run(ms(10_000));
    let fill = world.act(A, |core, _| core.journal_mut().fill()).unwrap();
    assert!((0.2..0.5).contains(&fill), "the journal is filled to {fill}");
}

/// The disks digest 8 MB/s, and are offered ten times that.
#[test]
fn a_journal_with_many_volumes_frees_room_steadily_while_digestion_lags() {
    let setup =
        Setup { volumes: VOLUMES, log_bytes: 128 << 20, record_bytes: 128 << 10, has_drift: false };
    let mut world = World::unstarted(1, setup);
    world.write_interval = Some(ms(50));
    for node in FOUNDERS {
        world.node(node).digest_per_byte = Duration::from_nanos(125);
    }
    world.each(World::start);
    world.run(ms(8000));
    let fill = |world: &mut World| world.node(A).core.as_mut().unwrap().journal_mut().fill();
    for _ in 0..8 {
        let mut last = fill(&mut world);
        let is_freed = |world: &mut World| std::mem::replace(&mut last, fill(world)) > last;
        world.run_until(ms(3000), is_freed).expect("the journal has freed nothing for 3 s");
    }
}

#[test]
fn history_for_a_dead_replica_makes_way_for_undigested_records() {
    const JOURNAL: usize = 8 << 20;
    let mut world =
        running_with(Setup { log_bytes: JOURNAL, record_bytes: 32 << 10, ..Setup::default() });
    let history = |world: &mut World| {
        let now = world.clock(A);
        world.node(A).core.as_ref().unwrap().status(now).history_bytes as usize
    };
    world.crash(C);
    world.run_until(ms(20_000), |world| history(world) > JOURNAL * 9 / 10).unwrap();
    world.node(A).job_time = ms(60_000);
    let is_half_full =
        |world: &mut World| world.node(A).core.as_mut().unwrap().journal_mut().fill() > 0.6;
    world.run_until(ms(20_000), is_half_full).unwrap();
    assert!(history(&mut world) < JOURNAL * 3 / 4);
}
