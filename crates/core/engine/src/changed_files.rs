//! A summary of the files that have changes which some node's kernel may not have been told of.
//!
//! It is kept in the stream, so that the next primary need invalidate only those. Like a Bloom filter with one hash
//! function, it can err only by including too many. Each word is a metadata entry of its own, so a change adds at most
//! a few bytes to its record. A word that has no entry includes all of its files, as it must in a volume whose
//! earlier primaries kept no summary.

use emberfs_types::{Change, InodeId, MetaKey, Undecodable, read_meta};
use serde::{Deserialize, Serialize};

const WORDS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChangedFiles([u64; WORDS]);

/// A file's word and bit. Releases must agree on these.
const fn place(inode: InodeId) -> (usize, u64) {
    let hash = inode.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash >> 59) as usize, 1 << (hash >> 53 & 63))
}

impl ChangedFiles {
    pub const ALL: Self = Self([u64::MAX; WORDS]);
    pub const NONE: Self = Self([0; WORDS]);

    pub const fn may_include(&self, inode: InodeId) -> bool {
        let (word, bit) = place(inode);
        self.0[word] & bit != 0
    }

    pub const fn insert(&mut self, inode: InodeId) {
        let (word, bit) = place(inode);
        self.0[word] |= bit;
    }

    /// Takes a [`MetaKey::ChangedFiles`] entry.
    pub fn restore(&mut self, word: u8, entry: &[u8]) -> Result<(), Undecodable> {
        *self.0.get_mut(usize::from(word)).ok_or(Undecodable)? = read_meta(entry)?;
        Ok(())
    }

    /// Becomes `new`, and gives the changes that do the same to the stream's entries.
    pub fn replace(&mut self, new: Self) -> Vec<Change> {
        let words = (0..).zip(std::mem::replace(self, new).0).zip(new.0);
        let changed = words.filter(|&((_, old), new)| old != new);
        changed
            .map(|((word, _), new)| Change::put_meta(MetaKey::ChangedFiles(word), &new))
            .collect()
    }
}

#[test]
fn golden() {
    let places = [InodeId(1), InodeId(77 << 20)].map(place);
    emberfs_golden::Golden::new("changed-files").text("places", &format!("{places:?}")).check();
}
