//! Finds an inode's names in a backup, whose index leads only from names to inodes.
//!
//! Local files hold *hints*, each of a directory and a cookie. Every hint is checked against the index, and an inode's
//! count of links shows if one is missing. So the files may be stale, torn or lost: that costs a scan of the index.
//!
//! ```text
//! the file INODE / 4096:   │ inode │ directory │ cookie │ inode │ …      each 8 bytes, little-endian
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use emberfs_types::{Cookie, InodeId, Name};

use super::diff::{self, Entry};
use crate::index::Index;
use crate::{Error, Result, parallel};

const INODES_A_FILE: u64 = 4096;
const HINT_BYTES: usize = 24;
/// How many hints are held in memory before they are written.
const BATCH: usize = 1 << 20;

/// A directory, and a name in it.
pub type Link = (InodeId, Name);

pub struct Hints<'a>(pub &'a Path);

impl Hints<'_> {
    pub fn add<'e>(&self, entries: impl IntoIterator<Item = (InodeId, &'e Entry)>) -> Result<()> {
        self.write(entries.into_iter().map(|(dir, entry)| hint(dir, entry)).collect())
    }

    /// Replaces all hints by those of one backup.
    pub fn rebuild(&self, index: &Index<'_>) -> Result<()> {
        _ = fs::remove_dir_all(self.0);
        let (mut rows, mut hints) = (index.scan(index.runs().len()), Vec::new());
        while let Some((key, value)) = rows.next()? {
            hints.extend(diff::entry(&key, Some(value)).map(|entry| hint(key.inode, &entry)));
            if hints.len() == BATCH {
                self.write(std::mem::take(&mut hints))?;
            }
        }
        self.write(hints)
    }

    /// The names that these inodes have in a backup, as far as there are hints.
    pub fn find(
        &self,
        index: &Index<'_>,
        inodes: &BTreeSet<InodeId>,
    ) -> Result<BTreeMap<InodeId, BTreeSet<Link>>> {
        let mut hints = BTreeSet::new();
        for file in inodes.iter().map(|it| it.0 / INODES_A_FILE).collect::<BTreeSet<_>>() {
            let bytes = fs::read(self.0.join(file.to_string())).unwrap_or_default();
            for words in bytes.as_chunks::<8>().0.as_chunks::<3>().0 {
                let [inode, dir, cookie] = words.map(u64::from_le_bytes);
                if inodes.contains(&InodeId(inode)) {
                    hints.insert((InodeId(dir), Cookie(cookie), InodeId(inode)));
                }
            }
        }
        let checked = parallel::map(hints, |(dir, cookie, inode)| {
            let (mut rows, mut found) = (index.entries_at(dir, cookie), Vec::new());
            while let Some((key, value)) = rows.next()? {
                let entry = diff::entry(&key, Some(value)).filter(|it| it.inode == inode);
                found.extend(entry.map(|it| (inode, (dir, it.name))));
            }
            Ok(found)
        })?;
        let mut names: BTreeMap<_, _> = inodes.iter().map(|&it| (it, BTreeSet::new())).collect();
        for (inode, link) in checked.into_iter().flatten() {
            names.entry(inode).or_default().insert(link);
        }
        Ok(names)
    }

    fn write(&self, mut hints: Vec<[u64; 3]>) -> Result<()> {
        hints.sort_unstable();
        let append = |hints: &[[u64; 3]]| -> io::Result<()> {
            let path = self.0.join((hints[0][0] / INODES_A_FILE).to_string());
            let mut file = File::options().create(true).append(true).open(path)?;
            let len = file.metadata()?.len();
            file.set_len(len - len % HINT_BYTES as u64)?;
            file.write_all(
                &hints.iter().flatten().flat_map(|it| it.to_le_bytes()).collect::<Vec<_>>(),
            )
        };
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(self.0)
            .map_err(Error::file(self.0))?;
        let mut files = hints.chunk_by(|a, b| a[0] / INODES_A_FILE == b[0] / INODES_A_FILE);
        files.try_for_each(append).map_err(Error::file(self.0))
    }
}

fn hint(dir: InodeId, entry: &Entry) -> [u64; 3] {
    [entry.inode.0, dir.0, entry.name.cookie().0]
}
