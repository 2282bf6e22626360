//! The format of a snapshot transfer's chunks, and the checks that a chunk must pass before it is
//! used.
//!
//! ```text
//! ┌──────────────┬────────────┬─────────────────┬─────────────────────────────────────────────────┐
//! │ checksum u32 │ format u32 │ Body (postcard) │ `Body::older` and `progress`, unless both empty │
//! └──────────────┴────────────┴─────────────────┴─────────────────────────────────────────────────┘
//! ```
//!
//! A chunk of a seeded export ends with `Body::seeded`, and has format 6 if that has a piece of a pack.
//! `Body::doubtful` and `Body::horizon` follow that. Each part is left out if it and all later ones are empty.
//!
//! Every item gives the current state of some part of the snapshot, not a change to it. An export
//! omits only what no record after `since` has touched. So an interrupted import can restart from a
//! newer snapshot: anything that it has already put in place had changed after `since`, and is
//! therefore sent again. For the same reason it can be *resumed*: a second export follows the staged
//! part of the first, and omits what that part has and no later record has touched.

use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{
    Block, Chunk, Damage, Entry, Index, InodeId, MetaKey, Name, Position, ResumePoint, VolumeId,
    take_or_default,
};
use serde::{Deserialize, Serialize};

use crate::View;
use crate::cold::Seeded;
use crate::extent::EXTENT_MAX;
use crate::key::{self, Key, Versioned};
use crate::lost::{self, LostRanges};
use crate::ranges::KeyRanges;
use crate::writer::{FORMAT, FORMAT_WITH_PACKS};

#[derive(Serialize, Deserialize)]
pub struct Body {
    pub volume: VolumeId,
    pub since: Index,
    pub snapshot: Position,
    pub last: bool,
    /// The checksum of the previous chunk. It detects a chunk that is lost, repeated or from
    /// another export.
    pub follows: Option<u32>,
    /// Ordered by inode, with at most one item for each.
    pub items: Vec<Item<Run>>,
    /// Metadata entries are sent after all inodes.
    pub metadata: Option<Page<MetaKey, Bytes>>,
    pub unread: Unread,
    /// The bytes of damaged runs that no record after `since` has written. Only protocol version 2
    /// keeps the change log that shows this.
    #[serde(skip)]
    pub older: KeyRanges,
    /// Set if the importer has asked for an import that can be resumed.
    #[serde(skip)]
    pub progress: Option<Progress>,
    /// Empty unless the importer has asked for packs, or is to be thin. It came with version 3.
    #[serde(skip)]
    pub seeded: Seeded,
    /// The lost rows and damaged bytes that are not known to have changed after `since`, although
    /// an import replaces them. It came with version 4.
    #[serde(skip)]
    pub doubtful: KeyRanges,
    /// Extents with no later stamp than this may be absent. It came with version 5.
    #[serde(skip)]
    pub horizon: Index,
}

/// Where an export began, and how far it has come with this chunk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Progress {
    /// What the importer must have staged before the first chunk, if anything.
    pub resumed: Option<ResumePoint>,
    /// The first inode that is not whole, and its first byte that has not been dealt with.
    pub reached: (InodeId, u64),
}

impl Progress {
    /// The point from which to resume once this chunk of `snapshot` has been staged.
    pub fn point(self, snapshot: Position, batches: u64) -> ResumePoint {
        let (inode, offset) = self.reached;
        let own = ResumePoint { batches, newest: snapshot, inode, offset, since: snapshot.index };
        // Until this export has passed the earlier one, what lies between them is as that one left it.
        let further = self.resumed.filter(|it| (it.inode, it.offset) > self.reached);
        further.map_or(own, |earlier| ResumePoint { batches, newest: snapshot, ..earlier })
    }
}

/// The ranges of keys in a chunk whose rows the source has lost. A row's absence there means nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Unread {
    /// No record after `since` has changed these, so the importer keeps its own rows.
    pub unchanged: KeyRanges,
    /// The importer's own rows may be out of date, so it inherits the loss.
    pub lost: LostRanges,
}

