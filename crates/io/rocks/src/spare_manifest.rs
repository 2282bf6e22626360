//! Keeps a second copy of RocksDB's `MANIFEST`, which lists the tables, and of its name in `CURRENT`.
//!
//! Without those two files no row can be read. And RocksDB takes a manifest whose end is missing
//! for an older one, and deletes the newer tables. So both are restored before every start.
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

use crate::spare_tables::{SPARES, overwrite};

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
    /// Copies what is new. The copy is not flushed: what a crash leaves of it is still a prefix.
    pub fn refresh(&mut self, index: &Path) -> io::Result<()> {
        let name = fs::read_to_string(index.join("CURRENT"))?.trim_end().to_owned();
        let mut manifest = File::open(index.join(&name))?;
        let is_new = name != self.name;
        let (mut bytes, mut pieces) = (Vec::new(), Vec::new());
        if is_new {
            *self = Self::default();
            add_piece(&mut pieces, name.as_bytes());
        }
        manifest.seek(SeekFrom::Start(self.copied))?;
        if manifest.read_to_end(&mut bytes)? == 0 {
            return Ok(());
        }
        add_piece(&mut pieces, &bytes);
        fs::create_dir_all(index.join(SPARES))?;
        let path = index.join(SPARES).join(SPARE_MANIFEST);
        let spare = File::options().write(true).create(true).truncate(is_new).open(path)?;
        spare.write_all_at(&pieces, self.len)?;
        self.name = name;
        self.copied += bytes.len() as u64;
        self.len += pieces.len() as u64;
        Ok(())
    }
}

/// Writes the copy over the manifest and `CURRENT`, where they differ. The index must be closed.
pub fn restore(index: &Path) -> io::Result<()> {
    let spare = fs::read(index.join(SPARES).join(SPARE_MANIFEST)).unwrap_or_default();
    let mut rest = &spare[..];
    let mut pieces = std::iter::from_fn(|| take_piece(&mut rest));
    let Some(name) = pieces.next().and_then(|name| str::from_utf8(name).ok()) else {
        return Ok(());
    };
    let bytes = pieces.collect::<Vec<_>>().concat();
    let number = |name: &str| name.strip_prefix("MANIFEST-")?.parse::<u64>().ok();
    let names = fs::read_dir(index)?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    let is_stale = names.iter().any(|it| it.to_str().and_then(number) > number(name));
    if is_stale || bytes.is_empty() {
        return Ok(());
    }
    overwrite(&index.join(name), 0, &bytes)?;
    overwrite(&index.join("CURRENT"), 0, format!("{name}\n").as_bytes())
}

fn add_piece(pieces: &mut Vec<u8>, bytes: &[u8]) {
    pieces.extend(checksum::prepend(&[&(bytes.len() as u32).to_le_bytes(), bytes].concat()));
}

fn take_piece<'a>(pieces: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = u32::from_le_bytes(*pieces.get(checksum::LEN..)?.first_chunk()?) as usize;
    let piece = pieces.split_off(..checksum::LEN + 4 + len)?;
    Some(&checksum::verify(piece)?[4..])
}
