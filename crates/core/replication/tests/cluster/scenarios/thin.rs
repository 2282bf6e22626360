//! Lending an absent copy's seat to a thin copy. A leads, B is absent, and D is thin.

use emberfs_replication::{Notice, Refusal, ReplicaStatus, Replicator, RoleName, WaitingFor};
use emberfs_types::{Epoch, Index, InodeId, LEASE_TERM, NodeId, Version};

use super::{V, expect_identical_copies, expect_primary, longest_stall, status};
use crate::world::{A, B, C, D, Disk, E, FOUNDERS, Setup, World, ms};

fn running() -> World {
    running_at(Version::NEWEST)
}

fn running_at(version: Version) -> World {
    let mut world = World::unstarted(1, Setup::default());
    world.version = version;
    world.each(World::start);
    world.run(ms(4000));
    world
}

fn ask_to_lend(world: &mut World, leaving: NodeId, joining: NodeId) -> Result<(), Refusal> {
    let primary = world.primary(V).unwrap();
    world.act(primary, |core, now| core.lend_seat(now, V, leaving, joining, None)).unwrap()
}

#[track_caller]
fn await_seat(world: &mut World, leaving: NodeId, joining: NodeId) {
    let is_seated = |world: &mut World| {
        let (copies, primary) = (&world.map[&V].copies, world.primary(V));
        copies.contains(&joining)
            && !copies.contains(&leaving)
            && primary.is_some_and(|it| status(world, it).joining.is_none())
    };
    world.run_until(ms(20_000), is_seated).expect("a seat in time");
}

#[track_caller]
pub fn lend(world: &mut World, leaving: NodeId, joining: NodeId) {
    ask_to_lend(world, leaving, joining).unwrap();
    await_seat(world, leaving, joining);
}

#[track_caller]
pub fn replace(world: &mut World, leaving: NodeId, joining: NodeId) {
    let primary = world.primary(V).unwrap();
    world.act(primary, |core, now| core.replace_copy(now, V, leaving, joining)).unwrap().unwrap();
    await_seat(world, leaving, joining);
}

pub fn with_thin_copy() -> World {
    with_thin_copy_at(Version::NEWEST)
}

pub fn with_thin_copy_at(version: Version) -> World {
    let mut world = running_at(version);
    world.crash(B);
    world.run(ms(1000));
    lend(&mut world, B, D);
    assert!(world.node(D).horizon(V) > Index(500));
    world
}

pub fn is_erased(world: &mut World, node: NodeId) -> bool {
    world.node(node).disk.store.now[&V].prints.is_empty()
}

#[test]
fn writes_go_on_while_each_of_the_other_copies_reboots_in_turn() {
    let mut world = with_thin_copy();
    for node in [C, D, A, C, D] {
        world.crash(node);
        assert!(longest_stall(&mut world, ms(8000)) < LEASE_TERM + ms(200));
        world.start(node);
        world.run(ms(5000));
    }
    expect_identical_copies(&mut world);
}

#[test]
fn an_abandoned_thin_copy_is_not_taken_for_an_unfinished_rebuild() {
    let mut world = running();
    world.crash(B);
    world.node(A).disk.store.padding = 1 << 20;
    world.node(D).job_time = ms(100);
    ask_to_lend(&mut world, B, D).unwrap();
    let has_begun = |world: &mut World| world.status(D, V).is_some_and(|it| it.incomplete);
    world.run_until(ms(10_000), has_begun).unwrap();
    world.act(A, |core, _| core.cancel_replacement(V, D));
    for restarts in [false, true] {
        if restarts {
            world.crash(D);
            world.start(D);
        }
        let is_reported = |world: &mut World| status(world, A).unfinished.is_some();
        assert_eq!(world.run_until(ms(6000), is_reported), None);
    }
    assert_eq!(world.map[&V].copies, FOUNDERS);
    world.node(D).job_time = ms(1);
    lend(&mut world, B, D);
    expect_identical_copies(&mut world);
}

#[test]
fn a_seat_is_lent_without_a_pause() {
    let mut world = running();
    world.crash(B);
    ask_to_lend(&mut world, B, D).unwrap();
    assert!(longest_stall(&mut world, ms(2000)) < ms(15));
    assert_eq!(world.map[&V].copies, [A, D, C]);
}

