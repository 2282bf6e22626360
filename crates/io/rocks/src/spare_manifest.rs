//! Keeps a second copy of RocksDB's `MANIFEST`, which lists the tables, and of its name in `CURRENT`.
//!
//! Without those two files no row can be read. And RocksDB takes a manifest whose end is missing
//! for an older one, and deletes the newer tables. So both are restored before every start.
//!
//! The copy lists only tables that have spare copies too. A crash can leave the manifest itself with
//! a newer table that has none. If damage to that table ruins the index, the index is [rolled
//! back](roll_back) to the copy. That loses nothing: a checkpoint ends only after it has been copied,
//! so the journal still has the table's records.
//!
//! A manifest only grows. Its copy is a series of pieces: first its name, and then its bytes.
//!
//! ```text
//! ┌──────────────┬────────────┬───────┐
//! │ checksum u32 │ length u32 │ bytes │ ...
//! └──────────────┴────────────┴───────┘
//! ```

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use emberfs_store::checksum;

use crate::OpenError;
use crate::read_errors::read_spare;
use crate::spare_tables::{SPARES, overwrite, write_spare};

/// The copy's name, among the spare copies of the tables.
pub const SPARE_MANIFEST: &str = "manifest";

/// How much of which manifest has been copied since the index was opened.
#[derive(Default)]
pub struct SpareManifest {
    name: String,
    copied: u64,
    /// The length of the copy.
    len: u64,
}

impl SpareManifest {
    /// Copies what is new, once `copy_tables` has copied the tables that this lists. It does so even
    /// if that fails.
    pub fn refresh(
        &mut self,
        index: &Path,
        copy_tables: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let name = fs::read_to_string(index.join("CURRENT"))?.trim_end().to_owned();
        let mut manifest = File::open(index.join(&name))?;
        let is_new = name != self.name;
        let (mut bytes, mut pieces) = (Vec::new(), Vec::new());
        if is_new {
            *self = Self::default();
            add_piece(&mut pieces, name.as_bytes());
        }
        manifest.seek(SeekFrom::Start(self.copied))?;
        manifest.read_to_end(&mut bytes)?;
        let tables = copy_tables();
        if bytes.is_empty() {
            return tables;
        }
        add_piece(&mut pieces, &bytes);
        if is_new {
            write_spare(index, SPARE_MANIFEST, &pieces, || false)?;
            File::open(index.join(SPARES))?.sync_all()?;
        } else {
            let spare =
                File::options().write(true).open(index.join(SPARES).join(SPARE_MANIFEST))?;
            spare.write_all_at(&pieces, self.len)?;
            spare.sync_data()?;
        }
        self.name = name;
        self.copied += bytes.len() as u64;
        self.len += pieces.len() as u64;
        tables
    }
}

/// Writes the copy over the manifest and `CURRENT`, where they differ. The index must be closed.
pub fn restore(index: &Path) -> Result<(), OpenError> {
    let Some((name, bytes)) = parse(&read_spare(index, SPARE_MANIFEST)?) else { return Ok(()) };
    let number = |name: &str| name.strip_prefix("MANIFEST-")?.parse::<u64>().ok();
    let names = fs::read_dir(index)?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    if names.iter().any(|it| it.to_str().and_then(number) > number(&name)) {
        return Ok(());
    }
    overwrite(&index.join(&name), 0, &bytes)?;
    overwrite(&index.join("CURRENT"), 0, format!("{name}\n").as_bytes())?;
    Ok(())
}

/// Makes the copy the index's manifest, even if it is older. Returns false if there is no copy. The
/// index must be closed.
pub fn roll_back(index: &Path) -> Result<bool, OpenError> {
    let Some((name, bytes)) = parse(&read_spare(index, SPARE_MANIFEST)?) else { return Ok(false) };
    fs::write(index.join(&name), bytes)?;
    fs::write(index.join("CURRENT"), format!("{name}\n"))?;
    Ok(true)
}

/// The name of the manifest that was copied, and as much of it as is sound.
fn parse(mut spare: &[u8]) -> Option<(String, Vec<u8>)> {
    let mut pieces = std::iter::from_fn(|| take_piece(&mut spare));
    let name = str::from_utf8(pieces.next()?).ok()?.to_owned();
    let bytes = pieces.collect::<Vec<_>>().concat();
    (!bytes.is_empty()).then_some((name, bytes))
}

fn add_piece(pieces: &mut Vec<u8>, bytes: &[u8]) {
    pieces.extend(checksum::prepend(&[&(bytes.len() as u32).to_le_bytes(), bytes].concat()));
}

fn take_piece<'a>(pieces: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = u32::from_le_bytes(*pieces.get(checksum::LEN..)?.first_chunk()?) as usize;
    let piece = pieces.split_off(..checksum::LEN + 4 + len)?;
    Some(&checksum::verify(piece)?[4..])
}
