//! The asynchronous interface to the map: an engine submits requests without waiting, and receives
//! events.
//!
//! Every request about an entry gets exactly one answer within [`REQUEST_TIMEOUT`], even if the backend hangs.
//! Requests run [in batches or concurrently](queue), because all the volumes of a dead node are claimed
//! together. While the map is down, a request is retried until its time is up, so an engine that asks
//! again at once after a failure does not spin.

mod ages;
mod queue;
mod watcher;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use emberfs_replication::JournalAge;
use emberfs_types::{MapEvent, MapRequest, Member, NodeId, Placement, VolumeId, WatermarkQuery};
use tracing::warn;

use crate::watermark::WatermarkWriter;
use crate::{Batch, Error, KnownEntries, Map, Swap};
use queue::{Queue, Queued, RequestId};

/// How long a request may take before it is answered with [`MapEvent::Failed`].
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// They are started as they are needed. Batches need only a few.
const WORKERS_MAX: usize = 16;
/// Further requests fail at once.
const MAX_PENDING: usize = 1 << 16;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How long after the beginning of a stop the node may still wait for its last watermark.
const STOP_TIMEOUT: Duration = Duration::from_millis(500);

/// How long a new daemon waits for its first listing. Calls wait too, and its kept sessions run out.
const LISTING_WAIT: Duration = Duration::from_millis(500);

/// When the entries of all nodes were asked for, and what a later read has found.
type Reread = (emberfs_types::Instant, Vec<Member>);

/// Threads that serve one node's requests and follow the map for it. They end after it is dropped.
pub struct Service {
    started: Instant,
    shared: Arc<Shared>,
    events: mpsc::Receiver<MapEvent>,
    members: mpsc::Receiver<Vec<Member>>,
    rereads: mpsc::Receiver<Reread>,
    revocations: mpsc::Receiver<Vec<u8>>,
    /// Has the alarm thread read the map.
    warm_ups: mpsc::SyncSender<()>,
    probes: mpsc::SyncSender<()>,
    queries: mpsc::SyncSender<WatermarkQuery>,
    /// The last raising of the watermark, and until when to wait for it.
    stopping: Option<(mpsc::Receiver<()>, Instant)>,
}

/// A switch that has a service report every claim, even of volumes that are not its node's.
#[derive(Clone, Default)]
pub struct WatchScope(Arc<AtomicBool>);

impl WatchScope {
    /// Turns it on, for good. The whole map is then reported afresh.
    pub fn watch_all(&self) {
        self.0.store(true, Relaxed);
    }

    /// Whether it is on.
    pub fn is_watching_all(&self) -> bool {
        self.0.load(Relaxed)
    }
}

