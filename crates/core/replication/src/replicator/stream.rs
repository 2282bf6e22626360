//! What a volume's primary needs: appending to the stream, and knowing how far and how fast it commits.

use bytes::Bytes;
use emberfs_types::{
    Epoch, Index, InodeId, Instant, Journal, NodeId, Position, RECORD_MAX, Record, VolumeId,
};

use super::Replicator;
use crate::Deferral;
use crate::commit::backpressure::FILL_STOP;
use crate::copy::VolumeCopy;
use crate::message::Topic;

/// The most ranges in one hint of what is being read.
const HINTS_MAX: usize = 16 << 10;

impl<J: Journal> Replicator<J> {
    /// Whether this node serves the volume and has room for a record of `len` bytes.
    pub fn can_append(&self, volume: VolumeId, len: usize) -> bool {
        self.copies.all.get(&volume).is_some_and(|copy| copy.can_append(&self.cx, len))
    }

    /// As [`Self::can_append`], for a record that may use the journal's reserve because other
    /// callers depend on it.
    pub fn has_reserve(&self, volume: VolumeId, len: usize) -> bool {
        self.copies.all.get(&volume).is_some_and(|copy| copy.has_reserve(&self.cx, len))
    }

    /// Appends a record to the volume's stream and to the journal. The next turn ships it.
    ///
    /// # Panics
    ///
    /// If this node does not serve the volume. Callers bound the memory by checking
    /// [`Self::can_append`] first, but a few small records beyond that limit do no harm.
    pub fn append(&mut self, volume: VolumeId, body: Bytes) -> Position {
        self.add_record(volume, body, None)
    }

    /// As [`Self::append`], but a small record waits for a group commit, unless it is
    /// [expedited](Self::expedite).
    pub fn append_deferred(
        &mut self,
        volume: VolumeId,
        body: Bytes,
        deferral: Deferral,
    ) -> Position {
        self.add_record(volume, body, Some(deferral))
    }

    /// Notes that a caller waits for this record's commit, so the record is no longer deferred.
    pub fn expedite(&mut self, volume: VolumeId, index: Index) {
        if let Some(copy) = self.copies.mark_dirty(volume).filter(|it| it.log.last().index < index)
        {
            copy.end_group_commit(&mut self.cx);
        }
    }

    /// Says whether only heavy writers are waiting for commits. One replica of each volume then gets
    /// its records in batches, where otherwise both race to acknowledge each.
    pub const fn set_bulk_only(&mut self, is_bulk_only: bool) {
        self.cx.is_bulk_only = is_bulk_only;
    }

    fn add_record(
        &mut self,
        volume: VolumeId,
        body: Bytes,
        deferral: Option<Deferral>,
    ) -> Position {
        assert!(body.len() <= RECORD_MAX, "a record of {} bytes", body.len());
        let copy = self.copies.mark_dirty(volume).filter(|copy| copy.serving().is_some());
        copy.expect("only a serving primary appends").append(&mut self.cx, body, deferral)
    }

    /// The records of this node's copy that its shared area lacks. Some may never be committed.
    pub fn undigested(&self, volume: VolumeId) -> impl Iterator<Item = Record> {
        self.copies.all.get(&volume).into_iter().flat_map(|copy| {
            let last = copy.log.last().index;
            copy.log.batch(copy.area.digested.clamp(copy.log.base().index, last), last, u64::MAX)
        })
    }

    /// Until when this node may answer from its own state, by its own clock.
    pub fn lease(&self, volume: VolumeId) -> Instant {
        let serving = self.copies.all.get(&volume).and_then(VolumeCopy::serving);
        serving.map_or(Instant(0), |leading| leading.lease(self.cx.now))
    }

    /// How much of the stream this node knows to be committed.
    pub fn committed(&self, volume: VolumeId) -> Index {
        self.copies.all.get(&volume).map_or(Index(0), |copy| copy.committed.get())
    }

    /// The latest epochs that began with an accepted loss.
    pub fn accepted_losses(&self, volume: VolumeId) -> Vec<Epoch> {
        let losses = self.copies.all.get(&volume).map(|copy| copy.members.accepted_losses());
        losses.into_iter().flatten().map(|(_, no_op)| no_op.epoch).collect()
    }

    /// Whether an operator's command may have cost the volume committed records. Unlike
    /// [`Self::accepted_losses`], this includes the losses that release 0.2 accepted.
    pub fn had_unclean_election(&self, volume: VolumeId) -> bool {
        self.copies.all.get(&volume).is_some_and(|it| !it.members.unclean_elections().is_empty())
    }

    /// The weight of the volume's uncommitted records.
    pub fn uncommitted(&self, volume: VolumeId) -> usize {
        let weight =
            |copy: &VolumeCopy| copy.log.weight(copy.committed.get(), copy.log.last().index);
        self.copies.all.get(&volume).map_or(0, weight) as usize
    }

    /// The bytes of a volume's records that this node has yet to flush.
    pub fn unflushed(&self, volume: VolumeId) -> usize {
        let weight = |copy: &VolumeCopy| copy.log.weight(copy.log.flushed(), copy.log.last().index);
        self.copies.all.get(&volume).map_or(0, weight) as usize
    }

    /// How hard to hold back the volume's writers, from 0 (not at all) to 1 (stop them).
    pub fn pressure(&self, volume: VolumeId) -> f64 {
        self.bottleneck(volume).1
    }

    /// The node that causes a volume's [pressure](Self::pressure), and that pressure.
    pub fn bottleneck(&self, volume: VolumeId) -> (NodeId, f64) {
        let copy = self.copies.all.get(&volume);
        copy.map_or((self.cx.config.node, 0.0), |copy| copy.bottleneck(&self.cx))
    }

    /// Whether this node's journal is so full that writers should have stopped.
    pub fn is_nearly_full(&self) -> bool {
        self.cx.journal.fill() >= FILL_STOP
    }

    /// Whether too few of the volume's copies have room for new data, so that it allows only deleting.
    pub fn space_low(&self, volume: VolumeId) -> bool {
        let serving = self.copies.all.get(&volume).and_then(VolumeCopy::serving);
        serving.is_some_and(|leading| leading.is_out_of_space(&self.cx))
    }

    /// The last time that the disk of one of a volume's copies ran short of room.
    pub fn ran_short_of_space(&self, volume: VolumeId) -> Option<Instant> {
        self.copies.all.get(&volume).and_then(VolumeCopy::serving)?.ran_short(&self.cx)
    }

    /// Tells the replicas which ranges (inode, offset, length) are being read, so that whichever
    /// takes over has them cached. Those that are struggling to keep up are spared.
    pub fn hint_reads(&mut self, volume: VolumeId, mut ranges: Vec<(InodeId, u64, u32)>) {
        let Some(leading) = self.copies.all.get(&volume).and_then(VolumeCopy::serving) else {
            return;
        };
        ranges.truncate(HINTS_MAX);
        for peer in &leading.peers {
            if peer.is_in_sync(&self.cx) && !leading.is_thin(peer.node) {
                self.cx.send(peer.node, volume, Topic::Warm(ranges.clone()));
            }
        }
    }

    /// Where the latest unclean election resumed the volume's stream, or 0. Confirmed records may be
    /// missing just before that index.
    pub fn last_unclean_election(&self, volume: VolumeId) -> Index {
        let last =
            self.copies.all.get(&volume).and_then(|it| it.members.unclean_elections().last());
        last.map_or(Index(0), |no_op| no_op.index)
    }
}
