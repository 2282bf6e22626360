//! One copy's log. Records are read from memory, and written to the journal to make them durable.
//!
//! ```text
//!   base          digested        committed      flushed      written        last
//!    │  history      │   to digest    │             │  flushing   │  no room yet │
//! ```
//!
//! A record is added to memory first, and to the journal when there is space. Appending therefore
//! never fails, and a full journal shows only as a late acknowledgement. Memory is bounded
//! elsewhere: the primary stops admitting changes, and sends a replica only a window beyond what
//! that replica has flushed.
//!
//! `committed` may be on either side of `flushed` and `written`, because the two other copies can
//! commit without this one. The same holds for `digested`, because records that do not fit in the
//! journal are digested from memory (see `commit::bypass`).

use std::collections::VecDeque;

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    CopyMetadata, Epoch, Index, Instant, Integrity, JournalCopy, JournalEntry, JournalFull,
    Position, Record, VolumeId,
};

use crate::commit::backpressure::{FILL_SPARE, NEEDED};
use crate::context::{Cx, Unflushed};

/// The approximate overhead of a record, in memory and in the journal alike. A record's *weight* is
/// its body plus this.
const RECORD_OVERHEAD: u64 = 64;

struct Held {
    record: Record,
    /// The weight of this record and all before it, from an arbitrary start.
    total: u64,
    arrived: Instant,
}

/// The state of the log that becomes durable when a given journal entry is flushed.
#[derive(Clone, Copy)]
pub(crate) struct Written {
    truncations: u64,
    through: Index,
    sealed: Epoch,
    metadata_entries: u64,
    /// The index of the entry if it is a record, and its checkpoint if it is metadata.
    record: Option<Index>,
    checkpoint: Option<Index>,
}

pub(crate) struct Log {
    volume: VolumeId,
    /// The position just before the first record in memory. Always committed.
    base: Position,
    base_total: u64,
    records: VecDeque<Held>,
    written: Index,
    flushed: Index,
    released: Index,
    /// How far the flushed journal itself shows that the log has got: by its last record, and by the
    /// checkpoint in its metadata.
    shown_record: Index,
    shown_checkpoint: Index,
    /// The same checkpoint as it was last written, flushed or not.
    written_checkpoint: Index,
    /// Whether the copy's mark says that the journal shows all that it has acknowledged (R17).
    pub is_marked: bool,
    /// The greatest epoch sealed: decided, written, and flushed.
    sealed: Epoch,
    sealed_written: Epoch,
    sealed_flushed: Epoch,
    /// A truncation that has not been written to the journal yet.
    owed_truncation: Option<Index>,
    /// Records that the journal held beyond a gap. They are kept to repair this log and others'.
    detached: Vec<Record>,
    /// Whether the journal still has them. They may be the only sound copies, so they stay there
    /// until the log grows other than by [`Self::refill`].
    is_detached_journaled: bool,
    /// Counts truncations, so that the flush of a truncated record is not mistaken for the flush of
    /// its replacement.
    truncations: u64,
    truncations_flushed: u64,
    /// Metadata that has not been written to the journal yet, and how many metadata entries have
    /// been written and flushed.
    unwritten_metadata: Option<Box<CopyMetadata>>,
    /// Whether that metadata counts among those entries, so that its flush is waited for.
    is_metadata_awaited: bool,
    metadata_entries: u64,
    metadata_flushed: u64,
}

