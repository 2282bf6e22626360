//! Looks at processes for the engine, to find the members of a lock's family.
//!
//! That can block, so it is done on other threads. A user can make it slow, with many processes or many
//! descriptors, and so each user has a queue. A prober takes far longer than a listing of descriptors,
//! and so those who need one queue apart. The engine asks about a process once at a time, which bounds
//! the queues.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Weak};

use emberfs_admin::Config;
use emberfs_engine::{HostEvent, Inspection, Search, SharedLock, Sighting};
use emberfs_fuse::{Descriptors, Naming};
use emberfs_host::{ProcStatus, ancestry};
use emberfs_types::{Call, CallId, ProcessId, Recipient, ShardId};

use super::Shard;
use super::lanes::Lanes;
use crate::Error;
use crate::core::Common;
use crate::ended_mounts::{Mounts, pids};

/// The queue of searches. No user has this id.
const SEARCHES: u32 = u32::MAX - 1;

pub struct Inspector {
    mount: PathBuf,
    pub mounts: Arc<Mounts>,
    /// For listing descriptors and for probers, once they have been needed.
    lanes: Option<(Lanes, Lanes)>,
}

impl Inspector {
    pub fn new(config: &Config) -> Result<Self, Error> {
        let mounts = Mounts::load(&config.runtime_dir())?.into();
        Ok(Self { mount: config.mount.clone(), mounts, lanes: None })
    }

    pub fn lanes(&mut self) -> Result<(Lanes, Lanes), Error> {
        Ok(match &mut self.lanes {
            Some(lanes) => lanes.clone(),
            none => none.insert((Lanes::new()?, Lanes::new()?)).clone(),
        })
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
        let Ok((_, probing)) = self.inspector.lanes() else {
            return self.admit(id, Call { handle: Some(fenced), ..call });
        };
        let (shard, common) = (self.id, Arc::downgrade(&self.common));
        let mount = self.inspector.mount.clone();
        probing.push(call.caller.uid, move || {
            let used = match emberfs_fuse::naming_of_change(thread) {
                Naming::Descriptor(fd) => {
                    Some(Descriptors::of(call.caller.process.pid, &mount).only(fd))
                }
                Naming::Path => None,
                Naming::Unknown => {
                    call.handle = Some(fenced);
                    None
                }
            };
            if let Some(used) = used.filter(|it| it.has(call.file)) {
                let open = used.identify(&[call.file], &mount, prober()).unwrap_or_default();
                call.handle = open.first().map(|it| it.handle);
            }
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

    pub(super) fn inspect(&mut self, mut inspection: Inspection) -> Result<(), Error> {
        inspection.locks.retain(|lock| !self.is_lazy(lock));
        let ((listing, probing), look) = (self.inspector.lanes()?, self.look());
        let Inspection { process, is_caller, is_loser, .. } = inspection;
        let user = ProcStatus::read(process.pid).map_or(u32::MAX, |it| it.ids[0]);
        // A crowd that has lost its locks must not hold up the processes that had none. Nor may a
        // user's callers hold up that user's servers, which other users' callers descend from.
        let queue = user ^ (u32::from(is_loser) << 31) ^ (u32::from(is_caller) << 30);
        listing.push(queue, move || {
            let listed = look.list(process, &inspection.locks, is_caller);
            let needs_prober = !listed.suspected.is_empty();
            let conclude = move || {
                let seen = dated(look.identify(listed));
                look.report(HostEvent::Inspected(inspection, seen));
            };
            if needs_prober { probing.push(queue, conclude) } else { conclude() }
        });
        Ok(())
    }

    pub(super) fn search(&mut self, search: Search) -> Result<(), Error> {
        let (lazy, real): (Vec<SharedLock>, Vec<_>) =
            search.locks.iter().partition(|lock| self.is_lazy(lock));
        // A taker may have closed its open file unseen, so no other process is compared with it.
        let takers: BTreeMap<_, _> =
            real.iter().filter_map(|it| Some(((it.taker?, it.file), it.handle))).collect();
        let real: Vec<_> = real.into_iter().map(|it| SharedLock { taker: None, ..it }).collect();
        let look = self.look();
        self.inspector.lanes()?.0.push(SEARCHES, move || {
            let mut all = BTreeMap::new();
            for process in pids().into_iter().flatten().filter_map(ancestry::owner_of_pid) {
                let parent = crate::kernel::parent(process);
                // A prober only borrows its descriptors.
                if parent.is_some_and(|it| it.pid != std::process::id()) {
                    let mut listed = look.list(process, &real, false);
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
                    all.insert(process, Sighting { parent, ..seen });
                }
            }
            let found = with_descendants(all, &search.heads).map(dated);
            let found = found.filter(|it| it.born.is_some()).collect();
            look.report(HostEvent::Searched(search, found));
        });
        Ok(())
    }
}

/// The sightings of the heads and of those who have an open file, and of all their descendants.
fn with_descendants(
    mut all: BTreeMap<ProcessId, Sighting>,
    heads: &[ProcessId],
) -> impl Iterator<Item = Sighting> {
    let links: BTreeSet<_> = all.values().filter_map(|it| Some((it.parent?, it.process))).collect();
    let has_file = |it: &&Sighting| !it.shares.is_empty() || !it.unshared.is_empty();
    let mut left: Vec<_> = all.values().filter(has_file).map(|it| it.process).collect();
    left.extend(heads);
    let (mut visited, mut found) = (BTreeSet::new(), Vec::new());
    while let Some(process) = left.pop() {
        if visited.insert(process) {
            found.extend(all.remove(&process));
            let children = links.range((process, ProcessId::default())..);
            left.extend(children.take_while(|it| it.0 == process).map(|it| it.1));
        }
    }
    found.into_iter()
}

/// Dates a process that still has its descriptors. Otherwise what was seen may be another's, which has its pid now.
fn dated(seen: Sighting) -> Sighting {
    let process = seen.process;
    match ancestry::birth(process) {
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
    fn list(&self, process: ProcessId, locks: &[SharedLock], is_caller: bool) -> Listed {
        let (mut seen, mut suspected) = (Sighting { process, ..Sighting::default() }, Vec::new());
        if locks.is_empty() || (process.pid == 1 && !is_caller) || !ancestry::has_its_pid(process) {
            return Listed { seen, own: None, suspected };
        }
        let own = Descriptors::of(process.pid, &self.mount);
        let may_have = |open: &Descriptors, file| {
            if is_caller { open.may_share(file, None) } else { open.has(file) }
        };
        let (mut ended, mut takers) = (BTreeMap::new(), BTreeMap::new());
        for lock in locks {
            if self.mounts.has_ended(lock.handle) {
                // No prober can tell the open files of an ended mount apart, so any descriptor counts.
                let list = || self.mounts.descriptors(process.pid, lock.handle);
                let open = ended.entry(self.mounts.device(lock.handle)).or_insert_with(list);
                let has_it = open.as_ref().is_some_and(|it| may_have(it, lock.file));
                seen.shares.extend(has_it.then_some(lock.handle));
            } else if may_have(&own, lock.file) {
                let taker = lock.taker.filter(|&it| ancestry::has_its_pid(it)).map(|it| {
                    &*takers.entry(it).or_insert_with(|| Descriptors::of(it.pid, &self.mount))
                });
                suspected.extend(own.may_share(lock.file, taker).then_some(*lock));
            }
        }
        Listed { seen, own: Some(own), suspected }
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
