//! The journal's on-disk format. All numbers are little-endian.
//!
//! ```text
//! ┌───────┬──────────┬──────────┬─────────────────────────────────────────┐
//! │ label │ anchor 0 │ anchor 1 │ the ring of entries                     │
//! └───────┴──────────┴──────────┴─────────────────────────────────────────┘
//!   page 0   page 1     page 2
//! ```
//!
//! The label identifies the file, and the two anchors are alternating superblocks that name the
//! ring's tail. Each anchor's page also holds a copy of the label.
//!
//! An *address* counts the bytes of the ring since it was created, over all laps. An
//! entry is a header and a body. It starts at a multiple of 64, either just after the previous
//! entry or on the next page, and its body may wrap around the end of the ring.
//!
//! Three things keep stale bytes from being taken for an entry (R3):
//!
//! - An entry holds its address, so it is valid on one lap only.
//! - It holds the checksum of the previous entry, and names the run of the daemon that wrote it. So
//!   entries beyond a gap never link up again, even if the gap is filled with the same record.
//! - Its checksum is salted with a secret, so a mail message that looks like an entry is not valid
//!   as one.
//!
//! The free part of the ring also holds [mirrors](crate::mirror).

use std::collections::BTreeMap;
use std::ops::Range;

use crc_fast::{CrcAlgorithm, Digest};
use emberfs_types::{Epoch, Index, Position};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Medium;

/// The unit in which a medium is flushed, and in which a crash may harm it.
pub const PAGE: u64 = 4096;

pub(crate) const MAGIC: [u8; 16] = *b"emberfs journal\n";
pub(crate) const VERSION: u32 = 4;
pub(crate) const RING_START: u64 = 3 * PAGE;
pub(crate) const HEADER: u64 = size_of::<Header>() as u64;

pub(crate) fn checksum(salt: u64, parts: &[&[u8]]) -> u64 {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(&salt.to_le_bytes());
    for part in parts {
        digest.update(part);
    }
    digest.finalize()
}

pub(crate) fn read<T: FromBytes + IntoBytes>(medium: &impl Medium, offset: u64) -> T {
    let mut value = T::new_zeroed();
    medium.read(offset, value.as_mut_bytes());
    value
}

/// Where the label and its two copies are. Without one of them, no entry can be verified.
pub(crate) const LABELS: [u64; 3] = [0, PAGE + PAGE / 2, 2 * PAGE + PAGE / 2];

/// Never changes. Every version keeps the magic and both copies of its number where they are.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Label {
    pub magic: [u8; 16],
    pub version: U32,
    pub size: U64,
    pub salt: U64,
    /// The version with every bit inverted. It distinguishes another release's version from a
    /// damaged one.
    pub version_inverted: U32,
}

/// A superblock that says where recovery begins. The two anchors are written alternately, so a torn
/// write leaves the other intact.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Anchor {
    pub checksum: U64,
    pub sequence: U64,
    /// Where the oldest entry that matters is, and the checksum of the one before it.
    pub tail: U64,
    pub tail_previous: U64,
    /// The id of the daemon's latest run, and how far the journal was flushed when that run wrote
    /// this anchor. From that address on, only that run's entries are valid.
    pub run: U32,
    pub resumed: U64,
}

impl Anchor {
    pub fn page(sequence: u64) -> Range<u64> {
        let start = (1 + sequence % 2) * PAGE;
        start..start + PAGE
    }

    pub fn sum(&self, salt: u64) -> u64 {
        checksum(salt, &[&self.as_bytes()[8..]])
    }

    pub fn tail(&self) -> Cursor {
        Cursor { address: self.tail.get(), previous: self.tail_previous.get() }
    }

    /// False for an entry that an earlier run left beyond the address at which the latest run
    /// resumed.
    pub fn admits(&self, header: &Header) -> bool {
        header.address < self.resumed || header.run == self.run
    }

    /// Writes this as the next anchor, and returns the page to flush.
    pub fn write_next(&mut self, ring: &mut Ring<impl Medium>) -> Range<u64> {
        self.sequence += 1;
        self.checksum = self.sum(ring.salt).into();
        let page = Self::page(self.sequence.get());
        ring.medium.write(page.start, self.as_bytes());
        page
    }
}

/// The values of [`Header::kind`].
pub(crate) mod kind {
    /// A volume's next record. It replaces any from its index on.
    pub const RECORD: u16 = 1;
    /// A record that has been copied forward, or that fills a gap. It replaces only itself.
    pub const COPY: u16 = 2;
    pub const TRUNCATE: u16 = 3;
    pub const SEAL: u16 = 4;
    pub const METADATA: u16 = 5;
}

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Header {
    /// Covers the salt, the rest of the header and the body.
    pub checksum: U64,
    pub previous: U64,
    pub address: U64,
    /// All before this address had been flushed. A gap there is damage, not a crash.
    pub confirmed: U64,
    pub run: U32,
    pub kind: U16,
    /// Covers the header alone, so that recovery can tell which entry a damaged body belongs to.
    pub own_checksum: U16,
    pub volume: U32,
    pub body_len: U32,
    pub epoch: U64,
    pub index: U64,
}