#[test]
fn writes_that_only_the_primary_and_the_thin_copy_have_outlast_the_primary() {
    let mut world = with_thin_copy();
    world.run(ms(500));
    world.isolate(C);
    assert!(longest_stall(&mut world, ms(10_000)) < ms(15));
    world.crash(A);
    world.cuts.clear();
    expect_primary(&mut world, &[C], LEASE_TERM + ms(2000));
    assert_eq!(world.map[&V].epoch, Epoch(3), "the thin copy must have won first");
    assert_eq!(world.node(C).horizon(V), Index(0));
    world.start(A);
    world.run(ms(5000));
    expect_identical_copies(&mut world);
}

#[test]
fn a_thin_copy_has_what_only_the_primary_and_the_owner_had() {
    let mut world = running();
    world.isolate(C);
    world.run(ms(1500));
    // B still answers, so the seat changes without C.
    lend(&mut world, B, D);
    world.run(ms(3000));
    assert!(world.node(D).horizon(V) <= status(&world, C).last.index);
    world.crash(A);
    world.crash(B);
    world.cuts.clear();
    expect_primary(&mut world, &[C], LEASE_TERM + ms(2000));
}

#[test]
fn a_copy_that_has_not_heard_that_the_horizon_is_committed_catches_up_from_the_thin_copy() {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(500));
    world.append(A, V);
    let last = status(&world, A).last.index;
    world.run_until(ms(10), |world| status(world, C).last.index == last).unwrap();
    world.cuts.insert((A, C));
    world.run(ms(100));
    assert!(status(&world, C).committed < last);
    world.isolate(C);
    world.write_interval = Some(ms(5));
    lend(&mut world, B, D);
    assert_eq!(world.node(D).horizon(V), last);
    world.run(ms(5000));
    world.crash(A);
    world.crash(B);
    world.cuts.clear();
    expect_primary(&mut world, &[C], LEASE_TERM + ms(2000));
}

#[test]
fn the_horizon_outlasts_the_primary_whose_seat_is_lent() {
    let mut world = running();
    let end = status(&world, A).committed;
    world.crash(A);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(100));
    world.run(ms(1000));
    lend(&mut world, A, D);
    assert!((end.0 - 10..=end.0).contains(&world.node(D).horizon(V).0));
}

#[test]
fn the_horizon_outlasts_a_restart_of_the_primary_while_a_copy_is_absent() {
    let mut world = running();
    let end = status(&world, A).committed;
    world.crash(B);
    world.run(ms(1000));
    world.kill_daemon(A);
    world.start(A);
    expect_primary(&mut world, &[A], 2 * LEASE_TERM);
    lend(&mut world, B, D);
    let horizon = world.node(D).horizon(V);
    assert!((end.0 - 10..=end.0).contains(&horizon.0), "{horizon:?}, and not {end:?}");
}

#[test]
fn an_unfinished_thin_copy_that_restarts_asks_for_no_old_bytes_before_its_invitation() {
    let mut world = running();
    world.crash(B);
    world.node(D).job_time = ms(100);
    ask_to_lend(&mut world, B, D).unwrap();
    world.run(ms(2000));
    world.kill_daemon(D);
    world.choked.insert(A);
    world.tap = Some(Vec::new());
    world.start(D);
    world.run(ms(400));
    assert!(status(&world, D).incomplete);
    let sent = world.tap.take().unwrap().into_iter().filter(|it| it.0 == D);
    let first = sent.map(|it| format!("{:?}", it.2)).find(|it| it.contains("Fetch")).unwrap();
    assert!(first.contains("FetchThin"), "{first}");
    world.choked.clear();
    world.node(D).job_time = ms(1);
    await_seat(&mut world, B, D);
    expect_identical_copies(&mut world);
}

#[test]
fn the_horizon_outlasts_a_power_cut_from_which_one_copy_does_not_return() {
    let mut world = running();
    let end = status(&world, A).committed;
    world.run(ms(31_000));
    world.each(World::crash);
    for node in [A, C, D] {
        world.start(node);
    }
    world.run(ms(1000));
    world.act(A, |core, now| core.give_up_on(now, B));
    expect_primary(&mut world, &[A, C], 2 * LEASE_TERM);
    lend(&mut world, B, D);
    assert!(world.node(D).horizon(V) > end);
}

