//! Changes to files that a kernel remembers.

use std::time::Duration;

use emberfs_types::{Errno, Op, PageCacheRole};

use crate::locks::lock;
use crate::rig::{A, B, C, D, Open, Rig, write};

/// Long enough for anything that was lost to have been sent again.
const A_WHILE: Duration = Duration::from_secs(1);

/// A file that is open on `A`, and that `D`'s kernel remembers.
fn callbacks(rig: &mut Rig) -> (Open, Open) {
    let writer = rig.create(A);
    // This brings a lease, so the primary does not hear of the next.
    let holder = rig.open(D, writer.file);
    rig.call_as(PageCacheRole::Cached, holder, Op::Open { access: 6 }).unwrap();
    (writer, holder)
}

#[test]
fn a_change_is_answered_once_the_kernel_knows_of_it_whatever_is_lost() {
    for lost in ["Return", "Invalidation", "Invalidated"] {
        let mut rig = Rig::new();
        let (writer, _) = callbacks(&mut rig);
        rig.lose(move |_, _, message| message.contains(lost));
        let call = rig.begin(writer, write("new"));
        rig.run(A_WHILE);
        rig.heal();
        rig.run(A_WHILE);
        assert_eq!(rig.answer(call), None, "{lost}");
        assert_eq!(rig.refresh(D), Some(3), "{lost}");
        rig.finish(call).unwrap();
    }
}

#[test]
fn a_kernel_is_told_whether_new_attributes_may_include_a_truncation() {
    let chown = emberfs_types::SetAttr { uid: Some(1000), ..Default::default() };
    let cut = emberfs_types::SetAttr { size: Some(0), ..chown };
    for (change, is_cut) in [(chown, false), (cut, true)] {
        let mut rig = Rig::new();
        let (writer, _) = callbacks(&mut rig);
        rig.begin(writer, Op::SetAttr(change));
        rig.run(A_WHILE);
        let told = rig.invalidation(D).unwrap();
        assert!(told.shrunk, "the kernel does not fetch the attributes");
        assert_eq!(told.is_only_for_attributes(), !is_cut);
    }
}

#[test]
fn an_fsync_and_a_lock_wait_in_place_of_a_write_that_did_not() {
    for op in [Op::Sync, lock(1)] {
        let mut rig = Rig::new();
        let (writer, _) = callbacks(&mut rig);
        rig.log(writer, write("new"));
        let call = rig.begin(writer, op);
        rig.run(A_WHILE);
        assert_eq!(rig.answer(call), None);
        assert_eq!(rig.refresh(D), Some(3));
        rig.finish(call).unwrap();
    }
}

#[test]
fn a_write_under_a_lock_waits_until_the_kernel_knows_of_it() {
    for node in [A, B] {
        let mut rig = Rig::new();
        let (creator, _) = callbacks(&mut rig);
        let writer = rig.open(node, creator.file);
        rig.call(writer, lock(1)).unwrap();
        // A second write in a row would bring a lease too.
        for _ in 0..4 {
            let call = rig.begin(writer, write("new"));
            rig.run(A_WHILE / 10);
            assert_eq!(rig.answer(call), None);
            assert_eq!(rig.refresh(D), Some(3));
            rig.finish(call).unwrap();
        }
    }
}

#[test]
fn no_write_is_logged_to_a_file_that_the_local_kernel_has_open() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    assert!(rig.allow_logging(writer));
    let holder = rig.open(A, writer.file);
    rig.call_as(PageCacheRole::Cached, holder, Op::Open { access: 4 }).unwrap();
    assert!(!rig.allow_logging(writer));
}

#[test]
fn a_write_under_the_lock_of_another_process_waits_for_itself() {
    let mut rig = Rig::new();
    let (writer, _) = callbacks(&mut rig);
    let holder = rig.open(A, writer.file);
    rig.call(holder, lock(1)).unwrap();
    let call = rig.begin(writer, write("new"));
    rig.run(A_WHILE);
    assert_eq!(rig.answer(call), None);
    assert_eq!(rig.refresh(D), Some(3));
    rig.finish(call).unwrap();
}

