//! Coordinates `emberfs fsck`: has every copy of a volume scrubbed at the same position, without
//! pausing writes.
//!
//! The primary chooses the end of its log as the position. It sends the request on the connection
//! that carries the records, so each replica learns the position before it has any later record,
//! and cannot have digested past it. The copies send their findings to the node that the operator
//! asked. Messages are not resent: if one is lost, the command starts again.

use std::collections::{BTreeMap, VecDeque};

use emberfs_replication::RoleName;
use emberfs_rocks::{ScrubRequest, ScrubResult};
use emberfs_types::{NodeId, ShardId};

use super::{Coordinator, send};
use crate::core::wire::Control;

/// Beyond this many, the scrub that has gone longest without a report is forgotten.
const KEPT: usize = 64;

#[derive(Default)]
pub struct Scrubs {
    /// The scrubs that operators have requested from this node, with the latest finding of each
    /// copy.
    asked: VecDeque<(u64, BTreeMap<NodeId, ScrubResult>)>,
    /// The scrubs that this node's store is running, each with the node that gets the findings.
    taken: VecDeque<(u64, NodeId)>,
}

impl Scrubs {
    pub fn note_asked(&mut self, id: u64) {
        keep(&mut self.asked, id, BTreeMap::new());
    }

    pub fn note_taken(&mut self, id: u64, asker: NodeId) {
        keep(&mut self.taken, id, asker);
    }

    pub fn note_finding(&mut self, id: u64, from: NodeId, finding: ScrubResult) {
        if let Some(findings) = touch(&mut self.asked, id) {
            findings.insert(from, finding);
        }
    }

    pub fn asker_of(&mut self, id: u64) -> Option<NodeId> {
        touch(&mut self.taken, id).copied()
    }

    pub fn findings(&mut self, id: u64) -> BTreeMap<NodeId, ScrubResult> {
        touch(&mut self.asked, id).cloned().unwrap_or_default()
    }
}

impl Coordinator {
    /// As the volume's primary, fills in the position and sends the order to every copy.
    pub(super) fn position_scrub(&self, order: ScrubRequest, asker: NodeId) {
        let me = self.about.config.node;
        self.common.mailboxes.tell(ShardId::of(order.volume), move |shard| {
            let copies = shard.engine().copies();
            let led = copies.iter().filter(|copy| copy.role == RoleName::Primary);
            for copy in led.filter(|copy| copy.volume == order.volume) {
                let order = ScrubRequest { at: copy.last.index, ..order };
                for node in copy.replicas.iter().map(|replica| replica.node).chain([me]) {
                    send(shard, me, node, Control::TakeScrub(order, asker));
                }
            }
        });
    }
}

fn keep<T>(recent: &mut VecDeque<(u64, T)>, id: u64, value: T) {
    recent.truncate(KEPT - 1);
    recent.push_front((id, value));
}

/// Finds an entry, and makes it the most recent.
fn touch<T>(recent: &mut VecDeque<(u64, T)>, id: u64) -> Option<&mut T> {
    let entry = recent.remove(recent.iter().position(|it| it.0 == id)?)?;
    recent.push_front(entry);
    recent.front_mut().map(|(_, value)| value)
}
