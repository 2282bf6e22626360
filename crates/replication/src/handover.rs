//! Giving up the lease on purpose.
//!
//! The primary serves until its heir has nearly caught up and the map is known to answer. Then it
//! admits nothing more until the heir has every record, and releases all promises made to it. An
//! ordinary takeover follows at once, with the heir first in line. Until the release nothing has
//! been given away, so an heir that does not answer costs only a short pause.

use std::time::Duration;

use emberfs_types::{Instant, NodeId};

use crate::Notice;
use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};
use crate::lead::Leading;
use crate::message::{Condition, Release};
use crate::ship::{Peer, WINDOW};

/// A handover that has not happened in this time is abandoned.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(4);

/// The longest that writers are stopped for the heir, and how long they then run before it gets
/// another chance.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(70);
const DRAIN_INTERVAL: Duration = Duration::from_millis(200);

/// How long a primary that is unfit gives its replicas to say how they are, and how often it then
/// asks to be relieved.
const INQUIRY: Duration = Duration::from_millis(50);
const COMPLAINT_INTERVAL: Duration = Duration::from_millis(500);

/// Why a handover was not begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Only the primary can hand over.
    #[error("this node is not the volume's primary")]
    NotPrimary,
    /// The volume cannot move to a node that has no copy of it.
    #[error("node {0} holds no copy of the volume")]
    NoCopy(NodeId),
    /// The heir does not answer heartbeats.
    #[error("node {0} cannot be reached")]
    Unreachable(NodeId),
    /// Another handover is under way.
    #[error("the volume is already being handed to node {0}")]
    Busy(NodeId),
}

pub(crate) struct Handover {
    pub heir: NodeId,
    /// With the map down nobody could claim, and the volume would be left without a primary.
    pub has_read_map: bool,
    phase: Phase,
    deadline: Instant,
}

#[derive(Clone, Copy)]
enum Phase {
    /// Serving, until at least this time.
    CatchingUp(Instant),
    /// Admitting nothing, since this time.
    Draining(Instant),
}

impl Leading {
    pub fn is_draining(&self) -> bool {
        matches!(self.handover, Some(Handover { phase: Phase::Draining(_), .. }))
    }
}

/// Whether a replica could serve, and is in at least this condition.
fn is_fit(cx: &Cx<'_>, peer: &Peer, condition: Condition) -> bool {
    peer.is_trusted
        && peer.condition >= Some(condition)
        && cx.is_live(peer.node)
        && !cx.health_of(peer.node).stalled
}

impl VolumeCopy {
    pub fn begin_handover(&mut self, cx: &mut Cx<'_>, heir: NodeId) -> Result<(), Refusal> {
        let Role::Leading(leading) = &mut self.role else { return Err(Refusal::NotPrimary) };
        match &leading.handover {
            Some(handover) if handover.heir == heir => return Ok(()),
            Some(handover) => return Err(Refusal::Busy(handover.heir)),
            None if heir == cx.config.node => return Ok(()),
            None => {}
        }
        let peer = leading.peer_mut(heir).ok_or(Refusal::NoCopy(heir))?;
        if !cx.is_live(heir) {
            return Err(Refusal::Unreachable(heir));
        }
        peer.question(cx.now);
        leading.handover = Some(Handover {
            heir,
            has_read_map: false,
            phase: Phase::CatchingUp(cx.now),
            deadline: cx.now + HANDOVER_TIMEOUT,
        });
        self.read_map_at = cx.now;
        Ok(())
    }

    /// Takes a handover as far as it can go. Returns when there is next something to do.
    pub fn hand_over(&mut self, cx: &mut Cx<'_>) -> Instant {
        let Role::Leading(leading) = &mut self.role else { return Instant::NEVER };
        let Some(handover) = &mut leading.handover else { return self.seek_relief(cx) };
        let (now, last) = (cx.now, self.log.last().index);
        let heir = leading.peers.iter_mut().find(|peer| peer.node == handover.heir);
        let heir = heir.expect("the heir holds a copy");
        let is_fit = is_fit(cx, heir, Condition::Damaged);
        match handover.phase {
            Phase::CatchingUp(_) if now >= handover.deadline => {
                leading.handover = None;
                now
            }
            Phase::CatchingUp(until) if now < until => until,
            Phase::CatchingUp(_) => {
                let is_close = heir.flushed >= self.log.base().index
                    && self.log.weight(heir.flushed, last) <= WINDOW;
                if !(is_fit && is_close && handover.has_read_map) {
                    return handover.deadline.min(now + DRAIN_INTERVAL);
                }
                heir.question(now);
                handover.phase = Phase::Draining(now);
                now + DRAIN_TIMEOUT
            }
            Phase::Draining(since) => {
                if is_fit && heir.answered >= since && heir.flushed.min(self.committed) == last {
                    let planned = leading.is_serving;
                    if planned {
                        cx.notify(Notice::Deposed { volume: self.volume, planned });
                    }
                    let release = Release { epoch: self.epoch, heir: heir.node, planned };
                    self.learn_release(cx, release);
                    return now;
                }
                if now < since + DRAIN_TIMEOUT {
                    return since + DRAIN_TIMEOUT;
                }
                handover.phase = Phase::CatchingUp(now + DRAIN_INTERVAL);
                now + DRAIN_INTERVAL
            }
        }
    }

    /// A primary cannot import into the copy that it serves from, nor keep up with a disk that
    /// hangs. It looks for a replica that is better off.
    fn seek_relief(&mut self, cx: &mut Cx<'_>) -> Instant {
        let needed = match self.condition() {
            Condition::Sound if !cx.is_stalled() => return Instant::NEVER,
            Condition::Sound | Condition::Incomplete => Condition::Damaged,
            Condition::Damaged => Condition::Sound,
        };
        let Role::Leading(leading) = &mut self.role else { return Instant::NEVER };
        if cx.now < leading.complain_at {
            return leading.complain_at;
        }
        // Only a fresh answer counts: a replica may have just met the same damage, or the news
        // that it has been repaired may have been lost.
        let is_fresh = |peer: &&Peer| cx.now - peer.answered <= 2 * INQUIRY;
        let fit = leading.peers.iter().filter(is_fresh).filter(|peer| is_fit(cx, peer, needed));
        let best = fit.max_by_key(|peer| (peer.condition, peer.flushed)).map(|peer| peer.node);
        let Some(to) = best.filter(|_| leading.is_inquiring) else {
            leading.peers.iter_mut().for_each(|peer| peer.question(cx.now));
            (leading.is_inquiring, leading.complain_at) = (true, cx.now + INQUIRY);
            return leading.complain_at;
        };
        (leading.is_inquiring, leading.complain_at) = (false, cx.now + COMPLAINT_INTERVAL);
        if leading.is_serving {
            cx.notify(Notice::WantsHandover { volume: self.volume, to });
            return leading.complain_at;
        }
        // Nothing has been served, so there are no file leases to recall first.
        self.begin_handover(cx, to).expect("a fit replica can be handed to");
        cx.now
    }
}
