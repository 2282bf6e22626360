//! The recovery table as a mapped file: small entries about local processes, which outlive the
//! daemon but not the machine.
//!
//! ```text
//! slot 0   magic (16) │ version (4) │ boot id (36)
//! others   length (1) │ entry (up to 127)
//! ```
//!
//! A slot's length is stored after its entry, so a daemon that is killed leaves the slot either
//! whole or empty.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use emberfs_types::{RECOVERY_ENTRY_MAX, RecoveryTable};
use rustix::fs::FallocateFlags;

use crate::file::{lock, read_write};
use crate::format;
use crate::mapping::Mapping;
use crate::{Medium, OpenError};

const RECOVERY_TABLE: &str = "ledger";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const MAGIC: &[u8; 16] = b"emberfs ledger\n\0";
/// Covers the layout. Raising it would make a reload into the new release fail.
const VERSION: u32 = 4;
const SLOT: usize = 1 + RECOVERY_ENTRY_MAX;
const SLOTS: u32 = 524_288;
/// The size of a table that was made before its cluster reached protocol version 4.
const SMALL_SLOTS: u32 = SLOTS / 4;

/// A recovery table in a mapped file.
#[derive(Debug)]
pub struct MappedRecoveryTable(Mapping);

impl MappedRecoveryTable {
    /// Opens the recovery table in `dir`. It is empty if it is new, or from before the last boot. Otherwise it keeps its size.
    ///
    /// `dir` belongs on tmpfs, under `/run` or `/dev/shm`. A disk is just as correct, but there the
    /// kernel writes dirty pages back now and then, and the next store to each waits for the file
    /// system.
    pub fn open(dir: &Path) -> Result<Self, OpenError> {
        Self::with_slots(dir, SLOTS)
    }

    /// Gives the table in `dir` the full size, and keeps its entries. Only a starting supervisor may do so.
    pub fn grow(dir: &Path) -> Result<(), OpenError> {
        let file = lock_when_free(&read_write().open(dir.join(RECOVERY_TABLE))?)?;
        Ok(allocate(&file, SLOTS)?)
    }

    /// As [`Self::open`], for a recovery table of another size.
    pub fn with_slots(dir: &Path, slots: u32) -> Result<Self, OpenError> {
        Self::open_in_boot(dir, slots, fs::read(BOOT_ID)?.trim_ascii())
    }

    /// Another handle on the same recovery table, for another shard. A slot may be used through only one
    /// handle at a time.
    #[must_use]
    pub fn share(&self) -> Self {
        Self(self.0.share())
    }

    /// Whether `dir` has a recovery table that was made since the last boot.
    pub fn exists(dir: &Path) -> bool {
        let is_current = || {
            let boot = fs::read(BOOT_ID)?;
            let mut found = vec![0; boot.trim_ascii().len()];
            fs::File::open(dir.join(RECOVERY_TABLE))?.read_exact_at(&mut found, 20)?;
            io::Result::Ok(found == boot.trim_ascii())
        };
        is_current().unwrap_or(false)
    }

    /// Removes the recovery table in `dir`, if there is one.
    pub fn discard(dir: &Path) -> Result<(), OpenError> {
        Ok(crate::file::remove_if_present(&dir.join(RECOVERY_TABLE))?)
    }

    fn open_in_boot(dir: &Path, slots: u32, boot: &[u8]) -> Result<Self, OpenError> {
        fs::create_dir_all(dir)?;
        let file = lock_when_free(&read_write().create(true).open(dir.join(RECOVERY_TABLE))?)?;
        let label = [MAGIC, &VERSION.to_le_bytes()[..], boot].concat();
        let mut found = vec![0; label.len()];
        file.read_at(&mut found, 0)?;
        let version = u32::from_le_bytes(found[16..20].try_into().expect("four bytes"));
        if found.starts_with(MAGIC) && found.ends_with(boot) && version != VERSION {
            return Err(OpenError::UnknownVersion(version));
        }
        if found != label || file.metadata()?.len() < offset(slots.min(SMALL_SLOTS)) {
            file.set_len(0)?;
            allocate(&file, slots)?;
            file.write_all_at(&label, 0)?;
        }
        Ok(Self(Mapping::volatile(file)?))
    }
}

/// The lock of a daemon that has exited lasts until the kernel has freed its mappings, which can be
/// after the next daemon has started.
fn lock_when_free(file: &fs::File) -> Result<fs::File, OpenError> {
    const WAIT_MAX: Duration = Duration::from_secs(3);
    let began = Instant::now();
    loop {
        match lock(file.try_clone()?) {
            Err(OpenError::InUse) if began.elapsed() < WAIT_MAX => {
                thread::sleep(Duration::from_millis(2));
            }
            locked => return locked,
        }
    }
}

