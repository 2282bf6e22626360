//! Starting: for the first time, after a power cut, and with the wrong disk.

use std::time::Duration;

use emberfs_replication::WaitingFor;
use emberfs_types::{
    Epoch, Index, Journal, JournalEntry, LEASE_TERM, NodeId, Position, Record, StoreJob, Tenure,
    VolumeId,
};

use super::{V, expect_identical_copies, expect_primary, running, status};
use crate::disk::print;
use crate::world::{A, B, C, FOUNDERS, Setup, World, ms};

#[test]
fn a_new_volume_starts_at_once_where_the_map_says() {
    let mut world = World::unstarted(1, Setup { volumes: 3, ..Setup::default() });
    world.start(C);
    world.start(B);
    world.run(ms(1000));
    world.start(A);
    world.run(ms(50));
    assert_eq!([0, 1, 2].map(|volume| world.primary(VolumeId(volume))), FOUNDERS.map(Some));
}

#[test]
fn a_crash_at_any_moment_of_the_first_start_is_survived() {
    for (victims, step) in
        [&[A][..], &[B], &FOUNDERS].into_iter().flat_map(|v| (0..30).map(move |s| (v, s)))
    {
        let mut world = World::unstarted(step, Setup::default());
        world.each(World::start);
        world.run(Duration::from_micros(200 * step));
        for &node in victims {
            world.crash(node);
        }
        for &node in victims {
            world.start(node);
        }
        expect_primary(&mut world, &FOUNDERS, LEASE_TERM + ms(1500));
    }
}

