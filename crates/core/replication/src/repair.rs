//! Repairs damaged blocks and lost rows from whichever copy has them, in any role (R18).
//!
//! 1. The shared area checks what is suspected, and says what it needs.
//! 2. This copy pauses digestion, and asks another that has digested at least as far.
//! 3. It digests exactly as far as that copy had, and applies the patch.
//! 4. The patch is flushed. Calls and further patches do not wait for that, but the copy counts as
//!    damaged until then, so that no other copy is erased on the strength of the patch.
//!
//! A source sends only the parts that it has sound, so damaged copies can repair each other. The
//! most advanced can always answer, so two that ask each other do not deadlock. What no reachable
//! copy has is *unrepairable*: calls that need it fail at once, and it is asked for again later.
//!
//! A copy works on about a thousand blocks at a time. A block that a call waits for joins them at
//! once, and the others queue. Unrepairable blocks make way, and take turns from the shared area's records.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::{
    Block, Damage, DamageReport, ExportId, Index, Instant, NodeId, Patch, StoreJob, StoredCopy,
    VolumeId,
};

use crate::commit::backpressure::FILL_EASY;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::{PatchRequest, Topic, TransferId};

/// How many blocks are worked on at a time, besides unrepairable ones and those that calls wait for.
const BLOCKS_MAX: usize = 1024;

/// With this many damaged blocks, reads would wait for one patch after another, and a sound copy
/// should serve them instead.
const ROUTINE_MAX: usize = 64;

/// The bounds on all the blocks that are worked on, and on those that queue. More are forgotten. They
/// are found again by the next read or scrub, or in the shared area's records if they came with an import.
const AWAITED_MAX: usize = 8 * BLOCKS_MAX;
const QUEUED_MAX: usize = 64 * BLOCKS_MAX;

/// How long digestion is paused for one patch. The limit doubles with each failed round.
const ATTEMPT_MIN: Duration = Duration::from_millis(500);
const ATTEMPT_MAX: Duration = Duration::from_secs(2);

/// A patch of this size that comes late shows a narrow link. Later ones get up to this much more time.
const LARGE_PATCH: usize = 256 << 10;
const TRANSIT_MAX: Duration = Duration::from_secs(16);

/// The wait after a round in which no copy helped. It doubles likewise.
const RETRY_MIN: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Repairs {
    blocks: BTreeSet<Block>,
    queued: BTreeSet<Block>,
    /// Unrepairable blocks that have made way. They are not queued again, or copies that report what
    /// they meet in answering each other would never rest.
    set_aside: BTreeSet<Block>,
    /// Set if there is damage that the copies which have not helped were not asked for.
    has_news: bool,
    has_lost_rows: bool,
    /// The shared area has records of damaged blocks that are not among `blocks`.
    has_suspect_blocks: bool,
    /// How many patches a crash could still undo.
    unflushed: usize,
    phase: Phase,
    /// The copies that have not helped in this round, and whether each said that it could not.
    unhelpful: BTreeMap<NodeId, bool>,
    /// The copy that was asked last. Another is asked next, since it may have what that one lacks.
    last_source: Option<NodeId>,
    failed_rounds: u32,
    /// How long after its deadline a patch is still awaited, while its source is alive.
    transit: Duration,
    retry_at: Instant,
    /// What the last round found on no reachable copy.
    unrepairable: Option<DamageReport>,
    /// The copies that have said that they lack all that this one still needs.
    refused_by: Vec<NodeId>,
    /// The latest request of each other copy, and the job that answers it, once begun.
    requests: BTreeMap<NodeId, (PatchRequest, Option<ExportId>)>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    /// The shared area is checking these blocks.
    Inspecting(Vec<Block>),
    Fetching(Attempt),
}

struct Attempt {
    source: NodeId,
    transfer: TransferId,
    deadline: Instant,
    patch: Option<Patch>,
}

impl Repairs {
    pub fn new(StoredCopy { has_lost_rows, has_suspect_blocks, .. }: StoredCopy) -> Self {
        Self { has_lost_rows, has_suspect_blocks, ..Self::default() }
    }

