//! Fetches a thin copy's old bytes from the full ones, while it keeps its seat and takes records (R23).
//!
//! The shared area names the next bytes that it lacks, a full copy reads a patch of them, and the shared area lays that
//! over what is still absent. A patch suits a copy that has digested as far as its source *or further*, so unlike a
//! [repair](crate::repair) this never holds up digestion. Nothing is staged or pinned, so either source can go on
//! where the other stopped, and so can a copy that has restarted.
//!
//! It goes on only while [the primary keeps asking](crate::membership::fill_in), and both ends pace it as a rebuild.

use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{
    Block, Damage, ExportId, Index, Instant, Lack, NodeId, Patch, StoreJob, Supply,
};

use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::digest::begin_checkpoint;
use crate::message::{PatchRequest, Topic, TransferId};
use crate::resync::pacer::Direction;

/// The range of a request's size. It doubles if the answer took less than [`QUICK`], and halves if it took twice that.
const REQUEST_MIN: usize = 64 << 10;
const REQUEST_MAX: usize = 2 << 20;
const QUICK: Duration = Duration::from_millis(250);

/// The range of the wait for an answer. It is four times what the last one took, and doubles whenever it runs out.
const PATIENCE_MIN: Duration = Duration::from_millis(500);
const PATIENCE_MAX: Duration = Duration::from_secs(8);

/// The pause while there is no room, or no source that can answer.
const RETRY: Duration = Duration::from_millis(200);

/// The pause between the checkpoints that make the progress durable.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);

/// The thin copy's end.
#[derive(Default)]
pub(crate) struct Backfill {
    /// Until when the primary's last order holds.
    pub wanted_until: Instant,
    phase: Phase,
    /// When the next step may be taken.
    resume_at: Instant,
    /// The copy that was asked last, and whether it has failed to help.
    source: Option<(NodeId, bool)>,
    request_bytes: usize,
    patience: Duration,
    checkpoint_at: Instant,
    /// Since when the shared area has had no room for more.
    pub cramped_since: Option<Instant>,
    pub bytes: u64,
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    /// The shared area has a job.
    Storing,
    Asking(Request),
}

/// It keeps its id when it is repeated, so a late answer is as good as any.
struct Request {
    transfer: TransferId,
    wanted: Bytes,
    first_sent: Option<Instant>,
    /// When to give up on the source that was asked last, if one is being waited for.
    deadline: Option<Instant>,
    /// The copies that have said that they have none of it sound.
    lacking: Vec<NodeId>,
    patch: Option<Patch>,
}

/// A full copy's end. A volume has one thin copy, so only the latest request counts.
#[derive(Default)]
pub(crate) struct Supplier {
    /// Who asks for what, and the job that answers it, once begun.
    request: Option<(NodeId, PatchRequest, Option<ExportId>)>,
    read_at: Instant,
}

impl Backfill {
    pub const fn is_storing(&self) -> bool {
        matches!(self.phase, Phase::Storing)
    }

    pub fn handle_answer(
        &mut self,
        cx: &Cx<'_>,
        from: NodeId,
        transfer: TransferId,
        patch: Option<Patch>,
    ) {
        let Phase::Asking(request) = &mut self.phase else { return };
        if request.transfer != transfer || request.patch.is_some() {
            return;
        }
        match patch {
            Some(patch) if !patch.body.is_empty() => {
                let took = cx.now - request.first_sent.unwrap_or(cx.now);
                self.request_bytes = match took {
                    _ if took < QUICK => self.request_bytes * 2,
                    _ if took > 2 * QUICK => self.request_bytes / 2,
                    _ => self.request_bytes,
                };
                self.patience = 4 * took;
                self.bytes += patch.body.len() as u64;
                self.resume_at =
                    cx.totals.pacer().book(cx.now, Direction::Received, patch.body.len());
                (self.source, request.patch) = (Some((from, false)), Some(patch));
            }
            answer => {
                if answer.is_none() {
                    self.resume_at = cx.now + RETRY;
                } else if !request.lacking.contains(&from) {
                    request.lacking.push(from);
                }
                (self.source, request.deadline) = (Some((from, true)), None);
            }
        }
    }

    /// Asks one of the `sources`, the best first, unless an answer is still expected. Returns what to store once
    /// that is known, or else when to call it again.
    fn ask(
        &mut self,
        cx: &Cx<'_>,
        sources: &[NodeId],
        send: impl FnOnce(NodeId, TransferId, Bytes),
    ) -> Result<Option<Supply>, Instant> {
        let Phase::Asking(request) = &mut self.phase else { return Ok(None) };
        if let Some((deadline, (source, _))) = request.deadline.zip(self.source) {
            if cx.now < deadline && sources.contains(&source) {
                return Err(deadline.min(cx.now + RETRY));
            }
            (self.source, self.patience) = (Some((source, true)), 2 * self.patience);
        }
        request.deadline = None;
        let untried = sources.iter().copied().filter(|it| !request.lacking.contains(it));
        let rank = |&node: &NodeId| match self.source {
            Some((last, has_failed)) if last == node => 2 * u8::from(has_failed),
            _ => 1,
        };
        match untried.min_by_key(rank) {
            Some(source) => {
                self.patience = self.patience.clamp(PATIENCE_MIN, PATIENCE_MAX);
                (self.source, request.deadline) =
                    (Some((source, false)), Some(cx.now + self.patience));
                request.first_sent.get_or_insert(cx.now);
                send(source, request.transfer, request.wanted.clone());
                Err(cx.now + RETRY)
            }
            None if sources.is_empty() => Err(cx.now + RETRY),
            None => Ok(Some(Supply::Nowhere(request.wanted.clone()))),
        }
    }
}

