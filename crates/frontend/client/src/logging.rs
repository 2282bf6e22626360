//! Decides whether a write may be logged, and so return without waiting for the node (R9, R10).
//!
//! That takes a [`Grant`] for the descriptor, a permit for the volume on the control page, and a log that
//! is still in the grant's generation. The server's module of the same name gives out all three.

use std::io::IoSlice;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use emberfs_shm::{Generation, OpenId, Request, WriteToken, now};
use emberfs_types::{Epoch, FileId, LOGGED_SIZE_MAX};

use crate::open_file::OpenFile;

/// The node's permission to log writes without waiting. It holds only for the id under which it was
/// given, since the node revokes it only when that id is closed.
pub struct Grant {
    /// Odd while the other fields are being changed. They must never be mixed from two grants.
    sequence: AtomicU32,
    /// Zero, or the serial number of the connection that it holds for.
    connection: AtomicU32,
    file: AtomicU64,
    open: AtomicU64,
    generation: AtomicU64,
    token: AtomicU64,
}

impl Grant {
    /// Does nothing if another call is setting the grant too.
    pub fn set(
        &self,
        (connection, file, open): (u32, FileId, OpenId),
        generation: Generation,
        token: WriteToken,
    ) {
        if self.sequence.fetch_or(1, SeqCst) & 1 == 0 {
            self.connection.store(connection, SeqCst);
            self.file.store(file.number(), SeqCst);
            self.open.store(open.0, SeqCst);
            self.generation.store(generation.0, SeqCst);
            self.token.store(token.0, SeqCst);
            self.sequence.fetch_add(1, SeqCst);
        }
    }

    /// The grant, if it was given for this connection, file and id.
    pub fn get(
        &self,
        (connection, file, open): (u32, FileId, OpenId),
    ) -> Option<(Generation, WriteToken)> {
        let before = self.sequence.load(SeqCst);
        let fits = self.connection.load(SeqCst) == connection
            && self.file.load(SeqCst) == file.number()
            && self.open.load(SeqCst) == open.0;
        let grant = (Generation(self.generation.load(SeqCst)), WriteToken(self.token.load(SeqCst)));
        (fits && before & 1 == 0 && self.sequence.load(SeqCst) == before).then_some(grant)
    }
}

impl OpenFile<'_> {
    /// Logs a write that fits one record. `None` if it must wait for the node instead.
    pub fn log_write(&self, data: &[IoSlice], offset: u64) -> Option<()> {
        (offset < LOGGED_SIZE_MAX).then_some(())?;
        let (open, epoch, token, generation) = self.permission_to_log()?;
        self.log(&Request::Logged { file: self.file, open, offset, epoch, token }, data, generation)
    }

    /// The descriptor's grant and its volume's permit, if it has both.
    pub fn permission_to_log(&self) -> Option<(OpenId, Epoch, WriteToken, Generation)> {
        let (file, open, connection) = (self.file, self.id()?, self.connection);
        let (generation, token) = self.grant().get((connection.serial, file, open))?;
        connection.guard_exit(self.process)?;
        Some((open, connection.control.permit(file.volume, now())?, token, generation))
    }

    /// Publishes a logged write, unless the grant has been revoked or the log is full.
    pub fn log(&self, request: &Request, data: &[IoSlice], generation: Generation) -> Option<()> {
        self.process.pay_unless_in(self.connection, self.file.volume);
        self.connection.log(request, data, generation).then(|| {
            self.connection.cache.own_writes.note(self.file);
            self.note_change();
        })
    }
}
