//! Reads what a daemon that has ended left unanswered in a process log.
//!
//! The process may still be looking at the log, to learn what became of its calls. So its slots and
//! the daemon's cursors stay exactly as that daemon left them.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::{Acquire, SeqCst};

use emberfs_types::FileId;
use rustix::mm::{MapFlags, ProtFlags};

use crate::layout::{FREED, LOG_BYTES, RECORD_ALIGN, RING_BYTES, TAIL, Tail};
use crate::memory::Memory;
use crate::receiver::read_record;
use crate::truncation::Guard;
use crate::{Request, WriteToken};

/// What is unanswered in a log. Like the log, it cannot be trusted.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Leftover {
    /// The file and the token of each logged write that may be lost, in the order of the log.
    pub writes: Vec<(FileId, WriteToken)>,
    /// Whether some records could not be read.
    pub is_garbled: bool,
}

impl Leftover {
    /// Closes a log, so that nothing more is added to it, and reads it. It is mapped only meanwhile.
    pub fn close(file: BorrowedFd) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let memory = Memory::map(file, LOG_BYTES, access, MapFlags::empty())?;
        let _guard = Guard::new(&memory)?;
        let end = Tail(memory.u64(TAIL).fetch_or(Tail::CLOSED, SeqCst)).place();
        let mut place = Tail(memory.u64(FREED).load(Acquire)).place() & !(RECORD_ALIGN as u64 - 1);
        let mut leftover = Self::default();
        while (1..=RING_BYTES as u64).contains(&end.wrapping_sub(place))
            && let Ok((header, request)) = read_record(&memory, place, end)
        {
            if let Request::Logged { file, token, .. } = request {
                leftover.writes.push((file, token));
            }
            place += header.span();
        }
        leftover.is_garbled = place != end;
        Ok(leftover)
    }
}
