//! Answers `emberfs du` and `top` from the index of this node's copies. An engine thread only says how much is committed.
//!
//! The command polls its own node, which passes each poll on to a node with a copy and remembers the last
//! reply. So any message may be lost.

mod paths;
mod scan;

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use emberfs_admin::usage::{List, PageQuery, Progress, Query, Report, TOP_MAX};
use emberfs_rocks::Snapshots;
use emberfs_types::{Index, VolumeId};

const NICE: i32 = 19;
const RUNNING_MAX: usize = 4;
/// How many scans, and how many replies, are remembered.
const KEPT_MAX: usize = 256;
const DIGEST_TIMEOUT: Duration = Duration::from_secs(30);
const URGENT_WAIT: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(10);
/// A scan that has ended is forgotten once nobody has asked for it for this long, since its list may be large.
const KEPT_FOR: Duration = Duration::from_secs(20);

type Outcome = Arc<OnceLock<Result<Report, String>>>;
/// Asks a volume's shard how much its copy knows to be committed, if it has a copy. It does not wait.
type AskCommitted = Box<dyn Fn(VolumeId, Sender<Option<Index>>) + Send>;

struct Scan {
    id: u64,
    asked: Instant,
    outcome: Outcome,
}

pub struct UsageScans {
    snapshots: Snapshots,
    ask_committed: AskCommitted,
    scans: VecDeque<Scan>,
    replies: VecDeque<(u64, Progress)>,
}

impl UsageScans {
    pub fn new(snapshots: Snapshots, ask_committed: AskCommitted) -> Self {
        Self { snapshots, ask_committed, scans: VecDeque::new(), replies: VecDeque::new() }
    }

    pub fn handle_query(&mut self, Query { id, dir, depth, top }: Query) -> Progress {
        let (list, count) = (List::Directories(dir.inode, depth), top.min(TOP_MAX).into());
        self.rows(PageQuery { id, page: 0, volume: dir.volume, list }, count)
    }

    pub fn handle_page_query(&mut self, query: PageQuery) -> Progress {
        self.rows(query, TOP_MAX.into())
    }

    /// Gives a page of so many rows. It first starts the scan, unless that has been done or too many are running.
    fn rows(&mut self, query: PageQuery, count: usize) -> Progress {
        let PageQuery { id, page, volume, list } = query;
        if let Some(scan) = self.scans.iter_mut().find(|it| it.id == id) {
            scan.asked = Instant::now();
            let cut = |Report { total, largest, trash }: &Report| {
                let rows = largest.iter().skip(page as usize * count).take(count);
                Report { total: *total, largest: rows.cloned().collect(), trash: *trash }
            };
            return Some(scan.outcome.get()?.as_ref().map(cut).map_err(String::clone));
        } else if page > 0 {
            // The rows of a new scan would not follow on.
            return Some(Err("it has restarted, or has given up waiting; try again".into()));
        }
        let has_ended = |scan: &Scan| scan.outcome.get().is_some();
        if self.scans.iter().filter(|it| !has_ended(it)).count() == RUNNING_MAX {
            return None;
        }
        if self.scans.len() == KEPT_MAX {
            let ended = self.scans.iter().enumerate().filter(|it| has_ended(it.1));
            self.scans.remove(ended.min_by_key(|it| it.1.asked).expect("few are running").0);
        }
        let outcome = Outcome::default();
        let (snapshots, slot) = (self.snapshots.clone(), Arc::clone(&outcome));
        let (reply, committed) = channel();
        (self.ask_committed)(volume, reply);
        let work = move || _ = slot.set(run(&snapshots, &committed, volume, &list));
        if let Err(error) = thread::Builder::new().name("du".into()).spawn(work) {
            return Some(Err(error.to_string()));
        }
        self.scans.push_back(Scan { id, asked: Instant::now(), outcome });
        None
    }

    /// To be called now and then.
    pub fn forget_old(&mut self) {
        self.scans.retain(|it| it.outcome.get().is_none() || it.asked.elapsed() < KEPT_FOR);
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
fn run(
    snapshots: &Snapshots,
    committed: &Receiver<Option<Index>>,
    volume: VolumeId,
    list: &List,
) -> Result<Report, String> {
    // Paths take little work, and are wanted most when the machine is busy. One that is missing does no harm.
    let is_urgent = matches!(list, List::Paths(_));
    if !is_urgent {
        _ = rustix::process::nice(NICE);
    }
    let committed = committed.recv_timeout(DIGEST_TIMEOUT).or(Err("it is too busy to answer"))?;
    let (committed, began) = (committed.ok_or("it has no copy of the volume")?, Instant::now());
    while began.elapsed() < DIGEST_TIMEOUT {
        let snapshot = snapshots.take(volume).map_err(|damage| damage.to_string())?;
        let will_do = is_urgent && began.elapsed() >= URGENT_WAIT;
        if let Some(snapshot) = snapshot.filter(|it| will_do || it.position().index >= committed) {
            let report = match *list {
                List::Directories(dir, depth) => scan::measure(&snapshot, dir, depth),
                List::Paths(ref inodes) => paths::find(&snapshot, inodes),
            };
            return report.map_err(|damage| damage.to_string());
        }
        thread::sleep(POLL);
    }
    Err("its copy is too far behind".into())
}
