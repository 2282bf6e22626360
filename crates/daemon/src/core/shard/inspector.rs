//! Looks at processes' descriptors for the engine, to find those that have inherited a lost lock.
//!
//! That can block, so it is done on other threads. A user can make it slow, with many processes or many
//! descriptors, and so each user has a queue. A prober takes far longer than a listing of descriptors,
//! and so those who need one queue apart. The engine asks about a process once at a time, which bounds
//! the queues.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use emberfs_admin::Config;
use emberfs_engine::{Inspection, LostLock};
use emberfs_fuse::{Descriptors, Naming};
use emberfs_host::{ProcStatus, Processes, has_lost_its_pid};
use emberfs_types::{Call, CallId, Recipient};

use super::Shard;
use super::lanes::Lanes;
use crate::Error;
use crate::core::Common;
use crate::ended_mounts::Mounts;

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

    pub(super) fn inspect(&mut self, mut inspection: Inspection) -> Result<(), Error> {
        inspection.locks.retain(|lock| {
            lock.taker.is_none_or(|taker| !self.library.has_lazy(taker, lock.handle))
        });
        let (listing, probing) = self.inspector.lanes()?;
        let (id, common) = (self.id, Arc::downgrade(&self.common));
        let (mount, mounts) = (self.inspector.mount.clone(), self.inspector.mounts.clone());
        let user = ProcStatus::read(inspection.process.pid).map_or(u32::MAX, |it| it.ids[0]);
        // A crowd that has lost its locks must not hold up the processes that had none.
        let queue = user ^ (u32::from(inspection.is_loser) << 31);
        listing.push(queue, move || {
            // A lender may have exited long ago.
            let is_gone = has_lost_its_pid(inspection.process);
            if is_gone {
                inspection.locks.clear();
            }
            let own = Descriptors::of(inspection.process.pid, &mount);
            let (mut ended, present): (Vec<_>, Vec<_>) =
                inspection.locks.iter().copied().partition(|lock| mounts.has_ended(lock.handle));
            // No prober can tell the open files of an ended mount apart, so any descriptor counts.
            let mut listed = BTreeMap::new();
            ended.retain(|lock| {
                let open = listed
                    .entry(mounts.device(lock.handle))
                    .or_insert_with(|| mounts.descriptors(inspection.process.pid, lock.handle));
                open.as_ref().is_some_and(|it| it.may_share(lock.file, None))
            });
            let Some(mut found) = common.upgrade().map(|it| suspected(&present, &own, &mount, &it))
            else {
                return;
            };
            let is_clear = found.is_empty();
            let conclude = move || {
                let files: Vec<_> = found.iter().map(|lock| lock.file).collect();
                if !is_clear && let Some(open) = own.identify(&files, &mount, prober()) {
                    found.retain(|lock| open.iter().any(|it| it.has_lock(lock.handle, lock.owner)));
                }
                let found: Vec<_> = found.iter().chain(&ended).map(|lock| lock.handle).collect();
                inspection.was_too_late =
                    is_gone || ProcStatus::lacks_descriptors(inspection.process.pid);
                let Some(common) = common.upgrade() else { return };
                common.mailboxes.tell(id, move |shard: &mut Shard| {
                    shard.engine.handle_inspected(&inspection, &found);
                });
            };
            if is_clear { conclude() } else { probing.push(queue, conclude) }
        });
        Ok(())
    }
}

/// The locks that a process with `own` descriptors may share, as far as can be told without a prober.
fn suspected(
    locks: &[LostLock],
    own: &Descriptors,
    mount: &Path,
    common: &Common,
) -> Vec<LostLock> {
    let (mut takers, mut found) = (BTreeMap::new(), Vec::new());
    for lock in locks.iter().filter(|lock| own.may_share(lock.file, None)) {
        let is_alive = |&it: &_| it != Processes::UNKNOWN && common.mount.processes().watch(it);
        let taker = (lock.taker.filter(is_alive))
            .map(|it| &*takers.entry(it).or_insert_with(|| Descriptors::of(it.pid, mount)));
        found.extend(own.may_share(lock.file, taker).then_some(*lock));
    }
    found
}

fn prober() -> Command {
    let mut prober = Command::new("/proc/self/exe");
    prober.arg0("emberfs-prober").args(std::env::args_os().skip(1));
    prober
}
