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
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Release;

use emberfs_types::{Epoch, FileId, Instant, VolumeId};
use rustix::mm::{MapFlags, ProtFlags};

use crate::layout::{self, FREED, Header, LOG_BYTES, RECORD_ALIGN, RING_BYTES, TAIL};
use crate::memory::Memory;
use crate::{OpenId, Request, Slot, WriteToken};

/// Half of the ring, so that there is room to copy them all.
const FILES_MAX: usize = RING_BYTES / RECORD_ALIGN / 2;

/// The node's mapping of an intent file. Whenever its writer is killed, the file still names every
/// file that has been added and not taken out. So a record that counts is never overwritten.
#[derive(Debug)]
pub struct Intents {
    memory: Memory,
    /// How much of the file has its pages, so that no store to it needs space.
    allocated: usize,
    /// The place of the first of `writes`.
    start: u64,
    writes: Vec<(FileId, WriteToken)>,
}

impl Intents {
    /// Makes an empty intent file of a new file.
    pub fn create(file: &File) -> io::Result<Self> {
        file.set_len(LOG_BYTES as u64)?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let (memory, mut allocated) =
            (Memory::map(file.as_fd(), LOG_BYTES, access, MapFlags::empty())?, 0);
        memory.populate_to(0, &mut allocated, layout::RING_START)?;
        Ok(Self { memory, allocated, start: 0, writes: Vec::new() })
    }

    /// Whether it names no file.
    pub const fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// Names a file. If that fails, the process must not log writes to it.
    pub fn add(&mut self, file: FileId, token: WriteToken) -> io::Result<()> {
        if self.writes.iter().rev().any(|&(named, _)| named == file) {
            return Ok(());
        }
        if self.writes.len() == FILES_MAX {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.store(self.end(), file, token)?;
        self.writes.push((file, token));
        self.publish();
        Ok(())
    }

    /// Takes out the files to which no write can be unanswered, now or later. Without space, some stay.
    pub fn retain(&mut self, mut may_be_written: impl FnMut(FileId) -> bool) {
        let named = self.writes.len();
        while self.writes.pop_if(|(file, _)| !may_be_written(*file)).is_some() {}
        if self.writes.len() < named {
            self.publish();
        }
        if self.writes.iter().all(|&(file, _)| may_be_written(file)) {
            return;
        }
        let (start, mut kept) = (self.end(), self.writes.clone());
        kept.retain(|&(file, _)| may_be_written(file));
        let mut copies = (start..).step_by(RECORD_ALIGN).zip(&kept);
        if copies.all(|(place, &(file, token))| self.store(place, file, token).is_ok()) {
            (self.start, self.writes) = (start, kept);
            self.publish();
        }
    }

    /// Names the volume in which the call in a slot may be making a change, or none.
    pub fn set_doubt(&self, slot: Slot, volume: Option<VolumeId>) {
        let word = volume.map_or(0, |volume| u64::from(volume.0) + 1);
        self.memory.u64(slot.doubt()).store(word, Release);
    }

    const fn end(&self) -> u64 {
        self.start + (self.writes.len() * RECORD_ALIGN) as u64
    }

    fn store(&mut self, place: u64, file: FileId, token: WriteToken) -> io::Result<()> {
        let write = Request::Logged { file, open: OpenId(0), offset: 0, epoch: Epoch(0), token };
        let mut record = [0; RECORD_ALIGN];
        let (header, request) = record.split_at_mut(Header::BYTES);
        let request_len = postcard::to_slice(&write, request).expect("every request fits").len();
        let fields = Header { stamp: Instant(0), payload_len: 0, request_len, slot: None };
        header.copy_from_slice(&fields.encode());
        let [(offset, _), _] = layout::runs(place, 0);
        self.memory.populate_to(0, &mut self.allocated, offset + RECORD_ALIGN)?;
        self.memory.write(offset, &record);
        Ok(())
    }

    /// Between the two stores the file names the old files and the new. An end before the start names none.
    fn publish(&mut self) {
        if self.writes.is_empty() {
            self.start = 0;
        }
        self.memory.u64(TAIL).store(self.end(), Release);
        self.memory.u64(FREED).store(self.start, Release);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Leftover;

    #[test]
    fn the_next_daemon_reads_the_files_that_were_added_and_not_taken_out() {
        let (file, mut rng) = (tempfile::tempfile().unwrap(), SmallRng::seed_from_u64(1));
        let (mut intents, mut named) = (Intents::create(&file).unwrap(), BTreeSet::new());
        for _ in 0..3000 {
            let some = FileId::from_number(rng.random_range(0..40));
            match rng.random_range(0..500) {
                0 => (intents.retain(|_| false), named.clear()).0,
                1..250 => (intents.add(some, WriteToken(1)).unwrap(), named.insert(some)).0,
                _ => (intents.retain(|it| it != some), named.remove(&some)).0,
            }
            let found = Leftover::close(file.as_fd()).unwrap().writes;
            assert_eq!(found.iter().map(|&(file, _)| file).collect::<BTreeSet<_>>(), named);
        }
    }
}
