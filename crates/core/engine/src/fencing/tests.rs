//! What a restarted daemon finds in the recovery table.

use std::sync::Arc;

use emberfs_journal::MemoryRecoveryTable;
use emberfs_types::{
    Arrival, Call, Caller, Create, EioCause, Epoch, FileId, Handle, Index, InodeId, Instant, Kind,
    Lock, LockMode, LockOwner, Name, Op, PageCacheRole, Position, Recipient, ShardId, Write,
};

use super::*;
use crate::callers::{Serial, Standing};
use crate::{Inspection, Unrelated};

const SLOTS: u32 = 1024;
const WRITER: ProcessId = ProcessId { pid: 1, started: 1 };
const OTHER: ProcessId = ProcessId { pid: 2, started: 2 };

fn start(table: MemoryRecoveryTable) -> Writers<MemoryRecoveryTable> {
    let free = FreeSlots::of(&table);
    let mut writers =
        Writers::recover(table, ShardId::FIRST, free, Callers::new(Arc::new(Unrelated))).unwrap();
    writers.date_summary(Instant(OTHER.started));
    writers
}

fn call(process: ProcessId, inode: u64, op: Op) -> Call {
    let caller = Caller { process, ..Caller::default() };
    Call { caller, file: FileId::from_number(inode), handle: None, op, arrival: Arrival::Waiting }
}

fn write() -> Op {
    Op::Write(Write { offset: None, data: "x".into(), sync: false, drop_setid: false })
}

#[test]
fn more_fences_than_the_table_has_slots_outlive_a_restart() {
    for are_open in [false, true] {
        let mut writers = start(MemoryRecoveryTable::new(SLOTS));
        let files = 2..2 + u64::from(SLOTS);
        for inode in files.clone() {
            if are_open {
                writers.opened(Handle(inode), FileId::from_number(inode));
            }
            writers.lose(Unconfirmed::of(&call(WRITER, inode, write())));
        }
        let mut writers = start(writers.into_recovery_table());
        for inode in files {
            for call in [call(OTHER, inode, Op::Sync), call(WRITER, inode, write())] {
                assert_eq!(writers.admit(&call), Err(EioCause::Fenced), "{call:?}");
            }
            assert_eq!(writers.admit(&call(WRITER, inode, write())), Ok(()));
        }
    }
}

#[test]
fn a_file_that_was_never_made_leaves_no_fence() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    let name = Name::new(b"new").unwrap();
    let create = Create { name, kind: Kind::File, mode: 0, device: 0, target: "".into() };
    let changes =
        [(call(WRITER, 1, Op::Create(create)), Some(InodeId(2))), (call(WRITER, 2, write()), None)];
    for (index, (call, named)) in (10..).zip(changes) {
        let (slot, epoch) = (writers.reserve().unwrap(), Epoch(1));
        writers.appended(slot, &call, [named, None], Position { epoch, index: Index(index) });
    }
    let mut writers = start(writers.into_recovery_table());
    assert_eq!(writers.settle(VolumeId::ROOT, &[(Epoch(1), Index(1)), (Epoch(2), Index(10))]), 2);
    writers.forget(WRITER);
    assert!(writers.report_losses(OTHER, FileId::ROOT, None));
    let left: Vec<_> = writers.fences.scopes().collect();
    assert_eq!(left, [Scope::File(FileId::ROOT), Scope::Volume(VolumeId::ROOT)]);
}

#[test]
fn a_strangers_syncfs_does_not_use_up_the_error_of_those_whom_a_loss_concerns() {
    let [lost, held, unrelated] = [2, 3, 4].map(FileId::from_number);
    let [stranger, holder, job] = [3, 4, 5].map(|pid| ProcessId { pid, started: 1 });
    for restarts in [false, true] {
        let mut writers = start(MemoryRecoveryTable::new(SLOTS));
        let slot = writers.reserve().unwrap();
        writers.opened_by(slot, None, holder, Handle(1), held);
        writers.lose(Unconfirmed::of(&call(WRITER, 2, write())));
        assert_eq!(writers.admit(&call(WRITER, 4, write())), Err(EioCause::Fenced));
        assert!(writers.report_losses(stranger, unrelated, None));
        if restarts {
            writers = start(writers.into_recovery_table());
        }
        for (process, file) in [(job, lost), (holder, held), (WRITER, unrelated)] {
            assert!(writers.report_losses(process, file, None), "{process:?}");
            assert!(!writers.report_losses(process, file, None), "{process:?} has been told");
        }
        let slot = writers.reserve().unwrap();
        writers.opened_by(slot, None, OTHER, Handle(2), held);
        assert!(
            !writers.report_losses(OTHER, held, Some(Handle(2))),
            "its descriptor is newer than the loss"
        );
        assert_eq!(writers.admit(&call(OTHER, 2, Op::Sync)), Err(EioCause::Fenced));
    }
}

