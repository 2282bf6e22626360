//! Paced writeback of segments, so that it does not delay the journal's flushes.
//!
//! If a burst's dirty pages were left for an fsync, they would reach the disk all at once, and the
//! journal's next flush would queue behind them. So they are written back continuously in small
//! steps, and a flush of the journal waits for at most one step. Digests come in clumps, so a
//! short backlog is also spread out, or one commit would meet several steps.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use crate::{lock, sys};

/// The most bytes that are sent to the disk at once.
pub const STEP: u64 = 256 << 10;

/// About how much is copied between two chances to give way, which takes some 70 µs.
pub const PIECE: usize = 128 << 10;

/// A sync of a file also sends what has been written to it meanwhile, and sends that all at once. So
/// digestion waits for the sync to end once it has written this much.
const DURING_SYNC_MAX: u64 = 4 * STEP;

/// Steps go at the rate that would send the whole backlog in this time, and at least this often.
const SPREAD_OVER: Duration = Duration::from_millis(100);
const INTERVAL_MAX: Duration = Duration::from_millis(10);

/// The pause between steps that a checkpoint waits for. It fits several flushes of the journal.
const PAUSE: Duration = Duration::from_millis(3);

/// How much such pauses may add to the writing of a backlog or a file.
const PAUSES_MAX: Duration = Duration::from_millis(60);

/// But even a large file leaves time for one flush after each step.
const PAUSE_MIN: Duration = Duration::from_micros(500);

/// What has been written to segments and is not yet durable.
pub struct Writeback {
    dir: File,
    state: Mutex<State>,
    changed: Condvar,
    synced: Condvar,
    /// Held while syncing, so that a second caller cannot return before the first has finished.
    syncing: Mutex<()>,
    /// Set while the journal is filling up, so that a checkpoint must not pause.
    is_urgent: AtomicBool,
}

#[derive(Default)]
struct State {
    dirty: BTreeMap<u64, Dirty>,
    /// Whether one of those is new, so that its name is not durable either.
    created: bool,
    stopped: bool,
    /// While a sync is in progress, how much has been written since it began.
    during_sync: Option<u64>,
}

impl State {
    /// How many whole steps are unsent.
    fn backlog(&self) -> u32 {
        self.dirty.values().map(|it| ((it.unsent.end - it.unsent.start) / STEP) as u32).sum()
    }

    /// How long after one step the next begins.
    fn interval(&self) -> Duration {
        (SPREAD_OVER / self.backlog().max(1)).min(INTERVAL_MAX)
    }

    fn take_step(&mut self) -> Option<(Range<u64>, Arc<File>)> {
        self.dirty.values_mut().find_map(|it| Some((it.take_step()?, Arc::clone(&it.file))))
    }

    /// The next step, if the whole backlog can be sent within `time` with a pause after each.
    fn take_step_within(&mut self, time: Duration) -> Option<(Range<u64>, Arc<File>)> {
        if PAUSE * self.backlog().max(1) <= time { self.take_step() } else { None }
    }
}

struct Dirty {
    file: Arc<File>,
    /// What has not even been sent to the disk.
    unsent: Range<u64>,
}

impl Dirty {
    /// The next whole step. The rest of one waits, as its last page is still being appended to.
    fn take_step(&mut self) -> Option<Range<u64>> {
        let end = (self.unsent.start + 1).next_multiple_of(STEP);
        (end <= self.unsent.end).then(|| std::mem::replace(&mut self.unsent.start, end)..end)
    }
}

impl Writeback {
    pub fn new(dir: File) -> Self {
        let (state, changed, synced, syncing, is_urgent) = Default::default();
        Self { dir, state, changed, synced, syncing, is_urgent }
    }

    pub fn set_urgent(&self, is_urgent: bool) {
        // Every engine thread calls this often, and a store would take the cache line from the others.
        if self.is_urgent() != is_urgent {
            self.is_urgent.store(is_urgent, Relaxed);
        }
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent.load(Relaxed)
    }

    /// Notes a write. This must come before any row points to it.
    pub fn wrote(&self, segment: u64, file: &Arc<File>, bytes: Range<u64>) {
        let mut state = lock(&self.state);
        state.created |= bytes.start == 0;
        let new = || Dirty { file: Arc::clone(file), unsent: bytes.clone() };
        let unsent = &mut state.dirty.entry(segment).or_insert_with(new).unsent;
        // A batch that has failed is written over, so this may lie before what has been sent.
        *unsent = unsent.start.min(bytes.start)..bytes.end;
        if bytes.start / STEP < bytes.end / STEP {
            self.changed.notify_one();
        }
        state.during_sync = state.during_sync.map(|it| it + bytes.end - bytes.start);
        drop(self.synced.wait_while(state, |it| it.during_sync > Some(DURING_SYNC_MAX)));
    }

    /// Sends steps to the disk as they fill, until stopped.
    pub fn run(&self) {
        let mut state = lock(&self.state);
        while !state.stopped {
            if let Some((step, file)) = state.take_step() {
                let (began, interval) = (Instant::now(), state.interval());
                drop(state);
                // A sync in progress has older data, and frees journal space only when it ends. If
                // this thread took half of a saturated disk, writers would wait twice as long.
                drop(lock(&self.syncing));
                or_stop(sys::write_back(&file, &step));
                std::thread::sleep(interval.saturating_sub(began.elapsed()));
                state = lock(&self.state);
            } else {
                state = self.changed.wait(state).expect("a panic has stopped the node");
            }
        }
    }

    pub fn stop(&self) {
        lock(&self.state).stopped = true;
        self.changed.notify_one();
    }

    pub fn has_stopped(&self) -> bool {
        lock(&self.state).stopped
    }