impl Log {
    /// Joins what the journal held to a shared area that ends at `digested`. Either may be older
    /// than the other, or empty; records that do not connect to `digested` are detached. `checkpoint` is
    /// that of the journal's metadata.
    pub fn recover(
        volume: VolumeId,
        found: JournalCopy,
        digested: Position,
        checkpoint: Index,
        now: Instant,
    ) -> Self {
        let JournalCopy { sealed, mut records, .. } = found;
        let found_last = records.last().map(|record| record.position);
        let split = records.partition_point(|record| record.position.index <= digested.index);
        let run_before = records[..split]
            .chunk_by(|a, b| follows(a.position, b.position))
            .next_back()
            .filter(|run| run[run.len() - 1].position.index == digested.index);
        // Digested records are kept as history, in case another copy stopped a little earlier.
        let (base, first) = match run_before {
            Some(run) if run[run.len() - 1].position == digested => {
                (run[0].position, split - run.len() + 1)
            }
            Some(_) => (digested, records.len()),
            None => (digested, split),
        };

        let mut log = Self {
            volume,
            base,
            base_total: 0,
            records: VecDeque::new(),
            written: Index(0),
            flushed: Index(0),
            released: Index(0),
            shown_record: Index(0),
            shown_checkpoint: checkpoint,
            written_checkpoint: checkpoint,
            is_marked: false,
            sealed,
            sealed_written: sealed,
            sealed_flushed: sealed,
            owed_truncation: None,
            detached: Vec::new(),
            is_detached_journaled: false,
            truncations: 0,
            truncations_flushed: 0,
            unwritten_metadata: None,
            is_metadata_awaited: false,
            metadata_entries: 0,
            metadata_flushed: 0,
        };
        let mut rest = records.drain(first..).peekable();
        while let Some(record) = rest.next_if(|record| follows(log.last(), record.position)) {
            log.push(record, now);
        }
        let last = log.last().index;
        (log.written, log.flushed) = (last, last);
        let kept = if log.records.is_empty() { Index(0) } else { last };
        log.shown_record = kept;
        if rest.peek().is_some_and(|record| record.position.index > last.next()) {
            (log.detached, log.is_detached_journaled) = (rest.collect(), true);
        } else if found_last.is_some_and(|found| found != log.last()) {
            log.owe_truncation(kept);
        }
        log
    }

    /// The last record that recovery found beyond a gap, which no crash explains.
    pub fn last_detached(&self) -> Option<Position> {
        self.detached.last().map(|record| record.position)
    }

    pub fn drop_detached(&mut self) {
        self.detached = Vec::new();
    }

    /// Records, detached or not, that continue a log which ends at `after`. They weigh about `limit`
    /// at most.
    pub fn continuation(&self, after: Position, integrity: &Integrity, limit: u64) -> Vec<Record> {
        if self.holds(after) && after != self.last() {
            return self.batch(after.index, self.last().index, limit).collect();
        }
        let (mut last, mut weight) = (after, 0);
        let continues = |record: &&Record| {
            let is_next = weight < limit && follows(last, record.position);
            (last, weight) = (record.position, weight + weigh(record));
            is_next
        };
        self.detached_after(after, integrity).iter().take_while(continues).cloned().collect()
    }

    /// The detached records beyond `after`, if the first of them is known to be of the same log.
    fn detached_after(&self, after: Position, integrity: &Integrity) -> &[Record] {
        let count = self.detached.partition_point(|it| it.position.index <= after.index);
        let (before, rest) = self.detached.split_at(count);
        // One primary makes one record for each index, so neighbours of one epoch belong together.
        let connects = before.last().is_some_and(|record| record.position == after)
            || integrity.damaged_epoch_bounds.contains(&Some(after))
            || rest.first().is_some_and(|record| record.position.epoch == after.epoch);
        if connects { rest } else { &[] }
    }

    /// How many of another copy's `records` this log can take without departing from the more
    /// advanced log that it had before the damage. The other copy may be a deposed primary, whose
    /// last records were never committed, while the damaged and detached ones were.
    pub fn count_compatible(&self, records: &[Record], integrity: &Integrity) -> usize {
        if integrity.damaged_through <= records.last().map(|record| record.position) {
            return records.len();
        }
        let position_in = |records: &[Record], index: Index| {
            let at = records.binary_search_by_key(&index, |it| it.position.index).ok()?;
            Some(records[at].position)
        };
        let is_compatible = |&&Record { position, .. }: &&Record| {
            let next = position.index.next();
            let precedes = |neighbour| {
                position_in(records, next) == Some(neighbour)
                    || !self.detached_after(position, integrity).is_empty()
            };
            let is_superseded_by =
                |own: &Position| own.index <= position.index && own.epoch > position.epoch;
            !integrity.damaged_epoch_bounds.iter().flatten().any(is_superseded_by)
                && position_in(&self.detached, position.index).is_none_or(|own| own == position)
                && position_in(&self.detached, next).is_none_or(precedes)
        };
        records.iter().take_while(is_compatible).count()
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        self.records.back().map_or(self.base, |held| held.record.position)
    }

