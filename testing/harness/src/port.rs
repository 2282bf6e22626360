//! Loopback ports that stay free while their server is down.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::ops::Range;

/// Below the range from which the kernel gives ports to outgoing connections.
const PORTS: Range<u16> = 10_000..32_000;
const ATTEMPTS: usize = 1000;

/// A TCP port that no other `Port` on this machine will have until this one is dropped.
#[derive(Debug)]
pub struct Port {
    /// The UDP port of the same number, held as a token.
    token: UdpSocket,
}

impl Port {
    /// Finds a port on which nothing listens.
    pub fn reserve() -> io::Result<Self> {
        let attempt = |_| {
            let address = (Ipv4Addr::LOCALHOST, rand::random_range(PORTS));
            let token = UdpSocket::bind(address).ok()?;
            // A trial listener would live on in any child that another thread has just forked, and
            // would be taken for the server.
            TcpStream::connect(address).is_err().then_some(Self { token })
        };
        (0..ATTEMPTS).find_map(attempt).ok_or_else(|| io::Error::other("no loopback port is free"))
    }

    /// The address to listen on.
    pub fn address(&self) -> SocketAddr {
        self.token.local_addr().expect("a bound socket has an address")
    }
}