/// `E` stands for an extent: its bytes in a chunk, and its row once they have been stored.
#[derive(Serialize, Deserialize)]
pub enum Item<E> {
    /// None of these inodes exists.
    Absent(Range<InodeId>),
    /// An inode that has changed, and all or the next part of its contents.
    File { id: InodeId, row: Versioned, holes: Vec<Range<u64>>, extents: Vec<E> },
    /// A directory that has changed, and all or the next part of its listing.
    Directory { id: InodeId, row: Versioned, listing: Page<Name, Entry> },
    /// A directory that has changed, and what some of its names now stand for, in the order of their keys.
    /// It came with version 3.
    Names { id: InodeId, row: Versioned, names: Vec<(Name, Option<Entry>)> },
}

impl<E> Item<E> {
    /// The inodes that it describes.
    pub fn inodes(&self) -> Range<InodeId> {
        match *self {
            Self::Absent(ref inodes) => inodes.clone(),
            Self::File { id, .. } | Self::Directory { id, .. } | Self::Names { id, .. } => {
                id..InodeId(id.0.saturating_add(1))
            }
        }
    }
}

/// The bytes of one extent.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub offset: u64,
    pub stamp: Index,
    pub bytes: Bytes,
    /// Set if the source could not read them, to the checksum that their block should have had. They
    /// must then never be served.
    pub failed_checksum: Option<[u8; 4]>,
}

impl Run {
    pub const fn is_damaged(&self) -> bool {
        self.failed_checksum.is_some()
    }

    pub fn block(&self, inode: InodeId) -> Block {
        Block { inode, start: self.offset, end: self.offset + self.bytes.len() as u64 }
    }
}

/// Every row after `after`, up to the last of `rows`, or up to the end of the table if `ends` is
/// set.
#[derive(Serialize, Deserialize)]
pub struct Page<K, V> {
    pub after: Option<K>,
    pub rows: Vec<(K, V)>,
    pub ends: bool,
}

impl<K, V> Page<K, V> {
    fn is_ordered(&self, key: impl Fn(&K) -> Key) -> bool {
        let keys = self.after.iter().chain(self.rows.iter().map(|(name, _)| name)).map(key);
        (self.ends || !self.rows.is_empty()) && keys.is_sorted_by(|a, b| a < b)
    }
}

impl Body {
    /// Encodes this body as a chunk, and returns the chunk with its checksum.
    pub fn seal(&self, epoch_ends: Vec<Position>) -> (Chunk, u32) {
        let header = [[0; 4], self.format().to_le_bytes()].concat();
        let mut body = postcard::to_extend(self, header).expect("a vector grows");
        let is_thin = self.horizon > Index(0);
        let has_doubtful = !self.doubtful.is_empty() || is_thin;
        let has_seeded = !self.seeded.is_empty() || has_doubtful;
        if !self.older.is_empty() || self.progress.is_some() || has_seeded {
            body.extend(key::encode(&(&self.older, self.progress)));
        }
        if has_seeded {
            body = postcard::to_extend(&self.seeded, body).expect("a vector grows");
        }
        if has_doubtful {
            body.extend(key::encode(&self.doubtful));
        }
        if is_thin {
            body.extend(key::encode(&self.horizon));
        }
        let checksum = crc_fast::crc32_iscsi(&body[4..]);
        body[..4].copy_from_slice(&checksum.to_le_bytes());
        let (snapshot, last, damaged) = (self.snapshot, self.last, self.damaged());
        (
            Chunk {
                snapshot,
                epoch_ends,
                last,
                damaged,
                body: body.into(),
                is_loss_accepted: false,
            },
            checksum,
        )
    }

    const fn format(&self) -> u32 {
        if self.seeded.piece.is_some() { FORMAT_WITH_PACKS } else { FORMAT }
    }

    pub fn has_piece(chunk: &Chunk) -> bool {
        chunk.body.get(4..8) == Some(&FORMAT_WITH_PACKS.to_le_bytes())
    }