    pub fn written(&self) -> Index {
        self.written
    }

    /// How far the log would survive a power cut. Records that are durable only in the shared area
    /// count once the journal says so, since it must know what the loss of that area would cost.
    pub fn flushed(&self) -> Index {
        if is_planted(Bug::SkipFlush) {
            self.written
        } else if self.is_marked {
            self.flushed.min(self.shown_record.max(self.shown_checkpoint))
        } else {
            self.flushed
        }
    }

    pub fn sealed(&self) -> Epoch {
        self.sealed
    }

    pub fn is_seal_flushed(&self) -> bool {
        self.sealed_flushed == self.sealed
    }

    fn held(&self, index: Index) -> Option<&Held> {
        self.records.get(index.0.checked_sub(self.base.index.0 + 1)? as usize)
    }

    /// The position at an index from the base to the last.
    pub fn position_at(&self, index: Index) -> Option<Position> {
        if index == self.base.index {
            return Some(self.base);
        }
        self.held(index).map(|held| held.record.position)
    }

    pub fn holds(&self, position: Position) -> bool {
        self.position_at(position.index) == Some(position)
    }

    fn is_between_fragments(&self, index: Index) -> bool {
        self.held(index).is_some_and(|held| held.record.is_between_fragments())
    }

    /// The last index up to `index` at which a digest may end, or else the base.
    pub fn boundary_at_or_before(&self, mut index: Index) -> Index {
        while self.is_between_fragments(index) {
            index.0 -= 1;
        }
        index
    }

    /// The first index from `index` on at which a digest may end, or else the last.
    pub fn boundary_at_or_after(&self, mut index: Index) -> Index {
        while self.is_between_fragments(index) {
            index = index.next();
        }
        index.min(self.last().index)
    }

    /// When a record reached this node, if it is still in memory.
    pub fn arrival(&self, index: Index) -> Option<Instant> {
        self.held(index).map(|held| held.arrived)
    }

    /// The last position that this log could share with a log that holds `bound` and perhaps
    /// nothing after it. Skipping whole epochs finds the point of divergence in one or two round
    /// trips.
    pub fn last_within(&self, bound: Position) -> Option<Position> {
        let within = |at: Position| at.index <= bound.index && at.epoch <= bound.epoch;
        match self.records.partition_point(|held| within(held.record.position)) {
            0 => Some(self.base).filter(|&base| within(base)),
            count => Some(self.records[count - 1].record.position),
        }
    }

    /// How far this log is known to match another, whose epochs end at `ends`.
    pub fn shared_with(&self, ends: &[Position]) -> Index {
        let shared = |&end: &Position| self.last_within(end).filter(|it| it.epoch == end.epoch);
        ends.iter().filter_map(shared).map(|position| position.index).max().unwrap_or_default()
    }

    /// The weight of the records in memory after `after`, up to and including `through`.
    pub fn weight(&self, after: Index, through: Index) -> u64 {
        self.total(through).saturating_sub(self.total(after))
    }

    /// The running total of the records' weights at `index`, or at the nearest index in memory.
    pub fn total(&self, index: Index) -> u64 {
        self.held(index.min(self.last().index)).map_or(self.base_total, |held| held.total)
    }

    /// The records after `after` and up to `through`, stopping once their weight reaches `limit`.
    pub fn batch(&self, after: Index, through: Index, limit: u64) -> impl Iterator<Item = Record> {
        let offset = |index: Index| (index.0 - self.base.index.0) as usize;
        let mut weight = 0;
        self.records.range(offset(after)..offset(through)).map_while(move |held| {
            let has_room = weight < limit;
            weight += weigh(&held.record);
            has_room.then(|| held.record.clone())
        })
    }

