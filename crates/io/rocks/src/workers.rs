//! The threads that take jobs from a queue. Each ends when its queue is closed and empty.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use emberfs_host::{BulkWork, give_way, on_bulk_processors};
use emberfs_store::{Exports, Fault, INLINE_MAX, Medium, read_patch};
use emberfs_types::{
    Block, Damage, ExportId, Fetch, Index, Lack, Patch, Record, StoreEvent, StoreJob, Supply,
    VolumeId, Wanted,
};

use crate::cold::WaitingImports;
use crate::scrubs::PendingScrubs;
use crate::service::Shared;
use crate::turns::Turns;
use crate::{Reader, ScrubRequest, Snapshot, lock};

/// How often a job that waits for room is tried again.
const RETRY: Duration = Duration::from_millis(100);

/// How soon a change to the limit on digestion is noticed.
const LIMIT_STEP: Duration = Duration::from_millis(20);

/// How soon a chunk is imported once what it waits for has been read.
const IMPORT_POLL: Duration = Duration::from_millis(5);

/// How often a chunk pauses for room that is being reclaimed.
const IMPORT_PAUSES_MAX: usize = 3;

pub enum DigestJob {
    Store(StoreJob),
    Scrub(ScrubRequest),
}

pub enum ExportJob {
    Begin(ExportId, Snapshot, VolumeId, Wanted),
    Seed(ExportId, Vec<u64>),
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
    let mut cold_exports = BTreeMap::<ExportId, Sender<ExportJob>>::new();
    let mut run = |job, scrub: &mut PendingScrubs, imports: &mut WaitingImports| {
        match job {
            StoreJob::Digest(volume, records) => fold(shared, scrub, volume, &records, None)?,
            StoreJob::DigestAhead(volume, records, behind) => {
                fold(shared, scrub, volume, &records, Some(behind))?;
            }
            StoreJob::Import(volume, chunk) => imports.push(volume, chunk),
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
            StoreJob::Repair(volume, blocks, it) => repair(shared, volume, &blocks, it.as_ref())?,
            StoreJob::Backfill(volume, supply, bytes) => {
                backfill(shared, volume, supply.as_ref(), bytes, once_durable)?;
            }
            StoreJob::FlushPatches(volume) => {
                forward(once_durable, StoreEvent::PatchesFlushed(volume))?;
            }
            StoreJob::ReadPatch(volume, id, request) => {
                let snapshot = shared.medium.urgent_snapshot();
                match shared.cold.lanes.of_copy(shared, volume) {
                    Some(lane) => lane.read(move |it| patch(it, &snapshot, volume, id, &request)),
                    None => forward(exports, ExportJob::Patch(snapshot, volume, id, request))?,
                }
            }
            StoreJob::ReadOldBytes(volume, id, it) => old_bytes(shared, volume, id, it, exports)?,
            StoreJob::Checkpoint => {
                forward(once_durable, StoreEvent::Checkpointed(lock(&shared.writer).digested()))?;
            }
            StoreJob::BeginExport(id, volume, wanted) => {
                let begin = ExportJob::Begin(id, shared.medium.snapshot(), volume, wanted);
                let lane = shared.cold.lanes.of_copy(shared, volume);
                cold_exports.extend(lane.map(|lane| (id, lane.exports)));
                forward(cold_exports.get(&id).unwrap_or(exports), begin)?;
            }
            StoreJob::SeedExport(id, known) => {
                forward(cold_exports.get(&id).unwrap_or(exports), ExportJob::Seed(id, known))?;
            }
            StoreJob::Export(id, bytes) => {
                forward(cold_exports.get(&id).unwrap_or(exports), ExportJob::Next(id, bytes))?;
            }
            StoreJob::EndExport(id) => {
                forward(cold_exports.remove(&id).as_ref().unwrap_or(exports), ExportJob::End(id))?;
            }
            StoreJob::Fetch(_) | StoreJob::Warm(..) => unreachable!("reads have their own queues"),
        }
        Ok(())
    };
    let (mut imports, mut turns) = (WaitingImports::default(), Turns::default());
    let mut turn = || {
        receive(jobs, &mut turns, if imports.is_empty() { Duration::MAX } else { IMPORT_POLL })?;
        let began = Instant::now();
        match turns.pop() {
            Some(DigestJob::Store(job)) => {
                import(shared, &mut imports, must_follow_imports(&job), once_durable)?;
                run(job, &mut scrub, &mut imports)?;
            }
            Some(DigestJob::Scrub(order)) => scrub.add(shared, order),
            None => {}
        }
        import(shared, &mut imports, None, once_durable)?;
        scrub.take_due_snapshots(shared);
        turns.extend(jobs.try_iter());
        turns.charge(began.elapsed());
        Ok::<_, Stopped>(())
    };
    while turn().is_ok() {}
}

