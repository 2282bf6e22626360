//! Handles events from the journal, the shared area and the map, and starts reads.

use emberfs_types::{
    Damage, Event, Fetch, Instant, Journal, MapEvent, Placement, StoreEvent, StoreJob, VolumeId,
};

use super::Replicator;
use crate::copy::VolumeCopy;

impl<J: Journal> Replicator<J> {
    /// Takes an event from the journal, the shared area or the map.
    pub fn handle_event(&mut self, now: Instant, event: Event) {
        self.cx.set_time(now);
        match event {
            Event::Flushed(mark) => {
                if let Some(oldest) = self.cx.unflushed.front().filter(|entry| entry.mark <= mark) {
                    self.cx.disk.handle_flush(now, now - oldest.at);
                    self.cx.note_latency(now - oldest.at);
                }
                while let Some(entry) = self.cx.unflushed.pop_front_if(|entry| entry.mark <= mark) {
                    if let Some(copy) = self.copies.mark_dirty(entry.volume) {
                        copy.log.handle_flushed(entry.written);
                    }
                }
            }
            Event::Store(event) => self.handle_store(event),
            Event::Map(_) if self.is_absent => {}
            Event::Map(event) => self.handle_map(event),
        }
    }

    fn handle_store(&mut self, event: StoreEvent) {
        let (cx, copies) = (&mut self.cx, &mut self.copies);
        let mut exported = |id, chunk| {
            if let Some(copy) = cx.exports.get(&id).and_then(|&volume| copies.mark_dirty(volume)) {
                copy.handle_exported(cx, id, chunk);
            }
        };
        match event {
            StoreEvent::Exported(id, chunk) => exported(id, Some(chunk)),
            StoreEvent::ExportFailed(id) => exported(id, None),
            StoreEvent::Digested(volume, position) => {
                if let Some(copy) = copies.mark_dirty(volume) {
                    copy.handle_digested(cx, position.index);
                }
            }
            StoreEvent::Checkpointed(positions) => {
                let weight = cx.checkpoints.handle_checkpointed(cx.now, &cx.totals);
                cx.disk.handle_checkpoint(cx.now, weight, cx.config.log_bytes);
                for (volume, position) in positions {
                    if let Some(copy) = copies.mark_dirty(volume) {
                        copy.area.durable = copy.area.durable.max(position.index);
                    }
                }
            }
            StoreEvent::Imported(volume, stored) => {
                if let Some(copy) = copies.mark_dirty(volume) {
                    copy.handle_imported(cx, stored);
                }
            }
            StoreEvent::ImportFailed(volume, stored) => {
                if let Some(copy) = copies.mark_dirty(volume) {
                    copy.handle_import_failed(cx, stored);
                }
            }
            StoreEvent::ImportWithheld(volume, stored) => {
                if let Some(copy) = copies.mark_dirty(volume) {
                    copy.handle_import_withheld(cx, stored);
                }
            }
            StoreEvent::Unstaged(volume, stored) => {
                if let Some(copy) = copies.mark_dirty(volume) {
                    copy.handle_unstaged(stored);
                }
            }
            StoreEvent::Erased(volume, next) => {
                if let Some(copy) = copies.mark_dirty(volume) {
                    copy.handle_erased(cx, next);
                }
            }
            StoreEvent::Bare(volume, is_bare) => match copies.mark_dirty(volume) {
                Some(copy) => copy.is_bare = is_bare,
                None => _ = self.bare.insert(volume, is_bare),
            },
            StoreEvent::TakesPacks(known) => cx.known_packs = known,
            StoreEvent::FetchedCold(..) | StoreEvent::StillQueued(..) => {}
            StoreEvent::Fetched(..) | StoreEvent::Deferred(_) => {
                cx.disk.handle_read(cx.now, cx.fetches.silence(cx.now));
                cx.fetches.end(cx.now);
            }
            StoreEvent::Inspected(volume, report) => {
                if let Some(copy) = copies.mark_dirty(volume) {
                    copy.handle_inspected(cx, *report);
                }
            }
            StoreEvent::PatchesFlushed(volume) => {
                if let Some(copy) = copies.mark_dirty(volume) {
                    copy.repairs.handle_patch_flushed();
                }
            }
            StoreEvent::Backfilled(volume, lack, damaged) => {
                if let Some(copy) = copies.mark_dirty(volume) {
                    copy.handle_backfilled(cx, lack, &damaged);
                }
            }
            StoreEvent::PatchRead(volume, id, patch) => {
                if let Some(copy) = copies.mark_dirty(volume) {
                    copy.handle_old_bytes_read(cx, id, patch);
                }
            }
            StoreEvent::Damaged(damage) => {
                if let Some(copy) = damage.volume().and_then(|volume| copies.mark_dirty(volume)) {
                    copy.repairs.note(damage);
                }
            }
            StoreEvent::Space(level) => {
                cx.disk.handle_space(cx.now, level, &cx.totals);
                // Primaries must hear at once, since they go on sending records until they do.
                self.heartbeat_at = cx.now;
                self.advance_all();
            }
        }
    }