    /// Notes damage that no call waits for.
    pub fn note(&mut self, damage: Damage) {
        let Damage::Block(_, block) = damage else { return self.note_awaited(damage) };
        let is_wanted = self.queued.len() < QUEUED_MAX
            && !self.set_aside.contains(&block)
            && !self.is_unrepairable(damage);
        if is_wanted && !self.covers(block) && self.queued.insert(block) {
            self.hurry_queue();
        }
    }

    /// Ends the wait after a failed round if blocks queue, unless they may have been tried before.
    fn hurry_queue(&mut self) {
        if !self.queued.is_empty() && self.set_aside.len() < QUEUED_MAX {
            self.retry_at = Instant(0);
            self.refused_by.clear();
        }
    }

    /// Notes damage that a call waits for.
    pub fn note_awaited(&mut self, damage: Damage) {
        let is_news = match damage {
            Damage::Block(_, block) => {
                let is_wanted = self.blocks.len() < AWAITED_MAX && !self.is_unrepairable(damage);
                is_wanted && !self.covers(block) && self.blocks.insert(block)
            }
            Damage::Rows(_) => !std::mem::replace(&mut self.has_lost_rows, true),
            Damage::Store | Damage::Unavailable(_) => false,
        };
        if is_news {
            self.has_news = true;
            self.retry_now();
        }
    }

    fn covers(&self, block: Block) -> bool {
        let earlier = Block { start: 0, end: 0, ..block }..=Block { end: u64::MAX, ..block };
        self.blocks.range(earlier).any(|it| block.end <= it.end)
    }

    /// Ends the wait after a failed round, and lets every copy be asked again.
    pub fn retry_now(&mut self) {
        self.retry_at = Instant(0);
        self.unhelpful.clear();
        self.refused_by.clear();
    }

    /// Whether `node` may have a sound version of something that this copy lacks.
    pub fn may_need(&self, node: NodeId) -> bool {
        self.unflushed > 0 || (self.has_work() && !self.refused_by.contains(&node))
    }

    /// Whether this copy is damaged, or would be after a crash.
    pub fn is_needed(&self) -> bool {
        self.unflushed > 0 || self.has_work()
    }

    fn has_work(&self) -> bool {
        self.has_lost_rows || self.has_suspect_blocks || self.count() > 0
    }

    fn count(&self) -> usize {
        self.blocks.len() + self.queued.len()
    }

    /// Whether only a few blocks are damaged, and no attempt to repair them has failed.
    pub fn is_routine(&self) -> bool {
        !self.has_lost_rows && self.failed_rounds == 0 && self.count() < ROUTINE_MAX
    }

    pub fn is_inspecting(&self) -> bool {
        matches!(self.phase, Phase::Inspecting(_))
    }

    pub fn has_lost_rows(&self) -> bool {
        self.has_lost_rows
    }

    /// It is not zero until every patch is durable.
    pub fn damaged_files(&self) -> usize {
        let lost = self.unrepairable.iter().flat_map(|report| &report.blocks);
        self.blocks
            .iter()
            .chain(&self.queued)
            .chain(lost)
            .map(|block| block.inode)
            .collect::<BTreeSet<_>>()
            .len()
            .max(usize::from(self.unflushed > 0))
    }

    pub fn unrepairable(&self) -> Option<&DamageReport> {
        self.unrepairable.as_ref()
    }

    pub fn is_unrepairable(&self, damage: Damage) -> bool {
        self.unrepairable.as_ref().is_some_and(|report| match damage {
            Damage::Block(_, block) => report.blocks.iter().any(|it| it.overlaps(&block)),
            Damage::Rows(_) => report.has_lost_rows,
            Damage::Store | Damage::Unavailable(_) => false,
        })
    }

    /// How far this copy may digest while it waits for a patch. It has been offered up to `offered`.
    pub fn digest_limit(&self, offered: Index) -> Option<Index> {
        let Phase::Fetching(attempt) = &self.phase else { return None };
        Some(attempt.patch.as_ref().map_or(offered, |patch| patch.snapshot.index))
    }

    pub fn handle_request(&mut self, from: NodeId, request: PatchRequest) {
        self.requests.insert(from, (request, None));
    }

