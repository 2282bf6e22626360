//! Opening, accepting, replacing and closing connections.
//!
//! A link has one connection, used in both directions so that TCP's acknowledgements are
//! piggybacked on replies. The end that first has a message to send dials. It sends its hello, and
//! sends no message until it has the peer's hello, so a rejected connection loses nothing.
//!
//! A path that drops only large packets would let the small messages through, which renew leases, and
//! none of the records. So padding follows each hello, and no connection opens on such a path. The
//! heartbeats' connection is padded from time to time too, so that it ends if its path becomes one.
//!
//! A node listens on one port. Its first shard accepts each connection and checks the hello, and
//! then hands the connection to the shard that the hello names.
//!
//! An incoming connection replaces the existing one, since the peer has evidently lost that. The
//! exception is when both ends dial at once: then the connection from the node with the lower id is
//! kept.

use std::io::{self, ErrorKind};
use std::mem;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use emberfs_types::{Instant, LEASE_TERM, NodeId};
use rustix::event::epoll::{self, EventData, EventFlags};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Accepted, Net, deliver};
use crate::connection::{self, Closed, Connection, Phase, Stream};
use crate::frame::{Decoder, padding};
use crate::hello::{HELLO_BYTES, Refusal};
use crate::{Lane, Query, Tls};

/// The wait after a connection has ended or been declined.
const REDIAL: Duration = Duration::from_millis(20);
/// The wait after a dial that has had no answer. The kernel would take a second to repeat it, so we
/// dial again beside it, and take whichever connects first.
const REDIAL_UNANSWERED: Duration = Duration::from_millis(100);
/// A link keeps this many unanswered dials: the oldest, which a slow network may yet answer, and the
/// newest ones, which are the first to reach a peer that has come back.
const DIALS_MAX: usize = 3;
/// The wait after a refusal, which only an operator can fix.
const REDIAL_REFUSED: Duration = Duration::from_millis(500);
/// How long a connection may take to open.
const OPENING_MAX: Duration = Duration::from_secs(2);
/// How long it may take once the peer's kernel has accepted the connection. The peer is then busy
/// or paused, and dialling again would only add to its load.
const GREETING_MAX: Duration = Duration::from_secs(10);
/// Dials from both ends within this time are considered simultaneous.
const CROSSING: Duration = Duration::from_millis(250);
/// So many round trips are added to it. The peer may dial until our hello reaches it, and TCP and
/// TLS hold each hello up for two and a half.
const CROSSING_TRIPS: u32 = 5;
/// How long messages wait for a connection. By then they have been sent again or are stale.
const WAITING_MAX: Duration = Duration::from_millis(500);
const SWEEP_EVERY: Duration = Duration::from_millis(250);
/// The limit on accepted connections that are not yet authenticated. Beyond it, the oldest is
/// closed.
const UNAUTHENTICATED_MAX: usize = 128;
const ACCEPTS_PER_TURN: usize = 8;

