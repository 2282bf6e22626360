//! Lets the processes that handle mail go first, on a node that has thousands which only poll.
//!
//! A restart of the daemon closes every channel. If a whole crowd then queued on the mount, or asked for
//! new channels at once, mail would wait behind it for seconds. So the next poll of a process that has
//! lately done nothing else waits for its *turn*, which the new daemon gives to a few at a time
//! (`journal/reload-in-a-crowd.md`). No other call waits, and no answer changes.
//!
//! The whole crowd needs longer to return than a call may take (R11). So a poll whose turn does not come
//! soon goes through the mount, and the next one queues again. The wait limits the rate of those polls.

use std::hash::BuildHasher;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use emberfs_shm::{Request, TURNS_SUFFIX, now};
use emberfs_types::{CALL_DEADLINE, Instant};
use rustc_hash::FxBuildHasher;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::net::{connect, recv, socket_with};

use crate::connection::{ChannelKey, Connection};
use crate::hidden::TURN;
use crate::process::Process;
use crate::sys;

/// Fewer channels than this are no crowd.
const CROWD_MIN: u32 = 512;
/// The pause before asking for a turn again, while there is no daemon or its queue is full.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How long a poll waits for a turn. The crowd would swamp the mount if it gave up sooner, or all at once.
const TURN_WAIT: Range<Duration> = Duration::from_millis(1500)..Duration::from_millis(3500);
/// A process is a poller once its calls have been polls for this long.
const POLLER_AFTER: Duration = Duration::from_millis(400);

/// It is for all channels, since a process that delivers mail to one shard may only poll another.
pub static HISTORY: History = History::new();

/// What a process has asked its nodes lately.
pub struct History {
    /// The time of its first poll after any other call, or zero.
    polling_since: AtomicU64,
    is_poller: AtomicBool,
}

impl History {
    const fn new() -> Self {
        Self { polling_since: AtomicU64::new(0), is_poller: AtomicBool::new(false) }
    }

    pub fn note(&self, request: &Request, now: Instant) {
        match self.polling_since.load(Relaxed) {
            _ if !request.is_poll() => self.forget(),
            0 => self.polling_since.store(now.0, Relaxed),
            since => self.is_poller.store(now - Instant(since) >= POLLER_AFTER, Relaxed),
        }
    }

    fn is_poller(&self) -> bool {
        self.is_poller.load(Relaxed)
    }

    /// Each new channel does this, so a child does not inherit the history, and no call waits twice.
    pub fn forget(&self) {
        self.polling_since.store(0, Relaxed);
        self.is_poller.store(false, Relaxed);
    }
}

impl Connection {
    pub fn polls_in_crowd(&self) -> bool {
        HISTORY.is_poller() && self.is_in_crowd()
    }

    fn is_in_crowd(&self) -> bool {
        self.control.channels() >= CROWD_MIN
    }
}

/// The process's place in the queue, and then its turn. Dropping it lets the next process go.
pub struct Turn(());

impl Drop for Turn {
    fn drop(&mut self) {
        TURN.close();
    }
}

impl Turn {
    /// Fails with `EAGAIN` if the queue is full, or the turn has not come in time.
    fn wait(address: &SocketAddrUnix, until: Instant) -> Result<Self, Errno> {
        let blocked = sys::BlockedSignals::new();
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        let turn = TURN.keep({ socket }.as_fd()).map(Self).ok_or(Errno::MFILE)?;
        TURN.with(|socket| connect(socket, address)).ok_or(Errno::BADF)??;
        drop(blocked);
        let socket = sys::borrow(TURN.number().ok_or(Errno::BADF)?);
        let left = || Timespec::try_from(until - now()).unwrap_or_default();
        retry_on_intr(|| poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&left())))?;
        // This fails if the socket was that of a daemon which has ended since.
        TURN.with(|socket| recv(socket, &mut [0], RecvFlags::DONTWAIT)).ok_or(Errno::BADF)??;
        Ok(turn)
    }
}