#[test]
fn the_owner_returns_five_times_in_one_epoch_and_is_never_rebuilt() {
    let mut world = running();
    for _ in 0..5 {
        world.crash(B);
        world.run(ms(1000));
        lend(&mut world, B, D);
        world.run(ms(3000));
        world.start(B);
        world.run(ms(8000));
        let digested = world.node(B).disk.store.now[&V].stored.digested.index;
        replace(&mut world, D, B);
        assert!(digested > Index(0) && world.node(B).disk.store.now[&V].imported_since >= digested);
        world.run(ms(10_000));
        assert!(is_erased(&mut world, D));
    }
    assert_eq!((&world.map[&V].copies[..], world.map[&V].epoch), (&FOUNDERS[..], Epoch(1)));
    expect_identical_copies(&mut world);
}

#[test]
fn an_acknowledgement_from_before_a_thin_copy_was_erased_counts_for_nothing() {
    let mut world = with_thin_copy();
    world.start(B);
    world.write_interval = None;
    world.tap = Some(Vec::new());
    world.run(ms(1000));
    replace(&mut world, D, B);
    let mut acks = world.tap.take().unwrap();
    acks.retain(|(from, _, message)| *from == D && message.is_ack());
    world.run_until(ms(10_000), |world| is_erased(world, D)).unwrap();

    world.choked.insert(D);
    ask_to_lend(&mut world, B, D).unwrap();
    assert!(!acks.is_empty());
    for (_, _, ack) in acks {
        world.act(A, |core, now| core.handle_message(now, D, ack));
    }
    let replicas = status(&world, A).replicas;
    assert_eq!(replicas.iter().find(|it| it.node == D).map(|it| it.flushed), Some(Index(0)));
}

#[test]
fn the_owner_is_kept_while_the_thin_copy_restarts_or_loses_its_disk() {
    let mut world = with_thin_copy();
    world.start(B);
    for is_emptied in [false, true, false] {
        world.crash(D);
        if is_emptied {
            world.replace_disk(D, world.empty_disk());
        }
        world.start(D);
        world.run(ms(10_000));
        assert!(!is_erased(&mut world, B));
        assert!(status(&world, D).trusted && world.node(D).horizon(V) > Index(0));
    }
}

#[test]
fn a_rebuild_replaces_the_thin_copy_and_only_then_are_it_and_its_owner_erased() {
    let mut world = with_thin_copy();
    replace(&mut world, D, E);
    assert_eq!(status(&world, A).thin_seat, None);
    world.start(B);
    world.run(ms(15_000));
    assert!(is_erased(&mut world, B) && is_erased(&mut world, D));
    assert_eq!(world.node(E).horizon(V), Index(0));
    expect_identical_copies(&mut world);
}

#[test]
fn a_thin_copy_that_fails_is_replaced_on_the_same_terms() {
    let mut world = with_thin_copy();
    let seat = status(&world, A).thin_seat.unwrap();
    world.crash(D);
    lend(&mut world, D, E);
    let next = status(&world, A).thin_seat.unwrap();
    assert_eq!((next.node, next.owner, next.horizon), (E, B, seat.horizon));
    assert_eq!(world.node(E).horizon(V), seat.horizon.index);
}

#[test]
fn what_a_thin_copy_cannot_do_is_refused() {
    let mut world = with_thin_copy();
    assert_eq!(ask_to_lend(&mut world, C, E), Err(Refusal::Thin(D)));
    assert_eq!(ask_to_lend(&mut world, D, B), Err(Refusal::Owner(B)));
    assert_eq!(world.act(A, |core, now| core.hand_over(now, V, D)), Some(Err(Refusal::Thin(D))));
    let other_seat = world.act(A, |core, now| core.replace_copy(now, V, C, B));
    assert_eq!(other_seat, Some(Err(Refusal::Owner(B))));
    world.crash(C);
    world.run(ms(1000));
    assert_eq!(world.act(A, Replicator::begin_stopping), Some(Vec::new()));
}

