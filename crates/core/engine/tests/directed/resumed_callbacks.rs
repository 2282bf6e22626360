//! What a node's kernel is told after its callbacks have gone to another primary or session.

use std::time::Duration;

use emberfs_types::{FileId, Instant, LEASE_TERM, Name, Op, PageCacheRole, Reply};

use crate::rig::{A, B, C, D, Open, Rig, create, write};

const A_WHILE: Duration = Duration::from_millis(500);

/// Files that are open through `D`'s kernel.
fn hold(rig: &mut Rig, count: usize) -> Vec<FileId> {
    let open = |_| {
        let creator = rig.create(A);
        rig.call(creator, Op::Release).unwrap();
        let holder = Open { node: D, ..creator };
        rig.call_as(PageCacheRole::Cached, holder, Op::Open { access: 6 }).unwrap();
        holder.file
    };
    let held = (0..count).map(open).collect();
    refresh_until_done(rig);
    rig.take_invalidations_given(D);
    held
}

/// Lets `D`'s kernel take in all that it is told, and gives those files.
fn refresh_until_done(rig: &mut Rig) -> Vec<FileId> {
    let mut told = Vec::new();
    loop {
        rig.run(A_WHILE / 2);
        match rig.refresh_all(D) {
            more if more.is_empty() => return told,
            more => told.extend(more),
        }
    }
}

/// SX2.
#[test]
fn one_window_limits_the_refreshes_of_all_of_a_nodes_volumes() {
    let mut first = Rig::for_many_files(1 << 20);
    let mut second = first.second_shard();
    let mut rigs = [&mut first, &mut second].map(|rig| (hold(rig, 100), rig));
    for (_, rig) in &mut rigs {
        rig.begin_handover(A, B);
        rig.run(A_WHILE);
    }
    let given = rigs.each_mut().map(|(_, rig)| rig.take_invalidations_given(D));
    assert_eq!(given, [32, 1]);
    for ((held, rig), given) in rigs.iter_mut().zip(given) {
        let mut told = refresh_until_done(rig);
        told.sort();
        assert_eq!(&told, held);
        assert_eq!(
            given + rig.take_invalidations_given(D),
            held.len(),
            "a resend has reached the kernel"
        );
    }
}

#[test]
fn a_refresh_that_a_call_waits_for_passes_the_window() {
    let mut rig = Rig::for_many_files(1 << 20);
    let held = hold(&mut rig, 100);
    rig.begin_handover(A, B);
    rig.run(A_WHILE / 2);
    // The primary has sent the first two, and not the others.
    for (node, file) in [(C, held[50]), (D, held[51]), (C, held[80]), (D, held[81])] {
        let open = rig.open(node, file);
        let sync = rig.begin(open, Op::Sync);
        rig.run(A_WHILE / 10);
        assert_eq!(rig.invalidation(D).unwrap().file, file);
        rig.refresh(D);
        rig.run(A_WHILE / 10);
        assert!(rig.answer(sync).is_some());
    }
}

/// SX5.
#[test]
fn a_create_that_is_answered_by_the_next_primary_has_a_callback_and_the_present_size() {
    let mut rig = Rig::new();
    let first = rig.create(D);
    rig.call(first, Op::Release).unwrap();
    let creator = Open { file: FileId::root_of(first.file.volume), ..first };
    rig.lose(|_, to, message| to == D && message.contains("CallReply"));
    let call = rig.begin_as(PageCacheRole::Cached, creator, create("new"));
    rig.run(A_WHILE);
    rig.hand_over(A, B);
    let name = Name::new(b"new").unwrap();
    let Ok(Reply::Found(file, _)) = rig.call(Open { node: B, ..creator }, Op::Lookup(name)) else {
        panic!("the first primary has not made the file");
    };
    let early = rig.open(B, file);
    let change = rig.begin(early, write("22"));
    refresh_until_done(&mut rig);
    rig.finish(change).unwrap();
    rig.heal();
    let Ok(Reply::Found(file, inode)) = rig.finish(call) else { panic!() };
    assert_eq!(inode.size, 2);
    let writer = rig.open(B, file);
    let change = rig.begin(writer, write("new"));
    rig.run(A_WHILE);
    assert_eq!(rig.answer(change), None);
    assert_eq!(rig.refresh(D), Some(3));
}

/// Long enough for a file to count as idle, and to leave the summary of changed files.
const IDLE: Duration = Duration::from_secs(8);

