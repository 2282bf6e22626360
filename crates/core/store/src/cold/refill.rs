//! Finds the extents of packs that are gone for good, so that they can be repaired from other copies.
//!
//! A repair puts the same bytes in a segment, and erases nothing. So a copy keeps its vote, its log and
//! its hot contents throughout, and loses nothing if the packs were not gone after all.

use std::collections::BTreeSet;
use std::ops::Range;

use emberfs_types::{Block, Damage, VolumeId};

use crate::extent::Extent;
use crate::key::{self, Key};
use crate::{Address, PackId, View};

/// How far the search of one copy has come.
pub struct Refill(Range<Key>);

impl Refill {
    /// Starts at the volume's first file.
    pub fn new(volume: VolumeId) -> Self {
        let [.., extents] = key::tables(volume);
        Self(extents)
    }

    /// Whether every extent has been looked at.
    pub fn has_ended(&self) -> bool {
        self.0.is_empty()
    }

    /// Reads some more rows, and returns the blocks among them that lie in these packs.
    pub fn step(
        &mut self,
        view: &impl View,
        gone: &BTreeSet<PackId>,
    ) -> Result<Vec<Block>, Damage> {
        let mut blocks = Vec::new();
        key::visit_some(view, &mut self.0, |key, value| {
            let (Range { start, end }, extent) = Extent::parse(key, value)?;
            if extent.address().and_then(Address::pack).is_some_and(|pack| gone.contains(&pack)) {
                blocks.push(Block { inode: key::inode_of(key)?, start, end });
            }
            Ok(())
        })?;
        Ok(blocks)
    }
}
