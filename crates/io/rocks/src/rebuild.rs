//! Rebuilds a damaged index from the rows that can still be read (R18).
//!
//! RocksDB can neither skip a bad block nor compact past one. So before the store opens, its rows
//! are copied to a new index, and the places that could not be read are recorded there as lost, to
//! be repaired from other copies. The segments stay as they are. An error that
//! [passes](crate::read_errors) costs no row.
//!
//! Of a large index, only the keys of the damaged tables are [copied](crate::splice), if those are known.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use emberfs_store::{
    Address, Fault, Gap, MEDIUM_KEYS, Medium, Owner, SUMMARY_KEYS, Tiered, Writer, blobs_of,
    record_gaps, record_spliced_gaps,
};
use rocksdb::{DB, Options, WriteBatch};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::config::{Config, Sizes, index_options};
use crate::disk::{INDEX, list_segments, open_error, put_usage};
use crate::salvage::{self, BATCH_BYTES};
use crate::segments::{Segments, Usage};
use crate::{
    Disk, OpenError, damaged_tables, old_indexes, read_errors, spare_manifest, spare_tables,
    splice, summary, sync_parent,
};

/// While this file exists, the index must be rebuilt before it is used. It names the tables that have failed.
const REQUEST: &str = "rebuild-index";
const DRAFT: &str = "index.new";

/// Has the index in `dir` rebuilt when the store is next started.
pub fn request_rebuild(dir: &Path) -> io::Result<()> {
    let mut request = fs::File::create(dir.join(REQUEST))?;
    // The disk may be too full for the names.
    _ = request.write_all(damaged_tables::take(&dir.join(INDEX)).as_bytes());
    Ok(())
}

/// Whether the index in `dir` is still to be rebuilt, or may be because its disk does not say.
pub fn is_rebuild_requested(dir: &Path) -> bool {
    dir.join(REQUEST).try_exists().unwrap_or_else(|error| crate::is_disk_error(&error))
}

/// Replaces the index of a closed store. If rows were lost, the old one is [kept](old_indexes).
pub fn rebuild(dir: &Path, config: &Config, sizes: Sizes) -> Result<(), OpenError> {
    let index = dir.join(INDEX);
    read_errors::probe(&index)?;
    read_errors::confirm(&index, || list_segments(&Segments::open(&dir.join("segments"))?))?;
    match splice_index(dir, config, sizes) {
        Ok(true) => return Ok(()),
        Ok(false) => {}
        Err(error) => tracing::warn!(%error, "cannot splice the index, so all of it is copied"),
    }
    let copy = || read_errors::confirm(&index, || copy_index(dir, config, sizes));
    match copy() {
        Err(OpenError::Damaged(why)) if spare_manifest::roll_back(&index)? => {
            tracing::warn!(
                why,
                "cannot rebuild the index, so its last checkpoint is tried instead"
            );
            copy()
        }
        copied => copied,
    }
}

/// Says whether a splice was possible.
fn splice_index(dir: &Path, config: &Config, sizes: Sizes) -> Result<bool, OpenError> {
    let (index, options) = (dir.join(INDEX), tolerant_options(config, sizes)?);
    let requested = fs::read_to_string(dir.join(REQUEST)).unwrap_or_default();
    let names = requested + &damaged_tables::take(&index);
    let names: Vec<_> = names.lines().collect();
    let Some(gaps) = splice::draft(&index, &no_draft(dir)?, &names, options, sizes)? else {
        return Ok(false);
    };
    let shared = splice::shared_files(&index, &dir.join(DRAFT))?;
    install_draft(dir, config, sizes, &gaps, &shared, record_spliced_gaps)?;
    Ok(true)
}

fn copy_index(dir: &Path, config: &Config, sizes: Sizes) -> Result<(), OpenError> {
    let (index, draft) = (dir.join(INDEX), no_draft(dir)?);
    spare_tables::restore(&index, |_| true)?;
    let mut copier =
        Copier::create(index_options(config, sizes).map_err(io::Error::other)?, &draft)?;
    let old = DB::open_for_read_only(&tolerant_options(config, sizes)?, &index, false);
    let all = vec![0]..vec![u8::MAX];
    let gaps =
        salvage::read_rows(&old.map_err(open_error)?, &all, |key, row| copier.add(key, row))?;
    copier.finish(dir)?;
    install_draft(dir, config, sizes, &gaps, &[], record_gaps)?;
    splice::forget(dir);
    Ok(())
}

/// With these, a table that cannot be opened fails only the reads that reach it.
pub fn tolerant_options(config: &Config, sizes: Sizes) -> io::Result<Options> {
    let mut options = index_options(config, sizes).map_err(io::Error::other)?;
    options.set_paranoid_checks(false);
    Ok(options)
}

/// Removes the draft of an earlier attempt, and returns its path.
fn no_draft(dir: &Path) -> io::Result<PathBuf> {
    keep_replaced_index(dir)?;
    let draft = dir.join(DRAFT);
    if draft.try_exists()? {
        fs::remove_dir_all(&draft)?;
    }
    Ok(draft)
}

/// Records the draft's gaps, and makes it the index. Both indexes have the `shared` files.
fn install_draft(
    dir: &Path,
    config: &Config,
    sizes: Sizes,
    gaps: &[Gap],
    shared: &[PathBuf],
    record: fn(&Disk, &[Gap]) -> Result<(), Fault>,
) -> Result<(), OpenError> {
    let (index, draft) = (dir.join(INDEX), dir.join(DRAFT));
    let disk = Disk::open(dir, DRAFT, config, sizes)?;
    record(&disk, gaps).and_then(|()| disk.make_durable()).map_err(|fault| match fault {
        Fault::Full => OpenError::Io(io::ErrorKind::StorageFull.into()),
        Fault::Damaged(_) => {
            OpenError::Damaged("its index no longer says what each copy holds".into())
        }
    })?;
    // A splice has read only the tables that were known to be bad, and a store that cannot be opened is given up.
    let medium = Tiered::open(disk).map_err(emberfs_store::OpenError::from)?;
    drop(Writer::open(medium)?);

    if !gaps.is_empty() {
        old_indexes::mark(dir, &index, shared)?;
    }
    renameat_with(CWD, &draft, CWD, &index, RenameFlags::EXCHANGE).map_err(io::Error::from)?;
    sync_parent(&index)?;
    tracing::warn!(
        gaps = gaps.len(),
        "the index is rebuilt; what lay in its gaps comes from the peers"
    );
    if gaps.is_empty() {
        fs::remove_dir_all(&draft)?;
    }
    keep_replaced_index(dir)?;
    if is_rebuild_requested(dir) {
        fs::remove_file(dir.join(REQUEST))?;
    }
    Ok(())
}

/// Sets aside an index that has lost rows to a rebuild, and still has the draft's name.
pub fn keep_replaced_index(dir: &Path) -> io::Result<()> {
    old_indexes::add_if_marked(dir, &dir.join(DRAFT))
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
        salvage::write(&self.index, &mut self.batch)
    }

    fn finish(mut self, dir: &Path) -> io::Result<()> {
        let segments = Segments::open(&dir.join("segments"))?;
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
