//! Writes packs. Ageing, the lap and moves between disks are all this one routine.
//!
//! 1. [Search](super::choice) for the files, and sort them by bin, directory and inode.
//! 2. Add rows for the new packs, and make those durable.
//! 3. Write a pack from verified bytes. Damaged extents are reported, and stay where they are.
//! 4. Sync the pack, and read it back.
//! 5. Switch its extents in small batches, each only if its row is unchanged. Stamps stay.
//!
//! A repack may be dropped, or lose power, after any step. Whatever it has not switched is then garbage.

use std::ops::DerefMut;
use std::sync::Arc;

use emberfs_types::{Block, Damage, Timestamp, VolumeId};
use siphasher::sip::SipHasher13;

use super::choice::{Planned, Search};
use super::preloaded::Preloaded;
use super::writing::Switch;
use crate::extent::Extent;
use crate::key::{self, Key};
use crate::{
    Choice, Fault, Medium, Pack, PackHash, PackId, PackName, PackWriter, Priority, Rows,
    ShelfError, ShelfId, TRANSFER_MAX, Tiered, View, Writer,
};

/// A pack is closed once it is this long, or has this many extents.
const PACK_BYTES: u64 = 1 << 30;
const PACK_EXTENTS: usize = 1 << 17;

/// How much a step reads or writes. Looking at a file or at an extent counts as [`ROW_COST`].
const STEP_BYTES: usize = 4 << 20;
const ROW_COST: usize = 512;

/// Digestion waits for a batch of switches, which takes about a millisecond.
const SWITCHES_PER_BATCH: usize = 256;

