//! Keeps load from chasing a volume from node to node (R19).
//!
//! A node *sheds* a volume if it hands it over because it straggles or its disk is slow. The cause may be load,
//! which then follows the volume, or comes back with it. Each move also makes the calls of the volume's
//! users remote. So two things follow from shedding:
//!
//! - The node is on *probation* with its peers, which give it no volume meanwhile.
//! - The successor *shelters* the volume. It does not shed it again for being a straggler, nor for a slow disk
//!   unless that crawls or the other copies keep up with ease. Balancing gives it only to the node that shed it.
//!
//! Nothing here affects safety.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{Incarnation, Instant, NodeId};

use crate::commit::backpressure::FILL_EASY;
use crate::commit::primary::Leading;
use crate::context::Cx;
use crate::election::heartbeat::Link;

/// Each relapse doubles the probation, unless it comes long after the last has ended.
const PROBATION_MIN: Duration = Duration::from_mins(1);
/// The longest probation.
pub const PROBATION_MAX: Duration = Duration::from_mins(16);
const FORGIVEN_AFTER: Duration = Duration::from_hours(1);

/// How long a volume that has been shed is sheltered.
const SHELTER: Duration = Duration::from_mins(5);

/// A journal's fill falls at each checkpoint, so a node counts as loaded for this long after it was high.
const LOAD_HOLD: Duration = Duration::from_secs(10);

/// The probations of a node's peers. Its shards share them, since a peer leads in only some.
#[derive(Debug, Default)]
pub(crate) struct Probations(BTreeMap<NodeId, Probation>);

#[derive(Debug, Default)]
struct Probation {
    /// A restart ends it.
    incarnation: Option<Incarnation>,
    length: Duration,
    until: Instant,
}

impl Link {
    /// Judges the health in a heartbeat that has just arrived.
    pub fn note_load(&mut self, now: Instant) {
        if self.health.fill.share() >= FILL_EASY {
            self.loaded_until = now + LOAD_HOLD;
        }
    }
}

impl Cx<'_> {
    /// Whether a peer digests its records with ease.
    pub fn is_at_ease(&self, node: NodeId) -> bool {
        self.links.get(&node).is_none_or(|link| self.now >= link.loaded_until)
    }

    fn incarnation_of(&self, node: NodeId) -> Option<Incarnation> {
        self.links.get(&node).and_then(|link| link.incarnation)
    }

    /// Whether `node` has lately led a volume while it straggled, or shed one for a slow disk.
    pub fn is_on_probation(&self, node: NodeId) -> bool {
        (self.totals.probations().0.get(&node))
            .is_some_and(|it| self.now < it.until && it.incarnation == self.incarnation_of(node))
    }

    /// Begins a peer's probation, or starts it again.
    pub fn put_on_probation(&self, node: NodeId) {
        let (now, incarnation) = (self.now, self.incarnation_of(node));
        let mut probations = self.totals.probations();
        let it = probations.0.entry(node).or_default();
        if it.length.is_zero() || it.incarnation != incarnation || now >= it.until + FORGIVEN_AFTER
        {
            it.length = PROBATION_MIN;
        } else if now >= it.until {
            it.length = PROBATION_MAX.min(2 * it.length);
        }
        (it.incarnation, it.until) = (incarnation, now + it.length);
    }

    /// Takes a planned handover from `previous`. Returns whether that node has shed the volume.
    pub fn judge_handover(&self, previous: NodeId) -> bool {
        if self.health_of(previous).slow {
            self.put_on_probation(previous);
        }
        self.is_on_probation(previous)
    }

    /// Whether this node has a reason to shed volumes, or is near to having one.
    pub fn is_strained(&self) -> bool {
        self.disk.is_slow(self.now)
            || self.links.values().any(|link| link.promptness.complains(self.now))
    }
}

impl Leading {
    /// The node that has shed the volume to this one.
    pub fn shed_by(&self) -> Option<NodeId> {
        self.succession.previous.filter(|_| self.succession.is_shed)
    }

    pub fn is_sheltered(&self, now: Instant) -> bool {
        self.succession.is_shed && now < self.succession.claimed + SHELTER
    }
}
