use std::io::Write;
use std::os::unix::net::UnixStream;

use emberfs_types::{Arrival, Caller, Index, Invalidation, LockOwner, Position, ShardId, VolumeId};

use super::super::poison::LOOKUPS_MAX;
use super::super::protocol::{Connection, Report, frame};
use super::super::sizes::Sizes;
use super::*;

/// Callbacks on every file, which last until this time.
struct Until(Instant);

impl CallbackView for Until {
    fn shard(&self) -> ShardId {
        ShardId::FIRST
    }

    fn covers(&self, _: FileId) -> bool {
        true
    }

    fn until(&self, _: VolumeId) -> Instant {
        self.0
    }

    fn is_unaffected(&self, _: FileId, _: Instant) -> bool {
        false
    }

    fn lease_term(&self, _: VolumeId) -> emberfs_types::LeaseTerm {
        emberfs_types::LeaseTerm::LONGEST
    }
}

#[test]
fn no_invalidation_raises_a_mapped_files_size_after_the_kernel_has_truncated_it() {
    for (raised_to, is_held) in [(5, true), (1, false)] {
        let (mut cache, file) = (PageCache::new(-1, crate::Features::default()), FileId::ROOT);
        let (stream, _invalidator) = UnixStream::pair().unwrap();
        cache.tracker.attach(Connection::new(stream, 0).unwrap(), Vec::new());
        cache.tracker.track(file, true);
        cache.tracker.invalidate_all(file, raised_to, false);
        cache.tracker.truncating(file);
        let inode = Inode { size: 1, ..Inode::empty(Kind::File, 0, Timestamp::default()) };
        let mut answer = Ok(Reply::Found(file, inode));
        let purpose = Purpose::SizeAfterTruncate(answer.clone());
        let truncation = Tracked { purpose, ..Tracked::plain(1, 1, file) };
        assert_eq!(cache.before_reply(&truncation, &mut answer).is_some(), is_held);
    }
}

/// Its thread cannot be inspected, so this may be any check.
#[test]
fn a_check_of_permissions_is_refused_until_the_kernel_has_kept_the_new_mode() {
    let (mut cache, file) = (PageCache::new(-1, crate::Features::default()), FileId::ROOT);
    let (stream, mut invalidator) = UnixStream::pair().unwrap();
    cache.tracker.attach(Connection::new(stream, 0).unwrap(), Vec::new());
    let mut end_invalidation = |cache: &mut PageCache| {
        invalidator.write_all(&frame(&Report::Invalidated(file))).unwrap();
        cache.poll_invalidator();
    };
    cache.opened(file, Handle(1), 0, false);
    cache.tracker.extending(file);
    let (purpose, plain) = (Purpose::SyncOrStat, Tracked::plain(1, 0, file));
    let mut check = Tracked { purpose, only_asks: true, ..plain };
    let found = Ok(Reply::Found(file, Inode::empty(Kind::File, 0o600, Timestamp::default())));
    let Next::Defer(_, until) = cache.check_answer(&mut check, found.clone()) else {
        panic!("the check does not wait for the mode");
    };
    let outcome = |cache: &mut PageCache| match cache.retry(&check, found.clone(), until, until) {
        Next::Reply(answer) => answer,
        _ => panic!("the check waits for too long"),
    };
    assert!(cache.tracker.puts_off_lookup(file));
    end_invalidation(&mut cache);
    assert_eq!(outcome(&mut cache), Err(Errno::EIO));
    assert!(!cache.tracker.may_have_old_size(file), "a new mode puts the size in doubt");

    cache.tracker.extended(file);
    cache.tracker.update_sizes(file, Sizes::looked_up);
    end_invalidation(&mut cache);
    assert_eq!(outcome(&mut cache), found);
}

/// A file for which the primary has sent invalidations with these ends. The lookup for each has met an
/// `fallocate`, as have those that were to make up for it.
fn after_missed_refreshes(ends: &[u64]) -> (PageCache, UnixStream) {
    let (mut cache, file) = (PageCache::new(-1, crate::Features::default()), FileId::ROOT);
    let (stream, mut invalidator) = UnixStream::pair().unwrap();
    cache.tracker.attach(Connection::new(stream, 0).unwrap(), Vec::new());
    cache.opened(file, Handle(1), 1000, false);
    let position = Position { index: Index(1), ..Position::default() };
    let (size, shrunk, foreign, start) = (10, true, true, 0);
    for &end in ends {
        cache.invalidate(Invalidation { file, size, shrunk, foreign, start, end, position }, false);
    }
    for _ in 0..ends.len() + 2 {
        cache.tracker.extending(file);
        assert!(cache.tracker.puts_off_lookup(file));
        invalidator.write_all(&frame(&Report::Invalidated(file))).unwrap();
        cache.poll_invalidator();
        cache.tracker.extended(file);
    }
    (cache, invalidator)
}

