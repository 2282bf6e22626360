//! The journal's logic: appending entries, cutting batches to flush, and reclaiming the ring (R3,
//! R4).
//!
//! Invariants:
//! - A page is not written again between its flush and its reclamation, so a torn write cannot harm
//!   confirmed entries. Each batch therefore starts on a fresh page.
//! - Padding is zeroed, so a lap leaves nothing of the mail that the lap before held.
//! - The tail moves in three steps, with a flush after each of the first two: the live entries of
//!   the oldest segments are copied forward, an anchor names the new tail, and the space is reused.
//! - Ordinary records may not fill the ring: space is reserved for no-op records and the other
//!   entries. Those in turn leave enough space to copy live entries forward. So a volume that
//!   releases nothing costs only its own bytes.
//! - Only a later entry or anchor shows that an entry was flushed, and so that harm to it is damage
//!   and not a crash. An entry is reported as durable only once that evidence is durable too, or a
//!   [mirror] is. When no entry follows by itself, a *flush marker* is appended (R17).

use std::io;
use std::ops::Range;

use emberfs_types::{
    Index, Journal, JournalEntry, JournalFull, JournalMark, JournalPosition, Record, VolumeId,
};
use zerocopy::IntoBytes;

use crate::format::{self, Anchor, Cursor, HEADER, Header, LABELS, Label, Ring, entry_size, kind};
use crate::geometry::{Geometry, copy_padding};
use crate::live::Live;
use crate::mirror::{self, Mirrors};
use crate::recover::{self, Start};
use crate::{Damaged, Medium, OpenError, PAGE, Recovery};

const SIZE_MIN: u64 = 64 * PAGE;
const FILLER: usize = 64 << 10;

/// A batch of pages on its way to being durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flush {
    /// What may be reported as durable once this batch and all before it are on the disk.
    pub mark: JournalMark,
    /// What is on the disk by then.
    written: JournalMark,
    /// What the entries and anchors on the disk then show to be there.
    vouched: JournalMark,
    /// The address at which its entries end.
    pub(crate) end: u64,
    /// Its entries, those that wrapped around, its anchor, and the two parts of its mirror.
    pages: [Range<u64>; Self::RANGES_MAX],
}

impl Flush {
    pub(crate) const RANGES_MAX: usize = 5;

    /// The ranges of the medium that it writes.
    pub fn pages(&self) -> impl Iterator<Item = Range<u64>> {
        self.pages.iter().filter(|pages| !pages.is_empty()).cloned()
    }
}

/// One opening of a journal.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    /// See [`FileJournal::run`](crate::FileJournal::run).
    pub id: u64,
    /// See [`Options::run_number`](crate::Options::run_number).
    pub number: u32,
}

/// Writes each label that is missing or damaged, one at a time.
fn write_labels(ring: &mut Ring<impl Medium>) -> io::Result<()> {
    let (magic, version) = (format::MAGIC, format::VERSION.into());
    let (size, salt) = (ring.medium.size().into(), ring.salt.into());
    let label = Label { magic, version, size, salt, version_inverted: !version };
    for offset in LABELS {
        if format::read::<Label>(&ring.medium, offset).as_bytes() != label.as_bytes() {
            ring.medium.write(offset, label.as_bytes());
            let page = offset / PAGE * PAGE;
            ring.medium.flush(page..page + PAGE)?;
        }
    }
    Ok(())
}

/// How far the tail has got in moving. Each step waits for a mark to be flushed.
#[derive(Clone, Copy, Debug)]
enum Reclaim {
    Idle,
    Copied(JournalMark),
    Anchored(JournalMark),
}

/// A journal on any medium.
#[derive(Clone, Debug)]
pub struct Log<M> {
    ring: Ring<M>,
    geometry: Geometry,
    live: Live,
    mirrors: Mirrors,
    /// The last anchor written, and its page if no batch has taken that yet.
    anchor: Anchor,
    anchor_page: Range<u64>,
    reclaim: Reclaim,
    /// As [`Self::run`], for the daemon whose entries were recovered whole, and where those ended.
    previous_run: Option<(u64, u64)>,
    /// Addresses: the end of the flushed entries, the start of the open batch, the next entry, and
    /// the first byte that may not be written yet.
    confirmed: u64,
    batch: u64,
    head: Cursor,
    limit: u64,
    /// Marks, which count entries and anchors: all written, all in a batch, and all on the disk.
    written: JournalMark,
    batched: JournalMark,
    on_disk: JournalMark,
    /// What the newest entry or anchor shows to be on the disk, and what has been reported as durable.
    marked: JournalMark,
    flushed: JournalMark,
    /// The last entry that a caller appended, and its volume.
    appended: (JournalMark, VolumeId),
}