#[test]
fn a_syncfs_that_names_its_handle_fails_only_if_that_is_older_than_the_loss() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    writers.opened(Handle(1), FileId::ROOT);
    writers.lose(Unconfirmed::of(&call(WRITER, 2, write())));
    assert!(writers.report_losses(WRITER, FileId::ROOT, None));
    let slot = writers.reserve().unwrap();
    writers.opened_by(slot, None, OTHER, Handle(2), FileId::ROOT);
    let failures = [2, 1, 1].map(|it| writers.report_losses(OTHER, FileId::ROOT, Some(Handle(it))));
    assert_eq!(failures, [false, true, false]);
}

/// AF3. The library of 0.4 names no handle, and a daemon of 0.4 has recorded no opener.
#[test]
fn a_syncfs_that_names_no_handle_fails_once_if_the_file_has_one_that_is_older_than_the_loss() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    writers.opened(Handle(1), FileId::ROOT);
    writers.lose(Unconfirmed::of(&call(WRITER, 2, write())));
    assert!(writers.report_losses(WRITER, FileId::ROOT, None));
    let slot = writers.reserve().unwrap();
    writers.opened_by(slot, None, OTHER, Handle(2), FileId::ROOT);
    assert_eq!([(); 2].map(|()| writers.report_losses(OTHER, FileId::ROOT, None)), [true, false]);
}

#[test]
fn a_refused_write_does_not_use_up_the_error_of_the_files_next_fsync() {
    for losers in [&[WRITER][..], &[WRITER, OTHER], &[OTHER, WRITER]] {
        let mut writers = start(MemoryRecoveryTable::new(SLOTS));
        for &loser in losers {
            writers.lose(Unconfirmed::of(&call(loser, 2, write())));
        }
        writers.forget(OTHER);
        assert_eq!(writers.admit(&call(WRITER, 2, write())), Err(EioCause::Fenced));
        // A writer that has been told of all that the file has lost may carry on.
        let syncs = [WRITER, OTHER, OTHER].map(|it| writers.admit(&call(it, 2, Op::Sync)).is_ok());
        assert_eq!(syncs, [losers == [WRITER], losers != [WRITER], true]);
    }
}

#[test]
fn a_new_mount_reports_the_loss_of_a_writer_that_has_exited() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    writers.lose(Unconfirmed::of(&call(WRITER, 2, write())));
    writers.forget(WRITER);
    let mut table = writers.into_recovery_table();
    assert!(end_mount(&mut table, |_| false), "the table would be discarded");
    assert!(is_settled(&table));
    let mut writers = start(table);
    assert!(writers.report_losses(OTHER, FileId::ROOT, None));
    assert_eq!(writers.admit(&call(OTHER, 2, Op::Sync)), Err(EioCause::Fenced));
    assert!(!end_mount(&mut writers.into_recovery_table(), |_| false));
}

#[test]
fn neither_open_files_nor_one_users_locks_keep_another_user_from_locking() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    for handle in 1..u64::from(SLOTS) {
        writers.opened(Handle(handle), FileId::ROOT);
    }
    let hoard: Vec<_> = std::iter::from_fn(|| writers.reserve_for_lock(1001)).collect();
    assert!(writers.reserve_for_lock(1002).is_some());
    writers.free(hoard);
    assert!(writers.reserve_for_lock(1001).is_some());
}

#[test]
fn a_restart_fences_the_last_handles_that_the_table_had_room_for() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    let count = (1..).map_while(|it| writers.opened(Handle(it), FileId::ROOT)).count() as u64;
    let [locked, other] = [count - 1, count].map(Handle);
    let through = |handle, process| Call { handle: Some(handle), ..call(process, 1, write()) };
    let slot = writers.reserve_for_lock(0).unwrap();
    writers.locked(
        slot,
        &through(locked, WRITER),
        LockOwner::Flock(locked),
        PageCacheRole::Uncached,
    );

    let mut writers = start(writers.into_recovery_table());
    for call in [through(other, WRITER), through(other, WRITER), through(locked, OTHER)] {
        assert_eq!(writers.admit(&call), Err(EioCause::Fenced));
    }
}

