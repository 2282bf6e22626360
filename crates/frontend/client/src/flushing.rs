//! Makes the `close` of a lazy descriptor wait for the commit of its changes (R2).
//!
//! The node does the same for a real descriptor, when the kernel tells it of the close.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use emberfs_shm::{FileCall, Request};

use crate::Served;
use crate::connection::{Retry, done};
use crate::table::Lazy;

/// Counts the changes through a lazy file, and how many of them are known to be committed.
pub struct Changes {
    made: AtomicU64,
    committed: AtomicU64,
}

impl Changes {
    pub fn clear(&self) {
        self.committed.store(self.made.load(SeqCst), SeqCst);
    }

    /// Counts a change that has been logged or answered, before it returns to the program.
    pub fn add(&self) {
        self.made.fetch_add(1, SeqCst);
    }

    /// Makes a call whose success shows that all earlier changes are committed.
    pub fn commit(&self, call: impl FnOnce() -> Served<()>) -> Served<()> {
        let made = self.made.load(SeqCst);
        Some(call()?.inspect(|()| _ = self.committed.fetch_max(made, SeqCst)))
    }

    fn are_committed(&self) -> bool {
        self.committed.load(SeqCst) >= self.made.load(SeqCst)
    }
}

/// Waits until the changes through a lazy file are committed, or [owes](crate::debts) that wait. `None` if the node could not be asked.
pub fn flush(lazy: &Lazy) -> Served<()> {
    if lazy.is_directory() || lazy.changes.are_committed() {
        return Some(Ok(()));
    }
    let request = Request::File { file: lazy.file(), open: lazy.open(), call: FileCall::Flush };
    lazy.process.serve(lazy.key(), |connection| {
        let (process, volume) = (lazy.process, lazy.file().volume);
        if process.may_defer(connection) && connection.guard_exit(process).is_some() {
            process.pay_unless_in(connection, volume);
            connection.sender.note_debt(volume);
            process.take_debt(connection);
            return Some(Ok(()));
        }
        lazy.changes.commit(|| done(connection.ask(&request, &[], Retry::Briefly)?.outcome))
    })
}