impl<M: Medium> Log<M> {
    /// Recovers the journal on `medium`, or makes one there. `seed` is a fresh random number.
    ///
    /// A journal with damaged entries is left untouched, and gives [`OpenError::Damaged`]. The
    /// caller then replaces it atomically with one made by [`Self::create`], so that a crash cannot
    /// erase the evidence of the damage.
    pub fn open(medium: M, seed: u64) -> Result<(Self, Recovery), OpenError> {
        Self::open_as(medium, seed, None)
    }

    /// As [`Self::open`], for a run whose random number the caller may have drawn.
    pub(crate) fn open_as(
        mut medium: M,
        seed: u64,
        number: Option<u32>,
    ) -> Result<(Self, Recovery), OpenError> {
        let size = medium.size();
        if size < SIZE_MIN {
            return Err(OpenError::TooSmall(size));
        }
        let (salt, mut anchor, fresh) = match recover::find_start(&medium)? {
            Start::Anchored { salt, anchor } => (salt, anchor, None),
            start => (seed, Anchor::default(), Some(start)),
        };
        if fresh.is_some() {
            // Start the chain from a new checksum, so that no old entry in the ring links to it.
            anchor.tail_previous = format::checksum(seed, &[]).into();
        } else {
            // If only the daemon died, what is about to be recovered may not be on the disk yet.
            medium.flush_inherited()?;
        }
        let mut ring = Ring::new(medium, salt);
        let geometry = Geometry::of(&ring);
        let mut live = Live::new(geometry.segment, anchor.tail());
        let (end, mut recovery) = match fresh {
            None => recover::replay(&mut ring, anchor, &mut live)?,
            Some(_) => (anchor.tail(), Recovery::default()),
        };
        mirror::write_back(&mut ring, end.address)?;

        let previous_run = fresh.is_none().then(|| (run_id(salt, &anchor), end.address));
        // Both anchors name this run, so that losing either cannot bring an earlier run back.
        anchor.run = number.unwrap_or(format::checksum(seed, &[anchor.as_bytes()]) as u32).into();
        anchor.resumed = end.address.into();
        for _ in 0..2 {
            let page = anchor.write_next(&mut ring);
            ring.medium.flush(page)?;
        }
        write_labels(&mut ring)?;
        if matches!(fresh, Some(Start::Unreadable)) {
            recovery.damage = Some(Damaged::Whole);
        }

        let head = Cursor { address: end.address.next_multiple_of(PAGE), ..end };
        let log = Self {
            limit: limit(&ring, &anchor),
            mirrors: Mirrors::new(limit(&ring, &anchor)),
            ring,
            geometry,
            live,
            anchor,
            anchor_page: 0..0,
            reclaim: Reclaim::Idle,
            previous_run,
            confirmed: end.address,
            batch: head.address,
            head,
            written: JournalMark(0),
            batched: JournalMark(0),
            on_disk: JournalMark(0),
            marked: JournalMark(0),
            flushed: JournalMark(0),
            appended: (JournalMark(0), VolumeId::ROOT),
        };
        Ok((log, recovery))
    }

    /// Makes a journal on a blank medium that durably holds all of `recovery`.
    pub fn create(medium: M, seed: u64, recovery: &Recovery) -> Result<Self, OpenError> {
        Self::create_as(medium, seed, None, recovery)
    }

    /// As [`Self::create`], with the number of [`Self::open_as`].
    pub(crate) fn create_as(
        medium: M,
        seed: u64,
        number: Option<u32>,
        recovery: &Recovery,
    ) -> Result<Self, OpenError> {
        let size = medium.size();
        let (mut log, _) = Self::open_as(medium, seed, number)?;
        // The entries may have come from a journal that had used its reserve.
        let geometry = log.geometry;
        log.geometry.reserve = geometry.copy_reserve;
        for (&volume, copy) in &recovery.copies {
            let records = copy.records.iter().cloned().map(JournalEntry::Record);
            let metadata = copy.metadata.clone().map(JournalEntry::CopyMetadata);
            for entry in records.chain([JournalEntry::Seal(copy.sealed)]).chain(metadata) {
                log.append(volume, &entry).map_err(|JournalFull| OpenError::TooSmall(size))?;
            }
        }
        log.geometry = geometry;
        while let Some(flush) = log.begin_flush() {
            log.complete(&flush)?;
        }
        Ok(log)
    }

    /// The medium, as it is at this moment.
    pub fn medium(&self) -> &M {
        &self.ring.medium
    }