    pub fn handle_patch(&mut self, from: NodeId, transfer: TransferId, patch: Patch) {
        let attempt = match &mut self.phase {
            Phase::Fetching(it) if (it.source, it.transfer) == (from, transfer) => it,
            _ => {
                if patch.body.len() >= LARGE_PATCH && self.has_work() {
                    self.transit = (2 * self.transit).clamp(ATTEMPT_MAX, TRANSIT_MAX);
                }
                return;
            }
        };
        if patch.body.is_empty() {
            self.unhelpful.insert(from, true);
            self.phase = Phase::Idle;
        } else {
            attempt.patch = Some(patch);
        }
    }

    pub fn handle_patch_flushed(&mut self) {
        self.unflushed = self.unflushed.saturating_sub(1);
    }

    fn inspect(&mut self, cx: &mut Cx<'_>, volume: VolumeId, patch: Option<Patch>) {
        let lost =
            self.unrepairable.as_ref().map_or(0, |it| it.blocks.len().min(self.blocks.len()));
        while self.blocks.len() < BLOCKS_MAX + lost.min(BLOCKS_MAX)
            && let Some(block) = self.queued.pop_first()
        {
            self.has_news |= self.blocks.insert(block);
        }
        if std::mem::take(&mut self.has_news) {
            self.unhelpful.clear();
        }
        let suspects: Vec<_> = self.blocks.iter().copied().collect();
        let has_patch = patch.is_some();
        cx.store(StoreJob::Repair(volume, suspects.clone(), patch));
        if has_patch {
            self.unflushed += 1;
            cx.store(StoreJob::FlushPatches(volume));
        }
        self.phase = Phase::Inspecting(suspects);
    }

    fn backoff(&self, least: Duration, most: Duration) -> Duration {
        (least * (1 << self.failed_rounds.min(16))).min(most)
    }
}

impl VolumeCopy {
    /// Takes this copy's repair a step further. Returns when there is next something to do.
    pub fn repair(&mut self, cx: &mut Cx<'_>) -> Instant {
        let can_repair = self.can_repair(cx);
        let repairs = &mut self.repairs;
        let has_work = repairs.has_work();
        let attempt = match &mut repairs.phase {
            Phase::Idle if !has_work => {
                repairs.transit = Duration::ZERO;
                return Instant::NEVER;
            }
            Phase::Idle if cx.now < repairs.retry_at => return repairs.retry_at,
            Phase::Idle if !can_repair => return cx.now + RETRY_MAX,
            Phase::Idle => {
                repairs.inspect(cx, self.volume, None);
                return Instant::NEVER;
            }
            Phase::Inspecting(_) => return Instant::NEVER,
            Phase::Fetching(attempt) => attempt,
        };
        // Neither the journal nor the memory may fill with the records that the pause keeps from being digested.
        let held = self.log.weight(self.area.offered, self.committed.get()) + self.undigested.tails;
        let is_in_the_way = cx.journal.fill().max(cx.memory_fill()) >= FILL_EASY
            && held > cx.config.log_bytes as u64 / 4;
        let transit = if cx.is_live(attempt.source) { repairs.transit } else { Duration::ZERO };
        let deadline = attempt.deadline + transit;
        let offered = self.log.position_at(self.area.offered);
        if let Some(patch) = attempt.patch.take_if(|it| can_repair && Some(it.snapshot) == offered)
        {
            repairs.unhelpful.clear();
            (repairs.failed_rounds, repairs.unrepairable) = (0, None);
            repairs.inspect(cx, self.volume, Some(patch));
        } else if cx.now < deadline && can_repair && (attempt.patch.is_some() || !is_in_the_way) {
            return deadline.min(attempt.deadline.max(cx.now + ATTEMPT_MIN));
        } else {
            repairs.unhelpful.insert(attempt.source, false);
            repairs.phase = Phase::Idle;
        }
        cx.now
    }

    /// Whether the shared area holds exactly what is committed up to some position, and goes on doing so.
    pub fn is_area_settled(&self) -> bool {
        self.map.has_read()
            && self.area.is_readable()
            && !self.is_ahead_of_commit()
            && !self.has_diverged()
    }

    fn can_repair(&self, cx: &Cx<'_>) -> bool {
        self.is_area_settled()
            && !self.must_import()
            && !self.imports.is_active()
            // Damaged blocks that are only staged would seem to be gone.
            && self.area.resume.is_none()
            && !self.has_left(cx)
    }

