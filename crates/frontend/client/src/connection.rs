//! A process's channel to one shard of a node: connecting, waiting for replies, and detecting that
//! the daemon has died.
//!
//! A channel is never resumed. When its daemon or its socket is gone, the channel is closed, the
//! current call goes to the kernel, and a later call opens a new channel. If the old daemon left a
//! write unread in the old log, or a change unanswered, the next daemon fences the process (R6).

use std::io::IoSlice;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Mutex, RwLock};
use std::time::Duration;

use emberfs_shm::fd_passing;
use emberfs_shm::{
    Bell, ControlView, Counter, ExecCookie, FileCall, Generation, Handshake, Outcome, Probe,
    Published, Refusal, Request, Ringer, Sender, Unconfirmed, Waiter, Woken, now,
};
use emberfs_types::{Errno, Instant, ShardId, VolumeId, WAIT_MAX};
use rustix::event::Timespec;
use rustix::fs::{OFlags, makedev};
use rustix::io::Errno as Raw;
use rustix::net::{AddressFamily, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::net::{connect, send, socket_with};
use rustix::process::geteuid;
use rustix::thread::nanosleep;

use crate::appends::LoggedAppend;
use crate::cache::ProcessCache;
use crate::expectation::Expectation;
use crate::hidden::{Hidden, LOCK_OWNERS, SOCKETS};
use crate::mounts::{MOUNTS_MAX, MountId};
use crate::process::Process;
use crate::surroundings::Surroundings;
use crate::turns::{HISTORY, Turn};
use crate::{Served, debts, sys};

/// A call fails when its node has not run for this long (R11).
pub const NODE_TIMEOUT: Duration = WAIT_MAX;
/// How often a sleeping waiter makes sure that its node is still there.
const CHECK_EVERY: Duration = Duration::from_millis(50);
/// The same for a poll on a node with many channels. After a stall, the checks of thousands would take the node's cores.
const CHECK_AMONG_MANY_EVERY: Duration = NODE_TIMEOUT.checked_div(5).expect("it is not zero");
/// How often a wait for a lock looks for signals.
const SIGNALS_EVERY: Duration = Duration::from_millis(20);
/// On a busy machine a waiter never yields its core, because it might not get it back for milliseconds,
/// whereas a sleeper is woken at once. It may always poll for this long, if the node allows polling at all.
const POLL_MIN: Duration = Duration::from_micros(200);
/// It may poll for longer during `1 / BUSY_POLL_SHARE` of its time, and can save up at most
/// [`BUSY_POLL_MAX`]. That covers every wait of a process that delivers mail, but few waits of one
/// that runs at full speed.
const BUSY_POLL_SHARE: u32 = 10;
const BUSY_POLL_MAX: Duration = Duration::from_millis(1);
/// A call is slow if it takes this many times as long as a waiter polls.
const SLOW: u32 = 3;
/// How long the kernel is used after a failure to connect.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// How long [`Retry::Briefly`] waits. It cannot wait indefinitely, because the caller may be a
/// signal handler that has interrupted the thread which holds the ring.
const BUSY_MAX: Duration = Duration::from_millis(50);
const BUSY_PAUSE: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000 };

pub const CHANNELS_MAX: usize = MOUNTS_MAX * ShardId::COUNT;

static SERIAL: AtomicU32 = AtomicU32::new(1);
/// The time up to which the process has used its share of busy polling. All its connections draw on
/// this one budget. With one each, a process that used eight shards busy-polled most of the time.
static BUSY_POLL_USED: AtomicU64 = AtomicU64::new(0);

/// Says which of a process's channels serves a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChannelKey {
    pub mount: MountId,
    pub shard: ShardId,
}

impl ChannelKey {
    /// The channel that serves a volume.
    pub const fn of(mount: MountId, volume: VolumeId) -> Self {
        Self { mount, shard: ShardId::of(volume) }
    }

    pub const fn index(self) -> usize {
        self.mount.index * ShardId::COUNT + self.shard.index()
    }

    fn socket(self) -> &'static Hidden {
        &SOCKETS[self.index()]
    }

    pub fn lock_owner(self) -> &'static Hidden {
        &LOCK_OWNERS[self.index()]
    }
}

