//! Reuses the files of emptied segments, so that a busy store neither frees nor allocates blocks.
//!
//! Freed blocks are [trimmed](crate::freeing), and commits wait behind that. A file that waits here
//! reads as zeros, and still has its old name. No row points to it, so a restart deletes it.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::fs::{CWD, FallocateFlags, RenameFlags, fallocate, renameat_with};

use crate::lock;

/// Files are kept until no segment has been begun for this long.
const KEEP_FOR: Duration = Duration::from_secs(5);
const KEPT_MAX: usize = 4;

#[derive(Default)]
pub struct Recycler {
    kept: Mutex<VecDeque<(PathBuf, File)>>,
    wanted_until: Mutex<Option<Instant>>,
}

impl Recycler {
    /// Keeps the file of a segment that nothing can read, or returns false if it should be deleted.
    pub fn keep(&self, path: &Path, now: Instant) -> bool {
        let has_room = self.is_wanted(now) && lock(&self.kept).len() < KEPT_MAX;
        let Some(file) = has_room.then(|| zeroed(path)).flatten() else { return false };
        lock(&self.kept).push_back((path.to_owned(), file));
        true
    }

    /// Gives a kept file the name of a new segment.
    pub fn reuse(&self, path: &Path, now: Instant) -> Option<File> {
        *lock(&self.wanted_until) = Some(now + KEEP_FOR);
        let mut kept = lock(&self.kept);
        renameat_with(CWD, &kept.front()?.0, CWD, path, RenameFlags::NOREPLACE).ok()?;
        kept.pop_front().map(|(_, file)| file)
    }

    /// The files that should be deleted after all.
    pub fn take_unwanted(&self, is_tight: bool, now: Instant) -> Vec<PathBuf> {
        if self.is_wanted(now) && !is_tight {
            return Vec::new();
        }
        lock(&self.kept).drain(..).map(|(path, _)| path).collect()
    }

    fn is_wanted(&self, now: Instant) -> bool {
        Some(now) < *lock(&self.wanted_until)
    }
}

/// Marks a file's blocks as unwritten, unless it has another name or the file system cannot.
fn zeroed(path: &Path) -> Option<File> {
    let file = File::options().write(true).open(path).ok()?;
    let len = file.metadata().ok().filter(|it| it.nlink() == 1)?.len();
    fallocate(&file, FallocateFlags::ZERO_RANGE, 0, len).ok().map(|()| file)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_file_is_reused_blank_and_only_while_segments_are_being_begun() {
        let (dir, recycler, now) =
            (tempfile::tempdir().unwrap(), Recycler::default(), Instant::now());
        let path = |name| dir.path().join(name);
        for name in ["probe", "old", "linked"] {
            fs::write(path(name), [1; 9000]).unwrap();
        }
        fs::hard_link(path("linked"), path("backup")).unwrap();
        assert!(!recycler.keep(&path("old"), now));
        assert!(recycler.reuse(&path("new"), now).is_none());
        assert!(!recycler.keep(&path("linked"), now));
        assert_eq!(fs::read(path("backup")).unwrap(), [1; 9000]);

        let can_zero = zeroed(&path("probe")).is_some();
        assert_eq!(recycler.keep(&path("old"), now), can_zero);
        assert!(recycler.take_unwanted(false, now).is_empty());
        assert_eq!(recycler.reuse(&path("new"), now).is_some(), can_zero);
        assert_eq!(fs::read(path("new")).ok(), can_zero.then(|| vec![0; 9000]));

        for (is_tight, then) in [(true, now), (false, now + KEEP_FOR)] {
            assert_eq!(recycler.keep(&path("new"), now), can_zero);
            assert_eq!(recycler.take_unwanted(is_tight, then).len(), usize::from(can_zero));
        }
    }
}