    pub fn handle_inspected(&mut self, cx: &mut Cx<'_>, report: DamageReport) {
        let can_fetch = self.can_repair(cx) && cx.disk.full_since().is_none();
        let consultant = self.serving().and_then(|leading| leading.ready_consultant(cx));
        let members = self.others(cx.config.node).filter(|&node| cx.is_live(node));
        let sources: Vec<_> = members.chain(consultant).collect();
        let repairs = &mut self.repairs;
        let Phase::Inspecting(suspects) = &repairs.phase else { return };
        repairs.blocks.retain(|block| suspects.binary_search(block).is_err());
        for block in suspects.iter().filter(|it| report.blocks.binary_search(it).is_err()) {
            repairs.set_aside.remove(block);
        }
        repairs.blocks.extend(&report.blocks);
        (repairs.has_lost_rows, repairs.phase) = (report.has_lost_rows, Phase::Idle);
        repairs.has_suspect_blocks = false;
        if report.blocks.is_empty() && !report.has_lost_rows {
            (repairs.failed_rounds, repairs.unrepairable) = (0, None);
            repairs.set_aside.clear();
            return repairs.unhelpful.clear();
        }
        let untried =
            sources.into_iter().filter(|it| can_fetch && !repairs.unhelpful.contains_key(it));
        let source = untried.min_by_key(|&node| repairs.last_source == Some(node));
        repairs.last_source = source;
        let Some(source) = source else {
            let answers = std::mem::take(&mut repairs.unhelpful);
            let is_nowhere =
                !answers.is_empty() && answers.values().all(|&has_refused| has_refused);
            repairs.refused_by = answers.keys().copied().filter(|node| answers[node]).collect();
            if is_nowhere && report.blocks.len() >= BLOCKS_MAX {
                repairs.blocks.retain(|block| report.blocks.binary_search(block).is_err());
                repairs.has_suspect_blocks = true;
                let room = QUEUED_MAX - repairs.set_aside.len();
                repairs.set_aside.extend(report.blocks.iter().take(room));
            }
            repairs.unrepairable = is_nowhere.then_some(report);
            repairs.retry_at = cx.now + repairs.backoff(RETRY_MIN, RETRY_MAX);
            if is_nowhere {
                repairs.hurry_queue();
            }
            repairs.failed_rounds +=
                u32::from(!answers.is_empty() || cx.disk.full_since().is_some());
            return;
        };
        let (transfer, at_least) = (TransferId(cx.serial()), self.area.offered);
        let deadline = cx.now + repairs.backoff(ATTEMPT_MIN, ATTEMPT_MAX);
        repairs.phase = Phase::Fetching(Attempt { source, transfer, deadline, patch: None });
        let request = PatchRequest { transfer, at_least, wanted: report.request };
        cx.send(source, self.volume, Topic::PatchRequest(request));
    }

    /// Has patches read for the other copies, once this one has digested as far as they have.
    pub fn serve_repairs(&mut self, cx: &mut Cx<'_>) {
        if self.withholds_import() {
            // It will not get that far by itself, and the others must learn that nobody can help them.
            let offered = self.area.offered;
            let is_ahead = |_: &NodeId, it: &mut (PatchRequest, _)| it.0.at_least > offered;
            for (node, (request, _)) in self.repairs.requests.extract_if(.., is_ahead) {
                let (snapshot, body) = Default::default();
                cx.send(
                    node,
                    self.volume,
                    Topic::Patch(request.transfer, Patch { snapshot, body }),
                );
            }
        }
        if self.repairs.requests.is_empty() || !self.is_area_settled() {
            return;
        }
        for (request, job) in self.repairs.requests.values_mut() {
            if job.is_none() && request.at_least <= self.area.offered {
                let id = *job.insert(ExportId(cx.serial()));
                cx.store(StoreJob::ReadPatch(self.volume, id, request.wanted.clone()));
            }
        }
    }

    pub fn handle_patch_read(&mut self, cx: &mut Cx<'_>, id: ExportId, patch: Option<Patch>) {
        let answered = self.repairs.requests.extract_if(.., |_, (_, job)| *job == Some(id)).next();
        if let Some(((node, (request, _)), patch)) = answered.zip(patch) {
            cx.send(node, self.volume, Topic::Patch(request.transfer, patch));
        }
    }
}
