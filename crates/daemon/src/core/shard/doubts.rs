//! Keeps R6 for the mount's changes on a kernel before 6.9.
//!
//! Such a kernel fails the requests of a daemon that dies, and does not show them to the next one. So
//! each process with a change under way is recorded beforehand, for the next daemon to fence.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use emberfs_types::{Call, CallId, Instant, Op, ProcessId, VolumeId};

/// How long a record outlasts its last change, whose reply may still be on its way to the kernel. It is
/// shorter than the time for which a stopping daemon stays, so that a reload fences nobody.
const LINGER: Duration = Duration::from_millis(50);

/// The records of one shard. The kernel bounds them, with the threads that can wait for it.
#[derive(Default)]
pub struct Doubts(BTreeMap<(ProcessId, VolumeId), Record>);

struct Record {
    path: PathBuf,
    calls: Vec<CallId>,
    /// When it was last seen to have an unanswered call.
    needed_at: Instant,
}

impl Doubts {
    /// Records a call, if it is a change. If that fails, the change must not be made.
    pub fn note(
        &mut self,
        runtime_dir: &Path,
        id: CallId,
        call: &Call,
        now: Instant,
    ) -> io::Result<()> {
        let key @ (process, volume) = (call.caller.process, call.file.volume);
        if !call.op.mutates() || matches!(call.op, Op::Lock { .. }) {
            return Ok(());
        }
        if let Some(record) = self.0.get_mut(&key) {
            record.calls.push(id);
        } else {
            let path = emberfs_shm_server::record_doubt(runtime_dir, process, volume)?;
            self.0.insert(key, Record { path, calls: vec![id], needed_at: now });
        }
        Ok(())
    }

    /// Removes the records whose calls have been answered. Returns when it must next be called.
    pub fn tidy(&mut self, now: Instant, is_unanswered: impl Fn(CallId) -> bool) -> Instant {
        self.0.retain(|_, record| {
            if !record.calls.is_empty() {
                record.needed_at = now;
                record.calls.retain(|&id| is_unanswered(id));
            }
            let is_needed = now < record.needed_at + LINGER;
            if !is_needed {
                _ = fs::remove_file(&record.path);
            }
            is_needed
        });
        self.0.values().map(|record| record.needed_at + LINGER).min().unwrap_or(Instant::NEVER)
    }
}
