//! Has the volumes on a disk that is filling up give up their oldest removed files.
//!
//! A primary purges its whole trash once a copy's disk is short of room. But by then writers wait, and
//! volumes move to other nodes. Only this node sees that coming.

use std::thread;
use std::time::Duration;

use emberfs_types::TrashOp;

use super::Context;

/// Long enough for the space of the last round to show.
const CHECK_EVERY: Duration = Duration::from_secs(5);
/// No trash may take the last part in so many of a disk.
const SPARED_SHARE: u64 = 20;

pub fn run(context: &Context) {
    loop {
        thread::sleep(CHECK_EVERY);
        let space = context.snapshots.space();
        if space.available >= space.total / SPARED_SHARE {
            continue;
        }
        for copy in context.node_status().into_iter().flat_map(|it| it.engine.replication.volumes) {
            let snapshot = context.snapshots.take(copy.volume).ok().flatten();
            if snapshot.and_then(|it| it.trash().ok()?).is_some_and(|trash| trash.held.files > 0) {
                context.tell_trash(copy.volume, TrashOp::Shed);
            }
        }
    }
}