    fn handle_map(&mut self, event: MapEvent) {
        let volume = match &event {
            MapEvent::Seen(entry) | MapEvent::Read(entry) | MapEvent::Swapped(entry) => {
                let is_wanted = entry.copies.contains(&self.cx.config.node)
                    || self.invited.remove(&entry.volume)
                    // A node that has left must still free what its disks hold.
                    || self.has_on_disk(entry.volume);
                // A copy without a membership of its own would take a removal, or a forged
                // membership, from the map, and pass it on to the others as a fact.
                let journaled = self.journaled.get(&entry.volume);
                let would_be_misled =
                    !entry.has_three_copies() && journaled.is_none_or(|it| it.metadata.is_none());
                if is_wanted && !would_be_misled && !self.copies.all.contains_key(&entry.volume) {
                    self.add_copy(entry.clone());
                }
                entry.volume
            }
            MapEvent::Failed(volume) => *volume,
            MapEvent::Watermark(query, _) => query.volume,
        };
        if let Some(copy) = self.copies.mark_dirty(volume) {
            copy.handle_map(&mut self.cx, event);
        }
    }

    /// Notes that the volume was made after this node started, so that its copy here cannot have
    /// lost anything (R13). The volume's entry must have been handed in.
    pub fn note_creation(&mut self, volume: VolumeId) {
        if let Some(copy) = self.copies.mark_dirty(volume) {
            copy.saw_creation = copy.area.incomplete.is_none();
        }
    }

    /// Whether this node has, or has had, a copy of the volume.
    pub fn has_copy(&self, volume: VolumeId) -> bool {
        self.copies.all.contains_key(&volume) || self.has_on_disk(volume)
    }

    /// Whether the disks hold a copy that has not been taken up yet.
    pub(super) fn has_on_disk(&self, volume: VolumeId) -> bool {
        self.journaled.contains_key(&volume) || self.stored.contains_key(&volume)
    }

    pub(super) fn add_copy(&mut self, placement: Placement) {
        let (node, volume) = (self.cx.config.node, placement.volume);
        let journaled = self.journaled.remove(&volume).unwrap_or_default();
        let stored = self.stored.remove(&volume).unwrap_or_default();
        let mut copy =
            VolumeCopy::new(node, placement, journaled, stored, self.started, self.cx.now);
        copy.is_bare = self.bare.remove(&volume).unwrap_or_default();
        copy.link_up(&mut self.cx);
        self.copies.all.insert(volume, copy);
    }

    /// Takes damage that a read has met. Blocks and rows are fetched from another copy. A damaged
    /// store is beyond this crate: the node must start again and rebuild its index.
    pub fn handle_damage(&mut self, now: Instant, damage: Damage) {
        self.cx.set_time(now);
        if let Some(copy) = damage.volume().and_then(|volume| self.copies.mark_dirty(volume)) {
            copy.repairs.note_awaited(damage);
        }
    }

    /// Whether the copies that can be reached have all said that they lack this too (R18).
    pub fn is_unrepairable(&self, damage: Damage) -> bool {
        let copy = damage.volume().and_then(|volume| self.copies.all.get(&volume));
        copy.is_some_and(|copy| copy.repairs.is_unrepairable(damage))
    }

    /// Starts a read. It goes through here so that a primary whose reads hang is replaced (R7).
    pub fn fetch(&mut self, now: Instant, fetch: Fetch) {
        self.cx.set_time(now);
        self.cx.fetches.begin(now);
        self.cx.disk.begin_read(now);
        self.cx.store(StoreJob::Fetch(fetch));
    }
}
