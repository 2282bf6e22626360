//! The file that says whose slow disk a directory is.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Write};
use std::path::Path;

use emberfs_store::ShelfId;
use emberfs_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::directory::drop_from_cache;

const FILE: &str = "label";
const DRAFT: &str = "label.new";
const BYTES_MAX: u64 = 4096;

/// The node that a slow disk belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The cluster's name, as its backups carry it.
    pub cluster: String,
    /// The node.
    pub node: NodeId,
}

/// A slow disk's label.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// No other node uses the disk.
    pub owner: Owner,
    /// What the node's index calls the disk.
    pub disk: ShelfId,
}

/// Why a directory cannot be used as a slow disk now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    /// It hangs, or has yet to give its first answer.
    #[error("does not answer")]
    Silent,
    /// It is new, or its disk is not mounted.
    #[error("has no label")]
    Unlabelled,
    /// It is another node's.
    #[error("belongs to node {} of {}", .0.node, .0.cluster)]
    Foreign(Owner),
    /// Another process has it, or another directory has the same label.
    #[error("is in use already")]
    InUse,
    /// The system gave this error.
    #[error("has failed ({0})")]
    Failed(String),
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Unlabelled,
            _ => Self::Failed(error.to_string()),
        }
    }
}

impl Label {
    /// The label of a new disk.
    pub fn new(owner: Owner) -> Self {
        Self { disk: ShelfId(RandomState::new().hash_one(owner.node)), owner }
    }

    /// Reads a directory's label from the disk itself, and not from the cache.
    pub fn read(dir: &Path, owner: &Owner) -> Result<Self, Trouble> {
        let (file, mut text) = (File::open(dir.join(FILE))?, Vec::new());
        drop_from_cache(&file, 0, 0);
        file.take(BYTES_MAX).read_to_end(&mut text)?;
        let label: Self = serde_json::from_slice(&text)
            .map_err(|_| Trouble::Failed("its label is damaged".into()))?;
        if label.owner == *owner { Ok(label) } else { Err(Trouble::Foreign(label.owner)) }
    }

    /// Makes this the directory's label, atomically and durably.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        let mut draft = File::create(dir.join(DRAFT))?;
        draft.write_all(&serde_json::to_vec(self)?)?;
        draft.sync_all()?;
        fs::rename(dir.join(DRAFT), dir.join(FILE))?;
        File::open(dir)?.sync_all()?;
        File::open(dir.join(".."))?.sync_all()
    }
}
