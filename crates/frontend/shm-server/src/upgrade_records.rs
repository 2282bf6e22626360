//! The latest upgrades, recorded for the next daemon.
//!
//! An upgrade ends with the close of a temporary descriptor, which must not drop the process's `fcntl`
//! locks. That close can reach the next daemon, or be sent again to it after a crash.

use std::path::{Path, PathBuf};

use emberfs_journal::{MappedRecoveryTable, OpenError};
use emberfs_types::{CallId, FileId, ProcessId, RECOVERY_ENTRY_MAX, RecoveryTable, ShardId};

/// The slots are used in turn, so this many of the latest upgrades are kept.
const SLOTS: u32 = 1024;

/// A process, its file, and the id of the close if that has come.
type Record = (ProcessId, FileId, Option<u64>);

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

    /// Records an upgrade, and gives its slot.
    pub fn begin(&mut self, process: ProcessId, file: FileId) -> u32 {
        let slot = self.next % SLOTS;
        self.next = slot + 1;
        self.put(slot, (process, file, None));
        slot
    }

    /// Records which close has ended the upgrade in a slot, unless that has been used again.
    pub fn end(&mut self, slot: u32, process: ProcessId, file: FileId, close: CallId) {
        let found = self.table.get(slot).and_then(|it| postcard::from_bytes::<Record>(&it).ok());
        if found == Some((process, file, None)) {
            self.put(slot, (process, file, Some(close.0)));
        }
    }

    /// Whether a close ends an upgrade that an earlier daemon made. The handle would not tell, since an
    /// open whose reply was lost is repeated as an ordinary one.
    pub fn ends_inherited(&mut self, process: ProcessId, file: FileId, close: CallId) -> bool {
        let find = |close| self.inherited.iter().position(|it| it.1 == (process, file, close));
        let Some(index) = find(Some(close.0)).or_else(|| find(None)) else { return false };
        let (slot, _) = self.inherited.swap_remove(index);
        self.end(slot, process, file, close);
        true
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
    start().begin(process, file);
    assert!(start().ends_inherited(process, file, CallId(2)));
    let mut third = start();
    assert!(!third.ends_inherited(process, file, CallId(4)));
    assert!(third.ends_inherited(process, file, CallId(2)), "the reply may have been lost");
}
