//! The process's end of its log.

use std::io::{self, IoSlice};
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU32};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use emberfs_types::VolumeId;
use rustix::mm::{MapFlags, ProtFlags};
use rustix::thread::futex::{self, Timespec};

use crate::layout::{
    self, APPENDED, ATTACHED, Appended, Counter, FREED, GENERATION, GUARDED, Generation, Header,
    LOG_BYTES, OUTCOME_MAX, READ_MAX, REQUEST_MAX, RING_BYTES, RING_START, SLOTS, SYNC_TIME, Slot,
    TAIL, TAKEN, TERMS, Tail, UNCONFIRMED, WRITE_MAX,
};
use crate::memory::Memory;
use crate::{ControlView, Outcome, Request, Terms, liveness};

/// Logged writes must leave space for one waiting write. A process that outruns the node then
/// waits, which provides backpressure.
const RESERVE: u64 = WRITE_MAX as u64 + 4096;

/// How often to try the publishing lock. We cannot block on it, because the caller may be a signal
/// handler that has interrupted its holder.
const TURN_TRIES: u32 = 200;

/// Why a record was not published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// There is no room or memory for it now, or no free slot.
    #[error("the log is busy")]
    Busy,
    /// The write must wait for its answer after all.
    #[error("the permission to log writes was revoked")]
    Revoked,
    /// This log takes no more records.
    #[error("the log is closed")]
    Closed,
}

/// A record that the node can now see.
#[derive(Clone, Copy, Debug)]
pub struct Published {
    /// The node is not polling this log.
    pub is_idle: bool,
    /// The generation that it was published in.
    pub generation: Generation,
    place: u64,
}

/// Adds records to a process log.
#[derive(Debug)]
pub struct Sender {
    memory: Memory,
    /// Held while publishing. It guards how much of the ring has its pages.
    turn: Mutex<usize>,
    /// One bit for each slot in use.
    slots: AtomicU8,
    /// Those of them that are [never given out again](Waiter::retire_slot).
    retired: AtomicU8,
}

const _: () = assert!(SLOTS == u8::BITS as usize);

