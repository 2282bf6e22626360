//! Snapshots of the shared area, for use by threads outside this crate.

use std::collections::BTreeMap;
use std::sync::Arc;

use emberfs_store::{Medium, VolumeSnapshot};
use emberfs_types::{Damage, StoreEvent, Timestamp, VolumeId};

use crate::service::Shared;
use crate::{Snapshot, Space, expiry};

/// Takes snapshots. One never holds up digestion or the journal, but while it lives the space of
/// files that have been deleted is not given back. So its holder must watch [`Self::space`].
#[derive(Clone)]
pub struct Snapshots(Arc<Shared>);

impl Snapshots {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self(shared)
    }

    /// A volume as it has been digested so far, unless the copy is incomplete.
    pub fn take(&self, volume: VolumeId) -> Result<Option<VolumeSnapshot<Snapshot>>, Damage> {
        VolumeSnapshot::open(self.0.medium.snapshot(), volume)
    }

    /// Has damage repaired that was met in a snapshot.
    pub fn report(&self, damage: Damage) {
        self.0.report(StoreEvent::Damaged(damage));
    }

    /// For each copy, the time of its last erasure whose contents no segment, table or pack still has.
    /// This visits every pack's row.
    pub fn erased_through(&self) -> BTreeMap<VolumeId, Timestamp> {
        expiry::erased_through(&self.0)
    }

    /// How full the disk was a moment ago.
    pub fn space(&self) -> Space {
        self.0.space()
    }
}
