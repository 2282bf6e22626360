//! How many channels the node has room for, and who holds them.
//!
//! A channel has no descriptor in the daemon. It has one in the supervisor, and up to two mappings.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};

use emberfs_shm::{Bell, GUARDED_MAX};
use emberfs_types::ShardId;
use rustc_hash::FxHashSet;

use crate::channel::ChannelId;
use crate::shares::Tenant;

/// Even one shard may have them all.
pub const CHANNELS_MAX: usize = Bell::COUNT;
// As many logs again may be waiting to be removed.
const _: () = assert!(2 * CHANNELS_MAX < GUARDED_MAX);
/// The supervisor's other descriptors.
pub const DESCRIPTORS_RESERVED: usize = 256;
/// The daemon's other mappings.
const MAPPINGS_RESERVED: usize = 8192;
/// A user may hold this many channels for each one that is still free. Often one user owns all the
/// mail, and so gets seven eighths of them.
const HELD_PER_FREE: usize = 7;

/// The most channels that fit the limits of this process, which its supervisor shares.
pub fn limit(descriptors: usize) -> io::Result<usize> {
    let mappings = std::fs::read_to_string("/proc/sys/vm/max_map_count")?;
    let mappings: usize = mappings.trim().parse().map_err(io::Error::other)?;
    let by_mappings = mappings.saturating_sub(MAPPINGS_RESERVED) / 2;
    Ok(descriptors.saturating_sub(DESCRIPTORS_RESERVED).min(by_mappings).min(CHANNELS_MAX))
}

/// The right to one channel, with its names. Dropping it gives all that back.
pub struct Reservation {
    pub id: ChannelId,
    pub bell: Bell,
    pub tenant: Tenant,
    pool: ChannelPool,
}

/// Clones share the table.
#[derive(Clone)]
pub struct ChannelPool(Arc<Mutex<Table>>);

struct Table {
    limit: usize,
    held: HashMap<Tenant, usize>,
    ids: FxHashSet<ChannelId>,
    last_id: ChannelId,
    /// For each shard, how many bells it has ever used, and those of them that are free.
    bells: [(usize, Vec<Bell>); ShardId::COUNT],
}

impl ChannelPool {
    pub fn new(limit: usize) -> io::Result<Self> {
        let ((held, ids, bells), last_id) = (Default::default(), ChannelId::random()?);
        Ok(Self(Arc::new(Table { limit, held, ids, last_id, bells }.into())))
    }

    /// `None` if the tenant has had its share.
    pub fn take(&self, shard: ShardId, tenant: Tenant) -> Option<Reservation> {
        let table = &mut *emberfs_spin::lock(&self.0);
        let held = table.held.get(&tenant).copied().unwrap_or(0);
        (held < HELD_PER_FREE * (table.limit - table.ids.len())).then_some(())?;
        table.held.insert(tenant, held + 1);
        table.last_id = table.last_id.next_of(shard);
        while !table.ids.insert(table.last_id) {
            table.last_id = table.last_id.next_of(shard);
        }
        let (used, free) = &mut table.bells[shard.index()];
        let bell = free.pop().unwrap_or_else(|| Bell::new(std::mem::replace(used, *used + 1)));
        Some(Reservation { id: table.last_id, bell, tenant, pool: self.clone() })
    }

    /// How many channels there are, and how many there may be.
    pub fn occupancy(&self) -> (usize, usize) {
        let table = emberfs_spin::lock(&self.0);
        (table.ids.len(), table.limit)
    }

    /// Whether channels that are not in use should make room.
    pub fn is_nearly_full(&self) -> bool {
        let (channels, limit) = self.occupancy();
        channels > limit / 4 * 3
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut table = emberfs_spin::lock(&self.pool.0);
        table.ids.remove(&self.id);
        table.bells[ShardId::of_number(self.id.0.into()).index()].1.push(self.bell);
        match table.held.get_mut(&self.tenant).expect("a holder is counted") {
            1 => _ = table.held.remove(&self.tenant),
            held => *held -= 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_user_that_takes_all_it_can_leaves_some_for_the_next() {
        let pool = ChannelPool::new(1280).unwrap();
        let hoard = |user| -> Vec<_> {
            std::iter::from_fn(|| pool.take(ShardId::FIRST, Tenant::User(user))).collect()
        };
        let hoards = [1, 2, 3, 4, 5].map(hoard);
        assert_eq!(hoards.each_ref().map(Vec::len), [1120, 140, 18, 2, 0]);
        let bells: FxHashSet<_> = hoards.iter().flatten().map(|it| it.bell.index()).collect();
        assert_eq!(bells.len(), 1280);
        drop(hoards);
        assert!(hoard(1).iter().map(|it| it.bell.index()).filter(|&it| it < 1280).count() == 1120);
    }
}
