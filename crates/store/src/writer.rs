//! The one thing that changes the shared area.
//!
//! Every batch carries the copy's [`StoredCopy`] as it is after that batch, and batches become
//! durable in order. So whatever a crash leaves, the copy says truly what it holds (R4, R14).
//!
//! A job that meets [`Fault::Full`] may be given again. After [`Damage::Store`] nothing more is
//! written.

use std::collections::BTreeMap;

use emberfs_types::{
    Chunk, Damage, Index, InodeId, Position, Record, StoreEvent, StoredCopy, VolumeId,
};

use crate::chunk::Body;
use crate::digest::Digest;
use crate::extent::Extent;
use crate::{Batch, Fault, Medium, Move, Reader, Rows, View, import, key};

/// The version of the layout of rows, and of chunks.
pub const FORMAT: u32 = 1;

/// Keeps an import's batches small even when every item removes a great deal.
const ITEMS_PER_BATCH: usize = 256;

/// Why a shared area cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// Another version of emberfs wrote it.
    #[error(
        "the shared area has format {0}, but this version of emberfs knows only format {FORMAT}"
    )]
    Format(u32),
    /// It cannot be read.
    #[error(transparent)]
    Damaged(#[from] Damage),
}

/// Digests and imports.
pub struct Writer<M> {
    medium: M,
    copies: BTreeMap<VolumeId, StoredCopy>,
    /// For each import under way, the checksum of its last chunk.
    imports: BTreeMap<VolumeId, u32>,
    /// Whether the medium says what format it has. It is told with the first batch, so that opening
    /// needs no room.
    labelled: bool,
    broken: bool,
}

impl<M: Medium> Writer<M> {
    /// Takes charge of a medium, which may be empty.
    pub fn open(medium: M) -> Result<Self, OpenError> {
        let mut copies = BTreeMap::new();
        let view = medium.view();
        let format = view.get(key::FORMAT, |value| key::decode(value))?.transpose()?;
        if let Some(format) = format.filter(|&format| format != FORMAT) {
            return Err(OpenError::Format(format));
        }
        let mut rows = view.scan(key::COPIES);
        while let Some((key, value)) = rows.next()? {
            copies.insert(key::volume_of(key)?, key::decode(value)?);
        }
        drop(rows);
        drop(view);
        let labelled = format.is_some();
        Ok(Self { medium, copies, imports: BTreeMap::new(), labelled, broken: false })
    }

    /// A reader of the same medium.
    pub fn reader(&self) -> Reader<M> {
        Reader::new(self.medium.clone())
    }

    /// What is held of each volume.
    pub fn stored(&self) -> BTreeMap<VolumeId, StoredCopy> {
        self.copies.clone()
    }

    /// The positions that are durable once the medium has next been made so.
    pub fn digested(&self) -> Vec<(VolumeId, Position)> {
        self.copies.iter().map(|(&volume, copy)| (volume, copy.digested)).collect()
    }

    /// Folds in committed records. Any that are digested already are skipped.
    pub fn digest(&mut self, volume: VolumeId, records: &[Record]) -> Result<StoreEvent, Fault> {
        self.unless_broken(|this| {
            let mut copy = this.copy(volume);
            assert!(copy.incomplete.is_none(), "digesting into incomplete volume {volume}");
            let mut digest = Digest::new(volume);
            let known = copy.digested.index;
            for record in records.iter().skip_while(|record| record.position.index <= known) {
                let expected = copy.digested.index.next();
                assert_eq!(record.position.index, expected, "a gap in volume {volume}");
                digest.fold(record);
                copy.digested = record.position;
            }
            let medium = this.medium.clone();
            let mut batch = medium.batch();
            digest.apply(&medium.view(), &mut batch)?;
            this.commit(batch, volume, copy)?;
            Ok(StoreEvent::Digested(volume, copy.digested))
        })
    }

