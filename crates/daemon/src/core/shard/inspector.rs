//! Looks at processes for the engine, to find the members of a lock's family.
//!
//! That can block, so it is done on other threads. A user can make it slow, with many processes or many
//! descriptors, and so each user has a queue. A prober takes far longer than a listing of descriptors,
//! and so those who need one queue apart. The engine asks about a process once at a time, which bounds
//! the queues. A look that fails for lack of memory or descriptors is repeated, and never reported.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use emberfs_admin::Config;
use emberfs_engine::{HostEvent, Inspection, Search, SharedLock, Sighting};
use emberfs_fuse::{Descriptors, Naming};
use emberfs_host::{ProcStatus, ancestry};
use emberfs_types::descent::Unknown;
use emberfs_types::{Call, CallId, ProcessId, Recipient, ShardId};

use super::Shard;
use super::lanes::Lanes;
use crate::Error;
use crate::core::Common;
use crate::ended_mounts::{Mounts, pids};

/// The queue of searches. No user has this id.
const SEARCHES: u32 = u32::MAX - 1;

const RETRY_AFTER: Duration = Duration::from_millis(20);

pub struct Inspector {
    mount: PathBuf,
    pub mounts: Arc<Mounts>,
    pub listing: Lanes,
    probing: Lanes,
}

impl Inspector {
    pub fn new(config: &Config) -> Result<Self, Error> {
        /// Each has a thread from the start, since no more may be allowed when it is needed.
        static FIRST: OnceLock<[Lanes; 2]> = OnceLock::new();
        if FIRST.get().is_none() {
            _ = FIRST.set([Lanes::new()?, Lanes::new()?]);
        }
        let [listing, probing] = FIRST.wait().each_ref().map(Lanes::sibling);
        let mounts = Mounts::load(&config.runtime_dir())?.into();
        Ok(Self { mount: config.mount.clone(), mounts, listing, probing })
    }
}

impl Shard {
    /// Admits a call from the mount. The kernel names no handle for `fchmod` and the like. So if that handle
    /// may be fenced, it is first found out from the caller.
    pub(super) fn admit_with_handle(&mut self, id: CallId, mut call: Call) {
        let lacks_handle = call.handle.is_none() && call.op.mutates() && !call.op.changes_names();
        let fenced =
            lacks_handle.then(|| self.engine.fenced_handle(call.caller.process, call.file));
        let (Some(fenced), Recipient::Kernel(thread)) = (fenced.flatten(), call.caller.recipient)
        else {
            return self.admit(id, call);
        };
        let (shard, common) = (self.id, Arc::downgrade(&self.common));
        let mount = self.inspector.mount.clone();
        self.inspector.probing.push(call.caller.uid, move || {
            let identify = |fd| {
                let used = Descriptors::of(call.caller.process.pid, &mount).known().ok()?.only(fd);
                if !used.has(call.file) {
                    return Some(None);
                }
                Some(used.identify(&[call.file], &mount, prober())?.first().map(|it| it.handle))
            };
            call.handle = match emberfs_fuse::naming_of_change(thread) {
                Naming::Descriptor(fd) => identify(fd).unwrap_or(Some(fenced)),
                Naming::Path => None,
                Naming::Unknown => Some(fenced),
            };
            if let Some(common) = common.upgrade() {
                common.mailboxes.tell(shard, move |shard: &mut Shard| shard.admit(id, call));
            }
        });
    }

    fn look(&self) -> Look {
        let (mount, mounts) = (self.inspector.mount.clone(), self.inspector.mounts.clone());
        Look { shard: self.id, common: Arc::downgrade(&self.common), mount, mounts }
    }

    /// Whether a lock's open file is still a lazy descriptor, which only its taker can have.
    fn is_lazy(&self, lock: &SharedLock) -> bool {
        lock.taker.is_some_and(|taker| self.library.has_lazy(taker, lock.handle))
    }

    pub(super) fn inspect(&self, mut inspection: Inspection) {
        inspection.locks.retain(|lock| !self.is_lazy(lock));
        let (probing, look) = (self.inspector.probing.clone(), self.look());
        let Inspection { process, is_caller, is_loser, .. } = inspection;
        let user = ProcStatus::read(process.pid).map_or(u32::MAX, |it| it.ids[0]);
        // A crowd that has lost its locks must not hold up the processes that had none. Nor may a
        // user's callers hold up that user's servers, which other users' callers descend from.
        let queue = user ^ (u32::from(is_loser) << 31) ^ (u32::from(is_caller) << 30);
        self.inspector.listing.push(queue, move || {
            let listed = until_known(|| look.list(process, &inspection.locks, is_caller));
            let needs_prober = !listed.suspected.is_empty();
            let conclude = move || {
                let seen = dated(look.identify(listed));
                look.report(HostEvent::Inspected(inspection, seen));
            };
            if needs_prober { probing.push(queue, conclude) } else { conclude() }
        });
    }

