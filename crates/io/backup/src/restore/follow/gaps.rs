//! What a standby does about data that was damaged on every copy when a backup was taken.
//!
//! It applies the rest, and leaves each damaged file as it is. That may be the last sound copy.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use emberfs_types::InodeId;
use serde::{Deserialize, Serialize};

use crate::index::{Index, Value};
use crate::restore::target::lock;
use crate::{Error, Result};

/// How many paths a step names.
const NAMED_MAX: usize = 100;

/// What a backup lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Damage {
    /// Bytes of files. The backup says of which, so the next step can still go by the difference.
    Contents,
    /// Names, inodes or extended attributes too. The backup no longer describes the volume, so the next step compares.
    Metadata,
}

/// The files that a step has passed over.
pub struct Gaps {
    tolerated: Damage,
    lacks_metadata: AtomicBool,
    paths: Mutex<Vec<PathBuf>>,
}

impl Gaps {
    pub fn new(tolerated: Damage) -> Self {
        Self { tolerated, lacks_metadata: false.into(), paths: Mutex::default() }
    }

    /// Whether the step may go on after this failure to restore a path.
    pub fn admit(&self, path: &Path, error: &Error) -> bool {
        match error {
            Error::Unreadable(inode) if !inode.holds_xattrs() => {}
            Error::Unreadable(_) | Error::Absent(_) if self.tolerated == Damage::Metadata => {
                self.note_lost_names();
            }
            _ => return false,
        }
        self.note(path);
        true
    }

    pub fn note(&self, path: &Path) {
        let mut paths = lock(&self.paths);
        if paths.len() < NAMED_MAX {
            paths.push(path.into());
        }
    }

    pub fn note_lost_names(&self) {
        self.lacks_metadata.store(true, Relaxed);
    }

    pub fn damage(&self) -> Damage {
        if self.lacks_metadata.load(Relaxed) { Damage::Metadata } else { Damage::Contents }
    }

    pub fn paths(&self) -> Vec<PathBuf> {
        lock(&self.paths).clone()
    }
}

/// Whether a backup lacks some of a file's bytes.
pub fn is_damaged(index: &Index<'_>, inode: InodeId) -> Result<bool> {
    let mut rows = index.inode(inode);
    while let Some((_, value)) = rows.next()? {
        if value == Value::Unreadable {
            return Ok(true);
        }
    }
    Ok(false)
}
