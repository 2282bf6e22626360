//! The only writer of the shared area.
//!
//! Every batch includes the copy's updated [`StoredCopy`], and batches become durable in order. So
//! after any crash, the `StoredCopy` describes exactly what the copy holds (R4, R14).
//!
//! A job that fails with [`Fault::Full`] may be retried. After [`Damage::Store`], nothing more is
//! written.

use std::collections::BTreeMap;
use std::sync::Arc;

use emberfs_types::{
    Block, Chunk, Damage, Index, InodeId, Lack, Patch, Position, Record, Staged, StoreEvent,
    StoredCopy, Supply, VolumeId,
};

use crate::backfill::{self, Cursor};
use crate::changes::{self, Recorder};
use crate::chunk::Body;
use crate::digest::Digest;
use crate::extent::Extent;
use crate::lost::{CopyRow, LostRows};
use crate::retention::Retention;
use crate::stage::{self, ITEMS_PER_BATCH, StagedRows};
use crate::suspects::{self, Inspection};
use crate::{Batch, Fault, Medium, Move, OwnBytes, Reader, Reread, View, import, key, patch};

/// The version of the layout of rows, and of chunks.
pub const FORMAT: u32 = 5;

/// The same, once the store has had a pack. That takes protocol version 3.
pub const FORMAT_WITH_PACKS: u32 = 6;

/// A step of unstaging costs about as much as a digest, so that other volumes get their turns.
const BATCHES_PER_STEP: usize = 4;

/// Why a shared area cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// Another version of emberfs wrote it.
    #[error(
        "the shared area has format {0}, but this version of emberfs knows only formats {FORMAT} and {FORMAT_WITH_PACKS}"
    )]
    Format(u32),
    /// It cannot be read.
    #[error(transparent)]
    Damaged(#[from] Damage),
}

/// Digests and imports.
pub struct Writer<M> {
    medium: M,
    copies: BTreeMap<VolumeId, CopyRow>,
    lost: Arc<LostRows>,
    imports: BTreeMap<VolumeId, Import>,
    /// For each copy with staged batches, a lower bound on their numbers. Without it, every step
    /// would scan the tombstones of the steps before it.
    unstaged: BTreeMap<VolumeId, u64>,
    retention: Retention,
    /// For each copy with more suspect blocks than one inspection reads: where the last one began, and
    /// where it stopped.
    inspected: BTreeMap<VolumeId, [Option<Block>; 2]>,
    /// For each thin copy that is being filled in, how far that has come.
    backfills: BTreeMap<VolumeId, Cursor>,
    /// Whether the medium has its format row. The row is written with the first batch, so that
    /// opening needs no free space.
    labelled: bool,
    broken: bool,
}

/// What becomes of a staged batch.
#[derive(Clone, Copy)]
enum Disposal {
    Unpack,
    Discard,
}

/// An import that is under way.
#[derive(Clone, Copy)]
struct Import {
    /// The checksum of its latest chunk.
    checksum: u32,
    staged_batches: u64,
}

impl<M: Medium> Writer<M> {
    /// Opens a medium, which may be empty.
    pub fn open(medium: M) -> Result<Self, OpenError> {
        let view = medium.view();
        let format = view.get(key::FORMAT, |value| key::decode(value))?.transpose()?;
        if let Some(format) = format.filter(|format| ![FORMAT, FORMAT_WITH_PACKS].contains(format))
        {
            return Err(OpenError::Format(format));
        }
        let (mut copies, lost) =
            (CopyRow::read_all(&view, key::COPIES)?, Arc::<LostRows>::default());
        for (&volume, row) in &mut copies {
            row.stored.has_suspect_blocks = suspects::has_any(&view, volume)?;
            lost.set(volume, &row.lost);
        }
        drop(view);
        let labelled = format.is_some();
        let (imports, unstaged, retention, inspected, backfills) = Default::default();
        Ok(Self {
            medium,
            copies,
            lost,
            imports,
            unstaged,
            retention,
            inspected,
            backfills,
            labelled,
            broken: false,
        })
    }

    /// A reader of the same medium.
    pub fn reader(&self) -> Reader<M> {
        Reader::new(self.medium.clone(), Arc::clone(&self.lost))
    }

    /// The state of each volume's copy.
    pub fn stored(&self) -> BTreeMap<VolumeId, StoredCopy> {
        self.copies.iter().map(|(&volume, row)| (volume, row.stored)).collect()
    }

