//! Where things are in a process log. Each word that one side polls has a cache line to itself.
//!
//! ```text
//!        0 ┌────────────────────────────────────────────┐
//!          │ tail            the process publishes here │
//!        8 │ generation      the node revokes here      │
//!       16 │ attached        the process has mapped it  │
//!       24 │ sync time       how long its fsync took    │
//!       32 │ guarded         it has an exit guard       │
//!       64 │ taken, freed    the node's progress        │
//!       80 │ appended        where a logged append ends │
//!      128 │ counters        the process's own counts   │
//!      192 │ unconfirmed     its exit must be checked   │
//!      200 │ debts           it has deferred a call     │
//!      208 │ terms           for its next call          │
//!      216 │ debt volume     where it has deferred it   │
//!      224 │ barred          it could not pay a debt    │
//!      256 │ 8 × slot: a state and an outcome         │
//!     2304 │ 8 × doubt       only in an intent file     │
//!     4096 ├────────────────────────────────────────────┤
//!          │ ring of records, 256 KiB                   │
//!          ├────────────────────────────────────────────┤
//!          │ 8 × 32 KiB of data that answers carry      │
//!          └────────────────────────────────────────────┘
//! ```
//!
//! A place in the ring is a count of all the bytes before it, so it never wraps. Pages are allocated
//! on first use, and a log that goes idle skips to the start of its ring, so that few are ever used.

use emberfs_types::Instant;
use serde::{Deserialize, Serialize};

pub const TAIL: usize = 0;
pub const GENERATION: usize = 8;
/// Zero until a library has accepted the handshake.
pub const ATTACHED: usize = 16;
/// Its value then.
pub const GUARDS_PATHS: u64 = 2;
/// The nanoseconds that the process waited for its last fsync, until the node has read them.
pub const SYNC_TIME: usize = 24;
/// Zero until the process has an exit guard.
pub const GUARDED: usize = 32;
/// Records before this place may have been acted on.
pub const TAKEN: usize = 64;
/// Every logged write before this place has been answered, and the space can be used again.
pub const FREED: usize = 72;
/// An [`Appended`].
pub const APPENDED: usize = 80;
const COUNTERS_START: usize = 128;
/// The process's [`Unconfirmed`](crate::Unconfirmed) changes. Both ends add to it, and clear it upon an error.
/// The node also clears it upon the commit.
pub const UNCONFIRMED: usize = 192;
/// Zero unless a deferred call may be lost. Both ends add to it, and only the node clears it. Since version 5.
pub const DEBTS: usize = 200;
/// The process's [`Terms`](crate::Terms). Since version 5.
pub const TERMS: usize = 208;
/// The volume of the latest debt. Since version 5.
pub const DEBT_VOLUME: usize = 216;
/// Zero unless the node has found the process fenced, so that it could not pay a debt. Since version 5.
pub const BARRED: usize = 224;

/// What became of a log's last logged append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appended {
    /// The node has not answered it.
    NotYet,
    /// Its last byte was written just before this offset.
    At(u64),
    /// It has failed, and its process is fenced.
    Lost,
}

impl Appended {
    pub(crate) const fn encode(self) -> u64 {
        match self {
            Self::NotYet => 0,
            Self::At(end) => end,
            Self::Lost => u64::MAX,
        }
    }

    pub(crate) const fn decode(word: u64) -> Self {
        match word {
            0 => Self::NotYet,
            u64::MAX => Self::Lost,
            end => Self::At(end),
        }
    }
}

/// What a process counts for the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counter {
    /// Calls that the library served, through the ring or inside the process.
    Served,
    /// Calls that the library saw, and passed to the kernel.
    Passed,
    /// Those served calls that were answered inside the process.
    InProcess,
}

impl Counter {
    pub(crate) const fn offset(self) -> usize {
        COUNTERS_START + 8 * self as usize
    }
}

