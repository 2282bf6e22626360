//! A server with one channel and no engine, for the tests.

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use emberfs_host::{FailStop, Processes};
use emberfs_shm::{Handshake, Sender};
use emberfs_types::{ShardId, Version};
use rustix::net::{RecvFlags, recv};

use crate::{NodeWide, Server, Tree};

pub const TREE: Tree =
    Tree { path_of: &|_| None, may_hold_lock: &|_, _| false, has_fenced_handle: &|_, _| false };

/// A server, a way to ring its bell and wake it, and a log.
pub fn connect(path: &Path) -> (Server, impl Fn(), Sender) {
    let processes = Arc::new(Mutex::new(Processes::new().unwrap()));
    let node = NodeWide::new(None, processes, || Version::NEWEST).unwrap();
    let fail_stop = FailStop::default();
    let server =
        Server::start(ShardId::FIRST, path, path, Duration::ZERO, fail_stop, node.into()).unwrap();
    let socket = UnixStream::connect(path.join(emberfs_shm::SOCKET)).unwrap();
    recv(&socket, &mut [0], RecvFlags::PEEK).unwrap();
    let (Handshake { bell, .. }, files) = Handshake::receive(socket.as_fd()).unwrap();
    let sender = Sender::map(files.log.as_fd()).unwrap();
    let ring = move || {
        emberfs_shm::Ringer::map(files.doorbell.as_fd()).unwrap().ring(bell);
        rustix::io::write(&files.socket, &bell.datagram()).unwrap();
    };
    (server, ring, sender)
}
