//! The interfaces between the pure core and its storage: the journal, the shared area and the
//! recovery table.
//!
//! An operation that only copies memory is a trait method that the engine calls. An operation that
//! waits for a disk is a job that the engine emits, and its result comes back as an event.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Cookie, CopyMetadata, Entry, Epoch, Index, Inode, InodeId, MapEvent, MetaKey, Name, Position,
    Record, ShardId, VolumeId,
};

/// How far a journal has been written. Grows with every entry, within one incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JournalMark(pub u64);

/// How far a journal has been flushed. Unlike a [`JournalMark`], it keeps its meaning through restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JournalPosition {
    /// Tells the journal from all others, including one that was made from it.
    pub journal: u64,
    /// It never falls while the disk keeps what was flushed.
    pub address: u64,
}

impl JournalPosition {
    /// Whether this is a later position of the same journal.
    pub const fn is_beyond(self, other: Self) -> bool {
        self.journal == other.journal && self.address > other.address
    }
}

/// What a node's watermark in the map says of its journals (R17).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredPositions {
    /// The latest journal comes first.
    pub journals: Vec<JournalPosition>,
    /// Whether they are also under the key that came with version 6, which no earlier release writes.
    pub has_own_key: bool,
}

impl StoredPositions {
    /// Adds whatever `other` has beyond these.
    pub fn merge(&mut self, other: &Self) {
        self.has_own_key |= other.has_own_key;
        for &position in &other.journals {
            match self.journals.iter_mut().find(|it| it.journal == position.journal) {
                Some(known) => known.address = known.address.max(position.address),
                None => self.journals.push(position),
            }
        }
    }
}

/// An entry of the journal. Each belongs to one volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JournalEntry {
    /// The next record of this node's copy.
    Record(Record),
    /// The same, in a gap that damage has left. The records beyond it stay.
    Refill(Record),
    /// Forget the records beyond this index.
    Truncate(Index),
    /// This copy refuses every epoch before this one.
    Seal(Epoch),
    /// Replaces the last copy metadata.
    CopyMetadata(Box<CopyMetadata>),
}

/// The journal has no room until more of it is released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the journal is full")]
pub struct JournalFull;

/// The node's persistent update log. The daemon flushes whatever has been appended, and reports it
/// with [`Event::Flushed`]. After a crash, a prefix of the entries remains, with all flushed ones.
///
/// All of a node's shards append to the one journal, so its room can shrink at any moment.
pub trait Journal {
    /// Appends an entry. Space is reserved for entries other than records, and for records that
    /// [free space](Record::makes_room).
    fn append(
        &mut self,
        volume: VolumeId,
        entry: &JournalEntry,
    ) -> Result<JournalMark, JournalFull>;

    /// The volume's records up to and including `index` are durable in the shared area.
    fn release(&mut self, volume: VolumeId, index: Index);

    /// Says whether the volume's copy has caught up, outside the disk. The next daemon finds that in
    /// [`JournalCopy::caught_up`] if it can be proved that the journal has not gone back (R13).
    fn note_caught_up(&mut self, _volume: VolumeId, _caught_up: Option<CaughtUp>) {}

    /// How far the journal is on the disk, if it can tell.
    fn flushed_position(&self) -> Option<JournalPosition> {
        None
    }

    /// The share of the journal that cannot be written now, from 0 to 1.
    fn fill(&self) -> f64;

    /// A record whose body is shorter than this can be appended now. Each record uses up the length
    /// of its body, and less than 128 bytes more.
    fn room(&self) -> usize;
}

/// A journal that keeps nothing and is never full, for measuring the protocol alone. It holds the
/// mark of its last entry.
#[derive(Clone, Copy, Debug, Default)]
pub struct NullJournal(pub JournalMark);

impl Journal for NullJournal {
    fn append(&mut self, _: VolumeId, _: &JournalEntry) -> Result<JournalMark, JournalFull> {
        self.0.0 += 1;
        Ok(self.0)
    }

    fn release(&mut self, _: VolumeId, _: Index) {}

    fn fill(&self) -> f64 {
        0.0
    }

    fn room(&self) -> usize {
        usize::MAX
    }
}

/// What a journal held of one volume when its node started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct JournalCopy {
    /// The greatest epoch sealed.
    pub sealed: Epoch,
    /// The last copy metadata.
    pub metadata: Option<Box<CopyMetadata>>,
    /// Records in order of index. The first may be digested already, or may not follow on from the
    /// shared area if that is old; and there may be gaps among those that were released.
    pub records: Vec<Record>,
    /// Set if the copy had caught up when the last daemon ended, and the journal certainly has all
    /// that this daemon flushed.
    pub caught_up: Option<CaughtUp>,
}

