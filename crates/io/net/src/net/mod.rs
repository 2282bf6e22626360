//! The links of one shard: queueing, writing and reading messages. [`lifecycle`] opens and closes
//! their connections.

mod lifecycle;

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use emberfs_types::{Instant, NodeId};
use rustc_hash::FxHashMap;
use rustix::event::epoll::{self, EventData, EventFlags};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::connection::{Closed, Connection, Phase};
use crate::hello::Identity;
use crate::link::{Address, Peer};
use crate::send_worker::is_bulk;
use crate::{ClusterVersion, Endpoint, Lane, Query, Tls, Traffic};

/// The most that is read from one connection at a time, so that none starves the others.
const READ_MAX: usize = 256 << 10;
/// A peer is in a burst once its large batches, each within this time of the last, add up to this much.
const BULK_LASTS: Duration = Duration::from_millis(10);
const BURST: usize = 1 << 20;
/// How often the heartbeats are padded, to show that large packets still get through.
const PAD_EVERY: Duration = Duration::from_secs(5);
const LISTEN_BACKLOG: i32 = 1024;

/// Who a node is, and whom it knows.
#[derive(Clone)]
pub struct Settings {
    /// The cluster's name, of at most 63 bytes.
    pub cluster: String,
    /// This node.
    pub node: NodeId,
    /// Whose links these are.
    pub endpoint: Endpoint,
    /// Where to listen. Only the first shard does, and it hands the others their connections.
    pub listen: SocketAddr,
    /// Each peer's `host:port`. With TLS, a certified node that is not listed may still dial in.
    pub peers: BTreeMap<NodeId, String>,
    /// `None` for plain TCP.
    pub tls: Option<Tls>,
    /// Whether there are cores to spare for threads that send bulk.
    pub send_workers: bool,
    /// The cluster version, which all of a node's shards share.
    pub version: ClusterVersion,
}

/// A connection that a peer has made to another shard, on its way to that shard's [`Net::adopt`].
pub struct Accepted(Box<Connection>);

/// A shard's links with its peers, carrying messages of type `M`.
///
/// The owner passes each epoll event with one of our tokens to [`Self::ready`], queues messages
/// with [`Self::send`], and ends every turn with [`Self::flush`].
pub struct Net<M> {
    identity: Identity,
    tls: Option<Tls>,
    /// Whether this node has yet to learn the revocations, or is revoked itself.
    drops_messages: bool,
    send_workers: bool,
    directory: BTreeMap<NodeId, String>,
    epoll: Arc<OwnedFd>,
    listener: Option<TcpListener>,
    listener_token: u64,
    last_token: u64,
    connections: FxHashMap<u64, Connection>,
    peers: FxHashMap<NodeId, Peer>,
    barred: BTreeSet<NodeId>,
    /// Links with something to write, or to dial for.
    due: Vec<(NodeId, Lane)>,
    /// Links whose messages may wait for another, and until when.
    held: Vec<(Instant, NodeId, Lane)>,
    lookups: Vec<(NodeId, String)>,
    for_other_shards: Vec<(Endpoint, Accepted)>,
    queries: Vec<Query>,
    /// When connections that are not yet open are next looked over.
    next_sweep: Instant,
    warnings: lifecycle::WarningLimiter,
    scratch: Box<[u8]>,
    message: PhantomData<fn(M) -> M>,
}

