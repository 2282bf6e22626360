//! Detects a process that reads a file from start to end in small steps.
//!
//! Dovecot reads a mailbox's index log and its list of messages so in every delivery, 8 KB at a time.

use std::ops::RangeInclusive;

use emberfs_types::FileId;

/// So much of a file is sent when it is opened for update. That is a header and three such steps.
pub(crate) const HEAD: u32 = 25 << 10;
/// A shorter read picks out one record.
const STEP_MIN: u32 = 1 << 10;

/// Where one process's next miss is expected. The node does not hear of the hits before it.
#[derive(Debug, Default)]
pub struct ReadAhead(Option<(FileId, RangeInclusive<u64>)>);

impl ReadAhead {
    /// Notes a read that has missed. Returns whether to send the `window` bytes that follow it.
    pub(crate) fn note_miss(&mut self, file: FileId, offset: u64, len: u32, window: u32) -> bool {
        let continues = (1..=HEAD.into()).contains(&offset)
            || self.0.as_ref().is_some_and(|(last, next)| *last == file && next.contains(&offset));
        let sends = continues && (STEP_MIN..=window).contains(&len);
        let end = offset + u64::from(len);
        self.0 = Some((file, end..=end + if sends { window.into() } else { 0 }));
        sends
    }
}
