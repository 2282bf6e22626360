//! Making sure that a node is dead before it is given up.
//!
//! Recovery without a node that is alive could leave out records that only it has. So the node
//! itself, and all that share a volume with it, are asked whether they hear it. Silence proves
//! nothing, of course: one that does return is kept from doing harm by replication's `roster`.

use std::collections::BTreeSet;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use emberfs_net::Lane;
use emberfs_types::{Instant, NodeId};

use super::{Core, Wire};
use crate::admin::{Outcome, Response};

/// Answers count from when a node that died just before the call has fallen silent, and are
/// awaited for long enough to connect to those who have them.
const LISTEN_FROM: Duration = Duration::from_millis(700);
const LISTEN_UNTIL: Duration = Duration::from_secs(2);

pub struct RollCall {
    missing: NodeId,
    /// Those who may share a volume with it.
    concerned: BTreeSet<NodeId>,
    /// Whether they are to give it up if nobody hears it.
    gives_up: bool,
    began: Instant,
    reply: SyncSender<Outcome>,
}

impl Core {
    pub(super) fn begin_roll_call(
        &mut self,
        missing: NodeId,
        gives_up: bool,
        reply: SyncSender<Outcome>,
        now: Instant,
    ) {
        let me = self.about.config.node;
        // What this node knows of other nodes' volumes may be old, but copies stay within a group.
        let shared = self.engine.holders().filter(|(_, copies)| copies.contains(&missing));
        let known = shared.flat_map(|(_, copies)| copies).copied();
        let mut concerned: BTreeSet<_> = known.chain(self.peers.group_of(missing)).collect();
        if missing == me {
            _ = reply.send(Err(format!("node {missing} is running: it is this one")));
        } else if concerned.is_empty() {
            _ = reply.send(Err(format!("node {missing} holds no copy of any volume")));
        } else {
            concerned.remove(&me);
            self.peers.roll_calls.push(RollCall {
                missing,
                concerned,
                gives_up,
                began: now,
                reply,
            });
        }
    }

    /// Asks again, and ends the calls that nobody has answered.
    pub(super) fn continue_roll_calls(&mut self, now: Instant) {
        for call in std::mem::take(&mut self.peers.roll_calls) {
            let is_over = now - call.began >= LISTEN_UNTIL;
            if !is_over || call.gives_up {
                let wire = if is_over { Wire::GiveUp } else { Wire::Missing };
                for &node in &call.concerned {
                    self.net.send(node, Lane::Data, wire(call.missing));
                }
            }
            if is_over {
                if call.gives_up {
                    self.engine.give_up_on(call.missing);
                }
                _ = call.reply.send(Ok(Response::Done));
            } else {
                let missing = call.missing;
                self.peers.roll_calls.push(call);
                if self.engine.hears(missing) {
                    self.handle_sighting(self.about.config.node, missing, now);
                }
            }
        }
    }

    pub(super) fn answer_roll_call(&mut self, asker: NodeId, missing: NodeId) {
        if missing == self.about.config.node || self.engine.hears(missing) {
            self.net.send(asker, Lane::Data, Wire::Heard(missing));
        }
    }

    pub(super) fn handle_sighting(&mut self, witness: NodeId, node: NodeId, now: Instant) {
        let is_answered = |it: &mut RollCall| it.missing == node && now - it.began >= LISTEN_FROM;
        for call in self.peers.roll_calls.extract_if(.., is_answered) {
            let proof = if witness == node {
                "it answers".into()
            } else {
                format!("node {witness} hears it")
            };
            let advice = "Stop it first, or mend the network, or drain it instead";
            _ = call.reply.send(Err(format!("node {node} is alive: {proof}. {advice}")));
        }
    }
}
