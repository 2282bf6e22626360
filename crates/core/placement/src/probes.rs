//! Finds out which nodes could take a copy, by probing them. The map does not say which are up or full.
//!
//! That also tells the failure of a node from that of its site. A site counts as up once three quarters of
//! the node's neighbours have answered for as long as a replica may be away. So the first nodes of a site
//! that returns slowly are not given the copies of the rest. Nothing is probed while every copy is sound
//! and rightly placed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::{Instant, NodeId};

const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A node that owes this many answers is down. They are counted, since a starved prober would misjudge a time.
const UNANSWERED_MAX: u32 = 3;
/// So it takes this long to find out about a node.
pub(crate) const PROBING_TIME: Duration = PROBE_EVERY.saturating_mul(UNANSWERED_MAX + 1);
/// A node that has not answered for this long starts its time anew. A daemon's restart is shorter.
const SILENCE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Probes {
    /// When each node first and last answered.
    answering: BTreeMap<NodeId, (Instant, Instant)>,
    /// How many probes each node that is being probed has been sent since its last answer.
    unanswered: BTreeMap<NodeId, u32>,
    /// When each of these last said that it has no room.
    full: BTreeMap<NodeId, Instant>,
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
        self.full.retain(|_, said| now - *said < SILENCE_MAX);
        let owed = |node| (node, self.unanswered.get(&node).map_or(1, |it| it.saturating_add(1)));
        self.unanswered = wanted.map(owed).collect();
        self.unanswered.keys().copied().collect()
    }

    pub fn handle_answer(&mut self, now: Instant, node: NodeId) {
        self.answering.entry(node).or_insert((now, now)).1 = now;
        self.unanswered.entry(node).and_modify(|owed| *owed = 0);
    }

    pub fn handle_full(&mut self, now: Instant, node: NodeId) {
        self.full.insert(node, now);
    }

    /// Whether a node has been found to be down or full.
    pub fn is_unfit(&self, node: NodeId) -> bool {
        self.full.contains_key(&node) || self.unanswered.get(&node) >= Some(&UNANSWERED_MAX)
    }

    /// Those of `nodes` that have been answering for `grace`, if they are three quarters.
    pub fn mostly_up(
        &self,
        now: Instant,
        mut nodes: Vec<NodeId>,
        grace: Duration,
    ) -> Option<Vec<NodeId>> {
        let all = nodes.len();
        let is_up =
            |&(first, last): &(Instant, Instant)| last - first >= grace && now - last < SILENCE_MAX;
        nodes.retain(|node| self.answering.get(node).is_some_and(is_up));
        (all > 0 && 4 * nodes.len() >= 3 * all).then_some(nodes)
    }
}