#[test]
fn an_emptied_copy_imports_from_the_full_one() {
    let mut world = with_thin_copy();
    world.replace_disk(C, world.empty_disk());
    world.node(A).disk.store.are_exports_hung = true;
    world.start(C);
    assert!(longest_stall(&mut world, ms(40_000)) < ms(15));
    assert!(!status(&world, C).trusted && status(&world, C).bytes_imported == 0);
    world.node(A).disk.store.are_exports_hung = false;
    world.run_until(ms(40_000), |world| status(world, C).trusted).unwrap();
    assert_eq!(world.node(C).horizon(V), Index(0));
}

#[test]
fn a_full_seat_that_gets_a_thin_disk_counts_only_once_it_has_imported_everything() {
    let mut world = with_thin_copy();
    world.run(ms(4000));
    let thin = world.image(D);
    world.act(A, |core, now| core.fill_in(now, V)).unwrap().unwrap();
    assert!(longest_stall(&mut world, ms(5000)) < ms(15));
    assert!(!status(&world, D).thin && status(&world, A).thin_seat.is_none());

    world.replace_disk(D, thin);
    world.start(D);
    world.run_until(ms(5000), |world| world.status(D, V).is_some_and(|it| it.trusted)).unwrap();
    assert_eq!(world.node(D).horizon(V), Index(0));
    expect_identical_copies(&mut world);
}

#[test]
fn no_seat_is_lent_while_another_copy_is_filling_in() {
    // Only this version gives a full seat to a copy that is still thin.
    let mut world = with_thin_copy_at(Version::V5);
    world.write_interval = None;
    world.run(ms(500));
    let is_in_sync =
        |world: &World| status(world, A).replicas.iter().all(ReplicaStatus::is_in_sync);
    assert!(is_in_sync(&world));
    world.node(D).job_time = ms(60_000);
    world.act(A, |core, now| core.fill_in(now, V)).unwrap().unwrap();
    world.run(ms(100));
    assert!(!is_in_sync(&world));
    world.write_interval = Some(ms(5));
    ask_to_lend(&mut world, C, E).unwrap();
    world.run(ms(10_000));
    assert_eq!(world.map[&V].copies, [A, D, C]);
}

#[test]
fn a_former_thin_copy_imports_everything_before_it_gets_a_full_seat() {
    let mut world = with_thin_copy();
    lend(&mut world, D, E);
    world.act(A, |core, now| core.hand_over(now, V, C)).unwrap().unwrap();
    expect_primary(&mut world, &[C], ms(500));
    assert!(world.node(D).horizon(V) > Index(0));
    replace(&mut world, E, D);
    assert_eq!(world.node(D).horizon(V), Index(0));
    expect_identical_copies(&mut world);
}

#[test]
fn a_former_thin_copy_that_is_far_behind_does_not_catch_up_before_it_imports_everything() {
    let mut world = with_thin_copy();
    world.run(ms(4000));
    world.crash(D);
    lend(&mut world, D, E);
    world.run(ms(30_000));
    world.act(A, |core, now| core.hand_over(now, V, C)).unwrap().unwrap();
    expect_primary(&mut world, &[C], ms(500));
    world.start(D);
    assert!(world.node(D).horizon(V) > Index(0) && status(&world, D).digested > Index(0));
    world.tap = Some(Vec::new());
    replace(&mut world, E, D);
    let sent = world.tap.take().unwrap().into_iter().filter(|it| it.0 == D);
    let first = sent.map(|it| format!("{:?}", it.2)).find(|it| it.contains("Fetch")).unwrap();
    assert!(first.contains("Wanted { since: Index(0)"), "{first}");
    expect_identical_copies(&mut world);
}

#[test]
fn a_block_that_rots_on_both_full_copies_comes_from_the_owner() {
    let mut world = with_thin_copy();
    world.start(B);
    world.run(ms(5000));
    for node in [A, C] {
        world.damage(node, V, InodeId(1));
    }
    let is_mended = |world: &mut World| {
        [A, C].into_iter().all(|node| world.node(node).disk.store.now[&V].damaged.is_empty())
    };
    world.run_until(ms(20_000), is_mended).unwrap();
}