const SLOTS_START: usize = 256;
const SLOT_BYTES: usize = 256;
const DOUBTS_START: usize = SLOTS_START + SLOTS * SLOT_BYTES;
pub const RING_START: usize = 4096;
pub const RING_BYTES: usize = 256 << 10;
const DATA_START: usize = RING_START + RING_BYTES;

/// How many threads of a process can wait at once.
pub const SLOTS: usize = 8;
/// The most data in one reply. The rest of a longer read is fetched in further requests.
pub const READ_MAX: usize = 32 << 10;
/// The longest payload. A longer write is staged in several.
pub const WRITE_MAX: usize = 64 << 10;
/// The size of a process log.
pub const LOG_BYTES: usize = DATA_START + SLOTS * READ_MAX;

/// The longest encoded request.
pub const REQUEST_MAX: usize = 112;
/// The longest encoded outcome.
pub const OUTCOME_MAX: usize = SLOT_BYTES - 8;
/// Records start at multiples of this, which bounds how many a log can hold.
pub const RECORD_ALIGN: usize = 256;

/// The one or two runs of the file, as offset and length, that hold `len` bytes from `place` on.
pub fn runs(place: u64, len: usize) -> [(usize, usize); 2] {
    let offset = place as usize % RING_BYTES;
    let first = len.min(RING_BYTES - offset);
    [(RING_START + offset, first), (RING_START, len - first)]
}

/// Where one waiting thread gets its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot(pub(crate) u8);

impl Slot {
    pub(crate) const WAITING: u32 = 0;
    pub(crate) const ASLEEP: u32 = 1;
    pub(crate) const ANSWERED: u32 = 2;

    /// Every slot, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..SLOTS as u8).map(Self)
    }

    /// Below [`SLOTS`], unless it was read from a request.
    pub const fn index(self) -> usize {
        self.0 as usize
    }

    pub(crate) const fn state(self) -> usize {
        SLOTS_START + self.index() * SLOT_BYTES
    }

    /// The length of the batch of cache entries, which lies at the end of the slot's data.
    pub(crate) const fn batch_len(self) -> usize {
        self.state() + 4
    }

    pub(crate) const fn outcome(self) -> usize {
        self.state() + 8
    }

    /// Zero, or one more than the number of the volume in which this slot's change is under way.
    pub(crate) const fn doubt(self) -> usize {
        DOUBTS_START + self.index() * 8
    }

    pub(crate) const fn data(self) -> usize {
        DATA_START + self.index() * READ_MAX
    }
}

/// Counts the times that the node has revoked the permission to log writes without waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Generation(pub u64);

/// The end of the log, and the node's conditions for adding to it. They share a word so that one
/// compare-and-swap both publishes a record and checks them (R9).
///
/// ```text
/// ┌───────────────┬────────┬────────┬──────────┐
/// │  revoked 14   │ closed │  idle  │ place 48 │
/// └───────────────┴────────┴────────┴──────────┘
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Tail(pub u64);

impl Tail {
    /// The node is not polling this log, so it takes no logged write, and needs its doorbell rung.
    pub const IDLE: u64 = 1 << 48;
    /// Nothing more can be added.
    pub const CLOSED: u64 = 1 << 49;
    /// Added just after each increment of the [`Generation`], so that a compare-and-swap that
    /// checked the old generation fails.
    pub const REVOKED: u64 = 1 << 50;

    pub const fn place(self) -> u64 {
        self.0 % Self::IDLE
    }

    pub const fn has(self, flag: u64) -> bool {
        self.0 & flag != 0
    }
}

/// What starts a record. The encoded request follows, and then its payload.
///
/// ```text
/// ┌─────────┬───────────┬───────────┬────────┬─────────┐
/// │ stamp 8 │ payload 4 │ request 1 │ slot 1 │ spare 2 │
/// └─────────┴───────────┴───────────┴────────┴─────────┘
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Header {
    /// Read before the record was published.
    pub stamp: Instant,
    pub payload_len: usize,
    pub request_len: usize,
    /// `None` if nobody waits.
    pub slot: Option<Slot>,
}

