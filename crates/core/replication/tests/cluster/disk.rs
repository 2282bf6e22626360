//! A journal and a shared area that do the least that their contracts allow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use emberfs_types::{
    Block, CaughtUp, Chunk, Damage, DamageReport, ExportId, Index, InodeId, Journal, JournalCopy,
    JournalEntry, JournalFull, JournalMark, JournalPosition, Lack, Patch, Position, Record,
    ResumePoint, Staged, StoreEvent, StoreJob, StoredCopy, Supply, VolumeId, Wanted,
};

const OVERHEAD: usize = 64;

/// Small, so that imports have many chunks to lose and many moments at which to be cut short.
const RECORDS_PER_CHUNK: usize = 16;
const BATCHES_PER_STEP: usize = 4;

#[derive(Clone, Default)]
pub struct FakeJournal {
    /// Its id, and how many entries it has flushed.
    pub id: u64,
    address: u64,
    /// Whether the node tells its peers of that.
    pub is_reported: bool,
    capacity: usize,
    /// While this is set it has no room, as if other volumes' records could not be released.
    pub is_jammed: bool,
    /// How many released records a volume still has at recovery.
    leftovers: u64,
    pub durable: BTreeMap<VolumeId, JournalCopy>,
    pending: VecDeque<(VolumeId, JournalEntry)>,
    released: BTreeMap<VolumeId, Index>,
    used: usize,
    pub written: JournalMark,
    /// What the restart proof says. Only [`World::kill_daemon`](crate::world::World::kill_daemon) keeps it.
    pub caught_up: BTreeMap<VolumeId, CaughtUp>,
}

fn size(entry: &JournalEntry) -> usize {
    if let JournalEntry::Record(record) | JournalEntry::Refill(record) = entry {
        record.body.len() + OVERHEAD
    } else {
        0
    }
}

impl FakeJournal {
    pub fn new(capacity: usize, leftovers: u64) -> Self {
        Self { capacity, leftovers, ..Self::default() }
    }

    pub fn position(&self) -> JournalPosition {
        JournalPosition { journal: self.id, address: self.address }
    }

    pub fn unflushed(&self) -> usize {
        self.pending.len()
    }

    pub fn flush(&mut self, mark: JournalMark) {
        let count = self.pending.len() - (self.written.0 - mark.0) as usize;
        self.address += count as u64;
        for (volume, entry) in self.pending.drain(..count) {
            let copy = self.durable.entry(volume).or_default();
            let mut keep = |last: u64| {
                let kept = copy.records.partition_point(|record| record.position.index.0 <= last);
                copy.records.truncate(kept);
            };
            match entry {
                JournalEntry::Record(record) => {
                    keep(record.position.index.0 - 1);
                    copy.records.push(record);
                }
                JournalEntry::Refill(record) => {
                    copy.records.retain(|it| it.position.index != record.position.index);
                    copy.records.push(record);
                    copy.records.sort_by_key(|it| it.position.index);
                }
                JournalEntry::Truncate(index) => keep(index.0),
                JournalEntry::Seal(epoch) => copy.sealed = copy.sealed.max(epoch),
                JournalEntry::CopyMetadata(metadata) => copy.metadata = Some(metadata),
            }
        }
        self.reclaim();
    }

    /// What is left after a crash that this many unflushed entries survive.
    pub fn crash(&mut self, survivors: usize) {
        self.flush(JournalMark(self.written.0 - (self.pending.len() - survivors) as u64));
        self.pending.clear();
        self.caught_up.clear();
        self.released.clear();
        self.reclaim();
    }

    fn reclaim(&mut self) {
        self.used = self.pending.iter().map(|(_, entry)| size(entry)).sum();
        for (volume, copy) in &mut self.durable {
            let released = self.released.get(volume).copied().unwrap_or_default();
            let gone = released.0.saturating_sub(self.leftovers);
            copy.records.drain(..copy.records.partition_point(|r| r.position.index.0 <= gone));
            let live = copy.records.iter().filter(|record| record.position.index > released);
            self.used += live.map(|record| record.body.len() + OVERHEAD).sum::<usize>();
        }
    }
}

