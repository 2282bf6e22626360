//! The relay: a thread that rings the doorbell for the processes that still have release 0.3's library.
//!
//! That library rings by sending on the connection that brought its channel, and takes the end of that
//! connection for the daemon's. So once a connection is here, only its process or the daemon's exit ends it.
//! Any later library hangs up after the handshake.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;

use emberfs_shm::{Bell, Ringer};
use rustc_hash::FxHashMap;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};

use crate::shares::{Descriptors, Held};

/// The relay's end of one shard's doorbell.
pub struct Waker(Ringer, UnixDatagram);

impl Waker {
    pub fn new(doorbell: BorrowedFd, socket: &Path) -> io::Result<Self> {
        let datagrams = UnixDatagram::unbound()?;
        datagrams.connect(socket)?;
        datagrams.set_nonblocking(true)?;
        Ok(Self(Ringer::map(doorbell)?, datagrams))
    }

    fn ring(&self, bell: Bell) {
        self.0.ring(bell);
        // A shard whose socket is full does not sleep.
        _ = self.1.send(&bell.datagram());
    }
}

struct Connection {
    socket: OwnedFd,
    bell: Bell,
    waker: Arc<Waker>,
    _held: Held,
}

pub struct Relay {
    epoll: OwnedFd,
    descriptors: Descriptors,
    /// By the number of the socket.
    connections: Mutex<FxHashMap<u64, Connection>>,
}

impl Relay {
    /// Starts a relay that keeps at most `limit` connections.
    pub fn start(limit: usize) -> io::Result<Arc<Self>> {
        let (epoll, descriptors) = (epoll::create(CreateFlags::CLOEXEC)?, Descriptors::new(limit));
        let relay = Arc::new(Self { epoll, descriptors, connections: Mutex::default() });
        let own = relay.clone();
        thread::Builder::new().name("relay".into()).spawn(move || own.run())?;
        Ok(relay)
    }

    /// Keeps a connection until its process hangs up. `None` if there is no room.
    pub fn keep(&self, socket: BorrowedFd, bell: Bell, waker: Arc<Waker>) -> Option<()> {
        let (held, socket) = (self.descriptors.take(1)?, socket.try_clone_to_owned().ok()?);
        let number = socket.as_raw_fd().cast_unsigned().into();
        let mut connections = emberfs_spin::lock(&self.connections);
        epoll::add(&self.epoll, &socket, EventData::new_u64(number), EventFlags::IN).ok()?;
        connections.insert(number, Connection { socket, bell, waker, _held: held });
        Some(())
    }

    fn run(&self) -> ! {
        loop {
            let mut events = [MaybeUninit::uninit(); 64];
            let ready = epoll::wait(&self.epoll, &mut events, None);
            for event in ready.map(|(ready, _)| ready).unwrap_or_default() {
                self.serve(event.data.u64());
            }
        }
    }

    fn serve(&self, number: u64) {
        // A read can wait before Linux 6.16, so the table is not locked meanwhile.
        let taken = emberfs_spin::lock(&self.connections).remove(&number);
        let connection = taken.expect("a socket is listed before it is reported");
        match recv(&connection.socket, &mut [0; 256], RecvFlags::DONTWAIT) {
            Ok((1.., _)) | Err(Errno::AGAIN | Errno::INTR) => {
                connection.waker.ring(connection.bell);
                emberfs_spin::lock(&self.connections).insert(number, connection);
            }
            Ok(_) | Err(_) => {
                epoll::delete(&self.epoll, &connection.socket).expect("every socket is in the set");
            }
        }
    }
}
