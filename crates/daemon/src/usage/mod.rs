//! Answers `emberfs du` from the index of this node's copies. No engine thread takes part.
//!
//! The command polls its own node, which passes each poll on to a node with a copy and remembers the last
//! reply. So any message may be lost.

mod scan;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use emberfs_admin::usage::{Progress, Query, Report};
use emberfs_admin::{self as admin, Request, Response};
use emberfs_rocks::Snapshots;

const NICE: i32 = 19;
const RUNNING_MAX: usize = 4;
/// How many scans, and how many replies, are remembered.
const KEPT_MAX: usize = 256;
const DIGEST_TIMEOUT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(10);

type Outcome = Arc<OnceLock<Result<Report, String>>>;

pub struct UsageScans {
    snapshots: Snapshots,
    runtime_dir: PathBuf,
    scans: VecDeque<(u64, Outcome)>,
    replies: VecDeque<(u64, Progress)>,
}

impl UsageScans {
    pub fn new(snapshots: Snapshots, runtime_dir: PathBuf) -> Self {
        Self { snapshots, runtime_dir, scans: VecDeque::new(), replies: VecDeque::new() }
    }

    /// Starts the scan, unless it has been started or too many are running.
    pub fn handle_query(&mut self, query: Query) -> Progress {
        if let Some((_, outcome)) = self.scans.iter().find(|(id, _)| *id == query.id) {
            return outcome.get().cloned();
        }
        let has_ended = |(_, outcome): &(u64, Outcome)| outcome.get().is_some();
        if self.scans.iter().filter(|it| !has_ended(it)).count() == RUNNING_MAX {
            return None;
        }
        if self.scans.len() == KEPT_MAX {
            self.scans.remove(self.scans.iter().position(has_ended).expect("few are running"));
        }
        let outcome = Outcome::default();
        let (snapshots, dir, slot) =
            (self.snapshots.clone(), self.runtime_dir.clone(), Arc::clone(&outcome));
        let work = move || _ = slot.set(run(&snapshots, &dir, query));
        if let Err(error) = thread::Builder::new().name("du".into()).spawn(work) {
            return Some(Err(error.to_string()));
        }
        self.scans.push_back((query.id, outcome));
        None
    }

    pub fn handle_reply(&mut self, id: u64, progress: Progress) {
        self.take_reply(id);
        self.replies.truncate(KEPT_MAX - 1);
        self.replies.push_front((id, progress));
    }

    /// The reply that has come since the last call, if one has.
    pub fn take_reply(&mut self, id: u64) -> Option<Progress> {
        let at = self.replies.iter().position(|(other, _)| *other == id)?;
        self.replies.remove(at).map(|(_, progress)| progress)
    }
}

/// Scans a snapshot that has all that the copy knows to be committed.
fn run(snapshots: &Snapshots, runtime_dir: &Path, query: Query) -> Result<Report, String> {
    _ = rustix::process::nice(NICE);
    let Ok(Response::Status(status)) = admin::ask_at(runtime_dir, &Request::Status) else {
        return Err("it is too busy to answer".into());
    };
    let (volume, began) = (query.dir.volume, Instant::now());
    let copy = status.engine.replication.volumes.iter().find(|it| it.volume == volume);
    let committed = copy.ok_or("it has no copy of the volume")?.committed;
    while began.elapsed() < DIGEST_TIMEOUT {
        let snapshot = snapshots.take(volume).map_err(|damage| damage.to_string())?;
        if let Some(snapshot) = snapshot.filter(|it| it.position().index >= committed) {
            return scan::measure(&snapshot, query).map_err(|damage| damage.to_string());
        }
        thread::sleep(POLL);
    }
    Err("its copy is too far behind".into())
}
