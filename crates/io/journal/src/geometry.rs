//! The sizes that follow from a ring's capacity.

use emberfs_types::RECORD_MAX;

use crate::format::{Ring, entry_size};
use crate::{Medium, PAGE};

/// A larger batch takes longer to write twice than to follow with a flush marker.
const MIRRORED_MAX: u64 = 256 << 10;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Geometry {
    pub segment: u64,
    pub body_max: u64,
    /// The space that is reserved for the last flush marker, and for copying live entries forward.
    pub copy_reserve: u64,
    /// The space that ordinary records may not use.
    pub reserve: u64,
    /// The size of the largest batch that gets a mirror.
    pub mirrored_max: u64,
    /// How far ahead of a batch its mirror is. This is part of the format.
    pub mirror_distance: u64,
}

impl Geometry {
    pub fn of(ring: &Ring<impl Medium>) -> Self {
        let (size, capacity) = (ring.medium.size(), ring.capacity);
        // A longer segment needs a larger reserve to copy it, and shorter segments waste more on
        // padding.
        let segment = 1 << (size * PAGE).isqrt().ilog2();
        let body_max = (size / 8).min(RECORD_MAX as u64);
        let copy_padding = copy_padding(capacity, segment);
        let copy_reserve = PAGE + segment + entry_size(body_max) + copy_padding;
        // Seals must be able to leave enough dead space behind for copying to be worth starting.
        let reserve = copy_reserve + copy_padding + (capacity / 256).max(4 * PAGE);
        // The distance bounds what can wait for a slow disk, and the rest of the ring bounds what
        // can wait for a checkpoint while batches are mirrored. Any record fits after two batches.
        let mirrored_max = MIRRORED_MAX.min(size / 32);
        let unflushed = ((capacity - reserve) / 4).max(2 * mirrored_max + entry_size(body_max));
        let mirror_distance = (reserve + unflushed).next_multiple_of(PAGE);
        Self { segment, body_max, copy_reserve, reserve, mirrored_max, mirror_distance }
    }
}

/// What copying `bytes` forward, a segment at a time, may lose by ending each batch mid-page.
pub(crate) fn copy_padding(bytes: u64, segment: u64) -> u64 {
    (bytes / segment + 2) * PAGE
}