#[test]
fn a_power_cut_costs_one_term_even_with_a_disk_gone() {
    for lost in [None, Some(A), Some(B)] {
        let mut world = running();
        world.each(World::crash);
        if let Some(node) = lost {
            world.replace_disk(node, world.empty_disk());
        }
        world.each(World::start);
        assert!(expect_primary(&mut world, &FOUNDERS, LEASE_TERM + ms(100)) >= LEASE_TERM);
        world.run(ms(1000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn an_empty_disk_does_not_help_a_stale_copy_to_win() {
    let mut world = running();
    world.isolate(C);
    world.run(ms(500));
    world.crash(A);
    world.replace_disk(B, world.empty_disk());
    world.cuts.clear();
    world.start(B);
    world.run(ms(20_000));
    assert_eq!(world.primary(V), None);
    assert_eq!(status(&world, C).waiting_for, Some(WaitingFor::Copies(vec![A])));

    world.start(A);
    expect_primary(&mut world, &[A], LEASE_TERM + ms(500));
    world.run(ms(1000));
    expect_identical_copies(&mut world);
}

#[test]
fn recovery_goes_on_without_a_node_that_either_survivor_is_told_is_gone() {
    for told in [B, C] {
        let mut world = running();
        world.each(World::crash);
        world.start(B);
        world.start(C);
        world.run(ms(10_000));
        assert_eq!(world.primary(V), None);
        world.act(told, |core, now| core.give_up_on(now, A));
        expect_primary(&mut world, &[B, C], ms(500));
    }
}

#[test]
fn a_give_up_that_has_missed_the_nodes_return_does_not_let_an_old_disk_win() {
    for is_used in [true, false] {
        let mut world = running();
        world.each(World::crash);
        let image = world.node(B).disk.clone();
        world.start(B);
        world.start(C);
        world.run(ms(10_000));
        if !is_used {
            world.isolate(C);
        }
        world.act(C, |core, now| core.give_up_on(now, A));
        world.run(ms(2000));
        assert_eq!(world.primary(V).is_some(), is_used);

        world.isolate(C);
        world.start(A);
        world.run(ms(10_000));
        world.act(B, |core, now| core.give_up_on(now, C));
        expect_primary(&mut world, &[A, B], ms(1000));
        world.run(ms(1000));

        world.crash(A);
        world.replace_disk(B, image);
        world.cuts.clear();
        world.start(B);
        world.run(ms(20_000));
        assert_eq!(status(&world, C).waiting_for, Some(WaitingFor::Copies(vec![A])));
        world.start(A);
        expect_primary(&mut world, &[A], 2 * LEASE_TERM);
        world.run(ms(1000));
        expect_identical_copies(&mut world);
    }
}

fn record(epoch: u64, index: u64, len: usize) -> Record {
    let position = Position { epoch: Epoch(epoch), index: Index(index) };
    Record { position, body: vec![1; len].into() }
}

/// Puts these records in the journal of a node that is down, as if by some earlier history.
fn lay_down(world: &mut World, node: NodeId, records: impl IntoIterator<Item = Record>) {
    let journal = &mut world.node(node).disk.journal;
    for record in records {
        journal.append(V, &JournalEntry::Record(record)).unwrap();
    }
    journal.flush(journal.written);
}

#[test]
fn journals_too_full_for_a_no_op_record_recover_from_a_power_cut() {
    let mut world = World::unstarted(1, Setup::default());
    world.backdate(Epoch(1));
    for node in FOUNDERS {
        lay_down(&mut world, node, (1..=64).map(|index| record(1, index, 960)));
        world.start(node);
    }
    expect_primary(&mut world, &FOUNDERS, LEASE_TERM + ms(200));
    expect_identical_copies(&mut world);
}

#[test]
fn two_journals_too_full_for_a_no_op_record_recover_once_the_third_is_given_up() {
    for told in [B, C] {
        let mut world = World::unstarted(1, Setup::default());
        world.backdate(Epoch(1));
        for node in [B, C] {
            lay_down(&mut world, node, (1..=64).map(|index| record(1, index, 960)));
            world.start(node);
        }
        world.run(ms(100));
        world.act(told, |core, now| core.give_up_on(now, A));
        expect_primary(&mut world, &[B, C], LEASE_TERM + ms(100));
    }
}

#[test]
fn an_old_disk_cannot_bring_back_a_rival_to_a_committed_record() {
    let mut world = World::unstarted(1, Setup::default());
    world.backdate(Epoch(3));
    let stream: Vec<_> = (1..=5).map(|index| record(1, index, 8)).collect();
    for record in &stream {
        world.oracles.get_mut(&V).unwrap().record_committed(print(record));
    }
    lay_down(&mut world, A, stream[..3].iter().cloned().chain([record(2, 4, 8)]));
    for node in [B, C] {
        world.node(node).disk.store.run(StoreJob::Digest(V, stream.clone()));
        world.node(node).disk.store.run(StoreJob::Checkpoint);
    }
    world.each(World::start);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(500));
    expect_identical_copies(&mut world);
}

#[test]
fn a_primary_that_forgot_the_snapshot_it_was_exporting_makes_it_again() {
    let mut world = World::unstarted(1, Setup::default());
    world.backdate(Epoch(1));
    let stream: Vec<_> = (1..=20).map(|index| record(1, index, 8)).collect();
    for record in &stream {
        world.oracles.get_mut(&V).unwrap().record_committed(print(record));
    }
    // A had digested all twenty, but only ten durably. B and C were importing them.
    lay_down(&mut world, A, stream[10..].to_vec());
    world.node(A).disk.store.run(StoreJob::Digest(V, stream[..10].to_vec()));
    world.has_lost_a_disk = true;
    for node in [B, C] {
        world.node(node).disk.store.now.entry(V).or_default().stored.incomplete = Some(Index(20));
    }
    world.each(World::start);
    expect_primary(&mut world, &[A], LEASE_TERM + ms(500));
    expect_identical_copies(&mut world);
}

#[test]
fn two_empty_copies_do_not_found_a_volume_that_one_of_them_knows_has_begun() {
    let mut world = World::unstarted(1, Setup::default());
    let unstarted = world.map[&V].clone();
    world.isolate(C);
    world.each(World::start);
    world.run(ms(1000));
    // C hears of the first primary only from B, and gets no record.
    world.crash(A);
    world.cuts.remove(&(B, C));
    world.cuts.remove(&(C, B));
    world.is_map_down = true;
    world.run(ms(6000));

    world.replace_disk(B, world.empty_disk());
    world.restore(unstarted);
    world.is_map_down = false;
    world.start(B);
    world.run(ms(10_000));
    assert_eq!(world.primary(V), None);
    world.cuts.clear();
    world.start(A);
    expect_primary(&mut world, &[A], LEASE_TERM + ms(500));
    expect_identical_copies(&mut world);
}

#[test]
fn a_volume_whose_copies_have_lost_data_waits_for_the_operator() {
    for (victims, keeps_journal) in [(&[A, B][..], false), (&FOUNDERS, false), (&FOUNDERS, true)] {
        let mut world = running();
        world.run(ms(5000));
        world.each(World::crash);
        for &node in victims {
            let mut disk = world.empty_disk();
            if keeps_journal {
                disk.journal = world.image(node).journal;
            }
            world.replace_disk(node, disk);
        }
        // A restart does not make them forget.
        for _ in 0..2 {
            world.each(World::crash);
            world.each(World::start);
            world.run(ms(10_000));
            assert_eq!(world.primary(V), None);
            let Some(WaitingFor::Loss(loss)) = status(&world, C).waiting_for else { panic!() };
            assert_eq!(loss.nodes, victims);
        }
        let kept = status(&world, C).last.index.0 as usize;
        world.oracles.get_mut(&V).unwrap().stream.truncate(kept);
        assert!(world.accept_loss(C, V));
        expect_primary(&mut world, &FOUNDERS, ms(1000));
    }
}

#[test]
fn an_accepted_loss_passes_over_a_copy_that_cannot_be_read() {
    // The other two are empty, or have marks and are far behind.
    for are_empty in [true, false] {
        let mut world = World::unstarted(1, Setup::default());
        world.each(World::start);
        world.run(ms(1000));
        let images = [A, B].map(|node| world.image(node));
        world.run(ms(10_000));
        world.each(World::crash);
        let stored = &mut world.node(C).disk.store.now.entry(V).or_default().stored;
        stored.incomplete = Some(stored.digested.index);
        for (node, old) in [A, B].into_iter().zip(images) {
            world.replace_disk(node, if are_empty { world.empty_disk() } else { old });
        }
        world.each(World::start);
        world.run(ms(10_000));
        assert_eq!(world.primary(V), None);
        let waiting_for = status(&world, A).waiting_for;
        let Some(WaitingFor::Loss(loss)) = waiting_for else { panic!("{waiting_for:?}") };
        assert!(loss.best_node != C && loss.nodes.contains(&C), "{loss:?}");
        world.oracles.get_mut(&V).unwrap().stream.truncate(loss.best.index.0 as usize);
        assert!(world.accept_loss(A, V));
        expect_primary(&mut world, &[A, B], ms(2000));
        world.run(ms(1000));
        assert!(status(&world, C).diverged);
    }
}

#[test]
fn two_lost_shared_areas_need_the_operator_only_if_the_third_copy_is_behind() {
    for is_behind in [false, true] {
        let mut world = running();
        if is_behind {
            world.crash(C);
        }
        world.run(ms(1000));
        world.write_interval = None;
        world.run(ms(5000));
        for node in [A, B] {
            world.crash(node);
            let mut disk = world.empty_disk();
            disk.journal = world.image(node).journal;
            // Other volumes' records have long since overwritten the released ones.
            disk.journal.durable.get_mut(&V).unwrap().records.clear();
            world.replace_disk(node, disk);
        }
        world.each(World::start);
        if is_behind {
            world.run(ms(10_000));
            assert!(matches!(status(&world, C).waiting_for, Some(WaitingFor::Loss(_))));
        } else {
            expect_primary(&mut world, &[C], LEASE_TERM + ms(1000));
            expect_identical_copies(&mut world);
        }
    }
}

/// A record that every copy has flushed is committed even before those copies have caught up.
#[test]
fn a_copy_that_is_being_refilled_never_vouches_for_less_than_it_has_acknowledged() {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(5000));
    for node in [B, C] {
        world.crash(node);
        world.node(node).disk.store = world.empty_disk().store;
        // Records can now be kept only in the new shared area.
        world.set_jammed(node, true);
    }
    world.has_lost_a_disk = true;
    world.append(A, V);
    world.confirmations.clear();
    let end = status(&world, A).last;
    for node in [B, C] {
        world.start(node);
        world.run_until(ms(5000), |world| status(world, node).last == end).unwrap();
        world.node(node).is_disk_hung = true;
    }
    world.run(ms(1000));
    assert!([B, C].iter().all(|&node| status(&world, node).durable == end.index));
    assert!(world.confirmations.is_empty(), "neither journal shows the confirmed record");
    world.node(B).is_disk_hung = false;
    world.run_until(ms(100), |world| !world.confirmations.is_empty()).unwrap();
}

/// RocksDB opens an older state without complaint if the end of its manifest is lost.
#[test]
fn shared_areas_that_have_gone_back_are_noticed_even_if_the_volume_was_idle() {
    for is_idle in [false, true] {
        let mut world = running();
        world.run(ms(5000));
        let stores = FOUNDERS.map(|node| world.image(node).store);
        world.run(ms(5000));
        world.write_interval = world.write_interval.filter(|_| !is_idle);
        world.run(ms(5000));
        world.each(World::crash);
        for (node, store) in FOUNDERS.into_iter().zip(stores) {
            let mut disk = world.image(node);
            disk.store = store;
            // Other volumes' records have long since overwritten the released ones.
            disk.journal.durable.get_mut(&V).unwrap().records.retain(|_| !is_idle);
            world.replace_disk(node, disk);
        }
        world.each(World::start);
        world.run(ms(10_000));
        assert!(matches!(status(&world, A).waiting_for, Some(WaitingFor::Loss(_))));
    }
}

#[test]
fn records_that_are_damaged_on_both_sides_of_a_change_of_epoch_are_repaired() {
    let mut world = World::unstarted(1, Setup::default());
    world.backdate(Epoch(2));
    world.has_lost_a_disk = true;
    let stream = [record(1, 1, 8), record(1, 2, 8), record(2, 3, 8)];
    lay_down(&mut world, A, stream[..2].to_vec());
    lay_down(&mut world, B, [stream[0].clone(), stream[2].clone()]);
    lay_down(&mut world, C, stream[..2].to_vec());
    for (node, epoch_end) in [(A, None), (B, Some(stream[1].position))] {
        let copy = world.node(node).disk.journal.durable.get_mut(&V).unwrap();
        let integrity = &mut copy.metadata.as_mut().unwrap().integrity;
        integrity.damaged_through = Some(stream[2].position);
        integrity.damaged_epoch_bounds[0] = epoch_end;
    }
    for record in &stream {
        world.oracles.get_mut(&V).unwrap().record_committed(print(record));
    }
    world.each(World::start);
    expect_primary(&mut world, &[A, B], LEASE_TERM + ms(500));
    expect_identical_copies(&mut world);
}

/// `C` has digested the record that both others have lost, and lacks the one that follows it.
#[test]
fn an_undamaged_copy_takes_the_records_that_lie_beyond_the_others_damage() {
    let mut world = World::unstarted(1, Setup::default());
    world.backdate(Epoch(1));
    world.has_lost_a_disk = true;
    let stream: Vec<_> = (1..=3).map(|index| record(1, index, 8)).collect();
    for node in [A, B] {
        lay_down(&mut world, node, [stream[0].clone(), stream[2].clone()]);
        let copy = world.node(node).disk.journal.durable.get_mut(&V).unwrap();
        copy.metadata.as_mut().unwrap().integrity.damaged_through = Some(stream[2].position);
    }
    world.node(C).disk.store.run(StoreJob::Digest(V, stream[..2].to_vec()));
    for record in &stream {
        world.oracles.get_mut(&V).unwrap().record_committed(print(record));
    }
    world.each(World::start);
    expect_primary(&mut world, &[C], LEASE_TERM + ms(500));
    expect_identical_copies(&mut world);
}

#[test]
fn filling_one_gap_does_not_cost_the_records_beyond_the_next() {
    let mut world = World::unstarted(1, Setup::default());
    world.backdate(Epoch(1));
    world.has_lost_a_disk = true;
    let stream: Vec<_> = (1..=5).map(|index| record(1, index, 8)).collect();
    for (node, sound) in [(A, &[0, 2, 4][..]), (B, &[0, 1, 2]), (C, &[0, 1, 2, 3])] {
        lay_down(&mut world, node, sound.iter().map(|&at| stream[at].clone()));
        let copy = world.node(node).disk.journal.durable.get_mut(&V).unwrap();
        copy.metadata.as_mut().unwrap().integrity.damaged_through = Some(stream[4].position);
    }
    for record in &stream {
        world.oracles.get_mut(&V).unwrap().record_committed(print(record));
    }
    world.start(A);
    world.start(B);
    world.run(2 * LEASE_TERM);
    assert_eq!(status(&world, A).last, stream[2].position);
    world.each(World::crash);
    world.each(World::start);
    expect_primary(&mut world, &FOUNDERS, LEASE_TERM + ms(500));
    expect_identical_copies(&mut world);
}

/// `A` was deposed with a third record that was never committed. Only `B` still has the fourth,
/// and only its log can be completed, since `C` lacks the first.
#[test]
fn a_deposed_primarys_records_do_not_displace_those_beyond_a_gap() {
    for gap in [1, 2] {
        let mut world = World::unstarted(1, Setup::default());
        world.backdate(Epoch(2));
        world.has_lost_a_disk = true;
        let stream = [(1, 1), (1, 2), (2, 3), (2, 4)].map(|(epoch, at)| record(epoch, at, 8));
        lay_down(&mut world, A, (2..=3).map(|index| record(1, index, 8)));
        lay_down(&mut world, B, [&stream[1..gap], &stream[gap + 1..]].concat());
        lay_down(&mut world, C, stream[1..3].to_vec());
        for node in [A, B] {
            world.node(node).disk.store.run(StoreJob::Digest(V, stream[..1].to_vec()));
        }
        for node in [B, C] {
            let copy = world.node(node).disk.journal.durable.get_mut(&V).unwrap();
            let integrity = &mut copy.metadata.as_mut().unwrap().integrity;
            integrity.damaged_through = Some(stream[3].position);
            integrity.damaged_epoch_bounds[0] = (gap == 1).then_some(stream[1].position);
        }
        for record in &stream {
            world.oracles.get_mut(&V).unwrap().record_committed(print(record));
        }
        world.start(A);
        world.start(B);
        world.run(2 * LEASE_TERM);
        world.start(C);
        expect_primary(&mut world, &[B, C], LEASE_TERM + ms(500));
        world.run(ms(1000));
        expect_identical_copies(&mut world);
    }
}

/// Only `B`'s log can be completed: `C` lacks a record that both others have digested.
#[test]
fn a_log_that_has_lost_the_first_two_records_of_an_epoch_refuses_a_deposed_primarys() {
    let mut world = World::unstarted(1, Setup::default());
    world.backdate(Epoch(2));
    world.has_lost_a_disk = true;
    let stream = [(1, 1), (1, 2), (2, 3), (2, 4), (2, 5)].map(|(epoch, at)| record(epoch, at, 8));
    lay_down(&mut world, A, [stream[1].clone(), record(1, 3, 8)]);
    lay_down(&mut world, B, [stream[1].clone(), stream[4].clone()]);
    lay_down(&mut world, C, stream[1..].to_vec());
    for node in [A, B] {
        world.node(node).disk.store.run(StoreJob::Digest(V, stream[..2].to_vec()));
    }
    for (node, damaged) in [(B, 2), (C, 0)] {
        let copy = world.node(node).disk.journal.durable.get_mut(&V).unwrap();
        let integrity = &mut copy.metadata.as_mut().unwrap().integrity;
        integrity.damaged_through = Some(stream[4].position);
        integrity.damaged_epoch_bounds[0] = Some(stream[damaged].position);
    }
    for record in &stream {
        world.oracles.get_mut(&V).unwrap().record_committed(print(record));
    }
    world.start(A);
    world.start(B);
    world.run(2 * LEASE_TERM);
    world.start(C);
    expect_primary(&mut world, &[B], LEASE_TERM + ms(500));
    world.run(ms(1000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_volume_that_has_been_served_outlives_its_primary_however_early_a_replica_was_cut_off() {
    let mut served = 0;
    for micros in (0..40_000).step_by(200) {
        let mut world = World::unstarted(1, Setup::default());
        world.each(World::start);
        world.run(ms(micros) / 1000);
        world.isolate(C);
        world.run(ms(1000));
        if world.primary(V).is_some() {
            served += 1;
            world.crash(A);
        }
        world.cuts.clear();
        expect_primary(&mut world, &[A, B, C], LEASE_TERM + ms(1000));
    }
    assert!((1..200).contains(&served), "the cuts must span the start: {served}");
}

/// Its disk is empty, or as it was just before the first election. Either may have had a later life.
#[test]
fn a_copy_that_has_missed_the_creation_cannot_stand_in_for_the_primary() {
    for has_mark in [false, true] {
        let mut world = World::unstarted(1, Setup::default());
        world.start(C);
        world.run(ms(100));
        assert!(world.has_flushed_mark(C, V));
        let disk = if has_mark { world.image(C) } else { world.empty_disk() };
        world.each(World::start);
        world.run(ms(1000));
        // Only `A` and the lost disk have the last writes.
        world.cuts.insert((A, B));
        world.run(ms(200));
        assert!(status(&world, A).committed > status(&world, B).last.index);
        world.crash(A);
        world.replace_disk(C, disk);
        world.cuts.clear();
        world.start(C);
        assert_eq!(world.run_until(ms(60_000), |world| world.primary(V).is_some()), None);
        world.start(A);
        expect_primary(&mut world, &FOUNDERS, LEASE_TERM + ms(1000));
        world.run(ms(4000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_new_volume_waits_for_its_third_copy_even_if_that_is_given_up() {
    let mut world = World::unstarted(1, Setup::default());
    world.start(A);
    world.start(B);
    world.run(ms(1000));
    world.act(A, |core, now| core.give_up_on(now, C));
    world.run(ms(20_000));
    assert_eq!(world.primary(V), None);
    assert!(status(&world, A).is_new());
    assert_eq!(status(&world, A).waiting_for, Some(WaitingFor::Copies(vec![C])));
    world.start(C);
    expect_primary(&mut world, &[A], ms(1000));
    world.crash(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(1000));
}

#[test]
fn a_given_up_copy_confirms_nothing_if_either_side_knows_of_that() {
    for informed in [A, B] {
        let mut world = running();
        world.crash(C);
        world.act(informed, |core, _| core.set_barred(vec![B]));
        world.run(ms(100));
        let committed = status(&world, A).committed;
        world.run(ms(10_000));
        assert_eq!(status(&world, A).committed, committed);
        world.act(informed, |core, _| core.set_barred(Vec::new()));
        expect_primary(&mut world, &[A, B], ms(2000));
    }
}

#[test]
fn a_copy_on_another_server_than_the_map_names_confirms_nothing() {
    let mut world = running();
    world.crash(C);
    let server = world.node(B).incarnation.server();
    world.act(A, |core, _| core.set_server(B, Tenure { generation: 1, server: server.next() }));
    world.run(ms(100));
    let committed = status(&world, A).committed;
    world.run(ms(10_000));
    assert_eq!(status(&world, A).committed, committed);
    world.act(A, |core, _| core.set_server(B, Tenure { generation: 2, server }));
    expect_primary(&mut world, &[A, B], ms(2000));
}

#[test]
fn a_primary_without_the_map_believes_a_peers_tenure_only_if_that_is_later() {
    let mut world = running();
    world.crash(C);
    world.map_cuts.insert(A);
    let server = world.node(B).incarnation.server();
    world.act(A, |core, _| core.set_server(B, Tenure { generation: 2, server: server.next() }));
    for (generation, counts) in [(1, false), (3, crate::VERSION >= emberfs_types::Version::V6)] {
        world.act(B, |core, _| core.set_server(B, Tenure { generation, server }));
        world.run(ms(100));
        let committed = status(&world, A).committed;
        world.run(ms(1000));
        assert_eq!(status(&world, A).committed > committed, counts);
    }
}

#[test]
fn a_former_member_that_has_nothing_of_an_accepted_loss_frees_its_copy() {
    let mut world = running();
    world.crash(C);
    world.act(A, |core, now| core.replace_copy(now, V, C, crate::world::D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| !world.map[&V].copies.contains(&C)).unwrap();
    world.run(ms(1000));
    world.each(World::crash);
    for node in [B, crate::world::D] {
        world.replace_disk(node, world.empty_disk());
        world.start(node);
    }
    world.start(A);
    world.run(ms(8000));
    assert!(world.accept_loss(A, V));
    world.start(C);
    world.run(ms(20_000));
    assert!(world.node(C).disk.store.now[&V].prints.is_empty(), "the copy is kept");
}

#[test]
fn a_former_member_that_has_lost_its_shared_area_frees_its_journal() {
    let mut world = running();
    world.run(ms(5000));
    world.crash(C);
    world.act(A, |core, now| core.replace_copy(now, V, C, crate::world::D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| !world.map[&V].copies.contains(&C)).unwrap();
    let empty = world.empty_disk().store;
    world.replace_store(C, empty);
    world.start(C);
    let fill = |world: &mut World| world.act(C, |core, _| core.journal_mut().fill()).unwrap();
    assert!(fill(&mut world) > 0.0);
    world.run(ms(20_000));
    assert!(fill(&mut world) <= 0.0, "its records stay in the journal");
}

#[test]
fn a_former_primary_with_uncommitted_records_and_no_shared_area_frees_its_journal() {
    expect_former_primary_to_free_its_journal(|_| {});
}

#[test]
#[should_panic(expected = "its records stay in the journal")]
fn known_bug_a_former_primary_with_uncommitted_records_frees_its_journal_in_an_idle_volume() {
    expect_former_primary_to_free_its_journal(|world| world.write_interval = None);
}

/// The members' disks go back unnoticed, so the former primary's journal has the last copy of records
/// that were committed.
#[test]
fn a_former_primary_with_no_shared_area_keeps_the_last_copy_of_committed_records() {
    use crate::world::D;
    let mut world = running();
    world.run(ms(5000));
    let images = [B, C].map(|node| world.image(node));
    world.run(ms(100));
    world.crash(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(1000));
    world.run(ms(1000));
    let primary = world.primary(V).unwrap();
    world.act(primary, |core, now| core.replace_copy(now, V, A, D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| !world.map[&V].copies.contains(&A)).unwrap();
    world.each(World::crash);
    for (node, disk) in [B, C].into_iter().zip(images).chain([(D, world.empty_disk())]) {
        world.replace_disk(node, disk);
    }
    for node in [B, C, D] {
        world.start(node);
    }
    world.run(ms(1000));
    let kept = status(&world, B).last.max(status(&world, C).last).index.0 as usize;
    let stream = &mut world.oracles.get_mut(&V).unwrap().stream;
    assert!(kept < stream.len());
    stream.truncate(kept);
    expect_primary(&mut world, &[B, C], ms(15_000));
    world.run(ms(5000));

    let empty = world.empty_disk().store;
    world.replace_store(A, empty);
    world.start(A);
    world.run(ms(60_000));
    let fill = world.act(A, |core, _| core.journal_mut().fill()).unwrap();
    assert!(fill > 0.0, "the last copy of committed records is erased");
}

fn expect_former_primary_to_free_its_journal(after_crash: fn(&mut World)) {
    let mut world = running();
    world.run(ms(5000));
    world.isolate(A);
    world.run(ms(100));
    world.crash(A);
    after_crash(&mut world);
    world.cuts.clear();
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(1000));
    world.run(ms(1000));
    let primary = world.primary(V).unwrap();
    world.act(primary, |core, now| core.replace_copy(now, V, A, crate::world::D)).unwrap().unwrap();
    world.run_until(ms(10_000), |world| !world.map[&V].copies.contains(&A)).unwrap();
    let empty = world.empty_disk().store;
    world.replace_store(A, empty);
    world.start(A);
    let fill = |world: &mut World| world.act(A, |core, _| core.journal_mut().fill()).unwrap();
    assert!(fill(&mut world) > 0.0);
    world.run(ms(60_000));
    assert!(fill(&mut world) <= 0.0, "its records stay in the journal");
}

/// `A` has lost its shared area and `B` its disk, but the journal of `A` has all that `C` lacks.
#[test]
fn no_loss_is_offered_while_a_log_is_being_completed() {
    let setup = crate::world::Setup { record_bytes: 8000, log_bytes: 64 << 20, ..<_>::default() };
    let mut world = super::running_with(setup);
    world.run(ms(20_000));
    let job_time = std::mem::replace(&mut world.node(A).job_time, ms(60_000));
    world.run(ms(100));
    world.crash(C);
    world.run(ms(2000));
    let empty = world.empty_disk();
    world.replace_store(A, empty.store.clone());
    world.replace_disk(B, empty);
    world.node(A).job_time = job_time;
    world.distances.insert(C, ms(50));
    world.each(World::start);
    let is_served = |world: &mut World| {
        assert!([A, B, C].into_iter().all(|node| !world.accept_loss(node, V)));
        world.primary(V).is_some()
    };
    world.run_until(ms(30_000), is_served).unwrap();
}
