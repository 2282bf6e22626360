//! One TCP connection, with or without TLS, as a non-blocking stream of plain bytes.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use emberfs_types::{Instant, NodeId};
use rustix::event::epoll::EventFlags;
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};

use crate::Lane;
use crate::frame::{BadFrame, Decoder, Outbox};
use crate::hello::Refusal;
use crate::send_worker::{BULK, SendWorker};
use crate::tls::Session;

/// TCP doubles its wait with every lost retransmission, so a link that was cut for seconds would
/// stay dead for seconds after it healed. We end a connection that has retransmitted for this
/// long, and dial anew at a steady pace. It allows five tries, since a lossy or crowded link that
/// loses a connection is slow to open another.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(1);
/// How often TCP asks whether the other end still has a connection whose hello we await. It takes whole seconds.
const KEEPALIVE: Duration = Duration::from_secs(1);
/// The most that one write encrypts, so that a bulk transfer does not hold up the caller's turn.
const WRITE_MAX: usize = 256 << 10;

/// Why a connection ends.
#[derive(Debug, thiserror::Error)]
pub enum Closed {
    #[error("the other end closed it")]
    Hangup,
    #[error("the other end does not respond")]
    TimedOut,
    #[error("another connection takes its place")]
    Superseded,
    #[error("a certificate has been replaced or revoked")]
    Rekeyed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Frame(#[from] BadFrame),
}

impl Closed {
    /// Whether the peer is misconfigured or hostile, and not just unreachable.
    pub const fn is_peer_at_fault(&self) -> bool {
        matches!(self, Self::Tls(_) | Self::Refused(_) | Self::Frame(_))
    }
}

/// How far a connection has come.
pub enum Phase {
    /// TCP is connecting.
    Dialing,
    /// Waiting for the rest of the other end's hello.
    Greeting(Vec<u8>),
    /// Carrying frames.
    Open(Decoder),
}

pub struct Connection {
    pub stream: Stream,
    pub phase: Phase,
    /// The peer and the lane. An accepted connection has none until its hello has been verified.
    pub link: Option<(NodeId, Lane)>,
    pub dialed: bool,
    pub address: SocketAddr,
    pub since: Instant,
    /// How long its dial took to be answered, if it was dialled.
    pub round_trip: Duration,
    /// What epoll is watching it for.
    pub interest: EventFlags,
}

/// Begins to connect.
pub fn dial(address: SocketAddr) -> io::Result<TcpStream> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(family, SocketType::STREAM, flags, None)?;
    // The port that the kernel lends this socket must not keep a local node from listening.
    sockopt::set_socket_reuseaddr(&socket, true)?;
    match net::connect(&socket, &address) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(socket.into()),
        Err(error) => Err(error.into()),
    }
}

pub struct Stream {
    pub socket: TcpStream,
    pub tls: Option<Session>,
    /// Started by the first large batch.
    worker: Option<SendWorker>,
}

impl Stream {
    pub const fn new(socket: TcpStream) -> Self {
        Self { socket, tls: None, worker: None }
    }

    /// Readies a connected socket.
    pub fn begin(&mut self, tls: Option<rustls::Connection>) -> io::Result<()> {
        self.socket.set_nonblocking(true)?;
        self.socket.set_nodelay(true)?;
        sockopt::set_tcp_user_timeout(&self.socket, UNACKNOWLEDGED_MAX.as_millis() as u32)?;
        // While only a few packets are in flight, the wait between tries does not double.
        _ = sockopt::set_tcp_thin_linear_timeouts(&self.socket, true);
        self.tls = tls.map(|mut tls| {
            tls.set_buffer_limit(Some(WRITE_MAX));
            Session::new(tls)
        });
        Ok(())
    }

    /// Has TCP find out if the other end drops the connection and its reset is lost. That is needed
    /// only in the greeting, when we have nothing to send that would show it.
    pub fn keep_alive(&self, is_wanted: bool) -> io::Result<()> {
        if is_wanted {
            sockopt::set_tcp_keepidle(&self.socket, KEEPALIVE)?;
            sockopt::set_tcp_keepintvl(&self.socket, KEEPALIVE)?;
        }
        Ok(sockopt::set_socket_keepalive(&self.socket, is_wanted)?)
    }

    /// Reads the socket once, and passes on the plain bytes that this yields.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        mut take: impl FnMut(&[u8]) -> Result<(), Closed>,
    ) -> Result<(), Closed> {
        let mut bytes = match self.socket.read(scratch) {
            Ok(0) => return Err(Closed::Hangup),
            result => &scratch[..or_zero(result)?],
        };
        let Some(mut tls) = self.tls.as_ref().map(Session::lock) else { return take(bytes) };
        while !bytes.is_empty() {
            if tls.read_tls(&mut bytes)? == 0 {
                return Err(Closed::Hangup);
            }
            tls.process_new_packets()?;
            let mut reader = tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let count = plain.len();
                take(plain)?;
                reader.consume(count);
            }
        }
        Ok(())
    }

    /// Sends some or all of an outbox. Returns whether more must be written when there is room.
    pub fn send(&mut self, outbox: &mut Outbox, may_offload: bool) -> io::Result<bool> {
        if may_offload && outbox.len() >= BULK && self.worker.is_none() {
            self.worker = SendWorker::start(&self.socket, self.tls.clone()).ok();
        }
        if let Some(worker) = self.worker.as_mut().filter(|worker| worker.wants(outbox.len())) {
            worker.take(outbox)?;
            return Ok(!outbox.is_empty());
        }
        let taken = self.write(outbox.pending())?;
        outbox.consume(taken);
        Ok(!outbox.is_empty() || self.is_behind())
    }

    /// Writes the socket at most once, and returns how many of the plain bytes were taken.
    pub fn write(&mut self, plain: &[u8]) -> io::Result<usize> {
        let Some(mut tls) = self.tls.as_ref().map(Session::lock) else {
            return if plain.is_empty() { Ok(0) } else { or_zero(self.socket.write(plain)) };
        };
        let taken = tls.writer().write(plain)?;
        if tls.wants_write() {
            or_zero(tls.write_tls(&mut self.socket))?;
        }
        Ok(taken)
    }

    /// Whether bytes that were taken have yet to reach the socket.
    pub fn is_behind(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.lock().wants_write())
    }
}

fn or_zero(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
            Ok(0)
        }
        other => other,
    }
}
