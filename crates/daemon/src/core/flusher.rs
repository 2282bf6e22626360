//! Runs the journal's flusher on the processor on which the first engine thread polls.
//!
//! The flusher is woken three times for each batch: to start it, when the disk has taken the write,
//! and when the disk has flushed its cache. On a processor of its own, each of those must first
//! bring that processor out of a halt, which is slow on a virtual machine. Or the scheduler queues
//! the flusher behind some other thread, for milliseconds. A polling engine thread's processor is
//! always awake, and that thread can yield it at once. The flusher then only submits the write, and
//! the engine thread collects the result, so one wake-up is left (`journal/waking-the-flusher.md`).
//!
//! The engine thread still makes no call to the disk, so a hung disk cannot block it (R19).

use emberfs_journal::FileJournal;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// The first engine thread's view of the flusher.
pub struct Flusher {
    journal: FileJournal,
    /// The one processor that the flusher is confined to, if it is.
    processor: Option<usize>,
}

impl Flusher {
    pub const fn new(journal: FileJournal) -> Self {
        Self { journal, processor: None }
    }

    /// Confines the flusher to the calling thread's processor, or gives it all that the caller may
    /// use. This makes a system call only if that is a change.
    pub fn share_processor(&mut self, is_shared: bool) {
        let processor = is_shared.then(sched_getcpu).filter(|&it| it < CpuSet::MAX_CPU);
        if std::mem::replace(&mut self.processor, processor) == processor {
            return;
        }
        self.journal.set_collecting(processor.is_some());
        let only = |processor| {
            let mut set = CpuSet::new();
            set.set(processor);
            Ok(set)
        };
        let allowed = processor.map_or_else(|| sched_getaffinity(None), only);
        let thread = Some(self.journal.flusher_id());
        if let Err(error) = allowed.and_then(|allowed| sched_setaffinity(thread, &allowed)) {
            tracing::debug!(%error, "cannot move the flusher");
        }
    }

    /// The journal, whose results the calling thread must collect.
    pub const fn journal(&mut self) -> &mut FileJournal {
        &mut self.journal
    }

    /// Whether the flusher, or the kernel on its behalf, may be waiting for the calling thread's processor.
    pub fn needs_processor(&self) -> bool {
        self.processor.is_some() && self.journal.is_flushing()
    }
}

#[cfg(test)]
mod tests {
    use emberfs_journal::Options;

    use super::*;

    #[test]
    fn the_flusher_is_confined_only_while_it_shares_a_processor() {
        let dir = tempfile::tempdir().unwrap();
        let options = Options { size: Options::SIZE_MIN, ..Options::default() };
        let (journal, _) = FileJournal::open(dir.path(), options).unwrap();
        let thread = Some(journal.flusher_id());
        let mut flusher = Flusher::new(journal);
        flusher.share_processor(true);
        let confined = sched_getaffinity(thread).unwrap();
        assert!(confined.count() == 1 && confined.is_set(flusher.processor.unwrap()));
        flusher.share_processor(false);
        assert_eq!(sched_getaffinity(thread), sched_getaffinity(None));
    }
}
