//! Group commit: one journal that all of a node's shards append to, and the thread that flushes it.
//!
//! A disk limits how many flushes it does and not how many bytes, so the shards share each flush.
//! Appending takes a lock for as long as it takes to copy the entry. Nobody holds that lock while
//! waiting for the disk. The flusher writes one batch at a time, while the next one grows. Once a
//! batch has failed it takes no other, so nothing is confirmed from then on (R3).
//!
//! The flusher either waits for a batch to become durable, or only submits it. In that case a thread
//! that polls anyway *collects* the result, which saves waking the flusher twice.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use emberfs_types::{CaughtUp, Index, Journal, JournalEntry, JournalFull, JournalMark, VolumeId};
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::thread::{Pid, gettid};

use crate::aio::Aio;
use crate::mapping::{Mapping, Pages};
use crate::submission::{Step, Submission};
use crate::{Flush, Log, Medium, Recovery, RestartProof};

/// A mirrored batch that no other follows for this long gets a flush marker too. That is longer than
/// nearly every gap in a server's mail, so the marker seldom delays a commit.
const MARKER_AFTER: Duration = Duration::from_millis(10);

/// The pause between fillers, which then take about 8 MB/s.
const FILLER_PAUSE: Duration = Duration::from_millis(8);

/// One shard's handle on the node's journal.
///
/// In every turn a shard calls [`Self::flushed`] and [`Self::start_flush`]. Both cost next to
/// nothing when there is nothing to do, and neither waits for the disk.
#[derive(Debug)]
pub struct FileJournal {
    shared: Arc<Shared>,
    flusher: Arc<Flusher>,
    waker: Arc<Waker>,
    /// The mark of this handle's last entry, and how much of that it has been told is durable.
    appended: JournalMark,
    reported: JournalMark,
    /// Whether this handle has appended or released anything since it last started a flush.
    has_changes: bool,
}

#[derive(Debug)]
struct Shared {
    state: Mutex<State>,
    is_volatile: bool,
    mended: u64,
    pages: Arc<Pages>,
    /// While this is true, only the flusher thread begins batches. It changes only under the lock.
    is_flusher_busy: AtomicBool,
    /// Copies of the log's figures, which can be read without the lock.
    flushed: AtomicU64,
    fill: AtomicU64,
    room: AtomicUsize,
    /// The error number of the flush that failed, or zero.
    failure: AtomicI32,
    is_closed: AtomicBool,
    /// The least time between the starts of two batches, in nanoseconds.
    beat: AtomicU64,
    /// Whether the flusher may leave a write's result to [`FileJournal::collect`].
    has_collector: AtomicBool,
    /// The kernel's queue for such writes, if it gives us one. A queue makes its process slower to
    /// exit, so it is made only when needed.
    aio: OnceLock<Option<Aio>>,
    /// The eventfd that the end of such a write signals.
    completions: OwnedFd,
    wakers: Mutex<Vec<Arc<Waker>>>,
}

#[derive(Debug)]
struct State {
    log: Log<Mapping>,
    /// Where the confirmed address is kept for fault tests.
    flushed_marker: Option<Mapping>,
    proof: Option<RestartProof<Mapping>>,
    /// The batch whose results have yet to be collected. The flusher counts as busy.
    submitted: Option<(Flush, Submission)>,
    /// A batch that the kernel has refused to take that way, and that the flusher must write itself.
    refused: Option<Flush>,
    /// How long to pretend that the disk is slow.
    delay: Duration,
}

/// Wakes a shard after a flush. The flusher makes the system call only if the shard has said that
/// it will sleep.
#[derive(Debug)]
struct Waker {
    is_armed: AtomicBool,
    eventfd: OwnedFd,
}

/// The flusher thread, which ends with the last handle.
#[derive(Debug)]
struct Flusher {
    shared: Arc<Shared>,
    id: Pid,
    /// Taken when the flusher is dropped.
    thread: Option<JoinHandle<()>>,
}

