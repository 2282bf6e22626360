//! The writer's changes to the rows of packs. None of them touches a slow disk.

use std::ops::DerefMut;
use std::sync::Arc;

use emberfs_types::Timestamp;

use crate::extent::Extent;
use crate::key::{self, Key};
use crate::{
    Batch, Fault, Medium, Pack, PackId, PackName, RepackError, ShelfId, Tiered, View, Writer,
};

/// An extent's row as a repack found it, and the row that says where its bytes are now.
pub struct Switch {
    pub key: Key,
    pub old: Vec<u8>,
    pub new: Vec<u8>,
}

impl<M: Medium> Writer<Tiered<M>> {
    /// Records a pack that comes whole from another node, and keeps it until [`Self::release`]. Returns
    /// false, and does nothing, if a pack with that id is in use, or has been released.
    ///
    /// Call it without a hash, and make that durable, before the file is created. Call it again with the
    /// hash once the file is durable and verified. Only then does [`Batch::refer`] accept the pack.
    pub fn hold(&mut self, pack: Pack) -> Result<bool, Fault> {
        let known = self.medium().packs().get(pack.name.id);
        let is_allowed = match pack.hash {
            None => known.is_none_or(|it| it.is_held && it.live == 0),
            Some(_) => {
                known.is_some_and(|it| it.is_held && (it.name, it.shelf) == (pack.name, pack.shelf))
            }
        };
        if !is_allowed {
            return Ok(false);
        }
        let live = known.map_or(0, |known| known.live);
        self.put_packs([Pack { live, is_held: true, ..pack }], None).map(|()| true)
    }

    /// Ends a hold. The pack is deleted once no extent points to it.
    pub fn release(&mut self, id: PackId) -> Result<(), Fault> {
        let released = self.medium().packs().get(id).map(|pack| Pack { is_held: false, ..pack });
        self.put_packs(released, None)
    }

    /// Gives the date `to` to the packs that claim to be younger than `now`, since a clock was ahead.
    pub fn backdate_packs(&mut self, now: Timestamp, to: Timestamp) -> Result<(), Fault> {
        let ahead = self.medium().packs().matching(|pack| pack.written > now);
        self.put_packs(ahead.into_iter().map(|pack| Pack { written: to, ..pack }), None)
    }

    /// Looks among a disk's strays for the packs whose rows were lost, and records where they are.
    pub fn adopt(&mut self, disk: ShelfId, strays: &[(PackName, u64)]) -> Result<(), Fault> {
        let found =
            |&(name, len): &(PackName, u64)| {
                let pack = self.medium().packs().get(name.id)?;
                (pack.shelf == ShelfId::UNKNOWN && pack.name == name && pack.live > 0)
                    .then_some(Pack { shelf: disk, len, ..pack })
            };
        self.put_packs(strays.iter().filter_map(found).collect::<Vec<_>>(), None)
    }

    /// Drops the rows of the dead packs of a disk that will never return.
    pub fn forget_dead_packs(&mut self, lost: ShelfId) -> Result<(), Fault> {
        self.forget(&self.medium().packs().deletable(lost))
    }

    pub(super) fn put_packs(
        &mut self,
        packs: impl IntoIterator<Item = Pack>,
        repack: Option<&Arc<()>>,
    ) -> Result<(), Fault> {
        let mut packs = packs.into_iter().peekable();
        if packs.peek().is_some() {
            self.unless_broken(|this| {
                let mut batch = this.medium().pack_batch();
                batch.repack = repack.map(Arc::downgrade).unwrap_or_default();
                packs.for_each(|pack| batch.put_pack(pack));
                batch.commit()
            })?;
            self.note_labelled();
        }
        Ok(())
    }

    /// Points extents to their new places, but for those that have changed since they were found.
    /// Returns false, and does nothing, if their pack can no longer be reached.
    pub(super) fn switch(&mut self, switches: &[Switch]) -> Result<bool, Fault> {
        self.unless_broken(|this| {
            let (view, mut batch) = (this.medium().view(), this.medium().batch());
            for Switch { key, old, new } in switches {
                if view.get(key, |now| now == old)? == Some(true) {
                    let ((_, from), (_, to)) = (Extent::parse(key, old)?, Extent::parse(key, new)?);
                    if to.address().is_some_and(|address| !batch.refer(address, to.len() as u32)) {
                        return Ok(false);
                    }
                    from.free(&mut batch, from.len());
                    batch.put(key, new);
                }
            }
            batch.commit().map(|()| true)
        })
    }

    fn forget(&mut self, packs: &[PackName]) -> Result<(), Fault> {
        if packs.is_empty() {
            return Ok(());
        }
        self.unless_broken(|this| {
            let mut batch = this.medium().batch();
            for pack in packs {
                batch.delete(&key::pack(pack.id));
            }
            batch.commit()?;
            this.medium().packs().forget(packs);
            Ok(())
        })
    }
}

impl<M: Medium> Tiered<M> {
    /// Deletes those of a disk's [retired](Self::retire_dead_packs) packs that no snapshot can reach. Only
    /// one thread may do so for each disk. `writer` is asked for once the slow disk has done its part.
    pub fn delete_retired_packs<W: DerefMut<Target = Writer<Self>>>(
        &self,
        disk: ShelfId,
        writer: impl FnOnce() -> W,
    ) -> Result<(), RepackError> {
        let mut packs = self.packs().deletable(disk);
        if packs.is_empty() {
            return Ok(());
        }
        let (disk, mut failure) = (self.packs().shelf(disk)?, None);
        packs.retain(|&pack| disk.remove(pack).inspect_err(|&it| failure = Some(it)).is_ok());
        writer().forget(&packs)?;
        failure.map_or(Ok(()), |error| Err(error.into()))
    }
}
