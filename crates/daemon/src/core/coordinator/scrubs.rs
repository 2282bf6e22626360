//! Has every copy of a volume scrubbed at one position, without holding anything up.
//!
//! The primary names the end of its log. That message travels on the connection that carries the
//! records, so each replica hears of the position before it has any record beyond, and so before it
//! could digest past it. Findings go to the node that was asked. Nothing is sent twice: if a message
//! is lost, the operator's command asks again.

use std::collections::{BTreeMap, VecDeque};

use emberfs_replication::RoleName;
use emberfs_rocks::{ScrubRequest, ScrubResult};
use emberfs_types::{NodeId, ShardId};

use super::{Coordinator, send};
use crate::core::wire::Control;

/// Older scrubs are forgotten.
const KEPT: usize = 8;

#[derive(Default)]
pub struct Scrubs {
    /// Those that this node has been asked for, with the latest finding of each copy.
    asked: VecDeque<(u64, BTreeMap<NodeId, ScrubResult>)>,
    /// Those that its own store takes, with the node that was asked.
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
        if let Some((_, findings)) = self.asked.iter_mut().find(|it| it.0 == id) {
            findings.insert(from, finding);
        }
    }

    pub fn asker_of(&self, id: u64) -> Option<NodeId> {
        find(&self.taken, id).copied()
    }

    pub fn findings(&self, id: u64) -> BTreeMap<NodeId, ScrubResult> {
        find(&self.asked, id).cloned().unwrap_or_default()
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

fn find<T>(recent: &VecDeque<(u64, T)>, id: u64) -> Option<&T> {
    recent.iter().find(|it| it.0 == id).map(|(_, value)| value)
}
