//! The state of the link to a peer, which outlives each connection.

use std::net::SocketAddr;
use std::time::Duration;

use emberfs_types::{Instant, ShardId};

use crate::frame::Outbox;

/// How often a peer's name is looked up while it cannot be reached.
const LOOKUP_EVERY: Duration = Duration::from_secs(1);

/// Each peer has a connection for each lane, so that a heartbeat never queues behind data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Every message that is not a heartbeat.
    Data,
    /// The heartbeats, which renew leases.
    Heartbeat,
}

impl Lane {
    pub(crate) const ALL: [Self; 2] = [Self::Data, Self::Heartbeat];

    /// With this many bytes waiting, further messages are dropped.
    pub(crate) const fn backlog_max(self) -> usize {
        match self {
            Self::Data => 32 << 20,
            Self::Heartbeat => 256 << 10,
        }
    }
}

/// Which of a node's sets of links a connection belongs to. It leads to the same set of the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    /// The links that a shard's engine thread serves.
    Engine(ShardId),
    /// The links for that shard's snapshot chunks, which have a thread of their own. Since version 3.
    Bulk(ShardId),
}

impl Endpoint {
    /// The one that listens, and hands the others their connections.
    pub const FIRST: Self = Self::Engine(ShardId::FIRST);

    pub(crate) const fn number(self) -> usize {
        match self {
            Self::Engine(shard) => shard.index(),
            Self::Bulk(shard) => ShardId::COUNT + shard.index(),
        }
    }

    pub(crate) fn from_number(number: usize) -> Option<Self> {
        match number.checked_sub(ShardId::COUNT) {
            None => ShardId::new(number).map(Self::Engine),
            Some(index) => ShardId::new(index).map(Self::Bulk),
        }
    }
}

/// What has passed between this node and a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Whether a connection is open.
    pub connected: bool,
    /// Whether what is sent to the peer is dropped on purpose.
    pub cut_to: bool,
    /// Whether what arrives from the peer is dropped on purpose.
    pub cut_from: bool,
    /// Bytes of frames queued for it.
    pub sent_bytes: u64,
    /// Bytes of frames received from it.
    pub received_bytes: u64,
    /// Messages for which there was no room.
    pub dropped_messages: u64,
}

/// One lane to one peer.
#[derive(Default)]
pub struct Link {
    pub outbox: Outbox,
    /// The token of the connection that is greeting or open.
    pub connection: Option<u64>,
    /// Whether the link is on the list of those to write or dial.
    pub due: bool,
    /// When the outbox began to wait for a connection.
    pub waiting_since: Option<Instant>,
    pub next_dial: Instant,
    /// The tokens of the dials that have had no answer, from the oldest on.
    pub dials: Vec<u64>,
}

#[derive(Default)]
pub struct Peer {
    pub links: [Link; 2],
    pub traffic: Traffic,
    pub address: Address,
    /// Until this time, the peer is considered to be sending large batches.
    pub bulk_until: Instant,
    /// The bytes of those batches since it began.
    pub bulk: usize,
    /// When its heartbeats are next padded.
    pub pad_at: Instant,
}

impl Peer {
    pub const fn link(&mut self, lane: Lane) -> &mut Link {
        &mut self.links[lane as usize]
    }
}

/// Where a peer listens.
#[derive(Default)]
pub struct Address {
    /// `host:port`, unless it needs no looking up.
    name: Option<String>,
    pub known: Vec<SocketAddr>,
    tries: usize,
    next_lookup: Instant,
}

impl Address {
    pub fn new(text: &str) -> Self {
        match text.parse() {
            Ok(address) => Self { known: vec![address], ..Self::default() },
            Err(_) => Self { name: Some(text.into()), ..Self::default() },
        }
    }

    /// The address to dial next: each in turn.
    pub fn pick(&mut self) -> Option<SocketAddr> {
        self.tries += 1;
        self.known.get(self.tries.checked_rem(self.known.len())?).copied()
    }

    /// The name, if it is time to look it up.
    pub fn lookup_due(&mut self, now: Instant) -> Option<String> {
        let name = self.name.as_ref().filter(|_| now >= self.next_lookup)?;
        self.next_lookup = now + LOOKUP_EVERY;
        Some(name.clone())
    }
}
