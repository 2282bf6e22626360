//! Reads the rows of an index past its bad blocks, for a new index to take.

use std::io;
use std::ops::Range;

use emberfs_store::Gap;
use rocksdb::{DB, DBRawIterator, ReadOptions, WriteBatch};

use crate::disk::{is_damage, open_error};
use crate::{OpenError, read_errors};

pub const BATCH_BYTES: usize = 4 << 20;

/// An index with more gaps than this is given up, and its copies are imported whole.
const GAPS_MAX: usize = 1024;

/// The ends of so many bad blocks in a row are found exactly, at some hundreds of seeks each. A longer run is
/// left in growing strides.
const EXACT_BLOCKS_MAX: usize = 16;

/// A disk on which a gap keeps changing is given so many tries.
const MEASUREMENTS_MAX: usize = 8;

/// So many bytes tell any two keys apart, but for two names with one cookie.
const KEY_BYTES: usize = 24;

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
        let next = last.as_ref().map_or_else(|| keys.start.clone(), |it| [it, &[0][..]].concat());
        let measure = || {
            if !has_failed(&seek(&next))? {
                return Ok(None);
            }
            let before = first_after_gap(last.as_deref().unwrap_or(&keys.start), seek)?;
            read_errors::probe(index.path())?;
            Ok(Some(Gap { after: last.clone(), before }))
        };
        let Some(gap) = lasting_gap(measure)? else {
            rows = seek(&next);
            continue;
        };
        let before = gap.before.clone();
        gaps.push(gap);
        match before {
            _ if gaps.len() > GAPS_MAX => {
                return Err(OpenError::Damaged("its index is ruined".into()));
            }
            Some(key) => rows = seek(&key),
            None => return Ok(gaps),
        }
    }
}

/// Measures a gap until it is gone, or is the same twice in a row. An error that passes may have widened it.
fn lasting_gap(
    mut measure: impl FnMut() -> Result<Option<Gap>, OpenError>,
) -> Result<Option<Gap>, OpenError> {
    let mut end = None;
    for _ in 0..MEASUREMENTS_MAX {
        match measure()? {
            Some(gap) if end.as_ref() != Some(&gap.before) => end = Some(gap.before),
            settled => return Ok(settled),
        }
    }
    Err(OpenError::Unreadable)
}

/// The key of the first row that can be read beyond the damage which follows the key `last`.
fn first_after_gap<'a>(
    last: &[u8],
    seek: impl Fn(&[u8]) -> DBRawIterator<'a>,
) -> Result<Option<Vec<u8>>, OpenError> {
    // A table of level 0 that cannot be opened fails every seek, and each one would try to open it again.
    let errors = [&[last, &[0]].concat()[..], &[u8::MAX; KEY_BYTES]].map(|key| seek(key).status());
    if errors[0] == errors[1] && has_failed(&seek(&[u8::MAX; KEY_BYTES]))? {
        return Ok(None);
    }
    let next_block = |key: &Vec<u8>| end_of_failure(key, |key| seek(key).status().err());
    let next_blocks = std::iter::successors(next_block(&[last, &[0]].concat()), next_block);
    // These go further and further beyond `last`, and can pass over a second place of damage.
    let further = (0..last.len())
        .rev()
        .flat_map(|at| (last[at]..u8::MAX).map(move |byte| [&last[..at], &[byte + 1]].concat()));
    for target in next_blocks.take(EXACT_BLOCKS_MAX).chain(further) {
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

/// The first key after `start` at which a seek no longer fails as it does there, by a binary search. An error
/// names the table and the block, so that is where the next block begins.
fn end_of_failure(
    start: &[u8],
    error_at: impl Fn(&[u8]) -> Option<rocksdb::Error>,
) -> Option<Vec<u8>> {
    let (error, mut end) = (error_at(start)?, vec![u8::MAX; KEY_BYTES]);
    for (at, bit) in (0..KEY_BYTES * 8).map(|it| (it / 8, 0x80 >> (it % 8))) {
        end[at] ^= bit;
        if &end[..] <= start || error_at(&end).as_ref() == Some(&error) {
            end[at] ^= bit;
        }
    }
    Some(end)
}

/// Whether an iterator has met damage. Any other error, such as a shortage, must not cost rows.
fn has_failed(rows: &DBRawIterator<'_>) -> Result<bool, OpenError> {
    match rows.status() {
        Err(error) if !is_damage(&error) => Err(open_error(error)),
        status => Ok(status.is_err()),
    }
}

#[test]
fn a_gap_is_only_what_fails_twice_in_a_row() {
    for (ends, lasting) in [
        (&[Some(9), None][..], None),
        (&[Some(9), Some(2), Some(2)], Some(2)),
        (&[Some(2), Some(9), Some(2), Some(2)], Some(2)),
    ] {
        let gap = |end| Gap { after: None, before: Some(vec![end]) };
        let mut measured = ends.iter().map(|end| Ok(end.map(gap)));
        let found = lasting_gap(|| measured.next().unwrap()).unwrap();
        assert_eq!(found.and_then(|it| it.before), lasting.map(|end| vec![end]));
    }
}

#[test]
fn bad_blocks_cost_only_their_own_rows() {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    for seed in 0..40 {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(seed));
        let key = |it: u64| [&b"v\0\0\0\x01x"[..], &(it * 3).to_be_bytes(), &[7; 30]].concat();
        let index = DB::open_default(&dir).unwrap();
        (0..5000).for_each(|it| index.put(key(it), rng.random::<[u8; 16]>()).unwrap());
        index.flush().unwrap();
        let table = dir.path().join(&index.live_files().unwrap()[0].name[1..]);
        drop(index);
        let (mut bytes, mut at) = (std::fs::read(&table).unwrap(), 0);
        for _ in 0..6 {
            at += rng.random_range(1..30_000);
            bytes[at] ^= 1;
        }
        std::fs::write(table, bytes).unwrap();

        let index = DB::open_for_read_only(&rocksdb::Options::default(), &dir, false).unwrap();
        let mut sound: BTreeSet<_> =
            (0..5000).map(key).filter(|it| index.get(it).is_ok()).collect();
        let visit = |key: &[u8], _: &[u8]| {
            assert!(sound.remove(key));
            Ok(())
        };
        let gaps = read_rows(&index, &(vec![0]..vec![u8::MAX]), visit).unwrap();
        assert!(!gaps.is_empty());
        assert_eq!(sound.len(), 0, "seed {seed} has lost sound rows");
    }
}

#[test]
fn a_table_that_cannot_be_opened_is_tried_only_a_few_times() {
    let dir = tempfile::tempdir().unwrap();
    let index = DB::open_default(&dir).unwrap();
    index.put(b"key", b"value").and_then(|()| index.flush()).unwrap();
    let table = dir.path().join(&index.live_files().unwrap()[0].name[1..]);
    drop(index);
    std::fs::write(&table, vec![0; table.metadata().unwrap().len() as usize]).unwrap();

    let mut options = rocksdb::Options::default();
    options.set_paranoid_checks(false);
    options.set_max_open_files(64);
    let index = DB::open_for_read_only(&options, &dir, false).unwrap();
    let seeks = std::cell::Cell::new(0);
    let seek = |key: &[u8]| {
        seeks.set(seeks.get() + 1);
        let mut rows = index.raw_iterator();
        rows.seek(key);
        rows
    };
    assert!(has_failed(&seek(b"a")).unwrap());
    assert_eq!(first_after_gap(b"a", seek).unwrap(), None);
    assert!(seeks.get() < 10, "{} seeks", seeks.get());
}
