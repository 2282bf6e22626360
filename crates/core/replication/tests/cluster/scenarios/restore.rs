//! A map that is restored from a backup, and an operator who gives up on the wrong node.

use emberfs_replication::{RoleName, WaitingFor};
use emberfs_types::{Epoch, LEASE_TERM, NodeId, Placement};

use super::{V, expect_identical_copies, expect_primary, running, status};
use crate::oracle::Oracle;
use crate::world::{A, B, C, D, E, FOUNDERS, NODES, Setup, World, ms};

#[track_caller]
fn expect_no_primary(world: &mut World) {
    assert_eq!(world.run_until(ms(15_000), |world| world.primary(V).is_some()), None);
}

/// Moves both replicas' copies to `D` and `E`, whose old holders hear nothing of it. Returns the
/// map's entry from before.
fn move_replicas_unheard(world: &mut World) -> Placement {
    let backup = world.map[&V].clone();
    for (leaving, joining) in [(C, D), (B, E)] {
        world.isolate(leaving);
        world.act(A, |core, now| core.replace_copy(now, V, leaving, joining)).unwrap().unwrap();
        // Any longer, and the first would begin to seek, and read the map.
        world.run(LEASE_TERM / 4);
    }
    assert_eq!(world.map[&V].copies, [A, E, D]);
    assert!([B, C].into_iter().all(|node| status(world, node).role == RoleName::Replica));
    backup
}

#[test]
fn copies_that_start_under_a_restored_map_keep_their_undigested_records() {
    let mut world = running();
    let (backup, right) = (move_replicas_unheard(&mut world), world.map[&V].clone());
    for node in [A, B, C, D, E] {
        world.crash(node);
    }
    // The map is wrong for a while, and then the one disk that it did name is lost.
    world.map.insert(V, backup);
    world.start(D);
    world.start(E);
    world.run(ms(10_000));
    world.replace_disk(A, world.empty_disk());
    world.store_in_map(right);
    world.start(A);
    expect_primary(&mut world, &[D, E], ms(10_000));
    world.run(ms(1000));
    expect_identical_copies(&mut world);
}

