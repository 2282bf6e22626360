//! A process's channel to one node: getting it, waiting on it, and noticing that it is dead.
//!
//! A channel is never resumed. When its daemon or its socket is gone it is closed, the call at hand
//! goes to the kernel, and a later one gets a new channel. A write that the old daemon left in the
//! old log is found by the next daemon, which fences the process (R6).

use std::io::IoSlice;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Mutex, MutexGuard, RwLock};
use std::time::Duration;

use emberfs_channel::{
    Binding, BoardView, FileCall, Generation, Greeting, Knock, Mark, Outcome, Published, Request,
    Sender, Waiter, now, post,
};
use emberfs_types::{Errno, FileId, Instant, WAIT_MAX};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{Errno as Raw, fcntl_dupfd_cloexec, retry_on_intr};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::net::{connect, send, socket_with};
use rustix::process::{Pid, Resource, Signal, geteuid, getpid, getppid, getrlimit, kill_process};

use crate::Served;
use crate::mounts::{MOUNTS_MAX, MountId};
use crate::process::Process;
use crate::sys::{self, Hidden};

/// A call fails when its node has not run for this long (R11).
const SILENCE_MAX: Duration = WAIT_MAX;
/// How often a sleeping waiter makes sure that its node is still there.
const CHECK_EVERY: Duration = Duration::from_millis(50);
/// A waiter that lets another thread have its core may not get it back for milliseconds. So a process
/// polls without doing that for up to one part in so many of its time, and saves up no more than
/// this. That covers all the waits of one that delivers mail, and few of one that is flat out.
const TIGHT_SHARE: u32 = 10;
const TIGHT_MAX: Duration = Duration::from_millis(1);
/// A call is slow if it takes this many times as long as a waiter polls.
const SLOW: u32 = 3;
const GREETING_MAX: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
/// How long the kernel is used after a failure to connect.
const RETRY_AFTER: Duration = Duration::from_millis(250);
const LAST_WORDS: &[u8] = b"emberfs: killed in place of getting EIO, as `fail_stop` asks\n";
/// The socket is kept out of the way of the numbers that shells and programs choose by hand.
const SOCKET_NUMBER: u64 = 512;

/// These are not wiped by `fork`: a child [closes](close_sockets) the sockets that it inherits, and
/// does not take what its parent was granted for its own.
static SOCKETS: [AtomicU64; MOUNTS_MAX] = [const { AtomicU64::new(0) }; _];
static SERIAL: AtomicU32 = AtomicU32::new(0);

/// The way to one mount's node.
#[derive(Default)]
pub struct Node {
    link: RwLock<Option<Link>>,
    retry_at: AtomicU64,
}

pub struct Link {
    pub sender: Sender,
    pub board: BoardView,
    /// Tells this link from the process's earlier ones.
    pub serial: u32,
    pub mount: MountId,
    channel: u32,
    pid: Pid,
    fail_stop: bool,
    socket: Hidden,
    /// Without one, the node takes no call on a path.
    _mark: Option<Mark>,
    /// Blanks are taken in the order in which they are bound, so by one thread at a time.
    blanks: Mutex<()>,
    /// The node keeps one staged write.
    pub staging: Mutex<()>,
    /// Whether the last fsync, and the last other call, outlasted polling by far. The next is then
    /// likely to, and hundreds of processes that poll in vain take every core from the rest.
    was_slow: [AtomicBool; 2],
    /// The time up to which it has used its share of tight polling.
    tight_used: AtomicU64,
}

/// An outcome, and the slot that holds any data that came with it.
pub struct Heard<'a> {
    pub outcome: Outcome,
    pub waiter: Waiter<'a>,
}

impl Process {
    /// Makes a call over the link to a mount's node, connecting first if need be, and counts it.
    pub fn serve<T>(&self, mount: MountId, call: impl FnOnce(&Link) -> Served<T>) -> Served<T> {
        let (node, pid) = (&self.nodes[mount.index], getpid());
        let works =
            |link: &Link| link.pid == pid && link.mount == mount && !link.sender.is_closed();
        let mut guard = node.link.try_read().ok()?;
        if !guard.as_ref().is_some_and(works) {
            // After `vfork` the memory is the parent's, and nothing else is.
            if guard.as_ref().is_some_and(|link| link.pid != pid && Some(link.pid) == getppid()) {
                return None;
            }
            drop(guard);
            self.reconnect(mount)?;
            guard = node.link.try_read().ok()?;
        }
        let link = guard.as_ref().filter(|link| link.pid == pid && link.mount == mount)?;
        let served = call(link);
        if link.fail_stop && matches!(served, Some(Err(Errno::EIO))) {
            // Dovecot logs what its workers print.
            let _ = rustix::io::write(rustix::stdio::stderr(), LAST_WORDS);
            let _ = kill_process(pid, Signal::KILL);
        }
        link.sender.count(served.is_some());
        served
    }