#[test]
fn a_former_thin_copy_supplies_its_last_sound_version_even_if_it_is_given_a_full_seat() {
    for is_given_a_seat in [false, true] {
        let mut world = with_thin_copy();
        world.run(ms(4000));
        let file = InodeId(status(&world, D).durable.0);
        assert!(file.0 > world.node(D).horizon(V).0);
        world.crash(D);
        for node in [A, C] {
            world.damage(node, V, file);
        }
        world.run(ms(1000));
        lend(&mut world, D, E);
        world.start(D);
        if is_given_a_seat {
            world.act(A, |core, now| core.hand_over(now, V, C)).unwrap().unwrap();
            expect_primary(&mut world, &[C], ms(1000));
            replace(&mut world, E, D);
        }
        world.run(ms(20_000));
        expect_identical_copies(&mut world);
    }
}

/// D and then E have been thin, and B has its seat back. Only E, which is down, has a block's sound version.
fn with_last_sound_version_on_a_former_thin_copy() -> World {
    let mut world = with_thin_copy();
    world.crash(D);
    lend(&mut world, D, E);
    world.run(ms(4000));
    let file = InodeId(status(&world, E).durable.0);
    world.crash(E);
    for node in [A, C] {
        world.damage(node, V, file);
    }
    world.start(B);
    world.run(ms(1000));
    replace(&mut world, E, B);
    world.run(ms(10_000));
    world
}

fn is_primary_mended(world: &mut World) -> bool {
    world.primary(V).is_some_and(|node| status(world, node).damaged_files == 0)
}

#[test]
fn a_former_member_is_asked_for_a_block_as_soon_as_it_has_caught_up() {
    for phase in 0..4 {
        let mut world = with_last_sound_version_on_a_former_thin_copy();
        world.run(ms(1000 * phase));
        world.start(E);
        let follows = |world: &mut World| world.status(E, V).is_some_and(|it| it.trusted);
        world.run_until(ms(20_000), follows).unwrap();
        world.run_until(ms(500), is_primary_mended).expect("a patch in time");
    }
}

#[test]
fn a_former_thin_copy_that_cannot_be_filled_in_makes_way_for_one_that_can_repair_the_volume() {
    let mut world = with_last_sound_version_on_a_former_thin_copy();
    let primary = world.primary(V).unwrap();
    world.start(D);
    let successor = if primary == A { C } else { A };
    world.act(primary, |core, now| core.hand_over(now, V, successor)).unwrap().unwrap();
    expect_primary(&mut world, &[successor], ms(5000));
    world.act(successor, |core, now| core.replace_copy(now, V, primary, D)).unwrap().unwrap();
    world.run_until(ms(20_000), |world| status(world, successor).replicas[2].trusted).unwrap();
    world.node(D).disk.store.has_last_version = true;
    world.run(ms(20_000));
    assert!(status(&world, D).withholds_import);
    assert_eq!(status(&world, successor).joining, Some(D));
    world.start(E);
    world.run_until(ms(20_000), is_primary_mended).unwrap();
}

#[test]
fn two_emptied_copies_import_from_the_owner_and_then_from_the_thin_copy() {
    let mut world = with_thin_copy();
    world.run(ms(3000));
    world.write_interval = None;
    world.run(ms(500));
    for node in [A, C] {
        world.replace_disk(node, world.empty_disk());
        world.start(node);
    }
    world.run_until(ms(10_000), |world| world.accept_loss(D, V)).unwrap();
    assert_eq!(world.run_until(ms(10_000), |world| world.primary(V).is_some()), None);

    world.start(B);
    expect_primary(&mut world, &[A, C], ms(10_000));
    world.write_interval = Some(ms(5));
    world.run(ms(2000));
    expect_identical_copies(&mut world);
    let has_served =
        |(_, node, it): &(_, _, _)| *node == D && matches!(it, Notice::Promoted { .. });
    assert!(!world.notices.iter().any(has_served));
}

/// The loss that `node` waits for the operator to accept, as the nodes that are lost.
fn offered_loss(world: &mut World, node: NodeId) -> Option<Vec<NodeId>> {
    world.run(ms(8000));
    let Some(WaitingFor::Loss(loss)) = status(world, node).waiting_for else { return None };
    Some(loss.nodes)
}