/// A store to a hole would be SIGBUS on a full file system.
fn allocate(file: &fs::File, slots: u32) -> io::Result<()> {
    Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, offset(slots))?)
}

fn offset(slot: u32) -> u64 {
    (1 + u64::from(slot)) * SLOT as u64
}

impl RecoveryTable for MappedRecoveryTable {
    fn slots(&self) -> u32 {
        (self.0.size() / SLOT as u64 - 1) as u32
    }

    fn get(&self, slot: u32) -> Option<Vec<u8>> {
        // Each shard looks at every slot as the daemon starts, and most are empty.
        (format::read::<u8>(&self.0, offset(slot)) > 0).then_some(())?;
        let [len, entry @ ..]: [u8; SLOT] = format::read(&self.0, offset(slot));
        entry.get(..len.into()).map(<[u8]>::to_vec)
    }

    fn put(&mut self, slot: u32, entry: &[u8]) {
        assert!((1..=RECOVERY_ENTRY_MAX).contains(&entry.len()), "an entry fits its slot");
        debug_assert!(self.get(slot).is_none(), "only an empty slot is filled");
        self.0.write(offset(slot) + 1, entry);
        self.0.write(offset(slot), &[entry.len() as u8]);
    }

    fn clear(&mut self, slot: u32) {
        self.0.write(offset(slot), &[0]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden() {
        let dir = tempfile::tempdir().unwrap();
        MappedRecoveryTable::open_in_boot(dir.path(), SMALL_SLOTS, b"boot")
            .unwrap()
            .put(0, b"entry");
        let file = fs::read(dir.path().join(RECOVERY_TABLE)).unwrap();
        emberfs_golden::Golden::new("recovery-table-file")
            .text("file", &format!("{RECOVERY_TABLE} {}", file.len()))
            .bytes("start", &file[..2 * SLOT])
            .check();
    }

    #[test]
    fn a_recovery_table_outlives_its_daemon_but_not_a_reboot() {
        let dir = tempfile::tempdir().unwrap();
        let mut recovery_table =
            MappedRecoveryTable::open_in_boot(dir.path(), SLOTS, b"first").unwrap();
        recovery_table.put(0, b"kept");
        recovery_table.put(1, b"cleared");
        recovery_table.put(SLOTS - 1, &[7; RECOVERY_ENTRY_MAX]);
        recovery_table.clear(1);
        assert!(matches!(MappedRecoveryTable::open(dir.path()), Err(OpenError::InUse)));
        drop(recovery_table);

        let recovery_table =
            MappedRecoveryTable::open_in_boot(dir.path(), SLOTS, b"first").unwrap();
        assert_eq!(recovery_table.get(0).unwrap(), b"kept");
        assert_eq!(recovery_table.get(1), None);
        assert_eq!(recovery_table.get(SLOTS - 1).unwrap(), [7; RECOVERY_ENTRY_MAX]);
        drop(recovery_table);

        let recovery_table =
            MappedRecoveryTable::open_in_boot(dir.path(), SLOTS, b"later").unwrap();
        assert!((0..SLOTS).all(|slot| recovery_table.get(slot).is_none()));
    }

    #[test]
    fn a_small_recovery_table_keeps_its_entries_and_its_size_until_it_is_grown() {
        let dir = tempfile::tempdir().unwrap();
        MappedRecoveryTable::with_slots(dir.path(), SMALL_SLOTS)
            .unwrap()
            .put(SMALL_SLOTS - 1, b"kept");
        for slots in [SMALL_SLOTS, SLOTS] {
            let table = MappedRecoveryTable::open(dir.path()).unwrap();
            assert_eq!(
                (table.slots(), table.get(SMALL_SLOTS - 1).unwrap()),
                (slots, b"kept".into())
            );
            drop(table);
            MappedRecoveryTable::grow(dir.path()).unwrap();
        }
    }

    #[test]
    fn a_lock_that_outlasts_its_daemon_for_a_moment_is_waited_for() {
        let dir = tempfile::tempdir().unwrap();
        let earlier = MappedRecoveryTable::open(dir.path()).unwrap();
        thread::scope(|scope| {
            scope.spawn(move || {
                thread::sleep(Duration::from_millis(100));
                drop(earlier);
            });
            MappedRecoveryTable::open(dir.path()).unwrap();
        });
    }
}
