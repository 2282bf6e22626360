//! The asynchronous interface to the shared area. A node submits jobs and receives events, and
//! neither call blocks.
//!
//! ```text
//!                  ┌─▶ checkpoint   waits for the disk
//! jobs ─┬─▶ digest ┼─▶ fsck         reads a snapshot
//!       │          └─▶ export       reads snapshots
//!       ├─▶ fetch                   several threads, for parked calls
//!       └─▶ warm                    in the background: writeback, maintenance, scrub
//! ```
//!
//! Jobs whose order matters [take turns](crate::turns) in the digest thread, which at once forwards any slow
//! work to another thread. The engines bound the queues: records by the journal's size, chunks by how many
//! they request, and fetches by the calls that they have parked. Work that needs a slow disk goes to
//! that disk's own threads.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Condvar, Mutex, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use emberfs_store::{Tiered, Writer};
use emberfs_types::{Damage, Fetch, SpaceLevel, StoreEvent, StoreJob, StoredCopy, VolumeId};
use serde::{Deserialize, Serialize};

use crate::cold::ColdState;
use crate::disk::INDEX;
use crate::expiry::{self, Expiry};
use crate::old_indexes::OldIndexes;
use crate::scrubs::{self, PendingScrubs, ScrubRequest, ScrubResult};
use crate::space::SpaceMonitor;
use crate::workers::DigestJob;
use crate::{
    Cold, Config, Disk, OpenError, Reader, Space, background_scrub, lock, maintenance, read_errors,
    rebuild, spare_manifest, stalls, workers,
};

/// How many reads the disk may be given at once.
const FETCHERS: usize = 16;

/// How many [`StoreJob::Warm`]s may wait. More are dropped, as they are only hints.
const WARM_QUEUE: usize = 64;

/// What a shared area has done since it was started, and how large it is. All sizes are in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Records digested.
    pub digested_records: u64,
    /// The size of those.
    pub digested_bytes: u64,
    /// Times that everything was made durable.
    pub checkpoints: u64,
    /// Chunks produced.
    pub exported_bytes: u64,
    /// Chunks applied.
    pub imported_bytes: u64,
    /// Read by the scrub.
    pub scrubbed_bytes: u64,
    /// Moved out of segments so that those could be deleted.
    pub relocated_bytes: u64,
    /// Read in order to do that, including the rows that were searched.
    pub cleaner_read_bytes: u64,
    /// Times that damage was met.
    pub damage_found: u64,
    /// Times that a job had to wait for room on the disk.
    pub waits_for_room: u64,
    /// Contents in segments.
    pub content_bytes: u64,
    /// Dead bytes in segments.
    pub garbage_bytes: u64,
    /// The index on the disk.
    pub index_bytes: u64,
    /// The index in memory.
    pub cache_bytes: u64,
}

/// A running shared area. Dropping it stops its threads, and loses what is not durable.
pub struct Service {
    shared: Arc<Shared>,
    queues: Option<Queues>,
    events: Mutex<Receiver<StoreEvent>>,
    findings: Mutex<Receiver<(u64, ScrubResult)>>,
    threads: Vec<JoinHandle<()>>,
    /// This thread outlasts the others, and ends when the sender is dropped.
    stall_guard: Option<(Sender<()>, JoinHandle<()>)>,
}

struct Queues {
    jobs: Sender<DigestJob>,
    fetches: Sender<Fetch>,
    hints: SyncSender<StoreJob>,
}

/// What the threads have in common.
pub struct Shared {
    pub disk: Disk,
    /// The same, with the packs.
    pub medium: Tiered<Disk>,
    pub cold: ColdState,
    pub expiry: Expiry,
    pub writer: Mutex<Writer<Tiered<Disk>>>,
    pub space_monitor: Mutex<SpaceMonitor>,
    pub counters: Mutex<Counters>,
    /// Bytes a second, or zero for no limit.
    pub digestion_limit: AtomicU64,
    /// The space monitor's last reading. It has a lock of its own, which is never held across a system call.
    space: Mutex<Space>,
    /// The free space from which an index that takes no write may be opened again.
    reopen_at: u64,
    wants_reopening: AtomicBool,
    pretends_full: AtomicBool,
    events: Sender<StoreEvent>,
    findings: Sender<(u64, ScrubResult)>,
    wake: Box<dyn Fn() + Send + Sync>,
    stopping: (Mutex<bool>, Condvar),
    panicked: AtomicBool,
}