/// The inspection that a stranger's read of a volume waits for.
fn inspection_of_other(writers: &Writers<MemoryRecoveryTable>, volume: VolumeId) -> Inspection {
    let read = Call { file: FileId::root_of(volume), ..call(OTHER, 1, Op::GetAttr) };
    let (read, mut asks) = (writers.reliant(&read, Serial::LATEST), VecDeque::new());
    assert_eq!(writers.callers.standing(&read, Instant(0), &mut asks), Standing::Uninspected);
    let Some(Output::Inspect(inspection)) = asks.pop_front() else { panic!("{asks:?}") };
    inspection
}

#[test]
fn an_inspection_leaves_out_a_process_lock_and_distrusts_a_taker_that_may_have_closed_its_file() {
    for restarts in [false, true] {
        let mut writers = start(MemoryRecoveryTable::new(SLOTS));
        let through =
            |handle| Call { handle: Some(Handle(handle)), ..call(WRITER, handle, write()) };
        let owners =
            [LockOwner::Flock(Handle(1)), LockOwner::Flock(Handle(2)), LockOwner::Range(7)];
        for (handle, owner) in (1..).zip(owners) {
            writers.opened(Handle(handle), FileId::from_number(handle));
            let slot = writers.reserve_for_lock(0).unwrap();
            writers.locked(slot, &through(handle), owner, PageCacheRole::Bypassed);
        }
        let (owner, mode) = (LockOwner::Range(7), LockMode::Unlocked);
        let closing = Lock { owner, mode, start: 0, end: Lock::END, pid: 0 };
        writers.note_unlock(&through(2), closing, true);
        let takers = |writers: &Writers<_>, volume| {
            let inspection = inspection_of_other(writers, volume);
            let seen =
                crate::Sighting { process: OTHER, born: Some(Instant(0)), ..Default::default() };
            writers.callers.inspected(&inspection, &seen);
            inspection.locks.iter().map(|lock| (lock.handle.0, lock.taker)).collect::<Vec<_>>()
        };
        assert_eq!(takers(&writers, VolumeId(1)), [(1, Some(WRITER)), (2, None)]);
        if restarts {
            writers = start(start(writers.into_recovery_table()).into_recovery_table());
        } else {
            writers.end_session(VolumeId::ROOT);
        }
        assert_eq!(
            takers(&writers, VolumeId::ROOT),
            [(1, None), (2, None)],
            "a close may have gone unseen"
        );
    }
}

#[test]
fn a_new_mount_reports_the_leased_writes_that_were_lost_with_the_old_one() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    let slot = writers.reserve().unwrap();
    writers.leased(slot, Unconfirmed::of(&call(WRITER, 2, write())));
    let mut table = writers.into_recovery_table();
    assert!(end_mount(&mut table, |_| false));
    assert!(start(table).has_lost_leased(VolumeId::ROOT));
}

#[test]
fn a_lost_leased_write_is_remembered_through_several_mounts() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    let slot = writers.reserve().unwrap();
    writers.leased(slot, Unconfirmed::of(&call(WRITER, 2, write())));
    for _ in 0..3 {
        let mut table = writers.into_recovery_table();
        assert!(end_mount(&mut table, |_| false), "the table would be discarded");
        writers = start(table);
        assert!(writers.has_lost_leased(VolumeId::ROOT));
    }
}

#[test]
fn a_lost_leased_write_is_remembered_through_restarts_until_a_session_has_been_opened() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    let slot = writers.reserve().unwrap();
    writers.leased(slot, Unconfirmed::of(&call(WRITER, 2, write())));
    for _ in 0..3 {
        writers = start(writers.into_recovery_table());
        assert!(writers.has_lost_leased(VolumeId::ROOT));
    }
    writers.begin_session(VolumeId::ROOT);
    assert!(!start(writers.into_recovery_table()).has_lost_leased(VolumeId::ROOT));
}

#[test]
fn an_inspection_names_the_owner_of_an_fcntl_lock_that_may_be_an_open_files() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    writers.opened(Handle(1), FileId::ROOT);
    let slot = writers.reserve_for_lock(0).unwrap();
    let locking = Call { handle: Some(Handle(1)), ..call(WRITER, 1, write()) };
    writers.locked(slot, &locking, LockOwner::Range(7), PageCacheRole::Uncached);
    for _ in 0..2 {
        writers = start(writers.into_recovery_table());
        assert_eq!(inspection_of_other(&writers, VolumeId::ROOT).locks[0].owner, Some(7));
    }
}