    /// The digested positions, which become durable with the medium's next flush.
    pub fn digested(&self) -> Vec<(VolumeId, Position)> {
        self.copies.iter().map(|(&volume, row)| (volume, row.stored.digested)).collect()
    }

    /// Folds in committed records. Any that are digested already are skipped.
    pub fn digest(&mut self, volume: VolumeId, records: &[Record]) -> Result<StoreEvent, Fault> {
        self.digest_ahead(volume, records, None)
    }

    /// Shortens the exact part of change logs, so that tests can reach its end.
    pub fn set_exact_records(&mut self, records: u64) {
        self.retention.set_exact_records(records);
    }

    /// Sets the room that the change logs of all copies may take while no other copy is behind.
    pub fn set_change_log_bytes(&mut self, bytes: u64) {
        self.retention.set_bytes(bytes);
    }

    /// Does a [`StoreJob::DigestAhead`](emberfs_types::StoreJob::DigestAhead). Without `behind`, it drops
    /// the change log.
    pub fn digest_ahead(
        &mut self,
        volume: VolumeId,
        records: &[Record],
        behind: Option<Index>,
    ) -> Result<StoreEvent, Fault> {
        self.unless_broken(|this| {
            let mut row = this.row(volume);
            assert!(row.stored.is_readable(), "digesting into unreadable volume {volume}");
            assert!(
                !records.last().is_some_and(Record::is_between_fragments),
                "fragments would be lost"
            );
            this.imports.remove(&volume);
            row.stored.resume = None;
            let mut digest = Digest::new(volume);
            let known = row.stored.digested.index;
            let cut = this.retention.cut(volume, this.copies.len(), known, behind);
            let mut log = Recorder::new(cut.logs_after());
            for record in records.iter().skip_while(|record| record.position.index <= known) {
                let expected = row.stored.digested.index.next();
                assert_eq!(record.position.index, expected, "a gap in volume {volume}");
                digest.fold(record, &mut row.lost, &mut log)?;
                row.advance(record.position);
            }
            let medium = this.medium.clone();
            let mut batch = medium.batch();
            digest.apply(&medium.view(), &mut batch)?;
            let digested = row.stored.digested.index;
            cut.apply(&medium.view(), &mut batch, digested)?;
            log.write(&mut batch, volume, digested);
            this.commit(batch, volume, row)?;
            this.retention.note(&cut);
            Ok(StoreEvent::Digested(volume, this.copy(volume).digested))
        })
    }

    /// Stages a chunk. The last must be made durable before its event is passed on.
    pub fn import(&mut self, volume: VolumeId, chunk: &Chunk) -> Result<StoreEvent, Fault> {
        self.import_with(volume, chunk, &OwnBytes::default())
    }

