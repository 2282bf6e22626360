//! Answers calls inside the process, from the cache entries that the node attaches to its replies.
//!
//! [`emberfs_cache`] decides whether an entry is valid. This module gives it memory, the clock and
//! the control page. A thread that finds the cache in use skips it, so a signal handler never waits
//! for the code that it interrupted.

use std::sync::RwLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_cache::{Cache, Credentials, Identity, OwnWrites, Validator, WriteCount};
use emberfs_shm::{Counter, READ_MAX, Request, Waiter, now};
use emberfs_types::{Cookie, Errno, FileId, Inode, Instant, Kind};
use rustix::process::{getegid, getgid, getuid};

use crate::connection::Connection;
use crate::surroundings::{Checked, Surroundings};
use crate::sys::PrivateMemory;
use crate::turns::HISTORY;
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
    checked: Checked,
}

impl ProcessCache {
    pub fn new() -> Option<Self> {
        let memory = PrivateMemory::new(size_of::<Cache>() + READ_MAX)?.into();
        let (own_writes, accepted_mount, checked) = Default::default();
        Some(Self { memory, own_writes, accepted_mount, checked })
    }

    /// Stores the entries of a reply.
    pub fn insert(&self, waiter: &Waiter, Before { writes, surroundings }: Before) {
        if waiter.has_batch()
            && let Ok(mut memory) = self.memory.try_write()
        {
            let (cache, buffer) = memory.split_at_mut(size_of::<Cache>());
            let cache = Cache::in_memory_mut(cache);
            let number = |cache: &Cache| last_check(cache).map(|it| it.number);
            let before = number(cache);
            cache.insert(waiter.read_batch(buffer), writes);
            if number(cache) != before {
                self.checked.forget();
            }
            if let Some((made_in, identity)) = surroundings.zip(last_check(cache)) {
                self.checked.note(made_in, identity.until);
            }
        }
    }

    pub fn accept_mount(&self, id: u64) {
        self.accepted_mount.store(id, Relaxed);
    }
}

/// What is read before a request is published, for the entries that its reply may bring.
#[derive(Clone, Copy)]
pub struct Before {
    writes: WriteCount,
    surroundings: Option<Surroundings>,
}

/// The node's last check of the process, even if that has expired.
fn last_check(cache: &Cache) -> Option<Identity> {
    cache.identity(Instant(0))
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
    pub fn before(&self, request: &Request) -> Before {
        let is_on_path = matches!(request, Request::Path { .. });
        let surroundings = (is_on_path && request.is_poll()).then(|| self.surroundings()).flatten();
        Before { writes: self.cache.own_writes.count(), surroundings }
    }

    /// Reading them takes a descriptor and six system calls, which pays only on a node with many channels.
    fn surroundings(&self) -> Option<Surroundings> {
        self.is_one_of_many().then(Surroundings::read)?
    }

    /// The process's surroundings, if they are still those in which the node last checked it.
    pub fn checked_surroundings(&self) -> Option<Surroundings> {
        self.cache.checked.is_known().then_some(())?;
        self.surroundings().filter(|&it| self.cache.checked.is(it))
    }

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
            let identity = last_check(cache)?;
            let checked = &self.cache.checked;
            let is_recent = validator.now < identity.until || checked.is_recent(validator.now);
            (is_recent || checked.is_known()).then_some(())?;
            let answer = match cache.walk(validator, identity, start, path)? {
                Ok((_, Kind::Symlink)) if follow => return None,
                Ok((file, _)) => Ok(finish(cache, validator, identity, file)?),
                Err(errno) => Err(errno),
            };
            // This costs system calls, so it comes last.
            let is_unmoved =
                || self.checked_surroundings().inspect(|_| checked.renew(validator.now)).is_some();
            (identity.credentials == credentials() && (is_recent || is_unmoved())).then_some(answer)
        })
    }

    fn consult<T>(&self, answer: impl FnOnce(&Cache, Validator) -> Option<T>) -> Option<T> {
        let memory =
            self.cache.memory.try_read().ok().filter(|_| !self.control.may_have_paused())?;
        let (counters, own_writes) = (self.control.generations(), &self.cache.own_writes);
        let validator = Validator { counters, own_writes, now: now() };
        let answer = answer(Cache::in_memory(&memory[..size_of::<Cache>()]), validator)?;
        self.sender.count(Counter::InProcess);
        HISTORY.note_poll(validator.now);
        Some(answer)
    }
}

fn credentials() -> Credentials {
    let hints = settings::hints();
    Credentials { uid: hints.uid, gid: getegid().as_raw(), version: hints.version }
}