    pub(super) fn search(&self, search: Search) {
        let (lazy, real): (Vec<SharedLock>, Vec<_>) =
            search.locks.iter().partition(|lock| self.is_lazy(lock));
        // A taker may have closed its open file unseen, so no other process is compared with it.
        let takers: BTreeMap<_, _> =
            real.iter().filter_map(|it| Some(((it.taker?, it.file), it.handle))).collect();
        let real: Vec<_> = real.into_iter().map(|it| SharedLock { taker: None, ..it }).collect();
        let look = self.look();
        self.inspector.listing.push(SEARCHES, move || {
            let mut all = Vec::new();
            let pids: Vec<_> = until_known(|| pids().map_err(|_| Unknown)).collect();
            for process in
                pids.into_iter().filter_map(|it| until_known(|| ancestry::owner_of_pid(it)))
            {
                let parentage = until_known(|| crate::kernel::parentage(process));
                // A prober only borrows its descriptors.
                let own = std::process::id();
                if parentage.is_some_and(|it| it.parent.pid != own) && process.pid != own {
                    let mut listed = until_known(|| look.list(process, &real, false));
                    // A crowd of takers would each need a prober, only to show what is known of them.
                    let took = |it: &SharedLock| {
                        takers.get(&(process, it.file)).filter(|_| it.owner.is_none())
                    };
                    let known: BTreeSet<_> =
                        listed.suspected.iter().filter_map(took).copied().collect();
                    listed.suspected.retain(|it| took(it).is_none());
                    let mut seen = look.identify(listed);
                    seen.shares.extend(known);
                    let own = lazy.iter().filter(|it| it.taker == Some(process));
                    seen.shares.extend(own.map(|it| it.handle));
                    all.push(Sighting { parentage, ..seen });
                }
            }
            let found = search.narrow(all).into_iter().map(dated);
            let found = found.filter(|it| it.born.is_some()).collect();
            look.report(HostEvent::Searched(search, found));
        });
    }
}

fn until_known<T>(look: impl Fn() -> Result<T, Unknown>) -> T {
    loop {
        match look() {
            Ok(seen) => return seen,
            Err(Unknown) => std::thread::sleep(RETRY_AFTER),
        }
    }
}

/// Dates a process that still has its descriptors. Otherwise what was seen may be another's, which has its pid now.
fn dated(seen: Sighting) -> Sighting {
    let process = seen.process;
    match until_known(|| ancestry::birth(process)) {
        None => Sighting { process, ..Sighting::default() },
        born => Sighting {
            born: born.filter(|_| !ProcStatus::all_lack_descriptors(process.pid)),
            rank: process.pid.into(),
            ..seen
        },
    }
}

/// What a thread needs in order to look at processes for a shard.
struct Look {
    shard: ShardId,
    common: Weak<Common>,
    mount: PathBuf,
    mounts: Arc<Mounts>,
}

/// What can be told of a process without a prober.
struct Listed {
    seen: Sighting,
    own: Option<Descriptors>,
    suspected: Vec<SharedLock>,
}

impl Look {
    /// Only a caller counts as having the descriptors that cannot be seen. Nor is init ever a head because of
    /// those that it keeps for services, since all processes descend from it.
    fn list(
        &self,
        process: ProcessId,
        locks: &[SharedLock],
        is_caller: bool,
    ) -> Result<Listed, Unknown> {
        let (mut seen, mut suspected) = (Sighting { process, ..Sighting::default() }, Vec::new());
        if locks.is_empty() || (process.pid == 1 && !is_caller) || !ancestry::has_its_pid(process)?
        {
            return Ok(Listed { seen, own: None, suspected });
        }
        let own = Descriptors::of(process.pid, &self.mount).known()?;
        let may_have = |open: &Descriptors, file| {
            if is_caller { open.may_share(file, None) } else { open.has(file) }
        };
        let (mut ended, mut takers) = (BTreeMap::new(), BTreeMap::new());
        for lock in locks {
            if self.mounts.has_ended(lock.handle) {
                // No prober can tell the open files of an ended mount apart, so any descriptor counts.
                let list = || self.mounts.descriptors(process.pid, lock.handle);
                let open = ended.entry(self.mounts.device(lock.handle)).or_insert_with(list);
                let has_it = open
                    .as_ref()
                    .map_err(|&it| it)?
                    .as_ref()
                    .is_some_and(|it| may_have(it, lock.file));
                seen.shares.extend(has_it.then_some(lock.handle));
            } else if may_have(&own, lock.file) {
                let taker =
                    lock.taker.filter(|&it| ancestry::has_its_pid(it) == Ok(true)).map(|it| {
                        &*takers.entry(it).or_insert_with(|| Descriptors::of(it.pid, &self.mount))
                    });
                suspected.extend(own.may_share(lock.file, taker).then_some(*lock));
            }
        }
        Ok(Listed { seen, own: Some(own), suspected })
    }

    fn identify(&self, Listed { mut seen, own, suspected }: Listed) -> Sighting {
        let files: Vec<_> = suspected.iter().map(|lock| lock.file).collect();
        let own = own.filter(|_| !files.is_empty());
        let open = own.and_then(|it| it.identify(&files, &self.mount, prober()));
        for SharedLock { handle, owner, .. } in suspected {
            match &open {
                Some(open) if open.iter().all(|it| it.handle != handle) => {}
                Some(open) if !open.iter().any(|it| it.has_lock(handle, owner)) => {
                    seen.unshared.push(handle);
                }
                _ => seen.shares.push(handle),
            }
        }
        seen
    }

    fn report(&self, event: HostEvent) {
        if let Some(common) = self.common.upgrade() {
            common.mailboxes.report(self.shard, event);
        }
    }
}

fn prober() -> Command {
    let mut prober = Command::new("/proc/self/exe");
    prober.arg0("emberfs-prober").args(std::env::args_os().skip(1));
    prober
}