impl FileJournal {
    /// Starts the flusher, which makes a batch durable by calling `disk`. It spins for `spin` before
    /// it sleeps.
    pub(crate) fn start(
        log: Log<Mapping>,
        mended: u64,
        flushed_marker: Option<Mapping>,
        spin: Duration,
        disk: impl FnMut(&Flush) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            is_volatile: log.medium().is_volatile(),
            mended,
            pages: log.medium().pages(),
            flushed: AtomicU64::new(0),
            fill: log.fill().to_bits().into(),
            room: log.room().into(),
            failure: AtomicI32::new(0),
            is_closed: AtomicBool::new(false),
            beat: AtomicU64::new(0),
            has_collector: AtomicBool::new(false),
            aio: OnceLock::new(),
            completions: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            wakers: Mutex::default(),
            is_flusher_busy: AtomicBool::new(false),
            state: State {
                log,
                flushed_marker,
                proof: None,
                submitted: None,
                refused: None,
                delay: Duration::ZERO,
            }
            .into(),
        });
        let (theirs, (started, id)) = (shared.clone(), mpsc::channel());
        let run = move || {
            _ = started.send(gettid());
            theirs.run_flusher(spin, disk);
        };
        let thread = Some(thread::Builder::new().name("flusher".into()).spawn(run)?);
        let id = id.recv().expect("the thread has started");
        Self::attach(Arc::new(Flusher { shared, id, thread }))
    }

    /// Makes the memory for a [`RestartProof`], with room for 32,767 copies. It is not closed on `exec`.
    pub fn new_proof() -> io::Result<File> {
        let file = File::from(memfd_create("emberfs-restart-proof", MemfdFlags::empty())?);
        file.set_len(1 << 20)?;
        Ok(file)
    }

    /// Keeps a proof in `file` from now on, as [`RestartProof::resume`] describes. Call it before
    /// anything is appended.
    pub fn resume_proof(&self, file: File, recovery: &mut Recovery) -> io::Result<()> {
        let mut state = self.shared.lock();
        state.proof = Some(RestartProof::resume(Mapping::volatile(file)?, &state.log, recovery));
        Ok(())
    }

    /// The mark of this handle's last entry.
    pub const fn appended(&self) -> JournalMark {
        self.appended
    }

    /// Names this journal and this opening of it.
    pub fn run(&self) -> u64 {
        self.shared.lock().log.run()
    }

    /// How far the journal is on the disk.
    pub fn position(&self) -> emberfs_types::JournalPosition {
        self.shared.lock().log.position()
    }

    /// Another handle on the same journal, for another shard.
    pub fn share(&self) -> io::Result<Self> {
        Self::attach(self.flusher.clone())
    }

    fn attach(flusher: Arc<Flusher>) -> io::Result<Self> {
        let eventfd = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let waker = Arc::new(Waker { is_armed: false.into(), eventfd });
        let shared = flusher.shared.clone();
        emberfs_spin::lock(&shared.wakers).push(waker.clone());
        let (appended, reported) = Default::default();
        Ok(Self { shared, flusher, waker, appended, reported, has_changes: false })
    }

    /// Whether the journal is on tmpfs. There it emulates persistent memory: flushing is free, and
    /// a reboot is a lost copy.
    pub fn is_volatile(&self) -> bool {
        self.shared.is_volatile
    }

    /// As [`Log::start_mirroring`].
    pub fn start_mirroring(&mut self) {
        self.shared.lock().log.start_mirroring();
    }

    /// [`Recovery::mended`], of the journal's opening.
    pub fn mended(&self) -> u64 {
        self.shared.mended
    }

    /// The flusher thread's id in the kernel.
    pub fn flusher_id(&self) -> Pid {
        self.flusher.id
    }

    /// Whether the flusher thread has a batch to write, or is waiting for the disk.
    pub fn is_flushing(&self) -> bool {
        self.shared.is_flusher_busy.load(Relaxed)
    }

    /// Says whether the flusher may leave the results of later writes to the caller. Whoever has once
    /// allowed that must from then on call [`Self::collect`] when [`Self::completion_fd`] is readable.
    pub fn set_collecting(&self, is_collecting: bool) {
        self.shared.has_collector.store(is_collecting, Relaxed);
    }

    /// Has the flusher begin a batch at most this often. Under load nothing then has to wake it, and a fast
    /// disk gets fewer and larger batches.
    pub fn set_beat(&self, beat: Option<Duration>) {
        let nanos = beat.unwrap_or_default().as_nanos() as u64;
        if self.shared.beat.load(Relaxed) != nanos {
            self.shared.beat.store(nanos, Relaxed);
        }
    }

    /// A descriptor that is readable while there is a result to collect.
    pub fn completion_fd(&self) -> BorrowedFd<'_> {
        self.shared.completions.as_fd()
    }

    /// Takes the results of the writes that have ended. It never waits for the disk. The caller must
    /// call [`Self::start_flush`] soon afterwards, for the batch that has been growing meanwhile.
    pub fn collect(&mut self) {
        let shared = &self.shared;
        // The kernel queues the result before it signals, so no result can be left without a signal.
        _ = rustix::io::read(&shared.completions, &mut [0; 8]);
        while let Some(result) = shared.aio().and_then(|aio| aio.take_result(false)) {
            let mut state = shared.lock();
            state.submitted.as_mut().expect("a result belongs to a batch").1.note_result(result);
            if shared.advance(state) {
                self.has_changes = true;
                if shared.is_flusher_busy.load(Relaxed) {
                    self.flusher.wake();
                }
                return;
            }
        }
    }

    /// Starts to flush what has been appended. If the disk is busy, the entries join the next batch.
    /// On tmpfs they are flushed on return.
    pub fn start_flush(&mut self) {
        if !std::mem::take(&mut self.has_changes) {
            return;
        }
        let mut state = self.shared.lock();
        if self.is_flushing() {
            return;
        }
        if self.shared.is_volatile && state.delay.is_zero() {
            if let Some(flush) = state.log.begin_flush() {
                self.shared.confirm(&mut state, &flush);
            }
            // If this flush has covered another shard's entries, that shard finds out when it
            // starts its own flush.
            self.has_changes = state.log.has_work();
        } else if state.log.has_work() {
            self.shared.is_flusher_busy.store(true, Relaxed);
            drop(state);
            self.flusher.wake();
        }
    }

    /// How far this handle's entries are durable. Once a flush has failed, always that error (R3).
    pub fn flushed(&mut self) -> io::Result<JournalMark> {
        if let errno @ 1.. = self.shared.failure.load(SeqCst) {
            return Err(io::Error::from_raw_os_error(errno));
        }
        if self.reported < self.appended {
            self.reported = self.appended.min(self.shared.flushed());
        }
        Ok(self.reported)
    }

    /// Call this before sleeping. If it returns true, [`Self::wake_fd`] is signalled when a flush
    /// completes. If false, there is already a result to collect or work to do.
    pub fn may_sleep(&self) -> bool {
        let is_waiting = self.reported < self.appended;
        self.waker.is_armed.store(is_waiting, SeqCst);
        !self.has_changes
            && (!is_waiting || self.shared.flushed() == self.reported)
            && self.shared.failure.load(SeqCst) == 0
    }

    /// The eventfd that a sleeping shard waits on. Reading it resets it.
    pub fn wake_fd(&self) -> BorrowedFd<'_> {
        self.waker.eventfd.as_fd()
    }

    /// Overwrites each volume's records up to its index on the disk, once they have been released. It
    /// appends fillers until the ring has gone round, and gives up if `sleep` returns false.
    pub fn overwrite(
        &mut self,
        records: &[(VolumeId, Index)],
        mut sleep: impl FnMut(Duration) -> bool,
    ) -> bool {
        while records.iter().any(|&(volume, index)| self.shared.lock().log.holds(volume, index)) {
            if !sleep(FILLER_PAUSE) {
                return false;
            }
        }
        let end = self.shared.lock().log.lap_end();
        while Some(self.shared.lock().log.confirmed()) < end {
            // On a slow disk, fillers must not pile up in front of commits.
            if !self.is_flushing() {
                self.shared.lock().log.write_filler();
                self.has_changes = true;
                self.start_flush();
            }
            if !sleep(FILLER_PAUSE) {
                return false;
            }
        }
        true
    }

    /// Makes every flush take this much longer, like a slow disk.
    pub fn set_flush_delay(&mut self, delay: Duration) {
        self.shared.lock().delay = delay;
    }
}

