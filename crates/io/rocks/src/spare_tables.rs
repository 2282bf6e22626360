//! Keeps a second copy of the end of each table of the index, and so of all of a small table.
//!
//! Other copies can repair a damaged block only as a range of keys. For two kinds of block that range
//! is nearly all the keys of the node: those at the end of a table, which say where its rows are, and
//! those of a small table, whose few rows lie far apart. A table never changes, so these are copied.
//!
//! The rows of any table that lies over an older one are far apart too. A block of it would cost all the
//! older table's rows in between. So the rest of such a table is copied as well, to a file of its own.
//! Those copies go only with the [ballast](crate::space), when the disk has no room left even to delete.
//!
//! ```text
//! ┌──────────────┬────────────┬────────────────────────────────┐
//! │ checksum u32 │ offset u64 │ the table from that offset on  │
//! └──────────────┴────────────┴────────────────────────────────┘
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use emberfs_host::give_way;
use emberfs_store::checksum;
use rocksdb::{DB, LiveFile};

use crate::freeing::remove_gradually;
use crate::read_errors::read_spare;
use crate::space::BALLAST;
use crate::spare_manifest::SPARE_MANIFEST;
use crate::writeback::PIECE;
use crate::{OpenError, writeback};

pub const SPARES: &str = "spare";

/// The extension of the copy of the rest of a recent table.
pub const START: &str = "start";

/// A copy has this name, in the directory of the index, until it is flushed.
const DRAFT: &str = "spare.new";

/// A spare copy holds the last `1 / SHARE` of its table, which covers the filters.
const SHARE: usize = 12;

/// Copies at least `bytes_min` of each table that is new, and deletes the copies of those that have
/// gone. The copies are flushed, since the newest tables are the small ones, which need them most.
/// Only one call may run at a time.
pub fn refresh(index: &DB, bytes_min: usize, is_urgent: impl Fn() -> bool) -> io::Result<()> {
    let spares = index.path().join(SPARES);
    fs::create_dir_all(&spares)?;
    let tables = index.live_files().map_err(io::Error::other)?;
    let has_room = index.path().with_file_name(BALLAST).try_exists()?;
    let bottom = tables.iter().map(|table| table.level).max().filter(|&level| level > 0);
    // By the name of the copy: its table, and its part of that.
    let mut missing = BTreeMap::new();
    for table in &tables {
        let name = Path::new(table.name.trim_start_matches('/'));
        let end = table.size.saturating_sub((table.size / SHARE).max(bytes_min));
        missing.insert(name.to_owned(), (name, end..table.size));
        let is_recent =
            || Some(table.level) != bottom && tables.iter().any(|it| lies_over(table, it));
        if has_room && end > 0 && is_recent() {
            missing.insert(name.with_extension(START), (name, 0..end));
        }
    }
    for spare in fs::read_dir(&spares)? {
        let spare = spare?;
        let name = spare.file_name();
        if name != SPARE_MANIFEST && missing.remove(Path::new(&name)).is_none() {
            remove_gradually(&spare.path(), false)?;
        }
    }
    let has_new = !missing.is_empty();
    for (name, (table, part)) in missing {
        let spare = spare_of(&File::open(index.path().join(table))?, part)?;
        write_spare(index.path(), name, &spare, &is_urgent)?;
    }
    if has_new { File::open(spares)?.sync_all() } else { Ok(()) }
}

/// The spare copy of a part of a table. That can have many megabytes, so it is made in pieces.
fn spare_of(table: &File, part: Range<usize>) -> io::Result<Vec<u8>> {
    let offset = (part.start as u64).to_le_bytes();
    let mut spare = Vec::with_capacity(checksum::LEN + offset.len() + part.len());
    spare.extend([0; checksum::LEN].into_iter().chain(offset));
    for at in part.clone().step_by(PIECE) {
        give_way();
        let start = spare.len();
        spare.resize(start + PIECE.min(part.end - at), 0);
        table.read_exact_at(&mut spare[start..], at as u64)?;
    }
    let (sum, covered) = spare.split_at_mut(checksum::LEN);
    sum.copy_from_slice(&checksum::of_pieces(covered.chunks(PIECE).inspect(|_| give_way())));
    Ok(spare)
}

/// Whether `table` is newer than `other`, and their keys overlap.
fn lies_over(table: &LiveFile, other: &LiveFile) -> bool {
    // Within level 0, a later table has a greater number as its name.
    (table.level, other.name.len(), &other.name) < (other.level, table.name.len(), &table.name)
        && table.start_key <= other.end_key
        && other.start_key <= table.end_key
}

/// Creates or replaces a spare copy atomically. The caller flushes the directory.
pub fn write_spare(
    index: &Path,
    name: impl AsRef<Path>,
    bytes: &[u8],
    is_urgent: impl Fn() -> bool,
) -> io::Result<()> {
    let draft = index.join(DRAFT);
    let file = File::create(&draft)?;
    let written =
        writeback::write_in_steps(&file, bytes, is_urgent).and_then(|()| file.sync_data());
    written.inspect_err(|_| drop(fs::remove_file(&draft)))?;
    fs::rename(draft, index.join(SPARES).join(name))
}

/// Writes each sound copy of a table whose name is `wanted` over that table, if they differ. Returns the
/// names of those that did. The index must be closed.
pub fn restore(index: &Path, wanted: impl Fn(&str) -> bool) -> Result<Vec<String>, OpenError> {
    let mut restored = Vec::new();
    for spare in fs::read_dir(index.join(SPARES)).into_iter().flatten() {
        let spare = spare?;
        let table = Path::new(&spare.file_name()).with_extension("sst").display().to_string();
        if spare.file_name() != SPARE_MANIFEST
            && wanted(&table)
            && let Some((offset, bytes)) = parse(&read_spare(index, spare.file_name())?)
            && overwrite(&index.join(&table), offset, bytes).or_else(unless_inode_is_damaged)?
        {
            restored.push(table);
        }
    }
    Ok(restored)
}

/// Such a table stays as it is, and its rows become a gap.
fn unless_inode_is_damaged(error: io::Error) -> io::Result<bool> {
    matches!(error.raw_os_error(), Some(libc::EUCLEAN | libc::EBADMSG))
        .then_some(false)
        .ok_or(error)
}

/// Makes a file hold `bytes` at `offset`, and creates it if need be. Says whether it had to write.
///
/// The kernel must read a page to write a part of it. So a page that cannot be read is mended only if
/// `bytes` cover it, up to the end of the file. Any other stays damaged.
pub fn overwrite(path: &Path, mut offset: u64, mut bytes: &[u8]) -> io::Result<bool> {
    const PAGE: u64 = 4096;
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    let mut has_written = false;
    while !bytes.is_empty() {
        let (page, rest) = bytes.split_at(bytes.len().min((PAGE - offset % PAGE) as usize));
        let (mut found, end) = (vec![0; page.len()], offset + page.len() as u64);
        let must_write = match file.read_exact_at(&mut found, offset) {
            Ok(()) => found != page,
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => true,
            Err(_) if offset.is_multiple_of(PAGE) && end >= file.metadata()?.len() => {
                file.set_len(offset)?;
                true
            }
            Err(_) => end - offset == PAGE,
        };
        if must_write {
            file.write_all_at(page, offset)?;
        }
        (has_written, offset, bytes) = (has_written || must_write, end, rest);
    }
    Ok(has_written)
}

fn parse(spare: &[u8]) -> Option<(u64, &[u8])> {
    let (offset, bytes) = checksum::verify(spare)?.split_first_chunk()?;
    Some((u64::from_le_bytes(*offset), bytes))
}
