use std::io::Write;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use emberfs_types::{Call, Handle, Inode, Kind, Op, Position, Timestamp};

use super::super::cached_files::MARGIN;
use super::super::protocol;
use super::*;

/// Whether an open at `size` needs an invalidation, after replies that gave these sizes.
fn invalidates(tracker: &mut Tracker, reported_sizes: &[u64], size: u64) -> bool {
    for &size in reported_sizes {
        tracker.note_size(FileId::ROOT, size);
    }
    tracker.opened(FileId::ROOT, size);
    !tracker.files.take_invalidations(FileId::ROOT).is_empty()
}

fn with_invalidator() -> (Tracker, UnixStream) {
    let (stream, invalidator) = UnixStream::pair().unwrap();
    let connection = Connection::new(stream, 0).unwrap();
    (Tracker { invalidator: Some(connection), ..Tracker::default() }, invalidator)
}

#[test]
fn a_new_mode_of_an_open_file_is_fetched_until_the_kernel_keeps_it() {
    let ((mut tracker, mut invalidator), file) = (with_invalidator(), FileId::ROOT);
    let with_mode = |mode| Inode::empty(Kind::File, mode, Timestamp::default());
    tracker.add_handle(file, Handle(1), Some(0));
    tracker.note_rights(file, &with_mode(0o600), true);
    tracker.note_rights(file, &with_mode(0o600), false);
    assert!(!tracker.is_invalidating(file));

    tracker.note_rights(file, &with_mode(0o644), false);
    assert!(tracker.is_invalidating(file) && tracker.is_taking_rights(file));
    invalidator.write_all(&protocol::frame(&Report::Invalidated(file))).unwrap();
    tracker.poll_invalidator();
    assert!(!tracker.is_invalidating(file) && !tracker.is_taking_rights(file));
}

/// A gated tracker with one file and this deadline, whose socket has no room for another command.
fn with_full_socket(deadline: Instant) -> (Tracker, UnixStream) {
    let (mut tracker, invalidator) = with_invalidator();
    tracker.track(FileId::ROOT, false);
    tracker.deadlines.insert(FileId::ROOT.volume, deadline);
    let mut stream = &tracker.invalidator.as_ref().unwrap().stream;
    while stream.write(&protocol::frame(&Command::UseGate)).is_ok() {}
    (tracker, invalidator)
}

fn drain(mut invalidator: &UnixStream) {
    invalidator.set_nonblocking(true).unwrap();
    _ = std::io::copy(&mut invalidator, &mut std::io::sink());
}

#[test]
fn a_deadline_that_waits_for_room_in_the_socket_puts_no_size_in_doubt() {
    let (file, hour) = (FileId::ROOT, Duration::from_hours(1));
    let old = now() + hour;
    let (mut tracker, invalidator) = with_full_socket(old);
    tracker.extend_deadline(file.volume, old, old + hour, |_| false);
    assert!(!tracker.may_have_been_stale(file) && !tracker.may_be_stale(file));
    assert_eq!(tracker.deadlines[&file.volume], old);

    drain(&invalidator);
    tracker.extend_deadline(file.volume, old, old + hour, |_| false);
    assert!(!tracker.may_have_been_stale(file) && !tracker.may_be_stale(file));
    assert_eq!(tracker.deadlines[&file.volume] + MARGIN, old + hour);
}

#[test]
fn a_deadline_that_waits_until_the_old_one_has_passed_puts_the_size_in_doubt() {
    let (file, old, hour) = (FileId::ROOT, now(), Duration::from_hours(1));
    let (mut tracker, invalidator) = with_full_socket(old);
    for _ in 0..2 {
        tracker
            .extend_deadline(file.volume, tracker.deadlines[&file.volume], old + hour, |_| false);
        assert!(tracker.may_have_been_stale(file) && tracker.may_be_stale(file));
        drain(&invalidator);
    }
    assert!(tracker.restores.includes(file));
}

/// Otherwise the invalidation would repeat its lookup until the kernel had the reply that it
/// holds back.
#[test]
fn a_truncation_lasts_for_as_long_as_its_reply_is_held() {
    let ((mut tracker, mut invalidator), file) = (with_invalidator(), FileId::ROOT);
    tracker.invalidate_all(file, 1, true);
    tracker.truncating(file);
    tracker.truncated(file, Some(&mut Inode::empty(Kind::File, 0, Timestamp::default())));
    assert!(tracker.held_replies(file).is_some() && tracker.is_truncating(file));

    invalidator.write_all(&protocol::frame(&Report::Invalidated(file))).unwrap();
    tracker.poll_invalidator();
    assert!(!tracker.is_truncating(file));
}

