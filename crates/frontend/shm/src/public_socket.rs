//! A Unix socket that any user may reach, and through which none can make the node wait.
//!
//! A peer can put a descriptor in a socket's queue. Whoever reads that message, or closes the socket, may drop the last
//! reference to the descriptor's file, and then waits for as long as the peer likes: `SO_LINGER` is one way.
//!
//! Since Linux 6.16 a socket can refuse descriptors. On an older kernel two rules give the same protection
//! (`journal/linux-6.12.md`):
//! - A message that carries a descriptor is never read. A peek tells, and ends the connection.
//! - A socket that may hold one has an *anchor*, so that the kernel closes it, and none of our threads.

use std::fs::{self, Permissions};
use std::io::{self, IoSliceMut, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use rustix::io::{fcntl_dupfd_cloexec, ioctl_fionread};
use rustix::net::sockopt::set_socket_oobinline;
use rustix::net::{RecvAncillaryBuffer, RecvFlags, ReturnFlags, recv, recvmsg};

use crate::fd_passing;

/// A socket in whose queue are references to itself and to another socket. No close of ours is then the last of either.
/// Once we have closed both, even by being killed, the kernel's garbage collector frees them in a thread of its own.
#[derive(Debug)]
struct Anchor {
    holder: OwnedFd,
    /// It is closed last, which starts the collector.
    sender: OwnedFd,
}

impl Anchor {
    fn new() -> io::Result<Self> {
        UnixStream::pair().map(|(one, other)| Self { holder: one.into(), sender: other.into() })
    }

    fn hold(mut self, socket: BorrowedFd) -> io::Result<Self> {
        fd_passing::send(self.sender.as_fd(), &[0], [socket, self.holder.as_fd()])?;
        // An exit closes descriptors in the order of their numbers, and the anchor must outlast the socket.
        if let Ok(later) = fcntl_dupfd_cloexec(&self.holder, socket.as_raw_fd()) {
            self.holder = later;
        }
        Ok(self)
    }

    /// Takes both references back, which spares the collector.
    fn release(&self) {
        _ = recv(&self.holder, &mut [0], RecvFlags::DONTWAIT);
    }
}

/// A listening socket.
#[derive(Debug)]
pub struct Listener {
    /// It comes first, to be closed first. The connections in its backlog may hold descriptors.
    socket: UnixListener,
    anchor: Option<Anchor>,
}

impl Listener {
    /// Listens at `path`, in place of whatever is there, and lets every user connect.
    pub fn bind(path: &Path) -> io::Result<Self> {
        Self::bind_with(path, |socket| fd_passing::refuse_descriptors(socket).is_ok())
    }

    fn bind_with(path: &Path, refuses: impl FnOnce(BorrowedFd) -> bool) -> io::Result<Self> {
        _ = fs::remove_file(path);
        let socket = UnixListener::bind(path)?;
        let anchor = (!refuses(socket.as_fd())).then(|| Anchor::new()?.hold(socket.as_fd()));
        let listener = Self { anchor: anchor.transpose()?, socket };
        fs::set_permissions(path, Permissions::from_mode(0o666)).map(|()| listener)
    }

    /// Makes [`Self::accept`] fail with `WouldBlock` in place of waiting.
    pub fn set_nonblocking(&self) -> io::Result<()> {
        self.socket.set_nonblocking(true)
    }

    /// Takes the next connection.
    pub fn accept(&self) -> io::Result<Connection> {
        let anchor = self.anchor.as_ref().map(|_| Anchor::new()).transpose()?;
        let (socket, _) = self.socket.accept()?;
        let Some(anchor) = anchor else { return Ok(Connection { socket, anchor: None }) };
        match anchor.hold(socket.as_fd()) {
            Ok(anchor) => {
                let connection = Connection { socket, anchor: Some(anchor) };
                // A read would otherwise discard an urgent byte that a peek has not seen.
                set_socket_oobinline(&connection, true)?;
                Ok(connection)
            }
            Err(error) => {
                // The kernel is out of memory. A leak is better than a close that may never return.
                if !hang_up(&socket) {
                    std::mem::forget(socket);
                }
                Err(error)
            }
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsRawFd for Listener {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

/// A connection of a [`Listener`]. Only [`Read`] may take anything from its queue.
#[derive(Debug)]
pub struct Connection {
    /// It comes first, to be closed first.
    socket: UnixStream,
    anchor: Option<Anchor>,
}

impl Connection {
    /// Makes reads and writes fail with `WouldBlock` in place of waiting.
    pub fn set_nonblocking(&self) -> io::Result<()> {
        self.socket.set_nonblocking(true)
    }
}

impl Read for &Connection {
    fn read(&mut self, mut buffer: &mut [u8]) -> io::Result<usize> {
        if self.anchor.is_some() {
            let (mut data, mut none) = ([IoSliceMut::new(buffer)], RecvAncillaryBuffer::default());
            let seen = recvmsg(&self.socket, &mut data, &mut none, RecvFlags::PEEK)?;
            if seen.flags.contains(ReturnFlags::CTRUNC) {
                return Err(io::ErrorKind::InvalidData.into());
            } else if seen.bytes == 0 {
                return Ok(0);
            }
            buffer = &mut buffer[..seen.bytes];
        }
        (&self.socket).read(buffer)
    }
}

impl Write for &Connection {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&self.socket).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsRawFd for Connection {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some(anchor) = self.anchor.as_ref().filter(|_| hang_up(&self.socket)) {
            anchor.release();
        }
    }
}

/// Ends a connection, and says whether its queue is empty. Nothing can be added from then on.
fn hang_up(socket: &UnixStream) -> bool {
    socket.shutdown(Shutdown::Both).is_ok() && ioctl_fionread(socket) == Ok(0)
}

#[cfg(test)]
mod tests {
    use std::io::IoSlice;
    use std::mem::MaybeUninit;
    use std::net::{TcpListener, TcpStream};
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use rustix::net::sockopt::set_socket_linger;
    use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

    use super::*;

    /// A listener that behaves as on a kernel which cannot refuse descriptors, and a peer in its backlog.
    fn connected() -> (Listener, UnixStream) {
        let dir = tempfile::tempdir().unwrap();
        let listener = Listener::bind_with(&dir.path().join("socket"), |_| false).unwrap();
        (listener, UnixStream::connect(dir.path().join("socket")).unwrap())
    }

    /// Sends the only reference to a socket whose close lasts until the result is dropped.
    fn send_lingering(peer: &UnixStream, flags: SendFlags) -> TcpListener {
        let far_end = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(far_end.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        while socket.write(&vec![0; 1 << 16]).is_ok() {}
        set_socket_linger(&socket, Some(Duration::from_mins(10))).unwrap();
        let (mut space, files) = ([MaybeUninit::uninit(); 64], [socket.as_fd()]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(&files)));
        sendmsg(peer, &[IoSlice::new(b"x")], &mut control, flags).unwrap();
        far_end
    }

    fn returns<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = mpsc::channel();
        thread::spawn(move || done.send(work()));
        result.recv_timeout(Duration::from_secs(20)).expect("it must not wait for the close")
    }

    #[test]
    fn a_descriptor_ends_its_connection_without_being_read_or_closed() {
        for flags in [SendFlags::empty(), SendFlags::OOB] {
            let (listener, mut peer) = connected();
            let _far_end = send_lingering(&peer, flags);
            peer.write_all(b"more").unwrap();
            let read = returns(move || (&listener.accept().unwrap()).read(&mut [0; 64]));
            assert_eq!(read.unwrap_err().kind(), io::ErrorKind::InvalidData);
            assert_eq!(peer.write(b"x").unwrap_err().kind(), io::ErrorKind::BrokenPipe);
        }
    }

    #[test]
    fn a_descriptor_in_the_backlog_does_not_delay_the_listeners_close() {
        let (listener, peer) = connected();
        let _far_end = send_lingering(&peer, SendFlags::empty());
        returns(move || drop(listener));
    }

    #[test]
    fn an_ordinary_exchange_is_unchanged() {
        let (listener, mut peer) = connected();
        let connection = listener.accept().unwrap();
        peer.write_all(b"question").unwrap();
        peer.shutdown(Shutdown::Write).unwrap();
        assert_eq!(io::read_to_string(&connection).unwrap(), "question");
        (&connection).write_all(b"answer").unwrap();
        drop(connection);
        assert_eq!(io::read_to_string(peer).unwrap(), "answer");
    }
}
