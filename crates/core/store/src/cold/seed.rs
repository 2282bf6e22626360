//! *Seeds* a new copy with whole packs. Sent file by file, old contents would cost their source a seek
//! each, and would all land on the importer's main disk.
//!
//! A seeded export first sends its snapshot's packs, in pieces. The importer writes them to a slow disk and
//! *holds* them. The export then goes on as usual, but sends only the row of each extent in those packs.
//!
//! Both ends check a pack's hash, the importer by reading it back. The extents of a pack that fails at the
//! source are sent as bytes, like those of any pack that cannot be seeded, so damage arrives marked as such.
//! A row that names a pack which is not held, whole and reachable fails its import.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use emberfs_types::{Chunk, Damage, Index, VolumeId};
use serde::{Deserialize, Serialize};

use crate::chunk::Body;
use crate::extent::Extent;
use crate::stage::Stored;
use crate::{
    Batch, Fault, Medium, Pack, PackHash, PackId, PackWriter, Priority, RepackError, Shelf,
    ShelfError, ShelfId, TRANSFER_MAX, Tiered, View, Writer, key,
};

/// What a chunk of a seeded export has besides.
#[derive(Default, Serialize, Deserialize)]
pub struct Seeded {
    pub piece: Option<Piece>,
    /// Further extents of the chunk's files, in order, which lie in the packs that have been sent, or are absent.
    pub rows: Vec<(emberfs_types::InodeId, Stored)>,
}

/// Some bytes of a pack.
#[derive(Serialize, Deserialize)]
pub struct Piece {
    /// The source's row.
    pack: Pack,
    offset: u64,
    /// The length of the packs that follow this one.
    later: u64,
    bytes: Bytes,
}

impl Seeded {
    pub const fn is_empty(&self) -> bool {
        self.piece.is_none() && self.rows.is_empty()
    }

    /// Counts the rows' bytes as live, and says whether all of their packs allow that.
    pub fn refer(&self, batch: &mut impl Batch, volume: VolumeId) -> bool {
        self.rows.iter().all(|(inode, Stored { span, row })| {
            let parsed = Extent::parse(&key::extent(volume, *inode, span.end), row);
            parsed.is_ok_and(|(covered, extent)| {
                let is_held = |address| batch.refer(address, extent.len() as u32);
                covered == *span && (extent.is_absent() || extent.address().is_some_and(is_held))
            })
        })
    }
}

/// Stands for a pack's id and its contents, in an importer's list. A bare id there stands for a pack that
/// the importer cannot take.
fn fingerprint(pack: &Pack) -> Option<u64> {
    Some(pack.name.id.bits() ^ (pack.hash? | 1))
}

/// The source's end.
pub struct Sower {
    /// The packs that are yet to be sent, last first.
    queue: Vec<Pack>,
    /// How much of the first has been sent, what has been read beyond that, and the hash of both.
    offset: u64,
    ahead: Bytes,
    hash: PackHash,
    /// The packs that the importer has.
    delivered: BTreeSet<PackId>,
}

impl Sower {
    /// `known` is the importer's list, from [`Writer::known_packs`].
    pub fn new(snapshot: &impl View, volume: VolumeId, known: &[u64]) -> Result<Self, Damage> {
        let known: BTreeSet<_> = known.iter().copied().collect();
        let (mut queue, mut delivered) = (Vec::new(), BTreeSet::new());
        for (id, pack) in Pack::read_all(snapshot)? {
            match fingerprint(&pack).filter(|_| pack.name.volume == volume && pack.live > 0) {
                Some(print) if known.contains(&print) => _ = delivered.insert(id),
                Some(_) if !known.contains(&id.bits()) => queue.push(pack),
                _ => {}
            }
        }
        Ok(Self { queue, offset: 0, ahead: Bytes::new(), hash: PackHash::default(), delivered })
    }

