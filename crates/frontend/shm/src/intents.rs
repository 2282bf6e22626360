//! A process log's intent file, which names the files that the log may hold writes to.
//!
//! A log is anonymous memory, because only that can be sealed, and so it can be lost with the node's
//! processes. Like the write-intent bitmap of a RAID array, this file is written before the process
//! may log a write, and says what must be taken for lost if nothing better is known. Only the node can
//! open it. It also names the volume of each change that the process is waiting for, because the
//! library gives `EIO` for such a change if the daemon ends, and the process must then be fenced (R6).
//!
//! It has the layout of a log, with one empty write for each file. So the daemons of every release
//! read it as they would read a [left-over log](crate::Leftover).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use emberfs_types::{Epoch, FileId, Instant, VolumeId};

use crate::layout::{self, Header, LOG_BYTES, RECORD_ALIGN, RING_BYTES, TAIL};
use crate::{OpenId, Request, Slot, WriteToken};

/// The node's handle on an intent file. Whenever its writer is killed, the file still names every
/// file that has been added and not taken out.
#[derive(Debug)]
pub struct Intents {
    file: File,
    writes: Vec<(FileId, WriteToken)>,
    is_suspended: bool,
}

impl Intents {
    /// Makes an empty intent file of a new file.
    pub fn create(file: File) -> io::Result<Self> {
        file.set_len(LOG_BYTES as u64)?;
        // This allocates the first page, so that no later write to it needs space.
        file.write_all_at(&[0], 0)?;
        Ok(Self::resume(file, Vec::new()))
    }

    /// Takes over an intent file in which these writes have been found.
    pub const fn resume(file: File, writes: Vec<(FileId, WriteToken)>) -> Self {
        Self { file, writes, is_suspended: false }
    }

    /// Names a file. If that fails, the process must not log writes to it.
    pub fn add(&mut self, file: FileId, token: WriteToken) -> io::Result<()> {
        if self.writes.iter().rev().any(|&(named, _)| named == file) {
            return Ok(());
        }
        if self.writes.len() == RING_BYTES / RECORD_ALIGN {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.writes.push((file, token));
        self.write_from(self.writes.len() - 1).inspect_err(|_| _ = self.writes.pop())
    }

    /// Takes out the files to which no write can be unanswered, now or later.
    pub fn retain(&mut self, mut may_be_written: impl FnMut(FileId) -> bool) -> io::Result<()> {
        let Some(first) = self.writes.iter().position(|&(file, _)| !may_be_written(file)) else {
            return Ok(());
        };
        self.writes.retain(|&(file, _)| may_be_written(file));
        // Records only move towards the start, so each is in its old place or its new one throughout.
        self.write_from(first)
    }

    /// Names the volume in which the call in a slot may be making a change, or none.
    pub fn set_doubt(&self, slot: Slot, volume: Option<VolumeId>) -> io::Result<()> {
        let word = volume.map_or(0, |volume| u64::from(volume.0) + 1);
        self.file.write_all_at(&word.to_ne_bytes(), slot.doubt() as u64)
    }

    /// Says whether the log is empty and takes no writes for now. The intent file then names no file.
    pub fn set_suspended(&mut self, is_suspended: bool) -> io::Result<()> {
        self.is_suspended = is_suspended;
        self.write_end()
    }

    fn write_from(&self, first: usize) -> io::Result<()> {
        let mut records = vec![0; (self.writes.len() - first) * RECORD_ALIGN];
        for (record, &(file, token)) in records.chunks_mut(RECORD_ALIGN).zip(&self.writes[first..])
        {
            let write =
                Request::Logged { file, open: OpenId(0), offset: 0, epoch: Epoch(0), token };
            let (header, request) = record.split_at_mut(Header::BYTES);
            let request_len =
                postcard::to_slice(&write, request).expect("every request fits").len();
            let fields = Header { stamp: Instant(0), payload_len: 0, request_len, slot: None };
            header.copy_from_slice(&fields.encode());
        }
        let [(start, _), _] = layout::runs((first * RECORD_ALIGN) as u64, 0);
        self.file.write_all_at(&records, start as u64)?;
        self.write_end()
    }

    fn write_end(&self) -> io::Result<()> {
        let end = if self.is_suspended { 0 } else { self.writes.len() * RECORD_ALIGN };
        self.file.write_all_at(&(end as u64).to_ne_bytes(), TAIL as u64)
    }
}
