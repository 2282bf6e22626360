//! Guesses which of the node's shards serves a path.
//!
//! A path does not show where a volume begins. When a walk leads into another shard's volume, the
//! node answers [`Outcome::Elsewhere`](emberfs_shm::Outcome::Elsewhere), and the process records
//! that shard for each prefix of the path. The longest recorded prefix gives the next guess, and one
//! of them is the volume's own path. A wrong guess costs one round trip, so no hint is ever
//! invalidated, and a forked child keeps its parent's.

use std::hash::Hasher;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_types::{FileId, ShardId};
use rustc_hash::FxHasher;

use crate::mounts::MountId;

/// A volume that lies deeper than this is found by a second request every time.
const DEPTH_MAX: usize = 8;
const SETS: usize = 512;
const WAYS: usize = 4;
/// The low bits of an entry hold a shard, and the rest are a tag that is never zero.
const SHARD_BITS: u32 = 0xf;

static HINTS: [[AtomicU32; WAYS]; SETS] = [const { [const { AtomicU32::new(0) }; _] }; _];

/// A path, and the directory at which it starts.
#[derive(Clone, Copy)]
pub struct HintKey<'a>(pub MountId, pub FileId, pub &'a [u8]);

impl HintKey<'_> {
    pub fn guess(self) -> ShardId {
        let hint = |(set, tag): (&[AtomicU32; WAYS], u32)| {
            let entry = set.iter().map(|it| it.load(Relaxed)).find(|it| it & !SHARD_BITS == tag)?;
            ShardId::new((entry & SHARD_BITS) as usize)
        };
        self.prefixes().filter_map(hint).last().unwrap_or(ShardId::of(self.1.volume))
    }

    pub fn learn(self, shard: ShardId) {
        for (set, tag) in self.prefixes() {
            let holding = |tag| set.iter().find(|way| way.load(Relaxed) & !SHARD_BITS == tag);
            let victim = &set[(tag >> 16) as usize % WAYS];
            let way = holding(tag).or_else(|| holding(0)).unwrap_or(victim);
            way.store(tag | shard.index() as u32, Relaxed);
        }
    }

    /// The set and the tag of each prefix, from the shortest on.
    fn prefixes(self) -> impl Iterator<Item = (&'static [AtomicU32; WAYS], u32)> {
        let Self(mount, start, path) = self;
        let mut hasher =
            FxHasher::with_seed((mount.device.rotate_left(32) ^ start.number()) as usize);
        let names = path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
        names.take(DEPTH_MAX).map(move |name| {
            hasher.write(name);
            let hash = hasher.finish();
            (&HINTS[hash as usize % SETS], ((hash >> 32) as u32 | 1 << 31) & !SHARD_BITS)
        })
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::VolumeId;

    use super::*;

    #[test]
    fn each_volume_is_guessed_wrong_at_most_once() {
        let mount = MountId { index: 0, device: 1 };
        let mut misses = 0;
        for delivery in 0..10_000 {
            let volume = delivery % 33;
            let path = format!("/mail/{volume:02}/user{delivery}/Maildir/tmp/{delivery}");
            let key = HintKey(mount, FileId::ROOT, path.as_bytes());
            let shard = ShardId::of(VolumeId(volume));
            if key.guess() != shard {
                key.learn(shard);
                misses += 1;
            }
        }
        assert!(misses <= 33, "{misses} wrong guesses");
    }
}
