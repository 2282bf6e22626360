//! The sending side of a snapshot transfer: this copy *exports* a snapshot to a copy that is
//! behind.
//!
//! A few chunks are in flight at once, and are kept until the importer has applied them. So the
//! importer's disk sets the pace, and a lost chunk is resent without restarting the transfer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use emberfs_types::{Chunk, ExportId, Index, Instant, NodeId, ShardId, StoreJob};

use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::{Fetch, SnapshotChunk, Topic, TransferId};
use crate::resync::pacer::{self, ChunkSize, Direction};
use crate::resync::resends::Resends;
use crate::resync::rounds::Rounds;
use crate::term::{Role, Term};
use crate::{Claim, Share};

pub(crate) const CHUNKS_IN_FLIGHT: u32 = 4;

/// What a chunk is taken to weigh until it has been read.
const CHUNK_MAX: usize = 1 << 20;

/// A snapshot pins disk space, so one whose importer has been silent this long is let go.
const IMPORTER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Exports {
    /// By importer.
    running: BTreeMap<NodeId, Export>,
    bytes: u64,
}

struct Export {
    id: ExportId,
    transfer: TransferId,
    /// How many chunks the importer has applied, and the chunks produced since.
    applied: u32,
    chunks: VecDeque<SnapshotChunk>,
    /// Whether the shared area is making a part, and whether it has made the last.
    is_reading: bool,
    is_whole: bool,
    /// When the next chunk may be read, if the export is paced.
    read_at: Option<Instant>,
    /// Set if the importer has asked for small chunks.
    size: Option<ChunkSize>,
    resends: Resends,
    /// How many chunks the importer has received. The rest count against its link's budget.
    received: u32,
    claim: Claim,
    expires: Instant,
}

impl Export {
    fn next_size(&self) -> u64 {
        self.size.as_ref().map_or(CHUNK_MAX, ChunkSize::bytes).min(CHUNK_MAX) as u64
    }

    fn note_in_flight(&mut self, now: Instant) {
        let sent = self.chunks.iter().filter(|it| it.number >= self.received);
        let sent: u64 = sent.map(|it| it.chunk.body.len() as u64).sum();
        self.claim.set(now, sent + u64::from(self.is_reading) * self.next_size());
    }
}

impl Exports {
    pub const fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Ends the export to `node`, if there is one.
    pub fn forget(&mut self, cx: &mut Cx<'_>, node: NodeId) {
        if let Some(export) = self.running.remove(&node) {
            release_snapshot(cx, export.id);
        }
    }
}

fn release_snapshot(cx: &mut Cx<'_>, id: ExportId) {
    if cx.exports.remove(&id).is_some() {
        cx.store(StoreJob::EndExport(id));
    }
}

fn measure(part: &SnapshotChunk) -> (u32, usize) {
    (part.number, part.chunk.body.len())
}

/// The rounds of `importer`, if this copy is its primary.
fn rounds_of(term: &mut Term, importer: NodeId) -> Option<&mut Rounds> {
    term.leading_mut()?.peer_mut(importer).map(|peer| &mut peer.rounds)
}

impl VolumeCopy {
    pub fn handle_fetch(
        &mut self,
        cx: &mut Cx<'_>,
        from: NodeId,
        fetch: &Fetch,
        known_packs: Option<Vec<u64>>,
    ) {
        let transfer = fetch.transfer;
        // A new primary may have forgotten that it once digested this far, and be unable to commit
        // until the importer has its snapshot. The request proves that the stream is committed that
        // far.
        self.learn_epoch(cx, fetch.epoch);
        self.vouch_for_horizon(cx, from, fetch.wanted.since.max(fetch.wanted.horizon));
        // What the importer has staged was committed too, but an accepted loss may have given it up.
        let staged = fetch.wanted.resume.unwrap_or_default().newest;
        if matches!(self.term.role(), Role::Leading(leading) if !leading.is_serving) {
            let proved = if self.log.holds(staged) { staged.index } else { Index(0) };
            self.committed
                .advance(self.log.boundary_at_or_after(fetch.at_least).max(proved), &self.log);
        }
        // A snapshot that is older than the staged part would make the importer start afresh.
        let wanted = fetch
            .at_least
            .max(self.log.boundary_at_or_before(staged.index.min(self.committed.get())));
        let is_source = self.area.is_readable() && !self.is_ahead_of_commit();
        match self.exports.running.get_mut(&from) {
            Some(export) if export.transfer > transfer => {}
            Some(export)
                if export.transfer == transfer && fetch.export.is_none_or(|id| id == export.id) =>
            {
                export.expires = cx.now + IMPORTER_TIMEOUT;
                export.received = export.received.max(fetch.received);
                while export.applied < fetch.applied && export.chunks.pop_front().is_some() {
                    export.resends.note_applied(export.applied);
                    export.applied += 1;
                    if let Some(rounds) = rounds_of(&mut self.term, from) {
                        rounds.handle_progress(cx.now);
                    }
                }
                let missing = export.chunks.iter().filter(|it| it.number >= fetch.received);
                if fetch.again && export.resends.begin(cx.now, missing.clone().map(measure)) {
                    for part in missing {
                        self.exports.bytes += part.chunk.body.len() as u64;
                        cx.send(from, self.volume, Topic::SnapshotChunk(part.clone()));
                    }
                }
            }
            _ if fetch.export.is_some() || !is_source || self.committed.get() < fetch.at_least => {
                cx.send(from, self.volume, Topic::NoExport(transfer));
            }
            // It soon will have been digested, and the importer will ask again.
            _ if self.area.offered < wanted && !self.imports.is_active() => {}
            _ if self.area.offered < fetch.at_least => {
                cx.send(from, self.volume, Topic::NoExport(transfer));
            }
            _ => self.begin_export(cx, from, fetch, known_packs),
        }
    }

