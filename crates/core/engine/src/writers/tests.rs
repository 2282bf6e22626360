//! What a restarted daemon finds in the recovery table.

use emberfs_journal::MemoryRecoveryTable;
use emberfs_types::{Caller, Create, Kind, Write};

use super::*;

const SLOTS: u32 = 1024;
const WRITER: ProcessId = ProcessId { pid: 1, started: 1 };
const OTHER: ProcessId = ProcessId { pid: 2, started: 2 };

fn start(table: MemoryRecoveryTable, version: Version) -> Writers<MemoryRecoveryTable> {
    let free = FreeSlots::of(&table);
    let mut writers =
        Writers::recover(table, ShardId::FIRST, free, LockHolders::default()).unwrap();
    writers.set_version(version);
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
        let mut writers = start(MemoryRecoveryTable::new(SLOTS), Version::V2);
        let files = 2..2 + u64::from(SLOTS);
        for inode in files.clone() {
            if are_open {
                writers.opened(Handle(inode), FileId::from_number(inode));
            }
            writers.lose(Unconfirmed::of(&call(WRITER, inode, write())));
        }
        let mut writers = start(writers.recovery_table, Version::V2);
        for inode in files {
            for call in [call(OTHER, inode, Op::Sync), call(WRITER, inode, write())] {
                assert_eq!(writers.admit(&call), Err(EioCause::Fenced), "{call:?}");
            }
            assert_eq!(writers.admit(&call(WRITER, inode, write())), Ok(()));
        }
    }
}

#[test]
fn the_entries_of_version_2_are_stored_only_once_the_cluster_is_at_it() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS), Version::OLDEST);
    for inode in 2..u64::from(SLOTS) {
        writers.lose(Unconfirmed::of(&call(WRITER, inode, write())));
    }
    for entry in (0..SLOTS).filter_map(|slot| writers.recovery_table.get(slot)) {
        let entry = postcard::from_bytes(&entry).unwrap();
        assert!(matches!(entry, RecoveryEntry::Fence(Scope::Process(..) | Scope::File(_), _)));
    }
    writers.set_version(Version::V2);
    let mut writers = start(writers.recovery_table, Version::V2);
    for inode in 2..u64::from(SLOTS) {
        assert_eq!(writers.admit(&call(WRITER, inode, write())), Err(EioCause::Fenced));
    }
}

#[test]
fn a_file_that_was_never_made_leaves_no_fence() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS), Version::V2);
    let name = Name::new(b"new").unwrap();
    let create = Create { name, kind: Kind::File, mode: 0, device: 0, target: "".into() };
    let changes =
        [(call(WRITER, 1, Op::Create(create)), Some(InodeId(2))), (call(WRITER, 2, write()), None)];
    for (index, (call, named)) in (10..).zip(changes) {
        let (slot, epoch) = (writers.reserve().unwrap(), Epoch(1));
        writers.appended(slot, &call, [named, None], Position { epoch, index: Index(index) });
    }
    let mut writers = start(writers.recovery_table, Version::V2);
    assert_eq!(writers.settle(VolumeId::ROOT, &[(Epoch(1), Index(1)), (Epoch(2), Index(10))]), 2);
    writers.forget(WRITER);
    assert!(writers.report_losses(OTHER));
    assert_eq!(writers.fences.into_keys().collect::<Vec<_>>(), [Scope::File(FileId::ROOT)]);
}

#[test]
fn neither_open_files_nor_one_users_locks_keep_another_user_from_locking() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS), Version::V2);
    for handle in 1..u64::from(SLOTS) {
        writers.opened(Handle(handle), FileId::ROOT);
    }
    let hoard: Vec<_> = std::iter::from_fn(|| writers.reserve_for_lock(1001)).collect();
    assert!(writers.reserve_for_lock(1002).is_some());
    writers.free(hoard);
    assert!(writers.reserve_for_lock(1001).is_some());
}

#[test]
fn a_restart_fences_the_handles_that_the_table_had_no_room_for() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS), Version::V2);
    let [locked, other] = [u64::from(SLOTS) - 1, SLOTS.into()].map(Handle);
    for handle in 1..=other.0 {
        writers.opened(Handle(handle), FileId::ROOT);
    }
    let through = |handle, process| Call { handle: Some(handle), ..call(process, 1, write()) };
    let slot = writers.reserve_for_lock(0).unwrap();
    writers.locked(
        slot,
        &through(locked, WRITER),
        LockOwner::Flock(locked),
        PageCacheRole::Uncached,
    );

    let mut writers = start(writers.recovery_table, Version::V2);
    for call in [through(other, WRITER), through(other, WRITER), through(locked, OTHER)] {
        assert_eq!(writers.admit(&call), Err(EioCause::Fenced));
    }
}

#[test]
fn an_inspection_leaves_out_a_process_lock_and_distrusts_a_taker_that_has_closed_its_file() {
    for restarts in [false, true] {
        let mut writers = start(MemoryRecoveryTable::new(SLOTS), Version::V2);
        let through =
            |handle| Call { handle: Some(Handle(handle)), ..call(WRITER, handle, write()) };
        let owners =
            [LockOwner::Flock(Handle(1)), LockOwner::Flock(Handle(2)), LockOwner::Range(7)];
        for (handle, owner) in (1..).zip(owners) {
            writers.opened(Handle(handle), FileId::from_number(handle));
            let slot = writers.reserve_for_lock(0).unwrap();
            writers.locked(slot, &through(handle), owner, PageCacheRole::Bypassed);
        }
        writers.note_close(&through(2), LockOwner::Range(7));
        if restarts {
            writers = start(start(writers.recovery_table, Version::V2).recovery_table, Version::V2);
        } else {
            writers.end_session(VolumeId::ROOT);
        }
        assert!(writers.awaits_inspection(&call(OTHER, 1, Op::GetAttr)));
        let locks = writers.pop_inspection().unwrap().locks;
        let takers: Vec<_> = locks.iter().map(|lock| (lock.handle.0, lock.taker)).collect();
        assert_eq!(takers, [(1, Some(WRITER)), (2, None)]);
    }
}

#[test]
fn a_new_mount_reports_the_leased_writes_that_were_lost_with_the_old_one() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS), Version::V2);
    let slot = writers.reserve().unwrap();
    writers.leased(slot, Unconfirmed::of(&call(WRITER, 2, write())));
    assert!(end_mount(&mut writers.recovery_table, |_| false));
    assert!(start(writers.recovery_table, Version::V2).has_lost_leased(VolumeId::ROOT));
}

#[test]
#[should_panic(expected = "its children are suspected")]
fn known_bug_the_children_of_an_idle_holder_of_an_fcntl_lock_on_the_mount_are_taken_for_heirs() {
    let mut writers = start(MemoryRecoveryTable::new(SLOTS), Version::V2);
    writers.opened(Handle(1), FileId::ROOT);
    let slot = writers.reserve_for_lock(0).unwrap();
    let locking = Call { handle: Some(Handle(1)), ..call(WRITER, 1, write()) };
    writers.locked(slot, &locking, LockOwner::Range(7), PageCacheRole::Uncached);
    writers.end_session(VolumeId::ROOT);
    assert!(!writers.may_be_heir(OTHER, VolumeId::ROOT), "its children are suspected");
}
