//! The node's one FUSE mount, and the processes that use it, shared by the dispatcher and the shards.
//!
//! The dispatcher reads requests, and the shard that owns a request's volume answers it. Each holds
//! the session's lock only to decode or encode: the reply, which wakes the caller and costs most,
//! is written after the lock has been released.

use std::fs;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use emberfs_engine::Drain;
use emberfs_fuse::Session;
use emberfs_host::{Handles, Processes};
use emberfs_types::{CallId, ShardId};
use rustix::event::epoll::{self, EventData, EventFlags};
use tracing::warn;

use super::Mailboxes;
use super::mailbox::Waker;
use super::shard::Input;
use crate::Error;

/// A file in the runtime directory, with the ids of the requests that the last daemon postponed. Each
/// takes eight bytes, little-endian.
const POSTPONED: &str = "postponed";

/// What the mount's epoll set reports.
pub mod token {
    pub const REQUESTS: u64 = 0;
    pub const EXITS: u64 = 1;
    pub const INVALIDATOR: u64 = 2;
    pub const DRAINS: u64 = 3;
    /// The first token that other modules may use.
    pub const OTHER: u64 = 4;
}

/// As a descriptor, it is an epoll set with the [`token`]s above.
pub struct Mount {
    epoll: OwnedFd,
    /// Whoever needs both locks takes this one first.
    session: Mutex<Session>,
    processes: Arc<Mutex<Processes>>,
    handles: Handles,
    postponed: PathBuf,
    /// The shards that wait for the dispatcher to empty the kernel's queue.
    drains: Mutex<Vec<(ShardId, Drain)>>,
    has_drains: Waker,
}

impl Mount {
    pub fn new(mut session: Session, runtime_dir: &Path) -> Result<Self, Error> {
        let (epoll, processes) = (epoll::create(epoll::CreateFlags::CLOEXEC)?, Processes::new()?);
        watch(&epoll, session.as_fd(), token::REQUESTS)?;
        watch(&epoll, processes.as_fd(), token::EXITS)?;
        if let Some(invalidator) = session.page_cache().descriptor() {
            watch(&epoll, invalidator, token::INVALIDATOR)?;
        }

        if let Err(error) = session.keep_state_in(runtime_dir) {
            warn!(
                "the next restart can tear a sendfile, and fail calls in moved directories: {error}"
            );
        }
        let postponed = runtime_dir.join(POSTPONED);
        if let Ok(ids) = fs::read(&postponed) {
            // This daemon will act on those requests, so the next must not find the list.
            fs::remove_file(&postponed).map_err(Error::file(&postponed))?;
            session.inherit(ids.as_chunks().0.iter().map(|&id| CallId(u64::from_le_bytes(id))));
        }
        let (session, processes) = (Mutex::new(session), Arc::new(Mutex::new(processes)));
        let (drains, has_drains) = (Mutex::default(), Waker::new()?);
        watch(&epoll, has_drains.as_fd(), token::DRAINS)?;
        Ok(Self {
            epoll,
            session,
            processes,
            handles: Handles::default(),
            postponed,
            drains,
            has_drains,
        })
    }

    pub fn session(&self) -> MutexGuard<'_, Session> {
        emberfs_spin::lock(&self.session)
    }

    pub fn processes(&self) -> MutexGuard<'_, Processes> {
        emberfs_spin::lock(&self.processes)
    }

    pub fn shared_processes(&self) -> Arc<Mutex<Processes>> {
        self.processes.clone()
    }

    pub fn handles(&self) -> Handles {
        self.handles.clone()
    }

    /// Has the dispatcher post the requests that the kernel has queued, and then give `drain` back to `shard`.
    pub fn drain(&self, shard: ShardId, drain: Drain) {
        emberfs_spin::lock(&self.drains).push((shard, drain));
        self.has_drains.wake();
    }

    pub fn take_drains(&self) -> Vec<(ShardId, Drain)> {
        self.has_drains.reset();
        std::mem::take(&mut emberfs_spin::lock(&self.drains))
    }

    /// Leaves further requests for the next daemon, or for the unmount.
    pub fn stop_serving(&self) {
        self.session().postpone_new_requests();
    }

    /// Tells the next daemon which requests this one has read, but not acted on.
    pub fn record_postponed(&self) {
        let ids =
            self.session().postponed().iter().flat_map(|id| id.0.to_le_bytes()).collect::<Vec<_>>();
        if let Err(error) = fs::write(&self.postponed, ids) {
            warn!("waiting changes will fail: cannot write {}: {error}", self.postponed.display());
        }
    }
}

impl AsFd for Mount {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

/// Tells the shards which invalidations have completed. Call it after starting one, and after
/// receiving a message from the invalidator.
pub fn report_invalidations(session: &mut Session, mailboxes: &Mailboxes) {
    while let Some(invalidation) = session.page_cache().pop_invalidated() {
        mailboxes.owner_of(invalidation.file.volume).post(Input::Invalidated(invalidation));
    }
    while let Some(id) = session.page_cache().pop_raised() {
        mailboxes.shard(ShardId::of_number(id.0)).post(Input::Raised(id));
    }
}

pub fn watch(epoll: impl AsFd, source: BorrowedFd, token: u64) -> rustix::io::Result<()> {
    epoll::add(epoll, source, EventData::new_u64(token), EventFlags::IN)
}