/// A change by `WRITER` to a volume other than the root volume, through handle 1.
fn change_elsewhere() -> Call {
    let file = FileId::root_of(VolumeId(1));
    Call { file, handle: Some(Handle(1)), ..call(WRITER, 1, write()) }
}

/// Starts the two shards of a node.
fn start_both(table: &MemoryRecoveryTable) -> [Writers<MemoryRecoveryTable>; 2] {
    let state = crate::NodeState::new(0, table, Arc::new(Unrelated));
    [VolumeId::ROOT, VolumeId(1)].map(|volume| {
        let (free, holders) = (state.free_slots.clone(), state.callers.clone());
        Writers::recover(table.clone(), ShardId::of(volume), free, holders).unwrap()
    })
}

/// The table that two shards have written, each in its own copy.
fn merged([first, second]: [Writers<MemoryRecoveryTable>; 2]) -> MemoryRecoveryTable {
    let mut table = MemoryRecoveryTable::new(SLOTS);
    for (volume, writers) in [(VolumeId::ROOT, first), (VolumeId(1), second)] {
        for slot in 0..SLOTS {
            let is_its = |it: &Vec<u8>| {
                postcard::from_bytes::<RecoveryEntry>(it).unwrap().volume() == volume
            };
            writers.table.get(slot).filter(is_its).inspect(|entry| table.put(slot, entry));
        }
    }
    table
}

fn lock_root(writers: &mut Writers<MemoryRecoveryTable>) {
    let slot = writers.reserve_for_lock(0).unwrap();
    writers.locked(slot, &call(WRITER, 1, write()), LockOwner::Range(7), PageCacheRole::Bypassed);
}

#[test]
fn a_former_holders_descriptors_in_other_volumes_stay_fenced_through_restarts() {
    let [mut locks, mut data] = start_both(&MemoryRecoveryTable::new(SLOTS));
    data.opened(Handle(1), change_elsewhere().file);
    lock_root(&mut locks);
    let [mut locks, data] = start_both(&merged([locks, data]));
    assert_eq!(locks.admit(&call(WRITER, 1, write())), Err(EioCause::Fenced));
    let [_, mut data] = start_both(&merged([locks, data]));
    assert_eq!(data.admit(&Call { handle: None, ..change_elsewhere() }), Ok(()));
    assert_eq!(data.admit(&change_elsewhere()), Err(EioCause::Fenced));
}

#[test]
fn a_restart_repeats_no_error_that_another_volume_has_given_but_gives_that_of_a_later_loss() {
    let by_name = Call { handle: None, ..change_elsewhere() };
    for loses_again in [false, true] {
        let [mut locks, mut data] = start_both(&MemoryRecoveryTable::new(SLOTS));
        lock_root(&mut locks);
        locks.end_session(VolumeId::ROOT);
        assert_eq!(data.admit(&by_name), Err(EioCause::Fenced));
        locks.confine_fences();
        if loses_again {
            lock_root(&mut locks);
            locks.end_session(VolumeId::ROOT);
            locks.confine_fences();
        }
        let [mut locks, mut data] = start_both(&merged([locks, data]));
        assert_eq!(data.admit(&by_name).is_err(), loses_again);
        assert_eq!(locks.admit(&call(WRITER, 1, write())), Err(EioCause::Fenced));
    }
}

/// The kernel repeats a thread's first failed lookup, so that error is never seen.
#[test]
fn first_lookups_on_any_number_of_threads_do_not_count_as_a_seen_error() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    lock_root(&mut writers);
    writers.end_session(VolumeId::ROOT);
    let mut lookup = call(WRITER, 1, Op::Lookup(Name::new(b"name").unwrap()));
    for thread in (1..=1000).chain([1]) {
        lookup.caller.recipient = Recipient::Kernel(thread);
        assert!(writers.refuses_read(&lookup, PageCacheRole::Uncached), "thread {thread}");
        let refused = writers.note_refused(&lookup, PageCacheRole::Uncached).unwrap();
        writers.count_refused(refused);
    }
    assert!(!writers.refuses_read(&lookup, PageCacheRole::Uncached));
}