/// What the next daemon must know of a copy that has caught up, besides its journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CaughtUp {
    /// The greatest epoch that the copy knows to have been claimed.
    pub epoch: Epoch,
    /// The shared area is durable this far. One that holds less has gone back.
    pub durable: Index,
}

/// What a shared area holds of one volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredCopy {
    /// The last record that it holds.
    pub digested: Position,
    /// Set once the copy has been partly erased or overwritten. It is then a mix of `digested` and
    /// of states up to this index, and unusable until an import has finished (R14).
    pub incomplete: Option<Index>,
    /// The part of an import that is staged beside the copy.
    pub staged: Option<Staged>,
    /// Whether damage to the index has cost it rows that have yet to be repaired.
    pub has_lost_rows: bool,
    /// Whether it has records of damaged blocks, which a [`StoreJob::Repair`] reports or drops. The
    /// shared area works this out when it is opened.
    #[serde(skip)]
    pub has_suspect_blocks: bool,
    /// Set if a later import may add to the part that is staged. It is stored after the rest.
    #[serde(skip)]
    pub resume: Option<ResumePoint>,
    /// A *thin* copy may lack the bytes that no record after this one has changed. It is zero for a
    /// full copy. It came with version 5, and is stored after the rest.
    #[serde(skip)]
    pub horizon: Index,
}

impl StoredCopy {
    /// Whether it may be read, digested into and exported.
    pub fn is_readable(&self) -> bool {
        self.incomplete.is_none() && self.staged != Some(Staged::Whole)
    }
}

/// How much of an import has been staged beside a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Staged {
    /// Part of the snapshot at this index. The copy itself is unchanged.
    Part(Index),
    /// The whole snapshot. The copy can install it without any other node.
    Whole,
}

/// How far the staged part of an import reaches. The default stands for an import that has not begun.
/// Of two points of one import, the later is the greater. It came with version 2.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ResumePoint {
    /// How many batches are staged.
    pub batches: u64,
    /// The latest snapshot that any of them came from.
    pub newest: Position,
    /// The first inode that is not whole.
    pub inode: InodeId,
    /// The first byte of that inode that has not arrived.
    pub offset: u64,
    /// Everything before that byte has been brought up to this index at least.
    pub since: Index,
}

impl ResumePoint {
    /// Whether a snapshot, whose earlier epochs ended as given, has every record that is staged. One
    /// that is older does not, and nor does one that follows an accepted loss of those records.
    pub fn is_within(&self, snapshot: Position, epoch_ends: &[Position]) -> bool {
        self.newest.is_within(snapshot, epoch_ends)
    }
}

impl Position {
    /// Whether a snapshot, whose earlier epochs ended as given, is known to include this record.
    pub fn is_within(self, snapshot: Self, epoch_ends: &[Self]) -> bool {
        let mut ends = std::iter::once(&snapshot).chain(epoch_ends);
        ends.any(|end| end.epoch == self.epoch && end.index >= self.index)
    }
}

/// A checksum failed, or the disk did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Damage {
    /// Some bytes of a file.
    #[error("a block of volume {0} is damaged: {1:?}")]
    Block(VolumeId, Block),
    /// The answer depends on rows that a damaged block of the index held.
    #[error("part of the index of volume {0} is damaged")]
    Rows(VolumeId),
    /// The index cannot be read. It must be rebuilt, which shows what rows have been lost.
    #[error("the shared area is damaged")]
    Store,
    /// The bytes are in a pack that cannot be reached now, or the copy is thin and never had them. That is
    /// no damage, so it starts no repair, and is neither stored nor sent.
    #[error("a slow disk with contents of volume {0} is unavailable")]
    Unavailable(VolumeId),
}

impl Damage {
    /// The volume whose copy is damaged, unless all may be.
    pub fn volume(self) -> Option<VolumeId> {
        match self {
            Self::Block(volume, _) | Self::Rows(volume) | Self::Unavailable(volume) => Some(volume),
            Self::Store => None,
        }
    }
}

/// A range of a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Block {
    /// The file.
    pub inode: InodeId,
    /// The offset of the first byte.
    pub start: u64,
    /// The offset just beyond the last.
    pub end: u64,
}

impl Block {
    /// Whether the two have a byte in common.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.inode == other.inode && self.start < other.end && other.start < self.end
    }
}

