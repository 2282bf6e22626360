//! The daemon's threads, and the components that they run.
//!
//! ```text
//!  /dev/fuse, exits, store events ─▶ dispatcher ─┐
//!  admin socket, map, signals ─▶ coordinator ────┤ mailboxes
//!                                                ▼
//!                       process logs, peers ─▶ shards: each an engine, with its links and library server
//! ```
//!
//! A [`shard`] holds all per-volume state, and the whole path of a commit. Per-node work is in the
//! [`dispatcher`] if calls wait for it, and otherwise in the [`coordinator`]. The engine threads
//! ([`worker`]) run the dispatcher and the shards, and block only to wait for input. The load
//! decides how many of them run ([`balance`]). The coordinator has its own thread, and may block.

mod balance;
mod completion;
mod coordinator;
mod dispatcher;
mod flusher;
mod mailbox;
mod map_contact;
mod mount;
mod pace;
mod polling;
mod readiness;
mod shard;
mod shard_pool;
mod watches;
mod wire;
mod worker;

use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use emberfs_admin::{Config, Polling};
use emberfs_engine::NodeState;
use emberfs_fuse::Session;
use emberfs_journal::{FileJournal, MappedRecoveryTable};
use emberfs_net::{ClusterVersion, Tls};
use emberfs_shm::now;
use emberfs_types::planted::{Bug, is_planted, plant};
use emberfs_types::{Instant, ShardId};
use tracing::{Span, info};

use crate::absence::Absence;
use crate::moves::MoveFeed;
use crate::process::StopSignals;
use crate::{Error, inheritance, restart};
use balance::Balancer;
use completion::Completions;
use coordinator::{About, Coordinator};
use dispatcher::Dispatcher;
use flusher::Flusher;
pub use mailbox::{Inboxes, Mailboxes};
use mount::Mount;
use readiness::PollSet;
use shard::Shard;
use shard_pool::ShardPool;
use worker::{Order, Resident, Worker};

pub type Engine = emberfs_engine::Engine<FileJournal, emberfs_rocks::Reader, MappedRecoveryTable>;

/// The components from which a [`Core`] is assembled.
pub struct Parts {
    /// One for each shard, in order.
    pub engines: Vec<Engine>,
    pub journal: FileJournal,
    pub node_state: NodeState,
    pub store: emberfs_rocks::Service,
    pub slow_disks: crate::slow_disks::SlowDisks,
    pub map: emberfs_map::Service,
    pub move_feed: MoveFeed,
    pub http: crate::http::Listening,
    pub tls: Option<Tls>,
    pub version: ClusterVersion,
    pub mailboxes: Mailboxes,
    pub inboxes: Inboxes,
    pub signals: StopSignals,
    pub started: Instant,
    pub absence: Option<Absence>,
    pub pauses: Option<emberfs_host::PauseCount>,
}

/// The state that the engine threads and the coordinator share.
struct Common {
    mailboxes: Mailboxes,
    mount: Mount,
    watches: Arc<emberfs_fuse::Watches>,
    notifier: emberfs_fuse::Notifier,
    store: emberfs_rocks::Service,
    completions: Completions,
    pace: pace::SharedPace,
    version: ClusterVersion,
    library: Arc<emberfs_shm_server::NodeWide>,
    node_state: NodeState,
    /// What each shard that has stopped for good would hand on to the next daemon.
    kept_sessions: std::sync::Mutex<Vec<Option<Vec<emberfs_engine::KeptSession>>>>,
    runtime_dir: PathBuf,
    /// Set once the index cannot be read. The daemon then stops, and the next one rebuilds it.
    is_store_damaged: AtomicBool,
    map_contact: map_contact::MapContact,
    /// Set if the daemon does without the node's copies.
    absence: Option<Absence>,
}

impl Common {
    fn has_copies_back(&self) -> bool {
        self.absence.as_ref().is_some_and(Absence::is_over)
    }

    /// Records how long calls have waited, for the next daemon. This one has left some calls
    /// unserved since `stopped`, if it is stopping.
    fn record_wait(&self, stopped: Option<Instant>) {
        let since = self.node_state.waiting_since(now()).into_iter().chain(stopped).min();
        restart::record_wait(&self.runtime_dir, since);
    }
}

/// A daemon that is ready to serve.
pub struct Core {
    common: Arc<Common>,
    polling: Polling,
    flusher: Option<Flusher>,
    pool: Arc<ShardPool<Shard>>,
    workers: Vec<Worker>,
    coordinator: Coordinator,
}

