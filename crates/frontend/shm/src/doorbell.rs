//! The doorbell: a bitmap in which processes tell a shard which idle logs to look at.
//!
//! ```text
//!   0 │ summary 8: one bit for each line below                      │
//!  64 │ 64 lines of 8 words: one bit for each of the shard's channels │
//! ```
//!
//! Every process can write all of it, so a bit is only a hint, and nothing that is promised rests on
//! one (R9). A bit that is set in vain costs one look at a log. One that is cleared delays a call until
//! its process sends the same number through its socket.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rustix::mm::{MapFlags, ProtFlags};

use crate::layout::LOG_BYTES;
use crate::memory::{self, Memory};
use crate::truncation::Guard;

const SUMMARY: usize = 0;
const LINES_START: usize = 64;
const WORDS_PER_LINE: usize = 8;
const BYTES: usize = LINES_START + Bell::COUNT / 8;

/// A channel's bit in its shard's doorbell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bell(u16);

impl Bell {
    /// How many a shard has.
    pub const COUNT: usize = 64 * WORDS_PER_LINE * 64;

    /// Any number names some bell.
    pub const fn new(number: usize) -> Self {
        Self((number % Self::COUNT) as u16)
    }

    /// Less than [`Self::COUNT`].
    pub const fn index(self) -> usize {
        self.0 as usize
    }

    /// The datagram that rings this bell through a socket.
    pub const fn datagram(self) -> [u8; 2] {
        self.0.to_le_bytes()
    }

    /// The inverse of [`Self::datagram`].
    pub const fn from_datagram(bytes: [u8; 2]) -> Self {
        Self::new(u16::from_le_bytes(bytes) as usize)
    }
}

fn word(memory: &Memory, index: usize) -> &AtomicU64 {
    memory.u64(LINES_START + 8 * index)
}

fn map(file: BorrowedFd, len: usize) -> io::Result<Memory> {
    Memory::map(file, len, ProtFlags::READ | ProtFlags::WRITE, MapFlags::empty())
}

/// The node's end.
#[derive(Debug)]
pub struct Doorbell {
    _guard: Guard,
    memory: Memory,
    /// The words that have been taken out of the bitmap, with their bits that are still to be given.
    taken: VecDeque<(usize, u64)>,
}

impl Doorbell {
    /// A silent doorbell, and its file for the processes to map.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        // A guard covers the length of a log. The rest is never touched.
        let file = memory::sealed_file("emberfs-doorbell", LOG_BYTES)?;
        let memory = map(file.as_fd(), LOG_BYTES)?;
        memory.populate(0, BYTES)?;
        Ok((Self { _guard: Guard::new(&memory)?, memory, taken: VecDeque::new() }, file))
    }

    /// Whether [`Self::take`] may have anything.
    #[inline]
    pub fn is_ringing(&self) -> bool {
        !self.taken.is_empty() || self.memory.u64(SUMMARY).load(SeqCst) != 0
    }

    /// Takes one bell that has been rung. None is given twice before the others have had their turn.
    pub fn take(&mut self) -> Option<Bell> {
        if self.taken.is_empty() && self.is_ringing() {
            let summary = self.memory.u64(SUMMARY).swap(0, SeqCst);
            let lines = (0..64).filter(|line| summary >> line & 1 != 0);
            let words = lines.flat_map(|line| line * WORDS_PER_LINE..(line + 1) * WORDS_PER_LINE);
            let rung = words.filter(|&index| word(&self.memory, index).load(SeqCst) != 0);
            let emptied = rung.map(|index| (index, word(&self.memory, index).swap(0, SeqCst)));
            self.taken.extend(emptied.filter(|&(_, bits)| bits != 0));
        }
        let (index, bits) = self.taken.front_mut()?;
        let bell = Bell::new(*index * 64 + bits.trailing_zeros() as usize);
        *bits &= *bits - 1;
        if *bits == 0 {
            self.taken.pop_front();
        }
        Some(bell)
    }
}

/// A process's end.
#[derive(Debug)]
pub struct Ringer(Memory);

impl Ringer {
    /// Maps a shard's doorbell.
    pub fn map(file: BorrowedFd) -> io::Result<Self> {
        map(file, BYTES).map(Self)
    }

    /// Has the shard look at a log. It does not wake a shard that [sleeps](crate::ControlView::is_asleep).
    pub fn ring(&self, bell: Bell) {
        let index = bell.index() / 64;
        word(&self.0, index).fetch_or(1 << (bell.index() % 64), SeqCst);
        self.0.u64(SUMMARY).fetch_or(1 << (index / WORDS_PER_LINE), SeqCst);
    }
}

#[test]
fn golden() {
    let layout = [SUMMARY, LINES_START, WORDS_PER_LINE, Bell::COUNT];
    emberfs_golden::Golden::new("doorbell")
        .text("layout", &format!("{layout:?}"))
        .bytes("datagram", Bell::new(258).datagram())
        .check();
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn pair() -> (Doorbell, Ringer) {
        let (doorbell, file) = Doorbell::new().unwrap();
        (doorbell, Ringer::map(file.as_fd()).unwrap())
    }

    #[test]
    fn exactly_the_bells_that_were_rung_are_taken() {
        let (mut doorbell, ringer) = pair();
        for seed in 0..200 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let bells: BTreeSet<_> = (0..seed).map(|_| rng.random_range(0..Bell::COUNT)).collect();
            for &bell in &bells {
                ringer.ring(Bell::new(bell));
            }
            assert!(std::iter::from_fn(|| doorbell.take()).map(Bell::index).eq(bells));
            assert!(!doorbell.is_ringing());
        }
    }

    #[test]
    fn a_bell_that_never_stops_ringing_drowns_no_other() {
        let (mut doorbell, ringer) = pair();
        let (loud, quiet) = (Bell::new(0), Bell::new(Bell::COUNT - 1));
        ringer.ring(quiet);
        let taken = [(); 2].map(|()| (ringer.ring(loud), doorbell.take()).1);
        assert_eq!(taken, [Some(loud), Some(quiet)]);
    }
}
