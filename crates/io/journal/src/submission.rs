//! Makes a batch durable with one flush of the disk's cache, however many ranges it has.
//!
//! A single range is one durable write. Several, such as a batch and its mirror, are written at once,
//! and one `fdatasync` follows when all have ended. If the kernel refuses any request, the batch is
//! written again a range at a time, once the others have ended. None of it is confirmed by then.

use std::cell::OnceCell;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use crate::Flush;
use crate::aio::Aio;
use crate::mapping::Pages;

/// A larger batch is not submitted, since the kernel might write only a part of it.
const SUBMIT_MAX: u64 = 64 << 20;

/// A batch that is in the kernel's hands.
#[derive(Debug)]
pub(crate) struct Submission {
    /// The requests that have yet to end, and the bytes that have yet to be written.
    requests: usize,
    bytes: u64,
    owes_sync: bool,
    is_refused: bool,
    error: Option<io::Error>,
}

/// What a [`Submission`] needs next.
pub(crate) enum Step {
    /// Another result.
    Wait,
    /// An `fdatasync`, which it now counts as under way.
    Sync,
    Refused,
    Failed(io::Error),
    Durable,
}

impl Submission {
    /// The state of a batch once all its writes have begun, if it can be submitted.
    pub fn of(flush: &Flush, pages: &Pages) -> Option<Self> {
        let requests = flush.pages().count();
        let bytes = flush.pages().map(|range| range.end - range.start).sum();
        let this =
            Self { requests, bytes, owes_sync: requests > 1, is_refused: false, error: None };
        (pages.is_image() && bytes <= SUBMIT_MAX).then_some(this)
    }

    /// Begins a batch's writes, and returns how many the kernel has refused.
    pub fn write(flush: &Flush, pages: &Pages, aio: &Aio, eventfd: Option<BorrowedFd>) -> usize {
        let (count, writes) = (flush.pages().count(), flush.pages().map(|it| pages.source(it)));
        count - aio.submit(pages.file(), writes, count == 1, eventfd)
    }

    pub fn note_result(&mut self, result: io::Result<usize>) {
        self.requests -= 1;
        match result {
            Ok(written) => self.bytes -= written as u64,
            Err(error) => self.error = Some(error),
        }
    }

    pub fn note_refusal(&mut self, requests: usize) {
        self.requests -= requests;
        self.is_refused |= requests > 0;
    }

    /// Takes the results of all the requests that are under way.
    pub fn wait(&mut self, aio: &Aio, polls: bool) {
        while self.requests > 0 {
            self.note_result(aio.wait(polls));
        }
    }

    pub fn next_step(&mut self) -> Step {
        if self.requests > 0 {
            Step::Wait
        } else if let Some(error) = self.error.take() {
            Step::Failed(error)
        } else if self.is_refused {
            Step::Refused
        } else if self.bytes > 0 {
            Step::Failed(io::ErrorKind::WriteZero.into())
        } else if std::mem::take(&mut self.owes_sync) {
            self.requests = 1;
            Step::Sync
        } else {
            Step::Durable
        }
    }
}

/// Writes batches on the calling thread, and waits for them.
pub(crate) struct Writer {
    pages: Arc<Pages>,
    /// Whether the thread has a core of its own, on which to poll for the disk.
    polls: bool,
    /// The kernel's queue, if it gives us one. It makes a process slower to exit, so it is made only when needed.
    aio: OnceCell<Option<Aio>>,
}

impl Writer {
    pub const fn new(pages: Arc<Pages>, polls: bool) -> Self {
        Self { pages, polls, aio: OnceCell::new() }
    }

    pub fn write(&self, flush: &Flush) -> io::Result<()> {
        let Self { pages, polls, aio } = self;
        if let Some(mut submission) =
            Submission::of(flush, pages).filter(|it| *polls || it.owes_sync)
            && let Some(aio) = aio.get_or_init(|| Aio::new().ok())
        {
            submission.note_refusal(Submission::write(flush, pages, aio, None));
            loop {
                match submission.next_step() {
                    Step::Wait => submission.wait(aio, *polls),
                    Step::Sync if *polls && aio.submit_sync(pages.file(), None) => {}
                    Step::Sync => return Ok(rustix::fs::fdatasync(pages.file())?),
                    Step::Refused => break,
                    Step::Failed(error) => return Err(error),
                    Step::Durable => return Ok(()),
                }
            }
        }
        flush.pages().try_for_each(|range| pages.flush(range))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last step of two writes of a page, with these results. `None` is a refusal.
    fn last_step(results: &[Option<io::Result<usize>>]) -> &'static str {
        let mut submission = Submission {
            requests: 2,
            bytes: 8192,
            owes_sync: true,
            is_refused: false,
            error: None,
        };
        let mut step = Step::Wait;
        for result in results {
            assert!(matches!(step, Step::Wait | Step::Sync), "it has ended early");
            match result {
                Some(Ok(written)) => submission.note_result(Ok(*written)),
                Some(Err(error)) => submission.note_result(Err(error.kind().into())),
                None => submission.note_refusal(1),
            }
            step = submission.next_step();
        }
        match step {
            Step::Wait => "wait",
            Step::Sync => "sync",
            Step::Refused => "refused",
            Step::Failed(_) => "failed",
            Step::Durable => "durable",
        }
    }

    #[test]
    fn a_batch_is_durable_only_once_all_its_writes_and_then_a_sync_have_succeeded() {
        let (page, error) = (|| Some(Ok(4096)), || Some(Err(io::ErrorKind::Other.into())));
        assert_eq!(last_step(&[page()]), "wait");
        assert_eq!(last_step(&[page(), page()]), "sync");
        assert_eq!(last_step(&[page(), page(), Some(Ok(0))]), "durable");
        assert_eq!(last_step(&[page(), page(), error()]), "failed");
        assert_eq!(last_step(&[page(), page(), None]), "refused");
        assert_eq!(last_step(&[error(), page()]), "failed");
        assert_eq!(last_step(&[page(), Some(Ok(512))]), "failed");
        assert_eq!(last_step(&[None, page()]), "refused");
        assert_eq!(last_step(&[None, error()]), "failed", "a failed write is never tried again");
    }
}
