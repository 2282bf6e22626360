//! The upgrades of lazy files, recorded for the next daemon.
//!
//! An upgrade ends with the close of a temporary descriptor, which must not drop the process's `fcntl`
//! locks. That close can reach the next daemon, or be sent again to it after a crash. A record has the
//! slot that its file had while it was lazy, until that file is closed. So none displaces another.
//!
//! A kernel descriptor that is registered for writing is recorded like a finished upgrade. So the next daemon
//! knows every shared descriptor through which the library may have failed a write.

use std::path::{Path, PathBuf};

use emberfs_journal::{MappedRecoveryTable, OpenError};
use emberfs_types::{CallId, FileId, ProcessId, RECOVERY_ENTRY_MAX, RecoveryTable, ShardId};

use crate::open_files::{OpenFile, RECOVERY_TABLE_SLOTS};

/// A file, the thread that upgrades it, and the id of the close if that has come.
type Record = (OpenFile, u32, Option<u64>);

/// The thread in the record of a registration. No caller has this id.
const NO_THREAD: u32 = u32::MAX;

pub struct UpgradeRecords {
    table: MappedRecoveryTable,
    /// What earlier daemons have left, by slot.
    inherited: Vec<(u32, Record)>,
}

pub fn directory(runtime_dir: &Path, shard: ShardId) -> PathBuf {
    runtime_dir.join(["upgrades", shard.suffix()].concat())
}

impl UpgradeRecords {
    pub fn recover(runtime_dir: &Path, shard: ShardId) -> Result<Self, OpenError> {
        let dir = directory(runtime_dir, shard);
        let table = MappedRecoveryTable::with_slots(&dir, RECOVERY_TABLE_SLOTS)?;
        let mut this = Self { table, inherited: Vec::new() };
        this.inherited =
            (0..RECOVERY_TABLE_SLOTS).filter_map(|it| Some((it, this.get(it)?))).collect();
        Ok(this)
    }

    /// The slot and the file of each record that an earlier daemon has left.
    pub fn inherited(&self) -> impl Iterator<Item = (u32, OpenFile)> {
        self.inherited.iter().map(|&(slot, (open, ..))| (slot, open))
    }

    /// Clears some of those records, and gives their slots.
    pub fn clear_inherited(&mut self, is_over: impl Fn(u32, &OpenFile) -> bool) -> Vec<u32> {
        let over = self.inherited.extract_if(.., |(slot, (open, ..))| is_over(*slot, open));
        over.map(|(slot, _)| slot).inspect(|&slot| self.table.clear(slot)).collect()
    }

    pub fn begin(&mut self, slot: u32, open: OpenFile, thread: u32) {
        self.put(slot, (open, thread, None));
    }

    pub fn register(&mut self, slot: u32, open: OpenFile) {
        self.put(slot, (open, NO_THREAD, Some(0)));
    }

    /// Clears an earlier daemon's records of a descriptor that is being registered again, and gives their slots.
    pub fn clear_registration(&mut self, open: OpenFile) -> Vec<u32> {
        let over = self.inherited.extract_if(.., |(_, (it, thread, _))| {
            (it.process, it.handle, *thread) == (open.process, open.handle, NO_THREAD)
        });
        over.map(|(slot, _)| slot).inspect(|&slot| self.table.clear(slot)).collect()
    }

    /// Records which close has ended the upgrade in a slot.
    pub fn end(&mut self, slot: u32, close: CallId) {
        let (open, thread, _) = self.get(slot).expect("a record outlasts its upgrade");
        self.put(slot, (open, thread, Some(close.0)));
    }

    pub fn clear(&mut self, slot: u32) {
        self.table.clear(slot);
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
        let find = |close| {
            self.inherited.iter().position(|&(_, (open, by, ended))| {
                (open.process, open.file, by, ended) == (process, file, thread, close)
            })
        };
        let Some(index) = find(Some(close.0)).or_else(|| find(None)) else { return false };
        self.inherited[index].1.2 = Some(close.0);
        self.end(self.inherited[index].0, close);
        true
    }

    fn get(&self, slot: u32) -> Option<Record> {
        postcard::from_bytes(&self.table.get(slot)?).ok()
    }

    fn put(&mut self, slot: u32, record: Record) {
        let mut entry = [0; RECOVERY_ENTRY_MAX];
        let entry = postcard::to_slice(&record, &mut entry).expect("a record fits");
        self.table.clear(slot);
        self.table.put(slot, entry);
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("upgrade-records").postcard::<Record>("record").check();
}

#[cfg(test)]
mod tests {
    use emberfs_types::Handle;

    use super::*;
    use crate::open_files::OpenFiles;

    const PROCESS: ProcessId = ProcessId { pid: 1, started: 0 };

    /// Upgrades a file whose handle is the thread's number.
    fn upgrade(files: &mut OpenFiles, thread: u32) {
        let (file, handle) = (FileId::ROOT, Handle(thread.into()));
        let id = files.add_lazy(OpenFile {
            process: PROCESS,
            file,
            handle,
            access: 0,
            is_directory: false,
        });
        files.upgrade(id, thread);
    }

    fn ends(files: &mut OpenFiles, thread: u32, close: u64) -> bool {
        files.upgrades.ends_inherited(PROCESS, thread, FileId::ROOT, CallId(close))
    }

    #[test]
    fn the_next_daemon_knows_the_close_that_ends_an_upgrade_and_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let start = || OpenFiles::recover(dir.path(), ShardId::FIRST).unwrap();
        upgrade(&mut start(), 7);
        assert!(!ends(&mut start(), 8, 1), "that is another thread");
        assert!(ends(&mut start(), 7, 2));
        let mut third = start();
        assert!(!ends(&mut third, 7, 4));
        assert!(ends(&mut third, 7, 2), "the reply may have been lost");
    }

    #[test]
    fn too_many_unfinished_upgrades_lose_no_record_and_their_slots_come_back() {
        let dir = tempfile::tempdir().unwrap();
        let start = || OpenFiles::recover(dir.path(), ShardId::FIRST).unwrap();
        let (mut first, mut threads) = (start(), 0);
        while first.has_room(PROCESS, 0) {
            upgrade(&mut first, threads);
            threads += 1;
        }
        drop(first);
        let mut second = start();
        assert!(threads > 1024 && (0..threads).all(|it| ends(&mut second, it, it.into())));
        let has_room_for_all =
            |it: &OpenFiles| it.has_room(PROCESS, RECOVERY_TABLE_SLOTS as usize - 1);
        assert!(!has_room_for_all(&second));
        (0..threads).for_each(|it| second.handle_release(Handle(it.into())));
        assert!(has_room_for_all(&second) && !ends(&mut second, 0, 0));
    }
}
