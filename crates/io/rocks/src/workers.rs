//! The threads that take jobs from a queue. Each ends when its queue is closed and empty.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use emberfs_store::{Exports, Fault, INLINE_MAX, Medium, read_patch};
use emberfs_types::{Damage, ExportId, Fetch, Record, StoreEvent, StoreJob, VolumeId, Wanted};

use crate::disk::Snapshot;
use crate::scrubs::PendingScrubs;
use crate::service::Shared;
use crate::{Reader, ScrubRequest, lock};

/// How often a job that waits for room is tried again.
const RETRY: Duration = Duration::from_millis(100);

/// How soon a change to the limit on digestion is noticed.
const LIMIT_STEP: Duration = Duration::from_millis(20);

pub enum DigestJob {
    Store(StoreJob),
    Scrub(ScrubRequest),
}

pub enum ExportJob {
    Begin(ExportId, Snapshot, VolumeId, Wanted),
    Next(ExportId, usize),
    End(ExportId),
    Patch(Snapshot, VolumeId, ExportId, Bytes),
}

/// The service is stopping, and a job could not be finished. Later ones must not be started.
struct Stopped;

/// Digests and imports, and hands the other jobs on in their turn.
pub fn digest(
    shared: &Shared,
    jobs: &Receiver<DigestJob>,
    once_durable: &Sender<StoreEvent>,
    exports: &Sender<ExportJob>,
    mut scrub: PendingScrubs,
) {
    let run = |job, scrub: &mut PendingScrubs| -> Result<(), Stopped> {
        let behind = match job {
            StoreJob::DigestAhead(.., behind) => Some(behind),
            _ => None,
        };
        match job {
            StoreJob::Digest(volume, records) | StoreJob::DigestAhead(volume, records, _) => {
                let sizes = || records.iter().map(|record| record.body.len() as u64);
                let blobs = sizes().filter(|&size| size > INLINE_MAX as u64).sum();
                hold_to_limit(shared, sizes().sum())?;
                let pause = lock(&shared.space_monitor).backpressure(blobs);
                // A service that is stopping finishes its jobs without pauses.
                _ = pause.is_zero() || shared.sleep(pause);
                let digest = |records: &[Record]| {
                    let digest = || lock(&shared.writer).digest_ahead(volume, records, behind);
                    with_room(shared, blobs, digest)
                };
                // The digest of the whole batch, below, skips these records, and reports any damage
                // that they hit.
                if let Some(prefix) = scrub.prefix(volume, &records) {
                    drop(digest(prefix)?);
                    scrub.take_due_snapshots(shared);
                }
                let event = digest(&records)?;
                let mut counters = lock(&shared.counters);
                counters.digested_records += records.len() as u64;
                counters.digested_bytes += sizes().sum::<u64>();
                drop(counters);
                shared.report(event.unwrap_or_else(StoreEvent::Damaged));
            }
            StoreJob::Import(volume, chunk) => {
                let bytes = chunk.body.len() as u64;
                let event =
                    with_room(shared, bytes, || lock(&shared.writer).import(volume, &chunk))?;
                lock(&shared.counters).imported_bytes += bytes;
                match event.unwrap_or_else(StoreEvent::Damaged) {
                    event @ StoreEvent::Imported(..) if chunk.last => forward(once_durable, event)?,
                    event => shared.report(event),
                }
            }
            StoreJob::Unstage(volume) => {
                let unstage = || lock(&shared.writer).unstage(volume);
                shared.report(with_room(shared, 0, unstage)?.unwrap_or_else(StoreEvent::Damaged));
            }
            StoreJob::Forfeit(volume) => {
                if let Err(damage) = with_room(shared, 0, || lock(&shared.writer).forfeit(volume))?
                {
                    shared.report(StoreEvent::Damaged(damage));
                }
            }
            StoreJob::Erase(volume, held, first) => {
                let erase = || lock(&shared.writer).erase(volume, held, first);
                shared.report(with_room(shared, 0, erase)?.unwrap_or_else(StoreEvent::Damaged));
            }
            StoreJob::Repair(volume, suspects, patch) => {
                let bytes = patch.as_ref().map_or(0, |patch| patch.body.len() as u64);
                let repair = || lock(&shared.writer).repair(volume, &suspects, patch.as_ref());
                let event = with_room(shared, bytes, repair)?.unwrap_or_else(StoreEvent::Damaged);
                lock(&shared.counters).imported_bytes += bytes;
                shared.report(event);
            }
            StoreJob::FlushPatches(volume) => {
                forward(once_durable, StoreEvent::PatchesFlushed(volume))?;
            }
            StoreJob::ReadPatch(volume, id, request) => {
                forward(exports, ExportJob::Patch(shared.disk.snapshot(), volume, id, request))?;
            }
            StoreJob::Checkpoint => {
                forward(once_durable, StoreEvent::Checkpointed(lock(&shared.writer).digested()))?;
            }
            StoreJob::BeginExport(id, volume, wanted) => {
                forward(exports, ExportJob::Begin(id, shared.disk.snapshot(), volume, wanted))?;
            }
            StoreJob::Export(id, bytes) => forward(exports, ExportJob::Next(id, bytes))?,
            StoreJob::EndExport(id) => forward(exports, ExportJob::End(id))?,
            StoreJob::Fetch(_) | StoreJob::Warm(..) => unreachable!("reads have their own queues"),
        }
        Ok(())
    };
    let (Ok(()) | Err(Stopped)) = jobs.iter().try_for_each(|job| {
        match job {
            DigestJob::Store(job) => run(job, &mut scrub)?,
            DigestJob::Scrub(order) => scrub.add(shared, order),
        }
        scrub.take_due_snapshots(shared);
        Ok(())
    });
}

