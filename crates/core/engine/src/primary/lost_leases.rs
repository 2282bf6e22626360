//! Fails the fsyncs that would have covered writes which were lost with their lease (R2).
//!
//! A holder's own node fences its processes. An fsync on another node has only the primary to go by,
//! which knows that a write lease was never returned, but not whether anything was written under it.
//! So it fails every fsync that waited for that lease. If none did it fails the next one, unless the
//! file has been changed since.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_fs::Miss;
use emberfs_types::{InodeId, Instant, Journal, NodeId, SessionId, SharedArea};

use super::{Env, Job, Primary};
use crate::message::RequestId;

/// As many as can be leased at once. Beyond that, those of the earliest loss are forgotten.
const FILES_MAX: usize = 1 << 16;

struct LostLease {
    node: NodeId,
    session: SessionId,
    at: Instant,
    /// The fsyncs that have failed for it, and must fail again if they are resent.
    failed: BTreeSet<(NodeId, RequestId)>,
}

#[derive(Default)]
pub(super) struct LostLeases(BTreeMap<InodeId, LostLease>);

impl Primary {
    /// Notes that the writes under a session's leases may never arrive.
    pub(super) fn lose_write_leases(&mut self, node: NodeId, session: SessionId, at: Instant) {
        let lost = &mut self.lost_leases.0;
        for inode in self.leases.written_by(session) {
            lost.insert(inode, LostLease { node, session, at, failed: BTreeSet::new() });
        }
        while lost.len() > FILES_MAX {
            let earliest = lost.values().map(|it| it.at).min();
            lost.retain(|_, it| Some(it.at) != earliest);
        }
    }

    /// Whether an fsync must fail, because a write that it covers may have been lost with a lease.
    pub(super) fn may_miss_leased_write<J: Journal, S: SharedArea>(
        &mut self,
        Job { node, request, arrived, .. }: &Job,
        env: &Env<'_, J, S>,
    ) -> Result<bool, Miss> {
        let lost = self.lost_leases.0.get_mut(&request.inode);
        let Some(lost) = lost.filter(|lost| lost.node != *node) else { return Ok(false) };
        let call = (*node, request.request_id);
        let fails = *arrived <= lost.at
            || lost.failed.contains(&call)
            || (lost.failed.is_empty()
                && (self.fs.inode(env.area, request.inode)?)
                    .is_some_and(|file| file.writer == lost.session));
        lost.failed.extend(fails.then_some(call));
        Ok(fails)
    }
}