    /// The same, for a copy that may have packs.
    pub fn import_with(
        &mut self,
        volume: VolumeId,
        chunk: &Chunk,
        own: &OwnBytes,
    ) -> Result<StoreEvent, Fault> {
        self.unless_broken(|this| {
            this.backfills.remove(&volume);
            let opened = Body::open(chunk).filter(|(body, _)| this.fits(volume, body));
            let Some((mut body, checksum)) = opened else {
                return Ok(this.refuse_import(volume));
            };
            let Chunk { snapshot, last, .. } = *chunk;
            let mut row = this.row(volume);
            // Only an export from the beginning describes the old extents afresh.
            let kept = if body.since > Index(0) { row.stored.horizon } else { Index(0) };
            row.staged_horizon = row.staged_horizon.max(body.horizon).max(kept);
            row.stored.staged = Some(Staged::Part(snapshot.index));
            if last {
                let (staged, horizon) = (Some(Staged::Whole), row.staged_horizon);
                row.stored = StoredCopy {
                    digested: snapshot,
                    incomplete: None,
                    staged,
                    horizon,
                    ..row.stored
                };
                row.epoch_ends.clone_from(&chunk.epoch_ends);
            }
            let medium = this.medium.clone();
            patch::mend(&medium.view(), own, volume, &mut body.items)?;
            body.drop_older_damage();
            // A thin copy that imports everything again has not told its source what it has.
            let old = this.copy(volume);
            if body.since < old.digested.index && old.horizon > Index(0) {
                body.doubt_all_damage();
            }
            if !chunk.is_loss_accepted && body.endangers(&medium.view())? {
                this.imports.remove(&volume);
                return Ok(StoreEvent::ImportWithheld(volume, this.copy(volume)));
            }
            let mut batch = medium.batch();
            if !body.seeded.refer(&mut batch, volume) {
                return Ok(this.refuse_import(volume));
            }
            if last && body.since == Index(0) {
                // An erasure that was cut short leaves its change log, which may be of another history.
                changes::trim(&medium.view(), &mut batch, volume, Index(0), Index(u64::MAX))?;
            }
            for damage in body.damaged() {
                let Damage::Block(_, block) = damage else { continue };
                suspects::record(&mut batch, volume, &block);
                row.stored.has_suspect_blocks = true;
            }
            let first = match body.follows {
                Some(_) => this.imports[&volume].staged_batches,
                None => row.stored.resume.map_or(0, |point| point.batches),
            };
            let progress = body.progress.filter(|_| !last);
            // All before this chunk is in place, and the copy cannot be read until the rest is too.
            let is_forfeited = row.stored.incomplete == Some(snapshot.index)
                && body.follows.is_some()
                && this.unstaged.get(&volume) == Some(&first)
                && row.lost.is_empty();
            let staged_batches = if is_forfeited && stage::only_adds(&medium.view(), &body)? {
                stage::bypass(&medium.view(), &mut batch, body)?;
                first
            } else {
                StagedRows::pack(&mut batch, body, first)
            };
            row.stored.resume = progress.map(|it| it.point(snapshot, staged_batches));
            this.commit(batch, volume, row)?;
            if last {
                this.imports.remove(&volume);
            } else {
                this.imports.insert(volume, Import { checksum, staged_batches });
            }
            Ok(StoreEvent::Imported(volume, this.copy(volume)))
        })
    }

    /// Ends an import in place of staging its next chunk.
    fn refuse_import(&mut self, volume: VolumeId) -> StoreEvent {
        self.imports.remove(&volume);
        StoreEvent::ImportFailed(volume, self.copy(volume))
    }

    /// Does a [`StoreJob::Unstage`](emberfs_types::StoreJob::Unstage).
    pub fn unstage(&mut self, volume: VolumeId) -> Result<StoreEvent, Fault> {
        self.unless_broken(|this| {
            this.imports.remove(&volume);
            let copy = StoredCopy { resume: None, ..this.copy(volume) };
            let disposal = if copy.staged == Some(Staged::Whole) {
                Disposal::Unpack
            } else {
                Disposal::Discard
            };
            for _ in 0..BATCHES_PER_STEP {
                if !this.take_staged_rows(volume, copy, disposal)? {
                    let medium = this.medium.clone();
                    let mut row = this.row(volume);
                    (row.stored.staged, row.stored.resume) = (None, None);
                    row.staged_horizon = Index(0);
                    this.commit(medium.batch(), volume, row)?;
                    this.unstaged.remove(&volume);
                    break;
                }
            }
            Ok(StoreEvent::Unstaged(volume, this.copy(volume)))
        })
    }

    /// Does a [`StoreJob::Forfeit`](emberfs_types::StoreJob::Forfeit).
    pub fn forfeit(&mut self, volume: VolumeId) -> Result<(), Fault> {
        self.unless_broken(|this| {
            let copy = this.copy(volume);
            if let Some(Staged::Part(index)) = copy.staged
                && this.imports.contains_key(&volume)
            {
                let horizon = copy.horizon.max(this.row(volume).staged_horizon);
                let copy = StoredCopy { incomplete: Some(index), horizon, ..copy };
                while this.take_staged_rows(volume, copy, Disposal::Unpack)? {}
            }
            Ok(())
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
            assert_eq!(
                this.copy(volume).staged,
                None,
                "erasing volume {volume} leaks its staged batches"
            );
            let medium = this.medium.clone();
            let mut batch = medium.batch();
            let next = import::erase(&medium.view(), &mut batch, volume, first, ITEMS_PER_BATCH)?;
            let stored = StoredCopy { incomplete: Some(held), ..StoredCopy::default() };
            // An import that follows describes every row afresh.
            this.commit(batch, volume, CopyRow { stored, ..CopyRow::default() })?;
            this.retention.forget(volume);
            Ok(StoreEvent::Erased(volume, next))
        })
    }

