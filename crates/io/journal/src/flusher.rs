//! The thread that waits for the disk, so that the core never does.
//!
//! It flushes one batch at a time, while the next one grows. Once a batch has failed it takes no
//! other, so nothing is confirmed from then on (R3).

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use emberfs_spin::jobs;
use rustix::event::{EventfdFlags, eventfd};

use crate::Flush;

/// How long the thread polls for another batch. It spans the gaps of ordinary mail traffic.
const SPIN: Duration = Duration::from_millis(5);

/// The outcome while there is none. A batch that has ended leaves 0, or an error number.
const BUSY: i32 = -1;

/// How to flush a batch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Manner {
    /// Whether to poll for the disk, and then for the next batch.
    pub polls: bool,
    /// How long to pretend that the disk is slow.
    pub delay: Duration,
}

type Job = (Flush, Manner);

#[derive(Debug)]
struct Shared {
    outcome: AtomicI32,
    /// The thread pays for waking the core only if the core has said that it sleeps.
    core_sleeps: AtomicBool,
    wake: OwnedFd,
}

#[derive(Debug)]
pub(crate) struct Flusher {
    /// Taken when the flusher is dropped.
    thread: Option<(mpsc::SyncSender<Job>, JoinHandle<()>)>,
    shared: Arc<Shared>,
    under_way: Option<Flush>,
}

impl Flusher {
    pub fn new(
        mut disk: impl FnMut(&Flush, Manner) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let wake = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let shared = Arc::new(Shared { outcome: BUSY.into(), core_sleeps: false.into(), wake });
        let (sender, queue) = mpsc::sync_channel::<Job>(1);
        let report = shared.clone();
        let thread = thread::Builder::new().name("flusher".into()).spawn(move || {
            let mut spin = Duration::ZERO;
            while let Some((flush, manner)) = jobs(&queue, spin, thread::yield_now).next() {
                spin = if manner.polls { SPIN } else { Duration::ZERO };
                thread::sleep(manner.delay);
                let errno = |error: io::Error| error.raw_os_error().unwrap_or(libc::EIO);
                report.outcome.store(disk(&flush, manner).map_or_else(errno, |()| 0), SeqCst);
                if report.core_sleeps.swap(false, SeqCst) {
                    // It fails only if the counter is full, and then the core is awake anyway.
                    let _ = rustix::io::write(&report.wake, &1u64.to_ne_bytes());
                }
            }
        })?;
        Ok(Self { thread: Some((sender, thread)), shared, under_way: None })
    }

    pub fn is_idle(&self) -> bool {
        self.under_way.is_none()
    }

    pub fn start(&mut self, flush: Flush, manner: Manner) {
        assert!(self.under_way.replace(flush.clone()).is_none(), "one batch at a time");
        let (jobs, _) = self.thread.as_ref().expect("not dropped");
        jobs.send((flush, manner)).expect("the thread outlives its queue");
    }

    /// The batch under way, if it is now durable. One that failed stays under way for ever.
    pub fn take_flushed(&mut self) -> io::Result<Option<Flush>> {
        match self.shared.outcome.load(SeqCst) {
            BUSY => Ok(None),
            0 => {
                self.shared.outcome.store(BUSY, SeqCst);
                Ok(self.under_way.take())
            }
            errno => Err(io::Error::from_raw_os_error(errno)),
        }
    }

    /// Asks to be woken when the batch under way ends. False if it has ended already.
    pub fn arm(&self) -> bool {
        // It fails only if there is no earlier wake-up to clear.
        let _ = rustix::io::read(&self.shared.wake, &mut [0; 8]);
        self.shared.core_sleeps.store(!self.is_idle(), SeqCst);
        self.shared.outcome.load(SeqCst) == BUSY
    }

    pub fn wake_fd(&self) -> BorrowedFd<'_> {
        self.shared.wake.as_fd()
    }
}

impl Drop for Flusher {
    /// No write may still be on its way when the journal is opened again.
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.thread.take() {
            drop(jobs);
            let _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::{Epoch, Journal, JournalEntry, VolumeId};

    use super::*;
    use crate::{Log, SimMedium};

    #[test]
    fn a_failed_flush_is_never_confirmed_or_followed_by_another() {
        let disk = |_: &Flush, _| Err(io::Error::from_raw_os_error(libc::ENOSPC));
        let mut flusher = Flusher::new(disk).unwrap();
        let (mut log, _) = Log::open(SimMedium::new(1 << 20), 1).unwrap();
        log.append(VolumeId::ROOT, &JournalEntry::Seal(Epoch(1))).unwrap();
        flusher.start(log.begin_flush().unwrap(), Manner::default());
        while flusher.arm() {
            thread::yield_now();
        }
        for _ in 0..3 {
            assert_eq!(flusher.take_flushed().unwrap_err().raw_os_error(), Some(libc::ENOSPC));
            assert!(!flusher.is_idle());
        }
    }
}
