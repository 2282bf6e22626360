//! Liveness probes, which check that a node is down before the operator gives it up.
//!
//! Recovery without a live node could omit records that only that node has. So the probe asks the
//! node itself, and every node that shares a volume with it, whether they are in contact with it. A
//! missing reply does not prove that the node is dead. If it does return, replication's membership
//! versions keep it from doing harm.

use std::collections::BTreeSet;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use emberfs_admin::summary::PROBE_WAIT;
use emberfs_admin::{Outcome, Response};
use emberfs_shm::now;
use emberfs_types::{Instant, NodeId, ShardId, Version, VolumeId};

use super::Coordinator;
use crate::core::shard::Shard;
use crate::core::wire::Control;

/// A probe ignores replies until a node that died just before it would have timed out. It then
/// waits long enough to connect to the peers that may reply.
const LISTEN_FROM: Duration = Duration::from_millis(700);
const LISTEN_UNTIL: Duration = Duration::from_secs(2);

/// The probes that are under way.
#[derive(Default)]
pub struct Probes(Vec<Probe>);

struct Probe {
    missing: NodeId,
    /// The peers that may share a volume with the missing node.
    concerned: BTreeSet<NodeId>,
    /// Whether they are to give the node up if nobody hears it.
    gives_up: bool,
    /// The servers that have answered, and this node if it is one. If they are few, it may be they that are cut off.
    reached: BTreeSet<NodeId>,
    began: Instant,
    reply: SyncSender<Outcome>,
}

impl Probes {
    /// Notes that another node has answered.
    pub fn note_contact(&mut self, peer: NodeId) {
        for probe in &mut self.0 {
            probe.reached.extend(Some(peer).filter(|&it| it != probe.missing));
        }
    }

    /// Ends the probes for a node, because `observer` hears it.
    pub fn handle_sighting(&mut self, observer: NodeId, node: NodeId, now: Instant) {
        let is_answered = |it: &mut Probe| it.missing == node && now - it.began >= LISTEN_FROM;
        for probe in self.0.extract_if(.., is_answered) {
            let proof = if observer == node {
                "it answers".into()
            } else {
                format!("node {observer} hears it")
            };
            let advice = "Stop it first, or repair the network, or drain it instead";
            _ = probe.reply.send(Err(format!("node {node} is alive: {proof}. {advice}")));
        }
    }
}

impl Coordinator {
    pub(super) fn begin_probe(
        &mut self,
        missing: NodeId,
        gives_up: bool,
        reply: SyncSender<Outcome>,
    ) {
        let me = self.about.config.node;
        let mut concerned: BTreeSet<_> = self.common.mailboxes.ask(ShardId::FIRST, move |shard| {
            let shared = shard.engine().holders().filter(|(_, copies)| copies.contains(&missing));
            shared.flat_map(|(_, copies)| copies).copied().collect()
        });
        // What this node knows of other nodes' volumes may be old, but copies stay within a group.
        concerned.extend(self.members.group_of(missing));
        if missing == me {
            _ = reply.send(Err(format!("node {missing} is running: it is this one")));
        } else if concerned.is_empty() {
            _ = reply.send(Err(format!("node {missing} holds no copy of any volume")));
        } else {
            concerned.remove(&me);
            self.probes.0.push(Probe {
                missing,
                concerned,
                gives_up,
                reached: [me].into_iter().filter(|&it| !self.members.is_client(it)).collect(),
                began: now(),
                reply,
            });
        }
    }

