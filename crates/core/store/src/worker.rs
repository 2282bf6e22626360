//! The whole shared area on one thread: a job goes in, and its events come out.

use std::collections::BTreeMap;

use emberfs_types::{Damage, Lack, StoreEvent, StoreJob, StoredCopy, VolumeId};

use crate::Medium;
use crate::{Exports, Fault, MemoryMedium, OpenError, OwnBytes, Reader, Sweep, Writer, read_patch};

/// How much one step of the scrub reads.
const SCRUB_STEP: usize = 1 << 20;

/// Runs every [`StoreJob`] to its end, on a medium that never fills up.
pub struct Worker<M: Medium = MemoryMedium> {
    medium: M,
    writer: Writer<M>,
    exports: Exports<M::Snapshot>,
    scrub: Sweep,
    backfill_bytes: usize,
}

impl<M: Medium> Worker<M> {
    /// Opens a medium, which may be empty.
    pub fn open(medium: M) -> Result<Self, OpenError> {
        let writer = Writer::open(medium.clone())?;
        Ok(Self {
            medium,
            writer,
            exports: Exports::default(),
            scrub: Sweep::default(),
            backfill_bytes: usize::MAX,
        })
    }

    /// See [`Exports::set_chunk_bytes`]. It limits a backfill's requests too.
    pub fn set_chunk_bytes(&mut self, bytes: usize) {
        self.exports.set_chunk_bytes(bytes);
        self.backfill_bytes = bytes;
    }

    /// See [`Writer::set_exact_records`].
    pub fn set_exact_records(&mut self, records: u64) {
        self.writer.set_exact_records(records);
    }

    /// See [`Exports::set_window_keys`].
    pub fn set_window_keys(&mut self, keys: usize) {
        self.exports.set_window_keys(keys);
    }

    /// See [`Writer::set_change_log_bytes`].
    pub fn set_change_log_bytes(&mut self, bytes: u64) {
        self.writer.set_change_log_bytes(bytes);
    }

    /// See [`Exports::logged`].
    pub fn logged_exports(&self) -> u64 {
        self.exports.logged()
    }

    /// A reader of the same medium.
    pub fn reader(&self) -> Reader<M> {
        self.writer.reader()
    }

    /// The writer, for a [`Repack`](crate::Repack).
    pub fn writer(&mut self) -> &mut Writer<M> {
        &mut self.writer
    }

    /// The state of each volume's copy.
    pub fn stored(&self) -> BTreeMap<VolumeId, StoredCopy> {
        self.writer.stored()
    }

    /// Runs a job, and returns its events.
    pub fn run(&mut self, job: StoreJob) -> Vec<StoreEvent> {
        match self.try_run(job) {
            Ok(events) => events,
            Err(Fault::Damaged(damage)) => vec![StoreEvent::Damaged(damage)],
            Err(Fault::Full) => panic!("a worker cannot wait for room"),
        }
    }

    /// Checks the next megabyte or so, and reports any damage. After the end it starts again.
    pub fn scrub(&mut self) -> Vec<StoreEvent> {
        let step = self.scrub.scrub(&self.medium.snapshot(), SCRUB_STEP);
        step.damage.into_iter().map(StoreEvent::Damaged).collect()
    }

    /// Checks everything, and reports any damage.
    pub fn scrub_all(&self) -> Vec<StoreEvent> {
        let step = Sweep::default().scrub(&self.medium.snapshot(), usize::MAX);
        step.damage.into_iter().map(StoreEvent::Damaged).collect()
    }

    fn try_run(&mut self, job: StoreJob) -> Result<Vec<StoreEvent>, Fault> {
        Ok(match job {
            StoreJob::Digest(volume, records) => vec![self.writer.digest(volume, &records)?],
            StoreJob::DigestAhead(volume, records, behind) => {
                vec![self.writer.digest_ahead(volume, &records, Some(behind))?]
            }
            StoreJob::Checkpoint => {
                self.medium.make_durable()?;
                vec![StoreEvent::Checkpointed(self.writer.digested())]
            }
            StoreJob::BeginExport(id, volume, wanted) => {
                self.exports.begin(id, self.medium.snapshot(), volume, wanted);
                Vec::new()
            }
            StoreJob::SeedExport(id, known) => {
                self.exports.seed(id, &known);
                Vec::new()
            }
            StoreJob::Export(id, bytes) => self.exports.next(id, bytes),
            StoreJob::EndExport(id) => {
                self.exports.end(id);
                Vec::new()
            }
            StoreJob::Import(volume, chunk) => {
                let own = OwnBytes::read(&self.medium.urgent_snapshot(), &chunk);
                let event = self.writer.import_with(volume, &chunk, &own)?;
                if chunk.last {
                    self.medium.make_durable()?;
                }
                vec![event]
            }
            StoreJob::Unstage(volume) => vec![self.writer.unstage(volume)?],
            StoreJob::Forfeit(volume) => {
                self.writer.forfeit(volume)?;
                Vec::new()
            }
            StoreJob::Erase(volume, held, first) => vec![self.writer.erase(volume, held, first)?],
            StoreJob::Repair(volume, suspects, patch) => {
                vec![self.writer.repair(volume, &suspects, patch.as_ref())?]
            }
            StoreJob::FlushPatches(volume) => {
                self.medium.make_durable()?;
                vec![StoreEvent::PatchesFlushed(volume)]
            }
            StoreJob::Backfill(volume, supply, bytes) => {
                let event = self.writer.backfill(
                    volume,
                    supply.as_ref(),
                    bytes.min(self.backfill_bytes),
                )?;
                if matches!(event, StoreEvent::Backfilled(_, Lack::Nothing, _)) {
                    self.medium.make_durable()?;
                }
                vec![event]
            }
            StoreJob::ReadPatch(volume, id, request) => {
                read_patch(&self.medium.urgent_snapshot(), volume, id, &request)
            }
            StoreJob::ReadOldBytes(volume, id, request) => {
                read_patch(&self.medium.snapshot(), volume, id, &request)
            }
            StoreJob::Fetch(fetch) => match self.reader().fetch(fetch.volume, &fetch.query) {
                Err(Damage::Unavailable(volume)) => {
                    let found = self.reader().fetch_cold(volume, &fetch.query);
                    vec![
                        StoreEvent::Deferred(volume),
                        StoreEvent::FetchedCold(fetch, Box::new(found)),
                    ]
                }
                found => vec![StoreEvent::Fetched(fetch, Box::new(found))],
            },
            StoreJob::Warm(volume, ranges) => {
                self.reader().warm(volume, &ranges)?;
                Vec::new()
            }
        })
    }
}