#[test]
fn a_missed_refresh_puts_the_size_in_doubt_only_after_a_truncation() {
    let doubts =
        |ends: &[u64]| after_missed_refreshes(ends).0.tracker.may_have_old_size(FileId::ROOT);
    let (chmod, cut) = (Invalidation::NOT_TRUNCATED, u64::MAX);
    assert!(!doubts(&[chmod]) && !doubts(&[chmod; 3]), "a new mode puts the size in doubt");
    for ends in
        [&[cut][..], &[cut, chmod], &[chmod, cut], &[chmod, cut, chmod], &[chmod, chmod, cut]]
    {
        assert!(doubts(ends), "a lock may be counted from the old end after {ends:?}");
    }
}

/// The invalidator cannot see that such a caller has counted from the start of the file.
#[test]
#[should_panic(expected = "the lock is refused")]
fn known_bug_a_lock_on_a_fixed_byte_succeeds_after_a_truncation_has_met_an_fallocate() {
    let ((mut cache, mut invalidator), file) = (after_missed_refreshes(&[u64::MAX]), FileId::ROOT);
    let lock =
        Lock { owner: LockOwner::Range(1), mode: LockMode::Shared, start: 5, end: 5, pid: 0 };
    let (caller, op) = (Caller::default(), Op::TestLock(lock));
    let mut call = Call { caller, file, handle: Some(Handle(1)), op, arrival: Arrival::Waiting };
    let header = abi::InHeader { opcode: opcode::GETLK, unique: 2, ..Default::default() };
    let mut request = cache.track(&header, Arguments(&[]), &mut call).unwrap();
    if matches!(call.op, Op::GetAttr) {
        let inode = Inode { size: 10, ..Inode::empty(Kind::File, 0, Timestamp::default()) };
        let Next::Call(lock) = cache.check_answer(&mut request, Ok(Reply::Found(file, inode)))
        else {
            panic!("the caller is not inspected");
        };
        let report = Report::LockInspected { unique: 2, may_be_from_end: true };
        invalidator.write_all(&frame(&report)).unwrap();
        cache.poll_invalidator();
        call = lock;
    }
    let next = cache.check_call(&mut request, call, &Until(Instant::NEVER));
    assert!(matches!(next, Next::Call(_)), "the lock is refused");
}

/// Whether a thread gets a page with this data, while its file is being truncated and invalidated.
fn serves_page(data: &'static str) -> bool {
    let (mut cache, file) = (PageCache::new(-1, crate::Features::default()), FileId::ROOT);
    let (stream, _invalidator) = UnixStream::pair().unwrap();
    cache.tracker.attach(Connection::new(stream, 0).unwrap(), Vec::new());
    cache.tracker.track(file, true);
    cache.tick(now(), &[file], &Until(Instant::NEVER));
    cache.tracker.invalidate_all(file, 5, false);
    cache.tracker.truncating(file);
    let (op, arrival) = (Op::Read { offset: 0, len: 4096 }, emberfs_types::Arrival::Waiting);
    let call = Call { caller: emberfs_types::Caller::default(), file, handle: None, op, arrival };
    let purpose = Purpose::ReadPages(call);
    let mut read = Tracked { purpose, ..Tracked::plain(1, 1, file) };
    let next = match cache.check_answer(&mut read, Ok(Reply::Data(data.into()))) {
        Next::Defer(answer, until) => cache.retry(&read, answer, until, until),
        next => next,
    };
    matches!(next, Next::Reply(Ok(_)))
}

#[test]
fn a_fault_on_the_last_page_of_a_file_that_is_being_truncated_is_not_refused() {
    assert!(serves_page("s"));
    assert!(!serves_page(""), "the whole page is beyond the end");
}

#[test]
fn a_read_after_a_takeover_does_not_fail_because_the_size_is_slow_to_restore() {
    for has_primary in [true, false] {
        let (mut cache, file) = (PageCache::new(-1, crate::Features::default()), FileId::ROOT);
        let (stream, _invalidator) = UnixStream::pair().unwrap();
        cache.tracker.attach(Connection::new(stream, 0).unwrap(), vec![(file, false)]);
        let mut read = Tracked { purpose: Purpose::Read, ..Tracked::plain(1, 1, file) };
        let data = Ok(Reply::Data("mail".into()));
        let Next::Defer(answer, until) = cache.check_answer(&mut read, data.clone()) else {
            panic!("the read does not wait for the size");
        };
        if has_primary {
            cache.tick(now(), &[file], &Until(Instant::NEVER));
        }
        let Next::Reply(answer) = cache.retry(&read, answer, until, until) else {
            panic!("the read waits for too long");
        };
        assert_eq!(answer, if has_primary { data } else { Err(Errno::EIO) });
    }
}