#[test]
fn a_callback_that_began_under_a_write_lease_hears_of_its_own_nodes_library() {
    let mut rig = Rig::new();
    let file = rig.create(A).file;
    let writer = rig.open(D, file);
    for _ in 0..3 {
        rig.call(writer, write("old")).unwrap();
        rig.call(writer, Op::Sync).unwrap();
    }
    let holder = rig.open(D, file);
    rig.call_as(PageCacheRole::Cached, holder, Op::Open { access: 4 }).unwrap();
    let call = rig.begin(writer, write("new"));
    rig.run(A_WHILE);
    assert_eq!(rig.answer(call), None);
    assert_eq!(rig.refresh(D), Some(3));
    rig.finish(call).unwrap();
}

#[test]
fn nobody_waits_for_a_kernel_that_has_closed_the_file() {
    let mut rig = Rig::new();
    let (writer, holder) = callbacks(&mut rig);
    let call = rig.begin(writer, write("new"));
    rig.run(A_WHILE);
    rig.lose(|_, _, message| message.contains("DropCallbacks"));
    rig.call(holder, Op::Release).unwrap();
    rig.run(A_WHILE);
    rig.heal();
    rig.finish(call).unwrap();
}

#[test]
fn a_write_that_rests_on_what_the_kernel_has_missed_is_refused() {
    let mut rig = Rig::new();
    let (writer, holder) = callbacks(&mut rig);
    rig.lose(|_, _, message| message.contains("Invalidation"));
    rig.begin(writer, write("new"));
    rig.run(A_WHILE);
    assert_eq!(rig.call_as(PageCacheRole::MayAppend, holder, write("old")), Err(Errno::EAGAIN));
}

#[test]
fn a_callback_outlasts_a_takeover() {
    let mut rig = Rig::new();
    let (first, _) = callbacks(&mut rig);
    rig.run(A_WHILE);
    rig.lose(|from, to, _| from == A || to == A);
    rig.run(6 * A_WHILE);
    rig.refresh(D);
    let writer = rig.open(B, first.file);
    let call = rig.begin(writer, write("new"));
    rig.run(A_WHILE);
    assert_eq!(rig.answer(call), None);
    assert_eq!(rig.refresh(D), Some(3));
    rig.finish(call).unwrap();
}

#[test]
fn a_new_primary_invalidates_many_files_a_few_at_a_time_and_those_in_use_first() {
    let mut rig = Rig::for_many_files(1 << 20);
    let holders: Vec<_> = (0..300).map(|_| callbacks(&mut rig).1).collect();
    rig.run(A_WHILE);
    rig.refresh_all(D);
    rig.hand_over(A, B);
    rig.run(A_WHILE);
    let (read, written) = (holders[150], rig.open(B, holders[151].file));
    rig.call(read, Op::Read { offset: 0, len: 1 }).unwrap();
    let sync = rig.begin(written, Op::Sync);
    rig.run(A_WHILE);
    assert_eq!(rig.answer(sync), None);

    let mut told = rig.refresh_all(D);
    assert!(told.len() < 100 && told.contains(&read.file) && told.contains(&written.file));
    rig.finish(sync).unwrap();
    for _ in 0..10 {
        rig.run(A_WHILE / 10);
        told.extend(rig.refresh_all(D));
    }
    assert!(holders.iter().all(|holder| told.contains(&holder.file)));
}

#[test]
fn a_new_primary_answers_no_change_before_it_knows_who_has_callbacks() {
    let mut rig = Rig::new();
    let (first, _) = callbacks(&mut rig);
    rig.run(A_WHILE);
    rig.lose(|from, to, _| (from, to) == (D, B));
    rig.hand_over(A, B);
    let writer = rig.open(B, first.file);
    let call = rig.begin(writer, write("new"));
    rig.run(A_WHILE);
    assert_eq!(rig.answer(call), None);
    rig.heal();
    rig.run(A_WHILE);
    assert_eq!(rig.answer(call), None);
    assert_eq!(rig.refresh(D), Some(3));
    rig.finish(call).unwrap();
}