    fn begin_export(
        &mut self,
        cx: &mut Cx<'_>,
        importer: NodeId,
        fetch: &Fetch,
        known_packs: Option<Vec<u64>>,
    ) {
        self.exports.forget(cx, importer);
        let id = ExportId::new(ShardId::of(self.volume), cx.serial());
        cx.exports.insert(id, self.volume);
        let wanted = fetch.wanted;
        cx.store(StoreJob::BeginExport(id, self.volume, wanted));
        if let Some(known) = known_packs {
            cx.store(StoreJob::SeedExport(id, known));
        }
        if let Some(rounds) = rounds_of(&mut self.term, importer) {
            let snapshot = self.area.offered;
            rounds.handle_export(wanted.since, snapshot, self.log.total(snapshot));
        }
        let export = Export {
            id,
            transfer: fetch.transfer,
            applied: 0,
            chunks: VecDeque::new(),
            is_reading: false,
            is_whole: false,
            read_at: pacer::is_paced(wanted).then_some(cx.now),
            size: wanted.is_gentle.then(|| ChunkSize::new(cx.now, &cx.totals.pacer())),
            resends: Resends::default(),
            received: 0,
            claim: cx.totals.claim(importer, Share::Repairs),
            expires: cx.now + IMPORTER_TIMEOUT,
        };
        self.exports.running.insert(importer, export);
    }

    /// The shared area has made the next part, or has failed to.
    pub fn handle_exported(&mut self, cx: &mut Cx<'_>, id: ExportId, chunk: Option<Chunk>) {
        let found = self.exports.running.iter_mut().find(|(_, export)| export.id == id);
        let Some((&importer, export)) = found else { return };
        let transfer = export.transfer;
        let Some(chunk) = chunk else {
            cx.send(importer, self.volume, Topic::NoExport(transfer));
            return self.exports.forget(cx, importer);
        };
        (export.is_reading, export.is_whole) = (false, chunk.last);
        if chunk.last {
            release_snapshot(cx, id);
        }
        if let Some(read_at) = &mut export.read_at {
            *read_at = cx.totals.pacer().book(cx.now, Direction::Sent, chunk.body.len());
        }
        if let Some(size) = &mut export.size {
            size.note_chunk(cx.now, chunk.body.len(), &cx.totals.pacer());
        }
        self.exports.bytes += chunk.body.len() as u64;
        let replacement = self.term.leading_mut().and_then(|it| it.replacement.as_mut());
        if let Some(change) = replacement.filter(|it| it.incoming == importer) {
            change.sent.get_or_insert((cx.now, 0)).1 += chunk.body.len() as u64;
        }
        let number = export.applied + export.chunks.len() as u32;
        let part = SnapshotChunk { transfer, export: id, epoch: self.term.epoch(), number, chunk };
        cx.send(importer, self.volume, Topic::SnapshotChunk(part.clone()));
        export.chunks.push_back(part);
        // Other volumes' chunks may be ahead of this one.
        let ahead = export.claim.others(cx.now) as usize;
        let own = export.chunks.iter().map(measure).filter(|_| export.size.is_some() || ahead > 0);
        export.resends.postpone(cx.now, own.chain([(number, ahead)]));
    }

    /// Asks the shared area for as many chunks as the window allows. Returns when an export will
    /// next expire.
    pub fn export(&mut self, cx: &mut Cx<'_>) -> Instant {
        let mut deadline = Instant::NEVER;
        self.exports.running.retain(|_, export| {
            if export.expires <= cx.now || (export.is_whole && export.chunks.is_empty()) {
                release_snapshot(cx, export.id);
                return false;
            }
            export.note_in_flight(cx.now);
            let has_room = export.chunks.len() < CHUNKS_IN_FLIGHT as usize;
            if has_room && !export.is_reading && !export.is_whole {
                if let Some(read_at) = export.read_at.filter(|&at| at > cx.now) {
                    deadline = deadline.min(read_at);
                } else if export.claim.ask(cx.now, export.next_size()) == 0 {
                    deadline = deadline.min(export.claim.retry_at());
                } else {
                    export.is_reading = true;
                    export.claim.leave();
                    export.note_in_flight(cx.now);
                    cx.store(StoreJob::Export(
                        export.id,
                        export.size.as_ref().map_or(usize::MAX, ChunkSize::bytes),
                    ));
                }
            }
            deadline = deadline.min(export.expires);
            true
        });
        deadline
    }
}