    #[cold]
    #[inline(never)]
    fn reconnect(&self, mount: MountId) -> Option<()> {
        let node = &self.nodes[mount.index];
        if now() < Instant(node.retry_at.load(Relaxed)) {
            return None;
        }
        let mut link = node.link.try_write().ok()?;
        if link.take().is_some() || node.retry_at.load(Relaxed) != 0 {
            // The device's number may have passed to another mount.
            self.mounts.scan();
        }
        close_socket(&SOCKETS[mount.index]);
        *link = self.mounts.socket(mount).and_then(|path| Link::connect(mount, path.as_bytes()));
        if link.is_none() {
            node.retry_at.store((now() + RETRY_AFTER).0, Relaxed);
        }
        SOCKETS[mount.index].store(link.as_ref()?.socket.to_bits(), Relaxed);
        Some(())
    }
}

impl Link {
    fn connect(mount: MountId, path: &[u8]) -> Option<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket =
            put_aside(&socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None).ok()?)?;
        let before = now();
        connect(&socket, &SocketAddrUnix::new(path).ok()?).ok()?;
        // Any user can make a mount, and could then stop this process by truncating its log.
        sys::peer_uid(socket.as_fd()).filter(|&uid| uid == 0 || uid == geteuid().as_raw())?;
        retry_on_intr(|| poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&GREETING_MAX)))
            .ok()?;
        let (greeting, log, board) = Greeting::receive(socket.as_fd())?;
        (before..=now()).contains(&greeting.now).then_some(())?;
        Some(Self {
            sender: Sender::map(log.as_fd()).ok()?,
            board: BoardView::map(board.as_fd()).ok()?,
            serial: SERIAL.fetch_add(1, Relaxed),
            mount,
            channel: greeting.channel,
            pid: getpid(),
            fail_stop: greeting.fail_stop,
            socket: Hidden::new(socket)?,
            _mark: sys::keeping_errno(|| Mark::new(greeting.channel).ok()),
            blanks: Mutex::new(()),
            staging: Mutex::new(()),
            was_slow: Default::default(),
            tight_used: AtomicU64::new(0),
        })
    }

    pub const fn knock(&self, binding: Binding) -> Knock {
        Knock { channel: self.channel, binding }
    }

    pub fn blanks(&self) -> Option<Blanks<'_>> {
        sys::forks_are_watched().then_some(())?;
        Some(Blanks { _turn: self.blanks.try_lock().ok()?, socket: self.socket.get()? })
    }

    /// Publishes a write that nobody will wait for. Returns whether it did.
    pub fn log(&self, request: &Request, payload: &[IoSlice], generation: Generation) -> bool {
        self.can_be_heard()
            && self.sender.log(request, payload, generation).map(|it| self.announce(it)).is_ok()
    }

    /// Makes a request and waits for its outcome. `None` if nothing has been done.
    pub fn ask(&self, request: &Request, payload: &[IoSlice]) -> Option<Heard<'_>> {
        self.can_be_heard().then_some(())?;
        let waiter = self.sender.ask(request, payload).ok()?;
        self.announce(waiter.published);
        let is_sync = matches!(request, Request::File { call: FileCall::Sync, .. });
        let (was_slow, began) = (&self.was_slow[usize::from(is_sync)], now());
        let polled = if was_slow.load(Relaxed) { None } else { self.poll(&waiter, began) };
        let outcome = polled.unwrap_or_else(|| {
            let outcome = self.sleep(&waiter, request);
            was_slow.store(now() - began > SLOW * self.board.spin(), Relaxed);
            outcome
        });
        Some(Heard { outcome, waiter })
    }

    /// Closes the log if the doorbell is needed and the program has closed it.
    fn can_be_heard(&self) -> bool {
        let lost =
            (self.board.is_asleep() || self.sender.is_dozing()) && self.socket.get().is_none();
        if lost {
            self.sender.close();
        }
        !lost
    }

    fn announce(&self, published: Published) {
        if published.dozing || self.board.is_asleep() {
            self.ring();
        }
    }

    /// Rings the doorbell. False, with the log closed, if the daemon is gone.
    fn ring(&self) -> bool {
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        let sent = self.socket.get().map(|socket| send(socket, &[0], flags));
        let gone = matches!(sent, Some(Err(Raw::PIPE | Raw::CONNRESET)));
        if gone {
            self.sender.close();
        }
        !gone
    }

    fn poll(&self, waiter: &Waiter, began: Instant) -> Option<Outcome> {
        let unused = (began - Instant(self.tight_used.load(Relaxed))).min(TIGHT_SHARE * TIGHT_MAX);
        let tight = || self.board.tight().min(unused / TIGHT_SHARE);
        loop {
            let spent = now() - began;
            match waiter.outcome() {
                None if spent < tight() && self.board.runs_elsewhere() => std::hint::spin_loop(),
                None if spent < self.board.spin() => rustix::thread::sched_yield(),
                outcome => {
                    let left = unused.saturating_sub(TIGHT_SHARE * spent);
                    self.tight_used.store(began.0 - left.as_nanos() as u64, Relaxed);
                    return outcome;
                }
            }
        }
    }

    fn sleep(&self, waiter: &Waiter, request: &Request) -> Outcome {
        // Silence is counted in checks, so that the time this process spends frozen is left out.
        let (mut pulse, mut silence, mut check_at) = (None, Duration::ZERO, now() + CHECK_EVERY);
        loop {
            waiter.sleep(check_at - now());
            if let Some(outcome) = waiter.outcome() {
                return outcome;
            }
            if now() < check_at {
                continue;
            }
            check_at = now() + CHECK_EVERY;
            if !self.ring() {
                let in_doubt = waiter.was_taken() && request.mutates();
                let verdict =
                    if in_doubt { Outcome::Failed(Errno::EIO) } else { Outcome::Declined };
                return waiter.outcome().unwrap_or(verdict);
            }
            let last = pulse.replace(self.board.pulse());
            silence = if last == pulse { silence + CHECK_EVERY } else { CHECK_EVERY };
            if silence >= SILENCE_MAX {
                self.sender.close();
                return Outcome::Failed(Errno::EIO);
            }
        }
    }
}

