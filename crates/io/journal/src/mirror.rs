//! The mirror: a second version of each small batch, which lets a commit wait for one flush (R3).
//!
//! A crash may leave any bytes in an unfinished flush, so damage to the last batch looks like a torn
//! write. A later flush can show that it is damage. One flush cannot, but it can carry the means to
//! mend it. So a batch is also written a fixed distance ahead, in the free part of the ring, and one
//! flush of the disk's cache follows both writes (`journal/one-flush.md`).
//!
//! Invariants:
//! - A batch is confirmed only if it, and every earlier one, is mirrored or vouched for by a later
//!   entry or anchor. Otherwise one damaged page would end the chain, unreported.
//! - The head stays short of a mirror until the evidence for its batch is on the disk.
//! - No mirror overwrites an entry that either anchor needs.
//! - A mirrored entry is mended unless both versions of one of its pages are damaged.
//!
//! Every bit of a mirror is inverted, so that a disk that deduplicates still stores two versions.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use emberfs_types::JournalMark;
use zerocopy::{FromBytes, IntoBytes};

use crate::format::{Anchor, HEADER, Header, Ring};
use crate::geometry::Geometry;
use crate::{Medium, PAGE};

/// A batch that has a larger entry gets no mirror, since mending tries every mixture of an entry's
/// pages. This covers a share of a large message, and a wrong mixture passes once in 2^44 entries.
const ENTRY_MAX: u64 = 19 * PAGE;

/// What a journal knows of the mirrors that it has written.
#[derive(Clone, Debug)]
pub(crate) struct Mirrors {
    pub is_on: bool,
    /// The first address that the older anchor does not allow to be written.
    pub limit: u64,
    /// The mirrors that nothing on the disk vouches for yet: the batch's mark, and the mirror's address.
    needed: VecDeque<(JournalMark, u64)>,
    /// The last batch that got no mirror.
    unmirrored: JournalMark,
    /// The size of the open batch's largest entry.
    largest: u64,
}

impl Mirrors {
    pub fn new(limit: u64) -> Self {
        let (needed, unmirrored) = Default::default();
        Self { is_on: false, limit, needed, unmirrored, largest: 0 }
    }

    pub fn note_entry(&mut self, size: u64) {
        self.largest = self.largest.max(size);
    }

    /// Mirrors the batch at these addresses if it may have a mirror, and returns where that is.
    pub fn write(
        &mut self,
        ring: &mut Ring<impl Medium>,
        geometry: Geometry,
        batch: Range<u64>,
        mark: JournalMark,
    ) -> [Range<u64>; 2] {
        let Geometry { mirror_distance: distance, mirrored_max, .. } = geometry;
        let is_small = std::mem::take(&mut self.largest) <= ENTRY_MAX
            && (1..=mirrored_max).contains(&(batch.end - batch.start));
        if !(self.is_on && is_small && batch.end + distance <= self.limit) {
            self.unmirrored = mark;
            return [0..0, 0..0];
        }
        let mut page = [0; PAGE as usize];
        for address in batch.clone().step_by(PAGE as usize) {
            ring.medium.read(ring.offset(address), &mut page);
            invert(&mut page);
            ring.medium.write(ring.offset(address + distance), &page);
        }
        self.needed.push_back((mark, batch.start + distance));
        ring.locate(batch.start + distance..batch.end + distance)
    }

    /// Whether every batch that is later than `vouched` has a mirror.
    pub fn cover_all_after(&self, vouched: JournalMark) -> bool {
        self.unmirrored <= vouched
    }

    /// Gives up the mirrors of the batches that the disk now vouches for.
    pub fn release(&mut self, vouched: JournalMark) {
        while self.needed.pop_front_if(|(mark, _)| *mark <= vouched).is_some() {}
    }

    /// The address of the oldest mirror that is still needed.
    pub fn oldest(&self) -> Option<u64> {
        self.needed.front().map(|&(_, address)| address)
    }
}

pub(crate) fn invert(bytes: &mut [u8]) {
    for byte in bytes {
        *byte = !*byte;
    }
}

/// Splits a range of addresses where pages end.
fn by_page(addresses: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let Range { start, end } = addresses;
    let pages = (start / PAGE * PAGE..end).step_by(PAGE as usize);
    pages.map(move |page| page.max(start)..end.min(page + PAGE))
}

