//! The control page: shared memory that a node writes and all its processes read. File seals keep
//! the processes from changing it.
//!
//! ```text
//!    0 │ asleep 4 │ spin 4 │ processor 4 │ busy_poll 4 │ device 8 │ channels 4 │ stopping 4 │
//!   32 │ yields 4 │ pause count 4 │ pause count's offset 8 │
//!   64 │ heartbeat 8 │
//!  128 │ a robust mutex that the daemon holds for as long as it lives │
//! 4096 │ 1024 × permit: volume 8, epoch 8, until 8, spare 8
//!      │ 65,536 × generation counter 8, for the processes' caches
//! ```

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use emberfs_cache::{COUNTERS, Generations};
use emberfs_host::PauseCount;
use emberfs_types::{Epoch, Instant, VolumeId};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags};
use rustix::thread::futex::OWNER_DIED;
use rustix::thread::sched_getcpu;

use crate::liveness;
use crate::memory::Memory;

const ASLEEP: usize = 0;
const SPIN: usize = 4;
const PROCESSOR: usize = 8;
const BUSY_POLL: usize = 12;
const DEVICE: usize = 16;
const CHANNELS: usize = 24;
const STOPPING: usize = 28;
const YIELDS: usize = 32;
const PAUSE_COUNT: usize = 36;
/// Zero unless the node detects pauses. Since version 5.
const PAUSE_OFFSET: usize = 40;
const HEARTBEAT: usize = 64;
const LIVENESS: usize = 128;
const PERMITS_START: usize = 4096;
const PERMITS: usize = 1024;
const COUNTERS_START: usize = PERMITS_START + PERMITS * 32;
const BYTES: usize = COUNTERS_START + COUNTERS * 8;

fn permit(memory: &Memory, volume: VolumeId) -> [&AtomicU64; 3] {
    [0, 8, 16].map(|field| memory.u64(PERMITS_START + ControlPage::place(volume) * 32 + field))
}

/// The node's end.
#[derive(Debug)]
pub struct ControlPage {
    memory: Arc<Memory>,
    file: OwnedFd,
}

/// The part of a control page that holds the generation counters.
struct Counters(Arc<Memory>);

impl AsRef<[AtomicU64]> for Counters {
    fn as_ref(&self) -> &[AtomicU64] {
        self.0.u64s(COUNTERS_START, COUNTERS)
    }
}

impl ControlPage {
    /// A page without permits, which tells waiters to poll for `spin` before they sleep. Processes
    /// take the node for dead once the calling thread has ended.
    pub fn new(spin: Duration) -> io::Result<Self> {
        let file =
            memfd_create("emberfs-control", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, BYTES as u64)?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let memory = Memory::map(file.as_fd(), BYTES, access, MapFlags::POPULATE)?;
        // The mutex has a mapping of its own, which must outlive this one.
        liveness::hold(
            Memory::map(file.as_fd(), PERMITS_START, access, MapFlags::empty())?,
            LIVENESS,
        )?;
        let seals = SealFlags::SHRINK | SealFlags::GROW | SealFlags::FUTURE_WRITE | SealFlags::SEAL;
        fcntl_add_seals(&file, seals)?;
        let page = Self { memory: memory.into(), file };
        page.set_spin(spin);
        Ok(page)
    }

    /// The generation counters, with a secret key that decides which stands for what.
    pub fn generations(&self, key: &[u8; 16]) -> Generations {
        Generations::new(Arc::new(Counters(self.memory.clone())), key)
    }

    /// Shows the `st_dev` of the node's mount.
    pub fn set_device(&self, device: u64) {
        self.memory.u64(DEVICE).store(device, SeqCst);
    }

    /// Has processes check for pauses before they use their caches. It must come before any of them connects.
    pub fn detect_pauses(&self, pauses: PauseCount) {
        self.memory.u64(PAUSE_OFFSET).store(pauses.offset().cast_unsigned() as u64, SeqCst);
    }

    /// Shows that whatever was cached before the pauses so far has been revoked.
    pub fn set_pause_count(&self, count: u32) {
        self.memory.u32(PAUSE_COUNT).store(count, SeqCst);
    }

    /// Tells waiters the longest that they may poll before they sleep.
    pub fn set_spin(&self, spin: Duration) {
        self.update(SPIN, spin.as_nanos().try_into().unwrap_or(u32::MAX));
    }

    /// Tells waiters how long one that seldom polls may do so.
    pub fn set_busy_poll(&self, busy_poll: Duration) {
        self.update(BUSY_POLL, busy_poll.as_nanos().try_into().unwrap_or(u32::MAX));
    }

    /// Lets waiters yield as they poll, if they run on a processor below this one.
    pub fn set_yields_below(&self, processor: usize) {
        self.update(YIELDS, processor.try_into().unwrap_or(u32::MAX));
    }

    /// Shows waiters which processor the calling thread is on.
    pub fn set_processor(&self) {
        self.update(PROCESSOR, sched_getcpu() as u32);
    }

    /// Shows how many channels the whole node has.
    pub fn set_channels(&self, channels: usize) {
        self.update(CHANNELS, channels as u32);
    }

    /// Shows that the daemon is closing every log, because it is about to end.
    pub fn set_stopping(&self) {
        self.memory.u32(STOPPING).store(1, SeqCst);
    }

    fn update(&self, word: usize, value: u32) {
        // Every process reads this cache line, so avoid a store that would invalidate it
        // needlessly.
        if self.memory.u32(word).load(Relaxed) != value {
            self.memory.u32(word).store(value, Relaxed);
        }
    }

    /// The permit slot of a volume. Volumes that share a slot cannot have permits at the same time.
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
    pub fn set_heartbeat(&self, now: Instant) {
        self.memory.u64(HEARTBEAT).store(now.0, Relaxed);
    }
}