/// What a copy still needs from the others, after a [`StoreJob::Repair`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct DamageReport {
    /// The parts of the suspected blocks that fail their checksums.
    pub blocks: Vec<Block>,
    /// As in [`StoredCopy`].
    pub has_lost_rows: bool,
    /// The first few files and directories that are affected by either.
    pub files: Vec<InodeId>,
    /// What to ask another copy for. Only the store understands it.
    pub request: Bytes,
}

/// What one copy can supply of the blocks and rows that another lacks, up to about a megabyte.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Patch {
    /// It is right only for a copy that has digested exactly this far.
    pub snapshot: Position,
    /// Only the store understands it. It is empty if the source has nothing that was asked for.
    pub body: Bytes,
}

/// What has come of a thin copy's last request for old bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Supply {
    /// A full copy's answer. It is right for a copy that has digested at least as far.
    Patch(Patch),
    /// No full copy has the bytes of this request sound. They become damaged blocks, as they would in an import.
    Nowhere(Bytes),
}

/// What a thin copy still lacks, after a [`StoreJob::Backfill`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Lack {
    /// What to ask for next, as in [`DamageReport::request`].
    Bytes(Bytes),
    /// The search has to go on.
    Unknown,
    /// More old bytes would take the room that new ones need.
    Room,
    /// The copy is a full one now, and that is durable.
    Nothing,
}

/// One read of a volume in the shared area.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Query {
    /// An inode.
    Inode(InodeId),
    /// A name in a directory.
    Entry { dir: InodeId, name: Name },
    /// The first `limit` names whose cookies are greater than `after`, and any more that [fit](Cookie::fits).
    List { dir: InodeId, after: Cookie, limit: usize },
    /// At most `len` bytes from `offset` on. Holes are zeros, and one at the end is left out.
    Bytes { inode: InodeId, offset: u64, len: u32 },
    /// The first stored bytes that end after `offset`, up to the next hole or some way toward it.
    NextData { inode: InodeId, offset: u64 },
    /// Where the stored bytes lie, from `start` to `end` or some way toward it.
    DataMap { inode: InodeId, start: u64, end: u64 },
    /// All the metadata entries, in key order.
    Meta,
}

/// What a [`Query`] finds. It sees every digest that had been reported when it was made, and
/// perhaps later ones.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the variants are those of a query")]
pub enum Reading {
    Inode(Option<Inode>),
    Entry(Option<Entry>),
    List(Vec<(Name, Entry)>),
    Bytes(Bytes),
    NextData(Option<std::ops::Range<u64>>),
    DataMap(std::sync::Arc<DataMap>),
    Meta(Vec<(MetaKey, Bytes)>),
}

/// The pieces of data in a part of a file, with running totals.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct DataMap {
    /// Where that part ends.
    pub end: u64,
    /// Each with the bytes of all before it.
    pieces: Vec<(std::ops::Range<u64>, u64)>,
}

impl DataMap {
    /// Adds data that lies beyond all so far, and returns how many pieces there are.
    pub fn push(&mut self, data: std::ops::Range<u64>) -> usize {
        match self.pieces.last_mut() {
            Some((last, _)) if last.end == data.start => last.end = data.end,
            _ => self.pieces.push((data, self.before(u64::MAX))),
        }
        self.pieces.len()
    }

    /// How many of its bytes lie before `offset`.
    pub fn before(&self, offset: u64) -> u64 {
        let begun = &self.pieces[..self.pieces.partition_point(|(it, _)| it.start < offset)];
        begun.last().map_or(0, |(last, before)| before + (last.end.min(offset) - last.start))
    }
}

/// The shared area as the engine may use it: without ever waiting for a disk.
pub trait SharedArea {
    /// Answers a query if that is quick, and all that it needs is in memory. Otherwise it is for
    /// a [`StoreJob::Fetch`].
    fn peek(&self, volume: VolumeId, query: &Query) -> Option<Result<Reading, Damage>>;
}

/// A query that may have to wait for the disk, and the primary that wants it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fetch {
    /// The volume to read.
    pub volume: VolumeId,
    /// The primary's epoch. What is found is of no use in another.
    pub epoch: Epoch,
    /// What to read.
    pub query: Query,
}

/// Names one export of a volume, within one incarnation of the node that exports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExportId(pub u64);

impl ExportId {
    /// The id of one of a shard's exports.
    pub const fn new(shard: ShardId, serial: u64) -> Self {
        Self(serial * ShardId::COUNT as u64 + shard.index() as u64)
    }
}

