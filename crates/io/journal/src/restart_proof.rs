//! Proves to a restarted daemon that its disk has not gone back (R13).
//!
//! A disk cannot show that by itself, because an older image of it is just as consistent. The proof
//! is memory that outlives a daemon, and that no image of the disk contains. It names the journal,
//! the daemon that last wrote to it, and how far that daemon had flushed. It also lists the copies
//! that had caught up.
//!
//! ```text
//! slot 0   id of the journal and its run │ flushed address │ 0       │ checksum
//! others   volume + 1                    │ epoch           │ durable │ checksum
//! ```
//!
//! Invariant: slot 0 is written before any shard hears of a flush. A slot that a killed daemon has
//! left half written fails its checksum, and then proves nothing.

use std::collections::BTreeMap;

use emberfs_types::{CaughtUp, Epoch, Index, VolumeId};
use zerocopy::IntoBytes;

use crate::{Log, Medium, Recovery, format};

const SLOT: u64 = 32;
/// Changes with the layout, so that another release's slots prove nothing.
const SALT: u64 = 1;

/// A node's proof, on a medium that needs no flush.
#[derive(Debug)]
pub struct RestartProof<M> {
    medium: M,
    run: u64,
    slots: BTreeMap<VolumeId, u64>,
    free: Vec<u64>,
}

impl<M: Medium> RestartProof<M> {
    /// Takes the proof over for `log`, which has just been opened. If that has all that the last
    /// daemon flushed, the copies in `recovery` are told whether they had caught up. Otherwise the
    /// proof starts empty.
    pub fn resume(medium: M, log: &Log<impl Medium>, recovery: &mut Recovery) -> Self {
        let mut this = Self { medium, run: log.run(), slots: BTreeMap::new(), free: Vec::new() };
        let holds = this.get(0).is_some_and(|[run, flushed, _]| {
            log.previous_run().is_some_and(|(previous, end)| previous == run && end >= flushed)
        });
        for slot in (1..this.medium.size() / SLOT).rev() {
            let found = this.get(slot).filter(|_| holds).and_then(|[key, epoch, durable]| {
                let volume = VolumeId(key.checked_sub(1)?.try_into().ok()?);
                let caught_up = CaughtUp { epoch: Epoch(epoch), durable: Index(durable) };
                recovery.copies.get_mut(&volume)?.caught_up = Some(caught_up);
                Some(volume)
            });
            match found {
                Some(volume) => _ = this.slots.insert(volume, slot),
                None => this.free_slot(slot),
            }
        }
        this.note_flush(log);
        this
    }

    /// Notes how far `log` is flushed.
    pub fn note_flush(&mut self, log: &Log<impl Medium>) {
        self.put(0, [self.run, log.confirmed(), 0]);
    }

    /// As in [`Journal::note_caught_up`](emberfs_types::Journal::note_caught_up). A copy for which
    /// there is no room has no proof.
    pub fn note_caught_up(&mut self, volume: VolumeId, caught_up: Option<CaughtUp>) {
        match (self.slots.remove(&volume), caught_up) {
            (slot, Some(CaughtUp { epoch, durable })) => {
                let Some(slot) = slot.or_else(|| self.free.pop()) else { return };
                self.slots.insert(volume, slot);
                self.put(slot, [u64::from(volume.0) + 1, epoch.0, durable.0]);
            }
            (Some(slot), None) => self.free_slot(slot),
            (None, None) => {}
        }
    }

    /// Withdraws the proof, because the disk has failed a flush.
    pub fn withdraw(&mut self) {
        self.run = 0;
        self.medium.write(0, &[0; SLOT as usize]);
    }

    /// The medium, as it is at this moment.
    pub fn medium(&self) -> &M {
        &self.medium
    }

    fn get(&self, slot: u64) -> Option<[u64; 3]> {
        let [words @ .., checksum]: [u64; 4] = format::read(&self.medium, slot * SLOT);
        (checksum == format::checksum(SALT, &[words.as_bytes()])).then_some(words)
    }

    fn put(&mut self, slot: u64, words: [u64; 3]) {
        let checksum = format::checksum(SALT, &[words.as_bytes()]);
        self.medium.write(slot * SLOT, [words[0], words[1], words[2], checksum].as_bytes());
    }

    fn free_slot(&mut self, slot: u64) {
        self.medium.write(slot * SLOT, &[0; SLOT as usize]);
        self.free.push(slot);
    }
}