impl Service {
    /// Opens or creates the shared area in `dir`, and says what it holds. `wake` is called, from
    /// any thread, whenever there is something new for [`Self::try_recv`].
    pub fn start(
        dir: &Path,
        config: Config,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Result<(Reader, Self, BTreeMap<VolumeId, StoredCopy>), OpenError> {
        fs::create_dir_all(dir)?;
        crate::sync_parent(dir)?;
        let mut space_monitor = SpaceMonitor::new(dir, &config)?;
        // Opening needs a little room too.
        space_monitor.refresh();
        rebuild::keep_replaced_index(dir)?;
        let index = dir.join(INDEX);
        match spare_manifest::restore(&index) {
            Ok(()) => {}
            Err(error @ OpenError::Unreadable) => return Err(error),
            Err(error) => tracing::warn!(%error, "cannot restore the manifest of the index"),
        }
        let sizes = space_monitor.sizes;
        let open = || {
            let disk = Disk::open(dir, INDEX, &config, sizes)?;
            let medium = Tiered::open(disk.clone()).map_err(emberfs_store::OpenError::from)?;
            Ok::<_, OpenError>((Writer::open(medium.clone())?, medium, disk))
        };
        let (mut writer, medium, disk) = match (!rebuild::is_rebuild_requested(dir)).then(open) {
            None | Some(Err(OpenError::Damaged(_))) => {
                // The index is copied, and the disk may be full.
                space_monitor.release_all();
                rebuild::rebuild(dir, &config, sizes)?;
                read_errors::confirm(&index, open)?
            }
            Some(opened) => opened?,
        };
        writer.set_change_log_bytes(sizes.change_logs);
        let old_indexes = OldIndexes::find(dir, &disk, &medium, sizes)?;
        disk.tidy()?;
        disk.refresh_spares();
        let (reader, stored) = (writer.reader(), writer.stored());

        let (events, received) = mpsc::channel();
        let (found, findings) = mpsc::channel();
        // With more than this, the disk has lacked inodes, or met a quota.
        let (free, ballast) = (space_monitor.free(), sizes.ballast);
        let reopen_at =
            ballast / 2 + if disk.is_read_only() && free < 2 * ballast { free } else { 0 };
        let shared = Arc::new(Shared {
            disk,
            medium,
            cold: ColdState::new(&config),
            expiry: Expiry::open(dir, config.journal.clone()),
            writer: Mutex::new(writer),
            space_monitor: Mutex::new(space_monitor),
            counters: Mutex::default(),
            digestion_limit: AtomicU64::new(0),
            space: Mutex::default(),
            reopen_at,
            wants_reopening: AtomicBool::new(false),
            pretends_full: AtomicBool::new(false),
            events,
            findings: found,
            wake: Box::new(wake),
            stopping: Default::default(),
            panicked: AtomicBool::new(false),
        });
        shared.refresh_space();
        let (events, findings) = (Mutex::new(received), Mutex::new(findings));
        let (running, others) = mpsc::channel();
        let guard = shared.spawn("stalls", 0, move |it| stalls::prevent(it, &others))?;
        let (threads, stall_guard) = (Vec::new(), Some((running, guard)));
        let mut service = Self { shared, queues: None, events, findings, threads, stall_guard };
        service.cold().start(&config.shelves)?;
        service.spawn_all(config, reader.clone())?;
        service.spawn("old-indexes", 10, |it| old_indexes.run(it))?;
        Ok((reader, service, stored))
    }

    fn spawn_all(&mut self, config: Config, reader: Reader) -> io::Result<()> {
        let (jobs, digests) = mpsc::channel();
        let (hints, warms) = mpsc::sync_channel(WARM_QUEUE);
        let (to_checkpoint, checkpoints) = mpsc::channel();
        let (to_export, exports) = mpsc::channel();
        let (to_scrub, snapshots) = mpsc::channel();
        let (fetches, wanted) = mpsc::channel();
        self.queues = Some(Queues { jobs, fetches, hints });
        let wanted = Arc::new(Mutex::new(wanted));
        for _ in 0..FETCHERS {
            let (reader, wanted) = (reader.clone(), Arc::clone(&wanted));
            self.spawn("fetch", 0, move |it| workers::fetch(it, &reader, &wanted))?;
        }
        self.spawn("digest", 5, move |it| {
            workers::digest(it, &digests, &to_checkpoint, &to_export, PendingScrubs::new(to_scrub));
        })?;
        self.spawn("checkpoint", 0, move |it| workers::checkpoint(it, &checkpoints))?;
        self.spawn("writeback", 0, |it| it.disk.segments().writeback.run())?;
        self.spawn("export", 5, move |it| {
            emberfs_host::keep_to_bulk_processors();
            workers::export(it, &exports);
        })?;
        self.spawn("fsck", 10, move |it| scrubs::read(it, &snapshots))?;
        let preload = config.cache_bytes / 2;
        self.spawn("warm", 10, move |it| {
            workers::preload(it, &reader, preload);
            workers::warm(it, &reader, &warms);
        })?;
        self.spawn("maintenance", 10, maintenance::clean)?;
        self.spawn("expiry", 10, expiry::run)?;
        self.spawn("scrub", 10, move |it| background_scrub::run(it, &config))
    }

    fn spawn(
        &mut self,
        name: &str,
        nice: i32,
        work: impl FnOnce(&Shared) + Send + 'static,
    ) -> io::Result<()> {
        self.threads.push(self.shared.spawn(name, nice, work)?);
        Ok(())
    }

    /// Queues a job.
    pub fn submit(&self, job: StoreJob) {
        let Queues { jobs, fetches, hints } = self.queues.as_ref().expect("the service is running");
        // A queue is closed only if its thread has panicked, which `try_recv` passes on.
        match job {
            StoreJob::Fetch(fetch) => drop(fetches.send(fetch)),
            StoreJob::Warm(..) => drop(hints.try_send(job)),
            StoreJob::Import(volume, _) | StoreJob::Forfeit(volume) => {
                self.shared.cold.seeds.submit(volume, job, jobs);
            }
            _ => drop(jobs.send(DigestJob::Store(job))),
        }
    }

    /// Says whether the journal is filling up. Checkpoints then leave no pauses for its flushes.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.shared.disk.segments().writeback.set_urgent(is_urgent);
    }

