//! Threads that wait for the disk, so that the core never does.
//!
//! Each *lane* is a thread that flushes one batch at a time. Lanes may finish out of order, but
//! batches are reported in order, and none at all from the first that failed (R3).

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, eventfd};

use crate::Flush;
use crate::mapping::Pages;

/// How long the first lane polls for another batch. It spans the gaps of ordinary mail traffic.
const SPIN: Duration = Duration::from_millis(5);

/// A lane's outcome while it works. Afterwards it is 0, or an error number.
const BUSY: i32 = -1;

struct Job {
    flush: Flush,
    delay: Duration,
}

/// Wakes the core, but only if it has said that it sleeps.
#[derive(Debug)]
struct Bell {
    wanted: AtomicBool,
    event: OwnedFd,
}

#[derive(Debug)]
struct Lane {
    jobs: mpsc::SyncSender<Job>,
    outcome: Arc<AtomicI32>,
    thread: JoinHandle<()>,
}

#[derive(Debug)]
pub(crate) struct Flusher {
    lanes: Vec<Lane>,
    /// The batches not yet reported, oldest first, each with its lane.
    pending: VecDeque<(usize, Flush)>,
    bell: Arc<Bell>,
}

impl Flusher {
    pub fn new(
        lanes: usize,
        spin: bool,
        flush: impl Fn(&Flush) -> io::Result<()> + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let bell = Arc::new(Bell { wanted: AtomicBool::new(false), event });
        let lanes = (0..lanes).map(|number| {
            let (jobs, queue) = mpsc::sync_channel(1);
            let outcome = Arc::new(AtomicI32::new(0));
            let (flush, bell, result) = (flush.clone(), bell.clone(), outcome.clone());
            let spin = if spin && number == 0 { SPIN } else { Duration::ZERO };
            let thread =
                thread::Builder::new().name(format!("flusher-{number}")).spawn(move || {
                    while let Some(job) = next_job(&queue, spin) {
                        thread::sleep(job.delay);
                        let errno = |error: io::Error| error.raw_os_error().unwrap_or(libc::EIO);
                        result.store(flush(&job.flush).map_or_else(errno, |()| 0), SeqCst);
                        if bell.wanted.swap(false, SeqCst) {
                            // It fails only if the counter is full, and then the core is awake anyway.
                            let _ = rustix::io::write(&bell.event, &1u64.to_ne_bytes());
                        }
                    }
                })?;
            Ok(Lane { jobs, outcome, thread })
        });
        Ok(Self { lanes: lanes.collect::<io::Result<_>>()?, pending: VecDeque::new(), bell })
    }

    pub fn of(pages: Arc<Pages>, lanes: usize, spin: bool) -> io::Result<Self> {
        Self::new(lanes, spin, move |flush| flush.pages().try_for_each(|range| pages.flush(range)))
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.pending.len() < self.lanes.len()
    }

    pub fn start(&mut self, flush: Flush, delay: Duration) {
        let is_free = |number: &usize| self.pending.iter().all(|(lane, _)| lane != number);
        let number = (0..self.lanes.len()).find(is_free).expect("the flusher has room");
        let lane = &self.lanes[number];
        lane.outcome.store(BUSY, SeqCst);
        lane.jobs.send(Job { flush: flush.clone(), delay }).expect("a lane outlives its queue");
        self.pending.push_back((number, flush));
    }

    fn oldest_outcome(&self) -> i32 {
        self.pending.front().map_or(BUSY, |(lane, _)| self.lanes[*lane].outcome.load(SeqCst))
    }

    /// The oldest batch, if it is durable. One that failed stays the oldest for ever.
    pub fn pop(&mut self) -> io::Result<Option<Flush>> {
        match self.oldest_outcome() {
            BUSY => Ok(None),
            0 => Ok(self.pending.pop_front().map(|(_, flush)| flush)),
            errno => Err(io::Error::from_raw_os_error(errno)),
        }
    }

    /// Asks to be woken by the next batch that ends. False if there is one to pop already.
    pub fn arm(&self) -> bool {
        // It fails only if there is no old ring to clear.
        let _ = rustix::io::read(&self.bell.event, &mut [0; 8]);
        self.bell.wanted.store(true, SeqCst);
        self.oldest_outcome() == BUSY
    }

    pub fn wake_fd(&self) -> BorrowedFd<'_> {
        self.bell.event.as_fd()
    }
}

impl Drop for Flusher {
    /// No write may still be on its way when the journal is opened again.
    fn drop(&mut self) {
        for Lane { jobs, thread, .. } in self.lanes.drain(..) {
            drop(jobs);
            let _ = thread.join();
        }
    }
}

fn next_job(queue: &mpsc::Receiver<Job>, spin: Duration) -> Option<Job> {
    let began = Instant::now();
    while began.elapsed() < spin {
        match queue.try_recv() {
            Err(mpsc::TryRecvError::Empty) => std::hint::spin_loop(),
            other => return other.ok(),
        }
    }
    queue.recv().ok()
}

#[cfg(test)]
mod tests {
    use emberfs_types::{Epoch, Journal, JournalEntry, JournalMark, VolumeId};

    use super::*;
    use crate::{Log, SimMedium};

    #[test]
    fn nothing_is_reported_from_the_first_failed_batch_on() {
        let disk = |flush: &Flush| match flush.mark {
            JournalMark(2) => Err(io::Error::from_raw_os_error(libc::ENOSPC)),
            _ => Ok(()),
        };
        let mut flusher = Flusher::new(3, false, disk).unwrap();
        let (mut log, _) = Log::open(SimMedium::new(1 << 20), 1).unwrap();
        for epoch in 1..=3 {
            log.append(VolumeId::ROOT, &JournalEntry::Seal(Epoch(epoch))).unwrap();
            flusher.start(log.begin_flush().unwrap(), Duration::ZERO);
        }
        while flusher.lanes.iter().any(|lane| lane.outcome.load(SeqCst) == BUSY) {
            thread::yield_now();
        }
        assert_eq!(flusher.pop().unwrap().unwrap().mark, JournalMark(1));
        for _ in 0..3 {
            assert_eq!(flusher.pop().unwrap_err().raw_os_error(), Some(libc::ENOSPC));
        }
    }
}
