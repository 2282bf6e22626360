//! Rebuilds a damaged index from the rows that can still be read (R18).
//!
//! RocksDB can neither skip a bad block nor compact past one. So before the store opens, its rows
//! are copied to a new index, and the places that could not be read are recorded there as lost, to
//! be repaired from other copies. The segments stay as they are. If the error was a passing one,
//! every row is read, and nothing is lost.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use emberfs_store::{
    Address, Fault, Gap, MEDIUM_KEYS, Medium, Owner, SUMMARY_KEYS, blobs_of, record_gaps,
};
use rocksdb::{DB, DBRawIterator, Options, ReadOptions, WriteBatch, WriteOptions};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::config::{Config, Sizes, index_options};
use crate::disk::{INDEX, is_damage, open_error, put_usage};
use crate::segments::Usage;
use crate::{Disk, OpenError, next_aside, spare_manifest, spare_tables, summary, sync_parent};

/// While this file exists, the index must be rebuilt before it is used.
const REQUEST: &str = "rebuild-index";
const DRAFT: &str = "index.new";

/// An index with more gaps than this is given up, and its copies are imported whole.
const GAPS_MAX: usize = 1024;
const BATCH_BYTES: usize = 4 << 20;

/// Has the index in `dir` rebuilt when the store is next started.
pub fn request_rebuild(dir: &Path) -> io::Result<()> {
    fs::File::create(dir.join(REQUEST)).map(drop)
}

/// Whether the index in `dir` is still to be rebuilt.
pub fn is_rebuild_requested(dir: &Path) -> bool {
    dir.join(REQUEST).exists()
}

/// Replaces the index of a closed store. If rows were lost, the old one is kept for the operator.
pub fn rebuild(dir: &Path, config: &Config, sizes: Sizes) -> Result<(), OpenError> {
    match copy_index(dir, config, sizes) {
        Err(OpenError::Damaged(why)) if spare_manifest::roll_back(&dir.join(INDEX))? => {
            tracing::warn!(
                why,
                "cannot rebuild the index, so its last checkpoint is tried instead"
            );
            copy_index(dir, config, sizes)
        }
        copied => copied,
    }
}

fn copy_index(dir: &Path, config: &Config, sizes: Sizes) -> Result<(), OpenError> {
    let (index, draft) = (dir.join(INDEX), dir.join(DRAFT));
    let mut options = index_options(config, sizes).map_err(io::Error::other)?;
    if draft.exists() {
        fs::remove_dir_all(&draft)?;
    }
    // A table that cannot be opened then fails only the reads that reach it.
    options.set_paranoid_checks(false);
    spare_tables::restore(&index)?;

    let mut copier =
        Copier::create(index_options(config, sizes).map_err(io::Error::other)?, &draft)?;
    let gaps = read_rows(&options, &index, |key, value| copier.add(key, value))?;
    copier.finish(dir)?;
    let disk = Disk::open(dir, DRAFT, config, sizes)?;
    record_gaps(&disk, &gaps).and_then(|()| disk.make_durable()).map_err(|fault| match fault {
        Fault::Full => OpenError::Io(io::ErrorKind::StorageFull.into()),
        Fault::Damaged(_) => {
            OpenError::Damaged("its index no longer says what each copy holds".into())
        }
    })?;
    drop(disk);

    renameat_with(CWD, &draft, CWD, &index, RenameFlags::EXCHANGE).map_err(io::Error::from)?;
    sync_parent(&index)?;
    tracing::warn!(
        gaps = gaps.len(),
        "the index is rebuilt; what lay in its gaps comes from the peers"
    );
    if gaps.is_empty() { fs::remove_dir_all(draft) } else { fs::rename(draft, next_aside(dir)) }?;
    if is_rebuild_requested(dir) {
        fs::remove_file(dir.join(REQUEST))?;
    }
    Ok(())
}

/// Shows `visit` every row that can be read, and returns the gaps between them.
fn read_rows(
    options: &Options,
    index: &Path,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), OpenError>,
) -> Result<Vec<Gap>, OpenError> {
    let index = DB::open_for_read_only(options, index, false).map_err(open_error)?;
    let seek = |key: &[u8]| {
        let mut options = ReadOptions::default();
        options.set_total_order_seek(true);
        options.fill_cache(false);
        let mut rows = index.raw_iterator_opt(options);
        rows.seek(key);
        rows
    };
    let (mut rows, mut last, mut gaps) = (seek(&[]), None::<Vec<u8>>, Vec::new());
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
        rows = seek(&last.as_ref().map_or(Vec::new(), |last| [last, &[0][..]].concat()));
        if !has_failed(&rows)? {
            continue;
        }
        let before = first_after_gap(last.as_deref().unwrap_or(&[0]), seek)?;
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

/// Writes the new index. The rows that describe the segments are worked out afresh from the others.
struct Copier {
    index: DB,
    batch: WriteBatch,
    /// By segment: the bytes in use, and the owners that are in no batch yet.
    segments: BTreeMap<u64, (u64, Vec<Owner>)>,
    batches: u64,
}

impl Copier {
    fn create(mut options: Options, path: &Path) -> Result<Self, OpenError> {
        options.create_if_missing(true);
        let index = DB::open(&options, path).map_err(io::Error::other)?;
        Ok(Self { index, batch: WriteBatch::default(), segments: BTreeMap::new(), batches: 0 })
    }

    fn add(&mut self, key: &[u8], value: &[u8]) -> Result<(), OpenError> {
        if [MEDIUM_KEYS, SUMMARY_KEYS].contains(&key[0]) {
            return Ok(());
        }
        self.batch.put(key, value);
        let blobs = blobs_of(key, value).map_err(emberfs_store::OpenError::from)?;
        // Packs are counted when the gaps are recorded.
        for (address, owner) in blobs.into_iter().filter(|(address, _)| address.pack().is_none()) {
            let (used, owners) = self.segments.entry(address.segment).or_default();
            *used += u64::from(owner.len);
            owners.push(owner);
        }
        if self.batch.size_in_bytes() >= BATCH_BYTES {
            self.write()?;
        }
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        for (&segment, (_, owners)) in &mut self.segments {
            let place = Address { segment, offset: self.batches };
            summary::add(&mut self.batch, place, &std::mem::take(owners));
        }
        self.batches += 1;
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        self.index.write_opt(std::mem::take(&mut self.batch), &options).map_err(io::Error::other)
    }

    fn finish(mut self, dir: &Path) -> io::Result<()> {
        let segments = crate::segments::Segments::open(&dir.join("segments"))?;
        for (&segment, &(used, _)) in &self.segments {
            put_usage(
                &mut self.batch,
                segment,
                Usage { len: segments.len_of(segment)?.max(used), used },
            );
        }
        self.write()?;
        self.index.flush().map_err(io::Error::other)
    }
}
