//! Makes one `sendfile` or `copy_file_range` as atomic as one `read`.
//!
//! The kernel reads for these calls 64 KiB at a time, and a write could come between two reads. So the
//! [gate](super::gate) announces each call. Its first read is widened to all that the call wants, up to
//! 1 MiB, and the following ones are answered from those bytes.
//!
//! Invariant: those bytes serve no later call. The gate also announces a thread's next call of any kind,
//! before it lets that call go on, unless [`ANNOUNCING`] has passed.

use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{FileId, IO_MAX, Instant};
use rustc_hash::FxHashMap;

use super::unfinished::Unfinished;

/// For how long after a transfer has begun the gate announces its thread's next call.
pub const ANNOUNCING: Duration = Duration::from_mins(2);
/// For how long a transfer is followed. It must end well before the announcements do.
const FOLLOWING: Duration = Duration::from_mins(1);
/// Beyond this many bytes in all, a transfer gets only its first read.
const KEPT_MAX: usize = 256 << 20;

/// By thread, the transfer that it is making or has last made.
#[derive(Debug, Default)]
pub struct Transfers {
    threads: FxHashMap<u32, Transfer>,
    /// How many bytes they hold.
    kept: usize,
    swept: Instant,
    pub unfinished: Unfinished,
}

#[derive(Debug)]
struct Transfer {
    file: FileId,
    began: Instant,
    /// How many of the call's bytes have not been read yet.
    unread: u32,
    /// The request that has been widened, while it has no answer.
    awaited: Option<u64>,
    ahead: Option<Ahead>,
}

#[derive(Debug)]
struct Ahead {
    offset: u64,
    data: Bytes,
    /// Whether the file ends with `data`.
    is_last: bool,
}

/// How a read is to be made.
pub enum Plan {
    AsAsked,
    /// Read so many bytes instead, and give the answer to [`Transfers::keep`].
    Widen(u32),
    Answer(Bytes),
    /// If the thread is still in its transfer, the read must fail.
    CutShort,
}

impl Transfers {
    /// Notes that a thread begins a transfer of `len` bytes, or with 0 any other call.
    pub fn announce(&mut self, tid: u32, file: FileId, len: u32, now: Instant) {
        let size = |it: &Transfer| it.ahead.as_ref().map_or(0, |ahead| ahead.data.len());
        self.kept -= self.threads.remove(&tid).as_ref().map_or(0, size);
        if now - self.swept > FOLLOWING / 8 {
            self.swept = now;
            self.threads.retain(|_, it| now - it.began < FOLLOWING);
            self.kept = self.threads.values().map(size).sum();
        }
        if len > 0 {
            let transfer = Transfer { file, began: now, unread: len, awaited: None, ahead: None };
            self.threads.insert(tid, transfer);
            self.unfinished.begin(tid, file, len);
        } else {
            self.unfinished.end(tid);
        }
    }

    /// Decides on the request `unique`, by which a thread reads `len` bytes at `offset`.
    pub fn plan(
        &mut self,
        (tid, unique): (u32, u64),
        file: FileId,
        offset: u64,
        len: u32,
        now: Instant,
    ) -> Plan {
        let goes_on = self.unfinished.note_read(tid, file, offset);
        match self.plan_from_memory((tid, unique), file, offset, len, now) {
            Plan::AsAsked | Plan::Widen(_) if goes_on => {
                self.unfinished.end(tid);
                Plan::CutShort
            }
            plan => plan,
        }
    }

    fn plan_from_memory(
        &mut self,
        (tid, unique): (u32, u64),
        file: FileId,
        offset: u64,
        len: u32,
        now: Instant,
    ) -> Plan {
        let transfer = self.threads.get_mut(&tid);
        let Some(transfer) = transfer.filter(|it| it.file == file && now - it.began < FOLLOWING)
        else {
            return Plan::AsAsked;
        };
        if let Some(Ahead { offset: first, data, is_last }) = transfer.ahead.take() {
            self.kept -= data.len();
            let start = offset.checked_sub(first).and_then(|it| usize::try_from(it).ok());
            if let Some(start) = start.filter(|&it| it < data.len() || is_last && it == data.len())
            {
                let end = data.len().min(start + len as usize);
                let answer = data.slice(start..end);
                // The kernel reads again after a short answer, so the end of the file is kept too.
                let data = if end == data.len() { Bytes::new() } else { data };
                let offset = if data.is_empty() { first + end as u64 } else { first };
                if data.is_empty() {
                    self.unfinished.end(tid);
                }
                self.kept += data.len();
                transfer.ahead = Some(Ahead { offset, data, is_last });
                return Plan::Answer(answer);
            }
        }
        if self.kept > KEPT_MAX {
            return Plan::AsAsked;
        }
        let wide = transfer.unread.min(IO_MAX as u32).max(len);
        (transfer.unread, transfer.awaited) = (transfer.unread.saturating_sub(wide), Some(unique));
        Plan::Widen(wide)
    }

    /// Takes the answer to a read at `offset` that was widened from `len` to `wide` bytes. Returns the part
    /// that the kernel has asked for.
    pub fn keep(
        &mut self,
        (tid, unique): (u32, u64),
        offset: u64,
        [len, wide]: [u32; 2],
        data: Bytes,
    ) -> Bytes {
        let (asked, is_last) =
            (data.slice(..data.len().min(len as usize)), data.len() < wide as usize);
        if let Some(transfer) = self.threads.get_mut(&tid)
            && transfer.awaited.take_if(|it| *it == unique).is_some()
        {
            let is_spent = asked.len() == data.len();
            if is_spent {
                self.unfinished.end(tid);
            }
            let (offset, data) =
                if is_spent { (offset + data.len() as u64, Bytes::new()) } else { (offset, data) };
            self.kept += data.len();
            transfer.ahead = Some(Ahead { offset, data, is_last });
        }
        asked
    }
}