struct Shared {
    map: Arc<dyn Map>,
    node: NodeId,
    known: KnownEntries,
    watermark: Option<WatermarkWriter>,
    age: Option<Arc<JournalAge>>,
    scope: WatchScope,
    is_down: AtomicBool,
    is_superseded: AtomicBool,
    refuses_writes: AtomicBool,
    probes_answered: AtomicU64,
    requests: Mutex<Requests>,
    submitted: Condvar,
    first_pending: Condvar,
    events: mpsc::Sender<MapEvent>,
    members: mpsc::Sender<Vec<Member>>,
    rereads: mpsc::Sender<Reread>,
    revocations: mpsc::Sender<Vec<u8>>,
    wake: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct Requests {
    last_request_id: RequestId,
    /// Not yet taken by a worker.
    queue: Queue,
    /// Not yet answered. Whoever removes a request gives the answer.
    pending: BTreeMap<RequestId, (VolumeId, Instant)>,
    /// None is served until the whole map has been reported.
    open: bool,
    stopped: bool,
    /// How many workers there are, and how many of them are serving a batch.
    workers: usize,
    busy_workers: usize,
    /// A list of revocations that the map has, and the later one that is to replace it.
    write_back: Option<(Vec<u8>, Vec<u8>)>,
    /// When to withdraw the statement that this node has been given up, if the map has that.
    withdraw_at: Option<Instant>,
    /// When this server's tenure may be written again.
    rewrite_tenure_at: Option<Instant>,
    /// The argument of the last [`Service::reread_members`], until its read begins.
    reread_asked: Option<emberfs_types::Instant>,
}

impl Service {
    /// Starts the threads. Every placement arrives as [`MapEvent::Seen`] as soon as the map
    /// answers, and again as [`Map::watch`] says. `wake` is called after each event becomes ready.
    pub fn start(
        map: Arc<dyn Map>,
        node: NodeId,
        mut known: KnownEntries,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (sender, events) = mpsc::channel();
        let (member_sender, members) = mpsc::channel();
        let (reread_sender, rereads) = mpsc::channel();
        let (revocation_sender, revocations) = mpsc::channel();
        let journal = known.journal_check.take();
        let age = journal.as_ref().map(|it| Arc::clone(&it.age));
        let start_writer = |file| WatermarkWriter::start(Arc::clone(&map), node, file, journal);
        let watermark = known.watermark_file().map(start_writer).transpose()?;
        let shared = Arc::new(Shared {
            map,
            node,
            known,
            watermark,
            age,
            scope: WatchScope::default(),
            is_down: AtomicBool::new(false),
            is_superseded: AtomicBool::new(false),
            refuses_writes: AtomicBool::new(false),
            probes_answered: AtomicU64::new(0),
            requests: Mutex::default(),
            submitted: Condvar::new(),
            first_pending: Condvar::new(),
            events: sender,
            members: member_sender,
            rereads: reread_sender,
            revocations: revocation_sender,
            wake: Box::new(wake),
        });
        if shared.map.takes_batches() {
            shared.lock().queue.use_batches();
        }
        let (warm_ups, wanted) = mpsc::sync_channel(1);
        let (probes, asked) = mpsc::sync_channel(1);
        let (queries, inbox) = mpsc::sync_channel(ages::QUERIES_MAX);
        let service = Self {
            started: Instant::now(),
            shared,
            events,
            members,
            rereads,
            revocations,
            warm_ups,
            probes,
            queries,
            stopping: None,
        };
        service.spawn("map-watch", Shared::follow)?;
        service.spawn("map-alarm", move |shared| shared.watch_alarms(&wanted))?;
        service.spawn("map-probe", move |shared| shared.answer_probes(&asked))?;
        service.spawn("map-ages", move |shared| shared.answer_queries(&inbox))?;
        service.spawn("map-timer", Shared::expire)?;
        service.spawn("map-removals", Shared::save_removals)?;
        service.shared.add_worker(&mut service.shared.lock())?;
        Ok(service)
    }

    /// See [`Map::seal_keys`].
    pub fn seal_keys(&self) -> Vec<String> {
        self.shared.map.seal_keys()
    }

    /// See [`Map::reload_seal_keys`]. The watermark is raised, so that it has the new seal.
    pub fn reload_seal_keys(&self) -> Result<(), crate::Error> {
        self.shared.map.reload_seal_keys()?;
        let writer = self.shared.watermark.as_ref().filter(|_| self.has_listed());
        writer.inspect(|it| drop(it.raise(self.shared.known.member_count())));
        Ok(())
    }

    fn spawn(&self, name: &str, body: impl FnOnce(&Shared) + Send + 'static) -> io::Result<()> {
        let shared = Arc::clone(&self.shared);
        thread::Builder::new().name(name.into()).spawn(move || body(&shared)).map(drop)
    }

    /// The service's switch, for whoever may come to need every claim.
    pub fn scope(&self) -> WatchScope {
        self.shared.scope.clone()
    }

    /// Whether the watch has failed, and no other has been made since.
    pub fn is_down(&self) -> bool {
        self.shared.is_down.load(Relaxed)
    }

    /// Whether another server has taken over this node. No swap succeeds any more, and the node must stop.
    pub fn is_superseded(&self) -> bool {
        self.shared.is_superseded.load(Relaxed)
    }

    /// As [`JournalAge::is_behind`]. The daemon must then start again without its marks.
    pub fn is_journal_behind(&self) -> bool {
        self.shared.age.as_ref().is_some_and(|age| age.is_behind())
    }

    /// Whether the map is down, or too slow for the node's start to wait for it.
    pub fn is_down_or_late(&self) -> bool {
        self.is_down() || (self.started.elapsed() >= LISTING_WAIT && !self.shared.lock().open)
    }

