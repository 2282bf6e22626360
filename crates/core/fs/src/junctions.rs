//! The mount points inside a volume, and the directories that they pin.

use std::collections::BTreeMap;

use emberfs_types::{InodeId, Junction, VolumeId};

#[derive(Debug, Default)]
pub(crate) struct Junctions {
    records: BTreeMap<VolumeId, Junction>,
    /// How many mount points lie below each pinned directory.
    pins: BTreeMap<InodeId, usize>,
}

impl Junctions {
    pub const fn records(&self) -> &BTreeMap<VolumeId, Junction> {
        &self.records
    }

    pub fn is_pinned(&self, dir: InodeId) -> bool {
        self.pins.contains_key(&dir)
    }

    pub fn put(&mut self, volume: VolumeId, junction: Junction) {
        self.remove(volume);
        for &dir in &junction.above {
            *self.pins.entry(dir).or_default() += 1;
        }
        self.records.insert(volume, junction);
    }

    pub fn remove(&mut self, volume: VolumeId) {
        for dir in self.records.remove(&volume).into_iter().flat_map(|it| it.above) {
            let count = self.pins.get_mut(&dir).expect("the record has been counted");
            *count -= 1;
            if *count == 0 {
                self.pins.remove(&dir);
            }
        }
    }
}
