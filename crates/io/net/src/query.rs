//! Queries: connections on which a node sends one answer to an operator's command, and then closes.
//!
//! The command proves itself with the certificate of its own server. Its hello is marked as a
//! query, so it never replaces a link, and nothing remains open afterwards. Both ends block, so an
//! engine thread only accepts a query, and passes it on.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use emberfs_types::NodeId;

use crate::Tls;
use crate::connection::Stream;
use crate::hello::query_hello;

/// Anything beyond this is cut from an answer.
const ANSWER_MAX: u64 = 16 << 20;
/// How long a node waits for a command that does not read its answer.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// The identity under which a command sends queries.
pub struct Querier {
    /// The cluster's qualified name.
    pub cluster: String,
    /// The node whose credentials are used.
    pub node: NodeId,
    /// `None` for plain TCP.
    pub tls: Option<Tls>,
}

impl Querier {
    /// The text of the error that [`Self::ask`] gives for a revoked node.
    pub const REVOKED: &str = "its certificate has been revoked";

    /// Returns the answer of the node at `address`. `timeout` limits each step.
    pub fn ask(
        &self,
        node: NodeId,
        address: impl ToSocketAddrs,
        timeout: Duration,
    ) -> io::Result<Vec<u8>> {
        let mut socket = Err(ErrorKind::AddrNotAvailable.into());
        for address in address.to_socket_addrs()? {
            socket = socket.or_else(|_| TcpStream::connect_timeout(&address, timeout));
        }
        let mut socket = socket?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(timeout))?;
        let hello = query_hello(&self.cluster, self.node, node);
        let Some(tls) = &self.tls else { return exchange(socket, &hello) };
        let mut session = tls.dial(&self.cluster, node).map_err(io::Error::other)?;
        let rustls::Connection::Client(client) = &mut session else {
            unreachable!("the end that dials is the client");
        };
        let answer = exchange(rustls::Stream::new(client, &mut socket), &hello)?;
        if tls.has_revoked_peer(&session) {
            return Err(io::Error::other(Self::REVOKED));
        }
        Ok(answer)
    }
}

fn exchange(mut stream: impl Read + Write, hello: &[u8]) -> io::Result<Vec<u8>> {
    let mut answer = Vec::new();
    stream.write_all(hello)?;
    stream.take(ANSWER_MAX).read_to_end(&mut answer)?;
    Ok(answer)
}

/// An authenticated query that waits for its answer.
pub struct Query(pub(crate) Stream);

impl Query {
    /// Sends the answer, and closes the connection.
    pub fn answer(self, answer: &[u8]) -> io::Result<()> {
        let Stream { mut socket, tls, .. } = self.0;
        socket.set_nonblocking(false)?;
        socket.set_write_timeout(Some(WRITE_TIMEOUT))?;
        // A link gives up on a slow reader much sooner than a query should.
        rustix::net::sockopt::set_tcp_user_timeout(&socket, 0)?;
        let Some(tls) = tls else { return socket.write_all(answer) };
        let mut session = tls.lock();
        session.set_buffer_limit(None);
        session.writer().write_all(answer)?;
        session.send_close_notify();
        while session.wants_write() {
            session.write_tls(&mut socket)?;
        }
        Ok(())
    }
}