impl Journal for FileJournal {
    fn flushed_position(&self) -> Option<emberfs_types::JournalPosition> {
        Some(self.position())
    }

    fn append(
        &mut self,
        volume: VolumeId,
        entry: &JournalEntry,
    ) -> Result<JournalMark, JournalFull> {
        let mut state = self.shared.lock();
        // Even an entry that does not fit is a reason to see whether space can be reclaimed.
        self.has_changes = true;
        self.appended = state.log.append(volume, entry)?;
        self.shared.publish_fill(&state.log);
        Ok(self.appended)
    }

    fn release(&mut self, volume: VolumeId, index: Index) {
        self.has_changes = true;
        self.shared.lock().log.release(volume, index);
    }

    fn note_caught_up(&mut self, volume: VolumeId, caught_up: Option<CaughtUp>) {
        if let Some(proof) = &mut self.shared.lock().proof {
            proof.note_caught_up(volume, caught_up);
        }
    }

    fn fill(&self) -> f64 {
        f64::from_bits(self.shared.fill.load(Relaxed))
    }

    fn room(&self) -> usize {
        self.shared.room.load(Relaxed)
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        emberfs_spin::lock(&self.state)
    }

    fn flushed(&self) -> JournalMark {
        JournalMark(self.flushed.load(SeqCst))
    }