/// The place for one of a process's connections.
#[derive(Default)]
pub struct ChannelSlot {
    connection: RwLock<Option<Connection>>,
    retry_at: AtomicU64,
    /// What the last connection's log said, while there is no new one to say it.
    was_unconfirmed: AtomicU64,
    /// The device of the last connection's mount.
    device: AtomicU64,
}

impl ChannelSlot {
    /// Whether the process may have lost a change here, and has had no error since. `None` while another
    /// thread is replacing the connection.
    pub fn has_unconfirmed(&self) -> Option<bool> {
        let connection = self.connection.try_read().ok()?;
        let is_in_log = connection.as_ref().is_some_and(|it| it.sender.unconfirmed().is_set());
        Some(is_in_log || Unconfirmed(&self.was_unconfirmed).is_set())
    }

    /// Does something with the connection that has a serial number, unless that has been replaced.
    pub fn with_serial<T>(
        &self,
        serial: u32,
        act: impl FnOnce(&Connection) -> Option<T>,
    ) -> Option<T> {
        act(self.connection.try_read().ok()?.as_ref().filter(|it| it.serial == serial)?)
    }
}

pub struct Connection {
    pub sender: Sender,
    pub control: ControlView,
    ringer: Ringer,
    bell: Bell,
    pub cache: ProcessCache,
    /// Tells this connection from the process's others. It is never zero.
    pub serial: u32,
    pub key: ChannelKey,
    /// The node's name for the channel.
    pub channel: u32,
    /// The user who runs the node.
    owner: u32,
    pub fail_stop: bool,
    /// Without one, the node takes no call on a path.
    _cookie: Option<ExecCookie>,
    /// Held while staging a write, because the node keeps only one staged write per channel.
    pub staging: Mutex<()>,
    pub last_append: Mutex<Option<LoggedAppend>>,
    /// Whether the last fsync, the last wait for a lock, and the last other call each took much
    /// longer than the polling time. If so, the next such call sleeps at once, because hundreds of
    /// processes that poll in vain would take every core.
    was_slow: [AtomicBool; 3],
    /// The node's heartbeat when a call gave up on it, and otherwise `u64::MAX`.
    frozen_at: AtomicU64,
    /// The volume in which a change to a file was given up, and so fences the process, or `u64::MAX`.
    doubted: AtomicU64,
}

/// An outcome, and the slot that holds any data that came with it.
pub struct Reply<'a> {
    pub outcome: Outcome,
    pub waiter: Waiter<'a>,
}

/// What to do while other threads keep the ring busy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Retry {
    Never,
    Briefly,
}

impl Retry {
    pub fn attempt<T>(self, mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
        let mut until = None;
        loop {
            let result = attempt();
            if result.is_some()
                || self == Self::Never
                || now() > *until.get_or_insert(now() + BUSY_MAX)
            {
                return result;
            }
            _ = nanosleep(&BUSY_PAUSE);
        }
    }

    fn publish<T>(self, mut publish: impl FnMut() -> Result<T, Refusal>) -> Option<T> {
        self.attempt(|| Some(publish()).filter(|it| !matches!(it, Err(Refusal::Busy))))?.ok()
    }
}

impl Process {
    /// Whether the process is in the pause after a failure to connect.
    pub fn has_failed_to_connect(&self, key: ChannelKey) -> bool {
        self.channels.get(key.index()).is_some_and(|it| now() < Instant(it.retry_at.load(Relaxed)))
    }

    /// Opens a pseudo file for a channel. The caller has blocked signals and cancellation.
    fn open_guard(&self, mount: MountId, channel: u32) -> Option<OwnedFd> {
        let names = [self.directory, Probe::LockOwner { channel }];
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        self.mounts.open_probe(mount, &names, flags).ok()
    }

    /// The same, in place of an exit guard whose number the program has taken. The node checks an exit by its
    /// process, so any of the shard's pseudo files will do.
    #[cold]
    pub fn open_spare_guard(&self, index: usize) -> Option<OwnedFd> {
        let device = self.channels.get(index)?.device.load(Relaxed);
        let mount = MountId { index: index / ShardId::COUNT, device };
        let file = self.open_guard(mount, (index % ShardId::COUNT) as u32)?;
        let found = crate::open_file::cached_stat(file.as_fd())?;
        (makedev(found.stx_dev_major, found.stx_dev_minor) == device).then_some(file)
    }