impl Journal for FakeJournal {
    fn append(
        &mut self,
        volume: VolumeId,
        entry: &JournalEntry,
    ) -> Result<JournalMark, JournalFull> {
        let needs_room = matches!(entry, JournalEntry::Record(record) if !record.makes_room());
        if needs_room && (self.is_jammed || self.used + size(entry) > self.capacity) {
            return Err(JournalFull);
        }
        self.used += size(entry);
        self.pending.push_back((volume, entry.clone()));
        self.written.0 += 1;
        Ok(self.written)
    }

    fn release(&mut self, volume: VolumeId, index: Index) {
        self.released.insert(volume, index);
        self.reclaim();
    }

    fn note_caught_up(&mut self, volume: VolumeId, caught_up: Option<CaughtUp>) {
        self.caught_up.remove(&volume);
        self.caught_up.extend(caught_up.map(|it| (volume, it)));
    }

    fn flushed_position(&self) -> Option<JournalPosition> {
        self.is_reported.then(|| self.position())
    }

    fn fill(&self) -> f64 {
        if self.is_jammed { 1.0 } else { (self.used as f64 / self.capacity as f64).min(1.0) }
    }

    fn room(&self) -> usize {
        if self.is_jammed { 0 } else { self.capacity.saturating_sub(self.used + OVERHEAD) }
    }
}

/// Identifies a record and its contents.
pub type Print = (Position, u64);

pub fn print(record: &Record) -> Print {
    let head = record.body.iter().take(8);
    (record.position, head.fold(0, |print, &byte| print << 8 | u64::from(byte)))
}

/// A copy is simply the list of what has been folded into it.
#[derive(Clone, Default)]
pub struct Contents {
    pub stored: StoredCopy,
    pub prints: Vec<Print>,
    /// File `n` is taken to have been last changed by record `n`.
    pub damaged: BTreeSet<InodeId>,
    /// The files that an import or the last inspection found damaged.
    suspects: BTreeSet<InodeId>,
    staged_batches: VecDeque<StagedRows>,
    staged_horizon: Index,
    /// The files below the horizon that it has after all.
    pub backfilled: BTreeSet<InodeId>,
    is_refusing: bool,
    /// The latest import brought the changes after this record.
    pub imported_since: Index,
}

/// The prints that follow so many.
type StagedRows = (usize, Vec<Print>);

/// What a chunk says of its export.
#[derive(serde::Serialize, serde::Deserialize)]
struct Header {
    is_first: bool,
    is_resumable: bool,
    resumed: Option<ResumePoint>,
    /// Set unless the export begins after some record.
    horizon: Option<Index>,
}

/// Every file is one block.
pub fn block(inode: InodeId) -> Block {
    Block { inode, start: 0, end: 1 }
}

impl Contents {
    fn unpack(&mut self, (start, prints): StagedRows) {
        assert!(start <= self.prints.len(), "a chunk was skipped");
        // What follows stays, since an import of everything may be given up for a catch-up.
        let end = self.prints.len().min(start + prints.len());
        self.prints.splice(start..end, prints);
    }

    fn repair(&mut self, suspects: &[Block], patch: Option<Patch>) -> DamageReport {
        if let Some(patch) = patch {
            assert_eq!(patch.snapshot, self.stored.digested, "a patch of another position");
            let files: Vec<InodeId> = postcard::from_bytes(&patch.body).unwrap();
            self.damaged.retain(|file| !files.contains(file));
        }
        self.suspects.extend(suspects.iter().map(|block| block.inode));
        self.suspects.retain(|file| self.damaged.contains(file));
        self.stored.has_suspect_blocks = !self.suspects.is_empty();
        let files: Vec<_> = self.suspects.iter().copied().collect();
        let (blocks, request) = (
            files.iter().copied().map(block).collect(),
            postcard::to_stdvec(&files).unwrap().into(),
        );
        DamageReport { blocks, has_lost_rows: false, files, request }
    }