fn close_socket(kept: &AtomicU64) {
    if let Some(socket) = Hidden::from_bits(kept.swap(0, Relaxed)) {
        socket.close();
    }
}

/// For a child that has just been forked. If it kept a socket it could copy its parent's blanks, and
/// so write to files that the parent opens after the child has dropped its privileges (R16).
pub extern "C" fn close_sockets() {
    SOCKETS.iter().for_each(close_socket);
}

/// The right to take the next blank from a link's socket.
pub struct Blanks<'a> {
    socket: BorrowedFd<'a>,
    _turn: MutexGuard<'a, ()>,
}

impl Blanks<'_> {
    /// Takes a blank that the node has bound, as the lowest free descriptor.
    pub fn take(self, blank: FileId, flags: OFlags) -> Option<OwnedFd> {
        let mut how = RecvFlags::DONTWAIT;
        how.set(RecvFlags::CMSG_CLOEXEC, flags.contains(OFlags::CLOEXEC));
        let fd = loop {
            let (number, [fd]) = post::receive(self.socket, how)?;
            if u64::from_le_bytes(number) == blank.number() {
                break fd;
            }
        };
        let status = flags & (OFlags::APPEND | OFlags::NONBLOCK);
        let kept = if flags.contains(OFlags::RDWR) { OFlags::DIRECT } else { OFlags::empty() };
        (status.is_empty() || fcntl_setfl(&fd, status | kept).is_ok()).then_some(fd)
    }
}

fn put_aside(socket: &OwnedFd) -> Option<OwnedFd> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    fcntl_dupfd_cloexec(socket, SOCKET_NUMBER.min(limit / 4 * 3) as i32).ok()
}

/// The result of a call, given how to read the outcome that means success.
pub fn conclude<T>(outcome: Outcome, success: impl FnOnce(Outcome) -> Option<T>) -> Served<T> {
    match outcome {
        Outcome::Declined | Outcome::Unproven => None,
        Outcome::Failed(errno) => Some(Err(errno)),
        outcome => Some(success(outcome).ok_or(Errno::EIO)),
    }
}

/// The result of a call that gives nothing.
pub fn done(outcome: Outcome) -> Served<()> {
    conclude(outcome, |_| Some(()))
}