/// Digests one batch.
fn fold(
    shared: &Shared,
    scrub: &mut PendingScrubs,
    volume: VolumeId,
    records: &[Record],
    behind: Option<Index>,
) -> Result<(), Stopped> {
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
    if let Some(prefix) = scrub.prefix(volume, records) {
        drop(digest(prefix)?);
        scrub.take_due_snapshots(shared);
    }
    let event = digest(records)?;
    let mut counters = lock(&shared.counters);
    counters.digested_records += records.len() as u64;
    counters.digested_bytes += sizes().sum::<u64>();
    drop(counters);
    shared.report(event.unwrap_or_else(StoreEvent::Damaged));
    Ok(())
}

/// Waits this long at most for a job, unless one is there already.
fn receive(jobs: &Receiver<DigestJob>, turns: &mut Turns, wait: Duration) -> Result<(), Stopped> {
    if turns.is_empty() {
        match jobs.recv_timeout(wait) {
            Ok(job) => turns.push(job),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Err(Stopped),
        }
    }
    Ok(())
}

/// The copy whose waiting chunks this job must not overtake.
fn must_follow_imports(job: &StoreJob) -> Option<VolumeId> {
    match *job {
        StoreJob::Digest(volume, _)
        | StoreJob::DigestAhead(volume, ..)
        | StoreJob::Unstage(volume)
        | StoreJob::Forfeit(volume)
        | StoreJob::Erase(volume, ..)
        | StoreJob::Backfill(volume, ..)
        | StoreJob::Repair(volume, ..) => Some(volume),
        _ => None,
    }
}

/// Imports the chunks that wait for no slow disk, and all those of an `urgent` copy.
fn import(
    shared: &Shared,
    imports: &mut WaitingImports,
    urgent: Option<VolumeId>,
    once_durable: &Sender<StoreEvent>,
) -> Result<(), Stopped> {
    while let Some((volume, chunk, own)) = imports.pop(shared, urgent) {
        let bytes = chunk.body.len() as u64;
        for _ in 0..IMPORT_PAUSES_MAX {
            let pause = lock(&shared.space_monitor).import_backpressure(bytes);
            _ = pause.is_zero() || shared.sleep(pause);
        }
        let import = || lock(&shared.writer).import_with(volume, &chunk, &own);
        let event = on_bulk_processors(|| with_room(shared, bytes, import))?;
        lock(&shared.counters).imported_bytes += bytes;
        match event.unwrap_or_else(StoreEvent::Damaged) {
            event @ StoreEvent::Imported(..) if chunk.last => forward(once_durable, event)?,
            event => shared.report(event),
        }
    }
    Ok(())
}

fn repair(
    shared: &Shared,
    volume: VolumeId,
    suspects: &[Block],
    patch: Option<&Patch>,
) -> Result<(), Stopped> {
    let bytes = patch.map_or(0, |patch| patch.body.len() as u64);
    let repair = || lock(&shared.writer).repair(volume, suspects, patch);
    let event = with_room(shared, bytes, repair)?.unwrap_or_else(StoreEvent::Damaged);
    lock(&shared.counters).imported_bytes += bytes;
    shared.report(event);
    Ok(())
}

/// Stores a thin copy's old bytes. It asks for no more while space is tight, since the copy must go on
/// confirming new ones. Ageing has begun by then.
fn backfill(
    shared: &Shared,
    volume: VolumeId,
    supply: Option<&Supply>,
    bytes: usize,
    once_durable: &Sender<StoreEvent>,
) -> Result<(), Stopped> {
    let stored = if let Some(Supply::Patch(it)) = supply { it.body.len() as u64 } else { 0 };
    let job = || lock(&shared.writer).backfill(volume, supply, bytes);
    let event = on_bulk_processors(|| with_room(shared, stored, job))?;
    lock(&shared.counters).imported_bytes += stored;
    let is_tight = lock(&shared.space_monitor).is_tight();
    match event.unwrap_or_else(StoreEvent::Damaged) {
        event @ StoreEvent::Backfilled(_, Lack::Nothing, _) => forward(once_durable, event)?,
        StoreEvent::Backfilled(_, Lack::Bytes(_), damaged) if is_tight => {
            shared.report(StoreEvent::Backfilled(volume, Lack::Room, damaged));
        }
        event => shared.report(event),
    }
    Ok(())
}

