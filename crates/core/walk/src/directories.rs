//! Keeps the kernel's paths for directories correct.
//!
//! The kernel remembers the path of each directory that is in use, for `getcwd` and `..`. So a lazy
//! directory is upgraded through its current path, which [`Walker::locate`] computes from the open
//! handle. For the same reason, a directory that the kernel may know is renamed or removed only
//! through the kernel. One that has been removed is found under a reserved name in its last parent.

use std::hash::BuildHasher;
use std::sync::{Mutex, MutexGuard};

use emberfs_types::{Cookie, Errno, FileId, InodeId, Name, Op, Reply};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::Conclusion;
use crate::walker::{Stop, Walker, found};

/// How many names are asked of the engine at once. It gives fewer only at the end of a directory.
pub const PAGE: u32 = 512;
/// Beyond this many remembered names, all are forgotten.
const NAMES_MAX: usize = 1 << 14;
/// The size of the Bloom filter of the directories that the kernel has been shown.
const FILTER_WORDS: usize = 1 << 15;

/// What a server remembers about directories, for all its channels.
pub struct Directories(Mutex<State>);

struct State {
    /// The name under which each directory was last looked up. It is checked before it is used.
    names: FxHashMap<FileId, Name>,
    /// The last parent of each removed directory that has been located.
    removed: FxHashMap<FileId, FileId>,
    shown_to_kernel: Vec<u64>,
}

/// The word and the bit that stand for a directory in the filter.
fn filter_bit(dir: FileId) -> (usize, u64) {
    let hash = FxBuildHasher.hash_one(dir.number()) as usize;
    (hash / 64 % FILTER_WORDS, 1 << (hash % 64))
}

impl Directories {
    /// If an earlier daemon has served the mount, the kernel may know any directory.
    pub fn new(has_predecessor: bool) -> Self {
        let shown_to_kernel = vec![if has_predecessor { u64::MAX } else { 0 }; FILTER_WORDS];
        let (names, removed) = Default::default();
        Self(State { names, removed, shown_to_kernel }.into())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic ends the daemon")
    }

    pub(crate) fn note_name(&self, dir: FileId, name: &[u8]) {
        let names = &mut self.state().names;
        if names.len() == NAMES_MAX {
            names.clear();
        }
        if names.get(&dir).is_none_or(|known| known.as_bytes() != name) {
            names.extend(Name::new(name).map(|name| (dir, name)));
        }
    }

    fn note_removed(&self, dir: FileId, parent: FileId) {
        let removed = &mut self.state().removed;
        if removed.len() == NAMES_MAX {
            removed.clear();
        }
        removed.insert(dir, parent);
    }

    /// Whether a directory has been located after its removal from `parent`.
    pub fn was_removed_from(&self, dir: FileId, parent: FileId) -> bool {
        self.state().removed.get(&dir) == Some(&parent)
    }

    /// Notes that a reply through the mount has named a directory.
    pub fn note_shown_to_kernel(&self, dir: FileId) {
        let (word, bit) = filter_bit(dir);
        self.state().shown_to_kernel[word] |= bit;
    }

    pub(crate) fn kernel_may_know(&self, dir: FileId) -> bool {
        let (word, bit) = filter_bit(dir);
        self.state().shown_to_kernel[word] & bit != 0
    }
}

impl Walker {
    /// The path of an open directory below the mount, given that of its volume. `ENOENT` if its parent
    /// has been removed too.
    pub async fn locate(
        &self,
        mut dir: FileId,
        volume: &str,
        reserved_name: &[u8],
    ) -> Result<Conclusion, Stop> {
        // A fenced process must fail here. The kernel's walk would use up its error unseen.
        if dir.inode == InodeId::ROOT {
            self.call(dir, None, Op::GetAttr).await?;
        }
        let mut path = Vec::new();
        while dir.inode != InodeId::ROOT {
            let (_, inode) = found(self.call(dir, None, Op::GetAttr).await?);
            let parent = FileId { inode: inode.parent, ..dir };
            if inode.links > 0 {
                path = [b"/", self.name_in(parent, dir).await?.as_bytes(), &path].concat();
            } else if path.is_empty() {
                self.directories.note_removed(dir, parent);
                path = [&b"/"[..], reserved_name].concat();
            } else {
                return Err(Stop::Fail(Errno::ENOENT));
            }
            if volume.len() + path.len() >= libc::PATH_MAX as usize {
                return Err(Stop::Fail(Errno::ENAMETOOLONG));
            }
            dir = parent;
        }
        Ok(Conclusion::Data([volume.trim_end_matches('/').as_bytes(), &path].concat().into()))
    }

    async fn name_in(&self, parent: FileId, dir: FileId) -> Result<Name, Stop> {
        let remembered = self.directories.state().names.get(&dir).cloned();
        if let Some(name) = remembered
            && let Ok(Reply::Found(file, _)) =
                self.call(parent, None, Op::Lookup(name.clone())).await
            && file == dir
        {
            return Ok(name);
        }
        let mut after = Cookie::START;
        loop {
            let list = Op::List { after, limit: PAGE };
            let Reply::Listing { entries, .. } = self.call(parent, None, list).await? else {
                unreachable!("the engine answers a listing with one");
            };
            if let Some((name, _)) = entries.iter().find(|(_, entry)| entry.inode == dir.inode) {
                self.directories.note_name(dir, name.as_bytes());
                return Ok(name.clone());
            }
            after = entries.last().ok_or(Stop::Decline)?.0.cookie();
        }
    }
}
