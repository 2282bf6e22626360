//! Turns a thin copy into a full one where it sits (R23).
//!
//! The seat stays thin, and keeps its owner, while the copy [fetches its old bytes](crate::resync::backfill). So the
//! copy votes and confirms writes throughout, and the owner can still return. Only when the copy says that it is whole
//! does the primary make the seat a full one. The voters stay the same, so that needs no joint membership.
//!
//! Nothing about this is stored. The planner repeats its order for as long as it is due, on whichever node leads, and
//! the copy answers each. Safety does not rest on an answer: a copy in a full seat that lacks bytes after all takes no records.

use std::time::Duration;

use emberfs_types::{Index, Instant, MembershipVersion, NodeId, ThinSeat, Version};

use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::Topic;
use crate::term::Role;
use crate::{FillIn, Refusal};

/// How long an order holds, and an answer. That outlasts a takeover.
const TERM: Duration = Duration::from_secs(5);

/// Ageing makes room in bursts, so a copy that has had none for less than this is taken to be getting on.
const CRAMPED_AFTER: Duration = Duration::from_secs(10);

/// What the thin copy has last told this one, as its primary.
#[derive(Clone, Copy)]
pub(crate) struct FillInReport {
    version: MembershipVersion,
    state: FillIn,
    until: Instant,
}

impl VolumeCopy {
    /// Has the thin copy, if there is one, fetch its old bytes for a while.
    pub fn fill_in(&mut self, cx: &mut Cx<'_>) -> Result<(), Refusal> {
        let Some(leading) = self.term.leading_mut() else { return Err(Refusal::NotPrimary) };
        let membership = self.members.current();
        let Some(&ThinSeat { node, .. }) = membership.thin.first() else { return Ok(()) };
        if cx.version >= Version::V6 {
            cx.send(node, self.volume, Topic::FillIn(membership.version));
            return Ok(());
        }
        // Release 0.6 can only import everything again, and confirms nothing meanwhile.
        if self.repairs.may_need(node) || !leading.peers.iter().all(|it| it.is_in_sync(cx)) {
            return Err(Refusal::Busy(node));
        }
        self.make_seat_full(cx)
    }

    pub fn handle_fill_in(&mut self, cx: &mut Cx<'_>, version: MembershipVersion) {
        if version == self.members.current().version {
            self.backfill.wanted_until = cx.now + TERM;
            self.report_fill_in(cx);
        }
    }

    /// Tells the primary how this copy is getting on.
    pub fn report_fill_in(&self, cx: &mut Cx<'_>) {
        let Role::Following(following) = self.term.role() else { return };
        let is_cramped = |since: Instant| cx.now - since >= CRAMPED_AFTER;
        // An import that is under way may be of a thin copy.
        let is_whole = self.area.horizon == Index(0)
            && self.area.digested > Index(0)
            && self.area.is_readable()
            && !self.must_import();
        let state = match self.backfill.cramped_since {
            _ if is_whole => FillIn::Whole,
            Some(since) if is_cramped(since) => FillIn::NoRoom,
            _ => FillIn::Fetching,
        };
        let version = self.members.current().version;
        cx.send(following.primary, self.volume, Topic::FillingIn(version, state));
    }

    pub fn handle_filling_in(
        &mut self,
        cx: &Cx<'_>,
        from: NodeId,
        version: MembershipVersion,
        state: FillIn,
    ) {
        let membership = self.members.current();
        let is_current = version == membership.version && membership.thin_seat_of(from).is_some();
        if !is_current || self.serving().is_none() {
            return;
        }
        self.fill_in_report = Some(FillInReport { version, state, until: cx.now + TERM });
        if state == FillIn::Whole {
            // If the primary is busy, the next order brings the same answer.
            _ = self.make_seat_full(cx);
        }
    }

    /// On the primary, what the thin copy has last said, if it is being filled in.
    pub fn fill_in_state(&self, now: Instant) -> Option<FillIn> {
        let FillInReport { version, state, until } = self.serving().and(self.fill_in_report)?;
        (version == self.members.current().version && now < until).then_some(state)
    }

    fn make_seat_full(&mut self, cx: &Cx<'_>) -> Result<(), Refusal> {
        let Some(leading) = self.term.leading_mut() else { return Err(Refusal::NotPrimary) };
        leading.end_consultation();
        if let Some(node) = leading.busy_with() {
            return Err(Refusal::Busy(node));
        }
        leading.peers.iter_mut().for_each(|peer| peer.probe_now(cx.now));
        tracing::info!(volume = self.volume.0, "membership: a thin copy's seat becomes a full one");
        self.issue_membership(self.members.current().copies.clone(), None, Vec::new());
        Ok(())
    }
}