impl Core {
    pub fn new(
        config: &Config,
        file: PathBuf,
        session: Session,
        parts: Parts,
    ) -> Result<Self, Error> {
        let Parts { mailboxes, inboxes, store, started, node_state, .. } = parts;
        let (watches, notifier) =
            watches::start(&session, &config.mount, &config.runtime_dir(), &mailboxes)?;
        let mount = Mount::new(session, &config.runtime_dir())?;
        for open in emberfs_fuse::RefusedOpen::take_all(&config.runtime_dir()) {
            let is_lost = move |handle| open.has_lost(handle);
            mount.session().page_cache().undo_open(open.id, is_lost);
            for shard in ShardId::all() {
                mailboxes
                    .tell(shard, move |it: &mut Shard| it.engine().undo_open(open.id, is_lost));
            }
        }
        let completions = Completions::start(polling::completion_threads(config.polling))?;
        let (keeper, version) = (Some(inheritance::log_keeper()?), parts.version.clone());
        let library =
            emberfs_shm_server::NodeWide::new(keeper, mount.shared_processes(), move || {
                version.get()
            })?
            .detecting(parts.pauses);
        let common = Arc::new(Common {
            mailboxes,
            mount,
            watches,
            notifier,
            store,
            completions,
            pace: pace::SharedPace::default(),
            version: parts.version,
            library: library.into(),
            node_state,
            kept_sessions: std::sync::Mutex::default(),
            runtime_dir: config.runtime_dir(),
            is_store_damaged: AtomicBool::new(false),
            map_contact: map_contact::MapContact::default(),
            absence: parts.absence,
        });
        let (mut shards, unadopted) = (Vec::new(), PollSet::new()?);
        for ((id, engine), inbox) in ShardId::all().zip(parts.engines).zip(inboxes.shards) {
            let shard =
                Shard::new(id, config, &common, inbox, engine, parts.tls.clone(), &unadopted)?;
            common.mailboxes.worker(0).post(Order::Adopt(Resident::new(id)));
            shards.push(shard);
        }
        let pool = Arc::new(ShardPool::new(shards, config.engine_threads()));
        let mut dispatcher = Some(Dispatcher::new(&common)?);
        let workers = Balancer::for_threads(config.engine_threads()).zip(inboxes.workers);
        let workers = workers
            .map(|(balancer, inbox)| {
                Worker::new(&common, &pool, inbox, balancer, dispatcher.take())
            })
            .collect::<Result<_, _>>()?;
        let about = About { config: config.clone(), file, started, http: parts.http };
        let (map, inbox) = ((parts.map, parts.move_feed), inboxes.coordinator);
        let coordinator = Coordinator::new(
            about,
            &common,
            inbox,
            map,
            parts.slow_disks,
            parts.signals,
            parts.tls,
        )?;
        polling::prioritize(parts.journal.flusher_id());
        // Otherwise the flusher polls on a processor of its own, or nothing polls, or it has no work.
        let shares_processor = config.polling == Polling::Auto && !parts.journal.is_volatile();
        let flusher = shares_processor.then(|| Flusher::new(parts.journal));
        emberfs_shm_server::give_turns(&common.runtime_dir)?;
        Ok(Self { common, polling: config.polling, flusher, pool, workers, coordinator })
    }

    /// Serves until a signal says to stop, or until the node cannot go on. The calling thread is the
    /// first engine thread. The first calls may have been waiting `since` before the daemon started.
    pub fn run(self, since: Instant) -> Result<(), Error> {
        let Self { common, polling, flusher, pool, mut workers, coordinator } = self;
        if restart::has_waiting_calls(common.mount.session().as_fd()) {
            common.node_state.resume_waits(since, now());
        }
        let mut threads = vec![spawn("coordinator", || coordinator.run())?];
        for worker in workers.split_off(1) {
            let first = common.mailboxes.worker(0).clone();
            let run =
                move || worker.run(polling, None).unwrap_or_else(|it| first.post(Order::Fail(it)));
            threads.push(spawn("engine", run)?);
        }
        if let Err(error) = workers.remove(0).run(polling, flusher) {
            common.record_wait(Some(now()));
            std::mem::forget(common);
            return Err(error);
        }
        for thread in threads {
            thread.join().expect("a panic ends the daemon");
        }
        let mut kept = std::mem::take(&mut *emberfs_spin::lock(&common.kept_sessions));
        // No thread has stopped a shard that was on its way from one to another.
        kept.extend(pool.remove_rest().map(|mut shard| shard.kept_sessions()));
        common.mount.record_postponed();
        restart::keep_sessions(&common.runtime_dir, kept);
        if common.is_store_damaged.load(Relaxed) {
            std::mem::forget(common);
            return Err(Error::StoreDamaged);
        }
        let outcome = if common.has_copies_back() { Err(Error::CopiesAreBack) } else { Ok(()) };
        let store = Arc::into_inner(common).expect("every part has been dropped").store;
        let reopens = store.wants_reopening();
        store.shutdown();
        info!("stopped");
        if reopens { Err(Error::StoreHasRoom) } else { outcome }
    }
}

/// Starts a thread that logs as this one does, and has the same bug planted in it, if any.
fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    let (span, bug) = (Span::current(), Bug::ALL.into_iter().find(|&bug| is_planted(bug)));
    thread::Builder::new().name(name.into()).spawn(move || {
        plant(bug);
        span.in_scope(run);
    })
}
