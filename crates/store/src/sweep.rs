//! A walk over every volume in bounded steps, holding nothing in between but a key.
//!
//! It serves the scrub, which reads everything to find damage before a client does, and the
//! cleaning of segments. Blobs do not say whose they are, so the way to empty a segment is to look
//! for the extents that point into it. One walk serves any number of segments, and finds their
//! extents in file order, so that what is moved also ends up together.

use bytes::Bytes;
use emberfs_types::Damage;

use crate::extent::Extent;
use crate::key::{self, Key, Table};
use crate::{Address, Rows, View};

/// The least that a row counts for, so that a step that loads nothing is bounded too.
const ROW_COST: usize = 64;

/// How far a walk has got.
#[derive(Clone, Debug, Default)]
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
        self.step(view, budget, |step, key, value| {
            if key::is_extent(key) {
                step.load(view, key, &Extent::parse(key, value)?.1)?;
            }
            Ok(None)
        })
    }

    /// Looks through about `budget` bytes more for extents whose blobs are `leaving`.
    pub fn gather(
        &mut self,
        view: &impl View,
        budget: usize,
        leaving: impl Fn(Address) -> bool,
    ) -> Step {
        self.step(view, budget, |step, key, value| {
            if !key::is_extent(key) {
                return Ok(Some(key::table(key::volume_of(key)?, Table::Extents)));
            }
            let (_, extent) = Extent::parse(key, value)?;
            if extent.address().is_some_and(&leaving)
                && let Some(bytes) = step.load(view, key, &extent)?
            {
                step.moves.push(Move { key: key.into(), value: value.to_vec(), bytes });
            }
            Ok(None)
        })
    }

    /// Shows rows to `visit`, which may end the step by naming a later key to go on from.
    fn step(
        &mut self,
        view: &impl View,
        budget: usize,
        mut visit: impl FnMut(&mut Step, &[u8], &[u8]) -> Result<Option<Key>, Damage>,
    ) -> Step {
        let start = self.next.take().unwrap_or_else(|| key::VOLUMES.start.into());
        let mut rows = view.scan(&start[..]..key::VOLUMES.end);
        let mut step = Step::default();
        let mut walk = || {
            while let Some((key, value)) = rows.next()? {
                step.bytes += ROW_COST.max(value.len());
                let skip = visit(&mut step, key, value)?;
                if skip.is_some() || step.bytes >= budget {
                    return Ok(Some(skip.unwrap_or_default().max(key::following(key))));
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
    fn load(
        &mut self,
        view: &impl View,
        key: &[u8],
        extent: &Extent,
    ) -> Result<Option<Bytes>, Damage> {
        let bytes = extent.bytes(view);
        match &bytes {
            Some(bytes) => self.bytes += bytes.len(),
            None => self.damage.push(Damage::File(key::volume_of(key)?, key::inode_of(key)?)),
        }
        Ok(bytes)
    }
}