/// A cluster in which `D` has had 100 files open for some time without using them.
fn with_idle_files() -> (Rig, Vec<FileId>) {
    let mut rig = Rig::for_many_files(1 << 20);
    let held = hold(&mut rig, 100);
    rig.run(IDLE);
    (rig, held)
}

/// The files that `D`'s kernel is told of. It may keep the size of every other one after a `lapse`, and of none of these.
fn outdated(rig: &mut Rig, held: &[FileId], lapse: Instant) -> Vec<FileId> {
    let affected = affected(rig, held, lapse);
    let mut told = refresh_until_done(rig);
    told.sort();
    told.dedup();
    assert_eq!(told, affected);
    told
}

fn affected(rig: &Rig, held: &[FileId], lapse: Instant) -> Vec<FileId> {
    held.iter().copied().filter(|&file| !rig.is_unaffected(D, file, lapse)).collect()
}

fn lose_primary(rig: &mut Rig) {
    rig.isolate(&[rig.entry().primary]);
    rig.run(2 * LEASE_TERM);
}

/// SX2.
#[test]
fn a_takeover_invalidates_only_what_has_changed() {
    let (mut rig, held) = with_idle_files();
    let (writer, own) = (rig.open(C, held[7]), rig.open(D, held[9]));
    rig.call_as(PageCacheRole::Uncached, own, write("own")).unwrap();
    rig.lose(|_, to, message| to == D && message.contains("Invalidation"));
    rig.begin(writer, write("new"));
    rig.run(A_WHILE);
    let lapse = rig.callbacks_until(D);
    lose_primary(&mut rig);
    assert_eq!(outdated(&mut rig, &held, lapse), [held[7], held[9]]);
}

#[test]
fn a_change_stays_in_the_summary_until_it_is_acknowledged() {
    let (mut rig, held) = with_idle_files();
    let writer = rig.open(C, held[7]);
    rig.lose(|_, to, message| to == D && message.contains("Invalidation"));
    rig.begin(writer, write("new"));
    rig.run(IDLE);
    let lapse = rig.callbacks_until(D);
    lose_primary(&mut rig);
    assert_eq!(outdated(&mut rig, &held, lapse), [held[7]]);
}

#[test]
fn a_change_by_a_primary_that_the_node_never_reached_is_invalidated_by_the_next() {
    let (mut rig, held) = with_idle_files();
    let lapse = rig.callbacks_until(D);
    rig.lose(|from, to, _| (from, to) == (D, B));
    rig.begin_handover(A, B);
    rig.run(A_WHILE / 2);
    let writer = rig.open(C, held[7]);
    rig.begin(writer, write("new"));
    rig.run(A_WHILE / 2);
    rig.hand_over(B, C);
    assert_eq!(outdated(&mut rig, &held, lapse), [held[7]]);
}

#[test]
fn every_file_is_in_doubt_if_a_message_of_the_resumption_is_lost() {
    for lost in ["InDoubt", "Changed("] {
        let (mut rig, held) = with_idle_files();
        let lapse = rig.callbacks_until(D);
        rig.lose(move |_, _, message| message.contains(lost));
        rig.hand_over(A, B);
        assert_eq!(affected(&rig, &held, lapse), held, "{lost}");
    }
}

#[test]
fn every_file_is_invalidated_in_a_new_session() {
    let (mut rig, held) = with_idle_files();
    rig.isolate(&[D]);
    rig.run(2 * LEASE_TERM);
    rig.heal();
    rig.run(A_WHILE);
    assert_eq!(refresh_until_done(&mut rig).len(), held.len());
}

#[test]
fn a_refresh_that_one_takeover_left_undone_is_made_after_the_next() {
    let mut rig = Rig::for_many_files(1 << 20);
    let held = hold(&mut rig, 100);
    rig.lose(|_, to, message| to == D && message.contains("Invalidation"));
    rig.hand_over(A, B);
    rig.run(IDLE);
    rig.heal();
    rig.begin_handover(B, C);
    assert_eq!(refresh_until_done(&mut rig).len(), held.len());
}

#[test]
fn a_lapse_in_one_session_affects_no_idle_file() {
    let (mut rig, held) = with_idle_files();
    let lapse = rig.callbacks_until(D);
    rig.freeze_daemon(D, Duration::from_millis(2500));
    assert_eq!(outdated(&mut rig, &held, lapse), []);
}
