//! The [tags](crate::tags) that this volume refuses.
//!
//! The stream has the greatest revoked tag of each node and lock volume. The entry outlives the node's
//! sessions here, since a node whose clock has stopped can use an old tag in a new session.

use std::collections::BTreeMap;

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Change, Edit, Epoch, Index, Journal, MetaKey, NodeId, Position, SharedArea, Undecodable,
    VolumeId, read_meta,
};

use super::execute::Outcome;
use super::{Env, Job, Primary};
use crate::Shared;
use crate::message::Body;
use crate::tags::{REVOKED, Reliance, Revocation, Tag};

#[derive(Default)]
pub(super) struct Revocations {
    /// By node and lock volume: the greatest revoked tag, and its record if that is of this epoch.
    upto: BTreeMap<(NodeId, VolumeId), (Position, Index)>,
    /// The node that waits to hear that each is in force.
    askers: BTreeMap<(NodeId, VolumeId), NodeId>,
}

impl Revocations {
    pub fn restore(&mut self, key: (NodeId, VolumeId), entry: &[u8]) -> Result<(), Undecodable> {
        self.upto.insert(key, (read_meta(entry)?, Index(0)));
        Ok(())
    }

    fn get(&self, key: (NodeId, VolumeId)) -> (Position, Index) {
        self.upto.get(&key).copied().unwrap_or_default()
    }

    fn refuses(&self, node: NodeId, tag: Tag) -> bool {
        tag.note <= self.get((node, tag.volume)).0
    }
}

impl Primary {
    /// Takes the request of the node `asker` to refuse the calls of `node` that carry a tag.
    pub(super) fn revoke_tag<J: Journal, S>(
        &mut self,
        asker: NodeId,
        node: NodeId,
        tag: Tag,
        env: &mut Env<'_, J, S>,
    ) {
        if !self.revocations.refuses(node, tag) {
            if !self.has_reserve(0, env) {
                return;
            }
            let change = Change::put_meta(MetaKey::Revoked(node, tag.volume), &tag.note);
            let index = self.append(Edit::of([change]), None, env);
            env.replicator.expedite(self.volume, index);
            self.revocations.upto.insert((node, tag.volume), (tag.note, index));
        }
        self.revocations.askers.insert((node, tag.volume), asker);
        self.acknowledge_revocations(env.shared);
    }

    /// Acknowledges each revocation once it is committed, and the changes before it have left the other
    /// nodes' kernels. The lock's next holder may read from its kernel without making any call.
    pub(super) fn acknowledge_revocations(&mut self, shared: &mut Shared) {
        for (key @ (node, volume), asker) in std::mem::take(&mut self.revocations.askers) {
            let (upto, index) = self.revocations.get(key);
            if index > self.commits.committed() {
                self.revocations.askers.insert(key, asker);
            } else if !self.callbacks.any_lags(index, node) {
                let revoked = Revocation::Revoked { node, by: self.volume, upto };
                shared.send(asker, volume, Epoch::default(), Body::Revocation(revoked));
            }
        }
    }

    /// Ends a job without executing it, if a lock that it relies on may have passed on. Returns whether it did.
    pub(super) fn refuse_if_revoked<J: Journal, S: SharedArea>(
        &mut self,
        job: &Job,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        let is_revoked = match &job.request.reliance {
            Reliance::None => false,
            _ if is_planted(Bug::OutlastLock) => false,
            Reliance::Local(guard) => env.shared.now >= env.shared.callers.held_until(guard),
            Reliance::Tags(tags) => tags.iter().any(|&tag| self.revocations.refuses(job.node, tag)),
        };
        if is_revoked {
            self.conclude(job, Outcome::plain(Err(REVOKED), Index(0)), env);
        }
        is_revoked
    }
}
