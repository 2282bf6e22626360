//! What a node tells all its processes at once. They can read it, and the kernel stops them from
//! doing anything else to it.
//!
//! ```text
//!    0 │ asleep 4 │ spin 4 │ processor 4 │ tight 4 │
//!   64 │ pulse 8  │
//! 4096 │ 1024 × permit: volume 8, epoch 8, until 8, spare 8
//! ```

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use emberfs_types::{Epoch, Instant, VolumeId};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags};
use rustix::thread::sched_getcpu;

use crate::memory::Memory;

const ASLEEP: usize = 0;
const SPIN: usize = 4;
const PROCESSOR: usize = 8;
const TIGHT: usize = 12;
const PULSE: usize = 64;
const PERMITS_START: usize = 4096;
const PERMITS: usize = 1024;
const BYTES: usize = PERMITS_START + PERMITS * 32;

fn permit(memory: &Memory, volume: VolumeId) -> [&AtomicU64; 3] {
    [0, 8, 16].map(|field| memory.u64(PERMITS_START + Board::place(volume) * 32 + field))
}

/// The node's end.
#[derive(Debug)]
pub struct Board {
    memory: Memory,
    file: OwnedFd,
}

impl Board {
    /// A board without permits, that tells waiters to poll for `spin` before they sleep.
    pub fn new(spin: Duration) -> io::Result<Self> {
        let file = memfd_create("emberfs-board", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, BYTES as u64)?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let memory = Memory::map(file.as_fd(), BYTES, access, MapFlags::POPULATE)?;
        let seals = SealFlags::SHRINK | SealFlags::GROW | SealFlags::FUTURE_WRITE | SealFlags::SEAL;
        fcntl_add_seals(&file, seals)?;
        let board = Self { memory, file };
        board.set_spin(spin);
        Ok(board)
    }

    /// Tells waiters how long to poll before they sleep.
    pub fn set_spin(&self, spin: Duration) {
        self.update(SPIN, spin.as_nanos().try_into().unwrap_or(u32::MAX));
    }

    /// Tells waiters for how much of a wait they may keep their processor from other threads.
    pub fn set_tight(&self, tight: Duration) {
        self.update(TIGHT, tight.as_nanos().try_into().unwrap_or(u32::MAX));
    }

    /// Shows waiters which processor the calling thread is on.
    pub fn set_processor(&self) {
        self.update(PROCESSOR, sched_getcpu() as u32);
    }

    fn update(&self, word: usize, value: u32) {
        // Every caller reads this line, and a store would take it out of their caches.
        if self.memory.u32(word).load(Relaxed) != value {
            self.memory.u32(word).store(value, Relaxed);
        }
    }

    /// Volumes with the same place cannot have permits at the same time.
    pub const fn place(volume: VolumeId) -> usize {
        volume.0 as usize % PERMITS
    }

    /// Shows until when, and under which epoch, writes to a volume may be logged without waiting.
    pub fn set_permit(&self, volume: VolumeId, new: Option<(Epoch, Instant)>) {
        let [holder, epoch, until] = permit(&self.memory, volume);
        let (new_epoch, new_until) = new.unwrap_or_default();
        if holder.load(Relaxed) != u64::from(volume.0) || epoch.load(Relaxed) != new_epoch.0 {
            until.store(0, SeqCst);
            holder.store(volume.0.into(), SeqCst);
            epoch.store(new_epoch.0, SeqCst);
        }
        until.store(new_until.0, SeqCst);
    }

    /// Says whether the doorbell must be rung. After setting it, look at the logs once more.
    pub fn set_asleep(&self, asleep: bool) {
        self.memory.u32(ASLEEP).store(asleep.into(), SeqCst);
    }

    /// Shows waiters that the node is running.
    pub fn set_pulse(&self, now: Instant) {
        self.memory.u64(PULSE).store(now.0, Relaxed);
    }
}

impl AsFd for Board {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

/// A process's end.
#[derive(Debug)]
pub struct BoardView(Memory);

impl BoardView {
    /// Maps a node's board.
    pub fn map(file: BorrowedFd) -> io::Result<Self> {
        Memory::map(file, BYTES, ProtFlags::READ, MapFlags::empty()).map(Self)
    }

    /// The epoch under which a write to `volume` may be logged at `now`, if it may (R10).
    pub fn permit(&self, volume: VolumeId, now: Instant) -> Option<Epoch> {
        let [holder, epoch, until] = permit(&self.0, volume);
        let name = || (holder.load(SeqCst), epoch.load(SeqCst));
        let (before, until, after) = (name(), until.load(SeqCst), name());
        (before == after && before.0 == u64::from(volume.0) && now.0 < until)
            .then_some(Epoch(before.1))
    }

    /// Whether the doorbell must be rung. Ask after publishing.
    pub fn is_asleep(&self) -> bool {
        self.0.u32(ASLEEP).load(SeqCst) != 0
    }

    /// Whether the node is awake on another processor, and so has no need of the caller's.
    pub fn runs_elsewhere(&self) -> bool {
        !self.is_asleep() && self.0.u32(PROCESSOR).load(Relaxed) != sched_getcpu() as u32
    }

    /// How long to poll for an answer before sleeping.
    pub fn spin(&self) -> Duration {
        Duration::from_nanos(self.0.u32(SPIN).load(Relaxed).into())
    }

    /// How long to poll without yielding.
    pub fn tight(&self) -> Duration {
        Duration::from_nanos(self.0.u32(TIGHT).load(Relaxed).into())
    }

    /// When the node was last seen running.
    pub fn pulse(&self) -> Instant {
        Instant(self.0.u64(PULSE).load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permit_covers_one_volume_until_its_time() {
        let board = Board::new(Duration::ZERO).unwrap();
        let view = BoardView::map(board.as_fd()).unwrap();
        assert_eq!(view.permit(VolumeId(0), Instant(0)), None);
        board.set_permit(VolumeId(3), Some((Epoch(7), Instant(100))));
        assert_eq!(view.permit(VolumeId(3), Instant(99)), Some(Epoch(7)));
        assert_eq!(view.permit(VolumeId(3), Instant(100)), None);
        assert_eq!(view.permit(VolumeId(3 + PERMITS as u32), Instant(99)), None);
        board.set_permit(VolumeId(3), None);
        assert_eq!(view.permit(VolumeId(3), Instant(99)), None);
    }

    #[test]
    fn a_process_cannot_change_the_board() {
        let board = Board::new(Duration::ZERO).unwrap();
        assert!(ftruncate(&board, 0).is_err());
        assert!(rustix::io::pwrite(&board, b"x", 0).is_err());
        assert!(Memory::map(board.as_fd(), BYTES, ProtFlags::WRITE, MapFlags::empty()).is_err());
    }
}
