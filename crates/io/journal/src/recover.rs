//! Journal recovery (R3): reads the longest chain of valid entries, starting at the tail that the
//! anchor names.

use std::collections::BTreeMap;
use std::io;

use emberfs_types::{CopyMetadata, JournalCopy, JournalPosition, Record, Undecodable, VolumeId};
use zerocopy::IntoBytes;

use crate::format::{self, Anchor, Cursor, HEADER, Header, LABELS, Label, MAGIC, Ring, VERSION};
use crate::live::Live;
use crate::log::{position, run_id};
use crate::salvage::salvage;
use crate::{Medium, PAGE, mirror};

/// What a journal held when it was opened. All of it is durable, and none of it is released.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    /// What there is of each volume.
    pub copies: BTreeMap<VolumeId, JournalCopy>,
    /// Set if confirmed entries are known to be missing, in which case records may have gaps. Damage
    /// to entries that nothing follows cannot be told from a crash, so no copy is trusted at start (R13).
    pub damage: Option<Damaged>,
    /// The [run](crate::FileJournal::run) that last wrote the journal, and where its readable entries end.
    pub end: Option<(u64, JournalPosition)>,
    /// How many entries were torn by a crash or damaged, and have been mended from their mirrors.
    pub mended: u64,
}

impl Recovery {
    /// Whether any copy has its mark, and so vouches for all that it has ever acknowledged (R17).
    pub fn has_marks(&self) -> bool {
        self.copies.values().flat_map(|copy| &copy.metadata).any(|it| it.integrity.is_complete)
    }
}

/// Damage to a journal that a crash cannot explain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damaged {
    /// Nothing could be read, and the journal has been made anew.
    #[error("the journal's label or anchors are damaged, so all of it is lost")]
    Whole,
    /// Entries in this many places are lost.
    #[error("entries of the journal are damaged in {0} places")]
    Entries(u64),
}

/// Why a journal or recovery table could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another release wrote it.
    #[error("its format is version {0}, and this emberfs reads only version {VERSION}")]
    UnknownVersion(u32),
    /// Another release wrote an entry.
    #[error(transparent)]
    Undecodable(#[from] Undecodable),
    /// The size asked for is too small, at all or for what the journal holds now.
    #[error("a journal of {0} bytes is too small")]
    TooSmall(u64),
    /// Confirmed entries are damaged. This is all that can still be read.
    #[error("some of its entries are damaged")]
    Damaged(Recovery),
    /// Another process has it open.
    #[error("another daemon is using it")]
    InUse,
    /// The file system failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What the first three pages say.
pub(crate) enum Start {
    Blank,
    Unreadable,
    Anchored { salt: u64, anchor: Anchor },
}

pub(crate) fn find_start(medium: &impl Medium) -> Result<Start, OpenError> {
    let first = read_label(medium, LABELS[0])?;
    if matches!(first, Start::Anchored { .. }) {
        return Ok(first);
    }
    let mut copies = LABELS[1..].iter().filter_map(|&offset| read_label(medium, offset).ok());
    Ok(copies.find(|start| matches!(start, Start::Anchored { .. })).unwrap_or(first))
}

fn read_label(medium: &impl Medium, offset: u64) -> Result<Start, OpenError> {
    let label: Label = format::read(medium, offset);
    if label.as_bytes().iter().all(|&byte| byte == 0) {
        return Ok(Start::Blank);
    }
    if label.magic != MAGIC {
        return Ok(Start::Unreadable);
    }
    if label.version != VERSION {
        return if label.version == !label.version_inverted {
            Err(OpenError::UnknownVersion(label.version.get()))
        } else {
            Ok(Start::Unreadable)
        };
    }
    let salt = label.salt.get();
    let newest = (0..2)
        .map(|slot| format::read::<Anchor>(medium, Anchor::page(slot).start))
        .filter(|anchor| label.size == medium.size() && anchor.checksum == anchor.sum(salt))
        .max_by_key(|anchor| anchor.sequence.get());
    Ok(newest.map_or(Start::Unreadable, |anchor| Start::Anchored { salt, anchor }))
}

/// The header that claims to follow `cursor`.
///
/// The next page is tried first. If both places hold a successor, the nearer one was torn by a
/// crash and abandoned, and later writes over its end happen to complete it.
pub(crate) fn successor(ring: &Ring<impl Medium>, cursor: Cursor) -> Option<Header> {
    [cursor.address.next_multiple_of(PAGE), cursor.address]
        .into_iter()
        .filter_map(|address| ring.header(address))
        .find(|header| header.previous == cursor.previous)
}

/// The good entries from `cursor` on, in order, with their bodies.
pub(crate) fn chain(
    ring: &Ring<impl Medium>,
    anchor: Anchor,
    mut cursor: Cursor,
) -> impl Iterator<Item = (Header, Vec<u8>)> {
    std::iter::from_fn(move || {
        let header = successor(ring, cursor).filter(|header| anchor.admits(header))?;
        let body = ring.body(&header)?;
        cursor = header.end();
        Some((header, body))
    })
}

/// The entries that have been read back.
pub(crate) struct Replay<'a> {
    pub live: &'a mut Live,
    /// The entries' bodies by address. Copy metadata is stored here as a record too.
    pub bodies: BTreeMap<u64, Record>,
    pub end: Cursor,
}