    fn publish_fill(&self, log: &Log<Mapping>) {
        self.fill.store(log.fill().to_bits(), Relaxed);
        self.room.store(log.room(), Relaxed);
    }

    fn confirm(&self, state: &mut State, flush: &Flush) {
        state.log.confirm(flush);
        if let Some(marker) = &mut state.flushed_marker {
            marker.write(0, &state.log.confirmed().to_le_bytes());
        }
        if let Some(proof) = &mut state.proof {
            proof.note_flush(&state.log);
        }
        self.publish_fill(&state.log);
        self.flushed.store(state.log.flushed().0, SeqCst);
    }

    fn run_flusher(&self, spin: Duration, mut disk: impl FnMut(&Flush) -> io::Result<()>) {
        // When to see whether the journal has gone idle.
        let mut marker_due: Option<Instant> = None;
        loop {
            let is_closed = self.is_closed.load(SeqCst);
            if is_closed || marker_due.is_some_and(|due| due <= Instant::now()) {
                let is_idle = self.mark_if_idle();
                marker_due = (!is_idle).then(|| Instant::now() + MARKER_AFTER);
            }
            while let Some((flush, delay, may_submit)) = self.next_batch() {
                let next_beat = Instant::now() + Duration::from_nanos(self.beat.load(Relaxed));
                thread::sleep(delay);
                if !(may_submit && !is_closed && self.submit(&flush)) {
                    if let Err(error) = disk(&flush) {
                        return self.fail(&mut self.lock(), &error);
                    }
                    self.confirm(&mut self.lock(), &flush);
                    self.wake_shards(|waker| waker.is_armed.swap(false, SeqCst));
                    thread::sleep(next_beat.duration_since(Instant::now()));
                }
                marker_due = Some(Instant::now() + MARKER_AFTER);
            }
            if is_closed {
                // Nobody is left to collect, and no write may outlive the journal.
                let submitted = self.lock().submitted.take();
                if let Some(((_, mut submission), aio)) = submitted.zip(self.aio()) {
                    submission.wait(aio, false);
                }
                return;
            }
            let is_wanted = || self.is_flusher_busy.load(Relaxed).then_some(());
            if emberfs_spin::poll(spin, thread::yield_now, is_wanted).is_none() {
                match marker_due {
                    Some(due) => thread::park_timeout(due.duration_since(Instant::now())),
                    None => thread::park(),
                }
            }
        }
    }

    /// Returns false if a batch is under way. Otherwise the flusher has any marker that is missing to write.
    fn mark_if_idle(&self) -> bool {
        let mut state = self.lock();
        let is_idle = !self.is_flusher_busy.load(Relaxed);
        if is_idle && state.log.mark_idle() {
            self.is_flusher_busy.store(true, Relaxed);
        }
        is_idle
    }

    fn aio(&self) -> Option<&Aio> {
        self.aio.get()?.as_ref()
    }

    /// Starts a batch and leaves its results to the collector, if that is possible.
    fn submit(&self, flush: &Flush) -> bool {
        let submission = Submission::of(flush, &self.pages);
        let Some(submission) = submission.filter(|_| self.has_collector.load(Relaxed)) else {
            return false;
        };
        let Some(aio) = self.aio.get_or_init(|| Aio::new().ok()) else { return false };
        // A result may be collected before the system call has returned.
        self.lock().submitted = Some((flush.clone(), submission));
        let refused = Submission::write(flush, &self.pages, aio, Some(self.completions.as_fd()));
        if refused > 0 {
            self.refuse(refused);
        }
        true
    }

    /// Notes that the kernel has not taken some requests of the submitted batch.
    fn refuse(&self, count: usize) -> bool {
        let mut state = self.lock();
        state.submitted.as_mut().expect("it awaits those requests").1.note_refusal(count);
        self.advance(state)
    }

    /// Takes the submitted batch's next step, without waiting. Returns whether the collector is done with it.
    fn advance(&self, mut state: MutexGuard<'_, State>) -> bool {
        let step = state.submitted.as_mut().expect("a batch is under way").1.next_step();
        match step {
            Step::Wait => return false,
            Step::Sync => {
                drop(state);
                let aio = self.aio().expect("it has taken the writes");
                let has_begun = aio.submit_sync(self.pages.file(), Some(self.completions.as_fd()));
                return !has_begun && self.refuse(1);
            }
            Step::Failed(error) => self.fail(&mut state, &error),
            Step::Refused => state.refused = state.submitted.take().map(|(flush, _)| flush),
            Step::Durable => {
                let (flush, _) = state.submitted.take().expect("it has just been used");
                self.confirm(&mut state, &flush);
                self.is_flusher_busy.store(false, Relaxed);
                drop(state);
                self.wake_shards(|waker| waker.is_armed.swap(false, SeqCst));
            }
        }
        true
    }

