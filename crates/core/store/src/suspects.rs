//! Records which blocks of a copy are damaged, so that a restart does not make the copy seem sound.
//!
//! A former member erases its copy once all members say that they are sound, although it may have
//! the last sound version of a block (R18). So an import records every block that it stores as
//! damaged, in the same batch, and an inspection records those that it finds. A record is only a
//! *suspect*: digests ignore it, and the next inspection drops it if the block is sound or gone.

use std::collections::BTreeSet;

use emberfs_types::{Block, Damage, VolumeId};

use crate::{Batch, Rows, View, key, patch};

/// An inspection leaves the other recorded blocks for later once it has found this many damaged.
const FOUND_MAX: usize = 1024;

pub fn record(batch: &mut impl Batch, volume: VolumeId, block: &Block) {
    batch.put(&key::suspect(volume, block), &[]);
}

pub fn has_any(view: &impl View, volume: VolumeId) -> Result<bool, Damage> {
    Ok(view.scan(key::borrow(&key::suspects(volume))).next()?.is_some())
}

/// What an inspection has read.
#[derive(Default)]
pub struct Inspection {
    recorded: BTreeSet<Block>,
    /// It is empty only if no recorded block is damaged.
    pub damaged: BTreeSet<Block>,
}

impl Inspection {
    /// Reads the recorded blocks, and those that have been `reported`.
    pub fn new(view: &impl View, volume: VolumeId, reported: &[Block]) -> Result<Self, Damage> {
        let (mut this, keys) = (Self::default(), key::suspects(volume));
        let mut rows = view.scan(key::borrow(&keys));
        while this.damaged.len() < FOUND_MAX
            && let Some((key, _)) = rows.next()?
        {
            let block = key::block_of(key)?;
            this.damaged.extend(patch::damaged_parts(view, volume, &block)?);
            this.recorded.insert(block);
        }
        for block in reported.iter().filter(|block| !this.recorded.contains(block)) {
            this.damaged.extend(patch::damaged_parts(view, volume, block)?);
        }
        Ok(this)
    }

    /// Whether the records differ from what was found.
    pub fn is_news(&self) -> bool {
        self.recorded != self.damaged
    }

    /// Makes the records match what was found.
    pub fn record(&self, batch: &mut impl Batch, volume: VolumeId) {
        for block in self.recorded.difference(&self.damaged) {
            batch.delete(&key::suspect(volume, block));
        }
        self.damaged.difference(&self.recorded).for_each(|block| record(batch, volume, block));
    }
}
