//! How hard a volume's writers should be held back, from 0 (not at all) to 1 (stopped).
//!
//! Pressure rises smoothly as a journal fills, so writers settle at the speed of digestion and
//! never meet a cliff. A replica that commits can do without is waited for only while it is seen
//! to be working on a sound disk, and never to the point of stopping anyone: one that has frozen stops counting
//! within [`PROGRESS_WINDOW`]. If most of a volume's disks are slow, all of those are waited for,
//! because a replica's full journal would stop the volumes that its own node leads. A replica that is
//! catching up is waited for only if its [rounds](crate::resync::rounds) do not shrink.

use std::time::Duration;

use emberfs_types::NodeId;

use crate::commit::ship::{LAG_MAX, Peer, WINDOW};
use crate::context::Cx;
use crate::copy::VolumeCopy;

/// Pressure begins at the first fill and is total at the second.
pub(crate) const FILL_EASY: f64 = 0.5;
pub(crate) const FILL_STOP: f64 = 0.9;

/// Beyond this fill, a replica journals only a record that has waited `NEEDED` for its commit. A
/// replica's other records can bypass the journal, but the records of volumes that this node leads
/// cannot.
pub(crate) const FILL_SPARE: f64 = 0.91;
pub(crate) const NEEDED: Duration = Duration::from_millis(30);

/// No new change is admitted beyond this fill. The remaining space is reserved for takeovers and
/// for records that other callers depend on.
const FILL_MAX: f64 = 0.94;

/// A volume's uncommitted records may use the journal's size divided by this, so that a volume that
/// has lost both replicas leaves space for the others.
const UNCOMMITTED_SHARE: u64 = 4;

/// Beyond this fill, no change is admitted to a volume whose other copies are silent. Nothing frees
/// its records while they are, and many such volumes together would stop the sound ones.
const FILL_ALONE: f64 = 0.25;

/// The most that a primary keeps in memory alone while it leaves a sick disk. It is enough for the
/// writes that several nodes have made under their leases, which must be committed first.
const UNWRITTEN_MAX: u64 = 32 << 20;

/// A replica that the quorum does not need slows writers only if it has flushed something this
/// recently.
const PROGRESS_WINDOW: Duration = Duration::from_millis(20);

/// The most pressure that a spare replica can cause.
const SPARE_MAX: f64 = 0.8;

/// The range of pressure while most of a volume's disks are slow. Their checkpoints take many
/// seconds, so heavy writers must be held to a trickle while half of the journal is still free.
const SLOW_MIN: f64 = 0.85;
const SLOW_MAX: f64 = 0.96;

fn ramp(value: f64, from: f64, to: f64) -> f64 {
    ((value - from) / (to - from)).clamp(0.0, 1.0)
}

impl VolumeCopy {
    pub fn can_append(&self, cx: &Cx<'_>, len: usize) -> bool {
        self.has_reserve(cx, len)
            && self.fits_journal(cx, len)
            && cx.journal.fill() <= FILL_MAX
            && (cx.journal.fill() < FILL_ALONE || !self.is_alone(cx))
            && !self.serving().is_some_and(|it| it.has_spent_last_room(cx))
    }

    /// Whether all the other copies have fallen silent.
    fn is_alone(&self, cx: &Cx<'_>) -> bool {
        self.members.current().majority() > 1
            && self.others(cx.config.node).all(|node| !cx.is_live(node))
    }

    /// A primary that is leaving a sick disk needs a few records to hand over. The replicas commit
    /// those without it, so they may wait in its memory if its journal is full (R19).
    pub fn has_reserve(&self, cx: &Cx<'_>, len: usize) -> bool {
        let Some(leading) = self.serving().filter(|it| !it.is_draining()) else { return false };
        let weight_after = |index| self.log.weight(index, self.log.last().index);
        weight_after(self.committed.get()) <= cx.config.log_bytes as u64 / UNCOMMITTED_SHARE
            && (self.fits_journal(cx, len)
                || (leading.should_leave_sick_disk(cx)
                    && weight_after(self.log.written()) <= UNWRITTEN_MAX))
    }

    fn fits_journal(&self, cx: &Cx<'_>, len: usize) -> bool {
        self.log.written() == self.log.last().index && len < cx.journal.room()
    }

    /// The node that causes the most pressure on this volume's writers, and that pressure.
    pub fn bottleneck(&self, cx: &Cx<'_>) -> (NodeId, f64) {
        let fill = cx.journal.fill().max(cx.memory_fill());
        let own = (cx.config.node, ramp(fill, FILL_EASY, FILL_STOP));
        let Some(leading) = self.serving() else { return own };
        let keeping_up = || leading.pacing_peers().filter(|peer| !peer.is_degraded);
        // A commit needs one replica, so the least loaded one counts in full.
        let needed = keeping_up()
            .map(|peer| (peer.node, self.pressure_from(cx, peer)))
            .min_by(|a, b| a.1.total_cmp(&b.1));
        let spare = keeping_up()
            .filter(|peer| cx.now - peer.progressed < PROGRESS_WINDOW && peer.is_well(cx))
            .map(|peer| (peer.node, self.pressure_from(cx, peer).min(SPARE_MAX)));
        let slow = leading.slow_majority(cx).filter(|&(_, fill)| fill > FILL_EASY);
        let slow = slow.map(|(node, fill)| {
            (node, SLOW_MIN + (SLOW_MAX - SLOW_MIN) * ramp(fill, FILL_EASY, FILL_STOP))
        });
        // The records that follow its last round can fill a replica's journal, which then makes its disk seem slow.
        let is_finishing =
            |peer: &Peer| cx.is_live(peer.node) && peer.flushed >= self.log.base().index;
        let outrun = (leading.pacing_peers())
            .filter(|peer| {
                peer.rounds.needs_help(cx.now) && (peer.is_well(cx) || is_finishing(peer))
            })
            .map(|peer| (peer.node, SPARE_MAX));
        let all = spare.chain(needed).chain(slow).chain(outrun);
        all.fold(own, |worst, it| if it.1 > worst.1 { it } else { worst })
    }

    fn pressure_from(&self, cx: &Cx<'_>, peer: &Peer) -> f64 {
        let fill = ramp(cx.health_of(peer.node).fill.share(), FILL_EASY, FILL_STOP);
        // Lag counts only once the window is full. Before that it is latency, which writing less
        // would not cure.
        let backlog = self.log.weight(peer.flushed, self.log.last().index) as f64 / WINDOW as f64;
        let lag = peer.lag(&self.log, cx.now).div_duration_f64(LAG_MAX);
        fill.max(ramp(backlog, 1.0, 2.0).min(ramp(lag, 0.2, 1.0)))
    }
}