    /// Whether the service follows the map, and has put back all that the node knew better.
    pub fn has_listed(&self) -> bool {
        self.shared.lock().open && !self.is_down()
    }

    /// Whether the map had raised an alarm at the last look, as etcd does when it is full.
    pub fn refuses_writes(&self) -> bool {
        self.shared.refuses_writes.load(Relaxed)
    }

    /// Raises the node's watermark, so that the restore of any snapshot from before now will be noticed.
    pub fn begin_stopping(&mut self) {
        let writer = self.shared.watermark.as_ref().filter(|_| self.has_listed());
        self.stopping = writer
            .map(|it| (it.raise(self.shared.known.member_count()), Instant::now() + STOP_TIMEOUT));
    }

    /// Waits briefly for what [`Self::begin_stopping`] has begun.
    pub fn finish_stopping(&mut self) {
        if let Some((done, until)) = self.stopping.take() {
            _ = done.recv_timeout(until.saturating_duration_since(Instant::now()));
        }
    }

    /// Claims may soon follow, so finds a member of etcd that answers, and connects to it. The one that answered last
    /// may have been lost with the primary. This does not wait, and may be called often.
    pub fn warm_up(&self) {
        _ = self.warm_ups.try_send(());
    }

    /// Soon reads the map, since a watch takes seconds to fail. Returns how many such reads have succeeded so far.
    pub fn probe(&self) -> u64 {
        let answered = self.shared.probes_answered.load(Relaxed);
        _ = self.probes.try_send(());
        answered
    }

    /// Hands in a request, without waiting.
    pub fn submit(&self, request: MapRequest) {
        if let MapRequest::Watermark(query) = request {
            return self.queries.try_send(query).unwrap_or_default();
        }
        let volume = request.volume();
        let mut requests = self.shared.lock();
        if requests.pending.len() >= MAX_PENDING {
            drop(requests);
            return self.shared.emit(MapEvent::Failed(volume));
        }
        requests.last_request_id += 1;
        let request_id = requests.last_request_id;
        if requests.pending.is_empty() {
            self.shared.first_pending.notify_one();
        }
        requests.pending.insert(request_id, (volume, Instant::now() + REQUEST_TIMEOUT));
        requests.queue.push(Queued { id: request_id, request, is_in_doubt: false });
        self.shared.submitted.notify_one();
    }

    /// Keeps a volume's entry as its copy here knows it, in case the map forgets.
    pub fn remember(&self, entry: Placement) {
        self.shared.known.keep_placement(entry);
    }

    /// Keeps the operator's order to remove a volume, in case the map forgets. Does not wait for the
    /// disk, and returns false until the order may be confirmed.
    pub fn remember_removal(
        &self,
        volume: VolumeId,
        path: Option<String>,
        nonce: Option<u64>,
    ) -> bool {
        self.shared.known.removals.keep_order(volume, path, nonce)
    }

    /// The nonce of the volume with this number that this node has had the order to remove.
    pub fn ordered_nonce(&self, volume: VolumeId) -> Option<u64> {
        self.shared.known.removals.ordered_nonce(volume)
    }

    /// Whether this node had the order to remove a volume while the map lacked it.
    pub fn was_removed_unlisted(&self, volume: VolumeId) -> bool {
        self.shared.known.removals.is_unlisted(volume)
    }

    /// Whether this node has ever had the order to remove a volume.
    pub fn has_removal_order(&self, volume: VolumeId) -> bool {
        self.shared.known.removals.has_order(volume)
    }

    /// Whether it has had the order to remove the volume that this entry shows in use. A volume with another
    /// path or nonce has only been given the same number.
    pub fn is_revival(&self, entry: &Placement) -> bool {
        self.shared.known.removals.is_revival(entry)
    }

    /// The next event, if one is ready. Takes no lock and makes no system call.
    pub fn try_recv(&self) -> Option<MapEvent> {
        self.events.try_recv().ok()
    }

    /// The entries of some nodes, if any are new or may have changed.
    pub fn try_recv_members(&self) -> Option<Vec<Member>> {
        self.members.try_recv().ok()
    }