impl Sender {
    /// Maps a log that the node has made.
    pub fn map(file: BorrowedFd) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        let memory = Memory::map(file, LOG_BYTES, access, MapFlags::empty())?;
        memory.u64(ATTACHED).store(layout::GUARDS_PATHS, Relaxed);
        Ok(Self { memory, turn: Mutex::new(0), slots: AtomicU8::new(0), retired: AtomicU8::new(0) })
    }

    /// Publishes a write that nobody will wait for, if the log is still in `generation`.
    pub fn log(
        &self,
        request: &Request,
        payload: &[IoSlice],
        generation: Generation,
    ) -> Result<Published, Refusal> {
        self.publish(request, payload, None, |tail, current| {
            current == generation && !tail.has(Tail::IDLE)
        })
        .inspect(|_| self.unconfirmed().add(request.file().expect("a write has a file").volume))
    }

    /// Forgets the last logged append, which must have been answered. Comes before logging the next.
    pub fn expect_append(&self) {
        self.memory.u64(APPENDED).store(Appended::NotYet.encode(), Relaxed);
    }

    /// What became of the last logged append.
    pub fn appended(&self) -> Appended {
        Appended::decode(self.memory.u64(APPENDED).load(Acquire))
    }

    /// Publishes a request that has no answer.
    pub fn tell(&self, request: &Request) -> Result<Published, Refusal> {
        self.publish(request, &[], None, |_, _| true)
    }

    /// Publishes a request whose answer will be waited for.
    pub fn ask(&self, request: &Request, payload: &[IoSlice]) -> Result<Waiter<'_>, Refusal> {
        let claim = self.claim_slot()?;
        claim.state().store(Slot::WAITING, Relaxed);
        let published = self.publish(request, payload, Some(claim.slot), |_, _| true)?;
        Ok(Waiter { claim, published })
    }

    /// Whether the ring can take so many records of the largest size.
    pub fn has_room_for(&self, records: usize) -> bool {
        let needed = records * (WRITE_MAX + layout::RECORD_ALIGN);
        Tail(self.memory.u64(TAIL).load(Acquire)).place() + needed as u64
            <= self.memory.u64(FREED).load(Acquire) + RING_BYTES as u64
    }

    /// Tells the node that the process has an exit guard, which may be older than this log.
    pub fn note_exit_guard(&self) {
        let word = self.memory.u64(GUARDED);
        // The node polls this cache line.
        if word.load(Relaxed) == 0 {
            word.store(1, Relaxed);
        }
    }

    /// The changes that have returned to the process, and may not be committed.
    pub fn unconfirmed(&self) -> crate::Unconfirmed<'_> {
        crate::Unconfirmed(self.memory.u64(UNCONFIRMED))
    }

    /// Notes that a close has been deferred.
    pub fn note_debt(&self, volume: VolumeId) {
        self.memory.add_debt(volume);
    }

    /// The volume of the process's deferred calls, until the node has said that none can be lost.
    pub fn debt(&self) -> Option<VolumeId> {
        self.memory.debt()
    }

    /// Whether the node has said that the process could not pay a debt.
    pub fn is_barred_from_debts(&self) -> bool {
        self.memory.u64(layout::BARRED).load(SeqCst) != 0
    }

    /// Sets the terms of the process's next call.
    pub fn set_terms(&self, terms: Terms) {
        self.memory.u64(TERMS).store(terms.encode(), Relaxed);
    }

    /// Tells the node how long an fsync took.
    pub fn set_sync_time(&self, time: Duration) {
        self.memory.u64(SYNC_TIME).store(time.as_nanos() as u64, Relaxed);
    }

    /// A waiter for a call that fails without having been published.
    pub fn unpublished(&self) -> Result<Waiter<'_>, Refusal> {
        let published = Published { is_idle: false, generation: Generation(0), place: u64::MAX };
        Ok(Waiter { claim: self.claim_slot()?, published })
    }

    fn claim_slot(&self) -> Result<SlotGuard<'_>, Refusal> {
        let claim = |used: u8| (used != u8::MAX).then(|| used | 1 << used.trailing_ones());
        let used = self.slots.fetch_update(Acquire, Relaxed, claim).map_err(|_| Refusal::Busy)?;
        Ok(SlotGuard { sender: self, slot: Slot(used.trailing_ones() as u8) })
    }

    fn publish(
        &self,
        request: &Request,
        payload: &[IoSlice],
        slot: Option<Slot>,
        allowed: impl Fn(Tail, Generation) -> bool,
    ) -> Result<Published, Refusal> {
        let mut encoded = [0; REQUEST_MAX];
        let encoded = postcard::to_slice(request, &mut encoded).expect("every request fits");
        let payload_len = payload.iter().map(|piece| piece.len()).sum();
        assert!(payload_len <= WRITE_MAX);

        let mut populated = self.take_turn()?;
        let header = Header { stamp: crate::now(), payload_len, request_len: encoded.len(), slot };
        let needed = header.span() + if request.logged().is_some() { RESERVE } else { 0 };
        let word = self.memory.u64(TAIL);
        let (mut tail, mut copied_to) = (Tail(word.load(Acquire)), None);
        loop {
            let (place, generation) =
                (tail.place(), Generation(self.memory.u64(GENERATION).load(SeqCst)));
            if place + needed >= Tail::IDLE || tail.has(Tail::CLOSED) {
                self.close();
                return Err(Refusal::Closed);
            }
            if !allowed(tail, generation) {
                return Err(Refusal::Revoked);
            }
            // The place moves if the log goes idle meanwhile.
            if copied_to.replace(place) != Some(place) {
                let reach = RING_BYTES.min(place as usize % RING_BYTES + header.span() as usize);
                if place + needed > self.memory.u64(FREED).load(Acquire) + RING_BYTES as u64
                    || self.memory.populate_to(RING_START, &mut populated, reach).is_err()
                {
                    return Err(Refusal::Busy);
                }
                let at = self.copy(place, &header.encode());
                payload.iter().fold(self.copy(at, encoded), |at, piece| self.copy(at, piece));
            }
            match word.compare_exchange(tail.0, tail.0 + header.span(), SeqCst, Acquire) {
                Ok(_) => {
                    return Ok(Published { is_idle: tail.has(Tail::IDLE), generation, place });
                }
                Err(changed) => tail = Tail(changed),
            }
        }
    }

    fn take_turn(&self) -> Result<MutexGuard<'_, usize>, Refusal> {
        let attempt = |_| self.turn.try_lock().inspect_err(|_| std::hint::spin_loop()).ok();
        (0..TURN_TRIES).find_map(attempt).ok_or(Refusal::Busy)
    }

    fn copy(&self, place: u64, bytes: &[u8]) -> u64 {
        let [(first, len), (second, _)] = layout::runs(place, bytes.len());
        self.memory.write(first, &bytes[..len]);
        self.memory.write(second, &bytes[len..]);
        place + bytes.len() as u64
    }

    /// Refuses all further records. The node still finishes those that it has been given.
    pub fn close(&self) {
        self.memory.u64(TAIL).fetch_or(Tail::CLOSED, SeqCst);
    }

    /// Whether either end has closed the log.
    pub fn is_closed(&self) -> bool {
        Tail(self.memory.u64(TAIL).load(Relaxed)).has(Tail::CLOSED)
    }

    /// Counts a call on the mount.
    pub fn count(&self, counter: Counter) {
        self.memory.u64(counter.offset()).fetch_add(1, Relaxed);
    }
}