    /// Ends the pause after a failure to connect.
    pub fn retry_now(&self, key: ChannelKey) {
        if let Some(slot) = self.channels.get(key.index()) {
            slot.retry_at.fetch_min(1, Relaxed);
        }
    }

    /// Does something with a connection, connecting first if need be.
    pub fn with_connection<T>(
        &self,
        key: ChannelKey,
        act: impl FnOnce(&Connection) -> Option<T>,
    ) -> Option<T> {
        let slot = self.channels.get_or_init(key.index(), ChannelSlot::default)?;
        let read = || slot.connection.try_read().ok();
        let mut guard = read()?;
        if !guard.as_ref().is_some_and(|it| it.key == key && (it.is_usable() || it.is_frozen())) {
            drop(guard);
            self.reconnect(key, None)?;
            guard = read()?;
        }
        act(guard.as_ref().filter(|it| it.key == key && is_trusted(it.owner))?)
    }

    /// Looks at the connection that the process has, even if that is closed.
    pub fn with_old_connection<T>(
        &self,
        key: ChannelKey,
        look: impl FnOnce(&Connection) -> Option<T>,
    ) -> Option<T> {
        let guard = self.channels.get(key.index())?.connection.try_read().ok()?;
        look(guard.as_ref().filter(|it| it.key == key)?)
    }

    /// Makes one of the program's calls over a connection, and counts it.
    pub fn serve<T>(
        &self,
        key: ChannelKey,
        call: impl FnOnce(&Connection) -> Served<T>,
    ) -> Served<T> {
        self.with_connection(key, |connection| connection.count(call(connection)))
    }

    /// Notes that the program is getting an error for a change or a sync, which stands for its earlier changes in that volume.
    pub fn note_reported(&self, key: ChannelKey, volume: VolumeId) {
        debts::pay_for_good();
        self.channels
            .get(key.index())
            .inspect(|it| Unconfirmed(&it.was_unconfirmed).note_reported(volume));
        self.with_old_connection(key, |it| {
            it.sender.unconfirmed().note_reported(volume);
            Some(())
        });
    }

    /// The mounts are read again, unless the process is known to be in the `same` surroundings.
    #[cold]
    #[inline(never)]
    pub fn reconnect(&self, key: ChannelKey, same: Option<Surroundings>) -> Option<()> {
        let slot = self.channels.get_or_init(key.index(), ChannelSlot::default)?;
        // A child that was made without the C library may be running in this memory.
        if self.has_failed_to_connect(key) || self.pid != rustix::process::getpid() {
            return None;
        }
        let _guards = (sys::BlockedSignals::new(), sys::NoCancellation::new());
        let mut connection = slot.connection.try_write().ok()?;
        connection.as_ref().map_or(Ok(()), Connection::finish_append).ok()?;
        let was_unconfirmed = Unconfirmed(&slot.was_unconfirmed);
        connection.as_ref().inspect(|it| was_unconfirmed.take_from(it.sender.unconfirmed()));
        if (connection.take().is_some() || slot.retry_at.load(Relaxed) != 0) && same.is_none() {
            // The device's number may have passed to another mount. The caller may have found this
            // one by its old path, so the present call must not go to the other mount's node.
            let before = self.mounts.socket(key.mount, key.shard.suffix());
            self.mounts.scan();
            let after = self.mounts.socket(key.mount, key.shard.suffix());
            if before.zip(after).is_some_and(|(old, new)| old.as_bytes() != new.as_bytes()) {
                return None;
            }
        }
        key.socket().close();
        let node =
            self.mounts.socket(key.mount, key.shard.suffix()).zip(self.mounts.owner(key.mount));
        *connection =
            node.and_then(|(path, owner)| Connection::connect(key, path.as_bytes(), owner));
        if connection.is_none() {
            key.socket().close();
            slot.retry_at.store((now() + RETRY_AFTER).0, Relaxed);
        }
        let connection = connection.as_ref()?;
        slot.device.store(key.mount.device, Relaxed);
        connection.sender.unconfirmed().take_from(was_unconfirmed);
        Some(())
    }
}

