//! Reads ahead for the clients of one slow disk.
//!
//! A folder's files lie together, but a client reads them one by one, perhaps in the order of their
//! names' hashes, and other clients' reads come in between. Each file would take a seek. So a miss reads
//! a *window* around itself, which grows with the number of recent misses nearby.
//!
//! Larger windows are paid for with credit that only hits earn. So random reads that happen to fall
//! near each other cannot keep the disk busy with bytes that nobody wants.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;

use super::seeks::SKIP_MAX;
use crate::{Pack, PackId, ShelfError};

/// The size of a window, by the number of others nearby. The first costs an eighth of a seek.
const SIZES: [u64; 4] = [256 << 10, 1 << 20, 4 << 20, 16 << 20];
/// The same for a window that continues another, and so takes no seek.
const ONWARD_MAX: u64 = 4 << 20;

/// How much is kept. It is also the most credit, and how far apart two windows count as near.
const KEPT_MAX: u64 = 64 << 20;
const WINDOWS_MAX: usize = 64;

/// What a hit earns, beyond twice its own length.
const HIT_CREDIT: u64 = 32 << 10;

#[derive(Default)]
pub struct ReadAhead(Mutex<State>);

#[derive(Default)]
struct State {
    /// Oldest first.
    windows: VecDeque<Window>,
    /// How much of the credit is used up.
    spent: u64,
    is_in_use: bool,
}

struct Window {
    pack: PackId,
    span: Range<u64>,
    bytes: Bytes,
}

impl ReadAhead {
    /// Fills `into` from the windows, and calls `read` for those that are lacking.
    pub fn read(
        &self,
        pack: &Pack,
        mut offset: u64,
        mut into: &mut [u8],
        read: impl Fn(u64, &mut [u8]) -> Result<(), ShelfError>,
    ) -> Result<(), ShelfError> {
        if offset + into.len() as u64 > pack.len {
            return read(offset, into);
        }
        while !into.is_empty() {
            let found = self.state().find(pack, offset, into.len());
            let bytes = match found {
                Ok(bytes) => bytes,
                Err(span) => {
                    let mut bytes = vec![0; (span.end - span.start) as usize];
                    match read(span.start, &mut bytes) {
                        // The bad sector may be in another file.
                        Err(ShelfError::Damaged) => return read(offset, into),
                        done => done?,
                    }
                    let (bytes, skip) = (Bytes::from(bytes), (offset - span.start) as usize);
                    self.state().keep(Window { pack: pack.name.id, span, bytes: bytes.clone() });
                    bytes.slice(skip..)
                }
            };
            let (part, rest) = into.split_at_mut(bytes.len().min(into.len()));
            part.copy_from_slice(&bytes[..part.len()]);
            (offset, into) = (offset + part.len() as u64, rest);
        }
        Ok(())
    }

    pub fn evict(&self, pack: PackId) {
        self.state().windows.retain(|window| window.pack != pack);
    }

    pub fn forget_if_idle(&self) {
        let mut state = self.state();
        if !std::mem::take(&mut state.is_in_use) {
            *state = State::default();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds the windows")
    }
}

impl State {
    /// The bytes from `offset` to the end of its window, or else the window to read.
    fn find(&mut self, pack: &Pack, offset: u64, len: usize) -> Result<Bytes, Range<u64>> {
        self.is_in_use = true;
        let is_near =
            |it: &&Window| it.pack == pack.name.id && it.span.start.abs_diff(offset) <= KEPT_MAX;
        let mut near = self.windows.iter().filter(is_near);
        if let Some(hit) = near.clone().find(|window| window.span.contains(&offset)) {
            self.spent = self.spent.saturating_sub(HIT_CREDIT + 2 * len as u64);
            return Ok(hit.bytes.slice((offset - hit.span.start) as usize..));
        }
        let sizes = SIZES.into_iter().take(near.clone().count() + 1);
        let size = sizes.filter(|size| self.spent + size <= KEPT_MAX).max().unwrap_or(SIZES[0]);
        let continued = near.find(|it| (it.span.end..=it.span.end + SKIP_MAX).contains(&offset));
        let (start, size) = match continued {
            Some(window) => (window.span.end, size.min(ONWARD_MAX)),
            None => (offset - offset % size, size),
        };
        let end = pack.len.min(start + size);
        self.spent += (end - start).saturating_sub(SIZES[0]);
        Err(start..end)
    }

    fn keep(&mut self, window: Window) {
        self.windows.push_back(window);
        while self.windows.len() > WINDOWS_MAX
            || self.windows.iter().map(|it| it.bytes.len() as u64).sum::<u64>() > KEPT_MAX
        {
            self.windows.pop_front();
        }
    }
}