impl<M: Serialize + DeserializeOwned + Send + 'static> Net<M> {
    /// Starts to listen. Sockets join `epoll` with tokens from `first_token` up, never reused.
    pub fn new(settings: Settings, epoll: Arc<OwnedFd>, first_token: u64) -> io::Result<Self> {
        let listens = settings.endpoint == Endpoint::FIRST;
        let listener = listens.then(|| TcpListener::bind(settings.listen)).transpose()?;
        if let Some(listener) = &listener {
            listener.set_nonblocking(true)?;
            rustix::net::listen(listener, LISTEN_BACKLOG)?;
            epoll::add(&epoll, listener, EventData::new_u64(first_token), EventFlags::IN)?;
        }
        Ok(Self {
            identity: Identity {
                cluster: settings.cluster,
                node: settings.node,
                endpoint: settings.endpoint,
                version: settings.version,
            },
            tls: settings.tls,
            drops_messages: false,
            send_workers: settings.send_workers,
            directory: settings.peers,
            epoll,
            listener,
            listener_token: first_token,
            last_token: first_token,
            connections: FxHashMap::default(),
            peers: FxHashMap::default(),
            barred: BTreeSet::new(),
            due: Vec::new(),
            held: Vec::new(),
            lookups: Vec::new(),
            for_other_shards: Vec::new(),
            queries: Vec::new(),
            next_sweep: Instant::NEVER,
            warnings: lifecycle::WarningLimiter::default(),
            scratch: vec![0; READ_MAX].into(),
            message: PhantomData,
        })
    }

    /// Takes every socket to another epoll set, under the same tokens.
    pub fn move_to(&mut self, epoll: Arc<OwnedFd>) -> io::Result<()> {
        let old = mem::replace(&mut self.epoll, epoll);
        let listener =
            self.listener.iter().map(|it| (it.as_fd(), self.listener_token, EventFlags::IN));
        let connections = self.connections.iter();
        let connections =
            connections.map(|(&token, it)| (it.stream.socket.as_fd(), token, it.interest));
        for (socket, token, interest) in listener.chain(connections) {
            epoll::delete(&old, socket)?;
            epoll::add(&self.epoll, socket, EventData::new_u64(token), interest)?;
        }
        Ok(())
    }

    /// Where the node listens.
    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.listener.as_ref().ok_or(io::ErrorKind::NotFound)?.local_addr()
    }

    /// Queues a message, or drops it if too much is waiting.
    pub fn send(&mut self, to: NodeId, lane: Lane, message: M) {
        if self.queue(to, lane, message) {
            self.mark_due(to, lane);
        }
    }

    /// As [`Self::send`], but the message rides with the link's next one, unless none has come by `latest`.
    pub fn send_by(&mut self, to: NodeId, lane: Lane, message: M, latest: Instant) {
        if self.queue(to, lane, message) {
            match self.held.iter_mut().find(|it| (it.1, it.2) == (to, lane)) {
                Some((until, ..)) => *until = latest.min(*until),
                None => self.held.push((latest, to, lane)),
            }
        }
    }

    /// Returns false if the message has been dropped.
    fn queue(&mut self, to: NodeId, lane: Lane, message: M) -> bool {
        let (version, checked) = (self.identity.version.get(), self.tls.is_none());
        let Peer { links, traffic, .. } = self.peer(to);
        let outbox = &mut links[lane as usize].outbox;
        if traffic.cut_to {
            return false;
        }
        if outbox.len() >= lane.backlog_max() {
            traffic.dropped_messages += 1;
            return false;
        }
        match outbox.push(message, version, checked) {
            Ok(size) => traffic.sent_bytes += size as u64,
            Err(error) => tracing::error!(peer = to.0, "a message cannot be sent: {error}"),
        }
        true
    }

    /// Writes each link that has messages once, and dials where there is none. Returns when it must
    /// be called again at the latest.
    pub fn flush(&mut self, now: Instant) -> Instant {
        if now >= self.next_sweep {
            self.sweep(now);
        }
        while let Some(&(_, peer, lane)) = self.held.iter().find(|it| it.0 <= now) {
            self.held.retain(|it| (it.1, it.2) != (peer, lane));
            self.mark_due(peer, lane);
        }
        self.held.retain(|&(_, peer, lane)| !self.due.contains(&(peer, lane)));
        let mut deadline = self.held.iter().map(|it| it.0).min().unwrap_or(Instant::NEVER);
        let mut due = mem::take(&mut self.due);
        due.retain(|&(peer, lane)| {
            if let Some(token) = self.peer(peer).link(lane).connection {
                if lane == Lane::Heartbeat {
                    self.pad_if_due(peer, now);
                }
                self.write(token, now);
            }
            let again = self.connect_if_needed(peer, lane, now);
            deadline = deadline.min(again.unwrap_or(Instant::NEVER));
            self.peer(peer).link(lane).due = again.is_some();
            again.is_some()
        });
        due.append(&mut self.due);
        self.due = due;
        deadline.min(self.next_sweep)
    }

    /// Serves a socket that epoll has reported, and adds what it brings to `inbox`.
    pub fn ready(
        &mut self,
        token: u64,
        flags: EventFlags,
        now: Instant,
        inbox: &mut Vec<(NodeId, M)>,
    ) {
        if token == self.listener_token {
            return self.accept(now);
        }
        let Some(connection) = self.connections.get(&token) else { return };
        let (result, write) = match connection.phase {
            Phase::Dialing => (self.connected(token, now), true),
            Phase::Greeting(_) => (self.greet(token, now, inbox), true),
            Phase::Open(_) => (self.read(token, now, inbox), flags.contains(EventFlags::OUT)),
        };
        match result {
            Ok(()) if write && self.connections.contains_key(&token) => self.write(token, now),
            Ok(()) => {}
            Err(why) => self.close(token, &why, now),
        }
    }

    /// Whether a peer is sending a burst of large batches. Its send worker then holds the data
    /// connection, which would delay the peer in reading a reply there. Otherwise a reply is
    /// cheapest on that connection, where it also carries TCP's acknowledgement.
    pub fn is_receiving_bulk(&self, from: NodeId, now: Instant) -> bool {
        self.peers.get(&from).is_some_and(|peer| now < peer.bulk_until && peer.bulk >= BURST)
    }

    /// A `host:port` to look up, off this thread. The result goes to [`Self::set_addresses`].
    pub fn pop_lookup(&mut self) -> Option<(NodeId, String)> {
        self.lookups.pop()
    }

    /// A connection that has been accepted here, and the endpoint that is to [adopt](Self::adopt) it.
    pub fn pop_accepted(&mut self) -> Option<(Endpoint, Accepted)> {
        self.for_other_shards.pop()
    }

    /// A query that has been accepted, and is to be answered off this thread.
    pub fn pop_query(&mut self) -> Option<Query> {
        self.queries.pop()
    }

    /// Adds a peer's `host:port` to those of the settings, or changes it.
    pub fn introduce(&mut self, peer: NodeId, address: &str) {
        let is_news = self.directory.insert(peer, address.into()).is_none_or(|old| old != address);
        if let Some(known) = self.peers.get_mut(&peer).filter(|_| is_news) {
            known.address = Address::new(address);
        }
    }

    /// Says where a peer's name leads.
    pub fn set_addresses(&mut self, peer: NodeId, addresses: Vec<SocketAddr>) {
        self.peer(peer).address.known = addresses;
    }

    /// Injects a fault: silently drops the messages to a peer, or stops doing so.
    pub fn cut_to(&mut self, peer: NodeId, cut: bool) {
        self.peer(peer).traffic.cut_to = cut;
    }

    /// Injects a fault: silently drops the messages from a peer, or stops doing so.
    pub fn cut_from(&mut self, peer: NodeId, cut: bool) {
        self.peer(peer).traffic.cut_from = cut;
    }

    /// The traffic with each peer that this shard has contacted or heard from.
    pub fn traffic(&self) -> BTreeMap<NodeId, Traffic> {
        let is_open = |token| matches!(self.connections[&token].phase, Phase::Open(_));
        let traffic = |peer: &Peer| Traffic {
            connected: peer.links.iter().any(|link| link.connection.is_some_and(is_open)),
            ..peer.traffic
        };
        self.peers.iter().map(|(&node, peer)| (node, traffic(peer))).collect()
    }

    fn peer(&mut self, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer {
            address: self.directory.get(&node).map(|text| Address::new(text)).unwrap_or_default(),
            ..Peer::default()
        })
    }

    fn connection(&mut self, token: u64) -> &mut Connection {
        self.connections.get_mut(&token).expect("the token's connection has not been closed")
    }

    fn pad_if_due(&mut self, peer: NodeId, now: Instant) {
        let checked = self.tls.is_none();
        let Peer { links, pad_at, .. } = self.peer(peer);
        if now >= *pad_at {
            *pad_at = now + PAD_EVERY;
            links[Lane::Heartbeat as usize].outbox.pad(checked);
        }
    }

    fn mark_due(&mut self, peer: NodeId, lane: Lane) {
        if !mem::replace(&mut self.peer(peer).link(lane).due, true) {
            self.due.push((peer, lane));
        }
    }

    fn read(
        &mut self,
        token: u64,
        now: Instant,
        inbox: &mut Vec<(NodeId, M)>,
    ) -> Result<(), Closed> {
        let Some(Connection { stream, phase: Phase::Open(decoder), link: Some((from, _)), .. }) =
            self.connections.get_mut(&token)
        else {
            unreachable!("an open connection has a link");
        };
        let Peer { traffic, bulk_until, bulk, .. } =
            self.peers.get_mut(from).expect("a link has a peer");
        let before = traffic.received_bytes;
        stream.read(&mut self.scratch, |bytes| {
            let inbox = (!self.drops_messages).then_some(&mut *inbox);
            Ok(decoder.feed(bytes, deliver(*from, traffic, inbox))?)
        })?;
        let received = (traffic.received_bytes - before) as usize;
        if is_bulk(received, || now + BULK_LASTS - *bulk_until) {
            *bulk = received + if now < *bulk_until { *bulk } else { 0 };
            *bulk_until = now + BULK_LASTS;
        }
        Ok(())
    }

    fn write(&mut self, token: u64, now: Instant) {
        if let Err(error) = self.try_write(token) {
            self.close(token, &error.into(), now);
        }
    }

    /// Writes once, and has epoll say when there is room for the rest.
    fn try_write(&mut self, token: u64) -> io::Result<()> {
        let connection = self.connections.get_mut(&token).expect("the connection stands");
        let more = if let (Phase::Open(_), Some((peer, lane))) =
            (&connection.phase, connection.link)
        {
            let outbox = &mut self.peers.get_mut(&peer).expect("it has a link").link(lane).outbox;
            connection.stream.send(outbox, self.send_workers)?
        } else {
            connection.stream.write(&[])?;
            connection.stream.is_behind()
        };
        let mut interest = EventFlags::IN;
        interest.set(EventFlags::OUT, more);
        if mem::replace(&mut connection.interest, interest) != interest {
            let token = EventData::new_u64(token);
            epoll::modify(&self.epoll, &connection.stream.socket, token, interest)?;
        }
        Ok(())
    }
}

fn deliver<M>(
    from: NodeId,
    traffic: &mut Traffic,
    mut inbox: Option<&mut Vec<(NodeId, M)>>,
) -> impl FnMut(M, usize) {
    move |message, size| {
        if let Some(inbox) = inbox.as_mut().filter(|_| !traffic.cut_from) {
            traffic.received_bytes += size as u64;
            inbox.push((from, message));
        }
    }
}