    /// Soon reads the entries of all nodes, which a watch may bring late. A read that fails is not repeated.
    pub fn reread_members(&self, now: emberfs_types::Instant) {
        self.shared.lock().reread_asked = Some(now);
    }

    /// The argument of a [`Self::reread_members`], and the entries that it has found.
    pub fn try_recv_reread(&self) -> Option<Reread> {
        self.rereads.try_recv().ok()
    }

    /// The next value that the list of revoked certificates has taken in the map.
    pub fn try_recv_revocations(&self) -> Option<Vec<u8>> {
        self.revocations.try_recv().ok()
    }

    /// Soon replaces the map's list of revoked certificates, if it is still `stale`.
    pub fn restore_revocations(&self, stale: Vec<u8>, latest: Vec<u8>) {
        self.shared.lock().write_back = Some((stale, latest));
    }

    /// The node has a new certificate. `revokes` is as in [`Tenancy::unless_revoked`](crate::Tenancy::unless_revoked).
    pub fn change_certificate(&self, revokes: impl FnMut(&[u8]) -> bool + Send + 'static) {
        if let Some(tenancy) = &mut *crate::restore::lock(&self.shared.known.tenancy) {
            tenancy.change_certificate(Box::new(revokes));
        }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.shared.lock().stopped = true;
        self.shared.submitted.notify_all();
        self.shared.first_pending.notify_all();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Requests> {
        self.requests.lock().expect(UNPOISONED)
    }

    fn emit(&self, event: MapEvent) {
        if self.events.send(event).is_ok() {
            (self.wake)();
        }
    }

    fn add_worker(self: &Arc<Self>, requests: &mut Requests) -> io::Result<()> {
        let shared = Arc::clone(self);
        thread::Builder::new().name("map-request".into()).spawn(move || shared.serve())?;
        requests.workers += 1;
        Ok(())
    }

    fn serve(self: &Arc<Self>) {
        loop {
            let idle = |it: &mut Requests| !((it.open && it.queue.is_ready()) || it.stopped);
            let mut requests = self.submitted.wait_while(self.lock(), idle).expect(UNPOISONED);
            if requests.stopped {
                return;
            }
            let batch = requests.queue.take().expect("it is ready");
            requests.busy_workers += 1;
            if requests.busy_workers == requests.workers
                && requests.workers < WORKERS_MAX
                && let Err(error) = self.add_worker(&mut requests)
            {
                warn!("cannot start another thread for the map's requests: {error}");
            }
            drop(requests);
            // There may be work of the other kind.
            self.submitted.notify_one();
            self.serve_batch(batch);
            self.lock().busy_workers -= 1;
        }
    }

    /// Makes one attempt. The requests that it leaves unanswered go back into the queue after a pause.
    fn serve_batch(&self, mut batch: Vec<Queued>) {
        let (kind, attempt) = (batch[0].request.clone(), self.attempt(&batch));
        let backoff = self.lock().queue.back_off(&batch, attempt.is_err());
        match attempt {
            Ok(outcomes) => {
                let mut outcomes = outcomes.into_iter();
                batch.retain(|it| {
                    !outcomes.next().is_some_and(|outcome| self.conclude(it, outcome))
                });
            }
            Err(error) if batch.iter().any(|it| !it.is_in_doubt) => warn!("{error}"),
            Err(_) => {}
        }
        // A map that is down holds up the next batch too. One bad entry does not.
        thread::sleep(backoff);
        self.lock().queue.end(&kind);
        if backoff.is_zero() && !batch.is_empty() {
            self.submitted.notify_one();
            thread::sleep(RETRY_PAUSE);
        }
        let mut requests = self.lock();
        for queued in batch {
            if requests.pending.contains_key(&queued.id) {
                requests.queue.push(Queued { is_in_doubt: true, ..queued });
            }
        }
    }

    /// Gives a request its answer, if the outcome is one. Returns whether it was.
    fn conclude(&self, queued: &Queued, outcome: Result<MapEvent, Error>) -> bool {
        match outcome {
            Ok(event) => {
                // The watch may bring this entry only after the next batch has left.
                if let MapEvent::Swapped(entry) | MapEvent::Read(entry) = &event {
                    self.lock().queue.note_entry(entry);
                }
                if { self.lock().pending.remove(&queued.id) }.is_some() {
                    self.emit(event);
                }
                return true;
            }
            // Its entry has been deleted, or replaced by a forged one.
            Err(Error::NoVolume(volume)) if self.known.put_back(&*self.map, volume) => {}
            Err(error) if !queued.is_in_doubt => {
                warn!(volume = %queued.request.volume(), "{error}");
            }
            Err(_) => {}
        }
        false
    }

    fn attempt(&self, batch: &[Queued]) -> Batch<MapEvent> {
        let swaps = batch.iter().filter_map(|it| match &it.request {
            MapRequest::Swap { old, new } => Some((&**old, &**new)),
            MapRequest::Read(_) | MapRequest::Watermark(_) => None,
        });
        let swaps: Vec<_> = swaps.collect();
        if swaps.is_empty() {
            let volumes: Vec<_> = batch.iter().map(|it| it.request.volume()).collect();
            let found = self.map.read_each(&volumes)?.into_iter().zip(volumes);
            return Ok(found
                .map(|(it, of)| it?.map(MapEvent::Read).ok_or(Error::NoVolume(of)))
                .collect());
        }
        let outcomes = self.map.swap_each(&swaps)?.into_iter().zip(swaps).zip(batch);
        let events = outcomes.map(|((outcome, (_, new)), Queued { is_in_doubt, .. })| {
            outcome.map(|swap| match swap {
                Swap::Won => MapEvent::Swapped(new.clone()),
                // It may have lost to its own earlier attempt.
                Swap::Lost(found) if *is_in_doubt && found == *new => MapEvent::Swapped(found),
                Swap::Lost(_) if *is_in_doubt => MapEvent::Failed(new.volume),
                Swap::Lost(found) => MapEvent::Read(found),
            })
        });
        Ok(events.collect())
    }

    fn expire(&self) {
        let mut requests = self.lock();
        while !requests.stopped {
            let Some((&request_id, &(volume, deadline))) = requests.pending.first_key_value()
            else {
                requests = self.first_pending.wait(requests).expect(UNPOISONED);
                continue;
            };
            if let Some(left) = deadline.checked_duration_since(Instant::now()) {
                requests = self.first_pending.wait_timeout(requests, left).expect(UNPOISONED).0;
                continue;
            }
            requests.pending.remove(&request_id);
            requests.queue.remove(request_id);
            drop(requests);
            self.emit(MapEvent::Failed(volume));
            requests = self.lock();
        }
    }

    /// A healthy cluster writes nothing to the map, so only a takeover would find that it cannot.
    fn watch_alarms(&self, warm_ups: &mpsc::Receiver<()>) {
        const LOOK_EVERY: Duration = Duration::from_secs(10);
        const WARM_FOR: Duration = Duration::from_secs(3);
        let mut look_at = Instant::now() + LOOK_EVERY;
        loop {
            let wanted = warm_ups.recv_timeout(look_at.saturating_duration_since(Instant::now()));
            if self.lock().stopped {
                return;
            }
            if wanted.is_ok() {
                // Any small read will do.
                _ = self.map.revocations();
                thread::sleep(WARM_FOR);
                _ = warm_ups.try_recv();
            }
            if Instant::now() < look_at {
                continue;
            }
            look_at = Instant::now() + LOOK_EVERY;
            let Ok(alarm) = self.map.alarm() else { continue };
            let had_alarm = self.refuses_writes.swap(alarm.is_some(), Relaxed);
            if let Some(alarm) = alarm.filter(|_| !had_alarm) {
                warn!("the map refuses writes, so no primary can be replaced: {alarm}");
            }
        }
    }

    fn answer_probes(&self, asked: &mpsc::Receiver<()>) {
        for () in asked {
            if self.map.ping().is_ok() {
                self.probes_answered.fetch_add(1, Relaxed);
            }
        }
    }

    fn save_removals(&self) {
        const RETRY_AFTER: Duration = Duration::from_secs(5);
        while !self.lock().stopped {
            self.known.removals.save(RETRY_AFTER);
        }
    }
}

const UNPOISONED: &str = "nothing panics while it holds the requests";