    /// Makes every write that has been noted durable.
    pub fn sync(&self) {
        self.sync_with(File::sync_data);
    }

    fn sync_with(&self, sync_data: impl Fn(&File) -> io::Result<()>) {
        let _only = lock(&self.syncing);
        self.send_short_backlog();
        let (dirty, created) = {
            let mut state = lock(&self.state);
            state.during_sync = Some(0);
            (std::mem::take(&mut state.dirty), std::mem::take(&mut state.created))
        };
        for mut dirty in dirty.into_values() {
            while let Some(step) = dirty.take_step() {
                or_stop(sys::write_back(&dirty.file, &step));
            }
            or_stop(sync_data(&dirty.file));
        }
        lock(&self.state).during_sync = None;
        self.synced.notify_all();
        if created {
            or_stop(self.dir.sync_all());
        }
    }

    /// Sends an ordinary load's backlog with pauses. A burst's is left for the sync to send at once,
    /// since writers may be waiting for the checkpoint.
    fn send_short_backlog(&self) {
        let end = Instant::now() + PAUSES_MAX;
        let next = || lock(&self.state).take_step_within(end - Instant::now());
        while !self.is_urgent()
            && let Some((step, file)) = next()
        {
            or_stop(sys::write_back(&file, &step));
            std::thread::sleep(PAUSE);
        }
    }
}

/// Fills a new file, and sends all but its last step to the disk, with pauses for the journal. Once it
/// `is_urgent`, the rest is left for the caller's sync.
pub fn write_in_steps(file: &File, bytes: &[u8], is_urgent: impl Fn() -> bool) -> io::Result<()> {
    for (piece, at) in bytes.chunks(PIECE).zip((0..).step_by(PIECE)) {
        emberfs_host::give_way();
        file.write_all_at(piece, at)?;
    }
    let steps = bytes.len() / STEP as usize + 1;
    let pause = (PAUSES_MAX / steps as u32).clamp(PAUSE_MIN, PAUSE);
    for end in (STEP..bytes.len() as u64).step_by(STEP as usize).take_while(|_| !is_urgent()) {
        sys::write_back(file, &(end - STEP..end))?;
        std::thread::sleep(pause);
    }
    Ok(())
}

/// The kernel reports a failed write once, and then calls its pages clean. So the index must never
/// be flushed again, and the only sure way is to stop. The journal still has the records.
fn or_stop(written: io::Result<()>) {
    if let Err(error) = written {
        tracing::error!(%error, "the disk failed to write a segment of the shared area");
        std::process::abort();
    }
}

#[test]
fn an_urgent_checkpoint_leaves_its_backlog_to_the_sync() {
    let file = Arc::new(tempfile::tempfile().unwrap());
    let writeback = Writeback::new(file.try_clone().unwrap());
    writeback.wrote(0, &file, 0..4 * STEP);
    writeback.set_urgent(true);
    writeback.send_short_backlog();
    assert_eq!(lock(&writeback.state).backlog(), 4);
}

#[test]
fn digestion_adds_little_to_a_segment_while_it_is_being_synced() {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    let file = Arc::new(tempfile::tempfile().unwrap());
    let (writeback, steps) = (Writeback::new(file.try_clone().unwrap()), AtomicU64::new(0));
    let during_sync = AtomicU64::new(0);
    writeback.wrote(0, &file, 0..STEP);
    std::thread::scope(|scope| {
        writeback.sync_with(|_| {
            scope.spawn(|| {
                for step in 1..=64 {
                    writeback.wrote(0, &file, step * STEP..(step + 1) * STEP);
                    steps.store(step, SeqCst);
                }
            });
            std::thread::sleep(std::time::Duration::from_millis(200));
            during_sync.store(steps.load(SeqCst), SeqCst);
            Ok(())
        });
    });
    assert!(during_sync.load(SeqCst) * STEP <= DURING_SYNC_MAX);
}

#[test]
fn writeback_speeds_up_with_its_backlog() {
    let file = Arc::new(tempfile::tempfile().unwrap());
    let writeback = Writeback::new(file.try_clone().unwrap());
    writeback.wrote(0, &file, 0..2 * STEP);
    assert_eq!(lock(&writeback.state).interval(), INTERVAL_MAX);
    writeback.wrote(1, &file, 0..198 * STEP);
    assert_eq!(lock(&writeback.state).interval(), Duration::from_micros(500));
}

#[test]
fn a_checkpoint_pauses_only_within_a_short_backlog() {
    let file = Arc::new(tempfile::tempfile().unwrap());
    let writeback = Writeback::new(file.try_clone().unwrap());
    let next = |time| lock(&writeback.state).take_step_within(time).map(|(step, _)| step);
    writeback.wrote(0, &file, 0..10 * STEP);
    assert_eq!([next(PAUSES_MAX), next(Duration::ZERO)], [Some(0..STEP), None]);
    writeback.wrote(0, &file, 10 * STEP..100 * STEP);
    assert_eq!(next(PAUSES_MAX), None);
}

#[test]
fn a_batch_that_is_written_again_after_a_full_disk_is_sent_again() {
    let file = Arc::new(tempfile::tempfile().unwrap());
    let writeback = Writeback::new(file.try_clone().unwrap());
    let next = || lock(&writeback.state).take_step_within(PAUSES_MAX).map(|(step, _)| step);
    writeback.wrote(0, &file, 0..2 * STEP);
    assert_eq!([next(), next()], [Some(0..STEP), Some(STEP..2 * STEP)]);
    writeback.wrote(0, &file, 0..STEP);
    assert_eq!([next(), next()], [Some(0..STEP), None]);
}