impl Header {
    pub const BYTES: usize = 16;
    const NO_SLOT: u8 = u8::MAX;

    /// How far it is to the next record.
    pub const fn span(&self) -> u64 {
        (Self::BYTES + self.request_len + self.payload_len).next_multiple_of(RECORD_ALIGN) as u64
    }

    pub fn encode(&self) -> [u8; Self::BYTES] {
        let slot = self.slot.map_or(Self::NO_SLOT, |slot| slot.0);
        let lengths = self.payload_len as u128 | (self.request_len as u128) << 32;
        (u128::from(self.stamp.0) | lengths << 64 | u128::from(slot) << 104).to_le_bytes()
    }

    /// `None` if a field is out of range.
    pub fn decode(bytes: [u8; Self::BYTES]) -> Option<Self> {
        let bits = u128::from_le_bytes(bytes);
        let header = Self {
            stamp: Instant(bits as u64),
            payload_len: (bits >> 64) as u32 as usize,
            request_len: bytes[12].into(),
            slot: (bytes[13] != Self::NO_SLOT).then_some(Slot(bytes[13])),
        };
        let fits = header.payload_len <= WRITE_MAX && header.request_len <= REQUEST_MAX;
        (fits && header.slot.is_none_or(|slot| slot.index() < SLOTS)).then_some(header)
    }
}

#[test]
fn golden() {
    let header = Header { stamp: Instant(1), payload_len: 2, request_len: 3, slot: Some(Slot(4)) };
    let offsets =
        [TAIL, GENERATION, TAKEN, FREED, COUNTERS_START, Slot(1).outcome(), RING_START, DATA_START];
    let limits = [SLOTS, READ_MAX, WRITE_MAX, REQUEST_MAX, OUTCOME_MAX, RECORD_ALIGN];
    let file = emberfs_types::FileId {
        volume: emberfs_types::VolumeId(3),
        inode: emberfs_types::InodeId(4),
    };
    let lock_probe = crate::LockProbe { channel: 5, number: 6 };
    let terms = crate::Terms { defers: true, owed: Some(file.volume), commits_itself: true };
    emberfs_golden::Golden::new("process-log")
        .postcard::<crate::Request>("request")
        .postcard::<crate::Outcome>("outcome")
        .bytes("header", header.encode())
        .text("offsets", &format!("{offsets:?}"))
        .text("limits", &format!("{limits:?}"))
        .bytes("probe", crate::Probe::Upgrade { file, open: crate::OpenId(2) }.name())
        .bytes("authentication probe", crate::Probe::Authenticate { channel: 5 }.name())
        .bytes("directory probe", crate::Probe::Directory { tag: 0 }.name())
        .bytes("lock owner probe", crate::Probe::LockOwner { channel: 5 }.name())
        .bytes("upgrades probe", crate::Probe::Upgrades.name())
        .text("lock probe", &format!("{:?}", (lock_probe.range(), lock_probe.open_id().0)))
        .text("tail", &format!("{:?}", [Tail::IDLE, Tail::CLOSED, Tail::REVOKED]))
        .text("slot states", &format!("{:?}", [Slot::WAITING, Slot::ASLEEP, Slot::ANSWERED]))
        .text("doubt", &Slot(1).doubt().to_string())
        .text("attached", &ATTACHED.to_string())
        .text("sync time", &SYNC_TIME.to_string())
        .text("guarded", &GUARDED.to_string())
        .text("appended", &format!("{:?}", (APPENDED, Appended::Lost.encode())))
        .text(
            "debts",
            &format!("{:?}", (DEBTS, TERMS, DEBT_VOLUME, terms.encode(), crate::PAYMENT)),
        )
        .text("barred", &BARRED.to_string())
        .text("socket", crate::SOCKET)
        .check();
}