/// A poll has waited in vain, and is left to the kernel.
pub struct NoTurn;

impl Process {
    /// Comes before a poll. If that had to wait for its turn, the turn must last until its answer.
    pub fn give_way(&self, key: ChannelKey) -> Result<Option<Turn>, NoTurn> {
        let must_wait = HISTORY.is_poller() && self.last_daemon(key).is_some();
        // Only one thread waits, since a process has one place in the queue.
        if must_wait && HISTORY.is_poller.swap(false, Relaxed) {
            self.reconnect_in_turn(key)
        } else {
            Ok(None)
        }
    }

    /// If a restart has left a crowd without channels: whether the old daemon has ended, and when it last ran.
    fn last_daemon(&self, key: ChannelKey) -> Option<(bool, Instant)> {
        self.with_old_connection(key, |it| {
            ((it.control.is_stopping() || it.control.is_dead()) && it.is_in_crowd())
                .then(|| (it.control.is_dead(), it.control.heartbeat()))
        })
    }

    #[cold]
    #[inline(never)]
    fn reconnect_in_turn(&self, key: ChannelKey) -> Result<Option<Turn>, NoTurn> {
        let turn = self.wait_for_turn(key).inspect_err(|NoTurn| {
            HISTORY.is_poller.store(HISTORY.polling_since.load(Relaxed) != 0, Relaxed);
        })?;
        Ok(turn.filter(|_| {
            let is_connected = self.with_connection(key, |_| Some(())).is_some();
            // The turn may have taken a descriptor that the channel needs.
            self.retry_now(key);
            is_connected
        }))
    }

    /// `None` if there is no queue to join.
    fn wait_for_turn(&self, key: ChannelKey) -> Result<Option<Turn>, NoTurn> {
        let (_guard, began) = (sys::NoCancellation::new(), now());
        let draw = u32::from(FxBuildHasher.hash_one(began.0) as u8);
        let until =
            began + TURN_WAIT.start + TURN_WAIT.end.saturating_sub(TURN_WAIT.start) * draw / 256;
        let path = self.mounts.socket(key.mount, TURNS_SUFFIX);
        let address = path.and_then(|it| SocketAddrUnix::new(it.as_bytes()).ok());
        while let Some((address, (has_ended, last_ran))) =
            address.as_ref().zip(self.last_daemon(key))
        {
            match has_ended.then(|| Turn::wait(address, until)) {
                Some(Ok(turn)) => return Ok(Some(turn)),
                Some(Err(Errno::AGAIN)) => {}
                // By then the supervisor fails the calls on the mount, as it must fail this one (R11).
                None | Some(Err(Errno::CONNREFUSED | Errno::CONNRESET | Errno::NOENT))
                    if now() + RETRY_AFTER <= last_ran + CALL_DEADLINE => {}
                _ => break,
            }
            sys::sleep(RETRY_AFTER.min(until - now()));
            if now() >= until {
                return Err(NoTurn);
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use emberfs_shm::{FileCall, OpenId};
    use emberfs_types::FileId;

    use super::*;

    /// Whether a process is a poller after these calls, each at its millisecond.
    fn is_poller(calls: &[(u64, FileCall)]) -> bool {
        let history = History::new();
        for &(at, call) in calls {
            let request = Request::File { file: FileId::ROOT, open: OpenId(1), call };
            history.note(&request, Instant(1) + Duration::from_millis(at));
        }
        history.is_poller()
    }

    #[test]
    fn only_a_process_that_has_gone_on_polling_gives_way() {
        use FileCall::{Stat, Sync};
        assert!(is_poller(&[(0, Sync), (1, Stat), (1000, Stat)]));
        assert!(!is_poller(&[(0, Sync), (60_000, Stat), (60_001, Stat)]));
        assert!(!is_poller(&[(0, Stat), (1000, Stat), (1001, Sync), (1002, Stat)]));
    }
}
