//! Watches for the last close of the files whose locks were lost with an earlier mount.
//!
//! Until then any new process may have inherited one, and must be [inspected](super::inspector).

use std::time::Duration;
use std::{io, thread};

use emberfs_engine::{HostEvent, SharedLock};

use super::Shard;
use crate::ended_mounts::{Mounts, pids};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A search can miss a descriptor that is passing from a parent to its child, so it is repeated.
const SEARCHES: usize = 3;

impl Shard {
    pub(super) fn watch_ended_locks(&self) -> io::Result<()> {
        let mounts = self.inspector.mounts.clone();
        let ended = self.engine.lost_locks().filter(|lock| mounts.has_ended(lock.handle));
        // Each has the process that was last seen with its file.
        let mut locks: Vec<_> = ended.map(|lock| (lock, lock.taker.map(|it| it.pid))).collect();
        if locks.is_empty() {
            return Ok(());
        }
        let (id, mailboxes) = (self.id, self.common.mailboxes.clone());
        let watch = move || {
            while !locks.is_empty() {
                // After a search that has failed, every file counts as open.
                let is_sure = (0..SEARCHES).all(|_| find_users(&mut locks, &mounts).is_ok());
                for (lock, _) in locks.extract_if(.., |(_, user)| is_sure && user.is_none()) {
                    mailboxes.report(id, HostEvent::LastClose(lock.handle));
                }
                thread::sleep(LOOK_EVERY);
            }
        };
        thread::Builder::new().name("ended-locks".into()).spawn(watch).map(drop)
    }
}

/// Gives each lock a process that has its file open, if there is any.
fn find_users(locks: &mut [(SharedLock, Option<u32>)], mounts: &Mounts) -> io::Result<()> {
    for (lock, user) in &mut *locks {
        user.take_if(|pid| !mounts.has_open(*pid, lock.handle, lock.file));
    }
    for pid in pids()? {
        let mut listed = std::collections::BTreeMap::new();
        for (lock, user) in locks.iter_mut().filter(|(_, user)| user.is_none()) {
            let open = listed
                .entry(mounts.device(lock.handle))
                .or_insert_with(|| mounts.descriptors(pid, lock.handle));
            *user = open.as_ref().is_some_and(|it| it.has(lock.file)).then_some(pid);
        }
    }
    Ok(())
}
