//! Detects a process that opens files in order to read their ends, as one that follows logs does.

use std::ops::Range;

use emberfs_types::FileId;

/// The end of a file is sent in whole steps of this size, and at most `TAIL_MAX` of it.
const STEP: u64 = 8 << 10;
const TAIL_MAX: u64 = 16 << 10;
/// The node does not hear of hits. So an end is sent this often, and a read must then miss once more.
const SENDS_PER_MISS: u32 = 32;

/// What one process has read first in the large files that it opened.
#[derive(Debug, Default)]
pub struct Tails {
    /// The last such file and its size, until a read of it has missed.
    unread: Option<(FileId, u64)>,
    len: u64,
    sends_left: u32,
}

impl Tails {
    /// Notes the open of a file that is too large to be sent whole. Gives the bytes to send.
    pub(crate) fn note_open(&mut self, file: FileId, size: u64) -> Option<Range<u64>> {
        self.unread = Some((file, size));
        self.sends_left = self.sends_left.checked_sub(1)?;
        Some(size.saturating_sub(self.len)..size)
    }

    /// Notes a read that has missed.
    pub fn note_miss(&mut self, file: FileId, offset: u64, len: u32) {
        let Some((_, size)) = self.unread.take_if(|(opened, _)| *opened == file) else { return };
        let rest = size.saturating_sub(offset);
        if (1..=TAIL_MAX.min(len.into())).contains(&rest) {
            (self.len, self.sends_left) = (rest.next_multiple_of(STEP), SENDS_PER_MISS);
        }
    }
}
