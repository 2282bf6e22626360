//! Joins the volumes into one namespace, from the cached map alone.

use std::collections::BTreeMap;

use emberfs_types::{Call, Errno, FileId, InodeId, Name, Op, Placement, VolumeId};

/// The map as this node has heard it.
#[derive(Default)]
pub(crate) struct Namespace {
    placements: BTreeMap<VolumeId, Placement>,
    junctions: BTreeMap<FileId, BTreeMap<Name, VolumeId>>,
}

impl Namespace {
    pub fn learn(&mut self, placement: &Placement) {
        if self.placement(placement.volume).is_some_and(|known| known.epoch > placement.epoch) {
            return;
        }
        if let Some((dir, name)) = &placement.junction {
            self.junctions.entry(*dir).or_default().insert(name.clone(), placement.volume);
        }
        self.placements.insert(placement.volume, placement.clone());
    }

    pub fn placement(&self, volume: VolumeId) -> Option<&Placement> {
        self.placements.get(&volume)
    }

    pub fn placements(&self) -> impl Iterator<Item = &Placement> {
        self.placements.values()
    }

    /// Turns a lookup of a junction into a call on the volume beyond it, and refuses to move or
    /// remove one, as the kernel does with a mount point.
    pub fn cross_junction(&self, call: &mut Call) -> Result<(), Errno> {
        let junction = |inode: InodeId, name| {
            self.junctions.get(&FileId { inode, ..call.file })?.get(name).copied()
        };
        let dir = call.file.inode;
        match &call.op {
            Op::Lookup(name) => {
                if let Some(volume) = junction(dir, name) {
                    call.file = FileId::root_of(volume);
                    call.op = Op::GetAttr;
                }
                Ok(())
            }
            Op::Remove { name, .. } if junction(dir, name).is_some() => Err(Errno::EBUSY),
            Op::Rename { name, to_dir, to_name, .. }
                if junction(dir, name).or(junction(*to_dir, to_name)).is_some() =>
            {
                Err(Errno::EBUSY)
            }
            _ => Ok(()),
        }
    }
}
