//! Recognizes the names that an earlier `undelete` has put back.
//!
//! A file that has another name is passed over, since a program may rename by a link and a removal. But if that
//! name was itself removed, a command that was interrupted has put it back, and the file's other names are still due.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use emberfs_types::{InodeId, Removal};

use super::filed::{folder_of, unique_part};
use super::filling::MAILDIR_STAGES;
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
        self.has_changed_since(path, file, |removal| self.was_at(removal, path))
    }

    /// Whether a file may have had another name in this path's folder put back, and have been renamed since.
    /// A Maildir's message keeps the start of its name.
    pub fn may_have_renamed(&self, path: &Path, file: InodeId) -> bool {
        let (Some(dir), Some(own)) = (path.parent(), path.file_name()) else { return false };
        let folder = folder_of(dir);
        self.has_changed_since(path, file, |removal| {
            let name = OsStr::from_bytes(removal.name.as_bytes());
            let was_in = |dir: &Path| self.was_at(removal, &dir.join(name));
            if folder == dir {
                return was_in(dir);
            }
            unique_part(name.as_bytes()) == unique_part(own.as_bytes())
                && MAILDIR_STAGES[1..].iter().any(|stage| was_in(&folder.join(stage)))
        })
    }

    /// Whether the file at `path` has had such a removal, and its last change was not a removal.
    fn has_changed_since(
        &self,
        path: &Path,
        file: InodeId,
        is_such: impl Fn(&Removal) -> bool,
    ) -> bool {
        let Some(all @ [.., last]) = self.0.get(&file).map(Vec::as_slice) else { return false };
        all.iter().any(is_such)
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