/// What a copy that is behind asks of an export.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Wanted {
    /// It has everything up to here, and wants what has changed since.
    pub since: Index,
    /// The transfer is not urgent, and should use chunks small enough that mail is not delayed
    /// behind one.
    pub is_gentle: bool,
    /// Its disk is full, so it wants to know only which files have been removed. Such an export ends
    /// with an empty chunk that cannot be imported.
    pub removals_only: bool,
    /// Set if it wants an import that can be resumed, to what it has staged so far. A snapshot that
    /// lacks any of that is exported from the beginning. It is sent beside the rest.
    #[serde(skip)]
    pub resume: Option<ResumePoint>,
    /// It is to be a thin copy with [this horizon](StoredCopy::horizon). That counts only if it starts
    /// from nothing. It came with version 5, and is sent beside the rest.
    #[serde(skip)]
    pub horizon: Index,
}

/// One chunk of a snapshot transfer, about a megabyte. Chunks are imported in order, each once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chunk {
    /// The position of the snapshot that is being exported.
    pub snapshot: Position,
    /// Where the last few epochs before the snapshot's ended, latest first. They tell the importer
    /// how much of its own log is committed.
    pub epoch_ends: Vec<Position>,
    /// Whether this is the last chunk.
    pub last: bool,
    /// What the source could not read. The importer inherits this damage, and then repairs it.
    pub damaged: Vec<Damage>,
    /// Known only to the store.
    pub body: Bytes,
    /// Whether that damage may replace data that could still be current. The importer sets this at
    /// the operator's word.
    #[serde(skip)]
    pub is_loss_accepted: bool,
}

/// Work for the shared area. Jobs take effect in the order given, but may be reported out of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum StoreJob {
    /// Folds in committed records that follow on from the digested position, atomically.
    Digest(VolumeId, Vec<Record>),
    /// The same, but keeps the change log, which [`Self::Digest`] drops. Another copy may have only the
    /// records up to the index, so the log should reach back at least that far (R14, R18).
    DigestAhead(VolumeId, Vec<Record>, Index),
    /// Makes all earlier jobs durable.
    Checkpoint,
    /// Takes a snapshot to export from.
    BeginExport(ExportId, VolumeId, Wanted),
    /// Has an export that has just begun send whole packs. The list is the importer's, from its
    /// [`StoreEvent::TakesPacks`].
    SeedExport(ExportId, Vec<u64>),
    /// Produces an export's next chunk, of about so many bytes, or a megabyte if that is less.
    Export(ExportId, usize),
    /// Lets go of an export's snapshot, finished or not.
    EndExport(ExportId),
    /// Stages a chunk. The first needs a copy that has staged exactly what it resumes from, and a
    /// snapshot no older than anything in it. The last makes the copy hold the snapshot, atomically and durably.
    Import(VolumeId, Chunk),
    /// Puts some of a whole import in place, or throws away some of one that is not whole.
    Unstage(VolumeId),
    /// Puts in place what the import under way has staged so far, to free the room of what that
    /// replaces. The copy is then incomplete. Never reported.
    Forfeit(VolumeId),
    /// Removes some files, from this inode on, of a copy that has nothing staged. It has then
    /// digested nothing, and is incomplete up to the index, which must be no less than any it held.
    Erase(VolumeId, Index, InodeId),
    /// Applies the patch if there is one. Then checks the copy's rows, these blocks, and
    /// the blocks that imports and earlier checks have recorded as damaged.
    Repair(VolumeId, Vec<Block>, Option<Patch>),
    /// Makes the patches that have been applied durable. Later jobs do not wait for it.
    FlushPatches(VolumeId),
    /// Puts old bytes in a thin copy that has nothing staged, and finds about so many more that it lacks.
    Backfill(VolumeId, Option<Supply>, usize),
    /// Answers another copy's [`DamageReport::request`] from a snapshot.
    ReadPatch(VolumeId, ExportId, Bytes),
    /// The same for a [`Lack::Bytes`]. No caller waits for those, so they take their turn with exports.
    ReadOldBytes(VolumeId, ExportId, Bytes),
    /// Reads for a call that is waiting, and so does not queue behind other jobs.
    Fetch(Fetch),
    /// Reads these ranges (inode, offset, length) into the caches. Never reported.
    Warm(VolumeId, Vec<(InodeId, u64, u32)>),
}

