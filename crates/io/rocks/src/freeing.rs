//! Frees the blocks of deleted files a few at a time.
//!
//! A file system that is mounted with `discard` trims the blocks that it frees, and the journal's
//! flush waits behind the trim: about 0.5 ms for each MiB on our test disk. Deleting a segment, or
//! the tables that a compaction has replaced, would so stall every fsync for tens of milliseconds.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

const STEP: u64 = 512 << 10;

/// Deletes a file, and frees it [gradually](free_gradually).
pub fn remove_gradually(path: &Path, is_urgent: bool) -> io::Result<()> {
    let file = File::options().write(true).open(path);
    fs::remove_file(path)?;
    file.map_or(Ok(()), |file| free_gradually(&file, is_urgent))
}

/// Shrinks a file that has lost its last name. Unless it is urgent, it leaves the disk idle for two thirds of the time.
/// A file that still has a name, such as one that a backup has linked to, is left as it is.
fn free_gradually(file: &File, is_urgent: bool) -> io::Result<()> {
    let found = file.metadata()?;
    let mut len = if found.nlink() == 0 { found.len() } else { 0 };
    while len > STEP {
        emberfs_host::give_way();
        let began = Instant::now();
        len -= STEP;
        file.set_len(len)?;
        if !is_urgent {
            std::thread::sleep(2 * began.elapsed());
        }
    }
    Ok(())
}

/// The index's tables, held open so that RocksDB's `unlink` of one frees none of its blocks.
/// RocksDB unlinks a table only once nothing can read it.
#[derive(Default)]
pub struct HeldTables(BTreeMap<OsString, File>);

impl HeldTables {
    /// Opens the tables that are new in `dir`, and frees those that have been unlinked.
    pub fn refresh(&mut self, dir: &Path) -> io::Result<()> {
        let names = fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name()));
        let names = names.collect::<io::Result<BTreeSet<_>>>()?;
        let unlinked: Vec<_> = self.0.extract_if(.., |name, _| !names.contains(name)).collect();
        for name in names.into_iter().filter(|name| name.as_encoded_bytes().ends_with(b".sst")) {
            // A table that cannot be opened is merely freed all at once.
            if !self.0.contains_key(&name)
                && let Ok(file) = File::options().write(true).open(dir.join(&name))
            {
                self.0.insert(name, file);
            }
        }
        unlinked.iter().try_for_each(|(_, file)| free_gradually(file, false))
    }

    /// Lets go of every table, so that deleting one gives its room back at once.
    pub fn release(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_table_with_no_name_left_is_shrunk() {
        const LEN: u64 = 4 * STEP;
        let (dir, mut tables) = (tempfile::tempdir().unwrap(), HeldTables::default());
        let path = |name| dir.path().join(name);
        let files = ["1.sst", "2.sst", "3.sst"].map(|name| File::create(path(name)).unwrap());
        for file in &files {
            file.set_len(LEN).unwrap();
        }
        tables.refresh(dir.path()).unwrap();
        fs::remove_file(path("1.sst")).unwrap();
        fs::rename(path("2.sst"), path("backup")).unwrap();
        tables.refresh(dir.path()).unwrap();
        assert_eq!(files.map(|file| file.metadata().unwrap().len()), [STEP, LEN, LEN]);
    }
}
