//! Hands the node a long write's data, in steps between which it can serve others.
//!
//! The node answers a log's steps in order. So the process publishes as many as its ring has room for, and waits only
//! for the last of those.

use std::io::IoSlice;
use std::sync::MutexGuard;

use emberfs_shm::{FileCall, Outcome, Request, WRITE_MAX, Waiter};

use crate::connection::Connection;
use crate::io::total;
use crate::open_file::{Backing, OpenFile};

/// The ring holds this many steps beside the one that is waited for.
const AHEAD_MAX: usize = 2;

/// A step that nobody waits for.
struct Ahead<'a>(&'a Connection, Waiter<'a>);

impl Drop for Ahead<'_> {
    /// A late answer must not pass for that of a later call.
    fn drop(&mut self) {
        if self.1.outcome().is_none() && !self.1.retire_slot() {
            self.0.sender.close();
        }
    }
}

impl OpenFile<'_> {
    /// Stages `len` bytes. No other thread can stage any until the guard is dropped.
    pub fn stage(&self, mut data: &[IoSlice], len: usize) -> Option<MutexGuard<'_, ()>> {
        let turn = self.retry().attempt(|| self.connection.staging.try_lock().ok())?;
        let (mut at, mut ahead) = (0, <[Option<Ahead>; AHEAD_MAX]>::default());
        let mut send = |step: &[IoSlice]| {
            let call = FileCall::Stage { at: at as u32, len: len as u32 };
            at += total(step)?;
            if at < len
                && let Some(place) = ahead.iter_mut().find(|it| it.is_none())
                && let sent @ Some(_) = self.send_ahead(call, step)
            {
                *place = sent;
                return Some(());
            }
            let reply = self.ask(call, step)?;
            let mut earlier = std::mem::take(&mut ahead).into_iter().flatten();
            let are_done = earlier.all(|it| it.1.outcome() == Some(Outcome::Done));
            (are_done && reply.outcome == Outcome::Done).then_some(())
        };
        while let Some(first) = data.first() {
            let ends = data.iter().scan(0, |end, buffer| {
                *end += buffer.len();
                Some(*end)
            });
            let fitting = ends.take_while(|&end| end <= WRITE_MAX).count();
            if fitting == 0 {
                first.chunks(WRITE_MAX).try_for_each(|step| send(&[IoSlice::new(step)]))?;
            } else {
                send(&data[..fitting])?;
            }
            data = &data[fitting.max(1)..];
        }
        Some(turn)
    }

    /// A real descriptor may have to be registered first, which only an answer shows.
    fn send_ahead(&self, call: FileCall, step: &[IoSlice]) -> Option<Ahead<'_>> {
        let Backing::Lazy(lazy) = self.backing else { return None };
        let (connection, request) =
            (self.connection, Request::File { file: self.file, open: lazy.open(), call });
        (!connection.is_frozen() && connection.sender.has_room_for(2)).then_some(())?;
        let waiter = connection.sender.ask(&request, step).ok()?;
        connection.announce(waiter.published);
        Some(Ahead(connection, waiter))
    }
}
