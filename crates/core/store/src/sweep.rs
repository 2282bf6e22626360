//! Reads the store in bounded steps, without holding a view between them.
//!
//! The background scrub walks every volume, to find damage before a client does. The segment
//! cleaner visits only the files that wrote to one segment, to find the extents that still point
//! into it.

use bytes::Bytes;
use emberfs_types::Damage;
use serde::{Deserialize, Serialize};

use crate::extent::Extent;
use crate::key::{self, Key};
use crate::{Address, Owner, Rows, View};

/// The minimum cost of a row, which bounds a step even if it loads no blobs.
const ROW_COST: usize = 64;
/// The cost of seeking to the first row of a range.
const SEEK_COST: usize = 1024;

/// How far a walk has got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sweep {
    next: Option<Key>,
}

/// What one step of a walk found.
#[derive(Default)]
pub struct Step {
    /// The bytes that were read, roughly.
    pub bytes: usize,
    /// What is damaged.
    pub damage: Vec<Damage>,
    /// What should be given to [`Writer::relocate`](crate::Writer::relocate).
    pub moves: Vec<Move>,
    /// Whether the walk has ended. The next step starts another.
    pub ended: bool,
}

/// An extent's row as it was found, and its checked bytes.
pub struct Move {
    pub(crate) key: Key,
    pub(crate) value: Vec<u8>,
    pub(crate) bytes: Bytes,
}

impl Move {
    /// How many bytes there are to move.
    pub fn bytes(&self) -> u64 {
        self.bytes.len() as u64
    }
}

impl Sweep {
    /// Checks about `budget` bytes more.
    pub fn scrub(&mut self, view: &impl View, budget: usize) -> Step {
        let start = self.next.take().unwrap_or_else(|| key::VOLUMES.start.into());
        let mut rows = view.scan(&start[..]..key::VOLUMES.end);
        let mut step = Step::default();
        let mut walk = || {
            while let Some((key, value)) = rows.next()? {
                step.bytes += ROW_COST.max(value.len());
                if key::is_extent(key) {
                    step.load(view, key, &Extent::parse(key, value)?.1)?;
                }
                if step.bytes >= budget {
                    return Ok(Some(key::following(key)));
                }
            }
            Ok(None)
        };
        match walk() {
            Ok(next) => self.next = next,
            Err(damage) => step.damage.push(damage),
        }
        step.damage.dedup();
        step.ended = self.next.is_none();
        step
    }
}

impl Step {
    /// Consumes `owners` until about `budget` bytes have been read, and collects those of their
    /// extents whose blobs are `leaving`.
    pub fn gather(
        view: &impl View,
        owners: &mut impl Iterator<Item = Owner>,
        budget: usize,
        leaving: impl Fn(Address) -> bool,
    ) -> Self {
        let mut step = Self::default();
        while step.bytes < budget && !step.ended {
            match owners.next().map(|owner| step.gather_one(view, owner, &leaving)) {
                Some(searched) => step.damage.extend(searched.err()),
                None => step.ended = true,
            }
        }
        step.damage.dedup();
        // Bytes that were written twice have two owners, and must be moved only once.
        step.moves.sort_by(|a, b| a.key.cmp(&b.key));
        step.moves.dedup_by(|a, b| a.key == b.key);
        step
    }

    fn gather_one(
        &mut self,
        view: &impl View,
        Owner { volume, inode, offset, len }: Owner,
        leaving: impl Fn(Address) -> bool,
    ) -> Result<(), Damage> {
        let after = |end| key::following(&key::extent(volume, inode, end));
        let keys = after(offset)..after(offset + u64::from(len));
        let mut rows = view.scan(key::borrow(&keys));
        self.bytes += SEEK_COST;
        while let Some((key, value)) = rows.next()? {
            self.bytes += ROW_COST;
            let (_, extent) = Extent::parse(key, value)?;
            if extent.address().is_some_and(&leaving)
                && let Some(bytes) = self.load(view, key, &extent)?
            {
                self.moves.push(Move { key: key.into(), value: value.to_vec(), bytes });
            }
        }
        Ok(())
    }

    fn load(
        &mut self,
        view: &impl View,
        key: &[u8],
        extent: &Extent,
    ) -> Result<Option<Bytes>, Damage> {
        let (volume, inode) = (key::volume_of(key)?, key::inode_of(key)?);
        // The lap checks packs, in the order in which they lie on their disks.
        if extent.cold_read().is_some() {
            return Ok(None);
        }
        let mut runs = extent.runs(view, key::end_of(key)? - extent.len()).unwrap_or_default();
        self.bytes += extent.len() as usize;
        let damaged = runs.iter().filter(|run| run.is_damaged());
        self.damage.extend(damaged.map(|run| Damage::Block(volume, run.block(inode))));
        Ok(runs.pop().filter(|run| runs.is_empty() && !run.is_damaged()).map(|run| run.bytes))
    }
}
