//! Chooses the disk for a copy's new packs.
//!
//! A copy keeps to one disk, so that a dead disk costs few copies. But its contents would fill the node's
//! own disk if they could not age, and that would cost every copy. So it may spill over to another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use emberfs_store::{Shelf, ShelfId};
use emberfs_types::VolumeId;

use super::{ShelfState, watch};
use crate::lock;
use crate::service::Shared;

/// How long a disk is avoided after it has failed to write a pack.
const AVOID_FOR: Duration = Duration::from_mins(10);

#[derive(Default)]
pub struct Homes {
    states: BTreeMap<ShelfId, ShelfState>,
    /// The last choice for each copy, which may have no packs there yet.
    chosen: BTreeMap<VolumeId, ShelfId>,
    failed: BTreeMap<ShelfId, Instant>,
}

impl Homes {
    pub fn state(&self, id: ShelfId) -> ShelfState {
        self.states.get(&id).copied().unwrap_or_default()
    }

    pub fn set_state(&mut self, id: ShelfId, state: ShelfState) {
        self.states.insert(id, state);
    }

    pub fn lost(&self) -> Vec<ShelfId> {
        self.states.keys().copied().filter(|&id| self.state(id) == ShelfState::Lost).collect()
    }

    pub fn note_failure(&mut self, id: ShelfId) {
        self.failed.insert(id, Instant::now());
    }

    /// Whether a disk may be given contents that it does not have already.
    pub fn takes_more(&self, disk: &dyn Shelf) -> bool {
        disk.is_available()
            && self.state(disk.id()) == ShelfState::Active
            && disk.space().room() > 0
    }
}

/// The disk for a copy's next packs, if there is one.
pub fn choose(shared: &Shared, volume: VolumeId) -> Option<ShelfId> {
    let (packs, is_urgent) = (shared.medium.packs(), watch::is_urgent(shared));
    let (disks, mut own) = (packs.shelves(), BTreeMap::<ShelfId, u64>::new());
    let mut homes = lock(&shared.cold.homes);
    let mut copies: BTreeSet<_> = homes.chosen.iter().map(|(&copy, &id)| (id, copy)).collect();
    for pack in packs.all().iter().filter(|pack| pack.live > 0 || pack.is_held) {
        copies.insert((pack.shelf, pack.name.volume));
        if pack.name.volume == volume {
            *own.entry(pack.shelf).or_default() += pack.live;
        }
    }
    let may_return = |id: &ShelfId| {
        homes.state(*id) == ShelfState::Active
            && !disks.iter().any(|disk| disk.id() == *id && disk.is_available())
    };
    let waits = !is_urgent && !own.is_empty() && own.keys().all(may_return);
    let best =
        disks.iter().filter(|disk| !waits && homes.takes_more(&***disk)).max_by_key(|disk| {
            let id = disk.id();
            let is_sound = homes.failed.get(&id).is_none_or(|at| at.elapsed() > AVOID_FOR);
            let sharers = copies.iter().filter(|(other, _)| *other == id).count() as u64;
            let was_chosen = homes.chosen.get(&volume) == Some(&id);
            (is_sound, own.get(&id), was_chosen, disk.space().free / (sharers + 1))
        })?;
    homes.chosen.insert(volume, best.id());
    Some(best.id())
}