    pub fn damaged(&self) -> Vec<Damage> {
        let mut damaged =
            Vec::from_iter((!self.unread.lost.is_empty()).then_some(Damage::Rows(self.volume)));
        for item in &self.items {
            let Item::File { id, extents, .. } = item else { continue };
            let runs = extents.iter().filter(|run| run.is_damaged());
            damaged.extend(runs.map(|run| Damage::Block(self.volume, run.block(*id))));
        }
        damaged
    }

    /// Leaves out the damaged bytes that the importer already has, so that it keeps its own.
    pub fn drop_older_damage(&mut self) {
        for item in self.items.iter_mut().filter(|_| !self.older.is_empty()) {
            let Item::File { id, extents, .. } = item else { continue };
            for run in std::mem::take(extents) {
                if !run.is_damaged() {
                    extents.push(run);
                    continue;
                }
                let Block { start, end, .. } = run.block(*id);
                let newer = self.older.outside(key::bytes(self.volume, *id, &(start..end)));
                let offset = |key: &Key| key::end_of(key).unwrap_or(start).clamp(start, end);
                let parts = newer.iter().map(|keys| offset(&keys.start)..offset(&keys.end));
                extents.extend(parts.filter(|part| !part.is_empty()).map(|part| Run {
                    offset: part.start,
                    bytes:
                        run.bytes.slice((part.start - start) as usize..(part.end - start) as usize),
                    ..run
                }));
            }
        }
    }

    /// The keys of its damaged bytes and lost rows.
    fn damaged_keys(&self) -> Vec<Range<Key>> {
        let blocks = self.damaged().into_iter().filter_map(|damage| {
            let Damage::Block(volume, Block { inode, start, end }) = damage else { return None };
            Some(key::bytes(volume, inode, &(start..end)))
        });
        blocks.chain(self.unread.lost.iter().map(|(keys, _)| keys.clone())).collect()
    }

    /// Assumes that none of the source's damage is in data that has changed.
    pub fn doubt_all_damage(&mut self) {
        self.doubtful.extend(self.damaged_keys().into_iter().map(|keys| (keys, ())));
    }