#[test]
fn a_truncation_whose_last_step_has_timed_out_does_not_wait_for_the_lease_as_well() {
    let (mut cache, file) = (PageCache::new(-1, crate::Features::default()), FileId::ROOT);
    let (stream, _invalidator) = UnixStream::pair().unwrap();
    cache.tracker.attach(Connection::new(stream, 0).unwrap(), Vec::new());
    cache.tracker.track(file, false);
    let found = Ok(Reply::Found(file, Inode::empty(Kind::File, 0, Timestamp::default())));
    let mut next = |lease_ends, last_step| {
        cache.tick(now(), &[file], &Until(lease_ends));
        let purpose = Purpose::SizeAfterTruncate(found.clone());
        cache.check_answer(&mut Tracked { purpose, ..Tracked::plain(1, 1, file) }, last_step)
    };
    assert!(matches!(next(now(), found.clone()), Next::Defer(..)));
    assert!(matches!(next(now(), Err(Errno::EIO)), Next::Reply(Err(Errno::EIO))));
    assert!(matches!(next(Instant::NEVER, Err(Errno::EIO)), Next::Reply(Ok(_))));
}

/// An open file that another machine has truncated, and whose invalidation has begun.
fn being_truncated() -> (PageCache, UnixStream) {
    let ((stream, invalidator), file) = (UnixStream::pair().unwrap(), FileId::ROOT);
    let mut cache = PageCache::new(-1, crate::Features::default());
    cache.tracker.attach(Connection::new(stream, 0).unwrap(), Vec::new());
    cache.opened(file, Handle(1), 1000, false);
    let position = Position { index: Index(1), ..Position::default() };
    let (size, shrunk, foreign, start, end) = (10, true, true, 0, u64::MAX);
    cache.invalidate(Invalidation { file, size, shrunk, foreign, start, end, position }, false);
    (cache, invalidator)
}

fn get_attributes(handle: Option<Handle>) -> (Call, Answer) {
    let (caller, file) = (Caller::default(), FileId::ROOT);
    let inode = Inode { size: 10, ..Inode::empty(Kind::File, 0, Timestamp::default()) };
    let call = Call { caller, file, handle, op: Op::GetAttr, arrival: Arrival::Waiting };
    (call, Ok(Reply::Found(file, inode)))
}

#[test]
fn an_invalidation_does_not_end_while_the_kernel_discards_every_lookup() {
    let ((mut cache, mut invalidator), file) = (being_truncated(), FileId::ROOT);
    for (lookups, is_kept) in [(LOOKUPS_MAX, false), (LOOKUPS_MAX, false), (2, true)] {
        for _ in 0..lookups {
            let (call, mut answer) = get_attributes(None);
            let purpose = Purpose::InvalidatorLookup(call, 1);
            cache.before_reply(&Tracked { purpose, ..Tracked::plain(1, 1, file) }, &mut answer);
        }
        invalidator.write_all(&frame(&Report::Invalidated(file))).unwrap();
        cache.poll_invalidator();
        assert_eq!(cache.pop_invalidated().is_some(), is_kept);
    }
}

#[test]
fn no_call_uses_the_old_size_during_a_slow_invalidation() {
    let ((mut cache, _invalidator), file) = (being_truncated(), FileId::ROOT);
    let ((mut call, _), (kernel, device)) =
        (get_attributes(Some(Handle(1))), UnixStream::pair().unwrap());
    call.caller.process.pid = 1;
    let header = abi::InHeader { opcode: opcode::GETATTR, unique: 2, ..Default::default() };
    let seek = cache.track(&header, Arguments(&[]), &mut call).unwrap();
    let mut reply = crate::device::Device::new(device.into()).unwrap().wrap(2, Ok(&[]));
    reply.needs_size = seek.needs_size.map(|it| SizeNeed { until: now(), ..it });
    cache.tracker.held_replies(file).unwrap().push(reply);
    cache.raise_size(emberfs_types::CallId(3), file, 20, false);
    for round in 0..10 {
        cache.tick(now() + Duration::from_secs(round), &[], &Until(Instant::NEVER));
    }
    assert_eq!(rustix::io::ioctl_fionread(&kernel), Ok(0), "the seek has its reply");
    assert!(cache.pop_expired().is_some() && cache.pop_raised().is_none());
    assert!(cache.tracker.may_have_old_size(file) && cache.may_have_been_stale(file));
}