/// Fills a table with open files and the fences of their failed writes. Gives the last handle.
fn overfill() -> (Writers<MemoryRecoveryTable>, u64) {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    let count = (1..).map_while(|it| writers.opened(Handle(it), FileId::ROOT)).count() as u64;
    for handle in 1..=count {
        writers.fence_failed_write(Handle(handle));
    }
    (writers, count)
}

#[test]
fn a_fence_that_finds_the_table_full_outlives_restarts() {
    let later = ProcessId { pid: 3, started: 3 };
    for restarts in 1..4 {
        let (mut writers, count) = overfill();
        writers.lose(Unconfirmed::of(&call(WRITER, 2, write())));
        for _ in 0..restarts {
            writers = start(writers.into_recovery_table());
        }
        assert!(writers.admit(&call(WRITER, 3, write())).is_err(), "the process is not fenced");
        assert_eq!(writers.admit(&call(WRITER, 3, write())), Ok(()));
        assert_eq!(writers.admit(&call(later, 3, write())), Ok(()));
        assert!(writers.admit(&call(later, 2, Op::Sync)).is_err(), "the file is not fenced");
        assert!(writers.report_losses(later, FileId::from_number(3), None));
        for handle in (1..=count).map(|it| Some(Handle(it))) {
            assert!(writers.admit(&Call { handle, ..call(later, 1, write()) }).is_err());
        }
    }
}

#[test]
fn a_fence_that_finds_the_table_full_outlives_its_mount() {
    let (mut writers, _) = overfill();
    writers.lose(Unconfirmed::of(&call(WRITER, 2, write())));
    let mut table = writers.into_recovery_table();
    assert!(end_mount(&mut table, |it| it == WRITER));
    assert_eq!(start(table).admit(&call(WRITER, 3, write())), Err(EioCause::Fenced));
}

#[test]
fn a_table_that_was_full_costs_an_older_process_only_one_error() {
    let (mut writers, count) = overfill();
    writers.lose(Unconfirmed::of(&call(OTHER, 2, write())));
    let mut writers = start(writers.into_recovery_table());
    (1..=count).for_each(|it| writers.closed(Handle(it)));
    assert_eq!(writers.admit(&call(WRITER, 3, write())), Err(EioCause::Fenced));
    for ends_mount in [false, true] {
        let mut table = writers.into_recovery_table();
        assert!(!ends_mount || end_mount(&mut table, |_| true));
        writers = start(table);
        assert_eq!(writers.admit(&call(WRITER, 3, write())), Ok(()));
    }
}

#[test]
fn a_table_that_was_full_is_empty_once_its_files_are_closed() {
    for restarts in [false, true] {
        let (mut writers, count) = overfill();
        if restarts {
            writers = start(writers.into_recovery_table());
        }
        (1..=count).for_each(|it| writers.closed(Handle(it)));
        assert!(!writers.report_losses(OTHER, FileId::ROOT, None), "no change was lost");
        assert!(!end_mount(&mut writers.into_recovery_table(), |_| true));
    }
}

/// LI5.
#[test]
fn a_strangers_syncfs_does_not_use_up_the_error_of_the_writers_exit() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    writers.lose(Unconfirmed::of(&call(WRITER, 2, write())));
    assert!(writers.report_losses(OTHER, FileId::from_number(3), None));
    assert!(writers.has_unreported_loss(WRITER) && !writers.has_unreported_loss(OTHER));
}

/// `NL2g`. The other shard runs on its own thread, so it can look before the search's shard has stored any fence.
#[test]
fn a_member_is_a_loser_in_every_shard_from_the_moment_that_a_search_finds_it() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS));
    let locking = Call { handle: Some(Handle(1)), ..call(WRITER, 2, write()) };
    writers.opened(Handle(1), locking.file);
    let slot = writers.reserve_for_lock(0).unwrap();
    writers.locked(slot, &locking, LockOwner::Flock(Handle(1)), PageCacheRole::Uncached);
    writers.end_session(VolumeId::ROOT);
    writers.plan_search();
    let Some(Output::Search(search)) = writers.asks.pop_back() else { panic!("no search") };
    let (born, shares) = (Some(Instant(0)), vec![Handle(1)]);
    let seen = crate::Sighting { process: OTHER, born, shares, ..Default::default() };
    writers.callers.searched(&search, &[seen]);
    assert!(writers.missing_fence(OTHER, VolumeId(1), false).is_some());
}
