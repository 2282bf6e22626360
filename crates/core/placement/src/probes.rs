//! Tells the failure of a node from that of its site, by probing the node's neighbours.
//!
//! A site counts as up once three quarters of those neighbours have answered for as long as a replica
//! may be away. So the first nodes of a site that returns slowly are not given the copies of the rest.
//! Nothing is probed while every replica is sound.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::{Instant, NodeId};

const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A node that has not answered for this long starts its time anew. A daemon's restart is shorter.
const SILENCE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Probes {
    /// When each node first and last answered.
    answering: BTreeMap<NodeId, (Instant, Instant)>,
    probe_at: Instant,
}

impl Probes {
    /// The `wanted` nodes, if it is time to probe them.
    pub fn poll(&mut self, now: Instant, wanted: impl Iterator<Item = NodeId>) -> BTreeSet<NodeId> {
        if now < self.probe_at {
            return BTreeSet::new();
        }
        self.probe_at = now + PROBE_EVERY;
        self.answering.retain(|_, (_, last)| now - *last < SILENCE_MAX);
        wanted.collect()
    }

    pub fn handle_answer(&mut self, now: Instant, node: NodeId) {
        self.answering.entry(node).or_insert((now, now)).1 = now;
    }

    /// Those of `neighbours` that have been answering for `grace`, if they are enough.
    pub fn up_site(
        &self,
        now: Instant,
        mut neighbours: Vec<NodeId>,
        grace: Duration,
    ) -> Option<Vec<NodeId>> {
        let all = neighbours.len();
        let is_up =
            |&(first, last): &(Instant, Instant)| last - first >= grace && now - last < SILENCE_MAX;
        neighbours.retain(|node| self.answering.get(node).is_some_and(is_up));
        (all > 0 && 4 * neighbours.len() >= 3 * all).then_some(neighbours)
    }
}