    /// The flusher stays busy after this, so no other batch begins.
    fn fail(&self, state: &mut State, error: &io::Error) {
        state.proof.iter_mut().for_each(RestartProof::withdraw);
        self.failure.store(error.raw_os_error().unwrap_or(libc::EIO), SeqCst);
        self.wake_shards(|_| true);
    }

    /// Begins a batch for the flusher, or marks the flusher idle. It does neither while a result has
    /// yet to be collected. It also returns the delay to pretend, and whether the batch may be submitted.
    fn next_batch(&self) -> Option<(Flush, Duration, bool)> {
        let mut state = self.lock();
        if state.submitted.is_some() {
            return None;
        }
        if let Some(flush) = state.refused.take() {
            return Some((flush, Duration::ZERO, false));
        }
        let flush = self.is_flusher_busy.load(Relaxed).then(|| state.log.begin_flush()).flatten();
        self.is_flusher_busy.store(flush.is_some(), Relaxed);
        Some((flush?, state.delay, true))
    }

    fn wake_shards(&self, is_wanted: impl Fn(&Waker) -> bool) {
        for waker in emberfs_spin::lock(&self.wakers).iter().filter(|waker| is_wanted(waker)) {
            // The write fails only if the counter is full, which takes 2^64 of them.
            _ = rustix::io::write(&waker.eventfd, &1u64.to_ne_bytes());
        }
    }
}

impl Flusher {
    fn wake(&self) {
        self.thread.as_ref().expect("it has not been dropped").thread().unpark();
    }
}

impl Drop for Flusher {
    /// No write may still be on its way when the journal is opened again.
    fn drop(&mut self) {
        self.shared.is_closed.store(true, SeqCst);
        self.wake();
        _ = self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::Epoch;

    use super::*;
    use crate::FlushMethod;

    #[test]
    fn entries_that_come_within_a_beat_share_a_batch_and_the_last_is_flushed_too() {
        const BEAT: Duration = Duration::from_millis(20);
        let file = tempfile::tempfile().unwrap();
        file.set_len(1 << 20).unwrap();
        let (log, _) = Log::open(Mapping::of(file, FlushMethod::Direct).unwrap(), 1).unwrap();
        let (began, (batch, batches)) = (Instant::now(), mpsc::channel());
        let disk = move |_: &Flush| batch.send(()).map_err(io::Error::other);
        let mut journal = FileJournal::start(log, 0, None, Duration::ZERO, disk).unwrap();
        journal.set_flush_delay(Duration::from_nanos(1));
        journal.set_beat(Some(BEAT));
        for epoch in 1..50 {
            journal.append(VolumeId::ROOT, &JournalEntry::Seal(Epoch(epoch))).unwrap();
            journal.start_flush();
            thread::sleep(BEAT / 20);
        }
        while journal.flushed().unwrap() < journal.appended() {
            thread::sleep(BEAT / 20);
        }
        assert!(BEAT * (batches.try_iter().count() as u32 - 1) <= began.elapsed());
    }

    #[test]
    fn a_failed_flush_is_never_confirmed_or_followed_by_another() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(1 << 20).unwrap();
        let (log, _) = Log::open(Mapping::of(file, FlushMethod::Direct).unwrap(), 1).unwrap();
        let attempts = Arc::new(AtomicUsize::new(0));
        let counted = attempts.clone();
        let disk = move |_: &Flush| match counted.fetch_add(1, SeqCst) {
            0 => Err(io::Error::from_raw_os_error(libc::ENOSPC)),
            _ => Ok(()),
        };
        let mut first = FileJournal::start(log, 0, None, Duration::ZERO, disk).unwrap();
        first.set_flush_delay(Duration::from_nanos(1));
        let second = first.share().unwrap();
        for mut journal in [first, second] {
            journal.append(VolumeId::ROOT, &JournalEntry::Seal(Epoch(1))).unwrap();
            journal.start_flush();
            while journal.may_sleep() {
                thread::yield_now();
            }
            assert_eq!(journal.flushed().unwrap_err().raw_os_error(), Some(libc::ENOSPC));
            assert_eq!(journal.shared.flushed(), JournalMark(0));
        }
        assert_eq!(attempts.load(SeqCst), 1);
    }
}