impl Replay<'_> {
    /// Takes the next entry. It has no body if that is damaged.
    pub fn apply(&mut self, header: &Header, body: Option<Vec<u8>>) {
        self.live.apply(header);
        self.end = header.end();
        let record = |body: Vec<u8>| Record { position: header.position(), body: body.into() };
        self.bodies.extend(body.map(|body| (header.address.get(), record(body))));
    }

    /// See [`Recovery::end`].
    pub fn last_run<M>(&self, ring: &Ring<M>, anchor: &Anchor) -> (u64, JournalPosition) {
        (run_id(ring.salt, anchor), position(ring.salt, self.end.address))
    }

    /// See [`Recovery::mended`].
    pub fn mended<M>(&self, ring: &Ring<M>) -> u64 {
        ring.mended.range(..self.end.address).count() as u64
    }

    /// Takes the good entries that follow.
    fn follow_chain(&mut self, ring: &Ring<impl Medium>, anchor: Anchor) {
        for (header, body) in chain(ring, anchor, self.end) {
            self.apply(&header, Some(body));
        }
    }

    /// The live entries of each volume, except the damaged ones.
    pub fn into_copies(self) -> Result<BTreeMap<VolumeId, JournalCopy>, Undecodable> {
        let Self { live, mut bodies, .. } = self;
        let copies = live.volumes().map(|(volume, sealed, addresses)| {
            let metadata = live.metadata(volume).and_then(|address| bodies.remove(&address));
            let metadata = metadata.map(|it| CopyMetadata::decode(&it.body)).transpose()?;
            let records = addresses.filter_map(|address| bodies.remove(&address)).collect();
            let metadata = metadata.map(Box::new);
            Ok((volume, JournalCopy { sealed, metadata, records, caught_up: None }))
        });
        copies.collect()
    }
}

/// Replays the chain into `live`, and returns where it ends.
pub(crate) fn replay(
    ring: &mut Ring<impl Medium>,
    anchor: Anchor,
    live: &mut Live,
) -> Result<(Cursor, Recovery), OpenError> {
    let mut replay = Replay { live, bodies: BTreeMap::new(), end: anchor.tail() };
    replay.follow_chain(ring, anchor);
    mirror::mend(ring, anchor, replay.end.address);
    replay.follow_chain(ring, anchor);
    let confirmed = confirmed(ring, anchor, replay.end.address);
    if confirmed > replay.end.address || is_cut_short(ring, replay.end) {
        return Err(OpenError::Damaged(salvage(ring, anchor, replay, confirmed)?));
    }
    let (end, mended) = (Some(replay.last_run(ring, &anchor)), replay.mended(ring));
    Ok((replay.end, Recovery { copies: replay.into_copies()?, damage: None, end, mended }))
}

/// Whether the chain may end at `end` only because the disk could not read what follows.
pub(crate) fn is_cut_short(ring: &Ring<impl Medium>, end: Cursor) -> bool {
    let is_unreadable = |address: u64| {
        let next = ring.header(address).filter(|header| header.previous == end.previous);
        let parts = ring.locate(address..address + next.map_or(HEADER, |header| header.size()));
        parts.into_iter().any(|bytes| ring.medium.is_unreadable(bytes))
    };
    is_unreadable(end.address) || is_unreadable(end.address.next_multiple_of(PAGE))
}

/// What a journal holds. Unlike [`Log::open`](crate::Log::open), this writes nothing.
pub fn read_journal(medium: impl Medium) -> Result<Recovery, OpenError> {
    let Start::Anchored { salt, anchor } = find_start(&medium)? else {
        return Ok(Recovery { damage: Some(Damaged::Whole), ..Recovery::default() });
    };
    let mut ring = Ring::new(medium, salt);
    let mut live = Live::new(ring.capacity, anchor.tail());
    match replay(&mut ring, anchor, &mut live) {
        Ok((_, recovery)) | Err(OpenError::Damaged(recovery)) => Ok(recovery),
        Err(error) => Err(error),
    }
}

/// How far the journal had been flushed, going by the anchor and by good entries beyond `end`.
fn confirmed(ring: &Ring<impl Medium>, anchor: Anchor, end: u64) -> u64 {
    // The only evidence may be a flush marker in the middle of a page, any distance away. If the
    // newer anchor is lost, it may even be on a later lap.
    let mut later: Vec<Header> = (ring.headers())
        .filter(|header| header.run == anchor.run && header.confirmed.get() > end)
        .collect();
    later.sort_unstable_by_key(|header| header.confirmed.get());
    let newest = later.iter().rfind(|header| ring.body(header).is_some());
    newest.map_or(0, |header| header.confirmed.get()).max(anchor.resumed.get())
}