/// Otherwise the invalidator would repeat its lookup for half a second, while the `fallocate`
/// waited for it.
#[test]
fn a_lookup_during_an_fallocate_is_refused_and_made_afterwards() {
    let ((mut tracker, _invalidator), file) = (with_invalidator(), FileId::ROOT);
    tracker.extending(file);
    assert!(tracker.puts_off_lookup(file) && !tracker.is_invalidating(file));
    tracker.extended(file);
    assert!(!tracker.puts_off_lookup(file) && tracker.is_invalidating(file));
}

/// The kernel then keeps the greater size, until a lookup falls between two such calls.
#[test]
#[should_panic(expected = "it is acknowledged")]
fn known_bug_a_truncation_beside_an_fallocate_is_acknowledged_before_the_kernel_has_its_size() {
    let ((mut tracker, mut invalidator), file) = (with_invalidator(), FileId::ROOT);
    tracker.extending(file);
    let position = Position { index: emberfs_types::Index(1), ..Position::default() };
    let (shrunk, foreign, end) = (true, true, u64::MAX);
    tracker.invalidate(Invalidation { file, size: 0, shrunk, foreign, start: 0, end, position });
    let is_put_off = tracker.puts_off_lookup(file);
    invalidator.write_all(&protocol::frame(&Report::Invalidated(file))).unwrap();
    tracker.poll_invalidator();
    assert!(!is_put_off || tracker.invalidated.is_empty(), "it is acknowledged");
}

/// Whether an invalidation that reports `size` needs a lookup, for a file that was opened with 5 bytes
/// and whose deadline has passed.
fn looks_up_after_outage(size: u64, prepare: impl FnOnce(&mut Tracker)) -> bool {
    let ((mut tracker, invalidator), file) = (with_invalidator(), FileId::ROOT);
    tracker.add_handle(file, Handle(1), Some(5));
    tracker.files.entry(file).cached = Some(Cached::default());
    tracker.deadlines.insert(file.volume, Instant::default());
    prepare(&mut tracker);
    drain(&invalidator);
    tracker.invalidate_all(file, size, true);
    let Ok(Command::Invalidate { look_up, .. }) = protocol::read_command(&invalidator) else {
        panic!("the file is not invalidated");
    };
    look_up
}

#[test]
fn other_machines_wait_for_no_lookup_of_a_file_that_has_yet_to_be_restored() {
    assert!(!looks_up_after_outage(5, |_| {}) && !looks_up_after_outage(9, |_| {}));
}

#[test]
fn a_lookup_is_left_to_the_restore_only_if_raising_the_size_will_do() {
    let file = FileId::ROOT;
    assert!(looks_up_after_outage(4, |_| {}));
    assert!(looks_up_after_outage(9, |it| {
        it.extend_deadline(file.volume, Instant::default(), Instant::NEVER, |_| false);
        it.restore(&[]);
    }));
    assert!(looks_up_after_outage(9, |it| it.files.cached_mut(file).unwrap().has_pages = true));
    assert!(looks_up_after_outage(9, |it| it.remove_handle(file, Handle(1))));
    assert!(looks_up_after_outage(9, |it| {
        it.deadlines.insert(file.volume, Instant::NEVER);
    }));
}

fn call(op: Op) -> Call {
    let (caller, arrival) = (emberfs_types::Caller::default(), emberfs_types::Arrival::Waiting);
    Call { caller, file: FileId::ROOT, handle: None, op, arrival }
}

fn own_thread() -> u32 {
    rustix::thread::gettid().as_raw_pid().cast_unsigned()
}

/// Begins a `chmod` of an open file, and gives the function that answers it with the size 0.
fn begin_chmod(
    tracker: &mut Tracker,
) -> impl FnOnce(&mut Tracker) -> (u64, Arc<AtomicBool>) + use<> {
    tracker.add_handle(FileId::ROOT, Handle(1), Some(0));
    tracker.note_request(&call(Op::SetAttr(emberfs_types::SetAttr::default())), 1, own_thread());
    |tracker| {
        let mut inode = Inode::empty(Kind::File, 0, Timestamp::default());
        let is_delivered = tracker.answer_late(FileId::ROOT, 1, Some(&mut inode)).unwrap();
        (inode.size, is_delivered)
    }
}

