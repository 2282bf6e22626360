//! The storage that a journal is written on.

use std::io;
use std::ops::Range;

/// Bytes that are written like memory, and are durable only once flushed.
pub trait Medium {
    /// How many bytes there are: a whole number of pages.
    fn size(&self) -> u64;

    /// Whether flushing is a no-op, as on tmpfs.
    fn is_volatile(&self) -> bool;

    /// Copies out the bytes from `offset` on.
    fn read(&self, offset: u64, into: &mut [u8]);

    /// Whether the disk failed to read any of these bytes, which then read as zeros.
    fn is_unreadable(&self, _bytes: Range<u64>) -> bool {
        false
    }

    /// Copies bytes in. They may reach the disk at any time from now, and in any order.
    fn write(&mut self, offset: u64, bytes: &[u8]);

    /// The flush point: waits until these pages are durable.
    fn flush(&mut self, pages: Range<u64>) -> io::Result<()>;

    /// Makes durable whatever an earlier daemon wrote but did not live to flush.
    fn flush_inherited(&mut self) -> io::Result<()> {
        self.flush(0..self.size())
    }
}
