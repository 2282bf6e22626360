//! Reads what a daemon that has ended left unanswered in a process log.
//!
//! The process may still be looking at the log, to learn what became of its calls. So its slots and
//! the daemon's cursors stay exactly as that daemon left them.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::{Acquire, SeqCst};

use emberfs_types::{FileId, VolumeId, WAIT_MAX};
use rustix::mm::{MapFlags, ProtFlags};
use rustix::thread::futex;

use crate::layout::{
    FREED, LOG_BYTES, RECORD_ALIGN, RING_BYTES, RING_START, SLOTS, Slot, TAIL, TAKEN, Tail,
};
use crate::memory::Memory;
use crate::receiver::read_record;
use crate::truncation::Guard;
use crate::{Request, WriteToken};

/// What is unanswered in a log. Like the log, it cannot be trusted.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Leftover {
    /// The file and the token of each logged write that may be lost, in the order of the log.
    pub writes: Vec<(FileId, WriteToken)>,
    /// By slot, the volume of a change for which the process gets `EIO`, without knowing its outcome.
    pub doubts: [Option<VolumeId>; SLOTS],
    /// Whether some records could not be read.
    pub is_garbled: bool,
}

impl Leftover {
    /// Whether a log is closed, and has neither a record nor a waiter. This is much cheaper than [`Self::close`].
    pub fn is_finished(file: BorrowedFd) -> bool {
        let mut page = [0; RING_START];
        let is_whole = rustix::io::pread(file, &mut page, 0) == Ok(page.len());
        let word = |at: usize| u64::from_ne_bytes(*page[at..].first_chunk().expect("in the page"));
        let (tail, sleeps) = (Tail(word(TAIL)), |it: Slot| word(it.state()) as u32 == Slot::ASLEEP);
        is_whole
            && tail.has(Tail::CLOSED)
            && tail.place() == word(FREED)
            && !Slot::all().any(sleeps)
    }

    /// Closes a log, so that nothing more is added to it, wakes its waiters, and reads it. It is mapped
    /// only meanwhile.
    pub fn close(file: BorrowedFd) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let memory = Memory::map(file, LOG_BYTES, access, MapFlags::empty())?;
        let _guard = Guard::new(&memory)?;
        let tail = Tail(memory.u64(TAIL).fetch_or(Tail::CLOSED, SeqCst));
        let (end, taken, now) = (tail.place(), memory.u64(TAKEN).load(Acquire), crate::now());
        let mut place = Tail(memory.u64(FREED).load(Acquire)).place() & !(RECORD_ALIGN as u64 - 1);
        let mut leftover = Self::default();
        for slot in Slot::all() {
            // The kernel wakes only one waiter when the daemon dies, and that one may not pass it on.
            if memory.u32(slot.state()).load(SeqCst) == Slot::ASLEEP {
                _ = futex::wake(memory.u32(slot.state()), futex::Flags::empty(), 1);
            }
            let volume = memory.u64(slot.doubt()).load(Acquire).checked_sub(1);
            leftover.doubts[slot.index()] = volume.map(|volume| VolumeId(volume as u32));
        }
        while (1..=RING_BYTES as u64).contains(&end.wrapping_sub(place))
            && let Ok((header, request)) = read_record(&memory, place, end)
        {
            // The library repeats a call that was never taken, unless it has already given up on it.
            let is_abandoned =
                place >= taken && tail.has(Tail::CLOSED) && now - header.stamp >= WAIT_MAX;
            leftover.writes.extend(request.logged());
            if let (Request::File { file, .. }, Some(slot)) = (request, header.slot)
                && request.mutates()
                && is_abandoned
            {
                leftover.doubts[slot.index()] = Some(file.volume);
            }
            place += header.span();
        }
        leftover.is_garbled = place != end;
        Ok(leftover)
    }
}