    /// How far the journal is durable: recovery finds these entries, or reports damage.
    pub fn flushed(&self) -> JournalMark {
        self.flushed
    }

    /// From now on small batches get a mirror, unless the medium needs no flush.
    pub fn start_mirroring(&mut self) {
        self.mirrors.is_on = !self.ring.medium.is_volatile();
    }

    /// Appends a flush marker if the last entries have only a mirror, so that damage to both their
    /// versions is reported. Call it when no batch has come for a while. Returns whether it did.
    pub fn mark_idle(&mut self) -> bool {
        self.lacks_marker().then(|| self.write_marker()).is_some()
    }

    /// Closes a batch of all that has been written since the last, if anything has. Reclaiming and
    /// marking happen here too, so call it after releasing and after a flush, and not only after appending.
    pub fn begin_flush(&mut self) -> Option<Flush> {
        self.reclaim();
        // A batch that is written anyway always vouches for the one before.
        if self.needs_marker() || (self.written > self.batched && self.lacks_marker()) {
            self.write_marker();
        }
        if self.written == self.batched {
            return None;
        }
        self.batched = self.written;
        let end = self.batch_end();
        if !self.ring.medium.is_volatile() {
            self.head.address = self.ring.pad(self.head.address, PAGE);
        }
        let (written, vouched) = (self.written, self.marked);
        let batch = std::mem::replace(&mut self.batch, self.head.address)..self.head.address;
        let [entries, wrapped] = self.ring.locate(batch.clone());
        let [mirror, rest] = self.mirrors.write(&mut self.ring, self.geometry, batch, written);
        let pages = [entries, wrapped, std::mem::take(&mut self.anchor_page), mirror, rest];
        let mark = if self.mirrors.cover_all_after(vouched) { written } else { vouched };
        Some(Flush { mark, written, vouched, end, pages })
    }

    /// Flushes a batch on this thread. Batches complete in the order in which they began.
    pub fn complete(&mut self, flush: &Flush) -> io::Result<()> {
        flush.pages().try_for_each(|pages| self.ring.medium.flush(pages))?;
        self.confirm(flush);
        Ok(())
    }

    /// Records that this batch and all earlier ones are on the disk.
    pub(crate) fn confirm(&mut self, flush: &Flush) {
        assert!(flush.written > self.on_disk, "batches complete in order");
        self.on_disk = flush.written;
        self.flushed = self.flushed.max(flush.mark);
        self.confirmed = self.confirmed.max(flush.end);
        self.mirrors.release(flush.vouched);
        if matches!(self.reclaim, Reclaim::Anchored(mark) if mark <= self.on_disk) {
            self.mirrors.limit =
                std::mem::replace(&mut self.limit, limit(&self.ring, &self.anchor));
            self.reclaim = Reclaim::Idle;
        }
        // In memory, a marker is in place as soon as it is written.
        if self.ring.medium.is_volatile() {
            if self.needs_marker() {
                let is_idle = self.written == self.on_disk;
                self.write_marker();
                if is_idle {
                    (self.written, self.confirmed) = (self.on_disk, self.head.address);
                }
            }
            self.flushed = self.marked;
        }
    }

    /// Whether an appended entry is on the disk, and nothing shows that yet. The reserve has room
    /// only for the marker that covers every entry.
    fn lacks_marker(&self) -> bool {
        let (appended, _) = self.appended;
        let reserve = if appended <= self.on_disk { 0 } else { self.geometry.copy_reserve };
        self.marked < appended.min(self.on_disk) && HEADER + reserve <= self.free()
    }

    /// Whether a marker is worth a flush of its own: an entry is not yet reported as durable, or a
    /// mirror is in the way of the largest record.
    fn needs_marker(&self) -> bool {
        let Geometry { body_max, reserve, .. } = self.geometry;
        let is_near = |mirror| mirror < self.head.address + entry_size(body_max) + reserve;
        let is_awaited = self.flushed < self.appended.0.min(self.on_disk);
        self.lacks_marker() && (is_awaited || self.mirrors.oldest().is_some_and(is_near))
    }

    fn write_marker(&mut self) {
        let (_, volume) = self.appended;
        self.write_no_op(volume, &[]);
    }

    /// Writes a truncation that removes nothing, which every release can read.
    fn write_no_op(&mut self, volume: VolumeId, body: &[u8]) {
        let (kind, volume, index) = (kind::TRUNCATE.into(), volume.0.into(), u64::MAX.into());
        self.write(Header { kind, volume, index, ..Header::default() }, body);
    }

    /// Whether any of a volume's records up to `index` has yet to be released.
    pub(crate) fn holds(&self, volume: VolumeId, index: Index) -> bool {
        self.live.first_record(volume).is_some_and(|first| first <= index)
    }