impl Supplier {
    pub fn handle_request(&mut self, from: NodeId, request: PatchRequest) {
        if self.request.as_ref().is_none_or(|it| (it.0, &it.1) != (from, &request)) {
            self.request = Some((from, request, None));
        }
    }
}

impl VolumeCopy {
    /// Takes this copy's backfill a step further. Returns when to call it again.
    pub fn backfill(&mut self, cx: &mut Cx<'_>) -> Instant {
        if self.backfill.is_storing() || self.area.horizon == Index(0) {
            return Instant::NEVER;
        }
        let is_settled = self.area.staged.is_none()
            && self.area.is_readable()
            && !self.must_import()
            && !self.imports.is_active();
        if cx.now >= self.backfill.wanted_until || !is_settled || !self.is_member(cx) {
            (self.backfill.phase, self.backfill.cramped_since) = (Phase::Idle, None);
            return Instant::NEVER;
        } else if cx.now < self.backfill.resume_at {
            return self.backfill.resume_at;
        } else if cx.disk.is_space_low() {
            self.backfill.cramped_since.get_or_insert(cx.now);
            return cx.now + RETRY;
        }
        let supply = match &mut self.backfill.phase {
            Phase::Asking(Request { patch: patch @ Some(_), .. }) => {
                // Every digest prompts another call.
                let Some(patch) = patch.take_if(|it| it.snapshot.index <= self.area.offered) else {
                    return self.backfill.wanted_until;
                };
                Some(Supply::Patch(patch))
            }
            _ => match self.ask_for_old_bytes(cx) {
                Ok(supply) => supply,
                Err(deadline) => return deadline,
            },
        };
        let backfill = &mut self.backfill;
        if supply.is_some() && cx.now >= backfill.checkpoint_at {
            backfill.checkpoint_at = cx.now + CHECKPOINT_INTERVAL;
            begin_checkpoint(cx);
        }
        backfill.request_bytes = backfill.request_bytes.clamp(REQUEST_MIN, REQUEST_MAX);
        backfill.phase = Phase::Storing;
        cx.store(StoreJob::Backfill(self.volume, supply, backfill.request_bytes));
        Instant::NEVER
    }

    fn ask_for_old_bytes(&mut self, cx: &mut Cx<'_>) -> Result<Option<Supply>, Instant> {
        let primary = self.last_primary.map(|(_, node)| node);
        let mut sources: Vec<_> = self.others(self.node).filter(|&it| cx.is_live(it)).collect();
        sources.retain(|&node| self.members.current().thin_seat_of(node).is_none());
        // The primary has callers to serve.
        sources.sort_by_key(|&node| (cx.health_of(node).slow, Some(node) == primary));
        let (at_least, mut message) = (self.area.horizon, None);
        let outcome = self.backfill.ask(cx, &sources, |source, transfer, wanted| {
            message = Some((source, PatchRequest { transfer, at_least, wanted }));
        });
        if let Some((source, request)) = message {
            cx.send(source, self.volume, Topic::OldBytesRequest(request));
        }
        outcome
    }

    pub fn handle_backfilled(&mut self, cx: &mut Cx<'_>, lack: Lack, damaged: &[Block]) {
        for &block in damaged {
            self.repairs.note(Damage::Block(self.volume, block));
        }
        let backfill = &mut self.backfill;
        let cramped_since = backfill.cramped_since.take();
        backfill.phase = Phase::Idle;
        match lack {
            Lack::Bytes(wanted) => {
                let (first_sent, deadline, lacking, patch) = Default::default();
                let transfer = TransferId(cx.serial());
                let request = Request { transfer, wanted, first_sent, deadline, lacking, patch };
                backfill.phase = Phase::Asking(request);
            }
            Lack::Unknown => {}
            Lack::Room => {
                backfill.cramped_since = cramped_since.or(Some(cx.now));
                backfill.resume_at = cx.now + RETRY;
            }
            Lack::Nothing => {
                self.area.horizon = Index(0);
                self.report_fill_in(cx);
            }
        }
    }

    /// Has old bytes read for a thin copy. Returns when to call it again.
    pub fn supply_old_bytes(&mut self, cx: &mut Cx<'_>) -> Instant {
        let Some((node, request, None)) = &self.supplier.request else { return Instant::NEVER };
        if cx.now < self.supplier.read_at {
            return self.supplier.read_at;
        }
        // An empty patch would say that the bytes are damaged here.
        if self.is_area_settled() && !self.is_thin() && self.area.offered >= request.at_least {
            let id = ExportId(cx.serial());
            cx.store(StoreJob::ReadOldBytes(self.volume, id, request.wanted.clone()));
            self.supplier.request = Some((*node, request.clone(), Some(id)));
        } else {
            cx.send(*node, self.volume, Topic::OldBytes(request.transfer, None));
            self.supplier.request = None;
        }
        Instant::NEVER
    }

    /// Takes a patch that the shared area has read. Any that is not for a thin copy is for a repair.
    pub fn handle_old_bytes_read(&mut self, cx: &mut Cx<'_>, id: ExportId, patch: Option<Patch>) {
        let Some((node, request, _)) = self.supplier.request.take_if(|it| it.2 == Some(id)) else {
            return self.handle_patch_read(cx, id, patch);
        };
        let bytes = patch.as_ref().map_or(0, |patch| patch.body.len());
        self.supplier.read_at = cx.totals.pacer().book(cx.now, Direction::Sent, bytes);
        cx.send(node, self.volume, Topic::OldBytes(request.transfer, patch));
    }
}