impl Connection {
    /// Counts the result of one of the program's calls, and applies `fail_stop` to it.
    pub fn count<T>(&self, served: Served<T>) -> Served<T> {
        if self.fail_stop && matches!(served, Some(Err(Errno::EIO))) {
            crate::killing::fail_stop();
        }
        self.sender.count(if served.is_some() { Counter::Served } else { Counter::Passed });
        served
    }

    /// Connects to the node at `path`, if that is the node of a mount that `owner` has made.
    fn connect(key: ChannelKey, path: &[u8], owner: u32) -> Option<Self> {
        is_trusted(owner).then_some(())?;
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let (socket, address) = (key.socket(), SocketAddrUnix::new(path).ok()?);
        socket.keep(
            socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None).ok()?.as_fd(),
        )?;
        let before = now();
        socket.with(|socket| connect(socket, &address))?.ok()?;
        // A mount can name any node as its source, so the node must prove that the mount is its own.
        (socket.with(fd_passing::peer)?.ok()?.uid == owner).then_some(())?;
        Handshake::wait(sys::borrow(socket.number()?));
        let (handshake, [log, control]) = socket.with(Handshake::receive_log)??;
        (before..=now()).contains(&handshake.now).then_some(())?;
        // Each descriptor is closed once it is mapped, since the process may have few to spare.
        let control = ControlView::map({ control }.as_fd()).ok()?;
        (control.device() == key.mount.device).then_some(())?;
        Handshake::wait(sys::borrow(socket.number()?));
        let [doorbell, waker] = socket.with(Handshake::receive_doorbell)??;
        let ringer = Ringer::map({ doorbell }.as_fd()).ok()?;
        // The connection's number may be the only high one that the program has left us.
        socket.close();
        socket.keep(waker.as_fd())?;
        let cache = ProcessCache::new()?;
        HISTORY.forget();
        if handshake.fail_stop {
            crate::mount_end::watch(key.mount);
        }
        Some(Self {
            sender: Sender::map(log.as_fd()).ok()?,
            control,
            ringer,
            bell: handshake.bell,
            owner,
            cache,
            serial: SERIAL.fetch_add(1, Relaxed),
            key,
            channel: handshake.channel,
            fail_stop: handshake.fail_stop,
            _cookie: sys::preserving_errno(|| ExecCookie::new(handshake.channel).ok()),
            staging: Mutex::new(()),
            last_append: Mutex::new(None),
            was_slow: Default::default(),
            frozen_at: AtomicU64::new(u64::MAX),
            doubted: AtomicU64::new(u64::MAX),
        })
    }

    /// Has the kernel show the node that the process can reach the mount. The caller has blocked signals and
    /// cancellation, and has just made sure that its table of mounts is current.
    pub fn probe_credentials(&self, process: &Process) {
        let probe = Probe::Authenticate { channel: self.channel };
        _ = process.mounts.open_probe(self.key.mount, &[probe], OFlags::PATH | OFlags::CLOEXEC);
    }

    /// Has the kernel tell the node its token for this process as an owner of locks, which it does at
    /// each close of a pseudo file. One copy stays open, as the [exit guard](Self::guard_exit).
    #[cold]
    pub fn probe_lock_owner(&self, process: &Process) -> Option<()> {
        let _guards = (sys::BlockedSignals::for_upgrade(), sys::NoCancellation::new());
        self.key.lock_owner().keep(process.open_guard(self.key.mount, self.channel)?.as_fd())
    }

    /// Makes sure that the process has a pseudo file of this shard open. It must come before each change
    /// and each `fcntl` lock. The kernel closes that file at an exit or an `exec`, even if the process is
    /// killed, and the node holds that close until it has settled what the process leaves behind (R6).
    pub fn guard_exit(&self, process: &Process) -> Option<()> {
        let check = || self.key.lock_owner().is_on(self.key.mount.device).then_some(());
        check().or_else(|| self.probe_lock_owner(process).and_then(|()| check()))?;
        self.sender.note_exit_guard();
        Some(())
    }

    /// Publishes a write that nobody will wait for. Returns whether it did.
    pub fn log(&self, request: &Request, payload: &[IoSlice], generation: Generation) -> bool {
        self.sender.log(request, payload, generation).map(|it| self.announce(it)).is_ok()
    }

    /// Publishes a request that has no reply. A close can wait until the node wakes by itself.
    pub fn tell(&self, request: &Request) -> Option<()> {
        let published = Retry::Briefly.publish(|| self.sender.tell(request))?;
        if published.is_idle {
            self.ringer.ring(self.bell);
        }
        if self.control.is_asleep() && !matches!(request, Request::Close { .. }) {
            self.wake_node();
        }
        Some(())
    }

    /// Makes a request and waits for its outcome. `None` if nothing has been done.
    pub fn ask(&self, request: &Request, payload: &[IoSlice], retry: Retry) -> Option<Reply<'_>> {
        self.ask_within(NODE_TIMEOUT, request, payload, retry)
    }

    /// The same for a call that has a shorter `timeout` for a daemon that is known to be frozen.
    pub fn ask_within(
        &self,
        timeout: Duration,
        request: &Request,
        payload: &[IoSlice],
        retry: Retry,
    ) -> Option<Reply<'_>> {
        if self.is_frozen() && (self.sender.is_closed() || !request.mutates()) {
            return self.wait_for_thaw(request, timeout);
        }
        let (before, deferrer) = (self.before(request), debts::state_terms(self));
        let waiter = retry.publish(|| self.sender.ask(request, payload))?;
        let outcome = self.wait(&waiter, request, timeout);
        deferrer.inspect(|it| it.take_debt(self));
        self.cache.insert(&waiter, before);
        Some(Reply { outcome, waiter })
    }

    /// Whether a call has given up on the daemon, which has neither run nor died since.
    pub fn is_frozen(&self) -> bool {
        let frozen_at = self.frozen_at.load(Relaxed);
        frozen_at != u64::MAX && frozen_at == self.control.heartbeat().0 && !self.control.is_dead()
    }

    /// Waits for up to `timeout` for a frozen daemon to go on or to die.
    pub fn stays_frozen(&self, timeout: Duration) -> bool {
        (0..timeout.as_millis() / CHECK_EVERY.as_millis()).all(|_| {
            sys::sleep(CHECK_EVERY);
            self.is_frozen()
        })
    }

    /// Fails a call unless the frozen daemon goes on or dies in time. Only then may the call go to the
    /// kernel, where it would wait without limit (R11).
    #[cold]
    fn wait_for_thaw(&self, request: &Request, timeout: Duration) -> Option<Reply<'_>> {
        // A change that fails must fence its process, and no daemon would learn of this one.
        let is_fenced = matches!(request, Request::File { file, .. }
            if u64::from(file.volume.0) == self.doubted.load(Relaxed));
        if (request.mutates() && !is_fenced)
            || matches!(request, Request::File { call, .. } if call.waits() || matches!(call, FileCall::Stage { .. }))
        {
            return None;
        }
        self.stays_frozen(timeout).then_some(())?;
        let waiter = Retry::Briefly.publish(|| self.sender.unpublished())?;
        Some(Reply { outcome: Outcome::Failed(Errno::EIO), waiter })
    }

    /// Makes a further request in the slot of a reply.
    pub fn ask_again(&self, reply: &mut Reply, request: &Request) -> Option<()> {
        Retry::Briefly.publish(|| reply.waiter.ask_again(request))?;
        reply.outcome = self.wait(&reply.waiter, request, NODE_TIMEOUT);
        Some(())
    }

    fn wait(&self, waiter: &Waiter, request: &Request, timeout: Duration) -> Outcome {
        self.announce(waiter.published);
        let waits_for_lock = matches!(request, Request::File { call, .. } if call.waits());
        let is_sync =
            matches!(request, Request::File { call: FileCall::Sync | FileCall::SyncAndRenew, .. });
        let commits = is_sync || *request == Request::Pay;
        let was_slow = &self.was_slow[if waits_for_lock { 2 } else { usize::from(commits) }];
        let began = now();
        HISTORY.note(request, began);
        let expectation = Expectation::of(request);
        let polled = match expectation.and_then(Expectation::window) {
            _ if was_slow.load(Relaxed) => None,
            Some(window) => self.poll_within(waiter, began, window),
            None => self.poll(waiter, began),
        };
        let outcome = polled.unwrap_or_else(|| {
            let outcome = if waits_for_lock {
                self.sleep_for_lock(waiter, request)
            } else {
                self.sleep(waiter, request, timeout)
            };
            was_slow.store(now() - began > SLOW * self.poll_limit(BUSY_POLL_MAX), Relaxed);
            outcome
        });
        let took = now() - began;
        expectation.inspect(|it| it.note(took));
        if is_sync {
            self.sender.set_sync_time(took);
        }
        if outcome == Outcome::Failed(Errno::EIO) && *request != Request::Pay {
            debts::pay_for_good();
            if let Some(file) = request.file().filter(|_| is_sync || request.mutates()) {
                self.sender.unconfirmed().note_reported(file.volume);
            }
        }
        outcome
    }

    /// Whether the log is open. Closes it if the daemon is dead, or if the socket is needed and the
    /// program has closed it, or to get retired slots back once the daemon has thawed.
    pub fn is_usable(&self) -> bool {
        let has_thawed = self.frozen_at.load(Relaxed) != u64::MAX && !self.is_frozen();
        if self.control.is_dead()
            || has_thawed
            || (self.control.is_asleep() && self.key.socket().number().is_none())
        {
            self.sender.close();
        }
        !self.sender.is_closed()
    }

    /// Has the node look at a record that has just been published.
    pub fn announce(&self, published: Published) {
        if published.is_idle {
            self.ringer.ring(self.bell);
        }
        if self.control.is_asleep() {
            self.wake_node();
        }
    }

    /// Rings through the socket. False, with the log closed, if the daemon is gone. The control page says
    /// that sooner, but while some of the daemon's threads may still be taking records.
    fn wake_node(&self) -> bool {
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        let sent = self.key.socket().with(|socket| send(socket, &self.bell.datagram(), flags));
        let gone =
            matches!(sent, Some(Err(Raw::CONNREFUSED | Raw::NOTCONN | Raw::CONNRESET | Raw::PIPE)));
        if gone {
            self.sender.close();
        }
        !gone
    }

    /// Whether the daemon will answer nothing more.
    pub fn has_ended(&self) -> bool {
        self.control.is_dead() && (self.key.socket().number().is_none() || !self.wake_node())
    }

    /// How long to poll, for a process that has saved up `saved`.
    fn poll_limit(&self, saved: Duration) -> Duration {
        if self.control.yields() {
            return self.control.spin();
        }
        self.control.busy_poll().min(saved).max(POLL_MIN).min(self.control.spin())
    }

    fn poll(&self, waiter: &Waiter, began: Instant) -> Option<Outcome> {
        let unused =
            (began - Instant(BUSY_POLL_USED.load(Relaxed))).min(BUSY_POLL_SHARE * BUSY_POLL_MAX);
        let limit = self.poll_limit(unused / BUSY_POLL_SHARE);
        loop {
            let spent = now() - began;
            match waiter.outcome() {
                // The scheduler queues those who wake behind us, even while other processors are idle.
                None if spent < limit && self.control.yields() => rustix::thread::sched_yield(),
                None if spent < limit && self.control.runs_elsewhere() => std::hint::spin_loop(),
                outcome => {
                    let left = unused.saturating_sub(BUSY_POLL_SHARE * spent);
                    BUSY_POLL_USED.store(began.0 - left.as_nanos() as u64, Relaxed);
                    return outcome;
                }
            }
        }
    }

    /// Sleeps until `window` after the call began, and polls during it, if processors are spare.
    fn poll_within(
        &self,
        waiter: &Waiter,
        began: Instant,
        window: Range<Duration>,
    ) -> Option<Outcome> {
        self.control.yields().then_some(())?;
        waiter.sleep(window.start);
        waiter.note_awake();
        let until = (began + window.end).min(now() + self.control.spin());
        loop {
            match waiter.outcome() {
                None if now() < until && self.control.yields() => rustix::thread::sched_yield(),
                outcome => return outcome,
            }
        }
    }

    /// Waits for another process's lock, for as long as that takes or until a signal is waiting
    /// to be delivered. The caller has [held signals back](sys::HeldSignals).
    fn sleep_for_lock(&self, waiter: &Waiter, request: &Request) -> Outcome {
        let is_interrupted = loop {
            let woken = waiter.sleep_while_alive(&self.control, SIGNALS_EVERY);
            match waiter.outcome() {
                Some(outcome) => return outcome,
                None if woken == Woken::Abandoned => break false,
                None if sys::held_signals().next().is_some() => break true,
                None => {}
            }
        };
        while self.tell(&Request::Cancel { slot: waiter.slot() }).is_none() && self.is_usable() {}
        // The lock may have been granted meanwhile.
        match self.sleep(waiter, request, NODE_TIMEOUT) {
            Outcome::Declined if is_interrupted => Outcome::Failed(Errno::EINTR),
            outcome => outcome,
        }
    }

    /// Ends a call for which a frozen daemon has had its time.
    fn give_up(&self, waiter: &Waiter, request: &Request) -> Outcome {
        let is_lock = matches!(
            request,
            Request::File { call: FileCall::Lock { .. } | FileCall::Flock { .. }, .. }
        );
        // The log stays open if it can, so that a later change can be published, and fail with a fence.
        if request.mutates() || is_lock || !waiter.retire_slot() {
            // A node that answers a change after this sees the log closed, and fences the process.
            self.sender.close();
        }
        waiter.outcome().unwrap_or_else(|| {
            if let (Request::File { file, .. }, true) = (request, request.mutates()) {
                self.doubted.store(file.volume.0.into(), Relaxed);
            }
            Outcome::Failed(Errno::EIO)
        })
    }

    fn sleep(&self, waiter: &Waiter, request: &Request, timeout: Duration) -> Outcome {
        // The timeout counts checks, not clock time, so that it excludes any time that this process
        // spends frozen.
        let gives_way = request.is_poll() && self.polls_among_many();
        let step = if gives_way { CHECK_AMONG_MANY_EVERY } else { CHECK_EVERY };
        let (mut heartbeat, mut stalled_for, mut check_at) = (None, Duration::ZERO, now() + step);
        let deadline = request.is_poll().then(Turn::deadline).flatten().unwrap_or(Instant::NEVER);
        loop {
            waiter.sleep(check_at.min(deadline) - now());
            if let Some(outcome) = waiter.outcome() {
                return outcome;
            }
            if now() >= deadline {
                return self.give_up(waiter, request);
            }
            if now() < check_at {
                continue;
            }
            check_at = now() + step;
            if !self.wake_node() {
                let in_doubt = waiter.was_taken() && request.mutates();
                let verdict =
                    if in_doubt { Outcome::Failed(Errno::EIO) } else { Outcome::Declined };
                return waiter.outcome().unwrap_or(verdict);
            }
            let last = heartbeat.replace(self.control.heartbeat());
            stalled_for = if last == heartbeat { stalled_for + step } else { step };
            if stalled_for >= if self.is_frozen() { timeout } else { NODE_TIMEOUT } {
                self.frozen_at.store(heartbeat.unwrap_or_default().0, Relaxed);
                return self.give_up(waiter, request);
            }
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.sender.close();
        self.ringer.ring(self.bell);
    }
}

/// Whether the process may rely on a node that this user runs. Such a node could give false answers,
/// or crash the process by truncating its log. The effective user can change between two calls.
fn is_trusted(owner: u32) -> bool {
    owner == 0 || owner == geteuid().as_raw()
}

/// Converts an outcome into a call's result. `success` extracts the value from a successful
/// outcome.
pub fn conclude<T>(outcome: Outcome, success: impl FnOnce(Outcome) -> Option<T>) -> Served<T> {
    match outcome {
        Outcome::Declined
        | Outcome::Unproven
        | Outcome::UnknownLockOwner
        | Outcome::Elsewhere(_) => None,
        Outcome::Failed(errno) => Some(Err(errno)),
        outcome => Some(success(outcome).ok_or(Errno::EIO)),
    }
}

/// The result of a call that gives nothing.
pub fn done(outcome: Outcome) -> Served<()> {
    conclude(outcome, |_| Some(()))
}