    fn backfill(&mut self, supply: Option<Supply>, count: usize) -> (Lack, Vec<Block>) {
        let StoredCopy { digested, horizon, incomplete, staged, .. } = self.stored;
        assert_eq!((incomplete, staged), (None, None), "backfilling amid an import");
        let files = |bytes: &[u8]| postcard::from_bytes::<Vec<InodeId>>(bytes).unwrap();
        match supply {
            Some(Supply::Patch(Patch { snapshot, body })) => {
                assert!(
                    (horizon..=digested.index).contains(&snapshot.index),
                    "a patch of another state"
                );
                self.backfilled.extend(files(&body));
            }
            Some(Supply::Nowhere(request)) => {
                for set in [&mut self.backfilled, &mut self.damaged, &mut self.suspects] {
                    set.extend(files(&request));
                }
                self.stored.has_suspect_blocks = true;
                return (Lack::Unknown, files(&request).into_iter().map(block).collect());
            }
            None => {}
        }
        let absent = (1..=horizon.0).map(InodeId).filter(|it| !self.backfilled.contains(it));
        let wanted: Vec<_> = absent.take(count).collect();
        if wanted.is_empty() {
            self.stored.horizon = Index(0);
            self.backfilled.clear();
            return (Lack::Nothing, Vec::new());
        }
        (Lack::Bytes(postcard::to_stdvec(&wanted).unwrap().into()), Vec::new())
    }

    fn read_patch(&self, request: &[u8]) -> Patch {
        assert!(self.stored.is_readable(), "reading a patch from an unreadable copy");
        let mut files: Vec<InodeId> = postcard::from_bytes(request).unwrap();
        files.retain(|file| !self.damaged.contains(file) && file.0 > self.stored.horizon.0);
        let body = if files.is_empty() { Vec::new() } else { postcard::to_stdvec(&files).unwrap() };
        Patch { snapshot: self.stored.digested, body: body.into() }
    }

    fn unstage(&mut self) -> StoredCopy {
        let staged = self.stored.staged.expect("there is something to unstage");
        self.stored.resume = None;
        for _ in 0..BATCHES_PER_STEP {
            if let Some(staged_rows) =
                self.staged_batches.pop_front().filter(|_| staged == Staged::Whole)
            {
                self.unpack(staged_rows);
            }
        }
        if self.stored.staged.take_if(|_| self.staged_batches.is_empty()).is_some() {
            self.staged_horizon = Index(0);
            if staged == Staged::Whole {
                self.prints.truncate(self.stored.digested.index.0 as usize);
            }
        }
        self.stored
    }

    fn forfeit(&mut self) {
        // As in the real shared area, what is staged then belongs to an earlier import.
        if self.is_refusing {
            return;
        }
        let Some(Staged::Part(index)) = self.stored.staged else {
            panic!("nothing to forfeit for")
        };
        self.stored.incomplete = Some(index);
        self.stored.horizon = self.stored.horizon.max(self.staged_horizon);
        for staged_rows in std::mem::take(&mut self.staged_batches) {
            self.unpack(staged_rows);
        }
    }
}

#[derive(Clone, Default)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent")]
pub struct FakeStore {
    /// Whether any damage in a chunk would replace data that may be current.
    pub has_last_version: bool,
    pub now: BTreeMap<VolumeId, Contents>,
    pub durable: BTreeMap<VolumeId, Contents>,
    /// Bytes added to each chunk that it exports, as if files were large.
    pub padding: usize,
    pub are_exports_hung: bool,
    /// The bare copies, each with the last record whose contents it cannot reach.
    pub bare: BTreeMap<VolumeId, Index>,
    pub are_patch_flushes_hung: bool,
    /// Whether a thin copy asks for one old file at a time, as if files were large.
    pub backfills_singly: bool,
    /// Each with how far its chunks have come, once it has made one.
    exports: BTreeMap<ExportId, (VolumeId, Contents, Wanted, Option<usize>)>,
}

impl FakeStore {
    pub fn crash(&mut self, is_synced: bool) {
        if is_synced {
            self.durable = self.now.clone();
        }
        self.now = self.durable.clone();
        self.exports.clear();
    }

    pub fn open_exports(&self) -> usize {
        self.exports.len()
    }