    /// Queues a scrub behind the jobs that have been submitted. It cancels any other of its volume.
    pub fn scrub(&self, order: ScrubRequest) {
        let Queues { jobs, .. } = self.queues.as_ref().expect("the service is running");
        drop(jobs.send(DigestJob::Scrub(order)));
    }

    /// The next news of a scrub, with its id.
    pub fn try_recv_scrub_result(&self) -> Option<(u64, ScrubResult)> {
        lock(&self.findings).try_recv().ok()
    }

    /// The next event, if there is one. Panics if one of the threads has.
    pub fn try_recv(&self) -> Option<StoreEvent> {
        assert!(!self.shared.panicked.load(Relaxed), "a thread of the shared area has panicked");
        lock(&self.events).try_recv().ok()
    }

    /// How full the disk was a moment ago.
    pub fn space(&self) -> Space {
        self.shared.space()
    }

    /// Whether the index takes no write, because it had no room at all, met a quota or found no descriptor, and
    /// that has passed. It changes nothing until it has been stopped and started again.
    pub fn wants_reopening(&self) -> bool {
        self.shared.wants_reopening.load(Relaxed)
    }

    /// A handle through which other threads can take snapshots.
    pub fn snapshots(&self) -> crate::Snapshots {
        crate::Snapshots::new(Arc::clone(&self.shared))
    }

    /// A handle on the slow disks.
    pub fn cold(&self) -> Cold {
        Cold::new(Arc::clone(&self.shared))
    }

    /// Has the contents whose deletion has been digested removed from the store's files, within 28 days.
    /// The request is durable when this returns.
    pub fn expire_deleted(&self) -> io::Result<()> {
        self.shared.expiry.request()
    }

    /// No segment, table, pack or journal still has contents whose deletion was digested before this time.
    pub fn expired_before(&self) -> Option<SystemTime> {
        expiry::expired_before(&self.shared)
    }

    /// Figures for the operator.
    pub fn counters(&self) -> Counters {
        *lock(&self.shared.counters)
    }