    /// The address by which all that the ring holds now will have been overwritten. There is none if
    /// the ring has never had an entry.
    pub(crate) fn lap_end(&self) -> Option<u64> {
        self.live.volumes().next().map(|_| self.head.address + self.ring.capacity)
    }

    /// Moves the head on with an entry of zeros, if a record of that size would fit.
    pub(crate) fn write_filler(&mut self) {
        static ZEROS: [u8; FILLER] = [0; FILLER];
        let volume = self.live.volumes().next().map(|(volume, ..)| volume);
        if let Some(volume) = volume.filter(|_| FILLER < self.room()) {
            self.write_no_op(volume, &ZEROS);
        }
    }

    /// Whether [`Self::begin_flush`] has anything to do.
    pub(crate) fn has_work(&self) -> bool {
        self.written > self.batched
            || self.needs_marker()
            || match self.reclaim {
                Reclaim::Idle => self.should_drop_oldest() || self.should_repeat_anchor(),
                Reclaim::Copied(mark) => mark <= self.on_disk,
                Reclaim::Anchored(_) => false,
            }
    }

    pub(crate) fn confirmed(&self) -> u64 {
        self.confirmed
    }

    /// How far this journal is on the disk.
    pub fn position(&self) -> JournalPosition {
        position(self.ring.salt, self.confirmed)
    }

    /// Names this journal and this opening of it.
    pub(crate) fn run(&self) -> u64 {
        run_id(self.ring.salt, &self.anchor)
    }

    pub(crate) fn previous_run(&self) -> Option<(u64, u64)> {
        self.previous_run
    }

    /// Notes that this journal was made from all that the `old` one had.
    pub(crate) fn succeed(&mut self, old: &Self) {
        self.previous_run = old.previous_run;
    }

    /// Where the open batch's entries end, or 0 if it has none.
    fn batch_end(&self) -> u64 {
        if self.head.address > self.batch { self.head.address } else { 0 }
    }

    fn free(&self) -> u64 {
        self.mirrors.oldest().map_or(self.limit, |it| it.min(self.limit)) - self.head.address
    }

    fn write(&mut self, mut header: Header, body: &[u8]) {
        header.previous = self.head.previous.into();
        header.address = self.head.address.into();
        header.confirmed = self.confirmed.into();
        header.run = self.anchor.run;
        header.body_len = (body.len() as u32).into();
        assert!(header.size() <= self.free(), "the head does not overrun the tail");
        header.own_checksum = header.header_sum(self.ring.salt).into();
        header.checksum = header.sum(self.ring.salt, body).into();
        self.ring.write(&header, body);
        self.live.apply(&header);
        self.mirrors.note_entry(header.size());
        self.head = header.end();
        self.marked = self.on_disk;
        self.written.0 += 1;
    }

    fn reclaim(&mut self) {
        if matches!(self.reclaim, Reclaim::Idle) {
            // About a segment is copied at a time, since commits wait behind it.
            let enough = self.head.address + self.geometry.segment;
            while self.head.address < enough && self.should_drop_oldest() {
                self.copy_oldest_forward();
                self.live.drop_oldest();
                // Besides the copies, this covers the seals and truncations that made entries dead.
                self.reclaim = Reclaim::Copied(self.written);
            }
        }
        if matches!(self.reclaim, Reclaim::Idle) && self.should_repeat_anchor() {
            self.reclaim = Reclaim::Copied(self.on_disk);
        }
        if matches!(self.reclaim, Reclaim::Copied(mark) if mark <= self.on_disk) {
            let tail = self.live.tail();
            self.anchor.tail = tail.address.into();
            self.anchor.tail_previous = tail.previous.into();
            // The copies are about to be the only ones, so damage to them must not pass for a crash.
            self.anchor.resumed = self.confirmed.into();
            // An anchor has no mirror, so it is weaker evidence than a marker that has one.
            if !self.mirrors.is_on {
                self.marked = self.on_disk;
            }
            self.anchor_page = self.anchor.write_next(&mut self.ring);
            self.written.0 += 1;
            self.reclaim = Reclaim::Anchored(self.written);
        }
    }

    /// Whether the older anchor keeps mirrors out of space that the newer one has freed.
    fn should_repeat_anchor(&self) -> bool {
        self.mirrors.is_on && self.mirrors.limit < self.limit
    }