    pub fn run(&mut self, job: StoreJob) -> Vec<StoreEvent> {
        match job {
            StoreJob::Digest(volume, records) | StoreJob::DigestAhead(volume, records, _) => {
                let copy = self.now.entry(volume).or_default();
                assert!(copy.stored.is_readable(), "digesting into an unreadable copy");
                copy.stored.resume = None;
                for record in &records {
                    assert_eq!(record.position.index, copy.stored.digested.index.next());
                    copy.prints.push(print(record));
                    copy.stored.digested = record.position;
                }
                vec![StoreEvent::Digested(volume, copy.stored.digested)]
            }
            StoreJob::Checkpoint => {
                self.durable = self.now.clone();
                let positions = self.now.iter().map(|(&id, copy)| (id, copy.stored.digested));
                vec![StoreEvent::Checkpointed(positions.collect())]
            }
            StoreJob::BeginExport(id, volume, wanted) => {
                let snapshot = self.now.entry(volume).or_default().clone();
                assert!(snapshot.stored.is_readable(), "exporting an unreadable copy");
                self.exports.insert(id, (volume, snapshot, wanted, None));
                Vec::new()
            }
            StoreJob::Export(..) | StoreJob::ReadPatch(..) if self.are_exports_hung => Vec::new(),
            StoreJob::ReadPatch(volume, id, _) if self.bare.contains_key(&volume) => {
                vec![StoreEvent::PatchRead(volume, id, None)]
            }
            StoreJob::ReadPatch(volume, id, request) => {
                let patch = self.now.entry(volume).or_default().read_patch(&request);
                vec![StoreEvent::PatchRead(volume, id, Some(patch))]
            }
            StoreJob::Repair(volume, suspects, patch) => {
                let report = self.now.entry(volume).or_default().repair(&suspects, patch);
                vec![StoreEvent::Inspected(volume, report.into())]
            }
            StoreJob::Backfill(volume, supply, _) => {
                let count = if self.backfills_singly { 1 } else { RECORDS_PER_CHUNK };
                let (lack, damaged) = self.now.entry(volume).or_default().backfill(supply, count);
                if lack == Lack::Nothing {
                    self.durable = self.now.clone();
                }
                vec![StoreEvent::Backfilled(volume, lack, damaged)]
            }
            StoreJob::ReadOldBytes(volume, id, request) => {
                self.run(StoreJob::ReadPatch(volume, id, request))
            }
            StoreJob::FlushPatches(_) if self.are_patch_flushes_hung => Vec::new(),
            StoreJob::FlushPatches(volume) => {
                self.durable = self.now.clone();
                vec![StoreEvent::PatchesFlushed(volume)]
            }
            StoreJob::Export(id, _) => self.export(id),
            StoreJob::EndExport(id) => {
                self.exports.remove(&id);
                Vec::new()
            }
            StoreJob::Import(volume, chunk) => self.import(volume, &chunk),
            StoreJob::Unstage(volume) => {
                vec![StoreEvent::Unstaged(volume, self.now.entry(volume).or_default().unstage())]
            }
            StoreJob::Forfeit(volume) => {
                self.now.entry(volume).or_default().forfeit();
                Vec::new()
            }
            // In two steps, so that a node can be asked back in between.
            StoreJob::Erase(volume, held, first) => {
                let stored = StoredCopy { incomplete: Some(held), ..StoredCopy::default() };
                let old = self.now.insert(volume, Contents { stored, ..Contents::default() });
                assert!(old.is_none_or(
                    |old| old.stored.digested.index <= held && old.stored.staged.is_none()
                ));
                let erased = StoreEvent::Erased(volume, (first.0 == 0).then_some(first.next()));
                let has_no_packs =
                    self.bare.remove(&volume).map(|_| StoreEvent::Bare(volume, false));
                has_no_packs.into_iter().chain([erased]).collect()
            }
            StoreJob::Fetch(_) | StoreJob::Warm(..) | StoreJob::SeedExport(..) => Vec::new(),
        }
    }