/// The bytes at these addresses, which are within a page: from their place, and from their mirror.
pub(crate) fn versions(ring: &Ring<impl Medium>, distance: u64, at: Range<u64>) -> [Vec<u8>; 2] {
    let mut versions = [0, distance].map(|distance| {
        let mut bytes = vec![0; (at.end - at.start) as usize];
        ring.medium.read(ring.offset(at.start + distance), &mut bytes);
        bytes
    });
    invert(&mut versions[1]);
    versions
}

/// Finds the damaged entries of the latest run, from `address` on, that their mirrors can mend. The ring
/// then reads as if they were sound. Nothing is written.
///
/// A run writes each address once, so a mended entry is exactly what its place should hold. The result
/// is a state that a crash could have left, and the rest of recovery need not know of mirrors.
pub(crate) fn mend(ring: &mut Ring<impl Medium>, anchor: Anchor, mut address: u64) {
    let distance = Geometry::of(ring).mirror_distance;
    while address + distance < anchor.tail.get() + ring.capacity {
        let headers = versions(ring, distance, address..address + HEADER)
            .map(|bytes| Header::read_from_bytes(&bytes).expect("it has a header's size"));
        let is_sound = |it: &Header| {
            (it.address == address && it.run == anchor.run)
                && it.size() <= ring.capacity
                && it.own_checksum == it.header_sum(ring.salt)
        };
        let sound: Vec<_> = headers.into_iter().filter(is_sound).collect();
        // Each batch starts on a page.
        let mut next =
            sound.first().map_or((address + 1).next_multiple_of(PAGE), |it| it.end().address);
        let is_whole = is_sound(&headers[0]) && ring.body(&headers[0]).is_some();
        let mut candidates = sound.into_iter().filter(|it| !is_whole && it.size() <= ENTRY_MAX);
        if let Some((header, body)) =
            candidates.find_map(|it| Some((it, mix(ring, distance, &it)?)))
        {
            next = header.end().address;
            ring.mended.insert(address, (header, body));
        }
        address = next;
    }
}

/// The entry's body, if some mixture of the pages of its two versions is sound.
fn mix(ring: &Ring<impl Medium>, distance: u64, header: &Header) -> Option<Vec<u8>> {
    let start = header.address.get() + HEADER;
    let parts = by_page(start..start + u64::from(header.body_len.get()));
    let parts: Vec<_> = parts.map(|at| versions(ring, distance, at)).collect();
    // Each bit of `choice` takes one part from the mirror.
    let body = |choice: usize| {
        let chosen = parts.iter().enumerate().map(|(bit, it)| &it[choice >> bit & 1][..]);
        chosen.collect::<Vec<_>>().concat()
    };
    // A CRC is linear, so taking a part from the mirror always changes the same bits of it.
    let mut sums = vec![header.sum(ring.salt, &body(0))];
    for bit in 0..parts.len() {
        let change = sums[0] ^ header.sum(ring.salt, &body(1 << bit));
        sums.extend_from_within(..);
        sums[1 << bit..].iter_mut().for_each(|sum| *sum ^= change);
    }
    let body = body(sums.iter().position(|&sum| header.checksum == sum)?);
    (header.checksum == header.sum(ring.salt, &body)).then_some(body)
}

/// Durably writes the mended entries before `end` in their places, and forgets the others.
///
/// It writes only pages that are wrong, and no mirror. So a crash meanwhile can harm only what is
/// damaged already, and the next start mends that again.
pub(crate) fn write_back(ring: &mut Ring<impl Medium>, end: u64) -> io::Result<()> {
    let mended = std::mem::take(&mut ring.mended);
    for (&address, (header, body)) in mended.range(..end) {
        let entry = [header.as_bytes(), body].concat();
        for part in by_page(address..address + entry.len() as u64) {
            let right = &entry[(part.start - address) as usize..(part.end - address) as usize];
            let (offset, mut found) = (ring.offset(part.start), vec![0; right.len()]);
            ring.medium.read(offset, &mut found);
            if found != right {
                ring.medium.write(offset, right);
                let page = offset / PAGE * PAGE;
                ring.medium.flush(page..page + PAGE)?;
            }
        }
    }
    Ok(())
}