impl AsFd for ControlPage {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

/// A process's end.
#[derive(Debug)]
pub struct ControlView(Memory, Option<PauseCount>);

impl ControlView {
    /// Maps a node's control page.
    pub fn map(file: BorrowedFd) -> io::Result<Self> {
        let memory = Memory::map(file, BYTES, ProtFlags::READ, MapFlags::empty())?;
        let offset = (memory.u64(PAUSE_OFFSET).load(SeqCst) as usize).cast_signed();
        // SAFETY: the node runs under the same kernel, and its process trusts it not to crash it.
        #[allow(unsafe_code)]
        let pauses = (offset != 0).then(|| unsafe { PauseCount::at(offset) }).flatten();
        Ok(Self(memory, pauses))
    }

    /// Whether the machine may have been paused since the node last looked, so that no cache entry can be trusted.
    pub fn may_have_paused(&self) -> bool {
        match self.1 {
            Some(pauses) => pauses.get() != self.0.u32(PAUSE_COUNT).load(SeqCst),
            None => self.0.u64(PAUSE_OFFSET).load(Relaxed) != 0,
        }
    }

    /// The epoch under which a write to `volume` may be logged at `now`, if it may (R10).
    pub fn permit(&self, volume: VolumeId, now: Instant) -> Option<Epoch> {
        let [holder, epoch, until] = permit(&self.0, volume);
        let name = || (holder.load(SeqCst), epoch.load(SeqCst));
        let (before, until, after) = (name(), until.load(SeqCst), name());
        (before == after && before.0 == u64::from(volume.0) && now.0 < until)
            .then_some(Epoch(before.1))
    }

    /// The `st_dev` of the node's mount.
    pub fn device(&self) -> u64 {
        self.0.u64(DEVICE).load(SeqCst)
    }

    /// The generation counters.
    pub fn generations(&self) -> &[AtomicU64] {
        self.0.u64s(COUNTERS_START, COUNTERS)
    }

    /// Whether the doorbell must be rung. Ask after publishing.
    pub fn is_asleep(&self) -> bool {
        self.0.u32(ASLEEP).load(SeqCst) != 0
    }

    /// Whether the node is awake on another processor, and so has no need of the caller's.
    pub fn runs_elsewhere(&self) -> bool {
        !self.is_asleep() && self.0.u32(PROCESSOR).load(Relaxed) != sched_getcpu() as u32
    }

    /// The longest that a waiter may poll before it sleeps.
    pub fn spin(&self) -> Duration {
        Duration::from_nanos(self.0.u32(SPIN).load(Relaxed).into())
    }

    /// How long a waiter that seldom polls may do so.
    pub fn busy_poll(&self) -> Duration {
        Duration::from_nanos(self.0.u32(BUSY_POLL).load(Relaxed).into())
    }

    /// How many channels the node has, or had when it began to stop.
    pub fn channels(&self) -> u32 {
        self.0.u32(CHANNELS).load(Relaxed)
    }

    /// Whether the daemon is about to end, or has ended in good order.
    pub fn is_stopping(&self) -> bool {
        self.0.u32(STOPPING).load(SeqCst) != 0
    }

    /// Whether a waiter may yield as it polls, on the processor that it is on.
    pub fn yields(&self) -> bool {
        (sched_getcpu() as u32) < self.0.u32(YIELDS).load(Relaxed)
    }

    /// Whether the daemon has died.
    pub fn is_dead(&self) -> bool {
        self.liveness().load(Relaxed) & OWNER_DIED != 0
    }

    /// The futex that the kernel marks and wakes when the daemon dies.
    pub(crate) fn liveness(&self) -> &AtomicU32 {
        self.0.u32(LIVENESS)
    }

    /// When the node was last seen running.
    pub fn heartbeat(&self) -> Instant {
        Instant(self.0.u64(HEARTBEAT).load(Relaxed))
    }
}

#[test]
fn golden() {
    let offsets = [
        ASLEEP,
        SPIN,
        PROCESSOR,
        BUSY_POLL,
        HEARTBEAT,
        LIVENESS,
        PERMITS_START,
        COUNTERS_START,
        BYTES,
    ];
    emberfs_golden::Golden::new("control-page")
        .text("offsets", &format!("{offsets:?}"))
        .text("device", &DEVICE.to_string())
        .text("pauses", &format!("{:?}", (PAUSE_COUNT, PAUSE_OFFSET)))
        .text("crowd", &format!("{:?}", [CHANNELS, STOPPING]))
        .text("yields", &YIELDS.to_string())
        .check();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permit_covers_one_volume_until_its_time() {
        let page = ControlPage::new(Duration::ZERO).unwrap();
        let view = ControlView::map(page.as_fd()).unwrap();
        assert_eq!(view.permit(VolumeId(0), Instant(0)), None);
        page.set_permit(VolumeId(3), Some((Epoch(7), Instant(100))));
        assert_eq!(view.permit(VolumeId(3), Instant(99)), Some(Epoch(7)));
        assert_eq!(view.permit(VolumeId(3), Instant(100)), None);
        assert_eq!(view.permit(VolumeId(3 + PERMITS as u32), Instant(99)), None);
        page.set_permit(VolumeId(3), None);
        assert_eq!(view.permit(VolumeId(3), Instant(99)), None);
    }

    #[test]
    fn a_process_cannot_change_the_control_page() {
        let page = ControlPage::new(Duration::ZERO).unwrap();
        assert!(ftruncate(&page, 0).is_err());
        assert!(rustix::io::pwrite(&page, b"x", 0).is_err());
        assert!(Memory::map(page.as_fd(), BYTES, ProtFlags::WRITE, MapFlags::empty()).is_err());
    }
}
