//! The invalidator's threads that decide on each call at the [gate](super).
//!
//! | call | what the kernel would use | what we do first |
//! | --- | --- | --- |
//! | `read` and its like | nothing | nothing |
//! | `sendfile`, `splice` | its size and pages | Set `O_DIRECT`, if this kernel needs that to ask the daemon. |
//! | `copy_file_range` | the same, and it has read the size already | The same, and refuse if that size may be old. |
//! | `io_submit`, and any other | its size | `fstat` the file, which waits until the size is right. |
//!
//! A thread decides on the event that it has read. Another takes its place meanwhile, so a call that
//! waits holds up no other.

use std::io;
use std::os::fd::{AsFd, OwnedFd, RawFd};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use emberfs_host::{FailStop, now};
use emberfs_types::{Errno, Instant};
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, Statx, StatxFlags, statx};

use super::Gate;
use super::callers::{self, Direct, Looking, Reading};
use super::rounds::Rounds;
use crate::page_cache::transfers::ANNOUNCING;
use crate::{Features, sys};

/// How many threads wait for events. The kernel wakes them all for each.
const READERS_MAX: usize = 4;
/// How long a further thread is kept in reserve.
const RESERVE: Duration = Duration::from_secs(10);
/// Beyond this many files that are being copied, all are forgotten.
const COPIED_MAX: usize = 1 << 12;

pub struct Keeper {
    gate: Gate,
    features: Features,
    fail_stop: FailStop,
    threads: Mutex<Threads>,
    needs_reader: Condvar,
    rounds: Rounds,
    /// How many threads are waiting for a file's attributes.
    asking: AtomicUsize,
    /// The threads whose last call was a transfer, with its time, and when the old ones were last removed.
    transferring: Mutex<(FxHashMap<u32, Instant>, Instant)>,
    /// By inode number, each file's size and time of change when `copy_file_range` last found it in order.
    copied: Mutex<FxHashMap<u64, (u64, i64, u32)>>,
}

#[derive(Default)]
struct Threads {
    reading: usize,
    in_reserve: usize,
}

impl Keeper {
    /// Serves the gate until this process ends.
    pub fn start(gate: Gate, features: Features, fail_stop: FailStop) -> io::Result<Arc<Self>> {
        let (threads, needs_reader, rounds, asking, transferring, copied) = Default::default();
        let this = Arc::new(Self {
            gate,
            features,
            fail_stop,
            threads,
            needs_reader,
            rounds,
            asking,
            transferring,
            copied,
        });
        this.add_thread().map(|()| this)
    }

    /// Whether a call is waiting for a thread or for its round, or a thread for the mount.
    pub fn is_busy(&self) -> bool {
        self.asking.load(SeqCst) > 0 || self.gate.queued() > 0 || self.rounds.is_busy()
    }

    fn add_thread(self: &Arc<Self>) -> io::Result<()> {
        let this = self.clone();
        thread::Builder::new().name("gate".into()).spawn(|| this.work()).map(drop)
    }

