//! Watches for the last close of the files whose locks were lost with an earlier mount.
//!
//! Until then any new process may have inherited one, and must be [inspected](super::inspector).
//! The kernel does not show which descriptors are in a socket. So a file also counts as open while its mount
//! is still in use and any socket holds a descriptor.

use std::time::Duration;
use std::{fs, io, thread};

use emberfs_engine::{HostEvent, SharedLock};
use emberfs_host::observe;
use emberfs_types::descent::Unknown;

use super::Shard;
use crate::ended_mounts::{Mounts, pids};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A search can miss a descriptor that is passing to a child or into a socket, so it is repeated.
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
                let mut is_any_in_flight = false;
                let is_sure = (0..SEARCHES).all(|_| {
                    let is_missing = |(lock, user): &(SharedLock, Option<_>)| {
                        user.is_none() && mounts.may_be_in_use(lock.handle)
                    };
                    is_any_in_flight = is_any_in_flight
                        || (locks.iter().any(is_missing) && is_any_in_a_socket() != Ok(false));
                    find_users(&mut locks, &mounts).is_ok()
                });
                let is_closed = |(lock, user): &mut (SharedLock, Option<_>)| {
                    is_sure
                        && user.is_none()
                        && !(is_any_in_flight && mounts.may_be_in_use(lock.handle))
                };
                for (lock, _) in locks.extract_if(.., is_closed) {
                    mailboxes.report(id, HostEvent::LastClose(lock.handle));
                }
                thread::sleep(LOOK_EVERY);
            }
        };
        thread::Builder::new().name("ended-locks".into()).spawn(watch).map(drop)
    }
}

/// Whether any process has a socket with descriptors that wait to be received.
fn is_any_in_a_socket() -> Result<bool, Unknown> {
    for pid in pids().map_err(|_| Unknown)? {
        for fd in observe(fs::read_dir(format!("/proc/{pid}/fd")))?.into_iter().flatten().flatten()
        {
            if fs::read_link(fd.path()).is_ok_and(|it| it.to_string_lossy().starts_with("socket:"))
            {
                let info = format!("/proc/{pid}/fdinfo/{}", fd.file_name().display());
                let info = observe(fs::read_to_string(info))?.unwrap_or_default();
                let count = info.lines().find_map(|it| it.strip_prefix("scm_fds:"));
                if count.is_some_and(|it| it.trim() != "0") {
                    return Ok(true);
                }
            }
        }
    }
    Ok(false)
}

/// Gives each lock a process that has its file open, if there is any.
fn find_users(locks: &mut [(SharedLock, Option<u32>)], mounts: &Mounts) -> Result<(), Unknown> {
    for (lock, user) in &mut *locks {
        user.take_if(|pid| mounts.has_open(*pid, lock.handle, lock.file) == Ok(false));
    }
    for pid in pids().map_err(|_| Unknown)? {
        let mut listed = std::collections::BTreeMap::new();
        for (lock, user) in locks.iter_mut().filter(|(_, user)| user.is_none()) {
            let open = listed
                .entry(mounts.device(lock.handle))
                .or_insert_with(|| mounts.descriptors(pid, lock.handle));
            *user = open
                .as_ref()
                .map_err(|&it| it)?
                .as_ref()
                .is_some_and(|it| it.has(lock.file))
                .then_some(pid);
        }
    }
    Ok(())
}
