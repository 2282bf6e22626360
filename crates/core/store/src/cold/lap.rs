//! Decides which packs are due to be rewritten.
//!
//! A copy's directories are hashed into *bins*, and each bin has one turn in a *lap*. Rewriting a bin
//! drops its dead bytes, checks its live ones, and puts each folder in one piece. So the lap is the
//! cleaner, the scrub and the eraser of the slow disks.
//!
//! A pack is due if its bin's turn has begun since it was written. So the packs' rows are the lap's
//! position: a restart loses no progress, and turns that were missed are made up.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{InodeId, Timestamp, VolumeId};

use crate::{Choice, Pack};

/// How many bins each copy has.
pub const BINS: u8 = 28;

/// A folder takes a seek for each generation of its bin. Beyond this many, they are merged.
pub const GENERATIONS_MAX: usize = 6;

/// On a nearly full disk, a pack is rewritten early once `1 / GARBAGE_SHARE` of it is dead.
const GARBAGE_SHARE: u64 = 8;

pub fn bin_of(dir: InodeId) -> u8 {
    // Mailboxes are made alike, so their directories' numbers have a common stride.
    ((dir.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % u64::from(BINS)) as u8
}

/// The circumstances of one disk.
#[derive(Clone, Copy, Debug)]
pub struct Lap {
    /// The time.
    pub now: Timestamp,
    /// How long a whole lap takes.
    pub period: Duration,
    /// Whether the disk is short of room.
    pub is_nearly_full: bool,
}

impl Lap {
    /// What is due among the packs of one disk.
    pub fn due(&self, packs: &[Pack]) -> Vec<(VolumeId, Choice)> {
        let mut due = Vec::new();
        for packs in by_bin(packs).into_values() {
            let mut generations = BTreeMap::<Timestamp, u64>::new();
            for pack in &packs {
                *generations.entry(pack.written).or_default() += pack.live;
            }
            // The oldest generation is spared a merge if it is larger than all the others together.
            let live: u64 = generations.values().sum();
            let spared = generations.first_key_value().filter(|(_, oldest)| **oldest > live / 2);
            let spared = spared.map(|(written, _)| *written);
            due.extend(packs.into_iter().filter(|pack| {
                self.has_had_turn_since(pack)
                    || generations.len() > GENERATIONS_MAX && Some(pack.written) != spared
                    || self.is_nearly_full
                        && pack.len.saturating_sub(pack.live) > pack.len / GARBAGE_SHARE
            }));
        }
        rewrites_of(&due)
    }

    fn has_had_turn_since(&self, pack: &Pack) -> bool {
        let nanos =
            |time: Timestamp| i128::from(time.seconds) * 1_000_000_000 + i128::from(time.nanos);
        let period = self.period.as_nanos().cast_signed().max(BINS.into());
        let turn = period / i128::from(BINS);
        // The copies' turns begin at different times of the day.
        let stagger = (turn * i128::from(pack.name.volume.0.wrapping_mul(0x9e37_79b9))) >> 32;
        let lap = |time| (nanos(time) - turn * i128::from(pack.bin) - stagger).div_euclid(period);
        // A pack that was written by a clock far ahead must not be left out until then.
        lap(pack.written) != lap(self.now)
    }
}

/// The rewrites that empty these packs.
pub fn rewrites_of(packs: &[Pack]) -> Vec<(VolumeId, Choice)> {
    let rewrite = |((volume, bin), packs): (_, Vec<Pack>)| {
        (volume, Choice::Rewrite { bin, inputs: packs.iter().map(|pack| pack.name.id).collect() })
    };
    by_bin(packs).into_iter().map(rewrite).collect()
}

fn by_bin(packs: &[Pack]) -> BTreeMap<(VolumeId, u8), Vec<Pack>> {
    let mut bins = BTreeMap::<_, Vec<_>>::new();
    for pack in packs.iter().filter(|pack| pack.live > 0 && !pack.is_held) {
        bins.entry((pack.name.volume, pack.bin)).or_default().push(*pack);
    }
    bins
}