/// What the shared area reports.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum StoreEvent {
    /// Reads now see the records up to here. They are not yet durable.
    Digested(VolumeId, Position),
    /// A checkpoint has ended, and these positions are durable.
    Checkpointed(Vec<(VolumeId, Position)>),
    /// The next chunk of an export.
    Exported(ExportId, Chunk),
    /// The copy or the index is unreadable, and the export has ended.
    ExportFailed(ExportId),
    /// A chunk has been staged, and the copy is now as described.
    Imported(VolumeId, StoredCopy),
    /// A chunk was malformed, out of order or of too old a snapshot. Its import has ended, and the
    /// copy is as described.
    ImportFailed(VolumeId, StoredCopy),
    /// The same, for a chunk whose damage would replace data of the copy that may still be current (R18).
    ImportWithheld(VolumeId, StoredCopy),
    /// A step of unstaging has been done, and the copy is now as described.
    Unstaged(VolumeId, StoredCopy),
    /// Some files have been erased. The next job should start at this inode, if any are left.
    Erased(VolumeId, Option<InodeId>),
    /// A [`StoreJob::Repair`] has ended.
    Inspected(VolumeId, Box<DamageReport>),
    /// A [`StoreJob::FlushPatches`] has ended.
    PatchesFlushed(VolumeId),
    /// A [`StoreJob::Backfill`] has ended, and has stored these blocks as damaged.
    Backfilled(VolumeId, Lack, Vec<Block>),
    /// A [`StoreJob::ReadPatch`] or [`StoreJob::ReadOldBytes`] has ended. There is no patch if the copy is unreadable.
    PatchRead(VolumeId, ExportId, Option<Patch>),
    /// A fetch has ended.
    Fetched(Fetch, Box<Result<Reading, Damage>>),
    /// A fetch needs a slow disk, so its time says nothing about the node's own. It will end with
    /// [`Self::FetchedCold`], in place of [`Self::Fetched`].
    Deferred(VolumeId),
    /// Deferred fetches of these files are in the queue of a slow disk that has just served another.
    StillQueued(VolumeId, std::collections::BTreeSet<InodeId>),
    /// A fetch that was deferred has ended.
    FetchedCold(Fetch, Box<Result<Reading, Damage>>),
    /// Whether the copy is now *bare*: some of its packs cannot be reached. Its rows are whole.
    Bare(VolumeId, bool),
    /// Whether a new copy may be sent whole packs. If so, each copy that has some already has a list for
    /// its source. Only the store understands that.
    TakesPacks(Option<std::collections::BTreeMap<VolumeId, Vec<u64>>>),
    /// A job or the scrub met damage.
    Damaged(Damage),
    /// The room on the disk has reached another level.
    Space(SpaceLevel),
}

/// How much room a disk has, from most to least (R19).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum SpaceLevel {
    /// There is room for new data.
    #[default]
    Ample,
    /// No volume should depend on this disk for new data, but its copies can still keep up.
    Low,
    /// What is left is needed for the records in the journal, and for deleting.
    Full,
}

impl StoreEvent {
    /// The one shard that is to have the event, or `None` if all are.
    pub fn shard(&self) -> Option<ShardId> {
        match *self {
            Self::Exported(id, _) | Self::ExportFailed(id) => Some(ShardId::of_number(id.0)),
            Self::Digested(volume, _)
            | Self::Imported(volume, _)
            | Self::ImportFailed(volume, _)
            | Self::ImportWithheld(volume, _)
            | Self::Unstaged(volume, _)
            | Self::Erased(volume, _)
            | Self::Inspected(volume, _)
            | Self::PatchesFlushed(volume)
            | Self::Backfilled(volume, ..)
            | Self::PatchRead(volume, ..)
            | Self::Deferred(volume)
            | Self::StillQueued(volume, _)
            | Self::Bare(volume, _)
            | Self::FetchedCold(Fetch { volume, .. }, _)
            | Self::Fetched(Fetch { volume, .. }, _) => Some(ShardId::of(volume)),
            Self::Damaged(damage) => damage.volume().map(ShardId::of),
            Self::Checkpointed(_) | Self::Space(_) | Self::TakesPacks(_) => None,
        }
    }
}

/// An event from the disks or from the map, which the daemon passes to the engine.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// The journal is durable up to here.
    Flushed(JournalMark),
    /// From the shared area.
    Store(StoreEvent),
    /// From the map.
    Map(MapEvent),
}

/// A table of small entries about local processes, from which a restarted daemon learns whom to
/// fence (R6). Like the processes, it outlives the daemon but not the machine, so it is never
/// flushed. Each slot is written atomically, and writes are ordered.
pub trait RecoveryTable {
    /// How many slots there are.
    fn slots(&self) -> u32;

    /// What a slot holds, if anything.
    fn get(&self, slot: u32) -> Option<Vec<u8>>;

    /// Fills an empty slot with 1 to [`RECOVERY_ENTRY_MAX`] bytes.
    fn put(&mut self, slot: u32, entry: &[u8]);

    /// Empties a slot.
    fn clear(&mut self, slot: u32);
}

/// The most bytes in a slot of the recovery table.
pub const RECOVERY_ENTRY_MAX: usize = 127;
