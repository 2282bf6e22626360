//! Identifiers. Each has its own type, so that one cannot be passed for another.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($repr:ty)) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $repr);

        impl $name {
            /// The one after this.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A server, and the daemon on it. Numbered from 1.
    NodeId(u32)
}
id! {
    /// One run of a node's daemon. Drawn at random, so incarnations differ but have no order.
    Incarnation(u64)
}
id! {
    /// Tells apart the servers that have run one node. It has 24 bits.
    ServerId(u32)
}

impl ServerId {
    /// Takes the highest bits of a hash.
    pub const fn from_hash(hash: u64) -> Self {
        Self((hash >> Incarnation::RANDOM_BITS) as u32)
    }
}

impl Incarnation {
    const RANDOM_BITS: u32 = 40;

    /// The same incarnation, made to name its server.
    #[must_use]
    pub fn on(self, server: ServerId) -> Self {
        Self(u64::from(server.0) << Self::RANDOM_BITS | (self.0 % (1 << Self::RANDOM_BITS)))
    }

    /// The server that it names. Up to release 0.4 that is random too.
    pub const fn server(self) -> ServerId {
        ServerId::from_hash(self.0)
    }
}

id! {
    /// A subtree of the namespace: the unit of placement, ordering and takeover.
    VolumeId(u32)
}
id! {
    /// A file within its volume. Never reused.
    InodeId(u64)
}
id! {
    /// The period in which one primary leads a volume, like a Raft term. In epoch 0 the volume has
    /// never had a primary.
    Epoch(u64)
}
id! {
    /// A record's place in its volume's stream. The first record has index 1.
    Index(u64)
}
id! {
    /// A node's connection to a volume's primary, which owns the node's locks and file leases. Its
    /// id is the index of the record that opened it.
    SessionId(u64)
}
id! {
    /// One `open` of a file on this machine. Later opens have greater handles, even across
    /// restarts of the daemon.
    Handle(u64)
}
id! {
    /// Pairs a call with its answer. The daemon chooses it, and it is unique among unanswered
    /// calls.
    CallId(u64)
}

impl VolumeId {
    /// The volume at `/`.
    pub const ROOT: Self = Self(0);
    /// No volume, but the greatest number that fits a [`FileId::number`]. Its files are the pseudo
    /// files of the client library's probes, and no call about one reaches the engine.
    pub const RESERVED: Self = Self((1 << (u64::BITS - InodeId::BITS)) - 1);
}

/// One of the parts into which every node divides the volumes, so that it can use several cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShardId(u8);

impl ShardId {
    /// How many shards there are. The number is the same on every node, however many threads run
    /// them, so peers and processes work out a volume's shard without asking.
    pub const COUNT: usize = 9;
    /// The shard of the root volume, and of no other. Every path starts there, so no burst in
    /// another volume may hold it up.
    pub const FIRST: Self = Self(0);

    /// The shard that owns a volume. Fibonacci hashing spreads consecutive volumes evenly, and also
    /// every n-th volume, which is what one node of a fleet tends to lead.
    pub const fn of(volume: VolumeId) -> Self {
        let fraction = volume.0.wrapping_mul(0x9e37_79b9) as u64;
        let among_others = (fraction * (Self::COUNT as u64 - 1)) >> 32;
        if volume.0 == VolumeId::ROOT.0 { Self::FIRST } else { Self(1 + among_others as u8) }
    }

    /// The shard with this number, if there is one.
    pub const fn new(index: usize) -> Option<Self> {
        if index < Self::COUNT { Some(Self(index as u8)) } else { None }
    }

    /// Every shard, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u8).map(Self)
    }

    /// What ends the names of the shard's own files in the runtime directory.
    pub const fn suffix(self) -> &'static str {
        const ALL: [&str; ShardId::COUNT] = ["", ".1", ".2", ".3", ".4", ".5", ".6", ".7", ".8"];
        ALL[self.index()]
    }

    /// The shard that has issued an id. Each issues those with its own remainder, so none clash.
    pub const fn of_number(number: u64) -> Self {
        Self((number % Self::COUNT as u64) as u8)
    }

    /// The least number above `after` that is this shard's: see [`Self::of_number`].
    pub const fn number_after(self, after: u64) -> u64 {
        let (count, first) = (Self::COUNT as u64, after + 1);
        first + (self.0 as u64 + count - first % count) % count
    }

    /// The shard's number, which is less than [`Self::COUNT`].
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl InodeId {
    /// The top directory of every volume.
    pub const ROOT: Self = Self(1);
    /// How many bits of a [`FileId::number`] name the inode.
    pub const BITS: u32 = 44;

    /// The inode that holds this one's [`Xattrs`](crate::Xattrs). No file has such a number.
    #[must_use]
    pub const fn xattrs(self) -> Self {
        Self(self.0 | 1 << Self::BITS)
    }

    /// Whether this is such an inode.
    pub const fn holds_xattrs(self) -> bool {
        self.0 >> Self::BITS != 0
    }
}

/// A record's identity. Two logs that hold the same position agree on everything up to it, and of
/// two logs the one that ends in the greater position is the more advanced.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The epoch whose primary wrote the record.
    pub epoch: Epoch,
    /// Indexes run on from one epoch to the next.
    pub index: Index,
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.epoch, self.index)
    }
}

/// A file within the whole namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    /// The volume that holds it.
    pub volume: VolumeId,
    /// Its inode there.
    pub inode: InodeId,
}

impl FileId {
    /// The directory `/`.
    pub const ROOT: Self = Self::root_of(VolumeId::ROOT);

    /// The top directory of a volume.
    pub const fn root_of(volume: VolumeId) -> Self {
        Self { volume, inode: InodeId::ROOT }
    }

    /// Every file of a volume, as a range of keys.
    pub const fn all_in(volume: VolumeId) -> std::ops::RangeInclusive<Self> {
        Self { volume, inode: InodeId(0) }..=Self { volume, inode: InodeId(u64::MAX) }
    }

    /// The number that `stat` shows and FUSE uses: the same on every node, for ever.
    pub const fn number(self) -> u64 {
        (self.volume.0 as u64) << InodeId::BITS | self.inode.0
    }

    /// The inverse of [`Self::number`].
    pub const fn from_number(number: u64) -> Self {
        Self {
            volume: VolumeId((number >> InodeId::BITS) as u32),
            inode: InodeId(number & ((1 << InodeId::BITS) - 1)),
        }
    }
}

/// A process on this machine: the "writer" of the promises. Its threads count as one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ProcessId {
    /// The thread group's id.
    pub pid: u32,
    /// Tells apart the processes that have had this pid.
    pub started: u64,
}

/// Tells a cluster from others of the same name. `emberfs init` draws it at random. A cluster that
/// release 0.2 founded has none until `emberfs migrate` draws one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ClusterId(pub u64);

impl ClusterId {
    /// A cluster's *qualified name*: its name, followed by `@` and its id if it has one. Disks,
    /// connections and backups carry it where release 0.2 put the name.
    pub fn qualify(name: &str, id: Option<Self>) -> String {
        id.map_or_else(|| name.into(), |id| format!("{name}@{}", String::from(id)))
    }

    /// The name in a qualified name.
    pub fn unqualified(qualified: &str) -> &str {
        qualified.split_once('@').map_or(qualified, |(name, _)| name)
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> Self {
        format!("{:016x}", id.0)
    }
}

impl TryFrom<String> for ClusterId {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u64::from_str_radix(&text, 16).map(Self)
    }
}