    fn threads(&self) -> MutexGuard<'_, Threads> {
        self.threads.lock().expect("no thread panics")
    }

    fn work(self: Arc<Self>) {
        while self.become_reader() {
            // If the kernel cannot open the file, it has denied the call.
            let event = sys::next_event(self.gate.as_fd());
            let mut threads = self.threads();
            threads.reading -= 1;
            let Ok((file, tid)) = event else { continue };
            let Threads { reading, in_reserve } = *threads;
            drop(threads);
            if reading == 0 && in_reserve > 0 {
                self.needs_reader.notify_one();
            } else if reading == 0
                && let Err(error) = self.add_thread()
            {
                tracing::error!(%error, "cannot start a thread for the gate");
            }
            let verdict = self
                .decide(&file, tid)
                .inspect_err(|&errno| self.fail_stop.before_error(tid, errno));
            self.rounds.respond(&self.gate, file, verdict);
        }
    }

    /// Waits until a reader is needed. Returns false if this thread is to end.
    fn become_reader(&self) -> bool {
        let mut threads = self.threads();
        if threads.reading >= READERS_MAX {
            threads.in_reserve += 1;
            let waited =
                self.needs_reader.wait_timeout_while(threads, RESERVE, |it| it.reading > 0);
            threads = waited.expect("no thread panics").0;
            threads.in_reserve -= 1;
            if threads.reading > 0 {
                return false;
            }
        }
        threads.reading += 1;
        true
    }

    /// Upon `EPERM`, programs that copy fall back to `read`.
    fn decide(&self, file: &OwnedFd, tid: u32) -> Result<(), Errno> {
        let reading = callers::reading(tid, &self.rounds).ok_or(Errno::EPERM)?;
        self.announce(file, tid, reading);
        match reading {
            Reading::Plain => Ok(()),
            Reading::Splice(source) | Reading::Send(source, _) => {
                self.bypass_pages(file, tid, source)
            }
            Reading::Copy(source, _) => {
                // If the clock has stopped in a pause, the daemon learns that only from the primary.
                let was_in_doubt = super::is_in_doubt(file);
                let fresh = self.refresh(file, tid)?;
                self.check_copy(&fresh, was_in_doubt || super::is_in_doubt(file))?;
                self.bypass_pages(file, tid, source)
            }
            Reading::Other => self.refresh(file, tid).map(drop),
        }
    }

    /// Keeps a transfer from using the kernel's pages.
    fn bypass_pages(&self, file: &OwnedFd, tid: u32, source: RawFd) -> Result<(), Errno> {
        if self.features.splices_directly {
            return Ok(());
        }
        match callers::make_direct(tid, source, &attributes(file, AtFlags::STATX_DONT_SYNC)?)? {
            Direct::Set => Ok(()),
            // The daemon refuses the page with `EINVAL`, on which more programs fall back than on `EPERM`.
            Direct::Writable if self.features.refuses_mappings => self.refresh(file, tid).map(drop),
            Direct::Writable => Err(Errno::EPERM),
        }
    }

    /// Tells the daemon of a transfer, and of any call that it could otherwise take for part of the last one.
    fn announce(&self, file: &OwnedFd, tid: u32, reading: Reading) {
        let (mut transferring, now) = (self.transferring.lock().expect("no thread panics"), now());
        let (threads, swept) = &mut *transferring;
        if now - *swept > ANNOUNCING {
            *swept = now;
            threads.retain(|_, last| now - *last < ANNOUNCING);
        }
        let len = match reading {
            Reading::Send(_, len) | Reading::Copy(_, len) => u32::try_from(len).unwrap_or(u32::MAX),
            _ => 0,
        };
        let earlier = if len > 0 { threads.insert(tid, now) } else { threads.remove(&tid) };
        drop(transferring);
        if len > 0 || earlier.is_some() {
            super::announce(file, tid, len);
        }
    }

    /// Asks the daemon for a file's attributes. It replies once the kernel's own size is right.
    fn refresh(&self, file: &OwnedFd, tid: u32) -> Result<Statx, Errno> {
        // A caller that is killed leaves this thread waiting, and its user could do that again and again.
        let _looking = Looking::await_share(tid).ok_or(Errno::EPERM)?;
        self.asking.fetch_add(1, SeqCst);
        let fresh = attributes(file, AtFlags::STATX_SYNC_AS_STAT);
        self.asking.fetch_sub(1, SeqCst);
        fresh
    }

    /// The kernel cuts `copy_file_range` short at its cached size before it asks us. If that size is in
    /// doubt, the call is right only if the file has not changed since a time when it was not.
    fn check_copy(&self, fresh: &Statx, may_have_been_stale: bool) -> Result<(), Errno> {
        let version = (fresh.stx_size, fresh.stx_ctime.tv_sec, fresh.stx_ctime.tv_nsec);
        let mut copied = self.copied.lock().expect("no thread panics");
        if may_have_been_stale {
            return (copied.get(&fresh.stx_ino) == Some(&version))
                .then_some(())
                .ok_or(Errno::EPERM);
        }
        if copied.len() == COPIED_MAX {
            copied.clear();
        }
        copied.insert(fresh.stx_ino, version);
        Ok(())
    }
}

fn attributes(file: &OwnedFd, how: AtFlags) -> Result<Statx, Errno> {
    statx(file, "", how | AtFlags::EMPTY_PATH, StatxFlags::BASIC_STATS).map_err(|_| Errno::EIO)
}
