//! Answers the engine's [questions about processes](Host).

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_engine::{Host, ProcessProbe};
use emberfs_host::{ProcStatus, ancestry};
use emberfs_types::{Instant, ProcessId};

#[derive(Default)]
pub struct Kernel {
    failed_marks: AtomicU64,
}

/// As [`ancestry::parent`]. The node's own processes are in no lock's family, whoever has started the node.
pub fn parent(process: ProcessId) -> Option<ProcessId> {
    if process.pid == std::os::unix::process::parent_id() {
        return Some(ProcessId::default());
    }
    ancestry::parent(process)
}

impl Host for Kernel {
    fn parent(&self, process: ProcessId) -> Option<ProcessId> {
        parent(process)
    }

    fn is_orphan(&self, process: ProcessId) -> bool {
        ancestry::is_orphan(process)
    }

    fn grandparent(&self, orphan: ProcessId) -> Option<ProcessId> {
        ancestry::grandparent(orphan)
    }

    fn mark(&self, process: ProcessId) {
        if let Err(error) = ancestry::mark(process)
            && let count = self.failed_marks.fetch_add(1, Relaxed) + 1
            && count.is_power_of_two()
        {
            tracing::warn!(
                pid = process.pid,
                count,
                "cannot mark a lock's holder, so its orphans may escape its fence: {error}. \
                 Give the node CAP_SYS_RESOURCE, and leave RLIMIT_LOCKS unlimited"
            );
        }
    }

    fn mark_child(&self, child: ProcessId, parent: ProcessId) {
        // The parent's own mark would fail too, and that is logged.
        _ = ancestry::mark_child(child, parent);
    }

    fn newest_rank(&self) -> Option<u64> {
        ancestry::newest_pid().map(u64::from)
    }

    fn start(&self, process: ProcessId) -> Option<Instant> {
        if process.pid == std::process::id() {
            return Some(emberfs_host::now());
        }
        emberfs_fuse::thread_start(process.pid)
    }

    fn is_exiting(&self, process: ProcessId) -> bool {
        ProcStatus::all_lack_descriptors(process.pid)
    }

    fn is_prober(&self, process: ProcessId) -> bool {
        parent(process).is_some_and(|it| it.pid == std::process::id())
    }
}

pub struct KernelProbe {
    pub pid: u32,
    pub pidfd: Arc<OwnedFd>,
}

impl ProcessProbe for KernelProbe {
    fn has_exited(&self) -> bool {
        !emberfs_host::is_alive(&self.pidfd)
    }

    fn is_exiting(&self) -> bool {
        // Once it has been reaped, its pid can be another's.
        ProcStatus::all_lack_descriptors(self.pid) || self.has_exited()
    }
}
