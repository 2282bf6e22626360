//! The daemon's threads, and the parts that they run.
//!
//! ```text
//!  /dev/fuse, exits, store events ─▶ dispatcher ─┐
//!  admin socket, map, signals ─▶ coordinator ────┤ mailboxes
//!                                                ▼
//!                       process logs, peers ─▶ shard: an engine, with its links and its library server
//! ```
//!
//! A [`shard`] holds all state that belongs to volumes, and the whole path of a commit. What a node
//! has only once is in the [`dispatcher`] if calls wait for it, and otherwise in the
//! [`coordinator`]. An engine thread ([`worker`]) runs the dispatcher and the shards, and never
//! blocks except to wait for input. The coordinator has a thread of its own, and may block.

mod completion;
mod coordinator;
mod dispatcher;
mod mailbox;
mod mount;
mod polling;
mod shard;
mod wire;
mod worker;

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use emberfs_fuse::Session;
use emberfs_journal::{FileJournal, MappedRecoveryTable};
use emberfs_net::Tls;
use emberfs_types::Instant;
use tracing::{Span, info};

use crate::moves::MoveFeed;
use crate::process::StopSignals;
use crate::{Config, Error};
use completion::Completions;
use coordinator::{About, Coordinator};
use dispatcher::Dispatcher;
pub use mailbox::{Inboxes, Mailboxes};
use mount::Mount;
use shard::Shard;
use worker::Worker;

type Engine = emberfs_engine::Engine<FileJournal, emberfs_rocks::Reader, MappedRecoveryTable>;

/// What the core is made from.
pub struct Parts {
    pub engine: Engine,
    pub session: Session,
    pub store: emberfs_rocks::Service,
    pub map: emberfs_map::Service,
    pub move_feed: MoveFeed,
    pub tls: Option<Tls>,
    pub mailboxes: Mailboxes,
    pub inboxes: Inboxes,
    pub signals: StopSignals,
    pub started: Instant,
}

/// What every thread of the core may use.
struct Common {
    mailboxes: Mailboxes,
    mount: Mount,
    store: emberfs_rocks::Service,
    completions: Completions,
}

/// A daemon that is ready to serve.
pub struct Core {
    common: Arc<Common>,
    worker: Worker,
    coordinator: Coordinator,
}

impl Core {
    pub fn new(config: &Config, file: PathBuf, parts: Parts) -> Result<Self, Error> {
        let Parts { mailboxes, inboxes, session, store, started, .. } = parts;
        let mount = Mount::new(session, &config.runtime_dir())?;
        let completions = Completions::start(polling::completion_threads(config.polling))?;
        let common = Arc::new(Common { mailboxes, mount, store, completions });
        let [inbox] = inboxes.shards;
        let shard = Shard::new(config, &common, inbox, parts.engine, parts.tls)?;
        let worker = Worker::new(config.polling, Dispatcher::new(&common)?, vec![shard]);
        let about = About { config: config.clone(), file, started };
        let (map, move_feed, inbox) = (parts.map, parts.move_feed, inboxes.coordinator);
        let coordinator = Coordinator::new(about, &common, inbox, map, move_feed, parts.signals)?;
        Ok(Self { common, worker, coordinator })
    }

    /// Serves until a signal says to stop, or until the node cannot go on.
    pub fn run(self) -> Result<(), Error> {
        let Self { common, mut worker, coordinator } = self;
        let span = Span::current();
        let coordinate = move || span.in_scope(|| coordinator.run());
        let coordinator = thread::Builder::new().name("coordinator".into()).spawn(coordinate)?;
        if let Err(error) = worker.run() {
            // Dropping would wait for threads that may be stuck on the very disk that has failed.
            std::mem::forget(worker);
            return Err(error);
        }
        coordinator.join().expect("a panic ends the daemon");
        drop(worker);
        let store = Arc::into_inner(common).expect("every part has been dropped").store;
        let reopens = store.wants_reopening();
        store.shutdown();
        info!("stopped");
        if reopens { Err(Error::StoreHasRoom) } else { Ok(()) }
    }
}
