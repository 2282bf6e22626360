//! Finds the paths of files by their inode numbers, to name damaged or busy files to an operator.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use emberfs_types::{FileId, InodeId, Placement};

use crate::show::safe;

/// The paths that have been found for some inodes of one volume.
#[derive(Default)]
pub struct Paths(BTreeMap<InodeId, PathBuf>);

impl Paths {
    /// Lists the volume's directories, as the calling user, until every inode is found or `limit` is up.
    pub fn find(
        mount: &Path,
        placement: &Placement,
        inodes: BTreeSet<InodeId>,
        limit: Duration,
    ) -> Self {
        let (top, volume) = (mount.join(&placement.path[1..]), placement.volume);
        let ((found, paths), began) = (mpsc::channel(), Instant::now());
        // On a thread of its own, since a mount that is in trouble may keep it waiting.
        thread::spawn(move || {
            let (mut wanted, mut dirs) = (inodes, Vec::new());
            if wanted.remove(&InodeId::ROOT) {
                drop(found.send((InodeId::ROOT, top.clone())));
            }
            dirs.push(top);
            while let Some(dir) =
                dirs.pop().filter(|_| !wanted.is_empty() && began.elapsed() < limit)
            {
                for entry in fs::read_dir(dir).into_iter().flatten().map_while(Result::ok) {
                    let file = FileId::from_number(entry.ino());
                    if file.volume != volume {
                        continue;
                    }
                    if wanted.remove(&file.inode) {
                        drop(found.send((file.inode, entry.path())));
                    }
                    dirs.extend(
                        entry.file_type().is_ok_and(|it| it.is_dir()).then(|| entry.path()),
                    );
                }
            }
        });
        Self(
            std::iter::from_fn(|| paths.recv_timeout(limit.saturating_sub(began.elapsed())).ok())
                .collect(),
        )
    }

    /// The inodes that have been found, and their paths.
    pub fn found(self) -> BTreeMap<InodeId, PathBuf> {
        self.0
    }

    /// A file's path, or else the number that `find -inum` knows it by.
    pub fn name(&self, file: FileId) -> String {
        self.0.get(&file.inode).map_or_else(|| format!("inode {}", file.number()), safe)
    }
}
