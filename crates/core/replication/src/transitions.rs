//! Logs a copy's elections and changes of membership.
//!
//! A copy changes its role in many places. Comparing its state after each step finds every change,
//! and keeps logging out of the protocol.

use emberfs_types::{Epoch, MembershipVersion, NodeId};
use tracing::info;

use crate::copy::VolumeCopy;
use crate::term::Role;

/// What was last logged of a copy.
#[derive(Default)]
pub(crate) struct Logged {
    phase: Phase,
    epoch: Epoch,
    membership_version: Option<MembershipVersion>,
    members: Vec<NodeId>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Waiting,
    PreVote,
    Candidate,
    Replica,
    Primary,
}

impl VolumeCopy {
    pub fn log_transitions(&mut self) {
        let (volume, epoch) = (self.volume.0, self.term.epoch());
        let phase = match self.term.role() {
            Role::Leading(_) => Phase::Primary,
            Role::Candidate(_) => Phase::Candidate,
            _ if self.takeover.is_in_pre_vote() => Phase::PreVote,
            Role::Following(_) => Phase::Replica,
            Role::Waiting => Phase::Waiting,
        };
        let logged = &mut self.logged;
        if (phase, epoch) != (logged.phase, logged.epoch) {
            let primary = self.last_primary.map(|(_, primary)| primary.0);
            match (logged.phase, phase) {
                (_, Phase::Primary) => info!(volume, %epoch, "election: won"),
                (_, Phase::Candidate) => info!(volume, %epoch, "election: asking for votes"),
                (_, Phase::Replica) => info!(volume, %epoch, primary, "following the primary"),
                (Phase::Candidate, _) => info!(volume, epoch = %logged.epoch, "election: not won"),
                (Phase::PreVote, _) | (_, Phase::Waiting) => {}
                (_, Phase::PreVote) => {
                    info!(volume, %epoch, last_primary = primary, "election: no primary is heard");
                }
            }
            (logged.phase, logged.epoch) = (phase, epoch);
        }

        let version = Some(self.members.current().version);
        if std::mem::replace(&mut logged.membership_version, version) != version {
            let old = std::mem::replace(&mut logged.members, self.members.current().copies.clone());
            if !old.is_empty() && old != logged.members {
                let [from, to] = [&old, &logged.members]
                    .map(|nodes| nodes.iter().map(|node| node.0).collect::<Vec<_>>());
                info!(
                    volume,
                    ?from,
                    ?to,
                    joint = self.members.current().joint.is_some(),
                    "membership: changed"
                );
            }
        }
    }
}
