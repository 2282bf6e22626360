//! Limits how many clusters one process runs at once, so that tests do not starve each other's
//! heartbeats on a small machine.

use std::sync::{Condvar, Mutex, PoisonError};
use std::thread::{self, ThreadId};

const CORES_PER_CLUSTER: usize = 4;

static HOLDERS: Mutex<Vec<ThreadId>> = Mutex::new(Vec::new());
static FREED: Condvar = Condvar::new();

/// The right to run a cluster.
#[derive(Debug)]
pub(crate) struct Slot(ThreadId);

impl Slot {
    /// Waits for a slot. A thread that has one gets more at once, or it would wait for itself.
    pub(crate) fn take() -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let slots = (cores / CORES_PER_CLUSTER).max(1);
        let me = thread::current().id();
        let holders = HOLDERS.lock().unwrap_or_else(PoisonError::into_inner);
        let full = |holders: &mut Vec<ThreadId>| holders.len() >= slots && !holders.contains(&me);
        FREED.wait_while(holders, full).unwrap_or_else(PoisonError::into_inner).push(me);
        Self(me)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut holders = HOLDERS.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(index) = holders.iter().position(|&holder| holder == self.0) {
            holders.swap_remove(index);
        }
        FREED.notify_one();
    }
}
