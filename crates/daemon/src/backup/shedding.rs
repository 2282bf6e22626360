//! When a disk is filling up, has its volumes purge their oldest removed files.
//!
//! A primary purges its whole trash once a copy's disk is short of room. But by then writers wait, and
//! volumes move to other nodes. Only this node sees that coming.
//!
//! A backup's snapshot keeps whatever is purged after it was taken. So the trash must give up the room that
//! a backup needs before the backup begins.

use std::thread;
use std::time::Duration;

use emberfs_types::{TrashOp, Usage, VolumeId};

use super::{Context, wait_for};

/// Long enough for the space of the last round to show.
const CHECK_EVERY: Duration = Duration::from_secs(5);
/// Long enough for the space of files that have been purged already to show.
const RECLAIM_WAIT: Duration = Duration::from_secs(1);
/// No trash may take the last part in so many of a disk.
const SPARED_SHARE: u64 = 20;
/// How often the trash is halved for one backup.
const ROUNDS_MAX: u32 = 6;

pub fn run(context: &Context) {
    loop {
        thread::sleep(CHECK_EVERY);
        let space = context.snapshots.space();
        if space.available < space.total / SPARED_SHARE {
            shed(context, &trashes(context));
        }
    }
}

/// With less than this available on a disk of `total` bytes, a backup may have to give way.
pub fn little(total: u64) -> u64 {
    (total / 100).max(512 << 20)
}

/// Sheds the trash until the spared share of the disk can be written during a backup, or no more is to be had.
pub fn make_room_for_backup(context: &Context) {
    let available = || context.snapshots.space().available;
    let total = context.snapshots.space().total;
    let wanted = (total / SPARED_SHARE + little(total)).min(total / 4);
    let (has_room, worthwhile) = (|| available() >= wanted, wanted / 16);
    for _ in (0..ROUNDS_MAX).take_while(|_| !has_room()) {
        let (before, trashes) = (available(), trashes(context));
        let held: u64 = trashes.iter().map(|(_, held)| held.bytes).sum();
        if held >= worthwhile {
            tracing::info!(available = before, wanted, held, "shedding the trash for a backup");
            shed(context, &trashes);
            wait_for(CHECK_EVERY, has_room);
        } else if !wait_for(RECLAIM_WAIT, has_room) && available() < before + worthwhile {
            return;
        }
    }
}

/// What this node's copies hold in their trash, if anything.
fn trashes(context: &Context) -> Vec<(VolumeId, Usage)> {
    let copies = context.node_status().into_iter().flat_map(|it| it.engine.replication.volumes);
    let held = |volume| Some((volume, context.snapshots.take(volume).ok()??.trash().ok()??.held));
    copies.filter_map(|copy| held(copy.volume)).filter(|(_, held)| held.files > 0).collect()
}

fn shed(context: &Context, trashes: &[(VolumeId, Usage)]) {
    for &(volume, _) in trashes {
        context.tell_trash(volume, TrashOp::Shed);
    }
}
