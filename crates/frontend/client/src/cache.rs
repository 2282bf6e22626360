//! Answers calls inside the process, from the cache entries that the node attaches to its replies.
//!
//! [`emberfs_cache`] decides whether an entry is valid. This module gives it memory, the clock and
//! the control page. A thread that finds the cache in use skips it, so a signal handler never waits
//! for the code that it interrupted.

use std::sync::RwLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_cache::{Cache, Credentials, Identity, OwnWrites, Validator, WriteCount};
use emberfs_shm::{Counter, READ_MAX, Waiter, now};
use emberfs_types::{Cookie, Errno, FileId, Inode, Kind};
use rustix::process::{getegid, getgid, getuid};

use crate::connection::Connection;
use crate::sys::PrivateMemory;
use crate::{Served, settings};

/// The cache of one connection. It ends with the connection, and so with the daemon that filled it.
pub struct ProcessCache {
    /// The cache, followed by room to copy one batch out of shared memory.
    memory: RwLock<PrivateMemory>,
    pub own_writes: OwnWrites,
    /// The id of the last mount on which the node accepted a real descriptor or working directory as
    /// the start of a path. It declines other mounts of the same files, which may have more mounted
    /// on them.
    accepted_mount: AtomicU64,
}

impl ProcessCache {
    pub fn new() -> Option<Self> {
        let memory = PrivateMemory::new(size_of::<Cache>() + READ_MAX)?.into();
        Some(Self { memory, own_writes: OwnWrites::default(), accepted_mount: AtomicU64::new(0) })
    }

    /// Stores the entries of a reply. `writes` was read before the request was published.
    pub fn insert(&self, waiter: &Waiter, writes: WriteCount) {
        if waiter.has_batch()
            && let Ok(mut memory) = self.memory.try_write()
        {
            let (cache, buffer) = memory.split_at_mut(size_of::<Cache>());
            Cache::in_memory_mut(cache).insert(waiter.read_batch(buffer), writes);
        }
    }

    pub fn accept_mount(&self, id: u64) {
        self.accepted_mount.store(id, Relaxed);
    }
}

/// A path, as the cache needs to know it.
#[derive(Clone, Copy)]
pub struct CachedPath<'a> {
    pub start: FileId,
    /// The mount id of the start, if that is a real descriptor or working directory.
    pub mount: Option<u64>,
    pub path: &'a [u8],
    /// Whether a symbolic link at the end is followed.
    pub follow: bool,
}

impl Connection {
    /// `stat`.
    pub fn cached_stat(&self, path: CachedPath) -> Served<(FileId, Inode)> {
        self.after_walk(path, |cache, validator, _, file| {
            Some((file, cache.attributes(validator, file)?))
        })
    }

    /// `access`, as the real user unless `effective`. A refusal is the kernel's to make.
    pub fn cached_access(&self, path: CachedPath, mask: u8, effective: bool) -> Served<()> {
        let is_real = |it: Credentials| (getuid().as_raw(), getgid().as_raw()) == (it.uid, it.gid);
        (effective || is_real(credentials())).then_some(())?;
        self.after_walk(path, |cache, validator, identity, file| {
            (mask == 0 || cache.grants(validator, identity, file, mask)).then_some(())
        })
    }

    /// The error for a path that is known to lead nowhere.
    pub fn cached_absence(&self, path: CachedPath) -> Option<Errno> {
        self.after_walk(path, |_, _, _, _| None::<()>)?.err()
    }

    /// `fstat`.
    pub fn cached_attributes(&self, file: FileId) -> Option<Inode> {
        self.consult(|cache, validator| cache.attributes(validator, file))
    }

    /// Gives `take` the bytes of a read, and returns how many there are.
    pub fn cached_read(
        &self,
        file: FileId,
        (offset, len): (u64, usize),
        take: impl FnOnce(&[u8]),
    ) -> Option<usize> {
        self.consult(|cache, validator| {
            let data = cache.read(validator, file, offset, len)?;
            take(data);
            Some(data.len())
        })
    }

    /// Copies as much of a page of a listing as fits. Returns the length of the whole page, and
    /// whether it is the last.
    pub fn cached_listing(
        &self,
        dir: FileId,
        after: u64,
        into: &mut [u8],
    ) -> Option<(usize, bool)> {
        self.consult(|cache, validator| {
            let (page, is_last) = cache.listing(validator, dir, Cookie(after))?;
            let len = page.len().min(into.len());
            into[..len].copy_from_slice(&page[..len]);
            Some((page.len(), is_last))
        })
    }

    fn after_walk<T>(
        &self,
        CachedPath { start, mount, path, follow }: CachedPath,
        finish: impl FnOnce(&Cache, Validator, Identity, FileId) -> Option<T>,
    ) -> Served<T> {
        mount.is_none_or(|id| id == self.cache.accepted_mount.load(Relaxed)).then_some(())?;
        self.consult(|cache, validator| {
            let identity = cache.identity(validator.now)?;
            let answer = match cache.walk(validator, identity, start, path)? {
                Ok((_, Kind::Symlink)) if follow => return None,
                Ok((file, _)) => Ok(finish(cache, validator, identity, file)?),
                Err(errno) => Err(errno),
            };
            // This costs system calls, so it comes last.
            (identity.credentials == credentials()).then_some(answer)
        })
    }

    fn consult<T>(&self, answer: impl FnOnce(&Cache, Validator) -> Option<T>) -> Option<T> {
        let memory = self.cache.memory.try_read().ok()?;
        let (counters, own_writes) = (self.control.generations(), &self.cache.own_writes);
        let validator = Validator { counters, own_writes, now: now() };
        let answer = answer(Cache::in_memory(&memory[..size_of::<Cache>()]), validator)?;
        self.sender.count(Counter::InProcess);
        Some(answer)
    }
}

fn credentials() -> Credentials {
    let hints = settings::hints();
    Credentials { uid: hints.uid, gid: getegid().as_raw(), version: hints.version }
}
