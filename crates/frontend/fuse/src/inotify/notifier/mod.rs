//! The notifier: a process that echoes changes on the mount, so that the kernel raises their events.
//!
//! It is a process of its own, because a daemon that died in a call to its own mount could never exit. The
//! daemon starts it for the first event, and it ends with its daemon. Each volume that has events has a thread,
//! so one that is down holds up no other.

mod backlog;
pub(super) mod echo;

use std::collections::BTreeSet;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use emberfs_host::now;
use emberfs_types::{InodeId, Instant, VolumeId, WatchEvent};
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::finder::Watches;
use backlog::Backlog;
use echo::Echo;

/// Set to the mount point in a notifier, which must call [`run_notifier`].
pub const NOTIFIER_VARIABLE: &str = "EMBERFS_NOTIFIER";

/// Beyond this many batches that the notifier has not read, every watch gets a rescan.
const BATCHES_MAX: usize = 4096;
/// How often the daemon checks that the notifier lives.
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// How long a volume's thread waits for another event. It keeps the mount busy meanwhile.
const LINGER: Duration = Duration::from_secs(1);
/// The mean pause between rescans that are not urgent. Each wakes a watcher, which may start a process.
const ROUTINE_PAUSE: Duration = Duration::from_millis(5);
/// Those of each such period are made together, so that the engine threads can sleep in between.
const ROUTINE_BATCH: Duration = Duration::from_millis(200);
/// An echo that fails is followed by a rescan after this pause, until one succeeds. Removed files that the kernel
/// still has are looked at as often.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

type Batch = (VolumeId, Vec<WatchEvent>);

/// The daemon's handle on its notifier.
pub struct Notifier {
    batches: SyncSender<Batch>,
    has_lost: Arc<AtomicBool>,
}

impl Notifier {
    /// `program` must call [`run_notifier`].
    pub fn new(mut program: Command, mount: &Path, watches: Arc<Watches>) -> io::Result<Self> {
        program.env(NOTIFIER_VARIABLE, mount).stdin(Stdio::piped()).stdout(Stdio::null());
        let (batches, received) = mpsc::sync_channel(BATCHES_MAX);
        let this = Self { batches, has_lost: Arc::default() };
        let has_lost = this.has_lost.clone();
        let feed = move || feed(program, &received, &has_lost, &watches);
        thread::Builder::new().name("notifier".into()).spawn(feed).map(|_| this)
    }

    /// Has events raised, without waiting.
    pub fn notify(&self, volume: VolumeId, events: Vec<WatchEvent>) {
        if self.batches.try_send((volume, events)).is_err() {
            self.has_lost.store(true, SeqCst);
        }
    }
}

fn feed(mut program: Command, batches: &Receiver<Batch>, has_lost: &AtomicBool, watches: &Watches) {
    let mut notifier: Option<Child> = None;
    loop {
        let mut due = match batches.recv_timeout(CHECK_EVERY) {
            Ok(batch) => vec![batch],
            Err(RecvTimeoutError::Timeout) => Vec::new(),
            Err(RecvTimeoutError::Disconnected) => return,
        };
        let has_died = notifier.take_if(|it| !matches!(it.try_wait(), Ok(None))).is_some();
        if has_lost.swap(false, SeqCst) || has_died {
            let rescan = |inode| vec![WatchEvent::Rescan { inode, is_urgent: true }];
            due.extend(watches.all().into_iter().map(|it| (it.volume, rescan(it.inode))));
        }
        let mut send = |batch: &Batch| {
            let child = match &mut notifier {
                Some(child) => child,
                none => none.insert(program.spawn()?),
            };
            let body = postcard::to_stdvec(batch).expect("a vector grows");
            let frame = [&(body.len() as u32).to_le_bytes(), &body[..]].concat();
            child.stdin.as_ref().expect("it is piped").write_all(&frame)
        };
        if let Err(error) = due.iter().try_for_each(&mut send) {
            tracing::warn!(%error, "inotify events are delayed: cannot reach the notifier");
            has_lost.store(true, SeqCst);
            thread::sleep(CHECK_EVERY);
        }
    }
}

/// The main function of a notifier. `mount` is the value of [`NOTIFIER_VARIABLE`].
pub fn run_notifier(mount: &Path) -> io::Result<()> {
    let (volumes, routine_at) = Default::default();
    let workers = Arc::new(Workers { mount: mount.to_owned(), volumes, routine_at });
    let (mut daemon, mut len) = (BufReader::new(io::stdin()), [0; 4]);
    while daemon.read_exact(&mut len).is_ok() {
        let mut body = vec![0; u32::from_le_bytes(len) as usize];
        daemon.read_exact(&mut body)?;
        workers.push(postcard::from_bytes(&body).map_err(io::Error::other)?)?;
    }
    Ok(())
}

type Volumes = FxHashMap<VolumeId, (Backlog, Arc<Condvar>)>;

enum Task {
    Raise(WatchEvent),
    /// See [`RETRY_PAUSE`].
    Retry,
}