#[test]
fn a_new_primary_does_not_wait_for_a_node_without_callbacks() {
    let mut rig = Rig::new();
    let first = rig.create(A);
    rig.create(D);
    rig.lose(|from, to, _| (from, to) == (D, B));
    rig.hand_over(A, B);
    let writer = rig.open(B, first.file);
    let call = rig.begin(writer, write("new"));
    rig.run(A_WHILE);
    assert!(rig.answer(call).is_some());
}

#[test]
fn a_change_whose_answer_went_with_the_last_primary_still_waits_for_the_invalidations() {
    let mut rig = Rig::new();
    let (first, _) = callbacks(&mut rig);
    let writer = rig.open(C, first.file);
    let call = rig.begin(writer, write("new"));
    rig.run(A_WHILE);
    rig.hand_over(A, B);
    rig.run(A_WHILE);
    assert_eq!(rig.answer(call), None);
    assert_eq!(rig.refresh(D), Some(3));
    rig.finish(call).unwrap();
}

#[test]
fn a_call_that_is_only_for_the_end_of_the_file_is_refused_anywhere_else() {
    let mut rig = Rig::new();
    let (writer, holder) = callbacks(&mut rig);
    rig.call(holder, Op::Release).unwrap();
    let cut = |size| Op::SetAttr(emberfs_types::SetAttr { size: Some(size), ..Default::default() });
    rig.call(writer, cut(3)).unwrap();
    for op in [write("old"), cut(0), cut(4)] {
        assert_eq!(rig.call_as(PageCacheRole::OnlyAtEnd, writer, op), Err(Errno::EAGAIN));
    }
    rig.call_as(PageCacheRole::OnlyAtEnd, writer, cut(3)).unwrap();
}

#[test]
fn a_handover_does_not_restart_the_wait_for_a_node_that_is_unreachable() {
    let mut rig = Rig::of_guests();
    let writer = rig.create(C);
    let reader = Open { node: D, ..writer };
    rig.call_as(PageCacheRole::Cached, reader, Op::Open { access: 4 }).unwrap();
    rig.run(Duration::from_secs(1));
    rig.lose(|from, to, _| from == D || to == D);
    let change = rig.begin(writer, write("new"));
    let sync = rig.begin(writer, Op::Sync);
    rig.run(Duration::from_millis(1800));
    rig.hand_over(A, B);
    assert!(rig.finish(change).and(rig.finish(sync)).is_ok(), "the wait has begun again");
}

#[test]
fn a_handover_does_not_end_the_wait_for_an_unreachable_node_before_its_callbacks_expire() {
    let mut rig = Rig::new();
    let writer = rig.create(C);
    let reader = Open { node: D, ..writer };
    rig.call_as(PageCacheRole::Cached, reader, Op::Open { access: 4 }).unwrap();
    rig.run(Duration::from_secs(7));
    rig.lose(|from, to, _| from == D || to == D);
    rig.run(Duration::from_secs(1));
    rig.hand_over(A, B);
    rig.call(writer, write("new")).and_then(|_| rig.call(writer, Op::Sync)).unwrap();
    assert!(rig.now() >= rig.callbacks_until(D));
}

/// The primary is lost, and then a node that has a callback on another file.
fn sync_after_takeover(is_handing_over: bool) {
    let mut rig = Rig::new();
    let (writer, other) = (rig.create(C), rig.create(C));
    rig.call_as(PageCacheRole::Cached, Open { node: D, ..other }, Op::Open { access: 4 }).unwrap();
    rig.run(Duration::from_secs(7));
    if is_handing_over {
        rig.deaf_to_map = vec![A];
        rig.begin_handover(A, B);
    }
    rig.run(Duration::from_millis(100));
    rig.isolate(&[A, D]);
    rig.run(emberfs_types::LEASE_TERM);
    let lease_ended = rig.now();
    rig.call(writer, write("new")).and_then(|_| rig.call(writer, Op::Sync)).unwrap();
    let late = rig.now() - lease_ended;
    assert!(late < Duration::from_secs(2), "the takeover was late by {late:?}");
}

#[test]
fn a_takeover_does_not_wait_for_the_callbacks_of_a_second_lost_node() {
    sync_after_takeover(false);
}

#[test]
fn a_takeover_after_an_unfinished_handover_does_not_wait_for_a_second_lost_node() {
    sync_after_takeover(true);
}
