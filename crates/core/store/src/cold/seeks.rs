//! Tells which reads of packs make a slow disk seek.

use crate::Address;

/// A read that begins at most this far beyond the last is no seek. A disk passes over it in 1 ms.
pub const SKIP_MAX: u64 = 200 << 10;

/// A peer waits for a chunk or a patch, and gives up on a patch after half a second. So each may take
/// only this many seeks.
const PER_MESSAGE: usize = 16;

/// Follows a run of reads.
#[derive(Clone, Copy, Default)]
pub struct Seeks {
    /// Where the last one ended.
    head: Option<Address>,
    count: usize,
}

impl Seeks {
    /// Notes a read of so many bytes.
    pub fn note(&mut self, (at, len): (Address, usize)) {
        let head = self.head.replace(Address { offset: at.offset + len as u64, ..at });
        let is_near = |head: Address| {
            head.segment == at.segment
                && (head.offset..=head.offset + SKIP_MAX).contains(&at.offset)
        };
        self.count += usize::from(!head.is_some_and(is_near));
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Whether a chunk or a patch that has taken these reads should be sent now.
    pub fn fill_a_message(&self) -> bool {
        self.count >= PER_MESSAGE
    }
}