struct Workers {
    mount: PathBuf,
    /// The volumes that have a thread.
    volumes: Mutex<Volumes>,
    /// The next free turn for a rescan that is not urgent.
    routine_at: Mutex<Instant>,
}

impl Workers {
    fn volumes(&self) -> MutexGuard<'_, Volumes> {
        self.volumes.lock().expect("no thread panics")
    }

    fn push(self: &Arc<Self>, (volume, events): Batch) -> io::Result<()> {
        let mut volumes = self.volumes();
        if !volumes.contains_key(&volume) {
            let this = self.clone();
            thread::Builder::new().name("echo".into()).spawn(move || this.work(volume))?;
        }
        let (backlog, has_events) = volumes.entry(volume).or_default();
        for event in events {
            backlog.push(event);
        }
        has_events.notify_one();
        Ok(())
    }

    fn work(self: &Arc<Self>, volume: VolumeId) {
        let (mut echo, mut turn) = (None, None);
        let (mut failed, mut retry_at) = (BTreeSet::new(), None);
        let rescan = |inodes: &mut dyn Iterator<Item = InodeId>| {
            let rescans = inodes.map(|inode| WatchEvent::Rescan { inode, is_urgent: true });
            self.push((volume, rescans.collect())).expect("the volume has its thread");
        };
        while let Some(task) = self.next(volume, &mut turn, retry_at) {
            match task {
                Task::Raise(event) => match self.raise(&mut echo, volume, &event) {
                    Ok(()) => {}
                    // These only say that the name has a directory's dentry, or a mount.
                    Err(Errno::NOMEM | Errno::XDEV)
                        if !matches!(event, WatchEvent::Rescan { .. }) =>
                    {
                        rescan(&mut event.inodes());
                    }
                    Err(_) => failed.extend(event.inodes()),
                },
                Task::Retry => {
                    retry_at = None;
                    rescan(&mut std::mem::take(&mut failed).into_iter());
                    echo.iter().for_each(Echo::drop_removed);
                }
            }
            if !failed.is_empty() || echo.as_ref().is_some_and(Echo::has_removed) {
                retry_at.get_or_insert_with(|| now() + RETRY_PAUSE);
            }
        }
    }

    fn raise(
        &self,
        echo: &mut Option<Echo>,
        volume: VolumeId,
        event: &WatchEvent,
    ) -> Result<(), Errno> {
        let mut raise = || match &mut *echo {
            Some(echo) => echo.raise(event),
            none => none.insert(Echo::enter(&self.mount, volume)?).raise(event),
        };
        let (began, raised) = (now(), raise());
        self.volumes().entry(volume).and_modify(|it| it.0.note_echo(event, now() - began));
        raised
    }

    /// Waits for a volume's next task. `turn` is the thread's time for a rescan that is not urgent.
    fn next(
        &self,
        volume: VolumeId,
        turn: &mut Option<Instant>,
        retry_at: Option<Instant>,
    ) -> Option<Task> {
        let (mut volumes, leave_at) = (self.volumes(), now() + LINGER);
        loop {
            let (backlog, has_events) = volumes.get_mut(&volume).expect("its thread removes it");
            if retry_at.is_some_and(|at| at <= now()) {
                return Some(Task::Retry);
            } else if let Some(event) = backlog.pop() {
                return Some(Task::Raise(event));
            }
            let has_routine = backlog.has_routine();
            let until = if has_routine {
                *turn.get_or_insert_with(|| self.take_turn())
            } else if retry_at.is_some() {
                Instant::NEVER
            } else {
                leave_at
            };
            if now() < until {
                let until = retry_at.map_or(until, |at| at.min(until));
                let waited = has_events.clone().wait_timeout(volumes, until - now());
                volumes = waited.expect("no thread panics").0;
            } else if has_routine {
                *turn = None;
                return backlog.pop_routine().map(Task::Raise);
            } else {
                volumes.remove(&volume);
                return None;
            }
        }
    }

    fn take_turn(&self) -> Instant {
        let mut at = self.routine_at.lock().expect("no thread panics");
        next_turn(&mut at, now())
    }
}

/// Takes the next free turn, and gives the start of its batch.
fn next_turn(last: &mut Instant, now: Instant) -> Instant {
    let batch_of = |at: Instant| Instant(at.0 - at.0 % ROUTINE_BATCH.as_nanos() as u64);
    *last = batch_of(now).max(*last + ROUTINE_PAUSE);
    batch_of(*last)
}

#[test]
fn routine_rescans_come_in_batches_and_keep_their_rate() {
    let (mut last, mut now, mut batches) = (Instant(0), Instant(0) + LINGER, FxHashMap::default());
    for _ in 0..200 {
        let turn = next_turn(&mut last, now);
        now = now.max(turn) + Duration::from_millis(1);
        *batches.entry(turn.0).or_insert(0) += 1;
    }
    assert_eq!(batches.into_values().collect::<Vec<_>>(), [40; 5]);
}