/// Why a repack was abandoned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RepackError {
    /// Because of a slow disk.
    #[error(transparent)]
    Shelf(#[from] ShelfError),
    /// Because of the node's own.
    #[error(transparent)]
    Store(#[from] Fault),
}

impl From<Damage> for RepackError {
    fn from(damage: Damage) -> Self {
        Self::Store(damage.into())
    }
}

/// A repack of one copy that is under way.
pub struct Repack<M> {
    medium: Tiered<M>,
    volume: VolumeId,
    target: ShelfId,
    began: Timestamp,
    seed: u64,
    pack_bytes: u64,
    /// Keeps its packs from being deleted, although no extent points to them yet.
    hold: Arc<()>,
    search: Search,
    /// The files that are left, last first, and how far the first has been packed.
    plan: Vec<Planned>,
    offset: u64,
    /// Packs that have rows and no files.
    reserved: Vec<Pack>,
    phase: Phase,
    moved: u64,
    damage: Vec<Damage>,
}

enum Phase {
    Searching,
    Reserving,
    Flushing,
    Writing(Draft),
    Syncing(Draft),
    /// With the hash of the bytes that have been read back, and their number.
    Verifying(Draft, PackHash, u64),
    Recording(Draft),
    Switching(Vec<Switch>),
    Ended,
}

/// A pack that no extent points to yet.
struct Draft {
    pack: Pack,
    /// From its first byte until it is synced.
    file: Option<Box<dyn PackWriter>>,
    hash: PackHash,
    switches: Vec<Switch>,
}

impl<M: Medium> Repack<M> {
    /// Prepares to move part of a copy into packs on `target`. Their ids come from `seed`, which must be
    /// random.
    pub fn new(
        medium: &Tiered<M>,
        volume: VolumeId,
        choice: Choice,
        target: ShelfId,
        now: Timestamp,
        seed: u64,
    ) -> Self {
        Self {
            medium: medium.clone(),
            volume,
            target,
            began: now,
            seed,
            pack_bytes: PACK_BYTES,
            hold: Arc::default(),
            search: Search::new(volume, choice, medium.packs()),
            plan: Vec::new(),
            offset: 0,
            reserved: Vec::new(),
            phase: Phase::Searching,
            moved: 0,
            damage: Vec::new(),
        }
    }

    /// Makes packs smaller, so that tests can fill several.
    pub fn set_pack_bytes(&mut self, bytes: u64) {
        self.pack_bytes = bytes.max(1);
    }

    /// Has it finish the pack that it has begun, and then end. Returns whether that leaves work undone.
    pub fn cut_short(&mut self) -> bool {
        let had_more = self.search.abandon();
        !std::mem::take(&mut self.plan).is_empty() || had_more
    }

    /// How many bytes have been written to packs that are complete.
    pub fn moved(&self) -> u64 {
        self.moved
    }

    /// The damage that has been met since the last call.
    pub fn take_damage(&mut self) -> Vec<Damage> {
        std::mem::take(&mut self.damage)
    }

    /// Takes the next step, and says whether there are more. After an error there are none. A step that
    /// asks for the `writer` does not touch a slow disk.
    pub fn step<W: DerefMut<Target = Writer<Tiered<M>>>>(
        &mut self,
        writer: impl FnOnce() -> W,
    ) -> Result<bool, RepackError> {
        self.phase = match std::mem::replace(&mut self.phase, Phase::Ended) {
            Phase::Searching => match self.search.step(&self.medium.snapshot())? {
                Some(plan) => {
                    self.plan = plan;
                    self.next_pack()
                }
                None => Phase::Searching,
            },
            Phase::Reserving => {
                // One flush serves a pack for each bin.
                let bins = self.plan.chunk_by(|a, b| a.bin == b.bin).count();
                self.reserved = (0..bins).map(|_| self.new_pack()).collect();
                writer().put_packs(self.reserved.iter().copied(), Some(&self.hold))?;
                Phase::Flushing
            }
            Phase::Flushing => {
                self.medium.make_durable()?;
                self.next_pack()
            }
            Phase::Writing(draft) => self.write(draft)?,
            Phase::Syncing(mut draft) => {
                draft.file.take().map(PackWriter::finish).transpose()?;
                Phase::Verifying(draft, PackHash::default(), 0)
            }
            Phase::Verifying(draft, hash, reached) => self.verify(draft, hash, reached)?,
            Phase::Recording(Draft { pack, hash, switches, .. }) => {
                writer().put_packs([Pack { hash: Some(hash.value()), ..pack }], None)?;
                self.moved += pack.len;
                Phase::Switching(switches)
            }
            Phase::Switching(mut switches) => {
                let batch = switches.split_off(switches.len().saturating_sub(SWITCHES_PER_BATCH));
                self.warm(&batch)?;
                if !writer().switch(&batch)? {
                    return Err(ShelfError::Unavailable.into());
                }
                if switches.is_empty() { self.next_pack() } else { Phase::Switching(switches) }
            }
            Phase::Ended => Phase::Ended,
        };
        Ok(!matches!(self.phase, Phase::Ended))
    }

    fn new_pack(&mut self) -> Pack {
        loop {
            self.seed = SipHasher13::new().hash(&self.seed.to_le_bytes());
            let id = PackId::new(self.seed);
            if self.medium.packs().get(id).is_none() {
                let pack = Pack::unwritten(PackName { volume: self.volume, id }, self.target);
                return Pack { written: self.began, ..pack };
            }
        }
    }

    fn next_pack(&mut self) -> Phase {
        let Some(&Planned { bin, .. }) = self.plan.last() else {
            return if self.search.has_ended() { Phase::Ended } else { Phase::Searching };
        };
        self.reserved.pop().map_or(Phase::Reserving, |pack| {
            let (file, hash, switches) = Default::default();
            Phase::Writing(Draft { pack: Pack { bin, ..pack }, file, hash, switches })
        })
    }

    fn write(&mut self, mut draft: Draft) -> Result<Phase, RepackError> {
        let bytes = self.load(&mut draft)?;
        for part in bytes.chunks(TRANSFER_MAX) {
            let file = match &mut draft.file {
                Some(file) => file,
                none => {
                    none.insert(self.medium.packs().shelf(self.target)?.create(draft.pack.name)?)
                }
            };
            file.append(part)?;
        }
        draft.hash.update(&bytes);
        draft.pack.len += bytes.len() as u64;
        let has_room = draft.pack.len < self.pack_bytes && draft.switches.len() < PACK_EXTENTS;
        let has_more = self.plan.last().is_some_and(|file| file.bin == draft.pack.bin);
        Ok(if has_room && has_more { Phase::Writing(draft) } else { Phase::Syncing(draft) })
    }

    /// Returns the pack's next bytes, and adds their switches to it.
    fn load(&mut self, draft: &mut Draft) -> Result<Vec<u8>, RepackError> {
        let snapshot = self.medium.snapshot();
        let rows = self.next_rows(&snapshot, draft.pack.bin)?;
        let extents = rows.iter().map(|(key, value)| Extent::parse(key, value));
        let extents = extents.collect::<Result<Vec<_>, _>>()?;
        let cold = extents.iter().filter_map(|(_, extent)| extent.cold_read()).collect();
        let (view, mut bytes) = (Preloaded::new(snapshot, cold), Vec::new());
        for ((key, value), (span, extent)) in rows.iter().zip(extents) {
            let start = bytes.len();
            bytes.resize(start + extent.len() as usize, 0);
            let damaged =
                extent.copy_to(&view, &mut bytes[start..]).ok_or(ShelfError::Unavailable)?;
            if damaged.is_empty() {
                let address = draft.pack.name.id.at(draft.pack.len + start as u64);
                let moved = Extent::new(extent.stamp, &bytes[start..], || address);
                let (new, is_inline) = (key::encode(&moved), moved.address().is_none());
                draft.switches.push(Switch { key: key.clone(), old: value.clone(), new });
                if !is_inline {
                    continue;
                }
            }
            bytes.truncate(start);
            let inode = key::inode_of(key)?;
            self.damage.extend(damaged.iter().map(|part| {
                let [start, end] = [part.start, part.end].map(|at| span.start + at as u64);
                Damage::Block(self.volume, Block { inode, start, end })
            }));
        }
        Ok(bytes)
    }

    /// Takes a step's worth of a bin's files from the plan, and returns the rows that are to move.
    fn next_rows(&mut self, view: &impl View, bin: u8) -> Result<Vec<(Key, Vec<u8>)>, Damage> {
        let (mut found, mut budget) = (Vec::new(), STEP_BYTES.min(self.pack_bytes as usize));
        while let Some(&file) = self.plan.last().filter(|file| file.bin == bin && budget > 0) {
            let keys = Extent::keys(self.volume, file.inode, &(self.offset..u64::MAX));
            let mut rows = view.scan(key::borrow(&keys));
            while let Some((key, value)) = rows.next()? {
                if budget == 0 {
                    return Ok(found);
                }
                let (span, extent) = Extent::parse(key, value)?;
                (self.offset, budget) = (span.end, budget.saturating_sub(ROW_COST));
                if extent.address().is_some_and(|address| self.search.takes(file, address)) {
                    budget = budget.saturating_sub(extent.len() as usize);
                    found.push((key.into(), value.to_vec()));
                }
            }
            self.plan.pop();
            (self.offset, budget) = (0, budget.saturating_sub(ROW_COST));
        }
        Ok(found)
    }

    fn verify(&self, draft: Draft, mut hash: PackHash, reached: u64) -> Result<Phase, ShelfError> {
        let mut bytes = vec![0; STEP_BYTES.min((draft.pack.len - reached) as usize)];
        self.medium.packs().read(draft.pack.name.id, reached, &mut bytes, Priority::Background)?;
        hash.update(&bytes);
        match reached + bytes.len() as u64 {
            reached if reached < draft.pack.len => Ok(Phase::Verifying(draft, hash, reached)),
            _ if hash.value() == draft.hash.value() => Ok(Phase::Recording(draft)),
            _ => Err(ShelfError::Damaged),
        }
    }

    /// Brings rows into the cache, so that the writer is not kept while they are read from the disk.
    fn warm(&self, switches: &[Switch]) -> Result<(), Damage> {
        let view = self.medium.view();
        switches.iter().try_for_each(|switch| view.get(&switch.key, |_| ()).map(drop))
    }
}