#[derive(Debug)]
struct SlotGuard<'a> {
    sender: &'a Sender,
    slot: Slot,
}

impl SlotGuard<'_> {
    fn state(&self) -> &AtomicU32 {
        self.sender.memory.u32(self.slot.state())
    }
}

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        self.sender
            .slots
            .fetch_and(!(1 << self.slot.0) | self.sender.retired.load(Relaxed), Release);
    }
}

/// Holds the slot in which a request will be answered. Whoever gives up on the answer must first
/// close the log or retire the slot, or it could be taken for the answer to a later request.
#[derive(Debug)]
pub struct Waiter<'a> {
    claim: SlotGuard<'a>,
    /// The request's record.
    pub published: Published,
}

/// Why [`Waiter::sleep_while_alive`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Woken {
    /// The answer may have come.
    Normally,
    /// The daemon is dead, or this kernel cannot wait for its death.
    Abandoned,
}

impl Waiter<'_> {
    /// The slot that the answer comes in.
    pub const fn slot(&self) -> Slot {
        self.claim.slot
    }

    /// Keeps the slot from ever being used again. Returns false if half of the slots are retired already.
    pub fn retire_slot(&self) -> bool {
        let add = |retired: u8| {
            ((retired.count_ones() as usize) < SLOTS / 2).then_some(retired | 1 << self.slot().0)
        };
        self.claim.sender.retired.fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    /// Publishes a further request in the same slot. The last one must have been answered.
    pub fn ask_again(&mut self, request: &Request) -> Result<(), Refusal> {
        self.claim.state().store(Slot::WAITING, Relaxed);
        self.published = self.claim.sender.publish(request, &[], Some(self.slot()), |_, _| true)?;
        Ok(())
    }

    /// Sleeps until the answer comes, the daemon dies, or `limit` has passed.
    pub fn sleep_while_alive(&self, control: &ControlView, limit: Duration) -> Woken {
        let state = self.claim.state();
        let _ = state.compare_exchange(Slot::WAITING, Slot::ASLEEP, AcqRel, Acquire);
        liveness::wait(state, Slot::ASLEEP, control.liveness(), limit)
    }

    /// The answer, if it has come.
    pub fn outcome(&self) -> Option<Outcome> {
        if self.claim.state().load(SeqCst) != Slot::ANSWERED {
            return None;
        }
        let mut encoded = [0; OUTCOME_MAX];
        self.claim.sender.memory.read(self.claim.slot.outcome(), &mut encoded);
        postcard::from_bytes(&encoded).ok()
    }

    /// Sleeps until the answer comes, a signal does, or `limit` has passed.
    pub fn sleep(&self, limit: Duration) {
        let state = self.claim.state();
        let _ = state.compare_exchange(Slot::WAITING, Slot::ASLEEP, AcqRel, Acquire);
        let limit = Timespec::try_from(limit).ok();
        let _ = futex::wait(state, futex::Flags::empty(), Slot::ASLEEP, limit.as_ref());
    }

    /// Tells the node that it need not wake this thread, until that sleeps again.
    pub fn note_awake(&self) {
        let _ = self.claim.state().compare_exchange(Slot::ASLEEP, Slot::WAITING, AcqRel, Acquire);
    }

    /// Whether the node may have acted on the request.
    pub fn was_taken(&self) -> bool {
        self.claim.sender.memory.u64(TAKEN).load(Acquire) > self.published.place
    }

    /// Whether the node has answered, and has sent entries for the process's cache.
    pub fn has_batch(&self) -> bool {
        self.claim.state().load(Acquire) == Slot::ANSWERED && self.batch_len() > 0
    }

    /// Copies those entries into a buffer of [`READ_MAX`] bytes.
    pub fn read_batch<'b>(&self, buffer: &'b mut [u8]) -> &'b [u8] {
        let batch = &mut buffer[..self.batch_len()];
        self.read(READ_MAX - batch.len(), batch);
        batch
    }

    fn batch_len(&self) -> usize {
        READ_MAX
            .min(self.claim.sender.memory.u32(self.claim.slot.batch_len()).load(Relaxed) as usize)
    }

    /// Copies out part of an [`Outcome::Data`].
    pub fn read(&self, offset: usize, into: &mut [u8]) {
        self.claim.sender.memory.read(self.claim.slot.data() + offset, into);
    }
}