    /// Resends the probes in progress, and ends those that have timed out without a sighting.
    pub(super) fn continue_probes(&mut self, now: Instant) {
        for probe in std::mem::take(&mut self.probes.0) {
            let (missing, is_over) = (probe.missing, now - probe.began >= LISTEN_UNTIL);
            let near = self.members.group_of(self.about.config.node);
            let mut silent: BTreeSet<_> = near.chain(probe.concerned.iter().copied()).collect();
            silent.retain(|&it| !probe.reached.contains(&it) && !self.members.is_forgotten(it));
            if !self.outnumbers(&probe.reached, &silent) {
                silent.remove(&missing);
                if is_over {
                    _ = probe.reply.send(Err(doubt(missing, &silent)));
                    continue;
                }
                for node in silent {
                    self.send(node, Control::Missing(node));
                }
            }
            if !is_over || probe.gives_up {
                let message = if is_over { Control::GiveUp } else { Control::Missing };
                for &node in &probe.concerned {
                    self.send(node, message(missing));
                }
            }
            if is_over {
                if probe.gives_up {
                    self.give_up_on(missing, now);
                }
                _ = probe.reply.send(Ok(Response::Done));
            } else {
                self.probes.0.push(probe);
                if self.hears(missing) {
                    self.probes.handle_sighting(self.about.config.node, missing, now);
                }
            }
        }
    }

    /// Only one side of a partition outnumbers the rest. A tie goes to the root volume's quorum.
    fn outnumbers(&self, reached: &BTreeSet<NodeId>, silent: &BTreeSet<NodeId>) -> bool {
        let has_root = || {
            let copies = self.root_copies();
            2 * copies.iter().filter(|it| reached.contains(it)).count() > copies.len()
        };
        reached.len() > silent.len() || (reached.len() == silent.len() && has_root())
    }

    fn root_copies(&self) -> Vec<NodeId> {
        let root = |shard: &mut Shard| shard.engine().placement(VolumeId::ROOT);
        self.common.mailboxes.ask(ShardId::FIRST, root).map(|it| it.copies).unwrap_or_default()
    }

    /// Probes the root volume's nodes until one answers, since any message brings the cluster version.
    /// A node that holds no copy would otherwise not learn it before its first call.
    pub(super) fn ask_for_version(&self) {
        if self.has_heard_version || self.common.version.get() >= Version::NEWEST {
            return;
        }
        for node in self.root_copies().into_iter().filter(|&it| it != self.about.config.node) {
            self.send(node, Control::Missing(node));
        }
    }

    /// Probes the other copies of this node's volumes, and returns those that owe an earlier answer. Replicas
    /// send each other nothing until a takeover, so nothing else would show that their link is cut.
    pub(super) fn probe_peers(&mut self) -> BTreeSet<NodeId> {
        let me = self.about.config.node;
        let mut peers: BTreeSet<_> = self.common.mailboxes.ask(ShardId::FIRST, move |shard| {
            let held = shard.engine().holders().filter(|(_, copies)| copies.contains(&me));
            held.flat_map(|(_, copies)| copies).copied().filter(|&it| it != me).collect()
        });
        peers.retain(|&peer| {
            self.send(peer, Control::Missing(peer));
            *self.probed_at.entry(peer).or_insert_with(now) + PROBE_WAIT <= now()
        });
        peers
    }

    pub(super) fn answer_probe(&self, asker: NodeId, missing: NodeId) {
        let is_me = missing == self.about.config.node;
        let lacks_room = || self.common.absence.is_some() || self.common.store.space().low;
        if is_me && self.common.version.get() >= Version::V6 && lacks_room() {
            self.send(asker, Control::NoRoom);
        }
        if is_me || self.hears(missing) {
            self.send(asker, Control::Heard(missing));
        }
    }

    fn hears(&self, node: NodeId) -> bool {
        self.common.mailboxes.ask_all(move |shard| shard.engine().hears(node)).contains(&true)
    }
}

fn doubt(missing: NodeId, silent: &BTreeSet<NodeId>) -> String {
    let silent: Vec<_> = silent.iter().map(NodeId::to_string).collect();
    format!(
        "node {missing} may be alive, and this one cut off, since these nodes do not answer it either: {}. \
         Repair the network, or start more of them, if need be with empty disks",
        silent.join(", ")
    )
}