impl Header {
    pub fn sum(&self, salt: u64, body: &[u8]) -> u64 {
        checksum(salt, &[&self.as_bytes()[8..], body])
    }

    /// What [`Self::own_checksum`] should be.
    pub fn header_sum(&self, salt: u64) -> u16 {
        let covered = Self { own_checksum: 0.into(), ..*self };
        covered.sum(salt, &[]) as u16
    }

    /// The bytes of the ring that the entry takes.
    pub fn size(&self) -> u64 {
        entry_size(self.body_len.get().into())
    }

    pub fn position(&self) -> Position {
        Position { epoch: Epoch(self.epoch.get()), index: Index(self.index.get()) }
    }

    pub fn start(&self) -> Cursor {
        Cursor { address: self.address.get(), previous: self.previous.get() }
    }

    pub fn end(&self) -> Cursor {
        Cursor { address: self.address.get() + self.size(), previous: self.checksum.get() }
    }
}

pub(crate) fn entry_size(body_len: u64) -> u64 {
    HEADER + body_len.next_multiple_of(HEADER)
}

/// A place between two entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cursor {
    pub address: u64,
    /// The checksum of the entry before.
    pub previous: u64,
}

/// A medium, accessed by ring address.
#[derive(Clone, Debug)]
pub(crate) struct Ring<M> {
    pub medium: M,
    pub capacity: u64,
    pub salt: u64,
    /// During recovery, the entries that have been mended from their mirrors, by address.
    pub mended: BTreeMap<u64, (Header, Vec<u8>)>,
}

impl<M: Medium> Ring<M> {
    pub fn new(medium: M, salt: u64) -> Self {
        Self { capacity: medium.size() - RING_START, medium, salt, mended: BTreeMap::new() }
    }

    /// Where an address is on the medium.
    pub fn offset(&self, address: u64) -> u64 {
        RING_START + address % self.capacity
    }

    /// Where these addresses are on the medium. The second part is empty unless they wrap.
    pub fn locate(&self, addresses: Range<u64>) -> [Range<u64>; 2] {
        let (start, len) = (addresses.start % self.capacity, addresses.end - addresses.start);
        let first = len.min(self.capacity - start);
        [RING_START + start..RING_START + start + first, RING_START..RING_START + len - first]
    }

    pub fn write(&mut self, header: &Header, body: &[u8]) {
        let address = header.address.get();
        self.medium.write(self.offset(address), header.as_bytes());
        let [first, second] = self.locate(address + HEADER..address + HEADER + body.len() as u64);
        let (before, after) = body.split_at((first.end - first.start) as usize);
        self.medium.write(first.start, before);
        self.medium.write(second.start, after);
        self.pad(address + HEADER + body.len() as u64, HEADER);
    }

    /// Writes zeros from `address` to the next multiple of `unit`, which divides a page, and returns that.
    pub fn pad(&mut self, address: u64, unit: u64) -> u64 {
        static ZEROS: [u8; PAGE as usize] = [0; PAGE as usize];
        let end = address.next_multiple_of(unit);
        if end > address {
            self.medium.write(self.offset(address), &ZEROS[..(end - address) as usize]);
        }
        end
    }

    /// The header at `address`, if the bytes there could be one. Only [`Self::body`] can tell.
    pub fn header(&self, address: u64) -> Option<Header> {
        let mended = self.mended.get(&address).map(|(header, _)| *header);
        let header = mended.unwrap_or_else(|| read(&self.medium, self.offset(address)));
        (header.address == address && header.size() <= self.capacity).then_some(header)
    }

    /// Everything in the ring that could be a header, of any lap.
    pub fn headers(&self) -> impl Iterator<Item = Header> {
        let stored = (0..self.capacity).step_by(HEADER as usize).filter_map(|offset| {
            let header: Header = read(&self.medium, RING_START + offset);
            let address = header.address.get();
            let is_here = address % PAGE == offset % PAGE && address % self.capacity == offset;
            (is_here && header.size() <= self.capacity).then_some(header)
        });
        stored.chain(self.mended.values().map(|(header, _)| *header))
    }

    /// The entry's body, if its checksum holds.
    pub fn body(&self, header: &Header) -> Option<Vec<u8>> {
        if let Some((mended, body)) = self.mended.get(&header.address.get()) {
            return (mended.as_bytes() == header.as_bytes()).then(|| body.clone());
        }
        let mut body = vec![0; header.body_len.get() as usize];
        let start = header.address.get() + HEADER;
        let [first, second] = self.locate(start..start + body.len() as u64);
        let (before, after) = body.split_at_mut((first.end - first.start) as usize);
        self.medium.read(first.start, before);
        self.medium.read(second.start, after);
        (header.checksum == header.sum(self.salt, &body)).then_some(body)
    }
}
