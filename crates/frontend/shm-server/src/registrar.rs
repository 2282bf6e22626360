//! The registrar: a thread for each shard, which gives new processes their channels.
//!
//! Making a channel takes many system calls, so no engine thread does it. The shard is sent a channel
//! before its process is, and so knows it by the time of the process's first record or probe.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use emberfs_host::{FailStop, Processes};
use emberfs_shm::public_socket::Listener;
use emberfs_shm::{ChannelFiles, Handshake, SOCKET, fd_passing};
use emberfs_types::{ProcessId, ShardId, Version};
use rustix::net::{RecvFlags, Shutdown, recv, shutdown};
use tracing::debug;

use crate::channel::Channel;
use crate::credentials::Host;
use crate::logs::LogFactory;
use crate::shares::{Shares, Tenant};
use crate::status::program_name;
use crate::wakers::Wakers;
use crate::{Fallback, NodeWide, sys};

/// Accepting one user's processes may take `1 / TIME_SHARE` of a registrar's time.
const TIME_SHARE: u32 = 2;
/// How long to wait for descriptors to become free.
pub const SHORTAGE_PAUSE: Duration = Duration::from_millis(10);

/// Everything that a shard's registrar needs.
pub struct Registrar {
    pub shard: ShardId,
    pub node: Arc<NodeWide>,
    pub host: Host,
    pub logs: LogFactory,
    pub fail_stop: FailStop,
    pub control: OwnedFd,
    pub doorbell: OwnedFd,
    pub wakers: Wakers,
}

/// The shard's end. Dropping it ends the thread.
pub struct Arrivals {
    channels: mpsc::Receiver<Box<Channel>>,
    listener: Option<Arc<Listener>>,
}

impl Arrivals {
    pub fn take(&self) -> Option<Box<Channel>> {
        self.channels.try_recv().ok()
    }

    /// Refuses further connections. Channels that are being made still arrive.
    pub fn stop(&mut self) {
        if let Some(listener) = self.listener.take() {
            _ = shutdown(&listener, Shutdown::Read);
        }
    }

    pub const fn is_stopped(&self) -> bool {
        self.listener.is_none()
    }
}

impl Drop for Arrivals {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Registrar {
    pub fn start(self, runtime_dir: &Path) -> io::Result<Arrivals> {
        let path = runtime_dir.join([SOCKET, self.shard.suffix()].concat());
        // The supervisor has the directory locked, so whatever is there is a dead daemon's.
        // A channel allows nothing until the kernel has identified its process.
        let listener = Arc::new(Listener::bind(&path)?);
        // The channel pool bounds this queue.
        let ((shard, channels), own) = (mpsc::channel(), listener.clone());
        thread::Builder::new().name("registrar".into()).spawn(move || self.run(&own, &shard))?;
        Ok(Arrivals { channels, listener: Some(listener) })
    }

    fn run(self, listener: &Arc<Listener>, shard: &mpsc::Sender<Box<Channel>>) {
        let mut shares = Shares::new(TIME_SHARE);
        loop {
            let accepted = listener.accept();
            if Arc::strong_count(listener) == 1 {
                return;
            }
            let refusal = match accepted {
                Ok(socket) => self.register(socket.as_fd(), &mut shares, shard).err(),
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
                Err(_) => {
                    thread::sleep(SHORTAGE_PAUSE);
                    Some(Fallback::Resources)
                }
            };
            if let Some(reason) = refusal {
                debug!(
                    reason = reason.label(),
                    "a process gets no channel, and will use the mount"
                );
                self.node.fallbacks.note(reason);
            }
            shares.tidy(emberfs_shm::now());
        }
    }

    fn register(
        &self,
        socket: BorrowedFd,
        shares: &mut Shares,
        shard: &mpsc::Sender<Box<Channel>>,
    ) -> Result<(), Fallback> {
        let peer = fd_passing::peer(socket).map_err(shortage)?;
        let pid =
            Some(peer.pid.cast_unsigned()).filter(|&it| it != 0).ok_or(Fallback::Namespace)?;
        let Some((process, pidfd)) = self.identify(pid, socket)? else { return Ok(()) };
        if matches!(recv(socket, &mut [0], RecvFlags::DONTWAIT | RecvFlags::PEEK), Ok((0, _))) {
            return Err(Fallback::Busy);
        }
        let tenant = self.host.tenant(process, peer.uid);
        let admit = || self.admit(socket, (process, pidfd), tenant, shard);
        shares.spend(tenant, admit).ok_or(Fallback::Busy)?
    }

    /// The process that has connected, and its pidfd, unless it is gone.
    fn identify(
        &self,
        pid: u32,
        socket: BorrowedFd,
    ) -> Result<Option<(ProcessId, Arc<OwnedFd>)>, Fallback> {
        let Ok(started) = sys::peer_started(socket) else { return Ok(None) };
        let mut processes = emberfs_spin::lock(&self.node.processes);
        let process = processes.identify(pid).map_err(shortage)?;
        // The pid may have passed to another process while the connection was in the backlog.
        let is_peer =
            process != Processes::UNKNOWN && started.is_none_or(|it| it == process.started);
        Ok(processes.pidfd(process).filter(|_| is_peer).map(|pidfd| (process, pidfd)))
    }

    fn admit(
        &self,
        socket: BorrowedFd,
        (process, pidfd): (ProcessId, Arc<OwnedFd>),
        tenant: Tenant,
        shard: &mpsc::Sender<Box<Channel>>,
    ) -> Result<(), Fallback> {
        let reservation =
            self.node.channel_pool.take(self.shard, tenant).ok_or(Fallback::Channels)?;
        let waker = self.wakers.make().map_err(shortage)?;
        let (log, file) = self.logs.create(process, reservation.id).map_err(shortage)?;
        let (version, fail_stop) = ((self.node.version)(), self.fail_stop.covers(process.pid));
        let (id, bell, now) = (reservation.id, reservation.bell, emberfs_shm::now());
        let authenticator = self.node.authenticators.of(process, pidfd, tenant);
        let mut channel = Box::new(Channel::new(process, reservation, log, authenticator, now));
        channel.program = program_name(process.pid);
        if shard.send(channel).is_ok() {
            let files = ChannelFiles {
                log: file.as_fd(),
                control: self.control.as_fd(),
                doorbell: self.doorbell.as_fd(),
                socket: waker.as_fd(),
            };
            let oldest = Version::OLDEST_RUNNABLE;
            let handshake = Handshake { oldest, version, channel: id.0, bell, fail_stop, now };
            // If this fails, the shard finds that nobody has taken the channel.
            _ = handshake.send(socket, &files);
        }
        Ok(())
    }
}

fn shortage(error: impl std::fmt::Debug) -> Fallback {
    debug!(?error, "cannot make a channel");
    Fallback::Resources
}
