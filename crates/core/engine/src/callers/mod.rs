//! What a node knows of the processes that call it, across all of its shards (R6).
//!
//! The invariant: **no call takes effect after a lock that it relies on has passed on.** A lock in one volume
//! can guard files in another, and its holder can hand the work to other processes. So a lock belongs to a
//! [family](families), and a call [relies](reliance) on the locks of its caller's families.
//!
//! | module | what it owns |
//! | --- | --- |
//! | [`host`] | the events from the machine, and the questions to it |
//! | [`processes`] | a record of each process, with a link to its parent |
//! | [`families`] | the locks, held or lost, and whose they are |
//! | [`ties`] | which families a caller is in, or cannot be shown to be outside |
//! | [`inspections`] | the looks at processes, for what no call reveals |
//! | [`reliance`] | which locks a call relies on, and whether it may go |
//! | [`sessions`] | how long those locks are sure to last, their tags, and the permits to log |
//! | [`cache_bounds`] | the end of what processes have cached, when a lock may have passed on |
//! | [`losers`] | who has lost a lock |
//! | [`changes`] | the unanswered changes, for which a lock's release waits |
//!
//! Nothing here is stored. Each shard's [`fencing`](crate::fencing) stores what the next daemon needs.

mod cache_bounds;
mod changes;
mod events;
mod families;
mod host;
mod inspections;
mod losers;
mod processes;
mod reliance;
mod sessions;
mod ties;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard};
use emberfs_types::Handle;

pub(crate) use cache_bounds::BoundKeeper;
pub(crate) use changes::{ChangeNumber, PendingChange, PendingChanges};
pub use families::SharedLock;
pub(crate) use families::{Head, Taken};
pub use host::{Host, HostEvent, ProcessProbe, Unrelated};
pub use inspections::{Inspection, Search, Sighting};
pub(crate) use losers::LostChange;
pub(crate) use reliance::{Guard, Loan, Reliant, Standing};
pub(crate) use sessions::TagRequests;

/// Orders a node's locks, losses, sessions, inspections and calls. A lock's is also the id of its family.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Serial(pub u64);

impl Serial {
    /// Stands for a call that has only just arrived.
    pub const LATEST: Self = Self(u64::MAX);
}

/// Clones share their state.
#[derive(Clone)]
pub(crate) struct Callers(Arc<Node>);

struct Node {
    host: Arc<dyn Host>,
    /// Every call and every turn reads it, so readers on different threads must share no cache line.
    table: ShardedLock<Table>,
    /// Every change writes these, so they have a lock of their own.
    changes: PendingChanges,
    /// The table's last serial, which every call reads.
    serial: Arc<AtomicU64>,
    /// The greatest handle of any shard.
    newest: AtomicU64,
}

#[derive(Default)]
struct Table {
    serial: Arc<AtomicU64>,
    processes: processes::Processes,
    families: families::Families,
    sessions: sessions::Sessions,
    losers: losers::Losers,
    cache_bounds: Vec<emberfs_cache::CacheBound>,
}

impl Table {
    fn take_serial(&self) -> Serial {
        Serial(self.serial.fetch_add(1, SeqCst) + 1)
    }
}

impl Callers {
    pub fn new(host: Arc<dyn Host>) -> Self {
        let (table, changes, newest) = <(Table, _, _)>::default();
        let (serial, table) = (Arc::clone(&table.serial), ShardedLock::new(table));
        Self(Arc::new(Node { host, table, changes, serial, newest }))
    }

    fn write(&self) -> ShardedLockWriteGuard<'_, Table> {
        self.0.table.write().expect("a panic ends the daemon")
    }

    fn read(&self) -> ShardedLockReadGuard<'_, Table> {
        self.0.table.read().expect("a panic ends the daemon")
    }

    fn host(&self) -> &dyn Host {
        &*self.0.host
    }

    pub fn changes(&self) -> &PendingChanges {
        &self.0.changes
    }

    /// No earlier lock or inspection has a greater one.
    pub fn serial(&self) -> Serial {
        Serial(self.0.serial.load(SeqCst))
    }

    pub fn note_handle(&self, handle: Handle) {
        self.0.newest.fetch_max(handle.0, SeqCst);
    }

    pub fn newest(&self) -> Handle {
        Handle(self.0.newest.load(SeqCst))
    }
}