    /// Whether to reclaim the oldest segment. Records that are only waiting for digestion are not
    /// worth copying, since they are about to be released. A stuck volume shows itself by the dead
    /// space that piles up behind its records.
    fn should_drop_oldest(&self) -> bool {
        let Some(cost) = self.live.oldest_bytes() else { return false };
        let Geometry { segment, reserve, .. } = self.geometry;
        let used = self.head.address - self.live.tail().address;
        let dead = used - self.live.bytes();
        let room = self.ring.capacity.saturating_sub(used + reserve);
        let trivial = cost <= segment / 64;
        let mostly_dead = used > self.ring.capacity / 4 && dead > used / 4 * 3;
        let cramped = dead > 2 * room && dead > copy_padding(self.live.bytes(), segment);
        cost <= self.free() && (trivial || mostly_dead || cramped)
    }

    fn copy_oldest_forward(&mut self) {
        let mut cursor = self.live.tail();
        while self.live.oldest_bytes() != Some(0) {
            let mut header = recover::successor(&self.ring, cursor).expect("the chain is whole");
            cursor = header.end();
            if self.live.contains(&header) {
                let body = self.ring.body(&header).expect("a live entry is as it was written");
                if header.kind == kind::RECORD {
                    header.kind = kind::COPY.into();
                }
                self.write(header, &body);
            }
        }
    }
}

pub(crate) fn last_run(medium: &impl Medium) -> Option<Run> {
    let Start::Anchored { salt, anchor } = recover::find_start(medium).ok()? else { return None };
    Some(Run { id: run_id(salt, &anchor), number: anchor.run.get() })
}

pub(crate) fn run_id(salt: u64, anchor: &Anchor) -> u64 {
    format::checksum(salt, &[anchor.run.as_bytes()])
}

/// The salt names the journal. It is a secret, which a checksum would give away.
#[expect(deprecated, reason = "its successor may change from one compiler to the next")]
pub(crate) fn position(salt: u64, address: u64) -> JournalPosition {
    let journal = std::hash::Hasher::finish(&std::hash::SipHasher::new_with_keys(salt, 0));
    JournalPosition { journal, address }
}

/// The address up to which the head may write: the page that holds a durable anchor's tail, one lap
/// on.
fn limit<M>(ring: &Ring<M>, anchor: &Anchor) -> u64 {
    anchor.tail.get() / PAGE * PAGE + ring.capacity
}

impl<M: Medium> Journal for Log<M> {
    fn append(
        &mut self,
        volume: VolumeId,
        entry: &JournalEntry,
    ) -> Result<JournalMark, JournalFull> {
        let Geometry { body_max, copy_reserve, reserve, .. } = self.geometry;
        let encoded;
        let (kind, epoch, index, body, reserve) = match entry {
            JournalEntry::Record(record) => {
                let position = record.position;
                let reserve = if record.makes_room() { copy_reserve } else { reserve };
                (kind::RECORD, position.epoch.0, position.index.0, &record.body[..], reserve)
            }
            JournalEntry::Refill(Record { position, body }) => {
                (kind::COPY, position.epoch.0, position.index.0, &body[..], reserve)
            }
            JournalEntry::Truncate(index) => (kind::TRUNCATE, 0, index.0, &[][..], copy_reserve),
            JournalEntry::Seal(epoch) => (kind::SEAL, epoch.0, 0, &[][..], copy_reserve),
            JournalEntry::CopyMetadata(metadata) => {
                encoded = metadata.encode();
                (kind::METADATA, 0, 0, &encoded[..], copy_reserve)
            }
        };
        assert!(body.len() as u64 <= body_max, "a record is at most an eighth of the journal");
        if entry_size(body.len() as u64) + reserve > self.free() {
            return Err(JournalFull);
        }
        let (kind, volume, epoch, index) =
            (kind.into(), volume.0.into(), epoch.into(), index.into());
        self.write(Header { kind, volume, epoch, index, ..Header::default() }, body);
        self.appended = (self.written, VolumeId(volume.get()));
        Ok(self.written)
    }

    fn release(&mut self, volume: VolumeId, index: Index) {
        self.live.release(volume, index);
    }

    fn fill(&self) -> f64 {
        let Geometry { reserve, mirror_distance, .. } = self.geometry;
        let share_left = |end: u64, whole: u64| {
            (end - self.head.address).saturating_sub(reserve) as f64 / (whole - reserve) as f64
        };
        // While its disk hangs, a journal fills up to the oldest mirror.
        let before_mirror = self.mirrors.oldest().map_or(1.0, |it| share_left(it, mirror_distance));
        1.0 - share_left(self.limit, self.ring.capacity).min(before_mirror)
    }

    fn room(&self) -> usize {
        self.free().saturating_sub(self.geometry.reserve + 2 * HEADER) as usize
    }
}
