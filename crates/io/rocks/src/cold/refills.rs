//! Has the contents of packs that are gone for good repaired from other copies.
//!
//! That applies to the packs of a [lost](super::ShelfState::Lost) disk, and to those that a working disk
//! says that it lacks. Their blocks are reported as damaged a few thousand at a time, as fast as they are
//! repaired. Reads and exports still find them unavailable, so no other copy inherits the damage.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use emberfs_store::{Medium, PackId, Refill, ShelfId};
use emberfs_types::{Damage, StoreEvent, VolumeId};

use crate::lock;
use crate::maintenance::succeeded;
use crate::service::Shared;

/// About how many blocks are reported at a time.
const BLOCKS: usize = 4096;
/// The most steps of one copy's search in a tick.
const STEPS_MAX: usize = 4;
/// If nothing is repaired for this long, the blocks are passed over until the search comes round again.
const STALL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Refills(BTreeMap<VolumeId, Progress>);

struct Progress {
    search: Refill,
    /// The bytes that are gone, and when that figure last changed or blocks were reported.
    left: (u64, Instant),
    /// What will be left once the blocks that have been reported are repaired.
    goal: u64,
}

impl Refills {
    pub fn tick(&mut self, shared: &Shared, is_any_bare: bool) {
        let gone = if is_any_bare { gone(shared) } else { BTreeMap::new() };
        self.0.retain(|volume, _| gone.contains_key(volume));
        for (volume, (packs, left)) in gone {
            let search = Refill::new(volume);
            let new = Progress { search, left: (left, Instant::now()), goal: left };
            if let Err(damage) =
                self.0.entry(volume).or_insert(new).advance(shared, volume, &packs, left)
            {
                shared.report(StoreEvent::Damaged(damage));
            }
        }
    }

    /// Drops the rows of dead packs that no disk will ever be asked to delete.
    pub fn forget_emptied_packs(shared: &Shared) {
        let lost = [lock(&shared.cold.homes).lost(), vec![ShelfId::UNKNOWN]].concat();
        if shared.medium.packs().has_dead_on(&lost) {
            let forget = |&id| lock(&shared.writer).forget_dead_packs(id);
            let retired = shared.medium.retire_dead_packs();
            succeeded(shared, retired.and_then(|()| lost.iter().try_for_each(forget)));
        }
    }
}

impl Progress {
    fn advance(
        &mut self,
        shared: &Shared,
        volume: VolumeId,
        packs: &BTreeSet<PackId>,
        left: u64,
    ) -> Result<(), Damage> {
        if left != self.left.0 {
            self.left = (left, Instant::now());
        }
        if left > self.goal && self.left.1.elapsed() < STALL {
            return Ok(());
        }
        let mut blocks = Vec::new();
        for _ in 0..STEPS_MAX {
            if blocks.len() < BLOCKS && !self.search.has_ended() {
                blocks.extend(self.search.step(&shared.disk.snapshot(), packs)?);
            }
        }
        if self.search.has_ended() {
            self.search = Refill::new(volume);
        }
        self.goal = left.saturating_sub(blocks.iter().map(|block| block.end - block.start).sum());
        self.left.1 = Instant::now();
        for block in blocks {
            shared.report(StoreEvent::Damaged(Damage::Block(volume, block)));
        }
        Ok(())
    }
}

/// For each copy, the packs that are gone, and their live bytes.
fn gone(shared: &Shared) -> BTreeMap<VolumeId, (BTreeSet<PackId>, u64)> {
    let (packs, lost) = (shared.medium.packs(), lock(&shared.cold.homes).lost());
    let mut gone = BTreeMap::<_, (BTreeSet<_>, u64)>::new();
    for pack in
        packs.unreachable().into_iter().filter(|it| lost.contains(&it.shelf)).chain(packs.missing())
    {
        let (ids, live) = gone.entry(pack.name.volume).or_default();
        if ids.insert(pack.name.id) {
            *live += pack.live;
        }
    }
    gone
}