    /// Does a [`StoreJob::Repair`](emberfs_types::StoreJob::Repair). A patch of another position is
    /// ignored.
    pub fn repair(
        &mut self,
        volume: VolumeId,
        reported: &[Block],
        patch: Option<&Patch>,
    ) -> Result<StoreEvent, Fault> {
        self.unless_broken(|this| {
            let (medium, stored) = (this.medium.clone(), this.copy(volume));
            let fits = |patch: &&Patch| stored.is_readable() && patch.snapshot == stored.digested;
            if let Some(body) = patch.filter(fits).and_then(|patch| patch::Body::open(&patch.body))
            {
                let (mut batch, mut row) = (medium.batch(), this.row(volume));
                body.apply(&medium.view(), &mut batch, volume, &mut row.lost)?;
                this.commit(batch, volume, row)?;
            }
            // Blocks that no copy has must not hide the others for ever. But the same blocks are read
            // again while the caller is still asking its peers for them.
            let [same, next] = this.inspected.get(&volume).copied().unwrap_or_default();
            let first = if reported.is_empty() { next } else { same };
            let inspection = Inspection::new(&medium.view(), volume, first, reported)?;
            this.inspected.insert(volume, [first, inspection.next]);
            // The blocks of a staged import cannot be read yet, and so would seem to be gone.
            if inspection.is_news() && stored.staged.is_none() {
                let (mut batch, mut row) = (medium.batch(), this.row(volume));
                inspection.record(&mut batch, volume);
                row.stored.has_suspect_blocks = !inspection.damaged.is_empty();
                match this.commit(batch, volume, row) {
                    // Digestion must not wait for room because of this. The next inspection retries.
                    Ok(()) | Err(Fault::Full) => {}
                    Err(damage) => return Err(damage),
                }
            }
            let report = patch::report(&medium.view(), volume, inspection.damaged)?;
            Ok(StoreEvent::Inspected(volume, report.into()))
        })
    }

    /// Does a [`StoreJob::Backfill`](emberfs_types::StoreJob::Backfill). A patch that may be of another state
    /// is ignored. [`Lack::Nothing`] must be made durable before it is passed on.
    pub fn backfill(
        &mut self,
        volume: VolumeId,
        supply: Option<&Supply>,
        bytes: usize,
    ) -> Result<StoreEvent, Fault> {
        self.unless_broken(|this| {
            let (medium, mut row) = (this.medium.clone(), this.row(volume));
            let StoredCopy { digested, horizon, incomplete, staged, .. } = row.stored;
            assert!(incomplete.is_none() && staged.is_none(), "backfilling amid an import");
            let (mut batch, mut damaged) = (medium.batch(), Vec::new());
            match supply {
                Some(Supply::Patch(Patch { snapshot, body }))
                    if snapshot.index >= horizon
                        && snapshot.is_within(digested, &row.epoch_ends) =>
                {
                    let body = patch::Body::open(body).unwrap_or_default();
                    backfill::fill(&medium.view(), &mut batch, volume, body)?;
                    this.commit(batch, volume, row)?;
                }
                Some(Supply::Nowhere(request)) => {
                    damaged = backfill::give_up(&medium.view(), &mut batch, volume, request)?;
                    row.stored.has_suspect_blocks |= !damaged.is_empty();
                    this.commit(batch, volume, row)?;
                }
                Some(Supply::Patch(_)) | None => drop(batch),
            }
            let cursor = this.backfills.entry(volume).or_insert_with(|| Cursor::new(volume));
            let lack = cursor.search(&medium.view(), volume, bytes)?;
            // The damage is reported first, so that the copy never passes for a full and sound one.
            let lack = if damaged.is_empty() { lack } else { Lack::Unknown };
            if lack == Lack::Nothing {
                let mut row = this.row(volume);
                row.stored.horizon = Index(0);
                this.commit(medium.batch(), volume, row)?;
                this.backfills.remove(&volume);
            }
            Ok(StoreEvent::Backfilled(volume, lack, damaged))
        })
    }