    /// Applies a chunk. The last must be made durable before its event is passed on.
    pub fn import(&mut self, volume: VolumeId, chunk: &Chunk) -> Result<StoreEvent, Fault> {
        self.unless_broken(|this| {
            let opened = Body::open(chunk).filter(|(body, _)| this.fits(volume, body));
            let Some((body, checksum)) = opened else {
                this.imports.remove(&volume);
                return Ok(StoreEvent::ImportFailed(volume, this.copy(volume)));
            };

            let medium = this.medium.clone();
            let mut copy =
                StoredCopy { incomplete: Some(body.snapshot.index), ..this.copy(volume) };
            for items in body.items.chunks(ITEMS_PER_BATCH) {
                let (view, mut batch) = (medium.view(), medium.batch());
                for item in items {
                    import::item(&view, &mut batch, volume, item)?;
                }
                this.commit(batch, volume, copy)?;
            }

            let mut batch = medium.batch();
            if let Some(notes) = &body.notes {
                import::notes(&medium.view(), &mut batch, volume, notes)?;
            }
            if body.last {
                copy = StoredCopy { digested: body.snapshot, incomplete: None };
            }
            this.commit(batch, volume, copy)?;
            if body.last {
                this.imports.remove(&volume);
            } else {
                this.imports.insert(volume, checksum);
            }
            Ok(StoreEvent::Imported(volume, copy))
        })
    }

    /// Does a [`StoreJob::Erase`](emberfs_types::StoreJob::Erase).
    pub fn erase(
        &mut self,
        volume: VolumeId,
        held: Index,
        first: InodeId,
    ) -> Result<StoreEvent, Fault> {
        self.unless_broken(|this| {
            let medium = this.medium.clone();
            let mut batch = medium.batch();
            let next = import::erase(&medium.view(), &mut batch, volume, first, ITEMS_PER_BATCH)?;
            this.commit(
                batch,
                volume,
                StoredCopy { incomplete: Some(held), ..StoredCopy::default() },
            )?;
            this.imports.remove(&volume);
            Ok(StoreEvent::Erased(volume, next))
        })
    }

    /// Stores extents afresh, so that their old blobs can go. One that has changed since it was
    /// found is left where it is.
    pub fn relocate(&mut self, moves: &[Move]) -> Result<(), Fault> {
        self.unless_broken(|this| {
            let (view, mut batch) = (this.medium.view(), this.medium.batch());
            for Move { key, value, bytes } in moves {
                if view.get(key, |now| now == value)? == Some(true) {
                    let (_, extent) = Extent::parse(key, value)?;
                    extent.free(&mut batch, bytes.len() as u64);
                    Extent::put(&mut batch, key, extent.stamp, bytes);
                }
            }
            batch.commit()
        })
    }

    fn copy(&self, volume: VolumeId) -> StoredCopy {
        self.copies.get(&volume).copied().unwrap_or_default()
    }

    /// Whether the chunk comes next, and its import would leave the copy equal to the snapshot: the
    /// copy must have all that the export leaves out, and nothing that the snapshot lacks.
    fn fits(&self, volume: VolumeId, body: &Body) -> bool {
        let copy = self.copy(volume);
        let newest: Index = copy.digested.index.max(copy.incomplete.unwrap_or_default());
        body.volume == volume
            && body.since <= copy.digested.index
            && body.snapshot.index >= newest
            && body.follows.is_none_or(|previous| self.imports.get(&volume) == Some(&previous))
    }

    fn commit(
        &mut self,
        mut batch: impl Batch,
        volume: VolumeId,
        copy: StoredCopy,
    ) -> Result<(), Fault> {
        if !self.labelled {
            batch.put(key::FORMAT, &key::encode(&FORMAT));
        }
        batch.put(&key::copy(volume), &key::encode(&copy));
        batch.commit()?;
        self.labelled = true;
        self.copies.insert(volume, copy);
        Ok(())
    }

    fn unless_broken<T>(
        &mut self,
        job: impl FnOnce(&mut Self) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let done = if self.broken { Err(Damage::Store.into()) } else { job(self) };
        self.broken = matches!(done, Err(Fault::Damaged(_)));
        done
    }
}
