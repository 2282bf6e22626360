//! Has every copy of a volume surveyed at one position, without holding anything up.
//!
//! The primary names the end of its log. Its word travels on the connection that carries the
//! records, so each replica hears of the position before it has any record beyond, and so before it
//! could digest past it. Findings go to the node that was asked. Nothing is sent twice: if a message
//! is lost, the operator's command asks again.

use std::collections::{BTreeMap, VecDeque};

use emberfs_net::Lane;
use emberfs_replication::RoleName;
use emberfs_rocks::{Finding, SurveyOrder};
use emberfs_types::{Index, NodeId, VolumeId};
use serde::{Deserialize, Serialize};

use super::{Core, Wire};

/// Older surveys are forgotten.
const KEPT: usize = 8;

#[derive(Serialize, Deserialize)]
pub enum Word {
    /// To the primary, which is to fill in the position.
    Begin(SurveyOrder),
    /// To each copy, with whom to tell.
    Take(SurveyOrder, NodeId),
    Found(u64, Finding),
}

#[derive(Default)]
pub struct Surveys {
    /// Those that this node has been asked for, with the latest from each copy.
    asked: VecDeque<(u64, BTreeMap<NodeId, Finding>)>,
    /// Those that its own shared area takes, with whom to tell.
    taken: VecDeque<(u64, NodeId)>,
}

impl Surveys {
    pub fn findings(&self, id: u64) -> BTreeMap<NodeId, Finding> {
        find(&self.asked, id).cloned().unwrap_or_default()
    }
}

impl Core {
    pub(super) fn begin_survey(
        &mut self,
        id: u64,
        volume: VolumeId,
        primary: NodeId,
        mb_per_second: u32,
    ) {
        keep(&mut self.surveys.asked, id, BTreeMap::new());
        self.tell(primary, Word::Begin(SurveyOrder { id, volume, at: Index(0), mb_per_second }));
    }

    pub(super) fn hear_of_survey(&mut self, from: NodeId, word: Word) {
        match word {
            Word::Begin(order) => {
                let copies = self.engine.status().replication.volumes;
                let led = copies.iter().filter(|copy| copy.role == RoleName::Primary);
                for copy in led.filter(|copy| copy.volume == order.volume) {
                    let order = SurveyOrder { at: copy.last.index, ..order };
                    let replicas = copy.replicas.iter().map(|replica| replica.node);
                    for node in replicas.chain([self.about.config.node]) {
                        self.tell(node, Word::Take(order, from));
                    }
                }
            }
            Word::Take(order, asker) => {
                keep(&mut self.surveys.taken, order.id, asker);
                self.store.survey(order);
            }
            Word::Found(id, finding) => {
                if let Some((_, findings)) = self.surveys.asked.iter_mut().find(|it| it.0 == id) {
                    findings.insert(from, finding);
                }
            }
        }
    }

    /// Passes on what this node's shared area has found.
    pub(super) fn pass_on_finding(&mut self, id: u64, finding: Finding) {
        if let Some(&asker) = find(&self.surveys.taken, id) {
            self.tell(asker, Word::Found(id, finding));
        }
    }

    fn tell(&mut self, node: NodeId, word: Word) {
        if node == self.about.config.node {
            self.hear_of_survey(node, word);
        } else {
            self.net.send(node, Lane::Data, Wire::Survey(word));
        }
    }
}

fn keep<T>(recent: &mut VecDeque<(u64, T)>, id: u64, value: T) {
    recent.truncate(KEPT - 1);
    recent.push_front((id, value));
}

fn find<T>(recent: &VecDeque<(u64, T)>, id: u64) -> Option<&T> {
    recent.iter().find(|it| it.0 == id).map(|(_, value)| value)
}