    pub fn push(&mut self, record: Record, now: Instant) {
        if self.is_detached_journaled {
            self.owe_truncation(self.written);
        }
        self.push_in_memory(record, now);
    }

    /// Adds a record that damage had cost this log. The detached records stay in the journal, unless
    /// recovery could then take one for this record's successor when it is not.
    pub fn refill(&mut self, record: Record, integrity: &Integrity, now: Instant) {
        let next = record.position.index.next();
        let has_neighbour =
            self.detached.binary_search_by_key(&next, |it| it.position.index).is_ok();
        if has_neighbour && self.detached_after(record.position, integrity).is_empty() {
            self.push(record, now);
        } else {
            self.push_in_memory(record, now);
        }
    }

    fn push_in_memory(&mut self, record: Record, now: Instant) {
        assert_eq!(record.position.index, self.last().index.next(), "a log has no gaps");
        let total = self.records.back().map_or(self.base_total, |held| held.total) + weigh(&record);
        self.records.push_back(Held { record, total, arrived: now });
    }

    /// Forgets the records beyond `index`, which a newer primary has shown to diverge (R4).
    pub fn truncate(&mut self, index: Index) {
        self.records.truncate((index.0 - self.base.index.0) as usize);
        self.flushed = self.flushed.min(index);
        if self.written > index {
            self.written = index;
            self.owe_truncation(index);
        }
    }

    /// The shared area now durably ends at `snapshot`. Records that continue it are kept.
    pub fn rebase(&mut self, snapshot: Position) {
        if !self.holds(snapshot) {
            self.records.clear();
            self.base = snapshot;
            (self.written, self.flushed) = (snapshot.index, snapshot.index);
            self.owe_truncation(Index(0));
        }
    }

    /// Forgets every record, as on an empty disk. The seal stays.
    pub fn clear(&mut self) {
        self.records.clear();
        self.base = Position::default();
        (self.written, self.flushed) = (Index(0), Index(0));
        self.owe_truncation(Index(0));
    }

    fn owe_truncation(&mut self, index: Index) {
        self.is_detached_journaled = false;
        self.shown_record = self.shown_record.min(index);
        self.owed_truncation = Some(self.owed_truncation.map_or(index, |owed| owed.min(index)));
        self.truncations += 1;
    }

    pub fn seal(&mut self, epoch: Epoch) {
        self.sealed = self.sealed.max(epoch);
    }

    /// Queues metadata for the journal, ahead of any record that has not been written.
    pub fn queue_metadata(&mut self, metadata: CopyMetadata) {
        self.queue_unawaited_metadata(metadata);
        self.is_metadata_awaited = true;
    }

    /// As [`Self::queue_metadata`], for a change that no acknowledgement or vote depends on.
    pub fn queue_unawaited_metadata(&mut self, metadata: CopyMetadata) {
        self.unwritten_metadata = Some(Box::new(metadata));
    }

    pub fn is_metadata_flushed(&self) -> bool {
        !self.is_metadata_awaited && self.metadata_flushed == self.metadata_entries
    }

    /// Drops digested records up to `through` from memory, up to a total weight of `limit`.
    pub fn forget(&mut self, through: Index, limit: u64) {
        let stop = self.base_total.saturating_add(limit);
        while self.base.index < through && self.base_total < stop {
            let held = self.records.pop_front().expect("only held records are forgotten");
            (self.base, self.base_total) = (held.record.position, held.total);
        }
    }