#[test]
fn former_copies_do_not_take_over_under_a_restored_map() {
    for first_disk_is_lost in [false, true] {
        let mut world = running();
        let backup = move_replicas_unheard(&mut world);
        world.each(World::crash);
        world.run(LEASE_TERM);
        world.restore(backup);
        world.cuts.clear();
        if first_disk_is_lost {
            world.replace_disk(A, world.empty_disk());
        }
        for node in FOUNDERS {
            world.start(node);
        }
        expect_no_primary(&mut world);

        world.each(World::start);
        expect_primary(&mut world, &[A, D, E], LEASE_TERM + ms(2000));
        world.run(ms(1000));
        assert_eq!(world.map[&V].copies, [A, E, D]);
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_candidate_does_not_win_with_a_vote_that_it_got_under_an_older_membership() {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(100));
    // Only A and D hear of the joint membership, and A's daemon restarts.
    world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(1000), |world| world.status(D, V).is_some_and(|it| it.trusted)).unwrap();
    world.cuts.extend([(A, B), (B, A), (A, C), (D, B), (D, C)]);
    world.run(ms(300));
    world.kill_daemon(A);
    world.cuts.remove(&(A, C));
    world.choked.insert(A);
    world.start(A);
    world.run(ms(500));

    // A and B both claim epoch 2, since the map goes back between their claims.
    let backup = world.map[&V].clone();
    world.map_cuts.extend([C, D]);
    world.map_delay = ms(700);
    world.run_until(LEASE_TERM, |world| world.map[&V].epoch > backup.epoch).unwrap();
    world.restore(backup);
    world.map_delay = ms(0);
    world.map_cuts.insert(B);
    world.run_until(ms(1000), |world| status(world, A).role == RoleName::Candidate).unwrap();
    world.map_cuts.remove(&B);
    world.cuts.insert((A, C));
    world.choked.clear();

    // B wins with C's vote, and then seats D, which has voted for A.
    expect_primary(&mut world, &[B], ms(1500));
    world.run_until(ms(1000), |world| world.sealed(D, V) == Epoch(2)).unwrap();
    world.run(ms(50));
    assert_eq!((status(&world, A).role, status(&world, A).epoch), (RoleName::Candidate, Epoch(2)));
    world.isolate(A);
    world.cuts.remove(&(D, B));
    world.write_interval = Some(ms(5));
    world.act(B, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
    world.run_until(ms(500), |world| world.map[&V].copies == [A, B, D]).unwrap();
    world.run(ms(100));

    // If A won now, it would admit D with an empty disk, and they would go on without B's records.
    world.crash(B);
    world.cuts.clear();
    world.map_cuts.clear();
    world.run(ms(50));
    world.replace_disk(D, world.empty_disk());
    world.start(D);
    expect_no_primary(&mut world);
    world.start(B);
    expect_primary(&mut world, &[B], 2 * LEASE_TERM);
    world.run(ms(2000));
    expect_identical_copies(&mut world);
}

/// The nodes that are up wait, and say for what. Then all start, and the operator gives the word.
#[track_caller]
fn expect_to_wait_for_the_operator(world: &mut World, waiting: NodeId) {
    expect_no_primary(world);
    assert_eq!(status(world, waiting).waiting_for, Some(WaitingFor::Confirmation));
    world.each(World::start);
    world.confirm_map();
    expect_primary(world, &NODES, LEASE_TERM + ms(2000));
    world.run(ms(1000));
    expect_identical_copies(world);
}

#[test]
fn former_copies_that_have_all_forgotten_wait_under_a_restored_snapshot() {
    for (are_empty, third_has_stayed_up) in [(true, false), (false, false), (true, true)] {
        let mut world = running();
        let (backup, images) = (world.map.clone(), [world.image(A), world.image(B)]);
        move_replicas_unheard(&mut world);
        world.pause(C);
        for node in NODES.into_iter().filter(|&node| !(node == C && third_has_stayed_up)) {
            world.crash(node);
        }
        for (node, old) in [A, B].into_iter().zip(images) {
            world.replace_disk(node, if are_empty { world.empty_disk() } else { old });
        }
        world.restore_snapshot(&backup);
        world.cuts.clear();
        world.resume(C);
        for node in FOUNDERS {
            world.start(node);
        }
        expect_to_wait_for_the_operator(&mut world, B);
    }
}

#[test]
fn a_former_primary_that_wakes_under_a_restored_snapshot_gets_no_followers() {
    let mut world = running();
    let backup = world.map.clone();
    let (primary, other) = depose_unheard(&mut world);
    for (leaving, joining) in [(A, D), (other, E)] {
        world
            .act(primary, |core, now| core.replace_copy(now, V, leaving, joining))
            .unwrap()
            .unwrap();
        world.run(ms(1500));
    }
    world.crash(D);
    world.crash(E);
    for node in [B, C] {
        world.replace_disk(node, world.empty_disk());
    }
    world.restore_snapshot(&backup);
    world.cuts.clear();
    world.resume(A);
    for node in FOUNDERS {
        world.start(node);
    }
    expect_to_wait_for_the_operator(&mut world, B);
}

#[test]
fn a_primary_whose_clock_may_stop_confirms_a_restored_snapshot_only_after_a_new_promise() {
    let mut world = running();
    world.act(A, |core, _| core.set_trusts_clock(false));
    world.isolate(A);
    world.run(ms(10));
    // To a clock that has stood still, the restore takes no time.
    world.restore(Placement { is_restored: true, ..world.map[&V].clone() });
    world.run(ms(1500));
    assert!(world.map[&V].is_restored);
    world.cuts.clear();
    world.run(ms(1500));
    assert!(!world.map[&V].is_restored);
}

#[test]
fn a_snapshot_from_before_a_volumes_first_start_does_not_start_it_again() {
    let mut world = World::unstarted(1, Setup::default());
    let backup = world.map.clone();
    world.each(World::start);
    world.run(ms(1000));
    world.each(World::crash);
    world.replace_disk(B, world.empty_disk());
    world.replace_disk(C, world.empty_disk());
    world.restore_snapshot(&backup);
    world.start(B);
    world.start(C);
    expect_no_primary(&mut world);
    assert_eq!(status(&world, C).waiting_for, Some(WaitingFor::Confirmation));
    world.each(World::start);
    world.confirm_map();
    expect_no_primary(&mut world);
    assert!(world.accept_loss(C, V));
    expect_primary(&mut world, &[A], ms(1000));
    world.run(ms(1000));
    expect_identical_copies(&mut world);
}

#[test]
fn copies_that_have_stayed_up_confirm_a_restored_snapshot_by_themselves() {
    for primary_is_lost in [false, true] {
        let mut world = running();
        let backup = world.map.clone();
        move_replicas_unheard(&mut world);
        world.crash(if primary_is_lost { A } else { D });
        world.restore_snapshot(&backup);
        world.each(World::start);
        world.run(LEASE_TERM + ms(1500));
        assert!(!world.map[&V].is_restored);
        assert_eq!(world.map[&V].copies, [A, E, D]);
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_fork_that_two_lost_disks_allow_does_not_dismiss_the_true_copies() {
    let mut world = running();
    let backup = move_replicas_unheard(&mut world);
    world.each(World::crash);
    for node in [A, B] {
        world.replace_disk(node, world.empty_disk());
    }
    world.run(LEASE_TERM);
    // Nobody who is up knows of the moves, and the map shows no restore, so the stream forks. What `D` holds can still be rescued.
    let fork = world.node(C).disk.store.now[&V].prints.len();
    world.oracles.get_mut(&V).unwrap().stream.truncate(fork);
    world.map.insert(V, backup);
    world.cuts.clear();
    for node in FOUNDERS {
        world.start(node);
    }
    world.run(ms(5000));
    assert!(world.accept_loss(C, V));
    world.run(ms(20_000));
    let held = world.node(D).disk.store.now[&V].prints.len();
    assert!(fork < held && held < world.oracles[&V].stream.len());

    world.start(D);
    world.run(ms(15_000));
    assert_eq!(world.node(D).disk.store.now[&V].prints.len(), held);
}

#[test]
fn copies_that_a_restored_map_does_not_name_take_over_and_put_it_right() {
    let mut world = running();
    let backup = move_replicas_unheard(&mut world);
    world.crash(A);
    world.restore(backup);
    world.cuts.retain(|&pair| ![(B, C), (C, B)].contains(&pair));
    expect_primary(&mut world, &[D, E], LEASE_TERM + ms(1500));
    assert_eq!(world.map[&V].copies, [A, E, D]);
    world.run(ms(10_000));
    world.start(A);
    world.run(ms(1000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_change_of_copies_that_is_cut_short_at_any_moment_survives_a_restore() {
    for step in 0..40 {
        let mut world = running();
        let backup = world.map[&V].clone();
        world.isolate(C);
        world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
        world.run_until(ms(1000), |world| world.status(D, V).is_some_and(|it| it.trusted));
        world.run(ms(step / 2 + step % 2 * 5 * step));
        // Whichever side may go on without the other does, and then the map favours the other.
        world.crash(A);
        world.run(ms(7000));
        world.isolate(B);
        world.isolate(D);
        world.run(LEASE_TERM);
        world.crash(B);
        world.crash(D);
        world.restore(backup);
        world.cuts.clear();
        world.start(A);
        world.run(ms(1000));
        world.act(A, |core, now| core.give_up_on(now, B));
        world.run(ms(7000));

        world.each(World::start);
        expect_primary(&mut world, &NODES, LEASE_TERM + ms(2000));
        world.run(ms(2000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn the_new_copies_never_go_on_alone_while_the_old_ones_still_could() {
    for step in 0..80 {
        let mut world = running();
        world.weather.delay = ms(4);
        let backup = world.map[&V].clone();
        world.isolate(C);
        world.act(A, |core, now| core.replace_copy(now, V, C, D)).unwrap().unwrap();
        let is_trusted = |world: &mut World| world.status(D, V).is_some_and(|it| it.trusted);
        world.run_until(ms(1000), is_trusted).unwrap();
        world.run(ms(step) / 2);
        // `A` and `D` are a majority of the new copies, and `B` and `C` of the old.
        world.isolate(B);
        world.run(ms(1000));
        world.crash(A);
        world.crash(D);
        world.restore(backup);
        world.cuts.clear();
        world.run(ms(6000));

        world.each(World::start);
        expect_primary(&mut world, &NODES, LEASE_TERM + ms(2000));
        world.run(ms(1000));
        expect_identical_copies(&mut world);
    }
}

/// `B` and `C` replace `A`, which hears nothing of it. Returns the primary, and then the other.
fn depose_unheard(world: &mut World) -> (NodeId, NodeId) {
    world.isolate(A);
    world.pause(A);
    expect_primary(world, &[B, C], LEASE_TERM + ms(100));
    world.run(ms(500));
    if world.primary(V) == Some(B) { (B, C) } else { (C, B) }
}

#[test]
fn a_lost_disk_and_a_restored_map_do_not_bring_a_deposed_primary_back() {
    for is_empty in [true, false] {
        let mut world = running();
        let (backup, images) = (world.map[&V].clone(), [world.image(B), world.image(C)]);
        let (successor, voter) = depose_unheard(&mut world);
        let old = images[usize::from(voter == C)].clone();
        world.crash(successor);
        world.replace_disk(voter, if is_empty { world.empty_disk() } else { old });
        world.run(LEASE_TERM);
        world.restore(backup);
        world.cuts.clear();
        world.resume(A);
        world.start(voter);
        expect_no_primary(&mut world);
        assert_eq!(status(&world, A).waiting_for, Some(WaitingFor::Copies(vec![successor])));

        world.start(successor);
        expect_primary(&mut world, &[successor], LEASE_TERM + ms(2000));
        world.run(ms(1000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_primary_that_has_kept_its_eye_on_the_map_goes_on_with_either_replica() {
    let mut world = running();
    world.crash(B);
    world.crash(C);
    world.run(ms(20_000));
    world.start(C);
    expect_primary(&mut world, &[A], ms(1000));
}

#[test]
fn a_primary_that_has_lost_sight_of_the_map_goes_on_at_the_operators_word() {
    let mut world = running();
    world.crash(B);
    world.crash(C);
    world.is_map_down = true;
    world.run(ms(20_000));
    world.is_map_down = false;
    world.start(C);
    expect_no_primary(&mut world);
    world.act(A, |core, now| core.give_up_on(now, B));
    expect_primary(&mut world, &[A], ms(500));
}

#[test]
fn a_removed_volume_stays_removed() {
    let mut world = running();
    let backup = world.map[&V].clone();
    world.isolate(C);
    super::remove_volume(&mut world, &[A, B]);
    world.run(ms(1000));
    world.each(World::crash);
    world.cuts.clear();
    world.restore(backup);
    world.each(World::start);
    expect_no_primary(&mut world);
    assert!(world.map[&V].is_removed());
}

#[test]
fn a_node_that_was_given_up_and_returns_with_records_of_its_own_is_kept_apart() {
    let mut world = running();
    world.isolate(C);
    world.run(ms(3000));
    world.each(World::crash);
    world.replace_disk(B, world.empty_disk());
    world.cuts.clear();
    world.start(B);
    world.start(C);
    world.run(ms(5000));
    // What only `A` has is lost to the stream, on the operator's word. `A` has digested some of it.
    let prints = |world: &mut World| world.node(A).disk.store.durable[&V].prints.clone();
    let (kept, abandoned) = (status(&world, C).last.index.0, prints(&mut world));
    assert!(abandoned.len() > kept as usize);
    world.oracles.get_mut(&V).unwrap().stream.truncate(kept as usize);
    world.act(C, |core, now| core.give_up_on(now, A));
    assert!(world.accept_loss(C, V));
    expect_primary(&mut world, &[C], ms(1000));
    world.run(ms(20));

    world.each(World::crash);
    world.each(World::start);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(2000));
    world.run(ms(3000));
    let primary = world.primary(V).unwrap();
    assert!(!status(&world, A).trusted && status(&world, A).role != RoleName::Primary);
    world.act(primary, |core, now| core.replace_copy(now, V, A, D)).unwrap().unwrap();
    world.run(ms(15_000));
    expect_identical_copies(&mut world);
    assert_eq!(prints(&mut world), abandoned);
}

#[test]
fn the_latest_owner_and_mode_of_the_top_directory_outlast_a_restore() {
    let setting = |mode, seconds| {
        let (dir, time) =
            (emberfs_types::FileId::ROOT, emberfs_types::Timestamp { seconds, nanos: 0 });
        vec![emberfs_types::Ancestor { dir, mode, uid: 0, gid: 0, time }]
    };
    let mut world = running();
    world.store_in_map(Placement { way: setting(0o777, 1), ..world.map[&V].clone() });
    world.run(ms(100));
    let backup = world.map[&V].clone();
    world.store_in_map(Placement { way: setting(0o755, 2), ..backup.clone() });
    world.run(ms(100));
    world.each(World::crash);
    world.restore(backup);
    world.each(World::start);
    world.run(LEASE_TERM + ms(3000));
    assert_eq!(world.map[&V].way, setting(0o755, 2));
}

#[test]
fn copies_that_have_all_restarted_wait_while_three_other_nodes_could_hold_the_volume() {
    let outsiders = [D, E, NodeId(6)];
    let set_unheard = |world: &mut World, unheard: &[NodeId]| {
        for node in FOUNDERS {
            world.act(node, |core, now| core.set_unheard(now, unheard.into()));
        }
    };
    let mut world = running();
    set_unheard(&mut world, &outsiders);
    world.crash(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(100));

    world.each(World::crash);
    world.each(World::start);
    set_unheard(&mut world, &outsiders);
    expect_no_primary(&mut world);
    assert_eq!(status(&world, A).waiting_for, Some(WaitingFor::Copies(outsiders.into())));
    set_unheard(&mut world, &outsiders[1..]);
    expect_primary(&mut world, &FOUNDERS, ms(1000));
}

/// The three disks and the map are then exactly as they once truly were.
#[test]
#[should_panic(expected = "confirmed writes are lost without a warning")]
fn known_bug_two_disks_that_go_back_while_the_third_is_behind_lose_confirmed_writes() {
    let mut world = running();
    world.crash(C);
    world.run(ms(100));
    let images = [A, B].map(|node| world.image(node));
    world.run(ms(1000));
    world.each(World::crash);
    for (node, old) in [A, B].into_iter().zip(images) {
        world.replace_disk(node, old);
    }
    world.each(World::start);
    world.run(ms(1000));
    let kept = status(&world, A).last.max(status(&world, B).last).index.0 as usize;
    let stream = &mut world.oracles.get_mut(&V).unwrap().stream;
    assert!(kept < stream.len());
    stream.truncate(kept);
    let serves = world.run_until(ms(15_000), |world| world.primary(V).is_some());
    assert_eq!(serves, None, "confirmed writes are lost without a warning");
}

/// The copies that the volume has moved to are down. They are too few to be waited for, or have been given up.
#[test]
fn a_fork_that_began_while_the_true_copies_were_down_is_kept_and_reported() {
    let mut world = with_fork();
    world.replace_disk(A, world.empty_disk());
    world.each(World::start);
    expect_primary(&mut world, &[A, D, E], LEASE_TERM + ms(2000));
    for _ in 0..2 {
        world.run(ms(20_000));
        for node in [B, C] {
            let is_kept = world.node(node).disk.store.now[&V].stored.is_readable();
            assert!(is_kept, "the writes of the fork are erased");
            assert_eq!(world.act(node, |core, now| core.status(now).forks), Some(vec![V]));
            world.crash(node);
            world.start(node);
        }
    }
}

/// `A` is a member in both histories. An import would mix the two.
#[test]
fn a_member_that_has_taken_part_in_a_fork_keeps_it_and_does_not_follow_the_true_primary() {
    let mut world = with_fork();
    let forked = world.node(A).disk.store.now.get(&V).map(|it| it.prints.clone());
    for node in [A, D, E] {
        world.start(node);
    }
    expect_primary(&mut world, &[D, E], LEASE_TERM + ms(2000));
    world.run(ms(20_000));
    assert!(status(&world, A).diverged && !status(&world, A).trusted);
    assert_eq!(world.act(A, |core, now| core.status(now).forks), Some(vec![V]));
    assert_eq!(world.node(A).disk.store.now.get(&V).map(|it| it.prints.clone()), forked);
}

/// The primary remembers 64 epochs, so after these it can no longer show that the copies are forked.
#[test]
fn a_fork_that_has_been_reported_is_not_forgotten_after_many_epochs() {
    let mut world = with_fork();
    world.each(World::start);
    expect_primary(&mut world, &[D, E], LEASE_TERM + ms(2000));
    world.run(ms(20_000));
    let prints = |world: &mut World| {
        FOUNDERS.map(|node| world.node(node).disk.store.now.get(&V).map(|it| it.prints.clone()))
    };
    let forked = prints(&mut world);
    for _ in 0..70 {
        let primary = world.primary(V).unwrap();
        world.kill_daemon(primary);
        world.start(primary);
        world.run(ms(100));
        expect_primary(&mut world, &[D, E], ms(15_000));
        world.run(ms(200));
    }
    for _ in 0..2 {
        world.run(ms(10_000));
        assert_eq!(prints(&mut world), forked);
        for node in FOUNDERS {
            assert_eq!(world.act(node, |core, now| core.status(now).forks), Some(vec![V]));
            world.crash(node);
            world.start(node);
        }
    }
}

/// Elections do not compare histories, so a fork's member can win one, and mark the true copies.
#[test]
fn true_copies_that_have_the_mark_of_a_fork_elect_a_primary_after_a_restart_and_lose_it() {
    fn mark(world: &mut World, node: NodeId) -> &mut bool {
        let copy = world.node(node).disk.journal.durable.get_mut(&V).unwrap();
        &mut copy.metadata.as_mut().unwrap().has_fork_mark
    }
    let mut world = running();
    world.run(ms(1000));
    for node in FOUNDERS {
        world.crash(node);
        *mark(&mut world, node) = true;
        world.start(node);
    }
    expect_primary(&mut world, &FOUNDERS, ms(15_000));
    world.run(ms(5000));
    for node in FOUNDERS {
        assert!(status(&world, node).trusted);
        world.crash(node);
        assert!(!*mark(&mut world, node));
    }
}

/// The volume has moved to `A`, `D` and `E`. The founders have then served a fork, and all nodes are down.
fn with_fork() -> World {
    let mut world = running();
    world.isolate(C);
    world.run(ms(100));
    let images = [A, B].map(|node| world.image(node));
    let backup = move_replicas_unheard(&mut world);
    for node in FOUNDERS {
        world.crash(node);
    }
    expect_primary(&mut world, &[D, E], LEASE_TERM + ms(1000));
    for _ in 0..2 {
        world.start(A);
        world.run(ms(5000));
        let primary = world.primary(V).unwrap();
        world.crash(primary);
        expect_primary(&mut world, &[A, D, E], LEASE_TERM + ms(1000));
        world.start(primary);
        world.run(ms(5000));
    }
    world.each(World::crash);
    world.run(LEASE_TERM);
    let (right, truth) = (world.map[&V].clone(), world.oracles.remove(&V).unwrap());

    world.oracles.insert(V, Oracle::default());
    for (node, old) in [A, B].into_iter().zip(images) {
        world.replace_disk(node, old);
    }
    world.cuts.clear();
    world.map.insert(V, backup);
    for node in FOUNDERS {
        world.start(node);
    }
    expect_primary(&mut world, &FOUNDERS, LEASE_TERM + ms(2000));
    world.run(ms(1000));
    world.each(World::crash);
    world.run(LEASE_TERM);

    // The true copies return, and put their entry back.
    world.oracles.insert(V, truth);
    world.map.insert(V, right);
    world
}

/// The fork's membership has the later epoch, so the true copies adopt it and take themselves to have left.
#[test]
#[should_panic(expected = "the true copies are shut out")]
fn known_bug_a_fork_that_has_reached_a_later_epoch_does_not_shut_out_the_true_copies() {
    let mut world = with_fork_after(8);
    for node in [A, D, E] {
        world.start(node);
    }
    let is_led = |world: &mut World| world.primary(V).is_some_and(|it| [D, E].contains(&it));
    assert!(world.run_until(ms(60_000), is_led).is_some(), "the true copies are shut out");
}

/// Epochs have no ids at version 1, and a migration gives none to those that are past.
#[test]
#[should_panic(expected = "the writes of the fork are erased")]
fn known_bug_a_fork_that_began_before_the_cluster_was_finalized_is_kept() {
    let mut world = with_fork_after(0);
    world.each(|world, node| {
        let copies = world.node(node).disk.journal.durable.values_mut();
        copies.filter_map(|copy| copy.metadata.as_mut()).for_each(|it| it.lineage.clear());
    });
    let is_kept = |world: &mut World, node| {
        world.node(node).disk.store.now.get(&V).is_some_and(|it| it.stored.is_readable())
    };
    assert!(is_kept(&mut world, B) && is_kept(&mut world, C));
    world.replace_disk(A, world.empty_disk());
    world.each(World::start);
    expect_primary(&mut world, &[A, D, E], LEASE_TERM + ms(2000));
    world.run(ms(20_000));
    assert!(is_kept(&mut world, B) && is_kept(&mut world, C), "the writes of the fork are erased");
}

/// As [`with_fork`], with so many further elections in the fork.
fn with_fork_after(elections: usize) -> World {
    let elect = |world: &mut World, members: &[NodeId], count| {
        for _ in 0..count {
            let primary = world.primary(V).unwrap();
            world.crash(primary);
            expect_primary(world, members, LEASE_TERM + ms(1000));
            world.start(primary);
            world.run(ms(5000));
        }
        world.each(World::crash);
        world.run(LEASE_TERM);
    };
    let mut world = running();
    world.isolate(C);
    world.run(ms(100));
    let images = [A, B].map(|node| world.image(node));
    let backup = move_replicas_unheard(&mut world);
    world.crash(B);
    world.crash(C);
    elect(&mut world, &[A, D, E], 3);
    let right = world.map.insert(V, backup).unwrap();
    let truth = world.oracles.insert(V, Oracle::default()).unwrap();

    for (node, old) in [A, B].into_iter().zip(images) {
        world.replace_disk(node, old);
    }
    world.cuts.clear();
    for node in FOUNDERS {
        world.start(node);
    }
    expect_primary(&mut world, &FOUNDERS, LEASE_TERM + ms(2000));
    world.run(ms(1000));
    elect(&mut world, &FOUNDERS, elections);

    world.oracles.insert(V, truth);
    world.map.insert(V, right);
    world
}
