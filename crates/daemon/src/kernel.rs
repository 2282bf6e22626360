//! Answers the engine's [questions about processes](Host).

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_engine::{Host, ProcessProbe};
use emberfs_host::{ProcStatus, ancestry};
use emberfs_types::descent::{Flag, Observed, Occasion, Parentage, Unknown};
use emberfs_types::{Instant, ProcessId};

#[derive(Default)]
pub struct Kernel {
    failed_marks: AtomicU64,
}

/// As [`ancestry::parentage`]. The node's own processes are in no lock's family, whoever has started the node.
pub fn parentage(process: ProcessId) -> Observed<Parentage> {
    if [std::os::unix::process::parent_id(), std::process::id()].contains(&process.pid) {
        return Ok(Some(Parentage::default()));
    }
    ancestry::parentage(process)
}

impl Host for Kernel {
    fn parentage(&self, process: ProcessId) -> Observed<Parentage> {
        parentage(process)
    }

    fn mark(&self, process: ProcessId, occasion: Occasion) -> Result<Flag, Unknown> {
        let Err(error) = ancestry::mark(process, occasion)? else { return Ok(Flag::Marked) };
        let count = self.failed_marks.fetch_add(1, Relaxed) + 1;
        if count.is_power_of_two() {
            tracing::warn!(
                pid = process.pid,
                count,
                "cannot mark a lock's holder, so its descendants may get EIO for others' locks: {error}. \
                 Give the node CAP_SYS_RESOURCE and CAP_DAC_OVERRIDE, and leave RLIMIT_LOCKS unlimited"
            );
        }
        Ok(Flag::Unmarked)
    }

    /// If that cannot be read, no process counts as newer.
    fn newest_rank(&self) -> Option<u64> {
        Some(ancestry::newest_pid().unwrap_or(u32::MAX).into())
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
        matches!(parentage(process), Ok(Some(it)) if it.parent.pid == std::process::id())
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
