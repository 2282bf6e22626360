//! What a node's kernel is told after its callbacks have gone to another primary or session.

use std::time::Duration;

use emberfs_types::{FileId, Name, Op, PageCacheRole, Reply};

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
