//! Threads that wait on the core's behalf, for name servers and for admin clients, and the bell by
//! which any thread tells the core that it has news.

use std::net::{SocketAddr, ToSocketAddrs};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::{io, thread};

use emberfs_types::NodeId;
use rustix::event::{EventfdFlags, Timespec, eventfd, poll};

use crate::Error;
use crate::admin::{self, Outcome, Progress, Request, Server};

/// Further lookups are dropped. The network asks again for as long as it needs one.
const LOOKUPS_MAX: usize = 64;

/// How often the admin thread looks whether a request that it has begun has ended.
const GLANCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// Readable from when it is rung until it is taken. Whoever rings it has queued its news first.
#[derive(Clone)]
pub struct Bell(Arc<OwnedFd>);

impl Bell {
    pub fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?.into()))
    }

    pub fn ring(&self) {
        // It fails only if it is ringing already.
        _ = rustix::io::write(self, &1u64.to_ne_bytes());
    }

    pub fn ringer(&self) -> impl Fn() + Send + Sync + 'static {
        let bell = self.clone();
        move || bell.ring()
    }

    /// Whether it was ringing.
    pub fn take(&self) -> bool {
        rustix::io::read(self, &mut [0; 8]).is_ok()
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// What an errand brings back.
pub enum Errand {
    Resolved(NodeId, Vec<SocketAddr>),
    /// A request, and where its answer goes.
    Admin(Request, SyncSender<Outcome>),
}

/// The core's end of the threads. They last as long as the daemon.
pub struct Errands {
    lookups: SyncSender<(NodeId, String)>,
    news: Receiver<Errand>,
}

impl Errands {
    pub fn start(runtime_dir: &Path, bell: &Bell) -> Result<Self, Error> {
        let server = Server::bind(&runtime_dir.join(admin::DAEMON_SOCKET))?;
        let (lookups, wanted) = mpsc::sync_channel(LOOKUPS_MAX);
        let (sender, news) = mpsc::sync_channel(LOOKUPS_MAX);
        let bell = bell.clone();
        let tell = move |errand| {
            _ = sender.send(errand);
            bell.ring();
        };
        let also_tell = tell.clone();
        thread::Builder::new().name("resolver".into()).spawn(move || resolve(wanted, tell))?;
        thread::Builder::new().name("admin".into()).spawn(move || attend(server, also_tell))?;
        Ok(Self { lookups, news })
    }

    pub fn look_up(&self, peer: NodeId, name: String) {
        _ = self.lookups.try_send((peer, name));
    }

    pub fn try_recv(&self) -> Option<Errand> {
        self.news.try_recv().ok()
    }
}

fn resolve(wanted: Receiver<(NodeId, String)>, tell: impl Fn(Errand)) {
    for (peer, name) in wanted {
        match name.to_socket_addrs() {
            Ok(addresses) => tell(Errand::Resolved(peer, addresses.collect())),
            Err(error) => tracing::warn!(%peer, "cannot look up {name}: {error}"),
        }
    }
}

fn attend(mut server: Server, tell: impl Fn(Errand)) {
    loop {
        let timeout = server.is_waiting().then_some(&GLANCE);
        _ = poll(&mut server.poll_fds(), timeout);
        server.serve(|request| {
            let (reply, outcome) = mpsc::sync_channel(1);
            // The others wait their turn, so that no user can pile up work for the core.
            let waits_for_a_commit = matches!(request, Request::Keep(..));
            tell(Errand::Admin(request, reply));
            if waits_for_a_commit {
                return Progress::Begun(outcome);
            }
            outcome.recv().unwrap_or_else(|_| Err("the node is stopping".into())).into()
        });
    }
}
