//! Reads and writes small files, and includes the path in each error.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use emberfs_types::text;

/// Anyone may read it.
pub const PUBLIC: u32 = 0o644;
/// Only its owner may.
pub const SECRET: u32 = 0o600;

/// Replaces a file, atomically and durably.
pub fn write(path: &Path, contents: &str, mode: u32) -> Result<()> {
    let dir = path.parent().expect("a file is in a directory");
    let replace = || -> io::Result<()> {
        let mut draft = tempfile::NamedTempFile::new_in(dir)?;
        draft.write_all(contents.as_bytes())?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        File::open(dir)?.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a file of text, however an editor has saved it.
pub fn read(path: &Path) -> Result<String> {
    fs::read(path).and_then(text::decode).with_context(|| format!("cannot read {}", path.display()))
}

/// Makes a directory and its parents, unless they are there.
pub fn make_dir(path: &Path) -> Result<()> {
    fs::create_dir_all(path)
        .with_context(|| format!("cannot make the directory {}", path.display()))
}