impl<M: Serialize + DeserializeOwned + Send + 'static> Net<M> {
    /// Dials if the link has messages but no connection, and returns when to see to it again.
    pub(super) fn connect_if_needed(
        &mut self,
        node: NodeId,
        lane: Lane,
        now: Instant,
    ) -> Option<Instant> {
        let peer = self.peer(node);
        let link = &mut peer.links[lane as usize];
        if link.connection.is_some() || link.outbox.is_empty() {
            return None;
        }
        if now - *link.waiting_since.get_or_insert(now) > WAITING_MAX {
            link.outbox.clear();
            link.waiting_since = None;
            return None;
        }
        if now < link.next_dial {
            return Some(link.next_dial);
        }
        let (address, lookup) = (peer.address.pick(), peer.address.lookup_due(now));
        self.lookups.extend(lookup.map(|name| (node, name)));
        let dials = &self.peer(node).link(lane).dials;
        if dials.len() >= DIALS_MAX {
            let second_oldest = dials[1];
            self.close(second_oldest, &Closed::Superseded, now);
        }
        let dial = address.and_then(|address| {
            connection::dial(address)
                .and_then(|socket| self.register(socket, address, Some((node, lane)), now))
                .inspect_err(|error| tracing::debug!(peer = node.0, "cannot dial: {error}"))
                .ok()
        });
        let link = self.peer(node).link(lane);
        link.dials.extend(dial);
        link.next_dial = now + if dial.is_some() { REDIAL_UNANSWERED } else { REDIAL };
        Some(link.next_dial)
    }

    /// A dial has had its answer.
    pub(super) fn connected(&mut self, token: u64, now: Instant) -> Result<(), Closed> {
        let connection = self.connection(token);
        connection.round_trip = now - connection.since;
        if let Some(error) = connection.stream.socket.take_error()? {
            return Err(error.into());
        }
        let (peer, lane) = connection.link.expect("we know whom we dial");
        let link = self.peer(peer).link(lane);
        link.dials.retain(|&it| it != token);
        if *link.connection.get_or_insert(token) != token {
            return Err(Closed::Superseded);
        }
        let tls = self.tls.as_ref().map(|tls| tls.dial(&self.identity.cluster, peer));
        let connection = self.connection(token);
        connection.stream.begin(tls.transpose()?)?;
        connection.stream.keep_alive(true)?;
        connection.phase = Phase::Greeting(Vec::new());
        self.say_hello(token, peer, lane)
    }

    pub(super) fn accept(&mut self, now: Instant) {
        for _ in 0..ACCEPTS_PER_TURN {
            let Some(listener) = &self.listener else { return };
            let (socket, address) = match listener.accept() {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => {
                    // Out of descriptors, most likely. Rest until the sweep rather than spin.
                    self.warnings.log(now, format_args!("cannot accept a connection: {error}"));
                    self.watch_listener(EventFlags::empty());
                    self.next_sweep = self.next_sweep.min(now + SWEEP_EVERY);
                    return;
                }
            };
            self.make_room_to_accept(now);
            let Ok(token) = self.register(socket, address, None, now) else { continue };
            let tls = self.tls.as_ref().map(Tls::accept).transpose().map_err(Closed::from);
            if let Err(why) = tls.and_then(|tls| Ok(self.connection(token).stream.begin(tls)?)) {
                self.close(token, &why, now);
            }
        }
    }

    /// Reads a connection that is not yet open, and opens it once its hello is complete and
    /// verified.
    pub(super) fn greet(
        &mut self,
        token: u64,
        now: Instant,
        inbox: &mut Vec<(NodeId, M)>,
    ) -> Result<(), Closed> {
        let Some(Connection { stream, phase: Phase::Greeting(heard), dialed, .. }) =
            self.connections.get_mut(&token)
        else {
            unreachable!("the connection is greeting");
        };
        stream.read(&mut self.scratch, |bytes| {
            heard.extend_from_slice(bytes);
            Ok(())
        })?;
        if let Some(from) = self.identity.querier(heard).filter(|_| !*dialed) {
            return self.take_query(token, from);
        }
        let (peer, endpoint, lane) =
            match self.identity.check_hello(&heard[..heard.len().min(HELLO_BYTES)]) {
                Ok(Some(claim)) => claim,
                Ok(None) => return Ok(()),
                Err(refusal) => {
                    if !*dialed && refusal != Refusal::Protocol {
                        // Our hello lets the other end log what is wrong as plainly as we do.
                        self.say_hello(token, NodeId(0), Lane::Data)?;
                    }
                    return Err(refusal.into());
                }
            };
        let (mut heard, dialed) = (mem::take(heard), *dialed);
        self.verify_peer(token, peer, lane)?;
        if endpoint != self.identity.endpoint && dialed {
            return Err(Refusal::Protocol.into());
        } else if endpoint != self.identity.endpoint {
            let mut connection = self.connections.remove(&token).expect("it is greeting");
            epoll::delete(&self.epoll, &connection.stream.socket).expect("it is in the set");
            connection.phase = Phase::Greeting(heard);
            self.for_other_shards.push((endpoint, Accepted(connection.into())));
            return Ok(());
        }
        let early = heard.split_off(HELLO_BYTES);
        if dialed {
            self.connection(token).stream.keep_alive(false)?;
        } else {
            self.install(token, peer, lane, now)?;
        }
        tracing::debug!(peer = peer.0, ?lane, "connected");
        let mut decoder = Decoder::new(self.identity.version.clone(), self.tls.is_none());
        self.peer(peer).link(lane).waiting_since = None;
        let inbox = (!self.drops_messages).then_some(inbox);
        decoder.feed(&early, deliver(peer, &mut self.peer(peer).traffic, inbox))?;
        self.connection(token).phase = Phase::Open(decoder);
        Ok(())
    }

    /// Sets an accepted connection aside for [`Self::pop_query`], if its sender is who it claims.
    fn take_query(&mut self, token: u64, from: NodeId) -> Result<(), Closed> {
        if from != self.identity.node || self.tls.is_some() {
            self.verify_peer(token, from, Lane::Data)?;
        }
        if self.peers.get(&from).is_some_and(|it| it.traffic.cut_from || it.traffic.cut_to) {
            return Err(Closed::TimedOut);
        }
        let connection = self.connections.remove(&token).expect("it is greeting");
        epoll::delete(&self.epoll, &connection.stream.socket).expect("it is in the set");
        self.queries.push(Query(connection.stream));
        Ok(())
    }

    /// Takes over a connection that the first shard has accepted, and adds what it brings to `inbox`.
    pub fn adopt(&mut self, accepted: Accepted, now: Instant, inbox: &mut Vec<(NodeId, M)>) {
        if let Ok(token) = self.insert(*accepted.0, now) {
            self.ready(token, EventFlags::IN, now, inbox);
        }
    }

    /// Shuts a node out, whatever its certificate says, or lets it in again.
    pub fn bar(&mut self, peer: NodeId, is_barred: bool, now: Instant) {
        if !is_barred {
            self.barred.remove(&peer);
        } else if self.barred.insert(peer) {
            let links = self.peers.get(&peer).into_iter().flat_map(|peer| &peer.links);
            for token in links.filter_map(|link| link.connection).collect::<Vec<_>>() {
                self.close(token, &Refusal::Barred(peer).into(), now);
            }
        }
    }

    /// Drops every message that arrives until [`Self::set_tls`] is called. A node that has been away
    /// does not know whose certificates have been revoked.
    pub const fn await_revocations(&mut self) {
        self.drops_messages = self.tls.is_some();
    }

    /// Replaces the credentials, and closes the connections of revoked peers. If this node's
    /// certificate or the authority has changed, it closes them all, and they are dialled again.
    pub fn set_tls(&mut self, tls: Tls, now: Instant) {
        let keeps_others = self.tls.as_ref().is_some_and(|old| old.has_same_certificates(&tls));
        let must_close = |connection: &Connection| {
            let session = connection.stream.tls.as_ref();
            session.is_some_and(|it| !keeps_others || tls.has_revoked_peer(&it.lock()))
        };
        let closing = self.connections.iter().filter(|(_, connection)| must_close(connection));
        for token in closing.map(|(&token, _)| token).collect::<Vec<_>>() {
            self.close(token, &Closed::Rekeyed, now);
        }
        // A peer that has not heard of this node's revocation would still complete a quorum with it.
        (self.drops_messages, self.tls) = (tls.status().is_revoked, Some(tls));
    }

    /// Ends the connections that have taken too long to open.
    pub(super) fn sweep(&mut self, now: Instant) {
        self.watch_listener(EventFlags::IN);
        let timeout = |connection: &Connection| match connection.phase {
            Phase::Greeting(_) if connection.dialed => GREETING_MAX,
            _ => OPENING_MAX,
        };
        let opening = self.connections.iter().filter(|(_, c)| !matches!(c.phase, Phase::Open(_)));
        let opening: Vec<_> = opening.map(|(&token, c)| (token, c.since + timeout(c))).collect();
        self.next_sweep = if opening.is_empty() { Instant::NEVER } else { now + SWEEP_EVERY };
        for (token, deadline) in opening {
            if now > deadline {
                self.close(token, &Closed::TimedOut, now);
            }
        }
    }

    pub(super) fn close(&mut self, token: u64, why: &Closed, now: Instant) {
        let mut connection = self.connections.remove(&token).expect("it is closed only once");
        let (address, was_open) = (connection.address, matches!(connection.phase, Phase::Open(_)));
        if why.is_peer_at_fault() {
            // TLS may have an alert that tells the other end why.
            _ = connection.stream.write(&[]);
            self.warnings.log(now, format_args!("refused the connection with {address}: {why}"));
        }
        // Closing is not enough if a child that is between fork and exec shares the socket.
        _ = epoll::delete(&self.epoll, &connection.stream.socket);
        let Some((peer, lane)) = connection.link else { return };
        let link = self.peer(peer).link(lane);
        link.connection.take_if(|current| *current == token);
        link.dials.retain(|&it| it != token);
        link.next_dial = now + if why.is_peer_at_fault() { REDIAL_REFUSED } else { REDIAL };
        if was_open {
            // The first frame may be half sent.
            link.outbox.clear();
            tracing::info!(peer = peer.0, ?lane, "lost a connection: {why}");
        } else {
            self.mark_due(peer, lane);
        }
    }

    fn register(
        &mut self,
        socket: TcpStream,
        address: SocketAddr,
        link: Option<(NodeId, Lane)>,
        now: Instant,
    ) -> io::Result<u64> {
        let dialed = link.is_some();
        let (phase, interest) = if dialed {
            (Phase::Dialing, EventFlags::OUT)
        } else {
            (Phase::Greeting(Vec::new()), EventFlags::IN)
        };
        let (stream, round_trip) = (Stream::new(socket), Duration::ZERO);
        let connection =
            Connection { stream, phase, link, dialed, address, since: now, round_trip, interest };
        self.insert(connection, now)
    }

    fn insert(&mut self, connection: Connection, now: Instant) -> io::Result<u64> {
        self.last_token += 1;
        let token = EventData::new_u64(self.last_token);
        epoll::add(&self.epoll, &connection.stream.socket, token, connection.interest)?;
        self.connections.insert(self.last_token, connection);
        self.next_sweep = self.next_sweep.min(now + SWEEP_EVERY);
        Ok(self.last_token)
    }

    fn say_hello(&mut self, token: u64, to: NodeId, lane: Lane) -> Result<(), Closed> {
        let mut hello = self.identity.hello(to, lane).to_vec();
        // A refusal is addressed to nobody, and should arrive on any path.
        if to != NodeId(0) {
            hello.extend(padding(self.tls.is_none()));
        }
        // Nothing was written before it, so a healthy socket has room.
        if self.connection(token).stream.write(&hello)? < hello.len() {
            return Err(Closed::TimedOut);
        }
        Ok(())
    }

    /// Checks that a connection really comes from the node that its hello names.
    fn verify_peer(&self, token: u64, peer: NodeId, lane: Lane) -> Result<(), Refusal> {
        let connection = &self.connections[&token];
        if connection.link.is_some_and(|dialed| dialed != (peer, lane)) {
            return Err(Refusal::Unexpected(peer));
        } else if self.barred.contains(&peer) {
            return Err(Refusal::Barred(peer));
        }
        match self.tls.as_ref().zip(connection.stream.tls.as_ref()) {
            Some((tls, session)) => tls.check_peer(&session.lock(), &self.identity.cluster, peer),
            None if self.directory.contains_key(&peer) => Ok(()),
            None => Err(Refusal::Unexpected(peer)),
        }
    }

    /// Makes an accepted connection the link's connection, unless a simultaneous dial from this
    /// node takes precedence.
    fn install(
        &mut self,
        token: u64,
        peer: NodeId,
        lane: Lane,
        now: Instant,
    ) -> Result<(), Closed> {
        if let Some(existing) = self.peer(peer).link(lane).connection {
            let Connection { dialed, since, round_trip, .. } = self.connections[&existing];
            // A pause of this node looks like a long round trip.
            let crossing = (CROSSING + round_trip * CROSSING_TRIPS).min(LEASE_TERM);
            if dialed && self.identity.node < peer && now - since < crossing {
                return Err(Closed::Superseded);
            }
            self.close(existing, &Closed::Superseded, now);
        }
        self.connection(token).link = Some((peer, lane));
        self.peer(peer).link(lane).connection = Some(token);
        self.say_hello(token, peer, lane)
    }

    fn make_room_to_accept(&mut self, now: Instant) {
        let unauthenticated = self.connections.iter().filter(|(_, c)| c.link.is_none());
        let unauthenticated = unauthenticated.map(|(&token, _)| token);
        if unauthenticated.clone().count() >= UNAUTHENTICATED_MAX {
            let oldest = unauthenticated.min().expect("there are many");
            self.close(oldest, &Closed::Superseded, now);
        }
    }

    fn watch_listener(&self, interest: EventFlags) {
        let token = EventData::new_u64(self.listener_token);
        if let Some(listener) = &self.listener {
            epoll::modify(&self.epoll, listener, token, interest).expect("it is in the set");
        }
    }
}

/// Rate-limits the warnings about bad connections, so that nobody can flood the log through the
/// port.
#[derive(Default)]
pub struct WarningLimiter {
    window_ends: Instant,
    in_window: u32,
    unlogged: u64,
}

impl WarningLimiter {
    const WINDOW: Duration = Duration::from_secs(10);
    const PER_WINDOW: u32 = 10;

    fn log(&mut self, now: Instant, warning: std::fmt::Arguments) {
        if now >= self.window_ends {
            (self.window_ends, self.in_window) = (now + Self::WINDOW, 0);
        }
        if self.in_window < Self::PER_WINDOW {
            self.in_window += 1;
            tracing::warn!(unlogged = mem::take(&mut self.unlogged), "{warning}");
        } else {
            self.unlogged += 1;
        }
    }
}
