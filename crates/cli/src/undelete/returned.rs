//! Recognizes the names that an earlier `undelete` has put back.
//!
//! A file that has another name is passed over, since a program may rename by a link and a removal. But if that
//! name was itself removed, a command that was interrupted has put it back, and the file's other names are still due.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use emberfs_types::{InodeId, Removal};

use super::listing::id_of;
use super::long_paths::symlink_metadata;

/// The removals of each file and directory, oldest first.
pub struct Returned(BTreeMap<InodeId, Vec<Removal>>);

impl Returned {
    pub fn among(oldest_first: &[Removal]) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for removal in oldest_first {
            all.entry(removal.inode).or_default().push(removal.clone());
        }
        Self(all)
    }

    /// Whether a file has lost this path, and has it again. If its last change was a removal, it had the path
    /// then, so that removal left it a name.
    pub fn has(&self, path: &Path, file: InodeId) -> bool {
        let Some(all @ [.., last]) = self.0.get(&file).map(Vec::as_slice) else { return false };
        all.iter().any(|removal| self.was_at(removal, path))
            && symlink_metadata(path).is_ok_and(|it| {
                (it.ctime(), it.ctime_nsec()) != (last.time.seconds, last.time.nanos.into())
            })
    }

    /// A directory comes back with a new number, so the way may lead through removed ones.
    fn was_at<'a>(&'a self, mut removal: &'a Removal, path: &Path) -> bool {
        for (path, dir) in path.ancestors().zip(path.ancestors().skip(1)) {
            if path.file_name().map(OsStrExt::as_bytes) != Some(removal.name.as_bytes()) {
                break;
            }
            match self.0.get(&removal.dir).and_then(|it| it.last()) {
                Some(above) => removal = above,
                None => return id_of(dir).is_ok_and(|it| it.inode == removal.dir),
            }
        }
        false
    }
}