    /// Holds digestion to so many bytes a second, or lets it go. For fault tests.
    pub fn limit_digestion(&self, bytes_per_second: Option<u64>) {
        self.shared.digestion_limit.store(bytes_per_second.map_or(0, |rate| rate.max(1)), Relaxed);
    }

    /// Behaves as if the disk had no free space, or stops doing so. For fault tests.
    pub fn pretend_full(&self, is_full: bool) {
        self.shared.pretends_full.store(is_full, Relaxed);
    }

    /// Finishes the jobs that are queued and makes them durable, if there is room, and then stops.
    pub fn shutdown(self) {
        self.limit_digestion(None);
        self.submit(StoreJob::Checkpoint);
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        // Each queue's thread ends when it has run dry, and closes the queues that it feeds.
        self.queues = None;
        *lock(&self.shared.stopping.0) = true;
        self.shared.stopping.1.notify_all();
        self.shared.disk.segments().writeback.stop();
        for thread in self.threads.drain(..).chain(self.shared.cold.lanes.close()) {
            // A panic has been reported already.
            drop(thread.join());
        }
        if let Some((running, thread)) = self.stall_guard.take() {
            drop(running);
            drop(thread.join());
        }
    }
}

impl Shared {
    pub fn spawn(
        self: &Arc<Self>,
        name: &str,
        nice: i32,
        work: impl FnOnce(&Self) + Send + 'static,
    ) -> io::Result<JoinHandle<()>> {
        let guard = PanicGuard(Arc::clone(self));
        thread::Builder::new().name(name.into()).spawn(move || {
            emberfs_host::lower_priority(nice);
            work(&guard.0);
            drop(guard);
        })
    }

    pub fn report(&self, event: StoreEvent) {
        match event {
            StoreEvent::Damaged(Damage::Unavailable(_)) => return,
            StoreEvent::Damaged(_) => lock(&self.counters).damage_found += 1,
            _ => {}
        }
        if self.events.send(event).is_ok() {
            (self.wake)();
        }
    }

    pub fn report_scrub_result(&self, id: u64, finding: ScrubResult) {
        if self.findings.send((id, finding)).is_ok() {
            (self.wake)();
        }
    }

    /// The space monitor's last reading.
    pub fn space(&self) -> Space {
        *lock(&self.space)
    }

    /// Measures the disk, and reports when its space reaches another level.
    pub fn refresh_space(&self) -> Space {
        // Held throughout, so that reports come in the order of the readings.
        let mut space_monitor = lock(&self.space_monitor);
        space_monitor.pretend_full(self.pretends_full.load(Relaxed));
        let mut space = space_monitor.refresh();
        if self.disk.is_read_only() {
            space = Space { available: 0, low: true, level: SpaceLevel::Full, ..space };
            if !self.wants_reopening.load(Relaxed) && space_monitor.free() >= self.reopen_at {
                self.wants_reopening.store(space_monitor.takes_new_file(), Relaxed);
            }
        }
        let level = space.level;
        if std::mem::replace(&mut *lock(&self.space), space).level != level {
            tracing::warn!(?level, free = space_monitor.free(), "space on the disk has changed");
            self.report(StoreEvent::Space(level));
        }
        space
    }

    /// Whether a snapshot must be given up, because the disk is about to be full, and the snapshot
    /// keeps a segment that could otherwise be deleted.
    pub fn is_in_the_way(&self, snapshot: &Weak<AtomicU64>) -> bool {
        let is_nearly_full = lock(&self.space_monitor).is_nearly_full();
        is_nearly_full && self.disk.segments().is_held_up_by(snapshot)
    }

    /// Sleeps, and says whether to go on afterwards. Stopping the service ends the sleep.
    #[must_use]
    pub fn sleep(&self, span: Duration) -> bool {
        let (stopping, changed) = &self.stopping;
        let woken = changed.wait_timeout_while(lock(stopping), span, |stopping| !*stopping);
        woken.is_ok_and(|(stopping, _)| !*stopping)
    }
}

/// Makes sure that a thread does not die unnoticed.
struct PanicGuard(Arc<Shared>);

impl Drop for PanicGuard {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.panicked.store(true, Relaxed);
            (self.0.wake)();
        }
    }
}