    /// Whether importing this would drop what may be the last sound version of a row or a byte.
    pub fn endangers(&self, copy: &impl View) -> Result<bool, Damage> {
        for damaged in self.damaged_keys() {
            for (keys, ()) in self.doubtful.within(&damaged) {
                if lost::has_any(copy, &keys)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The inverse of [`Self::seal`], if the chunk is well formed.
    pub fn open(chunk: &Chunk) -> Option<(Self, u32)> {
        let (checksum, rest) = chunk.body.split_first_chunk()?;
        let (format, body) = rest.split_first_chunk()?;
        let checksum = u32::from_le_bytes(*checksum);
        if checksum != crc_fast::crc32_iscsi(rest) {
            return None;
        }
        let (mut body, mut rest) = postcard::take_from_bytes::<Self>(body).ok()?;
        (body.older, body.progress) = take_or_default(&mut rest).ok()?;
        body.seeded = take_or_default(&mut rest).ok()?;
        body.doubtful = take_or_default(&mut rest).ok()?;
        body.horizon = take_or_default(&mut rest).ok()?;
        let agrees = body.snapshot == chunk.snapshot
            && body.last == chunk.last
            && body.format() == u32::from_le_bytes(*format);
        (agrees && body.is_well_formed()).then_some((body, checksum))
    }

    fn is_well_formed(&self) -> bool {
        let volume = self.volume;
        let mut next = InodeId(0);
        let mut seeded = self.seeded.rows.iter().peekable();
        let items = self.items.iter().all(|item| {
            let sound = match item {
                Item::Absent(_) => true,
                Item::File { id, extents, .. } => {
                    let follow = |reached: u64, run: &Run| {
                        let len = run.bytes.len();
                        let fits = reached <= run.offset && (1..=EXTENT_MAX).contains(&len);
                        run.offset.checked_add(len as u64).filter(|_| fits)
                    };
                    while seeded.next_if(|(inode, _)| inode == id).is_some() {}
                    extents.iter().try_fold(0, follow).is_some()
                }
                Item::Directory { id, listing, .. } => {
                    listing.is_ordered(|name| key::entry(volume, *id, name))
                }
                Item::Names { id, names, .. } => {
                    let keys = names.iter().map(|(name, _)| key::entry(volume, *id, name));
                    keys.is_sorted_by(|a, b| a < b)
                }
            };
            let inodes = item.inodes();
            let ordered = next <= inodes.start && inodes.start < inodes.end;
            next = inodes.end;
            sound && ordered
        });
        items
            && seeded.next().is_none()
            && self.metadata.iter().all(|page| page.is_ordered(|&meta| key::meta(volume, meta)))
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::{Epoch, Inode, Kind, SessionId, StoreEvent, Timestamp};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::{MemoryMedium, Writer};

    fn is_unstaged_in_one_step(writer: &mut Writer<MemoryMedium>) -> bool {
        let event = writer.unstage(VolumeId::ROOT);
        matches!(event, Ok(StoreEvent::Unstaged(VolumeId::ROOT, copy)) if copy.staged.is_none())
    }

    fn sample() -> Body {
        let time = Timestamp::default();
        let inode = Inode {
            kind: Kind::File,
            mode: 0,
            uid: 0,
            gid: 0,
            links: 1,
            device: 0,
            size: 9,
            stored: 9,
            atime: time,
            mtime: time,
            ctime: time,
            parent: InodeId::ROOT,
            writer: SessionId(0),
            has_xattrs: false,
        };
        let row = Versioned { version: Index(1), inode };
        let entry = Entry { inode: InodeId(3), kind: Kind::File };
        let rows = vec![(Name::new(b"a").unwrap(), entry)];
        let names = vec![(Name::new(b"b").unwrap(), Some(entry))];
        let extents = vec![Run {
            offset: u64::MAX - 9,
            stamp: Index(1),
            bytes: Bytes::from_static(b"mail"),
            failed_checksum: None,
        }];
        let metadata = vec![(MetaKey::NextInode, Bytes::from_static(b"4"))];
        Body {
            volume: VolumeId::ROOT,
            since: Index(0),
            snapshot: Position { epoch: Epoch(1), index: Index(1) },
            last: true,
            follows: None,
            items: vec![
                Item::Directory {
                    id: InodeId(1),
                    row,
                    listing: Page { after: None, rows, ends: true },
                },
                Item::Absent(InodeId(2)..InodeId(3)),
                Item::File { id: InodeId(3), row, holes: vec![0..5, 7..9], extents },
                Item::Names { id: InodeId(4), row, names },
                Item::Absent(InodeId(5)..InodeId(u64::MAX)),
            ],
            metadata: Some(Page { after: None, rows: metadata, ends: true }),
            unread: Unread::default(),
            older: KeyRanges::default(),
            progress: None,
            seeded: Seeded::default(),
            doubtful: KeyRanges::default(),
            horizon: Index(0),
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(20_000) })]

        #[test]
        fn nonsense_under_a_good_checksum_never_panics(
            edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
        ) {
            let (sound, _) = sample().seal(Vec::new());
            let mut body = sound.body.to_vec();
            for (at, byte) in edits {
                *at.get_mut(&mut body[8..]) = byte;
            }
            let checksum = crc_fast::crc32_iscsi(&body[4..]);
            body[..4].copy_from_slice(&checksum.to_le_bytes());

            let mut writer = Writer::open(MemoryMedium::new()).unwrap();
            let imported = writer.import(VolumeId::ROOT, &sound);
            prop_assert!(matches!(imported, Ok(StoreEvent::Imported(..))));
            prop_assert!(is_unstaged_in_one_step(&mut writer));
            let chunk = Chunk { body: body.into(), ..sound };
            prop_assert!(writer.import(VolumeId::ROOT, &chunk).is_ok());
            prop_assert!(is_unstaged_in_one_step(&mut writer));
        }
    }
}
