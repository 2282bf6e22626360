//! Lets one of many pollers go on using its cached names after the node's check of it has expired (R16).
//!
//! That check lasts 10 ms, so each poll would need the node although its entries are still valid. A *plain*
//! process has one user, one group and no capability, and so cannot change its credentials. It reads its own
//! root and mounts before the node checks it, and its names stay good while those are the same. This gives
//! a hostile process nothing, since the entries are in its memory already.

use std::hash::BuildHasher;
use std::num::NonZeroU64;
use std::os::fd::AsFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_shm::{RECHECK_AFTER, now};
use emberfs_types::Instant;
use rustc_hash::FxBuildHasher;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, open, statx};
use rustix::thread::capabilities;

use crate::hidden::MOUNT_TABLE;
use crate::process::Process;
use crate::sys;

/// A hash of all that decides where a plain process's paths lead, and when that was read.
#[derive(Clone, Copy)]
pub struct Surroundings(NonZeroU64, Instant);

impl Surroundings {
    /// `None` unless the calling thread is plain.
    pub fn read() -> Option<Self> {
        capabilities(None).ok()?.permitted.is_empty().then_some(())?;
        let (ids, mounts) = (sys::sole_ids()?, mount_generation(Process::get()?)?);
        let wanted = StatxFlags::INO | StatxFlags::MNT_ID;
        let root = statx(CWD, c"/", AtFlags::STATX_DONT_SYNC, wanted).ok()?;
        let hash = FxBuildHasher.hash_one((ids, mounts, root.stx_mnt_id, root.stx_ino));
        Some(Self(NonZeroU64::new(hash)?, now()))
    }

    pub fn are_current(self) -> bool {
        Self::read().is_some_and(|it| it.0 == self.0)
    }
}

/// A number that changes with the process's mounts.
fn mount_generation(process: &Process) -> Option<u64> {
    let (_guard, generation) = (process.table.hidden.take(), &process.mount_generation);
    // A poll consumes its event, so a child must not use the descriptor that it has inherited.
    if generation.load(Relaxed) != 0
        && let Some(current) = MOUNT_TABLE.with(|table| {
            let events =
                poll(&mut [PollFd::new(&table, PollFlags::PRI)], Some(&Timespec::default()));
            let step = u64::from(events != Ok(0));
            generation.fetch_add(step, Relaxed) + step
        })
    {
        return Some(current);
    }
    MOUNT_TABLE
        .keep(open(c"/proc/self/mountinfo", OFlags::CLOEXEC, Mode::empty()).ok()?.as_fd())?;
    Some(generation.fetch_add(1, Relaxed) + 1)
}

/// Ends every earlier reading. The node asks for a probe before it accepts other surroundings.
pub fn before_probe(process: &Process) {
    _ = process.mount_generation.fetch_update(Relaxed, Relaxed, |it| (it != 0).then_some(it + 1));
}

/// The surroundings in which the node has found the process to have its present identity.
#[derive(Default)]
pub struct Checked {
    /// Zero if they are not known.
    hash: AtomicU64,
    /// When the process must compare them with its own again.
    until: AtomicU64,
}

impl Checked {
    /// Notes that a call which was `made_in` some surroundings rested on a check that lasts `until`.
    pub fn note(&self, made_in: Surroundings, until: Instant) {
        if !self.is(made_in) {
            self.forget();
            // A check from before the call may be of other surroundings.
            if until >= made_in.1 + RECHECK_AFTER {
                self.hash.store(made_in.0.get(), Relaxed);
            }
        }
    }

    pub fn forget(&self) {
        self.hash.store(0, Relaxed);
        self.until.store(0, Relaxed);
    }

    /// Notes that a comparison which `began` then has found them unchanged.
    pub fn renew(&self, began: Instant) {
        self.until.store((began + RECHECK_AFTER).0, Relaxed);
    }

    pub fn is_recent(&self, now: Instant) -> bool {
        now.0 < self.until.load(Relaxed)
    }

    pub fn is_known(&self) -> bool {
        self.hash.load(Relaxed) != 0
    }

    pub fn is(&self, surroundings: Surroundings) -> bool {
        self.hash.load(Relaxed) == surroundings.0.get()
    }
}

#[test]
fn a_check_counts_only_for_the_surroundings_that_were_read_before_it() {
    let (checked, until) = (Checked::default(), Instant(10) + RECHECK_AFTER);
    let at = |hash, time| Surroundings(NonZeroU64::new(hash).unwrap(), Instant(time));
    checked.note(at(1, 9), until);
    checked.note(at(1, 11), until);
    assert!(checked.is(at(1, 99)) && !checked.is(at(2, 99)));
    checked.note(at(2, 12), until);
    assert!(!checked.is(at(1, 99)) && !checked.is(at(2, 99)));
}

#[test]
fn a_comparison_lasts_as_long_as_a_check_and_ends_with_its_surroundings() {
    let (checked, until) = (Checked::default(), Instant(10) + RECHECK_AFTER);
    checked.renew(Instant(10));
    assert!(checked.is_recent(Instant(until.0 - 1)) && !checked.is_recent(until));
    checked.note(Surroundings(NonZeroU64::MIN, Instant(0)), until);
    assert!(!checked.is_recent(Instant(10)));
}