fn give_up(world: &mut World, on: NodeId, nodes: &[NodeId]) {
    for &node in nodes {
        world.act(on, |core, now| core.give_up_on(now, node));
    }
}

#[test]
fn the_last_full_copy_reseats_the_owner_once_both_others_are_given_up_and_the_loss_is_accepted() {
    for (last, lost, reboots) in [(A, C, false), (A, C, true), (C, A, false), (C, A, true)] {
        let mut world = with_thin_copy();
        world.write_interval = None;
        world.run(ms(500));
        world.crash(lost);
        world.crash(D);
        if reboots {
            world.crash(last);
            world.start(last);
        }
        world.write_interval = Some(ms(5));
        world.run(ms(8000));
        give_up(&mut world, last, &[lost, D]);
        assert_eq!(offered_loss(&mut world, last), None, "the owner is away");
        world.start(B);
        assert_eq!(offered_loss(&mut world, last).map(|it| it.len()), Some(2));
        assert_eq!(world.primary(V), None);

        assert!(world.accept_loss(last, V));
        expect_primary(&mut world, &[last], ms(10_000));
        assert!(longest_stall(&mut world, ms(2000)) < ms(15));
        assert_eq!(
            (&world.map[&V].copies[..], status(&world, last).thin_seat),
            (&FOUNDERS[..], None)
        );

        world.start(lost);
        world.start(D);
        world.run(ms(15_000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn the_owner_is_reseated_if_both_others_are_lost_at_any_moment_of_its_return() {
    for step in 0..40 {
        let mut world = with_thin_copy();
        world.write_interval = None;
        world.start(B);
        world.run(ms(1000));
        world.act(A, |core, now| core.replace_copy(now, V, D, B)).unwrap().unwrap();
        world.run(ms(step));
        world.crash(C);
        world.crash(D);
        world.run(ms(5000));
        give_up(&mut world, A, &[C, D]);
        if world.primary(V).is_none() {
            assert_eq!(offered_loss(&mut world, A), Some(vec![D, C]), "step {step}");
            assert!(world.accept_loss(A, V));
        }
        expect_primary(&mut world, &[A], ms(10_000));
        world.write_interval = Some(ms(5));
        assert!(longest_stall(&mut world, ms(1000)) < ms(100));
        assert_eq!(world.map[&V].copies, FOUNDERS);
    }
}

#[test]
fn no_owner_is_reseated_while_a_copy_is_not_given_up_or_by_one_that_is_thin_or_empty() {
    for (last, given_up, is_emptied) in
        [(A, &[C][..], false), (A, &[D], false), (D, &[A, C], false), (A, &[C, D], true)]
    {
        let mut world = with_thin_copy();
        for node in [A, C, D].into_iter().filter(|&it| it != last) {
            world.crash(node);
        }
        if is_emptied {
            let journal = world.image(last).journal;
            world.replace_disk(last, Disk { journal, ..world.empty_disk() });
            world.start(last);
        }
        world.start(B);
        world.run(ms(8000));
        give_up(&mut world, last, given_up);
        assert_eq!(offered_loss(&mut world, last), None);
        assert_eq!(world.primary(V), None);
    }
}

#[test]
fn writes_that_only_the_lost_site_confirmed_are_kept_there_after_the_owner_is_reseated() {
    let mut world = with_thin_copy();
    world.crash(A);
    expect_primary(&mut world, &[C], LEASE_TERM + ms(2000));
    world.run(ms(4000));
    world.write_interval = None;
    world.crash(C);
    world.crash(D);
    world.start(A);
    world.start(B);
    world.run(ms(8000));
    give_up(&mut world, A, &[C, D]);
    assert_eq!(offered_loss(&mut world, A), Some(vec![D, C]));

    world.has_lost_a_disk = true;
    let kept = status(&world, A).last.index.0 as usize;
    world.oracles.get_mut(&V).unwrap().stream.truncate(kept);
    assert!(world.accept_loss(A, V));
    expect_primary(&mut world, &[A], ms(10_000));
    world.write_interval = Some(ms(5));
    world.run(ms(100));
    world.start(C);
    world.start(D);
    assert!(longest_stall(&mut world, ms(20_000)) < ms(15));
    assert!(status(&world, C).diverged);
    for node in [C, D] {
        assert!(world.node(node).disk.store.now[&V].prints.len() > kept);
    }
}

#[test]
fn a_thin_copy_and_its_neighbour_confirm_alone_only_while_the_third_is_out_of_sync() {
    let mut world = with_neighbours();
    // The neighbour's successor is in the same site.
    replace(&mut world, C, E);
    world.act(A, |core, now| core.hand_over(now, V, E)).unwrap().unwrap();
    expect_primary(&mut world, &[E], ms(500));

    world.node(A).flush_time = ms(20);
    world.run(ms(1000));
    world.confirmations.clear();
    world.run(ms(1000));
    assert!(world.confirmations.len() > 100);
    assert!(world.confirmations.iter().all(|&(_, took)| took >= ms(10)));

    world.crash(A);
    assert!(longest_stall(&mut world, ms(5000)) < ms(1000));
    assert!(longest_stall(&mut world, ms(1000)) < ms(15));
}

/// C and D share a site.
fn with_neighbours() -> World {
    let mut world = running();
    world.crash(B);
    world.act(A, |core, now| core.lend_seat(now, V, B, D, Some(C))).unwrap().unwrap();
    await_seat(&mut world, B, D);
    world
}

#[test]
fn every_commit_waits_for_the_other_site_however_far_it_is() {
    for distance in [25, 50, 100, 200].map(ms) {
        let mut world = with_neighbours();
        world.distances.insert(A, distance);
        expect_primary(&mut world, &[C], ms(10_000));
        world.confirmations.clear();
        assert!(longest_stall(&mut world, ms(20_000)) < 2 * distance + ms(15));
        let quickest = world.confirmations.iter().map(|&(_, took)| took).min().unwrap();
        assert!(quickest >= 2 * distance, "{quickest:?}, at a distance of {distance:?}");
        assert!(!status(&world, C).confirms_in_one_site);
    }
}

#[test]
fn the_status_says_for_how_long_one_site_confirms_alone() {
    let mut world = with_neighbours();
    world.act(A, |core, now| core.hand_over(now, V, C)).unwrap().unwrap();
    expect_primary(&mut world, &[C], ms(500));
    world.distances.insert(A, ms(100));
    world.run(ms(1000));
    assert!(!status(&world, C).confirms_in_one_site);
    world.isolate(A);
    assert!(longest_stall(&mut world, ms(3000)) < ms(1000));
    assert!(status(&world, C).confirms_in_one_site);
    world.cuts.clear();
    world.run_until(ms(20_000), |world| !status(world, C).confirms_in_one_site).unwrap();
    world.run(ms(1000));
    world.confirmations.clear();
    world.run(ms(5000));
    assert!(world.confirmations.iter().all(|&(_, took)| took >= ms(200)));
}

#[test]
fn a_copy_that_learns_its_membership_from_the_map_learns_the_thin_seat_too() {
    let mut world = running();
    world.crash(C);
    lend(&mut world, B, D);
    world.start(C);
    world.run(ms(5000));
    assert_eq!(status(&world, C).role, RoleName::Replica);
    assert_eq!(status(&world, C).thin_seat, status(&world, A).thin_seat);
    assert!(status(&world, C).thin_seat.is_some());
}

#[test]
fn a_seat_change_that_is_cut_short_at_any_moment_leaves_a_volume_that_works() {
    for (is_return, steps) in [(false, 0..60), (true, 0..60)] {
        for step in steps {
            let mut world = if is_return { with_thin_copy() } else { running() };
            world.start(B);
            world.run(ms(1000));
            let change = |core: &mut Replicator<_>, now| {
                if is_return {
                    core.replace_copy(now, V, D, B)
                } else {
                    core.lend_seat(now, V, B, D, None)
                }
            };
            world.act(A, change).unwrap().unwrap();
            world.run(ms(5 * step));
            world.crash(A);
            expect_primary(&mut world, &[B, C], LEASE_TERM + ms(2000));
            world.run(ms(1000));
            let (copies, primary) = (world.map[&V].copies.clone(), world.primary(V).unwrap());
            let seat = status(&world, primary).thin_seat.map(|it| (it.node, it.owner));
            assert_eq!(seat, copies.contains(&D).then_some((D, B)), "step {step}");
        }
    }
}