/// Has old bytes read for a thin copy, by the thread that exports this one.
fn old_bytes(
    shared: &Shared,
    volume: VolumeId,
    id: ExportId,
    request: Bytes,
    exports: &Sender<ExportJob>,
) -> Result<(), Stopped> {
    let lane = shared.cold.lanes.of_copy(shared, volume);
    let read = ExportJob::Patch(shared.medium.snapshot(), volume, id, request);
    forward(lane.as_ref().map_or(exports, |lane| &lane.exports), read)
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
                pins.insert(id, Arc::downgrade(&snapshot.hot().pin));
                exports.begin(id, snapshot, volume, wanted);
            }
            ExportJob::Next(id, bytes) => {
                let _work = BulkWork::begin();
                for event in exports.next(id, bytes) {
                    if let StoreEvent::Exported(_, chunk) = &event {
                        lock(&shared.counters).exported_bytes += chunk.body.len() as u64;
                    }
                    shared.report(event);
                }
            }
            ExportJob::Seed(id, known) => exports.seed(id, &known),
            ExportJob::End(id) => exports.end(id),
            ExportJob::Patch(snapshot, volume, id, request) => {
                patch(shared, &snapshot, volume, id, &request);
            }
        }
    }
}

fn patch(shared: &Shared, snapshot: &Snapshot, volume: VolumeId, id: ExportId, request: &[u8]) {
    for event in read_patch(snapshot, volume, id, request) {
        shared.report(event);
    }
}

/// Serves the fetches that an engine could not read from memory. Several threads share the queue,
/// and one at a time waits on it.
pub fn fetch(shared: &Shared, reader: &Reader, fetches: &Mutex<Receiver<Fetch>>) {
    for fetch in std::iter::from_fn(|| lock(fetches).recv().ok()) {
        match reader.fetch(fetch.volume, &fetch.query) {
            Err(Damage::Unavailable(_)) => defer(shared, reader, fetch),
            found => {
                lock(&shared.counters).damage_found += u64::from(found.is_err());
                shared.report(StoreEvent::Fetched(fetch, Box::new(found)));
            }
        }
    }
}

/// Passes a fetch to the threads of the slow disk that it needs.
fn defer(shared: &Shared, reader: &Reader, fetch: Fetch) {
    let end = |shared: &Shared, fetch, found| {
        let is_damage = !matches!(found, Ok(_) | Err(Damage::Unavailable(_)));
        lock(&shared.counters).damage_found += u64::from(is_damage);
        shared.report(StoreEvent::FetchedCold(fetch, Box::new(found)));
    };
    shared.report(StoreEvent::Deferred(fetch.volume));
    let pack = reader.first_pack(fetch.volume, &fetch.query).ok().flatten();
    if let Some(lane) = pack.and_then(|pack| shared.cold.lanes.of_pack(shared, pack)) {
        let (reader, queue) = (reader.clone(), Arc::clone(&lane.fetches));
        let number = lock(&queue).begin(&fetch);
        lane.read(move |shared| {
            let found = reader.fetch_cold(fetch.volume, &fetch.query);
            let reports = lock(&queue).end(number, found.is_ok());
            end(shared, fetch, found);
            for event in reports {
                shared.report(event);
            }
        });
    } else {
        // The disk is unavailable, or the bytes have just been overwritten.
        let found = reader.fetch(fetch.volume, &fetch.query);
        end(shared, fetch, found);
    }
}

/// Fills up to `room` bytes of the block cache with names and inodes, which are what a cold mailbox
/// needs. Until then each would be a fetch.
pub fn preload(shared: &Shared, reader: &Reader, mut room: usize) {
    let volumes = lock(&shared.writer).stored().into_keys();
    for volume in volumes {
        let go_on = |bytes| {
            give_way();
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
        let StoreJob::Warm(volume, ranges) = hint else { continue };
        let mut ranges = ranges.chunks(1).inspect(|_| give_way());
        if let Err(damage) = ranges.try_for_each(|range| reader.warm(volume, range)) {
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
