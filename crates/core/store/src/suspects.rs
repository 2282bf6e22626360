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

/// It likewise leaves out the other reported blocks after this many in all, to bound the request.
const REPORTED_MAX: usize = 4096;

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
    /// The first recorded block that was left for later, if any was.
    pub next: Option<Block>,
}

impl Inspection {
    /// Reads the recorded blocks, from `first` on and then from the start, and those that have been
    /// `reported`.
    pub fn new(
        view: &impl View,
        volume: VolumeId,
        first: Option<Block>,
        reported: &[Block],
    ) -> Result<Self, Damage> {
        let (mut this, all) = (Self::default(), key::suspects(volume));
        let middle = first.map_or_else(|| all.start.clone(), |it| key::suspect(volume, &it));
        for keys in [middle.clone()..all.end, all.start..middle].iter().filter(|it| !it.is_empty())
        {
            let mut rows = view.scan(key::borrow(keys));
            while this.next.is_none()
                && let Some((key, _)) = rows.next()?
            {
                let block = key::block_of(key)?;
                if this.damaged.len() >= FOUND_MAX {
                    this.next = Some(block);
                } else {
                    this.damaged.extend(patch::damaged_parts(view, volume, &block)?);
                    this.recorded.insert(block);
                }
            }
        }
        for block in reported.iter().filter(|block| !this.recorded.contains(block)) {
            if this.damaged.len() >= REPORTED_MAX {
                break;
            }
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
