//! Logged appends, which return before the node has said where they end.
//!
//! Only the descriptor's offset depends on that answer, and few programs look at it. So the offset
//! is left *pending*, and the node leaves the end in the process log. Whoever needs the offset collects it
//! from there, and waits if it has not come (`journal/logged-appends.md`).
//!
//! Invariants:
//! - A connection has at most one append whose end has not been collected. Another waits for the node.
//! - A connection is not replaced until that end has been collected, so it outlives the daemon.
//! - An offset becomes pending only under its file's lock, so an upgrade meets none halfway.
//! - An append without an end has fenced its process (R6). It leaves the offset where it was.

use std::io::IoSlice;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use emberfs_shm::{Appended, Request, now};
use emberfs_types::{Instant, WAIT_MAX};

use crate::connection::Connection;
use crate::open_file::{Offset, OpenFile};
use crate::sys;
use crate::table::{Lazy, PendingOffset};

/// A longer append waits, so that admission control can let mail pass it.
const LOGGED_MAX: usize = 16 << 10;

/// The pause before each look for the end is an eighth of the append's age, and at least this.
const PAUSE_MIN: Duration = Duration::from_micros(20);

/// A logged append whose end has not been collected.
pub struct LoggedAppend {
    offset: PendingOffset,
    logged: Instant,
}

impl OpenFile<'_> {
    /// Logs an append that moves the offset. `None` if it must wait for the node instead.
    pub fn log_append(&self, offset: &Offset, data: &[IoSlice], len: usize) -> Option<()> {
        let connection = self.connection;
        let is_worth_it = len <= LOGGED_MAX && !offset.lazy.appends_wait.load(Relaxed);
        is_worth_it.then_some(())?;
        let (open, epoch, token, generation) = self.permission_to_log()?;
        let mut last = connection.last_append.try_lock().ok()?;
        connection.collect(&mut last).then_some(())?;
        let request = Request::LoggedAppend { file: self.file, open, epoch, token };
        connection.sender.expect_append();
        self.log(&request, data, generation)?;
        *last = Some(LoggedAppend { offset: offset.defer(), logged: now() });
        Some(())
    }
}

impl Connection {
    /// Gives the last append's end to its file, if it has come. Returns whether no append is left.
    fn collect(&self, last: &mut Option<LoggedAppend>) -> bool {
        let end = match self.sender.appended() {
            Appended::NotYet => return last.is_none(),
            Appended::At(end) => Some(end),
            Appended::Lost => None,
        };
        if let Some(append) = last.take() {
            append.offset.resolve(end);
        }
        true
    }

    /// The same, and also ends an append that has died with the daemon. Otherwise it fails with the
    /// append's age, or with `None` if another thread is at it. Signals must be blocked.
    pub fn finish_append(&self) -> Result<(), Option<Duration>> {
        let mut last = self.last_append.try_lock().map_err(|_| None)?;
        // The daemon may have answered just before it ended.
        if !self.collect(&mut last) && self.has_ended() && !self.collect(&mut last) {
            last.take().expect("it was not collected").offset.resolve(None);
        }
        last.as_ref().map_or(Ok(()), |append| Err(Some(now() - append.logged)))
    }
}

impl Lazy {
    /// Waits until the offset is not pending. Fails once the append itself would have (R11). The caller
    /// has the file's lock.
    #[cold]
    pub fn await_offset(&self) -> Option<()> {
        let began = now();
        while self.is_offset_pending() {
            let finish = |connection: &Connection| Some(connection.finish_append());
            let finished = self.process.with_old_connection(self.key(), finish);
            let Err(age) = finished.unwrap_or(Err(None)) else { continue };
            let age = age.unwrap_or_else(|| now() - began);
            (age < WAIT_MAX).then_some(())?;
            self.appends_wait.store(true, Relaxed);
            sys::sleep((age / 8).max(PAUSE_MIN).min(WAIT_MAX.saturating_sub(age)));
        }
        Some(())
    }
}