    fn export(&mut self, id: ExportId) -> Vec<StoreEvent> {
        let (volume, snapshot, wanted, reached) =
            self.exports.get_mut(&id).expect("the export is open");
        let epochs = snapshot.prints.chunk_by(|a, b| a.0.epoch == b.0.epoch).rev().skip(1);
        let epoch_ends: Vec<_> = epochs.map(|prints| prints[prints.len() - 1].0).collect();
        let is_first = reached.is_none();
        let is_usable = |it: &ResumePoint| it.is_within(snapshot.stored.digested, &epoch_ends);
        let resumed = wanted.resume.filter(|it| is_first && it.batches > 0 && is_usable(it));
        let start = reached.unwrap_or(resumed.map_or(wanted.since.0, |it| it.inode.0) as usize);
        let horizon = (wanted.since == Index(0)).then_some(wanted.horizon);
        let needed_after = horizon.unwrap_or(wanted.since);
        let is_cold = |cold: &Index| needed_after.max(Index(start as u64)) < *cold;
        if self.bare.get(volume).is_some_and(is_cold) || needed_after < snapshot.stored.horizon {
            return vec![StoreEvent::ExportFailed(id)];
        }
        let end = snapshot.prints.len().min(start + RECORDS_PER_CHUNK);
        let last = end == snapshot.prints.len();
        let sent =
            snapshot.damaged.iter().filter(|file| (start + 1..=end).contains(&(file.0 as usize)));
        let sent = sent.filter(|file| file.0 > needed_after.0);
        let damaged = sent.map(|&file| Damage::Block(*volume, block(file))).collect();
        *reached = Some(end);
        let header = Header { is_first, is_resumable: wanted.resume.is_some(), resumed, horizon };
        let rows = (start, &snapshot.prints[start..end]);
        let mut body = postcard::to_stdvec(&(header, rows)).unwrap();
        body.resize(body.len() + self.padding, 0);
        let snapshot = snapshot.stored.digested;
        let chunk = Chunk {
            snapshot,
            epoch_ends,
            last,
            damaged,
            body: body.into(),
            is_loss_accepted: false,
        };
        vec![StoreEvent::Exported(id, chunk)]
    }

    fn import(&mut self, volume: VolumeId, chunk: &Chunk) -> Vec<StoreEvent> {
        let (header, staged_rows): (Header, StagedRows) =
            postcard::from_bytes(&chunk.body).unwrap();
        let copy = self.now.entry(volume).or_default();
        let newest = copy.stored.digested.index.max(copy.stored.incomplete.unwrap_or_default());
        assert!(chunk.snapshot.index >= newest, "importing a snapshot that is too old");
        // Only a source that could not resume is refused, with all of its chunks.
        if header.is_first {
            copy.is_refusing = header.resumed.is_none() && copy.stored.resume.is_some();
        }
        if copy.is_refusing {
            return vec![StoreEvent::ImportFailed(volume, copy.stored)];
        }
        if self.has_last_version && !chunk.damaged.is_empty() && !chunk.is_loss_accepted {
            copy.is_refusing = true;
            return vec![StoreEvent::ImportWithheld(volume, copy.stored)];
        }
        let part = Some(Staged::Part(chunk.snapshot.index));
        if header.resumed.is_some() {
            assert_eq!(copy.stored.resume, header.resumed, "resuming what is not staged");
        } else {
            if header.is_first {
                copy.imported_since = Index(staged_rows.0 as u64);
                assert!([Index(0), copy.stored.digested.index].contains(&copy.imported_since));
            }
            let is_first = staged_rows.0 as u64 == copy.imported_since.0;
            assert_eq!(copy.stored.staged, part.filter(|_| !is_first), "two imports are mixed");
        }
        copy.stored.resume = header.is_resumable.then(|| ResumePoint {
            batches: copy.stored.resume.map_or(1, |it| it.batches + 1),
            newest: chunk.snapshot,
            inode: InodeId((staged_rows.0 + staged_rows.1.len()) as u64),
            offset: 0,
            since: chunk.snapshot.index,
        });
        copy.staged_batches.push_back(staged_rows);
        copy.backfilled.retain(|_| header.horizon.is_none());
        copy.staged_horizon =
            copy.staged_horizon.max(header.horizon.unwrap_or(copy.stored.horizon));
        for damage in &chunk.damaged {
            let Damage::Block(_, block) = damage else { unreachable!("only blocks are damaged") };
            copy.damaged.insert(block.inode);
            copy.suspects.insert(block.inode);
        }
        copy.stored.staged = part;
        if chunk.last {
            let (staged, horizon) = (Some(Staged::Whole), copy.staged_horizon);
            copy.stored =
                StoredCopy { digested: chunk.snapshot, staged, horizon, ..StoredCopy::default() };
        }
        copy.stored.has_suspect_blocks = !copy.suspects.is_empty();
        let event = StoreEvent::Imported(volume, copy.stored);
        if chunk.last {
            self.durable = self.now.clone();
        }
        vec![event]
    }
}
