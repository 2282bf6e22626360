//! The latest upgrades, recorded for the next daemon.
//!
//! An upgrade ends with the close of a temporary descriptor, which must not drop the process's `fcntl`
//! locks. That close can reach the next daemon, or be sent again to it after a crash.

use std::path::{Path, PathBuf};

use emberfs_journal::{MappedRecoveryTable, OpenError};
use emberfs_types::{CallId, FileId, ProcessId, RECOVERY_ENTRY_MAX, RecoveryTable, ShardId};

/// The slots are used in turn, except that one whose close is still due is passed over.
const SLOTS: u32 = 1024;

/// A process, the thread that upgrades, its file, and the id of the close if that has come.
type Record = (ProcessId, u32, FileId, Option<u64>);

pub struct UpgradeRecords {
    table: MappedRecoveryTable,
    next: u32,
    /// What earlier daemons have left, by slot.
    inherited: Vec<(u32, Record)>,
}

pub fn directory(runtime_dir: &Path, shard: ShardId) -> PathBuf {
    runtime_dir.join(["upgrades", shard.suffix()].concat())
}

impl UpgradeRecords {
    pub fn recover(runtime_dir: &Path, shard: ShardId) -> Result<Self, OpenError> {
        let table = MappedRecoveryTable::with_slots(&directory(runtime_dir, shard), SLOTS)?;
        let read = |slot| Some((slot, postcard::from_bytes(&table.get(slot)?).ok()?));
        let inherited: Vec<(u32, Record)> = (0..SLOTS).filter_map(read).collect();
        let last_due = inherited.iter().rfind(|(_, (.., close))| close.is_none());
        Ok(Self { next: last_due.map_or(0, |(slot, _)| slot + 1), table, inherited })
    }

    /// Records an upgrade, and gives its slot. If every slot's close is due, the next in turn is lost.
    pub fn begin(&mut self, process: ProcessId, thread: u32, file: FileId) -> u32 {
        let mut slots = (self.next..self.next + SLOTS).map(|slot| slot % SLOTS);
        let slot = slots.find(|&slot| !self.is_due(slot)).unwrap_or(self.next % SLOTS);
        self.next = slot + 1;
        self.put(slot, (process, thread, file, None));
        slot
    }

    /// Whether the close of the upgrade in a slot may still come. A process can die without it.
    fn is_due(&self, slot: u32) -> bool {
        let exists = |process: ProcessId| Path::new(&format!("/proc/{}", process.pid)).exists();
        self.get(slot).is_some_and(|(process, .., close)| close.is_none() && exists(process))
    }

    /// Records which close has ended the upgrade in a slot, unless that has been used again.
    pub fn end(&mut self, slot: u32, process: ProcessId, file: FileId, close: CallId) {
        if let Some(found @ (_, thread, ..)) = self.get(slot)
            && found == (process, thread, file, None)
        {
            self.put(slot, (process, thread, file, Some(close.0)));
        }
    }

    /// Whether a close ends an upgrade that an earlier daemon made. The handle would not tell, since an
    /// open whose reply was lost is repeated as an ordinary one. The thread does, since it blocks signals
    /// and closes no other descriptor of the file until the upgrade has ended.
    pub fn ends_inherited(
        &mut self,
        process: ProcessId,
        thread: u32,
        file: FileId,
        close: CallId,
    ) -> bool {
        let find =
            |close| self.inherited.iter().position(|it| it.1 == (process, thread, file, close));
        let Some(index) = find(Some(close.0)).or_else(|| find(None)) else { return false };
        let (slot, _) = self.inherited.swap_remove(index);
        self.end(slot, process, file, close);
        true
    }

    fn get(&self, slot: u32) -> Option<Record> {
        postcard::from_bytes(&self.table.get(slot)?).ok()
    }

    fn put(&mut self, slot: u32, record: Record) {
        let mut entry = [0; RECOVERY_ENTRY_MAX];
        self.table.clear(slot);
        self.table.put(slot, postcard::to_slice(&record, &mut entry).expect("a record fits"));
    }
}

#[test]
fn the_next_daemon_knows_the_close_that_ends_an_upgrade_and_no_other() {
    let (dir, process, file) = (tempfile::tempdir().unwrap(), ProcessId::default(), FileId::ROOT);
    let start = || UpgradeRecords::recover(dir.path(), ShardId::FIRST).unwrap();
    start().begin(process, 7, file);
    assert!(!start().ends_inherited(process, 8, file, CallId(1)), "that is another thread");
    assert!(start().ends_inherited(process, 7, file, CallId(2)));
    let mut third = start();
    assert!(!third.ends_inherited(process, 7, file, CallId(4)));
    assert!(third.ends_inherited(process, 7, file, CallId(2)), "the reply may have been lost");
}

#[test]
fn a_record_is_kept_until_its_close_unless_its_process_has_gone() {
    let (dir, gone, file) = (tempfile::tempdir().unwrap(), ProcessId::default(), FileId::ROOT);
    let live = ProcessId { pid: std::process::id(), ..gone };
    let start = || UpgradeRecords::recover(dir.path(), ShardId::FIRST).unwrap();
    start().begin(live, 1, file);
    let mut second = start();
    second.begin(live, 2, file);
    second.begin(gone, 3, file);
    for close in 0..2 * SLOTS {
        let slot = second.begin(live, 4, file);
        second.end(slot, live, file, CallId(close.into()));
    }
    drop(second);
    let (mut third, close) = (start(), CallId(u64::MAX));
    assert!(third.ends_inherited(live, 1, file, close));
    assert!(third.ends_inherited(live, 2, file, close));
    assert!(!third.ends_inherited(gone, 3, file, close));
}

#[test]
#[should_panic(expected = "the record was lost")]
fn known_bug_too_many_unfinished_upgrades_lose_a_record() {
    let (dir, file) = (tempfile::tempdir().unwrap(), FileId::ROOT);
    let process = ProcessId { pid: std::process::id(), started: 0 };
    let start = || UpgradeRecords::recover(dir.path(), ShardId::FIRST).unwrap();
    let mut first = start();
    for thread in 0..=SLOTS {
        first.begin(process, thread, file);
    }
    drop(first);
    assert!(start().ends_inherited(process, 0, file, CallId(1)), "the record was lost");
}
