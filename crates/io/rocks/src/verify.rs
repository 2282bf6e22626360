//! Checks the index as it is on the disk.
//!
//! The open index answers from its block cache, which has every block that it has lately written. So
//! each step opens the index a second time, for reading only, with no cache and with direct I/O.
//! A step is short, because its open files keep the space of tables that are deleted meanwhile.

use std::ops::Range;
use std::path::Path;

use emberfs_types::Damage;
use rocksdb::{BlockBasedOptions, DB, Options, ReadOptions};

use crate::disk::{Scan, damage, is_damage};

/// How much one step reads.
const STEP: usize = 16 << 20;
const ROW_COST: usize = 64;

/// A step fails if a compaction deletes a table under it, so it is tried this often.
const TRIES: usize = 4;

/// Reads the next rows of `keys` from the tables in `index`, and moves the start of `keys` past them.
/// Returns how many bytes that was. `keys` is then empty if there are no more. A step that fails without
/// showing damage returns nothing, and leaves `keys` to be tried again.
pub fn step(index: &Path, keys: &mut Range<Vec<u8>>) -> Result<Option<usize>, Damage> {
    let (mut is_direct, mut errors) = (true, Vec::new());
    while errors.len() < TRIES {
        match read(index, is_direct, keys) {
            Ok((bytes, next)) => {
                keys.start = next;
                return Ok(Some(bytes));
            }
            // The file system may not have direct I/O.
            Err(error) if is_direct && !is_damage(&error) => is_direct = false,
            Err(error) => errors.push(error),
        }
    }
    // A race ends differently each time, since the names of files are not reused.
    let last = errors.pop().expect("every try has failed");
    if is_damage(&last) && errors.last() == Some(&last) {
        return Err(damage(&last));
    }
    tracing::warn!(error = %last, "cannot check the tables of the index");
    Ok(None)
}

fn read(
    index: &Path,
    is_direct: bool,
    keys: &Range<Vec<u8>>,
) -> Result<(usize, Vec<u8>), rocksdb::Error> {
    let (mut options, mut table) = (Options::default(), BlockBasedOptions::default());
    table.disable_cache();
    options.set_block_based_table_factory(&table);
    options.set_use_direct_reads(is_direct);
    // Only the tables that hold these keys are opened.
    options.set_max_open_files(64);
    options.set_max_file_opening_threads(1);
    options.set_skip_stats_update_on_db_open(true);
    let index = DB::open_for_read_only(&options, index, false)?;
    let mut reading = ReadOptions::default();
    reading.set_readahead_size(256 << 10);
    let (mut rows, mut bytes) = (Scan::new(&index, reading, &keys.start[..]..&keys.end[..]), 0);
    while let Some((key, value)) = rows.step()? {
        bytes += ROW_COST.max(key.len() + value.len());
        if bytes >= STEP {
            return Ok((bytes, [key, &[0]].concat()));
        }
    }
    Ok((bytes, keys.end.clone()))
}

#[test]
fn keys_that_cannot_be_checked_are_not_passed_over() {
    let (dir, mut keys) = (tempfile::tempdir().unwrap(), vec![0]..vec![u8::MAX]);
    // The error of a link to itself is no sign of damage, just as a shortage of descriptors is not.
    let index = dir.path().join("index");
    std::os::unix::fs::symlink(&index, &index).unwrap();
    assert_eq!(step(&index, &mut keys), Ok(None));
    assert_eq!(keys, vec![0]..vec![u8::MAX]);
}
