//! Looks at processes' descriptors for the engine, to find those that have inherited a lost lock.
//!
//! That can block, so it is done on a thread of its own, which starts when it is first needed. The
//! engine asks about a process once at a time, which bounds the queue.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use crossbeam_channel::{Sender, unbounded};
use emberfs_engine::Inspection;
use emberfs_fuse::{Descriptors, Processes};
use emberfs_types::Handle;

use super::Shard;
use crate::Error;
use crate::core::Common;

pub struct Inspector {
    mount: PathBuf,
    queue: Option<Sender<Inspection>>,
}

impl Inspector {
    pub const fn new(mount: PathBuf) -> Self {
        Self { mount, queue: None }
    }
}

impl Shard {
    pub(super) fn inspect(&mut self, mut inspection: Inspection) -> Result<(), Error> {
        inspection.locks.retain(|lock| {
            lock.taker.is_none_or(|taker| !self.library.has_lazy(taker, lock.handle))
        });
        if self.inspector.queue.is_none() {
            let (sender, receiver) = unbounded::<Inspection>();
            let (id, common) = (self.id, Arc::downgrade(&self.common));
            let mount = self.inspector.mount.clone();
            thread::Builder::new().name("inspector".into()).spawn(move || {
                while let Ok(inspection) = receiver.recv()
                    && let Some(common) = common.upgrade()
                {
                    let found = inherited(&inspection, &mount, &common);
                    common.mailboxes.tell(id, move |shard: &mut Shard| {
                        shard.engine.handle_inspected(&inspection, &found);
                    });
                }
            })?;
            self.inspector.queue = Some(sender);
        }
        _ = self.inspector.queue.as_ref().map(|queue| queue.send(inspection));
        Ok(())
    }
}

fn inherited(inspection: &Inspection, mount: &Path, common: &Common) -> Vec<Handle> {
    let own = Descriptors::of(inspection.process.pid, mount);
    let (mut takers, mut found) = (BTreeMap::new(), Vec::new());
    for lock in inspection.locks.iter().filter(|lock| own.may_share(lock.file, None)) {
        let is_alive = |&it: &_| it != Processes::UNKNOWN && common.mount.processes().watch(it);
        let taker = (lock.taker.filter(is_alive))
            .map(|it| &*takers.entry(it).or_insert_with(|| Descriptors::of(it.pid, mount)));
        found.extend(own.may_share(lock.file, taker).then_some(lock.handle));
    }
    found
}
