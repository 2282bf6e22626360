//! Looks at what the mount has now.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use emberfs_types::{FileId, InodeId, VolumeId};

use super::filed::{InFolders, folder_of, is_for_deliveries};
use super::long_paths::{is_too_long, reach, symlink_metadata};
use super::returned::Returned;
use crate::show::safe;

pub fn id_of(path: &Path) -> Result<FileId> {
    let found = symlink_metadata(path).with_context(|| safe(path))?;
    Ok(FileId::from_number(found.ino()))
}

/// The wanted names in a directory, each with its file and whether that is a directory.
pub fn list(dir: &Path, is_wanted: impl Fn(&Path) -> bool) -> Result<Vec<(PathBuf, FileId, bool)>> {
    let entries = match reach(dir, Path::read_dir) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(Vec::new());
        }
        entries => entries.with_context(|| safe(dir))?,
    };
    let describe = |entry: fs::DirEntry| {
        let is_directory = entry.file_type()?.is_dir();
        // The library's listing gives the directory that a volume covers, and not the volume's own.
        let path = dir.join(entry.file_name());
        let id = if is_directory { id_of(&path)? } else { FileId::from_number(entry.ino()) };
        Ok((path, id, is_directory))
    };
    let entries =
        entries.filter(|it| it.as_ref().map_or(true, |it| is_wanted(&dir.join(it.file_name()))));
    entries.map(|entry| describe(entry?)).collect()
}

/// The files of a volume that have a name below `path`, other than in a Maildir's `tmp`, or one that has `returned`.
pub fn files_below(
    path: &Path,
    volume: VolumeId,
    returned: &Returned,
    renamed: &mut InFolders,
) -> Result<BTreeSet<InodeId>> {
    let (mut files, mut waiting) = (BTreeSet::new(), vec![path.to_owned()]);
    while let Some(dir) = waiting.pop() {
        let is_seen = !is_for_deliveries(&dir);
        for (path, id, is_directory) in list(&dir, |_| true)? {
            if id.volume == volume {
                if is_seen && !returned.has(&path, id.inode) {
                    files.insert(id.inode);
                    let is_renamed = returned.may_have_renamed(&path, id.inode);
                    renamed.extend(is_renamed.then(|| (id.inode, folder_of(&dir))));
                }
                waiting.extend((is_directory && !is_too_long(&path)).then_some(path));
            } else {
                eprintln!(
                    "Note: {} is another volume, whose files return only if it is named.",
                    safe(&path)
                );
            }
        }
    }
    Ok(files)
}