/// Passes on events once everything before them is durable. Those that wait share one flush.
pub fn checkpoint(shared: &Shared, once_durable: &Receiver<StoreEvent>) {
    while let Ok(first) = once_durable.recv() {
        let waiting: Vec<_> = std::iter::once(first).chain(once_durable.try_iter()).collect();
        match with_room(shared, 0, || shared.disk.make_durable()) {
            Ok(Ok(())) => {
                lock(&shared.counters).checkpoints += 1;
                for event in waiting {
                    shared.report(event);
                }
            }
            Ok(Err(damage)) => shared.report(StoreEvent::Damaged(damage)),
            Err(Stopped) => return,
        }
    }
}

pub fn export(shared: &Shared, jobs: &Receiver<ExportJob>) {
    let mut exports = Exports::default();
    let mut pins = BTreeMap::<ExportId, Weak<_>>::new();
    loop {
        // Digestion may be waiting for this room, with the job that would end the export behind it.
        pins.retain(|&id, pin| {
            if shared.is_in_the_way(pin) {
                tracing::warn!("ending an export, because its snapshot is filling the disk");
                exports.end(id);
                shared.report(StoreEvent::ExportFailed(id));
            }
            pin.strong_count() > 0
        });
        let job = match jobs.recv_timeout(if pins.is_empty() { Duration::MAX } else { RETRY }) {
            Ok(job) => job,
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        match job {
            ExportJob::Begin(id, snapshot, volume, wanted) => {
                pins.insert(id, Arc::downgrade(&snapshot.pin));
                exports.begin(id, snapshot, volume, wanted);
            }
            ExportJob::Next(id, bytes) => {
                for event in exports.next(id, bytes) {
                    if let StoreEvent::Exported(_, chunk) = &event {
                        lock(&shared.counters).exported_bytes += chunk.body.len() as u64;
                    }
                    shared.report(event);
                }
            }
            ExportJob::End(id) => exports.end(id),
            ExportJob::Patch(snapshot, volume, id, request) => {
                for event in read_patch(&snapshot, volume, id, &request) {
                    shared.report(event);
                }
            }
        }
    }
}

/// Serves the fetches that an engine could not read from memory. Several threads share the queue,
/// and one at a time waits on it.
pub fn fetch(shared: &Shared, reader: &Reader, fetches: &Mutex<Receiver<Fetch>>) {
    for fetch in std::iter::from_fn(|| lock(fetches).recv().ok()) {
        let found = reader.fetch(fetch.volume, &fetch.query);
        lock(&shared.counters).damage_found += u64::from(found.is_err());
        shared.report(StoreEvent::Fetched(fetch, Box::new(found)));
    }
}

/// Fills up to `room` bytes of the block cache with names and inodes, which are what a cold mailbox
/// needs. Until then each would be a fetch.
pub fn preload(shared: &Shared, reader: &Reader, mut room: usize) {
    let volumes = lock(&shared.writer).stored().into_keys();
    for volume in volumes {
        let go_on = |bytes| {
            room = room.saturating_sub(bytes);
            room > 0 && shared.sleep(Duration::ZERO)
        };
        if let Err(damage) = reader.preload(volume, go_on) {
            return shared.report(StoreEvent::Damaged(damage));
        }
    }
}

pub fn warm(shared: &Shared, reader: &Reader, hints: &Receiver<StoreJob>) {
    for hint in hints {
        if let StoreJob::Warm(volume, ranges) = hint
            && let Err(damage) = reader.warm(volume, &ranges)
        {
            shared.report(StoreEvent::Damaged(damage));
        }
    }
}

fn forward<T>(queue: &Sender<T>, job: T) -> Result<(), Stopped> {
    queue.send(job).map_err(|_| Stopped)
}

/// Does a job that writes up to `contents` bytes to segments, waiting for room as long as it takes.
fn with_room<T>(
    shared: &Shared,
    contents: u64,
    mut job: impl FnMut() -> Result<T, Fault>,
) -> Result<Result<T, Damage>, Stopped> {
    loop {
        shared.refresh_space();
        if contents == 0 || lock(&shared.space_monitor).make_room(contents) {
            match job() {
                Ok(done) => return Ok(Ok(done)),
                Err(Fault::Damaged(damage)) => return Ok(Err(damage)),
                Err(Fault::Full) => lock(&shared.space_monitor).release_more(),
            }
        }
        lock(&shared.counters).waits_for_room += 1;
        shared.sleep(RETRY).then_some(()).ok_or(Stopped)?;
    }
}

/// Waits for as long as digesting `bytes` should take, if digestion is limited.
fn hold_to_limit(shared: &Shared, bytes: u64) -> Result<(), Stopped> {
    let started = Instant::now();
    loop {
        let due = match shared.digestion_limit.load(Relaxed) {
            0 => return Ok(()),
            rate => Duration::from_secs_f64(bytes as f64 / rate as f64),
        };
        let Some(left) = due.checked_sub(started.elapsed()) else { return Ok(()) };
        if !shared.sleep(left.min(LIMIT_STEP)) && shared.digestion_limit.load(Relaxed) != 0 {
            return Err(Stopped);
        }
    }
}