    pub fn has_ended(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has_delivered(&self, extent: &Extent<'_>) -> bool {
        extent
            .address()
            .and_then(crate::Address::pack)
            .is_some_and(|id| self.delivered.contains(&id))
    }

    /// The next piece, of at most `len` bytes. There is none if the pack has turned out to be damaged.
    pub fn next(&mut self, snapshot: &impl View, len: usize) -> Result<Option<Piece>, Damage> {
        let Some((&pack, later)) = self.queue.split_last() else { return Ok(None) };
        let later = later.iter().map(|pack| pack.len).sum();
        let is_sound = !self.ahead.is_empty() || self.read_ahead(snapshot, &pack)?;
        let (offset, bytes) = (self.offset, self.ahead.split_to(len.min(self.ahead.len())));
        self.offset += bytes.len() as u64;
        if !is_sound || self.offset == pack.len {
            self.delivered.extend(self.queue.pop().filter(|_| is_sound).map(|it| it.name.id));
            (self.offset, self.ahead, self.hash) = Default::default();
        }
        Ok(is_sound.then_some(Piece { pack, offset, later, bytes }))
    }

    /// Pieces are small while mail flows, and each read may take a seek. Returns false on damage.
    fn read_ahead(&mut self, snapshot: &impl View, pack: &Pack) -> Result<bool, Damage> {
        let left = pack.len - self.offset;
        let mut bytes = vec![0; TRANSFER_MAX.min(left as usize)];
        match snapshot.load_cold(pack.name.id, self.offset, &mut bytes) {
            Ok(()) => self.hash.update(&bytes),
            Err(ShelfError::Damaged) => return Ok(false),
            Err(_) => return Err(Damage::Unavailable(pack.name.volume)),
        }
        self.ahead = bytes.into();
        Ok((self.ahead.len() as u64) < left || pack.hash == Some(self.hash.value()))
    }
}

/// The importer's end, for one volume.
#[derive(Default)]
pub struct Seedbed(Option<Draft>);

struct Draft {
    pack: Pack,
    file: Box<dyn PackWriter>,
    /// How many bytes have arrived, and those that have yet to be written.
    len: u64,
    unwritten: Vec<u8>,
}

impl Seedbed {
    /// Whether a chunk must be given to [`Self::take`] before it is imported.
    pub fn wants(chunk: &Chunk) -> bool {
        Body::has_piece(chunk)
    }