    /// Stores those of an old index's rows that are still lost, and says whether any were. They are flushed
    /// at once, since another copy may be erased as soon as this one reports that it is whole.
    pub fn take_back(&mut self, rows: Reread) -> Result<bool, Fault> {
        self.unless_broken(|this| {
            let (medium, volume) = (this.medium.clone(), rows.volume);
            let (mut batch, mut row) = (medium.batch(), this.row(volume));
            let has_gained = rows.apply(&medium.view(), &mut batch, &mut row)?;
            if has_gained {
                this.commit(batch, volume, row)?;
                medium.make_durable()?;
            }
            Ok(has_gained)
        })
    }

    /// Rewrites extents to new blobs, so that their old blobs can be deleted. An extent that has
    /// changed since it was found is skipped.
    pub fn relocate(&mut self, moves: &[Move]) -> Result<(), Fault> {
        self.unless_broken(|this| {
            let (view, mut batch) = (this.medium.view(), this.medium.batch());
            for Move { key, value, bytes } in moves {
                if view.get(key, |now| now == value)? == Some(true) {
                    let (span, extent) = Extent::parse(key, value)?;
                    let at = (key::volume_of(key)?, key::inode_of(key)?, span.start);
                    extent.free(&mut batch, bytes.len() as u64);
                    Extent::put(&mut batch, at, extent.stamp, bytes);
                }
            }
            batch.commit()
        })
    }

    /// Unpacks or discards the next staged batch, and stores `copy` as the copy's state. Returns
    /// false if there is no staged batch.
    fn take_staged_rows(
        &mut self,
        volume: VolumeId,
        copy: StoredCopy,
        disposal: Disposal,
    ) -> Result<bool, Fault> {
        let medium = self.medium.clone();
        let (view, mut batch) = (medium.view(), medium.batch());
        let first = self.unstaged.get(&volume).copied().unwrap_or_default();
        let Some((number, staged_rows)) = StagedRows::take(&view, &mut batch, volume, first)?
        else {
            return Ok(false);
        };
        let mut row = CopyRow { stored: copy, ..self.row(volume) };
        let snapshot = copy.incomplete.unwrap_or(copy.digested.index);
        match disposal {
            Disposal::Unpack => {
                staged_rows.unpack(&view, &mut batch, volume, snapshot, &mut row.lost)?;
            }
            Disposal::Discard => staged_rows.discard(&mut batch)?,
        }
        self.commit(batch, volume, row)?;
        self.unstaged.insert(volume, number + 1);
        Ok(true)
    }

    fn copy(&self, volume: VolumeId) -> StoredCopy {
        self.copies.get(&volume).map(|row| row.stored).unwrap_or_default()
    }

    fn row(&self, volume: VolumeId) -> CopyRow {
        self.copies.get(&volume).cloned().unwrap_or_default()
    }

    /// Whether this is the next chunk, and importing it would make the copy equal to the snapshot.
    /// The copy must have everything that the export omits, and nothing newer than the snapshot.
    fn fits(&self, volume: VolumeId, body: &Body) -> bool {
        let copy = self.copy(volume);
        let newest: Index = copy.digested.index.max(copy.incomplete.unwrap_or_default());
        let previous = self.imports.get(&volume).map(|import| import.checksum);
        let resumed = body.progress.and_then(|it| it.resumed);
        let is_next = match body.follows {
            Some(_) => body.follows == previous && copy.staged.is_some(),
            None => resumed == copy.resume && resumed.is_some() == copy.staged.is_some(),
        };
        body.volume == volume
            && body.since <= copy.digested.index
            && body.snapshot.index >= newest
            && is_next
    }

    fn commit(
        &mut self,
        mut batch: impl Batch,
        volume: VolumeId,
        mut row: CopyRow,
    ) -> Result<(), Fault> {
        if !self.labelled {
            batch.put(key::FORMAT, &key::encode(&FORMAT));
        }
        row.write(&mut batch, volume);
        batch.commit()?;
        self.labelled = true;
        self.lost.set(volume, &row.lost);
        self.copies.insert(volume, row);
        Ok(())
    }

    pub(crate) fn medium(&self) -> &M {
        &self.medium
    }

    /// Notes that another batch has written the format row.
    pub(crate) fn note_labelled(&mut self) {
        self.labelled = true;
    }

    pub(crate) fn unless_broken<T>(
        &mut self,
        job: impl FnOnce(&mut Self) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let done = if self.broken { Err(Damage::Store.into()) } else { job(self) };
        self.broken = matches!(done, Err(Fault::Damaged(_)));
        done
    }
}
