//! Lets the processes that handle mail go first, on a node that has thousands which only poll.
//!
//! A restart of the daemon closes every channel. If all those pollers then queued on the mount, or asked for
//! new channels at once, mail would wait behind it for seconds. So the next poll of a process that has
//! lately done nothing else waits for its *turn*, which the new daemon gives to a few at a time
//! (`journal/reload-in-a-crowd.md`). No other call waits. A poll whose turn is late goes on without
//! it, and its wait counts against its deadline (R11).

use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};
use std::time::Duration;

use emberfs_shm::{Request, TURNS_SUFFIX, now};
use emberfs_types::{CALL_DEADLINE, Instant, WAIT_MAX};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::net::{connect, recv, socket_with};
use rustix::thread::gettid;

use crate::connection::{ChannelKey, Connection};
use crate::hidden::TURN;
use crate::process::Process;
use crate::surroundings::Surroundings;
use crate::sys;

/// On a node with fewer channels than this, no process waits for a turn.
const MANY_CHANNELS: u32 = 512;
/// The pause before asking for a turn again, while there is no daemon or its queue is full.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// After this long a poll goes on without a turn. It then has a second to connect before its deadline.
const QUEUED_MAX: Duration = CALL_DEADLINE.saturating_sub(Duration::from_secs(1));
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
        if request.is_poll() { self.note_poll(now) } else { self.forget() }
    }

    /// Any call that the process answers itself counts as a poll.
    pub fn note_poll(&self, now: Instant) {
        match self.polling_since.load(Relaxed) {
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
    pub fn polls_among_many(&self) -> bool {
        HISTORY.is_poller() && self.is_one_of_many()
    }

    pub fn is_one_of_many(&self) -> bool {
        self.control.channels() >= MANY_CHANNELS
    }
}

/// The thread whose poll has the [`Turn`], or zero, and when that poll began.
#[derive(Default)]
pub struct TurnHolder {
    thread: AtomicI32,
    began: AtomicU64,
}

/// The process's place in the queue, and then its turn. Dropping it lets the next process go.
pub struct Turn<'a>(&'a TurnHolder);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        TURN.close();
        self.0.thread.store(0, Relaxed);
    }
}

impl<'a> Turn<'a> {
    /// Only one thread waits, since a process has one place in the queue.
    fn begin(holder: &'a TurnHolder) -> Option<Self> {
        holder.thread.compare_exchange(0, gettid().as_raw_pid(), Relaxed, Relaxed).ok()?;
        holder.began.store(now().0, Relaxed);
        Some(Self(holder))
    }

    /// When the calling thread's poll must end, if it has queued. The node knows nothing of that wait (R11).
    pub fn deadline() -> Option<Instant> {
        let TurnHolder { thread, began } = &Process::get()?.turn;
        let thread = Some(thread.load(Relaxed)).filter(|&it| it != 0)?;
        // A process that was frozen or short of processor time still gives its node time to answer.
        (thread == gettid().as_raw_pid()).then(|| {
            (Instant(began.load(Relaxed)) + WAIT_MAX)
                .max(now() + WAIT_MAX.saturating_sub(QUEUED_MAX))
        })
    }

    /// Fails with `EAGAIN` if the queue is full, or the turn has not come in time.
    fn wait(address: &SocketAddrUnix, until: Instant) -> Result<(), Errno> {
        let blocked = sys::BlockedSignals::new();
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        TURN.keep({ socket }.as_fd()).ok_or(Errno::MFILE)?;
        TURN.with(|socket| connect(socket, address)).ok_or(Errno::BADF)??;
        drop(blocked);
        let socket = sys::borrow(TURN.number().ok_or(Errno::BADF)?);
        let left = || Timespec::try_from(until - now()).unwrap_or_default();
        retry_on_intr(|| poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&left())))?;
        // This fails if the socket was that of a daemon which has ended since.
        TURN.with(|socket| recv(socket, &mut [0], RecvFlags::DONTWAIT)).ok_or(Errno::BADF)??;
        Ok(())
    }
}

impl Process {
    /// Comes before a poll. If that had to wait for its turn, the turn must last until its answer.
    pub fn give_way(&self, key: ChannelKey) -> Option<Turn<'_>> {
        HISTORY.is_poller().then(|| self.last_daemon(key))??;
        self.reconnect_in_turn(key)
    }

    /// If a restart has closed many channels: whether the old daemon has ended, and when it last ran.
    fn last_daemon(&self, key: ChannelKey) -> Option<(bool, Instant)> {
        self.with_old_connection(key, |it| {
            ((it.control.is_stopping() || it.control.is_dead()) && it.is_one_of_many())
                .then(|| (it.control.is_dead(), it.control.heartbeat()))
        })
    }

    #[cold]
    #[inline(never)]
    fn reconnect_in_turn(&self, key: ChannelKey) -> Option<Turn<'_>> {
        let (_guard, turn) = (sys::NoCancellation::new(), Turn::begin(&self.turn)?);
        HISTORY.forget();
        if self.wait_for_turn(key).is_none() {
            TURN.close();
        }
        // A process that has not moved need not read its mounts, nor be told that it must send a probe.
        let same = (self.last_daemon(key))
            .and_then(|_| self.with_old_connection(key, Connection::checked_surroundings))
            .filter(|&same| self.reconnect(key, Some(same)).is_some());
        let probe = |connection: &Connection| {
            let _blocked = sys::BlockedSignals::for_upgrade();
            if same.is_some_and(Surroundings::are_current) {
                connection.probe_credentials(self);
            }
            Some(())
        };
        if self.with_connection(key, probe).is_none() && TURN.close() {
            // The turn may have taken a descriptor that the channel needs.
            self.retry_now(key);
        }
        Some(turn)
    }

    fn wait_for_turn(&self, key: ChannelKey) -> Option<()> {
        let (began, path) = (now(), self.mounts.socket(key.mount, TURNS_SUFFIX)?);
        let address = SocketAddrUnix::new(path.as_bytes()).ok()?;
        loop {
            let (has_ended, last_ran) = self.last_daemon(key)?;
            let until = match has_ended.then(|| Turn::wait(&address, began + QUEUED_MAX)) {
                Some(Ok(())) => return Some(()),
                Some(Err(Errno::AGAIN)) => began + QUEUED_MAX,
                // By then the supervisor fails the calls on the mount, as it must fail this one (R11).
                None | Some(Err(Errno::CONNREFUSED | Errno::CONNRESET | Errno::NOENT)) => {
                    began.min(last_ran) + QUEUED_MAX
                }
                Some(Err(_)) => return None,
            };
            (now() < until).then(|| sys::sleep(RETRY_AFTER.min(until - now())))?;
        }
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