    /// Writes the pending entries other than records.
    pub fn write_state(&mut self, cx: &mut Cx<'_>) -> Result<(), JournalFull> {
        if let Some(index) = self.owed_truncation {
            // The truncation may remove the only records that show how far the log has got, and a crash
            // may keep nothing that follows it. So a new checkpoint is also written ahead of it.
            let is_new = |it: &CopyMetadata| it.integrity.checkpoint > self.written_checkpoint;
            if let Some(metadata) = self.unwritten_metadata.clone().filter(|it| is_new(it)) {
                let is_awaited = std::mem::take(&mut self.is_metadata_awaited);
                let written = self.append(cx, &JournalEntry::CopyMetadata(metadata.clone()));
                (self.unwritten_metadata, self.is_metadata_awaited) = (Some(metadata), is_awaited);
                written?;
            }
            self.append(cx, &JournalEntry::Truncate(index))?;
        }
        if self.sealed_written < self.sealed {
            self.append(cx, &JournalEntry::Seal(self.sealed))?;
        }
        if let Some(metadata) = self.unwritten_metadata.clone() {
            self.append(cx, &JournalEntry::CopyMetadata(metadata))?;
        }
        Ok(())
    }

    /// Writes pending entries to the journal, as far as it has space. A replica passes the commit
    /// index as `committed`. It then leaves the last of the space to other volumes, unless a commit
    /// is waiting for its flush.
    pub fn write(&mut self, cx: &mut Cx<'_>, committed: Option<Index>) -> Result<(), JournalFull> {
        self.write_state(cx)?;
        while let Some(held) = self.held(self.written.next()) {
            let is_spare = |committed| self.written < committed || cx.now - held.arrived < NEEDED;
            if cx.journal.fill() > FILL_SPARE && committed.is_some_and(is_spare) {
                return Err(JournalFull);
            }
            let entry = if self.is_detached_journaled {
                JournalEntry::Refill
            } else {
                JournalEntry::Record
            };
            self.append(cx, &entry(held.record.clone()))?;
        }
        Ok(())
    }

    fn append(&mut self, cx: &mut Cx<'_>, entry: &JournalEntry) -> Result<(), JournalFull> {
        let mark = cx.journal.append(self.volume, entry)?;
        let (mut record, mut checkpoint) = (None, None);
        match entry {
            JournalEntry::Record(it) | JournalEntry::Refill(it) => {
                (self.written, record) = (it.position.index, Some(it.position.index));
            }
            JournalEntry::Truncate(_) => self.owed_truncation = None,
            JournalEntry::Seal(epoch) => self.sealed_written = *epoch,
            JournalEntry::CopyMetadata(metadata) => {
                self.written_checkpoint = metadata.integrity.checkpoint;
                checkpoint = Some(self.written_checkpoint);
                self.unwritten_metadata = None;
                self.metadata_entries += u64::from(std::mem::take(&mut self.is_metadata_awaited));
            }
        }
        let written = Written {
            truncations: self.truncations,
            through: self.written,
            sealed: self.sealed_written,
            metadata_entries: self.metadata_entries,
            record,
            checkpoint,
        };
        cx.unflushed.push_back(Unflushed { mark, at: cx.now, volume: self.volume, written });
        Ok(())
    }

    pub fn handle_flushed(&mut self, written: Written) {
        self.sealed_flushed = written.sealed;
        self.metadata_flushed = written.metadata_entries;
        self.truncations_flushed = written.truncations;
        self.shown_checkpoint = written.checkpoint.unwrap_or(self.shown_checkpoint);
        if written.truncations == self.truncations {
            self.shown_record = written.record.unwrap_or(self.shown_record);
            self.flushed = self.flushed.max(written.through);
        }
    }

    /// Notes that the records up to `durable` are durable in the shared area, so the journal may
    /// skip them and reuse their space. Reuse waits until any truncation is flushed. Otherwise
    /// recovery could find divergent records that seem to follow on from the shared area.
    pub fn release(&mut self, cx: &mut Cx<'_>, durable: Index) {
        (self.written, self.flushed) = (self.written.max(durable), self.flushed.max(durable));
        if durable > self.released && self.truncations_flushed == self.truncations {
            cx.journal.release(self.volume, durable);
            self.released = durable;
        }
    }
}

fn follows(before: Position, after: Position) -> bool {
    after.index == before.index.next() && after.epoch >= before.epoch
}

fn weigh(record: &Record) -> u64 {
    record.body.len() as u64 + RECORD_OVERHEAD
}
