//! The node's backup service, which decides which node backs up a volume, and when.
//!
//! ```text
//! `emberfs backup run`, or ── Request ──▶ primary ── Run ──▶ a replica ──▶ the repository
//! the primary's scheduler  ◀───────────────── Report ─────────┘
//! ```
//!
//! The primary sends the index of the end of its log, and the replica takes its snapshot once it
//! has digested that far. So a backup holds everything that was written before it was requested.
//! Any message may be lost, so a requester that gets no report for some seconds sends its request
//! again.
//!
//! The coordinator only forwards these messages. The service has its own threads, which reach the
//! node through the admin socket like any other client. So the object store can never delay a call.

mod dispatcher;
mod followers;
mod job;
mod scheduler;
mod shedding;
mod state;
mod upkeep;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use emberfs_admin::backup::{Message, Order, Report, Settings, Stage, Status};
use emberfs_admin::{self as admin, Config, Request, Response};
use emberfs_rocks::Snapshots;
use emberfs_types::{AdminOp, FileId, NodeId, Placement, Standby, TrashOp, VolumeId};

use state::State;
use upkeep::Queue;

/// Further messages are dropped.
const INBOX_MAX: usize = 1024;
const POLL: Duration = Duration::from_millis(10);

/// What the service's threads share.
struct Context {
    config: Config,
    snapshots: Snapshots,
    state: State,
    to_check: Queue,
    to_prune: Queue,
    /// The volumes of which the map has ever given this node a copy, unless they have been removed.
    held: Mutex<BTreeSet<VolumeId>>,
}

impl Context {
    fn send(&self, to: NodeId, message: Message) {
        _ = admin::ask_at(&self.config.runtime_dir(), &Request::Backup(to, message.into()));
    }

    fn report(&self, order: &Order, stage: Stage) {
        let report = Report { node: self.config.node, stage };
        self.send(order.report_to, Message::Report(order.id, report));
    }

    /// Makes a call about a volume's trash. If it fails, the trash keeps its
    /// files for longer, or a backup finds that some are missing.
    fn tell_trash(&self, volume: VolumeId, op: TrashOp) {
        let request = Request::VolumeAdmin(FileId::root_of(volume), AdminOp::Trash(op));
        _ = admin::ask_at(&self.config.runtime_dir(), &request);
    }

    /// A volume's part in a standby, as far as this node's copy has digested it.
    fn standby(&self, volume: VolumeId) -> Option<Standby> {
        self.snapshots.take(volume).ok()??.standby().ok()?
    }

    /// Whether any of this node's copies is part of a standby. Unlike a status, this disturbs no engine thread.
    fn has_standby(&self) -> bool {
        let held = self.held.lock().expect("a panic has stopped the node").clone();
        held.into_iter().any(|volume| self.standby(volume).is_some_and(|it| it.is_on))
    }

    fn node_status(&self) -> Option<Box<admin::Status>> {
        match admin::ask_at(&self.config.runtime_dir(), &Request::Status) {
            Ok(Response::Status(status)) => Some(status),
            _ => None,
        }
    }
}

/// The coordinator's end of the service. Its threads last as long as the daemon.
pub(crate) struct Backups {
    inbox: SyncSender<Message>,
    context: Arc<Context>,
}

impl Backups {
    pub fn start(config: &Config, file: &Path, snapshots: Snapshots) -> io::Result<Self> {
        let state = State::new(config.backup.as_ref());
        let (to_check, to_prune, held) = Default::default();
        let context = Arc::new(Context {
            config: config.clone(),
            snapshots,
            state,
            to_check,
            to_prune,
            held,
        });
        let (inbox, messages) = mpsc::sync_channel(INBOX_MAX);
        let shared = Arc::clone(&context);
        let dispatch = move || dispatcher::run(&shared, &messages);
        thread::Builder::new().name("backup".into()).spawn(dispatch)?;
        let shared = Arc::clone(&context);
        thread::Builder::new().name("trash".into()).spawn(move || shedding::run(&shared))?;
        let (shared, file) = (Arc::clone(&context), file.to_owned());
        thread::Builder::new()
            .name("standby".into())
            .spawn(move || followers::run(&shared, &file))?;
        let services = [
            ("backup-schedule", scheduler::run as fn(&Context, &Settings)),
            ("backup-check", upkeep::check),
            ("backup-prune", upkeep::prune),
        ];
        for (name, serve) in services {
            let Some(settings) = config.backup.clone() else { break };
            let shared = Arc::clone(&context);
            thread::Builder::new().name(name.into()).spawn(move || serve(&shared, &settings))?;
        }
        Ok(Self { inbox, context })
    }

    pub fn note_placement(&self, placement: &Placement) {
        let mut held = self.context.held.lock().expect("a panic has stopped the node");
        if placement.copies.contains(&self.context.config.node) {
            held.insert(placement.volume);
        } else if placement.is_removed() {
            held.remove(&placement.volume);
        }
    }

    pub fn receive(&self, message: Message) {
        _ = self.inbox.try_send(message);
    }

    pub fn report(&self, order: u64) -> Option<Report> {
        self.context.state.report(order)
    }

    pub fn status(&self, held: impl Iterator<Item = VolumeId>) -> Status {
        self.context.state.status(held)
    }
}

/// Returns whether the condition came true in time.
fn wait_for(timeout: Duration, condition: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while !condition() {
        if began.elapsed() > timeout {
            return false;
        }
        thread::sleep(POLL);
    }
    true
}
