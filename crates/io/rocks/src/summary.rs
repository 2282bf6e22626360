//! Segment summaries: for each segment, the files whose bytes were written to it.
//!
//! With a summary, cleaning a segment looks only at those files' extents, however large the store
//! is. A batch adds one row, which lists the owners of its blobs. A summary is never updated, so it
//! also names bytes that have since been overwritten or removed. It is deleted with its segment.

use emberfs_store::{Address, Owner, Rows, SUMMARY_KEYS};
use emberfs_types::Damage;
use rocksdb::{DB, ReadOptions, WriteBatch};

use crate::disk::Scan;

/// Records the owners of the blobs that a batch writes from `start` on.
pub fn add(rows: &mut WriteBatch, start: Address, owners: &[Owner]) {
    if !owners.is_empty() {
        rows.put(key(start), postcard::to_stdvec(owners).expect("a vector grows"));
    }
}

/// The owners of all the blobs that were ever written to a segment, in the order of their rows.
pub fn read(index: &DB, segment: u64) -> Result<Vec<Owner>, Damage> {
    let mut owners = Vec::new();
    for_each_row(index, segment, |_, value| {
        owners.extend(postcard::from_bytes::<Vec<Owner>>(value).map_err(|_| Damage::Store)?);
        Ok(())
    })?;
    owners.sort_unstable();
    Ok(owners)
}

/// A batch that deletes the summaries of these segments.
pub fn deletion(index: &DB, segments: &[u64]) -> Result<WriteBatch, Damage> {
    let mut rows = WriteBatch::default();
    for &segment in segments {
        for_each_row(index, segment, |key, _| {
            rows.delete(key);
            Ok(())
        })?;
    }
    Ok(rows)
}

fn key(Address { segment, offset }: Address) -> Vec<u8> {
    [&[SUMMARY_KEYS][..], &segment.to_be_bytes(), &offset.to_be_bytes()].concat()
}

fn for_each_row(
    index: &DB,
    segment: u64,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), Damage>,
) -> Result<(), Damage> {
    let [first, end] = [segment, segment + 1].map(|segment| key(Address { segment, offset: 0 }));
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    let mut rows = Scan::new(index, options, &first[..]..&end[..]);
    while let Some((key, value)) = rows.next()? {
        visit(key, value)?;
    }
    Ok(())
}
