//! Compare-and-swap on a file, for a repository in a directory that several machines share.
//!
//! A lock would let one stalled node stop every backup, and not every network file system has locks. So a
//! writer stages its new file, under a random name, in the directory `FILE.next`, which holds one file at most.
//! It then compares, and renames the staged file over the old one. Any writer may evict another's staged file,
//! which fences that writer: its rename finds nothing. So no write comes between a comparison and its rename.

use std::fs::{self, File};
use std::io::ErrorKind::{AlreadyExists, DirectoryNotEmpty, NotFound};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use crate::crypto;

/// A writer whose file has been staged for this long has stalled or died.
const EVICT_AFTER: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(2);

/// Replaces a file durably, if it holds `expected`, or is missing and none is expected. Returns whether it did.
pub fn replace(path: &Path, expected: Option<&[u8]>, bytes: &[u8]) -> io::Result<bool> {
    let staged = Staged::new(path, bytes)?;
    if unless_missing(fs::read(path))?.as_deref() != expected {
        return Ok(false);
    }
    staged.commit(path)
}

/// A new file in a directory of its own. Dropping it removes both.
struct Staged(PathBuf);

impl Staged {
    fn new(path: &Path, bytes: &[u8]) -> io::Result<Self> {
        let (name, next) = (crypto::random_hex(), path.with_extension("next"));
        let own = path.with_extension(&name);
        create_dirs_durably(parent(path))?;
        fs::create_dir(&own)?;
        let mut staged = Self(own.join(&name));
        let mut file = File::create_new(&staged.0)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        let began = Instant::now();
        while let Err(error) = fs::rename(&own, &next) {
            let is_taken = matches!(error.kind(), DirectoryNotEmpty | AlreadyExists);
            if !is_taken || began.elapsed() > 60 * EVICT_AFTER {
                return Err(error);
            }
            thread::sleep(POLL);
            if began.elapsed() > EVICT_AFTER {
                for other in unless_missing(fs::read_dir(&next))?.into_iter().flatten() {
                    unless_missing(other.and_then(|it| evict(&it)))?;
                }
            }
        }
        staged.0 = next.join(name);
        Ok(staged)
    }

    fn commit(self, path: &Path) -> io::Result<bool> {
        let is_renamed = unless_missing(fs::rename(&self.0, path))?.is_some();
        drop(self);
        File::open(parent(path))?.sync_all()?;
        Ok(is_renamed)
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        // The file may have been renamed or evicted, and the directory may hold another writer's.
        _ = fs::remove_file(&self.0);
        _ = fs::remove_dir(parent(&self.0));
    }
}

/// A file server may have put a directory of its own beside a staged file.
fn evict(entry: &fs::DirEntry) -> io::Result<()> {
    let path = entry.path();
    if entry.file_type()?.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
}

fn create_dirs_durably(dir: &Path) -> io::Result<()> {
    let missing = dir.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(dir)?;
    dir.ancestors().skip(1).take(missing).try_for_each(|above| File::open(above)?.sync_all())
}

fn parent(path: &Path) -> &Path {
    path.parent().expect("an object is inside the repository")
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_that_stalls_after_its_comparison_neither_blocks_nor_undoes_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("catalog");
        let stalled = Staged::new(&path, b"old").unwrap();
        fs::create_dir_all(dir.path().join("catalog.next/@eaDir/thumbnails")).unwrap();
        assert!(replace(&path, None, b"new").unwrap());
        assert!(!stalled.commit(&path).unwrap());
        assert!(!replace(&path, None, b"other").unwrap());
        assert_eq!(fs::read(path).unwrap(), b"new");
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }

    #[test]
    fn writers_that_append_at_once_lose_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let path = &dir.path().join("some/catalog");
        let append = || {
            let seen = fs::read(path).ok();
            replace(path, seen.as_deref(), &vec![0; seen.as_ref().map_or(0, Vec::len) + 1]).unwrap()
        };
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| std::iter::repeat_with(append).filter(|&won| won).take(10).count());
            }
        });
        assert_eq!(fs::read(path).unwrap().len(), 40);
    }
}