#[test]
fn the_reply_to_a_chmod_has_any_size_that_was_reported_before_it() {
    let (tracker, _invalidator) = &mut with_invalidator();
    let answer = begin_chmod(tracker);
    tracker.invalidate_all(FileId::ROOT, 6, false);
    assert_eq!(answer(tracker).0, 6);
}

/// The reply then takes the size back, until the correction that follows it.
#[test]
#[should_panic(expected = "it has begun")]
fn known_bug_a_chmod_whose_caller_is_starved_is_not_overtaken_by_an_invalidation() {
    let (file, (tracker, _invalidator)) = (FileId::ROOT, &mut with_invalidator());
    begin_chmod(tracker)(tracker);
    tracker.invalidate_all(file, 6, false);
    tracker.tend_late_replies(ShardId::FIRST, true, now() + 2 * LATE_REPLY_MAX);
    assert!(!tracker.may_be_cached_size(file, 6), "it has begun");
}

#[test]
fn a_crossed_reply_puts_the_size_in_doubt_only_if_it_was_too_small() {
    for grows in [false, true] {
        let (tracker, _invalidator) = &mut with_invalidator();
        tracker.track(FileId::ROOT, false);
        let answer = begin_chmod(tracker);
        tracker.invalidate_all(FileId::ROOT, 0, true);
        answer(tracker);
        if grows {
            tracker.invalidate_all(FileId::ROOT, 6, false);
        }
        tracker.note_request(&call(Op::GetAttr), 2, own_thread());
        assert_eq!(tracker.files.cached(FileId::ROOT).unwrap().in_doubt_until > now(), grows);
    }
}

/// The gate gives `EPERM` to a `copy_file_range` from a file whose size may have been stale.
#[test]
#[should_panic(expected = "the copy is refused")]
fn known_bug_a_copy_beside_a_chmod_is_not_refused_if_its_file_has_shrunk_and_grown() {
    let (file, (tracker, _invalidator)) = (FileId::ROOT, &mut with_invalidator());
    tracker.track(file, false);
    tracker.deadlines.insert(file.volume, Instant::NEVER);
    let answer = begin_chmod(tracker);
    tracker.invalidate_all(file, 0, true);
    answer(tracker);
    tracker.invalidate_all(file, 6, false);
    tracker.note_request(&call(Op::GetAttr), 2, own_thread());
    assert!(!tracker.may_have_been_stale(file), "the copy is refused");
}

#[test]
fn an_invalidation_waits_until_the_reply_to_a_chmod_has_been_taken() {
    let file = FileId::ROOT;
    for is_in_time in [true, false] {
        let (tracker, _invalidator) = &mut with_invalidator();
        let (_, is_delivered) = begin_chmod(tracker)(tracker);
        tracker.invalidate_all(file, 6, false);
        let waited = if is_in_time { Duration::ZERO } else { LATE_REPLY_MAX };
        let later = tracker.delayed[&file] + waited;
        tracker.tend_late_replies(ShardId::FIRST, true, later);
        assert_eq!(tracker.may_be_cached_size(file, 6), !is_in_time, "whether it has begun");

        is_delivered.store(true, std::sync::atomic::Ordering::SeqCst);
        tracker.note_request(&call(Op::GetAttr), 2, own_thread());
        assert!(tracker.may_be_cached_size(file, 6));
        assert_eq!(tracker.was_crossed(file), !is_in_time);
        assert_eq!(tracker.files.invalidations(file).len(), if is_in_time { 1 } else { 2 });
    }
}

#[test]
fn an_open_corrects_the_size_unless_every_answer_since_the_last_open_gave_it() {
    let (tracker, _invalidator) = &mut with_invalidator();
    assert!(!invalidates(tracker, &[1, 1], 1));
    assert!(!invalidates(tracker, &[2, 2], 2));
    assert!(invalidates(tracker, &[2, 2], 3));
    assert!(invalidates(tracker, &[3, 4], 4));
    assert!(invalidates(tracker, &[4, 0], 0));
}

#[test]
fn a_file_has_no_record_once_it_is_closed_and_nothing_is_under_way() {
    let ((mut tracker, _invalidator), file) = (with_invalidator(), FileId::ROOT);
    tracker.add_handle(file, Handle(1), Some(0));
    tracker.extending(file);
    tracker.invalidate_all(file, 1, false);
    tracker.extended(file);
    tracker.remove_handle(file, Handle(1));
    assert!(tracker.is_invalidating(file));
    tracker.handle_invalidated(file);
    assert!(tracker.files.is_empty());
}
