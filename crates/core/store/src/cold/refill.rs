//! Requests the contents of permanently lost packs from other copies.
//!
//! That applies to the packs of a disk that the operator has declared lost, and to those that a working
//! disk says that it lacks. Their blocks are reported as damaged a few thousand at a time, as fast as they
//! are repaired. A repair puts the same bytes in a segment, and erases nothing. So a copy keeps its vote,
//! its log and its hot contents throughout, and loses nothing if the packs were not gone after all.
//!
//! Meanwhile reads and exports find those bytes unavailable, so that no other copy inherits a terabyte of
//! damage. What is left once every block has been asked for is *given up*, and reads as damaged. Otherwise
//! a volume's last copy could never export what it still has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use emberfs_types::{Block, Damage, Instant, VolumeId};

use crate::extent::Extent;
use crate::key::{self, Key};
use crate::{Address, Medium, PackId, ShelfId, Tiered, View};

/// About how many blocks are reported at a time.
const BLOCKS: usize = 4096;
/// The most steps of one copy's search in a tick.
const STEPS_MAX: usize = 4;
/// If nothing is repaired for this long, the blocks are passed over until the search comes round again.
const STALL: Duration = Duration::from_secs(2);

/// The refills that are under way.
#[derive(Default)]
pub struct Refills(BTreeMap<VolumeId, Refill>);

struct Refill {
    /// The extents that this round has yet to search.
    keys: Range<Key>,
    /// The bytes that are gone, and when that figure last changed or blocks were reported.
    left: (u64, Instant),
    /// What will be left once the blocks that have been reported are repaired, if any have.
    goal: Option<u64>,
    has_given_up: bool,
}

impl Refills {
    /// Returns the damage to report now. It reads only the index, and a bounded part of that.
    pub fn tick<M: Medium>(
        &mut self,
        medium: &Tiered<M>,
        lost: &[ShelfId],
        now: Instant,
    ) -> Vec<Damage> {
        let mut gone = BTreeMap::<_, (BTreeSet<_>, u64)>::new();
        for pack in medium.packs().gone(lost) {
            let (packs, left) = gone.entry(pack.name.volume).or_default();
            packs.insert(pack.name.id);
            *left += pack.live;
        }
        self.0.retain(|volume, _| gone.contains_key(volume));
        let (mut damage, mut given_up) = (Vec::new(), BTreeSet::new());
        for (volume, (packs, left)) in gone {
            let new = Refill {
                keys: extents(volume),
                left: (left, now),
                goal: None,
                has_given_up: false,
            };
            let refill = self.0.entry(volume).or_insert(new);
            if refill.wants_more(left, now) {
                match refill.search(&medium.snapshot(), volume, &packs) {
                    Ok(blocks) => damage.extend(blocks.iter().map(|it| Damage::Block(volume, *it))),
                    Err(other) => damage.push(other),
                }
            }
            given_up.extend(packs.into_iter().filter(|_| refill.has_given_up));
        }
        medium.packs().set_given_up(given_up);
        damage
    }
}

impl Refill {
    /// Whether the last blocks have been repaired, or have been waited for long enough.
    fn wants_more(&mut self, left: u64, now: Instant) -> bool {
        let is_repaired = self.goal.is_some_and(|goal| left <= goal);
        let has_changed = std::mem::replace(&mut self.left.0, left) != left;
        let wants_more =
            self.goal.is_none() || is_repaired || !has_changed && now - self.left.1 >= STALL;
        self.has_given_up &= !is_repaired;
        if has_changed || wants_more {
            self.left.1 = now;
        }
        wants_more
    }

    fn search(
        &mut self,
        view: &impl View,
        volume: VolumeId,
        gone: &BTreeSet<PackId>,
    ) -> Result<Vec<Block>, Damage> {
        if self.keys.is_empty() {
            (self.keys, self.has_given_up) = (extents(volume), true);
        }
        let mut blocks = Vec::new();
        for _ in 0..STEPS_MAX {
            if blocks.len() >= BLOCKS || self.keys.is_empty() {
                break;
            }
            key::visit_some(view, &mut self.keys, |key, value| {
                let (Range { start, end }, extent) = Extent::parse(key, value)?;
                if extent.address().and_then(Address::pack).is_some_and(|it| gone.contains(&it)) {
                    blocks.push(Block { inode: key::inode_of(key)?, start, end });
                }
                Ok(())
            })?;
        }
        let bytes: u64 = blocks.iter().map(|block| block.end - block.start).sum();
        self.goal = (bytes > 0).then(|| self.left.0.saturating_sub(bytes));
        Ok(blocks)
    }
}

fn extents(volume: VolumeId) -> Range<Key> {
    let [.., extents] = key::tables(volume);
    extents
}
