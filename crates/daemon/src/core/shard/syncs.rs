//! `sync` and `syncfs`, which wait in every shard. Then each reports its losses, and the last answers.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use emberfs_fuse::KernelSync;
use emberfs_types::{CallId, EioCause, FileId, Handle, ProcessId, ShardId};

use super::Shard;
use crate::core::{Common, Mailboxes};

/// One request, which all the shards share.
pub struct NodeSync {
    id: CallId,
    /// The caller and the descriptor that it has named, if it can be given an error.
    caller: Option<(ProcessId, FileId, Option<Handle>)>,
    shards_left: AtomicUsize,
    has_failed: AtomicBool,
    has_timed_out: AtomicBool,
}

impl NodeSync {
    pub fn begin(
        id: CallId,
        caller: Option<(ProcessId, FileId, Option<Handle>)>,
        mailboxes: &Mailboxes,
    ) {
        let (has_failed, has_timed_out) = Default::default();
        let shards_left = ShardId::COUNT.into();
        let sync = Arc::new(Self { id, caller, shards_left, has_failed, has_timed_out });
        for shard in ShardId::all() {
            let sync = sync.clone();
            mailboxes.tell(shard, move |shard: &mut Shard| {
                shard.syncs.push((shard.engine.begin_sync(), sync));
            });
        }
    }

    /// The same for the kernel's request, which is alike for `sync` and for a `syncfs` of any file. So its caller
    /// is inspected, or a `sync` would use up errors that it cannot give. There is a thread for each that waits.
    pub fn begin_for_kernel(id: CallId, process: ProcessId, thread: u32, common: &Arc<Common>) {
        let begin = move |call, common: &Common| {
            let caller = match call {
                KernelSync::Sync => None,
                KernelSync::Syncfs(file) => Some((process, file, None)),
                KernelSync::Unknown => {
                    common.mount.session().refuse_sync(id);
                    None
                }
            };
            Self::begin(id, caller, &common.mailboxes);
        };
        let shared = common.clone();
        let inspect = move || begin(emberfs_fuse::kernel_sync(thread), &shared);
        if std::thread::Builder::new().name("sync".into()).spawn(inspect).is_err() {
            begin(KernelSync::Unknown, common);
        }
    }
}

impl Shard {
    /// This follows the waits of all shards, since any of those may end with a loss that concerns this one's files.
    fn report_losses(&mut self, sync: &NodeSync) {
        let has_lost = sync
            .caller
            .is_some_and(|(it, file, handle)| self.engine.report_losses(it, file, handle));
        sync.has_failed.fetch_or(has_lost, SeqCst);
        if sync.shards_left.fetch_sub(1, SeqCst) == 1 {
            let outcome = match (sync.has_failed.load(SeqCst), sync.has_timed_out.load(SeqCst)) {
                (false, _) => Ok(()),
                (true, false) => Err(EioCause::Fenced),
                (true, true) => Err(EioCause::Timeout),
            };
            self.common.mount.session().answer_sync(sync.id, outcome);
        }
    }

    pub(super) fn finish_syncs(&mut self) {
        self.syncs.retain_mut(|(point, sync)| {
            let Some(is_committed) = self.engine.poll_sync(point) else {
                self.deadline = self.deadline.min(point.deadline());
                return true;
            };
            sync.has_failed.fetch_or(!is_committed, SeqCst);
            sync.has_timed_out.fetch_or(self.now >= point.deadline(), SeqCst);
            if sync.shards_left.fetch_sub(1, SeqCst) == 1 {
                sync.shards_left.store(ShardId::COUNT, SeqCst);
                let sync = sync.clone();
                self.common.mailboxes.tell_all(move |shard| shard.report_losses(&sync));
            }
            false
        });
    }
}
