//! Mends a large index by rewriting only the keys that its damaged tables span (R18).
//!
//! The work is done in a draft whose tables are hard links, so a crash leaves the index as it was. There
//! the damaged tables are dropped. That uncovers older rows, so all rows in their ranges are deleted, and
//! those that the old index can still give are written again.
//!
//! Nobody knows where the blobs of a lost row lay. Their segments go on counting them as live, until the
//! [cleaner](crate::cleaner) has moved all else out.

use std::fs;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use emberfs_store::{Gap, coalesce, is_spliceable};
use rocksdb::{DB, LiveFile, Options, WriteBatch};

use crate::OpenError;
use crate::config::Sizes;
use crate::disk::open_error;
use crate::salvage::{BATCH_BYTES, read_rows, write};
use crate::spare_tables::{self, SPARES};

/// This file exists if the index has been spliced since it was last copied. It has a byte for each
/// splice of the latest series.
const SPLICED: &str = "spliced";
/// So many splices, each within this time of the last, show more damage than splices should deal with.
const SERIES_MAX: u64 = 4;
const SERIES_GAP: Duration = Duration::from_hours(1);

/// A splice reads at most the size of so many segments.
const SEGMENTS_MAX: u64 = 16;

/// Whether the segments of the store in `dir` may count blobs that no row names.
pub fn has_happened(dir: &Path) -> bool {
    dir.join(SPLICED).exists()
}

/// Notes that the index has been copied, and its segments counted afresh.
pub fn forget(dir: &Path) {
    _ = fs::remove_file(dir.join(SPLICED));
}

/// Makes a `draft` of the closed `index` in which the tables with these `names` are mended, and returns
/// its gaps. `None` means that the whole index must be copied instead.
pub fn draft(
    index: &Path,
    draft: &Path,
    names: &[&str],
    mut options: Options,
    sizes: Sizes,
) -> Result<Option<Vec<Gap>>, OpenError> {
    if names.is_empty() {
        return Ok(None);
    }
    let restored = spare_tables::restore(index, |name| names.contains(&name))?;
    let is_damaged = |table: &&LiveFile| {
        names.contains(&name(table)) && !restored.iter().any(|it| it == name(table))
    };
    let old = DB::open_for_read_only(&options, index, false).map_err(open_error)?;
    let tables = old.live_files().map_err(open_error)?;
    let ranges = coalesce(tables.iter().filter(is_damaged).map(keys).collect());
    let overlaps = |table: &&LiveFile| {
        let keys = keys(table);
        ranges.iter().any(|range| range.start < keys.end && keys.start < range.end)
    };
    let total: u64 = tables.iter().map(|it| it.size as u64).sum();
    let affected: u64 = tables.iter().filter(overlaps).map(|it| it.size as u64).sum();
    // A copy of a small index is as quick, and finds all its damage.
    let limit = (SEGMENTS_MAX * sizes.segment).min(total / 2);
    if total <= sizes.segment || affected > limit || count_splice(index)? > SERIES_MAX {
        return Ok(None);
    }

    link(index, draft, &tables)?;
    options.set_disable_auto_compactions(true);
    let (new, mut gaps) = (DB::open(&options, draft).map_err(open_error)?, Vec::new());
    for range in &ranges {
        new.delete_file_in_range(&range.start[..], last_key(range)).map_err(open_error)?;
    }
    // RocksDB drops no table of level 0.
    if new.live_files().map_err(open_error)?.iter().any(|table| is_damaged(&table)) {
        return Ok(None);
    }
    for range in &ranges {
        let mut batch = WriteBatch::default();
        batch.delete_range(&range.start, &range.end);
        let found = read_rows(&old, range, |key, value| {
            batch.put(key, value);
            if batch.size_in_bytes() >= BATCH_BYTES {
                write(&new, &mut batch)?;
            }
            Ok(())
        })?;
        write(&new, &mut batch)?;
        gaps.extend(found.into_iter().map(|Gap { after, before }| {
            let start = after.map_or_else(|| range.start.clone(), |key| [&key[..], &[0]].concat());
            start..before.unwrap_or_else(|| range.end.clone())
        }));
    }
    if !gaps.iter().all(|gap| is_spliceable(&gap.start[..]..&gap.end[..])) {
        return Ok(None);
    }
    new.flush().map_err(open_error)?;
    gaps.iter().map(|keys| between_rows(&new, keys)).collect::<Result<_, _>>().map(Some)
}

/// The tables and spare copies of an `old` index that the `new` one has too, by their paths within either.
pub fn shared_files(old: &Path, new: &Path) -> io::Result<Vec<PathBuf>> {
    let mut shared = Vec::new();
    for dir in ["", SPARES] {
        for file in fs::read_dir(old.join(dir)).into_iter().flatten() {
            let file = Path::new(dir).join(file?.file_name());
            if is_table_or_spare(&file) && new.join(&file).exists() {
                shared.push(file);
            }
        }
    }
    Ok(shared)
}

fn is_table_or_spare(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "sst" || it == spare_tables::START)
}

fn name(table: &LiveFile) -> &str {
    table.name.trim_start_matches('/')
}

fn keys(table: &LiveFile) -> Range<Vec<u8>> {
    let [first, last] = [&table.start_key, &table.end_key].map(|it| it.as_deref().unwrap_or(&[]));
    first.into()..[last, &[0]].concat()
}

fn last_key(keys: &Range<Vec<u8>>) -> &[u8] {
    &keys.end[..keys.end.len() - 1]
}

/// Durably counts a splice, and returns how long its series is.
fn count_splice(index: &Path) -> io::Result<u64> {
    let mut file =
        fs::File::options().append(true).create(true).open(index.with_file_name(SPLICED))?;
    if file.metadata()?.modified()?.elapsed().is_ok_and(|age| age > SERIES_GAP) {
        file.set_len(0)?;
    }
    file.write_all(b"\n")?;
    crate::sync_parent(index)?;
    Ok(file.metadata()?.len())
}

/// Makes `draft` an index with the same tables and spare copies.
fn link(index: &Path, draft: &Path, tables: &[LiveFile]) -> io::Result<()> {
    fs::create_dir_all(draft.join(SPARES))?;
    for name in tables.iter().map(name) {
        let spare = Path::new(SPARES).join(name);
        for file in [spare.with_extension(spare_tables::START), spare, name.into()] {
            match fs::hard_link(index.join(&file), draft.join(&file)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
    // Opening the draft replaces both of these, and flushes the directory.
    let current = fs::read_to_string(index.join("CURRENT"))?;
    for file in ["CURRENT", current.trim_end()] {
        fs::copy(index.join(file), draft.join(file))?;
    }
    fs::File::open(draft.join(SPARES))?.sync_all()
}

/// The rows on either side of `keys`, which have none.
fn between_rows(index: &DB, keys: &Range<Vec<u8>>) -> Result<Gap, OpenError> {
    let mut options = rocksdb::ReadOptions::default();
    options.set_total_order_seek(true);
    let mut rows = index.raw_iterator_opt(options);
    rows.seek_for_prev(&keys.start);
    rows.status().map_err(open_error)?;
    let after = rows.key().map(Vec::from);
    rows.seek(&keys.end);
    rows.status().map_err(open_error)?;
    Ok(Gap { after, before: rows.key().map(Vec::from) })
}
