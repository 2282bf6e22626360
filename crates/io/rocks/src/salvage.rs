//! Reads the rows of an index past its bad blocks, for a new index to take.

use std::io;
use std::ops::Range;

use emberfs_store::Gap;
use rocksdb::{DB, DBRawIterator, ReadOptions, WriteBatch};

use crate::OpenError;
use crate::disk::{is_damage, open_error};

pub const BATCH_BYTES: usize = 4 << 20;

/// An index with more gaps than this is given up, and its copies are imported whole.
const GAPS_MAX: usize = 1024;

/// Writes a batch to the new index, and empties it.
pub fn write(index: &DB, batch: &mut WriteBatch) -> io::Result<()> {
    index.write_without_wal(std::mem::take(batch)).map_err(io::Error::other)
}

/// Shows `visit` every row of `keys` that can be read, and returns the gaps between them.
pub fn read_rows(
    index: &DB,
    keys: &Range<Vec<u8>>,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), OpenError>,
) -> Result<Vec<Gap>, OpenError> {
    let seek = |key: &[u8]| {
        let mut options = ReadOptions::default();
        options.set_total_order_seek(true);
        options.fill_cache(false);
        options.set_iterate_upper_bound(&keys.end[..]);
        let mut rows = index.raw_iterator_opt(options);
        rows.seek(key);
        rows
    };
    let (mut rows, mut last, mut gaps) = (seek(&keys.start), None::<Vec<u8>>, Vec::new());
    loop {
        while let Some((key, value)) = rows.item() {
            visit(key, value)?;
            key.clone_into(last.get_or_insert_default());
            rows.next();
        }
        if !has_failed(&rows)? {
            return Ok(gaps);
        }
        // One more try, in case the error was a passing one.
        rows = seek(
            &last.as_ref().map_or_else(|| keys.start.clone(), |last| [last, &[0][..]].concat()),
        );
        if !has_failed(&rows)? {
            continue;
        }
        let before = first_after_gap(last.as_deref().unwrap_or(&keys.start), seek)?;
        gaps.push(Gap { after: last.clone(), before: before.clone() });
        match before {
            _ if gaps.len() > GAPS_MAX => {
                return Err(OpenError::Damaged("its index is ruined".into()));
            }
            Some(key) => rows = seek(&key),
            None => return Ok(gaps),
        }
    }
}

/// The key of the first row that can be read beyond the damage which follows the key `last`.
fn first_after_gap<'a>(
    last: &[u8],
    seek: impl Fn(&[u8]) -> DBRawIterator<'a>,
) -> Result<Option<Vec<u8>>, OpenError> {
    // Seeks go further and further beyond `last`, until one lands past the damage.
    let further = (0..last.len())
        .rev()
        .flat_map(|at| (last[at]..u8::MAX).map(move |byte| [&last[..at], &[byte + 1]].concat()));
    for target in further {
        let mut rows = seek(&target);
        if has_failed(&rows)? {
            continue;
        }
        // It may have passed over sound rows, which reading backward finds.
        if !rows.valid() {
            rows.seek_to_last();
        }
        let mut first = None;
        while let Some(key) = rows.key().filter(|&key| key > last) {
            first = Some(key.to_vec());
            rows.prev();
        }
        // Reading forward must be possible from there, or this would never end.
        return Ok(first
            .filter(|key| seek(key).valid())
            .or_else(|| seek(&target).key().map(Into::into)));
    }
    Ok(None)
}

/// Whether an iterator has met damage. Any other error, such as a shortage, must not cost rows.
fn has_failed(rows: &DBRawIterator<'_>) -> Result<bool, OpenError> {
    match rows.status() {
        Err(error) if !is_damage(&error) => Err(open_error(error)),
        status => Ok(status.is_err()),
    }
}