    /// Writes a chunk's piece to one of these disks. `hold` must call [`Writer::hold`]. After an error the
    /// import should be ended, since its rows would be refused.
    pub fn take<M: Medium>(
        &mut self,
        medium: &Tiered<M>,
        chunk: &Chunk,
        shelves: &[ShelfId],
        mut hold: impl FnMut(Pack) -> Result<bool, Fault>,
    ) -> Result<(), RepackError> {
        let mut hold =
            |pack| hold(pack)?.then_some(()).ok_or(RepackError::from(ShelfError::Missing));
        let (draft, piece) = (self.0.take(), Body::open(chunk).and_then(|it| it.0.seeded.piece));
        let Piece { pack, offset, later, bytes } = piece.ok_or(ShelfError::Damaged)?;
        let packs = medium.packs();
        // The list that the source was given may have been a moment old.
        let is_same = |own: Pack| (own.name, own.hash) == (pack.name, pack.hash);
        if packs.is_open_to_extents(pack.name.id) && packs.get(pack.name.id).is_some_and(is_same) {
            return Ok(());
        }
        let mut draft = if offset == 0 {
            let pack = Pack { shelf: choose(medium, shelves, &pack, later)?, ..pack };
            if let Some(old) = packs.get(pack.name.id).filter(|it| it.shelf != pack.shelf) {
                // An earlier attempt's file goes before its row does. A disk that is away has to keep it.
                hold(Pack { hash: None, ..old })?;
                medium.make_durable()?;
                _ = packs.shelf(old.shelf).and_then(|disk| disk.remove(old.name));
            }
            hold(Pack { hash: None, ..pack })?;
            medium.make_durable()?;
            let disk = packs.shelf(pack.shelf)?;
            disk.remove(pack.name)?;
            Draft { pack, file: disk.create(pack.name)?, len: 0, unwritten: Vec::new() }
        } else {
            draft
                .filter(|it| (it.pack.name, it.len) == (pack.name, offset))
                .ok_or(ShelfError::Missing)?
        };
        draft.add(&bytes)?;
        if draft.len < pack.len {
            self.0 = Some(draft);
            return Ok(());
        }
        draft.file.append(&draft.unwritten)?;
        draft.file.finish()?;
        read_back(&*packs.shelf(draft.pack.shelf)?, &draft.pack)?;
        hold(draft.pack)
    }
}

impl Draft {
    fn add(&mut self, bytes: &[u8]) -> Result<(), ShelfError> {
        for part in bytes.chunks(TRANSFER_MAX) {
            if self.unwritten.len() + part.len() > TRANSFER_MAX {
                self.file.append(&self.unwritten)?;
                self.unwritten.clear();
            }
            self.unwritten.extend_from_slice(part);
        }
        self.len += bytes.len() as u64;
        Ok(())
    }
}

/// The copy that this one replaces will be erased on the strength of the pack.
fn read_back(disk: &dyn Shelf, pack: &Pack) -> Result<(), ShelfError> {
    let (mut hash, mut bytes) = (PackHash::default(), Vec::new());
    for offset in (0..pack.len).step_by(TRANSFER_MAX) {
        bytes.resize(TRANSFER_MAX.min((pack.len - offset) as usize), 0);
        disk.read(pack.name, offset, &mut bytes, Priority::Background)?;
        hash.update(&bytes);
    }
    (pack.hash == Some(hash.value())).then_some(()).ok_or(ShelfError::Damaged)
}

/// Keeps a copy on one disk, which has room for all of it, and gives concurrent seeds different disks.
fn choose<M: Medium>(
    medium: &Tiered<M>,
    shelves: &[ShelfId],
    pack: &Pack,
    later: u64,
) -> Result<ShelfId, ShelfError> {
    let held = medium.packs().matching(|it| it.is_held).into_iter();
    let seeds: BTreeSet<_> = held.map(|it| (it.shelf, it.name.volume)).collect();
    let rank = |&id: &ShelfId| {
        let spare = medium.packs().shelf(id).ok()?.space().free.checked_sub(pack.len)?;
        let others = std::cmp::Reverse(seeds.iter().filter(|it| it.0 == id).count());
        Some((seeds.contains(&(id, pack.name.volume)), spare >= later, others, spare, id))
    };
    shelves.iter().filter_map(rank).max().map(|(.., id)| id).ok_or(ShelfError::Full)
}

impl<M: Medium> Writer<Tiered<M>> {
    /// For each copy that has digested nothing, what a source must know of its packs in order to seed it.
    pub fn known_packs(&self) -> BTreeMap<VolumeId, Vec<u64>> {
        let (packs, stored) = (self.medium().packs(), self.stored());
        let mut known = BTreeMap::<_, Vec<_>>::new();
        let is_new = |volume| stored.get(&volume).is_none_or(|it| it.digested.index == Index(0));
        for pack in packs.matching(|it| is_new(it.name.volume)) {
            let crate::PackName { volume, id } = pack.name;
            let whole = fingerprint(&pack).filter(|_| pack.is_held && packs.is_open_to_extents(id));
            let in_the_way = (!pack.is_held || pack.live > 0).then_some(id.bits());
            known.entry(volume).or_default().extend(whole.or(in_the_way));
        }
        known
    }

    /// Ends the holds of each copy whose import is whole, and of each that has staged nothing and
    /// `is_abandoned`. Returns the copies that still hold packs.
    pub fn end_holds(
        &mut self,
        is_abandoned: impl Fn(VolumeId) -> bool,
    ) -> Result<BTreeSet<VolumeId>, Fault> {
        let (stored, mut holding) = (self.stored(), BTreeSet::new());
        for pack in self.medium().packs().matching(|pack| pack.is_held) {
            let copy = stored.get(&pack.name.volume).copied().unwrap_or_default();
            if copy.digested.index > Index(0)
                || copy.staged.is_none() && is_abandoned(pack.name.volume)
            {
                self.release(pack.name.id)?;
            } else {
                holding.insert(pack.name.volume);
            }
        }
        Ok(holding)
    }
}
